//! A cluster whose signers have cores of their own. It pins with `taskset`.

use std::process::Command;

use rustix::thread::{CpuSet, sched_getaffinity};

use crate::cluster::{Cluster, ClusterBuilder, expect_success};

/// Starts one signer on `cores`.
pub fn start_cluster(binary: &str, cores: &[usize], signer_toml: &str) -> Cluster {
    start_signers(binary, cores, 1, signer_toml)
}

/// Divides `cores` among the signers, and keeps this process and the replicas off them.
/// `signer_toml` has further settings.
pub fn start_signers(
    binary: &str,
    cores: &[usize],
    signer_count: usize,
    signer_toml: &str,
) -> Cluster {
    assert!(
        cores.len().is_multiple_of(signer_count),
        "{signer_count} signers cannot share the cores {cores:?} evenly"
    );
    let thread_count = cores.len() / signer_count;
    let allowed_cores = sched_getaffinity(None).unwrap();
    let is_other = |core: &usize| allowed_cores.is_set(*core) && !cores.contains(core);
    pin_process(std::process::id(), &(0..CpuSet::MAX_CPU).filter(is_other).collect::<Vec<_>>());
    let cluster = (ClusterBuilder::new(binary).signer_count(signer_count))
        .signer_toml(&format!("threads = {thread_count}\n{signer_toml}"))
        .start();
    for (signer, cores) in cluster.signers.iter().zip(cores.chunks(thread_count)) {
        pin_process(signer.get_pid().unwrap(), cores);
    }
    cluster
}

fn pin_process(pid: u32, cores: &[usize]) {
    let list = cores.iter().map(usize::to_string).collect::<Vec<_>>().join(",");
    let args = ["--all-tasks", "--cpu-list", "--pid", &list, &pid.to_string()];
    expect_success(Command::new("taskset").args(args));
}
