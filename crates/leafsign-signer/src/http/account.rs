//! The memory that a connection holds for its open requests and unread replies.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::budget::Allocation;
use crate::core::Client;
use crate::poll_queue::Flow;

/// Above this total, the connections that hold the most are closed.
pub(super) const MAX_TOTAL_BYTES: u64 = 256 << 20;

/// The memory of an open request, besides its head, its body and its reply.
pub(super) const STREAM_OVERHEAD_BYTES: u64 = 4 << 10;

/// The sum over all accounts.
#[derive(Default)]
pub(super) struct TotalMemory {
    held_bytes: AtomicU64,
    excess: Notify,
}

/// What one connection holds, and how fast its client reads.
pub(super) struct Account {
    /// The number of the connection within this process.
    pub number: u64,
    /// Set once a team has paid for a wide HTTP/2 receive window. A window that was granted cannot
    /// be taken back, so this lasts as long as the connection.
    pub wide_window: OnceLock<Allocation>,
    flow: Mutex<Flow>,
    total: Arc<TotalMemory>,
    held_bytes: AtomicU64,
    /// Bytes of all replies so far, and those of them that were written or discarded.
    queued_bytes: AtomicU64,
    written_bytes: AtomicU64,
}

/// Bytes that count toward an account until this is dropped.
pub(super) struct Charge {
    account: Arc<Account>,
    len: u64,
}

/// The unwritten part of a reply's body. It holds its memory's charge until it is dropped.
pub(super) struct ReplyBuffer {
    bytes: Bytes,
    charge: Charge,
    _allocation: Option<Arc<Allocation>>,
}

impl TotalMemory {
    pub async fn wait_for_excess(&self) {
        self.excess.notified().await;
    }
}

impl Account {
    pub fn new(number: u64, total: Arc<TotalMemory>) -> Self {
        let [held_bytes, queued_bytes, written_bytes] = Default::default();
        Self {
            number,
            wide_window: OnceLock::new(),
            flow: Flow::NewConnections.into(),
            total,
            held_bytes,
            queued_bytes,
            written_bytes,
        }
    }

    /// Returns who pays for the connection's polls.
    pub fn get_flow(&self) -> Flow {
        *self.flow.lock()
    }

    /// Records the client of a request, which is `None` for an unknown token.
    pub fn set_client(&self, client: Option<Client>) {
        *self.flow.lock() = client.map_or(Flow::UnknownClients, Flow::Client);
    }

    pub fn create_charge(self: &Arc<Self>, len: u64) -> Charge {
        let mut charge = Charge { account: self.clone(), len: 0 };
        charge.add_bytes(len);
        charge
    }

    /// Zero exactly if no request is open.
    pub fn get_held_bytes(&self) -> u64 {
        self.held_bytes.load(Relaxed)
    }

    /// Returns the bytes of all replies so far, and those of them that are written.
    pub fn get_reply_bytes(&self) -> (u64, u64) {
        (self.queued_bytes.load(Relaxed), self.written_bytes.load(Relaxed))
    }
}

impl Charge {
    fn add_bytes(&mut self, len: u64) {
        let Account { held_bytes, total, .. } = &*self.account;
        self.len += len;
        held_bytes.fetch_add(len, Relaxed);
        if total.held_bytes.fetch_add(len, Relaxed) + len > MAX_TOTAL_BYTES {
            total.excess.notify_one();
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.account.held_bytes.fetch_sub(self.len, Relaxed);
        self.account.total.held_bytes.fetch_sub(self.len, Relaxed);
    }
}

impl ReplyBuffer {
    /// `bytes` are added to the request's `charge`, unless its team's `allocation` covers them.
    pub fn new(bytes: Bytes, mut charge: Charge, allocation: Option<Arc<Allocation>>) -> Self {
        charge.account.queued_bytes.fetch_add(bytes.len() as u64, Relaxed);
        if allocation.is_none() {
            charge.add_bytes(bytes.len() as u64);
        }
        Self { bytes, charge, _allocation: allocation }
    }
}

impl Buf for ReplyBuffer {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, len: usize) {
        self.bytes.advance(len);
        self.charge.account.written_bytes.fetch_add(len as u64, Relaxed);
    }
}

impl Drop for ReplyBuffer {
    fn drop(&mut self) {
        self.advance(self.remaining());
    }
}
