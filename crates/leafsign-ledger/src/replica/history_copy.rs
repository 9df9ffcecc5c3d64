//! Fetches the old history of a partial archive, while the replica votes (journal/partial-copies.md).
//!
//! The archive chooses the bytes, and this component their source and their rate. One job at a time
//! stores the replies, and returns the next requests.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use leafsign_flow::{DelayWindow, Permit};
use leafsign_protocol::Slot;
use leafsign_protocol::operator::MAX_CHUNK_LEN;

use crate::storage::{Fetch, FetchLimits, FetchResult, HistoryRequest, PartialCopy};
use crate::timing::{MAINTENANCE_INTERVAL, NODE_TIMEOUT, STATUS_INTERVAL, STEP_TIMEOUT};

/// Of each window: over 140 ms at 100 MB a second.
const MAX_WINDOW_LEN: usize = 16 << 20;
/// A demanded read waits about this long behind the background's, on the link that they share.
const BACKGROUND_QUEUE_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub struct HistoryCopy {
    /// `None` for a whole archive.
    copy: Option<PartialCopy>,
    started_at: Duration,
    /// Any replica of this history has the same records, so each failure selects the next.
    record_source: Option<Slot>,
    has_record_failure: bool,
    /// Another source's index replaces all of this one's, so only a lasting failure selects the next.
    index_source: Option<Slot>,
    /// The source that the running job may request excerpts from.
    excerpt_source: Option<Slot>,
    /// The first and the latest failure of `index_source` since it last supplied bytes.
    index_failures: Option<Range<Duration>>,
    /// The latest of each source. The records and the index can come from different distances.
    round_trips: BTreeMap<Slot, Duration>,
    /// By sequence.
    requests: BTreeMap<u64, SentRequest>,
    next_sequence: u64,
    /// When the latest successful reply arrived, and the latest time at which such a request was sent.
    last_reply: (Duration, Duration),
    results: Vec<FetchResult>,
    /// Of the demanded bytes, and of the background's.
    windows: [DelayWindow; 2],
    max_bytes_per_second: u64,
    /// The time by which `max_bytes_per_second` allows the background's bytes so far.
    paced_until: Duration,
    /// No request is sent before this time, after a failure.
    retry_at: Duration,
    job_due_at: Duration,
    is_job_running: bool,
    is_applier_outdated: bool,
    is_applier_resuming: bool,
    resumed_at: Duration,
}

/// A replica that can supply the history.
#[derive(Clone, Copy, Debug)]
pub struct HistorySource {
    pub slot: Slot,
    pub round_trip: Duration,
    /// Whether it answers [`HistoryRequest::Excerpts`].
    pub has_excerpts: bool,
    pub is_leader: bool,
}

#[derive(Debug)]
pub enum HistoryEvent {
    /// Ends with [`HistoryCopy::handle_reply`], or a timeout.
    Request { source: Slot, sequence: u64, request: HistoryRequest },
    /// Ends with [`HistoryCopy::handle_exchanged`]. Without `limits`, the job returns no request.
    Exchange { results: Vec<FetchResult>, limits: Option<FetchLimits> },
    /// Ends with [`HistoryCopy::handle_resumed`].
    ResumeApplier,
}

#[derive(Clone, Debug)]
struct SentRequest {
    source: Slot,
    fetch: Fetch,
    permit: Permit,
}

impl HistoryCopy {
    pub fn new(
        now: Duration,
        entropy: u64,
        copy: Option<PartialCopy>,
        max_bytes_per_second: u64,
    ) -> Self {
        Self {
            copy,
            started_at: now,
            record_source: None,
            has_record_failure: false,
            index_source: copy.and_then(|copy| copy.index_source),
            excerpt_source: None,
            index_failures: None,
            round_trips: BTreeMap::new(),
            requests: BTreeMap::new(),
            next_sequence: entropy.rotate_left(32) >> 1,
            last_reply: (now, now),
            results: Vec::new(),
            windows: [(); 2]
                .map(|()| DelayWindow::new(NODE_TIMEOUT, MAX_CHUNK_LEN..=MAX_WINDOW_LEN)),
            max_bytes_per_second,
            paced_until: now,
            retry_at: now,
            job_due_at: now,
            is_job_running: false,
            is_applier_outdated: false,
            is_applier_resuming: false,
            resumed_at: now,
        }
    }

    /// Returns `None` once the archive is whole.
    pub fn find_copy(&self) -> Option<PartialCopy> {
        self.copy
    }

    /// Returns whether [`Self::poll`] has nothing to do.
    pub fn is_idle(&self) -> bool {
        self.copy.is_none()
            && self.requests.is_empty()
            && self.results.is_empty()
            && !self.is_applier_outdated
    }

    pub fn find_source(&self) -> Option<Slot> {
        self.record_source
    }

    /// Call it after the applier has replaced the state.
    pub fn replace_copy(&mut self, copy: Option<PartialCopy>) {
        self.copy = copy;
    }

    /// Starts the next job early, because a read has failed with `NotFetched`.
    pub fn record_demand(&mut self, now: Duration) {
        self.job_due_at = now;
    }

    /// `sources` are those that answer, best first.
    pub fn poll(&mut self, now: Duration, sources: &[HistorySource]) -> Vec<HistoryEvent> {
        let (replied_at, answered_send_time) = self.last_reply;
        self.fail_requests(now, |request| {
            let sent_at = request.permit.get_sent_at();
            sources.iter().all(|source| source.slot != request.source)
                || now > sent_at.max(replied_at) + STEP_TIMEOUT
                || answered_send_time > sent_at + STEP_TIMEOUT
        });
        self.select_sources(now, sources);
        let mut events = Vec::new();
        let is_due = !self.results.is_empty() || (self.copy.is_some() && now >= self.job_due_at);
        if is_due && !self.is_job_running {
            (self.is_job_running, self.job_due_at) = (true, now + MAINTENANCE_INTERVAL);
            let source = sources.iter().find(|source| Some(source.slot) == self.index_source);
            self.excerpt_source = source.filter(|it| it.has_excerpts).map(|it| it.slot);
            let limits = (source.is_some() && now >= self.retry_at).then(|| self.get_limits(now));
            let results = std::mem::take(&mut self.results);
            events.push(HistoryEvent::Exchange { results, limits });
        }
        if self.is_applier_outdated && !self.is_applier_resuming {
            (self.is_applier_outdated, self.is_applier_resuming) = (false, true);
            self.resumed_at = now;
            events.push(HistoryEvent::ResumeApplier);
        }
        events
    }

    /// `copy` is `None` if the state was replaced since the job started.
    pub fn handle_exchanged(
        &mut self,
        now: Duration,
        copy: Option<Option<PartialCopy>>,
        fetches: Vec<Fetch>,
        has_stored: bool,
    ) -> Vec<HistoryEvent> {
        self.copy = copy.unwrap_or(self.copy);
        self.is_job_running = false;
        // The applier can also wait for the rebuild of an index, which no reply ends.
        self.is_applier_outdated |=
            has_stored || self.copy.is_none() || now >= self.resumed_at + STATUS_INTERVAL;
        fetches.into_iter().filter_map(|fetch| self.send_request(now, fetch)).collect()
    }

    pub fn handle_resumed(&mut self) {
        self.is_applier_resuming = false;
    }

    pub fn awaits_reply(&self, sequence: u64) -> bool {
        self.requests.contains_key(&sequence)
    }

    /// `bytes` is `None` for a refusal.
    pub fn handle_reply(&mut self, now: Duration, sequence: u64, bytes: Option<Bytes>) {
        let Some(request) = self.requests.remove(&sequence) else { return };
        let Some(bytes) = bytes else { return self.record_failure(now, request) };
        let SentRequest { source, fetch: Fetch { request, is_background }, permit } = request;
        self.last_reply = (now, self.last_reply.1.max(permit.get_sent_at()));
        self.windows[1].set_target_delay(
            self.round_trips.get(&source).copied().unwrap_or_default() + BACKGROUND_QUEUE_DELAY,
        );
        self.windows[usize::from(is_background)].complete(now, permit);
        if matches!(request, HistoryRequest::IndexBytes(_) | HistoryRequest::Excerpts(_)) {
            self.index_failures = None;
        }
        self.results.push(FetchResult { request, reply: Some((source, bytes)) });
    }

    /// The frames to and from `peer` may be lost.
    pub fn handle_link_reset(&mut self, now: Duration, peer: Slot) {
        self.fail_requests(now, |request| request.source == peer);
    }

    fn fail_requests(&mut self, now: Duration, has_failed: impl Fn(&SentRequest) -> bool) {
        let failed = Vec::from_iter(self.requests.extract_if(.., |_, request| has_failed(request)));
        failed.into_iter().for_each(|(_, request)| self.record_failure(now, request));
    }

    fn record_failure(
        &mut self,
        now: Duration,
        SentRequest { source, fetch, permit }: SentRequest,
    ) {
        self.windows[usize::from(fetch.is_background)].cancel(permit);
        self.retry_at = now + STATUS_INTERVAL;
        match fetch.request {
            HistoryRequest::Records { .. } => {
                self.has_record_failure |= self.record_source == Some(source)
            }
            _ if self.index_source == Some(source) => {
                let recent =
                    self.index_failures.take().filter(|it| now < it.end + 2 * STEP_TIMEOUT);
                self.index_failures = Some(recent.map_or(now, |it| it.start)..now);
            }
            _ => {}
        }
        self.results.push(FetchResult { request: fetch.request, reply: None });
    }

    fn select_sources(&mut self, now: Duration, sources: &[HistorySource]) {
        let find_position = |slot| sources.iter().position(|source| Some(source.slot) == slot);
        let select_source = |current, has_failed: bool| {
            let position = find_position(current).map_or(0, |it| it + usize::from(has_failed));
            sources.get(position).or(sources.first()).copied()
        };
        let has_failed = std::mem::take(&mut self.has_record_failure);
        let record_source = select_source(self.record_source, has_failed);
        self.record_source = record_source.map(|source| source.slot);
        self.round_trips.extend(sources.iter().map(|source| (source.slot, source.round_trip)));
        if self.index_source.is_none() {
            // Each new request costs the source a read, and the loss of the leader needs this replica at once.
            self.index_source = sources.iter().min_by_key(|it| it.is_leader).map(|it| it.slot);
        }
        // After a restart, the adopted index's source may not have been heard yet.
        if now >= self.started_at + NODE_TIMEOUT {
            let has_failed = self.index_failures.take_if(|it| it.end >= it.start + NODE_TIMEOUT);
            let source = select_source(self.index_source, has_failed.is_some());
            self.index_source = source.map(|source| source.slot).or(self.index_source);
        }
    }

    fn get_limits(&self, now: Duration) -> FetchLimits {
        let [demanded_len, window_len] =
            self.windows.each_ref().map(|it| it.get_available() as u64);
        // Requests take an interval's bytes at once, so that they do not shrink with each reply.
        let paced_len = match self.paced_until <= now + MAINTENANCE_INTERVAL {
            true => (self.max_bytes_per_second as f64 * MAINTENANCE_INTERVAL.as_secs_f64()).ceil(),
            false => 0.0,
        };
        let background_len =
            window_len.next_multiple_of(MAX_CHUNK_LEN as u64).min(paced_len as u64);
        FetchLimits { demanded_len, background_len, allows_excerpts: self.excerpt_source.is_some() }
    }

    fn send_request(&mut self, now: Duration, fetch: Fetch) -> Option<HistoryEvent> {
        let source = match fetch.request {
            HistoryRequest::Records { .. } => self.record_source,
            HistoryRequest::Excerpts(_) => self.excerpt_source,
            _ => self.index_source,
        };
        let Some(source) = source else {
            self.results.push(FetchResult { request: fetch.request, reply: None });
            return None;
        };
        let len = fetch.request.estimate_reply_len();
        if fetch.is_background {
            let duration = Duration::from_secs_f64(len as f64 / self.max_bytes_per_second as f64);
            self.paced_until = self.paced_until.max(now) + duration;
        }
        let permit = self.windows[usize::from(fetch.is_background)].acquire(now, len as usize);
        let (sequence, request) = (self.next_sequence, fetch.request.clone());
        self.next_sequence += 1;
        self.requests.insert(sequence, SentRequest { source, fetch, permit });
        Some(HistoryEvent::Request { source, sequence, request })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fetches_the_index_from_a_distant_follower_with_a_full_window() {
        let sources = [(0, 65, true), (1, 140, false)].map(|(slot, round_trip_ms, is_leader)| {
            HistorySource {
                slot: Slot(slot),
                round_trip: Duration::from_millis(round_trip_ms),
                has_excerpts: true,
                is_leader,
            }
        });
        let partial = PartialCopy { missing_len: 1, index_source: None, has_backup: false };
        let (mut copy, mut now) =
            (HistoryCopy::new(Duration::ZERO, 0, Some(partial), 1 << 30), Duration::ZERO);
        for _ in 0..10 {
            let [HistoryEvent::Exchange { limits: Some(limits), .. }, ..] =
                copy.poll(now, &sources)[..]
            else {
                panic!("no exchange starts at {now:?}");
            };
            assert_eq!(limits.background_len, MAX_WINDOW_LEN as u64);
            let request = HistoryRequest::IndexBytes(vec![(0, 0..MAX_CHUNK_LEN as u64)]);
            let fetches = vec![Fetch { request, is_background: true }];
            let [HistoryEvent::Request { source: Slot(1), sequence, .. }] =
                copy.handle_exchanged(now, None, fetches, false)[..]
            else {
                panic!("the follower gets no request at {now:?}");
            };
            now += sources[1].round_trip;
            copy.handle_reply(now, sequence, Some(Bytes::new()));
        }
    }
}
