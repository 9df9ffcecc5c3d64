//! Carries out the replica's requests to the reservation stores.
//!
//! Encoding, hashing and decoding a record take a time that grows with the count of keys. So the requests
//! for records run on a thread of their own, where they delay neither the replica nor its links.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use aws_lc_rs::hmac;
use bytes::Bytes;
use leafsign_store::{
    ObjectName, ObjectOwner, ReservationStore, StoreError, StoreUrl, Versioned, WriteOutcome,
};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{OnceCell, oneshot};
use tokio::task::JoinSet;

use super::inputs::InputSender;
use super::workers::spawn_thread;
use crate::replica::Input;
use crate::reservations::{
    Content, StoreOperation, StoreRecord, StoreRequest, StoreResponse, StoreResult,
    are_bytes_equal, compute_store_id, compute_store_ids,
};
use crate::timing::STORE_TIMEOUT;
use crate::{ReplicaConfig, ReplicaError};

pub struct StoreClients {
    /// By URL. The log can name stores that the configuration does not.
    clients: BTreeMap<Arc<str>, Arc<Client>>,
    configured_ids: BTreeSet<u64>,
    record_key: hmac::Key,
    duplicate_head_writes: bool,
    inputs: InputSender,
    runtime: Handle,
    record_thread: RecordThread,
}

/// Dropping it ends the thread.
struct RecordThread {
    runtime: Handle,
    _stop_sender: oneshot::Sender<()>,
}

struct Client {
    store: ReservationStore,
    /// Set once the store has shown that it refuses a write whose condition fails.
    conditions_check: OnceCell<()>,
    record_key: hmac::Key,
    /// The bytes of the record that was last read or written, whose content the replica knows.
    known_record: Mutex<Bytes>,
}

/// Tells the objects of one store from those of any other.
struct StoreIdentity {
    store_id: u64,
    record_key: hmac::Key,
    /// The stores that the URL can lead to by mistake, or `None` for all. A host name can lead to any
    /// server. A directory with the objects of an unconfigured store is a copy, and counts as empty.
    confusable_ids: Option<BTreeSet<u64>>,
}

impl StoreIdentity {
    fn find_owner(&self, name: ObjectName, bytes: &[u8]) -> ObjectOwner {
        let store_id = match name {
            ObjectName::Record => StoreRecord::find_store_id(bytes, &self.record_key),
            ObjectName::Head(_) => {
                Content::decode(name, bytes, &self.record_key).find_head_owner().map(|it| it.1)
            }
        };
        let Some(store_id) = store_id else { return ObjectOwner::Unknown };
        let is_confusable = self.confusable_ids.as_ref().is_none_or(|ids| ids.contains(&store_id));
        match store_id != self.store_id && is_confusable {
            true => ObjectOwner::OtherStore,
            false => ObjectOwner::ThisStore,
        }
    }
}

impl RecordThread {
    fn start() -> Self {
        let runtime = Builder::new_current_thread().enable_all().build();
        let runtime = runtime.expect("the runtime for the stores' records can be created");
        let (handle, (stop_sender, stop_receiver)) = (runtime.handle().clone(), oneshot::channel());
        spawn_thread("records".into(), move || {
            _ = runtime.block_on(stop_receiver);
            // A directory's blocking write may hang.
            runtime.shutdown_background();
        });
        Self { runtime: handle, _stop_sender: stop_sender }
    }
}

impl StoreClients {
    pub fn open(config: &ReplicaConfig, inputs: InputSender) -> Result<Self, ReplicaError> {
        let layout = config.get_store_layout();
        let mut clients = Self {
            clients: BTreeMap::new(),
            configured_ids: compute_store_ids(&layout.record_urls),
            record_key: config.key_encryption_key.get_record_key().clone(),
            duplicate_head_writes: config.duplicate_head_writes,
            inputs,
            runtime: Handle::current(),
            record_thread: RecordThread::start(),
        };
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
        let runtime = match request.address.name {
            ObjectName::Record => &self.record_thread.runtime,
            ObjectName::Head(_) => &self.runtime,
        };
        runtime.spawn(async move {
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
            inputs.deliver_input(Input::Store(StoreResponse { sequence, result }));
        });
    }

    fn open_client(&mut self, url: &Arc<str>) -> Result<Arc<Client>, StoreError> {
        if let Some(client) = self.clients.get(url) {
            return Ok(client.clone());
        }
        let _runtime = self.runtime.enter();
        let is_directory = StoreUrl::parse(url)?.get_directory().is_some();
        let identity = StoreIdentity {
            store_id: compute_store_id(url),
            record_key: self.record_key.clone(),
            confusable_ids: is_directory.then(|| self.configured_ids.clone()),
        };
        let find_owner = move |name, bytes: &[u8]| identity.find_owner(name, bytes);
        let store = ReservationStore::open_with_identity(url, find_owner)?;
        let client = Client {
            store,
            conditions_check: OnceCell::new(),
            record_key: self.record_key.clone(),
            known_record: Mutex::default(),
        };
        Ok(self.clients.entry(url.clone()).or_insert(client.into()).clone())
    }
}

impl Client {
    async fn run_request(&self, request: StoreRequest) -> Result<StoreResult, String> {
        let StoreRequest { address, timeout, operation, .. } = request;
        // The probe writes, so it must not run on another cluster's server.
        if !self.conditions_check.initialized() && matches!(operation, StoreOperation::Read) {
            let read = self.store.find_unauthentic_object(address.name);
            match tokio::time::timeout(STORE_TIMEOUT, read).await {
                Ok(Ok(None)) => {}
                Ok(Ok(Some(object))) => {
                    return Ok(StoreResult::Read(Some((object.bytes, object.version))));
                }
                Ok(Err(error)) => return convert_error(error),
                Err(_) => return Err(format!("no answer within {STORE_TIMEOUT:.1?}")),
            }
        }
        let check = self.conditions_check.get_or_try_init(|| self.store.check_conditions());
        if let Err(error) = check.await {
            return convert_error(error);
        }
        let operation = self.run_operation(address.name, operation);
        match self.store.limit_duration(address.name, timeout, operation).await {
            Ok(result) => result.or_else(convert_error),
            Err(timeout) => Err(format!("no answer within {timeout:.1?}")),
        }
    }

    async fn run_operation(
        &self,
        name: ObjectName,
        operation: StoreOperation,
    ) -> Result<StoreResult, StoreError> {
        Ok(match operation {
            StoreOperation::Read => match self.store.read(name).await? {
                Some(Versioned { bytes, version })
                    if self.replace_known_record(name, &bytes)
                        && let Content::Record(record) =
                            Content::decode(name, &bytes, &self.record_key) =>
                {
                    StoreResult::DecodedRead((bytes, version), record)
                }
                object => StoreResult::Read(object.map(|object| (object.bytes, object.version))),
            },
            StoreOperation::Write { object, expected_version } => {
                let bytes = object.get_bytes();
                match self.store.write(name, bytes.clone(), expected_version.as_deref()).await? {
                    WriteOutcome::Written { version } => {
                        self.replace_known_record(name, bytes);
                        StoreResult::Written { version }
                    }
                    WriteOutcome::Conflict => StoreResult::Conflict,
                }
            }
        })
    }

    /// Returns whether `name` is the record, and `bytes` differ from the known ones.
    fn replace_known_record(&self, name: ObjectName, bytes: &Bytes) -> bool {
        name == ObjectName::Record
            && !are_bytes_equal(
                &std::mem::replace(&mut *self.known_record.lock(), bytes.clone()),
                bytes,
            )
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
    use crate::reservations::{ObjectAddress, Objects, StoreMembership};

    /// Returns the result of the one pending request of `objects`, which get it too.
    async fn run_pending_request(client: &Client, objects: &mut Objects) -> StoreResult {
        let [request] = objects.take_requests().try_into().unwrap();
        let (sequence, result) = (request.sequence, client.run_request(request).await);
        objects.handle_response(Duration::ZERO, StoreResponse { sequence, result: result.clone() });
        result.unwrap()
    }

    #[tokio::test]
    async fn client_decodes_only_the_records_that_its_replica_does_not_know() {
        let directory = tempfile::tempdir().unwrap();
        let url = StoreUrl::from_directory(directory.path()).unwrap().to_string();
        let address = ObjectAddress { name: ObjectName::Record, url: url.as_str().into() };
        let key = hmac::Key::new(hmac::HMAC_SHA256, b"key");
        let [mut writer, mut reader] = [(); 2].map(|()| {
            let store = ReservationStore::open(&url).unwrap();
            let (conditions_check, known_record) = Default::default();
            let client = Client { store, conditions_check, record_key: key.clone(), known_record };
            (client, Objects::new(key.clone()))
        });
        let is_read_decoded = async |(client, objects): &mut (Client, Objects)| {
            objects.refresh_object(Duration::ZERO, &address, 0, Duration::ZERO);
            matches!(run_pending_request(client, objects).await, StoreResult::DecodedRead(..))
        };
        assert!(!is_read_decoded(&mut writer).await);
        let membership = StoreMembership::from_set_number(1, std::slice::from_ref(&url));
        // Without an owner, the record of a store that is no member would be a placeholder.
        let owner = leafsign_protocol::Epoch { number: 1, nonce: 0 };
        for nonce in [1, 2] {
            let record =
                StoreRecord { nonce, owner, ..StoreRecord::default() }.with_membership(&membership);
            assert!(writer.1.write_record(Duration::ZERO, &address, record.clone()));
            run_pending_request(&writer.0, &mut writer.1).await;
            assert!(!is_read_decoded(&mut writer).await);
            for expected in [true, false] {
                assert_eq!(is_read_decoded(&mut reader).await, expected);
                assert!(reader.1.list_records().eq([&record]));
            }
        }
    }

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
