//! The accept loop: a fair queue of new connections in front of a window of handshakes.
//!
//! A handshake costs more than a signature, and one whose client has timed out is wasted. So a new
//! socket waits here, without a task, until the runtime has served the open connections.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use leafsign_flow::{DelayWindow, Permit, Stage};
use leafsign_process::bind_listener;
use leafsign_protocol::limits::ATTEMPT_TIMEOUT;
use leafsign_transport::Credentials;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::unconstrained;

use super::account::TotalMemory;
use super::api::Api;
use super::connection::Acceptor;
use super::registry::Registry;
use super::requests::{Connection, Server};
use super::self_wake::absorb_self_wakes;
use crate::core::HEARTBEAT_INTERVAL;

/// The time in which the runtime should serve all sockets once. The window holds the handshakes
/// that start in one such pass.
const TARGET_DELAY: Duration = Duration::from_millis(5);
/// The smallest window still gives handshakes half of a thread that is otherwise signing.
const MIN_WINDOW_PER_THREAD: usize = 4;
const MAX_WINDOW_PER_THREAD: usize = 16;
/// The other half of the client's timeout is for its request.
const HANDSHAKE_DEADLINE: Duration = ATTEMPT_TIMEOUT.checked_div(2).unwrap();
/// Sockets accepted in one pass, so that a flood of them cannot stop the open connections.
const MAX_ACCEPT_COUNT: usize = 256;
/// Unsent bytes that the kernel takes for one connection. By default it takes megabytes from a
/// client that does not read, which no budget counts.
#[cfg(target_os = "linux")]
const MAX_UNSENT_SOCKET_BYTES: u32 = 128 << 10;

struct Listener {
    socket: TcpListener,
    max_connection_count: usize,
    /// Its unit is handshakes. Each socket has its deadline.
    stage: Stage<IpAddr, (TcpStream, Duration)>,
    next_shed_at: Duration,
    started_at: Instant,
    connection_count: u64,
    registry: Registry,
    memory: Arc<TotalMemory>,
    acceptor: Acceptor,
    server: Arc<Server>,
}

/// Listens on `address`. Accepted sockets inherit the options of the listener.
pub(crate) fn bind_https_listener(address: &str) -> io::Result<TcpListener> {
    let listener = bind_listener(address)?;
    let socket = socket2::SockRef::from(&listener);
    socket.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(MAX_UNSENT_SOCKET_BYTES)?;
    Ok(listener)
}

/// Serves `socket` until `termination`, and returns once every connection has drained.
pub(crate) async fn serve_connections(
    socket: TcpListener,
    credentials: Arc<Credentials>,
    max_connection_count: usize,
    api: Arc<Api>,
    termination: impl Future<Output = ()>,
) {
    let thread_count = tokio::runtime::Handle::current().metrics().num_workers();
    let limits = MIN_WINDOW_PER_THREAD * thread_count..=MAX_WINDOW_PER_THREAD * thread_count;
    let mut listener = Listener {
        socket,
        max_connection_count,
        stage: Stage::new(DelayWindow::new(TARGET_DELAY, limits)),
        next_shed_at: Duration::ZERO,
        started_at: Instant::now(),
        connection_count: 0,
        registry: Registry::default(),
        memory: Arc::default(),
        acceptor: Acceptor::new(credentials),
        server: Server::new(api).into(),
    };
    tokio::select! {
        biased;
        () = termination => {}
        () = listener.admit_connections() => {}
    }
    listener.drain_connections().await;
}

impl Listener {
    async fn admit_connections(&mut self) {
        let mut were_handshakes_waiting = false;
        loop {
            let is_idle = self.stage.queue.is_empty() && self.make_room();
            let first_socket = tokio::select! {
                biased;
                () = self.memory.wait_for_excess() => {
                    self.registry.close_largest_connections();
                    None
                }
                accepted = self.socket.accept(), if is_idle => Some(accepted),
                () = std::future::ready(()), if !is_idle => None,
            };
            if let Err(error) = self.queue_sockets(first_socket) {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            }
            self.shed_sockets();
            let permit = self.start_handshakes();
            let are_waiting = !self.stage.queue.is_empty();
            if std::mem::replace(&mut were_handshakes_waiting, are_waiting) != are_waiting {
                self.server.api.engine.pool.set_handshakes_waiting(are_waiting);
            }
            // This resumes once the runtime has polled the sockets, and has served the ready ones.
            tokio::task::yield_now().await;
            self.stage.window.complete(self.started_at.elapsed(), permit);
        }
    }

    /// Returns whether a further socket may be accepted, which can exceed the limit by one.
    fn make_room(&mut self) -> bool {
        if self.registry.get_socket_count() + self.stage.queue.len() > self.max_connection_count {
            self.registry.close_displaced_connections();
            return false;
        }
        if !self.is_queue_full() {
            return true;
        }
        // A burst waits in the kernel's queue. During overload, that queue would only grow stale.
        let now = self.started_at.elapsed();
        self.stage.record_excess(now);
        self.stage.is_overloaded(now)
    }

    fn is_queue_full(&self) -> bool {
        2 * self.stage.queue.len() >= self.max_connection_count
    }

    /// Moves `first_socket`, and those in the kernel's queue, to the stage.
    fn queue_sockets(
        &mut self,
        mut first_socket: Option<io::Result<(TcpStream, SocketAddr)>>,
    ) -> io::Result<()> {
        let now = self.started_at.elapsed();
        for _ in 0..MAX_ACCEPT_COUNT {
            let accept_socket =
                || self.make_room().then(|| unconstrained(self.socket.accept()).now_or_never())?;
            let Some((socket, address)) = first_socket.take().or_else(accept_socket).transpose()?
            else {
                break;
            };
            self.server.api.metrics.count_connection();
            if !self.is_queue_full() && self.stage.admit_item(now, address.ip()) {
                let deadline = now + HANDSHAKE_DEADLINE;
                self.stage.push_group(address.ip(), deadline, 1, [(socket, deadline)]);
            } else {
                self.server.api.metrics.count_refused_connections(1);
            }
        }
        Ok(())
    }

    fn shed_sockets(&mut self) {
        let now = self.started_at.elapsed();
        if now >= self.next_shed_at {
            self.next_shed_at = now + HEARTBEAT_INTERVAL;
            let sockets = self.stage.shed_items(now, |&(_, deadline)| now >= deadline);
            self.server.api.metrics.count_refused_connections(sockets.len());
        }
    }

    fn start_handshakes(&mut self) -> Permit {
        let now = self.started_at.elapsed();
        let count = self.stage.queue.len().min(self.stage.window.get_available());
        (0..count).for_each(|_| self.start_connection(now));
        self.stage.window.acquire(now, count)
    }

    fn start_connection(&mut self, now: Duration) {
        let (socket, _) = self.stage.queue.pop_item(now, |_| true).expect("a socket is queued");
        self.connection_count += 1;
        let connection =
            Connection::new(self.server.clone(), self.connection_count, self.memory.clone());
        let connection = Arc::new(connection);
        let serve = self.acceptor.serve_socket(connection.clone(), socket);
        self.registry
            .spawn_connection(connection, async move { absorb_self_wakes(pin!(serve)).await });
    }

    async fn drain_connections(mut self) {
        while !self.stage.queue.is_empty() {
            self.start_connection(self.started_at.elapsed());
        }
        tracing::info!(connection_count = self.registry.get_socket_count(), "draining");
        drop(self.socket);
        self.server.api.is_draining.store(true, Relaxed);
        self.acceptor.drain_connections().await;
    }
}
