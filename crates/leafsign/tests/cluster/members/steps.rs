//! No step of `cluster apply` or `cluster move-stores` leaves most heads with one replica or one store.

use std::path::Path;

use leafsign_testkit::cluster::{get_release_0_5_binary, wait_until};

use super::fixture::{APPLY, ChangingCluster};

const MOVE: &str = "leafsign cluster move-stores spec.toml";

/// Stops ledger-2, and writes a spec in which new machines take the stores 0 and 2, in that order.
fn lose_one_of_two_replaced_machines(cluster: &mut ChangingCluster) {
    cluster.stop_replica(2);
    cluster.write_spec_with_stores(&[1, 3, 4], &[0, 1, 2]);
}

fn list_steps(cluster: &ChangingCluster) -> Vec<String> {
    let plan = cluster.recorded.run_shell(&format!("{APPLY} --dry-run"));
    let steps = plan.lines().filter_map(|line| line.split_once(". ")?.1.split(',').next());
    steps.map(str::to_owned).collect()
}

#[test]
fn numbers_the_new_slots_so_that_two_replicas_always_vote() {
    let mut cluster = ChangingCluster::start();
    lose_one_of_two_replaced_machines(&mut cluster);
    let expected = ["remove ledger-2", "add ledger-3", "add ledger-4", "remove ledger-0"];
    assert_eq!(list_steps(&cluster), expected);
    // The machine of the lost region is the last one in the spec.
    let plan = cluster.recorded.run_shell(&format!("{APPLY} --dry-run"));
    let line = plan.lines().find(|line| line.contains("add ledger-3")).unwrap();
    assert!(line.contains(&cluster.get_cluster().ledgers[2].address.to_string()), "{plan}");
}

#[test]
fn keeps_two_replicas_if_one_stops_after_the_slots_are_numbered() {
    let mut cluster = ChangingCluster::start();
    cluster.write_spec_with_stores(&[1, 3, 4], &[0, 1, 2]);
    cluster.recorded.assert_failure(&format!("{APPLY} --timeout 5"), "do not answer");
    cluster.stop_replica(2);
    let expected = ["add ledger-3", "remove ledger-0", "remove ledger-2", "add ledger-4"];
    assert_eq!(list_steps(&cluster), expected);
    cluster.run_apply();
    cluster.recorded.assert_nothing_lost();
}

#[test]
fn shifts_the_heads_only_in_several_moves() {
    let mut cluster = ChangingCluster::start();
    let load = cluster.start_load();
    cluster.write_spec_with_stores(&[0, 1, 2], &[1, 2, 3]);
    cluster.recorded.assert_failure(MOVE, "list a new store in the position of the one");
    cluster.recorded.run_shell("sed -i '1i head_stores = [0, 1, 2]' spec.toml");
    assert_eq!(list_steps(&cluster).len(), 3);
    cluster.run_apply();
    load.finish(&cluster);
}

#[test]
fn moves_the_stores_after_an_addition_was_given_up() {
    let mut cluster = ChangingCluster::start();
    cluster.recorded.run_shell("cp spec.toml previous.toml");
    cluster.write_spec_with_stores(&[0, 1, 2, 3], &[0, 1, 2]);
    cluster.recorded.assert_failure(&format!("{APPLY} --timeout 5"), "do not answer");
    cluster.recorded.run_shell("leafsign cluster apply previous.toml");
    cluster.write_spec_with_stores(&[0, 1, 2], &[0, 1, 3]);
    cluster.recorded.run_shell(MOVE);
    cluster.assert_ready();
}

#[test]
fn refuses_other_commands_while_a_run_waits() {
    let mut cluster = ChangingCluster::start();
    cluster.write_spec(&[0, 1, 3]);
    let process = cluster.get_cluster().spawn_command(["cluster", "apply", "spec.toml"]);
    wait_until("the first run waits", || process.read_log().contains("Copy ").then_some(()));
    for command in [APPLY, "leafsign cluster init spec.toml --output-directory ."] {
        cluster.recorded.assert_failure(command, "another command");
    }
}

#[test]
#[ignore = "needs release 0.5.0: run .ci/run, or set LEAFSIGN_RELEASE_0_5_BINARY"]
fn leader_refuses_the_unsafe_plan_of_the_previous_release() {
    let mut cluster = ChangingCluster::start();
    lose_one_of_two_replaced_machines(&mut cluster);
    let nodes = &mut cluster.recorded.fixture.cluster;
    nodes.set_binary(&get_release_0_5_binary());
    let process = nodes.spawn_command(["cluster", "apply", "spec.toml"]);
    nodes.set_binary(Path::new(env!("CARGO_BIN_EXE_leafsign")));
    cluster.start_new_replicas();
    assert!(!process.wait_for_exit().success());
    assert!(process.read_log().contains("ledger-1 is the only replica"), "{}", process.read_log());
    // Its slots allow no safe order, so this release's command gives the new machines other ones.
    let expected = ["add ledger-5", "add ledger-6", "remove ledger-0"];
    assert_eq!(list_steps(&cluster), expected);
    cluster.recorded.assert_nothing_lost();
}

#[test]
#[ignore = "needs release 0.5.0: run .ci/run, or set LEAFSIGN_RELEASE_0_5_BINARY"]
fn takes_replicas_of_the_previous_release_through_safe_steps() {
    let mut cluster = ChangingCluster::start_with_binary(&get_release_0_5_binary());
    cluster.recorded.fixture.cluster.set_binary(Path::new(env!("CARGO_BIN_EXE_leafsign")));
    cluster.write_spec_with_stores(&[0, 1, 2, 3], &[1, 2, 3, 4]);
    cluster.recorded.run_shell("sed -i '1i head_stores = [0, 1, 2, 3]' spec.toml");
    assert!(list_steps(&cluster).iter().filter(|step| step.starts_with("move")).count() > 1);
    cluster.run_apply();
    cluster.recorded.assert_nothing_lost();
}
