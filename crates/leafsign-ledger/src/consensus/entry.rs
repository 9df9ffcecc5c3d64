//! A log entry, whose bytes are the same on every disk and link.
//!
//! The bytes are a 16-byte hash, a postcard header and the payload. The hash covers the previous
//! entry's hash and all bytes after itself.

use std::sync::Arc;

use bytes::Bytes;
use leafsign_protocol::{Ballot, DecodeError, LogPosition, Mark, Slot};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::members::Members;

const HASH_BYTES: usize = 16;
/// Starts the payload that logs an incarnation (H9). Any other payload starts with a cluster
/// version, and this is the encoding of `u32::MAX`.
const INCARNATION_TAG: &[u8] = &[0xff, 0xff, 0xff, 0xff, 0x0f];

#[derive(Clone, Debug)]
pub struct Entry {
    pub mark: Mark,
    /// The count of entries that the leader knew to be committed.
    pub commit_count: u64,
    /// The voters from this entry on.
    pub members: Option<Arc<Members>>,
    pub bytes: Bytes,
    payload_offset: usize,
}

#[derive(Serialize, Deserialize)]
struct Header {
    position: LogPosition,
    commit_count: u64,
    members: Option<Arc<Members>>,
}

impl Entry {
    pub fn new(
        previous: Option<Mark>,
        Ballot { term, leader }: Ballot,
        commit_count: u64,
        members: Option<Members>,
        payload: &[u8],
    ) -> Self {
        let index = previous.map_or(0, |mark| mark.position.index + 1);
        let position = LogPosition { term, leader, index };
        let header = Header { position, commit_count, members: members.map(Arc::new) };
        let header = leafsign_protocol::encode(&header);
        let mut bytes = [&[0; HASH_BYTES][..], &header, payload].concat();
        let hash = compute_hash(previous, &bytes);
        bytes[..HASH_BYTES].copy_from_slice(&hash);
        Self::parse(bytes.into()).expect("an entry that was just encoded parses")
    }

    /// Reads the header. Only [`Self::follows`] checks the hash.
    pub fn parse(bytes: Bytes) -> Result<Self, DecodeError> {
        let ((hash, header), payload): (([u8; HASH_BYTES], Header), _) =
            postcard::take_from_bytes(&bytes)?;
        Ok(Self {
            mark: Mark { position: header.position, hash },
            commit_count: header.commit_count,
            members: header.members,
            payload_offset: bytes.len() - payload.len(),
            bytes,
        })
    }

    /// Returns whether this entry is intact, and is the successor of `previous`.
    pub fn follows(&self, previous: Option<Mark>) -> bool {
        self.mark.position.index == previous.map_or(0, |mark| mark.position.index + 1)
            && self.mark.hash == compute_hash(previous, &self.bytes)
    }

    /// Returns the payload, which is empty in the entries that Raft itself appends.
    pub fn get_payload(&self) -> &[u8] {
        let payload = &self.bytes[self.payload_offset..];
        if payload.starts_with(INCARNATION_TAG) { &[] } else { payload }
    }

    /// Returns the slot and the nonce of the incarnation that this entry logs.
    pub(super) fn find_incarnation(&self) -> Option<(Slot, u64)> {
        let fields = self.bytes[self.payload_offset..].strip_prefix(INCARNATION_TAG)?;
        leafsign_protocol::decode(fields).ok()
    }
}

pub(super) fn encode_incarnation(slot: Slot, nonce: u64) -> Vec<u8> {
    [INCARNATION_TAG, &leafsign_protocol::encode(&(slot, nonce))].concat()
}

fn compute_hash(previous: Option<Mark>, bytes: &[u8]) -> [u8; HASH_BYTES] {
    let previous_hash = previous.map(|mark| mark.hash).unwrap_or_default();
    let digest = Sha256::new_with_prefix(previous_hash).chain_update(&bytes[HASH_BYTES..]);
    *digest.finalize().first_chunk().expect("SHA-256 has more than 16 bytes")
}
