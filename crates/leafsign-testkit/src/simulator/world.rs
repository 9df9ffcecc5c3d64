//! The machines, the network and the clients, advanced together in steps of simulated time.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hasher};

use fastrand::Rng;
use leafsign_protocol::Slot;
use leafsign_protocol::operator::{ReplicaStatus, Role};
use leafsign_protocol::signer::Readiness;
use leafsign_signer::core::{CallId, CoreMetrics};

use super::call::{Answer, Request};
use super::checker::Checker;
use super::fault_kinds::Fault;
use super::network::{Network, NodeId};
use super::operator_state::Operator;
use super::replica::ReplicaMachine;
use super::report::{Counters, Report, Violation};
use super::settings::{Build, Settings};
use super::signer::SignerMachine;
use super::snapshot::{Snapshot, Split};
use super::store::{STORE_COUNT, STORE_SETS, Store};
use super::workload::Workload;

/// Chooses faults from the state of the world, at the start of each step.
pub(super) trait FaultSource {
    fn inject_due_faults(&mut self, world: &mut World);
}

pub struct World {
    pub settings: Settings,
    /// The true time since the start of the run.
    pub now_ms: u64,
    pub(super) rng: Rng,
    pub(super) network: Network,
    /// Each slot's machine, then the copies of the current split.
    pub(super) replicas: BTreeMap<NodeId, ReplicaMachine>,
    /// The configured signers, then the clones.
    pub(super) signers: Vec<SignerMachine>,
    pub(super) stores: Vec<Store>,
    pub(super) workload: Workload,
    pub(super) operator: Operator,
    pub(super) schedule: Option<Box<dyn FaultSource>>,
    /// With the time at which each is due.
    pub(super) delayed_faults: Vec<(u64, Fault)>,
    pub(super) snapshots: Vec<Snapshot>,
    pub(super) split: Option<Split>,
    /// The percentage of finished tree jobs that get a wrong root.
    pub(super) faulty_job_percent: u8,
    pub(super) jobs_withheld_until_ms: u64,
    pub(super) checker: Checker,
    /// Until this time, some replica may be out of contact with another one that runs.
    pub(super) unreachable_until_ms: u64,
    /// Until this time, a replica may take an intact store for a failed one.
    pub(super) store_failure_until_ms: u64,
    /// Whether, at any time, a replica lacked a vote and the others may have lacked a quorum.
    pub(super) may_have_lost_majority: bool,
    /// The errors with which replicas have exited.
    pub(super) exit_errors: Vec<(Slot, String)>,
    pub(super) overwritten_pieces: Vec<OverwrittenPiece>,
    pub(super) trace_hasher: DefaultHasher,
}

impl World {
    pub(super) fn new(seed: u64, settings: Settings) -> Self {
        let mut rng = Rng::with_seed(!seed);
        let build = Build { max_cluster_version: settings.first_version, ..Build::default() };
        let store_set = settings.get_first_store_set();
        let create_replica =
            |slot| (NodeId::Replica(slot), ReplicaMachine::new(slot, build, store_set));
        Self {
            now_ms: 0,
            network: Network::new(rng.fork(), settings.max_latency_ms),
            rng,
            replicas: (0..settings.replica_count).map(Slot).map(create_replica).collect(),
            signers: (0..settings.signer_count).map(|_| SignerMachine::default()).collect(),
            stores: vec![Store::default(); STORE_COUNT],
            workload: Workload::default(),
            operator: Operator::new(store_set),
            schedule: None,
            delayed_faults: Vec::new(),
            snapshots: Vec::new(),
            split: None,
            faulty_job_percent: settings.faulty_job_percent,
            jobs_withheld_until_ms: 0,
            checker: Checker::new(&settings),
            unreachable_until_ms: 0,
            store_failure_until_ms: 0,
            may_have_lost_majority: true,
            exit_errors: Vec::new(),
            overwritten_pieces: Vec::new(),
            trace_hasher: DefaultHasher::new(),
            settings,
        }
    }

    /// Starts the clients that send random requests.
    pub fn start_workload(&mut self) {
        self.workload.is_running = true;
    }

    pub fn run_for(&mut self, duration_ms: u64) -> Result<(), Violation> {
        self.run_until(duration_ms, |_| false).map(drop)
    }

    /// Runs until `is_done` holds or `timeout_ms` has passed, and returns whether it holds.
    pub fn run_until(
        &mut self,
        timeout_ms: u64,
        mut is_done: impl FnMut(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let deadline_ms = self.now_ms + timeout_ms;
        while !is_done(self) {
            if self.now_ms >= deadline_ms {
                return Ok(false);
            }
            self.run_step()?;
        }
        Ok(true)
    }

    /// Sends `request` to a signer without waiting for the answer.
    pub fn send_request(&mut self, signer_index: usize, request: Request) -> CallId {
        let call = self.workload.create_call(self.now_ms, request);
        let call_id = call.id;
        self.checker.record_call(&call);
        self.signers[signer_index].receive_call(call);
        call_id
    }

    /// Sends `request` to a signer, and returns its answer unless `timeout_ms` passes first.
    pub fn call_signer(
        &mut self,
        signer_index: usize,
        request: Request,
        timeout_ms: u64,
    ) -> Result<Option<Answer>, Violation> {
        let call_id = self.send_request(signer_index, request);
        self.workload.awaited_answers.insert(call_id, None);
        self.run_until(timeout_ms, |world| world.workload.awaited_answers[&call_id].is_some())?;
        Ok(self.workload.awaited_answers.remove(&call_id).flatten())
    }

    /// Returns a sign request with a new ID and the admin token.
    pub fn create_sign_request(&mut self, key_name: &str) -> Request {
        self.workload.create_sign_request(key_name, super::ADMIN_TOKEN)
    }

    /// Returns the bytes of all log entries, proposals and copies that replicas have sent each other.
    pub fn get_bulk_len(&self) -> u64 {
        self.network.data_len
    }

    /// Returns the part of [`Self::get_bulk_len`] that `from` has sent to `to`.
    pub fn get_link_bulk_len(&self, from: NodeId, to: NodeId) -> u64 {
        self.network.get_link_data_len(from, to)
    }

    /// Returns the bytes of all files of `slot`.
    pub fn get_disk_len(&self, slot: Slot) -> u64 {
        self.replicas[&NodeId::Replica(slot)].disk.get_used_len()
    }

    /// Adds the signer's certificate to the revocations in the files of `slot`, until that restarts.
    pub fn revoke_signer(&mut self, signer_index: usize, slot: Slot) {
        let serial_numbers =
            [self.signers[signer_index].get_certificate(signer_index).serial_number].into();
        let revoked = leafsign_protocol::operator::RevokedCertificates {
            serial_numbers,
            ..Default::default()
        };
        self.get_replica(NodeId::Replica(slot))
            .receive_input(leafsign_ledger::replica::Input::Revocations(revoked.into()));
    }

    /// Gives the signer a new certificate.
    pub fn renew_signer(&mut self, signer_index: usize) {
        self.signers[signer_index].renewal_count += 1;
    }

    pub fn get_counters(&self) -> &Counters {
        &self.checker.counters
    }

    pub fn list_exit_errors(&self) -> &[(Slot, String)] {
        &self.exit_errors
    }

    pub fn list_slots(&self) -> Vec<Slot> {
        (0..self.settings.replica_count).map(Slot).collect()
    }

    /// Returns the replicas and the signers, copies and clones included.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.replicas.keys().copied().chain((0..self.signers.len()).map(NodeId::Signer)).collect()
    }

    /// Returns the stores of every configuration so far.
    pub fn list_stores(&self) -> Vec<NodeId> {
        let indexes = self.operator.store_sets.iter().flat_map(|store_set| STORE_SETS[*store_set]);
        BTreeSet::from_iter(indexes).into_iter().map(|index| NodeId::Store(*index)).collect()
    }

    pub fn list_endpoints(&self) -> Vec<NodeId> {
        [self.list_nodes(), self.list_stores()].concat()
    }

    /// Returns the recent status of each replica that runs, on the side that the operator works on.
    pub fn list_statuses(&self) -> impl Iterator<Item = &ReplicaStatus> {
        let nodes =
            self.get_member_slots().iter().filter_map(|slot| self.find_operated_replica(slot));
        nodes.filter_map(|node| self.replicas[&node].status.as_ref())
    }

    /// Returns the replica that a signer submits to.
    pub fn find_home(&self, signer_index: usize) -> Option<Slot> {
        self.get_signer_metrics(signer_index)?.home
    }

    /// Returns `None` while the signer does not run.
    pub fn get_signer_metrics(&self, signer_index: usize) -> Option<CoreMetrics> {
        Some(self.signers[signer_index].process.as_ref()?.core.get_metrics())
    }

    pub fn find_leader(&self) -> Option<Slot> {
        self.list_statuses()
            .find_map(|status| status.leader.filter(|_| status.role == Role::Leader))
    }

    pub fn are_all_replicas_ready(&self) -> bool {
        self.count_ready_replicas() == self.get_member_slots().len()
    }

    /// Returns the explanation of a replica that reports a seal, unless another one is ready.
    pub fn find_seal(&self) -> Option<&str> {
        let seal = self.list_statuses().find_map(|status| match &status.readiness {
            Readiness::Sealed(description) => Some(description.as_str()),
            _ => None,
        });
        seal.filter(|_| self.count_ready_replicas() == 0)
    }

    pub(super) fn count_ready_replicas(&self) -> usize {
        self.list_statuses().filter(|status| status.readiness == Readiness::Ready).count()
    }

    pub(super) fn get_replica(&mut self, node: NodeId) -> &mut ReplicaMachine {
        self.replicas.get_mut(&node).expect("the node is a replica")
    }

    pub(super) fn into_report(mut self, mut violation: Option<Violation>) -> Report {
        if let Some(violation) = &mut violation {
            violation.description += &format!(" (at {} ms)", self.now_ms);
            tracing::error!("{violation}");
        }
        let mut counters = std::mem::take(&mut self.checker.counters);
        counters.insert("simulated_ms".into(), self.now_ms);
        Report { violation, counters, trace_digest: self.trace_hasher.finish() }
    }
}

/// What a misdirected write has replaced.
#[derive(Clone, Debug)]
pub(super) struct OverwrittenPiece {
    pub offset: u64,
    pub original: Vec<u8>,
    pub written: Vec<u8>,
}
