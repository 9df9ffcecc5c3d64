//! The entries that a cold start keeps, and what a restore takes from those that it drops (H6).

use std::collections::BTreeSet;
use std::ops::Range;

use leafsign_protocol::{LogPosition, Mark, ReplicaId};

use crate::ReplicaError;
use crate::consensus::Log;
use crate::reservations::Head;
use crate::state::{
    AdminEvent, Batch, Change, Decision, KeyIndex, LedgerState, Seal, Suspension, TeamChange,
};

#[derive(Clone, Debug, Default)]
pub struct KeptHistory {
    /// After the last kept entry.
    pub state: LedgerState,
    /// The parts of the dropped changes that take a right away. They may have been confirmed, and
    /// unlike a binding they cannot conflict with a lost history.
    pub protective_changes: Vec<Change>,
    /// A dropped seal, with the suspect keys that `state` has.
    pub dropped_seal: Option<(Seal, Vec<KeyIndex>)>,
    /// See [`Restore::voided_leaves`](crate::state::Restore::voided_leaves).
    pub voided_leaves: Vec<(KeyIndex, Range<u64>)>,
}

impl KeptHistory {
    /// Keeps the first `kept_count` entries of `log`, of which `applied` has a prefix.
    pub fn new(
        applied: LedgerState,
        log: &Log,
        kept_count: u64,
        max_version: u32,
    ) -> Result<Self, ReplicaError> {
        let state = applied.speculate(log, kept_count, max_version, |_, _| {})?;
        let (mut kept, mut deleted_rules) = (Self { state, ..Self::default() }, BTreeSet::new());
        for entry in log.iter_from(kept_count) {
            let batch = Batch::decode(entry.get_payload(), max_version)?;
            for decision in batch.into_iter().flat_map(|batch| batch.decisions) {
                match decision {
                    Decision::Change(change) => {
                        let event =
                            find_protective_part(&kept.state, &change.event, &mut deleted_rules);
                        let description = format!(
                            "restore: keep only the rights that this change removes: {}",
                            change.description
                        );
                        kept.protective_changes.extend(event.map(|event| Change {
                            // A copy of the call must not take this part for the whole change.
                            operation_id: 0,
                            event,
                            description,
                            ..*change
                        }));
                    }
                    Decision::Seal { seal, mut suspect_keys, .. } => {
                        suspect_keys.retain(|key_index| has_key(&kept.state, *key_index));
                        kept.dropped_seal.get_or_insert((seal, Vec::new())).1.extend(suspect_keys);
                    }
                    _ => {}
                }
            }
        }
        Ok(kept)
    }

    pub fn get_last_mark(&self) -> Option<Mark> {
        self.state.history.get_mark()
    }

    pub fn get_seal(&self) -> Option<Seal> {
        self.state.header.seal.or(self.dropped_seal.as_ref().map(|(seal, _)| *seal))
    }
}

/// Returns how many entries of `log` the `heads` show to be committed, or else the count in `applied`.
///
/// This is the commit rule: a quorum of an entry's voters has marks of its ballot, at or after it,
/// that `log` contains. A mark beyond the log proves nothing, since it may be of another history.
pub fn count_stored_commits(applied: &LedgerState, log: &Log, heads: &[Head]) -> u64 {
    let has_acknowledged = |id: ReplicaId, position: LogPosition| {
        let mut marks = heads.iter().filter(|head| head.id == id).filter_map(|head| head.mark);
        marks.any(|mark| {
            mark.position.ballot() == position.ballot()
                && mark.position.index >= position.index
                && log.contains(&mark) == Some(true)
        })
    };
    let (mut members, mut commit_count) = (&applied.members, applied.history.get_next_index());
    for entry in log.iter_from(commit_count) {
        members = entry.members.as_ref().unwrap_or(members);
        if members.has_quorum(|id| has_acknowledged(id, entry.mark.position)) {
            commit_count = entry.mark.position.index + 1;
        }
    }
    commit_count
}

fn has_key(state: &LedgerState, key_index: KeyIndex) -> bool {
    (key_index.0 as usize) < state.keys.len()
}

/// Returns the part of `event` that takes a right away from a subject in `state`.
fn find_protective_part(
    state: &LedgerState,
    event: &AdminEvent,
    deleted_rules: &mut BTreeSet<String>,
) -> Option<AdminEvent> {
    let mut event = event.clone();
    let has_effect = match &mut event {
        AdminEvent::SetKeyFrozen { key_index, is_frozen } => {
            *is_frozen && has_key(state, *key_index)
        }
        AdminEvent::RevokeTokens { token_hashes } => {
            token_hashes.retain(|token_hash| state.tokens.get(token_hash).is_some());
            !token_hashes.is_empty()
        }
        // The restore itself suspends all teams.
        AdminEvent::SetSuspension { team_ids, suspension: Some(Suspension::Named) } => {
            team_ids.retain(|team_id| state.teams.contains(*team_id));
            !team_ids.is_empty()
        }
        AdminEvent::UpdateTeam { team_id, change } if state.teams.contains(*team_id) => {
            let team = state.teams.get(*team_id);
            *change = TeamChange {
                revoked_keys: std::mem::take(&mut change.revoked_keys),
                rate_limit: team.rate_limit,
                leaf_quota: team.leaf_quota,
                ..TeamChange::default()
            };
            !change.revoked_keys.is_empty()
        }
        AdminEvent::RevokeCertificates(_) => true,
        AdminEvent::DeleteLoginRule { name } => {
            state.login_rules.contains_key(name) && deleted_rules.insert(name.clone())
        }
        _ => false,
    };
    has_effect.then_some(event)
}
