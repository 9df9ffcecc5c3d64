//! The login of an admin token that descends from an operator's certificate.

use leafsign_protocol::operator::{CertificateId, OPERATOR_NAME, OperatorId, RevokedCertificates};

use super::decision::TokenLogin;

/// No real rule's name has a space.
const RULE_NAME: &str = "operator certificate";
const SERIES_CLAIM: &str = "certificate_generation";
const SERIAL_NUMBER_CLAIM: &str = "certificate_serial_number";
/// Only for a serial number of release 0.3.0, which has no time of issue.
const ISSUE_TIME_CLAIM: &str = "certificate_issue_time_ms";

impl TokenLogin {
    pub fn from_certificate(OperatorId { id, issue_time_ms }: OperatorId) -> Self {
        let time_claim = (issue_time_ms > 0 && !id.has_holder(OPERATOR_NAME))
            .then(|| (ISSUE_TIME_CLAIM, issue_time_ms.to_string()));
        let claims =
            [(SERIES_CLAIM, id.series.to_string()), (SERIAL_NUMBER_CLAIM, id.serial_number)];
        Self { rule_name: RULE_NAME.into(), claims: claims.into_iter().chain(time_claim).collect() }
    }

    pub fn is_from_operator(&self) -> bool {
        self.rule_name == RULE_NAME
    }

    pub fn has_revoked_certificate(&self, revoked: &RevokedCertificates) -> bool {
        self.is_from_operator()
            && self.parse_certificate().is_some_and(|id| revoked.contains_operator(&id))
    }

    fn parse_certificate(&self) -> Option<OperatorId> {
        let id = CertificateId {
            series: self.claims.get(SERIES_CLAIM)?.parse().ok()?,
            serial_number: self.claims.get(SERIAL_NUMBER_CLAIM)?.into(),
        };
        let issue_time_ms = self.claims.get(ISSUE_TIME_CLAIM).and_then(|text| text.parse().ok());
        Some(OperatorId { id, issue_time_ms: issue_time_ms.unwrap_or(0) })
    }
}
