//! Copies a peer's confirmed checkpoint and the missing suffix of its archive.
//!
//! A failed copy resumes after the verified records, from any peer of the same history, also after
//! a restart. The link gives the chunks only the bandwidth that the log leaves.
//!
//! An empty replica takes only the last segment of a long archive, and fetches the others while it votes.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use leafsign_flow::{DelayWindow, Permit};
use leafsign_protocol::operator::{
    CatchUpStatus, Checkpoint, ChunkRequest, MAX_CHUNK_LEN, OperatorFrame, OperatorReply,
    OperatorReplyFrame, OperatorRequest, Part, PartialCheckpoint,
};
use leafsign_protocol::{Mark, Slot};

use crate::disk::{CopyProgress, has_version_5};
use crate::storage::{Archive, get_whole_records_len};
use crate::timing::{NODE_TIMEOUT, STATUS_INTERVAL, STEP_TIMEOUT};

/// Requested and unappended bytes: over 140 ms at 100 MB a second.
const MAX_WINDOW_BYTES: usize = 16 << 20;

#[derive(Clone, Debug)]
pub struct CatchUp {
    /// The source if no peer is ready.
    leader: Slot,
    source: Slot,
    /// The sources that were asked since records last arrived, the latest last.
    tried_sources: Vec<Slot>,
    /// The applied state's mark and archive length.
    applied: (Option<Mark>, u64),
    /// The `archive_len` bytes on disk are a prefix of the archive of every history that has `mark`.
    mark: Option<Mark>,
    archive_len: u64,
    /// The archive's length in the latest checkpoint that a source has offered.
    total_len: u64,
    /// Whether that checkpoint has cluster version 5. Release 0.4.0 would leave a stale [`CopyProgress`].
    is_resumable: bool,
    /// Whether a source's checkpoint has not continued the copy since records last arrived.
    is_refused: bool,
    /// `None` if the checkpoint is installed only with its whole archive.
    partial_policy: Option<PartialPolicy>,
    /// When the copy last advanced.
    advanced_at: Duration,
    step: Step,
    /// What the latest failed attempt has received of its state.
    partial_state: Option<PartialCheckpoint>,
    is_appending: bool,
    /// Requests have consecutive sequences from a random start.
    next_sequence: u64,
    events: Vec<CatchUpEvent>,
}

/// When an empty replica installs a checkpoint without the old history.
#[derive(Clone, Copy, Debug)]
struct PartialPolicy {
    /// The longest archive that it copies first.
    max_whole_len: u64,
    segment_len: u64,
}

/// Every event after `Append` ends the catch-up.
#[derive(Clone, Debug)]
pub enum CatchUpEvent {
    Request {
        source: Slot,
        frame: OperatorFrame,
    },
    /// Add `records` to the archive, then call [`CatchUp::handle_appended`].
    Append {
        offset: u64,
        records: Bytes,
        /// `None` if no later catch-up may resume after them.
        mark: Option<Mark>,
    },
    Install(Checkpoint),
    InstallPartial {
        checkpoint: Checkpoint,
        last_segment: Bytes,
    },
    /// No source answers. Keep the copied records for the next catch-up.
    Suspend,
    /// Remove the copied records, which may be of another history.
    Abandon,
}

#[derive(Clone, Debug)]
enum Step {
    Waiting {
        until: Duration,
    },
    Requesting {
        sequence: u64,
        deadline: Duration,
    },
    Copying(Box<Attempt>),
    /// Waits for verified records from the offset at which an attempt has failed.
    Verifying {
        sequence: u64,
        deadline: Duration,
    },
}

/// Copies the rest of the state, and then the rest of the archive.
#[derive(Clone, Debug)]
struct Attempt {
    checkpoint: Checkpoint,
    state: BytesMut,
    state_len: u64,
    /// Where the archive on disk ended at the start, or where the last segment starts.
    archive_offset: u64,
    /// Whether it takes only the last segment, and appends nothing.
    is_partial: bool,
    /// The next chunk to request.
    next: (Part, u64),
    window: DelayWindow,
    /// By sequence.
    chunks: BTreeMap<u64, RequestedChunk>,
    /// Archive bytes that have arrived in order, and are not appended yet.
    records: BytesMut,
    deadline: Duration,
    /// Whether a chunk has arrived since the unanswered ones were last requested again.
    has_advanced: bool,
}

#[derive(Clone, Debug)]
struct RequestedChunk {
    request: ChunkRequest,
    permit: Option<Permit>,
    bytes: Option<Bytes>,
}

impl CatchUp {
    /// Set in each request's sequence number, to show that the sender decodes compact records. Release 0.4.0
    /// never sets it. A status cannot show that, since the latest may be of an earlier process.
    pub const COMPACT_RECORDS_BIT: u64 = 1 << 63;

    /// The applied state ends at `mark` and `applied_len`. The copy starts at `confirmed_len`, the
    /// end of the last confirmed checkpoint, since altered memory may have written the rest (D4).
    pub fn new(
        now: Duration,
        entropy: u64,
        leader: Slot,
        mark: Option<Mark>,
        confirmed_len: u64,
        applied_len: u64,
    ) -> Self {
        Self {
            leader,
            source: leader,
            tried_sources: Vec::new(),
            applied: (mark, applied_len),
            mark,
            archive_len: confirmed_len,
            total_len: 0,
            is_resumable: false,
            is_refused: false,
            partial_policy: None,
            advanced_at: now,
            step: Step::Waiting { until: now },
            partial_state: None,
            is_appending: false,
            next_sequence: Self::COMPACT_RECORDS_BIT | entropy >> 2,
            events: Vec::new(),
        }
    }

    /// Continues after the records of an earlier catch-up. Call it before the first poll.
    pub fn resume_copy(&mut self, CopyProgress { mark, archive_len }: CopyProgress) {
        assert!(archive_len > self.applied.1, "the copy ends at {archive_len}, within the state");
        (self.mark, self.archive_len) = (Some(mark), archive_len);
    }

    pub fn allow_partial_copy(&mut self, max_whole_len: u64, segment_len: u64) {
        self.partial_policy = Some(PartialPolicy { max_whole_len, segment_len });
    }

    pub fn get_status(&self) -> CatchUpStatus {
        let total_len = self.total_len.max(self.archive_len);
        CatchUpStatus { source: self.source, copied_len: self.archive_len, total_len }
    }

    pub fn is_appending(&self) -> bool {
        self.is_appending
    }

    pub fn take_events(&mut self) -> Vec<CatchUpEvent> {
        std::mem::take(&mut self.events)
    }

    /// Starts the next attempt, or gives the copy up. `ready_peers` is ordered by round trip.
    pub fn poll(&mut self, now: Duration, ready_peers: &[Slot]) {
        let deadline = match &self.step {
            Step::Waiting { until: deadline }
            | Step::Requesting { deadline, .. }
            | Step::Verifying { deadline, .. } => *deadline,
            Step::Copying(attempt) => attempt.deadline,
        };
        if now < deadline || self.is_appending {
            return;
        }
        // A reset of the link loses chunks. A new attempt could get a later checkpoint.
        if let Step::Copying(attempt) = &mut self.step
            && attempt.has_advanced
            && ready_peers.contains(&self.source)
        {
            attempt.cancel_requests(now);
            return self.advance_attempt(now);
        }
        // Without a copy to resume, the leader's next append shows whether one is still needed.
        let is_empty = self.archive_len <= self.applied.1;
        let find_attempt = |slot: &Slot| self.tried_sources.iter().position(|tried| tried == slot);
        let source = ready_peers.iter().copied().min_by_key(find_attempt).unwrap_or(self.leader);
        // The next catch-up would start with the same sources, so this one tries them all.
        if find_attempt(&source).is_some()
            && now > self.advanced_at + if is_empty { NODE_TIMEOUT } else { 2 * STEP_TIMEOUT }
        {
            let is_kept = !is_empty && !self.is_refused;
            let event = if is_kept { CatchUpEvent::Suspend } else { CatchUpEvent::Abandon };
            return self.events.push(event);
        }
        self.source = source;
        self.tried_sources.retain(|tried| *tried != source);
        self.tried_sources.push(source);
        self.end_attempt(Step::Requesting {
            sequence: self.next_sequence,
            deadline: now + STEP_TIMEOUT,
        });
        self.send_request(OperatorRequest::GetCheckpoint { base: self.mark });
    }

    pub fn handle_reply(&mut self, now: Duration, frame: OperatorReplyFrame) {
        let is_usable = match &mut self.step {
            Step::Requesting { sequence, .. } if *sequence == frame.sequence => {
                self.start_attempt(now, frame.result.ok()).is_some()
            }
            Step::Copying(attempt) => {
                let Some(chunk) = attempt.chunks.get_mut(&frame.sequence) else { return };
                if let Some(permit) = chunk.permit.take() {
                    attempt.window.complete(now, permit);
                }
                (attempt.deadline, attempt.has_advanced) = (now + STEP_TIMEOUT, true);
                if let Ok(OperatorReply::Chunk(bytes)) = frame.result
                    && bytes.len() == chunk.request.len as usize
                {
                    chunk.bytes = Some(bytes);
                }
                chunk.bytes.is_some()
            }
            Step::Verifying { sequence, .. } if *sequence == frame.sequence => {
                self.step = Step::Waiting { until: now + STATUS_INTERVAL };
                if let Ok(OperatorReply::Archive(records)) = frame.result {
                    self.is_appending = true;
                    let (offset, mark) =
                        (self.archive_len, self.mark.filter(|_| self.is_resumable));
                    self.events.push(CatchUpEvent::Append { offset, records, mark });
                }
                return;
            }
            _ => return,
        };
        if !is_usable {
            tracing::warn!(source = %self.source, "the source has no checkpoint that continues this history");
            self.end_attempt(Step::Waiting { until: now + STATUS_INTERVAL });
        }
        self.advance_attempt(now);
    }

    /// `archive_len` is `None` if the records were damaged, and were not appended.
    pub fn handle_appended(&mut self, now: Duration, archive_len: Option<u64>) {
        self.is_appending = false;
        match archive_len {
            Some(len) => {
                (self.archive_len, self.advanced_at, self.is_refused) = (len, now, false);
                self.tried_sources = vec![self.source];
            }
            None => self.report_damaged_source(now),
        }
        self.advance_attempt(now);
    }

    /// Returns `None` unless `reply` has a checkpoint above the applied state that continues the copy.
    fn start_attempt(&mut self, now: Duration, reply: Option<OperatorReply>) -> Option<()> {
        let PartialCheckpoint { checkpoint, state_len } = match reply? {
            OperatorReply::Checkpoint(checkpoint) => {
                PartialCheckpoint { state_len: checkpoint.state.len() as u64, checkpoint }
            }
            OperatorReply::PartialCheckpoint(partial) => partial,
            _ => return None,
        };
        let is_later =
            Some(checkpoint.mark) > self.applied.0 && checkpoint.archive_len >= self.archive_len;
        if !(checkpoint.contains_base && is_later) {
            self.is_refused = true;
            return None;
        }
        self.total_len = checkpoint.archive_len;
        self.is_resumable = has_version_5(&checkpoint);
        let is_empty = self.archive_len == 0 && self.applied.0.is_none();
        let policy = self.partial_policy.filter(|policy| {
            let is_long = checkpoint.archive_len > policy.max_whole_len.max(policy.segment_len);
            is_empty && is_long && self.is_resumable
        });
        let offset = policy.map_or(self.archive_len, |policy| {
            Archive::locate_last_segment(checkpoint.archive_len, policy.segment_len)
        });
        let byte_count = checkpoint.archive_len - offset;
        tracing::info!(source = %self.source, offset, byte_count, "copying the archive");
        (self.mark, self.advanced_at) = (Some(checkpoint.mark), now);
        // A source offers only a state that a majority has confirmed, so one mark has one encoding.
        let earlier = self.partial_state.take().filter(|earlier| {
            (earlier.checkpoint.mark, earlier.state_len) == (checkpoint.mark, state_len)
                && earlier.checkpoint.state.starts_with(&checkpoint.state)
        });
        let state =
            BytesMut::from(earlier.map_or(checkpoint.state.clone(), |it| it.checkpoint.state));
        self.step = Step::Copying(Box::new(Attempt {
            next: (Part::State, state.len() as u64),
            state,
            state_len,
            archive_offset: offset,
            is_partial: policy.is_some(),
            checkpoint,
            window: create_window(),
            chunks: BTreeMap::new(),
            records: BytesMut::new(),
            deadline: now + STEP_TIMEOUT,
            has_advanced: false,
        }));
        Some(())
    }

    fn advance_attempt(&mut self, now: Duration) {
        let Step::Copying(attempt) = &mut self.step else { return };
        attempt.collect_chunks();
        let can_append = !self.is_appending && !attempt.is_partial;
        let whole_len = if can_append { get_whole_records_len(&attempt.records) } else { 0 };
        if whole_len > 0 {
            self.is_appending = true;
            let records = attempt.records.split_to(whole_len).freeze();
            let (offset, mark) = (self.archive_len, self.mark.filter(|_| self.is_resumable));
            self.events.push(CatchUpEvent::Append { offset, records, mark });
        }
        let mut requests = Vec::new();
        while let Some(request) =
            attempt.request_next_chunk(now, self.next_sequence + requests.len() as u64)
        {
            requests.push(OperatorRequest::ReadChunk(request));
        }
        if attempt.chunks.is_empty() && !self.is_appending {
            if !attempt.is_partial && self.archive_len != attempt.checkpoint.archive_len {
                return self.report_damaged_source(now);
            }
            let state = attempt.state.split().freeze();
            let checkpoint = Checkpoint { state, ..attempt.checkpoint.clone() };
            let last_segment = attempt.records.split().freeze();
            return self.events.push(match attempt.is_partial {
                true => CatchUpEvent::InstallPartial { checkpoint, last_segment },
                false => CatchUpEvent::Install(checkpoint),
            });
        }
        requests.into_iter().for_each(|request| self.send_request(request));
    }

    /// A chunk starts inside a record, so its sender could not verify it. This read makes it do so,
    /// and also returns the rest of a placeholder inside which the copy starts.
    fn report_damaged_source(&mut self, now: Duration) {
        let waiting = Step::Waiting { until: now + STATUS_INTERVAL };
        if let Some(Checkpoint { mark: checkpoint, archive_len: end, .. }) =
            self.end_attempt(waiting)
        {
            let offset = self.archive_len;
            tracing::warn!(source = %self.source, offset, "the source's archive has a damaged record");
            self.step =
                Step::Verifying { sequence: self.next_sequence, deadline: now + STEP_TIMEOUT };
            self.send_request(OperatorRequest::ReadArchive { checkpoint, offset, end });
        }
    }

    /// Enters `step`. If that ends an attempt, it keeps the received state, and returns the checkpoint.
    fn end_attempt(&mut self, step: Step) -> Option<Checkpoint> {
        let Step::Copying(attempt) = std::mem::replace(&mut self.step, step) else { return None };
        let Attempt { checkpoint, state, state_len, .. } = *attempt;
        let received = Checkpoint { state: state.freeze(), ..checkpoint.clone() };
        self.partial_state = Some(PartialCheckpoint { checkpoint: received, state_len });
        Some(checkpoint)
    }

    fn send_request(&mut self, request: OperatorRequest) {
        let frame = OperatorFrame { sequence: self.next_sequence, request };
        self.next_sequence += 1;
        self.events.push(CatchUpEvent::Request { source: self.source, frame });
    }
}

impl Attempt {
    /// Moves the chunks that have arrived in order to `state` or `records`.
    fn collect_chunks(&mut self) {
        while let Some(mut entry) = self.chunks.first_entry()
            && let Some(bytes) = entry.get_mut().bytes.take()
        {
            match entry.remove().request.part {
                Part::State => self.state.extend_from_slice(&bytes),
                Part::Archive => self.records.extend_from_slice(&bytes),
                Part::BlockHashes => unreachable!("a catch-up requests no block hashes"),
            }
        }
    }

    /// Makes the first chunk that has not arrived the next one to request.
    fn cancel_requests(&mut self, now: Duration) {
        let chunks = std::mem::take(&mut self.chunks);
        if let Some(RequestedChunk { request, .. }) = chunks.values().next() {
            self.next = (request.part, request.offset);
        }
        (self.window, self.deadline, self.has_advanced) =
            (create_window(), now + STEP_TIMEOUT, false);
    }

    /// Returns `None` if the window is full, or if every chunk is requested.
    fn request_next_chunk(&mut self, now: Duration, sequence: u64) -> Option<ChunkRequest> {
        let unappended_len = if self.is_partial { 0 } else { self.records.len() };
        let buffered_bytes = self.chunks.len() * MAX_CHUNK_LEN + unappended_len;
        if self.window.get_available() == 0 || buffered_bytes >= 2 * MAX_WINDOW_BYTES {
            return None;
        }
        if matches!(self.next, (Part::State, offset) if offset >= self.state_len) {
            self.next = (Part::Archive, self.archive_offset);
        }
        let (part, offset) = self.next;
        let end = if let Part::State = part { self.state_len } else { self.checkpoint.archive_len };
        let len = (end - offset).min(MAX_CHUNK_LEN as u64) as u32;
        if len == 0 {
            return None;
        }
        self.next.1 += u64::from(len);
        let request = ChunkRequest { checkpoint: self.checkpoint.mark, part, offset, len };
        let permit = Some(self.window.acquire(now, len as usize));
        self.chunks.insert(sequence, RequestedChunk { request, permit, bytes: None });
        Some(request)
    }
}

/// It starts closed, since the replies of a failed attempt delay those of the next one on a slow link.
fn create_window() -> DelayWindow {
    DelayWindow::new(NODE_TIMEOUT, 2 * MAX_CHUNK_LEN..=MAX_WINDOW_BYTES).start_at_min_limit()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::maintenance::create_checkpoint;

    const START: Duration = Duration::ZERO;
    const LEADER: Slot = Slot(0);

    fn take_requests(catch_up: &mut CatchUp) -> Vec<(Slot, u64)> {
        let get_request = |event| match event {
            CatchUpEvent::Request { source, frame } => {
                (source, frame.sequence - CatchUp::COMPACT_RECORDS_BIT)
            }
            event => panic!("unexpected {event:?}"),
        };
        catch_up.take_events().into_iter().map(get_request).collect()
    }

    fn send_reply(catch_up: &mut CatchUp, sequence: u64, reply: OperatorReply) {
        let sequence = CatchUp::COMPACT_RECORDS_BIT + sequence;
        catch_up.handle_reply(START, OperatorReplyFrame { sequence, result: Ok(reply) });
    }

    #[test]
    fn installs_a_state_whose_chunks_arrive_out_of_order() {
        let mut catch_up = CatchUp::new(START, 0, LEADER, None, 0, 0);
        catch_up.poll(START, &[]);
        assert_eq!(take_requests(&mut catch_up), [(LEADER, 0)]);
        let state_len = 2 + MAX_CHUNK_LEN as u64;
        let partial = PartialCheckpoint { checkpoint: create_checkpoint(0, &[1]), state_len };
        send_reply(&mut catch_up, 0, OperatorReply::PartialCheckpoint(partial));
        assert_eq!(take_requests(&mut catch_up), [(LEADER, 1), (LEADER, 2)]);
        send_reply(&mut catch_up, 2, OperatorReply::Chunk(vec![3].into()));
        send_reply(&mut catch_up, 1, OperatorReply::Chunk(vec![2; MAX_CHUNK_LEN].into()));
        let [CatchUpEvent::Install(checkpoint)] = &catch_up.take_events()[..] else {
            panic!("the state is not installed");
        };
        assert!(checkpoint.state == [&[1][..], &vec![2; MAX_CHUNK_LEN], &[3]].concat());
    }

    /// Returns a catch-up from `Slot(1)` that has one of the 1,000 chunks of a state, and has lost the others.
    fn interrupt_long_state(peers: &[Slot]) -> CatchUp {
        let mut catch_up = CatchUp::new(START, 0, LEADER, None, 0, 0);
        catch_up.poll(START, peers);
        send_reply(&mut catch_up, 0, create_long_checkpoint());
        assert_eq!(take_requests(&mut catch_up).len(), 3, "the window starts closed");
        send_reply(&mut catch_up, 1, OperatorReply::Chunk(vec![2; MAX_CHUNK_LEN].into()));
        catch_up.take_events();
        catch_up
    }

    fn create_long_checkpoint() -> OperatorReply {
        let (checkpoint, state_len) = (create_checkpoint(0, &[]), 1000 * MAX_CHUNK_LEN as u64);
        OperatorReply::PartialCheckpoint(PartialCheckpoint { checkpoint, state_len })
    }

    /// Returns the offset of the first request, unless that is for a checkpoint.
    fn take_first_offset(catch_up: &mut CatchUp) -> Option<u64> {
        match &catch_up.take_events()[0] {
            CatchUpEvent::Request {
                frame: OperatorFrame { request: OperatorRequest::ReadChunk(chunk), .. },
                ..
            } => Some(chunk.offset),
            _ => None,
        }
    }

    #[test]
    fn resumes_a_long_state_after_lost_chunks_unless_its_source_stays_silent() {
        let peers = [Slot(1), Slot(2)];
        let mut catch_up = interrupt_long_state(&peers);
        catch_up.poll(STEP_TIMEOUT, &peers);
        assert_eq!(take_first_offset(&mut catch_up), Some(MAX_CHUNK_LEN as u64));
        catch_up.poll(2 * STEP_TIMEOUT, &peers);
        assert!(matches!(take_requests(&mut catch_up)[..], [(Slot(2), _)]));
    }

    #[test]
    fn resumes_a_long_state_from_another_source_only_for_the_same_checkpoint() {
        let state_len = 1000 * MAX_CHUNK_LEN as u64;
        for (index, first_bytes, state_len, expected_offset) in [
            (0, &[][..], state_len, MAX_CHUNK_LEN as u64),
            (0, &[2, 2], state_len, MAX_CHUNK_LEN as u64),
            (0, &[2, 3], state_len, 2),
            (0, &[], state_len + 1, 0),
            (1, &[], state_len, 0),
        ] {
            let mut catch_up = interrupt_long_state(&[Slot(1), Slot(2)]);
            catch_up.poll(STEP_TIMEOUT, &[Slot(2)]);
            let [(Slot(2), sequence)] = take_requests(&mut catch_up)[..] else {
                panic!("no new attempt")
            };
            let partial =
                PartialCheckpoint { checkpoint: create_checkpoint(index, first_bytes), state_len };
            send_reply(&mut catch_up, sequence, OperatorReply::PartialCheckpoint(partial));
            assert_eq!(take_first_offset(&mut catch_up), Some(expected_offset));
        }
    }

    #[test]
    fn installs_a_state_whose_chunks_come_from_two_sources() {
        let mut catch_up = CatchUp::new(START, 0, LEADER, None, 0, 0);
        let (checkpoint, state_len) = (create_checkpoint(0, &[1]), 2 + MAX_CHUNK_LEN as u64);
        let offer = OperatorReply::PartialCheckpoint(PartialCheckpoint { checkpoint, state_len });
        catch_up.poll(START, &[Slot(1)]);
        send_reply(&mut catch_up, 0, offer.clone());
        send_reply(&mut catch_up, 1, OperatorReply::Chunk(vec![2; MAX_CHUNK_LEN].into()));
        catch_up.poll(STEP_TIMEOUT, &[Slot(2)]);
        send_reply(&mut catch_up, 3, offer);
        assert_eq!(take_requests(&mut catch_up)[3..], [(Slot(2), 3), (Slot(2), 4)]);
        send_reply(&mut catch_up, 4, OperatorReply::Chunk(vec![3].into()));
        let [CatchUpEvent::Install(checkpoint)] = &catch_up.take_events()[..] else {
            panic!("the state is not installed");
        };
        assert!(checkpoint.state == [&[1][..], &vec![2; MAX_CHUNK_LEN], &[3]].concat());
    }

    #[test]
    fn tries_every_ready_peer_that_does_not_answer_before_it_gives_up() {
        let peers = [3, 1, 2, 0].map(Slot);
        let mut catch_up = CatchUp::new(START, 0, LEADER, None, 0, 0);
        for (attempt_index, peer) in (0..).zip(peers) {
            catch_up.poll(STEP_TIMEOUT * attempt_index, &peers);
            assert_eq!(take_requests(&mut catch_up), [(peer, attempt_index.into())]);
        }
        catch_up.poll(4 * STEP_TIMEOUT, &peers);
        assert!(matches!(catch_up.take_events()[..], [CatchUpEvent::Abandon]));
    }

    #[test]
    fn keeps_a_resumed_copy_unless_a_source_has_another_history() {
        for is_refused in [false, true] {
            let (copy, peers) = (create_checkpoint(5, &[]), [Slot(1)]);
            let mut catch_up = CatchUp::new(START, 0, LEADER, None, 0, 0);
            catch_up.resume_copy(CopyProgress { mark: copy.mark, archive_len: 40 });
            catch_up.poll(START, &peers);
            let [CatchUpEvent::Request { frame, .. }] = &catch_up.take_events()[..] else {
                panic!("no checkpoint is requested");
            };
            assert!(
                matches!(frame.request, OperatorRequest::GetCheckpoint { base } if base == Some(copy.mark))
            );
            if is_refused {
                let other = Checkpoint { contains_base: false, ..create_checkpoint(9, &[]) };
                send_reply(&mut catch_up, 0, OperatorReply::Checkpoint(other));
            }
            catch_up.poll(3 * STEP_TIMEOUT, &peers);
            match catch_up.take_events()[..] {
                [CatchUpEvent::Abandon] => assert!(is_refused),
                [CatchUpEvent::Suspend] => assert!(!is_refused),
                ref events => panic!("unexpected {events:?}"),
            }
        }
    }

    #[test]
    fn tries_another_source_after_an_old_checkpoint_and_then_gives_up() {
        let (applied, peers) = (create_checkpoint(5, &[]), [Slot(2), Slot(0)]);
        let mut catch_up =
            CatchUp::new(START, 0, LEADER, Some(applied.mark), 0, applied.archive_len);
        catch_up.poll(START, &peers);
        assert_eq!(take_requests(&mut catch_up), [(Slot(2), 0)]);
        send_reply(&mut catch_up, 0, OperatorReply::Checkpoint(applied));
        catch_up.poll(STATUS_INTERVAL, &peers);
        assert_eq!(take_requests(&mut catch_up), [(Slot(0), 1)]);
        catch_up.poll(2 * STEP_TIMEOUT, &peers);
        assert!(matches!(catch_up.take_events()[..], [CatchUpEvent::Abandon]));
    }
}
