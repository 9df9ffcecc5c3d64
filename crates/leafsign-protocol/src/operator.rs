//! Messages between an operator's command and a replica. They work while the ledger is sealed.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::audit::AuditHead;
use crate::signer::Readiness;
use crate::{Epoch, LogPosition, Mark, ReplicaId, Slot, TokenHash};

/// Version of the [`Receipt`] format.
pub const RECEIPT_VERSION: u32 = 1;
/// Most bytes in the reply to a [`ChunkRequest`]: 13 ms of a link of 5 MB/s.
pub const MAX_CHUNK_LEN: usize = 64 << 10;

/// A frame from an operator; the reply repeats `sequence`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OperatorFrame {
    pub sequence: u64,
    pub request: OperatorRequest,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OperatorReplyFrame {
    pub sequence: u64,
    pub result: Result<OperatorReply, OperatorError>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OperatorRequest {
    /// Answered with `Status`.
    GetStatus,
    /// Starts the first epoch if every replica answers and is empty; answered with `Done`.
    Bootstrap { admin_token_hash: TokenHash },
    /// Answered with `Done` once the new epoch is committed.
    RecoverNothingLost,
    /// Changes nothing; answered with `RestorePlan`.
    PlanRestore(RestoreRequest),
    /// Collects promises and fixes the skip; answered with `RestorePlan`. The operator saves the
    /// receipt durably, and only then sends `CommitRestore` to the same replica.
    PrepareRestore(RestoreRequest),
    /// Answered with `Done` once the new epoch is committed.
    CommitRestore { epoch: Epoch },
    /// Answered with `Receipt`: the latest restore in this replica's committed history.
    GetReceipt,
    /// Answered with `Checkpoint`, or with `PartialCheckpoint` if the state exceeds one chunk.
    /// `base` is the mark of the checkpoint that the caller holds.
    GetCheckpoint { base: Option<Mark> },
    /// Answered with `Archive`: verified records from `offset`, at least one, none past `end`.
    /// Refused unless the replica's history contains `checkpoint`.
    ReadArchive { checkpoint: Mark, offset: u64, end: u64 },
    /// Notes that a backup up to `checkpoint` is durable; answered with `Done`.
    RecordBackup { checkpoint: Mark, wall_time_ms: u64 },
    /// Answered with `Chunk`.
    ReadChunk(ChunkRequest),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OperatorReply {
    Done,
    Status(Box<ReplicaStatus>),
    RestorePlan(RestorePlan),
    Receipt(Option<Receipt>),
    Checkpoint(Checkpoint),
    Archive(Bytes),
    PartialCheckpoint(PartialCheckpoint),
    Chunk(Bytes),
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum OperatorError {
    /// Send the request to this replica instead.
    #[error("{0} has the most complete log and must handle this request")]
    Redirect(Slot),
    /// The same request can succeed once nodes have started or exchanged heartbeats.
    #[error("{0}")]
    Unavailable(String),
    #[error("{0}")]
    Refused(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreRequest {
    /// The receipt of the latest restore; `None` asserts that there never was one.
    pub earlier_receipt: Option<Receipt>,
    /// Asserts that no lost history ran after this Unix time in milliseconds.
    pub stopped_at_ms: Option<u64>,
    pub operator_wall_time_ms: u64,
    /// Replaces all admin tokens.
    pub new_admin_token_hash: Option<TokenHash>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestorePlan {
    /// The replica whose log is chosen.
    pub chosen_slot: Slot,
    /// Wall time of the chosen log's last entry.
    pub last_entry_time_ms: u64,
    pub losses: Vec<KeyLoss>,
    pub receipt: Receipt,
}

/// What a restore costs one key.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct KeyLoss {
    pub name: String,
    pub capacity: u64,
    pub skipped: u64,
    pub remaining_after: u64,
}

/// Bounds the leaves that any history can have used since a restore.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    pub version: u32,
    /// The epoch of the cluster's bootstrap.
    pub origin: Epoch,
    /// The epoch that the restore started.
    pub epoch: Epoch,
    pub keys: Vec<ReceiptLine>,
    /// SHA-256 of the other fields in hexadecimal, which detects an edit or a truncation.
    pub checksum: String,
}

/// At time `t`, no leaf at or above `ceiling + max_rate * (t - wall_time_ms) / 1000` is used.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReceiptLine {
    /// The HSS public key in hexadecimal.
    pub public_key: String,
    pub ceiling: u64,
    pub max_rate: u64,
    pub wall_time_ms: u64,
}

/// The replicated state at `mark`. With the archive's first `archive_len` bytes it is a whole ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    pub mark: Mark,
    /// Wall time of the entry at `mark`.
    pub wall_time_ms: u64,
    pub archive_len: u64,
    /// Whether this history contains the request's `base`, so that the caller's archive is a prefix.
    pub contains_base: bool,
    pub state: Bytes,
}

/// A checkpoint with only the first bytes of its state; [`ChunkRequest`]s read the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartialCheckpoint {
    pub checkpoint: Checkpoint,
    pub state_len: u64,
}

impl PartialCheckpoint {
    pub fn is_complete(&self) -> bool {
        self.checkpoint.state.len() as u64 == self.state_len
    }
}

/// Asks for exactly `len` bytes from any `offset`, of a checkpoint that the replica recently returned.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ChunkRequest {
    pub checkpoint: Mark,
    pub part: Part,
    pub offset: u64,
    pub len: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Part {
    State,
    Archive,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Not in a Raft group.
    Detached,
    Learner,
    Follower,
    Leader,
}

/// One replica's view of itself and of the nodes that it hears.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub id: ReplicaId,
    pub role: Role,
    pub readiness: Readiness,
    pub wall_time_ms: u64,
    pub leader: Option<Slot>,
    pub last_log: Option<LogPosition>,
    pub applied: Option<Mark>,
    /// Replicas that this one does not hear, or ignores for their clock.
    pub missing_replicas: Vec<Slot>,
    /// Replicas that this one hears and that vote, itself included.
    pub voting_replicas: Vec<Slot>,
    pub signers: Vec<SignerStatus>,
    pub last_restore: Option<Epoch>,
    /// Wall time of the entry that the latest backup ends at.
    pub last_backup_time_ms: Option<u64>,
    /// `None` unless the replica is ready.
    pub audit_head: Option<AuditHead>,
    pub archive_len: u64,
}

/// A signer that a replica hears, or that has an open session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignerStatus {
    pub name: String,
    pub is_connected: bool,
    pub has_session: bool,
    pub leased: u64,
    pub tree_job_count: u32,
}
