//! One TLS stream of a connection, with its buffers.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

/// The plaintext of one full TLS record.
const READ_LEN: usize = 16 << 10;
/// Bytes to send on each path before the other work gets a turn.
pub(crate) const BATCH_BYTES: usize = 60 << 10;
const EXPORTER_LABEL: &[u8] = b"EXPORTER-leafsign-control-stream";

/// The first bytes of a control stream, which name its connection. They are exported from the TLS
/// session of the main stream (RFC 8446, 7.5), so only its two ends know them.
pub(crate) type PairingToken = [u8; 32];

pub(crate) struct Stream {
    pub tls: TlsStream<TcpStream>,
    input: BytesMut,
    /// Records, of which `tls` has taken `written_len` bytes.
    output: Vec<u8>,
    written_len: usize,
}

impl Stream {
    pub fn new(tls: TlsStream<TcpStream>) -> Self {
        Self { tls, input: BytesMut::new(), output: Vec::new(), written_len: 0 }
    }

    pub fn export_pairing_token(&self) -> PairingToken {
        let token = PairingToken::default();
        match &self.tls {
            TlsStream::Client(tls) => {
                tls.get_ref().1.export_keying_material(token, EXPORTER_LABEL, None)
            }
            TlsStream::Server(tls) => {
                tls.get_ref().1.export_keying_material(token, EXPORTER_LABEL, None)
            }
        }
        .expect("the handshake is complete")
    }

    /// Waits until [`Self::take_input`] has bytes.
    pub fn poll_input(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !self.input.is_empty() {
            return Poll::Ready(Ok(()));
        }
        if self.input.capacity() < READ_LEN / 4 {
            self.input.reserve(READ_LEN);
        }
        Poll::Ready(match ready!(pin!(self.tls.read_buf(&mut self.input)).poll(context)) {
            Ok(1..) => Ok(()),
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error),
            _ => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "closed by the peer")),
        })
    }

    pub fn take_input(&mut self) -> Bytes {
        self.input.split().freeze()
    }

    /// Writes one batch of records from `append_record`, which returns whether it had one. It takes
    /// them only once the socket has the previous batch, so that a later frame of a higher priority
    /// can still pass a backlog.
    pub fn poll_write(
        &mut self,
        context: &mut Context<'_>,
        has_progress: &mut bool,
        mut append_record: impl FnMut(&mut Vec<u8>) -> bool,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_flush(context))?;
        while self.output.len() < BATCH_BYTES && append_record(&mut self.output) {
            *has_progress = true;
        }
        self.poll_flush(context)
    }

    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.output.is_empty() {
            return Poll::Ready(Ok(()));
        }
        while self.written_len < self.output.len() {
            let rest = &self.output[self.written_len..];
            self.written_len += ready!(Pin::new(&mut self.tls).poll_write(context, rest))?;
        }
        ready!(Pin::new(&mut self.tls).poll_flush(context))?;
        self.output.clear();
        self.written_len = 0;
        Poll::Ready(Ok(()))
    }
}
