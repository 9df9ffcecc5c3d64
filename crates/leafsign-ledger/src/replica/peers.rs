//! The peers' status reports, and the round trips and the lag that follow from them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use leafsign_protocol::operator::Role;
use leafsign_protocol::signer::CONGESTION_DELAY;
use leafsign_protocol::{Appended, Ballot, Epoch, LogPosition, Mark, ReplicaId, Slot};

use super::io::Now;
use super::jitter::JitterMeter;
use super::messages::{
    Echo, HealthReport, IncarnationReport, PeerStatus, StatusDetails, StatusReport,
};
use super::witnesses::{WitnessChallenge, WitnessResponse};
use crate::consensus::Jitter;
use crate::state::Header;
use crate::timing::{NODE_TIMEOUT, STATUS_INTERVAL};

/// The round trip is the minimum of this many samples, a minute's worth: an overloaded link must
/// not look like a long one, or leadership moves when the ledger can least afford it.
const ROUND_TRIP_SAMPLE_COUNT: usize = 600;
/// A delay that this many samples share, half a second's worth, is a queue and not jitter.
const QUEUE_SAMPLE_COUNT: usize = 5;
/// A replica lags if it lacks an entry that a peer reported as applied this long ago. Reports take
/// time, so the real lag is 40 to 170 ms longer.
const MAX_LAG: Duration = Duration::from_millis(60);
/// A timer that is later shows a stall of the process.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(10);

#[derive(Clone, Debug)]
pub struct Peers {
    max_clock_error_ms: u64,
    started_at: Duration,
    /// When this process last ran well after its deadline.
    stalled_at: Duration,
    challenge: WitnessChallenge,
    /// This process has sent the reports from `first_counter` to `counter`.
    first_counter: u64,
    counter: u64,
    peers: BTreeMap<Slot, Peer>,
    /// The entries that ready peers had applied, by the time at which this replica heard of it.
    progress: VecDeque<(Duration, LogPosition)>,
}

#[derive(Clone, Debug)]
pub struct Peer {
    report: StatusReport,
    /// The epoch of the mark that `report` had before [`Peers::remove_abandoned_histories`].
    pub highest_mark_epoch: Option<Epoch>,
    /// How far its clock is ahead of this replica's, if that exceeds the tolerance.
    pub clock_offset_ms: Option<i64>,
    /// Whether the report may be old, or its time in transit can explain `clock_offset_ms`.
    pub is_delayed: bool,
    heard_at: Duration,
    /// When its echo last changed, or when it began to answer.
    echoed_at: Duration,
    round_trips_us: VecDeque<u64>,
    pub round_trip_us: Option<u64>,
    pub jitter: JitterMeter,
}

pub struct ReportOutcome {
    /// Whether the report replaced the peer's last one.
    pub is_new: bool,
    /// Whether it echoes a report that this process has not sent: the process was reverted or
    /// cloned, or its clock was behind when it started.
    pub has_unsent_echo: bool,
}

impl Peers {
    /// The counter starts above that of an earlier process, which had the same ID.
    pub fn new(now: Now, max_clock_error_ms: u64) -> Self {
        let Now { monotonic, wall_time_ms, .. } = now;
        Self {
            max_clock_error_ms,
            stalled_at: Duration::ZERO,
            started_at: monotonic,
            challenge: WitnessChallenge::for_new_process(now, wall_time_ms + 1),
            first_counter: wall_time_ms + 1,
            counter: wall_time_ms,
            peers: BTreeMap::new(),
            progress: VecDeque::new(),
        }
    }

    /// Forgets the peers outside `slots`.
    pub fn retain_slots(&mut self, slots: leafsign_protocol::SlotSet) {
        self.peers.retain(|slot, _| slots.contains(*slot));
    }

    /// Forgets the peers whose log is of an abandoned generation, and such marks of the others (G5).
    pub fn remove_abandoned_histories(&mut self, header: &Header) {
        self.peers.retain(|_, peer| {
            let disk = &mut peer.report.status.disk;
            let mark_epoch = disk.observed.answered.map(|answered| answered.mark.epoch());
            peer.highest_mark_epoch = peer.highest_mark_epoch.max(mark_epoch);
            disk.observed.remove_abandoned(header);
            disk.last.is_none_or(|last| !header.has_abandoned(last.term.epoch))
        });
    }

    pub fn find_peer(&self, slot: Slot) -> Option<&Peer> {
        self.peers.get(&slot)
    }

    /// Returns what a peer or a signer must echo to count as a witness (S7).
    pub fn get_challenge(&self) -> WitnessChallenge {
        self.challenge
    }

    /// Call it after a clock gap. No earlier report counts as a witness's afterwards.
    pub fn renew_challenge(&mut self, now: Now) {
        self.challenge = WitnessChallenge::for_clock_gap(now, self.get_next_counter());
    }

    /// Returns the statuses that the answering peers created after this replica's start and its latest
    /// clock gap.
    pub fn list_fresh_statuses(&self, now: Duration) -> impl Iterator<Item = &PeerStatus> {
        let is_fresh = |peer: &&Peer| self.challenge.accepts_response(peer.get_witness_response());
        self.list_answering(now).filter(is_fresh).map(Peer::get_status)
    }

    /// Returns the last report of every peer ever heard.
    pub fn list_known(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.peers.values()
    }

    /// Returns the peers that answer, and whose clock agrees.
    pub fn list_answering(&self, now: Duration) -> impl Iterator<Item = &Peer> + Clone {
        self.list_known()
            .filter(move |peer| peer.has_recent_contact(now) && peer.clock_offset_ms.is_none())
    }

    /// Returns the answering peers, except those that have received no report of this replica for `timeout`.
    /// Such a peer can neither vote for this replica nor take part in its recovery.
    pub fn list_reachable(
        &self,
        now: Duration,
        timeout: Duration,
    ) -> impl Iterator<Item = &Peer> + Clone {
        self.list_answering(now).filter(move |peer| now < peer.echoed_at + timeout)
    }

    pub fn list_statuses(&self, now: Duration) -> impl Iterator<Item = &PeerStatus> + Clone {
        self.list_answering(now).map(Peer::get_status)
    }

    /// Returns the peers that are heard, and ignored for the time in their frames, by their `is_delayed`.
    pub fn list_ignored_slots(&self, now: Duration, is_delayed: bool) -> Vec<Slot> {
        let ignored = self
            .list_known()
            .filter(|peer| peer.has_recent_contact(now) && peer.clock_offset_ms.is_some());
        ignored.filter(|peer| peer.is_delayed == is_delayed).map(Peer::get_slot).collect()
    }

    /// Returns the peers that answer: the ready ones first, and the nearest first among them.
    pub fn list_repair_sources(&self, now: Duration) -> Vec<Slot> {
        let mut peers = Vec::from_iter(self.list_answering(now));
        peers.sort_by_key(|peer| {
            (!peer.get_status().is_ready, peer.round_trip_us.unwrap_or(u64::MAX))
        });
        peers.into_iter().map(|peer| peer.get_slot()).collect()
    }

    /// Returns the ready peers, nearest first.
    pub fn list_ready_slots(&self, now: Duration) -> Vec<Slot> {
        let ready = self.list_statuses(now).filter(|status| status.is_ready);
        self.list_repair_sources(now).into_iter().take(ready.count()).collect()
    }

    /// Returns the committing leader with the highest ballot.
    pub fn find_leader(&self, now: Duration) -> Option<&PeerStatus> {
        let leaders = self
            .list_statuses(now)
            .filter(|status| status.role == Role::Leader && status.is_committing);
        leaders.max_by_key(|status| status.vote)
    }

    /// `deadline` is that of this process's next poll.
    pub fn detect_stall(&mut self, now: Duration, deadline: Duration) {
        if now.saturating_sub(deadline) > MAX_TIMER_DELAY {
            self.stalled_at = now;
        }
    }

    pub fn get_jitter(&self, now: Duration, leader: Slot) -> Jitter {
        let jitters = self.list_answering(now).map(|peer| peer.jitter.get_jitter());
        Jitter {
            leader: self
                .find_peer(leader)
                .map_or(Duration::ZERO, |peer| peer.jitter.get_remote_jitter()),
            max: jitters.max().unwrap_or_default(),
        }
    }

    /// Returns the counter of this replica's next report.
    pub fn get_next_counter(&self) -> u64 {
        self.counter + 1
    }

    /// Returns whether `peer` has received one of this replica's reports of the last [`NODE_TIMEOUT`].
    pub fn is_heard_by(&self, peer: &Peer) -> bool {
        let report_count = NODE_TIMEOUT.div_duration_f64(STATUS_INTERVAL) as u64;
        peer.has_echoed(self.counter.saturating_sub(report_count))
    }

    /// Returns for how long `slot` has not been heard.
    pub fn get_idle_duration(&self, now: Duration, slot: Slot) -> Duration {
        now.saturating_sub(self.peers.get(&slot).map_or(self.started_at, |peer| peer.heard_at))
    }

    /// Returns whether this replica, which has applied `applied` and voted for `vote`, lags its peers.
    ///
    /// A failed leader's last entries reach only some replicas, and the others apply them with the next
    /// leader's first. No peer can answer a request before that either, so they show no lag.
    pub fn is_lagging(&self, now: Duration, applied: Option<Mark>, vote: Ballot) -> bool {
        let is_overdue = |(heard_at, position): &(Duration, LogPosition)| {
            let age = now.saturating_sub(*heard_at);
            (MAX_LAG..NODE_TIMEOUT).contains(&age)
                && position.ballot() >= vote
                && Some(*position) > applied.map(|mark| mark.position)
        };
        // The reports that would show a lag are late too if every link to this replica is.
        let is_behind_queue = |peer: &Peer| {
            let added_us = peer
                .round_trips_us
                .front()
                .zip(peer.round_trip_us)
                .map_or(0, |(latest_us, min_us)| latest_us - min_us);
            peer.get_slot() == vote.leader.slot
                && Duration::from_micros(added_us) > CONGESTION_DELAY
        };
        self.progress.iter().any(is_overdue) || self.list_answering(now).any(is_behind_queue)
    }

    /// Returns the next report for each slot of `backlogs_ms`.
    pub fn create_reports(
        &mut self,
        now: Duration,
        backlogs_ms: impl Iterator<Item = (Slot, u32)>,
        status: &PeerStatus,
    ) -> Vec<(Slot, StatusReport)> {
        self.counter += 1;
        let create_report = |(slot, backlog_ms)| {
            let echo = self.peers.get(&slot).map(|peer| Echo {
                id: peer.report.status.disk.id,
                counter: peer.report.counter,
                delayed_sent_us: peer.report.sent_us
                    + now.saturating_sub(peer.heard_at).as_micros() as u64,
            });
            let (counter, sent_us) = (self.counter, now.as_micros() as u64);
            let (status, backlog_ms) = (status.clone(), Appended(backlog_ms));
            let (incarnation, health, revocations) = Default::default();
            let details = StatusDetails {
                challenge: Some(self.challenge.get_nonce()),
                echoed_challenge: self.find_peer(slot).and_then(|it| it.report.details.0.challenge),
                ..StatusDetails::default()
            };
            (
                slot,
                StatusReport {
                    counter,
                    sent_us,
                    echo,
                    status,
                    backlog_ms,
                    incarnation,
                    health,
                    revocations,
                    details: Appended(details),
                    regions: Appended::default(),
                    archive: Appended::default(),
                    lacks_spare_space: Appended::default(),
                    saved_commit: Appended::default(),
                    replicas: Appended::default(),
                },
            )
        };
        backlogs_ms.map(create_report).collect()
    }

    /// `clock_offset_ms` is that of the report's frame, if it exceeds the tolerance.
    pub fn record_report(
        &mut self,
        now: Duration,
        own_id: ReplicaId,
        report: StatusReport,
        clock_offset_ms: Option<i64>,
    ) -> ReportOutcome {
        let id = report.status.disk.id;
        let echo = report.echo.filter(|echo| echo.id == own_id);
        let future_echo = echo.filter(|echo| echo.counter > self.counter);
        let has_unsent_echo = future_echo.is_some();
        if let Some(echo) = future_echo {
            (self.first_counter, self.counter) = (echo.counter + 1, echo.counter);
            self.challenge.raise_first_counter(self.first_counter);
        }
        // An earlier process, with another monotonic clock, sent the report that it repeats.
        let echo = echo.filter(|echo| echo.counter >= self.first_counter);
        let Self { peers, progress, .. } = self;
        if peers.get(&id.slot).is_some_and(|peer| {
            // Keeping the highest counter is what lets a reverted peer notice.
            let is_old = peer.report.status.disk.id == id && peer.report.counter >= report.counter;
            // A clone with a wrong clock must not hide its original.
            let is_clone = clock_offset_ms.is_some()
                && peer.clock_offset_ms.is_none()
                && peer.has_recent_contact(now);
            is_old || is_clone
        }) {
            return ReportOutcome { is_new: false, has_unsent_echo };
        }
        if let Some(mark) = report.status.applied {
            while progress.pop_front_if(|(heard_at, _)| *heard_at + NODE_TIMEOUT < now).is_some() {}
            progress.extend(report.status.is_ready.then_some((now, mark.position)));
        }
        let previous = peers.remove(&id.slot);
        let find_counter = |report: &StatusReport| report.echo.map(|echo| echo.counter);
        let echoed_at = (previous.as_ref())
            .filter(|it| {
                it.has_recent_contact(now) && find_counter(&it.report) == find_counter(&report)
            })
            .map_or(now, |peer| peer.echoed_at);
        let interval = (previous.as_ref())
            .filter(|peer| report.counter.checked_sub(peer.report.counter) == Some(1))
            .map(|peer| now.saturating_sub(peer.heard_at));
        let (mut round_trips_us, mut jitter) =
            previous.map(|peer| (peer.round_trips_us, peer.jitter)).unwrap_or_default();
        if let Some(echo) = echo {
            round_trips_us.truncate(ROUND_TRIP_SAMPLE_COUNT - 1);
            round_trips_us
                .push_front((now.as_micros() as u64).saturating_sub(echo.delayed_sent_us));
        }
        // The last round trip bounds the time in transit, and is measured without a wall clock.
        let max_transit_ms = echo.map_or(u64::MAX, |_| round_trips_us[0] / 1000);
        let is_delayed = match clock_offset_ms {
            None => max_transit_ms > NODE_TIMEOUT.as_millis() as u64,
            Some(offset_ms) => {
                offset_ms < 0
                    && offset_ms.unsigned_abs().saturating_sub(max_transit_ms)
                        <= self.max_clock_error_ms
            }
        };
        let round_trip_us = round_trips_us.iter().min().copied();
        if let Some(interval) = interval {
            let queue_delay_us =
                echo.and(round_trip_us).map_or(0, |min_us| round_trips_us[0] - min_us);
            let has_own_stall = self.stalled_at + interval >= now;
            jitter.record_report(interval, Duration::from_micros(queue_delay_us), has_own_stall);
        }
        peers.insert(
            id.slot,
            Peer {
                report,
                highest_mark_epoch: None,
                clock_offset_ms,
                is_delayed,
                heard_at: now,
                echoed_at,
                round_trips_us,
                round_trip_us,
                jitter,
            },
        );
        ReportOutcome { is_new: true, has_unsent_echo }
    }
}

impl Peer {
    pub fn get_status(&self) -> &PeerStatus {
        &self.report.status
    }

    pub fn get_added_key(&self) -> Option<crate::state::WrappingKeyId> {
        self.report.details.0.added_key
    }

    pub fn find_incarnation(&self) -> Option<IncarnationReport> {
        self.report.incarnation.0
    }

    pub fn get_revocations(&self) -> &[leafsign_protocol::operator::RevokedCertificates] {
        &self.report.revocations.0
    }

    pub fn is_prefix_unverified(&self) -> bool {
        self.report.details.0.is_prefix_unverified
    }

    pub fn find_archive_report(&self) -> Option<&super::maintenance::ArchiveReport> {
        self.report.archive.0.as_ref()
    }

    pub fn has_spare_space(&self) -> bool {
        !self.report.lacks_spare_space.0
    }

    pub fn is_partial(&self) -> bool {
        self.report.details.0.is_partial
    }

    /// Returns whether it is ready, or only leaves the signers to a full copy.
    pub fn is_voting(&self) -> bool {
        self.report.status.is_ready || self.report.details.0.is_standby
    }

    pub fn find_prefix_report(&self) -> Option<super::maintenance::PrefixReport> {
        self.report.details.0.prefix_report
    }

    /// Returns whether its disk can have an entry that `log` lacks. Release 0.4.0 reports no hash.
    pub fn may_hold_other_fork(&self, log: &crate::consensus::Log) -> bool {
        match self.report.details.0.last_mark {
            Some(mark) => log.contains(&mark) == Some(false),
            None => self.report.status.disk.last.is_some(),
        }
    }

    pub fn find_health(&self) -> Option<HealthReport> {
        self.report.health.0
    }

    /// See [`HealthReport::head_latency_ms`].
    pub fn find_head_latency(&self) -> Option<Duration> {
        Some(Duration::from_millis(self.find_health()?.head_latency_ms.into()))
    }

    /// See [`HealthReport::longest_stalls_ms`].
    pub fn get_longest_stalls(&self) -> [Duration; 2] {
        let stalls_ms = self.find_health().map_or([0; 2], |health| health.longest_stalls_ms);
        stalls_ms.map(|stall_ms| Duration::from_millis(stall_ms.into()))
    }

    /// Returns whether its status is newer than this replica's report with `counter`.
    pub fn has_echoed(&self, counter: u64) -> bool {
        self.report.echo.is_some_and(|echo| echo.counter >= counter)
    }

    fn get_witness_response(&self) -> WitnessResponse {
        match (self.report.details.0.echoed_challenge, self.report.echo) {
            (Some(nonce), _) => WitnessResponse::Nonce(nonce),
            (None, Some(echo)) => WitnessResponse::Counter(echo.counter),
            (None, None) => WitnessResponse::Missing,
        }
    }

    pub fn get_slot(&self) -> Slot {
        self.report.status.disk.id.slot
    }

    /// Returns how much all recent round trips exceed the shortest one.
    pub fn get_queue_delay_us(&self) -> u64 {
        let recent_us = self.round_trips_us.iter().take(QUEUE_SAMPLE_COUNT).min();
        recent_us.zip(self.round_trip_us).map_or(0, |(recent_us, min_us)| recent_us - min_us)
    }

    pub fn has_recent_contact(&self, now: Duration) -> bool {
        now < self.heard_at + NODE_TIMEOUT
    }
}
