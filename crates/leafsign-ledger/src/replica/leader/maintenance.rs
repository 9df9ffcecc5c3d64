//! The leader's periodic decisions on idle leases, old trees, expired tokens and the cluster's version.

use super::entry::EntryBuilder;
use super::leases::Leases;
use crate::migration::unfinished_move::is_between_sets;
use crate::state::{ChunkedVec, Decision, Key, KeyIndex, SharedKey};

/// Each check looks at this fraction of the keys' leases.
const SWEEP_CHECK_COUNT: u32 = 20;
/// An expired token is listed, and its secret refused for a new token, for this long.
const EXPIRED_TOKEN_RETENTION_MS: u64 = 3_600_000;
/// Blocks of trees per key and sweep: 4,096 trees a second.
const MAX_SWEPT_BLOCK_COUNT: usize = 4;
const MAX_REMOVED_TOKEN_COUNT: usize = 256;

/// Visits every key once in [`SWEEP_CHECK_COUNT`] checks, unless it has been idle since its last visit.
#[derive(Clone, Debug, Default)]
pub(super) struct KeySweep {
    check_count: u32,
    /// At the sweep's start. The state copies a key before it changes it, so the address shows a change.
    keys: ChunkedVec<SharedKey>,
    /// By key index: whether it has no lease, and too few trees to archive any.
    idle_flags: Vec<bool>,
}

impl KeySweep {
    /// Shrinks the idle leases of the next keys, and archives their old trees.
    pub fn check_next_keys(
        &mut self,
        entry: &mut EntryBuilder,
        leases: &mut Leases,
        block_slice_count: u32,
    ) {
        let keys = &entry.get_state().keys;
        self.idle_flags.resize(keys.len(), false);
        for (index, _) in keys.list_changed_items(&self.keys, SharedKey::ptr_eq) {
            self.idle_flags[index] = false;
        }
        if self.check_count == 0 {
            self.keys = keys.clone();
            leases.remove_closed_sessions(entry.get_state());
        }
        self.check_count = (self.check_count + 1) % SWEEP_CHECK_COUNT;
        let key_count = entry.get_state().keys.len() as u32;
        for key_index in (self.check_count..key_count).step_by(SWEEP_CHECK_COUNT as usize) {
            let is_idle = &mut self.idle_flags[key_index as usize];
            if *is_idle {
                continue;
            }
            leases.shrink_idle_leases(entry, KeyIndex(key_index));
            archive_old_trees(entry, block_slice_count, KeyIndex(key_index));
            let key = entry.get_state().get_key(KeyIndex(key_index));
            *is_idle = key.leaves.leases.iter().next().is_none()
                && key.trees.size() < 2 * count_block_trees(key, block_slice_count) as usize;
        }
    }
}

pub fn remove_expired_tokens(entry: &mut EntryBuilder) {
    let max_expiry_ms = entry.get_now().wall_time_ms.saturating_sub(EXPIRED_TOKEN_RETENTION_MS);
    let state = entry.get_state();
    // A token stays while its revocation would end a vote.
    let expired = state.tokens.list_expired(max_expiry_ms);
    let expired = expired.filter(|token_hash| !state.has_open_vote(token_hash.to_credential_id()));
    let token_hashes: Vec<_> = expired.take(MAX_REMOVED_TOKEN_COUNT).collect();
    if !token_hashes.is_empty() {
        entry.decide(Decision::RemoveTokens { token_hashes });
    }
}

/// Runs one step of the removal of the tokens whose rule or team is deleted.
pub fn sweep_ended_tokens(entry: &mut EntryBuilder) {
    if let Some(team_id) = entry.get_state().tokens.find_unswept_team() {
        entry.decide(Decision::SweepTokens(team_id));
    }
}

/// Raises the cluster's version to one that every slot supports. It waits for each former store to be
/// fenced, since a restore on one would reuse leaves of generation 0, and for the records of an earlier
/// release's move.
pub fn raise_version(entry: &mut EntryBuilder, cluster_version: u32) {
    let state = entry.get_state();
    if cluster_version > state.header.cluster_version
        && state.stores.commands.unretired_urls.is_empty()
        && !state.stores.placement.as_deref().is_some_and(is_between_sets)
    {
        tracing::info!(cluster_version, "raising the cluster's version");
        entry.decide(Decision::RaiseVersion { cluster_version });
    }
}

fn count_block_trees(key: &Key, block_slice_count: u32) -> u32 {
    block_slice_count.div_ceil(key.get_layout().get_slice_count())
}

fn archive_old_trees(entry: &mut EntryBuilder, block_slice_count: u32, key_index: KeyIndex) {
    let tree_count = count_block_trees(entry.get_state().get_key(key_index), block_slice_count);
    for _ in 0..MAX_SWEPT_BLOCK_COUNT {
        let (key, min_count) = (entry.get_state().get_key(key_index), 2 * tree_count as usize);
        let is_due = key.trees.size() >= min_count
            && key.list_finished_trees().take(min_count).count() == min_count;
        if !is_due {
            return;
        }
        entry.decide(Decision::ArchiveTrees { key_index, tree_count });
    }
}
