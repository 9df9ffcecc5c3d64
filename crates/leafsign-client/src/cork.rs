//! Joins the writes of a connection, below TLS. hyper queues a request's body only after it has
//! flushed the head, so every request would take two packets, and the end of the handshake a third.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf};

/// One TLS record. A full buffer is written without a flush.
const BUFFER_BYTES: usize = 16 << 10;

/// A stream that flushes only once the runtime's other ready tasks have had a turn, and added nothing.
pub(crate) struct Cork<S> {
    stream: BufWriter<S>,
    /// The bytes in the buffer at the latest call of `poll_flush`.
    deferred_bytes: usize,
    /// Until [`Self::end_handshake`], only a read flushes. The last flight, which expects no answer,
    /// therefore leaves with the first request.
    is_handshaking: bool,
}

impl<S: AsyncWrite> Cork<S> {
    pub fn new(stream: S) -> Self {
        Self {
            stream: BufWriter::with_capacity(BUFFER_BYTES, stream),
            deferred_bytes: 0,
            is_handshaking: true,
        }
    }

    pub fn end_handshake(&mut self) {
        self.is_handshaking = false;
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Cork<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.is_handshaking {
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        }
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Cork<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.is_handshaking {
            return Poll::Ready(Ok(()));
        }
        let buffered_bytes = self.stream.buffer().len();
        if buffered_bytes > self.deferred_bytes {
            self.deferred_bytes = buffered_bytes;
            // The first poll of this future schedules the task after the ready ones.
            ready!(pin!(tokio::task::yield_now()).poll(context));
        }
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        self.deferred_bytes = 0;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use http_body_util::Full;
    use hyper_util::rt::{TokioExecutor, TokioIo};
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn end_of_handshake_and_head_and_body_of_a_request_leave_together() {
        let (stream, mut peer) = duplex(BUFFER_BYTES);
        let read_once = tokio::spawn(async move {
            let mut bytes = Vec::with_capacity(BUFFER_BYTES);
            peer.read_buf(&mut bytes).await.unwrap();
            bytes
        });
        let mut cork = Cork::new(stream);
        cork.write_all(b"finished").await.unwrap();
        cork.flush().await.unwrap();
        tokio::task::yield_now().await;
        cork.end_handshake();
        let stream = TokioIo::new(cork);
        let (mut sender, connection) =
            hyper::client::conn::http2::handshake(TokioExecutor::new(), stream).await.unwrap();
        tokio::spawn(connection);
        let request =
            http::Request::post("https://signer/").body(Full::new(Bytes::from("message")));
        let _response = sender.send_request(request.unwrap());
        let bytes = read_once.await.unwrap();
        assert!(bytes.starts_with(b"finished") && bytes.ends_with(b"message"));
    }
}
