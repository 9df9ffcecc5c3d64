//! One replica against a scripted peer: interrupted catch-ups, and reads for other nodes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::operator::Checkpoint;
use leafsign_protocol::{Address, Slot, decode};
use tokio::sync::mpsc;

use super::messages::PeerFrame;
use super::{PeerMessage, Replica, Request, Response};
use crate::disk::{Machine, read_checkpoint};
use crate::state::EpochCause;
use crate::state::tests::fixture::Fixture;
use crate::storage::MemoryFileSystem;
use crate::{Host, KeyEncryptionKey, ReplicaConfig};

const PEER: Slot = Slot(1);

/// Has stopped clocks, and passes on the call ID of each request.
struct TestHost(mpsc::UnboundedSender<(u64, Request)>);

/// A replica whose applied state is not saved yet, and a peer that is one epoch ahead of it.
struct Pair {
    replica: Replica,
    file_system: Arc<MemoryFileSystem>,
    requests: mpsc::UnboundedReceiver<(u64, Request)>,
    base: Checkpoint,
    peer: Machine,
}

impl Host for TestHost {
    fn get_wall_time_ms(&self) -> u64 {
        0
    }

    fn get_monotonic_time(&self) -> Duration {
        Duration::ZERO
    }

    fn fill_random(&self, output: &mut [u8]) {
        output.fill(1);
    }

    fn send_frame(&self, _: Address, frame: Bytes) {
        if let PeerMessage::Request { call_id, request } =
            decode::<PeerFrame>(&frame).unwrap().message
        {
            self.0.send((call_id, request)).unwrap();
        }
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(job);
    }
}

impl Pair {
    async fn start() -> Self {
        let (sender, requests) = mpsc::unbounded_channel();
        let file_system = Arc::new(MemoryFileSystem::new());
        let config = ReplicaConfig::new(Slot(0), 3, KeyEncryptionKey::new(&[0; 32]));
        let host = Arc::new(TestHost(sender));
        let replica = Replica::start(config, host, file_system.clone()).await.unwrap();

        let mut fixture = Fixture::new("h5w8", None);
        let own = to_machine(Fixture::replay(&fixture.entries));
        fixture.start_epoch(EpochCause::NothingLost);
        fixture.start_epoch(EpochCause::NothingLost);
        let base = own.create_checkpoint(None).unwrap();
        {
            let mut machine = replica.node.disk.machine.lock();
            machine.archive.append_raw(&read_records(&own, 0, usize::MAX)).unwrap();
            machine.state = own.state;
            replica.node.publish_state(&machine).unwrap();
        }
        Self { replica, file_system, requests, base, peer: to_machine(fixture) }
    }

    /// Starts a catch-up, and answers its first read with at least one record of `max_len` bytes.
    async fn start_catch_up(&mut self, max_len: usize) {
        let node = self.replica.node.clone();
        let id = node.get_current_id();
        self.replica.node.spawn_service(async move { node.catch_up(id, PEER).await });
        self.answer_request(Response::Checkpoint(self.peer.create_checkpoint(None).unwrap())).await;
        let records = read_records(&self.peer, self.base.archive_len, max_len);
        self.answer_request(Response::Archive(records)).await;
        while self.replica.node.disk.machine.lock().archive.len() == self.base.archive_len {
            tokio::task::yield_now().await;
        }
    }

    async fn answer_request(&mut self, response: Response) {
        let (call_id, _) = self.requests.recv().await.unwrap();
        self.replica.node.calls.lock().complete_call(PEER, call_id, Some(response));
    }
}

fn to_machine(Fixture { mut state, mut archive, .. }: Fixture) -> Machine {
    state.key_fingerprint = None;
    archive.flush().unwrap();
    Machine { state, archive }
}

fn read_records(machine: &Machine, offset: u64, max_len: usize) -> Bytes {
    machine.archive.create_reader().read_raw(offset, machine.archive.len(), max_len).unwrap().into()
}

#[tokio::test]
async fn shutdown_saves_the_applied_state() {
    let pair = Pair::start().await;
    pair.replica.shut_down().await;
    let saved = read_checkpoint(&*pair.file_system).unwrap().unwrap();
    assert_eq!((saved.mark, saved.archive_len), (pair.base.mark, pair.base.archive_len));
}

#[tokio::test]
async fn shutdown_during_a_catch_up_saves_no_copied_records() {
    let mut pair = Pair::start().await;
    pair.start_catch_up(0).await;
    pair.replica.shut_down().await;
    assert!(read_checkpoint(&*pair.file_system).unwrap().is_none());

    // A periodic checkpoint can likewise follow a catch-up that failed.
    assert!(pair.replica.node.save_checkpoint().await.is_err());
    assert!(read_checkpoint(&*pair.file_system).unwrap().is_none());
}

#[tokio::test]
async fn shutdown_does_not_overlap_a_cancelled_checkpoint() {
    let pair = Pair::start().await;
    let node = pair.replica.node.clone();
    let (sender, is_writing) = tokio::sync::oneshot::channel();
    pair.replica.node.spawn_service(async move {
        let _writer = node.checkpoints.writer.lock().await;
        sender.send(()).unwrap();
        std::future::pending().await
    });
    is_writing.await.unwrap();
    pair.replica.shut_down().await;
    assert!(read_checkpoint(&*pair.file_system).unwrap().is_none());
}

#[tokio::test]
async fn catch_up_raises_the_vote_to_the_leader_of_the_checkpoint() {
    let mut pair = Pair::start().await;
    pair.start_catch_up(usize::MAX).await;
    let node = &pair.replica.node;
    let _writer = node.checkpoints.writer.lock().await;
    let position = pair.peer.state.history.get_mark().unwrap().position;
    assert_eq!(node.disk.log.lock().get_last(), Some(position));
    let vote = node.disk.get_metadata().vote.unwrap();
    assert_eq!((vote.term, vote.candidate), (position.term, position.leader));
}

#[tokio::test]
async fn archive_read_stops_the_replica_only_for_damage() {
    let pair = Pair::start().await;
    let (node, Checkpoint { mark, archive_len, .. }) = (&pair.replica.node, pair.base);
    assert_eq!(node.read_archive(&mark, 1, archive_len), None);
    assert_eq!(node.read_archive(&mark, 0, 1), None);
    node.check_health().unwrap();

    assert!(pair.file_system.flip_bit("archive", 8 * archive_len));
    assert_eq!(node.read_archive(&mark, 0, archive_len), None);
    assert!(node.check_health().unwrap_err().is_corruption());
}
