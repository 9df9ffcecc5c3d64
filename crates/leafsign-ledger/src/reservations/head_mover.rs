//! Chooses the store in which a replica votes, and brings its head to the store that the log names.

use std::time::Duration;

use leafsign_protocol::{Epoch, ReplicaId};

use super::head::Head;
use super::head_transfer::{HeadLocation, HeadSearch, LocationState, advance_transfer};
use super::objects::{Content, ObjectAddress, Objects};
use super::store_id::compute_store_id;
use crate::timing::{HEAD_READ_INTERVAL, NODE_TIMEOUT};

#[derive(Clone, Debug)]
pub struct HeadMover {
    /// The store in which the search for the head starts.
    start: ObjectAddress,
    /// Where the head belongs, and the sequence from which on that object must be observed.
    destination: Option<(ObjectAddress, u64)>,
    /// Earlier observations may be from before a memory snapshot.
    min_sequence: u64,
    /// A head that was rolled back, or that a failed cold start has claimed.
    rejected_id: Option<ReplicaId>,
    location: HeadLocation,
    step: Step,
}

/// What the replica's log and peers show.
#[derive(Clone, Copy)]
pub struct MoveContext<'a> {
    pub origin: Option<Epoch>,
    /// Of the log's last entry.
    pub log_epoch: Epoch,
    pub configured_urls: &'a [String],
    pub is_voter: &'a dyn Fn(ReplicaId) -> bool,
    /// Whether a majority of the other replicas is ready, so that it can promote a new ID.
    pub has_spare_vote: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Step {
    /// The replica uses the head at its location.
    Stay,
    /// The same, until the head is transferred to the destination.
    Transfer,
    /// The head at its location is of no use, so the replica uses another one in the destination.
    Replace,
}

impl HeadMover {
    pub fn new(start: ObjectAddress, objects: &Objects) -> Self {
        let (state, min_sequence) = (LocationState::Unread, objects.get_next_sequence());
        let location = HeadLocation { address: start.clone(), state, min_sequence };
        let step = Step::Stay;
        Self { start, destination: None, min_sequence, rejected_id: None, location, step }
    }

    /// Ignores all observations so far, as a new process would.
    pub fn forget_observations(&mut self, objects: &Objects) {
        self.min_sequence = objects.get_next_sequence();
        self.destination.iter_mut().for_each(|(_, sequence)| *sequence = self.min_sequence);
    }

    pub fn set_start(&mut self, start: ObjectAddress) {
        self.start = start;
    }

    pub fn set_destination(&mut self, destination: Option<ObjectAddress>, objects: &Objects) {
        if self.get_destination() != destination.as_ref() {
            self.step = Step::Stay;
            self.destination = destination.map(|address| (address, objects.get_next_sequence()));
        }
    }

    pub fn get_destination(&self) -> Option<&ObjectAddress> {
        self.destination.as_ref().map(|(address, _)| address)
    }

    pub fn reject_head(&mut self, id: ReplicaId) {
        self.rejected_id = Some(id);
    }

    /// Returns whether the redirects lead to no head.
    pub fn is_head_lost(&self) -> bool {
        self.location.state == LocationState::Vacant
            || self.location.get_head().is_some_and(|head| Some(head.id) == self.rejected_id)
    }

    /// Returns whether the head is elsewhere than in its destination.
    pub fn is_moving(&self) -> bool {
        self.step != Step::Stay
    }

    /// Returns the address of the head with which the replica votes.
    pub fn choose_address(
        &mut self,
        objects: &Objects,
        context: MoveContext<'_>,
    ) -> &ObjectAddress {
        let MoveContext { origin, configured_urls, .. } = context;
        let search = HeadSearch { origin, min_sequence: self.min_sequence, configured_urls };
        self.location = search.locate_head(objects, &self.start);
        self.step = self.choose_step(objects, search, context);
        match (self.step, &self.destination) {
            (Step::Replace, Some((destination, _))) => destination,
            _ => &self.location.address,
        }
    }

    /// Starts the reads that are due, and the last step of a transfer. Call it after the writer of
    /// the head has started its own operation.
    pub fn refresh_objects(&self, now: Duration, objects: &mut Objects) {
        self.location.advance_location(now, objects, HEAD_READ_INTERVAL);
        if self.location.address != self.start {
            objects.refresh_object(now, &self.start, self.min_sequence, HEAD_READ_INTERVAL);
        }
        if let Some((destination, sequence)) =
            self.destination.as_ref().filter(|_| self.is_moving())
        {
            objects.refresh_object(now, destination, *sequence, HEAD_READ_INTERVAL);
        }
    }

    /// Starts the next write of the move, and returns whether the head must not be written before it.
    /// `new_head` replaces a lost head, and its ID's nonce names an intent.
    pub fn advance_move(
        &self,
        now: Duration,
        objects: &mut Objects,
        may_transfer: bool,
        new_head: Head,
    ) -> bool {
        let Some((destination, sequence)) = &self.destination else { return false };
        let object = objects.find_object(destination);
        match (self.step, object.and_then(|object| object.find_content_since(*sequence))) {
            (Step::Transfer, Some(_)) if may_transfer => {
                let (source, nonce) = (&self.location.address, new_head.id.nonce);
                return advance_transfer(now, objects, source, destination, nonce);
            }
            // The writer of the head replaces any other content.
            (Step::Replace, Some(Content::Redirect(redirect)))
                if redirect.origin == new_head.origin =>
            {
                objects.write_head(now, destination, new_head);
            }
            _ => {}
        }
        false
    }

    fn choose_step(
        &self,
        objects: &Objects,
        search: HeadSearch<'_>,
        context: MoveContext<'_>,
    ) -> Step {
        let Some((destination, min_sequence)) = &self.destination else { return Step::Stay };
        let HeadLocation { address, state, .. } = &self.location;
        if address == destination
            || compute_store_id(&address.url) == compute_store_id(&destination.url)
        {
            return if *state == LocationState::Vacant { Step::Replace } else { Step::Stay };
        }
        // By then every peer knows of the failure, so no two replicas count on each other's vote.
        let is_failing = objects
            .find_object(address)
            .is_some_and(|object| object.get_failure_duration() >= NODE_TIMEOUT)
            || *state == LocationState::Foreign;
        // The leader may have logged the promotion of a new ID, even if the store works again.
        let is_given_up = is_failing || self.step == Step::Replace;
        let other_head = HeadSearch { min_sequence: *min_sequence, ..search }
            .find_stored_head(objects, destination);
        let has_replacement = other_head.is_some_and(|head| {
            (context.is_voter)(head.id) || head.vote.term.epoch > context.log_epoch
        });
        match self.is_head_lost() || has_replacement || (is_given_up && context.has_spare_vote) {
            true => Step::Replace,
            false => Step::Transfer,
        }
    }
}
