//! The refusals that the state does not record, so that a delayed copy cannot overturn one (I11).
//!
//! A request to sign may be repeated after a refusal, and anybody can cause a refused change. So the
//! leader alone remembers these, in bounded memory. A copy is *superseded* if its signer sent it
//! without having seen the entry of such a refusal. It has no effect, and the signer sends another
//! only if its caller still waits. A hash collision or a forgotten refusal costs only that copy.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash};

use foldhash::fast::FixedState;
use leafsign_protocol::is_mutant;

/// Refusals per generation. The two generations take at most 18 MB.
const MAX_GENERATION_COUNT: usize = 400_000;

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

    /// `signer_index` is that of the mark that the signer sent with the copy, if it is known.
    pub fn is_superseded(&self, identity: impl Hash, signer_index: Option<u64>) -> bool {
        let Some(signer_index) = signer_index.filter(|index| *index < self.current_index) else {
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
