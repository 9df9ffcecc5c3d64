//! OIDC login and its rules.

use http::Method;
use leafsign_protocol::admin::TokenRole;
use leafsign_protocol::http::{LoginBody, LoginRuleList, NewToken};
use leafsign_protocol::login::LoginRule;
use leafsign_protocol::people::{IdentityProvider, IdentityProviderList};
use leafsign_protocol::{ErrorCode, derive_secret};

use crate::admin::ADMIN_TIME;
use crate::connection::Request;
use crate::encoding::{create_json_request, format_path};
use crate::job_token::mark_secret;
use crate::reply_kind::{check_deletion, decode_no_content};
use crate::{Client, Error};

impl Client {
    /// Exchanges this client's token, which must be an OIDC ID token, for a token of a team. Pass
    /// that to [`with_token`](Self::with_token). `team` is needed only if rules of several teams match.
    pub async fn log_in(&self, team: Option<&str>) -> Result<NewToken, Error> {
        self.log_in_with_role(team, None).await
    }

    /// Like [`log_in`](Self::log_in), for a person whose ID token matches rules with several roles.
    pub async fn log_in_with_role(
        &self,
        team: Option<&str>,
        role: Option<TokenRole>,
    ) -> Result<NewToken, Error> {
        self.send_login(team, role, || self.generate_login_secret(team)).await
    }

    /// Like [`log_in`](Self::log_in), with a token that [`Self::with_job_identity`] replaces when it expires.
    pub async fn log_in_as_job(&self, team: Option<&str>) -> Result<NewToken, Error> {
        let started_at_ms = self.fetch_ledger_time_ms().await?;
        let create_secret = || mark_secret(self.generate_login_secret(team), started_at_ms, team);
        self.send_login(team, None, create_secret).await
    }

    fn generate_login_secret(&self, team: Option<&str>) -> [u8; 32] {
        derive_secret(&rand::random(), &(self.credentials.get_present_token().hash, "login", team))
    }

    async fn send_login(
        &self,
        team: Option<&str>,
        role: Option<TokenRole>,
        create_secret: impl Fn() -> [u8; 32],
    ) -> Result<NewToken, Error> {
        let send_call = |ends_at_expiry| {
            let secret = Some(hex::encode(create_secret()));
            let body = LoginBody { team: team.map(String::from), secret, role };
            let request = create_json_request(Method::POST, "/v1/login".into(), &body);
            self.send_change(Request { ends_at_expiry, ..request })
        };
        match send_call(true).await {
            // Nobody uses the token of the first call, so a second one is harmless.
            Err(Error::Refused(problem)) if problem.is_operation_expired() => {
                send_call(false).await
            }
            result => result,
        }
    }

    /// Returns where people log in. The cluster ignores this client's token.
    pub async fn list_identity_providers(&self) -> Result<Vec<IdentityProvider>, Error> {
        let list: IdentityProviderList =
            self.get_json("/v1/login/providers".into(), ADMIN_TIME).await?;
        Ok(list.providers)
    }

    pub async fn create_login_rule(&self, rule: &LoginRule) -> Result<LoginRule, Error> {
        self.send_change(create_json_request(Method::POST, "/v1/login-rules".into(), rule)).await
    }

    pub async fn list_login_rules(&self) -> Result<Vec<LoginRule>, Error> {
        Ok(self.get_json::<LoginRuleList>("/v1/login-rules".into(), ADMIN_TIME).await?.rules)
    }

    /// Also ends the tokens that the rule has issued.
    pub async fn delete_login_rule(&self, name: &str) -> Result<(), Error> {
        let request = Request::new(Method::DELETE, format_path("login-rule", name, "")?);
        self.send_identified(request, ADMIN_TIME, decode_no_content).await?.result?;
        match self.list_login_rules().await {
            // The rule has issued the caller's own token.
            Err(error) if error.get_code() == Some(ErrorCode::Unauthenticated) => Ok(()),
            rules => check_deletion(rules?.iter().any(|rule| rule.name == name), "login rule"),
        }
    }
}
