//! Why a request was refused.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A definite refusal by the ledger: this copy of the request changed nothing.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("{0}")]
    InvalidRequest(String),
    #[error("the bearer token is unknown, expired or revoked")]
    Unauthenticated,
    #[error("{0}")]
    Forbidden(String),
    #[error("{0} does not exist")]
    NotFound(String),
    #[error("{0} already exists")]
    AlreadyExists(String),
    #[error("the key is frozen; an admin can run `leafsign key unfreeze`")]
    KeyFrozen,
    #[error("the key has no leaf left; roll over to a successor key")]
    KeyExhausted,
    #[error("this request ID is already bound to a different message")]
    RequestIdConflict,
    #[error("the key's max_rate of {max_rate} leaves per second is exceeded")]
    KeyRateExceeded { max_rate: u64 },
    #[error("the team's rate_limit of {rate_limit} leaves per second is exceeded")]
    TeamRateExceeded { rate_limit: u64 },
    #[error("the team's leaf_quota of {leaf_quota} leaves is spent")]
    QuotaExceeded { leaf_quota: u64 },
    /// The signer submits the request again. It also answers a copy that the leader cannot decide yet.
    #[error("the key's next tree is still being built")]
    TreeNotReady,
    #[error("the key's public key differs from the expected one; nothing was signed")]
    PublicKeyMismatch,
    #[error("the team's quota of {leaf_quota} leaves of this key is spent")]
    GrantQuotaExceeded { leaf_quota: u64 },
    #[error(
        "the key's last {held_leaves} leaves are held back for the rollover update; an admin can run `leafsign key release`"
    )]
    LeavesHeld { held_leaves: u64 },
    #[error(
        "the ledger's disks are nearly full, so it takes no new request; an operator must enlarge them"
    )]
    LedgerFull,
    /// An earlier copy may have taken effect. Since cluster version 4.
    #[error(
        "the call's start time is not from GET /v1/time, is too far from the ledger's clock or precedes a restore, its token or its subject has ended, or its team has had too many refusals, so its outcome is unknown; check the state, and start a new call"
    )]
    OperationExpired,
    /// Only in replies, never in the log.
    #[error(
        "this request needs the ledger's record at archive offset {offset}, which is damaged on every running replica; an operator must repair it from a backup"
    )]
    RecordDamaged { offset: u64 },
    /// Only in replies, never in the log. Since wire version 6.
    #[error(
        "this key has records from before release 0.4.0, and the ledger's archive is being verified; `leafsign cluster status` has the details"
    )]
    ArchiveUnverified,
    /// Since cluster version 5, like the refusals below.
    #[error(
        "the key requires approvals, and this team has no unused one for this message; request one with `leafsign sign` or POST /v1/approvals, and repeat this request once it is approved"
    )]
    ApprovalPending,
    #[error("this change awaits {0}; repeat it once that is approved")]
    ChangeApprovalPending(String),
    #[error("the key is retired; use its successor")]
    KeyRetired,
    /// Only in replies, never in the log. Since wire version 7.
    #[error(
        "a majority of the reservation stores must record a new key, but most are empty or unavailable; repair them as `leafsign cluster status` advises, and then check whether the key exists"
    )]
    StoresUnusable,
}

/// The `code` of an HTTP error.
#[derive(
    Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    Unauthenticated,
    Forbidden,
    NotFound,
    AlreadyExists,
    KeyFrozen,
    KeyExhausted,
    MessageTooLarge,
    RequestIdConflict,
    RateLimited,
    QuotaExceeded,
    Unavailable,
    LedgerSealed,
    PublicKeyMismatch,
    ApprovalPending,
    KeyRetired,
}

/// Above the 40 digits of a commit's ID, and below what a refusal quotes of an overlong name.
pub const MIN_SECRET_DIGIT_COUNT: usize = 48;
const MAX_LOGGED_TEXT_BYTES: usize = 2048;

/// Replaces each run of hexadecimal digits in `text` that may be a token's secret.
pub fn redact_secrets(text: &str) -> String {
    let runs = text.as_bytes().chunk_by(|a, b| a.is_ascii_hexdigit() == b.is_ascii_hexdigit());
    let runs = runs.map(|run| match run[0].is_ascii_hexdigit() {
        true if run.len() >= MIN_SECRET_DIGIT_COUNT => "[redacted]".into(),
        _ => String::from_utf8_lossy(run),
    });
    runs.collect()
}

impl Refusal {
    /// Shortens the text, and removes what may be a token or its secret, which a caller has sent in
    /// place of a name. The log and the state store refusals.
    pub fn prepare_for_log(mut self) -> Self {
        if let Self::InvalidRequest(text)
        | Self::Forbidden(text)
        | Self::NotFound(text)
        | Self::AlreadyExists(text) = &mut self
        {
            *text = redact_secrets(text);
            if text.len() > MAX_LOGGED_TEXT_BYTES {
                text.replace_range(
                    text.floor_char_boundary(MAX_LOGGED_TEXT_BYTES)..,
                    " [truncated]",
                );
                text.shrink_to_fit();
            }
        }
        self
    }

    /// Replaces a refusal that a signer of wire version 5 cannot decode, and keeps its text.
    pub fn convert_to_wire_version_5(&mut self) {
        if let Self::ApprovalPending | Self::ChangeApprovalPending(_) | Self::KeyRetired = self {
            *self = Self::Forbidden(self.to_string());
        }
    }

    /// Returns the code that clients see.
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::InvalidRequest(_) => ErrorCode::InvalidRequest,
            Self::Unauthenticated => ErrorCode::Unauthenticated,
            Self::Forbidden(_) => ErrorCode::Forbidden,
            Self::NotFound(_) => ErrorCode::NotFound,
            Self::AlreadyExists(_) => ErrorCode::AlreadyExists,
            Self::KeyFrozen => ErrorCode::KeyFrozen,
            Self::KeyExhausted => ErrorCode::KeyExhausted,
            Self::KeyRetired => ErrorCode::KeyRetired,
            Self::ApprovalPending | Self::ChangeApprovalPending(_) => ErrorCode::ApprovalPending,
            Self::PublicKeyMismatch => ErrorCode::PublicKeyMismatch,
            Self::RequestIdConflict => ErrorCode::RequestIdConflict,
            Self::KeyRateExceeded { .. } | Self::TeamRateExceeded { .. } => ErrorCode::RateLimited,
            Self::QuotaExceeded { .. }
            | Self::GrantQuotaExceeded { .. }
            | Self::LeavesHeld { .. } => ErrorCode::QuotaExceeded,
            Self::OperationExpired
            | Self::TreeNotReady
            | Self::LedgerFull
            | Self::ArchiveUnverified
            | Self::StoresUnusable
            | Self::RecordDamaged { .. } => ErrorCode::Unavailable,
        }
    }
}

impl ErrorCode {
    /// Returns the name that JSON and metrics use.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::InvalidRequest => "invalid_request",
            Self::Unauthenticated => "unauthenticated",
            Self::Forbidden => "forbidden",
            Self::NotFound => "not_found",
            Self::AlreadyExists => "already_exists",
            Self::KeyFrozen => "key_frozen",
            Self::KeyExhausted => "key_exhausted",
            Self::KeyRetired => "key_retired",
            Self::ApprovalPending => "approval_pending",
            Self::PublicKeyMismatch => "public_key_mismatch",
            Self::MessageTooLarge => "message_too_large",
            Self::RequestIdConflict => "request_id_conflict",
            Self::RateLimited => "rate_limited",
            Self::QuotaExceeded => "quota_exceeded",
            Self::Unavailable => "unavailable",
            Self::LedgerSealed => "ledger_sealed",
        }
    }

    /// Returns the HTTP status of this code.
    pub fn get_http_status(self) -> u16 {
        match self {
            Self::InvalidRequest => 400,
            Self::Unauthenticated => 401,
            Self::Forbidden => 403,
            Self::NotFound => 404,
            Self::AlreadyExists | Self::KeyFrozen | Self::ApprovalPending => 409,
            Self::KeyExhausted | Self::KeyRetired => 410,
            Self::PublicKeyMismatch => 412,
            Self::MessageTooLarge => 413,
            Self::RequestIdConflict => 422,
            Self::RateLimited | Self::QuotaExceeded => 429,
            Self::Unavailable | Self::LedgerSealed => 503,
        }
    }
}
