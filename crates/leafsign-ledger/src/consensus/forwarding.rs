//! Sends each entry once to a remote region, whose *forwarder* passes it on to the other followers there.
//!
//! Heartbeats, probes and acknowledgements stay direct. Any doubt about a pair returns its receiver to
//! a stream of its own, so a forwarder can delay an entry, but cannot withhold it.

use std::time::Duration;

use leafsign_protocol::{Priority, Slot};

use super::replication::Follower;
use super::routes::{Forwarding, Route, SharedAppend};
use super::{Message, Output, Raft};

/// After a failure, a follower keeps its own stream for this many election timeouts.
const RETRY_TIMEOUT_COUNT: u32 = 10;

impl Raft {
    /// Returns the slot whose link carries this leader's appends for `slot`.
    pub fn get_append_link(&self, slot: Slot) -> Slot {
        let follower = self.replication.as_ref().and_then(|it| it.followers.get(&slot));
        follower.and_then(|follower| follower.route.find_forwarder()).unwrap_or(slot)
    }

    /// Passes `append` on, even if it does not fit this log, and returns this replica's own copy.
    pub(super) fn forward_append(&mut self, mut append: SharedAppend) -> Message {
        for (to, stream) in std::mem::take(&mut append.receivers) {
            let message = SharedAppend { stream, ..append.clone() }.into_append();
            self.outputs.push(Output::Send { to, priority: Priority::Log, message });
        }
        append.into_append()
    }

    /// Advances the followers to which `forwarder` passes the entries below `end`, and returns them.
    pub(super) fn advance_receivers(
        &mut self,
        now: Duration,
        forwarder: Slot,
        end: u64,
    ) -> Vec<(Slot, u64)> {
        let replication = self.replication.as_mut().expect("only a leader sends appends");
        let receivers = replication.followers.iter_mut().filter(|(_, follower)| {
            follower.route.find_forwarder() == Some(forwarder)
                && follower.next_index.is_some_and(|index| index < end)
        });
        let advance = |(slot, follower): (&Slot, &mut Follower)| {
            (follower.next_index, follower.sent_at) = (Some(end), now);
            (*slot, follower.stream)
        };
        receivers.map(advance).collect()
    }

    /// Ends the forwarding that has failed, and starts one for each pair that can share a stream.
    /// A follower that was not heard within `timeout` is in no pair.
    pub(super) fn update_routes(&mut self, now: Duration, timeout: Duration) {
        for slot in self.list_peer_slots() {
            match self.get_follower(slot).route {
                Route::Forwarded(forwarding) => {
                    self.check_forwarding(now, timeout, slot, forwarding)
                }
                Route::Direct { retry_at } if now >= retry_at => {
                    self.start_forwarding(now, timeout, slot)
                }
                Route::Direct { .. } => {}
            }
        }
    }

    fn start_forwarding(&mut self, now: Duration, timeout: Duration, slot: Slot) {
        let replication = self.replication.as_mut().expect("only a leader has routes");
        let followers = &replication.followers;
        let receiver = &followers[&slot];
        if !self.permissions.has_version_5
            || self.regions.are_colocated(self.id.slot, slot)
            || !receiver.is_streaming(now, timeout)
            || followers.values().any(|it| it.route.find_forwarder() == Some(slot))
        {
            return;
        }
        // The receiver waits until the forwarder's stream has reached its own.
        let can_forward = |(other_slot, other): &(&Slot, &Follower)| {
            **other_slot != slot
                && self.regions.are_colocated(slot, **other_slot)
                && matches!(other.route, Route::Direct { retry_at } if now >= retry_at)
                && other.is_streaming(now, timeout)
                && (Some(receiver.durable_count)..=receiver.next_index).contains(&other.next_index)
        };
        if let Some((forwarder, other)) = followers.iter().find(can_forward) {
            let (forwarder, streams) = (*forwarder, [other.stream, receiver.stream]);
            self.get_follower(slot).route =
                Route::Forwarded(Forwarding { forwarder, streams, goal: (0, now) });
        }
    }

    fn check_forwarding(
        &mut self,
        now: Duration,
        timeout: Duration,
        slot: Slot,
        mut forwarding: Forwarding,
    ) {
        let replication = self.replication.as_mut().expect("only a leader has routes");
        let pair = [forwarding.forwarder, slot].map(|slot| replication.followers.get(&slot));
        let (goal_count, deadline) = forwarding.goal;
        let is_working = std::iter::zip(pair, forwarding.streams).all(|(follower, stream)| {
            follower.is_some_and(|follower| {
                follower.stream == stream
                    && follower.is_streaming(now, timeout)
                    && (now < deadline || follower.durable_count >= goal_count)
            })
        });
        let max_count = pair.iter().flatten().map(|follower| follower.durable_count).max();
        let election_timeout = self.config.election_timeout;
        let receiver = self.get_follower(slot);
        if is_working {
            if now >= deadline {
                forwarding.goal = (max_count.unwrap_or(0), now + election_timeout.max(timeout));
            }
            receiver.route = Route::Forwarded(forwarding);
            return;
        }
        receiver.route = Route::Direct { retry_at: now + RETRY_TIMEOUT_COUNT * election_timeout };
        // The forwarder may have lost any entry that the receiver has not reported.
        if receiver.stream == forwarding.streams[1] && receiver.durable_count > 0 {
            receiver.restart_stream(Some(receiver.durable_count));
        }
        self.send_appends(now, slot);
    }
}

impl Follower {
    fn is_streaming(&self, now: Duration, timeout: Duration) -> bool {
        self.durable_count > 0 && self.next_index.is_some() && now < self.heard_at + timeout
    }
}
