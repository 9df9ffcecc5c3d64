//! Reads the cluster's replicas from its leader, and waits for their changes.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::bail;
use leafsign_ledger::layout_change::LayoutState;
use leafsign_ledger::reservations::{StoreLayout, compute_store_ids};
use leafsign_protocol::operator::{ReplicaStatus, Role};
use leafsign_protocol::{MembershipStatus, Slot, SlotSet};

use crate::deployment::UnfinishedChange;
use crate::operator::Operator;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PRINT_INTERVAL: Duration = Duration::from_secs(2);

/// The statuses of the replicas that answer, while one of them leads.
pub struct Observation {
    pub leader: ReplicaStatus,
    pub membership: MembershipStatus,
    pub statuses: Vec<ReplicaStatus>,
}

impl Observation {
    async fn collect(operator: &Operator) -> Option<Self> {
        let statuses = Vec::from_iter(operator.get_statuses().await.into_iter().flatten());
        let leaders = statuses.iter().filter(|it| it.role == Role::Leader && it.leader.is_some());
        let leader = leaders.max_by_key(|status| status.applied)?.clone();
        Some(Self { membership: leader.membership.0.clone().unwrap_or_default(), leader, statuses })
    }

    pub fn get_state(&self) -> LayoutState {
        LayoutState::from_statuses(&self.leader, self.statuses.iter())
    }

    /// `target_urls` are the stores of the spec.
    pub fn get_unfinished_change(&self, target_urls: &[String]) -> UnfinishedChange {
        let StoreLayout { record_urls: store_urls, head_urls } = self.get_state().layout;
        let (regions, unused_store_urls) = (self.leader.regions.0.clone(), target_urls.to_vec());
        let first_store_urls = store_urls.clone();
        UnfinishedChange { head_urls, regions, store_urls, unused_store_urls, first_store_urls }
    }

    pub fn get_slots(&self) -> SlotSet {
        self.get_state().layout.get_slots()
    }

    pub fn find_status(&self, slot: Slot) -> Option<&ReplicaStatus> {
        self.statuses.iter().find(|status| status.id.slot == slot)
    }

    pub fn describe_removal(&self) -> Option<String> {
        self.membership.leaving_slot.map(|slot| format!("{slot} is handing its work over"))
    }

    /// Describes a voter's fetch of leaf hashes, whose source the removal of `slot` could take away.
    pub fn describe_leaf_hash_fetch(&self, slot: Slot) -> Option<String> {
        self.find_status(slot)?;
        let statuses = Vec::from_iter(&self.statuses);
        let mut voters = statuses
            .iter()
            .filter(|it| it.id.slot != slot && it.is_voter && it.catch_up.0.is_none());
        voters
            .find_map(|status| super::super::status::leaf_hashes::describe_wait(status, &statuses))
    }

    /// Describes an unfinished move to `target_urls`. The plan replaces one to other stores.
    pub fn describe_move(&self, target_urls: &[String]) -> Option<String> {
        let urls = self.find_destination_urls()?;
        (compute_store_ids(urls) == compute_store_ids(target_urls)).then(|| {
            format!("the record and the heads are moving; {} vote", self.get_state().ready_slots)
        })
    }

    /// Describes an unfinished addition of one of `target_slots`. The plan removes any other.
    pub fn describe_addition(&self, target_slots: SlotSet) -> Option<String> {
        let slot = self.get_state().joining_slot.filter(|slot| target_slots.contains(*slot))?;
        Some(self.describe_catch_up(slot))
    }

    /// Returns whether the leader misses a replica that `target_slots` lacks. A move waits for its removal.
    pub fn has_lost_leaving_replica(&self, target_slots: SlotSet) -> bool {
        self.leader.missing_replicas.iter().any(|slot| !target_slots.contains(*slot))
    }

    /// Describes the removal or the move that the leaders finish by themselves, and that a plan must await.
    pub fn describe_pending_work(
        &self,
        target_slots: SlotSet,
        target_urls: &[String],
    ) -> Option<String> {
        let is_blocked = self.has_lost_leaving_replica(target_slots);
        self.describe_removal().or_else(|| self.describe_move(target_urls).filter(|_| !is_blocked))
    }

    /// Describes a healthy replica that is not ready yet, if only that makes `can_plan` false.
    pub fn describe_awaited_replica(
        &self,
        can_plan: impl Fn(LayoutState) -> bool,
    ) -> Option<String> {
        let state = self.get_state();
        let is_awaited = |slot: &Slot| {
            let head = self.find_status(*slot).and_then(|status| status.head.0.as_ref());
            !state.ready_slots.contains(*slot)
                && !self.leader.missing_replicas.contains(slot)
                && head.is_none_or(|head| head.error.is_none())
        };
        let slots = Vec::from_iter(self.get_slots().iter().filter(is_awaited));
        let slot = *slots.first()?;
        let ready_slots = slots.into_iter().fold(state.ready_slots, SlotSet::with_slot);
        (!can_plan(state.clone()) && can_plan(LayoutState { ready_slots, ..state }))
            .then(|| self.describe_catch_up(slot))
    }

    fn find_destination_urls(&self) -> Option<&Vec<String>> {
        self.leader.head.0.as_ref()?.destination_urls.as_ref()
    }

    pub fn describe_catch_up(&self, slot: Slot) -> String {
        let Some(status) = self.find_status(slot) else { return format!("{slot} does not answer") };
        match (status.head.0.as_ref().and_then(|head| head.error.as_ref()), status.catch_up.0) {
            (_, Some(it)) => {
                format!("{slot} has copied {} of {} bytes", it.copied_len, it.total_len)
            }
            (Some(error), None) => format!("{slot} cannot use its head:\n  {error}"),
            (None, None) => format!("{slot} does not vote yet"),
        }
    }
}

/// Returns the first observation for which `describe_wait` returns `None`, and prints its descriptions
/// meanwhile. Fails after the operator's timeout without a new description. Only its first line counts,
/// since a store's error differs with each attempt.
pub async fn wait_for_cluster(
    operator: &Operator,
    describe_wait: impl Fn(&Observation) -> Option<String>,
) -> anyhow::Result<Observation> {
    let (mut states, mut printed_state) = (BTreeSet::new(), String::new());
    let (mut changed_at, mut printed_at) = (Instant::now(), Instant::now());
    loop {
        let description = match Observation::collect(operator).await {
            Some(observation) => match describe_wait(&observation) {
                Some(description) => description,
                None => return Ok(observation),
            },
            None => "no replica leads; see `leafsign cluster status`".to_owned(),
        };
        let state = description.lines().next().unwrap_or_default().to_owned();
        if states.insert(state.clone()) {
            changed_at = Instant::now();
        }
        if changed_at.elapsed() >= operator.timeout {
            bail!("after {:?}, {description}. Run the command again to continue", operator.timeout);
        }
        if state != printed_state && printed_at.elapsed() >= PRINT_INTERVAL {
            eprintln!("  waiting: {description}");
            (printed_state, printed_at) = (state, Instant::now());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::operator::LeafHashStatus;

    use super::*;
    use crate::commands::cluster::status::tests::create_row;

    #[test]
    fn plan_waits_for_a_replica_that_is_not_ready_unless_it_is_missing() {
        let slots = SlotSet::from_count(3);
        let describe_wait = |missing_replicas, required_count| {
            let row = create_row(0, |_| {});
            let mut leader = ReplicaStatus { missing_replicas, ..row.status.unwrap() };
            leader.voting_replicas = Vec::from_iter(slots.iter());
            leader.full_copies.0 = Some(vec![Slot(0), Slot(1)]);
            let head_urls = Vec::from_iter((0..3).map(|index| format!("file:///{index}")));
            let membership =
                MembershipStatus { head_urls, voter_slots: slots, ..Default::default() };
            leader.membership.0 = Some(membership.clone());
            let statuses = vec![leader.clone(), create_row(2, |_| {}).status.unwrap()];
            Observation { leader, membership, statuses }
                .describe_awaited_replica(|state| state.ready_slots.len() >= required_count)
        };
        assert_eq!(describe_wait(vec![], 3).as_deref(), Some("ledger-2 does not vote yet"));
        assert_eq!(describe_wait(vec![Slot(2)], 3), None);
        assert_eq!([2, 4].map(|count| describe_wait(vec![], count)), [None, None]);
    }

    #[test]
    fn removal_waits_only_for_another_replica_s_leaf_hashes_and_only_if_it_may_be_their_source() {
        let create_status = |(slot, count)| {
            let leaf_hashes =
                LeafHashStatus::Reviewed { missing_tree_count: count, pending_slice_count: count };
            create_row(slot, |it| it.leaf_hashes.0 = Some(leaf_hashes)).status.unwrap()
        };
        let statuses = Vec::from([(0, 0), (1, 0), (3, 5)].map(create_status));
        let observation =
            Observation { leader: statuses[0].clone(), membership: Default::default(), statuses };
        let waits =
            [1, 2, 3].map(|slot| observation.describe_leaf_hash_fetch(Slot(slot)).is_some());
        assert_eq!(waits, [true, false, false]);
    }
}
