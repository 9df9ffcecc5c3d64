//! Explicit-state models of the ledger's protocols.
//!
//! Each model has bounds that make it finite, and mutants that each remove one rule.
//! docs/internals/safety.md has the rules (D1, H1 and so on), and journal/heads-model.md the results.
//!
//! - [`heads`]: Any number of snapshots and clones reuses no leaf, across elections, restores,
//!   checkpoints and new heads.
//! - [`incarnations`]: The rollback of one store, with any disks, reuses no leaf, also across a change
//!   of the voters.
//! - [`member_restores`]: A restore from data of any age stops the present voters.
//! - [`layout_changes`]: No step of a change gives one replica, store or region most heads.
//! - [`regions`]: An even count of voters survives the rollback of a region, or of one memory.
//! - [`head_writes`]: Delayed, duplicated and pipelined writes never move a head back.
//! - [`head_transfer`]: A head that moves between stores is in at most one, and never goes back.
//! - [`records`]: Restores keep histories on different leaves, also in the middle of a refill or a move
//!   of release 0.4.0.
//! - [`store_changes`]: The same while the stores change by joint majorities.
//! - [`generations`]: A recovery without the stores reuses no leaf, whatever the old cluster does.
//! - [`commit_gaps`]: No later restore hides a lost mark, and no gap seals an intact ledger.
//! - [`unread_stores`]: A generation suspects the keys of a seal whose store returns, and no later key.
//! - [`migration`]: No old release answers an entry that the migrated log lacks.
//! - [`liveness`]: After a crash of every process, an intact majority resumes without a restore.
//! - [`leases`]: The promises hold for any decision of the leader, and for cloned signers.
//! - [`cold_start`]: Every answer to `recover` that trusts the stores.
//! - [`resumed_attempts`]: A cold start that resumes from a memory snapshot writes nothing stale.
//! - [`witnesses`]: No frame from before a clock gap lets a replica campaign.
//! - [`partial_copies`]: A voter without the old history gives no request a second leaf. It is not built yet.
//! - [`record_copies`]: No replacement, write or acceptance gives up a record that a disk has.
//! - [`kept_history`]: Which entries of its log a restore keeps.
//! - [`skip_cost`]: A restore skips a bounded number of leaves.

pub mod cold_start;
pub mod commit_gaps;
pub mod generations;
pub mod head_transfer;
pub mod head_writes;
pub mod heads;
pub mod incarnations;
pub mod kept_history;
pub mod layout_changes;
pub mod leases;
pub mod liveness;
pub mod log;
pub mod member_restores;
pub mod migration;
pub mod partial_copies;
mod protocol;
pub mod record_copies;
pub mod records;
pub mod regions;
pub mod resumed_attempts;
mod search;
pub mod skip_cost;
pub mod store_changes;
pub mod unread_stores;
pub mod witnesses;

pub use self::protocol::{Model, Protocol};
pub use self::search::Report;

pub const LOWER_LEAVES: &str = "P1: no lower leaf signs two messages";
pub const TOP_LEAVES: &str = "P1: no top leaf signs two roots";
pub const COMMITTED_ENTRIES: &str = "P3: only a restore loses a committed entry";

fn is_majority(count: usize, total_count: usize) -> bool {
    count > total_count / 2
}

/// Returns the indexes of the bits that are set in `bits`.
fn list_bits(bits: u8) -> impl Iterator<Item = usize> + Clone {
    (0..8).filter(move |index| bits >> index & 1 != 0)
}

/// Adds `item` to the set `sorted_items`, so that equal sets are equal states.
fn insert_sorted<T: Ord>(sorted_items: &mut Vec<T>, item: T) {
    if let Err(index) = sorted_items.binary_search(&item) {
        sorted_items.insert(index, item);
    }
}
