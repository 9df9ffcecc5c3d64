//! Routes the frames of signers, and answers their heartbeats.

use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::operator::CertificateId;
use leafsign_protocol::signer::{
    CONGESTION_DELAY, HeartbeatReply, Readiness, ReplicaFrame, ReplicaMessage, Shortcut,
    ShortcutRole, SignerCommand, SignerHeartbeat, SignerMessage, Submission,
};
use leafsign_protocol::{Address, Appended, ConnectionId, Priority, encode};

use super::backlog::convert_to_millis;
use super::marks::Relation;
use super::messages::{Proposal, Request};
use super::requests::{PendingProposal, Proposer, compute_shortcut_counter};
use super::signers::Connection;
use super::{Action, Phase, Replica};
use crate::work::{Read, Waiter};

impl Replica {
    pub(super) fn handle_signer_message(
        &mut self,
        to: ConnectionId,
        certificate: CertificateId,
        message: SignerMessage,
        actions: &mut Vec<Action>,
    ) {
        // The transport closes the connection within a second.
        if self.is_revoked(&certificate) {
            return;
        }
        let read = match message {
            SignerMessage::Submit { sequence, timeout_ms, submission } => {
                let waiter = Waiter { connection: to, sequence };
                return self.accept_submission(
                    waiter,
                    certificate,
                    submission,
                    timeout_ms,
                    None,
                    actions,
                );
            }
            SignerMessage::SubmitByShortcut { sequence, timeout_ms, submission, shortcut } => {
                let waiter = Waiter { connection: to, sequence };
                let shortcut = Some(shortcut);
                return self.accept_submission(
                    waiter,
                    certificate,
                    submission,
                    timeout_ms,
                    shortcut,
                    actions,
                );
            }
            SignerMessage::Heartbeat(heartbeat) => {
                return self.answer_heartbeat(to, heartbeat, actions);
            }
            SignerMessage::SubmitJob { job_id, nodes } => {
                if let Some(leader) = self.get_leader() {
                    leader.collect_tree_job(job_id, nodes);
                }
                return;
            }
            SignerMessage::FetchTree { tree_id, claim } => Read::Tree { to, tree_id, claim },
            SignerMessage::FetchLeaves { tree_id, subtrees } => {
                Read::Leaves { to, tree_id, subtrees }
            }
            SignerMessage::ReportLeaf { tree_id, leaf_index } => {
                Read::CheckLeaf { to, tree_id, leaf_index }
            }
        };
        // A signer repeats a read that gets no reply.
        if self.is_replicating() && !self.checkpoints.is_diverged() {
            self.start_read(read, actions);
        }
    }

    pub(super) fn send_to_signer(
        &self,
        to: ConnectionId,
        message: ReplicaMessage,
        actions: &mut Vec<Action>,
    ) {
        let priority = if let ReplicaMessage::Heartbeat(_) = message {
            Priority::Control
        } else {
            Priority::Log
        };
        let frame = encode(&ReplicaFrame { wall_time_ms: self.now.wall_time_ms, message });
        actions.push(Action::Send { to: Address::Signer(to), priority, frame });
    }

    fn accept_submission(
        &mut self,
        waiter: Waiter,
        certificate: CertificateId,
        Submission { mark, command }: Submission,
        timeout_ms: u32,
        shortcut: Option<Shortcut>,
        actions: &mut Vec<Action>,
    ) {
        // A draining replica still accepts what its signers sent before they heard of it.
        let is_mark_missing = mark.is_some_and(|mark| {
            Some(mark) <= self.summary.mark
                && self.raft.get_log().contains(&mark) == Some(false)
                && !self.summary.header.supersedes(mark.epoch())
        });
        let is_accepted = self.is_serving() && self.proposals.has_room() && !is_mark_missing;
        let shortcut = shortcut.filter(|_| matches!(command, SignerCommand::Sign { .. }));
        let command = Arc::new(command);
        let request = match &*command {
            SignerCommand::Admin { request, .. } if !request.is_change() => Request::Barrier,
            _ => Request::Signer {
                command: command.clone(),
                signer_index: mark.map_or(0, |mark| mark.position.index),
                certificate,
            },
        };
        let (now, mark) = (self.now.monotonic, mark.max(self.summary.mark));
        let (proposer, timeout) =
            (Proposer::Signer(waiter, command), Duration::from_millis(timeout_ms.into()));
        match shortcut {
            // The follower answers, and forwards its own copy if this one is dropped.
            Some(shortcut) if shortcut.follower != self.config.slot => {
                if is_accepted && self.raft.expects_to_lead() {
                    let counter = compute_shortcut_counter(shortcut);
                    let proposal = Proposal { counter, timeout_ms, mark, request };
                    self.proposal_queue.push(now, shortcut.follower, proposal);
                }
            }
            _ if !is_accepted => self.decline_submission(waiter, actions),
            Some(shortcut) => {
                let pending = PendingProposal::new(proposer, request, mark, now + timeout);
                // A commit waits for two writes of a head, and either can take twice the mean.
                let due_at = now + CONGESTION_DELAY + 4 * self.stores.get_head_latency();
                self.proposals.add_shortcut(due_at, shortcut, pending);
            }
            None => self.propose(proposer, request, mark, timeout),
        }
    }

    fn answer_heartbeat(
        &mut self,
        to: ConnectionId,
        heartbeat: SignerHeartbeat,
        actions: &mut Vec<Action>,
    ) {
        let SignerHeartbeat {
            counter,
            evidence,
            jobs,
            job_capacity,
            key_creations,
            release,
            has_continuous_uptime,
        } = heartbeat;
        self.renew_key_builds(to, &key_creations, actions);
        let (readiness, session_id) = (self.get_readiness(), evidence.session_id);
        let is_ready = readiness == Readiness::Ready;
        // Raising the signer's mark would erase the evidence that this history lacks it.
        let is_mark_known = evidence.mark.is_none_or(|mark| {
            self.summary.header.supersedes(mark.epoch())
                || matches!(
                    self.marks.classify(self.raft.get_log(), &mark),
                    Relation::Contained | Relation::Unknown
                )
        });
        let new_jobs = match &mut self.phase {
            Phase::Leading(leader) => {
                leader.record_session_contact(session_id);
                leader.assign_tree_jobs(
                    &self.config.key_encryption_key,
                    &jobs,
                    if is_ready { job_capacity } else { 0 },
                )
            }
            _ => Ok(Vec::new()),
        };
        let new_jobs = match new_jobs {
            Ok(new_jobs) => new_jobs,
            Err(error) => return self.stop(Err(error), actions),
        };
        let revocations = self.get_logged_revocations().clone();
        let has_revocations = self.signers.has_revocations(to, &revocations);
        let reply = HeartbeatReply {
            counter,
            readiness,
            is_lagging: self.is_lagging(),
            mark: self.get_confirmed_mark().filter(|_| is_ready && is_mark_known),
            last_restore: self.summary.header.last_restore,
            is_session_open: self.summary.sessions.find(session_id).is_some(),
            new_jobs,
            role: Appended(match self.raft.is_leader() {
                true => ShortcutRole::Leader,
                false => ShortcutRole::Follower,
            }),
            backlog_ms: Appended(convert_to_millis(self.get_backlog_delay())),
            has_version_4: Appended(self.summary.header.has_version_4()),
            ledger_time_ms: Appended(Some(self.summary.call_time_ms)),
            revocations: Appended(if has_revocations { Vec::new() } else { revocations.to_vec() }),
        };
        self.send_to_signer(to, ReplicaMessage::Heartbeat(reply), actions);
        let clock_offset_ms = self.find_clock_offset(evidence.wall_time_ms);
        let connection = Connection {
            evidence,
            clock_offset_ms,
            tree_job_count: jobs.len() as u32,
            is_tree_builder: job_capacity > 0 || !jobs.is_empty(),
            release,
            has_continuous_uptime: has_continuous_uptime.0,
            sent_revocations: revocations,
        };
        self.signers.record_heartbeat(self.now.monotonic, to, connection);
    }
}
