//! Schedules Winternitz chains of unequal length onto the lanes of a kernel.

use alloc::{vec, vec::Vec};

use super::kernel::{Chain, Kernels, MAX_LANE_COUNT, SecretLanes};
use crate::hash::Node;
use crate::{Backend, HashFamily};

/// The most steps of one chain: its derivation from the seed, and 255 more.
const MAX_STEP_COUNT: usize = 256;

/// Chains of one hash family, each with its own number of steps to take.
pub(crate) struct ChainBatch {
    kernels: Kernels,
    chains: Vec<Chain>,
    step_counts: Vec<u16>,
}

impl ChainBatch {
    /// `capacity` must cover every push: a reallocation would leave secrets in freed memory.
    pub(crate) fn new(backend: Backend, family: HashFamily, capacity: usize) -> Self {
        let (chains, step_counts) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        Self { kernels: Kernels::new(backend, family), chains, step_counts }
    }

    /// Adds the chains of one leaf in order, each as (first step, step count, start value).
    #[inline]
    pub(crate) fn push_leaf(
        &mut self,
        identifier: &[u8; 16],
        leaf_index: u32,
        starts: impl Iterator<Item = (u8, u16, Node)>,
    ) {
        let family = self.kernels.family;
        let template = Chain::new(family, identifier, leaf_index);
        for (chain_index, (step, step_count, value)) in (0..).zip(starts) {
            self.chains.push_mut(template).restart(family, chain_index, step, &value);
            self.step_counts.push(step_count);
        }
    }

    /// Runs every chain to its last step, and returns the values in the order of the pushes.
    ///
    /// The longest chains start first, and a lane that finishes takes the next chain. In a large
    /// batch neighbors in that order have equal lengths, so all lanes finish together.
    pub(crate) fn finish(&mut self) -> impl Iterator<Item = &[u8]> {
        let order = sort_longest_first(&self.step_counts);
        let lane_count = self.choose_lane_count(&order);
        let mut pending = order.into_iter();
        let mut lanes = SecretLanes::new();
        // Per lane: the index of its chain, and the value of `elapsed_steps` at which it ends.
        let (mut indices, mut deadlines) = ([0; MAX_LANE_COUNT], [0; MAX_LANE_COUNT]);
        let (mut active_count, mut elapsed_steps) = (0, 0u32);
        loop {
            for index in pending.by_ref().take(lane_count - active_count) {
                lanes[active_count] = self.chains[index as usize];
                indices[active_count] = index;
                deadlines[active_count] =
                    elapsed_steps + u32::from(self.step_counts[index as usize]);
                active_count += 1;
            }
            let Some(&deadline) = deadlines[..active_count].iter().min() else { break };
            self.kernels.select(active_count).advance_chains(&mut *lanes, deadline - elapsed_steps);
            elapsed_steps = deadline;
            // Active lanes stay contiguous, so that the last few run on a narrower kernel.
            for lane in (0..active_count).rev() {
                if deadlines[lane] == deadline {
                    self.chains[indices[lane] as usize] = lanes[lane];
                    active_count -= 1;
                    lanes[lane] = lanes[active_count];
                    indices[lane] = indices[active_count];
                    deadlines[lane] = deadlines[active_count];
                }
            }
        }
        let node_len = self.kernels.family.output_len();
        self.chains.iter().map(move |chain| &chain.get_value()[..node_len])
    }

    /// The longest chain bounds the time, so lanes beyond total / longest would mostly be idle.
    fn choose_lane_count(&self, order: &[u32]) -> usize {
        let total_steps: usize = self.step_counts.iter().map(|&count| usize::from(count)).sum();
        let longest = order.first().map_or(1, |&index| self.step_counts[index as usize]);
        self.kernels.select(total_steps * 2 / 3 / usize::from(longest)).lane_count()
    }
}

/// Returns the indices of the nonzero `step_counts` in descending order of count (counting sort).
fn sort_longest_first(step_counts: &[u16]) -> Vec<u32> {
    let mut offsets = [0u32; MAX_STEP_COUNT + 1];
    step_counts.iter().for_each(|&count| offsets[usize::from(count)] += 1);
    let mut next_offset = 0;
    for offset in offsets.iter_mut().rev() {
        next_offset += core::mem::replace(offset, next_offset);
    }
    let nonzero_count = offsets[0] as usize;
    let mut order = vec![0; step_counts.len()];
    for (index, &count) in (0..).zip(step_counts) {
        let offset = &mut offsets[usize::from(count)];
        order[*offset as usize] = index;
        *offset += 1;
    }
    order.truncate(nonzero_count);
    order
}
