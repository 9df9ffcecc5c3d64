//! Damage to chosen records, and the records that no replica has.

use leafsign_ledger::state::BlobKind;
use leafsign_ledger::storage::{Archive, FileSystem, Record, StorageError, parse_records_at};
use leafsign_protocol::Slot;

use super::network::NodeId;
use super::workload::MAIN_KEY;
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
        let replica = self.get_replica(NodeId::Replica(slot));
        let mut is_found = false;
        for name in replica.disk.list_files()?.iter().filter(|name| name.starts_with(file_prefix)) {
            let bytes =
                replica.disk.open_file(name)?.expect("the file was just listed").read_all()?;
            if let Some(offset) =
                bytes.windows(text.len()).position(|bytes| bytes == text.as_bytes())
            {
                is_found |= replica.disk.flip_bit(name, 8 * offset as u64);
            }
        }
        replica.truth.is_corrupted |= is_found;
        Ok(is_found)
    }

    /// Flips a bit of each blob of `blob_kind` on every replica. All must be running and intact.
    pub fn damage_blobs(&mut self, blob_kind: BlobKind) -> Result<(), StorageError> {
        for replica in self.replicas.values_mut() {
            let archive = replica.process.as_ref().expect("it runs").workers.applier.get_archive();
            let records = archive.create_reader().read_raw(0, archive.len(), usize::MAX)?;
            for item in parse_records_at(&records, 0) {
                if let (range, Record::Blob { kind, .. }) = item?
                    && kind == blob_kind as u8
                {
                    let (offset, segment_len) = (range.start as u64, archive.get_segment_len());
                    let name = Archive::format_segment_name(offset / segment_len);
                    replica.disk.flip_bit(&name, 8 * (SEGMENT_HEADER_LEN + offset % segment_len));
                }
            }
            replica.truth.is_corrupted = true;
        }
        Ok(())
    }

    /// Overwrites the last binding of `slot` with the one before, which must have the same length.
    pub fn misplace_binding(&mut self, slot: Slot) -> Result<(), StorageError> {
        let replica = self.get_replica(NodeId::Replica(slot));
        let archive = replica.process.as_ref().expect("it runs").workers.applier.get_archive();
        let records = archive.create_reader().read_raw(0, archive.len(), usize::MAX)?;
        let bindings = parse_records_at(&records, 0).flatten();
        let bindings =
            Vec::from_iter(bindings.filter(|(_, record)| matches!(record, Record::Binding(_))));
        let [.., (source, _), (target, _)] = &bindings[..] else {
            panic!("{slot} has no two bindings")
        };
        assert_eq!(source.len(), target.len());
        let (offset, segment_len) = (target.start as u64, archive.get_segment_len());
        let file = replica.disk.open_file(&Archive::format_segment_name(offset / segment_len))?;
        replica.truth.is_corrupted = true;
        let position = SEGMENT_HEADER_LEN + offset % segment_len;
        file.expect("the segment exists").write_at(position, &records[source.clone()])
    }

    /// Returns whether every replica lacks one summary or certificate of the main key, which then
    /// cannot sign (docs/storage.md).
    pub(super) fn is_tree_record_lost(&self) -> bool {
        let processes = self.replicas.values().filter_map(|replica| replica.process.as_ref());
        let appliers = Vec::from_iter(processes.map(|process| &process.workers.applier));
        let Some(state) = appliers.first().map(|applier| applier.get_state()) else { return false };
        let Ok(key) = state.find_key(MAIN_KEY).map(|index| state.get_key(index)) else {
            return false;
        };
        let trees = key.trees.values();
        let offsets =
            trees.flat_map(|tree| tree.slice_offsets.iter().chain(&tree.certificate_offset));
        offsets.chain([&key.identity.top_summary_offset]).any(|offset| {
            appliers.iter().all(|applier| {
                applier.get_archive().read_blob(*offset).is_err_and(|error| error.is_corruption())
            })
        })
    }
}
