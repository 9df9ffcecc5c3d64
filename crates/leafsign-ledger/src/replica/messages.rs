//! Frames between replicas. A change here needs a new `leafsign_protocol::WIRE_VERSION`.

use std::ops::Range;
use std::sync::Arc;

use leafsign_protocol::admin::KeySpec;
use leafsign_protocol::operator::{
    AdminTokenChange, CertificateId, NodeVersion, OperatorFrame, OperatorId, OperatorReplyFrame,
    RevokedCertificates, Role,
};
use leafsign_protocol::signer::{SignRequest, SignerCommand};
use leafsign_protocol::{Appended, Ballot, Epoch, LogPosition, Mark, ReplicaId, TokenHash, TreeId};
use serde::{Deserialize, Serialize};

use super::seal_cause::SealCause;
use crate::consensus::{self, Incarnation, Members};
use crate::reservations::{Head, StoreLayout};
use crate::state::{Seal, StateDigest};
use crate::vault::GeneratedKey;

/// Bytes of requests in one entry, unless a single proposal is longer. An entry is applied only as
/// a whole, so on a slow link a long one looks like a ledger that has stopped.
pub const MAX_ENTRY_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerFrame {
    pub(super) sender: ReplicaId,
    pub(super) wall_time_ms: u64,
    pub(super) message: PeerMessage,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    Consensus(consensus::Message),
    Status(Box<StatusReport>),
    /// Proposals for the leader's next entry.
    Forward(Vec<Proposal>),
    /// The sender has applied the leader's entries up to `mark`.
    Checked {
        mark: Mark,
        refusal_hash: u64,
    },
    Reserved4(Reserved),
    Reserved5(Reserved),
    /// The history that ends at `kept` is replaced; the receiver discards it if it is its own.
    DiscardHistory {
        kept: Mark,
    },
    /// A catch-up reads a checkpoint as a backup does.
    CopyRequest(OperatorFrame),
    CopyReply(OperatorReplyFrame),
    /// Release 0.4.0 sends its votes in this variant, instead of `Consensus`.
    ConsensusVote(consensus::Message),
    /// The sender cannot read this tree, so the receiver tries too.
    CheckTree(TreeId),
    /// Answered with `CopyReply`. Since cluster version 5.
    PrefixRequest {
        sequence: u64,
        request: super::maintenance::PrefixRequest,
    },
    /// The leader refuses this proposal of the receiver without an entry. Since cluster version 5.
    LedgerFull {
        counter: u64,
    },
    /// Answered with `CopyReply`. Since cluster version 5.
    HistoryRequest {
        sequence: u64,
        request: crate::storage::HistoryRequest,
    },
    /// Answered with `LeafHashes`. Since cluster version 5.
    FetchLeafHashes(crate::state::SliceId),
    /// `leaf_hashes` is empty if the sender lacks them.
    LeafHashes {
        slice: crate::state::SliceId,
        leaf_hashes: bytes::Bytes,
    },
}

/// The content of a variant that only keeps the indexes of the later ones. Decoding it fails.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reserved {}

/// An input for the leader. Only inputs are ever forwarded or sent again, never decisions (D3).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub counter: u64,
    /// The leader drops the proposal if it waits longer.
    pub timeout_ms: u32,
    /// The later of the signer's mark and the origin's. A leader drops the proposal if its history
    /// lacks the mark, or has a later restore.
    pub mark: Option<Mark>,
    pub request: Request,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Reserved0(Reserved),
    /// Orders a read after every change that was answered before it.
    Barrier,
    CreateKey(Arc<KeyCreation>),
    /// A replica recomputed these leaves, and found that none of them can give a valid signature.
    SkipLeaves {
        tree_id: TreeId,
        leaves: Range<u32>,
    },
    RecordBackup {
        index: u64,
        wall_time_ms: u64,
    },
    Reserved5(Reserved),
    Reserved6(Reserved),
    Reserved7(Reserved),
    Reserved8(Reserved),
    /// Makes every replica take a checkpoint, for a backup.
    Checkpoint,
    Reserved10(Reserved),
    Signer {
        command: Arc<SignerCommand>,
        /// The index of the mark that the signer sent with this copy.
        signer_index: u64,
        certificate: CertificateId,
    },
    ChangeStores {
        /// `None` for a refill.
        destination: Option<StoreLayout>,
        are_stores_lost: bool,
        /// How many such commands were answered when this one arrived.
        answered_count: u64,
        certificate: OperatorId,
    },
    RevokeCertificates(Box<RevokedCertificates>),
    /// The origin's archive lacks the root of this tree.
    ReportLostTree(TreeId),
    /// Only release 0.4.0 sends it. It is refused.
    RetireStore {
        url: String,
        certificate: OperatorId,
    },
    ChangeAdminTokens {
        operation_id: u128,
        change: AdminTokenChange,
        certificate: OperatorId,
    },
    /// Only if every replica supports cluster version 5. A repeated request is harmless.
    DeclareStoreDestroyed {
        url: String,
        certificate: OperatorId,
    },
    /// Since cluster version 5.
    AnchorPrefix(crate::state::PrefixAnchoring),
    /// Since cluster version 5.
    AcceptLostRecords {
        ranges: Vec<Range<u64>>,
        certificate: OperatorId,
    },
    /// Since cluster version 5.
    ChangeReplicas {
        change: leafsign_protocol::ReplicaChange,
        certificate: OperatorId,
    },
    /// Replaces `ChangeReplicas` from cluster version 6 on.
    ChangeReplicasToward {
        change: leafsign_protocol::ReplicaChange,
        target: Option<leafsign_protocol::ChangeTarget>,
        /// As in `ChangeStores`.
        answered_count: u64,
        certificate: OperatorId,
    },
    /// This operator has run `recover --nothing-lost`. Since cluster version 6.
    RecordUnseal(OperatorId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyCreation {
    pub operation_id: u128,
    pub token_hash: TokenHash,
    pub spec: KeySpec,
    pub key: Arc<GeneratedKey>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatusReport {
    pub counter: u64,
    /// The sender's monotonic time.
    pub sent_us: u64,
    pub echo: Option<Echo>,
    pub status: PeerStatus,
    /// How long the receiver's data waits on its link, plus a leader's backlog in front of a commit.
    pub backlog_ms: Appended<u32>,
    pub incarnation: Appended<Option<IncarnationReport>>,
    pub health: Appended<Option<HealthReport>>,
    /// Those of the sender's files and log, unless it is committing.
    pub revocations: Appended<Vec<RevokedCertificates>>,
    /// The default from release 0.4.0.
    pub details: Appended<StatusDetails>,
    /// Those of the sender's applied state, from cluster version 5 on.
    pub replicas: Appended<Option<Arc<leafsign_protocol::ReplicaSet>>>,
    /// Those of the sender's configuration. A replica that was started before a change lacks some.
    pub regions: Appended<consensus::Regions>,
    /// `None` from release 0.5.0.
    pub archive: Appended<Option<super::maintenance::ArchiveReport>>,
    /// Whether its disk has no room for data that can wait. False from release 0.5.0.
    pub lacks_spare_space: Appended<bool>,
    /// The last commit that the sender's disk shows (H14).
    pub saved_commit: Appended<Option<Mark>>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StatusDetails {
    /// [`DiskReport::last`] with its hash.
    pub last_mark: Option<Mark>,
    /// Whether the sender defers the requests of the keys in the archive's unanchored prefix.
    pub is_prefix_unverified: bool,
    pub prefix_report: Option<super::maintenance::PrefixReport>,
    /// The receiver echoes it, to show that its report is newer than the sender's last clock gap (S7).
    pub challenge: Option<u64>,
    /// The `challenge` of the report in [`StatusReport::echo`].
    pub echoed_challenge: Option<u64>,
    /// Whether the sender lacks old records, or uses another replica's index.
    pub is_partial: bool,
    /// Whether it would be ready, if no full copy were.
    pub is_standby: bool,
    /// The newest key-encryption key that the sender has loaded, unless that is the first.
    pub added_key: Option<crate::state::WrappingKeyId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HealthReport {
    /// Whether its applier or, as the leader, its commits have been stalled for longer than a handover.
    pub is_blocking_peers: bool,
    /// Its longest and its second longest recent stall.
    pub longest_stalls_ms: [u32; 2],
    /// Whether it hears a signer that builds trees.
    pub has_tree_builder: bool,
    /// A time that few writes of its head exceed.
    pub head_latency_ms: u32,
    /// Whether it has no fault that would keep it from serving as the leader.
    pub can_lead: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IncarnationReport {
    pub incarnation: Incarnation,
    /// Whether the sender has applied cluster version 4. Only release 0.4.0 reads it.
    pub has_version_4: bool,
    /// Asks the leader to log `incarnation`, unless it has done so from this index on (H9).
    pub min_entry_index: Option<u64>,
    /// The nonce of the receiver's incarnation that the sender has confirmed as the coordinator of
    /// a recovery, and the end of its log at that time.
    pub confirmed_receiver: Option<(u64, LogPosition)>,
}

/// The highest report that the sender has received from the receiver.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Echo {
    pub id: ReplicaId,
    pub counter: u64,
    /// That report's `sent_us`, plus the time for which the sender has held it.
    pub delayed_sent_us: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerStatus {
    pub version: NodeVersion,
    pub role: Role,
    pub vote: Ballot,
    /// The latest membership in the log.
    pub members: Arc<Members>,
    /// Whether it has learned of a commit within the commit timeout, and is not sealed.
    pub is_committing: bool,
    pub is_ready: bool,
    /// Whether its peers apply entries sooner.
    pub is_lagging: bool,
    pub is_disk_full: bool,
    pub applied: Option<Mark>,
    /// Wall time of the last applied entry.
    pub entry_time_ms: u64,
    pub last_refused_index: Option<u64>,
    pub refusal_hash: u64,
    /// Of its latest checkpoint that every replica takes.
    pub digest: Option<StateDigest>,
    /// Count of the peers that it hears, and the sum of their round trips.
    pub heard_count: u8,
    pub round_trip_sum_us: u64,
    /// Why no leader can be elected, if this replica has the highest log.
    pub seal_cause: Option<SealCause>,
    pub disk: DiskReport,
    pub head: Appended<Option<HeadReport>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HeadReport {
    pub access: HeadAccess,
    /// The store in which the sender looks for its head, by the placement of `set_number`.
    pub store_id: u64,
    pub set_number: u64,
    /// The entry that a log must reach to get the sender's vote.
    pub vote_floor: Option<LogPosition>,
    /// Whether it could raise ceilings as the leader.
    pub can_write_records: bool,
    /// Whether the heads that it hears of could elect it.
    pub is_electable: bool,
    /// Whether an operator, or a surviving node, has shown it that the stores were not restored (S7).
    pub is_confirmed: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum HeadAccess {
    /// The store does not answer, or refuses writes.
    Unavailable,
    Missing,
    /// Another process writes it.
    Contested(Head),
    Owned(Head),
}

impl HeadAccess {
    pub fn find_head(self) -> Option<Head> {
        match self {
            Self::Owned(head) | Self::Contested(head) => Some(head),
            _ => None,
        }
    }
}

/// What a cold start needs to know of a replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskReport {
    pub id: ReplicaId,
    pub origin: Option<Epoch>,
    /// The end of its log, without the entries that it knows to be on a dead fork.
    pub last: Option<LogPosition>,
    /// The last entry that it knows to be committed.
    pub kept: Option<Mark>,
    /// Whether release 0.1.0 wrote its history, whose last entries may be uncommitted.
    pub is_provisional: bool,
    pub is_quorum_eligible: bool,
    pub is_quarantined: bool,
    /// Whether this process has applied an entry as a voter, and has seen no clock gap since (S7).
    pub has_continuous_uptime: bool,
    pub seal: Option<Seal>,
    pub observed: ObservedMarks,
}

/// The latest facts about the history that a replica holds, or has heard from any signer.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ObservedMarks {
    pub answered: Option<AnsweredMark>,
    pub last_restore: Option<Epoch>,
    /// A wall time at which the ledger was still committing entries.
    pub activity_time_ms: u64,
    pub highest_epoch: Epoch,
}

/// A committed mark, whose history may have signed.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct AnsweredMark {
    pub mark: Mark,
    /// 0 if the node's clock is wrong.
    pub wall_time_ms: u64,
}

impl ObservedMarks {
    pub fn merge(&mut self, other: &Self) {
        self.answered = self.answered.max(other.answered);
        self.last_restore = self.last_restore.max(other.last_restore);
        self.activity_time_ms = self.activity_time_ms.max(other.activity_time_ms);
        self.highest_epoch = self.highest_epoch.max(other.highest_epoch);
    }
}

impl PeerStatus {
    /// Returns the sender's head, if it can vote with it.
    pub fn find_owned_head(&self) -> Option<Head> {
        match self.head.0?.access {
            HeadAccess::Owned(head) => Some(head),
            _ => None,
        }
    }

    /// Returns the sender's head, even if another process writes it.
    pub fn find_head(&self) -> Option<Head> {
        self.head.0?.access.find_head()
    }

    /// Returns whether it can do all that a leader must do in the stores.
    pub fn can_use_stores(&self) -> bool {
        self.head.0.is_none_or(|head| head.can_write_records && self.find_owned_head().is_some())
    }
}

impl Request {
    pub fn get_signer_command(&self) -> Option<&SignerCommand> {
        match self {
            Self::Signer { command, .. } => Some(command),
            _ => None,
        }
    }

    pub fn get_signer_index(&self) -> Option<u64> {
        match self {
            Self::Signer { signer_index, .. } => Some(*signer_index),
            _ => None,
        }
    }

    /// Returns the certificate of the operator that sent the request.
    pub fn get_operator_id(&self) -> Option<OperatorId> {
        match self {
            Self::ChangeAdminTokens { certificate, .. }
            | Self::AcceptLostRecords { certificate, .. }
            | Self::ChangeReplicas { certificate, .. }
            | Self::ChangeReplicasToward { certificate, .. }
            | Self::RetireStore { certificate, .. }
            | Self::DeclareStoreDestroyed { certificate, .. }
            | Self::ChangeStores { certificate, .. } => Some(certificate.clone()),
            _ => None,
        }
    }

    pub fn get_sign_requests(&self) -> Option<&[SignRequest]> {
        match self.get_signer_command()? {
            SignerCommand::Sign { requests, .. } => Some(requests),
            _ => None,
        }
    }

    pub fn get_operator_operation_id(&self) -> Option<u128> {
        match self {
            Self::ChangeAdminTokens { operation_id, .. } => Some(*operation_id),
            _ => None,
        }
    }

    /// Returns roughly the bytes that the request takes in a frame or an entry.
    pub fn estimate_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 56;
        if let Some(SignerCommand::Admin { request, .. }) = self.get_signer_command() {
            // The entry also has its description for the audit log.
            return OVERHEAD_BYTES + 2 * leafsign_protocol::count_encoded_bytes(request);
        }
        let requests = self.get_sign_requests().unwrap_or_default().iter();
        OVERHEAD_BYTES
            + requests
                .map(|request| {
                    OVERHEAD_BYTES
                        + request.request_id.len()
                        + request.annotations.as_encoded().len()
                })
                .sum::<usize>()
    }
}
