//! Heartbeats between replicas, and the dispatch of their other frames.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::operator::Role;
use leafsign_protocol::{ReplicaId, Slot};

use super::lag::PeerProgress;
use super::lifecycle::Task;
use super::messages::{Echo, PeerFrame, PeerHeartbeat, PeerStatus};
use super::{Node, PeerMessage, Request, Response};
use crate::ReplicaError;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A peer that sent no heartbeat for this long does not answer.
const PEER_TIMEOUT: Duration = Duration::from_millis(1000);
/// A peer is unreachable if its echo is this many heartbeats old: 1.5 s at most.
const MAX_UNECHOED_COUNT: u64 = 15;
/// The round trip is the minimum of this many samples, a minute's worth: an overloaded link must
/// not look like a long one, or leadership moves when the ledger can least afford it.
const ROUND_TRIP_SAMPLE_COUNT: usize = 600;

#[derive(Clone, Default)]
pub struct Peers {
    counter: u64,
    peers: BTreeMap<Slot, Peer>,
    pub progress: PeerProgress,
}

#[derive(Clone)]
pub struct Peer {
    pub heartbeat: PeerHeartbeat,
    is_clock_skewed: bool,
    /// Whether the heartbeat's time in transit can explain `is_clock_skewed`.
    pub is_delayed: bool,
    heard_at: Duration,
    round_trips_us: VecDeque<u64>,
}

impl Peers {
    /// Returns the last heartbeat of every peer ever heard.
    pub fn list_known(&self) -> impl Iterator<Item = &Peer> {
        self.peers.values()
    }

    /// Returns the peers that answer and whose clock agrees.
    pub fn list_answering(&self, now: Duration) -> impl Iterator<Item = &Peer> {
        self.list_known().filter(move |peer| peer.is_answering(now))
    }

    /// Returns the last status of `slot`, however old.
    pub fn find_status(&self, slot: Slot) -> Option<&PeerStatus> {
        Some(&self.peers.get(&slot)?.heartbeat.status)
    }

    /// Returns the peer that leads in the highest term and is committing.
    pub fn find_leader(&self, now: Duration) -> Option<&PeerStatus> {
        let statuses = self.list_answering(now).map(|peer| &peer.heartbeat.status);
        statuses
            .filter(|status| status.role == Role::Leader && status.is_committing)
            .max_by_key(|status| status.term)
    }
}

impl Peer {
    pub fn is_answering(&self, now: Duration) -> bool {
        self.is_heard(now) && !self.is_clock_skewed
    }

    pub fn is_heard(&self, now: Duration) -> bool {
        self.get_silence(now) < PEER_TIMEOUT
    }

    pub fn get_silence(&self, now: Duration) -> Duration {
        now.saturating_sub(self.heard_at)
    }

    pub fn get_round_trip_us(&self) -> Option<u64> {
        self.round_trips_us.iter().min().copied()
    }
}

impl Node {
    pub(super) async fn send_heartbeats(self: Arc<Self>) -> Result<(), ReplicaError> {
        loop {
            self.broadcast_heartbeat();
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    pub(super) fn broadcast_heartbeat(&self) {
        let status = self.get_peer_status();
        let now = self.host.get_monotonic_time();
        let mut peers = self.peers.lock();
        peers.counter += 1;
        for slot in self.config.list_peer_slots() {
            let echo = peers.peers.get(&slot).map(|peer| Echo {
                id: peer.heartbeat.status.id,
                counter: peer.heartbeat.counter,
                delayed_sent_us: peer.heartbeat.sent_us
                    + now.saturating_sub(peer.heard_at).as_micros() as u64,
            });
            let sent_us = now.as_micros() as u64;
            let heartbeat =
                PeerHeartbeat { counter: peers.counter, sent_us, echo, status: status.clone() };
            self.send_to_peer(status.id, slot, PeerMessage::Heartbeat(Box::new(heartbeat)));
        }
    }

    /// Whether recent heartbeats have crossed the link to `slot` in both directions.
    pub fn is_peer_reachable(&self, slot: Slot) -> bool {
        let peers = self.peers.lock();
        let echo = peers.peers.get(&slot).and_then(|peer| peer.heartbeat.echo);
        echo.is_some_and(|echo| peers.counter.abs_diff(echo.counter) < MAX_UNECHOED_COUNT)
    }

    /// Returns the statuses of the peers that answer.
    pub(super) fn list_peer_statuses(&self) -> Vec<PeerStatus> {
        let now = self.host.get_monotonic_time();
        self.peers.lock().list_answering(now).map(|peer| peer.heartbeat.status.clone()).collect()
    }

    pub(super) fn handle_peer_frame(self: &Arc<Self>, from: Slot, frame: PeerFrame) {
        if frame.sender.slot != from
            || from == self.config.slot
            || from.0 >= self.config.replica_count
        {
            return;
        }
        let (id, wall_time_ms) = self.check_clocks();
        let is_clock_skewed = self.config.timing.is_clock_skewed(wall_time_ms, frame.wall_time_ms);
        match frame.message {
            PeerMessage::Heartbeat(heartbeat) => {
                let age_ms = wall_time_ms.checked_sub(frame.wall_time_ms);
                self.record_heartbeat(id, from, *heartbeat, is_clock_skewed, age_ms)
            }
            _ if is_clock_skewed => {}
            PeerMessage::Request { call_id, request } => {
                self.handle_peer_request(id, from, call_id, request)
            }
            PeerMessage::Response { call_id, response } => {
                self.calls.lock().complete_call(from, call_id, response)
            }
            PeerMessage::Forward(proposals) => self.outbox.push_proposals(proposals),
            PeerMessage::Flushed(position) => {
                if let Some(group) = self.get_group() {
                    group.record_flush(frame.sender, position);
                }
            }
        }
    }

    fn handle_peer_request(
        self: &Arc<Self>,
        id: ReplicaId,
        from: Slot,
        call_id: u64,
        request: Request,
    ) {
        match request {
            Request::Raft { target, request } => match self.get_group() {
                Some(group) if group.id == target && id == target => {
                    group.enqueue_request(from, call_id, request)
                }
                _ => self.send_response(id, from, call_id, None),
            },
            Request::Promise { epoch, last_log } => {
                self.enqueue_task(Task::Promise { from, call_id, epoch, last_log })
            }
            Request::ConfirmHistory(outline) => {
                self.send_response(id, from, call_id, self.confirm_history(&outline));
            }
            Request::GetCheckpoint { base } => self.spawn_read(move |node| {
                let response =
                    node.export_checkpoint(base).map(|partial| match partial.is_complete() {
                        true => Response::Checkpoint(partial.checkpoint),
                        false => Response::PartialCheckpoint(partial),
                    });
                node.send_response(id, from, call_id, response);
            }),
            Request::ReadArchive { checkpoint, offset, end } => self.spawn_read(move |node| {
                let records = node.read_archive(&checkpoint, offset, end);
                node.send_response(id, from, call_id, records.map(Response::Archive));
            }),
            Request::ReadChunk(request) => self.spawn_read(move |node| {
                node.send_response(
                    id,
                    from,
                    call_id,
                    node.read_chunk(request).map(Response::Chunk),
                );
            }),
        }
    }

    /// `age_ms` is the heartbeat's age by the two wall clocks, unless that is negative.
    fn record_heartbeat(
        &self,
        id: ReplicaId,
        from: Slot,
        heartbeat: PeerHeartbeat,
        is_clock_skewed: bool,
        age_ms: Option<u64>,
    ) {
        let now = self.host.get_monotonic_time();
        let mut peers = self.peers.lock();
        let echo = heartbeat.echo.filter(|echo| echo.id == id);
        if echo.is_some_and(|echo| echo.counter > peers.counter) {
            self.replace_id(
                "a peer has seen heartbeats that this process does not remember sending",
            );
        }
        let is_outdated = |peer: &Peer| {
            peer.heartbeat.status.id == heartbeat.status.id
                && peer.heartbeat.counter >= heartbeat.counter
        };
        // Keeping the highest counter is what lets a reverted peer notice.
        if peers.peers.get(&from).is_some_and(is_outdated) {
            return;
        }
        if let Some(mark) = heartbeat.status.disk.applied.filter(|_| heartbeat.status.is_ready) {
            peers.progress.record_report(now, mark.position);
        }
        let mut round_trips_us =
            peers.peers.remove(&from).map(|peer| peer.round_trips_us).unwrap_or_default();
        if let Some(echo) = echo {
            round_trips_us.truncate(ROUND_TRIP_SAMPLE_COUNT - 1);
            round_trips_us
                .push_front((now.as_micros() as u64).saturating_sub(echo.delayed_sent_us));
        }
        // The round trip bounds the time in transit, and is measured without a wall clock.
        let max_transit_ms = echo.map_or(u64::MAX, |_| round_trips_us[0].div_ceil(1000));
        let is_delayed = is_clock_skewed
            && age_ms.is_some_and(|age_ms| {
                age_ms.saturating_sub(max_transit_ms) <= self.config.timing.max_clock_error_ms
            });
        let peer = Peer { heartbeat, is_clock_skewed, is_delayed, heard_at: now, round_trips_us };
        peers.peers.insert(from, peer);
    }
}
