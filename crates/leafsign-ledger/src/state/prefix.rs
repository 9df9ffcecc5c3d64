//! What the state knows of the archive's unanchored prefix: its length, and one digest of the hashes
//! of all its blocks (journal/archive-verification.md).

use super::check::{ApplyError, CheckFailure, ensure};
use super::decision::PrefixAnchoring;
use super::records::Records;
use super::{Header, Key, KeyIndex, LedgerState};

#[cfg(feature = "simulation")]
thread_local! {
    /// Makes the states of this thread append without anchors until cluster version 5. No replica runs
    /// below version 4, so a simulation has no other way to fill a prefix.
    pub static DELAYS_ANCHORS: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

impl Header {
    /// Returns whether the next entry's records get anchors.
    pub fn has_anchors(&self) -> bool {
        #[cfg(feature = "simulation")]
        if DELAYS_ANCHORS.get() {
            return self.has_version_5();
        }
        self.has_version_4()
    }
}

impl LedgerState {
    pub(super) fn has_anchors(&self) -> bool {
        self.header.has_anchors()
    }

    /// Returns the length of the prefix that needs a verification, or 0. A prefix that ends before the
    /// first key, as in each cluster that started at version 4, has no binding and no tree.
    pub fn get_verifiable_prefix_len(&self) -> u64 {
        match self.keys.get(0) {
            Some(key) if self.is_key_in_prefix(key) => self.unanchored_archive_len,
            _ => 0,
        }
    }

    /// Returns whether the key was created before cluster version 4. No other key has a record there.
    pub fn is_key_in_prefix(&self, key: &Key) -> bool {
        key.identity.top_summary_offset < self.unanchored_archive_len
    }

    /// Returns whether a lookup for this key could miss a binding, or find another history's.
    pub fn is_lookup_unverified(&self, key_index: KeyIndex, records: &Records<'_>) -> bool {
        matches!(records, Records::Archive(archive)
            if self.keys.get(key_index.0 as usize).is_some_and(|key| self.is_key_in_prefix(key))
                && !archive.is_prefix_verified())
            && !leafsign_protocol::is_mutant!(TrustsUnverifiedPrefix)
    }

    /// Returns whether the prefix still grows, and the record at `offset`, at which a lookup has failed,
    /// is valid. It then contradicts an index or a checksum, either of which can be the wrong one.
    pub(super) fn is_misplaced_before_prefix_end(
        &self,
        offset: u64,
        records: &Records<'_>,
    ) -> bool {
        !self.has_anchors()
            && matches!(records, Records::Archive(archive) if archive.create_reader().is_unanchored(offset))
    }

    /// Only an operator replaces an anchor.
    pub fn can_anchor_prefix(&self, anchoring: &PrefixAnchoring) -> bool {
        anchoring.replaced == self.prefix_anchor
            && anchoring.replaced != Some(anchoring.get_anchor())
            && (anchoring.replaced.is_none() || anchoring.accepted_failure.is_some())
    }

    pub(super) fn anchor_prefix(
        &mut self,
        anchoring: PrefixAnchoring,
        records: &mut Records<'_>,
    ) -> Result<(), ApplyError> {
        ensure(self.can_anchor_prefix(&anchoring), CheckFailure::DuplicateSubject)?;
        self.prefix_anchor = Some(anchoring.get_anchor());
        if let Some(failure) = anchoring.accepted_failure {
            let prefix_len = self.unanchored_archive_len;
            let action =
                format!("accept the archive's first {prefix_len} bytes, although {failure}");
            self.record_action("operator".into(), action, records)?;
        }
        Ok(())
    }
}
