//! The life of a signer process: start, serve, drain, close the session.

use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use leafsign_process::config::follow_ledger_addresses;
use leafsign_process::{serve_metrics, wait_for_termination};
use leafsign_transport::{Credentials, Role};

use crate::engine::Engine;
use crate::http::{Api, bind_https_listener, serve_connections};
use crate::instance_directory::InstanceDirectory;
use crate::metrics::Metrics;
use crate::pool::count_runtime_threads;
use crate::state_file::StateFile;
use crate::{SignerConfig, SignerError};

const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// Without an answer the session stays open until the ledger expires it.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// For the spool, the state file and name lookups. Each has an allocator arena of its own.
const MAX_BLOCKING_THREAD_COUNT: usize = 16;

/// Runs a signer until SIGTERM or SIGINT, then finishes its open requests and returns.
/// `config_path` is the source of `config`; changes to its `ledgers` take effect at once.
pub fn run(config: SignerConfig, config_path: &Path) -> Result<(), SignerError> {
    config.check_values()?;
    let directory = InstanceDirectory::open(&config.data_dir).map_err(SignerError::DataDir)?;
    let config = SignerConfig { data_dir: directory.path.clone(), ..config };
    let credentials = Credentials::load_for_node(&config.tls, Role::Signer, &config.data_dir)?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(count_runtime_threads(config.get_thread_count()))
        .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
        .thread_name("requests")
        .enable_all()
        .build()
        .map_err(SignerError::Thread)?;
    let result = runtime.block_on(serve(config, config_path, credentials));
    runtime.shutdown_background();
    result
}

async fn serve(
    config: SignerConfig,
    config_path: &Path,
    credentials: Arc<Credentials>,
) -> Result<(), SignerError> {
    let termination = wait_for_termination();
    let listener = bind_https_listener(&config.listen)
        .map_err(|cause| SignerError::Listen { field: "listen", cause })?;
    let address =
        listener.local_addr().map_err(|cause| SignerError::Listen { field: "listen", cause })?;
    let mut state_file = StateFile::open(&config.data_dir, credentials.get_authority_key());
    let engine = Engine::start(&config, address, &credentials, state_file.get_state())
        .map_err(SignerError::Thread)?;
    let (follower, config_path) = (engine.clone(), config_path.to_owned());
    tokio::spawn(async move {
        let update_links = |addresses: &[String]| follower.set_ledger_addresses(addresses);
        follow_ledger_addresses(&config_path, update_links).await
    });
    let metrics = Arc::new(Metrics::new(engine.clone(), credentials.clone()));
    if let Some(listen) = &config.metrics_listen {
        let (metrics, engine) = (metrics.clone(), engine.clone());
        let check_readiness = move || std::future::ready(engine.check_ready().is_ok());
        serve_metrics(listen, move || std::future::ready(metrics.render_text()), check_readiness)
            .map_err(|cause| SignerError::Listen { field: "metrics_listen", cause })?;
    }
    let (stop_saving, stop_signal) = mpsc::channel::<()>();
    let saver = tokio::task::spawn_blocking({
        let engine = engine.clone();
        move || loop {
            let is_last = stop_signal.recv_timeout(SAVE_INTERVAL) != Err(RecvTimeoutError::Timeout);
            state_file.save_state(engine.read_core(|core| core.get_saved_state()));
            if is_last {
                return;
            }
        }
    });

    let data_dir = config.data_dir.display();
    tracing::info!(name = config.name, listen = config.listen, %data_dir, "signer started");
    let api = Arc::new(Api::new(&config, engine.clone(), metrics));
    let logged_api = api.clone();
    tokio::spawn({
        let (api, engine) = (api.clone(), engine.clone());
        async move { api.refusal_log.write_lines(&engine).await }
    });
    let server =
        serve_connections(listener, credentials, config.get_max_connections(), api, termination);
    // On this thread, each new connection would cost two wake-ups.
    tokio::spawn(server).await.expect("the accept loop does not panic");
    logged_api.refusal_log.write_last_lines();

    if tokio::time::timeout(CLOSE_TIMEOUT, engine.close_session()).await.is_err() {
        tracing::warn!("the ledger did not confirm the end of the session");
    }
    drop(stop_saving);
    saver.await.expect("saving the state does not panic");
    engine.pool.stop_threads();
    tracing::info!("signer stopped");
    Ok(())
}
