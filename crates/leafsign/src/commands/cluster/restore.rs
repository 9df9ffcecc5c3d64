//! `leafsign cluster restore`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use leafsign_ledger::storage::{OsFileSystem, StorageOptions};
use leafsign_protocol::operator::Role;
use leafsign_protocol::signer::Readiness;
use tokio::task::block_in_place;

use super::status::{ClusterStatus, State};
use crate::GlobalOptions;
use crate::backup_location::{SourceOptions, suggest_restore_point};
use crate::deployment::OPERATOR_FILE;
use crate::operator::Operator;
use crate::output::{print_result, quote_path};
use crate::time::format_time;

/// The whole restore of a longer archive takes over a minute, so it mentions `--in-background`.
const MAX_QUIET_LEN: u64 = 16 << 30;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: SourceOptions,
    /// The replica's `data_dir`, which must be empty, absent or left by an interrupted restore
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Copy only the latest records. The replica signs at once, and reads the others from the backup,
    /// so it needs access to that until it is a full copy
    #[arg(long)]
    in_background: bool,
    /// If given, the restore is refused while the ledger serves from a full copy
    #[arg(long, env = "LEAFSIGN_OPERATOR_CONFIG", value_name = "FILE")]
    operator_config: Option<PathBuf>,
}

pub async fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<()> {
    let mut has_partial_majority = false;
    if let Some(path) = &args.operator_config {
        let status = ClusterStatus::collect(&Operator::connect(path, Duration::ZERO).await?).await;
        let is_serving = matches!(status.state, State::Ready | State::Degraded);
        let statuses = status.replicas.iter().filter_map(|row| row.status.as_ref());
        let partial_count = statuses
            .clone()
            .filter(|it| it.catch_up.0.is_some() && it.role != Role::Detached)
            .count();
        has_partial_majority =
            status.state != State::Sealed && 2 * partial_count > status.replicas.len();
        // Partial copies serve, but can fetch their old records only from a restored replica.
        let has_source = statuses
            .into_iter()
            .any(|it| it.readiness == Readiness::Ready && it.catch_up.0.is_none());
        ensure!(
            !(is_serving && has_source),
            "the ledger serves, so it needs no restore: a replica with an empty data directory \
             rejoins by itself. To restore into a spare directory, omit --operator-config and \
             unset LEAFSIGN_OPERATOR_CONFIG"
        );
    }
    let data_dir_name = args.data_dir.display();
    let (restore_point, is_partial) = block_in_place(|| {
        let (location, backup, restore_point) = args.source.open_backup()?;
        let thread_count = std::thread::available_parallelism()?.get();
        let mut options = StorageOptions { thread_count, ..StorageOptions::default() };
        leafsign_process::fill_random(&mut options.hash_seed);
        let describe_failure = || format!("cannot restore {location} into {data_dir_name}");
        let target = OsFileSystem::open(&args.data_dir).with_context(describe_failure)?;
        let find_obstacle = || backup.find_background_obstacle(&restore_point);
        let mut is_partial = args.in_background;
        if is_partial && let Some(cause) = find_obstacle().with_context(describe_failure)? {
            eprintln!("note: copying the whole restore point first, since {cause}");
            is_partial = false;
        } else if !is_partial
            && restore_point.archive_len > MAX_QUIET_LEN
            && matches!(find_obstacle(), Ok(None))
        {
            let len = restore_point.archive_len;
            eprintln!(
                "note: copying {len} bytes first; with --in-background, the ledger signs meanwhile"
            );
        }
        let result = match is_partial {
            true => {
                let source = (&restore_point, &*location.format_absolute()?);
                backup.restore_in_background(source, Arc::new(target), &options)
            }
            false => backup.restore_into(&restore_point, Arc::new(target), &options),
        };
        result
            .map_err(|error| suggest_restore_point(&backup, error))
            .with_context(describe_failure)?;
        anyhow::Ok((restore_point, is_partial))
    })?;

    let next_step = match has_partial_majority {
        true => {
            "Start this replica. It catches up, and supplies the old records to the partial copies."
                .into()
        }
        false => format!(
            "Start the replicas and a signer, then run:\n  leafsign recover --operator-config {} --restored",
            args.operator_config.as_deref().map_or(OPERATOR_FILE.into(), quote_path)
        ),
    };
    let text = format!(
        "restored {data_dir_name} to {}{}{}\n{next_step}",
        format_time(restore_point.wall_time_ms),
        super::backup::describe_recovery_generation(restore_point.mark),
        if is_partial {
            "; keep the backup readable for this replica until it is a full copy"
        } else {
            ""
        },
    );
    let document = serde_json::json!({
        "wall_time_ms": restore_point.wall_time_ms,
        "archive_len": restore_point.archive_len,
        "generation": restore_point.number,
        "in_background": is_partial,
        "recovery_generation": restore_point.mark.epoch().get_generation(),
    });
    print_result(options, &document, |_| text)?;
    Ok(())
}
