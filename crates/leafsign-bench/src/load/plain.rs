//! A plain HTTP client, as a script with curl is: it has no retry budget, and knows nothing of the
//! signers' health. Each round of attempts tries two random signers of its region, then one of another.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use http::header::HOST;
use http::uri::{PathAndQuery, Uri};
use http::{HeaderMap, Method, Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use leafsign_client::policy::get_attempt_timeout;
use leafsign_client::{Attempt, AttemptOutcome, ClientConfig, create_tls_config};
use parking_lot::Mutex;
use tower_service::Service;

use super::connector::Connector;

const LOCAL_ATTEMPT_COUNT: usize = 2;
const DEFAULT_WINDOW_BYTES: u32 = 65_535;
/// The pause after a round, which is curl's first.
const ROUND_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum HttpVersion {
    Http1,
    Http1Unqueued,
    Http2,
    Http2DefaultWindows,
}

pub struct PlainClient {
    pool: Pool,
    endpoints: Vec<Uri>,
    /// The first `local_count` endpoints are the preferred region's.
    local_count: usize,
    timeout: Duration,
    max_attempt_count: usize,
}

enum Pool {
    Shared(Box<Client<Connector, Full<Bytes>>>),
    /// Each attempt takes an idle connection of its endpoint, or else opens one.
    Unqueued(Connector, Vec<Mutex<Vec<SendRequest<Full<Bytes>>>>>),
}

pub struct PlainRequest {
    pub method: Method,
    pub path: PathAndQuery,
    pub headers: HeaderMap,
    pub body: Bytes,
    pub avoided_endpoint: Option<usize>,
    /// Added to the timeout of each attempt.
    pub extra_time: Duration,
}

impl PlainClient {
    /// Unless `keeps_connections`, each attempt has its own connection, with a full handshake.
    pub fn new(
        config: &ClientConfig,
        version: HttpVersion,
        keeps_connections: bool,
        max_attempt_count: usize,
    ) -> Result<Self> {
        let mut tls_config = create_tls_config(&config.ca_file)?;
        tls_config.resumption = rustls::client::Resumption::disabled();
        let is_http2 = matches!(version, HttpVersion::Http2 | HttpVersion::Http2DefaultWindows);
        tls_config.alpn_protocols = vec![if is_http2 { "h2" } else { "http/1.1" }.into()];
        let window_bytes =
            (version == HttpVersion::Http2DefaultWindows).then_some(DEFAULT_WINDOW_BYTES);
        let mut builder = Client::builder(TokioExecutor::new());
        builder
            .http2_only(is_http2)
            .http2_initial_connection_window_size(window_bytes)
            .http2_initial_stream_window_size(window_bytes)
            .pool_max_idle_per_host(if keeps_connections { usize::MAX } else { 0 });
        let connector = Connector::new(tls_config);
        let pool = match version {
            HttpVersion::Http1Unqueued => Pool::Unqueued(
                connector,
                config.endpoints.iter().map(|_| Mutex::default()).collect(),
            ),
            _ => Pool::Shared(builder.build(connector).into()),
        };
        let region = config.regions.values().find(|region| region.contains(&config.endpoints[0]));
        let is_local = |endpoint: &&String| region.is_some_and(|region| region.contains(endpoint));
        let endpoints = config.endpoints.iter().map(|endpoint| endpoint.trim().parse());
        Ok(Self {
            pool,
            endpoints: endpoints.collect::<Result<_, _>>()?,
            local_count: config.endpoints.iter().take_while(is_local).count().max(1),
            timeout: Duration::from_millis(config.timeout_ms),
            max_attempt_count,
        })
    }

    /// Returns the body of the first success or the cause of the failure, and every attempt.
    pub async fn send_request(
        &self,
        request: &PlainRequest,
    ) -> (Result<Bytes, String>, Vec<Attempt>) {
        let (mut attempts, deadline) = (Vec::<Attempt>::new(), Instant::now() + self.timeout);
        loop {
            let is_local = attempts.len() % (LOCAL_ATTEMPT_COUNT + 1) < LOCAL_ATTEMPT_COUNT;
            let previous = attempts.last().map(|attempt| attempt.endpoint_index);
            let endpoint_index =
                self.choose_endpoint(is_local, previous.or(request.avoided_endpoint));
            let start = Instant::now();
            let reply = self.send_attempt(endpoint_index, request);
            // A connection to another region is rarely open.
            let timeout = get_attempt_timeout(is_local) + request.extra_time;
            let reply = tokio::time::timeout(timeout, reply).await;
            let (outcome, body) = match reply {
                Ok(Ok((status, body))) => (AttemptOutcome::Replied { status, code: None }, body),
                Ok(Err(_)) => (AttemptOutcome::ConnectionLost, Bytes::new()),
                Err(_) => (AttemptOutcome::Abandoned, Bytes::new()),
            };
            attempts.push(Attempt { endpoint_index, start, end: Instant::now(), outcome });
            let cause = match outcome {
                AttemptOutcome::Replied { status: 200, .. } => return (Ok(body), attempts),
                AttemptOutcome::Replied { status: status @ (429 | 500..), .. } => {
                    format!("timed out after HTTP {status}")
                }
                AttemptOutcome::Replied { status, .. } => {
                    return (Err(format!("HTTP {status}")), attempts);
                }
                _ => "timed out without a reply".into(),
            };
            let pause = if is_local { Duration::ZERO } else { ROUND_PAUSE };
            if Instant::now() + pause >= deadline || attempts.len() == self.max_attempt_count {
                return (Err(cause), attempts);
            }
            if !pause.is_zero() {
                tokio::time::sleep(pause).await;
            }
        }
    }

    fn choose_endpoint(&self, is_local: bool, avoided_index: Option<usize>) -> usize {
        let has_remote = self.local_count < self.endpoints.len();
        let range = match is_local || !has_remote {
            true => 0..self.local_count,
            false => self.local_count..self.endpoints.len(),
        };
        loop {
            let index = rand::random_range(range.clone());
            if range.len() == 1 || Some(index) != avoided_index {
                return index;
            }
        }
    }

    async fn send_attempt(
        &self,
        endpoint_index: usize,
        request: &PlainRequest,
    ) -> Result<(u16, Bytes)> {
        let endpoint = &self.endpoints[endpoint_index];
        let mut outgoing = Request::new(Full::new(request.body.clone()));
        *outgoing.method_mut() = request.method.clone();
        outgoing.headers_mut().clone_from(&request.headers);
        match &self.pool {
            Pool::Shared(client) => {
                let mut uri = endpoint.clone().into_parts();
                uri.path_and_query = Some(request.path.clone());
                *outgoing.uri_mut() = uri.try_into()?;
                read_reply(client.request(outgoing).await?).await
            }
            Pool::Unqueued(connector, idle_senders) => {
                let host = endpoint.authority().context("the endpoint has no host")?;
                outgoing.headers_mut().insert(HOST, host.as_str().try_into()?);
                *outgoing.uri_mut() = request.path.clone().into();
                let idle_senders = &idle_senders[endpoint_index];
                let idle_sender = std::iter::from_fn(|| idle_senders.lock().pop())
                    .find(|sender| !sender.is_closed());
                let mut sender = match idle_sender {
                    Some(sender) => sender,
                    None => connect_http1(connector.clone(), endpoint.clone()).await?,
                };
                sender.ready().await?;
                let reply = read_reply(sender.send_request(outgoing).await?).await?;
                idle_senders.lock().push(sender);
                Ok(reply)
            }
        }
    }
}

async fn connect_http1(
    mut connector: Connector,
    endpoint: Uri,
) -> Result<SendRequest<Full<Bytes>>> {
    let stream = connector.call(endpoint).await.map_err(anyhow::Error::from_boxed)?;
    let (sender, connection) = http1::handshake(stream).await?;
    tokio::spawn(connection);
    Ok(sender)
}

async fn read_reply(response: Response<Incoming>) -> Result<(u16, Bytes)> {
    let (head, body) = response.into_parts();
    Ok((head.status.as_u16(), body.collect().await?.to_bytes()))
}
