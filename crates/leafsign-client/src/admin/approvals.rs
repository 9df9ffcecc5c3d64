//! Approvals.

use http::Method;
use leafsign_protocol::admin::approvals::{
    ApprovalId, ApprovalList, ApprovalSpec, ApprovalState, ApprovalStatus,
};

use super::ADMIN_TIME;
use crate::connection::Request;
use crate::encoding::create_json_request;
use crate::{Client, Error};

impl Client {
    /// Asks the key's approvers to allow signatures. Repeating it returns the same approval, until that
    /// has ended or one of its messages is signed.
    pub async fn request_approval(&self, spec: &ApprovalSpec) -> Result<ApprovalStatus, Error> {
        spec.parse_digests()?;
        self.send_change(create_json_request(Method::POST, "/v1/approvals".into(), spec)).await
    }

    pub async fn get_approval(&self, id: &str) -> Result<ApprovalStatus, Error> {
        self.get_json(format_approval_path(id, "")?, ADMIN_TIME).await
    }

    /// Returns the approvals that the token may read, oldest first, each with its first messages.
    pub async fn list_approvals(
        &self,
        state: Option<ApprovalState>,
    ) -> Result<Vec<ApprovalStatus>, Error> {
        let split_page = |page: ApprovalList| (page.approvals, page.next);
        let filter = ("state", state.map(ApprovalState::as_str));
        let mut approvals =
            self.fetch_filtered_pages("/v1/approvals", filter, None, split_page).await?;
        approvals.sort_by_key(|approval| approval.created_at_ms);
        Ok(approvals)
    }

    pub async fn approve(&self, id: &str) -> Result<ApprovalStatus, Error> {
        self.send_change(Request::new(Method::POST, format_approval_path(id, "/approve")?)).await
    }

    /// Ends a pending or approved approval.
    pub async fn reject(&self, id: &str) -> Result<ApprovalStatus, Error> {
        self.send_change(Request::new(Method::POST, format_approval_path(id, "/reject")?)).await
    }
}

fn format_approval_path(id: &str, suffix: &str) -> Result<String, Error> {
    Ok(format!("/v1/approvals/{}{suffix}", ApprovalId::parse(id)?))
}
