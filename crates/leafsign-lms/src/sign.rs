//! Deterministic LMS signing (RFC 8554 sections 4.5 and 5.4.1).

use alloc::vec::Vec;

use crate::backend::{ChainBatch, Secrecy, for_each_group};
use crate::hash::{DERIVE_STEP, append_bytes};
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
        let get_params = |job: &SignJob| job.secret.params();
        for_each_group(jobs, get_params, |family, indices| {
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
        let chain_count = indices.iter().map(|&index| jobs[index].secret.params().chain_count());
        let mut chains = ChainBatch::new(self, family, chain_count.sum(), Secrecy::Secret);
        for &index in indices {
            results[index] = jobs[index].start_signature(&mut chains);
        }
        // Every secret start value is overwritten here by a value that the signature publishes.
        let mut values = chains.finish();
        for &index in indices {
            if let Ok(signature) = &mut results[index] {
                jobs[index].finish_signature(&mut values, signature);
            }
        }
    }
}

impl SignJob<'_> {
    /// Returns the signature up to the randomizer, and appends the leaf's chains to `chains`.
    fn start_signature(&self, chains: &mut ChainBatch) -> Result<Vec<u8>, SignError> {
        self.check_inputs()?;
        let (params, leaf_index) = (self.secret.params(), self.leaf_index);
        let context = DigestContext::for_signing(self.secret, leaf_index);
        let digest = self
            .message
            .compute_digest(&context)
            .ok_or(SignError::DigestMismatch { leaf_index })?;
        let digits = &split_digits(params, &digest)[..params.chain_count()];
        let starts = digits.iter().enumerate().map(|(chain_index, &digit)| {
            let step_count = u16::from(digit) + 1;
            let (distance, value) = (self.subtree.checkpoints.as_ref())
                .and_then(|table| table.find_checkpoint(leaf_index, chain_index, step_count))
                .unwrap_or((0, self.secret.seed()));
            (
                DERIVE_STEP.wrapping_add(distance as u8),
                step_count - distance,
                &value[..params.hash().output_len()],
            )
        });
        chains.push_leaf(&self.secret.identifier(), leaf_index, starts);
        let mut signature = Vec::with_capacity(params.signature_len());
        signature.extend(leaf_index.to_be_bytes());
        signature.extend(params.ots_type().to_be_bytes());
        signature.extend_from_slice(context.get_randomizer());
        Ok(signature)
    }

    /// Appends the leaf's chain values, taken from `values`, and its authentication path.
    fn finish_signature<'a>(
        &self,
        values: impl Iterator<Item = &'a [u8]>,
        signature: &mut Vec<u8>,
    ) {
        let params = self.secret.params();
        values.take(params.chain_count()).for_each(|value| append_bytes(signature, value));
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
