//! Temporary read errors, misdirected blocks, and a source that is absent during a copy.
//!
//! One replica's disk keeps every record, so no record may be missing anywhere once the faults have ended.

use std::sync::Arc;

use fastrand::Rng;
use leafsign_ledger::ReplicaError;
use leafsign_ledger::disk::{StoppedDirectory, read_checkpoint};
use leafsign_ledger::state::CLUSTER_VERSION;
use leafsign_ledger::storage::{
    Archive, Completion, FileSystem, MemoryFileSystem, StorageError, has_placeholder,
    verify_received_records,
};
use leafsign_protocol::Slot;

use super::fault_kinds::{Fault, SnapshotIndex, Stop};
use super::network::NodeId;
use super::report::{Property, Report, Violation, ensure};
use super::run_scenario;
use super::settings::{Settings, choose};
use super::world::World;

const BLOCK_LEN: u64 = 4096;
const SEGMENT_HEADER_LEN: u64 = 32;
/// A pass of the scrub reads the archive in one step, and each index file in another.
const REPAIR_TIMEOUT_MS: u64 = 120_000;

/// Runs three replicas under the faults of this module, and checks that each has every record afterwards.
pub fn run_archive_seed(seed: u64) -> Report {
    let mut rng = Rng::with_seed(seed);
    let mut settings = Settings {
        replica_count: 3,
        first_version: CLUSTER_VERSION,
        max_history_rate: choose(&mut rng, &[None, Some(20_000), Some(1_000_000)]),
        log_retention_len: 0,
        ..Settings::generate(&mut rng)
    };
    settings.timing.checkpoint_interval_ms = 500;
    run_scenario(seed, settings, |world| {
        let mut slots = world.list_slots();
        rng.shuffle(&mut slots);
        let [intact, damaged, replaced] = slots[..] else {
            unreachable!("there are three replicas")
        };
        world.start_workload();
        world.run_for(rng.u64(2000..5000))?;
        for _ in 0..rng.u8(2..10) {
            let duration_ms = rng.u64(..6000);
            match rng.u8(..3) {
                0 => world.fail_random_block(&mut rng, duration_ms)?,
                1 => world.misdirect_random_block(&mut rng, damaged, intact),
                _ => {
                    world.inject_fault(Fault::EraseDisks(vec![NodeId::Replica(replaced)]));
                    world.run_for(rng.u64(..1500))?;
                    let nodes = vec![NodeId::Replica(intact)];
                    world.inject_fault(Fault::Stop {
                        nodes,
                        how: Stop::Kill,
                        downtime_ms: duration_ms,
                    });
                    world.run_for(duration_ms)?;
                    world.wait_for_recovery()?;
                }
            }
            world.run_for(rng.u64(..2000))?;
        }
        world.workload.is_running = false;
        world.wait_for_recovery()?;
        let is_repaired = |world: &World| slots.iter().all(|it| world.has_all_records(*it));
        let mut remaining_ms = REPAIR_TIMEOUT_MS;
        while !is_repaired(world) {
            ensure(remaining_ms > 0, Property::Durability, || {
                format!("a replica still lacks records: {}", world.describe_cluster())
            })?;
            world.run_for(500)?;
            remaining_ms -= 500;
        }
        Ok(())
    })
}

impl World {
    /// Returns whether the files of the running replica `slot` hold all its records, and no placeholder.
    pub fn has_all_records(&self, slot: Slot) -> bool {
        let replica = &self.replicas[&NodeId::Replica(slot)];
        let Some(process) = &replica.process else { return false };
        let archive = process.workers.applier.get_archive();
        // A read through the archive would report the damage that it meets to the replica.
        let read_segment = |number| {
            let file = replica.disk.open_file(&Archive::format_segment_name(number)).ok()??;
            let len =
                archive.get_segment_len().min(archive.len() - number * archive.get_segment_len());
            file.read_range(SEGMENT_HEADER_LEN, len as usize).ok()
        };
        let numbers = 0..archive.len().div_ceil(archive.get_segment_len());
        numbers.map(read_segment).collect::<Option<Vec<_>>>().is_some_and(|segments| {
            let records = segments.concat();
            verify_received_records(&records, 0).is_ok() && !has_placeholder(&records, 0)
        })
    }

    /// Makes the block at `position` of the file `name` unreadable on each of `slots` that has that file,
    /// until [`Self::end_read_errors`].
    pub fn fail_block_reads(&mut self, slots: &[Slot], name: &str, position: u64) {
        tracing::warn!(?slots, name, position, "a block is unreadable");
        self.record_damaged_file(name);
        self.checker.count_event("unreadable_blocks");
        for replica in self.replicas.values_mut().filter(|replica| slots.contains(&replica.slot)) {
            if get_file_len(&replica.disk, name) > position {
                replica.disk.set_block_unreadable(name, position);
                replica.truth.is_corrupted = true;
            }
        }
    }

    pub fn end_read_errors(&mut self) {
        tracing::warn!("the read errors end");
        self.replicas.values().for_each(|replica| replica.disk.clear_unreadable_blocks());
    }

    /// Writes up to `max_len` bytes from the start of the file `source` at `position` of the file `target`.
    pub fn misdirect_block(
        &mut self,
        slot: Slot,
        (source, max_len): (&str, u64),
        (target, position): (&str, u64),
    ) -> Result<(), StorageError> {
        tracing::warn!(%slot, source, max_len, target, position, "misdirecting a block");
        self.record_damaged_file(target);
        self.checker.count_event("misdirected_blocks");
        let replica = self.get_replica(NodeId::Replica(slot));
        let files = replica.disk.open_file(source)?.zip(replica.disk.open_file(target)?);
        let Some((source, target)) = files else { return Ok(()) };
        let len = max_len.min(source.get_len()?).min(target.get_len()?.saturating_sub(position));
        replica.truth.is_corrupted = true;
        target.write_at(position, &source.read_range(0, len as usize)?)?;
        target.sync()
    }

    /// Stops `slot`, and runs `cluster repair-archive` on its disk with the disks of `sources`.
    pub fn complete_partial_copy(
        &mut self,
        slot: Slot,
        sources: &[(SnapshotIndex, Slot)],
        assumes_same_history: bool,
    ) -> Result<Completion, ReplicaError> {
        let node = NodeId::Replica(slot);
        self.inject_fault(Fault::Stop { nodes: vec![node], how: Stop::Kill, downtime_ms: 100 });
        let disk: Arc<dyn FileSystem> = Arc::new(self.replicas[&node].disk.clone());
        let mut directory = StoppedDirectory::open(&disk, &self.settings.create_storage_options())?;
        directory.assumes_same_history = assumes_same_history;
        for (snapshot, slot) in sources {
            let disk = &self.snapshots[*snapshot].replicas[usize::from(slot.0)].disk;
            directory.add_source(Arc::new(disk.deep_copy()))?;
        }
        let completion = directory.plan_completion()?;
        if completion.missing_len > 0 {
            ["archive-0", "archive-index"].into_iter().for_each(|it| self.record_damaged_file(it));
        }
        directory.complete_copy().map(|()| completion)
    }

    fn fail_random_block(&mut self, rng: &mut Rng, duration_ms: u64) -> Result<(), Violation> {
        let slot_count = rng.usize(1..=3);
        let slots = rng.choose_multiple(self.list_slots(), slot_count);
        let disk = &self.replicas[&NodeId::Replica(slots[0])].disk;
        let Some((name, position)) = choose_segment_block(rng, disk, u64::MAX, 1) else {
            return Ok(());
        };
        self.fail_block_reads(&slots, &name, position);
        self.run_for(duration_ms)?;
        self.end_read_errors();
        Ok(())
    }

    /// Hits only bytes that the checkpoint of `intact` covers.
    fn misdirect_random_block(&mut self, rng: &mut Rng, slot: Slot, intact: Slot) {
        let checkpoint = read_checkpoint(&self.replicas[&NodeId::Replica(intact)].disk.deep_copy());
        let len = checkpoint.ok().flatten().map_or(0, |checkpoint| checkpoint.archive_len);
        let segment_len = self.settings.create_storage_options().archive_segment_len;
        let disk = &self.replicas[&NodeId::Replica(slot)].disk;
        let Some((target, position)) = choose_segment_block(rng, disk, len, segment_len) else {
            return;
        };
        let source =
            choose(rng, &Vec::from_iter(list_files(disk).iter().map(String::as_str))).to_owned();
        let start = Archive::parse_segment_name(&target).unwrap_or(0) * segment_len;
        let max_len = choose(rng, &[SEGMENT_HEADER_LEN, BLOCK_LEN]);
        let max_len = max_len.min((SEGMENT_HEADER_LEN + len - start).saturating_sub(position));
        self.misdirect_block(slot, (&source, max_len), (&target, position))
            .expect("a disk without an injected failure can be changed");
    }
}

/// Returns a segment that starts below `max_offset`, and the position of a block in it: in half of the
/// cases the first.
fn choose_segment_block(
    rng: &mut Rng,
    disk: &MemoryFileSystem,
    max_offset: u64,
    segment_len: u64,
) -> Option<(String, u64)> {
    let mut names = list_files(disk);
    names.retain(|name| {
        Archive::parse_segment_name(name).is_some_and(|it| it * segment_len < max_offset)
    });
    let name = rng.choice(names)?;
    let position = if rng.bool() { 0 } else { rng.u64(..=get_file_len(disk, &name)) };
    Some((name, position / BLOCK_LEN * BLOCK_LEN))
}

fn list_files(disk: &MemoryFileSystem) -> Vec<String> {
    disk.list_files().expect("no fault fails a listing")
}

fn get_file_len(disk: &MemoryFileSystem, name: &str) -> u64 {
    disk.open_file(name).ok().flatten().and_then(|file| file.get_len().ok()).unwrap_or(0)
}
