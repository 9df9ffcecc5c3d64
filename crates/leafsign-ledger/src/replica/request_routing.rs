//! Routes a request from its proposal to its reply.

use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::operator::{OperatorError, OperatorReply};
use leafsign_protocol::signer::{Outcome, ReplicaMessage, SignResult, SignerCommand};
use leafsign_protocol::{Appended, Mark, Priority, Refusal};

use super::messages::{PeerMessage, Request};
use super::requests::{
    Content, Forward, PendingProposal, Proposer, Recipient, WaitingReply, match_reply,
};
use super::{Action, Replica};
use crate::state::{Answer, Origin, Reply};
use crate::work::{LogTask, Snapshot, Task, Waiter, convert_to_wire_version_5};

impl Replica {
    /// `mark` is the entry that the request relies on, if that may be later than the applied one.
    pub(super) fn propose(
        &mut self,
        proposer: Proposer,
        request: Request,
        mark: Option<Mark>,
        timeout: Duration,
    ) {
        self.proposals.add_proposal(
            self.now,
            proposer,
            request,
            mark.max(self.summary.mark),
            timeout,
        );
    }

    pub(super) fn forward_proposals(&mut self, actions: &mut Vec<Action>) {
        let (now, ballot) = (self.now.monotonic, self.raft.get_vote());
        let applied_count = self.summary.get_applied_count();
        self.proposals.cancel_decided_forwards(now, self.raft.get_log(), applied_count);
        for Forward { priority, proposals } in self.proposals.take_forwards(now, ballot) {
            match ballot.leader.slot {
                slot if slot == self.config.slot => proposals
                    .into_iter()
                    .for_each(|proposal| self.proposal_queue.push(now, slot, proposal)),
                slot => self.send_to_peer(slot, priority, PeerMessage::Forward(proposals), actions),
            }
        }
    }

    /// Turns an applied decision into a reply. It may rest on own decisions up to `unchecked_index`.
    pub(super) fn complete_proposal(
        &mut self,
        counter: u64,
        reply: Reply,
        snapshot: Option<&Arc<Snapshot>>,
        unchecked_index: Option<u64>,
        actions: &mut Vec<Action>,
    ) {
        let Some(PendingProposal { proposer, request, deadline, copy_count, .. }) =
            self.proposals.remove_proposal(counter)
        else {
            return;
        };
        let operation_id = request.get_operator_operation_id();
        // It shares the command, which `match_reply` would otherwise copy.
        drop(request);
        let unchecked_index =
            unchecked_index.filter(|_| !matches!(reply, Reply::Answer(Answer::Operator(_))));
        let recipient = match (proposer, reply) {
            (Proposer::Operator(caller), Reply::Answer(Answer::Operator(result))) => {
                Recipient::Operator(caller, result)
            }
            (
                Proposer::Operator(caller),
                Reply::Answer(Answer::Admin { operation_id: id, result, .. }),
            ) if operation_id == Some(id) => {
                Recipient::Operator(caller, result.map_err(|refusal| refusal.to_string()))
            }
            (proposer, mut reply) => {
                let (waiter, command) = match proposer {
                    Proposer::Signer(waiter, command) => (waiter, command),
                    Proposer::KeyBuild(id)
                        if let Some(submission) = self.end_key_build(id, actions) =>
                    {
                        submission
                    }
                    proposer => return self.decline_proposal(proposer, actions),
                };
                self.defer_unverified_requests(waiter, &mut reply);
                let key = &self.config.key_encryption_key;
                match match_reply(command, reply, snapshot, key, copy_count > 1) {
                    Some(content) => Recipient::Signer(waiter, content),
                    None => return self.decline_submission(waiter, actions),
                }
            }
        };
        self.replies.push_reply(WaitingReply {
            recipient,
            mark: self.summary.mark.expect("only an applied entry is answered"),
            deadline,
            unchecked_index,
        });
    }

    pub(super) fn send_unlogged_refusals(&mut self, actions: &mut Vec<Action>) {
        let origins = self.get_leader().map(|leader| leader.take_unlogged_refusals());
        for Origin { slot, counter } in origins.unwrap_or_default() {
            match slot == self.config.slot {
                true => self.refuse_on_full_ledger(counter, actions),
                false => self.send_to_peer(
                    slot,
                    Priority::Log,
                    PeerMessage::LedgerFull { counter },
                    actions,
                ),
            }
        }
    }

    /// Answers a batch to sign without an entry. The refusal is a 503, so a stale one breaks no promise.
    pub(super) fn refuse_on_full_ledger(&mut self, counter: u64, actions: &mut Vec<Action>) {
        let Some(pending) = self.proposals.remove_proposal(counter) else { return };
        let (Proposer::Signer(waiter, _), Some(requests), Some(mark)) =
            (&pending.proposer, pending.request.get_sign_requests(), self.summary.mark)
        else {
            return self.decline_proposal(pending.proposer, actions);
        };
        let results = requests.iter().map(|request| SignResult {
            request: request.clone(),
            result: Err(Refusal::LedgerFull),
        });
        let outcome = Outcome::Signed {
            results: results.collect(),
            leases: Vec::new(),
            has_other_copies: pending.copy_count > 1,
        };
        self.send_reply(*waiter, mark, pending.deadline, Content::Outcome(outcome), actions);
    }

    /// Returns the build's latest submission. Other signers submit theirs again, and find the key.
    fn end_key_build(
        &mut self,
        operation_id: u128,
        actions: &mut Vec<Action>,
    ) -> Option<(Waiter, Arc<SignerCommand>)> {
        for waiter in self.key_builds.list_other_waiters(operation_id) {
            self.decline_submission(*waiter, actions);
        }
        self.key_builds.remove(operation_id)
    }

    pub(super) fn release_replies(&mut self, actions: &mut Vec<Action>) {
        if self.replies.is_empty() || self.checkpoints.is_diverged() || self.get_seal().is_some() {
            return;
        }
        if self.replies.find_last_mark().is_some_and(|mark| !self.saved_commit.is_requested(mark)) {
            self.save_commit(actions);
        }
        let saved_index = self.get_saved_commit().map(|mark| mark.position.index);
        let refusal_hash = self.summary.header.refusal_hash;
        // The only voter has no peer that must answer.
        let checked_index = match self.get_voter_slots().len() {
            1 => Some(u64::MAX),
            _ => self.replies.find_checked_index(self.raft.get_log(), refusal_hash),
        };
        while let Some(WaitingReply { recipient, mark, deadline, .. }) =
            self.replies.pop_reply(checked_index, saved_index)
        {
            match recipient {
                Recipient::Signer(waiter, content) => {
                    self.send_reply(waiter, mark, deadline, content, actions)
                }
                Recipient::Operator(caller, result) => {
                    let result =
                        result.map(|()| OperatorReply::Done).map_err(OperatorError::Refused);
                    self.answer_caller(caller, result, actions)
                }
            }
        }
    }

    /// Syncs the log for the latest commit, unless an append already carries that to the log writer.
    pub(super) fn save_commit(&mut self, actions: &mut Vec<Action>) {
        let task = self.take_unsaved_commit().map(LogTask::SaveCommit);
        actions.extend(task.map(|task| Action::Run(Task::Log(task))));
    }

    /// Before cluster version 6 the log must stay readable for release 0.5.0, and so saves no commit.
    pub(super) fn take_unsaved_commit(&mut self) -> Option<Mark> {
        let is_allowed = self.summary.header.has_version_6() && self.is_replicating();
        self.saved_commit.request_save(self.raft.get_commit_mark().filter(|_| is_allowed))
    }

    /// Returns the last entry that a reply may confirm.
    pub(super) fn get_saved_commit(&self) -> Option<Mark> {
        match self.summary.header.has_version_6() {
            true => self.saved_commit.get_mark(),
            false => self.summary.mark,
        }
    }

    /// Returns the last entry that no other history can contradict. A commit shows that, except in
    /// data from before the heads.
    pub(super) fn get_confirmed_mark(&self) -> Option<Mark> {
        self.summary.mark.filter(|_| self.summary.header.has_heads())
    }

    pub(super) fn send_reply(
        &mut self,
        waiter: Waiter,
        mark: Mark,
        deadline: Duration,
        mut content: Content,
        actions: &mut Vec<Action>,
    ) {
        if let Content::Outcome(outcome) = &mut content
            && self.signers.has_wire_version_5(waiter.connection)
        {
            convert_to_wire_version_5(outcome);
        }
        match content {
            Content::Outcome(outcome) => self.send_to_signer(
                waiter.connection,
                self.create_applied_message(waiter.sequence, mark, outcome),
                actions,
            ),
            Content::Query(query) => self.enqueue_query(waiter, mark, deadline, query, actions),
            Content::KeyRequest(query) => self.build_key(waiter, mark, deadline, query, actions),
        }
    }

    /// Ends every pending proposal, key build and waiting reply; each may still take effect.
    pub(super) fn decline_all(&mut self, actions: &mut Vec<Action>) {
        self.decline_expired_requests(Duration::MAX, actions);
        for waiter in self.key_builds.remove_all() {
            self.decline_submission(waiter, actions);
        }
    }

    pub(super) fn decline_expired_requests(&mut self, time: Duration, actions: &mut Vec<Action>) {
        self.decline_expired_proposals(time, actions);
        for recipient in self.replies.remove_expired(time) {
            match recipient {
                Recipient::Signer(waiter, _) => self.decline_submission(waiter, actions),
                Recipient::Operator(caller, _) => {
                    self.decline_proposal(Proposer::Operator(caller), actions)
                }
            }
        }
    }

    pub(super) fn decline_expired_proposals(&mut self, time: Duration, actions: &mut Vec<Action>) {
        for proposer in self.proposals.remove_expired(time) {
            self.decline_proposal(proposer, actions);
        }
    }

    pub(super) fn decline_submission(
        &self,
        Waiter { connection, sequence }: Waiter,
        actions: &mut Vec<Action>,
    ) {
        self.send_to_signer(
            connection,
            ReplicaMessage::Declined { sequence, is_queue_full: Appended(false) },
            actions,
        );
    }

    pub(super) fn decline_proposal(&mut self, proposer: Proposer, actions: &mut Vec<Action>) {
        match proposer {
            Proposer::Signer(waiter, _) => self.decline_submission(waiter, actions),
            Proposer::KeyBuild(operation_id) => {
                if let Some((waiter, _)) = self.end_key_build(operation_id, actions) {
                    self.decline_submission(waiter, actions);
                }
            }
            Proposer::Operator(caller) => {
                let error = self.create_unavailable(
                    "did not commit the request; check `leafsign cluster status`",
                );
                self.answer_caller(caller, Err(error), actions)
            }
            Proposer::Replica => {}
        }
    }
}
