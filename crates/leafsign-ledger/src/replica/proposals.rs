//! Commands that this replica has proposed and not yet applied.
//!
//! The state machine accepts an origin's counters only in increasing order. So forwarding a
//! proposal again never applies it twice, and one that a later counter overtook is certainly lost.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::{ConnectionId, ReplicaId, encode};

use super::{Node, PeerMessage};
use crate::raft::{Group, Leadership};
use crate::state::{Command, Proposal};

/// Bytes of unapplied commands, past which submissions are declined.
const MAX_PENDING_LEN: usize = 32 << 20;
/// The last proposal is forwarded again if none was applied for this long.
const FORWARD_TIMEOUT: Duration = Duration::from_millis(600);
/// By this age the signer has sent the submission again, or has stopped waiting for it.
const MAX_AGE: Duration = Duration::from_secs(5);
/// A proposal that takes longer than this to be applied has waited in a queue.
const SLOW_COMMIT_DELAY: Duration = Duration::from_millis(250);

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
    /// How long the last applied proposal was pending.
    last_commit_delay: Duration,
}

#[derive(Clone)]
struct Pending {
    command: Bytes,
    waiter: Option<Waiter>,
    created_at: Duration,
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
        };
        let mut proposals = self.proposals.lock();
        if proposals.pending_len > MAX_PENDING_LEN {
            return false;
        }
        if proposals.pending.is_empty() {
            proposals.progress_at = pending.created_at;
        }
        proposals.pending_len += pending.command.len();
        self.forward_as_next(&mut proposals, pending);
        true
    }

    /// Returns the waiter of an applied proposal, and proposes again those that it overtook.
    pub(super) fn complete_proposal(&self, origin: ReplicaId, counter: u64) -> Option<Waiter> {
        let mut proposals = self.proposals.lock();
        if origin != proposals.origin {
            return None;
        }
        proposals.progress_at = self.host.get_monotonic_time();
        while let Some(entry) =
            proposals.pending.first_entry().filter(|entry| *entry.key() < counter)
        {
            let overtaken = entry.remove();
            self.forward_as_next(&mut proposals, overtaken);
        }
        let pending = proposals.pending.remove(&counter)?;
        proposals.pending_len -= pending.command.len();
        proposals.last_commit_delay = proposals.progress_at.saturating_sub(pending.created_at);
        pending.waiter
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
        let now = self.host.get_monotonic_time();
        let mut proposals = self.proposals.lock();
        while let Some(entry) = proposals
            .pending
            .first_entry()
            .filter(|entry| now.saturating_sub(entry.get().created_at) > MAX_AGE)
        {
            let len = entry.remove().command.len();
            proposals.pending_len -= len;
        }
        if now.saturating_sub(proposals.progress_at) > FORWARD_TIMEOUT {
            proposals.progress_at = now;
            // Once this one is applied, those that it overtook are proposed again. Forwarding them all
            // would add to the backlog of a link that is only slow.
            let last = proposals.pending.last_key_value();
            self.outbox.push_proposals(
                last.map(|(counter, pending)| pending.to_proposal(proposals.origin, *counter)),
            );
        }
    }

    pub(super) fn has_waiting_signers(&self) -> bool {
        self.proposals.lock().pending.values().any(|pending| pending.waiter.is_some())
    }

    /// Whether commits are slow and one of this replica's own commands is still pending.
    pub(super) fn has_delayed_command(&self) -> bool {
        let proposals = self.proposals.lock();
        proposals.last_commit_delay > SLOW_COMMIT_DELAY
            && proposals.pending.values().any(|pending| pending.waiter.is_none())
    }

    /// Runs under the lock of `proposals`, which keeps the counters in order in the outbox.
    fn forward_as_next(&self, proposals: &mut Proposals, pending: Pending) {
        proposals.last_counter += 1;
        let counter = proposals.last_counter;
        self.outbox.push_proposals([pending.to_proposal(proposals.origin, counter)]);
        proposals.pending.insert(counter, pending);
    }
}

impl Pending {
    fn to_proposal(&self, origin: ReplicaId, counter: u64) -> Proposal {
        Proposal { origin, counter, command: self.command.clone() }
    }
}
