//! The HTTP client under `object_store`.
//!
//! `object_store`'s own client refuses self-signed CA certificates, keeps dead connections after a
//! timeout, and cannot tell a stalled transfer from a long one.

use std::io;
use std::path::Path;
use std::time::Duration;

use async_trait::async_trait;
use http_body_util::BodyExt;
use leafsign_trust::Verification;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::{ClientConfigKey, ClientOptions};

use crate::certificates::create_config_builder;
use crate::connections::{PoolSlot, REQUEST_TIMEOUT};
use crate::object::BackendResult;

/// A transfer of any length fails after this long without progress.
const STALL_TIMEOUT: Duration = REQUEST_TIMEOUT.saturating_mul(5);
/// In bytes per second. An upload's progress is not visible here, so its length adds to the timeout.
const MIN_UPLOAD_RATE: u64 = 60_000;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Timeout {
    /// `REQUEST_TIMEOUT` for the whole request.
    Request,
    /// `STALL_TIMEOUT` for each step.
    Stall,
}

#[derive(Debug)]
pub(super) struct Connector {
    /// Trusted in addition to the system's certificates.
    pub ca_file: Option<String>,
    pub timeout: Timeout,
}

#[derive(Debug)]
struct Service {
    options: ClientOptions,
    tls: rustls::ClientConfig,
    timeout: Timeout,
    /// The error is that of building the client.
    pool: PoolSlot<Result<HttpClient, String>>,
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
        let mut certificates = match is_enabled(options, ClientConfigKey::NoSystemCertificates) {
            true => Vec::new(),
            // An http:// endpoint or `ca_file` works without them.
            false => leafsign_trust::load_system_certificates().unwrap_or_default(),
        };
        if let Some(path) = &self.ca_file {
            let result = leafsign_trust::load_certificates(Path::new(path));
            certificates.extend(result.map_err(|error| format!("ca_file {path}: {error}"))?);
        }
        if let Some(pem) = options.get_config_value(&ClientConfigKey::ProxyCaCertificate) {
            let result = leafsign_trust::parse_certificates(pem.as_bytes());
            certificates.extend(result.map_err(|error| format!("proxy_ca_certificate: {error}"))?);
        }
        let verification = match is_enabled(options, ClientConfigKey::AllowInvalidCertificates) {
            true => Verification::None,
            false => Verification::Full,
        };
        let tls = create_config_builder(certificates, verification).with_no_client_auth();
        let service =
            Service { options: options.clone(), tls, timeout: self.timeout, pool: PoolSlot::new() };
        service.create_client()?;
        Ok(service)
    }
}

#[async_trait]
impl HttpService for Service {
    /// Returns the response with its whole body.
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let pool = self.pool.get_pool(|| self.create_client().map_err(|error| error.to_string()));
        let guard = self.pool.guard_pool(pool.clone());
        let client = (*pool).clone();
        let client = client
            .map_err(|problem| HttpError::new_boxed(HttpErrorKind::Unknown, problem.into()))?;
        let response = match self.timeout {
            Timeout::Request => {
                limit_duration(REQUEST_TIMEOUT, send_request(&client, request)).await??
            }
            Timeout::Stall => send_request(&client, request).await?,
        };
        guard.keep_pool();
        Ok(response)
    }
}

impl Service {
    fn create_client(&self) -> reqwest::Result<HttpClient> {
        let get_option = |key| self.options.get_config_value(&key);
        // Compression would change the length and weaken the ETag.
        let mut builder = reqwest::Client::builder()
            .tls_backend_preconfigured(self.tls.clone())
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
        builder.build().map(HttpClient::new)
    }
}

async fn send_request(
    client: &HttpClient,
    request: HttpRequest,
) -> Result<HttpResponse, HttpError> {
    let upload_duration =
        Duration::from_secs(request.body().content_length() as u64 / MIN_UPLOAD_RATE);
    let response = limit_duration(STALL_TIMEOUT + upload_duration, client.execute(request))
        .await?
        .map_err(allow_retry)?;
    let ((parts, mut body), mut bytes) = (response.into_parts(), Vec::new());
    while let Some(frame) = limit_duration(STALL_TIMEOUT, body.frame()).await? {
        bytes.extend_from_slice(&frame?.into_data().unwrap_or_default());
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
    tokio::time::timeout(timeout, future).await.map_err(|_| {
        HttpError::new(
            HttpErrorKind::Timeout,
            io::Error::other(format!("timed out after {timeout:?}")),
        )
    })
}

/// Accepts the spellings that `object_store` does.
fn is_enabled(options: &ClientOptions, key: ClientConfigKey) -> bool {
    let value = options.get_config_value(&key).unwrap_or_default().to_lowercase();
    ["1", "true", "on", "yes", "y"].contains(&&*value)
}
