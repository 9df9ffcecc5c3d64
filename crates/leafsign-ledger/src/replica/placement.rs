//! Which replica should lead, and which should succeed it. Raft alone decides who wins.
//!
//! A leader hands over only to a peer that lacks its fault, so a fault of all replicas moves nothing.

use std::cmp::Reverse;
use std::time::Duration;

use super::messages::{HealthReport, PeerStatus};
use super::peers::{Peer, Peers};
use crate::consensus::{Raft, is_majority};
use crate::timing::{DRAIN_NOTICE, HANDOVER_DELAY, SIGNER_HANDOVER_DELAY, STATUS_INTERVAL};

/// Round trips that differ by less count as equal.
const ROUND_TRIP_STEP_US: u64 = 10_000;
/// A peer that has stalled repeatedly takes over only from a stall that is longer by this factor. If
/// leading itself causes the stalls, the time between two handovers therefore grows exponentially.
const STALL_BACKOFF_FACTOR: u32 = 2;

#[derive(Clone, Debug, Default)]
pub struct LeaderPlacement {
    /// Why, and since when, a better replica than this leader has existed.
    outranked: Option<(HandoverCause, Duration)>,
}

/// The leader, as its peers' reports would describe it.
pub struct LeaderView {
    pub status: PeerStatus,
    pub health: HealthReport,
    pub stall_duration: Duration,
    /// Whether it defers the requests of the keys in the archive's prefix.
    pub is_prefix_unverified: bool,
    /// Whether it lacks old records, or uses another replica's index.
    pub is_partial: bool,
    pub draining_since: Option<Duration>,
    pub voter_count: usize,
}

/// The most urgent one comes first.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
enum HandoverCause {
    Stall,
    /// The leader slows every commit down, or runs out of reserved leaves.
    UnusableStores,
    /// The leader cannot look up the requests of the keys in its prefix.
    UnverifiedPrefix,
    /// Only the leader assigns tree jobs, so every key runs out of built leaves.
    NoTreeBuilder,
    /// The leader's lookups wait for fetches.
    PartialArchive,
    Latency,
}

impl LeaderPlacement {
    /// Names the leader's successor, and hands over to a better replica, or if this one shuts down.
    pub fn place_leadership(
        &mut self,
        now: Duration,
        raft: &mut Raft,
        peers: &Peers,
        own: &LeaderView,
    ) {
        let members = raft.get_log().get_members();
        let voters =
            peers.list_answering(now).filter(|peer| members.is_promoted(peer.get_status().disk.id));
        let candidates = voters.clone().filter(|peer| peer.get_status().is_ready);
        let best = candidates.clone().min_by_key(|peer| get_rank(peer));
        // A replica whose reports pause would lose the lead again.
        let better = voters
            .filter(|peer| peers.get_idle_duration(now, peer.get_slot()) < 2 * STATUS_INTERVAL)
            .filter_map(|peer| Some((find_handover_cause(own, peer)?, peer)))
            .min_by_key(|(cause, peer)| (*cause, get_rank(peer)));
        // A replica in the leader's region may fail with it.
        let max_round_trip_us =
            candidates.clone().filter_map(|peer| peer.round_trip_us).max().unwrap_or(0);
        let is_near = |peer: &Peer| {
            peer.round_trip_us.unwrap_or(0) + ROUND_TRIP_STEP_US < max_round_trip_us / 4
        };
        let successor = candidates.min_by_key(|peer| (is_near(peer), get_rank(peer)));
        raft.set_successor(successor.map(|peer| peer.get_status().disk.id));

        self.outranked = better.map(|(cause, _)| {
            self.outranked.filter(|(earlier, _)| *earlier == cause).unwrap_or((cause, now))
        });
        let due = self.outranked.filter(|(cause, since)| now >= *since + cause.get_delay());
        let is_drained = own.draining_since.is_some_and(|since| now >= since + DRAIN_NOTICE);
        let target = due.and(better).map(|(_, peer)| peer).or(best.filter(|_| is_drained));
        if let Some(id) = target.map(|peer| peer.get_status().disk.id) {
            let cause = due.map(|(cause, _)| tracing::field::debug(cause));
            tracing::info!(successor = %id, cause, "handing leadership over");
            raft.hand_over(now, id);
        }
    }
}

impl HandoverCause {
    /// The shortest delay lets the peers report that they have the same fault.
    fn get_delay(self) -> Duration {
        match self {
            Self::Stall | Self::UnusableStores | Self::UnverifiedPrefix | Self::PartialArchive => {
                DRAIN_NOTICE
            }
            Self::NoTreeBuilder => SIGNER_HANDOVER_DELAY,
            Self::Latency => HANDOVER_DELAY,
        }
    }
}

/// Returns why `peer` should lead instead of `own`, if it should.
fn find_handover_cause(own: &LeaderView, peer: &Peer) -> Option<HandoverCause> {
    let (status, [longest_stall, repeated_stall]) = (peer.get_status(), peer.get_longest_stalls());
    // No peer stays ready if the leader's fault stops the commits.
    let can_lead = status.is_ready
        || (peer.find_health().is_some_and(|health| health.can_lead)
            && status.vote == own.status.vote
            && status.disk.last >= own.status.disk.kept.map(|mark| mark.position));
    if !can_lead || !is_majority(usize::from(status.heard_count) + 1, own.voter_count) {
        return None;
    }
    if own.stall_duration > STALL_BACKOFF_FACTOR * repeated_stall {
        return Some(HandoverCause::Stall);
    }
    if status.is_lagging || !status.can_use_stores() {
        return None;
    }
    if !own.status.can_use_stores() {
        return Some(HandoverCause::UnusableStores);
    }
    if !status.is_ready {
        return None;
    }
    match (own.is_prefix_unverified, peer.is_prefix_unverified()) {
        (true, false) => return Some(HandoverCause::UnverifiedPrefix),
        (false, true) => return None,
        _ => {}
    }
    match (own.health.has_tree_builder, peer.find_health().map(|it| it.has_tree_builder)) {
        (false, Some(true)) => return Some(HandoverCause::NoTreeBuilder),
        (true, Some(false)) => return None,
        _ => {}
    }
    match (own.is_partial, peer.is_partial()) {
        (true, false) => return Some(HandoverCause::PartialArchive),
        (false, true) => return None,
        _ => {}
    }
    // Every region's latency depends on the leader's round trips.
    let is_more_central = estimate_round_trip_sum_us(peer) + ROUND_TRIP_STEP_US
        < own.status.round_trip_sum_us * 9 / 10;
    let is_faster = (is_more_central || own.status.is_lagging)
        && status.heard_count >= own.status.heard_count
        && longest_stall.is_zero();
    is_faster.then_some(HandoverCause::Latency)
}

/// Lower is better. Writes pause until the successor has the whole log, so one that lags comes late.
fn get_rank(peer: &Peer) -> impl Ord + use<> {
    let status = peer.get_status();
    (
        !status.can_use_stores(),
        status.is_lagging,
        peer.find_health().is_some_and(|health| !health.has_tree_builder),
        peer.get_longest_stalls(),
        Reverse(status.heard_count),
        estimate_round_trip_sum_us(peer) / ROUND_TRIP_STEP_US,
        status.disk.id,
    )
}

/// Counts a queue on the link to `peer` for all of its links. The leader's own sum includes no queue:
/// its appends may cause that queue, which would then move with the leadership, and move it again.
fn estimate_round_trip_sum_us(peer: &Peer) -> u64 {
    let status = peer.get_status();
    status.round_trip_sum_us + u64::from(status.heard_count) * peer.get_queue_delay_us()
}
