//! What the timeline concludes from the mark of a lost history: covered, or a branch at some time.
//!
//! Each entry takes one time unit, and can spend one leaf. A rollback takes the disks and the stores
//! back, and the operator denies it. A restore takes only the disks back.

use stateright::Property;

use crate::model::{LOWER_LEAVES, Model, Protocol};

pub const SEALS: &str = "a mark counts as covered only if its leaves were skipped";
pub const SPARES: &str = "without a rollback, every lost mark is covered";

pub type TimelineModel = Model<State>;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub entry_count: u8,
    pub restore_count: u8,
    /// Whether a restore may keep less than the position of a mark that a rollback has lost. It can
    /// then cover that mark, since positions do not tell the two lost histories apart.
    pub restores_below_lost_mark: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// A restore covers every mark up to the highest one in the heads.
    OmitsLowerEnd,
    KeepsOnlyLatestCoverage,
    SkipsFromLogEnd,
    /// The first gap in the mark's ballot locates the branch, although a rollback can repeat a ballot.
    LocatesByBallotAlone,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    Append {
        spends_leaf: bool,
    },
    Elect,
    /// The ledger logs nothing for one time unit.
    Pause,
    TakeSnapshot,
    RollBack,
    Restore,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
struct Position {
    epoch: u8,
    term: u8,
    index: u8,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct Gap {
    last: Position,
    start: u8,
    end: u8,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct Restore {
    epoch: u8,
    time: u8,
    kept: Position,
    highest: Position,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
struct History {
    last: Position,
    /// Of the last entry.
    time: u8,
    /// Of the next entry.
    term: u8,
    /// By leaf, the time at which it was spent, or 0 if it was skipped.
    leaves: Vec<u8>,
    gaps: Vec<Gap>,
    restores: Vec<Restore>,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    time: u8,
    history: History,
    /// Only while `history` continues it.
    snapshot: Option<History>,
    /// A node remembers the last mark of each, and its time.
    lost_histories: Vec<History>,
    entry_count: u8,
    restore_count: u8,
    has_elected: [bool; 2],
    has_paused: bool,
    /// Of the mark that the rollback has lost.
    rollback_position: Option<Position>,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(_: &TimelineModel) -> Self {
        Self::default()
    }

    fn list_actions(&self, model: &TimelineModel, actions: &mut Vec<Action>) {
        let may_append = self.entry_count < model.config.entry_count;
        let snapshot = self.snapshot.as_ref().filter(|it| it.last != self.history.last);
        let may_restore = snapshot.is_some_and(|snapshot| {
            self.rollback_position.is_none_or(|it| it <= snapshot.last)
                || model.config.restores_below_lost_mark
        });
        let candidates = [
            (Action::Append { spends_leaf: false }, may_append),
            (Action::Append { spends_leaf: true }, may_append),
            (Action::Elect, !self.has_elected[usize::from(self.rollback_position.is_some())]),
            (Action::Pause, !self.has_paused),
            (Action::TakeSnapshot, self.history.time == self.time),
            (Action::RollBack, snapshot.is_some() && self.rollback_position.is_none()),
            (Action::Restore, may_restore && self.restore_count < model.config.restore_count),
        ];
        actions.extend(candidates.iter().filter(|pair| pair.1).map(|pair| pair.0));
    }

    fn apply_action(&mut self, model: &TimelineModel, action: Action) {
        let epoch = self.history.last.epoch;
        match action {
            Action::Append { spends_leaf } => {
                self.entry_count += 1;
                self.append_entry(epoch);
                self.history.leaves.extend(spends_leaf.then_some(self.time));
            }
            Action::Elect => {
                self.has_elected[usize::from(self.rollback_position.is_some())] = true;
                self.history.term += 1;
            }
            Action::Pause => (self.time, self.has_paused) = (self.time + 1, true),
            Action::TakeSnapshot => self.snapshot = Some(self.history.clone()),
            Action::RollBack => {
                self.rollback_position = Some(self.history.last);
                self.return_to_snapshot();
                self.append_entry(self.history.last.epoch);
            }
            Action::Restore => {
                self.restore_count += 1;
                let (highest, ceiling) = (self.history.last, self.history.leaves.len());
                self.return_to_snapshot();
                let (kept, epoch) = (self.history.last, self.restore_count);
                self.append_entry(epoch);
                if model.has_mutant(Mutant::KeepsOnlyLatestCoverage) {
                    self.history.restores.clear();
                }
                self.history.restores.push(Restore { epoch, time: self.time, kept, highest });
                self.history.leaves.resize(ceiling, 0);
            }
        }
    }

    fn list_properties() -> Vec<Property<TimelineModel>> {
        vec![
            Property::always(SEALS, |model, state: &State| {
                let own = &state.history;
                let mut covered =
                    state.lost_histories.iter().filter(|it| own.is_covered(model, it));
                covered.all(|lost| {
                    own.find_reuse_time(lost).is_none() && lost.leaves.len() <= own.leaves.len()
                })
            }),
            Property::always(SPARES, |model, state: &State| {
                let mut lost_histories = state.lost_histories.iter();
                state.rollback_position.is_some()
                    || lost_histories.all(|it| state.history.is_covered(model, it))
            }),
            // The skip by time and the search for suspect keys start before the histories' leaves differ.
            Property::always(LOWER_LEAVES, |model, state: &State| {
                let own = &state.history;
                let mut proofs =
                    state.lost_histories.iter().filter(|it| !own.is_covered(model, it));
                proofs.all(|lost| {
                    [Some(lost.time), None].into_iter().all(|answer_time| {
                        let time = own.find_branch_time(model, lost.last, answer_time);
                        let mut leaves = lost.leaves.iter().enumerate();
                        leaves.all(|(leaf, it)| {
                            *it == 0 || *it > time || own.leaves.get(leaf) == Some(it)
                        }) && own.find_reuse_time(lost).is_none_or(|reuse_time| reuse_time > time)
                    })
                })
            }),
            Property::sometimes(
                "a branch is located after its epoch's start",
                |model, state: &State| {
                    let (own, mut lost_histories) = (&state.history, state.lost_histories.iter());
                    own.restores.is_empty()
                        && lost_histories
                            .any(|it| own.find_branch_time(model, it.last, Some(it.time)) > 0)
                },
            ),
        ]
    }
}

impl State {
    fn append_entry(&mut self, epoch: u8) {
        self.time += 1;
        let History { last, time, term, .. } = self.history;
        if self.time > time + 1 || epoch != last.epoch {
            self.history.gaps.push(Gap { last, start: time, end: self.time });
        }
        self.history.last = Position { epoch, term, index: last.index + 1 };
        self.history.time = self.time;
    }

    fn return_to_snapshot(&mut self) {
        let snapshot = self.snapshot.clone().expect("the action needs a snapshot");
        self.lost_histories.push(std::mem::replace(&mut self.history, snapshot));
    }
}

impl History {
    /// Returns when this history first spent a leaf that `other` spent differently.
    fn find_reuse_time(&self, other: &Self) -> Option<u8> {
        let mut pairs = self.leaves.iter().zip(&other.leaves);
        pairs.find(|(own, other)| own != other && **own > 0 && **other > 0).map(|(own, _)| *own)
    }

    fn is_covered(&self, model: &TimelineModel, lost: &Self) -> bool {
        self.restores.iter().any(|restore| {
            (restore.kept < lost.last || model.has_mutant(Mutant::OmitsLowerEnd))
                && lost.last <= restore.highest
        })
    }

    fn find_branch_time(
        &self,
        model: &TimelineModel,
        mark: Position,
        answer_time: Option<u8>,
    ) -> u8 {
        let gaps = self.gaps.iter().filter(|gap| gap.last.epoch == mark.epoch && gap.last < mark);
        let mut own_gaps = gaps.clone().filter(|gap| gap.last.term == mark.term);
        let first = own_gaps.clone().next();
        let located = match answer_time {
            _ if model.has_mutant(Mutant::SkipsFromLogEnd) => return self.time,
            _ if model.has_mutant(Mutant::LocatesByBallotAlone) => first,
            Some(time) => {
                first.filter(|_| own_gaps.any(|gap| (gap.start..=gap.end).contains(&time)))
            }
            None => first.and(gaps.clone().next()),
        };
        let restore = self.restores.iter().find(|restore| restore.epoch == mark.epoch);
        located.map_or(restore.map_or(0, |restore| restore.time), |gap| gap.start)
    }
}
