//! Keys, teams and tokens.

mod approvals;
pub(crate) mod own_token;

use std::time::Duration;

use http::Method;
use leafsign_protocol::admin::{
    KeyPage, KeyStatus, KeyUpdate, PublicKeyInfo, TeamSpec, TeamStatus, TeamUpdate, TokenRole,
    TokenStatus,
};
use leafsign_protocol::http::{
    CreateKeyBody, CreateTokenBody, NewToken, RetireKeyBody, TeamList, TokenList,
};
use leafsign_protocol::key_import::ImportKeyBody;
use leafsign_protocol::limits::MAX_PAGE_ITEM_COUNT;
use leafsign_protocol::operation::KEY_CREATION_HEDGE_TIME;
use leafsign_protocol::{ErrorCode, Refusal, TokenHash, derive_secret, format_token};
use serde::de::DeserializeOwned;

use crate::connection::Request;
use crate::encoding::{append_query, create_json_request, format_path};
use crate::reply_kind::{check_deletion, decode_json, decode_no_content, decode_public_key};
use crate::{Client, Error};

/// Time beyond a small request for a change or a page of results.
pub(crate) const ADMIN_TIME: Duration = Duration::from_secs(2);
/// Time for building a key's first trees: 2^25 leaves on a small cluster.
const KEY_CREATION_TIME: Duration = Duration::from_secs(6 * 3600);

impl Client {
    /// Returns the cluster's public key of `name` and its profile, even while the ledger is sealed.
    pub async fn fetch_public_key(&self, name: &str) -> Result<PublicKeyInfo, Error> {
        let mut request = Request::new(Method::GET, format_path("key", name, "/public-key")?);
        let exchange = self.send_with_retries(&mut request, ADMIN_TIME, decode_public_key).await;
        match exchange.result? {
            (public_key, Some(profile)) => Ok(PublicKeyInfo { public_key, profile }),
            // A signer of release 0.4.0 does not send the profile.
            (public_key, None) => {
                Ok(PublicKeyInfo { public_key, profile: self.get_key(name).await?.profile })
            }
        }
    }

    /// Creates a key and returns once it can sign.
    pub async fn create_key(&self, body: &CreateKeyBody) -> Result<KeyStatus, Error> {
        self.request_key(create_json_request(Method::POST, "/v1/keys".into(), body)).await
    }

    /// Imports the key of another signer under the name `key`. It starts frozen.
    pub async fn import_key(&self, key: &str, body: &ImportKeyBody) -> Result<KeyStatus, Error> {
        let path = format_path("key", key, "/import")?;
        self.request_key(create_json_request(Method::POST, path, body)).await
    }

    /// Sends a request that builds a key's first trees.
    async fn request_key(&self, mut request: Request) -> Result<KeyStatus, Error> {
        request.max_processing_time = KEY_CREATION_TIME;
        self.send_identified(request, KEY_CREATION_HEDGE_TIME, decode_json).await?.result
    }

    pub async fn get_key(&self, key: &str) -> Result<KeyStatus, Error> {
        self.get_json(format_path("key", key, "")?, Duration::ZERO).await
    }

    /// Returns every key that the token may use, in name order.
    pub async fn list_keys(&self) -> Result<Vec<KeyStatus>, Error> {
        self.fetch_pages("/v1/keys", None, |page: KeyPage| (page.keys, page.next)).await
    }

    /// Stops or resumes new signatures with `key` on every signer.
    pub async fn set_key_frozen(&self, key: &str, is_frozen: bool) -> Result<KeyStatus, Error> {
        let path = format_path("key", key, if is_frozen { "/freeze" } else { "/unfreeze" })?;
        self.send_change(Request::new(Method::POST, path)).await
    }

    pub async fn update_key(&self, key: &str, update: &KeyUpdate) -> Result<KeyStatus, Error> {
        self.send_change(create_json_request(Method::PATCH, format_path("key", key, "")?, update))
            .await
    }

    /// Freezes `key`, and retires it for good after `after_seconds`, by default 30 days.
    pub async fn retire_key(
        &self,
        key: &str,
        after_seconds: Option<u64>,
    ) -> Result<KeyStatus, Error> {
        let (path, body) = (format_path("key", key, "/retire")?, RetireKeyBody { after_seconds });
        self.send_change(create_json_request(Method::POST, path, &body)).await
    }

    /// The key stays frozen.
    pub async fn cancel_retirement(&self, key: &str) -> Result<KeyStatus, Error> {
        self.send_change(Request::new(Method::POST, format_path("key", key, "/cancel-retirement")?))
            .await
    }

    /// Deletes `team` with its tokens, grants and login rules. Its name stays taken.
    pub async fn delete_team(&self, team: &str) -> Result<(), Error> {
        let request = Request::new(Method::DELETE, format_path("team", team, "")?);
        self.send_identified(request, ADMIN_TIME, decode_no_content).await?.result?;
        match self.get_team(team).await {
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => Ok(()),
            result => check_deletion(result.map(|_| true)?, "team"),
        }
    }

    pub async fn create_team(&self, spec: &TeamSpec) -> Result<TeamStatus, Error> {
        self.send_change(create_json_request(Method::POST, "/v1/teams".into(), spec)).await
    }

    pub async fn get_team(&self, team: &str) -> Result<TeamStatus, Error> {
        self.get_json(format_path("team", team, "")?, Duration::ZERO).await
    }

    pub async fn list_teams(&self) -> Result<Vec<TeamStatus>, Error> {
        self.list_teams_after(None).await
    }

    pub async fn update_team(&self, team: &str, update: &TeamUpdate) -> Result<TeamStatus, Error> {
        self.send_change(create_json_request(Method::PATCH, format_path("team", team, "")?, update))
            .await
    }

    /// Suspends or resumes `team`, or with `None` every team but `admin`.
    pub async fn set_team_suspended(
        &self,
        team: Option<&str>,
        is_suspended: bool,
    ) -> Result<Vec<TeamStatus>, Error> {
        let action = if is_suspended { "/suspend" } else { "/resume" };
        let path = match team {
            Some(team) => format_path("team", team, action)?,
            None => format!("/v1{action}-teams"),
        };
        let TeamList { mut teams, next } =
            self.send_change(Request::new(Method::POST, path)).await?;
        if next.is_some() {
            teams.extend(self.list_teams_after(next).await?);
        }
        Ok(teams)
    }

    /// Creates a token with its team's default role.
    pub async fn create_token(
        &self,
        team: &str,
        expires_in_seconds: Option<u64>,
    ) -> Result<NewToken, Error> {
        self.create_token_with_role(team, None, expires_in_seconds).await
    }

    pub async fn create_token_with_role(
        &self,
        team: &str,
        role: Option<TokenRole>,
        expires_in_seconds: Option<u64>,
    ) -> Result<NewToken, Error> {
        self.create_labeled_token(team, role, expires_in_seconds, None).await
    }

    /// Creates a token. Its secret is drawn here, so that every attempt names the same token.
    pub async fn create_labeled_token(
        &self,
        team: &str,
        role: Option<TokenRole>,
        expires_in_seconds: Option<u64>,
        label: Option<String>,
    ) -> Result<NewToken, Error> {
        let path = format_path("team", team, "/tokens")?;
        let purpose =
            (self.credentials.get_present_token().hash, "token", team, role, expires_in_seconds);
        let secret = derive_secret(&rand::random(), &purpose);
        let token = format_token(&secret);
        let id = TokenHash::from_token(&token).to_token_id();
        let body =
            CreateTokenBody { expires_in_seconds, secret: Some(hex::encode(secret)), role, label };
        let request = create_json_request(Method::POST, path, &body);
        let exchange = self.send_identified(request, ADMIN_TIME, decode_json).await?;
        exchange.result.map_err(|mut error| {
            if let Error::Unavailable { cause, .. } = &mut error {
                *cause += &format!(
                    "; if `leafsign token list {team}` shows token {id}, nobody holds its secret: \
                     run `leafsign token revoke {team} {id}`"
                );
            }
            error
        })
    }

    pub async fn list_tokens(&self, team: &str) -> Result<Vec<TokenStatus>, Error> {
        let path = format_path("team", team, "/tokens")?;
        self.fetch_pages(&path, None, |page: TokenList| (page.tokens, page.next)).await
    }

    pub async fn revoke_token(&self, team: &str, id: &str) -> Result<(), Error> {
        if id.is_empty() || id.len() > 64 || !id.bytes().all(|byte| byte.is_ascii_hexdigit()) {
            // The value is not quoted: it may be the token itself, passed by mistake.
            let detail =
                "the token ID is invalid: use the hexadecimal ID from `leafsign token list`";
            return Err(Refusal::InvalidRequest(detail.into()).into());
        }
        let id = id.to_ascii_lowercase();
        let request =
            Request::new(Method::DELETE, format_path("team", team, &format!("/tokens/{id}"))?);
        let is_own_token = id == self.get_token_id();
        self.send_identified(request, ADMIN_TIME, decode_no_content).await?.result?;
        match self.list_tokens(team).await {
            Err(error) if is_own_token && error.get_code() == Some(ErrorCode::Unauthenticated) => {
                Ok(())
            }
            // A signer of release 0.4.0 cannot list every role, so its 204 must suffice.
            Err(error) if error.get_code() == Some(ErrorCode::InvalidRequest) => Ok(()),
            tokens => check_deletion(tokens?.iter().any(|token| token.id == id), "token"),
        }
    }

    async fn list_teams_after(&self, after: Option<String>) -> Result<Vec<TeamStatus>, Error> {
        self.fetch_pages("/v1/teams", after, |page: TeamList| (page.teams, page.next)).await
    }

    /// `split_page` returns a page's items and its `next`.
    async fn fetch_pages<P: serde::de::DeserializeOwned, T>(
        &self,
        path: &str,
        after: Option<String>,
        split_page: fn(P) -> (Vec<T>, Option<String>),
    ) -> Result<Vec<T>, Error> {
        self.fetch_filtered_pages(path, ("", None), after, split_page).await
    }

    /// `filter` is a further query parameter, if it has a value.
    async fn fetch_filtered_pages<P: serde::de::DeserializeOwned, T>(
        &self,
        path: &str,
        filter: (&str, Option<&str>),
        mut after: Option<String>,
        split_page: fn(P) -> (Vec<T>, Option<String>),
    ) -> Result<Vec<T>, Error> {
        let (mut items, limit) = (Vec::new(), Some(MAX_PAGE_ITEM_COUNT.to_string()));
        loop {
            let path = append_query(
                path,
                &[("after", after.as_deref()), ("limit", limit.as_deref()), filter],
            );
            let (page_items, next) = split_page(self.get_json(path, ADMIN_TIME).await?);
            items.extend(page_items);
            after = next;
            if after.is_none() {
                return Ok(items);
            }
        }
    }

    pub(crate) async fn get_json<T: DeserializeOwned>(
        &self,
        path: String,
        extra_time: Duration,
    ) -> Result<T, Error> {
        self.send_with_retries(&mut Request::new(Method::GET, path), extra_time, decode_json)
            .await
            .result
    }

    pub(crate) async fn send_change<T: DeserializeOwned>(
        &self,
        request: Request,
    ) -> Result<T, Error> {
        self.send_identified(request, ADMIN_TIME, decode_json).await?.result
    }
}
