//! [`Raft`](super::Raft) alone: scripted message by message, and under random schedules.

mod commit;
mod election;
mod forks;
mod fuzz;
mod group;
mod incarnation;
mod log;
mod mark_limit;
mod members;
mod ties;

use leafsign_protocol::mutants::{ACTIVE_MUTANT, Mutant};

#[test]
fn scripted_tests_catch_each_mutant() {
    let cases: [(Mutant, fn()); 22] = [
        (Mutant::IgnoresRegions, ties::commits_nothing_with_both_voters_of_a_region_unconfirmed),
        (
            Mutant::BreaksTieWithOldMessages,
            ties::commits_by_a_tie_only_after_the_incarnation_s_entry,
        ),
        (Mutant::BreaksTieWithOldMessages, ties::elects_by_a_tie_only_for_a_known_incarnation),
        (Mutant::BreaksTieWithOldMessages, ties::elects_by_a_tie_only_with_answers_to_the_campaign),
        (Mutant::AcceptsStaleSync, commit::ignores_the_sync_of_a_replaced_entry),
        (
            Mutant::AcknowledgesBeforeHeadWrite,
            commit::acknowledges_after_the_sync_and_the_head_write,
        ),
        (Mutant::AcknowledgesBeforeSync, commit::acknowledges_after_the_sync_and_the_head_write),
        (Mutant::CommitsByIndex, commit::compares_the_hash_of_a_heartbeat_s_commit),
        (Mutant::CommitsEarlierTermOnFollower, commit::counts_no_entry_of_an_earlier_ballot),
        (Mutant::CountsLearnerAcknowledgement, commit::counts_a_new_head_only_after_its_promotion),
        (Mutant::IgnoresOldVoterSet, commit::commits_a_joint_change_only_with_both_majorities),
        (Mutant::MovesMarkAcrossFork, commit::keeps_the_mark_when_an_old_disk_follows_a_fork),
        (Mutant::CountsOwnVoteBeforeWrite, election::counts_its_own_vote_after_the_head_write),
        (
            Mutant::CountsUnconfirmedAcknowledgement,
            incarnation::commits_nothing_with_an_unconfirmed_majority,
        ),
        (Mutant::CountsUnconfirmedVote, incarnation::elects_no_leader_with_an_unconfirmed_majority),
        (Mutant::TrustsAdoptedHead, incarnation::elects_no_leader_with_an_unconfirmed_majority),
        (Mutant::MarksAnyFork, mark_limit::elects_a_follower_after_the_revert_of_the_leader),
        (
            Mutant::ComparesEndsOfForks,
            mark_limit::elects_the_shorter_fork_if_only_it_passes_the_marks,
        ),
        (Mutant::ForgetsVote, election::keeps_its_vote_across_a_restart),
        (Mutant::IgnoresVoteMark, election::votes_by_its_mark_on_an_old_disk),
        (Mutant::IgnoresVoteMark, election::elects_no_longer_fork_that_lacks_a_voter_s_mark),
        (Mutant::VotesBeforeHeadWrite, election::sends_a_vote_after_the_head_write),
    ];
    for (mutant, run_test) in cases {
        assert!(is_caught(mutant, run_test), "{mutant:?} is not caught");
    }
}

/// Returns whether `run_test` panics with `mutant` active.
fn is_caught(mutant: Mutant, run_test: impl FnOnce() + std::panic::UnwindSafe) -> bool {
    ACTIVE_MUTANT.set(Some(mutant));
    let result = std::panic::catch_unwind(run_test);
    ACTIVE_MUTANT.set(None);
    result.is_err()
}
