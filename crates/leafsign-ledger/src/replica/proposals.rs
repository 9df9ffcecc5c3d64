//! Commands that this replica has proposed and not yet applied.
//!
//! The state machine accepts an origin's counters only in increasing order. So forwarding a
//! proposal again never applies it twice, and one that a later counter overtook can no longer be
//! applied. It may already have been, within entries that this replica skipped by a catch-up.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::signer::Outcome;
use leafsign_protocol::{ConnectionId, ReplicaId, encode};

use super::{Node, PeerMessage};
use crate::raft::{Group, Leadership};
use crate::state::{Command, Proposal};

/// Bytes of unapplied commands, past which submissions are declined.
const MAX_PENDING_LEN: usize = 32 << 20;
/// A probe is proposed if no proposal was applied for this long.
const FORWARD_TIMEOUT: Duration = Duration::from_millis(600);
/// A lost submission that is older goes back to its signer, which limits what a slow link is given.
const MAX_REPROPOSAL_AGE: Duration = Duration::from_secs(1);
/// By this age the signer has sent the submission again, or has stopped waiting for it.
const MAX_AGE: Duration = Duration::from_secs(5);

/// The signer's submission that a proposal answers.
#[derive(Clone, Copy, Debug)]
pub struct Waiter {
    pub connection: ConnectionId,
    pub sequence: u64,
}

#[derive(Clone, Default)]
pub struct Proposals {
    origin: ReplicaId,
    last_counter: u64,
    pending: BTreeMap<u64, Pending>,
    pending_len: usize,
    progress_at: Duration,
}

#[derive(Clone)]
struct Pending {
    command: Bytes,
    waiter: Option<Waiter>,
    created_at: Duration,
    is_probe: bool,
}

/// Sends the outbox to `leader`, which may still be a candidate, while it has this replica's vote.
pub async fn forward_to_leader(node: &Node, group: &Group, leader: Leadership) {
    loop {
        node.outbox.wait_for_batch(&*node.host).await;
        let mut batch = node.outbox.take_batch(node.host.get_monotonic_time());
        // Proposals of other replicas arrive only while they mistake this one for the leader.
        batch.retain(|proposal| proposal.origin == group.id);
        node.send_to_peer(group.id, leader.id.slot, PeerMessage::Forward(batch));
    }
}

impl Node {
    /// Proposes `command`; returns false if too many commands are pending.
    pub(super) fn propose(&self, command: &Command, waiter: Option<Waiter>) -> bool {
        let pending = Pending {
            command: encode(command),
            waiter,
            created_at: self.host.get_monotonic_time(),
            is_probe: false,
        };
        let mut proposals = self.proposals.lock();
        if proposals.pending_len > MAX_PENDING_LEN {
            return false;
        }
        if proposals.pending.is_empty() {
            proposals.progress_at = pending.created_at;
        }
        self.forward_as_next(&mut proposals, pending);
        true
    }

    /// Returns the waiter of an applied proposal, and proposes again those that it overtook.
    pub(super) fn complete_proposal(&self, origin: ReplicaId, counter: u64) -> Option<Waiter> {
        let mut proposals = self.proposals.lock();
        if origin != proposals.origin {
            return None;
        }
        let now = self.host.get_monotonic_time();
        proposals.progress_at = now;
        let mut lost_waiters = Vec::new();
        while let Some(overtaken) = proposals.pop_first_if(|first, _| first < counter) {
            let is_old = now.saturating_sub(overtaken.created_at) > MAX_REPROPOSAL_AGE;
            match overtaken.waiter {
                Some(waiter) if is_old => lost_waiters.push(waiter),
                _ => self.forward_as_next(&mut proposals, overtaken),
            }
        }
        let applied = proposals.pop_first_if(|first, _| first == counter);
        drop(proposals);
        for waiter in lost_waiters {
            let mark = self.applied.lock().mark.expect("a proposal was just applied");
            let outcome = Outcome::Signed { results: Vec::new(), leases: Vec::new() };
            self.send_outcome(origin, waiter, mark, outcome);
        }
        applied?.waiter
    }

    /// Queues the pending proposals of `origin` afresh, for a new leader or candidate.
    pub(super) fn restart_proposals(&self, origin: ReplicaId) {
        let mut proposals = self.proposals.lock();
        if proposals.origin != origin {
            *proposals = Proposals { origin, ..Proposals::default() };
        }
        proposals.progress_at = self.host.get_monotonic_time();
        self.outbox.clear();
        self.outbox.push_proposals(
            proposals
                .pending
                .iter()
                .map(|(counter, pending)| pending.to_proposal(origin, *counter)),
        );
    }

    pub(super) fn retry_proposals(&self) {
        let (now, mark) = (self.host.get_monotonic_time(), self.applied.lock().mark);
        let mut proposals = self.proposals.lock();
        let is_expired = |_, pending: &Pending| now.saturating_sub(pending.created_at) > MAX_AGE;
        while proposals.pop_first_if(is_expired).is_some() {}
        let is_stalled = now.saturating_sub(proposals.progress_at) > FORWARD_TIMEOUT
            && proposals.pending.values().any(|pending| !pending.is_probe);
        if let Some(mark) = mark.filter(|_| is_stalled) {
            proposals.progress_at = now;
            // Once this command, which changes nothing, is applied, those that it overtook are
            // proposed again. A copy of one would add to the backlog of a link that is only slow.
            let command = encode(&Command::Witness { mark, session_id: None });
            let probe = Pending { command, waiter: None, created_at: now, is_probe: true };
            self.forward_as_next(&mut proposals, probe);
        }
    }

    pub(super) fn has_waiting_signers(&self) -> bool {
        self.proposals.lock().pending.values().any(|pending| pending.waiter.is_some())
    }

    /// Whether a command that no signer submitted is pending.
    pub(super) fn has_own_command(&self) -> bool {
        self.proposals.lock().pending.values().any(|pending| pending.waiter.is_none())
    }

    /// Runs under the lock of `proposals`, which keeps the counters in order in the outbox.
    fn forward_as_next(&self, proposals: &mut Proposals, pending: Pending) {
        proposals.last_counter += 1;
        proposals.pending_len += pending.command.len();
        let counter = proposals.last_counter;
        self.outbox.push_proposals([pending.to_proposal(proposals.origin, counter)]);
        proposals.pending.insert(counter, pending);
    }
}

impl Proposals {
    /// Removes the first pending proposal if `is_removed` accepts it and its counter.
    fn pop_first_if(&mut self, is_removed: impl Fn(u64, &Pending) -> bool) -> Option<Pending> {
        let entry = self.pending.first_entry();
        let pending = entry.filter(|entry| is_removed(*entry.key(), entry.get()))?.remove();
        self.pending_len -= pending.command.len();
        Some(pending)
    }
}

impl Pending {
    fn to_proposal(&self, origin: ReplicaId, counter: u64) -> Proposal {
        Proposal { origin, counter, command: self.command.clone() }
    }
}
