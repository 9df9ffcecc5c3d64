//! Computes one-time public keys (RFC 8554 section 4.3) with one leaf per lane.

use alloc::vec::Vec;

use super::HashBatch;
use super::kernel::{Chain, Kernels, Lanes, MAX_LANE_COUNT, Secrecy};
use crate::hash::{D_PBLC, DERIVE_STEP, Node, encode_prefix};
use crate::{Backend, TreeParams, TreeSecret};

/// The number of leaves that are computed together. It divides the leaf count of every subtree.
const GROUP_LEN: usize = MAX_LANE_COUNT;

impl Backend {
    /// Returns the one-time public key (`K`) of each leaf of the subtree at `first_leaf`, and
    /// fills `checkpoints`.
    pub(crate) fn compute_ots_keys(
        self,
        secret: &TreeSecret,
        first_leaf: u32,
        mut checkpoints: Option<&mut CheckpointTable>,
    ) -> Vec<Node> {
        let (params, identifier) = (secret.params(), secret.identifier());
        let (family, node_len) = (params.hash(), params.hash().output_len());
        let kernel = Kernels::new(self, family).select(GROUP_LEN);
        let spacing_bits = checkpoints.as_ref().map_or(params.w(), |table| table.spacing_bits);
        let mut lanes = Lanes::new(Secrecy::Secret);
        let mut chain_ends: Vec<Node> = Vec::with_capacity(GROUP_LEN * params.chain_count());
        let mut batch = HashBatch::new(self, family);
        for group_start in (first_leaf..first_leaf + params.subtree_leaf_count()).step_by(GROUP_LEN)
        {
            for (chain, leaf_index) in lanes.iter_mut().zip(group_start..) {
                *chain = Chain::new(family, &identifier, leaf_index);
            }
            chain_ends.clear();
            for chain_index in 0..params.chain_count() as u16 {
                for chain in lanes.iter_mut() {
                    chain.restart(family, chain_index, DERIVE_STEP, secret.seed());
                }
                for _ in 0..1 << (params.w() - spacing_bits) {
                    for chains in lanes.chunks_mut(kernel.lane_count()) {
                        kernel.advance_chains(chains, 1 << spacing_bits);
                    }
                    if let Some(table) = &mut checkpoints {
                        table.values.extend(lanes.iter().map(Chain::get_value));
                    }
                }
                chain_ends.extend(lanes.iter().map(Chain::get_value));
            }
            for (lane, leaf_index) in (0..GROUP_LEN).zip(group_start..) {
                let ends = chain_ends[lane..].iter().step_by(GROUP_LEN).map(|end| &end[..node_len]);
                batch.push(&encode_prefix(&identifier, leaf_index, D_PBLC), ends);
            }
        }
        batch.finish().collect()
    }
}

/// The secret values of a subtree's chains after every 2^`spacing_bits` steps from the seed.
pub(crate) struct CheckpointTable {
    params: TreeParams,
    spacing_bits: u8,
    /// Indexed by (group of leaves, chain, checkpoint, leaf in the group): the order of computation.
    values: Vec<Node>,
}

impl CheckpointTable {
    pub(crate) fn new(params: TreeParams, spacing: u16) -> Self {
        let spacing_bits = spacing.min(1 << params.w()).next_power_of_two().ilog2() as u8;
        let chain_count = params.subtree_leaf_count() as usize * params.chain_count();
        // The exact capacity prevents a reallocation, which would leave secrets in freed memory.
        let values = Vec::with_capacity(chain_count << (params.w() - spacing_bits));
        Self { params, spacing_bits, values }
    }

    /// Returns the last checkpoint within `step_count` steps from the seed: its distance from the
    /// seed, and its value.
    #[inline]
    pub(crate) fn find_checkpoint(
        &self,
        leaf_index: u32,
        chain_index: usize,
        step_count: u16,
    ) -> Option<(u16, &Node)> {
        let checkpoint = usize::from(step_count >> self.spacing_bits).checked_sub(1)?;
        let leaf = (leaf_index & (self.params.subtree_leaf_count() - 1)) as usize;
        let chain = leaf / GROUP_LEN * self.params.chain_count() + chain_index;
        let row = (chain << (self.params.w() - self.spacing_bits)) + checkpoint;
        let distance = step_count >> self.spacing_bits << self.spacing_bits;
        Some((distance, &self.values[row * GROUP_LEN + leaf % GROUP_LEN]))
    }

    pub(crate) fn memory_len(&self) -> usize {
        size_of_val(self.values.as_slice())
    }
}

impl Drop for CheckpointTable {
    fn drop(&mut self) {
        // `Zeroize` on a slice stores one byte at a time; this form compiles to `memset`.
        self.values.as_flattened_mut().fill(0);
        zeroize::optimization_barrier(self.values.as_slice());
    }
}
