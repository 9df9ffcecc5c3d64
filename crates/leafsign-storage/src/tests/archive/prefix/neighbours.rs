//! The intact records of a block that has lost its hash on every replica.

use super::*;

/// These start in the first block: a binding, a blob, another binding, and two more blobs.
const RECORD_COUNT: usize = 5;
const LIST_PREFIX: &str = "archive-record-list-";

/// Returns a verified and scrubbed replica, its hashes, and the offsets of its first records.
fn create_listed_replica(is_accepted: bool) -> (Replica, BlockHashes, Vec<u64>) {
    let (disk, options) = (MemoryFileSystem::new(), create_options());
    let mut archive = Archive::open(share_disk(&disk), &options, 0).unwrap();
    let offsets = Vec::from_iter((0..RECORD_COUNT as u64).map(|number| {
        let offset = archive.len();
        match number {
            1 | 3 | 4 => _ = archive.append_blob(3, &[number as u8; 30]).unwrap(),
            _ => archive.append_binding(&create_binding(number, number)).unwrap(),
        }
        offset
    }));
    // Each record near the end of the prefix has a hash of its own.
    let prefix_len = fill_archive(&mut archive, 400..1400);
    archive.set_history_hash(Some([1; 4]));
    fill_archive(&mut archive, 1400..1420);
    let mut replica = Replica { disk, options, archive, check: IndexCheck::default() };
    let reader = replica.archive.create_reader();
    let layout = reader.get_block_layout(prefix_len);
    let bytes = reader.read_block_copy(layout, 0).unwrap();
    let hashes =
        layout.split_blocks(0, &bytes).flat_map(|(index, it)| compute_block_hash(index, it));
    let hashes = BlockHashes::from_bytes(layout, hashes.collect()).unwrap();
    replica.archive.install_hashes(hashes.clone(), is_accepted).unwrap();
    assert_eq!(replica.check_index(), IndexCheckStep::Finished);
    reader.save_installed_hashes().unwrap();
    scrub_once(&reader);
    (replica, hashes, offsets)
}

/// Returns the indexes of the `offsets` whose records have a placeholder, after the scrub has given up.
fn list_lost_records(replica: &Replica, offsets: &[u64]) -> Vec<usize> {
    (0..2).for_each(|_| replica.overlay_damage());
    let reader = replica.archive.create_reader();
    reader.read_raw(0, reader.get_flushed_len(), usize::MAX).unwrap();
    (0..offsets.len()).filter(|index| reader.is_lost(offsets[*index])).collect()
}

fn repair_from_proven(replica: &Replica, peer: &Replica, digest: &[u8; 32]) {
    let (reader, peer) = (replica.archive.create_reader(), peer.archive.create_reader());
    for offset in reader.list_damage().unwrap() {
        let records = peer.read_proven_copy(digest, offset).unwrap();
        reader.repair_from_proven(digest, offset, &records).unwrap();
    }
}

#[test]
fn keeps_every_record_beside_one_that_no_peer_has() {
    for (index, is_accepted) in (0..RECORD_COUNT).flat_map(|it| [(it, false), (it, true)]) {
        // A byte of the payload, and the length in the frame's header.
        for position in [20, 4] {
            let (mut replica, _, offsets) = create_listed_replica(is_accepted);
            replica.write_bytes(offsets[index] + position, &[0xff]);
            assert_eq!(list_lost_records(&replica, &offsets), [index], "{is_accepted}");
            replica.restart(&[]);
            assert_eq!(list_lost_records(&replica, &offsets), [index], "{is_accepted}");
        }
    }
}

#[test]
fn keeps_no_valid_blob_of_another_offset() {
    let (replica, _, offsets) = create_listed_replica(false);
    let blob = &replica.read_prefix()[offsets[3] as usize..offsets[4] as usize];
    replica.write_bytes(offsets[4], blob);
    assert_eq!(list_lost_records(&replica, &offsets), [4]);
}

#[test]
fn keeps_the_records_beside_one_that_is_lost_with_its_index() {
    let (mut replica, _, offsets) = create_listed_replica(false);
    replica.write_bytes(offsets[2] + 20, &[0xff]);
    replica.restart(&["archive-index"]);
    assert!(replica.archive.create_reader().insert_unknown_placeholders(0).unwrap());
    assert_eq!(list_lost_records(&replica, &offsets), [2]);
}

#[test]
fn copy_of_a_damaged_block_takes_the_proofs_of_its_source() {
    let (source, hashes, offsets) = create_listed_replica(false);
    source.write_bytes(offsets[2] + 20, &[0xff]);
    assert_eq!(list_lost_records(&source, &offsets), [2]);
    let (mut copy, ..) = create_listed_replica(false);
    copy.archive.truncate(0).unwrap();
    assert!(list_files(&copy.disk, LIST_PREFIX).is_empty());
    copy.archive.append_raw(&read_stream(&source.archive.create_reader())).unwrap();
    copy.archive.create_sync_job().unwrap().run().unwrap();
    copy.archive.install_hashes(hashes.clone(), true).unwrap();
    copy.archive.create_reader().save_installed_hashes().unwrap();
    assert_eq!(list_lost_records(&copy, &offsets).len(), RECORD_COUNT);

    let records = source.archive.create_reader().read_proven_copy(&hashes.get_digest(), 0).unwrap();
    assert!(source.archive.create_reader().read_proven_copy(&[0; 32], 0).unwrap().is_empty());
    assert!(is_invalid_argument(
        copy.archive.create_reader().repair_from_proven(&[0; 32], 0, &records)
    ));
    repair_from_proven(&copy, &source, &hashes.get_digest());
    for _ in 0..2 {
        assert_eq!(list_lost_records(&copy, &offsets), [2]);
        assert_eq!(find_number(&copy.archive, 0).unwrap(), Some(create_binding(0, 0)));
        assert!(is_corrupt(find_number(&copy.archive, 2)));
        copy.restart(&[]);
    }
}

/// No combination of the two blocks has the hash.
#[test]
fn takes_a_record_from_a_peer_that_has_lost_another_of_the_block_too() {
    let [(mut replica, hashes, offsets), (peer, ..)] = [true; 2].map(create_listed_replica);
    [0, 2, 3].into_iter().for_each(|index| replica.write_bytes(offsets[index] + 20, &[0xff]));
    [0, 1].into_iter().for_each(|index| peer.write_bytes(offsets[index] + 20, &[0xff]));
    let damaged = replica.read_prefix();
    assert_eq!(list_lost_records(&replica, &offsets), [0, 2, 3]);
    assert_eq!(list_lost_records(&peer, &offsets), [0, 1]);
    repair_from_proven(&replica, &peer, &hashes.get_digest());
    assert_eq!(list_lost_records(&replica, &offsets), [0]);
    replica.restart(&[]);
    assert_eq!(list_lost_records(&replica, &offsets), [0]);
    assert!(damaged.starts_with(&read_file(&replica.disk, "replaced-block-0")));
}

#[test]
fn scrub_writes_a_list_again_that_is_damaged_or_of_another_segment() {
    let (replica, ..) = create_listed_replica(false);
    let (names, expected) =
        (list_files(&replica.disk, LIST_PREFIX), read_files(&replica.disk, LIST_PREFIX));
    assert!(replica.disk.flip_bit(&names[0], 8 * 60));
    replace_file(&replica.disk, &names[1], &expected[2]);
    scrub_once(&replica.archive.create_reader());
    assert!(read_files(&replica.disk, LIST_PREFIX) == expected);
}

#[test]
fn list_of_other_hashes_proves_no_record() {
    let (mut replica, hashes, offsets) = create_listed_replica(true);
    let other = [&[0; 8], &hashes.as_bytes()[8..]].concat();
    let other = BlockHashes::from_bytes(hashes.get_layout(), other.into()).unwrap();
    replica.archive.install_hashes(other, true).unwrap();
    assert_eq!(list_lost_records(&replica, &offsets).len(), RECORD_COUNT);
}
