//! A signer inside this process, whose memory can be copied and resumed against the real ledger.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use bytes::Bytes;
use leafsign_bench::history::{
    Event, Header, HistoryWriter, Outcome, Request, derive_message, format_request_id,
};
use leafsign_bench::workload::Workload;
use leafsign_process::SystemClock;
use leafsign_protocol::signer::{SignRequest, SignerCommand, SignerMessage};
use leafsign_protocol::{MessageDigest, SessionId, Slot, TokenHash, decode, encode};
use leafsign_signer::core::{Action, CallId, Context, Core, CoreConfig, Input, SavedState, Time};
use leafsign_signer::jobs::sign_messages;
use leafsign_transport::Link;

use crate::cluster::WAIT_TIMEOUT;

pub const NAME: &str = "copied-signer";
const ID_PREFIX: &str = "copy";
const REQUEST_INTERVAL: Duration = Duration::from_millis(10);

/// The session, fencing token, sequence numbers, caches, clock readings and unanswered requests.
#[derive(Clone)]
pub struct Memory {
    core: Core,
    time: Time,
    /// The Unix time in microseconds at which each unanswered request arrived, by sequence.
    pending: BTreeMap<u64, i64>,
}

/// Drives a [`Memory`], sends it requests for the workload's first key, and writes their history.
pub struct CopyableSigner<'a> {
    pub memory: Memory,
    /// Every frame that has arrived.
    pub received_frames: Vec<(Slot, Bytes)>,
    /// Frames to deliver as if they had arrived, one per step.
    pub injected_frames: VecDeque<(Slot, Bytes)>,
    /// The sequence of each request that got a signature.
    pub signed_sequences: Vec<u64>,
    workload: &'a Workload,
    links: Vec<Link>,
    frames: Receiver<(Slot, Bytes)>,
    /// The clocks read `base_time` at `started_at`.
    base_time: Time,
    started_at: Instant,
    next_sequence: u64,
    next_request_at: Instant,
    history: HistoryWriter,
    start_time_us: i64,
}

impl Memory {
    /// Returns a new signer whose wall clock is behind by `age`.
    pub fn new(replica_count: usize, age: Duration) -> Self {
        let wall_ms = SystemClock.get_wall_time_ms() - age.as_millis() as u64;
        let time = Time { wall_ms, monotonic: Duration::ZERO };
        let config = CoreConfig::new(NAME, replica_count as u8, 1);
        let core = Core::new(config, SavedState::default(), SessionId(rand::random()), time);
        Self { core, time, pending: BTreeMap::new() }
    }

    pub fn list_pending_sequences(&self) -> Vec<u64> {
        self.pending.keys().copied().collect()
    }

    pub fn get_session_id(&self) -> SessionId {
        self.core.get_session_id()
    }
}

impl<'a> CopyableSigner<'a> {
    /// Resumes `memory` with its old clocks, and with the links and certificate of the signer whose
    /// file is `config_path`. New requests count from `first_sequence`. Needs a tokio context.
    pub fn resume(
        memory: Memory,
        config_path: &Path,
        workload: &'a Workload,
        first_sequence: u64,
        history_path: &Path,
    ) -> Self {
        let (ledgers, credentials) = crate::load_signer_identity(config_path).unwrap();
        let (sender, frames) = channel();
        let connect_link = |(slot, address)| {
            let sender = sender.clone();
            let on_frame = move |frame| drop(sender.send((Slot(slot), frame)));
            Link::connect(address, Slot(slot), credentials.clone(), on_frame)
        };
        let links: Vec<_> = (0..).zip(ledgers).map(connect_link).collect();
        crate::cluster::wait_until("the copy is connected", || {
            links.iter().all(Link::is_connected).then_some(())
        });
        let start_time_us = get_unix_time_us();
        let header = Header {
            label: NAME.into(),
            id_prefix: ID_PREFIX.into(),
            start_time_us,
            is_probe: true,
            endpoints: Vec::new(),
            keys: workload.list_key_infos(),
            teams: workload.list_team_names(),
        };
        Self {
            base_time: memory.time,
            memory,
            received_frames: Vec::new(),
            injected_frames: VecDeque::new(),
            signed_sequences: Vec::new(),
            workload,
            links,
            frames,
            started_at: Instant::now(),
            next_sequence: first_sequence,
            next_request_at: Instant::now(),
            history: HistoryWriter::create(history_path, header, 1).unwrap(),
            start_time_us,
        }
    }

    /// Steps the wall clock to the true time, as NTP would.
    pub fn correct_clock(&mut self) {
        self.base_time.wall_ms =
            SystemClock.get_wall_time_ms() - self.started_at.elapsed().as_millis() as u64;
    }

    /// Serves until `count` more requests are signed, and then until it has just sent a batch.
    pub fn serve_requests(&mut self, count: usize) {
        let (target_count, deadline) =
            (self.signed_sequences.len() + count, Instant::now() + WAIT_TIMEOUT);
        while !(self.run_step() && self.signed_sequences.len() >= target_count) {
            assert!(
                Instant::now() < deadline,
                "the signer is stuck: {:?}",
                self.memory.core.check_ready()
            );
        }
    }

    /// Ends the history; the session is left to expire, as after a crash.
    pub fn finish(mut self) {
        for sequence in self.memory.list_pending_sequences() {
            self.record_result(sequence, Err("unanswered".into()));
        }
        self.history.finish(0).unwrap();
    }

    /// Handles one request, frame or timeout, and returns whether a batch was sent.
    fn run_step(&mut self) -> bool {
        let input = if Instant::now() >= self.next_request_at {
            self.create_request()
        } else if let Ok((slot, frame)) = self.frames.recv_timeout(Duration::from_millis(1)) {
            self.received_frames.push((slot, frame.clone()));
            Input::Frame { slot, frame: decode(&frame).unwrap() }
        } else if let Some((slot, frame)) = self.injected_frames.pop_front() {
            Input::Frame { slot, frame: decode(&frame).unwrap() }
        } else {
            Input::Timeout
        };
        let (mut inputs, mut has_sent_batch) = (VecDeque::from([input]), false);
        while let Some(input) = inputs.pop_front() {
            let elapsed = self.started_at.elapsed();
            let time = Time {
                wall_ms: self.base_time.wall_ms + elapsed.as_millis() as u64,
                monotonic: self.base_time.monotonic + elapsed,
            };
            self.memory.time = time;
            let mut actions = Vec::new();
            let mut context =
                Context { time, generate_random: &mut rand::random, actions: &mut actions };
            self.memory.core.handle_input(input, &mut context);
            for action in actions {
                has_sent_batch |= is_batch(&action);
                inputs.extend(self.perform_action(action));
            }
        }
        has_sent_batch
    }

    fn perform_action(&mut self, action: Action) -> Option<Input> {
        match action {
            Action::Send { slot, message } => self.links[usize::from(slot.0)]
                .send(encode(&message), leafsign_protocol::Priority::Log),
            Action::Run { job, .. } => return Some(Input::JobFinished(job.run())),
            Action::Sign(job) => {
                let sequence = job.get_call_id().0;
                let message = derive_message(&format_request_id(ID_PREFIX, sequence));
                let signature = sign_messages(&[(&job, &message)]).remove(0).unwrap();
                self.signed_sequences.push(sequence);
                self.record_result(sequence, Ok(signature.bytes));
                return Some(Input::SignJobsFinished(vec![job.into_receipt(None)]));
            }
            Action::Refuse { call_id, problem } => {
                self.record_result(call_id.0, Err(problem.detail))
            }
            Action::Reply { .. } | Action::Warn(_) => {}
        }
        None
    }

    fn create_request(&mut self) -> Input {
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        self.next_request_at = Instant::now() + REQUEST_INTERVAL;
        self.memory.pending.insert(sequence, get_unix_time_us());
        let (key, request_id) = (&self.workload.keys[0], format_request_id(ID_PREFIX, sequence));
        let request = SignRequest {
            token_hash: TokenHash::from_token(&self.workload.teams[key.teams[0] as usize].token),
            key_name: key.name.as_str().into(),
            message_digest: MessageDigest::from_message(&derive_message(&request_id)),
            request_id: request_id.into(),
            ..SignRequest::default()
        };
        Input::Sign { connection_id: 0, calls: vec![(CallId(sequence), request)] }
    }

    fn record_result(&mut self, sequence: u64, result: Result<Vec<u8>, String>) {
        let sent_us = self.memory.pending.remove(&sequence).expect("each call is answered once");
        let request = Request {
            sequence,
            team: self.workload.keys[0].teams[0],
            key: 0,
            scheduled_us: sent_us - self.start_time_us,
            latency_us: (get_unix_time_us() - sent_us) as u32,
            attempts: Vec::new(),
        };
        let result = match result {
            Ok(signature) => self.history.write_signature(request, &signature.into()),
            Err(cause) => self.history.write_event(Event::Request(request, Outcome::Failed(cause))),
        };
        result.unwrap();
    }
}

fn is_batch(action: &Action) -> bool {
    matches!(action, Action::Send { message: SignerMessage::Submit { submission, .. }, .. }
        if matches!(submission.command, SignerCommand::Sign { .. }))
}

fn get_unix_time_us() -> i64 {
    std::time::UNIX_EPOCH.elapsed().expect("the clock is past 1970").as_micros() as i64
}
