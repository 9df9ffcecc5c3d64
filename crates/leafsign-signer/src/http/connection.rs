//! One client connection: TLS, the choice of HTTP version, its timeouts, and draining.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use http_body_util::Full;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use leafsign_transport::Credentials;
use rustls::server::NoServerSessionStorage;
use rustls::{CipherSuite, ServerConfig};
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::account::{DRAIN_TIMEOUT, MIN_BYTES_PER_SECOND};
use super::body::BODY_TIMEOUT;
use super::http2::serve_http2;
use super::requests::{Connection, MAX_HEADER_BYTES};
use crate::metered_socket::MeteredSocket;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Above the idle timeouts of common load balancers, of up to 600 s. One that sends a request just
/// as the signer closes the connection answers it with 502.
const IDLE_TIMEOUT: Duration = Duration::from_secs(620);
/// After SIGTERM, connections serve for this long, so that requests already sent are not cut off.
const DRAIN_GRACE_PERIOD: Duration = Duration::from_millis(200);

/// Turns sockets into served connections.
pub(super) struct Acceptor {
    tls: TlsAcceptor,
    /// Each connection holds a receiver.
    drain_signal: watch::Sender<bool>,
}

impl Acceptor {
    pub fn new(credentials: Arc<Credentials>) -> Self {
        let tls = Arc::new(create_tls_config(credentials)).into();
        Self { tls, drain_signal: watch::Sender::new(false) }
    }

    /// Errors of the connection are the client's to report.
    pub fn serve_socket(
        &self,
        connection: Arc<Connection>,
        socket: TcpStream,
    ) -> impl Future<Output = ()> + use<> {
        let (tls, mut drain_signal) = (self.tls.clone(), self.drain_signal.subscribe());
        async move {
            let shutdown = async {
                let drain = async {
                    let _ = drain_signal.wait_for(|&is_draining| is_draining).await;
                    sleep(DRAIN_GRACE_PERIOD).await;
                };
                tokio::select! {
                    () = drain => {}
                    () = wait_until_idle(&connection) => {}
                }
            };
            let shutdown = shutdown.shared();
            let stream = tokio::select! {
                stream = timeout(HANDSHAKE_TIMEOUT, accept_tls(tls, socket)) => stream,
                () = shutdown.clone() => return,
            };
            let Ok(Ok(stream)) = stream else { return };
            let serve_requests = async {
                // Without ALPN the protocol is HTTP/1.1.
                match stream.get_ref().1.alpn_protocol() {
                    Some(b"h2") => {
                        Box::pin(serve_http2(&connection, stream, shutdown.clone())).await
                    }
                    _ => drop(Box::pin(serve_http1(&connection, stream, shutdown.clone())).await),
                }
            };
            tokio::select! {
                biased;
                () = serve_requests => {}
                () = wait_until_stalled(&connection) => {}
                () = shutdown.clone().then(|()| sleep(DRAIN_TIMEOUT)) => {}
            }
        }
    }

    /// Returns once every connection has finished its requests.
    pub async fn drain_connections(&self) {
        self.drain_signal.send_replace(true);
        self.drain_signal.closed().await;
    }
}

async fn accept_tls(
    tls: TlsAcceptor,
    socket: TcpStream,
) -> io::Result<TlsStream<MeteredSocket<TcpStream>>> {
    // After a pause, most queued sockets hold the hello of a client that has timed out.
    if socket.ready(Interest::READABLE).await?.is_read_closed() {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    tls.accept(MeteredSocket::new(socket)).await
}

async fn serve_http1(
    connection: &Connection,
    stream: TlsStream<MeteredSocket<TcpStream>>,
    shutdown: impl Future<Output = ()>,
) -> hyper::Result<()> {
    let _guard = connection.server.http1_hosts.add_connection(connection.peer_address);
    let service = service_fn(|request| {
        connection.record_request();
        let is_admitted = connection.admit_request(&request);
        connection
            .handle_request(request, is_admitted)
            .map(|response| Ok::<_, Infallible>(response.map(Full::new)))
    });
    let mut protocol = pin!(
        hyper::server::conn::http1::Builder::new()
            .header_read_timeout(None)
            .max_buf_size(2 * MAX_HEADER_BYTES as usize)
            // Otherwise hyper may copy a reply, which would end its charge too early.
            .writev(true)
            .serve_connection(TokioIo::new(stream), service)
    );
    tokio::select! {
        result = &mut protocol => return result,
        () = shutdown => protocol.as_mut().graceful_shutdown(),
    }
    protocol.await
}

async fn wait_until_idle(connection: &Connection) {
    loop {
        sleep(FIRST_REQUEST_TIMEOUT).await;
        let is_idle = connection.get_active_at().elapsed() >= IDLE_TIMEOUT
            && connection.account.get_held_bytes() == 0;
        if is_idle || !connection.has_had_request() {
            return;
        }
    }
}

/// Returns once the client has read too little of its replies for a whole period.
async fn wait_until_stalled(connection: &Connection) {
    loop {
        let (queued_bytes, written_bytes) = connection.account.get_reply_bytes();
        sleep(BODY_TIMEOUT).await;
        let expected_len =
            queued_bytes.min(written_bytes + MIN_BYTES_PER_SECOND * BODY_TIMEOUT.as_secs());
        if connection.account.get_reply_bytes().1 < expected_len {
            return;
        }
    }
}

/// Always presents the current certificate.
fn create_tls_config(credentials: Arc<Credentials>) -> ServerConfig {
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    // CPUs have instructions for this suite's key schedule, and none for SHA-384.
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    let mut config = ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .expect("aws-lc-rs supports the default TLS versions")
        .with_no_client_auth()
        .with_cert_resolver(credentials);
    config.ignore_client_order = true;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into(), b"http/1.0".into()];
    // A process that sends one request never resumes a session, so tickets would only cost.
    config.send_tls13_tickets = 0;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config
}
