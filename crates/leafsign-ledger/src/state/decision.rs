//! The content of log entries. These types are a disk format and a wire format: within a cluster
//! version, none may change, and [`Refusal`] may only gain variants.

pub mod access;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use compact_str::CompactString;
use leafsign_lms::KeyParams;
use leafsign_protocol::admin::TokenRole;
use leafsign_protocol::login::LoginRule;
use leafsign_protocol::operator::RevokedCertificates;
use leafsign_protocol::packing::{PackedFields, PackedList};
use leafsign_protocol::{
    Attributes, DeviceProfile, Epoch, FencingToken, KeyId, LogPosition, Mark, MessageDigest,
    Refusal, RequestId, SessionId, Slot, TeamId, TokenHash, decode, encode,
};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::sector_state::SectorState;
use super::slice::TreeSlice;
use super::version_4_recovery::{EpochRecord, Receipt};
use crate::ReplicaError;
pub use crate::reservations::Seal;
use crate::reservations::{RecordedControls, RecordedSectors, StorePlacement, Version4Placement};
use crate::reservations::{RecordedSeals, SeedId, SkippedRange};
use crate::storage::{CachedIdHash, TermHasher};

/// The payload of an entry: the leader's clocks, and what it decided since its previous entry.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    /// The cluster version whose format and checks apply.
    pub version: u32,
    /// Read before the monotonic clock.
    pub wall_time_ms: u64,
    /// Monotonic time since this leader's previous batch, or since the start of its term.
    pub elapsed_us: u64,
    pub decisions: Vec<Decision>,
}

/// Position of a key in the order of creation.
#[derive(
    Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize, Deserialize,
)]
pub struct KeyIndex(pub u32);

/// The proposal that a decision answers. Only the replica at `slot` builds the reply.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct Origin {
    pub slot: Slot,
    pub counter: u64,
}

/// A `session` is the counter of its fencing token. A `description` goes to the audit log as it
/// is, so builds may word it differently.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Decision {
    StartEpoch(Box<EpochStart>),
    /// Has no effect on a session that is open.
    OpenSession {
        origin: Origin,
        session_id: SessionId,
        name: CompactString,
        min_lease_len: u64,
    },
    CloseSession {
        session_id: SessionId,
    },
    /// Adds `leaves` to the end of a lease. They are returned ones, or start at the frontier.
    Lease {
        key_index: KeyIndex,
        session: u64,
        leaves: Range<u64>,
    },
    /// Returns all but the first `kept_count` leaves of a lease.
    ShrinkLease {
        key_index: KeyIndex,
        session: u64,
        kept_count: u64,
    },
    Sign(SignBatch),
    /// Changes nothing.
    Answer {
        origin: Origin,
        answer: Answer,
    },
    Change(Box<Change>),
    /// A fragment of an encoded [`TreeUpload`], so that no entry is long.
    Upload {
        is_first: bool,
        bytes: Bytes,
    },
    /// Takes the upload, which has one slice.
    StoreSlice {
        key_index: KeyIndex,
        tree_index: u32,
        slice_index: u32,
    },
    StoreCertificate {
        key_index: KeyIndex,
        tree_index: u32,
        certificate: Bytes,
    },
    /// A replica recomputed these leaves, and found that none of them can give a valid signature.
    SkipLeaves {
        key_index: KeyIndex,
        leaves: Range<u64>,
        description: String,
    },
    /// A majority of the stores holds at least these ceilings (S1), and before heads also `mark`.
    Accept {
        mark: AcceptedMark,
        ceilings: Vec<(KeyIndex, u64)>,
    },
    /// Only release 0.2.0 decides it.
    SetDestinationStores {
        store_ids: BTreeSet<u64>,
    },
    RecordBackup {
        index: u64,
        wall_time_ms: u64,
    },
    RemoveTokens {
        token_hashes: Vec<TokenHash>,
    },
    /// Also freezes `suspect_keys`, of which two histories may have used a leaf.
    Seal {
        seal: Seal,
        suspect_keys: Vec<KeyIndex>,
        description: String,
    },
    RaiseVersion {
        cluster_version: u32,
    },
    /// Every replica saves the state after this entry, and computes its digest.
    Checkpoint,
    /// The leader's digest of an earlier checkpoint (D4).
    CheckDigest(StateDigest),
    /// Since cluster version 3, like the decisions below.
    PlaceVersion4Stores(Box<Version4Placement>),
    /// Follows a restore's [`Self::StartEpoch`].
    SetCoveredPosition(Option<LogPosition>),
    /// Moves at most `tree_count` of the key's oldest finished trees to the archive.
    ArchiveTrees {
        key_index: KeyIndex,
        tree_count: u32,
    },
    /// Only release 0.4.0 decides it.
    RecordEpoch(Box<EpochRecord>),
    /// The first outcome of a change. Since cluster version 4.
    RecordOutcome {
        key: OperationKey,
        result: Result<(), Refusal>,
    },
    /// Since cluster version 4.
    SetStoreCommands(Box<crate::reservations::StoreCommandState>),
    /// The leader's [`super::LedgerState::compute_counter_checksum`], before the answers that may
    /// report counters. A replica with other counters drops those. Since cluster version 4.
    CheckCounters(u64),
    /// Skips the unspent leaves of a lower tree whose root no replica can read. Its bindings keep
    /// their leaves. Since cluster version 4.
    SkipTree {
        key_index: KeyIndex,
        tree_index: u32,
        description: String,
    },
    /// Only release 0.4.0 decides it, like `CoverSeals`.
    RecordSkippedRanges(Vec<SkippedRange>),
    CoverSeals(Box<RecordedSeals>),
    /// Gives a key of this entry its sectors, or places or accepts those of an older key.
    SetSectors(Vec<(KeyIndex, SectorState)>),
    /// Sets [`super::LedgerState::prefix_anchor`]. Since cluster version 5.
    AnchorPrefix(PrefixAnchoring),
    /// Starts or ends the period in which the leader refuses new bindings without an entry.
    SetLedgerFull(bool),
    /// Since cluster version 5.
    SupplyCertificateHashes(HashedTrees),
    /// Lets the keys that may have bindings in these ranges of the archive bind again. A retry of such a
    /// binding can then get a new leaf. Since cluster version 5.
    AcceptLostRecords {
        ranges: Vec<Range<u64>>,
        description: String,
    },
    /// `description` is for the audit log.
    SetReplicaChanges {
        state: Box<super::ReplicaChangeState>,
        description: String,
    },
    RewrapSeeds(Box<SeedRewrapping>),
    PlaceStores(Box<StorePlacement>),
    /// The seed gives these slices' leaf hashes, so the replicas delete them once their trees are spent.
    /// Since cluster version 5.
    ReleaseLeafHashes(Vec<SliceId>),
    /// Takes the upload, which has this wrongly built slice. Since cluster version 5.
    ArchiveLeafHashes(SliceId),
    /// Raises [`super::Header::abandoned_generation`]. Since cluster version 6.
    AbandonGeneration(u8),
    /// Sets [`super::RecoveryState::absent_seed_ids`]. Since cluster version 6.
    SetAbsentSeedIds(BTreeMap<super::CeilingId, SeedId>),
    /// Removes the next tokens that the deletion of a rule or of the team has ended. Since cluster version 6.
    SweepTokens(TeamId),
    /// Follows a restore's [`Self::StartEpoch`]. Since cluster version 6.
    SetCommitGaps(crate::reservations::CommitGaps),
    /// Since cluster version 6, like `SuspectKeys`.
    SetUnreadStores(Box<super::UnreadStores>),
    /// Freezes `suspect_keys` like a seal, for a `lost_mark` of an earlier generation. The ledger goes on.
    SuspectKeys {
        lost_mark: Mark,
        suspect_keys: Vec<KeyIndex>,
        description: String,
    },
    /// Only adds an operator's record to the audit log. Since cluster version 6.
    RecordUnseal {
        description: String,
    },
}

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct SliceId {
    pub key_index: KeyIndex,
    pub tree_index: u32,
    pub slice_index: u32,
}

/// What the copies of one change have in common.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct OperationKey {
    pub operation_id: u128,
    /// That of the new token for a login, and 0 for the operator.
    pub credential_id: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignBatch {
    pub origin: Origin,
    pub fencing_token: FencingToken,
    pub items: PackedList<SignItem>,
    /// Of the signer's requests, while the leader decides them.
    #[serde(skip)]
    pub packed_fields: Option<PackedFields>,
}

/// One request. One that is refused or deferred has no request ID, and only a binding has annotations.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignItem {
    pub team_id: TeamId,
    pub key_index: KeyIndex,
    #[serde(with = "postcard::fixint::le")]
    pub credential_id: u64,
    pub request_id: RequestId,
    pub is_id_quoted: bool,
    pub message_digest: MessageDigest,
    pub annotations: Attributes,
    pub verdict: Verdict,
    /// Only [`Batch::hash_request_ids`] and [`SignBatch::hash_request_ids`] set it.
    #[serde(skip)]
    pub id_hash: CachedIdHash,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Verdict {
    /// The request ID is unbound, and gets this leaf.
    Bind(u64),
    /// [`Self::Replace`] before cluster version 5. Its check needs the replaced binding's record.
    Rebind(u64),
    /// The request ID is bound; the archive has its leaf.
    Replay,
    /// The signer submits the request again.
    Defer {
        awaits_tree: bool,
    },
    Refuse(Box<Refusal>),
    /// The request ID is bound to `replaced_leaf`, which is void or faulty, and gets `leaf` instead.
    Replace {
        leaf: u64,
        replaced_leaf: u64,
    },
}

impl SignBatch {
    /// Saves the applier that work. No request ID may change afterwards.
    pub fn hash_request_ids(&mut self, hasher: &TermHasher) {
        self.items
            .iter_mut()
            .for_each(|item| item.id_hash = hasher.hash_request_id(&item.request_id));
    }
}

impl Verdict {
    /// Returns the leaf that this verdict spends.
    pub fn get_new_leaf(&self) -> Option<u64> {
        match *self {
            Self::Bind(leaf) | Self::Rebind(leaf) | Self::Replace { leaf, .. } => Some(leaf),
            Self::Replay | Self::Defer { .. } | Self::Refuse(_) => None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// The origin answers a read from its state at this entry.
    Barrier,
    SessionClosed,
    StaleFencingToken,
    /// A change is protective if it takes a right away. Before heads, its reply waits until the
    /// stores have accepted it.
    Admin {
        operation_id: u128,
        result: Result<(), Refusal>,
        is_protective: bool,
    },
    Operator(Result<(), String>),
}

impl Answer {
    /// Returns whether the origin builds the reply from its state.
    pub fn needs_state(&self) -> bool {
        matches!(self, Self::Barrier | Self::Admin { result: Ok(()), .. })
    }
}

/// An authorized change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub operation_id: u128,
    /// `None` for the operator.
    pub credential_id: Option<u64>,
    pub event: AdminEvent,
    pub description: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminEvent {
    /// Takes the upload, which has the top tree's summary and signing tree 0.
    CreateKey(NewKey),
    SetKeyFrozen {
        key_index: KeyIndex,
        is_frozen: bool,
    },
    CreateTeam {
        name: CompactString,
        change: TeamChange,
    },
    UpdateTeam {
        team_id: TeamId,
        change: TeamChange,
    },
    SetSuspension {
        team_ids: Vec<TeamId>,
        suspension: Option<Suspension>,
    },
    CreateToken {
        token_hash: TokenHash,
        team_id: TeamId,
        expires_at_ms: Option<u64>,
        role: TokenRole,
        login: Option<TokenLogin>,
    },
    RevokeTokens {
        token_hashes: Vec<TokenHash>,
    },
    SetKeyPolicy {
        key_index: KeyIndex,
        policy: KeyPolicy,
    },
    SetLoginRule(LoginRule),
    /// Also removes the tokens that the rule has issued.
    DeleteLoginRule {
        name: String,
    },
    /// Since cluster version 4.
    RevokeCertificates(RevokedCertificates),
    SetKeyRate {
        key_index: KeyIndex,
        max_rate: u64,
        burst: u64,
    },
    /// Takes the upload, which has the top tree. The key starts frozen at `first_leaf`.
    ImportKey {
        key: NewKey,
        first_leaf: u64,
    },
    /// `None` follows the key's busiest recent day.
    SetPrebuiltLeaves {
        key_index: KeyIndex,
        leaf_count: Option<u64>,
    },
    CreateProfiledToken(Box<access::TokenCreation>),
    Control(access::ControlEvent),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewKey {
    pub id: KeyId,
    pub name: CompactString,
    pub params: KeyParams,
    pub public_key: Bytes,
    pub wrapped_seed: Bytes,
    pub max_rate: u64,
    pub burst: u64,
    pub policy: KeyPolicy,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub enum Suspension {
    /// By a restore, or by `team suspend --all`; `team resume --all` ends it.
    AllTeams,
    /// Of this team by its name; only a request that names it ends it.
    Named,
    /// The team is deleted, which never ends. Since cluster version 5.
    Deleted,
}

/// The OIDC login that created a token.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct TokenLogin {
    pub rule_name: String,
    /// Copied to the audit record of each binding.
    pub claims: Attributes,
}

/// What an admin can change about a key, besides freezing it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct KeyPolicy {
    pub profile: Option<DeviceProfile>,
    /// The leader binds no leaf once only this many are unspent.
    pub held_leaves: u64,
}

/// Changed grants, and the limits from now on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TeamChange {
    pub granted_keys: Vec<KeyIndex>,
    pub revoked_keys: Vec<KeyIndex>,
    pub rate_limit: Option<u64>,
    pub leaf_quota: Option<u64>,
    /// `None` removes a quota, with its count.
    pub grant_quotas: Vec<(KeyIndex, Option<u64>)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TreeUpload {
    /// Empty unless it belongs to a new key with two levels.
    pub top_summary_nodes: Bytes,
    pub slices: Vec<TreeSlice>,
}

/// An entry that the stores have accepted, with the state's clock and archive after it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct AcceptedMark {
    pub position: LogPosition,
    pub wall_time_ms: u64,
    pub archive_len: u64,
}

/// SHA-256 of the encoded state after the entry at `mark`.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct StateDigest {
    pub mark: Mark,
    pub digest: [u8; 32],
}

/// The first decision of an epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EpochStart {
    pub epoch: Epoch,
    pub cause: EpochCause,
    /// Per key, the leaf below which every unspent one is skipped (H6). With heads it may be empty.
    pub bounds: Vec<u64>,
    pub absent_ceilings: BTreeMap<super::CeilingId, u64>,
    pub covered_until_ms: u64,
    pub actor: String,
    pub description: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EpochCause {
    Bootstrap {
        admin_token_hash: TokenHash,
        key_fingerprint: [u8; 32],
    },
    Automatic,
    NothingLost,
    /// A restore of a release before cluster version 5.
    RestoredWithReceipt {
        receipt: Receipt,
        new_admin_token_hash: Option<TokenHash>,
        /// Whether the bindings after the last accepted mark become void (S6).
        voids_bindings: bool,
        are_stores_lost: bool,
    },
    /// Its entry raises the cluster version to at least 5.
    Restored(Restore),
}

/// A restore, on intact stores or into a new generation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Restore {
    pub new_admin_token_hash: Option<TokenHash>,
    /// For data without heads, the leaves that another history may have given to other requests (M5).
    pub voided_leaves: Vec<(KeyIndex, Range<u64>)>,
    /// Per key. Accepted ones never change.
    pub sectors: Vec<SectorState>,
    /// See [`super::RecoveryState`].
    pub absent_sectors: BTreeMap<super::CeilingId, RecordedSectors>,
    pub lost_mark: Option<Mark>,
    /// What the records hold, also for absent keys.
    pub controls: BTreeMap<super::CeilingId, RecordedControls>,
    /// The names of the retired keys that the restored data lacks.
    pub absent_retired_names: BTreeSet<CompactString>,
}

impl Batch {
    pub fn hash_request_ids(&mut self, hasher: &TermHasher) {
        for decision in &mut self.decisions {
            if let Decision::Sign(batch) = decision {
                batch.hash_request_ids(hasher);
            }
        }
    }

    pub fn encode(&self) -> Bytes {
        encode(self)
    }

    /// Returns `None` for the empty payload of an entry that Raft appended.
    pub fn decode(payload: &[u8], max_version: u32) -> Result<Option<Self>, ReplicaError> {
        if payload.is_empty() {
            return Ok(None);
        }
        let version = decode(payload).map_err(ReplicaError::UndecodableEntry)?;
        ReplicaError::check_version(version, max_version)?;
        decode(payload).map(Some).map_err(ReplicaError::UndecodableEntry)
    }
}

impl AdminEvent {
    /// Returns the cluster version below which the state refuses this event.
    pub fn get_min_version(&self) -> u32 {
        match self {
            Self::CreateKey(_)
            | Self::SetKeyFrozen { .. }
            | Self::CreateTeam { .. }
            | Self::UpdateTeam { .. }
            | Self::SetSuspension { .. }
            | Self::CreateToken { .. }
            | Self::RevokeTokens { .. }
            | Self::SetKeyPolicy { .. }
            | Self::DeleteLoginRule { .. } => 0,
            Self::RevokeCertificates(_) => 4,
            Self::SetLoginRule(rule) if rule.role.is_some() => 5,
            Self::SetLoginRule(_) => 0,
            Self::Control(
                access::ControlEvent::RequestChangeApproval { .. }
                | access::ControlEvent::CreateSuccessor(_),
            ) => 6,
            Self::CreateProfiledToken(_) | Self::Control(_) => 5,
            Self::SetKeyRate { .. } | Self::ImportKey { .. } | Self::SetPrebuiltLeaves { .. } => 5,
        }
    }
}

impl Decision {
    /// Returns the cluster version below which the state refuses this decision.
    pub fn get_min_version(&self) -> u32 {
        match self {
            Self::StartEpoch(_)
            | Self::OpenSession { .. }
            | Self::CloseSession { .. }
            | Self::Lease { .. }
            | Self::ShrinkLease { .. }
            | Self::Sign(_)
            | Self::Answer { .. }
            | Self::Change(_)
            | Self::Upload { .. }
            | Self::StoreSlice { .. }
            | Self::StoreCertificate { .. }
            | Self::SkipLeaves { .. }
            | Self::Accept { .. }
            | Self::SetDestinationStores { .. }
            | Self::RecordBackup { .. }
            | Self::RemoveTokens { .. }
            | Self::Seal { .. }
            | Self::RaiseVersion { .. }
            | Self::Checkpoint
            | Self::CheckDigest(_)
            | Self::CheckCounters(_) => 0,
            Self::PlaceStores(placement) if placement.find_redirected_heads().is_some() => 6,
            Self::SetLedgerFull(_) | Self::PlaceStores(_) => 5,
            Self::AnchorPrefix(_) | Self::RewrapSeeds(_) => 5,
            Self::SweepTokens(_) => 6,
            Self::PlaceVersion4Stores(_)
            | Self::SetCoveredPosition(_)
            | Self::ArchiveTrees { .. } => 3,
            Self::RecordEpoch(_)
            | Self::RecordOutcome { .. }
            | Self::SetStoreCommands(_)
            | Self::SkipTree { .. }
            | Self::RecordSkippedRanges(_)
            | Self::CoverSeals(_) => 4,
            Self::SupplyCertificateHashes(_) | Self::AcceptLostRecords { .. } => 5,
            Self::ReleaseLeafHashes(_) | Self::ArchiveLeafHashes(_) => 5,
            Self::SetSectors(_) | Self::SetReplicaChanges { .. } => 5,
            Self::AbandonGeneration(_) | Self::SetAbsentSeedIds(_) => 6,
            Self::SetCommitGaps(_) | Self::SetUnreadStores(_) | Self::SuspectKeys { .. } => 6,
            Self::RecordUnseal { .. } => 6,
        }
    }

    /// Returns the decision that logs `placement` at `cluster_version`.
    pub fn from_placement(placement: StorePlacement, cluster_version: u32) -> Self {
        match cluster_version {
            ..=4 => Self::PlaceVersion4Stores(Box::new(placement.into())),
            5.. => Self::PlaceStores(Box::new(placement)),
        }
    }

    pub fn get_origin(&self) -> Option<Origin> {
        match self {
            Self::OpenSession { origin, .. }
            | Self::Answer { origin, .. }
            | Self::Sign(SignBatch { origin, .. }) => Some(*origin),
            _ => None,
        }
    }
}

impl SignItem {
    /// Empties what applying the verdict does not read, so that a request that spends no leaf takes
    /// few bytes of the log.
    pub fn remove_unused_fields(&mut self) {
        match self.verdict {
            Verdict::Bind(_) | Verdict::Rebind(_) | Verdict::Replace { .. } => {}
            Verdict::Replay => self.annotations = Attributes::default(),
            Verdict::Defer { .. } | Verdict::Refuse(_) => {
                (self.annotations, self.request_id, self.id_hash) = Default::default()
            }
        }
    }
}

/// Identifies the bytes that every replica must have in the prefix.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct PrefixAnchor {
    /// The `BlockHashes::get_digest` of the prefix.
    pub digest: [u8; 32],
    /// Whether an operator has accepted that records may be missing from it.
    pub is_accepted: bool,
}

/// A compare-and-swap of the anchor, so that a late copy has no effect.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct PrefixAnchoring {
    pub replaced: Option<PrefixAnchor>,
    pub digest: [u8; 32],
    /// Why the prefix is not proven, if an operator accepts it.
    pub accepted_failure: Option<String>,
}

impl PrefixAnchoring {
    pub fn get_anchor(&self) -> PrefixAnchor {
        PrefixAnchor { digest: self.digest, is_accepted: self.accepted_failure.is_some() }
    }
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct CertificateHash([u8; 32]);

/// Hashes by tree index.
pub type TreeHashes = Vec<(u32, CertificateHash)>;

/// The hashes of all certificates of consecutive trees from before cluster version 5.
///
/// The leader hashes stored certificates, and signs nothing for this. So even a wrong hash releases no
/// signature that the archive has not held.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HashedTrees {
    pub key_index: KeyIndex,
    pub tree_indexes: Range<u32>,
    pub hashes: TreeHashes,
}

impl CertificateHash {
    pub fn from_certificate(certificate: &[u8]) -> Self {
        Self(Sha256::digest(certificate).into())
    }
}

/// One key-encryption key. The fingerprint also covers every earlier one.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct WrappingKeyId {
    /// From 1.
    pub number: u32,
    pub fingerprint: [u8; 32],
}

/// The latest rotation. From its first entry on, `target` wraps the seeds of new keys.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeyRotation {
    pub target: WrappingKeyId,
    /// `target` wraps the seeds of the keys below this index.
    pub next_key_index: KeyIndex,
    /// The entry that wrapped the last seed. No later entry or checkpoint has one under an earlier key.
    pub finished_index: Option<u64>,
}

/// Replaces the wrapped seeds of consecutive keys. The applier compares them with its own first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SeedRewrapping {
    pub target: WrappingKeyId,
    pub first_key_index: KeyIndex,
    pub wrapped_seeds: Vec<Bytes>,
}
