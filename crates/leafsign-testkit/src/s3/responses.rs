//! Responses in S3's format.

use bytes::Bytes;
use http::{Response, StatusCode};

pub fn create_error_response(status: StatusCode, code: &str) -> Response<Bytes> {
    let mut response = Response::new(format!("<Error><Code>{code}</Code></Error>").into());
    *response.status_mut() = status;
    response
}
