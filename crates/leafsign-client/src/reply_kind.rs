//! Tells a signer's successful reply from a gateway's.

use bytes::Bytes;
use http::{Response, StatusCode, header};

use crate::Error;

/// The form of a signer's successful reply to a request.
#[derive(Clone, Copy)]
pub(crate) enum ReplyKind {
    JsonObject,
    Binary,
    NoContent,
}

impl ReplyKind {
    /// A load balancer may remove `Content-Type`, so only another value rules a reply out.
    pub fn matches_response(self, response: &Response<Bytes>) -> bool {
        let allows_type = |expected: &str| {
            let value = response.headers().get(header::CONTENT_TYPE);
            value.is_none_or(|value| value.as_bytes().starts_with(expected.as_bytes()))
        };
        let body = response.body();
        match self {
            _ if !response.status().is_success() => false,
            Self::JsonObject => allows_type("application/json") && body.starts_with(b"{"),
            Self::Binary => allows_type("application/octet-stream") && !body.is_empty(),
            Self::NoContent => response.status() == StatusCode::NO_CONTENT,
        }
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
