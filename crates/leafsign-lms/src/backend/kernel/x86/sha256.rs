//! SHA-256 (FIPS 180-4) over any vector of 32-bit words, one hash per lane.
//!
//! Every function is inlined into an entry point that enables the vector type's CPU features.
//! Closures would not inherit those features, so the code uses plain loops.

#![allow(clippy::needless_range_loop)]

use super::super::{Chain, Inputs, SHA256_BLOCK_LEN, SHA256_IV, SHA256_PADDING_BYTE, VALUE_OFFSET};
use crate::backend::kernel::align_stack_frame;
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
    /// Whether the type is several registers, whose independent instructions hide each other's
    /// latency. Most rounds then minimize the instruction count instead of the critical path.
    const IS_INTERLEAVED: bool = false;

    fn splat(self, word: u32) -> Self;
    fn add(self, other: Self) -> Self;
    fn subtract(self, other: Self) -> Self;
    fn xor(self, other: Self) -> Self;
    fn shift_right(self, bit_count: u32) -> Self;
    fn rotate_right(self, bit_count: u32) -> Self;
    /// Returns the bits of `if_set` where `self` is set, and those of `if_clear` elsewhere.
    fn select_bits(self, if_set: Self, if_clear: Self) -> Self;
    fn compute_majority(self, second: Self, third: Self) -> Self;
    /// Returns `self`, and prevents the compiler from reassociating sums across it and from
    /// reordering it with other barriers.
    fn insert_barrier(self) -> Self;
    /// Transposes the block of each lane into 16 vectors of big-endian words.
    fn load_blocks<'a>(self, get_block: impl Fn(usize) -> &'a [u8; 64]) -> [Self; 16];
    /// The inverse of `load_blocks`.
    fn store_blocks(words: &[Self; 16], set_block: impl FnMut(usize, [u8; 64]));

    /// Returns `(self + second) + third`, computed in that order.
    #[inline(always)]
    fn add_in_order(self, second: Self, third: Self) -> Self {
        self.insert_barrier().add(second).insert_barrier().add(third).insert_barrier()
    }
}

/// Implements `Kernel::advance_chains` for `N`-byte values.
///
/// Words 0 to 4 of a block are the same in every step, and the padding words are constants, so the
/// compiler moves rounds 0 to 4 and their schedule terms out of the loop.
#[inline(always)]
pub(super) fn advance_chains<V: Sha256Words<LANES>, const LANES: usize, const N: usize>(
    zero: V,
    chains: &mut [Chain],
    step_count: u32,
) {
    align_stack_frame();
    // Word 5 ends with the step number and the first byte of the value; word `last` with padding.
    let (chains, last) = (&mut chains[..LANES], 5 + N / 4);
    let (step_mask, last_byte_mask) = (zero.splat(0xff00), zero.splat(0xff));
    let mut block = zero.load_blocks(|lane| &chains[lane].0);
    if N == 24 {
        (block[12], block[13]) = (zero, zero);
    }
    (block[14], block[15]) = (zero, zero.splat(8 * (VALUE_OFFSET + N) as u32));
    for _ in 0..step_count {
        let digest = compress_block(&splat_iv(zero), &block);
        let mut high_bytes = step_mask.select_bits(block[5].add(zero.splat(0x100)), block[5]);
        for index in 5..last {
            let rotated = digest[index - 5].rotate_right(24);
            block[index] = last_byte_mask.select_bits(rotated, high_bytes);
            high_bytes = rotated;
        }
        block[last] =
            last_byte_mask.select_bits(zero.splat(SHA256_PADDING_BYTE.into()), high_bytes);
    }
    V::store_blocks(&block, |lane, bytes| chains[lane].0 = bytes);
}

/// Implements `Kernel::hash_inputs`.
#[inline(always)]
pub(super) fn hash_inputs<V: Sha256Words<LANES>, const LANES: usize>(
    zero: V,
    inputs: Inputs,
    outputs: &mut [Node],
) {
    align_stack_frame();
    let (outputs, mut state) = (&mut outputs[..LANES], splat_iv(zero));
    for offset in (0..inputs.padded_len).step_by(SHA256_BLOCK_LEN) {
        state = compress_block(&state, &zero.load_blocks(|lane| inputs.get_block(lane, offset)));
    }
    let mut words = [zero; 16];
    words[..8].copy_from_slice(&state);
    V::store_blocks(&words, |lane, bytes| outputs[lane].copy_from_slice(&bytes[..32]));
}

#[inline(always)]
fn splat_iv<V: Sha256Words<LANES>, const LANES: usize>(zero: V) -> [V; 8] {
    let mut state = [zero; 8];
    for index in 0..8 {
        state[index] = zero.splat(SHA256_IV[index]);
    }
    state
}

/// The number of rounds between the computation of a schedule word and its use.
const SCHEDULE_LEAD: usize = 4;

#[derive(Clone, Copy, Eq, PartialEq)]
enum RoundKind {
    /// Is the same in every step of a chain. It has no barrier, so the compiler can hoist it.
    Invariant,
    /// Computes no schedule word, so its critical path is the limit.
    Plain,
    /// Also computes the schedule word that is `SCHEDULE_LEAD` rounds ahead.
    Extending,
}

#[inline(always)]
fn compress_block<V: Sha256Words<LANES>, const LANES: usize>(
    initial_state: &[V; 8],
    block: &[V; 16],
) -> [V; 8] {
    // `schedule` holds the last 16 message words, word `t` at index `t % 16`.
    let (mut state, mut schedule) = (*initial_state, *block);
    macro_rules! apply_rounds {
        ($kind:expr, $constants:expr, $($index:literal)*) => {
            let mut constants = $constants.iter();
            $(
                let constant = *constants.next().expect("there is one constant per round");
                apply_round(&mut state, schedule[$index], constant, $kind);
                if $kind == RoundKind::Extending {
                    extend_schedule(&mut schedule, ($index + SCHEDULE_LEAD) % 16);
                }
                if $kind != RoundKind::Invariant {
                    (state[0], state[4]) = (state[0].insert_barrier(), state[4].insert_barrier());
                    if const { $index % 2 == 1 } {
                        insert_jump();
                    }
                }
            )*
        };
    }
    apply_rounds!(RoundKind::Invariant, ROUND_CONSTANTS[..5], 0 1 2 3 4);
    apply_rounds!(RoundKind::Plain, ROUND_CONSTANTS[5..12], 5 6 7 8 9 10 11);
    // The first group is outside the loop, so that its constant schedule terms fold. `black_box`
    // keeps the other two in a loop, and thereby the code within the CPU's micro-op cache.
    let (groups, last_constants) = ROUND_CONSTANTS[12..].as_chunks::<16>();
    apply_rounds!(RoundKind::Extending, groups[0], 12 13 14 15 0 1 2 3 4 5 6 7 8 9 10 11);
    for constants in core::hint::black_box(&groups[1..]) {
        apply_rounds!(RoundKind::Extending, constants, 12 13 14 15 0 1 2 3 4 5 6 7 8 9 10 11);
    }
    apply_rounds!(RoundKind::Plain, last_constants, 12 13 14 15);
    for index in 0..8 {
        state[index] = state[index].add(initial_state[index]);
    }
    state
}

/// Emits a jump to the next instruction. Without taken branches, a kernel on Zen 5 is up to three
/// times slower at some code addresses, presumably because the CPU returns from its decoders to its
/// micro-op cache only at a branch target. See journal/hash-kernel.md.
#[inline(always)]
fn insert_jump() {
    // SAFETY: the jump changes no register and no memory, and stays within the assembly block.
    unsafe { core::arch::asm!("jmp 2f", "2:", options(nomem, nostack, preserves_flags)) };
}

#[inline(always)]
fn extend_schedule<V: Sha256Words<LANES>, const LANES: usize>(
    schedule: &mut [V; 16],
    index: usize,
) {
    let (x, y) = (schedule[(index + 1) % 16], schedule[(index + 14) % 16]);
    let sigma0 = x.rotate_right(7).xor(x.rotate_right(18)).xor(x.shift_right(3));
    let sigma1 = y.rotate_right(17).xor(y.rotate_right(19)).xor(y.shift_right(10));
    let word = schedule[index].add(sigma0).add(schedule[(index + 9) % 16]).add(sigma1);
    schedule[index] = word.insert_barrier();
}

#[inline(always)]
fn apply_round<V: Sha256Words<LANES>, const LANES: usize>(
    state: &mut [V; 8],
    word: V,
    constant: u32,
    kind: RoundKind,
) {
    let [a, b, c, d, e, f, g, h] = *state;
    let early_terms = word.add(word.splat(constant)).add(h);
    let sum1 = e.rotate_right(6).xor(e.rotate_right(11)).xor(e.rotate_right(25));
    let choice = e.select_bits(f, g);
    let sum0 = a.rotate_right(2).xor(a.rotate_right(13)).xor(a.rotate_right(22));
    let majority = a.compute_majority(b, c);
    let hides_latency = V::IS_INTERLEAVED && kind == RoundKind::Extending;
    let (next_a, next_e) = if hides_latency || kind == RoundKind::Invariant {
        let t1 = early_terms.add(choice).add(sum1);
        (t1.add(sum0.add(majority)), t1.add(d))
    } else {
        // One more instruction, but the critical path is 3 instructions per round instead of 4.
        let next_e = early_terms.add(d).add_in_order(choice, sum1);
        (next_e.subtract(d).add_in_order(majority, sum0), next_e)
    };
    *state = [next_a, a, b, c, next_e, e, f, g];
}
