//! The leader's work: turning proposals into entries.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::ReplicaId;
use tokio::time::{sleep, timeout};

use super::tree_jobs::TreeJobs;
use super::{Node, elections, maintenance, membership, proposals};
use crate::raft::{Group, Leadership};
use crate::state::{Proposal, Tick};

/// An idle leader still writes entries: they raise ceilings, and show that a majority is alive.
const MAX_ENTRY_INTERVAL: Duration = Duration::from_millis(100);
const REFUSAL_DELAY: Duration = Duration::from_millis(2);
const MAX_UNAPPLIED_COUNT: u64 = 1024;
/// Period at which a leader that may not append checks again.
const BLOCKED_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The highest counter of each origin in the leader's log. A proposal up to it would have no effect,
/// and origins forward such copies after a change of leader, or when commits are slow.
#[derive(Default)]
struct LoggedCounters(BTreeMap<ReplicaId, u64>);

impl LoggedCounters {
    fn record_proposals(&mut self, proposals: &[Proposal]) {
        for proposal in proposals {
            let counter = self.0.entry(proposal.origin).or_default();
            *counter = proposal.counter.max(*counter);
        }
    }

    fn covers(&self, proposal: &Proposal) -> bool {
        self.0.get(&proposal.origin) >= Some(&proposal.counter)
    }
}

/// Sends proposals to whichever replica has this one's vote, and does the leader's work when it leads.
///
/// A candidate thus collects the pending proposals with its votes, and appends them once elected.
pub async fn follow_leadership(node: Arc<Node>, group: Arc<Group>) {
    loop {
        let candidate = Leadership::from(group.get_view().vote);
        group.set_leading(false).await;
        *node.tree_jobs.lock() = TreeJobs::default();
        node.restart_proposals(group.id);
        let follow = async {
            if candidate.id != group.id {
                return proposals::forward_to_leader(&node, &group, candidate).await;
            }
            group.wait_for_view(|view| view.leader.is_some()).await;
            tokio::select! {
                biased;
                _ = group.wait_for_view(|view| view.leader != Some(candidate)) => {}
                () = lead_group(&node, &group, candidate) => {}
            }
        };
        tokio::select! {
            biased;
            _ = group.wait_for_view(|view| candidate != view.vote.into()) => {}
            () = follow => {}
        }
    }
}

async fn lead_group(node: &Arc<Node>, group: &Group, leadership: Leadership) {
    tracing::info!(term = %leadership.term, "this replica leads");
    group.set_leading(true).await;
    futures_util::join!(
        write_entries(node, group, leadership),
        maintenance::run_checks(node),
        membership::replace_members(node, group),
        elections::hand_over_to_central_replica(node, group),
    );
}

async fn write_entries(node: &Node, group: &Group, leadership: Leadership) {
    let elected_at = node.host.get_monotonic_time();
    let mut previous_time = elected_at;
    let mut logged = LoggedCounters::default();
    for entry in node.disk.log.lock().list_cached_entries() {
        logged.record_proposals(entry.payload.list_proposals());
    }
    loop {
        let _ = timeout(MAX_ENTRY_INTERVAL, node.outbox.wait_for_batch(&*node.host)).await;

        let next_index = node.disk.log.lock().get_next_index();
        let (applied_mark, progress_at, is_sealed) = {
            let applied = node.applied.lock();
            (
                applied.mark,
                applied.applied_at.unwrap_or_default().max(elected_at),
                applied.missing_mark.is_some(),
            )
        };
        let applied_index = applied_mark.map_or(0, |mark| mark.position.index);
        let stall = if next_index > applied_index + 1 {
            node.host.get_monotonic_time().saturating_sub(progress_at)
        } else {
            Duration::ZERO
        };
        // Without a majority, or once sealed, the log stops growing, so that a cold start can compare logs.
        let is_stalled = stall > node.config.timing.get_commit_timeout();
        // A leader that can send but not receive must fall silent, or nobody replaces it.
        let max_silence = node.config.timing.get_election_timeout() * 5 / 4;
        let is_cut_off = stall > max_silence && !hears_quorum(node, group, max_silence);
        group.set_heartbeats(!is_cut_off);
        let is_blocked = is_sealed || is_stalled || is_cut_off;
        if is_blocked || next_index > applied_index + MAX_UNAPPLIED_COUNT {
            sleep(BLOCKED_POLL_INTERVAL).await;
            continue;
        }

        let (id, wall_time_ms) = node.check_clocks();
        let time = node.host.get_monotonic_time();
        if id != group.id {
            return std::future::pending().await;
        }
        let elapsed_us = time.saturating_sub(previous_time).as_micros() as u64;
        let mut proposals = node.outbox.take_batch(time);
        proposals.retain(|proposal| !logged.covers(proposal));
        let tick = Tick {
            wall_time_ms,
            elapsed_us,
            committed_index: applied_index,
            committed_hash: applied_mark.map(|mark| mark.hash),
            proposals: proposals.clone(),
        };
        if group.propose_tick(leadership, tick).await {
            previous_time = time;
            logged.record_proposals(&proposals);
        } else {
            node.outbox.restore_batch(proposals);
            sleep(REFUSAL_DELAY).await;
        }
    }
}

fn hears_quorum(node: &Node, group: &Group, max_silence: Duration) -> bool {
    let (members, now) = (group.get_view().members, node.host.get_monotonic_time());
    let peers = node.peers.lock();
    members.has_quorum(|id| {
        id == group.id
            || peers
                .list_answering(now)
                .any(|peer| peer.heartbeat.status.id == id && peer.get_silence(now) < max_silence)
    })
}
