//! The `authority` directory: the cluster's secrets, and a record of every issued certificate.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use leafsign_process::config::{load_toml, read_text};
use leafsign_protocol::operator::{CertificateId, RevokedCertificates};
use leafsign_transport::authority::{Authority, CertifiedPem};
use leafsign_transport::{CertificateInfo, Role, parse_revocations};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::list_tls_files;
use crate::files::{SECRET_MODE, create_file, replace_file};
use crate::secrets::generate_secret;

pub const AUTHORITY_DIRECTORY: &str = "authority";
/// In each node's directory.
pub(super) const CONFIG_FILE: &str = "config.toml";
pub const KEY_ENCRYPTION_KEY_FILE: &str = "key-encryption.key";
const CERTIFICATE_FILE: &str = "ca.pem";
const KEY_FILE: &str = "ca.key";
const REGISTRY_FILE: &str = "issued.toml";
/// Version 1 has no `series`.
const REGISTRY_VERSION: u32 = 2;
/// Starts a comment in the nodes' `ca.pem`, which shows a restored authority what it has forgotten.
const ISSUED_COUNT_PREFIX: &str = "# issued certificates: ";

/// An open `authority` directory; other processes cannot open it meanwhile.
pub struct Registry {
    pub ca_certificate: String,
    directory: PathBuf,
    authority: Authority,
    contents: RegistryFile,
    _lock: File,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RegistryFile {
    version: u32,
    /// See [`RevokedCertificates`]: 0, or the Unix time in milliseconds of the latest restore.
    #[serde(default)]
    #[serde(rename = "generation")]
    series: u64,
    ledgers: Vec<String>,
    certificates: Vec<IssuedCertificate>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct IssuedCertificate {
    /// Empty for a revoked serial number that this copy of the authority has not issued.
    name: String,
    serial_number: String,
    is_revoked: bool,
}

impl RegistryFile {
    fn list_revoked_certificates(&self) -> RevokedCertificates {
        let revoked = self.certificates.iter().filter(|issued| issued.is_revoked);
        let serial_numbers = revoked.map(|issued| issued.serial_number.clone()).collect();
        RevokedCertificates { series: self.series, serial_numbers, ..Default::default() }
    }

    fn count_issued_certificates(&self) -> usize {
        self.certificates.iter().filter(|issued| !issued.name.is_empty()).count()
    }

    fn add_revocation(&mut self, serial_number: String) {
        self.certificates.push(IssuedCertificate {
            name: String::new(),
            serial_number,
            is_revoked: true,
        });
    }
}

impl Registry {
    /// Creates the `authority` directory of `output_directory` in one atomic rename. A cluster whose key-encryption
    /// key is in a KMS gets no file with one.
    pub fn create(output_directory: &Path, has_key_file: bool) -> anyhow::Result<()> {
        std::fs::DirBuilder::new().recursive(true).mode(0o700).create(output_directory)?;
        let staging = tempfile::Builder::new()
            .permissions(std::os::unix::fs::PermissionsExt::from_mode(0o700))
            .tempdir_in(output_directory)?;
        let pem = Authority::generate_pem()?;
        if has_key_file {
            let key = Zeroizing::new(hex::encode(&generate_secret()[..]) + "\n");
            create_file(&staging.path().join(KEY_ENCRYPTION_KEY_FILE), &key, SECRET_MODE)?;
        }
        let contents = RegistryFile {
            version: REGISTRY_VERSION,
            series: 0,
            ledgers: vec![],
            certificates: vec![],
        };
        for (name, contents) in [
            (CERTIFICATE_FILE, &pem.certificate),
            (KEY_FILE, &pem.key),
            (REGISTRY_FILE, &toml::to_string(&contents)?),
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
        let contents: RegistryFile = load_toml(&directory.join(REGISTRY_FILE))?;
        ensure!(
            (1..=REGISTRY_VERSION).contains(&contents.version),
            "{REGISTRY_FILE} has version {}; expected 1 to {REGISTRY_VERSION}",
            contents.version
        );
        let mut authority = Authority::from_pem(&pem).with_context(describe)?;
        authority.revoked = contents.list_revoked_certificates();
        Ok(Self {
            authority,
            ca_certificate: pem.certificate,
            contents: RegistryFile { version: REGISTRY_VERSION, ..contents },
            directory,
            _lock: lock,
        })
    }

    /// Adds the revocations that the nodes' files in `output_directory` list, since this authority
    /// may be an old copy. If those files are gone, or show a certificate that is not on record,
    /// it starts a new series, which revokes every earlier certificate, and returns true.
    pub fn merge_output(&mut self, output_directory: &Path) -> anyhow::Result<bool> {
        let mut revocations =
            parse_revocations(&self.format_trust_file()?).map_err(anyhow::Error::msg)?;
        let (mut certificates, mut listed_count) = (Vec::new(), 0);
        for entry in output_directory.read_dir()? {
            let files = list_tls_files(&entry?.path());
            let [trust, certificate] = [&files.ca_file, &files.certificate_file]
                .map(|path| read_text(path).unwrap_or_default());
            if let Ok(listed) = parse_revocations(&trust)
                && revocations.merge(&listed)
            {
                certificates.extend(parse_certificate(&certificate));
                if listed.series >= self.contents.series {
                    listed_count = listed_count.max(parse_issued_count(&trust).unwrap_or(0));
                }
            }
        }
        let has_forgotten = listed_count > self.contents.count_issued_certificates();
        let issued = &mut self.contents.certificates;
        let is_unknown = |info: &CertificateInfo| {
            let serial_number = hex::encode(&info.serial_number);
            !info.is_revoked(&revocations)
                && issued.iter().all(|entry| entry.serial_number != serial_number)
        };
        let is_restored = has_forgotten
            || certificates.is_empty() && !issued.is_empty()
            || certificates.iter().any(is_unknown);
        if is_restored {
            let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
            revocations.series = now_ms.max(revocations.series + 1);
        }
        let is_new_series = revocations.series > self.contents.series;
        let mut unrecorded_numbers = revocations.serial_numbers.clone();
        for entry in issued.iter_mut() {
            let serial_number = entry.serial_number.clone();
            unrecorded_numbers.remove(&serial_number);
            let id = CertificateId { series: self.contents.series, serial_number };
            entry.is_revoked = revocations.contains(&id);
        }
        unrecorded_numbers.into_iter().for_each(|number| self.contents.add_revocation(number));
        self.contents.series = revocations.series;
        self.save_record()?;
        Ok(is_new_series)
    }

    /// Returns whether `node_directory` holds a certificate of an earlier series.
    pub fn has_earlier_series(&self, node_directory: &Path) -> bool {
        let pem = read_text(&list_tls_files(node_directory).certificate_file).unwrap_or_default();
        parse_certificate(&pem).is_ok_and(|info| info.series < self.contents.series)
    }

    /// Returns the replicas' addresses as of the previous run; empty before the first.
    pub fn get_ledger_addresses(&self) -> &[String] {
        &self.contents.ledgers
    }

    pub fn set_ledger_addresses(&mut self, addresses: Vec<String>) -> anyhow::Result<()> {
        self.contents.ledgers = addresses;
        self.save_record()
    }

    /// Returns whether `pem` was issued to `name` for `hosts`, and is not revoked. An interrupted run
    /// can leave a key beside another key's certificate.
    pub fn is_current(&self, pem: &CertifiedPem, name: &str, hosts: &[String]) -> bool {
        check_key_pair(pem).and(parse_certificate(&pem.certificate)).is_ok_and(|info| {
            let serial_number = hex::encode(&info.serial_number);
            let is_match = |issued: &IssuedCertificate| {
                issued.name == name && issued.serial_number == serial_number
            };
            info.hosts == hosts
                && !info.is_revoked(&self.authority.revoked)
                && self.contents.certificates.iter().any(is_match)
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
        self.contents.certificates.push(issued);
        self.save_record()?;
        Ok(pem)
    }

    /// Returns the names that have a certificate that is not revoked.
    pub fn list_holders(&self) -> BTreeSet<String> {
        let valid = self.contents.certificates.iter().filter(|issued| !issued.is_revoked);
        valid.map(|issued| issued.name.clone()).collect()
    }

    /// Revokes every certificate of `names`, even one that this copy of the authority does not know.
    pub fn revoke_certificates(&mut self, names: &BTreeSet<String>) -> anyhow::Result<()> {
        for issued in &mut self.contents.certificates {
            issued.is_revoked |= names.contains(&issued.name);
        }
        for name in names {
            self.contents.add_revocation(self.authority.create_certificate_id(name).serial_number);
        }
        self.save_record()
    }

    pub fn has_revocations(&self) -> bool {
        !self.authority.revoked.is_empty()
    }

    /// Returns the nodes' `ca.pem`: the authority's certificate and its revocation list.
    pub fn format_trust_file(&self) -> anyhow::Result<String> {
        let revoked = self.authority.revoked.serial_numbers.iter();
        let serial_numbers: Vec<_> = revoked.map(hex::decode).collect::<Result<_, _>>()?;
        let issued_count = self.contents.count_issued_certificates();
        let revocation_list = self.authority.issue_revocation_list(&serial_numbers)?;
        Ok(format!(
            "{}\n{ISSUED_COUNT_PREFIX}{issued_count}\n{revocation_list}",
            self.ca_certificate.trim_end()
        ))
    }

    fn save_record(&mut self) -> anyhow::Result<()> {
        self.authority.revoked = self.contents.list_revoked_certificates();
        let contents = toml::to_string(&self.contents)?;
        replace_file(&self.directory.join(REGISTRY_FILE), &contents, SECRET_MODE)
    }
}

fn parse_certificate(pem: &str) -> anyhow::Result<CertificateInfo> {
    let certificate = CertificateDer::from_pem_slice(pem.as_bytes())?;
    CertificateInfo::parse(&certificate).map_err(anyhow::Error::msg)
}

fn parse_issued_count(trust_pem: &str) -> Option<usize> {
    trust_pem.lines().find_map(|line| line.strip_prefix(ISSUED_COUNT_PREFIX))?.parse().ok()
}

fn check_key_pair(pem: &CertifiedPem) -> anyhow::Result<()> {
    let certificate = CertificateDer::from_pem_slice(pem.certificate.as_bytes())?;
    let key = PrivateKeyDer::from_pem_slice(pem.key.as_bytes())?;
    Ok(CertifiedKey::from_der(vec![certificate], key, &default_provider()).map(drop)?)
}
