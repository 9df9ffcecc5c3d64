//! A replica's port, which accepts replicas, signers and operators.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use leafsign_process::get_descriptor_limit;
use leafsign_process::listener::{accept_connections, listen_on};
use leafsign_protocol::links::LinkStatus;
use leafsign_protocol::{Address, ConnectionId, Priority};
use parking_lot::{Mutex, RwLock};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::timeout;
use tokio_rustls::{LazyConfigAcceptor, TlsStream};

use crate::connection::{Connection, HANDSHAKE_TIMEOUT};
use crate::endpoint::Endpoint;
use crate::queue::SendQueue;
use crate::socket::create_link_socket;
use crate::stream::PairingToken;
use crate::{CertificateInfo, ConnectionStatus, Credentials, Role, versions};

const MAX_HANDSHAKE_COUNT: usize = 1024;
const MAX_SIGNER_COUNT: usize = 4096;
/// Connections beyond the limit for signers, so that signers never lock an operator out.
const RESERVED_CONNECTION_COUNT: usize = 32;
const REJECTION_LOG_INTERVAL: Duration = Duration::from_secs(1);

/// Accepts [`Link`](crate::Link)s. Dropping it closes the port and all connections.
///
/// Handshakes take at most a quarter of the process's descriptors, and signers half, since a replica
/// exits when it cannot open a file.
pub struct Server {
    shared: Arc<Shared>,
    local_address: SocketAddr,
    task: AbortHandle,
}

type FrameHandler = dyn Fn(Address, &CertificateInfo, Bytes) + Send + Sync;

struct Shared {
    credentials: Arc<Credentials>,
    on_frame: Box<FrameHandler>,
    on_reset: Box<dyn Fn(Address) + Send + Sync>,
    endpoint: Arc<Endpoint>,
    /// The last queue of a peer is its current one. A replica can have several connections, while it
    /// replaces a silent one or when two of its attempts succeed.
    queues: RwLock<HashMap<Address, Vec<Arc<SendQueue>>>>,
    signer_names: Mutex<HashMap<Address, String>>,
    /// The connections of replicas that have no control stream yet.
    control_senders: Mutex<HashMap<PairingToken, oneshot::Sender<TlsStream<TcpStream>>>>,
    /// `None` once the server is dropped.
    connections: Mutex<Option<JoinSet<()>>>,
    next_connection_id: AtomicU64,
    last_rejection_log_time: Mutex<Option<Instant>>,
}

impl Server {
    /// Listens on `listen`, for TCP and UDP. `on_frame` runs on the current tokio runtime and must
    /// not block.
    pub fn bind(
        listen: impl ToSocketAddrs,
        credentials: Arc<Credentials>,
        on_frame: impl Fn(Address, Bytes) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        Self::bind_with_resets(
            listen,
            credentials,
            move |from, _, frame| on_frame(from, frame),
            drop,
        )
    }

    /// Like [`Self::bind`], and calls `on_reset` whenever a peer's connection has begun or ended:
    /// after [`Self::get_status`] shows the change, and before its first or after its last frame.
    /// `on_frame` also gets the peer's verified certificate.
    pub fn bind_with_resets(
        listen: impl ToSocketAddrs,
        credentials: Arc<Credentials>,
        on_frame: impl Fn(Address, &CertificateInfo, Bytes) + Send + Sync + 'static,
        on_reset: impl Fn(Address) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let address = listen.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let (listener, endpoint) = bind_sockets(address)?;
        let local_address = listener.local_addr()?;
        let shared = Arc::new(Shared {
            credentials,
            on_frame: Box::new(on_frame),
            on_reset: Box::new(on_reset),
            endpoint,
            queues: RwLock::default(),
            signer_names: Mutex::default(),
            control_senders: Mutex::default(),
            connections: Mutex::new(Some(JoinSet::new())),
            next_connection_id: AtomicU64::default(),
            last_rejection_log_time: Mutex::default(),
        });
        let acceptor = shared.clone();
        let task = tokio::spawn(accept_connections(
            listener,
            MAX_HANDSHAKE_COUNT.min(get_descriptor_limit() / 4),
            move |socket, remote_address| acceptor.clone().admit_peer(socket, remote_address),
        ));
        Ok(Self { shared, local_address, task: task.abort_handle() })
    }

    /// Queues `frame` without blocking. It is dropped if `to` is gone. If the frame is too long, or
    /// 64 MiB of its priority are queued (32 MiB for a signer), the connection ends.
    pub fn send(&self, to: Address, frame: Bytes, priority: Priority) {
        if let Some(queue) = self.shared.queues.read().get(&to).and_then(|queues| queues.last()) {
            queue.push_frame(frame, priority);
        }
    }

    /// Returns the status of the current connection of `peer`, if it has one.
    pub fn get_status(&self, peer: Address) -> Option<ConnectionStatus> {
        Some(self.shared.queues.read().get(&peer)?.last()?.get_status())
    }

    /// Returns a number that differs for each connection of `peer`, or `None` if it has none.
    pub fn get_connection_number(&self, peer: Address) -> Option<u64> {
        Some(self.get_status(peer)?.number)
    }

    /// Returns the wire version negotiated with `peer`, or `None` if it has no connection.
    pub fn get_wire_version(&self, peer: Address) -> Option<u32> {
        Some(self.get_status(peer)?.wire_version)
    }

    /// Returns the path and the measurements of the frames to each signer.
    pub fn list_signer_links(&self) -> Vec<LinkStatus> {
        let names = self.shared.signer_names.lock().clone();
        let get_link = |(peer, name)| Some(self.get_status(peer)?.to_link_status(name));
        names.into_iter().filter_map(get_link).collect()
    }

    /// Returns the address of the listening socket.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns the number of authenticated peers.
    pub fn get_connection_count(&self) -> usize {
        self.shared.queues.read().len()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.task.abort();
        self.shared.connections.lock().take();
    }
}

impl Shared {
    async fn admit_peer(self: Arc<Self>, socket: TcpStream, remote_address: SocketAddr) {
        let result = timeout(HANDSHAKE_TIMEOUT, self.admit_stream(socket)).await;
        if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            let mut last_time = self.last_rejection_log_time.lock();
            if last_time.is_none_or(|time| time.elapsed() > REJECTION_LOG_INTERVAL) {
                *last_time = Some(Instant::now());
                tracing::warn!(%remote_address, %error, "rejected a connection");
            }
        }
    }

    async fn admit_stream(self: &Arc<Self>, socket: TcpStream) -> io::Result<()> {
        let (stream, peer) = self.authenticate_peer(socket).await?;
        if stream.get_ref().1.alpn_protocol() == Some(versions::CONTROL_PROTOCOL_NAME) {
            return self.pair_control_stream(stream).await;
        }
        let connection = Connection::new(stream, peer.role, &self.endpoint)?;
        if let Some(connections) = &mut *self.connections.lock() {
            while connections.try_join_next().is_some() {}
            check_connection_count(connections.len(), peer.role)?;
            connections.spawn(self.clone().serve_peer(connection, peer));
        }
        Ok(())
    }

    /// Hands `stream` to the connection that its first bytes name.
    async fn pair_control_stream(&self, mut stream: TlsStream<TcpStream>) -> io::Result<()> {
        let mut token = PairingToken::default();
        // A client that dials in parallel closes the attempts that it does not need.
        if stream.read_exact(&mut token).await.is_err() {
            return Ok(());
        }
        let sender = self.control_senders.lock().remove(&token);
        sender
            .and_then(|sender| sender.send(stream).ok())
            .ok_or_else(|| io::Error::other("the control stream's token names no connection"))
    }

    async fn authenticate_peer(
        &self,
        socket: TcpStream,
    ) -> io::Result<(TlsStream<TcpStream>, CertificateInfo)> {
        let start = LazyConfigAcceptor::new(rustls::server::Acceptor::default(), socket).await?;
        let names = start.client_hello().alpn().into_iter().flatten();
        let offered: Vec<_> = names.filter_map(versions::parse_protocol_name).collect();
        let result = start.into_stream(self.credentials.get_snapshot().server_config.clone()).await;
        if !offered.is_empty()
            && !offered.iter().any(|version| versions::SUPPORTED_VERSIONS.contains(version))
        {
            return Err(versions::create_mismatch_error(offered));
        }
        let stream = result?;
        let certificates = stream.get_ref().1.peer_certificates().expect("links use mutual TLS");
        let peer = CertificateInfo::parse(&certificates[0]).map_err(io::Error::other)?;
        Ok((stream.into(), peer))
    }

    async fn serve_peer(self: Arc<Self>, mut connection: Connection, peer: CertificateInfo) {
        let connection_id = ConnectionId(self.next_connection_id.fetch_add(1, Ordering::Relaxed));
        let address = match peer.role {
            Role::Replica(slot) => Address::Replica(slot),
            Role::Signer => Address::Signer(connection_id),
            Role::Operator | Role::BackupOperator | Role::UnsealOperator => {
                Address::Operator(connection_id)
            }
        };
        let token = connection.export_pairing_token();
        if let Role::Replica(_) = peer.role {
            self.control_senders.lock().insert(token, connection.expect_control_stream());
        }
        let queue = connection.create_queue(&self.credentials, connection_id.0);
        self.queues.write().entry(address).or_default().push(queue.clone());
        if peer.role == Role::Signer {
            self.signer_names.lock().insert(address, peer.name.clone());
        }
        (self.on_reset)(address);
        let on_frame = |frame| (self.on_frame)(address, &peer, frame);
        let error = connection.run(&self.credentials, &queue, on_frame, drop).await;
        tracing::debug!(peer = peer.name, %error, "connection ended");
        self.control_senders.lock().remove(&token);
        self.signer_names.lock().remove(&address);
        if self.remove_queue(address, &queue) {
            (self.on_reset)(address);
        }
    }

    /// Returns whether `queue` was the current one of `peer`.
    fn remove_queue(&self, peer: Address, queue: &Arc<SendQueue>) -> bool {
        let mut peers = self.queues.write();
        let queues = peers.get_mut(&peer).expect("a connection's queue is registered");
        let was_current = queues.last().is_some_and(|last| Arc::ptr_eq(last, queue));
        queues.retain(|other| !Arc::ptr_eq(other, queue));
        if queues.is_empty() {
            peers.remove(&peer);
        }
        was_current
    }
}

/// Refuses a further peer of `role` beside `count` others. A replica is never refused.
fn check_connection_count(count: usize, role: Role) -> io::Result<()> {
    let descriptor_limit = get_descriptor_limit();
    let max_signer_count = MAX_SIGNER_COUNT.min(descriptor_limit / 2);
    let max_count = match role {
        Role::Replica(_) => usize::MAX,
        Role::Signer => max_signer_count,
        Role::Operator | Role::BackupOperator | Role::UnsealOperator => {
            max_signer_count + RESERVED_CONNECTION_COUNT
        }
    };
    if count >= max_count {
        return Err(io::Error::other(format!(
            "{count} peers are connected, which is the limit with {descriptor_limit} open files"
        )));
    }
    Ok(())
}

/// Binds the same port for TCP and UDP.
fn bind_sockets(address: SocketAddr) -> io::Result<(TcpListener, Arc<Endpoint>)> {
    loop {
        let listener = listen_on(address, create_link_socket)?;
        match Endpoint::bind(listener.local_addr()?) {
            Ok(endpoint) => return Ok((listener, endpoint)),
            // The kernel chose the port for TCP alone.
            Err(error) if address.port() == 0 && error.kind() == io::ErrorKind::AddrInUse => {}
            Err(error) => {
                let message = format!("cannot listen on {address} for UDP: {error}");
                return Err(io::Error::new(error.kind(), message));
            }
        }
    }
}
