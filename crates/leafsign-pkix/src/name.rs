//! Distinguished names. `x509-cert` checks neither their escapes nor their string types.

use const_oid::db::rfc4519::COUNTRY_NAME;
use der::asn1::{BmpString, Ia5StringRef, PrintableStringRef, Utf8StringRef};
use der::{Tag, Tagged};
use x509_cert::attr::AttributeTypeAndValue;
use x509_cert::name::Name;

use crate::Error;

/// Parses the syntax of RFC 4514, and refuses what a reader would reject or take for another name.
pub(crate) fn parse_name(text: &str) -> Result<Name, Error> {
    let create_error = |advice: &str| {
        Error::Unusable(format!("the subject {text:?} is no distinguished name: {advice}"))
    };
    let compact_text = remove_separator_spaces(text);
    let name =
        compact_text.parse().ok().filter(|name: &Name| !name.is_empty()).ok_or_else(|| {
            create_error(
                "use the form \"CN=Firmware,O=Example,C=DE\", with \\, for a comma in a value",
            )
        })?;
    if let Some(character) = find_missing_escape(&compact_text) {
        let advice = format!("remove the {character:?}, or write a backslash before it");
        return Err(create_error(&advice));
    }
    check_name(&name).map(|()| name)
}

/// Checks that each value of `name` is valid for its string type.
pub(crate) fn check_name(name: &Name) -> Result<(), Error> {
    name.iter().try_for_each(|attribute| match find_violation(attribute) {
        None => Ok(()),
        Some(rule) => Err(Error::Unusable(format!(
            "the subject's value {:?} is invalid: it must {rule}",
            String::from_utf8_lossy(attribute.value.value())
        ))),
    })
}

fn find_violation(AttributeTypeAndValue { oid, value }: &AttributeTypeAndValue) -> Option<&str> {
    let bytes = value.value();
    Some(match value.tag() {
        _ if bytes.is_empty() => "not be empty",
        _ if *oid == COUNTRY_NAME && !(bytes.len() == 2 && bytes.is_ascii()) => {
            "be a country code of two letters, such as DE"
        }
        Tag::PrintableString if PrintableStringRef::new(bytes).is_err() => {
            "have only ASCII letters, digits, spaces and '()+,-./:=?"
        }
        Tag::Ia5String if Ia5StringRef::new(bytes).is_err() => "be ASCII",
        Tag::Utf8String if Utf8StringRef::new(bytes).is_err() => "be UTF-8",
        Tag::BmpString if BmpString::from_ucs2(bytes).is_err() => "be UCS-2",
        Tag::Ia5String | Tag::Utf8String if bytes.contains(&0) => "have no zero byte",
        _ => return None,
    })
}

/// RFC 4514 allows no space after a separating comma, but most tools print one.
fn remove_separator_spaces(name: &str) -> String {
    let (mut result, mut is_escaped, mut follows_separator) = (String::new(), false, true);
    for character in name.chars() {
        if !(follows_separator && character == ' ') {
            result.push(character);
            follows_separator = character == ',' && !is_escaped;
            is_escaped = character == '\\' && !is_escaped;
        }
    }
    result
}

/// Returns a character that other tools read as syntax or ignore, and that would be part of a value.
fn find_missing_escape(text: &str) -> Option<char> {
    // The previous character, unless it was escaped.
    let (mut characters, mut previous) = (text.chars(), None);
    while let Some(character) = characters.next() {
        match (previous, character) {
            (_, '"' | ';' | '<' | '>') => return Some(character),
            (Some('='), ' ') | (Some(' '), ',' | '+') => return Some(' '),
            (_, '\\') if characters.next().is_none() => return Some(character),
            _ => previous = Some(character),
        }
    }
    previous.filter(|character| *character == ' ')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_a_subject_that_is_invalid_or_would_be_misread() {
        for text in [
            "serialNumber=FW_2027",
            "C=Ö",
            "C=Germany",
            "emailAddress=pki@müller.example",
            "DC=müller",
            "CN=",
            r"CN=\ff",
            r"CN=a\00b",
            "CN=#130140",
            "CN=\"Firmware Root\",O=Example",
            "CN=Root;O=Example",
            "CN=Root ,O=Example",
            "CN= Root",
            "CN=Root ",
            r"CN=Root\",
        ] {
            assert!(parse_name(text).is_err(), "{text}");
        }
    }

    #[test]
    fn keeps_the_encoding_of_a_valid_subject() {
        for text in [
            "CN=Größe,O=Example Ltd.,C=DE",
            r#"CN=\"Root\"\;\ ,O=a\,b\\,OU=\ c"#,
            "CN=a+serialNumber=FW-2027,emailAddress=pki@example.com,DC=example",
            "CN=#130141",
        ] {
            assert_eq!(parse_name(text).unwrap(), text.parse().unwrap(), "{text}");
        }
    }
}
