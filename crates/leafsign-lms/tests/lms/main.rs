//! Tests of the public API.

mod backends;
mod invalid_input;
mod peer;
mod signing;
mod vectors;

use leafsign_lms::*;

/// A tree with a fixed seed, and its public parts.
struct Tree {
    secret: TreeSecret,
    summary: TreeSummary,
    public_key: Vec<u8>,
}

impl Tree {
    fn new(family: HashFamily, height: u8, w: u8) -> Self {
        let seed = std::array::from_fn(|index| 7 * index as u8 + w);
        let identifier = std::array::from_fn(|index| 11 * index as u8 + height);
        Self::build(TreeSecret::new(TreeParams::new(family, height, w).unwrap(), identifier, &seed))
    }

    fn build(secret: TreeSecret) -> Self {
        let summary = TreeSummary::build_parallel(&secret);
        Self { public_key: summary.public_key(), secret, summary }
    }

    fn sign_message(&self, leaf_index: u32, message: &[u8]) -> Vec<u8> {
        sign_message(&self.secret, &self.summary, leaf_index, message).unwrap()
    }

    fn make_job<'a>(
        &'a self,
        subtree: &'a Subtree,
        leaf_index: u32,
        message: Message<'a>,
    ) -> SignJob<'a> {
        SignJob { secret: &self.secret, summary: &self.summary, subtree, leaf_index, message }
    }
}

/// A two-level key with one lower tree, which top leaf 3 certifies.
struct TwoLevelKey {
    public_key: Vec<u8>,
    prefix: Vec<u8>,
    lower: Tree,
}

impl TwoLevelKey {
    fn new(family: HashFamily) -> Self {
        let top = Tree::new(family, 5, 4);
        let lower = Tree::build(top.secret.derive_child(3, TreeParams::new(family, 5, 2).unwrap()));
        let prefix =
            encode_hss_prefix(Some((&top.sign_message(3, &lower.public_key), &lower.public_key)));
        Self { public_key: encode_hss_public_key(2, &top.public_key), prefix, lower }
    }

    fn sign_message(&self, leaf_index: u32, message: &[u8]) -> Vec<u8> {
        [self.prefix.clone(), self.lower.sign_message(leaf_index, message)].concat()
    }
}

/// Returns one H5 tree for each hash family and `w`.
fn build_small_trees() -> Vec<Tree> {
    HashFamily::ALL
        .into_iter()
        .flat_map(|family| [1, 2, 4, 8].map(|w| Tree::new(family, 5, w)))
        .collect()
}
