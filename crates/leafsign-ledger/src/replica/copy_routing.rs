//! Compares the replicas' reports of what their archives lack.
//!
//! Only the replicas that answer count. A silent one, or one of a release that sends no report, may have
//! more records, but must not block the removal of a dead machine for good.

use std::ops::Range;

use leafsign_protocol::operator::{OperatorError, RangeState};
use leafsign_protocol::{Slot, SlotSet};

use super::copies::select_full_copies;
use super::maintenance::ArchiveReport;
use super::{Action, Replica};
use crate::work::{Caller, Job};

/// Each becomes a suspect, and the archive keeps only a few dozen of those.
const MAX_RESUMPTION_COUNT: usize = 8;

impl Replica {
    pub(super) fn create_archive_report(&self) -> ArchiveReport {
        let summary = &self.summary;
        self.scrub.create_report(summary.install_count, summary.archive_len, self.is_partial())
    }

    /// Returns this replica's report, and then those of the peers that answer.
    pub(super) fn list_archive_reports(&self) -> Vec<(Slot, ArchiveReport)> {
        let peers = self.peers.list_answering(self.now.monotonic);
        let reports =
            peers.filter_map(|peer| Some((peer.get_slot(), peer.find_archive_report()?.clone())));
        std::iter::once((self.config.slot, self.create_archive_report())).chain(reports).collect()
    }

    /// Returns the replicas that answer, this one included, and whose disks hold the whole history.
    pub(super) fn list_full_copies(&self) -> Vec<Slot> {
        let (own, incomplete_slots) = (self.get_peer_status(), self.list_incomplete_copies());
        let statuses = self.peers.list_statuses(self.now.monotonic).chain([&own]);
        let statuses = statuses.map(|it| (it, incomplete_slots.contains(it.disk.id.slot)));
        select_full_copies(&Vec::from_iter(statuses))
    }

    pub(super) fn list_ready_full_copies(&self) -> SlotSet {
        let incomplete_slots = self.list_incomplete_copies();
        let peers = self.peers.list_statuses(self.now.monotonic).filter(|status| status.is_ready);
        let own_slot = self.is_ready().then_some(self.config.slot);
        let slots = peers.map(|status| status.disk.id.slot).chain(own_slot);
        slots.filter(|slot| !incomplete_slots.contains(*slot)).collect()
    }

    /// Returns the first `max_count` of this replica's placeholders of which no replica reports a record.
    pub(super) fn list_unavailable_ranges(&self, max_count: usize) -> Vec<Range<u64>> {
        let (reports, ranges) =
            (self.list_archive_reports(), self.summary.placeholder_ranges.iter());
        let unavailable = ranges.filter(|range| find_holder(&reports[1..], range).is_none());
        unavailable.take(max_count).cloned().collect()
    }

    /// Fails if a replica reports a record in `ranges`. If another one lacks that range, the caller can try
    /// again: the repair makes the first one read it, which may reveal the same damage.
    pub(super) fn check_loss(&self, ranges: &[Range<u64>]) -> Result<(), OperatorError> {
        let reports = self.list_archive_reports();
        let mut unaccepted =
            ranges.iter().filter(|it| !self.summary.accepted_losses.covers_range(it));
        let Some((slot, range)) = unaccepted.find_map(|it| Some((find_holder(&reports, it)?, it)))
        else {
            return Ok(());
        };
        let cause = format!(
            "{slot} has not lost the archive's bytes {range:?}; see `leafsign cluster status` again"
        );
        Err(match reports.iter().all(|(_, it)| it.classify_range(range) == RangeState::Present) {
            true => OperatorError::Refused(cause),
            false => OperatorError::Unavailable(cause),
        })
    }

    /// Returns whether this replica has a placeholder at `offset`, and every peer that answers reports
    /// that it lacks that record.
    pub(super) fn is_lost_on_all_replicas(&self, offset: u64) -> bool {
        let is_missing = |report: &ArchiveReport| {
            report.classify_range(&(offset..offset + 1)) == RangeState::Missing
        };
        self.summary.placeholder_ranges.iter().any(|range| range.contains(&offset))
            && (self.peers.list_answering(self.now.monotonic))
                .all(|peer| peer.find_archive_report().is_some_and(is_missing))
    }

    /// Returns a few offsets inside this replica's lost ranges from which a peer has records.
    pub(super) fn list_resumption_offsets(&self) -> Vec<u64> {
        let reports = self.list_archive_reports();
        let offsets =
            reports[1..].iter().flat_map(|it| reports[0].1.list_resumption_offsets(&it.1));
        let is_lost =
            |offset: &u64| self.summary.placeholder_ranges.iter().any(|it| it.contains(offset));
        offsets.filter(is_lost).take(MAX_RESUMPTION_COUNT).collect()
    }

    /// Returns whether the read has started.
    pub(super) fn check_ranges(
        &mut self,
        caller: Caller,
        ranges: Vec<Range<u64>>,
        actions: &mut Vec<Action>,
    ) -> bool {
        self.start_job(Job::check_ranges(self.summary.install_count, caller, ranges), actions)
    }

    /// Returns the partial copies, and the replicas that lack records which another may have.
    fn list_incomplete_copies(&self) -> SlotSet {
        let reports = self.list_archive_reports();
        let lacking = reports.iter().filter(|(_, report)| {
            !report.has_all_available(reports.iter().map(|it| &it.1), &self.summary.accepted_losses)
        });
        let peers = self.peers.list_answering(self.now.monotonic).filter(|peer| peer.is_partial());
        let own_slot = self.is_partial().then_some(self.config.slot);
        (lacking.map(|(slot, _)| *slot))
            .chain(peers.map(|peer| peer.get_slot()))
            .chain(own_slot)
            .collect()
    }
}

fn find_holder(reports: &[(Slot, ArchiveReport)], range: &Range<u64>) -> Option<Slot> {
    let holder = reports.iter().find(|(_, it)| it.classify_range(range) == RangeState::Present);
    holder.map(|(slot, _)| *slot)
}
