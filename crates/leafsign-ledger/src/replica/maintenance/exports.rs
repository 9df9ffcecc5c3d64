//! The checkpoints that catch-ups and backups are copying, and the backups that wait for a new one.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::Mark;
use leafsign_protocol::operator::{
    Checkpoint, ChunkRequest, MAX_CHUNK_LEN, OperatorReply, Part, PartialCheckpoint,
};

use crate::timing::OPERATOR_TIMEOUT;
use crate::work::Caller;

/// The most open exports, and the most waiting backups.
const MAX_EXPORT_COUNT: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct Exports {
    /// Least recently used first.
    open: VecDeque<OpenExport>,
    /// In the order of arrival.
    waiting: VecDeque<WaitingExport>,
}

#[derive(Debug)]
pub enum ExportEvent {
    /// The checkpoint file is recent enough for `caller`, which holds the checkpoint at `base`.
    Ready {
        caller: Caller,
        base: Option<Mark>,
    },
    TimedOut(Caller),
}

#[derive(Debug, Eq, PartialEq)]
pub enum Chunk {
    State(Bytes),
    Archive(Range<u64>),
    BlockHashes(Range<usize>),
}

#[derive(Clone, Debug)]
struct OpenExport {
    checkpoint: Checkpoint,
    used_at: Duration,
}

#[derive(Clone, Debug)]
struct WaitingExport {
    caller: Caller,
    base: Option<Mark>,
    min_saved_count: u64,
    deadline: Duration,
}

impl Exports {
    /// Holds a request until the checkpoint file covers `min_saved_count` entries. Returns false if
    /// too many wait.
    pub fn enqueue_request(
        &mut self,
        now: Duration,
        caller: Caller,
        base: Option<Mark>,
        min_saved_count: u64,
    ) -> bool {
        let has_room = self.waiting.len() < MAX_EXPORT_COUNT;
        if has_room {
            let deadline = now + OPERATOR_TIMEOUT;
            self.waiting.push_back(WaitingExport { caller, base, min_saved_count, deadline });
        }
        has_room
    }

    /// Closes idle exports, and returns the next waiting request that ends.
    pub fn poll(&mut self, now: Duration, saved_count: u64) -> Option<ExportEvent> {
        self.open.retain(|export| now < export.used_at + OPERATOR_TIMEOUT);
        let is_saved = |request: &WaitingExport| request.min_saved_count <= saved_count;
        let request =
            self.waiting.pop_front_if(|request| is_saved(request) || now >= request.deadline)?;
        Some(match is_saved(&request) {
            true => ExportEvent::Ready { caller: request.caller, base: request.base },
            false => ExportEvent::TimedOut(request.caller),
        })
    }

    /// Keeps `checkpoint` for [`Self::find_chunk`], and returns the reply with its first chunk.
    pub fn open_export(&mut self, now: Duration, checkpoint: Checkpoint) -> OperatorReply {
        let state_len = checkpoint.state.len();
        let state = checkpoint.state.slice(..state_len.min(MAX_CHUNK_LEN));
        let first = Checkpoint { state, ..checkpoint };
        self.open.retain(|export| export.checkpoint.mark != checkpoint.mark);
        if self.open.len() == MAX_EXPORT_COUNT {
            self.open.pop_front();
        }
        self.open.push_back(OpenExport { checkpoint, used_at: now });
        if state_len <= MAX_CHUNK_LEN {
            return OperatorReply::Checkpoint(first);
        }
        let state_len = state_len as u64;
        OperatorReply::PartialCheckpoint(PartialCheckpoint { checkpoint: first, state_len })
    }

    /// Returns `None` unless `request` lies within an open export.
    pub fn find_chunk(&mut self, now: Duration, request: ChunkRequest) -> Option<Chunk> {
        let ChunkRequest { checkpoint: mark, part, offset, len } = request;
        let end = offset.checked_add(len.into()).filter(|_| len as usize <= MAX_CHUNK_LEN)?;
        let index = self.open.iter().position(|export| export.checkpoint.mark == mark)?;
        let checkpoint = self.open.remove(index)?.checkpoint;
        let chunk = match part {
            Part::State if end <= checkpoint.state.len() as u64 => {
                Some(Chunk::State(checkpoint.state.slice(offset as usize..end as usize)))
            }
            Part::Archive if end <= checkpoint.archive_len => Some(Chunk::Archive(offset..end)),
            Part::BlockHashes => Some(Chunk::BlockHashes(offset as usize..end as usize)),
            _ => None,
        };
        self.open.push_back(OpenExport { checkpoint, used_at: now });
        chunk
    }

    /// Call it when the state is replaced.
    pub fn close_exports(&mut self) {
        self.open.clear();
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::Address;

    use super::super::create_checkpoint;
    use super::*;

    const START: Duration = Duration::ZERO;
    const CALLER: Caller =
        Caller { address: Address::Replica(leafsign_protocol::Slot(1)), sequence: 0 };

    fn create_request(index: u64, part: Part, offset: u64, len: u32) -> ChunkRequest {
        ChunkRequest { checkpoint: create_checkpoint(index, &[]).mark, part, offset, len }
    }

    #[test]
    fn holds_a_request_until_its_checkpoint_is_saved_or_its_deadline() {
        let mut exports = Exports::default();
        assert!(exports.enqueue_request(START, CALLER, None, 10));
        assert!(exports.enqueue_request(START, CALLER, None, 20));
        assert!(exports.poll(START, 9).is_none());
        assert!(matches!(exports.poll(START, 10), Some(ExportEvent::Ready { .. })));
        assert!(exports.poll(START, 10).is_none());
        assert!(matches!(exports.poll(OPERATOR_TIMEOUT, 10), Some(ExportEvent::TimedOut(_))));
    }

    #[test]
    fn serves_only_chunks_within_the_checkpoint() {
        let (mut exports, state) = (Exports::default(), vec![7; MAX_CHUNK_LEN + 2]);
        let reply = exports.open_export(START, create_checkpoint(1, &state));
        assert!(matches!(reply, OperatorReply::PartialCheckpoint(_)));
        let mut find =
            |part, offset, len| exports.find_chunk(START, create_request(1, part, offset, len));
        let offset = MAX_CHUNK_LEN as u64;
        assert_eq!(find(Part::State, offset, 2), Some(Chunk::State(vec![7; 2].into())));
        assert_eq!(find(Part::State, offset, 3), None);
        assert_eq!(find(Part::Archive, 90, 10), Some(Chunk::Archive(90..100)));
        assert_eq!(find(Part::Archive, 90, 11), None);
        assert_eq!(find(Part::Archive, u64::MAX, 1), None);
    }

    #[test]
    fn closes_the_least_recently_used_and_the_idle_exports() {
        let mut exports = Exports::default();
        let is_open = |exports: &mut Exports, index| {
            exports.find_chunk(START, create_request(index, Part::State, 0, 1)).is_some()
        };
        for index in 0..=MAX_EXPORT_COUNT as u64 {
            exports.open_export(START, create_checkpoint(index, &[1]));
            assert!(is_open(&mut exports, 0));
        }
        assert!(!is_open(&mut exports, 1));
        exports.poll(OPERATOR_TIMEOUT, 0);
        assert!(!is_open(&mut exports, 0));
    }
}
