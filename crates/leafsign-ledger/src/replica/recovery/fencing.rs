//! The fence of a cold start on data below cluster version 4, and what its stores show (M2, M3).

use std::time::Duration;

use leafsign_protocol::operator::{FormerStoreUrls, StoresAssertion};
use leafsign_protocol::{Ballot, Epoch};

use super::diagnosis::find_loss;
use super::plan::{Recovery, RecoveryError};
use super::record_search::shows_later_stores;
use super::report::StoresReport;
use crate::ReplicaConfig;
use crate::consensus::Log;
use crate::migration::fence::{FenceReport, StoreFence};
use crate::replica::marks::{MarkLookupResult, Marks};
use crate::replica::seal_cause::Loss;
use crate::reservations::{Objects, StorePlacement};
use crate::state::LedgerState;

/// The stores that one attempt must fence.
#[derive(Clone, Debug)]
pub struct Fencing {
    origin: Epoch,
    placement: StorePlacement,
    urls: FormerStoreUrls,
    min_sequence: u64,
}

impl Fencing {
    /// Returns `None` if the recovery of `state` needs no fence. A former store belongs to generation 0,
    /// so it cannot harm a later one.
    pub fn new(
        recovery: &Recovery,
        state: &LedgerState,
        stores: &StoresReport,
        config: &ReplicaConfig,
        min_sequence: u64,
    ) -> Option<Self> {
        let mut urls = match recovery {
            Recovery::Migration(request) => request.former_stores.clone(),
            Recovery::Restore { request, .. }
                if !state.header.has_version_4()
                    && request.stores != StoresAssertion::Lost
                    && stores.get_generation() == 0 =>
            {
                request.former_stores.0.clone()
            }
            _ => return None,
        };
        let logged = state.stores.placement.iter();
        for layout in logged.flat_map(|it| [&it.layout, it.get_final_layout()]) {
            urls.former_urls
                .extend(layout.record_urls.iter().chain(layout.list_head_urls()).cloned());
        }
        let membership = stores.get_membership(&config.reservation_stores);
        let placement = StorePlacement::from_membership(config.get_store_layout(), &membership);
        Some(Self { origin: state.header.origin?, placement, urls, min_sequence })
    }

    /// Returns `None` while a read is pending.
    pub fn read_stores(&self, now: Duration, objects: &mut Objects) -> Option<FenceReport> {
        self.get_fence().read_stores(now, objects)
    }

    /// Returns `None` while a read or a write is pending.
    pub fn fence_stores(
        &self,
        now: Duration,
        objects: &mut Objects,
        vote: Ballot,
    ) -> Option<FenceReport> {
        self.get_fence().fence_stores(now, objects, vote)
    }

    fn get_fence(&self) -> StoreFence<'_> {
        StoreFence {
            origin: self.origin,
            placement: &self.placement,
            former_urls: &self.urls.former_urls,
            destroyed_urls: &self.urls.destroyed_urls,
            min_sequence: self.min_sequence,
        }
    }
}

/// Checks that every named store answers, and that none belongs to a set that has replaced the
/// configured one without retiring it. The fence would otherwise stop the stores in use.
pub fn check_named_stores(stores: &StoresReport) -> Result<(), RecoveryError> {
    let errors = stores.named.errors.iter().map(|(url, cause)| format!(" {url}: {cause}."));
    let errors = String::from_iter(errors);
    if !errors.is_empty() {
        return Err(RecoveryError::UnfencedStores(errors));
    }
    let mut records = stores.named.records.iter().filter(|record| !record.is_stub());
    match records.find(|it| {
        stores.membership.as_ref().is_some_and(|membership| shows_later_stores(it, membership))
    }) {
        Some(later) => Err(RecoveryError::StoresMovedTo(
            later.find_successor_urls().unwrap_or(later.head_urls.clone()),
        )),
        None => Ok(()),
    }
}

/// Returns what the named stores hold and `log` lacks, or `None` while a mark is being looked up.
pub fn find_named_loss(
    stores: &StoresReport,
    state: &LedgerState,
    log: &Log,
    marks: &mut Marks,
) -> Option<Option<Loss>> {
    let (header, named) = (&state.header, &stores.named);
    let mut loss = named.heads.iter().find_map(|head| find_loss(log, head));
    let mut epochs = named.records.iter().map(|record| record.get_required_epoch());
    loss = loss.or(epochs.find(|epoch| *epoch > header.epoch).map(Loss::LaterEpoch));
    // Before heads, only the record shows a lost entry or a later leader.
    for record in stores.list_own_records().filter(|_| !header.has_heads()) {
        let mark = record.mark.map(|recorded| recorded.mark);
        if let Some(mark) = mark.filter(|mark| !header.supersedes(mark.epoch())) {
            match marks.classify(log, &mark) {
                MarkLookupResult::Pending => return None,
                MarkLookupResult::Missing => {
                    loss = loss.or(Some(Loss::MissingEntry(mark.position)))
                }
                MarkLookupResult::Contained | MarkLookupResult::Unknown => {}
            }
        }
        let later_term = record.term.filter(|term| {
            term.ballot > log.get_last_ballot() && Some(term.previous) != log.get_last()
        });
        loss = loss.or(later_term.map(|term| Loss::LaterLeader(term.ballot.term)));
    }
    Some(loss)
}
