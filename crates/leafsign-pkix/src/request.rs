//! Certificate requests (PKCS #10).

use der::Encode;
use leafsign_formats::{HSS_ALGORITHM, create_key_info, decode_documents, unwrap_key_info};
use x509_cert::name::Name;
use x509_cert::request::{CertReq, CertReqInfo};
use x509_cert::spki::SubjectPublicKeyInfoOwned;

use crate::classical::verify_request;
use crate::name::{check_name, parse_name};
use crate::{DocumentKind, Error, SignedDocument, UnsignedDocument, decode_der};

/// A name, and a key that its holder has shown to be its own.
pub struct Subject {
    pub(crate) name: Name,
    pub(crate) key_info: SubjectPublicKeyInfoOwned,
}

impl Subject {
    /// `name` has the syntax of RFC 4514. The caller will sign with `public_key`, a raw HSS key.
    pub fn new(name: &str, public_key: &[u8]) -> Result<Self, Error> {
        let name = parse_name(name)?;
        Ok(Self { name, key_info: create_key_info(public_key) })
    }

    /// Reads a request's file, and verifies its signature. The requested extensions are ignored.
    pub fn from_request(bytes: &[u8]) -> Result<Self, Error> {
        let [der] = &decode_documents(bytes)?[..] else {
            return Err(Error::Unusable(
                "the file has several PEM blocks, expected one request".into(),
            ));
        };
        let CertReq { info, algorithm, .. } = decode_der("certificate request", der)?;
        if algorithm == HSS_ALGORITHM {
            let document = SignedDocument::from_der(der).expect("it is a request");
            document.verify_signature(unwrap_key_info(&info.public_key)?)?;
        } else {
            verify_request(der).map_err(|cause| {
                Error::Unusable(format!("cannot verify its signature: {cause}"))
            })?;
        }
        if info.subject.is_empty() {
            return Err(Error::Unusable("its subject is empty".into()));
        }
        check_name(&info.subject)?;
        Ok(Self { name: info.subject, key_info: info.public_key })
    }
}

pub fn create_request(subject: Subject) -> Result<UnsignedDocument, Error> {
    let info = CertReqInfo {
        version: Default::default(),
        subject: subject.name,
        public_key: subject.key_info,
        attributes: Default::default(),
    };
    Ok(UnsignedDocument { kind: DocumentKind::Request, signed_part: info.to_der()? })
}
