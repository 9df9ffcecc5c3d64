//! Generations with different numbers share no leaf, whatever the other clusters, stores and clocks do.

mod capacity;
pub mod fixture;
mod interruptions;
mod previous_release;

use leafsign_bench::check::ViolationKind;
use leafsign_testkit::cluster::{Node, copy_directory, wait_until};

use self::fixture::{ONE_LEVEL, SMALL_TWO_LEVELS, SignatureChecker, Site, TWO_LEVELS};
use crate::recovery_fixture::{
    format_generation_command, list_directory_stores, start_with_clock_offset,
};

const KEYS: &[&str] = &["one", "two"];
const LATER_KEYS: &[&str] = &["later-one", "later-two"];
const RESTORED: &str = "leafsign recover --restored --stores-intact --take-over --yes";

/// Returns a site whose `KEYS` have signed one round.
fn start_production() -> (Site, SignatureChecker) {
    let (site, mut checker) = (Site::start(), SignatureChecker::default());
    checker.create_key(&site, 0, "one", ONE_LEVEL);
    checker.create_key(&site, 0, "two", TWO_LEVELS);
    checker.sign_round(&site, 0, KEYS);
    (site, checker)
}

#[test]
fn three_running_generations_exhaust_their_sectors_without_a_reuse() {
    let (production, mut checker) = (Site::start(), SignatureChecker::default());
    let keys = [("one", ONE_LEVEL), ("two", SMALL_TWO_LEVELS)];
    keys.iter().for_each(|(name, shape)| checker.create_key(&production, 0, name, *shape));
    let backup = production.take_backup("backup");
    checker.sign_round(&production, 0, KEYS);
    let first = production.start_generation_elsewhere(&backup, 1);
    checker.sign_round(&first, 1, KEYS);
    let second = production.start_generation_elsewhere(&backup, 2);
    for (name, round_len) in [("one", 3), ("two", 40)] {
        assert_eq!(checker.exhaust_key(&production, 0, name), 896 - round_len);
        assert_eq!(checker.exhaust_key(&first, 1, name), 64 - round_len);
        assert_eq!(checker.exhaust_key(&second, 2, name), 32);
    }

    // Neither a restore nor a change of the held leaves releases the next sector.
    production.restart_from_backup(&backup);
    production.assert_failure(RESTORED, 1, "--accept-key-loss one,two");
    production.run_shell(&format!("{RESTORED} --accept-key-loss one,two"));
    production.cluster.wait_until_ready();
    for name in KEYS {
        production.run_shell(&format!("leafsign key release {name}"));
        assert_eq!(checker.exhaust_key(&production, 0, name), 0);
    }
}

#[test]
fn restores_on_the_stores_of_each_generation_in_turn_reuse_no_leaf() {
    let (production, mut checker) = start_production();
    let backup = production.take_backup("backup");
    checker.sign_round(&production, 0, KEYS);
    production.kill_nodes();
    let other = production.start_generation_elsewhere(&backup, 1);
    checker.sign_round(&other, 1, KEYS);
    let later_backup = other.take_backup("backup");

    production.restart_from_backup(&later_backup);
    production.assert_failure(RESTORED, 1, "shows generation 1");
    for (site, generation, backup) in [
        (&production, 0, &backup),
        (&other, 1, &backup),
        (&production, 0, &backup),
        (&other, 1, &later_backup),
    ] {
        site.restart_from_backup(backup);
        assert_eq!(site.recover_restored()["generation"], generation);
        checker.sign_round(&production, 0, KEYS);
        checker.sign_round(&other, 1, KEYS);
    }
}

#[test]
fn generation_moves_back_to_the_returned_stores_and_keeps_its_leaves() {
    let (production, mut checker) = start_production();
    let backup = production.take_backup("backup");
    checker.sign_round(&production, 0, KEYS);
    production.kill_nodes();
    let mut other = production.start_generation_elsewhere(&backup, 1);
    checker.sign_round(&other, 1, KEYS);
    other.fixture.cluster.reservation_stores.clone_from(&production.cluster.reservation_stores);
    other.cluster.write_spec();
    other.cluster.run_command(["cluster", "move-stores", "spec.toml"]);
    checker.sign_round(&other, 1, KEYS);
    other.run_shell(&format!("rm {:?}/0/*", production.get_store_parent()));
    other.cluster.run_command(["cluster", "refill-stores"]);
    checker.sign_round(&other, 1, KEYS);

    // The retired stores, and those of generation 0, now both show generation 1.
    other.run_shell(&format!("rm {:?}/receipt-*.json", other.cluster.directory()));
    other.restart_from_backup(&backup);
    other.assert_failure(RESTORED, 1, "has moved to other stores");
    other.assert_failure(&format_generation_command(1), 1, "shows generation 1");
    other.kill_nodes();
    production.start_nodes();
    production.assert_failure("leafsign recover --nothing-lost --take-over", 1, "");
    production.assert_failure(&format_generation_command(1), 1, "shows generation 1");
    assert_eq!(production.recover_restored()["generation"], 1);
    checker.sign_round(&production, 1, KEYS);
}

#[test]
fn backups_of_any_age_and_numbers_in_any_order_reuse_no_leaf() {
    let (site, mut checker) = start_production();
    let oldest = site.take_backup("oldest");
    checker.sign_round(&site, 0, KEYS);
    site.lose_stores();
    site.start_nodes();
    site.start_generation(1, "");
    checker.create_key(&site, 1, "later-one", ONE_LEVEL);
    checker.create_key(&site, 1, "later-two", TWO_LEVELS);
    let newer = site.take_backup("newer");
    let all_keys = &[KEYS, LATER_KEYS].concat()[..];
    checker.sign_round(&site, 1, all_keys);

    for (generation, backup, names) in
        [(4, &newer, all_keys), (2, &oldest, KEYS), (5, &newer, all_keys), (3, &newer, all_keys)]
    {
        site.lose_stores();
        site.restart_from_backup(backup);
        if backup == &newer {
            site.assert_failure(&format_generation_command(1), 1, "shows generation 1");
        }
        site.start_generation(generation, "");
        checker.sign_round(&site, generation, names);
    }
}

#[test]
fn key_that_one_generation_lacked_signs_again_on_its_stores() {
    let (production, mut checker) = start_production();
    let older = production.take_backup("older");
    checker.create_key(&production, 0, "later-one", ONE_LEVEL);
    checker.create_key(&production, 0, "later-two", TWO_LEVELS);
    let newer = production.take_backup("newer");
    let other = production.start_generation_elsewhere(&older, 1);
    checker.sign_round(&other, 1, KEYS);

    // The records of generation 1 have no ceiling for the later keys.
    other.restart_from_backup(&newer);
    assert_eq!(other.recover_restored()["generation"], 1);
    for (site, generation) in [(&production, 0), (&other, 1)] {
        checker.sign_round(site, generation, &[KEYS, LATER_KEYS].concat());
    }
}

#[test]
fn clone_on_copied_stores_signs_only_in_a_generation() {
    let (production, mut checker) = start_production();
    let clone = production.create_empty_site();
    production.cluster.list_nodes().for_each(|node| node.pause());
    copy_directory(production.get_store_parent(), clone.get_store_parent());
    std::fs::create_dir_all(clone.cluster.directory().join("data")).unwrap();
    for (original, copy) in production.cluster.list_nodes().zip(clone.cluster.list_nodes()) {
        copy_directory(&original.data_dir, &copy.data_dir);
    }
    production.cluster.list_nodes().for_each(|node| node.resume());
    checker.sign_round(&production, 0, KEYS);

    // The clone's log names the original's stores, which a second machine cannot reach.
    production.kill_nodes();
    let (stores, hidden) = (production.get_store_parent(), production.get_path("hidden"));
    production.run_shell(&format!("mv {stores:?} {hidden:?}; touch {stores:?}"));
    clone.start_nodes();
    for command in ["leafsign recover --nothing-lost --take-over", RESTORED] {
        clone.assert_failure(&format!("{command} --timeout 5"), 1, "");
    }
    assert_eq!(clone.post_message(0, "one", "clone", b"clone").status, 503);
    clone.start_generation(1, "");

    production.run_shell(&format!("rm {stores:?}; mv {hidden:?} {stores:?}"));
    production.restart_all_nodes();
    for _ in 0..2 {
        checker.sign_round(&clone, 1, KEYS);
        checker.sign_round(&production, 0, KEYS);
    }
}

#[test]
fn generations_with_every_clock_wrong_reuse_no_leaf() {
    let (site, mut checker) = start_production();
    let backup = site.take_backup("backup");
    checker.sign_round(&site, 0, KEYS);
    // The certificates are valid from a day ago, for a year.
    for (generation, offset) in [(1, "+300d"), (2, "-20h"), (3, "+0")] {
        site.lose_stores();
        site.load_backup(&backup);
        site.cluster.list_nodes().for_each(|node| start_with_clock_offset(node, offset));
        site.start_generation(generation, "");
        checker.sign_round(&site, generation, KEYS);

        site.restart_from_backup(&backup);
        assert_eq!(site.recover_restored()["generation"], generation);
        checker.sign_round(&site, generation, KEYS);
    }
}

/// Also the control of these tests: it shows that their checker detects a reuse.
#[test]
fn shows_limit_of_a_generation_number_that_is_used_twice() {
    let (production, mut checker) = start_production();
    let backup = production.take_backup("backup");
    production.kill_nodes();
    checker.sign_round(&production.start_generation_elsewhere(&backup, 1), 1, KEYS);
    let second = production.start_generation_elsewhere(&backup, 1);
    for name in KEYS {
        let violation = checker.sign_batch(&second, 1, name, 1).unwrap_err();
        assert_eq!(violation.kind, ViolationKind::LeafReused);
    }
}

#[test]
fn each_source_of_the_last_number_shows_the_generation() {
    let (production, mut checker) = start_production();
    let site = production.start_generation_elsewhere(&production.take_backup("backup"), 2);
    checker.sign_round(&site, 2, KEYS);
    assert_eq!(site.cluster.get_cluster_status()["generation"], 2);
    for (command, expected_text) in [
        ("cluster status", "generation: 2"),
        ("cluster receipt", "\"generation\": 2"),
        ("cluster backup --output-directory backup", "recovery generation 2"),
        ("cluster verify-backup --backup backup", "recovery generation 2"),
    ] {
        let output = site.run_shell(&format!("leafsign {command}"));
        assert!(output.contains(expected_text), "{command}: {output}");
    }
    for name in KEYS {
        site.write_file(name, name);
        site.write_file("public-key", site.get_public_key(name));
        site.run_shell(&format!("leafsign sign --key {name} {name}"));
        assert_eq!(
            site.run_json(&format!("verify --public-key public-key {name}"))["generation"],
            2
        );
    }

    // In an outage, the sealed replicas still show it.
    site.lose_stores();
    site.start_nodes();
    site.assert_failure(&format_generation_command(2), 1, "at least 3");
    assert_eq!(site.cluster.get_cluster_status()["highest_generation"], 2);
}

#[test]
fn disk_of_a_later_generation_seals_the_earlier_one_and_the_status_names_it() {
    let (production, mut checker) = start_production();
    let backup = production.take_backup("backup");
    production.kill_nodes();
    let other = production.start_generation_elsewhere(&backup, 1);
    checker.sign_round(&other, 1, KEYS);
    other.kill_nodes();
    let (cluster, node) = (&production.cluster, production.cluster.get_ledger(1));
    node.wipe_data();
    copy_directory(&other.cluster.get_ledger(1).data_dir, &node.data_dir);
    cluster.list_nodes().filter(|it| it.name != node.name).for_each(Node::start);
    wait_until("the ledger accepts --nothing-lost", || {
        production.is_successful("leafsign recover --nothing-lost").then_some(())
    });
    cluster.wait_for_signers(&Vec::from_iter(&cluster.signers));
    checker.sign_round(&production, 0, KEYS);

    for change in [Node::start, Node::kill] {
        change(node);
        let status = wait_until("the ledger is sealed", || {
            Some(cluster.get_cluster_status()).filter(|status| status["state"] == "sealed")
        });
        let expected = "A node or a store shows generation 1, which may have replaced this ledger";
        assert!(status["advice"].as_str().unwrap().starts_with(expected), "{status}");
    }

    // The runbook's return to the later generation.
    production.kill_nodes();
    let urls = list_directory_stores(other.get_store_parent());
    cluster
        .ledgers
        .iter()
        .for_each(|it| it.edit_config([("reservation_stores", urls.clone().into())]));
    production.start_nodes();
    assert_eq!(production.recover_restored()["generation"], 1);
    checker.sign_round(&production, 1, KEYS);
}

#[test]
fn ledger_abandons_the_generation_that_sealed_it_and_keeps_its_number() {
    let (production, mut checker) = start_production();
    let other = production.start_generation_elsewhere(&production.take_backup("backup"), 1);
    checker.sign_round(&other, 1, KEYS);
    other.kill_nodes();
    let (cluster, node) = (&production.cluster, production.cluster.get_ledger(1));
    node.kill();
    node.wipe_data();
    copy_directory(&other.cluster.get_ledger(1).data_dir, &node.data_dir);
    node.start();
    wait_until("the other replicas have applied the seal", || {
        let status = cluster.get_cluster_status();
        [0, 2]
            .iter()
            .all(|index| {
                status["replicas"][index]["status"]["readiness"].to_string().contains("rolled back")
            })
            .then_some(())
    });
    node.kill();
    node.wipe_data();
    node.start();

    let expected = "the ledger's seal shows generation 1";
    wait_until("only the seal shows generation 1", || {
        let error = production.find_error(&format!("{} --dry-run", format_generation_command(1)));
        error.expect("generation 1 is used").contains(expected).then_some(())
    });
    assert_eq!(cluster.get_cluster_status()["highest_generation"], 1);
    production.assert_failure("leafsign recover --restored --take-over --yes", 1, expected);
    let output = production.run_shell(&format!("{RESTORED} --abandon-generation 1 2>&1"));
    assert!(output.contains("this restore abandons generation 1"), "{output}");
    cluster.wait_until_ready();
    checker.sign_round(&production, 0, KEYS);

    production.lose_stores();
    production.start_nodes();
    production.assert_failure(&format_generation_command(1), 1, "restore shows generation 1");
    production.start_generation(2, "");
    checker.sign_round(&production, 2, KEYS);
}

#[test]
fn backup_shows_a_generation_whose_restore_points_it_cannot_restore() {
    let (site, mut checker) = start_production();
    let backup = site.take_backup("backup");
    site.lose_stores();
    site.restart_from_backup(&backup);
    site.start_generation(1, "");
    checker.sign_round(&site, 1, KEYS);
    site.take_backup("backup");
    // The second step leaves only the checkpoint of generation 1.
    for prefix in ["archive", "manifest"] {
        site.run_shell(&format!("rm $(ls {backup:?}/{prefix}-* | tail -1)"));
        let output =
            site.run_shell(&format!("leafsign cluster verify-backup --backup {backup:?} 2>&1"));
        assert!(output.contains("was in recovery generation 0"), "{output}");
        assert!(output.contains("are of recovery generation 1"), "{output}");
    }

    site.lose_stores();
    site.restart_from_backup(&backup);
    site.assert_failure(&format_generation_command(1), 1, "shows generation 1");
    assert_eq!(site.cluster.get_cluster_status()["highest_generation"], 1);
    site.start_generation(2, "");
    checker.sign_round(&site, 2, KEYS);
}
