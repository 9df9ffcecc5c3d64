//! Certificates and certificate requests (RFC 9802), and CMS signatures (RFC 9708), with HSS/LMS keys.
//!
//! The crate only encodes and decodes: the caller has the cluster sign the bytes that it returns.
//! Those bytes depend on no clock and no random number, so a retry spends no second leaf.

#![forbid(unsafe_code)]

mod certificate;
mod classical;
mod document;
mod name;
mod request;
mod signed_data;

pub use certificate::{CertificateTemplate, Issuer, read_certificate_key};
pub use document::{DocumentKind, SignedDocument, UnsignedDocument};
pub use request::{Subject, create_request};
pub use signed_data::{CmsSignature, CmsSigner, create_signed_attributes};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Format(#[from] leafsign_formats::FormatError),
    #[error("not a valid {expected}: {cause}")]
    Decode { expected: &'static str, cause: der::Error },
    #[error("cannot encode the value: {0}")]
    Encode(#[from] der::Error),
    #[error("invalid signature: {0}")]
    Signature(#[from] leafsign_lms::VerifyError),
    /// A well-formed value that cannot be used.
    #[error("{0}")]
    Unusable(String),
}

/// Decodes the DER of one `expected` value.
fn decode_der<'a, T: der::Decode<'a, Error = der::Error>>(
    expected: &'static str,
    bytes: &'a [u8],
) -> Result<T, Error> {
    T::from_der(bytes).map_err(|cause| Error::Decode { expected, cause })
}
