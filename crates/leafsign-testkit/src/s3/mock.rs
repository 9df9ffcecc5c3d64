//! An in-memory S3 server with the service times of Amazon S3.
//!
//! It has conditional `GET` and `PUT`, accepts any bucket and any signature, and lists nothing.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use http::header::{ETAG, IF_MATCH, IF_NONE_MATCH, LAST_MODIFIED};
use http::{Method, Request, Response, StatusCode};
use leafsign_store::compute_content_etag;
use parking_lot::Mutex;
use rand_distr::{Distribution, LogNormal};

use super::responses::create_error_response;
use crate::mock_server::{HttpResult, MockServer};

/// The 99th percentile of the standard normal distribution.
const Z_P99: f64 = 2.326;

/// Log-normal service times; the figures are the median and the p99.
#[derive(Clone, Copy, Debug, Eq, PartialEq, clap::ValueEnum)]
pub enum ServiceClass {
    /// No delay
    Instant,
    /// S3 Express One Zone: GET 2/9 ms, PUT 6/33 ms
    Express,
    /// S3 Standard: GET 20/100 ms, PUT 46/124 ms
    Standard,
}

/// `GET /_requests` returns the request counts as JSON.
pub struct S3Mock {
    pub server: MockServer,
}

#[derive(Default)]
struct State {
    /// The ETag and the contents, by path.
    objects: Mutex<HashMap<String, (String, Bytes)>>,
    read_count: AtomicU64,
    write_count: AtomicU64,
}

impl S3Mock {
    pub fn start(address: SocketAddr, class: ServiceClass) -> Self {
        let state = Arc::<State>::default();
        let handle_request = move |request| {
            let state = state.clone();
            // Tokio's timers would add up to a millisecond to each half of the service time.
            async move {
                tokio::task::spawn_blocking(move || state.handle_request(&request, class)).await?
            }
        };
        Self { server: MockServer::serve_http(address, handle_request) }
    }
}

impl ServiceClass {
    fn draw_service_time(self, is_write: bool) -> Duration {
        let (median_ms, p99_ms): (f64, f64) = match (self, is_write) {
            (Self::Instant, _) => return Duration::ZERO,
            (Self::Express, false) => (2.0, 9.0),
            (Self::Express, true) => (6.0, 33.0),
            (Self::Standard, false) => (20.0, 100.0),
            (Self::Standard, true) => (46.0, 124.0),
        };
        let distribution =
            LogNormal::new(median_ms.ln(), (p99_ms / median_ms).ln() / Z_P99).unwrap();
        Duration::from_secs_f64(distribution.sample(&mut rand::rng()) / 1000.0)
    }
}

impl State {
    /// The operation takes effect in the middle of its service time.
    fn handle_request(&self, request: &Request<Bytes>, class: ServiceClass) -> HttpResult {
        if request.uri().path() == "/_requests" {
            let counts = serde_json::json!({ "read_count": self.read_count, "write_count": self.write_count });
            return Ok(Response::new(counts.to_string().into()));
        }
        let is_write = request.method() == Method::PUT;
        let service_time = class.draw_service_time(is_write);
        std::thread::sleep(service_time / 2);
        let response = match *request.method() {
            Method::GET => self.read_object(request),
            Method::PUT => self.write_object(request, class),
            _ => Ok(create_error_response(StatusCode::NOT_IMPLEMENTED, "NotImplemented")),
        };
        std::thread::sleep(service_time / 2);
        response
    }

    fn read_object(&self, request: &Request<Bytes>) -> HttpResult {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        let Some((etag, bytes)) = self.objects.lock().get(request.uri().path()).cloned() else {
            return Ok(create_error_response(StatusCode::NOT_FOUND, "NoSuchKey"));
        };
        let response = Response::builder()
            .header(ETAG, &etag)
            .header(LAST_MODIFIED, "Fri, 01 Jan 2027 00:00:00 GMT");
        if request.headers().get(IF_NONE_MATCH).is_some_and(|value| *value == etag) {
            return Ok(response.status(StatusCode::NOT_MODIFIED).body(Bytes::new())?);
        }
        Ok(response.body(bytes)?)
    }

    fn write_object(&self, request: &Request<Bytes>, class: ServiceClass) -> HttpResult {
        self.write_count.fetch_add(1, Ordering::Relaxed);
        let (path, headers) = (request.uri().path(), request.headers());
        let mut objects = self.objects.lock();
        let is_condition_met = match (objects.get(path), headers.get(IF_MATCH)) {
            (None, Some(_)) => {
                return Ok(create_error_response(StatusCode::NOT_FOUND, "NoSuchKey"));
            }
            (Some((etag, _)), Some(expected)) => expected == etag,
            (object, None) => object.is_none() || !headers.contains_key(IF_NONE_MATCH),
        };
        if !is_condition_met {
            return Ok(create_error_response(
                StatusCode::PRECONDITION_FAILED,
                "PreconditionFailed",
            ));
        }
        let etag = match class {
            ServiceClass::Express => format!("\"{:032x}\"", rand::random::<u128>()),
            ServiceClass::Instant | ServiceClass::Standard => compute_content_etag(request.body()),
        };
        objects.insert(path.to_owned(), (etag.clone(), request.body().clone()));
        Ok(Response::builder().header(ETAG, etag).body(Bytes::new())?)
    }
}
