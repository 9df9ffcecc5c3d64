//! Pacing, certification, and nested and out-of-order restores, for one two-level key.
//!
//! The key's rate is one leaf per time unit. A history ends when the next one starts, as the
//! operator asserts. Every history is assumed to give a lower tree a different root.

use stateright::{Model, Property};

use super::search::replay_actions;

/// No leaf of a lower tree is leased in two histories.
pub const LOWER_LEAVES: &str = "P1: no lower leaf is used twice";
/// No leaf of the top tree certifies a lower tree in two histories.
pub const TOP_LEAVES: &str = "P1: no top leaf is used twice";

const BURST: u8 = 2;
const TREE_LEN: u8 = 2;
/// A restore can drop the key, and another one can then be created under its name.
const MAX_KEY_COUNT: usize = 2;

#[derive(Clone, Copy, Debug)]
pub struct RestoreModel {
    pub bounds: Bounds,
    /// How far apart two wall clocks can be; the restore's margin is the same.
    pub clock_error: u8,
    /// Whether the operator may pass `--stopped-at`, truthfully.
    pub allows_stopped_at: bool,
    /// The search starts after these actions.
    pub prefix: &'static [Action],
    pub mutant: Option<Mutant>,
}

/// How often each action can occur in one trace.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Bounds {
    pub time_units: u8,
    pub ticks: u8,
    /// Ticks that a deposed leader appends to a log that is later restored.
    pub stale_ticks: u8,
    pub leader_changes: u8,
    /// With zero, the key exists in every backup.
    pub key_creations: u8,
    pub backups: u8,
    /// Cold starts from rolled-back disks that the signers vouch for.
    pub vouched_rollbacks: u8,
    pub restores: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    IgnoresReceipt,
    /// The restore presents the first receipt instead of the latest.
    AcceptsOlderReceipt,
    OmitsMargin,
    /// The bound starts from the ceiling instead of `frontier + burst`.
    BoundsFromCeiling,
    /// The bound is not rounded up to a whole lower tree.
    OmitsRounding,
    /// A receipt's line is not extended by the time since that restore.
    FreezesReceiptLine,
    /// Not a removed rule: `--stopped-at` names a time before the lost history stopped.
    AcceptsFalseStopTime,
    /// A new leader's first tick also counts time from before its term.
    CountsTimeBeforeTerm,
    /// R2: a backup pairs the last ceiling with its own wall time.
    SplitsCeilingFromWallTime,
    /// R2: the leader reads the monotonic clock before the wall clock.
    ReadsMonotonicTimeFirst,
    /// R2: the bound covers only the state at the end of the log.
    BoundsLastStateOnly,
    /// R2: only the committed state's ceiling is extended by the elapsed time.
    BoundsCommittedStateOnly,
    /// R2: a cold start refills the burst.
    ColdStartRaisesCeiling,
    /// R4: a receipt identifies a key by its name, not by its public key.
    NamesKeysByName,
    /// R4: a receipt drops the keys that the restored backup lacks.
    DropsLinesOfAbsentKeys,
    /// R6: the tree after the ceiling is certified too.
    CertifiesAboveCeiling,
    /// R6. It is redundant: a backup either holds the tree's root or predates that ceiling.
    CertifiesBelowUncommittedCeiling,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    AdvanceTime,
    /// `pause` passes between the reads of the two clocks.
    Tick {
        clock_offset: u8,
        pause: u8,
    },
    StaleTick {
        backup: usize,
        clock_offset: u8,
    },
    Commit,
    /// An election, or a cold start that loses nothing. The uncommitted entry is dropped.
    ChangeLeader,
    /// Leases and spends every leaf below the ceiling.
    SpendLeaves,
    CreateKey,
    BackUp,
    /// Resumes from a copy without a skip, which vouchers allow if it lacks no signature.
    VouchedRollback {
        backup: usize,
    },
    Restore {
        backup: usize,
        clock_offset: u8,
        uses_stopped_at: bool,
    },
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    time: u8,
    log: Log,
    /// The time of the leader's previous tick, or of the start of its term.
    monotonic_base: u8,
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
    is_bound_from_receipt: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Log {
    committed: Ledger,
    /// The state after an entry that is not known to be committed.
    uncommitted: Option<Ledger>,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct Backup {
    log: Log,
    monotonic_base: u8,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Ledger {
    key: Option<Key>,
    /// The number of the latest restore in this history.
    restore_number: u8,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct Key {
    /// Stands for the public key.
    index: usize,
    frontier: u8,
    line: Line,
    certified_tree_count: u8,
}

/// A (ceiling, wall time) pair. No descendant's ceiling grows faster than the key's rate from it.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct Line {
    ceiling: u8,
    wall_time: u8,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Receipt {
    restore_number: u8,
    lines: [Option<Line>; MAX_KEY_COUNT],
}

impl Model for RestoreModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State { remaining: self.bounds, ..State::default() };
        if self.bounds.key_creations == 0 {
            state.create_key();
            state.certify_trees(self);
        }
        state.backups.push(Backup { log: state.log, monotonic_base: 0 });
        vec![replay_actions(self, state, self.prefix)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (remaining, log) = (state.remaining, state.log);
        let is_idle = log.uncommitted.is_none();
        let simple_actions = [
            (Action::AdvanceTime, remaining.time_units > 0),
            (Action::Commit, !is_idle),
            (Action::ChangeLeader, remaining.leader_changes > 0),
            (
                Action::SpendLeaves,
                is_idle && log.committed.key.is_some_and(|key| key.frontier < key.line.ceiling),
            ),
            (
                Action::CreateKey,
                is_idle && remaining.key_creations > 0 && log.committed.key.is_none(),
            ),
            (Action::BackUp, remaining.backups > 0),
        ];
        actions.extend(
            simple_actions
                .into_iter()
                .filter_map(|(action, is_enabled)| is_enabled.then_some(action)),
        );
        for clock_offset in 0..=self.clock_error {
            if remaining.ticks > 0 && is_idle && log.committed.key.is_some() {
                actions.extend(
                    (0..=remaining.time_units.min(1))
                        .map(|pause| Action::Tick { clock_offset, pause }),
                );
            }
            for (backup, Backup { log, .. }) in state.backups.iter().enumerate() {
                if remaining.stale_ticks > 0 && log.uncommitted.is_none() {
                    actions.push(Action::StaleTick { backup, clock_offset });
                }
                if remaining.vouched_rollbacks > 0 && clock_offset == 0 {
                    actions.push(Action::VouchedRollback { backup });
                }
                if remaining.restores > 0 {
                    actions.push(Action::Restore { backup, clock_offset, uses_stopped_at: false });
                    if self.allows_stopped_at {
                        actions.push(Action::Restore {
                            backup,
                            clock_offset,
                            uses_stopped_at: true,
                        });
                    }
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        next.apply_action(self, action)?;
        next.certify_trees(self);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(LOWER_LEAVES, |_, state: &State| !state.has_lower_reuse),
            Property::always(TOP_LEAVES, |_, state: &State| !state.has_top_reuse),
            Property::sometimes("the third restore spends leaves", |_, state: &State| {
                state.log.committed.restore_number == 3 && state.has_spent_since_restore()
            }),
            Property::sometimes("a receipt raises the bound", |_, state: &State| {
                state.is_bound_from_receipt
            }),
            Property::sometimes("a restore skips no unused leaf", |_, state: &State| {
                let is_gapless = (state.used_leaves[0] + 1).is_power_of_two();
                state.log.committed.restore_number > 0
                    && state.has_spent_since_restore()
                    && is_gapless
            }),
            Property::sometimes(
                "a dropped key returns with a later restore",
                |_, state: &State| {
                    state.key_count == 2
                        && state.log.committed.key.is_some_and(|key| key.index == 0)
                },
            ),
        ]
    }
}

impl RestoreModel {
    fn has_mutant(&self, mutant: Mutant) -> bool {
        self.mutant == Some(mutant)
    }
}

impl State {
    fn apply_action(&mut self, model: &RestoreModel, action: Action) -> Option<()> {
        match action {
            Action::AdvanceTime => {
                self.remaining.time_units -= 1;
                self.time += 1;
                return Some(());
            }
            Action::Tick { clock_offset, pause } => {
                self.remaining.ticks -= 1;
                self.remaining.time_units -= pause;
                let (before, after) = (self.time, self.time + pause);
                let (wall_time, monotonic_time) =
                    if model.has_mutant(Mutant::ReadsMonotonicTimeFirst) {
                        (after, before)
                    } else {
                        (before, after)
                    };
                self.log
                    .append_tick(monotonic_time - self.monotonic_base, wall_time + clock_offset);
                (self.time, self.monotonic_base) = (after, monotonic_time);
            }
            Action::StaleTick { backup, clock_offset } => {
                self.remaining.stale_ticks -= 1;
                let backup = &mut self.backups[backup];
                backup.log.append_tick(self.time - backup.monotonic_base, self.time + clock_offset);
            }
            Action::Commit => self.log.committed = self.log.uncommitted.take()?,
            Action::ChangeLeader => self.change_leader(model)?,
            Action::SpendLeaves => {
                let key = self.log.committed.key.as_mut()?;
                let leaves = (1u64 << key.line.ceiling) - (1 << key.frontier);
                self.has_lower_reuse |= self.used_leaves[key.index] & leaves != 0;
                self.used_leaves[key.index] |= leaves;
                key.frontier = key.line.ceiling;
            }
            Action::CreateKey => {
                self.remaining.key_creations -= 1;
                self.create_key();
            }
            Action::BackUp => {
                self.remaining.backups -= 1;
                let mut log = self.log;
                if model.has_mutant(Mutant::SplitsCeilingFromWallTime) {
                    log.committed.key.as_mut()?.line.wall_time = self.time;
                }
                self.backups.push(Backup { log, monotonic_base: self.monotonic_base });
                return Some(());
            }
            Action::VouchedRollback { backup } => self.resume_log(self.backups[backup].log)?,
            Action::Restore { backup, clock_offset, uses_stopped_at } => {
                self.remaining.restores -= 1;
                let is_false = model.has_mutant(Mutant::AcceptsFalseStopTime);
                let stop_time = self.last_entry_time.saturating_sub(is_false.into());
                let end_time = if uses_stopped_at { stop_time } else { self.time };
                self.restore_backup(
                    model,
                    self.backups[backup].log,
                    end_time + clock_offset,
                    self.time + clock_offset,
                );
            }
        }
        if model.allows_stopped_at {
            self.last_entry_time = self.time;
        }
        Some(())
    }

    fn create_key(&mut self) {
        let line = Line { ceiling: BURST, wall_time: self.time };
        self.log.committed.key =
            Some(Key { index: self.key_count.into(), frontier: 0, line, certified_tree_count: 0 });
        self.key_count += 1;
        self.monotonic_base = self.time;
    }

    fn change_leader(&mut self, model: &RestoreModel) -> Option<()> {
        // No group can drop the entry of a restore: it is the only way back into service.
        if self
            .log
            .uncommitted
            .take()
            .is_some_and(|last| last.restore_number != self.log.committed.restore_number)
        {
            return None;
        }
        self.remaining.leader_changes -= 1;
        let counts_earlier_time = model.has_mutant(Mutant::CountsTimeBeforeTerm);
        self.monotonic_base = if counts_earlier_time { 0 } else { self.time };
        if let Some(key) = self
            .log
            .committed
            .key
            .as_mut()
            .filter(|_| model.has_mutant(Mutant::ColdStartRaisesCeiling))
        {
            key.line.ceiling = key.frontier + BURST;
        }
        Some(())
    }

    fn resume_log(&mut self, log: Log) -> Option<()> {
        let last = log.uncommitted.unwrap_or(log.committed);
        let key = last.key?;
        if self.used_leaves[key.index] >> key.frontier != 0
            || last.restore_number != self.restore_count
        {
            return None;
        }
        self.remaining.vouched_rollbacks -= 1;
        self.log = Log { committed: last, uncommitted: None };
        self.monotonic_base = self.time;
        // No signer holds a later mark, so no later certificate has left the ledger.
        self.certified_trees[key.index] &= (1 << key.certified_tree_count) - 1;
        Some(())
    }

    /// `end_time` is the wall time after which no lost history ran.
    fn restore_backup(&mut self, model: &RestoreModel, log: Log, end_time: u8, wall_time: u8) {
        let margin = if model.has_mutant(Mutant::OmitsMargin) { 0 } else { model.clock_error };
        let extend_line =
            |line: Line| line.ceiling + (end_time + margin).saturating_sub(line.wall_time);
        let extend_key = |key: Key| {
            let ceiling = if model.has_mutant(Mutant::BoundsFromCeiling) {
                key.line.ceiling
            } else {
                key.frontier + BURST
            };
            extend_line(Line { ceiling, ..key.line })
        };
        let mut last = log.uncommitted.unwrap_or(log.committed);
        let mut receipt = self.receipt;
        if model.has_mutant(Mutant::DropsLinesOfAbsentKeys) {
            receipt.lines = Default::default();
        }
        if let Some(key) = &mut last.key {
            let committed_bound = log.committed.key.map_or(0, extend_key);
            let log_bound = match model.mutant {
                Some(Mutant::BoundsLastStateOnly) => extend_key(*key),
                Some(Mutant::BoundsCommittedStateOnly) => committed_bound.max(key.line.ceiling),
                _ => committed_bound.max(extend_key(*key)),
            };
            let line_index = if model.has_mutant(Mutant::NamesKeysByName) { 0 } else { key.index };
            let is_contained = last.restore_number == self.receipt.restore_number;
            let receipt_bound = match self.receipt.lines[line_index] {
                Some(line) if model.has_mutant(Mutant::FreezesReceiptLine) => line.ceiling,
                Some(line) if !is_contained && !model.has_mutant(Mutant::IgnoresReceipt) => {
                    extend_line(line)
                }
                _ => 0,
            };
            self.is_bound_from_receipt = receipt_bound > log_bound;
            let unit = if model.has_mutant(Mutant::OmitsRounding) { 1 } else { TREE_LEN };
            key.frontier = log_bound.max(receipt_bound).next_multiple_of(unit);
            key.line = Line { ceiling: key.frontier, wall_time };
            key.certified_tree_count = key.certified_tree_count.max(key.frontier / TREE_LEN);
            receipt.lines[line_index] = Some(key.line);
        }
        self.restore_count += 1;
        (last.restore_number, receipt.restore_number) = (self.restore_count, self.restore_count);
        if self.restore_count == 1 || !model.has_mutant(Mutant::AcceptsOlderReceipt) {
            self.receipt = receipt;
        }
        self.log = Log { committed: log.committed, uncommitted: Some(last) };
        self.monotonic_base = self.time;
    }

    /// Certifies every tree that R6 allows, at once.
    fn certify_trees(&mut self, model: &RestoreModel) {
        let Log { committed, uncommitted } = &mut self.log;
        if uncommitted.is_some_and(|last| last.restore_number != committed.restore_number) {
            return;
        }
        let Some(key) = &mut committed.key else { return };
        let uncommitted_key = uncommitted.as_mut().and_then(|last| last.key.as_mut());
        let ceiling = match (model.mutant, &uncommitted_key) {
            (Some(Mutant::CertifiesAboveCeiling), _) => key.line.ceiling + TREE_LEN,
            (Some(Mutant::CertifiesBelowUncommittedCeiling), Some(last)) => last.line.ceiling,
            _ => key.line.ceiling,
        };
        let tree_count = key.certified_tree_count.max(ceiling.div_ceil(TREE_LEN));
        let trees = (1u32 << tree_count) - (1 << key.certified_tree_count);
        self.has_top_reuse |= self.certified_trees[key.index] & trees != 0;
        self.certified_trees[key.index] |= trees;
        key.certified_tree_count = tree_count;
        if let Some(last) = uncommitted_key {
            last.certified_tree_count = tree_count;
        }
    }

    fn has_spent_since_restore(&self) -> bool {
        let key = self.log.committed.key.filter(|_| self.log.uncommitted.is_none());
        key.is_some_and(|key| {
            self.receipt.lines[key.index].is_some_and(|line| key.frontier > line.ceiling)
        })
    }
}

impl Log {
    fn append_tick(&mut self, elapsed: u8, wall_time: u8) {
        let tick_key = |key: Key| {
            let ceiling = (key.line.ceiling + elapsed).min(key.frontier + BURST);
            Key { line: Line { ceiling, wall_time }, ..key }
        };
        self.uncommitted = Some(Ledger { key: self.committed.key.map(tick_key), ..self.committed });
    }
}
