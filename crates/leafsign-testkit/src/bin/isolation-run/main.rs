//! Measures a quiet team's latency while the ledger grows to ten times its target size, and while
//! other teams flood it.

mod issuer;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use futures_util::{StreamExt, TryStreamExt, stream};
use leafsign_client::{BatchRequest, Client, Error};
use leafsign_protocol::admin::TeamSpec;
use leafsign_protocol::audit::AuditQuery;
use leafsign_protocol::http::CreateKeyBody;
use leafsign_protocol::login::LoginRule;
use leafsign_testkit::cluster::{Cluster, ClusterBuilder, Node};
use leafsign_testkit::stand_ins::hold_sessions;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use self::issuer::Issuer;

const QUIET_INTERVAL: Duration = Duration::from_millis(5);
const FLOOD_CONNECTION_COUNT: usize = 200;
const SETUP_CONCURRENCY: usize = 32;
const BATCH_ITEM_COUNT: usize = 1000;

/// Three replicas and one signer with two hashing threads, on loopback. The quiet team signs 200
/// times a second, in an open loop.
#[derive(Parser)]
struct Args {
    /// The `leafsign` binary
    #[arg(long)]
    binary: PathBuf,
    #[arg(long, default_value_t = 10_000)]
    key_count: usize,
    /// Each team has 1,000 grants and a login rule
    #[arg(long, default_value_t = 3000)]
    team_count: usize,
    /// Sessions of stand-in signers, which only send heartbeats
    #[arg(long, default_value_t = 600)]
    session_count: usize,
    /// Seconds per row
    #[arg(long, default_value_t = 12)]
    duration: u64,
    /// By default all
    #[arg(long, value_delimiter = ',')]
    floods: Vec<Flood>,
    /// Fail if a node's resident memory ever exceeds this
    #[arg(long, default_value_t = 2048)]
    max_memory_mib: u64,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Flood {
    /// 200 connections read one key's status
    KeyStatus,
    /// 200 connections list 1,000 keys
    KeyLists,
    /// 200 teams list 1,000 keys each
    TeamsKeyLists,
    /// 8 admins list all teams
    TeamLists,
    /// 200 connections log in to one team, past its limit
    Logins,
    /// 200 connections search the audit log
    Searches,
    /// 8 connections send batches with 2 KB of annotations to an exhausted key
    Refusals,
}

struct Bench {
    args: Args,
    cluster: Cluster,
    admin: Client,
    issuer: Issuer,
    /// The quiet team has its own, so that it never waits behind the floods' clients.
    runtimes: [Runtime; 2],
}

fn main() -> Result<()> {
    let args = Args::parse();
    leafsign_testkit::raise_open_file_limit();
    let builder = ClusterBuilder::new(&args.binary).signer_count(1).signer_toml("threads = 2");
    let cluster = builder.start();
    let (admin, issuer) = (cluster.create_client(), Issuer::start()?);
    let bench =
        Bench { args, cluster, admin, issuer, runtimes: [Runtime::new()?, Runtime::new()?] };
    let runtime = &bench.runtimes[1];
    let quiet = runtime.block_on(bench.create_quiet_team())?;
    println!(
        "row              p50 ms  p99 ms  max ms  failed  flood/s  elections  replica MiB  signer MiB  log MiB"
    );
    bench.measure_row("small ledger", &quiet, None)?;
    let tokens = runtime.block_on(bench.fill_ledger())?;
    let config_path = &bench.cluster.get_signer(0).config_path;
    let (ledgers, credentials) = leafsign_testkit::load_signer_identity(config_path)?;
    let _sessions =
        runtime.block_on(hold_sessions(ledgers, credentials, bench.args.session_count))?;
    bench.measure_row("large ledger", &quiet, None)?;
    let floods = Some(&bench.args.floods[..]).filter(|floods| !floods.is_empty());
    for flood in floods.unwrap_or(Flood::value_variants()) {
        bench.measure_row(&format!("{flood:?}"), &quiet, Some((*flood, &tokens)))?;
    }
    let start = Instant::now();
    let teams = runtime.block_on(bench.admin.set_team_suspended(None, true))?;
    ensure!(teams.len() == bench.args.team_count + 1 && teams.iter().all(|team| team.suspended));
    println!("suspended and listed all teams in {:.1?}", start.elapsed());
    let peak_mib = bench.cluster.list_nodes().map(read_peak_memory_mib).max();
    ensure!(peak_mib <= Some(bench.args.max_memory_mib), "a node took {peak_mib:?} MiB");
    Ok(())
}

impl Bench {
    async fn create_key(&self, name: String, params: &str) -> Result<()> {
        let (params, max_rate) = (Some(params.into()), Some(1000));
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

    async fn create_quiet_team(&self) -> Result<Client> {
        self.create_key("quiet".into(), "h10w4/h15w4").await?;
        let token = self.create_team("quiet", vec!["quiet".into()]).await?;
        Ok(self.cluster.create_client().with_token(&token)?)
    }

    /// Returns a token of each team. Every team may use `key-00000`, which is exhausted.
    async fn fill_ledger(&self) -> Result<Vec<String>> {
        let (Args { key_count, team_count, .. }, start) = (&self.args, Instant::now());
        let format_key = |index: usize| format!("key-{:05}", index % key_count);
        let keys = (0..*key_count).map(|index| self.create_key(format_key(index), "h5w4"));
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
            };
            self.admin.create_login_rule(&rule).await?;
            anyhow::Ok(token)
        };
        let teams = stream::iter(0..*team_count).map(create_team);
        let tokens: Vec<_> = teams.buffered(SETUP_CONCURRENCY).try_collect().await?;
        self.admin.with_token(&tokens[0])?.sign_batch("key-00000", &create_batch(32)).await?;
        eprintln!("created {key_count} keys and {team_count} teams in {:.1?}", start.elapsed());
        Ok(tokens)
    }

    fn measure_row(
        &self,
        name: &str,
        quiet: &Client,
        flood: Option<(Flood, &[String])>,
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
        let (latencies, failure_count) = self.runtimes[0].block_on(sign_quietly(quiet, duration));
        drop(flood_tasks);
        let [p50, p99, max] = [50, 99, 100]
            .map(|percent| latencies[(latencies.len() - 1) * percent / 100].as_secs_f64() * 1000.0);
        let rate = answer_count.load(Relaxed) / self.args.duration;
        let election_count = get_term().context("no replica answers")? - first_term.unwrap_or(0);
        let ledgers = &self.cluster.ledgers;
        let replica_mib = ledgers.iter().map(read_peak_memory_mib).max().unwrap_or(0);
        let signer_mib = read_peak_memory_mib(self.cluster.get_signer(0));
        let log_mib = measure_log_bytes(&ledgers[0])? >> 20;
        println!(
            "{name:15} {p50:7.1} {p99:7.1} {max:7.1} {failure_count:7} {rate:8} {election_count:10} \
             {replica_mib:12} {signer_mib:11} {log_mib:8}"
        );
        Ok(())
    }

    /// The flood runs until the result is dropped. `answer_count` includes refusals.
    fn start_flood(
        &self,
        flood: Flood,
        tokens: &[String],
        answer_count: &Arc<AtomicU64>,
    ) -> Result<JoinSet<()>> {
        let (id_token, mut tasks) = (self.issuer.issue_token("team-0/boot")?, JoinSet::new());
        let annotations = (0..8).map(|index| (format!("name-{index}"), "x".repeat(250)));
        let annotations = Vec::from_iter(annotations);
        let annotations = annotations.iter().map(|(name, value)| (name.as_str(), value.as_str()));
        let is_heavy = matches!(flood, Flood::TeamLists | Flood::Refusals);
        for index in 0..if is_heavy { 8 } else { FLOOD_CONNECTION_COUNT } {
            let client = self.cluster.create_client();
            let client = match flood {
                Flood::TeamLists | Flood::Searches => client,
                Flood::Logins => client.with_token(&id_token)?,
                Flood::TeamsKeyLists => client.with_token(&tokens[index % tokens.len()])?,
                _ => client
                    .with_token(&tokens[0])?
                    .with_annotations(annotations.clone().collect())?,
            };
            let answer_count = answer_count.clone();
            let repeat_call = async move {
                loop {
                    let count = match send_flood_call(&client, flood).await {
                        Err(Error::Unavailable { .. }) => 0,
                        result => result.unwrap_or(1),
                    };
                    answer_count.fetch_add(count as u64, Relaxed);
                }
            };
            tasks.spawn_on(repeat_call, self.runtimes[1].handle());
        }
        Ok(tasks)
    }
}

/// Returns the count of requests in the call.
async fn send_flood_call(client: &Client, flood: Flood) -> Result<usize, Error> {
    match flood {
        Flood::KeyStatus => _ = client.get_key("key-00000").await?,
        Flood::KeyLists | Flood::TeamsKeyLists => _ = client.list_keys().await?,
        Flood::TeamLists => _ = client.list_teams().await?,
        Flood::Logins => _ = client.log_in(None).await?,
        Flood::Searches => {
            let since_ms = Some(u64::MAX / 2).filter(|_| fastrand::bool());
            _ = client.search_audit(&AuditQuery { since_ms, ..Default::default() }).await?
        }
        Flood::Refusals => {
            return Ok(client
                .sign_batch("key-00000", &create_batch(BATCH_ITEM_COUNT))
                .await?
                .len());
        }
    }
    Ok(1)
}

/// Returns the sorted latencies, from each request's scheduled time, and the count of failures.
async fn sign_quietly(client: &Client, duration: Duration) -> (Vec<Duration>, usize) {
    let (start, mut tasks) = (Instant::now(), JoinSet::new());
    for index in 0..duration.div_duration_f64(QUIET_INTERVAL) as u32 {
        let (client, scheduled_at) = (client.clone(), start + index * QUIET_INTERVAL);
        sleep_until(scheduled_at).await;
        tasks.spawn(async move {
            let result = client.sign("quiet", None, create_message()).await;
            (scheduled_at.elapsed(), result.is_err())
        });
    }
    let (mut latencies, failures): (Vec<_>, Vec<_>) = tasks.join_all().await.into_iter().unzip();
    latencies.sort_unstable();
    (latencies, failures.into_iter().filter(|has_failed| *has_failed).count())
}

fn create_message() -> bytes::Bytes {
    fastrand::u128(..).to_le_bytes().to_vec().into()
}

fn create_batch(len: usize) -> Vec<BatchRequest> {
    (0..len).map(|_| BatchRequest { request_id: None, message: create_message() }).collect()
}

/// Returns `u64::MAX` for a node that has exited.
fn read_peak_memory_mib(node: &Node) -> u64 {
    let read_kib = || {
        let status = std::fs::read_to_string(format!("/proc/{}/status", node.get_pid()?)).ok()?;
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
        line.split_whitespace().next()?.parse::<u64>().ok()
    };
    read_kib().map_or(u64::MAX, |kib| kib >> 10)
}

fn measure_log_bytes(node: &Node) -> Result<u64> {
    let files = std::fs::read_dir(&node.data_dir)?.flatten();
    let logs = files.filter(|file| file.file_name().to_string_lossy().starts_with("log-"));
    Ok(logs.filter_map(|file| Some(file.metadata().ok()?.len())).sum())
}
