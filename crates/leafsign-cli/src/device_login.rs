//! Gets a person's ID token by the device authorization grant (RFC 8628).
//!
//! The signer verifies that token, so this needs three requests, and no OpenID Connect library.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use leafsign_protocol::login::parse_issuer_url;
use leafsign_protocol::people::IdentityProvider;
use reqwest::header::CONTENT_TYPE;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::login::{create_client_builder, create_tls_config, get_variable};

/// Some providers give even a device's client a secret.
const CLIENT_SECRET_VARIABLE: &str = "LEAFSIGN_OIDC_CLIENT_SECRET";
const GRANT_TYPE: &str = "urn:ietf:params:oauth:grant-type:device_code";
/// The default of `interval`, and what `slow_down` adds to it.
const POLL_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Deserialize)]
struct ProviderMetadata {
    issuer: String,
    token_endpoint: String,
    device_authorization_endpoint: Option<String>,
    #[serde(default)]
    scopes_supported: Vec<String>,
}

#[derive(Deserialize)]
struct DeviceAuthorization {
    device_code: String,
    user_code: String,
    #[serde(alias = "verification_url")]
    verification_uri: String,
    verification_uri_complete: Option<String>,
    expires_in: u64,
    interval: Option<u64>,
}

#[derive(Deserialize)]
struct TokenReply {
    id_token: String,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum OauthReply<T> {
    Failure { error: String, error_description: Option<String> },
    Success(T),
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
    let request = http.post(parse_url(&device_url)?);
    let device = match post_form(request, client_id, &[("scope", scope)]).await? {
        OauthReply::<DeviceAuthorization>::Success(device) => device,
        OauthReply::Failure { error, error_description } => {
            bail!(format_error(&error, error_description))
        }
    };
    eprintln!(
        "to log in at {issuer}, open {} and confirm the code {}",
        device.verification_uri_complete.unwrap_or(device.verification_uri).escape_debug(),
        device.user_code.escape_debug()
    );
    let (token_url, started_at) = (parse_url(&metadata.token_endpoint)?, Instant::now());
    let fields = [("grant_type", GRANT_TYPE), ("device_code", &device.device_code)];
    let mut interval = device.interval.map_or(POLL_INTERVAL, |it| Duration::from_secs(it.max(1)));
    while started_at.elapsed().as_secs() < device.expires_in {
        tokio::time::sleep(interval).await;
        match post_form(http.post(token_url.clone()), client_id, &fields).await {
            Ok(OauthReply::Success(TokenReply { id_token })) => return Ok(id_token),
            Ok(OauthReply::Failure { error, error_description }) => match error.as_str() {
                "authorization_pending" => {}
                "slow_down" => interval += POLL_INTERVAL,
                _ => bail!(format_error(&error, error_description)),
            },
            Err(error) if error.is_timeout() || error.is_connect() => interval += POLL_INTERVAL,
            Err(error) => return Err(error).context("its reply has no ID token"),
        }
    }
    bail!("nobody has confirmed the code within {} s", device.expires_in)
}

async fn post_form<T: DeserializeOwned>(
    request: reqwest::RequestBuilder,
    client_id: &str,
    fields: &[(&str, &str)],
) -> reqwest::Result<OauthReply<T>> {
    let secret = get_variable(CLIENT_SECRET_VARIABLE);
    let client_fields =
        ([("client_id", Some(client_id)), ("client_secret", secret.as_deref())]).into_iter();
    let fields = client_fields
        .filter_map(|(name, value)| Some((name, value?)))
        .chain(fields.iter().copied());
    let body = serde_urlencoded::to_string(Vec::from_iter(fields)).expect("the fields are texts");
    let request = request.header(CONTENT_TYPE, "application/x-www-form-urlencoded").body(body);
    request.send().await?.json().await
}

fn format_error(error: &str, description: Option<String>) -> String {
    format!(
        "it answers {error:?}{}",
        description.map(|text| format!(": {text:?}")).unwrap_or_default()
    )
}
