//! Finds a head through its redirects, and transfers it to another store with its ID (H8).
//!
//! A transfer is three compare-and-swaps, which any process can continue:
//!
//! 1. An intent replaces the object in the destination.
//! 2. A release replaces the head in the source. It holds the head and the intent's nonce.
//! 3. The head replaces that intent.
//!
//! No intent is written twice, so an ID is in at most one store, and never goes back.
//! See journal/head-transfer.md.

use std::time::Duration;

use leafsign_protocol::{Epoch, is_mutant};

use super::head::Head;
use super::head_redirect::HeadRedirect;
use super::objects::{Content, Object, ObjectAddress, Objects};
use super::placement::resolve_url;
use super::store_id::compute_store_id;

/// Each interrupted move adds one redirect. A longer chain counts as a cycle.
const MAX_REDIRECT_COUNT: usize = 16;

/// The observations that a search for a head accepts.
#[derive(Clone, Copy, Debug)]
pub struct HeadSearch<'a> {
    /// `None` accepts the objects of any cluster.
    pub origin: Option<Epoch>,
    pub min_sequence: u64,
    /// They replace a redirect's URL of the same store, whose credentials may be outdated.
    pub configured_urls: &'a [String],
}

/// The end of a chain of redirects.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct HeadLocation {
    pub address: ObjectAddress,
    pub state: LocationState,
    /// The object at `address` must be observed from this sequence on.
    pub min_sequence: u64,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum LocationState {
    Unread,
    /// The object is damaged, or belongs to another cluster.
    Foreign,
    /// The object is missing, or the redirects form a cycle.
    Vacant,
    Stored(Head),
    /// The `revision` of the object is the intent to which `head` was released.
    Released {
        head: Head,
        revision: u64,
    },
}

impl HeadSearch<'_> {
    /// Follows the redirects from `start`. It starts no operation.
    pub fn locate_head(&self, objects: &Objects, start: &ObjectAddress) -> HeadLocation {
        let (mut address, mut min_sequence) = (start.clone(), self.min_sequence);
        let mut previous: Option<(&HeadRedirect, ObjectAddress)> = None;
        let get_revision =
            |address: &_| objects.find_object(address).map_or(0, Object::get_revision);
        for _ in 0..MAX_REDIRECT_COUNT {
            let object = objects.find_object(&address);
            let state = match object.and_then(|object| object.find_content_since(min_sequence)) {
                None => LocationState::Unread,
                Some(Content::Missing) => match previous.and_then(|(release, _)| release.head) {
                    Some(head) if is_mutant!(AcceptsHeadWithoutIntent) => {
                        LocationState::Released { head, revision: get_revision(&address) }
                    }
                    _ => LocationState::Vacant,
                },
                Some(Content::Head(head)) if self.is_own(head.origin) => {
                    LocationState::Stored(*head)
                }
                Some(Content::Redirect(redirect)) if self.is_own(redirect.origin) => {
                    if let Some((earlier, earlier_address)) = previous {
                        let released = (earlier.find_released_head(redirect).zip(Some(&address)))
                            .or(redirect.find_released_head(earlier).zip(Some(&earlier_address)));
                        if let Some((head, address)) = released {
                            let state =
                                LocationState::Released { head, revision: get_revision(address) };
                            let address = address.clone();
                            return HeadLocation {
                                address,
                                state,
                                min_sequence: self.min_sequence,
                            };
                        }
                    }
                    // An observation from before the redirect may predate the transfer.
                    min_sequence = self.min_sequence.max(get_revision(&address));
                    let url = resolve_url(&redirect.url, self.configured_urls).into();
                    let next = ObjectAddress { name: address.name, url };
                    previous = Some((redirect, std::mem::replace(&mut address, next)));
                    continue;
                }
                Some(_) => LocationState::Foreign,
            };
            return HeadLocation { address, state, min_sequence };
        }
        let min_sequence = self.min_sequence;
        HeadLocation { address: start.clone(), state: LocationState::Vacant, min_sequence }
    }

    /// Returns the head at `address` itself, if that holds one of this cluster.
    pub fn find_stored_head(&self, objects: &Objects, address: &ObjectAddress) -> Option<Head> {
        match objects.find_object(address)?.find_content_since(self.min_sequence)? {
            Content::Head(head) if self.is_own(head.origin) => Some(*head),
            _ => None,
        }
    }

    /// Returns whether the search accepts the objects of cluster `origin`.
    pub fn is_own(&self, origin: Epoch) -> bool {
        self.origin.is_none_or(|own| own == origin)
    }
}

impl HeadLocation {
    pub fn get_head(&self) -> Option<Head> {
        match self.state {
            LocationState::Stored(head) | LocationState::Released { head, .. } => Some(head),
            _ => None,
        }
    }

    /// Starts the read of the object if it is due, and the last step of a transfer.
    pub fn advance_location(&self, now: Duration, objects: &mut Objects, max_age: Duration) {
        if let LocationState::Released { head, revision } = self.state
            && objects.find_object(&self.address).map(Object::get_revision) == Some(revision)
        {
            let (store_id, counter) = (compute_store_id(&self.address.url), head.counter + 1);
            objects.write_head(now, &self.address, Head { store_id, counter, ..head });
        }
        objects.refresh_object(now, &self.address, self.min_sequence, max_age);
    }
}

/// Writes the intent to `destination`, or else the release of the head to `source`. A head at
/// `destination` is lost. Returns whether the release is due, so that no other write may precede it.
pub fn advance_transfer(
    now: Duration,
    objects: &mut Objects,
    source: &ObjectAddress,
    destination: &ObjectAddress,
    nonce: u64,
) -> bool {
    let find_content = |address| objects.find_object(address)?.get_content();
    let (Some(&Content::Head(head)), Some(content)) =
        (find_content(source), find_content(destination))
    else {
        return false;
    };
    let create_redirect = |address: &ObjectAddress, other: &ObjectAddress, nonce, released| {
        let (origin, slot, store_id) = (head.origin, head.id.slot, compute_store_id(&address.url));
        HeadRedirect { origin, store_id, slot, url: other.url.to_string(), nonce, head: released }
    };
    match content {
        Content::Head(Head { origin, .. }) if *origin != head.origin => false,
        Content::Redirect(redirect) if redirect.origin != head.origin => false,
        Content::Record(_) | Content::Foreign(_) => false,
        Content::Redirect(intent) if intent.is_intent_for(head.store_id) => {
            // A head that is released to a failing store has no vote until that store works.
            let is_due = objects.find_error(destination).is_none();
            let release = create_redirect(source, destination, intent.nonce, Some(head));
            if is_due {
                objects.write_redirect(now, source, release);
            }
            is_due
        }
        Content::Missing | Content::Head(_) | Content::Redirect(_) => {
            // A resumed snapshot can repeat `nonce`, but then replaces a later object than before.
            let offset = match content {
                Content::Head(head) => head.counter + 1,
                Content::Redirect(other) => other.head.map_or(other.nonce, |head| head.counter + 1),
                _ => 0,
            };
            let intent = create_redirect(destination, source, nonce.wrapping_add(offset), None);
            objects.write_redirect(now, destination, intent);
            false
        }
    }
}
