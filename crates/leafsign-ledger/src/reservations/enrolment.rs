//! Gives each new or emptied store of a change an identity (S9).
//!
//! That also shows that the store accepts writes, before any quorum depends on it. An enrolled record
//! has no ceilings. It holds the present membership, which leads a restore to the stores in use.

use std::collections::BTreeSet;
use std::time::Duration;

use leafsign_protocol::is_mutant;
use leafsign_store::ObjectName;

use super::membership::{StoreMember, StoreMembership};
use super::objects::{Content, ObjectAddress, Objects};
use super::placement::resolve_url;
use super::record::StoreRecord;
use super::store_id::{compute_store_id, compute_store_ids};

/// One command's view of the stores that it needs.
#[derive(Clone, Copy, Debug)]
pub struct Enrolment<'a> {
    /// The stores after the change.
    pub urls: &'a [String],
    pub configured_urls: &'a [String],
    /// The applied one.
    pub membership: &'a StoreMembership,
    /// Has the cluster, the epoch and the heads' stores, and no key.
    pub template: &'a StoreRecord,
    /// Whether a present member that does not answer stays one. Otherwise it is an error.
    pub keeps_failing_members: bool,
    /// Earlier observations and failures do not count.
    pub min_sequence: u64,
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct EnrolmentError {
    pub url: String,
    pub cause: String,
}

enum StoreProgress {
    Unread,
    NeedsNonce,
    Enrolled(u64),
}

impl Enrolment<'_> {
    /// Starts the reads and writes that are due, and returns the members once every store has a nonce.
    /// It writes nothing unless every store is usable. `entropy` must differ for each call.
    pub fn enrol_stores(
        &self,
        now: Duration,
        objects: &mut Objects,
        entropy: u64,
    ) -> Result<Option<Vec<StoreMember>>, EnrolmentError> {
        let (mut members, mut unenrolled, mut is_read) = (Vec::new(), Vec::new(), true);
        for url in self.urls {
            let address = ObjectAddress {
                name: ObjectName::Record,
                url: resolve_url(url, self.configured_urls).into(),
            };
            let progress = self.read_store(now, objects, &address);
            match progress
                .map_err(|cause| EnrolmentError { url: address.url.to_string(), cause })?
            {
                StoreProgress::Unread => is_read = false,
                StoreProgress::NeedsNonce => unenrolled.push(address),
                StoreProgress::Enrolled(nonce) => members.push(StoreMember::new(url, nonce)),
            }
        }
        for address in unenrolled.iter().filter(|_| is_read) {
            let nonce = if is_mutant!(EnrolsWithoutNonce) { 0 } else { entropy.max(1) };
            let record = StoreRecord {
                store_id: compute_store_id(&address.url),
                nonce,
                ..self.template.clone()
            };
            objects.write_record(now, address, record.with_membership(self.membership));
        }
        Ok((members.len() == self.urls.len()).then_some(members))
    }

    fn read_store(
        &self,
        now: Duration,
        objects: &mut Objects,
        address: &ObjectAddress,
    ) -> Result<StoreProgress, String> {
        let store_id = compute_store_id(&address.url);
        let object = objects.refresh_object(now, address, self.min_sequence, Duration::MAX);
        let describe_error = || object.get_error().unwrap_or_default().to_owned();
        if object.has_failed_since(self.min_sequence) {
            let mut members = self.membership.stores.iter().filter(|_| self.keeps_failing_members);
            let is_emptied =
                matches!(object.find_content_since(self.min_sequence), Some(Content::Missing));
            let member = members.find(|member| member.store_id == store_id && !is_emptied);
            return member.map(|it| StoreProgress::Enrolled(it.nonce)).ok_or_else(describe_error);
        }
        match object.find_content_since(self.min_sequence) {
            None => Ok(StoreProgress::Unread),
            Some(Content::Missing) => Ok(StoreProgress::NeedsNonce),
            Some(Content::Record(record)) if record.store_id == store_id => self.check_own_record(record),
            Some(Content::Record(copy)) if self.list_used_ids().contains(&copy.store_id) => Err(
                "it holds the record of another URL of this change or of the current stores, so both URLs may \
                 name one store. Name another store; only if this one is a separate copy, empty it"
                    .into(),
            ),
            Some(Content::Record(_)) => Ok(StoreProgress::NeedsNonce),
            Some(_) => Err(describe_error()),
        }
    }

    fn check_own_record(&self, record: &StoreRecord) -> Result<StoreProgress, String> {
        let membership = self.membership;
        if record.origin != self.template.origin {
            return Err(format!("it holds the record of cluster {}", record.origin));
        }
        if record.owner > self.template.owner || record.is_later_than(membership.revision) {
            return Err("another history of this ledger has used it. Name another store; only if that history has \
                        stopped permanently, empty this one"
                .into());
        }
        // Another leader may have logged the nonce of an enrolment at this revision.
        let is_enrolled = record.get_revision() == membership.revision
            || (membership.contains(record.store_id, record.nonce) && !record.is_stub());
        Ok(if is_enrolled {
            StoreProgress::Enrolled(record.nonce)
        } else {
            StoreProgress::NeedsNonce
        })
    }

    fn list_used_ids(&self) -> BTreeSet<u64> {
        let mut store_ids =
            &compute_store_ids(self.urls) | &compute_store_ids(&self.template.head_urls);
        store_ids.extend(self.membership.list_members().map(|member| member.store_id));
        store_ids
    }
}
