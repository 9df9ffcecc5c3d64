//! An exhaustive model of the choice of a recovery's source, after a leader has sent two forks.
//!
//! It enumerates the disks and heads that H12 or a leader of release 0.3.0 allows, and each
//! majority that answers. Slot 0 has led.

use leafsign_protocol::{ReplicaId, Slot};

use crate::consensus::Members;
use crate::consensus::forks::{MarkRelation, find_uncommitted_index, list_undecided_conflicts};

/// Both counts start at the first index at which the forks differ.
#[derive(Clone, Copy, Debug)]
struct Voter {
    fork: u8,
    entry_count: u64,
    marked_count: u64,
}

fn create_id(slot: usize) -> ReplicaId {
    ReplicaId { slot: Slot(slot as u8), nonce: 0 }
}

fn satisfies_mark_limit(voters: &[Voter]) -> bool {
    let (leader, followers) = (voters[0], &voters[1..]);
    followers.iter().all(|&Voter { fork, marked_count, .. }| {
        let holders =
            followers.iter().filter(|it| it.fork == fork && it.entry_count >= marked_count);
        marked_count == 0
            || (leader.fork == fork && leader.marked_count >= marked_count)
            || holders.count() > voters.len() / 2
    })
}

/// Returns the fork and the count of the committed entries, if there are any.
fn find_commit(voters: &[Voter]) -> Option<(u8, u64)> {
    let is_committed = |&(fork, count): &(u8, u64)| {
        let heads = voters.iter().filter(|it| it.fork == fork && it.marked_count >= count);
        count > 0 && heads.count() > voters.len() / 2
    };
    voters.iter().map(|it| (it.fork, it.marked_count)).filter(is_committed).max()
}

fn classify_mark(log: Voter, head: Voter) -> MarkRelation {
    match head.marked_count {
        count if count > log.entry_count => MarkRelation::Unknown,
        count if count == 0 || head.fork == log.fork => MarkRelation::Prefix(count),
        count => MarkRelation::Conflict(count - 1),
    }
}

/// Asserts that every highest log of every majority holds the commit, unless there are more than three
/// voters or no mark limit, and a follower's mark makes the restore refuse. Returns the count of majorities.
fn check_sources(voters: &[Voter], members: &Members, has_mark_limit: bool) -> usize {
    let Some((fork, commit_count)) = find_commit(voters) else { return 0 };
    let masks = (0..1u32 << voters.len()).filter(|it| it.count_ones() as usize > voters.len() / 2);
    for mask in masks.clone() {
        let slots = Vec::from_iter((0..voters.len()).filter(|slot| mask & (1 << slot) != 0));
        let classify_heads = |log| {
            Vec::from_iter(slots.iter().map(|it| (create_id(*it), classify_mark(log, voters[*it]))))
        };
        let count_viable_entries = |log: Voter| {
            find_uncommitted_index(members, create_id(0), &classify_heads(log), has_mark_limit)
                .unwrap_or(log.entry_count)
        };
        let logs = slots.iter().map(|slot| voters[*slot]);
        let highest_count = logs.clone().map(count_viable_entries).max();
        for log in logs.filter(|log| Some(count_viable_entries(*log)) == highest_count) {
            let is_refused = !list_undecided_conflicts(
                members,
                create_id(0),
                &classify_heads(log),
                has_mark_limit,
            )
            .is_empty();
            let has_commit = log.fork == fork && log.entry_count >= commit_count;
            assert!(
                if is_refused { voters.len() > 3 || !has_mark_limit } else { has_commit },
                "the source {log:?} among slots {slots:?} fails, with is_refused = {is_refused}: {voters:?}"
            );
        }
    }
    masks.count()
}

/// Checks each completion of `voters`. The followers are symmetric, so their `states` are sorted.
fn check_completions(
    voters: &[Voter],
    voter_count: usize,
    states: &[Voter],
    has_mark_limit: bool,
) -> usize {
    if voters.len() == voter_count {
        let members = Members::new((0..voter_count).map(create_id).collect());
        let is_possible = !has_mark_limit || satisfies_mark_limit(voters);
        return if is_possible { check_sources(voters, &members, has_mark_limit) } else { 0 };
    }
    let check_state = |(index, state): (usize, &Voter)| {
        let states = if voters.is_empty() { states } else { &states[index..] };
        check_completions(&[voters, &[*state]].concat(), voter_count, states, has_mark_limit)
    };
    states.iter().enumerate().map(check_state).sum()
}

fn check_all_states(has_mark_limit: bool) {
    for (voter_count, max_entry_count) in [(3, 5), (5, 3), (7, 2)] {
        let mut states = Vec::new();
        for entry_count in 0..=max_entry_count {
            for marked_count in 0..=entry_count {
                states.extend([0, 1].map(|fork| Voter { fork, entry_count, marked_count }));
            }
        }
        assert!(check_completions(&[], voter_count, &states, has_mark_limit) > 0);
    }
}

#[test]
fn restore_by_any_majority_starts_from_every_commit_or_refuses() {
    check_all_states(true);
}

#[test]
fn restore_keeps_every_commit_of_a_leader_of_release_0_3_or_refuses() {
    check_all_states(false);
}
