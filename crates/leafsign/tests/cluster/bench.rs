//! `leafsign bench` as a user runs it, and the stand-in signers.

use std::time::Duration;

use leafsign_bench::traffic::{RequestStyle, TrafficOptions};
use leafsign_lms::{HashFamily, KeyParams};
use leafsign_protocol::TokenHash;
use leafsign_testkit::cluster::{Cluster, ClusterBuilder, expect_failure};
use leafsign_testkit::stand_ins::{Demand, Fleet, StandInConfig};
use serde_json::{Value, json};

fn start_cluster() -> Cluster {
    ClusterBuilder::new(env!("CARGO_BIN_EXE_leafsign")).signer_toml("threads = 1").start()
}

fn count_connections(cluster: &Cluster) -> f64 {
    crate::api_fixture::read_metric(cluster, "leafsign_signer_connections_total").unwrap()
}

fn run_for_json(cluster: &Cluster, line: &str) -> Value {
    serde_json::from_str(&cluster.run_command(line.split(' ').chain(["--json"]))).unwrap()
}

fn run_for_failure(cluster: &Cluster, line: &str) -> Value {
    let output = cluster.create_command(line.split(' ').chain(["--json"])).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn plain_run_sets_up_its_workload_and_can_be_repeated() {
    let cluster = start_cluster();
    for option in ["--batch 1", "--batch 5", "--connection-per-request", "--client http2"] {
        let line = format!("bench --rate 200 --duration 2 --params h10w2/h5w2 --teams 5 {option}");
        let earlier_count = count_connections(&cluster);
        let report = run_for_json(&cluster, &line);
        assert!(report["total"]["request_count"].as_u64().unwrap() > 100);
        assert_eq!(report["coverage"]["signatures"], report["total"]["request_count"]);
        assert_eq!(report["coverage"]["has_all_traffic"], true);
        let connection_count = count_connections(&cluster) - earlier_count;
        assert_eq!(connection_count > 100.0, option == "--connection-per-request");
    }
}

#[test]
fn requests_are_those_of_the_cli_in_ci_unless_an_option_differs() {
    let cluster = start_cluster();
    let list_bindings = |prefix: &str, options: &str| -> Vec<Value> {
        let line = format!(
            "bench --rate 100 --duration 1 --seed 1 --keys 1 --teams 2 --params h10w2/h5w2 \
             --name-prefix {prefix} --history {prefix} {options}"
        );
        run_for_json(&cluster, line.trim());
        run_for_json(&cluster, &format!("bench check {prefix} --ledger"));
        let export = cluster.run_command(["audit", "export", "--output", "-"]);
        let parse_binding = |line| serde_json::from_str::<Value>(line).unwrap()["binding"].take();
        let is_own =
            |binding: &Value| binding["key"].as_str().is_some_and(|key| key.starts_with(prefix));
        let bindings: Vec<_> = export.lines().map(parse_binding).filter(is_own).collect();
        assert!(bindings.len() > 50, "{export}");
        bindings
    };
    for (prefix, options) in [("single", ""), ("batch", "--batch 2")] {
        for binding in list_bindings(prefix, options) {
            let digest = binding["digest"].as_str().unwrap();
            assert_eq!(binding["request_id"], format!("sha256:{digest}"));
            assert!(binding["annotations"]["file"].as_str().unwrap().ends_with(".bin"));
            assert_eq!(
                binding["annotations"]["commit"].as_str(),
                binding["claims"]["sha"].as_str()
            );
            assert!(binding["claims"]["repository"].is_string(), "{binding}");
        }
    }
    for binding in list_bindings("chosen", "--request-style chosen-id --static-tokens") {
        let request_id = binding["request_id"].as_str().unwrap();
        assert_eq!(binding["annotations"]["file"], format!("{request_id}.bin"));
        assert!(binding["claims"]["sha"].is_null(), "{binding}");
    }
    assert!(!cluster.run_command(["login-rule", "list"]).contains("bench-"));
}

#[test]
fn warm_up_of_mixed_clients_is_checked_but_not_timed() {
    let cluster = start_cluster();
    let line =
        "bench --rate 200 --duration 1 --warm-up 2 --params h10w2/h5w2 --client mixed --seed 1";
    let report = run_for_json(&cluster, line);
    let timed_count = report["total"]["request_count"].as_u64().unwrap();
    let checked_count = report["coverage"]["signatures"].as_u64().unwrap();
    assert!((150..250).contains(&timed_count), "{report}");
    assert!((150..250).contains(&(checked_count - timed_count)), "{report}");
}

#[test]
fn workload_and_history_can_be_standard_streams() {
    let fixture = crate::signing_fixture::Fixture::start("h5w4");
    let report = fixture.run_shell(
        "leafsign bench setup --keys 1 --teams 2 --params h10w2/h5w2 --output - |
            leafsign bench --workload - --rate 50 --duration 1 --history - | leafsign --json bench check -",
    );
    let report: Value = serde_json::from_str(&report).unwrap();
    assert!(report["total"]["request_count"].as_u64().unwrap() > 0, "{report}");
    assert_eq!(fixture.run_shell("ls -A"), "");
}

#[test]
fn histories_of_several_runs_are_checked_together() {
    let cluster = start_cluster();
    cluster.run_command(
        "bench setup --keys 2 --teams 20 --params h10w2/h5w2 --output w.json".split(' '),
    );
    let run_load = |label: &str| {
        let line = format!(
            "bench --workload w.json --rate 100 --duration 2 --label {label} --history {label}"
        );
        run_for_json(&cluster, &line)["total"]["request_count"].as_u64().unwrap()
    };
    let mut request_count = run_load("first");
    cluster.run_command(["audit", "export", "--output", "early.jsonl"]);
    request_count += run_load("second") + run_load("third");
    cluster.run_command(["audit", "export", "--output", "all.jsonl"]);

    for source in ["--ledger", "--audit-export all.jsonl"] {
        let report = run_for_json(&cluster, &format!("bench check first second third {source}"));
        assert_eq!(report["total"]["request_count"], request_count);
        assert_eq!(report["labels"][1]["name"], "second");
        let coverage = |name: &str| report["coverage"][name].as_u64().unwrap();
        assert_eq!(coverage("ledger_lookups") + coverage("retries"), request_count);
    }
    let list_violations = |line: &str| {
        let report = run_for_failure(&cluster, line);
        report["violations"]["counts"].as_object().unwrap().keys().cloned().collect::<Vec<_>>()
    };
    assert_eq!(
        list_violations("bench check second --audit-export early.jsonl"),
        ["missing_from_ledger"]
    );
    assert_eq!(list_violations("bench check first third"), ["leaf_spent_without_request"]);
    run_for_json(&cluster, "bench check first third --partial");

    let endpoints: Vec<_> = cluster.signers.iter().map(|signer| signer.get_endpoint()).collect();
    let faults = json!([{ "name": "cut", "start_ms": 0, "end_ms": 1u64 << 42, "isolated_endpoints": endpoints }]);
    std::fs::write(cluster.directory().join("faults.json"), faults.to_string()).unwrap();
    assert_eq!(
        list_violations("bench check first --faults faults.json"),
        ["signed_while_isolated"]
    );

    for (line, exit_code, expected) in [
        ("bench --rate nan", 2, "expected a number from"),
        ("bench --client http1 --batch 2", 2, "cannot be used with"),
        ("bench --workload w.json --keys 3", 2, "cannot be used with"),
        ("bench --workload w.json --start-at 1000", 1, "has passed"),
        ("bench --workload w.json --region mars", 1, "no region \"mars\""),
        ("bench check w.json", 1, "not a leafsign history"),
    ] {
        let error = expect_failure(&mut cluster.create_command(line.split(' ')), exit_code);
        assert!(error.contains(expected), "{line}: {error}");
    }
}

#[test]
fn stand_ins_bind_leaves_but_refuse_a_cluster_with_a_real_key() {
    let cluster = start_cluster();
    let signer_config_path = &cluster.get_signer(0).config_path;
    let (ledgers, credentials) =
        leafsign_testkit::load_signer_identity(signer_config_path).unwrap();
    let config = StandInConfig {
        ledgers,
        credentials,
        admin_token_hash: TokenHash::from_token(cluster.admin_token()),
        signer_count: 20,
        key_count: 3,
        team_count: 2,
        params: KeyParams::parse("h10w2/h10w2", HashFamily::Sha256).unwrap(),
        traffic: TrafficOptions {
            request_style: RequestStyle::Cli,
            files_per_login: 5.try_into().unwrap(),
            has_static_tokens: false,
        },
        hot_key_period: Duration::from_secs(1),
        home_slot: None,
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    cluster.signers.iter().for_each(|signer| assert!(signer.terminate().success()));
    let (binding_count, spent) = runtime.block_on(async {
        let mut fleet = Fleet::start(config.clone()).await.unwrap();
        let mut interval = tokio::time::interval(Duration::from_millis(500));
        for demand in [Demand::Rate(2000.0), Demand::Window(200)] {
            fleet.set_demand(demand);
            let mut interval_count = 0;
            while fleet.take_statistics(&mut interval).await.unwrap().latencies_us.len() < 100 {
                interval_count += 1;
                assert!(interval_count < 180, "the stand-ins bind no leaves");
            }
        }
        fleet.stop().await.unwrap()
    });
    assert_eq!(binding_count, spent);

    cluster.get_signer(0).start();
    cluster.run_command(["key", "create", "real", "--params", "h5w2"]);
    let error = runtime.block_on(Fleet::start(config)).err().unwrap();
    assert!(error.to_string().contains("has the key real"), "{error}");
}
