//! A machine that runs the production signer core. A clone of the process is a memory snapshot.

use std::collections::BTreeMap;

use fastrand::Rng;
use leafsign_protocol::operator::CertificateId;
use leafsign_protocol::signer::{Outcome, ReplicaMessage, SignResult, SignerMessage};
use leafsign_protocol::{ConnectionId, Mark, MessageDigest, SessionId, Slot, TreeId};
use leafsign_signer::core::{Action, CallId, Context, Core, Input, SavedState, Time};
use leafsign_signer::jobs::sign_messages;

use super::call::{Answer, Call};
use super::clock::Clock;
use super::settings::Settings;

const SAVE_INTERVAL_MS: u64 = 1000;

#[derive(Default)]
pub struct SignerMachine {
    pub clock: Clock,
    pub saved: SavedState,
    /// The process does not run, or start, before this time.
    pub suspended_until_ms: u64,
    /// The machine of a clone is removed when its process ends.
    pub is_clone: bool,
    pub renewal_count: u64,
    pub process: Option<SignerProcess>,
}

#[derive(Clone)]
pub struct SignerProcess {
    pub core: Core,
    pub connection: ConnectionId,
    is_terminating: bool,
    /// The latest session that the ledger has confirmed.
    opened_session_id: Option<SessionId>,
    /// The same, when the latest signature was started.
    signing_session_id: Option<SessionId>,
    inbox: Vec<Input>,
    calls: BTreeMap<CallId, Call>,
    /// The latest entry whose reply named each leaf for a message.
    binding_entries: BTreeMap<(TreeId, u32), BTreeMap<MessageDigest, Mark>>,
    /// `Action::Run` and `Action::Sign`, each with the time at which it finishes.
    jobs: Vec<(u64, Action)>,
}

/// What a process did during one step.
pub enum SignerEvent {
    Sent(Slot, SignerMessage),
    Answered(Call, Answer),
}

impl SignerMachine {
    pub fn get_certificate(&self, index: usize) -> CertificateId {
        CertificateId::new(0, &format!("signer-{index}"), self.renewal_count, [0; 6])
    }

    pub fn start_process(&mut self, settings: &Settings, index: usize, now_ms: u64, rng: &mut Rng) {
        let config = settings.create_signer_config(index);
        self.process = Some(SignerProcess {
            core: Core::new(config, self.saved, SessionId(rng.u128(..)), self.read_clocks(now_ms)),
            connection: ConnectionId(rng.u64(..)),
            is_terminating: false,
            opened_session_id: None,
            signing_session_id: None,
            inbox: Vec::new(),
            calls: BTreeMap::new(),
            binding_entries: BTreeMap::new(),
            jobs: Vec::new(),
        });
    }

    /// Returns the current session, if it has signed and the process is not shutting down.
    pub fn get_lasting_session(&self) -> Option<SessionId> {
        let process = self.process.as_ref().filter(|process| !process.is_terminating)?;
        process.signing_session_id.filter(|id| *id == process.core.get_session_id())
    }

    pub fn has_connection(&self, connection: ConnectionId) -> bool {
        self.process.as_ref().is_some_and(|process| process.connection == connection)
    }

    /// Whether the process has received this call and not answered it.
    pub fn has_call(&self, call_id: CallId) -> bool {
        self.process.as_ref().is_some_and(|process| process.calls.contains_key(&call_id))
    }

    /// Queues an input for the next step; it is lost if there is no process.
    pub fn receive_input(&mut self, input: Input) {
        if let Some(process) = &mut self.process {
            process.is_terminating |= matches!(input, Input::Shutdown);
            process.inbox.push(input);
        }
    }

    pub fn receive_call(&mut self, call: Call) {
        self.receive_input(call.to_input());
        if let Some(process) = &mut self.process {
            process.calls.insert(call.id, call);
        }
    }

    /// Handles the queued inputs, the finished jobs and the timeout.
    pub fn run_step(
        &mut self,
        settings: &Settings,
        now_ms: u64,
        rng: &mut Rng,
    ) -> Vec<SignerEvent> {
        let time = self.read_clocks(now_ms);
        let mut events = Vec::new();
        let Some(process) = &mut self.process else { return events };
        let mut inputs = std::mem::take(&mut process.inbox);
        inputs.extend(process.finish_jobs(now_ms, &mut events));
        if time.monotonic >= process.core.get_next_deadline() {
            inputs.push(Input::Timeout);
        }
        for input in inputs {
            let reply_entry = process.record_reply(&input);
            let mut actions = Vec::new();
            let generate_random = &mut || rng.u128(..);
            process
                .core
                .handle_input(input, &mut Context { time, generate_random, actions: &mut actions });
            for action in actions {
                match action {
                    Action::Send { slot, message } => events.push(SignerEvent::Sent(slot, message)),
                    Action::Reply { call_id, reply } => {
                        let entry = reply_entry.expect("only an applied submission has a reply");
                        events.push(process.answer_call(call_id, Answer::Admin(reply, entry)));
                    }
                    Action::Refuse { call_id, problem } => {
                        events.push(process.answer_call(call_id, Answer::Refusal(problem)));
                    }
                    Action::Warn(warning) => tracing::warn!("{warning}"),
                    job @ (Action::Run { .. } | Action::Sign(_)) => {
                        if matches!(job, Action::Sign(_)) {
                            process.signing_session_id = process.opened_session_id;
                        }
                        process.jobs.push((now_ms + rng.u64(..=settings.max_job_delay_ms), job));
                    }
                }
            }
        }
        if process.core.is_closed() || now_ms % SAVE_INTERVAL_MS < settings.step_ms {
            self.saved = process.core.get_saved_state();
        }
        self.process.take_if(|process| process.core.is_closed());
        events
    }

    fn read_clocks(&self, now_ms: u64) -> Time {
        Time {
            wall_ms: self.clock.get_wall_time_ms(now_ms),
            monotonic: self.clock.get_monotonic_time(now_ms),
        }
    }
}

impl SignerProcess {
    /// Returns the entry that `input` is a reply from, if it is one, and notes its bindings.
    fn record_reply(&mut self, input: &Input) -> Option<Mark> {
        let Input::Frame { frame, .. } = input else { return None };
        let ReplicaMessage::Applied { mark, outcome, .. } = &frame.message else { return None };
        if let Outcome::SessionOpen { session_id, .. } = outcome {
            self.opened_session_id = Some(*session_id);
        }
        if let Outcome::Signed { results, .. } = outcome {
            for SignResult { request, result } in results {
                let Ok(leaf) = result else { continue };
                let entries =
                    self.binding_entries.entry((leaf.tree_id, leaf.leaf_index)).or_default();
                let entry = entries.entry(request.message_digest).or_default();
                *entry = (*entry).max(*mark);
            }
        }
        Some(*mark)
    }

    fn finish_jobs(&mut self, now_ms: u64, events: &mut Vec<SignerEvent>) -> Vec<Input> {
        let jobs: Vec<_> = self.jobs.extract_if(.., |(end_ms, _)| *end_ms <= now_ms).collect();
        let finish_job = |(_, action)| match action {
            Action::Run { job, .. } => Input::JobFinished(job.run()),
            Action::Sign(job) => {
                let message = self.calls[&job.get_call_id()].get_message();
                let result = sign_messages(&[(&job, message)]).swap_remove(0);
                let error = result.as_ref().err().cloned();
                let leaf = job.get_binding().get_leaf();
                let entries = &self.binding_entries[&(leaf.tree_id, leaf.leaf_index)];
                // A defective signer can use the leaf of another message.
                let entry =
                    entries.get(&MessageDigest::from_message(message)).or(entries.values().next());
                let entry = *entry.expect("a reply named the leaf");
                let answer = result.map_or_else(Answer::SigningError, |signature| {
                    Answer::Signature(signature, entry)
                });
                events.push(self.answer_call(job.get_call_id(), answer));
                Input::SignJobsFinished(vec![job.into_receipt(error)])
            }
            _ => unreachable!("only Run and Sign are queued as jobs"),
        };
        jobs.into_iter().map(finish_job).collect()
    }

    fn answer_call(&mut self, call_id: CallId, answer: Answer) -> SignerEvent {
        let call = self.calls.remove(&call_id).expect("the core answers each call once");
        SignerEvent::Answered(call, answer)
    }
}
