//! Chooses the new ledgers' slots together with the order of the steps.
//!
//! The log takes new slots only in ascending order, and a ledger's certificate names its slot. So the
//! steps are ordered first, and the slots are numbered by that order.

use std::collections::BTreeSet;

use anyhow::{Context, anyhow, ensure};
use leafsign_ledger::consensus::Regions;
use leafsign_ledger::layout_change::{LayoutState, Planner, Step};
use leafsign_ledger::reservations::{StoreLayout, compute_store_id};
use leafsign_protocol::{REMOVED_ADDRESS, Slot, SlotSet};

use crate::deployment::{HeadPlacement, Spec, change_slots};

/// A cluster before a change.
pub struct Origin<'a> {
    pub state: LayoutState,
    /// By slot, of the log's replicas and of those that an earlier run meant to add.
    pub addresses: &'a [String],
    /// By slot, as the leader knows them.
    pub regions: &'a [String],
    pub heads: &'a HeadPlacement,
}

pub struct Plan {
    /// With its final slots.
    pub spec: Spec,
    pub planner: Planner,
    pub steps: Vec<Step>,
}

impl Origin<'_> {
    /// Keeps the slots that an earlier run has given out, unless only new ones allow a safe order.
    pub fn plan_change(&self, spec: &Spec) -> anyhow::Result<Plan> {
        let slots = self.state.get_slots();
        let keep_logged = |(slot, address): (u8, &String)| match slots.contains(Slot(slot)) {
            true => address.clone(),
            false => REMOVED_ADDRESS.to_owned(),
        };
        let logged_addresses = Vec::from_iter((0..=u8::MAX).zip(self.addresses).map(keep_logged));
        self.plan_with_addresses(spec, self.addresses)
            .or_else(|error| self.plan_with_addresses(spec, &logged_addresses).map_err(|_| error))
    }

    /// Each ledger of `spec` that `addresses` has keeps that slot.
    fn plan_with_addresses(&self, spec: &Spec, addresses: &[String]) -> anyhow::Result<Plan> {
        if spec.has_stated_slots()
            && let Ok(plan) = self.create_plan(spec, addresses, false)
        {
            return Ok(plan);
        }
        let draft = self.create_plan(spec, addresses, true)?;
        ensure!(
            !spec.has_stated_slots(),
            "refused: the new ledgers must be added in another order than that of their slots; remove every \
             `slot` from the spec"
        );
        let draft_addresses = draft.spec.list_ledger_addresses();
        let new_addresses = draft.steps.iter().filter_map(|step| match step {
            Step::AddReplica { slot, .. } if usize::from(slot.0) >= addresses.len() => {
                Some(&draft_addresses[usize::from(slot.0)])
            }
            _ => None,
        });
        self.create_plan(
            spec,
            &Vec::from_iter(addresses.iter().chain(new_addresses).cloned()),
            false,
        )
    }

    /// With `may_reorder`, the steps may add the ledgers that `addresses` lacks in any order.
    fn create_plan(
        &self,
        spec: &Spec,
        addresses: &[String],
        may_reorder: bool,
    ) -> anyhow::Result<Plan> {
        let spec = spec.with_slots(change_slots, addresses)?.with_heads(self.heads)?;
        let new_slots = spec.get_slots().iter().filter(|it| usize::from(it.0) >= addresses.len());
        let provisional_slots = SlotSet::from_iter(new_slots.filter(|_| may_reorder));
        let target = spec.get_store_layout();
        let regions = self.merge_regions(&target, &spec.list_ledger_regions());
        let planner = Planner::new(target, regions);
        let steps = planner.plan_steps(&self.state, provisional_slots);
        Ok(Plan { steps: steps.map_err(|cause| anyhow!(cause)).context("refused")?, spec, planner })
    }

    /// A leaving replica whose region the leader does not know is in the region of its head's store.
    fn merge_regions(&self, target: &StoreLayout, target_regions: &[String]) -> Regions {
        let mut regions = Regions::from_names(target_regions);
        regions.add_missing(&Regions::from_names(self.regions));
        let find_store_region = |url: &String| {
            let heads = target.head_urls.iter().zip(target_regions).filter(|(head_url, _)| {
                !head_url.is_empty() && compute_store_id(head_url) == compute_store_id(url)
            });
            let mut names = BTreeSet::from_iter(heads.map(|(_, name)| name.clone()));
            names.pop_first().filter(|_| names.is_empty())
        };
        let mut names = regions.list_names();
        names.resize(names.len().max(self.state.layout.head_urls.len()), String::new());
        for (name, url) in names.iter_mut().zip(&self.state.layout.head_urls) {
            if name.is_empty() {
                *name = find_store_region(url).unwrap_or_default();
            }
        }
        Regions::from_names(&names)
    }
}
