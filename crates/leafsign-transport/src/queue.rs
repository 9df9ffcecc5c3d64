//! The frames that callers hand to one connection's task.

use std::io;
use std::task::Waker;

use bytes::Bytes;
use leafsign_protocol::Priority;
use leafsign_protocol::links::{LinkStatus, Measurements, Path};
use parking_lot::Mutex;

use crate::Role;
use crate::session::{CHANNEL_COUNT, PRIORITIES, Session};

/// Most bytes in a frame from a replica, or from an operator, whose receipt lists every key.
pub const MAX_REPLICA_FRAME_LEN: usize = 64 << 20;
/// Most bytes in a frame from a signer or a backup.
pub const MAX_CLIENT_FRAME_LEN: usize = 4 << 20;

/// One connection of a link, at one moment.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionStatus {
    /// Differs for each connection, so a change means that frames may have been lost.
    pub number: u64,
    pub wire_version: u32,
    /// The path of the frames that this end sends.
    pub path: Path,
    pub measurements: Measurements,
    queued_lens: [usize; CHANNEL_COUNT],
}

pub(crate) struct SendQueue {
    state: Mutex<State>,
    max_frame_len: usize,
    /// For each priority.
    max_queued_len: usize,
}

struct State {
    status: ConnectionStatus,
    frames: Vec<(Bytes, Priority)>,
    /// Why a frame was refused. No later frame may arrive without it, so the connection ends.
    failure: Option<String>,
    waker: Option<Waker>,
}

impl ConnectionStatus {
    pub(crate) fn to_link_status(self, peer: String) -> LinkStatus {
        LinkStatus { peer, path: self.path, measurements: self.measurements }
    }

    /// Returns the bytes of `priority` that wait for their first transmission.
    pub fn get_queued_len(&self, priority: Priority) -> usize {
        self.queued_lens[priority as usize]
    }
}

impl SendQueue {
    pub fn new(sender: Role, receiver: Role, number: u64, wire_version: u32) -> Self {
        let (path, queued_lens) = (Path::FallbackStream, [0; CHANNEL_COUNT]);
        let measurements = Measurements::default();
        let status = ConnectionStatus { number, wire_version, path, measurements, queued_lens };
        Self {
            state: Mutex::new(State { status, frames: Vec::new(), failure: None, waker: None }),
            max_frame_len: get_max_frame_len(sender),
            max_queued_len: if receiver == Role::Signer { 32 << 20 } else { 64 << 20 },
        }
    }

    pub fn get_status(&self) -> ConnectionStatus {
        self.state.lock().status
    }

    /// Queues `frame`, or ends the connection if it cannot.
    pub fn push_frame(&self, frame: Bytes, priority: Priority) {
        let Self { max_frame_len, max_queued_len, .. } = *self;
        let mut state = self.state.lock();
        let (frame_len, queued_len) = (frame.len(), state.status.get_queued_len(priority));
        if frame_len > max_frame_len {
            let failure = format!("frame_len {frame_len} exceeds max_frame_len {max_frame_len}");
            tracing::error!(failure, "cannot send a frame");
            state.failure = Some(failure);
        } else if queued_len >= max_queued_len {
            state.failure.get_or_insert_with(|| {
                format!(
                    "{priority:?} queued_len {queued_len} exceeds max_queued_len {max_queued_len}"
                )
            });
        } else {
            state.status.queued_lens[priority as usize] += frame_len;
            state.frames.push((frame, priority));
        }
        let waker = state.waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }

    /// Ends the connection with `cause`, without sending the frames that are still queued here.
    pub fn close(&self, cause: String) {
        let mut state = self.state.lock();
        state.failure = Some(cause);
        let waker = state.waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }

    /// Moves the frames to `session`, and takes its status. The next frame wakes `waker`.
    pub fn exchange(&self, session: &mut Session, waker: Option<&Waker>) -> io::Result<bool> {
        let mut state = self.state.lock();
        if let Some(failure) = &state.failure {
            return Err(io::Error::other(failure.clone()));
        }
        let has_frames = !state.frames.is_empty();
        state.frames.drain(..).for_each(|(frame, priority)| session.push_frame(frame, priority));
        state.status.queued_lens = PRIORITIES.map(|priority| session.get_queued_len(priority));
        state.status.path = session.get_path();
        state.status.measurements = session.get_measurements();
        state.waker = waker.filter(|_| !has_frames).cloned();
        Ok(has_frames)
    }
}

pub(crate) fn get_max_frame_len(sender: Role) -> usize {
    match sender {
        Role::Replica(_) | Role::Operator => MAX_REPLICA_FRAME_LEN,
        Role::Signer | Role::BackupOperator | Role::UnsealOperator => MAX_CLIENT_FRAME_LEN,
    }
}
