//! Submissions without an answer, and the replicas that have their copies.
//!
//! A replica answers every copy unless its link resets. So a submission gets another copy only when
//! no responsive replica has one. The first `Applied` from any replica ends it, so that suspecting
//! a replica falsely costs no more than the copies.

use std::collections::BTreeSet;
use std::time::Duration;

use leafsign_flow::Permit;
use leafsign_protocol::admin::AdminRequest;
use leafsign_protocol::operation::{derive_id, replace_start_time};
use leafsign_protocol::packing::PackedList;
use leafsign_protocol::signer::{Shortcut, SignerCommand, SignerMessage, Submission};
use leafsign_protocol::{FencingToken, Mark, Slot, TokenHash};

use super::{PendingRequest, Submissions};
use crate::core::continuity::Discontinuity;
use crate::core::replicas::Replicas;
use crate::core::session::SessionCommand;
use crate::core::{Call, CallId, Context, Core, create_unavailable_problem};

/// The low bits of a batch's sequence number depend on when its calls arrived. So a process that
/// resumes from a memory snapshot does not take an old reply for the answer to a new retry (P5).
const ARRIVAL_BITS: u32 = 20;

/// A build of this many leaves ends long before any timeout, so the nearest replica does it.
const MAX_SHORT_BUILD_LEAF_COUNT: u64 = 1 << 10;

#[derive(Clone, Debug)]
pub(super) struct InFlight {
    pub payload: Payload,
    /// The replicas that owe an answer to a copy.
    pub slots: BTreeSet<Slot>,
    pub copy_count: u32,
    /// The lowest mark in the copies with this sequence number.
    pub sent_mark: Option<Option<Mark>>,
    pub expires_at: Duration,
    /// The longest that those replicas have reported. It may have drained by the time of the answer.
    pub max_backlog: Duration,
    /// Since when a key creation has needed a further copy.
    pub copy_needed_at: Option<Duration>,
}

#[derive(Clone, Debug)]
pub(super) enum Payload {
    /// `fencing_token` is the one in the latest copy.
    Sign {
        requests: Vec<PendingRequest>,
        fencing_token: FencingToken,
        permit: Permit,
    },
    Admin {
        call: Call,
        operation_id: u128,
        /// Whether the call has no identity, and arrived while no replica reported the ledger's time.
        /// It gets its start time with its first copy, since this signer's clock can differ.
        needs_start_time: bool,
        token_hash: TokenHash,
        request: Box<AdminRequest>,
        /// The encoded length of `request`.
        byte_count: usize,
    },
    Session(SessionCommand),
}

impl Submissions {
    /// Records that `slot` will answer none of its copies.
    pub fn handle_link_reset(&mut self, slot: Slot) {
        self.in_flight.values_mut().for_each(|entry| _ = entry.slots.remove(&slot));
        self.must_check_copies = true;
    }

    pub fn record_backlog(&mut self, slot: Slot, backlog: Duration) {
        for entry in self.in_flight.values_mut().filter(|entry| entry.slots.contains(&slot)) {
            entry.max_backlog = entry.max_backlog.max(backlog);
        }
    }

    /// Returns whether `slot` declined a submission that is still worth a copy.
    pub fn handle_declined(&mut self, now: Duration, slot: Slot, sequence: u64) -> bool {
        self.must_check_copies = true;
        let entry = self.in_flight.get_mut(&sequence);
        entry.is_some_and(|entry| entry.slots.remove(&slot) && now < entry.expires_at)
    }

    /// Records that `slot` had no room for its copy. The next copy waits for a heartbeat.
    pub fn defer_copy(&mut self, slot: Slot, sequence: u64) {
        self.deferred_copies.push((slot, sequence));
    }

    pub fn release_deferred_copies(&mut self, now: Duration) {
        for (slot, sequence) in std::mem::take(&mut self.deferred_copies) {
            self.handle_declined(now, slot, sequence);
        }
    }

    pub fn list_key_creations(&self) -> Vec<u128> {
        let get_operation_id = |entry: &InFlight| match entry.payload {
            Payload::Admin { operation_id, .. } if entry.payload.is_costly() => Some(operation_id),
            _ => None,
        };
        self.in_flight.values().filter_map(get_operation_id).collect()
    }

    /// A call that was sent keeps its part of the window until its reply, which the replica sends
    /// in any case. Only a key creation ends when heartbeats no longer list it.
    pub fn remove_admin_calls(&mut self, call_ids: &BTreeSet<CallId>) -> Vec<Call> {
        let is_removed = |_: &u64, entry: &mut InFlight| {
            entry.payload.is_costly()
                && entry.payload.list_calls().iter().any(|call| call_ids.contains(&call.id))
        };
        let queued = self.remove_queued_admin_calls(|payload, _| {
            payload.list_calls().iter().any(|call| call_ids.contains(&call.id))
        });
        let removed = self.in_flight.extract_if(.., is_removed);
        removed.flat_map(|(_, entry)| entry.payload.list_calls()).chain(queued).collect()
    }

    /// Removes and returns the calls that could take effect after another process has answered them.
    pub fn remove_stale_calls(&mut self, discontinuity: Discontinuity) -> Vec<Call> {
        let is_stale = |payload: &Payload| payload.is_stale_after(discontinuity);
        let mut calls = self.remove_queued_admin_calls(|payload, _| is_stale(payload));
        let entries = self.in_flight.extract_if(.., |_, entry| is_stale(&entry.payload));
        calls.extend(entries.flat_map(|(_, entry)| entry.payload.list_calls()));
        calls
    }

    pub fn record_abandoned_calls(&mut self, call_ids: &BTreeSet<CallId>) {
        let update_call = |call: &mut Call| call.is_abandoned |= call_ids.contains(&call.id);
        for entry in self.in_flight.values_mut() {
            match &mut entry.payload {
                Payload::Sign { requests, .. } => {
                    requests.iter_mut().for_each(|pending| update_call(&mut pending.call))
                }
                Payload::Admin { call, .. } => update_call(call),
                Payload::Session(_) => {}
            }
        }
    }

    /// Removes the abandoned calls from the submissions that need a copy. Another signer may have
    /// refused their retries, and the copy's newer mark would hide that from the leader (I11).
    fn remove_abandoned_calls(&mut self, needs_copy: impl Fn(&InFlight) -> bool) -> Vec<Call> {
        let mut calls = Vec::new();
        self.in_flight.retain(|_, entry| {
            if !needs_copy(entry) {
                return true;
            }
            match &mut entry.payload {
                Payload::Sign { requests, permit, .. } => {
                    let abandoned = requests.extract_if(.., |pending| pending.call.is_abandoned);
                    calls.extend(abandoned.map(|pending| pending.call));
                    if requests.is_empty() {
                        self.stage.window.cancel(permit.clone());
                    }
                    !requests.is_empty()
                }
                Payload::Admin { call, .. } if call.is_abandoned => {
                    calls.push(*call);
                    false
                }
                Payload::Admin { .. } | Payload::Session(_) => true,
            }
        });
        calls
    }

    pub(super) fn add_payload(&mut self, payload: Payload, expires_at: Duration) {
        let slots = BTreeSet::new();
        let max_backlog = Duration::ZERO;
        self.add_entry(InFlight {
            payload,
            slots,
            copy_count: 0,
            sent_mark: None,
            expires_at,
            max_backlog,
            copy_needed_at: None,
        });
    }

    pub(super) fn has_session_command(&self, command: SessionCommand) -> bool {
        self.in_flight
            .values()
            .any(|entry| matches!(entry.payload, Payload::Session(sent) if sent == command))
    }

    pub(super) fn add_entry(&mut self, entry: InFlight) {
        let entry = InFlight { slots: BTreeSet::new(), sent_mark: None, ..entry };
        let sequence = self.next_sequence << ARRIVAL_BITS | entry.payload.hash_arrival_times();
        self.in_flight.insert(sequence, entry);
        self.next_sequence += 1;
        self.must_check_copies = true;
    }

    /// Returns the batches that need another copy to the queue, as far as they exceed the window.
    /// Their first copies may still wait in a congested ledger, which further ones would swamp.
    fn requeue_excess(&mut self, needs_copy: impl Fn(&InFlight) -> bool) {
        let window = &self.stage.window;
        let mut excess_bytes = window.get_in_flight().saturating_sub(window.get_limit());
        let is_excess = |_: &u64, entry: &mut InFlight| {
            let Payload::Sign { permit, .. } = &entry.payload else { return false };
            let is_excess = excess_bytes > 0 && entry.copy_count > 0 && needs_copy(entry);
            excess_bytes =
                excess_bytes.saturating_sub(if is_excess { permit.get_amount() } else { 0 });
            is_excess
        };
        for (_, entry) in self.in_flight.extract_if(.., is_excess).collect::<Vec<_>>() {
            let Payload::Sign { requests, permit, .. } = entry.payload else { continue };
            self.stage.window.cancel(permit);
            for pending in requests {
                self.queue_request(PendingRequest { may_be_bound: true, ..pending });
            }
        }
    }

    /// Removes the submissions whose expiry `is_expired`, and returns their calls.
    pub(super) fn remove_expired_entries(
        &mut self,
        now: Duration,
        is_expired: impl Fn(Duration) -> bool,
    ) -> Vec<Call> {
        let mut calls = Vec::new();
        for (_, entry) in self.in_flight.extract_if(.., |_, entry| is_expired(entry.expires_at)) {
            calls.extend(entry.payload.list_calls());
            // The ledger's delay is at least this long.
            if let Payload::Sign { permit, .. } = entry.payload {
                self.stage.window.complete(now, permit);
            }
        }
        calls
    }
}

impl Core {
    /// Refuses the unsent calls that a replica of an earlier release could not decode.
    fn refuse_unsupported_calls(&mut self, context: &mut Context<'_>) {
        let cluster_version = self.replicas.get_cluster_version();
        let is_unsupported = |_: &u64, entry: &mut InFlight| {
            entry.copy_count == 0
                && matches!(&entry.payload, Payload::Admin { request, .. }
                    if request.get_min_cluster_version() > cluster_version)
        };
        let entries = self.submissions.in_flight.extract_if(.., is_unsupported);
        for call in Vec::from_iter(entries.flat_map(|(_, entry)| entry.payload.list_calls())) {
            let cause = "this request needs cluster version 5: finish the upgrade of the replicas";
            self.refuse(call, create_unavailable_problem(cause), context);
        }
    }

    pub(super) fn send_copies(&mut self, home: Slot, context: &mut Context<'_>) {
        self.refuse_unsupported_calls(context);
        let (now, mark) = (context.time.monotonic, self.evidence.saved.mark);
        let (session_id, replicas) = (self.session.id, &self.replicas);
        let needs_copy = |entry: &InFlight| {
            let may_answer = |&slot| match entry.payload.is_costly() {
                true => replicas.is_ready(slot),
                false => slot == home || replicas.is_responsive(slot) && !replicas.is_lagging(slot),
            };
            now < entry.expires_at && !entry.slots.iter().any(may_answer)
        };
        let submissions = &mut self.submissions;
        let abandoned_calls = submissions.remove_abandoned_calls(needs_copy);
        submissions.requeue_excess(needs_copy);
        for (&sequence, entry) in
            submissions.in_flight.iter_mut().filter(|(_, entry)| needs_copy(entry))
        {
            // Unlike a mark or a recorded outcome, nothing lets the ledger refuse a stale creation.
            // A resumed signer's link can deliver it just before that link resets.
            if entry.payload.is_costly() && entry.copy_count > 0 {
                if !self.continuity.is_confirmed_since(*entry.copy_needed_at.get_or_insert(now)) {
                    continue;
                }
                entry.copy_needed_at = None;
            }
            let command = match &mut entry.payload {
                Payload::Sign { requests, fencing_token, .. } => {
                    let Some(current_token) = self.session.get_fencing_token() else {
                        submissions.must_check_copies = true;
                        continue;
                    };
                    *fencing_token = current_token;
                    let requests =
                        Vec::from_iter(requests.iter().map(|pending| pending.request.clone()));
                    let requests = PackedList::new(requests, replicas.get_cluster_version() >= 5);
                    SignerCommand::Sign { session_id, fencing_token: current_token, requests }
                }
                Payload::Admin { operation_id, needs_start_time, token_hash, request, .. } => {
                    if std::mem::take(needs_start_time) {
                        *operation_id =
                            replace_start_time(*operation_id, replicas.get_ledger_time_ms(home));
                    }
                    SignerCommand::Admin {
                        operation_id: *operation_id,
                        token_hash: *token_hash,
                        request: (**request).clone(),
                    }
                }
                // A repeated `OpenSession` could overtake the close and leave a dead session open.
                Payload::Session(command)
                    if self.session.get_needed_command() != Some(*command) =>
                {
                    continue;
                }
                Payload::Session(SessionCommand::Open) => SignerCommand::OpenSession {
                    session_id,
                    name: self.config.name.clone(),
                    min_lease_len: self.config.min_lease_len,
                },
                Payload::Session(SessionCommand::Close) => {
                    SignerCommand::CloseSession { session_id }
                }
            };
            let mark = entry.payload.find_pinned_mark(self.discontinuity_count).unwrap_or(mark);
            entry.sent_mark = Some(entry.sent_mark.map_or(mark, |sent_mark| sent_mark.min(mark)));
            submissions.resend_count += u64::from(entry.copy_count > 0);
            entry.copy_count += 1;
            // Rounded up, so that the ledger drops the submission only after this signer has.
            let timeout_ms = (entry.expires_at - now).as_millis() as u32 + 1;
            let submission = Submission { mark, command };
            let is_batch = matches!(entry.payload, Payload::Sign { .. });
            let Some((leader, follower)) =
                is_batch.then(|| replicas.choose_shortcut(entry.copy_count)).flatten()
            else {
                let slot = entry.payload.choose_builder(replicas).unwrap_or(home);
                entry.slots.insert(slot);
                context.send(slot, SignerMessage::Submit { sequence, timeout_ms, submission });
                continue;
            };
            let nonce = context.generate_id(&(session_id, sequence, mark)) as u64;
            let shortcut = Shortcut { leader, follower, nonce };
            let message =
                SignerMessage::SubmitByShortcut { sequence, timeout_ms, submission, shortcut };
            entry.slots.insert(follower);
            context.send(follower, message.clone());
            context.send(leader, message);
        }
        for call in abandoned_calls {
            self.refuse_abandoned_call(call, context);
        }
    }
}

impl Payload {
    /// Returns the low bits of its sequence number. An admin call has its operation ID instead.
    fn hash_arrival_times(&self) -> u64 {
        let Self::Sign { requests, .. } = self else { return 0 };
        hash_times(requests.iter().map(|pending| pending.expires_at).collect())
    }

    /// A request to sign keeps its mark instead, and the ledger has the outcome of an
    /// admin's change by its final operation ID. It does not record a cancelled key creation, or every
    /// refusal of the other changes.
    fn is_stale_after(&self, discontinuity: Discontinuity) -> bool {
        match self {
            Self::Admin { request, needs_start_time, .. } if request.is_change() => {
                discontinuity == Discontinuity::TimeLost
                    || *needs_start_time
                    || request.is_login()
                    || request.is_self_service()
            }
            Self::Admin { .. } => self.is_costly(),
            Self::Sign { .. } | Self::Session(_) => false,
        }
    }

    fn find_pinned_mark(&self, discontinuity_count: u64) -> Option<Option<Mark>> {
        let Self::Sign { requests, .. } = self else { return None };
        requests.iter().filter_map(|pending| pending.find_pinned_mark(discontinuity_count)).min()
    }

    /// Whether a copy costs too much for a mere suspicion: each replica would build the key's trees.
    fn is_costly(&self) -> bool {
        matches!(self, Self::Admin { request, .. } if matches!(**request, AdminRequest::CreateKey(_)))
    }

    /// Returns the replica that every signer chooses for a long build of a key. A retry through
    /// another signer, such as after a load balancer's timeout, then joins the running build.
    fn choose_builder(&self, replicas: &Replicas) -> Option<Slot> {
        let Self::Admin { operation_id, request, .. } = self else { return None };
        let AdminRequest::CreateKey(spec) = &**request else { return None };
        let is_long = spec.params.top().leaf_count() > MAX_SHORT_BUILD_LEAF_COUNT;
        let is_usable =
            |&slot: &Slot| is_long && replicas.is_ready(slot) && !replicas.is_lagging(slot);
        replicas.list_slots().filter(is_usable).max_by_key(|slot| derive_id(&(operation_id, slot)))
    }

    pub fn list_calls(&self) -> Vec<Call> {
        match self {
            Self::Sign { requests, .. } => requests.iter().map(|pending| pending.call).collect(),
            Self::Admin { call, .. } => vec![*call],
            Self::Session(_) => Vec::new(),
        }
    }
}

/// Returns [`ARRIVAL_BITS`] uniform bits, whatever the count of equal `times` and the clock's resolution.
fn hash_times(mut times: Vec<Duration>) -> u64 {
    times.dedup();
    derive_id(&times) as u64 % (1 << ARRIVAL_BITS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hash_distinguishes_the_arrival_times_of_batch_calls() {
        for request_count in [1, 256, 1024] {
            let hash_call =
                |time_us| hash_times(vec![Duration::from_micros(time_us); request_count]);
            let hash_count = BTreeSet::from_iter((0..2000).map(hash_call)).len();
            assert!(hash_count >= 1990, "request_count {request_count} gives {hash_count} hashes");
        }
    }
}
