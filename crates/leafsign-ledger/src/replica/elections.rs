//! When to campaign, and when to hand leadership over. Raft alone decides who wins.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use leafsign_protocol::ReplicaId;
use leafsign_protocol::operator::Role;
use tokio::time::sleep;

use super::Node;
use super::messages::PeerStatus;
use crate::raft::{Group, GroupView};

const CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// The timeout for a leader that other evidence shows to be gone.
const SHORT_TIMEOUT: Duration = Duration::from_millis(50);
/// Time after the election timeout for the peers' heartbeats to make a pre-vote unnecessary.
const PRE_VOTE_DELAY: Duration = Duration::from_millis(50);
/// Time for a pre-vote and a vote across regions, before the next candidate starts.
const CAMPAIGN_DURATION: Duration = Duration::from_millis(320);
/// A more central replica takes over once it has been more central for this many checks in a row.
const HANDOVER_CHECK_COUNT: u32 = 6;
const HANDOVER_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Time for signers to hear that this replica is not ready, and to choose another.
const DRAIN_NOTICE: Duration = Duration::from_millis(300);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);

/// Campaigns when the leader is silent. Voters take turns, best first, so votes are rarely split.
pub async fn run_elections(node: Arc<Node>, group: Arc<Group>) {
    let mut known_vote = group.get_view().vote;
    // The founder of an epoch has no leader to wait for.
    let mut waiting_since = node
        .host
        .get_monotonic_time()
        .saturating_sub(node.config.timing.get_election_timeout() / 2);
    let (mut was_leader, mut has_reported_miss) = (false, false);
    loop {
        let view = group.get_view();
        let now = node.host.get_monotonic_time();
        if view.vote != known_vote || view.role != Role::Follower {
            (known_vote, waiting_since) = (view.vote, now);
        }
        // The candidate that deposed this leader may lose, and then no other replica has the whole log.
        let is_deposed = was_leader && view.role == Role::Follower && !group.has_transferred();
        was_leader = view.role == Role::Leader;
        if is_deposed {
            waiting_since = now.saturating_sub(node.config.timing.get_election_timeout());
        }
        let misses_leader = node.misses_leader(&view);
        if std::mem::replace(&mut has_reported_miss, misses_leader) != misses_leader || is_deposed {
            node.broadcast_heartbeat();
        }
        let silence =
            now.saturating_sub(waiting_since).min(view.leader_silence.unwrap_or(Duration::MAX));
        let Some(needs_pre_vote) = plan_campaign(&node, &view, silence) else {
            let delay = if has_reported_miss {
                Duration::ZERO
            } else {
                SHORT_TIMEOUT.saturating_sub(silence)
            };
            sleep(delay.max(CHECK_INTERVAL)).await;
            continue;
        };
        tracing::info!(?silence, needs_pre_vote, "campaigning");
        group.start_election(needs_pre_vote).await;
        // The jitter separates candidates that disagree about the order.
        let jitter = Duration::from_millis(node.host.get_random_u64() % 150);
        waiting_since = node.host.get_monotonic_time() + jitter;
    }
}

/// Moves leadership to the replica nearest to all others: every region's latency depends on it.
pub async fn hand_over_to_central_replica(node: &Node, group: &Group) {
    let mut better_count = 0;
    loop {
        sleep(HANDOVER_CHECK_INTERVAL).await;
        let own = node.get_peer_status();
        let successor = find_successor(node).filter(|peer| {
            !peer.is_lagging
                && peer.heard_count >= own.heard_count
                && peer.round_trip_sum_us + 10_000 < own.round_trip_sum_us * 9 / 10
        });
        better_count = if successor.is_some() { better_count + 1 } else { 0 };
        if let Some(successor) = successor.filter(|_| better_count >= HANDOVER_CHECK_COUNT) {
            better_count = 0;
            hand_over(group, successor.id).await;
        }
    }
}

impl Node {
    /// Returns whether this replica would vote to replace the leader that it follows.
    ///
    /// It says so a quarter of the timeout early, so that a candidate knows it when its own ends.
    pub(crate) fn misses_leader(&self, view: &GroupView) -> bool {
        view.leader_silence.is_some_and(|silence| {
            silence >= self.config.timing.get_election_timeout() * 3 / 4
                || (silence >= SHORT_TIMEOUT && self.is_leader_gone(view))
        })
    }

    /// Returns whether the leader's connection is closed, or its slot reports another ID or a later
    /// term. An election still needs a quorum, so one closed connection deposes no leader.
    fn is_leader_gone(&self, view: &GroupView) -> bool {
        view.leader.is_some_and(|leader| {
            let has_moved_on = |peer: &PeerStatus| peer.id != leader.id || peer.term > leader.term;
            !self.host.is_connected(leader.id.slot)
                || self.peers.lock().find_status(leader.id.slot).is_some_and(has_moved_on)
        })
    }

    /// Sends signers elsewhere, hands leadership over, and answers the pending submissions.
    pub(super) async fn drain(&self) {
        self.is_draining.store(true, Ordering::Relaxed);
        let Some(group) = self.get_group() else { return };
        let _ = tokio::time::timeout(DRAIN_TIMEOUT, async {
            sleep(DRAIN_NOTICE).await;
            while group.get_view().role == Role::Leader
                && let Some(successor) = find_successor(self)
            {
                hand_over(&group, successor.id).await;
                sleep(CAMPAIGN_DURATION).await;
            }
            while self.has_waiting_signers() && self.is_committing() {
                sleep(CHECK_INTERVAL).await;
            }
        })
        .await;
    }
}

async fn hand_over(group: &Group, successor: ReplicaId) {
    tracing::info!(%successor, "handing leadership over");
    group.transfer_leadership(successor).await;
}

/// Writes pause until the successor has the whole log, so one that lags comes last.
fn find_successor(node: &Node) -> Option<PeerStatus> {
    let ready_peers = node.list_peer_statuses().into_iter().filter(|peer| peer.is_ready);
    ready_peers.min_by_key(|peer| (peer.is_lagging, get_placement(peer)))
}

/// Returns `None` unless a campaign is due after `silence`, and otherwise whether it needs a pre-vote.
fn plan_campaign(node: &Node, view: &GroupView, silence: Duration) -> Option<bool> {
    let election_timeout = node.config.timing.get_election_timeout();
    let is_gone = silence >= SHORT_TIMEOUT && node.is_leader_gone(view);
    let timeout = if is_gone { SHORT_TIMEOUT } else { election_timeout };
    if silence < timeout {
        return None;
    }
    let own = node.get_peer_status();
    let mut voters = [node.list_peer_statuses(), vec![own.clone()]].concat();
    voters.retain(|voter| voter.role == Role::Follower && view.members.is_voter(voter.id));
    // The heartbeats show what a pre-vote would, a round trip later.
    let can_win = |candidate: &PeerStatus| {
        let would_grant = |voter: &PeerStatus| {
            voter.misses_leader
                && voter.term == candidate.term
                && voter.disk.last_log <= candidate.disk.last_log
        };
        candidate.misses_leader
            && view
                .members
                .has_quorum(|id| voters.iter().any(|voter| voter.id == id && would_grant(voter)))
    };
    // First those known to win. Among the others, the highest log always can.
    let get_order = |voter: &PeerStatus| {
        ((!can_win(voter)).then_some(Reverse(voter.disk.last_log)), get_placement(voter))
    };
    let better_count = voters.iter().filter(|voter| get_order(voter) < get_order(&own)).count();
    // Heartbeats do not show that the voters can hear this replica, so it trusts them only once.
    let needs_pre_vote = !(own.is_committing && can_win(&own));
    let delay = if needs_pre_vote { election_timeout + PRE_VOTE_DELAY } else { timeout };
    (silence >= delay + CAMPAIGN_DURATION * better_count as u32).then_some(needs_pre_vote)
}

/// Lower is better: more peers heard, then shorter round trips in steps of 10 ms.
fn get_placement(status: &PeerStatus) -> (Reverse<u8>, u64, ReplicaId) {
    (Reverse(status.heard_count), status.round_trip_sum_us / 10_000, status.id)
}
