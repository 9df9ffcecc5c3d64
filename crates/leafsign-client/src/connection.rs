//! One kept HTTP/2 connection to one signer.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use http::uri::{Authority, PathAndQuery, Scheme};
use http::{HeaderMap, Method, Response, Uri};
use http_body_util::{BodyExt, Limited};
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::message::RequestBody;
use crate::{Error, Message};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const PING_INTERVAL: Duration = Duration::from_secs(2);
const PING_TIMEOUT: Duration = Duration::from_secs(8);
/// Above the largest reply: 1,000 Base64 signatures of `h25w1/h25w1`.
const MAX_REPLY_LEN: usize = 32 << 20;

/// Everything needed to send one request any number of times.
pub(crate) struct Request {
    pub method: Method,
    pub path: PathAndQuery,
    pub headers: HeaderMap,
    pub body: Message,
}

#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum TransportError {
    /// The request was not sent.
    #[error("cannot connect: {0}")]
    Connect(String),
    /// The request was not sent, and retrying cannot help.
    #[error("{0}; check `ca_file` and the host name in `endpoints`")]
    Certificate(String),
    /// The request may have been received.
    #[error("connection lost: {0}")]
    Lost(String),
}

type Handshake = Shared<BoxFuture<'static, Result<SendRequest<RequestBody>, TransportError>>>;

/// Reconnects on demand; concurrent requests share one handshake and its result.
pub(crate) struct Connection {
    pub authority: Authority,
    connector: TlsConnector,
    handshake: Mutex<Option<Handshake>>,
}

impl Request {
    pub fn new(method: Method, path: String) -> Self {
        let path = path.try_into().expect("path segments are checked and queries are escaped");
        Self { method, path, headers: HeaderMap::new(), body: Bytes::new().into() }
    }
}

impl Connection {
    pub fn new(authority: Authority, connector: TlsConnector) -> Self {
        Self { authority, connector, handshake: Mutex::new(None) }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.handshake.lock().as_ref().and_then(Shared::peek), Some(Ok(sender)) if !sender.is_closed())
    }

    /// Sends `request` once and reads the whole reply.
    pub async fn send_request(&self, request: &Request) -> Result<Response<Bytes>, TransportError> {
        let mut sender = self.get_handshake().await?;
        let uri = Uri::builder().scheme(Scheme::HTTPS).authority(self.authority.clone());
        let attempt = Arc::new(());
        let mut outgoing = http::Request::new(request.body.create_body(Arc::downgrade(&attempt)));
        *outgoing.uri_mut() =
            uri.path_and_query(request.path.clone()).build().expect("all parts are parsed");
        *outgoing.method_mut() = request.method.clone();
        *outgoing.headers_mut() = request.headers.clone();
        let response =
            sender.send_request(outgoing).await.map_err(|error| create_lost_error(&error))?;
        let (parts, body) = response.into_parts();
        let body = Limited::new(body, MAX_REPLY_LEN)
            .collect()
            .await
            .map_err(|error| create_lost_error(&*error))?;
        Ok(Response::from_parts(parts, body.to_bytes()))
    }

    fn get_handshake(&self) -> Handshake {
        let mut slot = self.handshake.lock();
        if let Some(handshake) = slot.as_ref()
            && handshake
                .peek()
                .is_none_or(|result| result.as_ref().is_ok_and(|sender| !sender.is_closed()))
        {
            return handshake.clone();
        }
        let connect = tokio::time::timeout(
            CONNECT_TIMEOUT,
            connect(self.authority.clone(), self.connector.clone()),
        );
        let timeout_error =
            || TransportError::Connect(format!("no handshake within {CONNECT_TIMEOUT:?}"));
        let handshake = connect
            .map(move |result| result.unwrap_or_else(|_| Err(timeout_error())))
            .boxed()
            .shared();
        // The task completes the handshake even if every waiting request is cancelled.
        tokio::spawn(handshake.clone());
        slot.insert(handshake).clone()
    }
}

/// Returns a connector that trusts only the certificates in `ca_file`.
pub(crate) fn create_connector(ca_file: &Path) -> Result<TlsConnector, Error> {
    let create_error = |cause: &dyn std::fmt::Display| {
        Error::Config(format!("`ca_file` {}: {cause}", ca_file.display()))
    };
    let pem = std::fs::read(ca_file).map_err(|error| create_error(&error))?;
    let mut roots = rustls::RootCertStore::empty();
    for certificate in
        CertificateDer::pem_slice_iter(pem.strip_prefix(b"\xef\xbb\xbf").unwrap_or(&pem))
    {
        roots
            .add(certificate.map_err(|error| create_error(&error))?)
            .map_err(|error| create_error(&error))?;
    }
    if roots.is_empty() {
        return Err(create_error(&"contains no PEM certificate"));
    }
    let mut config = rustls::ClientConfig::builder_with_provider(
        rustls::crypto::aws_lc_rs::default_provider().into(),
    )
    .with_safe_default_protocol_versions()
    .expect("the default provider supports the default protocol versions")
    .with_root_certificates(roots)
    .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".to_vec()];
    Ok(Arc::new(config).into())
}

async fn connect(
    authority: Authority,
    connector: TlsConnector,
) -> Result<SendRequest<RequestBody>, TransportError> {
    let host = authority.host().trim_matches(['[', ']']);
    let server_name = ServerName::try_from(host.to_owned())
        .map_err(|error| TransportError::Certificate(error.to_string()))?;
    let connect_tls = async {
        let stream = TcpStream::connect((host, authority.port_u16().unwrap_or(443))).await?;
        stream.set_nodelay(true)?;
        connector.connect(server_name, stream).await
    };
    let stream = connect_tls.await.map_err(|error| {
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(_)) => {
                TransportError::Certificate(error.to_string())
            }
            _ => TransportError::Connect(error.to_string()),
        }
    })?;
    let (sender, connection) = Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_TIMEOUT)
        .handshake(TokioIo::new(stream))
        .await
        .map_err(|error| TransportError::Connect(error.to_string()))?;
    tokio::spawn(connection);
    Ok(sender)
}

fn create_lost_error(error: &(dyn std::error::Error + 'static)) -> TransportError {
    let root_cause =
        std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error);
    TransportError::Lost(root_cause.to_string())
}
