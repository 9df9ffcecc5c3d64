use leafsign_testkit::model::head_writes::Mutant::*;
use leafsign_testkit::model::head_writes::{
    Bounds, Config, HeadWritesModel, MONOTONIC_HEAD, NO_FALSE_CONFLICT, Precondition,
    WRITTEN_MESSAGES,
};

use crate::define_model_tests;

const BOUNDS: Bounds = Bounds { writes: 4, clones: 1, recreations: 0 };
const SERIAL: Config =
    Config { precondition: Precondition::Counter, max_pending_count: 1, bounds: BOUNDS };
const PIPELINED: Config = Config {
    precondition: Precondition::Bytes,
    max_pending_count: 3,
    bounds: Bounds { recreations: 1, ..BOUNDS },
};

define_model_tests! {
    HeadWritesModel;
    safe: [
        (SERIAL),
        (PIPELINED),
    ]
    deep: [
        (Config { bounds: Bounds { writes: 5, clones: 2, ..BOUNDS }, ..SERIAL }),
        (Config { bounds: Bounds { writes: 5, clones: 2, recreations: 1 }, ..PIPELINED }),
    ]
    counterexamples: [
        catches_pipelining_on_counter:
            (Config { max_pending_count: 2, ..SERIAL }) => MONOTONIC_HEAD,
        catches_repeated_counter_of_recreated_head:
            (Config { bounds: PIPELINED.bounds, ..SERIAL }) => MONOTONIC_HEAD,
        catches_repeated_random_version:
            (Config { precondition: Precondition::RandomVersion, ..SERIAL }) => MONOTONIC_HEAD,
        catches_unconditional_write: (SERIAL, WritesUnconditionally) => MONOTONIC_HEAD,
        catches_release_of_queued_messages: (PIPELINED, ReleasesQueuedMessages) => WRITTEN_MESSAGES,
        catches_success_inferred_from_counter: (SERIAL, ComparesCounterOnly) => WRITTEN_MESSAGES,
        catches_replacement_of_unanswered_write:
            (SERIAL, ReplacesUnansweredWrite) => NO_FALSE_CONFLICT,
        catches_own_head_kept_after_conflict: (SERIAL, KeepsOwnHeadAfterConflict) => MONOTONIC_HEAD,
    ]
}
