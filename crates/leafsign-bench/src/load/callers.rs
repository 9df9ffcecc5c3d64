//! The threads that make calls. Each has its own runtime, clients and connections, so that they
//! share no lock and the generator's rate grows with its cores.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use http::{HeaderValue, Method};
use leafsign_client::{Attempt, BatchRequest, Client, ClientConfig, Error};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use super::arrivals::Call;
use super::options::{ClientKind, LoadOptions};
use super::plain::{HttpVersion, PlainClient, PlainRequest};
use crate::history::{derive_message, format_request_id};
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
    /// By team.
    library_clients: Vec<Client>,
    http1_client: PlainClient,
    http2_client: PlainClient,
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
    ) -> Result<Arc<Self>> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::Builder::new()
            .name("caller".into())
            .spawn(move || runtime.block_on(stopped))?;
        let client = Client::new(config.clone())?;
        let library_clients = workload.teams.iter().map(|team| client.with_token(&team.token));
        let library_clients = library_clients.collect::<Result<_, _>>()?;
        if options.get_http_version().is_none() {
            handle.spawn(async move { client.probe_endpoints().await }).await?;
        }
        let keeps_connections = !options.is_connection_per_request;
        Ok(Arc::new(Self {
            runtime: handle,
            workload,
            options,
            library_clients,
            http1_client: PlainClient::new(config, HttpVersion::Http1, keeps_connections)?,
            http2_client: PlainClient::new(config, HttpVersion::Http2, keeps_connections)?,
            _stop: stop,
        }))
    }

    /// Must run on [`Self::runtime`].
    pub async fn make_call(&self, call: Call) -> CallResult {
        let is_mixed = self.options.client == ClientKind::Mixed;
        let client = match self.options.get_http_version() {
            // Boxed, so that the future of a plain call stays small.
            None => return Box::pin(self.call_with_library(call)).await,
            Some(HttpVersion::Http1) => &self.http1_client,
            _ if is_mixed && call.first_sequence.is_multiple_of(HTTP1_INTERVAL) => {
                &self.http1_client
            }
            Some(HttpVersion::Http2) => &self.http2_client,
        };
        let request = match self.create_plain_request(call, Method::POST, "/sign") {
            Ok(request) => request,
            Err(error) => return (vec![Err(error.to_string())], Vec::new()),
        };
        let (mut result, attempts) = client.send_request(&request).await;
        if is_mixed && call.first_sequence.is_multiple_of(STATUS_INTERVAL) && result.is_ok() {
            let request = self.create_plain_request(call, Method::GET, "");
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
        method: Method,
        suffix: &str,
    ) -> Result<PlainRequest> {
        let key = &self.workload.keys[call.key as usize].name;
        let token = &self.workload.teams[call.team as usize].token;
        let mut request = PlainRequest {
            method,
            path: format!("/v1/keys/{key}{suffix}").try_into()?,
            authorization: format!("Bearer {token}").try_into()?,
            request_id: None,
            body: Bytes::new(),
            avoided_endpoint: call.earlier_endpoint,
        };
        if request.method == Method::POST {
            let request_id = format_request_id(&self.options.id_prefix, call.first_sequence);
            request.body = derive_message(&request_id);
            request.request_id = Some(HeaderValue::try_from(request_id)?);
        }
        Ok(request)
    }

    async fn call_with_library(&self, call: Call) -> CallResult {
        let client = &self.library_clients[call.team as usize];
        let avoiding_client =
            call.earlier_endpoint.map(|index| client.with_avoided_endpoint(index));
        let client = avoiding_client.as_ref().unwrap_or(client);
        let key = &self.workload.keys[call.key as usize].name;
        let create_request = |sequence| {
            let request_id = format_request_id(&self.options.id_prefix, sequence);
            BatchRequest { message: derive_message(&request_id), request_id: Some(request_id) }
        };
        if self.options.batch_len == 1 {
            let BatchRequest { request_id, message } = create_request(call.first_sequence);
            let reply = client.sign_unverified(key, request_id.as_deref(), message).await;
            return (vec![reply.result.map_err(format_cause)], reply.attempts);
        }
        let sequences = (call.first_sequence..).take(self.options.batch_len);
        let requests: Vec<_> = sequences.map(create_request).collect();
        let reply = client.sign_batch_unverified(key, &requests).await;
        let results = reply.result.unwrap_or_else(|error| vec![Err(error); requests.len()]);
        let results = results.into_iter().map(|result| Ok(result.map_err(format_cause)?.bytes));
        (results.collect(), reply.attempts)
    }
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
