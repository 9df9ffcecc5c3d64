//! Measures a quiet team's latency while the ledger grows to ten times its target size, and while
//! other teams flood it.

mod floods;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use futures_util::{StreamExt, TryStreamExt, stream};
use leafsign_bench::issuer::Issuer;
use leafsign_client::{BatchRequest, Client};
use leafsign_protocol::admin::TeamSpec;
use leafsign_protocol::http::CreateKeyBody;
use leafsign_protocol::login::LoginRule;
use leafsign_testkit::cluster::{Cluster, Node};
use leafsign_testkit::pinned_signer;
use leafsign_testkit::stand_ins::hold_sessions;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tokio::runtime::{self, Runtime};
use tokio::task::JoinSet;

use self::floods::{Caller, Flood};

const QUIET_INTERVAL: Duration = Duration::from_millis(5);
const SETTLING_TIME: Duration = Duration::from_secs(1);
const FLOOD_THREAD_COUNT: usize = 6;
const SETUP_CONCURRENCY: usize = 32;

/// Three replicas and one pinned signer, on loopback. The quiet team signs 200 times a second, in an
/// open loop. Linux only.
#[derive(Parser)]
struct Args {
    /// The `leafsign` binary
    #[arg(long)]
    binary: String,
    #[arg(long, default_value_t = 10_000)]
    key_count: usize,
    /// Each team has 1,000 grants and a login rule
    #[arg(long, default_value_t = 3000)]
    team_count: usize,
    /// Further tokens, which expire after a second and stay in the state for an hour
    #[arg(long, default_value_t = 0)]
    expired_token_count: usize,
    /// Sessions of stand-in signers, which only send heartbeats
    #[arg(long, default_value_t = 600)]
    session_count: usize,
    /// Seconds per row
    #[arg(long, default_value_t = 10)]
    duration: u64,
    /// By default all
    #[arg(long, value_delimiter = ',')]
    floods: Vec<Flood>,
    /// The signer's cores; everything else runs on the other cores
    #[arg(long, value_delimiter = ',', default_value = "0,1")]
    cores: Vec<usize>,
    /// Each node's RLIMIT_DATA, which covers its heap and its threads' stacks
    #[arg(long, default_value_t = 2048)]
    max_memory_mib: u64,
}

struct Bench {
    args: Args,
    cluster: Cluster,
    admin: Client,
    issuer: Issuer,
    /// The quiet team has its own, so that it never waits behind the floods' clients.
    quiet_runtime: Runtime,
    flood_runtime: Runtime,
}

struct Tokens {
    /// Of the team that signs with the key `heavy`.
    heavy: String,
    teams: Vec<String>,
}

fn main() -> Result<()> {
    let args = Args::parse();
    leafsign_testkit::raise_open_file_limit();
    let cluster = pinned_signer::start_cluster(&args.binary, &args.cores, "");
    cluster.list_nodes().try_for_each(|node| limit_memory(node, args.max_memory_mib << 20))?;
    let [quiet_runtime, flood_runtime] = [1, FLOOD_THREAD_COUNT].map(|thread_count| {
        runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()
    });
    let bench = Bench {
        admin: cluster.create_client(),
        issuer: Issuer::start()?,
        quiet_runtime: quiet_runtime?,
        flood_runtime: flood_runtime?,
        args,
        cluster,
    };
    let runtime = &bench.flood_runtime;
    let quiet =
        Caller::new(&bench.cluster, &runtime.block_on(bench.create_signing_team("quiet"))?)?;
    let heavy = runtime.block_on(bench.create_signing_team("heavy"))?;
    bench.sign_quietly(&quiet, SETTLING_TIME);
    println!("ms, MiB          p50    p99    max failed flood/s elections replica signer  log");
    bench.measure_row("small ledger", &quiet, None)?;
    let tokens = Tokens { heavy, teams: runtime.block_on(bench.fill_ledger())? };
    let config_path = &bench.cluster.get_signer(0).config_path;
    let (ledgers, credentials) = leafsign_testkit::load_signer_identity(config_path)?;
    let _sessions =
        runtime.block_on(hold_sessions(ledgers, credentials, bench.args.session_count))?;
    bench.sign_quietly(&quiet, SETTLING_TIME);
    bench.measure_row("large ledger", &quiet, None)?;
    let floods = Some(&bench.args.floods[..]).filter(|floods| !floods.is_empty());
    for flood in floods.unwrap_or(Flood::value_variants()) {
        bench.measure_row(&format!("{flood:?}"), &quiet, Some((*flood, &tokens)))?;
    }
    bench.measure_row("large ledger", &quiet, None)?;
    let start = Instant::now();
    let teams = runtime.block_on(bench.admin.set_team_suspended(None, true))?;
    ensure!(teams.len() == bench.args.team_count + 2 && teams.iter().all(|team| team.suspended));
    println!("suspended and listed all teams in {:.1?}", start.elapsed());
    bench.cluster.list_nodes().try_for_each(|node| get_pid(node).map(drop))
}

impl Bench {
    async fn create_key(&self, name: String, params: Option<&str>) -> Result<()> {
        let (params, max_rate) = (params.map(Into::into), Some(1_000_000));
        self.admin
            .create_key(&CreateKeyBody { name, params, max_rate, ..Default::default() })
            .await?;
        Ok(())
    }

    /// Returns a token of the new team.
    async fn create_team(&self, name: &str, keys: Vec<String>) -> Result<String> {
        self.admin.create_team(&TeamSpec { name: name.into(), keys, ..Default::default() }).await?;
        Ok(self.admin.create_token(name, None).await?.token)
    }

    /// Returns a token of a new team, which has a default key of the same name.
    async fn create_signing_team(&self, name: &str) -> Result<String> {
        self.create_key(name.into(), None).await?;
        self.create_team(name, vec![name.into()]).await
    }

    /// Returns a token of each team. Every team may use `key-00000`, which is exhausted.
    async fn fill_ledger(&self) -> Result<Vec<String>> {
        let (Args { key_count, team_count, .. }, start) = (&self.args, Instant::now());
        let format_key = |index: usize| format!("key-{:05}", index % key_count);
        let keys = (0..*key_count).map(|index| self.create_key(format_key(index), Some("h5w4")));
        stream::iter(keys).buffer_unordered(SETUP_CONCURRENCY).try_collect::<()>().await?;
        let create_team = async |index: usize| {
            let team = format!("team-{index}");
            let keys = (index..index + 999).chain([0]).map(format_key).collect();
            let token = self.create_team(&team, keys).await?;
            let claims = [("ref", "main".into()), ("repository", format!("{team}/*"))];
            let rule = LoginRule {
                name: team.clone(),
                team,
                issuer: self.issuer.url.clone(),
                audience: "leafsign".into(),
                claims: claims.map(|(name, pattern)| (name.into(), pattern)).into(),
                role: None,
            };
            self.admin.create_login_rule(&rule).await?;
            anyhow::Ok(token)
        };
        let teams = stream::iter(0..*team_count).map(create_team);
        let tokens: Vec<_> = teams.buffered(SETUP_CONCURRENCY).try_collect().await?;
        let create_token = |_| self.admin.create_token("team-0", Some(1));
        let expired_tokens = stream::iter(0..self.args.expired_token_count).map(create_token);
        expired_tokens.buffer_unordered(SETUP_CONCURRENCY).try_for_each(async |_| Ok(())).await?;
        let create_request = |_| BatchRequest { request_id: None, message: create_message() };
        self.admin.sign_batch("key-00000", &Vec::from_iter((0..32).map(create_request))).await?;
        eprintln!("created {key_count} keys and {team_count} teams in {:.1?}", start.elapsed());
        Ok(tokens)
    }

    /// Prints one row, which starts with the opening of the flood's connections.
    fn measure_row(
        &self,
        name: &str,
        quiet: &Caller,
        flood: Option<(Flood, &Tokens)>,
    ) -> Result<()> {
        let get_term = || {
            let statuses = self.cluster.get_statuses().into_iter().flatten();
            statuses.filter_map(|status| Some(status.last_log?.term.number)).max()
        };
        let (first_term, answer_count) = (get_term(), Arc::new(AtomicU64::new(0)));
        let flood_tasks =
            flood.map(|(flood, tokens)| self.start_flood(flood, tokens, &answer_count));
        let flood_tasks = flood_tasks.transpose()?;
        let duration = Duration::from_secs(self.args.duration);
        let (latencies, failure_count) = self.sign_quietly(quiet, duration);
        drop(flood_tasks);
        let [p50, p99, max] = [50, 99, 100]
            .map(|percent| latencies[(latencies.len() - 1) * percent / 100].as_secs_f64() * 1000.0);
        let rate = answer_count.load(Relaxed) as f64 / duration.as_secs_f64();
        let election_count = get_term().context("no replica answers")? - first_term.unwrap_or(0);
        let peaks: Result<Vec<_>> = self.cluster.ledgers.iter().map(read_peak_memory_mib).collect();
        let replica_mib = peaks?.into_iter().max().unwrap_or(0);
        let signer_mib = read_peak_memory_mib(self.cluster.get_signer(0))?;
        let log_mib = measure_log_bytes(self.cluster.get_ledger(0))? >> 20;
        println!(
            "{name:13} {p50:6.1} {p99:6.1} {max:6.1} {failure_count:6} {rate:7.1} {election_count:9} \
             {replica_mib:7} {signer_mib:6} {log_mib:4}"
        );
        // The signer finishes or drops what the flood has left.
        self.sign_quietly(quiet, SETTLING_TIME);
        Ok(())
    }

    fn issue_token(&self, repository: &str) -> Result<String> {
        let now = leafsign_process::SystemClock.get_wall_time_ms() / 1000;
        self.issuer.sign_claims(&serde_json::json!({
            "iss": self.issuer.url, "aud": "leafsign", "iat": now, "exp": now + 3000,
            "sub": format!("repo:{repository}"), "repository": repository, "ref": "main",
        }))
    }

    /// The flood runs until the result is dropped.
    fn start_flood(
        &self,
        flood: Flood,
        tokens: &Tokens,
        answer_count: &Arc<AtomicU64>,
    ) -> Result<JoinSet<()>> {
        let (id_token, calls) =
            (self.issue_token("team-0/boot")?, Arc::new(flood.describe_calls()));
        let (signed_part, _) = id_token.rsplit_once('.').context("a JWT has a signature")?;
        let other_token = self.issue_token("other")?;
        let forged_token =
            format!("{signed_part}.{}", other_token.rsplit('.').next().unwrap_or_default());
        let create_caller = |index: usize| {
            let token = match flood {
                Flood::TeamLists | Flood::WholeLists | Flood::Searches | Flood::Cancellations => {
                    self.cluster.admin_token()
                }
                Flood::Logins => &id_token,
                Flood::ForgedLogins => &forged_token,
                Flood::TeamsKeyLists => &tokens.teams[index % tokens.teams.len()],
                Flood::KeyStatus | Flood::Streams | Flood::KeyLists | Flood::Refusals => {
                    &tokens.teams[0]
                }
                _ => &tokens.heavy,
            };
            Caller::new(&self.cluster, token)
        };
        let callers = (0..calls.connection_count).map(create_caller).collect::<Result<Vec<_>>>()?;
        let mut tasks = JoinSet::new();
        for caller in callers.into_iter().cycle().take(calls.call_count) {
            let repeat_call = flood.repeat_call(caller, calls.clone(), answer_count.clone());
            tasks.spawn_on(repeat_call, self.flood_runtime.handle());
        }
        Ok(tasks)
    }

    /// Returns the sorted latencies, from each request's scheduled time, and the count of failures.
    fn sign_quietly(&self, quiet: &Caller, duration: Duration) -> (Vec<Duration>, usize) {
        let (start, mut tasks) = (Instant::now(), JoinSet::new());
        for index in 0..duration.div_duration_f64(QUIET_INTERVAL) as u32 {
            let (quiet, scheduled_at) = (quiet.clone(), start + index * QUIET_INTERVAL);
            // The runtime's timer would add up to a millisecond.
            std::thread::sleep(scheduled_at.saturating_duration_since(Instant::now()));
            let sign_message = async move {
                let result = quiet.sign_message("quiet", create_message()).await;
                (scheduled_at.elapsed(), result.is_err())
            };
            tasks.spawn_on(sign_message, self.quiet_runtime.handle());
        }
        let results = self.quiet_runtime.block_on(tasks.join_all());
        let (mut latencies, failures): (Vec<_>, Vec<_>) = results.into_iter().unzip();
        latencies.sort_unstable();
        (latencies, failures.into_iter().filter(|has_failed| *has_failed).count())
    }
}

fn create_message() -> bytes::Bytes {
    fastrand::u128(..).to_le_bytes().to_vec().into()
}

/// An allocation beyond the limit fails, and the node aborts.
fn limit_memory(node: &Node, max_bytes: u64) -> Result<()> {
    let pid = Pid::from_raw(get_pid(node)? as i32);
    prlimit(pid, Resource::Data, Rlimit { current: Some(max_bytes), maximum: Some(max_bytes) })?;
    Ok(())
}

fn get_pid(node: &Node) -> Result<u32> {
    node.get_pid().with_context(|| format!("{} has exited: {}", node.name, node.read_log()))
}

fn read_peak_memory_mib(node: &Node) -> Result<u64> {
    let status = std::fs::read_to_string(format!("/proc/{}/status", get_pid(node)?))?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    let kib = line.and_then(|line| line.split_whitespace().next()).context("no VmHWM")?;
    Ok(kib.parse::<u64>()? >> 10)
}

fn measure_log_bytes(node: &Node) -> Result<u64> {
    let files = std::fs::read_dir(&node.data_dir)?.flatten();
    let logs = files.filter(|file| file.file_name().to_string_lossy().starts_with("log-"));
    Ok(logs.filter_map(|file| Some(file.metadata().ok()?.len())).sum())
}
