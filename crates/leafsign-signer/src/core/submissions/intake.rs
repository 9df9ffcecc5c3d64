//! Admits new calls and gives them their deadlines, or refuses them at once.

use std::time::Duration;

use leafsign_protocol::admin::AdminRequest;
use leafsign_protocol::limits::{ATTEMPT_TIMEOUT, BATCH_TIME_PER_REQUEST};
use leafsign_protocol::operation::CallIdentity;
use leafsign_protocol::signer::SignRequest;
use leafsign_protocol::{TokenHash, encode};

use super::{Payload, PendingRequest};
use crate::core::{
    Action, Call, CallId, Client, Context, Core, LEDGER_TIMEOUT, create_unavailable_problem,
};

/// Building a tree of height 25 takes minutes, or hours on a small ledger.
const CREATE_KEY_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

/// A tenth of the caller's timeout is left for the network.
const REQUEST_TIMEOUT: Duration = ATTEMPT_TIMEOUT.checked_div(10).unwrap().saturating_mul(9);

impl Core {
    /// Returns whether a batch of about `request_count` requests would be queued. If not, the driver
    /// refuses it without parsing it.
    pub fn admit_batch(
        &mut self,
        now: Duration,
        connection_id: u64,
        token_hash: &TokenHash,
        request_count: usize,
    ) -> bool {
        let client = self.admission.identify_client(connection_id, token_hash);
        let cost = request_count * self.submissions.mean_request_bytes;
        let extra_time = get_extra_time(request_count);
        let stage = &mut self.submissions.stage;
        stage.admit_group(now, client, cost, extra_time, REQUEST_TIMEOUT + extra_time)
    }

    /// Records that requests have waited in a socket for `duration`, and that their callers leave.
    pub fn record_socket_backlog(&mut self, now: Duration, duration: Duration) {
        self.submissions.stage.record_lasting_excess(now, duration);
    }

    /// `calls` are the requests of one HTTP call, which share a token.
    pub(in crate::core) fn admit_sign_calls(
        &mut self,
        connection_id: u64,
        calls: Vec<(CallId, SignRequest)>,
        context: &mut Context<'_>,
    ) {
        let Some((_, first)) = calls.first() else { return };
        let token_hash = first.token_hash;
        let client = self.admission.identify_client(connection_id, &token_hash);
        let start = context.time.monotonic + get_extra_time(calls.len());
        let (deadline, expires_at) = (start + REQUEST_TIMEOUT, start + LEDGER_TIMEOUT);
        let is_single = calls.len() == 1;
        let admit = |(call_id, request)| {
            let call = self.admit_call(client, token_hash, call_id, context)?;
            Some(PendingRequest {
                call,
                request,
                deadline,
                expires_at,
                may_be_bound: false,
                step_started_at: context.time.monotonic,
                is_single,
                admitted_mark: self.evidence.saved.mark,
                discontinuity_count: self.discontinuity_count,
            })
        };
        let requests = calls.into_iter().filter_map(admit).collect();
        self.submissions.queue_call(requests);
        self.submissions.has_light_request = self.is_light(client);
    }

    pub(in crate::core) fn admit_admin_call(
        &mut self,
        connection_id: u64,
        call_id: CallId,
        token_hash: TokenHash,
        request: AdminRequest,
        identity: Option<CallIdentity>,
        context: &mut Context<'_>,
    ) {
        let client = self.admission.identify_client(connection_id, &token_hash);
        let Some(call) = self.admit_call(client, token_hash, call_id, context) else { return };
        // A memory snapshot must repeat the same operation ID, or else drop the call (I11).
        let ledger_time_ms = self.replicas.find_start_time_ms();
        let needs_start_time = identity.is_none() && ledger_time_ms.is_none();
        let identity = identity.unwrap_or_else(|| CallIdentity {
            started_at_ms: ledger_time_ms.unwrap_or(0),
            nonce: context.generate_id(&(self.session.id, self.evidence.saved.mark)).to_string(),
        });
        let operation_id = identity.derive_operation_id(&(token_hash, &request));
        self.queue_admin_call(call, request, operation_id, needs_start_time, context);
    }

    pub(in crate::core) fn queue_admin_call(
        &mut self,
        call: Call,
        request: AdminRequest,
        operation_id: u128,
        needs_start_time: bool,
        context: &Context<'_>,
    ) {
        let is_slow = matches!(request, AdminRequest::CreateKey(_));
        let timeout = if is_slow { CREATE_KEY_TIMEOUT } else { LEDGER_TIMEOUT };
        let byte_count = encode(&request).len();
        let payload = Payload::Admin {
            call,
            operation_id,
            needs_start_time,
            token_hash: call.token_hash,
            request: request.into(),
            byte_count,
        };
        self.submissions.queue_admin_call(payload, context.time.monotonic + timeout);
    }

    /// Returns the admitted call, or refuses it.
    pub(in crate::core) fn admit_call(
        &mut self,
        client: Client,
        token_hash: TokenHash,
        call_id: CallId,
        context: &mut Context<'_>,
    ) -> Option<Call> {
        let call = Call { id: call_id, client, token_hash, is_abandoned: false };
        let problem = match self.check_accepting() {
            Ok(()) if self.admission.try_admit(&call) => return Some(call),
            Ok(()) => create_unavailable_problem(format!(
                "this client's requests fill its share of the signer's queue_capacity of {}",
                self.config.queue_capacity
            )),
            Err(problem) => problem,
        };
        context.actions.push(Action::Refuse { call_id, problem });
        None
    }
}

/// Returns how much longer the caller of `request_count` requests waits than the caller of one.
fn get_extra_time(request_count: usize) -> Duration {
    BATCH_TIME_PER_REQUEST * request_count.saturating_sub(1) as u32
}
