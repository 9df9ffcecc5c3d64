//! What the operator does about the stores: refills, moves, and the configuration for a restore.

use leafsign_ledger::reservations::{
    Content, ObjectName, StoreMember, StoreMembership, StoreRecord, compute_store_ids,
    list_member_urls,
};
use leafsign_protocol::Appended;
use leafsign_protocol::operator::{
    MoveOptions, OperatorError, OperatorRequest, ReplicaStatus, StoreState,
};

use super::fault_kinds::Stop;
use super::network::NodeId;
use super::report::Violation;
use super::settings::{Build, Settings};
use super::store::{list_store_urls, parse_store_index, split_query};
use super::world::World;

impl World {
    /// Returns whether every replica uses the configured stores, and no move is in progress.
    pub fn is_move_finished(&self) -> bool {
        let urls = list_store_urls(self.get_configured_store_set());
        let has_moved = |status: &ReplicaStatus| {
            let head = status.head.0.as_ref().filter(|head| head.destination_urls.is_none());
            head.is_some_and(|head| urls.iter().any(|url| url == split_query(&head.url).0))
                && status.stores.iter().map(|store| split_query(&store.url).0).eq(&urls)
        };
        self.list_statuses().all(has_moved)
    }

    /// Gives every machine a configuration with `store_set`, which its next process reads.
    pub fn configure_stores(&mut self, store_set: usize) {
        self.operator.store_sets.retain(|earlier| *earlier != store_set);
        self.operator.store_sets.push(store_set);
        self.replicas.values_mut().for_each(|replica| replica.store_set = store_set);
    }

    pub(super) fn revert_configuration(&mut self) {
        if let [.., store_set, _] = self.operator.store_sets[..] {
            self.replicas.values_mut().for_each(|replica| replica.store_set = store_set);
        }
    }

    /// Makes every store deny access to the URLs with this [`Build::credentials_query`].
    pub fn revoke_store_credentials(&mut self, credentials_query: &'static str) {
        self.operator.revoked_queries.push(credentials_query);
    }

    /// Copies every object to a store that is not in use, as a dump and a restore of it would.
    pub fn copy_store(&mut self, source_index: usize, destination_index: usize) {
        self.stores[destination_index].objects = self.stores[source_index].objects.clone();
    }

    /// Makes a store look empty for `duration_ms`, as if its URL led to another server.
    pub fn hide_objects(&mut self, store_index: usize, duration_ms: u64) -> Result<(), Violation> {
        let objects = std::mem::take(&mut self.stores[store_index].objects);
        self.checker.stores.reload_store(self.now_ms, store_index, &self.stores[store_index]);
        self.run_for(duration_ms)?;
        self.stores[store_index].objects = objects;
        self.checker.stores.reload_store(self.now_ms, store_index, &self.stores[store_index]);
        Ok(())
    }

    pub fn has_recorded_seal(&self) -> bool {
        let mut records = self.stores.iter().filter_map(|store| store.read_record());
        records.any(|record| record.find_lost_mark(None).is_some())
    }

    pub fn read_object(&self, store_index: usize, name: ObjectName) -> Content {
        self.stores[store_index].read_object(name)
    }

    /// Makes every later operation on the object `name` fail.
    pub fn damage_object(&mut self, store_index: usize, name: ObjectName) {
        self.stores[store_index].damaged_object = Some(name);
    }

    pub fn delete_object(&mut self, store: NodeId, name: ObjectName) {
        let NodeId::Store(index) = store else { panic!("{store:?} is not a store") };
        self.stores[index].objects.remove(&name);
        self.checker.stores.reload_store(self.now_ms, index, &self.stores[index]);
    }

    pub(super) fn start_move(&mut self, store_set: usize) {
        self.configure_stores(store_set);
        let slot = self.choose_running_slot();
        self.operator.head_store_offset =
            self.get_replica(NodeId::Replica(slot)).build.head_store_offset;
        if self.find_operated_replica(slot).is_some() {
            self.notify_replica(slot, self.create_move_request());
        }
    }

    /// Repeats an unfinished move, and writes the record to the emptied stores of a ledger that commits.
    pub(super) fn repair_stores(&mut self) -> Result<(), Violation> {
        if std::mem::take(&mut self.operator.needs_upgrade) {
            self.finish_upgrade();
        }
        self.upgrade_added_replicas();
        let Some(leader) = self.find_leader() else { return Ok(()) };
        let stores = self
            .list_statuses()
            .filter(|status| status.id.slot == leader)
            .flat_map(|status| &status.stores);
        if Vec::from_iter(stores).iter().any(|store| store.state == StoreState::Empty) {
            self.operator.is_asserting = true;
            let reply = self.call_replica(leader, create_refill_request(false))?;
            self.operator.is_asserting = false;
            match reply {
                Ok(_) => self.checker.count_event("refills"),
                Err(OperatorError::Refused(cause)) if cause.contains("--generation") => {
                    self.abandon_stores()
                }
                Err(_) => {}
            }
        } else if !self.is_move_finished() {
            let reply = self.call_replica(leader, self.create_move_request())?;
            if matches!(&reply, Err(OperatorError::Refused(cause)) if cause.contains("during the move"))
            {
                self.give_up_move();
            }
            // Once the faults have ended, no other history runs.
            if let Err(OperatorError::Refused(cause)) = reply
                && self.schedule.is_none()
                && let Some((text, _)) = cause.split_once(": another history")
                && let Some((_, url)) = text.rsplit_once(' ')
            {
                self.checker.count_event("emptied_destinations");
                self.erase_disk(NodeId::Store(parse_store_index(url)));
            }
        }
        Ok(())
    }

    /// Returns the configuration to the leader's stores, after the leader has refused an unsafe move.
    fn give_up_move(&mut self) {
        let Some(state) = self.find_layout_state() else { return };
        let urls = Vec::from_iter(state.layout.record_urls.iter().map(|url| split_query(url).0));
        let mut store_sets = self.operator.store_sets.iter().copied();
        if let Some(store_set) = store_sets.find(|store_set| list_store_urls(*store_set) == urls) {
            self.checker.count_event("refused_moves");
            self.configure_stores(store_set);
        }
    }

    /// Stops a ledger that commits although most of its records are lost, so that it can be recovered.
    fn abandon_stores(&mut self) {
        if self.checker.causes.has_damaged_majority {
            self.checker.count_event("abandoned_stores");
            self.list_stores().into_iter().for_each(|store| self.erase_disk(store));
        }
    }

    /// Returns the stores of the latest membership that has a quorum. A generation can leave several.
    pub(super) fn find_live_store_set(&self) -> Option<usize> {
        let read_record =
            |member: &StoreMember| self.stores[parse_store_index(&member.url)].read_record();
        let is_live = |membership: &StoreMembership| {
            let holds = |member: &StoreMember| {
                read_record(member)
                    .is_some_and(|it| (it.store_id, it.nonce) == (member.store_id, member.nonce))
            };
            let mut records = membership.list_members().filter_map(read_record);
            membership.has_quorum(holds) && !records.any(|it| it.is_later_than(membership.revision))
        };
        let live = self.list_memberships().filter(is_live).max_by_key(|it| it.revision)?;
        self.choose_store_set(&live)
    }

    /// Returns whether every replica runs with the stores that a cold start needs. If not, it
    /// restarts them with those.
    pub(super) fn configure_live_stores(&mut self) -> bool {
        let store_set = self.find_live_store_set().unwrap_or_else(|| {
            let causes = &mut self.checker.causes;
            causes.are_stores_lost |= causes.has_damaged_stores || causes.highest_generation > 0;
            let latest = self.list_memberships().max_by_key(|it| it.revision);
            latest
                .and_then(|it| self.choose_store_set(&it))
                .unwrap_or(self.get_configured_store_set())
        });
        let is_configured = self.runs_with_store_set(store_set);
        if !is_configured {
            self.configure_stores(store_set);
            for node in Vec::from_iter(self.replicas.keys().copied()) {
                self.stop_node(node, Stop::Kill, 0);
            }
        }
        is_configured
    }

    /// Returns that of each record. No simulated cluster changes its stores below cluster version 5.
    fn list_memberships(&self) -> impl Iterator<Item = StoreMembership> {
        let first_urls = list_store_urls(self.settings.get_first_store_set());
        let read_membership = move |record: &StoreRecord| {
            let first = || StoreMembership::from_set_number(record.set_number, &first_urls);
            record.membership.as_deref().cloned().unwrap_or_else(first)
        };
        self.stores.iter().filter_map(move |store| Some(read_membership(&*store.read_record()?)))
    }

    /// A restore can end a change in either set, if one of its stores holds the joint membership. If
    /// only enrolled stores hold it, the restore needs the previous set. The choice varies, and is stable
    /// until the next change.
    fn choose_store_set(&self, membership: &StoreMembership) -> Option<usize> {
        let holds_revision = |member: &StoreMember| {
            let record = self.stores[parse_store_index(&member.url)].read_record();
            record.is_some_and(|record| record.get_revision() == membership.revision)
        };
        let sets = membership
            .list_sets()
            .filter(|set| !membership.is_joint() || set.iter().any(holds_revision));
        let mut sets = Vec::from_iter(sets.map(|set| compute_store_ids(&list_member_urls(set))));
        if sets.is_empty() {
            sets.push(compute_store_ids(&list_member_urls(&membership.previous_stores)));
        }
        sets.sort();
        let store_ids = &sets[membership.revision.set_number as usize / 2 % sets.len()];
        let mut store_sets = self.operator.store_sets.iter().rev().copied();
        store_sets.find(|store_set| compute_store_ids(&list_store_urls(*store_set)) == *store_ids)
    }

    fn runs_with_store_set(&self, store_set: usize) -> bool {
        self.replicas.values().all(|replica| {
            let urls =
                replica.process.as_ref().map(|process| &process.memory.config.reservation_stores);
            replica.store_set == store_set
                && urls.is_none_or(|urls| *urls == list_store_urls(store_set))
        })
    }

    fn create_move_request(&self) -> OperatorRequest {
        let build =
            Build { head_store_offset: self.operator.head_store_offset, ..Build::default() };
        let slots = self.get_member_slots();
        let settings = Settings { configured_slots: Some(slots), ..self.settings.clone() };
        let slot = slots.iter().next().expect("a cluster has a replica");
        let config = settings.create_replica_config(slot, build, self.get_configured_store_set());
        // Removed slots leave gaps, so the replicas take the stores in turn by rank, not by slot.
        let mut head_stores = config.head_stores.clone();
        for (slot, store_index) in slots.iter().zip(config.head_stores) {
            head_stores[usize::from(slot.0)] = store_index;
        }
        let options =
            MoveOptions { head_stores, slots: Appended(Some(slots)), ..MoveOptions::default() };
        OperatorRequest::MoveStores { urls: config.reservation_stores, options: Appended(options) }
    }

    pub(super) fn get_configured_store_set(&self) -> usize {
        *self.operator.store_sets.last().expect("the cluster has stores")
    }
}

/// Returns the request of `refill-stores`. With `are_stores_lost`, it is that of release 0.4.0.
pub fn create_refill_request(are_stores_lost: bool) -> OperatorRequest {
    OperatorRequest::RefillStores { are_stores_lost }
}
