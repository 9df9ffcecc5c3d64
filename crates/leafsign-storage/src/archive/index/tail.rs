//! A file with the requests of the records that have no run yet, as of the latest checkpoint.
//!
//! A start indexes those records again. Only a placeholder for a damaged one needs this file.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::terms::{Table, TermHasher, ZONE_LEN, mix_bits};
use super::{Placeholder, Run, compute_binding_hash};
use crate::archive::record::{
    ArchiveRecord, LostRequests, MAX_BINDING_RECORD_LEN, RequestHash, parse_records_at,
};
use crate::archive::segments::Segments;
use crate::document::update_document;
use crate::{FileSystem, Result, StorageError, read_document};

/// Release 0.3.0 removes every `archive-index-*` file but its runs when it opens the archive.
/// So this file never outlasts a history that that release replaces.
pub const FILE_NAME: &str = "archive-index-tail";
const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
pub struct TailIndex {
    pub hash_key: [u8; 16],
    pub range: Range<u64>,
    /// The first record of each chunk and of each zone.
    pub zone_starts: Vec<u64>,
    /// The offset of each binding, and the hash of its request.
    pub bindings: Vec<(u64, u64)>,
    pub placeholders: Vec<Placeholder>,
}

/// Sync jobs run in any order, so each writes the latest index that none has written.
#[derive(Default)]
pub struct TailWriter {
    pending: Mutex<Option<TailIndex>>,
    file_lock: Mutex<()>,
}

impl TailIndex {
    pub fn read(file_system: &dyn FileSystem) -> Result<Option<Self>> {
        let bytes = read_document(file_system, FILE_NAME, FORMAT_VERSION);
        let bytes = bytes.map_err(StorageError::classify_read_error)?;
        let tail = bytes.map(|bytes| leafsign_protocol::decode(&bytes)).transpose();
        tail.map_err(|error| StorageError::from_corruption(FILE_NAME, error))
    }

    /// Covers at least the part of `range` that is in `run`. It reads the run's whole table of requests.
    pub fn from_run(run: &Run, range: Range<u64>) -> Result<Self> {
        let (mut zone_starts, run_end) = (Vec::new(), run.get_coverage().range.end);
        let mut zones = run.seek(Table::Zone, range.start / ZONE_LEN * ZONE_LEN, 0)?;
        let end = loop {
            let start = zones.get_entry().term.min(run_end);
            zone_starts.push(start);
            if start >= range.end.min(run_end) {
                break start;
            }
            zones.advance()?;
        };
        let (mut requests, mut bindings) = (run.seek(Table::Request, 0, 0)?, Vec::new());
        let range = zone_starts[0]..end;
        for _ in run.footer.keys.iter().flat_map(|key| 0..key.binding_count) {
            let entry = requests.get_entry();
            if range.contains(&entry.offset) {
                let key_id = run.footer.keys[entry.qualifier as usize].key_id;
                bindings.push((entry.offset, mix_bits(entry.term, key_id)));
            }
            requests.advance()?;
        }
        let (hash_key, placeholders) = (run.footer.hash_key, run.footer.placeholders.0.clone());
        let mut index = Self { hash_key, range, zone_starts, bindings, placeholders };
        index.truncate(end);
        Ok(index)
    }

    /// Returns the offsets at which a record is known to start or end, each with its binding's request.
    pub fn list_requests(&self) -> BTreeMap<u64, Option<RequestHash>> {
        let starts = self.zone_starts.iter().chain([&self.range.end]);
        let mut requests = BTreeMap::from_iter(starts.map(|start| (*start, None)));
        let create_request = |hash| Some(RequestHash { hash_key: self.hash_key, hash });
        requests.extend(self.bindings.iter().map(|&(start, hash)| (start, create_request(hash))));
        for Placeholder { range, requests: lost_requests } in &self.placeholders {
            match *lost_requests {
                LostRequests::None => _ = requests.insert(range.start, None),
                LostRequests::First(request) => _ = requests.insert(range.start, Some(request)),
                LostRequests::Unknown => {
                    requests.insert(range.start, None);
                    requests.entry(range.end).or_default();
                }
            }
        }
        requests
    }

    /// Returns whether no intact record contradicts this index.
    pub fn matches_records(&self, segments: &Segments) -> Result<bool> {
        let bytes = segments.read_zero_filled(self.range.clone())?;
        let offset = find_contradiction(&self.list_requests(), &bytes, self.range.start);
        if let Some(offset) = offset {
            tracing::warn!(offset, "ignoring the tail index: an intact record contradicts it");
        }
        Ok(offset.is_none())
    }

    /// Removes the records from `len` on, which must be the end of a record.
    pub fn truncate(&mut self, len: u64) {
        self.range.end = self.range.end.min(len);
        self.zone_starts.retain(|start| *start < len);
        self.bindings.retain(|(start, _)| *start < len);
        self.placeholders.retain_mut(|Placeholder { range, .. }| {
            range.end = range.end.min(len);
            range.start < len
        });
    }
}

impl TailWriter {
    pub fn set_pending(&self, tail: TailIndex) {
        *self.pending.lock() = Some(tail);
    }

    pub fn write_pending(&self, file_system: &dyn FileSystem) -> Result<()> {
        let _guard = self.file_lock.lock();
        let Some(tail) = self.pending.lock().take() else { return Ok(()) };
        update_document(file_system, FILE_NAME, FORMAT_VERSION, &leafsign_protocol::encode(&tail))
    }

    /// Durably writes the index of `run` for `range`, unless the file covers that. Call it before the
    /// removal of a run that a truncation cuts: the file may be of a later checkpoint, and start after
    /// `range`, and no rebuild passes a damaged record.
    ///
    /// It writes nothing if an intact record contradicts `run`. That record may be damaged when the file is used.
    pub fn save_run(&self, segments: &Segments, run: &Run, range: Range<u64>) -> Result<()> {
        let file_system = &*segments.file_system;
        let covers_range =
            |tail: TailIndex| tail.range.start <= range.start && range.end <= tail.range.end;
        if TailIndex::read(file_system).is_ok_and(|tail| tail.is_some_and(covers_range)) {
            return Ok(());
        }
        let mut tail = TailIndex::from_run(run, range.clone())?;
        tail.truncate(range.end);
        if !tail.matches_records(segments)? {
            return Ok(());
        }
        self.set_pending(tail);
        self.write_pending(file_system)
    }

    pub fn remove_file(&self, file_system: &dyn FileSystem) -> Result<()> {
        let _guard = self.file_lock.lock();
        *self.pending.lock() = None;
        file_system.remove_file(FILE_NAME)
    }
}

/// Returns the offset of the first valid record in `bytes`, read at `base_offset`, that has one of
/// `starts` inside it, or another request than `starts` lists. Placeholders contradict nothing.
fn find_contradiction(
    starts: &BTreeMap<u64, Option<RequestHash>>,
    bytes: &[u8],
    base_offset: u64,
) -> Option<u64> {
    let (mut offset, mut max_len) = (base_offset, usize::MAX);
    while let rest @ [_, ..] = &bytes[(offset - base_offset) as usize..] {
        let rest = &rest[..rest.len().min(max_len)];
        let Some(Ok((range, record))) = parse_records_at(rest, offset).next() else {
            // The limit bounds the bytes that are checksummed for each damaged byte.
            (offset, max_len) = (offset + 1, MAX_BINDING_RECORD_LEN);
            continue;
        };
        let end = offset + range.end as u64;
        let has_inner_start = starts.range(offset + 1..end).next().is_some();
        let is_consistent = match (record, starts.get(&offset).copied().flatten()) {
            (ArchiveRecord::Placeholder(_), _) => true,
            _ if has_inner_start => false,
            (ArchiveRecord::Blob { .. }, request) => request.is_none(),
            (ArchiveRecord::Binding(binding), request) => request.is_some_and(|request| {
                compute_binding_hash(&TermHasher::new(&request.hash_key), &binding) == request.hash
            }),
        };
        if !is_consistent {
            return Some(offset);
        }
        (offset, max_len) = (end, usize::MAX);
    }
    None
}
