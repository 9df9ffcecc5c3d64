//! Narrows a placeholder with a peer's copy that replaces only a part of it.
//!
//! Each step changes only the start of one placeholder, and makes its rest a suspect. So the scrub asks
//! for that rest next.

use std::ops::Range;

use super::ArchiveReader;
use super::index::Placeholder;
use super::record::{
    ArchiveRecord, LostRequests, encode_placeholder, parse_records_at, starts_with_record,
};
use crate::Result;
use crate::error::ensure_argument;

impl ArchiveReader {
    /// Call it if the peer's valid `records` at `offset` start with a placeholder. It splits the local
    /// placeholder where the peer's records resume, or adopts the requests that the peer knows.
    pub(super) fn split_at_peer_placeholder(&self, offset: u64, records: &[u8]) -> Result<()> {
        let local = match Placeholder::read(&self.catalog.segments, offset) {
            Ok(Some(local)) => local,
            Err(error) if error.is_corruption() && self.catalog.segments.remote.is_partial() => {
                return self.adopt_peer_placeholders(offset, records);
            }
            _ => return Ok(()),
        };
        let mut received = (parse_records_at(records, offset).flatten()).map(|(range, record)| {
            (offset + range.start as u64..offset + range.end as u64, record)
        });
        let (end, requests) = match received.next() {
            Some((range, ArchiveRecord::Placeholder(requests)))
                if local.requests == LostRequests::Unknown && requests != local.requests =>
            {
                (range.end.min(local.range.end), requests)
            }
            _ => {
                let is_useful = |(_, record): &(Range<u64>, ArchiveRecord)| match record {
                    ArchiveRecord::Placeholder(requests) => {
                        local.requests == LostRequests::Unknown && *requests != local.requests
                    }
                    _ => true,
                };
                match received.find(is_useful) {
                    Some((range, _)) if range.start < local.range.end => {
                        (range.start, local.requests)
                    }
                    _ => return Ok(()),
                }
            }
        };
        let Some(prefix) = encode_placeholder(offset..end, requests) else { return Ok(()) };
        let is_overlay = self.catalog.segments.has_overlay(local.range.clone());
        self.write_placeholder(offset, prefix, is_overlay)?;
        self.finish_replacement(end, &local, is_overlay)
    }

    /// Overlays the damaged records at `offset` with the first of the peer's `records`, as far as those are
    /// placeholders with known requests that hide no valid record. To create them itself, a partial archive
    /// would have to fetch a run's whole table of requests.
    fn adopt_peer_placeholders(&self, offset: u64, records: &[u8]) -> Result<()> {
        for (indexes, record) in parse_records_at(records, offset).flatten() {
            let range = offset + indexes.start as u64..offset + indexes.end as u64;
            let local = self.catalog.segments.read_zero_filled(range.clone())?;
            let is_record =
                |start| starts_with_record(&local[(start - range.start) as usize..], start);
            let is_known =
                matches!(record, ArchiveRecord::Placeholder(it) if it != LostRequests::Unknown);
            if !is_known || range.clone().any(is_record) {
                break;
            }
            self.catalog.segments.insert_overlay(range.start, records[indexes].into());
            self.catalog.record_repair();
        }
        Ok(())
    }

    /// Replaces the start of `local`, whose requests are unknown, with the first of the peer's valid
    /// `records`. Such a placeholder can end inside a record, where the next one continues. It also replaces
    /// the adjacent ones that `records` reach.
    pub(super) fn fill_unknown_placeholder(
        &self,
        mut local: Placeholder,
        records: &[u8],
    ) -> Result<()> {
        let (segments, offset) = (&self.catalog.segments, local.range.start);
        let mut unknown_end = local.range.end;
        while unknown_end < offset + records.len() as u64
            && let Ok(Some(next)) = Placeholder::read(segments, unknown_end)
            && next.requests == LostRequests::Unknown
        {
            unknown_end = next.range.end;
        }
        let received =
            (parse_records_at(records, offset).flatten()).take_while(|(range, record)| {
                !matches!(record, ArchiveRecord::Placeholder(_))
                    && offset + (range.start as u64) < unknown_end
            });
        let len = received.last().map_or(0, |(range, _)| range.end);
        let end = offset + len as u64;
        while local.range.end < end {
            let start = local.range.end;
            match Placeholder::read(segments, start) {
                Err(error) if error.is_corruption() => break,
                next => {
                    let next = next?;
                    ensure_argument!(
                        next.is_some(),
                        "the received record that ends at {end} overlaps the intact one at {start}"
                    );
                    local = next.unwrap_or(local);
                }
            }
        }
        let is_overlay = segments.has_overlay(local.range.clone());
        segments.repair_at(offset, &records[..len])?;
        segments.remove_suspects(offset..end);
        self.finish_replacement(end, &local, is_overlay)
    }

    /// Gives the part of `replaced` from `start` its own placeholder. A part that is too short for one
    /// reads as damaged.
    fn finish_replacement(
        &self,
        start: u64,
        replaced: &Placeholder,
        is_overlay: bool,
    ) -> Result<()> {
        let rest = start..replaced.range.end;
        if let Some(suffix) = encode_placeholder(rest, replaced.requests.skip_first()) {
            self.write_placeholder(start, suffix, is_overlay)?;
        }
        self.catalog.segments.sync()?;
        self.catalog.segments.add_suspect(start);
        self.catalog.record_repair();
        Ok(())
    }

    pub(super) fn write_placeholder(
        &self,
        offset: u64,
        placeholder: Vec<u8>,
        is_overlay: bool,
    ) -> Result<()> {
        match is_overlay {
            true => self.catalog.segments.insert_overlay(offset, placeholder),
            false => self.catalog.segments.repair_at(offset, &placeholder)?,
        }
        Ok(())
    }
}
