//! Damage to chosen records, and the records that no replica has.

use leafsign_ledger::state::BlobKind;
use leafsign_ledger::storage::{
    Archive, ArchiveRecord, FileSystem, StorageError, parse_records_at,
};
use leafsign_protocol::operator::OperatorRequest;
use leafsign_protocol::{Mark, Slot};

use super::fault_kinds::RecordLoss;
use super::network::NodeId;
use super::report::Violation;
use super::world::World;

const SEGMENT_HEADER_LEN: u64 = 32;

impl World {
    /// Flips a bit of the first `text` in each file of `slot` whose name starts with `file_prefix`.
    /// Returns whether a file had it.
    pub fn damage_text(
        &mut self,
        slot: Slot,
        file_prefix: &str,
        text: &str,
    ) -> Result<bool, StorageError> {
        self.damage_match(slot, file_prefix, |bytes| {
            bytes.windows(text.len()).position(|bytes| bytes == text.as_bytes())
        })
    }

    /// Like [`Self::damage_text`], for the last occurrence in each file.
    pub fn damage_last_text(
        &mut self,
        slot: Slot,
        file_prefix: &str,
        text: &str,
    ) -> Result<bool, StorageError> {
        self.damage_match(slot, file_prefix, |bytes| {
            bytes.windows(text.len()).rposition(|bytes| bytes == text.as_bytes())
        })
    }

    fn damage_match(
        &mut self,
        slot: Slot,
        file_prefix: &str,
        find_offset: impl Fn(&[u8]) -> Option<usize>,
    ) -> Result<bool, StorageError> {
        let replica = self.get_replica(NodeId::Replica(slot));
        let mut is_found = false;
        for name in replica.disk.list_files()?.iter().filter(|name| name.starts_with(file_prefix)) {
            let bytes =
                replica.disk.open_file(name)?.expect("the file was just listed").read_all()?;
            if let Some(offset) = find_offset(&bytes) {
                is_found |= replica.disk.flip_bit(name, 8 * offset as u64);
            }
        }
        replica.truth.is_corrupted |= is_found;
        if is_found {
            self.record_damaged_file(file_prefix);
        }
        Ok(is_found)
    }

    /// Chooses the records from the intact start of one running replica's archive.
    pub(super) fn lose_records(&mut self, loss: &RecordLoss) -> Result<(), StorageError> {
        let mut replicas = self.replicas.values().filter(|replica| !replica.truth.is_disk_failing);
        let Some((disk, process)) = replicas.find_map(|it| Some((&it.disk, it.process.as_ref()?)))
        else {
            return Ok(());
        };
        // A read through the archive would report the damage that it meets to the replica.
        let segment_len = process.workers.applier.get_archive().get_segment_len();
        let mut bytes = Vec::new();
        for number in 0.. {
            let Some(file) = disk.open_file(&Archive::format_segment_name(number))? else { break };
            bytes.extend(file.read_all()?.into_iter().skip(SEGMENT_HEADER_LEN as usize));
        }
        let is_selected = |record: &ArchiveRecord| match record {
            ArchiveRecord::Blob { kind, .. } => loss.blob_kind.is_some_and(|it| it as u8 == *kind),
            record => loss.blob_kind.is_none() && matches!(record, ArchiveRecord::Binding(_)),
        };
        let records =
            parse_records_at(&bytes, 0).flatten().filter(|(_, record)| is_selected(record));
        let ranges = self.rng.choose_multiple(records.map(|(range, _)| range), loss.max_count);
        for range in &ranges {
            let offset = self.rng.usize(range.clone()) as u64;
            tracing::warn!(?range, "damaging a record");
            let name = Archive::format_segment_name(offset / segment_len);
            self.flip_file_bits(&loss.slots, &name, SEGMENT_HEADER_LEN + offset % segment_len)?;
            self.checker.count_event("lost_records");
        }
        if loss.loses_indexes && !ranges.is_empty() {
            self.flip_file_bits(&loss.slots, "archive-index", 0)?;
        }
        Ok(())
    }

    /// Flips a bit at `position` of each file of `slots` that starts with `prefix`, and is long enough.
    fn flip_file_bits(
        &mut self,
        slots: &[Slot],
        prefix: &str,
        position: u64,
    ) -> Result<(), StorageError> {
        self.record_damaged_file(prefix);
        for &slot in slots {
            let replica = self.get_replica(NodeId::Replica(slot));
            if replica.truth.is_disk_failing {
                continue;
            }
            for name in replica.disk.list_files()?.iter().filter(|name| name.starts_with(prefix)) {
                let file = replica.disk.open_file(name)?.expect("the file was just listed");
                replica.truth.is_corrupted |=
                    position < file.get_len()? && replica.disk.flip_bit(name, 8 * position);
            }
        }
        Ok(())
    }

    pub(super) fn record_damaged_file(&mut self, name: &str) {
        self.checker.causes.has_damaged_index |= name.contains("archive-index");
        self.checker.causes.has_damaged_segment |= name.contains("archive-0");
    }

    /// Runs `cluster accept-lost-records`, if the leader's status advises it. Returns whether it succeeded.
    /// It ignores a false report, so that the outage fails the case.
    pub fn accept_lost_records(&mut self) -> Result<bool, Violation> {
        let leader = self.list_statuses().find(|status| status.leader == Some(status.id.slot));
        let Some((slot, ranges)) = leader.map(|it| (it.id.slot, it.lost_ranges.0.clone())) else {
            return Ok(false);
        };
        if ranges.is_empty() || !self.checker.causes.has_damaged_index {
            return Ok(false);
        }
        self.checker.count_event("loss_acceptances");
        Ok(self.call_replica(slot, OperatorRequest::AcceptLostRecords { ranges })?.is_ok())
    }

    /// Follows the advice for a record that is lost with its index at cluster version 4: moves the directory of
    /// each replica that reports one aside. It ignores a false report, so that the outage fails the case.
    ///
    /// No slot may need that twice. Returns whether it added one to `erased_slots`.
    pub(super) fn remove_unindexed_archives(&mut self, erased_slots: &mut Vec<Slot>) -> bool {
        let slots = Vec::from_iter(self.list_statuses().filter_map(|status| {
            let (offset, mark) = (status.unindexed_archive_offset.0?, status.applied?);
            let is_lost = self.checker.causes.has_damaged_index
                && status.cluster_version == 4
                && !erased_slots.contains(&status.id.slot)
                && status.missing_replicas.is_empty()
                && !self.has_intact_record(mark, offset);
            is_lost.then_some(status.id.slot)
        }));
        for &slot in &slots {
            tracing::warn!(%slot, "the operator moves a data directory aside");
            self.checker.count_event("removed_unindexed_archives");
            self.erase_disk(NodeId::Replica(slot));
        }
        erased_slots.extend(&slots);
        !slots.is_empty()
    }

    /// Returns whether a replica that has applied `mark` has the record at `offset`.
    fn has_intact_record(&self, mark: Mark, offset: u64) -> bool {
        let processes = self.replicas.values().filter_map(|replica| replica.process.as_ref());
        processes.map(|process| &process.workers.applier).any(|applier| {
            let (applied, archive) = (applier.get_summary().mark, applier.get_archive());
            let records = archive.create_reader().read_raw(offset, archive.len(), 0);
            let records = records.unwrap_or_default();
            let record = parse_records_at(&records, offset).next();
            applied.is_some_and(|applied| self.checker.history.is_ancestor(mark, applied))
                && matches!(
                    record,
                    Some(Ok((_, ArchiveRecord::Binding(_) | ArchiveRecord::Blob { .. })))
                )
        })
    }

    /// Returns the indexes of the trees of the key `key_name` whose leaf hashes have a file on `slot`.
    pub fn list_leaf_files(&self, slot: Slot, key_name: &str) -> Vec<u32> {
        let process = self.replicas[&NodeId::Replica(slot)].process.as_ref();
        let applier = &process.expect("it runs").workers.applier;
        let state = applier.get_state();
        let key_id = state.get_key(state.find_key(key_name).expect("the key exists")).identity.id;
        let tree_ids = applier.get_archive().get_leaf_files().list_trees().into_iter();
        tree_ids.filter(|it| it.key_id == key_id).map(|it| it.tree_index).collect()
    }

    pub fn remove_leaf_files(&mut self, slots: &[Slot]) -> Result<(), StorageError> {
        for replica in self.replicas.values().filter(|replica| slots.contains(&replica.slot)) {
            let mut names = replica.disk.list_files()?;
            names.retain(|name| leafsign_ledger::storage::LeafFiles::is_own_file(name));
            names.iter().try_for_each(|name| replica.disk.remove_file(name))?;
        }
        Ok(())
    }

    /// Flips a bit of each blob of `blob_kinds` on every replica. All must be running and intact.
    /// With [`BlobKind::Leaves`], it also removes the files of leaf hashes.
    pub fn damage_blobs(&mut self, blob_kinds: &[BlobKind]) -> Result<(), StorageError> {
        self.damage_replica_blobs(&self.list_slots(), blob_kinds)
    }

    /// As [`Self::damage_blobs`], but only on the replicas of `slots`.
    pub fn damage_replica_blobs(
        &mut self,
        slots: &[Slot],
        blob_kinds: &[BlobKind],
    ) -> Result<(), StorageError> {
        self.damage_blobs_from(0, slots, blob_kinds)
    }

    /// As [`Self::damage_replica_blobs`], but only for the blobs at or after `min_offset`.
    pub fn damage_blobs_from(
        &mut self,
        min_offset: u64,
        slots: &[Slot],
        blob_kinds: &[BlobKind],
    ) -> Result<(), StorageError> {
        if blob_kinds.contains(&BlobKind::Leaves) {
            self.remove_leaf_files(slots)?;
        }
        self.damage_selected_blobs(slots, |offset, kind| {
            offset >= min_offset && blob_kinds.iter().any(|blob_kind| kind == *blob_kind as u8)
        })
    }

    /// As [`Self::damage_replica_blobs`], for the blobs whose offset and kind `is_selected` accepts.
    pub fn damage_selected_blobs(
        &mut self,
        slots: &[Slot],
        mut is_selected: impl FnMut(u64, u8) -> bool,
    ) -> Result<(), StorageError> {
        let process = self.replicas.values().next().and_then(|replica| replica.process.as_ref());
        let archive = process.expect("it runs").workers.applier.get_archive();
        let records = archive.create_reader().read_raw(0, archive.len(), usize::MAX)?;
        for item in parse_records_at(&records, 0) {
            if let (range, ArchiveRecord::Blob { kind, .. }) = item?
                && is_selected(range.start as u64, kind)
            {
                self.flip_archive_bit(slots, range.start as u64);
            }
        }
        Ok(())
    }

    /// Returns the archive's length on the running replica `slot`.
    pub fn get_archive_len(&mut self, slot: Slot) -> u64 {
        let process = self.get_replica(NodeId::Replica(slot)).process.as_ref();
        process.expect("it runs").workers.applier.get_archive().len()
    }

    /// Flips a bit of the archive's byte at `offset` on every replica. All must be running.
    pub fn damage_archive_byte(&mut self, offset: u64) {
        self.flip_archive_bit(&self.list_slots(), offset);
    }

    /// As [`Self::damage_archive_byte`], but only on the replicas of `slots`.
    pub fn flip_archive_bit(&mut self, slots: &[Slot], offset: u64) {
        self.checker.causes.has_damaged_segment = true;
        for replica in self.replicas.values_mut().filter(|replica| slots.contains(&replica.slot)) {
            let archive = replica.process.as_ref().expect("it runs").workers.applier.get_archive();
            let segment_len = archive.get_segment_len();
            let name = Archive::format_segment_name(offset / segment_len);
            assert!(replica.disk.flip_bit(&name, 8 * (SEGMENT_HEADER_LEN + offset % segment_len)));
            replica.truth.is_corrupted = true;
        }
    }

    /// Overwrites the binding of `slot` that precedes its last `skipped_count` ones with the one
    /// before, which must have the same length.
    pub fn misplace_binding(
        &mut self,
        slot: Slot,
        skipped_count: usize,
    ) -> Result<(), StorageError> {
        self.misplace_records(slot, 1, skipped_count, |record| {
            matches!(record, ArchiveRecord::Binding(_))
        })
    }

    /// Overwrites every summary of `slot` with its first one. All must have one length.
    pub fn misplace_summaries(&mut self, slot: Slot) -> Result<(), StorageError> {
        self.misplace_records(slot, usize::MAX, 0, |record| {
            matches!(record, ArchiveRecord::Blob { kind, .. } if *kind == BlobKind::Summary as u8)
        })
    }

    /// Overwrites all leaf hashes of `slot` with those of its first subtree.
    pub fn misplace_leaf_hashes(&mut self, slot: Slot) -> Result<(), StorageError> {
        self.misplace_records(
            slot,
            usize::MAX,
            0,
            |record| matches!(record, ArchiveRecord::Blob { kind, .. } if *kind == BlobKind::Leaves as u8),
        )
    }

    /// Overwrites up to `max_count` of the last selected records with the selected one before them.
    /// It ignores the last `skipped_count` selected records.
    fn misplace_records(
        &mut self,
        slot: Slot,
        max_count: usize,
        skipped_count: usize,
        is_selected: fn(&ArchiveRecord) -> bool,
    ) -> Result<(), StorageError> {
        let replica = self.get_replica(NodeId::Replica(slot));
        let archive = replica.process.as_ref().expect("it runs").workers.applier.get_archive();
        let records = archive.create_reader().read_raw(0, archive.len(), usize::MAX)?;
        let selected = parse_records_at(&records, 0).flatten().filter(|(_, it)| is_selected(it));
        let mut ranges = Vec::from_iter(selected.map(|(range, _)| range));
        ranges.truncate(ranges.len().saturating_sub(skipped_count));
        assert!(ranges.len() > 1, "{slot} has no two such records");
        let first_index = ranges.len().saturating_sub(max_count).max(1);
        let (source, segment_len) = (&ranges[first_index - 1], archive.get_segment_len());
        replica.truth.is_corrupted = true;
        for target in &ranges[first_index..] {
            assert_eq!(source.len(), target.len());
            let offset = target.start as u64;
            let file =
                replica.disk.open_file(&Archive::format_segment_name(offset / segment_len))?;
            let position = SEGMENT_HEADER_LEN + offset % segment_len;
            file.expect("the segment exists").write_at(position, &records[source.clone()])?;
        }
        Ok(())
    }
}
