//! The state of the restore model and its transitions.

use stateright::Property;

use super::ledger::{BURST, Key, Ledger, Line, MAX_KEY_COUNT, Receipt, Record, TREE_LEAF_COUNT};
use super::{Action, Answer, Bounds, ColdStart, Config, Limit, Mutant, RestoreModel};
use crate::model::{LOWER_LEAVES, Protocol, TOP_LEAVES};

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    time: u8,
    ledger: Ledger,
    record: Option<Record>,
    /// The highest epoch that was claimed. Epochs follow the wall clock, so no restore lowers it.
    owner: u8,
    /// The time of the latest entry of any history.
    last_entry_time: u8,
    backups: Vec<Backup>,
    receipt: Receipt,
    restore_count: u8,
    key_count: u8,
    remaining: Bounds,

    // The remaining fields are for the checker only.
    used_leaves: [u64; MAX_KEY_COUNT],
    certified_trees: [u32; MAX_KEY_COUNT],
    has_lower_reuse: bool,
    has_top_reuse: bool,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct Backup {
    ledger: Ledger,
    record: Option<Record>,
    /// Whether the log passes the marks that the heads hold now.
    passes_heads: bool,
    /// Whether it contains the mark of a signer that has run since the backup.
    has_signer_mark: bool,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &RestoreModel) -> Self {
        let is_version_1 = model.config.bounds.upgrades > 0;
        let mut state = State {
            ledger: Ledger { is_version_1, ..Ledger::default() },
            record: (!is_version_1).then(Record::default),
            remaining: model.config.bounds,
            ..State::default()
        };
        if model.config.bounds.key_creations == 0 {
            state.create_key();
            state.certify_trees();
        }
        state.back_up();
        state
    }

    fn list_actions(&self, model: &RestoreModel, actions: &mut Vec<Action>) {
        let (remaining, ledger) = (self.remaining, self.ledger);
        let is_upgraded = !ledger.is_version_1;
        let simple_actions = [
            (Action::AdvanceTime, remaining.time_units > 0),
            (Action::ChangeLeader, remaining.leader_changes > 0),
            (Action::SpendLeaves, self.is_serving()),
            (Action::CreateKey, remaining.key_creations > 0 && ledger.key.is_none()),
            (Action::BackUp, remaining.backups > 0),
            (Action::EmptyStores, remaining.store_losses > 0 && is_upgraded),
            (Action::ClaimEmptyStores, self.record.is_none() && is_upgraded),
            (Action::Upgrade { backup: None }, !is_upgraded),
        ];
        actions.extend(simple_actions.iter().filter(|pair| pair.1).map(|pair| pair.0));
        for clock_offset in 0..=model.config.clock_error {
            if remaining.ticks > 0 && ledger.key.is_some() {
                let pauses = 0..=remaining.time_units.min(1);
                actions.extend(pauses.map(|pause| Action::Tick { clock_offset, pause }));
            }
            for backup in 0..self.backups.len() {
                if remaining.stale_ticks > 0 {
                    actions.push(Action::StaleTick { backup, clock_offset });
                }
                if remaining.cold_starts > 0 {
                    self.list_cold_starts(model, backup, clock_offset, actions);
                }
            }
        }
        if model.has_mutant(Mutant::UpgradeReplacesRecord) && is_upgraded {
            actions.push(Action::Upgrade { backup: Some(0) });
        }
    }

    fn apply_action(&mut self, model: &RestoreModel, action: Action) {
        match action {
            Action::AdvanceTime => {
                self.remaining.time_units -= 1;
                self.time += 1;
                return;
            }
            Action::Tick { clock_offset, pause } => {
                self.remaining.ticks -= 1;
                self.remaining.time_units -= pause;
                let (before, after) = (self.time, self.time + pause);
                if model.has_mutant(Mutant::ReadsMonotonicTimeFirst) {
                    self.ledger.apply_tick(before, after + clock_offset);
                } else {
                    self.ledger.apply_tick(after, before + clock_offset);
                }
                self.time = after;
            }
            Action::StaleTick { backup, clock_offset } => {
                self.remaining.stale_ticks -= 1;
                self.backups[backup].ledger.apply_tick(self.time, self.time + clock_offset);
            }
            Action::ChangeLeader => {
                self.remaining.leader_changes -= 1;
                let counts_earlier_time = model.has_mutant(Mutant::CountsTimeBeforeTerm);
                self.ledger.monotonic_base = if counts_earlier_time { 0 } else { self.time };
            }
            Action::SpendLeaves => self.spend_leaves(model),
            Action::CreateKey => {
                self.remaining.key_creations -= 1;
                self.create_key();
            }
            Action::BackUp => {
                self.remaining.backups -= 1;
                return self.back_up();
            }
            Action::EmptyStores => {
                self.remaining.store_losses -= 1;
                self.record = None;
            }
            Action::ClaimEmptyStores => {
                self.owner += 1;
                self.claim_lost_stores(model);
            }
            Action::Upgrade { backup } => self.upgrade_ledger(model, backup),
            Action::ColdStart(cold_start) => self.start_epoch(model, cold_start),
        }
        if self.is_serving() && !matches!(action, Action::StaleTick { .. }) {
            self.commit_entry();
        }
        self.certify_trees();
        if model.config.allows_stopped_at {
            self.last_entry_time = self.time;
        }
        if self.remaining.cold_starts == 0 && !model.has_mutant(Mutant::UpgradeReplacesRecord) {
            self.backups.clear();
        }
    }

    fn list_properties() -> Vec<Property<RestoreModel>> {
        vec![
            Property::always(LOWER_LEAVES, |_, state: &State| !state.has_lower_reuse),
            Property::always(TOP_LEAVES, |_, state: &State| !state.has_top_reuse),
            Property::sometimes("the third restore spends leaves", |_, state: &State| {
                state.ledger.restore_number == 3 && state.has_spent_since_restore()
            }),
            Property::sometimes("a restore skips no unused leaf", |_, state: &State| {
                let is_gapless = (state.used_leaves[0] + 1).is_power_of_two();
                state.has_spent_since_restore() && is_gapless
            }),
            Property::sometimes("a dropped key returns with a restore", |_, state: &State| {
                state.key_count == 2 && state.ledger.key.is_some_and(|key| key.index == 0)
            }),
            Property::sometimes("a key from before the upgrade is restored", |_, state: &State| {
                state.ledger.key.is_some_and(|key| key.is_from_version_1)
                    && state.remaining.upgrades == 0
                    && state.has_spent_since_restore()
            }),
        ]
    }
}

impl State {
    fn has_spent_since_restore(&self) -> bool {
        self.ledger.key.is_some_and(|key| {
            self.receipt.lines[key.index].is_some_and(|line| key.frontier > line.ceiling)
        })
    }

    fn list_cold_starts(
        &self,
        model: &RestoreModel,
        backup: usize,
        clock_offset: u8,
        actions: &mut Vec<Action>,
    ) {
        use Answer::*;
        let may_restore_stores = self.remaining.store_losses > 0 && !self.ledger.is_version_1;
        for restores_stores in [false, true].into_iter().filter(|it| may_restore_stores || !it) {
            for answer in [Automatic, NothingLost, Restored, StoresIntact, StoresLost] {
                let uses_stopped_at = false;
                let start =
                    ColdStart { backup, answer, restores_stores, clock_offset, uses_stopped_at };
                if self.is_authorized(model, start) {
                    actions.push(Action::ColdStart(start));
                    if answer == StoresLost && model.config.allows_stopped_at {
                        actions
                            .push(Action::ColdStart(ColdStart { uses_stopped_at: true, ..start }));
                    }
                }
            }
        }
    }

    /// With intact stores the operator may give any answer; answers about restored ones are true.
    fn is_authorized(&self, model: &RestoreModel, start: ColdStart) -> bool {
        let backup = self.backups[start.backup];
        let record = if start.restores_stores { backup.record } else { self.record };
        let is_record_complete =
            record.is_some_and(|record| record.complete_since_epoch <= backup.ledger.epoch);
        let is_mark_missing =
            backup.ledger.is_version_1 || !(start.restores_stores || backup.passes_heads);
        let has_survivor =
            backup.has_signer_mark || model.has_mutant(Mutant::IgnoresMarkOfSurvivor);
        let is_plausible = !start.restores_stores
            || model.config.passed_limit == Some(Limit::RestoredStoresDenied);
        match start.answer {
            Answer::StoresLost => true,
            _ if !is_record_complete => false,
            Answer::Automatic => {
                !is_mark_missing
                    && (has_survivor || model.has_mutant(Mutant::StartsWithoutSurvivor))
            }
            Answer::NothingLost => {
                is_plausible
                    && (!is_mark_missing
                        || model.has_mutant(Mutant::AcceptsNothingLostWithMissingMark))
            }
            Answer::Restored => {
                is_mark_missing || has_survivor || model.has_mutant(Mutant::AssumesIntactStores)
            }
            Answer::StoresIntact => is_plausible,
        }
    }

    fn create_key(&mut self) {
        self.ledger.key = Some(Key {
            index: self.key_count.into(),
            frontier: 0,
            line: Line { ceiling: BURST, wall_time: self.time },
            committed_wall_time: self.time,
            certified_tree_count: 0,
            is_from_version_1: self.ledger.is_version_1,
        });
        self.ledger.monotonic_base = self.time;
        self.key_count += 1;
    }

    fn back_up(&mut self) {
        let (ledger, record) = (self.ledger, self.record);
        self.backups.push(Backup { ledger, record, passes_heads: true, has_signer_mark: true });
    }

    fn is_serving(&self) -> bool {
        self.ledger.is_version_1 || (self.record.is_some() && self.ledger.epoch == self.owner)
    }

    fn commit_entry(&mut self) {
        for backup in &mut self.backups {
            backup.passes_heads &= backup.ledger == self.ledger;
        }
        if let Some(key) = &mut self.ledger.key {
            key.committed_wall_time = key.line.wall_time;
        }
    }

    fn spend_leaves(&mut self, model: &RestoreModel) {
        self.backups.iter_mut().for_each(|backup| backup.has_signer_mark = false);
        let Some(key) = &mut self.ledger.key else { return };
        let ceiling = key.line.ceiling + u8::from(model.has_mutant(Mutant::ReservesBeyondPacing));
        if let Some(Record { ceilings, .. }) = &mut self.record {
            if model.has_mutant(Mutant::DropsCeilingsOfAbsentKeys) {
                ceilings[1 - key.index] = None;
            }
            ceilings[key.index] = ceilings[key.index].max(Some(ceiling));
        }
        let leaves = (1u64 << ceiling) - (1 << key.frontier);
        self.has_lower_reuse |= self.used_leaves[key.index] & leaves != 0;
        self.used_leaves[key.index] |= leaves;
        key.frontier = ceiling;
    }

    fn upgrade_ledger(&mut self, model: &RestoreModel, backup: Option<usize>) {
        self.remaining.upgrades = 0;
        let ledger = backup.map_or(self.ledger, |backup| self.backups[backup].ledger);
        self.ledger = Ledger { is_version_1: false, epoch: self.owner, ..ledger };
        let mut record = Record::default();
        if model.has_mutant(Mutant::UpgradeStoresReceiptLine) {
            record.ceilings = self.receipt.lines.map(|line| Some(line?.ceiling));
        }
        if let Some(key) = ledger.key {
            record.ceilings[key.index] = Some(key.get_first_ceiling(model));
        }
        self.record = Some(record);
    }

    fn claim_lost_stores(&mut self, model: &RestoreModel) {
        let record = self.record.get_or_insert_default();
        if !model.has_mutant(Mutant::TrustsRecreatedRecord) {
            record.complete_since_epoch = self.owner;
        }
    }

    fn start_epoch(&mut self, model: &RestoreModel, start: ColdStart) {
        self.remaining.cold_starts -= 1;
        self.owner += 1;
        let Backup { mut ledger, record, passes_heads, .. } = self.backups[start.backup];
        if start.restores_stores {
            self.remaining.store_losses -= 1;
            self.record = record;
        }
        let is_stores_lost = start.answer == Answer::StoresLost;
        if is_stores_lost && !self.ledger.is_version_1 {
            self.claim_lost_stores(model);
        }
        let is_restore = !matches!(start.answer, Answer::Automatic | Answer::NothingLost);
        let is_false = model.config.passed_limit == Some(Limit::FalseStopTime);
        let stop_time = self.last_entry_time.saturating_sub(is_false.into());
        let end_time = if start.uses_stopped_at { stop_time } else { self.time };
        let time_bound = ledger.get_time_bound(model, self.receipt, end_time + start.clock_offset);
        if let Some(key) = &mut ledger.key {
            let ceiling = self.record.and_then(|record| record.ceilings[key.index]);
            let is_unknown = ceiling.is_none()
                && key.is_from_version_1
                && !model.has_mutant(Mutant::TrustsAbsentCeiling);
            if is_restore {
                key.frontier = key.frontier.max(ceiling.unwrap_or(0));
            }
            if is_stores_lost || is_unknown {
                key.frontier = key.frontier.max(time_bound);
            }
            if is_restore && !model.has_mutant(Mutant::OmitsRounding) {
                key.frontier = key.frontier.next_multiple_of(TREE_LEAF_COUNT);
            }
            // Without a missing mark, the log has the slices of every tree that was certified.
            let kept_tree_count = if passes_heads && !is_restore {
                key.frontier.div_ceil(TREE_LEAF_COUNT)
            } else {
                key.frontier / TREE_LEAF_COUNT
            };
            key.certified_tree_count = key.certified_tree_count.max(kept_tree_count);
            // A restore empties the pacing bucket; a restart keeps it.
            let ceiling = match model.mutant {
                Some(Mutant::RefillsPacingBucket) => key.frontier + BURST,
                _ if is_restore => key.frontier,
                _ => key.frontier.max(key.line.ceiling),
            };
            key.line = Line { ceiling, wall_time: self.time + start.clock_offset };
        }
        if is_stores_lost || (is_restore && !model.has_mutant(Mutant::OmitsReceiptWithIntactStores))
        {
            self.write_receipt(model, &mut ledger);
        }
        self.ledger = Ledger {
            epoch: self.owner,
            monotonic_base: self.time,
            is_version_1: self.ledger.is_version_1,
            ..ledger
        };
    }

    fn write_receipt(&mut self, model: &RestoreModel, ledger: &mut Ledger) {
        self.restore_count += 1;
        ledger.restore_number = self.restore_count;
        if self.restore_count > 1 && model.config.passed_limit == Some(Limit::OlderReceipt) {
            return;
        }
        self.receipt.restore_number = self.restore_count;
        if model.has_mutant(Mutant::DropsLinesOfAbsentKeys) {
            self.receipt.lines = Default::default();
        }
        if let Some(key) = ledger.key {
            self.receipt.lines[key.get_line_index(model)] = Some(key.line);
        }
    }

    /// Certifies every tree that starts below the reserved ceiling, or in version 1 the pacing's.
    fn certify_trees(&mut self) {
        let Some(key) = &mut self.ledger.key else { return };
        let ceiling = if self.ledger.is_version_1 { key.line.ceiling } else { key.frontier };
        let tree_count = key.certified_tree_count.max(ceiling.div_ceil(TREE_LEAF_COUNT));
        let trees = (1u32 << tree_count) - (1 << key.certified_tree_count);
        self.has_top_reuse |= self.certified_trees[key.index] & trees != 0;
        self.certified_trees[key.index] |= trees;
        key.certified_tree_count = tree_count;
    }
}
