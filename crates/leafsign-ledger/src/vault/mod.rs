//! Every operation on a master seed. A hardware security module would replace this module.
//!
//! The functions on seeds hash or decrypt, so they run off the event loop.

mod generation;
mod tickets;
mod wrapping;

use std::fmt;
use std::sync::Arc;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::hmac;
use bytes::Bytes;
use leafsign_lms::{KeyParams, TreeSecret, TreeSummary, encode_hss_public_key, sign_message};
use leafsign_protocol::is_mutant;
use leafsign_protocol::signer::{MarkTag, TaggedMark};
use leafsign_protocol::{Mark, encode};
use parking_lot::RwLock;
use zeroize::Zeroizing;

pub use self::generation::{GeneratedKey, KeyOrigin, KeySource, PartialKey};
use self::wrapping::WrappingKey;
use crate::ReplicaError;
use crate::state::{CertificateHash, KeyIdentity};

/// The keys that wrap master seeds. They are in no data directory and no backup.
///
/// The keys that authenticate store objects, marks and tickets derive from the first one, so they are permanent.
#[derive(Clone)]
pub struct KeyEncryptionKey {
    /// Oldest first. A running replica only appends to it.
    wrapping_keys: Arc<RwLock<Vec<WrappingKey>>>,
    record_key: hmac::Key,
    mark_key: hmac::Key,
    ticket_key: hmac::Key,
}

impl KeyEncryptionKey {
    pub fn new(key_bytes: &[u8; 32]) -> Self {
        let derive_key = |label: &[u8]| {
            let secret = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key_bytes), label);
            hmac::Key::new(hmac::HMAC_SHA256, secret.as_ref())
        };
        Self {
            wrapping_keys: Arc::new(vec![WrappingKey::new(key_bytes, None)].into()),
            record_key: derive_key(b"leafsign reservation record"),
            mark_key: derive_key(b"leafsign mark"),
            ticket_key: derive_key(b"leafsign login ticket"),
        }
    }

    /// `keys` has at least one key, oldest first.
    pub fn from_keys(keys: &[[u8; 32]]) -> Self {
        let key = Self::new(&keys[0]);
        assert!(key.extend_keys(keys), "`keys` starts with its first key");
        key
    }

    /// Lets a simulator read what a replica has written to a store.
    #[cfg(feature = "simulation")]
    pub fn decode_object(
        &self,
        name: crate::reservations::ObjectName,
        bytes: &[u8],
    ) -> crate::reservations::Content {
        crate::reservations::Content::decode(name, bytes, self.get_record_key())
    }

    /// Returns the key that authenticates the records in the reservation stores.
    pub(crate) fn get_record_key(&self) -> &hmac::Key {
        &self.record_key
    }

    /// Returns the tag with which a signer can later prove that `mark` was committed.
    pub(crate) fn compute_mark_tag(&self, mark: &Mark) -> MarkTag {
        let tag = hmac::sign(&self.mark_key, &encode(mark));
        MarkTag(*tag.as_ref().first_chunk().expect("an HMAC has 32 bytes"))
    }

    pub(crate) fn is_authentic(&self, TaggedMark { mark, tag }: &TaggedMark) -> bool {
        verify_slices_are_equal(&self.compute_mark_tag(mark).0, &tag.0).is_ok()
    }

    /// Returns the secret of a tree that signs messages; never the top tree of a two-level key.
    pub(crate) fn derive_signing_tree(
        &self,
        key: &KeyIdentity,
        tree_index: u32,
    ) -> Result<TreeSecret, ReplicaError> {
        let top_secret = self.unwrap_top_secret(key)?;
        Ok(match key.params.lower() {
            Some(lower) => top_secret.derive_child(tree_index, lower),
            None => top_secret,
        })
    }

    /// Signs the root of a committed summary with top leaf `tree_index`, and verifies the result (I5).
    pub(crate) fn certify_tree(
        &self,
        key: &KeyIdentity,
        top_nodes: &[u8],
        tree_index: u32,
        lower_nodes: &[u8],
    ) -> Result<Bytes, ReplicaError> {
        self.sign_root(key, top_nodes, tree_index, lower_nodes).map(Bytes::from)
    }

    /// Returns the certificate of `lower_nodes` only if it has `expected_hash`, and so is the logged one.
    /// Any other would be its top leaf's second signature, so it is zeroized here (I5).
    pub(crate) fn recompute_certificate(
        &self,
        key: &KeyIdentity,
        top_nodes: &[u8],
        tree_index: u32,
        lower_nodes: &[u8],
        expected_hash: CertificateHash,
    ) -> Option<Bytes> {
        let certificate =
            Zeroizing::new(self.sign_root(key, top_nodes, tree_index, lower_nodes).ok()?);
        let is_logged = CertificateHash::from_certificate(&certificate) == expected_hash;
        (is_logged || is_mutant!(ReleasesAnyRecomputedCertificate))
            .then(|| Bytes::copy_from_slice(&certificate))
    }

    fn sign_root(
        &self,
        key: &KeyIdentity,
        top_nodes: &[u8],
        tree_index: u32,
        lower_nodes: &[u8],
    ) -> Result<Vec<u8>, ReplicaError> {
        let top_secret = self.unwrap_top_secret(key)?;
        let top_summary = parse_summary(&top_secret, top_nodes)?;
        let lower_summary =
            parse_summary(&top_secret.derive_child(tree_index, key.params.bottom()), lower_nodes)?;
        sign_message(&top_secret, &top_summary, tree_index, &lower_summary.public_key()).map_err(
            |error| {
                ReplicaError::Inconsistent(format!("cannot certify tree {tree_index}: {error}"))
            },
        )
    }

    /// Returns whether `key` unwraps, `top_nodes` are the summary of its public key, and its seed
    /// yields the first subtree of that summary. Without `top_nodes` it computes the whole tree.
    pub(crate) fn matches_public_key(&self, key: &KeyIdentity, top_nodes: Option<&[u8]>) -> bool {
        let Some(top_nodes) = top_nodes else { return self.compute_top_nodes(key).is_some() };
        let Ok(secret) = self.unwrap_top_secret(key) else { return false };
        parse_summary(&secret, top_nodes).is_ok_and(|summary| {
            has_public_key(key, &summary)
                && top_nodes.starts_with(&secret.compute_subtree_roots(0..1))
        })
    }

    /// Computes the top tree's summary from the seed. Returns `None` unless it has the key's public key.
    pub(crate) fn compute_top_nodes(&self, key: &KeyIdentity) -> Option<Vec<u8>> {
        let summary = TreeSummary::build(&self.unwrap_top_secret(key).ok()?);
        has_public_key(key, &summary).then(|| summary.nodes().to_vec())
    }

    fn unwrap_top_secret(&self, key: &KeyIdentity) -> Result<TreeSecret, ReplicaError> {
        let secret = self.unwrap_secret((key.params, &key.public_key), &key.wrapped_seed)?;
        Ok(parse_top_secret(key.params, &secret))
    }
}

impl fmt::Debug for KeyEncryptionKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("KeyEncryptionKey").finish_non_exhaustive()
    }
}

fn has_public_key(key: &KeyIdentity, top_summary: &TreeSummary) -> bool {
    encode_hss_public_key(key.params.level_count(), &top_summary.public_key()) == key.public_key
}

fn parse_top_secret(params: KeyParams, secret: &[u8]) -> TreeSecret {
    let (identifier, seed) =
        secret.split_first_chunk().expect("a top secret starts with an identifier");
    TreeSecret::new(
        params.top(),
        *identifier,
        seed.try_into().expect("a top secret ends with a seed"),
    )
}

fn parse_summary(secret: &TreeSecret, nodes: &[u8]) -> Result<TreeSummary, ReplicaError> {
    TreeSummary::from_nodes(secret.params(), secret.identifier().to_owned(), nodes)
        .map_err(|error| ReplicaError::Inconsistent(format!("stored tree summary: {error}")))
}
