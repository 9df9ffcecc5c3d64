//! The socket of a connection, with libpq's options.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use leafsign_process::resolver::resolve_host;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpStream, UnixStream};
use tokio_util::either::Either;

use super::settings::Settings;
use crate::progress::TransferProgress;
use crate::store_url::{DEFAULT_PORT, is_socket_directory};

/// The defaults of Linux distributions' builds of libpq, and of PostgreSQL's own.
const DEFAULT_DIRECTORIES: [&str; 2] = ["/var/run/postgresql", "/tmp"];
/// Shorter than a firewall's idle timeout; the system's default is two hours.
const KEEPALIVE_IDLE: Duration = Duration::from_secs(30);
/// The kernel accepts no more unsent bytes, so that the progress of an upload shows.
const MAX_UNSENT_LEN: u32 = 64 << 10;

/// Reports the bytes that it moves.
pub(super) struct Socket {
    stream: Either<TcpStream, UnixStream>,
    progress: Arc<TransferProgress>,
}

#[derive(Clone, Debug)]
pub(super) enum Address {
    Tcp(SocketAddr),
    /// The socket's path, or a null byte and its abstract name.
    Unix(String),
}

/// Returns the host name or the address of the server, unless it has a Unix socket.
pub(super) fn find_tcp_host(settings: &Settings) -> Option<&str> {
    let host = settings.get_text("host").filter(|host| !is_socket_directory(host));
    host.or(settings.get_text("hostaddr"))
}

pub(super) fn get_port(settings: &Settings) -> u16 {
    settings.get_number("port").unwrap_or(DEFAULT_PORT)
}

pub(super) async fn list_addresses(settings: &Settings) -> io::Result<Vec<Address>> {
    let port = get_port(settings);
    let Some(host) = settings.get_text("hostaddr").or(find_tcp_host(settings)) else {
        let format_path = |directory: &str| match directory.strip_prefix('@') {
            Some(name) => format!("\0{name}/.s.PGSQL.{port}"),
            None => format!("{directory}/.s.PGSQL.{port}"),
        };
        // Anyone can create a socket in /tmp, so it is not tried on a system with the other directory.
        let [preferred, fallback] = DEFAULT_DIRECTORIES;
        let default = if Path::new(preferred).exists() { preferred } else { fallback };
        return Ok(vec![Address::Unix(format_path(settings.get_text("host").unwrap_or(default)))]);
    };
    let mut addresses = resolve_host(host).await?;
    addresses.iter_mut().for_each(|address| address.set_port(port));
    Ok(addresses.into_iter().map(Address::Tcp).collect())
}

pub(super) async fn open_socket(
    address: &Address,
    settings: &Settings,
    progress: Arc<TransferProgress>,
) -> io::Result<Socket> {
    let name_step = |error| io::Error::other(format!("error connecting to server: {error}"));
    match address {
        Address::Tcp(address) => {
            let stream = TcpStream::connect(address).await.map_err(name_step)?;
            set_tcp_options(&stream, settings)?;
            Ok(Socket { stream: Either::Left(stream), progress })
        }
        Address::Unix(path) => {
            let stream = UnixStream::connect(path).await.map_err(name_step)?;
            if let Some(expected_user) = settings.get_text("requirepeer") {
                check_peer(&stream, expected_user)?;
            }
            Ok(Socket { stream: Either::Right(stream), progress })
        }
    }
}

fn set_tcp_options(stream: &TcpStream, settings: &Settings) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(stream);
    // Without it, a buffer hides the end of an upload, which only takes more attempts.
    _ = socket.set_tcp_notsent_lowat(MAX_UNSENT_LEN);
    let get_positive = |name| settings.get_number::<u32>(name).filter(|number| *number > 0);
    let get_seconds = |name| get_positive(name).map(|seconds| Duration::from_secs(seconds.into()));
    if let Some(timeout_ms) = get_positive("tcp_user_timeout") {
        socket.set_tcp_user_timeout(Some(Duration::from_millis(timeout_ms.into())))?;
    }
    if settings.get_number("keepalives") == Some(0) {
        return Ok(());
    }
    let idle_time = get_seconds("keepalives_idle").unwrap_or(KEEPALIVE_IDLE);
    let mut keepalive = TcpKeepalive::new().with_time(idle_time);
    if let Some(interval) = get_seconds("keepalives_interval") {
        keepalive = keepalive.with_interval(interval);
    }
    if let Some(count) = get_positive("keepalives_count") {
        keepalive = keepalive.with_retries(count);
    }
    socket.set_tcp_keepalive(&keepalive)
}

fn check_peer(stream: &UnixStream, expected_user: &str) -> io::Result<()> {
    let user_id = stream.peer_cred()?.uid();
    match uzers::get_user_by_uid(user_id).is_some_and(|user| user.name() == expected_user) {
        true => Ok(()),
        false => Err(io::Error::other(format!(
            "requirepeer is {expected_user:?}, but the server runs as the user {user_id}"
        ))),
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_len = buffer.filled().len();
        let result = ready!(Pin::new(&mut self.stream).poll_read(context, buffer));
        self.progress.record_bytes(buffer.filled().len() - previous_len);
        Poll::Ready(result)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(context, bytes);
        written.map_ok(|byte_count| {
            self.progress.record_bytes(byte_count);
            byte_count
        })
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
