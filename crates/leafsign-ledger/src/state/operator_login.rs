//! The login of an admin token that descends from an operator's certificate.

use leafsign_protocol::operator::{CertificateId, RevokedCertificates};

use super::decision::TokenLogin;

/// No real rule's name has a space.
const RULE_NAME: &str = "operator certificate";
const GENERATION_CLAIM: &str = "certificate_generation";
const SERIAL_NUMBER_CLAIM: &str = "certificate_serial_number";

impl TokenLogin {
    pub fn from_certificate(certificate: CertificateId) -> Self {
        let claims = [
            (GENERATION_CLAIM, certificate.generation.to_string()),
            (SERIAL_NUMBER_CLAIM, certificate.serial_number),
        ];
        Self { rule_name: RULE_NAME.into(), claims: claims.into_iter().collect() }
    }

    pub fn has_revoked_certificate(&self, revoked: &RevokedCertificates) -> bool {
        self.parse_certificate().is_some_and(|id| revoked.contains_operator(&id))
    }

    fn parse_certificate(&self) -> Option<CertificateId> {
        Some(CertificateId {
            generation: self.claims.get(GENERATION_CLAIM)?.parse().ok()?,
            serial_number: self.claims.get(SERIAL_NUMBER_CLAIM)?.into(),
        })
    }
}
