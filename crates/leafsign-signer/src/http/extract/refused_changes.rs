//! Makes the signer's own refusal of a change final (I11).
//!
//! A refusal that depends on the state or on an issuer's keys can end, and a late copy of the call would
//! then take effect. An earlier copy may also have succeeded. So the ledger decides the call's status.

use leafsign_protocol::admin::approvals::ApprovalSpec;
use leafsign_protocol::admin::{AdminReply, AdminRequest};
use leafsign_protocol::http::Problem;
use leafsign_protocol::login::Login;
use leafsign_protocol::{ErrorCode, TokenHash};

use super::Caller;
use crate::core::create_unavailable_problem;
use crate::http::problem::{ApiError, ApiResult};

impl Caller {
    /// Returns the outcome of `login`, whose ID token has failed its verification with `error`.
    pub async fn refuse_login(&self, login: Login, error: ApiError) -> ApiResult<AdminReply> {
        let token_hash = login.token_hash;
        let claims = [("exp", "0")].into_iter().collect();
        let expired = Login { audiences: Vec::new(), claims, team: None, token_hash, role: None };
        let change = (login.hash_subject(), AdminRequest::LogIn(login));
        self.refuse_change(change, (token_hash, AdminRequest::LogIn(expired)), error).await
    }

    /// Returns the outcome of the request `spec`, whose token or key has failed its check with `error`.
    pub async fn refuse_approval_request(
        &self,
        spec: ApprovalSpec,
        error: ApiError,
    ) -> ApiResult<AdminReply> {
        // The ledger records no outcome for an unknown token.
        if error.0.code == ErrorCode::Unauthenticated {
            return Err(error);
        }
        let empty = ApprovalSpec { key: spec.key.clone(), ..ApprovalSpec::default() };
        let [change, stand_in] =
            [spec, empty].map(|spec| (self.token_hash, AdminRequest::RequestApproval(spec)));
        self.refuse_change(change, stand_in, error).await
    }

    /// Returns the reply to a change that has got `error` before its body was read. Its operation ID
    /// depends on that body, so a suspension cannot be recorded. The next attempt finds its token known.
    pub fn refuse_unread_change(&self, error: ApiError) -> ApiError {
        match self.identity.is_some() && error.0.code == ErrorCode::Forbidden {
            true => create_unavailable_problem(error.0.detail).into(),
            false => error,
        }
    }

    /// Each pair has the token that the ledger gets with its request.
    async fn refuse_change(
        &self,
        change: (TokenHash, AdminRequest),
        (token_hash, stand_in): (TokenHash, AdminRequest),
        error: ApiError,
    ) -> ApiResult<AdminReply> {
        let Some(identity) = self.identity.as_ref().filter(|_| error.0.status < 500) else {
            return Err(error);
        };
        let (engine, operation_id) = (&self.api.engine, identity.derive_operation_id(&change));
        let result =
            engine.submit_stand_in(self.connection.number, token_hash, stand_in, operation_id);
        result.await.map_err(|problem| match problem.status < 500 {
            true => error,
            false => {
                let detail = format!("{}; also, {}", error.0.detail, problem.detail);
                Problem { detail, ..problem }.into()
            }
        })
    }
}
