//! The CPU time of a cluster's processes, and that of the hashing alone.

use std::hint::black_box;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use leafsign_lms::{Checkpoints, Subtree, TreeParams, TreeSecret};
use leafsign_testkit::cluster::{Cluster, Node};
use rustix::thread::{CpuSet, sched_setaffinity};

const ROOFLINE_DURATION: Duration = Duration::from_millis(300);

/// Totals of all nodes, since their start or between two readings.
#[derive(Clone, Copy)]
pub struct Counters {
    pub signature_count: f64,
    pub built_leaf_count: f64,
    pub signers: Usage,
    pub replicas: Usage,
}

#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub cpu_us: f64,
    /// How often a thread was scheduled.
    pub wake_count: f64,
}

impl Counters {
    pub fn read(cluster: &Cluster) -> Result<Self> {
        let client = reqwest::blocking::Client::builder().tls_certs_only([]).no_proxy().build()?;
        let (mut signature_count, mut built_leaf_count) = (0.0, 0.0);
        for signer in &cluster.signers {
            let text =
                client.get(format!("http://{}/metrics", signer.metrics_address)).send()?.text()?;
            let read_counter = |name| {
                let mut values = text.lines().filter_map(|line| line.strip_prefix(name));
                let value = values.find_map(|value| value.trim().parse::<f64>().ok());
                value.with_context(|| format!("{} has no metric {name}", signer.name))
            };
            signature_count += read_counter("leafsign_signer_signatures_total")?;
            built_leaf_count += read_counter("leafsign_signer_built_leaves_total")?;
        }
        let (signers, replicas) = (read_usage(&cluster.signers)?, read_usage(&cluster.ledgers)?);
        Ok(Self { signature_count, built_leaf_count, signers, replicas })
    }

    /// Returns the growth during the next `duration`, per second.
    pub fn measure_rates(cluster: &Cluster, duration: Duration) -> Result<Self> {
        let (before, started_at) = (Self::read(cluster)?, Instant::now());
        std::thread::sleep(duration);
        let (after, seconds) = (Self::read(cluster)?, started_at.elapsed().as_secs_f64());
        let compute_rates = |before: Usage, after: Usage| Usage {
            cpu_us: (after.cpu_us - before.cpu_us) / seconds,
            wake_count: (after.wake_count - before.wake_count) / seconds,
        };
        Ok(Self {
            signature_count: (after.signature_count - before.signature_count) / seconds,
            built_leaf_count: (after.built_leaf_count - before.built_leaf_count) / seconds,
            signers: compute_rates(before.signers, after.signers),
            replicas: compute_rates(before.replicas, after.replicas),
        })
    }
}

/// Returns the CPU time of building one leaf while all `cores` do so. Signing and verifying
/// together traverse the same chains, so this is also the roofline of a signature in a built tree.
pub fn measure_leaf_us(params: TreeParams, cores: &[usize]) -> f64 {
    let secret = TreeSecret::new(params, [1; 16], &[2; 32]);
    let build_leaves = |core| {
        let mut cores = CpuSet::new();
        cores.set(core);
        sched_setaffinity(None, &cores).expect("a signer runs on this core");
        let read_cpu_us = || read_schedstat("/proc/thread-self".as_ref()).cpu_us;
        let (started_at, start_us, mut leaf_count) = (Instant::now(), read_cpu_us(), 0);
        while started_at.elapsed() < ROOFLINE_DURATION {
            black_box(Subtree::compute(&secret, 0, Checkpoints::None));
            leaf_count += params.subtree_leaf_count();
        }
        (read_cpu_us() - start_us) / f64::from(leaf_count)
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            cores.iter().map(|&core| scope.spawn(move || build_leaves(core))).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().expect("hashing does not panic"))
            .sum::<f64>()
    }) / cores.len() as f64
}

fn read_usage(nodes: &[Node]) -> Result<Usage> {
    let mut total = Usage::default();
    for node in nodes {
        let pid = node.get_pid().with_context(|| format!("{} has ended", node.name))?;
        for thread in std::fs::read_dir(format!("/proc/{pid}/task"))? {
            let usage = read_schedstat(&thread?.path());
            total.cpu_us += usage.cpu_us;
            total.wake_count += usage.wake_count;
        }
    }
    Ok(total)
}

/// Returns the usage of the thread with this directory under /proc; zero if it has ended.
fn read_schedstat(thread_directory: &Path) -> Usage {
    let text = std::fs::read_to_string(thread_directory.join("schedstat")).unwrap_or_default();
    let parse_field = |index| {
        text.split_whitespace().nth(index).and_then(|field| field.parse().ok()).unwrap_or(0.0)
    };
    Usage { cpu_us: parse_field(0) / 1e3, wake_count: parse_field(2) }
}
