//! One pinned signer's capacity, its recovery from pauses, and its goodput at three times that
//! capacity. The clients have no retry budget: they cancel an attempt after 500 ms, and retry.
//! Linux only. The clients need about ten further cores.
//!
//! `cargo bench -p leafsign --bench overload -- --cores 0,1`

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::Parser;
use h2::client::SendRequest;
use leafsign_client::{Client, ClientConfig};
use leafsign_protocol::http::CreateKeyBody;
use leafsign_protocol::limits::ATTEMPT_TIMEOUT;
use leafsign_testkit::cluster::Cluster;
use leafsign_testkit::pinned_signer;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

const KEY: &str = "overload";
const WARM_UP_TIME: Duration = Duration::from_secs(5);
/// How long the load continues after a pause.
const RECOVERY_TIME: Duration = Duration::from_secs(7);
const REFUSAL_BACKOFF: Duration = Duration::from_millis(20);
const CONCURRENCY_PER_CORE: usize = 128;
/// With fewer connections, requests would queue in the clients for a free HTTP/2 stream.
const CONNECTION_COUNT: usize = 32;
const VERIFICATION_INTERVAL: u64 = 64;

#[derive(Parser)]
struct Args {
    /// The cores of the signer; everything else runs on the other cores
    #[arg(long, value_delimiter = ',', default_value = "0,1")]
    cores: Vec<usize>,
    #[arg(long, default_value = env!("CARGO_BIN_EXE_leafsign"))]
    binary: String,
    /// Send each attempt on a new connection, with HTTP/1.1
    #[arg(long)]
    new_connections: bool,
    /// Measured time of the capacity and of the goodput; it should span several trees
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// How long all replicas, and then the signer, are stopped, at 69% of the capacity
    #[arg(long, value_delimiter = ',', num_args = 0.., default_value = "900,3000")]
    pauses_ms: Vec<u64>,
    /// Attempts per call at three times the capacity
    #[arg(long, default_value_t = 3)]
    attempts: u64,
    /// Attempts per call around a pause
    #[arg(long, default_value_t = 40)]
    pause_attempts: u64,
    /// Passed by cargo
    #[arg(long, hide = true)]
    bench: bool,
}

struct Load {
    /// A general HTTP client would be the bottleneck. Empty if each attempt
    /// has a new connection.
    connections: Vec<Mutex<SendRequest<Bytes>>>,
    connector: TlsConnector,
    config: ClientConfig,
    public_key: Bytes,
    next_request_number: AtomicU64,
}

/// A call's scheduled time and, unless it failed, the time of its answer.
type Call = (Instant, Option<Instant>);

fn main() -> Result<()> {
    let args = Args::parse();
    let cluster = pinned_signer::start_cluster(&args.binary, &args.cores, "");
    tokio::runtime::Runtime::new()?.block_on(run_phases(&args, &cluster))
}

async fn run_phases(args: &Args, cluster: &Cluster) -> Result<()> {
    let config = ClientConfig::load(cluster.get_client_config_path())?;
    let admin = Client::new(config.clone())?;
    let key = CreateKeyBody { name: KEY.into(), max_rate: Some(1_000_000), ..Default::default() };
    admin.create_key(&key).await?;
    let (protocol, connection_count) =
        if args.new_connections { ("http/1.1", 0) } else { ("h2", CONNECTION_COUNT) };
    let connector = create_connector(&cluster.get_ca_path(), protocol)?;
    let mut connections = Vec::new();
    for endpoint in (0..connection_count).flat_map(|_| &config.endpoints) {
        connections.push(connect_http2(&connector, endpoint).await?.into());
    }
    let public_key = admin.get_public_key(KEY).await?;
    let load = Arc::new(Load {
        connections,
        connector,
        config,
        public_key,
        next_request_number: 0.into(),
    });
    let duration = Duration::from_secs(args.seconds);

    // Trees that were built ahead would count as capacity, so the first run only spends them.
    load.measure_capacity(args, 2 * WARM_UP_TIME).await;
    let capacity = load.measure_capacity(args, duration).await;
    println!("capacity: {capacity:.0}/s");

    let pauses = args.pauses_ms.iter().copied().map(Duration::from_millis);
    for (pause, role) in pauses.flat_map(|pause| [(pause, "ledger"), (pause, "signer")]) {
        let nodes = || cluster.list_nodes().filter(|node| node.name.starts_with(role));
        let pause_start = Instant::now() + WARM_UP_TIME;
        let pause_end = pause_start + pause;
        let pause_nodes = async {
            sleep_until(pause_start).await;
            nodes().for_each(|node| node.pause());
            sleep_until(pause_end).await;
            nodes().for_each(|node| node.resume());
        };
        let offer_load =
            load.offer_load(0.69 * capacity, pause_end + RECOVERY_TIME, args.pause_attempts);
        let (calls, ()) = tokio::join!(offer_load, pause_nodes);
        print!("{role} ");
        report_recovery(&calls, pause_start..pause_end, RECOVERY_TIME);
    }

    let start = Instant::now() + WARM_UP_TIME;
    let calls = load.offer_load(3.0 * capacity, start + duration, args.attempts).await;
    let ends = calls.iter().filter_map(|(_, end)| *end);
    let answer_count = ends.filter(|end| (start..start + duration).contains(end)).count();
    let goodput = answer_count as f64 / duration.as_secs_f64();
    println!("3 times the capacity: goodput {goodput:.0}/s, {:.0}%", 100.0 * goodput / capacity);
    Ok(())
}

fn create_connector(ca_file: &Path, protocol: &str) -> Result<TlsConnector> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(ca_file)?)?;
    let mut config = rustls::ClientConfig::builder_with_provider(Arc::new(
        rustls::crypto::aws_lc_rs::default_provider(),
    ))
    .with_safe_default_protocol_versions()?
    .with_root_certificates(roots)
    .with_no_client_auth();
    config.alpn_protocols.push(protocol.into());
    Ok(Arc::new(config).into())
}

async fn connect_tls(connector: &TlsConnector, endpoint: &str) -> Result<TlsStream<TcpStream>> {
    let socket = TcpStream::connect(endpoint.trim_start_matches("https://")).await?;
    socket.set_nodelay(true)?;
    let name = socket.peer_addr()?.ip().into();
    // Sockets in TIME_WAIT would use up the local ports.
    socket.set_zero_linger()?;
    Ok(connector.connect(name, socket).await?)
}

async fn connect_http2(connector: &TlsConnector, endpoint: &str) -> Result<SendRequest<Bytes>> {
    let stream = connect_tls(connector, endpoint).await?;
    let mut builder = h2::client::Builder::new();
    builder.initial_connection_window_size(1 << 24).max_local_error_reset_streams(None);
    let (sender, connection) = builder.handshake(stream).await?;
    tokio::spawn(connection);
    Ok(sender)
}

/// Latency is normal from the first 500 ms whose p99 is at most twice the p99 before the pause.
fn report_recovery(calls: &[Call], pause: Range<Instant>, duration: Duration) {
    let compute_p99 = |times: Range<Instant>| {
        let calls = calls.iter().filter(|(start, _)| times.contains(start));
        let latencies = calls.map(|(start, end)| end.map_or(Duration::MAX, |end| end - *start));
        let mut latencies: Vec<_> = latencies.collect();
        latencies.sort();
        latencies.get(latencies.len() * 99 / 100).copied().unwrap_or_default()
    };
    let normal_p99 = compute_p99(pause.start - WARM_UP_TIME..pause.start - ATTEMPT_TIMEOUT);
    let offsets = (0..duration.as_millis() as u64 - 500).step_by(100).map(Duration::from_millis);
    let recovery = offsets.into_iter().find(|&offset| {
        compute_p99(pause.end + offset..pause.end + offset + ATTEMPT_TIMEOUT)
            <= normal_p99.saturating_mul(2)
    });
    let count_answers = |index| {
        let times = pause.end + ATTEMPT_TIMEOUT * index..pause.end + ATTEMPT_TIMEOUT * (index + 1);
        calls.iter().filter(|(_, end)| end.is_some_and(|end| times.contains(&end))).count()
    };
    let answer_counts = Vec::from_iter((0..8).map(count_answers));
    println!(
        "pause of {:?}: p99 before {normal_p99:.0?}, normal after {}, {} calls failed; \
         answers per {ATTEMPT_TIMEOUT:?}: {answer_counts:?}",
        pause.end - pause.start,
        recovery.map_or(format!("over {duration:?}"), |time| format!("{time:?}")),
        calls.iter().filter(|(_, end)| end.is_none()).count()
    );
}

impl Load {
    /// Returns the signatures per second of a closed loop.
    async fn measure_capacity(self: &Arc<Self>, args: &Args, duration: Duration) -> f64 {
        let (start, mut tasks) = (Instant::now(), JoinSet::new());
        for _ in 0..CONCURRENCY_PER_CORE * args.cores.len() {
            let load = self.clone();
            tasks.spawn(async move {
                let mut answer_count = 0;
                while start.elapsed() < duration {
                    answer_count += u32::from(load.make_call(1).await.is_some());
                }
                answer_count
            });
        }
        f64::from(tasks.join_all().await.iter().sum::<u32>()) / start.elapsed().as_secs_f64()
    }

    /// Starts `rate` calls a second until `end`, whether or not earlier ones have finished.
    async fn offer_load(
        self: &Arc<Self>,
        rate: f64,
        end: Instant,
        max_attempt_count: u64,
    ) -> Vec<Call> {
        let (mut time, mut tasks) = (Instant::now(), JoinSet::new());
        while time < end {
            if time > Instant::now() {
                sleep_until(time).await;
            }
            let load = self.clone();
            tasks.spawn(async move { (time, load.make_call(max_attempt_count).await) });
            time += Duration::from_secs_f64(1.0 / rate);
        }
        tasks.join_all().await
    }

    /// Returns the time of the answer.
    async fn make_call(&self, max_attempt_count: u64) -> Option<Instant> {
        let number = self.next_request_number.fetch_add(1, Ordering::Relaxed);
        let message = Bytes::from(number.to_string());
        for attempt_number in number..number + max_attempt_count {
            let attempt = self.send_attempt(attempt_number as usize, message.clone());
            match timeout(ATTEMPT_TIMEOUT, attempt).await {
                Ok(Ok(Some(signature))) => {
                    if number.is_multiple_of(VERIFICATION_INTERVAL) {
                        leafsign_lms::verify_hss(&self.public_key, &message, &signature)
                            .expect("the signature verifies");
                    }
                    return Some(Instant::now());
                }
                Ok(_) => sleep(REFUSAL_BACKOFF).await,
                Err(_) => {}
            }
        }
        None
    }

    /// Returns `None` for a refusal.
    async fn send_attempt(&self, attempt_number: usize, message: Bytes) -> Result<Option<Vec<u8>>> {
        let endpoint = &self.config.endpoints[attempt_number % self.config.endpoints.len()];
        if self.connections.is_empty() {
            return self.send_on_new_connection(endpoint, &message).await;
        }
        let request = http::Request::post(format!("{endpoint}/v1/keys/{KEY}/sign"))
            .header("authorization", format!("Bearer {}", self.config.token))
            .body(())?;
        let mut connection = self.connections[attempt_number % self.connections.len()].lock().await;
        let mut sender = match connection.clone().ready().await {
            Ok(sender) => sender,
            Err(_) => {
                *connection = connect_http2(&self.connector, endpoint).await?;
                connection.clone().ready().await?
            }
        };
        drop(connection);
        let (response, mut stream) = sender.send_request(request, false)?;
        // A refusal may end the stream before the body is sent.
        let _ = stream.send_data(message, true);
        let (head, mut body) = response.await?.into_parts();
        let mut bytes = Vec::new();
        while let Some(chunk) = body.data().await.transpose()? {
            body.flow_control().release_capacity(chunk.len())?;
            bytes.extend_from_slice(&chunk);
        }
        Ok(head.status.is_success().then_some(bytes))
    }

    async fn send_on_new_connection(
        &self,
        endpoint: &str,
        message: &[u8],
    ) -> Result<Option<Vec<u8>>> {
        let mut stream = connect_tls(&self.connector, endpoint).await?;
        let head = format!(
            "POST /v1/keys/{KEY}/sign HTTP/1.1\r\nhost: signer\r\nauthorization: Bearer {}\r\n\
             content-length: {}\r\nconnection: close\r\n\r\n",
            self.config.token,
            message.len()
        );
        stream.write_all(&[head.as_bytes(), message].concat()).await?;
        let mut reply = Vec::new();
        stream.read_to_end(&mut reply).await?;
        let head_end = reply.windows(4).position(|bytes| bytes == b"\r\n\r\n");
        let body = reply.split_off(head_end.context("the reply has no head")? + 4);
        Ok(reply.starts_with(b"HTTP/1.1 200").then_some(body))
    }
}
