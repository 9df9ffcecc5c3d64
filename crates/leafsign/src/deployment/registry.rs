//! The `authority` directory: the cluster's secrets, and a record of every issued certificate.

use std::fs::File;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use leafsign_process::config::{load_toml, read_text};
use leafsign_transport::authority::{Authority, CertifiedPem};
use leafsign_transport::{CertificateInfo, Revocations, Role};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::list_tls_files;
use crate::files::{SECRET_MODE, create_file, replace_file};
use crate::secrets::generate_secret;

pub const AUTHORITY_DIRECTORY: &str = "authority";
pub const KEY_ENCRYPTION_KEY_FILE: &str = "key-encryption.key";
const CERTIFICATE_FILE: &str = "ca.pem";
const KEY_FILE: &str = "ca.key";
const RECORD_FILE: &str = "issued.toml";
/// Version 1 has no `generation`.
const RECORD_VERSION: u32 = 2;

/// An open `authority` directory; other processes cannot open it meanwhile.
pub struct Registry {
    pub ca_certificate: String,
    /// In hexadecimal.
    pub key_encryption_key: Zeroizing<String>,
    directory: PathBuf,
    authority: Authority,
    record: Record,
    _lock: File,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Record {
    version: u32,
    /// See [`Revocations`]: 0, or the Unix time in milliseconds of the latest restore.
    #[serde(default)]
    generation: u64,
    ledgers: Vec<String>,
    certificates: Vec<IssuedCertificate>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct IssuedCertificate {
    name: String,
    serial_number: String,
    is_revoked: bool,
}

impl Registry {
    /// Creates the `authority` directory of `output_directory` in one atomic rename.
    pub fn create(output_directory: &Path) -> anyhow::Result<()> {
        std::fs::DirBuilder::new().recursive(true).mode(0o700).create(output_directory)?;
        let staging = tempfile::Builder::new()
            .permissions(std::os::unix::fs::PermissionsExt::from_mode(0o700))
            .tempdir_in(output_directory)?;
        let pem = Authority::generate_pem()?;
        let key_encryption_key = Zeroizing::new(hex::encode(&generate_secret()[..]) + "\n");
        let record = Record {
            version: RECORD_VERSION,
            generation: 0,
            ledgers: vec![],
            certificates: vec![],
        };
        for (name, contents) in [
            (CERTIFICATE_FILE, &pem.certificate),
            (KEY_FILE, &pem.key),
            (KEY_ENCRYPTION_KEY_FILE, &key_encryption_key),
            (RECORD_FILE, &toml::to_string(&record)?),
        ] {
            create_file(&staging.path().join(name), contents, SECRET_MODE)?;
        }
        std::fs::rename(staging.path(), output_directory.join(AUTHORITY_DIRECTORY))?;
        Ok(File::open(output_directory)?.sync_all()?)
    }

    pub fn open(output_directory: &Path) -> anyhow::Result<Self> {
        let directory = output_directory.join(AUTHORITY_DIRECTORY);
        let describe = || format!("cannot use {}", directory.display());
        let lock = File::open(&directory).with_context(describe)?;
        lock.lock().with_context(describe)?;
        let pem = CertifiedPem {
            certificate: read_text(&directory.join(CERTIFICATE_FILE))?,
            key: read_text(&directory.join(KEY_FILE))?.into(),
        };
        let record: Record = load_toml(&directory.join(RECORD_FILE))?;
        ensure!(
            (1..=RECORD_VERSION).contains(&record.version),
            "{RECORD_FILE} has version {}; expected 1 to {RECORD_VERSION}",
            record.version
        );
        let mut authority = Authority::from_pem(&pem).with_context(describe)?;
        authority.generation = record.generation;
        Ok(Self {
            authority,
            ca_certificate: pem.certificate,
            key_encryption_key: read_text(&directory.join(KEY_ENCRYPTION_KEY_FILE))?.into(),
            record: Record { version: RECORD_VERSION, ..record },
            directory,
            _lock: lock,
        })
    }

    /// Adds the revocations that the nodes' files in `output_directory` list, since this authority
    /// may be an old copy. If those files are gone, or hold a certificate that is not on record,
    /// it starts a new generation, which revokes every earlier certificate, and returns true.
    pub fn merge_output(&mut self, output_directory: &Path) -> anyhow::Result<bool> {
        let mut revocations =
            Revocations::parse(&self.format_trust_file()?).map_err(anyhow::Error::msg)?;
        let mut certificates = Vec::new();
        for entry in output_directory.read_dir()? {
            let files = list_tls_files(&entry?.path());
            let [trust, certificate] = [&files.ca_file, &files.certificate_file]
                .map(|path| read_text(path).unwrap_or_default());
            if Revocations::parse(&trust).is_ok_and(|listed| revocations.merge(&listed)) {
                certificates.extend(parse_certificate(&certificate));
            }
        }
        let issued = &mut self.record.certificates;
        let is_unknown = |info: &CertificateInfo| {
            let serial_number = hex::encode(&info.serial_number);
            !revocations.contains(info)
                && issued.iter().all(|entry| entry.serial_number != serial_number)
        };
        let is_restored =
            certificates.is_empty() && !issued.is_empty() || certificates.iter().any(is_unknown);
        if is_restored {
            let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
            revocations.generation = now_ms.max(revocations.generation + 1);
        }
        let is_new_generation = revocations.generation > self.record.generation;
        for entry in issued.iter_mut() {
            entry.is_revoked =
                revocations.serial_numbers.remove(&entry.serial_number) || is_new_generation;
        }
        issued.extend(revocations.serial_numbers.into_iter().map(|serial_number| {
            IssuedCertificate { name: String::new(), serial_number, is_revoked: true }
        }));
        self.record.generation = revocations.generation;
        self.authority.generation = revocations.generation;
        self.save_record()?;
        Ok(is_new_generation)
    }

    /// Returns the replicas' addresses as of the previous run; empty before the first.
    pub fn get_ledger_addresses(&self) -> &[String] {
        &self.record.ledgers
    }

    pub fn set_ledger_addresses(&mut self, addresses: Vec<String>) -> anyhow::Result<()> {
        self.record.ledgers = addresses;
        self.save_record()
    }

    /// Returns whether `certificate_pem` was issued to `name` for `hosts`, and is not revoked.
    pub fn is_current(&self, certificate_pem: &str, name: &str, hosts: &[String]) -> bool {
        parse_certificate(certificate_pem).is_ok_and(|info| {
            let serial_number = hex::encode(&info.serial_number);
            let is_match = |issued: &IssuedCertificate| {
                issued.name == name && issued.serial_number == serial_number && !issued.is_revoked
            };
            info.hosts == hosts && self.record.certificates.iter().any(is_match)
        })
    }

    /// The certificate is on record before the caller has it, so it can always be revoked.
    pub fn issue_certificate(
        &mut self,
        role: Role,
        name: &str,
        hosts: &[String],
        validity: Duration,
    ) -> anyhow::Result<CertifiedPem> {
        let pem = self.authority.issue_certificate(role, name, hosts, validity)?;
        let serial_number = hex::encode(parse_certificate(&pem.certificate)?.serial_number);
        let issued = IssuedCertificate { name: name.to_owned(), serial_number, is_revoked: false };
        self.record.certificates.push(issued);
        self.save_record()?;
        Ok(pem)
    }

    /// Revokes every certificate of the names that `is_selected`, and returns those names.
    pub fn revoke_certificates(
        &mut self,
        is_selected: impl Fn(&str) -> bool,
    ) -> anyhow::Result<Vec<String>> {
        let mut names = std::collections::BTreeSet::new();
        for issued in &mut self.record.certificates {
            if !issued.is_revoked && is_selected(&issued.name) {
                issued.is_revoked = true;
                names.insert(issued.name.clone());
            }
        }
        self.save_record()?;
        Ok(Vec::from_iter(names))
    }

    /// Returns the nodes' `ca.pem`: the authority's certificate and its revocation list.
    pub fn format_trust_file(&self) -> anyhow::Result<String> {
        let revoked = self.record.certificates.iter().filter(|issued| issued.is_revoked);
        let serial_numbers: Vec<_> =
            revoked.map(|issued| hex::decode(&issued.serial_number)).collect::<Result<_, _>>()?;
        let revocation_list = self.authority.issue_revocation_list(&serial_numbers)?;
        Ok(format!("{}\n{revocation_list}", self.ca_certificate.trim_end()))
    }

    fn save_record(&self) -> anyhow::Result<()> {
        let contents = toml::to_string(&self.record)?;
        replace_file(&self.directory.join(RECORD_FILE), &contents, SECRET_MODE)
    }
}

fn parse_certificate(pem: &str) -> anyhow::Result<CertificateInfo> {
    let certificate = CertificateDer::from_pem_slice(pem.as_bytes())?;
    CertificateInfo::parse(&certificate).map_err(anyhow::Error::msg)
}
