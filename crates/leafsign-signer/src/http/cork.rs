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

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
    use tokio::time::Instant;

    use super::*;

    /// The protocol writes at 0 s and at 1 s, and calls `update_hold` in between.
    #[tokio::test(start_paused = true)]
    async fn writes_leave_together_when_the_hold_ends() {
        type UpdateHold = fn(&Cork<tokio::io::DuplexStream>);
        /// The second and the bytes of the first write.
        type Expected = (u64, &'static [u8]);
        let cases: [(u64, UpdateHold, Expected); 4] = [
            (2, |_| {}, (2, b"ab")),
            (2, |cork| cork.extend_hold(Duration::from_secs(5)), (6, b"ab")),
            (2, |cork| cork.end_hold(), (1, b"ab")),
            (0, |cork| cork.extend_hold(Duration::from_secs(5)), (0, b"a")),
        ];
        for (hold_seconds, update_hold, expected) in cases {
            let ((stream, mut peer), started_at) = (duplex(BUFFER_BYTES), Instant::now());
            let cork = Cork::new(stream, Duration::from_secs(hold_seconds));
            let protocol = pin!(async {
                (&cork).write_all(b"a").await.unwrap();
                (&cork).flush().await.unwrap();
                sleep(Duration::from_secs(1)).await;
                update_hold(&cork);
                (&cork).write_all(b"b").await.unwrap();
                std::future::pending::<()>().await
            });
            let mut bytes = Vec::new();
            tokio::select! {
                result = cork.run_protocol(protocol) => panic!("the protocol ended with {result:?}"),
                result = peer.read_buf(&mut bytes) => assert!(result.is_ok()),
            }
            assert_eq!((started_at.elapsed().as_secs(), &bytes[..]), expected);
        }
    }
}
