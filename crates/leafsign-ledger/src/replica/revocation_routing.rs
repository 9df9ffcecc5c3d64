//! Puts the revocations of this replica's files into the log, and applies those of the log.
//!
//! A replica on an old disk lacks both, until it has caught up. So a request names its sender's
//! certificate, and the leader checks that again.

use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::operator::{
    CertificateId, OperatorCertificate, OperatorId, OperatorRights, RevokedCertificates,
};

use super::messages::Request;
use super::requests::Proposer;
use super::{Phase, Replica};

/// Exceeds the time in which the transport closes the links of revoked peers. Files that revoke the
/// other replicas therefore cut off only the replica that got them too early, and stay out of the log.
const PROPOSAL_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default)]
pub struct LocalRevocations {
    pub revoked: Arc<RevokedCertificates>,
    /// They are compared with the log after the first commit from this time on.
    compare_at: Duration,
}

impl LocalRevocations {
    pub fn new(revoked: Arc<RevokedCertificates>, now: Duration) -> Self {
        Self { revoked, compare_at: now + PROPOSAL_DELAY }
    }
}

impl Replica {
    /// Returns the revocations of the applied state, one element per authority.
    pub fn get_logged_revocations(&self) -> &Arc<[RevokedCertificates]> {
        &self.summary.revocations.0
    }

    pub(super) fn is_revoked(&self, id: &CertificateId) -> bool {
        let logged = match &self.phase {
            Phase::Leading(leader) => &leader.get_state().revocations,
            _ => &self.summary.revocations,
        };
        logged.is_revoked(&self.revocations.revoked, id)
    }

    /// Returns what the peers cannot learn from the log, because this replica does not commit.
    pub(super) fn list_reported_revocations(&self) -> Vec<RevokedCertificates> {
        let known = self.get_logged_revocations().iter().chain([&*self.revocations.revoked]);
        known.filter(|it| !self.is_committing() && !it.is_empty()).cloned().collect()
    }

    /// No leader checks a recovery, so its coordinator enforces the revocations of its peers too.
    pub(super) fn is_revoked_by_peer(&self, certificate: &OperatorCertificate) -> bool {
        let operator =
            OperatorId { id: certificate.id.clone(), issue_time_ms: certificate.issue_time_ms };
        let contains_certificate = |revoked: &RevokedCertificates| match certificate.rights {
            OperatorRights::Backup | OperatorRights::Unseal => revoked.contains(&operator.id),
            OperatorRights::All => revoked.contains_operator(&operator),
        };
        let peers = self.peers.list_answering(self.now.monotonic);
        let mut reported = peers.flat_map(|peer| peer.get_revocations());
        !self.is_committing()
            && reported.any(|it| {
                it.authority == self.revocations.revoked.authority && contains_certificate(it)
            })
    }

    /// Lets the first leader after a restore end the admin tokens that only a peer's files revoke.
    pub(super) fn adopt_peer_revocations(&mut self) {
        let peers = self.peers.list_answering(self.now.monotonic);
        for reported in peers.flat_map(|peer| peer.get_revocations()) {
            Arc::make_mut(&mut self.revocations.revoked).merge(reported);
        }
    }

    pub(super) fn propose_revocations(&mut self) {
        if self.committed_at >= Some(self.revocations.compare_at) && self.is_serving() {
            self.revocations.compare_at = self.now.monotonic + PROPOSAL_DELAY;
            if let Some(missing) = self.summary.revocations.find_missing(&self.revocations.revoked)
            {
                let request = Request::RevokeCertificates(Box::new(missing));
                self.propose(Proposer::Replica, request, None, PROPOSAL_DELAY);
            }
        }
    }
}
