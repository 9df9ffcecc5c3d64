//! `leafsign ledger`.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, ExitCode};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures_util::FutureExt;
use leafsign_ledger::storage::OsFileSystem;
use leafsign_ledger::{Driver, ReplicaError};
use leafsign_process::config::follow_ledger_addresses;
use leafsign_process::{serve_metrics, wait_for_termination};
use leafsign_protocol::signer::Readiness;
use leafsign_transport::{Credentials, Role};

use crate::GlobalOptions;
use crate::backup_location::BackupLocation;
use crate::node::{LedgerConfig, LoadedKeys, SystemHost, prepare_node, render_metrics};

/// A replica that cannot hand over and stop within this time exits anyway, which is as safe as a crash.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);
/// The runtime only carries frames and store requests. More threads only wake each other.
const NETWORK_THREAD_COUNT: usize = 2;
const LOWEST_PRIORITY: i32 = 19;

#[derive(clap::Args)]
pub struct Args {}

pub fn run(_args: Args, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    let config_path = prepare_node(options)?;
    let config = LedgerConfig::load(config_path)?;
    // The allocator's `no_thp` disables them for the whole process, but the archive's index asks for them.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(false);
    // The pool builds top trees, which must not delay consensus. Linux keeps a priority per thread.
    rayon::ThreadPoolBuilder::new()
        .thread_name(|index| format!("tree-{index}"))
        .start_handler(|_| {
            if cfg!(target_os = "linux") {
                rustix::process::setpriority_process(None, LOWEST_PRIORITY)
                    .expect("a thread can lower its own priority");
            }
        })
        .build_global()?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(NETWORK_THREAD_COUNT)
        .enable_all()
        .build()?;
    let result = runtime.block_on(run_replica(&config, config_path));
    // A store's blocking write may hang.
    runtime.shutdown_background();
    result.map(|()| ExitCode::SUCCESS)
}

async fn run_replica(config: &LedgerConfig, config_path: &Path) -> anyhow::Result<()> {
    let termination = wait_for_termination();
    let name_file = || config_path.display().to_string();
    let credentials =
        Credentials::load_for_node(&config.tls, Role::Replica(config.slot), &config.data_dir)
            .with_context(name_file)?;
    let is_first_start = !config.data_dir.join("checkpoint").exists();
    let keys = LoadedKeys::load(config.get_key_source(config_path)?, is_first_start).await;
    let keys = Arc::new(keys.with_context(name_file)?);
    let replica_config = config.create_replica_config(keys.get_key()).with_context(name_file)?;
    let name_data_dir = || format!("data_dir {}", config.data_dir.display());
    let file_system = OsFileSystem::open(&config.data_dir).with_context(name_data_dir)?;
    let reloaded_keys = keys.clone();
    let reload_keys = move || reload_keys(reloaded_keys.clone()).boxed();
    let open_backup = |location: &str| BackupLocation::parse(location.as_ref())?.open_store();
    let host = SystemHost::start(config, &credentials, Box::new(reload_keys), open_backup)
        .context("field `listen`");
    let host = Arc::new(host.with_context(name_file)?);
    let replica = match Driver::start(replica_config, host.clone(), Arc::new(file_system)) {
        Err(error @ ReplicaError::InvalidConfig(_)) => Err(error).with_context(name_file),
        result => result.with_context(name_data_dir),
    }?;
    host.attach_replica(replica.clone());
    if let Some(metrics_listen) = config.metrics_listen {
        let (replica, probed_replica, host) = (replica.clone(), replica.clone(), host.clone());
        let check_readiness = move || {
            let replica = probed_replica.clone();
            async move {
                replica
                    .get_metrics()
                    .await
                    .is_some_and(|metrics| metrics.status.readiness == Readiness::Ready)
            }
        };
        let credentials = credentials.clone();
        let render = move || {
            let (replica, host, credentials) = (replica.clone(), host.clone(), credentials.clone());
            async move {
                let metrics = replica.get_metrics().await;
                metrics.map_or_else(String::new, |metrics| {
                    render_metrics(&metrics, &host, &credentials)
                })
            }
        };
        let result = serve_metrics(metrics_listen, render, check_readiness);
        result.context("field `metrics_listen`").with_context(name_file)?;
    }
    tracing::info!(slot = %config.slot, listen = %host.get_local_address(), "replica started");

    let shut_down = async {
        termination.await;
        tracing::info!("shutting down");
        replica.shut_down();
        tokio::time::sleep(SHUTDOWN_TIMEOUT).await;
    };
    let update_links = |addresses: &[String]| host.links.set_configured_addresses(addresses);
    let result = tokio::select! {
        result = replica.wait_for_exit() => result,
        never = follow_ledger_addresses(config_path, update_links) => match never {},
        never = credentials.follow_revocations(|revoked| replica.set_revocations(revoked)) => match never {},
        () = shut_down => anyhow::bail!("the replica did not stop within {SHUTDOWN_TIMEOUT:?}"),
    };
    let Err(error) = result else { return Ok(()) };
    tracing::error!(%error, "replica failed");
    if error.is_corruption() {
        tracing::warn!("restarting to replace the damaged data");
        return Err(restart_process(&keys)).context(error).with_context(name_data_dir);
    }
    Err(error).with_context(name_data_dir)
}

async fn reload_keys(keys: Arc<LoadedKeys>) -> Result<(), String> {
    let result = keys.reload_keys().await.map_err(|error| format!("{error:#}"));
    let key_count = keys.get_key().get_newest_id().number;
    match &result {
        Ok(()) => tracing::info!(key_count, "read the key-encryption keys again"),
        Err(error) => tracing::warn!(error, key_count, "keeping the loaded key-encryption keys"),
    }
    result
}

/// Replaces this process with a new one under the same ID, which ends every job that still has the
/// old files open. Returns only on failure.
fn restart_process(keys: &LoadedKeys) -> std::io::Error {
    // Unlike `current_exe`, the first argument still names a file after an upgrade has replaced it.
    let mut args = std::env::args_os();
    let mut command = Command::new(args.next().unwrap_or_default());
    keys.pass_to_command(command.args(args)).err().unwrap_or_else(|| command.exec())
}
