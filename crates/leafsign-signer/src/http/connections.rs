//! Client connections: TLS, HTTP/1.1 and HTTP/2, their limits, and draining.

use std::collections::HashMap;
use std::convert::Infallible;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use axum::Router;
use axum::http::header::{CONNECTION, EXPECT};
use axum::http::{HeaderValue, Request, Version};
use axum::response::Response;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use leafsign_protocol::ErrorCode;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{oneshot, watch};
use tokio::task::{self, AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tower_service::Service;

use super::extract::ConnectionNumber;
use super::{Api, create_router};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// For the whole head of an HTTP/1.1 request, counted from the previous response.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// A connection without a request is closed after one to two of these periods.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_HEADER_LEN: u32 = 32 << 10;
const MAX_STREAM_COUNT: u32 = 4096;
/// Stream errors in the life of a connection, after which it is closed with all its requests.
/// Frames of cancelled streams count, so an ordinary client causes thousands in one failover.
const MAX_ERROR_RESET_COUNT: usize = 1 << 20;
const STREAM_WINDOW_LEN: u32 = 2 << 20;
const CONNECTION_WINDOW_LEN: u32 = 4 << 20;
/// After SIGTERM, connections serve for this long, so that requests already sent are not cut off.
const DRAIN_GRACE_PERIOD: Duration = Duration::from_millis(200);
/// How long a closing connection may take to finish its requests.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a refusal waits for the rest of its request's body. If it arrives during the upload,
/// curl 7.88 can fail with a protocol error instead.
const REFUSAL_DELAY: Duration = Duration::from_millis(100);
/// How long the unread body of a refused request is discarded.
const LINGER_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_ERROR_DELAY: Duration = Duration::from_millis(50);

/// Serves `listener` until `termination`, and returns once every connection has drained.
pub(crate) async fn serve_connections(
    listener: TcpListener,
    tls_config: Arc<rustls::ServerConfig>,
    max_connection_count: usize,
    api: Arc<Api>,
    termination: impl Future<Output = ()>,
) {
    let server = Arc::new(Server {
        acceptor: TlsAcceptor::from(tls_config),
        builder: create_builder(),
        router: create_router(api.clone()),
        api,
        started_at: Instant::now(),
        drain_signal: watch::Sender::new(false),
    });
    let mut tasks = JoinSet::new();
    let mut connections = HashMap::<task::Id, (Arc<Connection>, AbortHandle)>::new();
    let mut termination = pin!(termination);
    for number in 0.. {
        let accepted = tokio::select! {
            biased;
            Some(result) = tasks.join_next_with_id() => {
                connections.remove(&result.map_or_else(|error| error.id(), |(id, ())| id));
                continue;
            }
            () = &mut termination => break,
            accepted = listener.accept() => accepted,
        };
        let Ok((socket, _)) =
            accepted.inspect_err(|error| tracing::warn!(%error, "cannot accept a connection"))
        else {
            sleep(ACCEPT_ERROR_DELAY).await;
            continue;
        };
        // A flood of connections displaces its own kind, and cannot lock out a new client.
        if connections.len() >= max_connection_count
            && let Some((&id, (_, handle))) =
                connections.iter().min_by_key(|(_, (connection, _))| connection.get_eviction_rank())
        {
            handle.abort();
            connections.remove(&id);
        }
        let connection = Arc::new(Connection::new(server.clone(), number));
        let handle = tasks.spawn(connection.clone().serve(socket));
        connections.insert(handle.id(), (connection, handle));
    }

    tracing::info!(connection_count = connections.len(), "draining");
    drop(listener);
    server.api.is_draining.store(true, Relaxed);
    server.drain_signal.send_replace(true);
    while tasks.join_next().await.is_some() {}
}

fn create_builder() -> auto::Builder<TokioExecutor> {
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(2 * MAX_HEADER_LEN as usize);
    builder
        .http2()
        .max_header_list_size(MAX_HEADER_LEN)
        .max_concurrent_streams(MAX_STREAM_COUNT)
        // Clients reset the streams of attempts that time out, many at once after a stall.
        .max_pending_accept_reset_streams(MAX_STREAM_COUNT as usize)
        .max_local_error_reset_streams(MAX_ERROR_RESET_COUNT)
        .initial_stream_window_size(STREAM_WINDOW_LEN)
        .initial_connection_window_size(CONNECTION_WINDOW_LEN);
    builder
}

struct Server {
    acceptor: TlsAcceptor,
    builder: auto::Builder<TokioExecutor>,
    router: Router,
    api: Arc<Api>,
    started_at: Instant,
    drain_signal: watch::Sender<bool>,
}

struct Connection {
    server: Arc<Server>,
    number: u64,
    /// The start of the connection or of its latest request, in microseconds since `started_at`.
    active_at_us: AtomicU64,
    /// Whether a request under `/v1` has succeeded.
    is_authenticated: AtomicBool,
    /// Each open request holds a clone.
    open_requests: Arc<()>,
}

impl Connection {
    fn new(server: Arc<Server>, number: u64) -> Self {
        Self {
            active_at_us: AtomicU64::new(server.started_at.elapsed().as_micros() as u64),
            server,
            number,
            is_authenticated: AtomicBool::new(false),
            open_requests: Arc::new(()),
        }
    }

    /// The connection with the lowest rank is closed first.
    fn get_eviction_rank(&self) -> (bool, u64) {
        (self.is_authenticated.load(Relaxed), self.active_at_us.load(Relaxed))
    }

    /// Errors of the connection are the client's to report.
    async fn serve(self: Arc<Self>, socket: TcpStream) {
        let server = &self.server;
        let _ = socket.set_nodelay(true);
        let mut drain = pin!(async {
            let _ = server.drain_signal.subscribe().wait_for(|&is_draining| is_draining).await;
            sleep(DRAIN_GRACE_PERIOD).await;
        });
        let stream = tokio::select! {
            stream = timeout(HANDSHAKE_TIMEOUT, server.acceptor.accept(socket)) => stream,
            () = &mut drain => return,
        };
        let Ok(Ok(stream)) = stream else { return };
        // Without ALPN the protocol is HTTP/1.1; detecting it from the first bytes has no timeout.
        let builder = match stream.get_ref().1.alpn_protocol() {
            Some(b"h2") => server.builder.clone().http2_only(),
            _ => server.builder.clone().http1_only(),
        };
        let service = service_fn(|request| self.clone().handle_request(request));
        let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
        tokio::select! {
            _ = &mut connection => return,
            () = drain => {}
            () = self.wait_until_idle() => {}
        }
        connection.as_mut().graceful_shutdown();
        let _ = timeout(DRAIN_TIMEOUT, connection).await;
    }

    async fn wait_until_idle(&self) {
        loop {
            let active_at_us = self.active_at_us.load(Relaxed);
            sleep(IDLE_TIMEOUT).await;
            if self.active_at_us.load(Relaxed) == active_at_us
                && Arc::strong_count(&self.open_requests) == 1
            {
                return;
            }
        }
    }

    async fn handle_request(
        self: Arc<Self>,
        mut request: Request<Incoming>,
    ) -> Result<Response, Infallible> {
        let (server, started_at) = (&self.server, Instant::now());
        let _open_request = self.open_requests.clone();
        self.active_at_us.store((started_at - server.started_at).as_micros() as u64, Relaxed);
        let operation = classify_path(request.uri().path());
        let is_http1 = request.version() < Version::HTTP_2;
        let lingers = !is_http1 || !request.headers().contains_key(EXPECT);
        request.extensions_mut().insert(ConnectionNumber(self.number));
        let (end_guard, body_end) = oneshot::channel();
        let request = request.map(|body| RequestBody {
            body: Some(body),
            lingers,
            end_guard: Some(end_guard),
        });

        let Ok(mut response) = server.router.clone().call(request).await;
        if !response.status().is_success() {
            let _ = timeout(REFUSAL_DELAY, body_end).await;
        }
        if let Some(operation) = operation {
            let error = response.extensions().get::<ErrorCode>().copied();
            self.is_authenticated.fetch_or(error.is_none(), Relaxed);
            server.api.metrics.record_request(operation, error, started_at.elapsed());
        }
        if is_http1 && server.api.is_draining.load(Relaxed) {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        Ok(response)
    }
}

/// Returns the `operation` label of a path under `/v1`.
fn classify_path(path: &str) -> Option<&'static str> {
    let key_route =
        path.strip_prefix("/v1/")?.strip_prefix("keys/").and_then(|rest| rest.split_once('/'));
    Some(match key_route {
        Some((_, "sign")) => "sign",
        Some((_, "sign-batch")) => "sign_batch",
        _ => "admin",
    })
}

/// A body that is read to its end even if the request is refused first. Closing a socket with
/// unread data resets it, and an HTTP/1.1 client that is still sending would lose the response.
/// In HTTP/2 the stream would be reset, on which curl 7.88 discards the response too.
struct RequestBody {
    body: Option<Incoming>,
    lingers: bool,
    /// Dropped once nothing more of the body will be read.
    end_guard: Option<oneshot::Sender<Infallible>>,
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let Some(body) = &mut self.body else { return Poll::Ready(None) };
        let frame = std::task::ready!(Pin::new(body).poll_frame(context));
        if frame.is_none() {
            self.body = None;
        }
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.as_ref().map_or(SizeHint::with_exact(0), Body::size_hint)
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        if let Some(mut body) =
            self.body.take().filter(|body| self.lingers && !body.is_end_stream())
        {
            let end_guard = self.end_guard.take();
            let discard_body = async move {
                while let Some(Ok(_)) = body.frame().await {}
                drop(end_guard);
            };
            tokio::spawn(timeout(LINGER_TIMEOUT, discard_body));
        }
    }
}
