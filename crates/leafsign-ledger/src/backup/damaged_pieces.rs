//! Replaces a damaged piece whose exact bytes no replica has, because the ledger has since repaired a
//! placeholder or a misplaced record in it.
//!
//! The piece's hash cannot check the ledger's bytes then, so the checksums of their records do.

use std::ops::Range;

use super::placeholders::add_placeholder_ranges;
use super::{Backup, LoggedPrefix, Piece, Result};
use crate::storage::{MAX_BLOB_LEN, parse_records_at, starts_with_record};

/// A piece can start and end inside a record. This exceeds the length of every record.
const RECORD_MARGIN_LEN: u64 = 2 * MAX_BLOB_LEN as u64;

impl Backup {
    /// Returns the range of the ledger's archive that [`Self::replace_damaged_piece`] needs.
    pub fn locate_piece_replacement(&self, piece: Piece) -> Range<u64> {
        let Range { start, end } = self.find_replaced_range(piece);
        start.saturating_sub(RECORD_MARGIN_LEN)..self.get_pieces_len().min(end + RECORD_MARGIN_LEN)
    }

    /// Gives the next restore point the ledger's `bytes` of [`Self::locate_piece_replacement`] in place of
    /// `piece`. Returns false, and changes nothing, if they have a damaged record there, or a placeholder
    /// where the backup had a record. Call it before any append.
    pub fn replace_damaged_piece(
        &mut self,
        piece: Piece,
        bytes: &[u8],
        prefix: Option<LoggedPrefix>,
    ) -> Result<bool> {
        let (range, base) =
            (self.find_replaced_range(piece), self.locate_piece_replacement(piece).start);
        let get_bytes =
            |it: &Range<u64>| &bytes[(it.start - base) as usize..(it.end - base) as usize];
        let Some(records) = locate_covering_records(bytes, base, &range) else { return Ok(false) };
        let mut lost_ranges = Vec::new();
        add_placeholder_ranges(&mut lost_ranges, get_bytes(&records), records.start);
        if !lost_ranges.iter().all(|lost| self.is_placeholder_range(lost)) {
            return Ok(false);
        }
        let prefix = prefix.filter(|it| range.start < it.layout.get_prefix_len());
        for index in self.locate_pieces(&range) {
            let (old, content) = (self.pieces[index], get_bytes(&self.pieces[index].get_range()));
            let replacement = Piece::new(old.get_range().start, content);
            if replacement != old && prefix.is_some_and(|it| it.is_accepted) {
                self.save_replaced_piece(old)?;
            }
            self.write_object(replacement.get_name(), content.to_vec())?;
            self.pieces[index] = replacement;
        }
        self.update_placeholder_ranges(records.start, get_bytes(&records));
        self.prefix_comparison.take_if(|_| prefix.is_some());
        Ok(true)
    }

    /// Returns the range of `piece`, and of each neighbour with which it shares a record that the ledger may
    /// have repaired. Two halves of different copies of a record would fail its checksum.
    fn find_replaced_range(&self, piece: Piece) -> Range<u64> {
        let differing_ranges = self.prefix_comparison.iter().flat_map(|it| &it.differing_ranges);
        let repairable_ranges = differing_ranges.chain(&self.placeholder_ranges);
        let is_split =
            |offset| repairable_ranges.clone().any(|it| it.start < offset && offset < it.end);
        let Range { start: mut first, mut end } = self.locate_pieces(&piece.get_range());
        while is_split(self.pieces[first].get_range().start) {
            first -= 1;
        }
        while is_split(self.pieces[end - 1].get_range().end) {
            end += 1;
        }
        self.pieces[first].get_range().start..self.pieces[end - 1].get_range().end
    }

    fn is_placeholder_range(&self, range: &Range<u64>) -> bool {
        let mut covered_end = range.start;
        for known in &self.placeholder_ranges {
            if known.contains(&covered_end) {
                covered_end = known.end;
            }
        }
        covered_end >= range.end
    }

    fn save_replaced_piece(&mut self, piece: Piece) -> Result<()> {
        match self.store.read_object(&piece.get_name(), None) {
            Ok(Some(bytes)) => self.save_replaced_records(piece.get_range().start, bytes),
            Err(error) if !error.is_unreadable() => Err(error.into()),
            _ => Ok(()),
        }
    }
}

/// Returns the range of consecutive valid records in `bytes`, read at `base`, that covers `range`.
fn locate_covering_records(bytes: &[u8], base: u64, range: &Range<u64>) -> Option<Range<u64>> {
    let get_rest = |offset: u64| &bytes[(offset - base) as usize..];
    let mut starts = (base..=range.start).rev().filter(|it| starts_with_record(get_rest(*it), *it));
    // A payload can contain a valid frame, so the nearest start need not be that of a record.
    starts.find_map(|start| {
        let mut ends =
            parse_records_at(get_rest(start), start).flatten().map(|it| start + it.0.end as u64);
        Some(start..ends.find(|end| *end >= range.end)?)
    })
}
