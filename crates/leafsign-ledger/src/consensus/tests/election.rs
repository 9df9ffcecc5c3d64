use leafsign_protocol::{Ballot, Epoch, ReplicaId, Slot, Term};

use super::group::{Disk, Frame, Group, PERMITTED};
use crate::consensus::election::get_next_ballot;
use crate::consensus::{Message, Permissions};

const ALL: [usize; 3] = [0, 1, 2];

fn count_votes(group: &Group) -> usize {
    group.frames.iter().filter(|frame| matches!(frame.message, Message::Vote { .. })).count()
}

#[test]
pub fn sends_a_vote_after_the_head_write() {
    let mut group = Group::new(3, true);
    group.start_campaign(0);
    group.deliver_frames(&ALL);
    let ballot = group.get_raft(0).get_vote();
    assert!(ballot > group.heads[0].vote && group.get_raft(1).get_vote() < ballot);
    assert!(group.write_head(0));
    assert_eq!(count_votes(&group), 2);

    group.deliver_frames(&ALL);
    assert_eq!(group.get_raft(1).get_vote(), ballot);
    assert!(!group.get_raft(0).is_leader());
    assert!(group.write_head(1));
    assert_eq!((count_votes(&group), group.heads[1].vote), (1, ballot));
    group.deliver_frames(&ALL);
    assert!(group.get_raft(0).is_leader());
}

#[test]
pub fn counts_its_own_vote_after_the_head_write() {
    let mut group = Group::with_leader();
    let successor = group.heads[1].id;
    group.call_raft(0, |raft, _| raft.set_successor(Some(successor)));
    group.expire_timer(0);
    group.run_until_idle(&ALL);

    // Slot 2 suspects the leader, and votes for the successor unasked.
    group.expire_timer(2);
    assert!(group.write_head(2));
    group.deliver_frames(&[1, 2]);
    assert_eq!(group.get_raft(1).get_vote().leader, successor);
    assert!(!group.get_raft(1).is_leader());
    assert!(group.write_head(1));
    assert!(group.get_raft(1).is_leader());
}

#[test]
fn successor_votes_in_advance_only_if_it_suspects_the_leader_and_a_quorum_reports_silence() {
    for (is_suspected, is_reported) in [(true, false), (false, true), (true, true)] {
        let mut group = Group::with_leader();
        let (successor, ballot) = (group.heads[1].id, group.get_raft(0).get_vote());
        group.call_raft(0, |raft, _| raft.set_successor(Some(successor)));
        group.expire_timer(0);
        group.run_until_idle(&ALL);
        if is_suspected {
            group.expire_timer(1);
        }
        if is_reported {
            group.call_raft(2, |raft, _| raft.handle_timeout(raft.get_deadline()));
            assert_eq!(group.get_raft(2).get_vote(), ballot, "a report is no vote");
            group.deliver_frames(&[1, 2]);
        }
        let expected_vote =
            if is_suspected && is_reported { get_next_ballot(ballot, successor) } else { ballot };
        assert_eq!(group.get_raft(1).get_vote(), expected_vote);
    }
}

#[test]
fn successor_gets_the_entries_that_it_lacks_with_the_vote() {
    let mut group = Group::with_leader();
    let successor = group.heads[1].id;
    group.call_raft(0, |raft, _| raft.set_successor(Some(successor)));
    group.expire_timer(0);
    group.run_until_idle(&ALL);
    let mark = group.propose(0, b"committed");
    group.run_until_idle(&[0, 2]);
    assert!(group.is_committed(mark));

    group.expire_timer(1);
    group.expire_timer(2);
    group.run_until_idle(&[1, 2]);
    assert!(group.get_raft(1).is_leader());
    assert_eq!(group.get_raft(1).get_log().contains(&mark), Some(true));
}

/// Returns a group in which the heads of slots 1 and 2 hold a vote for slot 2, while slot 0 still
/// leads. The vote of slot 1 is in flight.
fn create_unfinished_election() -> Group {
    let mut group = Group::with_leader();
    group.start_campaign(2);
    for index in [2, 1] {
        group.deliver_frames(&[1, 2]);
        assert!(group.write_head(index));
    }
    assert_eq!(count_votes(&group), 1);
    group
}

#[test]
pub fn keeps_its_vote_across_a_restart() {
    for is_disk_empty in [false, true] {
        let mut group = create_unfinished_election();
        let disk = if is_disk_empty { Disk::default() } else { group.processes[1].disk.clone() };
        group.restart_process(1, disk);
        let mark = group.propose(0, b"late");
        group.run_until_idle(&[0, 1]);
        assert_eq!(group.get_raft(1).get_log().contains(&mark), Some(false));
        assert!(!group.get_raft(0).is_leader() && !group.is_committed(mark));
    }
}

#[test]
fn leads_no_ballot_that_an_earlier_process_may_have_led() {
    let mut group = create_unfinished_election();
    group.restart_process(2, group.processes[2].disk.clone());
    group.run_until_idle(&[1, 2]);
    assert!(!group.get_raft(2).is_leader());
    assert!(group.run_election(2, &[1, 2]));
}

#[test]
pub fn votes_by_its_mark_on_an_old_disk() {
    let mut group = Group::with_leader();
    let old_disk = group.processes[1].disk.clone();
    let mark = group.propose(0, b"committed");
    group.run_until_idle(&[0, 1]);
    assert!(group.is_committed(mark));
    group.restart_process(1, old_disk);
    assert!(!group.get_raft(1).is_intact());
    assert!(!group.run_election(1, &[1, 2]) && !group.run_election(2, &[1, 2]));

    // Its head has lost nothing, so its vote counts for a log that passes the mark.
    group.restart_process(0, group.processes[0].disk.clone());
    assert!(group.run_election(0, &[0, 1]));
    assert!(group.get_raft(1).is_intact());
}

#[test]
fn replica_on_an_old_disk_passes_no_vote_on() {
    let mut group = Group::with_leader();
    let (ballot, from) = (group.get_raft(0).get_vote(), group.heads[1].id);
    let old_disk = group.processes[2].disk.clone();
    let mark = Some(group.propose(0, b"committed"));
    group.run_until_idle(&ALL);
    group.restart_process(2, old_disk);
    let ballot = get_next_ballot(ballot, group.heads[2].id);
    let incarnation = Some(group.get_raft(1).get_incarnation());
    let message =
        Message::Vote { ballot, last: mark, mark, incarnation, answered_nonce: Default::default() };
    group.deliver_frame(2, Frame { from, to: Slot(2), message });
    assert!(!group.write_head(2) && group.frames.is_empty());
}

#[test]
pub fn elects_no_longer_fork_that_lacks_a_voter_s_mark() {
    let mut group = Group::with_leader();
    let snapshot = group.processes[0].clone();
    let mark = group.propose(0, b"committed");
    group.run_until_idle(&[0, 1]);
    group.processes[0] = snapshot;
    group.propose(0, b"fork");
    group.propose(0, b"longer fork");
    group.deliver_frames(&[0, 2]);
    group.lift_mark_limit(2);
    group.run_until_idle(&[0, 2]);
    assert!(group.heads[2].mark > Some(mark) && !group.get_raft(0).is_leader());
    assert!(!group.run_election(2, &[1, 2]));

    // The reverted slot holds the longer fork too, and still votes for the committed entry.
    group.read_head(0);
    assert!(group.run_election(1, &[0, 1]));
    assert_eq!(group.get_raft(0).get_log().contains(&mark), Some(true));
}

#[test]
fn starts_a_higher_ballot_when_a_follower_holds_a_forgotten_entry() {
    let mut group = Group::with_leader();
    let (snapshot, ballot) = (group.processes[0].clone(), group.get_raft(0).get_vote());
    let forgotten = group.propose(0, b"forgotten");
    group.deliver_frames(&[0, 1]);
    group.processes[0] = snapshot;
    group.propose(0, b"fork");
    group.deliver_frames(&[0, 1]);
    assert_eq!(group.get_raft(1).get_log().get_last(), Some(forgotten));
    assert!(!group.get_raft(0).is_leader() && group.get_raft(0).get_vote() > ballot);
}

#[test]
fn campaigns_only_with_permission_and_a_writable_head() {
    for permissions in [
        Permissions { may_campaign: false, ..PERMITTED },
        Permissions { can_write_head: false, ..PERMITTED },
    ] {
        let mut group = Group::new(3, true);
        group.call_raft(0, |raft, _| raft.set_permissions(permissions));
        assert!(!group.run_election(0, &ALL));
        assert_eq!(group.run_election(1, &[0, 1]), permissions.can_write_head);
    }
}

#[test]
fn keeps_leading_beside_a_head_that_a_later_epoch_has_claimed() {
    let mut group = Group::with_leader();
    let (ballot, from) = (group.get_raft(0).get_vote(), group.heads[2].id);
    let term = Term { epoch: Epoch { number: 1, nonce: 0 }, number: 0 };
    group.heads[2].vote = Ballot { term, leader: from };
    group.read_head(2);
    let incarnation = Some(group.get_raft(2).get_incarnation());
    let vote = Message::Vote {
        ballot: group.heads[2].vote,
        last: None,
        mark: None,
        incarnation,
        answered_nonce: Default::default(),
    };
    group.frames.extend([0, 1].map(|slot| Frame { from, to: Slot(slot), message: vote.clone() }));
    let mark = group.propose(0, b"entry");
    group.run_until_idle(&ALL);
    assert!(group.is_committed(mark) && group.get_raft(0).is_leader());
    assert_eq!([group.heads[0].vote, group.heads[1].vote], [ballot; 2]);
    assert!(!group.run_election(2, &ALL));
}

#[test]
fn gives_consecutive_nonces_different_campaign_times() {
    for first_nonce in 0..16 {
        let mut group = Group::new(5, true);
        let list_deadlines = |index: usize| {
            group.heads[index].id.nonce = first_nonce + index as u64;
            group.read_head(index);
            [(); 8].map(|()| {
                group.expire_timer(index);
                group.get_raft(index).get_deadline()
            })
        };
        let deadlines = std::collections::BTreeSet::from_iter((0..5).map(list_deadlines));
        assert_eq!(deadlines.len(), 5, "first_nonce {first_nonce}");
    }
}

#[test]
fn ignores_a_vote_below_the_ballot_that_earlier_votes_have_won() {
    let mut group = Group::with_leader();
    let ids = [0, 1, 2].map(|slot| group.heads[slot].id);
    let first = get_next_ballot(group.get_raft(1).get_vote(), ids[1]);
    let second = get_next_ballot(first, ids[1]);
    let last = group.get_raft(1).get_log().get_last();
    let ahead = Some(group.propose(0, b"unsent"));
    let incarnations = ALL.map(|index| group.get_raft(index).get_incarnation());
    let create_vote = |from: ReplicaId, ballot, last| {
        let (mark, incarnation) = (None, Some(incarnations[usize::from(from.slot.0)]));
        Frame {
            from,
            to: Slot(1),
            message: Message::Vote {
                ballot,
                last,
                mark,
                incarnation,
                answered_nonce: Default::default(),
            },
        }
    };
    let forbidden = Permissions { may_campaign: false, ..PERMITTED };
    group.call_raft(1, |raft, _| raft.set_permissions(forbidden));
    group.deliver_frame(1, create_vote(ids[2], get_next_ballot(second, ids[1]), last));
    group.call_raft(1, |raft, _| raft.set_permissions(PERMITTED));
    group.deliver_frame(1, create_vote(ids[0], first, ahead));
    assert_eq!(group.get_raft(1).get_vote(), get_next_ballot(second, ids[1]));
}

/// If every vote is needed (H10), the shorter log cannot win, and must not block the one that can.
#[test]
fn grants_a_pre_vote_during_a_vote_only_to_a_log_ahead_of_the_candidate_s() {
    for (is_ahead, expected_count) in [(false, 0), (true, 2)] {
        let mut group = Group::new(5, true);
        group.expire_timer(1);
        group.deliver_frames(&[1, 2, 3]);
        group.write_head(1);
        group.deliver_frames(&[1, 2]);
        assert!(group.write_head(2));
        group.frames.clear();
        let mut last = group.get_raft(1).get_log().get_last().unwrap();
        last.position.index += u64::from(is_ahead);
        for index in [1, 2] {
            group.call_raft(index, |raft, _| {
                raft.set_vote_latency(std::time::Duration::from_secs(5))
            });
            let message = Message::RequestPreVote { last: Some(last) };
            let (from, to) = (group.heads[0].id, group.heads[index].id.slot);
            group.deliver_frame(index, Frame { from, to, message });
        }
        assert_eq!(group.frames.len(), expected_count, "is_ahead {is_ahead}");
    }
}
