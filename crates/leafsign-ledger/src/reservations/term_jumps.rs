//! The restarts and cold starts that a head's mark has crossed (R3).
//!
//! A leader moves the heads before it can add its election to the lineage. So the write that moves a
//! mark also keeps the position that it replaces, and a cold start completes the lineage from the heads.

use leafsign_protocol::{LogPosition, Term};
use serde::{Deserialize, Serialize};

/// After a restart of most replicas, the term rises by at least the milliseconds of an election timeout.
pub(super) const MAX_FAILOVER_TERM_COUNT: u64 = 32;

/// Returns the lowest term from which failovers, without a restart or a cold start, explain `term`.
pub(super) fn compute_min_failover_term(term: Term) -> Term {
    Term { number: term.number.saturating_sub(MAX_FAILOVER_TERM_COUNT), ..term }
}

/// A move of a mark from `previous` to a `term` that no failover reaches.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub(super) struct TermJump {
    pub previous: LogPosition,
    pub term: Term,
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct TermJumps {
    /// The first jump that no record had when `latest` was made.
    pub(super) first_unrecorded: Option<TermJump>,
    pub(super) latest: Option<TermJump>,
}

impl TermJumps {
    pub(super) fn list_jumps(self) -> impl Iterator<Item = TermJump> + Clone {
        self.first_unrecorded.into_iter().chain(self.latest)
    }

    /// Returns the jumps after the mark has moved from `previous` to an entry of `term`.
    pub(super) fn apply_move(
        self,
        previous: LogPosition,
        term: Term,
        is_recorded: impl Fn(Term) -> bool,
    ) -> Self {
        if previous.term >= compute_min_failover_term(term) {
            return self;
        }
        // The first jump of a new head preserves no position.
        let first_unrecorded = self
            .list_jumps()
            .find(|jump| jump.previous != LogPosition::default() && !is_recorded(jump.term));
        Self { first_unrecorded, latest: Some(TermJump { previous, term }) }
    }
}
