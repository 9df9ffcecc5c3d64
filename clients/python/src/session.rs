//! The threads and the login of a client in one process.

use std::pin::pin;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use leafsign_cli::login::log_in;
use leafsign_client::{Client, ClientConfig};
use pyo3::prelude::*;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Mutex;

use crate::errors::convert_error;

/// How often a waiting call lets Python handle signals, such as Ctrl-C.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(100);
/// These threads only move bytes. Hashing runs on the runtime's blocking threads.
const NETWORK_THREAD_COUNT: usize = 2;
/// So that a clock that is ahead of the cluster's causes no login per call.
const MIN_LOGIN_INTERVAL: Duration = Duration::from_secs(10);

pub struct Session {
    process_id: u32,
    /// `None` only while the session is dropped.
    runtime: Option<Runtime>,
    config: ClientConfig,
    /// With the time of the next login, if it has logged in.
    client: Mutex<Option<(Client, Option<Instant>)>>,
}

impl Session {
    pub fn new(config: ClientConfig) -> PyResult<Self> {
        let has_token = !config.token.trim().is_empty();
        let client = has_token.then(|| Client::new(config.clone())).transpose();
        let client = client.map_err(convert_error)?.map(|client| (client, None));
        let runtime = Builder::new_multi_thread()
            .worker_threads(NETWORK_THREAD_COUNT)
            .enable_all()
            .build()?;
        Ok(Self {
            process_id: std::process::id(),
            runtime: Some(runtime),
            config,
            client: client.into(),
        })
    }

    /// Returns whether a `fork` has copied this session, without its threads.
    pub fn is_inherited(&self) -> bool {
        self.process_id != std::process::id()
    }

    pub fn get_config(&self) -> &ClientConfig {
        &self.config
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

    /// Without a token in the configuration, logs in first, and again before that login expires.
    pub async fn get_client(&self) -> anyhow::Result<Client> {
        let mut state = self.client.lock().await;
        if let Some((client, login_time)) = &*state
            && login_time.is_none_or(|time| Instant::now() < time)
        {
            return Ok(client.clone());
        }
        let (client, token) = log_in(self.config.clone()).await?;
        let login_time = token.expires_at_ms.map(|time_ms| {
            let expiry = UNIX_EPOCH + Duration::from_millis(time_ms);
            let lifetime = expiry.duration_since(SystemTime::now()).unwrap_or_default();
            Instant::now() + lifetime.mul_f64(0.95).max(MIN_LOGIN_INTERVAL)
        });
        Ok(state.insert((client, login_time)).0.clone())
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        let state = (self.runtime.take(), self.client.get_mut().take());
        match state {
            // The parent's sockets and its poller must stay as they are.
            _ if self.is_inherited() => std::mem::forget(state),
            // A name lookup may still run.
            (runtime, _) => runtime.expect("it is dropped once").shutdown_background(),
        }
    }
}
