//! The gaps that restarts and restores leave in the committed positions, on three stores (R6).
//!
//! Each store has one head and one record. One node keeps one committed mark, and every state tests it.
//! Every restore starts from the first backup, reaches any majority of the stores, and can stop at any
//! step. Its clock can be behind, unless the stores have gone back.

use stateright::Property;

use crate::model::{Model, Protocol, insert_sorted, is_majority, list_bits};

pub const NO_FALSE_SEAL: &str = "without a rollback, no committed mark seals the ledger";
pub const LOST_MARK_SEALS: &str =
    "a lost mark seals the ledger once the records hold the jump over it";

const STORE_COUNT: usize = 3;
const ALL_STORES: u8 = 0b111;
const MAJORITIES: [u8; 4] = [0b011, 0b101, 0b110, ALL_STORES];
/// How far the clock advances between two restores, so that an epoch can fall between theirs.
const CLOCK_STEP: u8 = 8;

pub type CommitGapsModel = Model<State>;

/// How often each action can occur in one trace.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Bounds {
    pub commits: u8,
    pub restarts: u8,
    pub restores: u8,
    pub head_losses: u8,
    pub rollbacks: u8,
    pub old_writes: u8,
    /// Whether a lost mark must seal although its gap was only on disks that a restore has replaced.
    pub expects_unrecorded_gap: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// A restore covers every position up to its highest head.
    IgnoresGaps,
    /// Only a leader writes a restore's gap, and not its claim.
    OmitsGapFromClaim,
    /// A restore's gap starts at the mark that it read before it claimed the heads.
    ReadsGapBeforeClaim,
    /// The gap of a claim counts although no head shows an entry of its epoch.
    TrustsUnfinishedClaim,
    /// A head that has replaced a lost one counts toward the majority that holds every commit.
    CountsNewHead,
    /// A set of gaps keeps only its latest one.
    RemovesEarlierGaps,
    /// A set of gaps is replaced by one gap that spans them all.
    JoinsGaps,
}

/// Each `stores` is a bit set.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    Commit {
        stores: u8,
        is_mark_kept: bool,
    },
    /// The first entry of a term that skips others.
    Restart {
        stores: u8,
    },
    WriteRecord {
        store: usize,
    },
    /// Release 0.5.0 writes the record, and drops its gaps.
    WriteOldRecord {
        store: usize,
    },
    LoseHead {
        store: usize,
    },
    /// The new head is a learner's, and lags.
    ReplaceHead {
        store: usize,
    },
    /// It reads `stores`, and replaces any earlier attempt.
    BeginRestore {
        stores: u8,
        is_clock_behind: bool,
    },
    ClaimHeads,
    ClaimRecord {
        store: usize,
    },
    /// Without `is_committed`, the epoch's first entry reaches only one head.
    StartEpoch {
        is_committed: bool,
    },
    /// The disks and the stores go back to the first state.
    RollBack,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
struct Position {
    epoch: u8,
    term: u8,
    index: u8,
}

/// The positions between the two.
type Gap = (Position, Position);

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Head {
    vote_epoch: u8,
    mark: Option<Position>,
    /// Whether the backup lacks its ID.
    is_new: bool,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
struct Record {
    owner: u8,
    confirmed: Vec<Gap>,
    claimed: Option<Gap>,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
struct Ledger {
    last: Position,
    voters: u8,
    covered_position: Option<Position>,
    gaps: Vec<Gap>,
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
struct Attempt {
    epoch: u8,
    stores: u8,
    has_heads: bool,
    unclaimed_records: u8,
    covered_position: Option<Position>,
    gaps: Vec<Gap>,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    heads: [Head; STORE_COUNT],
    records: [Record; STORE_COUNT],
    ledger: Option<Ledger>,
    attempt: Option<Attempt>,
    mark: Option<Position>,
    /// After a rollback, only a restart or a restore commits.
    needs_restart: bool,
    remaining: Bounds,

    // The remaining fields are for the checker only.
    is_rolled_back: bool,
    /// Whether the rollback has lost `mark`, and no restore has preceded the record of the jump over it.
    needs_seal: bool,
}

impl Protocol for State {
    type Config = Bounds;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &CommitGapsModel) -> Self {
        let head = Head { mark: Some(Position::default()), ..Head::default() };
        let ledger = Some(Ledger { voters: ALL_STORES, ..Ledger::default() });
        State { heads: [head; STORE_COUNT], ledger, remaining: model.config, ..State::default() }
    }

    fn list_actions(&self, _: &CommitGapsModel, actions: &mut Vec<Action>) {
        let remaining = self.remaining;
        let voters = self.ledger.as_ref().map_or(0, |ledger| ledger.voters);
        for stores in MAJORITIES {
            let is_quorum = stores & !voters == 0;
            let can_commit = is_quorum && remaining.commits > 0 && !self.needs_restart;
            let can_restore = remaining.restores > 0;
            let candidates = [
                (Action::Commit { stores, is_mark_kept: false }, can_commit),
                (Action::Commit { stores, is_mark_kept: true }, can_commit && self.mark.is_none()),
                (Action::Restart { stores }, is_quorum && remaining.restarts > 0),
                (Action::BeginRestore { stores, is_clock_behind: false }, can_restore),
                (
                    Action::BeginRestore { stores, is_clock_behind: true },
                    can_restore && !self.is_rolled_back,
                ),
            ];
            actions.extend(candidates.iter().filter(|pair| pair.1).map(|pair| pair.0));
        }
        let has_quorum = is_majority(voters.count_ones() as usize, STORE_COUNT);
        for (store, head) in self.heads.iter().enumerate() {
            let unclaimed = self.attempt.as_ref().filter(|it| it.has_heads);
            let candidates = [
                (Action::WriteRecord { store }, self.ledger.is_some()),
                (
                    Action::WriteOldRecord { store },
                    self.ledger.is_some() && remaining.old_writes > 0,
                ),
                (Action::LoseHead { store }, remaining.head_losses > 0),
                (Action::ReplaceHead { store }, has_quorum && head.mark.is_none()),
                (
                    Action::ClaimRecord { store },
                    unclaimed.is_some_and(|it| it.unclaimed_records >> store & 1 != 0),
                ),
            ];
            actions.extend(candidates.iter().filter(|pair| pair.1).map(|pair| pair.0));
        }
        match &self.attempt {
            Some(attempt) if !attempt.has_heads => actions.push(Action::ClaimHeads),
            Some(attempt) if attempt.unclaimed_records == 0 => {
                actions.extend([false, true].map(|it| Action::StartEpoch { is_committed: it }))
            }
            _ => {}
        }
        if remaining.rollbacks > 0 && self.mark.is_some() {
            actions.push(Action::RollBack);
        }
    }

    fn apply_action(&mut self, model: &CommitGapsModel, action: Action) {
        match action {
            Action::Commit { stores, is_mark_kept } => {
                self.remaining.commits -= 1;
                let last = self.get_ledger().last;
                let position = Position { index: last.index + 1, ..last };
                self.commit_entry(stores, position);
                self.mark = self.mark.or(is_mark_kept.then_some(position));
            }
            Action::Restart { stores } => {
                self.remaining.restarts -= 1;
                // Terms follow the wall clock (R3).
                let (last, term) = (self.get_ledger().last, u8::MAX - self.remaining.restarts);
                let position = Position { term, index: last.index + 1, ..last };
                add_gap(model, &mut self.get_ledger().gaps, (last, position));
                self.commit_entry(stores, position);
            }
            Action::WriteRecord { store } => {
                let Ledger { last: Position { epoch, .. }, gaps, .. } = self.get_ledger().clone();
                if self.records[store].owner <= epoch {
                    let confirmed = self.merge_gaps(model, gaps, store, Some(epoch));
                    self.records[store] = Record { owner: epoch, confirmed, claimed: None };
                }
            }
            Action::WriteOldRecord { store } => {
                self.remaining.old_writes -= 1;
                self.records[store] =
                    Record { owner: self.records[store].owner, ..Record::default() };
            }
            Action::LoseHead { store } => {
                self.remaining.head_losses -= 1;
                self.heads[store] = Head { is_new: true, ..Head::default() };
                self.ledger.iter_mut().for_each(|ledger| ledger.voters &= !(1 << store));
                self.attempt.take_if(|attempt| attempt.has_heads);
            }
            Action::ReplaceHead { store } => self.heads[store].mark = Some(Position::default()),
            Action::BeginRestore { stores, is_clock_behind } => {
                self.begin_restore(stores, is_clock_behind, model)
            }
            Action::ClaimHeads => self.claim_heads(model),
            Action::ClaimRecord { store } => self.claim_record(model, store),
            Action::StartEpoch { is_committed } => self.start_epoch(model, is_committed),
            Action::RollBack => {
                let remaining =
                    Bounds { rollbacks: self.remaining.rollbacks - 1, ..self.remaining };
                let (mark, first) = (self.mark, Self::new(model));
                *self = State { mark, remaining, needs_restart: true, ..first };
                (self.is_rolled_back, self.needs_seal) = (true, true);
            }
        }
    }

    fn list_properties() -> Vec<Property<CommitGapsModel>> {
        vec![
            Property::always(NO_FALSE_SEAL, |model, state: &State| {
                state.is_rolled_back || state.is_sealing(model) != Some(true)
            }),
            Property::always(LOST_MARK_SEALS, |model, state: &State| {
                !state.needs_seal || state.is_sealing(model) != Some(false)
            }),
            Property::sometimes("only a gap shows a lost mark", |model, state: &State| {
                let covered = state.ledger.as_ref().and_then(|ledger| ledger.covered_position);
                state.is_sealing(model) == Some(true) && state.mark <= covered
            }),
            Property::sometimes("a mark lies between two gaps", |_, state: &State| {
                let gaps = state.ledger.iter().flat_map(|ledger| &ledger.gaps);
                gaps.clone().any(|gap| Some(gap.1) <= state.mark)
                    && gaps.clone().any(|gap| state.mark.is_some_and(|mark| mark <= gap.0))
            }),
        ]
    }
}

impl State {
    fn get_ledger(&mut self) -> &mut Ledger {
        self.ledger.as_mut().expect("the action needs a ledger")
    }

    /// Returns `None` without a mark or a ledger, and for a mark of the ledger's own or a later epoch.
    fn is_sealing(&self, model: &CommitGapsModel) -> Option<bool> {
        let (ledger, mark) = (self.ledger.as_ref()?, self.mark?);
        let is_in_gap = ledger.gaps.iter().any(|(start, end)| *start < mark && mark < *end)
            && !model.has_mutant(Mutant::IgnoresGaps);
        let is_above_heads = ledger.covered_position.is_some_and(|covered| mark > covered);
        (mark.epoch < ledger.last.epoch).then_some(is_in_gap || is_above_heads)
    }

    fn commit_entry(&mut self, stores: u8, position: Position) {
        (self.get_ledger().last, self.needs_restart) = (position, false);
        list_bits(stores).for_each(|store| self.heads[store].mark = Some(position));
    }

    fn find_highest_mark(&self, stores: u8) -> Option<Position> {
        list_bits(stores).filter_map(|store| self.heads[store].mark).max()
    }

    fn find_covered_position(&self, model: &CommitGapsModel, stores: u8) -> Option<Position> {
        let heads = list_bits(stores).map(|store| self.heads[store]).filter(|it| it.mark.is_some());
        let is_voter = |head: &Head| !head.is_new || model.has_mutant(Mutant::CountsNewHead);
        let has_all_commits = heads.clone().count() == STORE_COUNT
            || is_majority(heads.filter(is_voter).count(), STORE_COUNT);
        self.find_highest_mark(stores).filter(|_| has_all_commits)
    }

    /// Adds the gaps in the record of `store` to `gaps`. `started_epoch` has an entry.
    fn merge_gaps(
        &self,
        model: &CommitGapsModel,
        mut gaps: Vec<Gap>,
        store: usize,
        started_epoch: Option<u8>,
    ) -> Vec<Gap> {
        let Record { confirmed, claimed, .. } = &self.records[store];
        let claimed = claimed.filter(|(_, end)| {
            Some(end.epoch) == started_epoch || model.has_mutant(Mutant::TrustsUnfinishedClaim)
        });
        confirmed.iter().chain(&claimed).for_each(|gap| add_gap(model, &mut gaps, *gap));
        gaps
    }

    fn begin_restore(&mut self, stores: u8, is_clock_behind: bool, model: &CommitGapsModel) {
        self.remaining.restores -= 1;
        let epochs =
            list_bits(stores).map(|it| self.heads[it].vote_epoch.max(self.records[it].owner));
        let clock = CLOCK_STEP * (model.config.restores - self.remaining.restores);
        self.attempt = Some(Attempt {
            epoch: if is_clock_behind { epochs.max().unwrap_or(0) + 1 } else { clock },
            stores,
            has_heads: false,
            unclaimed_records: stores,
            covered_position: self.find_covered_position(model, stores),
            gaps: Vec::new(),
        });
    }

    fn claim_heads(&mut self, model: &CommitGapsModel) {
        let mut attempt = self.attempt.take().expect("ClaimHeads needs an attempt");
        if !model.has_mutant(Mutant::ReadsGapBeforeClaim) {
            attempt.covered_position = self.find_covered_position(model, attempt.stores);
        }
        list_bits(attempt.stores).for_each(|store| self.heads[store].vote_epoch = attempt.epoch);
        // The limit: the disks with the gap of a restart are lost before most records hold it.
        for gap in self.ledger.take().iter().flat_map(|it| &it.gaps).filter(|gap| gap.1.term > 0) {
            let holders = self.records.iter().filter(|record| record.confirmed.contains(gap));
            self.needs_seal &=
                is_majority(holders.count(), STORE_COUNT) || model.config.expects_unrecorded_gap;
        }
        self.attempt = Some(Attempt { has_heads: true, ..attempt });
    }

    fn claim_record(&mut self, model: &CommitGapsModel, store: usize) {
        let mut attempt = self.attempt.take().expect("ClaimRecord needs an attempt");
        let started_epoch = self.find_highest_mark(attempt.stores).map(|mark| mark.epoch);
        // The plan has read all of these records before the first claim.
        if attempt.unclaimed_records == attempt.stores {
            for store in list_bits(attempt.stores) {
                attempt.gaps = self.merge_gaps(model, attempt.gaps, store, started_epoch);
            }
        }
        let first = Position { epoch: attempt.epoch, ..Position::default() };
        let claimed = attempt.covered_position.map(|covered| (covered, first));
        self.records[store] = Record {
            owner: attempt.epoch,
            confirmed: attempt.gaps.clone(),
            claimed: claimed.filter(|_| !model.has_mutant(Mutant::OmitsGapFromClaim)),
        };
        attempt.unclaimed_records &= !(1 << store);
        self.attempt = Some(attempt);
    }

    fn start_epoch(&mut self, model: &CommitGapsModel, is_committed: bool) {
        let Attempt { epoch, stores, covered_position: claimed_position, mut gaps, .. } =
            self.attempt.take().expect("StartEpoch needs an attempt");
        let (last, covered_position) =
            (Position { epoch, ..Position::default() }, self.find_covered_position(model, stores));
        let marked_count = if is_committed { STORE_COUNT } else { 1 };
        list_bits(stores).take(marked_count).for_each(|store| self.heads[store].mark = Some(last));
        if is_committed {
            claimed_position.into_iter().for_each(|it| add_gap(model, &mut gaps, (it, last)));
            self.ledger = Some(Ledger { last, voters: stores, covered_position, gaps });
            self.needs_restart = false;
        }
    }
}

fn add_gap(model: &CommitGapsModel, gaps: &mut Vec<Gap>, gap: Gap) {
    insert_sorted(gaps, gap);
    let (first, last) = (gaps[0], gaps[gaps.len() - 1]);
    match model.mutant {
        Some(Mutant::RemovesEarlierGaps) => *gaps = vec![last],
        Some(Mutant::JoinsGaps) => *gaps = vec![(first.0, last.1)],
        _ => {}
    }
}
