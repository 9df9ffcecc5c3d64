//! SHAKE256 (FIPS 202) over any vector of 64-bit words, one hash per lane.
//!
//! Every function is inlined into an entry point that enables the vector type's CPU features.
//! Closures would not inherit those features, so the code uses plain loops.

#![allow(clippy::needless_range_loop)]

use super::{Chain, Inputs, align_stack_frame};
use crate::hash::Node;

/// The rate of SHAKE256 in bytes.
pub(super) const BLOCK_LEN: usize = 136;
/// The SHAKE domain suffix with the first padding bit.
pub(super) const PADDING_BYTE: u8 = 0x1f;

#[rustfmt::skip]
const ROUND_CONSTANTS: [u64; 24] = [
    0x0000000000000001, 0x0000000000008082, 0x800000000000808a, 0x8000000080008000,
    0x000000000000808b, 0x0000000080000001, 0x8000000080008081, 0x8000000000008009,
    0x000000000000008a, 0x0000000000000088, 0x0000000080008009, 0x000000008000000a,
    0x000000008000808b, 0x800000000000008b, 0x8000000000008089, 0x8000000000008003,
    0x8000000000008002, 0x8000000000000080, 0x000000000000800a, 0x800000008000000a,
    0x8000000080008081, 0x8000000000008080, 0x0000000080000001, 0x8000000080008008,
];

/// The rotation of word `x + 5y` in the rho step.
const ROTATIONS: [u32; 25] =
    [0, 1, 62, 28, 27, 36, 44, 6, 55, 20, 3, 10, 43, 25, 39, 41, 45, 15, 21, 8, 18, 2, 61, 56, 14];

/// One 64-bit word for each of `LANES` lanes. A value proves that the CPU supports its type, so
/// new values are made from an existing one.
pub(super) trait KeccakWords<const LANES: usize>: Copy {
    fn load(self, words: [u64; LANES]) -> Self;
    fn to_array(self) -> [u64; LANES];
    fn xor(self, other: Self) -> Self;
    /// Returns `self & !other`.
    fn and_not(self, other: Self) -> Self;
    fn add(self, other: Self) -> Self;
    fn rotate_left(self, bit_count: u32) -> Self;

    #[inline(always)]
    fn xor3(self, second: Self, third: Self) -> Self {
        self.xor(second).xor(third)
    }

    #[inline(always)]
    fn splat(self, word: u64) -> Self {
        self.load([word; LANES])
    }

    /// Returns the bits of `other` where `mask` is set, and those of `self` elsewhere.
    #[inline(always)]
    fn replace_bits(self, mask: u64, other: Self) -> Self {
        self.xor(self.xor(other).and_not(self.splat(!mask)))
    }
}

/// Implements `Kernel::advance_chains` for `N`-byte values.
#[inline(always)]
pub(super) fn advance_chains<V: KeccakWords<LANES>, const LANES: usize, const N: usize>(
    zero: V,
    chains: &mut [Chain],
    step_count: u32,
) {
    // Word 2 ends with the step number and the first byte of the value; word `last` with padding.
    const STEP_MASK: u64 = 0xff << 48;
    const LAST_BYTE_MASK: u64 = 0xff << 56;
    align_stack_frame();
    let (chains, last) = (&mut chains[..LANES], 2 + N / 8);
    let mut input = [zero; 7];
    for index in 0..last + 1 {
        input[index] = zero.load(core::array::from_fn(|lane| read_word(&chains[lane].0, index)));
    }
    for _ in 0..step_count {
        let mut state = [zero; 25];
        state[..7].copy_from_slice(&input);
        state[BLOCK_LEN / 8 - 1] = zero.splat(0x80 << 56);
        permute_state(&mut state);
        let mut low_bytes = input[2].replace_bits(STEP_MASK, input[2].add(zero.splat(1 << 48)));
        for index in 2..last {
            let rotated = state[index - 2].rotate_left(56);
            input[index] = low_bytes.replace_bits(LAST_BYTE_MASK, rotated);
            low_bytes = rotated;
        }
        input[last] = low_bytes.replace_bits(LAST_BYTE_MASK, input[last]);
    }
    for index in 2..last + 1 {
        for (chain, word) in chains.iter_mut().zip(input[index].to_array()) {
            chain.0.as_chunks_mut().0[index] = word.to_le_bytes();
        }
    }
}

/// Implements `Kernel::hash_inputs`.
#[inline(always)]
pub(super) fn hash_inputs<V: KeccakWords<LANES>, const LANES: usize>(
    zero: V,
    inputs: Inputs,
    outputs: &mut [Node],
) {
    align_stack_frame();
    let mut state = [zero; 25];
    for offset in (0..inputs.padded_len).step_by(BLOCK_LEN) {
        let blocks: [&[u8; BLOCK_LEN]; LANES] =
            core::array::from_fn(|lane| inputs.get_block(lane, offset));
        for index in 0..BLOCK_LEN / 8 {
            state[index] = state[index].xor(zero.load(blocks.map(|block| read_word(block, index))));
        }
        permute_state(&mut state);
    }
    for index in 0..4 {
        for (output, word) in outputs.iter_mut().zip(state[index].to_array()) {
            output.as_chunks_mut().0[index] = word.to_le_bytes();
        }
    }
}

#[inline(always)]
fn read_word(bytes: &[u8], index: usize) -> u64 {
    u64::from_le_bytes(bytes.as_chunks().0[index])
}

/// Expands `$body` for `$index` from 0 to 4, so that every index and rotation is a constant.
macro_rules! unroll5 {
    ($index:ident, $body:expr) => {
        unroll5!($index, $body, 0 1 2 3 4)
    };
    ($index:ident, $body:expr, $($value:literal)*) => {{
        $({ let $index: usize = $value; $body; })*
    }};
}

/// Keccak-f\[1600\].
#[inline(always)]
fn permute_state<V: KeccakWords<LANES>, const LANES: usize>(state: &mut [V; 25]) {
    for [first, second] in ROUND_CONSTANTS.as_chunks().0 {
        *state = apply_round(&apply_round(state, *first), *second);
    }
}

#[inline(always)]
fn apply_round<V: KeccakWords<LANES>, const LANES: usize>(
    state: &[V; 25],
    constant: u64,
) -> [V; 25] {
    let (mut parities, mut mixed, mut next) = ([state[0]; 5], *state, *state);
    unroll5!(x, {
        parities[x] = state[x].xor3(state[x + 5], state[x + 10]).xor3(state[x + 15], state[x + 20])
    });
    unroll5!(x, {
        let (left, right) = (parities[(x + 4) % 5], parities[(x + 1) % 5].rotate_left(1));
        unroll5!(y, mixed[x + 5 * y] = state[x + 5 * y].xor3(left, right))
    });
    unroll5!(y, {
        let mut row = parities;
        unroll5!(x, {
            let source = (x + 3 * y) % 5 + 5 * x;
            row[x] = mixed[source].rotate_left(ROTATIONS[source])
        });
        unroll5!(x, next[x + 5 * y] = row[x].xor(row[(x + 2) % 5].and_not(row[(x + 1) % 5])))
    });
    next[0] = next[0].xor(next[0].splat(constant));
    next
}
