//! The open connections, and the choice of those to close when they exceed a limit.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::task::AbortHandle;

use super::account::MAX_TOTAL_BYTES;
use super::requests::Connection;

/// One scan closes this fraction of the connections, so a scan per new connection is not needed.
const DISPLACED_FRACTION: usize = 64;

#[derive(Default)]
pub(super) struct Registry(Arc<Mutex<Entries>>);

#[derive(Default)]
struct Entries {
    /// By connection number.
    open: HashMap<u64, (Arc<Connection>, AbortHandle)>,
    /// Tasks that hold a socket, including the aborted ones that have yet to drop it.
    socket_count: usize,
}

/// Removes a connection from the registry when its task ends.
struct Registration {
    entries: Arc<Mutex<Entries>>,
    number: u64,
}

impl Registry {
    pub fn get_socket_count(&self) -> usize {
        self.0.lock().socket_count
    }

    /// Runs `serve`, which owns the socket of `connection`, in a task.
    pub fn spawn_connection(
        &self,
        connection: Arc<Connection>,
        serve: impl Future<Output = ()> + Send + 'static,
    ) {
        let number = connection.account.number;
        let registration = Registration { entries: self.0.clone(), number };
        let mut entries = self.0.lock();
        let task = tokio::spawn(async move {
            let _registration = registration;
            serve.await
        });
        entries.open.insert(number, (connection, task.abort_handle()));
        entries.socket_count += 1;
    }

    /// Makes room for new connections, unless earlier ones are still closing. Those without a
    /// successful request displace each other once they are half of all, so a flood locks out no
    /// client. Until then they displace idle ones, since a client that opens a connection per
    /// request is always among them.
    pub fn close_displaced_connections(&self) {
        let entries = &mut *self.0.lock();
        if entries.socket_count > entries.open.len() {
            return;
        }
        let connections = entries.open.values().map(|(connection, _)| connection);
        let unauthenticated_count =
            connections.clone().filter(|connection| !connection.is_authenticated()).count();
        let is_flood = 2 * unauthenticated_count >= entries.open.len();
        let rank_connection = |connection: &Arc<Connection>| {
            let is_protected = match is_flood {
                true => connection.is_authenticated(),
                false => connection.account.get_held_bytes() > 0,
            };
            (is_protected, connection.get_active_at(), connection.account.number)
        };
        let mut ranks: Vec<_> = connections.map(rank_connection).collect();
        ranks.sort_unstable();
        ranks.truncate(ranks.len().div_ceil(DISPLACED_FRACTION));
        for (index, (is_protected, _, number)) in ranks.into_iter().enumerate() {
            if index == 0 || !is_protected {
                entries.close_connection(number);
            }
        }
    }

    /// Closed connections free their memory a little later, so this sums the open ones.
    pub fn close_largest_connections(&self) {
        let entries = &mut *self.0.lock();
        let mut sizes: Vec<_> = (entries.open.iter())
            .map(|(&number, (connection, _))| (connection.account.get_held_bytes(), number))
            .collect();
        let mut total_bytes: u64 = sizes.iter().map(|(held_bytes, _)| held_bytes).sum();
        sizes.sort_unstable();
        // The margin keeps a flood from causing this scan for each of its requests.
        while total_bytes > MAX_TOTAL_BYTES / 8 * 7
            && let Some((held_bytes, number)) = sizes.pop()
        {
            tracing::warn!(
                held_bytes,
                "closing the connection with the most open requests and unread replies: all \
                 connections hold {total_bytes} bytes, and the limit is {MAX_TOTAL_BYTES}"
            );
            entries.close_connection(number);
            total_bytes -= held_bytes;
        }
    }
}

impl Entries {
    fn close_connection(&mut self, number: u64) {
        self.open.remove(&number).expect("the number is from the registry").1.abort();
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let entries = &mut *self.entries.lock();
        entries.open.remove(&self.number);
        entries.socket_count -= 1;
    }
}
