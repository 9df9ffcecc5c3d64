//! Responses in S3's format.

use bytes::Bytes;
use http::header::{CONTENT_LENGTH, CONTENT_RANGE};
use http::{HeaderValue, Response, StatusCode};

pub fn create_error_response(status: StatusCode, code: &str) -> Response<Bytes> {
    let mut response = Response::new(format!("<Error><Code>{code}</Code></Error>").into());
    *response.status_mut() = status;
    response
}

/// Cuts a whole object down to the prefix that `range` asks for.
pub fn apply_range(mut response: Response<Bytes>, range: Option<&HeaderValue>) -> Response<Bytes> {
    let parse_last_index = || range?.to_str().ok()?.strip_prefix("bytes=0-")?.parse::<usize>().ok();
    if let Some(last_index) = parse_last_index().filter(|_| response.status() == StatusCode::OK) {
        let object_len = response.body().len();
        response.body_mut().truncate(last_index + 1);
        let content_range = format!("bytes 0-{}/{object_len}", response.body().len() - 1);
        *response.status_mut() = StatusCode::PARTIAL_CONTENT;
        response.headers_mut().remove(CONTENT_LENGTH);
        response.headers_mut().insert(CONTENT_RANGE, content_range.parse().expect("it is ASCII"));
    }
    response
}
