//! Carries out the replica's requests to the reservation stores.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::Sender;
use leafsign_store::{ReservationStore, StoreError, WriteOutcome};
use tokio::runtime::Handle;
use tokio::sync::OnceCell;

use crate::replica::Input;
use crate::reservations::{StoreOperation, StoreRequest, StoreResponse, StoreResult};
use crate::timing::STORE_TIMEOUT;
use crate::{ReplicaConfig, ReplicaError};

pub struct StoreClients {
    /// By URL. The log can name stores that the configuration does not.
    clients: BTreeMap<Arc<str>, Arc<Client>>,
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
        let mut clients = Self { clients: BTreeMap::new(), inputs, runtime: Handle::current() };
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
        let (client, inputs) = (self.open_client(&request.address.url), self.inputs.clone());
        self.runtime.spawn(async move {
            let sequence = request.sequence;
            let result = match client {
                Ok(client) => client.run_request(request).await,
                Err(error) => Err(error.to_string()),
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
        let check = || run_with_timeout(STORE_TIMEOUT, self.store.check_conditions());
        self.conditions_check.get_or_try_init(check).await?;
        Ok(match operation {
            StoreOperation::Read => {
                let object = run_with_timeout(timeout, self.store.read(address.name)).await?;
                StoreResult::Read(object.map(|object| (object.bytes, object.version)))
            }
            StoreOperation::Write { bytes, expected_version } => {
                let write = self.store.write(address.name, bytes, expected_version.as_deref());
                match run_with_timeout(timeout, write).await? {
                    WriteOutcome::Written { version } => StoreResult::Written { version },
                    WriteOutcome::Conflict => StoreResult::Conflict,
                }
            }
        })
    }
}

async fn run_with_timeout<T>(
    timeout: Duration,
    operation: impl Future<Output = Result<T, StoreError>>,
) -> Result<T, String> {
    match tokio::time::timeout(timeout, operation).await {
        Ok(result) => result.map_err(|error| error.to_string()),
        Err(_) => Err(format!("no answer within {timeout:.1?}")),
    }
}
