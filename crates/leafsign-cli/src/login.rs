//! Logs in with the OIDC ID token that a CI job offers.

use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::future::BoxFuture;
use leafsign_client::{Client, ClientConfig, Error, JobIdentity};
use leafsign_protocol::admin::TokenRole;
use leafsign_protocol::http::NewToken;
use leafsign_protocol::login::DEFAULT_AUDIENCE;
use leafsign_resolver::hedge_request;
use leafsign_trust::{Verification, create_config_builder, load_system_certificates};
use reqwest::header::RETRY_AFTER;
use reqwest::{Response, Url};

/// GitLab CI sets it if the job's `id_tokens` names it.
const ID_TOKEN_VARIABLE: &str = "LEAFSIGN_ID_TOKEN";
const TEAM_VARIABLE: &str = "LEAFSIGN_TEAM";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Doubles with each retry.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(250);
const NO_TOKEN_ADVICE: &str = "no token: set `token` in the client file, or LEAFSIGN_TOKEN. To log in with \
    OIDC, a job of GitHub Actions needs the permission `id-token: write`, and any other needs \
    LEAFSIGN_ID_TOKEN. A person runs `leafsign login --device`";

/// Selects among the login rules that an ID token matches.
#[derive(Default)]
pub struct LoginChoice {
    /// By default, that of `LEAFSIGN_TEAM`.
    pub team: Option<String>,
    pub role: Option<TokenRole>,
}

/// Supplies a client with a valid token for as long as a job runs.
pub struct ClientSource {
    config: ClientConfig,
    client: Client,
}

/// The ID token and the team that the CI service passes in the job's variables.
struct EnvironmentIdentity {
    audience: String,
    timeout: Duration,
}

impl ClientSource {
    pub fn new(config: ClientConfig) -> Result<Self, Error> {
        let client = Client::with_job_identity(config.clone(), EnvironmentIdentity::new(&config))?;
        Ok(Self { config, client })
    }

    pub fn get_config(&self) -> &ClientConfig {
        &self.config
    }

    /// Without a token in the configuration, logs in first. The client renews a job's login by itself.
    pub async fn get_client(&self) -> anyhow::Result<Client> {
        match self.client.ensure_login().await {
            Ok(()) => Ok(self.client.clone()),
            Err(error @ Error::Config(_)) => Err(error.into()),
            Err(error) => Err(error).context("cannot log in"),
        }
    }
}

impl EnvironmentIdentity {
    fn new(config: &ClientConfig) -> Self {
        let audience = config.oidc_audience.as_deref().unwrap_or(DEFAULT_AUDIENCE).into();
        Self { audience, timeout: Duration::from_millis(config.timeout_ms) }
    }
}

impl JobIdentity for EnvironmentIdentity {
    fn find_team(&self) -> Option<String> {
        get_variable(TEAM_VARIABLE)
    }

    fn fetch_id_token(&self) -> BoxFuture<'static, Result<String, Error>> {
        if let Some(id_token) = get_variable(ID_TOKEN_VARIABLE) {
            return Box::pin(std::future::ready(Ok(id_token)));
        }
        let variables = get_variable("ACTIONS_ID_TOKEN_REQUEST_URL")
            .zip(get_variable("ACTIONS_ID_TOKEN_REQUEST_TOKEN"));
        let (audience, timeout) = (self.audience.clone(), self.timeout);
        Box::pin(async move {
            let (url, request_token) = variables.ok_or(Error::Config(NO_TOKEN_ADVICE.into()))?;
            fetch_github_token(&url, &request_token, &audience, timeout).await.map_err(|error| {
                Error::Config(format!("cannot get an ID token from GitHub Actions: {error:#}"))
            })
        })
    }
}

/// Returns a client with a new token of the job's team, and that token. Ignores `config.token`.
pub async fn log_in(
    config: ClientConfig,
    choice: LoginChoice,
) -> anyhow::Result<(Client, NewToken)> {
    let identity = EnvironmentIdentity::new(&config);
    let client = Client::new(ClientConfig { token: identity.fetch_id_token().await?, ..config })?;
    // A renewal could get another role.
    if choice.role.is_some() {
        return exchange_id_token(&client, choice).await;
    }
    let team = choice.team.or_else(|| identity.find_team());
    let token = client.log_in_as_job(team.as_deref()).await.context("cannot log in")?;
    Ok((client.with_token(&token.token)?, token))
}

/// Like [`log_in`], for a `client` whose token is the ID token.
pub async fn exchange_id_token(
    client: &Client,
    choice: LoginChoice,
) -> anyhow::Result<(Client, NewToken)> {
    let team = choice.team.or_else(|| get_variable(TEAM_VARIABLE));
    let token =
        client.log_in_with_role(team.as_deref(), choice.role).await.context("cannot log in")?;
    Ok((client.with_token(&token.token)?, token))
}

/// Retries for `timeout` after any error but a refusal of the request.
async fn fetch_github_token(
    url: &str,
    request_token: &str,
    audience: &str,
    timeout: Duration,
) -> anyhow::Result<String> {
    #[derive(serde::Deserialize)]
    struct Reply {
        value: String,
    }
    let url = &Url::parse_with_params(url, [("audience", audience)])?;
    let (tls_config, host) = (&create_tls_config(), url.host_str().unwrap_or_default());
    let send_request = |address| async move {
        let mut builder = create_client_builder(tls_config.clone());
        if let Some(address) = address {
            builder = builder.resolve(host, address);
        }
        builder.build()?.get(url.clone()).bearer_auth(request_token).send().await
    };
    let (started_at, mut backoff) = (Instant::now(), FIRST_RETRY_DELAY);
    loop {
        let response = hedge_request(host, send_request).await;
        let delay =
            response.as_ref().ok().and_then(get_retry_after).unwrap_or_default().max(backoff);
        let error = match async { response?.error_for_status()?.json::<Reply>().await }.await {
            Ok(reply) => return Ok(reply.value),
            Err(error) => error,
        };
        // GitHub also reports rate limits with 403. A job without the permission gets no URL.
        let is_refusal = error.status().is_some_and(|status| {
            status.is_client_error() && !matches!(status.as_u16(), 403 | 404 | 408 | 429)
        });
        if is_refusal || delay > timeout.saturating_sub(started_at.elapsed()) {
            return Err(error.into());
        }
        tokio::time::sleep(delay).await;
        backoff *= 2;
    }
}

/// Trusts the system's certificates.
pub(crate) fn create_tls_config() -> rustls::ClientConfig {
    let certificates = load_system_certificates().unwrap_or_default();
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    create_config_builder(certificates, Verification::Full, provider).with_no_client_auth()
}

pub(crate) fn create_client_builder(tls_config: rustls::ClientConfig) -> reqwest::ClientBuilder {
    let builder = reqwest::Client::builder().tls_backend_preconfigured(tls_config);
    builder.timeout(REQUEST_TIMEOUT).user_agent("leafsign")
}

fn get_retry_after(response: &Response) -> Option<Duration> {
    Some(Duration::from_secs(response.headers().get(RETRY_AFTER)?.to_str().ok()?.parse().ok()?))
}

pub(crate) fn get_variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}
