//! Snapshots and backups, and the faults that use them: rollbacks, clones and restore drills.

use std::sync::Arc;

use leafsign_ledger::reservations::ObjectName;
use leafsign_ledger::storage::MemoryFileSystem;
use leafsign_protocol::{ConnectionId, Slot};
use leafsign_signer::core::SavedState;

use super::clock::Clock;
use super::fault_kinds::{Copies, CopySource, SnapshotIndex, Stop};
use super::network::NodeId;
use super::replica::{ReplicaMachine, ReplicaTruth};
use super::signer::SignerMachine;
use super::snapshot::{ReplicaSnapshot, Snapshot, Split};
use super::store::{ROLLED_BACK_STORE_INDEX, StoredObjects};
use super::world::World;

impl World {
    pub(super) fn take_snapshot(&mut self) {
        let now_ms = self.now_ms;
        let originals = self.replicas.values_mut().take(self.settings.replica_count.into());
        let replicas = originals.map(|replica| ReplicaSnapshot {
            memory: replica.take_image(now_ms),
            disk: replica.disk.deep_copy(),
            clock: replica.clock,
            truth: replica.truth,
            store_set: replica.store_set,
        });
        self.snapshots.push(Snapshot {
            taken_at_ms: now_ms,
            replicas: replicas.collect(),
            signers: self
                .signers
                .iter()
                .map(|signer| (signer.clock, signer.saved, signer.process.clone()))
                .collect(),
            stores: self.stores.iter().map(|store| store.objects.clone()).collect(),
        });
    }

    /// Returns whether the applier of `slot` holds entries that wait for a fetch or a repair.
    pub fn has_blocked_entries(&self, slot: Slot) -> bool {
        let process = self.replicas[&NodeId::Replica(slot)].process.as_ref();
        process.is_some_and(|it| it.workers.applier.copy_blocked_tasks().has_entries())
    }

    pub(super) fn erase_disk(&mut self, node: NodeId) {
        self.stop_node(node, Stop::Kill, 0);
        match node {
            NodeId::Signer(index) => self.signers[index].saved = SavedState::default(),
            NodeId::Store(index) => {
                self.replace_objects(index, StoredObjects::new());
                self.checker.causes.are_stores_lost |= self.find_live_store_set().is_none();
            }
            _ => self.replace_disk(
                node,
                MemoryFileSystem::new(),
                ReplicaTruth { may_be_ineligible: true, ..ReplicaTruth::default() },
            ),
        }
    }

    pub(super) fn restore_backup(&mut self, node: NodeId, backup_index: usize) {
        self.erase_disk(node);
        self.checker.causes.may_fork = true;
        let (backup, options) =
            (self.operator.open_backup(backup_index), self.settings.create_storage_options());
        let replica = self.get_replica(node);
        let generation = backup.select_restore_point(None).expect("the backup is finished");
        let result = backup.restore_into(generation, Arc::new(replica.disk.clone()), &options);
        result.expect("a finished backup restores");
        replica.truth.is_rolled_back = true;
    }

    pub(super) fn restore_disk(&mut self, node: NodeId, snapshot: SnapshotIndex) {
        self.stop_node(node, Stop::Kill, 0);
        match node {
            NodeId::Signer(index) => {
                let copy = self.snapshots[snapshot].signers.get(index);
                self.signers[index].saved = copy.map(|(_, saved, _)| *saved).unwrap_or_default();
            }
            NodeId::Store(index) => {
                self.replace_objects(index, self.snapshots[snapshot].stores[index].clone());
                self.record_store_rollback(index, self.snapshots[snapshot].taken_at_ms, false);
            }
            NodeId::Replica(slot) | NodeId::ReplicaCopy(slot) => {
                let seed = self.rng.u64(..);
                self.roll_disk_back(node, slot, snapshot);
                self.get_replica(node).disk.lose_power(seed);
            }
        }
    }

    pub(super) fn roll_back_one_store(
        &mut self,
        snapshot: SnapshotIndex,
        nodes: Vec<NodeId>,
        has_record: bool,
    ) {
        if self.checker.stores.has_held_most_heads(ROLLED_BACK_STORE_INDEX) {
            return;
        }
        self.checker.count_event("single_store_rollbacks");
        nodes.into_iter().for_each(|node| self.restore_disk(node, snapshot));
        let mut objects = self.snapshots[snapshot].stores[ROLLED_BACK_STORE_INDEX].clone();
        objects.retain(|name, _| has_record || *name != ObjectName::Record);
        self.replace_objects(ROLLED_BACK_STORE_INDEX, objects);
        let snapshot_ms = self.snapshots[snapshot].taken_at_ms;
        self.record_store_rollback(ROLLED_BACK_STORE_INDEX, snapshot_ms, true);
    }

    /// Call it when a duplicated request has created an object of an emptied store a second time.
    pub(super) fn record_recreated_object(&mut self, store_index: usize) {
        self.checker.count_event("recreated_objects");
        let causes = self.checker.causes;
        let is_tolerated = !self.checker.stores.has_held_most_heads(store_index)
            && (causes.is_rollback_tolerated || causes.store_rollback_ms.is_none());
        self.checker.stores.reload_store(self.now_ms, store_index, &self.stores[store_index]);
        // The duplicated request can have any age.
        self.record_store_rollback(store_index, 0, is_tolerated);
    }

    fn record_store_rollback(&mut self, store_index: usize, snapshot_ms: u64, is_tolerated: bool) {
        self.checker.stores.record_rollback(&self.stores[store_index]);
        let are_stores_lost = !is_tolerated || self.find_live_store_set().is_none();
        let causes = &mut self.checker.causes;
        causes.are_stores_lost |= are_stores_lost;
        (causes.store_rollback_ms, causes.is_rollback_tolerated) =
            (Some(self.now_ms), is_tolerated);
        causes.oldest_store_snapshot_ms =
            Some(snapshot_ms.min(causes.oldest_store_snapshot_ms.unwrap_or(u64::MAX)));
        causes.rolled_back_generation = Some(causes.highest_generation);
        causes.has_damaged_majority = true;
    }

    pub(super) fn revert_memory(
        &mut self,
        node: NodeId,
        snapshot: SnapshotIndex,
        lag_duration_ms: u64,
    ) {
        // No two resumes read exactly the same clock.
        let (taken_at_ms, now_ms, delay_us) =
            (self.snapshots[snapshot].taken_at_ms, self.now_ms, self.rng.u64(1..1000));
        let resume_clock =
            |clock: Clock| clock.resume(taken_at_ms, now_ms, delay_us, lag_duration_ms);
        match node {
            NodeId::Store(_) => return self.restore_disk(node, snapshot),
            NodeId::Signer(index) => {
                let Some((clock, saved, Some(process))) =
                    self.snapshots[snapshot].signers.get(index).cloned()
                else {
                    return;
                };
                let signer = &mut self.signers[index];
                (signer.clock, signer.saved) = (resume_clock(clock), saved);
                (signer.process, signer.suspended_until_ms) = (Some(process), 0);
            }
            NodeId::Replica(slot) | NodeId::ReplicaCopy(slot) => {
                let copy = &self.snapshots[snapshot].replicas[usize::from(slot.0)];
                let (Some(image), clock) = (copy.memory.clone(), copy.clock) else {
                    return self.restore_disk(node, snapshot);
                };
                self.checker.copied_slots.insert(slot);
                self.stop_node(node, Stop::PowerLoss, 0);
                self.roll_disk_back(node, slot, snapshot);
                let replica = self.replicas.get_mut(&node).expect("the node is a replica");
                replica.clock = resume_clock(clock);
                replica.resume_process(&self.settings, now_ms, image, self.rng.fork());
            }
        }
        self.reset_connections(node, true);
    }

    pub(super) fn clone_signer(&mut self, index: usize, shares_connection: bool) {
        let original = &self.signers[index];
        let Some(mut process) = original.process.clone() else { return };
        if !shares_connection {
            process.connection = ConnectionId(self.rng.u64(..));
        }
        self.signers.push(SignerMachine { is_clone: true, process: Some(process), ..*original });
        self.reset_connections(NodeId::Signer(self.signers.len() - 1), true);
    }

    pub(super) fn start_split(&mut self, mut copies: Copies) {
        self.end_split();
        if let Some(nodes) = &mut copies.joined_nodes {
            let (mut signer, index) =
                (SignerMachine { is_clone: true, ..SignerMachine::default() }, self.signers.len());
            signer.start_process(&self.settings, index, self.now_ms, &mut self.rng);
            self.signers.push(signer);
            nodes.push(NodeId::Signer(index));
        }
        if let CopySource::Live = copies.source {
            self.take_snapshot();
        }
        let (slots, source, end_ms) =
            (copies.slots.clone(), copies.source, self.now_ms + copies.duration_ms);
        (self.split, self.may_have_lost_majority) =
            (Some(Split { copies, end_ms, store_set: None }), true);
        for slot in slots {
            let (node, original) =
                (NodeId::ReplicaCopy(slot), self.get_replica(NodeId::Replica(slot)));
            let copy = ReplicaMachine::new(slot, original.build, original.store_set);
            self.replicas.insert(node, copy);
            match source {
                CopySource::Backup(backup) => self.restore_backup(node, backup),
                CopySource::Disk(snapshot) => self.restore_disk(node, snapshot),
                CopySource::DiskWithOldClock(snapshot) => {
                    self.restore_disk(node, snapshot);
                    let age_ms = self.now_ms - self.snapshots[snapshot].taken_at_ms;
                    self.get_replica(node).clock.set_wall_offset(-(age_ms as i64), end_ms);
                }
                CopySource::Memory { snapshot, lag_duration_ms } => {
                    self.revert_memory(node, snapshot, lag_duration_ms)
                }
                CopySource::Live => self.revert_memory(node, self.snapshots.len() - 1, 0),
            }
        }
    }

    pub(super) fn end_due_split(&mut self) {
        if self.split.as_ref().is_some_and(|split| self.now_ms >= split.end_ms) {
            self.end_split();
        }
    }

    /// Leaves one machine per slot. It lacks what the other one has acknowledged.
    pub(super) fn end_split(&mut self) {
        let Some(Split { copies, store_set, .. }) = self.split.take() else { return };
        tracing::warn!(copies.replaces_originals, "the split ends");
        self.checker.causes.has_second_cluster = false;
        if let Some(store_set) = store_set.filter(|_| copies.replaces_originals) {
            self.configure_stores(store_set);
        }
        for slot in copies.slots {
            let copy = self
                .replicas
                .remove(&NodeId::ReplicaCopy(slot))
                .expect("each copied slot has a machine");
            let (now_ms, original) = (self.now_ms, self.get_replica(NodeId::Replica(slot)));
            if copies.replaces_originals {
                *original = ReplicaMachine { build: original.build, ..copy };
            }
            (original.truth.is_rolled_back, original.truth.lost_data_at_ms) = (true, Some(now_ms));
            // A frame of the other process ends the uptime of the one that remains (S7).
            (original.truth.has_continuous_uptime, original.truth.started_at_ms) = (false, now_ms);
        }
        self.replicas
            .keys()
            .copied()
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|node| self.reset_connections(node, true));
    }

    pub(super) fn are_on_one_side(&self, first: NodeId, second: NodeId) -> bool {
        self.is_with_copies(first) == self.is_with_copies(second)
    }

    /// Returns the machine of `slot` on the side that the operator works on.
    pub(super) fn find_operated_replica(&self, slot: Slot) -> Option<NodeId> {
        let is_with_copies =
            self.operator.works_on_copies && self.is_with_copies(NodeId::ReplicaCopy(slot));
        let mut nodes = [NodeId::Replica(slot), NodeId::ReplicaCopy(slot)].into_iter();
        nodes.find(|node| {
            self.replicas.contains_key(node) && self.is_with_copies(*node) == is_with_copies
        })
    }

    fn is_with_copies(&self, node: NodeId) -> bool {
        let joined_nodes = self.split.as_ref().and_then(|split| split.copies.joined_nodes.as_ref());
        joined_nodes
            .is_some_and(|nodes| matches!(node, NodeId::ReplicaCopy(_)) || nodes.contains(&node))
    }

    fn roll_disk_back(&mut self, node: NodeId, slot: Slot, snapshot: SnapshotIndex) {
        self.checker.causes.may_fork = true;
        let copy = &self.snapshots[snapshot].replicas[usize::from(slot.0)];
        let truth = ReplicaTruth { is_rolled_back: true, is_disk_failing: false, ..copy.truth };
        let (disk, store_set) = (copy.disk.deep_copy(), copy.store_set);
        self.replace_disk(node, disk, truth);
        // The configuration file is on that disk.
        self.get_replica(node).store_set = store_set;
    }

    fn replace_disk(&mut self, node: NodeId, disk: MemoryFileSystem, truth: ReplicaTruth) {
        let (lost_data_at_ms, replica) = (Some(self.now_ms), self.get_replica(node));
        replica.disk = disk;
        replica.truth = ReplicaTruth {
            may_lack_vote: true,
            has_continuous_uptime: false,
            resumed_at_ms: None,
            lost_data_at_ms,
            ..truth
        };
    }

    fn replace_objects(&mut self, store_index: usize, objects: StoredObjects) {
        self.stores[store_index].objects = objects;
        self.checker.stores.reload_store(self.now_ms, store_index, &self.stores[store_index]);
        let has_live_set = self.find_live_store_set().is_some();
        let causes = &mut self.checker.causes;
        causes.has_damaged_majority |= causes.has_damaged_stores || !has_live_set;
        causes.has_damaged_stores = true;
    }
}
