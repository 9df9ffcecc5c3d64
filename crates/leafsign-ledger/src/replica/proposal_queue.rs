//! The proposals that wait for this replica's decision.
//!
//! Any replica keeps them, since its voters send theirs before it knows that it is elected.

use std::collections::VecDeque;
use std::time::Duration;

use leafsign_flow::DurationHistogram;
use leafsign_protocol::Slot;
use leafsign_protocol::signer::SignerCommand;

use super::messages::{Proposal, Request};
use crate::state::Origin;

const MAX_QUEUED_BYTES: usize = 64 << 20;

#[derive(Clone, Debug, Default)]
pub struct ProposalQueue {
    /// With each one's deadline and estimated bytes.
    queue: VecDeque<(Slot, Proposal, Duration, usize)>,
    byte_count: usize,
    pub wait_durations: DurationHistogram,
}

impl ProposalQueue {
    /// Drops the proposal if the queue is full; its origin declines it at its deadline.
    pub fn push(&mut self, now: Duration, slot: Slot, proposal: Proposal) {
        if self.byte_count < MAX_QUEUED_BYTES {
            let deadline = now + Duration::from_millis(proposal.timeout_ms.into());
            let byte_count = proposal.request.estimate_bytes();
            self.byte_count += byte_count;
            self.queue.push_back((slot, proposal, deadline, byte_count));
        }
    }

    pub fn get_count(&self) -> usize {
        self.queue.len()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns whether the oldest proposal changes no authorization, so that it can be decided while
    /// earlier requests to sign are still being looked up. A login only adds a token, and one that it
    /// evicts keeps its claims until those requests are decided.
    pub fn is_next_signing(&self) -> bool {
        self.queue.front().is_some_and(|(_, Proposal { request, .. }, ..)| {
            match request.get_signer_command() {
                Some(SignerCommand::Admin { request, .. }) => request.is_login(),
                Some(command) => matches!(command, SignerCommand::Sign { .. }),
                None => matches!(request, Request::Barrier),
            }
        })
    }

    /// Returns the oldest proposal, and its estimated bytes.
    pub fn pop(&mut self, now: Duration) -> Option<(Origin, Proposal, usize)> {
        let (slot, proposal, deadline, byte_count) = self.queue.pop_front()?;
        let timeout = Duration::from_millis(proposal.timeout_ms.into());
        self.wait_durations.record_duration((now + timeout).saturating_sub(deadline));
        self.byte_count -= byte_count;
        Some((Origin { slot, counter: proposal.counter }, proposal, byte_count))
    }

    pub fn remove_expired(&mut self, now: Duration) {
        while let Some((.., byte_count)) =
            self.queue.pop_front_if(|(_, _, deadline, _)| *deadline < now)
        {
            self.byte_count -= byte_count;
        }
    }
}
