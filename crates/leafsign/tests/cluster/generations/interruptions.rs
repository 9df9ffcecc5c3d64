//! A recovery into a generation that is killed at each step and repeated, or that starts during a move.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use leafsign_testkit::cluster::{WAIT_TIMEOUT, wait_until};

use super::fixture::{KeyShape, ONE_LEVEL, SignatureChecker, Site, TWO_LEVELS};
use super::{KEYS, RESTORED, start_production};
use crate::recovery_fixture::{format_generation_command, list_directory_stores};

const FIRST_STEPS: [(&str, usize, u64); 4] =
    [("record", 1, 0), ("record", 2, 0), ("head-", 1, 0), ("head-", 2, 0)];

#[test]
fn recovery_that_is_killed_during_its_placeholders_is_repeated_with_its_number() {
    check_interruptions(&FIRST_STEPS, 1);
}

#[test]
fn recovery_that_is_killed_during_its_claims_is_repeated_with_its_number() {
    check_interruptions(&FIRST_STEPS, 2);
}

#[test]
fn recovery_that_is_killed_after_its_claims_reuses_no_leaf() {
    check_interruptions(&[0, 5, 20, 80, 400].map(|delay_ms| ("head-", 3, delay_ms)), 2);
}

/// Each step starts a generation, and kills the replicas and the command `delay_ms` after the stores
/// hold `object_count` objects whose names start with `prefix`, and that were written `write_count` times.
fn check_interruptions(steps: &[(&str, usize, u64)], write_count: usize) {
    let (site, mut checker) = (Site::start(), SignatureChecker::default());
    checker.create_key(&site, 0, "one", KeyShape { recovery_leaves: Some(768), ..ONE_LEVEL });
    checker.create_key(&site, 0, "two", KeyShape { recovery_leaves: Some(16_384), ..TWO_LEVELS });
    let backup = site.take_backup("backup");
    checker.sign_round(&site, 0, KEYS);
    for (generation, (prefix, object_count, delay_ms)) in (1..).zip(steps) {
        site.lose_stores();
        site.restart_from_backup(&backup);
        let command = format_generation_command(generation);
        let process = site.cluster.spawn_command(command.split(' ').skip(1));
        wait_for_objects(&site, prefix, *object_count, write_count);
        std::thread::sleep(Duration::from_millis(*delay_ms));
        site.cluster.ledgers.iter().for_each(|node| node.pause());
        drop(process);
        site.kill_nodes();
        site.start_nodes();

        // Once the generation has started, its number is refused, and its stores serve a restore.
        let error = site.find_error(&command);
        eprintln!("after {object_count} of {prefix} and {delay_ms} ms: {error:?}");
        if let Some(error) = error {
            assert!(error.contains(&format!("shows generation {generation}")), "{error}");
            site.run_shell(RESTORED);
        }
        site.cluster.wait_until_ready();
        checker.sign_round(&site, generation, KEYS);

        site.restart_from_backup(&backup);
        site.assert_failure(&command, 1, &format!("generation {generation}"));
        site.recover_restored();
        checker.sign_round(&site, generation, KEYS);
    }
}

/// The replicas restart with the other stores, so only the operator's directory shows the first claim.
#[test]
fn interrupted_recovery_is_not_repeated_with_its_number_on_other_stores() {
    let (site, mut checker) = start_production();
    let (backup, other) = (site.take_backup("backup"), site.create_empty_site());
    site.lose_stores();
    site.restart_from_backup(&backup);
    let command = format_generation_command(1);
    let process = site.cluster.spawn_command(command.split(' ').skip(1));
    wait_for_objects(&site, "head-", 1, 1);
    drop(process);
    site.kill_nodes();
    for node in &site.cluster.ledgers {
        let config = std::fs::read_to_string(&node.config_path).unwrap();
        let [first, second] = [&site, &other].map(|it| it.get_store_parent().to_str().unwrap());
        assert!(config.contains(first), "{config}");
        std::fs::write(&node.config_path, config.replace(first, second)).unwrap();
    }
    site.restart_from_backup(&backup);
    site.assert_failure(&command, 1, "may have claimed generation 1 on other stores");
    site.start_generation(2, "");
    checker.sign_round(&site, 2, KEYS);
}

/// The peers stop during the claims, so the first entry waits for them, as it does for a long copy.
#[test]
fn repeated_command_waits_for_the_starting_generation_and_writes_its_receipt() {
    let (site, mut checker) = start_production();
    let backup = site.take_backup("backup");
    site.lose_stores();
    site.restart_from_backup(&backup);
    let (command, peers) =
        (format_generation_command(1), [0, 2].map(|it| site.cluster.get_ledger(it)));
    let process = site.cluster.spawn_command(command.split(' ').skip(1));
    wait_for_objects(&site, "head-", 1, 2);
    peers.iter().for_each(|node| node.kill());
    wait_until("the coordinator has logged the first entry", || {
        let status = site.cluster.get_cluster_status();
        (status["replicas"][1]["status"]["last_log"]["term"]["number"] == 0
            && status["replicas"][1]["status"]["last_log"]["term"]["epoch"]
                != status["replicas"][1]["status"]["generation"]["origin"])
            .then_some(())
    });
    drop(process);

    let process = site.cluster.spawn_command(command.split(' ').skip(1));
    wait_until("the command waits", || {
        process.read_log().contains("only waits for it").then_some(())
    });
    peers.iter().for_each(|node| node.start());
    assert!(process.wait_for_exit().success(), "{}", process.read_log());
    site.run_shell(&format!("ls {:?}/receipt-*.json", site.cluster.directory()));
    site.cluster.wait_until_ready();
    checker.sign_round(&site, 1, KEYS);
}

/// Polls far more often than `wait_until`, since one step of a claim takes about a millisecond.
fn wait_for_objects(site: &Site, prefix: &str, object_count: usize, write_count: usize) {
    let (start_time, mut contents) = (Instant::now(), [(); 3].map(|()| BTreeSet::new()));
    let mut has_object = |index: &usize| {
        let name = if prefix == "record" { prefix.into() } else { format!("{prefix}{index}") };
        let bytes = std::fs::read(site.get_store_parent().join(index.to_string()).join(name));
        contents[*index].extend(bytes.ok().filter(|bytes| !bytes.is_empty()));
        contents[*index].len() >= write_count
    };
    while (0..3).filter(&mut has_object).count() < object_count {
        assert!(start_time.elapsed() < WAIT_TIMEOUT, "fewer than {object_count} of {prefix} exist");
        std::thread::sleep(Duration::from_micros(100));
    }
}

#[test]
fn generation_on_the_destination_of_an_unfinished_move_reuses_no_leaf() {
    let (mut production, mut checker) = start_production();
    let backup = production.take_backup("backup");
    let other = production.create_empty_site();
    production.fixture.cluster.reservation_stores = list_directory_stores(other.get_store_parent());
    production.cluster.write_spec();
    // The move cannot finish without the head of this replica.
    production.cluster.get_ledger(2).kill();
    let command = production.cluster.spawn_command(["cluster", "move-stores", "spec.toml"]);
    wait_for_objects(&other, "head-", 2, 1);
    checker.sign_round(&production, 0, KEYS);
    drop(command);

    other.restart_from_backup(&backup);
    other.assert_failure(&format_generation_command(1), 1, "--take-over");
    checker.sign_round(&production, 0, KEYS);
    other.start_generation(1, "--take-over");
    checker.sign_round(&other, 1, KEYS);
    production.cluster.get_ledger(2).start();
    wait_until("the first cluster is sealed", || {
        assert_eq!(production.post_message(0, "one", "late", b"late").status, 503);
        (production.cluster.get_cluster_status()["state"] == "sealed").then_some(())
    });
    checker.sign_round(&other, 1, KEYS);
}
