//! The paths, queries and JSON bodies of the HTTP API.

use http::{HeaderValue, Method, header};
use leafsign_protocol::limits::check_name;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Error;
use crate::connection::Request;

/// Returns `/v1/{kind}s/{name}{suffix}`; `kind` is "key", "team" or "login-rule".
pub(crate) fn format_path(kind: &str, name: &str, suffix: &str) -> Result<String, Error> {
    check_name(kind, name)?;
    Ok(format!("/v1/{kind}s/{name}{suffix}"))
}

pub(crate) fn create_json_request(method: Method, path: String, body: &impl Serialize) -> Request {
    let mut request = Request::new(method, path);
    request.headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
    request.body = serde_json::to_vec(body).expect("request bodies have a JSON encoding").into();
    request
}

/// Returns the JSON of `value` in ASCII, which every intermediary passes on unchanged.
pub(crate) fn create_json_header(value: &impl Serialize) -> HeaderValue {
    let json = serde_json::to_string(value).expect("header values have a JSON encoding");
    let escape = |unit: u16| match unit {
        ..0x7f => char::from(unit as u8).to_string(),
        _ => format!("\\u{unit:04x}"),
    };
    let text: String = json.encode_utf16().map(escape).collect();
    text.try_into().expect("escaped JSON has no control character")
}

pub(crate) fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, Error> {
    serde_json::from_slice(body).map_err(|error| Error::InvalidReply(error.to_string()))
}

pub(crate) fn append_query(path: &str, query: &impl Serialize) -> String {
    format!("{path}?{}", serde_urlencoded::to_string(query).expect("queries are flat"))
}
