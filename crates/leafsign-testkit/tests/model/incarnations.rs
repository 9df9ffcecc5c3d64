use leafsign_testkit::model::LOWER_LEAVES;
use leafsign_testkit::model::incarnations::Mutant::*;
use leafsign_testkit::model::incarnations::{Action, Config, IncarnationsModel};

use crate::define_model_tests;

const THREE_SLOTS: Config = Config {
    head_stores: &[0, 1, 2],
    voter_sets: &[],
    max_ballot: 1,
    entry_count: 3,
    restart_count: 0,
    has_proxy_writes: false,
};
const TWO_ENTRIES: Config = Config { entry_count: 2, ..THREE_SLOTS };
const FIVE_SLOTS: Config = Config { head_stores: &[0, 1, 2, 0, 1], ..TWO_ENTRIES };
const PROXY_WRITES: Config = Config { has_proxy_writes: true, ..TWO_ENTRIES };

const EARLY_SNAPSHOT: &[Action] = &[Action::TakeSnapshot];

define_model_tests! {
    IncarnationsModel;
    safe: [
        (THREE_SLOTS),
        (PROXY_WRITES),
        (Config { restart_count: 1, ..TWO_ENTRIES }),
        (Config { max_ballot: 2, ..TWO_ENTRIES }),
        (FIVE_SLOTS; EARLY_SNAPSHOT),
    ]
    deep: [
        (FIVE_SLOTS),
        (Config { restart_count: 1, ..PROXY_WRITES }),
        (Config { restart_count: 1, ..THREE_SLOTS }),
        (Config { max_ballot: 2, ..THREE_SLOTS }),
        (Config { entry_count: 3, ..PROXY_WRITES }),
    ]
    counterexamples: [
        catches_confirmation_before_commit: (THREE_SLOTS, ConfirmsBeforeCommit) => LOWER_LEAVES,
        catches_confirmation_before_mark: (THREE_SLOTS, ConfirmsBeforeMark) => LOWER_LEAVES,
        catches_unconfirmed_votes: (THREE_SLOTS, CountsUnconfirmedVotes) => LOWER_LEAVES,
        catches_unconfirmed_acknowledgements:
            (THREE_SLOTS, CountsUnconfirmedAcknowledgements) => LOWER_LEAVES,
        catches_unconfirmed_voters_of_one_store:
            (FIVE_SLOTS, IgnoresSharedStores; EARLY_SNAPSHOT) => LOWER_LEAVES,
        catches_vote_of_earlier_incarnation: (THREE_SLOTS, IgnoresLaterIncarnation) => LOWER_LEAVES,
        catches_read_counted_as_vote: (THREE_SLOTS, CountsReadAsVote) => LOWER_LEAVES,
        catches_confirmed_proxy_write: (PROXY_WRITES, ConfirmsProxyWrite) => LOWER_LEAVES,
        shows_limit_of_memory_reverted_with_store:
            (THREE_SLOTS, RevertsMemoryWithStore) => LOWER_LEAVES,
    ]
}
