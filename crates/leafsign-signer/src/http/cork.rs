//! Joins the writes of one poll of a connection. `h2` flushes after each DATA frame, which would
//! cost every reply a TLS record, a system call and a packet of its own.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf};

const BUFFER_BYTES: usize = 32 << 10;

/// A stream whose `&Cork` ignores flushes. Only one task uses it, so the lock is never contended.
pub(super) struct Cork<S>(Mutex<BufWriter<S>>);

impl<S: AsyncWrite + Unpin> Cork<S> {
    pub fn new(stream: S) -> Self {
        Self(BufWriter::with_capacity(BUFFER_BYTES, stream).into())
    }

    /// Runs `protocol`, which uses this stream, and flushes whenever it has nothing more to do.
    pub async fn run_protocol<F: Future>(
        &self,
        mut protocol: Pin<&mut F>,
    ) -> io::Result<F::Output> {
        poll_fn(|context| {
            let poll = protocol.as_mut().poll(context);
            if poll.is_pending() {
                let _ = Pin::new(&mut *self.0.lock()).poll_flush(context)?;
            }
            poll.map(Ok)
        })
        .await
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for &Cork<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for &Cork<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        // HTTP/2 marks its own end. TLS's alert would cost a packet, mostly to a client that has left.
        Pin::new(&mut *self.0.lock()).poll_flush(context)
    }
}
