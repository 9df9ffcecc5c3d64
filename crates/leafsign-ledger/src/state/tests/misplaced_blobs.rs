//! Valid blobs without anchors at the offsets of other blobs.

use std::sync::Arc;

use super::fixture::*;
use crate::state::*;
use crate::storage::{
    Archive, ArchiveRecord, BlockHashes, FileSystem, IndexCheck, MemoryFileSystem, StorageError,
    StorageOptions, compute_block_hash, parse_records_at,
};

const SEGMENT_HEADER_LEN: u64 = 32;

fn open_archive(disk: &Arc<MemoryFileSystem>, len: u64) -> Archive {
    Archive::open(disk.clone(), &StorageOptions::default(), len).unwrap()
}

fn read_records(archive: &Archive) -> Vec<u8> {
    archive.create_reader().read_raw(0, archive.len(), usize::MAX).unwrap()
}

/// Returns the offset and the bytes of each blob of `expected_kind`.
fn list_blobs(archive: &Archive, expected_kind: BlobKind) -> Vec<(u64, Vec<u8>)> {
    let records = read_records(archive);
    Vec::from_iter(parse_records_at(&records, 0).filter_map(|item| match item.unwrap() {
        (range, ArchiveRecord::Blob { kind, bytes }) if kind == expected_kind as u8 => {
            Some((range.start as u64, bytes.to_vec()))
        }
        _ => None,
    }))
}

/// Writes a blob at `offset` of a copy of `intact`, once for each `has_checksums` in `checksum_cases`.
/// Asserts that `read_blob` fails with `DamagedRecord`, and that repairs restore the copy.
fn assert_repairs_blob<T: std::fmt::Debug>(
    intact: &Archive,
    (offset, kind, bytes): (u64, BlobKind, &[u8]),
    checksum_cases: &[bool],
    read_blob: impl Fn(&mut Archive) -> Result<T, StorageError>,
) {
    let mut source = open_archive(&Arc::new(MemoryFileSystem::new()), 0);
    source.append_blob(kind as u8, bytes).unwrap();
    source.flush().unwrap();
    for has_checksums in checksum_cases {
        let disk = Arc::new(MemoryFileSystem::new());
        let mut archive = open_archive(&disk, 0);
        archive.append_raw(&read_records(intact)).unwrap();
        let segment = disk.open_file(&Archive::format_segment_name(0)).unwrap().unwrap();
        segment.write_at(SEGMENT_HEADER_LEN + offset, &read_records(&source)).unwrap();
        if !has_checksums {
            drop(archive);
            archive = open_archive(&disk, intact.len());
        }
        let result = read_blob(&mut archive);
        assert!(matches!(result, Err(StorageError::DamagedRecord { .. })), "{result:?}");
        // The second repair removes a checksum that was computed after the misplaced write.
        for _ in 0..2 {
            let reader = archive.create_reader();
            for start in reader.list_damage().unwrap() {
                let records = intact.create_reader().read_copy(start..intact.len()).unwrap();
                reader.repair(start, &records).unwrap();
            }
            _ = read_blob(&mut archive);
        }
        assert!(read_records(&archive) == read_records(intact));
        read_blob(&mut archive).unwrap();
    }
}

#[test]
fn repairs_a_block_of_entry_hashes_that_another_has_overwritten() {
    let mut fixture = Fixture::new("h5w8", 1);
    (0..9000).for_each(|_| _ = fixture.append_payload(&[]));
    let blocks = list_blobs(&fixture.archive, BlobKind::EntryHashes);
    let check_mark = |archive: &mut Archive| {
        fixture.state.history.contains(&fixture.entries[0].mark, &Records::Archive(archive))
    };
    let (offset, kind) = (blocks[0].0, BlobKind::EntryHashes);
    assert_repairs_blob(&fixture.archive, (offset, kind, &blocks[1].1), &[true, false], check_mark);
    let foreign_block = vec![7; blocks[0].1.len()];
    assert_repairs_blob(&fixture.archive, (offset, kind, &foreign_block), &[true], check_mark);
}

#[test]
fn repairs_a_block_of_trees_that_another_blob_has_overwritten() {
    let mut fixture = Fixture::new("h5w8/h5w8", 100);
    fixture.certify_trees(200);
    fixture.apply_valid([Decision::RaiseVersion { cluster_version: HEADS_VERSION }]);
    fixture.apply_valid([create_lease(0..100)]);
    fixture.apply_valid(
        [1, 1, 1].map(|tree_count| Decision::ArchiveTrees { key_index: KEY, tree_count }),
    );
    let blocks = list_blobs(&fixture.archive, BlobKind::Trees);
    let location = fixture.state.locate_certified_tree(KEY, 1).unwrap();
    let read_tree = |archive: &mut Archive| location.read_tree(&archive.create_reader());
    let (offset, mut other_key_block) = blocks[1].clone();
    let leaf_hashes = vec![0xff; other_key_block.len()];
    for (kind, bytes) in [(BlobKind::Leaves, &leaf_hashes), (BlobKind::Trees, &blocks[2].1)] {
        assert_repairs_blob(&fixture.archive, (offset, kind, bytes), &[true, false], read_tree);
    }
    // It has the same tree index, and another certificate offset.
    *other_key_block.last_mut().unwrap() += 1;
    let blob = (offset, BlobKind::Trees, &other_key_block[..]);
    assert_repairs_blob(&fixture.archive, blob, &[true], read_tree);
}

/// Returns the verdicts on a mark in each of two blocks of entry hashes, after `create_block` has replaced
/// the first block, and the prefix was hashed in that state. `create_block` gets the second block.
fn check_marks_in_hashed_prefix(create_block: fn(&[u8]) -> Vec<u8>) -> [Option<bool>; 2] {
    let mut fixture = Fixture::new("h5w8", 1);
    (0..9000).for_each(|_| _ = fixture.append_payload(&[]));
    let (mut records, blocks) =
        (read_records(&fixture.archive), list_blobs(&fixture.archive, BlobKind::EntryHashes));
    let [mut source, mut archive] = [(); 2].map(|()| open_archive(&Arc::default(), 0));
    source.append_blob(BlobKind::EntryHashes as u8, &create_block(&blocks[1].1)).unwrap();
    source.flush().unwrap();
    records[blocks[0].0 as usize..][..source.len() as usize]
        .copy_from_slice(&read_records(&source));
    archive.append_raw(&records).unwrap();
    let layout = archive.create_reader().get_block_layout(archive.len());
    let hashes =
        layout.split_blocks(0, &records).flat_map(|(index, it)| compute_block_hash(index, it));
    archive
        .install_hashes(BlockHashes::from_bytes(layout, hashes.collect()).unwrap(), true)
        .unwrap();
    archive.finish_index_check(&mut IndexCheck::default()).unwrap();
    let records = Records::Archive(&mut archive);
    [0, 5000].map(|it| fixture.state.history.contains(&fixture.entries[it].mark, &records).unwrap())
}

/// No repair replaces a block that has its hash, so an error would leave the mark's node waiting for ever.
#[test]
fn gives_no_verdict_on_a_mark_in_a_repeated_block_that_was_accepted() {
    assert_eq!(check_marks_in_hashed_prefix(<[u8]>::to_vec), [None, Some(true)]);
}

#[test]
#[should_panic(expected = "known issue: another history's hashes deny a mark of this one")]
fn known_issue_denies_no_own_mark_with_the_entry_hashes_of_another_history() {
    let [first, second] = check_marks_in_hashed_prefix(|block| vec![7; block.len()]);
    assert_eq!(second, Some(true));
    assert_ne!(first, Some(false), "known issue: another history's hashes deny a mark of this one");
}
