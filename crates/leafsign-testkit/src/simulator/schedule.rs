//! The random choice of faults. Each seed enables its own subset of the kinds: a run with few kinds
//! reaches states, such as an automatic cold start, that a run with all of them never does.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use leafsign_ledger::Policy;
use leafsign_protocol::Slot;
use leafsign_protocol::operator::Role;

use leafsign_ledger::state::BlobKind;

use super::fault_kinds::{
    AlteredState, Copies, CopySource, Damage, Fault, RecordLoss, SecondCluster, StalledWorkers,
    Stop,
};
use super::network::{Cut, NodeId, Noise};
use super::settings::{Build, Settings, choose};
use super::store::{RANDOM_STORE_SET_COUNT, ROLLED_BACK_STORE_INDEX, STORE_SETS, StoreDegradation};
use super::world::{FaultSource, World};

const MAX_SNAPSHOT_COUNT: usize = 12;
const MAX_CLONE_COUNT: usize = 4;

/// Returns a fault of one kind, or `None` if there can be none now.
type Generator = fn(&mut Schedule, &World) -> Option<Fault>;

/// A kind of fault, with the percentage of seeds that enable it.
type Kind = (u8, Generator);

/// Faults that lose no synced data.
const BENIGN_KINDS: &[Kind] = &[
    (60, |schedule, world| {
        let nodes = schedule.choose_replicas(world);
        Some(schedule.generate_stop(nodes))
    }),
    (35, |schedule, world| {
        let nodes = schedule.choose_signers(world);
        Some(schedule.generate_stop(nodes))
    }),
    (15, |schedule, world| Some(schedule.generate_stop(world.list_nodes()))),
    (40, |schedule, world| {
        let nodes = schedule.choose_nodes(world);
        Some(Fault::Freeze { nodes, duration_ms: schedule.choose_duration_ms() })
    }),
    (30, |schedule, world| {
        let (nodes, cut) = (schedule.choose_nodes(world), schedule.choose_cut());
        Some(Fault::Partition { nodes, cut, duration_ms: schedule.choose_duration_ms() })
    }),
    (30, |schedule, world| {
        let (nodes, cut) = (schedule.choose_endpoints(world), schedule.choose_cut());
        Some(Fault::Isolate { nodes, cut, duration_ms: schedule.choose_duration_ms() })
    }),
    (40, |schedule, world| {
        let (senders, receivers) =
            (schedule.choose_endpoints(world), schedule.choose_endpoints(world));
        let (cut, duration_ms) = (schedule.choose_cut(), schedule.choose_duration_ms());
        Some(Fault::CutLinks { senders, receivers, cut, duration_ms })
    }),
    (35, Schedule::generate_noise),
    (30, |schedule, _| {
        let bytes_per_ms = choose(&mut schedule.rng, &[1, 3, 20]);
        Some(Fault::LimitBandwidth { bytes_per_ms, duration_ms: schedule.rng.u64(..6000) })
    }),
    (20, |schedule, world| {
        schedule.generate_clock_jump(world, world.settings.get_max_clock_offset_ms())
    }),
    (35, Schedule::generate_store_degradation),
    (25, Schedule::generate_disk_failure),
    (30, |schedule, world| {
        let kinds = [StalledWorkers::Log, StalledWorkers::Applier, StalledWorkers::Both];
        let (slots, workers) = (schedule.choose_slots(world), choose(&mut schedule.rng, &kinds));
        Some(Fault::StallWorkers { slots, workers, duration_ms: schedule.rng.u64(..8000) })
    }),
    (15, |schedule, world| {
        let senders = (0..world.signers.len()).map(NodeId::Signer).collect();
        let (receivers, cut) = (schedule.choose_replicas(world), schedule.choose_cut());
        Some(Fault::CutLinks { senders, receivers, cut, duration_ms: schedule.rng.u64(..8000) })
    }),
    (30, Schedule::generate_upgrade),
    (25, |schedule, _| Some(Fault::MoveStores(schedule.rng.usize(..RANDOM_STORE_SET_COUNT)))),
    (25, |schedule, world| {
        let nodes = schedule.choose_signers(world);
        schedule.generate_revert(world, nodes)
    }),
    (20, |schedule, world| {
        let index = schedule.rng.usize(..world.signers.len());
        has_room_for_clone(world)
            .then(|| Fault::CloneSigner { index, shares_connection: schedule.rng.bool() })
    }),
    (10, |schedule, _| Some(Fault::WithholdTreeJobs { duration_ms: schedule.rng.u64(..8000) })),
    (15, |schedule, _| {
        Some(Fault::CorruptTreeJobs { percent: choose(&mut schedule.rng, &[0, 20, 60]) })
    }),
];

const DISK_LOSS_KINDS: &[Kind] = &[
    (30, |schedule, world| schedule.generate_interrupted_change(world, false)),
    (15, |schedule, world| {
        let damage = choose(
            &mut schedule.rng,
            &[Damage::FlipBit, Damage::FlipBit, Damage::Truncate, Damage::Remove],
        );
        Some(Fault::DamageFile(schedule.choose_slot(world), damage))
    }),
    (20, Schedule::generate_record_loss),
    (20, |schedule, world| Some(Fault::EraseDisks(schedule.choose_nodes(world)))),
    (30, |schedule, world| {
        let snapshot = schedule.choose_snapshot(world)?;
        Some(Fault::RestoreDisks { nodes: schedule.choose_nodes(world), snapshot })
    }),
    // The stores may have seen nothing after a recent snapshot.
    (15, |schedule, world| {
        let Some(snapshot) = schedule.pending_rollback.take() else {
            schedule.pending_rollback = Some(world.snapshots.len());
            return Some(Fault::TakeSnapshot);
        };
        let mut nodes = world.list_nodes();
        nodes.retain(|node| node.get_slot().is_some() || schedule.rng.bool());
        Some(Fault::RestoreDisks { nodes, snapshot })
    }),
    (15, |schedule, world| {
        let backup = schedule.rng.choice(0..world.operator.get_backup_count())?;
        Some(Fault::RestoreBackup { slots: schedule.choose_slots(world), backup })
    }),
];

/// Faults that only intact stores make safe.
const COPY_KINDS: &[Kind] = &[
    (25, |schedule, world| schedule.generate_clock_jump(world, 8000)),
    (25, |schedule, world| {
        let nodes = schedule.choose_nodes(world);
        schedule.generate_revert(world, nodes)
    }),
    (15, |schedule, world| schedule.generate_revert(world, world.list_nodes())),
    (20, Schedule::generate_drill),
    (20, Schedule::generate_restore_on_old_stores),
    (100, |schedule, world| schedule.generate_interrupted_change(world, true)),
    (25, Schedule::generate_clones),
    (40, Schedule::await_cold_start),
    (15, |schedule, world| {
        let source = CopySource::DiskWithOldClock(schedule.choose_snapshot(world)?);
        let slots = vec![schedule.choose_slot(world)];
        schedule.generate_copies(world, slots, source, None)
    }),
    (20, |schedule, world| {
        let (snapshot, slots) = (schedule.choose_snapshot(world)?, schedule.choose_slots(world));
        let lag_duration_ms = choose(&mut schedule.rng, &[0, 4000]);
        Some(Fault::ReplayStoreResponses { slots, snapshot, lag_duration_ms })
    }),
];

/// Faults that only true assertions make safe.
const STORE_LOSS_KINDS: &[Kind] = &[
    (100, |schedule, world| Some(Fault::EraseDisks(schedule.choose_stores(world)))),
    // One storage system holds the disks and the stores.
    (60, |schedule, world| {
        let mut nodes = world.list_endpoints();
        nodes.retain(|node| !matches!(node, NodeId::Signer(_)) || schedule.rng.bool());
        Some(Fault::RestoreDisks { nodes, snapshot: schedule.choose_snapshot(world)? })
    }),
];

/// What an old cluster, its stores and the clocks can do around a recovery. No limit excuses a reuse
/// between two generations.
const GENERATION_KINDS: &[Kind] = &[
    (u8::MAX, Schedule::generate_second_cluster),
    // A disaster leaves a backup of any age.
    (60, |schedule, world| {
        let backup = schedule.rng.choice(0..world.operator.get_backup_count())?;
        let restore = Fault::RestoreBackup { slots: world.list_slots(), backup };
        schedule.queued_faults.push((world.now_ms, restore));
        let mut nodes = world.list_stores();
        nodes.extend(if schedule.rng.bool() { schedule.choose_signers(world) } else { Vec::new() });
        Some(Fault::EraseDisks(nodes))
    }),
    // A clone on copied stores shares nothing with its original, so it can as well run afterwards.
    (40, |schedule, world| {
        let nodes = world.list_endpoints();
        schedule.generate_revert(world, nodes).filter(|_| world.split.is_none())
    }),
    (40, |schedule, world| schedule.generate_clock_jump(world, 8000)),
    (40, Schedule::await_cold_start),
];

/// The rollback of one store of three, with any disks, which no limit excuses (H10).
const SINGLE_ROLLBACK_KINDS: &[Kind] = &[
    (u8::MAX, |schedule, world| {
        let snapshot = schedule.choose_snapshot(world)?;
        let nodes = if schedule.rng.bool() { schedule.choose_nodes(world) } else { Vec::new() };
        Some(Fault::RollBackOneStore { snapshot, nodes, has_record: schedule.rng.u8(..4) > 0 })
    }),
    (u8::MAX, Schedule::generate_region_rollback),
];

/// The promises cover one replica with wrong memory, while the others keep their data.
const ALTERATION_KINDS: &[Kind] = &[(u8::MAX, |schedule, world| {
    let state = choose(
        &mut schedule.rng,
        &[AlteredState::Applied, AlteredState::Speculative, AlteredState::Both],
    );
    let slot = schedule.choose_slot(world);
    Some(Fault::AlterState { slot: *schedule.altered_slot.get_or_insert(slot), state })
})];

pub struct Schedule {
    rng: Rng,
    generators: Vec<Generator>,
    /// The percentage of faults that hit a majority of the replicas at once.
    majority_percent: u8,
    mean_interval_ms: u64,
    next_fault_ms: u64,
    next_snapshot_ms: u64,
    /// A snapshot that was taken in order to be restored soon.
    pending_rollback: Option<usize>,
    /// Whether a write of the next cold start gets a snapshot, which resumes later.
    awaits_cold_start: bool,
    /// The later steps of a fault, each with its time.
    queued_faults: Vec<(u64, Fault)>,
    altered_slot: Option<Slot>,
    /// Whether the operator may give any answer. After a rollback of the stores, a false one can reuse
    /// leaves within a generation, but not between two.
    pub is_operator_careless: bool,
    end_ms: u64,
}

impl FaultSource for Schedule {
    fn inject_due_faults(&mut self, world: &mut World) {
        if world.now_ms >= self.next_snapshot_ms && world.snapshots.len() < MAX_SNAPSHOT_COUNT {
            self.next_snapshot_ms += self.rng.u64(..3000);
            world.inject_fault(Fault::TakeSnapshot);
        }
        if (self.next_fault_ms..self.end_ms).contains(&world.now_ms) {
            // Faults in quick succession hit the recovery from the previous one.
            let is_burst = self.rng.u8(..4) == 0;
            let max_interval_ms = if is_burst { 100 } else { 2 * self.mean_interval_ms };
            self.next_fault_ms = world.now_ms + self.rng.u64(..max_interval_ms);
            let generate = choose(&mut self.rng, &self.generators);
            let fault = generate(self, world);
            self.queued_faults.extend(fault.map(|fault| (world.now_ms, fault)));
        }
        self.save_cold_start(world);
        let now_ms = world.now_ms;
        for (_, fault) in self.queued_faults.extract_if(.., |(due_ms, _)| *due_ms <= now_ms) {
            // A move would give both clusters one configuration.
            let is_shared_move =
                matches!(fault, Fault::MoveStores(_)) && world.find_second_store_set().is_some();
            if !(is_shared_move || (is_data_loss(&fault) && world.operator.is_asserting)) {
                world.inject_fault(fault);
            }
        }
    }
}

impl Schedule {
    pub fn generate(mut rng: Rng, settings: &Settings, period_ms: Range<u64>) -> Self {
        let tolerates_rollback = settings.store_count == 3;
        let divisor = choose(&mut rng, &[1, 1, 3]);
        let (kinds, is_operator_careless) = match rng.u8(..100) {
            0..15 => ([BENIGN_KINDS, DISK_LOSS_KINDS, STORE_LOSS_KINDS].concat(), false),
            // Fewer than three replicas cannot outvote one with wrong memory.
            15..22 if settings.replica_count >= 3 => {
                ([BENIGN_KINDS, ALTERATION_KINDS].concat(), false)
            }
            22..42 if tolerates_rollback => {
                ([BENIGN_KINDS, DISK_LOSS_KINDS, SINGLE_ROLLBACK_KINDS].concat(), false)
            }
            42..57 => (
                [BENIGN_KINDS, DISK_LOSS_KINDS, STORE_LOSS_KINDS, GENERATION_KINDS].concat(),
                rng.bool(),
            ),
            _ => ([BENIGN_KINDS, DISK_LOSS_KINDS, COPY_KINDS].concat(), true),
        };
        let mut generators = Vec::new();
        while generators.is_empty() {
            let kinds = kinds.iter().filter(|(percent, _)| rng.u8(..100) < percent / divisor);
            generators.extend(kinds.map(|(_, generate)| *generate));
        }
        if settings.has_unanchored_prefix {
            generators.push(|schedule, world| {
                let slots = vec![schedule.choose_slot(world)];
                Some(Fault::MisplaceRecords { slots, rebuilds_indexes: schedule.rng.bool() })
            });
        }
        Self {
            generators,
            majority_percent: choose(&mut rng, &[0, 20, 60]),
            mean_interval_ms: choose(&mut rng, &[400, 1200, 3500]),
            next_fault_ms: period_ms.start + rng.u64(..2000),
            next_snapshot_ms: period_ms.start,
            pending_rollback: None,
            awaits_cold_start: false,
            queued_faults: Vec::new(),
            altered_slot: None,
            is_operator_careless,
            end_ms: period_ms.end,
            rng,
        }
    }

    fn await_cold_start(&mut self, _: &World) -> Option<Fault> {
        self.awaits_cold_start = true;
        None
    }

    /// Takes a snapshot while the coordinator of a cold start writes, and resumes it later (H13).
    fn save_cold_start(&mut self, world: &mut World) {
        let Some(slot) = world.operator.cold_start_slot.filter(|_| self.awaits_cold_start) else {
            return;
        };
        let process = world.replicas[&NodeId::Replica(slot)].process.as_ref();
        if process.is_some_and(|it| it.memory.list_pending_writes().next().is_some())
            && self.rng.u8(..4) == 0
        {
            self.awaits_cold_start = false;
            let (snapshot, lag_duration_ms) = (world.snapshots.len(), self.rng.u64(..4000));
            world.inject_fault(Fault::TakeSnapshot);
            world.checker.count_event("resumed_cold_starts");
            let fault = Fault::ResendStoreWrites { slots: vec![slot], snapshot, lag_duration_ms };
            self.queued_faults.push((world.now_ms + self.rng.u64(..6000), fault));
        }
    }

    /// A move, and then a return of every node to its disk and its configuration from before it (S9).
    fn generate_restore_on_old_stores(&mut self, world: &World) -> Option<Fault> {
        let (store_set, snapshot) =
            (self.rng.usize(..RANDOM_STORE_SET_COUNT), world.snapshots.len());
        let (now_ms, delay_ms) = (world.now_ms, self.rng.u64(..3000));
        let replicas = world.list_slots().into_iter().map(NodeId::Replica);
        let nodes = replicas.chain((0..world.signers.len()).map(NodeId::Signer)).collect();
        self.queued_faults.extend([
            (now_ms, Fault::TakeSnapshot),
            (now_ms, Fault::MoveStores(store_set)),
            (now_ms + delay_ms, Fault::RevertConfiguration),
            (now_ms + delay_ms, Fault::RestoreDisks { nodes, snapshot }),
        ]);
        None
    }

    /// Stalls a change of the stores in any step. A restore, a revert or another change follows (S12, S13).
    fn generate_interrupted_change(&mut self, world: &World, may_revert: bool) -> Option<Fault> {
        let (snapshot, stall_ms) = (world.snapshots.len(), world.now_ms + self.rng.u64(..250));
        let (snapshot_ms, end_ms) =
            (self.rng.u64(world.now_ms..=stall_ms), stall_ms + self.rng.u64(..3000));
        let [first_move, second_move] =
            [(); 2].map(|()| Fault::MoveStores(self.rng.usize(..RANDOM_STORE_SET_COUNT)));
        let store_indexes = (0..world.stores.len()).filter(|_| self.rng.bool()).collect();
        let until_ms = end_ms + self.rng.u64(..6000);
        let degradation = StoreDegradation {
            refuses_record_writes: true,
            until_ms,
            ..StoreDegradation::default()
        };
        let last_fault = match self.rng.u8(..4) {
            0 => second_move,
            1 if may_revert => Fault::RevertMemory {
                nodes: self.choose_replicas(world),
                snapshot,
                lag_duration_ms: 0,
            },
            _ => Fault::RestoreDisks {
                nodes: world.list_slots().into_iter().map(NodeId::Replica).collect(),
                snapshot,
            },
        };
        self.queued_faults.extend([
            (world.now_ms, first_move),
            (snapshot_ms, Fault::TakeSnapshot),
            (stall_ms, Fault::DegradeStores { store_indexes, degradation }),
            (end_ms, last_fault),
        ]);
        None
    }

    /// Most losses matter only after a restart, which empties the caches and the indexes in memory.
    fn generate_record_loss(&mut self, world: &World) -> Option<Fault> {
        use BlobKind::{Certificate, EntryHashes, Leaves, Summary, Trees};
        let blob_kinds = [Certificate, Certificate, Summary, Leaves, Trees, EntryHashes];
        let slots =
            if self.rng.u8(..4) == 0 { self.choose_slots(world) } else { world.list_slots() };
        let nodes = match self.rng.bool() {
            true => slots.iter().copied().map(NodeId::Replica).collect(),
            false => self.choose_signers(world),
        };
        let restart = self.generate_stop(nodes);
        self.queued_faults.push((world.now_ms + self.rng.u64(..2000), restart));
        Some(Fault::LoseRecords(RecordLoss {
            slots,
            blob_kind: (self.rng.u8(..3) > 0).then(|| choose(&mut self.rng, &blob_kinds)),
            max_count: choose(&mut self.rng, &[1, 1, 4]),
            loses_indexes: self.rng.u8(..3) == 0,
        }))
    }

    fn generate_stop(&mut self, nodes: Vec<NodeId>) -> Fault {
        let how =
            choose(&mut self.rng, &[Stop::Terminate, Stop::Kill, Stop::PowerLoss, Stop::PowerLoss]);
        Fault::Stop { nodes, how, downtime_ms: self.choose_duration_ms() }
    }

    fn generate_noise(&mut self, world: &World) -> Option<Fault> {
        Some(Fault::AddNoise(Noise {
            retransmission_rate: choose(&mut self.rng, &[0, 5, 30]),
            loss_rate: choose(&mut self.rng, &[0, 0, 2, 10, 40]),
            duplication_rate: choose(&mut self.rng, &[0, 5, 30]),
            reordering_rate: choose(&mut self.rng, &[0, 5, 30]),
            max_reordering_delay_ms: choose(&mut self.rng, &[30, 400, 5000]),
            until_ms: world.now_ms + self.rng.u64(..6000),
        }))
    }

    fn generate_clock_jump(&mut self, world: &World, max_offset_ms: i64) -> Option<Fault> {
        let nodes =
            if self.rng.u8(..4) == 0 { world.list_nodes() } else { self.choose_nodes(world) };
        let offset_ms = self.rng.i64(-max_offset_ms..=max_offset_ms);
        Some(Fault::SetClocks { nodes, offset_ms, duration_ms: self.rng.u64(..6000) })
    }

    fn generate_store_degradation(&mut self, world: &World) -> Option<Fault> {
        let mut degradation = StoreDegradation {
            delay_ms: choose(&mut self.rng, &[0, 0, 100, 1500]),
            record_transfer_ms: 0,
            refuses_writes: self.rng.bool(),
            refuses_record_writes: false,
            lost_reply_percent: choose(&mut self.rng, &[0, 0, 30, 100]),
            until_ms: world.now_ms + self.rng.u64(..12_000),
        };
        degradation.refuses_record_writes =
            degradation.delay_ms == 0 && degradation.lost_reply_percent == 0;
        let count = choose(&mut self.rng, &[1, 1, 2, 3]);
        let indexes = (0..world.stores.len())
            .filter(|index| world.list_stores().contains(&NodeId::Store(*index)));
        Some(Fault::DegradeStores {
            store_indexes: self.rng.choose_multiple(indexes, count),
            degradation,
        })
    }

    fn generate_upgrade(&mut self, world: &World) -> Option<Fault> {
        let policy = Policy {
            lease_duration: Duration::from_millis(choose(&mut self.rng, &[100, 1000, 8000])),
            max_target_per_spent_leaf: choose(&mut self.rng, &[1, 4, 32]),
            reserved_seconds: choose(&mut self.rng, &[1, 6, 60]),
            block_slice_count: choose(&mut self.rng, &[1, 3, 1024]),
            max_unsaved_bytes: choose(&mut self.rng, &[4 << 10, 64 << 20]),
        };
        let old_slot = world
            .replicas
            .values()
            .find(|replica| replica.build.max_cluster_version == world.settings.first_version);
        let slot = old_slot.map_or_else(|| self.choose_slot(world), |replica| replica.slot);
        let head_store_offset = choose(&mut self.rng, &[0, 0, 1, 2]);
        Some(Fault::InstallBuild {
            slot,
            build: Build {
                policy,
                max_cluster_version: world.settings.first_version + 1,
                head_store_offset,
                ..Build::default()
            },
        })
    }

    /// Commits without a minority. Then the store's replicas go back with it, while the other
    /// holders of those entries are down, and no signer remembers them.
    fn generate_region_rollback(&mut self, world: &World) -> Option<Fault> {
        let is_in_store = |slot: &Slot| usize::from(slot.0) % 3 == ROLLED_BACK_STORE_INDEX;
        let (restored, mut others): (Vec<_>, Vec<_>) =
            world.list_slots().into_iter().partition(is_in_store);
        self.rng.shuffle(&mut others);
        let list_nodes =
            |slots: &[Slot]| Vec::from_iter(slots.iter().copied().map(NodeId::Replica));
        let (lagging, stopped) = others.split_at((world.list_slots().len() - 1) / 2);
        let (now_ms, duration_ms) = (world.now_ms, self.rng.u64(200..2000));
        let signers = (0..world.signers.len()).map(NodeId::Signer).collect();
        let (snapshot, downtime_ms) = (world.snapshots.len(), self.rng.u64(..8000));
        self.queued_faults.extend([
            (now_ms, Fault::Isolate { nodes: list_nodes(lagging), cut: Cut::Drop, duration_ms }),
            (now_ms, Fault::TakeSnapshot),
        ]);
        let last_faults = [
            Fault::Stop { nodes: list_nodes(stopped), how: Stop::PowerLoss, downtime_ms },
            Fault::EraseDisks(signers),
            Fault::RollBackOneStore { snapshot, nodes: list_nodes(&restored), has_record: true },
        ];
        self.queued_faults.extend(last_faults.map(|fault| (now_ms + duration_ms - 100, fault)));
        None
    }

    fn generate_drill(&mut self, world: &World) -> Option<Fault> {
        let (snapshot, lag_duration_ms) = (self.choose_snapshot(world)?, self.rng.u64(..12_000));
        let backup = CopySource::Backup(self.rng.choice(0..world.operator.get_backup_count())?);
        let source = choose(
            &mut self.rng,
            &[backup, CopySource::Disk(snapshot), CopySource::Memory { snapshot, lag_duration_ms }],
        );
        self.generate_copies(world, world.list_slots(), source, Some(Vec::new()))
    }

    fn generate_second_cluster(&mut self, world: &World) -> Option<Fault> {
        let used_indexes = STORE_SETS[world.get_configured_store_set()];
        let is_unused =
            |store_set: &usize| STORE_SETS[*store_set].iter().all(|it| !used_indexes.contains(it));
        let cluster = SecondCluster {
            backup: self.rng.choice(0..world.operator.get_backup_count())?,
            store_set: self
                .rng
                .choice(Vec::from_iter((0..RANDOM_STORE_SET_COUNT).filter(is_unused)))?,
            duration_ms: self.rng.u64(4000..20_000),
            replaces_originals: self.rng.bool(),
        };
        (world.split.is_none() && has_room_for_clone(world) && world.is_move_finished())
            .then_some(Fault::RunSecondCluster(cluster))
    }

    fn generate_clones(&mut self, world: &World) -> Option<Fault> {
        let (snapshot, lag_duration_ms) = (self.choose_snapshot(world)?, self.rng.u64(..4000));
        let source = choose(
            &mut self.rng,
            &[CopySource::Live, CopySource::Live, CopySource::Memory { snapshot, lag_duration_ms }],
        );
        let (slots, mut joined_nodes) = (self.choose_slots(world), world.list_nodes());
        joined_nodes.retain(|node| {
            node.get_slot().is_none_or(|slot| !slots.contains(&slot)) && self.rng.bool()
        });
        let joined_nodes = (self.rng.u8(..5) > 0).then_some(joined_nodes);
        self.generate_copies(world, slots, source, joined_nodes)
    }

    fn generate_copies(
        &mut self,
        world: &World,
        slots: Vec<Slot>,
        source: CopySource,
        joined_nodes: Option<Vec<NodeId>>,
    ) -> Option<Fault> {
        let (duration_ms, replaces_originals) = (self.rng.u64(..15_000), self.rng.u8(..3) == 0);
        let copies = Copies { slots, source, joined_nodes, duration_ms, replaces_originals };
        (world.split.is_none() && has_room_for_clone(world)).then_some(Fault::RunCopies(copies))
    }

    fn generate_disk_failure(&mut self, world: &World) -> Option<Fault> {
        let slot = self.choose_slot(world);
        Some(match self.rng.u8(..4) {
            0 => Fault::FailSyncs(slot),
            1 => Fault::FillDisk { slot, free_len: self.rng.u64(..2000) },
            _ => Fault::FailDiskOperation { slot, operation_count: self.rng.u64(..60) },
        })
    }

    fn generate_revert(&mut self, world: &World, nodes: Vec<NodeId>) -> Option<Fault> {
        let lag_duration_ms = if self.rng.bool() { 0 } else { self.rng.u64(..8000) };
        Some(Fault::RevertMemory { nodes, snapshot: self.choose_snapshot(world)?, lag_duration_ms })
    }

    fn choose_snapshot(&mut self, world: &World) -> Option<usize> {
        let count = world.snapshots.len();
        if self.rng.bool() { count.checked_sub(1) } else { self.rng.choice(0..count) }
    }

    fn choose_duration_ms(&mut self) -> u64 {
        let max_duration_ms = choose(&mut self.rng, &[100, 1000, 4000]);
        self.rng.u64(..max_duration_ms)
    }

    fn choose_cut(&mut self) -> Cut {
        choose(&mut self.rng, &[Cut::Drop, Cut::Reset, Cut::Hold])
    }

    /// Prefers the leader and the replicas that are rejoining, whose faults matter most.
    fn choose_slot(&mut self, world: &World) -> Slot {
        let preferred = match self.rng.u8(..4) {
            0 => world.find_leader(),
            1 => world
                .list_statuses()
                .find(|status| matches!(status.role, Role::Detached | Role::Learner))
                .map(|status| status.id.slot),
            _ => None,
        };
        preferred.unwrap_or_else(|| choose(&mut self.rng, &world.list_slots()))
    }

    fn choose_slots(&mut self, world: &World) -> Vec<Slot> {
        let majority_count = world.settings.get_majority_count();
        let is_majority = self.rng.u8(..100) < self.majority_percent;
        let counts =
            if is_majority { majority_count..2 * majority_count } else { 1..majority_count.max(2) };
        let first = self.choose_slot(world);
        let mut slots = world.list_slots();
        self.rng.shuffle(&mut slots);
        slots.sort_by_key(|slot| *slot != first);
        slots.truncate(self.rng.usize(counts));
        slots
    }

    fn choose_replicas(&mut self, world: &World) -> Vec<NodeId> {
        self.choose_slots(world).into_iter().map(NodeId::Replica).collect()
    }

    fn choose_signers(&mut self, world: &World) -> Vec<NodeId> {
        let count = self.rng.usize(1..=world.signers.len());
        self.rng.choose_multiple((0..world.signers.len()).map(NodeId::Signer), count)
    }

    fn choose_nodes(&mut self, world: &World) -> Vec<NodeId> {
        match self.rng.u8(..4) {
            0 => self.choose_signers(world),
            1 => [self.choose_replicas(world), self.choose_signers(world)].concat(),
            _ => self.choose_replicas(world),
        }
    }

    fn choose_stores(&mut self, world: &World) -> Vec<NodeId> {
        let count = choose(&mut self.rng, &[1, 1, 2, 3]);
        self.rng.choose_multiple(world.list_stores(), count)
    }

    fn choose_endpoints(&mut self, world: &World) -> Vec<NodeId> {
        match self.rng.u8(..4) {
            0 => self.choose_stores(world),
            1 => [self.choose_nodes(world), self.choose_stores(world)].concat(),
            _ => self.choose_nodes(world),
        }
    }
}

fn has_room_for_clone(world: &World) -> bool {
    world.signers.len() < world.settings.signer_count + MAX_CLONE_COUNT
}

/// Returns whether the fault can make an operator's assertion false while the command runs.
fn is_data_loss(fault: &Fault) -> bool {
    if let Fault::RevertMemory { nodes, .. } = fault {
        return nodes.iter().any(|node| matches!(node, NodeId::Store(_)));
    }
    matches!(
        fault,
        Fault::EraseDisks(_)
            | Fault::RestoreDisks { .. }
            | Fault::RestoreBackup { .. }
            | Fault::RollBackOneStore { .. }
    )
}
