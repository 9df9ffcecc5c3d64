//! Leaf uniqueness (P1) and retry identity (P3), in memory.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fmt::Debug;
use std::hash::Hash;

use super::{Violation, ViolationKind};
use crate::signature::{Certificate, Leaf, compute_fingerprint, split_signature};

/// Remembers the first use of each leaf and the first reply to each request.
///
/// `R` identifies a request: its team, key and request ID.
#[derive(Clone, Debug)]
pub struct LeafChecker<R> {
    leaves: HashMap<Leaf, (u64, R)>,
    replies: HashMap<R, (Leaf, u64)>,
}

impl<R> Default for LeafChecker<R> {
    fn default() -> Self {
        Self { leaves: HashMap::new(), replies: HashMap::new() }
    }
}

impl<R: Clone + Debug + Eq + Hash> LeafChecker<R> {
    /// Checks every level of an HSS signature against all earlier ones; it does not verify it.
    /// A reused leaf is reported in preference to a retry that differs.
    pub fn observe_signature(
        &mut self,
        request: &R,
        public_key: &[u8],
        message: &[u8],
        signature: &[u8],
    ) -> Result<(), Violation> {
        let split = split_signature(public_key, signature).ok_or_else(|| {
            ViolationKind::InvalidSignature.describe(format!("{request:?} got a malformed one"))
        })?;
        for certificate in &split.chain.certificates {
            self.observe_certificate(request, certificate)?;
        }
        let fingerprint = compute_fingerprint(split.bottom_signature, message);
        self.observe_leaf(request, split.bottom_leaf, fingerprint)?;
        self.observe_reply(request, split.bottom_leaf, fingerprint)
    }

    /// Fails if the certificate's leaf has made any other signature.
    pub fn observe_certificate(
        &mut self,
        request: &R,
        certificate: &Certificate,
    ) -> Result<(), Violation> {
        let fingerprint =
            compute_fingerprint(certificate.signature, certificate.subject_public_key);
        self.observe_leaf(request, certificate.leaf, fingerprint)
    }

    /// Fails if `leaf` has made a signature with another fingerprint.
    pub fn observe_leaf(
        &mut self,
        request: &R,
        leaf: Leaf,
        fingerprint: u64,
    ) -> Result<(), Violation> {
        let (first_fingerprint, first_request) =
            self.leaves.entry(leaf).or_insert_with(|| (fingerprint, request.clone()));
        if *first_fingerprint == fingerprint {
            return Ok(());
        }
        Err(ViolationKind::LeafReused.describe(format!(
            "{} made different signatures for {first_request:?} and {request:?}",
            format_leaf(leaf)
        )))
    }

    /// Fails if `request` has been answered with another leaf or fingerprint.
    pub fn observe_reply(
        &mut self,
        request: &R,
        leaf: Leaf,
        fingerprint: u64,
    ) -> Result<(), Violation> {
        match self.replies.entry(request.clone()) {
            Entry::Occupied(first) if *first.get() != (leaf, fingerprint) => {
                Err(ViolationKind::RetryDiffers.describe(format!(
                    "{request:?} got different signatures, from {} and {}",
                    format_leaf(first.get().0),
                    format_leaf(leaf)
                )))
            }
            entry => {
                entry.or_insert((leaf, fingerprint));
                Ok(())
            }
        }
    }
}

fn format_leaf(leaf: Leaf) -> String {
    format!("leaf {} of tree {}", leaf.index, hex::encode(leaf.tree_identifier))
}
