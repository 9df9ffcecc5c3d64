//! A plain HTTP client, as a script with curl is: it has no retry budget, and knows nothing of the
//! signers' health. Each round of attempts tries two random signers of its region, then one of another.

use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use http::uri::{PathAndQuery, Uri};
use http::{HeaderMap, Method, Request};
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::{Builder, Client};
use hyper_util::rt::TokioExecutor;
use leafsign_client::policy::get_attempt_timeout;
use leafsign_client::{Attempt, AttemptOutcome, ClientConfig, create_tls_config};
use parking_lot::Mutex;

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

type HttpClient = Client<Connector, Full<Bytes>>;

enum Pool {
    Shared(HttpClient),
    /// Each attempt has a client to itself.
    Exclusive {
        builder: Builder,
        connector: Connector,
        idle_clients: Mutex<Vec<HttpClient>>,
    },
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
            HttpVersion::Http1Unqueued => {
                Pool::Exclusive { builder, connector, idle_clients: Mutex::default() }
            }
            _ => Pool::Shared(builder.build(connector)),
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
        let mut uri = self.endpoints[endpoint_index].clone().into_parts();
        uri.path_and_query = Some(request.path.clone());
        let mut outgoing = Request::new(Full::new(request.body.clone()));
        (*outgoing.method_mut(), *outgoing.uri_mut()) = (request.method.clone(), uri.try_into()?);
        outgoing.headers_mut().clone_from(&request.headers);
        match &self.pool {
            Pool::Shared(client) => fetch_reply(client, outgoing).await,
            Pool::Exclusive { builder, connector, idle_clients } => {
                let client = idle_clients.lock().pop();
                let client = client.unwrap_or_else(|| builder.build(connector.clone()));
                let reply = fetch_reply(&client, outgoing).await?;
                // Another task returns the connection to the client's own pool.
                tokio::task::yield_now().await;
                idle_clients.lock().push(client);
                Ok(reply)
            }
        }
    }
}

async fn fetch_reply(client: &HttpClient, request: Request<Full<Bytes>>) -> Result<(u16, Bytes)> {
    let (head, body) = client.request(request).await?.into_parts();
    Ok((head.status.as_u16(), body.collect().await?.to_bytes()))
}
