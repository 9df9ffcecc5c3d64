//! `leafsign cluster backup`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use leafsign_ledger::Timing;
use leafsign_ledger::backup::Backup;
use leafsign_ledger::storage::OsFileSystem;
use leafsign_ledger::transfer::{Source, TransferError, complete_checkpoint, copy_archive};
use leafsign_protocol::operator::{Checkpoint, ChunkRequest, OperatorReply, OperatorRequest};
use leafsign_protocol::{Mark, Slot};
use leafsign_transport::{SystemClock, wait_for_termination};
use parking_lot::Mutex;
use tokio::task::{block_in_place, spawn_blocking};

use crate::GlobalOptions;
use crate::operator::{Operator, OperatorOptions, expect_reply};
use crate::output::print_result;
use crate::time::format_time;

/// Attempts of a single backup, each of which may fail because its replica stops.
const MAX_ATTEMPT_COUNT: u32 = 3;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A restore voids bindings that no signer's later mark has witnessed in the log. That takes about
/// 200 ms, so after this delay the backup normally keeps every signature from before the command.
const WITNESS_DELAY: Duration = Duration::from_millis(600);

#[derive(clap::Args)]
pub struct Args {
    /// The backup; it is created, or extended with the records that it lacks
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// Repeat until interrupted, and wait through outages
    #[arg(long, conflicts_with = "json")]
    continuous: bool,
    /// Time between two continuous backups
    #[arg(long, default_value_t = 10, value_name = "SECONDS", requires = "continuous")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    interval: u32,
    #[command(flatten)]
    operator: OperatorOptions,
}

enum BackupError {
    /// The ledger could not be read; a later attempt can succeed.
    Transient(anyhow::Error),
    /// The backup cannot be written, or belongs to another history.
    Fatal(anyhow::Error),
}

struct ReplicaSource<'a> {
    operator: &'a Operator,
    slot: Slot,
}

pub async fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<()> {
    let termination = wait_for_termination();
    let operator = args.operator.connect().await?;
    tokio::select! {
        result = repeat_backup(&args, &operator, options) => result,
        // The previous checkpoint stays valid until the next is committed.
        () = termination => {
            ensure!(args.continuous, "interrupted; the backup is as it was before");
            Ok(())
        }
    }
}

fn open_backup(directory: &Path) -> anyhow::Result<Backup> {
    let open = || anyhow::Ok(Backup::open(Arc::new(OsFileSystem::open(directory)?))?);
    open().with_context(|| format!("cannot open the backup {}", directory.display()))
}

async fn repeat_backup(
    args: &Args,
    operator: &Operator,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    tokio::time::sleep(WITNESS_DELAY).await;
    let mut attempt_count = 0;
    loop {
        let source = operator.wait_for_ready_replica().await;
        let result = match source {
            Ok(slot) => update_backup(operator, slot, &args.output_directory, options).await,
            Err(error) if args.continuous => Err(BackupError::Transient(error)),
            Err(error) => return Err(error),
        };
        attempt_count += u32::from(!args.continuous);
        match result {
            Ok(()) if !args.continuous => return Ok(()),
            Ok(()) => tokio::time::sleep(Duration::from_secs(args.interval.into())).await,
            Err(BackupError::Transient(error)) if attempt_count < MAX_ATTEMPT_COUNT => {
                eprintln!("retrying: {error:#}");
                tokio::time::sleep(RETRY_DELAY).await;
            }
            Err(BackupError::Transient(error) | BackupError::Fatal(error)) => return Err(error),
        }
    }
}

async fn update_backup(
    operator: &Operator,
    slot: Slot,
    directory: &Path,
    options: &GlobalOptions,
) -> Result<(), BackupError> {
    use BackupError::{Fatal, Transient};

    // Opening discards whatever a failed attempt appended after the last checkpoint.
    let backup = block_in_place(|| open_backup(directory)).map_err(Fatal)?;
    let source = ReplicaSource { operator, slot };
    let checkpoint = source.fetch_checkpoint(backup.get_base()).await.map_err(Transient)?;
    if let Some(base) = backup.get_base().filter(|_| !checkpoint.contains_base) {
        return Err(Fatal(anyhow::anyhow!(
            "the backup {} ends at {}, which this ledger's history lacks: it is from another \
             cluster, or from before a restore. It is unchanged; use a new --output-directory",
            directory.display(),
            base.position
        )));
    }

    let start_offset = backup.get_archive_len();
    let backup = Arc::new(Mutex::new(backup));
    let append_records = |records: Bytes| {
        let backup = backup.clone();
        let append = spawn_blocking(move || backup.lock().append_archive(&records));
        async { append.await.expect("the append does not panic") }
    };
    let name_backup =
        |error| Fatal(anyhow::Error::new(error).context(directory.display().to_string()));
    match copy_archive(&source, &checkpoint, start_offset, append_records).await {
        Ok(()) => {}
        Err(TransferError::Source(cause)) => {
            return Err(Transient(anyhow::anyhow!("{slot}: {cause}")));
        }
        Err(TransferError::Destination(error)) => return Err(name_backup(error)),
    }
    block_in_place(|| backup.lock().commit_checkpoint(&checkpoint)).map_err(name_backup)?;

    let record = OperatorRequest::RecordBackup {
        checkpoint: checkpoint.mark,
        wall_time_ms: checkpoint.wall_time_ms,
    };
    if let Err(error) = operator.call_replica(slot, record).await {
        eprintln!("warning: the backup is complete, but the ledger did not record it: {error}");
    }
    let copied_len = checkpoint.archive_len - start_offset;
    let document = serde_json::json!({
        "wall_time_ms": checkpoint.wall_time_ms,
        "log_index": checkpoint.mark.position.index,
        "archive_len": checkpoint.archive_len,
        "copied_len": copied_len,
    });
    let time = format_time(checkpoint.wall_time_ms);
    print_result(options, &document, |_| {
        format!("backed up to {time}: {copied_len} new bytes from {slot}")
    })
    .map_err(Fatal)?;
    Ok(())
}

impl ReplicaSource<'_> {
    async fn fetch_checkpoint(&self, base: Option<Mark>) -> anyhow::Result<Checkpoint> {
        let slot = self.slot;
        let request = OperatorRequest::GetCheckpoint { base };
        let checkpoint = match self.operator.call_replica(slot, request).await? {
            OperatorReply::PartialCheckpoint(partial) => {
                check_checkpoint(&partial.checkpoint, base).context(slot)?;
                return complete_checkpoint(self, partial).await.context(slot);
            }
            reply => expect_reply!(reply, Checkpoint)?,
        };
        check_checkpoint(&checkpoint, base).context(slot)?;
        Ok(checkpoint)
    }
}

impl Source for ReplicaSource<'_> {
    async fn read_chunk(&self, request: ChunkRequest) -> Result<Bytes, String> {
        let result =
            self.operator.call_replica(self.slot, OperatorRequest::ReadChunk(request)).await;
        let reply = result.map_err(|error| error.to_string())?;
        expect_reply!(reply, Chunk).map_err(|error| error.to_string())
    }

    async fn verify_archive(&self, checkpoint: Mark, offset: u64, end: u64) {
        let request = OperatorRequest::ReadArchive { checkpoint, offset, end };
        let _ = self.operator.call_replica(self.slot, request).await;
    }
}

fn check_checkpoint(checkpoint: &Checkpoint, base: Option<Mark>) -> anyhow::Result<()> {
    let is_behind = |base: Mark| {
        base.epoch() == checkpoint.mark.epoch() && base.position > checkpoint.mark.position
    };
    ensure!(!base.is_some_and(is_behind), "the replica is behind the backup");
    check_checkpoint_time(checkpoint.wall_time_ms, SystemClock.get_wall_time_ms())
}

/// A restore skips in proportion to the time since the checkpoint, so one that is dated in the
/// future would skip too little.
fn check_checkpoint_time(checkpoint_time_ms: u64, now_ms: u64) -> anyhow::Result<()> {
    let lead_ms = checkpoint_time_ms.saturating_sub(now_ms);
    ensure!(
        lead_ms <= Timing::default().max_clock_error_ms,
        "the ledger's clock is {lead_ms} ms ahead of this machine's; correct the wrong one"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::check_checkpoint_time;

    #[test]
    fn refuses_a_checkpoint_from_the_future() {
        assert!(check_checkpoint_time(0, 50_000).is_ok());
        assert!(check_checkpoint_time(60_000, 50_000).is_ok());
        assert!(check_checkpoint_time(60_001, 50_000).is_err());
    }
}
