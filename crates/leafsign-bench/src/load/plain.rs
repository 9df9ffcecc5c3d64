//! A plain HTTP client, as a script with curl is: it has no retry budget, and knows nothing of the
//! signers' health. Each round of attempts tries two random signers of its region, then one of another.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use http::uri::{PathAndQuery, Uri};
use http::{HeaderMap, Method, Request};
use http_body_util::{BodyExt, Full};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use leafsign_client::policy::get_attempt_timeout;
use leafsign_client::{Attempt, AttemptOutcome, ClientConfig, create_tls_config};

const LOCAL_ATTEMPT_COUNT: usize = 2;
/// The pause after a round, which is curl's first.
const ROUND_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum HttpVersion {
    Http1,
    Http2,
}

pub struct PlainClient {
    client: Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
    endpoints: Vec<Uri>,
    /// The first `local_count` endpoints are the preferred region's.
    local_count: usize,
    timeout: Duration,
    max_attempt_count: usize,
}

pub struct PlainRequest {
    pub method: Method,
    pub path: PathAndQuery,
    pub headers: HeaderMap,
    pub body: Bytes,
    pub avoided_endpoint: Option<usize>,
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
        let is_http2 = version == HttpVersion::Http2;
        tls_config.alpn_protocols = vec![if is_http2 { "h2" } else { "http/1.1" }.into()];
        let mut connector = HttpConnector::new();
        connector.enforce_http(false);
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new())
            .http2_only(is_http2)
            .pool_max_idle_per_host(if keeps_connections { usize::MAX } else { 0 })
            .build((connector, Arc::new(tls_config)).into());
        let region = config.regions.values().find(|region| region.contains(&config.endpoints[0]));
        let is_local = |endpoint: &&String| region.is_some_and(|region| region.contains(endpoint));
        let endpoints = config.endpoints.iter().map(|endpoint| endpoint.trim().parse());
        Ok(Self {
            client,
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
            let reply = tokio::time::timeout(get_attempt_timeout(is_local), reply).await;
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
        let (head, body) = self.client.request(outgoing).await?.into_parts();
        Ok((head.status.as_u16(), body.collect().await?.to_bytes()))
    }
}
