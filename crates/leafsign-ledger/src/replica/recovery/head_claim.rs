//! One slot's head as a cold start finds it, and its claim for a new epoch (H6).
//!
//! During a move, or with other `head_stores`, the voter's head is not at the configured address.
//! It is claimed where it is, which stops the earlier history, and then transferred.

use std::time::Duration;

use leafsign_protocol::{Ballot, Epoch, ReplicaId};

use crate::reservations::{
    Content, Head, HeadLocation, HeadSearch, LocationState, ObjectAddress, ObjectName, Objects,
    advance_transfer, compute_store_id,
};

pub struct SlotHeads<'a> {
    configured: &'a ObjectAddress,
    /// The records in the stores where the search starts and ends. They show a later move (S9).
    pub record_addresses: [ObjectAddress; 2],
    /// What `configured` holds. A redirect counts as vacant, unless a head was released to it.
    state: LocationState,
    /// Where the records and the redirects lead, unless that is `configured` or no head.
    source: Option<HeadLocation>,
    min_sequence: u64,
}

impl<'a> SlotHeads<'a> {
    /// The search starts at `start`. Without `needs_source`, another store that fails is ignored.
    pub fn new(
        objects: &Objects,
        search: HeadSearch<'_>,
        start: &ObjectAddress,
        configured: &'a ObjectAddress,
        needs_source: bool,
    ) -> Self {
        let (location, min_sequence) = (search.locate_head(objects, start), search.min_sequence);
        let record_addresses = [start, &location.address]
            .map(|head| ObjectAddress { name: ObjectName::Record, url: head.url.clone() });
        if location.address == *configured {
            let (state, min_sequence) = (location.state, location.min_sequence);
            return Self { configured, record_addresses, state, source: None, min_sequence };
        }
        let object = objects.find_object(configured);
        let state = match object.and_then(|object| object.find_content_since(min_sequence)) {
            None => LocationState::Unread,
            Some(Content::Missing) => LocationState::Vacant,
            Some(Content::Redirect(it)) if search.is_own(it.origin) => LocationState::Vacant,
            Some(_) => {
                let head = search.find_stored_head(objects, configured);
                head.map_or(LocationState::Foreign, LocationState::Stored)
            }
        };
        let is_source_unreachable = objects.find_error(&location.address).is_some();
        // A head that is damaged, or is another cluster's, is no voter.
        let is_ignored = matches!(location.state, LocationState::Vacant | LocationState::Foreign)
            || (!needs_source && is_source_unreachable);
        Self {
            configured,
            record_addresses,
            state,
            source: Some(location).filter(|_| !is_ignored),
            min_sequence,
        }
    }

    /// Starts the reads that are due, and returns whether each object is read or fails.
    pub fn read_objects(&self, now: Duration, objects: &mut Objects, max_age: Duration) -> bool {
        let mut is_read = true;
        for location in self.source.iter().chain([&self.get_configured_location()]) {
            let object =
                objects.refresh_object(now, &location.address, location.min_sequence, max_age);
            is_read &= location.state != LocationState::Unread || object.get_error().is_some();
        }
        is_read
    }

    /// Returns the head with the highest mark, which the claim keeps, or `Some(None)` if the slot has
    /// none. Returns `None` unless each object is read and usable.
    pub fn find_head(&self) -> Option<Option<Head>> {
        let source = match &self.source {
            Some(location) => Some(location.get_head()?),
            None => None,
        };
        let own = self.get_configured_location().get_head();
        let heads = source.into_iter().chain(own);
        (own.is_some() || self.state == LocationState::Vacant)
            .then(|| heads.max_by_key(|head| head.mark.map(|mark| mark.position)))
    }

    /// Like [`Self::find_head`], but with the highest vote of both heads. An interrupted cold start can
    /// have claimed only the one with the lower mark, and [`Self::advance_claim`] must exceed that vote too.
    pub fn describe_head(&self) -> Option<Option<Head>> {
        let own = self.get_configured_location();
        let votes = self.source.iter().chain([&own]).filter_map(|it| Some(it.get_head()?.vote));
        Some(self.find_head()?.zip(votes.max()).map(|(head, vote)| Head { vote, ..head }))
    }

    pub fn list_addresses(&self) -> impl Iterator<Item = &ObjectAddress> {
        self.source.iter().map(|location| &location.address).chain([self.configured])
    }

    /// Starts the next operation that brings `vote` to the configured address. `new_id` names a head
    /// that must be created, and `nonce` a transfer's intent. Fails with the epoch of a later claim.
    pub fn advance_claim(
        &self,
        now: Duration,
        objects: &mut Objects,
        origin: Epoch,
        vote: Ballot,
        new_id: ReplicaId,
        nonce: u64,
    ) -> Result<(), Epoch> {
        let own = self.get_configured_location();
        for location in self.source.iter().chain([&own]) {
            location.advance_location(now, objects, Duration::MAX);
            let other_vote = location.get_head().map(|head| head.vote).filter(|it| *it != vote);
            if let Some(later) = other_vote.filter(|it| it.term.epoch >= vote.term.epoch) {
                return Err(later.term.epoch);
            }
        }
        let Some(kept) = self.find_head() else { return Ok(()) };
        let location = match &self.source {
            Some(source) if source.get_head().is_some_and(|head| head.vote != vote) => source,
            Some(source) if source.get_head() == kept => {
                advance_transfer(now, objects, &source.address, self.configured, nonce);
                return Ok(());
            }
            _ => &own,
        };
        let head = match location.state {
            // A bootstrap also takes the unused heads of an interrupted one.
            LocationState::Stored(head)
                if head.vote != vote && (head.origin == origin || head.mark.is_none()) =>
            {
                let claimed = Head { vote, counter: head.counter + 1, ..head };
                head.check_successor(&claimed);
                claimed
            }
            LocationState::Vacant => {
                let store_id = compute_store_id(&location.address.url);
                Head { store_id, id: new_id, ..Head::default() }
            }
            _ => return Ok(()),
        };
        objects.write_head(now, &location.address, Head { origin, vote, ..head });
        Ok(())
    }

    fn get_configured_location(&self) -> HeadLocation {
        let Self { state, min_sequence, .. } = *self;
        HeadLocation { address: self.configured.clone(), state, min_sequence }
    }
}
