//! Gets a person's ID token by the device authorization grant (RFC 8628).
//!
//! The signer verifies that token, so this needs three requests, and no OpenID Connect library.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use leafsign_protocol::login::parse_issuer_url;
use leafsign_protocol::people::IdentityProvider;
use reqwest::StatusCode;
use reqwest::header::CONTENT_TYPE;
use serde::Deserialize;
use serde_json::Value;
use sha2::{Digest, Sha256};

use crate::login::{create_client_builder, create_tls_config, get_variable};

/// Some providers give even a device's client a secret.
const CLIENT_SECRET_VARIABLE: &str = "LEAFSIGN_OIDC_CLIENT_SECRET";
const GRANT_TYPE: &str = "urn:ietf:params:oauth:grant-type:device_code";
/// The default of `interval`, and what `slow_down` adds to it.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Failed polls double the delay up to this, unless the provider's `interval` is longer.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

#[derive(Deserialize)]
struct ProviderMetadata {
    issuer: String,
    token_endpoint: String,
    device_authorization_endpoint: Option<String>,
    #[serde(default)]
    scopes_supported: Vec<String>,
    #[serde(default)]
    code_challenge_methods_supported: Vec<String>,
}

/// The reply to a form. Its body is `Null` unless it is JSON.
struct OauthReply {
    status: StatusCode,
    body: Value,
}

enum PollOutcome {
    Token(String),
    Pending,
    SlowDown,
    /// A failure that says nothing about the login.
    Retry(anyhow::Error),
}

/// Tells the person where to confirm the login, and returns the ID token once that is done.
pub async fn fetch_id_token(provider: &IdentityProvider) -> anyhow::Result<String> {
    let IdentityProvider { issuer, client_id } = provider;
    let builder = create_client_builder(create_tls_config());
    let http = builder.redirect(reqwest::redirect::Policy::none()).build()?;
    let parse_url = |text: &str| parse_issuer_url(text).map_err(anyhow::Error::msg);
    let url =
        parse_url(&format!("{}/.well-known/openid-configuration", issuer.trim_end_matches('/')))?;
    let metadata: ProviderMetadata = http.get(url).send().await?.error_for_status()?.json().await?;
    ensure!(metadata.issuer == *issuer, "its metadata names the issuer {:?}", metadata.issuer);
    let device_url = metadata.device_authorization_endpoint.context(
        "it offers no device authorization grant; get an ID token in another way, and pass it in LEAFSIGN_ID_TOKEN",
    )?;
    // Some providers send the groups only for this scope, and others refuse it.
    let scope = match metadata.scopes_supported.iter().any(|scope| scope == "groups") {
        true => "openid email profile groups",
        false => "openid email profile",
    };
    // PKCE (RFC 7636) is not part of this grant, but Keycloak can require it.
    let uses_pkce = metadata.code_challenge_methods_supported.iter().any(|method| method == "S256");
    let verifier = generate_code_verifier()?;
    let challenge = URL_SAFE_NO_PAD.encode(Sha256::digest(&verifier));
    let mut fields = vec![("scope", scope)];
    if uses_pkce {
        fields.extend([("code_challenge", &*challenge), ("code_challenge_method", "S256")]);
    }
    let device = post_form(http.post(parse_url(&device_url)?), client_id, &fields).await?;
    let mut fields =
        vec![("grant_type", GRANT_TYPE), ("device_code", device.get_text(&["device_code"])?)];
    fields.extend(uses_pkce.then_some(("code_verifier", &*verifier)));
    let lifetime = device.find_duration("expires_in")?.context("its reply has no `expires_in`")?;
    let interval = device.find_duration("interval")?.unwrap_or(POLL_INTERVAL);
    let link =
        device.get_text(&["verification_uri_complete", "verification_uri", "verification_url"])?;
    let (code, token_url) =
        (device.get_text(&["user_code"])?, parse_url(&metadata.token_endpoint)?);
    eprintln!(
        "to log in at {issuer}, open {} and confirm the code {}",
        link.escape_debug(),
        code.escape_debug()
    );
    let request_token = async || post_form(http.post(token_url.clone()), client_id, &fields).await;
    poll_for_token(lifetime, interval.max(Duration::from_secs(1)), request_token).await
}

/// The last poll is at the end of the code's `lifetime`, whatever the `interval`.
async fn poll_for_token(
    lifetime: Duration,
    mut interval: Duration,
    request_token: impl AsyncFn() -> reqwest::Result<OauthReply>,
) -> anyhow::Result<String> {
    let (started_at, mut delay, mut last_error) = (Instant::now(), interval, None);
    while started_at.elapsed() < lifetime {
        tokio::time::sleep(delay.min(lifetime.saturating_sub(started_at.elapsed()))).await;
        let outcome = match request_token().await {
            Ok(reply) => reply.classify_poll()?,
            Err(error) => PollOutcome::Retry(error.into()),
        };
        (delay, last_error) = match outcome {
            PollOutcome::Token(id_token) => return Ok(id_token),
            PollOutcome::Pending => (interval, None),
            PollOutcome::SlowDown => {
                interval = interval.saturating_add(POLL_INTERVAL);
                (interval, None)
            }
            PollOutcome::Retry(error) => {
                (delay.saturating_mul(2).min(MAX_RETRY_DELAY).max(interval), Some(error))
            }
        };
    }
    match last_error {
        Some(error) => Err(error.context("the code has expired, and the last poll failed")),
        None => bail!("nobody has confirmed the code within {} s", lifetime.as_secs()),
    }
}

impl OauthReply {
    /// Returns the first of the members `names` that is a string, unless the reply is an error.
    fn get_text(&self, names: &[&str]) -> anyhow::Result<&str> {
        let Self { status, body } = self;
        if let Some(error) = body["error"].as_str() {
            let description = body["error_description"].as_str().map(|text| format!(": {text:?}"));
            bail!("it answers {error:?}{}", description.unwrap_or_default());
        }
        names.iter().find_map(|name| body[name].as_str()).with_context(|| {
            format!("its reply with status {status} has no `{}`", names.join("` or `"))
        })
    }

    /// Some providers write the seconds as a string.
    fn find_duration(&self, name: &str) -> anyhow::Result<Option<Duration>> {
        let seconds = match &self.body[name] {
            Value::Null => return Ok(None),
            Value::String(text) => text.parse().ok(),
            value => value.as_f64(),
        };
        let duration = seconds.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
        duration
            .map(Some)
            .with_context(|| format!("its `{name}` is {}, expected seconds", self.body[name]))
    }

    /// Returns an error if the login has failed for good.
    fn classify_poll(&self) -> anyhow::Result<PollOutcome> {
        let is_transient = self.status.is_server_error()
            || matches!(self.status, StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS);
        match (self.get_text(&["id_token"]), self.body["error"].as_str()) {
            (Ok(id_token), _) => Ok(PollOutcome::Token(id_token.into())),
            (_, Some("authorization_pending")) => Ok(PollOutcome::Pending),
            (_, Some("slow_down")) => Ok(PollOutcome::SlowDown),
            (Err(error), Some("access_denied" | "expired_token" | "invalid_grant")) => Err(error),
            (Err(error), Some("temporarily_unavailable")) => Ok(PollOutcome::Retry(error)),
            (Err(error), _) if is_transient => Ok(PollOutcome::Retry(error)),
            (Err(error), _) => Err(error),
        }
    }
}

async fn post_form(
    request: reqwest::RequestBuilder,
    client_id: &str,
    fields: &[(&str, &str)],
) -> reqwest::Result<OauthReply> {
    let secret = get_variable(CLIENT_SECRET_VARIABLE);
    let client_fields =
        ([("client_id", Some(client_id)), ("client_secret", secret.as_deref())]).into_iter();
    let fields = client_fields
        .filter_map(|(name, value)| Some((name, value?)))
        .chain(fields.iter().copied());
    let body = serde_urlencoded::to_string(Vec::from_iter(fields)).expect("the fields are texts");
    let request = request.header(CONTENT_TYPE, "application/x-www-form-urlencoded").body(body);
    let response = request.send().await?;
    let status = response.status();
    Ok(OauthReply {
        status,
        body: serde_json::from_slice(&response.bytes().await?).unwrap_or_default(),
    })
}

fn generate_code_verifier() -> anyhow::Result<String> {
    let mut bytes = [0; 32];
    aws_lc_rs::rand::fill(&mut bytes).ok().context("the system has no random numbers")?;
    Ok(URL_SAFE_NO_PAD.encode(bytes))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn create_reply(status: u16, body: Value) -> OauthReply {
        OauthReply { status: status.try_into().unwrap(), body }
    }

    #[test]
    fn retries_only_a_poll_whose_failure_is_transient() {
        for (status, error, is_retried) in [
            (429, json!("too_many_requests"), true),
            (400, json!("temporarily_unavailable"), true),
            (503, Value::Null, true),
            (500, json!("access_denied"), false),
            (401, json!("invalid_client"), false),
            (404, Value::Null, false),
            (200, Value::Null, false),
        ] {
            let outcome = create_reply(status, json!({ "error": error })).classify_poll();
            let is_retry = outcome.ok().map(|it| matches!(it, PollOutcome::Retry(_)));
            assert_eq!(is_retry, is_retried.then_some(true), "{status} {error}");
        }
    }

    #[tokio::test]
    async fn ends_with_the_code_whatever_the_interval_and_names_the_last_status() {
        let request_token = async || Ok(create_reply(502, Value::Null));
        let result = poll_for_token(Duration::from_secs(1), Duration::MAX, request_token).await;
        assert!(format!("{:#}", result.unwrap_err()).contains("502 Bad Gateway"));
    }
}
