//! Applies committed entries, and answers the signers whose submissions this replica proposed.

use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::signer::{Outcome, ReplicaMessage};
use leafsign_protocol::{Epoch, LogPosition, Mark, ReplicaId};
use parking_lot::MutexGuard;

use super::Node;
use super::proposals::Waiter;
use crate::ReplicaError;
use crate::disk::Machine;
use crate::state::{Effect, Members, Payload};

#[derive(Clone, Debug, Default)]
pub struct Applied {
    pub mark: Option<Mark>,
    pub members: Option<(LogPosition, Members)>,
    pub entry_time_ms: u64,
    pub epoch: Epoch,
    pub origin: Option<Epoch>,
    pub last_restore: Option<Epoch>,
    pub missing_mark: Option<Mark>,
    pub archive_len: u64,
    /// Monotonic time at which Raft last delivered an entry.
    pub applied_at: Option<Duration>,
}

impl Node {
    pub fn apply_entry(
        self: &Arc<Self>,
        mut machine: MutexGuard<'_, Machine>,
        position: LogPosition,
        payload: &Payload,
    ) -> Result<(), ReplicaError> {
        let Machine { state, archive } = &mut *machine;
        let mut effects = Vec::new();
        let mark = state.apply_entry(position, payload, archive, |proposal, effect| {
            if proposal.origin.slot == self.config.slot {
                effects.push((proposal.origin, proposal.counter, effect));
            }
        })?;
        archive.flush()?;
        #[cfg(feature = "simulation")]
        self.host.observe_entry(super::simulation::AppliedEntry {
            mark,
            parent: { self.applied.lock().mark },
            payload,
            state,
        });
        self.publish_state(&machine)?;
        self.applied.lock().applied_at = Some(self.host.get_monotonic_time());
        MutexGuard::unlock_fair(machine);

        for (origin, counter, effect) in effects {
            if let Some(waiter) = self.complete_proposal(origin, counter) {
                self.handle_effect(origin, waiter, mark, effect);
            }
        }
        Ok(())
    }

    /// Updates [`Node::applied`]; call it after every change of the state.
    pub(super) fn publish_state(&self, machine: &Machine) -> Result<(), ReplicaError> {
        let state = &machine.state;
        if state
            .key_fingerprint
            .is_some_and(|expected| expected != self.config.key_encryption_key.get_fingerprint())
        {
            return Err(ReplicaError::WrongKeyEncryptionKey);
        }
        let mut applied = self.applied.lock();
        if applied.members != state.members {
            applied.members.clone_from(&state.members);
        }
        applied.mark = state.history.get_mark();
        applied.entry_time_ms = state.now.wall_time_ms;
        applied.epoch = state.epoch;
        applied.origin = state.origin;
        applied.last_restore = state.get_last_restore();
        applied.missing_mark = state.missing_mark;
        applied.archive_len = machine.archive.len();
        Ok(())
    }

    pub(super) fn send_outcome(&self, id: ReplicaId, waiter: Waiter, mark: Mark, outcome: Outcome) {
        self.send_to_signer(
            id,
            waiter.connection,
            ReplicaMessage::Applied { sequence: waiter.sequence, mark, outcome },
        );
    }

    fn handle_effect(self: &Arc<Self>, id: ReplicaId, waiter: Waiter, mark: Mark, effect: Effect) {
        match effect {
            Effect::None => {}
            Effect::Reply(outcome) => self.send_outcome(id, waiter, mark, outcome),
            Effect::BuildKey(order) => self.build_key(order, waiter),
            Effect::SearchAudit { operation_id, team_id, query } => {
                let node = self.clone();
                self.runtime.spawn(async move {
                    let result = node.search_audit(team_id, query).await;
                    node.send_outcome(id, waiter, mark, Outcome::Admin { operation_id, result });
                });
            }
        }
    }
}
