//! `cluster backup`, `cluster verify-backup` and `cluster restore`, with directories and buckets.

use std::path::Path;

use http::{Method, StatusCode};
use leafsign_testkit::cluster::wait_until;
use leafsign_testkit::s3::{BUCKET, FaultProxy, S3Server, StoreFault};
use serde_json::Value;

use crate::recovery_fixture::RecordedCluster;

const KEY_OPTION: &str = "--key-encryption-key-file authority/key-encryption.key";
const RESTORE: &str = "env -u LEAFSIGN_OPERATOR_CONFIG leafsign cluster restore";

fn run_backup(recorded: &RecordedCluster, location: &str) -> Value {
    run_json(recorded, &format!("leafsign cluster backup --json --output-directory '{location}'"))
}

fn verify_backup(recorded: &RecordedCluster, location: &str) -> Value {
    let command = "leafsign cluster verify-backup --json";
    run_json(recorded, &format!("{command} --backup '{location}' {KEY_OPTION}"))
}

fn run_json(recorded: &RecordedCluster, script: &str) -> Value {
    serde_json::from_str(&recorded.run_shell(script)).unwrap()
}

/// Flips a bit in the last file of `directory` whose name starts with `prefix`.
fn flip_bit(directory: &Path, prefix: &str) {
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let has_prefix = |path: &Path| path.file_name().unwrap().to_str().unwrap().starts_with(prefix);
    let path = paths.filter(|path| has_prefix(path)).max().unwrap();
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[100] ^= 1;
    std::fs::write(path, bytes).unwrap();
}

fn wait_for_current_backup(recorded: &RecordedCluster) {
    let now_ms = jiff::Timestamp::now().as_millisecond();
    wait_until("the backup is current", || {
        let status = recorded.fixture.cluster.get_cluster_status();
        (status["last_backup_time_ms"].as_i64()? > now_ms).then_some(())
    });
}

#[test]
fn finds_and_repairs_a_flipped_bit_in_an_old_record() {
    let mut recorded = RecordedCluster::start();
    let directory = recorded.fixture.cluster.directory().join("backup");
    run_backup(&recorded, "backup");
    recorded.sign_round();
    assert_eq!(run_backup(&recorded, "backup")["repaired_count"], 0);
    let binding_count = verify_backup(&recorded, "backup")["binding_count"].clone();
    assert!(binding_count.as_u64() >= Some(100));

    // The second restore point may have merged the first one's piece into a longer one, which sorts last.
    flip_bit(&directory, "archive-0000000000000000-");
    let (verify, restore) = ("leafsign cluster verify-backup", format!("{RESTORE} --data-dir new"));
    recorded.assert_failure(&format!("{verify} --backup backup"), "is corrupt");
    recorded.assert_failure(&format!("{restore} --backup backup"), "is corrupt");
    assert_eq!(run_backup(&recorded, "backup")["repaired_count"], 1);
    assert_eq!(verify_backup(&recorded, "backup")["binding_count"], binding_count);
    recorded.run_shell(&format!("{restore} --backup backup --generation 1"));

    flip_bit(&directory, "checkpoint-0000000001-");
    recorded.assert_failure(&format!("{verify} --backup backup"), "other objects are damaged");
    run_backup(&recorded, "backup");
    assert_eq!(verify_backup(&recorded, "backup")["generations"][0]["number"], 2);

    recorded.run_shell("printf '%064d' 1 > other.key");
    let wrong_key = format!("{verify} --backup backup --key-encryption-key-file other.key");
    recorded.assert_failure(&wrong_key, "key-encryption key differs");
    assert!(recorded.run_shell(&format!("{verify} --backup backup")).contains("NOT checked"));
    recorded.assert_failure(&format!("{verify} --backup data/ledger-0"), "not a backup");
    recorded.assert_failure(&format!("{verify} --backup absent"), "not a directory");
    recorded.fixture.assert_failure(
        "leafsign cluster backup --output-directory -",
        2,
        "cannot be `-`",
    );
}

#[test]
fn reads_the_latest_restore_point_without_its_manifest() {
    let mut recorded = RecordedCluster::start();
    run_backup(&recorded, "backup");
    recorded.sign_round();
    let expected = run_backup(&recorded, "backup");
    recorded.run_shell("rm backup/manifest-0000000002-*");
    assert_eq!(verify_backup(&recorded, "backup")["archive_len"], expected["archive_len"]);
}

#[test]
fn backup_succeeds_once_its_full_disk_has_room_again() {
    // A failed run's temporary file takes the whole disk.
    let script = format!(
        "mount -t tmpfs -o size=4m tmpfs disk; ! cat /dev/zero > disk/archive-{:016}-{:016}-{:032}.tmp
        leafsign cluster backup --output disk",
        0, 1, 0
    );
    RecordedCluster::start().run_shell(&format!("mkdir disk; unshare --mount bash -ec '{script}'"));
}

#[test]
fn continuous_backup_waits_for_another_writer() {
    let recorded = RecordedCluster::start();
    let cluster = &recorded.fixture.cluster;
    let lock =
        leafsign_ledger::storage::OsFileSystem::open(&cluster.directory().join("backup")).unwrap();
    let backup = cluster
        .spawn_command("cluster backup --output backup --continuous --interval 1".split(' '));
    wait_until("the backup retries", || {
        assert!(backup.is_running(), "the backup exited");
        backup.read_log().contains("retrying").then_some(())
    });
    drop(lock);
    wait_for_current_backup(&recorded);
}

#[test]
fn backs_up_to_a_bucket() {
    let (mut recorded, server) = (RecordedCluster::start(), S3Server::start());
    let url = server.get_store_url("backups/ledger");
    // A provider's console creates a prefix like this.
    let proxy = FaultProxy::start(&server);
    let marker_url = format!("http://{}/{BUCKET}/backups/ledger/", proxy.address);
    recorded.run_shell(&format!("curl --silent --fail --request PUT --data '' {marker_url}"));
    recorded.assert_failure(&format!("{RESTORE} --backup '{url}' --data-dir new"), "no finished");
    let first = run_backup(&recorded, &url);
    recorded.sign_round();
    let second = run_backup(&recorded, &url);
    let get_len = |report: &Value, name: &str| report[name].as_u64().unwrap();
    let archive_len = get_len(&second, "archive_len");
    assert_eq!(get_len(&second, "copied_len"), archive_len - get_len(&first, "archive_len"));
    let report = verify_backup(&recorded, &url);
    assert_eq!((&report["generation"], &report["keys_verified"]), (&2.into(), &true.into()));
    recorded.run_shell(&format!(
        "{RESTORE} --backup '{url}' --data-dir new
         cmp -n {archive_len} new/archive-00000000 data/ledger-0/archive-00000000"
    ));
}

#[test]
fn one_unreadable_object_of_a_bucket_blocks_no_other_restore_point() {
    let (mut recorded, server) = (RecordedCluster::start(), S3Server::start());
    let proxy = FaultProxy::start(&server);
    let url = proxy.get_store_url("backup");
    let format_restore = |directory| format!("{RESTORE} --backup '{url}' --data-dir {directory}");
    run_backup(&recorded, &url);
    recorded.sign_round();
    run_backup(&recorded, &url);
    proxy.set_fault(StoreFault::RefusesReads("/manifest-0000000001-"));
    recorded.run_shell(&format_restore("restored"));
    assert_eq!(run_backup(&recorded, &url)["generation"], 3);

    // A restore never takes an earlier restore point in place of an unreadable one.
    proxy.set_fault(StoreFault::RefusesReads("/manifest-0000000003-"));
    recorded.assert_failure(&format_restore("other"), "manifest-0000000003-");
    // An outage is no damage.
    proxy.set_fault(StoreFault::RefusesReads("/backup/"));
    recorded.assert_failure(&format_restore("other"), "cannot read manifest-0000000001-");
    proxy.set_fault(StoreFault::None);
    assert_eq!(verify_backup(&recorded, &url)["generations"].as_array().unwrap().len(), 3);
}

#[test]
fn backup_without_permission_to_delete_warns_and_adds_one_restore_point() {
    let (mut recorded, server) = (RecordedCluster::start(), S3Server::start());
    let proxy = FaultProxy::start(&server);
    let url = proxy.get_store_url("backup");
    // This is a checkpoint of an interrupted backup, which the next one removes.
    let orphan_url =
        format!("http://{}/{BUCKET}/backup/checkpoint-{:010}-{:032}", proxy.address, 1, 0);
    recorded.run_shell(&format!("curl --silent --fail --request PUT --data x {orphan_url}"));
    proxy.set_fault(StoreFault::Refuses(Method::DELETE, StatusCode::FORBIDDEN, "AccessDenied"));
    for generation in [1, 2] {
        recorded.sign_round();
        let output = recorded.run_shell(&format!("leafsign cluster backup --output '{url}' 2>&1"));
        assert!(output.contains("can be deleted") && output.contains("AccessDenied"), "{output}");
        assert_eq!(verify_backup(&recorded, &url)["generation"], generation);
    }
    proxy.set_fault(StoreFault::None);
    run_backup(&recorded, &url);
    recorded.run_shell(&format!("curl --silent {orphan_url} | grep NoSuchKey"));
}

#[test]
fn continuous_backup_retries_a_stalled_request_and_stops_during_one() {
    let (recorded, server) = (RecordedCluster::start(), S3Server::start());
    let proxy = FaultProxy::start(&server);
    let args = format!(
        "cluster backup --output {} --continuous --interval 1",
        proxy.get_store_url("backup")
    );
    let backup = recorded.fixture.cluster.spawn_command(args.split(' '));
    let stall_request = || {
        proxy.set_fault(StoreFault::Unreachable);
        let request_count = proxy.get_counters().request_count;
        wait_until("a request stalls", || {
            (proxy.get_counters().request_count > request_count).then_some(())
        });
    };
    stall_request();
    proxy.set_fault(StoreFault::None);
    wait_for_current_backup(&recorded);
    stall_request();
    assert!(backup.terminate().success());
}

#[test]
fn continuous_backup_can_be_copied_repairs_itself_and_follows_moved_replicas() {
    let mut recorded = RecordedCluster::start();
    let args = "cluster backup --output-directory backup --continuous --interval 1";
    let backup = recorded.fixture.cluster.spawn_command(args.split(' '));
    wait_for_current_backup(&recorded);
    for _ in 0..3 {
        recorded.sign_round();
        // The limit makes the copy overlap later backups. Status 24 reports a removed file.
        recorded.run_shell("rm -rf copy; rsync -a --bwlimit 100 backup/ copy || [ $? = 24 ]");
        verify_backup(&recorded, "copy");
    }

    flip_bit(&recorded.fixture.cluster.directory().join("backup"), "archive-0000000000000000-");
    let verify = "leafsign cluster verify-backup --backup backup >/dev/null 2>&1; echo $?";
    wait_until("the bit is repaired", || {
        (recorded.run_shell(&format!("set +e; {verify}")).trim() == "0").then_some(())
    });

    for slot in 0..3 {
        let (cluster, name) = (&mut recorded.fixture.cluster, format!("ledger-{slot}"));
        cluster.ledgers[slot] = cluster.create_node(&name);
        cluster.ledgers[slot].wipe_data();
        cluster.write_spec();
        recorded.run_shell(&format!("leafsign cluster replace spec.toml --node {name}"));
        recorded.fixture.cluster.ledgers[slot].start();
        recorded.fixture.cluster.wait_until_ready();
    }
    wait_for_current_backup(&recorded);
    assert!(backup.terminate().success());
}

#[test]
fn verifies_and_restores_a_backup_of_version_1() {
    let data = Path::new(env!("CARGO_MANIFEST_DIR")).join("../leafsign-ledger/tests/data");
    let target = tempfile::tempdir().unwrap();
    let run_command = |arguments: &[&str]| {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_leafsign"));
        command.current_dir(&data).env_remove("LEAFSIGN_OPERATOR_CONFIG");
        command.arg("cluster").args(arguments).args(["--json", "--backup", "backup-version-1"]);
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice::<Value>(&output.stdout).unwrap()
    };
    let key_file = "backup-version-1-key-encryption.key";
    let report = run_command(&["verify-backup", "--key-encryption-key-file", key_file]);
    assert_eq!((&report["binding_count"], &report["key_count"]), (&41.into(), &2.into()));
    run_command(&["restore", "--data-dir", target.path().to_str().unwrap()]);
    let segment = std::fs::read(target.path().join("archive-00000000")).unwrap();
    assert!(segment[32..] == std::fs::read(data.join("backup-version-1/archive")).unwrap()[16..]);
}
