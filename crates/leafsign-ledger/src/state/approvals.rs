//! The requested approvals, with their votes and what they have allowed so far.

use std::ops::Bound;
use std::sync::Arc;

use leafsign_protocol::admin::approvals::{ApprovalId, ApprovalState};
use leafsign_protocol::people::Person;
use leafsign_protocol::{Refusal, TeamId, encode};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use super::decision::SignItem;
use super::decision::access::{ApprovalRequest, ApprovalTime, Quorum, Subject};

/// What one team's approvals may take. A new one displaces the oldest that have ended.
pub const MAX_TEAM_APPROVAL_COUNT: usize = 100;
const MAX_TEAM_APPROVAL_BYTES: usize = 2 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Approval {
    pub request: Arc<ApprovalRequest>,
    /// [`Subject::compute_hash`].
    subject_hash: [u8; 32],
    byte_count: usize,
    /// Rises with each of the team's requests.
    sequence: u64,
    /// Distinct people, with the wall time of each vote.
    pub votes: Vec<(Person, u64)>,
    pub rejected_by: Option<String>,
    /// One flag per message, or one for the change.
    pub used_flags: Vec<bool>,
}

/// Identifies an approved message that is not signed yet.
#[derive(Clone, Copy, Debug)]
pub struct MessageIndex(ApprovalId, usize);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Approvals {
    approvals: RedBlackTreeMapSync<(TeamId, ApprovalId), Approval>,
    team_ids: RedBlackTreeMapSync<ApprovalId, TeamId>,
}

impl Approval {
    pub fn get_state(&self, now: ApprovalTime) -> ApprovalState {
        let ApprovalRequest { created_at, lifetime_ms, quorum, .. } = *self.request;
        let age_ms = (now.wall_time_ms.saturating_sub(created_at.wall_time_ms))
            .max(now.elapsed_ms.saturating_sub(created_at.elapsed_ms));
        if self.rejected_by.is_some() {
            ApprovalState::Rejected
        } else if !self.used_flags.contains(&false) {
            ApprovalState::Used
        } else if age_ms >= lifetime_ms {
            ApprovalState::Expired
        } else if self.votes.len() >= quorum.count as usize {
            ApprovalState::Approved
        } else {
            ApprovalState::Pending
        }
    }

    /// Returns whether a second request with its subject gets this approval instead of a new one.
    pub fn is_reusable(&self, now: ApprovalTime) -> bool {
        self.get_state(now).is_open() && !self.used_flags.contains(&true)
    }

    pub fn has_vote(&self, person: &Person) -> bool {
        self.votes.iter().any(|(voter, _)| voter.is_same_person(person))
    }

    fn satisfies(&self, quorum: Quorum, now: ApprovalTime) -> bool {
        self.request.quorum.covers(quorum) && self.get_state(now) == ApprovalState::Approved
    }
}

impl Approvals {
    pub fn find_approval(&self, id: ApprovalId) -> Option<&Approval> {
        self.approvals.get(&(*self.team_ids.get(&id)?, id))
    }

    /// Returns the approvals of all teams in the order of their IDs, above `after`.
    pub fn list_approvals(&self, after: Option<ApprovalId>) -> impl Iterator<Item = &Approval> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let team_ids = self.team_ids.range((start, Bound::Unbounded));
        team_ids.map(|(id, team_id)| &self.approvals[&(*team_id, *id)])
    }

    /// Returns the team's latest approval of `subject_hash` whose request `is_selected` accepts.
    pub fn find_latest(
        &self,
        team_id: TeamId,
        subject_hash: [u8; 32],
        is_selected: impl Fn(&ApprovalRequest) -> bool,
    ) -> Option<&Approval> {
        let approvals = self.list_for_team(team_id);
        let approvals =
            approvals.filter(|it| it.subject_hash == subject_hash && is_selected(&it.request));
        approvals.max_by_key(|approval| approval.sequence)
    }

    /// Returns an approval that allows the change with `hash` under `quorum`.
    pub fn find_approved_change(
        &self,
        team_id: TeamId,
        hash: [u8; 32],
        quorum: Quorum,
        now: ApprovalTime,
    ) -> Option<&Approval> {
        self.list_for_team(team_id).find(|approval| {
            matches!(approval.request.subject, Subject::Change { .. })
                && approval.subject_hash == hash
                && approval.satisfies(quorum, now)
        })
    }

    /// Returns an approved message for `item`, of the oldest approval that has one.
    pub(super) fn find_message(
        &self,
        item: &SignItem,
        quorum: Quorum,
        now: ApprovalTime,
    ) -> Option<MessageIndex> {
        let matches = self.list_for_team(item.team_id).filter_map(|approval| {
            let Subject::Messages { key_index, messages } = &approval.request.subject else {
                return None;
            };
            (*key_index == item.key_index && approval.satisfies(quorum, now)).then_some(())?;
            let mut messages = messages.iter().zip(&approval.used_flags);
            let index = messages
                .position(|((digest, _), is_used)| *digest == item.message_digest && !is_used)?;
            Some((approval.sequence, MessageIndex(approval.request.id, index)))
        });
        matches.min_by_key(|(sequence, _)| *sequence).map(|(_, index)| index)
    }

    /// Returns the ended approvals that `request` displaces, or refuses if the open ones leave no room.
    pub fn list_displaced(
        &self,
        request: &ApprovalRequest,
        now: ApprovalTime,
    ) -> Result<Vec<ApprovalId>, Refusal> {
        let mut kept = Vec::from_iter(self.list_for_team(request.team_id));
        kept.sort_by_key(|it| std::cmp::Reverse((it.get_state(now).is_open(), it.sequence)));
        let mut byte_count =
            encode(request).len() + kept.iter().map(|it| it.byte_count).sum::<usize>();
        let mut displaced_ids = Vec::new();
        while kept.len() >= MAX_TEAM_APPROVAL_COUNT || byte_count > MAX_TEAM_APPROVAL_BYTES {
            let Some(ended) = kept.pop_if(|approval| !approval.get_state(now).is_open()) else {
                return Err(Refusal::Forbidden(format!(
                    "a team's open approvals are limited to {MAX_TEAM_APPROVAL_COUNT}, and to \
                     {MAX_TEAM_APPROVAL_BYTES} bytes; end some with `leafsign approval reject`"
                )));
            };
            byte_count -= ended.byte_count;
            displaced_ids.push(ended.request.id);
        }
        Ok(displaced_ids)
    }

    pub(super) fn insert_request(
        &mut self,
        request: Arc<ApprovalRequest>,
        now: ApprovalTime,
    ) -> Result<(), Refusal> {
        let (id, team_id) = (request.id, request.team_id);
        if self.team_ids.contains_key(&id) {
            return Err(Refusal::AlreadyExists(format!("approval {id}")));
        }
        let sequence = self.list_for_team(team_id).map(|it| it.sequence + 1).max().unwrap_or(0);
        self.list_displaced(&request, now)?.into_iter().for_each(|id| self.remove(team_id, id));
        let flag_count = match &request.subject {
            Subject::Messages { messages, .. } => messages.len(),
            Subject::Change { .. } => 1,
        };
        let approval = Approval {
            subject_hash: request.subject.compute_hash(),
            byte_count: encode(&*request).len(),
            sequence,
            votes: Vec::new(),
            rejected_by: None,
            used_flags: vec![false; flag_count],
            request,
        };
        self.approvals.insert_mut((team_id, id), approval);
        self.team_ids.insert_mut(id, team_id);
        Ok(())
    }

    pub(super) fn get_mut(&mut self, id: ApprovalId) -> &mut Approval {
        self.approvals.get_mut(&(self.team_ids[&id], id)).expect("both maps have the same IDs")
    }

    pub(super) fn use_message(&mut self, MessageIndex(id, index): MessageIndex) {
        let was_used = std::mem::replace(&mut self.get_mut(id).used_flags[index], true);
        assert!(!was_used, "message {index} of approval {id} is signed once");
    }

    pub(super) fn remove_team(&mut self, team_id: TeamId) {
        let ids = Vec::from_iter(self.list_for_team(team_id).map(|it| it.request.id));
        ids.into_iter().for_each(|id| self.remove(team_id, id));
    }

    fn remove(&mut self, team_id: TeamId, id: ApprovalId) {
        self.approvals.remove_mut(&(team_id, id));
        self.team_ids.remove_mut(&id);
    }

    fn list_for_team(&self, team_id: TeamId) -> impl Iterator<Item = &Approval> {
        let range = (team_id, ApprovalId([0; 16]))..=(team_id, ApprovalId([u8::MAX; 16]));
        self.approvals.range(range).map(|(_, approval)| approval)
    }
}
