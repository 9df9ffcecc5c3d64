//! The encoding of the state at cluster version 5, which never changes.
//!
//! A type without a layout here is shared with the state. Copy it here before changing its fields.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use compact_str::CompactString;
use leafsign_protocol::audit::RestoreBoundary;
use leafsign_protocol::{Epoch, KeyId, LogPosition, Mark};
use serde::{Deserialize, Serialize};

use crate::consensus::Members;
use crate::reservations::RecordedSectors;
use crate::state::controls::Version5Controls;
use crate::state::tokens::Version5Tokens;
use crate::state::{
    AcceptedLosses, AcceptedMark, CallClock, CeilingId, CertificateHashes, ChunkedVec, HashedMap,
    Header, History, KeyIndex, KeyRotation, LeafHashes, LedgerClock, LedgerState,
    LoggedRevocations, LoginRules, OpenContexts, Operations, PendingAuditHead, PrefixAnchor,
    RecoveryState, ReplicaChangeState, Seal, Sessions, SharedKey, StoreState, TeamRates, Teams,
    TreeBlocks,
};

#[derive(Serialize, Deserialize)]
pub struct Version5State {
    header: Version5Header,
    history: History,
    members: Arc<Members>,
    replica_changes: Arc<ReplicaChangeState>,
    keys: ChunkedVec<SharedKey>,
    key_names: Arc<HashedMap<CompactString, KeyIndex>>,
    key_ids: Arc<HashedMap<KeyId, KeyIndex>>,
    tree_blocks: TreeBlocks,
    certificate_hashes: CertificateHashes,
    leaf_hashes: LeafHashes,
    upload: Vec<Bytes>,
    sessions: Arc<Sessions>,
    teams: Teams,
    team_rates: TeamRates,
    tokens: Version5Tokens,
    login_rules: LoginRules,
    controls: Version5Controls,
    revocations: LoggedRevocations,
    expiry_time_ms: u64,
    operations: Operations,
    call_clock: CallClock,
    recent_operations: Arc<VecDeque<(u128, u64)>>,
    last_refusal_index: u64,
    full_since_index: Option<u64>,
    audit_head: PendingAuditHead,
    contexts: OpenContexts,
    unanchored_archive_len: u64,
    accepted_losses: AcceptedLosses,
    prefix_anchor: Option<PrefixAnchor>,
    stores: StoreState,
    recovery: Version5Recovery,
    absent_ceilings: Arc<BTreeMap<CeilingId, u64>>,
    unconfirmed_leaves: Arc<Vec<(KeyIndex, Range<u64>)>>,
}

#[derive(Serialize, Deserialize)]
struct Version5Header {
    cluster_version: u32,
    origin: Option<Epoch>,
    epoch: Epoch,
    last_restore: Option<Epoch>,
    stores_lost_epoch: Option<Epoch>,
    covered_until_ms: u64,
    key_fingerprint: Option<[u8; 32]>,
    key_rotation: Option<KeyRotation>,
    clock: LedgerClock,
    accepted: AcceptedMark,
    seal: Option<Seal>,
    last_refused_index: Option<u64>,
    refusal_hash: u64,
    last_backup: Option<(u64, u64)>,
    version_4_archive_len: u64,
}

#[derive(Serialize, Deserialize)]
struct Version5Recovery {
    covered_position: Option<LogPosition>,
    lost_mark: Option<Mark>,
    absent_sectors: Arc<BTreeMap<CeilingId, RecordedSectors>>,
    sectors_index: u64,
    restore_boundaries: Arc<Vec<RestoreBoundary>>,
}

impl From<LedgerState> for Version5State {
    fn from(state: LedgerState) -> Self {
        Self {
            header: state.header.into(),
            history: state.history,
            members: state.members,
            replica_changes: state.replica_changes,
            keys: state.keys,
            key_names: state.key_names,
            key_ids: state.key_ids,
            tree_blocks: state.tree_blocks,
            certificate_hashes: state.certificate_hashes,
            leaf_hashes: state.leaf_hashes,
            upload: state.upload,
            sessions: state.sessions,
            teams: state.teams,
            team_rates: state.team_rates,
            tokens: Version5Tokens(state.tokens),
            login_rules: state.login_rules,
            controls: state.controls.into(),
            revocations: state.revocations,
            expiry_time_ms: state.expiry_time_ms,
            operations: state.operations,
            call_clock: state.call_clock,
            recent_operations: state.recent_operations,
            last_refusal_index: state.last_refusal_index,
            full_since_index: state.full_since_index,
            audit_head: state.audit_head,
            contexts: state.contexts,
            unanchored_archive_len: state.unanchored_archive_len,
            accepted_losses: state.accepted_losses,
            prefix_anchor: state.prefix_anchor,
            stores: state.stores,
            recovery: state.recovery.into(),
            absent_ceilings: state.absent_ceilings,
            unconfirmed_leaves: state.unconfirmed_leaves,
        }
    }
}

impl From<Version5State> for LedgerState {
    fn from(layout: Version5State) -> Self {
        Self {
            header: layout.header.into(),
            history: layout.history,
            members: layout.members,
            replica_changes: layout.replica_changes,
            keys: layout.keys,
            counter_terms: Default::default(),
            key_names: layout.key_names,
            key_ids: layout.key_ids,
            tree_blocks: layout.tree_blocks,
            certificate_hashes: layout.certificate_hashes,
            leaf_hashes: layout.leaf_hashes,
            upload: layout.upload,
            sessions: layout.sessions,
            teams: layout.teams,
            team_rates: layout.team_rates,
            tokens: layout.tokens.0,
            login_rules: layout.login_rules,
            controls: layout.controls.into(),
            revocations: layout.revocations,
            expiry_time_ms: layout.expiry_time_ms,
            operations: layout.operations,
            call_clock: layout.call_clock,
            recent_operations: layout.recent_operations,
            last_refusal_index: layout.last_refusal_index,
            full_since_index: layout.full_since_index,
            audit_head: layout.audit_head,
            contexts: layout.contexts,
            unanchored_archive_len: layout.unanchored_archive_len,
            accepted_losses: layout.accepted_losses,
            prefix_anchor: layout.prefix_anchor,
            stores: layout.stores,
            recovery: layout.recovery.into(),
            receipt: Default::default(),
            absent_ceilings: layout.absent_ceilings,
            unconfirmed_leaves: layout.unconfirmed_leaves,
        }
    }
}

impl From<Header> for Version5Header {
    fn from(header: Header) -> Self {
        Self {
            cluster_version: header.cluster_version,
            origin: header.origin,
            epoch: header.epoch,
            last_restore: header.last_restore,
            stores_lost_epoch: header.stores_lost_epoch,
            covered_until_ms: header.covered_until_ms,
            key_fingerprint: header.key_fingerprint,
            key_rotation: header.key_rotation,
            clock: header.clock,
            accepted: header.accepted,
            seal: header.seal,
            last_refused_index: header.last_refused_index,
            refusal_hash: header.refusal_hash,
            last_backup: header.last_backup,
            version_4_archive_len: header.version_4_archive_len,
        }
    }
}

impl From<Version5Header> for Header {
    fn from(layout: Version5Header) -> Self {
        Self {
            cluster_version: layout.cluster_version,
            origin: layout.origin,
            epoch: layout.epoch,
            last_restore: layout.last_restore,
            stores_lost_epoch: layout.stores_lost_epoch,
            covered_until_ms: layout.covered_until_ms,
            key_fingerprint: layout.key_fingerprint,
            key_rotation: layout.key_rotation,
            clock: layout.clock,
            accepted: layout.accepted,
            seal: layout.seal,
            last_refused_index: layout.last_refused_index,
            refusal_hash: layout.refusal_hash,
            last_backup: layout.last_backup,
            version_4_archive_len: layout.version_4_archive_len,
            abandoned_generation: 0,
        }
    }
}

impl From<RecoveryState> for Version5Recovery {
    fn from(recovery: RecoveryState) -> Self {
        Self {
            covered_position: recovery.covered_position,
            lost_mark: recovery.lost_mark,
            absent_sectors: recovery.absent_sectors,
            sectors_index: recovery.sectors_index,
            restore_boundaries: recovery.restore_boundaries,
        }
    }
}

impl From<Version5Recovery> for RecoveryState {
    fn from(layout: Version5Recovery) -> Self {
        Self {
            covered_position: layout.covered_position,
            lost_mark: layout.lost_mark,
            absent_sectors: layout.absent_sectors,
            sectors_index: layout.sectors_index,
            restore_boundaries: layout.restore_boundaries,
            ..Self::default()
        }
    }
}
