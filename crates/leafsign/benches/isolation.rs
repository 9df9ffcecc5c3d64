//! A quiet team's latency on one pinned signer, alone and beside another team's heavy use, and the
//! signer's threads and memory. Linux only.
//!
//! `cargo bench -p leafsign --bench isolation -- --cores 0,1`

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use futures_util::StreamExt;
use leafsign_testkit::cluster::Cluster;
use reqwest::{Certificate, Client, Method, RequestBuilder};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

mod pinned_signer;

const QUIET_RATE: f64 = 100.0;
const WARM_UP_TIME: Duration = Duration::from_secs(3);
const REFUSAL_BACKOFF: Duration = Duration::from_millis(100);

#[derive(Parser)]
struct Args {
    /// The cores of the signer; everything else runs on the other cores
    #[arg(long, value_delimiter = ',', default_value = "0,1")]
    cores: Vec<usize>,
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "none,uploads,batches,unread,signatures,polls"
    )]
    neighbors: Vec<Neighbor>,
    /// Measured time beside each neighbor
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    #[arg(long, default_value = env!("CARGO_BIN_EXE_leafsign"))]
    binary: String,
    /// Passed by cargo
    #[arg(long, hide = true)]
    bench: bool,
}

/// What the other team does, again and again.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Neighbor {
    None,
    /// 1 upload of 256 MiB
    Upload,
    /// 128 uploads of 30 MiB
    Uploads,
    /// 4 batches of 16 MB
    Batches,
    /// 600 batches of 1,000 requests, whose replies it never reads
    Unread,
    /// 1,024 small requests, on 16 connections
    Signatures,
    /// 200 lists of 1,000 keys
    Polls,
}

#[derive(Clone)]
struct Caller {
    client: Client,
    url: String,
    token: String,
    next_request_id: Arc<AtomicU64>,
}

fn main() {
    let args = Args::parse();
    let cluster = pinned_signer::start_cluster(&args.binary, &args.cores, "");
    tokio::runtime::Runtime::new().unwrap().block_on(run_neighbors(&args, &cluster));
}

async fn run_neighbors(args: &Args, cluster: &Cluster) {
    let admin = Caller::connect(cluster, cluster.admin_token(), Arc::default());
    let small_key_count = if args.neighbors.contains(&Neighbor::Polls) { 1000 } else { 0 };
    let mut key_names: Vec<_> = (0..small_key_count).map(|index| format!("k{index}")).collect();
    let create_key = |name| admin.post_json("keys", json!({"name": name, "params": "h5w4"}));
    futures_util::stream::iter(&key_names).map(create_key).buffered(4).count().await;
    let mut tokens = Vec::new();
    for name in ["quiet", "heavy"] {
        admin.post_json("keys", json!({"name": name, "max_rate": 1_000_000})).await;
        key_names.push(name.into());
        admin.post_json("teams", json!({"name": name, "keys": key_names})).await;
        let reply = admin.post_json(&format!("teams/{name}/tokens"), json!({})).await;
        tokens.push(reply["token"].as_str().unwrap().to_owned());
    }
    let connect = |token| Caller::connect(cluster, token, admin.next_request_id.clone());
    let quiet = connect(&tokens[0]);

    for &neighbor in &args.neighbors {
        let (connection_count, call_count, path, body) = describe_calls(neighbor);
        let callers: Vec<_> = (0..connection_count).map(|_| connect(&tokens[1])).collect();
        let (mut tasks, success_count) = (JoinSet::new(), Arc::new(AtomicU64::new(0)));
        for caller in callers.into_iter().cycle().take(call_count) {
            tasks.spawn(caller.repeat_call(neighbor, path, body.clone(), success_count.clone()));
        }
        quiet.measure_latencies(WARM_UP_TIME).await;
        success_count.store(0, Relaxed);
        let latencies = quiet.measure_latencies(Duration::from_secs(args.seconds)).await;
        let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        let rate = success_count.load(Relaxed) as f64 / args.seconds as f64;
        let usage = describe_usage(cluster);
        tasks.shutdown().await;
        sleep(WARM_UP_TIME).await;
        println!(
            "{neighbor:?}, {rate:.1}/s: quiet p50 {p50:.1?}, p99 {p99:.1?}; {usage}; afterwards {}",
            describe_usage(cluster)
        );
    }
}

/// Returns the neighbor's connections, its concurrent calls, their path and their body.
fn describe_calls(neighbor: Neighbor) -> (usize, usize, &'static str, Bytes) {
    let create_batch = |message_bytes: usize| {
        let create_item = |index: u32| json!({"message": BASE64.encode(index.to_be_bytes().repeat(message_bytes / 4))});
        json!({"requests": (0..1000).map(create_item).collect::<Vec<_>>()}).to_string().into()
    };
    match neighbor {
        Neighbor::None => (0, 0, "", Bytes::new()),
        Neighbor::Upload => (1, 1, "keys/heavy/sign", vec![7; 256 << 20].into()),
        Neighbor::Uploads => (128, 128, "keys/heavy/sign", vec![7; 30 << 20].into()),
        Neighbor::Batches => (4, 4, "keys/heavy/sign-batch", create_batch(12_000)),
        Neighbor::Unread => (600, 600, "keys/heavy/sign-batch", create_batch(4)),
        Neighbor::Signatures => (16, 1024, "keys/heavy/sign", "message".into()),
        Neighbor::Polls => (200, 200, "keys", Bytes::new()),
    }
}

fn describe_usage(cluster: &Cluster) -> String {
    let directory = format!("/proc/{}", cluster.get_signer(0).get_pid().unwrap());
    let status = std::fs::read_to_string(format!("{directory}/status")).unwrap();
    let [thread_count, resident_kibibytes] = ["Threads:", "VmRSS:"].map(|name| {
        let text = status.split(name).nth(1).unwrap().split_whitespace().next().unwrap();
        text.parse::<u64>().unwrap()
    });
    format!("{thread_count} threads, {} MiB", resident_kibibytes >> 10)
}

impl Caller {
    fn connect(cluster: &Cluster, token: &str, next_request_id: Arc<AtomicU64>) -> Self {
        let authority = Certificate::from_pem(&std::fs::read(cluster.get_ca_path()).unwrap());
        let builder = Client::builder().tls_certs_only([authority.unwrap()]).no_proxy();
        let client = builder.http2_initial_stream_window_size(1 << 20).build().unwrap();
        let url = format!("{}/v1", cluster.get_signer(0).get_endpoint());
        Self { client, url, token: token.into(), next_request_id }
    }

    fn create_request(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self.client.request(method, format!("{}/{path}", self.url));
        let request_id = self.next_request_id.fetch_add(1, Relaxed);
        request.bearer_auth(&self.token).header("idempotency-key", request_id)
    }

    async fn post_json(&self, path: &str, body: Value) -> Value {
        let response = self.create_request(Method::POST, path).json(&body).send().await.unwrap();
        response.error_for_status().unwrap().json().await.unwrap()
    }

    async fn repeat_call(
        self,
        neighbor: Neighbor,
        path: &str,
        body: Bytes,
        success_count: Arc<AtomicU64>,
    ) {
        let method = if body.is_empty() { Method::GET } else { Method::POST };
        let mut unread_responses = Vec::new();
        loop {
            let request = self.create_request(method.clone(), path).body(body.clone());
            let Ok(response) = request.send().await.and_then(|reply| reply.error_for_status())
            else {
                sleep(REFUSAL_BACKOFF).await;
                continue;
            };
            if neighbor == Neighbor::Unread {
                unread_responses.push(response);
            } else if response.bytes().await.is_err() {
                continue;
            }
            success_count.fetch_add(1, Relaxed);
        }
    }

    /// Signs in an open loop, and returns the latencies in ascending order. No request may fail.
    async fn measure_latencies(&self, duration: Duration) -> Vec<Duration> {
        let (started_at, mut tasks) = (Instant::now(), JoinSet::new());
        for index in 0..(QUIET_RATE * duration.as_secs_f64()) as u32 {
            let scheduled_at = started_at + Duration::from_secs_f64(f64::from(index) / QUIET_RATE);
            sleep_until(scheduled_at).await;
            let request = self.create_request(Method::POST, "keys/quiet/sign").body("message");
            tasks.spawn(async move {
                request.send().await.unwrap().error_for_status().unwrap().bytes().await.unwrap();
                scheduled_at.elapsed()
            });
        }
        let mut latencies = tasks.join_all().await;
        latencies.sort_unstable();
        latencies
    }
}
