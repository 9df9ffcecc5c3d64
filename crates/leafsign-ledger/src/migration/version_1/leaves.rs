//! The lease policy, by which every replica chose each request's leaf.

use std::collections::BTreeMap;
use std::ops::Range;

use leafsign_protocol::SessionId;
use serde::Deserialize;

use crate::state::{MICROS_PER_SECOND, RangeQueue, TokenBucket};

const LEASE_DURATION_US: u64 = 2 * MICROS_PER_SECOND;
const SHRINK_TIMEOUT_US: u64 = 10 * MICROS_PER_SECOND;
const IDLE_TIMEOUT_US: u64 = 120 * MICROS_PER_SECOND;
const MAX_LEASE_DIVISOR: u64 = 64;
const MAX_TARGET_PER_SPENT_LEAF: u64 = 8;

#[derive(Deserialize)]
pub struct Leaves {
    pub capacity: u64,
    pub spent: u64,
    leased: u64,
    pub skipped_by_restore: u64,
    pub skipped_by_faulty_tree: u64,
    pub frontier: u64,
    pub pacing: TokenBucket,
    min_lease_leaf_count: u64,
    returned: RangeQueue,
    leases: BTreeMap<SessionId, Lease>,
}

#[derive(Default, Deserialize)]
struct Lease {
    ranges: RangeQueue,
    target_len: u64,
    spent_since_refill: u64,
    refilled_us: u64,
    used_us: u64,
}

#[derive(Clone, Copy)]
pub struct LeaseRequest {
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
            min_lease_leaf_count: if affords_subtrees { subtree_len } else { 1 },
            returned: RangeQueue::default(),
            leases: BTreeMap::new(),
        }
    }

    pub fn get_unspent(&self) -> u64 {
        self.get_remaining() + self.leased
    }

    pub fn get_paced_end(&self, now_us: u64) -> u64 {
        self.frontier + self.pacing.get_level(now_us)
    }

    /// Returns the unspent leaves below the frontier, leased or not.
    pub fn collect_unspent(&self) -> RangeQueue {
        let mut unspent = self.returned.clone();
        let leased = self.leases.values().flat_map(|lease| lease.ranges.iter());
        leased.for_each(|range| unspent.push_range(range.clone()));
        unspent
    }

    pub fn is_unspent(&self, leaf: u64) -> bool {
        let leased = self.leases.values().flat_map(|lease| lease.ranges.iter());
        leaf >= self.frontier || self.returned.iter().chain(leased).any(|it| it.contains(&leaf))
    }

    /// Returns whether [`Self::spend_leaf`] would return a leaf.
    pub fn has_spendable_leaf(&self, now_us: u64, certified_end: u64) -> bool {
        self.leased + self.returned.get_leaf_count() > 0
            || self.frontier < certified_end.min(self.get_paced_end(now_us))
    }

    pub fn spend_leaf(&mut self, request: LeaseRequest, certified_end: u64) -> Option<u64> {
        if self
            .leases
            .get(&request.session_id)
            .is_none_or(|lease| lease.ranges.get_leaf_count() == 0)
        {
            let limit = certified_end.min(self.get_paced_end(request.now_us));
            if self.returned.get_leaf_count() == 0 && self.frontier >= limit {
                self.reclaim_largest_lease()?;
            }
            self.refill_lease(request, certified_end);
        }
        let lease = self.leases.get_mut(&request.session_id).expect("the lease was just refilled");
        let leaf = lease.ranges.pop_front(1).expect("the lease was just refilled").start;
        lease.spent_since_refill += 1;
        lease.used_us = request.now_us;
        self.leased -= 1;
        self.spent += 1;
        Some(leaf)
    }

    pub fn extend_lease(&mut self, request: LeaseRequest, certified_end: u64) {
        let is_low = |lease: &Lease| {
            lease.ranges.get_leaf_count() < (lease.target_len / 2).max(request.min_lease_len)
        };
        if self.leases.get(&request.session_id).is_some_and(is_low) {
            self.refill_lease(request, certified_end);
        }
    }

    pub fn end_lease(&mut self, session_id: SessionId) {
        self.shrink_lease(session_id, 0);
        self.leases.remove(&session_id);
    }

    pub fn expire_idle_leases(&mut self, now_us: u64) {
        let (returned_count, min_count) =
            (self.returned.get_leaf_count(), self.min_lease_leaf_count);
        self.leases.retain(|_, lease| {
            let idle_us = now_us - lease.used_us;
            if idle_us > IDLE_TIMEOUT_US {
                lease.ranges.move_tail(0, &mut self.returned);
            } else if idle_us > SHRINK_TIMEOUT_US && lease.ranges.get_leaf_count() > min_count {
                lease.ranges.move_tail(min_count, &mut self.returned);
                lease.target_len = min_count;
            }
            idle_us <= IDLE_TIMEOUT_US
        });
        self.leased -= self.returned.get_leaf_count() - returned_count;
    }

    pub fn skip_faulty(&mut self, range: &Range<u64>, now_us: u64) {
        let leased_count: u64 =
            self.leases.values_mut().map(|lease| lease.ranges.remove_range(range)).sum();
        let unleased_count = range.end.saturating_sub(self.frontier);
        self.leased -= leased_count;
        self.frontier += unleased_count;
        self.pacing.withdraw(unleased_count, now_us);
        self.skipped_by_faulty_tree +=
            leased_count + unleased_count + self.returned.remove_range(range);
    }

    pub fn skip_below(&mut self, bound: u64, now_us: u64) {
        self.skipped_by_restore += self.get_unspent() - (self.capacity - bound);
        (self.leases, self.leased, self.returned) = Default::default();
        self.frontier = bound;
        self.pacing.clear(now_us);
    }

    fn get_remaining(&self) -> u64 {
        self.capacity - self.frontier + self.returned.get_leaf_count()
    }

    fn refill_lease(&mut self, request: LeaseRequest, certified_end: u64) {
        let (now_us, unit) = (request.now_us, self.min_lease_leaf_count);
        let max_len = self.pacing.burst.min(self.get_remaining()) / MAX_LEASE_DIVISOR;
        let limit = certified_end.min(self.get_paced_end(now_us));
        let lease = self.leases.entry(request.session_id).or_default();
        let max_target_len = (lease.spent_since_refill * MAX_TARGET_PER_SPENT_LEAF)
            .clamp(lease.target_len, lease.target_len * 2);
        lease.target_len = (lease.spent_since_refill * LEASE_DURATION_US
            / (now_us - lease.refilled_us).max(1))
        .clamp(lease.target_len / 2, max_target_len)
        .min(max_len)
        .max(unit)
        .max(request.min_lease_len.min(self.capacity) * 5 / 4);
        (lease.spent_since_refill, lease.refilled_us) = (0, now_us);

        let earlier_count = lease.ranges.get_leaf_count();
        while lease.ranges.get_leaf_count() < lease.target_len {
            let missing_count = lease.target_len - lease.ranges.get_leaf_count();
            let Some(range) = self.returned.pop_front(missing_count.next_multiple_of(unit)) else {
                let end = (self.frontier + missing_count).next_multiple_of(unit).min(limit);
                if end > self.frontier {
                    lease.ranges.push_range(self.frontier..end);
                    self.pacing.withdraw(end - self.frontier, now_us);
                    self.frontier = end;
                }
                break;
            };
            lease.ranges.push_range(range);
        }
        self.leased += lease.ranges.get_leaf_count() - earlier_count;
    }

    fn reclaim_largest_lease(&mut self) -> Option<()> {
        let leases = self
            .leases
            .iter()
            .map(|(session_id, lease)| (lease.ranges.get_leaf_count(), *session_id));
        let (leaf_count, session_id) = leases.max().filter(|_| self.leased > 0)?;
        self.shrink_lease(session_id, leaf_count / 2);
        Some(())
    }

    fn shrink_lease(&mut self, session_id: SessionId, kept_count: u64) {
        if let Some(lease) = self.leases.get_mut(&session_id) {
            self.leased -= lease.ranges.get_leaf_count() - kept_count;
            lease.ranges.move_tail(kept_count, &mut self.returned);
        }
    }
}
