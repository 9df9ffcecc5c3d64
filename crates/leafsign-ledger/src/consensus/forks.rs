//! Which entries of a forked ballot the heads prove to be uncommitted (H12).
//!
//! A recovery starts from the highest log, so those entries must not count.

use std::collections::BTreeSet;

use leafsign_protocol::{Mark, ReplicaId, Slot};

use super::{Members, Raft};
use crate::reservations::Head;

/// A head's mark, compared with the entries of a log's last ballot.
#[derive(Clone, Copy, Debug)]
pub(super) enum MarkRelation {
    /// The head has acknowledged only the entries before this index.
    Prefix(u64),
    /// The head has marked another entry at this index.
    Conflict(u64),
    Unknown,
}

impl Raft {
    /// Returns the last entry that `commits` and the voters' `heads` do not show to be on a dead fork.
    /// `has_mark_limit` is whether the last ballot's leader has followed H12, as from cluster version 4 on.
    pub fn find_last_viable_entry(
        &self,
        commits: impl Iterator<Item = Mark>,
        heads: impl Iterator<Item = Head>,
        has_mark_limit: bool,
    ) -> Option<Mark> {
        let (leader, relations) = (self.log.get_last_ballot().leader, self.classify_heads(heads));
        let head_index =
            find_uncommitted_index(self.log.get_members(), leader, &relations, has_mark_limit);
        let commit_indexes = commits.filter(|it| self.is_conflict(it)).map(|it| it.position.index);
        let end_index = commit_indexes.chain(head_index).min();
        self.log.get_mark_before(end_index.unwrap_or(self.log.get_next_index()))
    }

    /// Returns the voters whose `heads` have marked another fork that may be committed.
    pub fn list_forked_voters(
        &self,
        heads: impl Iterator<Item = Head>,
        has_mark_limit: bool,
    ) -> BTreeSet<Slot> {
        let leader = self.log.get_last_ballot().leader;
        list_undecided_conflicts(
            self.log.get_members(),
            leader,
            &self.classify_heads(heads),
            has_mark_limit,
        )
    }

    fn is_conflict(&self, mark: &Mark) -> bool {
        mark.position.index >= self.commit_count && self.log.is_on_other_fork(mark)
    }

    fn classify_heads(&self, heads: impl Iterator<Item = Head>) -> Vec<(ReplicaId, MarkRelation)> {
        let ballot = self.log.get_last_ballot();
        let classify_mark = |mark: Option<Mark>| match mark {
            None => MarkRelation::Prefix(0),
            Some(mark) if mark.position.ballot() < ballot => MarkRelation::Prefix(0),
            Some(mark) if self.is_conflict(&mark) => MarkRelation::Conflict(mark.position.index),
            Some(mark) if self.log.contains(&mark) == Some(true) => {
                MarkRelation::Prefix(mark.position.index + 1)
            }
            Some(_) => MarkRelation::Unknown,
        };
        heads.map(|head| (head.id, classify_mark(head.mark))).collect()
    }
}

/// Returns the voters with a conflict, if a quorum can have acknowledged an entry that the log lacks.
/// With the mark limit, [`find_uncommitted_index`] decides the leader's.
pub(super) fn list_undecided_conflicts(
    members: &Members,
    leader: ReplicaId,
    relations: &[(ReplicaId, MarkRelation)],
    has_mark_limit: bool,
) -> BTreeSet<Slot> {
    let may_be_forked = |voter| {
        let mut own = relations.iter().filter(|(id, _)| *id == voter).peekable();
        own.peek().is_none() || own.any(|(_, it)| !matches!(it, MarkRelation::Prefix(_)))
    };
    if !members.has_quorum(may_be_forked) {
        return BTreeSet::new();
    }
    let conflicts = relations.iter().filter(|(id, relation)| {
        (*id != leader || !has_mark_limit) && matches!(relation, MarkRelation::Conflict(_))
    });
    conflicts.map(|(id, _)| id.slot).collect()
}

fn has_acknowledged(relations: &[(ReplicaId, MarkRelation)], voter: ReplicaId, index: u64) -> bool {
    relations.iter().any(|(id, relation)| {
        *id == voter && matches!(relation, MarkRelation::Prefix(count) if *count > index)
    })
}

/// Returns the lowest index of a conflict at which no quorum can have acknowledged the log's entry.
/// A voter that `relations` lacks may have acknowledged any entry.
pub(super) fn find_uncommitted_index(
    members: &Members,
    leader: ReplicaId,
    relations: &[(ReplicaId, MarkRelation)],
    has_mark_limit: bool,
) -> Option<u64> {
    let conflicts = relations.iter().filter_map(|(id, relation)| match relation {
        MarkRelation::Conflict(index) => Some((*id, *index)),
        _ => None,
    });
    let list_relations = |id| relations.iter().filter(move |it| it.0 == id).map(|it| it.1);
    let may_have_acknowledged = |id, index| {
        let is_behind = |it| matches!(it, MarkRelation::Prefix(count) if count <= index);
        conflicts.clone().all(|(other, _)| other != id)
            && (list_relations(id).next().is_none() || !list_relations(id).all(is_behind))
    };
    // A follower marks a fork only if the leader's head, or a majority of followers, holds it. The
    // leader's acknowledgement of this log would prove the latter, which leaves this log no quorum.
    let has_follower_conflict = has_mark_limit && conflicts.clone().any(|(id, _)| id != leader);
    let is_uncommitted = |index: &u64| {
        let has_leader_acknowledged = has_acknowledged(relations, leader, *index);
        let may_count =
            |id| may_have_acknowledged(id, *index) && !(has_follower_conflict && id == leader);
        (has_follower_conflict && has_leader_acknowledged) || !members.has_quorum(may_count)
    };
    conflicts.clone().map(|(_, index)| index).filter(is_uncommitted).min()
}
