//! The parameters and the replies of lists.

use std::sync::Arc;

use axum::Extension;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use leafsign_protocol::admin::{Page, PageRequest};
use leafsign_protocol::limits::MAX_PAGE_ITEM_COUNT;
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use super::extract::Caller;
use super::problem::{ApiResult, create_invalid_request_error};

/// The JSON of a list whose caller names no page. It is within one client's share of the memory.
const MAX_WHOLE_LIST_BYTES: usize = 64 << 20;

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

/// Returns `{"FIELD":[...]}` with the items of all pages, for a caller that names no page.
///
/// As one frame, a list of thousands of teams would fill the link to the ledger and reset it.
pub(super) async fn fetch_whole_list<T: Serialize + Send + 'static, F>(
    caller: &Caller,
    field: &str,
    fetch_page: impl Fn(PageRequest) -> F,
) -> ApiResult<Response>
where
    F: Future<Output = ApiResult<Page<T>>>,
{
    let client = caller.find_client();
    let mut allocation = caller.api.budgets.known_memory.create_allocation(client);
    let (mut body, mut after) = (format!("{{\"{field}\":[").into_bytes(), None);
    loop {
        let Page { items, next } =
            fetch_page(PageRequest { after, limit: MAX_PAGE_ITEM_COUNT }).await?;
        let is_last = next.0.is_none();
        let append_page = move || append_items(body, &items, is_last);
        body = caller.api.engine.page_thread.run_closure(append_page).await;
        if body.len() > MAX_WHOLE_LIST_BYTES {
            return Err(create_invalid_request_error(format_args!(
                "the list exceeds {MAX_WHOLE_LIST_BYTES} bytes: read it in pages, with `limit` and \
                 `after`"
            )));
        }
        allocation.grow_to(body.capacity() as u64)?;
        if is_last {
            // The connection holds the allocation until the client has read the reply.
            let headers = [(CONTENT_TYPE, "application/json")];
            return Ok((headers, Extension(Arc::new(allocation)), body).into_response());
        }
        after = next.0;
    }
}

/// Appends `items` to the open array at the end of `body`, and closes the document if `is_last`.
fn append_items(mut body: Vec<u8>, items: &[impl Serialize], is_last: bool) -> Vec<u8> {
    for item in items {
        if body.last() != Some(&b'[') {
            body.push(b',');
        }
        serde_json::to_writer(&mut body, item).expect("an item has only string keys");
    }
    if is_last {
        body.extend_from_slice(b"]}");
    }
    body.shrink_to_fit();
    body
}
