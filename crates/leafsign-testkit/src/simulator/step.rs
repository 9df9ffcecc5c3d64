//! One step of simulated time: faults, clients, packets, and then each machine.

use std::hash::Hash;

use bytes::Bytes;
use leafsign_ledger::ReplicaError;
use leafsign_ledger::disk::{Damage, read_metadata};
use leafsign_ledger::replica::Input as ReplicaInput;
use leafsign_ledger::reservations::{
    Content, ObjectName, StoreOperation, StoreRequest, StoreResponse, StoreResult,
};
use leafsign_ledger::state::CLUSTER_VERSION;
use leafsign_protocol::operator::OperatorCertificate;
use leafsign_protocol::signer::{Readiness, SignerMessage};
use leafsign_protocol::{Address, ConnectionId, Priority, decode, encode};
use leafsign_signer::core::{CallId, Input};

use super::call::Request;
use super::fault_kinds::Stop;
use super::network::{NodeId, Packet, Payload};
use super::report::{Property, Violation, ensure};
use super::settings::choose;
use super::signer::SignerEvent;
use super::store::{parse_store_index, split_query};
use super::store_responses::StoreConnection;
use super::trace;
use super::world::World;

const STATUS_INTERVAL_MS: u64 = 40;

impl World {
    pub(super) fn run_step(&mut self) -> Result<(), Violation> {
        trace::set_context(self.now_ms, None);
        self.inject_scheduled_faults();
        self.end_due_split();
        self.send_workload();
        self.run_client();
        while let Some(packet) = self.network.take_due_packet(self.now_ms) {
            self.deliver_packet(packet)?;
        }
        for node in self.list_nodes() {
            trace::set_context(self.now_ms, Some(node));
            match node {
                NodeId::Signer(index) => self.run_signer(index)?,
                _ => self.run_replica(node)?,
            }
        }
        trace::set_context(self.now_ms, None);
        for voter_slots in self.list_voter_sets() {
            let lacking_count = self.count_replicas_without_vote(voter_slots);
            let spare_count = (voter_slots.len() - 1) / 2;
            self.may_have_lost_majority |= lacking_count > spare_count
                || (lacking_count > 0 && self.now_ms < self.unreachable_until_ms);
        }
        if self.now_ms % STATUS_INTERVAL_MS < self.settings.step_ms {
            self.poll_statuses()?;
        }
        self.now_ms += self.settings.step_ms;
        Ok(())
    }

    /// Tells the peers of a replica that its connections were closed, or tells both ends of new ones.
    pub(super) fn reset_connections(&mut self, node: NodeId, is_connected: bool) {
        let is_peer =
            |peer: &NodeId| peer.get_slot() != node.get_slot() && self.are_on_one_side(node, *peer);
        for peer in Vec::from_iter(self.list_nodes().into_iter().filter(is_peer)) {
            for (from, to) in
                [(node, peer), (peer, node)].into_iter().take(1 + usize::from(is_connected))
            {
                self.network.send_packet(self.now_ms, Packet { from, to, payload: Payload::Reset });
            }
        }
    }

    fn inject_scheduled_faults(&mut self) {
        while let Some(index) =
            self.delayed_faults.iter().position(|(due_ms, _)| *due_ms <= self.now_ms)
        {
            let (_, fault) = self.delayed_faults.remove(index);
            self.inject_fault(fault);
        }
        if let Some(mut schedule) = self.schedule.take() {
            schedule.inject_due_faults(self);
            self.schedule = Some(schedule);
        }
    }

    fn send_workload(&mut self) {
        let time_ms = self.get_ledger_time_ms();
        for request in self.workload.generate_requests(time_ms, &self.settings, &mut self.rng) {
            if matches!(request, Request::Sign(..)) && self.rng.bool() {
                self.send_with_retries(request);
                continue;
            }
            let signer_index = self.rng.usize(..self.signers.len());
            let call_id = self.send_request(signer_index, request);
            // Now and then the caller of a recent request has gone.
            if self.rng.u8(..10) == 0 {
                let earlier_id = CallId(call_id.0.saturating_sub(self.rng.u64(..8)));
                self.signers[signer_index].receive_input(Input::Abandon([earlier_id].into()));
            }
        }
    }

    fn deliver_packet(&mut self, Packet { from, to, payload }: Packet) -> Result<(), Violation> {
        match (payload, to) {
            (Payload::StoreRequest { process_id, request }, _) => {
                return self.run_store(from, process_id, request);
            }
            (Payload::Frame { connection, frame, .. }, NodeId::Signer(index)) => {
                let slot = from.get_slot().expect("signers have no links to each other");
                let frame = decode(&frame).expect("a replica sends valid frames");
                if self.signers[index].has_connection(connection) {
                    self.signers[index].receive_input(Input::Frame { slot, frame });
                }
            }
            (Payload::Reset, NodeId::Signer(index)) => {
                from.get_slot()
                    .into_iter()
                    .for_each(|slot| self.signers[index].receive_input(Input::LinkReset(slot)));
            }
            (payload, _) => {
                let Some(replica) = self.replicas.get_mut(&to) else { return Ok(()) };
                match (payload, from.get_slot()) {
                    (Payload::Frame { connection, frame, .. }, slot) => {
                        (self.now_ms, from, to, &frame).hash(&mut self.trace_hasher);
                        let get_certificate = || match from {
                            NodeId::Signer(index) => OperatorCertificate {
                                id: self.signers[index].get_certificate(index),
                                ..OperatorCertificate::default()
                            },
                            _ => OperatorCertificate::default(),
                        };
                        let address = slot.map_or(Address::Signer(connection), Address::Replica);
                        let input = ReplicaInput::from_frame(address, get_certificate, &frame);
                        replica.receive_input(input.expect("a node sends valid frames"));
                    }
                    (Payload::Reset, Some(slot)) if slot != replica.slot => {
                        replica.receive_input(ReplicaInput::LinkReset(slot));
                    }
                    (Payload::StoreResponse { process_id, response }, _) => {
                        replica.receive_store_response(process_id, response)
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    fn run_store(
        &mut self,
        caller: NodeId,
        process_id: u64,
        request: StoreRequest,
    ) -> Result<(), Violation> {
        let StoreRequest { address, sequence, operation, .. } = request;
        let store_index = parse_store_index(&address.url);
        let (store, now_ms) = (&mut self.stores[store_index], self.now_ms);
        let connection = StoreConnection { caller, name: address.name };
        let replayed = store.responses.replay_response(connection, &operation);
        let (is_replayed, degradation) = (replayed.is_some(), store.get_degradation(now_ms));
        let is_creation = matches!(operation, StoreOperation::Write { expected_version: None, .. });
        let is_record_write = matches!(
            (address.name, &operation),
            (ObjectName::Record, StoreOperation::Write { .. })
        );
        let transfer_ms = if is_record_write { degradation.record_transfer_ms } else { 0 };
        if let Some(replica) = self.replicas.get_mut(&caller) {
            replica.extend_store_timeout(process_id, sequence, transfer_ms);
        }
        let is_revoked = self.operator.revoked_queries.contains(&split_query(&address.url).1);
        let mut result = replayed.unwrap_or_else(|| match is_revoked {
            true => Ok(StoreResult::Denied("the credentials are revoked".into())),
            false => store.run_operation(now_ms, address.name, operation),
        });
        store.responses.record_response(connection, self.snapshots.len(), &result);
        if is_replayed {
            self.checker.count_event("replayed_store_responses");
        } else if let Ok(StoreResult::Written { .. }) = result {
            trace::set_context(now_ms, Some(NodeId::Store(store_index)));
            tracing::debug!(?caller, "write {}", address.name);
            let content = store.read_object(address.name);
            // A placeholder reads as missing, however often it is created.
            let is_placeholder = matches!(content, Content::Missing);
            if is_creation && !is_placeholder && !store.creations.insert((process_id, sequence)) {
                self.record_recreated_object(store_index);
            }
            if let Content::Head(head) = &content
                && caller.get_slot() != Some(head.id.slot)
            {
                self.checker.stores.record_proxy_write(now_ms, store_index, head);
            }
            self.checker.check_store_write(now_ms, store_index, address.name, content)?;
        }
        if self.rng.u8(..100) < degradation.lost_reply_percent {
            result = Err("the connection was closed before the reply".into());
        }
        let payload =
            Payload::StoreResponse { process_id, response: StoreResponse { sequence, result } };
        let sent_ms = now_ms + self.settings.step_ms + degradation.delay_ms + transfer_ms;
        self.network
            .send_packet(sent_ms, Packet { from: NodeId::Store(store_index), to: caller, payload });
        Ok(())
    }

    fn run_replica(&mut self, node: NodeId) -> Result<(), Violation> {
        let (now_ms, replica) =
            (self.now_ms, self.replicas.get_mut(&node).expect("the node is a replica"));
        if now_ms < replica.suspended_until_ms {
            return Ok(());
        }
        if replica.process.is_none() {
            if let Err(error) = replica.start_process(&self.settings, now_ms, self.rng.fork()) {
                return self.handle_replica_exit(node, Err(error));
            }
            self.reset_connections(node, true);
        }
        let (has_altered_state, replica) =
            (self.checker.causes.has_altered_state, self.get_replica(node));
        let is_altered = replica.truth.is_altered;
        let output = match trace::catch_nested_panic(|| replica.run_step(now_ms)) {
            Ok(output) => output,
            Err(violation)
                if has_altered_state && violation.description.contains("differs from capacity") =>
            {
                self.checker.count_event("replica_stopped_by_assertion");
                self.stop_node(node, Stop::Kill, 0);
                return Ok(());
            }
            Err(violation) => return Err(violation),
        };
        let process_id = replica.process.as_ref().map_or(0, |process| process.id);
        output
            .logged_entries
            .iter()
            .try_for_each(|entry| self.checker.check_logged_entry(now_ms, entry))?;
        for mark in output.committed_marks {
            if self.checker.check_commit(now_ms, mark)? {
                self.record_restore();
            }
        }
        for _ in output.applied_states.iter().filter(|state| state.is_copied) {
            self.checker.count_event("catch_ups");
        }
        output
            .applied_states
            .into_iter()
            .try_for_each(|state| self.checker.check_applied_state(state, is_altered))?;
        for (address, priority, frame) in output.frames {
            self.route_replica_frame(node, address, priority, frame)?;
        }
        for request in output.store_requests {
            self.send_store_request(node, process_id, request);
        }
        output.exit.map_or(Ok(()), |result| self.handle_replica_exit(node, result))
    }

    /// Sends the pending writes of a resumed process. Its original may have sent them too.
    pub(super) fn resend_store_writes(&mut self, node: NodeId) {
        let Some(process) = &self.replicas[&node].process else { return };
        let process_id = process.id;
        for request in Vec::from_iter(process.memory.list_pending_writes().cloned()) {
            let store = &mut self.stores[parse_store_index(&request.address.url)];
            store.creations.insert((process_id, request.sequence));
            self.send_store_request(node, process_id, request);
        }
    }

    fn send_store_request(&mut self, from: NodeId, process_id: u64, request: StoreRequest) {
        let to = NodeId::Store(parse_store_index(&request.address.url));
        let packet = Packet { from, to, payload: Payload::StoreRequest { process_id, request } };
        self.network.send_packet(self.now_ms + self.settings.step_ms, packet);
    }

    fn route_replica_frame(
        &mut self,
        from: NodeId,
        address: Address,
        priority: Priority,
        frame: Bytes,
    ) -> Result<(), Violation> {
        let (receivers, connection) = match address {
            Address::Replica(slot) => {
                (vec![NodeId::Replica(slot), NodeId::ReplicaCopy(slot)], ConnectionId::default())
            }
            Address::Signer(connection) => {
                self.check_reply(&frame)?;
                // A clone that shares its original's connection gets its frames too.
                let indexes = (0..self.signers.len())
                    .filter(|index| self.signers[*index].has_connection(connection));
                (indexes.map(NodeId::Signer).collect(), connection)
            }
            Address::Operator(_) => {
                if let Some(repetition) = self.operator.receive_frame(&frame) {
                    self.get_replica(from).receive_frame(address, &repetition);
                }
                return Ok(());
            }
        };
        self.send_payload(
            self.now_ms + self.settings.step_ms,
            from,
            &receivers,
            Payload::Frame { connection, priority, frame },
        );
        Ok(())
    }

    /// Sends `payload` to those of `receivers` that exist, and that no split separates from `from`.
    fn send_payload(&mut self, sent_ms: u64, from: NodeId, receivers: &[NodeId], payload: Payload) {
        for to in receivers.iter().copied() {
            if (to.get_slot().is_none() || self.replicas.contains_key(&to))
                && self.are_on_one_side(from, to)
            {
                self.network.send_packet(sent_ms, Packet { from, to, payload: payload.clone() });
            }
        }
    }

    /// Checks that the exit has a cause, and restarts the replica.
    fn handle_replica_exit(
        &mut self,
        node: NodeId,
        result: Result<(), ReplicaError>,
    ) -> Result<(), Violation> {
        let replica = &self.replicas[&node];
        let (slot, truth) = (replica.slot, replica.truth);
        if let Err(error) = result {
            let is_diverged = truth.is_altered && matches!(error, ReplicaError::Inconsistent(_));
            let cause = match error {
                ReplicaError::UnsupportedVersion { .. } => Some("its_version"),
                _ if truth.is_disk_failing || truth.is_corrupted => Some("disk_fault"),
                _ if is_diverged => Some("divergence"),
                _ => None,
            };
            tracing::warn!(%error, "the replica exits");
            ensure(cause.is_some(), Property::Stability, || {
                format!("{slot} stopped without a cause: {error}")
            })?;
            self.checker.count_event(&format!("replica_stopped_by_{}", cause.unwrap_or_default()));
            self.exit_errors.push((slot, error.to_string()));
            // A cold start raises the version without waiting for every replica.
            let build = &mut self.get_replica(node).build;
            if cause == Some("its_version") {
                build.max_cluster_version = build.max_cluster_version.max(CLUSTER_VERSION);
            }
            // The next start quarantines the files. A failing disk alone is no cause for that, and
            // can prevent it by failing the write of the metadata.
            let keeps_files = |disk| matches!(read_metadata(&disk), Ok(Some(metadata)) if metadata.damage == Damage::None);
            if error.is_corruption()
                && (!truth.is_disk_failing
                    || (is_diverged && !keeps_files(self.replicas[&node].disk.deep_copy())))
            {
                let (now_ms, truth) = (self.now_ms, &mut self.get_replica(node).truth);
                (truth.may_be_ineligible, truth.lost_data_at_ms) = (true, Some(now_ms));
            }
        }
        let (how, downtime_ms) =
            (choose(&mut self.rng, &[Stop::Kill, Stop::PowerLoss]), self.rng.u64(..500));
        self.stop_node(node, how, downtime_ms);
        Ok(())
    }

    fn run_signer(&mut self, index: usize) -> Result<(), Violation> {
        let (now_ms, signer) = (self.now_ms, &mut self.signers[index]);
        if now_ms < signer.suspended_until_ms {
            return Ok(());
        }
        if signer.process.is_none() && !signer.is_clone {
            signer.start_process(&self.settings, index, now_ms, &mut self.rng);
        }
        let Some(connection) = signer.process.as_ref().map(|process| process.connection) else {
            return Ok(());
        };
        for event in signer.run_step(&self.settings, now_ms, &mut self.rng) {
            match event {
                SignerEvent::Sent(_, SignerMessage::SubmitJob { .. })
                    if now_ms < self.jobs_withheld_until_ms => {}
                SignerEvent::Sent(slot, mut message) => {
                    if let SignerMessage::Submit { sequence, submission, .. }
                    | SignerMessage::SubmitByShortcut { sequence, submission, .. } = &message
                    {
                        tracing::trace!(%slot, sequence, "{:.400}", format!("{submission:?}"));
                    }
                    self.corrupt_job_result(&mut message);
                    let priority = match message {
                        SignerMessage::Heartbeat(_) => Priority::Control,
                        SignerMessage::SubmitJob { .. } => Priority::Bulk,
                        _ => Priority::Log,
                    };
                    let receivers = [NodeId::Replica(slot), NodeId::ReplicaCopy(slot)];
                    self.send_payload(
                        now_ms,
                        NodeId::Signer(index),
                        &receivers,
                        Payload::Frame { connection, priority, frame: encode(&message) },
                    );
                }
                SignerEvent::Answered(call, answer) => {
                    tracing::debug!("{}: {answer}", call.request);
                    self.checker.check_answer(now_ms, &call, &answer)?;
                    self.workload.record_answer(call, answer);
                }
            }
        }
        Ok(())
    }

    fn corrupt_job_result(&mut self, message: &mut SignerMessage) {
        if let SignerMessage::SubmitJob { nodes, .. } = message
            && self.rng.u8(..100) < self.faulty_job_percent
        {
            // The first leaves are the ones that a short run reaches.
            let mut leaf_hashes = nodes.to_vec();
            for _ in 0..8 {
                let index = self.rng.usize(..leaf_hashes.len().min(1024));
                leaf_hashes[index] ^= self.rng.u8(1..);
            }
            *nodes = leaf_hashes.into();
            self.checker.causes.has_faulty_builder = true;
            self.checker.count_event("wrong_summaries");
        }
    }

    fn poll_statuses(&mut self) -> Result<(), Violation> {
        for (node, replica) in &mut self.replicas {
            if replica.poll_status(self.now_ms, &self.checker.history) {
                self.checker.count_event("promotions");
            }
            if let Some(status) = replica.status.as_ref()
                && let Some(mark) = status.applied.filter(|_| status.readiness == Readiness::Ready)
            {
                let logged_at_ms = self.checker.history.get_entry(mark).logged_at_ms;
                self.checker.stores.record_promotion(status.id, logged_at_ms);
            }
            if let Some(status) = replica.status.as_ref().filter(|it| it.catch_up.0.is_some())
                && status.voting_replicas.contains(&status.id.slot)
            {
                self.checker.count_event("partial_voter_statuses");
            }
            replica.status.iter().for_each(|status| {
                tracing::trace!(?node, "{}", super::progress::describe_status(status))
            });
        }
        self.check_seal_has_cause()
    }
}
