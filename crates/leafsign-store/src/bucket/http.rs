//! The HTTP client under `object_store`.
//!
//! `object_store`'s own client refuses self-signed CA certificates, keeps dead connections after a
//! timeout, and cannot tell a stalled transfer from a long one.

mod upload;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use http_body_util::BodyExt;
use leafsign_process::resolver::resolve_host;
use leafsign_trust::{Options, Verification};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::{ClientConfigKey, ClientOptions};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};

use self::upload::{STALL_TIMEOUT, Uploader, send_in_chunks};
use crate::certificates::{
    claim_certificate_check, create_config_builder, load_system_certificates,
};
use crate::connections::{PoolSlot, REQUEST_TIMEOUT};
use crate::error::describe_error;
use crate::object::BackendResult;
use crate::progress::{STEP_LEN, TransferProgress};

const HTTPS_PORT: u16 = 443;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Timeout {
    /// `REQUEST_TIMEOUT` for the whole request. The extension `Arc<TransferProgress>` extends it.
    Request,
    /// `STALL_TIMEOUT` for each step.
    Stall,
}

#[derive(Debug)]
pub(super) struct Connector {
    /// Trusted in addition to the system's certificates.
    pub ca_file: Option<String>,
    pub timeout: Timeout,
    pub connections: Arc<Connections>,
}

/// The connections to a bucket's server, and what their responses have shown.
#[derive(Debug, Default)]
pub(super) struct Connections {
    /// The error is that of building the client.
    pool: PoolSlot<Result<reqwest::Client, String>>,
    address_rotation: Arc<AddressRotation>,
    is_minio: AtomicBool,
}

/// The extension of a request that must not use a kept connection.
#[derive(Clone, Copy, Debug)]
pub(super) struct NewConnection;

#[derive(Debug)]
struct Service {
    options: ClientOptions,
    ca_file: Option<String>,
    timeout: Timeout,
    connections: Arc<Connections>,
    uploader: Uploader,
}

/// The address of a host name at which a pool's connections start. A request times out before the
/// connector gives a silent address up, so a pool that got no response passes on to the next.
#[derive(Debug, Default)]
struct AddressRotation {
    first_index: AtomicUsize,
    is_unanswered: AtomicBool,
}

impl Connections {
    /// The next pool starts at the host name's next address.
    pub fn discard_pool(&self) {
        self.address_rotation.is_unanswered.store(true, Ordering::Relaxed);
        self.pool.discard_pool();
    }

    /// Returns whether a response has had one of MinIO's headers.
    pub fn is_minio(&self) -> bool {
        self.is_minio.load(Ordering::Relaxed)
    }

    fn record_response(&self, headers: &http::HeaderMap) {
        self.address_rotation.is_unanswered.store(false, Ordering::Relaxed);
        let server = headers.get(http::header::SERVER).and_then(|value| value.to_str().ok());
        if server.is_some_and(|server| server.to_lowercase().contains("minio"))
            || headers.keys().any(|name| name.as_str().starts_with("x-minio-"))
        {
            self.is_minio.store(true, Ordering::Relaxed);
        }
    }
}

impl AddressRotation {
    fn start_pool(&self) {
        let is_unanswered = self.is_unanswered.swap(true, Ordering::Relaxed);
        self.first_index.fetch_add(is_unanswered.into(), Ordering::Relaxed);
    }
}

impl Resolve for AddressRotation {
    fn resolve(&self, name: Name) -> Resolving {
        let first_index = self.first_index.load(Ordering::Relaxed);
        Box::pin(async move {
            let mut addresses = resolve_host(name.as_str()).await?;
            let first_index = first_index % addresses.len().max(1);
            addresses.rotate_left(first_index);
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let service = self.create_service(options);
        service
            .map(HttpClient::new)
            .map_err(|source| object_store::Error::Generic { store: "HTTP", source })
    }
}

impl Connector {
    fn create_service(&self, options: &ClientOptions) -> BackendResult<Service> {
        let service = Service {
            options: options.clone(),
            ca_file: self.ca_file.clone(),
            timeout: self.timeout,
            connections: self.connections.clone(),
            uploader: Uploader::new(),
        };
        service.create_client(HTTPS_PORT)?;
        Ok(service)
    }
}

#[async_trait]
impl HttpService for Service {
    /// Returns the response with its whole body.
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let port = request.uri().port_u16().unwrap_or(HTTPS_PORT);
        let create_client = || self.create_client(port).map_err(|error| describe_error(&*error));
        if request.extensions().get::<NewConnection>().is_some() {
            return self.send_request(&create_client(), request, &Arc::default()).await;
        }
        let host = request.uri().host().unwrap_or_default().trim_matches(['[', ']']);
        // A copy makes the handshake, so that its delay or failure does not affect `request`.
        if request.method().is_safe()
            && self.timeout == Timeout::Request
            && claim_certificate_check(host, port)
            && let Ok(client) = create_client()
        {
            let copy = request.clone();
            tokio::spawn(
                async move { _ = limit_duration(REQUEST_TIMEOUT, client.call(copy)).await },
            );
        }
        let connections = &self.connections;
        let pool = connections.pool.get_pool(|| {
            connections.address_rotation.start_pool();
            create_client()
        });
        let progress =
            request.extensions().get::<Arc<TransferProgress>>().cloned().unwrap_or_default();
        let guard = connections.pool.guard_pool(pool.clone(), progress.start_transfer());
        let response = self.send_request(&pool, request, &progress).await?;
        connections.record_response(response.headers());
        guard.keep_pool();
        Ok(response)
    }
}

impl Service {
    async fn send_request(
        &self,
        client: &Result<reqwest::Client, String>,
        request: HttpRequest,
        progress: &Arc<TransferProgress>,
    ) -> Result<HttpResponse, HttpError> {
        let client = client.as_ref().map_err(|problem| {
            HttpError::new_boxed(HttpErrorKind::Unknown, problem.as_str().into())
        })?;
        if self.timeout == Timeout::Stall && request.method() == http::Method::PUT {
            return read_body(self.uploader.send_request(client, request).await?, progress).await;
        }
        let exchange = async {
            let response = if request.body().content_length() >= STEP_LEN
                && self.timeout == Timeout::Request
            {
                let progress = progress.clone();
                send_in_chunks(client, request, move |len| progress.record_bytes(len)).await
            } else {
                limit_duration(STALL_TIMEOUT, client.call(request)).await?
            };
            read_body(response.map_err(allow_retry)?, progress).await
        };
        match self.timeout {
            Timeout::Request => progress
                .limit_duration(REQUEST_TIMEOUT, exchange)
                .await
                .map_err(create_timeout_error)?,
            Timeout::Stall => exchange.await,
        }
    }

    /// Reads the trusted certificates, so that a renewed one needs no restart.
    fn create_client(&self, port: u16) -> BackendResult<reqwest::Client> {
        let mut certificates =
            match is_enabled(&self.options, ClientConfigKey::NoSystemCertificates) {
                true => Vec::new(),
                // An http:// endpoint or `ca_file` works without them.
                false => load_system_certificates().unwrap_or_default(),
            };
        if let Some(pem) = self.options.get_config_value(&ClientConfigKey::ProxyCaCertificate) {
            let result = leafsign_trust::parse_certificates(pem.as_bytes());
            certificates.extend(result.map_err(|error| format!("proxy_ca_certificate: {error}"))?);
        }
        if let Some(path) = &self.ca_file {
            let result = leafsign_trust::load_certificates(Path::new(path));
            certificates.extend(result.map_err(|error| format!("ca_file {path}: {error}"))?);
        }
        let verification =
            match is_enabled(&self.options, ClientConfigKey::AllowInvalidCertificates) {
                true => Verification::None,
                false => Verification::Full,
            };
        let tls = create_config_builder(certificates, verification, Options::default(), port)
            .with_no_client_auth();
        let get_option = |key| self.options.get_config_value(&key);
        // Compression would change the length and weaken the ETag.
        let mut builder = reqwest::Client::builder()
            .tls_backend_preconfigured(tls)
            .dns_resolver(self.connections.address_rotation.clone())
            .https_only(!is_enabled(&self.options, ClientConfigKey::AllowHttp))
            .user_agent(get_option(ClientConfigKey::UserAgent).unwrap_or("leafsign".into()))
            .connect_timeout(STALL_TIMEOUT)
            // After status 303, a PUT would continue as a GET, whose success says nothing.
            .redirect(reqwest::redirect::Policy::none())
            .http1_only()
            .no_gzip()
            .no_brotli()
            .no_zstd()
            .no_deflate();
        if let Some(url) = get_option(ClientConfigKey::ProxyUrl) {
            let excludes = get_option(ClientConfigKey::ProxyExcludes);
            let excludes = excludes.and_then(|hosts| reqwest::NoProxy::from_string(&hosts));
            builder = builder.proxy(reqwest::Proxy::all(url)?.no_proxy(excludes));
        }
        Ok(builder.build()?)
    }
}

async fn read_body(
    response: HttpResponse,
    progress: &TransferProgress,
) -> Result<HttpResponse, HttpError> {
    let ((parts, mut body), mut bytes) = (response.into_parts(), Vec::new());
    while let Some(frame) = limit_duration(STALL_TIMEOUT, body.frame()).await? {
        let data = frame?.into_data().unwrap_or_default();
        progress.record_bytes(data.len());
        bytes.extend_from_slice(&data);
    }
    Ok(HttpResponse::from_parts(parts, bytes.into()))
}

/// `object_store` does not repeat a conditional write after a connection reset, which MinIO causes
/// by closing a connection after a conflict. Repeating it is safe: at most one attempt is applied.
fn allow_retry(error: HttpError) -> HttpError {
    match error.kind() {
        HttpErrorKind::Interrupted => HttpError::new(HttpErrorKind::Request, error),
        _ => error,
    }
}

async fn limit_duration<T>(
    timeout: Duration,
    future: impl Future<Output = T>,
) -> Result<T, HttpError> {
    tokio::time::timeout(timeout, future).await.map_err(|_| create_timeout_error(timeout))
}

fn create_timeout_error(timeout: Duration) -> HttpError {
    HttpError::new(HttpErrorKind::Timeout, io::Error::other(format!("timed out after {timeout:?}")))
}

/// Accepts the spellings that `object_store` does.
fn is_enabled(options: &ClientOptions, key: ClientConfigKey) -> bool {
    let value = options.get_config_value(&key).unwrap_or_default().to_lowercase();
    ["1", "true", "on", "yes", "y"].contains(&&*value)
}
