//! Admits new calls, or refuses them at once.

use std::time::Duration;

use leafsign_protocol::TokenHash;
use leafsign_protocol::admin::AdminRequest;
use leafsign_protocol::http::Problem;
use leafsign_protocol::signer::SignRequest;

use super::unsubmitted::get_request_len;
use super::{BATCHES_PER_WINDOW, OVERLOAD_CAUSE, Payload, PendingRequest, Submissions};
use crate::core::{
    Action, Call, CallId, Client, Context, Core, LEDGER_TIMEOUT, create_unavailable_problem,
};

/// Building a tree of height 25 takes minutes, or hours on a small ledger.
const CREATE_KEY_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

impl Core {
    /// `calls` are the requests of one HTTP call, which share a token.
    pub(in crate::core) fn admit_sign_calls(
        &mut self,
        connection_id: u64,
        calls: Vec<(CallId, SignRequest)>,
        context: &mut Context<'_>,
    ) {
        let Some((_, first)) = calls.first() else { return };
        let (now, is_single) = (context.time.monotonic, calls.len() == 1);
        let client = self.identify_client(connection_id, &first.token_hash);
        let overload_cause = if is_single {
            self.signing.is_congested(now, client).then_some("this signer's cores are saturated")
        } else {
            self.submissions.must_shed_batch(client, &calls).then_some(OVERLOAD_CAUSE)
        };
        for (call_id, request) in calls {
            match self.admit_call(client, call_id, overload_cause) {
                Ok(call) => {
                    let pending = PendingRequest::new(call, request, now, is_single);
                    self.submissions.unsubmitted.push_request(pending);
                }
                Err(problem) => context.actions.push(Action::Refuse { call_id, problem }),
            }
        }
    }

    pub(in crate::core) fn admit_admin_call(
        &mut self,
        connection_id: u64,
        call_id: CallId,
        token_hash: TokenHash,
        request: AdminRequest,
        context: &mut Context<'_>,
    ) {
        let client = self.identify_client(connection_id, &token_hash);
        let call = match self.admit_call(client, call_id, None) {
            Ok(call) => call,
            Err(problem) => return context.actions.push(Action::Refuse { call_id, problem }),
        };
        let is_slow = matches!(request, AdminRequest::CreateKey(_));
        let timeout = if is_slow { CREATE_KEY_TIMEOUT } else { LEDGER_TIMEOUT };
        let operation_id = (context.generate_random)();
        let payload = Payload::Admin { call, operation_id, token_hash, request: request.into() };
        self.submissions.insert_payload(payload, context.time.monotonic + timeout);
    }

    fn identify_client(&self, connection_id: u64, token_hash: &TokenHash) -> Client {
        self.find_client(token_hash).unwrap_or(Client::Connection(connection_id))
    }

    fn admit_call(
        &mut self,
        client: Client,
        call_id: CallId,
        overload_cause: Option<&str>,
    ) -> Result<Call, Problem> {
        self.check_accepting()?;
        if let Some(cause) = overload_cause {
            return Err(create_unavailable_problem(cause));
        }
        if !self.admission.try_admit(client) {
            return Err(create_unavailable_problem(format!(
                "this client's requests fill its share of the signer's queue_capacity of {}",
                self.config.queue_capacity
            )));
        }
        Ok(Call { id: call_id, client })
    }
}

impl Submissions {
    /// Whether a new batch call of `client` would wait behind its earlier ones. Its caller would
    /// time out after the ledger had bound a part of it, and send all of it again.
    fn must_shed_batch(&self, client: Client, calls: &[(CallId, SignRequest)]) -> bool {
        let Some(limit) = self.window.get_limit().filter(|_| self.is_ledger_congested()) else {
            return false;
        };
        if calls.iter().map(|(_, request)| get_request_len(request)).sum::<usize>() <= limit {
            return self.unsubmitted.has_backlog(client, limit / BATCHES_PER_WINDOW);
        }
        // A call that takes several round trips has no time to share the window with another.
        self.unsubmitted.has_backlog(client, 0)
            || self.in_flight.values().any(|entry| entry.payload.has_batch_call(client))
    }
}

impl Payload {
    fn has_batch_call(&self, client: Client) -> bool {
        let Self::Sign { requests, .. } = self else { return false };
        requests.iter().any(|pending| pending.call.client == client && !pending.is_single)
    }
}
