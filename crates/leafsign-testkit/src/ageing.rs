//! Gives the data directories of stopped replicas a synthetic history of any age.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::ops::ControlFlow;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use leafsign_ledger::disk::{read_checkpoint, write_checkpoint};
use leafsign_protocol::operator::Checkpoint;
use leafsign_protocol::signer::Readiness;
use leafsign_storage::{
    Archive, ArchiveRecord, OsFileSystem, SearchFilter, StorageOptions, SyntheticHistory,
};

use crate::cluster::{Cluster, Node, wait_until};

const BINDINGS_PER_YEAR: f64 = 4.5e9;
const EVICTION_INTERVAL: Duration = Duration::from_millis(100);

/// The age to simulate, and how much of its index to write.
#[derive(Clone, Debug, clap::Args)]
pub struct AgeOptions {
    /// Each has 4.5e9 bindings, spread evenly over the keys that have signed so far
    #[arg(long)]
    pub years: f64,
    /// Of the archive; 580 for release 0.4.0
    #[arg(long, default_value_t = 85)]
    pub bytes_per_binding: u64,
    /// The requests that the indexes really get; each takes up to 6 bytes of disk
    #[arg(long, default_value_t = 200_000_000)]
    pub max_indexed_count: u64,
    /// The busiest keys so far, which get all their requests before the others get any
    #[arg(long, default_value_t = 0)]
    pub full_key_count: usize,
    /// Write only the indexes that release 0.4.0 has
    #[arg(long = "without-partitions", action = clap::ArgAction::SetFalse)]
    pub has_partitions: bool,
    /// Give each replica its own copy of the indexes, so that they share no page cache
    #[arg(long = "copy-indexes")]
    pub copies_indexes: bool,
    /// Write the history in this empty directory, such as one on a tmpfs, which takes a fraction of
    /// the time. Its full segments stay there, and each replica gets a copy of all other files.
    #[arg(long, value_name = "DIRECTORY")]
    pub segment_directory: Option<PathBuf>,
}

impl AgeOptions {
    pub fn get_binding_count(&self) -> u64 {
        (self.years * BINDINGS_PER_YEAR) as u64
    }
}

/// What [`age_data_directories`] has written. Its `Display` says what is synthetic.
pub struct AgeReport {
    pub real_binding_count: u64,
    pub simulated_binding_count: u64,
    pub indexed_count: u64,
    pub key_count: usize,
    pub archive_len: u64,
    pub disk_len: u64,
}

/// Stops the replicas at one checkpoint that covers their entries so far, ages them, and restarts them.
pub fn age_cluster(cluster: &Cluster, options: &AgeOptions) -> Result<AgeReport> {
    let read_file = |node: &Node| std::fs::read(node.data_dir.join("checkpoint")).ok();
    let has_one_checkpoint = || {
        let files = Vec::from_iter(cluster.ledgers.iter().map(read_file));
        files.windows(2).all(|pair| pair[0] == pair[1])
    };
    let restart_replicas = || {
        cluster.ledgers.iter().for_each(Node::start);
        wait_until("the ledger has resumed", || {
            // It fails if the running signers have let the ledger resume by itself.
            _ = cluster.create_command(["recover", "--nothing-lost"]).output();
            let mut statuses = cluster.get_statuses().into_iter().flatten();
            statuses.any(|status| status.readiness == Readiness::Ready).then_some(())
        });
    };
    cluster.ledgers.iter().for_each(Node::wait_for_checkpoint);
    loop {
        wait_until("the replicas have the same checkpoint", || has_one_checkpoint().then_some(()));
        cluster.ledgers.iter().for_each(|node| node.kill());
        // A replica can save the next one just before it stops.
        if has_one_checkpoint() {
            break;
        }
        restart_replicas();
    }
    let directories = Vec::from_iter(cluster.ledgers.iter().map(|node| node.data_dir.clone()));
    let report = age_data_directories(&directories, options)?;
    restart_replicas();
    Ok(report)
}

/// Returns the bytes of the first replica's segments, of its indexes and checksums, and of its leaf hashes.
pub fn measure_archive_len(cluster: &Cluster) -> Result<[u64; 3]> {
    let (directory, mut lens) = (&cluster.get_ledger(0).data_dir, [0; 3]);
    for name in list_archive_files(directory)? {
        let kind_index = match Archive::parse_segment_name(&name) {
            Some(_) => 0,
            None if name.starts_with("archive-") => 1,
            None => 2,
        };
        // A merge can remove a file meanwhile.
        lens[kind_index] += directory.join(name).metadata().map_or(0, |metadata| metadata.len());
    }
    Ok(lens)
}

/// Removes the replicas' synced files whose names start with `prefix` from the page cache.
pub fn evict_files(cluster: &Cluster, prefix: &str) -> Result<()> {
    list_files(cluster, prefix)?.iter().try_for_each(evict_file)
}

/// Runs `run` while the files of [`evict_files`] are evicted ten times a second, as if they were far
/// larger than the memory.
pub fn run_with_cold_files<T>(
    cluster: &Cluster,
    prefix: &str,
    run: impl FnOnce() -> T,
) -> Result<T> {
    let (files, (sender, receiver)) = (list_files(cluster, prefix)?, mpsc::channel::<()>());
    let evictor = std::thread::spawn(move || {
        while receiver.recv_timeout(EVICTION_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            files.iter().try_for_each(evict_file)?;
        }
        anyhow::Ok(())
    });
    evict_files(cluster, prefix)?;
    let result = run();
    drop(sender);
    evictor.join().expect("the evictor does not panic").map(|()| result)
}

fn list_files(cluster: &Cluster, prefix: &str) -> Result<Vec<File>> {
    let mut files = Vec::new();
    for node in &cluster.ledgers {
        let entries = std::fs::read_dir(&node.data_dir)?.flatten();
        let entries = entries.filter(|it| it.file_name().to_string_lossy().starts_with(prefix));
        // A merge can remove a file meanwhile.
        files.extend(entries.flat_map(|entry| File::open(entry.path())));
    }
    Ok(files)
}

fn evict_file(file: &File) -> Result<()> {
    Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?)
}

/// Ages the first of `directories`, and gives the others hard links to its immutable files.
/// All must have the same checkpoint.
pub fn age_data_directories(directories: &[PathBuf], options: &AgeOptions) -> Result<AgeReport> {
    let file_systems = directories.iter().map(|path| Ok(Arc::new(OsFileSystem::open(path)?)));
    let file_systems = file_systems.collect::<Result<Vec<_>>>()?;
    let checkpoint = read_checkpoint(&**file_systems.first().context("no directory is given")?)?;
    let checkpoint = checkpoint.context("the first directory has no checkpoint")?;
    for (path, file_system) in directories.iter().zip(&file_systems) {
        ensure!(
            read_checkpoint(&**file_system)?.is_some_and(|it| it.mark == checkpoint.mark),
            "the checkpoint of {} differs from the first; stop the replicas once they have the same",
            path.display()
        );
    }
    let storage_options = StorageOptions { thread_count: 2, ..StorageOptions::default() };
    let (source, source_files, targets) = match &options.segment_directory {
        None => (&directories[0], file_systems[0].clone(), &directories[1..]),
        Some(source) => {
            std::fs::create_dir_all(source)?;
            ensure!(source.read_dir()?.next().is_none(), "{} is not empty", source.display());
            for name in list_archive_files(&directories[0])? {
                std::fs::copy(directories[0].join(&name), source.join(&name))?;
            }
            (source, Arc::new(OsFileSystem::open(source)?), directories)
        }
    };
    let archive = Archive::open(source_files, &storage_options, checkpoint.archive_len)?;
    let real_counts = count_bindings(&archive)?;
    ensure!(!real_counts.is_empty(), "the checkpoint's archive has no binding");
    let simulated_binding_count = options.get_binding_count();
    let history = SyntheticHistory {
        archive_len: archive.len() + simulated_binding_count * options.bytes_per_binding,
        binding_counts: distribute_bindings(&real_counts, simulated_binding_count, options),
        has_partitions: options.has_partitions,
    };
    let archive = archive.append_synthetic_history(&history)?;
    let archive_len = archive.len();
    let last_segment = Archive::format_segment_name((archive_len - 1) / archive.get_segment_len());
    drop(archive);
    std::thread::scope(|scope| {
        let link_target = |target| link_archive(source, target, &last_segment, options);
        let threads = Vec::from_iter(targets.iter().map(|it| scope.spawn(move || link_target(it))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("no thread panics"))
    })?;
    rustix::fs::syncfs(File::open(&directories[0])?)?;
    let checkpoint = Checkpoint { archive_len, ..checkpoint };
    file_systems.iter().try_for_each(|it| write_checkpoint(&**it, Some(&checkpoint)))?;
    let names = list_archive_files(&directories[0])?;
    let block_counts = names.iter().map(|name| Ok(directories[0].join(name).metadata()?.blocks()));
    Ok(AgeReport {
        real_binding_count: real_counts.values().sum(),
        simulated_binding_count,
        indexed_count: history.binding_counts.values().sum(),
        key_count: real_counts.len(),
        archive_len,
        disk_len: 512 * block_counts.sum::<Result<u64>>()?,
    })
}

impl fmt::Display for AgeReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { real_binding_count, simulated_binding_count, indexed_count, key_count, .. } =
            self;
        let [archive_gb, disk_gb] = [self.archive_len, self.disk_len].map(|len| len as f64 / 1e9);
        write!(
            formatter,
            "The archive has {archive_gb:.1} GB, as after {simulated_binding_count} more bindings of {key_count} keys, on {disk_gb:.2} GB of disk.
Real: the first {real_binding_count} bindings and their retries, the count and the format of all files, and the audit chain.
Synthetic:
- The later records are blobs of zeros in sparse files. They have half as many span checksums, and reading them needs no disk.
- The filters and partitions have {indexed_count} random requests, which no run's table lists. Only a search by digest reads as many pages as in a real history.
- The state has no spent leaves, trees or log entries of that age.
- The replicas share their hash key and their full segments, and their index files unless those are copied."
        )
    }
}

/// Returns the count of bindings by key ID.
fn count_bindings(archive: &Archive) -> Result<BTreeMap<u64, u64>> {
    let mut counts = BTreeMap::new();
    let mut count_record = |record: ArchiveRecord<'_>| {
        if let ArchiveRecord::Binding(binding) = record {
            *counts.entry(binding.key_id).or_default() += 1;
        }
        ControlFlow::Continue(())
    };
    let filter = SearchFilter::default();
    archive.create_reader().search(&filter, 0..archive.len(), u64::MAX, &mut count_record)?;
    Ok(counts)
}

fn distribute_bindings(
    real_counts: &BTreeMap<u64, u64>,
    simulated_count: u64,
    options: &AgeOptions,
) -> BTreeMap<u64, u64> {
    let mut key_ids = Vec::from_iter(real_counts.keys().copied());
    key_ids.sort_by_key(|key_id| std::cmp::Reverse(real_counts[key_id]));
    let (full_count, mut remaining_count) =
        (simulated_count / key_ids.len() as u64, options.max_indexed_count);
    BTreeMap::from_iter(key_ids.iter().enumerate().map(|(index, key_id)| {
        let sharing_count = if index < options.full_key_count { 1 } else { key_ids.len() - index };
        let count = full_count.min(remaining_count / sharing_count as u64);
        remaining_count -= count;
        (*key_id, count)
    }))
}

/// Replaces the archive of `target` with that of `source`. It copies the files that a replica changes.
fn link_archive(
    source: &Path,
    target: &Path,
    last_segment: &str,
    options: &AgeOptions,
) -> Result<()> {
    let source = std::path::absolute(source)?;
    for name in list_archive_files(target)? {
        std::fs::remove_file(target.join(name))?;
    }
    for name in list_archive_files(&source)? {
        let is_full_segment = Archive::parse_segment_name(&name).is_some() && name != last_segment;
        let is_shared = is_full_segment || Archive::is_index_file(&name) && !options.copies_indexes;
        let (from, to) = (source.join(&name), target.join(&name));
        match options.segment_directory {
            Some(_) if is_full_segment => std::os::unix::fs::symlink(from, to)?,
            None if is_shared => std::fs::hard_link(from, to)?,
            _ => _ = std::fs::copy(from, to)?,
        }
    }
    Ok(())
}

fn list_archive_files(directory: &Path) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in std::fs::read_dir(directory)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        names.extend(Archive::is_own_file(&name).then_some(name));
    }
    Ok(names)
}
