//! SHA-NI kernels. `STREAMS` hashes run interleaved, to hide the latency of `sha256rnds2`.

#![allow(clippy::needless_range_loop)]

use core::arch::x86_64::*;
use core::mem::transmute;

use super::super::{Chain, Inputs, Kernel, SHA256_BLOCK_LEN, SHA256_IV, STEP_OFFSET, VALUE_OFFSET};
use super::sha256::ROUND_CONSTANTS;
use crate::hash::Node;

/// The state words in the order that the instructions use: `[f, e, b, a]` and `[h, g, d, c]`.
type State = [__m128i; 2];
/// The 16 words of a block.
type Block = [__m128i; 4];

/// For each of the words `a` to `h`, its index among the 8 words of a [`State`].
const STATE_ORDER: [usize; 8] = [3, 2, 7, 6, 1, 0, 5, 4];
/// A `pshufb` index that produces a zero byte.
const ZERO_BYTE: u8 = 0x80;

pub(super) const fn make_kernel<const STREAMS: usize, const N: usize>() -> Kernel {
    Kernel {
        lane_count: STREAMS,
        advance_chains: advance_chains::<STREAMS, N>,
        hash_inputs: hash_inputs::<STREAMS>,
    }
}

#[target_feature(enable = "sha,ssse3")]
fn advance_chains<const STREAMS: usize, const N: usize>(chains: &mut [Chain], step_count: u32) {
    let chains = &mut chains[..STREAMS];
    let value_shuffles = const { make_value_shuffles(N) };
    let (is_value, step_increment) =
        const { (make_byte_mask(VALUE_OFFSET, N, 0xff), make_byte_mask(STEP_OFFSET, 1, 1)) };
    let mut blocks: [Block; STREAMS] = core::array::from_fn(|stream| load_block(&chains[stream].0));
    // The blocks without their values. The last 32 bytes are the same in all of them.
    let mut frames = blocks;
    for frame in &mut frames {
        for index in 1..4 {
            frame[index] = _mm_andnot_si128(is_value[index], frame[index]);
        }
    }
    for _ in 0..step_count {
        // SAFETY: this function enables SHA-NI and SSSE3.
        let states = unsafe { compress_blocks([INITIAL_STATE; STREAMS], blocks) };
        for stream in 0..STREAMS {
            frames[stream][1] = _mm_add_epi8(frames[stream][1], step_increment[1]);
            let frame = [frames[stream][1], frames[0][2], frames[0][3]];
            for index in 1..4 {
                let first = _mm_shuffle_epi8(states[stream][0], value_shuffles[0][index]);
                let second = _mm_shuffle_epi8(states[stream][1], value_shuffles[1][index]);
                blocks[stream][index] = _mm_or_si128(_mm_or_si128(first, frame[index - 1]), second);
            }
        }
    }
    for stream in 0..STREAMS {
        chains[stream].0 = store_block(blocks[stream]);
    }
}

#[target_feature(enable = "sha,ssse3")]
fn hash_inputs<const STREAMS: usize>(inputs: Inputs, outputs: &mut [Node]) {
    let mut states = [INITIAL_STATE; STREAMS];
    for offset in (0..inputs.padded_len).step_by(SHA256_BLOCK_LEN) {
        let mut blocks = [[_mm_setzero_si128(); 4]; STREAMS];
        for stream in 0..STREAMS {
            blocks[stream] = load_block(inputs.get_block(stream, offset));
        }
        // SAFETY: this function enables SHA-NI and SSSE3.
        states = unsafe { compress_blocks(states, blocks) };
    }
    for (output, [abef, cdgh]) in outputs.iter_mut().zip(states) {
        let abcd = _mm_shuffle_epi32::<0x1b>(_mm_unpackhi_epi64(cdgh, abef));
        let efgh = _mm_shuffle_epi32::<0x1b>(_mm_unpacklo_epi64(cdgh, abef));
        output.copy_from_slice(&store_block([abcd, efgh, abcd, efgh])[..32]);
    }
}

/// Callers must enable SHA-NI and SSSE3. `target_feature` would forbid `inline(always)`, without
/// which the rounds that precede the value are not moved out of the loop over steps.
#[inline(always)]
unsafe fn compress_blocks<const STREAMS: usize>(
    initial_states: [State; STREAMS],
    mut schedules: [Block; STREAMS],
) -> [State; STREAMS] {
    let mut states = initial_states;
    macro_rules! apply_rounds {
        ($($quad:literal)*) => {$(
            for stream in 0..STREAMS {
                // SAFETY: the caller enables SHA-NI and SSSE3.
                unsafe { apply_four_rounds::<$quad>(&mut states[stream], &mut schedules[stream]) };
            }
        )*};
    }
    apply_rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    for stream in 0..STREAMS {
        for half in 0..2 {
            // SAFETY: SSE2 is part of x86-64.
            states[stream][half] =
                unsafe { _mm_add_epi32(states[stream][half], initial_states[stream][half]) };
        }
    }
    states
}

/// Applies rounds `4 * QUAD` to `4 * QUAD + 3`. `schedule` holds the last 16 message words.
#[inline]
#[target_feature(enable = "sha,ssse3")]
fn apply_four_rounds<const QUAD: usize>([abef, cdgh]: &mut State, schedule: &mut Block) {
    if QUAD >= 4 {
        let [first, second, third, fourth] = [
            schedule[QUAD % 4],
            schedule[(QUAD + 1) % 4],
            schedule[(QUAD + 2) % 4],
            schedule[(QUAD + 3) % 4],
        ];
        let sum =
            _mm_add_epi32(_mm_sha256msg1_epu32(first, second), _mm_alignr_epi8::<4>(fourth, third));
        schedule[QUAD % 4] = _mm_sha256msg2_epu32(sum, fourth);
    }
    // SAFETY: both types are 256 bytes of plain integers.
    let constants = unsafe { transmute::<[u32; 64], [__m128i; 16]>(ROUND_CONSTANTS) };
    let words = _mm_add_epi32(schedule[QUAD % 4], constants[QUAD]);
    *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, words);
    *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0x0e>(words));
}

#[inline]
#[target_feature(enable = "ssse3")]
fn load_block(bytes: &[u8; 64]) -> Block {
    reverse_word_bytes(convert_bytes(*bytes))
}

#[inline]
#[target_feature(enable = "ssse3")]
fn store_block(block: Block) -> [u8; 64] {
    // SAFETY: both types are 64 bytes of plain integers.
    unsafe { transmute(reverse_word_bytes(block)) }
}

#[inline]
#[target_feature(enable = "ssse3")]
fn reverse_word_bytes(mut block: Block) -> Block {
    let byte_order = _mm_set_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203);
    for words in &mut block {
        *words = _mm_shuffle_epi8(*words, byte_order);
    }
    block
}

const INITIAL_STATE: State = {
    let [a, b, c, d, e, f, g, h] = SHA256_IV;
    // SAFETY: both types are 32 bytes of plain integers.
    unsafe { transmute([f, e, b, a, h, g, d, c]) }
};

/// Returns, for each half of a [`State`], the `pshufb` indices that move its share of a
/// `value_len`-byte digest to the value's position in a [`Block`].
const fn make_value_shuffles(value_len: usize) -> [Block; 2] {
    let mut shuffles = [[ZERO_BYTE; 64]; 2];
    let mut byte_index = 0;
    while byte_index < value_len {
        // `^ 3` converts between big-endian byte order and the order within a register.
        let source = 4 * STATE_ORDER[byte_index / 4] + ((byte_index % 4) ^ 3);
        shuffles[source / 16][(VALUE_OFFSET + byte_index) ^ 3] = (source % 16) as u8;
        byte_index += 1;
    }
    [convert_bytes(shuffles[0]), convert_bytes(shuffles[1])]
}

/// Returns the [`Block`] whose `len` bytes from `offset` are `byte`, and whose others are zero.
const fn make_byte_mask(offset: usize, len: usize, byte: u8) -> Block {
    let mut mask = [0; 64];
    let mut byte_index = offset;
    while byte_index < offset + len {
        mask[byte_index ^ 3] = byte;
        byte_index += 1;
    }
    convert_bytes(mask)
}

const fn convert_bytes(bytes: [u8; 64]) -> Block {
    // SAFETY: both types are 64 bytes of plain integers.
    unsafe { transmute(bytes) }
}
