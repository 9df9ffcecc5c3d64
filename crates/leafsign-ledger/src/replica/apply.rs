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
use crate::state::{DecodedEntry, Effect, History, Members, Payload};

/// From this many bytes of commands, decoding an entry and encoding its replies are worth a hand-off
/// to another thread: applying is serial, and limits the ledger's rate.
const MIN_OFFLOADED_LEN: usize = 32 << 10;

type OwnEffect = (ReplicaId, u64, Effect);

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
    pub async fn decode_entry(&self, position: LogPosition, payload: Payload) -> DecodedEntry {
        if payload.get_command_len() < MIN_OFFLOADED_LEN {
            return DecodedEntry::new(position, payload);
        }
        self.host.run_blocking(move || DecodedEntry::new(position, payload)).await
    }

    pub fn apply_entry(
        self: &Arc<Self>,
        mut machine: MutexGuard<'_, Machine>,
        mut entry: DecodedEntry,
    ) -> Result<(), ReplicaError> {
        let (mark, effects) =
            self.update_machine(&mut machine, |machine| self.advance_state(machine, &mut entry))?;
        MutexGuard::unlock_fair(machine);

        let find_waiter = |(origin, counter, effect)| {
            Some((origin, self.complete_proposal(origin, counter)?, effect))
        };
        let effects: Vec<_> = effects.into_iter().filter_map(find_waiter).collect();
        let is_offloaded =
            !effects.is_empty() && entry.payload.get_command_len() >= MIN_OFFLOADED_LEN;
        let handle_effects = move |node: &Arc<Self>| {
            for (origin, waiter, effect) in effects {
                node.handle_effect(origin, waiter, mark, effect);
            }
        };
        if is_offloaded {
            self.spawn_blocking(handle_effects)
        } else {
            handle_effects(self)
        }
        Ok(())
    }

    /// Returns the mark of `entry`, and the origin, counter and effect of this slot's proposals.
    fn advance_state(
        &self,
        machine: &mut Machine,
        entry: &mut DecodedEntry,
    ) -> Result<(Mark, Vec<OwnEffect>), ReplicaError> {
        let Machine { state, archive } = &mut *machine;
        check_leader_history(&state.history, &entry.payload)?;
        entry.replying_slot = Some(self.config.slot);
        entry.max_clock_error_ms = self.config.timing.max_clock_error_ms;
        let mut effects = Vec::new();
        let mark = state.apply_entry(entry, archive, |proposal, effect| {
            if proposal.origin.slot == self.config.slot {
                effects.push((proposal.origin, proposal.counter, effect));
            }
        })?;
        archive.flush()?;
        #[cfg(feature = "simulation")]
        self.host.observe_entry(super::simulation::AppliedEntry {
            mark,
            archive_len: archive.len(),
            parent: { self.applied.lock().mark },
            payload: &entry.payload,
            state,
        });
        self.publish_state(machine)?;
        self.applied.lock().applied_at = Some(self.host.get_monotonic_time());
        Ok((mark, effects))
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
            Effect::BuildKey(request) => self.build_key(request, waiter),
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

/// Fails if the leader applied other entries than this replica, whose data must then be replaced.
///
/// Raft compares logs only by position. A majority that resumed from a memory snapshot writes other
/// entries at positions that were used before, and a disk of either branch can rejoin later.
fn check_leader_history(history: &History, payload: &Payload) -> Result<(), ReplicaError> {
    let leader_mark = payload.tick.as_ref().and_then(|tick| {
        Some(Mark {
            position: history.get_position(tick.committed_index)?,
            hash: tick.committed_hash?,
        })
    });
    match leader_mark.filter(|mark| !history.contains(mark)) {
        Some(mark) => Err(ReplicaError::Inconsistent(format!(
            "its history up to {} differs from the leader's",
            mark.position
        ))),
        None => Ok(()),
    }
}
