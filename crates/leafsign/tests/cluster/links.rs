//! What an operator sees of the links between nodes, and the limits of a replica's port.

use std::net::TcpStream;
use std::process::Command;

use leafsign_testkit::cluster::wait_until;
use leafsign_testkit::faults::{FaultRun, RunConfig};

use crate::operations::read_metric;
use crate::signing_fixture::{Fixture, create_builder};

#[test]
fn status_and_metrics_name_a_link_whose_udp_is_blocked() {
    let config = RunConfig { signers: 3, ..RunConfig::for_test(env!("CARGO_BIN_EXE_leafsign"), 1) };
    let run = FaultRun::start_cluster(config);
    let replica = run.cluster.get_ledger(0);
    let wait_for_metric = |series: &str, is_expected: fn(f64) -> bool| {
        wait_until(series, || read_metric(replica, series).filter(|value| is_expected(*value)))
    };
    wait_for_metric(r#"leafsign_link_path{peer="ledger-2",path="udp"}"#, |value| value == 1.0);
    wait_for_metric(r#"leafsign_link_round_trip_seconds{peer="ledger-2"}"#, |value| value > 0.079);
    wait_for_metric(r#"leafsign_link_window_bytes{peer="ledger-2"}"#, |value| value > 0.0);

    run.network.update_conditions(|sender, receiver, conditions| {
        conditions.loss.block_udp = sender == "ledger-0" && receiver.ends_with("-1");
    });
    wait_for_metric(r#"leafsign_link_degraded{peer="ledger-1"}"#, |value| value == 1.0);
    wait_until("the status names both links", || {
        let status = run.cluster.run_operator_command(["cluster", "status"]);
        let is_named = |peer| status.contains(&format!("link from ledger-0 to {peer} uses TCP"));
        (is_named("ledger-1") && is_named("signer-1") && !is_named("ledger-2")).then_some(())
    });
}

#[test]
fn replica_with_few_descriptors_survives_more_connections() {
    leafsign_testkit::raise_open_file_limit();
    let fixture = Fixture::start_with(create_builder(), "h5w2/h5w2");
    let replica = fixture.cluster.get_ledger(0);
    replica.kill();
    let original = replica.create_command();
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -n 1024 && exec "$0" "$@""#]).arg(original.get_program());
    replica.spawn(command.args(original.get_args()));
    fixture.cluster.wait_until_ready();

    // The replica closes the oldest connections, and all of them after 3 s.
    let connect_all = || (0..1100).map(|_| TcpStream::connect(replica.address).unwrap()).collect();
    let mut _connections: Vec<_> = connect_all();
    std::thread::scope(|scope| {
        let checkpoint = scope.spawn(|| replica.wait_for_checkpoint());
        while !checkpoint.is_finished() {
            std::thread::sleep(std::time::Duration::from_millis(500));
            _connections = connect_all();
        }
    });
    fixture.cluster.wait_until_ready();
    assert!(!replica.read_log().contains("Too many open files"), "{}", replica.read_log());
}
