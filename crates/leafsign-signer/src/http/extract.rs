//! The parts of a request's head, with failures as problems.

mod refused_changes;
mod tickets;

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, Version};
use leafsign_protocol::admin::{AdminReply, AdminRequest, TokenRole};
use leafsign_protocol::http::{Problem, UNKNOWN_SCHEME_DETAIL, decode_secret};
use leafsign_protocol::operation::CallIdentity;
use leafsign_protocol::{
    ADMIN_TEAM, ErrorCode, MessageDigest, TokenHash, derive_secret, encode, format_token,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(super) use self::tickets::append_ticket;
use super::account::Account;
use super::api::Api;
use super::headers::{check_headers, find_bearer_token, find_call_identity, find_content_digest};
use super::problem::{ApiError, ApiResult, create_invalid_request_error};
use crate::core::Client;
use crate::engine::generate_random_bytes;
use crate::pool::estimate_pass_cost;

/// Names in the path and query enter the ledger's log before the token is checked.
const MAX_TARGET_BYTES: usize = 2048;
/// A change of this encoded length loads the ledger's links little more than the check of its token.
const MAX_UNCHECKED_CHANGE_BYTES: usize = 256;

/// Sends an [`AdminRequest`] and unwraps the variant of [`AdminReply`] that answers it.
macro_rules! call_ledger {
    ($caller:expr, $request:expr, $variant:ident) => {
        match $caller.request_admin($request).await? {
            leafsign_protocol::admin::AdminReply::$variant(reply) => reply,
            _ => {
                let cause = concat!("the ledger's reply is not of the kind ", stringify!($variant));
                return Err(crate::core::create_unavailable_problem(cause).into());
            }
        }
    };
}
pub(super) use call_ledger;

/// The sender of a request with a bearer token. Only the ledger decides whether the token is valid.
pub(super) struct Caller {
    pub api: Arc<Api>,
    pub connection: Arc<Account>,
    pub is_http2: bool,
    pub is_old_client: bool,
    pub token_hash: TokenHash,
    pub client: Client,
    /// The core's when the request's head arrived.
    pub discontinuity_count: u64,
    /// Of the body, from the header `Content-Digest`.
    pub content_digest: Option<MessageDigest>,
    identity: Option<CallIdentity>,
    /// Of a token that the ledger may have evicted.
    ticket: Option<Box<str>>,
}

/// A [`Caller`] that a sealed ledger does not refuse at once.
pub(super) struct SealTolerantCaller(pub Caller);

/// A [`Caller`] of a route that needs no token. All of them count as one client.
pub(super) struct AnonymousCaller(pub Caller);

pub(super) struct Path<T>(pub T);

pub(super) struct Query<T>(pub T);

/// The query or body of a route that has none. An ignored field could widen a change, as in
/// `suspend-teams?team=boot`.
#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NoFields {}

impl Caller {
    pub fn new(
        api: &Arc<Api>,
        connection: Arc<Account>,
        version: Version,
        headers: &HeaderMap,
    ) -> ApiResult<Self> {
        Self::from_headers(api, connection, version, headers, false)
    }

    fn from_headers(
        api: &Arc<Api>,
        connection: Arc<Account>,
        version: Version,
        headers: &HeaderMap,
        tolerates_seal: bool,
    ) -> ApiResult<Self> {
        let token = find_bearer_token(headers);
        let (token_hash, ticket) =
            (token.map(TokenHash::from_token), token.and_then(tickets::find_ticket));
        let (known_client, discontinuity_count) =
            api.engine.read_core(|core| match core.check_accepting() {
                Err(problem) if !(tolerates_seal && problem.code == ErrorCode::LedgerSealed) => {
                    Err(problem)
                }
                _ => Ok((
                    token_hash.and_then(|hash| core.find_client(&hash)),
                    core.get_discontinuity_count(),
                )),
            })?;
        connection.set_client(known_client);
        let token_hash = token_hash
            .ok_or_else(|| Problem::new(ErrorCode::Unauthenticated, UNKNOWN_SCHEME_DETAIL))?;
        check_headers(headers)?;
        let client = known_client.unwrap_or(Client::Connection(connection.number, 0));
        let is_http2 = version == Version::HTTP_2;
        Ok(Self {
            api: api.clone(),
            connection,
            is_http2,
            is_old_client: super::headers::is_old_client(headers),
            token_hash,
            client,
            discontinuity_count,
            content_digest: find_content_digest(headers)?,
            identity: find_call_identity(headers)?,
            ticket,
        })
    }

    /// Whether the ledger has recently accepted the token.
    pub fn is_known(&self) -> bool {
        !matches!(self.client, Client::Connection(..))
    }

    /// A replica forwards a change to the leader whole, so a long one needs a role that may make it.
    pub async fn request_admin(&self, request: AdminRequest) -> ApiResult<AdminReply> {
        if request.is_change()
            && !matches!(request, AdminRequest::LogIn(_) | AdminRequest::RequestApproval(_))
            && !matches!(self.find_role(), Some(TokenRole::Admin | TokenRole::Manager))
            && encode(&request).len() > MAX_UNCHECKED_CHANGE_BYTES
        {
            Box::pin(self.check_change_role()).await?;
        }
        self.submit_request(request).await
    }

    fn find_role(&self) -> Option<TokenRole> {
        self.api.engine.read_core(|core| core.find_role(&self.token_hash))
    }

    async fn submit_request(&self, request: AdminRequest) -> ApiResult<AdminReply> {
        Ok(match self.ticket {
            Some(_) => Box::pin(self.submit_with_ticket(request)).await?,
            None => self.submit_once(request).await?,
        })
    }

    async fn submit_once(&self, request: AdminRequest) -> Result<AdminReply, Problem> {
        let (engine, identity) = (&self.api.engine, self.identity.clone());
        engine
            .request_admin(
                self.connection.number,
                self.discontinuity_count,
                self.token_hash,
                request,
                identity,
            )
            .await
    }

    /// Returns the token with the caller's `secret`, or else a new one for `purpose`.
    pub fn choose_token(
        &self,
        secret: Option<&str>,
        purpose: &impl Serialize,
    ) -> ApiResult<String> {
        let generate = || derive_secret(&generate_random_bytes(), &(self.token_hash, purpose));
        Ok(format_token(&decode_secret(secret)?.unwrap_or_else(generate)))
    }

    /// Runs `work`, which makes a pass over `byte_count` bytes, off the sockets' threads and in this
    /// client's turn.
    pub fn run_closure<R: Send + 'static>(
        &self,
        byte_count: usize,
        work: impl FnOnce() -> R + Send + 'static,
    ) -> impl Future<Output = R> {
        self.api.engine.pool.run_closure(self.client, estimate_pass_cost(byte_count), work)
    }

    /// Has the ledger confirm that the token's role may change keys, teams and tokens.
    pub async fn check_change_role(&self) -> ApiResult<()> {
        self.submit_request(AdminRequest::GetTeam { name: ADMIN_TEAM.into() }).await?;
        if let Some(role @ (TokenRole::Auditor | TokenRole::Approver)) = self.find_role() {
            let detail = format!(
                "a token with the role {} cannot change anything; the change was not submitted",
                role.as_str()
            );
            return Err(Problem::new(ErrorCode::Forbidden, detail).into());
        }
        Ok(())
    }

    /// Has the ledger check the token, and its grant for `key_name` if there is one.
    pub async fn check_token(&mut self, key_name: Option<&str>) -> ApiResult<()> {
        let request = match key_name {
            Some(name) => AdminRequest::GetKey { name: name.to_owned() },
            None => AdminRequest::ListKeys { after: None, limit: 1 },
        };
        self.request_admin(request).await?;
        self.client = self.find_client();
        self.connection.set_client(Some(self.client));
        Ok(())
    }

    /// Returns the client that pays for the work after the ledger has accepted the token.
    pub fn find_client(&self) -> Client {
        let client = self.api.engine.read_core(|core| core.find_client(&self.token_hash));
        client.unwrap_or(Client::Token(self.token_hash))
    }

    fn from_parts(parts: &mut Parts, api: &Arc<Api>, tolerates_seal: bool) -> ApiResult<Self> {
        let target_len = parts.uri.path_and_query().map_or(0, |target| target.as_str().len());
        if target_len > MAX_TARGET_BYTES {
            return Err(create_invalid_request_error(format_args!(
                "the path and query have {target_len} bytes; the limit is {MAX_TARGET_BYTES}"
            )));
        }
        let connection =
            parts.extensions.remove().expect("the connection adds its account to each request");
        Self::from_headers(api, connection, parts.version, &parts.headers, tolerates_seal)
    }
}

impl FromRequestParts<Arc<Api>> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> ApiResult<Self> {
        Self::from_parts(parts, api, false)
    }
}

impl FromRequestParts<Arc<Api>> for SealTolerantCaller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> ApiResult<Self> {
        Caller::from_parts(parts, api, true).map(Self)
    }
}

impl FromRequestParts<Arc<Api>> for AnonymousCaller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> ApiResult<Self> {
        parts.headers.insert(AUTHORIZATION, HeaderValue::from_static("Bearer anonymous"));
        Caller::from_parts(parts, api, false).map(Self)
    }
}

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        Ok(Self(path.map_err(create_invalid_request_error)?.0))
    }
}

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        Ok(Self(
            axum::extract::Query::try_from_uri(&parts.uri).map_err(create_invalid_request_error)?.0,
        ))
    }
}
