//! A socket that moves at most [`MAX_POLL_BYTES`] each way in one poll of its connection.
//!
//! One poll of an upload or of a long reply would otherwise move megabytes, in which the thread
//! serves no other connection. Small requests take far more time per byte, so reading also stops at
//! the poll's deadline.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::thread::LocalKey;
use std::time::Instant;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::read_ahead::ReadAhead;

/// With TLS and the kernel's copy, these take about one time slice of the poll queue.
const MAX_POLL_BYTES: usize = 128 << 10;
/// A poll reads this much whatever the time, so that it makes progress.
const MIN_POLL_BYTES: usize = 4 << 10;

// Each direction has its own count, so that neither can starve the other.
thread_local! {
    static READ_BYTES: Cell<usize> = const { Cell::new(0) };
    static WRITTEN_BYTES: Cell<usize> = const { Cell::new(0) };
    static DEADLINE: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub(crate) struct MeteredSocket<S> {
    socket: S,
    read_ahead: ReadAhead,
}

impl<S> MeteredSocket<S> {
    pub fn new(socket: S) -> Self {
        Self { socket, read_ahead: ReadAhead::default() }
    }
}

/// Call it before each poll of a future that uses a [`MeteredSocket`].
pub(crate) fn start_poll(deadline: Instant) {
    DEADLINE.set(Some(deadline));
    READ_BYTES.set(0);
    WRITTEN_BYTES.set(0);
}

/// Returns whether the current poll has stopped reading at its limit, so that input may remain.
pub(crate) fn is_reading_limited() -> bool {
    READ_BYTES.get() >= MAX_POLL_BYTES
}

/// `operation` returns its count of bytes. It runs unless `total_bytes` has reached the limit.
fn poll_metered(
    total_bytes: &'static LocalKey<Cell<usize>>,
    context: &mut Context<'_>,
    operation: impl FnOnce(&mut Context<'_>) -> Poll<io::Result<usize>>,
) -> Poll<io::Result<usize>> {
    if total_bytes.get() >= MAX_POLL_BYTES {
        context.waker().wake_by_ref();
        return Poll::Pending;
    }
    let poll = operation(context);
    if let Poll::Ready(Ok(byte_count)) = poll {
        total_bytes.set(total_bytes.get() + byte_count);
    }
    poll
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredSocket<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (Self { socket, read_ahead }, earlier_bytes) = (self.get_mut(), buffer.filled().len());
        let read = |context: &mut Context<'_>| {
            let poll = read_ahead.poll_read(socket, context, buffer);
            poll.map_ok(|()| buffer.filled().len() - earlier_bytes)
        };
        if READ_BYTES.get() >= MIN_POLL_BYTES && Some(Instant::now()) >= DEADLINE.get() {
            READ_BYTES.set(MAX_POLL_BYTES);
        }
        poll_metered(&READ_BYTES, context, read).map_ok(drop)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for MeteredSocket<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let Self { socket, .. } = self.get_mut();
        poll_metered(&WRITTEN_BYTES, context, |context| Pin::new(socket).poll_write(context, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { socket, .. } = self.get_mut();
        poll_metered(&WRITTEN_BYTES, context, |context| {
            Pin::new(socket).poll_write_vectored(context, slices)
        })
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, join, repeat};

    use super::*;

    #[test]
    fn limits_each_direction_until_the_next_poll() {
        let (mut socket, mut buffer) = (MeteredSocket::new(join(repeat(1), Vec::new())), [0; 1024]);
        for (seconds, read_bytes) in [(3600, MAX_POLL_BYTES), (0, MIN_POLL_BYTES)] {
            start_poll(Instant::now() + std::time::Duration::from_secs(seconds));
            let read = || socket.read(&mut buffer).now_or_never();
            assert_eq!(std::iter::from_fn(read).take(1000).count(), read_bytes / 1024);
            let write = || socket.write(&buffer).now_or_never();
            assert_eq!(std::iter::from_fn(write).take(1000).count(), MAX_POLL_BYTES / 1024);
        }
    }
}
