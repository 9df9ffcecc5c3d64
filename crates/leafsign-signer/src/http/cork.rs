//! Joins the writes of one poll of a connection. `h2` flushes after each DATA frame, which would
//! cost every reply a TLS record, a system call and a packet of its own.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf};
use tokio::time::{Sleep, sleep};

const BUFFER_BYTES: usize = 32 << 10;

/// A stream whose `&Cork` ignores flushes. Only one task uses it, so no lock is contended.
pub(super) struct Cork<S> {
    stream: Mutex<BufWriter<S>>,
    /// Until it expires, only a full buffer or a shutdown is written.
    hold_timer: Mutex<Option<Pin<Box<Sleep>>>>,
}

impl<S: AsyncWrite + Unpin> Cork<S> {
    /// Holds back all writes for `hold_duration`.
    pub fn new(stream: S, hold_duration: Duration) -> Self {
        let stream = BufWriter::with_capacity(BUFFER_BYTES, stream).into();
        Self { stream, hold_timer: Some(Box::pin(sleep(hold_duration))).into() }
    }

    /// Makes the hold end after `duration` from now, unless it has ended.
    pub fn extend_hold(&self, duration: Duration) {
        if let Some(timer) = &mut *self.hold_timer.lock() {
            // After a reset, the runtime would still wake up at the earlier deadline.
            timer.set(sleep(duration));
        }
    }

    pub fn end_hold(&self) {
        *self.hold_timer.lock() = None;
    }

    /// Runs `protocol`, which uses this stream, and flushes whenever it has nothing more to do.
    pub async fn run_protocol<F: Future>(
        &self,
        mut protocol: Pin<&mut F>,
    ) -> io::Result<F::Output> {
        poll_fn(|context| {
            let poll = protocol.as_mut().poll(context);
            let mut hold_timer = self.hold_timer.lock();
            hold_timer.take_if(|timer| timer.as_mut().poll(context).is_ready());
            if poll.is_pending() && hold_timer.is_none() {
                let _ = Pin::new(&mut *self.stream.lock()).poll_flush(context)?;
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
        Pin::new(&mut *self.stream.lock()).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for &Cork<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.stream.lock()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.stream.lock()).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        // HTTP/2 marks its own end. TLS's alert would cost a packet, mostly to a client that has left.
        Pin::new(&mut *self.stream.lock()).poll_flush(context)
    }
}
