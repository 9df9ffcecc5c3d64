//! The body of an HTTP/2 request.
//!
//! `h2` closes a connection once it buffers about 300 short DATA frames, since the window does not bound
//! their memory. But a handler reads no body while it waits for the ledger or the disk. So a
//! [`BodyReceiver`] takes each frame from `h2` at once, and joins the short ones. It releases no
//! capacity, so the window still bounds the unread bytes.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use axum::http::HeaderMap;
use bytes::{Bytes, BytesMut};
use h2::{FlowControl, RecvStream};
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;

/// `h2` counts a DATA frame with fewer bytes against its budget.
pub(super) const MIN_LONG_FRAME_BYTES: usize = 256;

/// A request's body. A reset is an error whatever its code, so no truncated message is signed.
pub(super) struct StreamBody {
    buffer: Arc<Mutex<BodyBuffer>>,
    flow_control: FlowControl,
    /// What remains of `Content-Length`, which `h2` enforces.
    remaining_len: Option<u64>,
}

/// Fills the buffer of a [`StreamBody`], until the stream ends or the body is dropped.
pub(super) struct BodyReceiver {
    buffer: Arc<Mutex<BodyBuffer>>,
    stream: RecvStream,
}

#[derive(Default)]
struct BodyBuffer {
    chunks: VecDeque<Bytes>,
    /// The short frames that follow `chunks`.
    joined_bytes: BytesMut,
    /// The trailers or the error, once the stream has ended.
    end: Option<Result<Option<HeaderMap>, h2::Error>>,
    is_body_dropped: bool,
    body_waker: Option<Waker>,
    receiver_waker: Option<Waker>,
}

impl StreamBody {
    /// Returns no receiver if the stream has already ended.
    pub fn new(mut stream: RecvStream, announced_len: Option<u64>) -> (Self, Option<BodyReceiver>) {
        let mut buffer = BodyBuffer::default();
        let poll = buffer.poll_stream(&mut stream, &mut Context::from_waker(Waker::noop()));
        let (buffer, flow_control) = (Arc::new(Mutex::new(buffer)), stream.flow_control().clone());
        let receiver = poll.is_pending().then(|| BodyReceiver { buffer: buffer.clone(), stream });
        (Self { buffer, flow_control, remaining_len: announced_len }, receiver)
    }
}

impl BodyBuffer {
    /// Takes all that `stream` has. Returns `Ready` at its end.
    fn poll_stream(&mut self, stream: &mut RecvStream, context: &mut Context<'_>) -> Poll<()> {
        self.end = Some(loop {
            match ready!(stream.poll_data(context)) {
                Some(Ok(chunk)) => self.push_chunk(chunk),
                Some(Err(error)) => break Err(error),
                None => break ready!(stream.poll_trailers(context)),
            }
        });
        Poll::Ready(())
    }

    fn push_chunk(&mut self, chunk: Bytes) {
        if chunk.len() < MIN_LONG_FRAME_BYTES {
            return self.joined_bytes.extend_from_slice(&chunk);
        }
        let joined_chunk = self.take_joined_chunk();
        self.chunks.extend(joined_chunk.into_iter().chain([chunk]));
    }

    fn pop_chunk(&mut self) -> Option<Bytes> {
        self.chunks.pop_front().or_else(|| self.take_joined_chunk())
    }

    fn take_joined_chunk(&mut self) -> Option<Bytes> {
        (!self.joined_bytes.is_empty()).then(|| std::mem::take(&mut self.joined_bytes).freeze())
    }

    fn has_bytes(&self) -> bool {
        !self.chunks.is_empty() || !self.joined_bytes.is_empty()
    }
}

impl Future for BodyReceiver {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let Self { buffer, stream } = self.get_mut();
        let mut buffer = buffer.lock();
        if buffer.is_body_dropped {
            return Poll::Ready(());
        }
        let poll = buffer.poll_stream(stream, context);
        buffer.receiver_waker = poll.is_pending().then(|| context.waker().clone());
        if (poll.is_ready() || buffer.has_bytes())
            && let Some(waker) = buffer.body_waker.take()
        {
            waker.wake();
        }
        poll
    }
}

/// A body that lingers in a task of its own can outlive its connection.
impl Drop for BodyReceiver {
    fn drop(&mut self) {
        let mut buffer = self.buffer.lock();
        buffer.end.get_or_insert_with(|| Err(h2::Reason::CANCEL.into()));
        if let Some(waker) = buffer.body_waker.take() {
            waker.wake();
        }
    }
}

impl Body for StreamBody {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let Self { buffer, flow_control, remaining_len } = self.get_mut();
        let mut buffer = buffer.lock();
        if let Some(chunk) = buffer.pop_chunk() {
            flow_control.release_capacity(chunk.len())?;
            *remaining_len = remaining_len.map(|len| len.saturating_sub(chunk.len() as u64));
            return Poll::Ready(Some(Ok(Frame::data(chunk))));
        }
        let Some(end) = &mut buffer.end else {
            buffer.body_waker = Some(context.waker().clone());
            return Poll::Pending;
        };
        // A failed body never reaches its end, however often it is polled.
        let next_end = if end.is_ok() { Ok(None) } else { Err(h2::Reason::CANCEL.into()) };
        Poll::Ready(std::mem::replace(end, next_end).map(|it| it.map(Frame::trailers)).transpose())
    }

    fn is_end_stream(&self) -> bool {
        let buffer = self.buffer.lock();
        !buffer.has_bytes() && matches!(buffer.end, Some(Ok(None)))
    }

    fn size_hint(&self) -> SizeHint {
        self.remaining_len.map_or_else(SizeHint::new, SizeHint::with_exact)
    }
}

/// `h2` resets an unfinished stream only once its receiver is dropped too.
impl Drop for StreamBody {
    fn drop(&mut self) {
        let mut buffer = self.buffer.lock();
        buffer.is_body_dropped = true;
        let unread_len = std::iter::from_fn(|| buffer.pop_chunk()).map(|chunk| chunk.len()).sum();
        if unread_len > 0 {
            let _ = self.flow_control.release_capacity(unread_len);
        }
        if let Some(waker) = buffer.receiver_waker.take() {
            waker.wake();
        }
    }
}
