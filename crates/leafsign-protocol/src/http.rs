//! JSON bodies of the HTTP API that the ledger never sees. docs/api.md lists the routes.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::admin::{TeamStatus, TokenStatus};
use crate::{ErrorCode, Refusal};

/// `params` of a key that names none.
pub const DEFAULT_PARAMS: &str = "h15w8/h15w8";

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
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        Self::new(refusal.get_code(), refusal.to_string())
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
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SignatureBody {
    /// Base64.
    pub signature: String,
    /// Index of the leaf within the whole key.
    pub leaf_index: u64,
    /// Whether an earlier request with this ID spent the leaf.
    pub replayed: bool,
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
}

#[derive(Clone, Default, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateTokenBody {
    /// The token never expires if this is absent.
    pub expires_in_seconds: Option<u64>,
    /// 32 random bytes in hexadecimal, which become the token; by default the signer draws them.
    /// A retry with the same secret gets 409, and creates no second token.
    pub secret: Option<String>,
}

impl CreateTokenBody {
    /// Decodes `secret`. The error does not quote it.
    pub fn decode_secret(&self) -> Result<Option<[u8; 32]>, Refusal> {
        let bytes = self.secret.as_ref().map(hex::FromHex::from_hex).transpose();
        bytes.map_err(|_| {
            Refusal::InvalidRequest("secret is invalid: use 64 hexadecimal digits".into())
        })
    }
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
}
