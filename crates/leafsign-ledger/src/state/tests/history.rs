//! Marks are compared by hash, and a restart keeps the committed ones.

use std::sync::Arc;

use leafsign_protocol::operator::Checkpoint;
use leafsign_protocol::{Mark, ReplicaId, Slot};

use super::fixture::*;
use crate::consensus::{Entry, Raft};
use crate::disk::{Disk, write_checkpoint};
use crate::state::*;
use crate::storage::{FileSystem, MemoryFileSystem, StorageError, StorageOptions};
use crate::{KeyEncryptionKey, ReplicaConfig};

#[test]
fn compares_a_mark_by_hash_however_old() {
    let mut fixture = Fixture::new("h5w8", 1);
    let mut fork = Fixture::replay(&fixture.entries);
    fork.advance_time(1);
    for _ in 0..40_000 {
        fixture.append_payload(&[]);
    }
    fixture.state = LedgerState::decode(&fixture.state.encode(), CLUSTER_VERSION).unwrap();
    assert_eq!(fixture.entries[fork.entries.len() - 1].mark.position, fork.get_mark().position);
    assert_eq!(fixture.contains(&fork.get_mark()), Some(false));
    for index in [0, 4095, 4096, 7000, 36_863, 36_864, fixture.entries.len() - 1] {
        let mark = fixture.entries[index].mark;
        assert_eq!(fixture.contains(&mark), Some(true), "index {index}");
        assert_eq!(fixture.contains(&Mark { hash: [7; 16], ..mark }), Some(false), "index {index}");
    }
    let next = Entry::new(Some(fixture.get_mark()), Default::default(), 0, None, &[]);
    assert_eq!(fixture.contains(&next.mark), Some(false));
}

#[test]
fn another_blob_in_place_of_the_hashes_is_damage() {
    let mut fixture = Fixture::new("h5w8", 1);
    let mut archive = Fixture::replay(&fixture.entries).archive;
    let expected_offset = archive.append_blob(0, &[7; 64]).unwrap();
    (0..5000).for_each(|_| _ = fixture.append_payload(&[]));
    let result =
        fixture.state.history.contains(&fixture.entries[0].mark, &Records::Archive(&mut archive));
    assert!(
        matches!(result, Err(StorageError::DamagedRecord { offset, .. }) if offset == expected_offset),
        "{result:?}"
    );
}

#[test]
fn knows_only_the_hashes_that_an_upgraded_history_kept() {
    let mut fixture = Fixture::with_lease(1);
    let marks: Vec<_> = fixture.entries.iter().map(|entry| entry.mark).collect();
    fixture.state.history =
        History::from_hashes(marks.last().copied(), marks[1..].iter().map(|mark| mark.hash));
    for entry_count in [0, 5000] {
        (0..entry_count).for_each(|_| _ = fixture.append_payload(&[]));
        assert_eq!([marks[0], marks[1]].map(|mark| fixture.contains(&mark)), [None, Some(true)]);
    }
}

/// The replica reports that entry as evidence, so a history without it counts as rolled back.
#[test]
fn restarted_replica_keeps_its_committed_entries_after_the_checkpoint() {
    let mut fixture = Fixture::with_lease(10);
    let (files, options) =
        (Arc::new(MemoryFileSystem::new()) as Arc<dyn FileSystem>, StorageOptions::default());
    let mut disk = Disk::open(&files, &options, CLUSTER_VERSION).unwrap();
    let (mark, archive_len) = (fixture.get_mark(), fixture.archive.len());
    disk.archive
        .append_raw(&fixture.archive.create_reader().read_raw(0, archive_len, usize::MAX).unwrap())
        .unwrap();
    let checkpoint = Checkpoint {
        mark,
        wall_time_ms: 0,
        archive_len,
        contains_base: true,
        state: fixture.state.encode(),
    };
    write_checkpoint(&*files, Some(&checkpoint)).unwrap();
    assert_eq!(fixture.sign_one("a", Verdict::Bind(0)), Ok(0));
    let committed = fixture.get_mark();
    fixture.advance_time(1);
    for entry in &fixture.entries {
        disk.log_files.append(entry.mark.position.index, &entry.bytes).unwrap();
    }
    drop(disk);

    let disk = Disk::open(&files, &options, CLUSTER_VERSION).unwrap();
    assert_eq!(
        (disk.state.history.get_mark(), disk.log.get_last()),
        (Some(mark), Some(fixture.get_mark()))
    );
    let config =
        ReplicaConfig::new(Slot(0), 3, KeyEncryptionKey::new(&[0; 32])).get_consensus_config();
    let raft = Raft::new(config, ReplicaId::default(), disk.log, Default::default());
    assert_eq!(raft.get_commit_mark(), Some(committed));
}
