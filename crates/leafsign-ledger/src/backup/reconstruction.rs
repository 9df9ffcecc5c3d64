//! Generations whose manifest is missing. A checkpoint is written after its records, and the names
//! of those state their ranges, so a reader can do without the manifest.

use std::collections::BTreeMap;

use super::checkpoint::decode_checkpoint;
use super::manifest::{CHECKPOINT_PREFIX, MANIFEST_PREFIX, compute_hash, parse_number};
use super::{Backup, Generation, Piece, Result};

impl Backup {
    /// Adds the generation of each checkpoint after the last manifest, and returns the names of the
    /// checkpoints for which that is impossible. Only for a backup that is not written afterwards.
    pub fn reconstruct_generations(&mut self) -> Result<Vec<String>> {
        let numbers = self.names.iter().filter_map(|name| parse_number(MANIFEST_PREFIX, name));
        let (last_number, mut unusable_names) = (numbers.max().unwrap_or(0), Vec::new());
        for name in &self.names {
            let number = parse_number(CHECKPOINT_PREFIX, name);
            let Some(number) = number.filter(|number| *number > last_number) else { continue };
            match self.reconstruct_generation(name, number)? {
                Some(generation) => {
                    _ = self.generations.insert(generation.encode_manifest().0, generation)
                }
                None => unusable_names.push(name.clone()),
            }
        }
        Ok(unusable_names)
    }

    fn reconstruct_generation(&self, name: &str, number: u64) -> Result<Option<Generation>> {
        let Some(bytes) = self.read_intact_object(name)? else { return Ok(None) };
        let checkpoint_hash = compute_hash(&bytes);
        let Some(checkpoint) = decode_checkpoint(bytes)? else { return Ok(None) };
        Ok(self.find_pieces(checkpoint.archive_len).map(|pieces| Generation {
            number,
            mark: checkpoint.mark,
            wall_time_ms: checkpoint.wall_time_ms,
            archive_len: checkpoint.archive_len,
            checkpoint_hash,
            pieces,
        }))
    }

    /// Returns pieces that cover exactly `archive_len` bytes, unless some are of different histories.
    fn find_pieces(&self, archive_len: u64) -> Option<Vec<Piece>> {
        let pieces = Vec::from_iter(self.names.iter().filter_map(|name| Piece::parse_name(name)));
        if pieces.windows(2).any(|pair| pair[0].get_range() == pair[1].get_range()) {
            return None;
        }
        // By its end, a piece that a chain from offset 0 reaches. Names sort by the start.
        let mut reached = BTreeMap::new();
        for piece in pieces {
            let range = piece.get_range();
            if !range.is_empty() && (range.start == 0 || reached.contains_key(&range.start)) {
                reached.entry(range.end).or_insert(piece);
            }
        }
        let get_previous = |piece: &Piece| reached.get(&piece.get_range().start).copied();
        let mut chain =
            Vec::from_iter(std::iter::successors(Some(*reached.get(&archive_len)?), get_previous));
        chain.reverse();
        Some(chain)
    }
}
