//! Gives a measured process cores of its own, with `taskset`.

use std::process::Command;

use leafsign_testkit::cluster::expect_success;
use rustix::thread::{CpuSet, sched_getaffinity};

/// Keeps this process, and those that it starts, off `cores`.
pub fn pin_to_other_cores(cores: &[usize]) {
    let allowed_cores = sched_getaffinity(None).unwrap();
    let is_other = |core: &usize| allowed_cores.is_set(*core) && !cores.contains(core);
    pin_process(std::process::id(), &(0..CpuSet::MAX_CPU).filter(is_other).collect::<Vec<_>>());
}

pub fn pin_process(pid: u32, cores: &[usize]) {
    let list = cores.iter().map(usize::to_string).collect::<Vec<_>>().join(",");
    let args = ["--all-tasks", "--cpu-list", "--pid", &list, &pid.to_string()];
    expect_success(Command::new("taskset").args(args));
}
