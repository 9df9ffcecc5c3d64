//! Chooses the trees that idle signers build long before their use, within a budget for the cluster.
//!
//! A pass over the keys finds those with too few built trees. Each step visits a bounded number of keys,
//! and lists a bounded number of trees.

use std::collections::{BTreeMap, VecDeque};

use leafsign_lms::KeyParams;
use leafsign_protocol::Refusal;

use crate::state::{Key, KeyIndex, LedgerState, SliceLayout};
use crate::timing::BUILD_AHEAD_SECONDS;

/// The slices that all keys together keep built: 537 million leaves of default keys, in 18 GB. The unit
/// is slices since each takes an offset in the state, however few leaves it has.
const BUDGET_SLICE_COUNT: u64 = 1 << 17;
const KEYS_PER_STEP: usize = 256;
/// More than the signers may be assigned at once, unless the trees are small.
const MAX_LISTED_TREE_COUNT: usize = 64;

#[derive(Clone, Debug, Default)]
pub(super) struct Prebuilding {
    /// The next key of the running pass.
    next_key_index: usize,
    running_pass: Pass,
    /// Its totals share the budget out. Before it exists, only fixed settings count.
    finished_pass: Option<Pass>,
    /// For each key that has had trees to build here, a tree below which none is unbuilt.
    first_unbuilt: BTreeMap<KeyIndex, u64>,
}

#[derive(Clone, Debug, Default)]
struct Pass {
    fixed_slice_count: u64,
    automatic_slice_count: u64,
    shortfalls: VecDeque<Shortfall>,
}

/// A key with unbuilt trees below its target. Those with a setting come first, then the smallest reserves.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
struct Shortfall {
    is_automatic: bool,
    built_leaf_count: u64,
    key_index: KeyIndex,
    end_tree_index: u64,
}

impl Prebuilding {
    /// Advances the pass over the first `key_count` keys, and returns the trees to build next.
    pub fn list_trees(&mut self, state: &LedgerState, key_count: usize) -> Vec<(KeyIndex, u32)> {
        let end = key_count.min(self.next_key_index + KEYS_PER_STEP);
        (self.next_key_index..end).for_each(|index| self.visit_key(state, KeyIndex(index as u32)));
        self.next_key_index = if end == key_count { 0 } else { end };
        if end == key_count {
            self.running_pass.shortfalls.make_contiguous().sort_unstable();
            self.finished_pass = Some(std::mem::take(&mut self.running_pass));
        }
        let Some(Pass { shortfalls, .. }) = &mut self.finished_pass else { return Vec::new() };
        let (mut trees, mut index) = (Vec::new(), 0);
        while trees.len() < MAX_LISTED_TREE_COUNT
            && let Some(&Shortfall { key_index, end_tree_index, .. }) = shortfalls.get(index)
        {
            let key = state.get_key(key_index);
            let start = advance_first_unbuilt(&mut self.first_unbuilt, key_index, key);
            if start >= end_tree_index {
                shortfalls.remove(index);
                continue;
            }
            let end = end_tree_index.min(start + (MAX_LISTED_TREE_COUNT - trees.len()) as u64);
            trees.extend((start..end).map(|tree_index| (key_index, tree_index as u32)));
            index += 1;
        }
        trees
    }

    fn visit_key(&mut self, state: &LedgerState, key_index: KeyIndex) {
        let key = state.get_key(key_index);
        let mut leaf_count = key.get_prebuilt_leaves(state.header.clock.wall_time_ms);
        let slice_count = count_slices(key.identity.params, leaf_count);
        let is_automatic = key.demand.fixed_prebuilt_leaves.is_none();
        if is_automatic {
            self.running_pass.automatic_slice_count += slice_count;
            leaf_count = self.finished_pass.as_ref().map_or(0, |pass| pass.get_share(leaf_count));
        } else {
            leaf_count += compute_margin(key, leaf_count);
            self.running_pass.fixed_slice_count += count_slices(key.identity.params, leaf_count);
        }
        let (frontier, tree_len) = (key.leaves.frontier, key.get_tree_len());
        let end_tree_index =
            (frontier + leaf_count).min(key.leaves.get_sector_end()).div_ceil(tree_len);
        // The next tree is built anyway.
        if leaf_count <= tree_len {
            return;
        }
        let start = advance_first_unbuilt(&mut self.first_unbuilt, key_index, key);
        if start < end_tree_index {
            let built_leaf_count = (start * tree_len).saturating_sub(frontier);
            let shortfall = Shortfall { is_automatic, built_leaf_count, key_index, end_tree_index };
            self.running_pass.shortfalls.push_back(shortfall);
        }
    }
}

impl Pass {
    /// Returns the part of an automatic target that fits into what the fixed ones leave of the budget.
    fn get_share(&self, leaf_count: u64) -> u64 {
        let free_count = BUDGET_SLICE_COUNT.saturating_sub(self.fixed_slice_count);
        let share = u128::from(leaf_count) * u128::from(free_count.min(self.automatic_slice_count));
        share.checked_div(self.automatic_slice_count.into()).unwrap_or(0) as u64
    }
}

/// Checks a fixed `leaf_count` for a key of `params`, which is new unless it has a `key_index`.
pub fn check_prebuilt_leaves(
    state: &LedgerState,
    key_index: Option<KeyIndex>,
    params: KeyParams,
    leaf_count: Option<u64>,
) -> Result<(), Refusal> {
    let refuse = |cause: String| Err(Refusal::InvalidRequest(cause));
    if !state.header.has_version_5() {
        return refuse("prebuilt_leaves needs cluster version 5; finish the upgrade".into());
    }
    let (leaf_count, capacity) = (leaf_count.unwrap_or(0), params.capacity());
    if leaf_count > 0 && key_index.is_some_and(|index| state.get_key(index).is_retired()) {
        return Err(Refusal::KeyRetired);
    }
    if leaf_count > capacity {
        return refuse(format!(
            "prebuilt_leaves is {leaf_count}, but the key has {capacity} leaves"
        ));
    }
    let count_fixed_slices = |(_, key): (_, &Key)| {
        count_slices(key.identity.params, key.find_fixed_prebuilt_leaves().unwrap_or(0))
    };
    let other_keys = state.list_keys().filter(|(index, _)| Some(*index) != key_index);
    let free_count = BUDGET_SLICE_COUNT.saturating_sub(other_keys.map(count_fixed_slices).sum());
    if count_slices(params, leaf_count) > free_count {
        return refuse(format!(
            "prebuilt_leaves is {leaf_count}, but the cluster's budget has room for {} leaves of this key; \
             lower it here or on other keys",
            free_count * get_slice_len(params)
        ));
    }
    Ok(())
}

/// Returns the leaves beyond an announced `leaf_count` that keep the ordinary lookahead from building while
/// the last announced ones are spent. It suffices if those take at least a minute.
fn compute_margin(key: &Key, leaf_count: u64) -> u64 {
    let rate = (leaf_count / 60).min(key.leaves.pacing.rate);
    if leaf_count == 0 { 0 } else { key.get_tree_len() + BUILD_AHEAD_SECONDS * rate }
}

/// A key of one level is built whole when it is created.
fn count_slices(params: KeyParams, leaf_count: u64) -> u64 {
    params.lower().map_or(0, |_| leaf_count.div_ceil(get_slice_len(params)))
}

fn get_slice_len(params: KeyParams) -> u64 {
    params.bottom().leaf_count() / u64::from(SliceLayout(params.bottom()).get_slice_count())
}

fn advance_first_unbuilt(
    indexes: &mut BTreeMap<KeyIndex, u64>,
    key_index: KeyIndex,
    key: &Key,
) -> u64 {
    let index = indexes.entry(key_index).or_default();
    *index = key.find_unbuilt_tree(*index);
    *index
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::state::Tree;
    use crate::state::tests::fixture::{Fixture, KEY};

    const TREE_LEN: u64 = 1 << 15;
    const BUDGET_TREE_COUNT: u64 = BUDGET_SLICE_COUNT / 8;

    /// Returns a state with one key per pair of a fixed setting and a day's use, both in trees.
    fn create_state(keys: &[(Option<u64>, u64)]) -> LedgerState {
        let fixture = Fixture::new("h5w8/h15w8", 100_000);
        let (mut template, mut state) = (fixture.get_key().clone(), fixture.state.clone());
        template.identity.params = KeyParams::parse("h15w8/h15w8", Default::default()).unwrap();
        (template.leaves.capacity, template.leaves.recovery_leaves) = (1 << 30, 1 << 27);
        (template.trees, template.first_uncertified) = Default::default();
        let create_key = |&(fixed_count, used_count): &(Option<u64>, u64)| {
            let mut key = template.clone();
            Arc::make_mut(&mut key.demand).fixed_prebuilt_leaves =
                fixed_count.map(|it| it * TREE_LEN);
            key.record_demand(state.header.clock.wall_time_ms);
            key.leaves.spent = used_count * TREE_LEN;
            key.into()
        };
        state.keys = keys.iter().map(create_key).collect();
        state.header.cluster_version = 5;
        state
    }

    /// Builds what is listed until nothing is, and returns the key of each tree in turn.
    fn build_trees(state: &mut LedgerState) -> Vec<u32> {
        let (mut prebuilding, mut keys, mut idle_count) = (Prebuilding::default(), Vec::new(), 0);
        while idle_count < 10 {
            let trees = prebuilding.list_trees(state, state.keys.len());
            assert!(trees.len() <= MAX_LISTED_TREE_COUNT);
            idle_count = if trees.is_empty() { idle_count + 1 } else { 0 };
            for (key_index, tree_index) in trees {
                let key = crate::state::SharedKey::make_mut(
                    state.keys.get_mut(key_index.0 as usize).unwrap(),
                );
                let tree =
                    Tree { slice_offsets: [].into(), built_index: 0, certificate_offset: None };
                key.trees.insert_mut(tree_index, tree);
                keys.push(key_index.0);
            }
        }
        keys
    }

    fn count_trees(state: &LedgerState) -> Vec<u64> {
        state.keys.iter().map(|key| key.trees.size() as u64).collect()
    }

    #[test]
    fn builds_the_setting_first_and_otherwise_the_busiest_day() {
        let mut state =
            create_state(&[(None, 200), (None, 0), (Some(100), 500), (Some(0), 500), (None, 3)]);
        let keys = build_trees(&mut state);
        // The margin is one tree, and 8 of the 60 s in which the setting could be spent.
        assert_eq!(count_trees(&state), [200, 0, 100 + 1 + 14, 0, 3]);
        assert_eq!(keys[..115], [2; 115]);
        let last_small_index = keys.iter().rposition(|key| *key == 4).unwrap();
        assert!(last_small_index < 215, "a small key waited for {last_small_index} trees");
    }

    #[test]
    fn shares_the_rest_of_the_budget_in_proportion() {
        let quarter = BUDGET_TREE_COUNT / 4;
        let mut state =
            create_state(&[(None, 3 * quarter), (Some(2 * quarter), 0), (None, quarter)]);
        build_trees(&mut state);
        // The margin is one tree, and 8 s at the key's `max_rate`.
        let (margin, half) = (1 + 25, 2 * quarter);
        let shares = [3, 1].map(|weight| ((half - margin) * weight).div_ceil(4));
        assert_eq!(count_trees(&state), [shares[0], half + margin, shares[1]]);

        let params = state.get_key(KEY).identity.params;
        let check = |key_index, leaf_count| {
            check_prebuilt_leaves(&state, key_index, params, Some(leaf_count))
        };
        let free_count = 2 * quarter * TREE_LEN;
        assert_eq!(
            [check(None, free_count), check(Some(KeyIndex(1)), 2 * free_count)],
            [Ok(()), Ok(())]
        );
        let error = check(Some(KEY), free_count + 1).unwrap_err().to_string();
        assert!(error.contains(&format!("room for {free_count} leaves")), "{error}");
    }

    #[test]
    fn retired_key_gets_no_trees_and_none_of_the_budget() {
        let mut state = create_state(&[(Some(BUDGET_TREE_COUNT), 0), (None, 3)]);
        let key = crate::state::SharedKey::make_mut(state.keys.get_mut(0).unwrap());
        Arc::make_mut(key.controls.get_or_insert_default()).recorded.is_retired = true;
        build_trees(&mut state);
        assert_eq!(count_trees(&state), [0, 3]);
        let params = state.get_key(KEY).identity.params;
        let check = |index| check_prebuilt_leaves(&state, Some(KeyIndex(index)), params, Some(1));
        assert_eq!([0, 1].map(check), [Err(Refusal::KeyRetired), Ok(())]);
    }

    #[test]
    fn builds_nothing_beyond_the_sector_or_for_a_frozen_key_without_a_setting() {
        let mut keys = vec![(None, 0); 600];
        keys.extend([(Some(100), 0), (None, 100), (Some(5), 0)]);
        let mut state = create_state(&keys);
        crate::state::SharedKey::make_mut(state.keys.get_mut(600).unwrap())
            .leaves
            .recovery_leaves = (1 << 30) - 7 * TREE_LEN;
        for index in [601, 602] {
            crate::state::SharedKey::make_mut(state.keys.get_mut(index).unwrap()).is_frozen = true;
        }
        build_trees(&mut state);
        assert_eq!(count_trees(&state)[599..], [0, 7, 0, 5 + 2]);
    }
}
