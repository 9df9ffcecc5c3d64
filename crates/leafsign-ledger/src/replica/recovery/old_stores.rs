//! Whether the first leader of a cold start could retire the old stores (S9).
//!
//! A leader retries an unreachable store until it returns, but no retry helps with an outdated URL.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use crate::reservations::{
    Content, ObjectAddress, ObjectName, Objects, Record, compute_store_id, compute_store_ids,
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

impl OldStoreSearch<'_> {
    /// Starts the reads that are due. Once all have ended, returns the URL and the error of each denial.
    pub fn list_denials(
        &self,
        now: Duration,
        objects: &mut Objects,
    ) -> Option<Vec<(String, String)>> {
        let mut urls = VecDeque::from(self.record.known_urls.clone());
        let (logged_ids, mut named_urls) =
            (compute_store_ids(&self.record.known_urls), BTreeSet::new());
        let mut exempt_ids =
            compute_store_ids(&[self.configured_urls, self.abandoned_urls].concat());
        let (mut denials, mut is_complete) = (Vec::new(), true);
        while let Some(url) = urls.pop_front() {
            let address = ObjectAddress { name: ObjectName::Record, url: url.as_str().into() };
            // A repeated read would delay the leader's first attempt.
            let object = match objects.find_object(&address) {
                Some(object) if object.has_failed_after(self.started_at) => object,
                _ => objects.refresh_object(now, &address, self.min_sequence, Duration::MAX),
            };
            let content = object.find_content_since(self.min_sequence);
            if let Some(Content::Record(stored)) = content
                && stored.origin == self.record.origin
            {
                // The leader tries every URL of a store, so one that works is enough.
                exempt_ids.insert(compute_store_id(&url));
                let unlogged_urls =
                    stored.list_urls().filter(|url| !logged_ids.contains(&compute_store_id(url)));
                urls.extend(
                    unlogged_urls.filter(|url| named_urls.insert(url.to_string())).cloned(),
                );
            }
            if content.is_none() && !exempt_ids.contains(&compute_store_id(&url)) {
                is_complete &= object.has_failed_after(self.started_at);
                let error = object.get_error().filter(|_| object.is_denied());
                denials.extend(error.map(|error| (url, error.to_owned())));
            }
        }
        denials.retain(|(url, _)| !exempt_ids.contains(&compute_store_id(url)));
        is_complete.then_some(denials)
    }
}
