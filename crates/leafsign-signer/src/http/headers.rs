//! Request headers that decide what is signed.

use axum::http::header::{
    ACCEPT, AUTHORIZATION, CONTENT_ENCODING, CONTENT_RANGE, CONTENT_TYPE, EXPECT,
    TRANSFER_ENCODING, USER_AGENT,
};
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use leafsign_protocol::http::{
    ANNOTATIONS_HEADER, OPERATION_HEADER, OPERATION_SCHEME, PUBLIC_KEY_HEADER,
};
use leafsign_protocol::operation::CallIdentity;
use leafsign_protocol::request_id::check_id_text;
use leafsign_protocol::{Attributes, ExpectedKey, MessageDigest};

use super::problem::{ApiError, ApiResult, create_invalid_request_error};

/// Refuses a request whose body is not the plain bytes that its sender means, or that has two
/// different tokens.
pub(super) fn check_headers(headers: &HeaderMap) -> ApiResult<()> {
    for (name, value) in headers {
        let has_only = |codings: &[&str]| {
            split_list(value)
                .all(|item| codings.iter().any(|coding| item.eq_ignore_ascii_case(coding)))
        };
        let is_plain = match *name {
            CONTENT_ENCODING => has_only(&["identity"]),
            TRANSFER_ENCODING => has_only(&["chunked", "identity"]),
            CONTENT_RANGE => false,
            CONTENT_TYPE => !(value.as_bytes().first_chunk::<10>())
                .is_some_and(|prefix| prefix.eq_ignore_ascii_case(b"multipart/")),
            AUTHORIZATION if headers[AUTHORIZATION] != value => {
                return Err(create_repeated_header_error(name.as_str()));
            }
            _ if name == "content-transfer-encoding" => has_only(&["binary", "8bit", "7bit"]),
            _ => true,
        };
        if !is_plain {
            return Err(create_encoded_body_error(name, value));
        }
    }
    Ok(())
}

/// Returns the `operation` label of a path under `/v1`.
pub(super) fn classify_path(path: &str) -> Option<&'static str> {
    let key_route =
        path.strip_prefix("/v1/")?.strip_prefix("keys/").and_then(|rest| rest.split_once('/'));
    Some(match key_route {
        Some((_, "sign")) => "sign",
        Some((_, "sign-batch")) => "sign_batch",
        _ => "admin",
    })
}

/// Whether the client waits for `100 Continue` before it sends the body.
pub(super) fn expects_continue(headers: &HeaderMap) -> bool {
    let mut expectations = headers.get_all(EXPECT).iter().flat_map(split_list);
    expectations.any(|expectation| expectation.eq_ignore_ascii_case("100-continue"))
}

pub(super) fn find_bearer_token(headers: &HeaderMap) -> Option<&str> {
    find_token(headers, "Bearer").or_else(|| find_token(headers, OPERATION_SCHEME))
}

fn find_token<'a>(headers: &'a HeaderMap, expected_scheme: &str) -> Option<&'a str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case(expected_scheme).then(|| token.trim())
}

/// Returns the `sha-256` of a `Content-Digest` header (RFC 9530). A header without exactly one such
/// value is refused, since its sender relies on a check that the signer cannot make.
pub(super) fn find_content_digest(headers: &HeaderMap) -> ApiResult<Option<MessageDigest>> {
    if !headers.contains_key("content-digest") {
        return Ok(None);
    }
    let items = headers.get_all("content-digest").iter().flat_map(split_list);
    let mut values = items.filter_map(|item| {
        let (algorithm, value) = item.split_once('=')?;
        algorithm.eq_ignore_ascii_case("sha-256").then(|| value.trim_matches(':'))
    });
    let value = values.next().filter(|first| values.all(|other| other == *first));
    let digest = value.and_then(|value| BASE64.decode(value).ok()?.try_into().ok());
    let error = || create_invalid_request_error("Content-Digest is invalid: use sha-256=:BASE64:");
    Ok(Some(MessageDigest(digest.ok_or_else(error)?)))
}

/// Whether `Accept` weighs JSON above raw bytes. Of two equal weights, the first counts.
pub(super) fn prefers_json(headers: &HeaderMap) -> bool {
    let (mut json, mut raw, mut any) = (None, None, None);
    for (index, range) in headers.get_all(ACCEPT).iter().flat_map(split_list).enumerate() {
        let mut parts = range.split(';').map(str::trim);
        let is_type = |name| {
            range.split(';').next().is_some_and(|text| text.trim().eq_ignore_ascii_case(name))
        };
        let weight = parts.find_map(|part| part.strip_prefix("q=")?.parse().ok()).unwrap_or(1.0f32);
        if is_type("application/json") {
            json = json.or(Some((weight, -(index as f32))));
        } else if is_type("application/octet-stream") {
            raw = raw.or(Some((weight, -(index as f32))));
        } else if is_type("*/*") || is_type("application/*") {
            any = Some((weight, f32::MIN));
        }
    }
    json.is_some_and(|(weight, _)| weight > 0.0) && json > raw.or(any)
}

/// Whether `Accept` lists `media_type` without a weight.
pub(super) fn accepts_type(headers: &HeaderMap, media_type: &str) -> bool {
    let mut ranges = headers.get_all(ACCEPT).iter().flat_map(split_list);
    ranges.any(|range| range.eq_ignore_ascii_case(media_type))
}

pub(super) fn find_request_id(headers: &HeaderMap) -> ApiResult<Option<&str>> {
    let Some(value) = find_single_header(headers, "idempotency-key")? else { return Ok(None) };
    check_id_text(&String::from_utf8_lossy(value))?;
    str::from_utf8(value).map(Some).map_err(create_invalid_request_error)
}

pub(super) fn find_call_identity(headers: &HeaderMap) -> ApiResult<Option<CallIdentity>> {
    match find_single_header(headers, OPERATION_HEADER)? {
        Some(value) => Ok(Some(String::from_utf8_lossy(value).parse()?)),
        None if find_token(headers, OPERATION_SCHEME).is_none() => Ok(None),
        None => Err(create_invalid_request_error(
            "the Authorization scheme requires the header Leafsign-Operation; a gateway or proxy \
             may have removed it",
        )),
    }
}

pub(super) fn find_expected_key(headers: &HeaderMap) -> ApiResult<ExpectedKey> {
    let Some(value) = find_single_header(headers, PUBLIC_KEY_HEADER)? else {
        return Ok(ExpectedKey::Any);
    };
    let digest = hex::FromHex::from_hex(value).map_err(|_| {
        create_invalid_request_error(
            "Leafsign-Public-Key-SHA256 is invalid: use the SHA-256 of the raw HSS public key, \
             as 64 hexadecimal digits",
        )
    })?;
    Ok(ExpectedKey::Sha256(digest))
}

/// Returns whether the sender is a leafsign client from before release 0.5.0.
pub(super) fn is_old_client(headers: &HeaderMap) -> bool {
    let version = headers.get(USER_AGENT).and_then(|it| it.as_bytes().strip_prefix(b"leafsign/0."));
    matches!(version, Some([b'0'..=b'4', b'.', ..]))
}

pub(super) fn find_annotations(headers: &HeaderMap) -> ApiResult<Attributes> {
    let Some(value) = find_single_header(headers, ANNOTATIONS_HEADER)? else {
        return Ok(Attributes::default());
    };
    let annotations: Attributes = serde_json::from_slice(value).map_err(|error| {
        create_invalid_request_error(format_args!(
            "Leafsign-Annotations is not a JSON object of strings: {error}"
        ))
    })?;
    annotations.check_annotations()?;
    Ok(annotations)
}

fn find_single_header<'a>(headers: &'a HeaderMap, name: &str) -> ApiResult<Option<&'a [u8]>> {
    let mut values = headers.get_all(name).iter();
    match (values.next(), values.next()) {
        (value, None) => Ok(value.map(|value| value.as_bytes())),
        _ => Err(create_repeated_header_error(name)),
    }
}

/// Returns the items of a comma-separated header. One that is not ASCII is a single unknown item.
fn split_list(value: &HeaderValue) -> impl Iterator<Item = &str> {
    value.to_str().unwrap_or("?").split(',').map(str::trim).filter(|item| !item.is_empty())
}

fn create_repeated_header_error(name: &str) -> ApiError {
    create_invalid_request_error(format_args!("the request has several {name} headers; send one"))
}

fn create_encoded_body_error(name: &HeaderName, value: &HeaderValue) -> ApiError {
    let mut error = create_invalid_request_error(format_args!(
        "send the body whole and unencoded, as `curl -X POST --upload-file FILE` does, and without the header \
         {name}: {value:?}"
    ));
    error.0.status = StatusCode::UNSUPPORTED_MEDIA_TYPE.as_u16();
    error
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn operation_scheme_requires_the_operation_header() {
        let authorization = HeaderValue::from_static("Leafsign-Operation token");
        let mut headers = HeaderMap::from_iter([(AUTHORIZATION, authorization)]);
        assert_eq!(find_bearer_token(&headers), Some("token"));
        assert_eq!(find_call_identity(&headers).unwrap_err().0.status, 400);
        headers.insert(OPERATION_HEADER, HeaderValue::from_static("1:nonce"));
        assert_eq!(find_call_identity(&headers).unwrap().unwrap().nonce, "nonce");
    }

    #[test]
    fn chooses_the_reply_type_by_weight_and_then_by_order() {
        for (accept, expected) in [
            ("*/*", false),
            ("Application/JSON; charset=utf-8", true),
            ("*/*, application/json", true),
            ("application/json, application/octet-stream", true),
            ("application/octet-stream, application/json", false),
            ("application/octet-stream;q=0.5, application/json", true),
            ("application/json; q=0.5, */*", false),
            ("application/json;q=0", false),
        ] {
            let headers = HeaderMap::from_iter([(ACCEPT, HeaderValue::from_static(accept))]);
            assert_eq!(prefers_json(&headers), expected, "{accept}");
        }
    }
}
