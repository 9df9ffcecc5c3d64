//! Carries out the replica's requests to the reservation stores.

use std::collections::BTreeMap;
use std::sync::Arc;

use crossbeam_channel::Sender;
use leafsign_store::{ObjectName, ReservationStore, StoreError, WriteOutcome};
use tokio::runtime::Handle;
use tokio::sync::OnceCell;
use tokio::task::JoinSet;

use crate::replica::Input;
use crate::reservations::{StoreOperation, StoreRequest, StoreResponse, StoreResult};
use crate::{ReplicaConfig, ReplicaError};

pub struct StoreClients {
    /// By URL. The log can name stores that the configuration does not.
    clients: BTreeMap<Arc<str>, Arc<Client>>,
    duplicate_head_writes: bool,
    inputs: Sender<Input>,
    runtime: Handle,
}

struct Client {
    store: ReservationStore,
    /// Set once the store has shown that it refuses a write whose condition fails.
    conditions_check: OnceCell<()>,
}

impl StoreClients {
    pub fn open(config: &ReplicaConfig, inputs: Sender<Input>) -> Result<Self, ReplicaError> {
        let mut clients = Self {
            clients: BTreeMap::new(),
            duplicate_head_writes: config.duplicate_head_writes,
            inputs,
            runtime: Handle::current(),
        };
        let layout = config.get_store_layout();
        for url in &layout.record_urls {
            let result = clients.open_client(&url.as_str().into()).and_then(|client| {
                if layout.head_urls.contains(url) { client.store.can_hold_heads() } else { Ok(()) }
            });
            result.map_err(|error| {
                ReplicaError::InvalidConfig(format!("reservation_stores: {error}"))
            })?;
        }
        Ok(clients)
    }

    pub fn send_request(&mut self, request: StoreRequest) {
        if request.reopens_store {
            self.clients.remove(&request.address.url);
        }
        let (client, inputs) = (self.open_client(&request.address.url), self.inputs.clone());
        // A late copy of a creation could restore a head that was deleted meanwhile.
        let is_duplicated = self.duplicate_head_writes
            && matches!(request.address.name, ObjectName::Head(_))
            && matches!(request.operation, StoreOperation::Write { expected_version: Some(_), .. });
        self.runtime.spawn(async move {
            let sequence = request.sequence;
            let result = match client {
                Ok(client) if is_duplicated => {
                    let create_write = || {
                        let (client, request) = (client.clone(), request.clone());
                        async move { client.run_request(request).await }
                    };
                    race_writes([create_write(), create_write()]).await
                }
                Ok(client) => client.run_request(request).await,
                Err(error) => convert_error(error),
            };
            let _ = inputs.send(Input::Store(StoreResponse { sequence, result }));
        });
    }

    fn open_client(&mut self, url: &Arc<str>) -> Result<Arc<Client>, StoreError> {
        if let Some(client) = self.clients.get(url) {
            return Ok(client.clone());
        }
        let _runtime = self.runtime.enter();
        let client =
            Client { store: ReservationStore::open(url)?, conditions_check: OnceCell::new() };
        Ok(self.clients.entry(url.clone()).or_insert(client.into()).clone())
    }
}

impl Client {
    async fn run_request(&self, request: StoreRequest) -> Result<StoreResult, String> {
        let StoreRequest { address, timeout, operation, .. } = request;
        let check = self.conditions_check.get_or_try_init(|| self.store.check_conditions());
        if let Err(error) = check.await {
            return convert_error(error);
        }
        match tokio::time::timeout(timeout, self.run_operation(address.name, operation)).await {
            Ok(result) => result.or_else(convert_error),
            Err(_) => Err(format!("no answer within {timeout:.1?}")),
        }
    }

    async fn run_operation(
        &self,
        name: ObjectName,
        operation: StoreOperation,
    ) -> Result<StoreResult, StoreError> {
        Ok(match operation {
            StoreOperation::Read => {
                let object = self.store.read(name).await?;
                StoreResult::Read(object.map(|object| (object.bytes, object.version)))
            }
            StoreOperation::Write { bytes, expected_version } => {
                match self.store.write(name, bytes, expected_version.as_deref()).await? {
                    WriteOutcome::Written { version } => StoreResult::Written { version },
                    WriteOutcome::Conflict => StoreResult::Conflict,
                }
            }
        })
    }
}

fn convert_error(error: StoreError) -> Result<StoreResult, String> {
    match error.is_denial() {
        true => Ok(StoreResult::Denied(error.to_string())),
        false => Err(error.to_string()),
    }
}

/// Returns the first success of two copies of a write, or else the last result. The other copy runs
/// to its end, since cancelling a request discards the store's connections.
async fn race_writes(
    writes: [impl Future<Output = Result<StoreResult, String>> + Send + 'static; 2],
) -> Result<StoreResult, String> {
    let mut writes = JoinSet::from_iter(writes);
    loop {
        let task = writes.join_next().await.expect("the last result ends the loop");
        let result = task.map_err(|error| error.to_string()).flatten();
        if writes.is_empty() || matches!(result, Ok(StoreResult::Written { .. })) {
            writes.detach_all();
            return result;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// `results` take 1 and 2 s. Returns whether the write succeeds, and after how many seconds.
    async fn run_race([first, second]: [Result<StoreResult, String>; 2]) -> (bool, u64) {
        let start_time = tokio::time::Instant::now();
        let writes = [(1, first), (2, second)].map(|(seconds, result)| async move {
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            result
        });
        let is_written = matches!(race_writes(writes).await, Ok(StoreResult::Written { .. }));
        (is_written, start_time.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn duplicated_write_ends_at_the_first_success_or_the_last_failure() {
        let written = Ok(StoreResult::Written { version: String::new() });
        for failure in [Ok(StoreResult::Conflict), Err("status 409".to_owned())] {
            assert_eq!(run_race([written.clone(), failure.clone()]).await, (true, 1));
            assert_eq!(run_race([failure.clone(), written.clone()]).await, (true, 2));
            assert_eq!(run_race([failure.clone(), failure]).await, (false, 2));
        }
    }
}
