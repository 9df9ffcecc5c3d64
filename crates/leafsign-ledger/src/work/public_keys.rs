//! Reads a public key without a commit, for a ledger that is sealed.

use leafsign_protocol::TokenHash;
use leafsign_protocol::admin::PublicKeyInfo;
use leafsign_protocol::signer::ReplicaMessage;

use super::jobs::{Job, JobOutput, JobQueueKind, Waiter};
use crate::state::LedgerState;

#[derive(Clone, Debug)]
pub struct PublicKeyQuery {
    pub waiter: Waiter,
    pub token_hash: TokenHash,
    pub key_name: String,
    /// Of this replica. The time of a sealed state stands still, so no token would expire.
    pub wall_time_ms: u64,
}

impl PublicKeyQuery {
    pub(super) fn create_reply_job(&self, state: &LedgerState) -> Job {
        let (Waiter { connection: to, sequence }, key) = (self.waiter, self.find_public_key(state));
        let message = Box::new(ReplicaMessage::PublicKey { sequence, key });
        Job::new(JobQueueKind::Describe, move |_| Ok(JobOutput::TreeData { to, message }))
    }

    fn find_public_key(&self, state: &LedgerState) -> Option<PublicKeyInfo> {
        let token = state.authenticate(&self.token_hash).ok()?;
        token.expires_at_ms.is_none_or(|expiry_ms| self.wall_time_ms < expiry_ms).then_some(())?;
        let key = state.get_key(state.find_granted_key(token.team_id, &self.key_name).ok()?);
        Some(PublicKeyInfo {
            public_key: key.identity.public_key.to_vec(),
            profile: key.policy.profile,
        })
    }
}
