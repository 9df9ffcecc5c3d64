//! The threads that make calls. Each has its own runtime, clients and connections, so that they
//! share no lock and the generator's rate grows with its cores.

use std::sync::Arc;

use anyhow::Result;
use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::Bytes;
use http::{HeaderMap, HeaderValue, Method, header};
use leafsign_client::{Attempt, BatchRequest, Client, ClientConfig, Error};
use leafsign_protocol::Attributes;
use leafsign_protocol::http::{
    ANNOTATIONS_HEADER, SignBatchBody, SignBatchItem, SignBatchReply, SignBatchResult,
};
use leafsign_protocol::limits::BATCH_TIME_PER_REQUEST;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use super::arrivals::Call;
use super::logins::Logins;
use super::options::{ClientKind, LoadOptions};
use super::plain::{HttpVersion, PlainClient, PlainRequest};
use crate::history::{derive_message, format_request_id};
use crate::traffic::Job;
use crate::workload::Workload;

/// Under [`ClientKind::Mixed`], one call in this many uses HTTP/1.1.
const HTTP1_INTERVAL: u64 = 5;
/// Under [`ClientKind::Mixed`], one call in this many also reads its key's status.
const STATUS_INTERVAL: u64 = 199;

/// The clients of one thread. The thread ends when this is dropped.
pub struct Caller {
    pub runtime: Handle,
    workload: Arc<Workload>,
    options: Arc<LoadOptions>,
    logins: Arc<Logins>,
    library_client: Client,
    http1_client: PlainClient,
    /// With HTTP/2, unless the kind of client says otherwise.
    kept_client: PlainClient,
    /// It keeps no connection.
    one_shot_client: PlainClient,
    _stop: oneshot::Sender<()>,
}

/// The signature or the cause of the failure of each request, and the call's attempts.
pub type CallResult = (Vec<Result<Bytes, String>>, Vec<Attempt>);

impl Caller {
    /// Starts the thread, and opens the library's connections.
    pub async fn start(
        config: &ClientConfig,
        workload: Arc<Workload>,
        options: Arc<LoadOptions>,
        logins: Arc<Logins>,
    ) -> Result<Arc<Self>> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::Builder::new()
            .name("caller".into())
            .spawn(move || runtime.block_on(stopped))?;
        let library_client = Client::new(config.clone())?;
        if options.client == ClientKind::Library {
            let client = library_client.clone();
            handle.spawn(async move { client.probe_endpoints().await }).await?;
        }
        let create_client = |version, keeps_connections| {
            PlainClient::new(config, version, keeps_connections, options.max_attempt_count)
        };
        let one_shot_version = match options.client {
            ClientKind::Http1 | ClientKind::Http1Unqueued => HttpVersion::Http1,
            _ => HttpVersion::Http2,
        };
        let kept_version = match options.client {
            ClientKind::Http1Unqueued => HttpVersion::Http1Unqueued,
            ClientKind::Http2DefaultWindows => HttpVersion::Http2DefaultWindows,
            _ => HttpVersion::Http2,
        };
        Ok(Arc::new(Self {
            runtime: handle,
            library_client,
            http1_client: create_client(HttpVersion::Http1, true)?,
            kept_client: create_client(kept_version, true)?,
            one_shot_client: create_client(one_shot_version, false)?,
            workload,
            options,
            logins,
            _stop: stop,
        }))
    }

    /// Must run on [`Self::runtime`].
    pub async fn make_call(&self, call: Call) -> CallResult {
        let job = self.logins.assign_files(&self.library_client, call.team, self.options.batch_len);
        let is_mixed = self.options.client == ClientKind::Mixed;
        let client = match self.options.client {
            _ if self.options.has_new_connection(call.first_sequence) => &self.one_shot_client,
            // Boxed, so that the future of a plain call stays small.
            ClientKind::Library => return Box::pin(self.call_with_library(call, &job)).await,
            ClientKind::Http1 => &self.http1_client,
            _ if is_mixed && call.first_sequence.is_multiple_of(HTTP1_INTERVAL) => {
                &self.http1_client
            }
            _ => &self.kept_client,
        };
        if self.options.batch_len > 1 {
            return Box::pin(self.send_plain_batch(client, call, &job)).await;
        }
        let request = match self.create_plain_request(call, &job, Method::POST, "/sign") {
            Ok(request) => request,
            Err(error) => return (vec![Err(error.to_string())], Vec::new()),
        };
        let (mut result, attempts) = client.send_request(&request).await;
        if is_mixed && call.first_sequence.is_multiple_of(STATUS_INTERVAL) && result.is_ok() {
            let request = self.create_plain_request(call, &job, Method::GET, "");
            let request = request.expect("the request to sign has the same parts");
            if let (Err(cause), _) = Box::pin(client.send_request(&request)).await {
                result = Err(format!("reading the key's status: {cause}"));
            }
        }
        (vec![result], attempts)
    }

    fn create_plain_request(
        &self,
        call: Call,
        job: &Job<String>,
        method: Method,
        suffix: &str,
    ) -> Result<PlainRequest> {
        let key = &self.workload.keys[call.key as usize].name;
        let mut request = PlainRequest {
            method,
            path: format!("/v1/keys/{key}{suffix}").try_into()?,
            headers: HeaderMap::new(),
            body: Bytes::new(),
            avoided_endpoint: call.earlier_endpoint,
            extra_time: BATCH_TIME_PER_REQUEST * (self.options.batch_len as u32 - 1),
        };
        request.headers.insert(header::AUTHORIZATION, format!("Bearer {}", job.token).try_into()?);
        if suffix == "/sign" {
            let (BatchRequest { request_id, message }, annotations) =
                self.create_request(call.first_sequence, job);
            request.body = message;
            if let Some(request_id) = request_id {
                request.headers.insert("idempotency-key", HeaderValue::try_from(request_id)?);
            }
            if !annotations.is_empty() {
                let value = serde_json::to_string(&annotations)?.try_into()?;
                request.headers.insert(ANNOTATIONS_HEADER, value);
            }
        }
        Ok(request)
    }

    async fn send_plain_batch(
        &self,
        client: &PlainClient,
        call: Call,
        job: &Job<String>,
    ) -> CallResult {
        let batch_len = self.options.batch_len;
        let mut request = match self.create_plain_request(call, job, Method::POST, "/sign-batch") {
            Ok(request) => request,
            Err(error) => return (vec![Err(error.to_string()); batch_len], Vec::new()),
        };
        let items = (call.first_sequence..).take(batch_len).map(|sequence| {
            let (BatchRequest { request_id, message }, annotations) =
                self.create_request(sequence, job);
            SignBatchItem { request_id, message: BASE64.encode(message), annotations }
        });
        let body = serde_json::to_vec(&SignBatchBody { requests: items.collect() });
        request.body = body.expect("a batch has a JSON encoding").into();
        let (result, attempts) = client.send_request(&request).await;
        let results = result.and_then(|body| decode_batch_reply(&body, batch_len));
        (results.unwrap_or_else(|cause| vec![Err(cause); batch_len]), attempts)
    }

    fn create_request(&self, sequence: u64, job: &Job<String>) -> (BatchRequest, Attributes) {
        let style = self.options.traffic.request_style;
        let name = format_request_id(&self.options.id_prefix, sequence);
        let request_id = style.choose_request_id(&name).map(String::from);
        let request = BatchRequest { request_id, message: derive_message(&name) };
        (request, style.create_annotations(&name, &job.commit))
    }

    async fn call_with_library(&self, call: Call, job: &Job<String>) -> CallResult {
        let mut client = match self.library_client.with_token(&job.token) {
            Ok(client) => client,
            Err(error) => {
                return (vec![Err(error.to_string()); self.options.batch_len], Vec::new());
            }
        };
        if let Some(index) = call.earlier_endpoint {
            client = client.with_avoided_endpoint(index);
        }
        let key = &self.workload.keys[call.key as usize].name;
        if self.options.batch_len == 1 {
            let (BatchRequest { request_id, message }, annotations) =
                self.create_request(call.first_sequence, job);
            let client = client.with_annotations(annotations).expect("the annotations are short");
            let reply = client.sign_unverified(key, request_id.as_deref(), message).await;
            return (vec![reply.result.map_err(format_cause)], reply.attempts);
        }
        let sequences = (call.first_sequence..).take(self.options.batch_len);
        let (requests, annotations): (Vec<_>, Vec<_>) =
            sequences.map(|sequence| self.create_request(sequence, job)).unzip();
        let reply = client.send_batch(key, &requests, &annotations).await;
        let results = reply.result.unwrap_or_else(|error| vec![Err(error); requests.len()]);
        let results = results.into_iter().map(|result| Ok(result.map_err(format_cause)?.bytes));
        (results.collect(), reply.attempts)
    }
}

fn decode_batch_reply(body: &[u8], batch_len: usize) -> Result<Vec<Result<Bytes, String>>, String> {
    let SignBatchReply { results } =
        serde_json::from_slice(body).map_err(|error| format!("invalid reply: {error}"))?;
    if results.len() != batch_len {
        return Err(format!("the reply has {} results, expected {batch_len}", results.len()));
    }
    Ok(Vec::from_iter(results.into_iter().map(|result| match result {
        SignBatchResult::Signed(body) => {
            BASE64.decode(body.signature).map(Bytes::from).map_err(|error| error.to_string())
        }
        SignBatchResult::Failed { error } => Err(format!("{:?} within a batch", error.code)),
    })))
}

/// Leaves times and endpoints out, so that the report can count equal causes.
fn format_cause(error: Error) -> String {
    match error {
        Error::Unavailable { problem: Some(problem), .. } => {
            format!("timed out after {:?} (HTTP {})", problem.code, problem.status)
        }
        Error::Unavailable { problem: None, .. } => "timed out without a reply".into(),
        error => error.to_string(),
    }
}
