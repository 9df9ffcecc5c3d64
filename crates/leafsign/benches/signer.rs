//! One pinned signer, through HTTPS and the ledger, against the hashing roofline of its cores.
//! Linux only; it pins with `taskset`.
//!
//! `cargo bench -p leafsign --bench signer -- --cores 0,1`

use std::hint::black_box;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use leafsign_client::{Client, ClientConfig};
use leafsign_lms::{Checkpoints, HashFamily, Subtree, TreeParams, TreeSecret, verify_hss};
use leafsign_protocol::http::CreateKeyBody;
use leafsign_testkit::cluster::Cluster;
use leafsign_testkit::pinned_signer;
use parking_lot::Mutex;
use rustix::thread::{CpuSet, sched_setaffinity};
use tokio::runtime::Runtime;

const ROOFLINE_DURATION: Duration = Duration::from_secs(1);
/// Long enough to use up the trees that were built in advance.
const SATURATION_WARM_UP: Duration = Duration::from_secs(12);
const OPEN_LOOP_WARM_UP: Duration = Duration::from_secs(1);
/// Requests that a saturating client keeps open, per core.
const CONCURRENCY: usize = 256;

#[derive(Parser)]
struct Args {
    /// The cores of the signer; everything else runs on the other cores
    #[arg(long, value_delimiter = ',', default_value = "0,1")]
    cores: Vec<usize>,
    /// The Winternitz parameter: 8 or 4
    #[arg(long, default_value_t = 8)]
    width: u8,
    /// In order: `saturated`; `third` of the saturated rate; a rate; or `new:` or `http1:` and a
    /// rate, with one HTTP/2 or HTTP/1.1 connection per request
    #[arg(long, value_delimiter = ',', default_value = "saturated,third,200,new:1000")]
    loads: Vec<Load>,
    /// Measured time of each load
    #[arg(long, default_value_t = 15)]
    seconds: u64,
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// A `leafsign` binary, optionally followed by `:` and a line of signer configuration; repeat
    /// it to alternate between several
    #[arg(long = "variant", default_value = env!("CARGO_BIN_EXE_leafsign"))]
    variants: Vec<String>,
    /// Passed by cargo
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy)]
enum Load {
    Saturated,
    Third,
    OpenLoop { rate: f64, mode: ConnectionMode },
}

#[derive(Clone, Copy, Debug)]
enum ConnectionMode {
    Kept,
    NewHttp2,
    NewHttp1,
}

/// A cluster with one pinned signer, and a client that verifies every signature.
struct Fixture {
    runtime: Runtime,
    caller: Arc<Caller>,
    cluster: Cluster,
}

struct Caller {
    config: ClientConfig,
    client: Client,
    /// It keeps no connection.
    http1_client: reqwest::Client,
    public_key: Bytes,
    next_number: AtomicU64,
    is_stopped: AtomicBool,
    /// The end and the latency of each request.
    completions: Mutex<Vec<(Instant, Duration)>>,
}

struct Measurement {
    rate: f64,
    cpu_us_per_signature: f64,
    built_per_signature: f64,
    /// How often a thread of the signer was scheduled.
    wakes_per_signature: f64,
    /// Ascending.
    latencies: Vec<Duration>,
    longest_gap: Duration,
}

struct ThreadUsage {
    cpu_us: f64,
    wake_count: f64,
}

fn main() {
    let args = Args::parse();
    println!(
        "W{}, cores {:?}. CPU times count one built leaf per signature.",
        args.width, args.cores
    );
    for _ in 0..args.rounds {
        for variant in &args.variants {
            println!("{variant}");
            let fixture = Fixture::start(&args, variant);
            let mut saturated_rate = None;
            for &load in &args.loads {
                let leaf_us_before = measure_leaf_us(&args);
                let (label, measurement) = fixture.apply_load(&args, load, saturated_rate);
                let leaf_us = (leaf_us_before + measure_leaf_us(&args)) / 2.0;
                if matches!(load, Load::Saturated) {
                    saturated_rate = Some(measurement.rate);
                }
                print_measurement(&args, label, &measurement, leaf_us);
            }
        }
    }
}

/// A signature costs two leaves of hashing: one to build, and one to sign and verify.
fn print_measurement(args: &Args, label: &str, measurement: &Measurement, leaf_us: f64) {
    let Measurement { rate, built_per_signature, latencies, longest_gap, .. } = measurement;
    let unbuilt_us = (1.0 - built_per_signature) * leaf_us;
    let cpu_us = measurement.cpu_us_per_signature + unbuilt_us;
    let wall_us = args.cores.len() as f64 * 1e6 / rate + unbuilt_us;
    let to_ms = |duration: &Duration| duration.as_secs_f64() * 1e3;
    let [p50, p99] = [50, 99].map(|percent| to_ms(&latencies[latencies.len() * percent / 100]));
    println!(
        "  {label:9} {rate:6.0}/s {:4.1}% of roofline, {cpu_us:4.0} us CPU ({:.0} without \
         building), leaf {leaf_us:3.0} us, built {built_per_signature:.2}, wakes {:.1}, \
         p50 {p50:.1} p99 {p99:.1} gap {:.0} ms",
        200.0 * leaf_us / wall_us,
        cpu_us - leaf_us,
        measurement.wakes_per_signature,
        to_ms(longest_gap),
    );
}

/// Returns the CPU time of building one leaf while every core of the signer does so.
fn measure_leaf_us(args: &Args) -> f64 {
    let params = TreeParams::new(HashFamily::Sha256, 15, args.width).unwrap();
    let secret = TreeSecret::new(params, [1; 16], &[2; 32]);
    let build_leaves = |core| {
        let mut cores = CpuSet::new();
        cores.set(core);
        sched_setaffinity(None, &cores).unwrap();
        let read_cpu_us = || read_schedstat("/proc/thread-self".as_ref()).cpu_us;
        let (started_at, start_us, mut leaf_count) = (Instant::now(), read_cpu_us(), 0);
        while started_at.elapsed() < ROOFLINE_DURATION {
            black_box(Subtree::compute(&secret, 0, Checkpoints::None));
            leaf_count += params.subtree_leaf_count();
        }
        (read_cpu_us() - start_us) / f64::from(leaf_count)
    };
    std::thread::scope(|scope| {
        let threads = args
            .cores
            .iter()
            .map(|&core| scope.spawn(move || build_leaves(core)))
            .collect::<Vec<_>>();
        threads.into_iter().map(|thread| thread.join().unwrap()).sum::<f64>()
    }) / args.cores.len() as f64
}

impl Fixture {
    fn start(args: &Args, variant: &str) -> Self {
        let (binary, settings) = variant.split_once(':').unwrap_or((variant, ""));
        let cluster = pinned_signer::start_cluster(binary, &args.cores, settings);
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(4 + args.cores.len()).enable_all().build().unwrap();
        let config = ClientConfig::load(cluster.get_client_config_path()).unwrap();
        let client = Client::new(config.clone()).unwrap();
        let params = Some(format!("h15w{0}/h15w{0}", args.width));
        let key = CreateKeyBody {
            name: "key".into(),
            params,
            hash: None,
            max_rate: Some(1 << 20),
            ..CreateKeyBody::default()
        };
        runtime.block_on(client.create_key(&key)).unwrap();
        // A client that knows the public key names it in each request, so `client` does not fetch it.
        let public_key = runtime.block_on(cluster.create_client().get_public_key("key")).unwrap();
        let authority =
            reqwest::Certificate::from_pem(&std::fs::read(cluster.get_ca_path()).unwrap());
        let builder = reqwest::Client::builder().tls_certs_only([authority.unwrap()]).no_proxy();
        let caller = Arc::new(Caller {
            http1_client: builder.http1_only().pool_max_idle_per_host(0).build().unwrap(),
            config,
            client,
            public_key,
            next_number: AtomicU64::new(0),
            is_stopped: AtomicBool::new(false),
            completions: Mutex::default(),
        });
        Self { runtime, caller, cluster }
    }

    fn apply_load(
        &self,
        args: &Args,
        load: Load,
        saturated_rate: Option<f64>,
    ) -> (&'static str, Measurement) {
        let duration = Duration::from_secs(args.seconds);
        let offer_rate = |rate, mode| {
            self.wait_for_trees();
            self.measure_during(OPEN_LOOP_WARM_UP, duration, || self.run_open_loop(rate, mode))
        };
        match load {
            Load::Saturated => {
                let run_load = || self.run_closed_loop(CONCURRENCY * args.cores.len());
                ("saturated", self.measure_during(SATURATION_WARM_UP, duration, run_load))
            }
            Load::Third => {
                let rate = saturated_rate.expect("`third` must follow `saturated`") / 3.0;
                ("third", offer_rate(rate, ConnectionMode::Kept))
            }
            Load::OpenLoop { rate, mode } => {
                let label = match mode {
                    ConnectionMode::Kept => "kept",
                    ConnectionMode::NewHttp2 => "new",
                    ConnectionMode::NewHttp1 => "http1",
                };
                (label, offer_rate(rate, mode))
            }
        }
    }

    /// Returns once the signer has built the trees that an earlier load left to build.
    fn wait_for_trees(&self) {
        let mut built_count = None;
        while built_count.replace(self.read_counters()[1]) != built_count {
            std::thread::sleep(OPEN_LOOP_WARM_UP);
        }
    }

    /// Runs `run_load` on another thread until the measurement has ended.
    fn measure_during(
        &self,
        warm_up: Duration,
        duration: Duration,
        run_load: impl FnOnce() + Send,
    ) -> Measurement {
        self.caller.is_stopped.store(false, Relaxed);
        std::thread::scope(|scope| {
            scope.spawn(run_load);
            std::thread::sleep(warm_up);
            let (started_at, before) = (Instant::now(), self.read_counters());
            self.caller.completions.lock().clear();
            std::thread::sleep(duration);
            let (elapsed, after) = (started_at.elapsed(), self.read_counters());
            let completions = std::mem::take(&mut *self.caller.completions.lock());
            self.caller.is_stopped.store(true, Relaxed);

            let [signature_count, built_count, cpu_us, wake_count] =
                [0, 1, 2, 3].map(|index| after[index] - before[index]);
            let (mut ends, mut latencies): (Vec<_>, Vec<_>) = completions.into_iter().unzip();
            ends.sort_unstable();
            latencies.sort_unstable();
            Measurement {
                rate: signature_count / elapsed.as_secs_f64(),
                cpu_us_per_signature: cpu_us / signature_count,
                built_per_signature: built_count / signature_count,
                wakes_per_signature: wake_count / signature_count,
                latencies,
                longest_gap: ends.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap(),
            }
        })
    }

    /// Returns the signer's signatures, built leaves, CPU microseconds and wake-ups so far.
    fn read_counters(&self) -> [f64; 4] {
        let signer = self.cluster.get_signer(0);
        let builder = reqwest::blocking::Client::builder().tls_certs_only([]).no_proxy();
        let request =
            builder.build().unwrap().get(format!("http://{}/metrics", signer.metrics_address));
        let text = request.send().unwrap().text().unwrap();
        let read_counter = |name| {
            text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
        };
        let threads = std::fs::read_dir(format!("/proc/{}/task", signer.get_pid().unwrap()));
        let usages: Vec<_> =
            threads.unwrap().map(|entry| read_schedstat(&entry.unwrap().path())).collect();
        [
            read_counter("leafsign_signer_signatures_total"),
            read_counter("leafsign_signer_built_leaves_total"),
            usages.iter().map(|usage| usage.cpu_us).sum(),
            usages.iter().map(|usage| usage.wake_count).sum(),
        ]
    }

    fn run_closed_loop(&self, concurrency: usize) {
        let tasks = (0..concurrency).map(|_| {
            let caller = self.caller.clone();
            self.runtime.spawn(async move {
                while !caller.is_stopped.load(Relaxed) {
                    caller.sign_message(Instant::now(), ConnectionMode::Kept).await;
                }
            })
        });
        self.runtime.block_on(futures_util::future::try_join_all(tasks)).unwrap();
    }

    /// Poisson arrivals; latency counts from the scheduled time.
    fn run_open_loop(&self, rate: f64, mode: ConnectionMode) {
        let (mut scheduled_at, mut tasks) = (Instant::now(), Vec::new());
        while !self.caller.is_stopped.load(Relaxed) {
            scheduled_at += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate);
            std::thread::sleep(scheduled_at.saturating_duration_since(Instant::now()));
            let caller = self.caller.clone();
            let sign = async move { caller.sign_message(scheduled_at, mode).await };
            tasks.push(self.runtime.spawn(sign));
        }
        self.runtime.block_on(futures_util::future::try_join_all(tasks)).unwrap();
    }
}

impl Caller {
    /// Signs a new message of 32 bytes, and verifies the signature.
    async fn sign_message(&self, scheduled_at: Instant, mode: ConnectionMode) {
        let number = self.next_number.fetch_add(1, Relaxed);
        let message = Bytes::from(format!("{number:032}"));
        let request_id = number.to_string();
        let sign_with = async |client: &Client| {
            client.sign_unverified("key", Some(&request_id), message.clone()).await.result.unwrap()
        };
        let signature = match mode {
            ConnectionMode::Kept => sign_with(&self.client).await,
            ConnectionMode::NewHttp2 => sign_with(&Client::new(self.config.clone()).unwrap()).await,
            ConnectionMode::NewHttp1 => {
                let url = format!("{}/v1/keys/key/sign", self.config.endpoints[0]);
                let request = self.http1_client.post(url).bearer_auth(&self.config.token);
                let request = request.header("idempotency-key", request_id).body(message.clone());
                request.send().await.unwrap().bytes().await.unwrap()
            }
        };
        self.completions.lock().push((Instant::now(), scheduled_at.elapsed()));
        verify_hss(&self.public_key, &message, &signature).unwrap();
    }
}

impl FromStr for Load {
    type Err = std::num::ParseFloatError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (mode, rate) = match text.split_once(':') {
            None if text == "saturated" => return Ok(Self::Saturated),
            None if text == "third" => return Ok(Self::Third),
            Some(("new", rate)) => (ConnectionMode::NewHttp2, rate),
            Some(("http1", rate)) => (ConnectionMode::NewHttp1, rate),
            _ => (ConnectionMode::Kept, text),
        };
        Ok(Self::OpenLoop { rate: rate.parse()?, mode })
    }
}

/// Returns the usage of the thread with this directory under /proc; zero if it has ended.
fn read_schedstat(thread_directory: &std::path::Path) -> ThreadUsage {
    let text = std::fs::read_to_string(thread_directory.join("schedstat")).unwrap_or_default();
    let parse_field =
        |index| text.split_whitespace().nth(index).map_or(0.0, |field| field.parse().unwrap());
    ThreadUsage { cpu_us: parse_field(0) / 1e3, wake_count: parse_field(2) }
}
