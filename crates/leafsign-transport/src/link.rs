//! An outgoing connection to one replica, redialled whenever it fails.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use leafsign_process::resolver::resolve_address;
use leafsign_protocol::links::LinkStatus;
use leafsign_protocol::{Priority, Slot};
use parking_lot::Mutex;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::connection::{Connection, HANDSHAKE_TIMEOUT};
use crate::endpoint::Endpoint;
use crate::queue::SendQueue;
use crate::session::ACK_TIMEOUT;
use crate::socket::{Route, connect_link};
use crate::{CertificateInfo, ConnectionStatus, Credentials, Role, versions};

/// Between attempts while one is unanswered, since TCP waits 1 s to resend a SYN; after a TLS or
/// framing error, which an immediate retry would only repeat; and after a failed name lookup.
const ATTEMPT_INTERVAL: Duration = ACK_TIMEOUT;
/// Delay after a refused or closed connection; it bounds the time to reach a restarted peer.
const RETRY_DELAY: Duration = ATTEMPT_INTERVAL.checked_div(10).unwrap();
/// While attempts stay unanswered, one in this many per address uses short segments, since the
/// handshake's long ones may be dropped. Its connection keeps them, which costs throughput.
const SHORT_SEGMENT_PERIOD: usize = 4;

/// Sends frames to one replica and receives its replies. Dropping it closes the connection.
pub struct Link {
    shared: Arc<Shared>,
    task: AbortHandle,
}

struct Shared {
    address: Mutex<String>,
    slot: Slot,
    credentials: Arc<Credentials>,
    /// The queue of the current connection.
    queue: Mutex<Option<Arc<SendQueue>>>,
    /// The replica's certificate on the current connection.
    certificate: Mutex<Option<CertificateInfo>>,
    /// Whether that certificate is revoked, so that the connection's remaining frames are dropped.
    is_revoked: AtomicBool,
    local_ip: Mutex<Option<IpAddr>>,
    last_error: Mutex<Option<String>>,
}

impl Link {
    /// Starts connecting to `address` (`host:port`), whose certificate must be for `slot`.
    /// `on_frame` runs on the current tokio runtime and must not block.
    pub fn connect(
        address: String,
        slot: Slot,
        credentials: Arc<Credentials>,
        on_frame: impl Fn(Bytes) + Send + Sync + 'static,
    ) -> Self {
        Self::connect_with_resets(address, slot, credentials, on_frame, || {})
    }

    /// Like [`Self::connect`], and calls `on_reset` whenever a connection has begun or ended: after
    /// [`Self::get_status`] shows the change, and between the frames before and after it.
    pub fn connect_with_resets(
        address: String,
        slot: Slot,
        credentials: Arc<Credentials>,
        on_frame: impl Fn(Bytes) + Send + Sync + 'static,
        on_reset: impl Fn() + Send + Sync + 'static,
    ) -> Self {
        let shared = Arc::new(Shared {
            address: Mutex::new(address),
            slot,
            credentials,
            queue: Mutex::default(),
            certificate: Mutex::default(),
            is_revoked: AtomicBool::new(false),
            local_ip: Mutex::default(),
            last_error: Mutex::default(),
        });
        let task =
            tokio::spawn(shared.clone().maintain_connection(on_frame, on_reset)).abort_handle();
        Self { shared, task }
    }

    /// Queues `frame` without blocking. It is dropped if the link is down. If the frame is too long,
    /// or 64 MiB of its priority are queued, the link resets.
    pub fn send(&self, frame: Bytes, priority: Priority) {
        if let Some(queue) = &*self.shared.queue.lock() {
            queue.push_frame(frame, priority);
        }
    }

    /// Ends the connection at once if [`Credentials::add_revocations`] has revoked the replica's
    /// certificate, and returns whether it has. TLS alone needs up to two seconds for that.
    pub fn close_if_revoked(&self) -> bool {
        self.shared.close_if_revoked()
    }

    /// Returns the status of the current connection, or `None` while the link is down.
    pub fn get_status(&self) -> Option<ConnectionStatus> {
        self.shared.queue.lock().as_ref().map(|queue| queue.get_status())
    }

    /// Returns the path and the measurements of the sent frames, or `None` while the link is down.
    pub fn get_link_status(&self) -> Option<LinkStatus> {
        Some(self.get_status()?.to_link_status(self.shared.slot.to_string()))
    }

    /// Returns whether a connection is established.
    pub fn is_connected(&self) -> bool {
        self.shared.queue.lock().is_some()
    }

    /// Returns a number that differs for each connection, or `None` while the link is down. A
    /// reply can arrive only on the connection that carried its request.
    pub fn get_connection_number(&self) -> Option<u64> {
        Some(self.get_status()?.number)
    }

    /// Returns the negotiated wire version, or `None` while the link is down.
    pub fn get_wire_version(&self) -> Option<u32> {
        Some(self.get_status()?.wire_version)
    }

    /// Returns this machine's address on the latest connection.
    pub fn get_local_ip(&self) -> Option<IpAddr> {
        *self.shared.local_ip.lock()
    }

    /// Returns the slot of the replica at the other end.
    pub fn get_slot(&self) -> Slot {
        self.shared.slot
    }

    /// Sets the address for later attempts; an established connection stays.
    pub fn set_address(&self, address: &str) {
        let previous = std::mem::replace(&mut *self.shared.address.lock(), address.to_owned());
        if previous != address {
            tracing::info!(peer = %self.shared.slot, previous, address, "link has a new address");
        }
    }

    pub fn get_address(&self) -> String {
        self.shared.address.lock().clone()
    }

    /// Returns why the latest failed attempt or connection failed.
    pub fn get_last_error(&self) -> Option<String> {
        self.shared.last_error.lock().clone()
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Shared {
    async fn maintain_connection(self: Arc<Self>, on_frame: impl Fn(Bytes), on_reset: impl Fn()) {
        let peer = Role::Replica(self.slot);
        let mut replacement = None;
        let on_frame = |frame| {
            if !self.is_revoked.load(Ordering::Acquire) {
                on_frame(frame);
            }
        };
        for number in 1.. {
            let connection: Connection = match replacement.take() {
                Some(connection) => connection,
                None => self.dial_until_connected().await,
            };
            let queue = connection.create_queue(&self.credentials, number);
            *self.local_ip.lock() = connection.get_local_ip();
            *self.certificate.lock() =
                CertificateInfo::parse(connection.get_peer_certificate()).ok();
            *self.queue.lock() = Some(queue.clone());
            self.close_if_revoked();
            tracing::debug!(%peer, "link is up");
            on_reset();
            let (silence, is_silent) = watch::channel(false);
            let on_silence = |is_silent| _ = silence.send_replace(is_silent);
            tokio::select! {
                biased;
                error = connection.run(&self.credentials, &queue, &on_frame, on_silence) => {
                    *self.queue.lock() = None;
                    let delay = self.record_error(&error);
                    on_reset();
                    sleep(delay).await;
                }
                connection = self.dial_during_silence(is_silent) => {
                    tracing::info!(%peer, "replaced a silent connection");
                    replacement = Some(connection);
                }
            }
        }
    }

    fn close_if_revoked(&self) -> bool {
        // The lock orders concurrent calls, so that `is_revoked` describes the latest certificate.
        let certificate = self.certificate.lock();
        let is_revoked = certificate.as_ref().is_some_and(|it| self.credentials.is_revoked(it));
        self.is_revoked.store(is_revoked, Ordering::Release);
        if is_revoked && let Some(queue) = &*self.queue.lock() {
            queue.close("the ledger has revoked the peer's certificate".into());
        }
        is_revoked
    }

    /// Returns a new connection that was established while the current one stayed silent.
    ///
    /// After a partition, a new connection works at once, while the old one waits for TCP's
    /// exponential backoff. A peer that was only slow answers on the old one first, and loses no frame.
    async fn dial_during_silence(
        self: &Arc<Self>,
        mut is_silent: watch::Receiver<bool>,
    ) -> Connection {
        loop {
            let _ = is_silent.wait_for(|is_silent| *is_silent).await;
            tokio::select! {
                biased;
                _ = is_silent.wait_for(|is_silent| !is_silent) => {}
                connection = self.dial_until_connected() => return connection,
            }
        }
    }

    async fn dial_until_connected(self: &Arc<Self>) -> Connection {
        let mut attempts = JoinSet::new();
        let (mut next_attempt_time, mut attempt_index) = (Instant::now(), 0);
        loop {
            tokio::select! {
                () = sleep_until(next_attempt_time) => {
                    let (shared, is_unanswered) = (self.clone(), !attempts.is_empty());
                    attempts.spawn(async move { timeout(HANDSHAKE_TIMEOUT, shared.dial(attempt_index, is_unanswered)).await? });
                    attempt_index += 1;
                    next_attempt_time = Instant::now() + ATTEMPT_INTERVAL;
                }
                Some(Ok(result)) = attempts.join_next() => match result {
                    Ok(connection) => return connection,
                    Err(error) => {
                        let delay = self.record_error(&error);
                        if attempts.is_empty() {
                            next_attempt_time = Instant::now() + delay;
                        }
                    }
                },
            }
        }
    }

    /// Each attempt starts at the next address of the host name, since one may be silent or stale.
    /// `is_unanswered` says that an earlier attempt still waits.
    async fn dial(&self, attempt_index: usize, is_unanswered: bool) -> io::Result<Connection> {
        let address = self.address.lock().clone();
        let mut addresses = (resolve_address(&address).await)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        let first_index = attempt_index % addresses.len().max(1);
        let round_index = attempt_index / addresses.len().max(1);
        let has_short_segments =
            is_unanswered && (round_index + 1).is_multiple_of(SHORT_SEGMENT_PERIOD);
        addresses.rotate_left(first_index);
        let route = Route { addresses, has_short_segments };
        let config = self.credentials.get_snapshot().client_config.clone();
        let handshakes = tokio::try_join!(
            self.perform_handshake(&route, config.clone()),
            self.open_control_stream(&route, &config)
        );
        let (stream, control_stream) = match handshakes {
            Err(error) if versions::is_mismatch_alert(&error) => {
                return Err(versions::create_mismatch_error(
                    self.list_peer_versions(&route, &config).await?,
                ));
            }
            result => result?,
        };
        let any_ip = match stream.get_ref().0.peer_addr()? {
            SocketAddr::V4(_) => IpAddr::from(Ipv4Addr::UNSPECIFIED),
            SocketAddr::V6(_) => IpAddr::from(Ipv6Addr::UNSPECIFIED),
        };
        let endpoint = Endpoint::bind((any_ip, 0).into())?;
        let mut connection = Connection::new(stream.into(), Role::Replica(self.slot), &endpoint)?;
        connection.wait_for_server().await?;
        // The server knows the token now, since it has answered.
        if let Some(mut stream) = control_stream {
            stream.write_all(&connection.export_pairing_token()).await?;
            stream.flush().await?;
            connection.add_control_stream(stream.into());
        }
        Ok(connection)
    }

    /// Returns `None` unless this end is a replica: only there does a late frame cause an election.
    async fn open_control_stream(
        &self,
        route: &Route,
        config: &ClientConfig,
    ) -> io::Result<Option<TlsStream<TcpStream>>> {
        let Role::Replica(_) = self.credentials.get_role() else { return Ok(None) };
        let mut config = config.clone();
        config.alpn_protocols = vec![versions::CONTROL_PROTOCOL_NAME.into()];
        self.perform_handshake(route, config.into()).await.map(Some)
    }

    async fn perform_handshake(
        &self,
        route: &Route,
        config: Arc<ClientConfig>,
    ) -> io::Result<TlsStream<TcpStream>> {
        let socket = connect_link(route).await?;
        let server_name = ServerName::try_from(Role::Replica(self.slot).to_dns_name())
            .expect("a role's name is a valid DNS name");
        TlsConnector::from(config).connect(server_name, socket).await
    }

    /// TLS does not say which protocols a server has. So this offers all versions, and then all below
    /// the one that the server takes, until it takes none.
    async fn list_peer_versions(
        &self,
        route: &Route,
        config: &ClientConfig,
    ) -> io::Result<Vec<u32>> {
        let (mut offered, mut accepted) = (versions::DIAGNOSTIC_VERSIONS, Vec::new());
        while !offered.is_empty() {
            let mut config = config.clone();
            config.alpn_protocols = versions::list_protocol_names(offered.clone());
            let version = match self.perform_handshake(route, config.into()).await {
                Err(error) if versions::is_mismatch_alert(&error) => None,
                result => versions::get_negotiated_version(result?.get_ref().1),
            };
            let Some(version) = version else { break };
            accepted.push(version);
            offered = *offered.start()..=version - 1;
        }
        Ok(accepted)
    }

    /// Logs `error` unless it repeats the previous one, and returns the delay before a retry.
    fn record_error(&self, error: &io::Error) -> Duration {
        let text = error.to_string();
        if self.last_error.lock().replace(text.clone()).as_ref() != Some(&text) {
            let address = self.address.lock().clone();
            tracing::info!(peer = %self.slot, address, error = text, "link is down");
        }
        if error.kind() == io::ErrorKind::InvalidData { ATTEMPT_INTERVAL } else { RETRY_DELAY }
    }
}
