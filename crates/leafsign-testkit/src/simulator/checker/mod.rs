//! The oracle. It reads what clients get, what the disks are given and what the stores hold.
//!
//! | module | checks |
//! |---|---|
//! | `answers` | signatures, retries, revocations and counters (P1 to P5) |
//! | `changes` | that changes are linearizable (I11) |
//! | `final_refusals` | that a refused request spends no leaf later (I11) |
//! | `log` | entries, commits, cold starts and seals |
//! | `refusals` | that a frozen or exhausted key has a cause |
//! | `rollbacks` | which conflicts an unreported rollback of the stores explains, and which suspect keys |
//! | `stores` | every write of a head or a record |

mod answers;
mod changes;
mod final_refusals;
mod log;
mod refusals;
mod rollbacks;
mod stores;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use leafsign_lms::KeyParams;
use leafsign_protocol::{Epoch, Mark, MessageDigest, Sectors, Slot};

use self::changes::Update;
use self::final_refusals::FinalRefusals;
use self::rollbacks::LostBranch;
use self::stores::StoreContents;
use super::history::History;
use super::report::{Counters, increment_counter};
use super::settings::Settings;

/// A tree's identifier, and a leaf's index in it.
type TreeLeaf = ([u8; 16], u32);

#[derive(Default)]
pub struct Checker {
    pub history: History,
    pub counters: Counters,
    pub causes: Causes,
    /// Whether a committed entry was abandoned, or the ledger sealed itself, since the last restore.
    pub has_unrestored_branch: bool,
    /// The entry that was committed last.
    pub last_commit: Option<Mark>,
    /// The same by generation, since no head stops an earlier one on other stores.
    last_commits: BTreeMap<u8, Mark>,
    logged_generations: BTreeSet<u8>,
    pub stores: StoreContents,
    /// The slots that were resumed from a memory image, or have run beside a copy. Both processes can
    /// win one ballot, by writing the same bytes to their head.
    pub copied_slots: BTreeSet<Slot>,
    /// Leaves per key that a session leases whatever its demand, by its `min_lease_len`.
    requested_count: u64,
    /// The most sessions that were open at once.
    max_session_count: u64,
    /// By generation.
    highest_epochs: BTreeMap<u8, Epoch>,
    /// By public key. A name has several keys if a rollback lost one and its order was repeated.
    keys: BTreeMap<Bytes, KeyRecord>,
    /// The keys that a client has asked to freeze.
    frozen_key_names: BTreeSet<String>,
    /// By name, the keys that a client has ordered with `recovery_leaves`.
    recovery_leaves: BTreeMap<String, u64>,
    /// By public key, the first leaf that the former signer of an imported key has not used.
    first_unused_leaves: BTreeMap<Bytes, u64>,
    /// The archive's length after each entry that ended a task of an applier.
    archive_lens: BTreeMap<Mark, u64>,
    lost_branches: Vec<LostBranch>,
    /// The uncommitted cold starts that trust rolled-back stores, with the time of the rollback.
    trusted_rollbacks: BTreeMap<Mark, u64>,
    /// The distinct signatures by each leaf, at every level.
    leaf_signatures: BTreeMap<TreeLeaf, Vec<ReturnedSignature>>,
    /// The distinct signatures of each request ID.
    signatures: BTreeMap<String, Vec<ReturnedSignature>>,
    /// Each acknowledged revocation: the token's ID, the time of the reply, and its entry.
    revocations: Vec<(String, u64, Mark)>,
    /// The calls that set a team's leaf quota, by that quota.
    updates: BTreeMap<u64, Update>,
    /// The request IDs that were sent for each key name.
    request_ids: BTreeMap<String, BTreeSet<String>>,
    final_refusals: FinalRefusals,
    state_digests: BTreeMap<Mark, MessageDigest>,
    /// The same for the replica whose memory was altered.
    altered_digests: BTreeMap<Mark, MessageDigest>,
}

/// What the faults and the operator have done so far. Each makes some outcome legal.
#[derive(Clone, Copy, Debug, Default)]
pub struct Causes {
    /// A replica was rolled back or copied, or the operator has asked for a restore.
    pub may_fork: bool,
    pub has_faulty_builder: bool,
    pub has_altered_state: bool,
    /// A run or the tail index of an archive was damaged.
    pub has_damaged_index: bool,
    pub has_damaged_segment: bool,
    pub has_damaged_stores: bool,
    /// More than one store was damaged, or the only one, or one was rolled back.
    pub has_damaged_majority: bool,
    /// When a store was last rolled back.
    pub store_rollback_ms: Option<u64>,
    /// The time of the oldest contents that a store was rolled back to.
    pub oldest_store_snapshot_ms: Option<u64>,
    /// Only one store was rolled back, which never held most heads (H10).
    pub is_rollback_tolerated: bool,
    /// A majority of the stores was emptied or rolled back, and is not repaired yet.
    pub are_stores_lost: bool,
    /// Two clusters run now, on different stores.
    pub has_second_cluster: bool,
    /// The highest number that the operator has passed to `--generation`.
    pub highest_generation: u8,
    /// Its value at the last rollback of a store. The stores of later generations are intact.
    pub rolled_back_generation: Option<u8>,
}

struct KeyRecord {
    name: String,
    params: KeyParams,
    sectors: Sectors,
    /// The generation of the first entry that has created or imported it.
    created_generation: u8,
    /// Whether it was created before the sectors, so that a generation can find it without any.
    is_from_version_4: bool,
    /// The end of the leaves whose top leaf the former signer of an imported key has used.
    imported_end: u64,
    max_rate: u64,
    /// Leaves of a lower tree, or 1 for a key with one level.
    tree_len: u64,
    /// The entry and the leaves of each committed lease: a busier client could have used them all.
    leases: Vec<(Mark, Range<u64>)>,
    /// By generation, the highest bound of any cold start.
    skipped_ends: BTreeMap<u8, u64>,
    /// The leaves and the request IDs that any history has bound.
    bound_leaves: BTreeSet<u64>,
    bound_ids: BTreeSet<String>,
    /// By lower tree, each entry that certifies it, with a hash of the certificate.
    certificates: BTreeMap<u32, Vec<(Mark, MessageDigest)>>,
    /// By leaf and the entry that bound it, when it was first returned.
    returned_leaves: BTreeMap<(u64, Mark), u64>,
}

impl KeyRecord {
    fn get_sector(&self, generation: u8) -> Range<u64> {
        self.sectors.get_sector(self.params, generation)
    }
}

fn get_generation(mark: Mark) -> u8 {
    mark.epoch().get_generation()
}

/// An answer from the history that ends at `mark`, to a call that started at `started_at_ms`.
#[derive(Clone, Copy, Debug)]
struct Observation {
    mark: Mark,
    started_at_ms: u64,
}

struct ReturnedSignature {
    digest: MessageDigest,
    /// The entry that bound its leaf.
    binding: Mark,
    observation: Observation,
}

impl Checker {
    pub fn new(settings: &Settings) -> Self {
        let (stores, requested_count) =
            (StoreContents::new(settings.replica_count), settings.min_lease_len * 5 / 4);
        Self { stores, requested_count, ..Self::default() }
    }

    /// Returns whether the entries are on different branches, with a restore since their fork.
    fn is_separated_by_restore(&self, first: Mark, second: Mark) -> bool {
        let history = &self.history;
        !history.is_ancestor(first, second)
            && !history.is_ancestor(second, first)
            && history.get_outline(first).last_restore != history.get_outline(second).last_restore
    }

    pub fn has_logged_generation(&self, generation: u8) -> bool {
        self.logged_generations.contains(&generation)
    }

    /// Returns whether the stores may show that `generation` has used no leaf.
    pub fn may_appear_unused(&self, generation: u8) -> bool {
        let mut leases = self.keys.values().flat_map(|key| &key.leases);
        self.causes.rolled_back_generation >= Some(generation)
            || leases.all(|(mark, _)| get_generation(*mark) != generation)
    }

    pub fn count_event(&mut self, name: &str) {
        increment_counter(&mut self.counters, name);
    }
}
