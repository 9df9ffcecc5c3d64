//! Verifies the archive in the background, and repairs a damaged record from a peer.
//!
//! The replica keeps its ID, its vote and its disk meanwhile. Its applier waits only if a lookup
//! needs the damaged record.

use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::Slot;
use leafsign_protocol::operator::{OperatorReply, OperatorReplyFrame};

use crate::storage::ScrubCursor;
use crate::timing::{OPERATOR_TIMEOUT, SCRUB_INTERVAL, SCRUB_PERIOD, STEP_TIMEOUT};

/// Bytes per step, unless a pass would then take longer than [`SCRUB_PERIOD`].
const MIN_STEP_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug)]
pub struct Scrub {
    cursor: ScrubCursor,
    step: Step,
    damaged_offset: Option<u64>,
    /// Requests for that record; each goes to the next peer.
    request_count: usize,
    next_sequence: u64,
    /// Since when the applier waits for a repair.
    blocked_since: Option<Duration>,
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
        generation: u64,
        cursor: ScrubCursor,
        offset: u64,
        records: Bytes,
    },
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Waiting { until: Duration },
    Verifying,
    Repairing,
    Requesting { sequence: u64, generation: u64, deadline: Duration },
}

impl Scrub {
    /// Starts at a random offset, so that frequent restarts leave no part unverified.
    pub fn new(now: Duration, entropy: u64, archive_len: u64) -> Self {
        Self {
            cursor: ScrubCursor::new(entropy.checked_rem(archive_len).unwrap_or(0)),
            step: Step::Waiting { until: now },
            damaged_offset: None,
            request_count: 0,
            next_sequence: entropy,
            blocked_since: None,
        }
    }

    pub fn get_damaged_offset(&self) -> Option<u64> {
        self.damaged_offset
    }

    pub fn is_applier_blocked(&self) -> bool {
        self.blocked_since.is_some()
    }

    /// Returns whether no repair has unblocked the applier within [`OPERATOR_TIMEOUT`].
    pub fn is_repair_overdue(&self, now: Duration) -> bool {
        self.blocked_since.is_some_and(|since| now > since + OPERATOR_TIMEOUT)
    }

    pub fn awaits_reply(&self, frame: &OperatorReplyFrame) -> bool {
        matches!(self.step, Step::Requesting { sequence, .. } if sequence == frame.sequence)
    }

    /// Starts the next step early, because a read has failed.
    pub fn suspect_damage(&mut self, now: Duration) {
        if let (Step::Waiting { until }, None) = (&mut self.step, self.damaged_offset) {
            *until = now;
        }
    }

    pub fn set_applier_blocked(&mut self, now: Duration, is_blocked: bool) {
        if is_blocked && self.blocked_since.is_none() {
            tracing::warn!("applying waits for the repair of a damaged record");
        }
        self.blocked_since = is_blocked.then(|| self.blocked_since.unwrap_or(now));
        if is_blocked {
            self.suspect_damage(now);
        }
    }

    pub fn poll(&mut self, now: Duration, archive_len: u64) -> Option<ScrubEvent> {
        let (Step::Waiting { until: deadline } | Step::Requesting { deadline, .. }) = self.step
        else {
            return None;
        };
        if now < deadline {
            return None;
        }
        let step_count = SCRUB_PERIOD.as_secs() / SCRUB_INTERVAL.as_secs();
        // The index files take less than the records.
        let byte_count = MIN_STEP_BYTES.max(2 * archive_len / step_count) as usize;
        self.step = Step::Verifying;
        Some(ScrubEvent::Verify { cursor: self.cursor, byte_count })
    }

    /// `sources` are the peers to ask for a damaged record of the state `generation`, best first.
    pub fn handle_scrubbed(
        &mut self,
        now: Duration,
        cursor: ScrubCursor,
        damaged_offset: Option<u64>,
        (generation, sources): (u64, &[Slot]),
    ) -> Option<ScrubEvent> {
        let is_same_damage = self.damaged_offset == damaged_offset;
        let has_repair_failed = matches!(self.step, Step::Repairing) && is_same_damage;
        (self.cursor, self.damaged_offset) = (cursor, damaged_offset);
        self.step = Step::Waiting { until: now + SCRUB_INTERVAL };
        if !is_same_damage {
            self.request_count = 0;
            if let Some(offset) = damaged_offset {
                tracing::error!(offset, "the archive has a damaged record; asking a peer for it");
            }
        }
        if has_repair_failed { None } else { self.request_records(now, generation, sources) }
    }

    /// After a refusal, asks each of `sources` once before it waits for the next step.
    pub fn handle_reply(
        &mut self,
        now: Duration,
        frame: OperatorReplyFrame,
        sources: &[Slot],
    ) -> Option<ScrubEvent> {
        let Step::Requesting { generation, .. } = self.step else { return None };
        self.step = Step::Waiting { until: now + SCRUB_INTERVAL };
        match (frame.result, self.damaged_offset) {
            (Ok(OperatorReply::Archive(records)), Some(offset)) => {
                self.step = Step::Repairing;
                Some(ScrubEvent::Repair { generation, cursor: self.cursor, offset, records })
            }
            _ if self.request_count < sources.len() => {
                self.request_records(now, generation, sources)
            }
            _ => None,
        }
    }

    fn request_records(
        &mut self,
        now: Duration,
        generation: u64,
        sources: &[Slot],
    ) -> Option<ScrubEvent> {
        let offset = self.damaged_offset?;
        let peer = sources[self.request_count.checked_rem(sources.len())?];
        let sequence = self.next_sequence;
        (self.request_count, self.next_sequence) =
            (self.request_count + 1, sequence.wrapping_add(1));
        self.step = Step::Requesting { sequence, generation, deadline: now + STEP_TIMEOUT };
        Some(ScrubEvent::Request { peer, sequence, offset })
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::operator::OperatorError;

    use super::*;

    const START: Duration = Duration::ZERO;
    const SOURCES: &[Slot] = &[Slot(2), Slot(1)];

    fn report_damage(scrub: &mut Scrub, offset: Option<u64>) -> Option<ScrubEvent> {
        scrub.handle_scrubbed(START, ScrubCursor::new(0), offset, (0, SOURCES))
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

    #[test]
    fn waits_after_a_repair_that_did_not_help() {
        let mut scrub = Scrub::new(START, 0, 0);
        report_damage(&mut scrub, Some(64));
        let result = Ok(OperatorReply::Archive(Bytes::new()));
        let event = scrub.handle_reply(START, OperatorReplyFrame { sequence: 0, result }, SOURCES);
        assert!(matches!(event, Some(ScrubEvent::Repair { offset: 64, .. })));
        assert!(report_damage(&mut scrub, Some(64)).is_none());
        scrub.set_applier_blocked(START, true);
        assert!(!scrub.is_repair_overdue(OPERATOR_TIMEOUT));
        assert!(scrub.is_repair_overdue(2 * OPERATOR_TIMEOUT));
    }
}
