//! Faults under load, checked from the clients' side. These tests assert safety and completion,
//! never speed; the `fault-run` binary runs the same scenarios at full size.

use std::time::Duration;

use clap::ValueEnum;
use leafsign_bench::report::Report;
use leafsign_testkit::faults::network::Loss;
use leafsign_testkit::faults::overload::{SlowLinks, run_slow_links};
use leafsign_testkit::faults::schedule::{
    FaultKind, Step, create_standard_schedule, draw_schedule,
};
use leafsign_testkit::faults::{FaultRun, RunConfig, StoreKind, scenarios};
use rand::SeedableRng;
use rand::rngs::StdRng;

const POWER_LOSS: Step = Step {
    time: Duration::from_secs(3),
    kind: FaultKind::LeaderPowerLoss,
    duration: Duration::from_secs(2),
};

fn create_config(seed: u64) -> RunConfig {
    RunConfig::for_test(env!("CARGO_BIN_EXE_leafsign"), seed)
}

fn run_schedule(config: RunConfig, steps: &[Step]) -> Report {
    let mut run = FaultRun::start_cluster(config);
    run.start_load();
    run.run_schedule(steps, Duration::from_secs(2));
    run.finish()
}

#[track_caller]
fn assert_promises_hold(report: &Report) {
    println!("{report}");
    assert_eq!(report.violations.count(), 0);
    assert_eq!(report.total.failed_count, 0);
    assert_eq!(report.total.skipped_leaves, 0);
    let coverage = &report.coverage;
    assert_eq!(coverage.independently_verified, coverage.signatures);
    assert!(
        coverage.retries > 0 && coverage.status_samples > 0 && coverage.ledger_lookups > Some(0)
    );
}

#[test]
fn survives_release_day_schedule_with_five_replicas() {
    let report = run_schedule(
        RunConfig { replicas: 5, stores: StoreKind::S3, ..create_config(1) },
        &create_standard_schedule(0.1),
    );
    assert_promises_hold(&report);
    assert!(report.coverage.isolated_attempts > 0);
}

#[test]
fn survives_every_fault_in_seeded_order_with_three_replicas() {
    let seed = 2;
    let steps = draw_schedule(
        FaultKind::value_variants(),
        Duration::from_secs(3),
        &mut StdRng::seed_from_u64(seed),
    );
    assert_promises_hold(&run_schedule(create_config(seed), &steps));
}

#[test]
fn frozen_signer_loses_its_leaves_and_reuses_none() {
    let config = RunConfig { signers: 3, params: "h10w2/h15w2".into(), ..create_config(3) };
    assert_promises_hold(&scenarios::run_frozen_signer(config, Duration::from_secs(6)));
}

#[test]
fn signer_snapshots_reuse_no_leaf() {
    assert_promises_hold(&scenarios::run_signer_snapshots(RunConfig {
        signers: 3,
        ..create_config(4)
    }));
}

#[test]
fn signer_churn_loses_no_leaf() {
    let config = RunConfig { params: "h10w2/h5w2".into(), ..create_config(5) };
    let (report, _) = scenarios::run_signer_churn(config, 30, Duration::from_millis(400));
    assert_promises_hold(&report);
}

#[test]
fn heavy_loss_and_reordering_fail_no_request() {
    let loss = Loss { loss_percent: 5.0, reorder_percent: 2.0, ..Loss::default() };
    assert_promises_hold(&run_schedule(RunConfig { loss, ..create_config(7) }, &[POWER_LOSS]));
}

#[test]
fn firewall_that_blocks_udp_fails_no_request() {
    let loss = Loss { block_udp: true, ..Loss::default() };
    assert_promises_hold(&run_schedule(RunConfig { loss, ..create_config(8) }, &[POWER_LOSS]));
}

#[test]
fn slow_links_between_replicas_fail_no_request() {
    let links = SlowLinks { bandwidth: 40_000, seconds: 4, region: None };
    assert_promises_hold(&run_slow_links(create_config(6), &links));
}
