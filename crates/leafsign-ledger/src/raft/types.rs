//! The Raft library's type parameters, and conversions to and from the ledger's own types.

use std::fmt;

use leafsign_protocol::{LogPosition, ReplicaId, Term};
use openraft::alias::{EntryOf, LeaderIdOf, LogIdOf, MembershipOf, StoredMembershipOf, VoteOf};
use openraft::entry::RaftPayload;
use openraft::{EmptyNode, LogId, Membership, StoredMembership};
use serde::{Deserialize, Serialize};

use super::runtime::Runtime;
use crate::disk::{LogEntry, Vote};
use crate::state::{Members, Payload, Tick};

openraft::declare_raft_types!(
    pub Types:
        D = Tick,
        R = (),
        NodeId = ReplicaId,
        Node = EmptyNode,
        Term = EpochTerm,
        Payload = Payload,
        AsyncRuntime = Runtime,
);

#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct EpochTerm(pub Term);

impl openraft::vote::RaftTerm for EpochTerm {
    fn next(&self) -> Self {
        Self(Term { number: self.0.number + 1, ..self.0 })
    }

    fn as_u64(&self) -> Option<u64> {
        None
    }
}

impl RaftPayload for Payload {
    type D = Tick;
    type Membership = MembershipOf<Types>;

    fn blank() -> Self {
        Self::default()
    }

    fn with_normal(self, tick: Tick) -> Self {
        Self { tick: Some(tick), ..self }
    }

    fn with_membership(self, membership: Self::Membership) -> Self {
        Self { members: Some(to_members(&membership)), ..self }
    }

    fn get_membership(&self) -> Option<Self::Membership> {
        self.members.as_ref().map(to_membership)
    }
}

impl fmt::Display for EpochTerm {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl fmt::Display for Tick {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} proposals", self.proposals.len())
    }
}

impl fmt::Display for Payload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.tick {
            Some(tick) => tick.fmt(formatter),
            None => write!(formatter, "members {:?}", self.members),
        }
    }
}

pub fn to_leader_id(term: Term, id: ReplicaId) -> LeaderIdOf<Types> {
    LeaderIdOf::<Types> { term: EpochTerm(term), node_id: id }
}

pub fn to_log_id(position: LogPosition) -> LogIdOf<Types> {
    LogId::new(to_leader_id(position.term, position.leader), position.index)
}

pub fn to_position(log_id: &LogIdOf<Types>) -> LogPosition {
    LogPosition {
        term: log_id.leader_id.term.0,
        leader: log_id.leader_id.node_id,
        index: log_id.index,
    }
}

pub fn to_raft_vote(vote: Vote) -> VoteOf<Types> {
    VoteOf::<Types> {
        leader_id: to_leader_id(vote.term, vote.candidate),
        committed: vote.is_elected,
    }
}

pub fn to_vote(vote: &VoteOf<Types>) -> Vote {
    Vote {
        term: vote.leader_id.term.0,
        candidate: vote.leader_id.node_id,
        is_elected: vote.committed,
    }
}

pub fn to_raft_entry(entry: LogEntry) -> EntryOf<Types> {
    EntryOf::<Types> { log_id: to_log_id(entry.position), payload: entry.payload }
}

pub fn to_membership(members: &Members) -> MembershipOf<Types> {
    Membership::new_with_defaults(members.voter_sets.clone(), members.learners.iter().copied())
}

pub fn to_members(membership: &MembershipOf<Types>) -> Members {
    Members {
        voter_sets: membership.get_joint_config().clone(),
        learners: membership.non_write_voter_ids().collect(),
    }
}

pub fn to_stored_membership(members: Option<&(LogPosition, Members)>) -> StoredMembershipOf<Types> {
    members.map_or_else(StoredMembership::default, |(position, members)| {
        StoredMembership::new(Some(to_log_id(*position)), to_membership(members))
    })
}
