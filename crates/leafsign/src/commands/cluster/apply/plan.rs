//! Orders the steps from a cluster's replicas and stores to those of a spec. A pure function, so a
//! rerun continues wherever the cluster is.

use std::fmt;

use leafsign_ledger::reservations::{StoreLayout, compute_store_id};
use leafsign_protocol::{Slot, SlotSet};

/// A head moves only while the other replicas are a majority.
const MIN_TRANSFER_REPLICA_COUNT: usize = 3;

#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Step {
    MoveStores(StoreLayout),
    AddReplica { slot: Slot, head_url: String },
    RemoveReplica(Slot),
}

/// A cluster between two steps.
#[derive(Clone, Debug)]
pub struct ClusterState {
    pub layout: StoreLayout,
    pub ready_slots: SlotSet,
}

/// Returns the steps that lead to `target`, or why one of them would be refused.
pub fn plan_steps(mut state: ClusterState, target: &StoreLayout) -> Result<Vec<Step>, String> {
    let mut steps = Vec::new();
    while let Some((step, layout)) = state.choose_step(target)? {
        if let Step::AddReplica { slot, .. } = step {
            state.ready_slots = state.ready_slots.with_slot(slot);
        }
        state.layout = layout;
        steps.push(step);
    }
    Ok(steps)
}

impl ClusterState {
    /// Returns the first step that is possible, with its result. Replicas that are down go first, since
    /// they weaken every majority and block a move. An addition precedes the removal that it replaces.
    fn choose_step(&self, target: &StoreLayout) -> Result<Option<(Step, StoreLayout)>, String> {
        let (slots, target_slots) = (self.layout.get_slots(), target.get_slots());
        let removed_slots = slots.iter().filter(|slot| !target_slots.contains(*slot));
        let list_removals = |is_ready: bool| {
            let slots =
                removed_slots.clone().filter(move |it| self.ready_slots.contains(*it) == is_ready);
            slots.map(|slot| {
                Ok((Step::RemoveReplica(slot), self.layout.remove_replica(slot, self.ready_slots)?))
            })
        };
        let has_surplus = slots.len() > target_slots.len();
        let is_moved = self.layout.is_equivalent(target);
        let removes_first = has_surplus && (is_moved || slots.len() > MIN_TRANSFER_REPLICA_COUNT);
        let added_slot = target_slots.iter().find(|slot| !slots.contains(*slot));
        let mut candidates = Vec::from_iter(list_removals(false));
        candidates.extend(list_removals(true).filter(|_| removes_first));
        candidates.extend((!is_moved).then(|| self.plan_move(target)));
        // A head outside its final store would have to move again.
        if is_moved || slots.len() < MIN_TRANSFER_REPLICA_COUNT {
            candidates.extend(added_slot.map(|slot| self.plan_addition(slot, target)));
        }
        candidates.extend(list_removals(true).filter(|_| is_moved));
        let index = candidates.iter().position(Result::is_ok).unwrap_or(0);
        candidates.into_iter().nth(index).transpose()
    }

    fn plan_addition(
        &self,
        slot: Slot,
        target: &StoreLayout,
    ) -> Result<(Step, StoreLayout), String> {
        let final_url = target.find_head_url(slot).filter(|url| self.layout.has_record_store(url));
        let head_url = final_url.unwrap_or_else(|| find_least_used_store(&self.layout)).clone();
        let layout = self.layout.add_replica(slot, &head_url)?;
        Ok((Step::AddReplica { slot, head_url }, layout))
    }

    /// A replica that leaves later keeps its store if `target` has that one.
    fn plan_move(&self, target: &StoreLayout) -> Result<(Step, StoreLayout), String> {
        let slots = self.layout.get_slots();
        let unready_slots =
            SlotSet::from_iter(slots.iter().filter(|it| !self.ready_slots.contains(*it)));
        if !unready_slots.is_empty() {
            return Err(format!(
                "a move of the stores needs every replica; repair or remove {unready_slots} first"
            ));
        }
        let can_transfer = slots.len() >= MIN_TRANSFER_REPLICA_COUNT;
        let choose_url = |index: usize| {
            let present_url = self.layout.find_head_url(Slot(index as u8))?;
            let final_url = target.find_head_url(Slot(index as u8)).filter(|_| can_transfer);
            let mut urls = target.record_urls.iter();
            final_url.or(urls.find(|url| is_same_store(url, present_url))).cloned()
        };
        let head_urls =
            (0..slots.get_end()).map(|index| choose_url(index).unwrap_or_default()).collect();
        let mut layout = StoreLayout { record_urls: target.record_urls.clone(), head_urls };
        let placed_slots = layout.get_slots();
        for slot in slots.iter().filter(|slot| !placed_slots.contains(*slot)) {
            layout.head_urls[usize::from(slot.0)] = find_least_used_store(&layout).clone();
        }
        if !can_transfer && (placed_slots != slots || layout.is_equivalent(&self.layout)) {
            return Err(format!(
                "a head moves to another store only in a cluster of {MIN_TRANSFER_REPLICA_COUNT} or more replicas; \
                 keep its store, or add replicas first"
            ));
        }
        layout.check_head_placement()?;
        Ok((Step::MoveStores(layout.clone()), layout))
    }
}

fn is_same_store(url: &str, other_url: &str) -> bool {
    compute_store_id(url) == compute_store_id(other_url)
}

fn find_least_used_store(layout: &StoreLayout) -> &String {
    let count_heads =
        |url: &&String| layout.list_head_urls().filter(|it| is_same_store(it, url)).count();
    layout.record_urls.iter().min_by_key(count_heads).expect("a layout has a store")
}

impl fmt::Display for Step {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::MoveStores(layout) => {
                write!(formatter, "move to the stores {}", layout.record_urls.join(", "))
            }
            Self::AddReplica { slot, head_url } => {
                write!(formatter, "add {slot}, with its head in {head_url}")
            }
            Self::RemoveReplica(slot) => write!(formatter, "remove {slot}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a store. `heads` has one by slot, and `-` for a removed slot.
    fn parse_layout((stores, heads): (&str, &str)) -> StoreLayout {
        let format_url = |name| if name == '-' { String::new() } else { format!("file:///{name}") };
        StoreLayout {
            record_urls: stores.chars().map(format_url).collect(),
            head_urls: heads.chars().map(format_url).collect(),
        }
    }

    fn plan(
        present: (&str, &str),
        down_slots: &[u8],
        target: (&str, &str),
    ) -> Result<String, String> {
        let layout = parse_layout(present);
        let ready_slots =
            down_slots.iter().copied().map(Slot).fold(layout.get_slots(), SlotSet::without_slot);
        let steps = plan_steps(ClusterState { layout, ready_slots }, &parse_layout(target))?;
        let format_step = |step: &Step| match step {
            Step::MoveStores(_) => "move".to_owned(),
            Step::AddReplica { slot, .. } => format!("+{}", slot.0),
            Step::RemoveReplica(slot) => format!("-{}", slot.0),
        };
        Ok(Vec::from_iter(steps.iter().map(format_step)).join(" "))
    }

    const THREE: (&str, &str) = ("abc", "abc");
    const SIX: (&str, &str) = ("abcdef", "abcdef");

    #[test]
    fn moves_the_stores_before_a_growth_and_after_a_shrinkage() {
        assert_eq!(plan(THREE, &[], THREE).unwrap(), "");
        assert_eq!(plan(THREE, &[], SIX).unwrap(), "move +3 +4 +5");
        assert_eq!(plan(SIX, &[], ("abc", "abc---")).unwrap(), "-3 -4 -5 move");
    }

    #[test]
    fn alternates_additions_and_removals_within_seven_replicas() {
        assert_eq!(plan(SIX, &[], ("abcdgh", "abcd--gh")).unwrap(), "move +6 -4 +7 -5");
        assert_eq!(plan(("abcdefg", "abcdefg"), &[], ("abcdefg", "-bcdefga")).unwrap(), "-0 +7");
    }

    #[test]
    fn removes_a_lost_region_first() {
        assert_eq!(plan(THREE, &[2], ("abd", "ab-d")).unwrap(), "-2 move +3");
        assert_eq!(plan(SIX, &[4, 5], ("abcdgh", "abcd--gh")).unwrap(), "-4 -5 move +6 +7");
    }

    #[test]
    fn moves_a_head_only_with_three_replicas() {
        assert_eq!(plan(("a", "a"), &[], ("bcd", "bcd")).unwrap(), "+1 +2 move");
        assert_eq!(plan(THREE, &[], ("d", "d--")).unwrap(), "move -1 -2");
        assert!(plan(("a", "a"), &[], ("b", "b")).unwrap_err().contains("3 or more replicas"));
    }

    #[test]
    fn never_gives_one_store_most_heads() {
        assert_eq!(plan(("abc", "abcabc"), &[], ("abc", "a---bc")).unwrap(), "-1 -2 -3");
        assert_eq!(plan(("abc", "abcabc"), &[], ("abc", "a--ab-c")).unwrap(), "-1 -2 +6 -5");
    }

    #[test]
    fn refuses_to_lose_the_majority_or_to_move_without_a_replica() {
        assert!(
            plan(THREE, &[1], ("abc", "ab-")).unwrap_err().contains("repair or remove ledger-1")
        );
        assert!(plan(THREE, &[1], SIX).unwrap_err().contains("needs every replica"));
    }
}
