//! Single-lane kernels for every CPU. The sha2 crate uses SHA instructions where they exist.

use sha2::block_api::compress256;

use super::keccak::{self, KeccakWords};
use super::{Chain, Inputs, Kernel, SHA256_IV, STEP_OFFSET, VALUE_OFFSET};
use crate::hash::Node;

pub(super) const fn make_sha256_kernel<const N: usize>() -> Kernel {
    Kernel { lane_count: 1, advance_chains: advance_sha256::<N>, hash_inputs: hash_sha256 }
}

pub(super) const fn make_shake_kernel<const N: usize>() -> Kernel {
    Kernel {
        lane_count: 1,
        advance_chains: |chains, step_count| {
            keccak::advance_chains::<_, 1, N>(0, chains, step_count)
        },
        hash_inputs: |inputs, outputs| keccak::hash_inputs::<_, 1>(0, inputs, outputs),
    }
}

fn advance_sha256<const N: usize>(chains: &mut [Chain], step_count: u32) {
    let Chain(block) = &mut chains[0];
    for _ in 0..step_count {
        let digest = hash_blocks(core::slice::from_ref(block));
        block[STEP_OFFSET] = block[STEP_OFFSET].wrapping_add(1);
        block[VALUE_OFFSET..][..N].copy_from_slice(&digest[..N]);
    }
}

fn hash_sha256(inputs: Inputs, outputs: &mut [Node]) {
    outputs[0] = hash_blocks(inputs.bytes[..inputs.padded_len].as_chunks().0);
}

#[inline]
fn hash_blocks(blocks: &[[u8; 64]]) -> Node {
    let mut state = SHA256_IV;
    compress256(&mut state, blocks);
    let mut digest = [0; 32];
    digest.copy_from_slice(state.map(u32::to_be_bytes).as_flattened());
    digest
}

impl KeccakWords<1> for u64 {
    fn load(self, [word]: [u64; 1]) -> Self {
        word
    }

    fn to_array(self) -> [u64; 1] {
        [self]
    }

    fn xor(self, other: Self) -> Self {
        self ^ other
    }

    fn and_not(self, other: Self) -> Self {
        self & !other
    }

    fn add(self, other: Self) -> Self {
        self.wrapping_add(other)
    }

    fn rotate_left(self, bit_count: u32) -> Self {
        self.rotate_left(bit_count)
    }
}
