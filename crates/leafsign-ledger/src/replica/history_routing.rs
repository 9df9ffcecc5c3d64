//! Routes the fetches of a partial archive, and answers those of the peers.

use std::time::Duration;

use leafsign_protocol::operator::{CatchUpStatus, OperatorReply, OperatorReplyFrame, Role};
use leafsign_protocol::{Address, Priority, Slot};

use super::history_copy::{HistoryEvent, HistorySource};
use super::messages::PeerMessage;
use super::peers::Peer;
use super::{Action, Replica};
use crate::storage::{FetchLimits, HistoryRequest};
use crate::work::{ApplyTask, Caller, ExchangeResult, Job, Read, Task};

/// About the time in which a bucket returns one segment.
const BACKUP_READ_DELAY: Duration = Duration::from_millis(500);

impl Replica {
    /// Returns whether this replica lacks old records, or still uses another replica's index.
    pub(super) fn is_partial(&self) -> bool {
        self.history_copy.find_copy().is_some()
    }

    /// Returns whether a ready peer looks requests up without a fetch. Signers and the leadership then
    /// move there, so that peer must hear a signer if this replica does.
    pub(super) fn yields_to_full_copy(&self) -> bool {
        let is_reached = |peer: &Peer| {
            peer.find_health().is_none_or(|health| health.has_tree_builder)
                || !self.signers.list_connected().any(|signer| signer.is_tree_builder)
        };
        self.is_partial()
            && (self.peers.list_answering(self.now.monotonic))
                .any(|peer| peer.get_status().is_ready && !peer.is_partial() && is_reached(peer))
    }

    pub(super) fn describe_history_copy(&self) -> Option<CatchUpStatus> {
        let (copy, total_len) = (self.history_copy.find_copy()?, self.summary.archive_len);
        Some(CatchUpStatus {
            source: self.history_copy.find_source().unwrap_or(self.config.slot),
            copied_len: total_len.saturating_sub(copy.missing_len),
            total_len,
        })
    }

    pub(super) fn poll_history_copy(&mut self, actions: &mut Vec<Action>) {
        if !self.history_copy.is_idle() {
            let events = self.history_copy.poll(self.now.monotonic, &self.list_history_sources());
            self.route_history_events(events, actions);
        }
    }

    pub(super) fn handle_exchanged(&mut self, result: ExchangeResult, actions: &mut Vec<Action>) {
        let ExchangeResult { install_count, copy, fetches, has_stored } = result;
        let copy = (install_count == self.summary.install_count).then_some(copy);
        let events =
            self.history_copy.handle_exchanged(self.now.monotonic, copy, fetches, has_stored);
        self.route_history_events(events, actions);
    }

    pub(super) fn handle_history_reply(&mut self, frame: OperatorReplyFrame) {
        let bytes = match frame.result {
            Ok(OperatorReply::Chunk(bytes) | OperatorReply::UrgentChunk(bytes)) => Some(bytes),
            _ => None,
        };
        self.history_copy.handle_reply(self.now.monotonic, frame.sequence, bytes);
    }

    /// Returns whether the read has started.
    pub(super) fn read_history(
        &mut self,
        caller: Caller,
        request: HistoryRequest,
        actions: &mut Vec<Action>,
    ) -> bool {
        self.is_replicating() && self.start_read(Read::History { caller, request }, actions)
    }

    pub(super) fn answer_history_request(
        &mut self,
        from: Slot,
        sequence: u64,
        request: HistoryRequest,
        actions: &mut Vec<Action>,
    ) {
        let caller = Caller { address: Address::Replica(from), sequence };
        if !self.read_history(caller, request, actions) {
            let error = self.create_unavailable("is not ready for this request");
            self.answer_caller(caller, Err(error), actions);
        }
    }

    /// Returns the full copies that answer, and this replica's own slot for a restore's backup. Without
    /// any of those, a partial peer may have the bytes, or fetch them.
    fn list_history_sources(&self) -> Vec<HistorySource> {
        let slots = self.peers.list_repair_sources(self.now.monotonic).into_iter();
        let peers = slots.filter_map(|slot| self.peers.find_peer(slot));
        let mut peers = Vec::from_iter(peers.filter(|peer| peer.get_status().applied.is_some()));
        let has_backup = self.history_copy.find_copy().is_some_and(|copy| copy.has_backup);
        if has_backup || peers.iter().any(|peer| !peer.is_partial()) {
            peers.retain(|peer| !peer.is_partial());
        }
        let sources = peers.into_iter().map(|peer| HistorySource {
            // Cluster version 6 came with wire version 7. A partial peer would fetch the pages.
            has_excerpts: !peer.is_partial()
                && peer
                    .get_status()
                    .version
                    .max_cluster_version
                    .min(self.config.max_cluster_version)
                    >= 6,
            is_leader: peer.get_status().role == Role::Leader,
            slot: peer.get_slot(),
            round_trip: Duration::from_micros(peer.round_trip_us.unwrap_or(0)),
        });
        let backup = HistorySource {
            slot: self.config.slot,
            round_trip: BACKUP_READ_DELAY,
            has_excerpts: false,
            is_leader: false,
        };
        has_backup.then_some(backup).into_iter().chain(sources).collect()
    }

    fn route_history_events(&mut self, events: Vec<HistoryEvent>, actions: &mut Vec<Action>) {
        for event in events {
            match event {
                HistoryEvent::Request { source, sequence, request }
                    if source == self.config.slot =>
                {
                    if !self.start_job(Job::read_backup(sequence, request), actions) {
                        self.history_copy.handle_reply(self.now.monotonic, sequence, None);
                    }
                }
                HistoryEvent::Request { source, sequence, request } => {
                    let message = PeerMessage::HistoryRequest { sequence, request };
                    self.send_to_peer(source, Priority::Log, message, actions)
                }
                HistoryEvent::Exchange { results, limits } => {
                    // The log and the new records need the remaining space.
                    let limits = limits.map(|limits| match self.disk_monitor.is_full() {
                        true => FetchLimits { background_len: 0, ..limits },
                        false => limits,
                    });
                    let job = Job::exchange_fetches(self.summary.install_count, results, limits);
                    assert!(self.start_job(job, actions), "one fetch job runs at a time");
                }
                HistoryEvent::ResumeApplier => {
                    actions.push(Action::Run(Task::Apply(ApplyTask::UseFetchedFiles)))
                }
            }
        }
    }
}
