//! The requested approvals, with their votes and what they have allowed so far.

mod message_lookup;
mod version_5;

use std::ops::Bound;
use std::sync::{Arc, OnceLock};

use leafsign_protocol::admin::approvals::{ApprovalId, ApprovalState};
use leafsign_protocol::people::Person;
use leafsign_protocol::{MessageDigest, Refusal, TeamId, encode};
use rpds::{RedBlackTreeMapSync, RedBlackTreeSetSync};
use serde::{Deserialize, Serialize};

use self::message_lookup::MessageLookup;
pub use self::version_5::Version5Approvals;
use super::decision::access::{ApprovalRequest, ApprovalTime, Quorum, Subject};
use super::decision::{AdminEvent, SignItem, TokenLogin};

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
    /// Of distinct people.
    pub votes: Vec<Vote>,
    /// An actor of the audit log. For a void approval that is the ledger, with the cause.
    pub rejected_by: Option<String>,
    /// One flag per message, or one for the change.
    pub used_flags: Vec<bool>,
    /// Whether it had expired before a step back of the wall clock.
    is_expired: bool,
    /// The change that it allows, from cluster version 6 on.
    pub(super) events: Option<Arc<[AdminEvent]>>,
    /// The first search computes it.
    #[serde(skip)]
    lookup: OnceLock<Arc<MessageLookup>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vote {
    pub person: Person,
    pub time_ms: u64,
    /// `None` before cluster version 6.
    pub(super) source: Option<VoteSource>,
}

/// The token that has cast a vote, or its successor after a rotation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct VoteSource {
    pub credential_id: u64,
    pub login: Arc<TokenLogin>,
}

/// Identifies an approved message that is not signed yet.
#[derive(Clone, Copy, Debug)]
pub struct MessageIndex(ApprovalId, usize);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Approvals {
    approvals: RedBlackTreeMapSync<(TeamId, ApprovalId), Approval>,
    team_ids: RedBlackTreeMapSync<ApprovalId, TeamId>,
    /// The credential ID of each [`VoteSource`], with its approval.
    voters: RedBlackTreeSetSync<(u64, ApprovalId)>,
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
        } else if self.is_expired || age_ms >= lifetime_ms {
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
        self.votes.iter().any(|vote| vote.person.is_same_person(person))
    }

    /// Clients of earlier releases know no further state, so the ledger rejects a void approval.
    pub(super) fn mark_void(&mut self, cause: &str) {
        self.rejected_by = Some(format!("ledger (the approval is void: {cause})"));
    }

    /// Returns the indexes of its unsigned `messages` that have `digest`, in order.
    fn list_unused_indexes(
        &self,
        messages: &[(MessageDigest, String)],
        digest: &MessageDigest,
    ) -> impl Iterator<Item = usize> {
        let lookup =
            self.lookup.get_or_init(|| MessageLookup::new(self.request.id, messages).into());
        lookup.list_indexes(messages, digest).filter(|index| !self.used_flags[*index])
    }

    fn list_voter_ids(&self) -> impl Iterator<Item = u64> {
        self.votes.iter().filter_map(|vote| Some(vote.source.as_ref()?.credential_id))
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
            (*key_index == item.key_index).then_some(())?;
            let index = approval.list_unused_indexes(messages, &item.message_digest).next()?;
            approval.satisfies(quorum, now).then_some(())?;
            Some((approval.sequence, MessageIndex(approval.request.id, index)))
        });
        matches.min_by_key(|(sequence, _)| *sequence).map(|(_, index)| index)
    }

    /// Returns how many more bindings the approvals allow for the message of `item`.
    pub(super) fn count_messages(
        &self,
        item: &SignItem,
        quorum: Quorum,
        now: ApprovalTime,
    ) -> usize {
        let counts = self.list_for_team(item.team_id).filter_map(|approval| {
            let Subject::Messages { key_index, messages } = &approval.request.subject else {
                return None;
            };
            (*key_index == item.key_index).then_some(())?;
            let count = approval.list_unused_indexes(messages, &item.message_digest).count();
            (count > 0 && approval.satisfies(quorum, now)).then_some(count)
        });
        counts.sum()
    }

    /// Returns the ended approvals that `request` displaces, or refuses if the open ones leave no room.
    pub fn list_displaced(
        &self,
        request: &ApprovalRequest,
        events: Option<&[AdminEvent]>,
        now: ApprovalTime,
    ) -> Result<Vec<ApprovalId>, Refusal> {
        let mut kept = Vec::from_iter(self.list_for_team(request.team_id));
        kept.sort_by_key(|it| std::cmp::Reverse((it.get_state(now).is_open(), it.sequence)));
        let mut byte_count =
            count_bytes(request, events) + kept.iter().map(|it| it.byte_count).sum::<usize>();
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
        events: Option<Arc<[AdminEvent]>>,
        now: ApprovalTime,
    ) -> Result<(), Refusal> {
        let (id, team_id) = (request.id, request.team_id);
        if self.team_ids.contains_key(&id) {
            return Err(Refusal::AlreadyExists(format!("approval {id}")));
        }
        let sequence = self.list_for_team(team_id).map(|it| it.sequence + 1).max().unwrap_or(0);
        let displaced_ids = self.list_displaced(&request, events.as_deref(), now)?;
        displaced_ids.into_iter().for_each(|id| self.remove(team_id, id));
        let flag_count = match &request.subject {
            Subject::Messages { messages, .. } => messages.len(),
            Subject::Change { .. } => 1,
        };
        let approval = Approval {
            subject_hash: request.subject.compute_hash(),
            byte_count: count_bytes(&request, events.as_deref()),
            sequence,
            votes: Vec::new(),
            rejected_by: None,
            used_flags: vec![false; flag_count],
            is_expired: false,
            events,
            lookup: OnceLock::new(),
            request,
        };
        self.approvals.insert_mut((team_id, id), approval);
        self.team_ids.insert_mut(id, team_id);
        Ok(())
    }

    pub(super) fn get_mut(&mut self, id: ApprovalId) -> &mut Approval {
        self.approvals.get_mut(&(self.team_ids[&id], id)).expect("both maps have the same IDs")
    }

    /// Returns the approvals with a vote of `credential_id`.
    pub(super) fn list_voted_by(&self, credential_id: u64) -> impl Iterator<Item = &Approval> {
        let range =
            (credential_id, ApprovalId([0; 16]))..=(credential_id, ApprovalId([u8::MAX; 16]));
        self.voters.range(range).filter_map(|(_, id)| self.find_approval(*id))
    }

    pub(super) fn add_vote(&mut self, id: ApprovalId, vote: Vote) {
        self.update_votes(id, |votes| votes.push(vote));
    }

    /// Gives the votes of a rotated token to its successor, whose revocation then ends them.
    pub(super) fn transfer_votes(&mut self, old_id: u64, new_id: u64) {
        for id in Vec::from_iter(self.list_voted_by(old_id).map(|it| it.request.id)) {
            self.update_votes(id, |votes| {
                let sources = votes.iter_mut().filter_map(|vote| vote.source.as_mut());
                sources
                    .filter(|it| it.credential_id == old_id)
                    .for_each(|it| it.credential_id = new_id);
            });
        }
    }

    /// An ended approval keeps its votes, as a record.
    pub(super) fn remove_open_votes(
        &mut self,
        now: ApprovalTime,
        is_removed: impl Fn(&Vote) -> bool,
    ) {
        let approvals = self.approvals.values().filter(|approval| {
            approval.votes.iter().any(&is_removed) && approval.get_state(now).is_open()
        });
        for id in Vec::from_iter(approvals.map(|approval| approval.request.id)) {
            self.update_votes(id, |votes| votes.retain(|vote| !is_removed(vote)));
        }
    }

    /// Makes the expiry of the approvals that have expired by `now` independent of the clocks.
    pub(super) fn mark_expired(&mut self, now: ApprovalTime) {
        let approvals = self.approvals.values();
        let expired =
            approvals.filter(|it| !it.is_expired && it.get_state(now) == ApprovalState::Expired);
        for id in Vec::from_iter(expired.map(|approval| approval.request.id)) {
            self.get_mut(id).is_expired = true;
        }
    }

    pub(super) fn use_message(&mut self, MessageIndex(id, index): MessageIndex) {
        let was_used = std::mem::replace(&mut self.get_mut(id).used_flags[index], true);
        assert!(!was_used, "message {index} of approval {id} is signed once");
    }

    pub(super) fn remove_team(&mut self, team_id: TeamId) {
        let ids = Vec::from_iter(self.list_for_team(team_id).map(|it| it.request.id));
        ids.into_iter().for_each(|id| self.remove(team_id, id));
    }

    /// The only writer of votes, so that `voters` follows them.
    fn update_votes(&mut self, id: ApprovalId, update: impl FnOnce(&mut Vec<Vote>)) {
        let approval = self.get_mut(id);
        let old_ids = Vec::from_iter(approval.list_voter_ids());
        update(&mut approval.votes);
        let new_ids = Vec::from_iter(approval.list_voter_ids());
        old_ids.into_iter().for_each(|voter_id| _ = self.voters.remove_mut(&(voter_id, id)));
        new_ids.into_iter().for_each(|voter_id| self.voters.insert_mut((voter_id, id)));
    }

    fn remove(&mut self, team_id: TeamId, id: ApprovalId) {
        self.update_votes(id, Vec::clear);
        self.approvals.remove_mut(&(team_id, id));
        self.team_ids.remove_mut(&id);
    }

    pub(super) fn list_for_team(&self, team_id: TeamId) -> impl Iterator<Item = &Approval> {
        let range = (team_id, ApprovalId([0; 16]))..=(team_id, ApprovalId([u8::MAX; 16]));
        self.approvals.range(range).map(|(_, approval)| approval)
    }
}

fn count_bytes(request: &ApprovalRequest, events: Option<&[AdminEvent]>) -> usize {
    encode(request).len() + events.map_or(0, |events| encode(&events).len())
}
