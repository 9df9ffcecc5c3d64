//! The replicated state, the record and the receipt of the restore model.

use super::{Mutant, RestoreModel};

pub const BURST: u8 = 2;
pub const TREE_LEAF_COUNT: u8 = 2;
/// A restore can drop the key, and another one can then be created under its name.
pub const MAX_KEY_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Ledger {
    pub key: Option<Key>,
    pub epoch: u8,
    /// The number of the latest restore in this history.
    pub restore_number: u8,
    /// The time of the leader's previous tick, or of the start of its term.
    pub monotonic_base: u8,
    pub is_version_1: bool,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct Key {
    /// Stands for the public key.
    pub index: usize,
    pub frontier: u8,
    pub line: Line,
    /// The wall time of the last committed entry.
    pub committed_wall_time: u8,
    pub certified_tree_count: u8,
    pub is_from_version_1: bool,
}

/// The pacing's ceiling at a wall time. No descendant's grows faster than the key's rate from it.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct Line {
    pub ceiling: u8,
    pub wall_time: u8,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Record {
    pub ceilings: [Option<u8>; MAX_KEY_COUNT],
    /// The epoch of the latest `--stores-lost`. Logs from before it cannot rely on `ceilings`.
    pub complete_since_epoch: u8,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Receipt {
    pub restore_number: u8,
    pub lines: [Option<Line>; MAX_KEY_COUNT],
}

impl Ledger {
    pub fn apply_tick(&mut self, monotonic_time: u8, wall_time: u8) {
        let elapsed = monotonic_time - self.monotonic_base;
        self.monotonic_base = monotonic_time;
        if let Some(key) = &mut self.key {
            let ceiling = (key.line.ceiling + elapsed).min(key.frontier + BURST);
            key.line = Line { ceiling, wall_time };
        }
    }

    /// Returns a leaf index that no history had passed at `end_time`, by the wall clock.
    pub fn get_time_bound(&self, model: &RestoreModel, receipt: Receipt, end_time: u8) -> u8 {
        let Some(key) = self.key else { return 0 };
        let margin =
            if model.has_mutant(Mutant::OmitsMargin) { 0 } else { model.config.clock_error };
        let extend_line =
            |line: Line| line.ceiling + (end_time + margin).saturating_sub(line.wall_time);
        let is_from_last_entry = model.has_mutant(Mutant::BoundsFromLastEntry);
        let wall_time =
            if is_from_last_entry { key.line.wall_time } else { key.committed_wall_time };
        let receipt_bound = match receipt.lines[key.get_line_index(model)] {
            _ if model.has_mutant(Mutant::IgnoresReceipt) => 0,
            Some(line) if model.has_mutant(Mutant::FreezesReceiptLine) => line.ceiling,
            Some(line) if self.restore_number != receipt.restore_number => extend_line(line),
            _ => 0,
        };
        extend_line(Line { ceiling: key.frontier + BURST, wall_time }).max(receipt_bound)
    }
}

impl Key {
    pub fn get_line_index(&self, model: &RestoreModel) -> usize {
        if model.has_mutant(Mutant::NamesKeysByName) { 0 } else { self.index }
    }

    /// Returns the ceiling that the upgrade stores.
    pub fn get_first_ceiling(&self, model: &RestoreModel) -> u8 {
        match self.certified_tree_count.checked_sub(1) {
            Some(tree) if !model.has_mutant(Mutant::UpgradeIgnoresCertifiedTrees) => {
                self.frontier.max(tree * TREE_LEAF_COUNT + 1)
            }
            _ => self.frontier,
        }
    }
}
