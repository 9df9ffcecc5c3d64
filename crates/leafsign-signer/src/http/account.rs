//! The memory that a connection holds for its open requests and unread replies.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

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

/// The slowest transfer of a body or a reply.
pub(super) const MIN_BYTES_PER_SECOND: u64 = 16 << 10;
/// How long a closing connection may take to finish its requests.
pub(super) const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);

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
    /// When the slowest allowed client has read the written replies.
    read_deadline: Mutex<Instant>,
}

/// Bytes that count toward an account until this is dropped.
pub(super) struct Charge {
    account: Arc<Account>,
    len: u64,
}

/// The unwritten part of a reply's body. It holds its memory's charge until it is dropped.
pub(super) struct ReplyBuffer {
    bytes: Bytes,
    total_len: u64,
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
            read_deadline: Instant::now().into(),
        }
    }

    /// Returns whether no request is open, and no reply can still be on its way to the client.
    pub fn is_finished(&self, now: Instant) -> bool {
        self.get_held_bytes() == 0 && now >= *self.read_deadline.lock()
    }

    fn record_written_reply(&self, now: Instant, len: u64) {
        let mut deadline = self.read_deadline.lock();
        let duration = Duration::from_micros(len * 1_000_000 / MIN_BYTES_PER_SECOND);
        *deadline = (now.max(*deadline) + duration).min(now + DRAIN_TIMEOUT);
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
        Self { total_len: bytes.len() as u64, bytes, charge, _allocation: allocation }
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
        self.charge.account.record_written_reply(Instant::now(), self.total_len);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connection_is_finished_only_once_the_slowest_client_has_read_its_replies() {
        let (account, start) = (Arc::new(Account::new(0, Arc::default())), Instant::now());
        assert!(account.is_finished(start));
        let bytes = Bytes::from(vec![0; 5 * MIN_BYTES_PER_SECOND as usize]);
        let write_reply = || drop(ReplyBuffer::new(bytes.clone(), account.create_charge(0), None));
        (0..2).for_each(|_| write_reply());
        assert!(!account.is_finished(start + Duration::from_secs(9)));
        assert!(account.is_finished(Instant::now() + Duration::from_secs(10)));
        (0..100).for_each(|_| write_reply());
        assert!(account.is_finished(Instant::now() + DRAIN_TIMEOUT));
    }
}
