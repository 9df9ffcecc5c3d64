//! Which unconfirmed voters are *current*, and so can complete a bare majority of an even count (H10).
//!
//! If every message of a quorum is newer than such a voter's incarnation, the confirmed voter beside
//! it shows that their region has not lost a promise of both. See journal/even-voters.md.

use std::collections::BTreeMap;

use leafsign_protocol::{Ballot, LogPosition, Mark, ReplicaId, Slot, is_mutant};

use super::{Confirmation, Raft};

/// What a candidate knew when it voted for itself.
#[derive(Clone, Debug)]
pub(super) struct Candidacy {
    ballot: Ballot,
    last: Option<Mark>,
    incarnation_nonces: BTreeMap<Slot, u64>,
}

impl Raft {
    /// Records that the incarnation `nonce` of `slot` has begun.
    pub fn record_peer_incarnation(&mut self, slot: Slot, nonce: u64) {
        self.peer_nonces.insert(slot, nonce);
    }

    pub(super) fn create_candidacy(&self, ballot: Ballot) -> Candidacy {
        Candidacy {
            ballot,
            last: self.log.get_last(),
            incarnation_nonces: self.peer_nonces.clone(),
        }
    }

    /// Counts only the votes that answer this replica's own vote for `ballot`.
    pub(super) fn count_answer(&self, voter: ReplicaId, ballot: Ballot) -> Option<Confirmation> {
        let candidacy = self.election.candidacy.as_ref();
        let candidacy =
            candidacy.filter(|it| (it.ballot, it.last) == (ballot, self.log.get_last()))?;
        let confirmation = self.count_vote(voter, ballot)?;
        if voter == self.id || !confirmation.is_own() {
            return Some(confirmation.to_current());
        }
        let vote = self.election.find_vote(voter.slot, ballot)?;
        let is_answer = vote.answered_nonce == Some(self.get_incarnation().nonce);
        let is_known = vote.incarnation.is_some_and(|incarnation| {
            candidacy.incarnation_nonces.get(&voter.slot) == Some(&incarnation.nonce)
        });
        match is_answer && is_known || is_mutant!(BreaksTieWithOldMessages) {
            true => Some(confirmation.to_current()),
            false => is_answer.then_some(confirmation),
        }
    }

    /// Returns the confirmation for this process's acknowledgements.
    pub(super) fn get_acknowledging_confirmation(&self) -> Confirmation {
        match self.get_confirmation() {
            Confirmation::Unconfirmed { store_id } if self.log.get_members().has_even_set() => {
                Confirmation::Identified { store_id, nonce: self.get_incarnation().nonce }
            }
            confirmation => confirmation,
        }
    }

    /// Returns how an acknowledgement of `slot` with `confirmation` counts for the entry at `position`.
    /// Every acknowledgement of an entry that follows an incarnation's own is newer than it.
    pub(super) fn classify_acknowledgement(
        &self,
        slot: Slot,
        confirmation: Confirmation,
        position: LogPosition,
    ) -> Confirmation {
        let Confirmation::Identified { nonce, .. } = confirmation else { return confirmation };
        let mut indexes = self.log.list_incarnation_indexes(slot, nonce);
        match indexes.any(|index| index <= position.index) || is_mutant!(BreaksTieWithOldMessages) {
            true => confirmation.to_current(),
            false => confirmation,
        }
    }
}
