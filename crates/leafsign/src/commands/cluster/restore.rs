//! `leafsign cluster restore`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use leafsign_ledger::backup::Backup;
use leafsign_ledger::storage::OsFileSystem;

use super::status::{ClusterStatus, State};
use crate::GlobalOptions;
use crate::deployment::OPERATOR_FILE;
use crate::operator::Operator;
use crate::output::{print_result, quote_path};
use crate::time::format_time;

#[derive(clap::Args)]
pub struct Args {
    /// A directory written by `cluster backup`
    #[arg(long, value_name = "DIR")]
    backup: PathBuf,
    /// The replica's `data_dir`, which must be empty or absent
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// If given, the restore is refused while the ledger serves
    #[arg(long, env = "LEAFSIGN_OPERATOR_CONFIG", value_name = "FILE")]
    operator_config: Option<PathBuf>,
}

pub async fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<()> {
    if let Some(path) = &args.operator_config {
        let status = ClusterStatus::collect(&Operator::connect(path, Duration::ZERO).await?).await;
        ensure!(
            matches!(status.state, State::Sealed | State::Unavailable),
            "the ledger serves, so it needs no restore: a replica with an empty data directory \
             rejoins by itself"
        );
    }
    let (backup_name, data_dir_name) = (args.backup.display(), args.data_dir.display());
    ensure!(args.backup.is_dir(), "--backup {backup_name} is not a directory");
    let open = || anyhow::Ok(Backup::open_finished(Arc::new(OsFileSystem::open(&args.backup)?))?);
    let backup = open().with_context(|| format!("cannot open the backup {backup_name}"))?;
    let checkpoint = backup.get_checkpoint().expect("a finished backup has a checkpoint");
    let restore =
        || anyhow::Ok(backup.restore_into(Arc::new(OsFileSystem::open(&args.data_dir)?))?);
    restore().with_context(|| format!("cannot restore {backup_name} into {data_dir_name}"))?;

    let text = format!(
        "restored {data_dir_name} to {}\nStart the replicas and a signer, then run:\n  leafsign \
         recover --operator-config {} --restored --receipt LATEST_RECEIPT --receipt-output \
         NEW_RECEIPT\nBefore the first restore, use --no-earlier-restore instead of --receipt.",
        format_time(checkpoint.wall_time_ms),
        args.operator_config.as_deref().map_or(OPERATOR_FILE.into(), quote_path)
    );
    let document = serde_json::json!({ "wall_time_ms": checkpoint.wall_time_ms, "archive_len": backup.get_archive_len() });
    print_result(options, &document, |_| text)?;
    Ok(())
}
