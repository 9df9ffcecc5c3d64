//! The health of each replica as heartbeats show it, and the choice of the home replica.

use std::collections::VecDeque;
use std::time::Duration;

use leafsign_protocol::signer::{Readiness, SignerMessage};
use leafsign_protocol::{Mark, Slot};

use super::{Action, Context, HEARTBEAT_INTERVAL};

/// How long beyond its round trip a replica may leave a heartbeat unanswered. It is checked once per
/// heartbeat, so a nearby replica gets 300 ms, and a signer leaves a dead leader before the election ends.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(250);
/// A replica replaces a usable home only if it is nearer by a fifth plus this margin.
const HOME_SWITCH_MARGIN: Duration = Duration::from_millis(3);
/// A lagging replica counts as this much further away.
const LAG_PENALTY: Duration = Duration::from_millis(200);
/// Replies to heartbeats older than this many are ignored.
const HEARTBEAT_HISTORY_LEN: usize = 32;

#[derive(Clone, Debug)]
pub(super) struct Replicas {
    replicas: Vec<Replica>,
    home: Option<Slot>,
    heartbeats: VecDeque<SentHeartbeat>,
    next_counter: u64,
}

/// What a heartbeat reply is interpreted against.
#[derive(Clone, Copy, Debug)]
pub(super) struct SentHeartbeat {
    counter: u64,
    pub sent_at: Duration,
    pub mark: Option<Mark>,
}

#[derive(Clone, Debug)]
struct Replica {
    readiness: Readiness,
    is_lagging: bool,
    /// The mark in its last reply.
    mark: Option<Mark>,
    round_trip: Option<Duration>,
    /// Heartbeats with a lower counter are answered or superseded.
    first_unanswered_counter: u64,
    /// Whether a warning about its clock was issued since its last usable reply.
    is_clock_lag_reported: bool,
}

/// The attempts of a request that any replica can answer. The first is due at once.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Retry {
    attempt_count: usize,
    due_at: Duration,
}

impl Retry {
    pub fn send_if_due(
        &mut self,
        message: SignerMessage,
        replicas: &Replicas,
        context: &mut Context<'_>,
    ) {
        let now = context.time.monotonic;
        if now >= self.due_at
            && let Some(slot) = replicas.choose_for_attempt(self.attempt_count)
        {
            self.attempt_count += 1;
            let timeout = replicas.get_round_trip(slot) + HEARTBEAT_INTERVAL / 2;
            self.due_at = now + timeout * self.attempt_count as u32;
            context.send(slot, message);
        }
    }
}

impl Replicas {
    pub fn new(replica_count: u8, first_counter: u64) -> Self {
        let replica = Replica {
            readiness: Readiness::NotReady,
            is_lagging: false,
            mark: None,
            round_trip: None,
            first_unanswered_counter: first_counter,
            is_clock_lag_reported: false,
        };
        Self {
            replicas: vec![replica; replica_count.into()],
            home: None,
            heartbeats: VecDeque::new(),
            next_counter: first_counter,
        }
    }

    pub fn get_home(&self) -> Option<Slot> {
        self.home
    }

    pub fn list_slots(&self) -> impl Iterator<Item = Slot> + use<> {
        (0..self.replicas.len() as u8).map(Slot)
    }

    pub fn is_ready(&self, slot: Slot) -> bool {
        self.replicas[usize::from(slot.0)].readiness == Readiness::Ready
    }

    pub fn get_round_trip(&self, slot: Slot) -> Duration {
        self.replicas[usize::from(slot.0)].round_trip.unwrap_or_default()
    }

    /// Returns the ledger's explanation if no replica is ready and one reports that it is sealed.
    pub fn get_seal_reason(&self) -> Option<&str> {
        if self.home.is_some() {
            return None;
        }
        self.replicas.iter().find_map(|replica| match &replica.readiness {
            Readiness::Sealed(reason) => Some(reason.as_str()),
            _ => None,
        })
    }

    /// Returns the home for attempt 0, and every ready replica in turn for later attempts.
    fn choose_for_attempt(&self, attempt: usize) -> Option<Slot> {
        let home = self.home?;
        let ready_slots = self.list_slots().filter(|&slot| self.is_ready(slot)).collect::<Vec<_>>();
        let home_index = ready_slots.iter().position(|&slot| slot == home)?;
        Some(ready_slots[(home_index + attempt) % ready_slots.len()])
    }

    /// Records a heartbeat to all replicas, and returns its counter.
    pub fn record_heartbeat(&mut self, sent_at: Duration, mark: Option<Mark>) -> u64 {
        let counter = self.next_counter;
        self.next_counter += 1;
        if self.heartbeats.len() == HEARTBEAT_HISTORY_LEN {
            self.heartbeats.pop_front();
        }
        self.heartbeats.push_back(SentHeartbeat { counter, sent_at, mark });
        counter
    }

    /// Records a reply and returns its heartbeat, unless the reply is unknown or superseded.
    pub fn record_reply(
        &mut self,
        now: Duration,
        slot: Slot,
        counter: u64,
    ) -> Option<SentHeartbeat> {
        let heartbeat = *self.heartbeats.iter().rev().find(|sent| sent.counter == counter)?;
        let replica = &mut self.replicas[usize::from(slot.0)];
        if counter < replica.first_unanswered_counter {
            return None;
        }
        replica.first_unanswered_counter = counter + 1;
        replica.is_clock_lag_reported = false;
        // Queueing only ever lengthens a sample, so the estimate falls at once and rises slowly.
        let sample = now.saturating_sub(heartbeat.sent_at);
        replica.round_trip = Some(match replica.round_trip {
            Some(estimate) if estimate < sample => estimate + (sample - estimate) / 16,
            _ => sample,
        });
        Some(heartbeat)
    }

    fn get_distance(&self, slot: Slot) -> Duration {
        let is_lagging = self.replicas[usize::from(slot.0)].is_lagging;
        self.get_round_trip(slot) + if is_lagging { LAG_PENALTY } else { Duration::ZERO }
    }

    /// Records the mark in a reply, and returns whether `slot` has committed since its previous one.
    pub fn record_mark(&mut self, slot: Slot, mark: Option<Mark>) -> bool {
        let previous = std::mem::replace(&mut self.replicas[usize::from(slot.0)].mark, mark);
        previous.is_some() && mark > previous
    }

    /// Takes effect at the next [`Self::set_readiness`].
    pub fn set_lagging(&mut self, slot: Slot, is_lagging: bool) {
        self.replicas[usize::from(slot.0)].is_lagging = is_lagging;
    }

    /// Sets the readiness of `slot`, and chooses the home again.
    pub fn set_readiness(&mut self, slot: Slot, readiness: Readiness) {
        self.replicas[usize::from(slot.0)].readiness = readiness;
        let nearest = self
            .list_slots()
            .filter(|&slot| self.is_ready(slot))
            .min_by_key(|&slot| self.get_distance(slot));
        self.home = match (self.home.filter(|&home| self.is_ready(home)), nearest) {
            (Some(home), Some(nearest))
                if self.get_distance(nearest) + HOME_SWITCH_MARGIN
                    >= self.get_distance(home) * 4 / 5 =>
            {
                Some(home)
            }
            _ => nearest,
        };
    }

    /// Whether `slot` has left a heartbeat unanswered for too long. The age of that heartbeat
    /// counts, not the time since the last reply, so a stall of this process blames no replica.
    pub fn is_silent(&self, now: Duration, slot: Slot) -> bool {
        let first_unanswered = self.replicas[usize::from(slot.0)].first_unanswered_counter;
        let timeout = self.get_round_trip(slot) + SILENCE_TIMEOUT;
        self.heartbeats
            .iter()
            .find(|sent| sent.counter >= first_unanswered)
            .is_some_and(|sent| now >= sent.sent_at + timeout)
    }

    pub fn warn_of_clock_lag(&mut self, slot: Slot, lag_ms: u64, context: &mut Context<'_>) {
        let replica = &mut self.replicas[usize::from(slot.0)];
        if !std::mem::replace(&mut replica.is_clock_lag_reported, true) {
            context.actions.push(Action::Warn(format!(
                "ignoring {slot}: its frames are {lag_ms} ms behind this signer's clock, \
                 above max_clock_error_ms; check both clocks"
            )));
        }
    }

    /// Makes the replies to all heartbeats sent so far unknown.
    pub fn discard_outstanding_replies(&mut self) {
        self.heartbeats.clear();
    }
}
