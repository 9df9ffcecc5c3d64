//! Errors as `application/problem+json` (RFC 9457).

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::LazyLock;
use std::time::Duration;

use axum::Json;
use axum::http::header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use leafsign_protocol::http::Problem;
use leafsign_protocol::limits::ATTEMPT_TIMEOUT;
use leafsign_protocol::{ErrorCode, Refusal, redact_secrets};
use utoipa::openapi::{self, Content, Ref, RefOr, ResponseBuilder};

use crate::core::create_overload_problem;

pub(super) const PROBLEM_JSON: &str = "application/problem+json";

/// How long a refusal for overload is held. A client without backoff would otherwise retry as fast
/// as the signer can refuse.
pub(super) const REFUSAL_DELAY: Duration = ATTEMPT_TIMEOUT.checked_div(2).unwrap();

/// The problem of such a refusal.
pub(super) static REFUSAL_BODY: LazyLock<Vec<u8>> = LazyLock::new(|| {
    serde_json::to_vec(&create_overload_problem()).expect("a problem has a JSON encoding")
});

/// Parsers quote the input in their errors, and the input can be megabytes long.
const MAX_CAUSE_CHAR_COUNT: usize = 500;

pub(super) type ApiResult<T> = Result<T, ApiError>;

#[derive(Debug)]
pub(super) struct ApiError(pub Problem);

pub(super) fn create_invalid_request_error(cause: impl Display) -> ApiError {
    let detail = cause.to_string().chars().take(MAX_CAUSE_CHAR_COUNT).collect::<String>();
    Problem::new(ErrorCode::InvalidRequest, redact_secrets(&detail)).into()
}

impl From<Problem> for ApiError {
    fn from(problem: Problem) -> Self {
        Self(problem)
    }
}

impl From<Refusal> for ApiError {
    fn from(refusal: Refusal) -> Self {
        Self(refusal.into())
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let code = self.0.code;
        let status = StatusCode::from_u16(self.0.status).expect("problems have a valid status");
        let mut response = (status, [(CONTENT_TYPE, PROBLEM_JSON)], Json(self.0)).into_response();
        let header = match code {
            ErrorCode::Unauthenticated => Some((WWW_AUTHENTICATE, "Bearer")),
            ErrorCode::RateLimited | ErrorCode::Unavailable | ErrorCode::LedgerSealed => {
                Some((RETRY_AFTER, "1"))
            }
            // Only an admin can raise a quota.
            ErrorCode::QuotaExceeded => Some((RETRY_AFTER, "60")),
            _ => None,
        };
        response
            .headers_mut()
            .extend(header.map(|(name, text)| (name, HeaderValue::from_static(text))));
        response.extensions_mut().insert(code);
        response
    }
}

impl utoipa::IntoResponses for ApiError {
    fn responses() -> BTreeMap<String, RefOr<openapi::Response>> {
        let response = ResponseBuilder::new()
            .description("An error; `code` names its kind. 429 and 503 carry `Retry-After`.")
            .content(PROBLEM_JSON, Content::new(Some(Ref::from_schema_name("Problem"))));
        BTreeMap::from([("default".to_owned(), response.into())])
    }
}
