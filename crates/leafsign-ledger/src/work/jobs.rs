//! Work that runs beside applying, on the threads of a [`JobQueueKind`].

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use leafsign_protocol::admin::KeyStatus;
use leafsign_protocol::operator::{Checkpoint, OperatorError, OperatorReply, ReplicaStatus};
use leafsign_protocol::signer::ReplicaMessage;
use leafsign_protocol::{Address, ConnectionId, Mark, TreeId};
use parking_lot::Mutex;

use super::computed_summaries::ComputedSummaries;
use super::tree_search::TreeSearches;
use crate::ReplicaError;
use crate::state::{HashedTrees, KeyIndex, StateDigest};
use crate::storage::{
    ArchiveReader, Fetch, FileSystem, LeafFiles, MissingRanges, PartialCopy, ScrubCursor,
};
use crate::vault::{GeneratedKey, KeyEncryptionKey, PartialKey};

/// A pool of threads with its own bounded queue, so that no kind of work starves another.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum JobQueueKind {
    /// Reads of trees, which signing waits for.
    Tree,
    /// The search for lost hashes in a tree, which can compute the whole tree.
    TreeCheck,
    /// Certification, and the recomputing of disputed leaves.
    Hash,
    /// The subtree roots of the slices that signers have built.
    Slice,
    /// Replies that describe keys, teams and the replica.
    Describe,
    /// Audit searches.
    Search,
    /// Reads for catch-up and backups.
    Export,
    /// The trees of new keys, and the verification of the archive's prefix.
    Build,
    /// Verifying and repairing the archive.
    Scrub,
    /// Storing what a partial archive has fetched.
    Fetch,
    Checkpoint,
    /// The check of built slices, which may wait for an idle core.
    Idle,
    /// Reads of excerpts for a partial copy. On a slow disk they would starve the exports that end them.
    Excerpt,
}

/// The signer's submission that a reply answers.
#[derive(Clone, Copy, Debug)]
pub struct Waiter {
    pub connection: ConnectionId,
    pub sequence: u64,
}

/// The operator, or the catching-up peer, that a reply answers.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    pub address: Address,
    pub sequence: u64,
}

#[derive(Clone, Copy, Debug)]
pub enum StatusRecipient {
    Operator(Caller),
    Metrics,
}

/// A replica's figures for monitoring.
#[derive(Clone, Debug)]
pub struct Metrics {
    pub status: ReplicaStatus,
    /// Empty unless the replica is ready: it reports no figure that it cannot confirm (I6).
    pub keys: Vec<KeyStatus>,
    /// The keys beyond the limit of `keys`.
    pub omitted_key_count: u64,
    /// Memory of the archive's request filters; `None` while the replica is stalled.
    pub filter_bytes: Option<u64>,
    /// The driver adds these.
    pub stages: Vec<leafsign_flow::StageMetrics>,
    pub steps: Vec<leafsign_flow::StepDurations>,
}

/// The output of [`Job::exchange_fetches`].
#[derive(Clone, Debug)]
pub struct ExchangeResult {
    pub install_count: u64,
    pub copy: Option<PartialCopy>,
    pub fetches: Vec<Fetch>,
    /// Whether a reply has arrived, so that a failed read may succeed now.
    pub has_stored: bool,
}

pub struct Job {
    pub queue_kind: JobQueueKind,
    run: Box<RunJob>,
}

type RunJob = dyn FnOnce(&JobContext) -> Result<JobOutput, ReplicaError> + Send;
type FillRandom = dyn Fn(&mut [u8]) + Send + Sync;

/// What the workers of one replica share.
pub struct JobContext {
    pub(super) file_system: Arc<dyn FileSystem>,
    pub(super) key_encryption_key: KeyEncryptionKey,
    pub(super) is_parallel: bool,
    /// Reads the operating system's generator, never state that a snapshot would copy.
    pub(super) fill_random: Box<FillRandom>,
    pub(super) archive: Mutex<ArchiveReader>,
    /// Held while the file is written, so that an older state never replaces a newer one.
    pub(super) checkpoint_file: Mutex<CheckpointFile>,
    pub(super) computed_summaries: ComputedSummaries,
    pub(super) tree_searches: TreeSearches,
    pub(super) leaf_files: Arc<LeafFiles>,
}

/// What the checkpoint file holds. Exports use this copy, so damage to the file does not stop them.
pub(super) struct CheckpointFile {
    pub(super) install_count: u64,
    pub(super) checkpoint: Option<Checkpoint>,
}

#[derive(Clone, Debug)]
pub enum JobOutput {
    None,
    /// An encoded reply to a submission.
    Frame {
        to: ConnectionId,
        frame: Bytes,
    },
    TreeData {
        to: ConnectionId,
        message: Box<ReplicaMessage>,
    },
    /// `faulty_leaves` is `None` if the ledger's nodes are right, and empty if no leaf needs a skip.
    LeafChecked {
        to: ConnectionId,
        tree_id: TreeId,
        subtree_index: u32,
        faulty_leaves: Option<Range<u32>>,
    },
    /// A signer's read of this tree met damage in the archive.
    TreeReadFailed(TreeId),
    /// This tree has unspent leaves, and no intact record of the archive gives its root.
    TreeLost(TreeId),
    SliceCreated {
        job_id: leafsign_protocol::signer::TreeJobId,
        upload: Bytes,
    },
    /// A tree has no certificate if the applied state does not allow one yet, or if it is unreadable.
    Certified {
        certificates: Vec<(TreeId, Option<Bytes>)>,
        /// The first tree whose records could not be read.
        unreadable_tree_id: Option<TreeId>,
    },
    /// `next_cursor` is `None` after the last key.
    CertificatesHashed {
        hashed_trees: Vec<HashedTrees>,
        next_cursor: Option<TreeCursor>,
    },
    Leaves(super::LeafOutput),
    KeyAdvanced {
        operation_id: u128,
        key: Box<PartialKey>,
    },
    KeyGenerated {
        operation_id: u128,
        key: Arc<GeneratedKey>,
    },
    Encoded {
        install_count: u64,
        checkpoint: Checkpoint,
        digest: StateDigest,
    },
    /// The checkpoint file ends at `mark`, or later.
    Saved {
        install_count: u64,
        mark: Mark,
    },
    Exported {
        install_count: u64,
        caller: Caller,
        checkpoint: Checkpoint,
    },
    /// Void if a checkpoint was installed since `install_count`.
    Answer {
        install_count: u64,
        caller: Caller,
        result: Result<OperatorReply, OperatorError>,
    },
    Exchanged(ExchangeResult),
    /// `bytes` is `None` after a failure.
    BackupRead {
        sequence: u64,
        bytes: Option<Bytes>,
    },
    Metrics(Box<Metrics>),
    FreeSpace {
        free_bytes: u64,
    },
    /// `damaged_offsets` are those of the records that need a peer's copy.
    Scrubbed {
        install_count: u64,
        cursor: ScrubCursor,
        damaged_offsets: BTreeSet<u64>,
        /// The first of those for which the job could create no placeholder.
        unindexed_offset: Option<u64>,
        has_new_placeholder: bool,
        missing: MissingRanges,
    },
    /// A read met damage in the archive, or bytes that are not fetched. The signer repeats it, once `waiter` is declined.
    ReadFailed {
        waiter: Option<Waiter>,
    },
    /// `installed` is what the archive has after the step.
    PrefixStep {
        install_count: u64,
        result: Box<super::PrefixResult>,
        installed: Option<crate::storage::InstalledHashes>,
    },
}

impl JobQueueKind {
    pub const ALL: [Self; 13] = [
        Self::Tree,
        Self::TreeCheck,
        Self::Hash,
        Self::Slice,
        Self::Describe,
        Self::Search,
        Self::Export,
        Self::Build,
        Self::Scrub,
        Self::Fetch,
        Self::Checkpoint,
        Self::Idle,
        Self::Excerpt,
    ];

    pub fn get_thread_count(self) -> usize {
        match self {
            Self::Export => 4,
            Self::TreeCheck
            | Self::Slice
            | Self::Scrub
            | Self::Fetch
            | Self::Checkpoint
            | Self::Idle => 1,
            _ => 2,
        }
    }

    /// Returns the most jobs that may run or wait; the replica refuses further requests.
    pub fn get_capacity(self) -> usize {
        match self {
            Self::Tree | Self::Export | Self::Excerpt => 4096,
            Self::Describe | Self::Slice => 1024,
            Self::Hash | Self::Build => 64,
            // A refused check is requested again while its tree is unreadable.
            Self::TreeCheck => 8,
            // The replica queues these itself.
            Self::Search | Self::Scrub | Self::Fetch | Self::Idle => self.get_thread_count(),
            Self::Checkpoint => usize::MAX,
        }
    }
}

impl Job {
    pub fn measure_free_space() -> Self {
        Self::new(JobQueueKind::Describe, |context| {
            Ok(JobOutput::FreeSpace { free_bytes: context.file_system.get_free_bytes()? })
        })
    }

    pub fn run(self, context: &JobContext) -> Result<JobOutput, ReplicaError> {
        match (self.run)(context) {
            Err(error)
                if error.is_unavailable_record() && self.queue_kind != JobQueueKind::Scrub =>
            {
                Ok(JobOutput::ReadFailed { waiter: None })
            }
            result => result,
        }
    }

    /// Returns a job that ends with `output` if this one needs a damaged record.
    pub(super) fn report_damage_as(self, output: JobOutput) -> Self {
        Self::new(self.queue_kind, move |context| match (self.run)(context) {
            Err(error) if error.is_damaged_record() => Ok(output),
            result => result,
        })
    }

    /// Returns a job that ends with `output` if this one reads beyond the archive's end, and the state
    /// with `install_count` has been replaced. A discard empties the archive while jobs wait or run.
    pub(super) fn report_replacement_as(self, install_count: u64, output: JobOutput) -> Self {
        Self::new(self.queue_kind, move |context| match (self.run)(context) {
            Err(error)
                if error.is_invalid_storage_argument()
                    && context.checkpoint_file.lock().install_count != install_count =>
            {
                Ok(output)
            }
            result => result,
        })
    }

    /// Returns a job without an output if this one met another job's computation of roots.
    pub(super) fn discard_output_if_busy(self) -> Self {
        Self::new(self.queue_kind, move |context| {
            let result = context.computed_summaries.run_check(|| (self.run)(context));
            result.unwrap_or(Ok(JobOutput::None))
        })
    }

    pub(super) fn new(
        queue_kind: JobQueueKind,
        run: impl FnOnce(&JobContext) -> Result<JobOutput, ReplicaError> + Send + 'static,
    ) -> Self {
        Self { queue_kind, run: Box::new(run) }
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Job").field("queue_kind", &self.queue_kind).finish_non_exhaustive()
    }
}

impl JobContext {
    pub(super) fn get_archive(&self) -> ArchiveReader {
        self.archive.lock().clone()
    }
}

/// A key, and the index of one of its trees.
pub type TreeCursor = (KeyIndex, u32);

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::fixtures::create_config;
    use crate::state::Decision;
    use crate::state::tests::fixture::{Fixture, KEY};
    use crate::storage::MemoryFileSystem;
    use crate::vault::KeyOrigin;
    use crate::work::{Applier, ApplyOutput, ApplyTask, Read};

    /// Gives the key of `fixture` a seed that the applier can unwrap.
    fn replace_seed(fixture: &mut Fixture) {
        let (config, mark) = (create_config(), fixture.get_mark());
        let identity =
            &mut triomphe::Arc::make_mut(fixture.state.keys.get_mut(0).unwrap()).identity;
        let origin = KeyOrigin { name: identity.name.to_string(), params: identity.params, mark };
        let mut partial_key = PartialKey::new(&origin, &|bytes| bytes.fill(7));
        while !partial_key.build_leaves(false) {}
        let key = config.key_encryption_key.finish_key(&partial_key);
        (identity.id, identity.public_key, identity.wrapped_seed) =
            (key.id, key.public_key, key.wrapped_seed);
        Arc::make_mut(&mut fixture.state.key_ids).insert(key.id, KEY);
    }

    fn create_applier(mut fixture: Fixture) -> Applier {
        fixture.state.header.key_fingerprint = None;
        let (file_system, parts) =
            (Arc::new(MemoryFileSystem::new()), (fixture.state, fixture.archive, 0));
        Applier::new(&create_config(), file_system, parts, |_| {}).unwrap()
    }

    fn create_job(applier: &mut Applier, read: Read) -> Job {
        let mut outputs = Vec::new();
        applier.run_task(ApplyTask::Read(read), &mut outputs).unwrap();
        let Some(ApplyOutput::Job(job)) = outputs.pop() else { panic!("the read starts no job") };
        job
    }

    /// Calls `interrupt` between the creation and the run of a job that reads a certificate.
    fn run_job_after(interrupt: impl FnOnce(&mut Applier)) -> Result<JobOutput, ReplicaError> {
        let mut fixture = Fixture::new("h5w8/h5w8", 100);
        fixture.certify_trees(32);
        fixture.apply_valid([Decision::RaiseVersion { cluster_version: 5 }]);
        replace_seed(&mut fixture);
        let mut applier = create_applier(fixture);
        let job = create_job(&mut applier, Read::HashCertificates((KEY, 0)));
        interrupt(&mut applier);
        job.run(&applier.get_context())
    }

    #[test]
    fn leaves_the_missing_hashes_of_an_unchecked_slice_to_the_signer() {
        let mut fixture = Fixture::new("h5w8/h5w8", 100);
        fixture.apply_valid([Decision::RaiseVersion { cluster_version: 5 }]);
        replace_seed(&mut fixture);
        fixture.certify_trees(64);
        let mut applier = create_applier(fixture);
        let (context, key_id) = (applier.get_context(), applier.state.get_key(KEY).identity.id);
        let tree_id = TreeId { key_id, tree_index: 1 };
        context.leaf_files.remove_tree(tree_id).unwrap();
        let read = Read::Leaves { to: ConnectionId(0), tree_id, subtrees: 0..1, can_compute: true };
        let output = create_job(&mut applier, read).run(&context).unwrap();
        let JobOutput::TreeData { message, .. } = output else { panic!("{output:?}") };
        let ReplicaMessage::Leaves { leaf_hashes, .. } = *message else { panic!("{message:?}") };
        assert!(leaf_hashes.is_empty(), "the replica has computed {} bytes", leaf_hashes.len());
    }

    #[test]
    fn tree_that_cannot_be_certified_yet_is_not_unreadable() {
        let mut applier = create_applier(Fixture::new("h5w8/h5w8", 100));
        let tree_id = TreeId { key_id: applier.state.get_key(KEY).identity.id, tree_index: 1 };
        let job = create_job(&mut applier, Read::Certify(vec![tree_id]));
        let output = job.run(&applier.get_context()).unwrap();
        let JobOutput::Certified { certificates, unreadable_tree_id } = output else {
            panic!("{output:?}")
        };
        assert_eq!((certificates, unreadable_tree_id), (vec![(tree_id, None)], None));
    }

    #[test]
    fn check_of_a_tree_delays_no_read_and_no_certification() {
        let mut fixture = Fixture::new("h5w8/h5w8", 100);
        fixture.certify_trees(64);
        let mut applier = create_applier(fixture);
        let tree_id = TreeId { key_id: applier.state.get_key(KEY).identity.id, tree_index: 0 };
        let admitting_kind = Read::CheckTree(tree_id).get_queue_kind();
        assert_eq!(create_job(&mut applier, Read::CheckTree(tree_id)).queue_kind, admitting_kind);
        assert!(![JobQueueKind::Tree, JobQueueKind::Hash].contains(&admitting_kind));
    }

    #[test]
    fn job_of_a_discarded_history_ends_without_an_error() {
        let result = run_job_after(|it| it.run_task(ApplyTask::Discard, &mut Vec::new()).unwrap());
        assert!(matches!(result, Ok(JobOutput::None)), "{result:?}");
    }

    #[test]
    fn job_of_the_current_state_fails_beyond_the_end_of_the_archive() {
        let result = run_job_after(|applier| applier.truncate_archive(0).unwrap());
        assert!(
            result.as_ref().is_err_and(ReplicaError::is_invalid_storage_argument),
            "{result:?}"
        );
    }
}
