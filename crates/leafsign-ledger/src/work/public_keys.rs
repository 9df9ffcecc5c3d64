//! Reads a public key without a commit, for a ledger that is sealed.

use leafsign_protocol::TokenHash;
use leafsign_protocol::admin::PublicKeyInfo;
use leafsign_protocol::signer::ReplicaMessage;

use super::applier::Applier;
use super::jobs::{Job, JobOutput, JobQueueKind, Waiter};

#[derive(Clone, Debug)]
pub struct PublicKeyQuery {
    pub waiter: Waiter,
    pub token_hash: TokenHash,
    pub key_name: String,
    /// Of this replica. The time of a sealed state stands still, so no token would expire.
    pub wall_time_ms: u64,
}

impl Applier {
    pub(super) fn read_public_key(&self, query: &PublicKeyQuery) -> Job {
        let (Waiter { connection: to, sequence }, key) =
            (query.waiter, self.find_public_key(query));
        let message = Box::new(ReplicaMessage::PublicKey { sequence, key });
        Job::new(JobQueueKind::Describe, move |_| Ok(JobOutput::TreeData { to, message }))
    }

    fn find_public_key(&self, query: &PublicKeyQuery) -> Option<PublicKeyInfo> {
        let token = self.state.authenticate(&query.token_hash).ok()?;
        token.expires_at_ms.is_none_or(|expiry_ms| query.wall_time_ms < expiry_ms).then_some(())?;
        let key =
            self.state.get_key(self.state.find_granted_key(token.team_id, &query.key_name).ok()?);
        Some(PublicKeyInfo {
            public_key: key.identity.public_key.to_vec(),
            profile: key.policy.profile,
        })
    }
}
