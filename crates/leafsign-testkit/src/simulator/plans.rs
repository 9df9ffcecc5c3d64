//! `cluster apply`: the product's planner chooses each step, and the run can stop after any of them.

use fastrand::Rng;
use leafsign_ledger::consensus::{Regions, is_majority};
use leafsign_ledger::layout_change::{LayoutState, Planner, Step};
use leafsign_ledger::reservations::StoreLayout;
use leafsign_ledger::state::CLUSTER_VERSION;
use leafsign_protocol::operator::{OperatorRequest, ReplicaStatus};
use leafsign_protocol::{Appended, ReplicaChange, Slot, SlotSet};

use super::report::{Property, Report, Violation, ensure};
use super::schedule::Schedule;
use super::settings::{Settings, choose};
use super::world::World;

const MACHINE_COUNT: u8 = 9;
/// Covers a catch-up, and the notice before a removal.
const STEP_TIMEOUT_MS: u64 = 20_000;

/// Runs the random faults of `seed`, while the operator starts, cancels and redirects plans.
pub fn run_plan_seed(seed: u64) -> Report {
    let mut rng = Rng::with_seed(seed);
    let settings = Settings {
        replica_count: MACHINE_COUNT,
        configured_slots: Some(SlotSet::from_count(3)),
        store_count: 3,
        first_version: CLUSTER_VERSION,
        ..Settings::generate(&mut rng)
    };
    super::run_scenario(seed, settings, |world| {
        let end_ms = world.now_ms + rng.u64(10_000..30_000);
        world.start_workload();
        // A plan can stop at two replicas, so the schedule omits the faults that those do not tolerate.
        let smallest = Settings { replica_count: 2, ..world.settings.clone() };
        let schedule = Schedule::generate(rng.fork(), &smallest, world.now_ms..end_ms);
        world.operator.is_careless = schedule.is_operator_careless;
        world.schedule = Some(Box::new(schedule));
        let mut planner = None;
        while world.now_ms < end_ms {
            world.run_for(rng.u64(100..1500))?;
            match rng.u8(..8) {
                0..2 => world.take_operator_turn()?,
                2 => world.configure_members(),
                3 => {
                    planner = None;
                    let request =
                        OperatorRequest::ChangeReplicas(ReplicaChange::Cancel, Appended(None));
                    world.notify_any_replica(request);
                }
                _ => {}
            }
            let Some(state) = world.find_layout_state() else { continue };
            let current = planner
                .get_or_insert_with(|| world.create_planner(choose_target(&mut rng, &state)));
            let steps = current.plan_steps(&state, SlotSet::default()).unwrap_or_default();
            // The random faults move the stores, together with the configuration.
            match steps.first().filter(|step| !matches!(step, Step::MoveStores(_))) {
                Some(step) => current
                    .create_request(step, &[])
                    .into_iter()
                    .for_each(|it| world.notify_any_replica(it)),
                None => planner = None,
            }
        }
        world.configure_members();
        Ok(())
    })
}

impl World {
    /// Returns a planner for `target` that knows the regions of the configuration.
    pub fn create_planner(&self, target: StoreLayout) -> Planner {
        let names = Vec::from_iter((0..self.settings.replica_count).map(|it| (it % 3).to_string()));
        Planner::new(target, Regions::from_names(&names))
    }

    /// Runs the next step of `planner` to its end, and returns it. It checks meanwhile that neither one
    /// replica nor one store holds most heads, so both ends of the plan must be like that.
    pub fn run_planned_step(&mut self, planner: &Planner) -> Result<Option<Step>, Violation> {
        let before = self.find_layout_state().expect("a replica leads");
        let steps =
            planner.plan_steps(&before, SlotSet::default()).expect("the change is possible");
        let Some(step) = steps.into_iter().next() else { return Ok(None) };
        if let Some(request) = planner.create_request(&step, &[]) {
            self.call_coordinator(request)?.1.expect("the leader accepts a planned step");
        }
        let is_finished = |state: LayoutState| match &step {
            Step::AddReplica { slot, .. } => {
                state.joining_slot.is_none() && state.ready_slots.contains(*slot)
            }
            Step::RemoveReplica(slot) => !state.get_slots().contains(*slot),
            Step::MoveStores(layout) if !state.layout.is_equivalent(layout) => false,
            Step::MoveStores(_) | Step::FinishMove => {
                state.destination.is_none()
                    && state.get_slots().iter().all(|it| state.ready_slots.contains(it))
            }
        };
        let has_ended = self.run_until(STEP_TIMEOUT_MS, |world| {
            world.find_majority_store().is_some()
                || world.find_layout_state().is_some_and(is_finished)
        })?;
        let url = self.find_majority_store();
        ensure(url.is_none(), Property::Durability, || {
            format!("{url:?} holds most heads in the step {step:?}")
        })?;
        ensure(has_ended, Property::Progress, || {
            format!("the step {step:?} did not finish: {}", self.describe_cluster())
        })?;
        Ok(Some(step))
    }

    pub fn find_layout_state(&self) -> Option<LayoutState> {
        Some(LayoutState::from_statuses(self.find_leader_status()?, self.list_statuses()))
    }

    pub(super) fn find_leader_status(&self) -> Option<&ReplicaStatus> {
        let leader = self.find_leader()?;
        self.list_statuses().find(|status| status.id.slot == leader)
    }

    /// Sends `request` to a random replica, and waits for no reply.
    pub(super) fn notify_any_replica(&mut self, request: OperatorRequest) {
        let slot = self.choose_running_slot();
        if self.find_operated_replica(slot).is_some() {
            self.notify_replica(slot, request);
        }
    }

    /// Returns a store in which most voters have their heads, by their own reports.
    fn find_majority_store(&self) -> Option<&String> {
        let voter_slots = self.find_leader_status()?.membership.0.as_ref()?.voter_slots;
        let statuses = self.list_statuses().filter(|status| voter_slots.contains(status.id.slot));
        let urls = Vec::from_iter(statuses.filter_map(|it| Some(&it.head.0.as_ref()?.url)));
        let count_heads = |url: &String| urls.iter().filter(|other| **other == url).count();
        urls.iter().copied().find(|url| is_majority(count_heads(url), voter_slots.len()))
    }
}

/// Returns the layout of `state`, in which up to three new replicas replace up to two of the present ones.
fn choose_target(rng: &mut Rng, state: &LayoutState) -> StoreLayout {
    let mut target = state.destination.as_ref().unwrap_or(&state.layout).clone();
    let (slots, end) = (Vec::from_iter(state.get_slots().iter()), target.head_urls.len() as u8);
    for slot in end..MACHINE_COUNT.min(end + rng.u8(..4)) {
        let url = &target.record_urls[usize::from(slot) % target.record_urls.len()];
        target = target.with_head(Slot(slot), url);
    }
    for _ in 0..rng.u8(..3) {
        if target.get_slots().len() > 3 {
            target = target.without_slot(choose(rng, &slots));
        }
    }
    target
}
