//! No step of a change gives one failure domain most heads (C4).

use std::collections::BTreeMap;

use leafsign_protocol::{Slot, SlotSet, is_mutant};

use crate::consensus::Regions;
use crate::reservations::{StoreLayout, compute_store_id};

/// A replica, and the ID of a store in which its head may be.
pub(super) type PlacedHead = (Slot, u64);

/// What one fault can stop or roll back.
#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd)]
enum FailureDomain {
    Replica(Slot),
    Store(u64),
    Region(String),
}

/// By domain, the slots whose heads it may hold.
type DomainSlots = BTreeMap<FailureDomain, SlotSet>;

#[derive(Clone, Debug, Default)]
pub struct PlacementRule {
    regions: Regions,
    /// Those that hold most heads in the layout that the operator has asked for.
    target_domains: Vec<FailureDomain>,
}

impl PlacementRule {
    /// Without a `target`, only a domain that already holds most heads may hold them after a step.
    pub fn new(target: Option<&StoreLayout>, regions: Regions) -> Self {
        let rule = Self { regions, target_domains: Vec::new() };
        let heads = Vec::from_iter(target.into_iter().flat_map(list_heads));
        Self { target_domains: rule.list_majorities(&heads, SlotSet::default()), ..rule }
    }

    /// Fails if a domain holds most of the `next` heads, but neither most `present` ones nor the target's.
    pub(super) fn check_step(
        &self,
        present: &[PlacedHead],
        next: &[PlacedHead],
        describe_store: impl FnOnce(u64) -> String,
    ) -> Result<(), String> {
        let added_slots =
            collect_slots(present).iter().fold(collect_slots(next), SlotSet::without_slot);
        let present_domains = self.list_majorities(present, SlotSet::default());
        let refused = self.list_majorities(next, added_slots).into_iter().find(|domain| {
            !present_domains.contains(domain) && !self.target_domains.contains(domain)
        });
        let name = match refused.filter(|_| !is_mutant!(AllowsMajorityInOneDomain)) {
            None => return Ok(()),
            Some(FailureDomain::Replica(slot)) => {
                return Err(format!(
                    "{slot} is the only replica, so the loss of its disk loses bindings, and its rollback can \
                     reuse leaves"
                ));
            }
            Some(FailureDomain::Store(store_id)) => describe_store(store_id),
            Some(FailureDomain::Region(name)) => format!("region {name}"),
        };
        Err(format!(
            "{name} holds most heads, so its failure stops signing, and its rollback can reuse leaves"
        ))
    }

    /// Returns the count of the domains whose failure leaves no majority of `heads`.
    pub(super) fn count_critical_domains(&self, heads: &[PlacedHead]) -> usize {
        let (domains, slots) = (self.group_slots(heads, SlotSet::default()), collect_slots(heads));
        domains.values().filter(|members| 2 * members.len() >= slots.len()).count()
    }

    pub(super) fn get_regions(&self) -> &Regions {
        &self.regions
    }

    fn list_majorities(&self, heads: &[PlacedHead], added_slots: SlotSet) -> Vec<FailureDomain> {
        let (mut domains, slots) = (self.group_slots(heads, added_slots), collect_slots(heads));
        domains.retain(|_, members| slots.has_majority(members.iter()));
        domains.into_keys().collect()
    }

    /// A slot of `added_slots` whose region is unknown counts in every region, since it may be in any.
    fn group_slots(&self, heads: &[PlacedHead], added_slots: SlotSet) -> DomainSlots {
        let (mut domains, slots) = (DomainSlots::new(), collect_slots(heads));
        let mut add_slot = |domain, slot| {
            let members = domains.entry(domain).or_default();
            *members = members.with_slot(slot);
        };
        for &(slot, store_id) in heads {
            add_slot(FailureDomain::Replica(slot), slot);
            add_slot(FailureDomain::Store(store_id), slot);
            let is_unknown = added_slots.contains(slot) && self.regions.find_region(slot).is_none();
            let neighbors = slots.iter().filter(|other| is_unknown || *other == slot);
            for region in neighbors.filter_map(|other| self.regions.find_region(other)) {
                add_slot(FailureDomain::Region(region.into()), slot);
            }
        }
        domains
    }
}

pub(super) fn list_heads(layout: &StoreLayout) -> impl Iterator<Item = PlacedHead> {
    layout.get_slots().iter().zip(layout.list_head_urls().map(|url| compute_store_id(url)))
}

fn collect_slots(heads: &[PlacedHead]) -> SlotSet {
    heads.iter().map(|(slot, _)| *slot).collect()
}
