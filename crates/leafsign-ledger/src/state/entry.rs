//! The content of log entries. These types are part of the disk format and of the wire format.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use leafsign_protocol::admin::KeySpec;
use leafsign_protocol::operator::Receipt;
use leafsign_protocol::signer::Submission;
use leafsign_protocol::{
    FencingToken, KeyId, LogPosition, Mark, ReplicaId, SessionId, Slot, TokenHash, TreeId, decode,
    encode,
};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::TreeSlice;

/// One log entry. A new leader's first entry has none of the parts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Payload {
    pub tick: Option<Tick>,
    pub members: Option<Members>,
    pub epoch_start: Option<Box<EpochStart>>,
}

/// An entry with the work done that needs no state, so that other threads can do it.
pub struct DecodedEntry {
    pub position: LogPosition,
    pub payload: Payload,
    pub(super) payload_digest: [u8; 32],
    /// The command of each proposal.
    pub(super) commands: Vec<Command>,
    /// If set, the batches that other slots proposed have no reply, which saves building it.
    pub replying_slot: Option<Slot>,
    /// The replica's setting, for the restore cost in replies. It never affects the state.
    pub max_clock_error_ms: u64,
}

/// The leader's clocks, and the commands that it collected since its previous entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tick {
    /// Read before the monotonic clock, so that a pause between the reads overstates the ceiling (R2).
    pub wall_time_ms: u64,
    /// Monotonic time since this leader's previous tick, or since the start of its term.
    pub elapsed_us: u64,
    /// An index that the leader knew to be committed.
    pub committed_index: u64,
    /// The hash of the leader's history up to `committed_index`.
    pub committed_hash: Option<[u8; 16]>,
    pub proposals: Vec<Proposal>,
}

/// An encoded [`Command`]. It takes effect only if `counter` is above the origin's previous one,
/// so that the origin can forward it again after a leader change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub origin: ReplicaId,
    pub counter: u64,
    pub command: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Signer(Box<Submission>),
    CreateKey(Box<NewKey>),
    StoreSlice {
        tree_id: TreeId,
        slice_index: u32,
        slice: TreeSlice,
    },
    StoreCertificate {
        tree_id: TreeId,
        certificate: Bytes,
    },
    /// A replica recomputed these leaves, and found that none of them can give a valid signature.
    SkipLeaves {
        tree_id: TreeId,
        leaves: Range<u32>,
    },
    ExpireSession {
        session_id: SessionId,
        fencing_token: FencingToken,
    },
    /// A mark from a heartbeat, and the session that it acknowledges entries for.
    Witness {
        mark: Mark,
        session_id: Option<SessionId>,
    },
    RecordBackup {
        index: u64,
        wall_time_ms: u64,
    },
}

/// An authorized request to create a key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyRequest {
    pub operation_id: u128,
    pub token_hash: TokenHash,
    pub spec: KeySpec,
}

/// A key whose first trees a replica has built.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewKey {
    pub request: KeyRequest,
    pub key_id: KeyId,
    pub public_key: Bytes,
    pub wrapped_seed: Bytes,
    /// Empty for a one-level key.
    pub top_summary_nodes: Bytes,
    /// Signing tree 0. Without stored leaves, one slice holds the whole summary.
    pub first_slices: Vec<TreeSlice>,
}

/// The first entry of an epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EpochStart {
    pub wall_time_ms: u64,
    pub cause: EpochCause,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EpochCause {
    Bootstrap { admin_token_hash: TokenHash, key_fingerprint: [u8; 32] },
    Vouched { vouchers: BTreeSet<SessionId> },
    NothingLost,
    Restored { receipt: Receipt, new_admin_token_hash: Option<TokenHash> },
}

/// A Raft membership: one set of voters, or two during a joint change.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct Members {
    pub voter_sets: Vec<BTreeSet<ReplicaId>>,
    pub learners: BTreeSet<ReplicaId>,
}

impl Payload {
    pub fn list_proposals(&self) -> &[Proposal] {
        self.tick.as_ref().map_or(&[], |tick| &tick.proposals)
    }

    /// Returns the bytes of all commands.
    pub fn get_command_len(&self) -> usize {
        self.list_proposals().iter().map(|proposal| proposal.command.len()).sum()
    }
}

impl DecodedEntry {
    pub fn new(position: LogPosition, payload: Payload) -> Self {
        let decode_command = |proposal: &Proposal| {
            decode(&proposal.command).expect("a replica proposes only commands that it encoded")
        };
        let commands = payload.list_proposals().iter().map(decode_command).collect();
        Self {
            position,
            payload_digest: Sha256::digest(encode(&payload)).into(),
            payload,
            commands,
            replying_slot: None,
            max_clock_error_ms: 0,
        }
    }
}

impl Members {
    pub fn is_voter(&self, id: ReplicaId) -> bool {
        self.voter_sets.iter().any(|voters| voters.contains(&id))
    }

    pub fn contains(&self, id: ReplicaId) -> bool {
        self.is_voter(id) || self.learners.contains(&id)
    }

    /// Returns whether the IDs that satisfy `is_counted` are a majority of every voter set.
    pub fn has_quorum(&self, is_counted: impl Fn(ReplicaId) -> bool) -> bool {
        !self.voter_sets.is_empty()
            && self.voter_sets.iter().all(|voters| {
                voters.iter().filter(|id| is_counted(**id)).count() > voters.len() / 2
            })
    }

    /// Returns the membership in which `id` is the only learner of its slot.
    pub fn with_learner(&self, id: ReplicaId) -> Self {
        Self { voter_sets: self.voter_sets.clone(), learners: replace_slot(&self.learners, id) }
    }

    /// Returns the joint membership in which learner `id` replaces its slot's voter.
    pub fn with_promotion(&self, id: ReplicaId) -> Self {
        assert_eq!(self.voter_sets.len(), 1, "a promotion cannot start during a joint change");
        let voters = &self.voter_sets[0];
        Self {
            voter_sets: vec![voters.clone(), replace_slot(voters, id)],
            learners: remove_slot(&self.learners, id.slot),
        }
    }

    /// Returns the membership that finishes a joint change, if this is one.
    pub fn finish_joint_change(&self) -> Option<Self> {
        let [_, new_voters] = self.voter_sets.as_slice() else { return None };
        Some(Self { voter_sets: vec![new_voters.clone()], learners: self.learners.clone() })
    }
}

fn remove_slot(ids: &BTreeSet<ReplicaId>, slot: Slot) -> BTreeSet<ReplicaId> {
    ids.iter().copied().filter(|id| id.slot != slot).collect()
}

fn replace_slot(ids: &BTreeSet<ReplicaId>, id: ReplicaId) -> BTreeSet<ReplicaId> {
    let mut ids = remove_slot(ids, id.slot);
    ids.insert(id);
    ids
}
