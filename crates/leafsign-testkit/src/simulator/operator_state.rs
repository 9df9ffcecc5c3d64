//! What the operator keeps between commands: backups, the numbers of generations, and the awaited reply.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use leafsign_ledger::backup::Backup;
use leafsign_ledger::storage::MemoryFileSystem;
use leafsign_protocol::operator::{
    OperatorError, OperatorFrame, OperatorReply, OperatorReplyFrame, OperatorRequest,
};
use leafsign_protocol::{Slot, decode, encode};

/// The reply to a command; a lost process makes it `Unavailable`.
pub type Reply = Result<OperatorReply, OperatorError>;

#[derive(Default)]
pub struct Operator {
    pub is_careless: bool,
    /// Whether the operator accepts the loss of no key.
    pub keeps_all_keys: bool,
    /// Whether the operator abandons no missing replica.
    pub keeps_all_replicas: bool,
    /// Whether commands go to the copies' side of a split.
    pub works_on_copies: bool,
    /// Set while a command with a true assertion runs; nothing is rolled back meanwhile.
    pub is_asserting: bool,
    /// A command was refused while a replica runs an earlier release.
    pub needs_upgrade: bool,
    /// A restore may have claimed the stores, and none has been committed since.
    pub has_unfinished_restore: bool,
    /// Every set of stores that a configuration has named; the last is the current one.
    pub store_sets: Vec<usize>,
    /// The last move puts the head of each slot this many stores after the default one.
    pub head_store_offset: usize,
    /// No store answers a request whose URL has one of these query strings.
    pub revoked_queries: Vec<&'static str>,
    /// Each number that was passed to `--generation`, with the URLs of its stores.
    pub generation_stores: BTreeMap<u8, Vec<String>>,
    /// The latest number that the ledger has refused as used. It can refuse one that has only claimed.
    pub refused_generation: u8,
    pub are_teams_suspended: bool,
    pub backups: Vec<MemoryFileSystem>,
    /// The replica whose reply to a cold start's request is awaited.
    pub cold_start_slot: Option<Slot>,
    /// The latest cold start whose result the operator does not wait for.
    pub background_request: Option<OperatorRequest>,
    pub sequence: u64,
    pub reply: Option<Reply>,
}

impl Operator {
    pub fn new(store_set: usize) -> Self {
        Self { store_sets: vec![store_set], ..Self::default() }
    }

    /// Returns the frame that repeats [`Self::background_request`], if the reply asks for that.
    pub fn receive_frame(&mut self, frame: &[u8]) -> Option<Bytes> {
        let frame: OperatorReplyFrame = decode(frame).expect("a replica sends valid frames");
        if frame.sequence == self.sequence {
            self.reply = Some(frame.result);
            return None;
        }
        let is_repeated = frame.sequence == 0 && asks_for_repetition(&frame.result);
        let request = self.background_request.clone().filter(|_| is_repeated)?;
        Some(encode(&OperatorFrame { sequence: 0, request }))
    }

    pub fn get_backup_count(&self) -> usize {
        self.backups.len()
    }

    pub fn open_backup(&self, index: usize) -> Backup {
        open_backup(&self.backups[index])
    }
}

/// Returns whether a cold start has ended at an object that it had not read before its request (H13).
pub fn asks_for_repetition(reply: &Reply) -> bool {
    matches!(reply, Err(OperatorError::Unavailable(cause)) if cause.contains("must be repeated"))
}

pub fn open_backup(directory: &MemoryFileSystem) -> Backup {
    Backup::open(Arc::new(directory.clone())).expect("a backup directory opens")
}
