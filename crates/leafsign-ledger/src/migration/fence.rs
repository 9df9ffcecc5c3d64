//! Stops every earlier history in every store that the ledger has used (M3).
//!
//! A *former* store is one that a URL names, and that is not in use. Its record becomes a stub record
//! with a higher set number, which refuses a restore. A history commits without reading the records, so
//! each head of an earlier epoch gets the new vote too, in the format that releases before 0.4.0
//! refuse. That includes the unused addresses of the stores in use.
//!
//! Each write keeps the object's marks, ceilings and URLs. So the fence has no state of its own, and
//! any process can repeat it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::{Ballot, Epoch};

use crate::reservations::{
    Content, Head, HeadSearch, LocationState, ObjectAddress, ObjectName, Objects, RecordFormat,
    StorePlacement, StoreRecord, compute_store_id, compute_store_ids, resolve_url,
};

/// The stores to fence. It also follows the URLs in their records and redirects.
#[derive(Clone, Copy, Debug)]
pub struct StoreFence<'a> {
    pub origin: Epoch,
    /// The stores in use.
    pub placement: &'a StorePlacement,
    /// From the log and from the operator. A store can have several, with different credentials.
    pub former_urls: &'a [String],
    /// The stores that the operator has declared destroyed, which get no request.
    pub destroyed_urls: &'a [String],
    /// Earlier observations and failures do not count.
    pub min_sequence: u64,
}

/// What the named stores hold, once each has answered or failed.
#[derive(Clone, Debug, Default)]
pub struct FenceReport {
    /// The stores that are read, or in the report of a write, fenced.
    pub finished_ids: BTreeSet<u64>,
    /// The cause for each URL of the other stores.
    pub errors: BTreeMap<String, String>,
    /// Of the former stores.
    pub records: Vec<Arc<StoreRecord>>,
    /// At any address of any store.
    pub heads: Vec<Head>,
}

/// Why an object is not finished. The maximum over a store's objects is the store's state, so a
/// failed object stops no other.
#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd)]
enum Unfinished {
    Failed(String),
    Pending,
}

impl StoreFence<'_> {
    /// Starts the reads that are due. Returns `None` while one is pending.
    pub fn read_stores(&self, now: Duration, objects: &mut Objects) -> Option<FenceReport> {
        Pass::new(*self, now, objects, None).visit_stores()
    }

    /// Starts the reads and writes that are due, for the epoch of `vote`. Returns `None` while one is
    /// pending. The report then has the marks and ceilings at which the earlier histories stopped.
    pub fn fence_stores(
        &self,
        now: Duration,
        objects: &mut Objects,
        vote: Ballot,
    ) -> Option<FenceReport> {
        Pass::new(*self, now, objects, Some(vote)).visit_stores()
    }
}

/// One visit of every object.
struct Pass<'a> {
    fence: StoreFence<'a>,
    now: Duration,
    objects: &'a mut Objects,
    /// `None` only reads.
    vote: Option<Ballot>,
    unvisited_urls: Vec<String>,
    report: FenceReport,
}

impl<'a> Pass<'a> {
    fn new(
        fence: StoreFence<'a>,
        now: Duration,
        objects: &'a mut Objects,
        vote: Option<Ballot>,
    ) -> Self {
        let unvisited_urls = [fence.former_urls, &fence.placement.layout.record_urls].concat();
        Self { fence, now, objects, vote, unvisited_urls, report: FenceReport::default() }
    }

    fn visit_stores(mut self) -> Option<FenceReport> {
        let destroyed_ids = compute_store_ids(self.fence.destroyed_urls);
        let (mut visited_urls, mut pending_ids) = (BTreeSet::new(), BTreeSet::new());
        while let Some(url) = self.unvisited_urls.pop() {
            let url = resolve_url(&url, &self.fence.placement.layout.record_urls).to_owned();
            let store_id = compute_store_id(&url);
            if destroyed_ids.contains(&store_id) || !visited_urls.insert(url.clone()) {
                continue;
            }
            match self.visit_store(&url) {
                None => _ = self.report.finished_ids.insert(store_id),
                Some(Unfinished::Pending) => _ = pending_ids.insert(store_id),
                Some(Unfinished::Failed(cause)) => _ = self.report.errors.insert(url, cause),
            }
        }
        // One URL of a store suffices.
        let FenceReport { finished_ids, errors, .. } = &mut self.report;
        errors.retain(|url, _| !finished_ids.contains(&compute_store_id(url)));
        pending_ids.is_subset(finished_ids).then_some(self.report)
    }

    fn visit_store(&mut self, url: &str) -> Option<Unfinished> {
        let create_address = |name| ObjectAddress { name, url: url.into() };
        let mut state = self.visit_record(&create_address(ObjectName::Record)).err();
        for slot in 0..self.fence.placement.layout.head_urls.len() as u8 {
            state = state.max(self.visit_head(&create_address(ObjectName::Head(slot))).err());
        }
        state
    }

    fn read_object(
        &mut self,
        address: &ObjectAddress,
        min_sequence: u64,
    ) -> Result<Content, Unfinished> {
        let object = self.objects.refresh_object(self.now, address, min_sequence, Duration::MAX);
        if object.has_failed_since(self.fence.min_sequence) {
            return Err(Unfinished::Failed(object.get_error().unwrap_or_default().into()));
        }
        object.find_content_since(min_sequence).cloned().ok_or(Unfinished::Pending)
    }

    fn visit_record(&mut self, address: &ObjectAddress) -> Result<(), Unfinished> {
        let StoreFence { origin, placement, min_sequence, .. } = self.fence;
        let content = self.read_object(address, min_sequence)?;
        let is_own = |record: &StoreRecord| {
            record.origin == origin && record.store_id == compute_store_id(&address.url)
        };
        if let Content::Record(record) = &content
            && is_own(record)
        {
            self.unvisited_urls.extend(record.list_urls().cloned());
        }
        let stored = match content {
            _ if placement.layout.has_record_store(&address.url) => return Ok(()),
            Content::Record(record) if is_own(&record) => record,
            Content::Foreign(cause) => return Err(Unfinished::Failed(cause)),
            // It can return, with its disk or by a delayed write.
            _ => return Err(Unfinished::Failed("it has no record of this cluster".into())),
        };
        self.report.records.push(stored.clone());
        let Some(epoch) = self.vote.map(|vote| vote.term.epoch) else { return Ok(()) };
        if stored.owner > epoch {
            return Err(Unfinished::Failed(format!("the later epoch {} owns it", stored.owner)));
        }
        // No earlier release reads a membership, and an unfinished change may need this record.
        if stored.is_stub() || stored.membership.is_some() {
            return Ok(());
        }
        self.objects.write_record(self.now, address, create_stub(placement, &stored, epoch));
        Err(Unfinished::Pending)
    }

    /// Visits the head to which the redirects from `start` lead.
    fn visit_head(&mut self, start: &ObjectAddress) -> Result<(), Unfinished> {
        let StoreFence { origin, placement, min_sequence, destroyed_urls, .. } = self.fence;
        if let Content::Redirect(redirect) = self.read_object(start, min_sequence)?
            && redirect.origin == origin
        {
            self.unvisited_urls.push(redirect.url.clone());
        }
        let configured_urls = &placement.layout.record_urls;
        let search = HeadSearch { origin: Some(origin), min_sequence, configured_urls };
        let location = search.locate_head(self.objects, start);
        let address = &location.address;
        if compute_store_ids(destroyed_urls).contains(&compute_store_id(&address.url)) {
            return Ok(());
        }
        // The visit of that store reports its failure, and may have a URL that works.
        match self.read_object(address, location.min_sequence) {
            Err(Unfinished::Failed(_)) if address != start => return Ok(()),
            result => result?,
        };
        let Some(head) = location.get_head() else { return Ok(()) };
        self.report.heads.push(head);
        let Some(vote) = self.vote.filter(|vote| head.vote.term.epoch < vote.term.epoch) else {
            return Ok(());
        };
        if let LocationState::Released { .. } = location.state {
            // A snapshot may have read the release, so only the intent's replacement stops it.
            location.advance_location(self.now, self.objects, Duration::MAX);
        } else {
            let head = Head { vote, counter: head.counter + 1, ..head };
            self.objects.write_head(self.now, address, head);
        }
        Err(Unfinished::Pending)
    }
}

/// Returns the stub record for `stored`. Its format is the only one that holds former stores' URLs.
fn create_stub(placement: &StorePlacement, stored: &StoreRecord, epoch: Epoch) -> StoreRecord {
    let mut stub = placement.create_stub(stored, epoch);
    // Unless a move has retired the set, one higher number makes its other records count as empty.
    let min_set_number = stored.set_number + u64::from(stored.successor_urls.is_none());
    stub.set_number = stub.set_number.max(min_set_number);
    stub.resumed_epoch = Some(stored.get_required_epoch());
    if let RecordFormat::V2(fields) = &mut stub.format {
        Arc::make_mut(fields).known_urls = stored.list_urls().cloned().collect();
    }
    stub
}

#[cfg(test)]
mod tests;
