//! This replica's view of the stores that its log names: its head, and the records.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::operator::{HeadStatus, StoreState, StoreStatus, UnretiredStore};
use leafsign_protocol::{Ballot, Epoch, ReplicaId, Slot, SlotSet};

use super::io::Now;
use super::messages::HeadAccess;
use crate::ReplicaConfig;
use crate::consensus::Members;
use crate::reservations::{
    Content, Head, HeadEvent, HeadMover, HeadProxy, HeadSearch, HeadState, HeadUpdate, HeadWriter,
    MoveContext, Object, ObjectAddress, ObjectName, Objects, RecordFormat, RecordSet, RecordState,
    SealWrite, StoreLayout, StoreMember, StoreMembership, StorePlacement, StoreRecord, StoredHead,
    compute_store_id, resolve_url,
};
use crate::timing::{HEAD_READ_INTERVAL, IDLE_ENTRY_INTERVAL, STATUS_INTERVAL, STORE_TIMEOUT};

#[derive(Clone, Debug)]
pub struct Stores {
    slot: Slot,
    quiet_period: Duration,
    configured: StoreLayout,
    origin: Option<Epoch>,
    /// Of the log's last entry.
    log_epoch: Epoch,
    /// The epoch of the latest leader that this process has heard.
    leader_epoch: Epoch,
    /// `None` while the configured stores apply.
    placement: Option<Arc<StorePlacement>>,
    has_other_configuration: bool,
    objects: Objects,
    records: RecordSet,
    /// Those of a replaced placement and of its move. The later epoch may have claimed these, or the configured ones.
    replaced_records: Option<[RecordSet; 2]>,
    /// Every record must be observed from this sequence on.
    requested_sequence: u64,
    mover: HeadMover,
    head: HeadWriter,
    head_store_id: u64,
    proxy: HeadProxy,
    /// Until a majority of the records holds it.
    seal_write: Option<SealWrite>,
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
            leader_epoch: Epoch::default(),
            placement: None,
            has_other_configuration: false,
            records: RecordSet::from_urls(&configured.record_urls),
            replaced_records: None,
            requested_sequence: 0,
            head_store_id: compute_store_id(&address.url),
            mover: HeadMover::new(address.clone(), &objects),
            head: HeadWriter::new(address, quiet_period, &objects),
            proxy: HeadProxy::default(),
            seal_write: None,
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

    pub fn get_set_number(&self) -> u64 {
        self.placement.as_ref().map_or(0, |placement| placement.set_number)
    }

    pub fn get_head_store_id(&self) -> u64 {
        self.head_store_id
    }

    pub fn get_head_latency(&self) -> Duration {
        self.find_head_object().and_then(Object::get_latency).unwrap_or_default()
    }

    pub fn get_head_write_durations(&self) -> leafsign_flow::DurationHistogram {
        self.find_head_object().map(Object::get_write_durations).unwrap_or_default()
    }

    /// See [`Object::get_max_latency`].
    pub fn get_max_head_latency(&self) -> Duration {
        self.find_head_object().and_then(Object::get_max_latency).unwrap_or_default()
    }

    /// The cold start of a new epoch has written the head and the records.
    pub fn set_log_epoch(&mut self, epoch: Epoch) {
        if std::mem::replace(&mut self.log_epoch, epoch) != epoch {
            self.seal_write = None;
            self.head.request_read(&self.objects);
            self.select_records();
        }
    }

    /// Returns the latest epoch that is known to have started. A catch-up can install a state from before
    /// the leader's epoch, so the log alone does not show it.
    pub fn update_started_epoch(&mut self, vote: Ballot, has_leader: bool) -> Epoch {
        let vote_epoch = vote.term.epoch;
        self.leader_epoch = if has_leader { vote_epoch } else { self.leader_epoch.min(vote_epoch) };
        self.log_epoch.max(self.leader_epoch)
    }

    /// Follows the applied state. `is_replaced` says that a later epoch has started, whose heads are
    /// in the stores that its coordinator was configured with.
    pub fn set_placement(&mut self, placement: Option<&Arc<StorePlacement>>, is_replaced: bool) {
        // The stores from before this replica's addition may be retired, and have no head for it.
        let placement = placement.filter(|it| it.layout.find_head_url(self.slot).is_some());
        self.select_placement(placement.filter(|_| !is_replaced));
        self.replaced_records = placement.filter(|_| is_replaced).map(|placement| {
            self.replaced_records.take().unwrap_or_else(|| {
                let urls = &self.configured.record_urls;
                let destination = placement.get_final_layout().resolve_urls(urls);
                [
                    RecordSet::new(placement.get_membership(self.log_epoch), urls),
                    RecordSet::from_urls(&destination.record_urls),
                ]
            })
        });
    }

    /// Returns what the latest observation of the head means.
    pub fn observe_stores(
        &mut self,
        now: Duration,
        origin: Option<Epoch>,
        members: &Members,
        has_spare_vote: bool,
    ) -> Option<HeadEvent> {
        self.origin = origin;
        if self.placement.is_none() {
            self.mover.set_start(self.find_recorded_address());
        }
        if let HeadState::Replaceable(Some(head)) = self.head.get_state() {
            self.mover.reject_head(head.id);
        }
        let context = MoveContext {
            origin,
            log_epoch: self.log_epoch,
            configured_urls: &self.configured.record_urls,
            is_voter: &|id| members.is_voter(id),
            has_spare_vote,
        };
        let address = self.mover.choose_address(&self.objects, context).clone();
        let event = match self.select_head(address) {
            true => Some(HeadEvent::Lost),
            false => self.head.observe_head(now, &self.objects, origin),
        };
        if event == Some(HeadEvent::Lost) {
            self.request_record_reads();
        }
        event
    }

    /// Starts the reads and the write that are due, and returns when to call again. `new_id` names
    /// a head that must be created. `has_spare_vote` allows a transfer of the head.
    pub fn advance_stores(
        &mut self,
        now: Now,
        update: Option<HeadUpdate>,
        new_id: ReplicaId,
        has_spare_vote: bool,
    ) -> Option<Duration> {
        let mut max_age = IDLE_ENTRY_INTERVAL;
        let is_release_due =
            self.is_head_moving() && self.advance_move(now.monotonic, new_id, has_spare_vote);
        if self.is_head_moving() {
            max_age = HEAD_READ_INTERVAL;
        }
        if let HeadState::Replaceable(_) = self.head.get_state() {
            match self.find_current_record(self.head_store_id).map(|record| record.origin) {
                Some(origin) => {
                    self.head.create_head(now.monotonic, &mut self.objects, origin, new_id)
                }
                None => max_age = HEAD_READ_INTERVAL,
            }
        }
        let objects = &mut self.objects;
        for records in self.replaced_records.iter().flatten().chain([&self.records]) {
            records.refresh_records(now.monotonic, objects, self.requested_sequence, max_age);
        }
        let update = update.filter(|_| !is_release_due);
        let deadline = self.head.advance_head(now.monotonic, now.wall_time_ms, objects, update);
        self.mover.refresh_objects(now.monotonic, objects);
        deadline
    }

    /// Returns where the applied state has the head of `slot`, or else the configuration or a record.
    pub fn find_placed_head_address(&self, slot: Slot) -> Option<ObjectAddress> {
        let mut layouts = self.placement.iter().map(|it| &it.layout).chain([&self.configured]);
        let url = layouts.find_map(|layout| layout.find_head_url(slot));
        Some(self.create_head_address(slot, url.or_else(|| self.find_recorded_url(slot))?))
    }

    /// Starts the reads that are due, and returns the heads of the others in `slots` whose stores work.
    pub fn read_peer_heads(&mut self, now: Duration, slots: SlotSet) -> Vec<Head> {
        let peer_slots = slots.without_slot(self.slot).iter();
        peer_slots.filter_map(|slot| Some(self.read_peer_head(now, slot)?.1)).collect()
    }

    /// Starts a proxy write to one of the heads of [`Self::read_peer_heads`] (H11).
    pub fn write_peer_head(&mut self, now: Now, head: Head, update: HeadUpdate) {
        if let Some((address, _)) = self.read_peer_head(now.monotonic, head.id.slot) {
            let times = (now.monotonic, now.wall_time_ms);
            self.proxy.write_head(times, &mut self.objects, &address, head, update);
        }
    }

    /// See [`HeadProxy::take_written_heads`].
    pub fn take_written_peer_heads(&mut self) -> Vec<StoredHead> {
        self.proxy.take_written_heads(&self.objects)
    }

    /// Returns whether the head's own vote, or a record, shows that `generation` uses the head's store.
    pub fn is_head_in_generation(&self, generation: u8) -> bool {
        let lists_store = |record: &Arc<StoreRecord>| {
            record.owner.get_generation() >= generation
                && record.store_ids.contains(&self.head_store_id)
        };
        matches!(self.head.get_state(), HeadState::Owned(head) if head.vote.term.epoch.get_generation() >= generation)
            || self.list_observed_records().any(lists_store)
    }

    /// Returns whether the head is not in the store where the log wants it.
    pub fn is_head_moving(&self) -> bool {
        self.mover.is_moving()
    }

    /// Starts again as a new process would.
    pub fn invalidate_cached_head(&mut self) {
        self.mover.forget_observations(&self.objects);
        self.head =
            HeadWriter::new(self.head.get_address().clone(), self.quiet_period, &self.objects);
    }

    /// See [`HeadWriter::take_unanswered_head`].
    pub fn take_unanswered_head(&mut self) -> Option<Head> {
        self.head.take_unanswered_head()
    }

    /// See [`HeadWriter::abandon_head`].
    pub fn abandon_head(&mut self) -> Option<HeadEvent> {
        self.head.abandon_head()
    }

    /// Returns to the configured stores, and adopts the head that a cold start has claimed at `address`.
    pub fn adopt_claim(&mut self, vote: Ballot, address: ObjectAddress) -> Option<StoredHead> {
        self.select_placement(None);
        self.select_head(address);
        self.head.adopt_claim(&self.objects, vote)
    }

    pub fn get_head_access(&self) -> HeadAccess {
        match self.head.get_state() {
            _ if self.find_head_object().is_some_and(|object| object.get_error().is_some()) => {
                HeadAccess::Unavailable
            }
            HeadState::Unknown if self.is_head_redirected() && self.mover.is_head_lost() => {
                HeadAccess::Missing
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

    /// Starts a write that outlasts the leader, which stops once its seal is applied.
    pub fn start_seal_write(&mut self, write: SealWrite) {
        self.seal_write = Some(write);
    }

    /// Returns whether no write of [`Self::start_seal_write`] is in progress.
    pub fn advance_seal_write(&mut self, now: Duration) -> bool {
        let Self { seal_write, records, objects, .. } = self;
        seal_write.take_if(|write| write.advance_write(now, records, objects));
        seal_write.is_none()
    }

    pub fn has_read_records(&self, sequence: u64) -> bool {
        let objects = self.records.list_objects(&self.objects);
        let read = objects.filter(|(_, object)| object.get_sequence() >= sequence);
        self.records.has_quorum(|store_id| read.clone().any(|(id, _)| id == store_id))
    }

    /// Returns whether a quorum of `membership` answers, and holds this cluster's record, by the
    /// observations from `min_sequence` on.
    pub fn has_valid_quorum(&self, membership: &StoreMembership, min_sequence: u64) -> bool {
        membership.has_quorum(|member| self.holds_record(member, min_sequence))
    }

    /// Returns whether `membership` would lack a quorum even if each store that has not answered since
    /// `min_sequence` held its record.
    pub fn is_quorum_lost(&self, membership: &StoreMembership, min_sequence: u64) -> bool {
        !membership.has_quorum(|member| {
            let mut objects = self.records.list_objects(&self.objects);
            self.holds_record(member, min_sequence)
                || objects.any(|(store_id, object)| {
                    store_id == member.store_id
                        && object.get_sequence() < min_sequence
                        && object.get_error().is_none()
                })
        })
    }

    /// Returns false if the stores that fail or are empty leave no majority of one set. Empty stores alone
    /// do not count: they are empty for every replica. A long record counts as failing until it is read.
    pub fn can_write_records(&self, now: Duration) -> bool {
        let is_failing =
            |object: &Object| object.get_error().is_some() || object.is_first_read_slow(now);
        let objects = self.records.list_objects(&self.objects);
        let unusable = objects.clone().filter(|(store_id, object)| {
            is_failing(object)
                || matches!(self.classify_record(*store_id, object), RecordState::Empty)
        });
        let is_unusable =
            |member: &StoreMember| unusable.clone().any(|(id, _)| id == member.store_id);
        objects.clone().all(|(_, object)| !is_failing(object))
            || self.records.get_membership().has_quorum(|member| !is_unusable(member))
    }

    /// Returns whether the empty stores leave no quorum. That holds for every replica alike.
    pub fn are_records_lost(&self) -> bool {
        self.lacks_quorum_without(|_| false)
    }

    /// Like [`Self::are_records_lost`], but the stores that keep failing count too.
    pub fn are_records_unusable(&self) -> bool {
        self.lacks_quorum_without(|object| object.get_failure_duration() >= STORE_TIMEOUT)
    }

    fn lacks_quorum_without(&self, is_excluded: impl Fn(&Object) -> bool) -> bool {
        !self.records.has_quorum(|member_id| {
            !self.records.list_objects(&self.objects).any(|(store_id, object)| {
                store_id == member_id
                    && (is_excluded(object)
                        || matches!(self.classify_record(store_id, object), RecordState::Empty))
            })
        })
    }

    /// Returns the time to allow for the first write of the record to a new store.
    pub fn estimate_fill_duration(&self) -> Duration {
        let objects = self.records.list_objects(&self.objects);
        objects.map(|(_, object)| object.estimate_transfer_duration()).max().unwrap_or_default()
    }

    pub fn list_valid_records(&self) -> impl Iterator<Item = (&Object, &StoreRecord)> {
        self.records.list_objects(&self.objects).filter_map(|(store_id, object)| {
            match self.classify_record(store_id, object) {
                RecordState::Valid(record) => Some((object, &**record)),
                _ => None,
            }
        })
    }

    /// Returns the records that an epoch after the log's has claimed, and then left.
    pub fn list_superseded_records(&self) -> impl Iterator<Item = &StoreRecord> {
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
        mut assess_record: impl FnMut(&StoreRecord) -> StoreState,
    ) -> Vec<StoreStatus> {
        let describe_store = |(store_id, address): (u64, &ObjectAddress)| {
            let unread = Object::default();
            let object = self.objects.find_object(address).unwrap_or(&unread);
            let (state, error) = match (object.get_error(), self.classify_record(store_id, object))
            {
                (Some(cause), _) => (StoreState::Unavailable, Some(cause.to_owned())),
                (_, RecordState::Unusable) => {
                    (StoreState::Unavailable, Some(describe_unusable(object.get_content())))
                }
                (_, RecordState::Empty) => (StoreState::Empty, None),
                (_, RecordState::Valid(record)) if self.is_refill_unaccepted(record) => {
                    (StoreState::Empty, None)
                }
                (_, RecordState::Moved(_)) => (StoreState::Moved, None),
                (_, RecordState::Valid(record)) if !record.is_member() => (StoreState::Stale, None),
                (_, RecordState::Valid(record)) => (assess_record(record), None),
            };
            let written_at_ms = match (self.head.get_state(), object.get_content()) {
                (HeadState::Owned(head), _) if store_id == self.head_store_id => {
                    head.mark.map(|_| head.marked_at_ms)
                }
                (_, Some(Content::Record(record))) if record.format == RecordFormat::V1 => {
                    record.mark.map(|mark| mark.wall_time_ms)
                }
                _ => None,
            };
            let (url, latency_us) = (address.url.to_string(), get_latency_us(object));
            StoreStatus { url, state, error, written_at_ms, latency_us }
        };
        self.records.list_stores().map(describe_store).collect()
    }

    /// Returns [`Object::get_min_read_latency`] for each store of [`Self::list_statuses`].
    pub fn list_min_latencies_us(&self) -> Vec<Option<u64>> {
        let find_latency = |(_, address)| self.objects.find_object(address)?.get_min_read_latency();
        self.records.list_stores().map(|it| Some(find_latency(it)?.as_micros() as u64)).collect()
    }

    /// Describes each store of `logged_urls` once, by a URL that it has not denied if there is one.
    pub fn describe_unretired_stores(
        &self,
        logged_urls: &[String],
        is_leader: bool,
    ) -> Vec<UnretiredStore> {
        let describe_store = |url: &String| self.describe_unretired_store(url, is_leader);
        let mut stores = Vec::from_iter(logged_urls.iter().map(describe_store));
        stores.sort_by_key(|store| (store.is_denied, store.error.is_some(), store.is_empty));
        let mut store_ids = BTreeSet::new();
        stores.retain(|store| store_ids.insert(compute_store_id(&store.url)));
        stores
    }

    /// Only a leader has a current observation of the store at `logged_url`.
    fn describe_unretired_store(&self, logged_url: &str, is_leader: bool) -> UnretiredStore {
        let url = resolve_url(logged_url, &self.configured.record_urls);
        let address = ObjectAddress { name: ObjectName::Record, url: url.into() };
        let object = self.objects.find_object(&address).filter(|_| is_leader);
        UnretiredStore {
            url: url.to_owned(),
            error: object.and_then(Object::get_error).map(str::to_owned),
            is_denied: object.is_some_and(Object::is_denied),
            is_empty: object.is_some_and(|object| {
                object.get_error().is_none()
                    && matches!(object.get_content(), Some(Content::Missing))
            }),
        }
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
        let changing = self.placement.as_ref().filter(|placement| placement.is_changing());
        HeadStatus {
            url: self.head.get_address().url.to_string(),
            error,
            latency_us: object.and_then(get_latency_us),
            destination_urls: changing
                .map(|placement| placement.get_final_layout().record_urls.clone()),
            has_other_configuration: self.has_other_configuration,
        }
    }

    fn read_peer_head(&mut self, now: Duration, slot: Slot) -> Option<(ObjectAddress, Head)> {
        let start = self.find_placed_head_address(slot)?;
        let configured_urls = &self.configured.record_urls;
        let search = HeadSearch { origin: self.origin, min_sequence: 0, configured_urls };
        HeadProxy::read_head(now, &mut self.objects, search, &start)
    }

    /// See [`HeadMover::advance_move`].
    fn advance_move(&mut self, now: Duration, id: ReplicaId, has_spare_vote: bool) -> bool {
        let (Some(placement), Some(destination)) = (&self.placement, self.mover.get_destination())
        else {
            return false;
        };
        let store_id = compute_store_id(&destination.url);
        // The placement of a replica that lags, or whose epoch has ended, moves no head.
        let record = self.find_current_record(store_id).filter(|record| {
            record.set_number == placement.set_number && record.owner <= self.log_epoch
        });
        let Some(origin) = record.map(|record| record.origin) else { return false };
        let may_transfer = has_spare_vote
            && placement.list_unmoved_slots().all(|slot| slot >= self.slot)
            && matches!(self.head.get_state(), HeadState::Owned(head)
                if head.vote.term.epoch <= self.log_epoch);
        let new_head = Head { origin, store_id, id, ..Head::default() };
        self.mover.advance_move(now, &mut self.objects, may_transfer, new_head)
    }

    fn holds_record(&self, member: &StoreMember, min_sequence: u64) -> bool {
        self.list_valid_records().any(|(object, record)| {
            (record.store_id, record.nonce) == (member.store_id, member.nonce)
                && object.get_error().is_none()
                && object.get_sequence() >= min_sequence
        })
    }

    /// Returns whether `record` replaces a lost one, which a joint membership still counts.
    fn is_refill_unaccepted(&self, record: &StoreRecord) -> bool {
        let mut previous_stores = self.records.get_membership().previous_stores.iter();
        previous_stores.any(|it| it.store_id == record.store_id && it.nonce != record.nonce)
    }

    /// Only a store that an operator has given the record gets a head (S9).
    fn find_current_record(&self, store_id: u64) -> Option<&StoreRecord> {
        let found = self.list_valid_records().find(|(object, record)| {
            record.store_id == store_id && object.get_sequence() >= self.requested_sequence
        });
        found.map(|(_, record)| record)
    }

    /// Returns where the latest record has this slot's head, or else the configuration.
    fn find_recorded_address(&self) -> ObjectAddress {
        match self.find_recorded_url(self.slot) {
            Some(url) => self.create_head_address(self.slot, url),
            None => self.configured.get_head_address(self.slot),
        }
    }

    fn create_head_address(&self, slot: Slot, url: &str) -> ObjectAddress {
        let url = resolve_url(url, &self.configured.record_urls).into();
        ObjectAddress { name: ObjectName::Head(slot.0), url }
    }

    fn find_recorded_url(&self, slot: Slot) -> Option<&String> {
        let records = self.list_observed_records();
        let latest = records.max_by_key(|it| (it.owner, it.get_revision(), it.get_replicas_rank()));
        latest?.head_urls.get(usize::from(slot.0)).filter(|url| !url.is_empty())
    }

    /// Returns the valid and the retired records of the present and the replaced stores.
    fn list_observed_records(&self) -> impl Iterator<Item = &Arc<StoreRecord>> {
        let sets = self.replaced_records.iter().flatten().chain([&self.records]);
        let objects = sets.flat_map(|records| records.list_objects(&self.objects));
        objects.filter_map(|(store_id, object)| match self.classify_record(store_id, object) {
            RecordState::Valid(record) | RecordState::Moved(record) => Some(record),
            _ => None,
        })
    }

    fn select_placement(&mut self, placement: Option<&Arc<StorePlacement>>) {
        if self.placement.as_ref() == placement {
            return;
        }
        self.placement = placement.cloned();
        let layout = placement.map_or(&self.configured, |placement| &placement.layout);
        let layout = layout.resolve_urls(&self.configured.record_urls);
        self.has_other_configuration = !layout.is_equivalent(&self.configured);
        self.select_records();
        self.mover.set_start(layout.get_head_address(self.slot));
        let destination =
            placement.and_then(|placement| placement.find_head_layout()).map(|layout| {
                layout.resolve_urls(&self.configured.record_urls).get_head_address(self.slot)
            });
        self.mover.set_destination(destination, &self.objects);
    }

    fn select_records(&mut self) {
        let urls = &self.configured.record_urls;
        self.records = match &self.placement {
            Some(placement) => RecordSet::new(placement.get_membership(self.log_epoch), urls),
            None => RecordSet::from_urls(urls),
        };
        self.request_record_reads();
    }

    /// Returns whether that has replaced the head's writer.
    fn select_head(&mut self, address: ObjectAddress) -> bool {
        if address == *self.head.get_address() {
            return false;
        }
        self.head_store_id = compute_store_id(&address.url);
        self.head = HeadWriter::new(address, self.quiet_period, &self.objects);
        true
    }

    fn classify_record<'a>(&self, store_id: u64, object: &'a Object) -> RecordState<'a> {
        self.records.classify_record(store_id, object.get_content(), self.origin)
    }

    fn is_head_redirected(&self) -> bool {
        matches!(self.find_head_object().and_then(Object::get_content), Some(Content::Redirect(_)))
    }

    fn find_head_object(&self) -> Option<&Object> {
        self.objects.find_object(self.head.get_address())
    }
}

/// The error of a store whose first read has neither finished nor failed. `cluster status` compares with it.
pub const UNREAD_STORE_ERROR: &str = "it has not answered yet";

fn describe_unusable(content: Option<&Content>) -> String {
    match content {
        Some(Content::Record(record)) => {
            format!("it holds the record of cluster {}", record.origin)
        }
        Some(Content::Head(head)) => format!("it holds a head of cluster {}", head.origin),
        Some(Content::Redirect(_)) => "the head is moving".into(),
        _ => UNREAD_STORE_ERROR.into(),
    }
}

fn get_latency_us(object: &Object) -> Option<u64> {
    object.get_latency().map(|latency| latency.as_micros() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::fixtures::create_config;

    #[test]
    fn cannot_write_records_during_their_slow_first_reads() {
        let mut stores = Stores::new(&create_config());
        stores.poll_records(Duration::ZERO);
        assert!(stores.can_write_records(Duration::from_millis(500)));
        assert!(!stores.can_write_records(Duration::from_secs(2)));
    }
}
