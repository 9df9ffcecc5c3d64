//! The encoding of the approvals at cluster version 5, which never changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use leafsign_protocol::TeamId;
use leafsign_protocol::admin::approvals::ApprovalId;
use leafsign_protocol::people::Person;
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use super::{Approval, Approvals, Vote};
use crate::state::ApprovalRequest;

#[derive(Serialize, Deserialize)]
pub struct Version5Approvals {
    approvals: BTreeMap<(TeamId, ApprovalId), Version5Approval>,
    team_ids: RedBlackTreeMapSync<ApprovalId, TeamId>,
}

#[derive(Serialize, Deserialize)]
struct Version5Approval {
    request: Arc<ApprovalRequest>,
    subject_hash: [u8; 32],
    byte_count: usize,
    sequence: u64,
    votes: Vec<(Person, u64)>,
    rejected_by: Option<String>,
    used_flags: Vec<bool>,
}

impl From<&Approvals> for Version5Approvals {
    fn from(Approvals { approvals, team_ids, .. }: &Approvals) -> Self {
        let convert = |approval: Approval| Version5Approval {
            request: approval.request,
            subject_hash: approval.subject_hash,
            byte_count: approval.byte_count,
            sequence: approval.sequence,
            votes: approval.votes.into_iter().map(|vote| (vote.person, vote.time_ms)).collect(),
            rejected_by: approval.rejected_by,
            used_flags: approval.used_flags,
        };
        let approvals = approvals.iter().map(|(key, approval)| (*key, convert(approval.clone())));
        Self { approvals: approvals.collect(), team_ids: team_ids.clone() }
    }
}

impl From<Version5Approvals> for Approvals {
    fn from(Version5Approvals { approvals, team_ids }: Version5Approvals) -> Self {
        let convert_vote = |(person, time_ms)| Vote { person, time_ms, source: None };
        let convert = |approval: Version5Approval| Approval {
            request: approval.request,
            subject_hash: approval.subject_hash,
            byte_count: approval.byte_count,
            sequence: approval.sequence,
            votes: approval.votes.into_iter().map(convert_vote).collect(),
            rejected_by: approval.rejected_by,
            used_flags: approval.used_flags,
            is_expired: false,
            events: None,
            lookup: Default::default(),
        };
        let approvals = approvals.into_iter().map(|(key, approval)| (key, convert(approval)));
        Self { approvals: approvals.collect(), team_ids, voters: Default::default() }
    }
}
