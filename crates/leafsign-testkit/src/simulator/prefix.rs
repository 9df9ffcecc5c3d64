//! Misdirected writes in an archive's unanchored prefix, and what the operator does if they make its
//! verification fail.

use std::ops::Range;

use leafsign_ledger::storage::{
    Archive, ArchiveRecord, FileSystem, MemoryFileSystem, parse_records_at,
};
use leafsign_protocol::Slot;
use leafsign_protocol::operator::OperatorRequest;

use super::fault_kinds::{Fault, Stop};
use super::network::NodeId;
use super::report::Violation;
use super::settings::ARCHIVE_SEGMENT_LEN;
use super::world::{OverwrittenPiece, World};

const SEGMENT_HEADER_LEN: u64 = 32;
/// A repair can undo a part of a write, so the writes are remembered in pieces of this length.
const PIECE_LEN: usize = 16;

impl World {
    /// Upgrades every replica at once, and returns when each has applied the raise that ends the prefix.
    pub fn finish_prefix(&mut self) -> Result<(), Violation> {
        self.finish_upgrade();
        let has_prefix = |world: &Self| {
            world.list_slots().into_iter().all(|slot| world.find_prefix_len(slot).is_some())
        };
        self.run_until(20_000, has_prefix).map(drop)
    }

    /// Returns the prefix as the files of `slot` have it, up to the first missing byte.
    pub fn read_prefix(&self, slot: Slot) -> Vec<u8> {
        let disk = &self.replicas[&NodeId::Replica(slot)].disk;
        let offsets = 0..self.find_prefix_len(slot).unwrap_or(0);
        let mut bytes = Vec::new();
        for start in offsets.clone().step_by(ARCHIVE_SEGMENT_LEN as usize) {
            let range = start..offsets.end.min(start + ARCHIVE_SEGMENT_LEN);
            let Some(segment) = read_bytes(disk, range) else { break };
            bytes.extend(segment);
        }
        bytes
    }

    /// Returns the ranges of the records in the prefix of `slot` that pass `is_selected`.
    pub fn list_prefix_records(
        &self,
        slot: Slot,
        is_selected: impl Fn(&ArchiveRecord) -> bool,
    ) -> Vec<Range<usize>> {
        let prefix = self.read_prefix(slot);
        let records = parse_records_at(&prefix, 0).flatten();
        records.filter(|(_, record)| is_selected(record)).map(|(range, _)| range).collect()
    }

    /// Writes `bytes` at `offset` of the archive of `slot`.
    pub fn overwrite_prefix(&mut self, slot: Slot, offset: u64, bytes: &[u8]) {
        let replica = self.get_replica(NodeId::Replica(slot));
        replica.truth.is_corrupted = true;
        let disk = replica.disk.clone();
        for (offset, written) in (offset..).step_by(PIECE_LEN).zip(bytes.chunks(PIECE_LEN)) {
            if let Some(original) = read_bytes(&disk, offset..offset + written.len() as u64) {
                write_bytes(&disk, offset, written);
                self.overwritten_pieces.push(OverwrittenPiece {
                    offset,
                    original,
                    written: written.into(),
                });
            }
        }
        self.checker.causes.has_damaged_segment = true;
    }

    /// Restarts `slot` without what it has derived from its archive. Its new index and checksums then
    /// fit the present bytes, as if a release before 0.4.0 had built them.
    pub fn rebuild_archive_indexes(&mut self, slot: Slot) {
        let node = NodeId::Replica(slot);
        self.inject_fault(Fault::Stop { nodes: vec![node], how: Stop::Kill, downtime_ms: 50 });
        self.checker.causes.has_damaged_index = true;
        let disk = &self.get_replica(node).disk;
        for name in disk.list_files().unwrap_or_default() {
            if Archive::is_own_file(&name) && Archive::parse_segment_name(&name).is_none() {
                _ = disk.remove_file(&name);
            }
        }
    }

    /// Overwrites one record of the prefix on each of `slots` with another one of its length, or else
    /// with any earlier bytes.
    pub(super) fn misplace_records_in_prefix(&mut self, slots: &[Slot], rebuilds_indexes: bool) {
        let (prefix, ranges) =
            (self.read_prefix(slots[0]), self.list_prefix_records(slots[0], |_| true));
        let Some(target) = self.rng.choice(&ranges) else { return };
        let sources =
            ranges.iter().filter(|it| it.len() == target.len() && it.start != target.start);
        let source = self.rng.choice(Vec::from_iter(sources)).filter(|_| self.rng.u8(..4) > 0);
        let start = source.map_or_else(|| self.rng.usize(..=target.start), |it| it.start);
        for &slot in slots {
            if self.find_prefix_len(slot) == self.find_prefix_len(slots[0])
                && !self.get_replica(NodeId::Replica(slot)).truth.is_disk_failing
            {
                self.overwrite_prefix(slot, target.start as u64, &prefix[start..][..target.len()]);
                self.checker.count_event("misplaced_prefix_records");
                if rebuilds_indexes {
                    self.rebuild_archive_indexes(slot);
                }
            }
        }
    }

    /// Makes every later random retry repeat the latest request.
    pub fn forget_sign_requests(&mut self) {
        let requests = &mut self.workload.sign_requests;
        requests.last().cloned().into_iter().for_each(|latest| requests.fill(latest));
    }

    pub fn has_prefix_anchor(&self) -> bool {
        let mut processes = self.replicas.values().filter_map(|replica| replica.process.as_ref());
        processes.any(|process| process.workers.applier.get_state().prefix_anchor.is_some())
    }

    pub fn are_archives_verified(&self) -> bool {
        self.list_statuses().all(|status| status.archive_verification.0.is_none())
    }

    /// Returns a replica whose verification cannot finish without the operator.
    pub fn find_failed_verification(&self) -> Option<Slot> {
        self.list_statuses().find_map(|status| {
            let verification = status.archive_verification.0.as_ref()?;
            let is_final =
                verification.acceptable_failure.is_some() && status.missing_replicas.is_empty();
            is_final.then_some(status.id.slot)
        })
    }

    /// Follows the advice for a failed verification: copies the overwritten bytes from a backup, or else
    /// accepts the loss. Without damage it does nothing, so that a false report fails the case.
    ///
    /// Returns whether it has changed anything.
    pub(super) fn resolve_failed_verification(&mut self) -> Result<bool, Violation> {
        let slot =
            self.find_failed_verification().filter(|_| self.checker.causes.has_damaged_segment);
        let Some(slot) = slot else { return Ok(false) };
        let mut is_restored = false;
        for slot in self.list_slots() {
            let disk = &self.replicas[&NodeId::Replica(slot)].disk;
            for OverwrittenPiece { offset, original, written } in
                self.overwritten_pieces.iter().rev()
            {
                let present = read_bytes(disk, *offset..offset + written.len() as u64);
                if present.as_ref() == Some(written) && original != written {
                    write_bytes(disk, *offset, original);
                    is_restored = true;
                }
            }
        }
        self.overwritten_pieces.clear();
        if is_restored {
            self.checker.count_event("restored_prefixes");
            return self.run_until(20_000, Self::are_archives_verified).map(|_| true);
        }
        self.checker.count_event("accepted_prefixes");
        Ok(self.call_replica(slot, OperatorRequest::AcceptArchive)?.is_ok())
    }

    fn find_prefix_len(&self, slot: Slot) -> Option<u64> {
        let process = self.replicas[&NodeId::Replica(slot)].process.as_ref()?;
        Some(process.workers.applier.get_summary().prefix?.layout.get_prefix_len())
    }
}

/// Returns the file name and the position of each part of the archive's `range`, with its length.
fn locate_bytes(range: Range<u64>) -> impl Iterator<Item = (String, u64, usize)> {
    (range.start / ARCHIVE_SEGMENT_LEN..range.end.div_ceil(ARCHIVE_SEGMENT_LEN)).map(
        move |number| {
            let segment_start = number * ARCHIVE_SEGMENT_LEN;
            let start = range.start.max(segment_start);
            let len = range.end.min(segment_start + ARCHIVE_SEGMENT_LEN) - start;
            (
                Archive::format_segment_name(number),
                SEGMENT_HEADER_LEN + start - segment_start,
                len as usize,
            )
        },
    )
}

fn read_bytes(disk: &MemoryFileSystem, range: Range<u64>) -> Option<Vec<u8>> {
    let parts = locate_bytes(range)
        .map(|(name, position, len)| disk.open_file(&name).ok()??.read_range(position, len).ok());
    Some(parts.collect::<Option<Vec<_>>>()?.concat())
}

/// A failing disk drops the write.
fn write_bytes(disk: &MemoryFileSystem, offset: u64, mut bytes: &[u8]) {
    for (name, position, len) in locate_bytes(offset..offset + bytes.len() as u64) {
        let part = bytes.split_off(..len).expect("the parts fill the range");
        if let Ok(Some(file)) = disk.open_file(&name) {
            _ = file.write_at(position, part).and_then(|()| file.sync());
        }
    }
}
