//! Zero-copy parsers and encoders of keys and signatures (RFC 8554 sections 5.3, 5.4 and 6).

use alloc::vec::Vec;

use crate::params::{count_chains, decode_ots_type};
use crate::{TreeParams, VerifyError};

const MAX_LEVEL_COUNT: usize = 8;

/// Returns the HSS public key whose top tree has the bare key `lms_public_key`.
pub fn encode_hss_public_key(level_count: u32, lms_public_key: &[u8]) -> Vec<u8> {
    [&level_count.to_be_bytes(), lms_public_key].concat()
}

/// Returns the bytes that precede the bottom LMS signature in an HSS signature.
///
/// `upper_level` is `None` for a one-level key. For a two-level key it is the top tree's signature
/// of the lower public key, and that key.
pub fn encode_hss_prefix(upper_level: Option<(&[u8], &[u8])>) -> Vec<u8> {
    let (certificate, lower_public_key) = upper_level.unwrap_or_default();
    [&u32::from(upper_level.is_some()).to_be_bytes(), certificate, lower_public_key].concat()
}

/// A well-formed bare LMS public key.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct LmsPublicKey<'a> {
    params: TreeParams,
    identifier: &'a [u8; 16],
    bytes: &'a [u8],
}

impl<'a> LmsPublicKey<'a> {
    /// Parses exactly one key.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, VerifyError> {
        Reader::read_all("public key", bytes, Self::read)
    }

    /// Returns the parameter set.
    pub fn params(&self) -> TreeParams {
        self.params
    }

    /// Returns the tree identifier (`I`).
    pub fn identifier(&self) -> [u8; 16] {
        *self.identifier
    }

    /// Returns the Merkle root.
    pub fn root(&self) -> &'a [u8] {
        &self.bytes[24..]
    }

    /// Returns the encoded key.
    pub fn as_bytes(&self) -> &'a [u8] {
        self.bytes
    }

    fn read(reader: &mut Reader<'a>) -> Result<Self, VerifyError> {
        let mut header = *reader;
        let params = TreeParams::from_type_codes(header.read_u32()?, header.read_u32()?)?;
        let identifier = header.read_array()?;
        Ok(Self { params, identifier, bytes: reader.read_bytes(params.public_key_len())? })
    }
}

/// A well-formed bare LMS signature. Parsing does not verify it.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct LmsSignature<'a> {
    params: TreeParams,
    leaf_index: u32,
    bytes: &'a [u8],
}

impl<'a> LmsSignature<'a> {
    /// Parses exactly one signature.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, VerifyError> {
        Reader::read_all("signature", bytes, Self::read)
    }

    /// Returns the parameter set.
    pub fn params(&self) -> TreeParams {
        self.params
    }

    /// Returns the index of the leaf within its tree (`q`).
    pub fn leaf_index(&self) -> u32 {
        self.leaf_index
    }

    /// Returns the randomizer (`C`).
    pub fn randomizer(&self) -> &'a [u8] {
        &self.bytes[8..][..self.params.hash().output_len()]
    }

    /// Returns the concatenated chain values (`y`).
    pub fn chain_values(&self) -> &'a [u8] {
        let node_len = self.params.hash().output_len();
        &self.bytes[8 + node_len..][..self.params.chain_count() * node_len]
    }

    /// Returns the concatenated nodes of the authentication path, from the leaf upward.
    pub fn path(&self) -> &'a [u8] {
        let path_len = usize::from(self.params.height()) * self.params.hash().output_len();
        &self.bytes[self.bytes.len() - path_len..]
    }

    /// Returns the encoded signature.
    pub fn as_bytes(&self) -> &'a [u8] {
        self.bytes
    }

    fn read(reader: &mut Reader<'a>) -> Result<Self, VerifyError> {
        let mut fields = *reader;
        let (leaf_index, ots_type) = (fields.read_u32()?, fields.read_u32()?);
        let (hash, w) = decode_ots_type(ots_type)?;
        fields.read_bytes((1 + count_chains(hash, w)) * hash.output_len())?;
        let params = TreeParams::from_type_codes(fields.read_u32()?, ots_type)?;
        let leaf_count = params.leaf_count();
        if u64::from(leaf_index) >= leaf_count {
            return Err(VerifyError::LeafOutOfRange { leaf_index, leaf_count });
        }
        Ok(Self { params, leaf_index, bytes: reader.read_bytes(params.signature_len())? })
    }
}

/// A well-formed HSS public key.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct HssPublicKey<'a> {
    level_count: u32,
    top: LmsPublicKey<'a>,
}

impl<'a> HssPublicKey<'a> {
    /// Parses exactly one key of 1 to 8 levels.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, VerifyError> {
        Reader::read_all("public key", bytes, |reader| {
            let level_count = check_level_count(reader.read_u32()?.into())?;
            Ok(Self { level_count, top: LmsPublicKey::read(reader)? })
        })
    }

    /// Returns the number of levels (`L`).
    pub fn level_count(&self) -> u32 {
        self.level_count
    }

    /// Returns the key of the top tree.
    pub fn top(&self) -> LmsPublicKey<'a> {
        self.top
    }
}

/// One level of an HSS signature: a tree's public key and a signature with the same parameters.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
#[non_exhaustive]
pub struct SignatureLevel<'a> {
    /// The key of the tree that signed.
    pub public_key: LmsPublicKey<'a>,
    /// The signature of the next level's public key or, at the bottom, of the message.
    pub signature: LmsSignature<'a>,
}

impl<'a> SignatureLevel<'a> {
    pub(crate) fn new(
        public_key: LmsPublicKey<'a>,
        signature: LmsSignature<'a>,
    ) -> Result<Self, VerifyError> {
        if public_key.params != signature.params {
            return Err(VerifyError::ParamsMismatch);
        }
        Ok(Self { public_key, signature })
    }
}

/// A well-formed HSS signature. Parsing does not verify it.
#[derive(Clone, Debug)]
pub struct HssSignature<'a> {
    levels: [SignatureLevel<'a>; MAX_LEVEL_COUNT],
    level_count: usize,
}

impl<'a> HssSignature<'a> {
    /// Parses exactly one signature, whose level count and top parameters must match `public_key`.
    pub fn parse(public_key: &HssPublicKey<'a>, bytes: &'a [u8]) -> Result<Self, VerifyError> {
        Reader::read_all("signature", bytes, |reader| {
            let level_count = check_level_count(u64::from(reader.read_u32()?) + 1)?;
            if level_count != public_key.level_count {
                let public_key = public_key.level_count;
                return Err(VerifyError::LevelCountMismatch { public_key, signature: level_count });
            }
            let level_count = level_count as usize;
            let top = SignatureLevel::new(public_key.top, LmsSignature::read(reader)?)?;
            let mut levels = [top; MAX_LEVEL_COUNT];
            for level in &mut levels[1..level_count] {
                *level =
                    SignatureLevel::new(LmsPublicKey::read(reader)?, LmsSignature::read(reader)?)?;
            }
            Ok(Self { levels, level_count })
        })
    }

    /// Returns the levels, top first.
    pub fn levels(&self) -> &[SignatureLevel<'a>] {
        &self.levels[..self.level_count]
    }

    /// Returns the level that signs the message.
    pub fn bottom(&self) -> SignatureLevel<'a> {
        self.levels[self.level_count - 1]
    }

    /// Returns the index of the bottom leaf among all leaves of the key, if it fits in 64 bits.
    pub fn compute_key_leaf_index(&self) -> Option<u64> {
        self.levels().iter().try_fold(0u64, |index, SignatureLevel { signature, .. }| {
            index
                .checked_mul(signature.params.leaf_count())?
                .checked_add(signature.leaf_index.into())
        })
    }
}

fn check_level_count(level_count: u64) -> Result<u32, VerifyError> {
    if !(1..=MAX_LEVEL_COUNT as u64).contains(&level_count) {
        return Err(VerifyError::UnsupportedLevelCount(level_count));
    }
    Ok(level_count as u32)
}

#[derive(Clone, Copy)]
struct Reader<'a> {
    /// What errors call the bytes.
    input: &'static str,
    rest: &'a [u8],
}

impl<'a> Reader<'a> {
    /// Runs `read_value`, which must consume all of `bytes`.
    fn read_all<T>(
        input: &'static str,
        bytes: &'a [u8],
        read_value: impl FnOnce(&mut Self) -> Result<T, VerifyError>,
    ) -> Result<T, VerifyError> {
        let mut reader = Self { input, rest: bytes };
        let value = read_value(&mut reader)?;
        match reader.rest.len() {
            0 => Ok(value),
            byte_count => Err(VerifyError::TrailingBytes { input, byte_count }),
        }
    }

    fn read_bytes(&mut self, len: usize) -> Result<&'a [u8], VerifyError> {
        self.rest.split_off(..len).ok_or(VerifyError::Truncated { input: self.input })
    }

    fn read_array<const LEN: usize>(&mut self) -> Result<&'a [u8; LEN], VerifyError> {
        self.read_bytes(LEN)?.try_into().map_err(|_| VerifyError::Truncated { input: self.input })
    }

    fn read_u32(&mut self) -> Result<u32, VerifyError> {
        self.read_array().map(|bytes| u32::from_be_bytes(*bytes))
    }
}
