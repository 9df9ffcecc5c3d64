//! Files and formats that `key public`, `sign` and `verify` share.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, ensure};
use bytes::Bytes;
use leafsign_client::{Message, MessageFile};
use leafsign_protocol::formats::decode_public_key;
use sha2::{Digest, Sha256, Sha384};

/// Above the longest signature: eight levels of `h25w1`.
const MAX_SMALL_FILE_LEN: u64 = 128 * 1024;

/// The hash that replaces a file as the message.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Prehash {
    Sha256,
    Sha384,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, clap::ValueEnum)]
pub enum SignatureFormat {
    /// HSS signature of RFC 8554
    Hss,
    /// Bare LMS signature, for keys with one level
    Lms,
}

impl Prehash {
    /// Returns the digest of `message`. Blocks.
    pub fn compute_digest(self, message: &Message) -> Result<Bytes, leafsign_client::Error> {
        fn hash_message<D: Digest>(message: &Message) -> Result<Bytes, leafsign_client::Error> {
            let mut hasher = D::new();
            message.read_chunks(|chunk| hasher.update(chunk))?;
            Ok(Bytes::copy_from_slice(&hasher.finalize()))
        }
        match self {
            Self::Sha256 => hash_message::<Sha256>(message),
            Self::Sha384 => hash_message::<Sha384>(message),
        }
    }
}

/// Opens a file to sign or verify. A pipe is first copied to an unnamed temporary file, because
/// a message is read more than once.
pub fn open_message_file(path: &Path) -> anyhow::Result<MessageFile> {
    if !path.metadata().is_ok_and(|metadata| !metadata.is_file() && !metadata.is_dir()) {
        return Ok(MessageFile::open(path)?);
    }
    let mut copy = tempfile::NamedTempFile::new().context("cannot create a temporary file")?;
    let result = File::open(path).and_then(|mut pipe| std::io::copy(&mut pipe, &mut copy));
    result.with_context(|| format!("cannot copy {} to a temporary file", path.display()))?;
    Ok(MessageFile::open(copy.path())?)
}

/// Reads a public key in any supported format, and returns the raw HSS public key.
pub fn read_public_key(path: &Path) -> anyhow::Result<Vec<u8>> {
    let read_key = || anyhow::Ok(decode_public_key(&read_small_file(path)?)?);
    read_key().with_context(|| format!("public key {}", path.display()))
}

/// Reads a key or a signature, and refuses a file that is too long for either.
pub fn read_small_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_SMALL_FILE_LEN + 1).read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() as u64 <= MAX_SMALL_FILE_LEN,
        "the file is longer than {MAX_SMALL_FILE_LEN} bytes"
    );
    Ok(bytes)
}

/// Formats `bytes` as a C array named after `key`.
pub fn format_c_array(key: &str, bytes: &[u8]) -> String {
    let name = key.replace(|character: char| !character.is_ascii_alphanumeric(), "_");
    let format_line = |line: &[u8]| {
        format!("   {}\n", line.iter().map(|byte| format!(" 0x{byte:02x},")).collect::<String>())
    };
    let lines: String = bytes.chunks(12).map(format_line).collect();
    format!(
        "static const unsigned char leafsign_{name}_public_key[{}] = {{\n{lines}}};\n",
        bytes.len()
    )
}
