//! The blocking work of a replica, as three kinds of worker. The driver gives each its threads;
//! the simulator runs them inline.
//!
//! | worker | owns | order |
//! |---|---|---|
//! | [`LogWriter`] | the log's files and the metadata | that of the tasks |
//! | [`Applier`] | the applied state and the archive | that of the [`ApplyQueue`] |
//! | [`Job`] | nothing; it reads snapshots and the archive | any |

mod applier;
mod apply_queue;
mod audit;
mod built_nodes;
mod certificate_hashing;
mod checkpoints;
mod computed_summaries;
mod copies;
mod decoded_entries;
mod describe;
mod describe_approvals;
mod entry_demands;
mod history;
mod jobs;
mod key_rates;
mod leaf_hashes;
mod leaf_output;
mod leaf_review;
mod log_writer;
mod lookahead;
mod prefix;
mod prefix_jobs;
mod public_keys;
mod reported_keys;
mod scrub;
mod slice_reader;
mod snapshot;
mod stored_tree;
mod tree_search;
mod tree_source;
mod trees;

use std::sync::Arc;

use leafsign_protocol::Mark;

#[cfg(feature = "simulation")]
pub use self::applier::BlockedTasks;
pub use self::applier::{Applier, ApplyOutput, ApplyTask, Read};
pub use self::apply_queue::ApplyQueue;
pub use self::built_nodes::BuiltNodes;
pub use self::decoded_entries::DecodedEntry;
pub use self::describe::{AdminQuery, convert_to_wire_version_5};
pub use self::jobs::{
    Caller, ExchangeResult, Job, JobContext, JobOutput, JobQueueKind, Metrics, StatusRecipient,
    TreeCursor, Waiter,
};
pub use self::leaf_hashes::LeafTask;
pub use self::leaf_output::{FileReview, LeafOutput, MissingSlice, SliceCheck};
pub use self::log_writer::{LogTask, LogWriter};
pub use self::lookahead::DecoderSettings;
pub use self::prefix::{PrefixCheck, PrefixResult, PrefixTask};
pub use self::public_keys::PublicKeyQuery;
pub use self::scrub::{CopyKind, ScrubOrigin, ScrubPlan};
pub use self::snapshot::{AppliedSummary, PrefixSummary, Snapshot};
use crate::ReplicaError;
use crate::state::{Effects, Lookup, SignBatch};

#[derive(Debug)]
pub enum Task {
    Log(LogTask),
    Apply(ApplyTask),
    Job(Job),
}

/// The result of a task. Each worker's completions must reach the replica in their order.
#[derive(Clone, Debug)]
pub enum Completion {
    Synced {
        /// The log is durable up to this mark, which was appended at this truncation count.
        last_entry: Option<(u64, Mark)>,
        /// The log's files show that this entry is committed.
        commit: Option<Mark>,
    },
    QuorumEligible,
    LogDiscarded,
    LogErased {
        has_quarantined_files: bool,
    },
    /// `snapshot` is set if a reply needs the state.
    Applied {
        summary: AppliedSummary,
        effects: Effects,
        snapshot: Option<Arc<Snapshot>>,
    },
    /// One lookup per item of `batches`.
    LookedUp {
        round: u64,
        batches: Vec<SignBatch>,
        lookups: Vec<Lookup>,
    },
    Snapshot(Arc<Snapshot>),
    /// `None` if the history no longer has the hash.
    MarkChecked {
        mark: Mark,
        is_contained: Option<bool>,
    },
    /// `None` if the copied records were damaged, and were not appended.
    CopyAppended {
        archive_len: Option<u64>,
    },
    /// The state was installed or discarded, or a copy was removed.
    Replaced(AppliedSummary),
    /// Whether the applier now holds its tasks back, because a lookup needs a damaged record.
    Blocked(bool),
    /// The applier holds a task back until a fetch of the partial archive has ended.
    AwaitingFetch,
    /// Ends [`ApplyTask::UseFetchedFiles`].
    FetchedFilesUsed,
    /// The applier has applied or dropped every entry that it was given.
    EntriesDropped,
    /// Ends a job, or a [`Read`].
    Job {
        queue_kind: JobQueueKind,
        output: JobOutput,
    },
    Failed(ReplicaError),
}
