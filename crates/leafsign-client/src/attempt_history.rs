//! Decides whether a refusal shows that a request to sign has spent no leaf.

use std::time::Instant;

use leafsign_protocol::ErrorCode;

use crate::{Attempt, AttemptOutcome, Error};

/// What the attempts of one request may have done without the client's knowledge.
#[derive(Clone, Copy, Default)]
pub(crate) struct AttemptHistory {
    start: Option<Instant>,
    attempt_count: usize,
    /// A 5xx does not say whether the ledger has bound the request, and a gateway can replace any reply.
    may_be_bound: bool,
    /// No signer has answered an attempt, so a proxy or the network can still deliver it.
    may_be_in_transit: bool,
}

impl AttemptHistory {
    /// `attempts` are those of a call that has failed.
    pub fn from_attempts(attempts: &[Attempt]) -> Self {
        let mut history = Self::default();
        history.add_call(attempts, false);
        history
    }

    /// With `has_reply`, one of the attempts with a 2xx has the results of a batch.
    pub fn add_call(&mut self, attempts: &[Attempt], has_reply: bool) {
        self.start = self.start.or(attempts.first().map(|attempt| attempt.start));
        self.attempt_count += attempts.len();
        let ambiguous_count = attempts.iter().filter(|it| it.may_have_taken_effect()).count();
        self.may_be_bound |= ambiguous_count > usize::from(has_reply);
        self.may_be_in_transit |= attempts.iter().any(|attempt| match attempt.outcome {
            AttemptOutcome::Replied { status, code } => code.is_none() && status >= 500,
            AttemptOutcome::ConnectFailed => false,
            AttemptOutcome::ConnectionLost | AttemptOutcome::Abandoned => true,
        });
    }

    /// Call it with the request's own result in the reply to a batch.
    pub fn add_result<T>(&mut self, result: &Result<T, Error>) {
        self.may_be_bound |= matches!(result, Err(Error::Refused(it)) if it.status >= 500);
    }

    /// Turns a refusal into an unknown outcome, unless it rules out a leaf for every attempt.
    pub fn check_refusal(&self, error: Error) -> Error {
        use ErrorCode as Code;
        let Error::Refused(problem) = error else { return error };
        let is_unknown = match problem.code {
            // These precede the lookup of the request ID, and can differ between attempts.
            Code::Unauthenticated
            | Code::Forbidden
            | Code::NotFound
            | Code::InvalidRequest
            | Code::MessageTooLarge => self.may_be_bound,
            // The lookup has found no binding, but an admin or the time can lift these.
            Code::ApprovalPending | Code::KeyFrozen | Code::QuotaExceeded | Code::RateLimited => {
                self.may_be_in_transit
            }
            // Every attempt gets these.
            Code::AlreadyExists
            | Code::KeyExhausted
            | Code::KeyRetired
            | Code::PublicKeyMismatch
            | Code::RequestIdConflict => false,
            // Their status says that the outcome is unknown.
            Code::Unavailable | Code::LedgerSealed => false,
        };
        if !is_unknown {
            return Error::Refused(problem);
        }
        Error::Unavailable {
            elapsed: self.start.map(|start| start.elapsed()).unwrap_or_default(),
            attempt_count: self.attempt_count,
            cause: format!(
                "{} (HTTP {}), but an earlier attempt may spend a leaf, or may have spent one",
                problem.detail, problem.status
            ),
            problem: Some(problem),
        }
    }
}
