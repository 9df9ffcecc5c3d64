//! The events of cluster version 5 for people, approvals and retirement.

use std::sync::Arc;

use leafsign_protocol::admin::TokenRole;
use leafsign_protocol::admin::approvals::ApprovalId;
use leafsign_protocol::login::ClaimPatterns;
use leafsign_protocol::people::Person;
use leafsign_protocol::{Attributes, MessageDigest, TeamId, TokenHash, encode};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{AdminEvent, KeyIndex, TokenLogin};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlEvent {
    SetQuorum {
        key_index: KeyIndex,
        quorum: Option<Quorum>,
    },
    /// Empty `claims` remove the requirement.
    SetGrantClaims {
        team_id: TeamId,
        key_index: KeyIndex,
        claims: ClaimPatterns,
    },
    RequestApproval(Arc<ApprovalRequest>),
    /// The change's credential is the approver.
    Approve(ApprovalId),
    Reject(ApprovalId),
    /// Events that need approvals, which this uses up. The state refuses such an event anywhere else.
    ApplyApproved(Vec<AdminEvent>),
    /// Also freezes the key.
    ScheduleRetirement {
        key_index: KeyIndex,
        delay_seconds: u64,
    },
    /// The key stays frozen.
    CancelRetirement(KeyIndex),
    /// A majority of the records holds the retirement.
    Retire(KeyIndex),
    /// Removes the team's tokens, login rules, grants and approvals. Its name stays for the audit log.
    DeleteTeam(TeamId),
    CacheLogin(Box<CachedLogin>),
    /// Revokes a token that only its ticket may still have.
    RevokeEvictedLogin {
        team_id: TeamId,
        credential_id: u64,
    },
    /// From cluster version 6 on, it replaces `RequestApproval` for a [`Subject::Change`].
    RequestChangeApproval {
        request: Arc<ApprovalRequest>,
        events: Arc<[AdminEvent]>,
    },
    /// The first half of a rotation, from cluster version 6 on. The change's credential is the old token.
    CreateSuccessor(Box<TokenCreation>),
}

/// A job's token that enters the cache of logins, for the first time or again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CachedLogin {
    pub token_hash: TokenHash,
    pub team_id: TeamId,
    pub created_at_ms: u64,
    pub expires_at_ms: u64,
    pub login: TokenLogin,
    /// The cache then keeps this many logins.
    pub capacity: u64,
    /// For a cache that has none yet.
    pub salt: Option<u128>,
}

/// How many people must approve.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct Quorum {
    pub count: u32,
    /// The approvers that the operator has issued always count. With `None`, only they do.
    pub approver_team: Option<TeamId>,
}

/// A time by both of the ledger's clocks. An approval expires by the first, so a wall clock that goes
/// back revives none, and an outage prolongs none.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ApprovalTime {
    pub wall_time_ms: u64,
    pub elapsed_ms: u64,
}

/// What never changes about an approval.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ApprovalRequest {
    pub id: ApprovalId,
    pub team_id: TeamId,
    pub subject: Subject,
    pub quorum: Quorum,
    pub requester: Requester,
    pub reason: String,
    pub created_at: ApprovalTime,
    pub lifetime_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Subject {
    /// One new binding for each element: a digest, and the requester's name for it.
    Messages { key_index: KeyIndex, messages: Vec<(MessageDigest, String)> },
    /// One application of the events with `hash`.
    Change { hash: [u8; 32], description: String },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Requester {
    pub credential_id: u64,
    pub person: Option<Person>,
    pub claims: Attributes,
}

/// What a token is for, and whose it is.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct TokenProfile {
    pub label: Option<String>,
    /// A token that this one creates has the same owner, so that one person never counts as two.
    pub owner: Option<Person>,
}

/// The content of an event that creates a token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TokenCreation {
    pub token_hash: TokenHash,
    pub team_id: TeamId,
    pub expires_at_ms: Option<u64>,
    pub role: TokenRole,
    pub login: Option<TokenLogin>,
    pub profile: TokenProfile,
}

impl Quorum {
    /// Returns whether everything that `self` allows is allowed by `other` too.
    pub fn covers(self, other: Self) -> bool {
        self.approver_team == other.approver_team && self.count >= other.count
    }
}

impl Subject {
    /// Returns a hash of what the approval allows. The order and the names of messages do not count.
    pub fn compute_hash(&self) -> [u8; 32] {
        match self {
            Self::Messages { key_index, messages } => {
                let mut digests = Vec::from_iter(messages.iter().map(|(digest, _)| digest));
                digests.sort_unstable();
                Sha256::digest(encode(&("messages", key_index, digests))).into()
            }
            Self::Change { hash, .. } => *hash,
        }
    }
}

impl TokenCreation {
    /// Returns an event that release 0.4.0 can apply, if there is one.
    pub fn into_event(self) -> AdminEvent {
        if self.profile != TokenProfile::default() || self.role.needs_version_5() {
            return AdminEvent::CreateProfiledToken(Box::new(self));
        }
        let Self { token_hash, team_id, expires_at_ms, role, login, .. } = self;
        AdminEvent::CreateToken { token_hash, team_id, expires_at_ms, role, login }
    }
}
