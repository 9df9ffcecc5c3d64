//! Disks beside heads: after a crash of every process, an election resumes signing.
//!
//! In every state, the invariants crash all processes and run an election with the model's own
//! actions. They require that it commits a new entry, and so need no operator and skip no leaf.
//! The simulator checks that timeouts start such an election.

use stateright::Property;

use super::log::{Ballot, Head, Log, Payload};
use super::{COMMITTED_ENTRIES, Model, Protocol, is_majority, list_bits};

pub const MAJORITY_RESUMES: &str = "any majority with intact disks and heads resumes signing";
pub const CLUSTER_RESUMES: &str = "all replicas together resume after a fault of a minority";
pub const PASSING_LOG_RESUMES: &str =
    "a majority resumes if one of its logs passes all of its marks";

pub type LivenessModel = Model<State>;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub slot_count: usize,
    pub bounds: Bounds,
}

/// How often each action can occur in one trace.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Bounds {
    pub campaigns: u8,
    pub proposals: u8,
    pub rollbacks: u8,
    pub reverts: u8,
    /// Heads that an interrupted restore claims.
    pub claims: u8,
    pub resumes: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// H1: the head is written beside the fsync, not after it.
    WritesHeadBesideFsync,
    /// H4: a conflicting suffix is truncated before its replacement is written.
    TruncatesBeforeReplacing,
    /// H4: a conflicting suffix is replaced by entries that do not reach the leader's ballot.
    ReplacesWithPartialLog,
    /// H4: a follower replaces a fork of the leader's own ballot.
    ReplacesForkOfSameBallot,
    /// A replica whose log does not pass its own mark refuses to vote.
    WithholdsVoteOfOldDisk,
    /// H12: a voter requires its log's end, even from a candidate on another fork of that ballot.
    ComparesLogEnds,
    /// A replica adopts the vote of a higher epoch from a peer whose head is stranded.
    AdoptsStrandedVote,
    /// The head that replaces a stranded one starts without a mark.
    ReplacementDropsMark,
    /// H12: a follower marks each entry on its disk.
    MarksAnyFork,
    /// H12: a follower marks an entry that a majority of the disks holds, the leader's included.
    CountsDiskOfLeader,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    Campaign {
        candidate: usize,
    },
    /// The voter's head takes the ballot. With a majority, the candidate appends its first entry.
    Vote {
        voter: usize,
        candidate: usize,
    },
    Propose {
        leader: usize,
    },
    /// The follower, which may be the leader itself, fsyncs the first `len` entries.
    Replicate {
        leader: usize,
        follower: usize,
        len: usize,
    },
    WriteMark {
        replica: usize,
        mark: Log,
    },
    /// The process restarts on an older copy of its disk.
    RollBack {
        replica: usize,
        len: usize,
    },
    /// The leader resumes from a memory snapshot of its own ballot.
    Revert {
        leader: usize,
        len: usize,
    },
    /// A restore claims the head, and goes no further.
    StrandHead {
        replica: usize,
    },
    /// Only a mutant takes this step.
    AdoptStrandedVote {
        replica: usize,
    },
    ReplaceHead {
        replica: usize,
    },
    /// An operator's command claims every head, and starts an epoch on the coordinator's log.
    Resume {
        coordinator: usize,
    },
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct State {
    replicas: Vec<Replica>,
    last_ballot: Ballot,
    /// By ballot, its candidate, and the last mark of that ballot in the candidate's head.
    leader_marks: Vec<(usize, Log)>,
    remaining: Bounds,

    // The remaining fields are for the checker only.
    committed: Log,
    has_lost_entry: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Replica {
    head: Head,
    disk: Log,
    role: Role,
    has_old_disk: bool,
    /// Whether the head holds a higher epoch, or has a new ID. Promotions are in the `heads` model.
    is_excluded: bool,
    /// Whether a restore has claimed the head itself.
    is_stranded: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
enum Role {
    #[default]
    Follower,
    Candidate {
        ballot: Ballot,
        vote_count: u8,
    },
    Leader {
        log: Log,
    },
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &LivenessModel) -> Self {
        let mut replicas = vec![Replica::default(); model.config.slot_count];
        replicas[0].role = Role::Leader { log: Log::EMPTY };
        Self {
            replicas,
            last_ballot: 0,
            leader_marks: vec![(0, Log::EMPTY)],
            remaining: model.config.bounds,
            committed: Log::EMPTY,
            has_lost_entry: false,
        }
    }

    fn list_actions(&self, model: &LivenessModel, actions: &mut Vec<Action>) {
        for (replica, own) in self.replicas.iter().enumerate() {
            if self.remaining.campaigns > 0 {
                actions.push(Action::Campaign { candidate: replica });
            }
            if self.remaining.rollbacks > 0 {
                actions
                    .extend((0..own.disk.get_len()).map(|len| Action::RollBack { replica, len }));
            }
            self.list_claim_actions(model, replica, actions);
            let mut add_marks = |log: Log| {
                let marks = log.list_prefixes().filter(|mark| {
                    own.can_move_mark(*mark) && self.is_markable(model, replica, *mark)
                });
                actions.extend(marks.map(|mark| Action::WriteMark { replica, mark }));
            };
            add_marks(own.disk);
            match own.role {
                Role::Follower => {}
                Role::Candidate { ballot, .. } => {
                    let voters = (0..self.replicas.len())
                        .filter(|voter| self.replicas[*voter].can_vote(model, ballot));
                    actions.extend(voters.map(|voter| Action::Vote { voter, candidate: replica }));
                }
                Role::Leader { log } => {
                    if model.has_mutant(Mutant::WritesHeadBesideFsync) {
                        add_marks(log);
                    }
                    self.list_leader_actions(model, replica, log, actions);
                }
            }
        }
    }

    fn apply_action(&mut self, model: &LivenessModel, action: Action) {
        match action {
            Action::Campaign { candidate } => {
                self.remaining.campaigns -= 1;
                self.leader_marks.push((candidate, Log::EMPTY));
                self.last_ballot += 1;
                self.replicas[candidate].role =
                    Role::Candidate { ballot: self.last_ballot, vote_count: 0 };
            }
            Action::Vote { voter, candidate } => self.count_vote(model, voter, candidate),
            Action::Propose { leader } => {
                self.remaining.proposals -= 1;
                if let Role::Leader { log } = &mut self.replicas[leader].role {
                    *log = log
                        .append_entry(log.get_ballot(), Payload::Binding(self.remaining.reverts));
                }
            }
            Action::Replicate { leader, follower, len } => {
                let Role::Leader { log } = self.replicas[leader].role else {
                    unreachable!("not a leader")
                };
                let own = &mut self.replicas[follower];
                own.disk = log.get_prefix(len);
                if follower != leader {
                    own.role = Role::Follower;
                }
            }
            Action::WriteMark { replica, mark } => self.write_mark(replica, mark),
            Action::RollBack { replica, len } => {
                self.remaining.rollbacks -= 1;
                let own = &mut self.replicas[replica];
                (own.disk, own.role, own.has_old_disk) =
                    (own.disk.get_prefix(len), Role::Follower, true);
            }
            Action::StrandHead { replica } => {
                self.remaining.claims -= 1;
                let own = &mut self.replicas[replica];
                (own.is_excluded, own.is_stranded) = (true, true);
            }
            Action::AdoptStrandedVote { replica } => self.replicas[replica].is_excluded = true,
            Action::ReplaceHead { replica } => {
                let head = &mut self.replicas[replica].head;
                if model.has_mutant(Mutant::ReplacementDropsMark) {
                    head.mark = Log::EMPTY;
                }
                head.vote = head.mark.get_ballot();
            }
            Action::Resume { coordinator } => {
                self.remaining.resumes -= 1;
                self.leader_marks.push((coordinator, Log::EMPTY));
                self.last_ballot += 1;
                for own in &mut self.replicas {
                    (own.head.vote, own.role) = (self.last_ballot, Role::Follower);
                    (own.is_excluded, own.is_stranded) = (false, false);
                }
                let own = &mut self.replicas[coordinator];
                own.role = Role::Leader {
                    log: own.disk.append_entry(self.last_ballot, Payload::Binding(0)),
                };
            }
            Action::Revert { leader, len } => {
                self.remaining.reverts -= 1;
                let own = &mut self.replicas[leader];
                (own.disk, own.has_old_disk) = (own.disk.get_prefix(len), true);
                if let Role::Leader { log } = &mut own.role {
                    *log = log.get_prefix(len);
                }
            }
        }
    }

    fn list_properties() -> Vec<Property<LivenessModel>> {
        vec![
            Property::always(COMMITTED_ENTRIES, |_, state: &State| !state.has_lost_entry),
            // After a fork, two intact replicas cannot tell which side the third acknowledged.
            Property::always(MAJORITY_RESUMES, |model, state: &State| {
                let is_intact_majority = |slots: &u8| {
                    list_bits(*slots).count() == model.config.slot_count / 2 + 1
                        && list_bits(*slots).all(|slot| state.replicas[slot].is_intact())
                };
                let mut majorities = (0..1 << model.config.slot_count).filter(is_intact_majority);
                state.has_revert(model) || majorities.all(|slots| state.can_resume(model, slots))
            }),
            Property::always(CLUSTER_RESUMES, |model, state: &State| {
                !state.has_revert(model)
                    || state.can_resume(model, (1 << model.config.slot_count) - 1)
            }),
            Property::always(PASSING_LOG_RESUMES, |model, state: &State| {
                let has_passing_log = |slots: &u8| {
                    let replicas = || list_bits(*slots).map(|slot| &state.replicas[slot]);
                    replicas().count() == model.config.slot_count / 2 + 1
                        && replicas().any(|own| {
                            replicas().all(|other| own.disk.covers_mark(other.head.mark))
                        })
                };
                let mut majorities = (0..1 << model.config.slot_count).filter(has_passing_log);
                !state.has_revert(model) || majorities.all(|slots| state.can_resume(model, slots))
            }),
            Property::sometimes("a second leader commits", |_, state: &State| {
                state.committed.get_ballot() > 0
            }),
            Property::sometimes("two followers hold forks of one ballot", |_, state: &State| {
                let [left, right] = [1, 2].map(|slot| state.replicas[slot].disk);
                !left.covers_mark(right) && !right.covers_mark(left)
            }),
        ]
    }
}

impl State {
    fn list_claim_actions(&self, model: &LivenessModel, replica: usize, actions: &mut Vec<Action>) {
        let own = self.replicas[replica];
        if own.is_stranded {
            actions.push(Action::ReplaceHead { replica });
        } else if self.remaining.claims > 0 {
            actions.push(Action::StrandHead { replica });
        }
        if model.has_mutant(Mutant::AdoptsStrandedVote)
            && self.replicas.iter().any(|other| other.is_stranded)
        {
            actions.push(Action::AdoptStrandedVote { replica });
        }
        if self.remaining.resumes > 0
            && self.replicas.iter().all(|other| own.disk.covers_mark(other.head.mark))
        {
            actions.push(Action::Resume { coordinator: replica });
        }
    }

    fn list_leader_actions(
        &self,
        model: &LivenessModel,
        leader: usize,
        log: Log,
        actions: &mut Vec<Action>,
    ) {
        if self.remaining.proposals > 0 {
            actions.push(Action::Propose { leader });
        }
        for len in 0..=log.get_len() {
            let prefix = log.get_prefix(len);
            if self.remaining.reverts > 0
                && len < log.get_len()
                && prefix.get_ballot() == log.get_ballot()
            {
                actions.push(Action::Revert { leader, len });
            }
            for (follower, other) in self.replicas.iter().enumerate() {
                if other.head.vote <= log.get_ballot()
                    && self.can_store(model, other.disk, log, prefix)
                {
                    actions.push(Action::Replicate { leader, follower, len });
                }
            }
        }
    }

    /// H4. Returns whether `disk` may become `prefix` of the leader's `log`.
    fn can_store(&self, model: &LivenessModel, disk: Log, log: Log, prefix: Log) -> bool {
        if disk.contains(prefix) {
            return model.has_mutant(Mutant::TruncatesBeforeReplacing)
                && !log.contains(disk)
                && !disk.contains(log)
                && prefix == log.get_common_prefix(disk);
        }
        let is_fork = disk.get_ballot() == log.get_ballot()
            && !model.has_mutant(Mutant::ReplacesForkOfSameBallot);
        // A catch-up installs a checkpoint, which is committed but can end in an earlier ballot.
        let is_complete = prefix.get_ballot() == log.get_ballot()
            || self.committed.contains(prefix)
            || model.has_mutant(Mutant::ReplacesWithPartialLog);
        prefix.contains(disk) || (is_complete && !is_fork)
    }

    fn count_vote(&mut self, model: &LivenessModel, voter: usize, candidate: usize) {
        let Replica { role: Role::Candidate { ballot, mut vote_count }, disk, .. } =
            self.replicas[candidate]
        else {
            unreachable!("not a candidate")
        };
        let other = &mut self.replicas[voter];
        (other.head.vote, other.role) = (ballot, Role::Follower);
        let get_end = |log: Log| (log.get_ballot(), log.get_len());
        let is_forked = disk.get_ballot() == other.disk.get_ballot()
            && !other.disk.contains(disk)
            && !model.has_mutant(Mutant::ComparesLogEnds);
        let is_behind = get_end(disk) < get_end(other.disk)
            && other.disk.covers_mark(other.head.mark)
            && !is_forked;
        vote_count += u8::from(disk.covers_mark(other.head.mark) && !is_behind);
        self.replicas[candidate].role = if is_majority(vote_count.into(), self.replicas.len()) {
            Role::Leader { log: disk.append_entry(ballot, Payload::Binding(0)) }
        } else {
            Role::Candidate { ballot, vote_count }
        };
    }

    /// H12.
    fn is_markable(&self, model: &LivenessModel, replica: usize, mark: Log) -> bool {
        let (leader, leader_mark) = self.leader_marks[usize::from(mark.get_ballot())];
        let holders = self.replicas.iter().enumerate().filter(|(slot, other)| {
            other.disk.contains(mark)
                && (*slot != leader || model.has_mutant(Mutant::CountsDiskOfLeader))
        });
        let mut followers = self.replicas.iter().enumerate().filter(|(slot, _)| *slot != leader);
        replica == leader
            || leader_mark.contains(mark)
            || self.committed.contains(mark)
            || followers.any(|(_, other)| other.head.mark.contains(mark))
            || is_majority(holders.count(), self.replicas.len())
            || model.has_mutant(Mutant::MarksAnyFork)
    }

    fn write_mark(&mut self, replica: usize, mark: Log) {
        let (leader, leader_mark) = &mut self.leader_marks[usize::from(mark.get_ballot())];
        if *leader == replica {
            *leader_mark = mark;
        }
        self.replicas[replica].head = Head { vote: mark.get_ballot(), mark };
        let is_committed = |log: &Log| {
            let marks = self.replicas.iter().map(|other| other.head.mark);
            let count = marks
                .filter(|other| other.get_ballot() == log.get_ballot() && other.contains(*log))
                .count();
            is_majority(count, self.replicas.len())
        };
        if let Some(log) =
            mark.list_prefixes().rfind(is_committed).filter(|log| !self.committed.contains(*log))
        {
            self.has_lost_entry |= !log.contains(self.committed);
            self.committed = log;
        }
    }

    fn has_revert(&self, model: &LivenessModel) -> bool {
        self.remaining.reverts < model.config.bounds.reverts
    }

    /// Returns whether one of the replicas in the bit set `slots` can commit with only those.
    fn can_resume(&self, model: &LivenessModel, slots: u8) -> bool {
        list_bits(slots).any(|leader| {
            let mut state = Self { remaining: Bounds::default(), ..self.clone() };
            state.replicas.iter_mut().for_each(|own| own.role = Role::Follower);
            state.remaining.campaigns = 1;
            state.apply_action(model, Action::Campaign { candidate: leader });
            for voter in list_bits(slots) {
                model.try_action(&mut state, Action::Vote { voter, candidate: leader });
            }
            let Role::Leader { log } = state.replicas[leader].role else { return false };
            for follower in [leader].into_iter().chain(list_bits(slots)) {
                model.try_action(
                    &mut state,
                    Action::Replicate { leader, follower, len: log.get_len() },
                );
                model.try_action(&mut state, Action::WriteMark { replica: follower, mark: log });
            }
            state.committed == log && !state.has_lost_entry
        })
    }
}

impl Replica {
    fn is_intact(&self) -> bool {
        !self.has_old_disk && !self.is_stranded
    }

    fn can_vote(&self, model: &LivenessModel, ballot: Ballot) -> bool {
        !self.is_excluded
            && self.head.vote < ballot
            && (self.disk.covers_mark(self.head.mark)
                || !model.has_mutant(Mutant::WithholdsVoteOfOldDisk))
    }

    /// H3.
    fn can_move_mark(&self, mark: Log) -> bool {
        !self.is_excluded
            && mark != self.head.mark
            && mark.get_ballot() >= self.head.vote
            && mark.covers_mark(self.head.mark)
    }
}
