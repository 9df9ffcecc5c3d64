//! The results of the jobs for the leaf hashes outside the archive.

use bytes::Bytes;
use leafsign_protocol::Slot;

use crate::state::SliceId;

#[derive(Clone, Debug)]
pub enum LeafOutput {
    /// Empty if no slice is due.
    Checked(Vec<(SliceId, SliceCheck)>),
    Reviewed(FileReview),
    Verified {
        missing: Vec<MissingSlice>,
    },
    /// A signer waits for the tree of these slices.
    ReviewedTree {
        missing: Vec<MissingSlice>,
    },
    /// `is_stored` is false unless the hashes from `peer` have the committed roots.
    Received {
        peer: Slot,
        slice: SliceId,
        is_stored: bool,
    },
    /// `leaf_hashes` is empty if this replica lacks them.
    Read {
        peer: Slot,
        slice: SliceId,
        leaf_hashes: Bytes,
    },
}

/// The slices that are not known to be intact, those nearest to their key's frontier first.
#[derive(Clone, Debug, Default)]
pub struct FileReview {
    /// Those of the trees without a file.
    pub missing: Vec<MissingSlice>,
    pub missing_tree_count: u64,
    /// Those of the trees with a file, which may lack them.
    pub unverified: Vec<MissingSlice>,
}

#[derive(Clone, Copy, Debug)]
pub struct MissingSlice {
    pub slice: SliceId,
    /// Of its hashes.
    pub byte_count: u32,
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
