//! TCP sockets of links. See journal/links.md.

use std::io;
use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use leafsign_process::listener::create_socket;
use tokio::net::{TcpSocket, TcpStream};

/// Below BBR's 10 s, even if an idle connection handles it a keepalive late.
pub(crate) const BBR_RESTART_INTERVAL: Duration = Duration::from_secs(8);
/// With the headers of IPv6 and TCP, it is IPv6's least MTU of 1,280 bytes.
const SHORT_SEGMENT_LEN: u32 = 1220;
const RECEIVE_BUFFER_LEN: u32 = 4 << 20;
#[cfg(target_os = "linux")]
const MAX_UNSENT_LEN: u32 = 128 << 10;

/// A fixed size is capped by `rmem_max`, which may be lower than what the kernel's own tuning reaches.
static ALLOWS_RECEIVE_BUFFER: LazyLock<bool> = LazyLock::new(|| {
    let limit = std::fs::read_to_string("/proc/sys/net/core/rmem_max").unwrap_or_default();
    limit.trim().parse().is_ok_and(|limit: u32| limit >= RECEIVE_BUFFER_LEN)
});

/// Returns a socket for a link, or for a listener whose connections inherit its options.
pub(crate) fn create_link_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = create_socket(address)?;
    // Bytes in the socket's buffer can no longer be passed by a frame of a higher priority.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_LEN)?;
    // After a failover, a link that was idle carries the whole backlog. Its receive window grows by
    // one step per round trip, unless the buffer had its full size before the handshake.
    if *ALLOWS_RECEIVE_BUFFER {
        socket.set_recv_buffer_size(RECEIVE_BUFFER_LEN)?;
    }
    socket.set_nodelay(true)?;
    Ok(socket)
}

/// Starts the socket's congestion control anew if that is BBR, and keeps its window.
///
/// After 10 s without a new least round trip, BBR sends only 4 packets per round trip for 200 ms,
/// which delays the log and heartbeats. Reno has no such pause, but cannot carry the log at 0.1% loss.
pub(crate) fn restart_bbr(stream: &TcpStream) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        let socket = socket2::SockRef::from(stream);
        let name = socket.tcp_congestion()?;
        // Every process may choose Reno and the host's default, unless a sandbox forbids both.
        if name.starts_with(b"bbr") && socket.set_tcp_congestion(b"reno").is_ok() {
            let _ = socket.set_tcp_congestion(&name);
        }
    }
    Ok(())
}

/// Where and how one attempt connects.
pub(crate) struct Route {
    pub addresses: Vec<SocketAddr>,
    /// For a path that drops long packets without an ICMP error. It applies to both directions.
    pub has_short_segments: bool,
}

/// Connects to the first of the route's addresses that accepts.
pub(crate) async fn connect_link(route: &Route) -> io::Result<TcpStream> {
    let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
    for &address in &route.addresses {
        result = async {
            let socket = create_link_socket(address)?;
            if route.has_short_segments {
                socket2::SockRef::from(&socket).set_tcp_mss(SHORT_SEGMENT_LEN)?;
            }
            socket.connect(address).await
        }
        .await;
        if result.is_ok() {
            break;
        }
    }
    result
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use leafsign_process::listener::listen_on;

    #[tokio::test]
    async fn both_ends_have_the_link_options() {
        let listener = listen_on("127.0.0.1:0", create_link_socket).unwrap();
        let closed_address = "127.0.0.1:0".parse().unwrap();
        let addresses = vec![closed_address, listener.local_addr().unwrap()];
        let client = connect_link(&Route { addresses, has_short_segments: false }).await.unwrap();
        let (server, _) = listener.accept().await.unwrap();
        for stream in [client, server] {
            let socket = socket2::SockRef::from(&stream);
            assert!(socket.tcp_nodelay().unwrap());
            assert_eq!(socket.tcp_notsent_lowat().unwrap(), MAX_UNSENT_LEN);
            let has_buffer = socket.recv_buffer_size().unwrap() >= RECEIVE_BUFFER_LEN as usize;
            assert_eq!(has_buffer, *ALLOWS_RECEIVE_BUFFER);
        }
    }
}
