//! Generations of keys that the real binary of release 0.4.0 created.

use leafsign_testkit::cluster::{copy_directory, expect_failure, get_previous_binary, wait_until};

use super::KEYS;
use super::fixture::{
    KeyShape, ONE_LEVEL, SMALL_TWO_LEVELS, SignatureChecker, Site, get_current_binary,
};
use crate::recovery_fixture::format_generation_command;

#[test]
#[ignore = "needs release 0.4.0: run .ci/run, or set LEAFSIGN_PREVIOUS_BINARY"]
fn upgraded_keys_share_no_leaf_with_generation_0_and_the_old_release_signs_no_more() {
    let (mut production, mut checker) = start_previous_release();
    let old_backup = production.take_backup("old-backup");
    upgrade_site(&mut production);
    checker.sign_round(&production, 0, KEYS);
    let other = production.start_generation_elsewhere(&production.take_backup("backup"), 1);
    for (name, round_len) in [("one", 3), ("two", 40)] {
        assert_eq!(checker.exhaust_key(&other, 1, name), 64);
        assert_eq!(checker.exhaust_key(&production, 0, name), 896 - 2 * round_len);
    }

    // Release 0.4.0 knows no sectors, so it would go on into those of generation 1.
    production.fixture.cluster.set_binary(&get_previous_binary());
    production.restart_from_backup(&old_backup);
    for answer in ["--nothing-lost", "--restored --stores-intact --take-over --yes"] {
        let arguments = format!("recover --timeout 3 {answer}");
        expect_failure(&mut production.cluster.create_command(arguments.split(' ')), 1);
    }
    assert_eq!(production.post_message(0, "one", "old", b"old").status, 503);
}

#[test]
#[ignore = "needs release 0.4.0: run .ci/run, or set LEAFSIGN_PREVIOUS_BINARY"]
fn backup_without_sectors_signs_nothing_until_a_later_backup_replaces_it() {
    let (mut production, mut checker) = start_previous_release();
    let old_backup = production.take_backup("old-backup");
    upgrade_site(&mut production);
    let backup = production.take_backup("backup");

    let other = production.create_empty_site();
    other.restart_from_backup(&old_backup);
    other.assert_failure(&format_generation_command(1), 1, "--accept-key-loss one,two");
    other.start_generation(1, "--accept-key-loss one,two");
    for name in KEYS {
        assert_eq!(checker.exhaust_key(&other, 1, name), 0);
    }
    other.restart_from_backup(&backup);
    assert_eq!(other.recover_restored()["generation"], 1);
    checker.sign_round(&other, 1, &["one"]);
    assert_eq!(checker.sign_batch(&other, 1, "two", 10).unwrap(), 10);

    // The records now hold the sectors, so the old backup gets them too.
    other.restart_from_backup(&old_backup);
    other.recover_restored();
    production.restart_from_backup(&old_backup);
    production.recover_restored();
    for name in KEYS {
        assert!(checker.exhaust_key(&other, 1, name) > 0);
        assert!(checker.exhaust_key(&production, 0, name) > 0);
    }
}

#[test]
#[ignore = "needs release 0.4.0: run .ci/run, or set LEAFSIGN_PREVIOUS_BINARY"]
fn loss_of_the_stores_during_the_upgrade_gives_no_leaf_of_the_old_release_away() {
    let (mut site, mut checker) = start_previous_release();
    let stores_copy = site.get_path("stores-copy");
    site.fixture.cluster.set_binary(get_current_binary());
    for node in &site.cluster.ledgers[..2] {
        node.restart();
        site.cluster.wait_until_ready();
    }
    checker.sign_round(&site, 0, KEYS);
    site.cluster.ledgers[..2].iter().for_each(|node| node.kill());
    copy_directory(site.get_store_parent(), &stores_copy);
    site.run_shell(&format!("rm {:?}/*/*", site.get_store_parent()));
    site.cluster.ledgers[..2].iter().for_each(|node| node.start());
    let command = format!("{} --accept-key-loss one,two", format_generation_command(1));
    site.assert_failure(&command, 1, "Restart every replica on this release");

    site.kill_nodes();
    site.start_nodes();
    site.assert_failure(&format_generation_command(1), 1, "--accept-key-loss one,two");

    // The refusals have changed nothing, so the upgrade ends when the stores return.
    site.kill_nodes();
    copy_directory(&stores_copy, site.get_store_parent());
    site.restart_all_nodes();
    wait_for_sectors(&site);
    checker.sign_round(&site, 0, KEYS);
    site.take_backup("backup");
    site.lose_stores();
    site.start_nodes();
    site.start_generation(1, "");
    checker.sign_round(&site, 1, KEYS);
}

#[test]
#[ignore = "needs release 0.4.0: run .ci/run, or set LEAFSIGN_PREVIOUS_BINARY"]
fn sectors_wait_for_a_store_that_the_old_release_left_unfenced() {
    let (first, mut checker) = start_previous_release();
    let old_backup = first.take_backup("old-backup");
    first.kill_nodes();
    let (stores, hidden) = (first.get_store_parent(), first.get_path("hidden"));
    first.run_shell(&format!("mv {stores:?} {hidden:?}; touch {stores:?}"));

    let mut site = first.create_empty_site_with_binary(&get_previous_binary());
    site.restart_from_backup(&old_backup);
    let arguments =
        "recover --restored --stores-lost --no-earlier-restore --yes --accept-key-loss one,two";
    site.cluster.run_command(arguments.split(' '));
    site.cluster.wait_until_ready();
    checker.create_key(&site, 0, "later", ONE_LEVEL);
    site.fixture.cluster.upgrade_replicas(get_current_binary());
    site.cluster.get_signer(0).restart();
    site.cluster.wait_until_ready();
    let urls = &first.cluster.reservation_stores;
    for url in &urls[..2] {
        site.cluster.run_command(["cluster", "declare-destroyed", url]);
    }
    checker.sign_round(&site, 0, &["later"]);
    let status = site.run_shell("leafsign cluster status || true");
    assert!(status.contains(&urls[2]), "{status}");
    assert_eq!(site.run_json("key status later")["recovery_leaves"], 0);

    first.run_shell(&format!("rm {stores:?}; mv {hidden:?} {stores:?}; rm {stores:?}/[01]/*"));
    wait_until("the key has its sectors", || {
        (site.run_json("key status later")["recovery_leaves"] == 128).then_some(())
    });
    checker.sign_round(&site, 0, &["later"]);
}

#[test]
#[ignore = "needs release 0.4.0: run .ci/run, or set LEAFSIGN_PREVIOUS_BINARY"]
fn keys_that_the_old_release_used_past_seven_eighths_keep_their_sectors_in_a_restore() {
    let mut production = Site::start_with_binary(&get_previous_binary());
    let mut checker = SignatureChecker::default();
    // An eighth of the leaves above the ceiling is 14 leaves with one level, and no whole lower tree.
    checker.create_key_with_sectors(
        &production,
        "one",
        KeyShape { recovery_leaves: Some(14), ..ONE_LEVEL },
    );
    checker.create_key_with_sectors(
        &production,
        "two",
        KeyShape { recovery_leaves: Some(0), ..SMALL_TWO_LEVELS },
    );
    let old_backup = production.take_backup("old-backup");
    for name in KEYS {
        assert_eq!(checker.sign_batch(&production, 0, name, 906).unwrap(), 906);
    }
    upgrade_site(&mut production);
    let other = production.create_empty_site();
    other.restart_from_backup(&production.take_backup("backup"));
    other.start_generation(1, "--accept-key-loss two");
    assert_eq!(["one", "two"].map(|name| checker.exhaust_key(&other, 1, name)), [7, 0]);

    // By this backup's counters, both keys would get the sectors of a new key.
    production.restart_from_backup(&old_backup);
    production.recover_restored();
    wait_for_sectors(&production);
    for (name, recovery_leaves) in [("one", 14), ("two", 0)] {
        let status = production.run_json(&format!("key status {name}"));
        assert_eq!(status["recovery_leaves"], recovery_leaves);
        assert!(checker.exhaust_key(&production, 0, name) > 0);
    }
}

/// Returns a site of release 0.4.0 whose `KEYS` have signed one round.
fn start_previous_release() -> (Site, SignatureChecker) {
    let site = Site::start_with_binary(&get_previous_binary());
    let mut checker = SignatureChecker::default();
    checker.create_key(&site, 0, "one", ONE_LEVEL);
    checker.create_key(&site, 0, "two", SMALL_TWO_LEVELS);
    checker.sign_round(&site, 0, KEYS);
    (site, checker)
}

fn upgrade_site(site: &mut Site) {
    site.fixture.cluster.upgrade_replicas(get_current_binary());
    site.cluster.get_signer(0).restart();
    site.cluster.wait_until_ready();
    wait_for_sectors(site);
}

/// A backup holds the sectors only once the records have accepted them.
fn wait_for_sectors(site: &Site) {
    wait_until("a backup has every key's sectors", || {
        let backup = site.take_backup("probe");
        let report =
            site.cluster.run_command("cluster verify-backup --backup probe --json".split(' '));
        let report: serde_json::Value = serde_json::from_str(&report).unwrap();
        std::fs::remove_dir_all(backup).unwrap();
        (report["sectorless_key_count"] == 0).then_some(())
    });
}
