//! The kept connection to one endpoint: HTTP/2, or a pool of HTTP/1.1 connections.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use http::uri::{Authority, PathAndQuery, Scheme};
use http::{HeaderMap, HeaderValue, Method, Response, Uri, header};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use leafsign_protocol::limits::ATTEMPT_TIMEOUT;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use tokio_util::io::{InspectReader, InspectWriter};

use crate::Message;
use crate::addresses::{AddressPair, FollowedName};
use crate::dialer::{Dialer, HTTP2_PROTOCOL};
use crate::error::TransportError;
use crate::message::{FRAME_LEN, RequestBody};
use crate::ping_timer::PingTimer;
use crate::progress::Progress;

/// Above the 5 s after which a resolver asks its next name server. Calls fail over much earlier.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection to a host name is renewed after half of this age or more. The name may be a TCP load
/// balancer, which gives a new signer only new connections.
const MAX_CONNECTION_AGE: Duration = Duration::from_secs(60);
const PING_INTERVAL: Duration = Duration::from_secs(2);
const PING_TIMEOUT: Duration = Duration::from_secs(8);
/// Above the largest reply: 1,000 Base64 signatures of `h25w1/h25w1`.
const MAX_REPLY_LEN: usize = 32 << 20;
/// An endpoint can stand for several signers, so one invalid certificate does not rule it out.
const MAX_INVALID_CERTIFICATE_COUNT: usize = 8;
const MAX_HTTP1_CONNECTION_COUNT: usize = 128;
const USER_AGENT: HeaderValue =
    HeaderValue::from_static(concat!("leafsign/", env!("CARGO_PKG_VERSION")));

/// Everything needed to send one request any number of times.
pub(crate) struct Request {
    pub method: Method,
    pub path: PathAndQuery,
    pub headers: HeaderMap,
    pub body: Message,
    /// See [`CallOptions`](crate::policy::CallOptions).
    pub max_processing_time: Duration,
    /// Whether the reply is one object, not a page or a batch.
    pub has_short_reply: bool,
    /// Whether a 503 that no further attempt of this call can avoid ends the call.
    pub ends_at_expiry: bool,
}

type Handshake = Shared<BoxFuture<'static, Result<Transport, TransportError>>>;

/// Reconnects on demand; concurrent requests share one handshake and its result.
pub(crate) struct Connection {
    pub authority: Authority,
    dialer: Arc<Dialer>,
    /// `None` if the host is an IP address, or a proxy resolves it.
    pub name: Option<Arc<FollowedName>>,
    /// Those of `name` that this connection uses. Empty before the first lookup, and once `name` has
    /// lost them.
    addresses: Arc<Mutex<AddressPair>>,
    handshakes: Mutex<Handshakes>,
    /// How often [`Self::replace`] has taken effect, and when it last did.
    replacements: Mutex<(usize, Option<Instant>)>,
}

#[derive(Default)]
struct Handshakes {
    current: Option<Handshake>,
    /// It replaces `current` once it has succeeded, so a renewal delays no request.
    successor: Option<Handshake>,
    renew_at: Option<Instant>,
}

/// What a handshake has negotiated.
#[derive(Clone)]
enum Transport {
    Http2(http2::SendRequest<RequestBody>),
    Http1(Arc<Http1Pool>),
}

/// The HTTP/1.1 connections to an endpoint, each of which carries one request at a time.
struct Http1Pool {
    idle_senders: Mutex<Vec<http1::SendRequest<RequestBody>>>,
    permits: Semaphore,
}

impl Request {
    pub fn new(method: Method, path: String) -> Self {
        let path = path.try_into().expect("path segments are checked and queries are escaped");
        let (headers, body) = (HeaderMap::new(), Bytes::new().into());
        Self {
            method,
            path,
            headers,
            body,
            max_processing_time: Duration::ZERO,
            has_short_reply: false,
            ends_at_expiry: false,
        }
    }

    /// An upload stops once `attempt` is dropped.
    fn create_outgoing(
        &self,
        uri: Uri,
        attempt: &Arc<()>,
        progress: &Progress,
    ) -> http::Request<RequestBody> {
        progress.record_now();
        let body = self.body.create_body(Arc::downgrade(attempt), progress);
        let mut outgoing = http::Request::new(body);
        *outgoing.uri_mut() = uri;
        *outgoing.method_mut() = self.method.clone();
        *outgoing.headers_mut() = self.headers.clone();
        outgoing.headers_mut().insert(header::USER_AGENT, USER_AGENT);
        if self.method != Method::GET {
            // Lets the signer refuse an oversized message before the upload. Some load balancers
            // answer 411 without it, even if there is no body.
            outgoing.headers_mut().insert(header::CONTENT_LENGTH, self.body.get_len().into());
        }
        outgoing
    }
}

impl Connection {
    pub fn new(authority: Authority, dialer: Arc<Dialer>, name: Option<Arc<FollowedName>>) -> Self {
        let (addresses, handshakes, replacements) = Default::default();
        Self { authority, dialer, name, addresses, handshakes, replacements }
    }

    /// Returns a connection to the same host, which has no addresses yet.
    pub fn create_sibling(&self) -> Self {
        Self::new(self.authority.clone(), self.dialer.clone(), self.name.clone())
    }

    pub fn get_addresses(&self) -> AddressPair {
        self.addresses.lock().clone()
    }

    /// Applies to later handshakes.
    pub fn set_addresses(&self, addresses: AddressPair) {
        *self.addresses.lock() = addresses;
    }

    /// Running requests keep their connection.
    pub fn close(&self) {
        *self.handshakes.lock() = Handshakes::default();
    }

    /// Makes the next request open a connection to the next of its addresses, since a
    /// load balancer may then choose another signer. Running requests keep their connection.
    /// Concurrent calls that fail together replace it once.
    pub fn replace(&self) {
        let mut handshakes = self.handshakes.lock();
        let (count, replaced_at) = &mut *self.replacements.lock();
        if replaced_at.is_none_or(|time| time.elapsed() >= ATTEMPT_TIMEOUT) {
            (*count, *replaced_at) = (*count + 1, Some(Instant::now()));
            *handshakes = Handshakes::default();
        }
    }

    fn connect(&self) -> impl Future<Output = Result<Transport, TransportError>> + use<> {
        let (authority, dialer) = (self.authority.clone(), self.dialer.clone());
        let (name, addresses) = (self.name.clone(), self.addresses.clone());
        let address_offset = self.replacements.lock().0;
        async move {
            let addresses = match name {
                Some(name) => look_up_addresses(&name, &addresses).await?,
                None => AddressPair::new(),
            };
            connect(authority, dialer, addresses, address_offset).await
        }
    }

    /// Returns whether a request can be sent without a handshake.
    pub fn is_open(&self) -> bool {
        match self.handshakes.lock().current.as_ref().and_then(Shared::peek) {
            Some(Ok(Transport::Http2(sender))) => !sender.is_closed(),
            Some(Ok(Transport::Http1(pool))) => {
                pool.idle_senders.lock().iter().any(|sender| !sender.is_closed())
            }
            _ => false,
        }
    }

    /// Sends `request` once and reads the whole reply.
    pub async fn send_request(
        &self,
        request: &Request,
        progress: Progress,
    ) -> Result<Response<Bytes>, TransportError> {
        match self.get_handshake().await? {
            Transport::Http2(sender) => self.send_over_http2(sender, request, &progress).await,
            // Boxed, so that the future of an HTTP/2 request stays small.
            Transport::Http1(pool) => {
                Box::pin(self.send_over_http1(&pool, request, &progress)).await
            }
        }
    }

    async fn send_over_http2(
        &self,
        mut sender: http2::SendRequest<RequestBody>,
        request: &Request,
        progress: &Progress,
    ) -> Result<Response<Bytes>, TransportError> {
        let uri = Uri::builder().scheme(Scheme::HTTPS).authority(self.authority.clone());
        let uri = uri.path_and_query(request.path.clone()).build().expect("all parts are parsed");
        let attempt = Arc::new(());
        let outgoing = request.create_outgoing(uri, &attempt, progress);
        read_response(sender.send_request(outgoing).await, progress).await
    }

    async fn send_over_http1(
        &self,
        pool: &Http1Pool,
        request: &Request,
        progress: &Progress,
    ) -> Result<Response<Bytes>, TransportError> {
        let _permit = pool.permits.acquire().await;
        let mut sender = if let Some(sender) = pool.take_idle_sender().await {
            sender
        } else {
            match self.connect().await? {
                Transport::Http1(new_pool) => {
                    new_pool.idle_senders.lock().pop().expect("a new pool has one connection")
                }
                Transport::Http2(sender) => {
                    let transport = Transport::Http2(sender.clone());
                    self.handshakes.lock().current = Some(ready(Ok(transport)).boxed().shared());
                    return self.send_over_http2(sender, request, progress).await;
                }
            }
        };
        let attempt = Arc::new(());
        let mut outgoing = request.create_outgoing(request.path.clone().into(), &attempt, progress);
        let host = self.authority.as_str().try_into().expect("an authority is visible ASCII");
        outgoing.headers_mut().insert(header::HOST, host);
        let response = read_response(sender.send_request(outgoing).await, progress).await?;
        // A refusal can arrive before the end of an upload, which then blocks the connection.
        if response.status().is_success() || sender.is_ready() {
            pool.idle_senders.lock().push(sender);
        }
        Ok(response)
    }

    fn get_handshake(&self) -> Handshake {
        let is_usable = |result: &Result<Transport, TransportError>| match result {
            Ok(Transport::Http2(sender)) => !sender.is_closed(),
            Ok(Transport::Http1(_)) => true,
            Err(_) => false,
        };
        let Handshakes { current, successor, renew_at } = &mut *self.handshakes.lock();
        if let Some(finished) = successor.take_if(|handshake| handshake.peek().is_some())
            && finished.peek().is_some_and(is_usable)
        {
            *current = Some(finished);
        }
        current.take_if(|handshake| !handshake.peek().is_none_or(is_usable));
        if let Some(name) = &self.name {
            let now = Instant::now();
            name.start_refresh_if_due(now);
            if current.is_none() || renew_at.is_none_or(|time| now >= time) {
                *successor = current.is_some().then(|| self.start_handshake());
                *renew_at = Some(now + MAX_CONNECTION_AGE.mul_f64(rand::random_range(0.5..1.0)));
            }
        }
        current.get_or_insert_with(|| self.start_handshake()).clone()
    }

    fn start_handshake(&self) -> Handshake {
        let handshake = self.connect().boxed().shared();
        // The task completes the handshake even if every waiting request is cancelled.
        tokio::spawn(handshake.clone());
        handshake
    }
}

impl Http1Pool {
    async fn take_idle_sender(&self) -> Option<http1::SendRequest<RequestBody>> {
        loop {
            let mut sender = self.idle_senders.lock().pop()?;
            if sender.ready().await.is_ok() {
                return Some(sender);
            }
        }
    }
}

/// Returns `addresses` as a lookup of `name` leaves them.
async fn look_up_addresses(
    name: &FollowedName,
    addresses: &Mutex<AddressPair>,
) -> Result<AddressPair, TransportError> {
    let result = name.refresh_addresses().await;
    match (addresses.lock().clone(), result) {
        (addresses, _) if !addresses.is_empty() => Ok(addresses),
        (_, Ok(())) => Err(TransportError::Connect("the name has lost this address".into())),
        (_, Err(error)) => Err(TransportError::Connect(format!("dns error: {error}"))),
    }
}

async fn connect(
    authority: Authority,
    dialer: Arc<Dialer>,
    addresses: AddressPair,
    address_offset: usize,
) -> Result<Transport, TransportError> {
    let create_error = |error: hyper::Error| TransportError::Connect(error.to_string());
    let mut offsets = address_offset..address_offset + MAX_INVALID_CERTIFICATE_COUNT;
    let stream = loop {
        let offset = offsets.next().expect("the last offset ends the loop");
        let stream = tokio::time::timeout(
            CONNECT_TIMEOUT,
            dialer.connect(&authority, addresses.clone(), offset),
        );
        match stream.await.map_err(|_| {
            TransportError::Connect(format!("no handshake within {CONNECT_TIMEOUT:?}"))
        })? {
            Err(TransportError::Certificate(_)) if !offsets.is_empty() => {}
            result => break result?,
        }
    };
    if stream.get_ref().1.alpn_protocol() != Some(HTTP2_PROTOCOL) {
        let (sender, connection) =
            http1::handshake(TokioIo::new(stream)).await.map_err(create_error)?;
        tokio::spawn(connection);
        let permits = Semaphore::new(MAX_HTTP1_CONNECTION_COUNT);
        return Ok(Transport::Http1(Arc::new(Http1Pool {
            idle_senders: vec![sender].into(),
            permits,
        })));
    }
    let progress = Progress::default();
    let stream = InspectReader::new(stream, progress.create_recorder());
    let stream = InspectWriter::new(stream, progress.create_recorder());
    let (sender, connection) = http2::Builder::new(TokioExecutor::new())
        .timer(PingTimer(progress))
        // A whole reply, such as an audit page, then arrives without waiting for window updates.
        .initial_stream_window_size(MAX_REPLY_LEN as u32)
        .initial_connection_window_size(MAX_REPLY_LEN as u32)
        // What is buffered leaves without any visible progress.
        .max_send_buf_size(2 * FRAME_LEN)
        .keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_TIMEOUT)
        .handshake(TokioIo::new(stream))
        .await
        .map_err(create_error)?;
    tokio::spawn(connection);
    Ok(Transport::Http2(sender))
}

async fn read_response(
    response: hyper::Result<Response<Incoming>>,
    progress: &Progress,
) -> Result<Response<Bytes>, TransportError> {
    let (parts, body) = response.map_err(|error| create_lost_error(&error))?.into_parts();
    let mut record_bytes = progress.create_recorder();
    let body = body.map_frame(|frame| {
        frame.data_ref().inspect(|bytes| record_bytes(bytes));
        frame
    });
    let body = Limited::new(body, MAX_REPLY_LEN).collect().await;
    Ok(Response::from_parts(parts, body.map_err(|error| create_lost_error(&*error))?.to_bytes()))
}

fn create_lost_error(error: &(dyn std::error::Error + 'static)) -> TransportError {
    let root_cause =
        std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error);
    TransportError::Lost(root_cause.to_string())
}
