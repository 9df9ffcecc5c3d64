//! Routes events between the stores, Raft and the leader.

use leafsign_protocol::Slot;

use super::evidence::find_later_owner;
use super::head_conditions::{
    can_spare_vote, has_later_stores, has_placed_head, is_claim_obsolete, may_write_vote,
};
use super::messages::{HeadAccess, PeerStatus};
use super::timers::Timer;
use super::{Action, Replica, create_id};
use crate::consensus::Permissions;
use crate::reservations::HeadEvent;
use crate::state::Seal;

impl Replica {
    /// Gives Raft the latest state of the head.
    pub(super) fn observe_head(&mut self) {
        let header = &self.summary.header;
        let log_epoch = self.raft.get_log().get_last_ballot().term.epoch;
        self.stores.set_log_epoch(log_epoch);
        let has_leader = self.raft.get_leader(self.now.monotonic).is_some();
        let started_epoch = self.stores.update_started_epoch(self.raft.get_vote(), has_leader);
        let is_replaced = started_epoch > header.epoch || self.has_peer_with_later_stores();
        self.stores.set_placement(self.summary.placement.as_ref(), is_replaced);
        let (now, members) = (self.now.monotonic, self.raft.get_log().get_members());
        let has_spare_vote = self.has_spare_vote();
        // Adopting a head would end the leadership, perhaps before any voter has the epoch's first entry.
        let event = match self.raft.is_leader_without_head() {
            true => None,
            false => self.stores.observe_stores(now, header.origin, members, has_spare_vote),
        };
        let can_write_head = matches!(self.stores.get_head_access(), HeadAccess::Owned(_));
        self.raft.set_permissions(Permissions {
            can_write_head,
            may_campaign: self.gate.may_campaign()
                && !self.outage.is_sealed()
                && !self.needs_migration(),
            has_version_5: self.summary.header.has_version_5(),
        });
        self.route_head_event(event);
        let (voter_slots, fresh_statuses) =
            (self.get_voter_slots(), self.peers.list_fresh_statuses(now));
        let knows_terms =
            self.gate.has_surviving_majority(self.config.slot, voter_slots, fresh_statuses);
        self.raft.set_campaign_time((!knows_terms).then_some(self.now.wall_time_ms));
        if let HeadAccess::Contested(head) = self.stores.get_head_access()
            && !self.raft.is_last_head(&head)
        {
            let nonce = self.create_nonce();
            self.raft.end_incarnation(nonce);
        }
        for head in self.stores.take_written_peer_heads() {
            if self.is_replicating() {
                self.raft.handle_proxy_write(now, head);
            }
        }
    }

    /// Starts the operations on the stores that are due. Call it last in a poll.
    pub(super) fn advance_stores(&mut self, actions: &mut Vec<Action>) {
        let (vote_epoch, is_committing) = (self.raft.get_vote().term.epoch, self.is_committing());
        let peer_heads =
            self.peers.list_statuses(self.now.monotonic).filter_map(PeerStatus::find_owned_head);
        let is_paused =
            self.claim_pause.update_pause(self.now, vote_epoch, is_committing, peer_heads);
        let is_in_generation = |generation| self.stores.is_head_in_generation(generation);
        let update = (self.raft.get_head_update()).filter(|update| {
            self.is_replicating()
                && !is_paused
                && may_write_vote(update.vote, self.summary.header.epoch, is_in_generation)
        });
        let new_id = create_id(self.config.slot, self.create_nonce());
        // H10 counts an unconfirmed head by the store in which it was adopted.
        let may_transfer = self.has_spare_vote() && self.raft.is_confirmed();
        let deadline = self.stores.advance_stores(self.now, update, new_id, may_transfer);
        self.advance_proxy_writes();
        self.timers.set(Timer::HeadWrite, deadline);
        actions.extend(self.stores.get_objects().take_requests().into_iter().map(Action::Store));
    }

    /// A cold start that claimed only a minority leaves a head that can acknowledge nothing more.
    /// Once this history has committed an entry well after the claim, a new head replaces it.
    pub(super) fn replace_fenced_head(&mut self) {
        let HeadAccess::Owned(head) = self.stores.get_head_access() else { return };
        let statuses = self.peers.list_statuses(self.now.monotonic);
        if is_claim_obsolete(&head, self.summary.header.epoch, &self.config.timing, statuses) {
            let epoch = head.vote.term.epoch;
            tracing::warn!(%epoch, "the epoch that claimed this replica's head did not start");
            let event = self.stores.abandon_head();
            self.route_head_event(event);
        }
    }

    /// Compares the records with this history, and lets the leader write them if they show no other.
    pub(super) fn check_records(&mut self, actions: &mut Vec<Action>) {
        self.stores.advance_seal_write(self.now.monotonic);
        if !(self.is_replicating() && self.raft.is_leader()) {
            return;
        }
        let records = self.stores.list_valid_records().map(|(_, record)| record);
        let later_owner = (records.chain(self.stores.list_superseded_records()))
            .filter_map(|record| find_later_owner(self.raft.get_log(), record))
            .last();
        match (later_owner, self.get_leader()) {
            (Some(owner), Some(leader)) => leader.record_foreign_store(Seal::HigherOwner(owner)),
            (Some(_), None) => {}
            (None, _) => {
                self.with_leader(actions, |leader, context| leader.advance_reservations(context));
            }
        }
    }

    /// Returns the slots that vote with a head in the store where it belongs.
    pub(super) fn list_voters_with_placed_head(&self) -> Vec<Slot> {
        let own = self.get_peer_status();
        let statuses = self.peers.list_statuses(self.now.monotonic).chain([&own]);
        let layout = self.summary.placement.as_ref().and_then(|it| it.find_head_layout());
        let (set_number, members) = (self.stores.get_set_number(), &self.summary.members);
        let placed = statuses.filter(|status| has_placed_head(status, layout, set_number, members));
        placed.map(|status| status.disk.id.slot).collect()
    }

    /// Returns whether this history has stopped, and a peer shows that its stores may be retired.
    fn has_peer_with_later_stores(&self) -> bool {
        let set_number =
            self.summary.placement.as_ref().map_or(0, |placement| placement.set_number);
        let mut statuses = self.peers.list_statuses(self.now.monotonic);
        !(self.raft.is_leader() || self.is_committing())
            && statuses.any(|status| has_later_stores(status, &self.summary.header, set_number))
    }

    /// Returns whether this replica's head must move, and the group can commit without it meanwhile.
    fn has_spare_vote(&self) -> bool {
        self.stores.is_head_moving()
            && self.is_committing()
            && can_spare_vote(self.now.monotonic, self.get_voter_slots(), &self.peers)
    }

    fn route_head_event(&mut self, event: Option<HeadEvent>) {
        let now = self.now.monotonic;
        match event {
            Some(HeadEvent::Written(head)) => self.raft.handle_head_write(now, head),
            Some(HeadEvent::Adopted(head)) => {
                tracing::info!(id = %head.id, term = %head.vote.term, "adopting the head");
                let nonce = self.create_nonce();
                self.raft.adopt_head(now, head, nonce);
            }
            Some(HeadEvent::Lost) => {
                tracing::warn!("the head has moved, is missing, or was written by another process");
                self.raft.release_head(now);
                if let Some(head) = self.stores.take_unanswered_head() {
                    self.raft.record_unanswered_head(head);
                }
            }
            None => {}
        }
    }
}
