//! The reads and writes that verify the archive's unanchored prefix, in bounded steps.
//! `replica/maintenance/prefix/` chooses them.

mod check;
mod trees;

use std::collections::BTreeMap;

use bytes::Bytes;

pub use self::check::PrefixCheck;
use crate::storage::{BlockHashes, IndexCheck, InstalledHashes};

#[derive(Clone, Debug)]
pub enum PrefixTask {
    /// Hashes the blocks after those whose hashes these are.
    Hash(Vec<u8>),
    /// Checks the copy that has these hashes: the local one, with `substitutes` at their indexes.
    StartCheck {
        hashes: BlockHashes,
        substitutes: BTreeMap<u64, Bytes>,
    },
    Check(Box<PrefixCheck>),
    Install {
        hashes: BlockHashes,
        is_accepted: bool,
    },
    CheckIndex(IndexCheck),
    FinishIndexCheck(IndexCheck),
    /// Writes the installed hashes to their file.
    Save,
}

#[derive(Clone, Debug)]
pub enum PrefixResult {
    Done,
    Continues(PrefixTask),
    /// The task can continue after the repair of a record. `lost_offset` is set if no peer has it.
    Blocked {
        task: PrefixTask,
        lost_offset: Option<u64>,
    },
    Hashed(BlockHashes),
    Checked {
        digest: [u8; 32],
        verdict: Result<(), String>,
    },
    Saved(Option<InstalledHashes>),
}
