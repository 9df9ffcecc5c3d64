//! Servers on a thread of their own, for blocking and asynchronous tests alike.

use std::error::Error;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use http::{Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

pub const ANY_LOOPBACK_PORT: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0));

/// An error closes the connection.
pub type HttpResult = Result<Response<Bytes>, Box<dyn Error + Send + Sync>>;

/// Dropping it closes the listener and every connection.
pub struct MockServer {
    pub address: SocketAddr,
    connection_count: Arc<AtomicUsize>,
    runtime: Option<Runtime>,
}

impl MockServer {
    /// Runs `handle_connection` as a task for each connection.
    pub fn serve_tcp<F: Future<Output: Send> + Send + 'static>(
        address: SocketAddr,
        handle_connection: impl Fn(TcpStream) -> F + Send + 'static,
    ) -> Self {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build().unwrap();
        let listener = std::net::TcpListener::bind(address)
            .unwrap_or_else(|error| panic!("cannot listen on {address}: {error}"));
        listener.set_nonblocking(true).unwrap();
        let (address, connection_count) =
            (listener.local_addr().unwrap(), Arc::<AtomicUsize>::default());
        let counter = connection_count.clone();
        runtime.spawn(async move {
            let listener = TcpListener::from_std(listener).unwrap();
            loop {
                let (stream, _) = listener.accept().await.expect("the server accepts a connection");
                stream.set_nodelay(true).unwrap();
                counter.fetch_add(1, Ordering::Relaxed);
                tokio::spawn(handle_connection(stream));
            }
        });
        Self { address, connection_count, runtime: Some(runtime) }
    }

    /// Serves HTTP/1.1, and calls `handle_request` with each whole request.
    pub fn serve_http<F: Future<Output = HttpResult> + Send + 'static>(
        address: SocketAddr,
        handle_request: impl Fn(Request<Bytes>) -> F + Clone + Send + 'static,
    ) -> Self {
        Self::serve_tcp(address, move |stream| {
            let handle_request = handle_request.clone();
            let service = hyper::service::service_fn(move |request: Request<Incoming>| {
                let (handle_request, (parts, body)) =
                    (handle_request.clone(), request.into_parts());
                async move {
                    let request = Request::from_parts(parts, body.collect().await?.to_bytes());
                    handle_request(request).await.map(|response| response.map(Full::new))
                }
            });
            http1::Builder::new().serve_connection(TokioIo::new(stream), service)
        })
    }

    /// Returns how many connections it has accepted.
    pub fn get_connection_count(&self) -> usize {
        self.connection_count.load(Ordering::Relaxed)
    }
}

impl Drop for MockServer {
    /// A plain drop of the runtime would panic in an asynchronous test.
    fn drop(&mut self) {
        self.runtime.take().expect("only `drop` takes the runtime").shutdown_background();
    }
}
