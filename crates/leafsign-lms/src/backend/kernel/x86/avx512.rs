//! AVX-512 kernels: 16 SHA-256 lanes or 8 Keccak lanes per vector.

use core::arch::{asm, x86_64::*};
use core::mem::transmute;

use super::super::keccak::{self, KeccakWords};
use super::super::{Chain, Inputs, Kernel};
use super::sha256::{self, Sha256Words};
use crate::hash::Node;

pub(super) const fn make_sha256_kernel<const N: usize>() -> Kernel {
    Kernel { lane_count: 16, advance_chains: advance_sha256::<N>, hash_inputs: hash_sha256 }
}

pub(super) const fn make_interleaved_sha256_kernel<const N: usize>() -> Kernel {
    Kernel {
        lane_count: 32,
        advance_chains: advance_interleaved_sha256::<N>,
        hash_inputs: hash_interleaved_sha256,
    }
}

pub(super) const fn make_shake_kernel<const N: usize>() -> Kernel {
    Kernel { lane_count: 8, advance_chains: advance_shake::<N>, hash_inputs: hash_shake }
}

#[target_feature(enable = "avx512f,avx512bw")]
fn advance_sha256<const N: usize>(chains: &mut [Chain], step_count: u32) {
    sha256::advance_chains::<_, 16, N>(Vector(_mm512_setzero_si512()), chains, step_count);
}

#[target_feature(enable = "avx512f,avx512bw")]
fn hash_sha256(inputs: Inputs, outputs: &mut [Node]) {
    sha256::hash_inputs(Vector(_mm512_setzero_si512()), inputs, outputs);
}

#[target_feature(enable = "avx512f,avx512bw")]
fn advance_interleaved_sha256<const N: usize>(chains: &mut [Chain], step_count: u32) {
    let zero = Vector(_mm512_setzero_si512());
    sha256::advance_chains::<_, 32, N>(Pair(zero, zero), chains, step_count);
}

#[target_feature(enable = "avx512f,avx512bw")]
fn hash_interleaved_sha256(inputs: Inputs, outputs: &mut [Node]) {
    let zero = Vector(_mm512_setzero_si512());
    sha256::hash_inputs(Pair(zero, zero), inputs, outputs);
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
        fn subtract(self, other: Self) -> Self { Self(_mm512_sub_epi32(self.0, other.0)) }
        fn insert_barrier(self) -> Self { Self(insert_barrier(self.0)) }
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
    }

    #[inline(always)]
    fn load_blocks<'a>(self, get_block: impl Fn(usize) -> &'a [u8; 64]) -> [Self; 16] {
        let mut rows = [self; 16];
        for (lane, row) in rows.iter_mut().enumerate() {
            // SAFETY: both types are 64 bytes of plain integers.
            row.0 = unsafe { transmute::<[u8; 64], __m512i>(*get_block(lane)) };
        }
        transpose_words(rows)
    }

    #[inline(always)]
    fn store_blocks(words: &[Self; 16], mut set_block: impl FnMut(usize, [u8; 64])) {
        let rows = transpose_words(*words);
        for (lane, row) in rows.iter().enumerate() {
            // SAFETY: both types are 64 bytes of plain integers.
            set_block(lane, unsafe { transmute::<__m512i, [u8; 64]>(row.0) });
        }
    }
}

/// Two vectors whose instructions alternate.
#[derive(Clone, Copy)]
struct Pair(Vector, Vector);

/// Defines methods of `Pair` that apply the same method to both vectors.
macro_rules! define_pair_methods {
    ($($name:ident($($vector:ident),*; $($number:ident)?))*) => {$(
        #[inline(always)]
        fn $name(self $(, $vector: Self)* $(, $number: u32)?) -> Self {
            Self(
                Sha256Words::$name(self.0 $(, $vector.0)* $(, $number)?),
                Sha256Words::$name(self.1 $(, $vector.1)* $(, $number)?),
            )
        }
    )*};
}

impl Sha256Words<32> for Pair {
    const IS_INTERLEAVED: bool = true;

    define_pair_methods! {
        splat(; word) add(other;) subtract(other;) xor(other;) insert_barrier(;)
        shift_right(; bit_count) rotate_right(; bit_count)
        select_bits(if_set, if_clear;) compute_majority(second, third;)
    }

    #[inline(always)]
    fn load_blocks<'a>(self, get_block: impl Fn(usize) -> &'a [u8; 64]) -> [Self; 16] {
        let first = self.0.load_blocks(&get_block);
        let second = self.1.load_blocks(|lane| get_block(16 + lane));
        let mut words = [self; 16];
        for (index, word) in words.iter_mut().enumerate() {
            *word = Self(first[index], second[index]);
        }
        words
    }

    #[inline(always)]
    fn store_blocks(words: &[Self; 16], mut set_block: impl FnMut(usize, [u8; 64])) {
        let (mut first, mut second) = ([words[0].0; 16], [words[0].1; 16]);
        for (index, word) in words.iter().enumerate() {
            Self(first[index], second[index]) = *word;
        }
        Vector::store_blocks(&first, &mut set_block);
        Vector::store_blocks(&second, |lane, bytes| set_block(16 + lane, bytes));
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

#[inline]
#[target_feature(enable = "avx512f")]
fn insert_barrier(mut vector: __m512i) -> __m512i {
    // SAFETY: the assembly is empty.
    unsafe { asm!("/* {} */", inout(zmm_reg) vector, options(nomem, nostack, preserves_flags)) };
    vector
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
