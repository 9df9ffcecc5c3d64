//! Measures how far `audit tail --follow` lags behind the load of `leafsign bench`, and how fast
//! `audit tail` reads the same records as a backlog.
//!
//! `cargo bench -p leafsign --bench audit_stream [-- RATE SECONDS]` needs 1 GB in `TMPDIR`.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Instant;

use leafsign_process::SystemClock;
use leafsign_protocol::audit::AuditRecord;
use leafsign_testkit::cluster::{ClusterBuilder, expect_success};

const LAST_TEAM: &str = "last-record";

fn main() {
    let mut numbers = std::env::args().filter(|argument| argument.parse::<u64>().is_ok());
    let [rate, seconds] = ["12000", "60"].map(|default| numbers.next().unwrap_or(default.into()));
    let builder = ClusterBuilder::new(env!("CARGO_BIN_EXE_leafsign")).signer_count(6);
    let cluster = builder.signer_toml("threads = 2").start();
    let mut command =
        cluster.create_command(["audit", "tail", "--follow", "--cursor-file", "live"]);
    let mut follower = command.stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let reader = std::thread::spawn(move || {
        let mut lags_ms = Vec::new();
        for line in lines {
            let record = serde_json::from_str(&line.unwrap()).unwrap();
            let (AuditRecord::Binding { time_ms, .. } | AuditRecord::Admin { time_ms, .. }) =
                record;
            lags_ms.push(SystemClock.get_wall_time_ms().saturating_sub(time_ms));
            if matches!(record, AuditRecord::Admin { action, .. } if action.contains(LAST_TEAM)) {
                break;
            }
        }
        lags_ms
    });
    println!("{}", cluster.run_command(["bench", "--rate", &rate, "--duration", &seconds]));
    cluster.run_command(["team", "create", LAST_TEAM]);
    let mut lags_ms = reader.join().unwrap();
    follower.kill().unwrap();
    follower.wait().unwrap();
    let head: serde_json::Value =
        serde_json::from_str(&cluster.run_command(["audit", "head", "--json"])).unwrap();
    assert_eq!(head["record_count"], lags_ms.len());

    let output = File::create(cluster.directory().join("backlog.jsonl")).unwrap();
    let mut command = cluster.create_command(["audit", "tail", "--cursor-file", "backlog"]);
    let start_time = Instant::now();
    expect_success(command.stdout(output.try_clone().unwrap()));
    let backlog_rate = lags_ms.len() as f64 / start_time.elapsed().as_secs_f64();

    lags_ms.sort_unstable();
    let [median, p99, max] = [50, 99, 100].map(|it| lags_ms[(lags_ms.len() - 1) * it / 100]);
    let line_len = output.metadata().unwrap().len() / lags_ms.len() as u64;
    println!("{} records of {line_len} bytes", lags_ms.len());
    println!("lag: median {median} ms, p99 {p99} ms, maximum {max} ms");
    println!("backlog: {backlog_rate:.0} records/s");
}
