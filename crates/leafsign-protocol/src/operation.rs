//! The identity of a change, from its caller to the log.
//!
//! An operation ID has a 20-bit tag, the call's start time in 44 bits, and a 64-bit hash. The ledger
//! records the first outcome of each ID, and refuses an ID that is too old for that record. Releases
//! up to 0.3.0 send 128 random bits, which lack the tag.

use std::fmt;
use std::str::FromStr;

use serde::Serialize;
use sha2::{Digest, Sha256};

use crate::limits::{MAX_REQUEST_ID_LEN, check_request_id};
use crate::{Refusal, encode};

/// A change takes effect within this time of its start, by the ledger's clock, or never.
pub const OPERATION_LIFETIME_MS: u64 = 120_000;
/// A client starts another attempt of a key creation after this time. All attempts share one build.
pub const KEY_CREATION_HEDGE_TIME: std::time::Duration = std::time::Duration::from_secs(10);

const TAG: u128 = 0x1eaf5;
const TIME_BITS: u32 = 44;
const MAX_TIME_MS: u64 = (1 << TIME_BITS) - 1;

/// What every attempt of one call has in common. Its text is `STARTED_AT_MS:NONCE`.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct CallIdentity {
    /// By the ledger's clock, so that a caller with a wrong clock can still freeze a key.
    pub started_at_ms: u64,
    pub nonce: String,
}

impl CallIdentity {
    /// Returns the call's operation ID. Calls with another `request` get another one, even if their
    /// caller repeats the nonce.
    pub fn derive_operation_id(&self, request: &impl Serialize) -> u128 {
        replace_start_time(derive_id(&(&self.nonce, request)) >> u64::BITS, self.started_at_ms)
    }
}

/// Returns the ID that the call with `operation_id` has if it starts at `started_at_ms`.
pub fn replace_start_time(operation_id: u128, started_at_ms: u64) -> u128 {
    let prefix = TAG << TIME_BITS | u128::from(started_at_ms.min(MAX_TIME_MS));
    prefix << u64::BITS | u128::from(operation_id as u64)
}

/// Returns the `started_at_ms` of `operation_id`, or `None` for an ID of an earlier release.
pub fn get_start_time_ms(operation_id: u128) -> Option<u64> {
    let prefix = operation_id >> u64::BITS;
    (prefix >> TIME_BITS == TAG).then_some(prefix as u64 & MAX_TIME_MS)
}

/// Hashes `inputs` to an identifier. A machine that resumes from a memory snapshot repeats its random
/// bytes, so `inputs` must also have its clocks, and what the identifier is for.
pub fn derive_id(inputs: &impl Serialize) -> u128 {
    let digest = Sha256::digest(encode(inputs));
    u128::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes"))
}

impl fmt::Display for CallIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.started_at_ms, self.nonce)
    }
}

impl FromStr for CallIdentity {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self, Refusal> {
        if let Some((time, nonce)) = text.split_once(':')
            && let Ok(started_at_ms @ ..=MAX_TIME_MS) = time.parse()
            && check_request_id(nonce).is_ok()
        {
            return Ok(Self { started_at_ms, nonce: nonce.into() });
        }
        Err(Refusal::InvalidRequest(format!(
            "Leafsign-Operation is invalid: use TIME_MS:NONCE, with the time_ms of GET /v1/time \
             and 1 to {MAX_REQUEST_ID_LEN} visible ASCII characters"
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn binds_the_operation_id_to_the_time_the_nonce_and_the_request() {
        let derive = |text: &str, request: &str| {
            text.parse::<CallIdentity>().unwrap().derive_operation_id(&request)
        };
        let operation_id = derive("1800000000000:a", "freeze");
        assert_eq!(get_start_time_ms(operation_id), Some(1_800_000_000_000));
        assert_ne!(derive("1800000000001:a", "freeze"), operation_id);
        assert_ne!(derive("1800000000000:b", "freeze"), operation_id);
        assert_ne!(derive("1800000000000:a", "unfreeze"), operation_id);
        assert_eq!(get_start_time_ms(u128::MAX), None);
    }

    #[test]
    fn refuses_an_invalid_identity() {
        for text in ["", "1", "1:", ":a", "-1:a", "1:a b", "99999999999999999:a"] {
            assert!(text.parse::<CallIdentity>().is_err(), "{text}");
        }
    }
}
