//! Status reports between replicas, and the dispatch of their other frames.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use leafsign_protocol::operator::Role;
use leafsign_protocol::signer::CONGESTION_DELAY;
use leafsign_protocol::{Address, LogPosition, Priority, Slot};

use super::messages::{Echo, PeerFrame, PeerMessage, PeerStatus, StatusReport};
use super::{Action, Now, Replica};
use crate::consensus::Message;
use crate::timing::NODE_TIMEOUT;

/// The round trip is the minimum of this many samples, a minute's worth: an overloaded link must
/// not look like a long one, or leadership moves when the ledger can least afford it.
const ROUND_TRIP_SAMPLE_COUNT: usize = 600;
/// A replica lags if it lacks an entry that a peer reported as applied this long ago. Reports take
/// time, so the real lag is 40 to 170 ms longer.
const MAX_LAG: Duration = Duration::from_millis(60);
/// A follower drops appends while this many entries wait for its applier.
const MAX_UNAPPLIED_COUNT: u64 = 4096;

#[derive(Clone, Debug)]
pub struct Peers {
    started_at: Duration,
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
    /// How far its clock is ahead of this replica's, if that exceeds the tolerance.
    pub clock_offset_ms: Option<i64>,
    /// Whether the report may be old, or its time in transit can explain `clock_offset_ms`.
    pub is_delayed: bool,
    heard_at: Duration,
    round_trips_us: VecDeque<u64>,
    pub round_trip_us: Option<u64>,
}

impl Peers {
    /// The counter starts above that of an earlier process, which had the same ID.
    pub fn new(Now { monotonic, wall_time_ms, .. }: Now) -> Self {
        Self {
            started_at: monotonic,
            first_counter: wall_time_ms + 1,
            counter: wall_time_ms,
            peers: BTreeMap::new(),
            progress: VecDeque::new(),
        }
    }

    /// Returns the last report of every peer ever heard.
    pub fn list_known(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.peers.values()
    }

    /// Returns the peers that answer, and whose clock agrees.
    pub fn list_answering(&self, now: Duration) -> impl Iterator<Item = &Peer> + Clone {
        self.list_known().filter(move |peer| peer.is_heard(now) && peer.clock_offset_ms.is_none())
    }

    pub fn list_statuses(&self, now: Duration) -> impl Iterator<Item = &PeerStatus> + Clone {
        self.list_answering(now).map(Peer::get_status)
    }

    /// Returns the peers that are heard, and ignored for the time in their frames, by their `is_delayed`.
    pub fn list_ignored_slots(&self, now: Duration, is_delayed: bool) -> Vec<Slot> {
        let ignored =
            self.list_known().filter(|peer| peer.is_heard(now) && peer.clock_offset_ms.is_some());
        ignored.filter(|peer| peer.is_delayed == is_delayed).map(Peer::get_slot).collect()
    }

    /// Returns the committing leader with the highest ballot.
    pub fn find_leader(&self, now: Duration) -> Option<&PeerStatus> {
        let leaders = self
            .list_statuses(now)
            .filter(|status| status.role == Role::Leader && status.is_committing);
        leaders.max_by_key(|status| status.vote)
    }

    /// Returns for how long `slot` has not been heard.
    pub fn get_idle_duration(&self, now: Duration, slot: Slot) -> Duration {
        now.saturating_sub(self.peers.get(&slot).map_or(self.started_at, |peer| peer.heard_at))
    }
}

impl Peer {
    pub fn get_status(&self) -> &PeerStatus {
        &self.report.status
    }

    pub fn get_slot(&self) -> Slot {
        self.report.status.disk.id.slot
    }

    pub fn is_heard(&self, now: Duration) -> bool {
        now < self.heard_at + NODE_TIMEOUT
    }
}

impl Replica {
    pub(super) fn handle_peer_frame(
        &mut self,
        from: Slot,
        frame: PeerFrame,
        actions: &mut Vec<Action>,
    ) {
        let PeerFrame { sender, wall_time_ms, message } = frame;
        if sender.slot != from || from == self.config.slot || from.0 >= self.config.replica_count {
            return;
        }
        // A replica whose clock is wrong is ignored, since the skip by time relies on the entries'
        // times (S8). Data can be old from waiting in a link's queue, so it is judged by
        // its sender's last report.
        let is_data = matches!(
            message,
            PeerMessage::Forward(_)
                | PeerMessage::CopyReply(_)
                | PeerMessage::Consensus(Message::Append { .. })
        );
        let clock_offset_ms = match self.peers.peers.get(&from) {
            Some(peer) if is_data => peer.clock_offset_ms,
            _ => self.find_clock_offset(wall_time_ms),
        };
        let now = self.now.monotonic;
        match message {
            PeerMessage::Status(report) if report.status.disk.id == sender => {
                self.record_report(*report, clock_offset_ms)
            }
            _ if clock_offset_ms.is_some() => {}
            PeerMessage::Status(_) => {}
            PeerMessage::Consensus(message) => {
                let is_backlogged =
                    self.dispatched_count - self.summary.get_applied_count() > MAX_UNAPPLIED_COUNT;
                // A resumed snapshot of an earlier release can elect itself without heads.
                let is_outdated = self.peers.peers.get(&from).is_some_and(|peer| {
                    peer.get_status().head.0.is_none() && self.summary.header.has_heads()
                });
                if self.is_replicating() && !(is_data && is_backlogged) && !is_outdated {
                    self.raft.handle_message(now, sender, message);
                }
            }
            PeerMessage::Forward(proposals) => {
                proposals.into_iter().for_each(|proposal| self.inputs.push(now, from, proposal))
            }
            PeerMessage::Checked { mark, refusal_hash } => {
                self.replies.record_peer_check(from, mark, refusal_hash)
            }
            PeerMessage::RequestPromise { .. } | PeerMessage::Promise { .. } => {}
            PeerMessage::DiscardHistory { kept } => self.discard_history(kept, actions),
            PeerMessage::CopyRequest(frame) => {
                self.handle_operator_frame(Address::Replica(from), None, frame, actions)
            }
            PeerMessage::CopyReply(frame) => self.handle_copy_reply(frame, actions),
        }
    }

    pub(super) fn broadcast_status(&mut self, actions: &mut Vec<Action>) {
        let (status, now) = (self.get_peer_status(), self.now.monotonic);
        self.peers.counter += 1;
        for slot in self.config.list_peer_slots() {
            let echo = self.peers.peers.get(&slot).map(|peer| Echo {
                id: peer.report.status.disk.id,
                counter: peer.report.counter,
                delayed_sent_us: peer.report.sent_us
                    + now.saturating_sub(peer.heard_at).as_micros() as u64,
            });
            let report = StatusReport {
                counter: self.peers.counter,
                sent_us: now.as_micros() as u64,
                echo,
                status: status.clone(),
            };
            self.send_to_peer(
                slot,
                Priority::Control,
                PeerMessage::Status(Box::new(report)),
                actions,
            );
        }
    }

    pub(super) fn is_lagging(&self) -> bool {
        let is_overdue = |(heard_at, position): &(Duration, LogPosition)| {
            let age = self.now.monotonic.saturating_sub(*heard_at);
            (MAX_LAG..NODE_TIMEOUT).contains(&age)
                && Some(*position) > self.summary.mark.map(|mark| mark.position)
        };
        // The reports that would show a lag are late too if every link to this replica is.
        let is_behind_queue = |peer: &Peer| {
            let added_us = peer
                .round_trips_us
                .front()
                .zip(peer.round_trip_us)
                .map_or(0, |(latest_us, min_us)| latest_us - min_us);
            peer.get_slot() == self.raft.get_vote().leader.slot
                && Duration::from_micros(added_us) > CONGESTION_DELAY
        };
        self.peers.progress.iter().any(is_overdue)
            || self.peers.list_answering(self.now.monotonic).any(is_behind_queue)
    }

    /// Returns how far `wall_time_ms` is ahead of this replica's clock, if that exceeds the tolerance.
    pub(super) fn find_clock_offset(&self, wall_time_ms: u64) -> Option<i64> {
        let is_skewed = self.config.timing.is_clock_skewed(self.now.wall_time_ms, wall_time_ms);
        is_skewed.then(|| wall_time_ms.wrapping_sub(self.now.wall_time_ms) as i64)
    }

    fn record_report(&mut self, report: StatusReport, clock_offset_ms: Option<i64>) {
        let (now, id) = (self.now.monotonic, report.status.disk.id);
        let echo = report.echo.filter(|echo| echo.id == self.raft.get_id());
        // This process was reverted or cloned, or its clock was behind when it started.
        if let Some(echo) = echo.filter(|echo| echo.counter > self.peers.counter) {
            (self.peers.first_counter, self.peers.counter) = (echo.counter + 1, echo.counter);
            self.has_continuous_uptime = false;
        }
        // An earlier process, with another monotonic clock, sent the report that it repeats.
        let echo = echo.filter(|echo| echo.counter >= self.peers.first_counter);
        let Peers { peers, progress, .. } = &mut self.peers;
        // Keeping the highest counter is what lets a reverted peer notice.
        if peers.get(&id.slot).is_some_and(|peer| {
            peer.report.status.disk.id == id && peer.report.counter >= report.counter
        }) {
            return;
        }
        if let Some(mark) = report.status.applied {
            self.replies.record_peer_check(id.slot, mark, report.status.refusal_hash);
            while progress.pop_front_if(|(heard_at, _)| *heard_at + NODE_TIMEOUT < now).is_some() {}
            progress.extend(report.status.is_ready.then_some((now, mark.position)));
        }
        let mut round_trips_us =
            peers.remove(&id.slot).map(|peer| peer.round_trips_us).unwrap_or_default();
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
                        <= self.config.timing.max_clock_error_ms
            }
        };
        let round_trip_us = round_trips_us.iter().min().copied();
        peers.insert(
            id.slot,
            Peer {
                report,
                clock_offset_ms,
                is_delayed,
                heard_at: now,
                round_trips_us,
                round_trip_us,
            },
        );
    }
}
