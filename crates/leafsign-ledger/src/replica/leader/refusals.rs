//! The refusals that the state does not record, so that a delayed copy cannot overturn one (I11).
//!
//! A request to sign may be repeated after a refusal, and anybody can send an unknown token. So the
//! leader alone remembers these, in bounded memory. A copy is *superseded* if its signer sent it
//! without having seen the entry of such a refusal. It has no effect, and the signer sends another
//! only if its caller still waits. A hash collision or a forgotten refusal costs only that copy.
//!
//! A signer's own reads refuse unauthorized requests too, unseen by the leader. So a team's new right
//! to sign counts as a refusal of all its earlier requests.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash};

use foldhash::fast::FixedState;
use leafsign_protocol::{TeamId, is_mutant};

use super::refusal_budget::RefusalBudget;
use crate::state::{ADMIN_TEAM_ID, AdminEvent, ControlEvent, LedgerState};

/// Refusals per generation. The two generations take at most 18 MB.
const MAX_GENERATION_COUNT: usize = 400_000;

/// A team's right to sign with the named key, or with any of its keys.
#[derive(Hash)]
struct Right<'a>(TeamId, Option<&'a str>);

#[derive(Clone, Debug)]
pub(super) struct RecentRefusals {
    hasher: FixedState,
    /// By the hash of a request's identity, the log index of its latest refusal.
    current: HashMap<u64, u64, FixedState>,
    previous: HashMap<u64, u64, FixedState>,
    /// The highest index in `current`, in `previous`, and of any refusal that is in neither.
    current_index: u64,
    previous_index: u64,
    forgotten_index: u64,
    /// Of the refusals that the state does record.
    pub budget: RefusalBudget,
}

impl RecentRefusals {
    /// Earlier leaders refused no request after the entry at `forgotten_index`.
    pub fn new(hasher: FixedState, forgotten_index: u64) -> Self {
        Self {
            hasher,
            current: HashMap::default(),
            previous: HashMap::default(),
            current_index: forgotten_index,
            previous_index: forgotten_index,
            forgotten_index,
            budget: RefusalBudget::default(),
        }
    }

    pub fn record_refusal(&mut self, identity: impl Hash, index: u64) {
        if self.current.len() == MAX_GENERATION_COUNT {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
            (self.forgotten_index, self.previous_index) = (self.previous_index, self.current_index);
        }
        self.current.insert(self.hasher.hash_one(identity), index);
        self.current_index = index;
    }

    /// Counts the entry at `index` as a refusal of every request.
    pub fn supersede_all(&mut self, index: u64) {
        *self = Self::new(self.hasher.clone(), index);
    }

    /// Call it before `event` changes `state`.
    pub fn record_new_rights(&mut self, state: &LedgerState, event: &AdminEvent) {
        let index = state.header.clock.index;
        match event {
            AdminEvent::CreateKey(key) | AdminEvent::ImportKey { key, .. } => {
                self.record_refusal(Right(ADMIN_TEAM_ID, Some(&key.name)), index)
            }
            AdminEvent::UpdateTeam { team_id, change } => {
                for &key_index in &change.granted_keys {
                    if !state.teams.is_granted(*team_id, key_index) {
                        let key_name = &state.get_key(key_index).identity.name;
                        self.record_refusal(Right(*team_id, Some(key_name)), index);
                    }
                }
            }
            AdminEvent::SetSuspension { team_ids, suspension: None } => {
                for &team_id in team_ids {
                    if state.teams.get(team_id).suspension.is_some() {
                        self.record_refusal(Right(team_id, None), index);
                    }
                }
            }
            AdminEvent::Control(ControlEvent::ApplyApproved(events)) => {
                events.iter().for_each(|event| self.record_new_rights(state, event))
            }
            _ => {}
        }
    }

    /// Returns whether a copy was sent before its team could sign with `key_name`.
    pub fn precedes_right(
        &self,
        team_id: TeamId,
        key_name: &str,
        signer_index: Option<u64>,
    ) -> bool {
        [Some(key_name), None]
            .into_iter()
            .any(|name| self.is_superseded(Right(team_id, name), signer_index))
    }

    /// Returns false if no copy with `signer_index` is superseded or precedes a right.
    #[inline]
    pub fn has_later_refusal(&self, signer_index: Option<u64>) -> bool {
        signer_index.is_some_and(|index| index < self.current_index)
    }

    /// `signer_index` is that of the mark that the signer sent with the copy, if it is known.
    pub fn is_superseded(&self, identity: impl Hash, signer_index: Option<u64>) -> bool {
        let Some(signer_index) = signer_index.filter(|_| self.has_later_refusal(signer_index))
        else {
            return false;
        };
        let hash = self.hasher.hash_one(identity);
        let index = self.current.get(&hash).or_else(|| self.previous.get(&hash));
        signer_index < *index.unwrap_or(&self.forgotten_index) && !is_mutant!(AcceptsSupersededCopy)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn supersedes_only_earlier_copies_of_a_refused_request() {
        let mut refusals = RecentRefusals::new(FixedState::default(), 5);
        refusals.record_refusal("refused", 10);
        assert!(refusals.is_superseded("refused", Some(9)));
        assert!(!refusals.is_superseded("refused", Some(10)));
        assert!(!refusals.is_superseded("other", Some(5)));
        assert!(refusals.is_superseded("other", Some(4)));
    }

    #[test]
    fn supersedes_a_copy_whose_refusal_is_forgotten() {
        let mut refusals = RecentRefusals::new(FixedState::default(), 0);
        refusals.record_refusal("refused", 10);
        (0..2 * MAX_GENERATION_COUNT).for_each(|identity| refusals.record_refusal(identity, 11));
        assert_eq!(refusals.current.len() + refusals.previous.len(), MAX_GENERATION_COUNT + 1);
        assert!(refusals.is_superseded("refused", Some(9)));
        assert!(!refusals.is_superseded("refused", Some(11)));
    }
}
