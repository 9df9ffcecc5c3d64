//! Which marks and ceilings prove a rollback of the stores, and what follows from a seal.
//!
//! One ledger runs at a time, on one atomic head and record. Each entry spends one leaf, and each
//! generation counts its leaves from zero. One node keeps one mark, and shows it at any later time.

use stateright::Property;

use crate::model::{Model, Protocol};

pub const NO_FALSE_SEAL: &str = "without a rollback, no mark seals the ledger";
pub const NO_FALSE_REFUSAL: &str = "a restore is accepted in a generation without a rollback";
pub const LOST_MARK_SEALS: &str = "the mark of an entry that a rollback has lost seals the ledger";
pub const SEAL_ENDS_GENERATION: &str = "a sealed generation signs nothing more";
pub const SUSPECT_KEYS: &str = "after a seal, a key signs only with its suspect mark";
pub const CURRENT_CEILINGS: &str = "no restore trusts a record that its data shows to be behind";

pub type SealsModel = Model<State>;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub bounds: Bounds,
    /// The stated limit that traces may pass.
    pub passed_limit: Option<Limit>,
}

/// How often each action can occur in one trace.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Bounds {
    pub entries: u8,
    pub backups: u8,
    pub rollbacks: u8,
    pub cold_starts: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Limit {
    /// After an unnoticed rollback, a restore claims no head, or one at or above the lost mark.
    RestoreCoversLostMark,
    /// Both the sealed disks and the record of the seal are lost.
    SealIsLost,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    SealsOnEarlierGeneration,
    IgnoresCoveredPosition,
    /// A restore that finds no head covers no mark.
    CoversNothingWithoutHead,
    /// Every restore covers every earlier epoch.
    CoversWholePast,
    /// A seal is only in the log.
    OmitsRecordedSeal,
    /// A recovery removes the seal from the record.
    RecoveryClearsSeal,
    /// The recorded seal also refuses the restores of later generations.
    SealRefusesLaterGeneration,
    IgnoresAcceptedCeiling,
    /// A ceiling of an earlier generation is compared with the record's.
    ComparesCeilingsAcrossGenerations,
    /// The ceiling that a restore has skipped to counts as accepted by the record.
    ComparesSkippedCeiling,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    SpendLeaf {
        is_mark_kept: bool,
    },
    BackUp,
    /// The stores go back to the time of `backup`. Without the disks, that stops the ledger.
    RollBack {
        backup: usize,
        includes_disks: bool,
    },
    /// With `reads_minority_write`, it skips one leaf that no majority of the records has reserved.
    Restore {
        backup: usize,
        has_head: bool,
        reads_minority_write: bool,
    },
    Recover {
        backup: usize,
        replaces_stores: bool,
    },
    ShowMark,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
struct Position {
    generation: u8,
    epoch: u8,
    index: u8,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct Mark {
    position: Position,
    /// One bit, which stands for the hash.
    entry: u8,
    /// For the checker only: whether a rollback has lost it, and no restore has covered it since.
    needs_seal: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Ledger {
    last: Position,
    /// A bit set.
    entries: u8,
    ceiling: u8,
    /// The ceiling that the latest raise logged.
    accepted_ceiling: u8,
    covered_position: Position,
    is_sealed: bool,
    is_key_suspect: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Stores {
    head: Position,
    ceiling: u8,
    sealed_generation: Option<u8>,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    /// `None` while no leader can be elected.
    ledger: Option<Ledger>,
    stores: Stores,
    backups: Vec<(Ledger, Stores)>,
    mark: Option<Mark>,
    highest_generation: u8,
    remaining: Bounds,

    // The remaining fields are for the checker only.
    /// The generation that was current at the rollback.
    rolled_back_generation: Option<u8>,
    sealed_generation: Option<u8>,
    violated_invariant: Option<&'static str>,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &SealsModel) -> Self {
        let (ledger, backups) = (Some(Ledger::default()), vec![Default::default()]);
        State { ledger, backups, remaining: model.config.bounds, ..State::default() }
    }

    fn list_actions(&self, model: &SealsModel, actions: &mut Vec<Action>) {
        let remaining = self.remaining;
        if self.ledger.is_some_and(|ledger| !ledger.is_sealed) {
            let simple_actions = [
                (Action::SpendLeaf { is_mark_kept: false }, remaining.entries > 0),
                (
                    Action::SpendLeaf { is_mark_kept: true },
                    remaining.entries > 0 && self.mark.is_none(),
                ),
                (Action::BackUp, remaining.backups > 0),
                (Action::ShowMark, self.mark.is_some()),
            ];
            actions.extend(simple_actions.iter().filter(|pair| pair.1).map(|pair| pair.0));
        }
        for (backup, (ledger, _)) in self.backups.iter().enumerate() {
            // A rollback to an earlier generation is that generation's own history again.
            if remaining.rollbacks > 0 && ledger.last.generation == self.highest_generation {
                actions.extend(
                    [false, true].map(|it| Action::RollBack { backup, includes_disks: it }),
                );
            }
            if remaining.cold_starts == 0 {
                continue;
            }
            for (has_head, reads_minority_write) in [(true, false), (true, true), (false, false)] {
                actions.push(Action::Restore { backup, has_head, reads_minority_write });
            }
            actions.push(Action::Recover { backup, replaces_stores: false });
            if self.sealed_generation.is_none()
                || model.config.passed_limit == Some(Limit::SealIsLost)
            {
                actions.push(Action::Recover { backup, replaces_stores: true });
            }
        }
    }

    fn apply_action(&mut self, model: &SealsModel, action: Action) {
        match action {
            Action::SpendLeaf { is_mark_kept } => self.spend_leaf(is_mark_kept),
            Action::BackUp => {
                self.remaining.backups -= 1;
                self.backups.extend(self.ledger.map(|ledger| (ledger, self.stores)));
            }
            Action::RollBack { backup, includes_disks } => {
                self.remaining.rollbacks -= 1;
                let (ledger, stores) = self.backups[backup];
                (self.ledger, self.stores) = (includes_disks.then_some(ledger), stores);
                self.rolled_back_generation = Some(stores.head.generation);
                if let Some(mark) = &mut self.mark {
                    mark.needs_seal = mark.position > stores.head;
                }
            }
            Action::Restore { backup, has_head, reads_minority_write } => {
                self.restore(model, self.backups[backup].0, has_head, reads_minority_write);
            }
            Action::Recover { backup, replaces_stores } => {
                self.highest_generation += 1;
                let sealed_generation = self.stores.sealed_generation.filter(|_| !replaces_stores);
                let head = Position { generation: self.highest_generation, ..Position::default() };
                self.stores = Stores { head, ceiling: 0, sealed_generation };
                self.start_epoch(self.backups[backup].0, 0, Position::default());
                if model.has_mutant(Mutant::RecoveryClearsSeal) {
                    self.stores.sealed_generation = None;
                }
            }
            Action::ShowMark => self.check_mark(model),
        }
    }

    fn list_properties() -> Vec<Property<SealsModel>> {
        vec![
            Property::always(NO_FALSE_SEAL, |_, state: &State| state.satisfies(NO_FALSE_SEAL)),
            Property::always(NO_FALSE_REFUSAL, |_, state: &State| {
                state.satisfies(NO_FALSE_REFUSAL)
            }),
            Property::always(LOST_MARK_SEALS, |_, state: &State| state.satisfies(LOST_MARK_SEALS)),
            Property::always(SEAL_ENDS_GENERATION, |_, state: &State| {
                state.satisfies(SEAL_ENDS_GENERATION)
            }),
            Property::always(SUSPECT_KEYS, |_, state: &State| state.satisfies(SUSPECT_KEYS)),
            Property::always(CURRENT_CEILINGS, |_, state: &State| {
                state.satisfies(CURRENT_CEILINGS)
            }),
            Property::sometimes("a key signs after a seal", |_, state: &State| {
                state.ledger.is_some_and(|it| {
                    it.is_key_suspect && it.last.generation > 0 && it.accepted_ceiling > 0
                })
            }),
            Property::sometimes("a restored ledger is sealed", |_, state: &State| {
                state.ledger.is_some_and(|ledger| ledger.is_sealed && ledger.last.epoch > 0)
            }),
        ]
    }
}

impl State {
    fn satisfies(&self, invariant: &'static str) -> bool {
        self.violated_invariant != Some(invariant)
    }

    fn require(&mut self, invariant: &'static str, is_satisfied: bool) {
        self.violated_invariant = self.violated_invariant.or((!is_satisfied).then_some(invariant));
    }

    fn spend_leaf(&mut self, is_mark_kept: bool) {
        self.remaining.entries -= 1;
        let (ledger, entry) =
            (self.ledger.as_mut().expect("SpendLeaf needs a ledger"), 1 << self.remaining.entries);
        ledger.entries |= entry;
        ledger.last.index += 1;
        ledger.ceiling += 1;
        ledger.accepted_ceiling = ledger.ceiling;
        let Ledger { last: position, ceiling, is_key_suspect, .. } = *ledger;
        (self.stores.head, self.stores.ceiling) = (position, ceiling);
        if is_mark_kept {
            self.mark = Some(Mark { position, entry, needs_seal: false });
        }
        self.require(SEAL_ENDS_GENERATION, self.sealed_generation != Some(position.generation));
        self.require(SUSPECT_KEYS, self.sealed_generation.is_none() || is_key_suspect);
    }

    fn check_mark(&mut self, model: &SealsModel) {
        let (Some(ledger), Some(mark)) = (&mut self.ledger, self.mark) else { return };
        let generation = ledger.last.generation;
        let is_earlier = mark.position.generation < generation;
        let is_covered = match model.mutant {
            Some(Mutant::IgnoresCoveredPosition) => false,
            _ => mark.position <= ledger.covered_position,
        };
        let is_sealed = ledger.entries & mark.entry == 0
            && !is_covered
            && (!is_earlier || model.has_mutant(Mutant::SealsOnEarlierGeneration));
        if is_sealed {
            (ledger.is_sealed, ledger.is_key_suspect) = (true, true);
            self.sealed_generation = Some(generation);
            if !model.has_mutant(Mutant::OmitsRecordedSeal) {
                self.stores.sealed_generation = Some(generation);
            }
        }
        self.require(NO_FALSE_SEAL, !is_sealed || self.rolled_back_generation == Some(generation));
        self.require(LOST_MARK_SEALS, is_sealed || is_earlier || !mark.needs_seal);
    }

    fn restore(
        &mut self,
        model: &SealsModel,
        ledger: Ledger,
        has_head: bool,
        reads_minority_write: bool,
    ) {
        let Stores { head, ceiling, sealed_generation } = self.stores;
        let is_same_generation = ledger.last.generation == head.generation;
        let is_behind = is_same_generation && ceiling < ledger.accepted_ceiling;
        let refuses_ceiling = match model.mutant {
            Some(Mutant::IgnoresAcceptedCeiling) => false,
            Some(Mutant::ComparesCeilingsAcrossGenerations) => ceiling < ledger.accepted_ceiling,
            Some(Mutant::ComparesSkippedCeiling) => is_same_generation && ceiling < ledger.ceiling,
            _ => is_behind,
        };
        let refuses_seal = match model.mutant {
            Some(Mutant::SealRefusesLaterGeneration) => sealed_generation.is_some(),
            _ => sealed_generation == Some(head.generation),
        };
        // S7 refuses a head that lacks a committed entry.
        if refuses_ceiling || refuses_seal || (has_head && head < ledger.last) {
            return self
                .require(NO_FALSE_REFUSAL, self.rolled_back_generation == Some(head.generation));
        }
        self.require(CURRENT_CEILINGS, !is_behind);
        let whole_past = Position { epoch: self.get_next_epoch(), index: 0, ..head };
        let covered_position = match model.mutant {
            Some(Mutant::CoversWholePast) => whole_past,
            _ if has_head => head,
            Some(Mutant::CoversNothingWithoutHead) => Position::default(),
            _ => whole_past,
        };
        if let Some(mark) = &mut self.mark
            && model.config.passed_limit != Some(Limit::RestoreCoversLostMark)
        {
            mark.needs_seal &= has_head && mark.position > head;
        }
        self.start_epoch(ledger, ceiling + u8::from(reads_minority_write), covered_position);
    }

    /// Epochs follow the wall clock, so no rollback repeats one.
    fn get_next_epoch(&self) -> u8 {
        u8::MAX - self.remaining.cold_starts
    }

    fn start_epoch(&mut self, kept: Ledger, bound: u8, covered_position: Position) {
        let (generation, epoch) = (self.stores.head.generation, self.get_next_epoch());
        self.remaining.cold_starts -= 1;
        self.stores.head = Position { generation, epoch, index: kept.last.index + 1 };
        let (ceiling, accepted_ceiling) = match kept.last.generation == generation {
            true => (kept.ceiling.max(bound), kept.accepted_ceiling),
            false => (bound, 0),
        };
        let is_key_suspect =
            kept.is_key_suspect || self.stores.sealed_generation >= Some(kept.last.generation);
        self.ledger = Some(Ledger {
            last: self.stores.head,
            ceiling,
            accepted_ceiling,
            covered_position,
            is_key_suspect,
            ..kept
        });
    }
}
