//! The leader's work: turning proposals into entries, and watching sessions and marks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::{FencingToken, Mark, SessionId};
use tokio::time::{sleep, timeout};

use super::tree_jobs::TreeJobs;
use super::{Node, PeerMessage, elections, membership};
use crate::raft::{Group, Leadership};
use crate::state::{Command, LedgerState, Tick};

/// An idle leader still writes entries: they raise ceilings, and show that a majority is alive.
const MAX_ENTRY_INTERVAL: Duration = Duration::from_millis(100);
const REFUSAL_DELAY: Duration = Duration::from_millis(5);
const MAX_UNAPPLIED_COUNT: u64 = 1024;
const DUTY_INTERVAL: Duration = Duration::from_millis(50);
/// A mark that is merely ahead of the leader's own applied state is in it after this long.
const MARK_CHECK_DELAY: Duration = Duration::from_millis(300);
/// A duty whose command has not taken effect after this long proposes it again.
pub const DUTY_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Follows leader changes, and does the leader's work whenever this replica leads.
pub async fn follow_leadership(node: Arc<Node>, group: Arc<Group>) {
    let mut leader = None;
    loop {
        *node.tree_jobs.lock() = TreeJobs::default();
        node.restart_proposals(group.id);
        let lead = async {
            match leader {
                Some(leadership @ Leadership { id, term }) if id == group.id => {
                    tracing::info!(%term, "this replica leads");
                    futures_util::join!(
                        write_entries(&node, &group, leadership),
                        run_duties(&node),
                        membership::replace_members(&node, &group),
                        elections::hand_over_to_central_replica(&node, &group),
                    );
                }
                Some(leadership) => forward_proposals(&node, &group, leadership).await,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            biased;
            new_leader = group.wait_for_leader_change(leader) => leader = new_leader,
            () = lead => {}
        }
    }
}

async fn forward_proposals(node: &Node, group: &Group, leader: Leadership) {
    loop {
        node.outbox.wait_for_batch(&*node.host).await;
        let mut batch = node.outbox.take_batch(node.host.get_monotonic_time());
        // Proposals of other replicas arrive only while they mistake this one for the leader.
        batch.retain(|proposal| proposal.origin == group.id);
        node.send_to_peer(group.id, leader.id.slot, PeerMessage::Forward(batch));
    }
}

async fn write_entries(node: &Node, group: &Group, leadership: Leadership) {
    let elected_at = node.host.get_monotonic_time();
    let mut previous_time = elected_at;
    loop {
        let _ = timeout(MAX_ENTRY_INTERVAL, node.outbox.wait_for_batch(&*node.host)).await;

        let next_index = node.disk.log.lock().get_next_index();
        let (applied_index, progress_at, is_sealed) = {
            let applied = node.applied.lock();
            let applied_index = applied.mark.map_or(0, |mark| mark.position.index);
            (
                applied_index,
                applied.applied_at.unwrap_or_default().max(elected_at),
                applied.missing_mark.is_some(),
            )
        };
        // Without a majority, or once sealed, the log stops growing, so that a cold start can compare logs.
        let is_stalled = next_index > applied_index + 1
            && node.host.get_monotonic_time().saturating_sub(progress_at)
                > node.config.timing.get_commit_timeout();
        // A leader that can send but not receive must fall silent, or nobody replaces it.
        group.set_heartbeats(!is_stalled || hears_quorum(node, group));
        if is_sealed || is_stalled || next_index > applied_index + MAX_UNAPPLIED_COUNT {
            sleep(DUTY_INTERVAL).await;
            continue;
        }

        let (id, wall_time_ms) = node.check_clocks();
        let time = node.host.get_monotonic_time();
        if id != group.id {
            return std::future::pending().await;
        }
        let elapsed_us = time.saturating_sub(previous_time).as_micros() as u64;
        let proposals = node.outbox.take_batch(time);
        let tick = Tick {
            wall_time_ms,
            elapsed_us,
            committed_index: applied_index,
            proposals: proposals.clone(),
        };
        if group.propose_tick(leadership, tick).await {
            previous_time = time;
        } else {
            node.outbox.restore_batch(proposals);
            sleep(REFUSAL_DELAY).await;
        }
    }
}

fn hears_quorum(node: &Node, group: &Group) -> bool {
    let peers = node.list_peer_statuses();
    group
        .get_view()
        .members
        .has_quorum(|id| id == group.id || peers.iter().any(|peer| peer.id == id))
}

async fn run_duties(node: &Arc<Node>) {
    let mut duties = Duties::default();
    loop {
        sleep(DUTY_INTERVAL).await;
        if !node.is_committing() {
            // Silence proves nothing about a signer while the leader itself is cut off.
            duties.session_timers.clear();
            continue;
        }
        let now = node.host.get_monotonic_time();
        let commands = {
            let state = &node.disk.machine.lock().state;
            node.plan_tree_jobs(state, now);
            node.certify_trees(state, now);
            let mut commands = duties.expire_sessions(node, state, now);
            commands.extend(duties.witness_marks(node, state, now));
            commands
        };
        for command in commands {
            node.propose(&command, None);
        }
    }
}

/// Soft state of one term; a new leader starts all session timers again (R3).
#[derive(Default)]
struct Duties {
    session_timers: BTreeMap<FencingToken, Duration>,
    acknowledged_at: BTreeMap<SessionId, Duration>,
    unconfirmed_marks: Vec<Mark>,
    marks_checked_at: Duration,
}

impl Duties {
    fn expire_sessions(&mut self, node: &Node, state: &LedgerState, now: Duration) -> Vec<Command> {
        let session_timeout = Duration::from_millis(node.config.timing.session_timeout_ms);
        // A signer that is heard but cannot hear would hold up the sessions that wait for it forever.
        let is_awaited = |session_id| state.sessions.awaits_acknowledgement(session_id, u64::MAX);
        let heard_times = node.signers.lock().get_heard_times(is_awaited);
        let earlier_timers = std::mem::take(&mut self.session_timers);
        let mut commands = Vec::new();
        for (session_id, session) in state.sessions.iter() {
            let fencing_token = session.fencing_token;
            let mut timer = earlier_timers.get(&fencing_token).copied().unwrap_or(now);
            timer = timer.max(heard_times.get(&session_id).copied().unwrap_or_default());
            if now.saturating_sub(timer) > session_timeout {
                tracing::info!(signer = %session.name, "expiring a silent session");
                commands.push(Command::ExpireSession { session_id, fencing_token });
                timer = now;
            }
            self.session_timers.insert(fencing_token, timer);
        }
        commands
    }

    /// Logs the heard marks that acknowledge something, and those that this history seems to lack.
    fn witness_marks(&mut self, node: &Node, state: &LedgerState, now: Duration) -> Vec<Command> {
        let signer_marks = node.signers.lock().list_marks(now);
        self.acknowledged_at
            .retain(|_, proposed_at| now.saturating_sub(*proposed_at) < DUTY_RETRY_INTERVAL);
        let acknowledgements = signer_marks.iter().filter(|(session_id, mark)| {
            state.sessions.awaits_acknowledgement(*session_id, mark.position.index)
                && state.history.contains(mark)
                && !self.acknowledged_at.contains_key(session_id)
        });
        let acknowledgements: Vec<_> = acknowledgements.copied().collect();
        self.acknowledged_at
            .extend(acknowledgements.iter().map(|(session_id, _)| (*session_id, now)));
        let mut commands: Vec<_> = acknowledgements
            .into_iter()
            .map(|(session_id, mark)| Command::Witness { mark, session_id: Some(session_id) })
            .collect();

        // Under load each batch witnesses the ones before it; the last one needs a command.
        let witnesses = signer_marks.iter().filter(|(session_id, mark)| {
            state.unwitnessed.is_witnessed_by(mark.position.index)
                && state.sessions.is_active(*session_id)
                && state.history.contains(mark)
        });
        if let Some((session_id, mark)) = witnesses.max_by_key(|(_, mark)| mark) {
            commands.push(Command::Witness { mark: *mark, session_id: Some(*session_id) });
        }

        if now.saturating_sub(self.marks_checked_at) >= MARK_CHECK_DELAY {
            self.marks_checked_at = now;
            let is_unconfirmed = |mark: &Mark| !state.history.accepts(mark);
            let suspicious_marks = self.unconfirmed_marks.drain(..).filter(is_unconfirmed);
            commands
                .extend(suspicious_marks.map(|mark| Command::Witness { mark, session_id: None }));
            let peers = node.peers.lock();
            let reports = peers.list_known().map(|peer| &peer.heartbeat.status.disk);
            let peer_marks =
                reports.flat_map(|report| [report.applied, report.evidence.mark]).flatten();
            self.unconfirmed_marks.extend(
                signer_marks.iter().map(|(_, mark)| *mark).chain(peer_marks).filter(is_unconfirmed),
            );
            self.unconfirmed_marks.sort_unstable();
            self.unconfirmed_marks.dedup();
        }
        commands
    }
}
