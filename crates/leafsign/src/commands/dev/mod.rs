//! `leafsign dev`: a whole cluster on loopback, under the production rules.

mod layout;
mod processes;
mod store;

use std::io::{IsTerminal, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use leafsign_client::{Client, Error};
use leafsign_process::wait_for_termination;
use leafsign_protocol::http::CreateKeyBody;
use leafsign_protocol::operator::OperatorRequest;
use leafsign_protocol::{MAX_REPLICA_COUNT, TokenHash};
use tokio::time::sleep;

use self::layout::Layout;
use self::processes::Processes;
use crate::GlobalOptions;
use crate::commands::cluster::status::{ClusterStatus, State};
use crate::commands::recover::{format_plan, recover_nothing_lost};
use crate::deployment::{CLIENT_FILE, OPERATOR_FILE};
use crate::operator::Operator;
use crate::output::{quote_path, read_answer};

const DEMO_KEY: &str = "demo";
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const START_TIMEOUT: Duration = Duration::from_secs(60);
/// After this long, `dev` goes on without nodes that have not appeared.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct Args {
    /// Keep the cluster here, instead of in a temporary directory
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Number of ledger replicas [default: 3]
    #[arg(long, value_name = "COUNT")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=MAX_REPLICA_COUNT as i64))]
    ledgers: Option<u16>,
    /// Number of signers [default: 3]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1000))]
    signers: Option<u16>,
    /// The ports after this one go to the signers, the ledgers, and their metrics [default: 7100]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// The store that reveals a restore of the directory; give 1 to 7 [default: the previous
    /// run's, or a directory under $XDG_STATE_HOME/leafsign]
    #[arg(long = "reservation-store", value_name = "URL")]
    reservation_stores: Vec<String>,
    /// Unseal the ledger of an existing directory, as `recover --nothing-lost` does; implies --migrate
    #[arg(long)]
    nothing_lost: bool,
    /// Migrate a directory of cluster version 3 or earlier, as `leafsign migrate` does
    #[arg(long)]
    migrate: bool,
}

pub fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    let create_temporary = |prefix| tempfile::Builder::new().prefix(prefix).tempdir();
    let temporary_directories;
    let (directory, state_directory) = match &args.data_dir {
        Some(directory) => (directory.as_path(), None),
        None => {
            temporary_directories =
                [create_temporary("leafsign-dev-")?, create_temporary("leafsign-store-")?];
            (temporary_directories[0].path(), Some(temporary_directories[1].path()))
        }
    };
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(async {
        let termination = wait_for_termination();
        let mut layout = Layout::prepare(directory, state_directory, &args)?;
        let mut processes = Processes::default();
        let serve = async {
            processes.start_nodes(&layout)?;
            start_service(&mut layout, &args, options).await?;
            std::future::pending().await
        };
        let result = tokio::select! {
            result = serve => result,
            () = termination => Ok(ExitCode::SUCCESS),
        };
        processes.stop_nodes().await;
        result
    });
    // A prompt may still be blocked on the terminal.
    runtime.shutdown_background();
    result
}

/// A closed pipe must not stop the cluster, so write errors are ignored.
fn print_line(text: &str) {
    let _ = writeln!(std::io::stdout(), "{text}");
}

async fn start_service(
    layout: &mut Layout,
    args: &Args,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let operator = Operator::connect(&layout.directory.join(OPERATOR_FILE), START_TIMEOUT).await?;
    let client = Client::new(layout.client_config.clone())?;
    let signer_count = layout.spec.signers.len();
    if !layout.is_bootstrapped() && has_history(&operator).await {
        layout.record_bootstrap()?;
    }
    if layout.is_bootstrapped() {
        unseal_ledger(&operator, layout, args, options).await;
        wait_for_signers(&client, signer_count, Duration::MAX).await?;
    } else {
        let admin_token_hash = TokenHash::from_token(&layout.client_config.token);
        operator.call_cluster(|| OperatorRequest::Bootstrap { admin_token_hash }).await?;
        layout.record_bootstrap()?;
        wait_for_signers(&client, signer_count, START_TIMEOUT).await?;
    }
    // An interrupted run leaves no sample key. In a directory that is in use, the token may be revoked.
    let summary = match client.list_keys().await {
        Ok(keys) if keys.is_empty() => sign_sample(&client).await?,
        Ok(_) | Err(Error::Refused(_)) => String::new(),
        Err(error) => return Err(error).context("cannot list the keys"),
    };
    // A replica that is still joining could not yet stand in for one that the user kills.
    ClusterStatus::wait_until(&operator, STRAGGLER_TIMEOUT, |status| status.state == State::Ready)
        .await;
    print_instructions(layout, &summary, options)
}

/// Returns whether a bootstrap took effect, although its run ended before it could record that.
async fn has_history(operator: &Operator) -> bool {
    let is_complete =
        |status: &ClusterStatus| status.replicas.iter().all(|row| row.status.is_some());
    let status = ClusterStatus::wait_until(operator, START_TIMEOUT, is_complete).await;
    status
        .replicas
        .iter()
        .filter_map(|row| row.status.as_ref())
        .any(|status| status.last_log.is_some())
}

async fn unseal_ledger(operator: &Operator, layout: &Layout, args: &Args, options: &GlobalOptions) {
    // The signers' marks are evidence of a rollback, so every node is heard first.
    let status = ClusterStatus::wait_until(operator, STRAGGLER_TIMEOUT, |status| {
        let connected_count = status.signers.iter().filter(|signer| signer.is_connected).count();
        connected_count >= layout.spec.signers.len()
            && status.replicas.iter().all(|row| row.status.is_some())
            && status.state != State::Unavailable
    })
    .await;
    if matches!(status.state, State::Ready | State::Degraded) {
        return;
    }
    let mut advice = status.advice.unwrap_or_default();
    let may_ask = advice.contains("--nothing-lost") && std::io::stdin().is_terminal();
    if args.nothing_lost || (may_ask && ask_nothing_lost().await) {
        match recover_nothing_lost(operator, false, &[], &Default::default()).await {
            Ok(plan) => return eprintln!("{}", format_plan(&plan)),
            Err(error) => advice = format!("--nothing-lost: {error:#}"),
        }
    }
    let text = format!("sealed: {advice}\nThe nodes keep running; use another terminal.");
    if options.json { eprintln!("{text}") } else { print_line(&text) }
}

async fn ask_nothing_lost() -> bool {
    let question = "The ledger is sealed. Was this directory or its reservation store restored \
        from a copy or a snapshot? [yes/no]";
    let answer = tokio::task::spawn_blocking(|| read_answer(question)).await;
    matches!(answer, Ok(Ok(answer)) if answer == "no" || answer == "n")
}

async fn wait_for_signers(client: &Client, count: usize, timeout: Duration) -> anyhow::Result<()> {
    let start_time = Instant::now();
    let mut first_ready_time = None;
    loop {
        let ready_count = client.probe_endpoints().await;
        if ready_count > 0 {
            let wait_time = first_ready_time.get_or_insert_with(Instant::now).elapsed();
            if ready_count == count || wait_time > STRAGGLER_TIMEOUT {
                return Ok(());
            }
        }
        ensure!(start_time.elapsed() < timeout, "no signer is ready after {timeout:?}");
        sleep(POLL_INTERVAL).await;
    }
}

async fn sign_sample(client: &Client) -> anyhow::Result<String> {
    eprintln!("creating the key {DEMO_KEY}...");
    let body = CreateKeyBody { name: DEMO_KEY.into(), ..CreateKeyBody::default() };
    let key = client.create_key(&body).await.context("cannot create the sample key")?;
    let signature = client.sign(DEMO_KEY, None, b"leafsign sample".to_vec()).await;
    let signature = signature.context("cannot sign the sample")?;
    Ok(format!(
        "key {DEMO_KEY} ({}, {} leaves) signed a sample: {} bytes, verified\n",
        key.params,
        key.capacity,
        signature.bytes.len()
    ))
}

fn print_instructions(
    layout: &Layout,
    summary: &str,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let [client_path, operator_path, nodes_path] =
        [CLIENT_FILE, OPERATOR_FILE, "nodes.json"].map(|name| layout.directory.join(name));
    let program = quote_path(&std::env::current_exe()?);
    let text = format!(
        "{summary}ready: {} ledgers and {} signers in {}, first endpoint {}\n\
         reservations: {}\n\n\
         Try this in another terminal (Ctrl-C here stops the cluster):\n  \
         export LEAFSIGN_CONFIG={}\n  \
         echo hello > hello.txt\n  \
         {program} sign --key {DEMO_KEY} hello.txt\n  \
         {program} key public {DEMO_KEY} --output {DEMO_KEY}.pub\n  \
         {program} verify --public-key {DEMO_KEY}.pub --signature hello.txt.sig hello.txt\n  \
         {program} key status {DEMO_KEY}\n  \
         {program} cluster status --operator-config {}",
        layout.spec.ledgers.len(),
        layout.spec.signers.len(),
        layout.directory.display(),
        layout.client_config.endpoints[0],
        layout.get_reservation_stores().join(" "),
        quote_path(&client_path),
        quote_path(&operator_path),
    );
    let document = serde_json::json!({
        "state": "ready",
        "endpoints": layout.client_config.endpoints,
        "client_config": client_path,
        "operator_config": operator_path,
        "nodes": nodes_path,
        "reservation_stores": layout.get_reservation_stores(),
    });
    print_line(&if options.json { document.to_string() } else { text });
    Ok(())
}
