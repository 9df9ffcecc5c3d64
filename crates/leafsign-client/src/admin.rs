//! Keys, teams and tokens.
//!
//! A create or a revoke whose reply was lost is refused when it is retried. Those calls therefore
//! look at the state first, and treat the refusal as success if they caused it themselves.

use std::time::{Duration, Instant};

use http::Method;
use leafsign_protocol::admin::{
    KeyPage, KeyStatus, KeyUpdate, TeamSpec, TeamStatus, TeamUpdate, TokenRole, TokenStatus,
};
use leafsign_protocol::http::{CreateKeyBody, CreateTokenBody, NewToken, TeamList, TokenList};
use leafsign_protocol::limits::MAX_PAGE_ITEM_COUNT;
use leafsign_protocol::{ErrorCode, Refusal, TokenHash, derive_secret, format_token};
use serde::de::DeserializeOwned;

use crate::connection::Request;
use crate::encoding::{append_query, create_json_request, format_path, parse_reply};
use crate::reply_kind::check_deletion;
use crate::retry::Exchange;
use crate::{Client, Error};

/// Time beyond a small request for a change or a page of results.
pub(crate) const ADMIN_TIME: Duration = Duration::from_secs(2);
/// Time for building a key's first trees: 2^25 leaves on a small cluster.
const KEY_CREATION_TIME: Duration = Duration::from_secs(6 * 3600);
const KEY_POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Client {
    /// Creates a key and returns once it can sign.
    pub async fn create_key(&self, body: &CreateKeyBody) -> Result<KeyStatus, Error> {
        let was_absent = is_absent(self.get_key(&body.name).await)?;
        let request = create_json_request(Method::POST, "/v1/keys".into(), body);
        let exchange = self.send_with_retries(request, KEY_CREATION_TIME).await;
        if was_absent && is_refused_retry(&exchange, ErrorCode::AlreadyExists) {
            let status = self.wait_for_key(&body.name).await?;
            let params = body.parse_params()?;
            if (&status.params, status.hash.as_str())
                == (&params.to_string(), params.hash().as_str())
                && body.profile == status.profile
                && body.max_rate.is_none_or(|max_rate| max_rate == status.max_rate)
            {
                return Ok(status);
            }
        }
        parse_reply(exchange)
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

    pub async fn create_team(&self, spec: &TeamSpec) -> Result<TeamStatus, Error> {
        let was_absent = is_absent(self.get_team(&spec.name).await)?;
        let request = create_json_request(Method::POST, "/v1/teams".into(), spec);
        let exchange = self.send_with_retries(request, ADMIN_TIME).await;
        if was_absent && is_refused_retry(&exchange, ErrorCode::AlreadyExists) {
            let status = self.get_team(&spec.name).await?;
            if (status.rate_limit, status.leaf_quota) == (spec.rate_limit, spec.leaf_quota)
                && status.keys.iter().all(|key| spec.keys.contains(key))
                && spec.keys.iter().all(|key| status.keys.contains(key))
            {
                return Ok(status);
            }
        }
        parse_reply(exchange)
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

    /// Creates a token. Its secret is drawn here, so that every attempt names the same token.
    pub async fn create_token_with_role(
        &self,
        team: &str,
        role: Option<TokenRole>,
        expires_in_seconds: Option<u64>,
    ) -> Result<NewToken, Error> {
        let path = format_path("team", team, "/tokens")?;
        let purpose = (self.token_hash, "token", team, role, expires_in_seconds);
        let secret = derive_secret(&rand::random(), &purpose);
        let token = format_token(&secret);
        let id = TokenHash::from_token(&token).to_token_id();
        let body = CreateTokenBody { expires_in_seconds, secret: Some(hex::encode(secret)), role };
        let request = create_json_request(Method::POST, path, &body);
        let exchange = self.send_with_retries(request, ADMIN_TIME).await;
        let get_token = async {
            if is_refused_retry(&exchange, ErrorCode::AlreadyExists)
                && let Some(status) =
                    self.list_tokens(team).await?.iter().find(|status| status.id == id)
            {
                return Ok(NewToken { id: id.clone(), token, expires_at_ms: status.expires_at_ms });
            }
            parse_reply(exchange)
        };
        get_token.await.map_err(|mut error| {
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
        let was_present = self.list_tokens(team).await?.iter().any(|token| token.id == id);
        let request =
            Request::new(Method::DELETE, format_path("team", team, &format!("/tokens/{id}"))?);
        let exchange = self.send_with_retries(request, ADMIN_TIME).await;
        let is_own_token = id == self.token_hash.to_token_id();
        let retry_code =
            if is_own_token { ErrorCode::Unauthenticated } else { ErrorCode::NotFound };
        if was_present && is_refused_retry(&exchange, retry_code) {
            return Ok(());
        }
        exchange.result?;
        match self.list_tokens(team).await {
            Err(error) if is_own_token && error.get_code() == Some(ErrorCode::Unauthenticated) => {
                Ok(())
            }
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
        mut after: Option<String>,
        split_page: fn(P) -> (Vec<T>, Option<String>),
    ) -> Result<Vec<T>, Error> {
        let (mut items, limit) = (Vec::new(), Some(MAX_PAGE_ITEM_COUNT.to_string()));
        loop {
            let path = append_query(path, &[("after", &after), ("limit", &limit)]);
            let (page_items, next) = split_page(self.get_json(path, ADMIN_TIME).await?);
            items.extend(page_items);
            after = next;
            if after.is_none() {
                return Ok(items);
            }
        }
    }

    async fn wait_for_key(&self, key: &str) -> Result<KeyStatus, Error> {
        let deadline = Instant::now() + KEY_CREATION_TIME;
        loop {
            let result = self.get_key(key).await;
            let is_building = match &result {
                Ok(status) => !status.ready && status.spent == 0,
                Err(error) => error.get_code() == Some(ErrorCode::NotFound),
            };
            if !is_building || Instant::now() >= deadline {
                return result;
            }
            tokio::time::sleep(KEY_POLL_INTERVAL).await;
        }
    }

    pub(crate) async fn get_json<T: DeserializeOwned>(
        &self,
        path: String,
        extra_time: Duration,
    ) -> Result<T, Error> {
        parse_reply(self.send_with_retries(Request::new(Method::GET, path), extra_time).await)
    }

    pub(crate) async fn send_change<T: DeserializeOwned>(
        &self,
        request: Request,
    ) -> Result<T, Error> {
        parse_reply(self.send_with_retries(request, ADMIN_TIME).await)
    }
}

fn is_absent<T>(result: Result<T, Error>) -> Result<bool, Error> {
    match result {
        Ok(_) => Ok(false),
        Err(Error::Refused(problem)) => Ok(problem.code == ErrorCode::NotFound),
        Err(error) => Err(error),
    }
}

/// Returns whether the call was refused with `code` after an attempt that may have taken effect.
pub(crate) fn is_refused_retry(exchange: &Exchange, code: ErrorCode) -> bool {
    matches!(&exchange.result, Err(Error::Refused(problem)) if problem.code == code)
        && exchange.has_ambiguous_attempt()
}
