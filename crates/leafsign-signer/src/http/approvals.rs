//! The routes for approvals.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::http::StatusCode;
use axum::response::Response;
use leafsign_protocol::admin::approvals::{
    ApprovalId, ApprovalList, ApprovalSpec, ApprovalState, ApprovalStatus,
};
use leafsign_protocol::admin::{AdminReply, AdminRequest, PageRequest};
use leafsign_protocol::limits::MAX_PAGE_ITEM_COUNT;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::api::Api;
use super::body::{parse_json, receive_bytes, receive_json};
use super::extract::{Caller, NoFields, Path, Query, call_ledger};
use super::pages::{check_page_len, encode_page};
use super::problem::{ApiError, ApiResult};
use crate::core::create_unavailable_problem;

/// Fits the most messages, with the longest names in JSON escapes.
const MAX_SPEC_BYTES: u64 = 2 << 20;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct ApprovalQuery {
    /// Only approvals in this state.
    state: Option<ApprovalState>,
    /// `next` of the previous page.
    after: Option<String>,
    /// Most approvals in the page, up to 1,000.
    limit: Option<u32>,
}

pub(super) fn create_routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(request_approval, list_approvals))
        .routes(routes!(get_approval))
        .routes(routes!(approve))
        .routes(routes!(reject))
}

/// Ask the approvers of a key to allow signatures
///
/// Repeating the request returns the same approval, until that has ended or a message is signed.
#[utoipa::path(
    post, path = "/v1/approvals", tag = "approvals", request_body = ApprovalSpec,
    responses((status = CREATED, description = "The approval", body = ApprovalStatus), ApiError)
)]
async fn request_approval(
    mut caller: Caller,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<(StatusCode, Json<ApprovalStatus>)> {
    let received = receive_bytes(&mut caller, None, body, MAX_SPEC_BYTES).await;
    let (bytes, _allocation) = received.map_err(|error| caller.refuse_unread_change(error))?;
    let spec: ApprovalSpec = caller.run_closure(bytes.len(), move || parse_json(&bytes)).await?;
    spec.parse_digests()?;
    // The request shares the ledger's links with signatures, so only a team with a grant may send it.
    let reply = match caller.check_token(Some(&spec.key)).await {
        Ok(()) => caller.request_admin(AdminRequest::RequestApproval(spec)).await?,
        Err(error) => caller.refuse_approval_request(spec, error).await?,
    };
    let AdminReply::Approval(status) = reply else {
        return Err(create_unavailable_problem("the ledger's reply is no approval").into());
    };
    Ok((StatusCode::CREATED, Json(*status)))
}

/// List the approvals that the token's team has requested, or that it can approve
///
/// A token of the team `admin` sees all.
#[utoipa::path(
    get, path = "/v1/approvals", tag = "approvals", params(ApprovalQuery),
    responses((status = OK, description = "One page", body = ApprovalList), ApiError)
)]
async fn list_approvals(caller: Caller, Query(query): Query<ApprovalQuery>) -> ApiResult<Response> {
    let ApprovalQuery { state, after, limit } = query;
    after.as_deref().map(ApprovalId::parse).transpose()?;
    let page = PageRequest { after, limit: check_page_len(limit, MAX_PAGE_ITEM_COUNT)? };
    let page = call_ledger!(caller, AdminRequest::ListApprovals { state, page }, Approvals);
    Ok(encode_page(&caller, ApprovalList { approvals: page.items, next: page.next.0 }).await)
}

/// Get an approval, with all its messages
#[utoipa::path(
    get, path = "/v1/approvals/{id}", tag = "approvals", params(("id" = String, Path)),
    responses((status = OK, description = "The approval", body = ApprovalStatus), ApiError)
)]
async fn get_approval(
    caller: Caller,
    Path(id): Path<String>,
    _: Query<NoFields>,
) -> ApiResult<Response> {
    call_for_approval(&caller, AdminRequest::GetApproval(ApprovalId::parse(&id)?)).await
}

/// Approve (approver)
#[utoipa::path(
    post, path = "/v1/approvals/{id}/approve", tag = "approvals", params(("id" = String, Path)),
    responses((status = OK, description = "The approval", body = ApprovalStatus), ApiError)
)]
async fn approve(
    mut caller: Caller,
    Path(id): Path<String>,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<Response> {
    receive_json::<NoFields>(&mut caller, body).await?;
    call_for_approval(&caller, AdminRequest::Approve(ApprovalId::parse(&id)?)).await
}

/// End a pending or approved approval
#[utoipa::path(
    post, path = "/v1/approvals/{id}/reject", tag = "approvals", params(("id" = String, Path)),
    responses((status = OK, description = "The approval", body = ApprovalStatus), ApiError)
)]
async fn reject(
    mut caller: Caller,
    Path(id): Path<String>,
    _: Query<NoFields>,
    body: Body,
) -> ApiResult<Response> {
    receive_json::<NoFields>(&mut caller, body).await?;
    call_for_approval(&caller, AdminRequest::Reject(ApprovalId::parse(&id)?)).await
}

async fn call_for_approval(caller: &Caller, request: AdminRequest) -> ApiResult<Response> {
    Ok(encode_page(caller, call_ledger!(caller, request, Approval)).await)
}
