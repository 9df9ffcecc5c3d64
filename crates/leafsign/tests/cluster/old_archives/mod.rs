//! The archives of the real releases, with misdirected writes from before their verification.

mod lost_certificates;
mod previous_release;
mod replays;
mod shared_blocks;
mod unindexed_records;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use leafsign_client::{Client, ClientConfig};
use leafsign_ledger::backup::Backup;
use leafsign_ledger::state::BlobKind;
use leafsign_ledger::storage::{ArchiveRecord, OsFileSystem, parse_records_at};
use leafsign_testkit::cluster::{expect_success, wait_until};
use serde_json::Value;
use sha2::{Digest, Sha256};

use crate::upgrade::fixture::{AnsweredRequest, Fixture};
use crate::upgrade::test_releases;

const BLOCK_LEN: usize = 4096;
const FAILED_CHECK: &str = "unanchored prefix fails its check";
const KEYS: [&str; 3] = ["two-level", "one-level", "wide"];

/// A binding, and another of its length that overwrites it.
#[derive(Clone)]
struct Misplacement {
    source: Range<usize>,
    target: Range<usize>,
    request_id: String,
}

/// Returns the file with the first records of a data directory, and the length of its header.
fn locate_records(directory: PathBuf) -> (PathBuf, usize) {
    match directory.join("archive") {
        path if path.exists() => (path, 16),
        _ => (directory.join("archive-00000000"), 32),
    }
}

fn read_records(directory: PathBuf) -> Vec<u8> {
    let (path, header_len) = locate_records(directory);
    std::fs::read(path).unwrap().split_off(header_len)
}

/// Returns misplacements in distinct blocks, among the bindings that the fixtures' checkpoints cover.
fn list_misplacements(records: &[u8]) -> Vec<Misplacement> {
    let bindings =
        Vec::from_iter(parse_records_at(records, 0).filter_map(|item| match item.ok()? {
            (range, ArchiveRecord::Binding(binding))
                if !binding.request_id.starts_with("load-") =>
            {
                Some((range, binding))
            }
            _ => None,
        }));
    let pairs = bindings.windows(2).filter(|pair| pair[0].0.len() == pair[1].0.len());
    let mut misplacements = Vec::from_iter(pairs.map(|pair| Misplacement {
        source: pair[0].0.clone(),
        target: pair[1].0.clone(),
        request_id: pair[1].1.request_id.to_string(),
    }));
    misplacements.retain(|it| it.target.start / BLOCK_LEN == it.target.end / BLOCK_LEN);
    misplacements.dedup_by_key(|it| it.target.start / BLOCK_LEN);
    assert!(misplacements.len() >= 3, "the bindings fill fewer than three blocks");
    misplacements
}

/// Overwrites a binding of `slot`, and removes what could have noticed that.
fn misplace_binding(
    fixture: &Fixture,
    slot: usize,
    Misplacement { source, target, .. }: &Misplacement,
) {
    change_records(fixture, slot, |records| records.copy_within(source.clone(), target.start));
    remove_indexes(fixture, slot);
}

fn change_records(fixture: &Fixture, slot: usize, change: impl FnOnce(&mut [u8])) {
    let (path, header_len) = locate_records(fixture.get_data_directory(slot));
    let mut bytes = std::fs::read(&path).unwrap();
    change(&mut bytes[header_len..]);
    std::fs::write(path, bytes).unwrap();
}

fn remove_indexes(fixture: &Fixture, slot: usize) {
    fixture.run_shell(&format!(
        "cd cluster/data/ledger-{slot}; rm -f archive-index* archive-checksums"
    ));
}

/// Returns whether the retry of `request` gets its original signature, or `None` after an error.
fn retry_request(fixture: &Fixture, request: &AnsweredRequest, timeout_ms: u64) -> Option<bool> {
    let mut config = ClientConfig::load(fixture.get_path().join("cluster/client.toml")).unwrap();
    (config.token, config.timeout_ms) =
        (fixture.manifest.tokens[&request.team].clone(), timeout_ms);
    let (runtime, client) = (tokio::runtime::Runtime::new().unwrap(), Client::new(config).unwrap());
    let message = request.message.clone().into_bytes();
    let reply = runtime.block_on(client.sign(&request.key, Some(&request.request_id), message));
    Some(hex::encode(Sha256::digest(reply.ok()?.bytes)) == request.signature_sha256)
}

fn get_status(fixture: &Fixture) -> Value {
    fixture.run_json("cluster status --json")
}

fn wait_for_anchor(fixture: &Fixture) {
    fixture.check_replicas_agree();
    wait_until("every replica has saved the logged hashes", || {
        let status = get_status(fixture);
        let is_finished = |slot: usize| {
            let replica = &status["replicas"][slot]["status"];
            replica.is_object()
                && replica["archive_verification"].is_null()
                && fixture.get_data_directory(slot).join("archive-block-hashes").exists()
        };
        (0..3).all(is_finished).then_some(())
    });
}

fn assert_restored(fixture: &Fixture, original: &[u8], misplacements: &[Misplacement]) {
    let end = misplacements.iter().map(|it| it.target.end).max().unwrap();
    for slot in 0..3 {
        assert!(
            read_records(fixture.get_data_directory(slot))[..end] == original[..end],
            "slot {slot}"
        );
    }
}

/// Starts the disks of a fixture, on whose replicas the misplacements at `indexes` have happened.
fn check_repair(release: &str, name: &str, indexes: [Option<usize>; 3]) {
    let fixture = Fixture::extract(release, name);
    let original = read_records(fixture.get_data_directory(0));
    let misplacements = &list_misplacements(&original)[..3];
    for (slot, index) in indexes.into_iter().enumerate() {
        index.into_iter().for_each(|index| misplace_binding(&fixture, slot, &misplacements[index]));
    }
    let dev = fixture.start_dev("--nothing-lost", "ready");
    // The retries do not wait for the verification.
    fixture.check_tokens_and_retries(&fixture.manifest);
    wait_for_anchor(&fixture);
    assert!(fixture.run_shell("cat cluster/logs/ledger-*").contains(FAILED_CHECK));
    assert_restored(&fixture, &original, misplacements);
    fixture.check_retries(&fixture.manifest.requests);
    fixture.check_new_leaves(&KEYS);
    fixture.run("audit export --output new.jsonl");
    fixture.run("audit verify new.jsonl");
    fixture.run("cluster backup --output-directory new-backup");
    fixture.run("cluster verify-backup --backup new-backup");
    assert!(fixture.run_failing("cluster accept-archive").contains("nothing to accept"));

    // The saved hashes reveal a later write, without an index or a checksum.
    assert!(dev.terminate().success());
    misplace_binding(&fixture, 1, &misplacements[0]);
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    fixture.check_retries(&fixture.manifest.requests);
    fixture.check_replicas_agree();
    assert_restored(&fixture, &original, misplacements);
}

test_releases!(one_intact_copy_repairs_two_equal_ones below version 4);
fn one_intact_copy_repairs_two_equal_ones(release: &str) {
    check_repair(release, "killed", [Some(0), Some(0), None]);
}

test_releases!(combines_three_copies_that_all_fail below version 4);
fn combines_three_copies_that_all_fail(release: &str) {
    check_repair(release, "killed", [Some(0), Some(1), Some(2)]);
}

#[test]
fn combines_three_copies_below_an_anchored_tail() {
    check_repair("0.4.0", "raised", [Some(0), Some(1), Some(2)]);
}

#[test]
fn cluster_that_started_with_anchors_verifies_nothing() {
    let fixture = Fixture::extract("0.4.0", "killed");
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    fixture.check_replicas_agree();
    fixture.check_new_leaves(&KEYS);
    assert!(get_status(&fixture)["replicas"][0]["status"]["archive_verification"].is_null());
    assert!(!fixture.get_data_directory(0).join("archive-block-hashes").exists());
}

/// Writes `damaged/`: the fixture's backup, as if its source had had a misplaced binding.
fn create_damaged_backup(fixture: &Fixture) -> Misplacement {
    copy_backup(fixture, |records| {
        let misplacement = list_misplacements(records).remove(0);
        records.copy_within(misplacement.source.clone(), misplacement.target.start);
        misplacement
    })
}

/// Writes the fixture's backup to `damaged/`, with the records that `change` leaves.
fn copy_backup<T>(fixture: &Fixture, change: impl FnOnce(&mut [u8]) -> T) -> T {
    let mut command =
        fixture.create_command("cluster restore --backup backup/backup --data-dir source");
    expect_success(command.env_remove("LEAFSIGN_OPERATOR_CONFIG"));
    let mut records = read_records(fixture.get_path().join("source"));
    let result = change(&mut records);
    let open_backup = |name: &str| {
        let path = fixture.get_path().join(name);
        std::fs::create_dir_all(&path).unwrap();
        Backup::open(Arc::new(OsFileSystem::open(&path).unwrap())).unwrap()
    };
    let (source, mut damaged) = (open_backup("backup/backup"), open_backup("damaged"));
    damaged.append_archive(&records).unwrap();
    damaged
        .commit_checkpoint(
            &source.read_checkpoint(source.select_restore_point(None).unwrap()).unwrap(),
        )
        .unwrap();
    result
}

test_releases!(verify_backup_reports_an_overwritten_binding below version 4);
fn verify_backup_reports_an_overwritten_binding(release: &str) {
    let fixture = Fixture::extract(release, "killed");
    let result = fixture.run_json("cluster verify-backup --json --backup backup/backup");
    assert_eq!(result["audit_chain_verified"], true);
    create_damaged_backup(&fixture);
    let error = fixture.run_failing("cluster verify-backup --backup damaged");
    assert!(error.contains("hash chain differs") && error.contains("can be restored"), "{error}");
}

test_releases!(only_copy_that_fails_needs_an_acceptance: release_0_2 = "0.2.0", release_0_3 = "0.3.0");
fn only_copy_that_fails_needs_an_acceptance(release: &str) {
    let fixture = Fixture::extract(release, "killed");
    let Misplacement { request_id, .. } = create_damaged_backup(&fixture);
    fixture.restore_backup("damaged");
    let _dev = fixture.start_dev("", "sealed");
    fixture.run("recover --restored --stores-intact --yes");
    let advice = wait_until("the status asks for an acceptance", || {
        let advice = get_status(&fixture)["advice"].as_str()?.to_owned();
        advice.contains("accept-archive").then_some(advice)
    });
    assert!(advice.contains("hash chain differs") && advice.contains("get 503"), "{advice}");

    // Only a key that has no record in the prefix signs.
    fixture.run("team resume --all");
    fixture.run("key create newer --params h5w8");
    fixture.run("sign --key newer manifest.json");
    fixture.run_shell("(echo timeout_ms = 3000; cat cluster/client.toml) > cluster/short.toml");
    let spent_count = fixture.get_key("wide")["spent"].clone();
    let error = fixture
        .run_failing("sign --config cluster/short.toml --key wide --output wide.sig manifest.json");
    assert!(error.contains("is being verified"), "{error}");
    assert_eq!(fixture.get_key("wide")["spent"], spent_count);

    let output = fixture.run("cluster accept-archive");
    assert!(output.contains("hash chain differs"), "{output}");
    wait_for_anchor(&fixture);
    fixture.run("team resume suspended");
    let manifest = fixture.read_manifest("backup");
    fixture.check_retries(manifest.requests.iter().filter(|it| it.request_id != request_id));
    // No export verifies after an acceptance.
    fixture.sign_with_new_leaves(&KEYS);
    assert!(fixture.run("audit search").contains("accept the archive's first"));
    assert!(fixture.run_failing("cluster accept-archive").contains("nothing to accept"));
    fixture.run("cluster backup --output-directory accepted");
    assert!(fixture.run("cluster verify-backup --backup accepted").contains("lacks records"));

    // An intact backup follows the acceptance, and keeps the records that the ledger lacks.
    fixture.run("cluster backup --output-directory backup/backup");
    assert!(fixture.run("cluster verify-backup --backup backup/backup").contains("lacks records"));
    fixture.run_shell(&format!("grep -qF -- '{request_id}' backup/backup/replaced-records-*"));
}

/// The chain does not cover a tree's records, but the anchor does.
#[test]
fn verify_backup_reports_an_overwritten_blob_once_the_prefix_is_anchored() {
    let fixture = Fixture::extract("0.3.0", "killed");
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    wait_for_anchor(&fixture);
    fixture.run("cluster backup --output-directory backup/backup");
    fixture.run("cluster verify-backup --backup backup/backup");
    copy_backup(&fixture, |records| {
        let blobs = parse_records_at(records, 0).flatten();
        let is_selected = |record: &ArchiveRecord| matches!(record, ArchiveRecord::Blob { kind, .. } if *kind == BlobKind::Leaves as u8);
        let ranges =
            Vec::from_iter(blobs.filter(|(_, it)| is_selected(it)).map(|(range, _)| range));
        records.copy_within(ranges[0].clone(), ranges[1].start);
    });
    let error = fixture.run_failing("cluster verify-backup --backup damaged");
    assert!(error.contains("differ from the ledger's"), "{error}");
}

#[test]
fn backup_replaces_an_overwritten_binding_that_it_copied_earlier() {
    let fixture = Fixture::extract("0.3.0", "killed");
    create_damaged_backup(&fixture);
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    wait_for_anchor(&fixture);
    let run_backup = || {
        let output = fixture.create_command("cluster backup --output damaged").output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(run_backup().contains("differed from the ledger's"));
    let result = fixture.run_json("cluster verify-backup --json --backup damaged");
    assert_eq!(result["audit_chain_verified"], true);
    assert!(!run_backup().contains("differed from the ledger's"));
    fixture.run("cluster verify-backup --backup damaged");
    let error = fixture.run_failing("cluster verify-backup --backup damaged --generation 1");
    assert!(error.contains("records in it were overwritten"), "{error}");
}
