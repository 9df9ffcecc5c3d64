//! Tests on a data directory that release 0.2.0 wrote.

use std::collections::BTreeSet;

use super::*;
use crate::disk::Disk;
use crate::migration::tests::{load_release_fixture, open_disk};
use crate::state::{CLUSTER_VERSION, Effects, Records};
use crate::storage::MemoryFileSystem;

const SEGMENT_NAME: &str = "archive-00000000";
const SEGMENT_HEADER_LEN: u64 = 32;

type Leaves = BTreeSet<(KeyIndex, u64)>;

/// Returns the replica after all but the last `unapplied_count` entries of its log.
fn apply_entries(unapplied_count: u64) -> (MemoryFileSystem, Disk) {
    let files = load_release_fixture("0.2.0", "killed/cluster/data/ledger-0");
    let mut disk = open_disk(&files).unwrap();
    let Disk { state, archive, log, .. } = &mut disk;
    let count = (log.get_next_index() - log.get_first_index()).saturating_sub(unapplied_count);
    for entry in log.iter_from(log.get_first_index()).take(count as usize) {
        let batch = Batch::decode(entry.get_payload(), CLUSTER_VERSION).unwrap();
        let mut records = Records::Archive(archive);
        state.apply_entry(entry, batch, &mut records, &mut Effects::default()).unwrap();
    }
    // A placeholder needs the tail index that this job writes.
    archive.create_sync_job().unwrap().run().unwrap();
    (files, disk)
}

/// Returns the offset of each binding in `range`, by its leaf.
fn list_bindings(disk: &Disk, range: Range<u64>) -> BTreeMap<(KeyIndex, u64), u64> {
    let (reader, mut offsets) = (disk.archive.create_reader(), BTreeMap::new());
    let visit = |offset, key_index, leaf| _ = offsets.insert((key_index, leaf), offset);
    visit_bindings(&disk.state, &reader, range, visit).unwrap();
    assert!(!offsets.is_empty());
    offsets
}

fn list_voided_leaves(Disk { state, archive, log, .. }: &Disk) -> Result<Leaves, ReplicaError> {
    let scan = BindingScan::new(state, &archive.create_reader(), archive.len())?;
    let kept = state.clone().speculate(log, log.get_next_index(), CLUSTER_VERSION, |_, _| {})?;
    let ranges = scan.list_voided_leaves(state, &kept, log, CLUSTER_VERSION)?.into_iter();
    Ok(ranges.flat_map(|(key_index, leaves)| leaves.map(move |leaf| (key_index, leaf))).collect())
}

fn damage_record(files: &MemoryFileSystem, offset: u64) {
    assert!(files.flip_bit(SEGMENT_NAME, 8 * (SEGMENT_HEADER_LEN + offset + 20)));
}

#[test]
fn voids_exactly_the_unaccepted_bindings_however_many_entries_are_applied() {
    let (_, disk) = apply_entries(0);
    let unaccepted = disk.state.header.accepted.archive_len..disk.archive.len();
    let expected = Leaves::from_iter(list_bindings(&disk, unaccepted).into_keys());
    for unapplied_count in [0, 1, 5, 20, 40, u64::MAX] {
        let (_, disk) = apply_entries(unapplied_count);
        assert_eq!(list_voided_leaves(&disk).unwrap(), expected, "{unapplied_count} unapplied");
    }
}

#[test]
fn voids_the_leaf_of_a_damaged_record_or_a_placeholder_and_no_accepted_one() {
    for has_placeholder in [false, true] {
        let (files, disk) = apply_entries(0);
        let accepted_len = disk.state.header.accepted.archive_len;
        let accepted = list_bindings(&disk, 0..accepted_len);
        let unaccepted = list_bindings(&disk, accepted_len..disk.archive.len());
        let offset = *unaccepted.values().min().unwrap();
        damage_record(&files, offset);
        if has_placeholder {
            assert!(disk.archive.create_reader().insert_placeholders(offset).unwrap());
        }
        let voided = list_voided_leaves(&disk).unwrap();
        assert!(unaccepted.keys().all(|leaf| voided.contains(leaf)));
        assert!(accepted.keys().all(|leaf| !voided.contains(leaf)));
    }
}

#[test]
fn fails_only_for_damage_on_both_sides_of_the_accepted_mark() {
    let (files, disk) = apply_entries(0);
    let accepted_len = disk.state.header.accepted.archive_len;
    let ranges = [0..accepted_len, accepted_len..disk.archive.len()];
    let offsets = ranges.map(|range| *list_bindings(&disk, range).values().min().unwrap());
    damage_record(&files, offsets[0]);
    assert!(list_voided_leaves(&disk).is_ok());
    damage_record(&files, offsets[1]);
    assert!(list_voided_leaves(&disk).unwrap_err().is_damaged_record());
}
