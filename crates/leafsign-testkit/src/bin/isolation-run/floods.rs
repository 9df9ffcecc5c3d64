//! The requests that a flood repeats, and a plain HTTP client, which costs the machine little.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::Bytes;
use clap::ValueEnum;
use leafsign_testkit::cluster::Cluster;
use reqwest::{Certificate, Client, Method, RequestBuilder, StatusCode};
use serde_json::{Value, json};

const OVERLOAD_BACKOFF: Duration = Duration::from_millis(100);
const CANCELLATION_DELAY: Duration = Duration::from_millis(30);
const BATCH_ITEM_COUNT: u32 = 1000;

static NEXT_REQUEST_ID: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Flood {
    /// 200 connections read one key's status
    KeyStatus,
    /// 1 connection reads it on 2,000 streams
    Streams,
    /// 200 connections list 1,000 keys
    KeyLists,
    /// 200 teams list 1,000 keys each
    TeamsKeyLists,
    /// 8 admins list the teams
    TeamLists,
    /// 8 admins list all teams without naming a page
    WholeLists,
    /// 200 connections ask for the longest audit page, and cancel after 30 ms
    Cancellations,
    /// 64 connections of a team that is no admin send changes of 1 MB
    Changes,
    /// 200 connections log in with a forged ID token
    ForgedLogins,
    /// 200 connections log in to one team, past its limit
    Logins,
    /// 200 connections search the audit log
    Searches,
    /// 8 connections send batches with 2 KB of annotations to an exhausted key
    Refusals,
    /// 1,024 small sign requests, on 16 connections
    Signatures,
    /// 4 batches of 16 MB
    Batches,
    /// 128 uploads of 30 MiB
    Uploads,
    /// 600 batches of 1,000 requests, whose replies are never read
    Unread,
}

/// What a flood sends. A call with an empty body is a GET request.
pub struct FloodCalls {
    pub connection_count: usize,
    pub call_count: usize,
    path: &'static str,
    body: Bytes,
    annotations: Option<String>,
}

/// One HTTP/2 connection, with one token.
#[derive(Clone)]
pub struct Caller {
    client: Client,
    url: String,
    token: String,
}

impl Flood {
    pub fn describe_calls(self) -> FloodCalls {
        let (connection_count, call_count, path, body) = match self {
            Self::KeyStatus => (200, 200, "keys/key-00000", Bytes::new()),
            Self::KeyLists | Self::TeamsKeyLists => (200, 200, "keys", Bytes::new()),
            Self::TeamLists => (8, 8, "teams?limit=1000", Bytes::new()),
            Self::Streams => (1, 2000, "keys/key-00000", Bytes::new()),
            Self::WholeLists => (8, 8, "teams", Bytes::new()),
            Self::Cancellations => (200, 200, "audit?limit=20000", Bytes::new()),
            Self::Changes => (64, 64, "teams", create_large_team()),
            Self::Logins | Self::ForgedLogins => (200, 200, "login", "{}".into()),
            Self::Searches => (200, 200, "audit", Bytes::new()),
            Self::Refusals => (8, 8, "keys/key-00000/sign-batch", create_batch(16)),
            Self::Signatures => (16, 1024, "keys/heavy/sign", "message".into()),
            Self::Batches => (4, 4, "keys/heavy/sign-batch", create_batch(12_000)),
            Self::Uploads => (128, 128, "keys/heavy/sign", vec![7; 30 << 20].into()),
            Self::Unread => (600, 600, "keys/heavy/sign-batch", create_batch(4)),
        };
        let annotations = (self == Self::Refusals).then(|| {
            let pairs = (0..8).map(|index| (format!("name-{index}"), "x".repeat(250)));
            Value::from_iter(pairs).to_string()
        });
        FloodCalls { connection_count, call_count, path, body, annotations }
    }

    fn is_status_expected(self, status: StatusCode) -> bool {
        match self {
            Self::Changes => status == StatusCode::FORBIDDEN,
            Self::ForgedLogins => status == StatusCode::UNAUTHORIZED,
            Self::Logins => status.is_success() || status == StatusCode::FORBIDDEN,
            _ => status.is_success(),
        }
    }

    /// Never returns. `answer_count` counts the replies that no overload caused.
    pub async fn repeat_call(
        self,
        caller: Caller,
        calls: Arc<FloodCalls>,
        answer_count: Arc<AtomicU64>,
    ) {
        let mut unread_responses = Vec::new();
        loop {
            let mut request = caller.create_request(calls.path, calls.body.clone());
            if let Some(annotations) = &calls.annotations {
                request = request.header("leafsign-annotations", annotations);
            }
            if self == Self::Cancellations {
                request = request.timeout(CANCELLATION_DELAY);
            }
            let response = request.send().await.ok();
            let Some(mut response) =
                response.filter(|response| response.status() != StatusCode::SERVICE_UNAVAILABLE)
            else {
                tokio::time::sleep(OVERLOAD_BACKOFF).await;
                continue;
            };
            let status = response.status();
            assert!(
                self.is_status_expected(status),
                "{self:?} got {status}: {:?}",
                response.text().await
            );
            match self {
                Self::Unread => unread_responses.push(response),
                _ => while let Ok(Some(_)) = response.chunk().await {},
            }
            answer_count.fetch_add(1, Relaxed);
        }
    }
}

impl Caller {
    /// The connection opens with the first request.
    pub fn new(cluster: &Cluster, token: &str) -> Result<Self> {
        let authority = Certificate::from_pem(&std::fs::read(cluster.get_ca_path())?)?;
        let builder = Client::builder().tls_certs_only([authority]).no_proxy();
        let client = builder.http2_initial_stream_window_size(1 << 20).build()?;
        let url = format!("{}/v1", cluster.get_signer(0).get_endpoint());
        Ok(Self { client, url, token: token.into() })
    }

    pub async fn sign_message(&self, key_name: &str, message: Bytes) -> reqwest::Result<Bytes> {
        let request = self.create_request(&format!("keys/{key_name}/sign"), message);
        request.send().await?.error_for_status()?.bytes().await
    }

    fn create_request(&self, path: &str, body: Bytes) -> RequestBuilder {
        let method = if body.is_empty() { Method::GET } else { Method::POST };
        let request = self.client.request(method, format!("{}/{path}", self.url));
        let request_id = NEXT_REQUEST_ID.fetch_add(1, Relaxed);
        request.bearer_auth(&self.token).header("idempotency-key", request_id).body(body)
    }
}

fn create_batch(message_bytes: usize) -> Bytes {
    let create_item = |index: u32| {
        let message = index.to_be_bytes().repeat(message_bytes / 4);
        json!({ "message": BASE64.encode(message) })
    };
    json!({ "requests": Vec::from_iter((0..BATCH_ITEM_COUNT).map(create_item)) }).to_string().into()
}

fn create_large_team() -> Bytes {
    json!({ "name": "large", "keys": vec!["k".repeat(60); 16_000] }).to_string().into()
}
