//! Splits an HSS signature (RFC 8554, section 6.2) into the leaves that it uses.
//!
//! The checker must not share a defect with the service, so this does not use `leafsign-lms`.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// One leaf of one LMS tree, at any level of any key.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq, Serialize, Deserialize)]
pub struct Leaf {
    /// `I` in RFC 8554.
    pub tree_identifier: [u8; 16],
    /// `q` in RFC 8554.
    pub index: u32,
}

/// An LMS signature of the next level's public key.
#[derive(Clone, Copy, Debug)]
pub struct Certificate<'a> {
    pub leaf: Leaf,
    pub issuer_public_key: &'a [u8],
    pub signature: &'a [u8],
    pub subject_public_key: &'a [u8],
}

/// The start of an HSS signature, which all signatures of one bottom tree share.
#[derive(Clone, Debug)]
pub struct Chain<'a> {
    /// Every byte before the bottom tree's LMS signature.
    pub bytes: &'a [u8],
    pub certificates: Vec<Certificate<'a>>,
    pub bottom_public_key: &'a [u8],
    pub bottom_identifier: [u8; 16],
    /// Index within the whole key of the bottom tree's first leaf.
    pub first_leaf_index: u64,
    /// Leaves of the whole key, from the heights of its levels.
    pub capacity: u64,
}

/// A whole HSS signature.
#[derive(Clone, Debug)]
pub struct SplitSignature<'a> {
    pub chain: Chain<'a>,
    pub bottom_leaf: Leaf,
    pub bottom_signature: &'a [u8],
}

/// Returns `None` if `signature` does not have the structure that `public_key` requires.
pub fn split_signature<'a>(
    public_key: &'a [u8],
    signature: &'a [u8],
) -> Option<SplitSignature<'a>> {
    let chain = parse_chain(public_key, signature)?;
    let bottom_signature = &signature[chain.bytes.len()..];
    if bottom_signature.len() != parse_tree(chain.bottom_public_key)?.signature_len {
        return None;
    }
    let bottom_leaf =
        Leaf { tree_identifier: chain.bottom_identifier, index: read_u32(bottom_signature, 0)? };
    Some(SplitSignature { chain, bottom_leaf, bottom_signature })
}

/// Parses the chain at the start of `signature`.
pub fn parse_chain<'a>(public_key: &'a [u8], signature: &'a [u8]) -> Option<Chain<'a>> {
    let certificate_count = read_u32(signature, 0)?;
    if certificate_count.checked_add(1)? != read_u32(public_key, 0)? {
        return None;
    }
    let mut tree = parse_tree(&public_key[4..])?;
    let mut certificates = Vec::new();
    let (mut offset, mut first_leaf_index, mut capacity) = (4, 0u64, 1u64 << tree.height);
    for _ in 0..certificate_count {
        let (upper_signature, rest) = signature[offset..].split_at_checked(tree.signature_len)?;
        let subject = parse_tree(rest)?;
        let index = read_u32(upper_signature, 0)?;
        certificates.push(Certificate {
            leaf: Leaf { tree_identifier: tree.identifier, index },
            issuer_public_key: tree.public_key,
            signature: upper_signature,
            subject_public_key: subject.public_key,
        });
        offset += upper_signature.len() + subject.public_key.len();
        first_leaf_index =
            first_leaf_index.checked_add(index.into())?.checked_mul(1 << subject.height)?;
        capacity = capacity.checked_mul(1 << subject.height)?;
        tree = subject;
    }
    Some(Chain {
        bytes: &signature[..offset],
        certificates,
        bottom_public_key: tree.public_key,
        bottom_identifier: tree.identifier,
        first_leaf_index,
        capacity,
    })
}

/// Returns 64 bits of the SHA-256 of an LMS signature and the bytes that it signs.
pub fn compute_fingerprint(lms_signature: &[u8], message: &[u8]) -> u64 {
    let digest = Sha256::new().chain_update(lms_signature).chain_update(message).finalize();
    u64::from_be_bytes(digest[..8].try_into().expect("a digest has 32 bytes"))
}

struct Tree<'a> {
    public_key: &'a [u8],
    identifier: [u8; 16],
    height: u32,
    signature_len: usize,
}

/// Parses the LMS public key at the start of `bytes`; type codes are from RFC 8554 and RFC 9858.
fn parse_tree(bytes: &[u8]) -> Option<Tree<'_>> {
    let lms_index = read_u32(bytes, 0)?.checked_sub(5)? as usize;
    let ots_index = read_u32(bytes, 4)?.checked_sub(1)? as usize;
    let hash_len = *[32, 24, 32, 24].get(lms_index / 5)?;
    let height = 5 * (lms_index % 5 + 1);
    let chain_counts = if hash_len == 32 { [265, 133, 67, 34] } else { [200, 101, 51, 26] };
    let public_key = bytes.get(..24 + hash_len)?;
    Some(Tree {
        public_key,
        identifier: public_key[8..24].try_into().ok()?,
        height: height as u32,
        signature_len: 12 + hash_len * (1 + chain_counts[ots_index % 4] + height),
    })
}

fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(offset..)?.first_chunk()?))
}
