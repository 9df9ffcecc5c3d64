//! What each fault does to the machines and to the ground truth.

use leafsign_ledger::replica::Input as ReplicaInput;
use leafsign_ledger::state::{LedgerState, RangeQueue};
use leafsign_ledger::storage::{FileSystem, MemoryFileSystem, StorageError};
use leafsign_protocol::Slot;
use leafsign_signer::core::Input;

use super::fault_kinds::{AlteredState, Damage, Fault, StalledWorkers, Stop};
use super::network::{BandwidthLimit, Cut, NodeId};
use super::store::StoreDegradation;
use super::world::World;

/// Time for heartbeats to resume after a link is usable again.
const RECONNECTION_MS: u64 = 300;

impl World {
    pub fn inject_fault(&mut self, fault: Fault) {
        let description = format!("{fault:?}");
        tracing::warn!("fault: {description}");
        let name = description.split(|character: char| !character.is_alphabetic()).next();
        self.checker.count_event(&format!("fault.{}", name.unwrap_or_default()));
        let now_ms = self.now_ms;
        if let Some(duration_ms) = fault.get_disconnection_ms(now_ms) {
            self.unreachable_until_ms =
                self.unreachable_until_ms.max(now_ms + duration_ms + RECONNECTION_MS);
        }
        if let Some(end_ms) = fault.get_store_failure_end_ms(now_ms) {
            let end_ms = end_ms + leafsign_ledger::STORE_TIMEOUT.as_millis() as u64;
            self.store_failure_until_ms = self.store_failure_until_ms.max(end_ms);
        }
        match fault {
            Fault::Stop { nodes, how, downtime_ms } => {
                nodes.into_iter().for_each(|node| self.stop_node(node, how, downtime_ms))
            }
            Fault::Freeze { nodes, duration_ms } => {
                nodes.into_iter().for_each(|node| self.suspend_node(node, duration_ms))
            }
            Fault::CutLinks { senders, receivers, cut, duration_ms } => {
                self.cut_links(&senders, &receivers, cut, duration_ms)
            }
            Fault::Isolate { nodes, cut, duration_ms } => {
                self.separate_nodes(&nodes, self.list_endpoints(), cut, duration_ms)
            }
            Fault::Partition { nodes, cut, duration_ms } => {
                self.separate_nodes(&nodes, self.list_nodes(), cut, duration_ms)
            }
            Fault::AddNoise(noise) => {
                (0..self.stores.len())
                    .for_each(|index| self.record_store_failure(index, noise.until_ms));
                self.network.set_noise(now_ms, noise)
            }
            Fault::LimitBandwidth { bytes_per_ms, duration_ms } => {
                self.network.bandwidth_limit =
                    BandwidthLimit { bytes_per_ms, until_ms: now_ms + duration_ms };
            }
            Fault::SetClocks { nodes, offset_ms, duration_ms } => {
                nodes
                    .into_iter()
                    .for_each(|node| self.set_wall_clock(node, offset_ms, now_ms + duration_ms));
            }
            Fault::StallWorkers { slots, workers, duration_ms } => slots
                .into_iter()
                .for_each(|slot| self.stall_workers(slot, workers, now_ms + duration_ms)),
            Fault::FailSyncs(slot) => self.break_disk(slot).set_sync_failure(true),
            Fault::FillDisk { slot, free_len } => {
                let disk = self.break_disk(slot);
                disk.set_capacity(Some(disk.get_used_len() + free_len));
            }
            Fault::FailDiskOperation { slot, operation_count } => {
                self.break_disk(slot).set_operation_limit(Some(operation_count))
            }
            Fault::DamageFile(slot, damage) => self
                .damage_file(slot, damage)
                .expect("a disk without an injected failure can be changed"),
            Fault::MisplaceRecords { slots, rebuilds_indexes } => {
                self.misplace_records_in_prefix(&slots, rebuilds_indexes)
            }
            Fault::LoseRecords(loss) => {
                self.lose_records(&loss).expect("a disk without an injected failure can be changed")
            }
            Fault::EraseDisks(nodes) => nodes.into_iter().for_each(|node| self.erase_disk(node)),
            Fault::DegradeStores { store_indexes, degradation } => {
                for index in store_indexes {
                    self.stores[index].degradation = degradation;
                    self.record_store_failure(index, degradation.until_ms);
                }
            }
            Fault::MoveStores(store_set) => self.start_move(store_set),
            Fault::RevertConfiguration => self.revert_configuration(),
            Fault::TakeSnapshot => self.take_snapshot(),
            Fault::RestoreDisks { nodes, snapshot } => {
                nodes.into_iter().for_each(|node| self.restore_disk(node, snapshot))
            }
            Fault::RollBackOneStore { snapshot, nodes, has_record } => {
                self.roll_back_one_store(snapshot, nodes, has_record)
            }
            Fault::RestoreBackup { slots, backup } => slots
                .into_iter()
                .for_each(|slot| self.restore_backup(NodeId::Replica(slot), backup)),
            Fault::RevertMemory { nodes, snapshot, lag_duration_ms } => {
                nodes
                    .into_iter()
                    .for_each(|node| self.revert_memory(node, snapshot, lag_duration_ms));
            }
            Fault::ReplayStoreResponses { slots, snapshot, lag_duration_ms } => {
                for node in slots.into_iter().map(NodeId::Replica) {
                    self.revert_memory(node, snapshot, lag_duration_ms);
                    self.stores
                        .iter_mut()
                        .for_each(|store| store.responses.start_replay(node, snapshot));
                }
            }
            Fault::ResendStoreWrites { slots, snapshot, lag_duration_ms } => {
                for node in slots.into_iter().map(NodeId::Replica) {
                    self.revert_memory(node, snapshot, lag_duration_ms);
                    self.resend_store_writes(node);
                }
            }
            Fault::RunCopies(copies) => {
                self.checker.copied_slots.extend(&copies.slots);
                self.start_split(copies)
            }
            Fault::RunSecondCluster(cluster) => self.start_second_cluster(cluster),
            Fault::CloneSigner { index, shares_connection } => {
                self.clone_signer(index, shares_connection)
            }
            Fault::CorruptTreeJobs { percent } => self.faulty_job_percent = percent,
            Fault::WithholdTreeJobs { duration_ms } => {
                self.jobs_withheld_until_ms = now_ms + duration_ms
            }
            Fault::InstallBuild { slot, build } => {
                self.get_replica(NodeId::Replica(slot)).build = build;
                self.stop_node(NodeId::Replica(slot), Stop::Terminate, 0);
            }
            Fault::AlterState { slot, state } => self.alter_state(slot, state, rewind_leases),
        }
    }

    /// Injects `fault` while a later call advances the time.
    pub fn inject_fault_after(&mut self, delay_ms: u64, fault: Fault) {
        self.delayed_faults.push((self.now_ms + delay_ms, fault));
    }

    /// Ends every fault. Copies and clones stop, and everything else runs.
    pub fn end_faults(&mut self) {
        tracing::warn!("the faults end");
        (self.schedule, self.faulty_job_percent, self.jobs_withheld_until_ms) = (None, 0, 0);
        self.end_split();
        self.network.heal(self.now_ms);
        for node in self.list_nodes() {
            if self.replicas.get(&node).is_some_and(|replica| replica.truth.is_disk_failing) {
                self.stop_node(node, Stop::Kill, 0);
            }
            self.set_wall_clock(node, 0, 0);
        }
        self.replicas.values_mut().for_each(|replica| replica.suspended_until_ms = 0);
        for slot in self.list_slots() {
            self.stall_workers(slot, StalledWorkers::Both, 0);
        }
        self.stores.iter_mut().for_each(|store| store.degradation = StoreDegradation::default());
        for signer in &mut self.signers {
            signer.suspended_until_ms = 0;
            signer.process.take_if(|_| signer.is_clone);
        }
    }

    pub(super) fn stop_node(&mut self, node: NodeId, how: Stop, downtime_ms: u64) {
        let restart_ms = self.now_ms + downtime_ms;
        match (node, how) {
            (NodeId::Store(_), _) => {}
            (NodeId::Signer(index), Stop::Terminate) => {
                self.signers[index].receive_input(Input::Shutdown)
            }
            (NodeId::Signer(index), _) => {
                (self.signers[index].process, self.signers[index].suspended_until_ms) =
                    (None, restart_ms)
            }
            (_, Stop::Terminate) => {
                let replica = self.get_replica(node);
                replica.receive_input(ReplicaInput::ShutDown);
                (replica.truth.may_lack_vote, replica.truth.has_continuous_uptime) = (true, false);
            }
            _ => {
                let (seed, replica) = (self.rng.u64(..), self.get_replica(node));
                replica.kill_process();
                replica.suspended_until_ms = restart_ms;
                match how {
                    Stop::PowerLoss => replica.disk.lose_power(seed),
                    _ => self.reset_connections(node, false),
                }
            }
        }
    }

    fn suspend_node(&mut self, node: NodeId, duration_ms: u64) {
        let until_ms = self.now_ms + duration_ms;
        match node {
            NodeId::Signer(index) => self.signers[index].suspended_until_ms = until_ms,
            _ => {
                let replica = self.get_replica(node);
                (replica.suspended_until_ms, replica.status) = (until_ms, None);
            }
        }
    }

    fn separate_nodes(
        &mut self,
        nodes: &[NodeId],
        mut others: Vec<NodeId>,
        cut: Cut,
        duration_ms: u64,
    ) {
        others.retain(|node| !nodes.contains(node));
        self.cut_links(nodes, &others, cut, duration_ms);
        self.cut_links(&others, nodes, cut, duration_ms);
    }

    fn cut_links(&mut self, senders: &[NodeId], receivers: &[NodeId], cut: Cut, duration_ms: u64) {
        for from in senders {
            for to in receivers {
                self.network.cut_link(self.now_ms, *from, *to, cut, self.now_ms + duration_ms);
                if let (NodeId::Store(index), node) | (node, NodeId::Store(index)) = (*from, *to)
                    && let Some(slot) = node.get_slot()
                {
                    self.checker.stores.record_failure(index, slot, self.now_ms + duration_ms);
                }
            }
        }
    }

    fn record_store_failure(&mut self, store_index: usize, end_ms: u64) {
        for slot in self.list_slots() {
            self.checker.stores.record_failure(store_index, slot, end_ms);
        }
    }

    fn set_wall_clock(&mut self, node: NodeId, offset_ms: i64, corrected_at_ms: u64) {
        match node {
            NodeId::Signer(index) => {
                self.signers[index].clock.set_wall_offset(offset_ms, corrected_at_ms)
            }
            _ => self.get_replica(node).clock.set_wall_offset(offset_ms, corrected_at_ms),
        }
    }

    fn stall_workers(&mut self, slot: Slot, stalled: StalledWorkers, until_ms: u64) {
        let Some(process) = &mut self.get_replica(NodeId::Replica(slot)).process else { return };
        let workers = &mut process.workers;
        match stalled {
            StalledWorkers::Log => workers.log_stalled_until_ms = until_ms,
            StalledWorkers::Applier => workers.applier_stalled_until_ms = until_ms,
            StalledWorkers::Both => {
                (workers.log_stalled_until_ms, workers.applier_stalled_until_ms) =
                    (until_ms, until_ms)
            }
            StalledWorkers::IdleJobs => workers.idle_jobs_stalled_until_ms = until_ms,
        }
    }

    fn break_disk(&mut self, slot: Slot) -> &MemoryFileSystem {
        let replica = self.get_replica(NodeId::Replica(slot));
        replica.truth.is_disk_failing = true;
        &replica.disk
    }

    fn damage_file(&mut self, slot: Slot, damage: Damage) -> Result<(), StorageError> {
        let (mut rng, replica) = (self.rng.fork(), self.get_replica(NodeId::Replica(slot)));
        let name = rng.choice(replica.disk.list_files()?);
        let Some(name) = name.filter(|_| !replica.truth.is_disk_failing) else { return Ok(()) };
        tracing::warn!(name, "damaging a file");
        replica.truth.is_corrupted = true;
        match damage {
            Damage::FlipBit => _ = replica.disk.flip_bit(&name, rng.u64(..)),
            Damage::Truncate => {
                let file = replica.disk.open_file(&name)?.expect("the file was just listed");
                file.set_len(rng.u64(..=file.get_len()?))?;
            }
            Damage::Remove => replica.disk.remove_file(&name)?,
        }
        self.record_damaged_file(&name);
        Ok(())
    }

    /// Runs `alter` on the selected states of `slot`, as a memory fault would.
    pub fn alter_state(
        &mut self,
        slot: Slot,
        state: AlteredState,
        mut alter: impl FnMut(&mut LedgerState),
    ) {
        self.checker.causes.has_altered_state = true;
        let replica = self.get_replica(NodeId::Replica(slot));
        let Some(process) = &mut replica.process else { return };
        if state != AlteredState::Applied {
            process.memory.replica.get_speculative_state_mut().into_iter().for_each(&mut alter);
        }
        if state != AlteredState::Speculative {
            replica.truth.is_altered = true;
            alter(process.workers.applier.get_state_mut());
        }
    }
}

/// Keeps the counters' sum, so that no assertion notices.
fn rewind_leases(state: &mut LedgerState) {
    let Some(leaves) = state
        .keys
        .get_mut(0)
        .map(|key| &mut leafsign_ledger::state::SharedKey::make_mut(key).leaves)
    else {
        return;
    };
    leaves.leases.update_values(|lease| {
        let Some(first_leaf) =
            lease.iter().next().map(|range| range.start).filter(|leaf| leaves.spent.min(*leaf) > 0)
        else {
            return;
        };
        let mut rewound = RangeQueue::default();
        rewound.push_range(first_leaf - 1..first_leaf);
        lease.move_tail(0, &mut rewound);
        (*lease, leaves.spent, leaves.leased) = (rewound, leaves.spent - 1, leaves.leased + 1);
    });
}
