//! What a key's device profile means for the commands.

use leafsign_lms::{HssPublicKey, KeyParams};
use leafsign_protocol::DeviceProfile;

use crate::formats::{Prehash, SignatureFormat};

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum ProfileName {
    /// HSS with equal levels and SHA-256; h15w8/h15w8 by default
    Wolfboot,
    /// One tree, h15w4 with SHA-256/192
    Caliptra,
    /// One tree, h10w8 with SHA-256
    Mbedtls,
}

impl From<ProfileName> for DeviceProfile {
    fn from(name: ProfileName) -> Self {
        match name {
            ProfileName::Wolfboot => Self::Wolfboot,
            ProfileName::Caliptra => Self::Caliptra,
            ProfileName::Mbedtls => Self::Mbedtls,
        }
    }
}

/// Returns the defaults of `sign --prehash` and `--format`.
pub fn get_sign_defaults(profile: Option<DeviceProfile>) -> (Option<Prehash>, SignatureFormat) {
    let is_bare_lms = profile.is_some_and(DeviceProfile::is_bare_lms);
    (
        (profile == Some(DeviceProfile::Caliptra)).then_some(Prehash::Sha384),
        if is_bare_lms { SignatureFormat::Lms } else { SignatureFormat::Hss },
    )
}

/// Returns whether a key with `public_key` can have a profile that changes those defaults.
pub fn can_have_sign_defaults(public_key: &HssPublicKey<'_>) -> bool {
    let is_accepted = |params| {
        [DeviceProfile::Caliptra, DeviceProfile::Mbedtls]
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
    };
    format!("Next:\n  leafsign key public {key} --output {key}.pub\n  leafsign {sign_command}")
}
