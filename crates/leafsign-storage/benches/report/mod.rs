//! CSV output of the storage benchmarks.

use std::time::Duration;

use anyhow::{Context, Result};

/// Bindings per timed batch.
pub const BATCH_ITEM_COUNT: u64 = 2000;
pub const COLUMNS: &str =
    "bindings,bindings_per_second,batch_p50_ms,batch_p99_ms,batch_max_ms,rss_mb";

/// Formats [`COLUMNS`] for the batches with these `latencies`.
pub fn format_row(binding_count: u64, latencies: Vec<Duration>) -> Result<String> {
    let busy_time: Duration = latencies.iter().sum();
    let rate = (latencies.len() as u64 * BATCH_ITEM_COUNT) as f64 / busy_time.as_secs_f64();
    let [p50, p99, max] = compute_percentiles_ms(latencies);
    Ok(format!("{binding_count},{rate:.0},{p50:.2},{p99:.2},{max:.2},{}", read_rss_mb()?))
}

/// Returns the median, the 99th percentile and the maximum.
pub fn compute_percentiles_ms(mut latencies: Vec<Duration>) -> [f64; 3] {
    latencies.sort();
    [50, 99, 100]
        .map(|percent| latencies[(latencies.len() - 1) * percent / 100].as_secs_f64() * 1e3)
}

pub fn read_rss_mb() -> Result<u64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let value = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).context("no VmRSS")?;
    Ok(value.trim_end_matches("kB").trim().parse::<u64>()? * 1024 / 1_000_000)
}
