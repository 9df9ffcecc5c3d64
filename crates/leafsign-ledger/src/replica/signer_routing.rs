//! Routes the frames of signers, and answers their heartbeats.

use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::operator::{CertificateId, SignerInstance};
use leafsign_protocol::signer::{
    CONGESTION_DELAY, HeartbeatReply, Outcome, Readiness, ReplicaFrame, ReplicaMessage,
    ReplyDetails, Shortcut, ShortcutRole, SignerCommand, SignerHeartbeat, SignerMessage,
    Submission,
};
use leafsign_protocol::{Address, Appended, ConnectionId, Mark, Priority, encode};

use super::backlog::convert_to_millis;
use super::evidence::LocalHistory;
use super::messages::{Proposal, Request};
use super::requests::{PendingProposal, Proposer, compute_shortcut_counter};
use super::signer_evidence::CheckedEvidence;
use super::signer_marks::{ComparedSignerMark, contradicts_mark};
use super::signers::Connection;
use super::witnesses::WitnessResponse;
use super::{Action, Phase, Replica};
use crate::work::{PublicKeyQuery, Read, Waiter};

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
                // If the queue is full, the assignment times out and another signer builds the slice.
                if let Some(nodes) =
                    self.get_leader().and_then(|it| it.accept_nodes(to, job_id, nodes))
                {
                    self.start_job(nodes.create_job(), actions);
                }
                return;
            }
            SignerMessage::FetchPublicKey { sequence, token_hash, key_name } => {
                let (waiter, wall_time_ms) =
                    (Waiter { connection: to, sequence }, self.now.wall_time_ms);
                let read = Read::PublicKey(Box::new(PublicKeyQuery {
                    waiter,
                    token_hash,
                    key_name,
                    wall_time_ms,
                }));
                if !(self.may_serve_public_keys() && self.start_read(read, actions)) {
                    self.send_to_signer(
                        to,
                        ReplicaMessage::PublicKey { sequence, key: None },
                        actions,
                    );
                }
                return;
            }
            SignerMessage::FetchTree { tree_id, access } => Read::Tree { to, tree_id, access },
            SignerMessage::FetchLeaves { tree_id, subtrees } => {
                let can_compute = !self.signers.has_wire_version_5(to);
                Read::Leaves { to, tree_id, subtrees, can_compute }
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

    /// Returns whether this replica has the latest data of a sealed ledger. A later epoch may have
    /// given a lost key's name to another key.
    fn may_serve_public_keys(&self) -> bool {
        (self.outage.get_own_seal_cause().is_some() || self.get_seal().is_some())
            && self.is_replicating()
            && !self.checkpoints.is_diverged()
            && !self.needs_migration()
            && self.merge_observed_marks().highest_epoch <= self.summary.header.epoch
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
            let history = (&self.summary.header, &self.summary.coverage);
            contradicts_mark(self.raft.get_log(), history, self.summary.mark, mark)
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
            details: Appended(details),
            is_certificate_expired: Appended(is_certificate_expired),
            utilization_percent: Appended(utilization_percent),
        } = heartbeat;
        self.renew_key_builds(to, &key_creations, actions);
        let clock_offset_ms = self.find_clock_offset(evidence.wall_time_ms);
        let mark_time_ms = match clock_offset_ms {
            Some(_) => 0,
            None => evidence.mark_time_ms.min(evidence.wall_time_ms),
        };
        let (key, log) = (&self.config.key_encryption_key, self.raft.get_log());
        let tagged_mark = details.as_ref().and_then(|details| details.tagged_mark);
        // The mark of an abandoned generation stops only its signer, like an unauthenticated one (G5).
        let tagged_mark =
            tagged_mark.filter(|it| !self.summary.header.has_abandoned(it.mark.epoch()));
        let checked = CheckedEvidence::new(&evidence, tagged_mark, mark_time_ms, key, log);
        let is_ignored =
            checked.unauthenticated_mark.is_some() && !self.trusts_unauthenticated_marks();
        let history =
            LocalHistory { marks: &mut self.marks, raft: &self.raft, header: &self.summary.header };
        let (coverage, applied_mark) = (&self.summary.coverage, self.summary.mark);
        let compared =
            ComparedSignerMark::new(history, coverage, applied_mark, evidence.mark, is_ignored);
        let readiness = compared.restrict_readiness(self.get_readiness());
        let (is_ready, session_id) = (readiness == Readiness::Ready, evidence.session_id);
        let mut unneeded_jobs = jobs.clone();
        let new_jobs = match &mut self.phase {
            Phase::Leading(leader) => {
                leader.record_session_contact(session_id);
                unneeded_jobs.retain(|job_id| !leader.expects_result(to, job_id));
                let capacity = super::leader::BuilderCapacity {
                    connection: to,
                    utilization_percent,
                    leaf_count: if is_ready { job_capacity } else { 0 },
                    is_idle: details.as_ref().is_some_and(|details| details.is_idle),
                };
                leader.assign_tree_jobs(&self.config.key_encryption_key, &jobs, capacity)
            }
            _ => Ok(Vec::new()),
        };
        let new_jobs = match new_jobs {
            Ok(new_jobs) => new_jobs,
            Err(error) => return self.stop(Err(error), actions),
        };
        let revocations = self.get_logged_revocations().clone();
        let has_revocations = self.signers.has_revocations(to, &revocations);
        let mark = self.summary.mark.filter(|_| is_ready && compared.may_replace());
        let mark_tag = mark.map(|mark| self.config.key_encryption_key.compute_mark_tag(&mark));
        let cluster_version = self.summary.header.cluster_version;
        let challenge = self.peers.get_challenge().get_nonce();
        let reply = HeartbeatReply {
            counter,
            readiness,
            is_lagging: self.is_lagging(),
            mark,
            last_restore: self.summary.header.last_restore,
            is_session_open: self.summary.sessions.find(session_id).is_some(),
            new_jobs,
            unneeded_jobs: Appended(Some(unneeded_jobs)),
            role: Appended(match self.raft.is_leader() {
                true => ShortcutRole::Leader,
                false => ShortcutRole::Follower,
            }),
            backlog_ms: Appended(convert_to_millis(self.get_backlog_delay())),
            last_refusal_index: Appended(Some(self.summary.last_refusal_index)),
            has_version_4: Appended(self.summary.header.has_version_4()),
            ledger_time_ms: Appended(Some(self.summary.call_time_ms)),
            revocations: Appended(if has_revocations { Vec::new() } else { revocations.to_vec() }),
            details: Appended(Some(ReplyDetails { cluster_version, mark_tag, challenge })),
            replicas: Appended(Some(self.get_replicas().clone()).filter(|it| it.is_logged())),
            voter_slots: Appended(self.find_changing_voter_slots()),
        };
        self.send_to_signer(to, ReplicaMessage::Heartbeat(reply), actions);
        let address = details.as_ref().and_then(|details| details.address);
        let connection = Connection {
            name: evidence.name,
            instance: SignerInstance {
                session_id,
                address,
                has_missing_mark: compared.is_ignored_and_missing(),
            },
            observed: if self.trusts_unauthenticated_marks() {
                checked.reported
            } else {
                checked.authentic
            },
            has_details: details.is_some(),
            is_certificate_expired,
            clock_offset_ms,
            tree_job_count: jobs.len() as u32,
            is_tree_builder: job_capacity > 0 || !jobs.is_empty(),
            release,
            has_continuous_uptime: has_continuous_uptime.0 && compared.may_be_witness(),
            witness_response: match details.map(|details| details.echoed_challenge) {
                Some(Some(nonce)) => WitnessResponse::Nonce(nonce),
                Some(None) => WitnessResponse::Missing,
                None => WitnessResponse::Connection,
            },
            sent_revocations: revocations,
        };
        self.signers.record_heartbeat(self.now.monotonic, to, connection, &checked);
    }

    /// Returns whether a signer's unauthenticated mark counts, as it did in release 0.4.0.
    pub(super) fn trusts_unauthenticated_marks(&self) -> bool {
        self.summary.header.origin.is_some() && !self.summary.header.has_version_5()
    }

    pub(super) fn create_applied_message(
        &self,
        sequence: u64,
        mark: Mark,
        outcome: Outcome,
    ) -> ReplicaMessage {
        let mark_tag = Appended(Some(self.config.key_encryption_key.compute_mark_tag(&mark)));
        ReplicaMessage::Applied { sequence, mark, outcome, mark_tag }
    }
}
