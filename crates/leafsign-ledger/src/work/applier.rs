//! Owns the applied state and its archive. It only changes them and looks things up; whatever
//! takes longer becomes a job on a snapshot.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use leafsign_protocol::operator::{Checkpoint, ReplicaStatus};
use leafsign_protocol::signer::TreeAccess;
use leafsign_protocol::{ConnectionId, Mark, Slot, TreeId, TreeLeafIndex};
use parking_lot::Mutex;

use super::Completion;
use super::decoded_entries::DecodedEntries;
use super::entry_demands::EntryDemands;
use super::jobs::{
    Caller, CheckpointFile, Job, JobContext, JobOutput, JobQueueKind, StatusRecipient,
};
use super::key_rates::KeySampler;
use super::leaf_hashes::LeafTask;
use super::leaf_output::LeafOutput;
use super::snapshot::{AppliedSummary, Snapshot};
use crate::consensus::Entry;
use crate::disk::{CopyProgress, read_checkpoint, return_copied_segments};
use crate::migration::void::BindingScan;
use crate::state::{
    AuditHasher, Batch, Decision, Effects, Key, LedgerState, Lookup, MICROS_PER_SECOND, Records,
    SignBatch, Verdict,
};
use crate::storage::{Archive, FileSystem, HistoryRequest, StorageError};
use crate::{ReplicaConfig, ReplicaError};

/// See [`Archive::review_filters`].
const FILTER_REVIEW_PERIOD_US: u64 = 5 * MICROS_PER_SECOND;

#[derive(Debug)]
#[cfg_attr(feature = "simulation", derive(Clone))]
pub enum ApplyTask {
    Apply(Vec<Entry>),
    /// Looks up the request ID of each item that is not refused.
    LookUp {
        round: u64,
        batches: Vec<SignBatch>,
    },
    TakeSnapshot,
    CheckMark(Mark),
    /// Appends a peer's records beyond the state, until [`Self::Install`] or [`Self::RemoveCopy`].
    /// Those that the archive already has are compared.
    AppendCopy {
        offset: u64,
        records: Bytes,
        /// Of their checkpoint, if a later catch-up may resume after them.
        mark: Option<Mark>,
    },
    RemoveCopy,
    /// Ends a catch-up, and keeps its records for the next one.
    SuspendCopy,
    /// Has no completion.
    RemoveSuspendedCopy,
    Install(Checkpoint),
    InstallPartial {
        checkpoint: Checkpoint,
        last_segment: Bytes,
    },
    /// Adopts a fetched index, and runs the tasks again that wait for a fetch.
    UseFetchedFiles,
    Discard,
    Read(Read),
    /// Runs the tasks again that wait for the repair of a record.
    Resume,
    /// Drops the entries that wait for the repair of a record, and runs the tasks behind them.
    DropBlockedEntries,
}

/// A request that starts with a lookup in the applied state, and ends as one job.
#[derive(Debug)]
#[cfg_attr(feature = "simulation", derive(Clone))]
pub enum Read {
    Tree { to: ConnectionId, tree_id: TreeId, access: TreeAccess },
    Leaves { to: ConnectionId, tree_id: TreeId, subtrees: Range<u32>, can_compute: bool },
    LeafHashes(Box<LeafTask>),
    CheckLeaf { to: ConnectionId, tree_id: TreeId, leaf_index: TreeLeafIndex },
    CheckTree(TreeId),
    Certify(Vec<TreeId>),
    HashCertificates(super::TreeCursor),
    Export { caller: Caller, base: Option<Mark> },
    Archive { caller: Caller, checkpoint: Mark, range: Range<u64> },
    History { caller: Caller, request: HistoryRequest },
    Status { recipient: StatusRecipient, status: Box<ReplicaStatus> },
    SaveTailIndex,
    Prefix { install_count: u64, task: Box<super::PrefixTask> },
    PublicKey(Box<super::PublicKeyQuery>),
}

#[derive(Debug)]
pub enum ApplyOutput {
    Completion(Box<Completion>),
    Job(Job),
}

/// The tasks that wait for a fetch or a repair, as a simulator's memory snapshot holds them.
#[cfg(feature = "simulation")]
#[derive(Clone)]
pub struct BlockedTasks {
    tasks: VecDeque<ApplyTask>,
    marks: Vec<Mark>,
    awaits_fetch: bool,
}

#[cfg(feature = "simulation")]
impl BlockedTasks {
    pub fn has_entries(&self) -> bool {
        self.tasks.iter().any(|task| matches!(task, ApplyTask::Apply(_)))
    }
}

pub struct Applier {
    pub(super) state: LedgerState,
    pub(super) archive: Archive,
    /// The archive's length at the state's last entry.
    pub(super) archive_len: u64,
    /// Of the records beyond `archive_len`.
    pub(super) copy: Option<CopyProgress>,
    pub(super) install_count: u64,
    pub(super) context: Arc<JobContext>,
    pub(super) max_version: u32,
    pub(super) min_free_bytes: u64,
    /// The segments that were compared with quarantined ones since the archive was last truncated.
    pub(super) compared_segment_count: u64,
    pub(super) needs_whole_copy: bool,
    /// Whether `blocked_tasks` wait for a fetch, and not for a repair.
    awaits_fetch: bool,
    pub(super) decoded_entries: DecodedEntries,
    pub(super) entry_demands: EntryDemands,
    slot: Slot,
    key_sampler: KeySampler,
    /// Bytes of the entries since the last checkpoint, and the archive's length at that checkpoint.
    pub(super) unsaved: (u64, u64),
    /// The tasks from one whose lookup needs a damaged record on. It has changed nothing.
    blocked_tasks: VecDeque<ApplyTask>,
    /// The marks whose hashes are in damaged records. They delay no other task.
    blocked_marks: Vec<Mark>,
}

impl Applier {
    /// `archive` must end at the last entry of `state`, or at the saved [`CopyProgress`].
    pub fn new(
        config: &ReplicaConfig,
        file_system: Arc<dyn FileSystem>,
        (state, archive, install_count): (LedgerState, Archive, u64),
        fill_random: impl Fn(&mut [u8]) + Send + Sync + 'static,
    ) -> Result<Self, ReplicaError> {
        let checkpoint = read_checkpoint(&*file_system)?;
        let copy = CopyProgress::read_file(&*file_system)?;
        let copy = copy.filter(|copy| copy.archive_len == archive.len());
        let checkpoint_len = checkpoint.as_ref().map_or(0, |it| it.archive_len);
        let archive_len = if copy.is_some() { checkpoint_len } else { archive.len() };
        let context = Arc::new(JobContext {
            file_system,
            key_encryption_key: config.key_encryption_key.clone(),
            is_parallel: config.storage.thread_count > 1,
            fill_random: Box::new(fill_random),
            archive: Mutex::new(archive.create_reader()),
            checkpoint_file: Mutex::new(CheckpointFile { install_count, checkpoint }),
            computed_summaries: Default::default(),
            tree_searches: Default::default(),
            leaf_files: archive.get_leaf_files().clone(),
        });
        let (key_sampler, slot) = (KeySampler::new(&state), config.slot);
        let max_version = config.max_cluster_version;
        let mut applier = Self {
            state,
            archive,
            archive_len,
            copy,
            install_count,
            context,
            max_version,
            min_free_bytes: config.min_free_bytes,
            compared_segment_count: 0,
            needs_whole_copy: false,
            awaits_fetch: false,
            decoded_entries: DecodedEntries::default(),
            entry_demands: EntryDemands::default(),
            slot,
            key_sampler,
            unsaved: (0, archive_len),
            blocked_tasks: VecDeque::new(),
            blocked_marks: Vec::new(),
        };
        applier.adopt_state()?;
        Ok(applier)
    }

    pub fn get_context(&self) -> Arc<JobContext> {
        self.context.clone()
    }

    pub fn get_state(&self) -> &LedgerState {
        &self.state
    }

    /// Lets a test corrupt the state, as a memory fault would.
    #[cfg(feature = "simulation")]
    pub fn get_state_mut(&mut self) -> &mut LedgerState {
        &mut self.state
    }

    /// Lets a test see which records are damaged.
    #[cfg(feature = "simulation")]
    pub fn get_archive(&self) -> &Archive {
        &self.archive
    }

    /// Lets a simulator take a memory snapshot.
    #[cfg(feature = "simulation")]
    pub fn copy_blocked_tasks(&self) -> BlockedTasks {
        let (tasks, marks) = (self.blocked_tasks.clone(), self.blocked_marks.clone());
        BlockedTasks { tasks, marks, awaits_fetch: self.awaits_fetch }
    }

    /// Lets a simulator resume a memory snapshot.
    #[cfg(feature = "simulation")]
    pub fn adopt_blocked_tasks(&mut self, blocked: BlockedTasks) {
        let BlockedTasks { tasks, marks, awaits_fetch } = blocked;
        (self.blocked_tasks, self.blocked_marks, self.awaits_fetch) = (tasks, marks, awaits_fetch);
    }

    pub fn get_summary(&self) -> AppliedSummary {
        let accepted_losses = self.state.accepted_losses.clone();
        let is_unaccepted = |range: &Range<u64>| {
            range.start < self.archive_len && !accepted_losses.covers_range(range)
        };
        let lost_ranges = self.archive.create_reader().get_lost_ranges();
        AppliedSummary {
            unknown_ranges: self
                .archive
                .list_unknown_ranges()
                .into_iter()
                .filter(is_unaccepted)
                .collect(),
            placeholder_ranges: lost_ranges
                .iter()
                .filter(|it| is_unaccepted(it))
                .cloned()
                .collect(),
            accepted_losses,
            copy: self.copy,
            partial_copy: self.archive.create_reader().find_partial_copy(),
            needs_whole_copy: self.needs_whole_copy,
            install_count: self.install_count,
            mark: self.state.history.get_mark(),
            header: self.state.header,
            coverage: self.state.get_coverage(),
            call_time_ms: self.state.get_call_time_ms(),
            last_refusal_index: self.state.last_refusal_index,
            archive_len: self.archive_len,
            unsaved_bytes: self.unsaved.0.max(self.archive_len - self.unsaved.1),
            key_count: self.state.keys.len(),
            members: self.state.members.clone(),
            replica_changes: self.state.replica_changes.clone(),
            sessions: self.state.sessions.clone(),
            placement: self.state.stores.placement.clone(),
            store_commands: self.state.stores.commands.clone(),
            prefix: self.summarize_prefix(),
            revocations: self.state.revocations.clone(),
            rates: self.key_sampler.get_rates(),
        }
    }

    /// After an error the state may hold part of an entry, and the applier must not be used again.
    pub fn run_task(
        &mut self,
        task: ApplyTask,
        outputs: &mut Vec<ApplyOutput>,
    ) -> Result<(), ReplicaError> {
        match task {
            ApplyTask::Resume => {
                for mark in std::mem::take(&mut self.blocked_marks) {
                    self.try_task(ApplyTask::CheckMark(mark), outputs)?;
                }
                for task in std::mem::take(&mut self.blocked_tasks) {
                    self.run_task(task, outputs)?;
                }
                if self.blocked_tasks.is_empty() && self.blocked_marks.is_empty() {
                    outputs.push(Completion::Blocked(false).into());
                }
            }
            ApplyTask::UseFetchedFiles => {
                self.archive.use_fetched_files()?;
                if !(self.blocked_tasks.is_empty() && self.blocked_marks.is_empty()) {
                    self.run_task(ApplyTask::Resume, outputs)?;
                }
                outputs.push(Completion::FetchedFilesUsed.into());
            }
            ApplyTask::DropBlockedEntries => {
                self.blocked_tasks.retain(|task| !matches!(task, ApplyTask::Apply(_)));
                self.run_task(ApplyTask::Resume, outputs)?;
                outputs.push(Completion::EntriesDropped.into());
            }
            // A peer's repair and a status must not wait for this replica's repair.
            ApplyTask::Read(_) => _ = self.try_task(task, outputs)?,
            // The repair can need an election, which needs this result. No blocked entry changes it.
            ApplyTask::CheckMark(mark)
                if mark.position.index < self.get_summary().get_applied_count() =>
            {
                _ = self.try_task(task, outputs)?
            }
            _ if !self.blocked_tasks.is_empty() => {
                if self.awaits_fetch {
                    self.demand_lookups(&task)?;
                    report_awaited_fetch(outputs);
                }
                self.blocked_tasks.push_back(task)
            }
            _ => {
                if let Some(rest) = self.try_task(task, outputs)? {
                    if self.awaits_fetch {
                        self.entry_demands.restart_at(self.state.history.get_next_index());
                        self.demand_lookups(&rest)?;
                        report_awaited_fetch(outputs);
                    } else {
                        outputs.push(Completion::Blocked(true).into());
                    }
                    self.blocked_tasks.push_back(rest);
                }
            }
        }
        Ok(())
    }

    /// Returns the part of `task` that needs a damaged record.
    fn try_task(
        &mut self,
        task: ApplyTask,
        outputs: &mut Vec<ApplyOutput>,
    ) -> Result<Option<ApplyTask>, ReplicaError> {
        let completion = match task {
            ApplyTask::Apply(mut entries) => {
                let applied_count = self.apply_entries(&entries, outputs)?;
                entries.drain(..applied_count);
                return Ok((!entries.is_empty()).then_some(ApplyTask::Apply(entries)));
            }
            ApplyTask::LookUp { round, batches } => {
                Completion::LookedUp { round, lookups: self.look_up(&batches)?, batches }
            }
            ApplyTask::TakeSnapshot => {
                let mut snapshot = Arc::unwrap_or_clone(self.take_snapshot());
                let scan =
                    BindingScan::new(&self.state, &self.archive.create_reader(), self.archive_len);
                snapshot.binding_scan = scan.map_err(ReplicaError::from);
                Completion::Snapshot(snapshot.into())
            }
            ApplyTask::CheckMark(mark) => match self.contains(&mark) {
                Err(StorageError::DamagedRecord { .. }) => {
                    self.blocked_marks.push(mark);
                    Completion::Blocked(true)
                }
                Err(StorageError::NotFetched { .. }) => {
                    self.blocked_marks.push(mark);
                    Completion::AwaitingFetch
                }
                is_contained => Completion::MarkChecked { mark, is_contained: is_contained? },
            },
            ApplyTask::Resume | ApplyTask::DropBlockedEntries | ApplyTask::UseFetchedFiles => {
                unreachable!("`run_task` resumes")
            }
            ApplyTask::AppendCopy { offset, records, mark } => {
                Completion::CopyAppended { archive_len: self.append_copy(offset, &records, mark)? }
            }
            ApplyTask::RemoveCopy => {
                self.remove_copy()?;
                Completion::Replaced(self.get_summary())
            }
            ApplyTask::SuspendCopy => {
                self.suspend_copy()?;
                Completion::Replaced(self.get_summary())
            }
            ApplyTask::RemoveSuspendedCopy => return self.remove_copy().map(|()| None),
            ApplyTask::Install(checkpoint) => self.replace_state(Some(&checkpoint))?,
            ApplyTask::InstallPartial { checkpoint, last_segment } => {
                self.install_partial_copy(&checkpoint, &last_segment)?
            }
            ApplyTask::Discard => self.replace_state(None)?,
            ApplyTask::Read(read) => {
                let (queue_kind, empty_output) =
                    (read.get_queue_kind(), read.create_empty_output());
                match self.start_read(read) {
                    Ok(Some(job)) => {
                        let job = job.report_replacement_as(self.install_count, empty_output);
                        outputs.push(ApplyOutput::Job(job));
                        return Ok(None);
                    }
                    Ok(None) => Completion::Job { queue_kind, output: JobOutput::None },
                    Err(error) if error.is_unavailable_record() => Completion::Job {
                        queue_kind,
                        output: JobOutput::ReadFailed { waiter: None },
                    },
                    Err(error) => return Err(error),
                }
            }
        };
        outputs.push(completion.into());
        Ok(None)
    }

    pub(super) fn take_snapshot(&self) -> Arc<Snapshot> {
        Arc::new(Snapshot {
            state: self.state.clone(),
            archive_len: self.archive_len,
            rates: self.key_sampler.get_rates(),
            binding_scan: Ok(BindingScan::default()),
        })
    }

    pub(super) fn contains(&mut self, mark: &Mark) -> Result<Option<bool>, StorageError> {
        self.state.history.contains(mark, &Records::Archive(&mut self.archive))
    }

    pub(super) fn truncate_archive(&mut self, len: u64) -> Result<(), ReplicaError> {
        return_copied_segments(
            &*self.context.file_system,
            len.div_ceil(self.archive.get_segment_len()),
        )?;
        self.archive.truncate(len)?;
        self.compared_segment_count = 0;
        *self.context.archive.lock() = self.archive.create_reader();
        Ok(())
    }

    /// Call it after the state was loaded or replaced.
    pub(super) fn adopt_state(&mut self) -> Result<(), ReplicaError> {
        (self.key_sampler, self.unsaved) = (KeySampler::new(&self.state), (0, self.archive_len));
        self.blocked_marks.clear();
        (self.decoded_entries, self.entry_demands) = Default::default();
        self.state.audit_head.set_hasher(self.context.is_parallel.then(AuditHasher::start));
        self.check_state()?;
        Ok(self.review_filters()?)
    }

    fn review_filters(&mut self) -> Result<(), StorageError> {
        let (keys, wall_time_ms) = (self.state.keys.clone(), self.state.header.clock.wall_time_ms);
        let list_peak_rates = move || {
            let get_rate = |key: &Key| key.get_peaks(wall_time_ms).leaves_per_second;
            keys.iter().map(|key| (key.identity.id.0, get_rate(key))).collect()
        };
        self.archive.review_filters(self.key_sampler.list_exhausted_ids(), list_peak_rates)
    }

    fn check_state(&self) -> Result<(), ReplicaError> {
        let header = &self.state.header;
        self.context.key_encryption_key.check_header(header)?;
        ReplicaError::check_version(header.cluster_version, self.max_version)
    }

    /// Returns the count of applied entries, which ends before one that needs a damaged record.
    fn apply_entries(
        &mut self,
        entries: &[Entry],
        outputs: &mut Vec<ApplyOutput>,
    ) -> Result<usize, ReplicaError> {
        assert_eq!(self.archive.len(), self.archive_len, "an entry follows an unfinished copy");
        let mut effects = Effects { replying_slot: Some(self.slot), ..Effects::default() };
        let get_period =
            |state: &LedgerState| state.header.clock.elapsed_us / FILTER_REVIEW_PERIOD_US;
        let (first_period, mut applied_count) = (get_period(&self.state), 0);
        for entry in entries {
            let hasher = self.archive.get_term_hasher();
            let mut batch = self.decoded_entries.take_batch(entry, self.max_version, &hasher)?;
            if let Some(batch) = &mut batch {
                self.context.key_encryption_key.empty_wrong_rewrappings(&self.state, batch)?;
            }
            match batch.as_ref().map_or(Ok(()), |batch| self.check_lookups(batch)) {
                Err(
                    error @ (StorageError::DamagedRecord { .. } | StorageError::NotFetched { .. }),
                ) => {
                    self.awaits_fetch = !error.is_corruption();
                    if applied_count == 0 {
                        return Ok(0);
                    }
                    break;
                }
                result => result?,
            }
            applied_count += 1;
            self.state.apply_entry(
                entry,
                batch,
                &mut Records::Archive(&mut self.archive),
                &mut effects,
            )?;
            self.archive.flush()?;
            self.archive_len = self.archive.len();
            self.unsaved.0 += entry.bytes.len() as u64;
            if std::mem::take(&mut effects.needs_checkpoint) {
                self.unsaved = (0, self.archive_len);
                outputs.push(ApplyOutput::Job(self.create_encode_job()?));
            }
        }
        self.check_state()?;
        self.key_sampler.update(&self.state);
        if self.state.header.has_version_5() {
            self.archive.enable_partitions();
        }
        if get_period(&self.state) != first_period {
            self.review_filters()?;
        }
        let snapshot = effects.needs_state().then(|| self.take_snapshot());
        outputs.push(Completion::Applied { summary: self.get_summary(), effects, snapshot }.into());
        Ok(applied_count)
    }

    /// Reads the records that the bindings of `batch` depend on, while a failure still changes nothing.
    fn check_lookups(&mut self, batch: &Batch) -> Result<(), StorageError> {
        let items = batch.decisions.iter().flat_map(|decision| {
            let (items, needs_reply) = match decision {
                Decision::Sign(batch) => (&batch.items[..], batch.origin.slot == self.slot),
                _ => (&[][..], false),
            };
            items.iter().filter(move |item| {
                item.verdict.get_new_leaf().is_some()
                    || (needs_reply && matches!(item.verdict, Verdict::Replay))
            })
        });
        if self.state.prepare_lookups(items.clone(), &mut self.archive)? {
            return Ok(());
        }
        let records = Records::Archive(&mut self.archive);
        let mut bindings = items.filter(|item| item.verdict.get_new_leaf().is_some());
        bindings.try_for_each(|item| self.state.read_checked_records(item, &records))
    }

    fn look_up(&mut self, batches: &[SignBatch]) -> Result<Vec<Lookup>, StorageError> {
        let items = batches.iter().flat_map(|batch| &batch.items);
        let authorized = items.clone().filter(|item| !matches!(item.verdict, Verdict::Refuse(_)));
        let are_unbound = self.state.prepare_lookups(authorized, &mut self.archive)?;
        let records = Records::Archive(&mut self.archive);
        let lookups = items.map(|item| match item.verdict {
            Verdict::Refuse(_) => Ok(Lookup::Unbound),
            _ if self.state.is_lookup_unverified(item.key_index, &records) => {
                Ok(Lookup::Unverified)
            }
            _ if are_unbound => Ok(Lookup::Unbound),
            _ => match self.state.look_up(item, &records) {
                Err(StorageError::DamagedRecord { .. }) => Ok(Lookup::Damaged),
                result => result,
            },
        });
        lookups.collect()
    }

    fn start_read(&mut self, read: Read) -> Result<Option<Job>, ReplicaError> {
        Ok(match read {
            Read::Tree { to, tree_id, access } => self.read_tree(to, tree_id, &access)?,
            Read::Leaves { to, tree_id, subtrees, can_compute } => {
                self.read_leaves(to, tree_id, subtrees, can_compute)
            }
            Read::LeafHashes(task) => Some(task.create_job(&self.state)),
            Read::CheckLeaf { to, tree_id, leaf_index } => self.check_leaf(to, tree_id, leaf_index),
            Read::CheckTree(tree_id) => self.check_tree(tree_id),
            Read::Certify(tree_ids) => Some(self.certify_trees(tree_ids)),
            Read::HashCertificates(cursor) => Some(self.hash_certificates(cursor)),
            Read::Export { caller, base } => Some(self.export_checkpoint(caller, base)?),
            Read::Archive { caller, checkpoint, range } => {
                Some(self.read_archive(caller, &checkpoint, range)?)
            }
            Read::History { caller, request } => Some(self.read_history(caller, request)?),
            Read::Prefix { install_count, task } => {
                Some(self.start_prefix_task(install_count, *task)?)
            }
            Read::PublicKey(query) => Some(query.create_reply_job(&self.state)),
            Read::SaveTailIndex => self.save_tail_index(),
            Read::Status { recipient, status } => Some(self.describe_replica(recipient, status)),
        })
    }
}

/// One report covers consecutive waiting tasks.
fn report_awaited_fetch(outputs: &mut Vec<ApplyOutput>) {
    let is_reported = matches!(outputs.last(), Some(ApplyOutput::Completion(it)) if matches!(**it, Completion::AwaitingFetch));
    outputs.extend((!is_reported).then(|| Completion::AwaitingFetch.into()));
}

impl From<Completion> for ApplyOutput {
    fn from(completion: Completion) -> Self {
        Self::Completion(Box::new(completion))
    }
}

impl Read {
    /// Returns the output of a job whose state has been replaced. The next review waits for one.
    fn create_empty_output(&self) -> JobOutput {
        match self {
            Self::LeafHashes(task) if matches!(**task, LeafTask::Verify(_)) => {
                JobOutput::Leaves(LeafOutput::Verified { missing: Vec::new() })
            }
            _ => JobOutput::None,
        }
    }

    pub fn get_queue_kind(&self) -> JobQueueKind {
        match self {
            Self::Tree { .. } | Self::Leaves { .. } => JobQueueKind::Tree,
            Self::CheckTree(_) => JobQueueKind::TreeCheck,
            Self::CheckLeaf { .. } | Self::Certify(_) | Self::HashCertificates(_) => {
                JobQueueKind::Hash
            }
            Self::Export { .. } | Self::Archive { .. } => JobQueueKind::Export,
            Self::History { request, .. } => JobQueueKind::select_for_history(request),
            Self::Status { .. } | Self::PublicKey(_) => JobQueueKind::Describe,
            Self::LeafHashes(task) => task.get_queue_kind(),
            Self::Prefix { .. } => JobQueueKind::Build,
            Self::SaveTailIndex => JobQueueKind::Checkpoint,
        }
    }
}
