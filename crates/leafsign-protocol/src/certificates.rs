//! The identifiers of the cluster's certificates, and their revocations, which only accumulate.
//!
//! An authority that was restored from a copy does not know which certificates were issued or
//! revoked after the copy, so no revocation depends on that knowledge:
//!
//! - A serial number starts with a hash of its holder's name, followed by its time of issue.
//!   Revoking it revokes all lower serial numbers of that holder.
//! - A new *series* revokes all certificates of the earlier ones.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// The holder of the operator's certificates.
pub const OPERATOR_NAME: &str = "operator";
/// The common name of every cluster's authority.
pub const AUTHORITY_NAME: &str = "leafsign cluster authority";
/// A revocation list's number is its series, shifted by this, plus one more than its length.
pub const SERIES_SHIFT: u32 = 32;
/// In hexadecimal digits.
const HOLDER_PREFIX_LEN: usize = 16;
const ISSUE_TIME_LEN: usize = 12;

/// Identifies a certificate of the cluster's authority.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct CertificateId {
    pub series: u64,
    /// In hexadecimal. Release 0.3.0 issued random ones.
    pub serial_number: String,
}

/// Identifies an operator's certificate, also if its serial number has no time of issue.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct OperatorId {
    pub id: CertificateId,
    /// 0 if it is unknown. An `id` of release 0.3.0 then precedes every revocation by name.
    pub issue_time_ms: u64,
}

/// The certificates of one authority that a node refuses.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RevokedCertificates {
    /// The authority's public key, in hexadecimal.
    pub authority: String,
    /// Every certificate of a lower series is revoked. A node's file of revocations stores it by name.
    #[serde(rename = "generation")]
    pub series: u64,
    /// In hexadecimal.
    pub serial_numbers: BTreeSet<String>,
}

impl CertificateId {
    /// Returns the ID of a certificate that is issued to `name` at `issue_time_ms`.
    pub fn new(series: u64, name: &str, issue_time_ms: u64, nonce: [u8; 6]) -> Self {
        let mut hash = Sha256::digest(crate::encode(&(series, name)));
        // A positive integer without leading zeros keeps its length in DER.
        hash[0] = hash[0] & 0x3f | 0x40;
        let (prefix, nonce) = (hex::encode(&hash[..HOLDER_PREFIX_LEN / 2]), hex::encode(nonce));
        Self { series, serial_number: format!("{prefix}{issue_time_ms:0ISSUE_TIME_LEN$x}{nonce}") }
    }

    /// Returns whether the serial number names the holder `name`. None of release 0.3.0 does.
    pub fn has_holder(&self, name: &str) -> bool {
        Self::new(self.series, name, 0, [0; 6]).parse_issue_time_ms(&self.serial_number).is_some()
    }

    /// Returns the time of issue in `serial_number`, if that belongs to this certificate's holder.
    pub fn parse_issue_time_ms(&self, serial_number: &str) -> Option<u64> {
        let suffix = serial_number.strip_prefix(self.serial_number.get(..HOLDER_PREFIX_LEN)?)?;
        u64::from_str_radix(suffix.get(..ISSUE_TIME_LEN)?, 16).ok()
    }
}

impl RevokedCertificates {
    pub fn contains(&self, id: &CertificateId) -> bool {
        let range = (Bound::Included(id.serial_number.as_str()), Bound::Unbounded);
        let next = self.serial_numbers.range::<str, _>(range).next();
        id.series < self.series
            || next.is_some_and(|next| {
                *next == id.serial_number || id.parse_issue_time_ms(next).is_some()
            })
    }

    /// Like [`Self::contains`], also for a serial number of release 0.3.0, which does not name its holder.
    pub fn contains_issued(&self, id: &CertificateId, name: &str, issue_time_ms: u64) -> bool {
        self.contains(id)
            || !id.has_holder(name)
                && self.contains(&CertificateId::new(id.series, name, issue_time_ms, [0; 6]))
    }

    pub fn contains_operator(&self, operator: &OperatorId) -> bool {
        self.contains_issued(&operator.id, OPERATOR_NAME, operator.issue_time_ms)
    }

    pub fn is_empty(&self) -> bool {
        self.series == 0 && self.serial_numbers.is_empty()
    }

    /// Adds `other` if it belongs to the same authority, and returns whether it does.
    pub fn merge(&mut self, other: &Self) -> bool {
        let is_same_authority = self.authority == other.authority;
        if is_same_authority {
            self.series = self.series.max(other.series);
            self.serial_numbers.extend(other.serial_numbers.iter().cloned());
        }
        is_same_authority
    }

    /// Adds these revocations to `authorities`, which has one element per authority.
    pub fn merge_into(&self, authorities: &mut Arc<[Self]>) {
        let mut merged = authorities.to_vec();
        if !merged.iter_mut().any(|known| known.merge(self)) {
            merged.push(self.clone());
        }
        *authorities = merged.into();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn serial_number_revokes_only_the_earlier_certificates_of_its_holder() {
        let create_id = |series, name, time_ms| CertificateId::new(series, name, time_ms, [7; 6]);
        let serial_numbers = [create_id(1, "operator", 0x100).serial_number, "01".into()].into();
        let revoked = RevokedCertificates { series: 1, serial_numbers, ..Default::default() };
        for (id, expected) in [
            (create_id(1, "operator", 0xff), true),
            (create_id(1, "operator", 0x100), true),
            (create_id(1, "operator", 0x101), false),
            (create_id(2, "operator", 0xff), false),
            (create_id(1, "signer-0", 0xff), false),
            (create_id(0, "signer-0", 0x101), true),
            (CertificateId { series: 1, serial_number: "01".into() }, true),
            (CertificateId { series: 1, serial_number: "00".into() }, false),
        ] {
            assert_eq!(revoked.contains(&id), expected, "{id:?}");
        }
    }
}
