//! The plain-HTTP port that Prometheus scrapes.

use std::io;
use std::net::ToSocketAddrs;
use std::sync::Arc;
use std::time::Duration;

use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;

use crate::listener::{accept_connections, bind_listener};

const MAX_CONNECTION_COUNT: usize = 32;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Serves the OpenMetrics text from `render_metrics` at `/metrics`, and `check_readiness` at
/// `/readyz`, for as long as the current tokio runtime runs. Returns as soon as the port is open.
pub fn serve_metrics<M, R>(
    listen: impl ToSocketAddrs,
    render_metrics: impl Fn() -> M + Send + Sync + 'static,
    check_readiness: impl Fn() -> R + Send + Sync + 'static,
) -> io::Result<()>
where
    M: Future<Output = String> + Send,
    R: Future<Output = bool> + Send,
{
    let listener = bind_listener(listen)?;
    let handlers = Arc::new((render_metrics, check_readiness));
    tokio::spawn(accept_connections(listener, MAX_CONNECTION_COUNT, move |socket, _| {
        let handlers = handlers.clone();
        let service = service_fn(move |request: Request<_>| {
            let handlers = handlers.clone();
            async move {
                let ((render_metrics, check_readiness), response) =
                    (&*handlers, Response::builder());
                match request.uri().path() {
                    "/metrics" => {
                        response.header(CONTENT_TYPE, OPEN_METRICS).body(render_metrics().await)
                    }
                    "/readyz" if check_readiness().await => response.body("ready\n".into()),
                    "/readyz" => {
                        response.status(StatusCode::SERVICE_UNAVAILABLE).body("not ready\n".into())
                    }
                    _ => response
                        .status(StatusCode::NOT_FOUND)
                        .body("try /metrics or /readyz\n".into()),
                }
            }
        });
        let connection =
            http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(socket), service);
        async move {
            // A failed scrape is reported by the scraper.
            let _ = tokio::time::timeout(CONNECTION_TIMEOUT, connection).await;
        }
    }));
    Ok(())
}
