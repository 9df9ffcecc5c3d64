//! The private key of one tree, and the values derived from it.

use alloc::boxed::Box;
use core::fmt;

use zeroize::Zeroizing;

use crate::TreeParams;
use crate::hash::{DERIVE_STEP, Node, encode_prefix, hash_parts};

// Tags above every chain index, as in Cisco's reference implementation.
const RANDOMIZER_TAG: u16 = 0xfffd;
const CHILD_SEED_TAG: u16 = 0xfffe;
const CHILD_IDENTIFIER_TAG: u16 = 0xffff;

/// The private key of one LMS tree. The seed is zeroized on drop and omitted from `Debug`.
#[derive(Clone)]
pub struct TreeSecret {
    params: TreeParams,
    identifier: [u8; 16],
    /// Boxed, so that moving the secret leaves no copy of the seed.
    seed: Box<Zeroizing<Node>>,
}

impl TreeSecret {
    /// Uses the first `params.hash().output_len()` bytes of `seed`.
    pub fn new(params: TreeParams, identifier: [u8; 16], seed: &[u8; 32]) -> Self {
        let seed_len = params.hash().output_len();
        let mut secret = Self { params, identifier, seed: Box::default() };
        secret.seed[..seed_len].copy_from_slice(&seed[..seed_len]);
        secret
    }

    /// Returns the parameter set.
    pub fn params(&self) -> TreeParams {
        self.params
    }

    /// Returns the public tree identifier (`I`).
    pub fn identifier(&self) -> [u8; 16] {
        self.identifier
    }

    /// Returns the seed. With a 24-byte hash family the last 8 bytes are zero.
    pub fn seed(&self) -> &[u8; 32] {
        &self.seed
    }

    /// Derives the lower tree that leaf `leaf_index` of this tree certifies.
    ///
    /// # Panics
    /// If `params` has another hash family than this tree.
    pub fn derive_child(&self, leaf_index: u32, params: TreeParams) -> TreeSecret {
        assert_eq!(params.hash(), self.params.hash(), "params.hash() differs from the parent's");
        let mut identifier = [0; 16];
        identifier.copy_from_slice(&self.derive_value(leaf_index, CHILD_IDENTIFIER_TAG)[..16]);
        let seed = Zeroizing::new(self.derive_value(leaf_index, CHILD_SEED_TAG));
        Self::new(params, identifier, &seed)
    }

    pub(crate) fn derive_randomizer(&self, leaf_index: u32) -> Node {
        self.derive_value(leaf_index, RANDOMIZER_TAG)
    }

    fn derive_value(&self, leaf_index: u32, tag: u16) -> Node {
        let family = self.params.hash();
        let prefix = encode_prefix(&self.identifier, leaf_index, tag);
        hash_parts(family, &[&prefix, &[DERIVE_STEP], &self.seed[..family.output_len()]])
    }
}

impl fmt::Debug for TreeSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("TreeSecret"))
            .field("params", &self.params)
            .field("identifier", &self.identifier)
            .finish_non_exhaustive()
    }
}
