//! The accept loop: a fair queue of new connections in front of a window of handshakes.
//!
//! A handshake costs more than a signature, and one whose client has timed out is wasted. So a new
//! socket waits here, without a task, until the runtime has served the open connections.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use leafsign_flow::{DelayWindow, Permit, Stage};
use leafsign_process::bind_listener;
use leafsign_protocol::limits::ATTEMPT_TIMEOUT;
use leafsign_transport::Credentials;
use tokio::net::{TcpListener, TcpStream};

use super::accept_pacer::AcceptPacer;
use super::account::TotalMemory;
use super::api::Api;
use super::connection::Acceptor;
use super::registry::Registry;
use super::requests::{Connection, Server};
use crate::core::HEARTBEAT_INTERVAL;
use crate::poll_queue::Flow;

/// The time in which the runtime should serve all sockets once. The window holds the handshakes
/// that start in one such pass.
const TARGET_DELAY: Duration = Duration::from_millis(5);
/// The smallest window still gives handshakes half of a thread that is otherwise signing.
const MIN_WINDOW_PER_THREAD: usize = 4;
const MAX_WINDOW_PER_THREAD: usize = 16;
/// While the listener is throttled, it starts the smallest window of handshakes once per this interval.
/// That is 400 per second and thread, in about an eighth of the thread's time.
const THROTTLED_INTERVAL: Duration = Duration::from_millis(10);
/// The other half of the client's timeout is for its request.
const HANDSHAKE_DEADLINE: Duration = ATTEMPT_TIMEOUT.checked_div(2).unwrap();
/// Sockets accepted in one pass, which takes about half of `TARGET_DELAY`.
const MAX_ACCEPT_COUNT: usize = 512;
/// The same during overload, per handshake of the window. It bounds the time spent on refusals,
/// and the kernel ignores further connection attempts at almost no cost.
const ACCEPT_RATIO: usize = 4;
/// The length of the kernel's queue, which holds bursts.
const BACKLOG_COUNT: i32 = 4096;
const OVERLOAD_BACKLOG_PER_THREAD: usize = 256;
/// During overload, the HTTP/1.1 connections that may wait for a refusal, a poll or their handshake.
/// Their refusals take about a twentieth of a thread.
const MAX_WAITING_COUNT_PER_THREAD: usize = 256;
/// Unsent bytes that the kernel takes for one connection. By default it takes megabytes from a
/// client that does not read, which no budget counts.
#[cfg(target_os = "linux")]
const MAX_UNSENT_SOCKET_BYTES: u32 = 128 << 10;

struct Listener {
    socket: TcpListener,
    max_connection_count: usize,
    thread_count: usize,
    /// Its unit is handshakes. Each socket has its deadline.
    stage: Stage<IpAddr, (Socket, IpAddr, Duration)>,
    next_shed_at: Duration,
    is_backlog_short: bool,
    pacer: AcceptPacer,
    started_at: Instant,
    connection_count: u64,
    registry: Registry,
    memory: Arc<TotalMemory>,
    acceptor: Acceptor,
    server: Arc<Server>,
}

/// Registering a socket with the runtime would be a quarter of the cost of refusing it.
enum Socket {
    Registered(TcpStream),
    Unregistered(std::net::TcpStream),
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
        thread_count,
        stage: Stage::new(DelayWindow::new(TARGET_DELAY, limits)),
        next_shed_at: Duration::ZERO,
        is_backlog_short: false,
        pacer: AcceptPacer::default(),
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
            let next_pass_at = self.started_at + self.pacer.get_next_pass_time();
            if self.stage.queue.is_empty() && Instant::now() < next_pass_at {
                tokio::time::sleep_until(next_pass_at.into()).await;
            }
            let is_idle = self.stage.queue.is_empty() && self.make_room();
            let first_socket = tokio::select! {
                biased;
                () = self.memory.wait_for_excess() => {
                    self.registry.close_largest_connections();
                    None
                }
                accepted = self.socket.accept(), if is_idle => Some(accepted),
                () = std::future::ready(()), if !is_idle => None,
                // The kernel's queue must be long again before the next burst.
                () = async { tokio::time::sleep(HEARTBEAT_INTERVAL).await }, if self.is_backlog_short => None,
            };
            self.shed_sockets();
            if let Err(error) = self.queue_sockets(first_socket) {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            }
            self.resize_backlog();
            let (is_throttled, started_at) = (self.must_throttle(), tokio::time::Instant::now());
            let permit = self.start_handshakes(is_throttled);
            let are_waiting = !self.stage.queue.is_empty() && !is_throttled;
            if std::mem::replace(&mut were_handshakes_waiting, are_waiting) != are_waiting {
                self.server.api.engine.set_handshakes_waiting(are_waiting);
            }
            // This resumes once the runtime has polled the sockets, and has served the new ones.
            tokio::task::yield_now().await;
            self.server.api.engine.polls.wait_for_flow(Flow::NewConnections).await;
            self.stage.window.complete(self.started_at.elapsed(), permit);
            if is_throttled {
                tokio::time::sleep_until(started_at + THROTTLED_INTERVAL).await;
            }
        }
    }

    /// Returns whether the open connections already bring more requests than the signer can serve.
    ///
    /// A pool of HTTP/1.1 connections opens another for each request that is late or waits for its
    /// refusal, and closes that of each request that times out. Unlimited, those handshakes would delay
    /// the requests further, even after the load has fallen.
    fn must_throttle(&self) -> bool {
        2 * self.server.count_refused_connections() >= self.max_connection_count
            || self.server.api.engine.polls.has_backlog()
            || self.pacer.is_flooded(self.started_at.elapsed())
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
        let now = self.started_at.elapsed();
        self.stage.record_excess(now);
        self.stage.is_overloaded(now)
    }

    fn is_queue_full(&self) -> bool {
        2 * self.stage.queue.len() >= self.max_connection_count
    }

    /// Moves `first_socket`, and those in the kernel's queue, to the stage, or refuses them.
    fn queue_sockets(
        &mut self,
        first_socket: Option<io::Result<(TcpStream, SocketAddr)>>,
    ) -> io::Result<()> {
        let now = self.started_at.elapsed();
        let first_socket = first_socket.transpose()?;
        let mut next_socket =
            first_socket.map(|(socket, address)| (Socket::Registered(socket), address.ip()));
        if next_socket.is_none() && now < self.pacer.get_next_pass_time() {
            return Ok(());
        }
        let max_count = match (self.pacer.is_pacing(now), self.stage.is_overloaded(now)) {
            (true, _) => OVERLOAD_BACKLOG_PER_THREAD * self.thread_count,
            (false, true) => ACCEPT_RATIO * self.stage.window.get_limit(),
            (false, false) => MAX_ACCEPT_COUNT,
        };
        let (mut accepted_count, mut has_excess_socket) = (0, false);
        while accepted_count < max_count {
            if next_socket.is_none() && self.make_room() {
                next_socket = self.accept_socket()?;
            }
            let Some((socket, host)) = next_socket.take() else { break };
            accepted_count += 1;
            self.server.api.metrics.count_connection();
            let is_excess = self.is_pool_too_large(now, host);
            has_excess_socket |= is_excess;
            if !is_excess && !self.is_queue_full() && self.stage.admit_item(now, host) {
                let deadline = now + HANDSHAKE_DEADLINE;
                self.stage.push_group(host, deadline, 1, [(socket, host, deadline)]);
            } else {
                self.server.api.metrics.count_refused_connections(1);
            }
        }
        if has_excess_socket || self.pacer.is_pacing(now) && accepted_count == max_count {
            self.stage.record_excess(now);
            self.pacer.record_pass(now, accepted_count == max_count);
        }
        Ok(())
    }

    /// Returns whether a further connection of `host` would only add to the refusals of its others.
    fn is_pool_too_large(&self, now: Duration, host: IpAddr) -> bool {
        let (engine, max_count) =
            (&self.server.api.engine, MAX_WAITING_COUNT_PER_THREAD * self.thread_count);
        let is_overloaded =
            engine.is_overloaded() || self.stage.is_overloaded(now) || self.pacer.is_pacing(now);
        is_overloaded
            && self.server.count_refused_connections()
                + engine.polls.count_waiters()
                + self.stage.queue.len()
                >= max_count
            && self.server.http1_hosts.has_share(host, max_count)
    }

    fn accept_socket(&self) -> io::Result<Option<(Socket, IpAddr)>> {
        let (socket, address) = match socket2::SockRef::from(&self.socket).accept() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(None),
            result => result?,
        };
        let host = address.as_socket().ok_or(io::ErrorKind::AddrNotAvailable)?.ip();
        Ok(Some((Socket::Unregistered(socket.into()), host)))
    }

    fn shed_sockets(&mut self) {
        let now = self.started_at.elapsed();
        if now < self.next_shed_at {
            return;
        }
        self.next_shed_at = now + HEARTBEAT_INTERVAL;
        let sockets = self.stage.shed_items(now, |&(.., deadline)| now >= deadline);
        self.server.api.metrics.count_refused_connections(sockets.len());
    }

    /// The kernel's queue is first-in, first-out, so a standing one would deliver each socket just
    /// as its client times out.
    fn resize_backlog(&mut self) {
        let now = self.started_at.elapsed();
        let is_short =
            self.is_queue_full() || self.stage.is_overloaded(now) || self.pacer.is_pacing(now);
        if std::mem::replace(&mut self.is_backlog_short, is_short) == is_short {
            return;
        }
        let backlog_count = match self.is_backlog_short {
            true => (OVERLOAD_BACKLOG_PER_THREAD * self.thread_count) as i32,
            false => BACKLOG_COUNT,
        };
        if let Err(error) = socket2::SockRef::from(&self.socket).listen(backlog_count) {
            tracing::warn!(%error, backlog_count, "cannot set the listener's backlog");
        }
    }

    fn start_handshakes(&mut self, is_throttled: bool) -> Permit {
        let now = self.started_at.elapsed();
        let max_count = if is_throttled {
            MIN_WINDOW_PER_THREAD * self.thread_count
        } else {
            self.stage.window.get_available()
        };
        let count = self.stage.queue.len().min(max_count);
        (0..count).for_each(|_| self.start_connection(now));
        self.stage.window.acquire(now, count)
    }

    fn start_connection(&mut self, now: Duration) {
        let (socket, host, deadline) =
            self.stage.queue.pop_item(now, |_| true).expect("a socket is queued");
        let Ok(socket) = socket.register() else { return };
        self.connection_count += 1;
        let (server, memory) = (self.server.clone(), self.memory.clone());
        let accepted_at = self.started_at + (deadline - HANDSHAKE_DEADLINE);
        let connection = Connection::new(server, self.connection_count, host, accepted_at, memory);
        let connection = Arc::new(connection);
        // Each future that wraps an unboxed one holds it twice, and copies it.
        let mut serve = Box::pin(self.acceptor.serve_socket(connection.clone(), socket));
        let (polls, account) = (self.server.api.engine.polls.clone(), connection.account.clone());
        self.registry.spawn_connection(connection, async move {
            polls.run_future(serve.as_mut(), || account.get_flow()).await
        });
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

impl Socket {
    fn register(self) -> io::Result<TcpStream> {
        match self {
            Self::Registered(socket) => Ok(socket),
            Self::Unregistered(socket) => {
                socket.set_nonblocking(true)?;
                TcpStream::from_std(socket)
            }
        }
    }
}
