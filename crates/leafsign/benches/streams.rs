//! Times streams of new manifests through the Rust library, `leafsign sign-batch` and Python, in turn.
//!
//! `cargo bench -p leafsign --bench streams [-- COUNT...]` needs the package `leafsign` in the `python3`
//! on the path, and 5 GB in `TMPDIR`. Each time includes connecting, and starting a process if there is one.

use std::io::{BufWriter, Write};
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use leafsign_client::{BatchPipeline, BatchRequest};
use leafsign_protocol::Attributes;
use leafsign_testkit::cluster::{Cluster, ClusterBuilder, expect_success};

const DEFAULT_COUNTS: [usize; 3] = [1, 10_000, 1_000_000];
const ROUND_COUNT: usize = 3;
const SIGNER_COUNT: usize = 3;
const PYTHON_SCRIPT: &str = r#"
import sys, leafsign
prefix, count = sys.argv[1], int(sys.argv[2])
messages = (f"{prefix}{index:040}".encode() for index in range(count))
assert sum(1 for _ in leafsign.Client.from_config().sign_stream("key", messages)) == count
"#;

/// Signs this many messages, which start with the prefix.
type Measure = fn(&Cluster, &str, usize) -> Duration;

const INTERFACES: [(&str, Measure); 3] =
    [("Rust", time_library), ("`sign-batch`", time_command), ("Python", time_python)];

fn main() {
    let counts = Vec::from_iter(std::env::args().filter_map(|argument| argument.parse().ok()));
    let builder = ClusterBuilder::new(env!("CARGO_BIN_EXE_leafsign")).signer_count(SIGNER_COUNT);
    let cluster = builder.signer_toml("threads = 8").start();
    cluster.run_command(["key", "create", "key", "--max-rate", "1000000"]);
    println!("| messages | interface | seconds, by round |\n|---|---|---|");
    for &count in if counts.is_empty() { &DEFAULT_COUNTS[..] } else { &counts } {
        let mut times = INTERFACES.map(|_| Vec::new());
        for round in 0..ROUND_COUNT {
            for (index, (_, measure)) in INTERFACES.iter().enumerate() {
                let prefix = format!("{count:07}-{round}-{index} sha256={:064} device=", 0);
                times[index]
                    .push(format!("{:.3}", measure(&cluster, &prefix, count).as_secs_f64()));
            }
        }
        for ((name, _), times) in INTERFACES.iter().zip(times) {
            println!("| {count} | {name} | {} |", times.join(", "));
        }
    }
}

fn list_messages(prefix: &str, count: usize) -> impl Iterator<Item = String> {
    (0..count).map(move |index| format!("{prefix}{index:040}"))
}

fn time_library(cluster: &Cluster, prefix: &str, count: usize) -> Duration {
    let start = Instant::now();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (client, mut messages) = (cluster.create_client(), list_messages(prefix, count));
        let (mut pipeline, mut signed_count) = (BatchPipeline::new("key", 0..SIGNER_COUNT), 0);
        while signed_count < count {
            while !pipeline.is_full() {
                let Some(message) = messages.next() else {
                    pipeline.flush(&client);
                    break;
                };
                let request = BatchRequest { request_id: None, message: message.into() };
                pipeline.push(&client, request, Attributes::default());
            }
            for result in pipeline.take_results().await.unwrap() {
                result.unwrap();
                signed_count += 1;
            }
        }
    });
    start.elapsed()
}

fn time_command(cluster: &Cluster, prefix: &str, count: usize) -> Duration {
    let directory = tempfile::tempdir().unwrap();
    write_input(&directory.path().join("input"), prefix, count).unwrap();
    let mut command = cluster.create_command("sign-batch --key key input -o output".split(' '));
    time_process(command.current_dir(directory.path()))
}

fn write_input(path: &Path, prefix: &str, count: usize) -> std::io::Result<()> {
    let mut file = BufWriter::new(std::fs::File::create(path)?);
    list_messages(prefix, count).try_for_each(|text| writeln!(file, r#"{{"text":"{text}"}}"#))?;
    file.flush()
}

fn time_python(cluster: &Cluster, prefix: &str, count: usize) -> Duration {
    let mut command = Command::new("python3");
    cluster.set_environment(&mut command);
    time_process(command.args(["-c", PYTHON_SCRIPT, prefix, &count.to_string()]))
}

fn time_process(command: &mut Command) -> Duration {
    let start = Instant::now();
    expect_success(command);
    start.elapsed()
}
