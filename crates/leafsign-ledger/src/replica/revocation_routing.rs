//! Puts the revocations of this replica's files into the log, and applies those of the log.
//!
//! A replica on an old disk lacks both, until it has caught up. So a request names its sender's
//! certificate, and the leader checks that again.

use std::sync::Arc;

use leafsign_protocol::operator::{CertificateId, OperatorCertificate, RevokedCertificates};

use super::local_revocations::PROPOSAL_DELAY;
use super::messages::Request;
use super::requests::Proposer;
use super::{Phase, Replica};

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
        logged.is_revoked(self.revocations.get_revoked(), id)
    }

    /// Returns what the peers cannot learn from the log, because this replica does not commit.
    pub(super) fn list_reported_revocations(&self) -> Vec<RevokedCertificates> {
        let known = self.get_logged_revocations().iter().chain([&**self.revocations.get_revoked()]);
        known.filter(|it| !self.is_committing() && !it.is_empty()).cloned().collect()
    }

    /// No leader checks a recovery, so its coordinator enforces the revocations of its peers too.
    pub(super) fn is_revoked_by_peer(&self, certificate: &OperatorCertificate) -> bool {
        let peers = self.peers.list_answering(self.now.monotonic);
        let reported = peers.flat_map(|peer| peer.get_revocations());
        !self.is_committing() && self.revocations.is_revoked_by_peer(certificate, reported)
    }

    /// Lets the first leader after a restore end the admin tokens that only a peer's files revoke.
    pub(super) fn adopt_peer_revocations(&mut self) {
        let peers = self.peers.list_answering(self.now.monotonic);
        for reported in peers.flat_map(|peer| peer.get_revocations()) {
            self.revocations.adopt_reported(reported);
        }
    }

    pub(super) fn propose_revocations(&mut self) {
        let (now, logged) = (self.now.monotonic, &self.summary.revocations);
        if self.is_serving()
            && let Some(missing) = self.revocations.poll_unlogged(now, self.committed_at, logged)
        {
            let request = Request::RevokeCertificates(Box::new(missing));
            self.propose(Proposer::Replica, request, None, PROPOSAL_DELAY);
        }
    }
}
