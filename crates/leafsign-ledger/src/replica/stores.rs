//! This replica's view of the stores that its log names: its head, and the records.

use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::operator::{HeadStatus, StoreState, StoreStatus};
use leafsign_protocol::{Ballot, Epoch, ReplicaId, Slot};

use super::io::Now;
use super::messages::HeadAccess;
use crate::ReplicaConfig;
use crate::reservations::{
    Content, HeadEvent, HeadState, HeadUpdate, HeadWriter, Object, Objects, Record, RecordSet,
    RecordState, StoreLayout, StorePlacement, StoredHead, compute_store_id,
};
use crate::timing::{HEAD_READ_INTERVAL, IDLE_ENTRY_INTERVAL, STATUS_INTERVAL};

#[derive(Clone, Debug)]
pub struct Stores {
    slot: Slot,
    quiet_period: Duration,
    configured: StoreLayout,
    origin: Option<Epoch>,
    /// Of the log's last entry.
    log_epoch: Epoch,
    /// `None` while the configured stores apply.
    placement: Option<Arc<StorePlacement>>,
    has_other_configuration: bool,
    objects: Objects,
    records: RecordSet,
    /// Every record must be observed from this sequence on.
    requested_sequence: u64,
    head: HeadWriter,
    head_store_id: u64,
}

impl Stores {
    pub fn new(config: &ReplicaConfig) -> Self {
        let objects = Objects::new(config.key_encryption_key.get_record_key().clone());
        let configured = config.get_store_layout();
        let address = configured.get_head_address(config.slot);
        let quiet_period = config.get_consensus_config().election_timeout;
        Self {
            slot: config.slot,
            quiet_period,
            origin: None,
            log_epoch: Epoch::default(),
            placement: None,
            has_other_configuration: false,
            records: RecordSet::new(&configured.record_urls),
            requested_sequence: 0,
            head_store_id: compute_store_id(&address.url),
            head: HeadWriter::new(address, quiet_period, &objects),
            objects,
            configured,
        }
    }

    pub fn get_objects(&mut self) -> &mut Objects {
        &mut self.objects
    }

    pub fn get_records(&self) -> &RecordSet {
        &self.records
    }

    pub fn get_generation(&self) -> u64 {
        self.placement.as_ref().map_or(0, |placement| placement.generation)
    }

    pub fn get_head_store_id(&self) -> u64 {
        self.head_store_id
    }

    pub fn get_head_latency(&self) -> Duration {
        self.find_head_object().and_then(Object::get_latency).unwrap_or_default()
    }

    /// The cold start of a new epoch has written the head and the records.
    pub fn set_log_epoch(&mut self, epoch: Epoch) {
        if std::mem::replace(&mut self.log_epoch, epoch) != epoch {
            self.head.request_read(&self.objects);
            self.request_record_reads();
        }
    }

    /// Follows the applied state, and returns what the latest observation of the head means.
    pub fn observe_stores(
        &mut self,
        now: Duration,
        origin: Option<Epoch>,
        placement: Option<&Arc<StorePlacement>>,
    ) -> Option<HeadEvent> {
        self.origin = origin;
        let event = match self.select_placement(placement) {
            true => Some(HeadEvent::Lost),
            false => self.head.observe_head(now, &self.objects, origin),
        };
        if event == Some(HeadEvent::Lost) {
            self.request_record_reads();
        }
        event
    }

    /// Starts the reads and the write that are due, and returns when to call again. `new_id` names
    /// a head that must be created.
    pub fn advance_stores(
        &mut self,
        now: Now,
        update: Option<HeadUpdate>,
        new_id: ReplicaId,
    ) -> Option<Duration> {
        let mut max_age = IDLE_ENTRY_INTERVAL;
        if let HeadState::Replaceable(_) = self.head.get_state() {
            // Only a store that an operator has given the record gets a head (S9).
            let mut records = self.list_valid_records();
            let found = records.find(|(object, record)| {
                record.store_id == self.head_store_id
                    && object.get_sequence() >= self.requested_sequence
            });
            let origin = found.map(|(_, record)| record.origin);
            drop(records);
            match origin {
                Some(origin) => {
                    self.head.create_head(now.monotonic, &mut self.objects, origin, new_id)
                }
                None => max_age = HEAD_READ_INTERVAL,
            }
        }
        let objects = &mut self.objects;
        self.records.refresh_records(now.monotonic, objects, self.requested_sequence, max_age);
        self.head.advance_head(now.monotonic, now.wall_time_ms, objects, update)
    }

    /// Starts again as a new process would.
    pub fn forget_head(&mut self) {
        self.head =
            HeadWriter::new(self.head.get_address().clone(), self.quiet_period, &self.objects);
    }

    /// See [`HeadWriter::abandon_head`].
    pub fn abandon_head(&mut self) -> Option<HeadEvent> {
        self.head.abandon_head()
    }

    /// Returns to the configured stores, and adopts the head that a cold start has claimed there.
    pub fn adopt_claim(&mut self, vote: Ballot) -> Option<StoredHead> {
        self.select_placement(None);
        self.head.adopt_claim(&self.objects, vote)
    }

    pub fn get_head_access(&self) -> HeadAccess {
        match self.head.get_state() {
            _ if self.find_head_object().is_some_and(|object| object.get_error().is_some()) => {
                HeadAccess::Unavailable
            }
            HeadState::Unknown => HeadAccess::Unavailable,
            HeadState::Replaceable(_) => HeadAccess::Missing,
            HeadState::Contested { head, .. } => HeadAccess::Contested(head),
            HeadState::Owned(head) => HeadAccess::Owned(head),
        }
    }

    /// Asks for a new observation of every record, and returns the lowest sequence that one can have.
    pub fn request_record_reads(&mut self) -> u64 {
        self.requested_sequence = self.objects.get_next_sequence();
        self.requested_sequence
    }

    /// Reads the records again that have been idle for a short time.
    pub fn poll_records(&mut self, now: Duration) {
        self.records.refresh_records(now, &mut self.objects, 0, STATUS_INTERVAL / 4);
    }

    pub fn has_read_records(&self, sequence: u64) -> bool {
        let objects = self.records.list_objects(&self.objects);
        self.records
            .is_majority(objects.filter(|(_, object)| object.get_sequence() >= sequence).count())
    }

    /// Returns whether a majority of the stores answers, and holds this cluster's record.
    pub fn has_valid_majority(&self) -> bool {
        let records = self.list_valid_records();
        self.records.is_majority(records.filter(|(object, _)| object.get_error().is_none()).count())
    }

    /// Returns whether a majority of the stores answers, whatever it holds.
    pub fn can_write_records(&self) -> bool {
        let objects = self.records.list_objects(&self.objects);
        let failing_count = objects.filter(|(_, object)| object.get_error().is_some()).count();
        !self.records.is_majority(failing_count)
    }

    pub fn list_valid_records(&self) -> impl Iterator<Item = (&Object, &Record)> {
        self.records.list_objects(&self.objects).filter_map(|(store_id, object)| {
            match self.classify_record(store_id, object) {
                RecordState::Valid(record) => Some((object, &**record)),
                _ => None,
            }
        })
    }

    /// Returns the records that an epoch after the log's has claimed, and then retired.
    pub fn list_overtaken_records(&self) -> impl Iterator<Item = &Record> {
        self.records.list_objects(&self.objects).filter_map(|(store_id, object)| {
            match self.classify_record(store_id, object) {
                RecordState::Moved(record) if record.owner > self.log_epoch => Some(&**record),
                _ => None,
            }
        })
    }

    /// `assess_record` returns the state of a valid record.
    pub fn list_statuses(
        &self,
        mut assess_record: impl FnMut(&Record) -> StoreState,
    ) -> Vec<StoreStatus> {
        let describe_store = |(store_id, address): (u64, &crate::reservations::ObjectAddress)| {
            let unread = Object::default();
            let object = self.objects.find_object(address).unwrap_or(&unread);
            let (state, error) = match (object.get_error(), self.classify_record(store_id, object))
            {
                (Some(cause), _) => (StoreState::Unavailable, Some(cause.to_owned())),
                (_, RecordState::Unusable) => {
                    (StoreState::Unavailable, Some(describe_unusable(object.get_content())))
                }
                (_, RecordState::Empty) => (StoreState::Empty, None),
                (_, RecordState::Moved(_)) => (StoreState::Moved, None),
                (_, RecordState::Valid(record)) => (assess_record(record), None),
            };
            let written_at_ms = match (self.head.get_state(), object.get_content()) {
                (HeadState::Owned(head), _) if store_id == self.head_store_id => {
                    head.mark.map(|_| head.marked_at_ms)
                }
                (_, Some(Content::Record(record))) if record.is_format_1 => {
                    record.mark.map(|mark| mark.wall_time_ms)
                }
                _ => None,
            };
            let (url, latency_us) = (address.url.to_string(), get_latency_us(object));
            StoreStatus { url, state, error, written_at_ms, latency_us }
        };
        self.records.list_stores().map(describe_store).collect()
    }

    pub fn get_head_status(&self) -> HeadStatus {
        let object = self.find_head_object();
        let error = match self.get_head_access() {
            HeadAccess::Owned(_) => None,
            HeadAccess::Missing => Some("it is missing".into()),
            HeadAccess::Contested(_) => {
                Some("another process writes it; stop the copy of this replica".into())
            }
            HeadAccess::Unavailable => Some(match object.and_then(Object::get_error) {
                Some(cause) => cause.into(),
                None => describe_unusable(object.and_then(Object::get_content)),
            }),
        };
        let pending_move =
            self.placement.as_ref().and_then(|placement| placement.pending_move.as_ref());
        HeadStatus {
            url: self.head.get_address().url.to_string(),
            error,
            latency_us: object.and_then(get_latency_us),
            destination_urls: pending_move.map(|pending| pending.destination.record_urls.clone()),
            has_other_configuration: self.has_other_configuration,
        }
    }

    /// Returns whether the head is now in another store.
    fn select_placement(&mut self, placement: Option<&Arc<StorePlacement>>) -> bool {
        if self.placement.as_ref() == placement {
            return false;
        }
        self.placement = placement.cloned();
        let layout = placement.map_or(&self.configured, |placement| &placement.layout);
        let layout = layout.resolve_urls(&self.configured.record_urls);
        self.has_other_configuration = !layout.is_equivalent(&self.configured);
        self.records = RecordSet::new(&layout.record_urls);
        self.request_record_reads();
        let address = layout.get_head_address(self.slot);
        if address == *self.head.get_address() {
            return false;
        }
        self.head_store_id = compute_store_id(&address.url);
        self.head = HeadWriter::new(address, self.quiet_period, &self.objects);
        true
    }

    fn classify_record<'a>(&self, store_id: u64, object: &'a Object) -> RecordState<'a> {
        self.records.classify_record(
            store_id,
            object.get_content(),
            self.origin,
            self.get_generation(),
        )
    }

    fn find_head_object(&self) -> Option<&Object> {
        self.objects.find_object(self.head.get_address())
    }
}

fn describe_unusable(content: Option<&Content>) -> String {
    match content {
        Some(Content::Record(record)) => {
            format!("it holds the record of cluster {}", record.origin)
        }
        Some(Content::Head(head)) => format!("it holds a head of cluster {}", head.origin),
        _ => "it has not answered yet".into(),
    }
}

fn get_latency_us(object: &Object) -> Option<u64> {
    object.get_latency().map(|latency| latency.as_micros() as u64)
}
