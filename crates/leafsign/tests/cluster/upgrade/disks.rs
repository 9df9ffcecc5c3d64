//! Intact disks continue after `recover --nothing-lost` (M1, M2).

use std::sync::Arc;

use leafsign_ledger::state::CLUSTER_VERSION;
use leafsign_ledger::storage::{OsFileSystem, RaftLog, StorageOptions};
use leafsign_protocol::{LogPosition, decode, encode};
use leafsign_testkit::cluster::wait_until;

use super::fixture::Fixture;
use super::test_releases;

const HASH_FILES: &str = "find cluster stores -type f | sort | xargs sha256sum";

test_releases!(killed_cluster_keeps_every_signature);
fn killed_cluster_keeps_every_signature(release: &str) {
    let fixture = Fixture::extract(release, "killed");
    let dev = fixture.start_dev("--nothing-lost", "ready");
    fixture.check_replicas_agree();
    wait_for_current_version(&fixture);
    fixture.check_keys_and_teams();
    // Releases without heads have answered without a write to the stores.
    for key in ["two-level", "one-level", "wide", "unused"].iter().filter(|_| release >= "0.3.0") {
        assert_eq!(fixture.get_key(key)["skipped"], 0, "{key}");
    }
    fixture.check_tokens_and_retries(&fixture.manifest);
    fixture.check_new_leaves(&["two-level", "one-level", "wide", "unused"]);
    fixture.check_audit_chain();

    // The release's backup continues as an incremental one.
    fixture.run("cluster backup --output-directory backup/backup");
    fixture.run("cluster verify-backup --backup backup/backup");

    assert!(dev.terminate().success());
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    fixture.check_retries(&fixture.manifest.requests);
}

test_releases!(restored_cluster_keeps_every_signature);
fn restored_cluster_keeps_every_signature(release: &str) {
    let fixture = Fixture::extract(release, "restored");
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    fixture.check_replicas_agree();
    fixture.check_tokens_and_retries(&fixture.manifest);
    fixture.check_new_leaves(&["wide"]);
    fixture.check_audit_chain();
}

test_releases!(audit_export_verifies);
fn audit_export_verifies(release: &str) {
    let fixture = Fixture::extract(release, "audit");
    let hash = fixture.manifest.audit["hash"].as_str().unwrap();
    fixture.run(&format!("audit verify audit.jsonl --expected-hash {hash}"));
}

test_releases!(start_without_the_migration_changes_nothing below version 4);
fn start_without_the_migration_changes_nothing(release: &str) {
    let fixture = Fixture::extract(release, "killed");
    let hashes = fixture.run_shell(HASH_FILES);
    let error = fixture.run_failing(&fixture.format_dev_args(""));
    assert!(error.contains("nothing was changed. --nothing-lost migrates it"), "{error}");
    assert_eq!(fixture.run_shell(HASH_FILES), hashes);

    // The configuration of release 0.1.0 has no store.
    fixture.run_shell(
        r#"sed -i '/^reservation_stores/d
            s#^slot.*#&\nreservation_stores = ["file:///proc/self/cwd/stores/0"]#' cluster/ledger-0/config.toml"#,
    );
    let hashes = fixture.run_shell(HASH_FILES);
    let error = fixture.run_failing("ledger --config cluster/ledger-0/config.toml");
    assert!(error.contains("needs a full stop") && error.contains("leafsign migrate"), "{error}");
    assert_eq!(fixture.run_shell(HASH_FILES), hashes);

    let version = release[2..3].parse::<u32>().unwrap();
    for _ in 0..2 {
        let result = fixture.run_json("migrate --json --config cluster/ledger-0/config.toml");
        assert_eq!(result["migrated_cluster_version"], version);
    }
}

#[test]
fn release_0_4_below_version_4_needs_the_migration() {
    let fixture = Fixture::extract("0.4.0", "version-3");
    let error = fixture.run_failing(&fixture.format_dev_args(""));
    assert!(error.contains("has cluster version 3"), "{error}");
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    fixture.check_replicas_agree();
    fixture.check_tokens_and_retries(&fixture.manifest);
    fixture.check_new_leaves(&["two-level", "one-level", "wide"]);
}

#[test]
fn log_that_raises_the_version_needs_no_migration() {
    let fixture = Fixture::extract("0.4.0", "raised");
    let result = fixture.run_json("migrate --json --config cluster/ledger-0/config.toml");
    assert!(result["migrated_cluster_version"].is_null(), "{result}");
    let _dev = fixture.start_dev("", "sealed");
    fixture.run("recover --nothing-lost");
    fixture.check_replicas_agree();
    wait_for_current_version(&fixture);
    fixture.check_tokens_and_retries(&fixture.manifest);
}

#[test]
fn replica_that_missed_the_raise_catches_up() {
    let fixture = Fixture::extract("0.4.0", "raised");
    fixture.run_shell(
        "rm -r cluster/data/ledger-1; cp -Rp version-3/cluster/data/ledger-1 cluster/data",
    );
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    fixture.check_replicas_agree();
    wait_for_current_version(&fixture);
    fixture.check_tokens_and_retries(&fixture.manifest);
}

test_releases!(highest_log_wins_with_its_tail below version 4);
fn highest_log_wins_with_its_tail(release: &str) {
    let fixture = Fixture::extract(release, "killed");
    shorten_log(&fixture, 0);
    let mut log = shorten_log(&fixture, 2);
    if release == "0.1.0" {
        // An empty entry that no other replica has.
        let index = log.get_next_index();
        let previous: LogPosition = decode(&log.read(index - 1).unwrap()).unwrap();
        log.append(index, &encode(&(LogPosition { index, ..previous }, [None::<()>; 3]))).unwrap();
        log.create_sync_job().run().unwrap();
    }
    drop(log);
    let dev = fixture.start_dev("--migrate", "sealed");
    assert!(dev.read_log().contains("--nothing-lost"), "{}", dev.read_log());
    fixture.run("recover --nothing-lost");
    fixture.check_replicas_agree();
    fixture.check_tokens_and_retries(&fixture.manifest);
}

test_releases!(empty_disk_catches_up below version 4);
fn empty_disk_catches_up(release: &str) {
    let fixture = Fixture::extract(release, "killed");
    std::fs::remove_dir_all(fixture.get_data_directory(1)).unwrap();
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    fixture.check_replicas_agree();
    fixture.check_tokens_and_retries(&fixture.manifest);
}

test_releases!(refuses_disks_that_lack_a_signer_s_mark below version 4);
fn refuses_disks_that_lack_a_signer_s_mark(release: &str) {
    let fixture = Fixture::extract(release, "killed");
    // This signer has seen the entries of a later restore.
    fixture.run_shell("cp restored/cluster/data/signer-0/signer.state cluster/data/signer-0");
    let dev = fixture.start_dev("--nothing-lost", "sealed");
    assert!(dev.read_log().contains("rolled back"), "{}", dev.read_log());
}

test_releases!(second_migration_of_the_same_disks_is_refused below version 4);
fn second_migration_of_the_same_disks_is_refused(release: &str) {
    let fixture = Fixture::extract(release, "killed");
    let dev = fixture.start_dev("--nothing-lost", "ready");
    fixture.check_new_leaves(&["wide"]);
    assert!(dev.terminate().success());

    fixture.run_shell("rm -r cluster/data; cp -Rp killed/cluster/data cluster");
    let _dev = fixture.start_dev("--migrate", "sealed");
    let error = fixture.run_failing("recover --nothing-lost");
    assert!(error.contains("--restored"), "{error}");
}

pub fn wait_for_current_version(fixture: &Fixture) {
    wait_until("every replica has the current cluster version", || {
        let status = fixture.run_json("cluster status --json");
        let versions = [0, 1, 2].map(|slot| &status["replicas"][slot]["status"]["cluster_version"]);
        versions.iter().all(|version| **version == CLUSTER_VERSION).then_some(())
    });
}

/// Removes the last entries of a replica, which hold some of the answered requests.
pub fn shorten_log(fixture: &Fixture, slot: usize) -> RaftLog {
    let files = Arc::new(OsFileSystem::open(&fixture.get_data_directory(slot)).unwrap());
    let mut log = RaftLog::open(files, &StorageOptions::default()).unwrap();
    log.truncate_from(log.get_next_index() - 10).unwrap();
    log
}

test_releases!(missing_replica_blocks_until_it_is_abandoned below version 4);
fn missing_replica_blocks_until_it_is_abandoned(release: &str) {
    let fixture = Fixture::extract(release, "killed");
    // This replica exits at its start.
    fixture.run_shell("rm -r cluster/data/ledger-2; touch cluster/data/ledger-2");
    let _dev = fixture.start_dev("--migrate", "sealed");
    let error = fixture.run_failing("recover --nothing-lost");
    assert!(error.contains("add --abandon-replica ledger-2"), "{error}");
    fixture.run("recover --nothing-lost --abandon-replica ledger-2");
    fixture.check_tokens_and_retries(&fixture.manifest);
    fixture.check_new_leaves(&["wide"]);
}
