//! What the nodes and the stores show about one replica's log.

use std::collections::BTreeSet;
use std::sync::Arc;

use leafsign_protocol::{Epoch, LogPosition, Mark, Slot, SlotSet};

use crate::Timing;
use crate::consensus::{Members, is_majority};
use crate::migration::fence::FenceReport;
use crate::migration::interrupted_fill::is_unfilled;
use crate::replica::messages::{DiskReport, ObservedMarks};
use crate::replica::seal_cause::Loss;
use crate::reservations::{
    Content, Head, RecordFormat, RecordSet, RecordState, StoreMember, StoreMembership, StoreRecord,
    has_majority,
};

/// Everything that the coordinator of a cold start knows when it decides.
#[derive(Clone, Debug)]
pub struct ClusterReport {
    pub nodes: NodeReport,
    pub stores: StoresReport,
}

#[derive(Clone, Debug)]
pub struct NodeReport {
    /// The cluster's replicas. In a cold start, those of the new epoch.
    pub slots: SlotSet,
    pub timing: Timing,
    pub slot: Slot,
    pub wall_time_ms: u64,
    /// The replicas of this release that answer, the reporting one included.
    pub participants: Vec<DiskReport>,
    /// A replica that is heard, even with a wrong clock, and whose log is above this one.
    pub higher_replica: Option<Slot>,
    /// The voters that have marked another fork of this log's last ballot, which may be committed.
    pub forked_replicas: Vec<Slot>,
    pub observed: ObservedMarks,
    /// Whether a node's process has served, and has seen no clock gap since (S7).
    pub has_continuous_uptime: bool,
    pub loss: Option<Loss>,
    /// The count of the log's entries that some node knows to be committed.
    pub commit_count: u64,
    /// The highest entry that some node knows to be committed, in any history.
    pub highest_commit: Option<LogPosition>,
    /// The highest epoch of a node's mark, also of an abandoned generation. A replica keeps only its signers'
    /// highest mark, so `highest_commit` and `lost_marks` may lack those of the earlier generations.
    pub highest_mark_epoch: Option<Epoch>,
    /// The log's voters, if all of them have heads and `highest_commit` is of the log's last epoch.
    /// A cold start, or the switch to heads, may have created their heads after an earlier commit.
    pub voters: Option<Arc<Members>>,
    /// The committed marks that this log lacks.
    pub lost_marks: Vec<Mark>,
    /// The highest cluster version that every answering replica supports.
    pub common_version: u32,
}

/// The stores that answer, by what they hold.
#[derive(Clone, Debug, Default)]
pub struct StoresReport {
    /// The configured ones.
    pub store_count: usize,
    /// The latest one, if the configured stores are its destination. After a claim, the claim's.
    pub membership: Option<StoreMembership>,
    /// The members' records; in a joint membership, also those of its other set. They are of this
    /// cluster, or of any cluster if the log has no history.
    pub records: Vec<Arc<StoreRecord>>,
    /// The stores without a member's record.
    pub empty_ids: BTreeSet<u64>,
    pub moved_records: Vec<Arc<StoreRecord>>,
    /// Every record of this cluster in these stores, also an outdated or a copied one.
    pub own_records: Vec<Arc<StoreRecord>>,
    /// The latest record that shows other stores in use, in these stores or in those of the heads.
    pub later_record: Option<Arc<StoreRecord>>,
    /// What stands in `records` for those that an interrupted move of release 0.4.0 has not filled.
    pub inherited_record: Option<StoreRecord>,
    /// For each slot whose store answers, its head unless that is missing.
    pub heads: Vec<Option<Head>>,
    /// For data below cluster version 4, what every store that it names holds.
    pub named: FenceReport,
    /// A mark in a head or a record that the log lacks.
    pub loss: Option<Loss>,
}

/// What the heads show about their stores.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum HeadsAssessment {
    /// No quorum has reported its heads.
    Unknown,
    Current,
    /// A majority lacks an entry that a majority has held, so the stores were rolled back.
    Behind,
}

impl NodeReport {
    /// Compares `heads`, at most one per slot, with `highest_commit` (S7).
    pub fn assess_heads(&self, heads: &[Head]) -> HeadsAssessment {
        let is_behind = |head: &Head| head.mark.map(|mark| mark.position) < self.highest_commit;
        let has_quorum = |voters: &Members, is_counted: &dyn Fn(&Head) -> bool| {
            voters.has_quorum(|id| heads.iter().any(|head| head.id == id && is_counted(head)))
        };
        // A head of an unknown ID may be a learner's, so it counts only if no head has the commit.
        let marked_count = heads.iter().filter(|head| head.mark.is_some()).count();
        match &self.voters {
            _ if is_majority(marked_count, self.slots.len()) && heads.iter().all(is_behind) => {
                HeadsAssessment::Behind
            }
            Some(voters) if has_quorum(voters, &is_behind) => HeadsAssessment::Behind,
            Some(voters) if !has_quorum(voters, &|_| true) => HeadsAssessment::Unknown,
            _ => HeadsAssessment::Current,
        }
    }

    /// Counts the disks that have caught up, and were not replaced since.
    pub fn count_eligible_disks(&self) -> usize {
        self.participants.iter().filter(|report| report.is_quorum_eligible).count()
    }
}

impl StoresReport {
    /// `contents` has the ID and the record of each store that answers. Without a membership, each
    /// record is judged by its own.
    pub fn new(
        configured: &RecordSet,
        origin: Option<Epoch>,
        membership: Option<StoreMembership>,
        contents: &[(u64, Content)],
    ) -> Self {
        let set = membership.clone().map_or(configured.clone(), |it| RecordSet::new(it, &[]));
        let store_count = configured.list_stores().count();
        let mut report = Self { store_count, membership, ..Self::default() };
        for (store_id, content) in contents {
            if let Content::Record(record) = content
                && origin.is_none_or(|origin| origin == record.origin)
            {
                report.own_records.push(record.clone());
            }
            match classify_for_claim(&set, *store_id, content, origin) {
                RecordState::Valid(record) => report.records.push(record.clone()),
                RecordState::Moved(record) => report.moved_records.push(record.clone()),
                RecordState::Empty => _ = report.empty_ids.insert(*store_id),
                RecordState::Unusable => {}
            }
        }
        report
    }

    /// Returns whether `count` of the configured stores are a majority.
    pub fn is_majority(&self, count: usize) -> bool {
        is_majority(count, self.store_count)
    }

    /// Returns whether `records` are a majority of each set of the membership.
    pub fn has_quorum(&self) -> bool {
        self.membership
            .as_ref()
            .is_some_and(|it| it.has_quorum(|member| self.find_record(member).is_some()))
    }

    pub fn has_every_record(&self) -> bool {
        let mut members = self.membership.iter().flat_map(StoreMembership::list_members);
        members.all(|member| self.records.iter().any(|record| record.store_id == member.store_id))
    }

    /// Returns whether most configured stores have no member's record.
    pub fn has_empty_majority(&self) -> bool {
        match &self.membership {
            Some(membership) => {
                has_majority(&membership.stores, |it| self.empty_ids.contains(&it.store_id))
            }
            None => self.is_majority(self.empty_ids.len()),
        }
    }

    /// Returns whether the store of `member` has a record of any of its enrolments, or none.
    pub fn has_answered(&self, member: &StoreMember) -> bool {
        self.empty_ids.contains(&member.store_id)
            || self.records.iter().any(|it| it.store_id == member.store_id)
    }

    pub fn find_record(&self, member: &StoreMember) -> Option<&Arc<StoreRecord>> {
        self.records.iter().find(|it| (it.store_id, it.nonce) == (member.store_id, member.nonce))
    }

    /// Returns the membership, or else the first one that the configured `urls` can have.
    pub fn get_membership(&self, urls: &[String]) -> StoreMembership {
        self.membership.clone().unwrap_or_else(|| StoreMembership::from_set_number(0, urls))
    }

    /// Returns this cluster's records in these stores and in the former ones.
    pub fn list_own_records(&self) -> impl Iterator<Item = &StoreRecord> {
        self.own_records.iter().chain(&self.named.records).map(|record| &**record)
    }

    pub fn list_heads(&self) -> impl Iterator<Item = &Head> + Clone {
        self.heads.iter().flatten()
    }

    /// Returns the generation of `records`.
    pub fn get_generation(&self) -> u8 {
        self.records.iter().map(|record| record.owner.get_generation()).max().unwrap_or(0)
    }

    pub fn find_highest_mark(&self) -> Option<LogPosition> {
        self.list_heads().filter_map(|head| Some(head.mark?.position)).max()
    }

    /// Returns the highest mark, unless a head that may have held a higher one is missing.
    ///
    /// A majority of `slot_count` heads holds every commit only if each has always been a voter. A head
    /// that `members` lacks may have replaced a lost one, and lag behind a head that is missing or
    /// does not answer.
    pub fn find_covered_position(
        &self,
        slot_count: usize,
        members: &Members,
    ) -> Option<LogPosition> {
        let marked_heads = self.list_heads().filter(|head| head.mark.is_some());
        let voter_count = marked_heads.clone().filter(|head| members.is_voter(head.id)).count();
        let has_all_commits = self.records.iter().all(|record| record.format != RecordFormat::V1)
            && (marked_heads.count() == slot_count || is_majority(voter_count, slot_count));
        self.find_highest_mark().filter(|_| has_all_commits)
    }

    /// Returns the highest epoch that has claimed a record or a head.
    pub fn find_highest_epoch(&self) -> Option<Epoch> {
        let records = self.records.iter().chain(&self.moved_records).chain(&self.own_records);
        let owners = records.chain(&self.named.records).map(|record| record.owner);
        owners
            .chain(self.list_heads().chain(&self.named.heads).map(|head| head.vote.term.epoch))
            .max()
    }

    /// Returns when a ledger last wrote a mark to the stores.
    pub fn find_written_time_ms(&self) -> Option<u64> {
        let heads = self.list_heads().filter(|head| head.mark.is_some());
        let records = self.records.iter().filter_map(|record| Some(record.mark?.wall_time_ms));
        heads.map(|head| head.marked_at_ms).chain(records).max()
    }
}

/// A store that is only enrolled, or that a move of release 0.4.0 was to fill, is empty.
pub fn classify_for_claim<'a>(
    set: &RecordSet,
    store_id: u64,
    content: &'a Content,
    origin: Option<Epoch>,
) -> RecordState<'a> {
    match set.classify_record(store_id, Some(content), origin) {
        RecordState::Moved(record)
            if !record.is_member()
                || is_unfilled(record, &set.list_stores().map(|it| it.0).collect()) =>
        {
            RecordState::Empty
        }
        state => state,
    }
}
