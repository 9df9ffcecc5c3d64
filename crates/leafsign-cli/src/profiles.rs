//! What a key's device profile means for the commands.

use std::fmt::Display;

use bytes::Bytes;
use leafsign_client::Client;
use leafsign_formats::{FormatError, PublicKeyFormat, convert_signature_to_lms, encode_public_key};
use leafsign_lms::{HssPublicKey, KeyParams};
use leafsign_protocol::DeviceProfile;
use leafsign_protocol::admin::KeyStatus;

use crate::UsageError;
use crate::formats::{Prehash, PrehashOption, SignatureFormat};

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum ProfileName {
    /// HSS with equal levels and SHA-256; h15w8/h15w8 by default
    Wolfboot,
    /// One tree, h15w4 with SHA-256/192
    Caliptra,
    /// One tree, h10w8 with SHA-256
    Mbedtls,
    /// One tree with SHA-256 or SHA-256/192; h15w8 by default
    NxpAhab,
}

impl From<ProfileName> for DeviceProfile {
    fn from(name: ProfileName) -> Self {
        match name {
            ProfileName::Wolfboot => Self::Wolfboot,
            ProfileName::Caliptra => Self::Caliptra,
            ProfileName::Mbedtls => Self::Mbedtls,
            ProfileName::NxpAhab => Self::NxpAhab,
        }
    }
}

/// What is signed and how the signature is written, by the caller's options and the key's profile.
#[derive(Clone, Copy)]
pub struct SignSettings {
    pub prehash: Option<Prehash>,
    /// Whether `prehash` comes from the key's profile.
    pub is_prehash_implied: bool,
    pub format: SignatureFormat,
}

impl SignSettings {
    pub fn new(
        prehash: Option<PrehashOption>,
        format: Option<SignatureFormat>,
        profile: Option<DeviceProfile>,
    ) -> Self {
        let default_prehash = match profile {
            Some(DeviceProfile::Caliptra) => Some(Prehash::Sha384),
            Some(DeviceProfile::NxpAhab) => Some(Prehash::Sha256),
            _ => None,
        };
        let is_bare_lms = profile.is_some_and(DeviceProfile::is_bare_lms);
        let default_format = if is_bare_lms { SignatureFormat::Lms } else { SignatureFormat::Hss };
        Self {
            prehash: prehash.map_or(default_prehash, Into::into),
            is_prehash_implied: prehash.is_none() && default_prehash.is_some(),
            format: format.unwrap_or(default_format),
        }
    }

    /// A digest that is hashed again gets a signature that no device accepts.
    pub fn check_input_len(self, input: impl Display, len: u64) -> Result<(), UsageError> {
        match self.prehash.filter(|_| self.is_prehash_implied) {
            Some(prehash) if len == prehash.create_hasher().output_size() as u64 => {
                Err(UsageError(format!(
                    "{input} has the {len} bytes of a SHA-{} digest, and the key's profile would hash it: \
                 pass --prehash none if it is the digest, or else --prehash {}",
                    len * 8,
                    prehash.as_str()
                )))
            }
            _ => Ok(()),
        }
    }

    /// Refuses a format that the key lacks.
    pub fn check_public_key(self, public_key: &[u8]) -> Result<(), FormatError> {
        match self.format {
            SignatureFormat::Hss => Ok(()),
            SignatureFormat::Lms => encode_public_key(public_key, PublicKeyFormat::Lms).map(drop),
        }
    }

    pub fn encode_signature(self, hss_signature: &[u8]) -> Result<&[u8], FormatError> {
        match self.format {
            SignatureFormat::Hss => Ok(hss_signature),
            SignatureFormat::Lms => convert_signature_to_lms(hss_signature),
        }
    }
}

/// What decides how a key signs.
#[derive(Clone)]
pub struct ResolvedKey {
    pub public_key: Bytes,
    /// It may be `None` for a profile that sets no default.
    pub profile: Option<DeviceProfile>,
    /// Until a key has signed, a new profile can change its defaults.
    pub has_final_defaults: bool,
}

/// The public key is `pinned_key` if there is one. Asks the cluster only if that leaves anything open.
pub async fn resolve_key(
    client: &Client,
    key: &str,
    pinned_key: Option<Vec<u8>>,
) -> anyhow::Result<ResolvedKey> {
    match pinned_key {
        Some(public_key) if !can_have_sign_defaults(&HssPublicKey::parse(&public_key)?) => {
            Ok(ResolvedKey {
                public_key: public_key.into(),
                profile: None,
                has_final_defaults: true,
            })
        }
        pinned_key => {
            let KeyStatus { public_key, profile, spent, .. } = client.get_key(key).await?;
            let public_key = pinned_key.map_or_else(|| hex::decode(public_key), Ok)?.into();
            Ok(ResolvedKey { public_key, profile, has_final_defaults: spent > 0 })
        }
    }
}

/// Returns whether a key with `public_key` can have a profile that changes those defaults.
fn can_have_sign_defaults(public_key: &HssPublicKey<'_>) -> bool {
    let is_accepted = |params| {
        [DeviceProfile::Caliptra, DeviceProfile::Mbedtls, DeviceProfile::NxpAhab]
            .iter()
            .any(|profile| profile.check_params(params).is_ok())
    };
    public_key.level_count() == 1
        && KeyParams::new(public_key.top().params(), None).is_ok_and(is_accepted)
}

/// Returns the commands that produce the device's public key and signatures.
pub fn format_next_steps(profile: DeviceProfile, key: &str) -> String {
    let sign_command = match profile {
        DeviceProfile::Wolfboot => format!("sign --key {key} IMAGE_DIGEST"),
        DeviceProfile::Caliptra => format!(
            "caliptra sign --key {key} --role ROLE --ecdsa-signature FILE --output SIGNED BUNDLE"
        ),
        DeviceProfile::Mbedtls => format!("sign --key {key} FILE"),
        DeviceProfile::NxpAhab => {
            format!("sign --key {key} FILE    # or in SPSDK, signer: type=leafsign;key={key}")
        }
    };
    format!("Next:\n  leafsign key public {key} --output {key}.pub\n  leafsign {sign_command}")
}
