//! Orders the steps from a cluster's replicas and stores to those of a spec. A pure function, so a
//! rerun continues wherever the cluster is.

use std::collections::BTreeSet;
use std::fmt;

use leafsign_protocol::operator::{MoveOptions, OperatorRequest};
use leafsign_protocol::{Appended, ChangeTarget, MAX_REPLICA_COUNT, ReplicaChange, Slot, SlotSet};

use super::rule::PlacementRule;
use super::state::{LayoutState, StepError};
use crate::consensus::Regions;
use crate::reservations::{MAX_STORE_COUNT, StoreLayout, compute_store_id, compute_store_ids};

/// A head moves only while the other replicas are a majority.
const MIN_TRANSFER_REPLICA_COUNT: usize = 3;
const NO_ORDER_REMEDY: &str = "No order of the steps avoids that. Exchange a machine with `leafsign cluster \
    replace`, or first apply a spec with a replica and its store in one more region";
const NO_TRANSFER_ORDER_REMEDY: &str = "No order of the transfers avoids that. Keep the heads in their stores \
    with `head_stores`, or give the spec one more store";

#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Step {
    MoveStores(StoreLayout),
    /// Waits for the move that the log already holds.
    FinishMove,
    AddReplica {
        slot: Slot,
        head_url: String,
    },
    RemoveReplica(Slot),
}

/// Steps with the state after the last one, or why the leader would refuse one of them.
type Candidate = Result<(Vec<Step>, LayoutState), StepError>;

#[derive(Clone, Debug)]
pub struct Planner {
    target: StoreLayout,
    rule: PlacementRule,
}

/// A depth-first search over the orders of the steps.
struct Search<'a> {
    planner: &'a Planner,
    /// These may be added in any order, since their numbers are not final yet.
    provisional_slots: SlotSet,
    visited_layouts: BTreeSet<(Vec<String>, Vec<String>, bool)>,
    first_refusal: Option<StepError>,
}

impl Planner {
    /// `regions` has the replicas of `target`, and those of the present ones whose region is known.
    pub fn new(target: StoreLayout, regions: Regions) -> Self {
        Self { rule: PlacementRule::new(Some(&target), regions), target }
    }

    /// Returns the steps that lead from `state` to the target, or why no order of them is possible.
    ///
    /// The log takes new slots only in ascending order. Those of `provisional_slots` are exempt, so the
    /// caller must renumber them in the order of their additions.
    pub fn plan_steps(
        &self,
        state: &LayoutState,
        provisional_slots: SlotSet,
    ) -> Result<Vec<Step>, String> {
        let (slots, target_slots) = (state.get_slots(), self.target.get_slots());
        if let Some(slot) = target_slots.iter().find(|slot| slots.is_removed(*slot)) {
            return Err(format!(
                "another command has removed {slot} meanwhile; run this one again"
            ));
        }
        // An existing layout may have the flaw, and must not keep the operator from adding signers.
        if !self.is_finished(state) {
            self.target.check_head_placement()?;
        }
        let mut state = state.clone();
        // The leaders finish that addition by themselves.
        if let Some(slot) = state.joining_slot.take_if(|slot| target_slots.contains(*slot)) {
            state.ready_slots = state.ready_slots.with_slot(slot);
        }
        let (visited_layouts, first_refusal) = Default::default();
        let mut search =
            Search { planner: self, provisional_slots, visited_layouts, first_refusal };
        search.find_steps(&state).ok_or_else(|| match search.first_refusal {
            Some(refusal) => refusal.describe(NO_ORDER_REMEDY),
            None => format!("no steps lead from {slots} to {target_slots}"),
        })
    }

    /// Returns the request that starts `step`. `addresses` are by slot.
    pub fn create_request(&self, step: &Step, addresses: &[String]) -> Option<OperatorRequest> {
        let change = match step.clone() {
            Step::FinishMove => return None,
            Step::MoveStores(layout) => {
                let slots = Appended(Some(layout.get_slots()));
                let StoreLayout { record_urls, head_urls } = layout;
                let find_index = |url| record_urls.iter().position(|it| it == url).unwrap_or(0);
                let head_stores = head_urls.iter().map(find_index).collect();
                let options = Appended(MoveOptions { head_stores, are_stores_lost: false, slots });
                return Some(OperatorRequest::MoveStores { urls: record_urls, options });
            }
            Step::AddReplica { slot, head_url } => {
                let slots = SlotSet::from_addresses(addresses).iter();
                let addresses =
                    slots.map(|it| (it, addresses[usize::from(it.0)].clone())).collect();
                ReplicaChange::Add { slot, head_url, addresses }
            }
            Step::RemoveReplica(slot) => ReplicaChange::Remove { slot },
        };
        let target = ChangeTarget {
            head_urls: self.target.head_urls.clone(),
            regions: self.rule.get_regions().list_names(),
        };
        Some(OperatorRequest::ChangeReplicas(change, Appended(Some(target))))
    }

    fn is_finished(&self, state: &LayoutState) -> bool {
        self.is_moved(state) && state.get_slots().iter().eq(self.target.get_slots().iter())
    }

    fn is_moved(&self, state: &LayoutState) -> bool {
        state.destination.is_none() && state.layout.is_equivalent(&self.target)
    }

    /// Returns the possible next steps, the preferred one first. Replicas that are down go first, since
    /// they weaken every majority and block a move. An addition precedes the removal that it replaces.
    fn list_candidates(&self, state: &LayoutState, provisional_slots: SlotSet) -> Vec<Candidate> {
        let (slots, target_slots) = (state.get_slots(), self.target.get_slots());
        let list_removals = |is_ready: bool| {
            let removed_slots = slots.iter().filter(|slot| {
                !target_slots.contains(*slot)
                    && state.ready_slots.contains(*slot) == is_ready
                    && state.joining_slot.is_none_or(|joining_slot| joining_slot == *slot)
            });
            self.sort_by_risk(removed_slots.map(|slot| {
                Ok((vec![Step::RemoveReplica(slot)], state.remove_replica(slot, &self.rule)?))
            }))
        };
        if let Err(refusal) = state.check_no_joining_slot() {
            return [list_removals(false), list_removals(true), vec![Err(refusal)]].concat();
        }
        let new_slots = target_slots.iter().filter(|slot| !slots.contains(*slot));
        let next_slot = new_slots.clone().find(|slot| !provisional_slots.contains(*slot));
        let added_slots = new_slots
            .filter(|slot| next_slot.is_none_or(|next_slot| next_slot == *slot))
            .filter(|_| slots.len() < MAX_REPLICA_COUNT);
        let additions = self.sort_by_risk(added_slots.map(|slot| self.plan_addition(state, slot)));
        let is_moved = self.is_moved(state);
        let removes_first = slots.len() > target_slots.len()
            && (is_moved || slots.len() > MIN_TRANSFER_REPLICA_COUNT);
        let moves = Vec::from_iter((!is_moved).then(|| self.plan_moves(state)));
        // With fewer replicas the heads cannot move, but a new head may need a new store.
        let record_move = (!is_moved && slots.len() < MIN_TRANSFER_REPLICA_COUNT)
            .then(|| self.plan_record_move(state));
        let groups = match removes_first {
            true => [list_removals(false), list_removals(true), moves, additions],
            false => [list_removals(false), moves, additions, list_removals(true)],
        };
        groups.into_iter().flatten().chain(record_move).collect()
    }

    /// Puts first the candidates after which the fewest single faults stop signing.
    fn sort_by_risk(&self, candidates: impl Iterator<Item = Candidate>) -> Vec<Candidate> {
        let mut candidates = Vec::from_iter(candidates);
        candidates.sort_by_cached_key(|candidate| {
            candidate.as_ref().map_or(usize::MAX, |(_, it)| {
                self.rule.count_critical_domains(&it.list_possible_heads())
            })
        });
        candidates
    }

    fn plan_addition(&self, state: &LayoutState, slot: Slot) -> Candidate {
        let layout = &state.layout;
        let final_url = self.target.find_head_url(slot).filter(|it| layout.has_record_store(it));
        let head_url = final_url.unwrap_or_else(|| self.choose_store(layout, slot)).clone();
        let next = state.add_replica(slot, &head_url, &self.rule)?;
        Ok((vec![Step::AddReplica { slot, head_url }], next))
    }

    /// Returns the moves to the target's stores. There are several if one alone could give a store most heads.
    fn plan_moves(&self, state: &LayoutState) -> Candidate {
        check_readiness(state)?;
        if state.destination.is_some() && have_same_stores(&state.layout, &self.target) {
            return Ok((vec![Step::FinishMove], state.finish_move()));
        }
        let destination = self.choose_destination(&state.layout)?;
        let (mut steps, mut state) = (Vec::new(), state.clone());
        loop {
            let refusal = match state.move_stores(&destination) {
                Ok(next) => {
                    return Ok(([steps, vec![Step::MoveStores(destination)]].concat(), next));
                }
                Err(refusal) => refusal,
            };
            // If `destination` is possible, at least every second move takes a head to its final store.
            state = find_partial_move(&state, &destination)
                .filter(|_| steps.len() < 2 * MAX_REPLICA_COUNT)
                .ok_or_else(|| StepError::Other(refusal.describe(NO_TRANSFER_ORDER_REMEDY)))?;
            steps.push(Step::MoveStores(state.layout.clone()));
        }
    }

    /// Returns the move that adds the target's stores, and leaves every head where it is.
    fn plan_record_move(&self, state: &LayoutState) -> Candidate {
        check_readiness(state)?;
        let layout = create_intermediate_layout(state.layout.head_urls.clone(), &self.target);
        Ok((vec![Step::MoveStores(layout.clone())], state.move_stores(&layout)?))
    }

    /// Returns `layout` in the target's stores. A replica that leaves later keeps its store if the target has it.
    fn choose_destination(&self, layout: &StoreLayout) -> Result<StoreLayout, StepError> {
        let slots = layout.get_slots();
        let can_transfer = slots.len() >= MIN_TRANSFER_REPLICA_COUNT;
        let choose_url = |index: usize| {
            let present_url = layout.find_head_url(Slot(index as u8))?;
            let final_url = self.target.find_head_url(Slot(index as u8)).filter(|_| can_transfer);
            let mut urls = self.target.record_urls.iter();
            final_url.or(urls.find(|url| is_same_store(url, present_url))).cloned()
        };
        let mut destination = StoreLayout {
            record_urls: self.target.record_urls.clone(),
            head_urls: (0..slots.get_end()).map(|it| choose_url(it).unwrap_or_default()).collect(),
        };
        let placed_slots = destination.get_slots();
        if !can_transfer && (placed_slots != slots || have_same_stores(layout, &destination)) {
            return Err(StepError::Other(format!(
                "a head moves to another store only in a cluster of {MIN_TRANSFER_REPLICA_COUNT} or more replicas; \
                 keep its store, or add replicas first"
            )));
        }
        for slot in slots.iter().filter(|slot| !placed_slots.contains(*slot)) {
            destination = destination.with_head(slot, self.choose_store(&destination, slot));
        }
        Ok(destination)
    }

    /// Returns a temporary store for the head of `slot`: a least used one, in the region with the fewest heads.
    fn choose_store<'a>(&self, layout: &'a StoreLayout, slot: Slot) -> &'a String {
        let regions = self.rule.get_regions();
        let find_region = |url: &str| {
            let is_in_store =
                |it: &Slot| self.target.find_head_url(*it).is_some_and(|it| is_same_store(it, url));
            regions.find_region(self.target.get_slots().iter().find(is_in_store)?)
        };
        let get_rank = |url: &&String| {
            let (heads, region) = (layout.list_head_urls(), find_region(url));
            let store_count = heads.clone().filter(|it| is_same_store(it, url)).count();
            let region_count = heads.filter(|it| find_region(it) == region).count();
            (store_count, region_count, region != regions.find_region(slot))
        };
        layout.record_urls.iter().min_by_key(get_rank).expect("a layout has a store")
    }
}

impl Search<'_> {
    fn find_steps(&mut self, state: &LayoutState) -> Option<Vec<Step>> {
        if self.planner.is_finished(state) {
            return Some(Vec::new());
        }
        let StoreLayout { record_urls, head_urls } = state.layout.clone();
        if !self.visited_layouts.insert((record_urls, head_urls, state.destination.is_some())) {
            return None;
        }
        let candidates = self.planner.list_candidates(state, self.provisional_slots);
        candidates.into_iter().find_map(|candidate| match candidate {
            Ok((steps, next)) => Some([steps, self.find_steps(&next)?].concat()),
            Err(refusal) => {
                self.first_refusal.get_or_insert(refusal);
                None
            }
        })
    }
}

/// Returns the state after a move that takes as many heads as possible to their stores in `destination`.
/// If each of those stores is full, it takes one head to any other store instead.
fn find_partial_move(state: &LayoutState, destination: &StoreLayout) -> Option<LayoutState> {
    let move_head = |layout: &StoreLayout, slot, url: &String| {
        let layout = create_intermediate_layout(layout.with_head(slot, url).head_urls, destination);
        state.move_stores(&layout).ok()
    };
    let heads = state.layout.list_head_urls().zip(destination.list_head_urls());
    let unmoved_heads = Vec::from_iter(
        state.get_slots().iter().zip(heads).filter(|(_, (url, other))| !is_same_store(url, other)),
    );
    let mut next: Option<LayoutState> = None;
    for (slot, (_, final_url)) in &unmoved_heads {
        next = move_head(&next.as_ref().unwrap_or(state).layout, *slot, final_url).or(next);
    }
    let is_awaited = |url: &str| unmoved_heads.iter().any(|(_, (_, it))| is_same_store(it, url));
    let spare_urls = destination.record_urls.iter().chain(&state.layout.record_urls);
    next.or_else(|| {
        let (slot, _) = unmoved_heads.iter().find(|(_, (url, _))| is_awaited(url))?;
        spare_urls.filter(|url| !is_awaited(url)).find_map(|it| move_head(&state.layout, *slot, it))
    })
}

/// Returns a layout with the stores of `head_urls`, and as many of `destination`'s as the limit allows.
fn create_intermediate_layout(head_urls: Vec<String>, destination: &StoreLayout) -> StoreLayout {
    let mut layout = StoreLayout { record_urls: Vec::new(), head_urls };
    layout = layout.resolve_urls(&destination.record_urls);
    for url in layout.clone().list_head_urls().chain(&destination.record_urls) {
        if !layout.has_record_store(url) && layout.record_urls.len() < MAX_STORE_COUNT {
            layout.record_urls.push(url.clone());
        }
    }
    layout.resolve_urls(&layout.record_urls)
}

fn check_readiness(state: &LayoutState) -> Result<(), StepError> {
    match state.get_unready_slots() {
        slots if slots.is_empty() => Ok(()),
        slots => Err(StepError::Other(format!(
            "a move of the stores needs every replica; repair or remove {slots} first"
        ))),
    }
}

fn have_same_stores(first: &StoreLayout, second: &StoreLayout) -> bool {
    compute_store_ids(&first.record_urls) == compute_store_ids(&second.record_urls)
}

fn is_same_store(url: &str, other_url: &str) -> bool {
    compute_store_id(url) == compute_store_id(other_url)
}

impl fmt::Display for Step {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::MoveStores(layout) => {
                write!(formatter, "move to the stores {}", layout.record_urls.join(", "))
            }
            Self::FinishMove => formatter.write_str("finish the move of the stores"),
            Self::AddReplica { slot, head_url } => {
                write!(formatter, "add {slot}, with its head in {head_url}")
            }
            Self::RemoveReplica(slot) => write!(formatter, "remove {slot}"),
        }
    }
}
