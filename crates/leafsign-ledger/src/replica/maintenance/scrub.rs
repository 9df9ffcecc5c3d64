//! Verifies the archive in the background, and repairs damaged records from peers.
//!
//! The replica keeps its ID, its vote and its disk however long that takes, since it may hold the
//! only copy of other records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::operator::{OperatorReply, OperatorReplyFrame, RangeState};
use leafsign_protocol::{Slot, TreeId};

use super::archive_report::{ArchiveReport, RangeList};
use super::reply_timeout::ReplyTimeout;
use crate::state::AcceptedLosses;
use crate::storage::{MissingRanges, ScrubCursor};
use crate::timing::{SCRUB_INTERVAL, SCRUB_PERIOD};
use crate::work::CopyKind;

/// Bytes per step, unless a pass would then take longer than [`SCRUB_PERIOD`].
const MIN_STEP_BYTES: u64 = 1 << 20;
/// Reads 5 TB in that period. A longer archive takes longer, and no more of the disk or a core.
const MAX_STEP_BYTES: u64 = 8 << 20;
/// Each check of a lost tree logs one report per replica.
const TREE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A tree is checked for this long after a failed read, so that its skip needs no further request.
const TREE_CHECK_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub struct Scrub {
    cursor: ScrubCursor,
    step: Step,
    /// It starts anew once nothing is damaged.
    timeout: ReplyTimeout<SentRequest>,
    /// The latest reply that has arrived after its timeout, while a job ran.
    late_reply: Option<ReceivedCopy>,
    /// By the offset of each damaged record. Each request for a record goes to the next peer.
    request_counts: BTreeMap<u64, usize>,
    /// The first lost record without a placeholder, in the previous step and in the latest.
    unindexed_offsets: [Option<u64>; 2],
    /// By unreadable tree: from the time of its next check to the end of its checks.
    tree_check_times: BTreeMap<TreeId, Range<Duration>>,
    /// From the last reply of a step to the next step.
    step_interval: Duration,
    next_sequence: u64,
    /// Whether a task of the applier waits for a repair.
    is_applier_blocked: bool,
    missing: Option<ExaminedRanges>,
    /// The sources that report records at an offset which this replica lacks, by that offset.
    suppliers: BTreeMap<u64, Vec<Slot>>,
    /// The part of `suppliers` for which the offset starts a range that the source can supply.
    /// Any other offset can be inside a record, where a placeholder starts.
    start_suppliers: BTreeMap<u64, Vec<Slot>>,
    /// The damaged offsets that are inside a range which this replica lacks.
    inner_offsets: BTreeSet<u64>,
    /// The peer of the latest repair, and the offsets after the first one that its reply has reached.
    continuation: Option<(Slot, Range<u64>)>,
    /// The lost records that the running step overlays, and those that the previous one has overlaid.
    overlaid_offsets: [Vec<u64>; 2],
    step_count: u64,
    /// Whether the latest step or repair may still ask for a record that every source was asked for.
    may_repeat_request: bool,
}

#[derive(Clone, Copy, Debug)]
struct SentRequest {
    peer: Slot,
    install_count: u64,
    offset: u64,
    /// Whether each source was asked for this record an odd number of times before.
    is_odd_round: bool,
    /// Set by [`Scrub::request_proven_records`].
    proof_digest: Option<[u8; 32]>,
}

#[derive(Clone, Debug)]
struct ReceivedCopy {
    request: SentRequest,
    records: Bytes,
    kind: CopyKind,
}

/// The result of the latest job.
#[derive(Clone, Debug)]
struct ExaminedRanges {
    install_count: u64,
    is_archive_whole: bool,
    ranges: Arc<RangeList>,
}

/// `Verify` and `Repair` end with [`Scrub::handle_scrubbed`].
#[derive(Debug)]
pub enum ScrubEvent {
    Verify {
        cursor: ScrubCursor,
        byte_count: usize,
    },
    /// Ask `peer` for the records from `offset`.
    Request {
        peer: Slot,
        sequence: u64,
        offset: u64,
    },
    Repair {
        install_count: u64,
        cursor: ScrubCursor,
        offset: u64,
        records: Bytes,
        kind: CopyKind,
    },
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Waiting { until: Duration },
    Verifying,
    Repairing { offset: u64 },
    Requesting { sequence: u64, offset: u64, sent_at: Duration },
}

impl Scrub {
    /// Starts at a random offset, so that frequent restarts leave no part unverified.
    pub fn new(now: Duration, entropy: u64, archive_len: u64) -> Self {
        Self {
            cursor: ScrubCursor::new(entropy.checked_rem(archive_len).unwrap_or(0)),
            step: Step::Waiting { until: now },
            timeout: ReplyTimeout::default(),
            late_reply: None,
            request_counts: BTreeMap::new(),
            unindexed_offsets: [None; 2],
            tree_check_times: BTreeMap::new(),
            step_interval: SCRUB_INTERVAL,
            next_sequence: entropy,
            is_applier_blocked: false,
            missing: None,
            suppliers: BTreeMap::new(),
            start_suppliers: BTreeMap::new(),
            inner_offsets: BTreeSet::new(),
            continuation: None,
            overlaid_offsets: Default::default(),
            step_count: 0,
            may_repeat_request: false,
        }
    }

    pub fn record_missing_ranges(&mut self, install_count: u64, missing: MissingRanges) {
        let MissingRanges { ranges, is_archive_whole } = missing;
        let ranges = Arc::new(RangeList::new(ranges));
        self.missing = Some(ExaminedRanges { install_count, is_archive_whole, ranges });
    }

    /// Reports no ranges that were read from an earlier state, or before a partial copy became whole.
    pub fn create_report(
        &self,
        install_count: u64,
        archive_len: u64,
        is_partial: bool,
    ) -> ArchiveReport {
        let missing = (self.missing.as_ref())
            .filter(|it| it.install_count == install_count && (it.is_archive_whole || is_partial));
        ArchiveReport { archive_len, missing: missing.map(|it| it.ranges.clone()) }
    }

    /// Call it before [`Self::handle_scrubbed`], with the offsets whose loss is not accepted.
    pub fn find_suppliers(
        &mut self,
        damaged_offsets: impl Iterator<Item = u64>,
        own_report: &ArchiveReport,
        reports: &[(Slot, ArchiveReport)],
    ) {
        let may_have_byte = |report: &ArchiveReport, offset: u64| {
            report.classify_range(&(offset..offset + 1)) != RangeState::Missing
        };
        (self.suppliers, self.start_suppliers, self.inner_offsets) = Default::default();
        for offset in damaged_offsets {
            if offset.checked_sub(1).is_some_and(|previous| !may_have_byte(own_report, previous)) {
                self.inner_offsets.insert(offset);
            }
            for (slot, report) in reports.iter().filter(|(_, it)| may_have_byte(it, offset)) {
                self.suppliers.entry(offset).or_default().push(*slot);
                let is_start = offset.checked_sub(1).is_none_or(|previous| {
                    may_have_byte(own_report, previous) || !may_have_byte(report, previous)
                });
                if is_start {
                    self.start_suppliers.entry(offset).or_default().push(*slot);
                }
            }
        }
    }

    /// Returns the lowest offset of a damaged record whose loss is not accepted.
    pub fn get_damaged_offset(&self, accepted_losses: &AcceptedLosses) -> Option<u64> {
        let mut offsets = self.request_counts.keys().copied();
        offsets.find(|offset| !accepted_losses.covers_range(&(*offset..offset + 1)))
    }

    /// Returns a lost record that has no placeholder after two steps. Between them, the replica
    /// saves the index that it has in memory.
    pub fn get_unindexed_offset(&self) -> Option<u64> {
        let [previous, latest] = self.unindexed_offsets;
        latest.filter(|offset| previous == latest && self.request_counts.contains_key(offset))
    }

    /// Call it before [`Self::handle_scrubbed`]. It ignores a repair, which creates no placeholder.
    ///
    /// A new placeholder can reveal the next damaged record, so the next step starts without a pause.
    pub fn record_placeholders(
        &mut self,
        has_new_placeholder: bool,
        unindexed_offset: Option<u64>,
    ) {
        if matches!(self.step, Step::Verifying) {
            self.unindexed_offsets = [self.unindexed_offsets[1], unindexed_offset];
            self.overlaid_offsets[1] = std::mem::take(&mut self.overlaid_offsets[0]);
            let is_advancing = has_new_placeholder && unindexed_offset.is_none();
            self.step_interval = if is_advancing { Duration::ZERO } else { SCRUB_INTERVAL };
        }
    }

    pub fn is_applier_blocked(&self) -> bool {
        self.is_applier_blocked
    }

    /// Returns whether each of `sources` has failed to supply the record at `offset`.
    pub fn is_record_lost(&self, offset: u64, sources: &[Slot]) -> bool {
        let is_pending = matches!(self.step, Step::Requesting { offset: pending, .. } | Step::Repairing { offset: pending } if pending == offset);
        let request_count = self.request_counts.get(&offset);
        request_count.is_some_and(|count| *count >= sources.len() + usize::from(is_pending))
    }

    /// Returns [`Self::list_lost_offsets`] for the step that starts now, and overlays those records.
    pub fn start_overlays(&mut self, sources: &[Slot]) -> Vec<u64> {
        self.overlaid_offsets[0] = self.list_lost_offsets(sources);
        self.overlaid_offsets[0].clone()
    }

    /// Returns whether the latest finished step has tried to overlay the record at `offset`. In a block
    /// without its hash, only that step shows whether the record itself is intact.
    pub fn is_record_overlaid(&self, offset: u64) -> bool {
        self.overlaid_offsets[1].contains(&offset)
    }

    /// Returns the offsets for which [`Self::is_record_lost`] holds.
    pub fn list_lost_offsets(&self, sources: &[Slot]) -> Vec<u64> {
        let offsets = self.request_counts.keys().copied();
        offsets.filter(|offset| self.is_record_lost(*offset, sources)).collect()
    }

    pub fn has_damage(&self) -> bool {
        !self.request_counts.is_empty()
    }

    /// Returns whether a record is damaged, and [`Self::is_record_lost`] holds for each that is.
    pub fn has_only_lost_records(&self, sources: &[Slot]) -> bool {
        self.has_damage()
            && self.request_counts.keys().all(|offset| self.is_record_lost(*offset, sources))
    }

    pub fn record_unreadable_tree(&mut self, now: Duration, tree_id: TreeId) {
        self.tree_check_times.entry(tree_id).or_insert(now..now).end = now + TREE_CHECK_DURATION;
    }

    /// Returns each unreadable tree once per [`TREE_CHECK_INTERVAL`].
    pub fn poll_tree_checks(&mut self, now: Duration) -> Vec<TreeId> {
        self.tree_check_times.retain(|_, times| now < times.end);
        let due_checks = self.tree_check_times.iter_mut().filter(|(_, times)| times.start <= now);
        Vec::from_iter(due_checks.map(|(tree_id, times)| {
            times.start = now + TREE_CHECK_INTERVAL;
            *tree_id
        }))
    }

    pub fn awaits_reply(&self, frame: &OperatorReplyFrame) -> bool {
        self.timeout.is_unanswered(frame.sequence)
    }

    /// Starts the next step early, because a read has failed.
    pub fn suspect_damage(&mut self, now: Duration) {
        if let Step::Waiting { until } = &mut self.step
            && self.request_counts.is_empty()
        {
            *until = now;
        }
    }

    pub fn record_waiting_request(&mut self, now: Duration) {
        if self.request_counts.is_empty() {
            tracing::warn!("a request waits for the repair of a damaged record");
        }
        self.suspect_damage(now);
    }

    pub fn set_applier_blocked(&mut self, now: Duration, is_blocked: bool) {
        if is_blocked && !self.is_applier_blocked {
            tracing::warn!("applying waits for the repair of a damaged record");
        }
        self.is_applier_blocked = is_blocked;
        if is_blocked {
            self.suspect_damage(now);
        }
    }

    pub fn poll(&mut self, now: Duration, archive_len: u64) -> Option<ScrubEvent> {
        let deadline = match self.step {
            Step::Waiting { until } => until,
            Step::Requesting { sent_at, .. } => sent_at + self.timeout.get_timeout(),
            Step::Verifying | Step::Repairing { .. } => return None,
        };
        if now < deadline {
            return None;
        }
        let step_count = SCRUB_PERIOD.as_secs() / SCRUB_INTERVAL.as_secs();
        // The index files take less than the records.
        let byte_count =
            (2 * archive_len / step_count).clamp(MIN_STEP_BYTES, MAX_STEP_BYTES) as usize;
        self.step = Step::Verifying;
        self.step_count += 1;
        Some(ScrubEvent::Verify { cursor: self.cursor, byte_count })
    }

    /// `sources` are the peers to ask for a damaged record of the state with `install_count`, best first.
    pub fn handle_scrubbed(
        &mut self,
        now: Duration,
        cursor: ScrubCursor,
        damaged_offsets: BTreeSet<u64>,
        (install_count, sources): (u64, &[Slot]),
    ) -> Option<ScrubEvent> {
        self.cursor = cursor;
        if damaged_offsets.is_empty() {
            self.timeout = ReplyTimeout::default();
        }
        self.request_counts.retain(|offset, _| damaged_offsets.contains(offset));
        for offset in damaged_offsets {
            self.request_counts.entry(offset).or_insert_with(|| {
                tracing::error!(offset, "the archive has a damaged record; asking a peer for it");
                0
            });
        }
        let late_repair = self.late_reply.take().map(|copy| self.start_repair(copy));
        late_repair.or_else(|| self.request_records(now, install_count, sources))
    }

    /// Call it for a [`ScrubEvent::Request`] in blocks whose hashes have `digest`. Returns whether to ask
    /// for the records that the peer can prove, instead of its blocks. The rounds alternate, since only
    /// blocks can be combined to one that has its hash.
    pub fn request_proven_records(&mut self, digest: [u8; 32]) -> bool {
        let request = self.timeout.get_latest_request().filter(|request| request.is_odd_round);
        request.map(|request| request.proof_digest = Some(digest)).is_some()
    }

    pub fn handle_reply(
        &mut self,
        now: Duration,
        frame: OperatorReplyFrame,
        sources: &[Slot],
    ) -> Option<ScrubEvent> {
        let request = self.timeout.record_reply(now, frame.sequence)?;
        tracing::debug!(?request, is_ok = frame.result.is_ok(), "a peer has answered the scrub");
        let is_awaited =
            matches!(self.step, Step::Requesting { sequence, .. } if sequence == frame.sequence);
        let (records, kind) = match (frame.result, request.proof_digest) {
            (Ok(OperatorReply::Archive(records)), Some(digest)) => {
                (records, CopyKind::Proven(digest))
            }
            (Ok(OperatorReply::Archive(records)), None) => (records, CopyKind::Verified),
            (Ok(OperatorReply::Chunk(records)), None) => (records, CopyKind::Unverified),
            _ if is_awaited => return self.request_records(now, request.install_count, sources),
            _ => return None,
        };
        let copy = ReceivedCopy { request, records, kind };
        if let Step::Verifying | Step::Repairing { .. } = self.step {
            self.late_reply = Some(copy);
            return None;
        }
        Some(self.start_repair(copy))
    }

    /// It also uses `copy` if its offset is no longer listed, since later damage can have evicted that.
    fn start_repair(
        &mut self,
        ReceivedCopy { request, records, kind }: ReceivedCopy,
    ) -> ScrubEvent {
        let SentRequest { peer, install_count, offset, .. } = request;
        self.step = Step::Repairing { offset };
        self.continuation = Some((peer, offset + 1..offset + records.len() as u64 + 1));
        ScrubEvent::Repair { install_count, cursor: self.cursor, offset, records, kind }
    }

    /// Sends the first of these requests:
    ///
    /// 1. For new damage, to each of `sources` without a pause.
    /// 2. For the rest of a lost range that a repair has shortened, to the same peer.
    /// 3. Once per step or successful repair, for the record with the fewest requests that a source reports.
    ///    Repairs and every second step prefer `start_suppliers`, and the other steps keep a start that cannot
    ///    be repaired from blocking the rest.
    /// 4. For a new placeholder inside a lost range, to each of `sources`. Each pass over a range finds some.
    /// 5. Once per step, for the record with the fewest requests.
    fn request_records(
        &mut self,
        now: Duration,
        install_count: u64,
        sources: &[Slot],
    ) -> Option<ScrubEvent> {
        let is_new_step = matches!(self.step, Step::Verifying);
        let has_repaired = matches!(self.step, Step::Repairing { offset } if !self.request_counts.contains_key(&offset));
        self.may_repeat_request |= is_new_step || has_repaired;
        if matches!(self.step, Step::Repairing { .. }) && !has_repaired {
            self.continuation = None;
        }
        self.step = Step::Waiting { until: now + self.step_interval };
        let counts = self.request_counts.iter().map(|(offset, count)| (*count, *offset));
        let is_inner = |(_, offset): &(usize, u64)| self.inner_offsets.contains(offset);
        let new_damage = counts.clone().filter(|it| it.0 < sources.len() && !is_inner(it)).min();
        if let Some((peer, offsets)) = self.continuation.take_if(|_| new_damage.is_none())
            && let Some(&offset) = self.inner_offsets.range(offsets).next()
        {
            // It does not count, so that each source is still asked if this one fails.
            let request = SentRequest {
                peer,
                install_count,
                offset,
                is_odd_round: false,
                proof_digest: None,
            };
            return Some(self.send_request(now, request));
        }
        let prefers_starts = has_repaired || self.step_count.is_multiple_of(2);
        let suppliers = match prefers_starts && !self.start_suppliers.is_empty() {
            true => &self.start_suppliers,
            false => &self.suppliers,
        };
        let supplied =
            counts.clone().filter(|it| it.0 >= sources.len() && suppliers.contains_key(&it.1));
        let ((request_count, offset), peers) =
            match (new_damage, supplied.min(), counts.clone().min()?) {
                (Some(first), ..) => (first, sources),
                (_, Some(first), _) if std::mem::take(&mut self.may_repeat_request) => {
                    (first, &suppliers[&first.1][..])
                }
                (.., first) if first.0 < sources.len() || is_new_step => (first, sources),
                _ => return None,
            };
        let peer = peers[request_count.checked_rem(peers.len())?];
        let is_odd_round = request_count / peers.len() % 2 == 1;
        self.request_counts.insert(offset, request_count + 1);
        let request = SentRequest { peer, install_count, offset, is_odd_round, proof_digest: None };
        Some(self.send_request(now, request))
    }

    fn send_request(&mut self, now: Duration, request: SentRequest) -> ScrubEvent {
        let (SentRequest { peer, offset, .. }, sequence) = (request, self.next_sequence);
        self.next_sequence = sequence.wrapping_add(1);
        self.step = Step::Requesting { sequence, offset, sent_at: now };
        self.timeout.record_request(now, sequence, request);
        ScrubEvent::Request { peer, sequence, offset }
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::operator::OperatorError;

    use super::*;
    use crate::storage::{Archive, MemoryFileSystem, StorageOptions};
    use crate::timing::STEP_TIMEOUT;

    const START: Duration = Duration::ZERO;
    const SOURCES: &[Slot] = &[Slot(2), Slot(1)];

    fn report_damage(
        scrub: &mut Scrub,
        offsets: impl IntoIterator<Item = u64>,
    ) -> Option<ScrubEvent> {
        scrub.handle_scrubbed(
            START,
            ScrubCursor::new(0),
            BTreeSet::from_iter(offsets),
            (0, SOURCES),
        )
    }

    #[test]
    fn runs_one_step_per_interval_or_after_a_failed_read() {
        let mut scrub = Scrub::new(START, 0, 0);
        assert!(matches!(scrub.poll(START, 0), Some(ScrubEvent::Verify { .. })));
        assert!(scrub.poll(SCRUB_INTERVAL, 0).is_none(), "a step is running");
        assert!(report_damage(&mut scrub, None).is_none() && scrub.poll(START, 0).is_none());
        scrub.suspect_damage(START);
        assert!(matches!(scrub.poll(START, 0), Some(ScrubEvent::Verify { .. })));
    }

    #[test]
    fn asks_each_source_once_per_step() {
        let mut scrub = Scrub::new(START, 0, 0);
        let (mut event, mut peers) = (report_damage(&mut scrub, Some(64)), Vec::new());
        while let Some(ScrubEvent::Request { peer, sequence, offset: 64 }) = event {
            peers.push(peer);
            let result = Err(OperatorError::Unavailable(String::new()));
            let frame = OperatorReplyFrame { sequence, result };
            assert!(scrub.awaits_reply(&frame));
            event = scrub.handle_reply(START, frame, SOURCES);
        }
        assert_eq!(peers, SOURCES);
    }

    /// A reply has up to 4 MiB, which take 17 s at 250 kB/s.
    #[test]
    fn repairs_a_record_over_a_link_that_is_slower_than_the_first_timeout() {
        let (mut scrub, mut replies) = (Scrub::new(START, 0, 0), Vec::<(Duration, u64)>::new());
        let is_repaired = (0..120).map(Duration::from_secs).any(|now| {
            if scrub.poll(now, 0).is_some()
                && let Some(ScrubEvent::Request { sequence, .. }) =
                    scrub.handle_scrubbed(now, ScrubCursor::new(0), [64].into(), (0, SOURCES))
            {
                let start = replies.last().map_or(now, |(time, _)| now.max(*time));
                replies.push((start + Duration::from_secs(17), sequence));
            }
            replies.iter().filter(|(time, _)| *time == now).any(|&(_, sequence)| {
                let result = Ok(OperatorReply::Archive(Bytes::new()));
                let frame = OperatorReplyFrame { sequence, result };
                scrub.awaits_reply(&frame) && scrub.handle_reply(now, frame, SOURCES).is_some()
            })
        });
        assert!(is_repaired && replies.len() <= 4, "{replies:?}");
    }

    /// Both peers' replies share one link, so each further request delays the next reply.
    #[test]
    fn repairs_with_the_first_reply_however_late_it_is() {
        for has_running_job in [false, true] {
            let (mut scrub, mut sequences) = (Scrub::new(START, 0, 0), Vec::new());
            for now in (0..120).map(Duration::from_secs) {
                if scrub.poll(now, 0).is_some()
                    && let Some(ScrubEvent::Request { sequence, .. }) =
                        scrub.handle_scrubbed(now, ScrubCursor::new(0), [64].into(), (0, SOURCES))
                {
                    sequences.push(sequence);
                }
            }
            let now = Duration::from_secs(1000);
            assert!(!has_running_job || scrub.poll(now, 0).is_some());
            let result = Ok(OperatorReply::Archive(Bytes::new()));
            let frame = OperatorReplyFrame { sequence: sequences[0], result };
            let mut event = scrub.handle_reply(now, frame, SOURCES);
            if has_running_job {
                assert!(event.is_none());
                event = report_damage(&mut scrub, [128]);
            }
            assert!(matches!(event, Some(ScrubEvent::Repair { offset: 64, .. })), "{event:?}");
            assert!(sequences.len() <= 7, "{sequences:?}");
        }
    }

    #[test]
    fn finds_all_lost_records_in_one_step() {
        let mut scrub = Scrub::new(START, 0, 0);
        let mut event = report_damage(&mut scrub, 0..40);
        while let Some(ScrubEvent::Request { sequence, offset, .. }) = event {
            assert!(!scrub.is_record_lost(offset, SOURCES));
            let result = Err(OperatorError::Unavailable(String::new()));
            event = scrub.handle_reply(START, OperatorReplyFrame { sequence, result }, SOURCES);
        }
        assert_eq!(scrub.list_lost_offsets(SOURCES), Vec::from_iter(0..40));
    }

    #[test]
    fn asks_the_next_source_and_then_waits_after_repairs_that_did_not_help() {
        let mut scrub = Scrub::new(START, 0, 0);
        for sequence in 0..SOURCES.len() as u64 {
            assert!(report_damage(&mut scrub, Some(64)).is_some());
            let result = Ok(OperatorReply::Archive(Bytes::new()));
            let event = scrub.handle_reply(START, OperatorReplyFrame { sequence, result }, SOURCES);
            assert!(matches!(event, Some(ScrubEvent::Repair { offset: 64, .. })));
        }
        assert!(report_damage(&mut scrub, Some(64)).is_none());
    }

    #[test]
    fn asks_for_new_damage_before_a_record_that_no_source_has() {
        let mut scrub = Scrub::new(START, 0, 0);
        while report_damage(&mut scrub, [64]).is_some() {}
        let event = report_damage(&mut scrub, [64, 128]);
        assert!(matches!(event, Some(ScrubEvent::Request { offset: 128, .. })));
    }

    #[test]
    fn asks_for_the_start_of_a_lost_range_before_the_placeholders_inside_it() {
        let create_report = |ranges| ArchiveReport {
            archive_len: 1000,
            missing: Some(Arc::new(RangeList::new(ranges))),
        };
        let own_report = create_report(vec![64..500, 900..901]);
        let reports = [(Slot(1), create_report(vec![900..901, 950..951]))];
        let mut scrub = Scrub::new(START, 0, 0);
        scrub.request_counts = [(64, 100), (200, 2), (300, 2)].into();
        let requests = Vec::from_iter((1..=4).map(|step| {
            assert!(scrub.poll(step * (STEP_TIMEOUT + SCRUB_INTERVAL), 0).is_some());
            scrub.find_suppliers([64, 200, 300].into_iter(), &own_report, &reports);
            match report_damage(&mut scrub, [64, 200, 300]) {
                Some(ScrubEvent::Request { peer: Slot(1), offset, .. }) => offset,
                event => panic!("step {step} sent {event:?}"),
            }
        }));
        assert_eq!(requests, [200, 64, 300, 64]);
    }

    #[test]
    fn asks_for_the_start_of_a_lost_range_although_each_step_finds_another_placeholder() {
        let create_report = |ranges| ArchiveReport {
            archive_len: 1000,
            missing: Some(Arc::new(RangeList::new(ranges))),
        };
        let (own_report, reports) =
            (create_report(vec![64..500, 900..901]), [(Slot(1), create_report(Vec::new()))]);
        let (mut scrub, mut requested_offsets) = (Scrub::new(START, 0, 0), Vec::new());
        scrub.request_counts = [(64, 100)].into();
        for step in 1..=2 {
            assert!(scrub.poll(step * (STEP_TIMEOUT + SCRUB_INTERVAL), 0).is_some());
            let offsets = (0..=u64::from(step)).map(|index| 64 + 100 * index);
            scrub.find_suppliers(offsets.clone(), &own_report, &reports);
            let mut event = report_damage(&mut scrub, offsets);
            while let Some(ScrubEvent::Request { sequence, offset, .. }) = event {
                requested_offsets.push(offset);
                let result = Err(OperatorError::Unavailable(String::new()));
                event = scrub.handle_reply(START, OperatorReplyFrame { sequence, result }, SOURCES);
            }
        }
        assert_eq!(requested_offsets, [64, 164, 164, 64, 264, 264]);
    }

    #[test]
    fn fetches_a_long_lost_range_from_its_supplier_without_other_requests() {
        let create_report = |ranges| ArchiveReport {
            archive_len: 100_000,
            missing: Some(Arc::new(RangeList::new(ranges))),
        };
        let own_report = create_report(vec![1000..11_000, 20_000..20_001]);
        let reports = [(Slot(2), own_report.clone()), (Slot(1), create_report(Vec::new()))];
        let (mut scrub, mut requests) = (Scrub::new(START, 0, 0), Vec::new());
        (scrub.request_counts, scrub.step_count) = ([(1000, 100)].into(), 1);
        assert!(scrub.poll(START, 0).is_some());
        let mut start = 1000;
        while start < 11_000 {
            // Each repair leaves a rest, and the index's rebuild finds another placeholder.
            let offsets = [start, 10_500 + requests.len() as u64];
            scrub.find_suppliers(offsets.into_iter(), &own_report, &reports);
            let Some(ScrubEvent::Request { peer, sequence, offset }) =
                report_damage(&mut scrub, offsets)
            else {
                panic!("no request follows {requests:?}")
            };
            requests.push((peer, offset));
            let result = Ok(OperatorReply::Archive(vec![0; 2000].into()));
            assert!(
                scrub
                    .handle_reply(START, OperatorReplyFrame { sequence, result }, SOURCES)
                    .is_some()
            );
            start += 2000;
        }
        assert_eq!(requests, [1000, 3000, 5000, 7000, 9000].map(|offset| (Slot(1), offset)));
    }

    /// Returns an archive of three blobs, with a placeholder for the first `damaged_count`, and the
    /// offset of the second.
    fn create_damaged_archive(damaged_count: usize) -> (Archive, u64) {
        const SEGMENT_HEADER_LEN: u64 = 32;
        let (disk, options) = (MemoryFileSystem::new(), StorageOptions::default());
        let mut archive = Archive::open(Arc::new(disk.clone()), &options, 0).unwrap();
        let offsets = [1, 2, 3].map(|byte| archive.append_blob(1, &[byte; 200]).unwrap());
        archive.create_sync_job().unwrap().run().unwrap();
        for offset in &offsets[..damaged_count] {
            assert!(disk.flip_bit("archive-00000000", 8 * (SEGMENT_HEADER_LEN + offset + 20)));
        }
        assert!(archive.create_reader().insert_placeholders(0).unwrap());
        (archive, offsets[1])
    }

    #[test]
    fn repairs_the_later_records_of_a_placeholder() {
        let [(archive, blob_offset), (peer, _)] = [2, 1].map(create_damaged_archive);
        let (reader, expected) = (archive.create_reader(), peer.read_blob(blob_offset).unwrap());
        reader.scrub(&mut ScrubCursor::default(), usize::MAX).unwrap();
        assert!(reader.read_blob(blob_offset).is_err());
        let mut scrub = Scrub::new(START, 0, 0);
        let mut event = report_damage(&mut scrub, reader.list_damage().unwrap());
        assert!(matches!(event, Some(ScrubEvent::Request { .. })));
        while let Some(ScrubEvent::Request { sequence, offset, .. }) = event {
            let records = peer.create_reader().read_copy(offset..peer.len()).unwrap();
            assert_eq!(offset + records.len() as u64, peer.len());
            let result = Ok(OperatorReply::Archive(records.into()));
            event = scrub.handle_reply(START, OperatorReplyFrame { sequence, result }, SOURCES);
            if let Some(ScrubEvent::Repair { offset, records, .. }) = &event {
                reader.repair(*offset, records).unwrap();
                event = report_damage(&mut scrub, reader.list_damage().unwrap());
            }
        }
        assert_eq!(reader.read_blob(blob_offset).unwrap(), expected);
    }
}
