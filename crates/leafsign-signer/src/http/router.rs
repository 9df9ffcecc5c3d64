//! All routes, and the OpenAPI document that is generated from them.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use axum::extract::State;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::http::{Method, StatusCode, Uri};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use bytes::Bytes;
use leafsign_formats::PublicKeyFormat;
use leafsign_protocol::ErrorCode;
use leafsign_protocol::http::{LedgerTime, Problem};
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::api::Api;
use super::problem::{ApiError, ApiResult};
use super::{approvals, keys, login, openapi, own_token, signatures, teams, ui};
use crate::core::{Core, create_unavailable_problem};

#[derive(OpenApi)]
#[openapi(
    info(title = "leafsign", description = "HSS/LMS signatures (RFC 8554) that never spend a leaf twice."),
    components(schemas(Problem, PublicKeyFormat, signatures::SignatureFormat)),
    security(("bearer" = []))
)]
struct ApiDocument;

pub(super) fn create_router(api: Arc<Api>) -> Router {
    let mut admin_routes = keys::create_routes()
        .merge(teams::create_routes())
        .merge(login::create_routes())
        .merge(own_token::create_routes())
        .merge(approvals::create_routes());
    openapi::declare_operation_header(&mut admin_routes.get_openapi_mut().paths);
    let (router, mut document) = OpenApiRouter::with_openapi(ApiDocument::openapi())
        .merge(signatures::create_routes())
        .merge(admin_routes)
        .routes(routes!(get_time))
        .routes(routes!(check_health))
        .routes(routes!(check_readiness))
        .split_for_parts();
    openapi::complete_components(document.components.get_or_insert_default());
    let document = Bytes::from(document.to_pretty_json().expect("the document is valid JSON"));
    let get_document = async move || ([(CONTENT_TYPE, "application/json")], document);
    router
        .route("/openapi.json", get(get_document))
        .merge(ui::create_routes())
        .fallback(refuse_path)
        .method_not_allowed_fallback(refuse_method)
        .with_state(api)
}

/// Get the ledger's time
///
/// The attempts of a change take effect at most once if each has the header
/// `Leafsign-Operation: TIME_MS:NONCE`, with this time and the same random nonce.
#[utoipa::path(
    get, path = "/v1/time", tag = "health", security(()),
    responses((status = OK, description = "The time", body = LedgerTime), ApiError)
)]
async fn get_time(State(api): State<Arc<Api>>) -> ApiResult<impl IntoResponse> {
    let time_ms = api.engine.read_core(Core::get_ledger_time_ms)?;
    Ok(([(CACHE_CONTROL, "no-store")], Json(LedgerTime { time_ms })))
}

/// Check that the process is alive
#[utoipa::path(get, path = "/healthz", tag = "health", security(()), responses((status = OK, description = "Alive")))]
async fn check_health() -> &'static str {
    "ok\n"
}

/// Check that the signer can sign now
#[utoipa::path(
    get, path = "/readyz", tag = "health", security(()),
    responses((status = OK, description = "Ready"), ApiError)
)]
async fn check_readiness(State(api): State<Arc<Api>>) -> ApiResult<&'static str> {
    if api.is_draining.load(Ordering::Relaxed) {
        return Err(create_unavailable_problem("this signer is shutting down").into());
    }
    api.engine.check_ready()?;
    Ok("ready\n")
}

async fn refuse_path(uri: Uri) -> ApiError {
    let detail = format!("no route has the path {:.200}; see /openapi.json", uri.path());
    Problem::new(ErrorCode::NotFound, leafsign_protocol::redact_secrets(&detail)).into()
}

async fn refuse_method(method: Method) -> ApiError {
    ApiError(Problem {
        status: StatusCode::METHOD_NOT_ALLOWED.as_u16(),
        code: ErrorCode::InvalidRequest,
        detail: format!("this path has no method {:.20}; see the Allow header", method.as_str()),
    })
}
