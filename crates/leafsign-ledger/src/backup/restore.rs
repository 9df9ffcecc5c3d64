//! Reading one restore point: to restore it, or to verify it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use leafsign_protocol::operator::Checkpoint;

use super::checkpoint::decode_checkpoint;
use super::keys::{decode_state, list_keys};
use super::prefix::PrefixHasher;
use super::{Backup, Piece, RestorePoint, Result, VERSION_1_ARCHIVE, VERSION_1_CHECKPOINT, refuse};
use crate::KeyEncryptionKey;
use crate::disk::{Metadata, is_restored_file, write_checkpoint, write_metadata};
use crate::state::{AuditScan, BlobKind, Context};
use crate::storage::{
    Archive, ArchiveRecord, BlockLayout, FileSystem, StorageError, StorageOptions,
    get_whole_records_len, parse_records_at,
};

/// Exists while a restore writes to a data directory.
pub(super) const RESTORE_MARKER: &str = "unfinished-restore";
const VERSION_1_HEADER_LEN: u64 = 16;
const VERSION_1_READ_LEN: u64 = 8 << 20;

/// What [`Backup::verify_restore_point`] has checked.
#[derive(Debug, Eq, PartialEq)]
pub struct Verification {
    pub record_count: u64,
    pub binding_count: u64,
    /// Each replaces records that the ledger had lost, and whose loss no operator had accepted.
    pub placeholder_count: u64,
    /// The bytes of the other placeholders.
    pub accepted_loss_len: u64,
    pub key_count: usize,
    /// The keys that could not sign again after a restore of this state without the stores.
    pub sectorless_key_count: usize,
    /// How the records contradict the state's audit chain. Each is valid, but some were lost or overwritten.
    pub audit_chain_failure: Option<String>,
    /// Whether the archive has fewer audit records than the state counts, as after a loss.
    pub lacks_audit_records: bool,
    /// Whether the records without anchors differ from those that the ledger has verified or accepted.
    pub has_other_prefix: bool,
    /// Whether an operator has accepted that such records are missing, so that the chain cannot match.
    pub is_prefix_accepted: bool,
}

impl Backup {
    /// Returns restore point `number`, or else the latest one that has all its objects. A copy of a
    /// live backup can lack some of a later one's. A damaged manifest is not skipped.
    pub fn select_restore_point(&self, number: Option<u64>) -> Result<&RestorePoint> {
        let is_named = |restore_point: &&RestorePoint| {
            number.is_none_or(|number| number == restore_point.number)
        };
        let mut candidates = Vec::from_iter(self.list_restore_points().filter(is_named));
        candidates.sort_by_key(|restore_point| restore_point.get_order());
        let latest = candidates.last().copied();
        let is_complete =
            |restore_point: &&RestorePoint| self.find_missing_object(restore_point).is_none();
        let selected = candidates.into_iter().rfind(is_complete);
        for (name, damaged_number) in self.list_damaged_manifests() {
            let is_relevant = match number {
                Some(number) => damaged_number == number,
                None => (self.find_damaged_order(damaged_number)?)
                    .is_none_or(|order| Some(order) > selected.map(RestorePoint::get_order)),
            };
            if is_relevant {
                let cause = "its hash differs from its name";
                return Err(StorageError::from_corruption(name, cause).into());
            }
        }
        selected.ok_or_else(|| {
            match (latest.and_then(|restore_point| self.find_missing_object(restore_point)), number)
            {
                (Some(name), _) => StorageError::from_corruption(&name, "it is missing").into(),
                (None, Some(number)) => refuse(format!("it has no restore point {number}")),
                (None, None) => refuse("it holds no finished backup"),
            }
        })
    }

    /// Returns an object of `restore_point` that the store lacks.
    pub fn find_missing_object(&self, restore_point: &RestorePoint) -> Option<String> {
        let is_missing = |name: &String| !self.names.contains(name);
        match restore_point.number {
            0 => Some(VERSION_1_ARCHIVE.to_owned()).filter(is_missing),
            _ => self.list_object_names(restore_point).find(is_missing),
        }
    }

    /// Returns the objects that a restore of `restore_point` reads, as far as they were listed.
    pub(super) fn list_object_names<'a>(
        &'a self,
        restore_point: &'a RestorePoint,
    ) -> impl Iterator<Item = String> {
        let pieces = self.list_pieces_after(restore_point, self.listed_offset).rev();
        pieces.map(Piece::get_name).chain([restore_point.get_checkpoint_name()])
    }

    pub fn read_checkpoint(&self, restore_point: &RestorePoint) -> Result<Checkpoint> {
        let bytes = match restore_point.number {
            0 => self.store.read_object(VERSION_1_CHECKPOINT, None)?.unwrap_or_default(),
            _ => self.read_object(&restore_point.get_checkpoint_name())?,
        };
        let checkpoint = decode_checkpoint(bytes)?;
        checkpoint
            .filter(|checkpoint| checkpoint.mark == restore_point.mark)
            .ok_or_else(|| refuse("its checkpoint changed while it was read"))
    }

    /// Verifies `restore_point` while copying it into an empty data directory. After a failure, that
    /// directory is empty again.
    ///
    /// The copy does not count toward a cold start, so only `recover --restored` can unseal it.
    pub fn restore_into(
        &self,
        restore_point: &RestorePoint,
        target: Arc<dyn FileSystem>,
        options: &StorageOptions,
    ) -> Result<()> {
        self.fill_directory(restore_point, target, options, |_, archive| {
            self.read_records(restore_point, |records, offset| {
                archive.append_raw(records).map_err(|error| {
                    // Name the damaged record's offset in the archive, not in `records`.
                    parse_records_at(records, offset).find_map(Result::err).unwrap_or(error)
                })
            })
        })
    }

    /// Like [`Self::restore_into`], but copies only the last segment. The replica fetches the others from
    /// this backup at `location`. [`Self::find_background_obstacle`] must have found none.
    pub fn restore_in_background(
        &self,
        (restore_point, location): (&RestorePoint, &str),
        target: Arc<dyn FileSystem>,
        options: &StorageOptions,
    ) -> Result<()> {
        self.fill_directory(restore_point, target, options, |checkpoint, archive| {
            self.start_partial_archive((restore_point, checkpoint), archive, location)
        })
    }

    fn fill_directory(
        &self,
        restore_point: &RestorePoint,
        target: Arc<dyn FileSystem>,
        options: &StorageOptions,
        fill_archive: impl FnOnce(&Checkpoint, &mut Archive) -> Result<()>,
    ) -> Result<()> {
        let mut names = target.list_files()?;
        let is_interrupted = names.extract_if(.., |name| name == RESTORE_MARKER).count() > 0;
        // A replica that has run here has left other files, and its data must stay.
        if let Some(name) = names.iter().find(|name| !(is_interrupted && is_restored_file(name))) {
            return Err(refuse(format!("the data directory is not empty: it holds {name}")));
        }
        let later_epoch = leafsign_protocol::Appended(self.find_later_epoch(Some(restore_point))?);
        let copy_files = || {
            names.iter().try_for_each(|name| target.remove_file(name))?;
            target.create_file(RESTORE_MARKER)?;
            target.sync_directory()?;
            let checkpoint = self.read_checkpoint(restore_point)?;
            let mut archive = Archive::open(target.clone(), options, 0)?;
            fill_archive(&checkpoint, &mut archive)?;
            self.restore_slices(restore_point, &checkpoint, &archive)?;
            archive.create_sync_job()?.run()?;
            archive.wait_for_indexes()?;
            write_checkpoint(&*target, Some(&checkpoint))?;
            // Last: a replica treats data without metadata as damaged.
            write_metadata(&*target, &Metadata { later_epoch, ..Metadata::default() })?;
            target.remove_file(RESTORE_MARKER)?;
            Ok(target.sync_directory()?)
        };
        copy_files().inspect_err(|_| {
            target.list_files().iter().flatten().for_each(|name| _ = target.remove_file(name));
        })
    }

    /// Verifies the state, every record and the audit chain of `restore_point`. Given `key_encryption_key`, it also
    /// checks that every key unwraps to the seed of its public key. It signs nothing.
    pub fn verify_restore_point(
        &self,
        restore_point: &RestorePoint,
        key_encryption_key: Option<&KeyEncryptionKey>,
    ) -> Result<Verification> {
        let state = decode_state(&self.read_checkpoint(restore_point)?.state)?;
        key_encryption_key.map_or(Ok(()), |key| key.check_header(&state.header))?;
        let keys = list_keys(&state);
        let offsets = keys.iter().flat_map(|key| &key.summary_offsets);
        let mut summaries = BTreeMap::from_iter(offsets.map(|&offset| (offset, Vec::new())));
        let mut verification = Verification {
            record_count: 0,
            binding_count: 0,
            placeholder_count: 0,
            accepted_loss_len: 0,
            key_count: keys.len(),
            sectorless_key_count: state.keys.iter().filter(|it| !it.sectors.is_accepted()).count(),
            audit_chain_failure: None,
            lacks_audit_records: false,
            has_other_prefix: false,
            is_prefix_accepted: state.prefix_anchor.is_some_and(|anchor| anchor.is_accepted),
        };
        let (mut audit_scan, mut has_lost_prefix_record) = (AuditScan::default(), false);
        let mut audit_record_count = 0;
        let mut prefix =
            PrefixHasher::new(BlockLayout::new(state.unanchored_archive_len, self.segment_len));
        self.read_records(restore_point, |records, offset| {
            prefix.add_bytes(records);
            for item in parse_records_at(records, offset) {
                verification.record_count += 1;
                let (range, record) = item?;
                match &record {
                    ArchiveRecord::Binding(binding) => {
                        verification.binding_count += 1;
                        let is_lost =
                            |start| state.accepted_losses.covers_range(&(start..start + 1));
                        audit_record_count +=
                            u64::from(!Context::find_offset(binding).is_some_and(is_lost));
                    }
                    ArchiveRecord::Placeholder(_) => {
                        let range = offset + range.start as u64..offset + range.end as u64;
                        match state.accepted_losses.covers_range(&range) {
                            true => verification.accepted_loss_len += range.end - range.start,
                            false => verification.placeholder_count += 1,
                        }
                        has_lost_prefix_record |= range.start < state.unanchored_archive_len;
                        summaries.extract_if(range, |_, _| true).for_each(drop);
                    }
                    ArchiveRecord::Blob { kind, bytes } => {
                        audit_record_count += u64::from(*kind == BlobKind::AdminAction as u8);
                        let summary = summaries.entry(offset + range.start as u64);
                        summary.and_modify(|summary| summary.extend_from_slice(bytes));
                    }
                }
                state.extend_audit_chain(&mut audit_scan, offset + range.start as u64, record);
            }
            Ok(())
        })?;
        verification.audit_chain_failure = state.verify_audit_chain(&audit_scan).err();
        verification.lacks_audit_records =
            audit_record_count < state.audit_head.wait_for_head().record_count;
        // One digest covers the whole prefix, so a placeholder in it leaves nothing to compare.
        verification.has_other_prefix = !has_lost_prefix_record
            && state
                .prefix_anchor
                .is_some_and(|anchor| Some(anchor.digest) != prefix.compute_digest());
        let Some(key_encryption_key) = key_encryption_key else { return Ok(verification) };
        for key in &keys {
            let parts = key.summary_offsets.iter().map(|offset| summaries.get(offset).cloned());
            let top_nodes = parts.collect::<Option<Vec<_>>>().map(|parts| parts.concat());
            if !key_encryption_key.matches_public_key(&key.wrapped, top_nodes.as_deref()) {
                return Err(refuse(format!("key {} does not unwrap to its public key", key.name)));
            }
        }
        Ok(verification)
    }

    /// Verifies the objects that `restore_point` does not need, and returns the errors of the damaged
    /// ones. It skips the missing ones, as a live backup removes its expired restore points.
    pub fn verify_other_objects(&self, restore_point: &RestorePoint) -> Result<Vec<StorageError>> {
        let mut names = self.list_needed_names(0);
        names.extend(self.list_manifest_names().cloned());
        let mut errors = Vec::new();
        for name in names.difference(&BTreeSet::from_iter(self.list_object_names(restore_point))) {
            match self.read_object(name) {
                Err(error) if !error.is_corruption() => return Err(error.into()),
                Err(error) if self.store.list_objects("")?.contains(name) => errors.push(error),
                _ => {}
            }
        }
        Ok(errors)
    }

    /// Passes the archive to `consume` in whole, unparsed records, with their offset.
    fn read_records(
        &self,
        restore_point: &RestorePoint,
        mut consume: impl FnMut(&[u8], u64) -> Result<(), StorageError>,
    ) -> Result<()> {
        let (mut buffer, mut offset) = (Vec::new(), 0);
        let mut last_pieces = self.read_last_segment(restore_point)?;
        let mut pieces = self.list_pieces_after(restore_point, 0);
        while let start = offset + buffer.len() as u64
            && start < restore_point.archive_len
        {
            let bytes = match pieces.next() {
                Some(piece) if let Some(bytes) = last_pieces.remove(piece) => bytes,
                Some(piece) => self.read_object(&piece.get_name())?,
                None => self.read_version_1_bytes(start, restore_point.archive_len)?,
            };
            buffer.extend(bytes);
            let len = get_whole_records_len(&buffer);
            consume(&buffer[..len], offset)?;
            buffer.drain(..len);
            offset += len as u64;
        }
        // Only a damaged length leaves bytes.
        parse_records_at(&buffer, offset)
            .find_map(Result::err)
            .map_or(Ok(()), |error| Err(error.into()))
    }

    /// Reads the pieces of the incomplete last segment. A live backup merges them, and removes them after
    /// minutes, whereas the other pieces outlive every restore point.
    fn read_last_segment(&self, restore_point: &RestorePoint) -> Result<BTreeMap<Piece, Vec<u8>>> {
        let offset = restore_point.archive_len - restore_point.archive_len % self.segment_len;
        let pieces = self.list_pieces_after(restore_point, offset);
        let pieces = pieces.filter(|piece| piece.get_range().start >= offset);
        pieces.map(|piece| Ok((*piece, self.read_object(&piece.get_name())?))).collect()
    }

    fn read_version_1_bytes(&self, start: u64, archive_len: u64) -> Result<Vec<u8>> {
        let end = archive_len.min(start + VERSION_1_READ_LEN);
        let range = VERSION_1_HEADER_LEN + start..VERSION_1_HEADER_LEN + end;
        let bytes = self.store.read_object(VERSION_1_ARCHIVE, Some(range))?;
        bytes.filter(|bytes| bytes.len() as u64 == end - start).ok_or_else(|| {
            let detail = format!("it has fewer than {archive_len} bytes of records");
            StorageError::from_corruption(VERSION_1_ARCHIVE, detail).into()
        })
    }
}
