//! Draws or imports a master seed, and builds the top tree and the first signing tree. A tall tree takes
//! minutes, so the work is divided into steps, between which it can be dropped.

use std::fmt;

use aws_lc_rs::hkdf::{HKDF_SHA384, Salt};
use bytes::Bytes;
use leafsign_lms::{KeyParams, TreeSecret, encode_hss_public_key};
use leafsign_protocol::key_import::KeyImport;
use leafsign_protocol::signer::has_stored_leaves;
use leafsign_protocol::{KeyId, Mark, encode};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::wrapping::hash_public_key;
use super::{KeyEncryptionKey, parse_summary, parse_top_secret};
use crate::state::{SliceLayout, TreeSlice, TreeUpload};

/// An identifier and a seed.
const SECRET_LEN: usize = 16 + 32;
/// Leaves of one step: as many as the tallest tree with stored leaves has.
const STEP_LEAF_COUNT: u32 = 1 << 15;

/// What distinguishes a request for a key from every other, in any history.
#[derive(Clone, Debug, Serialize)]
pub struct KeyOrigin {
    pub name: String,
    pub params: KeyParams,
    /// An entry that was committed after the request arrived. Its hash covers the whole history.
    pub mark: Mark,
}

/// Where the master seed of a new key comes from.
#[derive(Clone, Debug)]
pub enum KeySource {
    Random(KeyOrigin),
    Imported(KeyParams, Box<KeyImport>),
}

/// A new key whose trees are being built.
#[derive(Clone)]
pub struct PartialKey {
    params: KeyParams,
    secret: Zeroizing<[u8; SECRET_LEN]>,
    /// Top first.
    trees: Vec<PartialTree>,
}

/// A new key with its first trees, before the leader has accepted it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GeneratedKey {
    pub(crate) id: KeyId,
    pub(crate) public_key: Bytes,
    pub(crate) wrapped_seed: Bytes,
    /// An encoded [`TreeUpload`].
    pub(crate) upload: Bytes,
}

#[derive(Clone)]
struct PartialTree {
    secret: TreeSecret,
    /// Whether `nodes` are leaf hashes rather than the roots of subtrees.
    has_leaves: bool,
    subtree_count: u32,
    nodes: Vec<u8>,
}

impl PartialKey {
    /// A VM repeats its random bytes after a revert, so they give the seed only its secrecy. Its
    /// uniqueness, and that of the identifier, come from `origin`.
    pub(crate) fn new(origin: &KeyOrigin, fill_random: &dyn Fn(&mut [u8])) -> Self {
        let mut secret = Zeroizing::new([0; SECRET_LEN]);
        fill_random(&mut *secret);
        Salt::new(HKDF_SHA384, b"leafsign master seed")
            .extract(&*secret)
            .expand(&[&encode(origin)], HKDF_SHA384)
            .and_then(|output| output.fill(&mut *secret))
            .expect("SHA-384 has 48 bytes");
        let params = origin.params;
        let top_secret = parse_top_secret(params, &*secret);
        let lower_secret = params.lower().map(|lower| top_secret.derive_child(0, lower));
        let mut trees = vec![PartialTree::new(top_secret, params.lower().is_none())];
        trees.extend(lower_secret.map(|secret| PartialTree::new(secret, true)));
        Self { params, secret, trees }
    }

    /// Builds only the top tree. The leader chooses the first lower tree, and the signers build it.
    pub(crate) fn from_import(params: KeyParams, import: &KeyImport) -> Self {
        let identifier = import.parse_identifier(params).expect("the request was checked");
        let mut secret = Zeroizing::new([0; SECRET_LEN]);
        secret[..identifier.len()].copy_from_slice(&identifier);
        secret[identifier.len()..].copy_from_slice(&*import.seed);
        let tree = PartialTree::new(parse_top_secret(params, &*secret), params.lower().is_none());
        Self { params, secret, trees: vec![tree] }
    }

    /// Returns the leaves that are built, and those that the key needs.
    pub(crate) fn get_progress(&self) -> (u64, u64) {
        self.trees.iter().fold((0, 0), |(built_count, total_count), tree| {
            let params = tree.secret.params();
            let count_leaves = |count: u32| u64::from(count * params.subtree_leaf_count());
            (
                built_count + count_leaves(tree.subtree_count),
                total_count + count_leaves(params.subtree_count()),
            )
        })
    }

    /// Takes one step, and returns whether the trees are complete.
    pub(crate) fn build_leaves(&mut self, is_parallel: bool) -> bool {
        if let Some(tree) = self.trees.iter_mut().find(|tree| !tree.is_complete()) {
            tree.build_leaves(is_parallel);
        }
        self.trees.iter().all(PartialTree::is_complete)
    }
}

impl fmt::Debug for PartialKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PartialKey").field("params", &self.params).finish_non_exhaustive()
    }
}

impl PartialTree {
    fn new(secret: TreeSecret, signs_messages: bool) -> Self {
        let has_leaves = signs_messages && has_stored_leaves(secret.params());
        Self { secret, has_leaves, subtree_count: 0, nodes: Vec::new() }
    }

    fn is_complete(&self) -> bool {
        self.subtree_count == self.secret.params().subtree_count()
    }

    fn build_leaves(&mut self, is_parallel: bool) {
        let (secret, params) = (&self.secret, self.secret.params());
        let end = self.subtree_count + STEP_LEAF_COUNT / params.subtree_leaf_count();
        let subtrees = self.subtree_count..end.min(params.subtree_count());
        self.subtree_count = subtrees.end;
        let compute_root = |index| secret.compute_subtree_roots(index..index + 1);
        self.nodes.extend(match (self.has_leaves, is_parallel) {
            (true, true) => secret.compute_leaf_hashes_parallel(),
            (true, false) => secret.compute_leaf_hashes(),
            (false, true) => subtrees.into_par_iter().flat_map_iter(compute_root).collect(),
            (false, false) => secret.compute_subtree_roots(subtrees),
        });
    }

    fn create_slices(&self) -> Vec<TreeSlice> {
        if !self.has_leaves {
            let subtree_roots = Bytes::copy_from_slice(&self.nodes);
            return vec![TreeSlice { subtree_roots, leaf_hashes: Bytes::new() }];
        }
        let layout = SliceLayout(self.secret.params());
        let create_slice = |(index, nodes)| {
            layout.create_slice(self.secret.identifier(), index, Bytes::copy_from_slice(nodes))
        };
        (0..).zip(self.nodes.chunks(layout.get_nodes_len())).map(create_slice).collect()
    }
}

impl KeyEncryptionKey {
    /// Wraps the seed of `key`, whose trees are complete, with the first key, which every replica has.
    /// After a rotation the leader wraps it again, before it reaches a disk.
    pub(crate) fn finish_key(&self, key: &PartialKey) -> GeneratedKey {
        let PartialKey { params, secret, trees } = key;
        let signing_tree = trees.get(params.level_count() as usize - 1);
        let slices = signing_tree.map(PartialTree::create_slices).unwrap_or_default();
        let top_slices = trees[0].create_slices();
        let roots: Vec<_> = top_slices.iter().map(|slice| &slice.subtree_roots[..]).collect();
        let top_summary =
            parse_summary(&trees[0].secret, &roots.concat()).expect("the top tree is complete");
        let public_key =
            Bytes::from(encode_hss_public_key(params.level_count(), &top_summary.public_key()));

        let id = *hash_public_key(&public_key).first_chunk().expect("a digest has 32 bytes");
        let wrapped_seed =
            self.wrapping_keys.read()[0].wrap_secret((*params, &public_key), &**secret);
        let top_summary_nodes =
            params.lower().map_or_else(Bytes::new, |_| top_summary.nodes().to_vec().into());
        GeneratedKey {
            id: KeyId(u64::from_le_bytes(id)),
            public_key,
            wrapped_seed,
            upload: encode(&TreeUpload { top_summary_nodes, slices }),
        }
    }
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::aead::NONCE_LEN;
    use leafsign_lms::TreeSummary;

    use super::*;

    fn create_origin(name: &str, params: &str, hash_byte: u8) -> KeyOrigin {
        let mark = Mark { position: Default::default(), hash: [hash_byte; 16] };
        KeyOrigin {
            name: name.into(),
            params: KeyParams::parse(params, Default::default()).unwrap(),
            mark,
        }
    }

    #[test]
    fn shares_nothing_between_keys_whose_origin_or_random_bytes_differ() {
        let inputs = [
            (create_origin("a", "h5w1", 0), 7),
            (create_origin("b", "h5w1", 0), 7),
            (create_origin("a", "h5w2", 0), 7),
            (create_origin("a", "h5w1", 1), 7),
            (create_origin("a", "h5w1", 0), 8),
        ];
        let mut values = std::collections::BTreeSet::new();
        for (origin, random_byte) in inputs {
            let mut key = PartialKey::new(&origin, &|bytes| bytes.fill(random_byte));
            assert!(key.build_leaves(false));
            let generated = KeyEncryptionKey::new(&[0; 32]).finish_key(&key);
            let (identifier, seed) = key.secret.split_at(16);
            for value in [
                identifier,
                seed,
                &generated.wrapped_seed[..NONCE_LEN],
                &generated.id.0.to_le_bytes(),
            ] {
                assert!(values.insert(value.to_vec()), "{origin:?} repeats {value:?}");
            }
        }
    }

    #[test]
    fn builds_a_tall_tree_in_steps() {
        let fill_random = |bytes: &mut [u8]| bytes.fill(7);
        let mut key = PartialKey::new(&create_origin("key", "h20w1/h5w1", 0), &fill_random);
        assert!(!key.build_leaves(true));
        assert_eq!(key.get_progress(), (1 << 15, (1 << 20) + 32));
        while !key.build_leaves(true) {}
        let generated = KeyEncryptionKey::new(&[0; 32]).finish_key(&key);
        let summary = TreeSummary::build_parallel(&key.trees[0].secret);
        assert_eq!(generated.public_key, encode_hss_public_key(2, &summary.public_key()));
    }
}
