use leafsign_testkit::model::lease_and_timeout::{REGION_NAMES, Scheme, Workload, simulate_scheme};

const ONE_HOT_KEY: Workload = Workload {
    seed: 1,
    signer_count: 6,
    key_count: 1,
    requests_per_second: 1200,
    duration_seconds: 20,
    lease_duration_ms: 2000,
    lease_timeout_ms: 10_000,
    kill_count: 0,
    retry_probability: 0.0,
    snapshot_and_revert_us: None,
};
const CHURN: Workload =
    Workload { key_count: 100, kill_count: 20, retry_probability: 0.001, ..ONE_HOT_KEY };

#[test]
fn lease_saves_the_round_trip() {
    let get_medians = |scheme| {
        [0, 1, 2].map(|region| simulate_scheme(scheme, ONE_HOT_KEY).get_percentile_us(region, 50))
    };
    assert_eq!(get_medians(Scheme::Binding), [65_000, 65_000, 80_000]);
    assert_eq!(get_medians(Scheme::LeaseAndTimeout), [0, 0, 0]);
}

#[test]
fn only_lease_and_timeout_reuses_leaves_after_memory_snapshot() {
    let workload =
        Workload { snapshot_and_revert_us: Some((5_000_000, 17_000_000)), ..ONE_HOT_KEY };
    let reuses = simulate_scheme(Scheme::LeaseAndTimeout, workload).reuses;
    println!("{} leaves reused, first {:?}", reuses.len(), reuses.first());
    assert!(!reuses.is_empty());
    assert!(simulate_scheme(Scheme::LeaseAndTimeout, ONE_HOT_KEY).reuses.is_empty());
    assert!(simulate_scheme(Scheme::Binding, workload).reuses.is_empty());
}

#[test]
fn only_lease_and_timeout_wastes_leaves_and_changes_retries_under_churn() {
    compare_schemes(&[CHURN]);
}

#[test]
#[ignore = "takes minutes"]
fn only_lease_and_timeout_wastes_leaves_on_release_day() {
    let release_day =
        Workload { signer_count: 60, requests_per_second: 12_000, duration_seconds: 300, ..CHURN };
    let settings = [
        (1, 10, 2000, 10_000),
        (1, 1000, 2000, 10_000),
        (1, 1000, 250, 10_000),
        (1000, 10, 2000, 10_000),
        (1000, 1000, 2000, 10_000),
        (1000, 1000, 30_000, 120_000),
    ];
    let create_workload = |(key_count, kill_count, lease_duration_ms, lease_timeout_ms)| Workload {
        key_count,
        kill_count,
        lease_duration_ms,
        lease_timeout_ms,
        ..release_day
    };
    compare_schemes(&settings.map(create_workload));
}

fn compare_schemes(workloads: &[Workload]) {
    for &workload in workloads {
        println!("{workload:?}");
        for scheme in [Scheme::Binding, Scheme::LeaseAndTimeout] {
            let outcome = simulate_scheme(scheme, workload);
            let latencies_ms = [0, 1, 2].map(|region| {
                [50, 99].map(|percent| outcome.get_percentile_us(region, percent) / 1000)
            });
            let counts = [
                outcome.wasted_by_kill,
                outcome.wasted_by_timeout,
                outcome.differing_retry_count,
                outcome.retry_count,
            ];
            let waiting_count =
                outcome.latencies_us.iter().flatten().filter(|latency_us| **latency_us > 0).count();
            println!(
                "{scheme:?}: p50 and p99 in {REGION_NAMES:?} {latencies_ms:?} ms; {waiting_count} waited"
            );
            println!("wasted by kill, wasted by timeout, differing retries, retries: {counts:?}");
            assert!(outcome.reuses.is_empty() && outcome.retry_count > 0);
            assert_eq!(
                outcome.unaccounted_count,
                outcome.wasted_by_kill + outcome.wasted_by_timeout
            );
            assert_eq!(outcome.unaccounted_count > 0, scheme == Scheme::LeaseAndTimeout);
            assert_eq!(outcome.differing_retry_count > 0, scheme == Scheme::LeaseAndTimeout);
        }
    }
}
