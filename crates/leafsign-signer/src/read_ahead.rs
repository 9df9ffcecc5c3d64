//! Reads a busy socket in long blocks, since rustls reads only 4 KiB per system call. A `BufReader`
//! would keep its buffer for the life of every connection.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};

const BLOCK_BYTES: usize = 64 << 10;

/// It holds a block only until the block's last byte is consumed.
#[derive(Default)]
pub(crate) struct ReadAhead {
    block: BytesMut,
    /// Whether the previous read filled the caller's buffer.
    expects_more: bool,
}

impl ReadAhead {
    pub fn poll_read(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.block.is_empty() && std::mem::take(&mut self.expects_more) {
            let mut block = BytesMut::with_capacity(BLOCK_BYTES);
            ready!(pin!(socket.read_buf(&mut block)).poll(context))?;
            self.block = block;
        } else if self.block.is_empty() {
            ready!(Pin::new(socket).poll_read(context, buffer))?;
        }
        let byte_count = self.block.len().min(buffer.remaining());
        buffer.put_slice(&self.block[..byte_count]);
        self.block.advance(byte_count);
        if self.block.is_empty() {
            self.block = BytesMut::new();
        }
        self.expects_more = buffer.remaining() == 0;
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    #[test]
    fn returns_every_byte_in_order_with_few_reads_and_frees_its_block() {
        let expected: Vec<u8> = (0..200_000u32).map(|index| (index % 251) as u8).collect();
        let (mut socket, mut read_ahead) = (&expected[..], ReadAhead::default());
        let (mut received, mut socket_lens) = (Vec::new(), Vec::new());
        while received.len() < expected.len() {
            let mut bytes = [0; 4000];
            let (context, buffer) =
                (&mut Context::from_waker(Waker::noop()), &mut ReadBuf::new(&mut bytes));
            assert!(read_ahead.poll_read(&mut socket, context, buffer).is_ready());
            assert!(!buffer.filled().is_empty());
            received.extend_from_slice(buffer.filled());
            socket_lens.push(socket.len());
        }
        assert_eq!(received, expected);
        socket_lens.dedup();
        assert!(socket_lens.len() <= 6, "{socket_lens:?}");
        assert_eq!(read_ahead.block.capacity(), 0);
    }
}
