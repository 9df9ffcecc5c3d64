//! Fetches the key set (RFC 7517) that an OIDC issuer publishes.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64_URL;
use jsonwebtoken::jwk::Jwk;
use leafsign_process::resolver::{hedge_request, resolve_host};
use leafsign_protocol::login::parse_issuer_url;
use leafsign_trust::{
    Verification, create_config_builder, load_certificates, load_system_certificates,
};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::redirect::{Attempt, Policy};
use rustls::ClientConfig;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

const MAX_DOCUMENT_LEN: usize = 1 << 20;
/// The members that verification needs. Issuers fill others, such as `x5c`, with values of any type.
const USED_MEMBERS: [&str; 9] = ["kty", "use", "alg", "kid", "crv", "n", "e", "x", "y"];

/// reqwest's own resolver would occupy the spool's threads.
struct Resolver;

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(
            async move { Ok(Box::new(resolve_host(name.as_str()).await?.into_iter()) as Addrs) },
        )
    }
}

/// Follows OpenID Connect Discovery 1.0, section 4.
pub(super) async fn fetch_keys(
    issuer: &str,
    ca_file: Option<PathBuf>,
) -> Result<Arc<[Jwk]>, String> {
    #[derive(Deserialize)]
    struct Configuration {
        issuer: String,
        jwks_uri: String,
    }
    #[derive(Deserialize)]
    struct KeySet {
        keys: Vec<Value>,
    }
    let tls_config = tokio::task::spawn_blocking(move || create_tls_config(ca_file.as_deref()));
    let tls_config = tls_config.await.map_err(|error| error.to_string())??;
    let url = format!("{}/.well-known/openid-configuration", issuer.trim_end_matches('/'));
    let configuration: Configuration = fetch_json(&tls_config, &url).await?;
    if configuration.issuer != issuer {
        return Err(format!("{url} names the issuer {:.256}", configuration.issuer));
    }
    let KeySet { keys } = fetch_json(&tls_config, &configuration.jwks_uri).await?;
    // RFC 7517, section 5: a key that is not understood is ignored.
    Ok(keys.iter().filter_map(parse_key).collect())
}

/// Blocks while it reads the trusted certificates.
fn create_tls_config(ca_file: Option<&Path>) -> Result<ClientConfig, String> {
    let mut certificates = load_system_certificates().unwrap_or_default();
    if let Some(path) = ca_file {
        let name_file = |error| format!("`oidc_ca_file` {}: {error}", path.display());
        certificates.extend(load_certificates(path).map_err(name_file)?);
    }
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    Ok(create_config_builder(certificates, Verification::Full, provider).with_no_client_auth())
}

fn create_client_builder(tls_config: &ClientConfig) -> reqwest::ClientBuilder {
    let follow_https = |attempt: Attempt<'_>| match attempt.url().scheme() {
        "https" => Policy::default().redirect(attempt),
        _ => attempt.stop(),
    };
    reqwest::Client::builder()
        .tls_backend_preconfigured(tls_config.clone())
        .redirect(Policy::custom(follow_https))
        .dns_resolver(Resolver)
        .user_agent("leafsign")
}

/// Also reads the deviations from RFC 7518 that issuers publish: empty members, Base64 with padding
/// or the standard alphabet, and an RSA integer with a leading zero byte.
fn parse_key(key: &Value) -> Option<Jwk> {
    let mut members = Map::new();
    for name in USED_MEMBERS {
        let Some(text) = key[name].as_str().filter(|text| !text.is_empty()) else { continue };
        let mut text = text.to_owned();
        if matches!(name, "n" | "e" | "x" | "y") {
            text = text.trim_end_matches('=').replace('+', "-").replace('/', "_");
        }
        if matches!(name, "n" | "e") {
            let bytes = BASE64_URL.decode(text).ok()?;
            text = BASE64_URL.encode(&bytes[bytes.iter().position(|byte| *byte != 0)?..]);
        }
        members.insert(name.into(), text.into());
    }
    serde_json::from_value(members.into()).ok()
}

async fn fetch_json<T: DeserializeOwned>(
    tls_config: &ClientConfig,
    url: &str,
) -> Result<T, String> {
    let parsed_url = &parse_issuer_url(url)?;
    let host = parsed_url.host_str().unwrap_or_default();
    let send_request = |address| async move {
        let mut builder = create_client_builder(tls_config);
        if let Some(address) = address {
            builder = builder.resolve(host, address);
        }
        builder.build()?.get(parsed_url.clone()).send().await
    };
    let mut response = hedge_request(host, send_request).await.map_err(format_causes)?;
    if !response.status().is_success() {
        return Err(format!("{url} answered {}", response.status()));
    }
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(format_causes)? {
        body.extend_from_slice(&chunk);
        if body.len() > MAX_DOCUMENT_LEN {
            return Err(format!("{url} is longer than {MAX_DOCUMENT_LEN} bytes"));
        }
    }
    serde_json::from_slice(&body).map_err(|error| format!("{url} is invalid: {error}"))
}

fn format_causes(error: reqwest::Error) -> String {
    let causes =
        std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
    causes.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}
