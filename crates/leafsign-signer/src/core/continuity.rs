//! Detects that this process may have resumed from a memory snapshot, or may be a clone (I11).
//!
//! Such a process holds calls that the original has answered since, and their callers seem to wait.
//! Its own clocks need not show a gap. But the original has used its links, so each of them resets,
//! however young the snapshot is. If the original has sent nothing, the replicas' clocks show the
//! snapshot's age. A process that has had no link yet relies on its clocks, and on the ledger's
//! report that another process has opened its session.

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_protocol::Slot;
use leafsign_protocol::signer::CONGESTION_DELAY;

use super::{HEARTBEAT_INTERVAL, LEDGER_TIMEOUT, Time};

/// A shorter step of a replica's clock, or a shorter pause of this process, is ignored.
const MAX_TIME_STEP: Duration = CONGESTION_DELAY;
/// A new link does not wait for the reply on a link that has been silent for this long.
const LINK_SILENCE_TIMEOUT: Duration = CONGESTION_DELAY.saturating_mul(2);
/// No call outlasts a longer silence of all replicas, and clocks drift apart.
const OFFSET_LIFETIME: Duration = LEDGER_TIMEOUT.saturating_mul(2);

/// Why the waiting calls may have been answered by another process.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Discontinuity {
    /// No link has lasted since their admission.
    LinksLost,
    /// Time has passed in which this process did not run. So another process may have read the same
    /// request from its socket, and given it another operation ID.
    TimeLost,
}

/// What a heartbeat's reply shows about its link.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum LinkState {
    Continuous,
    /// The link is new, and the reply must be ignored until an older link has answered too.
    Unconfirmed,
    /// The link is new, and no older link works.
    Discontinuous,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Continuity {
    /// The links that are in use, and have not reset since.
    links: BTreeMap<Slot, Link>,
    /// For each unconfirmed link, when the first heartbeat that it has answered was sent.
    new_links: BTreeMap<Slot, Duration>,
    offsets: BTreeMap<Slot, ClockOffset>,
    /// Whether this process has had a link, or was paused before its first one.
    may_have_original: bool,
}

#[derive(Clone, Copy, Debug)]
struct Link {
    /// When the latest answered heartbeat was sent.
    confirmed_at: Duration,
    replied_at: Duration,
    /// The end of a pause of this process, if the link worked before it and has not answered since.
    pause_ended_at: Option<Duration>,
}

/// A replica's wall time minus this process's monotonic time.
#[derive(Clone, Copy, Debug)]
struct ClockOffset {
    max_ms: i128,
    measured_at: Duration,
}

impl Continuity {
    /// Call it at each step, with the monotonic times of the previous step and of this one.
    pub fn record_step(&mut self, previous: Duration, now: Duration) {
        if now > previous + HEARTBEAT_INTERVAL + MAX_TIME_STEP {
            self.may_have_original = true;
            for link in self.links.values_mut().filter(|link| !link.is_silent(previous)) {
                link.pause_ended_at = Some(now);
            }
        }
    }

    /// A link that resets across a pause may be the only one that the original has used.
    pub fn record_link_reset(&mut self, slot: Slot) -> Option<Discontinuity> {
        self.new_links.remove(&slot);
        self.links.remove(&slot)?.pause_ended_at?;
        self.links.values_mut().for_each(|link| link.pause_ended_at = None);
        Some(Discontinuity::TimeLost)
    }

    /// Compares the `wall_time_ms` of a frame with the time that has passed in this process.
    pub fn check_replica_time(
        &mut self,
        now: Duration,
        slot: Slot,
        wall_time_ms: u64,
    ) -> Option<Discontinuity> {
        let offset = self.offsets.get(&slot).filter(|it| now < it.measured_at + OFFSET_LIFETIME)?;
        let step_ms = compute_offset_ms(wall_time_ms, now) - offset.max_ms;
        (step_ms > MAX_TIME_STEP.as_millis() as i128).then(|| {
            self.offsets.clear();
            Discontinuity::TimeLost
        })
    }

    /// Records the reply, with `wall_time_ms`, to the heartbeat that was sent at `sent_at`.
    pub fn record_reply(
        &mut self,
        time: Time,
        slot: Slot,
        sent_at: Duration,
        wall_time_ms: u64,
    ) -> LinkState {
        let now = time.monotonic;
        let is_behind = wall_time_ms > time.wall_ms + MAX_TIME_STEP.as_millis() as u64;
        let is_start = !std::mem::replace(&mut self.may_have_original, true) && !is_behind;
        let max_ms = compute_offset_ms(wall_time_ms, sent_at);
        self.offsets.insert(slot, ClockOffset { max_ms, measured_at: now });
        let state =
            if is_start { LinkState::Continuous } else { self.confirm_link(now, slot, sent_at) };
        if state != LinkState::Unconfirmed {
            let pause_ended_at = self.links.get(&slot).and_then(|link| link.pause_ended_at);
            let pause_ended_at = pause_ended_at.filter(|ended_at| sent_at < *ended_at);
            self.links
                .insert(slot, Link { confirmed_at: sent_at, replied_at: now, pause_ended_at });
            self.new_links.remove(&slot);
        }
        state
    }

    /// Returns whether a link in use has answered a heartbeat that was sent at or after `time`.
    pub fn is_confirmed_since(&self, time: Duration) -> bool {
        self.links.values().any(|link| link.confirmed_at >= time)
    }

    fn confirm_link(&mut self, now: Duration, slot: Slot, sent_at: Duration) -> LinkState {
        if self.links.contains_key(&slot) {
            return LinkState::Continuous;
        }
        let connected_at = *self.new_links.entry(slot).or_insert(sent_at);
        if self.is_confirmed_since(connected_at) {
            LinkState::Continuous
        } else if self.links.values().all(|link| link.is_silent(now)) {
            LinkState::Discontinuous
        } else {
            LinkState::Unconfirmed
        }
    }
}

impl Link {
    fn is_silent(&self, now: Duration) -> bool {
        now >= self.replied_at.max(self.pause_ended_at.unwrap_or_default()) + LINK_SILENCE_TIMEOUT
    }
}

fn compute_offset_ms(wall_time_ms: u64, monotonic: Duration) -> i128 {
    i128::from(wall_time_ms) - monotonic.as_millis() as i128
}
