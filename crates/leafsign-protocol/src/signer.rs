//! Messages between a signer and the replicas. None is lost unless its link resets.

mod packed;

use std::fmt;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use compact_str::CompactString;
use leafsign_lms::{KeyParams, TreeParams, TreeSecret};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

pub use self::packed::RequestFields;
use crate::admin::{AdminReply, AdminRequest, TokenRole};
use crate::certificates::RevokedCertificates;
use crate::packing::PackedList;
use crate::{
    Appended, Attributes, Epoch, ExpectedKey, FencingToken, Mark, MessageDigest, Priority, Refusal,
    SessionId, Slot, TeamId, TokenHash, TreeId, TreeLeafIndex,
};

/// The delay to which signers let a backlog grow. It is half of a caller's timeout.
pub const CONGESTION_DELAY: Duration = Duration::from_millis(250);

/// The `job_capacity` of a signer whose requests wait for its cores. It gets only urgent slices.
pub const BUSY_JOB_CAPACITY: u32 = 1;

/// Whether the ledger stores the leaf hashes of a signing tree, so that no signer recomputes a
/// subtree. They take 1 MiB at height 15; a taller tree has only its summary stored.
pub fn has_stored_leaves(params: TreeParams) -> bool {
    params.height() <= 15
}

/// A frame from a signer to a replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SignerMessage {
    /// Sent to every replica about every 100 ms; answered with [`ReplicaMessage::Heartbeat`].
    Heartbeat(SignerHeartbeat),
    /// Sent to one ready replica; answered with [`ReplicaMessage::Applied`] or `Declined`.
    Submit {
        sequence: u64,
        /// Time from its sending until no caller waits for the submission any longer. The ledger
        /// may then drop it, and answer `Declined`.
        timeout_ms: u32,
        submission: Submission,
    },
    /// Answered with [`ReplicaMessage::Tree`], or not at all if the replica cannot confirm `access`.
    FetchTree { tree_id: TreeId, access: TreeAccess },
    /// For a tree that [`has_stored_leaves`]; answered with [`ReplicaMessage::Leaves`], which may
    /// cover only the first of `subtrees`. Leaf hashes are public, so it needs no access right.
    FetchLeaves { tree_id: TreeId, subtrees: Range<u32> },
    /// The result of a [`TreeJob`]: its leaf hashes if the tree [`has_stored_leaves`], else its
    /// subtree roots. Sent once to the replica that issued it, which reissues a lost job.
    SubmitJob { job_id: TreeJobId, nodes: Bytes },
    /// The leaf's subtree differs from the summary, or its signature failed verification; answered
    /// with `SubtreeVerdict`.
    ReportLeaf { tree_id: TreeId, leaf_index: TreeLeafIndex },
    /// A batch to sign, sent to both replicas of `shortcut`. Its follower answers as for `Submit`.
    SubmitByShortcut { sequence: u64, timeout_ms: u32, submission: Submission, shortcut: Shortcut },
    /// Sent to a sealed replica of wire version 6; answered with [`ReplicaMessage::PublicKey`].
    FetchPublicKey { sequence: u64, token_hash: TokenHash, key_name: String },
}

/// How a signer without a nearby replica saves up to half a round trip between regions: it forwards
/// its submission to the leader itself, and a follower answers as soon as it has applied the entry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shortcut {
    pub leader: Slot,
    pub follower: Slot,
    /// Random. It names the follower's proposal in the log.
    pub nonce: u64,
}

/// Release 0.2.0 reports no role, and knows no [`Shortcut`].
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub enum ShortcutRole {
    #[default]
    Unsupported,
    Leader,
    Follower,
}

/// An HMAC of a committed mark, under a key that only the replicas have.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct MarkTag(pub [u8; 16]);

/// A mark that a replica has given a signer, which no signer can invent.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct TaggedMark {
    pub mark: Mark,
    pub tag: MarkTag,
}

/// What a signer knows about the ledger's history.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct SignerEvidence {
    pub name: CompactString,
    pub session_id: SessionId,
    pub wall_time_ms: u64,
    /// The highest committed mark that this signer has seen, also in earlier processes.
    pub mark: Option<Mark>,
    /// The latest restore that this signer has heard of, also in earlier processes.
    pub last_restore: Option<Epoch>,
    /// The latest wall time at which it raised its mark, also in earlier processes.
    pub mark_time_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignerHeartbeat {
    pub counter: u64,
    pub evidence: SignerEvidence,
    /// The jobs that the signer holds, until [`HeartbeatReply::unneeded_jobs`] ends them. Wire version 6
    /// leaves out those whose result it has sent.
    pub jobs: Vec<TreeJobId>,
    /// Further leaves that it would queue now; the last job that it gets may exceed this.
    pub job_capacity: u32,
    /// The operation IDs of the key creations whose callers still wait.
    pub key_creations: Vec<u128>,
    /// The signer's [`RELEASE`](crate::RELEASE).
    pub release: CompactString,
    /// Whether the ledger has opened a session for it since its start and its last clock gap (S7).
    pub has_continuous_uptime: Appended<bool>,
    /// `None` from wire version 5.
    pub details: Appended<Option<Box<HeartbeatDetails>>>,
    /// Whether clients refuse its TLS certificate. False from wire version 6.
    pub is_certificate_expired: Appended<bool>,
    /// The share of its cores that it has lately used for everything but tree jobs. 0 from wire version 6.
    pub utilization_percent: Appended<u8>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HeartbeatDetails {
    /// The highest mark that came with a tag. It is below the evidence's if that one came without.
    pub tagged_mark: Option<TaggedMark>,
    /// Of the signer's HTTPS API. It tells apart the processes that share a certificate.
    pub address: Option<SocketAddr>,
    /// The receiver's latest [`ReplyDetails::challenge`].
    pub echoed_challenge: Option<u64>,
    /// Whether it signs so little that it may build trees which no request needs yet.
    pub is_idle: bool,
}

/// A command for the log, with the sender's mark. A history that lacks the mark drops the command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    pub mark: Option<Mark>,
    pub command: SignerCommand,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SignerCommand {
    /// Idempotent while the session is open.
    OpenSession {
        session_id: SessionId,
        name: CompactString,
        /// Lower bound for the size of this session's leases; 0 lets demand decide.
        min_lease_len: u64,
    },
    /// Sent after the process has returned its last signature.
    CloseSession {
        session_id: SessionId,
    },
    Sign {
        session_id: SessionId,
        fencing_token: FencingToken,
        requests: PackedList<SignRequest>,
    },
    /// Copies with the same [`operation_id`](crate::operation) get the outcome of the first.
    Admin {
        operation_id: u128,
        token_hash: TokenHash,
        request: AdminRequest,
    },
}

/// A request for a leaf. A log entry of disk version 1 holds only the first four fields.
#[derive(Clone, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct SignRequest {
    pub token_hash: TokenHash,
    pub key_name: CompactString,
    pub request_id: crate::RequestId,
    pub message_digest: MessageDigest,
    /// If `key_name` denotes another key, the request is refused with
    /// [`Refusal::PublicKeyMismatch`], even as a retry.
    pub expected_key: ExpectedKey,
    /// Whether the caller sent `request_id` in double quotes, which the signer has removed.
    pub is_id_quoted: bool,
    /// For the audit record of a new binding. They are no part of the request's identity.
    pub annotations: Attributes,
}

/// Why a signer may have a tree's seed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TreeAccess {
    Lease(SessionId),
    /// The binding is stored under `request_id`, or under its quoted form.
    Binding {
        team_id: TeamId,
        request_id: crate::RequestId,
    },
}

/// A frame from a replica to a signer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaFrame {
    /// The signer ignores the frame if this is behind its own clock by more than `max_clock_error`.
    pub wall_time_ms: u64,
    pub message: ReplicaMessage,
}

impl ReplicaFrame {
    /// Returns whether the encoded `frame` has an [`Outcome::Admin`], without decoding that.
    pub fn is_admin_reply(frame: &[u8]) -> bool {
        const APPLIED_VARIANT: u32 = 1;
        const ADMIN_VARIANT: u32 = 4;
        let head = crate::decode::<(u64, u32, u64, Mark, u32)>(frame);
        matches!(head, Ok((_, APPLIED_VARIANT, _, _, ADMIN_VARIANT)))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReplicaMessage {
    Heartbeat(HeartbeatReply),
    /// The submission is committed at `mark`. The signer raises its own mark before it uses `outcome`.
    Applied {
        sequence: u64,
        mark: Mark,
        outcome: Outcome,
        /// `None` from wire version 5.
        mark_tag: Appended<Option<MarkTag>>,
    },
    /// This copy of the submission had no effect, or an unknown one. Submit it again.
    Declined {
        sequence: u64,
        /// Only the queue for this kind of call is full, so the replica still serves other calls.
        is_queue_full: Appended<bool>,
    },
    Tree(TreeMaterial),
    /// The concatenated leaf hashes of whole subtrees. The signer checks them against the summary.
    /// From wire version 6 they can be empty: the signer then computes all the subtrees that it asked for.
    Leaves {
        tree_id: TreeId,
        first_subtree: u32,
        leaf_hashes: Bytes,
    },
    /// If the ledger's nodes are correct, the signer leaves service. Otherwise the leaves that cannot
    /// sign are being skipped, and their requests get new ones when they are submitted again.
    SubtreeVerdict {
        tree_id: TreeId,
        subtree_index: u32,
        is_ledger_correct: bool,
    },
    /// `None` unless the replica can vouch for the key. No commit confirms a refusal, so it has no cause.
    PublicKey {
        sequence: u64,
        key: Option<crate::admin::PublicKeyInfo>,
    },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HeartbeatReply {
    /// The heartbeat's `counter`.
    pub counter: u64,
    pub readiness: Readiness,
    /// Whether other replicas apply entries sooner. It still answers, but late.
    pub is_lagging: bool,
    /// The replica's committed mark, only if its history contains or supersedes the heartbeat's mark.
    pub mark: Option<Mark>,
    pub last_restore: Option<Epoch>,
    /// A hint, since the replica may lag: whether the heartbeat's session is open.
    pub is_session_open: bool,
    /// From the leader only.
    pub new_jobs: Vec<TreeJob>,
    pub role: Appended<ShortcutRole>,
    /// How long a submission to this replica waits behind others, on links and for threads.
    pub backlog_ms: Appended<u32>,
    /// Whether the cluster version is 4 or later, so that every replica decodes wire version 5.
    pub has_version_4: Appended<bool>,
    /// The start time for a new call: that of the latest applied entry, or later just after a restore.
    pub ledger_time_ms: Appended<Option<u64>>,
    /// Those of the log, one element per authority. Empty if this connection has had them.
    pub revocations: Appended<Vec<RevokedCertificates>>,
    /// `None` from wire version 5.
    pub details: Appended<Option<ReplyDetails>>,
    /// `None` from wire version 5, and while only the replica's configuration names any.
    pub replicas: Appended<Option<std::sync::Arc<crate::ReplicaSet>>>,
    /// The voters of its log's latest membership, if `replicas` has one more. `None` from wire version 6.
    pub voter_slots: Appended<Option<crate::SlotSet>>,
    /// No copy whose mark has at least this index is deferred for that mark (I11). `None` from wire
    /// version 6.
    pub last_refusal_index: Appended<Option<u64>>,
    /// Those of the heartbeat's jobs whose result this replica has received, or does not expect from
    /// this signer. They end before `new_jobs` start. `None` from wire version 6.
    pub unneeded_jobs: Appended<Option<Vec<TreeJobId>>>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ReplyDetails {
    /// Of the replica's applied state.
    pub cluster_version: u32,
    /// Of the reply's `mark`.
    pub mark_tag: Option<MarkTag>,
    /// A heartbeat echoes it, to show that it is newer than the replica's last clock gap (S7).
    pub challenge: u64,
}

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub enum Readiness {
    /// The replica votes, and has applied an entry recently.
    Ready,
    /// The replica is joining, catching up, shutting down or out of contact with a majority.
    #[default]
    NotReady,
    /// The ledger is sealed; the text gives the cause, the missing nodes and the next command.
    Sealed(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    SessionOpen {
        session_id: SessionId,
        fencing_token: FencingToken,
    },
    SessionClosed,
    /// The session is closed or has another token; nothing was bound. Open it again.
    StaleFencingToken,
    /// A request without a result has an unknown outcome; submit it again.
    Signed {
        /// Packed if the requests were.
        results: PackedList<SignResult>,
        leases: Vec<LeaseHint>,
        /// The replica forwarded the submission more than once, so a refusal is not final.
        has_other_copies: bool,
    },
    Admin {
        operation_id: u128,
        result: Result<AdminReply, Refusal>,
        /// Of the call's token, or of the token that a login has created. A refused change has none.
        token_owner: Appended<Option<TokenOwner>>,
    },
    Sealed(String),
}

/// What a signer needs to charge a token's requests to its team. It authorizes nothing.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct TokenOwner {
    pub team_id: TeamId,
    pub role: TokenRole,
}

/// The ledger's answer to one request. Match it by `request`, never by position or sequence alone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignResult {
    pub request: SignRequest,
    pub result: Result<BoundLeaf, Refusal>,
}

/// A committed binding of the accompanying request's message to a leaf.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct BoundLeaf {
    pub team_id: TeamId,
    pub tree_id: TreeId,
    /// Index of the leaf within the tree (`q` in RFC 8554).
    pub leaf_index: TreeLeafIndex,
    pub is_replayed: bool,
}

/// Leaves that this session's next requests for a key will get, in order. It authorizes nothing:
/// it lets the signer fetch trees and compute subtrees ahead of demand.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct LeaseHint {
    pub tree_id: TreeId,
    pub leaves: Range<u32>,
}

/// The secret of one tree in transit.
#[derive(Clone, Serialize, Deserialize)]
pub struct TreeSeed {
    params: TreeParams,
    identifier: [u8; 16],
    seed: Zeroizing<[u8; 32]>,
}

/// One slice of a lower tree.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct TreeJobId {
    pub tree_id: TreeId,
    pub first_subtree: u32,
}

/// Subtrees that a signer computes. Many signers share one tree, so it is built quickly.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TreeJob {
    pub job_id: TreeJobId,
    pub subtree_count: u32,
    pub seed: TreeSeed,
    /// Whether requests would wait for this tree if a backlog deferred the job.
    pub is_urgent: bool,
}

/// All that is needed to sign with a certified tree.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TreeMaterial {
    pub tree_id: TreeId,
    pub key_params: KeyParams,
    /// The key's HSS public key.
    pub public_key: Bytes,
    pub seed: TreeSeed,
    pub summary_nodes: Bytes,
    /// The top tree's LMS signature of this tree's public key; `None` for a one-level key.
    pub certificate: Option<Bytes>,
}

impl SignerMessage {
    /// A heartbeat passes every backlog, since a late reply makes the signer suspect the replica.
    pub fn get_priority(&self) -> Priority {
        match self {
            Self::Heartbeat(_) => Priority::Control,
            Self::SubmitJob { .. } => Priority::Bulk,
            _ => Priority::Log,
        }
    }
}

impl From<&TreeSecret> for TreeSeed {
    fn from(secret: &TreeSecret) -> Self {
        Self {
            params: secret.params(),
            identifier: secret.identifier().to_owned(),
            seed: Zeroizing::new(*secret.seed()),
        }
    }
}

impl From<&TreeSeed> for TreeSecret {
    fn from(seed: &TreeSeed) -> Self {
        Self::new(seed.params, seed.identifier, &seed.seed)
    }
}

impl fmt::Debug for TreeSeed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("TreeSeed").field("params", &self.params).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod frame_tests {
    use super::*;

    #[test]
    fn recognizes_an_admin_reply_by_its_head() {
        let is_admin_reply = |outcome| {
            let mark = Mark { position: Default::default(), hash: [4; 16] };
            let message =
                ReplicaMessage::Applied { sequence: 4, mark, outcome, mark_tag: Appended(None) };
            ReplicaFrame::is_admin_reply(&crate::encode(&ReplicaFrame { wall_time_ms: 1, message }))
        };
        assert!(is_admin_reply(Outcome::Admin {
            operation_id: 0,
            result: Err(Refusal::KeyFrozen),
            token_owner: Appended(None)
        }));
        assert!(!is_admin_reply(Outcome::Sealed(String::new())));
    }
}
