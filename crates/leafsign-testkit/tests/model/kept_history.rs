use leafsign_testkit::model::LOWER_LEAVES;
use leafsign_testkit::model::kept_history::Mutant::*;
use leafsign_testkit::model::kept_history::{
    Config, KEEPS_BINDINGS, KEEPS_REPLIES, KeptHistoryModel,
};

const ONE_BALLOT: Config = Config {
    entry_count: 3,
    election_count: 0,
    requires_overtaken_bindings: false,
    has_replies: false,
};
const REPLIES: Config = Config { entry_count: 2, has_replies: true, ..ONE_BALLOT };

crate::define_model_tests! {
    KeptHistoryModel;
    safe: [(ONE_BALLOT), (Config { entry_count: 2, election_count: 1, ..ONE_BALLOT }), (REPLIES)]
    deep: [(Config { election_count: 1, ..ONE_BALLOT }), (Config { election_count: 1, ..REPLIES })]
    counterexamples: [
        shows_limit_of_overtaken_log:
            (Config { requires_overtaken_bindings: true, ..ONE_BALLOT }) => KEEPS_BINDINGS,
        catches_whole_log_kept: (ONE_BALLOT, KeepsWholeLog) => LOWER_LEAVES,
        catches_ignored_heads: (ONE_BALLOT, IgnoresHeads) => KEEPS_BINDINGS,
        catches_one_head_counted: (ONE_BALLOT, CountsOneHead) => LOWER_LEAVES,
        catches_mark_beyond_log: (ONE_BALLOT, CountsMarkBeyondLog) => LOWER_LEAVES,
        catches_reply_before_saved_commit: (REPLIES, RepliesBeforeCommitIsSaved) => KEEPS_REPLIES,
        catches_commit_removed_by_replacement:
            (Config { election_count: 1, ..REPLIES }, ReplacementRemovesCommit) => KEEPS_REPLIES,
        catches_saved_commit_compared_by_index: (REPLIES, ComparesSavedIndex) => LOWER_LEAVES,
    ]
}
