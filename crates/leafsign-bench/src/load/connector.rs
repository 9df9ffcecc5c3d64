//! Opens the TLS connections of plain clients, a bounded number at a time.
//!
//! A pool opens a connection for each attempt that finds no idle one. Under overload that would use up
//! the file descriptors of the process, which stands for many clients.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use http::Uri;
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::connect::HttpConnector;
use tokio::sync::Semaphore;
use tower_service::Service;

/// For the connections of the whole process that are being opened. Further ones fail at once.
static CONNECT_PERMITS: Semaphore = Semaphore::const_new(8192);
/// Above every attempt's timeout. A pool keeps connecting after its attempt has got another connection.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

type Inner = HttpsConnector<HttpConnector>;

#[derive(Clone)]
pub struct Connector(Inner);

impl Connector {
    pub fn new(tls_config: rustls::ClientConfig) -> Self {
        let mut connector = HttpConnector::new();
        connector.enforce_http(false);
        connector.set_nodelay(true);
        Self((connector, Arc::new(tls_config)).into())
    }
}

impl Service<Uri> for Connector {
    type Response = <Inner as Service<Uri>>::Response;
    type Error = <Inner as Service<Uri>>::Error;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let started = CONNECT_PERMITS.try_acquire().map(|permit| (permit, self.0.call(uri)));
        async {
            let (_permit, connect) = started?;
            tokio::time::timeout(CONNECT_TIMEOUT, connect).await?
        }
        .boxed()
    }
}
