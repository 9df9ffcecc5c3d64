//! One-at-a-time hashing, and the prefix that starts every hash input of RFC 8554.

use alloc::vec::Vec;

use sha2::digest::{ExtendableOutput, FixedOutput, Update};

use crate::HashFamily;

/// A hash value. With a 24-byte family the last 8 bytes are zero.
pub(crate) type Node = [u8; 32];

pub(crate) const D_PBLC: u16 = 0x8080;
pub(crate) const D_MESG: u16 = 0x8181;
pub(crate) const D_LEAF: u16 = 0x8282;
pub(crate) const D_INTR: u16 = 0x8383;

/// The step number that turns the seed into the start of a chain (RFC 8554 appendix A).
pub(crate) const DERIVE_STEP: u8 = 0xff;

pub(crate) const PREFIX_LEN: usize = 22;

/// Returns `identifier || u32(number) || u16(tag)`. `number` is a leaf index or a node number;
/// `tag` is a chain index or a domain separator.
#[inline]
pub(crate) fn encode_prefix(identifier: &[u8; 16], number: u32, tag: u16) -> [u8; PREFIX_LEN] {
    let mut prefix = [0; PREFIX_LEN];
    prefix[..16].copy_from_slice(identifier);
    prefix[16..20].copy_from_slice(&number.to_be_bytes());
    prefix[20..].copy_from_slice(&tag.to_be_bytes());
    prefix
}

/// Pads a 24-byte or 32-byte hash value with zeros.
#[inline]
pub(crate) fn pad_node(bytes: &[u8]) -> Node {
    bytes.try_into().unwrap_or_else(|_| {
        let mut node = [0; 32];
        node[..24].copy_from_slice(bytes);
        node
    })
}

/// Appends `bytes` to `output`. Hash values are copied inline, not by a call of `memcpy`.
#[inline(always)]
pub(crate) fn append_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    match bytes.len() {
        32 => output.extend_from_slice(&bytes[..32]),
        24 => output.extend_from_slice(&bytes[..24]),
        _ => output.extend_from_slice(bytes),
    }
}

/// Returns the hash of the concatenation of `parts`.
pub(crate) fn hash_parts(family: HashFamily, parts: &[&[u8]]) -> Node {
    let mut hasher = Hasher::new(family);
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finish()
}

/// An incremental hash of any family.
#[derive(Clone)]
pub(crate) struct Hasher {
    state: State,
    output_len: usize,
}

#[derive(Clone)]
enum State {
    Sha256(sha2::Sha256),
    Shake256(shake::Shake256),
}

impl Hasher {
    pub(crate) fn new(family: HashFamily) -> Self {
        let state = match family.is_shake() {
            true => State::Shake256(Default::default()),
            false => State::Sha256(Default::default()),
        };
        Self { state, output_len: family.output_len() }
    }

    pub(crate) fn update(&mut self, bytes: &[u8]) {
        match &mut self.state {
            State::Sha256(state) => state.update(bytes),
            State::Shake256(state) => state.update(bytes),
        }
    }

    pub(crate) fn finish(self) -> Node {
        let mut node = [0; 32];
        match self.state {
            State::Sha256(state) => node = state.finalize_fixed().into(),
            State::Shake256(state) => state.finalize_xof_into(&mut node),
        }
        pad_node(&node[..self.output_len])
    }
}
