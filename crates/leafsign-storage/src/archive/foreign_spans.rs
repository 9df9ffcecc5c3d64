//! Repairs a span that has both damage and valid records of another history.
//!
//! A segment of another history that someone has written over this one's ends inside a record. No peer has
//! a record at that offset, and a placeholder for it would disable the checksum that reveals the other
//! records. So such a span gets no placeholder, and is requested from its start. The peers can lack one of its
//! records too, which is why the segment was copied, so the repair keeps the local bytes for their placeholders.

use super::ArchiveReader;
use super::index::TailIndex;
use super::record::{ArchiveRecord, has_placeholder, is_placeholder_frame, parse_records_at};
use super::span_table::Span;
use crate::Result;

/// A peer needs a few steps of its own scrub to put a placeholder in its copy.
const MAX_FAILURE_COUNT: u32 = 10;

impl ArchiveReader {
    /// Call it if no peer has supplied `offset` in a step of the scrub. If every replica has the foreign
    /// records, none ever does, so the span then counts as ordinary damage, and gets its placeholder.
    pub(super) fn record_foreign_span_failure(&self, offset: u64) {
        for request in self.catalog.checksums.foreign_spans.lock().values_mut() {
            request.take_if(|(requested_offset, failure_count)| {
                *failure_count += u32::from(*requested_offset == offset);
                *failure_count >= MAX_FAILURE_COUNT
            });
        }
    }

    /// Returns whether a valid record contradicts the index near the damage at `offset`, and no peer's copy of
    /// that span has excluded a repair yet. [`Self::list_damage`] then has an offset in the span.
    pub(super) fn is_foreign_span(&self, offset: u64) -> Result<bool> {
        let (segments, spans) = (&self.catalog.segments, &self.catalog.checksums.foreign_spans);
        let Some(span) = self.find_span(offset)?.filter(|_| !segments.remote.is_partial()) else {
            return Ok(false);
        };
        if let Some(requested_offset) = spans.lock().get(&span.start) {
            return Ok(requested_offset.is_some());
        }
        let is_foreign = match self.contradicts_index(&span) {
            Err(error) if error.is_corruption() => false,
            result => result?,
        };
        if is_foreign {
            tracing::error!(offset = span.start, "a damaged span has records of another history");
        }
        spans.lock().insert(span.start, is_foreign.then_some((span.start, 0)));
        Ok(is_foreign)
    }

    /// Writes the peer's valid `records` at `offset` if they repair a foreign or misplaced span. Returns false if
    /// they are left to the repair of single records.
    pub(super) fn repair_foreign_span(&self, offset: u64, records: &[u8]) -> Result<bool> {
        let spans = &self.catalog.checksums.foreign_spans;
        let start = spans
            .lock()
            .iter()
            .find(|it| it.1.is_some_and(|request| request.0 == offset))
            .map(|it| *it.0);
        let Some(start) = start else {
            return match self.catalog.segments.is_misplaced(offset)
                && has_placeholder(records, offset)
            {
                true => self.merge_into_span(offset, records),
                false => Ok(false),
            };
        };
        let received_end = offset + records.len() as u64;
        let span_end = self.find_span(offset)?.map_or(offset, |span| span.get_end());
        if self.merge_into_span(offset, records)? || received_end >= span_end {
            spans.lock().insert(start, None);
        } else if is_placeholder_frame(records) {
            // A peer sends nothing after a placeholder at the requested offset.
            spans.lock().insert(start, Some((received_end, 0)));
        }
        Ok(true)
    }

    /// Writes the appended ones of `records` to the span at `offset` if that gives it its checksum, and returns
    /// whether it did.
    fn merge_into_span(&self, offset: u64, records: &[u8]) -> Result<bool> {
        let segments = &self.catalog.segments;
        let Some(span) = self.find_span(offset)? else { return Ok(false) };
        let (mut bytes, is_readable) = segments.read_renamed("", span.start..span.get_end())?;
        let rest = &mut bytes[(offset - span.start) as usize..];
        for (range, record) in parse_records_at(records, offset).flatten() {
            if let Some(output) = rest.get_mut(range.clone())
                && !matches!(record, ArchiveRecord::Placeholder(_))
            {
                output.copy_from_slice(&records[range]);
            }
        }
        if !is_readable || crc32fast::hash(&bytes) != span.checksum {
            return Ok(false);
        }
        segments.repair_at(span.start, &bytes)?;
        segments.sync()?;
        segments.remove_suspects(span.start..span.get_end());
        self.catalog.checksums.clear_cache();
        self.catalog.record_repair();
        Ok(true)
    }

    fn find_span(&self, offset: u64) -> Result<Option<Span>> {
        Ok(self.catalog.checksums.table.list_spans(offset..offset + 1)?.first().copied())
    }

    /// Block hashes decide about records without anchors.
    fn contradicts_index(&self, span: &Span) -> Result<bool> {
        let (segments, runs) = (&self.catalog.segments, self.catalog.list_runs());
        let range = span.start..span.get_end();
        let index = match runs.iter().find(|run| run.get_coverage().range.contains(&span.start)) {
            Some(run) => Some(TailIndex::from_run(run, range.clone())?),
            None => TailIndex::read(&*segments.file_system)?,
        };
        let Some(mut index) = index.filter(|it| it.range.contains(&span.start)) else {
            return Ok(false);
        };
        index.truncate(range.end);
        Ok(!self.is_unanchored(span.start) && !index.matches_records(segments)?)
    }
}
