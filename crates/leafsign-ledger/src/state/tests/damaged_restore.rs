//! A restore of data without heads must void a binding whose record is damaged (S6).

use std::sync::Arc;

use super::fixture::*;
use super::misplaced_blobs::SEGMENT_HEADER_LEN;
use crate::state::*;
use crate::storage::{Archive, MemoryFileSystem, StorageError, StorageOptions};

/// Returns a ledger that bound leaf 0 after its accepted mark, and the offset of that damaged record.
fn damage_unaccepted_binding() -> (Fixture, u64) {
    let mut fixture = Fixture::with_lease(10);
    let offset = fixture.archive.len();
    assert_eq!(fixture.sign_one("unaccepted", Verdict::Bind(0)), Ok(0));
    let records = fixture.archive.create_reader().read_copy(0..fixture.archive.len()).unwrap();
    let disk = Arc::new(MemoryFileSystem::new());
    fixture.archive = Archive::open(disk.clone(), &StorageOptions::default(), 0).unwrap();
    fixture.archive.append_raw(&records).unwrap();
    // A placeholder needs the tail index that this job writes.
    fixture.archive.create_sync_job().unwrap().run().unwrap();
    assert!(disk.flip_bit("archive-00000000", 8 * (SEGMENT_HEADER_LEN + offset + 20)));
    (fixture, offset)
}

/// Applies a restore that voids leaf 0 on an intact replica. Returns whether `fixture` voids it too.
fn apply_restore(fixture: &mut Fixture) -> Result<bool, StorageError> {
    let mut intact = Fixture::replay(&fixture.entries);
    intact.start_epoch(intact.create_epoch_start(create_restore(true, None), vec![100]));
    assert!(intact.get_key().voided_leaves.contains(0));
    let entry = intact.entries.last().unwrap();
    let batch = Batch::decode(entry.get_payload(), CLUSTER_VERSION).unwrap();
    let mut records = Records::Archive(&mut fixture.archive);
    fixture.state.apply_entry(entry, batch, &mut records, &mut Effects::default())?;
    Ok(fixture.get_key().voided_leaves.contains(0))
}

#[test]
#[should_panic(expected = "known issue: a damaged record fails the restore")]
fn known_issue_restore_without_heads_passes_a_damaged_record() {
    let (mut fixture, _) = damage_unaccepted_binding();
    let result = apply_restore(&mut fixture);
    let is_damaged = matches!(result, Err(StorageError::DamagedRecord { .. }));
    assert!(!is_damaged, "known issue: a damaged record fails the restore");
    assert!(result.unwrap(), "leaf 0 is not void");
}

#[test]
#[should_panic(expected = "known issue: the binding of a placeholder is not void")]
fn known_issue_restore_without_heads_voids_the_binding_of_a_placeholder() {
    let (mut fixture, offset) = damage_unaccepted_binding();
    assert!(fixture.archive.create_reader().insert_placeholders(offset).unwrap());
    let is_voided = apply_restore(&mut fixture).unwrap();
    assert!(is_voided, "known issue: the binding of a placeholder is not void");
}
