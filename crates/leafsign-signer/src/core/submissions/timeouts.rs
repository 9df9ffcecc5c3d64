//! What happens to submissions and requests that the ledger does not answer in time.

use std::time::Duration;

use super::{InFlight, OVERLOAD_CAUSE, Payload, Submissions};
use crate::core::{Call, Context, Core, create_unavailable_problem};

impl Core {
    /// Schedules resends, and refuses the requests that the ledger has not answered in time.
    pub(in crate::core) fn expire_submissions(&mut self, context: &mut Context<'_>) {
        let now = context.time.monotonic;
        let ledger_problem = self.check_ledger().err();
        let is_expired = |deadline| ledger_problem.is_some() || now >= deadline;
        let submissions = &mut self.submissions;

        let mut unanswered_calls = submissions.remove_expired_entries(now, is_expired);
        submissions.resend_entries(now, |submissions, sequence, entry| {
            now >= entry.resend_at && submissions.may_resend(sequence, entry)
        });
        if self.replicas.get_home().is_none() {
            submissions.window.postpone_recovery(now);
        }
        submissions.check_window(now);

        let shed_calls = submissions.shed_requests(now);
        let unsubmitted = &mut submissions.unsubmitted;
        unanswered_calls.extend(unsubmitted.remove_waiting(|pending| is_expired(pending.deadline)));
        let held_calls = unsubmitted.remove_held(|pending| is_expired(pending.deadline));
        for (calls, cause) in [
            (shed_calls, OVERLOAD_CAUSE),
            (unanswered_calls, "the ledger did not answer in time, so the outcome is unknown"),
            (held_calls, "the key's next tree is still being built"),
        ] {
            for call in calls {
                let problem =
                    ledger_problem.clone().unwrap_or_else(|| create_unavailable_problem(cause));
                self.refuse(call, problem, context);
            }
        }
    }
}

impl Submissions {
    /// Records that the home replica has reported a new commit.
    pub fn record_commit(&mut self, now: Duration) {
        self.window.record_commit(now);
        self.check_window(now);
    }

    /// Removes the submissions whose deadline `is_expired`, and returns their calls.
    fn remove_expired_entries(
        &mut self,
        now: Duration,
        is_expired: impl Fn(Duration) -> bool,
    ) -> Vec<Call> {
        let mut calls = Vec::new();
        for (_, entry) in self.in_flight.extract_if(.., |_, entry| is_expired(entry.deadline)) {
            calls.extend(entry.payload.list_calls());
            self.in_flight_len -= entry.payload.get_sign_len();
            if matches!(entry.payload, Payload::Sign { .. }) {
                self.window.record_loss(now);
            }
        }
        calls
    }

    fn may_resend(&self, sequence: u64, entry: &InFlight) -> bool {
        let Some(slot) = entry.slot else { return false };
        match entry.payload {
            // Behind a queue, only the answer to a later batch shows that this one is lost.
            Payload::Sign { .. } => {
                self.window.get_limit().is_none()
                    || self.answered_sequences.get(&slot) > Some(&sequence)
            }
            Payload::Admin { .. } => true,
            Payload::Session(_) => false,
        }
    }

    fn check_window(&mut self, now: Duration) {
        let oldest_formed_at = self.in_flight.values().find_map(|entry| match entry.payload {
            Payload::Sign { formed_at, .. } => Some(formed_at),
            _ => None,
        });
        self.window.check_progress(now, oldest_formed_at, self.in_flight_len);
    }
}
