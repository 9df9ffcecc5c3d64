//! Reading the rest of a refused request's body.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::BoxError;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, SizeHint};
use tokio::sync::oneshot;

use super::account::{Account, STREAM_OVERHEAD_BYTES};

/// How long the unread body of a refused request is discarded.
pub(super) const LINGER_TIMEOUT: Duration = Duration::from_secs(5);

/// A request's body in either version of HTTP.
pub(super) trait RequestBody:
    Body<Data = Bytes, Error: Into<BoxError> + Send> + Send + Unpin + 'static
{
}

impl<B: Body<Data = Bytes, Error: Into<BoxError> + Send> + Send + Unpin + 'static> RequestBody
    for B
{
}

/// A body that is read to its end even if the request is refused first. Closing a socket with
/// unread data resets it, and an HTTP/1.1 client that is still sending would lose the response.
/// In HTTP/2 the stream would be reset, on which curl 7.88 discards the response too.
pub(super) struct LingeringBody<B: RequestBody> {
    /// `None` after its end.
    pub body: Option<B>,
    /// Pays for the lingering; `None` if the client waits for `100 Continue`, and so sends no body.
    pub account: Option<Arc<Account>>,
    /// Dropped once nothing more of the body will be read.
    pub end_guard: Option<oneshot::Sender<Infallible>>,
}

impl<B: RequestBody> Body for LingeringBody<B> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, B::Error>>> {
        let Some(body) = &mut self.body else { return Poll::Ready(None) };
        let frame = std::task::ready!(Pin::new(body).poll_frame(context));
        if frame.is_none() {
            self.body = None;
        }
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.as_ref().map_or(SizeHint::with_exact(0), Body::size_hint)
    }
}

impl<B: RequestBody> Drop for LingeringBody<B> {
    fn drop(&mut self) {
        if let Some(mut body) = self.body.take().filter(|body| !body.is_end_stream())
            && let Some(account) = &self.account
        {
            let guards = (self.end_guard.take(), account.create_charge(STREAM_OVERHEAD_BYTES));
            let discard_body = async move {
                while let Some(Ok(_)) = body.frame().await {}
                drop(guards);
            };
            tokio::spawn(tokio::time::timeout(LINGER_TIMEOUT, discard_body));
        }
    }
}
