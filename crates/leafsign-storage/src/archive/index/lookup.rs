//! Finds the latest binding of one request. It reads whatever `prepare` has not, and reports damage.

use std::ops::Range;

use super::placeholders::read_repaired_binding;
use super::read_ahead::ListedRecord;
use super::terms::{CachedIdHash, Request, TermHasher, mix_bits};
use super::view::Probe;
use super::{BINDING_READ_LEN, RequestIndex, compute_binding_hash, get_request, parse_binding};
use crate::archive::Archive;
use crate::archive::record::BindingRecord;
use crate::archive::segments::PLACEHOLDER_DETAIL;
use crate::archive::writer::Writer;
use crate::{Result, StorageError};

impl Archive {
    /// Returns the hasher for a [`CachedIdHash`]. Replacing the records can replace it.
    pub fn get_term_hasher(&mut self) -> TermHasher {
        self.index.get_mut().hasher
    }

    /// Returns true only if `request` has no binding, flushed or not, and no placeholder can hide one.
    /// It returns false unless [`Self::prepare_lookups`] has returned true since the last flushed append.
    #[inline]
    pub fn is_known_unbound(&mut self, request: Request, id_hash: CachedIdHash) -> bool {
        let index = self.index.get_mut();
        let term = index.hasher.compute_cached_term(request.0, request.2, id_hash);
        index.results.unbound_batch_start == Some(index.catalog.segments.get_flushed_len())
            && index.is_cached_absent(term, request.1)
    }
}

impl RequestIndex {
    /// Returns the latest binding of `request` that does not start in one of `ignored_ranges`.
    pub fn find_binding(
        &mut self,
        writer: &Writer,
        request: Request,
        ignored_ranges: &[Range<u64>],
    ) -> Result<Option<BindingRecord>> {
        self.index_missing_records(writer)?;
        // Each attempt can find another damaged run.
        for _ in 0..self.view.runs.len() {
            match self.find_indexed_binding(writer, request, ignored_ranges) {
                Err(error @ StorageError::Corrupt { .. }) => {
                    tracing::warn!(%error, "a lookup waits for the rebuild of an archive index");
                    self.catalog.wait_for_rebuilds()?;
                }
                result => return result,
            }
        }
        self.find_indexed_binding(writer, request, ignored_ranges)
    }

    /// Returns whether an earlier probe and the open memtable together exclude a listed binding.
    #[inline]
    fn is_cached_absent(&self, term: u64, key_id: u64) -> bool {
        self.results.get_absent_end((term, key_id)) >= self.open_memtable.range.start
            && self.open_memtable.find_offsets(mix_bits(term, key_id)).next().is_none()
    }

    fn find_indexed_binding(
        &mut self,
        writer: &Writer,
        request: Request,
        ignored_ranges: &[Range<u64>],
    ) -> Result<Option<BindingRecord>> {
        self.update_view();
        let is_visible = |offset: &u64| !ignored_ranges.iter().any(|range| range.contains(offset));
        let (listed_offset, listed) =
            self.find_listed_binding(writer, request, is_visible)?.unzip();
        match self.placeholders.find_offset(request).filter(is_visible) {
            Some(offset) if Some(offset) > listed_offset => {
                Ok(read_repaired_binding(&self.catalog.segments, offset, request)?.or(listed))
            }
            _ => Ok(listed),
        }
    }

    /// Returns the latest visible binding of `request` that was not indexed as a placeholder, with its offset.
    fn find_listed_binding(
        &mut self,
        writer: &Writer,
        request @ (team_id, key_id, request_id): Request,
        is_visible: impl Fn(&u64) -> bool,
    ) -> Result<Option<(u64, BindingRecord)>> {
        let term = self.hasher.compute_request_term(team_id, request_id);
        if self.is_cached_absent(term, key_id) {
            return Ok(None);
        }
        let (hash, absent_end) =
            (mix_bits(term, key_id), self.results.get_absent_end((term, key_id)));
        let listed = self.results.find_retry((term, key_id)).cloned().unwrap_or_default();
        let start = absent_end.max(listed.end);
        if start == 0 {
            *self.lookup_counts.entry(key_id).or_default() += 1;
            // The indexes below report any damage.
            if let Some(offset) = self.offset_cache.find_offset(hash).filter(&is_visible)
                && let Ok(Some(binding)) = read_binding(writer, offset)
                && get_request(&binding) == request
            {
                return Ok(Some((offset, binding)));
            }
        }
        let mut has_ignored_offset = false;
        let probe = Probe { term, key_id, offsets: start..self.recent_filter.get_search_end(hash) };
        let found = self.search_indexes(&probe, listed.records, |mut records| {
            has_ignored_offset |= !records.iter().all(|(offset, _)| is_visible(offset));
            records.retain(|(offset, _)| is_visible(offset));
            self.find_latest_match(writer, records, hash, request)
        })?;
        // The cache holds only the latest binding of a request.
        if let Some((offset, _)) = found.as_ref().filter(|_| !has_ignored_offset) {
            self.offset_cache.insert_offset(hash, *offset);
        }
        Ok(found)
    }

    /// Passes what each memtable and run lists for `probe` to `find_match`, from the latest back, and
    /// then `earlier_records`. Returns the first match.
    fn search_indexes<T>(
        &self,
        probe: &Probe,
        earlier_records: Vec<ListedRecord>,
        mut find_match: impl FnMut(Vec<ListedRecord>) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let (hash, view) = (mix_bits(probe.term, probe.key_id), &self.view);
        let memtables = self.closed_memtables.iter().chain([&self.open_memtable]);
        for memtable in memtables.rev().filter(|it| it.range.start < probe.offsets.end) {
            let offsets = memtable.find_offsets(hash);
            if let found @ Some(_) = find_match(offsets.map(|offset| (offset, None)).collect())? {
                return Ok(found);
            }
        }
        for candidate in view.list_candidates(&self.catalog, probe)?.into_iter().rev() {
            let Some(candidate) = view.filter_candidate(&self.catalog, probe, candidate)? else {
                continue;
            };
            let offsets = view.read_offsets(probe, candidate)?.into_iter();
            if let found @ Some(_) = find_match(offsets.map(|offset| (offset, None)).collect())? {
                return Ok(found);
            }
        }
        find_match(earlier_records)
    }

    /// Returns the last binding of `request` among `records`, which the index lists under the upper
    /// half of `hash`.
    fn find_latest_match(
        &self,
        writer: &Writer,
        records: Vec<ListedRecord>,
        hash: u64,
        request: Request,
    ) -> Result<Option<(u64, BindingRecord)>> {
        for (offset, cached) in records.into_iter().rev() {
            let binding = match cached
                .map_or_else(|| read_binding(writer, offset), |it| Ok(Some(it)))?
            {
                Some(binding)
                    if compute_binding_hash(&self.hasher, &binding) >> 32 == hash >> 32 =>
                {
                    binding
                }
                None if self.catalog.segments.find_placeholder_end(offset)?.is_some() => {
                    return Err(self.catalog.segments.report_damage(offset, PLACEHOLDER_DETAIL));
                }
                _ => return Err(self.catalog.segments.report_misplaced(offset)),
            };
            if get_request(&binding) == request {
                return Ok(Some((offset, binding)));
            }
        }
        Ok(None)
    }
}

/// Returns `None` if the record at `offset` is no binding.
fn read_binding(writer: &Writer, offset: u64) -> Result<Option<BindingRecord>> {
    Ok(parse_binding(&writer.read_records(offset, BINDING_READ_LEN)?, offset))
}
