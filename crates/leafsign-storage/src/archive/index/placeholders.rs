//! Finds the bindings that were indexed as placeholders. Each has the hash key of the replica that
//! created it, so no filter or table lists it.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use foldhash::HashMap;

use super::terms::{Request, TermHasher, mix_bits};
use super::{Catalog, get_request};
use crate::Result;
use crate::archive::record::{
    ArchiveRecord, BindingRecord, LostRequests, Placeholder, RequestHash,
};
use crate::archive::segments::{PLACEHOLDER_DETAIL, Segments};

#[derive(Default)]
pub struct PlaceholderIndex {
    /// The offsets of the placeholders with a request, by hash key and hash.
    offsets: HashMap<[u8; 16], HashMap<u64, u64>>,
    /// The end of each placeholder with unknown requests, by its start.
    unknown_ranges: BTreeMap<u64, u64>,
    /// The catalog's repair count at the last [`Self::list_replaced_offsets`].
    checked_repair_count: Option<u64>,
}

impl PlaceholderIndex {
    pub fn insert_placeholders(&mut self, placeholders: &[Placeholder]) {
        for Placeholder { range, requests } in placeholders {
            match *requests {
                LostRequests::None => {}
                LostRequests::First(RequestHash { hash_key, hash }) => {
                    let offset = self.offsets.entry(hash_key).or_default().entry(hash).or_default();
                    *offset = range.start.max(*offset);
                }
                LostRequests::Unknown => {
                    self.unknown_ranges.insert(range.start, range.end);
                    self.checked_repair_count = None;
                }
            }
        }
    }

    /// Returns whether no placeholder can hide a binding.
    pub fn is_empty(&self) -> bool {
        self.offsets.is_empty() && self.unknown_ranges.is_empty()
    }

    pub fn list_unknown_ranges(&self) -> Vec<Range<u64>> {
        self.unknown_ranges.iter().map(|(start, end)| *start..*end).collect()
    }

    /// Returns the start of each placeholder with unknown requests that another valid record has
    /// replaced. No table lists the bindings that the repair has revealed.
    pub fn list_replaced_offsets(&mut self, catalog: &Catalog) -> Vec<u64> {
        if self.unknown_ranges.is_empty() {
            return Vec::new();
        }
        let repair_count = Some(catalog.get_repair_count());
        if std::mem::replace(&mut self.checked_repair_count, repair_count) == repair_count {
            return Vec::new();
        }
        let is_replaced = |range: &Range<u64>| {
            let indexed = Placeholder { range: range.clone(), requests: LostRequests::Unknown };
            Placeholder::read(&catalog.segments, range.start).is_ok_and(|it| it != Some(indexed))
        };
        self.list_unknown_ranges()
            .into_iter()
            .filter(is_replaced)
            .map(|range| range.start)
            .collect()
    }

    /// Returns the offset of the latest placeholder that has the hash of `request`.
    pub fn find_offset(&self, (team_id, key_id, request_id): Request) -> Option<u64> {
        let offsets = self.offsets.iter().filter_map(|(hash_key, offsets)| {
            let term = TermHasher::new(hash_key).compute_request_term(team_id, request_id);
            offsets.get(&mix_bits(term, key_id))
        });
        offsets.max().copied()
    }
}

impl Placeholder {
    /// Returns `None` if the valid record at `offset` is no placeholder.
    pub fn read(segments: &Segments, offset: u64) -> Result<Option<Self>> {
        let mut found = None;
        _ = segments.scan_records(offset..offset + 1, |range, record| {
            if let ArchiveRecord::Placeholder(requests) = record {
                found = Some(Self { range, requests });
            }
            ControlFlow::Break(())
        })?;
        Ok(found)
    }
}

impl Catalog {
    /// Calls `change`, after which the next lookup indexes the record at `offset` again.
    pub fn invalidate_index(&self, offset: u64, change: impl FnOnce()) -> Result<()> {
        let mut stale_offsets = self.stale_offsets.lock();
        stale_offsets.push(offset);
        self.remove_covering_runs(&[offset])?;
        change();
        Ok(())
    }
}

/// Returns the binding of `request` that a repair has put in the place of the placeholder at `offset`,
/// and fails if none has yet.
pub fn read_repaired_binding(
    segments: &Segments,
    offset: u64,
    request: Request,
) -> Result<Option<BindingRecord>> {
    let mut found = None;
    _ = segments.scan_records(offset..offset + 1, |_, record| {
        if let ArchiveRecord::Binding(binding) = record {
            found = Some(binding);
        }
        ControlFlow::Break(())
    })?;
    let binding = found.ok_or_else(|| segments.report_damage(offset, PLACEHOLDER_DETAIL))?;
    Ok((get_request(&binding) == request).then_some(binding))
}
