//! Parameter sets and their type codes (RFC 8554 sections 4.1 and 5.1, RFC 9858 section 4).

use alloc::string::ToString;
use core::{fmt, str::FromStr};

use crate::{ParamsError, VerifyError};

const HEIGHTS: [u8; 5] = [5, 10, 15, 20, 25];
const WIDTHS: [u8; 4] = [1, 2, 4, 8];
/// The largest `p` of any parameter set.
pub(crate) const MAX_CHAIN_COUNT: usize = count_chains(HashFamily::Sha256, 1);
const FIRST_LMS_TYPE: u32 = 5;
const FIRST_OTS_TYPE: u32 = 1;

/// A hash function with its output length.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
#[cfg_attr(feature = "serde", derive(serde::Deserialize, serde::Serialize))]
pub enum HashFamily {
    /// SHA-256.
    #[default]
    #[cfg_attr(feature = "serde", serde(rename = "sha256"))]
    Sha256,
    /// The first 24 bytes of SHA-256.
    #[cfg_attr(feature = "serde", serde(rename = "sha256-192"))]
    Sha256_192,
    /// 32 bytes of SHAKE256.
    #[cfg_attr(feature = "serde", serde(rename = "shake256"))]
    Shake256,
    /// 24 bytes of SHAKE256.
    #[cfg_attr(feature = "serde", serde(rename = "shake256-192"))]
    Shake256_192,
}

impl HashFamily {
    /// Every family, in the order of the type codes.
    pub const ALL: [Self; 4] = [Self::Sha256, Self::Sha256_192, Self::Shake256, Self::Shake256_192];

    /// Returns the hash length in bytes (`n` and `m` in RFC 8554).
    pub const fn output_len(self) -> usize {
        match self {
            Self::Sha256 | Self::Shake256 => 32,
            Self::Sha256_192 | Self::Shake256_192 => 24,
        }
    }

    /// Returns the name that `FromStr` reads and `Display` writes.
    pub const fn as_str(self) -> &'static str {
        match self {
            Self::Sha256 => "sha256",
            Self::Sha256_192 => "sha256-192",
            Self::Shake256 => "shake256",
            Self::Shake256_192 => "shake256-192",
        }
    }

    pub(crate) const fn is_shake(self) -> bool {
        matches!(self, Self::Shake256 | Self::Shake256_192)
    }
}

impl FromStr for HashFamily {
    type Err = ParamsError;

    fn from_str(text: &str) -> Result<Self, ParamsError> {
        let family = Self::ALL.into_iter().find(|f| f.as_str().eq_ignore_ascii_case(text.trim()));
        family.ok_or_else(|| ParamsError::UnknownHash(text.to_string()))
    }
}

impl fmt::Display for HashFamily {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

/// The parameter set of one LMS tree.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
#[cfg_attr(feature = "serde", derive(serde::Deserialize, serde::Serialize))]
#[cfg_attr(feature = "serde", serde(try_from = "unchecked::TreeParams"))]
pub struct TreeParams {
    hash: HashFamily,
    height: u8,
    w: u8,
}

impl TreeParams {
    /// Checks that `height` and the Winternitz parameter `w` are standard.
    pub fn new(hash: HashFamily, height: u8, w: u8) -> Result<Self, ParamsError> {
        if !HEIGHTS.contains(&height) {
            return Err(ParamsError::UnsupportedHeight(height));
        }
        if !WIDTHS.contains(&w) {
            return Err(ParamsError::UnsupportedWidth(w));
        }
        Ok(Self { hash, height, w })
    }

    /// Decodes a pair of type codes, which must name the same hash family.
    pub fn from_type_codes(lms_type: u32, ots_type: u32) -> Result<Self, VerifyError> {
        let (hash, height) = decode_type(lms_type, FIRST_LMS_TYPE, &HEIGHTS)
            .ok_or(VerifyError::UnknownLmsType(lms_type))?;
        let (ots_hash, w) = decode_ots_type(ots_type)?;
        if hash != ots_hash {
            return Err(VerifyError::MixedHashes { lms_type, ots_type });
        }
        Ok(Self { hash, height, w })
    }

    /// Returns the hash family.
    pub const fn hash(self) -> HashFamily {
        self.hash
    }

    /// Returns the tree height (`h`).
    pub const fn height(self) -> u8 {
        self.height
    }

    /// Returns the Winternitz parameter: bits per digit.
    pub const fn w(self) -> u8 {
        self.w
    }

    /// Returns the number of leaves, 2^`height`.
    pub const fn leaf_count(self) -> u64 {
        1 << self.height
    }

    /// Returns the height of the subtrees whose roots form the summary: max(5, `height` - 15).
    pub const fn subtree_height(self) -> u8 {
        if self.height > 20 { self.height - 15 } else { 5 }
    }

    /// Returns the number of leaves in one subtree.
    pub const fn subtree_leaf_count(self) -> u32 {
        1 << self.subtree_height()
    }

    /// Returns the number of subtrees, which is the number of nodes in a summary.
    pub const fn subtree_count(self) -> u32 {
        1 << (self.height - self.subtree_height())
    }

    /// Returns the number of hash chains in one leaf (`p`).
    pub const fn chain_count(self) -> usize {
        count_chains(self.hash, self.w)
    }

    /// Returns the length of a bare LMS signature in bytes.
    pub const fn signature_len(self) -> usize {
        12 + self.hash.output_len() * (1 + self.chain_count() + self.height as usize)
    }

    /// Returns the length of a bare LMS public key in bytes.
    pub const fn public_key_len(self) -> usize {
        24 + self.hash.output_len()
    }

    /// Returns the LMS type code.
    pub const fn lms_type(self) -> u32 {
        FIRST_LMS_TYPE + self.hash as u32 * HEIGHTS.len() as u32 + (self.height as u32 / 5 - 1)
    }

    /// Returns the LM-OTS type code.
    pub const fn ots_type(self) -> u32 {
        FIRST_OTS_TYPE + self.hash as u32 * WIDTHS.len() as u32 + self.w.ilog2()
    }

    /// Returns the number of hash steps in a whole chain, 2^`w` - 1.
    pub(crate) const fn max_digit(self) -> u8 {
        u8::MAX >> (8 - self.w)
    }

    fn parse(text: &str, hash: HashFamily) -> Result<Self, ParamsError> {
        let parse_number = |digits: &str| digits.parse().ok().filter(|_| !digits.starts_with('+'));
        let (height, w) = (text.trim().strip_prefix(['h', 'H']))
            .and_then(|rest| rest.split_once(['w', 'W']))
            .and_then(|(height, w)| parse_number(height).zip(parse_number(w)))
            .ok_or_else(|| ParamsError::MalformedLevel(text.to_string()))?;
        Self::new(hash, height, w)
    }
}

impl fmt::Display for TreeParams {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "h{}w{}", self.height, self.w)
    }
}

/// The parameter sets of a key with one or two levels.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
#[cfg_attr(feature = "serde", derive(serde::Deserialize, serde::Serialize))]
#[cfg_attr(feature = "serde", serde(try_from = "unchecked::KeyParams"))]
pub struct KeyParams {
    top: TreeParams,
    lower: Option<TreeParams>,
}

impl KeyParams {
    /// Checks that both levels use one hash family.
    pub fn new(top: TreeParams, lower: Option<TreeParams>) -> Result<Self, ParamsError> {
        if lower.is_some_and(|lower| lower.hash != top.hash) {
            return Err(ParamsError::MixedHashes);
        }
        Ok(Self { top, lower })
    }

    /// Parses `h15w8` or `h15w8/h15w8` (top level first), in either letter case.
    pub fn parse(text: &str, hash: HashFamily) -> Result<Self, ParamsError> {
        let level_count = text.split('/').count();
        if level_count > 2 {
            return Err(ParamsError::UnsupportedLevelCount(level_count));
        }
        match text.split_once('/') {
            Some((top, lower)) => {
                Self::new(TreeParams::parse(top, hash)?, Some(TreeParams::parse(lower, hash)?))
            }
            None => Self::new(TreeParams::parse(text, hash)?, None),
        }
    }

    /// Returns the hash family of every level.
    pub const fn hash(self) -> HashFamily {
        self.top.hash
    }

    /// Returns the parameters of the top tree.
    pub const fn top(self) -> TreeParams {
        self.top
    }

    /// Returns the parameters of the lower trees of a two-level key.
    pub const fn lower(self) -> Option<TreeParams> {
        self.lower
    }

    /// Returns the parameters of the trees that sign messages.
    pub fn bottom(self) -> TreeParams {
        self.lower.unwrap_or(self.top)
    }

    /// Returns 1 or 2.
    pub fn level_count(self) -> u32 {
        1 + u32::from(self.lower.is_some())
    }

    /// Returns the number of messages that the key can sign.
    pub fn capacity(self) -> u64 {
        self.top.leaf_count() * self.lower.map_or(1, TreeParams::leaf_count)
    }

    /// Returns the length of an HSS signature in bytes.
    pub fn signature_len(self) -> usize {
        let lower_len = self.lower.map_or(0, |tree| tree.public_key_len() + tree.signature_len());
        4 + self.top.signature_len() + lower_len
    }
}

impl fmt::Display for KeyParams {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.top)?;
        self.lower.map_or(Ok(()), |lower| write!(formatter, "/{lower}"))
    }
}

/// Returns the hash family and `w` of an LM-OTS type code.
pub(crate) fn decode_ots_type(ots_type: u32) -> Result<(HashFamily, u8), VerifyError> {
    decode_type(ots_type, FIRST_OTS_TYPE, &WIDTHS).ok_or(VerifyError::UnknownOtsType(ots_type))
}

/// Returns `p`: the digits of the digest and of its checksum (RFC 8554 table 1, RFC 9858 table 1).
#[inline]
pub(crate) const fn count_chains(hash: HashFamily, w: u8) -> usize {
    let counts = if hash.output_len() == 32 { &[265, 133, 67, 34] } else { &[200, 101, 51, 26] };
    counts[w.trailing_zeros() as usize]
}

/// Type codes are consecutive from `first_code`: each of `values` for each hash family in turn.
fn decode_type(code: u32, first_code: u32, values: &[u8]) -> Option<(HashFamily, u8)> {
    let index = usize::try_from(code.checked_sub(first_code)?).ok()?;
    Some((*HashFamily::ALL.get(index / values.len())?, values[index % values.len()]))
}

/// Deserialized fields before validation.
#[cfg(feature = "serde")]
mod unchecked {
    use crate::{HashFamily, ParamsError};

    #[derive(serde::Deserialize)]
    pub struct TreeParams {
        hash: HashFamily,
        height: u8,
        w: u8,
    }

    impl TryFrom<TreeParams> for super::TreeParams {
        type Error = ParamsError;

        fn try_from(fields: TreeParams) -> Result<Self, ParamsError> {
            Self::new(fields.hash, fields.height, fields.w)
        }
    }

    #[derive(serde::Deserialize)]
    pub struct KeyParams {
        top: super::TreeParams,
        lower: Option<super::TreeParams>,
    }

    impl TryFrom<KeyParams> for super::KeyParams {
        type Error = ParamsError;

        fn try_from(fields: KeyParams) -> Result<Self, ParamsError> {
            Self::new(fields.top, fields.lower)
        }
    }
}
