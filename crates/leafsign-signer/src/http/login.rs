//! The routes for OIDC login and its rules.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::http::header::CACHE_CONTROL;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use leafsign_protocol::admin::{AdminReply, AdminRequest};
use leafsign_protocol::http::{LoginBody, LoginRuleList, NewToken};
use leafsign_protocol::limits::check_name;
use leafsign_protocol::login::{Login, LoginRule};
use leafsign_protocol::people::IdentityProviderList;
use leafsign_protocol::{ErrorCode, TokenHash};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::api::Api;
use super::body::receive_json;
use super::extract::{AnonymousCaller, Caller, NoFields, Path, Query, append_ticket, call_ledger};
use super::headers::find_bearer_token;
use super::id_tokens::{UnverifiedToken, VerifiedToken, refuse_token};
use super::problem::{ApiError, ApiResult};
use crate::core::{Client, create_unavailable_problem};

/// The pool's cost of verifying an ID token: about 100 µs.
const VERIFICATION_COST: usize = 5000;

pub(super) fn create_routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(log_in))
        .routes(routes!(list_identity_providers))
        .routes(routes!(create_login_rule, list_login_rules))
        .routes(routes!(delete_login_rule))
}

/// Exchange an OIDC ID token for a token of a team
///
/// The bearer token of this request is the ID token.
#[utoipa::path(
    post, path = "/v1/login", tag = "login", request_body = Option<LoginBody>,
    responses((status = CREATED, description = "A token that is valid for one hour", body = NewToken), ApiError)
)]
async fn log_in(
    mut caller: Caller,
    headers: HeaderMap,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<impl IntoResponse> {
    let id_token = UnverifiedToken::parse(find_bearer_token(&headers).unwrap_or_default())?;
    let LoginBody { team, secret, role } = receive_json(&mut caller, body).await?;
    team.as_deref().map(|team| check_name("team", team)).transpose()?;
    let token = caller.choose_token(secret.as_deref(), &("login", &team))?;
    // Strangers can get any number of ID tokens, so all checks of them count as one client.
    caller.token_hash = TokenHash::default();
    let token_hash = TokenHash::from_token(&token);
    let create_login =
        |VerifiedToken { audiences, claims }| Login { audiences, claims, team, token_hash, role };
    let reply = match verify_id_token(&caller, &id_token).await {
        Ok(verified) => {
            let login = create_login(verified);
            // The ledger ignores the caller's token in a login, and its reply names the team. So a subject's
            // logins count toward their connection until one succeeds, and then toward its team.
            caller.token_hash = login.hash_subject();
            caller.request_admin(AdminRequest::LogIn(login)).await?
        }
        // Without a secret, no two attempts are the same call.
        Err(error) if secret.is_none() => return Err(error),
        Err(error) => caller.refuse_login(create_login(id_token.read_claims()), error).await?,
    };
    let (status, token) = match reply {
        AdminReply::Token(status) => (status, token),
        AdminReply::CachedLogin { status, ticket } => (status, append_ticket(&token, &ticket)),
        _ => return Err(create_unavailable_problem("the ledger's reply is no token").into()),
    };
    let token = NewToken { id: status.id, token, expires_at_ms: status.expires_at_ms };
    Ok((StatusCode::CREATED, [(CACHE_CONTROL, "no-store")], Json(token)))
}

/// List the providers at which people log in
#[utoipa::path(
    get, path = "/v1/login/providers", tag = "login", security(()),
    responses((status = OK, description = "Those of the login rules with a role", body = IdentityProviderList), ApiError)
)]
async fn list_identity_providers(
    AnonymousCaller(caller): AnonymousCaller,
    _: Query<NoFields>,
) -> ApiResult<Json<IdentityProviderList>> {
    let providers = call_ledger!(caller, AdminRequest::ListIdentityProviders, IdentityProviders);
    Ok(Json(IdentityProviderList { providers }))
}

/// Let the holders of matching ID tokens log in to a team (admin)
#[utoipa::path(
    post, path = "/v1/login-rules", tag = "login", request_body = LoginRule,
    responses((status = CREATED, description = "The rule", body = LoginRule), ApiError)
)]
async fn create_login_rule(
    mut caller: Caller,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<(StatusCode, Json<LoginRule>)> {
    let rule: LoginRule = receive_json(&mut caller, body).await?;
    rule.check_fields()?;
    check_name("team", &rule.team)?;
    call_ledger!(caller, AdminRequest::CreateLoginRule(rule.clone()), LoginRules);
    Ok((StatusCode::CREATED, Json(rule)))
}

/// List the login rules (admin)
#[utoipa::path(
    get, path = "/v1/login-rules", tag = "login",
    responses((status = OK, description = "Every rule, in name order", body = LoginRuleList), ApiError)
)]
async fn list_login_rules(caller: Caller, _: Query<NoFields>) -> ApiResult<Json<LoginRuleList>> {
    let rules = call_ledger!(caller, AdminRequest::ListLoginRules, LoginRules);
    caller.check_can_list(rules.iter().any(|it| it.role.is_some()), "the login rules of people")?;
    Ok(Json(LoginRuleList { rules }))
}

/// Delete a login rule and the tokens that it has issued, on every signer (admin)
#[utoipa::path(
    delete, path = "/v1/login-rules/{rule}", tag = "login", params(("rule" = String, Path)),
    responses((status = NO_CONTENT, description = "Deleted"), ApiError)
)]
async fn delete_login_rule(
    mut caller: Caller,
    Path(name): Path<String>,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<StatusCode> {
    receive_json::<NoFields>(&mut caller, body).await?;
    call_ledger!(caller, AdminRequest::DeleteLoginRule { name }, LoginRules);
    Ok(StatusCode::NO_CONTENT)
}

/// A caller chooses the issuer's URL, so the ledger must know it before any request goes there.
async fn verify_id_token(caller: &Caller, token: &UnverifiedToken) -> ApiResult<VerifiedToken> {
    if let Some(verified) = verify_with_cached_keys(caller, token).await? {
        return Ok(verified);
    }
    match caller.request_admin(AdminRequest::CheckIssuer { issuer: token.issuer.clone() }).await {
        Ok(_) => caller.api.issuer_keys.refresh_keys(token, caller.discontinuity_count).await?,
        Err(ApiError(problem)) if problem.code == ErrorCode::Unauthenticated => {
            let issuer = &token.issuer;
            let cause = format!("has the issuer {issuer:?}, which no login rule names");
            return Err(refuse_token(cause).into());
        }
        Err(error) => return Err(error),
    }
    let verified = verify_with_cached_keys(caller, token).await?;
    Ok(verified.ok_or_else(|| refuse_token("is not signed by a current key of its issuer"))?)
}

/// Runs on the pool, since anybody can send forged tokens.
async fn verify_with_cached_keys(
    caller: &Caller,
    token: &UnverifiedToken,
) -> ApiResult<Option<VerifiedToken>> {
    let (api, token, client) =
        (caller.api.clone(), token.clone(), Client::Token(caller.token_hash));
    let discontinuity_count = caller.discontinuity_count;
    let verify_token = move || api.issuer_keys.verify_with_cached_keys(&token, discontinuity_count);
    Ok(caller.api.engine.pool.run_closure(client, VERIFICATION_COST, verify_token).await?)
}
