//! The records that the ledger had lost when a backup copied them, and their later replacement.

use std::ops::Range;

use super::{Backup, Result};
use crate::storage::{ArchiveRecord, LostRequests, parse_records_at, verify_received_records};

/// What some records lack. The order puts unknown requests first, since those stop keys after a restore.
#[derive(Clone, Copy, Default, Eq, Ord, PartialEq, PartialOrd)]
struct Loss {
    unknown_len: usize,
    placeholder_len: usize,
}

impl Backup {
    /// Returns the ranges of the next restore point's archive that hold only placeholders.
    pub fn list_placeholder_ranges(&self) -> Vec<Range<u64>> {
        self.placeholder_ranges.clone()
    }

    /// Gives the next restore point those of the ledger's `bytes` for one of
    /// [`Self::list_placeholder_ranges`] that hold records, or that know more requests than the
    /// backup's placeholders. It ignores invalid `bytes`. Call it before any append.
    pub fn replace_placeholders(&mut self, range: Range<u64>, bytes: &[u8]) -> Result<()> {
        let stored = self.read_unverified_range(range.clone())?;
        let is_valid = |records: &[u8]| {
            records.len() == range.clone().count()
                && verify_received_records(records, range.start).is_ok()
        };
        if is_valid(bytes) && is_valid(&stored) {
            let losses = [&stored, bytes].map(|records| list_losses(records, range.start));
            let mut merged = stored.clone();
            for part in select_received_parts(losses) {
                merged[part.clone()].copy_from_slice(&bytes[part]);
            }
            if merged != stored {
                self.replace_records(range.start, &merged)?;
            }
        }
        Ok(())
    }
}

/// Appends the ranges of the placeholders in `records`, which start at `offset`, and joins adjacent ones.
pub fn add_placeholder_ranges(ranges: &mut Vec<Range<u64>>, records: &[u8], offset: u64) {
    for (range, record) in parse_records_at(records, offset).flatten() {
        let range = offset + range.start as u64..offset + range.end as u64;
        match (record, ranges.last_mut()) {
            (ArchiveRecord::Placeholder(_), Some(last)) if last.end == range.start => {
                last.end = range.end
            }
            (ArchiveRecord::Placeholder(_), _) => ranges.push(range),
            _ => {}
        }
    }
}

/// Yields the end and the loss of each of the valid `records` at `offset`.
fn list_losses(records: &[u8], offset: u64) -> impl Iterator<Item = (usize, Loss)> {
    parse_records_at(records, offset).flatten().map(|(range, record)| {
        let ArchiveRecord::Placeholder(requests) = record else {
            return (range.end, Loss::default());
        };
        let unknown_len = if requests == LostRequests::Unknown { range.len() } else { 0 };
        (range.end, Loss { unknown_len, placeholder_len: range.len() })
    })
}

/// Splits the stored and the received copy wherever a record of both ends, and returns the parts in
/// which the received one lacks less.
fn select_received_parts(
    mut copies: [impl Iterator<Item = (usize, Loss)>; 2],
) -> Vec<Range<usize>> {
    let (mut parts, mut start) = (Vec::new(), 0);
    let (mut ends, mut sums) = ([0; 2], [Loss::default(); 2]);
    while let index = usize::from(ends[1] < ends[0])
        && let Some((end, loss)) = copies[index].next()
    {
        ends[index] = end;
        sums[index].unknown_len += loss.unknown_len;
        sums[index].placeholder_len += loss.placeholder_len;
        if ends[0] == ends[1] {
            let [stored_loss, received_loss] = std::mem::take(&mut sums);
            parts.extend((received_loss < stored_loss).then_some(start..end));
            start = end;
        }
    }
    parts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selects_records_and_known_requests_but_no_unknown_ones() {
        let intact = Loss::default();
        let known = |len| Loss { unknown_len: 0, placeholder_len: len };
        let unknown = |len| Loss { unknown_len: len, placeholder_len: len };
        let stored =
            vec![(100, unknown(100)), (200, known(100)), (300, known(100)), (400, known(100))];
        let received = vec![
            (40, known(40)),
            (100, unknown(60)),
            (150, intact),
            (200, unknown(50)),
            (250, intact),
            (300, known(50)),
            (350, known(50)),
            (400, known(50)),
        ];
        assert_eq!(
            select_received_parts([stored, received].map(Vec::into_iter)),
            [0..100, 200..300]
        );
    }
}
