//! One `leafsign sign-batch` command, with a key and a team that the other loads do not use.

use std::io::{BufWriter, Write};
use std::process::Stdio;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use leafsign_lms::KeyParams;
use leafsign_testkit::cluster::Cluster;

use crate::Args;
use crate::usage::measure_leaf_us;

/// The command starts this long before the other load.
const LEAD_TIME: Duration = Duration::from_secs(1);
/// The unit of the times in /proc/PID/stat.
const CLOCK_TICK_US: f64 = 1e4;

/// Returns the key's name. With `--prebuilt-leaves`, the key builds all that the signers can spend.
pub fn create_key(cluster: &Cluster, args: &Args, params: KeyParams) -> String {
    let name = format!("campaign-{:08x}", rand::random::<u32>());
    let core_seconds = args.cores.len() as u64 * (args.seconds + 2 * LEAD_TIME.as_secs());
    let leaf_count = args.prebuilt_leaves.map_or(0, |_| {
        (core_seconds as f64 * 1e6 / measure_leaf_us(params.bottom(), &args.cores)) as u64
    });
    let options =
        format!("--params {} --max-rate 1000000 --prebuilt-leaves {leaf_count}", args.params);
    cluster.run_command(["key", "create", &name].into_iter().chain(options.split(' ')));
    name
}

/// Signs new manifests throughout the `duration` that starts after `delay`, into a temporary file.
/// The thread returns a description of the command's resource usage.
pub fn start_command(
    cluster: &Cluster,
    key: &str,
    delay: Duration,
    duration: Duration,
) -> JoinHandle<Result<String>> {
    let mut command = cluster.create_command(["sign-batch", "--key", key, "-", "--output"]);
    let ends_at = Instant::now() + delay + duration;
    std::thread::spawn(move || {
        let directory = tempfile::tempdir()?;
        command.arg(directory.path().join("output"));
        std::thread::sleep(delay - LEAD_TIME);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn()?;
        let mut input = BufWriter::new(child.stdin.take().expect("standard input is a pipe"));
        let mut line_count = 0u64;
        while Instant::now() < ends_at {
            writeln!(input, r#"{{"text":"sha256={:064} device={line_count:040}"}}"#, 0)?;
            line_count += 1;
        }
        let (cpu_us, peak_memory) = read_usage(child.id())?;
        drop(input);
        let status = child.wait()?;
        ensure!(status.success(), "sign-batch ended with {status}");
        let line_us = cpu_us / line_count as f64;
        Ok(format!("the command took {line_us:.0} µs per line, and at most {peak_memory}"))
    })
}

/// Returns the CPU time of all threads in µs, and the peak resident memory.
fn read_usage(pid: u32) -> Result<(f64, String)> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let fields = stat.rsplit(") ").next().unwrap_or_default().split(' ');
    let tick_count = fields.skip(11).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()?;
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
    let peak_memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    Ok((tick_count * CLOCK_TICK_US, peak_memory.context("the command has ended")?.trim().into()))
}
