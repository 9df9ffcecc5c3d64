//! Old backups and old disks restore at any time (M3 to M5).

use super::disks::wait_for_current_version;
use super::fixture::Fixture;
use super::test_releases;

const RESTORE: &str = "recover --restored --stores-intact --yes --json";
/// Every key but `exhausted`.
const UNEXHAUSTED_KEYS: &str = "frozen,one-level,two-level,unused,wide";

test_releases!(backup_verifies);
fn backup_verifies(release: &str) {
    let fixture = Fixture::extract(release, "backup");
    let key_option = "--key-encryption-key-file authority/key-encryption.key";
    let result =
        fixture.run_json(&format!("cluster verify-backup --json --backup backup {key_option}"));
    assert_eq!(result["key_count"], 6);
}

test_releases!(backup_restores_before_and_after_the_upgrade: release_0_2 = "0.2.0", release_0_3 = "0.3.0", release_0_4 = "0.4.0", release_0_5 = "0.5.0");
fn backup_restores_before_and_after_the_upgrade(release: &str) {
    let fixture = Fixture::extract(release, "killed");
    let mut earlier_leaves = None;
    for _ in 0..2 {
        fixture.restore_backup("backup/backup");
        let dev = fixture.start_dev("", "sealed");
        fixture.run_failing("recover --nothing-lost");
        fixture.run(RESTORE);
        fixture.check_replicas_agree();
        wait_for_current_version(&fixture);
        fixture.run("team resume --all");
        fixture.check_tokens_and_retries(&fixture.read_manifest("backup"));
        fixture.check_audit_chain();
        let leaves = fixture.check_new_leaves(&["two-level", "one-level", "wide"]);
        for request in &fixture.manifest.requests {
            assert!(leaves.get(&request.key).is_none_or(|leaf| *leaf > request.leaf_index));
        }
        for (key, earlier_leaf) in earlier_leaves.replace(leaves.clone()).into_iter().flatten() {
            assert!(leaves[&key] > earlier_leaf, "{key}");
        }
        assert!(dev.terminate().success());
    }
}

test_releases!(backup_without_its_stores_answers_retries_and_never_signs: release_0_1 = "0.1.0", release_0_2 = "0.2.0", release_0_3 = "0.3.0", release_0_4 = "0.4.0");
fn backup_without_its_stores_answers_retries_and_never_signs(release: &str) {
    let fixture = Fixture::extract(release, "killed");
    fixture.run_shell("rm -f stores/*/*");
    check_restore_without_stores(&fixture);
}

#[test]
fn backup_of_release_0_5_signs_without_its_stores_in_a_new_generation() {
    let fixture = Fixture::extract("0.5.0", "killed");
    fixture.run_shell("rm -f stores/*/*");
    fixture.restore_backup("backup/backup");
    let _dev = fixture.start_dev("", "sealed");
    fixture.run("recover --restored --stores-lost --generation 1 --yes");
    fixture.check_replicas_agree();
    wait_for_current_version(&fixture);
    fixture.run("team resume --all");
    fixture.check_tokens_and_retries(&fixture.read_manifest("backup"));
    fixture.check_audit_chain();
    fixture.check_new_leaves(&["two-level", "one-level", "wide"]);
}

/// Release 0.1.0 ignores the stores, and may have signed from this backup since the upgrade.
#[test]
fn backup_of_release_0_1_never_signs_even_on_intact_stores() {
    let fixture = Fixture::extract("0.1.0", "killed");
    assert!(fixture.start_dev("--nothing-lost", "ready").terminate().success());
    check_restore_without_stores(&fixture);
}

fn check_restore_without_stores(fixture: &Fixture) {
    fixture.restore_backup("backup/backup");
    let _dev = fixture.start_dev("", "sealed");
    let error = fixture.run_failing(&format!("{RESTORE} --timeout 5"));
    assert!(error.contains("--stores-lost"), "{error}");
    let args = "recover --restored --stores-lost --generation 1 --yes";
    let error = fixture.run_failing(args);
    assert!(error.contains(&format!("--accept-key-loss {UNEXHAUSTED_KEYS}")), "{error}");
    fixture.run(&format!("{args} --accept-key-loss {UNEXHAUSTED_KEYS}"));
    fixture.check_replicas_agree();
    fixture.run("team resume --all");
    fixture.check_tokens_and_retries(&fixture.read_manifest("backup"));
    fixture.check_audit_chain();
    for key in ["one-level", "two-level", "unused", "wide"] {
        let error = fixture.run_failing(&format!("sign --key {key} manifest.json"));
        assert!(error.contains("no leaf left"), "{error}");
    }
}

/// Another history of release 0.2.0 can have given the last second's leaves to other requests.
#[test]
fn restore_of_release_0_2_gives_an_unaccepted_request_a_new_leaf() {
    let fixture = Fixture::extract("0.2.0", "killed");
    let _dev = fixture.start_dev("--migrate", "sealed");
    assert_eq!(fixture.run_json(RESTORE)["voids_bindings"], true);
    fixture.run("team resume --all");
    fixture.check_tokens_and_retries(&fixture.read_manifest("backup"));
    let (runtime, client) =
        (tokio::runtime::Runtime::new().unwrap(), fixture.create_client("build"));
    // The signer's saved mark shows the commit of the first of these, so the restore keeps its binding.
    for request in fixture.manifest.requests.iter().rev().take(3) {
        let message = request.message.clone().into_bytes();
        let retry = runtime.block_on(client.sign(&request.key, Some(&request.request_id), message));
        assert!(retry.unwrap().leaf_index > request.leaf_index, "{}", request.request_id);
    }
}

#[test]
fn restore_freezes_every_key_if_the_seed_of_a_lost_one_is_unknown() {
    assert_eq!(restore_without_twin(&Fixture::extract("0.3.0", "twins")), [true, true]);
}

#[test]
fn restore_after_the_migration_freezes_only_the_twin_of_a_lost_key() {
    let fixture = Fixture::extract("0.3.0", "twins");
    assert!(fixture.start_dev("--nothing-lost", "ready").terminate().success());
    assert_eq!(restore_without_twin(&fixture), [true, false]);
}

/// Restores the backup that lacks the key `second`, and returns whether `first` and `wide` are frozen.
fn restore_without_twin(fixture: &Fixture) -> [bool; 2] {
    fixture.restore_backup("twin-backup");
    let _dev = fixture.start_dev("", "sealed");
    fixture.run(&format!("{RESTORE} --accept-key-loss second"));
    fixture.run("cluster status --wait");
    ["first", "wide"].map(|name| fixture.get_key(name)["state"] == "frozen")
}
