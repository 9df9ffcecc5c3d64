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

const CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// The other voters must also have timed out, or they refuse the pre-vote.
const TIMEOUT_SLACK: Duration = Duration::from_millis(15);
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
    loop {
        let view = group.get_view();
        let now = node.host.get_monotonic_time();
        if view.vote != known_vote || view.role != Role::Follower {
            (known_vote, waiting_since) = (view.vote, now);
        }
        let silence =
            now.saturating_sub(waiting_since).min(view.leader_silence.unwrap_or(Duration::MAX));
        let mut timeout = node.config.timing.get_election_timeout() + TIMEOUT_SLACK;
        if silence >= timeout {
            timeout += CAMPAIGN_DURATION * count_better_candidates(&node, &view);
        }
        if silence < timeout {
            sleep((timeout - silence).min(4 * CHECK_INTERVAL)).await;
            continue;
        }
        group.start_election(!has_implicit_pre_vote(&node, &view)).await;
        // The jitter separates candidates that disagree about the order.
        sleep(Duration::from_millis(node.host.get_random_u64() % 150)).await;
        waiting_since = node.host.get_monotonic_time();
    }
}

/// Moves leadership to the replica nearest to all others: every region's latency depends on it.
pub async fn hand_over_to_central_replica(node: &Node, group: &Group) {
    let mut better_count = 0;
    loop {
        sleep(HANDOVER_CHECK_INTERVAL).await;
        let own = node.get_peer_status();
        let successor = find_successor(node).filter(|peer| {
            peer.heard_count >= own.heard_count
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

fn find_successor(node: &Node) -> Option<PeerStatus> {
    node.list_peer_statuses().into_iter().filter(|peer| peer.is_ready).min_by_key(get_placement)
}

/// Counts the voters that should campaign first. Among reachable voters the highest log always wins.
fn count_better_candidates(node: &Node, view: &GroupView) -> u32 {
    let get_order = |status: &PeerStatus| (Reverse(status.disk.last_log), get_placement(status));
    let own_order = get_order(&node.get_peer_status());
    let is_better = |peer: &&PeerStatus| {
        peer.role == Role::Follower && view.members.is_voter(peer.id) && get_order(peer) < own_order
    };
    node.list_peer_statuses().iter().filter(is_better).count() as u32
}

/// Returns whether the peers' heartbeats already show what a pre-vote would, a round trip later.
/// That holds only for the first campaign against a leader that was heard until recently.
fn has_implicit_pre_vote(node: &Node, view: &GroupView) -> bool {
    let own = node.get_peer_status();
    let peers = node.list_peer_statuses();
    let would_grant = |id: ReplicaId| {
        id == own.id
            || peers.iter().any(|peer| {
                (peer.id, peer.term) == (id, own.term)
                    && peer.misses_leader
                    && peer.disk.last_log <= own.disk.last_log
            })
    };
    own.is_committing && view.leader.is_some() && view.members.has_quorum(would_grant)
}

/// Lower is better: more peers heard, then shorter round trips in steps of 10 ms.
fn get_placement(status: &PeerStatus) -> (Reverse<u8>, u64, ReplicaId) {
    (Reverse(status.heard_count), status.round_trip_sum_us / 10_000, status.id)
}
