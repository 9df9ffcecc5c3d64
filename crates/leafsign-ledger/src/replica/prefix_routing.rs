//! Routes the events of the verification of the archive's unanchored prefix.

use leafsign_protocol::operator::{ArchiveVerification, OperatorError, OperatorReply};
use leafsign_protocol::{Address, Mark, Priority, Refusal, Slot};

use super::maintenance::{
    PrefixEvent, PrefixReport, PrefixRequest, PrefixVerification, PrefixView,
};
use super::marks::MarkLookupResult;
use super::messages::{PeerMessage, Request};
use super::requests::Proposer;
use super::{Action, Replica};
use crate::state::{PrefixAnchor, Reply};
use crate::storage::InstalledHashes;
use crate::timing::{NODE_TIMEOUT, OPERATOR_TIMEOUT};
use crate::work::{ApplyTask, Caller, Job, JobQueueKind, PrefixResult, Read, Task, Waiter};

impl Replica {
    pub(super) fn poll_prefix(&mut self, actions: &mut Vec<Action>) {
        let (now, is_replicating) = (self.now.monotonic, self.is_replicating());
        let Some(summary) = self.summary.prefix.as_ref().filter(|_| is_replicating) else { return };
        let peers = Vec::from_iter(self.peers.list_answering(now).map(|peer| {
            // A history that a restore has replaced can have another prefix.
            let has_same_history = |mark: Mark| {
                mark.epoch() == self.summary.header.epoch
                    || self.marks.classify(self.raft.get_log(), &mark)
                        == MarkLookupResult::Contained
            };
            let report = peer.find_prefix_report();
            (
                peer.get_slot(),
                report.filter(|_| peer.get_status().applied.is_some_and(has_same_history)),
            )
        }));
        let view = PrefixView {
            anchor: summary.anchor,
            can_agree: self.summary.header.has_version_5(),
            peers,
            replica_count: self.known_replicas.get_slots().len() as u8,
        };
        let entropy = self.now.entropy;
        let prefix =
            self.prefix.get_or_insert_with(|| PrefixVerification::new(now, entropy, summary));
        for event in prefix.poll(now, &view) {
            match event {
                PrefixEvent::Run(task) => {
                    // One step runs at a time, so it needs no free slot of the queue.
                    self.jobs.add_job(JobQueueKind::Build);
                    let read = Read::Prefix {
                        install_count: self.summary.install_count,
                        task: task.into(),
                    };
                    actions.push(Action::Run(Task::Apply(ApplyTask::Read(read))));
                }
                PrefixEvent::Request { peer, sequence, request } => {
                    let message = PeerMessage::PrefixRequest { sequence, request };
                    self.send_to_peer(peer, Priority::Log, message, actions)
                }
                PrefixEvent::Propose(anchoring) if self.is_committing() => self.propose(
                    Proposer::Replica,
                    Request::AnchorPrefix(anchoring),
                    None,
                    NODE_TIMEOUT,
                ),
                PrefixEvent::Propose(_) => {}
            }
        }
    }

    pub(super) fn handle_prefix_step(
        &mut self,
        install_count: u64,
        result: PrefixResult,
        installed: Option<InstalledHashes>,
        actions: &mut Vec<Action>,
    ) {
        let now = self.now.monotonic;
        let Some(prefix) =
            self.prefix.as_mut().filter(|_| install_count == self.summary.install_count)
        else {
            return;
        };
        if matches!(
            result,
            PrefixResult::Blocked { .. } | PrefixResult::Checked { verdict: Err(_), .. }
        ) {
            self.scrub.suspect_damage(now);
        }
        prefix.handle_result(now, result, installed);
        self.poll_prefix(actions);
    }

    pub(super) fn answer_prefix_request(
        &mut self,
        from: Slot,
        sequence: u64,
        request: PrefixRequest,
        actions: &mut Vec<Action>,
    ) {
        let caller = Caller { address: Address::Replica(from), sequence };
        let hashes = match (&self.prefix, request) {
            (Some(prefix), PrefixRequest::Blocks { offset }) => {
                let job = Job::read_blocks(
                    self.summary.install_count,
                    caller,
                    prefix.get_layout(),
                    offset,
                );
                if self.start_job(job, actions) {
                    return;
                }
                None
            }
            (Some(_), PrefixRequest::ProvenRecords { digest, offset }) => {
                let job =
                    Job::read_proven_records(self.summary.install_count, caller, digest, offset);
                if self.start_job(job, actions) {
                    return;
                }
                None
            }
            (Some(prefix), PrefixRequest::Hashes { digest, position }) => {
                prefix.read_hashes(&digest, position)
            }
            (None, _) => None,
        };
        let result = hashes.ok_or_else(|| self.create_unavailable("lacks this part of the prefix"));
        self.answer_caller(caller, result.map(OperatorReply::Chunk), actions);
    }

    /// Returns whether the scrub asks for the blocks at `offset`, instead of the records.
    pub(super) fn repairs_blocks(&self, offset: u64) -> bool {
        self.summary.header.has_version_5()
            && self.prefix.as_ref().is_some_and(|prefix| prefix.has_block_hash(offset))
    }

    /// Returns what the scrub's latest request asks for, if [`Self::repairs_blocks`] holds for `offset`.
    pub(super) fn choose_block_request(&mut self, offset: u64) -> PrefixRequest {
        let report = self.prefix.as_ref().and_then(|prefix| prefix.get_report());
        match report.filter(|_| self.summary.header.has_version_6()) {
            Some(PrefixReport { digest, .. }) if self.scrub.request_proven_records(digest) => {
                PrefixRequest::ProvenRecords { digest, offset }
            }
            _ => PrefixRequest::Blocks { offset },
        }
    }

    pub(super) fn accept_prefix(&mut self, caller: Caller, actions: &mut Vec<Action>) {
        let acceptance =
            self.prefix.as_ref().and_then(|it| it.create_acceptance(self.get_prefix_anchor()));
        let error = match acceptance {
            Some(anchoring) if self.is_committing() => {
                let request = Request::AnchorPrefix(anchoring);
                return self.propose(Proposer::Operator(caller), request, None, OPERATOR_TIMEOUT);
            }
            Some(_) => self.create_unavailable("is not ready for this request"),
            None => OperatorError::Refused(format!(
                "the verification of the archive on {} needs no acceptance",
                self.config.slot
            )),
        };
        self.answer_caller(caller, Err(error), actions);
    }

    /// Returns whether this replica defers the requests of the keys in the prefix.
    pub(super) fn is_prefix_unverified(&self) -> bool {
        self.summary.prefix.is_some()
            && !self.prefix.as_ref().is_some_and(|it| it.is_copy_verified())
    }

    /// Makes the signer hold the requests that this replica cannot look up yet, while its verification
    /// may be short. A signer of release 0.4.0 cannot decode their refusal.
    pub(super) fn defer_unverified_requests(&self, waiter: Waiter, reply: &mut Reply) {
        let Reply::Signed { items, .. } = reply else { return };
        for item in
            items.iter_mut().filter(|item| matches!(item.result, Err(Refusal::ArchiveUnverified)))
        {
            let is_overdue =
                self.prefix.as_ref().is_some_and(|it| it.is_overdue(self.now.monotonic));
            if !is_overdue || self.signers.has_wire_version_5(waiter.connection) {
                item.result = Err(Refusal::TreeNotReady);
            }
        }
    }

    /// Returns whether a ready peer can answer the requests that this replica would defer. Signers and
    /// the leadership then move there. If every replica defers them, each serves the other keys.
    pub(super) fn yields_to_verified_peer(&self) -> bool {
        self.is_prefix_unverified()
            && (self.peers.list_answering(self.now.monotonic))
                .any(|peer| peer.get_status().is_ready && !peer.is_prefix_unverified())
    }

    pub(super) fn describe_prefix_verification(&self) -> Option<ArchiveVerification> {
        let summary = self.summary.prefix.as_ref()?;
        match &self.prefix {
            Some(prefix) => prefix.get_status(summary.anchor),
            None => {
                PrefixVerification::new(self.now.monotonic, 0, summary).get_status(summary.anchor)
            }
        }
    }

    fn get_prefix_anchor(&self) -> Option<PrefixAnchor> {
        self.summary.prefix.as_ref()?.anchor
    }
}
