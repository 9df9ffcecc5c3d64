//! Additions and removals of voters (C1).

use leafsign_protocol::{Slot, SlotSet};

use super::group::Group;

const ALL: [usize; 4] = [0, 1, 2, 3];

fn create_group() -> Group {
    let mut group = Group::new(4, true);
    assert!(group.run_election(0, &ALL));
    group
}

/// Gives the leader 0 `target_slots`, and runs the processes `indexes` for `heartbeat_count` heartbeats.
fn run_change(
    group: &mut Group,
    target_slots: Option<SlotSet>,
    indexes: &[usize],
    heartbeat_count: usize,
) {
    group.call_raft(0, |raft, _| raft.set_target_slots(target_slots));
    for _ in 0..heartbeat_count {
        group.expire_timer(0);
        group.run_until_idle(indexes);
    }
}

fn list_voter_slots(group: &Group, index: usize) -> Vec<u8> {
    group.get_raft(index).get_log().get_members().get_slots().iter().map(|slot| slot.0).collect()
}

#[test]
fn removed_voter_gets_no_entry_after_the_joint_one() {
    let mut group = create_group();
    run_change(&mut group, Some(SlotSet::from_count(3)), &ALL, 5);
    assert_eq!(list_voter_slots(&group, 0), [0, 1, 2]);
    assert!(group.is_committed(group.get_raft(0).get_log().get_last().unwrap()));
    assert!(group.get_raft(3).get_log().get_members().is_joint());
}

#[test]
fn promotes_a_new_slot_only_once_it_is_a_target() {
    let mut group = create_group();
    run_change(&mut group, Some(SlotSet::from_count(3)), &ALL, 5);
    group.call_raft(0, |raft, now| raft.set_learner_slots(now, SlotSet::from_count(4)));
    run_change(&mut group, None, &ALL, 100);
    assert_eq!(list_voter_slots(&group, 3), [0, 1, 2]);
    run_change(&mut group, Some(SlotSet::from_count(4)), &ALL, 10);
    assert_eq!(list_voter_slots(&group, 3), [0, 1, 2, 3]);
    assert!(!group.get_raft(3).get_log().get_members().is_joint());
}

#[test]
fn leader_never_removes_itself() {
    let mut group = create_group();
    run_change(&mut group, Some(SlotSet::from_count(4).without_slot(Slot(0))), &ALL, 10);
    assert!(!group.get_raft(0).get_log().get_members().is_joint());
    assert_eq!(list_voter_slots(&group, 0), [0, 1, 2, 3]);
}

#[test]
fn removes_no_voter_that_the_remaining_majority_needs() {
    let (mut group, running) = (Group::with_leader(), [0, 1]);
    run_change(&mut group, None, &running, 100);
    run_change(&mut group, Some(SlotSet::from_count(3).without_slot(Slot(1))), &running, 10);
    assert!(!group.get_raft(0).get_log().get_members().is_joint());
    run_change(&mut group, Some(SlotSet::from_count(2)), &running, 10);
    assert_eq!(list_voter_slots(&group, 0), [0, 1]);
}
