//! An HTTP proxy that makes one store slow, unreachable, empty, stale or unconditional.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::header::{AUTHORIZATION, HOST};
use http::{HeaderName, Method, Request, Response, StatusCode};
use leafsign_store::object_store::ClientOptions;
use leafsign_store::object_store::aws::{AwsAuthorizer, AwsCredential};
use leafsign_store::object_store::client::{HttpClient, HttpConnector, ReqwestConnector};
use parking_lot::Mutex;

use super::responses::create_error_response;
use super::server::{ACCESS_KEY_ID, S3Server, SECRET_ACCESS_KEY, format_store_url};
use crate::mock_server::{ANY_LOOPBACK_PORT, HttpResult, MockServer};

#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub enum StoreFault {
    #[default]
    None,
    /// Delays each request by this long.
    Slow(Duration),
    /// Neither forwards nor answers a request.
    Unreachable,
    /// Deletes each object before the next request for it.
    Emptied,
    /// Answers each read with the object from before the fault; writes still reach the server.
    Stale,
    /// Removes this header, `If-Match` or `If-None-Match`, from each request.
    IgnoresCondition(HeaderName),
    /// Applies each write, and reports a successful one as status 500.
    LosesWriteResponses,
    /// Answers each request that has this method with this status and error code.
    Refuses(Method, StatusCode, &'static str),
    /// Denies each read of an object whose path contains this text.
    RefusesReads(&'static str),
    /// Denies each write of the object `record`. Heads can still be written.
    RefusesRecordWrites,
    /// Like `RefusesRecordWrites`, but accepts a write of the bytes that the object has.
    RefusesRecordChanges,
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct ProxyCounters {
    pub connection_count: usize,
    pub request_count: usize,
    pub response_body_bytes: usize,
}

/// Signs every request anew, so it accepts any credentials. It runs on a thread of its own.
pub struct FaultProxy {
    pub address: SocketAddr,
    credentials_path: PathBuf,
    shared: Arc<Shared>,
    server: MockServer,
}

struct Shared {
    server_address: SocketAddr,
    client: HttpClient,
    active_fault: Mutex<Arc<ActiveFault>>,
    counters: Mutex<ProxyCounters>,
}

#[derive(Default)]
struct ActiveFault {
    fault: StoreFault,
    /// By path, the response to the proxy's own first `GET` or `DELETE` under this fault.
    first_responses: tokio::sync::Mutex<HashMap<String, Response<Bytes>>>,
}

impl FaultProxy {
    pub fn start(server: &S3Server) -> Self {
        let options = ClientOptions::new().with_allow_http(true);
        let shared = Arc::new(Shared {
            server_address: server.address,
            client: ReqwestConnector::default().connect(&options).unwrap(),
            active_fault: Mutex::default(),
            counters: Mutex::default(),
        });
        let handler = shared.clone();
        let http_server = MockServer::serve_http(ANY_LOOPBACK_PORT, move |request| {
            let shared = handler.clone();
            async move {
                let response = shared.handle_request(request).await?;
                shared.counters.lock().response_body_bytes += response.body().len();
                Ok(response)
            }
        });
        let credentials_path = server.get_credentials_path();
        Self { address: http_server.address, credentials_path, shared, server: http_server }
    }

    /// Returns the URL of the store under `prefix`, through this proxy.
    pub fn get_store_url(&self, prefix: &str) -> String {
        format_store_url(self.address, &self.credentials_path, prefix)
    }

    /// Applies to the requests that arrive from now on.
    pub fn set_fault(&self, fault: StoreFault) {
        *self.shared.active_fault.lock() = Arc::new(ActiveFault { fault, ..Default::default() });
    }

    pub fn get_counters(&self) -> ProxyCounters {
        let connection_count = self.server.get_connection_count();
        ProxyCounters { connection_count, ..*self.shared.counters.lock() }
    }
}

impl Shared {
    async fn handle_request(&self, mut request: Request<Bytes>) -> HttpResult {
        self.counters.lock().request_count += 1;
        let active = self.active_fault.lock().clone();
        let is_read = request.method() == Method::GET;
        let is_record_write =
            request.method() == Method::PUT && request.uri().path().ends_with("/record");
        match &active.fault {
            StoreFault::None => {}
            StoreFault::Slow(delay) => tokio::time::sleep(*delay).await,
            StoreFault::Unreachable => std::future::pending().await,
            StoreFault::Emptied => {
                self.send_once(&active, Method::DELETE, request.uri().path()).await?;
            }
            StoreFault::Refuses(method, status, code) => {
                if request.method() == method {
                    return Ok(create_error_response(*status, code));
                }
            }
            StoreFault::RefusesReads(text) => {
                if is_read && request.uri().path().contains(text) {
                    return Ok(create_error_response(StatusCode::FORBIDDEN, "AccessDenied"));
                }
            }
            StoreFault::RefusesRecordWrites => {
                if is_record_write {
                    return Ok(create_error_response(StatusCode::FORBIDDEN, "AccessDenied"));
                }
            }
            StoreFault::RefusesRecordChanges => {
                if is_record_write
                    && self.send_once(&active, Method::GET, request.uri().path()).await?.body()
                        != request.body()
                {
                    return Ok(create_error_response(StatusCode::FORBIDDEN, "AccessDenied"));
                }
            }
            StoreFault::Stale => {
                let response = self.send_once(&active, Method::GET, request.uri().path()).await?;
                if is_read {
                    return Ok(response);
                }
            }
            StoreFault::IgnoresCondition(header) => {
                request.headers_mut().remove(header);
            }
            StoreFault::LosesWriteResponses => {
                let mut response = self.forward_request(request).await?;
                if !is_read && response.status().is_success() {
                    *response.status_mut() = StatusCode::INTERNAL_SERVER_ERROR;
                }
                return Ok(response);
            }
        }
        self.forward_request(request).await
    }

    async fn send_once(&self, active: &ActiveFault, method: Method, path: &str) -> HttpResult {
        let mut responses = active.first_responses.lock().await;
        if !responses.contains_key(path) {
            let request = Request::builder().method(method).uri(path).body(Bytes::new())?;
            responses.insert(path.to_owned(), self.forward_request(request).await?);
        }
        Ok(responses[path].clone())
    }

    async fn forward_request(&self, request: Request<Bytes>) -> HttpResult {
        let mut request = request.map(Into::into);
        *request.uri_mut() = format!("http://{}{}", self.server_address, request.uri()).parse()?;
        for header in [AUTHORIZATION, HOST] {
            request.headers_mut().remove(header);
        }
        let (key_id, secret_key) = (ACCESS_KEY_ID.into(), SECRET_ACCESS_KEY.into());
        let credential = AwsCredential { key_id, secret_key, token: None };
        AwsAuthorizer::new(&credential, "s3", "us-east-1").try_authorize(&mut request, None)?;
        let (parts, body) = self.client.execute(request).await?.into_parts();
        Ok(Response::from_parts(parts, body.bytes().await?))
    }
}
