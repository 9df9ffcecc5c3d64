//! The only authority to use a one-time key.

use leafsign_protocol::signer::{BoundLeaf, SignRequest, SignResult};
use leafsign_protocol::{MessageDigest, Refusal, is_mutant};

use super::evidence::MarkRaised;

/// Signature inputs that a ledger majority has committed: this leaf signs this message, forever.
///
/// It fixes every input of the signature, so a copy, as in a memory snapshot, can only produce the
/// same bytes.
#[derive(Clone, Debug)]
pub struct Binding {
    leaf: BoundLeaf,
    message_digest: MessageDigest,
}

impl Binding {
    /// Returns the ledger's answer to `request`, or `None` if `result` answers another request.
    ///
    /// A clone of this signer uses the same sequence numbers for other requests, so only the echoed
    /// request, equal in every field, ties a result to a waiting message.
    pub(super) fn from_result(
        request: &SignRequest,
        result: &SignResult,
        _: &MarkRaised,
    ) -> Option<Result<Self, Refusal>> {
        let message_digest = request.message_digest;
        (result.request == *request || is_mutant!(MatchesBySequenceNumber))
            .then(|| result.result.clone().map(|leaf| Self { leaf, message_digest }))
    }

    pub fn get_leaf(&self) -> BoundLeaf {
        self.leaf
    }

    pub fn get_message_digest(&self) -> MessageDigest {
        self.message_digest
    }
}
