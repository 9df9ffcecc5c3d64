//! Frames between replicas. A change here needs a new `leafsign_protocol::WIRE_VERSION`.

use bytes::Bytes;
use leafsign_protocol::operator::{Checkpoint, ChunkRequest, PartialCheckpoint, Role};
use leafsign_protocol::{Epoch, LogPosition, Mark, ReplicaId, Term};
use serde::{Deserialize, Serialize};

use crate::raft::{RaftRequest, RaftResponse};
use crate::recovery::DiskReport;
use crate::state::{Members, Proposal};

#[derive(Debug, Serialize, Deserialize)]
pub struct PeerFrame {
    pub sender: ReplicaId,
    pub wall_time_ms: u64,
    pub message: PeerMessage,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    Heartbeat(Box<PeerHeartbeat>),
    Request {
        call_id: u64,
        request: Request,
    },
    /// `None` refuses the request.
    Response {
        call_id: u64,
        response: Option<Response>,
    },
    /// Proposals for the leader's next entry.
    Forward(Vec<Proposal>),
    /// The sender has fsynced its log up to this entry, while following that entry's leader.
    Flushed(LogPosition),
}

impl PeerMessage {
    /// Whether the message carries data, or must stay behind one that does.
    pub fn is_bulk(&self) -> bool {
        match self {
            Self::Forward(_) => true,
            Self::Request { request: Request::Raft { request, .. }, .. } => {
                matches!(
                    request,
                    RaftRequest::Append { is_heartbeat: false, .. }
                        | RaftRequest::TransferLeader(_)
                )
            }
            Self::Response { response: Some(response), .. } => {
                matches!(
                    response,
                    Response::Checkpoint(_)
                        | Response::PartialCheckpoint(_)
                        | Response::Archive(_)
                        | Response::Chunk(_)
                )
            }
            _ => false,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerHeartbeat {
    pub counter: u64,
    /// The sender's monotonic time.
    pub sent_us: u64,
    pub echo: Option<Echo>,
    pub status: PeerStatus,
}

/// The highest heartbeat that the sender has received from the receiver.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Echo {
    pub id: ReplicaId,
    pub counter: u64,
    /// That heartbeat's `sent_us`, plus the time for which the sender has held it.
    pub delayed_sent_us: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerStatus {
    pub id: ReplicaId,
    pub role: Role,
    pub term: Term,
    /// The latest membership in the log, while Raft runs.
    pub members: Members,
    /// Whether the replica has applied an entry within the commit timeout.
    pub is_committing: bool,
    pub is_ready: bool,
    /// Whether its peers apply entries sooner.
    pub is_lagging: bool,
    /// Whether it follows a leader, yet would vote for another.
    pub misses_leader: bool,
    pub origin: Option<Epoch>,
    /// Wall time of the last applied entry.
    pub entry_time_ms: u64,
    pub disk: DiskReport,
    /// Count of the peers that it hears, and the sum of their round trips.
    pub heard_count: u8,
    pub round_trip_sum_us: u64,
    /// Why a cold start cannot proceed, if this replica would found it.
    pub seal_cause: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    Raft {
        target: ReplicaId,
        request: RaftRequest,
    },
    /// Asks whether the sender's applied history is a prefix of the receiver's.
    ConfirmHistory(HistoryOutline),
    GetCheckpoint {
        base: Option<Mark>,
    },
    ReadArchive {
        checkpoint: Mark,
        offset: u64,
        end: u64,
    },
    /// Asks the receiver to leave its group for `epoch`, unless its log is above `last_log`.
    Promise {
        epoch: Epoch,
        last_log: Option<LogPosition>,
    },
    ReadChunk(ChunkRequest),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Response {
    Raft(RaftResponse),
    /// `conflict` is the first of the outline's memberships that a later leader has replaced.
    HistoryConfirmed {
        conflict: Option<LogPosition>,
    },
    /// A restore has replaced the sender's history.
    HistoryReplaced,
    Checkpoint(Checkpoint),
    Archive(Bytes),
    Promised {
        id: ReplicaId,
        disk: Box<DiskReport>,
    },
    PartialCheckpoint(PartialCheckpoint),
    Chunk(Bytes),
}

/// What a joiner's disk holds.
#[derive(Debug, Serialize, Deserialize)]
pub struct HistoryOutline {
    pub origin: Option<Epoch>,
    pub applied: Option<Mark>,
    pub last_log: Option<LogPosition>,
    /// The unapplied membership entries.
    pub memberships: Vec<LogPosition>,
}
