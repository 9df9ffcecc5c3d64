//! Reads the cluster's replicas from its leader, and waits for their changes.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::bail;
use leafsign_ledger::reservations::{StoreLayout, compute_store_ids};
use leafsign_protocol::operator::{ReplicaStatus, Role};
use leafsign_protocol::{MembershipStatus, Slot, SlotSet};

use super::plan::ClusterState;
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

    pub fn get_state(&self) -> ClusterState {
        let list_urls = || self.leader.stores.iter().map(|store| store.url.clone()).collect();
        let record_urls = self.find_destination_urls().cloned().unwrap_or_else(list_urls);
        let is_full_copy =
            |slot: &Slot| self.leader.full_copies.0.iter().flatten().any(|it| it == slot);
        ClusterState {
            layout: StoreLayout { record_urls, head_urls: self.membership.head_urls.clone() },
            ready_slots: self.leader.voting_replicas.iter().copied().filter(is_full_copy).collect(),
        }
    }

    pub fn get_slots(&self) -> SlotSet {
        self.get_state().layout.get_slots()
    }

    pub fn find_status(&self, slot: Slot) -> Option<&ReplicaStatus> {
        self.statuses.iter().find(|status| status.id.slot == slot)
    }

    /// Describes what the leaders still do by themselves. Only a replica of `target_slots` is awaited,
    /// since the plan removes the others. Likewise the plan replaces a move to other stores than `target_urls`.
    pub fn describe_pending_work(
        &self,
        target_slots: SlotSet,
        target_urls: &[String],
    ) -> Option<String> {
        let (slots, MembershipStatus { voter_slots, leaving_slot, .. }) =
            (self.get_slots(), &self.membership);
        if let Some(slot) = leaving_slot {
            return Some(format!("{slot} is handing its work over"));
        }
        if self
            .find_destination_urls()
            .is_some_and(|urls| compute_store_ids(urls) == compute_store_ids(target_urls))
        {
            return Some(format!(
                "the record and the heads are moving; {} vote",
                self.get_state().ready_slots
            ));
        }
        let mut joining_slots = slots.iter().filter(|slot| !voter_slots.contains(*slot));
        joining_slots
            .find(|slot| target_slots.contains(*slot))
            .map(|slot| self.describe_catch_up(slot))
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
