//! How an append reaches a follower: directly, or through another one in its region.

use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::{Ballot, Mark, Slot};
use serde::{Deserialize, Serialize};

use super::Message;

/// The fields of [`Message::Append`], for the forwarder and for `receivers`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SharedAppend {
    pub ballot: Ballot,
    pub stream: u64,
    pub previous: Option<Mark>,
    pub entries: Vec<Bytes>,
    pub unmarked_count: u64,
    /// With the number of each one's stream.
    pub receivers: Vec<(Slot, u64)>,
}

/// How the leader's appends reach one follower.
#[derive(Clone, Copy, Debug)]
pub(super) enum Route {
    Direct { retry_at: Duration },
    Forwarded(Forwarding),
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Forwarding {
    pub forwarder: Slot,
    /// Those of the forwarder and the receiver. A restart of either shows a gap.
    pub streams: [u64; 2],
    /// Both must have this many entries by this time, since one of them had them a timeout earlier.
    pub goal: (u64, Duration),
}

impl Route {
    pub fn find_forwarder(&self) -> Option<Slot> {
        match self {
            Self::Direct { .. } => None,
            Self::Forwarded(forwarding) => Some(forwarding.forwarder),
        }
    }
}

impl SharedAppend {
    /// Returns a plain append if there is no receiver.
    pub(super) fn into_message(self) -> Message {
        match self.receivers.is_empty() {
            true => self.into_append(),
            false => Message::SharedAppend(Box::new(self)),
        }
    }

    pub(super) fn into_append(self) -> Message {
        let Self { ballot, stream, previous, entries, unmarked_count, .. } = self;
        Message::Append { ballot, stream, previous, entries, unmarked_count }
    }
}
