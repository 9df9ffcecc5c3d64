use leafsign_protocol::{Ballot, Slot, Term};

use super::group::Group;
use crate::consensus::Confirmation;

impl Group {
    /// Gives the process `receiver` the request of `sender` for its incarnation's entry.
    pub fn report_incarnation(&mut self, sender: usize, receiver: usize) {
        let raft = self.get_raft(sender);
        let (slot, nonce) = (raft.get_id().slot, raft.get_incarnation().nonce);
        let min_index = raft.find_min_incarnation_index();
        self.call_raft(receiver, |raft, _| raft.record_peer_incarnation(slot, nonce));
        if let Some(min_index) = min_index {
            self.call_raft(receiver, |raft, now| raft.log_incarnation(now, slot, nonce, min_index));
        }
    }
}

/// Returns a group that 0 leads, and in which only 1 is unconfirmed.
fn restart_follower(mut group: Group) -> Group {
    group.trusts_heads = false;
    group.restart_process(1, group.processes[1].disk.clone());
    group
}

#[test]
pub fn commits_nothing_with_an_unconfirmed_majority() {
    let mut group = restart_follower(Group::with_leader());
    let mark = group.propose(0, b"entry");
    group.run_until_idle(&[0, 1]);
    assert_eq!(group.heads[1].mark, Some(mark));
    assert!(!group.is_committed(mark));
}

#[test]
pub fn elects_no_leader_with_an_unconfirmed_majority() {
    let mut group = restart_follower(Group::with_leader());
    assert!(!group.run_election(2, &[1, 2]));
    assert!(group.get_raft(2).find_blocked_update().is_some());
}

#[test]
fn counts_a_delayed_vote_as_unconfirmed_once_a_later_incarnation_is_logged() {
    let group = Group::with_leader();
    let earlier = Some(group.get_raft(1).get_incarnation());
    let mut group = restart_follower(group);
    let classify_vote = |group: &Group| group.get_raft(2).classify_vote(Slot(1), earlier);
    assert_eq!(classify_vote(&group), Confirmation::Confirmed);

    group.report_incarnation(1, 0);
    assert!(!group.get_raft(1).is_confirmed());
    group.run_until_idle(&[0, 1, 2]);
    assert!(group.get_raft(1).is_confirmed());
    assert_eq!(classify_vote(&group), Confirmation::Unconfirmed { store_id: 1 });
    group.call_raft(2, |raft, _| raft.compact_log(raft.get_commit_count(), 0));
    assert_eq!(classify_vote(&group), Confirmation::Unconfirmed { store_id: 1 });
}

#[test]
fn campaigns_above_the_vote_in_a_late_pre_vote() {
    let mut group = Group::with_leader();
    group.propose(0, b"entry");
    group.run_until_idle(&[0, 1]);
    group.trusts_heads = false;
    (0..2).for_each(|index| group.restart_process(index, group.processes[index].disk.clone()));
    // 2 has the shortest log, and a term from its clock (R3). H10 requires its vote.
    group.call_raft(2, |raft, now| {
        let term = Term { number: 10_000, ..raft.get_vote().term };
        raft.cast_vote(now, Ballot { term, leader: raft.get_id() })
    });
    group.run_until_idle(&[2]);
    // The pre-vote of 1 arrives first, and starts each campaign.
    assert!(!group.run_election(0, &[0, 1, 2]));
    assert!(group.run_election(0, &[0, 1, 2]));
}
