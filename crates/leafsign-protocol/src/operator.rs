//! Messages between an operator's command and a replica. They work while the ledger is sealed.

mod key_encryption;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::key_encryption::KeyEncryptionStatus;
use crate::admin::TokenRole;
use crate::audit::AuditHead;
pub use crate::certificates::{
    AUTHORITY_NAME, CertificateId, OPERATOR_NAME, OperatorId, RevokedCertificates, SERIES_SHIFT,
};
use crate::links::LinkStatus;
use crate::signer::Readiness;
use crate::{Appended, Epoch, LogPosition, Mark, ReplicaId, Slot, TokenHash};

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
    Bootstrap {
        admin_token_hash: TokenHash,
    },
    /// Answered with `RecoveryPlan` once the ledger serves. The fields matter only to the disks of
    /// an earlier release, and mean what they do in a [`RestoreRequest`].
    RecoverNothingLost {
        take_over: bool,
        accepted_key_losses: Appended<Vec<String>>,
        migration: Appended<MigrationOptions>,
    },
    /// A restore of release 0.4.0's command, like the next variant. It is refused, whatever follows.
    PlanRestoreWithReceipt,
    PrepareRestoreWithReceipt,
    /// Answered with `Done` once the new epoch is committed.
    CommitRestore {
        epoch: Epoch,
    },
    /// Only release 0.4.0's command sends it. It is refused.
    GetReceipt,
    /// Answered with `Checkpoint`, or with `PartialCheckpoint` if the state exceeds one chunk.
    /// `base` is the mark of the checkpoint that the caller holds.
    GetCheckpoint {
        base: Option<Mark>,
    },
    /// Answered with `Archive`: verified records from `offset`, at least one, none past `end`.
    /// Refused unless the replica's history contains `checkpoint`.
    /// A peer gets unverified records as a `Chunk` if the first may be misplaced.
    ReadArchive {
        checkpoint: Mark,
        offset: u64,
        end: u64,
    },
    /// Notes that a backup up to `checkpoint` is durable; answered with `Done`.
    RecordBackup {
        checkpoint: Mark,
        wall_time_ms: u64,
    },
    /// Answered with `Chunk`.
    ReadChunk(ChunkRequest),
    /// Writes the record to a minority of stores that have none; answered with `Done`. Only an earlier
    /// release's command sets `are_stores_lost`, which is refused.
    RefillStores {
        are_stores_lost: bool,
    },
    /// Answered with `Done` once the log holds the move, which the leaders then carry out.
    MoveStores {
        urls: Vec<String>,
        options: Appended<MoveOptions>,
    },
    /// Answered with `Done` once the stores have accepted the change. Copies with the same
    /// [`operation_id`](crate::operation) get the outcome of the first.
    ChangeAdminTokens {
        operation_id: u128,
        change: AdminTokenChange,
    },
    /// Answered with `Links` by the node itself, from wire version 4 on.
    GetLinks,
    /// Only release 0.4.0's command sends it. It is refused, whatever follows.
    RetireStore,
    /// Changes nothing; answered with `RecoveryPlan`. From wire version 6 on, like the variants below.
    PlanRestore(RestoreRequest),
    /// Claims the stores and fixes the skip; answered with `RecoveryPlan`. The operator checks that
    /// plan, and then sends `CommitRestore` to the same replica.
    PrepareRestore(RestoreRequest),
    /// Asserts that a former store is deleted or empty; answered with `Done` once the log has dropped it.
    DeclareStoreDestroyed {
        url: String,
    },
    /// Logs the best copy of an archive's prefix that has failed its verification; answered with `Done`.
    /// From wire version 6 on.
    AcceptArchive,
    /// Answered with `Done` once the log has the operator's acceptance of these ranges of the archive, which
    /// the leader's status lists as lost. From cluster version 5 on.
    AcceptLostRecords {
        ranges: Vec<std::ops::Range<u64>>,
    },
    /// Answered with `Done` once the log holds the change, which the leaders then carry out. From cluster
    /// version 5 on. The leader learns the target from cluster version 6 on.
    ChangeReplicas(crate::ReplicaChange, Appended<Option<crate::ChangeTarget>>),
    /// Makes the node read its key-encryption keys again; answered with `Done` by the node itself.
    ReloadKeyEncryptionKey,
    /// An encoded `leafsign_storage::HistoryRequest`; answered with `Chunk`. From cluster version 5 on.
    ReadHistory(Bytes),
    /// Makes the replica read these ranges of its archive; answered with `RangeState`. From wire version 7 on.
    CheckRanges(Vec<std::ops::Range<u64>>),
    /// An encoded `SliceId`; answered with `Chunk`, which is empty if the replica lacks its leaf hashes. From
    /// cluster version 6 on.
    ReadLeafHashes(Bytes),
}

/// The requests that a certificate may send.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum OperatorRights {
    #[default]
    All,
    Backup,
    Unseal,
}

impl OperatorRights {
    /// Returns why `request` is refused, if it is. `recover --nothing-lost` migrates data that
    /// `needs_migration`, which can give up keys and replicas.
    pub fn find_refusal(
        self,
        request: &OperatorRequest,
        needs_migration: bool,
    ) -> Option<&'static str> {
        use OperatorRequest::*;
        match (self, request) {
            (Self::All, _) | (_, GetStatus) => None,
            (
                Self::Backup,
                GetCheckpoint { .. }
                | ReadArchive { .. }
                | ReadChunk(_)
                | ReadHistory(_)
                | ReadLeafHashes(_)
                | RecordBackup { .. },
            ) => None,
            (Self::Unseal, RecoverNothingLost { .. }) if !needs_migration => None,
            (Self::Backup, _) => {
                Some("the certificate of backup-operator can only back up; use the operator's")
            }
            (Self::Unseal, _) => Some(
                "the certificate of unseal-operator can only unseal the ledger after a restart; use the operator's",
            ),
        }
    }
}

/// The certificate that TLS has verified for an operator's connection.
#[derive(Clone, Debug, Default)]
pub struct OperatorCertificate {
    pub id: CertificateId,
    pub issue_time_ms: u64,
    pub rights: OperatorRights,
    /// The wire version that the same handshake has negotiated, if it is known.
    pub wire_version: Option<u32>,
}

/// A change to the tokens of the team `admin`, which the operator's certificate authorizes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminTokenChange {
    Create {
        token_hash: TokenHash,
        role: TokenRole,
        expires_in_seconds: Option<u64>,
    },
    Revoke {
        id: String,
    },
    RevokeAll,
    /// `Create` with a label or an owner.
    CreateProfiled {
        token_hash: TokenHash,
        role: TokenRole,
        expires_in_seconds: Option<u64>,
        label: Option<String>,
        owner: Option<String>,
    },
}

impl AdminTokenChange {
    pub fn needs_version_5(&self) -> bool {
        match self {
            Self::Create { role, .. } => role.needs_version_5(),
            change => matches!(change, Self::CreateProfiled { .. }),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OperatorReply {
    Done,
    Status(Box<ReplicaStatus>),
    RecoveryPlan(Box<RecoveryPlan>),
    /// Keeps the indexes of the later variants.
    Reserved3,
    Checkpoint(Checkpoint),
    Archive(Bytes),
    PartialCheckpoint(PartialCheckpoint),
    Chunk(Bytes),
    Links(Vec<LinkStatus>),
    /// The highest state of any of the ranges.
    RangeState(RangeState),
    /// Like `Chunk`, but a peer's next entries wait for it. From wire version 7 on.
    UrgentChunk(Bytes),
}

/// Whether a replica has records in a range of the archive.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum RangeState {
    /// It has only placeholders, damaged bytes or none.
    Missing,
    /// It has not read the range, a read has failed, or a renamed segment has records there.
    Unknown,
    Present,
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

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RestoreRequest {
    pub stores: StoresAssertion,
    /// Goes ahead although the heads still change.
    pub take_over: bool,
    /// With [`StoresAssertion::Lost`], the generation to start. The operator asserts that it is new.
    /// With [`StoresAssertion::Intact`] and `take_over`, a later generation to abandon, or 0.
    pub generation: Appended<u8>,
    /// Replaces all admin tokens.
    pub new_admin_token_hash: Option<TokenHash>,
    /// Must have every name of [`RecoveryPlan::list_key_losses`].
    pub accepted_key_losses: Appended<Vec<String>>,
    /// Must name every replica that takes no part. The entries that only those hold are lost.
    pub abandoned_replicas: Appended<Vec<String>>,
    pub former_stores: Appended<FormerStoreUrls>,
    /// The restore records those that its data and its stores lack as lost keys.
    pub receipt_keys: Appended<Vec<ReceiptKey>>,
}

/// A key that the receipt of an earlier restore lists, with its IDs in the store records.
#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct ReceiptKey {
    /// In a request, it is empty if the data has a key with that name.
    pub name: String,
    pub ceiling_id: [u8; 7],
    pub seed_id: [u8; 8],
}

/// The options of `recover --nothing-lost` that release 0.4.0 lacks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MigrationOptions {
    pub abandoned_replicas: Vec<String>,
    pub former_stores: FormerStoreUrls,
}

/// What the operator knows about the stores of data below cluster version 4.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FormerStoreUrls {
    /// Stores to fence, besides those that the data names. A URL can also give one of those new credentials.
    pub former_urls: Vec<String>,
    /// Stores that are deleted or empty permanently, and so need no fence.
    pub destroyed_urls: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MoveOptions {
    /// By slot, the index of the store for its head. If it is empty, the slots take turns.
    pub head_stores: Vec<usize>,
    /// Only an earlier release's command sets it. It is refused.
    pub are_stores_lost: bool,
    /// The replicas that `head_stores` is for. By default those that the receiver knows.
    pub slots: Appended<Option<crate::SlotSet>>,
}

/// What the operator says of the reservation stores.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub enum StoresAssertion {
    #[default]
    Unstated,
    Intact,
    /// They were emptied, replaced or restored too, so the restore starts a generation.
    Lost,
}

/// What a cold start does.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecoveryPlan {
    /// It carries the generation.
    pub epoch: Epoch,
    /// The replica whose log is chosen.
    pub chosen_slot: Slot,
    /// Wall time of the chosen log's last entry.
    pub last_entry_time_ms: u64,
    /// Wall time of the ledger's last write to the stores.
    pub record_time_ms: Option<u64>,
    /// Whether the log's last bindings become void, which only data from before heads needs.
    pub voids_bindings: bool,
    pub losses: Vec<KeyLoss>,
    /// Always `None`, like `reserved_time_ms`. Both keep the encoding of release 0.4.0.
    pub reserved_receipt: Option<()>,
    /// The keys that the stores know and the log lacks.
    pub missing_keys: Appended<Vec<String>>,
    pub reserved_time_ms: Appended<Option<u64>>,
    /// The keys that a restore freezes, because they may share their seed with another key.
    pub frozen_keys: Appended<Vec<String>>,
    /// The keys that a restore marks as suspect, because two histories may have used one of their leaves.
    pub suspect_keys: Appended<Vec<String>>,
    /// The keys that have no leaf after generation 0, because the data is from before their sectors.
    pub keys_without_sectors: Appended<Vec<String>>,
    /// Whether entries can be lost.
    pub is_restore: Appended<bool>,
    /// The keys whose remaining leaves are all held, so that they sign only after `key release`.
    pub held_keys: Appended<Vec<String>>,
    /// The epoch of the bootstrap, which identifies the cluster. Only a restore has it.
    pub origin: Appended<Option<Epoch>>,
    pub dropped: Appended<DroppedEntries>,
    /// Identify the stores that a restore claims.
    pub store_ids: Appended<std::collections::BTreeSet<u64>>,
    /// The kept and the lost keys, unless they would not fit into one frame.
    pub receipt_keys: Appended<Vec<ReceiptKey>>,
}

/// The last entries of a log, which a restore drops because nothing shows their commit.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct DroppedEntries {
    pub entry_count: u64,
    pub binding_count: u64,
    /// The keys that they create or import, except those that the stores know.
    pub key_names: Vec<String>,
    /// Their changes and commands, except logins.
    pub changes: Vec<String>,
    /// The restore's own changes, which take away the rights that `changes` remove.
    pub restrictions: Vec<String>,
}

impl RecoveryPlan {
    /// Returns the keys that can never sign again afterwards: missing, dropped and exhausted ones.
    pub fn list_key_losses(&self) -> impl Iterator<Item = &String> {
        let exhausted =
            self.losses.iter().filter(|loss| loss.skipped > 0 && loss.remaining_after == 0);
        self.missing_keys
            .0
            .iter()
            .chain(&self.dropped.0.key_names)
            .chain(exhausted.map(|loss| &loss.name))
    }
}

/// What a cold start costs one key.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct KeyLoss {
    pub name: String,
    pub capacity: u64,
    pub skipped: u64,
    /// In the generation of the new epoch.
    pub remaining_after: u64,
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
    /// The hashes of the unanchored prefix's blocks, which the checkpoint's anchor verifies. From
    /// cluster version 5 on.
    BlockHashes,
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
    /// Whether its head's promotion is committed and its group commits.
    pub is_voter: bool,
    pub wall_time_ms: u64,
    pub leader: Option<Slot>,
    pub last_log: Option<LogPosition>,
    pub applied: Option<Mark>,
    /// The last entry whose bindings a restore from this state keeps.
    pub accepted: LogPosition,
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
    /// A damaged record that no peer has supplied yet, and whose loss is not accepted.
    pub damaged_archive_offset: Option<u64>,
    /// `None` until it is first measured.
    pub disk_space: Option<DiskSpace>,
    pub key_builds: Vec<KeyBuildStatus>,
    pub version: NodeVersion,
    /// The version that gates the log's format and checks; 0 before the bootstrap.
    pub cluster_version: u32,
    /// Replicas that this one ignores, with how far their clocks are ahead of its own.
    pub clock_offsets_ms: Vec<(Slot, i64)>,
    pub stores: Vec<StoreStatus>,
    /// Whether its state's digest differs from a peer's, with no majority on its side.
    pub is_diverged: bool,
    /// The latest entry with a decision that this replica refused.
    pub last_refused_index: Option<u64>,
    /// Keys of which two histories may have used a leaf.
    pub suspect_keys: Vec<String>,
    /// `None` from release 0.2.0.
    pub head: Appended<Option<HeadStatus>>,
    /// While its log or its applier is stalled, `suspect_keys` is empty.
    pub stall: Appended<Option<StalledStage>>,
    /// The mark in its head, or the default until its incarnation is confirmed. `None` from release 0.3.0.
    pub acknowledged: Appended<Option<LogPosition>>,
    /// The start time for a new call. `None` from release 0.3.0.
    pub ledger_time_ms: Appended<Option<u64>>,
    /// A damaged record that no peer has supplied, and whose index is lost too, at cluster version 4.
    pub unindexed_archive_offset: Appended<Option<u64>>,
    #[serde(default)]
    pub unretired_stores: Appended<Vec<UnretiredStore>>,
    /// `None` if the archive needs no verification, or has finished it.
    #[serde(default)]
    pub archive_verification: Appended<Option<ArchiveVerification>>,
    /// One for each of `signers`, in that order. Empty from wire version 5.
    #[serde(default)]
    pub signer_instances: Appended<Vec<SignerInstance>>,
    /// The first ranges of the archive that are lost with their index, and that no operator has accepted.
    #[serde(default)]
    pub lost_ranges: Appended<Vec<std::ops::Range<u64>>>,
    /// `None` from wire version 5, and from a replica without data.
    #[serde(default)]
    pub generation: Appended<Option<GenerationStatus>>,
    /// The first ranges of the archive that no peer has supplied, and that no operator has accepted,
    /// whether or not their requests are known.
    #[serde(default)]
    pub placeholder_ranges: Appended<Vec<std::ops::Range<u64>>>,
    /// The bytes of records whose loss an operator has accepted.
    #[serde(default)]
    pub accepted_loss_len: Appended<u64>,
    /// `None` from wire version 5.
    #[serde(default)]
    pub membership: Appended<Option<crate::MembershipStatus>>,
    #[serde(default)]
    pub catch_up: Appended<Option<CatchUpStatus>>,
    /// The replicas that this one hears, itself included, and that hold the whole history. `None` from
    /// wire version 5.
    #[serde(default)]
    pub full_copies: Appended<Option<Vec<Slot>>>,
    /// By slot. The name is empty if this replica does not know the slot's region.
    #[serde(default)]
    pub regions: Appended<Vec<String>>,
    /// One for each of `stores`: its fastest read of the record, once it has made several.
    #[serde(default)]
    pub store_min_latencies_us: Appended<Vec<Option<u64>>>,
    /// `None` from wire version 5.
    #[serde(default)]
    pub key_encryption: Appended<Option<KeyEncryptionStatus>>,
    /// `None` from wire version 6.
    #[serde(default)]
    pub pending_move: Appended<Option<crate::MoveStatus>>,
    /// The names of the connected signers whose TLS certificates have expired.
    #[serde(default)]
    pub expired_signers: Appended<std::collections::BTreeSet<String>>,
    /// The keys whose request filters it is still building after its start. Their requests read the disk.
    #[serde(default)]
    pub unfiltered_key_count: Appended<u64>,
    /// `None` from wire version 6, and before cluster version 5.
    #[serde(default)]
    pub leaf_hashes: Appended<Option<LeafHashStatus>>,
    /// The reads so far for the filters of `unfiltered_key_count`, which show that their build advances.
    #[serde(default)]
    pub filter_read_count: Appended<u64>,
}

/// What a replica lacks of the leaf hashes of the trees that are built and not spent.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LeafHashStatus {
    Unreviewed,
    Reviewed {
        /// The trees without a file.
        missing_tree_count: u64,
        /// The missing slices for which it has not asked every peer yet.
        pending_slice_count: u64,
    },
}

/// A replica's copy of a peer's archive.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct CatchUpStatus {
    pub source: Slot,
    /// The verified bytes on its disk, with those that it had before.
    pub copied_len: u64,
    /// Equals `copied_len` until a source has answered.
    pub total_len: u64,
}

/// A replica's verification of the archive's records from before cluster version 4.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct ArchiveVerification {
    /// The end of those records.
    pub prefix_len: u64,
    /// Until then, the replica defers the requests of the keys that have such records.
    pub is_copy_verified: bool,
    /// Why its own copy has failed, until the replicas have agreed on another one.
    pub copy_failure: Option<String>,
    /// Why the verification cannot finish without [`OperatorRequest::AcceptArchive`].
    pub acceptable_failure: Option<String>,
}

/// What a replica knows of the generations, each of which has its own leaves.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct GenerationStatus {
    /// The epoch of the bootstrap, which identifies the cluster.
    pub origin: Epoch,
    /// That of its data.
    pub current: u8,
    /// The highest that its data, a connected node or a store's record shows.
    pub highest: u8,
    /// Whether a key of the latest backup would have no leaf in a later generation, for lack of sectors.
    pub lacks_sectors_backup: bool,
}

impl ReplicaStatus {
    /// Lists the `unretired_stores` that are not in use. The others only await the claim of their old heads.
    pub fn list_old_stores(&self) -> impl Iterator<Item = &UnretiredStore> {
        let is_in_use = |url: &str| self.stores.iter().any(|store| store.url == url);
        self.unretired_stores.0.iter().filter(move |store| !is_in_use(&store.url))
    }
}

/// A store that an earlier release has left, and whose record may still allow a restore.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnretiredStore {
    pub url: String,
    /// Of the latest request, which only a leader sends.
    pub error: Option<String>,
    /// Whether `error` is a denial, so that the retirement needs another URL.
    pub is_denied: bool,
    /// Whether the latest request found no record.
    pub is_empty: bool,
}

/// A stage in which work has waited too long, without any of it finishing.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StalledStage {
    /// The write and the fsync of entries.
    Log,
    /// The application of entries, and a leader's lookups.
    Applier,
    /// The commit of a leader's entries.
    Commit,
}

/// A replica's head, and the stores that its log names.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HeadStatus {
    pub url: String,
    /// Why the replica cannot vote with it.
    pub error: Option<String>,
    /// Smoothed time of a write.
    pub latency_us: Option<u64>,
    /// The destination of an unfinished move.
    pub destination_urls: Option<Vec<String>>,
    /// Whether its configuration names other stores, or other stores for the heads.
    pub has_other_configuration: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DiskSpace {
    pub free_bytes: u64,
    /// The disk counts as full below this.
    pub min_free_bytes: u64,
    /// Bytes per second by which the archive grew in the last minute.
    pub growth_rate: u64,
}

/// A key whose first trees a replica is building.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyBuildStatus {
    pub name: String,
    pub percent_built: u8,
}

/// What a node's build supports.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct NodeVersion {
    pub release: String,
    pub max_cluster_version: u32,
}

/// A replica's view of one reservation store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreStatus {
    pub url: String,
    pub state: StoreState,
    /// The cause of an `Unavailable` state.
    pub error: Option<String>,
    /// Wall time of the mark in this replica's head, if the store holds that, or else in its record.
    pub written_at_ms: Option<u64>,
    /// Smoothed time of a read.
    pub latency_us: Option<u64>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StoreState {
    /// It holds this cluster's record.
    Current,
    /// Its record has no recent mark, which matters only until the switch to heads.
    Stale,
    /// Its record shows a history that this replica does not have.
    Ahead,
    /// It has no record, or only the copy of another store's.
    Empty,
    /// A move has retired its record.
    Moved,
    /// It does not answer, ignores conditional writes, or holds another cluster's record.
    Unavailable,
}

impl StoreState {
    pub const ALL: [Self; 6] =
        [Self::Current, Self::Stale, Self::Ahead, Self::Empty, Self::Moved, Self::Unavailable];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Current => "current",
            Self::Stale => "stale",
            Self::Ahead => "ahead",
            Self::Empty => "empty",
            Self::Moved => "moved",
            Self::Unavailable => "unavailable",
        }
    }
}

/// The process of one [`SignerStatus`]. Several can share a name and a certificate.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SignerInstance {
    pub session_id: crate::SessionId,
    /// Of its HTTPS API. `None` if it is not connected, or runs release 0.4.0.
    pub address: Option<std::net::SocketAddr>,
    /// Whether the replica's history lacks its unauthenticated mark, perhaps only because it lags.
    pub has_missing_mark: bool,
}

/// A signer that a replica hears, or that has an open session.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SignerStatus {
    pub name: String,
    pub is_connected: bool,
    pub has_session: bool,
    pub leased: u64,
    pub tree_job_count: u32,
    /// The signer's release, if it is connected.
    pub release: Option<String>,
    /// How far its clock is ahead of the replica's, if that exceeds the tolerance.
    pub clock_offset_ms: Option<i64>,
}
