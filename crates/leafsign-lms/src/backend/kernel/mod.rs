//! The kernel interface, and the choice of kernels for an instruction set.

mod keccak;
mod portable;
#[cfg(all(target_arch = "x86_64", feature = "std"))]
mod x86;

use alloc::vec::Vec;
use core::ops::{Deref, DerefMut};

use crate::hash::{Node, PREFIX_LEN, encode_prefix};
use crate::{Backend, HashFamily};

/// The lane count of the widest kernel. Every lane count is a power of two.
pub(super) const MAX_LANE_COUNT: usize = 32;

const SHA256_BLOCK_LEN: usize = 64;
const SHA256_PADDING_BYTE: u8 = 0x80;
const SHA256_IV: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

const STEP_OFFSET: usize = PREFIX_LEN;
const VALUE_OFFSET: usize = STEP_OFFSET + 1;

/// Covers the stack frame of a kernel, which holds spilled chain values: 6.2 KiB at most when
/// compiled with optimization.
const KERNEL_STACK_LEN: usize = 8 * 1024;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum InstructionSet {
    #[cfg(all(target_arch = "x86_64", feature = "std"))]
    X86(x86::Extension),
    Portable,
}

impl InstructionSet {
    /// Fastest first.
    pub(super) const ALL: &[Self] = &[
        #[cfg(all(target_arch = "x86_64", feature = "std"))]
        Self::X86(x86::Extension::Avx512),
        #[cfg(all(target_arch = "x86_64", feature = "std"))]
        Self::X86(x86::Extension::ShaNi),
        #[cfg(all(target_arch = "x86_64", feature = "std"))]
        Self::X86(x86::Extension::Avx2),
        Self::Portable,
    ];

    pub(super) fn is_supported(self) -> bool {
        match self {
            #[cfg(all(target_arch = "x86_64", feature = "std"))]
            Self::X86(extension) => extension.is_supported(),
            Self::Portable => true,
        }
    }

    pub(super) fn as_str(self) -> &'static str {
        match self {
            #[cfg(all(target_arch = "x86_64", feature = "std"))]
            Self::X86(extension) => extension.as_str(),
            Self::Portable => "portable",
        }
    }

    fn list_kernels<const N: usize>(self, is_shake: bool) -> &'static [Kernel] {
        match self {
            #[cfg(all(target_arch = "x86_64", feature = "std"))]
            Self::X86(extension) => extension.list_kernels::<N>(is_shake),
            Self::Portable if is_shake => const { &[portable::make_shake_kernel::<N>()] },
            Self::Portable => const { &[portable::make_sha256_kernel::<N>()] },
        }
    }
}

/// The kernels of one back end for one hash family, narrowest first. The CPU supports all of them.
#[derive(Clone, Copy)]
pub(super) struct Kernels {
    pub(super) family: HashFamily,
    list: &'static [Kernel],
}

impl Kernels {
    pub(super) fn new(backend: Backend, family: HashFamily) -> Self {
        let list = match family.output_len() {
            24 => backend.0.list_kernels::<24>(family.is_shake()),
            _ => backend.0.list_kernels::<32>(family.is_shake()),
        };
        Self { family, list }
    }

    /// Returns the narrowest kernel with at least `lane_count` lanes, or else the widest.
    #[inline]
    pub(super) fn select(self, lane_count: usize) -> &'static Kernel {
        let widest = &self.list[self.list.len() - 1];
        if lane_count >= widest.lane_count {
            return widest;
        }
        self.list.iter().find(|kernel| kernel.lane_count >= lane_count).unwrap_or(widest)
    }
}

/// Hashes `lane_count` independent inputs at once. Outside this module a kernel is reachable only
/// through [`Kernels`], which guarantees the CPU features that its functions require.
pub(super) struct Kernel {
    lane_count: usize,
    advance_chains: unsafe fn(&mut [Chain], u32),
    hash_inputs: unsafe fn(Inputs, &mut [Node]),
}

impl Kernel {
    pub(super) fn lane_count(&self) -> usize {
        self.lane_count
    }

    /// Advances the first `lane_count` of `chains` by `step_count` steps each.
    pub(super) fn advance_chains(&self, chains: &mut [Chain], step_count: u32) {
        // SAFETY: `Kernels` lists only kernels whose CPU features were detected.
        unsafe { (self.advance_chains)(&mut chains[..self.lane_count], step_count) }
    }

    /// Hashes 1 to `lane_count` concatenated inputs of `padded_len` bytes each. It writes 32 bytes
    /// to each of the first `lane_count` of `outputs`.
    pub(super) fn hash_inputs(&self, bytes: &[u8], padded_len: usize, outputs: &mut [Node]) {
        // SAFETY: `Kernels` lists only kernels whose CPU features were detected.
        unsafe { (self.hash_inputs)(Inputs { bytes, padded_len }, &mut outputs[..self.lane_count]) }
    }
}

/// Makes the compiler align the caller's stack frame to a cache line. Otherwise it spills vectors
/// to unaligned addresses, and the speed of a kernel depends on the depth of its call stack.
#[inline(always)]
fn align_stack_frame() {
    core::hint::black_box(&mut core::mem::MaybeUninit::<Chain>::uninit());
}

/// Padded hash inputs of equal length.
#[derive(Clone, Copy)]
struct Inputs<'a> {
    bytes: &'a [u8],
    padded_len: usize,
}

impl<'a> Inputs<'a> {
    /// Returns the block at `offset` in the input of `lane`. Surplus lanes repeat the last input.
    #[inline(always)]
    fn get_block<const LEN: usize>(self, lane: usize, offset: usize) -> &'a [u8; LEN] {
        let start = (lane * self.padded_len).min(self.bytes.len() - self.padded_len);
        self.bytes[start + offset..].first_chunk().expect("padded_len is a multiple of LEN")
    }
}

/// Pads the input that starts at `bytes[start]` to whole blocks (FIPS 180-4 5.1.1, FIPS 202 B.2).
#[inline]
pub(super) fn append_padding(family: HashFamily, bytes: &mut Vec<u8>, start: usize) {
    let input_len = bytes.len() - start;
    if family.is_shake() {
        bytes.push(keccak::PADDING_BYTE);
        let end = start + (input_len + 1).next_multiple_of(keccak::BLOCK_LEN);
        bytes.resize(end, 0);
        bytes[end - 1] |= 0x80;
    } else {
        bytes.push(SHA256_PADDING_BYTE);
        bytes.resize(start + (input_len + 9).next_multiple_of(SHA256_BLOCK_LEN) - 8, 0);
        bytes.extend_from_slice(&(8 * input_len as u64).to_be_bytes());
    }
}

/// The hash input of a chain's next step, `I || u32(q) || u16(i) || u8(j) || value`, with its
/// padding: a whole SHA-256 block, or the start of a SHAKE256 block.
///
/// A step replaces the value by the hash, and increments `j` modulo 256. The derivation from the
/// seed has `j` = 255, so it is an ordinary step that precedes step 0.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(super) struct Chain([u8; SHA256_BLOCK_LEN]);

impl Chain {
    #[inline]
    pub(super) fn new(family: HashFamily, identifier: &[u8; 16], leaf_index: u32) -> Self {
        let input_len = VALUE_OFFSET + family.output_len();
        let mut block = [0; SHA256_BLOCK_LEN];
        block[..PREFIX_LEN].copy_from_slice(&encode_prefix(identifier, leaf_index, 0));
        if family.is_shake() {
            block[input_len] = keccak::PADDING_BYTE;
        } else {
            block[input_len] = SHA256_PADDING_BYTE;
            block[56..].copy_from_slice(&(8 * input_len as u64).to_be_bytes());
        }
        Self(block)
    }

    /// Moves to step `step` of chain `chain_index` in the same leaf.
    #[inline]
    pub(super) fn restart(&mut self, family: HashFamily, chain_index: u16, step: u8, value: &[u8]) {
        self.0[STEP_OFFSET - 2..STEP_OFFSET].copy_from_slice(&chain_index.to_be_bytes());
        self.0[STEP_OFFSET] = step;
        match family.output_len() {
            24 => self.0[VALUE_OFFSET..][..24].copy_from_slice(&value[..24]),
            _ => self.0[VALUE_OFFSET..][..32].copy_from_slice(&value[..32]),
        }
    }

    /// Returns the value. With a 24-byte family the last 8 bytes are padding.
    #[inline]
    pub(super) fn get_value(&self) -> &Node {
        self.0[VALUE_OFFSET..].first_chunk().expect("the block holds 32 bytes after VALUE_OFFSET")
    }
}

/// Whether chain values must be erased after use.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum Secrecy {
    Secret,
    Public,
}

/// One chain per lane. Dropping secret lanes zeroizes them, and the stack that the kernels used.
pub(super) struct Lanes {
    chains: [Chain; MAX_LANE_COUNT],
    secrecy: Secrecy,
}

impl Lanes {
    pub(super) fn new(secrecy: Secrecy) -> Self {
        Self { chains: [Chain([0; SHA256_BLOCK_LEN]); MAX_LANE_COUNT], secrecy }
    }
}

impl Deref for Lanes {
    type Target = [Chain; MAX_LANE_COUNT];

    fn deref(&self) -> &Self::Target {
        &self.chains
    }
}

impl DerefMut for Lanes {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.chains
    }
}

impl Drop for Lanes {
    fn drop(&mut self) {
        if self.secrecy == Secrecy::Secret {
            self.chains.fill(Chain([0; SHA256_BLOCK_LEN]));
            zeroize::optimization_barrier(&self.chains);
            zeroize::zeroize_stack::<KERNEL_STACK_LEN>();
        }
    }
}
