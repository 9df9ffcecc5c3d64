//! A TCP proxy that loses its open connections silently, as a firewall that restarts does.

use std::net::SocketAddr;

use tokio::net::TcpStream;
use tokio::sync::watch;

use crate::mock_server::{ANY_LOOPBACK_PORT, MockServer};

pub struct Firewall {
    pub server: MockServer,
    target: SocketAddr,
    drop_signal: watch::Sender<()>,
}

impl Firewall {
    pub fn start(target: SocketAddr) -> Self {
        let drop_signal = watch::Sender::new(());
        let sender = drop_signal.clone();
        let server = MockServer::serve_tcp(ANY_LOOPBACK_PORT, move |mut client| {
            let mut receiver = sender.subscribe();
            async move {
                let mut server = TcpStream::connect(target).await?;
                server.set_nodelay(true)?;
                tokio::select! {
                    biased;
                    _ = receiver.changed() => std::future::pending().await,
                    result = tokio::io::copy_bidirectional(&mut client, &mut server) => result,
                }
            }
        });
        Self { server, target, drop_signal }
    }

    /// Returns `url` with the firewall's address in place of the target's.
    pub fn redirect_url(&self, url: &str) -> String {
        url.replace(&self.target.to_string(), &self.server.address.to_string())
    }

    /// The open connections stay open, and forward nothing more. New connections work.
    pub fn drop_connections(&self) {
        self.drop_signal.send_replace(());
    }
}
