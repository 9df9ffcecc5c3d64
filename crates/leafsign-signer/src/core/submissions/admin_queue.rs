//! Holds logins, lists and the other admin calls in a fair queue, in front of a window.
//!
//! They share the links and the ledger's queues with signatures, and a page of a list is as large
//! as thousands of bindings. The window bounds how many of them a signature can find ahead of it.

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_flow::FairQueue;
use leafsign_protocol::admin::AdminRequest;

use super::{Payload, Submissions};
use crate::core::{Call, Client};

/// The cost in flight. One client may have half of it.
const WINDOW_COST: usize = 128;
/// Of a call whose reply may be a whole page. Any other short call costs 2.
const PAGE_COST: usize = 16;
/// A replica forwards a change to the leader whole, even with an invalid token. One of 16 KiB takes
/// its client's whole half of the window.
const REQUEST_BYTES_PER_COST: usize = 256;
/// A page of at most this many keys or records is as cheap as any other reply.
const MAX_SHORT_PAGE_ITEM_COUNT: u32 = 16;

/// Each payload is `Payload::Admin`, with the time at which it expires.
#[derive(Clone, Debug, Default)]
pub(super) struct AdminQueue(FairQueue<Client, (Payload, Duration)>);

impl Submissions {
    pub(super) fn queue_admin_call(&mut self, payload: Payload, expires_at: Duration) {
        match get_admin_cost(&payload) {
            Some((client, cost)) => {
                self.admin_queue.0.push_group(client, expires_at, cost, [(payload, expires_at)])
            }
            None => self.add_payload(payload, expires_at),
        }
    }

    pub(super) fn start_admin_calls(&mut self, now: Duration) {
        if self.admin_queue.0.is_empty() {
            return;
        }
        let mut costs = BTreeMap::<Client, usize>::new();
        for (client, cost) in
            self.in_flight.values().filter_map(|entry| get_admin_cost(&entry.payload))
        {
            *costs.entry(client).or_default() += cost;
        }
        while costs.values().sum::<usize>() < WINDOW_COST
            && let Some((payload, expires_at)) = (self.admin_queue.0)
                .pop_item(now, |client| costs.get(&client) < Some(&(WINDOW_COST / 2)))
        {
            let (client, cost) = get_admin_cost(&payload).expect("each queued call has a cost");
            *costs.entry(client).or_default() += cost;
            self.add_payload(payload, expires_at);
        }
    }

    /// Removes and returns the queued calls that `is_removed` accepts, given their expiry.
    pub(super) fn remove_queued_admin_calls(
        &mut self,
        is_removed: impl Fn(&Call, Duration) -> bool,
    ) -> Vec<Call> {
        let removed = self.admin_queue.0.remove_items(|(payload, expires_at)| {
            matches!(payload, Payload::Admin { call, .. } if is_removed(call, *expires_at))
        });
        removed.iter().flat_map(|(payload, _)| payload.list_calls()).collect()
    }
}

/// Returns `None` for a key creation too: it can take hours, and the replica bounds its builds.
fn get_admin_cost(payload: &Payload) -> Option<(Client, usize)> {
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
    Some((call.client, request_cost.max(if is_page { PAGE_COST } else { 2 })))
}
