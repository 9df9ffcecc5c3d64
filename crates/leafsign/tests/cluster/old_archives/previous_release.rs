//! The rolling upgrade of a cluster of the real release 0.4.0 that has records of release 0.3.0.

use std::path::Path;
use std::process::Command;

use leafsign_testkit::cluster::{Process, get_previous_binary};

use super::*;
use crate::operations_dev::wait_for_line;

fn create_command(fixture: &Fixture, binary: &Path, args: &str) -> Command {
    let mut command = Command::new(binary);
    command.args(args.split(' ')).current_dir(fixture.get_path());
    command.env("LEAFSIGN_OPERATOR_CONFIG", "cluster/operator.toml");
    command
}

#[test]
#[ignore = "needs release 0.4.0: run .ci/run, or set LEAFSIGN_PREVIOUS_BINARY"]
fn verifies_and_repairs_during_a_rolling_upgrade_without_a_failed_request() {
    let (fixture, previous_binary) = (Fixture::extract("0.4.0", "raised"), get_previous_binary());
    let current_binary = Path::new(env!("CARGO_BIN_EXE_leafsign"));
    let create_process =
        |name: &str| Process::new(name, fixture.get_path().join(format!("{name}.log")));
    // This writes the nodes' files with this test's ports.
    let dev = create_process("dev").with_graceful_drop();
    dev.spawn(&mut create_command(
        &fixture,
        &previous_binary,
        &fixture.format_dev_args("--nothing-lost"),
    ));
    wait_for_line(&dev, "ready");
    assert!(dev.terminate().success());

    let nodes =
        ["ledger-0", "ledger-1", "ledger-2", "signer-0"].map(|name| (name, create_process(name)));
    let start_node = |(name, process): &(&str, Process), binary: &Path| {
        let args = format!("{} --config cluster/{name}/config.toml", &name[..6]);
        process.spawn(&mut create_command(&fixture, binary, &args));
    };
    nodes.iter().for_each(|node| start_node(node, &previous_binary));
    expect_success(&mut create_command(&fixture, &previous_binary, "recover --nothing-lost"));
    fixture.run("cluster status --wait");
    fixture.run("team resume suspended");

    let original = read_records(fixture.get_data_directory(0));
    let misplacements = &list_misplacements(&original)[..1];
    std::thread::scope(|scope| {
        let upgrade = scope.spawn(|| {
            for (slot, node) in nodes[..3].iter().enumerate() {
                assert!(node.1.terminate().success());
                if slot == 1 {
                    misplace_binding(&fixture, slot, &misplacements[0]);
                }
                start_node(node, current_binary);
                if slot != 1 {
                    fixture.run("cluster status --wait");
                    continue;
                }
                wait_until("the status advises to continue, and the replica votes", || {
                    let status = get_status(&fixture);
                    let is_advised =
                        status["advice"].as_str()?.contains("Upgrade the remaining replicas");
                    let is_confirmed =
                        status["replicas"][1]["status"]["acknowledged"]["index"].as_u64()? > 0;
                    (is_advised && is_confirmed).then_some(())
                });
            }
            wait_for_anchor(&fixture);
        });
        while !upgrade.is_finished() {
            fixture.check_retries(&fixture.manifest.requests);
        }
    });
    assert!(nodes[1].1.read_log().contains(FAILED_CHECK));
    assert_restored(&fixture, &original, misplacements);
    fixture.check_new_leaves(&KEYS);
    assert!(nodes.iter().all(|(_, process)| !process.read_log().contains("ignoring a frame")));
}
