//! The routes by which any token reads, rotates and revokes itself.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::http::StatusCode;
use axum::http::header::CACHE_CONTROL;
use axum::response::IntoResponse;
use leafsign_protocol::TokenHash;
use leafsign_protocol::admin::{AdminRequest, TokenStatus};
use leafsign_protocol::http::NewToken;
use leafsign_protocol::people::RotateTokenBody;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::api::Api;
use super::body::receive_json;
use super::extract::{Caller, NoFields, Query, call_ledger};
use super::problem::{ApiError, ApiResult};

pub(super) fn create_routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(get_own_token))
        .routes(routes!(rotate_own_token, revoke_own_token))
}

/// Get the team, the role and the owner of the caller's token
#[utoipa::path(
    get, path = "/v1/me", tag = "teams",
    responses((status = OK, description = "The token", body = TokenStatus), ApiError)
)]
async fn get_own_token(caller: Caller, _: Query<NoFields>) -> ApiResult<Json<TokenStatus>> {
    Ok(Json(call_ledger!(caller, AdminRequest::GetOwnToken, Token)))
}

/// Replace the caller's token by one with the same role, owner, label and expiry
#[utoipa::path(
    post, path = "/v1/me/token", tag = "teams", request_body = Option<RotateTokenBody>,
    responses((status = CREATED, description = "The token, which is shown only once", body = NewToken), ApiError)
)]
async fn rotate_own_token(
    mut caller: Caller,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<impl IntoResponse> {
    let RotateTokenBody { secret } = receive_json(&mut caller, body).await?;
    let token = caller.choose_token(secret.as_deref(), &"rotation")?;
    let token_hash = TokenHash::from_token(&token);
    let status = call_ledger!(caller, AdminRequest::RotateOwnToken { token_hash }, Token);
    let token = NewToken { id: status.id, token, expires_at_ms: status.expires_at_ms };
    Ok((StatusCode::CREATED, [(CACHE_CONTROL, "no-store")], Json(token)))
}

/// Revoke the caller's token, on every signer
#[utoipa::path(
    delete, path = "/v1/me/token", tag = "teams",
    responses((status = NO_CONTENT, description = "Revoked"), ApiError)
)]
async fn revoke_own_token(
    mut caller: Caller,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<StatusCode> {
    receive_json::<NoFields>(&mut caller, body).await?;
    call_ledger!(caller, AdminRequest::RevokeOwnToken, Token);
    Ok(StatusCode::NO_CONTENT)
}
