//! A backup's copy of one replica's index, with which a restore signs before its records have arrived.
//!
//! The records determine the index, so no restore point needs it. A backup keeps only the latest copy:
//! the *parts* of its files, and one list of those.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use leafsign_protocol::{decode, encode};
use serde::{Deserialize, Serialize};

use super::manifest::{Hash, compute_hash, matches_name};
use super::{Backup, BackupStore, Result};
use crate::storage::{
    IndexFileVerifier, IndexListing, ListedFile, StorageError, decode_document, encode_document,
};

/// It sorts before the records, so that the runs of a continuous backup list none of these objects.
const PREFIX: &str = "access-";
const LIST_NAME: &str = "access-list";
/// An empty object from before the first part until the first list, so that parts without either show a lost list.
const UNFINISHED_NAME: &str = "access-unfinished";
const FORMAT_VERSION: u32 = 1;
/// A shorter run is soon merged, and a restore indexes its records again in seconds.
const MIN_RUN_SEGMENT_COUNT: u64 = 4;

/// The content of the list.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct StoredIndex {
    pub listing: IndexListing,
    /// By the file's ID, in order.
    pub parts: BTreeMap<u64, Vec<IndexPart>>,
}

/// An object with a range of one index file.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub(super) struct IndexPart {
    pub range: Range<u64>,
    hash: Hash,
}

/// The writer's view of the copy. Only [`Backup::open_index_copy`] lists the store.
pub struct IndexCopy {
    stored: Option<StoredIndex>,
    /// With the file's ID.
    parts: BTreeMap<(u64, u64), IndexPart>,
    /// Whether the store has an empty [`UNFINISHED_NAME`].
    is_unfinished: bool,
    /// What interrupted writes have left.
    other_names: Vec<String>,
    /// The calls of [`Backup::check_next_index_object`].
    check_count: usize,
}

impl StoredIndex {
    /// Returns `None` if the list is missing or damaged.
    pub fn read_list(store: &dyn BackupStore) -> Result<Option<Self>, StorageError> {
        let Some(bytes) = store.read_object(LIST_NAME, None)? else { return Ok(None) };
        let payload = decode_document(LIST_NAME, FORMAT_VERSION, &bytes);
        Ok(payload.ok().and_then(|payload| decode(payload).ok()))
    }

    pub fn list_part_names(&self) -> impl Iterator<Item = String> {
        self.parts.iter().flat_map(|(id, parts)| parts.iter().map(|part| part.format_name(*id)))
    }
}

impl IndexPart {
    pub fn format_name(&self, file_id: u64) -> String {
        let Range { start, end } = self.range;
        format!("{PREFIX}{file_id:016x}-{start:012}-{end:012}-{}", hex::encode(self.hash))
    }

    /// Reverses [`Self::format_name`].
    fn parse_name(name: &str) -> Option<(u64, Self)> {
        let fields = Vec::from_iter(name.strip_prefix(PREFIX)?.split('-'));
        let [file_id, start, end, hash] = fields[..] else { return None };
        let (range, hash) = (start.parse().ok()?..end.parse().ok()?, hex::FromHex::from_hex(hash));
        Some((u64::from_str_radix(file_id, 16).ok()?, Self { range, hash: hash.ok()? }))
    }
}

impl IndexCopy {
    pub fn find_hash_key(&self) -> Option<[u8; 16]> {
        Some(self.stored.as_ref()?.listing.hash_key)
    }

    /// Returns the end of the stored index's runs, unless the store lacks one of its parts.
    pub fn find_indexed_len(&self) -> Option<u64> {
        let StoredIndex { listing, parts } = self.stored.as_ref()?;
        let mut keys =
            parts.iter().flat_map(|(id, parts)| parts.iter().map(|it| (*id, it.range.start)));
        keys.all(|key| self.parts.contains_key(&key)).then(|| listing.get_indexed_len())
    }
}

impl Backup {
    /// Returns whether an archive of `archive_len` bytes can have a run that is worth a copy.
    pub fn needs_index_copy(&self, archive_len: u64) -> bool {
        archive_len >= MIN_RUN_SEGMENT_COUNT * self.segment_len
    }

    pub fn open_index_copy(&self) -> Result<IndexCopy> {
        let stored = StoredIndex::read_list(&*self.store)?;
        let mut copy = IndexCopy {
            stored,
            parts: BTreeMap::new(),
            is_unfinished: false,
            other_names: Vec::new(),
            check_count: 0,
        };
        for name in self.store.list_objects("")? {
            match IndexPart::parse_name(&name) {
                Some((file_id, part)) => _ = copy.parts.insert((file_id, part.range.start), part),
                None if name == UNFINISHED_NAME => {
                    copy.is_unfinished = self.is_index_unfinished()?
                }
                None if name.starts_with(PREFIX) && name.ends_with(".tmp") => {
                    copy.other_names.push(name)
                }
                None => {}
            }
        }
        Ok(copy)
    }

    /// Makes `copy` forget the next one of its objects if the store has lost that, so that it is written again.
    pub fn check_next_index_object(&self, copy: &mut IndexCopy) -> Result<()> {
        let is_missing =
            |name: &str| self.store.read_object(name, Some(0..1)).map(|it| it.is_none());
        let index = copy.check_count % (copy.parts.len() + 1);
        copy.check_count += 1;
        match copy.parts.iter().nth(index).map(|(key, part)| (*key, part.format_name(key.0))) {
            Some((key, name)) if is_missing(&name)? => _ = copy.parts.remove(&key),
            None if is_missing(LIST_NAME)? => copy.stored = None,
            _ => {}
        }
        Ok(())
    }

    /// Removes the short runs from `listing`.
    pub fn select_index_files(&self, listing: &mut IndexListing) {
        let (mut start, mut has_short_run) = (0, false);
        listing.files.retain(|file| {
            let Some(run_end) = &file.run_end else { return true };
            let len = run_end.offset - std::mem::replace(&mut start, run_end.offset);
            has_short_run |= !self.needs_index_copy(len);
            !has_short_run
        });
    }

    /// Returns the file's ID and the range of each part of `listing` that `copy` lacks.
    pub fn list_missing_parts(
        &self,
        copy: &IndexCopy,
        listing: &IndexListing,
    ) -> Vec<(u64, Range<u64>)> {
        // The files that the source keeps for the longest time come first.
        let mut files = Vec::from_iter(&listing.files);
        files.sort_by_key(|file| file.run_end.is_some_and(|end| end.offset > listing.full_len));
        let parts =
            files.into_iter().flat_map(|file| self.split_file(file).map(|range| (file.id, range)));
        parts.filter(|(id, range)| !copy.parts.contains_key(&(*id, range.start))).collect()
    }

    pub fn write_index_part(
        &self,
        copy: &mut IndexCopy,
        (file_id, range): (u64, Range<u64>),
        bytes: Vec<u8>,
    ) -> Result<()> {
        assert_eq!(bytes.len() as u64, range.end - range.start, "the part is incomplete");
        if copy.stored.is_none() && !copy.is_unfinished {
            self.store.write_object(UNFINISHED_NAME, Vec::new())?;
            copy.is_unfinished = true;
        }
        let part = IndexPart { range, hash: compute_hash(&bytes) };
        self.store.write_object(&part.format_name(file_id), bytes)?;
        copy.parts.insert((file_id, part.range.start), part);
        Ok(())
    }

    /// Makes `listing`, which must lack no part, the stored index, and removes all other parts.
    pub fn commit_index_copy(&self, copy: &mut IndexCopy, listing: IndexListing) -> Result<()> {
        let list_parts = |file: &ListedFile| {
            let parts = self.split_file(file).map(|it| copy.parts[&(file.id, it.start)].clone());
            (file.id, parts.collect())
        };
        let stored = StoredIndex { parts: listing.files.iter().map(list_parts).collect(), listing };
        if copy.stored.as_ref().is_none_or(|earlier| earlier.parts != stored.parts) {
            let bytes = encode_document(FORMAT_VERSION, &encode(&stored));
            self.store.write_object(LIST_NAME, bytes)?;
        }
        let stored = copy.stored.insert(stored);
        // A bucket's policy need not allow removals.
        if copy.is_unfinished && self.store.remove_object(UNFINISHED_NAME).is_err() {
            self.store.write_object(UNFINISHED_NAME, b"finished".into())?;
        }
        copy.is_unfinished = false;
        let unneeded = copy.parts.extract_if(.., |(id, _), _| !stored.parts.contains_key(id));
        copy.other_names.extend(unneeded.map(|((id, _), part)| part.format_name(id)));
        while let Some(name) = copy.other_names.last() {
            self.store.remove_object(name)?;
            copy.other_names.pop();
        }
        Ok(())
    }

    /// Returns the names of the index's parts that are missing or differ from their hashes, and a pattern
    /// for the parts of each file that was already damaged on the replica. If the list is lost, it returns
    /// the name of the list.
    pub fn list_damaged_index_parts(&self) -> Result<BTreeSet<String>> {
        let Some(index) = StoredIndex::read_list(&*self.store)? else {
            return Ok(self.is_index_list_lost()?.then(|| LIST_NAME.into()).into_iter().collect());
        };
        let (mut names, mut missing_names) = (BTreeSet::new(), BTreeSet::new());
        for ListedFile { id, name: file_name, .. } in &index.listing.files {
            let mut verifier = Some(IndexFileVerifier::new(file_name));
            for name in index.parts.get(id).into_iter().flatten().map(|it| it.format_name(*id)) {
                match self.store.read_object(&name, None)? {
                    Some(bytes) if matches_name(&name, &bytes) => {
                        verifier.iter_mut().for_each(|verifier| verifier.append_bytes(&bytes))
                    }
                    bytes => {
                        verifier = None;
                        if bytes.is_some() { &mut names } else { &mut missing_names }.insert(name);
                    }
                }
            }
            if verifier.is_some_and(|verifier| !verifier.is_intact()) {
                names.insert(format!("{PREFIX}{id:016x}-*"));
            }
        }
        // A live backup removes a part only after it has written a list without that part.
        let latest = StoredIndex::read_list(&*self.store)?.unwrap_or_default();
        names.extend(latest.list_part_names().filter(|name| missing_names.contains(name)));
        Ok(names)
    }

    fn is_index_unfinished(&self) -> Result<bool> {
        Ok(self.store.read_object(UNFINISHED_NAME, None)?.is_some_and(|bytes| bytes.is_empty()))
    }

    fn is_index_list_lost(&self) -> Result<bool> {
        let names = self.store.list_objects("")?;
        // A live backup writes the list before it removes `UNFINISHED_NAME`, so the list is read last.
        Ok(names.iter().any(|name| name == LIST_NAME || IndexPart::parse_name(name).is_some())
            && !self.is_index_unfinished()?
            && StoredIndex::read_list(&*self.store)?.is_none())
    }

    /// The outline has its own parts, since a restore reads those of all files first.
    fn split_file(&self, file: &ListedFile) -> impl Iterator<Item = Range<u64>> + use<> {
        let part_len = self.segment_len;
        [0..file.outline_start, file.outline_start..file.len].into_iter().flat_map(move |range| {
            let end = range.end;
            range.step_by(part_len as usize).map(move |start| start..end.min(start + part_len))
        })
    }
}
