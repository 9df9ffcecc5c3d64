//! What happens to every request of a connection, in either version of HTTP.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Body;
use axum::http::header::{CONNECTION, CONTENT_LENGTH, EXPECT};
use axum::http::{HeaderValue, Method, Request, Response, Version};
use axum::response::IntoResponse;
use compact_str::CompactString;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use http_body_util::BodyExt;
use leafsign_protocol::limits::check_name;
use leafsign_protocol::{ErrorCode, TokenHash};
use tokio::sync::oneshot;
use tokio::time::{timeout, timeout_at};
use tower_service::Service;

use super::account::{Account, Charge, ReplyBuffer, STREAM_OVERHEAD_BYTES, TotalMemory};
use super::api::Api;
use super::extract::Caller;
use super::headers::{classify_path, find_bearer_token};
use super::http1_hosts::Http1Hosts;
use super::linger::{LingeringBody, RequestBody};
use super::problem::{ApiError, REFUSAL_DELAY};
use super::refusal_log::RequestSummary;
use super::router::create_router;
use super::shedding::Admission;
use super::signatures::{SignCall, SignatureFormat};
use crate::core::create_overload_problem;

pub(super) const MAX_HEADER_BYTES: u32 = 32 << 10;
/// The memory of a header besides its bytes: two entries in a table, and two allocations.
const HEADER_OVERHEAD_BYTES: usize = 128;
/// How long a refusal waits for the rest of its request's body. If it arrives during the upload,
/// curl 7.88 can fail with a protocol error instead.
const UNREAD_BODY_TIMEOUT: Duration = Duration::from_millis(100);

/// What all connections share.
pub(super) struct Server {
    pub api: Arc<Api>,
    router: Router,
    pub http1_hosts: Http1Hosts,
    /// Each delayed refusal of an HTTP/1.1 request holds a clone.
    refusal_counter: Arc<()>,
    started_at: Instant,
}

pub(super) struct Connection {
    pub account: Arc<Account>,
    pub server: Arc<Server>,
    pub peer_address: IpAddr,
    accepted_at: Instant,
    /// The start of the connection or of its latest request, in microseconds since `started_at`.
    active_at_us: AtomicU64,
    request_count: AtomicU64,
    is_authenticated: AtomicBool,
}

impl Server {
    pub fn new(api: Arc<Api>) -> Self {
        let router = create_router(api.clone());
        Self {
            router,
            api,
            http1_hosts: Http1Hosts::default(),
            refusal_counter: Arc::default(),
            started_at: Instant::now(),
        }
    }

    /// Returns about how many connections do nothing but wait for a refusal.
    pub fn count_refused_connections(&self) -> usize {
        Arc::strong_count(&self.refusal_counter) - 1
    }
}

impl Connection {
    pub fn new(
        server: Arc<Server>,
        number: u64,
        peer_address: IpAddr,
        accepted_at: Instant,
        memory: Arc<TotalMemory>,
    ) -> Self {
        Self {
            account: Arc::new(Account::new(number, memory)),
            active_at_us: AtomicU64::new(server.started_at.elapsed().as_micros() as u64),
            server,
            peer_address,
            accepted_at,
            request_count: AtomicU64::new(0),
            is_authenticated: AtomicBool::new(false),
        }
    }

    /// Whether a request under `/v1` has succeeded.
    pub fn is_authenticated(&self) -> bool {
        self.is_authenticated.load(Relaxed)
    }

    /// Returns the start of the connection or of its latest request.
    pub fn get_active_at(&self) -> Instant {
        self.server.started_at + Duration::from_micros(self.active_at_us.load(Relaxed))
    }

    pub fn has_had_request(&self) -> bool {
        self.request_count.load(Relaxed) > 0
    }

    /// Call it at the start of each request.
    pub fn record_request(&self) {
        let active_at = self.server.started_at.elapsed();
        self.active_at_us.store(active_at.as_micros() as u64, Relaxed);
        self.request_count.fetch_add(1, Relaxed);
    }

    /// Returns false for a sign request whose team overloads the signer.
    pub fn admit_request<B>(&self, request: &Request<B>) -> bool {
        self.server.api.engine.admit_sign_request(self.account.number, || {
            let is_sign = classify_path(request.uri().path()) == Some("sign");
            find_bearer_token(request.headers()).filter(|_| is_sign).map(TokenHash::from_token)
        })
    }

    /// Not an `async fn`, whose future would hold the request's head until the reply.
    pub fn handle_request(
        &self,
        request: Request<impl RequestBody>,
        is_admitted: bool,
    ) -> impl Future<Output = Response<ReplyBuffer>> {
        let (server, started_at) = (&self.server, Instant::now());
        let charge = self.account.create_charge(STREAM_OVERHEAD_BYTES + get_head_len(&request));
        let operation = classify_path(request.uri().path());
        let is_http1 = request.version() < Version::HTTP_2;
        let lingers = !is_http1 || !request.headers().contains_key(EXPECT);
        let (end_guard, body_end) = oneshot::channel();
        let request = request.map(|body| {
            Body::new(LingeringBody {
                body: Some(body),
                account: lingers.then(|| self.account.clone()),
                end_guard: Some(end_guard),
            })
        });
        let response = match is_admitted {
            true => self.route_request(request),
            false => self.refuse_after_delay(started_at, request, lingers),
        };
        async move {
            let mut response = response.await;
            server.api.refusal_log.record_response(self.peer_address, &mut response);
            let error = response.extensions().get::<ErrorCode>().copied();
            let mut response = buffer_response(response, charge);
            if !response.status().is_success() {
                let _ = Box::pin(timeout(UNREAD_BODY_TIMEOUT, body_end)).await;
            }
            if let Some(operation) = operation {
                self.is_authenticated.fetch_or(error.is_none(), Relaxed);
                server.api.metrics.record_request(operation, error, started_at.elapsed());
            }
            if is_http1 && server.api.is_draining.load(Relaxed) {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            response
        }
    }

    /// The delay of a first request includes the wait for its handshake. Its caller would otherwise
    /// time out, and an HTTP/1.1 client would close the connection.
    fn refuse_after_delay(
        &self,
        now: Instant,
        request: Request<Body>,
        reads_body: bool,
    ) -> BoxFuture<'static, Response<Body>> {
        let start = if self.request_count.load(Relaxed) == 1 { self.accepted_at } else { now };
        let guard =
            (request.version() < Version::HTTP_2).then(|| self.server.refusal_counter.clone());
        let body = reads_body.then(|| request.into_body());
        Box::pin(async move {
            // Otherwise the body would linger in a task of its own.
            let discard_body = async {
                if let Some(mut body) = body {
                    while let Some(Ok(_)) = body.frame().await {}
                }
                std::future::pending::<()>().await
            };
            let _ = timeout_at((start + REFUSAL_DELAY).into(), discard_body).await;
            drop(guard);
            ApiError(create_overload_problem()).into_response()
        })
    }

    /// A plain request for one signature skips the router, which would double its cost in HTTP.
    fn route_request(&self, mut request: Request<Body>) -> BoxFuture<'static, Response<Body>> {
        let Some(key_name) = find_plain_sign_key(&request) else {
            let summary = RequestSummary::from_request(&request);
            request.extensions_mut().insert(self.account.clone());
            let response = self.server.router.clone().call(request);
            return response
                .map(|it| RequestSummary::attach(it.into_response(), || summary))
                .boxed();
        };
        let (api, headers) = (&self.server.api, request.headers());
        let call =
            Caller::new(api, self.account.clone(), request.version(), headers).and_then(|caller| {
                let token_hash = caller.token_hash;
                Ok((SignCall::new(caller, key_name, SignatureFormat::Hss, headers)?, token_hash))
            });
        match call {
            Ok((call, token_hash)) => {
                let key_name = CompactString::from(key_name);
                let summarize = move || RequestSummary::from_sign_call(token_hash, &key_name);
                let response = call.sign_body(request.into_body());
                response.map(|it| RequestSummary::attach(it.into_response(), summarize)).boxed()
            }
            Err(error) => {
                let summarize = || RequestSummary::from_request(&request);
                std::future::ready(RequestSummary::attach(error.into_response(), summarize)).boxed()
            }
        }
    }
}

impl Admission for Connection {
    fn is_admitted(&self, token_hash: &TokenHash) -> bool {
        self.server.api.engine.admit_sign_request(self.account.number, || Some(*token_hash))
    }

    fn count_refusals(&self, refusal_count: usize) {
        self.server.api.metrics.count_refused_requests(refusal_count);
    }
}

fn buffer_response(response: Response<Body>, charge: Charge) -> Response<ReplyBuffer> {
    let (mut head, body) = response.into_parts();
    let body =
        body.collect().now_or_never().and_then(Result::ok).expect("every reply is in memory");
    let bytes = body.to_bytes();
    if !bytes.is_empty() {
        head.headers.insert(CONTENT_LENGTH, bytes.len().into());
    }
    let allocation = head.extensions.remove();
    Response::from_parts(head, ReplyBuffer::new(bytes, charge, allocation))
}

/// Returns the key of `POST /v1/keys/{key}/sign`, if there is no query and nothing to unescape.
fn find_plain_sign_key<B>(request: &Request<B>) -> Option<&str> {
    let target = request.uri().path_and_query().filter(|_| request.method() == Method::POST)?;
    let key_name = target.as_str().strip_prefix("/v1/keys/")?.strip_suffix("/sign")?;
    check_name("key", key_name).is_ok().then_some(key_name)
}

fn get_head_len<B>(request: &Request<B>) -> u64 {
    let headers = request.headers().iter();
    let header_lens =
        headers.map(|(name, value)| name.as_str().len() + value.len() + HEADER_OVERHEAD_BYTES);
    let target_len = request.uri().path_and_query().map_or(0, |target| target.as_str().len());
    (header_lens.sum::<usize>() + target_len) as u64
}
