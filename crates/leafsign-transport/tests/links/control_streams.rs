//! A link between replicas, through a proxy that carries only TCP.

use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::task::{AbortHandle, JoinHandle};

use super::*;

const CLIENT: Address = Address::Replica(Slot(1));
/// The proxy forwards this many bytes in each direction of a connection, and holds the rest.
const MAX_FORWARDED_LEN: u64 = 256 << 10;

struct ProxiedLink {
    server: Server,
    link: Link,
    server_frames: mpsc::UnboundedReceiver<(Address, Bytes)>,
    link_frames: mpsc::UnboundedReceiver<Bytes>,
    proxy: Arc<Proxy>,
    acceptor: JoinHandle<()>,
}

#[derive(Default)]
struct Proxy {
    /// Each connection's task, and the sender that pauses it.
    connections: Mutex<Vec<(AbortHandle, watch::Sender<bool>)>>,
    /// Directions that have reached `MAX_FORWARDED_LEN`.
    blocked_count: AtomicUsize,
}

impl Proxy {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener, target: SocketAddr) {
        while let Ok((mut client, _)) = listener.accept().await {
            let (proxy, (pause, mut is_paused)) = (self.clone(), watch::channel(false));
            let task = tokio::spawn(async move {
                let mut upstream = TcpStream::connect(target).await.unwrap();
                let (client_reader, client_writer) = client.split();
                let (server_reader, server_writer) = upstream.split();
                tokio::select! {
                    () = proxy.forward_bytes(client_reader, server_writer) => {}
                    () = proxy.forward_bytes(server_reader, client_writer) => {}
                    _ = is_paused.changed() => std::future::pending().await,
                }
            });
            self.connections.lock().push((task.abort_handle(), pause));
        }
    }

    async fn forward_bytes(
        &self,
        reader: impl AsyncRead + Unpin,
        mut writer: impl AsyncWrite + Unpin,
    ) {
        let result = tokio::io::copy(&mut reader.take(MAX_FORWARDED_LEN), &mut writer).await;
        if result.is_ok_and(|len| len == MAX_FORWARDED_LEN) {
            self.blocked_count.fetch_add(1, Ordering::Relaxed);
            std::future::pending().await
        }
    }

    /// Waits until the attempts that the link did not need are closed.
    async fn wait_for_two_connections(&self) {
        wait_until(|| {
            let mut connections = self.connections.lock();
            connections.retain(|(task, _)| !task.is_finished());
            connections.len() == 2
        })
        .await;
    }
}

impl ProxiedLink {
    async fn connect(authority: &TestAuthority) -> Self {
        let (server, server_frames) = start_server(authority.load_credentials(REPLICA_0));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let credentials = authority.load_credentials(Role::Replica(Slot(1)));
        let (link, link_frames) = start_link(listener.local_addr().unwrap(), credentials);
        let proxy = Arc::new(Proxy::default());
        let acceptor =
            tokio::spawn(proxy.clone().accept_connections(listener, server.get_local_address()));
        wait_until(|| link.is_connected()).await;
        let mut fixture = Self { server, link, server_frames, link_frames, proxy, acceptor };
        assert!(fixture.exchange_control_frames().await);
        fixture
    }

    /// Returns whether a new frame passed each way before the link went down.
    async fn exchange_control_frames(&mut self) -> bool {
        let frame = Bytes::from(fastrand::u64(..).to_string());
        let (mut has_request, mut has_reply) = (false, false);
        wait_until(|| {
            self.link.send(frame.clone(), Priority::Control);
            self.server.send(CLIENT, frame.clone(), Priority::Control);
            let mut requests = std::iter::from_fn(|| self.server_frames.try_recv().ok());
            has_request |= requests.any(|request| request == (CLIENT, frame.clone()));
            has_reply |=
                std::iter::from_fn(|| self.link_frames.try_recv().ok()).any(|reply| reply == frame);
            has_request && has_reply || !self.link.is_connected()
        })
        .await;
        has_request && has_reply
    }
}

#[tokio::test]
async fn control_frames_pass_log_bytes_that_are_already_sent() {
    let authority = TestAuthority::new();
    // The link closes 2 s after its log stalls, which on a slow machine can precede the exchange.
    let start_time = std::time::Instant::now();
    while start_time.elapsed() < TIMEOUT {
        let mut fixture = ProxiedLink::connect(&authority).await;
        fixture.proxy.wait_for_two_connections().await;
        // Otherwise a replacement of the silent connection could deliver the frames.
        fixture.acceptor.abort();
        let frame = Bytes::from(vec![0; 2 * MAX_FORWARDED_LEN as usize]);
        fixture.link.send(frame.clone(), Priority::Log);
        fixture.server.send(CLIENT, frame, Priority::Log);
        let is_blocked = || fixture.proxy.blocked_count.load(Ordering::Relaxed) == 2;
        wait_until(|| is_blocked() || !fixture.link.is_connected()).await;
        if is_blocked() && fixture.exchange_control_frames().await {
            return;
        }
    }
    panic!("no control frame passed the log");
}

#[tokio::test]
async fn closing_either_stream_resets_both_ends() {
    let authority = TestAuthority::new();
    for index in 0..2 {
        let fixture = ProxiedLink::connect(&authority).await;
        fixture.proxy.wait_for_two_connections().await;
        fixture.acceptor.abort();
        fixture.proxy.connections.lock()[index].0.abort();
        wait_until(|| fixture.link.get_last_error().is_some() && !fixture.link.is_connected())
            .await;
        assert_no_silence_timeout(&fixture.link);
        wait_until(|| fixture.server.get_connection_count() == 0).await;
    }
}

#[tokio::test]
async fn replaces_a_connection_if_either_stream_goes_silent() {
    let authority = TestAuthority::new();
    for index in 0..2 {
        let mut fixture = ProxiedLink::connect(&authority).await;
        fixture.proxy.wait_for_two_connections().await;
        let first_number = fixture.link.get_connection_number();
        fixture.proxy.connections.lock()[index].1.send_replace(true);
        wait_until(|| fixture.link.get_connection_number() > first_number).await;
        assert_no_silence_timeout(&fixture.link);
        assert!(fixture.exchange_control_frames().await);
    }
}
