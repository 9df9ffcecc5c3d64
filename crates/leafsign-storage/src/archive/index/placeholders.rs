//! Finds the bindings that were indexed as placeholders. Each has the hash key of the replica that
//! created it, so no filter or table lists it.

use std::ops::{ControlFlow, Range};

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::get_request;
use super::terms::{Request, TermHasher, mix_bits};
use crate::Result;
use crate::archive::record::{BindingRecord, Record, RequestHash};
use crate::archive::segments::{PLACEHOLDER_DETAIL, Segments};

#[derive(Clone, Serialize, Deserialize)]
pub struct Placeholder {
    pub range: Range<u64>,
    pub request: Option<RequestHash>,
}

/// The offsets of the placeholders, by hash key and hash.
#[derive(Default)]
pub struct PlaceholderIndex(HashMap<[u8; 16], HashMap<u64, u64>>);

impl PlaceholderIndex {
    pub fn insert_placeholders(&mut self, placeholders: &[Placeholder]) {
        for Placeholder { range, request } in placeholders {
            if let Some(RequestHash { hash_key, hash }) = *request {
                let offset = self.0.entry(hash_key).or_default().entry(hash).or_default();
                *offset = range.start.max(*offset);
            }
        }
    }

    /// Returns the latest binding of `request` that a repair has put in the place of a placeholder,
    /// and fails if none has yet.
    pub fn find_binding(
        &self,
        segments: &Segments,
        request: Request,
    ) -> Result<Option<BindingRecord>> {
        let (team_id, key_id, request_id) = request;
        let offsets = self.0.iter().filter_map(|(hash_key, offsets)| {
            let term = TermHasher::new(hash_key).compute_request_term(team_id, request_id);
            offsets.get(&mix_bits(term, key_id))
        });
        let Some(&offset) = offsets.max() else { return Ok(None) };
        let mut found = None;
        _ = segments.scan_records(offset..offset + 1, |_, record| {
            if let Record::Binding(binding) = record {
                found = Some(binding);
            }
            ControlFlow::Break(())
        })?;
        let binding = found.ok_or_else(|| segments.report_damage(offset, PLACEHOLDER_DETAIL))?;
        Ok((get_request(&binding) == request).then_some(binding))
    }
}
