//! Decides from the replicas' reports which copy of the prefix can be logged.

use super::agreement::{Candidate, ReportedCopy, list_candidates};
use super::{Digest, Need, Outcome, PrefixReport, PrefixVerification, PrefixView};
use crate::consensus::is_majority;
use crate::state::PrefixAnchor;

impl PrefixVerification {
    pub(super) fn update_outcome(&mut self, view: &PrefixView) -> Option<Need> {
        self.outcome = Outcome::Pending;
        if !view.can_agree {
            return None;
        }
        let peer_reports = view.peers.iter().map(|(_, report)| *report);
        let reports = Vec::from_iter(peer_reports.chain([self.get_report()]));
        let is_reported = |digest: &Digest| reports.iter().flatten().any(|it| it.digest == *digest);
        self.downloads.retain(|digest, _| {
            is_reported(digest) || view.anchor.is_some_and(|anchor| anchor.digest == *digest)
        });
        let Some(PrefixAnchor { digest: logged_digest, .. }) = view.anchor else {
            return self.compare_copies(&reports, view.replica_count);
        };
        if self.find_hashes(&logged_digest).is_some() {
            return None;
        }
        if is_reported(&logged_digest) {
            return Some(Need::Hashes(logged_digest));
        }
        // A combination of the copies may still have the logged digest.
        let need = self.compare_copies(&reports, view.replica_count);
        self.outcome = match self.outcome {
            Outcome::Proven(digest) | Outcome::Unproven { digest, .. }
                if self.find_hashes(&logged_digest).is_none() =>
            {
                let cause = "no running replica has the copy that was verified earlier".into();
                Outcome::Unproven { digest, cause }
            }
            _ => Outcome::Pending,
        };
        need
    }

    /// Sets the outcome from the `reports` of the answering replicas.
    fn compare_copies(
        &mut self,
        reports: &[Option<PrefixReport>],
        replica_count: u8,
    ) -> Option<Need> {
        let is_verified_by_report =
            |digest| reports.contains(&Some(PrefixReport { digest, is_verified: true }));
        let count_copies =
            |digest| reports.iter().flatten().filter(|it| it.digest == digest).count();
        let mut digests = reports.iter().flatten().map(|report| report.digest);
        if let Some(digest) = digests.find(|digest| {
            is_verified_by_report(*digest) && is_majority(count_copies(*digest), replica_count)
        }) {
            self.outcome = Outcome::Proven(digest);
            return None;
        }
        let reports = reports.iter().copied().collect::<Option<Vec<_>>>()?;
        if !is_majority(reports.len(), replica_count) {
            return None;
        }
        if self.candidates.as_ref().is_none_or(|(combined, _)| *combined != reports) {
            let mut copies = Vec::new();
            for PrefixReport { digest, is_verified } in &reports {
                let Some(hashes) = self.find_hashes(digest) else {
                    return Some(Need::Hashes(*digest));
                };
                copies.push(ReportedCopy { hashes, is_verified: *is_verified });
            }
            let candidates = list_candidates(&copies);
            self.candidates = Some((reports.clone(), candidates));
        }
        let (_, candidates) = self.candidates.as_ref().expect("the copies are combined");
        let mut need = None;
        for Candidate { hashes, is_ambiguous } in candidates {
            let digest = hashes.get_digest();
            let result = match self.verdicts.get(&digest) {
                _ if is_verified_by_report(digest) => Ok(()),
                Some(verdict) => verdict.result.clone(),
                None => {
                    self.outcome = Outcome::Pending;
                    return Some(Need::Check(hashes.clone()));
                }
            };
            let cause = match &result {
                Err(cause) => cause.clone(),
                // The vote of an absent replica could change a block that no check covers.
                Ok(()) if reports.len() < usize::from(replica_count) => {
                    "the running replicas' copies differ, and another replica is absent".into()
                }
                Ok(()) if *is_ambiguous => {
                    "the copies differ in a block that no majority decides".into()
                }
                Ok(()) => {
                    self.outcome = Outcome::Proven(digest);
                    return None;
                }
            };
            self.outcome = Outcome::Unproven { digest, cause };
            if result.is_ok() {
                break;
            }
            need = need.or(self.needs_check(hashes).then(|| Need::Check(hashes.clone())));
        }
        need
    }
}
