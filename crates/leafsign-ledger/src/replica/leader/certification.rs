//! Chooses the lower trees to certify: those whose slices and ceiling are committed (H7).

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use leafsign_flow::StageMetrics;
use leafsign_protocol::{TreeId, is_mutant};

use super::MAX_VISITED_KEY_COUNT;
use super::entry::EntryBuilder;
use crate::state::{Decision, KeyIndex, LedgerState};
use crate::work::AppliedSummary;

/// Trees in running and queued jobs, and so the most that a key finds ahead of it on its turn.
const MAX_CERTIFYING_COUNT: usize = 32;
const MAX_JOB_TREE_COUNT: usize = 8;

#[derive(Clone, Debug)]
pub(super) struct Certification {
    /// The keys that may have a built tree below their ceiling without a certificate.
    keys: BTreeMap<KeyIndex, Option<CeilingRaise>>,
    /// The keys from before this leader that `keys` does not account for yet.
    unvisited_indexes: std::ops::Range<u32>,
    running: BTreeSet<TreeId>,
    /// The key of the latest job.
    last_key: Option<KeyIndex>,
}

#[derive(Clone, Copy, Debug)]
struct CeilingRaise {
    entry_index: u64,
    earlier_ceiling: u64,
}

impl Certification {
    pub fn new(state: &LedgerState) -> Self {
        let unvisited_indexes = 0..state.keys.len() as u32;
        Self { keys: BTreeMap::new(), unvisited_indexes, running: BTreeSet::new(), last_key: None }
    }

    pub fn get_metrics(&self) -> StageMetrics {
        let (in_flight, limit) = (self.running.len(), MAX_CERTIFYING_COUNT);
        StageMetrics { name: "certify_trees", in_flight, limit, ..StageMetrics::default() }
    }

    pub fn add_key(&mut self, key_index: KeyIndex) {
        self.keys.entry(key_index).or_default();
    }

    /// Notes that the entry at `entry_index` raises the key's ceiling from `earlier_ceiling`.
    pub fn add_raise(&mut self, key_index: KeyIndex, entry_index: u64, earlier_ceiling: u64) {
        self.keys.insert(key_index, Some(CeilingRaise { entry_index, earlier_ceiling }));
    }

    /// Returns the trees of the next job, all of one key. Keys take turns, so that no key's backlog
    /// keeps another's tree waiting. The applier checks each tree again, against the committed state.
    pub fn list_trees_to_certify(
        &mut self,
        state: &LedgerState,
        summary: &AppliedSummary,
    ) -> Vec<TreeId> {
        if self.running.len() + MAX_JOB_TREE_COUNT > MAX_CERTIFYING_COUNT {
            return Vec::new();
        }
        let applied_index = summary.mark.map(|mark| mark.position.index);
        let max_index = applied_index.min(summary.header.get_accepted_index());
        for index in self.unvisited_indexes.by_ref().take(MAX_VISITED_KEY_COUNT) {
            self.keys.entry(KeyIndex(index)).or_default();
        }
        self.keys.retain(|key_index, raise| {
            raise.take_if(|raise| Some(raise.entry_index) <= applied_index);
            state.get_key(*key_index).list_uncertified_trees().next().is_some()
        });
        let last_key = self.last_key;
        let later_keys = self.keys.iter().filter(|(key_index, _)| Some(**key_index) > last_key);
        let earlier_keys = self.keys.iter().filter(|(key_index, _)| Some(**key_index) <= last_key);
        for (key_index, raise) in later_keys.chain(earlier_keys) {
            let key = state.get_key(*key_index);
            let ceiling = raise.map_or(key.leaves.ceiling, |raise| raise.earlier_ceiling);
            let new_ids = key.list_uncertified_trees().filter_map(|(tree_index, tree)| {
                let tree_id = TreeId { key_id: key.identity.id, tree_index };
                let is_committed = Some(tree.built_index) <= max_index
                    && (u64::from(tree_index) * key.get_tree_len() < ceiling
                        || is_mutant!(CertifiesAboveCeiling));
                (is_committed && self.running.insert(tree_id)).then_some(tree_id)
            });
            let tree_ids: Vec<_> = new_ids.take(MAX_JOB_TREE_COUNT).collect();
            if !tree_ids.is_empty() {
                self.last_key = Some(*key_index);
                return tree_ids;
            }
        }
        Vec::new()
    }

    pub fn store_certificates(
        &mut self,
        entry: &mut EntryBuilder,
        certificates: Vec<(TreeId, Option<Bytes>)>,
    ) {
        for (tree_id @ TreeId { key_id, tree_index }, certificate) in certificates {
            let accepted_index = entry.get_state().header.get_accepted_index();
            if self.running.remove(&tree_id)
                && let Some(certificate) = certificate
                && let Some(&key_index) = entry.get_state().key_ids.get(&key_id)
                && entry.get_state().get_key(key_index).is_certifiable(tree_index, accepted_index)
            {
                entry.decide(Decision::StoreCertificate { key_index, tree_index, certificate });
            }
        }
    }
}
