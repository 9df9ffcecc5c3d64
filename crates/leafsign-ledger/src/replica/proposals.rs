//! Inputs that this replica has proposed, and whose decision it has not applied yet.
//!
//! They go to whichever replica has this one's vote, so a candidate has them once it is elected.
//! They are sent again only to a new candidate or after a link reset. A second copy of an input
//! repeats its effect, but may succeed where the first was refused, so the reply reports such copies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use leafsign_flow::StageMetrics;
use leafsign_protocol::admin::AdminRequest;
use leafsign_protocol::operator::{OperatorError, OperatorReply};
use leafsign_protocol::signer::{Outcome, ReplicaMessage, SignRequest, SignResult, SignerCommand};
use leafsign_protocol::{Ballot, Mark, Priority, Slot};

use super::leader::MAX_ENTRY_BYTES;
use super::messages::{PeerMessage, Proposal, Request};
use super::replies::{Content, WaitingReply};
use super::{Action, Replica};
use crate::state::{Answer, Reply, SignedItem};
use crate::timing::BATCH_INTERVAL;
use crate::work::{AdminQuery, Caller, Snapshot, Waiter};

/// Bytes of pending proposals, past which submissions are declined.
const MAX_PENDING_BYTES: usize = 32 << 20;

/// Who waits for a proposal's answer.
#[derive(Clone, Debug)]
pub enum Proposer {
    Signer(Waiter, Arc<SignerCommand>),
    /// The signer's latest submission is in the key build of this operation ID.
    KeyBuild(u128),
    Operator(Caller),
    Replica,
}

#[derive(Clone, Debug)]
pub struct Proposals {
    /// Starts at a random value, so that a decision for an earlier process matches nothing.
    next_counter: u64,
    pending: BTreeMap<u64, Pending>,
    pending_bytes: usize,
    /// The ballot whose candidate has the proposals before `unsent_counter`.
    sent_to: Option<Ballot>,
    unsent_counter: u64,
    sent_at: Duration,
}

#[derive(Clone, Debug)]
struct Pending {
    proposer: Proposer,
    request: Request,
    mark: Option<Mark>,
    deadline: Duration,
    /// The reads of the stores that began after it arrived.
    read_sequence: u64,
    byte_count: usize,
    copy_count: u32,
}

impl Proposals {
    pub fn new(entropy: u64) -> Self {
        let (next_counter, pending) = (entropy >> 24, BTreeMap::new());
        Self {
            next_counter,
            pending,
            pending_bytes: 0,
            sent_to: None,
            unsent_counter: 0,
            sent_at: Duration::ZERO,
        }
    }

    pub fn has_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    pub fn get_metrics(&self) -> StageMetrics {
        let (in_flight, limit) = (self.pending_bytes, MAX_PENDING_BYTES);
        StageMetrics { name: "forward_bytes", in_flight, limit, ..StageMetrics::default() }
    }

    pub fn has_room(&self) -> bool {
        self.pending_bytes < MAX_PENDING_BYTES
    }

    fn remove(&mut self, counter: u64) -> Option<Pending> {
        let pending = self.pending.remove(&counter)?;
        self.pending_bytes -= pending.byte_count;
        Some(pending)
    }
}

impl Replica {
    pub(super) fn propose(
        &mut self,
        proposer: Proposer,
        request: Request,
        mark: Option<Mark>,
        timeout: Duration,
    ) {
        let (deadline, byte_count) = (self.now.monotonic + timeout, request.estimate_bytes());
        let pending = Pending {
            proposer,
            request,
            mark,
            deadline,
            read_sequence: self.stores.request_distant_heads(),
            byte_count,
            copy_count: 0,
        };
        let proposals = &mut self.proposals;
        proposals.pending.insert(proposals.next_counter, pending);
        proposals.next_counter += 1;
        proposals.pending_bytes += byte_count;
    }

    pub(super) fn handle_link_reset(&mut self, slot: Slot) {
        self.proposals.sent_to.take_if(|ballot| ballot.leader.slot == slot);
    }

    /// Sends the new proposals, and returns when to call again.
    pub(super) fn forward_proposals(&mut self, actions: &mut Vec<Action>) -> Option<Duration> {
        let (now, ballot, proposals) =
            (self.now.monotonic, self.raft.get_vote(), &mut self.proposals);
        if proposals.sent_to.replace(ballot) != Some(ballot) {
            (proposals.unsent_counter, proposals.sent_at) = (0, Duration::ZERO);
        }
        proposals.pending.range(proposals.unsent_counter..).next()?;
        let slot = ballot.leader.slot;
        if slot != self.config.slot && now < proposals.sent_at + BATCH_INTERVAL {
            return Some(proposals.sent_at + BATCH_INTERVAL);
        }
        let first_counter =
            std::mem::replace(&mut proposals.unsent_counter, proposals.next_counter);
        proposals.sent_at = now;
        proposals
            .pending
            .range_mut(first_counter..)
            .for_each(|(_, pending)| pending.copy_count += 1);
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        for (counter, pending) in self.proposals.pending.range(first_counter..) {
            let timeout_ms = pending.deadline.saturating_sub(now).as_millis() as u32;
            let proposal = Proposal {
                counter: *counter,
                timeout_ms,
                mark: pending.mark,
                request: pending.request.clone(),
            };
            if slot == self.config.slot {
                self.inputs.push(now, slot, proposal);
            } else if let Request::CreateKey(_) = proposal.request {
                self.send_to_peer(
                    slot,
                    Priority::Bulk,
                    PeerMessage::Forward(vec![proposal]),
                    actions,
                );
            } else {
                batch.push(proposal);
                batch_bytes += pending.byte_count;
            }
            if batch_bytes >= MAX_ENTRY_BYTES {
                self.send_to_peer(
                    slot,
                    Priority::Log,
                    PeerMessage::Forward(std::mem::take(&mut batch)),
                    actions,
                );
                batch_bytes = 0;
            }
        }
        if !batch.is_empty() {
            self.send_to_peer(slot, Priority::Log, PeerMessage::Forward(batch), actions);
        }
        None
    }

    /// Turns the decision of entry `index` into a reply. `is_own` says that this slot decided it.
    pub(super) fn complete_proposal(
        &mut self,
        index: u64,
        counter: u64,
        reply: Reply,
        snapshot: Option<&Arc<Snapshot>>,
        is_own: bool,
        actions: &mut Vec<Action>,
    ) {
        let Some(Pending { proposer, request, deadline, read_sequence, copy_count, .. }) =
            self.proposals.remove(counter)
        else {
            return;
        };
        let (waiter, command) = match (proposer, &reply) {
            (Proposer::Signer(waiter, command), _) => (waiter, command),
            (Proposer::KeyBuild(operation_id), _) => match self.key_builds.remove(operation_id) {
                Some(submission) => submission,
                None => return,
            },
            (Proposer::Operator(caller), Reply::Answer(Answer::Operator(result))) => {
                let result =
                    result.clone().map(|()| OperatorReply::Done).map_err(OperatorError::Refused);
                return self.answer_caller(caller, result, actions);
            }
            (
                Proposer::Operator(caller),
                Reply::Answer(Answer::Admin { operation_id, result, .. }),
            ) if matches!(request, Request::ChangeAdminTokens { operation_id: id, .. } | Request::ChangeAdminTokensAs { operation_id: id, .. } if id == *operation_id) =>
            {
                let result = result.clone().map_err(|refusal| refusal.to_string());
                return self.replies.add_operator_reply(caller, result, index, deadline);
            }
            (proposer, _) => return self.decline_proposal(proposer, actions),
        };
        // It shares `command`, which `match_reply` would otherwise copy.
        drop(request);
        let is_protective =
            matches!(reply, Reply::Answer(Answer::Admin { is_protective: true, .. }));
        let Some(content) = match_reply(command, reply, snapshot, copy_count > 1) else {
            return self.decline_submission(waiter, actions);
        };
        let waiting =
            WaitingReply::new(&self.summary, Some((waiter, content)), read_sequence, deadline);
        self.add_waiting_reply(waiting.with_conditions(is_own, is_protective.then_some(index)));
    }

    pub(super) fn expire_proposals(&mut self, actions: &mut Vec<Action>) {
        let now = self.now.monotonic;
        self.decline_proposals(|pending| pending.deadline < now, actions);
        self.decline_waiting_replies(now, actions);
    }

    /// Ends every pending proposal and waiting reply; each may still take effect.
    pub(super) fn decline_all(&mut self, actions: &mut Vec<Action>) {
        self.decline_pending_proposals(actions);
        self.decline_waiting_replies(Duration::MAX, actions);
        self.replies.forget_confirmation();
    }

    pub(super) fn decline_pending_proposals(&mut self, actions: &mut Vec<Action>) {
        self.decline_proposals(|_| true, actions);
    }

    pub(super) fn decline_submission(
        &self,
        Waiter { connection, sequence }: Waiter,
        actions: &mut Vec<Action>,
    ) {
        self.send_to_signer(connection, ReplicaMessage::Declined { sequence }, actions);
    }

    fn decline_proposals(
        &mut self,
        is_declined: impl Fn(&Pending) -> bool,
        actions: &mut Vec<Action>,
    ) {
        let declined = self.proposals.pending.iter().filter(|(_, pending)| is_declined(pending));
        for counter in declined.map(|(counter, _)| *counter).collect::<Vec<_>>() {
            let pending = self.proposals.remove(counter).expect("the counter was just listed");
            self.decline_proposal(pending.proposer, actions);
        }
    }

    pub(super) fn decline_proposal(&mut self, proposer: Proposer, actions: &mut Vec<Action>) {
        match proposer {
            Proposer::Signer(waiter, _) => self.decline_submission(waiter, actions),
            Proposer::KeyBuild(operation_id) => {
                if let Some((waiter, _)) = self.key_builds.remove(operation_id) {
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

/// Returns the reply to `command`, unless the decision is for another one. A clone of this replica
/// uses the same counters, so the counter alone proves nothing (I2).
fn match_reply(
    command: Arc<SignerCommand>,
    reply: Reply,
    snapshot: Option<&Arc<Snapshot>>,
    has_other_copies: bool,
) -> Option<Content> {
    Some(Content::Outcome(match (Arc::unwrap_or_clone(command), reply) {
        (SignerCommand::Sign { requests, .. }, Reply::Signed { items, leases })
            if requests.len() == items.len() =>
        {
            let results =
                requests.into_iter().zip(items).map(|(request, item)| match_item(request, item));
            Outcome::Signed { results: results.collect::<Option<_>>()?, leases, has_other_copies }
        }
        (SignerCommand::Sign { .. }, Reply::Answer(Answer::StaleFencingToken)) => {
            Outcome::StaleFencingToken
        }
        (SignerCommand::OpenSession { .. }, Reply::SessionOpen { session_id, fencing_token }) => {
            Outcome::SessionOpen { session_id, fencing_token }
        }
        (SignerCommand::CloseSession { .. }, Reply::Answer(Answer::SessionClosed)) => {
            Outcome::SessionClosed
        }
        (SignerCommand::Admin { operation_id, token_hash, request }, Reply::Answer(answer)) => {
            let needs_key =
                matches!((&request, &answer), (AdminRequest::CreateKey(_), Answer::Barrier));
            match answer {
                Answer::Barrier if !is_change(&request) => {}
                Answer::Admin { operation_id: id, result: Ok(()), .. } if id == operation_id => {}
                Answer::Admin { operation_id: id, result: Err(refusal), .. }
                    if id == operation_id =>
                {
                    return Some(Content::Outcome(Outcome::Admin {
                        operation_id,
                        result: Err(refusal),
                    }));
                }
                _ => return None,
            }
            let query = Box::new(AdminQuery {
                operation_id,
                token_hash,
                request,
                snapshot: snapshot?.clone(),
            });
            return Some(if needs_key {
                Content::KeyRequest(query)
            } else {
                Content::Query(query)
            });
        }
        _ => return None,
    }))
}

fn match_item(request: SignRequest, item: SignedItem) -> Option<SignResult> {
    let is_match = request.message_digest == item.message_digest
        && (item.result.is_err()
            || ((&request.key_name, &request.request_id) == (&item.key_name, &item.request_id)
                && request.token_hash.to_credential_id() == item.credential_id));
    is_match.then_some(SignResult { request, result: item.result })
}

/// Returns whether the leader decides `request`. A key's creation first passes a barrier, like a read.
pub fn is_change(request: &AdminRequest) -> bool {
    match request {
        AdminRequest::SetKeyFrozen { .. }
        | AdminRequest::UpdateKey { .. }
        | AdminRequest::CreateLoginRule(_)
        | AdminRequest::DeleteLoginRule { .. }
        | AdminRequest::LogIn(_)
        | AdminRequest::CreateTeam(_)
        | AdminRequest::UpdateTeam { .. }
        | AdminRequest::SetTeamSuspended { .. }
        | AdminRequest::CreateToken { .. }
        | AdminRequest::RevokeToken { .. } => true,
        AdminRequest::CreateKey(_)
        | AdminRequest::GetKey { .. }
        | AdminRequest::ListKeys { .. }
        | AdminRequest::GetTeam { .. }
        | AdminRequest::ListTeams { .. }
        | AdminRequest::ListLoginRules
        | AdminRequest::CheckIssuer { .. }
        | AdminRequest::ListTokens { .. }
        | AdminRequest::SearchAudit(_) => false,
    }
}
