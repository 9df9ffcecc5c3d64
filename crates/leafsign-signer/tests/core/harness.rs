//! A core between scripted replicas and scripted clients.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use leafsign_lms::{
    Checkpoints, HashFamily, KeyParams, Subtree, TreeSecret, TreeSummary, encode_hss_public_key,
    sign_message, verify_hss,
};
use leafsign_protocol::http::Problem;
use leafsign_protocol::signer::*;
use leafsign_protocol::*;
use leafsign_signer::core::{Priority, *};
use leafsign_signer::jobs::{Job, SignJob, Signature, sign_messages};

pub const TREE_ID: TreeId = TreeId { key_id: KeyId(7), tree_index: 3 };
pub const FENCING_TOKEN: FencingToken = FencingToken { epoch: create_epoch(1), counter: 1 };
const STEP: Duration = Duration::from_millis(1);

#[derive(Clone)]
pub struct Harness {
    pub core: Core,
    pub time: Time,
    pub replicas: [ScriptedReplica; 3],
    /// The mark of the next reply.
    pub mark: Mark,
    pub mark_tag: Option<MarkTag>,
    pub cluster_version: u32,
    pub material: TreeMaterial,
    pub leaf_hashes: Vec<u8>,
    pub are_bindings_replayed: bool,
    /// Whether the replicas have got a submission of the session.
    pub is_session_requested: bool,
    /// What the replicas report.
    pub backlog_ms: u32,
    pub last_refusal_index: u64,
    /// For the next reply to a heartbeat.
    pub unneeded_jobs: Vec<leafsign_protocol::signer::TreeJobId>,
    pub ledger_time_ms: Option<u64>,
    /// Everything but heartbeats, in order of sending.
    pub sent: Vec<(Slot, SignerMessage)>,
    pub last_heartbeat: Option<SignerHeartbeat>,
    pub new_jobs: Vec<TreeJob>,
    pub jobs: Vec<(Job, Priority)>,
    pub sign_jobs: Vec<SignJob>,
    pub problems: BTreeMap<u64, Problem>,
    pub warnings: Vec<String>,
    heartbeat_replies: Vec<(Duration, Slot, u64)>,
    random_counter: u128,
}

#[derive(Clone)]
pub struct ScriptedReplica {
    /// `None` for a replica that does not answer.
    pub readiness: Option<Readiness>,
    pub is_lagging: bool,
    pub round_trip: Duration,
    pub clock_lag_ms: u64,
    pub clock_lead_ms: u64,
    pub is_session_open: bool,
}

/// A sign command as the ledger received it.
#[derive(Clone, Debug)]
pub struct Batch {
    pub slot: Slot,
    pub sequence: u64,
    pub session_id: SessionId,
    pub requests: Vec<SignRequest>,
}

pub const fn create_epoch(number: u64) -> Epoch {
    Epoch { number, nonce: 0 }
}

pub fn create_mark(epoch_number: u64, index: u64) -> Mark {
    let term = Term { epoch: create_epoch(epoch_number), number: 1 };
    Mark { position: LogPosition { term, leader: ReplicaId::default(), index }, hash: [0; 16] }
}

/// Call `call_id` signs its own number, with the token of team `team`.
pub fn create_request(team: u8, call_id: u64) -> SignRequest {
    SignRequest {
        token_hash: TokenHash([team; 32]),
        key_name: "key".into(),
        request_id: call_id.to_string().into(),
        message_digest: MessageDigest::from_message(&call_id.to_be_bytes()),
        ..SignRequest::default()
    }
}

/// Returns the material and the first leaf hashes of a tree of `height`. Only the first 1,024
/// leaves are real, and the builder got `faulty_leaf` wrong.
pub fn create_tree(height: u8, faulty_leaf: Option<usize>) -> (TreeMaterial, Vec<u8>) {
    let key_params = KeyParams::parse(&format!("h5w4/h{height}w2"), HashFamily::Sha256).unwrap();
    let top = TreeSecret::new(key_params.top(), [1; 16], &[2; 32]);
    let top_summary = TreeSummary::build(&top);
    let lower = top.derive_child(TREE_ID.tree_index, key_params.bottom());
    let compute_leaves =
        |index| Subtree::compute(&lower, index, Checkpoints::None).leaf_hashes().to_vec();
    let mut leaf_hashes = (0..32).flat_map(compute_leaves).collect::<Vec<_>>();
    faulty_leaf.inspect(|leaf_index| leaf_hashes[leaf_index * 32] ^= 1);
    let compute_root = |(index, hashes)| {
        Subtree::from_leaf_hashes(lower.params(), lower.identifier(), index, hashes)
            .unwrap()
            .root()
            .to_vec()
    };
    let mut nodes = (0..).zip(leaf_hashes.chunks(1024)).flat_map(compute_root).collect::<Vec<_>>();
    nodes.resize(lower.params().subtree_count() as usize * 32, 0);
    let lower_key =
        TreeSummary::from_nodes(lower.params(), lower.identifier(), &nodes).unwrap().public_key();
    let certificate = sign_message(&top, &top_summary, TREE_ID.tree_index, &lower_key).unwrap();
    let material = TreeMaterial {
        tree_id: TREE_ID,
        key_params,
        public_key: encode_hss_public_key(2, &top_summary.public_key()).into(),
        seed: (&lower).into(),
        summary_nodes: nodes.into(),
        certificate: Some(certificate.into()),
    };
    (material, leaf_hashes)
}

impl Harness {
    /// Starts a one-thread signer with an active session; replica 0 is the nearest.
    pub fn start() -> Self {
        Self::start_with_tree(10, None)
    }

    /// The ledger stores the leaf hashes at height 10, but not at height 20.
    pub fn start_with_tree(height: u8, faulty_leaf: Option<usize>) -> Self {
        Self::start_with_options(height, faulty_leaf, 1000)
    }

    pub fn start_with_capacity(queue_capacity: u64) -> Self {
        Self::start_with_options(10, None, queue_capacity)
    }

    fn start_with_options(height: u8, faulty_leaf: Option<usize>, queue_capacity: u64) -> Self {
        let mut harness = Self::create(height, faulty_leaf, queue_capacity);
        harness.advance_ms(90);
        harness.open_session();
        harness
    }

    /// Returns a signer that has sent no heartbeat yet.
    pub fn create(height: u8, faulty_leaf: Option<usize>, queue_capacity: u64) -> Self {
        let (material, leaf_hashes) = create_tree(height, faulty_leaf);
        let time = Time { wall_ms: 1_000_000_000, monotonic: Duration::from_secs(100) };
        let config = CoreConfig { queue_capacity, ..CoreConfig::new("signer", 3, 1) };
        Self {
            core: Core::new(config, SavedState::default(), SessionId(1), time),
            time,
            replicas: [1, 30, 60].map(|round_trip_ms| ScriptedReplica {
                readiness: Some(Readiness::Ready),
                is_lagging: false,
                round_trip: Duration::from_millis(round_trip_ms),
                clock_lag_ms: 0,
                clock_lead_ms: 0,
                is_session_open: true,
            }),
            mark: create_mark(1, 1),
            mark_tag: None,
            cluster_version: 5,
            material,
            leaf_hashes,
            are_bindings_replayed: false,
            is_session_requested: false,
            backlog_ms: 0,
            last_refusal_index: 0,
            unneeded_jobs: Vec::new(),
            ledger_time_ms: None,
            sent: Vec::new(),
            last_heartbeat: None,
            new_jobs: Vec::new(),
            jobs: Vec::new(),
            sign_jobs: Vec::new(),
            problems: BTreeMap::new(),
            warnings: Vec::new(),
            heartbeat_replies: Vec::new(),
            random_counter: 1,
        }
    }

    pub fn handle_input(&mut self, input: Input) {
        let mut actions = Vec::new();
        let generate_random = &mut || {
            self.random_counter += 1;
            self.random_counter
        };
        let context = &mut Context { time: self.time, generate_random, actions: &mut actions };
        self.core.handle_input(input, context);
        for action in actions {
            match action {
                Action::Send { slot, message: SignerMessage::Heartbeat(heartbeat) } => {
                    let due_at = self.time.monotonic + self.replicas[slot.0 as usize].round_trip;
                    self.heartbeat_replies.push((due_at, slot, heartbeat.counter));
                    self.last_heartbeat = Some(heartbeat);
                }
                Action::Send { slot, message } => {
                    self.is_session_requested |= matches!(message, SignerMessage::Submit { .. });
                    self.sent.push((slot, message))
                }
                Action::Sign(job) => self.sign_jobs.push(job),
                Action::Refuse { call_id, problem } => {
                    assert!(self.problems.insert(call_id.0, problem).is_none());
                }
                Action::Run { job, priority } => self.jobs.push((job, priority)),
                Action::Warn(text) => self.warnings.push(text),
                Action::Reply { .. } => {}
            }
        }
    }

    /// Lets time pass, with timeouts and heartbeat replies.
    pub fn advance_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.time.wall_ms += 1;
            self.time.monotonic += STEP;
            let now = self.time.monotonic;
            let due = self.heartbeat_replies.extract_if(.., |(due_at, ..)| *due_at <= now);
            for (_, slot, counter) in due.collect::<Vec<_>>() {
                let replica = self.replicas[slot.0 as usize].clone();
                let Some(readiness) = replica.readiness else { continue };
                let reply = HeartbeatReply {
                    replicas: Default::default(),
                    voter_slots: Default::default(),
                    counter,
                    mark: (readiness == Readiness::Ready).then_some(self.mark),
                    readiness,
                    is_lagging: replica.is_lagging,
                    last_restore: None,
                    is_session_open: replica.is_session_open && self.is_session_requested,
                    new_jobs: std::mem::take(&mut self.new_jobs),
                    unneeded_jobs: Appended(Some(std::mem::take(&mut self.unneeded_jobs))),
                    role: Default::default(),
                    backlog_ms: Appended(self.backlog_ms),
                    has_version_4: Appended(true),
                    last_refusal_index: Appended(Some(self.last_refusal_index)),
                    ledger_time_ms: Appended(self.ledger_time_ms),
                    revocations: Appended::default(),
                    details: Appended(Some(ReplyDetails {
                        cluster_version: self.cluster_version,
                        mark_tag: self.mark_tag,
                        challenge: 0,
                    })),
                };
                self.deliver(slot, ReplicaMessage::Heartbeat(reply));
            }
            if now >= self.core.get_next_deadline() {
                self.handle_input(Input::Timeout);
            }
        }
    }

    pub fn deliver(&mut self, slot: Slot, message: ReplicaMessage) {
        let replica = &self.replicas[slot.0 as usize];
        let wall_time_ms = self.time.wall_ms + replica.clock_lead_ms - replica.clock_lag_ms;
        self.handle_input(Input::Frame { slot, frame: ReplicaFrame { wall_time_ms, message } });
    }

    pub fn answer(&mut self, slot: Slot, sequence: u64, outcome: Outcome) {
        self.deliver(
            slot,
            ReplicaMessage::Applied {
                sequence,
                mark: self.mark,
                outcome,
                mark_tag: Appended(self.mark_tag),
            },
        );
    }

    /// Removes and returns the sent commands.
    pub fn take_commands(&mut self) -> Vec<(Slot, u64, SignerCommand)> {
        self.take_sent(|slot, message| match message {
            SignerMessage::Submit { sequence, submission, .. } => {
                Some((slot, *sequence, submission.command.clone()))
            }
            _ => None,
        })
    }

    /// Removes the sent messages for which `select` returns a value, and returns those values.
    pub fn take_sent<T>(&mut self, select: impl Fn(Slot, &SignerMessage) -> Option<T>) -> Vec<T> {
        let selected = self.sent.extract_if(.., |(slot, message)| select(*slot, message).is_some());
        selected.filter_map(|(slot, message)| select(slot, &message)).collect()
    }

    /// Answers the latest command, which must open a session, and returns the session's ID.
    pub fn open_session(&mut self) -> SessionId {
        let command = self.take_commands().pop();
        let Some((slot, sequence, SignerCommand::OpenSession { session_id, .. })) = command else {
            panic!("expected OpenSession, got {command:?}");
        };
        let outcome = Outcome::SessionOpen { session_id, fencing_token: FENCING_TOKEN };
        self.answer(slot, sequence, outcome);
        session_id
    }

    pub fn request(&mut self, team: u8, call_ids: Range<u64>) {
        let calls = call_ids.map(|id| (CallId(id), create_request(team, id))).collect();
        self.handle_input(Input::Sign { connection_id: team.into(), calls });
    }

    pub fn take_batches(&mut self) -> Vec<Batch> {
        let convert = |(slot, sequence, command)| match command {
            SignerCommand::Sign { session_id, requests, .. } => {
                Batch { slot, sequence, session_id, requests: requests.to_vec() }
            }
            other => panic!("expected Sign, got {other:?}"),
        };
        self.take_commands().into_iter().map(convert).collect()
    }

    #[track_caller]
    pub fn take_batch(&mut self) -> Batch {
        let [batch] = self.take_batches().try_into().expect("exactly one batch was sent");
        batch
    }

    /// Binds each request to the leaf whose index is its request ID.
    pub fn bind(&mut self, batch: &Batch) {
        self.bind_with_hints(batch, Vec::new());
    }

    pub fn bind_with_hints(&mut self, batch: &Batch, leases: Vec<LeaseHint>) {
        let results = batch.requests.iter().map(|request| SignResult {
            request: request.clone(),
            result: Ok(BoundLeaf {
                team_id: TeamId(request.token_hash.0[0].into()),
                tree_id: TREE_ID,
                leaf_index: request.request_id.parse().unwrap(),
                is_replayed: self.are_bindings_replayed,
            }),
        });
        self.answer(
            batch.slot,
            batch.sequence,
            Outcome::Signed { results: results.collect(), leases, has_other_copies: false },
        );
    }

    pub fn refuse(&mut self, batch: &Batch, refusal: &Refusal) {
        let refuse = |request: &SignRequest| SignResult {
            request: request.clone(),
            result: Err(refusal.clone()),
        };
        let results = batch.requests.iter().map(refuse).collect();
        self.answer(
            batch.slot,
            batch.sequence,
            Outcome::Signed { results, leases: Vec::new(), has_other_copies: false },
        );
    }

    /// Serves tree fetches and runs jobs until only sign jobs are left.
    pub fn run_tree_work(&mut self) {
        loop {
            let is_fetch = |message: &_| matches!(message, SignerMessage::FetchTree { .. });
            for slot in self.take_sent(|slot, message| is_fetch(message).then_some(slot)) {
                self.deliver(slot, ReplicaMessage::Tree(self.material.clone()));
            }
            let leaf_fetches = self.take_sent(|slot, message| match message {
                SignerMessage::FetchLeaves { subtrees, .. } => Some((slot, subtrees.clone())),
                _ => None,
            });
            for (slot, Range { start, end }) in leaf_fetches.iter().cloned() {
                let stored = self.leaf_hashes.get(start as usize * 1024..end as usize * 1024);
                let leaf_hashes = stored.unwrap_or_default().to_vec().into();
                self.deliver(
                    slot,
                    ReplicaMessage::Leaves { tree_id: TREE_ID, first_subtree: start, leaf_hashes },
                );
            }
            if self.jobs.is_empty() && leaf_fetches.is_empty() {
                return;
            }
            for (job, _) in std::mem::take(&mut self.jobs) {
                self.handle_input(Input::JobFinished(job.run()));
            }
        }
    }

    /// Runs all work, and returns the verified signatures in order of completion, by call.
    pub fn sign_all(&mut self) -> Vec<(u64, Signature)> {
        let mut signatures = Vec::new();
        loop {
            self.run_tree_work();
            if self.sign_jobs.is_empty() {
                return signatures;
            }
            for job in std::mem::take(&mut self.sign_jobs) {
                let message = job.get_call_id().0.to_be_bytes();
                let signature = sign_messages(&[(&job, &message)]).remove(0).unwrap();
                verify_hss(&self.material.public_key, &message, &signature.bytes).unwrap();
                signatures.push((job.get_call_id().0, signature));
                self.handle_input(Input::SignJobsFinished(vec![job.into_receipt(None)]));
            }
        }
    }

    /// Signs one request from start to end.
    pub fn sign_once(&mut self, team: u8, call_id: u64) {
        self.request(team, call_id..call_id + 1);
        let batch = self.take_batch();
        self.bind(&batch);
        assert_eq!(self.sign_all().len(), 1);
    }
}
