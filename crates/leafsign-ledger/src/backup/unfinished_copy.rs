//! The records that a failed attempt has copied, after which the next attempt continues.

use std::ops::Range;

use leafsign_protocol::Mark;

use super::manifest::PrefixComparison;
use super::{Backup, Piece, Result};

/// A prefix of the archive of every history that contains `mark`.
pub struct UnfinishedCopy {
    mark: Mark,
    /// The manifest of the restore point that it continues.
    manifest_name: Option<String>,
    pieces: Vec<Piece>,
    buffer: Vec<u8>,
    placeholder_ranges: Vec<Range<u64>>,
    prefix_comparison: Option<PrefixComparison>,
}

impl UnfinishedCopy {
    pub fn get_len(&self) -> u64 {
        self.pieces.last().map_or(0, |piece| piece.get_range().end) + self.buffer.len() as u64
    }
}

impl Backup {
    /// Call it before appending the records of the checkpoint at `mark`, which must contain the base.
    pub fn start_copy(&mut self, mark: Mark) {
        self.copied_mark = Some(mark);
    }

    /// Returns `None` if no record follows the latest restore point.
    pub fn get_unfinished_copy(&self) -> Option<UnfinishedCopy> {
        let latest = self.restore_points.last_key_value();
        let saved_len = latest.map_or(0, |(_, restore_point)| restore_point.archive_len);
        Some(UnfinishedCopy {
            mark: self.copied_mark.filter(|_| self.get_archive_len() > saved_len)?,
            manifest_name: latest.map(|(name, _)| name.clone()),
            pieces: self.pieces.clone(),
            buffer: self.buffer.clone(),
            placeholder_ranges: self.placeholder_ranges.clone(),
            prefix_comparison: self.prefix_comparison.clone(),
        })
    }

    /// Continues after `copy`, whose mark becomes the base, and returns true. Returns false, and changes
    /// nothing, if another writer has added a restore point or removed a piece.
    pub fn resume_copy(&mut self, copy: UnfinishedCopy) -> Result<bool> {
        let mut listed = copy.pieces.iter().filter(|it| it.get_range().start >= self.listed_offset);
        if self.restore_points.keys().next_back() != copy.manifest_name.as_ref()
            || !listed.all(|piece| self.names.contains(&piece.get_name()))
        {
            return Ok(false);
        }
        let UnfinishedCopy { mark, pieces, buffer, placeholder_ranges, prefix_comparison, .. } =
            copy;
        (self.copied_mark, self.pieces, self.buffer) = (Some(mark), pieces, buffer);
        (self.placeholder_ranges, self.prefix_comparison) = (placeholder_ranges, prefix_comparison);
        // A repair reads only the pieces.
        self.write_whole_segments()?;
        self.write_buffer().map(|()| true)
    }
}
