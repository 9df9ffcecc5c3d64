//! The private key files of other signers, with their state. No library reads these formats.
//!
//! An error names lengths, counts and parameters, and never quotes a byte of a seed.

use leafsign_lms::{KeyParams, LmsSignature, TreeParams, TreeSecret};

/// A counter, one parameter byte for each of 8 levels, a seed and an identifier.
const HASH_SIGS_LEN: usize = 8 + 8 + 32 + 16;
/// The length without an identifier, in builds that derive the secrets differently.
const HASH_SIGS_DERIVED_LEN: usize = HASH_SIGS_LEN - 16;
/// Marks an unused level. It overwrites the whole file after the last signature.
const HASH_SIGS_FILLER: u8 = 0xff;
/// Follows the level count in the files of version 2.
const PYHSSLMS_MARKER: u32 = 0x1111_1111;
const MAX_HSS_LEVEL_COUNT: u32 = 8;

/// What a signer needs to continue a key.
#[derive(Debug)]
pub struct PrivateKey {
    pub params: KeyParams,
    pub top_secret: TreeSecret,
    /// By the file's state, no leaf from this one on has signed. It is below the capacity.
    pub first_unused_leaf: u64,
}

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum PrivateKeyError {
    #[error("the file is truncated, or has another format: its {0} is incomplete")]
    Truncated(&'static str),
    #[error("the file has another format: {0} bytes follow the end of the key")]
    TrailingBytes(usize),
    #[error("the file is truncated, or has another format: it has {0} bytes, expected 64")]
    HashSigsLength(usize),
    #[error(
        "the file has 48 bytes, expected 64: it is truncated, or from a hash-sigs build with \
         SECRET_METHOD 0 or 1, which is unsupported"
    )]
    HashSigsSecretMethod,
    #[error(
        "the file is from pyhsslms 1, which is unsupported: its one-time keys do not follow RFC 8554, \
         Appendix A"
    )]
    PyhsslmsVersion1,
    #[error("the key has {0} levels, but leafsign supports only 1 or 2")]
    LevelCount(usize),
    #[error("the key's parameters are unsupported, or the file has another format: {0}")]
    Params(&'static str),
    #[error("the key is exhausted: its top tree has no unused leaf")]
    Exhausted,
    #[error("the file's state is inconsistent: {0}")]
    State(&'static str),
}

/// One LMS tree of a pyhsslms file.
struct TreeState {
    secret: TreeSecret,
    used_leaf_count: u32,
}

struct Reader<'a>(&'a [u8]);

impl PrivateKey {
    /// Reads the `.prv` file of Cisco's hash-sigs.
    pub fn from_hash_sigs(bytes: &[u8]) -> Result<Self, PrivateKeyError> {
        match bytes.len() {
            HASH_SIGS_LEN if bytes.iter().all(|byte| *byte == HASH_SIGS_FILLER) => {
                return Err(PrivateKeyError::Exhausted);
            }
            HASH_SIGS_LEN => {}
            HASH_SIGS_DERIVED_LEN => return Err(PrivateKeyError::HashSigsSecretMethod),
            len => return Err(PrivateKeyError::HashSigsLength(len)),
        }
        let mut reader = Reader(bytes);
        let first_unused_leaf = u64::from_be_bytes(*reader.read_array("counter")?);
        let level_bytes = reader.read_array::<8>("parameter list")?;
        let level_count = level_bytes.iter().rposition(|byte| *byte != HASH_SIGS_FILLER);
        let parse_level = |byte: &u8| match (byte >> 4, byte & 0xf) {
            (lms_type @ 5..=9, ots_type @ 1..=4) => parse_types(lms_type.into(), ots_type.into()),
            _ => Err(PrivateKeyError::Params("a level is not SHA-256 with 32 bytes")),
        };
        let levels = level_bytes[..level_count.map_or(0, |index| index + 1)].iter();
        let params = combine_levels(&levels.map(parse_level).collect::<Result<Vec<_>, _>>()?)?;
        let top_secret = reader.read_secret(params.top())?;
        Self::new(params, top_secret, first_unused_leaf)
    }

    /// Reads the `.prv` file of pyhsslms 2, or the serialization of its `LmsPrivateKey`.
    ///
    /// pyhsslms certifies a random lower tree as soon as it creates one, so a top leaf that it has
    /// reached counts as used, with all its lower leaves.
    pub fn from_pyhsslms(bytes: &[u8]) -> Result<Self, PrivateKeyError> {
        let mut reader = Reader(bytes);
        let (level_count, marker) = (reader.read_u32("header")?, reader.read_u32("header")?);
        let is_bare = parse_types(level_count, marker)
            .is_ok_and(|params| bytes.len() <= 8 + params.hash().output_len() + 16 + 4);
        let (top, lower_params) = match level_count {
            _ if is_bare => (parse_tree(bytes)?, None),
            1 | 2 if marker == PYHSSLMS_MARKER => {
                let top = parse_tree(reader.read_field("top tree")?)?;
                let lower_params = (level_count == 2).then(|| reader.read_lower_level(&top));
                let lower_params = lower_params.transpose()?;
                reader.check_end()?;
                (top, lower_params)
            }
            // Version 1 has a count in place of the marker, and then only the top tree.
            1 | 2 => return parse_tree(reader.0).and(Err(PrivateKeyError::PyhsslmsVersion1)),
            3..=MAX_HSS_LEVEL_COUNT => {
                return Err(PrivateKeyError::LevelCount(level_count as usize));
            }
            _ => return Err(PrivateKeyError::Params("the level count is not 1 to 8")),
        };
        let params =
            combine_levels(&Vec::from_iter([top.secret.params()].into_iter().chain(lower_params)))?;
        let lower_leaf_count = lower_params.map_or(1, TreeParams::leaf_count);
        Self::new(params, top.secret, u64::from(top.used_leaf_count) * lower_leaf_count)
    }

    fn new(
        params: KeyParams,
        top_secret: TreeSecret,
        first_unused_leaf: u64,
    ) -> Result<Self, PrivateKeyError> {
        match first_unused_leaf < params.capacity() {
            true => Ok(Self { params, top_secret, first_unused_leaf }),
            false => Err(PrivateKeyError::Exhausted),
        }
    }
}

impl<'a> Reader<'a> {
    fn read_bytes(&mut self, len: usize, part: &'static str) -> Result<&'a [u8], PrivateKeyError> {
        self.0.split_off(..len).ok_or(PrivateKeyError::Truncated(part))
    }

    fn read_array<const LEN: usize>(
        &mut self,
        part: &'static str,
    ) -> Result<&'a [u8; LEN], PrivateKeyError> {
        Ok(self.read_bytes(LEN, part)?.try_into().expect("the slice has LEN bytes"))
    }

    fn read_u32(&mut self, part: &'static str) -> Result<u32, PrivateKeyError> {
        Ok(u32::from_be_bytes(*self.read_array(part)?))
    }

    /// Reads a length, and that many bytes.
    fn read_field(&mut self, part: &'static str) -> Result<&'a [u8], PrivateKeyError> {
        let len = self.read_u32(part)?;
        self.read_bytes(len as usize, part)
    }

    /// Reads a seed and an identifier.
    fn read_secret(&mut self, params: TreeParams) -> Result<TreeSecret, PrivateKeyError> {
        let (mut seed, seed_len) = (zeroize::Zeroizing::new([0; 32]), params.hash().output_len());
        seed[..seed_len].copy_from_slice(self.read_bytes(seed_len, "seed")?);
        Ok(TreeSecret::new(params, *self.read_array("identifier")?, &seed))
    }

    /// Reads the certificate and the lower tree that follow `top`, and returns that tree's parameters.
    fn read_lower_level(&mut self, top: &TreeState) -> Result<TreeParams, PrivateKeyError> {
        let certificate = LmsSignature::parse(self.read_field("certificate")?)
            .map_err(|_| PrivateKeyError::State("the lower tree's certificate is malformed"))?;
        if certificate.leaf_index() >= top.used_leaf_count {
            return Err(PrivateKeyError::State(
                "the top tree counts the leaf of the lower tree's certificate as unused",
            ));
        }
        Ok(parse_tree(self.read_field("lower tree")?)?.secret.params())
    }

    fn check_end(&self) -> Result<(), PrivateKeyError> {
        match self.0.len() {
            0 => Ok(()),
            byte_count => Err(PrivateKeyError::TrailingBytes(byte_count)),
        }
    }
}

fn parse_tree(bytes: &[u8]) -> Result<TreeState, PrivateKeyError> {
    let mut reader = Reader(bytes);
    let params = parse_types(reader.read_u32("LMS type")?, reader.read_u32("LM-OTS type")?)?;
    let secret = reader.read_secret(params)?;
    let used_leaf_count = reader.read_u32("counter")?;
    reader.check_end().map(|()| TreeState { secret, used_leaf_count })
}

/// The error omits the codes, which in a file of another format can be part of a seed.
fn parse_types(lms_type: u32, ots_type: u32) -> Result<TreeParams, PrivateKeyError> {
    TreeParams::from_type_codes(lms_type, ots_type).map_err(|_| {
        PrivateKeyError::Params("its LMS and LM-OTS types are unknown or use different hashes")
    })
}

fn combine_levels(levels: &[TreeParams]) -> Result<KeyParams, PrivateKeyError> {
    match levels {
        [top] | [top, _] => KeyParams::new(*top, levels.get(1).copied())
            .map_err(|_| PrivateKeyError::Params("its levels use different hashes")),
        _ => Err(PrivateKeyError::LevelCount(levels.len())),
    }
}

#[cfg(test)]
mod tests {
    use leafsign_lms::{HashFamily, TreeSummary, sign_message};
    use proptest::prelude::*;

    use super::*;

    fn create_hash_sigs_file(counter: u64, levels: &[u8]) -> Vec<u8> {
        let filler = vec![HASH_SIGS_FILLER; 8 - levels.len()];
        [&counter.to_be_bytes(), levels, &filler, &[1; 32], &[2; 16]].concat()
    }

    fn create_tree(params: TreeParams, used_leaf_count: u32) -> Vec<u8> {
        let types = [params.lms_type(), params.ots_type()].map(u32::to_be_bytes).concat();
        let seed = vec![1; params.hash().output_len()];
        [&types[..], &seed, &[2; 16], &used_leaf_count.to_be_bytes()].concat()
    }

    /// Returns a file of version 2 with the parameters `h5w1/h10w2`.
    fn create_pyhsslms_file(used_top_leaf_count: u32, certifying_leaf: u32) -> Vec<u8> {
        let params = KeyParams::parse("h5w1/h10w2", HashFamily::Sha256_192).unwrap();
        let secret = TreeSecret::new(params.top(), [2; 16], &[1; 32]);
        let certificate =
            sign_message(&secret, &TreeSummary::build(&secret), certifying_leaf, b"").unwrap();
        let top = create_tree(params.top(), used_top_leaf_count);
        let fields = [top, certificate, create_tree(params.bottom(), 7)]
            .map(|field| [&(field.len() as u32).to_be_bytes()[..], &field].concat());
        [[2, PYHSSLMS_MARKER].map(u32::to_be_bytes).concat(), fields.concat()].concat()
    }

    fn summarize_key(key: Result<PrivateKey, PrivateKeyError>) -> (String, u64) {
        let PrivateKey { params, top_secret, first_unused_leaf } = key.unwrap();
        assert_eq!((top_secret.identifier(), &top_secret.seed()[..24]), ([2; 16], &[1; 24][..]));
        (params.to_string(), first_unused_leaf)
    }

    #[test]
    fn reads_the_levels_and_the_counter_of_hash_sigs() {
        for (levels, expected) in [(&[0x64][..], "h10w8"), (&[0x53, 0x91], "h5w4/h25w1")] {
            let key = PrivateKey::from_hash_sigs(&create_hash_sigs_file(1023, levels));
            assert_eq!(summarize_key(key), (expected.into(), 1023));
        }
    }

    #[test]
    fn refuses_an_unsupported_file_of_hash_sigs() {
        let unknown_level = PrivateKeyError::Params("a level is not SHA-256 with 32 bytes");
        let valid = create_hash_sigs_file(0, &[0x54]);
        for (bytes, expected) in [
            (create_hash_sigs_file(0, &[0x54; 3]), PrivateKeyError::LevelCount(3)),
            (create_hash_sigs_file(0, &[]), PrivateKeyError::LevelCount(0)),
            (create_hash_sigs_file(0, &[0xa5]), unknown_level.clone()),
            (create_hash_sigs_file(0, &[0x54, 0xff, 0x54]), unknown_level),
            (create_hash_sigs_file(32, &[0x54]), PrivateKeyError::Exhausted),
            (vec![0xff; 64], PrivateKeyError::Exhausted),
            (valid[..48].into(), PrivateKeyError::HashSigsSecretMethod),
            (valid[..63].into(), PrivateKeyError::HashSigsLength(63)),
        ] {
            assert_eq!(PrivateKey::from_hash_sigs(&bytes).unwrap_err(), expected);
        }
    }

    #[test]
    fn counts_every_lower_leaf_of_a_used_top_leaf_of_pyhsslms() {
        let key = PrivateKey::from_pyhsslms(&create_pyhsslms_file(3, 2));
        assert_eq!(summarize_key(key), ("h5w1/h10w2".into(), 3 << 10));
        let tree = create_tree(TreeParams::new(HashFamily::Shake256, 5, 8).unwrap(), 3);
        assert_eq!(summarize_key(PrivateKey::from_pyhsslms(&tree)), ("h5w8".into(), 3));
    }

    #[test]
    fn refuses_an_unsupported_file_of_pyhsslms() {
        let get_error = |bytes: &[u8]| PrivateKey::from_pyhsslms(bytes).unwrap_err();
        let valid = create_pyhsslms_file(3, 2);
        for len in 0..valid.len() {
            assert!(matches!(get_error(&valid[..len]), PrivateKeyError::Truncated(_)), "{len}");
        }
        assert_eq!(get_error(&[&valid[..], &[0]].concat()), PrivateKeyError::TrailingBytes(1));
        assert_eq!(
            get_error(&[&[0, 0, 0, 3], &valid[4..]].concat()),
            PrivateKeyError::LevelCount(3)
        );
        let version_1 = [&[0, 0, 0, 2, 0, 0, 0, 29], &valid[12..64]].concat();
        assert_eq!(get_error(&version_1), PrivateKeyError::PyhsslmsVersion1);
        assert_eq!(get_error(&create_pyhsslms_file(32, 31)), PrivateKeyError::Exhausted);
        assert!(matches!(get_error(&create_pyhsslms_file(2, 2)), PrivateKeyError::State(_)));
    }

    proptest! {
        #[test]
        fn returns_an_unused_leaf_or_an_error_for_an_altered_file(index: prop::sample::Index, byte: u8) {
            for mut bytes in [create_hash_sigs_file(3, &[0x54, 0x54]), create_pyhsslms_file(3, 2)] {
                let index = index.index(bytes.len().min(80));
                bytes[index] = byte;
                let keys = [PrivateKey::from_hash_sigs(&bytes), PrivateKey::from_pyhsslms(&bytes)];
                for key in keys.into_iter().flatten() {
                    prop_assert!(key.first_unused_leaf < key.params.capacity());
                }
            }
        }
    }
}
