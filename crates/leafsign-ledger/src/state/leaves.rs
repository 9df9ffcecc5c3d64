//! The leaves of one key: frontier, pacing, leases and counters.
//!
//! Every leaf below the frontier is in exactly one of: spent, skipped, one lease, `returned`.

use std::hint::black_box;
use std::ops::Range;

use leafsign_protocol::SessionId;
use serde::{Deserialize, Serialize};

use super::hashed_map::HashedMap;
use super::ranges::RangeQueue;
use super::rate::{MICROS_PER_SECOND, TokenBucket};

/// A lease aims to hold this much of its signer's traffic.
const LEASE_DURATION_US: u64 = 2 * MICROS_PER_SECOND;
/// An idle lease shrinks to one granule after this time.
const SHRINK_TIMEOUT_US: u64 = 10 * MICROS_PER_SECOND;
/// An idle lease ends after this time. A signer keeps a cold key's subtree cached until then.
const IDLE_TIMEOUT_US: u64 = 120 * MICROS_PER_SECOND;
/// One lease gets at most this fraction of the burst and of the remaining leaves.
const MAX_LEASE_DIVISOR: u64 = 64;
/// A lease's target grows to at most this multiple of the leaves spent since its last refill.
const MAX_TARGET_PER_SPENT_LEAF: u64 = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Leaves {
    pub capacity: u64,
    pub spent: u64,
    pub leased: u64,
    pub skipped_by_restore: u64,
    pub skipped_by_faulty_tree: u64,
    /// The lowest leaf never leased.
    pub frontier: u64,
    pub pacing: TokenBucket,
    /// The smallest lease: a whole subtree if the key can afford one per signer, else one leaf.
    granule_len: u64,
    returned: RangeQueue,
    leases: HashedMap<SessionId, Lease>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Lease {
    ranges: RangeQueue,
    target_len: u64,
    spent_since_refill: u64,
    refilled_us: u64,
    used_us: u64,
}

/// Who asks for leaves, and when.
#[derive(Clone, Copy)]
pub struct Lessee {
    pub session_id: SessionId,
    pub min_lease_len: u64,
    pub now_us: u64,
}

impl Leaves {
    pub fn new(capacity: u64, subtree_len: u64, pacing: TokenBucket) -> Self {
        let affords_subtrees = pacing.burst >= 128 * subtree_len && capacity >= 1024 * subtree_len;
        Self {
            capacity,
            spent: 0,
            leased: 0,
            skipped_by_restore: 0,
            skipped_by_faulty_tree: 0,
            frontier: 0,
            pacing,
            granule_len: if affords_subtrees { subtree_len } else { 1 },
            returned: RangeQueue::default(),
            leases: HashedMap::default(),
        }
    }

    pub fn get_skipped(&self) -> u64 {
        self.skipped_by_restore + self.skipped_by_faulty_tree
    }

    pub fn get_remaining(&self) -> u64 {
        self.capacity - self.frontier + self.returned.get_leaf_count()
    }

    /// Returns the count of leaves that are neither spent nor skipped.
    pub fn get_unspent(&self) -> u64 {
        self.get_remaining() + self.leased
    }

    /// `bound` must not be below the frontier.
    pub fn count_unspent_below(&self, bound: u64) -> u64 {
        self.get_unspent() - (self.capacity - bound)
    }

    pub fn get_ceiling(&self, now_us: u64) -> u64 {
        self.frontier + self.pacing.get_level(now_us)
    }

    pub fn get_lease(&self, session_id: SessionId) -> Option<&RangeQueue> {
        self.leases.get(&session_id).map(|lease| &lease.ranges)
    }

    /// Reads the fields of the session's lease that a binding uses.
    pub fn prefetch_lease(&self, session_id: SessionId) {
        if let Some(lease) = self.leases.get(&session_id) {
            black_box((lease.ranges.get_leaf_count(), lease.used_us));
        }
    }

    pub fn list_lease_lens(&self) -> impl Iterator<Item = (SessionId, u64)> {
        self.leases.iter().map(|(session_id, lease)| (*session_id, lease.ranges.get_leaf_count()))
    }

    /// Spends the next leaf of the lessee's lease. `usable_end` is the end of the certified trees.
    pub fn spend_leaf(&mut self, lessee: Lessee, usable_end: u64) -> Option<u64> {
        let lease = match self.leases.get_mut(&lessee.session_id) {
            Some(lease) if lease.ranges.get_leaf_count() > 0 => lease,
            _ => {
                if self.returned.get_leaf_count() == 0
                    && self.frontier >= usable_end.min(self.get_ceiling(lessee.now_us))
                {
                    self.reclaim_largest_lease()?;
                }
                self.refill_lease(lessee, usable_end);
                self.leases.get_mut(&lessee.session_id).expect("the lease was just refilled")
            }
        };
        let leaf = lease.ranges.pop_front(1).expect("the lease was just refilled").start;
        lease.spent_since_refill += 1;
        lease.used_us = lessee.now_us;
        self.leased -= 1;
        self.spent += 1;
        Some(leaf)
    }

    /// Refills a half-used lease, so that its signer can compute the next subtrees in advance.
    pub fn extend_lease(&mut self, lessee: Lessee, usable_end: u64) {
        if self.leases.get(&lessee.session_id).is_some_and(|lease| {
            lease.ranges.get_leaf_count() < (lease.target_len / 2).max(lessee.min_lease_len)
        }) {
            self.refill_lease(lessee, usable_end);
        }
        self.check_counters();
    }

    pub fn end_lease(&mut self, session_id: SessionId) {
        self.shrink_lease(session_id, 0);
        self.leases.remove(&session_id);
    }

    pub fn expire_idle_leases(&mut self, now_us: u64) {
        let returned_before = self.returned.get_leaf_count();
        let is_expired = |lease: &Lease| now_us - lease.used_us > IDLE_TIMEOUT_US;
        let is_oversized = |lease: &Lease| {
            now_us - lease.used_us > SHRINK_TIMEOUT_US
                && lease.ranges.get_leaf_count() > self.granule_len
        };
        for session_id in self.leases.select_keys(|lease| is_expired(lease) || is_oversized(lease))
        {
            let lease = self.leases.get_mut(&session_id).expect("a selected lease exists");
            if is_expired(lease) {
                lease.ranges.move_tail(0, &mut self.returned);
                self.leases.remove(&session_id);
            } else {
                lease.ranges.move_tail(self.granule_len, &mut self.returned);
                lease.target_len = self.granule_len;
            }
        }
        self.leased -= self.returned.get_leaf_count() - returned_before;
        self.check_counters();
    }

    /// Skips the unspent leaves of a range that starts below the frontier.
    pub fn skip_faulty(&mut self, range: &Range<u64>, now_us: u64) {
        let mut leased_count = 0;
        self.leases.update_values(|lease| leased_count += lease.ranges.remove_range(range));
        let unleased_count = range.end.saturating_sub(self.frontier);
        self.leased -= leased_count;
        self.frontier += unleased_count;
        self.pacing.withdraw(unleased_count, now_us);
        self.skipped_by_faulty_tree +=
            leased_count + unleased_count + self.returned.remove_range(range);
        self.check_counters();
    }

    /// Skips every unspent leaf below `bound`, and sets the frontier and the ceiling to it.
    pub fn skip_below(&mut self, bound: u64, now_us: u64) {
        assert!(
            (self.frontier..=self.capacity).contains(&bound),
            "restore bound {bound} is outside frontier {} to capacity {}",
            self.frontier,
            self.capacity
        );
        self.skipped_by_restore += self.count_unspent_below(bound);
        self.leases = HashedMap::default();
        self.leased = 0;
        self.returned = RangeQueue::default();
        self.frontier = bound;
        self.pacing.clear(now_us);
        self.check_counters();
    }

    fn refill_lease(&mut self, lessee: Lessee, usable_end: u64) {
        let max_len = self.pacing.burst.min(self.get_remaining()) / MAX_LEASE_DIVISOR;
        let limit = usable_end.min(self.get_ceiling(lessee.now_us));
        let lease = self.leases.get_or_insert_default(lessee.session_id);
        let elapsed_us = lessee.now_us - lease.refilled_us;
        // A refill that found no leaves repeats at every batch, so growth needs use as well as a rate.
        let max_target_len = (lease.spent_since_refill * MAX_TARGET_PER_SPENT_LEAF)
            .clamp(lease.target_len, lease.target_len * 2);
        lease.target_len = (lease.spent_since_refill * LEASE_DURATION_US / elapsed_us.max(1))
            .clamp(lease.target_len / 2, max_target_len)
            .min(max_len)
            .max(self.granule_len)
            .max(lessee.min_lease_len.min(self.capacity) * 5 / 4);
        lease.spent_since_refill = 0;
        lease.refilled_us = lessee.now_us;

        let leaf_count_before = lease.ranges.get_leaf_count();
        while lease.ranges.get_leaf_count() < lease.target_len {
            let missing_count = lease.target_len - lease.ranges.get_leaf_count();
            let Some(range) =
                self.returned.pop_front(missing_count.next_multiple_of(self.granule_len))
            else {
                // Ending on a subtree boundary keeps two signers from computing the same subtree.
                let end =
                    (self.frontier + missing_count).next_multiple_of(self.granule_len).min(limit);
                if end > self.frontier {
                    lease.ranges.push_range(self.frontier..end);
                    self.pacing.withdraw(end - self.frontier, lessee.now_us);
                    self.frontier = end;
                }
                break;
            };
            lease.ranges.push_range(range);
        }
        self.leased += lease.ranges.get_leaf_count() - leaf_count_before;
    }

    /// Takes half of the largest lease back, so that no request is refused while a leaf is idle.
    fn reclaim_largest_lease(&mut self) -> Option<()> {
        if self.leased == 0 {
            return None;
        }
        let (session_id, leaf_count) =
            self.list_lease_lens().max_by_key(|(_, leaf_count)| *leaf_count)?;
        self.shrink_lease(session_id, leaf_count / 2);
        Some(())
    }

    fn shrink_lease(&mut self, session_id: SessionId, kept_count: u64) {
        if let Some(lease) = self.leases.get_mut(&session_id) {
            self.leased -= lease.ranges.get_leaf_count() - kept_count;
            lease.ranges.move_tail(kept_count, &mut self.returned);
        }
    }

    /// Asserts that the counters add up to the capacity (I6).
    fn check_counters(&self) {
        assert_eq!(
            self.spent + self.get_skipped() + self.leased + self.get_remaining(),
            self.capacity,
            "spent + skipped + leased + remaining differs from capacity"
        );
    }
}
