//! Checks that a request which got a 4xx status, and had no other attempt, is never bound (I11).
//!
//! A signer that resumes from a memory snapshot, or a clone, still holds the refused call.

use std::collections::BTreeMap;

use leafsign_protocol::Mark;
use leafsign_protocol::http::Problem;
use leafsign_protocol::signer::SignRequest;

use super::Checker;
use crate::simulator::call::{Call, Request};
use crate::simulator::report::{Property, Violation, ensure};

/// By request ID.
#[derive(Default)]
pub(super) struct FinalRefusals(BTreeMap<String, Attempts>);

enum Attempts {
    /// With the latest commit at its first refusal.
    One {
        refused_at: Option<Mark>,
    },
    Several,
}

impl FinalRefusals {
    pub fn record_attempt(&mut self, request: &SignRequest) {
        let attempts = self.0.entry(request.request_id.to_string());
        attempts
            .and_modify(|it| *it = Attempts::Several)
            .or_insert(Attempts::One { refused_at: None });
    }
}

impl Checker {
    pub(super) fn record_final_refusal(&mut self, call: &Call, problem: &Problem) {
        if let Request::Sign(request, _) = &call.request
            && problem.status < 500
            && let Some(Attempts::One { refused_at: refused_at @ None }) =
                self.final_refusals.0.get_mut(request.request_id.as_str())
        {
            *refused_at = self.last_commit;
        }
    }

    /// Call it when the entry at `mark`, which binds `request_id`, commits.
    pub(super) fn check_not_refused(&self, mark: Mark, request_id: &str) -> Result<(), Violation> {
        let is_refused = matches!(self.final_refusals.0.get(request_id),
            Some(Attempts::One { refused_at: Some(refused_at) })
                if self.history.is_ancestor(*refused_at, mark));
        ensure(!is_refused, Property::Linearizability, || {
            format!(
                "{request_id} was bound at {} after its only attempt was refused",
                mark.position
            )
        })
    }
}
