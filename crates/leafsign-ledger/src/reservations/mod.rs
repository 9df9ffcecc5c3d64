//! The reservation stores: the state that no snapshot or restore of the cluster rolls back.
//!
//! Each store holds a copy of the [`StoreRecord`] of ceilings, and each slot has a [`Head`] in one store.
//! Both change only by compare-and-swap. docs/internals/safety.md has the rules.
//!
//! | type | job |
//! |---|---|
//! | [`Objects`] | the last observation of each object, and the requests for the driver |
//! | [`WriteGuard`] | limits the writes of a cold start, which a memory snapshot can resume |
//! | [`HeadWriter`] | writes this slot's head, and constructs [`StoredHead`] |
//! | [`HeadProxy`] | writes the heads of absent slots |
//! | [`HeadSearch`], [`HeadMover`] | finds a head through its [`HeadRedirect`]s; transfers it to another store |
//! | [`RecordSet`], [`RecordWrite`] | classifies the stores' records; brings them up to one value |
//! | [`SealWrite`] | adds the proof of a rollback to the records |
//! | [`StoreMembership`], [`Enrolment`] | which stores a write needs; gives a store its identity |
//! | [`StorePlacement`], [`StoreChange`] | which stores a ledger uses; its steps to others |

mod ceiling_id;
mod commit_gaps;
mod content;
mod enrolment;
mod envelope;
mod head;
mod head_mover;
mod head_proxy;
mod head_redirect;
mod head_transfer;
mod head_writer;
mod lineage;
mod membership;
mod objects;
mod placeholder;
mod placement;
mod record;
mod record_set;
mod record_write;
mod recorded_controls;
mod recorded_keys;
mod replica_layout;
mod seal;
mod seal_write;
mod store_change;
mod store_id;
#[cfg(test)]
pub(crate) mod tests;
mod write_guard;

pub use leafsign_store::ObjectName;

pub use self::ceiling_id::{CeilingId, SeedId};
pub use self::commit_gaps::{CommitGap, CommitGaps, RecordedGaps};
pub use self::enrolment::{Enrolment, EnrolmentError};
pub use self::head::Head;
pub use self::head_mover::{HeadMover, MoveContext};
pub use self::head_proxy::HeadProxy;
pub use self::head_redirect::HeadRedirect;
pub use self::head_transfer::{HeadLocation, HeadSearch, LocationState, advance_transfer};
pub use self::head_writer::{HeadEvent, HeadState, HeadUpdate, HeadWriter, StoredHead};
pub use self::lineage::{Format2Fields, Lineage, RecordedSeals, SkippedRange};
pub use self::membership::{
    MembershipRevision, StoreMember, StoreMembership, has_majority, list_member_urls,
};
pub use self::objects::{
    Content, Object, ObjectAddress, Objects, StoreOperation, StoreRequest, StoreResponse,
    StoreResult, WrittenObject, are_bytes_equal,
};
pub use self::placement::{
    MAX_STORE_COUNT, MoveStep, StoreChange, StoreCommandState, StoreLayout, StoreMove,
    StorePlacement, Version4Placement, resolve_url,
};
pub use self::record::{RecordFormat, RecordedMark, RecordedTerm, StoreRecord};
pub use self::record_set::{RecordSet, RecordState};
pub use self::record_write::RecordWrite;
pub use self::recorded_controls::{RecordedControls, Revision};
pub use self::recorded_keys::{RecordedKey, RecordedKeys, RecordedSectors};
pub use self::seal::Seal;
pub use self::seal_write::SealWrite;
pub use self::store_id::{compute_store_id, compute_store_ids};
pub use self::write_guard::WriteGuard;
