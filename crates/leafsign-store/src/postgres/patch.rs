//! The difference between two byte strings, and a log of such differences.
//!
//! The encoding is only a hint. Whoever applies a patch compares the result with a SHA-256 digest.

use foldhash::HashMap;
use sha2::{Digest, Sha256};

/// An unchanged part is found if it contains an aligned block of this length.
const BLOCK_LEN: usize = 32;
/// What an edit adds to a write, besides twice its literal.
const EDIT_OVERHEAD_LEN: usize = 32;
const MARKER_LEN: usize = 16;

/// Copies a range of the base, and then appends a literal.
#[derive(Debug)]
pub(super) struct Edit<'a> {
    pub copy_start: u32,
    pub copy_len: u32,
    pub literal: &'a [u8],
}

/// Returns the edits that turn `base` into `target`, unless they are about as long as `target`.
pub(super) fn compute_edits<'a>(base: &[u8], target: &'a [u8]) -> Option<Vec<Edit<'a>>> {
    // The server's offsets are signed.
    i32::try_from(base.len().max(target.len())).ok()?;
    let blocks = base.as_chunks::<BLOCK_LEN>().0.iter().enumerate();
    let block_starts: HashMap<_, _> =
        blocks.map(|(index, block)| (block, index * BLOCK_LEN)).collect();
    let (mut edits, mut remaining_len) = (Vec::new(), target.len());
    let (mut copy_start, mut target_start) = (0, 0);
    while target_start < target.len() {
        let copy_len = count_common_prefix(&base[copy_start..], &target[target_start..]);
        let rest = &target[target_start + copy_len..];
        let mut windows = rest.array_windows::<BLOCK_LEN>().take(remaining_len / 2).enumerate();
        let found = windows.find_map(|(offset, window)| Some((offset, *block_starts.get(window)?)));
        let (offset, block_start) = found.unwrap_or((rest.len(), 0));
        let preceding = rest[..offset].iter().rev().zip(base[..block_start].iter().rev());
        let common_len = preceding.take_while(|(left, right)| left == right).count();
        let literal = &rest[..offset - common_len];
        remaining_len = remaining_len.checked_sub(EDIT_OVERHEAD_LEN + 2 * literal.len())?;
        edits.push(Edit { copy_start: copy_start as u32, copy_len: copy_len as u32, literal });
        copy_start = block_start - common_len;
        target_start += copy_len + literal.len();
    }
    Some(edits).filter(|edits| !edits.is_empty())
}

fn count_common_prefix(left: &[u8], right: &[u8]) -> usize {
    let blocks = left.as_chunks::<BLOCK_LEN>().0.iter().zip(right.as_chunks::<BLOCK_LEN>().0);
    let start = BLOCK_LEN * blocks.take_while(|(left, right)| left == right).count();
    let bytes = left[start..].iter().zip(&right[start..]);
    start + bytes.take_while(|(left, right)| left == right).count()
}

/// Returns the first bytes of the log's entry that applies to `base_version`.
pub(super) fn compute_marker(base_version: &str) -> Vec<u8> {
    Sha256::digest(base_version)[..MARKER_LEN].to_vec()
}

/// Returns the marker, the count of the edits, and each edit's three numbers and literal.
pub(super) fn encode_log_entry(base_version: &str, edits: &[Edit<'_>]) -> Vec<u8> {
    let mut bytes = compute_marker(base_version);
    bytes.extend((edits.len() as u32).to_le_bytes());
    for Edit { copy_start, copy_len, literal } in edits {
        let numbers = [*copy_start, *copy_len, literal.len() as u32];
        bytes.extend(numbers.into_iter().flat_map(u32::to_le_bytes));
        bytes.extend_from_slice(literal);
    }
    bytes
}

/// Applies each entry of `log` in turn. Returns `None` if `log` is malformed, or a result exceeds
/// `max_len`.
pub(super) fn apply_log(base: &[u8], mut log: &[u8], max_len: usize) -> Option<Vec<u8>> {
    let take_number = |log: &mut &[u8]| {
        Some(u32::from_le_bytes(log.split_off(..size_of::<u32>())?.try_into().ok()?) as usize)
    };
    let (mut current, mut next) = (base.to_vec(), Vec::new());
    while !log.is_empty() {
        log.split_off(..MARKER_LEN)?;
        for _ in 0..take_number(&mut log)? {
            let (copy_start, copy_len) = (take_number(&mut log)?, take_number(&mut log)?);
            let literal_len = take_number(&mut log)?;
            next.extend_from_slice(current.get(copy_start..)?.get(..copy_len)?);
            next.extend_from_slice(log.split_off(..literal_len)?);
            if next.len() > max_len {
                return None;
            }
        }
        std::mem::swap(&mut current, &mut next);
        next.clear();
    }
    Some(current)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Like a record's keys, the rows have a long common part.
    fn create_rows(values: &[u64]) -> Vec<u8> {
        let format_row = |(index, value)| format!("{index:08x}{value}-{}{index}", "name".repeat(9));
        values.iter().enumerate().map(format_row).collect::<String>().into_bytes()
    }

    #[test]
    fn log_of_small_changes_is_short_and_reproduces_each_target() {
        let (mut rng, mut values) = (fastrand::Rng::with_seed(1), vec![0; 3000]);
        let (first, mut log) = (create_rows(&values), Vec::new());
        for change_count in [0, 1, 2, 5, 50, 200] {
            let base = create_rows(&values);
            values.push(7);
            for _ in 0..change_count {
                values[rng.usize(..3000)] = rng.u64(..) >> rng.u32(..64);
            }
            let target = create_rows(&values);
            let entry = encode_log_entry("version", &compute_edits(&base, &target).unwrap());
            assert!(entry.len() <= 150 * (change_count + 1), "{} bytes", entry.len());
            log.extend(entry);
            assert_eq!(apply_log(&first, &log, target.len()), Some(target));
        }
    }

    #[test]
    fn unrelated_target_has_no_edits() {
        let base = create_rows(&[0; 3000]);
        for target in [Vec::new(), b"short".to_vec(), Vec::from_iter(base.iter().rev().copied())] {
            assert!(compute_edits(&base, &target).is_none());
        }
    }

    #[test]
    fn damaged_log_yields_at_most_the_maximum_length() {
        let (base, target) = (create_rows(&[0; 100]), create_rows(&[[0; 50], [9; 50]].concat()));
        let log = encode_log_entry("version", &compute_edits(&base, &target).unwrap());
        for index in 0..log.len() {
            let mut damaged = log.clone();
            damaged[index] ^= 0x84;
            let result = apply_log(&base, &damaged, target.len());
            assert!(result.is_none_or(|bytes| bytes.len() <= target.len()));
            assert_ne!(apply_log(&base, &log[..index], target.len()).as_ref(), Some(&target));
        }
    }
}
