//! Holds logins and the other admin calls in fair queues, each in front of a window.
//!
//! They share the links and the ledger's queues with signatures, and a page of a list is as large
//! as thousands of bindings. The windows bound how many of them a signature can find ahead of it.

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_flow::FairQueue;
use leafsign_protocol::admin::AdminRequest;
use leafsign_protocol::signer::CONGESTION_DELAY;

use super::{Payload, Submissions};
use crate::core::{Call, CallId, Client};

/// The cost in flight. One client may have half of a window.
const WINDOW_COST: usize = 128;
/// About 1,000 logins, or 4,000 a second between regions: a job can log in for each signature.
const LOGIN_WINDOW_COST: usize = 4096;
/// While the ledger reports this backlog, logins get only [`WINDOW_COST`].
const MAX_LOGIN_BACKLOG: Duration = CONGESTION_DELAY.checked_div(4).unwrap();
/// Of a call whose reply may be a whole page. Any other short call costs 2.
const PAGE_COST: usize = 16;
/// A replica forwards a change to the leader whole, even with an invalid token. One of 16 KiB takes
/// its client's whole half of [`WINDOW_COST`].
const REQUEST_BYTES_PER_COST: usize = 256;
/// A page of at most this many keys or records is as cheap as any other reply.
const MAX_SHORT_PAGE_ITEM_COUNT: u32 = 16;

#[derive(Clone, Debug, Default)]
pub(super) struct AdminQueue {
    logins: WindowedQueue,
    others: WindowedQueue,
}

#[derive(Clone, Debug, Default)]
struct WindowedQueue {
    /// Each payload is `Payload::Admin`, with the time at which it expires.
    queue: FairQueue<Client, (Payload, Duration)>,
    /// The calls that have left the queue and have not ended.
    started_calls: BTreeMap<CallId, (Client, usize)>,
    /// The costs of `started_calls`. None is 0.
    client_costs: BTreeMap<Client, usize>,
    total_cost: usize,
}

impl WindowedQueue {
    fn start_call(&mut self, now: Duration, window_cost: usize) -> Option<(Payload, Duration)> {
        if self.total_cost >= window_cost {
            return None;
        }
        let has_room = |client| self.client_costs.get(&client) < Some(&(window_cost / 2));
        let (payload, expires_at) = self.queue.pop_item(now, has_room)?;
        let (call, cost) = get_admin_cost(&payload).expect("each queued call has a cost");
        self.started_calls.insert(call.id, (call.client, cost));
        *self.client_costs.entry(call.client).or_default() += cost;
        self.total_cost += cost;
        Some((payload, expires_at))
    }

    fn end_call(&mut self, call_id: CallId) {
        let Some((client, cost)) = self.started_calls.remove(&call_id) else { return };
        self.total_cost -= cost;
        let rest = self.client_costs.remove(&client).expect("the call was counted") - cost;
        self.client_costs.extend((rest > 0).then_some((client, rest)));
    }
}

impl Submissions {
    pub(super) fn queue_admin_call(&mut self, payload: Payload, expires_at: Duration) {
        let Some((call, cost)) = get_admin_cost(&payload) else {
            return self.add_payload(payload, expires_at);
        };
        let WindowedQueue { queue, .. } = match &payload {
            Payload::Admin { request, .. } if request.is_login() => &mut self.admin_queue.logins,
            _ => &mut self.admin_queue.others,
        };
        queue.push_group(call.client, expires_at, cost, [(payload, expires_at)])
    }

    /// `backlog` is what the home replica reports.
    pub(super) fn start_admin_calls(&mut self, now: Duration, backlog: Duration) {
        let login_cost = if backlog < MAX_LOGIN_BACKLOG { LOGIN_WINDOW_COST } else { WINDOW_COST };
        while let Some((payload, expires_at)) = (self.admin_queue.others)
            .start_call(now, WINDOW_COST)
            .or_else(|| self.admin_queue.logins.start_call(now, login_cost))
        {
            self.add_payload(payload, expires_at);
        }
    }

    /// Frees the call's part of its window, if it has one.
    pub(in crate::core) fn end_admin_call(&mut self, call_id: CallId) {
        self.admin_queue.logins.end_call(call_id);
        self.admin_queue.others.end_call(call_id);
    }

    /// Removes and returns the queued calls that `is_removed` accepts, given their expiry.
    pub(super) fn remove_queued_admin_calls(
        &mut self,
        is_removed: impl Fn(&Payload, Duration) -> bool,
    ) -> Vec<Call> {
        let is_removed =
            |(payload, expires_at): &(Payload, Duration)| is_removed(payload, *expires_at);
        let AdminQueue { logins, others } = &mut self.admin_queue;
        let removed = [logins, others].into_iter().flat_map(|it| it.queue.remove_items(is_removed));
        removed.flat_map(|(payload, _)| payload.list_calls()).collect()
    }
}

/// Returns `None` for a key creation too: it can take hours, and the replica bounds its builds.
fn get_admin_cost(payload: &Payload) -> Option<(Call, usize)> {
    let Payload::Admin { call, request, byte_count, .. } = payload else { return None };
    let is_page = match &**request {
        AdminRequest::CreateKey(_) => return None,
        AdminRequest::ListKeys { limit, .. } => *limit > MAX_SHORT_PAGE_ITEM_COUNT,
        AdminRequest::SearchAudit(query) => {
            query.limit.is_none_or(|len| len > MAX_SHORT_PAGE_ITEM_COUNT)
        }
        request => matches!(
            request,
            AdminRequest::ListTeams { .. }
                | AdminRequest::ListTokens { .. }
                | AdminRequest::ListLoginRules
                | AdminRequest::ListApprovals { .. }
                | AdminRequest::GetApproval(_)
        ),
    };
    let request_cost = (byte_count / REQUEST_BYTES_PER_COST).min(WINDOW_COST / 2);
    Some((*call, request_cost.max(if is_page { PAGE_COST } else { 2 })))
}
