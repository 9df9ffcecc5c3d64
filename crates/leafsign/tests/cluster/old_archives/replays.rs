//! Replicas that replay their log over a misplaced copy of a binding from that log.

use leafsign_ledger::storage::{Archive, Attribution, StorageOptions};

use super::*;

/// Its binding is in the log, and in no checkpoint.
const REQUEST_ID: &str = "load-3";

/// Overwrites two early bindings of each of `slots` with the binding of [`REQUEST_ID`], padded to their length.
fn misplace_logged_binding(fixture: &Fixture, slots: &[usize]) {
    let records = read_records(fixture.get_data_directory(0));
    let bindings = parse_records_at(&records, 0).filter_map(|item| match item.ok()? {
        (range, ArchiveRecord::Binding(binding)) => Some((range, binding)),
        _ => None,
    });
    let bindings = Vec::from_iter(bindings);
    let target = bindings[1].0.start..bindings[2].0.end;
    let request = fixture.manifest.requests.iter().find(|it| it.request_id == REQUEST_ID).unwrap();
    let mut binding = bindings[1].1.clone();
    (binding.request_id, binding.leaf_index) = (REQUEST_ID.into(), request.leaf_index);
    binding.message_digest = Sha256::digest(&request.message).into();
    let directory = tempfile::tempdir().unwrap();
    let file_system = Arc::new(OsFileSystem::open(directory.path()).unwrap());
    let mut archive = Archive::open(file_system, &StorageOptions::default(), 0).unwrap();
    binding.attribution = Some(Attribution { credential_id: 0, data: Default::default() });
    archive.append_binding(&binding).unwrap();
    let start = archive.len();
    let data = vec![0; target.len() - start as usize].into();
    binding.attribution = Some(Attribution { credential_id: 0, data });
    archive.append_binding(&binding).unwrap();
    archive.flush().unwrap();
    let record = archive.create_reader().read_raw(start, archive.len(), 0).unwrap();
    for &slot in slots {
        change_records(fixture, slot, |records| records[target.clone()].copy_from_slice(&record));
        remove_indexes(fixture, slot);
    }
}

test_releases!(intact_replica_repairs_a_majority_that_replays_past_a_later_binding: release_0_1 = "0.1.0", release_0_3 = "0.3.0");
fn intact_replica_repairs_a_majority_that_replays_past_a_later_binding(release: &str) {
    let fixture = Fixture::extract(release, "killed");
    misplace_logged_binding(&fixture, &[0, 1]);
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    wait_until("the verification has finished or failed", || {
        let status = get_status(&fixture);
        let advice = status["advice"].as_str().unwrap_or_default();
        assert!(!advice.contains("accept-archive"), "the intact copy is lost: {advice}");
        fixture.get_data_directory(0).join("archive-block-hashes").exists().then_some(())
    });
    wait_for_anchor(&fixture);
    fixture.check_tokens_and_retries(&fixture.manifest);
    fixture.check_new_leaves(&KEYS);
}

/// Release 0.1.0 logged no leaf, so a replay that drops one binding shifts the leaves of the later ones.
#[test]
fn replay_of_release_0_1_past_a_later_binding_reuses_no_leaf() {
    let fixture = Fixture::extract("0.1.0", "killed");
    misplace_logged_binding(&fixture, &[0, 1, 2]);
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    wait_until("the ledger accepts the archive", || {
        let output = fixture.create_command("cluster accept-archive").output().unwrap();
        output.status.success().then_some(())
    });
    wait_for_anchor(&fixture);
    let (runtime, client) =
        (tokio::runtime::Runtime::new().unwrap(), fixture.create_client("build"));
    for request in fixture.manifest.requests.iter().filter(|it| it.request_id.starts_with("load-"))
    {
        let message = request.message.clone().into_bytes();
        let retry = runtime.block_on(client.sign(&request.key, Some(&request.request_id), message));
        assert_eq!(retry.unwrap().leaf_index, request.leaf_index, "{}", request.request_id);
    }
}
