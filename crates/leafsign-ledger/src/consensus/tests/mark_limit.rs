use super::group::Group;

/// Commits an entry on 0 and 1, and reverts the leader 0, which then sends `fork_len` other entries
/// to 2. Its head keeps an entry that no disk holds.
fn fork_followers(fork_len: usize) -> Group {
    let mut group = Group::with_leader();
    let snapshot = group.processes[0].clone();
    let committed = group.propose(0, b"committed");
    group.run_until_idle(&[0, 1]);
    assert!(group.is_committed(committed));
    group.propose(0, b"only in the leader's head");
    group.run_until_idle(&[0]);
    group.processes[0] = snapshot;
    (0..fork_len).for_each(|_| _ = group.propose(0, b"fork"));
    group.run_until_idle(&[0, 2]);
    (0..3).for_each(|index| group.restart_process(index, group.processes[index].disk.clone()));
    group
}

#[test]
pub fn elects_a_follower_after_the_revert_of_the_leader() {
    assert!(fork_followers(1).run_election(1, &[1, 2]));
}

#[test]
pub fn elects_the_shorter_fork_if_only_it_passes_the_marks() {
    let mut group = fork_followers(3);
    assert!(!group.run_election(2, &[0, 1, 2]));
    assert!(group.run_election(1, &[1, 2]));
    assert_eq!(group.get_raft(2).get_log().get_last(), group.get_raft(1).get_log().get_last());
}

#[test]
fn commits_without_the_leader_s_head_once_both_followers_have_synced() {
    let mut group = Group::with_leader();
    let mark = group.propose(0, b"entry");
    group.deliver_frames(&[0, 1, 2]);
    group.flush_log(1);
    group.deliver_frames(&[0, 1, 2]);
    assert!(!group.write_head(1));
    group.run_until_idle(&[1, 2]);
    assert!(group.is_committed(mark));
}

#[test]
fn repeats_the_leader_s_mark_for_a_follower_that_missed_it() {
    let mut group = Group::with_leader();
    let mark = group.propose(0, b"entry");
    group.deliver_frames(&[0, 1]);
    group.run_until_idle(&[0]);
    group.run_until_idle(&[0, 1]);
    assert!(!group.is_committed(mark));
    for _ in 0..6 {
        group.expire_timer(0);
        group.run_until_idle(&[0, 1]);
    }
    assert!(group.is_committed(mark));
}
