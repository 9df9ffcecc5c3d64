//! Hash back ends.

use alloc::{vec, vec::Vec};

use zeroize::Zeroizing;

use crate::hash::{D_PBLC, DERIVE_STEP, Hasher, Node, PREFIX_LEN, encode_prefix, hash_parts};
use crate::{HashFamily, TreeParams, TreeSecret};

/// A hash implementation that this CPU supports.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Backend(());

impl Backend {
    /// Returns the fastest back end.
    pub fn detect() -> Self {
        Self(())
    }

    /// Returns the name of the back end.
    pub fn as_str(self) -> &'static str {
        "portable"
    }

    pub(crate) fn advance_chains(self, family: HashFamily, chains: &mut [Chain]) {
        for chain in chains {
            for offset in 0..chain.step_count {
                let step = chain.step.wrapping_add(offset as u8);
                let value = &chain.value[..family.output_len()];
                chain.value = hash_parts(family, &[&chain.prefix, &[step], value]);
            }
        }
    }

    pub(crate) fn compute_ots_keys(
        self,
        secret: &TreeSecret,
        first_leaf: u32,
        mut checkpoints: Option<&mut CheckpointTable>,
    ) -> Vec<Node> {
        let (params, family) = (secret.params(), secret.params().hash());
        let node_len = family.output_len();
        let compute_key = |leaf_index| {
            let mut hasher = Hasher::new(family);
            hasher.update(&encode_prefix(&secret.identifier(), leaf_index, D_PBLC));
            for chain_index in 0..params.chain_count() as u16 {
                let prefix = encode_prefix(&secret.identifier(), leaf_index, chain_index);
                let mut value = *secret.seed();
                for digit in 0..=params.max_digit() {
                    let step = DERIVE_STEP.wrapping_add(digit);
                    value = hash_parts(family, &[&prefix, &[step], &value[..node_len]]);
                    if let Some(table) = &mut checkpoints
                        && digit.trailing_zeros() >= table.spacing_bits
                    {
                        let index = table.compute_index(leaf_index, chain_index, digit);
                        table.values[index] = value;
                    }
                }
                hasher.update(&value[..node_len]);
            }
            hasher.finish()
        };
        (first_leaf..first_leaf + params.subtree_leaf_count()).map(compute_key).collect()
    }
}

pub(crate) fn for_each_group<T>(
    items: &[T],
    get_family: impl Fn(&T) -> HashFamily,
    mut process_group: impl FnMut(HashFamily, &[usize]),
) {
    for family in HashFamily::ALL {
        let indices: Vec<_> =
            (0..items.len()).filter(|&i| get_family(&items[i]) == family).collect();
        indices.chunks(64).for_each(|group| process_group(family, group));
    }
}

pub(crate) struct Chain {
    prefix: [u8; PREFIX_LEN],
    step: u8,
    step_count: u16,
    pub(crate) value: Node,
}

impl Chain {
    pub(crate) fn new(prefix: [u8; PREFIX_LEN], step: u8, step_count: u16, value: Node) -> Self {
        Self { prefix, step, step_count, value }
    }
}

pub(crate) struct HashBatch {
    family: HashFamily,
    outputs: Vec<Node>,
}

impl HashBatch {
    pub(crate) fn new(_backend: Backend, family: HashFamily) -> Self {
        Self { family, outputs: Vec::new() }
    }

    pub(crate) fn push<'a>(&mut self, prefix: &[u8], parts: impl IntoIterator<Item = &'a [u8]>) {
        let mut hasher = Hasher::new(self.family);
        hasher.update(prefix);
        parts.into_iter().for_each(|part| hasher.update(part));
        self.outputs.push(hasher.finish());
    }

    pub(crate) fn finish(&mut self) -> Vec<Node> {
        core::mem::take(&mut self.outputs)
    }
}

pub(crate) struct CheckpointTable {
    params: TreeParams,
    spacing_bits: u32,
    values: Zeroizing<Vec<Node>>,
}

impl CheckpointTable {
    pub(crate) fn new(params: TreeParams, spacing: u16) -> Self {
        let spacing_bits = spacing.min(1 << params.w()).next_power_of_two().ilog2();
        let chain_count = params.subtree_leaf_count() as usize * params.chain_count();
        let values = vec![[0; 32]; chain_count << params.w() >> spacing_bits].into();
        Self { params, spacing_bits, values }
    }

    pub(crate) fn find_checkpoint(
        &self,
        leaf_index: u32,
        chain_index: u16,
        digit: u8,
    ) -> (u8, Node) {
        let step = (u32::from(digit) >> self.spacing_bits << self.spacing_bits) as u8;
        (step, self.values[self.compute_index(leaf_index, chain_index, digit)])
    }

    pub(crate) fn memory_len(&self) -> usize {
        size_of_val(self.values.as_slice())
    }

    fn compute_index(&self, leaf_index: u32, chain_index: u16, digit: u8) -> usize {
        let leaf = (leaf_index % self.params.subtree_leaf_count()) as usize;
        let chain = leaf * self.params.chain_count() + usize::from(chain_index);
        ((chain << self.params.w()) + usize::from(digit)) >> self.spacing_bits
    }
}
