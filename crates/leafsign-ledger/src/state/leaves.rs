//! The leaves of one key: frontier, ceiling, pacing, leases and counters.
//!
//! Every leaf below the frontier is in exactly one of: spent, skipped, one lease, `returned`.

use std::ops::Range;

use leafsign_protocol::is_mutant;
use serde::{Deserialize, Serialize};

use super::check::{CheckFailure, ensure};
use super::hashed_map::HashedMap;
use super::ranges::RangeQueue;
use super::rate::TokenBucket;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Leaves {
    pub capacity: u64,
    pub spent: u64,
    pub leased: u64,
    /// The last leaves, which belong to later generations. The ceiling never enters them (G1).
    pub recovery_leaves: u64,
    /// Includes the skips of every other cold start.
    pub skipped_by_restore: u64,
    pub skipped_by_faulty_tree: u64,
    pub skipped_by_refusal: u64,
    pub skipped_by_import: u64,
    /// The lowest leaf never leased.
    pub frontier: u64,
    /// No leaf at or above it is leased. The reservation stores hold at least this value (S1).
    pub ceiling: u64,
    pub pacing: TokenBucket,
    /// Unspent leaves below the frontier that no lease holds.
    pub returned: RangeQueue,
    /// By session.
    pub leases: HashedMap<u64, RangeQueue>,
}

impl Leaves {
    pub fn new(capacity: u64, pacing: TokenBucket) -> Self {
        Self {
            capacity,
            spent: 0,
            leased: 0,
            recovery_leaves: 0,
            skipped_by_restore: 0,
            skipped_by_faulty_tree: 0,
            skipped_by_refusal: 0,
            skipped_by_import: 0,
            frontier: 0,
            ceiling: 0,
            pacing,
            returned: RangeQueue::default(),
            leases: HashedMap::default(),
        }
    }

    pub fn get_skipped(&self) -> u64 {
        self.skipped_by_restore
            + self.skipped_by_faulty_tree
            + self.skipped_by_refusal
            + self.skipped_by_import
    }

    /// Returns the end of the leaves that this generation may use.
    pub fn get_sector_end(&self) -> u64 {
        self.capacity - self.recovery_leaves
    }

    pub fn get_remaining(&self) -> u64 {
        self.get_sector_end() - self.frontier + self.returned.get_leaf_count()
    }

    /// Returns the count of this generation's leaves that are neither spent nor skipped.
    pub fn get_unspent(&self) -> u64 {
        self.get_remaining() + self.leased
    }

    /// Returns the leaves that a skip to `bound` would cost, or to the frontier if that is higher.
    pub fn count_unspent_below(&self, bound: u64) -> u64 {
        self.leased + self.returned.get_leaf_count() + bound.saturating_sub(self.frontier)
    }

    /// Returns how far pacing lets the frontier advance at `now_us`.
    pub fn get_paced_end(&self, now_us: u64) -> u64 {
        (self.frontier + self.pacing.get_level(now_us)).min(self.get_sector_end())
    }

    pub fn get_lease(&self, session: u64) -> Option<&RangeQueue> {
        self.leases.get(&session)
    }

    pub fn has_unspent(&self, leaves: Range<u64>) -> bool {
        self.clone().remove_unspent(leaves, self.pacing.updated_us) > 0
    }

    pub fn can_skip_below(&self, bound: u64) -> bool {
        (self.frontier..=self.capacity).contains(&bound)
    }

    pub(super) fn set_sector_end(&mut self, end: u64) {
        assert!(
            end >= self.ceiling.max(self.frontier),
            "sector end {end} is below a reserved leaf"
        );
        self.recovery_leaves = if is_mutant!(RaisesPastSector) { 0 } else { self.capacity - end };
        self.check_counters();
    }

    pub(super) fn raise_ceiling(&mut self, ceiling: u64) -> Result<(), CheckFailure> {
        ensure(ceiling <= self.get_sector_end(), CheckFailure::LeavesOverLimit)?;
        self.ceiling = self.ceiling.max(ceiling);
        Ok(())
    }

    pub(super) fn extend_lease(
        &mut self,
        session: u64,
        leaves: Range<u64>,
        certified_end: u64,
        now_us: u64,
    ) -> Result<(), CheckFailure> {
        ensure(!leaves.is_empty(), CheckFailure::LeavesNotFree)?;
        let ceiling = if is_mutant!(LeasesAboveCeiling) { self.capacity } else { self.ceiling };
        let limit = certified_end.min(ceiling).min(self.get_paced_end(now_us));
        ensure(leaves.end <= limit, CheckFailure::LeavesOverLimit)?;
        if leaves.start == self.frontier {
            self.advance_frontier(leaves.end, now_us);
        } else {
            ensure(self.returned.take_range(&leaves), CheckFailure::LeavesNotFree)?;
        }
        self.leased += leaves.end - leaves.start;
        self.leases.get_or_insert_default(session).push_range(leaves);
        self.check_counters();
        Ok(())
    }

    /// A `kept_count` of 0 ends the lease.
    pub(super) fn shrink_lease(&mut self, session: u64, kept_count: u64) {
        let Some(lease) = self.leases.get_mut(&session) else { return };
        self.leased -= lease.get_leaf_count().saturating_sub(kept_count);
        lease.move_tail(kept_count, &mut self.returned);
        if kept_count == 0 {
            self.leases.remove(&session);
        }
        self.check_counters();
    }

    pub(super) fn spend_leaf(&mut self, session: u64, leaf: u64) -> Result<(), CheckFailure> {
        let range = leaf..leaf.saturating_add(1);
        if !self.leases.get_mut(&session).is_some_and(|lease| lease.take_range(&range)) {
            return ensure(is_mutant!(TrustsDecisions), CheckFailure::LeafNotLeased);
        }
        // `extend_lease` refuses such a leaf, and only `skip_below`, which ends every lease, lowers the ceiling.
        assert!(
            leaf < self.ceiling || is_mutant!(LeasesAboveCeiling),
            "leased leaf {leaf} is not below ceiling {}",
            self.ceiling
        );
        self.leased -= 1;
        self.spent += 1;
        self.check_counters();
        Ok(())
    }

    /// Skips `leaf` if it is unspent and below the ceiling.
    pub(super) fn skip_refused(&mut self, leaf: u64, now_us: u64) {
        if leaf < self.ceiling {
            self.skipped_by_refusal += self.remove_unspent(leaf..leaf + 1, now_us);
            self.check_counters();
        }
    }

    pub(super) fn skip_faulty(&mut self, leaves: Range<u64>, now_us: u64) {
        self.skipped_by_faulty_tree += self.remove_unspent(leaves, now_us);
        self.check_counters();
    }

    /// Skips the leaves of a new key that precede `first_leaf`.
    pub(super) fn skip_imported(&mut self, first_leaf: u64) {
        assert_eq!(self.frontier, 0, "an imported key has leased a leaf");
        (self.skipped_by_import, self.frontier) = (first_leaf, first_leaf);
        self.recovery_leaves = self.recovery_leaves.min(self.capacity - first_leaf);
        self.check_counters();
    }

    /// Uses up the pacing for a skip to `bound`, as leases would.
    pub(super) fn pace_skip(&mut self, bound: u64, now_us: u64) {
        match bound > self.get_paced_end(now_us) {
            true => self.pacing.clear(now_us),
            false => self.pacing.withdraw(bound - self.frontier, now_us),
        }
    }

    /// Skips every unspent leaf below `bound`, and sets the frontier and the ceiling to it.
    pub(super) fn skip_below(&mut self, bound: u64) {
        self.skipped_by_restore += self.count_unspent_below(bound);
        self.recovery_leaves = self.recovery_leaves.min(self.capacity - bound);
        (self.leases, self.leased, self.returned) = Default::default();
        self.set_frontier(bound);
        self.ceiling = bound;
        self.check_counters();
    }

    /// Returns the count of the removed leaves, which the caller counts as skipped.
    fn remove_unspent(&mut self, leaves: Range<u64>, now_us: u64) -> u64 {
        let leaves = leaves.start..leaves.end.min(self.get_sector_end());
        if leaves.end > self.frontier {
            self.returned.push_range(self.frontier..leaves.end);
            self.advance_frontier(leaves.end, now_us);
        }
        let mut leased_count = 0;
        self.leases.update_values(|lease| leased_count += lease.remove_range(&leaves));
        self.leased -= leased_count;
        leased_count + self.returned.remove_range(&leaves)
    }

    fn advance_frontier(&mut self, end: u64, now_us: u64) {
        self.pacing.withdraw(end - self.frontier, now_us);
        self.set_frontier(end);
    }

    /// A frontier that falls would lease a spent leaf again.
    fn set_frontier(&mut self, frontier: u64) {
        assert!(
            frontier >= self.frontier,
            "the frontier falls from {} to {frontier}",
            self.frontier
        );
        self.frontier = frontier;
    }

    /// Asserts that the counters add up to the capacity (I6).
    fn check_counters(&self) {
        assert_eq!(
            self.spent
                + self.get_skipped()
                + self.leased
                + self.get_remaining()
                + self.recovery_leaves,
            self.capacity,
            "spent + skipped + leased + remaining + recovery_leaves differs from capacity"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Session 1 has leased the leaves below the ceiling of 10.
    fn create_leaves() -> Leaves {
        let mut leaves = Leaves::new(32, TokenBucket::new(32, 32, 0));
        leaves.raise_ceiling(10).unwrap();
        leaves.extend_lease(1, 0..10, 32, 0).unwrap();
        leaves
    }

    #[test]
    fn keeps_its_ceiling_and_leases_nothing_above_it() {
        let mut leaves = create_leaves();
        leaves.raise_ceiling(5).unwrap();
        assert_eq!(leaves.ceiling, 10);
        assert_eq!(leaves.extend_lease(1, 10..11, 32, 0), Err(CheckFailure::LeavesOverLimit));
        assert_eq!(leaves.spend_leaf(1, 10), Err(CheckFailure::LeafNotLeased));
    }

    #[test]
    #[should_panic(expected = "leased leaf 9 is not below ceiling 9")]
    fn panics_on_a_leased_leaf_at_the_ceiling() {
        _ = Leaves { ceiling: 9, ..create_leaves() }.spend_leaf(1, 9);
    }

    #[test]
    #[should_panic(expected = "the frontier falls from 10 to 9")]
    fn panics_on_a_skip_below_the_frontier() {
        create_leaves().skip_below(9);
    }
}
