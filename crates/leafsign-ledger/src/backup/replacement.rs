//! Replaces records that a backup has copied earlier. Earlier restore points keep their own pieces.

use std::ops::Range;

use super::placeholders::add_placeholder_ranges;
use super::{Backup, Piece, Result};

impl Backup {
    /// Returns the pieces' bytes in `range`, without the check of their hashes. It returns fewer if a
    /// piece is missing or unreadable.
    pub(super) fn read_unverified_range(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        for piece in &self.pieces[self.locate_pieces(&range)] {
            let Range { start, end } = piece.get_range();
            let part = range.start.max(start) - start..range.end.min(end) - start;
            match self.store.read_object(&piece.get_name(), Some(part)) {
                Err(error) if error.is_unreadable() => break,
                result => bytes.extend(result?.unwrap_or_default()),
            }
        }
        Ok(bytes)
    }

    /// Gives the next restore point the valid `records` at `offset`, in place of whole records of its
    /// pieces. Returns false, and changes no record, if one of those pieces is damaged.
    pub(super) fn replace_records(&mut self, offset: u64, records: &[u8]) -> Result<bool> {
        let range = offset..offset + records.len() as u64;
        let indexes = self.locate_pieces(&range);
        let mut pieces = self.pieces[indexes.clone()].to_vec();
        for piece in &mut pieces {
            let Some(mut content) = self.read_intact_object(&piece.get_name())? else {
                self.damage.pieces.insert(*piece);
                return Ok(false);
            };
            let Range { start, end } = piece.get_range();
            let overlap = start.max(range.start)..end.min(range.end);
            let get_indexes = |base| (overlap.start - base) as usize..(overlap.end - base) as usize;
            content[get_indexes(start)].copy_from_slice(&records[get_indexes(offset)]);
            let replacement = Piece::new(start, &content);
            if replacement != std::mem::replace(piece, replacement) {
                self.write_object(replacement.get_name(), content)?;
            }
        }
        self.pieces.splice(indexes, pieces);
        self.update_placeholder_ranges(offset, records);
        Ok(true)
    }

    /// Call it once the next restore point has the whole `records` at `offset`.
    pub(super) fn update_placeholder_ranges(&mut self, offset: u64, records: &[u8]) {
        let range = offset..offset + records.len() as u64;
        let previous = std::mem::take(&mut self.placeholder_ranges);
        let before = previous.iter().map(|it| it.start..it.end.min(range.start));
        self.placeholder_ranges.extend(before.filter(|it| !it.is_empty()));
        add_placeholder_ranges(&mut self.placeholder_ranges, records, offset);
        let after = previous.iter().map(|it| it.start.max(range.end)..it.end);
        self.placeholder_ranges.extend(after.filter(|it| !it.is_empty()));
    }

    /// Returns the indexes of the pieces that overlap `range`.
    pub(super) fn locate_pieces(&self, range: &Range<u64>) -> Range<usize> {
        self.pieces.partition_point(|piece| piece.get_range().end <= range.start)
            ..self.pieces.partition_point(|piece| piece.get_range().start < range.end)
    }
}
