//! The routes for keys and for the audit log.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use leafsign_formats::{PublicKeyFormat, encode_public_key};
use leafsign_protocol::DeviceProfile;
use leafsign_protocol::ErrorCode;
use leafsign_protocol::admin::{
    AdminReply, AdminRequest, DEFAULT_RETIREMENT_SECONDS, KeyPage, KeySpec, KeyState, KeyStatus,
    KeyUpdate, PublicKeyInfo,
};
use leafsign_protocol::audit::{AuditPage, AuditQuery};
use leafsign_protocol::http::{
    ACCEPT_GAPS_HEADER, CreateKeyBody, KEY_PROFILE_HEADER, RetireKeyBody,
};
use leafsign_protocol::key_import::ImportKeyBody;
use leafsign_protocol::limits::{MAX_AUDIT_PAGE_ITEM_COUNT, MAX_PAGE_ITEM_COUNT, check_name};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::api::Api;
use super::body::receive_json;
use super::extract::{Caller, NoFields, Path, Query, SealTolerantCaller, call_ledger};
use super::openapi::Binary;
use super::pages::{PageQuery, check_page_len, encode_page};
use super::problem::{ApiError, ApiResult, create_invalid_request_error};

/// The pause between checks whether a new key can sign grows by a quarter, up to the maximum.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) fn create_routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(create_key, list_keys))
        .routes(routes!(get_key, update_key))
        .routes(routes!(import_key))
        .routes(routes!(get_public_key))
        .routes(routes!(freeze_key))
        .routes(routes!(unfreeze_key))
        .routes(routes!(retire_key))
        .routes(routes!(cancel_retirement))
        .routes(routes!(search_audit))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct PublicKeyQuery {
    #[serde(default)]
    #[param(required = false)]
    format: PublicKeyFormat,
}

/// Create a key (admin)
///
/// Answers once the key can sign, which takes minutes for a height of 20 or 25.
#[utoipa::path(
    post, path = "/v1/keys", tag = "keys", request_body = CreateKeyBody,
    responses((status = CREATED, description = "The new key", body = KeyStatus), ApiError)
)]
async fn create_key(
    mut caller: Caller,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<(StatusCode, Json<KeyStatus>)> {
    let body: CreateKeyBody = receive_json(&mut caller, body).await?;
    check_name("key", &body.name)?;
    let params = body.parse_params()?;
    let CreateKeyBody {
        name,
        max_rate,
        profile,
        held_leaves,
        recovery_leaves,
        prebuilt_leaves,
        ..
    } = body;
    let spec = KeySpec {
        name,
        params,
        max_rate,
        profile,
        held_leaves,
        recovery_leaves,
        prebuilt_leaves,
        import: None,
    };
    let mut key = *call_ledger!(caller, AdminRequest::CreateKey(spec), Key);

    let mut poll_interval = MIN_POLL_INTERVAL;
    while !key.ready && key.state == KeyState::Active {
        tokio::time::sleep(poll_interval).await;
        poll_interval = (poll_interval * 5 / 4).min(MAX_POLL_INTERVAL);
        key = fetch_key(&caller, key.name).await.map_err(|ApiError(mut problem)| {
            if matches!(problem.code, ErrorCode::Unavailable | ErrorCode::LedgerSealed) {
                problem
                    .detail
                    .insert_str(0, "the key was created, but its trees may be unfinished: ");
            }
            problem
        })?;
    }
    Ok((StatusCode::CREATED, Json(key)))
}

/// Import the key of another signer, which must never sign with it again (admin)
///
/// The key starts frozen. The check of its public key takes minutes for a height of 20 or 25.
#[utoipa::path(
    post, path = "/v1/keys/{key}/import", tag = "keys", params(("key" = String, Path)), request_body = ImportKeyBody,
    responses((status = CREATED, description = "The imported key", body = KeyStatus), ApiError)
)]
async fn import_key(
    mut caller: Caller,
    Path(name): Path<String>,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<(StatusCode, Json<KeyStatus>)> {
    let spec = receive_json::<ImportKeyBody>(&mut caller, body).await?.to_spec(&name)?;
    Ok((StatusCode::CREATED, Json(*call_ledger!(caller, AdminRequest::CreateKey(spec), Key))))
}

/// List the keys that the token may use
#[utoipa::path(
    get, path = "/v1/keys", tag = "keys", params(PageQuery),
    responses((status = OK, description = "One page, in name order", body = KeyPage), ApiError)
)]
async fn list_keys(caller: Caller, Query(query): Query<PageQuery>) -> ApiResult<Response> {
    let limit = check_page_len(query.limit, MAX_PAGE_ITEM_COUNT)?;
    let mut page = call_ledger!(caller, AdminRequest::ListKeys { after: query.after, limit }, Keys);
    // Release 0.4.0 fails on a profile that it lacks. It signs by a single key's status, not by the list.
    if caller.is_old_client {
        page.keys.iter_mut().for_each(|key| _ = key.profile.take_if(|it| it.needs_version_5()));
    }
    Ok(encode_page(&caller, page).await)
}

/// Get a key's status
#[utoipa::path(
    get, path = "/v1/keys/{key}", tag = "keys", params(("key" = String, Path)),
    responses((status = OK, description = "The key", body = KeyStatus), ApiError)
)]
async fn get_key(
    caller: Caller,
    Path(name): Path<String>,
    _: Query<NoFields>,
) -> ApiResult<Json<KeyStatus>> {
    fetch_key(&caller, name).await.map(Json)
}

/// Set a key's profile or rate, or hold back or release its last leaves (admin)
#[utoipa::path(
    patch, path = "/v1/keys/{key}", tag = "keys", params(("key" = String, Path)), request_body = KeyUpdate,
    responses((status = OK, description = "The key", body = KeyStatus), ApiError)
)]
async fn update_key(
    mut caller: Caller,
    Path(name): Path<String>,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<Json<KeyStatus>> {
    let update = receive_json(&mut caller, body).await?;
    Ok(Json(*call_ledger!(caller, AdminRequest::UpdateKey { name, update }, Key)))
}

/// Get a key's public key
///
/// It works while the ledger is sealed. The header `Leafsign-Key-Profile` has the key's profile, or `none`.
#[utoipa::path(
    get, path = "/v1/keys/{key}/public-key", tag = "keys", params(("key" = String, Path), PublicKeyQuery),
    responses(
        (status = OK, description = "The public key",
            content((Binary = "application/octet-stream"), (String = "application/x-pem-file"))),
        ApiError,
    )
)]
async fn get_public_key(
    SealTolerantCaller(caller): SealTolerantCaller,
    Path(name): Path<String>,
    Query(PublicKeyQuery { format }): Query<PublicKeyQuery>,
) -> ApiResult<impl IntoResponse> {
    let PublicKeyInfo { public_key, profile } = fetch_public_key(&caller, name).await?;
    let content_type = match format {
        PublicKeyFormat::Pem => "application/x-pem-file",
        _ => "application/octet-stream",
    };
    let bytes = encode_public_key(&public_key, format).map_err(create_invalid_request_error)?;
    let profile = [(KEY_PROFILE_HEADER, profile.map_or("none", DeviceProfile::as_str))];
    Ok(([(CONTENT_TYPE, content_type)], profile, bytes))
}

async fn fetch_public_key(caller: &Caller, name: String) -> ApiResult<PublicKeyInfo> {
    match fetch_key(caller, name.clone()).await {
        Ok(KeyStatus { public_key, profile, .. }) => {
            let public_key = hex::decode(public_key).expect("the ledger sends hexadecimal");
            Ok(PublicKeyInfo { public_key, profile })
        }
        Err(ApiError(problem)) if problem.code == ErrorCode::LedgerSealed => {
            let (engine, connection_id) = (&caller.api.engine, caller.connection.number);
            match engine.fetch_sealed_public_key(connection_id, caller.token_hash, name).await? {
                AdminReply::PublicKey(key) => Ok(key),
                _ => unreachable!("the core answers with a public key"),
            }
        }
        Err(error) => Err(error),
    }
}

/// Stop new signatures with a key, on every signer (admin)
#[utoipa::path(
    post, path = "/v1/keys/{key}/freeze", tag = "keys", params(("key" = String, Path)),
    responses((status = OK, description = "The key", body = KeyStatus), ApiError)
)]
async fn freeze_key(
    mut caller: Caller,
    Path(name): Path<String>,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<Json<KeyStatus>> {
    receive_json::<NoFields>(&mut caller, body).await?;
    Ok(Json(*call_ledger!(caller, AdminRequest::SetKeyFrozen { name, is_frozen: true }, Key)))
}

/// Let a frozen key sign again (admin)
#[utoipa::path(
    post, path = "/v1/keys/{key}/unfreeze", tag = "keys", params(("key" = String, Path)),
    responses((status = OK, description = "The key", body = KeyStatus), ApiError)
)]
async fn unfreeze_key(
    mut caller: Caller,
    Path(name): Path<String>,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<Json<KeyStatus>> {
    receive_json::<NoFields>(&mut caller, body).await?;
    Ok(Json(*call_ledger!(caller, AdminRequest::SetKeyFrozen { name, is_frozen: false }, Key)))
}

/// Freeze a key, and retire it for good after a waiting period (admin)
#[utoipa::path(
    post, path = "/v1/keys/{key}/retire", tag = "keys", params(("key" = String, Path)),
    request_body = Option<RetireKeyBody>,
    responses((status = OK, description = "The key", body = KeyStatus), ApiError)
)]
async fn retire_key(
    mut caller: Caller,
    Path(name): Path<String>,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<Json<KeyStatus>> {
    let RetireKeyBody { after_seconds } = receive_json(&mut caller, body).await?;
    let after_seconds = after_seconds.unwrap_or(DEFAULT_RETIREMENT_SECONDS);
    Ok(Json(*call_ledger!(caller, AdminRequest::RetireKey { name, after_seconds }, Key)))
}

/// Cancel a retirement within its waiting period; the key stays frozen (admin)
#[utoipa::path(
    post, path = "/v1/keys/{key}/cancel-retirement", tag = "keys", params(("key" = String, Path)),
    responses((status = OK, description = "The key", body = KeyStatus), ApiError)
)]
async fn cancel_retirement(
    mut caller: Caller,
    Path(name): Path<String>,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<Json<KeyStatus>> {
    receive_json::<NoFields>(&mut caller, body).await?;
    Ok(Json(*call_ledger!(caller, AdminRequest::CancelRetirement { name }, Key)))
}

/// Search the audit log
///
/// A team sees only its own records.
#[utoipa::path(
    get, path = "/v1/audit", tag = "audit", params(
        AuditQuery,
        ("Leafsign-Accept-Gaps" = Option<bool>, Header, description = "Without it, a page with a `gap` is refused"),
    ),
    responses((status = OK, description = "One page, in ledger order", body = AuditPage), ApiError)
)]
async fn search_audit(
    caller: Caller,
    headers: HeaderMap,
    Query(query): Query<AuditQuery>,
) -> ApiResult<Response> {
    check_page_len(query.limit, MAX_AUDIT_PAGE_ITEM_COUNT)?;
    let page = call_ledger!(caller, AdminRequest::SearchAudit(query), Audit);
    // A program that ignores the field would take the result for complete.
    let accepts_gaps = headers.get(ACCEPT_GAPS_HEADER).is_some_and(|value| value == "true");
    if let Some(gap) = page.gap.filter(|_| !accepts_gaps) {
        return Err(create_invalid_request_error(format!(
            "the result may be incomplete: an operator has accepted the loss of {gap}; upgrade the \
             client, or send the header Leafsign-Accept-Gaps: true"
        )));
    }
    Ok(encode_page(&caller, page).await)
}

pub(super) async fn fetch_key(caller: &Caller, name: String) -> ApiResult<KeyStatus> {
    check_name("key", &name)?;
    Ok(*call_ledger!(caller, AdminRequest::GetKey { name }, Key))
}
