//! Limits on user input, checked by signers and again by the ledger.

use std::time::Duration;

use crate::Refusal;
use crate::refusal::redact_secrets;

/// How long a caller waits for a small request on an open connection before it tries another signer.
pub const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(500);
/// What each request of a `sign-batch` call adds to that.
pub const BATCH_TIME_PER_REQUEST: Duration = Duration::from_millis(5);
/// Most requests in one `sign-batch` call, and in one batch from a signer to the ledger.
pub const MAX_BATCH_COUNT: usize = 1000;
/// Most characters in a request ID.
pub const MAX_REQUEST_ID_LEN: usize = 255;
/// Most characters in the name of a key or a team.
pub const MAX_NAME_LEN: usize = 64;
/// Most annotations of one request.
pub const MAX_ANNOTATION_COUNT: usize = 8;
/// Most characters in the name of an annotation.
pub const MAX_ANNOTATION_NAME_LEN: usize = 32;
/// Most bytes in the value of an annotation.
pub const MAX_ANNOTATION_VALUE_LEN: usize = 256;
/// Highest `max_rate` of a key and highest rate limit of a team, in leaves per second.
pub const MAX_RATE: u64 = 1_000_000_000;
/// Most keys in one page.
pub const MAX_PAGE_ITEM_COUNT: u32 = 1000;
/// Audit records in a page that names no `limit`.
pub const DEFAULT_AUDIT_PAGE_ITEM_COUNT: u32 = 1000;
/// Most audit records in one page.
pub const MAX_AUDIT_PAGE_ITEM_COUNT: u32 = 20_000;

/// Checks the name of a key, a team or a login rule; `kind` says which.
pub fn check_name(kind: &str, name: &str) -> Result<(), Refusal> {
    let is_valid = name.len() <= MAX_NAME_LEN
        && name.starts_with(|character: char| character.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    if is_valid {
        return Ok(());
    }
    Err(Refusal::InvalidRequest(format!(
        "{kind} name {:?} is invalid: use 1 to {MAX_NAME_LEN} ASCII letters, digits, '.', '_' or '-', \
         starting with a letter or a digit",
        redact_secrets(&name.chars().take(MAX_NAME_LEN + 1).collect::<String>())
    )))
}

/// Checks a request ID.
pub fn check_request_id(request_id: &str) -> Result<(), Refusal> {
    // Unlike `all`, a fold is vectorized.
    if (1..=MAX_REQUEST_ID_LEN).contains(&request_id.len())
        && request_id.bytes().fold(true, |is_valid, byte| is_valid & byte.is_ascii_graphic())
    {
        return Ok(());
    }
    Err(Refusal::InvalidRequest(format!(
        "request ID of {} bytes is invalid: use 1 to {MAX_REQUEST_ID_LEN} visible ASCII characters, without spaces",
        request_id.len()
    )))
}
