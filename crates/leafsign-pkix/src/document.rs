//! What certificates and requests have in common: a signed part, an algorithm and a signature.

use der::asn1::{Any, BitString};
use der::{Decode, Encode, Sequence};
use leafsign_formats::{HSS_ALGORITHM, decode_documents, decode_whole_document, encode_pem};
use leafsign_lms::verify_hss;
use x509_cert::Certificate;
use x509_cert::request::CertReq;
use x509_cert::spki::AlgorithmIdentifierOwned;

use crate::Error;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum DocumentKind {
    Certificate,
    Request,
}

impl DocumentKind {
    /// Returns the label that this program writes, and then its older forms (RFC 7468).
    fn get_pem_labels(self) -> &'static [&'static str] {
        match self {
            Self::Certificate => &["CERTIFICATE", "X509 CERTIFICATE", "X.509 CERTIFICATE"],
            Self::Request => &["CERTIFICATE REQUEST", "NEW CERTIFICATE REQUEST"],
        }
    }
}

/// The signed part stays as it was encoded.
#[derive(Sequence)]
struct Envelope {
    signed_part: Any,
    algorithm: AlgorithmIdentifierOwned,
    signature: BitString,
}

pub struct UnsignedDocument {
    pub(crate) kind: DocumentKind,
    /// The message to sign.
    pub signed_part: Vec<u8>,
}

pub struct SignedDocument {
    pub kind: DocumentKind,
    envelope: Envelope,
}

impl UnsignedDocument {
    pub fn attach_signature(self, hss_signature: &[u8]) -> Result<SignedDocument, Error> {
        let (signed_part, signature) =
            (Any::from_der(&self.signed_part)?, BitString::from_bytes(hss_signature)?);
        let envelope = Envelope { signed_part, algorithm: HSS_ALGORITHM, signature };
        Ok(SignedDocument { kind: self.kind, envelope })
    }
}

impl SignedDocument {
    /// Returns the certificates and requests in a file. It is empty for any other file.
    pub fn parse_file(bytes: &[u8]) -> Vec<Self> {
        decode_documents(bytes).iter().flatten().filter_map(|der| Self::from_der(der)).collect()
    }

    /// Returns the document of a file that has nothing else, so that its signature covers the whole file.
    pub fn parse_whole_file(bytes: &[u8]) -> Option<Self> {
        let (label, der) = decode_whole_document(bytes)?;
        let document = Self::from_der(&der)?;
        let labels = document.kind.get_pem_labels();
        label.is_none_or(|label| labels.contains(&label.as_str())).then_some(document)
    }

    pub(crate) fn from_der(der: &[u8]) -> Option<Self> {
        let kind = match Certificate::from_der(der) {
            Ok(_) => DocumentKind::Certificate,
            Err(_) => CertReq::from_der(der).map(|_| DocumentKind::Request).ok()?,
        };
        Some(Self { kind, envelope: Envelope::from_der(der).ok()? })
    }

    pub fn encode_der(&self) -> Result<Vec<u8>, Error> {
        Ok(self.envelope.to_der()?)
    }

    pub fn encode_pem(&self) -> Result<Vec<u8>, Error> {
        Ok(encode_pem(self.kind.get_pem_labels()[0], self.encode_der()?))
    }

    /// Returns the signed bytes and their HSS signature.
    pub fn split_signature(&self) -> Result<(Vec<u8>, Vec<u8>), Error> {
        let Envelope { signed_part, algorithm, signature } = &self.envelope;
        match signature.as_bytes() {
            Some(signature) if *algorithm == HSS_ALGORITHM => {
                Ok((signed_part.to_der()?, signature.into()))
            }
            _ => Err(Error::Unusable(format!(
                "its signature algorithm is {}, not HSS/LMS",
                algorithm.oid
            ))),
        }
    }

    pub(crate) fn verify_signature(&self, public_key: &[u8]) -> Result<(), Error> {
        let (message, signature) = self.split_signature()?;
        Ok(verify_hss(public_key, &message, &signature)?)
    }
}
