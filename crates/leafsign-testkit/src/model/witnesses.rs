//! Which reports let a replica campaign after a clock gap (S7).
//!
//! Two replicas and a signer exchange frames, which can wait in a queue across any number of gaps.
//! The model has no clocks: a node only notices a gap before it handles its next frame.

use stateright::Property;

use super::{Model, Protocol, insert_sorted};

const REPLICA_COUNT: usize = 2;
/// The last node is the signer.
const NODE_COUNT: usize = REPLICA_COUNT + 1;

pub const NO_UNATTENDED_START: &str = "S7: no leader is elected after every node went back";

pub type WitnessModel = Model<State>;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// Clock gaps or restarts of single nodes, in one trace.
    pub gap_count: u8,
    pub max_queued_count: usize,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// A gap discards the received reports, and any later one counts.
    CountsQueuedReport,
    /// A gap does not change the value that a report must echo.
    KeepsChallenge,
    /// Any commit starts a node's uptime, also one from before its incarnation or session.
    StartsUptimeOnQueuedCommit,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    SendReport {
        from: usize,
        to: usize,
    },
    /// The leader commits the incarnation or the session that `node` has now.
    Commit {
        node: usize,
    },
    Deliver(Frame),
    ClockGap {
        node: usize,
    },
    /// Every node resumes from a memory snapshot with its queues, and the stores go back too.
    RollBackAll,
    Elect {
        replica: usize,
    },
}

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub enum Frame {
    /// `has_evidence` is the sender's own uptime, or that of a witness that it hears.
    Report {
        from: usize,
        to: usize,
        challenge: u8,
        echo: Option<u8>,
        has_evidence: bool,
    },
    Commit {
        to: usize,
        incarnation: u8,
    },
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Node {
    /// Counts its gaps.
    incarnation: u8,
    challenge: u8,
    has_continuous_uptime: bool,
    hears_witness: bool,
    /// The last challenge from each replica.
    echoes: [Option<u8>; REPLICA_COUNT],
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    nodes: [Node; NODE_COUNT],
    queued_frames: Vec<Frame>,
    leader: Option<usize>,
    remaining_gap_count: u8,
    is_rolled_back: bool,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &WitnessModel) -> Self {
        Self {
            nodes: [Node { has_continuous_uptime: true, ..Node::default() }; NODE_COUNT],
            leader: Some(0),
            remaining_gap_count: model.config.gap_count,
            ..Self::default()
        }
    }

    fn list_actions(&self, model: &WitnessModel, actions: &mut Vec<Action>) {
        actions.extend(self.queued_frames.iter().copied().map(Action::Deliver));
        actions.extend((!self.is_rolled_back).then_some(Action::RollBackAll));
        for node in 0..NODE_COUNT {
            if self.queued_frames.len() < model.config.max_queued_count {
                let receivers = (0..NODE_COUNT).filter(|to| *to != node);
                actions.extend(receivers.map(|to| Action::SendReport { from: node, to }));
                actions.extend(self.leader.map(|_| Action::Commit { node }));
            }
            actions.extend((self.remaining_gap_count > 0).then_some(Action::ClockGap { node }));
            if node < REPLICA_COUNT && self.leader.is_none() && self.nodes[node].has_evidence() {
                actions.push(Action::Elect { replica: node });
            }
        }
    }

    fn apply_action(&mut self, model: &WitnessModel, action: Action) {
        match action {
            Action::SendReport { from, to } => {
                let sender = self.nodes[from];
                let (challenge, has_evidence) = (sender.challenge, sender.has_evidence());
                let echo = sender.echoes.get(to).copied().flatten();
                let frame = Frame::Report { from, to, challenge, echo, has_evidence };
                insert_sorted(&mut self.queued_frames, frame);
            }
            Action::Commit { node } => {
                let frame = Frame::Commit { to: node, incarnation: self.nodes[node].incarnation };
                insert_sorted(&mut self.queued_frames, frame);
            }
            Action::Deliver(frame) => self.deliver_frame(model, frame),
            Action::ClockGap { node } => {
                self.remaining_gap_count -= 1;
                self.record_gap(model, node);
            }
            Action::RollBackAll => {
                self.is_rolled_back = true;
                (0..NODE_COUNT).for_each(|node| self.record_gap(model, node));
            }
            Action::Elect { replica } => self.leader = Some(replica),
        }
    }

    fn list_properties() -> Vec<Property<WitnessModel>> {
        vec![
            Property::always(NO_UNATTENDED_START, |_, state: &State| {
                !(state.is_rolled_back && state.leader.is_some())
            }),
            Property::sometimes("the signer is the only witness", |_, state: &State| {
                let mut replicas = state.nodes[..REPLICA_COUNT].iter();
                replicas.all(|node| !node.has_continuous_uptime && node.hears_witness)
            }),
            Property::sometimes("a node is a witness again after a gap", |_, state: &State| {
                state.nodes.iter().any(|node| node.incarnation > 0 && node.has_continuous_uptime)
            }),
        ]
    }
}

impl Node {
    fn has_evidence(&self) -> bool {
        self.has_continuous_uptime || self.hears_witness
    }
}

impl State {
    fn record_gap(&mut self, model: &WitnessModel, index: usize) {
        self.leader.take_if(|leader| *leader == index);
        let node = &mut self.nodes[index];
        node.incarnation += 1;
        node.challenge += u8::from(!model.has_mutant(Mutant::KeepsChallenge));
        (node.has_continuous_uptime, node.hears_witness) = (false, false);
    }

    fn deliver_frame(&mut self, model: &WitnessModel, frame: Frame) {
        self.queued_frames.retain(|queued| *queued != frame);
        match frame {
            Frame::Report { from, to, challenge, echo, has_evidence } => {
                let node = &mut self.nodes[to];
                if from < REPLICA_COUNT {
                    node.echoes[from] = Some(challenge);
                }
                let is_fresh =
                    echo == Some(node.challenge) || model.has_mutant(Mutant::CountsQueuedReport);
                node.hears_witness |= to < REPLICA_COUNT && has_evidence && is_fresh;
            }
            Frame::Commit { to, incarnation } => {
                let node = &mut self.nodes[to];
                node.has_continuous_uptime |= incarnation == node.incarnation
                    || node.hears_witness
                    || model.has_mutant(Mutant::StartsUptimeOnQueuedCommit);
            }
        }
    }
}
