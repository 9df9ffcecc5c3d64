//! Compares the digests of checkpoints, and releases one for saving once a majority has its digest (D4).
//!
//! So the checkpoint file never holds a state that one replica alone has computed. A restart, a
//! catch-up and a backup all start from that file. See `journal/confirmed-checkpoints.md`.

use std::collections::{BTreeMap, VecDeque};

use leafsign_protocol::operator::Checkpoint;
use leafsign_protocol::{LogPosition, Mark, Slot, is_mutant};

use crate::consensus::is_majority;
use crate::state::StateDigest;

/// Marks whose digests are compared; replicas reach them at different times.
const MAX_COMPARED_COUNT: usize = 16;
/// Encoded states that wait for a majority.
const MAX_UNCONFIRMED_COUNT: usize = 4;
const MIN_PEER_RETENTION_BYTES: usize = 16 << 20;

type Digests = BTreeMap<Slot, [u8; 32]>;

#[derive(Clone, Debug)]
pub struct Checkpoints {
    slot: Slot,
    own_digest: Option<StateDigest>,
    digests: BTreeMap<Mark, Digests>,
    /// Oldest first.
    unconfirmed: VecDeque<Checkpoint>,
    /// Of the latest encoded state.
    state_len: usize,
    saved_count: u64,
    confirmed_archive_len: u64,
    is_diverged: bool,
}

#[derive(Debug)]
pub enum CheckpointEvent {
    /// A majority has this checkpoint's digest. Save it, then call [`Checkpoints::record_saved`].
    Confirmed(Checkpoint),
    /// A majority agrees on another state at this position.
    Outvoted(LogPosition),
}

impl Checkpoints {
    /// The checkpoint file covers the first `saved_count` entries, and `archive_len` bytes of the archive.
    pub fn new(slot: Slot, saved_count: u64, archive_len: u64) -> Self {
        Self {
            slot,
            own_digest: None,
            digests: BTreeMap::new(),
            unconfirmed: VecDeque::new(),
            state_len: 0,
            saved_count,
            confirmed_archive_len: archive_len,
            is_diverged: false,
        }
    }

    pub fn get_own_digest(&self) -> Option<StateDigest> {
        self.own_digest
    }

    /// Returns the count of entries in the checkpoint file. The log must keep all later ones.
    pub fn get_saved_count(&self) -> u64 {
        self.saved_count
    }

    /// Returns the bytes of entries beyond `log_retention_len` that are kept for a peer that answers. A
    /// catch-up copies the state, so it ends in time if its link is at least as fast as the log grows.
    pub fn get_peer_retention_bytes(&self) -> usize {
        MIN_PEER_RETENTION_BYTES.max(self.state_len)
    }

    /// Returns the length of the archive at the last checkpoint whose digest a majority has.
    pub fn get_confirmed_archive_len(&self) -> u64 {
        self.confirmed_archive_len
    }

    /// Whether a peer has another digest, and no majority has this replica's.
    pub fn is_diverged(&self) -> bool {
        self.is_diverged
    }

    pub fn record_encoded(&mut self, checkpoint: Checkpoint, digest: StateDigest) {
        (self.own_digest, self.state_len) = (Some(digest), checkpoint.state.len());
        self.insert_digest(self.slot, digest);
        if self.unconfirmed.len() == MAX_UNCONFIRMED_COUNT {
            self.unconfirmed.pop_front();
        }
        self.unconfirmed.push_back(checkpoint);
    }

    /// Ignores this replica's own slot, whose logged digest may be that of an earlier process.
    pub fn record_peer_digest(&mut self, slot: Slot, digest: StateDigest) {
        if slot != self.slot {
            self.insert_digest(slot, digest);
        }
    }

    pub fn record_saved(&mut self, mark: Mark) {
        self.saved_count = self.saved_count.max(mark.position.index + 1);
    }

    /// Updates [`Self::is_diverged`]. Each checkpoint is confirmed at most once.
    pub fn compare_digests(&mut self, voter_count: usize) -> Option<CheckpointEvent> {
        let mut confirmed_mark = None;
        for (mark, digests) in &self.digests {
            let Some(own) = digests.get(&self.slot) else { continue };
            let has_majority = |digest| {
                let count = digests.values().filter(|other| *other == digest).count();
                is_majority(count, voter_count)
            };
            let mut others = digests.values().filter(|other| *other != own).peekable();
            if has_majority(own) || is_mutant!(IgnoresDigests) {
                (self.is_diverged, confirmed_mark) = (false, Some(*mark));
                continue;
            }
            self.is_diverged |= others.peek().is_some();
            if others.any(has_majority) {
                return Some(CheckpointEvent::Outvoted(mark.position));
            }
        }
        if is_mutant!(SavesUnconfirmedCheckpoint) {
            confirmed_mark = self.own_digest.map(|digest| digest.mark);
        }
        let index = self.unconfirmed.iter().position(|own| Some(own.mark) == confirmed_mark)?;
        let checkpoint = self.unconfirmed.drain(..=index).next_back()?;
        self.confirmed_archive_len = checkpoint.archive_len;
        Some(CheckpointEvent::Confirmed(checkpoint))
    }

    fn insert_digest(&mut self, slot: Slot, StateDigest { mark, digest }: StateDigest) {
        self.digests.entry(mark).or_default().insert(slot, digest);
        if self.digests.len() > MAX_COMPARED_COUNT {
            self.digests.pop_first();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::create_checkpoint;
    use super::*;

    fn create_digest(index: u64, value: u8) -> StateDigest {
        StateDigest { mark: create_checkpoint(index, &[]).mark, digest: [value; 32] }
    }

    fn encode_checkpoints(indexes: &[u64]) -> Checkpoints {
        let mut checkpoints = Checkpoints::new(Slot(0), 0, 0);
        for &index in indexes {
            checkpoints.record_encoded(create_checkpoint(index, &[]), create_digest(index, 1));
        }
        checkpoints
    }

    fn take_confirmed_index(checkpoints: &mut Checkpoints, voter_count: u8) -> Option<u64> {
        match checkpoints.compare_digests(voter_count.into())? {
            CheckpointEvent::Confirmed(checkpoint) => Some(checkpoint.mark.position.index),
            event => panic!("unexpected {event:?}"),
        }
    }

    #[test]
    fn confirms_a_checkpoint_once_and_only_with_a_majority() {
        for replica_count in 1..=7 {
            let mut checkpoints = encode_checkpoints(&[10]);
            for slot in 1..=replica_count / 2 {
                assert_eq!(take_confirmed_index(&mut checkpoints, replica_count), None);
                checkpoints.record_peer_digest(Slot(slot), create_digest(10, 1));
            }
            assert_eq!(take_confirmed_index(&mut checkpoints, replica_count), Some(10));
            assert_eq!(take_confirmed_index(&mut checkpoints, replica_count), None);
        }
    }

    #[test]
    fn drops_the_checkpoints_before_a_confirmed_one() {
        let mut checkpoints = encode_checkpoints(&[10, 20, 30]);
        checkpoints.record_peer_digest(Slot(1), create_digest(20, 1));
        assert_eq!(take_confirmed_index(&mut checkpoints, 3), Some(20));
        checkpoints.record_peer_digest(Slot(2), create_digest(10, 1));
        assert_eq!(take_confirmed_index(&mut checkpoints, 3), None);
        checkpoints.record_peer_digest(Slot(2), create_digest(30, 1));
        assert_eq!(take_confirmed_index(&mut checkpoints, 3), Some(30));
    }

    #[test]
    fn keeps_as_much_log_for_a_lagging_peer_as_its_catch_up_would_copy() {
        let mut checkpoints = encode_checkpoints(&[10]);
        assert_eq!(checkpoints.get_peer_retention_bytes(), MIN_PEER_RETENTION_BYTES);
        let state = vec![0; 2 * MIN_PEER_RETENTION_BYTES];
        checkpoints.record_encoded(create_checkpoint(20, &state), create_digest(20, 1));
        assert_eq!(checkpoints.get_peer_retention_bytes(), state.len());
    }

    /// Two states suffice: one that waits for the peers' digests, and the latest.
    #[test]
    #[should_panic(expected = "known issue: unconfirmed checkpoints have no limit in bytes")]
    fn known_issue_limits_the_bytes_of_unconfirmed_checkpoints() {
        // The checkpoints share this buffer, and nothing touches its pages.
        let state = bytes::Bytes::from(vec![0; 256 << 20]);
        let mut checkpoints = encode_checkpoints(&[]);
        for index in [10, 20, 30, 40] {
            let checkpoint = Checkpoint { state: state.clone(), ..create_checkpoint(index, &[]) };
            checkpoints.record_encoded(checkpoint, create_digest(index, 1));
            assert_eq!(take_confirmed_index(&mut checkpoints, 3), None);
        }
        let retained_len: usize = checkpoints.unconfirmed.iter().map(|it| it.state.len()).sum();
        assert!(
            retained_len <= 2 * state.len(),
            "known issue: unconfirmed checkpoints have no limit in bytes: {retained_len} retained"
        );
        checkpoints.record_peer_digest(Slot(1), create_digest(40, 1));
        assert_eq!(take_confirmed_index(&mut checkpoints, 3), Some(40));
    }

    #[test]
    fn waits_for_a_third_digest_after_a_mismatch() {
        let mut checkpoints = encode_checkpoints(&[10]);
        checkpoints.record_peer_digest(Slot(1), create_digest(10, 2));
        assert_eq!(take_confirmed_index(&mut checkpoints, 3), None);
        assert!(checkpoints.is_diverged());

        let mut outvoted = checkpoints.clone();
        outvoted.record_peer_digest(Slot(2), create_digest(10, 2));
        assert!(matches!(outvoted.compare_digests(3), Some(CheckpointEvent::Outvoted(_))));

        checkpoints.record_peer_digest(Slot(2), create_digest(10, 1));
        assert_eq!(take_confirmed_index(&mut checkpoints, 3), Some(10));
        assert!(!checkpoints.is_diverged());
    }

    #[test]
    fn ignores_the_logged_digest_of_an_earlier_process() {
        let mut checkpoints = encode_checkpoints(&[10]);
        checkpoints.record_peer_digest(Slot(0), create_digest(10, 2));
        checkpoints.record_peer_digest(Slot(1), create_digest(10, 1));
        assert_eq!(take_confirmed_index(&mut checkpoints, 3), Some(10));
    }
}
