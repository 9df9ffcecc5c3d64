//! `leafsign cluster complete-copy`: makes a stopped partial copy whole, if no full copy is left.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use leafsign_ledger::disk::PartialDirectory;
use leafsign_ledger::storage::{Completion, FileSystem, OsFileSystem, StorageOptions};
use serde_json::json;

use crate::GlobalOptions;
use crate::output::print_result;

#[derive(clap::Args)]
pub struct Args {
    /// The `data_dir` of the stopped partial copy
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// A data directory that no replica uses: a snapshot, or a restored backup. It is only read
    #[arg(long = "from", value_name = "DIR")]
    sources: Vec<PathBuf>,
    /// The number of bytes that no source has, which become placeholders
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    missing_byte_count: u64,
}

pub fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<()> {
    let name = args.data_dir.display();
    let describe_failure = || format!("cannot complete {name}");
    ensure!(args.data_dir.is_dir(), "{name} is no directory");
    let target: Arc<dyn FileSystem> =
        Arc::new(OsFileSystem::open(&args.data_dir).with_context(describe_failure)?);
    let mut storage_options = StorageOptions::default();
    leafsign_process::fill_random(&mut storage_options.hash_seed);
    let mut directory =
        PartialDirectory::open(&target, &storage_options).with_context(describe_failure)?;
    for path in &args.sources {
        let mut add_source =
            || anyhow::Ok(directory.add_source(Arc::new(OsFileSystem::open_read_only(path)?))?);
        add_source().with_context(|| format!("cannot use {}", path.display()))?;
    }
    let Completion { supplied_len, missing_len } = directory.plan_completion()?;
    ensure!(
        missing_len == args.missing_byte_count,
        "the sources have {supplied_len} bytes of the records that {name} lacks, and none has the other \
         {missing_len}. Add a later snapshot or a restored backup with --from. If none exists, pass \
         --missing-byte-count {missing_len}; the retries of the requests in those bytes then fail, or get new leaves"
    );
    directory.complete_copy().with_context(describe_failure)?;
    let document = json!({ "copied_byte_count": supplied_len, "missing_byte_count": missing_len });
    print_result(options, &document, |_| {
        format!(
            "completed {name}: {supplied_len} bytes copied, {missing_len} bytes missing\n\
             Start the replica, and follow `leafsign cluster status`."
        )
    })?;
    Ok(())
}
