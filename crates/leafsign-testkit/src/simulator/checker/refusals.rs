//! Whether the committed history explains that a key no longer signs.

use std::collections::BTreeSet;

use leafsign_ledger::state::{AdminEvent, Decision, KeyIndex};
use leafsign_protocol::{ErrorCode, Mark};

use super::{Checker, KeyRecord, get_generation};

impl Checker {
    /// Returns whether the history of the last commit has frozen or exhausted the key, as `code` says.
    pub fn is_refusal_explained(&self, key_name: &str, code: ErrorCode) -> bool {
        let Some(last) = self.last_commit else { return false };
        let keys = self.history.get_outline(last).public_keys.iter().map(|it| &self.keys[it]);
        let key = (0..).map(KeyIndex).zip(keys).find(|(_, key)| key.name == key_name);
        key.is_some_and(|(key_index, key)| match code {
            ErrorCode::KeyFrozen => self.has_freeze_with_cause(last, key_index, key),
            ErrorCode::KeyExhausted => {
                let used_leaves = self.list_used_leaves(last, key_index, key.tree_len);
                key.get_sector(get_generation(last)).all(|leaf| used_leaves.contains(&leaf))
            }
            _ => false,
        })
    }

    /// Returns the time that the key's `max_rate` needs for the trees that it has skipped as lost.
    pub fn compute_skip_delay_ms(&self, key_name: &str) -> u64 {
        let Some(last) = self.last_commit else { return 0 };
        let public_keys = &self.history.get_outline(last).public_keys;
        let delays_ms = self.history.list_decisions_backward(last).filter_map(|(_, decision)| {
            let Decision::SkipTree { key_index, .. } = decision else { return None };
            let key = &self.keys[public_keys.get(key_index.0 as usize)?];
            (key.name == key_name).then(|| 1000 * key.tree_len / key.max_rate)
        });
        delays_ms.sum()
    }

    fn has_freeze_with_cause(&self, last: Mark, index: KeyIndex, key: &KeyRecord) -> bool {
        let mut decisions = self.history.list_decisions_backward(last);
        let last_change = decisions.find_map(|(_, decision)| match decision {
            // `check_seal` has found its cause.
            Decision::Seal { suspect_keys, .. } | Decision::SuspectKeys { suspect_keys, .. } => {
                suspect_keys.contains(&index).then_some(true)
            }
            Decision::Change(change)
                if let AdminEvent::SetKeyFrozen { key_index, is_frozen } = change.event
                    && key_index == index =>
            {
                Some(is_frozen && self.frozen_key_names.contains(&key.name))
            }
            _ => None,
        });
        last_change.unwrap_or(false)
    }

    /// Returns the leaves that the history of `last` has bound or skipped.
    fn list_used_leaves(&self, last: Mark, index: KeyIndex, tree_len: u64) -> BTreeSet<u64> {
        let mut used_leaves = BTreeSet::new();
        for (_, decision) in self.history.list_decisions_backward(last) {
            match decision {
                Decision::StartEpoch(start) => {
                    used_leaves.extend(0..start.bounds.get(index.0 as usize).copied().unwrap_or(0))
                }
                Decision::SkipLeaves { key_index, leaves, .. } if *key_index == index => {
                    used_leaves.extend(leaves.clone())
                }
                Decision::SkipTree { key_index, tree_index, .. } if *key_index == index => {
                    let first_leaf = u64::from(*tree_index) * tree_len;
                    used_leaves.extend(first_leaf..first_leaf + tree_len)
                }
                Decision::Sign(batch) => {
                    for item in batch.items.iter().filter(|item| item.key_index == index) {
                        if let Some(leaf) = item.verdict.get_new_leaf() {
                            used_leaves.insert(leaf);
                        }
                    }
                }
                _ => {}
            }
        }
        used_leaves
    }
}
