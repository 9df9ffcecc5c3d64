//! The replacement of a damaged piece whose records differ from the ledger's.

use super::*;
use crate::storage::{LostRequests, encode_placeholder};

/// Returns the range of the record of `STREAM` that the end of the first segment splits.
fn locate_split_record() -> Range<usize> {
    let mut ranges = parse_records_at(STREAM, 0).flatten().map(|(range, _)| range);
    let range = ranges.find(|range| range.end > SEGMENT_LEN as usize).unwrap();
    assert!(range.start < SEGMENT_LEN as usize);
    range
}

/// Returns `STREAM` with a placeholder for the split record.
fn create_stream_with_placeholder() -> Vec<u8> {
    let (mut stream, range) = (STREAM.to_vec(), locate_split_record());
    let placeholder =
        encode_placeholder(range.start as u64..range.end as u64, LostRequests::Unknown);
    stream[range].copy_from_slice(&placeholder.unwrap());
    stream
}

fn commit_stream(backup: &mut Backup) {
    let checkpoint = decode_checkpoint(VERSION_1_FILES[1].1.to_vec()).unwrap().unwrap();
    backup.commit_checkpoint(&checkpoint).unwrap();
    backup.remove_expired_restore_points(1).unwrap();
}

fn replace_piece(backup: &mut Backup, piece: Piece, stream: &[u8]) -> bool {
    let Range { start, end } = backup.locate_piece_replacement(piece);
    backup.replace_damaged_piece(piece, &stream[start as usize..end as usize], None).unwrap()
}

#[test]
fn replaces_both_pieces_of_a_repaired_placeholder_if_either_is_missing() {
    for index in 0..2 {
        let disk = MemoryFileSystem::new();
        let mut backup = open_backup(&disk).unwrap();
        backup.append_archive(&create_stream_with_placeholder()).unwrap();
        commit_stream(&mut backup);
        let piece = backup.pieces[index];
        disk.remove_file(&piece.get_name()).unwrap();

        let mut backup = open_backup(&disk).unwrap();
        assert!(replace_piece(&mut backup, piece, STREAM));
        assert!(backup.discard_superseded_piece(piece));
        assert_eq!(backup.list_placeholder_ranges(), []);
        commit_stream(&mut backup);
        assert_eq!(restore_restore_point(&disk, None).unwrap(), STREAM.len() as u64);
    }
}

#[test]
fn keeps_a_damaged_piece_if_the_ledger_has_lost_or_damaged_one_of_its_records() {
    let mut backup = open_backup(&create_backup_disk(1)).unwrap();
    let pieces = backup.pieces.clone();
    assert!(!replace_piece(&mut backup, pieces[1], &create_stream_with_placeholder()));
    let Range { start, end } = pieces[1].get_range();
    for offset in [start, start.midpoint(end), end - 1] {
        let mut stream = STREAM.to_vec();
        stream[offset as usize] ^= 1;
        assert!(!replace_piece(&mut backup, pieces[1], &stream), "offset {offset}");
    }
    assert_eq!(backup.pieces, pieces);
    assert!(replace_piece(&mut backup, pieces[1], STREAM));
}
