//! Searches of the audit log.

use bytes::Bytes;
use http::Method;
use leafsign_protocol::audit::{AuditPage, AuditQuery};
use leafsign_protocol::limits::MAX_AUDIT_PAGE_ITEM_COUNT;
use serde::Deserialize;

use crate::admin::ADMIN_TIME;
use crate::connection::Request;
use crate::encoding::{append_query, parse_json};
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
    /// Returns one page of audit records.
    pub async fn search_audit(&self, query: &AuditQuery) -> Result<AuditPage, Error> {
        self.get_json(append_query(AUDIT_PATH, query), ADMIN_TIME).await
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
        #[derive(Deserialize)]
        struct Continuation {
            next_cursor: Option<u64>,
        }

        let Some(query) = &mut self.next_query else { return Ok(None) };
        let request = Request::new(Method::GET, append_query(AUDIT_PATH, query));
        let body = self.client.send_with_retries(request, ADMIN_TIME).await.result?;
        query.cursor = parse_json::<Continuation>(&body)?.next_cursor;
        self.next_query.take_if(|query| query.cursor.is_none());
        Ok(Some(EncodedAuditPage(body)))
    }
}

impl EncodedAuditPage {
    pub fn decode(&self) -> Result<AuditPage, Error> {
        parse_json(&self.0)
    }
}
