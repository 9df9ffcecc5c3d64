//! The query parameters of a bucket's URL.

use std::collections::BTreeMap;

use url::Url;

pub(super) const NO_CREDENTIALS: &str = "credentials do not belong in a URL";
const PATH_PARAMETERS: [&str; 2] = ["ca_file", "credentials_file"];

pub(crate) type Parameters = BTreeMap<String, String>;

pub(super) fn parse_parameters(url: &Url, known_names: &[&str]) -> Result<Parameters, String> {
    let mut parameters = BTreeMap::new();
    for (name, value) in url.query_pairs() {
        if !known_names.contains(&&*name) {
            let known_names = known_names.join(", ");
            return Err(format!(
                "the parameter {name:?} is not one of {known_names}; {NO_CREDENTIALS}"
            ));
        }
        let value = match &*name {
            _ if value.is_empty() => return Err(format!("the parameter {name:?} is empty")),
            "endpoint" => parse_endpoint(&value)?,
            name if PATH_PARAMETERS.contains(&name) && !value.starts_with('/') => {
                return Err(format!("the parameter {name:?} is not an absolute path"));
            }
            _ => value.into_owned(),
        };
        if parameters.insert(name.to_string(), value).is_some() {
            return Err(format!("the parameter {name:?} appears twice"));
        }
    }
    Ok(parameters)
}

fn parse_endpoint(text: &str) -> Result<String, String> {
    let is_valid = |url: &Url| {
        ["http", "https"].contains(&url.scheme()) && !has_user_info(url) && url.query().is_none()
    };
    match Url::parse(text) {
        Ok(url) if is_valid(&url) => Ok(url.as_str().trim_end_matches('/').to_owned()),
        _ => {
            Err(format!("write the parameter \"endpoint\" as https://HOST:PORT; {NO_CREDENTIALS}"))
        }
    }
}

pub(super) fn has_user_info(url: &Url) -> bool {
    !url.username().is_empty() || url.password().is_some()
}
