//! SHA-256 (FIPS 180-4) over any vector of 32-bit words, one hash per lane.
//!
//! `GROUPS` vectors run interleaved, to hide the latency of the round function. Every function is
//! inlined into an entry point that enables the vector type's CPU features. Closures would not
//! inherit those features, so the code uses plain loops.

#![allow(clippy::needless_range_loop)]

use super::super::{Chain, Inputs, SHA256_BLOCK_LEN, SHA256_IV, SHA256_PADDING_BYTE, VALUE_OFFSET};
use crate::hash::Node;

#[rustfmt::skip]
pub(super) const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];

/// One 32-bit word for each of `LANES` lanes. A value proves that the CPU supports its type, so
/// new values are made from an existing one.
pub(super) trait Sha256Words<const LANES: usize>: Copy {
    fn splat(self, word: u32) -> Self;
    fn add(self, other: Self) -> Self;
    fn xor(self, other: Self) -> Self;
    fn shift_right(self, bit_count: u32) -> Self;
    fn rotate_right(self, bit_count: u32) -> Self;
    /// Returns the bits of `if_set` where `self` is set, and those of `if_clear` elsewhere.
    fn select_bits(self, if_set: Self, if_clear: Self) -> Self;
    fn compute_majority(self, second: Self, third: Self) -> Self;
    /// Transposes one block per lane into 16 vectors of big-endian words.
    fn load_blocks(self, blocks: [&[u8; 64]; LANES]) -> [Self; 16];
    /// The inverse of `load_blocks`.
    fn store_blocks(words: [Self; 16]) -> [[u8; 64]; LANES];
}

/// Implements `Kernel::advance_chains` for `N`-byte values.
///
/// Words 0 to 4 of a block are the same in every step, and the padding words are constants. With
/// the rounds unrolled, the compiler moves rounds 0 to 4 and their schedule terms out of the loop.
#[inline(always)]
pub(super) fn advance_chains<
    V: Sha256Words<LANES>,
    const LANES: usize,
    const GROUPS: usize,
    const N: usize,
>(
    zero: V,
    chains: &mut [Chain],
    step_count: u32,
) {
    // Word 5 ends with the step number and the first byte of the value; word `last` with padding.
    let (groups, last) = (&mut chains.as_chunks_mut::<LANES>().0[..GROUPS], 5 + N / 4);
    let (step_mask, last_byte_mask) = (zero.splat(0xff00), zero.splat(0xff));
    let mut blocks = [[zero; 16]; GROUPS];
    for group in 0..GROUPS {
        blocks[group] = zero.load_blocks(groups[group].each_ref().map(|chain| &chain.0));
        blocks[group][last + 1..].fill(zero);
        blocks[group][15] = zero.splat(8 * (VALUE_OFFSET + N) as u32);
    }
    for _ in 0..step_count {
        let digests = compress_blocks([splat_iv(zero); GROUPS], blocks);
        for group in 0..GROUPS {
            let block = &mut blocks[group];
            let mut high_bytes = step_mask.select_bits(block[5].add(zero.splat(0x100)), block[5]);
            for index in 5..last {
                let rotated = digests[group][index - 5].rotate_right(24);
                block[index] = last_byte_mask.select_bits(rotated, high_bytes);
                high_bytes = rotated;
            }
            block[last] =
                last_byte_mask.select_bits(zero.splat(SHA256_PADDING_BYTE.into()), high_bytes);
        }
    }
    for group in 0..GROUPS {
        groups[group] = V::store_blocks(blocks[group]).map(Chain);
    }
}

/// Implements `Kernel::hash_inputs`.
#[inline(always)]
pub(super) fn hash_inputs<V: Sha256Words<LANES>, const LANES: usize, const GROUPS: usize>(
    zero: V,
    inputs: Inputs,
    outputs: &mut [Node],
) {
    let mut states = [splat_iv(zero); GROUPS];
    for offset in (0..inputs.padded_len).step_by(SHA256_BLOCK_LEN) {
        let mut blocks = [[zero; 16]; GROUPS];
        for group in 0..GROUPS {
            let mut rows = [&[0; 64]; LANES];
            for lane in 0..LANES {
                rows[lane] = inputs.get_block(group * LANES + lane, offset);
            }
            blocks[group] = zero.load_blocks(rows);
        }
        states = compress_blocks(states, blocks);
    }
    for group in 0..GROUPS {
        let mut words = [zero; 16];
        words[..8].copy_from_slice(&states[group]);
        let rows = V::store_blocks(words);
        for lane in 0..LANES {
            outputs[group * LANES + lane].copy_from_slice(&rows[lane][..32]);
        }
    }
}

#[inline(always)]
fn splat_iv<V: Sha256Words<LANES>, const LANES: usize>(zero: V) -> [V; 8] {
    let mut state = [zero; 8];
    for index in 0..8 {
        state[index] = zero.splat(SHA256_IV[index]);
    }
    state
}

#[inline(always)]
fn compress_blocks<V: Sha256Words<LANES>, const LANES: usize, const GROUPS: usize>(
    initial_states: [[V; 8]; GROUPS],
    mut schedules: [[V; 16]; GROUPS],
) -> [[V; 8]; GROUPS] {
    let mut states = initial_states;
    macro_rules! apply_rounds {
        ($($round:literal)*) => {$(
            apply_round::<V, LANES, $round>(&mut states[0], &mut schedules[0]);
            if GROUPS == 2 {
                apply_round::<V, LANES, $round>(&mut states[GROUPS - 1], &mut schedules[GROUPS - 1]);
            }
        )*};
    }
    const { assert!(GROUPS == 1 || GROUPS == 2) };
    apply_rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31);
    apply_rounds!(32 33 34 35 36 37 38 39 40 41 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56 57 58 59);
    apply_rounds!(60 61 62 63);
    for group in 0..GROUPS {
        for index in 0..8 {
            states[group][index] = states[group][index].add(initial_states[group][index]);
        }
    }
    states
}

/// `schedule` holds the last 16 message words, word `t` at index `t % 16`.
#[inline(always)]
fn apply_round<V: Sha256Words<LANES>, const LANES: usize, const ROUND: usize>(
    state: &mut [V; 8],
    schedule: &mut [V; 16],
) {
    if ROUND >= 16 {
        let (x, y) = (schedule[(ROUND + 1) % 16], schedule[(ROUND + 14) % 16]);
        let sigma0 = x.rotate_right(7).xor(x.rotate_right(18)).xor(x.shift_right(3));
        let sigma1 = y.rotate_right(17).xor(y.rotate_right(19)).xor(y.shift_right(10));
        schedule[ROUND % 16] =
            schedule[ROUND % 16].add(sigma0).add(schedule[(ROUND + 9) % 16]).add(sigma1);
    }
    let [a, b, c, d, e, f, g, h] = *state;
    let sum0 = a.rotate_right(2).xor(a.rotate_right(13)).xor(a.rotate_right(22));
    let sum1 = e.rotate_right(6).xor(e.rotate_right(11)).xor(e.rotate_right(25));
    let word = schedule[ROUND % 16].add(a.splat(ROUND_CONSTANTS[ROUND]));
    let t1 = h.add(word).add(e.select_bits(f, g)).add(sum1);
    let t2 = sum0.add(a.compute_majority(b, c));
    *state = [t1.add(t2), a, b, c, d.add(t1), e, f, g];
}
