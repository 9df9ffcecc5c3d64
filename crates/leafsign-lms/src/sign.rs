//! Deterministic LMS signing (RFC 8554 sections 4.5 and 5.4.1).

use alloc::vec::Vec;

use crate::backend::Chain;
use crate::hash::{DERIVE_STEP, encode_prefix};
use crate::message::{DigestContext, split_digits};
use crate::{Backend, Checkpoints, HashFamily, Message, SignError, Subtree, TreeSecret};
use crate::{TreeSummary, verify_lms};

/// Signs `message` with one leaf, and returns the verified bare LMS signature.
///
/// It recomputes the leaf's subtree; use [`sign_batch`] to sign with many leaves.
pub fn sign_message(
    secret: &TreeSecret,
    summary: &TreeSummary,
    leaf_index: u32,
    message: &[u8],
) -> Result<Vec<u8>, SignError> {
    let leaf_count = secret.params().leaf_count();
    if u64::from(leaf_index) >= leaf_count {
        return Err(SignError::LeafOutOfRange { leaf_index, leaf_count });
    }
    let subtree_index = leaf_index >> secret.params().subtree_height();
    let subtree = &Subtree::compute(secret, subtree_index, Checkpoints::None);
    let job = SignJob { secret, summary, subtree, leaf_index, message: message.into() };
    let signature = sign_batch(&[job]).swap_remove(0)?;
    verify_lms(&summary.public_key(), message, &signature).map_err(SignError::SelfVerification)?;
    Ok(signature)
}

/// Returns one bare LMS signature per job. Jobs may differ in tree and parameter set.
///
/// The signatures are not verified: pass them to [`crate::verify_batch`] before releasing them.
pub fn sign_batch(jobs: &[SignJob]) -> Vec<Result<Vec<u8>, SignError>> {
    Backend::detect().sign_batch(jobs)
}

/// The inputs of one signature.
#[derive(Clone, Copy, Debug)]
pub struct SignJob<'a> {
    /// The private key of the tree.
    pub secret: &'a TreeSecret,
    /// The summary of the same tree.
    pub summary: &'a TreeSummary,
    /// The subtree that contains the leaf.
    pub subtree: &'a Subtree,
    /// The index of the leaf within the tree.
    pub leaf_index: u32,
    /// The only message that this leaf ever signs.
    pub message: Message<'a>,
}

impl Backend {
    /// [`sign_batch`] on this back end.
    pub fn sign_batch(self, jobs: &[SignJob]) -> Vec<Result<Vec<u8>, SignError>> {
        let mut results = alloc::vec![Ok(Vec::new()); jobs.len()];
        let get_family = |job: &SignJob| job.secret.params().hash();
        crate::backend::for_each_group(jobs, get_family, |family, indices| {
            self.sign_group(family, jobs, indices, &mut results);
        });
        results
    }

    fn sign_group(
        self,
        family: HashFamily,
        jobs: &[SignJob],
        indices: &[usize],
        results: &mut [Result<Vec<u8>, SignError>],
    ) {
        // The exact capacity prevents a reallocation, which would leave secrets in freed memory.
        let chain_count = indices.iter().map(|&index| jobs[index].secret.params().chain_count());
        let mut chains = Vec::with_capacity(chain_count.sum());
        for &index in indices {
            results[index] = jobs[index].start_signature(&mut chains);
        }
        // Every secret start value is overwritten here by a value that the signature publishes.
        self.advance_chains(family, &mut chains);
        let mut chains = chains.iter();
        for &index in indices {
            if let Ok(signature) = &mut results[index] {
                jobs[index].finish_signature(&mut chains, signature);
            }
        }
    }
}

impl SignJob<'_> {
    /// Returns the signature up to the randomizer, and appends the leaf's chains to `chains`.
    fn start_signature(&self, chains: &mut Vec<Chain>) -> Result<Vec<u8>, SignError> {
        self.check_inputs()?;
        let (params, leaf_index) = (self.secret.params(), self.leaf_index);
        let context = DigestContext::for_signing(self.secret, leaf_index);
        let digest = self
            .message
            .compute_digest(&context)
            .ok_or(SignError::DigestMismatch { leaf_index })?;
        for (chain_index, digit) in (0..).zip(split_digits(params, &digest)) {
            let prefix = encode_prefix(&self.secret.identifier(), leaf_index, chain_index);
            chains.push(match &self.subtree.checkpoints {
                Some(table) => {
                    let (step, value) = table.find_checkpoint(leaf_index, chain_index, digit);
                    Chain::new(prefix, step, (digit - step).into(), value)
                }
                None => Chain::new(prefix, DERIVE_STEP, u16::from(digit) + 1, *self.secret.seed()),
            });
        }
        let mut signature = Vec::with_capacity(params.signature_len());
        signature.extend(leaf_index.to_be_bytes());
        signature.extend(params.ots_type().to_be_bytes());
        signature.extend_from_slice(context.get_randomizer());
        Ok(signature)
    }

    /// Appends the leaf's chain values, taken from `chains`, and its authentication path.
    fn finish_signature(&self, chains: &mut core::slice::Iter<Chain>, signature: &mut Vec<u8>) {
        let params = self.secret.params();
        for chain in chains.take(params.chain_count()) {
            signature.extend_from_slice(&chain.value[..params.hash().output_len()]);
        }
        signature.extend(params.lms_type().to_be_bytes());
        self.subtree.tree.append_path(self.leaf_index % params.subtree_leaf_count(), signature);
        self.summary.tree.append_path(self.subtree.index(), signature);
    }

    fn check_inputs(&self) -> Result<(), SignError> {
        let (params, identifier) = (self.secret.params(), self.secret.identifier());
        let (leaf_index, subtree_index) = (self.leaf_index, self.subtree.index());
        if ![&self.summary.tree, &self.subtree.tree]
            .iter()
            .all(|t| t.is_part_of(params, identifier))
        {
            return Err(SignError::TreeMismatch);
        }
        if leaf_index >> params.subtree_height() != subtree_index {
            return Err(SignError::LeafOutsideSubtree { leaf_index, subtree_index });
        }
        if !self.summary.matches(self.subtree) {
            return Err(SignError::SubtreeMismatch { subtree_index });
        }
        Ok(())
    }
}
