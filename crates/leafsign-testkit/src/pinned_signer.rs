//! A cluster whose one signer has cores of its own. It pins with `taskset`.

use std::process::Command;

use rustix::thread::{CpuSet, sched_getaffinity};

use crate::cluster::{Cluster, ClusterBuilder, expect_success};

/// Also keeps this process and the replicas off `cores`. `signer_toml` has further settings.
pub fn start_cluster(binary: &str, cores: &[usize], signer_toml: &str) -> Cluster {
    let allowed_cores = sched_getaffinity(None).unwrap();
    let is_other = |core: &usize| allowed_cores.is_set(*core) && !cores.contains(core);
    pin_process(std::process::id(), &(0..CpuSet::MAX_CPU).filter(is_other).collect::<Vec<_>>());
    let cluster = (ClusterBuilder::new(binary).signer_count(1))
        .signer_toml(&format!("threads = {}\n{signer_toml}", cores.len()))
        .start();
    pin_process(cluster.get_signer(0).get_pid().unwrap(), cores);
    cluster
}

fn pin_process(pid: u32, cores: &[usize]) {
    let list = cores.iter().map(usize::to_string).collect::<Vec<_>>().join(",");
    let args = ["--all-tasks", "--cpu-list", "--pid", &list, &pid.to_string()];
    expect_success(Command::new("taskset").args(args));
}
