//! Verifies OIDC ID tokens with the keys that their issuers publish.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{Jwk, PublicKeyUse};
use jsonwebtoken::{AlgorithmFamily, DecodingKey, Header, Validation};
use leafsign_protocol::http::Problem;
use leafsign_protocol::login::{ARRAY_SUFFIX, CLOCK_TOLERANCE_SECONDS};
use leafsign_protocol::{Attributes, ErrorCode};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Map, Value};

use super::key_sets::fetch_keys;
use crate::core::create_unavailable_problem;

const MAX_ID_TOKEN_LEN: usize = 16 << 10;
/// How long a key that its issuer has withdrawn is still accepted.
const KEY_CACHE_LIFETIME: Duration = Duration::from_secs(300);
/// Each forged token asks for a fetch, so this bounds the requests to an issuer.
const MIN_FETCH_INTERVAL: Duration = Duration::from_secs(1);
const FETCH_TIMEOUT: Duration = Duration::from_secs(4);

/// A token of which only the form and the algorithm are checked.
#[derive(Clone)]
pub(super) struct UnverifiedToken {
    text: String,
    header: Header,
    pub issuer: String,
}

pub(super) struct VerifiedToken {
    pub audiences: Vec<String>,
    pub claims: Attributes,
}

/// The keys of the issuers that login rules name, by issuer.
pub(super) struct IssuerKeys {
    issuers: Mutex<HashMap<String, Arc<Issuer>>>,
    /// Trusted besides the system's trust store.
    ca_file: Option<PathBuf>,
}

#[derive(Default)]
struct Issuer {
    /// A running fetch does not block them.
    keys: Mutex<Option<CachedKeys>>,
    last_fetch: tokio::sync::Mutex<Option<Fetch>>,
}

#[derive(Clone)]
struct CachedKeys {
    keys: Arc<[Jwk]>,
    /// The start of their fetch.
    fetched_at: Instant,
    /// The core's count before their fetch.
    discontinuity_count: u64,
}

struct Fetch {
    started_at: Instant,
    discontinuity_count: u64,
    result: Result<(), String>,
}

impl UnverifiedToken {
    pub fn parse(text: &str) -> Result<Self, Problem> {
        #[derive(Deserialize)]
        struct Claims {
            iss: String,
        }
        if text.len() > MAX_ID_TOKEN_LEN {
            return Err(refuse_token(format_args!(
                "has {} bytes; the limit is {MAX_ID_TOKEN_LEN}",
                text.len()
            )));
        }
        let token = jsonwebtoken::dangerous::insecure_decode::<Claims>(text).map_err(|error| {
            refuse_token(format_args!("is not a JWT with a supported algorithm: {error}"))
        })?;
        if token.header.alg.family() == AlgorithmFamily::Hmac {
            return Err(refuse_token(format_args!(
                "has the algorithm {:?}: use RSA, ECDSA or EdDSA",
                token.header.alg
            )));
        }
        if token.header.crit.is_some() {
            return Err(refuse_token("has critical header extensions, which are not supported"));
        }
        Ok(Self { text: text.to_owned(), header: token.header, issuer: token.claims.iss })
    }

    /// Returns what a successful verification would. It only identifies a refused login.
    pub fn read_claims(&self) -> VerifiedToken {
        let token = jsonwebtoken::dangerous::insecure_decode(&self.text);
        VerifiedToken::new(&token.map(|token| token.claims).unwrap_or_default())
    }

    /// Returns `None` if none of `keys` has signed the token.
    fn verify(&self, keys: &[Jwk]) -> Result<Option<VerifiedToken>, Problem> {
        let mut validation = Validation::new(self.header.alg);
        validation.set_required_spec_claims(&["exp", "iss", "sub", "aud"]);
        validation.set_issuer(&[&self.issuer]);
        validation.leeway = CLOCK_TOLERANCE_SECONDS;
        // The ledger compares the audience with its rules, and `nbf` with its clock. This signer's clock
        // is behind after it resumes from a snapshot.
        (validation.validate_aud, validation.validate_nbf) = (false, false);
        let is_candidate = |Jwk { common, .. }: &&Jwk| {
            self.header
                .kid
                .as_ref()
                .zip(common.key_id.as_ref())
                .is_none_or(|(id, key_id)| id == key_id)
                && common
                    .public_key_use
                    .as_ref()
                    .is_none_or(|usage| *usage == PublicKeyUse::Signature)
                && common
                    .key_algorithm
                    .as_ref()
                    .is_none_or(|name| name.to_string().parse().ok() == Some(self.header.alg))
        };
        let keys =
            keys.iter().filter(is_candidate).filter_map(|key| DecodingKey::from_jwk(key).ok());
        for key in keys.filter(|key| key.family() == self.header.alg.family()) {
            match jsonwebtoken::decode::<Map<_, _>>(&self.text, &key, &validation) {
                Ok(token) if token.claims.get("nbf").is_some_and(|start| !start.is_number()) => {
                    return Err(refuse_token("is invalid: `nbf` is not a number"));
                }
                Ok(token) => return Ok(Some(VerifiedToken::new(&token.claims))),
                Err(error) => match error.kind() {
                    ErrorKind::InvalidSignature => {}
                    ErrorKind::ExpiredSignature => return Err(refuse_token("has expired")),
                    _ => return Err(refuse_token(format_args!("is invalid: {error}"))),
                },
            }
        }
        Ok(None)
    }
}

impl VerifiedToken {
    fn new(claims: &Map<String, Value>) -> Self {
        let audiences = match claims.get("aud") {
            Some(Value::Array(audiences)) => audiences.iter().collect(),
            audience => Vec::from_iter(audience),
        };
        let pairs = claims.iter().filter_map(|(name, value)| match value {
            Value::String(text) => Some((name.clone(), text.clone())),
            Value::Number(_) | Value::Bool(_) => Some((name.clone(), value.to_string())),
            Value::Array(values) if name != "aud" => {
                let texts = values.iter().filter_map(Value::as_str);
                let lines = Vec::from_iter(texts.filter(|text| !text.contains(char::is_control)));
                Some((format!("{name}{ARRAY_SUFFIX}"), lines.join("\n")))
            }
            _ => None,
        });
        let audiences = audiences.into_iter().filter_map(Value::as_str).map(String::from).collect();
        Self { audiences, claims: pairs.collect() }
    }
}

impl IssuerKeys {
    pub fn new(ca_file: Option<PathBuf>) -> Self {
        Self { issuers: Mutex::default(), ca_file }
    }

    /// Returns `None` if no cached key has signed `token`.
    pub fn verify_with_cached_keys(
        &self,
        token: &UnverifiedToken,
        discontinuity_count: u64,
    ) -> Result<Option<VerifiedToken>, Problem> {
        let cached =
            self.issuers.lock().get(&token.issuer).and_then(|issuer| issuer.keys.lock().clone());
        match cached {
            Some(cached)
                if cached.fetched_at.elapsed() < KEY_CACHE_LIFETIME
                    && cached.discontinuity_count >= discontinuity_count =>
            {
                token.verify(&cached.keys)
            }
            _ => Ok(None),
        }
    }

    /// Replaces the cached keys of the token's issuer. It sends requests there, so a login rule must
    /// name that issuer.
    pub async fn refresh_keys(
        &self,
        token: &UnverifiedToken,
        discontinuity_count: u64,
    ) -> Result<(), Problem> {
        let issuer = self.issuers.lock().entry(token.issuer.clone()).or_default().clone();
        // Other callers share the fetch, so it must outlive one that disconnects.
        let (name, ca_file) = (token.issuer.clone(), self.ca_file.clone());
        let fetch =
            tokio::spawn(
                async move { issuer.refresh_keys(&name, ca_file, discontinuity_count).await },
            );
        fetch.await.unwrap_or_else(|error| Err(error.to_string())).map_err(|cause| {
            create_unavailable_problem(format!(
                "cannot fetch the keys of issuer {}: {cause}",
                token.issuer
            ))
        })
    }
}

impl Issuer {
    /// Returns the result of a fetch that began after this call. Waiting calls share one.
    async fn refresh_keys(
        &self,
        issuer: &str,
        ca_file: Option<PathBuf>,
        discontinuity_count: u64,
    ) -> Result<(), String> {
        let called_at = Instant::now();
        let mut last_fetch = self.last_fetch.lock().await;
        if let Some(Fetch { started_at, discontinuity_count: count, result }) = &*last_fetch {
            if *started_at >= called_at && *count >= discontinuity_count {
                return result.clone();
            }
            tokio::time::sleep_until((*started_at + MIN_FETCH_INTERVAL).into()).await;
        }
        let started_at = Instant::now();
        let result = tokio::time::timeout(FETCH_TIMEOUT, fetch_keys(issuer, ca_file)).await;
        let result = result.unwrap_or_else(|_| Err(format!("no answer within {FETCH_TIMEOUT:?}")));
        let result = result.map(|keys| {
            *self.keys.lock() =
                Some(CachedKeys { keys, fetched_at: started_at, discontinuity_count })
        });
        if let Err(cause) = &result {
            tracing::warn!(issuer, cause, "cannot fetch the keys of an OIDC issuer");
        }
        last_fetch.insert(Fetch { started_at, discontinuity_count, result }).result.clone()
    }
}

pub(super) fn refuse_token(cause: impl std::fmt::Display) -> Problem {
    Problem::new(ErrorCode::Unauthenticated, format!("the ID token {cause}"))
}

#[cfg(test)]
mod tests {
    use jsonwebtoken::{Algorithm, EncodingKey};
    use serde_json::json;

    use super::*;

    #[test]
    fn ignores_keys_that_were_cached_before_a_discontinuity() {
        // The Ed25519 key of RFC 8037, appendix A, in PKCS #8.
        let private_key = hex::decode(
            "302e020100300506032b6570042204209d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60",
        );
        let public_key = json!({ "kty": "OKP", "crv": "Ed25519", "x": "11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo" });
        let claims = json!({ "iss": "issuer", "sub": "job", "aud": "leafsign", "exp": 1u64 << 40 });
        let encoding_key = EncodingKey::from_ed_der(&private_key.unwrap());
        let text = jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), &claims, &encoding_key);
        let token = UnverifiedToken::parse(&text.unwrap()).unwrap();
        let keys = [serde_json::from_value(public_key).unwrap()].into();
        let cached = CachedKeys { keys, fetched_at: Instant::now(), discontinuity_count: 1 };
        let issuer_keys = IssuerKeys::new(None);
        let issuer = Issuer { keys: Some(cached).into(), ..Issuer::default() };
        issuer_keys.issuers.lock().insert(token.issuer.clone(), issuer.into());
        assert!(issuer_keys.verify_with_cached_keys(&token, 1).unwrap().is_some());
        assert!(issuer_keys.verify_with_cached_keys(&token, 2).unwrap().is_none());
    }
}
