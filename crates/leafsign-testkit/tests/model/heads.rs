use leafsign_testkit::model::heads::Mutant::*;
use leafsign_testkit::model::heads::{Action, Config, HeadsModel};
use leafsign_testkit::model::log::{Log, Payload};
use leafsign_testkit::model::{LOWER_LEAVES, TOP_LEAVES};

use crate::define_model_tests;

const FIVE_SLOTS: &[u8] = &[0b11111];
const ONE_NEW_HEAD: &[u8] = &[0b0111, 0b1011];
const TWO_NEW_HEADS: &[u8] = &[0b00111, 0b01011, 0b11001];

const ELECTIONS: Config = Config {
    memberships: &[0b111],
    max_ballot: 2,
    entry_count: 4,
    has_restores: false,
    has_trees: false,
    has_checkpoints: false,
};
const PROMOTION: Config = Config { memberships: ONE_NEW_HEAD, max_ballot: 1, ..ELECTIONS };
const RESTORES: Config = Config { has_restores: true, ..ELECTIONS };
const CHECKPOINTS: Config = Config { has_checkpoints: true, ..RESTORES };
const TREES: Config = Config { has_trees: true, max_ballot: 1, entry_count: 5, ..RESTORES };

const ONE_BINDING: Log = Log::EMPTY.append_entry(0, Payload::Binding(0));
const TWO_BINDINGS: Log = ONE_BINDING.append_entry(0, Payload::Binding(0));
const ONE_SLICE: Log = Log::EMPTY.append_entry(0, Payload::Slice(0));

const COMMIT_TWO_BINDINGS: &[Action] = &[
    Action::Append { log: Log::EMPTY, ballot: 0, payload: Payload::Binding(0) },
    Action::Append { log: ONE_BINDING, ballot: 0, payload: Payload::Binding(0) },
    Action::Acknowledge { slot: 0, mark: TWO_BINDINGS },
    Action::Acknowledge { slot: 0, mark: TWO_BINDINGS },
];
const COMMIT_SLICE: &[Action] = &[
    Action::Append { log: Log::EMPTY, ballot: 0, payload: Payload::Slice(0) },
    Action::Acknowledge { slot: 0, mark: ONE_SLICE },
    Action::Acknowledge { slot: 0, mark: ONE_SLICE },
];

define_model_tests! {
    HeadsModel;
    safe: [
        (ELECTIONS),
        (CHECKPOINTS),
        (Config { entry_count: 4, ..TREES }),
        (TREES; COMMIT_SLICE),
        (Config { max_ballot: 3, entry_count: 3, ..ELECTIONS }),
        (Config { memberships: FIVE_SLOTS, entry_count: 3, ..ELECTIONS }),
        (Config { memberships: FIVE_SLOTS, max_ballot: 1, entry_count: 3, ..RESTORES }),
        (Config { entry_count: 3, ..PROMOTION }),
        (Config { max_ballot: 0, entry_count: 5, ..PROMOTION }),
        (Config { memberships: TWO_NEW_HEADS, max_ballot: 0, ..PROMOTION }),
    ]
    deep: [
        (PROMOTION),
        (Config { max_ballot: 2, entry_count: 3, ..PROMOTION }),
        (Config { memberships: TWO_NEW_HEADS, entry_count: 3, ..PROMOTION }),
        (Config { memberships: TWO_NEW_HEADS, max_ballot: 0, entry_count: 5, ..PROMOTION }),
        (TREES),
        (Config { entry_count: 5, ..CHECKPOINTS }),
        (Config { max_ballot: 3, ..RESTORES }),
        (Config { max_ballot: 2, entry_count: 5, ..TREES }),
        (Config { memberships: FIVE_SLOTS, ..RESTORES }),
    ]
    counterexamples: [
        catches_acknowledgement_before_head_write:
            (ELECTIONS, AcknowledgesBeforeHeadWrite) => LOWER_LEAVES,
        catches_vote_before_head_write: (ELECTIONS, VotesBeforeHeadWrite) => LOWER_LEAVES,
        catches_vote_merged_with_acknowledgement:
            (ELECTIONS, MergesVoteWithAcknowledgement) => LOWER_LEAVES,
        catches_unwritten_acknowledgement_of_leader:
            (ELECTIONS, CountsUnwrittenAcknowledgement) => LOWER_LEAVES,
        catches_vote_that_reports_log_end: (ELECTIONS, VoteReportsLogEnd) => LOWER_LEAVES,
        catches_acknowledgement_that_reports_log_end:
            (ELECTIONS, AcknowledgementReportsLogEnd) => LOWER_LEAVES,
        catches_lowered_vote: (ELECTIONS, LowersVote) => LOWER_LEAVES,
        catches_mark_moved_to_fork: (ELECTIONS, MovesMarkToFork) => LOWER_LEAVES,
        catches_mark_moved_to_earlier_ballot: (ELECTIONS, MovesMarkToEarlierBallot) => LOWER_LEAVES,
        catches_adoption_that_replaces_mark: (ELECTIONS, AdoptionReplacesMark) => LOWER_LEAVES,
        catches_counted_recreated_head: (ELECTIONS, CountsRecreatedHead) => LOWER_LEAVES,
        catches_promotion_without_joint_membership:
            (Config { max_ballot: 0, ..PROMOTION }, SkipsJointMembership) => LOWER_LEAVES,
        catches_end_of_uncommitted_change:
            (Config { max_ballot: 0, ..PROMOTION }, FinishesUncommittedChange) => LOWER_LEAVES,
        catches_count_by_earlier_membership:
            (Config { max_ballot: 0, ..PROMOTION }, CountsEarlierMembership) => LOWER_LEAVES,
        catches_mixed_ballots:
            (Config { memberships: FIVE_SLOTS, entry_count: 3, ..ELECTIONS }, MixesBallots) => LOWER_LEAVES,
        catches_checkpoint_that_uses_last_ballot:
            (Config { max_ballot: 1, entry_count: 6, ..CHECKPOINTS }, CheckpointUsesLastBallot; COMMIT_TWO_BINDINGS) => LOWER_LEAVES,
        catches_ignored_mark_of_voter: (ELECTIONS, IgnoresMarkOfVoter) => LOWER_LEAVES,
        catches_mark_passed_by_position: (ELECTIONS, PassesMarkByPosition) => LOWER_LEAVES,
        catches_checkpoint_that_ignores_ballot:
            (Config { entry_count: 5, ..CHECKPOINTS }, CheckpointIgnoresBallot; COMMIT_TWO_BINDINGS) => LOWER_LEAVES,
        catches_checkpoint_of_uncommitted_entries:
            (CHECKPOINTS, CheckpointsUncommittedEntries) => LOWER_LEAVES,
        catches_restore_that_claims_minority: (RESTORES, RestoreClaimsMinority) => LOWER_LEAVES,
        catches_ceiling_read_before_claims: (RESTORES, ReadsCeilingBeforeClaims) => LOWER_LEAVES,
        catches_restore_that_keeps_uncommitted_entries:
            (RESTORES, KeepsUncommittedEntries) => LOWER_LEAVES,
        catches_restore_without_skip: (RESTORES, OmitsSkip) => LOWER_LEAVES,
        catches_restore_without_tree_skip: (TREES, OmitsTreeSkip; COMMIT_SLICE) => TOP_LEAVES,
        catches_certificate_of_uncommitted_slice: (TREES, CertifiesUncommittedSlice) => TOP_LEAVES,
        catches_certificate_below_uncommitted_ceiling:
            (TREES, CertifiesBelowUncommittedCeiling; COMMIT_SLICE) => TOP_LEAVES,
        catches_binding_above_ceiling: (RESTORES, BindsAboveCeiling) => LOWER_LEAVES,
    ]
}
