//! One saturated signer, through HTTPS and the ledger, against purecrypto's bare library rate on
//! the same cores, equally busy. Linux only; it pins with `taskset`.
//!
//! `cargo bench -p leafsign --bench signer -- --cores 0,1`

use std::hint::black_box;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use leafsign_client::Client;
use leafsign_lms::{VerifyJob, verify_hss_batch};
use leafsign_protocol::http::CreateKeyBody;
use leafsign_testkit::cluster::{ClusterBuilder, expect_success};
use purecrypto::lms::{LmotsType, LmsPrivateKey, LmsType};

/// Long enough to use up the trees that were built in advance.
const WARM_UP_DURATION: Duration = Duration::from_secs(12);
const PEER_DURATION: Duration = Duration::from_secs(5);
const VERIFY_BATCH_LEN: usize = 32;
/// The unit of the CPU times in /proc.
const TICKS_PER_SECOND: f64 = 100.0;

#[derive(Parser)]
struct Args {
    /// The cores of the signer and of the peer; everything else runs on the other cores
    #[arg(long, value_delimiter = ',', default_value = "0,1")]
    cores: Vec<usize>,
    /// The Winternitz parameter: 8 or 4
    #[arg(long, default_value_t = 8)]
    width: u8,
    /// Open requests per core
    #[arg(long, default_value_t = 256)]
    concurrency: usize,
    #[arg(long, default_value_t = 20)]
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

/// Signatures per second of wall time per core, and per second of CPU time.
struct Rates {
    per_core: f64,
    per_cpu_second: f64,
}

fn main() {
    let args = Args::parse();
    let core_count = std::thread::available_parallelism().unwrap().get();
    let other_cores = (0..core_count).filter(|core| !args.cores.contains(core)).collect::<Vec<_>>();
    println!(
        "W{}, cores {:?}: signatures/s per core, and per second of CPU time",
        args.width, args.cores
    );
    for _ in 0..args.rounds {
        pin_process(std::process::id(), &args.cores);
        let peer = measure_peer(&args);
        println!("{:7.0}        {:7.0}        purecrypto", peer.per_core, peer.per_cpu_second);
        pin_process(std::process::id(), &other_cores);
        for variant in &args.variants {
            let (Rates { per_core, per_cpu_second }, built_share) = measure_signer(&args, variant);
            let ratios = [per_core / peer.per_core, per_cpu_second / peer.per_cpu_second];
            println!(
                "{per_core:7.0} {:5.2}x {per_cpu_second:7.0} {:5.2}x {variant} ({built_share:.2} leaves built per signature)",
                ratios[0], ratios[1]
            );
        }
    }
}

/// Builds H10 trees and signs with every leaf, on one thread per core.
fn measure_peer(args: &Args) -> Rates {
    let ots_type = if args.width == 8 { LmotsType::Sha256N32W8 } else { LmotsType::Sha256N32W4 };
    let run_thread = || {
        let (started_at, mut signature_count) = (Instant::now(), 0);
        while started_at.elapsed() < PEER_DURATION {
            let mut key =
                LmsPrivateKey::from_seed(LmsType::Sha256M32H10, ots_type, &[1; 16], &[2; 32]);
            for byte in (0..=u8::MAX).cycle().take(1024) {
                black_box(key.sign(&mut ConstantRng(byte), &[byte; 32]).unwrap());
                signature_count += 1;
            }
        }
        (f64::from(signature_count), started_at.elapsed().as_secs_f64())
    };
    let cpu_seconds = read_cpu_seconds(std::process::id());
    let results = std::thread::scope(|scope| {
        let threads = args.cores.iter().map(|_| scope.spawn(run_thread)).collect::<Vec<_>>();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect::<Vec<_>>()
    });
    let cpu_seconds = read_cpu_seconds(std::process::id()) - cpu_seconds;
    Rates {
        per_core: results.iter().map(|(count, seconds)| count / seconds).sum::<f64>()
            / results.len() as f64,
        per_cpu_second: results.iter().map(|(count, _)| count).sum::<f64>() / cpu_seconds,
    }
}

/// Also returns the leaves built per signature, which is 1 if no backlog of trees was used up.
fn measure_signer(args: &Args, variant: &str) -> (Rates, f64) {
    let (binary, settings) = variant.split_once(':').unwrap_or((variant, ""));
    let cluster = (ClusterBuilder::new(binary).signer_count(1))
        .signer_toml(&format!("threads = {}\n{settings}", args.cores.len()))
        .start();
    let signer = cluster.get_signer(0);
    let pid = signer.get_pid().unwrap();
    pin_process(pid, &args.cores);

    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap();
    let client = cluster.create_client();
    let params = Some(format!("h15w{0}/h15w{0}", args.width));
    let key = CreateKeyBody { name: "key".into(), params, hash: None, max_rate: Some(1_000_000) };
    runtime.block_on(client.create_key(&key)).unwrap();
    let public_key = runtime.block_on(client.get_public_key("key")).unwrap();
    let next_number = Arc::new(AtomicU64::new(0));
    let tasks = (0..args.concurrency * args.cores.len())
        .map(|_| {
            runtime.spawn(sign_forever(client.clone(), public_key.clone(), next_number.clone()))
        })
        .collect::<Vec<_>>();

    let metrics_client =
        reqwest::blocking::Client::builder().tls_certs_only([]).no_proxy().build().unwrap();
    let read_counters = |delay| {
        std::thread::sleep(delay);
        let url = format!("http://{}/metrics", signer.metrics_address);
        let text = metrics_client.get(url).send().unwrap().text().unwrap();
        let read = |name| {
            text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
        };
        let counters =
            ["leafsign_signer_signatures_total", "leafsign_signer_built_leaves_total"].map(read);
        (Instant::now(), [counters[0], counters[1], read_cpu_seconds(pid)])
    };
    let (started_at, before) = read_counters(WARM_UP_DURATION);
    let (ended_at, after) = read_counters(Duration::from_secs(args.seconds));
    assert!(!tasks.iter().any(|task| task.is_finished()), "a request failed");
    let [signature_count, built_count, cpu_seconds] =
        [0, 1, 2].map(|index| after[index] - before[index]);
    let per_core =
        signature_count / (ended_at - started_at).as_secs_f64() / args.cores.len() as f64;
    (
        Rates { per_core, per_cpu_second: signature_count / cpu_seconds },
        built_count / signature_count,
    )
}

/// Signs new 32-byte messages one after the other, and verifies every signature.
async fn sign_forever(client: Client, public_key: Bytes, next_number: Arc<AtomicU64>) {
    loop {
        let mut signed = Vec::with_capacity(VERIFY_BATCH_LEN);
        for _ in 0..VERIFY_BATCH_LEN {
            let number = next_number.fetch_add(1, Relaxed);
            let message = Bytes::from(format!("{number:032}"));
            let reply =
                client.sign_unverified("key", Some(&number.to_string()), message.clone()).await;
            signed.push((message, reply.result.unwrap()));
        }
        let jobs = signed.iter().map(|(message, signature)| VerifyJob {
            public_key: &public_key,
            message: message.into(),
            signature,
        });
        assert!(verify_hss_batch(&jobs.collect::<Vec<_>>()).iter().all(Result::is_ok));
    }
}

fn pin_process(pid: u32, cores: &[usize]) {
    let list = cores.iter().map(usize::to_string).collect::<Vec<_>>().join(",");
    expect_success(Command::new("taskset").args([
        "--all-tasks",
        "--cpu-list",
        "--pid",
        &list,
        &pid.to_string(),
    ]));
}

fn read_cpu_seconds(pid: u32) -> f64 {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    let user_and_system_ticks = stat.rsplit_once(") ").unwrap().1.split(' ').skip(11).take(2);
    user_and_system_ticks.map(|ticks| ticks.parse::<f64>().unwrap()).sum::<f64>() / TICKS_PER_SECOND
}

/// Supplies the peer's randomizers at no cost.
struct ConstantRng(u8);

impl purecrypto::rng::RngCore for ConstantRng {
    fn fill_bytes(&mut self, output: &mut [u8]) {
        output.fill(self.0);
    }
}
