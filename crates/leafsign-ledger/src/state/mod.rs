//! The applied state. It checks and records the leader's decisions, and makes none (D1).
//!
//! It reads no clock, RNG, network or setting, so builds may differ in anything but this module,
//! and a change to its checks or its encoding needs a new [`CLUSTER_VERSION`] (D5). Bindings, tree
//! slices and certificates go to the archive, behind [`Records`]. A clone shares its large parts
//! with the original, so other threads can read or encode one while applying goes on.

mod apply;
mod approval_rules;
mod approval_validity;
mod approvals;
mod audit_chain;
mod audit_head;
mod call_clock;
mod calls;
mod certificate_hashes;
mod check;
mod chunked_vec;
mod contexts;
mod controls;
mod counter_checksum;
mod coverage;
mod decision;
mod demand;
mod effects;
mod epoch;
mod hashed_map;
mod history;
mod key;
mod key_import;
mod key_rotation;
mod layouts;
mod leaf_hashes;
mod leaves;
pub mod limits;
mod login_results;
mod lookups;
mod operations;
mod operator_login;
mod packed_items;
mod prefix;
mod ranges;
mod rate;
mod records;
mod replica_changes;
mod revocations;
mod sector_state;
mod sectors;
mod signing;
mod slice;
mod team_deletion;
mod teams;
#[cfg(test)]
pub mod tests;
mod tokens;
mod tree_blocks;
mod unread_stores;
pub mod version_4_recovery;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use compact_str::CompactString;
use leafsign_protocol::login::LoginRule;
use leafsign_protocol::{
    Epoch, FencingToken, KeyId, LogPosition, Mark, Refusal, SessionId, decode, encode,
};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

pub use self::approvals::Approval;
pub use self::audit_chain::AuditScan;
pub use self::audit_head::{AuditHasher, PendingAuditHead};
pub use self::call_clock::CallClock;
pub use self::certificate_hashes::{CertificateHashes, HashLocation};
pub use self::check::CheckFailure;
pub use self::chunked_vec::ChunkedVec;
pub use self::contexts::{Context, OpenContexts};
pub use self::controls::Controls;
pub use self::counter_checksum::CounterTerms;
pub use self::coverage::Coverage;
pub use self::decision::access::{
    ApprovalRequest, CachedLogin, ControlEvent, Quorum, Subject, TokenCreation, TokenProfile,
};
pub use self::decision::{
    AcceptedMark, AdminEvent, Answer, Batch, CertificateHash, Change, Decision, EpochCause,
    EpochStart, HashedTrees, KeyIndex, KeyPolicy, KeyRotation, NewKey, OperationKey, Origin,
    PrefixAnchor, PrefixAnchoring, Restore, Seal, SeedRewrapping, SignBatch, SignItem, SliceId,
    StateDigest, Suspension, TeamChange, TokenLogin, TreeHashes, TreeUpload, Verdict,
    WrappingKeyId,
};
pub use self::effects::{Effects, Reply, SignedItem};
pub use self::hashed_map::HashedMap;
pub use self::history::{BlockScan, History};
pub use self::key::{Key, KeyIdentity, Tree};
use self::layouts::LAST_LAYOUT_VERSION;
pub use self::leaf_hashes::{LeafHashes, LeafLocation, LeafLocations};
pub use self::leaves::Leaves;
pub use self::login_results::LoginResult;
pub use self::lookups::{AcceptedLosses, Lookup};
pub use self::operations::Operations;
#[cfg(feature = "simulation")]
pub use self::prefix::DELAYS_ANCHORS;
pub use self::ranges::{RangeQueue, RangeSet};
pub use self::rate::{MICROS_PER_SECOND, TeamRates, TokenBucket};
pub use self::records::{BlobKind, Records};
pub use self::replica_changes::ReplicaChangeState;
pub use self::revocations::LoggedRevocations;
pub use self::sector_state::SectorState;
pub use self::slice::{SliceLayout, TreeSlice};
pub use self::teams::{ADMIN_TEAM_ID, Team, Teams};
pub use self::tokens::{LOGIN_LIFETIME_MS, LoginTicket, Token, TokenKind, Tokens};
pub use self::tree_blocks::{TreeBlock, TreeBlocks, TreeLocation};
pub use self::unread_stores::UnreadStores;
use self::version_4_recovery::{Receipt, Version4Recovery};
use crate::ReplicaError;
use crate::consensus::{Log, Members};
pub use crate::reservations::CeilingId;
use crate::reservations::{RecordedKey, RecordedSectors, StoreCommandState, StorePlacement};

/// The highest version of the entries, their checks and the state's encoding that this build has.
pub const CLUSTER_VERSION: u32 = 6;
/// The lowest version at which a replica leads or answers. Older data needs a migration.
pub const MIN_CLUSTER_VERSION: u32 = 4;
/// The first version with heads.
pub const HEADS_VERSION: u32 = 3;
/// The version of a state that release 0.1.0 wrote, and that no epoch has continued yet.
pub const PROVISIONAL_VERSION: u32 = 1;

/// Each binding changes its key, and this type's `make_mut` needs no atomic write.
pub type SharedKey = triomphe::Arc<Key>;

/// By name.
pub type LoginRules = RedBlackTreeMapSync<String, LoginRule>;

/// Its derived encoding is that of [`CLUSTER_VERSION`]. `layouts.rs` has the earlier ones, so
/// a field that they lack must keep its initial value until the version that adds it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LedgerState {
    // The log.
    pub header: Header,
    pub history: History,
    pub members: Arc<Members>,
    pub replica_changes: Arc<ReplicaChangeState>,

    // Keys, their trees, and the sessions that lease their leaves.
    /// Indexed by [`KeyIndex`]; a key is never removed.
    pub keys: ChunkedVec<SharedKey>,
    #[serde(skip)]
    pub counter_terms: Arc<CounterTerms>,
    pub key_names: Arc<HashedMap<CompactString, KeyIndex>>,
    pub key_ids: Arc<HashedMap<KeyId, KeyIndex>>,
    pub tree_blocks: TreeBlocks,
    pub certificate_hashes: CertificateHashes,
    pub leaf_hashes: LeafHashes,
    /// The fragments of the [`TreeUpload`] that the next slice or key takes.
    pub upload: Vec<Bytes>,
    pub sessions: Arc<Sessions>,

    // Access.
    pub teams: Teams,
    pub team_rates: TeamRates,
    pub tokens: Tokens,
    pub login_rules: LoginRules,
    pub controls: Controls,
    pub revocations: LoggedRevocations,
    /// The highest recent wall time, so that a leader whose clock is behind revives no expired token.
    pub expiry_time_ms: u64,

    // The outcomes of requests, for their copies.
    pub operations: Operations,
    pub call_clock: CallClock,
    /// The [`OperationKey`] of the latest changes, also of those whose ID has no start time.
    pub recent_operations: Arc<VecDeque<(u128, u64)>>,
    /// The latest entry that refused a caller's request, or may have given a team a right. A new leader
    /// has only this index, not each refusal.
    pub last_refusal_index: u64,
    /// The entry since which the ledger is full. Once it is committed, refusals for that need no entry.
    pub full_since_index: Option<u64>,

    // The archive.
    pub audit_head: PendingAuditHead,
    pub contexts: OpenContexts,
    /// The end of the archive's records from before cluster version 4, which have no anchors.
    pub unanchored_archive_len: u64,
    pub accepted_losses: AcceptedLosses,
    /// Identifies those records, once they are verified.
    pub prefix_anchor: Option<PrefixAnchor>,

    // The stores, and what restores have left.
    pub stores: StoreState,
    pub recovery: RecoveryState,
    /// Of the latest restore. Only a checkpoint below cluster version 5 holds it.
    #[serde(skip)]
    pub receipt: Option<Arc<Receipt>>,
    /// The ceilings of the keys that only other histories have.
    pub absent_ceilings: Arc<BTreeMap<CeilingId, u64>>,
    /// Bindings of a provisional state that no signer is known to have seen committed. A restore
    /// voids them, until the first accepted mark.
    pub unconfirmed_leaves: Arc<Vec<(KeyIndex, std::ops::Range<u64>)>>,
}

/// Where the record and the heads are, and the commands that change that.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoreState {
    pub placement: Option<Arc<StorePlacement>>,
    pub commands: Arc<StoreCommandState>,
    /// The stores of a move that release 0.2.0 has not finished.
    pub destination_ids: BTreeSet<u64>,
}

/// Which lost histories the recoveries have covered.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecoveryState {
    /// The highest mark in the heads that the latest restore claimed. A commit above it in an earlier
    /// epoch shows that the stores had been rolled back.
    pub covered_position: Option<LogPosition>,
    /// The latest mark that proved a rollback of the stores. It is of an earlier generation.
    pub lost_mark: Option<Mark>,
    /// The sectors in the records of the keys in [`LedgerState::absent_ceilings`].
    pub absent_sectors: Arc<BTreeMap<CeilingId, RecordedSectors>>,
    /// The latest entry that changed the sectors of a key from before cluster version 5.
    pub sectors_index: u64,
    /// Where each restore of this history has cut the audit log, from cluster version 5 on.
    pub restore_boundaries: Arc<Vec<leafsign_protocol::audit::RestoreBoundary>>,
    /// The seeds of the keys in [`LedgerState::absent_ceilings`], for the records of a new generation (G4).
    pub absent_seed_ids: Arc<BTreeMap<CeilingId, crate::reservations::SeedId>>,
    /// Where the stores of this generation have held no commit (R6). In a speculative state, the entry
    /// that ends a gap may be uncommitted.
    pub commit_gaps: crate::reservations::CommitGaps,
    /// The last entry that each restore from cluster version 6 on has kept.
    pub kept_positions: Arc<Vec<LogPosition>>,
    pub unread_stores: Arc<UnreadStores>,
    #[serde(skip)]
    pub version_4: Version4Recovery,
}

/// The part of the state that is small enough to copy after every entry.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Header {
    pub cluster_version: u32,
    /// The epoch of the bootstrap, which identifies the cluster.
    pub origin: Option<Epoch>,
    /// The epoch of the latest cold start.
    pub epoch: Epoch,
    pub last_restore: Option<Epoch>,
    /// The latest skip by time of an earlier release.
    pub stores_lost_epoch: Option<Epoch>,
    /// The cold starts have skipped every leaf that another history used until this wall time.
    pub covered_until_ms: u64,
    /// Identifies the first key-encryption key, which wraps the seeds until a rotation.
    pub key_fingerprint: Option<[u8; 32]>,
    pub key_rotation: Option<KeyRotation>,
    pub clock: LedgerClock,
    /// The latest mark that a majority of the records holds. From [`HEADS_VERSION`] on, only a restore
    /// changes it, and sets its time.
    pub accepted: AcceptedMark,
    /// Only a restore ends a seal.
    pub seal: Option<Seal>,
    /// The latest entry with a decision that failed its check (D2).
    pub last_refused_index: Option<u64>,
    /// A hash of all refusals so far. Replicas that agree on it have accepted the same bindings.
    pub refusal_hash: u64,
    /// Index and wall time of the entry that the latest backup ends at.
    pub last_backup: Option<(u64, u64)>,
    /// The archive's length when the cluster version rose to 5. Release 0.4.0 can read only those records.
    pub version_4_archive_len: u64,
    /// The highest generation that had started elsewhere when a restore went on in an earlier one (G5).
    pub abandoned_generation: u8,
}

/// The ledger's clocks and position at the entry being applied.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LedgerClock {
    /// Sum of the monotonic intervals that the leaders measured, each within its own term.
    pub elapsed_us: u64,
    pub wall_time_ms: u64,
    pub index: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sessions {
    /// By the counter of the fencing token, which also names a session's leases.
    pub open: HashedMap<u64, Session>,
    pub counters: HashedMap<SessionId, u64>,
    pub last_counter: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Session {
    pub id: SessionId,
    pub name: CompactString,
    pub fencing_token: FencingToken,
    pub min_lease_len: u64,
}

impl LedgerState {
    /// Returns a zero byte, with which no state of release 0.1.0 starts, the cluster version, and
    /// the state. Replicas at the same entry return the same bytes.
    pub fn encode(&self) -> Bytes {
        match self.header.cluster_version {
            ..=LAST_LAYOUT_VERSION => layouts::encode_state(self),
            version => encode(&(0u8, version, self)),
        }
    }

    /// Reverses [`Self::encode`], for a build whose highest cluster version is `max_version`.
    pub fn decode(bytes: &[u8], max_version: u32) -> Result<Self, ReplicaError> {
        let (_, version): (u8, u32) = decode(bytes)?;
        ReplicaError::check_version(version, max_version)?;
        Ok(match version {
            ..=LAST_LAYOUT_VERSION => layouts::decode_state(bytes, version)?,
            _ => decode::<(u8, u32, Self)>(bytes)?.2,
        })
    }

    pub fn get_key(&self, key_index: KeyIndex) -> &Key {
        &self.keys[key_index.0 as usize]
    }

    pub fn find_key_by_id(&self, key_id: KeyId) -> Option<&Key> {
        Some(self.get_key(*self.key_ids.get(&key_id)?))
    }

    pub fn find_key(&self, name: &str) -> Result<KeyIndex, Refusal> {
        let key_index = self.key_names.get(name).copied();
        key_index.ok_or_else(|| Refusal::NotFound(format!("key {name:?}")))
    }

    /// Returns whether a history that a restore has replaced had this key, and may have signed with it.
    pub fn is_key_lost(&self, public_key: &[u8]) -> bool {
        self.absent_ceilings.contains_key(&CeilingId::from_public_key(public_key))
            && !leafsign_protocol::is_mutant!(RecreatesLostKey)
    }

    /// Returns [`Self::absent_ceilings`] as the record holds them.
    pub fn list_absent_keys(&self) -> impl Iterator<Item = RecordedKey> {
        let ceilings = self.absent_ceilings.iter();
        ceilings.map(|(id, ceiling)| RecordedKey {
            seed_id: self.recovery.absent_seed_ids.get(id).copied(),
            sectors: self.recovery.absent_sectors.get(id).copied(),
            controls: self.controls.absent.get(id).copied().map(Box::new),
            ..RecordedKey::from_ceiling(*id, *ceiling)
        })
    }

    /// Returns this state after the unapplied entries among the first `entry_count` of `log`, without
    /// touching the archive, and passes each batch to `visit`.
    pub fn speculate(
        mut self,
        log: &Log,
        entry_count: u64,
        max_version: u32,
        mut visit: impl FnMut(u64, &Batch),
    ) -> Result<Self, ReplicaError> {
        let entries = log.iter_from(self.history.get_next_index());
        for entry in entries.take_while(|entry| entry.mark.position.index < entry_count) {
            let batch = Batch::decode(entry.get_payload(), max_version)?;
            batch.iter().for_each(|batch| visit(entry.mark.position.index, batch));
            self.apply_entry(entry, batch, &mut Records::Speculative, &mut Effects::default())?;
        }
        Ok(self)
    }

    /// Returns the keys in the order of their creation.
    pub fn list_keys(&self) -> impl Iterator<Item = (KeyIndex, &Key)> {
        (0..).map(KeyIndex).zip(self.keys.iter().map(|key| &**key))
    }

    pub fn add_key(&mut self, key: Key) -> KeyIndex {
        let key_index = KeyIndex(self.keys.len() as u32);
        Arc::make_mut(&mut self.key_names).insert(key.identity.name.clone(), key_index);
        Arc::make_mut(&mut self.key_ids).insert(key.identity.id, key_index);
        self.keys.push(SharedKey::new(key));
        key_index
    }

    fn get_key_mut(&mut self, key_index: KeyIndex) -> Result<&mut Key, CheckFailure> {
        self.keys
            .get_mut(key_index.0 as usize)
            .map(SharedKey::make_mut)
            .ok_or(CheckFailure::UnknownSubject)
    }
}

impl Header {
    /// Returns whether a restore has skipped past every history of `epoch` but this one.
    pub fn supersedes(&self, epoch: Epoch) -> bool {
        Some(epoch) < self.last_restore.max(self.origin)
    }

    pub fn has_heads(&self) -> bool {
        self.cluster_version >= HEADS_VERSION
    }

    pub fn has_version_4(&self) -> bool {
        self.cluster_version >= MIN_CLUSTER_VERSION
    }

    /// Returns whether the log has raised the cluster version to 5. Until then a replica may run release
    /// 0.4.0, so no replica may write or send a format of version 5.
    ///
    /// In an applied state the raise is committed. The leader's state includes its uncommitted entries,
    /// so it shows only that a decision of version 5 may follow.
    pub fn has_version_5(&self) -> bool {
        self.cluster_version >= 5
    }

    /// Like [`Self::has_version_5`], for cluster version 6 and release 0.5.0.
    pub fn has_version_6(&self) -> bool {
        self.cluster_version >= 6
    }

    /// Returns the highest index of an entry that no other history can contradict: with heads any
    /// committed one, and before them the accepted mark's, once this epoch has one.
    pub fn get_accepted_index(&self) -> Option<u64> {
        let position = self.accepted.position;
        match self.has_heads() {
            true => Some(u64::MAX),
            false => (position.term.epoch == self.epoch).then_some(position.index),
        }
    }

    /// Returns the version of the next entry. It never depends on the build that writes it, since
    /// another replica may not support that build's highest version yet (D5).
    pub fn get_entry_version(&self) -> u32 {
        self.cluster_version.max(PROVISIONAL_VERSION + 1)
    }

    pub fn is_provisional(&self) -> bool {
        self.cluster_version == PROVISIONAL_VERSION
    }
}

impl Sessions {
    pub fn find(&self, session_id: SessionId) -> Option<&Session> {
        self.open.get(self.counters.get(&session_id)?)
    }

    pub fn is_current(&self, fencing_token: FencingToken) -> bool {
        let session = self.open.get(&fencing_token.counter);
        session.is_some_and(|session| session.fencing_token == fencing_token)
    }

    pub fn insert(&mut self, session: Session) {
        let counter = session.fencing_token.counter;
        self.last_counter = self.last_counter.max(counter);
        self.counters.insert(session.id, counter);
        self.open.insert(counter, session);
    }
}
