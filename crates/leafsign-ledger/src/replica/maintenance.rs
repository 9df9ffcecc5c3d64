//! The leader's periodic checks: trees to build and certify, silent sessions, and the signers' marks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::signer::CONGESTION_DELAY;
use leafsign_protocol::{FencingToken, Mark, SessionId};
use tokio::time::sleep;

use super::Node;
use crate::state::{Command, LedgerState};

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// An acknowledgement that has not taken effect after this long is proposed again.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_millis(500);
/// The same for a tree's slice or certificate. A leader's own command is hardly ever lost, only slow.
pub const OWN_COMMAND_TIMEOUT: Duration = Duration::from_secs(10);
/// A mark that is merely ahead of the leader's own applied state is in it after this long.
const MARK_CHECK_DELAY: Duration = Duration::from_millis(300);

/// Runs for as long as this replica leads.
pub async fn run_checks(node: &Arc<Node>) {
    let mut term_state = TermState::default();
    loop {
        sleep(CHECK_INTERVAL).await;
        if !node.is_committing() {
            // Silence proves nothing about a signer while the leader itself is cut off.
            term_state.session_timers.clear();
            continue;
        }
        let now = node.host.get_monotonic_time();
        let commands = {
            let state = &node.disk.machine.lock().state;
            node.plan_tree_jobs(state, now);
            node.certify_trees(state, now);
            let mut commands = term_state.expire_sessions(node, state, now);
            commands.extend(term_state.witness_marks(node, state, now));
            commands
        };
        for command in commands {
            node.propose(&command, None);
        }
    }
}

impl Node {
    /// Whether this leader's entries wait in a queue. An idle leader writes an entry every 100 ms,
    /// which commits within a round trip between regions.
    pub(super) fn is_congested(&self, state: &LedgerState) -> bool {
        let entry_age_ms = self.host.get_wall_time_ms().saturating_sub(state.now.wall_time_ms);
        Duration::from_millis(entry_age_ms) > CONGESTION_DELAY
    }
}

/// Soft state of one term; a new leader starts all session timers again (R3).
#[derive(Default)]
struct TermState {
    session_timers: BTreeMap<FencingToken, Duration>,
    acknowledged_at: BTreeMap<SessionId, Duration>,
    unconfirmed_marks: Vec<Mark>,
    marks_checked_at: Duration,
}

impl TermState {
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
        let mut commands = self.acknowledge_entries(state, &signer_marks, now);
        // On a congested link, one entry per check would take bandwidth from the requests.
        if !(node.is_congested(state) && node.has_own_command()) {
            commands.extend(witness_last_bindings(state, &signer_marks));
        }
        if now.saturating_sub(self.marks_checked_at) >= MARK_CHECK_DELAY {
            commands.extend(self.check_unconfirmed_marks(node, state, &signer_marks));
            self.marks_checked_at = now;
        }
        commands
    }

    /// Logs the marks that a pending session or a new epoch waits for.
    fn acknowledge_entries(
        &mut self,
        state: &LedgerState,
        signer_marks: &[(SessionId, Mark)],
        now: Duration,
    ) -> Vec<Command> {
        self.acknowledged_at
            .retain(|_, proposed_at| now.saturating_sub(*proposed_at) < ACKNOWLEDGEMENT_TIMEOUT);
        let acknowledgements = signer_marks.iter().filter(|(session_id, mark)| {
            state.sessions.awaits_acknowledgement(*session_id, mark.position.index)
                && state.history.contains(mark)
                && !self.acknowledged_at.contains_key(session_id)
        });
        let acknowledgements: Vec<_> = acknowledgements.copied().collect();
        self.acknowledged_at
            .extend(acknowledgements.iter().map(|(session_id, _)| (*session_id, now)));
        acknowledgements
            .into_iter()
            .map(|(session_id, mark)| Command::Witness { mark, session_id: Some(session_id) })
            .collect()
    }

    /// Logs the marks that were unconfirmed at the previous call and still are, and collects the next.
    fn check_unconfirmed_marks(
        &mut self,
        node: &Node,
        state: &LedgerState,
        signer_marks: &[(SessionId, Mark)],
    ) -> Vec<Command> {
        let is_unconfirmed = |mark: &Mark| !state.history.accepts(mark);
        let suspicious_marks = self.unconfirmed_marks.drain(..).filter(is_unconfirmed);
        let commands =
            suspicious_marks.map(|mark| Command::Witness { mark, session_id: None }).collect();
        let peers = node.peers.lock();
        let reports = peers.list_known().map(|peer| &peer.heartbeat.status.disk);
        let peer_marks =
            reports.flat_map(|report| [report.applied, report.evidence.mark]).flatten();
        self.unconfirmed_marks.extend(
            signer_marks.iter().map(|(_, mark)| *mark).chain(peer_marks).filter(is_unconfirmed),
        );
        self.unconfirmed_marks.sort_unstable();
        self.unconfirmed_marks.dedup();
        commands
    }
}

/// Under load each batch witnesses the ones before it; the last one needs a command.
fn witness_last_bindings(
    state: &LedgerState,
    signer_marks: &[(SessionId, Mark)],
) -> Option<Command> {
    let witnesses = signer_marks.iter().filter(|(session_id, mark)| {
        state.unwitnessed.is_witnessed_by(mark.position.index)
            && state.sessions.is_active(*session_id)
            && state.history.contains(mark)
    });
    let (session_id, mark) = witnesses.max_by_key(|(_, mark)| mark)?;
    Some(Command::Witness { mark: *mark, session_id: Some(*session_id) })
}
