//! What a certificate says about its holder.

use std::fmt;
use std::time::{Duration, SystemTime};

use leafsign_protocol::Slot;
use leafsign_protocol::operator::{CertificateId, OperatorRights, RevokedCertificates};
use rustls::pki_types::CertificateDer;
use x509_parser::prelude::{FromDer, GeneralName, X509Certificate};

/// Domain of the subject alternative name that carries a role. RFC 6761 reserves `.invalid`, so
/// no host has such a name.
pub const ROLE_DOMAIN: &str = "leafsign.invalid";
/// Certificates are valid from this long before they are issued, for peers whose clocks are behind.
pub(crate) const BACKDATING: Duration = Duration::from_secs(86_400);

/// What the holder of a certificate may do.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Role {
    Replica(Slot),
    Signer,
    Operator,
    /// An operator that can only read the status and take backups.
    BackupOperator,
    /// An operator that can only read the status and run `recover --nothing-lost`.
    UnsealOperator,
}

/// The fields of a node's certificate that leafsign uses. Parsing verifies nothing.
#[derive(Clone, Debug)]
pub struct CertificateInfo {
    pub role: Role,
    /// The subject's common name.
    pub name: String,
    /// The DNS names and IP addresses at which clients may reach the holder.
    pub hosts: Vec<String>,
    pub serial_number: Vec<u8>,
    /// The subject's organizational unit, or 0; see [`RevokedCertificates`].
    pub series: u64,
    pub expiry: SystemTime,
    /// Rounded down to a second.
    pub issue_time_ms: u64,
}

impl Role {
    /// Returns `None` for a node.
    pub fn find_operator_rights(self) -> Option<OperatorRights> {
        match self {
            Self::Replica(_) | Self::Signer => None,
            Self::Operator => Some(OperatorRights::All),
            Self::BackupOperator => Some(OperatorRights::Backup),
            Self::UnsealOperator => Some(OperatorRights::Unseal),
        }
    }

    /// Returns the subject alternative name that grants this role.
    pub(crate) fn to_dns_name(self) -> String {
        format!("{self}.{ROLE_DOMAIN}")
    }

    fn from_dns_name(dns_name: &str) -> Option<Self> {
        match dns_name.strip_suffix(ROLE_DOMAIN)?.strip_suffix('.')? {
            "signer" => Some(Self::Signer),
            "operator" => Some(Self::Operator),
            "backup-operator" => Some(Self::BackupOperator),
            "unseal-operator" => Some(Self::UnsealOperator),
            label => Some(Self::Replica(Slot(label.strip_prefix("ledger-")?.parse().ok()?))),
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Replica(slot) => slot.fmt(formatter),
            Self::Signer => formatter.write_str("signer"),
            Self::Operator => formatter.write_str("operator"),
            Self::BackupOperator => formatter.write_str("backup-operator"),
            Self::UnsealOperator => formatter.write_str("unseal-operator"),
        }
    }
}

impl CertificateInfo {
    pub fn get_id(&self) -> CertificateId {
        CertificateId { series: self.series, serial_number: hex::encode(&self.serial_number) }
    }

    pub fn is_revoked(&self, revoked: &RevokedCertificates) -> bool {
        revoked.contains_issued(&self.get_id(), &self.name, self.issue_time_ms)
    }

    /// Parses `certificate`, which must name exactly one role.
    pub fn parse(certificate: &CertificateDer<'_>) -> Result<Self, String> {
        let (_, parsed) = X509Certificate::from_der(certificate)
            .map_err(|error| format!("the certificate is malformed: {error}"))?;
        let extension = parsed.subject_alternative_name().ok().flatten();
        let (mut roles, mut hosts) = (Vec::new(), Vec::new());
        for name in extension.iter().flat_map(|extension| &extension.value.general_names) {
            match name {
                GeneralName::DNSName(dns_name) => match Role::from_dns_name(dns_name) {
                    Some(role) => roles.push(role),
                    None => hosts.push(dns_name.to_string()),
                },
                GeneralName::IPAddress(octets) => hosts.extend(format_ip_address(octets)),
                _ => {}
            }
        }
        let [role] = roles[..] else {
            return Err(format!(
                "the certificate has {} names under {ROLE_DOMAIN}, expected 1; \
                 use a certificate from `leafsign cluster init`",
                roles.len()
            ));
        };
        let name = parsed.subject().iter_common_name().find_map(|name| name.as_str().ok());
        let mut units = parsed.subject().iter_organizational_unit();
        let series = units.find_map(|unit| unit.as_str().ok()?.parse().ok()).unwrap_or(0);
        let expiry_seconds = parsed.validity().not_after.timestamp().max(0).unsigned_abs();
        let start_seconds = parsed.validity().not_before.timestamp().max(0).unsigned_abs();
        Ok(Self {
            issue_time_ms: (start_seconds + BACKDATING.as_secs()) * 1000,
            role,
            name: name.unwrap_or_default().to_owned(),
            hosts,
            series,
            serial_number: parsed.raw_serial().to_vec(),
            expiry: SystemTime::UNIX_EPOCH + Duration::from_secs(expiry_seconds),
        })
    }
}

fn format_ip_address(octets: &[u8]) -> Option<String> {
    let v4 = <[u8; 4]>::try_from(octets).map(std::net::IpAddr::from);
    let address = v4.or_else(|_| <[u8; 16]>::try_from(octets).map(std::net::IpAddr::from));
    Some(address.ok()?.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holder_revocation_covers_an_earlier_certificate_with_a_random_serial_number() {
        let mut params = rcgen::CertificateParams::new([Role::Signer.to_dns_name()]).unwrap();
        params.distinguished_name.push(rcgen::DnType::CommonName, "signer-2");
        params.not_before = (SystemTime::UNIX_EPOCH + Duration::from_secs(5)).into();
        let certificate = params.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap();
        let info = CertificateInfo::parse(certificate.der()).unwrap();
        let issue_time_ms = BACKDATING.as_millis() as u64 + 5000;
        for (name, time_ms, expected) in [
            ("signer-2", issue_time_ms + 1, true),
            ("signer-2", issue_time_ms - 1, false),
            ("signer-1", issue_time_ms + 1, false),
        ] {
            let serial_numbers =
                [CertificateId::new(0, name, time_ms, [1; 6]).serial_number].into();
            let revoked = RevokedCertificates { serial_numbers, ..Default::default() };
            assert_eq!(info.is_revoked(&revoked), expected, "{name} at {time_ms}");
        }
    }
}
