//! The hash chain of applied entries, against which marks are checked.

use std::collections::VecDeque;

use leafsign_protocol::{Epoch, LogPosition, Mark};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// Entries whose hash is kept; at the highest entry rate they span three times `max_pause`.
const RECENT_HASH_COUNT: usize = 32_768;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// The last entry of each leader, kept forever.
    last_positions: Vec<LogPosition>,
    /// Hashes of the latest entries, oldest first.
    recent_hashes: VecDeque<[u8; 16]>,
    /// The epoch of the bootstrap or of the latest restore.
    superseded_below: Epoch,
}

impl History {
    /// Returns the mark of the last applied entry.
    pub fn get_mark(&self) -> Option<Mark> {
        Some(Mark { position: *self.last_positions.last()?, hash: *self.recent_hashes.back()? })
    }

    /// Returns the position of the applied entry at `index`.
    pub fn get_position(&self, index: u64) -> Option<LogPosition> {
        let run_index = self.last_positions.partition_point(|last| last.index < index);
        Some(LogPosition { index, ..*self.last_positions.get(run_index)? })
    }

    pub fn contains(&self, mark: &Mark) -> bool {
        if self.get_position(mark.position.index) != Some(mark.position) {
            return false;
        }
        let age = self.get_next_index() - 1 - mark.position.index;
        self.recent_hashes.iter().nth_back(age as usize).is_none_or(|hash| *hash == mark.hash)
    }

    /// Returns whether `mark` is in this history, or in one that a restore has skipped past.
    pub fn accepts(&self, mark: &Mark) -> bool {
        mark.epoch() < self.superseded_below || self.contains(mark)
    }

    pub fn get_next_index(&self) -> u64 {
        self.last_positions.last().map_or(0, |last| last.index + 1)
    }

    pub(super) fn append_entry(
        &mut self,
        position: LogPosition,
        payload_digest: &[u8; 32],
    ) -> Mark {
        assert_eq!(position.index, self.get_next_index(), "entries must be applied in index order");
        let digest = Sha256::new()
            .chain_update(self.recent_hashes.back().copied().unwrap_or_default())
            .chain_update(leafsign_protocol::encode(&position))
            .chain_update(payload_digest)
            .finalize();
        let hash = digest[..16].try_into().expect("SHA-256 has more than 16 bytes");
        if self.recent_hashes.len() == RECENT_HASH_COUNT {
            self.recent_hashes.pop_front();
        }
        self.recent_hashes.push_back(hash);
        self.last_positions
            .pop_if(|last| (last.term, last.leader) == (position.term, position.leader));
        self.last_positions.push(position);
        Mark { position, hash }
    }

    pub(super) fn supersede_below(&mut self, epoch: Epoch) {
        self.superseded_below = epoch;
    }
}
