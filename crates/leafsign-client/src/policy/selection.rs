//! The choice of an endpoint for an attempt.

use std::time::Duration;

use fastrand::Rng;

use super::health::{Health, Status};

/// An endpoint loses its region's preference at this many times an even share of the attempts in
/// flight, plus [`SHARE_MARGIN`]. So the first signer of a region to recover, or the last to fail,
/// does not get the load of the whole region.
const MAX_SHARE_FACTOR: u32 = 3;
const SHARE_MARGIN: u32 = 8;
/// Up to this many consecutive small attempts go to one endpoint, if they start within
/// [`STICKY_DURATION`]. The signer binds them together, so their replies share one packet and one
/// system call at both ends. They raise the endpoint's attempts in flight by at most half, so a
/// client with few calls still spreads them. See journal/signer-packets.md.
const MAX_STICKY_COUNT: u32 = SHARE_MARGIN;
/// The interval between a busy signer's batches to the ledger.
pub(super) const STICKY_DURATION: Duration = Duration::from_millis(4);

#[derive(Clone, Debug)]
pub(super) struct Selector {
    endpoints: Vec<Placement>,
    /// By region rank, without the removed ones.
    endpoint_counts: Vec<u32>,
    sticky: Option<StickyEndpoint>,
}

/// The endpoint of the latest small attempts.
#[derive(Clone, Copy, Debug)]
struct StickyEndpoint {
    index: usize,
    remaining_count: u32,
    expires_at: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Placement {
    /// The first endpoint that was created for the same URL.
    url_index: usize,
    /// Of its region; lower is preferred.
    rank: usize,
    /// The lowest breaks a tie. It is random, so clients with one call at a time spread evenly, and a
    /// new endpoint takes over its share of them.
    priority: u32,
}

/// What one call has learned so far.
pub(super) struct Selection<'a> {
    pub started_at: Duration,
    /// Its region ranks before all others.
    pub preferred_index: Option<usize>,
    /// It is preferred to less loaded endpoints that are otherwise its equals.
    pub sticky_index: Option<usize>,
    pub is_excluded: &'a dyn Fn(usize) -> bool,
    pub is_tried: &'a dyn Fn(usize) -> bool,
    /// Endpoint index of each attempt that lost its connection or timed out.
    pub failed_indexes: &'a [usize],
}

impl Selector {
    pub fn new(ranks: &[usize], rng: &mut Rng) -> Self {
        let mut endpoint_counts = vec![0; ranks.iter().max().map_or(0, |rank| rank + 1)];
        let mut endpoints = Vec::new();
        for (url_index, &rank) in ranks.iter().enumerate() {
            endpoints.push(Placement { url_index, rank, priority: endpoint_counts[rank] });
            endpoint_counts[rank] += 1;
        }
        // Each region's priorities are evenly spaced, and rise from a random one of its endpoints.
        for (rank, &count) in endpoint_counts.iter().enumerate().filter(|(_, count)| **count > 0) {
            let first_position = rng.usize(..count as usize) as u32;
            for endpoint in endpoints.iter_mut().filter(|endpoint| endpoint.rank == rank) {
                let position = (endpoint.priority + count - first_position) % count;
                endpoint.priority = u32::MAX / (count + 1) * (position + 1);
            }
        }
        Self { endpoints, endpoint_counts, sticky: None }
    }

    pub fn get_url_index(&self, index: usize) -> usize {
        self.endpoints[index].url_index
    }

    /// `index` is the next one, or that of a removed endpoint.
    pub fn add_endpoint(&mut self, index: usize, url_index: usize, priority: u32) {
        let placement = Placement { priority, ..self.endpoints[url_index] };
        match self.endpoints.get_mut(index) {
            Some(removed) => *removed = placement,
            None => self.endpoints.push(placement),
        }
        self.endpoint_counts[placement.rank] += 1;
    }

    pub fn remove_endpoint(&mut self, index: usize) {
        self.endpoint_counts[self.endpoints[index].rank] -= 1;
    }

    /// Returns the endpoint that a small attempt at `now` should share with the previous ones.
    pub fn get_sticky_index(&self, now: Duration) -> Option<usize> {
        let sticky = self.sticky?;
        (now < sticky.expires_at && sticky.remaining_count > 0).then_some(sticky.index)
    }

    /// `in_flight_count` is that of endpoint `index` before this attempt.
    pub fn record_small_attempt(&mut self, now: Duration, index: usize, in_flight_count: u32) {
        if self.get_sticky_index(now) != Some(index) {
            self.sticky = None;
        }
        let sticky = self.sticky.get_or_insert(StickyEndpoint {
            index,
            remaining_count: (in_flight_count / 2).clamp(1, MAX_STICKY_COUNT),
            expires_at: now + STICKY_DURATION,
        });
        sticky.remaining_count -= 1;
    }

    /// Chooses the least loaded healthy endpoint of the most preferred region. After two failures
    /// it avoids their regions, and prefers endpoints that have replied since the call started.
    /// Refusals keep a call in its region: they usually mean that the whole cluster is overloaded.
    pub fn select_endpoint(&self, healths: &[Health], selection: &Selection<'_>) -> Option<usize> {
        let Selection { started_at, sticky_index, is_excluded, is_tried, failed_indexes, .. } =
            *selection;
        let preferred_rank = selection.preferred_index.map(|index| self.endpoints[index].rank);
        let total_count: u32 = healths.iter().map(|health| health.in_flight_count).sum();
        let indexes = (0..healths.len()).filter(|&index| healths[index].status != Status::Removed);
        indexes.filter(|&index| !is_excluded(index)).min_by_key(|&index| {
            let (health, Placement { rank, priority, .. }) =
                (&healths[index], self.endpoints[index]);
            let exceeds_share = health.status == Status::Ready
                && health.in_flight_count.saturating_sub(SHARE_MARGIN) * self.endpoint_counts[rank]
                    > MAX_SHARE_FACTOR * total_count;
            let is_unconfirmed =
                !failed_indexes.is_empty() && health.last_success_at <= Some(started_at);
            let is_in_failed_region =
                || failed_indexes.iter().any(|&failed| self.endpoints[failed].rank == rank);
            (
                health.status,
                is_tried(index),
                exceeds_share,
                (failed_indexes.len() >= 2).then(|| (is_unconfirmed, is_in_failed_region())),
                (preferred_rank != Some(rank), rank),
                is_unconfirmed,
                sticky_index != Some(index),
                health.in_flight_count,
                health.last_success_at.is_none(),
                priority,
            )
        })
    }
}
