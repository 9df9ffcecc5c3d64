//! Carries out the replica's requests to the reservation stores.

use crossbeam_channel::Sender;
use leafsign_store::{ObjectName, ReservationStore, StoreError, WriteOutcome};
use tokio::runtime::Handle;

use crate::ReplicaError;
use crate::replica::Input;
use crate::reservations::{HEAD_BYTES, StoreOperation, StoreRequest, StoreResponse, StoreResult};
use crate::timing::STORE_TIMEOUT;

pub struct StoreClients {
    stores: Vec<ReservationStore>,
    inputs: Sender<Input>,
    runtime: Handle,
}

impl StoreClients {
    pub fn open(urls: &[String], inputs: Sender<Input>) -> Result<Self, ReplicaError> {
        let stores = urls.iter().map(|url| ReservationStore::open(url)).collect::<Result<_, _>>();
        let stores = stores
            .map_err(|error| ReplicaError::InvalidConfig(format!("reservation_stores: {error}")))?;
        Ok(Self { stores, inputs, runtime: Handle::current() })
    }

    pub fn send_request(&self, StoreRequest { store_index, sequence, operation }: StoreRequest) {
        let (store, inputs) = (self.stores[store_index].clone(), self.inputs.clone());
        self.runtime.spawn(async move {
            let result =
                match tokio::time::timeout(STORE_TIMEOUT, run_operation(&store, operation)).await {
                    Ok(result) => result.map_err(|error| error.to_string()),
                    Err(_) => Err(format!("no answer within {STORE_TIMEOUT:?}")),
                };
            let _ = inputs.send(Input::Store(StoreResponse { store_index, sequence, result }));
        });
    }
}

async fn run_operation(
    store: &ReservationStore,
    operation: StoreOperation,
) -> Result<StoreResult, StoreError> {
    Ok(match operation {
        StoreOperation::CheckConditions => {
            store.check_conditions().await.map(|()| StoreResult::Checked)?
        }
        StoreOperation::Read => StoreResult::Read(
            store.read(ObjectName::Record).await?.map(|object| (object.bytes, object.version)),
        ),
        StoreOperation::ReadHead => StoreResult::Head(store.read_prefix(HEAD_BYTES).await?),
        StoreOperation::Write { bytes, expected_version } => {
            match store.write(ObjectName::Record, bytes, expected_version.as_deref()).await? {
                WriteOutcome::Written { version } => StoreResult::Written { version },
                WriteOutcome::Conflict => StoreResult::Conflict,
            }
        }
    })
}
