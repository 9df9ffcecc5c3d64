//! Files and formats that `key public`, `sign`, `verify` and `audit search` share.

use std::collections::HashSet;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytes::Bytes;
use leafsign_client::{Message, MessageFile};
use leafsign_formats::{
    FormatError, PublicKeyFormat, decode_public_key, decode_signature, encode_public_key,
    format_c_array,
};
use leafsign_lms::{HssPublicKey, HssSignature, encode_hss_prefix, verify_lms};
use leafsign_pkix::{
    CmsSignature, DocumentKind, SignedDocument, create_signed_attributes, read_certificate_key,
};
use leafsign_protocol::DeviceProfile;
use sha2::digest::DynDigest;
use sha2::{Sha256, Sha384, Sha512};

use crate::input::{is_standard_input, open_input, read_small_file};

const PIPE_BUFFER_LEN: usize = 256 * 1024;

/// The hash that replaces a file as the message.
#[derive(Clone, Copy, Debug, Eq, PartialEq, clap::ValueEnum)]
pub enum Prehash {
    Sha256,
    Sha384,
    Sha512,
    /// The signed attributes of CMS, which contain the SHA-256.
    #[value(skip)]
    CmsAttributes,
}

/// A value of `sign --prehash`.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum PrehashOption {
    None,
    Sha256,
    Sha384,
    Sha512,
}

impl From<PrehashOption> for Option<Prehash> {
    fn from(option: PrehashOption) -> Self {
        match option {
            PrehashOption::None => None,
            PrehashOption::Sha256 => Some(Prehash::Sha256),
            PrehashOption::Sha384 => Some(Prehash::Sha384),
            PrehashOption::Sha512 => Some(Prehash::Sha512),
        }
    }
}

/// Every value of `--prehash` with which a file can have been signed.
pub const MESSAGE_FORMS: [Option<Prehash>; 4] =
    [None, Some(Prehash::Sha256), Some(Prehash::Sha384), Some(Prehash::Sha512)];

#[derive(Clone, Copy, Debug, Eq, PartialEq, clap::ValueEnum)]
pub enum SignatureFormat {
    /// HSS signature of RFC 8554
    Hss,
    /// Bare LMS signature, for keys with one level
    Lms,
}

/// A value of `key public --format`.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum PublicKeyFormatOption {
    /// HSS public key of RFC 8554
    #[value(alias = "hss")]
    Raw,
    /// Bare LMS public key, for keys with one level
    Lms,
    /// SubjectPublicKeyInfo of RFC 9708
    Der,
    /// The same in PEM
    Pem,
    /// The raw key as a C array
    #[value(alias = "c-array")]
    C,
    /// The bare LMS key as a C array
    CLms,
}

impl PublicKeyFormatOption {
    pub fn encode_public_key(self, key: &str, public_key: &[u8]) -> Result<Vec<u8>, FormatError> {
        let format = match self {
            Self::Raw | Self::C => PublicKeyFormat::Raw,
            Self::Lms | Self::CLms => PublicKeyFormat::Lms,
            Self::Der => PublicKeyFormat::Der,
            Self::Pem => PublicKeyFormat::Pem,
        };
        let bytes = encode_public_key(public_key, format)?;
        Ok(if matches!(self, Self::C | Self::CLms) {
            format_c_array(&format!("leafsign_{key}_public_key"), &bytes).into()
        } else {
            bytes
        })
    }
}

impl From<Option<DeviceProfile>> for PublicKeyFormatOption {
    fn from(profile: Option<DeviceProfile>) -> Self {
        if profile.is_some_and(DeviceProfile::is_bare_lms) { Self::Lms } else { Self::Raw }
    }
}

impl Prehash {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Sha256 => "sha256",
            Self::Sha384 => "sha384",
            Self::Sha512 => "sha512",
            Self::CmsAttributes => "cms",
        }
    }

    /// Returns the digest of `message`. Blocks.
    pub fn compute_digest(self, message: &Message) -> Result<Bytes, leafsign_client::Error> {
        let mut hasher = self.create_hasher();
        message.read_chunks(|chunk| hasher.update(chunk))?;
        Ok(self.create_message(finish_digest(hasher)))
    }

    /// Returns the digest of a stream, which needs no temporary copy. Blocks.
    pub fn compute_stream_digest(self, path: &Path) -> anyhow::Result<Bytes> {
        let mut hasher = self.create_hasher();
        read_stream(path, |chunk| hasher.update(chunk))?;
        Ok(self.create_message(finish_digest(hasher)))
    }

    /// Returns the message that is signed for a file with `digest`.
    pub fn create_message(self, digest: Bytes) -> Bytes {
        if self == Self::CmsAttributes { create_signed_attributes(&digest).into() } else { digest }
    }

    pub fn create_hasher(self) -> Box<dyn DynDigest> {
        match self {
            Self::Sha256 | Self::CmsAttributes => Box::new(Sha256::default()),
            Self::Sha384 => Box::new(Sha384::default()),
            Self::Sha512 => Box::new(Sha512::default()),
        }
    }
}

/// Passes all of the stream at `path` to `consume`, in order. Blocks.
pub fn read_stream(path: &Path, mut consume: impl FnMut(&[u8])) -> anyhow::Result<()> {
    let mut read_chunks = || {
        let mut reader = BufReader::with_capacity(PIPE_BUFFER_LEN, open_input(path)?);
        while let chunk @ [_, ..] = reader.fill_buf()? {
            consume(chunk);
            let chunk_len = chunk.len();
            reader.consume(chunk_len);
        }
        anyhow::Ok(())
    };
    read_chunks().with_context(|| path.display().to_string())
}

pub fn finish_digest(mut hasher: Box<dyn DynDigest>) -> Bytes {
    let mut digest = vec![0; hasher.output_size()];
    hasher.finalize_into_reset(&mut digest).expect("the buffer has the digest's length");
    digest.into()
}

/// Returns the message that `sign` sends for `file` with `prehash`. Blocks.
pub fn derive_message(
    file: &Message,
    prehash: Option<Prehash>,
) -> Result<Message, leafsign_client::Error> {
    prehash.map_or(Ok(file.clone()), |prehash| prehash.compute_digest(file).map(Message::from))
}

/// Returns whether `path` is standard input, a pipe or a device.
pub fn is_stream(path: &Path) -> bool {
    is_standard_input(path)
        || path.metadata().is_ok_and(|metadata| !metadata.is_file() && !metadata.is_dir())
}

/// Opens a file to sign or verify. A stream is first copied to an unnamed temporary file, because
/// a message is read more than once.
pub fn open_message_file(path: &Path) -> anyhow::Result<MessageFile> {
    if !is_stream(path) {
        return Ok(MessageFile::open(path)?);
    }
    let stream = open_input(path).with_context(|| path.display().to_string())?;
    let mut copy = tempfile::tempfile().context("cannot create a temporary file")?;
    std::io::copy(&mut BufReader::with_capacity(PIPE_BUFFER_LEN, stream), &mut copy)
        .with_context(|| format!("cannot copy {} to a temporary file", path.display()))?;
    Ok(MessageFile::from_file(path, copy)?)
}

/// Removes duplicates, and each path that is the signature of a listed one, so that `dist/*` lists the
/// same files before and after they are signed.
pub fn list_signed_files(paths: &[PathBuf]) -> Vec<&PathBuf> {
    // A path is shorter than its signature's, so it is classified first.
    let mut sorted_paths = Vec::from_iter(paths);
    sorted_paths.sort_by_key(|path| path.file_name().map(|name| name.len()));
    let mut excluded_paths = HashSet::new();
    for path in sorted_paths {
        if !excluded_paths.contains(path) {
            excluded_paths.insert(path.with_added_extension("sig"));
        }
    }
    paths.iter().filter(|&path| excluded_paths.insert(path.clone())).collect()
}

/// Reads a public key in any supported format, and returns the raw HSS public key.
pub fn read_public_key(path: &Path) -> anyhow::Result<Vec<u8>> {
    let read_key = || parse_public_key(&read_small_file(path)?);
    read_key().with_context(|| format!("public key {}", path.display()))
}

/// Like [`read_public_key`], for a file's `bytes`. A certificate stands for its key.
pub fn parse_public_key(bytes: &[u8]) -> anyhow::Result<Vec<u8>> {
    let documents = SignedDocument::parse_file(bytes);
    let public_key = match decode_public_key(bytes) {
        Err(_) if !documents.is_empty() => return Ok(read_certificate_key(bytes)?),
        result => result?,
    };
    if let Some(certificate) = documents.iter().find(|it| it.kind == DocumentKind::Certificate) {
        ensure!(
            read_certificate_key(&certificate.encode_der()?).is_ok_and(|it| it == public_key),
            "it has a public key and a certificate of another key; remove one of them"
        );
    }
    Ok(public_key)
}

/// Reads a signature in any supported encoding. A plain one has no attributes, and may be bare LMS.
pub fn read_signature(path: &Path) -> anyhow::Result<CmsSignature> {
    let signature = read_small_file(path).and_then(|bytes| parse_signature(&bytes));
    signature.with_context(|| format!("signature {}", path.display()))
}

/// Like [`read_signature`], for a file's `bytes`.
pub fn parse_signature(bytes: &[u8]) -> anyhow::Result<CmsSignature> {
    match decode_signature(bytes) {
        Ok(hss_signature) => Ok(CmsSignature { hss_signature, signed_attributes: None }),
        Err(error) => Ok(CmsSignature::parse_file(bytes).ok_or(error)??),
    }
}

/// Returns whether the public key has certified each lower tree of `signature`. That needs no message.
pub fn has_valid_certificates(signature: &HssSignature<'_>) -> bool {
    signature.levels().array_windows().all(|[upper, lower]| {
        let (signing_key, signed_key) = (upper.public_key, lower.public_key);
        verify_lms(signing_key.as_bytes(), signed_key.as_bytes(), upper.signature.as_bytes())
            .is_ok()
    })
}

/// Returns `signature` in HSS form. Without a `format`, its length decides.
pub fn convert_signature_to_hss(
    signature: Vec<u8>,
    format: Option<SignatureFormat>,
    public_key: &HssPublicKey<'_>,
) -> Result<Vec<u8>, FormatError> {
    let has_one_level = public_key.level_count() == 1;
    let has_bare_len = signature.len() == public_key.top().params().signature_len();
    match format.map_or(has_one_level && has_bare_len, |format| format == SignatureFormat::Lms) {
        false => Ok(signature),
        true if has_one_level => Ok([encode_hss_prefix(None), signature].concat()),
        true => Err(FormatError::MultipleLevels),
    }
}
