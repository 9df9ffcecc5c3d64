//! The token of a CI job's login, which states when that login started.
//!
//! A job passes only the token from one command to the next, and the cluster answers 401 alike for an
//! expired and a revoked one. The client chooses a login's secret, so it puts the start time there, with a
//! checksum that tells such a token from any other. Neither is secret, and the cluster reads neither.

use std::ops::Range;

use leafsign_protocol::login::LOGIN_LIFETIME_MS;
use leafsign_protocol::operation::derive_id;
use leafsign_protocol::{TOKEN_PREFIX, split_ticket};

/// A job logs in again once its login is this old.
pub(crate) const RENEWAL_AGE_MS: u64 = LOGIN_LIFETIME_MS / 20 * 19;

/// Unix seconds by the ledger's clock. The 24 bytes before them are random.
const TIME_RANGE: Range<usize> = 24..28;
const CHECKSUM_RANGE: Range<usize> = 28..32;

/// Returns `secret` for a login that starts at `started_at_ms`, and asks for `team`.
pub(crate) fn mark_secret(
    mut secret: [u8; 32],
    started_at_ms: u64,
    team: Option<&str>,
) -> [u8; 32] {
    let seconds = u32::try_from(started_at_ms / 1000).unwrap_or(u32::MAX);
    secret[TIME_RANGE].copy_from_slice(&seconds.to_be_bytes());
    let checksum = derive_id(&("job login", &secret[..TIME_RANGE.end], team)) as u32;
    secret[CHECKSUM_RANGE].copy_from_slice(&checksum.to_be_bytes());
    secret
}

/// Returns the start of the login of `token`, if that was a job's which asked for `team`.
pub(crate) fn find_start_time_ms(token: &str, team: Option<&str>) -> Option<u64> {
    let digits = split_ticket(token.trim()).0.strip_prefix(TOKEN_PREFIX)?;
    let secret: [u8; 32] = hex::FromHex::from_hex(digits).ok()?;
    let time_ms = 1000 * u64::from(u32::from_be_bytes(secret[TIME_RANGE].try_into().ok()?));
    (mark_secret(secret, time_ms, team) == secret).then_some(time_ms)
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::format_token;

    use super::*;

    #[test]
    fn recognizes_only_the_token_of_a_job_that_asked_for_the_same_team() {
        let token = format_token(&mark_secret([7; 32], 1_800_000_000_999, Some("boot")));
        for text in [token.clone(), format!("{token}.ticket\n")] {
            assert_eq!(find_start_time_ms(&text, Some("boot")), Some(1_800_000_000_000));
        }
        for team in [None, Some("apps")] {
            assert_eq!(find_start_time_ms(&token, team), None);
        }
        for text in [format_token(&[7; 32]), "leafsign_00".into(), String::new()] {
            assert_eq!(find_start_time_ms(&text, Some("boot")), None);
        }
    }
}
