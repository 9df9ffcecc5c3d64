//! Limits the writes of a cold start to what the stores showed before its request arrived (H13).
//!
//! A memory snapshot can resume an attempt at any step, with its unsent writes, and without a clock gap.
//! So no check before a write can show that the attempt is current, and only the write's condition can.
//! An attempt that finds anything else ends. Only a command that still runs then starts another one.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use leafsign_protocol::is_mutant;

use super::content::{Content, ObjectAddress, WrittenObject, are_bytes_equal};
use super::head::Head;
use crate::timing::{HEAD_IDLE_TIMEOUT, STEP_TIMEOUT};

/// By the other copy's own clock, how far a take-over follows that copy's marks: from its last idle
/// entry to the end of the claim.
const MAX_TAKE_OVER_MS: u64 = HEAD_IDLE_TIMEOUT.saturating_add(STEP_TIMEOUT).as_millis() as u64;

#[derive(Clone, Debug, Default)]
pub struct WriteGuard {
    /// The objects that existed at their last observation before the request.
    known: BTreeMap<ObjectAddress, (Content, Bytes)>,
    /// The attempt's latest write of each object.
    written: BTreeMap<ObjectAddress, Arc<WrittenObject>>,
    takes_over: bool,
    /// For the next placeholder. The caller renews it at each step.
    pub nonce: u64,
    refused_address: Option<ObjectAddress>,
}

impl WriteGuard {
    pub(super) fn new(known: BTreeMap<ObjectAddress, (Content, Bytes)>, takes_over: bool) -> Self {
        Self { known, takes_over, ..Self::default() }
    }

    /// Returns an object that the attempt needs, and may never write.
    pub fn find_refused_address(&self) -> Option<&ObjectAddress> {
        self.refused_address.as_ref()
    }

    /// Returns whether `object` may replace the existing `content` with `bytes`, and records the result.
    pub(super) fn admit_write(
        &mut self,
        address: &ObjectAddress,
        (content, bytes): (&Content, &[u8]),
        object: &Arc<WrittenObject>,
    ) -> bool {
        let is_known = match (self.known.get(address), content) {
            (Some((Content::Head(known), _)), Content::Head(head)) => {
                self.is_known_head(known, head)
            }
            (Some((_, known_bytes)), _) => are_bytes_equal(known_bytes, bytes),
            (None, _) => false,
        };
        let is_own = || self.written.get(address).is_some_and(|it| it.get_bytes() == bytes);
        let is_admitted = self.refused_address.is_none()
            && (is_known || is_own() || is_mutant!(ClaimsChangedObjects));
        if is_admitted {
            self.written.insert(address.clone(), object.clone());
        } else {
            self.refused_address.get_or_insert_with(|| address.clone());
        }
        is_admitted
    }

    /// A vote changes a head without a commit, so only the mark counts.
    fn is_known_head(&self, known: &Head, head: &Head) -> bool {
        let [known_ballot, ballot] = [known, head].map(|it| Some(it.mark?.position.ballot()));
        let is_same_run = ballot == known_ballot
            && head.marked_at_ms.abs_diff(known.marked_at_ms) <= MAX_TAKE_OVER_MS;
        head.id == known.id && (head.mark == known.mark || (self.takes_over && is_same_run))
    }
}
