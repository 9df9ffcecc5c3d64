//! How the operator starts a generation, also on a second cluster beside the one that still signs.

use leafsign_ledger::reservations::{Content, ObjectName};
use leafsign_protocol::admin::AdminRequest;
use leafsign_protocol::operator::{
    GenerationStatus, OperatorError, OperatorRequest, ReplicaStatus, RestoreRequest, Role,
    StoresAssertion,
};
use leafsign_protocol::signer::Readiness;
use leafsign_protocol::{Appended, Slot};

use super::call::Request;
use super::fault_kinds::{Copies, CopySource, SecondCluster, Stop};
use super::network::NodeId;
use super::report::Violation;
use super::store::STORE_SETS;
use super::workload::create_key_request;
use super::world::World;

impl World {
    /// Returns the arguments of `recover --restored --stores-lost`, with a number that is true.
    ///
    /// That is the latest one again if its recovery was interrupted on these stores.
    pub fn create_generation_request(&self) -> RestoreRequest {
        let generation = match self.operator.generation_stores.last_key_value() {
            Some((latest, urls)) => {
                let mut slots = self.list_slots().into_iter();
                let is_repeatable = *latest > self.operator.refused_generation
                    && !self.checker.has_logged_generation(*latest)
                    && slots.all(|slot| self.find_store_urls(slot).is_none_or(|it| it == urls));
                latest + u8::from(!is_repeatable)
            }
            None => 1,
        };
        RestoreRequest {
            stores: StoresAssertion::Lost,
            generation: Appended(generation),
            ..RestoreRequest::default()
        }
    }

    /// Asks every replica for the claims of a generation, and does not wait for the result.
    pub fn start_restore_on_every_replica(&mut self, request: RestoreRequest) {
        self.operator.background_request = Some(OperatorRequest::PrepareRestore(request.clone()));
        for slot in self.list_slots() {
            if self.record_generation_request(slot, request.generation.0).is_ok() {
                self.notify_replica(slot, OperatorRequest::PrepareRestore(request.clone()));
            }
        }
    }

    /// Notes that `slot` is asked to start `generation`. Fails if other stores were given that number.
    pub(super) fn record_generation_request(
        &mut self,
        slot: Slot,
        generation: u8,
    ) -> Result<(), OperatorError> {
        let Some(urls) = self.find_store_urls(slot).cloned() else { return Ok(()) };
        self.checker.causes.highest_generation =
            self.checker.causes.highest_generation.max(generation);
        let first_urls = self.operator.generation_stores.entry(generation).or_insert(urls.clone());
        match *first_urls == urls {
            true => Ok(()),
            false => Err(OperatorError::Refused(format!(
                "the operator has passed number {generation} on other stores"
            ))),
        }
    }

    /// Orders a key that counts its sectors from the latest generation, unless that is the first.
    /// Those of odd generations are small, so that they reach the ends of their sectors.
    pub(super) fn order_later_key(&mut self) {
        let generation = self.checker.causes.highest_generation;
        if generation > 0 {
            let name = format!("generation-{generation}");
            let is_small = generation % 2 == 1;
            let params = if is_small { "h5w2" } else { "h5w2/h5w2" };
            let mut request = create_key_request(&name, params, self.settings.max_rate);
            if let AdminRequest::CreateKey(spec) = &mut request {
                spec.recovery_leaves = is_small.then_some(24);
            }
            let signer_index = self.rng.usize(..self.signers.len());
            self.send_request(signer_index, Request::Admin(request));
        }
    }

    pub(super) fn start_second_cluster(&mut self, cluster: SecondCluster) {
        let SecondCluster { backup, store_set, duration_ms, replaces_originals } = cluster;
        self.start_split(Copies {
            slots: self.list_slots(),
            source: CopySource::Backup(backup),
            joined_nodes: Some(Vec::new()),
            duration_ms,
            replaces_originals,
        });
        self.split.as_mut().expect("the split has started").store_set = Some(store_set);
        self.checker.causes.has_second_cluster = true;
        if !self.operator.store_sets.contains(&store_set) {
            self.operator.store_sets.insert(0, store_set);
        }
        for slot in self.list_slots() {
            self.get_replica(NodeId::ReplicaCopy(slot)).store_set = store_set;
        }
    }

    /// Returns the stores of the second cluster, while it runs.
    pub(super) fn find_second_store_set(&self) -> Option<usize> {
        self.split.as_ref()?.store_set
    }

    /// Starts a generation on the second cluster. A refusal makes the operator empty its stores.
    pub(super) fn recover_second_cluster(&mut self, store_set: usize) -> Result<(), Violation> {
        let reply = self.recover_restored(self.create_generation_request())?;
        if reply.is_ok() {
            self.checker.count_event("second_clusters");
        } else if matches!(reply, Err(OperatorError::Refused(_)))
            && !self.operator.needs_upgrade
            && self.find_second_store_set() == Some(store_set)
        {
            STORE_SETS[store_set].iter().for_each(|index| self.erase_disk(NodeId::Store(*index)));
        }
        Ok(())
    }

    /// Stops every node for a new generation, if the ledger serves although a later generation has replaced
    /// it, and that one has a replica's log or head. That replica refuses to follow, and nothing seals.
    ///
    /// It does so only once, by `is_replaced`, and returns whether it did now.
    pub(super) fn replace_superseded_generation(&mut self, is_replaced: &mut bool) -> bool {
        let leader = self
            .list_statuses()
            .find(|status| status.role == Role::Leader && status.readiness == Readiness::Ready);
        let Some(GenerationStatus { current, highest, .. }) = leader.and_then(|it| it.generation.0)
        else {
            return false;
        };
        let has_later_entry = |status: &ReplicaStatus| {
            let name = ObjectName::Head(status.id.slot.0);
            let head_marks = self.stores.iter().filter_map(|store| match store.read_object(name) {
                Content::Head(head) if head.id == status.id => Some(head.mark?.position),
                _ => None,
            });
            head_marks.chain(status.last_log).any(|it| it.term.epoch.get_generation() > current)
        };
        if *is_replaced || highest <= current || !self.list_statuses().any(has_later_entry) {
            return false;
        }
        tracing::warn!(current, highest, "the operator stops the nodes of a replaced generation");
        self.checker.count_event("replaced_generations");
        self.list_nodes().into_iter().for_each(|node| self.stop_node(node, Stop::Kill, 0));
        (self.checker.causes.are_stores_lost, self.operator.has_unfinished_restore) = (true, true);
        *is_replaced = true;
        true
    }

    fn find_store_urls(&self, slot: Slot) -> Option<&Vec<String>> {
        let process = self.replicas[&self.find_operated_replica(slot)?].process.as_ref()?;
        Some(&process.memory.config.reservation_stores)
    }
}
