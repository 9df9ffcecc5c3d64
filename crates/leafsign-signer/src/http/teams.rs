//! The routes for teams and their tokens. A team reads its own status, and its maintainers manage its
//! tokens. Everything else needs an admin token.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::http::StatusCode;
use axum::http::header::CACHE_CONTROL;
use axum::response::{IntoResponse, Response};
use leafsign_protocol::admin::{
    AdminRequest, Page, PageRequest, TeamSpec, TeamStatus, TeamUpdate, TokenStatus,
};
use leafsign_protocol::http::{CreateTokenBody, NewToken, TeamList, TokenList};
use leafsign_protocol::people::check_display_name;
use leafsign_protocol::{Appended, TokenHash};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::api::Api;
use super::body::receive_json;
use super::extract::{Caller, NoFields, Path, Query, call_ledger};
use super::pages::{PageQuery, encode_page, fetch_whole_list};
use super::problem::{ApiError, ApiResult};

pub(super) fn create_routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(create_team, list_teams))
        .routes(routes!(get_team, update_team, delete_team))
        .routes(routes!(suspend_team))
        .routes(routes!(resume_team))
        .routes(routes!(suspend_all_teams))
        .routes(routes!(resume_all_teams))
        .routes(routes!(create_token, list_tokens))
        .routes(routes!(revoke_token))
}

/// Create a team
#[utoipa::path(
    post, path = "/v1/teams", tag = "teams", request_body = TeamSpec,
    responses((status = CREATED, description = "The new team", body = TeamStatus), ApiError)
)]
async fn create_team(
    mut caller: Caller,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<(StatusCode, Json<TeamStatus>)> {
    let spec = receive_json(&mut caller, body).await?;
    Ok((StatusCode::CREATED, Json(call_ledger!(caller, AdminRequest::CreateTeam(spec), Team))))
}

/// List the teams
#[utoipa::path(
    get, path = "/v1/teams", tag = "teams", params(PageQuery),
    responses((status = OK, description = "One page, or without `after` and `limit` every team", body = TeamList), ApiError)
)]
async fn list_teams(caller: Caller, Query(query): Query<PageQuery>) -> ApiResult<Response> {
    let fetch_page =
        |page| fetch_teams(&caller, AdminRequest::ListTeams { page: Appended(Some(page)) });
    match query.into_request()? {
        Some(page) => Ok(encode_teams(&caller, fetch_page(page).await?).await),
        None => fetch_whole_list(&caller, "teams", fetch_page).await,
    }
}

/// Get a team
#[utoipa::path(
    get, path = "/v1/teams/{team}", tag = "teams", params(("team" = String, Path)),
    responses((status = OK, description = "The team", body = TeamStatus), ApiError)
)]
async fn get_team(
    caller: Caller,
    Path(name): Path<String>,
    _: Query<NoFields>,
) -> ApiResult<Json<TeamStatus>> {
    Ok(Json(call_ledger!(caller, AdminRequest::GetTeam { name }, Team)))
}

/// Change a team's grants and limits
#[utoipa::path(
    patch, path = "/v1/teams/{team}", tag = "teams", params(("team" = String, Path)), request_body = TeamUpdate,
    responses((status = OK, description = "The team", body = TeamStatus), ApiError)
)]
async fn update_team(
    mut caller: Caller,
    Path(name): Path<String>,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<Json<TeamStatus>> {
    let update = receive_json(&mut caller, body).await?;
    Ok(Json(call_ledger!(caller, AdminRequest::UpdateTeam { name, update }, Team)))
}

/// Delete a team, with its tokens, grants and login rules
///
/// The audit log keeps its records, so its name stays taken.
#[utoipa::path(
    delete, path = "/v1/teams/{team}", tag = "teams", params(("team" = String, Path)),
    responses((status = NO_CONTENT, description = "Deleted"), ApiError)
)]
async fn delete_team(
    mut caller: Caller,
    Path(name): Path<String>,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<StatusCode> {
    receive_json::<NoFields>(&mut caller, body).await?;
    fetch_teams(&caller, AdminRequest::DeleteTeam { name }).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Stop a team from signing
#[utoipa::path(
    post, path = "/v1/teams/{team}/suspend", tag = "teams", params(("team" = String, Path)),
    responses((status = OK, description = "The team", body = TeamList), ApiError)
)]
async fn suspend_team(
    mut caller: Caller,
    Path(name): Path<String>,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<Response> {
    receive_json::<NoFields>(&mut caller, body).await?;
    set_suspended(caller, Some(name), true).await
}

/// Let a suspended team sign again
#[utoipa::path(
    post, path = "/v1/teams/{team}/resume", tag = "teams", params(("team" = String, Path)),
    responses((status = OK, description = "The team", body = TeamList), ApiError)
)]
async fn resume_team(
    mut caller: Caller,
    Path(name): Path<String>,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<Response> {
    receive_json::<NoFields>(&mut caller, body).await?;
    set_suspended(caller, Some(name), false).await
}

/// Suspend every team but `admin`
#[utoipa::path(
    post, path = "/v1/suspend-teams", tag = "teams",
    responses((status = OK, description = "The first page of the teams", body = TeamList), ApiError)
)]
async fn suspend_all_teams(
    mut caller: Caller,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<Response> {
    receive_json::<NoFields>(&mut caller, body).await?;
    set_suspended(caller, None, true).await
}

/// Resume every team
#[utoipa::path(
    post, path = "/v1/resume-teams", tag = "teams",
    responses((status = OK, description = "The first page of the teams", body = TeamList), ApiError)
)]
async fn resume_all_teams(
    mut caller: Caller,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<Response> {
    receive_json::<NoFields>(&mut caller, body).await?;
    set_suspended(caller, None, false).await
}

/// Create a token for a team
#[utoipa::path(
    post, path = "/v1/teams/{team}/tokens", tag = "teams", params(("team" = String, Path)),
    request_body = Option<CreateTokenBody>,
    responses((status = CREATED, description = "The token, which is shown only once", body = NewToken), ApiError)
)]
async fn create_token(
    mut caller: Caller,
    Path(team): Path<String>,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<impl IntoResponse> {
    let body: CreateTokenBody = receive_json(&mut caller, body).await?;
    let CreateTokenBody { expires_in_seconds, role, .. } = body;
    let token =
        caller.choose_token(body.secret.as_deref(), &("token", &team, role, expires_in_seconds))?;
    let token_hash = TokenHash::from_token(&token);
    let request = match body.label {
        None => AdminRequest::CreateToken { team, token_hash, expires_in_seconds, role },
        Some(label) => {
            check_display_name("label", &label)?;
            AdminRequest::CreateLabeledToken { team, token_hash, expires_in_seconds, role, label }
        }
    };
    let status = call_ledger!(caller, request, Token);
    let token = NewToken { id: status.id, token, expires_at_ms: status.expires_at_ms };
    Ok((StatusCode::CREATED, [(CACHE_CONTROL, "no-store")], Json(token)))
}

/// List a team's tokens, without their secrets
#[utoipa::path(
    get, path = "/v1/teams/{team}/tokens", tag = "teams", params(("team" = String, Path), PageQuery),
    responses((status = OK, description = "One page, or without `after` and `limit` every token", body = TokenList), ApiError)
)]
async fn list_tokens(
    caller: Caller,
    Path(team): Path<String>,
    Query(query): Query<PageQuery>,
) -> ApiResult<Response> {
    let fetch_page = |page| fetch_tokens(&caller, team.clone(), page);
    let Some(page) = query.into_request()? else {
        return fetch_whole_list(&caller, "tokens", fetch_page).await;
    };
    let Page { items: tokens, next: Appended(next) } = fetch_page(page).await?;
    Ok(encode_page(&caller, TokenList { tokens, next }).await)
}

/// Revoke a token, on every signer
#[utoipa::path(
    delete, path = "/v1/teams/{team}/tokens/{id}", tag = "teams",
    params(("team" = String, Path), ("id" = String, Path)),
    responses((status = NO_CONTENT, description = "Revoked"), ApiError)
)]
async fn revoke_token(
    mut caller: Caller,
    Path((team, id)): Path<(String, String)>,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<StatusCode> {
    receive_json::<NoFields>(&mut caller, body).await?;
    call_ledger!(caller, AdminRequest::RevokeToken { team, id }, Token);
    Ok(StatusCode::NO_CONTENT)
}

async fn set_suspended(
    caller: Caller,
    name: Option<String>,
    is_suspended: bool,
) -> ApiResult<Response> {
    let page = fetch_teams(&caller, AdminRequest::SetTeamSuspended { name, is_suspended }).await?;
    Ok(encode_teams(&caller, page).await)
}

async fn fetch_teams(caller: &Caller, request: AdminRequest) -> ApiResult<Page<TeamStatus>> {
    Ok(call_ledger!(caller, request, Teams))
}

async fn fetch_tokens(
    caller: &Caller,
    team: String,
    page: PageRequest,
) -> ApiResult<Page<TokenStatus>> {
    let request = AdminRequest::ListTokens { team, page: Appended(Some(page)) };
    let page = call_ledger!(caller, request, Tokens);
    let has_new_role = page.items.iter().any(|token| token.role.needs_version_5());
    caller.check_can_list(has_new_role, "the tokens of maintainers and approvers")?;
    Ok(page)
}

async fn encode_teams(caller: &Caller, page: Page<TeamStatus>) -> Response {
    encode_page(caller, TeamList { teams: page.items, next: page.next.0 }).await
}
