//! What applying entries means for the replica, beside the new state.

use compact_str::CompactString;
use leafsign_protocol::signer::{BoundLeaf, LeaseHint};
use leafsign_protocol::{FencingToken, MessageDigest, Refusal, RequestId, SessionId, Slot};

use super::decision::{Answer, Origin, StateDigest};
use super::login_results::LoginResult;

#[derive(Clone, Debug, Default)]
pub struct Effects {
    /// The slot whose proposals get `replies`.
    pub replying_slot: Option<Slot>,
    /// With the entry's index and the proposal's counter.
    pub replies: Vec<(u64, u64, Reply)>,
    pub needs_checkpoint: bool,
    /// With the slot of the leader that logged it.
    pub logged_digest: Option<(Slot, StateDigest)>,
    /// The last entry in which a change has failed its check.
    pub refused_change_index: Option<u64>,
    /// Whether the latest change has created its own credential, and has no answer yet.
    pub has_new_login: bool,
}

#[derive(Clone, Debug)]
pub enum Reply {
    SessionOpen {
        session_id: SessionId,
        fencing_token: FencingToken,
    },
    Signed {
        items: Vec<SignedItem>,
        leases: Vec<LeaseHint>,
    },
    /// Replaces the answer to a login whose token this entry has created.
    LoggedIn {
        operation_id: u128,
        result: Box<LoginResult>,
    },
    Answer(Answer),
}

/// A logged request and its result. Its origin compares it with the request that it proposed (I2).
#[derive(Clone, Debug)]
pub struct SignedItem {
    pub credential_id: u64,
    pub key_name: CompactString,
    pub request_id: RequestId,
    pub message_digest: MessageDigest,
    pub result: Result<BoundLeaf, Refusal>,
}

impl Effects {
    /// Returns whether any of `replies` is built from the state.
    pub fn needs_state(&self) -> bool {
        self.replies
            .iter()
            .any(|(.., reply)| matches!(reply, Reply::Answer(answer) if answer.needs_state()))
    }

    pub(super) fn needs_reply(&self, origin: Origin) -> bool {
        self.replying_slot == Some(origin.slot)
    }

    pub(super) fn add_reply(&mut self, index: u64, origin: Origin, reply: Reply) {
        if self.needs_reply(origin) {
            self.replies.push((index, origin.counter, reply));
        }
    }
}
