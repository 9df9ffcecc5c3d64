//! Fills an archive as a replica does, and prints rate, batch latency, memory and disk use as CSV.
//! Then it times a restart, retries and searches, with the files evicted from the page cache.
//!
//! `cargo bench -p leafsign-storage --bench storage -- --help`

mod report;

use std::fs;
use std::ops::{ControlFlow, Range};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use leafsign_storage::{
    Archive, Attribution, BindingRecord, FileSystem, OsFileSystem, PlannedLookup, RaftLog,
    SearchFilter, StorageOptions,
};

use report::{BATCH_ITEM_COUNT, COLUMNS, compute_percentiles_ms, format_row, read_rss_mb};

/// 256 MiB of archive.
const BATCHES_PER_CHECKPOINT: u64 = 1750;
const RETRY_COUNT: u64 = 20_000;
/// Two seconds of 250,000 bindings a second.
const RECENT_COUNT: u64 = 500_000;
const COLD_SAMPLE_COUNT: usize = 20;
const KEY_COUNT: u64 = 1000;
/// The default page of an audit search.
const PAGE_RECORD_COUNT: usize = 1000;
const PAGE_READ_LEN: u64 = 32 << 20;
/// One binding in this many has a credential.
const CREDENTIAL_INTERVAL: u64 = 1000;

#[derive(Parser)]
struct Args {
    /// Bindings to append; each takes about 110 bytes of disk.
    #[arg(long, default_value_t = 10_000_000)]
    binding_count: u64,
    /// Rows of output.
    #[arg(long, default_value_t = 10)]
    row_count: u64,
    /// Bindings per second; unlimited by default.
    #[arg(long)]
    rate: Option<f64>,
    /// `StorageOptions::thread_count`; 1 disables the background threads.
    #[arg(long, default_value_t = 8)]
    thread_count: usize,
    /// Meanwhile, append and sync a Raft log record of this many bytes every millisecond.
    #[arg(long)]
    log_record_len: Option<usize>,
    /// Bindings per call of `prepare_lookups`; 0 for no call.
    #[arg(long, default_value_t = 256)]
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

    // Merges wait for two checkpoints.
    (0..2).try_for_each(|_| archive.create_sync_job()?.run())?;
    archive.wait_for_indexes()?;
    let cpu_time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let cpu_time = Duration::try_from(cpu_time)?.div_f64(binding_count as f64);
    eprintln!("CPU time per binding, all threads: {cpu_time:.2?}");
    let (start, recent_count) = (Instant::now(), binding_count.min(RECENT_COUNT));
    for _ in 0..RETRY_COUNT {
        check_retry(&archive, binding_count - 1 - fastrand::u64(..recent_count))?;
    }
    eprintln!("recent retry: {:.2?}", start.elapsed() / RETRY_COUNT as u32);
    report_memory("all keys active", &archive)?;
    let (len, disk_len) = (archive.len(), sum_file_lens(directory.path())?);
    eprintln!("records: {} MB, indexes: {} MB", len / 1_000_000, (disk_len - len) / 1_000_000);
    drop(archive);

    evict_files(directory.path())?;
    let start = Instant::now();
    let mut archive = Archive::open(file_system, &options, len)?;
    eprintln!("cold open: {:.2?}, RSS {} MB", start.elapsed(), read_rss_mb()?);
    (0..KEY_COUNT).try_for_each(|number| check_retry(&archive, number))?;
    archive.wait_for_indexes()?;
    eprintln!("cold open and loading all filters: {:.2?}", start.elapsed());
    report_memory("reopened", &archive)?;
    let measure = |name: &str, operation: &dyn Fn(u64) -> Result<()>| {
        measure_cold(name, directory.path(), || operation(fastrand::u64(..binding_count)))
    };
    for (name, is_prepared) in [("500 retries, in turn", false), ("500 retries", true)] {
        measure_cold(name, directory.path(), || {
            check_retries(&mut archive, binding_count, is_prepared)
        })?;
    }
    measure("retry", &|number| check_retry(&archive, number))?;
    for (name, create_filter) in SEARCHES {
        measure(name, &|number| check_search(&archive, &create_filter(create_binding(number))))?;
    }
    measure_warm_retries(&archive, binding_count)?;
    for _ in 0..2 {
        archive
            .review_filters((0..KEY_COUNT).map(|number| create_binding(number).key_id), Vec::new)?;
        archive.wait_for_indexes()?;
    }
    report_memory("all keys retired", &archive)?;
    measure("retry on a retired key", &|number| check_retry(&archive, number))
}

type CreateFilter = fn(BindingRecord) -> SearchFilter;

const SEARCHES: [(&str, CreateFilter); 9] = [
    ("digest", |b| SearchFilter { message_digest: Some(b.message_digest), ..Default::default() }),
    ("request ID", |b| SearchFilter {
        request_id: Some(b.request_id.into()),
        ..Default::default()
    }),
    ("key and leaf", |b| SearchFilter {
        key_id: Some(b.key_id),
        leaf_index: Some(b.leaf_index),
        ..Default::default()
    }),
    ("leaf", |b| SearchFilter { leaf_index: Some(b.leaf_index), ..Default::default() }),
    ("time", |b| SearchFilter { since_ms: Some(b.wall_time_ms), ..Default::default() }),
    ("team", |b| SearchFilter { team_id: Some(b.team_id), ..Default::default() }),
    ("key", |b| SearchFilter { key_id: Some(b.key_id), ..Default::default() }),
    ("key and time", |b| SearchFilter {
        key_id: Some(b.key_id),
        since_ms: Some(b.wall_time_ms),
        until_ms: Some(b.wall_time_ms + 1000),
        ..Default::default()
    }),
    ("credential", |b| SearchFilter {
        credential_id: Some(b.leaf_index / 10),
        ..Default::default()
    }),
];

/// Reads the first page.
fn check_search(archive: &Archive, filter: &SearchFilter) -> Result<()> {
    let mut match_count = 0;
    archive.create_reader().search(filter, 0..archive.len(), PAGE_READ_LEN, &mut |_| {
        match_count += 1;
        if match_count > PAGE_RECORD_COUNT {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    })?;
    ensure!(match_count > 0, "{filter:?} has no match");
    Ok(())
}

fn check_retry(archive: &Archive, number: u64) -> Result<()> {
    let binding = create_binding(number);
    let found = archive.find_binding(binding.team_id, binding.key_id, &binding.request_id)?;
    ensure!(found.as_ref() == Some(&binding), "expected {binding:?}, found {found:?}");
    Ok(())
}

/// Looks up as many random requests as one submission of a signer holds.
fn check_retries(archive: &mut Archive, binding_count: u64, is_prepared: bool) -> Result<()> {
    let numbers = Vec::from_iter((0..500).map(|_| fastrand::u64(..binding_count)));
    let bindings = Vec::from_iter(numbers.iter().map(|&number| create_binding(number)));
    if is_prepared {
        archive.prepare_lookups(bindings.iter().map(plan_lookup))?;
    }
    numbers.into_iter().try_for_each(|number| check_retry(archive, number))
}

fn measure_cold(
    name: &str,
    directory: &Path,
    mut operation: impl FnMut() -> Result<()>,
) -> Result<()> {
    let mut latencies = Vec::new();
    for _ in 0..COLD_SAMPLE_COUNT {
        evict_files(directory)?;
        let start = Instant::now();
        operation()?;
        latencies.push(start.elapsed());
    }
    let [p50, _, max] = compute_percentiles_ms(latencies);
    eprintln!("cold {name}: median {p50:.2} ms, maximum {max:.2} ms");
    Ok(())
}

/// Removes the synced files in `directory` from the page cache.
fn evict_files(directory: &Path) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        rustix::fs::fadvise(fs::File::open(entry?.path())?, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

fn report_memory(name: &str, archive: &Archive) -> Result<()> {
    let filter_mb = archive.create_reader().get_filter_len() / 1_000_000;
    eprintln!("{name}: filters {filter_mb} MB, RSS {} MB", read_rss_mb()?);
    Ok(())
}

/// Returns the number of bindings appended.
fn fill_archive(archive: &mut Archive, args: &Args, directory: &Path) -> Result<u64> {
    let batches_per_row = (args.binding_count / BATCH_ITEM_COUNT / args.row_count).max(1);
    let fill_start = Instant::now();
    let mut checkpoints = Vec::new();
    println!("{COLUMNS},disk_mb");
    for row in 0..args.row_count {
        let mut latencies = Vec::new();
        for batch_index in row * batches_per_row..(row + 1) * batches_per_row {
            let first_number = batch_index * BATCH_ITEM_COUNT;
            let batch = create_bindings(first_number..first_number + BATCH_ITEM_COUNT);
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
        let columns = format_row((row + 1) * batches_per_row * BATCH_ITEM_COUNT, latencies)?;
        println!("{columns},{}", sum_file_lens(directory)? / 1_000_000);
    }
    checkpoints.into_iter().try_for_each(|job| job.join().expect("a checkpoint panicked"))?;
    Ok(args.row_count * batches_per_row * BATCH_ITEM_COUNT)
}

fn plan_lookup(binding: &BindingRecord) -> PlannedLookup<&str> {
    let BindingRecord { team_id, key_id, .. } = *binding;
    PlannedLookup {
        team_id,
        key_id,
        request_id: &binding.request_id,
        id_hash: Default::default(),
        is_deferrable: false,
    }
}

fn apply_batch(archive: &mut Archive, batch: &[BindingRecord], prefetch_len: usize) -> Result<()> {
    for group in batch.chunks(prefetch_len.max(1)) {
        if prefetch_len > 0 {
            archive.prepare_lookups(group.iter().map(plan_lookup))?;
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

fn measure_warm_retries(archive: &Archive, binding_count: u64) -> Result<()> {
    let numbers = Vec::from_iter((0..RETRY_COUNT).map(|_| fastrand::u64(..binding_count)));
    let check_all = || numbers.iter().try_for_each(|&number| check_retry(archive, number));
    check_all()?;
    let start = Instant::now();
    check_all()?;
    eprintln!("warm retry, repeated: {:.2?}", start.elapsed() / RETRY_COUNT as u32);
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
    let mut message_digest = [0; 32];
    message_digest[..8].copy_from_slice(&number.to_le_bytes());
    let credential_id = number / KEY_COUNT / 10;
    BindingRecord {
        team_id: (number % 300) as u32,
        key_id: (number % KEY_COUNT).wrapping_mul(0x9e37_79b9_7f4a_7c15),
        leaf_index: number / KEY_COUNT,
        wall_time_ms: number / 500,
        message_digest,
        attribution: (number.is_multiple_of(CREDENTIAL_INTERVAL))
            .then(|| Attribution { credential_id, data: Default::default() }),
        // An odd multiplier makes the IDs distinct and unordered.
        request_id: format!("{:08x}", (number as u32).wrapping_mul(0x9e37_79b1)).into(),
    }
}

/// Skips a file that is removed meanwhile.
fn sum_file_lens(directory: &Path) -> Result<u64> {
    Ok(fs::read_dir(directory)?.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())).sum())
}
