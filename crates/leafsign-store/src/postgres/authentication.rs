//! The parameter `require_auth`, which `tokio-postgres` lacks.
//!
//! The server's first message names the method of authentication. A filter on the stream fails
//! before the driver answers it, so a refused method never receives the password.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures_util::future::{MapOk, TryFutureExt};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_postgres::tls::{ChannelBinding, TlsConnect, TlsStream};

use crate::libpq_parameters::METHODS;

/// A message's type, its length, and the code of a request for authentication.
const HEADER_BYTES: usize = 9;

/// The codes of the allowed methods. `None` allows all.
pub(super) type AllowedMethods = Option<Vec<u32>>;

/// A stream, or a TLS connector whose stream gets the filter.
pub(super) struct MethodFilter<T> {
    inner: T,
    /// `None` once the check is over.
    allowed_methods: AllowedMethods,
    header: Vec<u8>,
}

impl<T> MethodFilter<T> {
    pub fn new(inner: T, allowed_methods: AllowedMethods) -> Self {
        Self { inner, allowed_methods, header: Vec::new() }
    }

    fn check_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        let Some(allowed_methods) = &self.allowed_methods else { return Ok(()) };
        self.header.extend_from_slice(bytes);
        // `N` declines TLS. The driver fails on any later message before the request but an error.
        let header = self.header.strip_prefix(b"N").unwrap_or(&self.header);
        match header.first() {
            Some(b'R') if header.len() >= HEADER_BYTES => {
                let code = u32::from_be_bytes(*header[5..].first_chunk().expect("9 bytes"));
                if !allowed_methods.contains(&code) {
                    let method = METHODS.iter().find(|(_, known_code)| *known_code == Some(code));
                    let name = method.map_or("unknown", |(name, _)| name);
                    return Err(io::Error::other(format!(
                        "require_auth does not allow the server's method of authentication, {name}"
                    )));
                }
            }
            Some(b'R') | None => return Ok(()),
            // An error, or the start of TLS, whose plaintext has a filter of its own.
            Some(b'E' | b'S' | 0x15 | 0x16) => {}
            Some(_) => return Err(io::Error::other("the server's first message is unexpected")),
        }
        self.allowed_methods = None;
        Ok(())
    }
}

impl<S, T: TlsConnect<S>> TlsConnect<S> for MethodFilter<T> {
    type Stream = MethodFilter<T::Stream>;
    type Error = T::Error;
    type Future = MapOk<T::Future, Box<dyn FnOnce(T::Stream) -> Self::Stream + Send>>;

    fn connect(self, stream: S) -> Self::Future {
        let Self { inner, allowed_methods, .. } = self;
        inner.connect(stream).map_ok(Box::new(|stream| MethodFilter::new(stream, allowed_methods)))
    }
}

impl<T: TlsStream + Unpin> TlsStream for MethodFilter<T> {
    fn channel_binding(&self) -> ChannelBinding {
        self.inner.channel_binding()
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for MethodFilter<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let offset = buffer.filled().len();
        ready!(Pin::new(&mut self.inner).poll_read(context, buffer))?;
        Poll::Ready(self.check_bytes(&buffer.filled()[offset..]))
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for MethodFilter<T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.inner).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::libpq_parameters::parse_methods;

    #[test]
    fn checks_a_request_that_arrives_byte_by_byte() {
        for (prefix, code, is_allowed) in [("", 10, true), ("", 3, false), ("N", 0, false)] {
            let mut filter = MethodFilter::new((), parse_methods("!password,!none").ok());
            let bytes = [prefix.as_bytes(), &[b'R', 0, 0, 0, 8, 0, 0, 0, code]].concat();
            let result = bytes.chunks(1).try_for_each(|byte| filter.check_bytes(byte));
            assert_eq!(result.is_ok(), is_allowed, "code {code}");
        }
    }
}
