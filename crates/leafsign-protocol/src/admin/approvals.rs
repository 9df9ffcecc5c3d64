//! Approvals: several people allow a list of messages, or a change, for a key that requires it.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::limits::check_name;
use crate::{Attributes, MessageDigest, Refusal};

/// Highest `required_approvals` of a key.
pub const MAX_REQUIRED_APPROVALS: u32 = 16;
/// Most messages of one approval.
pub const MAX_APPROVAL_MESSAGE_COUNT: usize = 1000;
/// Most bytes of a message's `name`.
pub const MAX_MESSAGE_NAME_LEN: usize = 256;
/// Most bytes of a `reason`.
pub const MAX_REASON_LEN: usize = 1024;
/// The lifetime of an approval that names none, counted from its request.
pub const DEFAULT_APPROVAL_SECONDS: u64 = 86_400;
pub const MAX_APPROVAL_SECONDS: u64 = 30 * 86_400;

/// Derived from an approval's content and from its position in the log.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct ApprovalId(pub [u8; 16]);

/// A request to approve signatures. Each message can then be signed once.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ApprovalSpec {
    pub key: String,
    /// 1 to 1,000 messages.
    pub messages: Vec<MessageSpec>,
    /// For the approvers; at most 1,024 bytes.
    #[serde(default)]
    pub reason: String,
    /// Counted from this request; one day by default, and at most 30.
    pub expires_in_seconds: Option<u64>,
}

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MessageSpec {
    /// SHA-256 of the exact bytes to sign, in hexadecimal.
    pub digest: String,
    /// For the approvers, such as a file name; at most 256 bytes. Nothing verifies it.
    #[serde(default)]
    pub name: String,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ApprovalState {
    /// Too few people have approved.
    Pending,
    /// The requester can repeat its request.
    Approved,
    /// Every message is signed, or the change is made.
    Used,
    Rejected,
    Expired,
}

/// An approval of signatures (`key` and `messages`) or of a `change`. Times are Unix milliseconds.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ApprovalStatus {
    pub id: String,
    pub state: ApprovalState,
    /// The team of the requester. Any of its tokens can use the approval.
    pub team: String,
    pub key: Option<String>,
    /// What an admin's request would change, in the words of the audit log.
    pub change: Option<String>,
    /// In a list of approvals, only the first 10.
    pub messages: Vec<MessageStatus>,
    pub message_count: u32,
    /// What the requester stated; nothing has verified it.
    pub reason: String,
    pub requester: RequesterStatus,
    pub required_approvals: u32,
    /// Null if only the approvers that the operator has issued count.
    pub approver_team: Option<String>,
    pub approvals: Vec<VoteStatus>,
    /// A token's ID, and the name of its owner if it has one. For a void approval, `ledger` and the cause.
    pub rejected_by: Option<String>,
    pub created_at_ms: u64,
    pub expires_at_ms: u64,
    /// Whether the caller's approval would count.
    pub can_approve: bool,
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MessageStatus {
    pub digest: String,
    pub name: String,
    pub signed: bool,
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RequesterStatus {
    pub token_id: String,
    /// The token's owner, who cannot approve.
    pub person: Option<String>,
    /// The verified claims of the login that created the token.
    #[schema(value_type = BTreeMap<String, String>)]
    pub claims: Attributes,
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VoteStatus {
    pub person: String,
    pub time_ms: u64,
}

/// Approvals in the order of their IDs.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ApprovalList {
    pub approvals: Vec<ApprovalStatus>,
    /// The `after` parameter for the next page; null on the last page.
    pub next: Option<String>,
}

impl ApprovalId {
    /// The error does not quote `text`, which may be a token, passed by mistake.
    pub fn parse(text: &str) -> Result<Self, Refusal> {
        hex::FromHex::from_hex(text).map(Self).map_err(|_| {
            Refusal::InvalidRequest(
                "the approval ID is invalid: use the 32 hexadecimal digits from `leafsign approval list`"
                    .into(),
            )
        })
    }
}

impl fmt::Display for ApprovalId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl ApprovalSpec {
    /// Checks every field, and returns the digests in the order of `messages`.
    pub fn parse_digests(&self) -> Result<Vec<MessageDigest>, Refusal> {
        let refuse = |detail| Err(Refusal::InvalidRequest(detail));
        check_name("key", &self.key)?;
        let (message_count, reason_len) = (self.messages.len(), self.reason.len());
        if !(1..=MAX_APPROVAL_MESSAGE_COUNT).contains(&message_count) {
            return refuse(format!(
                "the approval has {message_count} messages: use 1 to {MAX_APPROVAL_MESSAGE_COUNT}"
            ));
        }
        if reason_len > MAX_REASON_LEN {
            return refuse(format!("reason has {reason_len} bytes; the limit is {MAX_REASON_LEN}"));
        }
        if let Some(seconds) =
            self.expires_in_seconds.filter(|it| !(1..=MAX_APPROVAL_SECONDS).contains(it))
        {
            return refuse(format!(
                "expires_in_seconds {seconds} is invalid: use 1 to {MAX_APPROVAL_SECONDS}"
            ));
        }
        let parse_digest = |(index, MessageSpec { digest, name }): (usize, &MessageSpec)| {
            let cause = match hex::FromHex::from_hex(digest) {
                Ok(digest) if name.len() <= MAX_MESSAGE_NAME_LEN => {
                    return Ok(MessageDigest(digest));
                }
                Ok(_) => {
                    format!("name has {} bytes; the limit is {MAX_MESSAGE_NAME_LEN}", name.len())
                }
                Err(_) => "digest is invalid: use a SHA-256 as 64 hexadecimal digits".into(),
            };
            Err(Refusal::InvalidRequest(format!("messages[{index}].{cause}")))
        };
        self.messages.iter().enumerate().map(parse_digest).collect()
    }
}

impl ApprovalState {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Pending => "pending",
            Self::Approved => "approved",
            Self::Used => "used",
            Self::Rejected => "rejected",
            Self::Expired => "expired",
        }
    }

    /// Returns whether the approval can still allow something.
    pub fn is_open(self) -> bool {
        matches!(self, Self::Pending | Self::Approved)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_each_invalid_field_by_its_name() {
        let message = MessageSpec { digest: "Ab".repeat(32), name: "boot.bin".into() };
        let valid =
            ApprovalSpec { key: "rom".into(), messages: vec![message], ..ApprovalSpec::default() };
        assert_eq!(valid.parse_digests(), Ok(vec![MessageDigest([0xab; 32])]));
        let cases: [(fn(&mut ApprovalSpec), _); 6] = [
            (|spec| spec.messages.clear(), "0 messages"),
            (|spec| spec.messages.resize(1001, spec.messages[0].clone()), "1001 messages"),
            (|spec| spec.messages[0].digest.truncate(62), "messages[0].digest"),
            (|spec| spec.messages[0].name = "n".repeat(257), "messages[0].name"),
            (|spec| spec.reason = "r".repeat(1025), "reason"),
            (|spec| spec.expires_in_seconds = Some(0), "expires_in_seconds"),
        ];
        for (change_spec, expected) in cases {
            let mut spec = valid.clone();
            change_spec(&mut spec);
            let detail = spec.parse_digests().unwrap_err().to_string();
            assert!(detail.contains(expected), "{detail}");
        }
    }
}
