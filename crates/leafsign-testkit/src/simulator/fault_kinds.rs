//! The faults that a scenario or the random schedule can inject.

use leafsign_protocol::Slot;

use super::network::{Cut, NodeId, Noise};
use super::settings::Build;
use super::store::StoreDegradation;

/// An index into the snapshots, which are numbered in the order in which they were taken.
pub type SnapshotIndex = usize;

#[derive(Clone, Debug)]
pub enum Fault {
    /// Ends the processes; they start again after `downtime_ms`.
    Stop {
        nodes: Vec<NodeId>,
        how: Stop,
        downtime_ms: u64,
    },
    Freeze {
        nodes: Vec<NodeId>,
        duration_ms: u64,
    },
    /// Cuts the links from each of `senders` to each of `receivers`.
    CutLinks {
        senders: Vec<NodeId>,
        receivers: Vec<NodeId>,
        cut: Cut,
        duration_ms: u64,
    },
    /// Cuts the links between `nodes` and all other nodes and stores, in both directions.
    Isolate {
        nodes: Vec<NodeId>,
        cut: Cut,
        duration_ms: u64,
    },
    /// Like `Isolate`, but both sides still reach every store.
    Partition {
        nodes: Vec<NodeId>,
        cut: Cut,
        duration_ms: u64,
    },
    AddNoise(Noise),
    /// Slows the data between all replicas, but not their heartbeats and votes.
    LimitBandwidth {
        bytes_per_ms: u64,
        duration_ms: u64,
    },
    /// Sets the wall clocks' error; it is corrected after `duration_ms`.
    SetClocks {
        nodes: Vec<NodeId>,
        offset_ms: i64,
        duration_ms: u64,
    },
    /// The running processes of `slots` finish no task of `workers` for `duration_ms`.
    StallWorkers {
        slots: Vec<Slot>,
        workers: StalledWorkers,
        duration_ms: u64,
    },
    FailSyncs(Slot),
    FillDisk {
        slot: Slot,
        free_len: u64,
    },
    /// Stops the process at its disk operation number `operation_count` from now.
    FailDiskOperation {
        slot: Slot,
        operation_count: u64,
    },
    /// Damages a random file.
    DamageFile(Slot, Damage),
    /// The same misdirected write hits the unanchored prefix of each of `slots`.
    MisplaceRecords {
        slots: Vec<Slot>,
        /// Whether the replicas then lose their block hashes, and index the wrong records.
        rebuilds_indexes: bool,
    },
    /// Damages the same records of the archive on several replicas.
    LoseRecords(RecordLoss),
    /// Restarts the nodes on empty disks, and empties the stores among them.
    EraseDisks(Vec<NodeId>),
    DegradeStores {
        store_indexes: Vec<usize>,
        degradation: StoreDegradation,
    },
    /// Gives every machine a configuration with this set of stores, and runs `move-stores` until it
    /// has finished.
    MoveStores(usize),
    /// Gives each replica's next process the configuration from before the latest move.
    RevertConfiguration,
    /// Copies the disk and the memory of every node, and every store.
    TakeSnapshot,
    /// Restarts the nodes on their disks of a snapshot, and rolls the stores among them back.
    RestoreDisks {
        nodes: Vec<NodeId>,
        snapshot: SnapshotIndex,
    },
    /// Like `RestoreDisks` with `nodes` and store 1, unless that has ever held most heads. No limit
    /// excuses a violation afterwards, and the operator makes no assertion that it has made false.
    RollBackOneStore {
        snapshot: SnapshotIndex,
        nodes: Vec<NodeId>,
        /// Without it, the store is emptied, and late writes create the heads of `snapshot` again.
        has_record: bool,
    },
    /// Restarts the replicas on a backup, numbered in the order of [`super::World::take_backup`].
    RestoreBackup {
        slots: Vec<Slot>,
        backup: usize,
    },
    /// Resumes the nodes from a snapshot, with wall clocks that stay behind for `lag_duration_ms`.
    RevertMemory {
        nodes: Vec<NodeId>,
        snapshot: SnapshotIndex,
        lag_duration_ms: u64,
    },
    /// Resumes the replicas from a snapshot. The first request for each object is lost, and gets the
    /// response to the first one after that snapshot, as if the store's kernel retransmitted it.
    ReplayStoreResponses {
        slots: Vec<Slot>,
        snapshot: SnapshotIndex,
        lag_duration_ms: u64,
    },
    /// Resumes the replicas from a snapshot in which their drivers had not sent the pending writes yet.
    ResendStoreWrites {
        slots: Vec<Slot>,
        snapshot: SnapshotIndex,
        lag_duration_ms: u64,
    },
    /// Runs copies of replicas beside them: live clones, or a restore drill.
    RunCopies(Copies),
    /// Like `RunCopies` of every replica from a backup, but on other stores, as after a disaster that
    /// the first cluster has survived.
    RunSecondCluster(SecondCluster),
    /// Runs a copy of a signer beside it.
    CloneSigner {
        index: usize,
        shares_connection: bool,
    },
    /// Makes builders submit a few wrong leaf hashes in this percentage of tree jobs.
    CorruptTreeJobs {
        percent: u8,
    },
    /// Loses the results of all tree jobs.
    WithholdTreeJobs {
        duration_ms: u64,
    },
    /// Shuts the replica down, and starts it again with `build`.
    InstallBuild {
        slot: Slot,
        build: Build,
    },
    /// Makes each lease of the first key start with its last spent leaf again, as a memory fault could.
    AlterState {
        slot: Slot,
        state: AlteredState,
    },
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Stop {
    /// SIGTERM.
    Terminate,
    /// SIGKILL.
    Kill,
    /// Also loses or tears unsynced writes, and closes no connection.
    PowerLoss,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum StalledWorkers {
    /// An fsync hangs.
    Log,
    /// A lookup waits for the rebuild of an index.
    Applier,
    /// The whole disk hangs.
    Both,
    /// No core is idle, so no job of the lowest priority that starts meanwhile ends.
    IdleJobs,
}

#[derive(Clone, Copy, Debug)]
pub enum Damage {
    FlipBit,
    Truncate,
    Remove,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum AlteredState {
    Applied,
    /// Only a leader has one.
    Speculative,
    /// The two share memory, so one fault can hit both.
    Both,
}

/// Second machines for `slots`, which use the same stores.
#[derive(Clone, Debug)]
pub struct Copies {
    pub slots: Vec<Slot>,
    pub source: CopySource,
    /// The nodes that reach the copies, and no other node. The copies' side also gets a new signer.
    /// With `None`, there is no partition: frames for a slot reach both of its machines.
    pub joined_nodes: Option<Vec<NodeId>>,
    pub duration_ms: u64,
    /// Whether the copies then replace their originals, instead of being removed.
    pub replaces_originals: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct SecondCluster {
    pub backup: usize,
    pub store_set: usize,
    pub duration_ms: u64,
    pub replaces_originals: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum CopySource {
    Backup(usize),
    Disk(SnapshotIndex),
    /// Their wall clocks continue from the snapshot's time.
    DiskWithOldClock(SnapshotIndex),
    /// Their wall clocks stay behind for `lag_duration_ms`.
    Memory {
        snapshot: SnapshotIndex,
        lag_duration_ms: u64,
    },
    /// The present memory; this takes a snapshot.
    Live,
}

impl Fault {
    /// Returns for how long the fault can keep running replicas from hearing each other.
    pub(super) fn get_disconnection_ms(&self, now_ms: u64) -> Option<u64> {
        match self {
            Self::Freeze { nodes, duration_ms }
            | Self::Isolate { nodes, duration_ms, .. }
            | Self::Partition { nodes, duration_ms, .. }
            | Self::SetClocks { nodes, duration_ms, .. }
            | Self::CutLinks { senders: nodes, duration_ms, .. } => {
                nodes.iter().any(|node| node.get_slot().is_some()).then_some(*duration_ms)
            }
            Self::AddNoise(noise) => Some(noise.until_ms.saturating_sub(now_ms)),
            _ => None,
        }
    }

    /// Returns until when the fault can make requests to a store fail.
    pub(super) fn get_store_failure_end_ms(&self, now_ms: u64) -> Option<u64> {
        let has_store = |nodes: &[NodeId]| nodes.iter().any(|it| matches!(it, NodeId::Store(_)));
        match self {
            Self::DegradeStores { degradation, .. } => Some(degradation.until_ms),
            Self::Isolate { nodes, duration_ms, .. } if has_store(nodes) => {
                Some(now_ms + duration_ms)
            }
            Self::CutLinks { senders, receivers, duration_ms, .. }
                if has_store(senders) || has_store(receivers) =>
            {
                Some(now_ms + duration_ms)
            }
            Self::AddNoise(noise) => Some(noise.until_ms),
            _ => None,
        }
    }
}

#[derive(Clone, Debug)]
pub struct RecordLoss {
    pub slots: Vec<Slot>,
    /// `None` selects bindings.
    pub blob_kind: Option<leafsign_ledger::state::BlobKind>,
    /// The most records to damage, each chosen at random.
    pub max_count: usize,
    /// Whether those replicas also lose their indexes.
    pub loses_indexes: bool,
}
