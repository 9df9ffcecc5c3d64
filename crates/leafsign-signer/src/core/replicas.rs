//! The health of each replica as heartbeats show it, and the choice of the home replica.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use leafsign_flow::{LinkBacklog, RoundTripEstimator};
use leafsign_protocol::signer::{
    CONGESTION_DELAY, HeartbeatReply, Readiness, ReplicaFrame, ReplicaMessage, ShortcutRole,
    SignerMessage,
};
use leafsign_protocol::{Mark, ReplicaSet, Slot, SlotSet};

use super::{Action, Context, Time};

/// A replica is suspected once a heartbeat is overdue, and no frame has come, for this long. So a
/// signer leaves a silent home after 30 to 130 ms, long before an election ends.
const SUSPICION_DELAY: Duration = Duration::from_millis(30);
/// A replica replaces a usable home only if it is nearer by a fifth plus this margin.
const HOME_SWITCH_MARGIN: Duration = Duration::from_millis(3);
/// A home with a longer round trip is in another region.
const MAX_LOCAL_ROUND_TRIP: Duration = Duration::from_millis(20);
/// Replies to heartbeats older than this many are ignored.
const HEARTBEAT_HISTORY_COUNT: usize = 32;

#[derive(Clone, Debug)]
pub(super) struct Replicas {
    /// By slot, also for the removed ones.
    replicas: Vec<Replica>,
    /// Those of `replica_set`, and the configured ones that it has never had.
    linked_slots: SlotSet,
    configured_slots: SlotSet,
    /// The latest that a replica has reported, or else the configured ones.
    replica_set: Arc<ReplicaSet>,
    home: Option<Slot>,
    /// Those that have answered a heartbeat since the process started or had a clock gap.
    replied_slots: BTreeSet<Slot>,
    /// Whether those were a majority before the latest change of the replicas or of their votes.
    had_majority: bool,
    heartbeats: VecDeque<SentHeartbeat>,
    next_counter: u64,
    /// The result of `find_ledger_time_ms` at the latest reply of any replica.
    last_ledger_time_ms: Option<u64>,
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
    /// 0 from wire version 5.
    cluster_version: u32,
    /// That of its latest reply, which the next heartbeat echoes.
    challenge: Option<u64>,
    ledger_time_ms: u64,
    last_refusal_index: Option<u64>,
    /// See [`HeartbeatReply::voter_slots`].
    voter_slots: Option<SlotSet>,
    reported_backlog: Duration,
    link_backlog: LinkBacklog,
    role: ShortcutRole,
    is_suspected: bool,
    round_trip: RoundTripEstimator,
    /// Heartbeats with a lower counter are answered or superseded.
    first_unanswered_counter: u64,
    /// When the reply to that heartbeat is overdue. It counts from the heartbeat, not from the last
    /// reply, so a stall of this process between heartbeats blames no replica.
    reply_due_at: Option<Duration>,
    last_frame_at: Duration,
    /// Whether a frame was dropped for its clock, with a warning, since its last usable reply.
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
            let timeout = replicas.get_replica(slot).get_reply_timeout() + SUSPICION_DELAY;
            self.due_at = now + timeout * self.attempt_count as u32;
            context.send(slot, message);
        }
    }
}

impl Replica {
    fn get_reply_timeout(&self) -> Duration {
        self.round_trip.get_upper_bound().unwrap_or_default()
    }

    /// Returns since when it has owed a reply and sent nothing.
    fn get_silence_start(&self) -> Option<Duration> {
        Some(self.reply_due_at?.max(self.last_frame_at))
    }

    fn get_distance(&self) -> Duration {
        let lag = if self.is_lagging { CONGESTION_DELAY } else { Duration::ZERO };
        self.round_trip.get_base().unwrap_or_default() + lag
    }
}

impl Replica {
    fn new(first_counter: u64) -> Self {
        Self {
            readiness: Readiness::NotReady,
            is_lagging: false,
            cluster_version: 0,
            challenge: None,
            ledger_time_ms: 0,
            last_refusal_index: None,
            voter_slots: None,
            reported_backlog: Duration::ZERO,
            link_backlog: LinkBacklog::default(),
            role: ShortcutRole::Unsupported,
            is_suspected: false,
            round_trip: RoundTripEstimator::default(),
            first_unanswered_counter: first_counter,
            reply_due_at: None,
            last_frame_at: Duration::ZERO,
            is_clock_lag_reported: false,
        }
    }
}

impl Replicas {
    pub fn new(slots: SlotSet, first_counter: u64) -> Self {
        Self {
            replicas: vec![Replica::new(first_counter); slots.get_end()],
            linked_slots: slots,
            configured_slots: slots,
            replica_set: ReplicaSet { slots, ..ReplicaSet::default() }.into(),
            had_majority: false,
            home: None,
            replied_slots: BTreeSet::new(),
            heartbeats: VecDeque::new(),
            next_counter: first_counter,
            last_ledger_time_ms: None,
        }
    }

    pub fn get_replica_set(&self) -> &Arc<ReplicaSet> {
        &self.replica_set
    }

    /// Follows `replicas` unless it knows later ones, and returns the slots that they remove.
    pub fn adopt_replicas(&mut self, replicas: Arc<ReplicaSet>) -> Vec<Slot> {
        if replicas.get_rank() < self.replica_set.get_rank() || replicas == self.replica_set {
            return Vec::new();
        }
        // The configured replicas may be former ones, whose majority shows nothing.
        self.had_majority = self.has_current_revocations()
            && (self.replica_set.is_logged() || self.replica_set.slots == replicas.slots);
        let earlier_slots = self.list_slots();
        self.replica_set = replicas;
        self.add_replicas();
        earlier_slots.filter(|slot| !self.is_linked(*slot)).collect()
    }

    pub fn set_configured_slots(&mut self, slots: SlotSet) {
        self.configured_slots = slots;
        if !self.replica_set.is_logged() && self.replica_set.slots != slots {
            self.replica_set = ReplicaSet { slots, ..ReplicaSet::default() }.into();
        }
        self.add_replicas();
        self.choose_home();
    }

    pub fn is_linked(&self, slot: Slot) -> bool {
        self.linked_slots.contains(slot)
    }

    fn add_replicas(&mut self) {
        self.linked_slots = self.replica_set.slots.with_additions(self.configured_slots);
        let count = self.linked_slots.get_end().max(self.replicas.len());
        self.replicas.resize(count, Replica::new(self.next_counter));
    }

    pub fn get_home(&self) -> Option<Slot> {
        self.home
    }

    pub fn get_home_round_trip(&self) -> Option<Duration> {
        self.get_replica(self.home?).round_trip.get_base()
    }

    /// Returns the leader and a follower for copy number `copy_count` of a batch, if the home is in
    /// another region. The follower is the one that presumably completes the majority, since it
    /// learns of a commit first.
    ///
    /// A second copy takes the shortcut only if no leader responds. The home is then the nearest
    /// replica to a leader that has failed in this region, and so presumably its successor.
    pub fn choose_shortcut(&self, copy_count: u32) -> Option<(Slot, Slot)> {
        self.get_home_round_trip().filter(|round_trip| *round_trip > MAX_LOCAL_ROUND_TRIP)?;
        let list_slots = |role| {
            self.list_slots().filter(move |&slot| {
                let replica = self.get_replica(slot);
                self.is_responsive(slot) && !replica.is_lagging && replica.role == role
            })
        };
        let mut followers = Vec::from_iter(list_slots(ShortcutRole::Follower));
        followers.sort_by_key(|&slot| self.get_replica(slot).get_distance());
        let leader = match (copy_count, list_slots(ShortcutRole::Leader).next()) {
            (1, Some(leader)) => leader,
            (2, None) if !followers.is_empty() => followers.remove(0),
            _ => return None,
        };
        Some((leader, *followers.get((self.replica_set.slots.len() / 2).checked_sub(1)?)?))
    }

    pub fn list_slots(&self) -> impl Iterator<Item = Slot> + Clone + use<> {
        self.linked_slots.iter()
    }

    /// Returns whether a majority has reported its revocations, which each first reply on a
    /// connection does. Until then no replica is used: the signer's own files may be older than a
    /// revocation, and any majority includes a replica that has logged it.
    pub fn has_current_revocations(&self) -> bool {
        self.had_majority
            || self.replica_set.slots.has_majority(self.replied_slots.iter().copied())
            || self.has_voter_majority()
    }

    /// Returns whether a majority of the voters has replied, while one replica has no vote. Each of them
    /// must name the same voters: any later change of those is in the log of one of a majority.
    fn has_voter_majority(&self) -> bool {
        let find_voters = |slot: &Slot| self.get_replica(*slot).voter_slots;
        self.replied_slots.iter().filter_map(find_voters).any(|voter_slots| {
            let agreeing =
                self.replied_slots.iter().filter(|it| find_voters(it) == Some(voter_slots));
            voter_slots.lacks_one_of(self.replica_set.slots)
                && voter_slots.has_majority(agreeing.copied())
        })
    }

    /// Counts `slot` towards that majority, unless the heartbeat `counter` precedes a clock gap.
    pub fn record_revocations(&mut self, slot: Slot, counter: u64) {
        if self.heartbeats.iter().any(|sent| sent.counter == counter) {
            self.replied_slots.insert(slot);
        }
    }

    pub fn is_ready(&self, slot: Slot) -> bool {
        self.get_replica(slot).readiness == Readiness::Ready && self.has_current_revocations()
    }

    pub fn is_lagging(&self, slot: Slot) -> bool {
        self.get_replica(slot).is_lagging
    }

    /// Returns the highest cluster version that a ready replica reports.
    pub fn get_cluster_version(&self) -> u32 {
        let slots = self.list_slots().filter(|&slot| self.is_ready(slot));
        slots.map(|slot| self.get_replica(slot).cluster_version).max().unwrap_or(0)
    }

    /// Returns false if `slot` reports no refusal after `mark`, so that `mark` delays no request.
    pub fn may_defer_for_mark(&self, slot: Slot, mark: Option<Mark>) -> bool {
        let index = mark.map_or(0, |mark| mark.position.index);
        self.get_replica(slot).last_refusal_index.is_none_or(|refusal_index| index < refusal_index)
    }

    pub fn find_challenge(&self, slot: Slot) -> Option<u64> {
        self.get_replica(slot).challenge
    }

    pub fn get_ledger_time_ms(&self, slot: Slot) -> u64 {
        self.get_replica(slot).ledger_time_ms
    }

    /// Call it after each heartbeat's reply.
    pub fn record_start_time(&mut self) {
        self.last_ledger_time_ms = self.find_ledger_time_ms();
    }

    /// Returns the start time for a call without an identity. It outlasts a silence of all replicas.
    pub fn find_start_time_ms(&self) -> Option<u64> {
        self.find_ledger_time_ms().or(self.last_ledger_time_ms)
    }

    /// Returns the ledger's time, if a ready replica has just reported it.
    pub fn find_ledger_time_ms(&self) -> Option<u64> {
        let slots = self.list_slots().filter(|&slot| self.is_responsive(slot));
        slots.map(|slot| self.get_replica(slot).ledger_time_ms).max()
    }

    pub fn is_responsive(&self, slot: Slot) -> bool {
        self.is_ready(slot) && !self.get_replica(slot).is_suspected
    }

    /// Returns the replicas of wire version 6 that report a seal.
    pub fn list_sealed_slots(&self) -> impl Iterator<Item = Slot> {
        self.list_slots().filter(|slot| {
            let replica = self.get_replica(*slot);
            matches!(replica.readiness, Readiness::Sealed(_)) && replica.cluster_version > 0
        })
    }

    /// Returns the ledger's explanation if no replica is ready and one reports that it is sealed.
    pub fn get_seal_reason(&self) -> Option<&str> {
        if self.home.is_some() || !self.has_current_revocations() {
            return None;
        }
        self.list_slots().find_map(|slot| match &self.get_replica(slot).readiness {
            Readiness::Sealed(reason) => Some(reason.as_str()),
            _ => None,
        })
    }

    /// Returns when [`Self::check_silence`] will next suspect a replica.
    pub fn get_suspicion_deadline(&self) -> Option<Duration> {
        let unsuspected = self.replicas.iter().filter(|replica| !replica.is_suspected);
        Some(unsuspected.filter_map(Replica::get_silence_start).min()? + SUSPICION_DELAY)
    }

    /// Suspects the replicas that are silent. After a longer silence a replica is not ready either.
    pub fn check_silence(&mut self, now: Duration) {
        for replica in &mut self.replicas {
            let Some(silence_start) = replica.get_silence_start() else { continue };
            replica.is_suspected |= now >= silence_start + SUSPICION_DELAY;
            if now >= silence_start + CONGESTION_DELAY {
                replica.readiness = Readiness::NotReady;
            }
        }
        self.choose_home();
    }

    /// Records a heartbeat to all replicas, and returns its counter.
    pub fn record_heartbeat(&mut self, sent_at: Duration, mark: Option<Mark>) -> u64 {
        let counter = self.next_counter;
        self.next_counter += 1;
        if self.heartbeats.len() == HEARTBEAT_HISTORY_COUNT {
            self.heartbeats.pop_front();
        }
        self.heartbeats.push_back(SentHeartbeat { counter, sent_at, mark });
        for replica in &mut self.replicas {
            replica.reply_due_at.get_or_insert(sent_at + replica.get_reply_timeout());
        }
        counter
    }

    /// Postpones the suspicion of `slot`. Only a heartbeat's reply ends one.
    pub fn record_frame(&mut self, time: Time, slot: Slot, frame: &ReplicaFrame) {
        let replica = &mut self.replicas[usize::from(slot.0)];
        replica.last_frame_at = time.monotonic;
        match &frame.message {
            ReplicaMessage::Heartbeat(reply) => {
                replica.cluster_version = reply.details.0.unwrap_or_default().cluster_version;
                replica.challenge = reply.details.0.map(|details| details.challenge);
                replica.ledger_time_ms = reply.ledger_time_ms.0.unwrap_or(frame.wall_time_ms);
                replica.last_refusal_index = reply.last_refusal_index.0;
                replica.reported_backlog = Duration::from_millis(reply.backlog_ms.0.into());
                replica.link_backlog.record_control_frame(time.wall_ms, frame.wall_time_ms);
            }
            _ => replica.link_backlog.record_data_frame(time.wall_ms, frame.wall_time_ms),
        }
    }

    /// Returns how long a submission to `slot` and its answer wait behind others.
    pub fn get_backlog_delay(&self, slot: Slot) -> Duration {
        let replica = self.get_replica(slot);
        replica.reported_backlog + replica.link_backlog.get_delay()
    }

    /// Records a reply and returns its heartbeat, unless the reply is unknown or superseded. It
    /// takes effect at the next [`Self::set_readiness`].
    pub fn record_reply(
        &mut self,
        now: Duration,
        slot: Slot,
        reply: &HeartbeatReply,
    ) -> Option<SentHeartbeat> {
        // The promotion of the new replica must not undo it.
        self.had_majority |= self.has_voter_majority();
        let counter = reply.counter;
        let index = self.heartbeats.iter().rposition(|sent| sent.counter == counter)?;
        let (heartbeat, replica) =
            (self.heartbeats[index], &mut self.replicas[usize::from(slot.0)]);
        if counter < replica.first_unanswered_counter {
            return None;
        }
        replica.first_unanswered_counter = counter + 1;
        self.replied_slots.insert(slot);
        (replica.is_lagging, replica.role) = (reply.is_lagging, reply.role.0);
        replica.voter_slots = reply.voter_slots.0;
        (replica.is_suspected, replica.is_clock_lag_reported) = (false, false);
        replica.round_trip.record_sample(now.saturating_sub(heartbeat.sent_at));
        let next_heartbeat = self.heartbeats.get(index + 1);
        replica.reply_due_at =
            next_heartbeat.map(|sent| sent.sent_at + replica.get_reply_timeout());
        Some(heartbeat)
    }

    pub fn set_readiness(&mut self, slot: Slot, readiness: Readiness) {
        // A link can reset before this signer has learned of its replica.
        if let Some(replica) = self.replicas.get_mut(usize::from(slot.0)) {
            replica.readiness = readiness;
        }
        self.choose_home();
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

    pub fn is_ignored(&self, slot: Slot) -> bool {
        self.get_replica(slot).is_clock_lag_reported
    }

    /// Makes the replies to all heartbeats sent so far unknown, and the earlier ones outdated.
    pub fn discard_replies(&mut self) {
        self.replied_slots.clear();
        self.had_majority = false;
        self.heartbeats.clear();
        self.replicas.iter_mut().for_each(|it| (it.reply_due_at, it.voter_slots) = (None, None));
    }

    fn get_replica(&self, slot: Slot) -> &Replica {
        &self.replicas[usize::from(slot.0)]
    }

    /// Chooses the nearest ready replica, and a suspected one only if all are.
    fn choose_home(&mut self) {
        self.home = self.list_slots().filter(|&slot| self.is_ready(slot)).min_by_key(|&slot| {
            let replica = self.get_replica(slot);
            let distance = match self.home == Some(slot) {
                true => replica.get_distance() * 4 / 5,
                false => replica.get_distance() + HOME_SWITCH_MARGIN,
            };
            (replica.is_suspected, distance)
        });
    }

    /// Returns the home for attempt 0, and every responsive replica in turn for later attempts.
    fn choose_for_attempt(&self, attempt: usize) -> Option<Slot> {
        let home = self.home?;
        let other_slots =
            self.list_slots().filter(|&slot| slot != home && self.is_responsive(slot));
        std::iter::once(home).chain(other_slots).cycle().nth(attempt)
    }
}
