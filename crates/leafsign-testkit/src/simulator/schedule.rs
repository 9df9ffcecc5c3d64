//! The random choice of faults. Each seed enables its own subset of the kinds: a run with few kinds
//! reaches states, such as an automatic cold start, that a run with all of them never does.

use std::ops::Range;

use fastrand::Rng;
use leafsign_protocol::Slot;
use leafsign_protocol::operator::Role;

use super::faults::{Damage, Fault, Stop};
use super::network::{Cut, NodeId, Noise};
use super::settings::choose;
use super::world::World;

const MAX_SNAPSHOT_COUNT: usize = 12;
const MAX_CLONE_COUNT: usize = 2;

/// Returns a fault of one kind, or `None` if there can be none now.
type Generator = fn(&mut Schedule, &World) -> Option<Fault>;

/// Each kind, with the percentage of seeds that enable it.
const KINDS: &[(u8, Generator)] = &[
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
    (40, |schedule, world| {
        let (nodes, cut) = (schedule.choose_nodes(world), schedule.choose_cut());
        Some(Fault::Isolate { nodes, cut, duration_ms: schedule.choose_duration_ms() })
    }),
    (40, |schedule, world| {
        let (senders, receivers) = (schedule.choose_nodes(world), schedule.choose_nodes(world));
        let (cut, duration_ms) = (schedule.choose_cut(), schedule.choose_duration_ms());
        Some(Fault::CutLinks { senders, receivers, cut, duration_ms })
    }),
    (35, Schedule::generate_noise),
    (30, |schedule, _| {
        let bytes_per_ms = choose(&mut schedule.rng, &[1, 3, 20]);
        Some(Fault::LimitBandwidth { bytes_per_ms, duration_ms: schedule.rng.u64(..6000) })
    }),
    (30, Schedule::generate_clock_jump),
    (25, Schedule::generate_disk_failure),
    (15, |schedule, world| {
        let damage = choose(
            &mut schedule.rng,
            &[Damage::FlipBit, Damage::FlipBit, Damage::Truncate, Damage::Remove],
        );
        Some(Fault::DamageFile(schedule.choose_slot(world), damage))
    }),
    (20, |schedule, world| Some(Fault::EraseDisks(schedule.choose_nodes(world)))),
    (30, |schedule, world| {
        let snapshot = schedule.rng.choice(0..world.snapshots.len())?;
        Some(Fault::RestoreDisks { nodes: schedule.choose_nodes(world), snapshot })
    }),
    // The signers may have seen nothing after a recent snapshot, so that they vouch for it.
    (15, |schedule, world| {
        let Some(snapshot) = schedule.pending_rollback.take() else {
            schedule.pending_rollback = Some(world.snapshots.len());
            return Some(Fault::TakeSnapshot);
        };
        let nodes = world.list_slots().into_iter().map(NodeId::Replica).collect();
        Some(Fault::RestoreDisks { nodes, snapshot })
    }),
    (15, |schedule, world| {
        let backup = schedule.rng.choice(0..world.operator.get_backup_count())?;
        Some(Fault::RestoreBackup { slots: schedule.choose_slots(world), backup })
    }),
    // Reverts that the design promises to detect.
    (25, |schedule, world| {
        let nodes = schedule.choose_replicas(world);
        schedule.generate_revert(world, nodes, world.get_detectable_age_ms() + 1)
    }),
    (25, |schedule, world| {
        let nodes = schedule.choose_signers(world);
        schedule.generate_revert(world, nodes, 0)
    }),
    // Reverts that can reach the stated limits.
    (4, |schedule, world| {
        let nodes = schedule.choose_nodes(world);
        schedule.generate_revert(world, nodes, 0)
    }),
    (25, |schedule, world| {
        let index = schedule.rng.usize(..world.signers.len());
        let has_room = world.signers.len() < world.settings.signer_count + MAX_CLONE_COUNT;
        has_room.then(|| Fault::CloneSigner { index, shares_connection: schedule.rng.bool() })
    }),
    (15, |schedule, _| {
        Some(Fault::CorruptTreeJobs { percent: choose(&mut schedule.rng, &[0, 20, 60]) })
    }),
];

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
    end_ms: u64,
}

impl World {
    pub(super) fn inject_scheduled_faults(&mut self) {
        let Some(mut schedule) = self.schedule.take() else { return };
        if self.now_ms >= schedule.next_snapshot_ms && self.snapshots.len() < MAX_SNAPSHOT_COUNT {
            schedule.next_snapshot_ms += schedule.rng.u64(..3000);
            self.inject_fault(Fault::TakeSnapshot);
        }
        if (schedule.next_fault_ms..schedule.end_ms).contains(&self.now_ms) {
            // Faults in quick succession hit the recovery from the previous one.
            let is_burst = schedule.rng.u8(..4) == 0;
            let max_interval_ms = if is_burst { 100 } else { 2 * schedule.mean_interval_ms };
            schedule.next_fault_ms = self.now_ms + schedule.rng.u64(..max_interval_ms);
            let generate = choose(&mut schedule.rng, &schedule.generators);
            if let Some(fault) = generate(&mut schedule, self)
                && !(fault.is_rollback() && self.operator.is_asserting)
            {
                self.inject_fault(fault);
            }
        }
        self.schedule = Some(schedule);
    }
}

impl Schedule {
    pub fn generate(mut rng: Rng, period_ms: Range<u64>) -> Self {
        let divisor = choose(&mut rng, &[1, 1, 3]);
        let mut generators = Vec::new();
        while generators.is_empty() {
            let kinds = KINDS.iter().filter(|(percent, _)| rng.u8(..100) < percent / divisor);
            generators.extend(kinds.map(|(_, generate)| *generate));
        }
        Self {
            generators,
            majority_percent: choose(&mut rng, &[0, 20, 60]),
            mean_interval_ms: choose(&mut rng, &[400, 1200, 3500]),
            next_fault_ms: period_ms.start + rng.u64(..2000),
            next_snapshot_ms: period_ms.start,
            pending_rollback: None,
            end_ms: period_ms.end,
            rng,
        }
    }

    fn generate_stop(&mut self, nodes: Vec<NodeId>) -> Fault {
        let how =
            choose(&mut self.rng, &[Stop::Terminate, Stop::Kill, Stop::PowerLoss, Stop::PowerLoss]);
        Fault::Stop { nodes, how, downtime_ms: self.choose_duration_ms() }
    }

    fn generate_noise(&mut self, world: &World) -> Option<Fault> {
        Some(Fault::AddNoise(Noise {
            loss_rate: choose(&mut self.rng, &[0, 2, 10, 40]),
            duplication_rate: choose(&mut self.rng, &[0, 5, 30]),
            reordering_rate: choose(&mut self.rng, &[0, 5, 30]),
            max_reordering_delay_ms: choose(&mut self.rng, &[30, 400, 5000]),
            until_ms: world.now_ms + self.rng.u64(..6000),
        }))
    }

    fn generate_clock_jump(&mut self, world: &World) -> Option<Fault> {
        let max_offset_ms =
            choose(&mut self.rng, &[world.settings.get_max_clock_offset_ms(), 8000]);
        Some(Fault::SetClock {
            node: choose(&mut self.rng, &world.list_nodes()),
            offset_ms: self.rng.i64(-max_offset_ms..=max_offset_ms),
            duration_ms: self.rng.u64(..6000),
        })
    }

    fn generate_disk_failure(&mut self, world: &World) -> Option<Fault> {
        let slot = self.choose_slot(world);
        Some(match self.rng.u8(..4) {
            0 => Fault::FailSyncs(slot),
            1 => Fault::FillDisk { slot, free_len: self.rng.u64(..2000) },
            _ => Fault::FailDiskOperation { slot, operation_count: self.rng.u64(..60) },
        })
    }

    fn generate_revert(
        &mut self,
        world: &World,
        nodes: Vec<NodeId>,
        min_age_ms: u64,
    ) -> Option<Fault> {
        let indexes = (0..world.snapshots.len()).rev();
        let old_enough = indexes.filter(|index| world.get_snapshot_age_ms(*index) >= min_age_ms);
        let candidates: Vec<_> = old_enough.take(choose(&mut self.rng, &[1, usize::MAX])).collect();
        let lag_duration_ms = if self.rng.bool() { 0 } else { self.rng.u64(..6000) };
        Some(Fault::RevertMemory { nodes, snapshot: self.rng.choice(candidates)?, lag_duration_ms })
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
            if is_majority { majority_count..world.replicas.len() + 1 } else { 1..majority_count };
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
}
