//! A userspace TCP proxy per link, which adds delay, bandwidth limits and silent cuts on loopback.
//!
//! A cut direction holds its bytes, as TCP would retransmit them, and closes nothing. The other
//! direction keeps flowing, for longer than it could without acknowledgements on a real network.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use tokio::io::{self, AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::WriteHalf;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};

const READ_LEN: usize = 64 << 10;
/// Reads in flight in one direction of one connection.
const MAX_CHUNK_COUNT: usize = 1024;
/// Timers fire on the next millisecond, so they are late by this much on average.
const TIMER_LATENESS: Duration = Duration::from_micros(500);

/// The proxied links between named nodes.
#[derive(Default)]
pub struct Network {
    directions: Mutex<Vec<Direction>>,
}

struct Direction {
    sender: String,
    receiver: String,
    is_cut: watch::Sender<bool>,
    bandwidth: Arc<AtomicU64>,
}

#[derive(Clone)]
struct Path {
    delay: Duration,
    is_cut: watch::Receiver<bool>,
    /// Bytes per second of each connection; 0 is unlimited.
    bandwidth: Arc<AtomicU64>,
}

impl Network {
    /// Returns the address at which node `from` reaches node `to`, which listens on `target`.
    /// The proxy runs until `runtime` shuts down.
    pub fn add_link(
        &self,
        runtime: &Runtime,
        from: &str,
        to: &str,
        target: SocketAddr,
        round_trip: Duration,
    ) -> SocketAddr {
        let paths = [(from, to), (to, from)].map(|(sender, receiver)| {
            let (is_cut, cut_receiver) = watch::channel(false);
            let bandwidth = Arc::<AtomicU64>::default();
            self.directions.lock().push(Direction {
                sender: sender.into(),
                receiver: receiver.into(),
                is_cut,
                bandwidth: bandwidth.clone(),
            });
            Path {
                delay: (round_trip / 2).saturating_sub(TIMER_LATENESS),
                is_cut: cut_receiver,
                bandwidth,
            }
        });
        let listener = runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)));
        let listener = listener.expect("a loopback port is free");
        let address = listener.local_addr().expect("the listener is bound");
        runtime.spawn(async move {
            loop {
                let (client, _) =
                    listener.accept().await.expect("the limit on open files suffices");
                tokio::spawn(relay_connection(client, target, paths.clone()));
            }
        });
        address
    }

    /// Cuts exactly the directions for which `is_cut(sender, receiver)` holds, and heals the others.
    pub fn set_cuts(&self, is_cut: impl Fn(&str, &str) -> bool) {
        for direction in self.directions.lock().iter() {
            direction.is_cut.send_replace(is_cut(&direction.sender, &direction.receiver));
        }
    }

    /// Limits each direction to `get_bandwidth(sender, receiver)` bytes per second. The excess
    /// queues, as in TCP's send buffer.
    pub fn set_bandwidth(&self, get_bandwidth: impl Fn(&str, &str) -> Option<u64>) {
        for Direction { sender, receiver, bandwidth, .. } in self.directions.lock().iter() {
            bandwidth.store(get_bandwidth(sender, receiver).unwrap_or(0), Ordering::Relaxed);
        }
    }

    /// Cuts every link between one of `nodes` and a node outside them, in both directions.
    pub fn isolate_nodes(&self, nodes: &[&str]) {
        self.set_cuts(|sender, receiver| nodes.contains(&sender) != nodes.contains(&receiver));
    }

    pub fn heal_links(&self) {
        self.set_cuts(|_, _| false);
    }
}

impl Path {
    async fn wait_until_open(&mut self) -> io::Result<()> {
        self.is_cut.wait_for(|is_cut| !is_cut).await.map(drop).map_err(io::Error::other)
    }
}

async fn relay_connection(
    mut client: TcpStream,
    target: SocketAddr,
    paths: [Path; 2],
) -> io::Result<()> {
    let [mut forward, mut backward] = paths;
    // The TCP handshake needs both directions, and one round trip.
    let complete_handshake = async {
        for path in [&mut forward, &mut backward] {
            sleep(path.delay).await;
            path.wait_until_open().await?;
        }
        io::Result::Ok(())
    };
    let mut early_bytes = Vec::new();
    tokio::select! {
        result = complete_handshake => result?,
        // An attempt that the client abandons never reaches the server.
        result = client.read_to_end(&mut early_bytes) => return result.map(drop),
    }
    let mut server = TcpStream::connect(target).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((client_reader, client_writer), (server_reader, server_writer)) =
        (client.split(), server.split());
    tokio::join!(
        relay_bytes(early_bytes.as_slice().chain(client_reader), server_writer, forward),
        relay_bytes(server_reader, client_writer, backward)
    );
    Ok(())
}

/// The end of the stream, or an error, is delayed and held like data.
async fn relay_bytes(
    mut reader: impl AsyncRead + Unpin,
    mut writer: WriteHalf<'_>,
    mut path: Path,
) {
    let (sender, mut receiver) = mpsc::channel::<(Instant, Bytes)>(MAX_CHUNK_COUNT);
    let delay = path.delay;
    let read_chunks = async {
        let mut buffer = BytesMut::new();
        loop {
            if buffer.capacity() < READ_LEN / 4 {
                buffer.reserve(READ_LEN);
            }
            let is_end = reader.read_buf(&mut buffer).await.unwrap_or(0) == 0;
            if sender.send((Instant::now() + delay, buffer.split().freeze())).await.is_err()
                || is_end
            {
                return std::future::pending().await;
            }
        }
    };
    let write_chunks = async {
        let mut due_at = Instant::now();
        while let Some((arrival_time, chunk)) = receiver.recv().await {
            let transfer_ns = (chunk.len() as u64 * 1_000_000_000)
                .checked_div(path.bandwidth.load(Ordering::Relaxed));
            due_at = due_at.max(arrival_time) + Duration::from_nanos(transfer_ns.unwrap_or(0));
            if due_at > Instant::now() {
                sleep_until(due_at).await;
            }
            path.wait_until_open().await?;
            if chunk.is_empty() {
                break;
            }
            writer.write_all(&chunk).await?;
        }
        writer.shutdown().await
    };
    tokio::select! {
        () = read_chunks => {}
        // After a write error, the opposite direction reads the same error and passes it on.
        _ = write_chunks => {}
    }
}

#[cfg(test)]
mod tests {
    use std::io::{ErrorKind, Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    fn receive_byte(stream: &mut TcpStream, timeout_ms: u64) -> Result<u8, ErrorKind> {
        stream.set_read_timeout(Some(Duration::from_millis(timeout_ms))).unwrap();
        let mut byte = [0];
        stream.read_exact(&mut byte).map(|()| byte[0]).map_err(|error| error.kind())
    }

    #[test]
    fn delays_and_holds_each_direction() {
        let runtime = Runtime::new().unwrap();
        let network = Network::default();
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let address = network.add_link(
            &runtime,
            "a",
            "b",
            listener.local_addr().unwrap(),
            Duration::from_millis(81),
        );
        let mut client = TcpStream::connect(address).unwrap();
        client.write_all(&[0]).unwrap();
        let (mut server, _) = listener.accept().unwrap();
        assert_eq!(receive_byte(&mut server, 30_000), Ok(0));

        let start = Instant::now();
        client.write_all(&[1]).unwrap();
        assert_eq!(receive_byte(&mut server, 30_000), Ok(1));
        assert!(start.elapsed() >= Duration::from_millis(40));

        network.set_bandwidth(|sender, _| (sender == "a").then_some(10));
        let start = Instant::now();
        client.write_all(&[1]).unwrap();
        assert_eq!(receive_byte(&mut server, 30_000), Ok(1));
        assert!(start.elapsed() >= Duration::from_millis(140));

        network.set_cuts(|sender, _| sender == "a");
        client.write_all(&[2]).unwrap();
        server.write_all(&[3]).unwrap();
        assert_eq!(receive_byte(&mut client, 30_000), Ok(3));
        drop(client);
        assert_eq!(receive_byte(&mut server, 300), Err(ErrorKind::WouldBlock));

        network.heal_links();
        assert_eq!(receive_byte(&mut server, 30_000), Ok(2));
        assert_eq!(receive_byte(&mut server, 30_000), Err(ErrorKind::UnexpectedEof));
    }
}
