//! A client that runs the production retry policy: hedges, failover, probes and the retry budget.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use leafsign_client::policy::{
    CallOptions, ProbeResult, Reply, RetryPolicy, Step, TICK_INTERVAL, get_attempt_timeout,
};
use leafsign_protocol::admin::AdminRequest;
use leafsign_signer::core::{CallId, Input};

use super::call::Request;
use super::client_state::{CallResult, RetriedCall, RetryingClient};
use super::settings::START_TIME_MS;
use super::world::World;

const CALL_TIMEOUT: Duration = Duration::from_secs(20);

impl World {
    /// Returns an attempt of a call that starts now.
    pub fn identify_change(&mut self, request: AdminRequest) -> Request {
        self.workload.identify_change(self.get_ledger_time_ms(), request)
    }

    /// Returns the first answer to `GET /v1/time`, or else the client's own time.
    pub(super) fn get_ledger_time_ms(&self) -> u64 {
        let mut processes = self.signers.iter().filter_map(|signer| signer.process.as_ref());
        let time_ms = processes.find_map(|process| process.core.get_ledger_time_ms().ok());
        time_ms.unwrap_or(START_TIME_MS + self.now_ms)
    }

    /// Sends `request` until it has a definite answer; see [`Self::take_call_results`].
    pub fn send_with_retries(&mut self, request: Request) {
        let now = Duration::from_millis(self.now_ms);
        let request = match request {
            Request::Admin(request) => self.identify_change(request),
            request => request,
        };
        let client = self.workload.client.get_or_insert_with(|| RetryingClient {
            policy: RetryPolicy::new(now, &vec![0; self.settings.signer_count], self.rng.u64(..)),
            calls: Vec::new(),
            replies: BTreeMap::new(),
            probe_starts: BTreeMap::new(),
            ticked_at: now,
        });
        let options = CallOptions { timeout: CALL_TIMEOUT, ..CallOptions::default() };
        let state = client.policy.start_call(now, options);
        client.calls.push(RetriedCall { state, request, started_at: now, attempts: Vec::new() });
    }

    /// Tells the signer that the caller of `call_id` has gone.
    pub fn abandon_call(&mut self, signer_index: usize, call_id: CallId) {
        self.signers[signer_index].receive_input(Input::Abandon(BTreeSet::from([call_id])));
    }

    /// Returns the calls of [`Self::send_with_retries`] that have ended since this was last called.
    pub fn take_call_results(&mut self) -> Vec<CallResult> {
        std::mem::take(&mut self.workload.call_results)
    }

    pub(super) fn run_client(&mut self) {
        let Some(mut client) = self.workload.client.take() else { return };
        let now = Duration::from_millis(self.now_ms);
        if now >= client.ticked_at + TICK_INTERVAL {
            client.policy.advance_time(now, now - std::mem::replace(&mut client.ticked_at, now));
        }
        (0..self.settings.signer_count).for_each(|index| self.run_probe(&mut client, index));
        let replies = std::mem::take(&mut client.replies);
        client.calls.retain_mut(|call| {
            let Some(result) = self.advance_call(&mut client.policy, call, &replies) else {
                return true;
            };
            client.policy.end_call(&call.state);
            for &(index, call_id) in call.attempts.iter().flatten() {
                self.abandon_call(index, call_id);
            }
            self.workload.call_results.push(result);
            false
        });
        self.workload.client = Some(client);
    }

    /// Returns the result of `call` if it ends.
    fn advance_call(
        &mut self,
        policy: &mut RetryPolicy,
        call: &mut RetriedCall,
        replies: &BTreeMap<CallId, Reply>,
    ) -> Option<CallResult> {
        let now = Duration::from_millis(self.now_ms);
        for attempt_index in 0..call.attempts.len() {
            let Some((signer_index, call_id)) = call.attempts[attempt_index] else { continue };
            let is_lost = !self.signers[signer_index].has_call(call_id);
            let lost_reply = is_lost.then_some(Reply::TransportError { is_permanent: false });
            let Some(reply) = replies.get(&call_id).copied().or(lost_reply) else { continue };
            call.attempts[attempt_index] = None;
            policy.finish_attempt(now, &mut call.state, attempt_index, reply);
            if reply == Reply::Definite {
                let latency_ms = Some((now - call.started_at).as_millis() as u64);
                return Some(CallResult { latency_ms, attempt_count: call.attempts.len() });
            }
        }
        match policy.poll_call(now, &mut call.state, |_| true) {
            Step::Send { endpoint_index } => {
                let call_id = self.send_request(endpoint_index, call.request.clone());
                call.attempts.push(Some((endpoint_index, call_id)));
                self.checker.count_event(if call.attempts.len() > 1 {
                    "client_retries"
                } else {
                    "client_calls"
                });
                None
            }
            Step::Wait { .. } => None,
            Step::GiveUp => {
                Some(CallResult { latency_ms: None, attempt_count: call.attempts.len() })
            }
        }
    }

    fn run_probe(&self, client: &mut RetryingClient, index: usize) {
        let (now, signer) = (Duration::from_millis(self.now_ms), &self.signers[index]);
        if client.policy.try_start_probe(now, index, || true) {
            client.probe_starts.insert(index, now);
        }
        let Some(&start) = client.probe_starts.get(&index) else { return };
        let result = match &signer.process {
            None => ProbeResult::Unreachable,
            Some(process) if self.now_ms >= signer.suspended_until_ms => {
                process.core.check_ready().map_or(ProbeResult::Unready, |()| ProbeResult::Ready)
            }
            Some(_) if now >= start + get_attempt_timeout(true) => ProbeResult::TimedOut,
            Some(_) => return,
        };
        client.probe_starts.remove(&index);
        client.policy.finish_probe(now, index, start, result);
    }
}
