//! Refuses HTTP/2 requests before `h2` sees them.
//!
//! Clients at five times the capacity send 13 attempts to be refused for each signature, and `h2` takes
//! a fifteenth of a signature's time for each. No library refuses a stream without building it, so
//! [`SheddingStream`] sits between TLS and `h2`, removes the frames of such requests, and writes their
//! 503s itself. `h2` sees a client that skips stream IDs. See journal/shedding.md.
//!
//! The two sides of a connection share three things with every stream, and each stays consistent:
//!
//! - The dynamic table of HPACK: a request is shed only if its head neither reads nor changes it, and
//!   only once the client has disabled it, so that its trailers can be discarded too.
//! - The client's send window: the bytes of a discarded body are returned to it.
//! - The client's receive window: the filter takes its updates and grants `h2` a part, so the body of a
//!   503 never uses bytes on which `h2` counts.

mod backlog;
mod filter;
mod frames;
mod head;
mod pending;
mod recent;
#[cfg(test)]
mod tests;

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use leafsign_protocol::TokenHash;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::time::Instant;

pub(super) use self::backlog::InputBacklog;
use self::filter::Filter;

const READ_BYTES: usize = 8 << 10;
const MAX_OUTPUT_BYTES: usize = 16 << 10;

/// Which sign requests are shed.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Mode {
    Off,
    NotAdmitted,
    All,
}

/// What decides about requests, and counts the refused ones.
pub(super) trait Admission {
    /// Returns whether a sign request with this token would be queued.
    fn is_admitted(&self, token_hash: &TokenHash) -> bool;

    fn count_refusals(&self, refusal_count: usize);
}

/// `h2` uses it by reference. Only one task does, so the lock is never contended.
pub(super) struct SheddingStream<'a, S, A>(Mutex<State<'a, S, A>>);

struct State<'a, S, A> {
    stream: S,
    admission: &'a A,
    filter: Filter,
    /// The filter's frames that `stream` has not taken.
    output: Vec<u8>,
    /// Whether `h2` has found nothing to read since the last `resume_reading`.
    has_read_all: bool,
}

impl<'a, S: AsyncWrite + Unpin, A: Admission> SheddingStream<'a, S, A> {
    pub fn new(stream: S, admission: &'a A) -> Self {
        let (filter, output) = (Filter::new(), Vec::new());
        Self(State { stream, admission, filter, output, has_read_all: false }.into())
    }

    pub fn set_mode(&self, mode: Mode) {
        self.0.lock().filter.mode = mode;
    }

    /// Returns whether the filter has admitted a request that `h2` has just delivered. Asking again
    /// would refuse many of those whose team is at its limit, at twenty times the cost.
    pub fn has_admitted(&self, stream_id: u32) -> bool {
        self.0.lock().filter.admitted_ids.contains(&stream_id)
    }

    /// Returns how many streams the client has reset.
    pub fn get_reset_count(&self) -> u64 {
        self.0.lock().filter.reset_count
    }

    /// Returns the most bytes that the client has allowed the signer to send at once.
    pub fn get_peak_window_bytes(&self) -> u32 {
        self.0.lock().filter.peak_window_bytes
    }

    /// Call it whenever `h2` has no request to deliver. Returns whether `h2` must be polled again,
    /// since it has input for which nothing wakes the task.
    pub fn resume_reading(&self) -> bool {
        let State { filter, has_read_all, .. } = &mut *self.0.lock();
        let has_input = filter.awaits_delivery() || filter.is_grant_due();
        filter.record_delivery();
        // Otherwise `h2` waits until it can write, and reads afterwards.
        std::mem::take(has_read_all) && has_input
    }

    /// Returns the time of the first delayed refusal, and that of the last.
    pub fn get_due_times(&self) -> Option<(Instant, Instant)> {
        self.0.lock().filter.get_due_times()
    }

    /// Writes the refusals that are due. If the stream is full, it wakes the task once it has room.
    pub fn poll_refusals(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.lock().poll_output(context)
    }
}

impl<S: AsyncWrite + Unpin, A: Admission> State<'_, S, A> {
    fn poll_output(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            if self.output.is_empty()
                && let refusal_count @ 1.. =
                    self.filter.append_output(&mut self.output, MAX_OUTPUT_BYTES)
            {
                self.admission.count_refusals(refusal_count);
            }
            if self.output.is_empty() {
                return Poll::Ready(Ok(()));
            }
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.output))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written_len => drop(self.output.drain(..written_len)),
            }
        }
    }
}

impl<S: AsyncRead + Unpin, A: Admission> State<'_, S, A> {
    fn poll_input(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (Self { stream, admission, filter, .. }, earlier_len) = (self, buffer.filled().len());
        loop {
            filter.move_input(buffer, |token_hash| admission.is_admitted(token_hash));
            if buffer.filled().len() > earlier_len || buffer.remaining() == 0 {
                return Poll::Ready(Ok(()));
            } else if filter.awaits_delivery() {
                return Poll::Pending;
            } else if filter.passed_len >= READ_BYTES {
                // The long frames of an upload are not copied.
                ready!(pin!(stream.take(filter.passed_len as u64)).poll_read(context, buffer))?;
                filter.passed_len -= buffer.filled().len() - earlier_len;
                return Poll::Ready(Ok(()));
            }
            filter.input.reserve(READ_BYTES);
            if ready!(pin!(stream.read_buf(&mut filter.input)).poll(context))? == 0 {
                return Poll::Ready(Ok(()));
            }
        }
    }
}

impl<S: AsyncRead + Unpin, A: Admission> AsyncRead for &SheddingStream<'_, S, A> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let state = &mut *self.0.lock();
        let poll = state.poll_input(context, buffer);
        state.has_read_all = poll.is_pending();
        poll
    }
}

impl<S: AsyncWrite + Unpin, A: Admission> AsyncWrite for &SheddingStream<'_, S, A> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let state = &mut *self.0.lock();
        ready!(state.poll_output(context))?;
        let written_len = ready!(Pin::new(&mut state.stream).poll_write_vectored(context, slices))?;
        let mut remaining_len = written_len;
        for slice in slices {
            let len = slice.len().min(remaining_len);
            state.filter.record_output(&slice[..len]);
            remaining_len -= len;
        }
        Poll::Ready(Ok(written_len))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let state = &mut *self.0.lock();
        ready!(state.poll_output(context))?;
        Pin::new(&mut state.stream).poll_shutdown(context)
    }
}
