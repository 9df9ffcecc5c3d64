//! Searches of the audit log.

use leafsign_protocol::audit::{AuditPage, AuditQuery};
use leafsign_protocol::limits::MAX_AUDIT_PAGE_LEN;

use crate::admin::ADMIN_TIME;
use crate::encoding::append_query;
use crate::{Client, Error};

/// The pages of one search, in ledger order.
pub struct AuditPages<'a> {
    client: &'a Client,
    /// The query of the next page; `None` after the last.
    next_query: Option<AuditQuery>,
}

impl Client {
    /// Returns one page of audit records.
    pub async fn search_audit(&self, query: &AuditQuery) -> Result<AuditPage, Error> {
        self.get_json(append_query("/v1/audit", query), ADMIN_TIME).await
    }

    /// Returns every page of `query`. Without a `limit`, pages have the maximum length.
    pub fn list_audit_pages(&self, mut query: AuditQuery) -> AuditPages<'_> {
        query.limit.get_or_insert(MAX_AUDIT_PAGE_LEN);
        AuditPages { client: self, next_query: Some(query) }
    }
}

impl AuditPages<'_> {
    /// Returns the next page, which can be empty, or `None` at the end of the log.
    pub async fn fetch_page(&mut self) -> Result<Option<AuditPage>, Error> {
        let Some(query) = &mut self.next_query else { return Ok(None) };
        let page = self.client.search_audit(query).await?;
        query.cursor = page.next_cursor;
        self.next_query.take_if(|query| query.cursor.is_none());
        Ok(Some(page))
    }
}
