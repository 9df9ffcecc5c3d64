//! Authenticates the tickets of cached logins.

use aws_lc_rs::hmac;
use leafsign_protocol::admin::AdminReply;
use leafsign_protocol::{TokenHash, decode, encode};

use super::KeyEncryptionKey;
use crate::state::{LoginResult, LoginTicket};

const TAG_LEN: usize = 32;

impl KeyEncryptionKey {
    pub(crate) fn create_login_reply(&self, result: LoginResult) -> AdminReply {
        let LoginResult { token_hash, status, ticket, .. } = result;
        let Some((salt, ticket)) = ticket else { return AdminReply::Token(status) };
        AdminReply::CachedLogin { status, ticket: self.sign_ticket(salt, &token_hash, &ticket) }
    }

    /// Returns `ticket` with a tag that binds it to its token, and to the `salt` of this history.
    pub(crate) fn sign_ticket(
        &self,
        salt: u128,
        token_hash: &TokenHash,
        ticket: &LoginTicket,
    ) -> Vec<u8> {
        let bytes = encode(ticket);
        [&bytes, hmac::sign(&self.ticket_key, &encode(&(salt, token_hash, &bytes[..]))).as_ref()]
            .concat()
    }

    /// Reverses [`Self::sign_ticket`].
    pub(crate) fn verify_ticket(
        &self,
        salt: u128,
        token_hash: &TokenHash,
        signed: &[u8],
    ) -> Option<LoginTicket> {
        let (bytes, tag) = signed.split_last_chunk::<TAG_LEN>()?;
        hmac::verify(&self.ticket_key, &encode(&(salt, token_hash, bytes)), tag).ok()?;
        decode(bytes).ok()
    }
}
