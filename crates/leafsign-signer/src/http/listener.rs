//! The accept loop, which keeps the number and the memory of all connections within their limits.

use std::collections::HashMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use leafsign_process::bind_listener;
use leafsign_transport::Credentials;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::task::AbortHandle;

use super::Api;
use super::account::{MAX_TOTAL_LEN, TotalMemory};
use super::connection::{Connection, Server};
use super::self_wake::absorb_self_wakes;

const ACCEPT_ERROR_DELAY: Duration = Duration::from_millis(50);
/// Unsent bytes that the kernel takes for one connection. By default it takes megabytes from a
/// client that does not read, which no budget counts.
#[cfg(target_os = "linux")]
const MAX_UNSENT_SOCKET_LEN: u32 = 128 << 10;

type Registry = HashMap<u64, (Arc<Connection>, AbortHandle)>;

/// Removes a connection from the registry when its task ends.
struct Registration {
    registry: Arc<Mutex<Registry>>,
    number: u64,
}

/// Listens on `address`. Accepted sockets inherit the options of the listener.
pub(crate) fn bind_https_listener(address: &str) -> io::Result<TcpListener> {
    let listener = bind_listener(address)?;
    let socket = socket2::SockRef::from(&listener);
    socket.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(MAX_UNSENT_SOCKET_LEN)?;
    Ok(listener)
}

/// Serves `listener` until `termination`, and returns once every connection has drained.
pub(crate) async fn serve_connections(
    listener: TcpListener,
    credentials: Arc<Credentials>,
    max_connection_count: usize,
    api: Arc<Api>,
    termination: impl Future<Output = ()>,
) {
    let server = Arc::new(Server::new(credentials, api));
    let memory = Arc::new(TotalMemory::default());
    let registry = Arc::new(Mutex::new(Registry::new()));
    let mut termination = pin!(termination);
    for number in 0.. {
        let accepted = tokio::select! {
            biased;
            () = &mut termination => break,
            () = memory.wait_for_excess() => {
                close_largest_connections(&mut registry.lock());
                continue;
            }
            accepted = listener.accept() => accepted,
        };
        let Ok((socket, _)) =
            accepted.inspect_err(|error| tracing::warn!(%error, "cannot accept a connection"))
        else {
            tokio::time::sleep(ACCEPT_ERROR_DELAY).await;
            continue;
        };
        server.api.metrics.count_connection();
        let connection = Arc::new(Connection::new(server.clone(), number, memory.clone()));
        let registration = Registration { registry: registry.clone(), number };
        let serve = connection.clone().serve(socket, server.drain_signal.subscribe());
        let mut connections = registry.lock();
        if connections.len() >= max_connection_count {
            close_displaced_connection(&mut connections);
        }
        let task = tokio::spawn(async move {
            let _registration = registration;
            absorb_self_wakes(pin!(serve)).await
        });
        connections.insert(number, (connection, task.abort_handle()));
    }

    tracing::info!(connection_count = registry.lock().len(), "draining");
    drop(listener);
    server.api.is_draining.store(true, Relaxed);
    server.drain_signal.send_replace(true);
    server.drain_signal.closed().await;
}

/// Makes room for a new connection. Those without a successful request displace each other once
/// they are half of all, so a flood locks out no client. Until then they displace idle ones, since
/// a client that opens a connection per request is always among them.
fn close_displaced_connection(connections: &mut Registry) {
    let is_unauthenticated = |connection: &Connection| !connection.is_authenticated();
    let unauthenticated_count =
        connections.values().filter(|entry| is_unauthenticated(&entry.0)).count();
    let is_flood = 2 * unauthenticated_count >= connections.len();
    let displaced = connections.iter().min_by_key(|(_, (connection, _))| {
        let is_protected = match is_flood {
            true => connection.is_authenticated(),
            false => connection.account.get_held_len() > 0,
        };
        (is_protected, connection.get_active_at())
    });
    if let Some((&number, _)) = displaced {
        close_connection(connections, number);
    }
}

/// Closed connections free their memory a little later, so this sums the open ones.
fn close_largest_connections(connections: &mut Registry) {
    let mut lens: Vec<_> = connections
        .iter()
        .map(|(&number, entry)| (entry.0.account.get_held_len(), number))
        .collect();
    let mut total_len: u64 = lens.iter().map(|(len, _)| len).sum();
    lens.sort_unstable();
    // The margin keeps a flood from causing this scan for each of its requests.
    while total_len > MAX_TOTAL_LEN / 8 * 7
        && let Some((held_len, number)) = lens.pop()
    {
        tracing::warn!(
            held_len,
            "closing the connection with the most open requests and unread replies: all connections \
             hold {total_len} bytes, and the limit is {MAX_TOTAL_LEN}"
        );
        close_connection(connections, number);
        total_len -= held_len;
    }
}

fn close_connection(connections: &mut Registry, number: u64) {
    connections.remove(&number).expect("the number is from the registry").1.abort();
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.registry.lock().remove(&self.number);
    }
}
