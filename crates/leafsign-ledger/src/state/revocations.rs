//! The revoked certificates that the log has recorded.

use std::sync::Arc;

use leafsign_protocol::operator::{CertificateId, OPERATOR_NAME, OperatorId, RevokedCertificates};
use serde::{Deserialize, Serialize};

use super::LedgerState;

/// Bounds the size of one entry.
const MAX_ADDED_COUNT: usize = 1024;

/// One element per authority, since a restored ledger can run under a new one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoggedRevocations(pub Arc<[RevokedCertificates]>);

impl LoggedRevocations {
    /// Returns whether `local`, or the log for the authority of `local`, revokes `id`.
    pub fn is_revoked(&self, local: &RevokedCertificates, id: &CertificateId) -> bool {
        local.contains(id) || self.find_authority(local).is_some_and(|logged| logged.contains(id))
    }

    /// Like [`Self::is_revoked`], also if the operator's name revokes `id` of release 0.3.0.
    pub fn is_operator_revoked(&self, local: &RevokedCertificates, id: &OperatorId) -> bool {
        [local].into_iter().chain(self.find_authority(local)).any(|it| it.contains_operator(id))
    }

    /// Returns the next part of `local` that the log lacks.
    pub fn find_missing(&self, local: &RevokedCertificates) -> Option<RevokedCertificates> {
        let empty = RevokedCertificates::default();
        let logged = self.find_authority(local).unwrap_or(&empty);
        let serial_numbers = local.serial_numbers.difference(&logged.serial_numbers);
        let missing = RevokedCertificates {
            authority: local.authority.clone(),
            series: if local.series > logged.series { local.series } else { 0 },
            serial_numbers: serial_numbers.take(MAX_ADDED_COUNT).cloned().collect(),
        };
        (!missing.is_empty()).then_some(missing)
    }

    pub(super) fn add_revocations(&mut self, added: RevokedCertificates) {
        added.merge_into(&mut self.0);
    }

    fn find_authority(&self, local: &RevokedCertificates) -> Option<&RevokedCertificates> {
        self.0.iter().find(|logged| logged.authority == local.authority)
    }
}

/// The token of the bootstrap and its descendants name no certificate. Their operator's is the
/// earliest one, and a revocation covers every earlier certificate of its holder. So they end with any
/// revocation of an operator, from cluster version 6 on.
impl LedgerState {
    /// `added` has only what the log lacks.
    pub fn revokes_bootstrap(&self, added: &RevokedCertificates) -> bool {
        let logged = self.revocations.find_authority(added);
        let series = logged.map_or(0, |logged| logged.series).max(added.series);
        let is_operator = |serial_number: &String| {
            CertificateId { series, serial_number: serial_number.clone() }.has_holder(OPERATOR_NAME)
        };
        // A series is the time of its start.
        let bootstrap_time_ms = self.header.origin.map_or(0, |origin| origin.get_time_ms());
        self.header.has_version_6()
            && (added.series > bootstrap_time_ms || added.serial_numbers.iter().any(is_operator))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn takes_a_long_list_in_parts_and_keeps_it_from_other_authorities() {
        let serial_numbers = (0..=2 * MAX_ADDED_COUNT).map(|index| index.to_string()).collect();
        let local = RevokedCertificates { authority: "old".into(), series: 5, serial_numbers };
        let (mut logged, mut part_count) = (LoggedRevocations::default(), 0);
        while let Some(missing) = logged.find_missing(&local) {
            logged.add_revocations(missing);
            part_count += 1;
        }
        assert_eq!((part_count, &*logged.0), (3, &[local][..]));
        for (authority, expected) in [("old", true), ("new", false)] {
            let local = RevokedCertificates { authority: authority.into(), ..Default::default() };
            assert_eq!(logged.is_revoked(&local, &CertificateId::default()), expected);
        }
    }
}
