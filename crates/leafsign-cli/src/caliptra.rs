//! Caliptra's firmware bundles: which bytes each party signs, and where its keys and signatures are.
//!
//! Caliptra publishes no crate of its image types. The offsets are those of its `ImageManifest`.

use std::ops::Range;

use anyhow::{Context, bail, ensure};
use aws_lc_rs::signature::{ECDSA_P384_SHA384_FIXED, UnparsedPublicKey};
use der::Decode;
use der::asn1::UintRef;
use leafsign_lms::{encode_hss_prefix, encode_hss_public_key, verify_hss};
use sha2::{Digest, Sha384};

const SCALAR_LEN: usize = 48;
/// Of a public key, and of a signature.
const ECDSA_LEN: usize = 2 * SCALAR_LEN;
const LMS_KEY_LEN: usize = 48;
const LMS_SIGNATURE_LEN: usize = 1620;
/// The header ends with these bytes, which the vendor does not sign.
const OWNER_DATA_LEN: usize = 40;
/// In the header.
const TOC_DIGEST_OFFSET: usize = 28;
/// The table of contents follows the header, with an entry for each of these images.
const IMAGE_NAMES: [&str; 2] = ["FMC", "runtime"];
const TOC_ENTRY_LEN: usize = 104;
/// In an entry: the image's offset, which its length and its digest follow.
const IMAGE_OFFSET_OFFSET: usize = 48;

const VERSION_1_MARKER: &[u8] = b"CMAN";
const VERSION_2_MARKER: &[u8] = b"CMN2";
/// The value of version 2's `pqc_key_type` for LMS.
const LMS_KEY_TYPE: u8 = 3;

/// The ROM requires an ECDSA and an LMS signature from each.
#[derive(Clone, Copy, Debug, Eq, PartialEq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Signs the header up to the owner's data
    Vendor,
    /// Signs the whole header
    Owner,
}

impl Role {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Vendor => "vendor",
            Self::Owner => "owner",
        }
    }
}

/// The offsets of one role's fields. The LMS signature follows the ECDSA signature.
struct RoleLayout {
    ecdsa_key: usize,
    lms_key: usize,
    signatures: usize,
}

/// A bundle whose header covers its images.
pub struct Bundle {
    bytes: Vec<u8>,
    header: Range<usize>,
    vendor: RoleLayout,
    owner: RoleLayout,
}

impl Bundle {
    pub fn parse(bytes: Vec<u8>) -> anyhow::Result<Self> {
        let (header, vendor, owner) = match bytes.get(..4) {
            Some(VERSION_1_MARKER) => {
                let read_index = |offset, key_count| {
                    let index = read_word(&bytes, offset)?;
                    ensure!(
                        index < key_count,
                        "a vendor key's index is {index}, expected below {key_count}"
                    );
                    Ok(index)
                };
                let vendor = RoleLayout {
                    ecdsa_key: 8 + read_index(1928, 4)? * ECDSA_LEN,
                    lms_key: 392 + read_index(1932, 32)? * LMS_KEY_LEN,
                    signatures: 1936,
                };
                (
                    5520..5676,
                    vendor,
                    RoleLayout { ecdsa_key: 3652, lms_key: 3748, signatures: 3796 },
                )
            }
            Some(VERSION_2_MARKER) => {
                let key_type = read_word(&bytes, 8)? as u8;
                ensure!(
                    key_type == LMS_KEY_TYPE,
                    "the bundle is not for LMS: create it with --pqc-key-type {LMS_KEY_TYPE}, not {key_type}"
                );
                let vendor = RoleLayout { ecdsa_key: 1752, lms_key: 1852, signatures: 4444 };
                (
                    16588..16748,
                    vendor,
                    RoleLayout { ecdsa_key: 9168, lms_key: 9264, signatures: 11856 },
                )
            }
            _ => bail!("not a Caliptra firmware bundle, which starts with CMAN or CMN2"),
        };
        let bundle = Self { bytes, header, vendor, owner };
        bundle.check_digests()?;
        Ok(bundle)
    }

    /// The signatures cover the images only through the digests in the header and the table of contents.
    fn check_digests(&self) -> anyhow::Result<()> {
        let toc = self.header.end..self.header.end + IMAGE_NAMES.len() * TOC_ENTRY_LEN;
        let manifest_len = read_word(&self.bytes, 4)?;
        ensure!(
            manifest_len == toc.end,
            "the manifest has {manifest_len} bytes, expected {}: its revision is not supported",
            toc.end
        );
        let check_digest = |name: &str, range: Range<usize>, digest_offset: usize| {
            let content = self.bytes.get(range.clone()).with_context(|| {
                format!(
                    "the file has {} bytes, but its {name} ends at {}",
                    self.bytes.len(),
                    range.end
                )
            })?;
            let expected = swap_words(&self.bytes[digest_offset..][..SCALAR_LEN]);
            ensure!(
                Sha384::digest(content)[..] == expected,
                "the {name} differs from its digest in the manifest"
            );
            Ok(())
        };
        check_digest("table of contents", toc.clone(), self.header.start + TOC_DIGEST_OFFSET)?;
        for (name, entry) in IMAGE_NAMES.iter().zip(toc.step_by(TOC_ENTRY_LEN)) {
            let field = entry + IMAGE_OFFSET_OFFSET;
            let (start, len) = (read_word(&self.bytes, field)?, read_word(&self.bytes, field + 4)?);
            check_digest(&format!("{name} image"), start..start.saturating_add(len), field + 8)?;
        }
        Ok(())
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the bytes whose SHA-384 both signatures of `role` sign.
    pub fn get_signed_bytes(&self, role: Role) -> &[u8] {
        let unsigned_len = if role == Role::Vendor { OWNER_DATA_LEN } else { 0 };
        &self.bytes[self.header.start..self.header.end - unsigned_len]
    }

    /// Returns the LMS key that the bundle selects for `role`, as an HSS public key.
    pub fn get_public_key(&self, role: Role) -> anyhow::Result<Vec<u8>> {
        let key = &self.bytes[self.get_layout(role).lms_key..][..LMS_KEY_LEN];
        ensure!(key != [0; LMS_KEY_LEN], "the bundle has no LMS key of the {}", role.as_str());
        Ok(encode_hss_public_key(1, key))
    }

    /// Takes a DER signature, or its two scalars of 48 bytes each.
    pub fn set_ecdsa_signature(&mut self, role: Role, signature: &[u8]) -> anyhow::Result<()> {
        let scalars = match Vec::<UintRef<'_>>::from_der(signature).map(<[_; 2]>::try_from) {
            Ok(Ok(scalars)) if scalars.iter().all(|it| it.as_bytes().len() <= SCALAR_LEN) => {
                let pad = |it: UintRef<'_>| {
                    [&[0; SCALAR_LEN][it.as_bytes().len()..], it.as_bytes()].concat()
                };
                scalars.map(pad).concat()
            }
            _ if signature.len() == ECDSA_LEN => signature.into(),
            _ => bail!(
                "{} bytes are no ECDSA P-384 signature, in DER or as r and s",
                signature.len()
            ),
        };
        let offset = self.get_layout(role).signatures;
        self.bytes[offset..][..ECDSA_LEN].copy_from_slice(&swap_words(&scalars));
        Ok(())
    }

    /// Takes a bare LMS signature.
    pub fn set_lms_signature(&mut self, role: Role, signature: &[u8]) -> anyhow::Result<()> {
        ensure!(
            signature.len() == LMS_SIGNATURE_LEN,
            "the LMS signature has {} bytes, expected {LMS_SIGNATURE_LEN}",
            signature.len()
        );
        let offset = self.get_layout(role).signatures + ECDSA_LEN;
        self.bytes[offset..][..LMS_SIGNATURE_LEN].copy_from_slice(signature);
        Ok(())
    }

    pub fn verify_ecdsa_signature(&self, role: Role) -> anyhow::Result<()> {
        const UNCOMPRESSED_POINT_TAG: u8 = 4;
        let layout = self.get_layout(role);
        let [point, signature] = [layout.ecdsa_key, layout.signatures]
            .map(|offset| swap_words(&self.bytes[offset..][..ECDSA_LEN]));
        ensure!(signature != [0; ECDSA_LEN], "the {}'s ECDSA signature is missing", role.as_str());
        let key = [&[UNCOMPRESSED_POINT_TAG], &point[..]].concat();
        let key = UnparsedPublicKey::new(&ECDSA_P384_SHA384_FIXED, key);
        key.verify(self.get_signed_bytes(role), &signature).ok().with_context(|| {
            format!(
                "the {role}'s ECDSA signature is invalid: sign the output of `leafsign caliptra header --role {role}` \
                 with SHA-384 and the ECDSA key that the bundle selects",
                role = role.as_str()
            )
        })
    }

    pub fn verify_lms_signature(&self, role: Role) -> anyhow::Result<()> {
        let signature =
            &self.bytes[self.get_layout(role).signatures + ECDSA_LEN..][..LMS_SIGNATURE_LEN];
        ensure!(
            signature != [0; LMS_SIGNATURE_LEN],
            "the {}'s LMS signature is missing",
            role.as_str()
        );
        let signature = [&encode_hss_prefix(None), signature].concat();
        let digest = Sha384::digest(self.get_signed_bytes(role));
        verify_hss(&self.get_public_key(role)?, &digest, &signature)
            .with_context(|| format!("the {}'s LMS signature is invalid", role.as_str()))
    }

    fn get_layout(&self, role: Role) -> &RoleLayout {
        match role {
            Role::Vendor => &self.vendor,
            Role::Owner => &self.owner,
        }
    }
}

fn read_word(bytes: &[u8], offset: usize) -> anyhow::Result<usize> {
    let word = bytes.get(offset..).and_then(<[u8]>::first_chunk);
    let word = word
        .with_context(|| format!("the file ends in its manifest, after {} bytes", bytes.len()))?;
    Ok(u32::from_le_bytes(*word) as usize)
}

/// Caliptra stores a big-endian number as little-endian words, the most significant first.
fn swap_words(bytes: &[u8]) -> Vec<u8> {
    bytes.chunks(4).flat_map(|word| word.iter().rev().copied()).collect()
}
