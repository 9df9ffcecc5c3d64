//! Which entries of a snapshot's log a restore keeps. The entry at an index binds the leaf of that index.
//!
//! A revert takes every log and the leader's memory back, but no head. So a ballot can have two
//! entries at one index.
//!
//! A replica answers only what a disk shows to be committed (H14). So the disks keep each reply, even
//! without the heads.

use stateright::Property;

use crate::model::{LOWER_LEAVES, Model, Protocol};

pub const KEEPS_BINDINGS: &str = "a restore keeps each answered binding of its log";
pub const KEEPS_REPLIES: &str =
    "H14: a restore of all disks keeps each earlier reply, without a head";

const SLOT_COUNT: usize = 3;

pub type KeptHistoryModel = Model<State>;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub entry_count: u8,
    pub election_count: u8,
    /// Whether [`KEEPS_BINDINGS`] must also hold for a log that the heads have passed.
    pub requires_overtaken_bindings: bool,
    /// Whether the replicas save their commits, and reply.
    pub has_replies: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    KeepsWholeLog,
    /// It keeps only what a later entry shows to be committed.
    IgnoresHeads,
    CountsOneHead,
    /// A mark of an entry's ballot counts although the log does not contain it.
    CountsMarkBeyondLog,
    RepliesBeforeCommitIsSaved,
    /// Replacing the end of a log also removes its saved commit.
    ReplacementRemovesCommit,
    /// Another disk's saved commit counts by its index, although the log has another entry there.
    ComparesSavedIndex,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    Append,
    Replicate {
        slot: usize,
    },
    WriteHead {
        slot: usize,
    },
    Elect {
        slot: usize,
        voter: usize,
    },
    /// The replica counts the heads, and syncs the result.
    SaveCommit {
        slot: usize,
    },
    /// Any replica answers, since it knows of this disk's commit.
    Reply {
        slot: usize,
    },
    TakeSnapshot,
    /// Returns to the first snapshot.
    Revert,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct Entry {
    ballot: u8,
    request: u8,
    /// What its leader knew to be committed.
    commit_count: usize,
}

/// What a snapshot holds.
#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
struct Group {
    logs: [Vec<Entry>; SLOT_COUNT],
    leader: usize,
    ballot: u8,
    commit_count: usize,
    /// The commit count on each disk.
    saved_counts: [usize; SLOT_COUNT],
    /// For the checker only: the entries that a client has got by now.
    replied_count: usize,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
struct Head {
    vote: u8,
    /// The log that its hash stands for.
    mark: Vec<Entry>,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    group: Group,
    heads: [Head; SLOT_COUNT],
    snapshots: Vec<Group>,
    has_reverted: bool,
    request_count: u8,
    /// For the checker only: by leaf.
    answered: Vec<Entry>,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(_: &KeptHistoryModel) -> Self {
        Self::default()
    }

    fn list_actions(&self, model: &KeptHistoryModel, actions: &mut Vec<Action>) {
        let Group { logs, leader, ballot, .. } = &self.group;
        actions.extend((self.request_count < model.config.entry_count).then_some(Action::Append));
        actions.extend((self.snapshots.len() < 2).then_some(Action::TakeSnapshot));
        actions.extend((self.snapshots.len() == 2 && !self.has_reverted).then_some(Action::Revert));
        for (slot, (log, head)) in logs.iter().zip(&self.heads).enumerate() {
            let saved = &log[..self.group.saved_counts[slot]];
            let keeps_commits = logs[*leader].starts_with(saved);
            if head.vote <= *ballot && passes_mark(&logs[*leader], head) && keeps_commits {
                actions.push(Action::Replicate { slot });
            }
            if model.config.has_replies {
                actions.extend([Action::SaveCommit { slot }, Action::Reply { slot }]);
            }
            if head.vote <= *ballot && get_ballot(log) == Some(*ballot) && passes_mark(log, head) {
                actions.push(Action::WriteHead { slot });
            }
            let voters = (0..SLOT_COUNT).filter(|voter| {
                *voter != slot && passes_mark(log, head) && passes_mark(log, &self.heads[*voter])
            });
            if self.get_highest_vote() < model.config.election_count {
                actions.extend(voters.map(|voter| Action::Elect { slot, voter }));
            }
        }
    }

    fn apply_action(&mut self, model: &KeptHistoryModel, action: Action) {
        let Group { leader, ballot, commit_count, .. } = self.group;
        match action {
            Action::Append => {
                self.request_count += 1;
                let entry = Entry { ballot, request: self.request_count, commit_count };
                self.group.logs[leader].push(entry);
            }
            Action::Replicate { slot } => {
                let Group { logs, saved_counts, .. } = &mut self.group;
                let is_replacement = !logs[leader].starts_with(&logs[slot]);
                if is_replacement && model.mutant == Some(Mutant::ReplacementRemovesCommit) {
                    saved_counts[slot] = 0;
                }
                logs[slot] = logs[leader].clone();
            }
            Action::SaveCommit { slot } => {
                self.group.saved_counts[slot] = self.count_known_commits(slot)
            }
            Action::Reply { slot } => {
                let count = match model.mutant {
                    Some(Mutant::RepliesBeforeCommitIsSaved) => self.count_known_commits(slot),
                    _ => self.group.saved_counts[slot],
                };
                self.group.replied_count = self.group.replied_count.max(count);
            }
            Action::WriteHead { slot } => {
                self.heads[slot] = Head { vote: ballot, mark: self.group.logs[slot].clone() };
                let log = &self.group.logs[leader];
                let count = self.count_commits(log, 2, |mark| log.starts_with(mark));
                self.group.commit_count = commit_count.max(count);
                self.answered.extend(log[..count].iter().skip(self.answered.len()));
            }
            Action::Elect { slot, voter } => {
                let ballot = self.get_highest_vote() + 1;
                (self.heads[slot].vote, self.heads[voter].vote) = (ballot, ballot);
                (self.group.leader, self.group.ballot, self.group.commit_count) = (slot, ballot, 0);
            }
            Action::TakeSnapshot => self.snapshots.push(self.group.clone()),
            Action::Revert => (self.group, self.has_reverted) = (self.snapshots[0].clone(), true),
        }
    }

    fn list_properties() -> Vec<Property<KeptHistoryModel>> {
        vec![
            // The retry of a kept binding signs with its leaf.
            Property::always(LOWER_LEAVES, |model, state: &State| {
                state.list_restorable_logs().all(|log| {
                    let kept = &log[..state.count_kept_entries(model, log)];
                    kept.iter().zip(&state.answered).all(|(entry, answered)| entry == answered)
                })
            }),
            Property::always(KEEPS_BINDINGS, |model, state: &State| {
                state.list_restorable_logs().all(|log| {
                    let is_overtaken = state.heads.iter().any(|head| !log.starts_with(&head.mark));
                    let answered = log.iter().zip(&state.answered).take_while(|(a, b)| a == b);
                    (is_overtaken && !model.config.requires_overtaken_bindings)
                        || is_commit_pending(log, &state.heads)
                        || state.count_kept_entries(model, log) >= answered.count()
                })
            }),
            Property::always(KEEPS_REPLIES, |model, state: &State| {
                let logs = state.group.logs.iter();
                let log = logs.max_by_key(|log| (get_ballot(log), log.len())).expect("three logs");
                count_saved_commits(model, log, &state.group) >= state.group.replied_count
            }),
            Property::sometimes(
                "a snapshot holds a rival of an answered entry",
                |_, state: &State| {
                    state.list_restorable_logs().any(|log| {
                        let mut pairs = log.iter().zip(&state.answered);
                        pairs.any(|(entry, other)| entry.ballot == other.ballot && entry != other)
                    })
                },
            ),
        ]
    }
}

impl State {
    fn get_highest_vote(&self) -> u8 {
        self.heads.iter().map(|head| head.vote).max().unwrap_or(0)
    }

    fn list_restorable_logs(&self) -> impl Iterator<Item = &Vec<Entry>> {
        self.snapshots.iter().chain([&self.group]).flat_map(|group| &group.logs)
    }

    fn count_known_commits(&self, slot: usize) -> usize {
        let log = &self.group.logs[slot];
        self.count_commits(log, 2, |mark| log.starts_with(mark)).max(self.group.saved_counts[slot])
    }

    /// Any disk of any snapshot can take part in the restore.
    fn count_kept_entries(&self, model: &KeptHistoryModel, log: &[Entry]) -> usize {
        let groups = self.snapshots.iter().chain([&self.group]);
        let saved_count = groups.map(|group| count_saved_commits(model, log, group)).max();
        saved_count.unwrap_or(0).max(match model.mutant {
            Some(Mutant::KeepsWholeLog) => log.len(),
            Some(Mutant::IgnoresHeads) => 0,
            Some(Mutant::CountsOneHead) => self.count_commits(log, 1, |mark| log.starts_with(mark)),
            Some(Mutant::CountsMarkBeyondLog) => {
                self.count_commits(log, 2, |mark| log.starts_with(mark) || mark.len() > log.len())
            }
            _ => self.count_commits(log, 2, |mark| log.starts_with(mark)),
        })
    }

    /// Returns the length of `log` up to its last entry for which `head_count` heads have a counted
    /// mark of its ballot, at or after it.
    fn count_commits(
        &self,
        log: &[Entry],
        head_count: usize,
        is_counted: impl Fn(&[Entry]) -> bool,
    ) -> usize {
        let is_committed = |len: &usize| {
            let marks = self.heads.iter().map(|head| &head.mark).filter(|mark| {
                get_ballot(mark) == Some(log[len - 1].ballot)
                    && mark.len() >= *len
                    && is_counted(mark)
            });
            marks.count() >= head_count
        };
        (1..=log.len()).rfind(is_committed).unwrap_or(0)
    }
}

/// Returns how many entries of `log` are committed, by that log and by the disks of `group`.
fn count_saved_commits(model: &KeptHistoryModel, log: &[Entry], group: &Group) -> usize {
    let saved = group.logs.iter().zip(group.saved_counts).map(|(log, count)| &log[..count]);
    let contained = saved.filter(|saved| match model.mutant {
        Some(Mutant::ComparesSavedIndex) => saved.len() <= log.len(),
        _ => log.starts_with(saved),
    });
    let logged_counts = log.iter().map(|entry| entry.commit_count);
    contained.map(<[Entry]>::len).chain(logged_counts).max().unwrap_or(0)
}

fn get_ballot(log: &[Entry]) -> Option<u8> {
    log.last().map(|entry| entry.ballot)
}

fn passes_mark(log: &[Entry], head: &Head) -> bool {
    log.starts_with(&head.mark) || get_ballot(log) > get_ballot(&head.mark)
}

/// Returns whether a new leader's entry has replaced a mark of the previous ballot, and is not committed yet.
fn is_commit_pending(log: &[Entry], heads: &[Head]) -> bool {
    let is_last_ballot = |head: &&Head| get_ballot(&head.mark) == get_ballot(log);
    log.first().map(|entry| entry.ballot) != get_ballot(log)
        && heads.iter().filter(is_last_ballot).count() == 1
}
