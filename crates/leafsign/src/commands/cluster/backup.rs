//! `leafsign cluster backup`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use leafsign_ledger::backup::{
    Backup, Damage, LoggedPrefix, ManifestCache, Piece, ScrubPass, UnfinishedCopy,
};
use leafsign_ledger::storage::{BlockHashes, StorageError, has_placeholder};
use leafsign_ledger::transfer::{
    Source, TransferError, complete_checkpoint, copy_archive, read_range,
};
use leafsign_ledger::{ReplicaError, Timing, scale_interval};
use leafsign_process::{SystemClock, wait_for_termination};
use leafsign_protocol::audit::AuditHead;
use leafsign_protocol::operator::{
    Checkpoint, ChunkRequest, OperatorReply, OperatorRequest, Part, ReplicaStatus,
};
use leafsign_protocol::signer::Readiness;
use leafsign_protocol::{Mark, Slot};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::task::{block_in_place, spawn_blocking};
use tokio::time::sleep;

use super::backup_index::IndexUpload;
use super::lost_records::count_bytes;
use crate::GlobalOptions;
use crate::backup_location::BackupLocation;
use crate::operator::{Operator, OperatorOptions, expect_reply};
use crate::output::print_result;
use crate::time::format_time;

/// Successive attempts of a single backup that copy no record, each of which may fail because its replica stops.
const MAX_ATTEMPT_COUNT: u32 = 3;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A replica is unavailable for recording a backup while it looks an old checkpoint's entry up on
/// its disk, or elects a leader.
const RECORD_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A single backup reads all its objects, and can be interrupted after those that a continuous one
/// reads in this time.
const SCRUB_STEP_SECONDS: u64 = 2000;
/// A replica closes a checkpoint's export if it is not read, as during a slow upload.
const EXPORT_RENEWAL_INTERVAL: Duration = Duration::from_secs(2);

/// A continuous backup of an unchanged ledger adds a restore point this often, whatever the state's length.
/// The alert on an old backup fires after twice as long.
const MAX_IDLE_INTERVAL: Duration = Duration::from_secs(300);

/// Returns a clause for a state after a recovery without the stores, and otherwise nothing.
pub(super) fn describe_recovery_generation(mark: Mark) -> String {
    match mark.epoch().get_generation() {
        0 => String::new(),
        number => format!(", in recovery generation {number}"),
    }
}

/// Returns a clause for a restore point that lacks records whose loss is accepted, and otherwise nothing.
pub(super) fn describe_accepted_loss(byte_count: u64) -> String {
    match byte_count {
        0 => String::new(),
        _ => {
            format!("; it lacks {byte_count} bytes of records whose loss an operator has accepted")
        }
    }
}

#[derive(clap::Args)]
pub struct Args {
    /// A directory, or an s3://, gs:// or az:// URL; a restore point is added to the backup there
    #[arg(long, value_name = "PATH_OR_URL", visible_alias = "output")]
    output_directory: PathBuf,
    /// Keep one restore point per day for this long, besides the recent and the hourly ones
    /// [default: as in the backup's last run, and at first 30]
    #[arg(long, value_name = "DAYS")]
    keep_days: Option<u32>,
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
    /// The ledger or the bucket could not be reached; a later attempt can succeed.
    Transient(anyhow::Error),
    /// The backup cannot be written, or belongs to another history.
    Fatal(anyhow::Error),
}

struct ReplicaSource<'a> {
    operator: &'a Operator,
    slot: Slot,
}

struct BackupJob<'a> {
    args: &'a Args,
    options: &'a GlobalOptions,
    location: BackupLocation,
    /// Open during an attempt. A blocking task that uses it holds the lock.
    backup: Arc<Mutex<Option<Backup>>>,
    manifest_cache: ManifestCache,
    unfinished_copy: Option<UnfinishedCopy>,
    index_upload: IndexUpload,
    scrub_position: ScrubPass,
    /// What the last attempt has found outside the scrub, or in it if `is_scrubbed`.
    known_damage: Damage,
    /// Whether an attempt of a single backup has read every object, and has failed only in its commit.
    is_scrubbed: bool,
    failed_slot: Option<Slot>,
    /// The time that the next run's scrub must make up for.
    scrub_seconds: u64,
}

/// What a finished run has saved.
struct SavedState {
    /// From before the checkpoint was requested.
    audit_head: Option<AuditHead>,
    len: u64,
}

pub async fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<()> {
    let termination = wait_for_termination();
    let mut job = BackupJob {
        location: BackupLocation::parse(&args.output_directory)?,
        args: &args,
        options,
        backup: Arc::default(),
        manifest_cache: ManifestCache::default(),
        unfinished_copy: None,
        index_upload: IndexUpload::default(),
        scrub_position: match args.continuous {
            true => ScrubPass::resume_at(SystemClock.get_wall_time_ms() / 1000),
            false => ScrubPass::default(),
        },
        known_damage: Damage::default(),
        is_scrubbed: false,
        failed_slot: None,
        scrub_seconds: if args.continuous { args.interval.into() } else { SCRUB_STEP_SECONDS },
    };
    // A request to a bucket blocks this task, so another task cancels it.
    let location = job.location.clone();
    let termination = tokio::spawn(async move {
        termination.await;
        location.cancel_requests();
    });
    tokio::select! {
        result = job.repeat_backup() => return result,
        _ = termination => {}
    }
    // A blocking task may still use the runtime.
    job.close_backup();
    ensure!(args.continuous, "interrupted; the backup's earlier restore points are valid");
    Ok(())
}

impl BackupJob<'_> {
    async fn repeat_backup(&mut self) -> anyhow::Result<()> {
        let args = self.args;
        let config_path = &args.operator.operator_config;
        let mut config_bytes = std::fs::read(config_path).ok();
        let mut operator = args.operator.connect().await?;
        let (mut attempt_count, mut copied_len) = (0, 0);
        loop {
            let source = tokio::select! {
                biased;
                bytes = wait_for_change(config_path, &config_bytes) => {
                    match args.operator.connect().await {
                        Ok(reloaded) => operator = reloaded,
                        Err(error) => eprintln!("warning: keeping the earlier replicas: {error:#}"),
                    }
                    config_bytes = bytes;
                    continue;
                }
                source = self.choose_source(&operator) => source,
            };
            let result = match source {
                Ok(source) => {
                    let result = self.add_restore_point(&source).await;
                    self.close_backup();
                    self.failed_slot = result.is_err().then_some(source.slot);
                    result
                }
                Err(error) if args.continuous => Err(BackupError::Transient(error)),
                Err(error) => return Err(error),
            };
            if let Some(copy) = self.unfinished_copy.as_ref().filter(|it| it.get_len() > copied_len)
            {
                (attempt_count, copied_len) = (0, copy.get_len());
            }
            attempt_count += u32::from(!args.continuous);
            match result {
                Ok(_) if !args.continuous => return Ok(()),
                Ok(saved) => {
                    let interval = Duration::from_secs(args.interval.into());
                    self.scrub_seconds =
                        wait_for_next_run(&operator, interval, saved).await.as_secs();
                }
                Err(_) if self.location.is_cancelled() => std::future::pending().await,
                Err(BackupError::Transient(error)) if attempt_count < MAX_ATTEMPT_COUNT => {
                    eprintln!("retrying: {error:#}");
                    sleep(RETRY_DELAY).await;
                }
                Err(BackupError::Transient(error) | BackupError::Fatal(error)) => {
                    return Err(error);
                }
            }
        }
    }

    /// Returns a ready replica: after a failure another one, if there is one.
    async fn choose_source<'a>(&self, operator: &'a Operator) -> anyhow::Result<ReplicaSource<'a>> {
        let mut slot = operator.wait_for_ready_replica().await?;
        if self.failed_slot == Some(slot) {
            let statuses = operator.get_statuses().await.into_iter().flatten();
            let mut ready = statuses.filter(|status| status.readiness == Readiness::Ready);
            slot = ready.find(|status| status.id.slot != slot).map_or(slot, |other| other.id.slot);
        }
        Ok(ReplicaSource { operator, slot })
    }

    async fn add_restore_point(
        &mut self,
        source: &ReplicaSource<'_>,
    ) -> Result<SavedState, BackupError> {
        let mut start = self.open_and_resume()?;
        let (mut damage, scrub_position) = self.scrub_backup().await?;
        // Another writer of a bucket can have added and removed restore points during the scrub.
        if matches!(self.location, BackupLocation::Bucket(_))
            && !(self.args.continuous && damage.is_empty())
        {
            start = self.open_and_resume()?;
            self.access_backup(|backup| {
                backup.retain_needed_damage(&mut damage);
                Ok(())
            })?;
        }
        let (base, start_offset, is_resumed) = start;
        let audit_head = source.wait_for_acceptance().await.map_err(BackupError::Transient)?;
        let checkpoint = source.fetch_checkpoint(base).await.map_err(BackupError::Transient)?;
        check_checkpoint(&checkpoint, base).context(source.slot).map_err(BackupError::Transient)?;
        if is_resumed && !checkpoint.contains_base {
            self.close_backup();
            self.unfinished_copy = None;
            let cause = "the ledger's history lacks the records of the previous attempt";
            return Err(BackupError::Transient(anyhow!(cause)));
        }
        if let Some(base) = base.filter(|_| !checkpoint.contains_base) {
            return Err(BackupError::Fatal(anyhow!(
                "the backup {} ends at {}, which this ledger's history lacks: it is from another \
                 cluster, or from before a restore, or every replica has lost the hash of that entry. \
                 It is unchanged; use a new --output-directory",
                self.location,
                base.position
            )));
        }
        let day_count = self.access_backup(|backup| {
            backup.start_copy(checkpoint.mark);
            Ok(backup.set_retention(self.args.keep_days, checkpoint.wall_time_ms))
        })?;
        let repair_damage = async {
            let copy = checkpoint.clone();
            let facts = self.update_backup(move |backup| backup.read_archive_facts(&copy)).await?;
            self.repair_backup(source, checkpoint.mark, &damage, facts.prefix).await.map(|()| facts)
        };
        let facts = tokio::select! {
            result = repair_damage => result?,
            never = source.renew_export(checkpoint.mark) => never,
        };

        let append_records =
            |records: Bytes| self.spawn_update(move |backup| backup.append_archive(&records));
        let result = tokio::select! {
            result = copy_archive(source, &checkpoint, start_offset, append_records) => result,
            never = source.renew_export(checkpoint.mark) => never,
        };
        result.map_err(|error| self.convert_transfer_error(source, error))?;
        if let Some(prefix) = facts.prefix {
            tokio::select! {
                result = self.repair_prefix(source, checkpoint.mark, prefix) => result?,
                never = source.renew_export(checkpoint.mark) => never,
            }
        }
        for (slice, request) in self.access_backup(|backup| backup.select_slices(&checkpoint))? {
            let reply = source.fetch_chunk(request).await.map_err(BackupError::Transient)?;
            self.access_backup(|backup| backup.write_slice(slice, &reply))?;
        }
        let result = self.access_backup(|backup| backup.commit_checkpoint(&checkpoint));
        // Another writer can commit during every scrub, so the next attempt must be short.
        if result.is_err() && !self.args.continuous {
            (self.known_damage, self.is_scrubbed) = (damage.clone(), true);
        }
        let number = result?;
        self.known_damage = self.access_backup(|backup| Ok(backup.take_damage()))?;
        if let Some(piece) = self.known_damage.pieces.first() {
            let name = piece.get_name();
            return Err(BackupError::Transient(anyhow!("{name} is damaged, and needs a repair")));
        }
        // The restore point is complete, so a retry would only add another.
        let removal =
            self.access_backup(|backup| Ok(backup.remove_expired_restore_points(day_count)))?;
        if let Err(error) = removal {
            eprintln!(
                "warning: the backup {} grows until its expired objects can be deleted: {error}",
                self.location
            );
        }
        self.scrub_position = scrub_position;
        // A writer of release 0.5.0 ignores the others in a bucket, and may have removed an object.
        self.open_backup()?;
        self.access_backup(|backup| backup.select_restore_point(Some(number)).map(drop))?;

        source.record_backup(&checkpoint).await;
        let interval = Duration::from_secs(self.args.interval.into());
        let deadline = self.args.continuous.then(|| Instant::now() + interval);
        let upload =
            self.index_upload.update_index(source.operator, &self.backup, &checkpoint, deadline);
        if let Err(error) = upload.await {
            eprintln!(
                "warning: the restore point is saved, but the copy of the index is not updated: {error:#}"
            );
        }
        let lost_ranges = self.access_backup(|backup| Ok(backup.list_placeholder_ranges()))?;
        let (accepted_ranges, lost_ranges): (Vec<_>, Vec<_>) =
            lost_ranges.into_iter().partition(|range| facts.accepted_losses.covers_range(range));
        if let Some(first) = lost_ranges.first() {
            let error = anyhow!(
                "restore point {number} is saved and can be restored, but lacks {} bytes of records \
                 that are damaged on every running replica, the first at archive offset {}; see \
                 `leafsign cluster status`",
                count_bytes(&lost_ranges),
                first.start
            );
            if !self.args.continuous {
                return Err(BackupError::Fatal(error));
            }
            eprintln!("warning: {error}");
        }
        let accepted_loss_len = count_bytes(&accepted_ranges);
        let copied_len = checkpoint.archive_len - start_offset;
        let document = serde_json::json!({
            "wall_time_ms": checkpoint.wall_time_ms,
            "log_index": checkpoint.mark.position.index,
            "archive_len": checkpoint.archive_len,
            "copied_len": copied_len,
            "generation": number,
            "recovery_generation": checkpoint.mark.epoch().get_generation(),
            "repaired_count": damage.pieces.len() + damage.pages.len(),
            "accepted_loss_len": accepted_loss_len,
        });
        let (time, slot) = (format_time(checkpoint.wall_time_ms), source.slot);
        let text = format!(
            "backed up to {time}: {copied_len} new bytes from {slot}{}{}",
            describe_recovery_generation(checkpoint.mark),
            describe_accepted_loss(accepted_loss_len)
        );
        print_result(self.options, &document, |_| text).map_err(BackupError::Fatal)?;
        Ok(SavedState { audit_head, len: checkpoint.state.len() as u64 })
    }

    /// Opens the backup. Returns the base mark and the archive offset of the copy, and whether it continues
    /// that of a failed attempt.
    fn open_and_resume(&mut self) -> Result<(Option<Mark>, u64, bool), BackupError> {
        self.open_backup()?;
        let unfinished_copy = self.unfinished_copy.take();
        self.access_backup(|backup| {
            backup.check_writable()?;
            let is_resumed = unfinished_copy.map_or(Ok(false), |copy| backup.resume_copy(copy))?;
            if matches!(self.location, BackupLocation::Directory(_)) {
                backup.remove_unfinished_objects()?;
            }
            Ok((backup.get_base(), backup.get_archive_len(), is_resumed))
        })
    }

    /// Verifies all stored objects, or for a continuous backup the next few.
    async fn scrub_backup(&self) -> Result<(Damage, ScrubPass), BackupError> {
        let (mut damage, mut position) = (self.known_damage.clone(), self.scrub_position.clone());
        loop {
            // Without any time, the scrub still finds the missing objects.
            let seconds = if self.is_scrubbed { 0 } else { self.scrub_seconds };
            self.access_backup(|backup| backup.scrub_objects(&mut position, seconds, &mut damage))?;
            if self.args.continuous || self.is_scrubbed || position.is_finished() {
                return Ok((damage, position));
            }
            tokio::task::yield_now().await;
        }
    }

    async fn repair_backup(
        &self,
        source: &ReplicaSource<'_>,
        mark: Mark,
        damage: &Damage,
        prefix: Option<LoggedPrefix>,
    ) -> Result<(), BackupError> {
        for &piece in &damage.pieces {
            self.repair_piece(source, mark, piece, prefix).await?;
        }
        for range in self.access_backup(|backup| Ok(backup.list_placeholder_ranges()))? {
            // The source may still lack these records.
            if let Ok(bytes) = read_range(source, mark, Part::Archive, range.clone()).await {
                self.update_backup(move |backup| backup.replace_placeholders(range, &bytes))
                    .await?;
            }
        }
        for &page in &damage.pages {
            self.update_backup(move |backup| backup.write_page(page)).await?;
            eprintln!("warning: {} was damaged or missing; wrote it again", page.get_name());
        }
        for name in &damage.unreadable_names {
            eprintln!("warning: {name} is unreadable; its restore point is kept");
        }
        for name in &damage.other_names {
            eprintln!("warning: {name} is damaged or missing; its restore point will be removed");
        }
        self.access_backup(|backup| {
            backup.discard_restore_points(&damage.other_names);
            Ok(())
        })
    }

    /// Writes the damaged `piece` again, or else leaves it out of the next restore point.
    async fn repair_piece(
        &self,
        source: &ReplicaSource<'_>,
        mark: Mark,
        piece: Piece,
        prefix: Option<LoggedPrefix>,
    ) -> Result<(), BackupError> {
        let read_archive = async |range| {
            let result = read_range(source, mark, Part::Archive, range).await;
            result.map_err(|error| self.convert_transfer_error(source, error))
        };
        let discard_piece = || self.access_backup(|it| Ok(it.discard_superseded_piece(piece)));
        let (name, slot) = (piece.get_name(), source.slot);
        let bytes = read_archive(piece.get_range()).await?;
        if self.update_backup(move |backup| backup.repair_piece(piece, bytes)).await? {
            eprintln!("warning: {name} was damaged or missing; repaired it from {slot}");
            return Ok(());
        }
        if discard_piece()? {
            eprintln!(
                "warning: {name} is damaged or missing, and later restore points have replaced its \
                 records; the restore points that need it will be removed"
            );
            return Ok(());
        }
        let range = self.access_backup(|backup| Ok(backup.locate_piece_replacement(piece)))?;
        let bytes = read_archive(range).await?;
        if !self.update_backup(move |it| it.replace_damaged_piece(piece, &bytes, prefix)).await? {
            return Err(BackupError::Transient(anyhow!(
                "{name} is damaged in the backup, and so is its copy on {slot}; if no replica has \
                 it, use a new --output-directory"
            )));
        }
        discard_piece()?;
        eprintln!(
            "warning: {name} is damaged or missing; replaced it with the present records of {slot}, \
             and the restore points that need it will be removed"
        );
        Ok(())
    }

    /// Replaces the records from before release 0.4.0 that differ from the ledger's logged hashes.
    async fn repair_prefix(
        &self,
        source: &ReplicaSource<'_>,
        mark: Mark,
        prefix: LoggedPrefix,
    ) -> Result<(), BackupError> {
        let list_ranges = || self.access_backup(|backup| Ok(backup.list_differing_ranges(&prefix)));
        let cached_hashes = OnceCell::new();
        let get_hashes = async || {
            cached_hashes.get_or_init(|| source.fetch_block_hashes(mark, &prefix)).await.clone()
        };
        // A later run repeats what fails here, and this restore point still has the new records.
        if list_ranges()?.is_none() {
            let Some(hashes) = get_hashes().await else { return Ok(()) };
            self.update_backup(move |backup| backup.compare_prefix(&hashes)).await?;
        }
        for range in list_ranges()?.unwrap_or_default() {
            let bytes = prefix.layout.locate_bytes(prefix.layout.locate_blocks(range.clone()));
            let Ok(blocks) = read_range(source, mark, Part::Archive, bytes.clone()).await else {
                continue;
            };
            // The source has lost these records too.
            if has_placeholder(&blocks[(range.start - bytes.start) as usize..], range.start) {
                continue;
            }
            let Some(hashes) = get_hashes().await else { break };
            let (description, slot) = (format!("{range:?}"), source.slot);
            let replace = move |backup: &mut Backup| {
                backup.replace_differing_range((&prefix, &hashes), range, &blocks)
            };
            if self.update_backup(replace).await? {
                eprintln!(
                    "warning: the archive's bytes {description} differed from the ledger's; \
                     replaced them from {slot}"
                );
            }
        }
        Ok(())
    }

    fn open_backup(&mut self) -> Result<(), BackupError> {
        self.close_backup();
        let cache = std::mem::take(&mut self.manifest_cache);
        let open = || Backup::open_store(self.location.open_for_writing()?, cache);
        *self.backup.lock() =
            Some(block_in_place(open).map_err(|error| self.convert_error(error))?);
        Ok(())
    }

    /// Waits for a running write, and unlocks a directory.
    fn close_backup(&mut self) {
        if let Some(backup) = block_in_place(|| self.backup.lock().take()) {
            self.unfinished_copy = backup.get_unfinished_copy();
            self.manifest_cache = backup.close();
        }
    }

    fn access_backup<T>(
        &self,
        access: impl FnOnce(&mut Backup) -> Result<T, ReplicaError>,
    ) -> Result<T, BackupError> {
        block_in_place(|| access(self.backup.lock().as_mut().expect("the backup is open")))
            .map_err(|error| self.convert_error(error))
    }

    /// Like [`Self::access_backup`], but on another thread, so this task can renew the export meanwhile.
    async fn update_backup<T: Default + Send + 'static>(
        &self,
        update: impl FnOnce(&mut Backup) -> Result<T, ReplicaError> + Send + 'static,
    ) -> Result<T, BackupError> {
        self.spawn_update(update).await.map_err(|error| self.convert_error(error))
    }

    /// Does nothing if an interruption has closed the backup.
    async fn spawn_update<T: Default + Send + 'static>(
        &self,
        update: impl FnOnce(&mut Backup) -> Result<T, ReplicaError> + Send + 'static,
    ) -> Result<T, ReplicaError> {
        let backup = self.backup.clone();
        let task = spawn_blocking(move || backup.lock().as_mut().map_or(Ok(T::default()), update));
        task.await.expect("the update does not panic")
    }

    fn convert_error(&self, error: ReplicaError) -> BackupError {
        let is_bucket = matches!(self.location, BackupLocation::Bucket(_));
        let is_transient = matches!(&error, ReplicaError::Storage(cause)
            if is_bucket || (self.args.continuous && matches!(&**cause, StorageError::Io { operation: "lock", .. })));
        let error = anyhow!(error).context(format!("cannot update the backup {}", self.location));
        if is_transient { BackupError::Transient(error) } else { BackupError::Fatal(error) }
    }

    fn convert_transfer_error(&self, source: &ReplicaSource, error: TransferError) -> BackupError {
        match error {
            TransferError::Source(cause) => {
                BackupError::Transient(anyhow!("{}: {cause}", source.slot))
            }
            TransferError::Destination(error) => self.convert_error(error),
        }
    }
}

/// Sleeps for `interval`, and for further ones while a large state is unchanged, since each restore point
/// makes every replica and the backup write the whole state. Returns the time that it has slept.
async fn wait_for_next_run(operator: &Operator, interval: Duration, saved: SavedState) -> Duration {
    let max_duration = scale_interval(interval, saved.len, MAX_IDLE_INTERVAL);
    let mut duration = Duration::ZERO;
    loop {
        sleep(interval).await;
        duration += interval;
        if duration + interval > max_duration
            || !is_unchanged(operator.get_statuses().await.into_iter().flatten(), saved.audit_head)
        {
            return duration;
        }
    }
}

/// Returns whether the ready replicas have no binding, admin action or sector that a backup of
/// `audit_head` lacks.
fn is_unchanged(
    statuses: impl Iterator<Item = ReplicaStatus>,
    audit_head: Option<AuditHead>,
) -> bool {
    let mut ready = statuses.filter(|status| status.audit_head.is_some()).peekable();
    ready.peek().is_some()
        && ready.all(|status| {
            status.audit_head == audit_head
                && status.generation.0.is_none_or(|generation| !generation.lacks_sectors_backup)
        })
}

/// Returns the bytes of the file at `path` once they differ from `known_bytes`.
async fn wait_for_change(path: &Path, known_bytes: &Option<Vec<u8>>) -> Option<Vec<u8>> {
    loop {
        match std::fs::read(path).ok() {
            bytes if bytes != *known_bytes => return bytes,
            _ => sleep(RETRY_DELAY).await,
        }
    }
}

pub(super) async fn fetch_checkpoint(
    operator: &Operator,
    slot: Slot,
) -> anyhow::Result<Checkpoint> {
    ReplicaSource { operator, slot }.fetch_checkpoint(None).await
}

impl ReplicaSource<'_> {
    /// Waits until the stores have accepted every entry that a replica has applied, normally a
    /// second. A restore voids later bindings, so the backup then keeps every earlier signature.
    /// Returns the replica's audit head.
    async fn wait_for_acceptance(&self) -> anyhow::Result<Option<AuditHead>> {
        let statuses = self.operator.get_statuses().await.into_iter().flatten();
        let ready = statuses.filter(|status| status.readiness == Readiness::Ready);
        let applied = ready.filter_map(|status| Some(status.applied?.position)).max();
        loop {
            let reply = self.operator.call_replica(self.slot, OperatorRequest::GetStatus).await?;
            let status = expect_reply!(reply, Status)?;
            ensure!(status.readiness == Readiness::Ready, "{} is no longer ready", self.slot);
            if Some(status.accepted) >= applied {
                return Ok(status.audit_head);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn fetch_checkpoint(&self, base: Option<Mark>) -> anyhow::Result<Checkpoint> {
        let request = OperatorRequest::GetCheckpoint { base };
        match self.operator.call_replica(self.slot, request).await? {
            OperatorReply::PartialCheckpoint(partial) => {
                complete_checkpoint(self, partial).await.context(self.slot)
            }
            reply => expect_reply!(reply, Checkpoint),
        }
    }

    async fn fetch_chunk(&self, request: OperatorRequest) -> anyhow::Result<Bytes> {
        expect_reply!(self.operator.call_replica(self.slot, request).await?, Chunk)
    }

    /// Warns and returns `None` unless the replica supplies the hashes that the ledger has logged.
    async fn fetch_block_hashes(&self, mark: Mark, prefix: &LoggedPrefix) -> Option<BlockHashes> {
        let range = 0..prefix.layout.get_hashes_len() as u64;
        let bytes = read_range(self, mark, Part::BlockHashes, range).await.ok();
        let hashes = bytes.and_then(|bytes| BlockHashes::from_bytes(prefix.layout, bytes.into()));
        let hashes = hashes.filter(|hashes| hashes.get_digest() == prefix.digest);
        if hashes.is_none() {
            eprintln!(
                "warning: {} has not supplied the hashes of the records from before release 0.4.0; \
                 a later run checks those records",
                self.slot
            );
        }
        hashes
    }

    /// The copy itself reports a failure of the replica.
    async fn renew_export(&self, checkpoint: Mark) -> ! {
        loop {
            sleep(EXPORT_RENEWAL_INTERVAL).await;
            let _ = read_range(self, checkpoint, Part::Archive, 0..1).await;
        }
    }

    async fn record_backup(&self, checkpoint: &Checkpoint) {
        let Checkpoint { mark, wall_time_ms, .. } = *checkpoint;
        let deadline = Instant::now() + RECORD_TIMEOUT;
        let result = loop {
            let request = OperatorRequest::RecordBackup { checkpoint: mark, wall_time_ms };
            match self.operator.call_replica(self.slot, request).await {
                Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                result => break result,
            }
        };
        if let Err(error) = result {
            eprintln!("warning: the backup is complete, but the ledger did not record it: {error}");
        }
    }
}

impl Source for ReplicaSource<'_> {
    async fn read_chunk(&self, request: ChunkRequest) -> Result<Bytes, String> {
        self.fetch_chunk(OperatorRequest::ReadChunk(request))
            .await
            .map_err(|error| error.to_string())
    }

    async fn verify_archive(&self, checkpoint: Mark, offset: u64, end: u64) -> Option<Bytes> {
        let request = OperatorRequest::ReadArchive { checkpoint, offset, end };
        let reply = self.operator.call_replica(self.slot, request).await.ok()?;
        expect_reply!(reply, Archive).ok()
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
    use super::super::status::tests::create_row;
    use super::*;

    #[test]
    fn waits_only_while_every_ready_replica_has_the_saved_audit_head() {
        let create_head = |record_count| AuditHead { record_count, ..AuditHead::default() };
        let check_counts = |counts: [Option<u64>; 2]| {
            let create_status = |count: Option<u64>| {
                create_row(0, |it| it.audit_head = count.map(create_head)).status
            };
            is_unchanged(counts.into_iter().filter_map(create_status), Some(create_head(7)))
        };
        assert!(check_counts([Some(7), Some(7)]) && check_counts([None, Some(7)]));
        assert!(!check_counts([Some(7), Some(8)]) && !check_counts([None, None]));
    }

    #[test]
    fn refuses_a_checkpoint_from_the_future() {
        assert!(check_checkpoint_time(0, 50_000).is_ok());
        assert!(check_checkpoint_time(60_000, 50_000).is_ok());
        assert!(check_checkpoint_time(60_001, 50_000).is_err());
    }
}
