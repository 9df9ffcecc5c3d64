//! Compares marks with this replica's history, always by hash.

use std::collections::BTreeMap;

use leafsign_protocol::Mark;

use crate::consensus::Log;

/// More than the marks that all signers, peers and stores can show at once.
const MAX_CHECKED_COUNT: usize = 16_384;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum MarkLookupResult {
    /// It is applied, or in the log.
    Contained,
    Missing,
    /// Release 0.1.0 did not keep the hash at that index, or no replica has its record.
    Unknown,
    /// The applier is looking it up; ask again.
    Pending,
}

/// The results for marks that are older than the log in memory.
#[derive(Clone, Debug, Default)]
pub struct Marks {
    checked: BTreeMap<Mark, MarkLookupResult>,
    requests: Vec<Mark>,
}

impl Marks {
    pub fn classify(&mut self, log: &Log, mark: &Mark) -> MarkLookupResult {
        match log.contains(mark) {
            Some(true) => MarkLookupResult::Contained,
            Some(false) => MarkLookupResult::Missing,
            None => *self.checked.entry(*mark).or_insert_with(|| {
                self.requests.push(*mark);
                MarkLookupResult::Pending
            }),
        }
    }

    /// Like [`Self::classify`], but starts no lookup.
    pub fn is_missing(&self, log: &Log, mark: &Mark) -> bool {
        let result = self.checked.get(mark);
        log.contains(mark)
            .map_or(result == Some(&MarkLookupResult::Missing), |is_contained| !is_contained)
    }

    pub fn take_requests(&mut self) -> Vec<Mark> {
        std::mem::take(&mut self.requests)
    }

    pub fn record_result(&mut self, mark: Mark, is_contained: Option<bool>) {
        if self.checked.len() > MAX_CHECKED_COUNT {
            self.checked.retain(|_, relation| *relation == MarkLookupResult::Pending);
        }
        // The result of a request from before the state was replaced has no entry.
        if let Some(relation) = self.checked.get_mut(&mark) {
            *relation = match is_contained {
                Some(true) => MarkLookupResult::Contained,
                Some(false) => MarkLookupResult::Missing,
                None => MarkLookupResult::Unknown,
            };
        }
    }
}
