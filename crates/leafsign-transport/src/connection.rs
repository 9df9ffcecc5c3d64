//! Framing, queueing and liveness of one established connection.
//!
//! A frame is a big-endian `u32` length and that many bytes. The length `u32::MAX` alone is a
//! keepalive, and each side starts with one.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::sync::Notify;
use tokio::time::timeout;
use tokio_rustls::TlsStream;

use crate::credentials::get_protocol_name;
use crate::{Credentials, Role};

/// Most bytes in a frame from a replica.
pub const MAX_REPLICA_FRAME_LEN: usize = 64 << 20;
/// Most bytes in a frame from a signer or an operator.
pub const MAX_CLIENT_FRAME_LEN: usize = 4 << 20;

/// Time allowed for the TCP and TLS handshakes and the greeting together.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(200);
/// A connection that delivers no byte for this long is reported as silent.
const SILENCE_THRESHOLD: Duration = Duration::from_millis(600);
/// A connection that stays silent for this long is closed.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
const KEEPALIVE: u32 = u32::MAX;
const HEADER_LEN: usize = 4;
/// The plaintext of one full TLS record.
const BUFFER_LEN: usize = 16 << 10;

/// Frames that await the writer of one connection.
pub(crate) struct SendQueue {
    state: Mutex<QueueState>,
    has_frames: Notify,
    max_frame_len: usize,
    max_byte_count: usize,
}

#[derive(Default)]
struct QueueState {
    frames: Vec<Bytes>,
    byte_count: usize,
}

impl SendQueue {
    pub fn new(sender: Role, receiver: Role) -> Self {
        Self {
            state: Mutex::default(),
            has_frames: Notify::new(),
            max_frame_len: get_max_frame_len(sender),
            max_byte_count: if receiver == Role::Signer { 16 << 20 } else { 64 << 20 },
        }
    }

    /// Queues `frame`, or drops it if the queue is full.
    pub fn push_frame(&self, frame: Bytes) {
        if frame.len() > self.max_frame_len {
            tracing::error!(len = frame.len(), self.max_frame_len, "dropped an oversized frame");
            return;
        }
        let mut state = self.state.lock();
        if state.byte_count < self.max_byte_count {
            state.byte_count += size_of::<Bytes>() + frame.len();
            state.frames.push(frame);
            drop(state);
            self.has_frames.notify_one();
        }
    }

    /// Exchanges the queued frames with `batch`, which is empty.
    fn swap_frames(&self, batch: &mut Vec<Bytes>) {
        let mut state = self.state.lock();
        std::mem::swap(&mut state.frames, batch);
        state.byte_count = 0;
    }
}

/// Exchanges frames with `peer` until the connection fails, and returns the cause.
/// `on_silence` gets `true` when the peer goes silent, and `false` when it is heard again.
pub(crate) async fn run_connection(
    stream: TlsStream<tokio::net::TcpStream>,
    peer: Role,
    credentials: &Credentials,
    queue: &SendQueue,
    on_frame: impl Fn(Bytes),
    on_silence: impl Fn(bool),
) -> io::Error {
    let (_, session) = stream.get_ref();
    if session.alpn_protocol() != Some(&get_protocol_name()) {
        return io::Error::new(io::ErrorKind::InvalidData, "the peer named no wire version");
    }
    let certificate = session.peer_certificates().expect("links use mutual TLS")[0].clone();
    let (reader, writer) = tokio::io::split(stream);
    tokio::select! {
        Err(error) = read_frames(reader, get_max_frame_len(peer), on_frame, on_silence) => error,
        Err(error) = write_frames(writer, queue) => error,
        error = credentials.wait_for_revocation(&certificate) => {
            io::Error::new(io::ErrorKind::InvalidData, error)
        }
    }
}

/// Waits for the peer's first keepalive. A TLS 1.3 client ends its handshake before the server has
/// accepted it, so only this shows that the connection works.
pub(crate) async fn receive_greeting(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
    match reader.read_u32().await? {
        KEEPALIVE => Ok(()),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "the peer sent no first keepalive")),
    }
}

fn get_max_frame_len(sender: Role) -> usize {
    match sender {
        Role::Replica(_) => MAX_REPLICA_FRAME_LEN,
        Role::Signer | Role::Operator => MAX_CLIENT_FRAME_LEN,
    }
}

async fn read_frames(
    mut reader: impl AsyncRead + Unpin,
    max_frame_len: usize,
    on_frame: impl Fn(Bytes),
    on_silence: impl Fn(bool),
) -> io::Result<Infallible> {
    let mut buffer = BytesMut::new();
    loop {
        fill_buffer(&mut reader, &mut buffer, HEADER_LEN, &on_silence).await?;
        let frame_len = match buffer.get_u32() {
            KEEPALIVE => continue,
            frame_len => frame_len as usize,
        };
        if frame_len > max_frame_len {
            let message = format!("frame_len {frame_len} exceeds max_frame_len {max_frame_len}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        fill_buffer(&mut reader, &mut buffer, frame_len, &on_silence).await?;
        let frame = buffer.split_to(frame_len).freeze();
        if frame_len > 16 * BUFFER_LEN {
            // Otherwise the connection would keep the allocation of its largest frame.
            buffer = BytesMut::from(&buffer[..]);
        }
        on_frame(frame);
    }
}

/// Reads until `buffer` holds at least `min_len` bytes.
async fn fill_buffer(
    reader: &mut (impl AsyncRead + Unpin),
    buffer: &mut BytesMut,
    min_len: usize,
    on_silence: impl Fn(bool),
) -> io::Result<()> {
    if buffer.len() < min_len {
        buffer.reserve(BUFFER_LEN.max(min_len - buffer.len()));
    }
    while buffer.len() < min_len {
        let result = match timeout(SILENCE_THRESHOLD, reader.read_buf(buffer)).await {
            Ok(result) => result,
            Err(_) => {
                on_silence(true);
                let Ok(result) = timeout(SILENCE_TIMEOUT, reader.read_buf(buffer)).await else {
                    let message = format!("the peer sent nothing for {SILENCE_TIMEOUT:?}");
                    return Err(io::Error::new(io::ErrorKind::TimedOut, message));
                };
                on_silence(false);
                result
            }
        };
        match result {
            Ok(1..) => {}
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error),
            _ => return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "closed by the peer")),
        }
    }
    Ok(())
}

/// Writes whatever is queued as one batch; it never waits for more.
async fn write_frames(
    writer: impl AsyncWrite + Unpin,
    queue: &SendQueue,
) -> io::Result<Infallible> {
    let mut writer = BufWriter::with_capacity(BUFFER_LEN, writer);
    let mut batch = Vec::new();
    writer.write_u32(KEEPALIVE).await?;
    writer.flush().await?;
    loop {
        if timeout(KEEPALIVE_INTERVAL, queue.has_frames.notified()).await.is_err() {
            writer.write_u32(KEEPALIVE).await?;
        }
        queue.swap_frames(&mut batch);
        for frame in batch.drain(..) {
            writer.write_u32(frame.len() as u32).await?;
            writer.write_all(&frame).await?;
        }
        writer.flush().await?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn rejects_oversized_frame_from_its_header() {
        let input = [&KEEPALIVE.to_be_bytes()[..], &[0, 0, 0, 2, 7, 8], &[0, 0, 0, 3]].concat();
        let frames = Mutex::new(Vec::new());
        let Err(error) = read_frames(&input[..], 2, |frame| frames.lock().push(frame), drop).await;
        assert_eq!(error.to_string(), "frame_len 3 exceeds max_frame_len 2");
        assert_eq!(frames.into_inner(), [&[7, 8][..]]);
    }

    #[test]
    fn drops_frames_past_the_queue_limit() {
        let queue = SendQueue::new(Role::Operator, Role::Signer);
        queue.push_frame(vec![0; MAX_CLIENT_FRAME_LEN + 1].into());
        let frame = Bytes::from(vec![0; 1 << 20]);
        (0..100).for_each(|_| queue.push_frame(frame.clone()));
        let mut batch = Vec::new();
        queue.swap_frames(&mut batch);
        assert_eq!(batch, vec![frame; 16]);
    }
}
