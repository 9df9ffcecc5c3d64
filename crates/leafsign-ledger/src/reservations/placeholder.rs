//! The only object that a cold start writes where none exists (H13).
//!
//! An emptied store looks as it did before its first write, so a resumed snapshot can repeat a creation.
//! A placeholder counts as a missing object, but has a version that no other object has had.
//!
//! Earlier releases read it as a head that has never voted, or as the record of a store that is no member.

use leafsign_protocol::{Ballot, Epoch, ReplicaId, Slot};

use super::ObjectName;
use super::content::{Content, ObjectAddress};
use super::head::Head;
use super::membership::StoreMembership;
use super::record::StoreRecord;
use super::store_id::compute_store_id;

/// In place of the time of a mark.
const PLACEHOLDER_TIME_MS: u64 = u64::MAX;

/// It names its store and the cluster `origin`, as every object does.
pub(super) fn create_placeholder(address: &ObjectAddress, origin: Epoch, nonce: u64) -> Content {
    let store_id = compute_store_id(&address.url);
    match address.name {
        ObjectName::Head(slot) => Content::Head(Head {
            origin,
            store_id,
            id: ReplicaId { slot: Slot(slot), nonce },
            marked_at_ms: PLACEHOLDER_TIME_MS,
            ..Head::default()
        }),
        ObjectName::Record => {
            let record =
                StoreRecord { origin, store_id, nonce: nonce.max(1), ..StoreRecord::default() };
            let membership = StoreMembership::from_set_number(0, &[address.url.to_string()]);
            Content::Record(record.with_membership(&membership).into())
        }
    }
}

impl Content {
    /// Returns [`Content::Missing`] for a placeholder.
    pub fn hide_placeholder(self) -> Self {
        let is_placeholder = match &self {
            Self::Head(head) => {
                head.marked_at_ms == PLACEHOLDER_TIME_MS && head.vote == Ballot::default()
            }
            Self::Record(record) => record.owner == Epoch::default() && !record.is_member(),
            Self::Missing | Self::Redirect(_) | Self::Foreign(_) => false,
        };
        if is_placeholder { Self::Missing } else { self }
    }
}
