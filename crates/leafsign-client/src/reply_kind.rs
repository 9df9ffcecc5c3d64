//! Tells a signer's successful reply from a gateway's.

use bytes::Bytes;
use http::{Response, StatusCode, header};
use leafsign_protocol::DeviceProfile;
use leafsign_protocol::http::KEY_PROFILE_HEADER;
use serde::de::DeserializeOwned;

use crate::Error;

/// Decodes a 2xx response, or returns why it cannot be a signer's reply to the request.
pub(crate) type ReplyDecoder<T> = fn(&Response<Bytes>) -> Result<T, String>;

pub(crate) fn decode_json<T: DeserializeOwned>(response: &Response<Bytes>) -> Result<T, String> {
    check_content_type(response, "application/json")?;
    serde_json::from_slice(response.body()).map_err(|error| error.to_string())
}

pub(crate) fn decode_binary(response: &Response<Bytes>) -> Result<Bytes, String> {
    check_content_type(response, "application/octet-stream")?;
    match response.body().is_empty() {
        true => Err("the body is empty".into()),
        false => Ok(response.body().clone()),
    }
}

/// Also returns the key's profile, if the reply has that header with a value that this release knows.
pub(crate) fn decode_public_key(
    response: &Response<Bytes>,
) -> Result<(Vec<u8>, Option<Option<DeviceProfile>>), String> {
    let profile = match response.headers().get(KEY_PROFILE_HEADER).and_then(|it| it.to_str().ok()) {
        Some("none") => Some(None),
        name => name.and_then(|name| serde_json::from_value(name.into()).ok()),
    };
    Ok((decode_binary(response)?.into(), profile))
}

pub(crate) fn decode_no_content(response: &Response<Bytes>) -> Result<(), String> {
    match response.status() {
        StatusCode::NO_CONTENT => Ok(()),
        _ => Err("expected status 204".into()),
    }
}

/// A load balancer may remove `Content-Type`, so only another value rules a reply out.
fn check_content_type(response: &Response<Bytes>, expected_type: &str) -> Result<(), String> {
    let value = response.headers().get(header::CONTENT_TYPE);
    match value.is_none_or(|value| value.as_bytes().starts_with(expected_type.as_bytes())) {
        true => Ok(()),
        false => Err(format!("expected Content-Type {expected_type}")),
    }
}

/// A gateway's 204 equals a signer's, so a deletion counts only if a later list lacks its subject.
pub(crate) fn check_deletion(is_listed: bool, subject: &str) -> Result<(), Error> {
    match is_listed {
        true => Err(Error::InvalidReply(format!(
            "the {subject} still exists after HTTP 204; a gateway or proxy may answer DELETE itself"
        ))),
        false => Ok(()),
    }
}
