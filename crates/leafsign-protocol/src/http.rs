//! JSON bodies of the HTTP API that the ledger never sees. docs/reference/api.md lists the routes.

use std::collections::BTreeSet;

use leafsign_lms::{HashFamily, KeyParams, ParamsError};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use utoipa::ToSchema;

use crate::admin::{TeamStatus, TokenRole, TokenStatus};
use crate::login::LoginRule;
pub use crate::profile::{ANY_HSS_KEY, DEFAULT_PARAMS};
use crate::refusal::redact_secrets;
use crate::{Attributes, DeviceProfile, ErrorCode, Refusal};

/// The header of a signing request that names the public key which the caller expects.
pub const PUBLIC_KEY_HEADER: &str = "leafsign-public-key-sha256";

/// The header of a public key's reply with the key's profile, or with `none`.
pub const KEY_PROFILE_HEADER: &str = "leafsign-key-profile";

/// The header of a request for one signature that asks for the public key in the JSON reply.
pub const INCLUDE_PUBLIC_KEY_HEADER: &str = "leafsign-include-public-key";

/// The header of an audit search whose sender reads the `gap` of a page.
pub const ACCEPT_GAPS_HEADER: &str = "leafsign-accept-gaps";

/// The header of a signing request that holds its annotations, as a JSON object of strings.
pub const ANNOTATIONS_HEADER: &str = "leafsign-annotations";

/// The header of a change that holds its [`CallIdentity`](crate::operation::CallIdentity).
pub const OPERATION_HEADER: &str = "leafsign-operation";

/// An `Authorization` scheme that equals `Bearer`, but requires [`OPERATION_HEADER`]. So a change is not
/// applied twice if a gateway removes that header.
pub const OPERATION_SCHEME: &str = "Leafsign-Operation";

/// The `detail` of the 401 for a request without a known `Authorization` scheme.
pub const UNKNOWN_SCHEME_DETAIL: &str = "send the header `Authorization: Bearer TOKEN`";

/// The ledger's clock, as a signer knows it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct LedgerTime {
    /// Unix time in milliseconds.
    pub time_ms: u64,
}

/// Returns the value of [`PUBLIC_KEY_HEADER`] for a raw HSS public key.
pub fn format_public_key_header(public_key: &[u8]) -> String {
    hex::encode(Sha256::digest(public_key))
}

/// An error, as `application/problem+json` (RFC 9457).
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    pub status: u16,
    pub code: ErrorCode,
    pub detail: String,
}

impl Problem {
    /// Creates a problem with the HTTP status of `code`.
    pub fn new(code: ErrorCode, detail: impl Into<String>) -> Self {
        Self { status: code.get_http_status(), code, detail: detail.into() }
    }

    /// Returns whether this is [`Refusal::OperationExpired`], whose text ends alike in every release.
    pub fn is_operation_expired(&self) -> bool {
        self.code == ErrorCode::Unavailable && self.detail.ends_with("and start a new call")
    }
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        let detail = match refusal {
            // These quote a name from the request, and a token's secret is a valid name.
            Refusal::NotFound(_) | Refusal::Forbidden(_) => redact_secrets(&refusal.to_string()),
            _ => refusal.to_string(),
        };
        Self::new(refusal.get_code(), detail)
    }
}

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateKeyBody {
    pub name: String,
    /// One or two levels, top first; `h15w8/h15w8` by default.
    pub params: Option<String>,
    /// `sha256` (the default), `sha256-192`, `shake256` or `shake256-192`.
    pub hash: Option<String>,
    /// Leaves per second; by default the capacity divided by 40,000, and at least 1.
    pub max_rate: Option<u64>,
    /// The device that verifies. It sets the defaults of `params`, `hash` and `held_leaves`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub profile: Option<DeviceProfile>,
    /// The last leaves, which sign nothing until an admin releases them. By default a sixteenth of
    /// a key with a profile and at most 32,768 leaves, and otherwise 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held_leaves: Option<u64>,
    /// Leaves set aside for recoveries without the reservation stores, rounded up to whole lower
    /// trees. Permanent. By default an eighth of a key with at least 1,024 leaves, and otherwise 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovery_leaves: Option<u64>,
    /// How many unspent leaves to keep built. By default, as many as the key's busiest recent day used.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub prebuilt_leaves: Option<u64>,
}

impl CreateKeyBody {
    /// Returns the key's parameters, with the defaults and the checks of its profile.
    pub fn parse_params(&self) -> Result<KeyParams, Refusal> {
        let refuse = |error: ParamsError| Refusal::InvalidRequest(error.to_string());
        let default_hash = self.profile.map(DeviceProfile::get_hash).unwrap_or_default();
        let hash = self
            .hash
            .as_deref()
            .map_or(Ok(default_hash), str::parse::<HashFamily>)
            .map_err(refuse)?;
        let default_params = self.profile.map_or(DEFAULT_PARAMS, DeviceProfile::get_default_params);
        let params = KeyParams::parse(self.params.as_deref().unwrap_or(default_params), hash)
            .map_err(refuse)?;
        self.profile.map_or(Ok(()), |profile| profile.check_params(params)).map(|()| params)
    }
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SignatureBody {
    /// Base64.
    pub signature: String,
    /// Index of the leaf within the whole key.
    pub leaf_index: u64,
    /// Whether an earlier request with this ID spent the leaf.
    pub replayed: bool,
    /// The raw HSS public key in hexadecimal; only with the header `Leafsign-Include-Public-Key`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub public_key: Option<String>,
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignBatchBody {
    pub requests: Vec<SignBatchItem>,
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignBatchItem {
    /// Derived from the message's SHA-256 if absent.
    pub request_id: Option<String>,
    /// Base64.
    pub message: String,
    /// For the audit record, besides those of the header `Leafsign-Annotations`.
    #[serde(default, skip_serializing_if = "Attributes::is_empty")]
    #[schema(value_type = BTreeMap<String, String>)]
    pub annotations: Attributes,
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SignBatchReply {
    pub results: Vec<SignBatchResult>,
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum SignBatchResult {
    Signed(SignatureBody),
    Failed { error: Problem },
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TeamList {
    pub teams: Vec<TeamStatus>,
    /// The `after` parameter for the next page; absent on the last page.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<String>,
}

/// Catches placeholders only. 32 random bytes have fewer distinct values with probability 2^-51.
const MIN_DISTINCT_SECRET_BYTE_COUNT: usize = 16;

#[derive(Clone, Default, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateTokenBody {
    /// The token never expires if this is absent.
    pub expires_in_seconds: Option<u64>,
    /// 32 random bytes in hexadecimal, which become the token; by default the signer draws them.
    /// A retry with the same secret gets 409, and creates no second token.
    pub secret: Option<String>,
    /// For the team `admin`: `admin` (the default), `manager` or `auditor`. For another team:
    /// `signer` (the default) or `maintainer`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub role: Option<TokenRole>,
    /// What the token is for; at most 128 bytes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub label: Option<String>,
}

#[derive(Clone, Default, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LoginBody {
    /// Needed only if the ID token matches rules of several teams.
    pub team: Option<String>,
    /// 32 random bytes in hexadecimal, which become the token; by default the signer draws them.
    /// A retry with the same secret returns the same token.
    pub secret: Option<String>,
    /// Needed only if a person's ID token matches rules with several roles.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub role: Option<TokenRole>,
}

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RetireKeyBody {
    /// The waiting period, in which the retirement can be cancelled; 30 days by default.
    pub after_seconds: Option<u64>,
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LoginRuleList {
    pub rules: Vec<LoginRule>,
}

/// Decodes the `secret` of a new token. The error does not quote it.
pub fn decode_secret(secret: Option<&str>) -> Result<Option<[u8; 32]>, Refusal> {
    let Some(text) = secret else { return Ok(None) };
    let create_refusal = |advice| Refusal::InvalidRequest(format!("secret is {advice}"));
    // The token is in lower case, and a caller whose reply is lost derives it from `text`.
    let secret = <[u8; 32] as hex::FromHex>::from_hex(text)
        .ok()
        .filter(|secret| hex::encode(secret) == text)
        .ok_or_else(|| create_refusal("invalid: use 64 hexadecimal digits in lower case"))?;
    if BTreeSet::from(secret).len() < MIN_DISTINCT_SECRET_BYTE_COUNT {
        return Err(create_refusal("not random: use the output of `openssl rand -hex 32`"));
    }
    Ok(Some(secret))
}

/// A token with its secret, which is shown only once.
#[derive(Clone, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NewToken {
    pub id: String,
    pub token: String,
    pub expires_at_ms: Option<u64>,
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TokenList {
    pub tokens: Vec<TokenStatus>,
    /// The `after` parameter for the next page; absent on the last page.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<String>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_a_secret_in_lower_case_that_is_no_placeholder() {
        let decode_secret = |text: String| decode_secret(Some(&text));
        let secret: [u8; 32] = std::array::from_fn(|index| 7 * index as u8);
        assert_eq!(decode_secret(hex::encode(secret)), Ok(Some(secret)));
        let placeholders = ["0".repeat(64), "0123456789abcdef".repeat(4)];
        let malformed = [hex::encode_upper(secret), hex::encode(&secret[1..])];
        for text in [placeholders, malformed].concat() {
            assert!(!decode_secret(text.clone()).unwrap_err().to_string().contains(&text));
        }
    }
}
