//! The revocations in this replica's files, and when they go into the log.

use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::operator::{
    OperatorCertificate, OperatorId, OperatorRights, RevokedCertificates,
};

use crate::state::LoggedRevocations;

/// Exceeds the time in which the transport closes the links of revoked peers. Files that revoke the
/// other replicas therefore cut off only the replica that got them too early, and stay out of the log.
pub const PROPOSAL_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default)]
pub struct LocalRevocations {
    revoked: Arc<RevokedCertificates>,
    /// They are compared with the log after the first commit from this time on.
    compare_at: Duration,
}

impl LocalRevocations {
    pub fn new(revoked: Arc<RevokedCertificates>, now: Duration) -> Self {
        Self { revoked, compare_at: now + PROPOSAL_DELAY }
    }

    pub fn get_revoked(&self) -> &Arc<RevokedCertificates> {
        &self.revoked
    }

    /// Returns whether one of the peers' `reported` revocations of this authority has `certificate`.
    pub fn is_revoked_by_peer<'a>(
        &self,
        certificate: &OperatorCertificate,
        mut reported: impl Iterator<Item = &'a RevokedCertificates>,
    ) -> bool {
        let operator =
            OperatorId { id: certificate.id.clone(), issue_time_ms: certificate.issue_time_ms };
        let contains_certificate = |revoked: &RevokedCertificates| match certificate.rights {
            OperatorRights::Backup | OperatorRights::Unseal => revoked.contains(&operator.id),
            OperatorRights::All => revoked.contains_operator(&operator),
        };
        reported.any(|it| it.authority == self.revoked.authority && contains_certificate(it))
    }

    /// Ignores the revocations of another authority.
    pub fn adopt_reported(&mut self, reported: &RevokedCertificates) {
        Arc::make_mut(&mut self.revoked).merge(reported);
    }

    /// Returns the next part that `logged` lacks, if the latest commit, at `committed_at`, came
    /// [`PROPOSAL_DELAY`] after the files' change and after the last comparison.
    pub fn poll_unlogged(
        &mut self,
        now: Duration,
        committed_at: Option<Duration>,
        logged: &LoggedRevocations,
    ) -> Option<RevokedCertificates> {
        (committed_at >= Some(self.compare_at)).then_some(())?;
        self.compare_at = now + PROPOSAL_DELAY;
        logged.find_missing(&self.revoked)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_revocations(authority: &str, series: u64) -> RevokedCertificates {
        RevokedCertificates { authority: authority.into(), series, ..Default::default() }
    }

    #[test]
    fn proposes_only_after_a_commit_that_follows_the_delay() {
        let revoked = create_revocations("own", 1);
        let mut local = LocalRevocations::new(revoked.clone().into(), Duration::ZERO);
        let (now, logged) = (2 * PROPOSAL_DELAY, LoggedRevocations::default());
        let commit_times = [None, Some(PROPOSAL_DELAY / 2), Some(PROPOSAL_DELAY), Some(now)];
        let proposals =
            commit_times.map(|committed_at| local.poll_unlogged(now, committed_at, &logged));
        assert_eq!(proposals, [None, None, Some(revoked), None]);
    }

    #[test]
    fn uses_only_the_peers_revocations_of_its_own_authority() {
        for (authority, expected) in [("own", true), ("other", false)] {
            let mut local =
                LocalRevocations::new(create_revocations("own", 0).into(), Duration::ZERO);
            let (certificate, reported) =
                (OperatorCertificate::default(), create_revocations(authority, 1));
            assert_eq!(local.is_revoked_by_peer(&certificate, [&reported].into_iter()), expected);
            local.adopt_reported(&reported);
            assert_eq!(local.get_revoked().contains(&certificate.id), expected);
        }
    }
}
