//! Schedules Winternitz chains of unequal length onto the lanes of a kernel.

use alloc::{vec, vec::Vec};

use super::kernel::{Chain, Kernels, Lanes, MAX_LANE_COUNT, Secrecy};
use crate::{Backend, HashFamily};

/// The most steps of one chain: its derivation from the seed, and 255 more.
const MAX_STEP_COUNT: usize = 256;

/// The remaining steps of a lane without a chain. Signed, because SSE2 has no unsigned minimum.
const IDLE: i16 = i16::MAX;

/// Chains of one hash family, each with its own number of steps to take.
pub(crate) struct ChainBatch {
    kernels: Kernels,
    secrecy: Secrecy,
    chains: Vec<Chain>,
    step_counts: Vec<u16>,
}

impl ChainBatch {
    /// `capacity` must cover every push: a reallocation would leave secrets in freed memory.
    pub(crate) fn new(
        backend: Backend,
        family: HashFamily,
        capacity: usize,
        secrecy: Secrecy,
    ) -> Self {
        let (chains, step_counts) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        Self { kernels: Kernels::new(backend, family), secrecy, chains, step_counts }
    }

    /// Adds the chains of one leaf in order, each as (first step, step count, start value).
    #[inline]
    pub(crate) fn push_leaf<'a>(
        &mut self,
        identifier: &[u8; 16],
        leaf_index: u32,
        starts: impl Iterator<Item = (u8, u16, &'a [u8])>,
    ) {
        let family = self.kernels.family;
        let template = Chain::new(family, identifier, leaf_index);
        for (chain_index, (step, step_count, value)) in (0..).zip(starts) {
            self.chains.push_mut(template).restart(family, chain_index, step, value);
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
        let mut lanes = Lanes::new(self.secrecy);
        let mut chain_indices = [0; MAX_LANE_COUNT];
        let mut remaining_steps = [IDLE; MAX_LANE_COUNT];
        // Lanes below `active_count` are active, or are in the bit set `finished`.
        let mut active_count = lane_count.min(pending.len());
        let mut finished = ((1u64 << active_count) - 1) as u32;
        while active_count > 0 {
            for lane in list_bits_descending(finished) {
                if let Some(index) = pending.next() {
                    lanes[lane] = self.chains[index as usize];
                    chain_indices[lane] = index;
                    remaining_steps[lane] = self.step_counts[index as usize] as i16;
                } else {
                    // Active lanes stay contiguous, so that the last few run on a narrower kernel.
                    active_count -= 1;
                    lanes[lane] = lanes[active_count];
                    chain_indices[lane] = chain_indices[active_count];
                    remaining_steps[lane] = remaining_steps[active_count];
                    remaining_steps[active_count] = IDLE;
                }
            }
            if active_count > 0 {
                let step_count;
                (step_count, finished) = subtract_minimum(&mut remaining_steps);
                self.kernels.select(active_count).advance_chains(&mut *lanes, step_count);
                for lane in list_bits_descending(finished) {
                    self.chains[chain_indices[lane] as usize] = lanes[lane];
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

/// Subtracts the smallest count from every active lane. Returns it, and the set of lanes at zero.
fn subtract_minimum(remaining_steps: &mut [i16; MAX_LANE_COUNT]) -> (u32, u32) {
    let minimum = remaining_steps.iter().fold(IDLE, |minimum, &count| minimum.min(count));
    let mut finished = 0;
    for (lane, count) in remaining_steps.iter_mut().enumerate() {
        finished |= u32::from(*count == minimum) << lane;
        *count -= if *count == IDLE { 0 } else { minimum };
    }
    (minimum as u32, finished)
}

fn list_bits_descending(mut bits: u32) -> impl Iterator<Item = usize> {
    core::iter::from_fn(move || {
        let index = bits.checked_ilog2()?;
        bits ^= 1 << index;
        Some(index as usize)
    })
}

/// Returns the indices of the nonzero `step_counts` in descending order of count (counting sort).
fn sort_longest_first(step_counts: &[u16]) -> Vec<u32> {
    let longest = step_counts.iter().fold(0, |longest, &count| longest.max(count));
    let offsets = &mut [0u32; MAX_STEP_COUNT + 1][..=usize::from(longest)];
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
