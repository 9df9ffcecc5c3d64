//! Error types.

use alloc::string::String;

use thiserror::Error;

/// An invalid parameter set.
#[derive(Clone, Debug, Eq, Error, PartialEq)]
pub enum ParamsError {
    /// The name is not that of a hash family.
    #[error("hash {0:?} is unknown: expected sha256, sha256-192, shake256 or shake256-192")]
    UnknownHash(String),
    /// RFC 8554 defines no tree of this height.
    #[error("height {0} is unsupported: expected 5, 10, 15, 20 or 25")]
    UnsupportedHeight(u8),
    /// RFC 8554 defines no such Winternitz parameter.
    #[error("w {0} is unsupported: expected 1, 2, 4 or 8")]
    UnsupportedWidth(u8),
    /// The text of a level is not `h<height>w<w>`.
    #[error("level {0:?} is malformed: expected h<height>w<w>, as in h15w8 or h15w8/h15w8")]
    MalformedLevel(String),
    /// The text lists more than two levels.
    #[error("level count {0} is unsupported: expected 1 or 2")]
    UnsupportedLevelCount(usize),
    /// The two levels of a key use different hash families.
    #[error("the top and lower levels use different hash families")]
    MixedHashes,
}

/// Stored Merkle nodes that do not fit the tree's parameters.
#[derive(Clone, Copy, Debug, Eq, Error, PartialEq)]
pub enum TreeError {
    /// The node bytes have the wrong length.
    #[error("the nodes have {actual} bytes: expected {expected}")]
    #[allow(missing_docs)]
    WrongLength { expected: usize, actual: usize },
    /// The tree has no such subtree.
    #[error("subtree_index {subtree_index} is out of range: subtree_count is {subtree_count}")]
    #[allow(missing_docs)]
    SubtreeOutOfRange { subtree_index: u32, subtree_count: u32 },
}

/// The reason why no signature was produced.
#[derive(Clone, Copy, Debug, Eq, Error, PartialEq)]
#[allow(missing_docs)]
pub enum SignError {
    #[error("leaf_index {leaf_index} is out of range: leaf_count is {leaf_count}")]
    LeafOutOfRange { leaf_index: u32, leaf_count: u64 },
    #[error("secret, summary and subtree do not belong to the same tree")]
    TreeMismatch,
    #[error("leaf_index {leaf_index} is not in subtree {subtree_index}")]
    LeafOutsideSubtree { leaf_index: u32, subtree_index: u32 },
    #[error("the root of subtree {subtree_index} differs from the summary")]
    SubtreeMismatch { subtree_index: u32 },
    #[error("the message digest was not computed for leaf_index {leaf_index} of this tree")]
    DigestMismatch { leaf_index: u32 },
    #[error("the computed signature failed verification: {0}")]
    SelfVerification(VerifyError),
}

/// The reason why a public key or a signature is invalid.
#[derive(Clone, Copy, Debug, Eq, Error, PartialEq)]
#[allow(missing_docs)]
pub enum VerifyError {
    #[error("the {input} is truncated")]
    Truncated { input: &'static str },
    #[error("the {input} has {byte_count} trailing bytes")]
    TrailingBytes { input: &'static str, byte_count: usize },
    #[error("LMS type code {0:#x} is unknown")]
    UnknownLmsType(u32),
    #[error("LM-OTS type code {0:#x} is unknown")]
    UnknownOtsType(u32),
    #[error("LMS type {lms_type:#x} and LM-OTS type {ots_type:#x} use different hash families")]
    MixedHashes { lms_type: u32, ots_type: u32 },
    #[error("level count {0} is unsupported: expected 1 to 8")]
    UnsupportedLevelCount(u64),
    #[error("the signature has {signature} levels, but the public key has {public_key}")]
    LevelCountMismatch { public_key: u32, signature: u32 },
    #[error("the type codes of the signature differ from those of the public key")]
    ParamsMismatch,
    #[error("leaf_index {leaf_index} is out of range: leaf_count is {leaf_count}")]
    LeafOutOfRange { leaf_index: u32, leaf_count: u64 },
    #[error("the message digest was computed for another tree, leaf or randomizer")]
    DigestMismatch,
    #[error("the signature does not match the message and the public key")]
    RootMismatch,
}
