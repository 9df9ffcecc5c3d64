//! Sends tree slices and new keys through the log in fragments, in the bandwidth that requests leave.
//!
//! Each entry may carry as many bytes of trees as of requests, which is more than those requests
//! spend. Anything beyond that waits for a window that keeps the commit delay near its minimum.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leafsign_flow::{DelayWindow, Permit, RoundTripEstimator, StageMetrics};

use super::entry::EntryBuilder;
use crate::replica::messages::KeyCreation;
use crate::state::{Decision, KeyIndex, Origin, SliceId};

const MAX_FRAGMENT_BYTES: usize = 32 << 10;
const MIN_WINDOW_BYTES: usize = 4 << 10;
/// 400,000 leaves a second at a commit delay of 80 ms. The window grows only while it is used.
const MAX_WINDOW_BYTES: usize = 1 << 20;
/// The commit delay that trees may add.
const MAX_ADDED_DELAY: Duration = Duration::from_millis(10);

#[derive(Clone, Debug)]
pub(super) struct Uploads {
    /// With the bytes that are not in the log yet.
    queue: VecDeque<(Subject, Bytes)>,
    has_started: bool,
    window: DelayWindow,
    /// With the index of the entry, once it is appended.
    in_flight: VecDeque<(Option<u64>, Permit)>,
    commit_delay: RoundTripEstimator,
    /// The commits of the last round trip that no later one has undercut, with their times and delays.
    lowest_delays: VecDeque<(Duration, Duration)>,
}

#[derive(Clone, Debug)]
pub(super) enum Subject {
    Slice { key_index: KeyIndex, tree_index: u32, slice_index: u32 },
    FaultySlice(SliceId),
    Key(Origin, Arc<KeyCreation>),
}

impl Default for Uploads {
    fn default() -> Self {
        let window = DelayWindow::new(MAX_ADDED_DELAY, MIN_WINDOW_BYTES..=MAX_WINDOW_BYTES)
            .start_at_min_limit();
        let (queue, in_flight, commit_delay, lowest_delays) = Default::default();
        Self { queue, has_started: false, window, in_flight, commit_delay, lowest_delays }
    }
}

impl Uploads {
    pub fn add_slice(
        &mut self,
        key_index: KeyIndex,
        tree_index: u32,
        slice_index: u32,
        upload: Bytes,
    ) {
        self.queue.push_back((Subject::Slice { key_index, tree_index, slice_index }, upload));
    }

    pub fn add_faulty_slice(&mut self, slice: SliceId, upload: Bytes) {
        self.queue.push_back((Subject::FaultySlice(slice), upload));
    }

    /// An admin waits for a key, so it goes before the slices that have not started.
    pub fn add_key(&mut self, origin: Origin, creation: Arc<KeyCreation>) {
        let is_copy = |(subject, _): &(Subject, _)| matches!(subject, Subject::Key(queued, _) if *queued == origin);
        if !self.queue.iter().any(is_copy) {
            let upload = creation.key.upload.clone();
            self.queue
                .insert(usize::from(self.has_started), (Subject::Key(origin, creation), upload));
        }
    }

    /// Moves the slices of `trees` ahead of the other slices that have not started.
    pub fn move_trees_ahead(&mut self, trees: &BTreeSet<(KeyIndex, u32)>) {
        let can_wait = |(subject, _): &(Subject, Bytes)| matches!(*subject, Subject::Slice { key_index, tree_index, .. } if !trees.contains(&(key_index, tree_index)));
        self.queue.make_contiguous()[usize::from(self.has_started)..].sort_by_key(can_wait);
    }

    pub fn get_metrics(&self) -> StageMetrics {
        self.window.get_metrics("upload_bytes", self.queue.len())
    }

    pub fn can_send(&self) -> bool {
        !self.queue.is_empty() && self.window.get_available() >= MIN_WINDOW_BYTES
    }

    pub fn handle_appended(&mut self, entry_index: u64) {
        let unappended = self.in_flight.iter_mut().rev().take_while(|(index, _)| index.is_none());
        unappended.for_each(|(index, _)| *index = Some(entry_index));
    }

    pub fn handle_applied(&mut self, now: Duration, applied_count: u64) {
        let is_applied =
            |(index, _): &mut (Option<u64>, _)| index.is_some_and(|index| index < applied_count);
        while let Some((_, permit)) = self.in_flight.pop_front_if(is_applied) {
            let delay = now.saturating_sub(permit.get_sent_at());
            // Only an entry without a fragment shows the delay that trees must not add to.
            if permit.get_amount() == 0
                || self.commit_delay.get_base().is_none_or(|base| delay < base)
            {
                self.commit_delay.record_sample(delay);
            }
            let base_delay = self.commit_delay.get_base().unwrap_or(delay);
            self.window.set_target_delay(base_delay + MAX_ADDED_DELAY);
            let lowest_delay = self.record_delay(now, delay, base_delay);
            match permit.get_amount() {
                0 => self.window.cancel(permit),
                _ => self.window.complete(permit.get_sent_at() + lowest_delay, permit),
            }
        }
    }

    /// Returns the lowest delay of the last `round_trip`. A queue on a link delays every commit, but a
    /// slow write of a disk or a store only some, and a smaller window would not shorten those.
    fn record_delay(&mut self, now: Duration, delay: Duration, round_trip: Duration) -> Duration {
        let delays = &mut self.lowest_delays;
        while delays.pop_front_if(|(time, _)| *time + round_trip < now).is_some() {}
        while delays.pop_back_if(|(_, earlier_delay)| *earlier_delay >= delay).is_some() {}
        delays.push_back((now, delay));
        delays[0].1
    }

    /// Adds fragments to an entry that has `request_bytes` of requests, and calls `finish_upload`
    /// directly after the last fragment of each upload.
    pub fn send_fragments(
        &mut self,
        entry: &mut EntryBuilder,
        request_bytes: usize,
        mut finish_upload: impl FnMut(&mut EntryBuilder, Subject),
    ) {
        let spare_bytes = if self.can_send() { self.window.get_available() } else { 0 };
        let (max_bytes, mut sent_bytes) = (request_bytes + spare_bytes.min(MAX_FRAGMENT_BYTES), 0);
        while sent_bytes < max_bytes
            && let Some((_, remaining)) = self.queue.front_mut()
        {
            let bytes = remaining.split_to(remaining.len().min(max_bytes - sent_bytes));
            sent_bytes += bytes.len();
            let finished = self.queue.pop_front_if(|(_, remaining)| remaining.is_empty());
            let is_first = !std::mem::replace(&mut self.has_started, finished.is_none());
            entry.decide(Decision::Upload { is_first, bytes });
            if let Some((subject, _)) = finished {
                finish_upload(entry, subject);
            }
        }
        let now = entry.get_now().monotonic;
        let permit = self.window.acquire(now, sent_bytes.saturating_sub(request_bytes));
        self.in_flight.push_back((None, permit));
    }
}
