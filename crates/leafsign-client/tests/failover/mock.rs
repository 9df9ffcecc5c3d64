//! Scripted signers on loopback.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::{Method, Response};
use http_body_util::{BodyExt, Full};
use hyper_util::rt::{TokioExecutor, TokioIo};
use leafsign_client::ClientConfig;
use leafsign_protocol::ErrorCode;
use leafsign_protocol::http::Problem;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

/// The mocks' certificate has this name too.
pub const HOST_NAME: &str = "signers.invalid";

/// A request whose whole body a mock has received.
#[derive(Clone, Debug)]
pub struct Received {
    pub signer_index: usize,
    pub method: Method,
    pub path: String,
    pub request_id: Option<String>,
    pub operation: Option<http::HeaderValue>,
    pub authorization: Option<http::HeaderValue>,
    pub body: Bytes,
    pub time: Instant,
    /// Earlier requests to any mock with the same method and path.
    pub repeat_count: usize,
}

pub enum Action {
    Reply(Vec<u8>),
    ReplyAfter(Duration, Vec<u8>),
    /// With `Retry-After: 1`.
    Refuse(ErrorCode),
    RefuseWith(Problem),
    /// A web page with this status.
    ReplyAsGateway(u16),
    /// A load balancer's 504.
    TimeOutAfter(Duration),
    /// This status, with no header and no body.
    ReplyEmpty(u16),
    ResetStream,
    Hang,
}

pub struct MockSigners {
    pub config: ClientConfig,
    log: Arc<Mutex<Vec<Received>>>,
    _ca_file: tempfile::NamedTempFile,
}

type Script = Arc<dyn Fn(&Received) -> Action + Send + Sync>;

impl MockSigners {
    pub async fn start(
        signer_count: usize,
        script: impl Fn(&Received) -> Action + Send + Sync + 'static,
    ) -> Self {
        let mut listeners = Vec::new();
        for _ in 0..signer_count {
            listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
        }
        Self::start_on(listeners, script)
    }

    pub fn start_on(
        listeners: Vec<TcpListener>,
        script: impl Fn(&Received) -> Action + Send + Sync + 'static,
    ) -> Self {
        let hosts = ["127.0.0.1".into(), HOST_NAME.into()];
        let certified = rcgen::generate_simple_self_signed(hosts).unwrap();
        let ca_file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&ca_file, certified.cert.pem()).unwrap();
        let key = certified.signing_key.serialize_der().try_into().unwrap();
        let tls_config = rustls::ServerConfig::builder_with_provider(
            rustls::crypto::aws_lc_rs::default_provider().into(),
        )
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![certified.cert.into()], key);
        let mut tls_config = tls_config.unwrap();
        tls_config.alpn_protocols = vec![b"h2".to_vec()];
        let acceptor = TlsAcceptor::from(Arc::new(tls_config));
        let (script, log, mut endpoints): (Script, _, _) =
            (Arc::new(script), Arc::default(), Vec::new());
        for (signer_index, listener) in listeners.into_iter().enumerate() {
            endpoints.push(format!("https://{}", listener.local_addr().unwrap()));
            tokio::spawn(serve_signer(
                signer_index,
                listener,
                acceptor.clone(),
                script.clone(),
                Arc::clone(&log),
            ));
        }
        Self {
            config: ClientConfig::new(endpoints, ca_file.path(), "token"),
            log,
            _ca_file: ca_file,
        }
    }

    pub fn add_region(&mut self, name: &str, indexes: std::ops::Range<usize>) {
        self.config.regions.insert(name.into(), self.config.endpoints[indexes].to_vec());
    }

    pub fn get_posts(&self) -> Vec<Received> {
        self.log.lock().iter().filter(|received| received.method == Method::POST).cloned().collect()
    }
}

async fn serve_signer(
    signer_index: usize,
    listener: TcpListener,
    acceptor: TlsAcceptor,
    script: Script,
    log: Arc<Mutex<Vec<Received>>>,
) {
    let service =
        hyper::service::service_fn(move |request: http::Request<hyper::body::Incoming>| {
            let (script, log) = (script.clone(), log.clone());
            async move {
                let (parts, body) = request.into_parts();
                let body = body.collect().await.map_err(|_| "the upload was aborted")?.to_bytes();
                let (method, path) = (parts.method, parts.uri.path().to_owned());
                let request_id =
                    parts.headers.get("idempotency-key").map(|id| id.to_str().unwrap().to_owned());
                let repeat_count = log
                    .lock()
                    .iter()
                    .filter(|old| old.method == method && old.path == path)
                    .count();
                let received = Received {
                    signer_index,
                    method,
                    path,
                    request_id,
                    operation: parts.headers.get("leafsign-operation").cloned(),
                    authorization: parts.headers.get("authorization").cloned(),
                    body,
                    time: Instant::now(),
                    repeat_count,
                };
                log.lock().push(received.clone());
                run_action(script(&received)).await
            }
        });
    while let Ok((stream, _)) = listener.accept().await {
        let (acceptor, service) = (acceptor.clone(), service.clone());
        tokio::spawn(async move {
            let stream = TokioIo::new(acceptor.accept(stream).await.ok()?);
            hyper::server::conn::http2::Builder::new(TokioExecutor::new())
                .serve_connection(stream, service)
                .await
                .ok()
        });
    }
}

async fn run_action(action: Action) -> Result<Response<Full<Bytes>>, &'static str> {
    match action {
        Action::Reply(body) => Ok(Response::new(body.into())),
        Action::ReplyAfter(delay, body) => {
            tokio::time::sleep(delay).await;
            Ok(Response::new(body.into()))
        }
        Action::Refuse(code) => {
            let problem = Problem::new(code, format!("{code:?}"));
            let builder = Response::builder().status(problem.status).header("retry-after", "1");
            Ok(builder.body(serde_json::to_vec(&problem).unwrap().into()).unwrap())
        }
        Action::RefuseWith(problem) => {
            let builder = Response::builder().status(problem.status);
            Ok(builder.body(serde_json::to_vec(&problem).unwrap().into()).unwrap())
        }
        Action::ReplyAsGateway(status) => {
            let builder = Response::builder().status(status).header("content-type", "text/html");
            Ok(builder.body("<html></html>".into()).unwrap())
        }
        Action::TimeOutAfter(delay) => {
            tokio::time::sleep(delay).await;
            Ok(Response::builder().status(504).body(Full::default()).unwrap())
        }
        Action::ReplyEmpty(status) => {
            Ok(Response::builder().status(status).body(Full::default()).unwrap())
        }
        Action::ResetStream => Err("scripted reset"),
        Action::Hang => std::future::pending().await,
    }
}
