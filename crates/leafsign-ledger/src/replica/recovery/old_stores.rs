//! Whether the first leader of a cold start could retire the old stores (S9), and what they show of the lost history (S8).
//!
//! A leader retries an unreachable store until it returns, but no retry helps with an outdated URL.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use crate::reservations::{
    Content, Head, ObjectAddress, ObjectName, Objects, Record, compute_store_id, compute_store_ids,
};

/// Reads every store that a [`Retirement`](crate::reservations::Retirement) would, by the same URL.
pub struct OldStoreSearch<'a> {
    /// What the cold start writes. Its `known_urls` are the logged and the configured stores.
    pub record: &'a Record,
    pub configured_urls: &'a [String],
    pub abandoned_urls: &'a [String],
    /// When the attempt started, and the stores' next sequence at that time.
    pub started_at: Duration,
    pub min_sequence: u64,
}

/// What the old stores show.
#[derive(Default)]
pub struct OldStoreReport {
    /// The URL and the error of each denial.
    pub denials: Vec<(String, String)>,
    /// When a ledger of this cluster last wrote a mark to one of them.
    pub written_time_ms: Option<u64>,
    /// This cluster's, of any generation.
    pub records: Vec<Arc<Record>>,
}

impl OldStoreSearch<'_> {
    /// Starts the reads that are due, and returns the report once all have ended.
    pub fn read_stores(&self, now: Duration, objects: &mut Objects) -> Option<OldStoreReport> {
        let mut urls = VecDeque::from(self.record.known_urls.clone());
        let (logged_ids, mut named_urls) =
            (compute_store_ids(&self.record.known_urls), BTreeSet::new());
        let configured_ids = compute_store_ids(self.configured_urls);
        let mut exempt_ids = &configured_ids | &compute_store_ids(self.abandoned_urls);
        let (mut report, mut is_complete) = (OldStoreReport::default(), true);
        while let Some(url) = urls.pop_front() {
            let store_id = compute_store_id(&url);
            let is_configured = configured_ids.contains(&store_id);
            let address = ObjectAddress { name: ObjectName::Record, url: url.as_str().into() };
            let mut reads = vec![self.read_object(now, objects, &address, !is_configured)];
            let has_answered = matches!(reads[0], ReadState::Done(_));
            if has_answered {
                reads.extend((0..self.record.head_urls.len() as u8).map(|slot| {
                    let address = ObjectAddress { name: ObjectName::Head(slot), ..address.clone() };
                    self.read_object(now, objects, &address, false)
                }));
            }
            for read in &reads {
                match read {
                    ReadState::Pending => {
                        is_complete &= !has_answered && exempt_ids.contains(&store_id);
                    }
                    ReadState::Done(content) => {
                        report.written_time_ms =
                            report.written_time_ms.max(self.find_written_time_ms(content));
                    }
                    ReadState::Denied(error) => report.denials.push((url.clone(), error.clone())),
                    ReadState::Unreachable => {}
                }
            }
            if let ReadState::Done(Content::Record(stored)) = &reads[0]
                && stored.origin == self.record.origin
            {
                report.records.push(stored.clone());
                // The leader tries every URL of a store, so one that works is enough.
                if reads.iter().all(|read| matches!(read, ReadState::Done(_))) {
                    exempt_ids.insert(store_id);
                }
                let unlogged_urls =
                    stored.list_urls().filter(|url| !logged_ids.contains(&compute_store_id(url)));
                urls.extend(
                    unlogged_urls.filter(|url| named_urls.insert(url.to_string())).cloned(),
                );
            }
        }
        report.denials.retain(|(url, _)| !exempt_ids.contains(&compute_store_id(url)));
        report.denials.dedup_by(|(url, _), (previous_url, _)| url == previous_url);
        is_complete.then_some(report)
    }

    /// With `needs_probe`, the read also fails if the store refuses a new login or a write.
    fn read_object(
        &self,
        now: Duration,
        objects: &mut Objects,
        address: &ObjectAddress,
        needs_probe: bool,
    ) -> ReadState {
        // A repeated read would delay the leader's first attempt.
        if let Some(object) = objects.find_object(address)
            && object.has_failed_after(self.started_at)
        {
            let denial = object.get_error().filter(|_| object.is_denied());
            return denial.map_or(ReadState::Unreachable, |error| ReadState::Denied(error.into()));
        }
        if needs_probe && !objects.confirm_access(now, address, self.started_at) {
            return ReadState::Pending;
        }
        let object = objects.refresh_object(now, address, self.min_sequence, Duration::MAX);
        let content = object.find_content_since(self.min_sequence);
        content.cloned().map_or(ReadState::Pending, ReadState::Done)
    }

    fn find_written_time_ms(&self, content: &Content) -> Option<u64> {
        let find_head_time = |head: Head| head.mark.map(|_| (head.origin, head.marked_at_ms));
        let (origin, time_ms) = match content {
            Content::Head(head) => find_head_time(*head)?,
            Content::Redirect(redirect) => find_head_time(redirect.head?)?,
            Content::Record(record) => (record.origin, record.mark?.wall_time_ms),
            Content::Missing | Content::Foreign(_) => return None,
        };
        (origin == self.record.origin).then_some(time_ms)
    }
}

#[expect(clippy::large_enum_variant, reason = "a cold start has one per store object")]
enum ReadState {
    Pending,
    Done(Content),
    Denied(String),
    Unreachable,
}
