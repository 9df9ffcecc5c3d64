//! AVX-512 kernels: 16 SHA-256 lanes or 8 Keccak lanes per vector.

use core::arch::x86_64::*;
use core::mem::transmute;

use super::super::keccak::{self, KeccakWords};
use super::super::{Chain, Inputs, Kernel};
use super::sha256::{self, Sha256Words};
use crate::hash::Node;

pub(super) const fn make_sha256_kernel<const GROUPS: usize, const N: usize>() -> Kernel {
    Kernel {
        lane_count: 16 * GROUPS,
        advance_chains: advance_sha256::<GROUPS, N>,
        hash_inputs: hash_sha256::<GROUPS>,
    }
}

pub(super) const fn make_shake_kernel<const N: usize>() -> Kernel {
    Kernel { lane_count: 8, advance_chains: advance_shake::<N>, hash_inputs: hash_shake }
}

#[target_feature(enable = "avx512f,avx512bw")]
fn advance_sha256<const GROUPS: usize, const N: usize>(chains: &mut [Chain], step_count: u32) {
    sha256::advance_chains::<_, 16, GROUPS, N>(Vector(_mm512_setzero_si512()), chains, step_count);
}

#[target_feature(enable = "avx512f,avx512bw")]
fn hash_sha256<const GROUPS: usize>(inputs: Inputs, outputs: &mut [Node]) {
    sha256::hash_inputs::<_, 16, GROUPS>(Vector(_mm512_setzero_si512()), inputs, outputs);
}

#[target_feature(enable = "avx512f,avx512bw")]
fn advance_shake<const N: usize>(chains: &mut [Chain], step_count: u32) {
    keccak::advance_chains::<_, 8, N>(Vector(_mm512_setzero_si512()), chains, step_count);
}

#[target_feature(enable = "avx512f,avx512bw")]
fn hash_shake(inputs: Inputs, outputs: &mut [Node]) {
    keccak::hash_inputs::<_, 8>(Vector(_mm512_setzero_si512()), inputs, outputs);
}

#[derive(Clone, Copy)]
struct Vector(__m512i);

impl Sha256Words<16> for Vector {
    define_vector_methods! {
        fn splat(self, word: u32) -> Self { Self(_mm512_set1_epi32(word as i32)) }
        fn add(self, other: Self) -> Self { Self(_mm512_add_epi32(self.0, other.0)) }
        fn xor(self, other: Self) -> Self { Self(_mm512_xor_si512(self.0, other.0)) }
        fn shift_right(self, bit_count: u32) -> Self {
            Self(_mm512_srlv_epi32(self.0, _mm512_set1_epi32(bit_count as i32)))
        }
        fn rotate_right(self, bit_count: u32) -> Self {
            Self(_mm512_rorv_epi32(self.0, _mm512_set1_epi32(bit_count as i32)))
        }
        fn select_bits(self, if_set: Self, if_clear: Self) -> Self {
            Self(_mm512_ternarylogic_epi32::<0xca>(self.0, if_set.0, if_clear.0))
        }
        fn compute_majority(self, second: Self, third: Self) -> Self {
            Self(_mm512_ternarylogic_epi32::<0xe8>(self.0, second.0, third.0))
        }
        fn load_blocks(self, blocks: [&[u8; 64]; 16]) -> [Self; 16] {
            let mut rows = [self; 16];
            for (row, block) in rows.iter_mut().zip(blocks) {
                *row = Self(transmute::<[u8; 64], __m512i>(*block));
            }
            transpose_words(rows)
        }
    }

    #[inline(always)]
    fn store_blocks(words: [Self; 16]) -> [[u8; 64]; 16] {
        // SAFETY: both types are 1,024 bytes of plain integers.
        unsafe { transmute(transpose_words(words)) }
    }
}

impl KeccakWords<8> for Vector {
    define_vector_methods! {
        fn load(self, words: [u64; 8]) -> Self { Self(transmute::<[u64; 8], __m512i>(words)) }
        fn to_array(self) -> [u64; 8] { transmute::<__m512i, [u64; 8]>(self.0) }
        fn xor(self, other: Self) -> Self { Self(_mm512_xor_si512(self.0, other.0)) }
        fn xor3(self, second: Self, third: Self) -> Self {
            Self(_mm512_ternarylogic_epi64::<0x96>(self.0, second.0, third.0))
        }
        fn and_not(self, other: Self) -> Self { Self(_mm512_andnot_si512(other.0, self.0)) }
        fn add(self, other: Self) -> Self { Self(_mm512_add_epi64(self.0, other.0)) }
        fn rotate_left(self, bit_count: u32) -> Self {
            Self(_mm512_rolv_epi64(self.0, _mm512_set1_epi64(bit_count.into())))
        }
    }
}

/// Transposes a 16 x 16 matrix of words, and reverses the bytes of each word.
#[inline(always)]
fn transpose_words(mut rows: [Vector; 16]) -> [Vector; 16] {
    // SAFETY: a `Vector` exists only where AVX-512F and AVX-512BW are enabled.
    unsafe {
        shuffle_pairs!(rows, 2, _mm512_unpacklo_epi32, _mm512_unpackhi_epi32);
        shuffle_pairs!(rows, 1, _mm512_unpacklo_epi32, _mm512_unpackhi_epi32);
        shuffle_pairs!(rows, 4, _mm512_shuffle_i32x4::<0x88>, _mm512_shuffle_i32x4::<0xdd>);
        shuffle_pairs!(rows, 8, _mm512_shuffle_i32x4::<0x88>, _mm512_shuffle_i32x4::<0xdd>);
        let byte_order = _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203);
        for row in &mut rows {
            row.0 = _mm512_shuffle_epi8(row.0, byte_order);
        }
    }
    rows
}
