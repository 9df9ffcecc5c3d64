//! Refuses what a client of release 0.4.0 or earlier would misread, or get wrong unnoticed.

use leafsign_protocol::ExpectedKey;
use leafsign_protocol::http::ANY_HSS_KEY;
use sha2::{Digest, Sha256};

use super::extract::Caller;
use super::keys::fetch_key;
use super::problem::{ApiResult, create_invalid_request_error};

impl Caller {
    /// Refuses to list `subject` for an old client, whose parser would fail and blame a gateway.
    pub(super) fn check_can_list(&self, has_new_item: bool, subject: &str) -> ApiResult<()> {
        if self.is_old_client && has_new_item {
            return Err(create_invalid_request_error(format_args!(
                "this client's release cannot list {subject}; upgrade the client"
            )));
        }
        Ok(())
    }

    /// An old client that has the public key does not ask for the key's profile, unless the key fits one
    /// that it knows. It would sign the file itself where the device expects the file's hash.
    pub(super) async fn check_knows_profile(
        &self,
        key_name: &str,
        expected_key: ExpectedKey,
    ) -> ApiResult<()> {
        let (true, ExpectedKey::Sha256(digest)) = (self.is_old_client, expected_key) else {
            return Ok(());
        };
        let checked_digests = &self.api.old_client_key_digests;
        if expected_key.matches_key(ANY_HSS_KEY) || checked_digests.lock().contains(&digest) {
            return Ok(());
        }
        let key = Box::pin(fetch_key(self, key_name.to_owned())).await?;
        if let Some(profile) = key.profile.filter(|profile| profile.needs_version_5()) {
            return Err(create_invalid_request_error(format_args!(
                "key {key_name:?} has the profile {}, which this client's release lacks; upgrade the client",
                profile.as_str()
            )));
        }
        // A key that has signed cannot get such a profile any more.
        if let Ok(public_key) = hex::decode(key.public_key)
            && key.spent > 0
        {
            checked_digests.lock().insert(Sha256::digest(public_key).into());
        }
        Ok(())
    }
}
