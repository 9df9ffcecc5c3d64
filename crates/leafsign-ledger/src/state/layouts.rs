//! The encodings of the state at cluster versions 2 to 5.
//!
//! From version 6 on, a checkpoint is the derived encoding of [`LedgerState`]. The types here repeat
//! the fields of the earlier versions in their stored order, and never change: a replica at version 4
//! compares its digest with that of release 0.4.0. A field that a later version adds to the state
//! gets its initial value in the conversion from the layout.
//!
//! A type without a layout here is shared with the state. Copy it here before changing its fields.

mod version_5;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use compact_str::CompactString;
use leafsign_protocol::admin::GrantQuota;
use leafsign_protocol::audit::AuditHead;
use leafsign_protocol::{DecodeError, Epoch, KeyId, LogPosition, TeamId, decode, encode};
use serde::{Deserialize, Serialize};

use self::version_5::Version5State;
use super::tokens::Version4Tokens;
use super::tree_blocks::TreeLayout;
use super::version_4_recovery::{Receipt, Timeline, Version4Recovery};
use crate::consensus::Members;
use crate::reservations::{
    Lineage, RecordedSeals, StoreCommandState, StorePlacement, Version4Placement,
};
use crate::state::{
    AcceptedMark, CeilingId, HashedMap, Header, History, Key, KeyIdentity, KeyIndex, KeyPolicy,
    Leaves, LedgerClock, LedgerState, LoggedRevocations, LoginRules, Operations, RangeQueue,
    RangeSet, RecoveryState, Seal, SectorState, Sessions, StoreState, TeamRates, Teams,
    TokenBucket, TreeBlocks,
};

/// The highest cluster version whose state has one of these layouts.
pub const LAST_LAYOUT_VERSION: u32 = 5;

/// The whole state of version 2, and the start of the later ones.
#[derive(Serialize, Deserialize)]
struct Version2Fields {
    header: HeaderLayout,
    history: History,
    members: Arc<Members>,
    keys: Vec<KeyLayout>,
    key_names: Arc<HashedMap<CompactString, KeyIndex>>,
    key_ids: Arc<HashedMap<KeyId, KeyIndex>>,
    sessions: Arc<Sessions>,
    teams: Teams,
    tokens: Version4Tokens,
    login_rules: LoginRules,
    audit_head: AuditHead,
    receipt: Option<Arc<Receipt>>,
    absent_ceilings: Arc<BTreeMap<CeilingId, u64>>,
    destination_store_ids: BTreeSet<u64>,
    recent_operations: Arc<VecDeque<(u128, u64)>>,
    upload: Vec<Bytes>,
    unconfirmed_leaves: Arc<Vec<(KeyIndex, Range<u64>)>>,
}

/// Follows [`Version2Fields`] at versions 3 and 4.
#[derive(Default, Serialize, Deserialize)]
struct Version3Fields {
    placement: Option<Version4Placement>,
    covered_position: Option<LogPosition>,
    tree_blocks: TreeBlocks,
}

/// Follows [`Version3Fields`] at version 4.
#[derive(Default, Serialize, Deserialize)]
struct Version4Fields {
    timeline: Timeline,
    lineage: Arc<Lineage>,
    covered_seals: Option<Arc<RecordedSeals>>,
    operations: Operations,
    last_refusal_index: u64,
    store_commands: Arc<StoreCommandState>,
    expiry_time_ms: u64,
    revocations: LoggedRevocations,
    team_rates: TeamRates,
    unanchored_archive_len: u64,
}

#[derive(Serialize, Deserialize)]
struct HeaderLayout {
    cluster_version: u32,
    origin: Option<Epoch>,
    epoch: Epoch,
    last_restore: Option<Epoch>,
    stores_lost_epoch: Option<Epoch>,
    covered_until_ms: u64,
    key_fingerprint: Option<[u8; 32]>,
    clock: LedgerClock,
    accepted: AcceptedMark,
    seal: Option<Seal>,
    last_refused_index: Option<u64>,
    refusal_hash: u64,
    last_backup: Option<(u64, u64)>,
}

#[derive(Serialize, Deserialize)]
struct KeyLayout {
    identity: KeyIdentity,
    leaves: LeavesLayout,
    is_frozen: bool,
    policy: KeyPolicy,
    grant_quotas: BTreeMap<TeamId, GrantQuota>,
    is_reuse_suspected: bool,
    last_spent_at_ms: u64,
    tree_wait_count: u64,
    /// By ascending tree index, which is the encoding of a map.
    trees: Vec<(u32, TreeLayout)>,
    first_uncertified: u64,
    partial_trees: Arc<BTreeMap<u32, BTreeMap<u32, u64>>>,
    faulty_leaves: Arc<RangeSet>,
    voided_leaves: Arc<RangeSet>,
}

#[derive(Serialize, Deserialize)]
struct LeavesLayout {
    capacity: u64,
    spent: u64,
    leased: u64,
    skipped_by_restore: u64,
    skipped_by_faulty_tree: u64,
    skipped_by_refusal: u64,
    frontier: u64,
    ceiling: u64,
    pacing: TokenBucket,
    returned: RangeQueue,
    leases: HashedMap<u64, RangeQueue>,
}

/// Encodes a state whose cluster version is at most [`LAST_LAYOUT_VERSION`].
pub fn encode_state(state: &LedgerState) -> Bytes {
    let version = state.header.cluster_version;
    assert!(version <= LAST_LAYOUT_VERSION, "cluster version {version} has no layout");
    if version == 5 {
        return encode(&(0u8, version, Version5State::from(state.clone())));
    }
    let version_2 = Version2Fields {
        header: HeaderLayout::from(&state.header),
        history: state.history.clone(),
        members: state.members.clone(),
        keys: state.keys.iter().map(|key| KeyLayout::from(&**key)).collect(),
        key_names: state.key_names.clone(),
        key_ids: state.key_ids.clone(),
        sessions: state.sessions.clone(),
        teams: state.teams.clone(),
        tokens: Version4Tokens(state.tokens.clone()),
        login_rules: state.login_rules.clone(),
        audit_head: state.audit_head.wait_for_head(),
        receipt: state.receipt.clone(),
        absent_ceilings: state.absent_ceilings.clone(),
        destination_store_ids: state.stores.destination_ids.clone(),
        recent_operations: state.recent_operations.clone(),
        upload: state.upload.clone(),
        unconfirmed_leaves: state.unconfirmed_leaves.clone(),
    };
    let version_3 = Version3Fields {
        placement: state.stores.placement.as_deref().cloned().map(Into::into),
        covered_position: state.recovery.covered_position,
        tree_blocks: state.tree_blocks.clone(),
    };
    let version_4 = Version4Fields {
        timeline: state.recovery.version_4.timeline.clone(),
        lineage: state.recovery.version_4.lineage.clone(),
        covered_seals: state.recovery.version_4.covered_seals.clone(),
        operations: state.operations.clone(),
        last_refusal_index: state.last_refusal_index,
        store_commands: state.stores.commands.clone(),
        expiry_time_ms: state.expiry_time_ms,
        revocations: state.revocations.clone(),
        team_rates: state.team_rates.clone(),
        unanchored_archive_len: state.unanchored_archive_len,
    };
    match version {
        ..=2 => encode(&(0u8, version, version_2)),
        3 => encode(&(0u8, version, version_2, version_3)),
        4.. => encode(&(0u8, version, version_2, version_3, version_4)),
    }
}

/// Reverses [`encode_state`]. `version` is the one at the start of `bytes`.
pub fn decode_state(bytes: &[u8], version: u32) -> Result<LedgerState, DecodeError> {
    type Prefix = (u8, u32);
    let (version_2, version_3, version_4): (Version2Fields, Version3Fields, Version4Fields) =
        match version {
            ..=2 => (decode::<(Prefix, _)>(bytes)?.1, Default::default(), Default::default()),
            3 => {
                let (_, version_2, version_3) = decode::<(Prefix, _, _)>(bytes)?;
                (version_2, version_3, Default::default())
            }
            4 => decode::<(Prefix, _)>(bytes)?.1,
            5.. => return Ok(decode::<(Prefix, Version5State)>(bytes)?.1.into()),
        };
    Ok(LedgerState {
        header: version_2.header.into(),
        history: version_2.history,
        members: version_2.members,
        replica_changes: Default::default(),
        keys: version_2.keys.into_iter().map(|key| super::SharedKey::new(key.into())).collect(),
        counter_terms: Default::default(),
        key_names: version_2.key_names,
        key_ids: version_2.key_ids,
        tree_blocks: version_3.tree_blocks,
        certificate_hashes: Default::default(),
        leaf_hashes: Default::default(),
        upload: version_2.upload,
        sessions: version_2.sessions,
        teams: version_2.teams,
        team_rates: version_4.team_rates,
        tokens: version_2.tokens.0,
        controls: Default::default(),
        login_rules: version_2.login_rules,
        revocations: version_4.revocations,
        expiry_time_ms: version_4.expiry_time_ms,
        operations: version_4.operations,
        call_clock: Default::default(),
        full_since_index: None,
        recent_operations: version_2.recent_operations,
        last_refusal_index: version_4.last_refusal_index,
        audit_head: version_2.audit_head.into(),
        contexts: Default::default(),
        unanchored_archive_len: version_4.unanchored_archive_len,
        accepted_losses: Default::default(),
        prefix_anchor: None,
        stores: StoreState {
            placement: version_3.placement.map(StorePlacement::from).map(Arc::new),
            commands: version_4.store_commands,
            destination_ids: version_2.destination_store_ids,
        },
        recovery: RecoveryState {
            covered_position: version_3.covered_position,
            version_4: Version4Recovery {
                timeline: version_4.timeline,
                lineage: version_4.lineage,
                covered_seals: version_4.covered_seals,
            },
            ..RecoveryState::default()
        },
        receipt: version_2.receipt,
        absent_ceilings: version_2.absent_ceilings,
        unconfirmed_leaves: version_2.unconfirmed_leaves,
    })
}

impl From<&Header> for HeaderLayout {
    fn from(header: &Header) -> Self {
        Self {
            cluster_version: header.cluster_version,
            origin: header.origin,
            epoch: header.epoch,
            last_restore: header.last_restore,
            stores_lost_epoch: header.stores_lost_epoch,
            covered_until_ms: header.covered_until_ms,
            key_fingerprint: header.key_fingerprint,
            clock: header.clock,
            accepted: header.accepted,
            seal: header.seal,
            last_refused_index: header.last_refused_index,
            refusal_hash: header.refusal_hash,
            last_backup: header.last_backup,
        }
    }
}

impl From<HeaderLayout> for Header {
    fn from(layout: HeaderLayout) -> Self {
        Self {
            cluster_version: layout.cluster_version,
            origin: layout.origin,
            epoch: layout.epoch,
            last_restore: layout.last_restore,
            stores_lost_epoch: layout.stores_lost_epoch,
            covered_until_ms: layout.covered_until_ms,
            key_fingerprint: layout.key_fingerprint,
            key_rotation: None,
            clock: layout.clock,
            accepted: layout.accepted,
            seal: layout.seal,
            last_refused_index: layout.last_refused_index,
            refusal_hash: layout.refusal_hash,
            last_backup: layout.last_backup,
            version_4_archive_len: 0,
            abandoned_generation: 0,
        }
    }
}

impl From<&Key> for KeyLayout {
    fn from(key: &Key) -> Self {
        Self {
            identity: key.identity.clone(),
            leaves: LeavesLayout::from(&key.leaves),
            is_frozen: key.is_frozen,
            policy: key.policy,
            grant_quotas: key.grant_quotas.clone(),
            is_reuse_suspected: key.is_reuse_suspected,
            last_spent_at_ms: key.last_spent_at_ms,
            tree_wait_count: key.tree_wait_count,
            trees: key.trees.iter().map(|(index, tree)| (*index, tree.into())).collect(),
            first_uncertified: key.first_uncertified,
            partial_trees: key.partial_trees.clone(),
            faulty_leaves: key.faulty_leaves.clone(),
            voided_leaves: key.voided_leaves.clone(),
        }
    }
}

impl From<KeyLayout> for Key {
    fn from(layout: KeyLayout) -> Self {
        Self {
            identity: layout.identity,
            leaves: layout.leaves.into(),
            sectors: SectorState::Unplaced,
            is_frozen: layout.is_frozen,
            policy: layout.policy,
            controls: None,
            grant_quotas: layout.grant_quotas,
            is_reuse_suspected: layout.is_reuse_suspected,
            last_spent_at_ms: layout.last_spent_at_ms,
            demand: Arc::default(),
            tree_wait_count: layout.tree_wait_count,
            trees: layout.trees.into_iter().map(|(index, tree)| (index, tree.into())).collect(),
            first_uncertified: layout.first_uncertified,
            partial_trees: layout.partial_trees,
            faulty_leaves: layout.faulty_leaves,
            voided_leaves: layout.voided_leaves,
        }
    }
}

impl From<&Leaves> for LeavesLayout {
    fn from(leaves: &Leaves) -> Self {
        Self {
            capacity: leaves.capacity,
            spent: leaves.spent,
            leased: leaves.leased,
            skipped_by_restore: leaves.skipped_by_restore,
            skipped_by_faulty_tree: leaves.skipped_by_faulty_tree,
            skipped_by_refusal: leaves.skipped_by_refusal,
            frontier: leaves.frontier,
            ceiling: leaves.ceiling,
            pacing: leaves.pacing.clone(),
            returned: leaves.returned.clone(),
            leases: leaves.leases.clone(),
        }
    }
}

impl From<LeavesLayout> for Leaves {
    fn from(layout: LeavesLayout) -> Self {
        Self {
            capacity: layout.capacity,
            spent: layout.spent,
            leased: layout.leased,
            recovery_leaves: 0,
            skipped_by_restore: layout.skipped_by_restore,
            skipped_by_faulty_tree: layout.skipped_by_faulty_tree,
            skipped_by_refusal: layout.skipped_by_refusal,
            skipped_by_import: 0,
            frontier: layout.frontier,
            ceiling: layout.ceiling,
            pacing: layout.pacing,
            returned: layout.returned,
            leases: layout.leases,
        }
    }
}
