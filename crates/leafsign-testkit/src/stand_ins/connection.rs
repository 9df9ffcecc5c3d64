//! A stand-in's links, heartbeats, mark and tree jobs.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use leafsign_lms::TreeSecret;
use leafsign_process::SystemClock;
use leafsign_protocol::Priority;
use leafsign_protocol::operation::replace_start_time;
use leafsign_protocol::signer::{
    HeartbeatReply, Outcome, Readiness, ReplicaFrame, ReplicaMessage, SignerCommand,
    SignerEvidence, SignerHeartbeat, SignerMessage, Submission, has_stored_leaves,
};
use leafsign_protocol::{Appended, Mark, SessionId, Slot, decode, encode};
use leafsign_signer::core::HEARTBEAT_INTERVAL;
use leafsign_transport::{Credentials, Link};
use tokio::sync::mpsc;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at, timeout};

use super::{SentBytes, StandInConfig};

pub const RESEND_TIMEOUT: Duration = Duration::from_millis(1500);
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Connection {
    pub evidence: SignerEvidence,
    /// Leaves of tree jobs to ask for in each heartbeat.
    pub job_capacity: u32,
    /// The highest that a replica has reported.
    pub cluster_version: u32,
    pub sent_bytes: SentBytes,
    /// The start time for a new admin call, by the latest heartbeat reply.
    ledger_time_ms: u64,
    links: Vec<Link>,
    frames: mpsc::UnboundedReceiver<(usize, Bytes)>,
    heartbeats: Interval,
    counter: u64,
    /// Of the latest admin command.
    operation_id: Option<u128>,
    /// When each replica last reported that it is ready.
    ready_at: Vec<Option<Instant>>,
    preferred_slot: usize,
}

impl Connection {
    pub fn open(config: &StandInConfig, index: usize) -> Self {
        Self::connect(
            &config.ledgers,
            &config.credentials,
            index,
            config.home_slot.unwrap_or(index),
        )
    }

    pub fn connect(
        ledgers: &[String],
        credentials: &Arc<Credentials>,
        index: usize,
        preferred_slot: usize,
    ) -> Self {
        let (sender, frames) = mpsc::unbounded_channel();
        let connect_link = |(slot, address): (usize, &String)| {
            let sender = sender.clone();
            let on_frame = move |frame| drop(sender.send((slot, frame)));
            Link::connect(address.clone(), Slot(slot as u8), credentials.clone(), on_frame)
        };
        let phase = HEARTBEAT_INTERVAL.mul_f64(rand::random());
        let mut heartbeats = interval_at(Instant::now() + phase, HEARTBEAT_INTERVAL);
        heartbeats.set_missed_tick_behavior(MissedTickBehavior::Skip);
        Self {
            evidence: SignerEvidence {
                name: format!("stand-in-{index}").into(),
                session_id: SessionId(rand::random()),
                wall_time_ms: 0,
                mark: None,
                last_restore: None,
                mark_time_ms: 0,
            },
            job_capacity: 0,
            cluster_version: 0,
            sent_bytes: SentBytes::default(),
            ledger_time_ms: 0,
            links: ledgers.iter().enumerate().map(connect_link).collect(),
            frames,
            heartbeats,
            counter: 0,
            operation_id: None,
            ready_at: vec![None; ledgers.len()],
            preferred_slot,
        }
    }

    /// Returns the first ready replica from the preferred one.
    pub fn find_home(&self) -> Option<usize> {
        let mut slots =
            (0..self.links.len()).map(|offset| (self.preferred_slot + offset) % self.links.len());
        slots.find(|slot| self.ready_at[*slot].is_some_and(|time| time.elapsed() < IDLE_TIMEOUT))
    }

    /// Sends `command` to the home replica, if there is one, and returns its sequence number.
    pub fn submit_command(&mut self, command: SignerCommand) -> u64 {
        self.counter += 1;
        if let SignerCommand::Admin { operation_id, .. } = command {
            self.operation_id = Some(operation_id);
        }
        if let Some(home) = self.find_home() {
            let byte_count = match command {
                SignerCommand::Sign { .. } => &mut self.sent_bytes.requests,
                _ => &mut self.sent_bytes.logins,
            };
            let submission = Submission { mark: self.evidence.mark, command };
            let (sequence, timeout_ms) = (self.counter, u32::MAX);
            let message = SignerMessage::Submit { sequence, timeout_ms, submission };
            let frame = encode(&message);
            *byte_count += frame.len() as u64;
            self.links[home].send(frame, Priority::Log);
        }
        self.counter
    }

    /// Returns an operation ID as a signer derives it from a client's call.
    pub fn generate_operation_id(&self) -> u128 {
        replace_start_time(rand::random(), self.ledger_time_ms)
    }

    /// Submits `command` until `accept` returns a value for its outcome.
    pub async fn call<T>(
        &mut self,
        command: SignerCommand,
        accept: impl Fn(Outcome) -> Option<T>,
    ) -> Result<T> {
        let deadline = Instant::now() + CALL_TIMEOUT;
        while Instant::now() < deadline {
            let delay =
                if self.find_home().is_some() { RESEND_TIMEOUT } else { HEARTBEAT_INTERVAL };
            let expected_sequence = self.submit_command(command.clone());
            let receive_reply = async {
                loop {
                    match self.receive_outcome().await? {
                        Some((sequence, outcome)) if sequence == expected_sequence => {
                            return anyhow::Ok(outcome);
                        }
                        _ => {}
                    }
                }
            };
            if let Ok(outcome) = timeout(delay, receive_reply).await
                && let Some(value) = accept(outcome?)
            {
                return Ok(value);
            }
        }
        let errors: Vec<_> = self.links.iter().map(Link::get_last_error).collect();
        bail!("the ledger did not complete a command in {CALL_TIMEOUT:?}; link errors: {errors:?}")
    }

    /// Handles one frame or heartbeat, and returns the outcome that it carried. It is cancel safe.
    pub async fn receive_outcome(&mut self) -> Result<Option<(u64, Outcome)>> {
        let (slot, frame) = tokio::select! {
            biased;
            _ = self.heartbeats.tick() => {
                self.send_heartbeats();
                return Ok(None);
            }
            Some(frame) = self.frames.recv() => frame,
        };
        match decode::<ReplicaFrame>(&frame)?.message {
            ReplicaMessage::Applied { outcome: Outcome::Sealed(reason), .. } => bail!("{reason}"),
            ReplicaMessage::Applied { sequence, mark, outcome, .. } => {
                self.raise_mark(mark);
                return Ok(Some((sequence, outcome)));
            }
            ReplicaMessage::Heartbeat(reply) => self.handle_heartbeat(slot, reply),
            ReplicaMessage::Declined { is_queue_full: Appended(false), .. } => {
                self.ready_at[slot] = None
            }
            _ => {}
        }
        Ok(None)
    }

    fn send_heartbeats(&mut self) {
        self.counter += 1;
        self.evidence.wall_time_ms = SystemClock.get_wall_time_ms();
        let frame = encode(&SignerMessage::Heartbeat(SignerHeartbeat {
            counter: self.counter,
            evidence: self.evidence.clone(),
            jobs: Vec::new(),
            job_capacity: self.job_capacity,
            key_creations: self.operation_id.into_iter().collect(),
            release: leafsign_protocol::RELEASE.into(),
            has_continuous_uptime: Default::default(),
            details: Default::default(),
            is_certificate_expired: Default::default(),
            utilization_percent: Default::default(),
        }));
        self.links.iter().for_each(|link| link.send(frame.clone(), Priority::Log));
    }

    fn handle_heartbeat(&mut self, slot: usize, reply: HeartbeatReply) {
        self.ready_at[slot] = (reply.readiness == Readiness::Ready).then(Instant::now);
        self.ledger_time_ms = self.ledger_time_ms.max(reply.ledger_time_ms.0.unwrap_or(0));
        let cluster_version = reply.details.0.unwrap_or_default().cluster_version;
        self.cluster_version = self.cluster_version.max(cluster_version);
        reply.mark.into_iter().for_each(|mark| self.raise_mark(mark));
        for job in reply.new_jobs {
            let params = TreeSecret::from(&job.seed).params();
            let nodes_per_subtree =
                if has_stored_leaves(params) { params.subtree_leaf_count() } else { 1 };
            let node_count = (job.subtree_count * nodes_per_subtree) as usize;
            let nodes = vec![0x5a; node_count * params.hash().output_len()].into();
            let frame = encode(&SignerMessage::SubmitJob { job_id: job.job_id, nodes });
            self.sent_bytes.trees += frame.len() as u64;
            self.links[slot].send(frame, Priority::Log);
        }
    }

    fn raise_mark(&mut self, mark: Mark) {
        if self.evidence.mark.is_none_or(|own| own.position < mark.position) {
            self.evidence.mark = Some(mark);
            self.evidence.mark_time_ms = self.evidence.wall_time_ms;
        }
    }
}
