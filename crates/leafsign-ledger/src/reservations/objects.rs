//! What each object in the stores was last seen to hold, and the requests for the driver.
//!
//! An object has one operation in flight at a time. Operations are numbered in the order in which
//! they begin, so a caller that needs an observation begun after some event takes
//! [`Objects::get_next_sequence`] at that event.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::hmac;
use bytes::Bytes;
use leafsign_flow::{DurationHistogram, RoundTripEstimator};
use leafsign_protocol::{Epoch, is_mutant};
use leafsign_store::{ObjectName, StoreUrl};

pub use super::content::{Content, ObjectAddress, WrittenObject, are_bytes_equal};
use super::head::Head;
use super::head_redirect::HeadRedirect;
use super::placeholder::create_placeholder;
use super::record::StoreRecord;
use super::store_id::compute_store_id;
use super::write_guard::WriteGuard;
use crate::timing::{MIN_STORE_TIMEOUT, STATUS_INTERVAL, STORE_TIMEOUT};

/// An operation times out after this many times the duration of the previous one of its kind.
const TIMEOUT_FACTOR: u32 = 4;
/// A transfer of a record of this length can take several round trips.
const LONG_RECORD_LEN: usize = 16 << 10;
/// The rate of a TCP connection with a round trip of 140 ms and 1% packet loss.
const LOSSY_BYTES_PER_MS: u64 = 125;
/// Fewer reads do not show a store's distance, since the first includes the login.
const MIN_DISTANCE_READ_COUNT: u32 = 4;

/// The driver answers each request exactly once, with its `sequence`.
#[derive(Clone, Debug)]
pub struct StoreRequest {
    pub address: ObjectAddress,
    pub sequence: u64,
    pub timeout: Duration,
    pub operation: StoreOperation,
    /// Whether the driver first replaces its client of the store, and so repeats the login and the probe's writes.
    pub reopens_store: bool,
}

#[derive(Clone, Debug)]
pub enum StoreOperation {
    Read,
    /// Writes only if the object has `expected_version`, or if it is absent and that is `None`.
    Write {
        object: Arc<WrittenObject>,
        expected_version: Option<String>,
    },
}

#[derive(Clone, Debug)]
pub struct StoreResponse {
    pub sequence: u64,
    /// An error is its description. A failed write may have been applied.
    pub result: Result<StoreResult, String>,
}

#[derive(Clone, Debug)]
pub enum StoreResult {
    /// The object's bytes and version, unless it is absent.
    Read(Option<(Bytes, String)>),
    /// Like [`Self::Read`], with the record that the driver has decoded from those bytes.
    DecodedRead((Bytes, String), Arc<StoreRecord>),
    Written {
        version: String,
    },
    Conflict,
    /// An error for which [`StoreError::is_denial`](leafsign_store::StoreError::is_denial) holds.
    Denied(String),
}

#[derive(Clone, Debug)]
pub struct Objects {
    key: Arc<hmac::Key>,
    objects: BTreeMap<ObjectAddress, Object>,
    next_sequence: u64,
    requests: Vec<StoreRequest>,
    /// Only while a cold start takes a step.
    write_guard: Option<WriteGuard>,
}

#[derive(Clone, Debug, Default)]
pub struct Object {
    observation: Option<Observation>,
    in_flight: Option<Operation>,
    /// Whether a write has failed since `observation`, which may therefore be outdated (H2).
    needs_read: bool,
    started_at: Duration,
    failure: Option<Failure>,
    /// When a read with [`StoreRequest::reopens_store`] last succeeded.
    reopened_at: Option<Duration>,
    /// When a write last succeeded.
    written_at: Option<Duration>,
    /// Of the last read and of the last write.
    durations: [Duration; 2],
    last_write_duration: Duration,
    write_latency: RoundTripEstimator,
    read_latency: RoundTripEstimator,
    write_durations: DurationHistogram,
    /// The shortest of the sampled reads, and their count.
    fastest_read: Option<(Duration, u32)>,
}

#[derive(Clone, Debug)]
struct Observation {
    sequence: u64,
    /// The sequence of the first observation of these bytes.
    first_sequence: u64,
    content: Content,
    bytes: Bytes,
    version: Option<String>,
}

#[derive(Clone, Debug)]
struct Operation {
    sequence: u64,
    written: Option<Arc<WrittenObject>>,
    /// Whether its duration measures the store, and includes no pause of this process.
    is_sampled: bool,
    reopens_store: bool,
}

#[derive(Clone, Debug)]
struct Failure {
    sequence: u64,
    cause: String,
    first_failed_at: Duration,
    failed_at: Duration,
    is_write: bool,
    is_repeated: bool,
    is_denial: bool,
}

impl Objects {
    pub fn new(key: hmac::Key) -> Self {
        Self {
            key: key.into(),
            objects: BTreeMap::new(),
            next_sequence: 1,
            requests: Vec::new(),
            write_guard: None,
        }
    }

    pub fn get_next_sequence(&self) -> u64 {
        self.next_sequence
    }

    /// Returns `None` before the first [`Self::refresh_object`] of `address`.
    pub fn find_object(&self, address: &ObjectAddress) -> Option<&Object> {
        self.objects.get(address)
    }

    /// Returns each record as it was last observed.
    pub fn list_records(&self) -> impl Iterator<Item = &StoreRecord> {
        self.objects.values().filter_map(|object| match object.get_content()? {
            Content::Record(record) => Some(&**record),
            _ => None,
        })
    }

    /// Returns whether a working store is transferring a long record. The driver ends that once it stalls.
    pub fn has_long_transfer(&self, now: Duration) -> bool {
        self.objects.iter().any(|(address, object)| {
            // Only a transfer that advances outlasts `STORE_TIMEOUT`.
            let is_long =
                object.observation.as_ref().is_some_and(|it| it.bytes.len() >= LONG_RECORD_LEN);
            let min_duration =
                if is_long { MIN_STORE_TIMEOUT } else { STORE_TIMEOUT + STATUS_INTERVAL };
            address.name == ObjectName::Record
                && object.in_flight.is_some()
                && object.failure.is_none()
                && now > object.started_at + min_duration
        })
    }

    /// See [`Object::get_error`].
    pub fn find_error(&self, address: &ObjectAddress) -> Option<&str> {
        self.find_object(address)?.get_error()
    }

    /// Starts a read, unless the object's last operation succeeded, began at or after
    /// `min_sequence`, and is younger than `max_age`.
    pub fn refresh_object(
        &mut self,
        now: Duration,
        address: &ObjectAddress,
        min_sequence: u64,
        max_age: Duration,
    ) -> &Object {
        if !self.objects.contains_key(address) {
            self.objects.insert(address.clone(), Object::default());
        }
        let object = &self.objects[address];
        let is_current = object.find_content_since(min_sequence).is_some()
            && object.failure.as_ref().is_none_or(|failure| failure.is_write)
            && now < object.started_at.saturating_add(max_age);
        if !is_current && object.can_start(now) {
            self.start_operation(now, address, StoreOperation::Read, false);
        }
        &self.objects[address]
    }

    /// Returns whether a new client has probed the store and read `address` at or after `min_time`.
    /// Otherwise it starts that read, unless an operation is in flight.
    pub fn confirm_access(
        &mut self,
        now: Duration,
        address: &ObjectAddress,
        min_time: Duration,
    ) -> bool {
        let object = self.objects.entry(address.clone()).or_default();
        let is_confirmed = object.reopened_at >= Some(min_time);
        if !is_confirmed && object.can_start(now) {
            self.start_operation(now, address, StoreOperation::Read, true);
        }
        is_confirmed
    }

    /// Starts to replace the observed content with `head`, and returns whether it could.
    pub fn write_head(&mut self, now: Duration, address: &ObjectAddress, head: Head) -> bool {
        self.write_object(now, address, Content::Head(head))
    }

    /// Starts to replace the observed content with `redirect`, and returns whether it could.
    pub fn write_redirect(
        &mut self,
        now: Duration,
        address: &ObjectAddress,
        redirect: HeadRedirect,
    ) -> bool {
        self.write_object(now, address, Content::Redirect(redirect.into()))
    }

    /// Starts to replace the observed content with `record`, and returns whether it could.
    pub fn write_record(
        &mut self,
        now: Duration,
        address: &ObjectAddress,
        record: StoreRecord,
    ) -> bool {
        self.write_object(now, address, Content::Record(record.into()))
    }

    /// Returns a guard that knows each existing object as it was last observed. With `takes_over`, it
    /// also admits the heads that another copy of the ledger is writing.
    pub fn create_write_guard(&self, takes_over: bool) -> WriteGuard {
        let known = self.objects.iter().filter_map(|(address, object)| {
            let observation = object.observation.as_ref().filter(|it| it.version.is_some())?;
            Some((address.clone(), (observation.content.clone(), observation.bytes.clone())))
        });
        WriteGuard::new(known.collect(), takes_over)
    }

    /// Applies `guard` to every write until the next call, and returns the previous one.
    pub fn replace_write_guard(&mut self, guard: Option<WriteGuard>) -> Option<WriteGuard> {
        std::mem::replace(&mut self.write_guard, guard)
    }

    /// Returns whether the last observation found no object, not even a placeholder. In that case it
    /// starts to write one for the cluster `origin`, if it can. It needs a guard.
    pub fn reserve_object(
        &mut self,
        now: Duration,
        address: &ObjectAddress,
        origin: Epoch,
    ) -> bool {
        let nonce = self.write_guard.as_ref().expect("only a cold start reserves an object").nonce;
        let Some(object) = self.objects.get(address) else { return false };
        let is_absent = object.observation.as_ref().is_some_and(|it| it.version.is_none())
            && !is_mutant!(CreatesWithoutPlaceholder);
        if is_absent && object.can_write(now) {
            let object = self.create_written_object(create_placeholder(address, origin, nonce));
            let operation = StoreOperation::Write { object, expected_version: None };
            self.start_operation(now, address, operation, false);
        }
        is_absent
    }

    pub fn take_requests(&mut self) -> Vec<StoreRequest> {
        std::mem::take(&mut self.requests)
    }

    /// Keeps the operations in flight out of the latency estimates. Call it after a clock gap.
    pub fn discard_pending_samples(&mut self) {
        let operations = self.objects.values_mut().filter_map(|object| object.in_flight.as_mut());
        operations.for_each(|operation| operation.is_sampled = false);
    }

    pub fn handle_response(&mut self, now: Duration, response: StoreResponse) {
        let StoreResponse { sequence, result } = response;
        let is_answered = |operation: &mut Operation| operation.sequence == sequence;
        let Some((address, object, Operation { written, is_sampled, reopens_store, .. })) =
            self.objects.iter_mut().find_map(|(address, object)| {
                let operation = object.in_flight.take_if(is_answered)?;
                Some((address, object, operation))
            })
        else {
            return;
        };
        let (is_write, duration) = (written.is_some(), now.saturating_sub(object.started_at));
        object.durations[usize::from(is_write)] = duration;
        object.needs_read |= is_write;
        let is_denial = matches!(result, Ok(StoreResult::Denied(_)));
        let (content, bytes, version) = match (result, written) {
            (Err(cause) | Ok(StoreResult::Denied(cause)), _) => {
                let is_repeated = object.failure.is_some();
                if !is_repeated {
                    tracing::warn!(object = %address.name, cause, "a reservation store failed");
                }
                let first_failed_at = object.failure.as_ref().map_or(now, |it| it.first_failed_at);
                object.failure = Some(Failure {
                    sequence,
                    cause,
                    first_failed_at,
                    failed_at: now,
                    is_write,
                    is_repeated,
                    is_denial,
                });
                return;
            }
            (Ok(StoreResult::Written { version }), Some(written)) => {
                (object.failure, object.written_at) = (None, Some(now));
                (written.content.clone(), written.get_bytes().clone(), Some(version))
            }
            (Ok(StoreResult::Read(None)), _) => (Content::Missing, Bytes::new(), None),
            (Ok(StoreResult::Read(Some((bytes, version)))), _) => {
                let content = object.find_content_of(&bytes).unwrap_or_else(|| {
                    let content = Content::decode(address.name, &bytes, &self.key);
                    let is_copy = |(_, store_id)| store_id != compute_store_id(&address.url);
                    match content.find_head_owner().is_some_and(is_copy) {
                        true => Content::Missing,
                        false => content,
                    }
                });
                (content, bytes, Some(version))
            }
            (Ok(StoreResult::DecodedRead((bytes, version), record)), _) => (
                object.find_content_of(&bytes).unwrap_or(Content::Record(record)),
                bytes,
                Some(version),
            ),
            (Ok(StoreResult::Written { .. } | StoreResult::Conflict), _) => return,
        };
        let content = content.hide_placeholder();
        if reopens_store {
            object.reopened_at = Some(now);
        } else if is_sampled {
            let latency =
                if is_write { &mut object.write_latency } else { &mut object.read_latency };
            latency.record_sample(duration);
            if is_write {
                object.write_durations.record_duration(duration);
                object.last_write_duration = duration;
            } else {
                let (fastest, count) = object.fastest_read.unwrap_or((duration, 0));
                object.fastest_read = Some((fastest.min(duration), count.saturating_add(1)));
            }
        }
        let unchanged =
            object.observation.as_ref().filter(|known| are_bytes_equal(&known.bytes, &bytes));
        // A store that answers reads may still refuse writes.
        object.failure.take_if(|failure| {
            !failure.is_write || unchanged.is_none() || now > failure.failed_at + STORE_TIMEOUT
        });
        let first_sequence = unchanged.map_or(sequence, |known| known.first_sequence);
        object.observation =
            Some(Observation { sequence, first_sequence, content, bytes, version });
        object.needs_read = false;
    }

    fn write_object(&mut self, now: Duration, address: &ObjectAddress, content: Content) -> bool {
        if self.write_guard.is_some()
            && content.find_origin().is_some_and(|it| self.reserve_object(now, address, it))
        {
            return false;
        }
        let object = self.objects.get(address).filter(|object| object.can_write(now));
        let Some(observation) = object.and_then(|object| object.observation.as_ref()) else {
            return false;
        };
        let object = self.create_written_object(content);
        if let Some(guard) = self.write_guard.as_mut().filter(|_| observation.version.is_some())
            && !guard.admit_write(address, (&observation.content, &observation.bytes), &object)
        {
            return false;
        }
        let operation =
            StoreOperation::Write { object, expected_version: observation.version.clone() };
        self.start_operation(now, address, operation, false);
        true
    }

    fn create_written_object(&self, content: Content) -> Arc<WrittenObject> {
        Arc::new(WrittenObject::new(content, self.key.clone()))
    }

    fn start_operation(
        &mut self,
        now: Duration,
        address: &ObjectAddress,
        operation: StoreOperation,
        reopens_store: bool,
    ) {
        let written = match &operation {
            StoreOperation::Read => None,
            StoreOperation::Write { object, .. } => Some(object.clone()),
        };
        let object = self.objects.get_mut(address).expect("the object was refreshed");
        let timeout = (TIMEOUT_FACTOR * object.durations[usize::from(written.is_some())])
            .clamp(MIN_STORE_TIMEOUT, STORE_TIMEOUT);
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        (object.in_flight, object.started_at) =
            (Some(Operation { sequence, written, is_sampled: true, reopens_store }), now);
        let address = address.clone();
        self.requests.push(StoreRequest { address, sequence, timeout, operation, reopens_store });
    }
}

impl Object {
    /// Returns the last observed content, however old it is.
    pub fn get_content(&self) -> Option<&Content> {
        self.observation.as_ref().map(|observation| &observation.content)
    }

    /// Returns the content, if it was observed from `min_sequence` on and no write has failed since.
    pub fn find_content_since(&self, min_sequence: u64) -> Option<&Content> {
        self.get_content().filter(|_| !self.needs_read && self.get_sequence() >= min_sequence)
    }

    /// Returns the sequence of the last observation, or 0.
    pub fn get_sequence(&self) -> u64 {
        self.observation.as_ref().map_or(0, |observation| observation.sequence)
    }

    /// Returns a number that changes with the observed bytes.
    pub fn get_revision(&self) -> u64 {
        self.observation.as_ref().map_or(0, |observation| observation.first_sequence)
    }

    /// Returns why the object cannot be used now.
    pub fn get_error(&self) -> Option<&str> {
        match (&self.failure, self.get_content()) {
            (Some(Failure { cause, .. }), _) | (_, Some(Content::Foreign(cause))) => Some(cause),
            _ => None,
        }
    }

    /// Returns whether its first read has taken longer than that of a short object does.
    pub fn is_first_read_slow(&self, now: Duration) -> bool {
        self.observation.is_none()
            && self.in_flight.is_some()
            && now > self.started_at + MIN_STORE_TIMEOUT
    }

    /// Returns whether it fails, by an operation from `min_sequence` on.
    pub fn has_failed_since(&self, min_sequence: u64) -> bool {
        self.failure.as_ref().is_some_and(|failure| failure.sequence >= min_sequence)
    }

    /// Returns whether it fails, by an operation that ended at or after `time`.
    pub fn has_failed_after(&self, time: Duration) -> bool {
        self.failure.as_ref().is_some_and(|failure| failure.failed_at >= time)
    }

    /// Returns whether a write has succeeded in the `max_age` before `now`.
    pub fn has_recent_write(&self, now: Duration, max_age: Duration) -> bool {
        self.written_at.is_some_and(|written_at| now < written_at + max_age)
    }

    /// Returns whether it fails with [`StoreResult::Denied`].
    pub fn is_denied(&self) -> bool {
        self.failure.as_ref().is_some_and(|failure| failure.is_denial)
    }

    /// Returns the time from the first to the last of the failures since the object last worked.
    pub fn get_failure_duration(&self) -> Duration {
        self.failure
            .as_ref()
            .map_or(Duration::ZERO, |it| it.failed_at.saturating_sub(it.first_failed_at))
    }

    /// Returns the smoothed time of a write, or of a read if there was no write.
    pub fn get_latency(&self) -> Option<Duration> {
        self.write_latency.get_smoothed().or(self.read_latency.get_smoothed())
    }

    /// Returns the time to allow for the next write to the store at `url`: that of the last successful
    /// one, or of a whole transfer once packets get lost.
    pub fn estimate_write_duration(&self, url: &str) -> Duration {
        let transfer_duration = self.estimate_transfer_duration();
        let is_slow = transfer_duration > self.last_write_duration
            && StoreUrl::parse(url).is_ok_and(|url| url.transfers_whole_record());
        if is_slow { transfer_duration } else { self.last_write_duration }
    }

    /// Returns the time of a whole transfer on a link that loses packets, or zero for a short object.
    pub fn estimate_transfer_duration(&self) -> Duration {
        let len = self.observation.as_ref().map(|observation| observation.bytes.len());
        let len = len.filter(|len| *len >= LONG_RECORD_LEN).unwrap_or(0);
        Duration::from_millis(len as u64 / LOSSY_BYTES_PER_MS)
    }

    pub fn get_write_durations(&self) -> DurationHistogram {
        self.write_durations.clone()
    }

    /// Returns the time of the fastest read, which load does not raise, once there were several.
    pub fn get_min_read_latency(&self) -> Option<Duration> {
        self.fastest_read.filter(|(_, count)| *count >= MIN_DISTANCE_READ_COUNT).map(|it| it.0)
    }

    /// Returns a time that few writes exceed, or few reads if there was no write.
    pub fn get_max_latency(&self) -> Option<Duration> {
        let latency = self.write_latency.get_upper_bound().or(self.read_latency.get_upper_bound());
        latency.map(|latency| latency.min(STORE_TIMEOUT))
    }

    pub fn can_write(&self, now: Duration) -> bool {
        self.can_start(now) && self.find_content_since(0).is_some()
    }

    /// Returns the last observed content, if that was an object with `bytes`.
    fn find_content_of(&self, bytes: &[u8]) -> Option<Content> {
        let known = self.observation.as_ref().filter(|known| known.version.is_some())?;
        are_bytes_equal(&known.bytes, bytes).then(|| known.content.clone())
    }

    /// The first failure is retried at once, since its connection is replaced.
    fn can_start(&self, now: Duration) -> bool {
        let is_backing_off =
            |failure: &Failure| failure.is_repeated && now < failure.failed_at + STATUS_INTERVAL;
        self.in_flight.is_none() && !self.failure.as_ref().is_some_and(is_backing_off)
    }
}
