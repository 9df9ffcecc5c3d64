//! A slot's head: the vote and the acknowledgement that no snapshot takes back.

use aws_lc_rs::hmac;
use bytes::Bytes;
use leafsign_protocol::{Ballot, Epoch, Mark, ReplicaId, Term};
use serde::{Deserialize, Serialize};

use super::envelope::{FormatError, decode_object, encode_object};

/// Heads have versions from 128 on, so that no record decodes as one.
const MIN_FORMAT_VERSION: u8 = 128;
/// It has the same fields, but release 0.3.0 cannot read it, and so cannot vote with this head.
const FORMAT_VERSION: u8 = 129;

/// Under one `id`, the vote only rises, and the mark moves only to an entry of the vote's ballot
/// whose log passes the old mark (H3).
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct Head {
    /// The epoch of the bootstrap, which identifies the cluster.
    pub origin: Epoch,
    /// The store that it was written to. A copy in another store counts as missing, since two heads
    /// with one `id` would be one voter with two memories.
    pub store_id: u64,
    /// The slot's Raft ID. It lasts as long as the head, whichever process writes it.
    pub id: ReplicaId,
    pub vote: Ballot,
    pub mark: Option<Mark>,
    /// Wall time at which `mark` last moved.
    pub marked_at_ms: u64,
    /// Each write increments it, so that no content, and no version derived from one, repeats.
    pub counter: u64,
}

impl Head {
    /// Returns whether a cold start has raised the vote to an epoch of which it holds no entry.
    pub fn is_claimed(&self) -> bool {
        let Term { epoch, number } = self.vote.term;
        number == 0 && epoch > self.mark.map(|mark| mark.epoch()).unwrap_or_default()
    }

    /// Asserts that `next`, which this process has derived from `self`, keeps the ID, and lowers neither
    /// the vote nor the mark (H3).
    pub fn check_successor(&self, next: &Self) {
        assert_eq!(next.id, self.id, "a write changes the head's ID");
        assert!(
            next.vote >= self.vote,
            "vote {:?} is below the head's vote {:?}",
            next.vote,
            self.vote
        );
        let [position, next_position] = [self, next].map(|head| Some(head.mark?.position));
        assert!(
            next_position >= position,
            "mark {next_position:?} is below the head's mark {position:?}"
        );
    }

    pub(super) fn encode(&self, key: &hmac::Key) -> Bytes {
        encode_object(FORMAT_VERSION, self, key)
    }

    pub(super) fn decode(bytes: &[u8], key: &hmac::Key) -> Result<Self, FormatError> {
        decode_object(MIN_FORMAT_VERSION..=FORMAT_VERSION, bytes, key)
    }
}
