//! Fills an archive as a replica does, and prints rate, batch latency, memory and disk use as CSV.
//!
//! `cargo bench -p leafsign-ledger --bench storage -- --help`

mod report;

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use leafsign_ledger::storage::{
    Archive, BindingRecord, FileSystem, OsFileSystem, RaftLog, StorageOptions,
};

use report::{BATCH_LEN, COLUMNS, compute_percentiles_ms, format_row, read_rss_mb};

/// 256 MiB of archive.
const BATCHES_PER_CHECKPOINT: u64 = 1750;
const RETRY_COUNT: u64 = 100_000;

#[derive(Parser)]
struct Args {
    /// Bindings to append; each takes 82 bytes of disk.
    #[arg(long, default_value_t = 10_000_000)]
    binding_count: u64,
    /// Rows of output.
    #[arg(long, default_value_t = 10)]
    row_count: u64,
    /// Bindings per second; unlimited by default.
    #[arg(long)]
    rate: Option<f64>,
    /// `StorageOptions::thread_count`; 1 disables background writeback.
    #[arg(long, default_value_t = 8)]
    thread_count: usize,
    /// Meanwhile, append and sync a Raft log record of this many bytes every millisecond.
    #[arg(long)]
    log_record_len: Option<usize>,
    /// Bindings per call of `prefetch_bindings`; 0 for no call.
    #[arg(long, default_value_t = 2000)]
    prefetch_len: usize,
    /// Parent of the temporary data directory.
    #[arg(long, default_value = env!("CARGO_TARGET_TMPDIR"))]
    directory: PathBuf,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let directory = tempfile::tempdir_in(&args.directory)?;
    let file_system: Arc<dyn FileSystem> = Arc::new(OsFileSystem::open(directory.path())?);
    let options = StorageOptions { thread_count: args.thread_count, ..StorageOptions::default() };
    let mut archive = Archive::open(file_system.clone(), &options, 0)?;
    let log = RaftLog::open(file_system.clone(), &options)?;
    let is_finished = &AtomicBool::new(false);
    let binding_count = thread::scope(|scope| {
        let spawn_writer =
            |record_len| scope.spawn(move || write_log(log, record_len, is_finished));
        let log_writer = args.log_record_len.map(spawn_writer);
        let result = fill_archive(&mut archive, &args, directory.path());
        is_finished.store(true, Ordering::Relaxed);
        log_writer.map(|writer| writer.join().expect("the log writer panicked")).transpose()?;
        result
    })?;

    archive.create_sync_job()?.run()?;
    let len = archive.len();
    drop(archive);
    let start = Instant::now();
    let archive = Archive::open(file_system, &options, len)?;
    eprintln!("open: {:.2?}, RSS {} MB", start.elapsed(), read_rss_mb()?);
    measure_retries(&archive, binding_count)
}

/// Returns the number of bindings appended.
fn fill_archive(archive: &mut Archive, args: &Args, directory: &Path) -> Result<u64> {
    let batches_per_row = (args.binding_count / BATCH_LEN / args.row_count).max(1);
    let fill_start = Instant::now();
    let mut checkpoints = Vec::new();
    println!("{COLUMNS},disk_mb");
    for row in 0..args.row_count {
        let mut latencies = Vec::new();
        for batch_index in row * batches_per_row..(row + 1) * batches_per_row {
            let first_number = batch_index * BATCH_LEN;
            let batch = create_bindings(first_number..first_number + BATCH_LEN);
            if let Some(rate) = args.rate {
                let due = fill_start + Duration::from_secs_f64(first_number as f64 / rate);
                thread::sleep(due.saturating_duration_since(Instant::now()));
            }
            let start = Instant::now();
            apply_batch(archive, &batch, args.prefetch_len)?;
            if (batch_index + 1) % BATCHES_PER_CHECKPOINT == 0 {
                let job = archive.create_sync_job()?;
                checkpoints.push(thread::spawn(|| job.run()));
            }
            latencies.push(start.elapsed());
        }
        let columns = format_row((row + 1) * batches_per_row * BATCH_LEN, latencies)?;
        println!("{columns},{}", sum_file_lens(directory)? / 1_000_000);
    }
    checkpoints.into_iter().try_for_each(|job| job.join().expect("a checkpoint panicked"))?;
    Ok(args.row_count * batches_per_row * BATCH_LEN)
}

fn apply_batch(archive: &mut Archive, batch: &[BindingRecord], prefetch_len: usize) -> Result<()> {
    for group in batch.chunks(prefetch_len.max(1)) {
        if prefetch_len > 0 {
            archive.prefetch_bindings(group.iter().map(|b| (b.team_id, b.key_id, &*b.request_id)));
        }
        for binding in group {
            let found =
                archive.find_binding(binding.team_id, binding.key_id, &binding.request_id)?;
            ensure!(found.is_none(), "new request {} was found", binding.request_id);
            archive.append_binding(binding)?;
        }
    }
    Ok(archive.flush()?)
}

fn measure_retries(archive: &Archive, binding_count: u64) -> Result<()> {
    let start = Instant::now();
    for _ in 0..RETRY_COUNT {
        let binding = create_binding(fastrand::u64(..binding_count));
        let found = archive.find_binding(binding.team_id, binding.key_id, &binding.request_id)?;
        ensure!(found.as_ref() == Some(&binding), "expected {binding:?}, found {found:?}");
    }
    eprintln!("lookup of a stored binding: {:.2?}", start.elapsed() / RETRY_COUNT as u32);
    Ok(())
}

fn write_log(mut log: RaftLog, record_len: usize, is_finished: &AtomicBool) -> Result<()> {
    let payload = vec![1; record_len];
    let (mut append_latencies, mut total_latencies, mut purges) = (vec![], vec![], vec![]);
    while !is_finished.load(Ordering::Relaxed) {
        let (start, index) = (Instant::now(), log.get_next_index());
        log.append(index, &payload)?;
        append_latencies.push(start.elapsed());
        log.create_sync_job().run()?;
        total_latencies.push(start.elapsed());
        if index % 1000 == 999 {
            let job = log.purge_before(index);
            purges.push(thread::spawn(|| job.run()));
        }
        thread::sleep(Duration::from_millis(1).saturating_sub(start.elapsed()));
    }
    purges.into_iter().try_for_each(|job| job.join().expect("a purge panicked"))?;
    eprintln!("log append, p50/p99/max: {:.2?} ms", compute_percentiles_ms(append_latencies));
    eprintln!("log append + sync, p50/p99/max: {:.2?} ms", compute_percentiles_ms(total_latencies));
    Ok(())
}

fn create_bindings(numbers: Range<u64>) -> Vec<BindingRecord> {
    numbers.map(create_binding).collect()
}

fn create_binding(number: u64) -> BindingRecord {
    BindingRecord {
        team_id: (number % 300) as u32,
        key_id: number % 1000,
        leaf_index: number,
        wall_time_ms: number / 500,
        message_digest: [number as u8; 32],
        // An odd multiplier makes the IDs distinct and unordered.
        request_id: compact_str::format_compact!(
            "{:08x}",
            (number as u32).wrapping_mul(0x9e37_79b1)
        ),
    }
}

/// Skips a file that is removed meanwhile.
fn sum_file_lens(directory: &Path) -> Result<u64> {
    Ok(fs::read_dir(directory)?.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())).sum())
}
