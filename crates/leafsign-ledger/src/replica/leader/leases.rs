//! Sizes leases by their signer's traffic, and takes idle ones back.

use std::collections::HashMap;

use foldhash::fast::FixedState;

use super::ceiling_manager::{CeilingManager, get_max_reserve};
use super::entry::EntryBuilder;
use crate::Policy;
use crate::state::{Decision, Key, KeyIndex, LedgerState, MICROS_PER_SECOND, RangeQueue};
use crate::work::AppliedSummary;

/// An idle lease shrinks to the smallest size after this time.
const SHRINK_TIMEOUT_US: u64 = 10 * MICROS_PER_SECOND;
/// An idle lease ends after this time. A signer keeps a cold key's subtree cached until then.
const IDLE_TIMEOUT_US: u64 = 120 * MICROS_PER_SECOND;
/// A key that leases whole subtrees can afford this many at once, and one lease gets at most twice
/// this fraction of what the key may lease.
const LEASE_SHARE_COUNT: u64 = 128;

#[derive(Clone, Debug)]
pub(super) struct Leases {
    policy: Policy,
    /// By key and session.
    usage: HashMap<(KeyIndex, u64), LeaseUsage, FixedState>,
}

#[derive(Clone, Copy, Debug)]
struct LeaseUsage {
    target_count: u64,
    /// The size that the lease would have if none of it had been spent since its last refill.
    refilled_count: u64,
    refilled_us: u64,
    used_us: u64,
}

impl Leases {
    pub fn new(policy: Policy) -> Self {
        Self { policy, usage: HashMap::default() }
    }

    /// Returns the first leaf of the session's lease, after refilling an empty one.
    pub fn find_leased_leaf(
        &mut self,
        entry: &mut EntryBuilder,
        ceilings: &mut CeilingManager,
        summary: &AppliedSummary,
        key_index: KeyIndex,
        session: u64,
    ) -> Option<u64> {
        let get_first_leaf =
            |state: &LedgerState| Some(get_lease(state, key_index, session)?.iter().next()?.start);
        get_first_leaf(entry.get_state()).or_else(|| {
            let key = entry.get_state().get_key(key_index);
            if key.leaves.returned.get_leaf_count() == 0
                && key.leaves.frontier >= get_lease_limit(entry.get_state(), key)
            {
                self.reclaim_largest_lease(entry, key_index, session);
            }
            self.refill_lease(entry, ceilings, summary, key_index, session);
            get_first_leaf(entry.get_state())
        })
    }

    /// Refills a half-used lease, so that its signer can load the next subtrees in advance.
    pub fn record_lease_use(
        &mut self,
        entry: &mut EntryBuilder,
        ceilings: &mut CeilingManager,
        summary: &AppliedSummary,
        key_index: KeyIndex,
        session: u64,
    ) {
        let state = entry.get_state();
        let (leaf_count, now_us) =
            (count_leased(state, key_index, session), state.header.clock.elapsed_us);
        let min_count = state.sessions.open[&session].min_lease_len;
        let usage = self.get_usage(state, key_index, session);
        usage.used_us = now_us;
        if leaf_count < (usage.target_count / 2).max(min_count) {
            self.refill_lease(entry, ceilings, summary, key_index, session);
        }
    }

    pub fn shrink_idle_leases(&mut self, entry: &mut EntryBuilder, key_index: KeyIndex) {
        let (key, now_us) =
            (entry.get_state().get_key(key_index), entry.get_state().header.clock.elapsed_us);
        let min_count = get_min_lease_count(key);
        for session in key.leaves.leases.select_keys(|_| true) {
            let leaf_count = count_leased(entry.get_state(), key_index, session);
            let usage = self.get_usage(entry.get_state(), key_index, session);
            let kept_count = match now_us - usage.used_us {
                IDLE_TIMEOUT_US.. => 0,
                SHRINK_TIMEOUT_US.. if leaf_count > min_count => min_count,
                _ => continue,
            };
            (usage.target_count, usage.refilled_count) = (kept_count, kept_count);
            if kept_count == 0 {
                self.usage.remove(&(key_index, session));
            }
            entry.decide(Decision::ShrinkLease { key_index, session, kept_count });
        }
    }

    pub fn remove_closed_sessions(&mut self, state: &LedgerState) {
        self.usage.retain(|(_, session), _| state.sessions.open.contains_key(session));
    }

    fn refill_lease(
        &mut self,
        entry: &mut EntryBuilder,
        ceilings: &mut CeilingManager,
        summary: &AppliedSummary,
        key_index: KeyIndex,
        session: u64,
    ) {
        let state = entry.get_state();
        let (key, policy) = (state.get_key(key_index), self.policy);
        let (limit, min_count) = (get_lease_limit(state, key), get_min_lease_count(key));
        let shared_count =
            key.leaves.pacing.burst.min(key.leaves.get_remaining()).min(4 * get_max_reserve(key));
        let requested_count = state.sessions.open[&session].min_lease_len.min(key.leaves.capacity);
        let (leaf_count, now_us) =
            (count_leased(state, key_index, session), state.header.clock.elapsed_us);
        let usage = self.get_usage(state, key_index, session);
        let spent_count = usage.refilled_count.saturating_sub(leaf_count);
        // A refill that found no leaves repeats at every batch, so growth needs use as well as a rate.
        let max_target_count = (spent_count * policy.max_target_per_spent_leaf)
            .clamp(usage.target_count, usage.target_count * 2);
        let duration_us = policy.lease_duration.as_micros() as u64;
        let target_count = (spent_count * duration_us / (now_us - usage.refilled_us).max(1))
            .clamp(usage.target_count / 2, max_target_count)
            .min(2 * shared_count / LEASE_SHARE_COUNT)
            .max(min_count)
            .max(requested_count * 5 / 4);
        (usage.target_count, usage.refilled_us) = (target_count, now_us);
        loop {
            let (leaves, leaf_count) = (
                &entry.get_state().get_key(key_index).leaves,
                count_leased(entry.get_state(), key_index, session),
            );
            let missing_count = target_count.saturating_sub(leaf_count);
            let leaves = match leaves.returned.iter().next() {
                Some(range) => {
                    range.start
                        ..range
                            .end
                            .min(range.start + missing_count.next_multiple_of(min_count))
                            .min(limit)
                }
                // Ending on a subtree boundary keeps two signers from loading the same subtree.
                None => {
                    leaves.frontier
                        ..(leaves.frontier + missing_count).next_multiple_of(min_count).min(limit)
                }
            };
            if missing_count == 0 || leaves.is_empty() {
                break;
            }
            entry.decide(Decision::Lease { key_index, session, leaves });
            assert!(
                count_leased(entry.get_state(), key_index, session) > leaf_count,
                "the leader's own lease was refused"
            );
        }
        let leaf_count = count_leased(entry.get_state(), key_index, session);
        self.get_usage(entry.get_state(), key_index, session).refilled_count = leaf_count;
        if requested_count > 0 {
            ceilings.set_requested_count(key_index, target_count.saturating_sub(leaf_count));
        }
        ceilings.check_reserve(entry.get_state(), summary, key_index);
    }

    /// Takes half of the largest lease back, so that no request is refused while a leaf is idle.
    fn reclaim_largest_lease(
        &mut self,
        entry: &mut EntryBuilder,
        key_index: KeyIndex,
        own_session: u64,
    ) -> Option<()> {
        let leases = entry.get_state().get_key(key_index).leaves.leases.iter();
        let counts = leases.map(|(session, lease)| (lease.get_leaf_count(), *session));
        let (leaf_count, session) =
            counts.max().filter(|(count, session)| *count > 0 && *session != own_session)?;
        let (kept_count, usage) =
            (leaf_count / 2, self.get_usage(entry.get_state(), key_index, session));
        usage.refilled_count = usage.refilled_count.saturating_sub(leaf_count - kept_count);
        // An earlier batch of this entry is logged before this decision, so its leaves are gone by then.
        entry.decide(Decision::ShrinkLease { key_index, session, kept_count });
        Some(())
    }

    /// A lease from an earlier term starts with its present size as its target.
    fn get_usage(
        &mut self,
        state: &LedgerState,
        key_index: KeyIndex,
        session: u64,
    ) -> &mut LeaseUsage {
        self.usage.entry((key_index, session)).or_insert_with(|| {
            let lease = state.get_key(key_index).leaves.get_lease(session);
            let (target_count, now_us) =
                (lease.map_or(0, RangeQueue::get_leaf_count), state.header.clock.elapsed_us);
            LeaseUsage {
                target_count,
                refilled_count: target_count,
                refilled_us: now_us,
                used_us: now_us,
            }
        })
    }
}

fn get_lease_limit(state: &LedgerState, key: &Key) -> u64 {
    let ceiling = if leafsign_protocol::is_mutant!(LeasesAboveCeiling) {
        u64::MAX
    } else {
        key.leaves.ceiling
    };
    key.get_certified_end()
        .min(ceiling)
        .min(key.leaves.get_paced_end(state.header.clock.elapsed_us))
}

fn get_lease(state: &LedgerState, key_index: KeyIndex, session: u64) -> Option<&RangeQueue> {
    state.get_key(key_index).leaves.get_lease(session)
}

fn count_leased(state: &LedgerState, key_index: KeyIndex, session: u64) -> u64 {
    get_lease(state, key_index, session).map_or(0, RangeQueue::get_leaf_count)
}

/// Returns the smallest lease: a whole subtree if the key can afford one per signer, else one leaf.
fn get_min_lease_count(key: &Key) -> u64 {
    let subtree_count = u64::from(key.identity.params.bottom().subtree_leaf_count());
    let is_affordable =
        key.leaves.pacing.burst.min(get_max_reserve(key)) >= LEASE_SHARE_COUNT * subtree_count;
    if is_affordable { subtree_count } else { 1 }
}
