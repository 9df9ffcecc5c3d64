//! Which replica should lead, and which should succeed it. Raft alone decides who wins.

use std::cmp::Reverse;
use std::time::Duration;

use super::messages::PeerStatus;
use super::peers::{Peer, Peers};
use crate::consensus::Raft;
use crate::timing::{DRAIN_NOTICE, HANDOVER_DELAY, STATUS_INTERVAL};

/// Round trips that differ by less count as equal.
const ROUND_TRIP_STEP_US: u64 = 10_000;

#[derive(Clone, Debug, Default)]
pub struct LeaderPlacement {
    /// Since when a better replica than this leader has been ready.
    outranked_since: Option<Duration>,
}

impl LeaderPlacement {
    /// Names the leader's successor, and hands over to a better replica, or if this one shuts down.
    /// `own` is the leader's status.
    pub fn place_leadership(
        &mut self,
        now: Duration,
        raft: &mut Raft,
        peers: &Peers,
        own: &PeerStatus,
        draining_since: Option<Duration>,
    ) {
        let members = raft.get_log().get_members();
        let candidates = peers.list_answering(now).filter(|peer| {
            peer.get_status().is_ready && members.is_promoted(peer.get_status().disk.id)
        });
        let best = candidates.clone().min_by_key(|peer| get_rank(peer));
        // A replica in the leader's region may fail with it.
        let max_round_trip_us =
            candidates.clone().filter_map(|peer| peer.round_trip_us).max().unwrap_or(0);
        let is_near = |peer: &Peer| {
            peer.round_trip_us.unwrap_or(0) + ROUND_TRIP_STEP_US < max_round_trip_us / 4
        };
        let successor = candidates.min_by_key(|peer| (is_near(peer), get_rank(peer)));
        raft.set_successor(successor.map(|peer| peer.get_status().disk.id));

        // Every region's latency depends on the leader's round trips.
        let is_better = |peer: &Peer| {
            let status = peer.get_status();
            let is_more_central = estimate_round_trip_sum_us(peer) + ROUND_TRIP_STEP_US
                < own.round_trip_sum_us * 9 / 10;
            // A replica that stalls would lose the lead again.
            peers.get_idle_duration(now, status.disk.id.slot) < 2 * STATUS_INTERVAL
                && !status.is_lagging
                && status.heard_count >= own.heard_count
                && status.can_use_stores()
                && (is_more_central || own.is_lagging || !own.can_use_stores())
        };
        let since = best.is_some_and(is_better).then(|| self.outranked_since.unwrap_or(now));
        self.outranked_since = since;
        // Without its stores, this leader slows every commit down or runs out of reserved leaves.
        let delay = if own.can_use_stores() { HANDOVER_DELAY } else { DRAIN_NOTICE };
        let is_due = since.is_some_and(|since| now >= since + delay)
            || draining_since.is_some_and(|since| now >= since + DRAIN_NOTICE);
        if let Some(id) = best.filter(|_| is_due).map(|peer| peer.get_status().disk.id) {
            tracing::info!(successor = %id, "handing leadership over");
            raft.hand_over(now, id);
        }
    }
}

/// Lower is better. Writes pause until the successor has the whole log, so one that lags comes last.
fn get_rank(peer: &Peer) -> impl Ord + use<> {
    let status = peer.get_status();
    (
        !status.can_use_stores(),
        status.is_lagging,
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
