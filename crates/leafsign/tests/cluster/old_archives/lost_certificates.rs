//! Certificates of the real releases that every replica loses, across catch-ups, restores and a generation.

use leafsign_ledger::storage::LostRequests;

use super::*;

const RESTORE: &str = "recover --restored --yes";

/// Upgrades the data of release 0.4.0, stops the cluster, and damages every certificate on every replica.
fn create_damaged_fixture() -> Fixture {
    let fixture = Fixture::extract("0.4.0", "killed");
    let dev = fixture.start_dev("--nothing-lost", "ready");
    wait_until("the leader has hashed the certificates", || {
        let log = fixture.run_shell("cat cluster/logs/*");
        log.contains("has the hash of every certificate").then_some(())
    });
    fixture.run("team resume suspended");
    // This waits for a checkpoint.
    fixture.run("cluster backup --output-directory intact");
    assert!(dev.terminate().success());
    for slot in 0..3 {
        change_records(&fixture, slot, |records| {
            let is_selected = |record: &ArchiveRecord| matches!(record, ArchiveRecord::Blob { kind, .. } if *kind == BlobKind::Certificate as u8);
            let blobs = parse_records_at(records, 0).flatten().filter(|(_, it)| is_selected(it));
            let ranges = Vec::from_iter(blobs.map(|(range, _)| range));
            assert!(!ranges.is_empty());
            ranges.into_iter().for_each(|range| records[range.start + 100] ^= 1);
        });
    }
    fixture
}

/// Returns whether a replica has a placeholder with unknown requests.
fn has_lost_ranges(fixture: &Fixture) -> bool {
    let status = get_status(fixture);
    let get_ranges = |slot: usize| status["replicas"][slot]["status"]["lost_ranges"].as_array();
    (0..3).any(|slot| get_ranges(slot).is_some_and(|ranges| !ranges.is_empty()))
}

/// Waits until each replica has applied an entry that follows this call, and so has passed the damage.
fn wait_for_replicas(fixture: &Fixture) {
    fixture.run("team suspend build");
    fixture.run("team resume build");
    fixture.check_replicas_agree();
}

fn take_incomplete_backup(fixture: &Fixture) {
    let error = fixture.run_failing("cluster backup --output-directory damaged");
    assert!(error.contains("is saved and can be restored, but lacks"), "{error}");
}

#[test]
fn answers_retries_after_a_catch_up_a_restore_and_a_generation() {
    let fixture = create_damaged_fixture();
    remove_indexes(&fixture, 1);
    std::fs::remove_dir_all(fixture.get_data_directory(2)).unwrap();

    let dev = fixture.start_dev("--nothing-lost", "ready");
    fixture.check_retries(&fixture.manifest.requests);
    wait_for_replicas(&fixture);
    wait_until("every replica knows that only blobs are lost", || {
        (!has_lost_ranges(&fixture)).then_some(())
    });
    take_incomplete_backup(&fixture);
    assert!(dev.terminate().success());

    let lost_stores = "--stores-lost --generation 1 --accept-key-loss exhausted";
    for options in ["--stores-intact", lost_stores] {
        if options == lost_stores {
            fixture.run_shell("rm -f stores/*/*");
        }
        fixture.restore_backup("damaged");
        let dev = fixture.start_dev("", "sealed");
        fixture.run(&format!("{RESTORE} {options}"));
        fixture.check_replicas_agree();
        fixture.run("team resume --all");
        fixture.check_retries(&fixture.manifest.requests);
        fixture.run("sign --key wide --output wide.sig manifest.json");
        assert!(dev.terminate().success());
    }
}

#[test]
fn backup_learns_that_a_lost_range_has_no_binding() {
    let fixture = create_damaged_fixture();
    let index_paths = [0, 1, 2].map(|it| fixture.get_data_directory(it).join("archive-index-tail"));
    let indexes = index_paths.each_ref().map(|path| std::fs::read(path).unwrap());
    (0..3).for_each(|slot| remove_indexes(&fixture, slot));
    let dev = fixture.start_dev("--nothing-lost", "");
    wait_until("the status reports the loss", || {
        let output = fixture.create_command("cluster status").output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains("accept-lost-records").then_some(())
    });
    take_incomplete_backup(&fixture);
    assert!(dev.terminate().success());

    index_paths.iter().zip(indexes).for_each(|(path, it)| std::fs::write(path, it).unwrap());
    let dev = fixture.start_dev("--nothing-lost", "ready");
    wait_for_replicas(&fixture);
    assert!(!has_lost_ranges(&fixture));
    take_incomplete_backup(&fixture);
    assert!(dev.terminate().success());

    fixture.restore_backup("damaged");
    let records = read_records(fixture.get_data_directory(0));
    let is_unknown = |(_, record)| record == ArchiveRecord::Placeholder(LostRequests::Unknown);
    assert!(
        !parse_records_at(&records, 0).map(Result::unwrap).any(is_unknown),
        "the backup keeps its unknown placeholder"
    );
}
