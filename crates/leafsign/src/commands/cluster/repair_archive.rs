//! `leafsign cluster repair-archive`: gives a stopped replica the records that no running replica has.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use leafsign_ledger::ReplicaError;
use leafsign_ledger::disk::StoppedDirectory;
use leafsign_ledger::storage::{
    Completion, FileSystem, OsFileSystem, SourceRepair, StorageOptions,
};
use serde_json::{Value, json};

use crate::GlobalOptions;
use crate::output::print_result;

#[derive(clap::Args)]
pub struct Args {
    /// The `data_dir` of the stopped replica
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// A data directory that no replica uses: a snapshot, or a restored backup. It is only read
    #[arg(long = "from", value_name = "DIR")]
    sources: Vec<PathBuf>,
    /// For a partial copy, the number of bytes that no source has, which become placeholders
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    missing_byte_count: u64,
    /// Use a source from before a restore, although the hash that proves its history is missing
    #[arg(long)]
    assume_same_history: bool,
}

pub fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<()> {
    let name = args.data_dir.display();
    let describe_failure = || format!("cannot open {name}");
    ensure!(args.data_dir.is_dir(), "{name} is no directory");
    let target: Arc<dyn FileSystem> =
        Arc::new(OsFileSystem::open(&args.data_dir).with_context(describe_failure)?);
    let mut storage_options = StorageOptions::default();
    leafsign_process::fill_random(&mut storage_options.hash_seed);
    let mut directory =
        StoppedDirectory::open(&target, &storage_options).with_context(describe_failure)?;
    directory.assumes_same_history = args.assume_same_history;
    let (document, text) = match directory.is_partial() {
        true => complete_copy(directory, &args)?,
        false => repair_records(&mut directory, &args)?,
    };
    print_result(options, &document, |_| {
        format!("{text}\nStart the replica, and follow `leafsign cluster status`.")
    })?;
    Ok(())
}

fn repair_records(
    directory: &mut StoppedDirectory,
    args: &Args,
) -> anyhow::Result<(Value, String)> {
    ensure!(!args.sources.is_empty(), "pass a restored backup or a snapshot with --from");
    let (mut total_repaired_len, mut lines) = (0, Vec::new());
    for path in &args.sources {
        let SourceRepair { repaired_len, skipped_len } =
            use_source(path, |it| directory.repair_from(it))?;
        total_repaired_len += repaired_len;
        lines.push(format!("repaired {repaired_len} bytes from {}", path.display()));
        if skipped_len > 0 {
            lines.push(format!(
                "skipped {skipped_len} of its bytes, which may be of another history"
            ));
        }
    }
    Ok((json!({ "copied_byte_count": total_repaired_len }), lines.join("\n")))
}

fn complete_copy(mut directory: StoppedDirectory, args: &Args) -> anyhow::Result<(Value, String)> {
    for path in &args.sources {
        use_source(path, |source| directory.add_source(source))?;
    }
    let (Completion { supplied_len, missing_len }, name) =
        (directory.plan_completion()?, args.data_dir.display());
    ensure!(
        missing_len == args.missing_byte_count,
        "the sources have {supplied_len} bytes of the records that {name} lacks, and none has the other \
         {missing_len}. Add a later snapshot or a restored backup with --from. If none exists, pass \
         --missing-byte-count {missing_len}; the retries of the requests in those bytes then fail, or get new leaves"
    );
    directory.complete_copy().with_context(|| format!("cannot complete {name}"))?;
    let next_step = if missing_len > 0 { "\nFirst restart each other partial copy." } else { "" };
    Ok((
        json!({ "copied_byte_count": supplied_len, "missing_byte_count": missing_len }),
        format!(
            "completed {name}: {supplied_len} bytes copied, {missing_len} bytes missing{next_step}"
        ),
    ))
}

fn use_source<T>(
    path: &Path,
    read_source: impl FnOnce(Arc<dyn FileSystem>) -> Result<T, ReplicaError>,
) -> anyhow::Result<T> {
    let source = OsFileSystem::open_read_only(path).map_err(ReplicaError::from);
    let result = source.and_then(|source| read_source(Arc::new(source)));
    result.with_context(|| format!("cannot use {}", path.display()))
}
