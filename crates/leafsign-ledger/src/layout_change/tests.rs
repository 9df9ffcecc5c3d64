use leafsign_protocol::{Slot, SlotSet};

use super::*;
use crate::consensus::Regions;
use crate::reservations::StoreLayout;

/// The stores, and the store of each slot's head. Each letter is a store, and `-` is a removed slot.
type Layout<'a> = (&'a str, &'a str);

const THREE: Layout = ("abc", "abc");
const SIX: Layout = ("abcdef", "abcdef");

fn parse_layout((stores, heads): Layout) -> StoreLayout {
    let format_url = |name| if name == '-' { String::new() } else { format!("file:///{name}") };
    StoreLayout {
        record_urls: stores.chars().map(format_url).collect(),
        head_urls: heads.chars().map(format_url).collect(),
    }
}

fn parse_regions(names: &str) -> Regions {
    Regions::from_names(&Vec::from_iter(names.chars().map(String::from)))
}

fn create_state(layout: Layout, down_slots: &[u8]) -> LayoutState {
    let state = LayoutState::new(parse_layout(layout));
    let ready_slots =
        down_slots.iter().copied().map(Slot).fold(state.ready_slots, SlotSet::without_slot);
    LayoutState { ready_slots, ..state }
}

/// A move is shown as the stores of its heads.
fn format_steps(steps: Vec<Step>) -> String {
    let format_step = |step: &Step| match step {
        Step::MoveStores(layout) => layout.list_head_urls().map(|url| &url[8..]).collect(),
        Step::FinishMove => "finish".to_owned(),
        Step::AddReplica { slot, .. } => format!("+{}", slot.0),
        Step::RemoveReplica(slot) => format!("-{}", slot.0),
    };
    Vec::from_iter(steps.iter().map(format_step)).join(" ")
}

fn plan_from_state(state: &LayoutState, target: Layout, regions: &str) -> Result<String, String> {
    let planner = Planner::new(parse_layout(target), parse_regions(regions));
    planner.plan_steps(state, SlotSet::default()).map(format_steps)
}

fn plan(present: Layout, down_slots: &[u8], target: Layout) -> Result<String, String> {
    plan_from_state(&create_state(present, down_slots), target, "")
}

/// The new slots may be added in any order.
fn plan_with_provisional_slots(present: Layout, down_slots: &[u8], target: Layout) -> String {
    let slots = (present.1.len()..target.1.len()).map(|index| Slot(index as u8)).collect();
    let planner = Planner::new(parse_layout(target), Regions::default());
    format_steps(planner.plan_steps(&create_state(present, down_slots), slots).unwrap())
}

#[test]
fn moves_the_stores_before_a_growth_and_after_a_shrinkage() {
    assert_eq!(plan(THREE, &[], THREE).unwrap(), "");
    assert_eq!(plan(THREE, &[], SIX).unwrap(), "abc +3 +4 +5");
    assert_eq!(plan(SIX, &[], ("abc", "abc---")).unwrap(), "-3 -4 -5 abc");
}

#[test]
fn alternates_additions_and_removals_within_seven_replicas() {
    assert_eq!(plan(SIX, &[], ("abcdgh", "abcd--gh")).unwrap(), "abcdgh +6 -4 +7 -5");
    assert_eq!(plan(("abcdefg", "abcdefg"), &[], ("abcdefg", "-bcdefga")).unwrap(), "-0 +7");
}

#[test]
fn removes_a_lost_region_first() {
    assert_eq!(plan(THREE, &[2], ("abd", "ab-d")).unwrap(), "-2 ab +3");
    assert_eq!(plan(SIX, &[4, 5], ("abcdgh", "abcd--gh")).unwrap(), "-4 -5 abcd +6 +7");
}

#[test]
fn moves_a_head_only_with_three_replicas() {
    assert_eq!(plan(("a", "a"), &[], ("bcd", "bcd")).unwrap(), "+1 +2 bcd");
    assert_eq!(plan(THREE, &[], ("d", "d--")).unwrap(), "ddd -1 -2");
    assert_eq!(plan(("ab", "ab"), &[], ("cde", "cde")).unwrap(), "ab +2 cde");
    assert!(plan(("a", "a"), &[], ("b", "b")).unwrap_err().contains("3 or more replicas"));
}

#[test]
fn never_gives_one_store_most_heads() {
    assert_eq!(plan(("abc", "abcabc"), &[], ("abc", "a---bc")).unwrap(), "-1 -2 -3");
    assert_eq!(plan(("abc", "abcabc"), &[], ("abc", "a--ab-c")).unwrap(), "-1 -2 +6 -5");
    let refusal = plan(("ab", "abab"), &[], ("ab", "-baba")).unwrap_err();
    assert!(
        refusal.contains("holds most heads") && refusal.contains("cluster replace"),
        "{refusal}"
    );
}

#[test]
fn never_gives_one_region_most_replicas() {
    let state = create_state(SIX, &[]);
    let steps = plan_from_state(&state, ("bdf", "-b-d-f"), "xxyyzz").unwrap();
    assert_eq!(steps, "-0 -2 -4 bdf");
    let four = create_state(("abcd", "abcd"), &[]);
    let refusal = plan_from_state(&four, ("abcd", "-bcda"), "xxyyx").unwrap_err();
    assert!(refusal.contains("region x holds most heads"), "{refusal}");
}

#[test]
fn keeps_two_replicas_while_it_replaces_two_of_three() {
    let target = ("abc", "-b-ac");
    assert_eq!(plan(THREE, &[2], target).unwrap(), "+3 -0 -2 +4");
    assert_eq!(plan_with_provisional_slots(THREE, &[2], target), "-2 +4 +3 -0");
    assert_eq!(plan(("a", "aaa"), &[2], ("a", "---aaa")).unwrap(), "-2 +3 +4 -0 +5 -1");
}

#[test]
fn orders_the_additions_before_their_slots_are_numbered() {
    let seven = ("abc", "abcaabc");
    assert!(plan(THREE, &[], seven).unwrap_err().contains("holds most heads"));
    assert_eq!(plan_with_provisional_slots(THREE, &[], seven), "+3 +5 +6 +4");
}

#[test]
fn splits_a_move_whose_transfers_could_meet_in_one_store() {
    assert_eq!(plan(THREE, &[], ("bcd", "bcd")).unwrap(), "abd acd bcd");
    assert_eq!(plan(THREE, &[], ("abcd", "bac")).unwrap(), "dbc dac bac");
    assert_eq!(plan(("abc", "aab"), &[], THREE).unwrap(), "aac abc");
    let refusal = plan(THREE, &[], ("abc", "bac")).unwrap_err();
    assert!(
        refusal.contains("holds most heads") && refusal.contains("one more store"),
        "{refusal}"
    );
}

#[test]
fn counts_the_heads_of_a_replaced_move_once_they_may_have_left() {
    for may_transfer_heads in [false, true] {
        let mut state = create_state(("def", "abc"), &[]);
        state.set_destination(parse_layout(("def", "def")), may_transfer_heads);
        assert_eq!(state.move_stores(&parse_layout(("efg", "efg"))).is_err(), may_transfer_heads);
        assert!(state.move_stores(&parse_layout(THREE)).is_ok());
    }
}

#[test]
fn removes_a_lost_replica_during_a_move() {
    let mut state = create_state(("def", "abc"), &[2]);
    state.set_destination(parse_layout(("def", "def")), true);
    assert_eq!(plan_from_state(&state, ("def", "de-f"), "").unwrap(), "-2 finish +3");
}

#[test]
fn removes_a_replica_that_never_voted_before_any_other() {
    let state =
        LayoutState { joining_slot: Some(Slot(3)), ..create_state(("abc", "abca"), &[2, 3]) };
    assert_eq!(plan_from_state(&state, ("abc", "ab--c"), "").unwrap(), "-3 -2 +4");
}

#[test]
fn counts_a_new_replica_of_an_unknown_region_in_every_region() {
    let state = create_state(("abcde", "abcd"), &[]);
    let add_replica = |regions| {
        state.add_replica(Slot(4), "file:///e", &PlacementRule::new(None, parse_regions(regions)))
    };
    assert_eq!(
        ["", "xxyzy", "xxyz", "xxyzx"].map(|it| add_replica(it).is_ok()),
        [true, true, false, false]
    );
}

#[test]
fn refuses_to_lose_the_majority_or_to_move_without_a_replica() {
    assert!(plan(THREE, &[1], ("abc", "ab-")).unwrap_err().contains("repair or remove ledger-1"));
    assert!(plan(THREE, &[1], SIX).unwrap_err().contains("needs every replica"));
}

#[test]
fn refuses_a_target_with_a_removed_slot() {
    let refusal = plan(("abc", "ab--c"), &[], ("abc", "ab-c")).unwrap_err();
    assert!(refusal.contains("another command has removed ledger-3"), "{refusal}");
}
