//! Searches of the audit log.

use bytes::Bytes;
use http::{HeaderValue, Method, Response};
use leafsign_protocol::audit::{AuditPage, AuditQuery};
use leafsign_protocol::http::ACCEPT_GAPS_HEADER;
use leafsign_protocol::limits::MAX_AUDIT_PAGE_ITEM_COUNT;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::admin::ADMIN_TIME;
use crate::connection::Request;
use crate::encoding::{append_query, parse_json};
use crate::reply_kind::decode_json;
use crate::{Client, Error};

const AUDIT_PATH: &str = "/v1/audit";

/// A page as the signer sent it.
pub struct EncodedAuditPage(Bytes);

/// The pages of one search, in ledger order.
pub struct AuditPages<'a> {
    client: &'a Client,
    /// The query of the next page; `None` after the last.
    next_query: Option<AuditQuery>,
}

impl Client {
    /// Returns one page of audit records. If it has a `gap`, lost records may have matched too.
    pub async fn search_audit(&self, query: &AuditQuery) -> Result<AuditPage, Error> {
        self.send_with_retries(&mut create_request(query)?, ADMIN_TIME, decode_json).await.result
    }

    /// Returns every page of `query`. Without a `limit`, pages have the maximum length.
    pub fn list_audit_pages(&self, mut query: AuditQuery) -> AuditPages<'_> {
        query.limit.get_or_insert(MAX_AUDIT_PAGE_ITEM_COUNT);
        AuditPages { client: self, next_query: Some(query) }
    }
}

impl AuditPages<'_> {
    /// Returns the next page, which can be empty or shorter than `limit`, or `None` at the end of
    /// the log.
    pub async fn fetch_page(&mut self) -> Result<Option<AuditPage>, Error> {
        self.fetch_encoded_page().await?.map(|page| page.decode()).transpose()
    }

    /// Like [`fetch_page`](Self::fetch_page), but another thread can decode the page while the
    /// next one is fetched.
    pub async fn fetch_encoded_page(&mut self) -> Result<Option<EncodedAuditPage>, Error> {
        let Some(query) = &mut self.next_query else { return Ok(None) };
        let mut request = create_request(query)?;
        let (page, next_cursor) = self
            .client
            .send_with_retries(&mut request, ADMIN_TIME, decode_next_cursor)
            .await
            .result?;
        query.cursor = next_cursor;
        self.next_query.take_if(|query| query.cursor.is_none());
        Ok(Some(page))
    }
}

impl EncodedAuditPage {
    pub fn decode(&self) -> Result<AuditPage, Error> {
        parse_json(&self.0)
    }
}

fn create_request(query: &AuditQuery) -> Result<Request, Error> {
    let path = append_query(AUDIT_PATH, query);
    if let Err(error) = path.parse::<http::uri::PathAndQuery>() {
        let detail = format!("the filters give a URL of {} bytes: {error}", path.len());
        return Err(leafsign_protocol::Refusal::InvalidRequest(detail).into());
    }
    let mut request = Request::new(Method::GET, path);
    request.headers.insert(ACCEPT_GAPS_HEADER, HeaderValue::from_static("true"));
    Ok(request)
}

/// Returns the page in `response` and its `next_cursor`, and decodes no record.
fn decode_next_cursor(
    response: &Response<Bytes>,
) -> Result<(EncodedAuditPage, Option<u64>), String> {
    #[derive(Deserialize)]
    struct Continuation {
        /// Required, so that a gateway's JSON object is not taken for the last page.
        #[serde(rename = "records")]
        _records: IgnoredAny,
        next_cursor: Option<u64>,
    }

    let Continuation { next_cursor, .. } = decode_json(response)?;
    Ok((EncodedAuditPage(response.body().clone()), next_cursor))
}
