use leafsign_protocol::{Mark, Slot};

use super::group::{Frame, Group};
use crate::consensus::election::get_next_ballot;
use crate::consensus::{Confirmation, Entry, Message, Output};

const ALL: [usize; 3] = [0, 1, 2];

/// Returns a group in which slot 1 has replaced slot 0, and the entry that only slot 0 holds.
fn create_deposed_leader() -> (Group, Mark) {
    let mut group = Group::with_leader();
    let mark = group.propose(0, b"deposed");
    group.sync_disk(0, usize::MAX);
    assert!(group.run_election(1, &[1, 2]));
    (group, mark)
}

/// Delivers to slot 0 the entry at `entry_index` of the process `leader`.
fn deliver_entry(group: &mut Group, leader: usize, entry_index: u64) -> Entry {
    let (log, ballot) = (group.get_raft(leader).get_log(), group.get_raft(leader).get_vote());
    let entry = log.iter_from(entry_index).next().unwrap().clone();
    let (previous, entries) = (log.get_mark_before(entry_index), vec![entry.bytes.clone()]);
    let message = Message::Append {
        ballot,
        stream: 1,
        previous,
        entries,
        unmarked_count: Default::default(),
    };
    group.deliver_frame(0, Frame { from: ballot.leader, to: Slot(0), message });
    entry
}

#[test]
pub fn acknowledges_after_the_sync_and_the_head_write() {
    let mut group = Group::with_leader();
    let mark = group.propose(0, b"entry");
    group.deliver_frames(&ALL);
    assert!(!ALL.into_iter().any(|index| group.write_head(index)), "a mark precedes its sync");
    ALL.into_iter().for_each(|index| group.flush_log(index));
    for index in [1, 2] {
        group.deliver_frames(&ALL);
        assert!(!group.is_committed(mark));
        assert!(group.write_head(index));
    }
    // The leader's own head is not needed, and the followers count without it.
    group.deliver_frames(&ALL);
    assert_eq!(ALL.map(|index| group.get_raft(index).get_commit_mark()), [Some(mark); 3]);
}

#[test]
pub fn ignores_the_sync_of_a_replaced_entry() {
    let (mut group, mark) = create_deposed_leader();
    let entry = deliver_entry(&mut group, 1, mark.position.index);
    assert!(group.report_sync(0));
    assert!(!group.write_head(0));
    group.flush_log(0);
    assert!(group.write_head(0));
    // One write raises the vote and the mark.
    let expected = (entry.mark.position.ballot(), Some(entry.mark));
    assert_eq!((group.heads[0].vote, group.heads[0].mark), expected);
}

#[test]
fn replaces_a_conflicting_suffix_at_once_when_it_reaches_the_leader_s_ballot() {
    let (mut group, mark) = create_deposed_leader();
    group.flush_log(0);
    assert!(group.write_head(0));
    group.restart_process(1, group.processes[1].disk.clone());
    assert!(group.run_election(2, &[1, 2]));

    let first = deliver_entry(&mut group, 2, mark.position.index);
    assert_eq!(group.get_raft(0).get_log().get_last(), Some(mark));
    assert!(group.processes[0].unsynced.is_empty() && !group.write_head(0));
    let second = deliver_entry(&mut group, 2, mark.position.index + 1);
    let unsynced = group.processes[0].unsynced.make_contiguous();
    let [Output::Replace { next_index, entries, .. }] = unsynced else {
        panic!("expected one replacement, got {unsynced:?}");
    };
    assert_eq!(*next_index, mark.position.index);
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.mark)), [first.mark, second.mark]);
}

#[test]
pub fn compares_the_hash_of_a_heartbeat_s_commit() {
    let (mut group, mark) = create_deposed_leader();
    assert_eq!(group.get_raft(1).get_commit_count(), mark.position.index + 1);
    group.expire_timer(1);
    let is_heartbeat = |frame: &Frame| matches!(frame.message, Message::Heartbeat { .. });
    let heartbeat = group.frames.iter().find(|frame| is_heartbeat(frame)).unwrap().clone();
    group.deliver_frame(0, heartbeat);
    assert_eq!(group.get_raft(0).get_vote(), group.get_raft(1).get_vote());
    assert_eq!(group.get_raft(0).get_commit_count(), mark.position.index);
}

#[test]
pub fn counts_no_entry_of_an_earlier_ballot() {
    let mut group = Group::with_leader();
    let mark = group.propose(0, b"entry");
    group.deliver_frames(&ALL);
    ALL.into_iter().for_each(|index| group.flush_log(index));
    let ballot = get_next_ballot(mark.position.ballot(), group.heads[1].id);
    for from in [group.heads[0].id, group.heads[1].id] {
        let message = Message::Acknowledge {
            ballot,
            durable: Some(mark),
            confirmation: Confirmation::Confirmed,
        };
        group.deliver_frame(2, Frame { from, to: Slot(2), message });
    }
    assert!(!group.is_committed(mark));
}

#[test]
pub fn keeps_the_mark_when_an_old_disk_follows_a_fork() {
    let mut group = Group::with_leader();
    let (snapshot, old_disk) = (group.processes[0].clone(), group.processes[1].disk.clone());
    let mark = group.propose(0, b"committed");
    group.run_until_idle(&[0, 1]);
    group.processes[0] = snapshot;
    group.restart_process(1, old_disk);
    group.propose(0, b"fork");
    let fork = group.propose(0, b"longer fork");
    group.deliver_frames(&[0, 1]);
    group.lift_mark_limit(1);
    group.flush_log(1);
    assert_eq!(group.get_raft(1).get_log().get_last(), Some(fork));
    assert!(!group.write_head(1));
    assert_eq!(group.heads[1].mark, Some(mark));

    // Its report of the mark shows the leader that it was reverted.
    group.deliver_frames(&[0, 1]);
    assert!(!group.get_raft(0).is_leader());
}

#[test]
fn only_one_of_two_clones_acknowledges() {
    let mut group = Group::with_leader();
    group.processes.push(group.processes[0].clone());
    let (original, clone) = (0, 3);
    let lost = group.propose(original, b"original");
    group.deliver_frames(&[original, 1]);
    let mark = group.propose(clone, b"clone");
    group.run_until_idle(&[clone, 2]);
    group.run_until_idle(&[original, 1]);
    assert!(group.is_committed(mark) && !group.is_committed(lost));
    assert!(!group.get_raft(original).is_leader() && !group.get_raft(original).has_head());
}

#[test]
pub fn counts_a_new_head_only_after_its_promotion() {
    let mut group = Group::with_leader();
    group.recreate_head(1);
    let mark = group.propose(0, b"first");
    group.run_until_idle(&[0, 1]);
    assert!(group.heads[1].mark == Some(mark) && !group.is_committed(mark));

    for _ in 0..20 {
        group.expire_timer(0);
        group.run_until_idle(&ALL);
    }
    assert!(group.get_raft(0).get_log().get_members().is_promoted(group.heads[1].id));
    let mark = group.propose(0, b"second");
    group.run_until_idle(&[0, 1]);
    assert!(group.is_committed(mark));
}

#[test]
pub fn commits_a_joint_change_only_with_both_majorities() {
    for indexes in [[0, 1], [1, 2]] {
        let mut group = Group::with_leader();
        group.recreate_head(1);
        let new_id = group.heads[1].id;
        while !group.get_raft(0).get_log().get_members().is_voter(new_id) {
            group.run_until_idle(&ALL);
            group.expire_timer(0);
        }
        let joint = group.get_raft(0).get_log().get_last().unwrap();
        group.deliver_frames(&ALL);
        (1..3).for_each(|index| group.lift_mark_limit(index));
        for index in indexes {
            group.flush_log(index);
            assert!(group.write_head(index));
        }
        group.deliver_frames(&ALL);
        assert!(!group.is_committed(joint), "the new voters {indexes:?} have committed alone");
        group.run_until_idle(&ALL);
        assert!(group.is_committed(joint));
    }
}

#[test]
fn resigns_once_it_has_committed_the_replacement_of_its_own_id() {
    let mut group = Group::with_leader();
    let old_head = group.heads[1];
    group.recreate_head(1);
    while !group.get_raft(1).get_log().get_members().is_voter(group.heads[1].id) {
        group.expire_timer(0);
        group.deliver_frames(&ALL);
        group.flush_log(1);
        group.write_head(1);
    }
    // The replica returns to its old head, which is a voter until the joint change ends.
    group.heads[1] = old_head;
    group.restart_process(1, group.processes[1].disk.clone());
    group.restart_process(0, group.processes[0].disk.clone());
    assert!(group.run_election(1, &ALL));
    for _ in 0..20 {
        if group.get_raft(1).is_leader() {
            group.expire_timer(1);
        }
        group.run_until_idle(&ALL);
    }
    assert!(!group.get_raft(1).is_voter() && !group.get_raft(1).is_leader());
}
