//! Additions and removals of replicas, by scripts and under the random faults.
//!
//! Every slot of a run has a machine from the start, and a removed one keeps running. So snapshots,
//! clones and restores also hit the replicas that are not added yet, and the former ones.

use fastrand::Rng;
use leafsign_ledger::state::CLUSTER_VERSION;
use leafsign_protocol::operator::OperatorRequest;
use leafsign_protocol::{Appended, MembershipStatus, ReplicaChange, Slot, SlotSet};
use leafsign_signer::core::Input;

use super::fault_kinds::Fault;
use super::network::NodeId;
use super::operator_state::Reply;
use super::report::{Property, Report, Violation, ensure};
use super::schedule::Schedule;
use super::settings::{Build, Settings, choose};
use super::world::World;

const MACHINE_COUNT: u8 = 8;
/// Covers a catch-up, and the notice before a removal.
const CHANGE_TIMEOUT_MS: u64 = 20_000;

/// Runs the random faults of `seed`, while the operator adds and removes random replicas.
pub fn run_member_seed(seed: u64) -> Report {
    let mut rng = Rng::with_seed(seed);
    let settings = Settings {
        replica_count: MACHINE_COUNT,
        configured_slots: Some(SlotSet::from_count(choose(&mut rng, &[3, 3, 4]))),
        first_version: CLUSTER_VERSION,
        ..Settings::generate(&mut rng)
    };
    super::run_scenario(seed, settings, |world| {
        let end_ms = world.now_ms + rng.u64(10_000..30_000);
        world.start_workload();
        // The schedule omits the faults that the smallest cluster of the run does not tolerate.
        let min_count = choose(&mut rng, &[2, 3]);
        let smallest = Settings { replica_count: min_count, ..world.settings.clone() };
        let schedule = Schedule::generate(rng.fork(), &smallest, world.now_ms..end_ms);
        world.operator.is_careless = schedule.is_operator_careless;
        world.schedule = Some(Box::new(schedule));
        while world.now_ms < end_ms {
            world.run_for(rng.u64(100..1500))?;
            if rng.u8(..3) == 0 {
                world.take_operator_turn()?;
            }
            world.request_random_change(&mut rng, min_count.into());
            if rng.u8(..4) == 0 {
                world.configure_members();
            }
        }
        world.configure_members();
        Ok(())
    })
}

impl World {
    /// Returns the cluster's replicas, as the best informed process knows them.
    pub fn get_member_slots(&self) -> SlotSet {
        let Some(configured) = self.settings.configured_slots else {
            return SlotSet::from_count(self.settings.replica_count);
        };
        let processes = self.replicas.values().filter_map(|replica| replica.process.as_ref());
        let replicas = processes.map(|process| &process.memory.replica);
        // After the faults, an idle replica may still know the replicas of a copy's history.
        let latest = replicas.filter(|it| it.get_replicas().is_logged()).max_by_key(|it| {
            (self.schedule.is_none() && it.get_raft().is_leader(), it.get_replicas().get_rank())
        });
        latest.map_or(configured, |replica| replica.get_replicas().slots)
    }

    /// Returns the voters of the last commit, and those of each running log that continues it. A joint
    /// change needs its new set as soon as it is logged.
    pub(super) fn list_voter_sets(&self) -> Vec<SlotSet> {
        let Some(commit) =
            self.checker.last_commit.filter(|_| self.settings.configured_slots.is_some())
        else {
            return vec![self.settings.get_configured_slots()];
        };
        let history = &self.checker.history;
        let processes = self.replicas.values().filter_map(|replica| replica.process.as_ref());
        let ends = processes.filter_map(|it| it.memory.replica.get_raft().get_log().get_last());
        let ends = ends.filter(|end| history.contains(*end) && history.is_ancestor(commit, *end));
        ends.chain([commit]).flat_map(|mark| history.list_deciding_sets(mark)).collect()
    }

    /// Upgrades each added replica that exits because the cluster version has risen before its addition.
    pub(super) fn upgrade_added_replicas(&mut self) {
        let Some(commit) =
            self.checker.last_commit.filter(|_| self.settings.configured_slots.is_some())
        else {
            return;
        };
        let max_cluster_version = self.checker.history.get_outline(commit).cluster_version;
        for slot in self.get_member_slots().iter() {
            let build = self.get_replica(NodeId::Replica(slot)).build;
            if build.max_cluster_version < max_cluster_version {
                self.inject_fault(Fault::InstallBuild {
                    slot,
                    build: Build { max_cluster_version, ..build },
                });
            }
        }
    }

    /// Gives every machine a configuration with the present replicas. Only the signers reload it.
    pub fn configure_members(&mut self) {
        let slots = self.get_member_slots();
        self.settings.configured_slots = Some(slots);
        self.signers.iter_mut().for_each(|it| it.receive_input(Input::ConfiguredSlots(slots)));
    }

    /// Returns the addition of `slot`, whose head goes to the store that its configuration names.
    pub fn create_addition(&self, slot: Slot) -> ReplicaChange {
        let config = self.settings.create_replica_config(
            slot,
            Default::default(),
            self.get_configured_store_set(),
        );
        let head_url = config.get_store_layout().get_head_address(slot).url.to_string();
        ReplicaChange::Add { slot, head_url, addresses: Default::default() }
    }

    /// Returns once the log holds `change`, or refuses it.
    pub fn start_change(&mut self, change: ReplicaChange) -> Result<Reply, Violation> {
        Ok(self.call_coordinator(OperatorRequest::ChangeReplicas(change, Appended(None)))?.1)
    }

    /// Waits until exactly `slots` vote, and all of them are ready.
    pub fn wait_for_members(&mut self, slots: SlotSet) -> Result<(), Violation> {
        let is_finished = |world: &Self| {
            world.find_membership().is_some_and(|it| {
                it.replicas.slots == slots && it.voter_slots.iter().eq(slots.iter())
            }) && world.are_all_replicas_ready()
        };
        ensure(self.run_until(CHANGE_TIMEOUT_MS, is_finished)?, Property::Progress, || {
            format!("the replicas did not become {slots}: {}", self.describe_cluster())
        })
    }

    fn find_membership(&self) -> Option<&MembershipStatus> {
        self.find_leader_status()?.membership.0.as_ref()
    }

    /// It waits for no reply, so requests overlap, and the leader must refuse the unsafe ones.
    fn request_random_change(&mut self, rng: &mut Rng, min_count: usize) {
        let Some(membership) = self.find_membership() else { return };
        let slots = membership.replicas.slots;
        // The leader can finish a removal that its status still shows, and then accept the next one.
        let remaining_slots =
            membership.leaving_slot.into_iter().fold(slots, SlotSet::without_slot);
        let next_slot = Slot(slots.get_end() as u8);
        let change = match next_slot.0 < MACHINE_COUNT && rng.usize(..6) >= slots.len() - 1 {
            true => self.create_addition(next_slot),
            false if remaining_slots.len() > min_count => {
                ReplicaChange::Remove { slot: choose(rng, &Vec::from_iter(slots.iter())) }
            }
            false => return,
        };
        self.notify_any_replica(OperatorRequest::ChangeReplicas(change, Appended(None)));
    }
}
