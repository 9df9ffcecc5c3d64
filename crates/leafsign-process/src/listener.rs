//! The accept loop for connections that are not authenticated yet.

use std::collections::VecDeque;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::{AbortHandle, JoinSet};

const BACKLOG_COUNT: u32 = 4096;
const ACCEPT_ERROR_DELAY: Duration = Duration::from_millis(50);

/// Listens on the first address of `listen`; `[::]` accepts IPv4 too. An error names the address.
pub fn bind_listener(listen: impl ToSocketAddrs) -> io::Result<TcpListener> {
    listen_on(listen, create_socket)
}

/// Returns a TCP socket of the family of `address`.
pub fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

/// Like [`bind_listener`], on a socket from `create_socket`.
pub fn listen_on(
    listen: impl ToSocketAddrs,
    create_socket: fn(SocketAddr) -> io::Result<TcpSocket>,
) -> io::Result<TcpListener> {
    let address = listen.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let is_dual_stack = address.ip() == Ipv6Addr::UNSPECIFIED;
    let socket = match create_socket(address) {
        // The kernel has no IPv6.
        Err(_) if is_dual_stack => {
            return listen_on((Ipv4Addr::UNSPECIFIED, address.port()), create_socket);
        }
        result => result?,
    };
    if is_dual_stack {
        socket2::SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.set_reuseaddr(true)?;
    socket.bind(address).and_then(|()| socket.listen(BACKLOG_COUNT)).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
    })
}

/// Runs `handle_socket` for each connection. Past `max_task_count` the oldest is cancelled, so
/// idle connections cannot lock out new ones.
pub async fn accept_connections<F: Future<Output = ()> + Send + 'static>(
    listener: TcpListener,
    max_task_count: usize,
    handle_socket: impl Fn(TcpStream, SocketAddr) -> F,
) {
    let mut tasks = JoinSet::new();
    let mut handles = VecDeque::<AbortHandle>::new();
    loop {
        match listener.accept().await {
            Ok((socket, address)) => {
                while tasks.try_join_next().is_some() {}
                handles.retain(|handle| !handle.is_finished());
                if handles.len() >= max_task_count
                    && let Some(oldest) = handles.pop_front()
                {
                    oldest.abort();
                    // Its descriptor stays open until the runtime has dropped the task.
                    tasks.join_next().await;
                }
                handles.push_back(tasks.spawn(handle_socket(socket, address)));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_ERROR_DELAY).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn unspecified_ipv6_address_accepts_both_families_or_else_ipv4() {
        let get_port = |listener: &TcpListener| listener.local_addr().unwrap().port();
        let listener = bind_listener("[::]:0").unwrap();
        for host in ["127.0.0.1", "::1"] {
            TcpStream::connect((host, get_port(&listener))).await.unwrap();
        }
        let create_ipv4_socket = |address: SocketAddr| match address {
            SocketAddr::V4(_) => TcpSocket::new_v4(),
            SocketAddr::V6(_) => Err(io::ErrorKind::Unsupported.into()),
        };
        let listener = listen_on("[::]:0", create_ipv4_socket).unwrap();
        TcpStream::connect(("127.0.0.1", get_port(&listener))).await.unwrap();
    }
}
