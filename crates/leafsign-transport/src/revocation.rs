//! Reads, saves and enforces [`RevokedCertificates`].

use std::fs::{DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;

use leafsign_process::config::read_text;
use leafsign_protocol::operator::{RevokedCertificates, SERIES_SHIFT};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};
use serde::{Deserialize, Serialize};
use x509_parser::prelude::{CertificateRevocationList, FromDer, X509Certificate};

use crate::CertificateInfo;

const FILE_VERSION: u32 = 1;
/// Starts the first line, a comment, so that release 0.3.0 reads the file too. Its own have none.
const CHECKSUM_PREFIX: &str = "# crc32 ";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RevocationsFile {
    version: u32,
    revocations: RevokedCertificates,
}

/// Reads the contents of a `tls.ca_file`, which is trusted as it is.
pub fn parse_revocations(trust_pem: &str) -> Result<RevokedCertificates, String> {
    let der = CertificateDer::from_pem_slice(trust_pem.as_bytes())
        .map_err(|error| format!("no PEM certificate: {error}"))?;
    let (_, certificate) = X509Certificate::from_der(&der).map_err(|error| error.to_string())?;
    let authority = hex::encode(&certificate.public_key().subject_public_key.data);
    let mut revocations = RevokedCertificates { authority, ..Default::default() };
    for der in CertificateRevocationListDer::pem_slice_iter(trust_pem.as_bytes()) {
        let der = der.map_err(|error| error.to_string())?;
        let (_, list) =
            CertificateRevocationList::from_der(&der).map_err(|error| error.to_string())?;
        let series = list.crl_number().map(|number| number >> SERIES_SHIFT);
        let series = u64::try_from(series.unwrap_or_default())
            .map_err(|_| "the revocation list's number is too large")?;
        revocations.series = revocations.series.max(series);
        let entries = list.iter_revoked_certificates();
        revocations.serial_numbers.extend(entries.map(|entry| hex::encode(entry.raw_serial())));
    }
    Ok(revocations)
}

/// An absent file holds no revocations.
pub(crate) fn load_revocations(path: &Path) -> Result<RevokedCertificates, String> {
    if !path.exists() {
        return Ok(RevokedCertificates::default());
    }
    let contents = read_text(path).map_err(|error| error.message)?;
    if contents.starts_with('#')
        && contents.split_once('\n').is_none_or(|(_, body)| add_checksum(body) != contents)
    {
        return Err("its checksum does not match".into());
    }
    match toml::from_str(&contents).map_err(|error| error.message().to_owned())? {
        RevocationsFile { version: FILE_VERSION, revocations } => Ok(revocations),
        RevocationsFile { version, .. } => {
            Err(format!("it has version {version}; expected {FILE_VERSION}"))
        }
    }
}

/// After a crash, `path` has the old contents or the new ones.
pub(crate) fn save_revocations(
    revocations: &RevokedCertificates,
    path: &Path,
) -> std::io::Result<()> {
    let document = RevocationsFile { version: FILE_VERSION, revocations: revocations.clone() };
    let contents = add_checksum(&toml::to_string(&document).map_err(std::io::Error::other)?);
    let directory = path.parent().expect("path is inside a data directory");
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    let staging_path = path.with_extension("new");
    let mut file = File::create(&staging_path)?;
    file.write_all(contents.as_bytes())?;
    file.sync_all()?;
    std::fs::rename(staging_path, path)?;
    directory.ancestors().take(2).try_for_each(|path| File::open(path)?.sync_all())
}

fn add_checksum(body: &str) -> String {
    format!("{CHECKSUM_PREFIX}{:08x}\n{body}", crc32fast::hash(body.as_bytes()))
}

/// Refuses the certificates in `revocations` that `inner` accepts.
#[derive(Debug)]
pub(crate) struct RevocationVerifier<V: ?Sized> {
    pub inner: Arc<V>,
    pub revocations: Arc<RevokedCertificates>,
}

impl<V: ?Sized> RevocationVerifier<V> {
    fn check_revocation(&self, certificate: &CertificateDer<'_>) -> Result<(), Error> {
        match CertificateInfo::parse(certificate) {
            Ok(info) if info.is_revoked(&self.revocations) => Err(CertificateError::Revoked.into()),
            // A certificate that does not parse has no role, so the link refuses it, with the cause.
            _ => Ok(()),
        }
    }
}

/// The two verifier traits have these methods in common.
macro_rules! delegate_signature_methods {
    ($($method:ident),*) => {
        $(fn $method(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.inner.$method(message, certificate, signature)
        })*

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.inner.supported_verify_schemes()
        }
    };
}

impl ClientCertVerifier for RevocationVerifier<dyn ClientCertVerifier> {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let verified = self.inner.verify_client_cert(certificate, intermediates, now)?;
        self.check_revocation(certificate).map(|()| verified)
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.inner.root_hint_subjects()
    }

    delegate_signature_methods!(verify_tls12_signature, verify_tls13_signature);
}

impl<V: ServerCertVerifier> ServerCertVerifier for RevocationVerifier<V> {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verified =
            self.inner.verify_server_cert(certificate, intermediates, name, ocsp_response, now)?;
        self.check_revocation(certificate).map(|()| verified)
    }

    delegate_signature_methods!(verify_tls12_signature, verify_tls13_signature);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_field_names_of_the_released_file() {
        let text = "version = 1\n\n[revocations]\nauthority = \"ab\"\ngeneration = 7\nserial_numbers = [\"01\"]\n";
        let file: RevocationsFile = toml::from_str(text).unwrap();
        assert_eq!((file.version, file.revocations.series), (FILE_VERSION, 7));
        assert_eq!(toml::to_string(&file).unwrap(), text);
    }
}
