//! The threads and the login of a client in one process.

use std::pin::pin;
use std::time::Duration;

use leafsign_cli::login::ClientSource;
use leafsign_client::{Client, ClientConfig};
use pyo3::prelude::*;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::errors::convert_error;

/// How often a waiting call lets Python handle signals, such as Ctrl-C.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(100);
/// These threads only move bytes. Hashing runs on the runtime's blocking threads.
const NETWORK_THREAD_COUNT: usize = 2;

pub struct Session {
    process_id: u32,
    /// Both are `None` only while the session is dropped.
    runtime: Option<Runtime>,
    source: Option<ClientSource>,
}

impl Session {
    pub fn new(config: ClientConfig) -> PyResult<Self> {
        let source = Some(ClientSource::new(config).map_err(convert_error)?);
        let runtime = Builder::new_multi_thread()
            .worker_threads(NETWORK_THREAD_COUNT)
            .enable_all()
            .build()?;
        Ok(Self { process_id: std::process::id(), runtime: Some(runtime), source })
    }

    /// Returns whether a `fork` has copied this session, without its threads.
    pub fn is_inherited(&self) -> bool {
        self.process_id != std::process::id()
    }

    pub fn get_config(&self) -> &ClientConfig {
        self.get_source().get_config()
    }

    pub fn get_runtime(&self) -> &Handle {
        self.runtime.as_ref().expect("the session is not dropped").handle()
    }

    /// Runs `future` while other Python threads run. An exception of a signal handler cancels it.
    pub fn wait_for<T: Send>(
        &self,
        py: Python<'_>,
        future: impl Future<Output = anyhow::Result<T>> + Send,
    ) -> PyResult<T> {
        let mut future = pin!(future);
        loop {
            let step = async { tokio::time::timeout(SIGNAL_INTERVAL, &mut future).await };
            match py.detach(|| self.get_runtime().block_on(step)) {
                Ok(result) => return result.map_err(convert_error),
                Err(_) => py.check_signals()?,
            }
        }
    }

    pub async fn get_client(&self) -> anyhow::Result<Client> {
        self.get_source().get_client().await
    }

    fn get_source(&self) -> &ClientSource {
        self.source.as_ref().expect("the session is not dropped")
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        let state = (self.runtime.take(), self.source.take());
        match state {
            // The parent's sockets and its poller must stay as they are.
            _ if self.is_inherited() => std::mem::forget(state),
            // A name lookup may still run.
            (runtime, _) => runtime.expect("it is dropped once").shutdown_background(),
        }
    }
}
