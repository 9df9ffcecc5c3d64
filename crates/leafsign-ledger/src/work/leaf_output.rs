//! The results of the jobs for the leaf hashes outside the archive.

use bytes::Bytes;
use leafsign_protocol::Slot;

use crate::state::{KeyIndex, SliceId};

#[derive(Clone, Debug)]
pub enum LeafOutput {
    /// Empty if no slice is due.
    Checked(Vec<(SliceId, SliceCheck)>),
    /// `next_cursor` is `None` at the end of a pass.
    Reviewed { missing: Vec<SliceId>, next_cursor: Option<(KeyIndex, u32)> },
    /// A signer waits for the tree of these slices.
    ReviewedTree { missing: Vec<SliceId> },
    /// `leaf_hashes` is empty if this replica lacks them.
    Read { peer: Slot, slice: SliceId, leaf_hashes: Bytes },
}

#[derive(Clone, Debug)]
pub enum SliceCheck {
    /// The seed gives each of its hashes that a valid signature can have.
    Reproduced,
    /// It has a wrong leaf beside a correct one. The bytes are its encoded [`crate::state::TreeUpload`].
    Faulty(Bytes),
    /// This replica lacks its roots, or the hashes of a subtree whose root the seed does not give.
    Undecided,
}
