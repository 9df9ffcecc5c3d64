//! The records that the ledger had lost when a backup copied them, and their later replacement.

use std::ops::Range;

use super::{Backup, Piece, Result};
use crate::storage::{Record, parse_records_at, verify_received_records};

impl Backup {
    /// Returns the ranges of the next generation's archive that hold only placeholders.
    pub fn list_placeholder_ranges(&self) -> Vec<Range<u64>> {
        self.placeholder_ranges.clone()
    }

    /// Gives the next generation the ledger's `bytes` for one of [`Self::list_placeholder_ranges`],
    /// if they are valid and hold any record. Call it before any append.
    pub fn replace_placeholders(&mut self, range: Range<u64>, bytes: &[u8]) -> Result<()> {
        let mut remaining_ranges = Vec::new();
        add_placeholder_ranges(&mut remaining_ranges, bytes, range.start);
        if verify_received_records(bytes, range.start).is_err() || remaining_ranges.contains(&range)
        {
            return Ok(());
        }
        let mut pieces = self.pieces.clone();
        for piece in &mut pieces {
            let Range { start, end } = piece.get_range();
            let overlap = start.max(range.start)..end.min(range.end);
            if overlap.is_empty() {
                continue;
            }
            let Some(mut content) = self.read_intact_object(&piece.get_name())? else {
                self.damage.pieces.insert(*piece);
                return Ok(());
            };
            let get_indexes = |base| (overlap.start - base) as usize..(overlap.end - base) as usize;
            content[get_indexes(start)].copy_from_slice(&bytes[get_indexes(range.start)]);
            *piece = Piece::new(start, &content);
            self.write_object(piece.get_name(), content)?;
        }
        self.pieces = pieces;
        self.placeholder_ranges.retain(|other| *other != range);
        self.placeholder_ranges.extend(remaining_ranges);
        self.placeholder_ranges.sort_by_key(|range| range.start);
        Ok(())
    }
}

/// Appends the ranges of the placeholders in `records`, which start at `offset`, and joins adjacent ones.
pub fn add_placeholder_ranges(ranges: &mut Vec<Range<u64>>, records: &[u8], offset: u64) {
    for (range, record) in parse_records_at(records, offset).flatten() {
        let range = offset + range.start as u64..offset + range.end as u64;
        match (record, ranges.last_mut()) {
            (Record::Placeholder(_), Some(last)) if last.end == range.start => last.end = range.end,
            (Record::Placeholder(_), _) => ranges.push(range),
            _ => {}
        }
    }
}
