//! AVX2 kernels: 8 SHA-256 lanes or 4 Keccak lanes per vector.

use core::arch::{asm, x86_64::*};
use core::mem::transmute;

use super::super::keccak::{self, KeccakWords};
use super::super::{Chain, Inputs, Kernel};
use super::sha256::{self, Sha256Words};
use crate::hash::Node;

pub(super) const fn make_sha256_kernel<const N: usize>() -> Kernel {
    Kernel { lane_count: 8, advance_chains: advance_sha256::<N>, hash_inputs: hash_sha256 }
}

pub(super) const fn make_shake_kernel<const N: usize>() -> Kernel {
    Kernel { lane_count: 4, advance_chains: advance_shake::<N>, hash_inputs: hash_shake }
}

#[target_feature(enable = "avx2")]
fn advance_sha256<const N: usize>(chains: &mut [Chain], step_count: u32) {
    sha256::advance_chains::<_, 8, N>(Vector(_mm256_setzero_si256()), chains, step_count);
}

#[target_feature(enable = "avx2")]
fn hash_sha256(inputs: Inputs, outputs: &mut [Node]) {
    sha256::hash_inputs(Vector(_mm256_setzero_si256()), inputs, outputs);
}

#[target_feature(enable = "avx2")]
fn advance_shake<const N: usize>(chains: &mut [Chain], step_count: u32) {
    keccak::advance_chains::<_, 4, N>(Vector(_mm256_setzero_si256()), chains, step_count);
}

#[target_feature(enable = "avx2")]
fn hash_shake(inputs: Inputs, outputs: &mut [Node]) {
    keccak::hash_inputs::<_, 4>(Vector(_mm256_setzero_si256()), inputs, outputs);
}

#[derive(Clone, Copy)]
struct Vector(__m256i);

impl Sha256Words<8> for Vector {
    define_vector_methods! {
        fn splat(self, word: u32) -> Self { Self(_mm256_set1_epi32(word as i32)) }
        fn add(self, other: Self) -> Self { Self(_mm256_add_epi32(self.0, other.0)) }
        fn xor(self, other: Self) -> Self { Self(_mm256_xor_si256(self.0, other.0)) }
        fn subtract(self, other: Self) -> Self { Self(_mm256_sub_epi32(self.0, other.0)) }
        fn insert_barrier(self) -> Self { Self(insert_barrier(self.0)) }
        fn shift_right(self, bit_count: u32) -> Self {
            Self(_mm256_srlv_epi32(self.0, _mm256_set1_epi32(bit_count as i32)))
        }
        fn rotate_right(self, bit_count: u32) -> Self {
            let high_bits = _mm256_sllv_epi32(self.0, _mm256_set1_epi32(32 - bit_count as i32));
            Self(_mm256_or_si256(self.shift_right(bit_count).0, high_bits))
        }
        fn select_bits(self, if_set: Self, if_clear: Self) -> Self {
            let difference = _mm256_xor_si256(if_set.0, if_clear.0);
            Self(_mm256_xor_si256(_mm256_and_si256(self.0, difference), if_clear.0))
        }
        fn compute_majority(self, second: Self, third: Self) -> Self {
            // `second ^ third` is the previous round's `self ^ second`, so it is computed once.
            let differences = (_mm256_xor_si256(self.0, second.0), _mm256_xor_si256(second.0, third.0));
            Self(_mm256_xor_si256(_mm256_and_si256(differences.0, differences.1), second.0))
        }
    }

    #[inline(always)]
    fn load_blocks<'a>(self, get_block: impl Fn(usize) -> &'a [u8; 64]) -> [Self; 16] {
        let (mut first, mut second) = ([self; 8], [self; 8]);
        for lane in 0..8 {
            // SAFETY: both types are 64 bytes of plain integers.
            [first[lane].0, second[lane].0] =
                unsafe { transmute::<[u8; 64], [__m256i; 2]>(*get_block(lane)) };
        }
        let mut words = [self; 16];
        words[..8].copy_from_slice(&transpose_words(first));
        words[8..].copy_from_slice(&transpose_words(second));
        words
    }

    #[inline(always)]
    fn store_blocks(words: &[Self; 16], mut set_block: impl FnMut(usize, [u8; 64])) {
        let halves = words.as_chunks().0;
        let (first, second) = (transpose_words(halves[0]), transpose_words(halves[1]));
        for lane in 0..8 {
            // SAFETY: both types are 64 bytes of plain integers.
            set_block(lane, unsafe {
                transmute::<[__m256i; 2], [u8; 64]>([first[lane].0, second[lane].0])
            });
        }
    }
}

impl KeccakWords<4> for Vector {
    define_vector_methods! {
        fn load(self, words: [u64; 4]) -> Self { Self(transmute::<[u64; 4], __m256i>(words)) }
        fn to_array(self) -> [u64; 4] { transmute::<__m256i, [u64; 4]>(self.0) }
        fn xor(self, other: Self) -> Self { Self(_mm256_xor_si256(self.0, other.0)) }
        fn and_not(self, other: Self) -> Self { Self(_mm256_andnot_si256(other.0, self.0)) }
        fn add(self, other: Self) -> Self { Self(_mm256_add_epi64(self.0, other.0)) }
        fn rotate_left(self, bit_count: u32) -> Self {
            let high_bits = _mm256_sllv_epi64(self.0, _mm256_set1_epi64x(bit_count.into()));
            let low_bits = _mm256_srlv_epi64(self.0, _mm256_set1_epi64x((64 - bit_count).into()));
            Self(_mm256_or_si256(high_bits, low_bits))
        }
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn insert_barrier(mut vector: __m256i) -> __m256i {
    // SAFETY: the assembly is empty.
    unsafe { asm!("/* {} */", inout(ymm_reg) vector, options(nomem, nostack, preserves_flags)) };
    vector
}

/// Transposes an 8 x 8 matrix of words, and reverses the bytes of each word.
#[inline(always)]
fn transpose_words(mut rows: [Vector; 8]) -> [Vector; 8] {
    // SAFETY: a `Vector` exists only where AVX2 is enabled.
    unsafe {
        shuffle_pairs!(rows, 2, _mm256_unpacklo_epi32, _mm256_unpackhi_epi32);
        shuffle_pairs!(rows, 1, _mm256_unpacklo_epi32, _mm256_unpackhi_epi32);
        shuffle_pairs!(
            rows,
            4,
            _mm256_permute2x128_si256::<0x20>,
            _mm256_permute2x128_si256::<0x31>
        );
        let byte_order = _mm_set_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203);
        for row in &mut rows {
            row.0 = _mm256_shuffle_epi8(row.0, _mm256_broadcastsi128_si256(byte_order));
        }
    }
    rows
}
