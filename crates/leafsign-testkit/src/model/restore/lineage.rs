//! What a restore concludes from the lineage in the records, after the stores may have gone back.
//!
//! Each entry spends one leaf, and is committed at once. A rollback takes the disks and the stores
//! back, and nobody notices it. A restore goes on from a backup of any history.

use stateright::Property;

use super::timeline::{SEALS, SPARES};
use crate::model::{Model, Protocol};

pub const TRUSTS: &str = "a restore trusts only stores whose history contains the kept entries";

pub type LineageModel = Model<State>;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub entry_count: u8,
    pub election_count: u8,
    pub restore_count: u8,
    /// Whether the clocks go on across the rollback, so that the next election takes its term from them.
    pub has_advancing_clock: bool,
    /// Whether [`SEALS`] also applies to a lost mark whose ballot the stores' history has repeated.
    /// Only a kept log can compare the hashes of two entries with one position.
    pub includes_repeated_ballots: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// Heads with a higher position count as a continuation of the kept entries.
    IgnoresRanges,
    IgnoresMarks,
    /// A restore covers every position between the kept entry and the heads.
    CoversSkippedRanges,
    OmitsRangeOfRestore,
    /// The range of a restore starts at the kept entry, not at the heads.
    StartsRangeAtKeptEntry,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    Append,
    Elect,
    TakeSnapshot,
    TakeBackup,
    RollBack,
    Restore,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
struct Mark {
    /// The epoch and the term.
    ballot: (u8, u8),
    index: u8,
    /// Unique for each entry.
    hash: u8,
}

type Position = ((u8, u8), u8);

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
struct Stores {
    head: Mark,
    /// The previous position, and the ballot that follows it.
    ranges: Vec<(Position, (u8, u8))>,
    marks: Vec<Mark>,
    /// The entries whose leaves are below the ceilings. The protocol does not read it.
    bounded_entries: Vec<Mark>,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    log: Vec<Mark>,
    stores: Stores,
    snapshot: Option<(Vec<Mark>, Stores)>,
    backup: Option<Vec<Mark>>,
    /// A node remembers each.
    lost_marks: Vec<Mark>,
    /// The processes have restarted, so the next entry needs an election or a restore.
    is_stopped: bool,
    has_rolled_back: bool,
    /// A restore has refused to trust the stores, which ends the run.
    is_refused: bool,
    trusts_other_history: bool,
    covers_unbounded_mark: bool,
    omits_lost_mark: bool,
    entry_count: u8,
    election_count: u8,
    restore_count: u8,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(_: &LineageModel) -> Self {
        let stores = Stores { bounded_entries: vec![Mark::default()], ..Stores::default() };
        Self { log: vec![Mark::default()], stores, ..Self::default() }
    }

    fn list_actions(&self, model: &LineageModel, actions: &mut Vec<Action>) {
        let config = model.config;
        let candidates = [
            (Action::Append, !self.is_stopped && self.entry_count < config.entry_count),
            (Action::Elect, self.election_count < config.election_count),
            (Action::TakeSnapshot, self.snapshot.is_none() && !self.has_rolled_back),
            (Action::TakeBackup, true),
            (Action::RollBack, self.snapshot.is_some()),
            (Action::Restore, self.backup.is_some() && self.restore_count < config.restore_count),
        ];
        let enabled = candidates.iter().filter(|pair| pair.1 && !self.is_refused);
        actions.extend(enabled.map(|pair| pair.0));
    }

    fn apply_action(&mut self, model: &LineageModel, action: Action) {
        let head = self.stores.head;
        match action {
            Action::Append => {
                self.entry_count += 1;
                self.append_entry(head.ballot);
            }
            Action::Elect => {
                self.election_count += 1;
                let uses_clock = self.is_stopped && model.config.has_advancing_clock;
                let min_term = if uses_clock { self.get_time() } else { 0 };
                let ballot = (head.ballot.0, min_term.max(head.ballot.1 + 1));
                self.append_entry(ballot);
                self.stores.ranges.push((head.get_position(), ballot));
                self.stores.marks.push(self.stores.head);
            }
            Action::TakeSnapshot => self.snapshot = Some((self.log.clone(), self.stores.clone())),
            Action::TakeBackup => self.backup = Some(self.log.clone()),
            Action::RollBack => {
                self.lost_marks.push(head);
                (self.log, self.stores) = self.snapshot.take().expect("it needs a snapshot");
                (self.is_stopped, self.has_rolled_back) = (true, true);
            }
            Action::Restore => self.restore_backup(model),
        }
    }

    fn list_properties() -> Vec<Property<LineageModel>> {
        vec![
            Property::always(TRUSTS, |_, state: &State| !state.trusts_other_history),
            Property::always(SEALS, |_, state: &State| !state.covers_unbounded_mark),
            Property::always(SPARES, |_, state: &State| {
                state.has_rolled_back || !(state.is_refused || state.omits_lost_mark)
            }),
            Property::sometimes("a restore refuses the stores", |_, state: &State| {
                state.is_refused
            }),
            Property::sometimes("two restores trust the stores", |_, state: &State| {
                state.restore_count == 2 && state.has_rolled_back
            }),
        ]
    }
}

impl Mark {
    fn get_position(self) -> Position {
        (self.ballot, self.index)
    }
}

impl Stores {
    fn is_skipped(&self, mark: Mark) -> bool {
        let mut ranges = self.ranges.iter();
        ranges.any(|(previous, ballot)| *previous < mark.get_position() && mark.ballot < *ballot)
    }
}

impl State {
    fn get_time(&self) -> u8 {
        self.entry_count + self.election_count + self.restore_count
    }

    fn append_entry(&mut self, ballot: (u8, u8)) {
        let mark = Mark { ballot, index: self.log.len() as u8, hash: self.get_time() };
        self.log.push(mark);
        self.stores.bounded_entries.push(mark);
        (self.stores.head, self.is_stopped) = (mark, false);
    }

    fn restore_backup(&mut self, model: &LineageModel) {
        self.log = self.backup.clone().expect("it needs a backup");
        let (stores, kept) = (&self.stores, *self.log.last().expect("no log is empty"));
        let (kept_position, head_position) = (kept.get_position(), stores.head.get_position());
        let required_mark = (stores.marks.iter())
            .rfind(|mark| mark.ballot.0 == kept.ballot.0 && mark.get_position() <= kept_position)
            .filter(|_| !model.has_mutant(Mutant::IgnoresMarks));
        self.is_refused = head_position < kept_position
            || (stores.is_skipped(kept) && !model.has_mutant(Mutant::IgnoresRanges))
            || required_mark.is_some_and(|mark| !self.log.contains(mark));
        if self.is_refused {
            return;
        }
        self.trusts_other_history |= !stores.bounded_entries.contains(&kept);
        self.lost_marks.push(stores.head);
        for mark in self.lost_marks.iter().filter(|mark| mark.get_position() > kept_position) {
            let is_covered = mark.get_position() <= head_position
                && (!stores.is_skipped(*mark) || model.has_mutant(Mutant::CoversSkippedRanges));
            let is_repeated =
                stores.marks.iter().any(|it| it.ballot == mark.ballot && it.hash > mark.hash);
            self.omits_lost_mark |= !is_covered;
            self.covers_unbounded_mark |= is_covered
                && !stores.bounded_entries.contains(mark)
                && (!is_repeated || model.config.includes_repeated_ballots);
        }
        self.restore_count += 1;
        let ballot = (self.restore_count, 0);
        let starts_at_kept = model.has_mutant(Mutant::StartsRangeAtKeptEntry);
        if !model.has_mutant(Mutant::OmitsRangeOfRestore) {
            let previous = if starts_at_kept { kept_position } else { head_position };
            self.stores.ranges.push((previous, ballot));
        }
        self.append_entry(ballot);
    }
}
