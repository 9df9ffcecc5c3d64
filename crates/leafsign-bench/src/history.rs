//! The history file: what one load generator sent and received.
//!
//! A file is [`MAGIC`], the format version, a [`Header`], and blocks of [`Event`]s up to an empty
//! block. The header and each block are postcard behind a length and a CRC-32. A request takes
//! about 35 bytes, plus its bottom LMS signature if that is kept.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::signature::{compute_fingerprint, split_signature};

pub const MAGIC: &[u8; 16] = b"leafsign-history";
pub const VERSION: u32 = 1;
/// See [`derive_message`]. The ID alone gives the message, so an audit record can be checked by itself.
pub const MANIFEST_MARKER: &str = "+manifests";
const BLOCK_EVENT_COUNT: usize = 1024;
const MAX_BLOCK_LEN: u32 = 64 << 20;

/// The properties of one run. Events refer to endpoints, keys and teams by index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    /// Histories with the same label, such as a region's, are reported together.
    pub label: String,
    pub id_prefix: String,
    /// Unix time in microseconds of the end of the warm-up; events count from it.
    pub start_time_us: i64,
    /// Probes are sent to signers that are expected to fail; they count only in the checks.
    pub is_probe: bool,
    pub endpoints: Vec<String>,
    pub keys: Vec<KeyInfo>,
    pub teams: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyInfo {
    pub name: String,
    pub public_key: Vec<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// The next entry of the table that [`SignedReply::chain`] indexes.
    Chain {
        key: u32,
        bytes: Bytes,
    },
    Request(Request, Outcome),
    Status(StatusSample),
    /// Load was offered for this long.
    End {
        duration_us: i64,
    },
}

/// One call of the client, with all its attempts. A later retry is another `Request`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// Gives the request's name and the message; see [`format_request_id`] and [`derive_message`].
    pub sequence: u64,
    pub team: u32,
    pub key: u32,
    pub scheduled_us: i64,
    /// From the scheduled time to the result.
    pub latency_us: u32,
    pub attempts: Vec<Attempt>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub endpoint: u16,
    /// From the scheduled time to the start of the attempt.
    pub delay_us: u32,
    pub duration_us: u32,
    /// The HTTP status, or 0 after a timeout or a connection error.
    pub status: u16,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    Signed(SignedReply),
    /// The reply was a success, but its signature is malformed or does not verify.
    Invalid(Bytes),
    Failed(String),
}

/// A signature that the load generator verified.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedReply {
    pub chain: u32,
    /// Index of the leaf within the bottom tree.
    pub leaf: u32,
    /// Of the bottom LMS signature and the message.
    pub fingerprint: [u8; 8],
    pub bottom_signature: Option<Bytes>,
}

/// One reading of a key's counters, which took effect between `start_us` and `end_us`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StatusSample {
    pub key: u32,
    pub start_us: i64,
    pub end_us: i64,
    pub capacity: u64,
    pub spent: u64,
    pub skipped: u64,
    pub leased: u64,
    pub remaining: u64,
}

/// Returns the name of a request, which is its ID unless the signer derives that from the message.
pub fn format_request_id(id_prefix: &str, sequence: u64) -> String {
    format!("{id_prefix}-{sequence}")
}

/// Returns the message of a request: a digest, as a build pipeline sends. If the ID contains
/// [`MANIFEST_MARKER`], one message in ten is instead a manifest of 1 to 8 KiB.
pub fn derive_message(request_id: &str) -> Bytes {
    let digest = Sha256::digest(request_id);
    let is_manifest = digest[0].is_multiple_of(10) && request_id.contains(MANIFEST_MARKER);
    digest.repeat(if is_manifest { usize::from(digest[1]).max(32) } else { 1 }).into()
}

pub struct HistoryWriter {
    file: File,
    header: Header,
    keep_interval: u64,
    chains: HashMap<(u32, Bytes), u32>,
    block: Vec<Event>,
}

impl HistoryWriter {
    /// Creates `path`. It keeps the whole signature of every `keep_interval`-th request ID, and
    /// the first of each tree.
    pub fn create(path: &Path, header: Header, keep_interval: u64) -> Result<Self> {
        let mut file =
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        file.write_all(MAGIC)?;
        file.write_all(&VERSION.to_be_bytes())?;
        write_block(&mut file, &header)?;
        Ok(Self { file, header, keep_interval, chains: HashMap::new(), block: Vec::new() })
    }

    /// Records a request whose signature the caller has verified.
    pub fn write_signature(&mut self, request: Request, signature: &Bytes) -> Result<()> {
        let public_key = &self.header.keys[request.key as usize].public_key;
        let Some(split) = split_signature(public_key, signature) else {
            return self.write_event(Event::Request(request, Outcome::Invalid(signature.clone())));
        };
        let message = derive_message(&format_request_id(&self.header.id_prefix, request.sequence));
        let mut is_kept = request.sequence.is_multiple_of(self.keep_interval);
        let chain_count = self.chains.len() as u32;
        let chain_bytes = signature.slice_ref(split.chain.bytes);
        let chain = self.chains.get(&(request.key, chain_bytes)).copied().unwrap_or_else(|| {
            // A copy, so that the table does not keep the connection's receive buffer alive.
            let bytes = Bytes::copy_from_slice(split.chain.bytes);
            self.chains.insert((request.key, bytes.clone()), chain_count);
            self.block.push(Event::Chain { key: request.key, bytes });
            is_kept = true;
            chain_count
        });
        let reply = SignedReply {
            chain,
            leaf: split.bottom_leaf.index,
            fingerprint: compute_fingerprint(split.bottom_signature, &message).to_be_bytes(),
            bottom_signature: is_kept.then(|| signature.slice_ref(split.bottom_signature)),
        };
        self.write_event(Event::Request(request, Outcome::Signed(reply)))
    }

    pub fn write_event(&mut self, event: Event) -> Result<()> {
        self.block.push(event);
        if self.block.len() >= BLOCK_EVENT_COUNT {
            self.flush_block()?;
        }
        Ok(())
    }

    /// Writes the end marker, without which readers refuse the file.
    pub fn finish(mut self, duration_us: i64) -> Result<()> {
        self.block.push(Event::End { duration_us });
        self.flush_block()?;
        self.flush_block()
    }

    fn flush_block(&mut self) -> Result<()> {
        write_block(&mut self.file, &self.block).context("cannot write the history")?;
        self.block.clear();
        Ok(())
    }
}

pub struct HistoryReader {
    pub header: Header,
    path: PathBuf,
    input: BufReader<File>,
}

impl HistoryReader {
    pub fn open(path: &Path) -> Result<Self> {
        let open_file = || {
            let mut input = BufReader::new(File::open(path)?);
            ensure!(read_array(&mut input).ok() == Some(*MAGIC), "it is not a leafsign history");
            let version = u32::from_be_bytes(read_array(&mut input)?);
            ensure!(version == VERSION, "its format version is {version}, expected {VERSION}");
            Ok(Self { header: read_block(&mut input)?, path: path.to_owned(), input })
        };
        open_file().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Returns the next events, or `None` at the end marker.
    pub fn read_events(&mut self) -> Result<Option<Vec<Event>>> {
        let events: Vec<Event> = read_block(&mut self.input)
            .with_context(|| format!("{} is truncated or corrupt", self.path.display()))?;
        Ok((!events.is_empty()).then_some(events))
    }
}

fn write_block(output: &mut impl Write, value: &impl Serialize) -> Result<()> {
    let payload = postcard::to_stdvec(value)?;
    output.write_all(&u32::try_from(payload.len())?.to_be_bytes())?;
    output.write_all(&crc32fast::hash(&payload).to_be_bytes())?;
    Ok(output.write_all(&payload)?)
}

fn read_block<T: DeserializeOwned>(input: &mut impl Read) -> Result<T> {
    let len = u32::from_be_bytes(read_array(input)?);
    let checksum = u32::from_be_bytes(read_array(input)?);
    ensure!(len <= MAX_BLOCK_LEN, "a block of {len} bytes exceeds the limit of {MAX_BLOCK_LEN}");
    let mut payload = vec![0; len as usize];
    input.read_exact(&mut payload)?;
    ensure!(crc32fast::hash(&payload) == checksum, "a block does not match its checksum");
    Ok(postcard::from_bytes(&payload)?)
}

fn read_array<const N: usize>(input: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    input.read_exact(&mut bytes)?;
    Ok(bytes)
}
