//! The parameters and the replies of lists.

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use leafsign_protocol::admin::PageRequest;
use leafsign_protocol::limits::MAX_PAGE_ITEM_COUNT;
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use super::extract::Caller;
use super::problem::{ApiResult, create_invalid_request_error};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct PageQuery {
    /// `next` of the previous page.
    pub after: Option<String>,
    /// Most items in the page, up to 1,000. A page of large items may have fewer.
    pub limit: Option<u32>,
}

impl PageQuery {
    /// Returns `None` if the query names no page.
    pub fn into_request(self) -> ApiResult<Option<PageRequest>> {
        let (is_paged, limit) = (
            self.after.is_some() || self.limit.is_some(),
            check_page_len(self.limit, MAX_PAGE_ITEM_COUNT)?,
        );
        Ok(is_paged.then_some(PageRequest { after: self.after, limit }))
    }
}

pub(super) fn check_page_len(limit: Option<u32>, max_len: u32) -> ApiResult<u32> {
    let limit = limit.unwrap_or(max_len);
    if !(1..=max_len).contains(&limit) {
        return Err(create_invalid_request_error(format_args!(
            "limit {limit} is invalid: use 1 to {max_len}"
        )));
    }
    Ok(limit)
}

pub(super) async fn encode_page(
    caller: &Caller,
    page: impl Serialize + Send + 'static,
) -> Response {
    let encode = move || serde_json::to_vec(&page).expect("a page has only string keys");
    let body = caller.api.engine.page_thread.run_closure(encode).await;
    ([(CONTENT_TYPE, "application/json")], body).into_response()
}
