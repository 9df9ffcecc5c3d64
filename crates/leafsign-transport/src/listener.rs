//! The accept loop for connections that are not authenticated yet.

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::{AbortHandle, JoinSet};

use crate::socket::create_socket;

const BACKLOG_LEN: u32 = 4096;
const ACCEPT_ERROR_DELAY: Duration = Duration::from_millis(50);

/// Listens on the first address of `listen`. An error names the address.
pub fn bind_listener(listen: impl ToSocketAddrs) -> io::Result<TcpListener> {
    listen_on(listen, create_socket)
}

pub(crate) fn listen_on(
    listen: impl ToSocketAddrs,
    create_socket: fn(SocketAddr) -> io::Result<TcpSocket>,
) -> io::Result<TcpListener> {
    let address = listen.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = create_socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address).and_then(|()| socket.listen(BACKLOG_LEN)).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
    })
}

/// Runs `handle_socket` for each connection. Past `max_task_count` the oldest is cancelled, so
/// idle connections cannot lock out new ones.
pub(crate) async fn accept_connections<F: Future<Output = ()> + Send + 'static>(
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
