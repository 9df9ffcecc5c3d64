//! Which further faults the running replicas and stores survive without an operator.

use std::collections::BTreeSet;

use leafsign_ledger::consensus::{Confirmation, Regions, is_confirmed_quorum, is_majority};
use leafsign_ledger::reservations::compute_store_id;
use leafsign_protocol::Slot;
use leafsign_protocol::operator::{ReplicaStatus, StoreState, StoreStatus};
use serde::Serialize;

use super::advice::is_voting;
use super::archive::list_full_copies;
use super::placement::{list_remote_heads, merge_regions};

/// Each stands for the worst choice of its replica, store or region.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    ReplicaRestart,
    ReplicaLoss,
    StoreLoss,
    RegionLoss,
    RestartWithoutStore,
    RestartWithoutRegion,
    StoreRollback,
    RegionRollback,
    MemoryRevert,
    MemoryCorruption,
}

/// The faults of regions are in neither list unless the replicas know their regions.
#[derive(Debug, Default, Serialize)]
pub struct FaultTolerance {
    pub survived: Vec<Fault>,
    pub not_survived: Vec<Fault>,
}

#[derive(Clone)]
struct Layout {
    replicas: Vec<Replica>,
    store_count: usize,
    /// Those that hold the record, and answer.
    usable_store_ids: BTreeSet<u64>,
    regions: Regions,
    /// The stores that are outside the region of a head in them, each with a replica of its own region.
    remote_stores: Vec<(u64, Slot)>,
}

#[derive(Clone, Copy)]
struct Replica {
    slot: Slot,
    is_voting: bool,
    is_full_copy: bool,
    /// `None` if it does not answer, and no other replica shows where its head is.
    store_id: Option<u64>,
}

impl Fault {
    pub fn describe(self) -> &'static str {
        match self {
            Self::ReplicaRestart => "a replica's restart",
            Self::ReplicaLoss => "a replica's loss",
            Self::StoreLoss => "a store's loss",
            Self::RegionLoss => "a region's loss",
            Self::RestartWithoutStore => "a restart while a store is down",
            Self::RestartWithoutRegion => "a restart while a region is down",
            Self::StoreRollback => "a store's rollback",
            Self::RegionRollback => "a region's rollback",
            Self::MemoryRevert => "a replica's memory revert with its store",
            Self::MemoryCorruption => "a fault in a replica's memory",
        }
    }
}

/// `slots` are all voters, and `statuses` those of the replicas that answer.
pub fn assess_tolerance(
    slots: impl Iterator<Item = Slot>,
    statuses: &[&ReplicaStatus],
    stores: &[StoreStatus],
) -> FaultTolerance {
    let find_store = |slot| {
        let status = statuses.iter().find(|status| status.id.slot == slot)?;
        Some(compute_store_id(&status.head.0.as_ref()?.url))
    };
    let full_copies = list_full_copies(statuses);
    let create_replica = |slot| Replica {
        slot,
        is_voting: is_voting(statuses, slot),
        is_full_copy: full_copies.as_ref().is_none_or(|slots| slots.contains(&slot)),
        store_id: find_store(slot),
    };
    let mut replicas = Vec::from_iter(slots.map(create_replica));
    // The stores without a known head hold the other heads, one each. Which one does not matter.
    let mut unused_ids = Vec::from_iter(stores.iter().map(|store| compute_store_id(&store.url)));
    unused_ids.retain(|id| replicas.iter().all(|replica| replica.store_id != Some(*id)));
    let unknown = Vec::from_iter(replicas.iter_mut().filter(|replica| replica.store_id.is_none()));
    if unknown.len() == unused_ids.len() {
        std::iter::zip(unknown, unused_ids).for_each(|(replica, id)| replica.store_id = Some(id));
    }
    let usable = stores.iter().filter(|store| store.state == StoreState::Current);
    let (regions, store_count) = (merge_regions(statuses), stores.len());
    let remote_heads = list_remote_heads(statuses).into_iter();
    let remote_stores =
        remote_heads.map(|it| (compute_store_id(it.url), it.nearest_slot)).collect();
    let usable_store_ids = usable.map(|store| compute_store_id(&store.url)).collect();
    Layout { replicas, store_count, usable_store_ids, regions, remote_stores }.assess_faults()
}

impl Layout {
    fn assess_faults(&self) -> FaultTolerance {
        // With the present layout, the list is not empty even if no store is usable.
        let without_store = self.usable_store_ids.iter().map(|id| self.remove_store(*id));
        let without_store = Vec::from_iter(without_store.chain([self.clone()]));
        let without_region =
            Vec::from_iter(self.replicas.iter().map(|replica| self.remove_region(replica.slot)));
        let has_regions =
            self.replicas.iter().all(|it| self.regions.find_region(it.slot).is_some());
        let max_store_size = self.find_max_group_size(|first, second| {
            first.store_id.zip(second.store_id).is_none_or(|(first, second)| first == second)
        });
        let max_region_size = self.find_max_group_size(|first, second| {
            self.regions.are_colocated(first.slot, second.slot)
        });
        let count = self.replicas.len();
        let voting_count = self.replicas.iter().filter(|replica| replica.is_voting).count();
        let survives_loss =
            |replica: &Replica| self.stop_replicas(|slot| slot == replica.slot).can_sign(None);
        let results = [
            (Fault::ReplicaRestart, Some(self.survives_restart())),
            (Fault::ReplicaLoss, Some(self.replicas.iter().all(survives_loss))),
            (Fault::StoreLoss, Some(without_store.iter().all(|it| it.can_sign(None)))),
            (
                Fault::RegionLoss,
                has_regions.then(|| without_region.iter().all(|it| it.can_sign(None))),
            ),
            (Fault::RestartWithoutStore, Some(without_store.iter().all(Self::survives_restart))),
            (
                Fault::RestartWithoutRegion,
                has_regions.then(|| without_region.iter().all(Self::survives_restart)),
            ),
            (Fault::StoreRollback, Some(!is_majority(max_store_size, count))),
            (
                Fault::RegionRollback,
                has_regions
                    .then(|| !is_majority(max_region_size, count) && self.has_regional_heads()),
            ),
            // Only two majorities of an even count share two voters.
            (Fault::MemoryRevert, Some(count.is_multiple_of(2) && max_store_size == 1)),
            // The others must outvote its state.
            (Fault::MemoryCorruption, Some(is_majority(voting_count.saturating_sub(1), count))),
        ];
        let list_faults = |expected| {
            results
                .iter()
                .filter(|(_, it)| *it == Some(expected))
                .map(|(fault, _)| *fault)
                .collect()
        };
        FaultTolerance { survived: list_faults(true), not_survived: list_faults(false) }
    }

    /// Returns whether each store's heads are of its own region, as the quorum rule assumes.
    fn has_regional_heads(&self) -> bool {
        let is_regional = |first: &Replica| {
            let mut others = self
                .replicas
                .iter()
                .filter(|it| it.store_id.is_some() && it.store_id == first.store_id);
            others.all(|other| self.regions.are_colocated(first.slot, other.slot))
        };
        self.remote_stores.is_empty() && self.replicas.iter().all(is_regional)
    }

    fn find_max_group_size(&self, are_grouped: impl Fn(&Replica, &Replica) -> bool) -> usize {
        let count_group = |first| self.replicas.iter().filter(|it| are_grouped(first, it)).count();
        self.replicas.iter().map(count_group).max().unwrap_or(0)
    }

    fn stop_replicas(&self, is_stopped: impl Fn(Slot) -> bool) -> Self {
        let mut layout = self.clone();
        layout.replicas.iter_mut().for_each(|it| it.is_voting &= !is_stopped(it.slot));
        layout
    }

    fn remove_store(&self, store_id: u64) -> Self {
        let mut layout = self.clone();
        layout.usable_store_ids.remove(&store_id);
        layout
    }

    /// Removes the replicas in the region of `slot`, and every store that may be there. One without a head
    /// may be anywhere.
    fn remove_region(&self, slot: Slot) -> Self {
        let is_removed = |other| self.regions.are_colocated(slot, other);
        let removed = self.replicas.iter().filter(|replica| is_removed(replica.slot));
        let has_head = |id: &u64| self.replicas.iter().any(|it| it.store_id == Some(*id));
        let store_ids = (removed.filter_map(|replica| replica.store_id))
            .chain(self.remote_stores.iter().filter(|it| is_removed(it.1)).map(|it| it.0))
            .chain(self.usable_store_ids.iter().copied().filter(|id| !has_head(id)));
        store_ids.fold(self.stop_replicas(is_removed), |layout, id| layout.remove_store(id))
    }

    fn survives_restart(&self) -> bool {
        self.replicas.iter().all(|replica| self.can_sign(Some(replica.slot)))
    }

    /// Returns whether a full copy runs, and the heads and the records have a quorum, after `restarted_slot` has returned.
    fn can_sign(&self, restarted_slot: Option<Slot>) -> bool {
        let voters = self.replicas.iter().map(|replica| {
            let store_id = replica.store_id.filter(|id| self.usable_store_ids.contains(id));
            let confirmation = store_id.map(|store_id| match replica.is_voting {
                false => Confirmation::Proxied { store_id },
                true if restarted_slot == Some(replica.slot) => Confirmation::Current { store_id },
                true => Confirmation::Confirmed,
            });
            (replica.slot, confirmation)
        });
        self.replicas.iter().any(|replica| replica.is_voting && replica.is_full_copy)
            && is_majority(self.usable_store_ids.len(), self.store_count)
            && is_confirmed_quorum(voters, &self.regions)
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::operator::HeadStatus;

    use super::super::tests::create_row;
    use super::Fault::*;
    use super::*;

    /// Each argument has one character per slot. An empty `regions` leaves them unknown.
    fn create_layout(stores: &str, regions: &str) -> Layout {
        let create_replica = |(slot, store): (u8, char)| Replica {
            slot: Slot(slot),
            is_voting: true,
            is_full_copy: true,
            store_id: Some(store.into()),
        };
        let usable_store_ids = BTreeSet::from_iter(stores.chars().map(u64::from));
        Layout {
            replicas: (0..).zip(stores.chars()).map(create_replica).collect(),
            store_count: usable_store_ids.len(),
            usable_store_ids,
            regions: Regions::from_names(&Vec::from_iter(regions.chars().map(String::from))),
            remote_stores: Vec::new(),
        }
    }

    #[test]
    fn lists_the_faults_that_each_layout_does_not_survive() {
        let cases: [(&str, &str, &[Fault]); 7] = [
            ("012345", "aabbcc", &[]),
            ("001122", "aabbcc", &[MemoryRevert]),
            ("012345", "aaaaaa", &[RegionLoss, RestartWithoutRegion, RegionRollback]),
            ("01234", "aabbc", &[RestartWithoutRegion, MemoryRevert]),
            ("012", "", &[RestartWithoutStore, MemoryRevert]),
            ("000", "", &[StoreLoss, RestartWithoutStore, StoreRollback, MemoryRevert]),
            ("01", "", &[ReplicaLoss, StoreLoss, RestartWithoutStore, MemoryCorruption]),
        ];
        for (stores, regions, expected) in cases {
            let tolerance = create_layout(stores, regions).assess_faults();
            assert_eq!(tolerance.not_survived, expected, "stores {stores} in regions {regions:?}");
        }
    }

    #[test]
    fn does_not_survive_the_loss_of_the_only_full_copy() {
        for (full_count, expected) in [(1, false), (2, true)] {
            let mut layout = create_layout("012", "abc");
            layout.replicas.iter_mut().for_each(|it| it.is_full_copy = it.slot.0 < full_count);
            let survived = layout.assess_faults().survived;
            assert_eq!([ReplicaLoss, RegionLoss].map(|it| survived.contains(&it)), [expected; 2]);
        }
    }

    /// Slots and stores 0 and 3 are in region 0, and so on. Regions are 65 ms apart.
    fn assess_six_replicas(head_stores: [u8; 6]) -> FaultTolerance {
        let stores = Vec::from_iter((0..6).map(|index| StoreStatus {
            url: format!("s3://store-{index}"),
            state: StoreState::Current,
            error: None,
            written_at_ms: None,
            latency_us: None,
        }));
        let rows = Vec::from_iter((0..6).zip(head_stores).map(|(slot, head_store)| {
            create_row(slot, |status| {
                let get_latency_us =
                    |store: u8| Some(if store % 3 == slot % 3 { 400 } else { 65_400 });
                status.store_min_latencies_us.0 = (0..6).map(get_latency_us).collect();
                status.regions.0 = (0..6).map(|slot| (slot % 3).to_string()).collect();
                (status.stores, status.is_voter) = (stores.clone(), true);
                status.voting_replicas = (0..6).map(Slot).collect();
                let url = stores[usize::from(head_store)].url.clone();
                status.head.0 = Some(HeadStatus { url, ..HeadStatus::default() });
            })
        }));
        let statuses = Vec::from_iter(rows.iter().filter_map(|row| row.status.as_ref()));
        assess_tolerance((0..6).map(Slot), &statuses, &stores)
    }

    #[test]
    fn survives_no_fault_of_a_region_with_heads_in_other_regions() {
        assert_eq!(assess_six_replicas([0, 1, 2, 3, 4, 5]).not_survived, []);
        let expected = [RegionLoss, RestartWithoutRegion, RegionRollback];
        assert_eq!(assess_six_replicas([0, 2, 4, 1, 3, 5]).not_survived, expected);
        let shared = create_layout("012012", "aabbcc").assess_faults();
        assert!(expected.iter().all(|fault| shared.not_survived.contains(fault)), "{shared:?}");
    }

    #[test]
    fn counts_the_present_faults() {
        let six = create_layout("012345", "aabbcc").remove_region(Slot(0)).assess_faults();
        assert_eq!(six.survived, [ReplicaRestart, StoreRollback, RegionRollback, MemoryRevert]);
        let three = create_layout("012", "");
        let without_stores = Layout { usable_store_ids: BTreeSet::new(), ..three.clone() };
        assert!(without_stores.assess_faults().not_survived.contains(&StoreLoss));
        let without_replica = three.stop_replicas(|slot| slot == Slot(0)).assess_faults();
        assert_eq!(without_replica.survived, [ReplicaRestart, StoreRollback]);
        assert_eq!(
            three.remove_store('0'.into()).assess_faults().survived,
            [StoreRollback, MemoryCorruption]
        );
    }
}
