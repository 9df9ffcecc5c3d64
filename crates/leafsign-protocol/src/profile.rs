//! Key parameters that device verifiers accept.

use leafsign_lms::{HashFamily, KeyParams, TreeParams};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Refusal;

/// `params` of a key that names none.
pub const DEFAULT_PARAMS: &str = "h15w8/h15w8";
/// Stands in for the expected public key of a request, and matches every key whose profile is not
/// [bare LMS](DeviceProfile::is_bare_lms). In release 0.2.0 it matches no key.
pub const ANY_HSS_KEY: &[u8] = b"leafsign: any key without a bare LMS profile";
/// A key with a profile and at most this capacity holds leaves back by default.
const MAX_SMALL_CAPACITY: u64 = 1 << 15;
const HELD_CAPACITY_DIVISOR: u64 = 16;

/// The device that verifies a key's signatures.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum DeviceProfile {
    Wolfboot,
    Caliptra,
    Mbedtls,
    /// Since cluster version 5.
    #[serde(rename = "nxp-ahab")]
    NxpAhab,
}

impl DeviceProfile {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Wolfboot => "wolfboot",
            Self::Caliptra => "caliptra",
            Self::Mbedtls => "mbedtls",
            Self::NxpAhab => "nxp-ahab",
        }
    }

    /// Returns whether release 0.4.0 cannot decode this profile.
    pub fn needs_version_5(self) -> bool {
        self == Self::NxpAhab
    }

    pub fn get_default_params(self) -> &'static str {
        match self {
            Self::Wolfboot => DEFAULT_PARAMS,
            Self::Caliptra => "h15w4",
            Self::Mbedtls => "h10w8",
            Self::NxpAhab => "h15w8",
        }
    }

    pub fn get_hash(self) -> HashFamily {
        if self == Self::Caliptra { HashFamily::Sha256_192 } else { HashFamily::Sha256 }
    }

    /// Returns whether the device takes bare LMS keys and signatures, and not HSS ones.
    pub fn is_bare_lms(self) -> bool {
        self != Self::Wolfboot
    }

    /// Returns the options of `leafsign sign` that `profile` implies.
    pub fn format_sign_options(profile: Option<Self>) -> &'static str {
        match profile {
            None | Some(Self::Wolfboot) => "--prehash none --format hss",
            Some(Self::Caliptra) => "--prehash sha384 --format lms",
            Some(Self::Mbedtls) => "--prehash none --format lms",
            Some(Self::NxpAhab) => "--prehash sha256 --format lms",
        }
    }

    /// Returns the leaves that a new key holds back for the update that installs its successor.
    pub fn get_default_held_leaves(self, capacity: u64) -> u64 {
        if capacity <= MAX_SMALL_CAPACITY { capacity / HELD_CAPACITY_DIVISOR } else { 0 }
    }

    /// Refuses parameters that the device rejects.
    pub fn check_params(self, params: KeyParams) -> Result<(), Refusal> {
        let is_wolfboot_tree = |tree: TreeParams| tree.height() <= 20 && tree.w() >= 2;
        let (is_accepted, expected_params) = match self {
            Self::Wolfboot => (
                params.top() == params.bottom() && is_wolfboot_tree(params.top()),
                "one or two equal levels of h5 to h20 with w2, w4 or w8",
            ),
            Self::NxpAhab => (params.lower().is_none(), "one level"),
            _ => (params.to_string() == self.get_default_params(), self.get_default_params()),
        };
        let (accepted_hashes, expected_hash): (&[_], _) = match self {
            Self::NxpAhab => {
                (&[HashFamily::Sha256, HashFamily::Sha256_192], "sha256 or sha256-192")
            }
            _ => (&[self.get_hash()], self.get_hash().as_str()),
        };
        let (field, actual, expected) = match params.hash() {
            hash if !accepted_hashes.contains(&hash) => ("hash", hash.to_string(), expected_hash),
            _ if !is_accepted => ("params", params.to_string(), expected_params),
            _ => return Ok(()),
        };
        Err(Refusal::InvalidRequest(format!(
            "{field} is {actual}, but the profile {} accepts only {expected}",
            self.as_str()
        )))
    }
}
