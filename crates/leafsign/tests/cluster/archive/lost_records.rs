//! Certificates, and bindings with their index, that every replica has lost.

use std::path::Path;

use leafsign_ledger::state::BlobKind;

use super::*;
use crate::upgrade::fixture::Fixture as ReleaseFixture;
use crate::upgrade::test_releases;

const MANUAL: &str = include_str!("../../../../../docs/operating/damaged-archive.md");

pub fn start_cluster() -> RecordedCluster {
    RecordedCluster::start_with(create_builder().ledger_toml("timing.checkpoint_interval_ms = 200"))
}

/// Stops every node, applies `damage` to each replica's files, and starts all again.
pub fn restart_with_damage(recorded: &RecordedCluster, damage: impl Fn(&Node)) {
    let cluster = &recorded.fixture.cluster;
    // The log then no longer produces those records.
    cluster.ledgers.iter().for_each(Node::wait_for_checkpoint);
    cluster.list_nodes().for_each(Node::kill);
    cluster.ledgers.iter().for_each(damage);
    cluster.list_nodes().for_each(Node::start);
    wait_until("the ledger accepts --nothing-lost", || {
        recorded.fixture.is_successful("leafsign recover --nothing-lost").then_some(())
    });
}

/// Overwrites each blob of `blob_kinds` with zeros.
fn erase_blobs(segment_path: &Path, blob_kinds: &[BlobKind]) {
    let mut bytes = std::fs::read(segment_path).unwrap();
    let records = parse_records_at(&bytes[SEGMENT_HEADER_LEN..], 0).flatten();
    let is_selected = |record: &ArchiveRecord| matches!(record, ArchiveRecord::Blob { kind, .. } if blob_kinds.iter().any(|it| *it as u8 == *kind));
    let ranges = Vec::from_iter(records.filter(|(_, it)| is_selected(it)).map(|(range, _)| range));
    assert!(!ranges.is_empty());
    ranges.into_iter().for_each(|range| bytes[SEGMENT_HEADER_LEN..][range].fill(0));
    std::fs::write(segment_path, bytes).unwrap();
}

#[test]
fn answers_retries_whose_certificate_no_replica_has() {
    let mut recorded = start_cluster();
    restart_with_damage(&recorded, |node| {
        erase_blobs(&get_segment_path(node), &[BlobKind::Certificate, BlobKind::Summary])
    });
    recorded.fixture.cluster.wait_until_ready();
    recorded.assert_nothing_lost();
    let status = wait_until("the status reports the damage", || {
        Some(recorded.run_shell("leafsign cluster status 2>&1"))
            .filter(|it| it.contains("is damaged at offset"))
    });
    assert!(status.starts_with("ready"), "{status}");
}

#[test]
fn repairs_a_lost_record_from_a_backup_of_a_dropped_history() {
    let recorded = start_cluster();
    let (fixture, cluster) = (&recorded.fixture, &recorded.fixture.cluster);
    let mut signatures = vec![fixture.sign_on(0, "lost-request").unwrap()];
    signatures.extend(fixture.sign_batch_on(0, "shared", 5));
    let backup = "leafsign cluster backup --output-directory backup";
    fixture.run_shell(backup);
    fixture.sign_batch_on(0, "dropped", 30);
    fixture.run_shell(backup);
    cluster.ledgers.iter().for_each(Node::kill);
    cluster.ledgers.iter().for_each(Node::wipe_data);
    let node = cluster.get_ledger(0);
    let restore = "env -u LEAFSIGN_OPERATOR_CONFIG leafsign cluster restore --backup backup";
    fixture.run_shell(&format!("{restore} --generation 1 --data-dir {}", node.data_dir.display()));
    cluster.ledgers.iter().for_each(Node::start);
    fixture.run_shell("leafsign recover --restored --stores-intact --yes");
    cluster.wait_until_ready();
    signatures.extend(fixture.sign_batch_on(0, "new", 40));
    restart_with_damage(&recorded, |node| flip_binding_bit(node, "lost-request"));
    recorded.wait_for_status("ready", "lost on every running replica");

    fixture.run_shell(&format!("{restore} --data-dir spare"));
    node.kill();
    let mut lines = MANUAL.lines().map(str::trim);
    let command = lines.find(|line| line.starts_with("leafsign cluster repair-archive")).unwrap();
    let output = fixture.run_shell(&format!("DATA_DIR={}\n{command}", node.data_dir.display()));
    assert!(output.contains("skipped") && !output.contains("repaired 0 "), "{output}");
    node.start();
    wait_until("no replica is damaged", || {
        let status = fixture.run_shell("leafsign cluster status 2>&1 || true");
        (status.starts_with("ready") && !status.contains("damaged")).then_some(())
    });
    let mut retries = vec![fixture.sign_on(0, "lost-request").unwrap()];
    retries.extend(
        [("shared", 5), ("new", 40)].iter().flat_map(|it| fixture.sign_batch_on(0, it.0, it.1)),
    );
    assert!(retries.iter().map(|it| &it.bytes).eq(signatures.iter().map(|it| &it.bytes)));
}

/// Upgrades the data of `release`, and stops the cluster once a checkpoint has the hash of each certificate.
fn upgrade_and_hash_certificates(release: &str) -> ReleaseFixture {
    let fixture = ReleaseFixture::extract(release, "killed");
    let dev = fixture.start_dev("--nothing-lost", "ready");
    wait_until("the leader has hashed the certificates", || {
        fixture
            .run_shell("cat cluster/logs/*")
            .contains("has the hash of every certificate")
            .then_some(())
    });
    fixture.run("cluster backup --output-directory new-backup");
    assert!(dev.terminate().success());
    fixture
}

test_releases!(hashes_every_old_certificate below version 4);
fn hashes_every_old_certificate(release: &str) {
    upgrade_and_hash_certificates(release);
}

#[test]
fn answers_retries_without_the_certificates_of_release_0_4() {
    let fixture = upgrade_and_hash_certificates("0.4.0");
    for slot in 0..3 {
        erase_blobs(
            &fixture.get_data_directory(slot).join("archive-00000000"),
            &[BlobKind::Certificate],
        );
    }
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    fixture.check_tokens_and_retries(&fixture.manifest);
    wait_until("a replica reports the damage", || {
        let status = fixture.run_json("cluster status --json");
        status["replicas"][0]["status"]["damaged_archive_offset"].as_u64()
    });
}

#[test]
fn signs_after_the_loss_of_a_record_and_its_index() {
    let recorded = start_cluster();
    let fixture = &recorded.fixture;
    let signatures =
        ["lost", "intact"].map(|id| fixture.sign_on(0, &format!("{id}-request")).unwrap());
    fixture.run_json("key create newer --params h5w4");
    restart_with_damage(&recorded, |node| {
        flip_binding_bit(node, "lost-request");
        std::fs::remove_file(node.data_dir.join("archive-index-tail")).unwrap();
    });
    let status = recorded.wait_for_status("degraded", "accept-lost-records");
    fixture.cluster.wait_for_signers(&Vec::from_iter(&fixture.cluster.signers));
    fixture.write_file("message", "message");
    fixture.run_shell("leafsign sign --key newer message");
    recorded.assert_retries_match(1);
    for request_id in ["lost-request", "new-request"] {
        let reply = fixture.post_message(0, "key", request_id, request_id.as_bytes());
        assert_eq!(reply.status, 503);
        let error = String::from_utf8_lossy(&reply.body);
        assert!(error.contains("is damaged on every running replica"), "{error}");
    }

    // A backup and a catch-up pass the record.
    let backup_directory = tempfile::tempdir().unwrap();
    let path = backup_directory.path().display();
    let output = recorded.run_shell(&format!("! leafsign cluster backup --output {path} 2>&1"));
    assert!(output.contains("is saved and can be restored, but lacks"), "{output}");
    let follower = fixture.cluster.get_ledger((fixture.cluster.wait_for_leader() + 1) % 3);
    follower.kill();
    follower.wipe_data();
    let (_, advice) = status.split_once("--byte-count ").unwrap();
    let byte_count: u64 = advice.split('`').next().unwrap().parse().unwrap();
    let accept = |count| format!("leafsign cluster accept-lost-records --byte-count {count}");
    wait_until("the leader misses the follower", || {
        let statuses = Vec::from_iter(fixture.cluster.get_statuses().into_iter().flatten());
        statuses.iter().all(|status| !status.missing_replicas.is_empty()).then_some(())
    });
    recorded.assert_failure(&accept(byte_count), "--without-missing-replicas");
    follower.start();
    fixture.cluster.wait_for_replicas();

    recorded.assert_failure(&accept(byte_count + 1), &format!("{byte_count} bytes are lost"));
    let (_, command) = MANUAL.split_once("```sh\nleafsign cluster accept-lost-records").unwrap();
    let arguments = command.split_once("```").unwrap().0;
    recorded.run_shell(&format!(
        "BYTE_COUNT={byte_count}\nleafsign cluster accept-lost-records{arguments}"
    ));
    recorded.wait_for_status("ready", "");
    recorded.assert_failure(&accept(byte_count), "already accepted");
    assert_eq!(fixture.sign_on(1, "intact-request").unwrap().bytes, signatures[1].bytes);
    let later = ["lost-request", "new-request"].map(|id| fixture.sign_on(1, id).unwrap());
    let all_signatures = [signatures, later].concat();
    assert_eq!(collect_distinct_leaves(&fixture.get_public_key("key"), &all_signatures).len(), 4);
}

/// Runs the command in the status's warning, and returns its count of bytes.
pub fn accept_placeholders(recorded: &RecordedCluster) -> u64 {
    wait_until("the ledger accepts the loss", || {
        let status = recorded.run_shell("leafsign cluster status 2>&1 || true");
        let (_, rest) = status.split_once("--byte-count ")?;
        let count = rest.split('`').next()?;
        let command = format!("leafsign cluster accept-lost-records --byte-count {count}");
        recorded.fixture.is_successful(&command).then(|| count.parse().unwrap())
    })
}

/// Asserts that backups and the audit log work, and that each states the loss of `byte_count` bytes.
fn assert_loss_is_stated(recorded: &RecordedCluster, byte_count: u64) {
    let run_json = |command: &str| -> serde_json::Value {
        serde_json::from_str(&recorded.run_shell(&format!("leafsign {command} --json"))).unwrap()
    };
    assert_eq!(run_json("cluster backup --output backup")["accepted_loss_len"], byte_count);
    let verification = run_json("cluster verify-backup --backup backup");
    assert_eq!(verification["accepted_loss_len"], byte_count);
    assert_eq!(verification["audit_chain_verified"], false);

    for filter in ["", "--key key", "--request-id lost-request"] {
        let result = run_json(&format!("audit search {filter}"));
        assert_eq!(result["gaps"].as_array().map(Vec::len), Some(1), "{filter}");
        assert_eq!(result["gaps"][0]["byte_count"], byte_count, "{filter}");
        let records = result["records"].to_string();
        assert!(!records.contains("lost-request"), "{filter}");
        let has_others = ["earlier-request", "intact-request"].map(|id| records.contains(id));
        assert_eq!(has_others, [!filter.contains("lost"); 2], "{filter}");
    }
    let output = recorded.run_shell("leafsign audit search --request-id lost-request 2>&1");
    assert!(output.contains("may be incomplete") && !output.contains("no record"), "{output}");
    // A program for release 0.4.0 ignores the `gap` of a page.
    let cluster = &recorded.fixture.cluster;
    let output = recorded.run_shell(&format!(
        "curl --silent --cacert {:?} --oauth2-bearer {} '{}/v1/audit?request_id=lost-request'",
        cluster.get_ca_path(),
        cluster.admin_token(),
        cluster.get_signer(0).get_endpoint()
    ));
    assert!(output.contains("may be incomplete") && !output.contains("next_cursor"), "{output}");
    let output = recorded.run_shell("leafsign audit export --output log.jsonl 2>&1");
    assert!(output.contains("the export is incomplete"), "{output}");
    recorded.run_shell("grep -q intact-request log.jsonl");
    recorded.assert_failure(
        "leafsign audit verify log.jsonl",
        &format!("the loss of {byte_count} bytes"),
    );
    wait_until("the status reports no damage", || {
        let status = recorded.run_shell("leafsign cluster status 2>&1");
        (!status.contains("is damaged") && !status.contains("accept-lost")).then_some(())
    });
}

fn check_accepted_loss(loses_index: bool) {
    let recorded = start_cluster();
    let fixture = &recorded.fixture;
    let signatures = ["earlier", "lost", "intact"]
        .map(|id| fixture.sign_on(0, &format!("{id}-request")).unwrap());
    restart_with_damage(&recorded, |node| {
        flip_binding_bit(node, "lost-request");
        if loses_index {
            std::fs::remove_file(node.data_dir.join("archive-index-tail")).unwrap();
        }
    });
    fixture.cluster.wait_for_signers(&Vec::from_iter(&fixture.cluster.signers));
    wait_until("a backup passes the record", || {
        let output = recorded.run_shell("! leafsign cluster backup --output backup 2>&1");
        output.contains("is saved and can be restored, but lacks").then_some(())
    });
    recorded.assert_failure("leafsign cluster verify-backup --backup backup", "placeholders");
    assert_eq!(fixture.post_message(0, "key", "lost-request", b"lost-request").status, 503);

    let byte_count = accept_placeholders(&recorded);
    assert_loss_is_stated(&recorded, byte_count);
    // Each replica then stores the placeholder that it has copied.
    for ledger in &fixture.cluster.ledgers {
        ledger.kill();
        ledger.wipe_data();
        ledger.start();
        fixture.cluster.wait_until_ready();
    }
    assert_loss_is_stated(&recorded, byte_count);

    let all_signatures = [&signatures[..], &[fixture.sign_on(1, "lost-request").unwrap()]].concat();
    assert_eq!(collect_distinct_leaves(&fixture.get_public_key("key"), &all_signatures).len(), 4);
}

#[test]
fn backups_and_searches_state_an_accepted_loss_of_a_record() {
    check_accepted_loss(false);
}

#[test]
fn backups_and_searches_state_an_accepted_loss_of_a_record_and_its_index() {
    check_accepted_loss(true);
}

/// Takes a backup that has a placeholder, and then gives a replica the record back. Returns the cluster, and
/// the script that damages the piece with the placeholder.
fn back_up_a_placeholder() -> (RecordedCluster, String) {
    let recorded = start_cluster();
    let fixture = &recorded.fixture;
    ["lost-request", "intact-request"]
        .into_iter()
        .for_each(|id| _ = fixture.sign_on(0, id).unwrap());
    let segment_path = get_segment_path(&fixture.cluster.ledgers[0]);
    let offset = find_binding_offset(&fixture.cluster.ledgers[0], "lost-request");
    restart_with_damage(&recorded, |node| flip_binding_bit(node, "lost-request"));
    wait_until("a backup has the placeholder", || {
        let output = recorded.run_shell("! leafsign cluster backup --output backup 2>&1");
        output.contains("is saved and can be restored, but lacks").then_some(())
    });
    // A backup that precedes the placeholder saves the records before it as a piece of their own.
    let piece_names = recorded.run_shell("ls backup/archive-*");
    let precedes_record = |name: &&str| {
        name.split('-').nth(1).and_then(|start| start.parse().ok()).is_some_and(|it| offset > it)
    };
    let piece_name = piece_names.lines().rfind(precedes_record).unwrap();
    let file = std::fs::OpenOptions::new().write(true).open(segment_path).unwrap();
    file.write_all_at(b"lost-request", offset as u64).unwrap();
    (recorded, format!("chmod u+w {0}; echo damage > {0}", piece_name.trim()))
}

/// Returns the output of the first backup that succeeds.
fn wait_for_backup(recorded: &RecordedCluster) -> String {
    wait_until("a backup succeeds", || {
        let output = recorded.run_shell("leafsign cluster backup --output backup 2>&1 || true");
        output.contains("backed up to").then_some(output)
    })
}

#[test]
fn backup_passes_a_damaged_piece_whose_placeholder_a_later_restore_point_has_replaced() {
    let (recorded, damage_script) = back_up_a_placeholder();
    wait_for_backup(&recorded);
    recorded.run_shell(&damage_script);
    let output = wait_for_backup(&recorded);
    assert!(output.contains("later restore points have replaced its records"), "{output}");
    recorded.run_shell("leafsign cluster verify-backup --backup backup");
}

#[test]
fn backup_replaces_a_damaged_piece_whose_record_the_ledger_has_repaired() {
    let (recorded, damage_script) = back_up_a_placeholder();
    wait_until("no replica has a damaged record", || {
        let mut statuses = recorded.fixture.cluster.get_statuses().into_iter();
        statuses.all(|it| it.is_some_and(|it| it.damaged_archive_offset.is_none())).then_some(())
    });
    recorded.run_shell(&damage_script);
    let output = wait_for_backup(&recorded);
    assert!(output.contains("replaced it with the present records"), "{output}");
    recorded.run_shell("leafsign cluster verify-backup --backup backup");
    assert!(!wait_for_backup(&recorded).contains("warning"));
}
