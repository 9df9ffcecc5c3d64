//! Six voters, of which the last region is down, and slot 1 has restarted.

use leafsign_protocol::Appended;

use super::group::Group;
use crate::consensus::Message;
use crate::reservations::{Head, StoredHead};

const RUNNING: &[usize] = &[0, 1, 2, 3];

/// Returns a group that 2 leads.
fn restart_follower() -> Group {
    let mut group = Group::with_regions("aabbcc");
    assert!(group.run_election(2, RUNNING));
    group.restart_process(1, group.processes[1].disk.clone());
    group
}

/// Like [`restart_follower`], after the leader has resigned.
fn lose_leader() -> Group {
    let mut group = restart_follower();
    group.call_raft(2, |raft, now| raft.resign(now));
    group
}

#[test]
pub fn commits_by_a_tie_only_after_the_incarnation_s_entry() {
    let mut group = restart_follower();
    let mark = group.propose(2, b"entry");
    group.run_until_idle(RUNNING);
    assert_eq!(group.heads[1].mark, Some(mark));
    assert!(!group.is_committed(mark));

    group.report_incarnation(1, 2);
    group.run_until_idle(RUNNING);
    assert!(group.is_committed(mark) && group.get_raft(1).is_confirmed());
}

#[test]
pub fn elects_by_a_tie_only_for_a_known_incarnation() {
    let mut group = lose_leader();
    assert!(!group.run_election(3, RUNNING));
    group.report_incarnation(1, 3);
    assert!(group.run_election(3, RUNNING));
}

#[test]
pub fn elects_by_a_tie_only_with_answers_to_the_campaign() {
    let mut group = lose_leader();
    group.report_incarnation(1, 3);
    group.start_campaign(3);
    group.deliver_frames(RUNNING);
    group.write_head(3);
    group.deliver_frames(RUNNING);
    (0..3).for_each(|index| assert!(group.write_head(index)));
    let answers = group.frames.clone();
    // The vote of 0 could be an unasked one, which its store has lost since.
    for frame in group.frames.iter_mut().filter(|frame| frame.from.slot.0 == 0) {
        if let Message::Vote { answered_nonce, .. } = &mut frame.message {
            *answered_nonce = Appended(None);
        }
    }
    group.deliver_frames(RUNNING);
    assert!(!group.get_raft(3).is_leader());
    group.frames = answers;
    group.deliver_frames(RUNNING);
    assert!(group.get_raft(3).is_leader());
}

#[test]
pub fn commits_nothing_with_both_voters_of_a_region_unconfirmed() {
    let mut group = restart_follower();
    group.restart_process(0, group.processes[0].disk.clone());
    (0..2).for_each(|index| group.report_incarnation(index, 2));
    let mark = group.propose(2, b"entry");
    group.run_until_idle(RUNNING);
    assert_eq!([0, 1].map(|slot| group.heads[slot].mark), [Some(mark); 2]);
    assert!(!group.is_committed(mark));
}

#[test]
fn elects_by_a_tie_that_needs_a_proxy_write() {
    let mut group = lose_leader();
    for index in RUNNING.iter().copied() {
        group.restart_process(index, group.processes[index].disk.clone());
    }
    (0..3).for_each(|index| group.report_incarnation(index, 3));
    assert!(!group.run_election(3, RUNNING));
    let blocked = group.get_raft(3).find_blocked_update().unwrap();
    let [(head, update)] = group.get_raft(3).plan_proxy_writes(blocked, &group.heads[..5])[..]
    else {
        panic!("expected one write, to the head of slot 4");
    };
    let head = StoredHead::assume_stored(Head { vote: update.vote, ..head });
    group.call_raft(3, |raft, now| raft.handle_proxy_write(now, head));
    assert!(group.get_raft(3).is_leader());
}
