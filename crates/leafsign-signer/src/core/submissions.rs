//! Requests on their way to the ledger and back: batching, resending and timeouts.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use compact_str::CompactString;
use leafsign_protocol::admin::AdminRequest;
use leafsign_protocol::http::Problem;
use leafsign_protocol::limits::MAX_BATCH_LEN;
use leafsign_protocol::signer::{SignRequest, SignerCommand, SignerMessage, Submission};
use leafsign_protocol::{FencingToken, Mark, Slot, TokenHash};

use super::session::SessionCommand;
use super::{
    Action, Call, CallId, Client, Context, Core, LEDGER_TIMEOUT, create_unavailable_problem,
};

mod outcomes;

/// Wait for the answer to the first copy of a submission; it doubles with each copy.
const RESEND_TIMEOUT: Duration = Duration::from_millis(1200);
const MAX_RESEND_TIMEOUT: Duration = Duration::from_secs(10);
/// Building a tree of height 25 takes minutes, or hours on a small ledger.
const CREATE_KEY_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// How long after its arrival a request may wait for its key's next tree.
const TREE_TIMEOUT: Duration = Duration::from_secs(30);
/// Period at which one held request per key is submitted to find out whether the tree is ready.
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// Batches that may leave at once after a quiet period, so that random arrivals are not delayed.
const BATCH_BURST_LEN: u32 = 16;
/// While the ledger answers, but later than this, single requests are refused: their callers would
/// time out and send copies to other signers, which adds to the ledger's load.
const MAX_LEDGER_DELAY: Duration = Duration::from_millis(750);

#[derive(Clone, Debug)]
pub(super) struct Submissions {
    /// Requests for the next batch.
    waiting: VecDeque<PendingRequest>,
    /// Requests whose key has no usable tree yet, by key name.
    held: BTreeMap<CompactString, VecDeque<PendingRequest>>,
    /// Unanswered submissions by sequence number.
    in_flight: BTreeMap<u64, InFlight>,
    /// Whether some entry of `in_flight` has no `slot`.
    has_unsent: bool,
    next_sequence: u64,
    next_batch_at: Duration,
    next_probe_at: Duration,
    /// Since when every answered batch has taken longer than `MAX_LEDGER_DELAY`.
    late_since: Option<Duration>,
    pub batch_count: u64,
    pub resend_count: u64,
}

/// An admitted sign request without a binding.
#[derive(Clone, Debug)]
pub(super) struct PendingRequest {
    pub call: Call,
    pub request: SignRequest,
    arrived_at: Duration,
    deadline: Duration,
    /// Whether a copy with an unknown outcome was submitted, so that no refusal is definite.
    pub may_be_bound: bool,
    is_probe: bool,
}

#[derive(Clone, Debug)]
struct InFlight {
    payload: Payload,
    /// The replica that has the latest copy; `None` if a copy is to be sent.
    slot: Option<Slot>,
    /// Copies sent and not declined.
    copy_count: u32,
    /// The mark in the first copy with this sequence number; later copies carry no lower one.
    sent_mark: Option<Option<Mark>>,
    resend_at: Duration,
    deadline: Duration,
}

#[derive(Clone, Debug)]
enum Payload {
    /// `fencing_token` is the one in the latest copy.
    Sign {
        requests: Vec<PendingRequest>,
        fencing_token: FencingToken,
        formed_at: Duration,
    },
    Admin {
        call: Call,
        operation_id: u128,
        token_hash: TokenHash,
        request: Box<AdminRequest>,
    },
    /// Has no resend timeout, since the session repeats its own commands.
    Session(SessionCommand),
}

impl Submissions {
    pub fn new(first_sequence: u64) -> Self {
        Self {
            waiting: VecDeque::new(),
            held: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            has_unsent: false,
            next_sequence: first_sequence,
            next_batch_at: Duration::ZERO,
            next_probe_at: Duration::ZERO,
            late_since: None,
            batch_count: 0,
            resend_count: 0,
        }
    }

    /// Sends the unanswered submissions of `slot` again, to whichever replica is home next.
    pub fn abandon_replica(&mut self, slot: Slot) {
        for entry in self.in_flight.values_mut().filter(|entry| entry.slot == Some(slot)) {
            entry.slot = None;
            self.has_unsent = true;
        }
    }

    /// Returns whether the declined copy was the latest of an unanswered submission.
    pub fn handle_declined(&mut self, slot: Slot, sequence: u64) -> bool {
        let entry = self.in_flight.get_mut(&sequence).filter(|entry| entry.slot == Some(slot));
        let Some(entry) = entry else { return false };
        entry.slot = None;
        entry.copy_count -= 1;
        self.has_unsent = true;
        true
    }

    /// Renumbers every unanswered submission, so that no reply to an earlier copy matches.
    pub fn discard_outstanding_replies(&mut self) {
        for entry in std::mem::take(&mut self.in_flight).into_values() {
            self.insert_entry(entry);
        }
    }

    /// Parks `pending` until a request for its key shows that the ledger can bind again.
    pub fn hold(&mut self, pending: PendingRequest) {
        let deadline = pending.arrived_at + TREE_TIMEOUT;
        let held = self.held.entry(pending.request.key_name.clone()).or_default();
        held.push_back(PendingRequest { deadline, is_probe: false, ..pending });
    }

    /// Removes the calls in `call_ids` that are not at the ledger, and returns them.
    pub fn remove_calls(&mut self, call_ids: &BTreeSet<CallId>) -> Vec<Call> {
        self.remove_unsubmitted(|pending| call_ids.contains(&pending.call.id)).concat()
    }

    /// Returns the removed calls of `waiting`, and those of `held`.
    fn remove_unsubmitted(
        &mut self,
        is_removed: impl Fn(&PendingRequest) -> bool,
    ) -> [Vec<Call>; 2] {
        let remove_from = |queue: &mut VecDeque<PendingRequest>, calls: &mut Vec<Call>| {
            calls.extend(
                queue.iter().filter(|pending| is_removed(pending)).map(|pending| pending.call),
            );
            queue.retain(|pending| !is_removed(pending));
        };
        let (mut waiting_calls, mut held_calls) = (Vec::new(), Vec::new());
        remove_from(&mut self.waiting, &mut waiting_calls);
        self.held.retain(|_, held| {
            remove_from(held, &mut held_calls);
            !held.is_empty()
        });
        [waiting_calls, held_calls]
    }

    fn record_batch_delay(&mut self, now: Duration, formed_at: Duration) {
        let is_late = now >= formed_at + MAX_LEDGER_DELAY;
        self.late_since = is_late.then(|| self.late_since.unwrap_or(now));
    }

    /// Whether the ledger has a standing backlog. An election or a stall is none: its late answers
    /// come all at once, and leave no old batch.
    fn is_ledger_congested(&self, now: Duration) -> bool {
        self.late_since.is_some_and(|late_since| now >= late_since + MAX_LEDGER_DELAY)
            && self.in_flight.values().find_map(|entry| match entry.payload {
                Payload::Sign { formed_at, .. } => Some(now >= formed_at + MAX_LEDGER_DELAY),
                _ => None,
            }) == Some(true)
    }

    fn release_held(&mut self, now: Duration, key_name: &str) {
        let held = self.held.remove(key_name).into_iter().flatten();
        let deadline = now + LEDGER_TIMEOUT;
        self.waiting.extend(held.map(|pending| PendingRequest { deadline, ..pending }));
    }

    fn queue_probes(&mut self, now: Duration) {
        if self.held.is_empty() || now < self.next_probe_at {
            return;
        }
        self.next_probe_at = now + PROBE_INTERVAL;
        self.held.retain(|_, held| {
            let probe = held.pop_front().expect("held has no empty queue");
            let deadline = now + LEDGER_TIMEOUT;
            self.waiting.push_back(PendingRequest { deadline, is_probe: true, ..probe });
            !held.is_empty()
        });
    }

    fn insert_payload(&mut self, payload: Payload, deadline: Duration) {
        let resend_at = Duration::ZERO;
        let (slot, sent_mark) = (None, None);
        self.insert_entry(InFlight {
            payload,
            slot,
            copy_count: 0,
            sent_mark,
            resend_at,
            deadline,
        });
    }

    fn insert_entry(&mut self, entry: InFlight) {
        self.in_flight
            .insert(self.next_sequence, InFlight { slot: None, sent_mark: None, ..entry });
        self.next_sequence += 1;
        self.has_unsent = true;
    }
}

impl Core {
    pub(super) fn admit_sign_calls(
        &mut self,
        connection_id: u64,
        calls: Vec<(CallId, SignRequest)>,
        context: &mut Context<'_>,
    ) {
        let now = context.time.monotonic;
        // The caller of a batch expects to queue; the caller of a single request has a short timeout.
        let is_interactive = calls.len() == 1;
        for (call_id, request) in calls {
            let shed_at = is_interactive.then_some(now);
            match self.admit_call(connection_id, call_id, &request.token_hash, shed_at) {
                Ok(call) => self.submissions.waiting.push_back(PendingRequest {
                    call,
                    request,
                    arrived_at: now,
                    deadline: now + LEDGER_TIMEOUT,
                    may_be_bound: false,
                    is_probe: false,
                }),
                Err(problem) => context.actions.push(Action::Refuse { call_id, problem }),
            }
        }
    }

    pub(super) fn admit_admin_call(
        &mut self,
        connection_id: u64,
        call_id: CallId,
        token_hash: TokenHash,
        request: AdminRequest,
        context: &mut Context<'_>,
    ) {
        let call = match self.admit_call(connection_id, call_id, &token_hash, None) {
            Ok(call) => call,
            Err(problem) => return context.actions.push(Action::Refuse { call_id, problem }),
        };
        let is_slow = matches!(request, AdminRequest::CreateKey(_));
        let timeout = if is_slow { CREATE_KEY_TIMEOUT } else { LEDGER_TIMEOUT };
        let operation_id = (context.generate_random)();
        let payload = Payload::Admin { call, operation_id, token_hash, request: request.into() };
        self.submissions.insert_payload(payload, context.time.monotonic + timeout);
    }

    /// With `shed_at`, also refuses a call that would queue for too long at that time.
    fn admit_call(
        &mut self,
        connection_id: u64,
        call_id: CallId,
        token_hash: &TokenHash,
        shed_at: Option<Duration>,
    ) -> Result<Call, Problem> {
        self.check_accepting()?;
        let client = self.find_client(token_hash).unwrap_or(Client::Connection(connection_id));
        if shed_at.is_some_and(|now| self.signing.is_congested(now, client)) {
            return Err(create_unavailable_problem("this signer's cores are saturated"));
        }
        if shed_at.is_some_and(|now| self.submissions.is_ledger_congested(now)) {
            return Err(create_unavailable_problem("the ledger is overloaded"));
        }
        if !self.admission.try_admit(client) {
            return Err(create_unavailable_problem(format!(
                "this client's requests fill its share of the signer's queue_capacity of {}",
                self.config.queue_capacity
            )));
        }
        Ok(Call { id: call_id, client })
    }

    /// Returns when `send_submissions` next has something to do without another input.
    pub(super) fn get_submission_deadline(&self) -> Option<Duration> {
        self.replicas.get_home()?;
        if self.session.get_fencing_token().is_none() {
            return self.session.get_deadline();
        }
        let submissions = &self.submissions;
        let batch_at = (!submissions.waiting.is_empty()).then_some(submissions.next_batch_at);
        let probe_at = (!submissions.held.is_empty()).then_some(submissions.next_probe_at);
        batch_at.into_iter().chain(probe_at).min()
    }

    pub(super) fn send_submissions(&mut self, context: &mut Context<'_>) {
        let Some(home) = self.replicas.get_home() else { return };
        let now = context.time.monotonic;
        if let Some(command) = self.session.take_due_command(now) {
            self.submissions.insert_payload(Payload::Session(command), now + LEDGER_TIMEOUT);
        }
        if let Some(fencing_token) = self.session.get_fencing_token() {
            self.submissions.queue_probes(now);
            self.form_batches(now, fencing_token);
        }
        if std::mem::take(&mut self.submissions.has_unsent) {
            self.send_unsent(home, context);
        }
    }

    /// A lone request leaves at once. Under load, `batch_interval` bounds the message rate.
    fn form_batches(&mut self, now: Duration, fencing_token: FencingToken) {
        let submissions = &mut self.submissions;
        if now < submissions.next_batch_at && !submissions.in_flight.is_empty() {
            return;
        }
        while !submissions.waiting.is_empty() {
            let batch_len = submissions.waiting.len().min(MAX_BATCH_LEN);
            let requests = submissions.waiting.drain(..batch_len).collect::<Vec<_>>();
            let deadline = requests.iter().map(|pending| pending.deadline).fold(now, Duration::max);
            submissions.insert_payload(
                Payload::Sign { requests, fencing_token, formed_at: now },
                deadline,
            );
            let interval = self.config.batch_interval;
            let earliest = now.saturating_sub(interval * (BATCH_BURST_LEN - 1));
            submissions.next_batch_at = submissions.next_batch_at.clamp(earliest, now) + interval;
            submissions.batch_count += 1;
        }
    }

    fn send_unsent(&mut self, home: Slot, context: &mut Context<'_>) {
        let (session_id, mark) = (self.session.id, self.evidence.saved.mark);
        let submissions = &mut self.submissions;
        // A repeated `OpenSession` could overtake the close and leave a dead session open.
        submissions.in_flight.retain(|_, entry| match entry.payload {
            Payload::Session(command) => entry.slot.is_some() || self.session.needs(command),
            _ => true,
        });
        let unsent = submissions.in_flight.iter_mut().filter(|(_, entry)| entry.slot.is_none());
        for (&sequence, entry) in unsent {
            let command = match &mut entry.payload {
                Payload::Sign { requests, fencing_token, .. } => {
                    let Some(current_token) = self.session.get_fencing_token() else {
                        submissions.has_unsent = true;
                        continue;
                    };
                    *fencing_token = current_token;
                    let requests = requests.iter().map(|pending| pending.request.clone()).collect();
                    SignerCommand::Sign { session_id, fencing_token: current_token, requests }
                }
                Payload::Admin { operation_id, token_hash, request, .. } => SignerCommand::Admin {
                    operation_id: *operation_id,
                    token_hash: *token_hash,
                    request: (**request).clone(),
                },
                Payload::Session(SessionCommand::Open) => SignerCommand::OpenSession {
                    session_id,
                    name: self.config.name.clone(),
                    min_lease_len: self.config.min_lease_len,
                },
                Payload::Session(SessionCommand::Close) => {
                    SignerCommand::CloseSession { session_id }
                }
            };
            entry.sent_mark.get_or_insert(mark);
            submissions.resend_count += u64::from(entry.copy_count > 0);
            let timeout = RESEND_TIMEOUT * (1 << entry.copy_count.min(4));
            entry.resend_at = context.time.monotonic + timeout.min(MAX_RESEND_TIMEOUT);
            entry.copy_count += 1;
            entry.slot = Some(home);
            let submission = Submission { mark, command };
            context.send(home, SignerMessage::Submit { sequence, submission });
        }
    }

    /// Schedules resends, and refuses the requests that the ledger has not answered in time.
    pub(super) fn expire_submissions(&mut self, context: &mut Context<'_>) {
        let now = context.time.monotonic;
        let ledger_problem = self.check_ledger().err();
        let is_expired = |deadline| ledger_problem.is_some() || now >= deadline;
        let submissions = &mut self.submissions;

        let mut unanswered_calls = Vec::new();
        submissions.in_flight.retain(|_, entry| {
            if is_expired(entry.deadline) {
                unanswered_calls.extend(entry.payload.list_calls());
                return false;
            }
            if now >= entry.resend_at && !matches!(entry.payload, Payload::Session(_)) {
                entry.slot = None;
                submissions.has_unsent = true;
            }
            true
        });
        let [waiting_calls, held_calls] =
            submissions.remove_unsubmitted(|pending| is_expired(pending.deadline));
        unanswered_calls.extend(waiting_calls);

        for (calls, cause) in [
            (unanswered_calls, "the ledger did not answer in time, so the outcome is unknown"),
            (held_calls, "the key's next tree is still being built"),
        ] {
            for call in calls {
                let problem =
                    ledger_problem.clone().unwrap_or_else(|| create_unavailable_problem(cause));
                self.refuse(call, problem, context);
            }
        }
    }
}

impl Payload {
    fn list_calls(&self) -> Vec<Call> {
        match self {
            Self::Sign { requests, .. } => requests.iter().map(|pending| pending.call).collect(),
            Self::Admin { call, .. } => vec![*call],
            Self::Session(_) => Vec::new(),
        }
    }
}
