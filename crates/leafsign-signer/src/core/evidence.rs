//! What the signer knows about the ledger's history, and the part of it that survives a restart.

use leafsign_protocol::signer::{MarkTag, TaggedMark};
use leafsign_protocol::{Appended, Epoch, Mark};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// Names the format of the saved state; the last byte is its version.
const FORMAT_TAG: &[u8; 16] = b"leafsign-signer\x01";
const CHECKSUM_LEN: usize = 32;

/// The evidence that a signer keeps on disk. It holds no secret, and losing it is safe: it only
/// lets `leafsign recover` detect more false assertions.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct SavedState {
    /// The highest committed mark seen.
    pub mark: Option<Mark>,
    /// The latest wall time at which `mark` was raised.
    pub mark_time_ms: u64,
    /// The epoch of the latest restore heard of.
    pub last_restore: Option<Epoch>,
    /// The highest mark that came with a tag. It ends the encoding, where release 0.4.0 ignores it.
    #[serde(skip)]
    pub tagged_mark: Option<TaggedMark>,
}

/// Why bytes are not a [`SavedState`].
#[derive(Debug, Eq, PartialEq, thiserror::Error)]
pub enum SavedStateError {
    #[error("the checksum does not match the contents")]
    Checksum,
    #[error("the contents are not in format version 1")]
    Format,
    #[error("the contents are from a cluster with another certificate authority")]
    OtherCluster,
}

fn hash_authority(authority: &str) -> [u8; 16] {
    *Sha256::digest(authority).first_chunk().expect("a digest has 32 bytes")
}

impl SavedState {
    /// Returns the format tag, the fields, a hash of `authority` and the SHA-256 of those. `authority` is the
    /// public key of the cluster's certificate authority, and identifies the cluster.
    pub fn encode(&self, authority: &str) -> Vec<u8> {
        let fields =
            leafsign_protocol::encode(&(self, Some(hash_authority(authority)), self.tagged_mark));
        let mut bytes = [FORMAT_TAG, &fields[..]].concat();
        bytes.extend_from_slice(&Sha256::digest(&bytes));
        bytes
    }

    /// Reverses [`Self::encode`]. A state of release 0.3.0 or earlier names no authority, and is
    /// accepted, since it may be the only evidence of a rollback.
    pub fn decode(bytes: &[u8], authority: &str) -> Result<Self, SavedStateError> {
        let (contents, _) = bytes
            .split_last_chunk::<CHECKSUM_LEN>()
            .filter(|(contents, checksum)| Sha256::digest(contents)[..] == checksum[..])
            .ok_or(SavedStateError::Checksum)?;
        let fields = contents.strip_prefix(FORMAT_TAG).ok_or(SavedStateError::Format)?;
        let (state, Appended(saved_authority), Appended(tagged_mark)): (
            Self,
            Appended<Option<[u8; 16]>>,
            _,
        ) = leafsign_protocol::decode(fields).map_err(|_| SavedStateError::Format)?;
        match saved_authority.is_none_or(|saved| saved == hash_authority(authority)) {
            true => Ok(Self { tagged_mark, ..state }),
            false => Err(SavedStateError::OtherCluster),
        }
    }
}

#[derive(Clone, Debug)]
pub(super) struct ObservedMarks {
    pub saved: SavedState,
}

/// Proof that the signer's mark is at or past the entry of a reply; a `Binding` requires one.
pub(super) struct MarkRaised(());

impl ObservedMarks {
    /// Raises the mark to `mark`, which a replica returned for a message that carried `sent_mark`.
    /// Returns `None` if the reply must be ignored.
    ///
    /// Within an epoch, committed entries form one chain. A later epoch has been checked only
    /// against `sent_mark`, so adopting its mark over a newer own mark would erase the evidence of
    /// a rollback.
    pub fn raise_mark(
        &mut self,
        wall_time_ms: u64,
        mark: Mark,
        tag: Option<MarkTag>,
        sent_mark: Option<Mark>,
    ) -> Option<MarkRaised> {
        let own_mark = self.saved.mark;
        let is_continuation = own_mark.is_none_or(|own| {
            own.epoch() == mark.epoch() || (own.epoch() < mark.epoch() && sent_mark == own_mark)
        });
        if !is_continuation {
            return None;
        }
        if own_mark.is_none_or(|own| own.position < mark.position) {
            self.saved.mark = Some(mark);
            self.saved.mark_time_ms = self.saved.mark_time_ms.max(wall_time_ms);
        }
        if let Some(tag) = tag
            && self.saved.tagged_mark.is_none_or(|own| own.mark.position < mark.position)
        {
            self.saved.tagged_mark = Some(TaggedMark { mark, tag });
        }
        Some(MarkRaised(()))
    }
}
