//! Request IDs, also in double quotes, as the `Idempotency-Key` header specifies them: a String of
//! RFC 9651, section 3.3.3.

mod text;

pub use self::text::RequestId;
use crate::Refusal;
use crate::limits::check_request_id;

/// Returns `request_id` in double quotes, with `"` and `\` escaped.
pub fn quote_request_id(request_id: &str) -> String {
    format!("\"{}\"", request_id.replace('\\', r"\\").replace('"', r#"\""#))
}

/// Returns the non-empty ID whose [`quote_request_id`] is `text`. Any other `text` is itself an ID.
pub fn unquote_request_id(text: &str) -> Option<String> {
    let mut characters = text.strip_prefix('"')?.strip_suffix('"')?.chars();
    let mut request_id = String::new();
    while let Some(character) = characters.next() {
        request_id.push(match character {
            '\\' => characters.next().filter(|escaped| matches!(escaped, '"' | '\\'))?,
            '"' => return None,
            _ => character,
        });
    }
    (!request_id.is_empty()).then_some(request_id)
}

/// Checks a request ID as it was sent, with or without quotes.
pub fn check_id_text(text: &str) -> Result<(), Refusal> {
    check_request_id(unquote_request_id(text).as_deref().unwrap_or(text))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unquotes_exactly_the_outputs_of_quoting() {
        for (text, request_id) in [(r#""a""#, "a"), (r#""a\"\\b""#, r#"a"\b"#)] {
            assert_eq!(unquote_request_id(text).as_deref(), Some(request_id));
            assert_eq!(quote_request_id(request_id), text);
        }
        for text in ["a", "\"", "\"\"", "\"a", "a\"", r#""a"b""#, r#""a\""#, r#""\a""#] {
            assert_eq!(unquote_request_id(text), None, "{text}");
        }
    }
}
