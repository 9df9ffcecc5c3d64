//! Paces the reviews of this replica's files of leaf hashes, and its passes over the missing ones.
//!
//! A review lists the slices that are not known to be intact. A *pass* reads those that have a file,
//! and asks each peer for the others.

use std::collections::VecDeque;
use std::collections::btree_map::{BTreeMap, Entry};
use std::time::Duration;

use leafsign_protocol::operator::LeafHashStatus;
use leafsign_protocol::{Slot, SlotSet, TreeId};

use super::leaf_fetches::LeafFetches;
use crate::work::{FileReview, LeafTask, MissingSlice};

/// Between two reviews. The longer one applies while the archive does not grow, and nothing is missing.
const REVIEW_INTERVALS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(10)];
/// After a restore no peer has the missing slices, so the passes become rarer after the first few.
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(600);
const PROMPT_PASS_COUNT: u32 = 3;
/// One job reads the slices of about one default tree, which have 1 MiB.
const MAX_VERIFIED_SLICE_COUNT: usize = 8;
/// Between two reviews of one tree for waiting signers.
const TREE_REVIEW_INTERVAL: Duration = Duration::from_secs(1);

/// The archive whose slices are reviewed.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct ArchiveVersion {
    pub install_count: u64,
    /// A partial copy lacks the roots that verify a slice, so it starts no pass.
    pub is_partial: bool,
}

#[derive(Clone, Debug, Default)]
pub struct LeafReviews {
    pub fetches: LeafFetches,
    archive: ArchiveVersion,
    /// The archive of the review or the verification that is running.
    running: Option<ArchiveVersion>,
    /// The time and the archive's length at the latest review.
    last_review: Option<(Duration, u64)>,
    /// `None` until a pass has started with this archive and these peers.
    missing_tree_count: Option<u64>,
    peers: SlotSet,
    /// The slices that the pass has not read yet. `None` between two passes.
    unverified: Option<VecDeque<MissingSlice>>,
    /// The consecutive earlier passes in which every peer lacked a slice.
    incomplete_count: u32,
    next_pass_at: Duration,
    /// The trees that were reviewed for a waiting signer, with the time of the next such review.
    awaited_trees: BTreeMap<TreeId, Duration>,
}

impl LeafReviews {
    /// Starts over if the archive was replaced, or if a peer has returned that may have a lost slice.
    pub fn update_sources(&mut self, archive: ArchiveVersion, peers: &[Slot]) {
        let has_new_peer = peers.iter().any(|peer| !self.peers.contains(*peer));
        if archive != self.archive {
            *self = Self { archive, running: self.running, ..Self::default() };
        } else if has_new_peer && self.fetches.has_lost_slice() {
            (self.last_review, self.missing_tree_count, self.unverified) = (None, None, None);
            self.next_pass_at = Duration::ZERO;
        }
        self.peers = peers.iter().copied().collect();
    }

    /// Returns the next task, if one is due. [`Self::finish_review`] or [`Self::finish_verification`]
    /// must follow.
    pub fn start_task(&mut self, now: Duration, archive_len: u64) -> Option<LeafTask> {
        if self.running.is_some() {
            return None;
        }
        if self.unverified.take_if(|it| it.len() + self.fetches.count_pending() == 0).is_some() {
            self.finish_pass(now);
        }
        let is_review_due = self.last_review.is_none_or(|(time, len)| {
            let is_idle =
                len == archive_len && !(1..PROMPT_PASS_COUNT).contains(&self.incomplete_count);
            now >= time + REVIEW_INTERVALS[usize::from(is_idle)]
        });
        let task = if is_review_due {
            self.last_review = Some((now, archive_len));
            LeafTask::Review
        } else {
            // The fetches of damaged slices go first, so they must not pile up.
            let has_room = self.fetches.count_urgent() < MAX_VERIFIED_SLICE_COUNT;
            let slices = self.unverified.as_mut().filter(|it| has_room && !it.is_empty())?;
            LeafTask::Verify(slices.drain(..slices.len().min(MAX_VERIFIED_SLICE_COUNT)).collect())
        };
        self.running = Some(self.archive);
        Some(task)
    }

    pub fn finish_review(&mut self, now: Duration, review: FileReview) {
        // A peer that has returned meanwhile causes another review.
        if self.running.take() != Some(self.archive) || self.archive.is_partial {
            return;
        }
        let Some((reviewed_at, _)) = &mut self.last_review else { return };
        (*reviewed_at, self.missing_tree_count) = (now, Some(review.missing_tree_count));
        if self.unverified.is_none() && now >= self.next_pass_at {
            self.unverified = Some(review.unverified.into());
            self.fetches.start_pass(review.missing);
        }
    }

    pub fn finish_verification(&mut self, missing: Vec<MissingSlice>) {
        if self.running.take() == Some(self.archive) {
            self.fetches.add_urgent_slices(missing);
        }
    }

    /// Returns whether every peer has lacked a slice in the last two passes. In one pass, a peer may
    /// only not have applied it yet.
    pub fn has_lost_slice(&self) -> bool {
        let is_lost_in_pass = self.unverified.is_some() && self.fetches.has_lost_slice();
        self.incomplete_count + u32::from(is_lost_in_pass) >= 2
    }

    pub fn get_status(&self, archive: ArchiveVersion) -> LeafHashStatus {
        match self.missing_tree_count.filter(|_| archive == self.archive) {
            None => LeafHashStatus::Unreviewed,
            Some(missing_tree_count) => LeafHashStatus::Reviewed {
                missing_tree_count,
                pending_slice_count: self.fetches.count_pending() as u64,
            },
        }
    }

    /// Makes the next review start a pass, since a signer waits for `tree_id`. Returns the review of that
    /// tree, unless it has just had one.
    pub fn request_fetch(&mut self, now: Duration, tree_id: TreeId) -> Option<LeafTask> {
        self.next_pass_at = Duration::ZERO;
        self.last_review = self.last_review.map(|(time, _)| (time, 0));
        self.awaited_trees.retain(|_, deadline| now < *deadline);
        let Entry::Vacant(entry) = self.awaited_trees.entry(tree_id) else { return None };
        entry.insert(now + TREE_REVIEW_INTERVAL);
        Some(LeafTask::ReviewTree(tree_id))
    }

    fn finish_pass(&mut self, now: Duration) {
        let is_incomplete = self.fetches.has_lost_slice();
        self.incomplete_count = if is_incomplete { self.incomplete_count + 1 } else { 0 };
        let doubling_count = self.incomplete_count.saturating_sub(PROMPT_PASS_COUNT).min(16);
        let delay = REVIEW_INTERVALS[0] * ((1 << doubling_count) - 1);
        self.next_pass_at = now + delay.min(MAX_PASS_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::super::leaf_fetches::tests::{PEERS, create_missing_slice};
    use super::*;
    use crate::state::SliceId;

    const ARCHIVE: ArchiveVersion = ArchiveVersion { install_count: 0, is_partial: false };

    /// Polls a replica that lacks `slice_count` trees of one slice, and returns its requests.
    fn poll_reviews(
        reviews: &mut LeafReviews,
        now: Duration,
        peers: &[Slot],
        slice_count: u32,
    ) -> Vec<(Slot, SliceId)> {
        reviews.update_sources(ARCHIVE, peers);
        if reviews.start_task(now, 1).is_some() {
            let missing = (0..slice_count).map(create_missing_slice).collect();
            let missing_tree_count = slice_count.into();
            reviews.finish_review(
                now,
                FileReview { missing, missing_tree_count, ..Default::default() },
            );
        }
        reviews.fetches.take_requests(now, peers)
    }

    /// Returns the second and the peer of each request for a slice that no peer has.
    fn refuse_requests(reviews: &mut LeafReviews, peers: &[Slot]) -> Vec<(u64, u8)> {
        let mut requests = Vec::new();
        for now in (0..36_000).map(|index| Duration::from_millis(100 * index)) {
            for (peer, slice) in poll_reviews(reviews, now, peers, 1) {
                requests.push((now.as_secs(), peer.0));
                reviews.fetches.finish_request(now, peer, slice, false);
            }
        }
        requests
    }

    fn create_status(pending_slice_count: u64) -> LeafHashStatus {
        LeafHashStatus::Reviewed { missing_tree_count: 1, pending_slice_count }
    }

    /// A tree's 1 MiB takes over 4 s at 250 kB/s.
    #[test]
    fn asks_for_no_more_slices_while_the_replies_are_on_a_slow_link() {
        let mut reviews = LeafReviews::default();
        let poll = |second| poll_reviews(&mut reviews, Duration::from_secs(second), &PEERS, 100);
        assert_eq!((2..6).flat_map(poll).count(), 1);
    }

    #[test]
    fn asks_each_peer_soon_and_then_rarely() {
        let mut reviews = LeafReviews::default();
        let requests = refuse_requests(&mut reviews, &PEERS);
        assert_eq!(requests[..4], [(0, 1), (0, 2), (2, 1), (2, 2)]);
        assert!(requests.len() < 40, "{requests:?}");
        assert!(reviews.has_lost_slice());
        assert_eq!(reviews.get_status(ARCHIVE), create_status(0));
    }

    #[test]
    fn asks_a_peer_that_returns_at_once() {
        let mut reviews = LeafReviews::default();
        refuse_requests(&mut reviews, &PEERS[1..]);
        reviews.update_sources(ARCHIVE, &PEERS);
        assert_eq!(reviews.get_status(ARCHIVE), LeafHashStatus::Unreviewed);
        let requests = poll_reviews(&mut reviews, Duration::from_secs(3600), &PEERS, 1);
        assert_eq!(requests, [(PEERS[0], create_missing_slice(0).slice)]);
        assert_eq!(reviews.get_status(ARCHIVE), create_status(1));
    }

    #[test]
    fn reports_no_review_of_a_replaced_archive() {
        let (mut reviews, now) = (LeafReviews::default(), Duration::ZERO);
        let installed = ArchiveVersion { install_count: 1, ..ARCHIVE };
        assert!(reviews.start_task(now, 0).is_some());
        reviews.update_sources(installed, &PEERS);
        assert!(reviews.start_task(now, 1).is_none());
        reviews.finish_review(now, FileReview::default());
        assert_eq!(reviews.get_status(installed), LeafHashStatus::Unreviewed);
        assert!(matches!(reviews.start_task(now, 1), Some(LeafTask::Review)));
    }
}
