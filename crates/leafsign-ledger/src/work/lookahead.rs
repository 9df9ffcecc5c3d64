//! What the applier does for a task before its turn. None of it changes a result.
//!
//! Another thread decodes an entry while it is being committed. The disk reads for the requests of an
//! entry or of a lookup start as soon as the applier has them.

use std::collections::BTreeMap;

use leafsign_protocol::Mark;

use super::{Applier, ApplyTask};
use crate::ReplicaError;
use crate::consensus::Entry;
use crate::state::{Batch, Decision, SignItem, Verdict};

/// A full one takes about 150 KB.
const MAX_DECODED_COUNT: usize = 64;

pub struct DecodedEntry {
    mark: Mark,
    batch: Batch,
}

/// By index. They need not be committed, so only an equal mark selects one.
#[derive(Default)]
pub(super) struct DecodedEntries(BTreeMap<u64, DecodedEntry>);

impl DecodedEntry {
    /// Returns `None` for an entry without a valid batch. The applier reports that once it is committed.
    pub fn decode(entry: &Entry, max_version: u32) -> Option<Self> {
        let batch = Batch::decode(entry.get_payload(), max_version).ok()??;
        Some(Self { mark: entry.mark, batch })
    }
}

impl DecodedEntries {
    /// Returns the batch of `entry`, and removes those up to its index.
    pub fn take_batch(
        &mut self,
        entry: &Entry,
        max_version: u32,
    ) -> Result<Option<Batch>, ReplicaError> {
        let reached = self.0.extract_if(..=entry.mark.position.index, |_, _| true).last();
        match reached.filter(|(_, decoded)| decoded.mark == entry.mark) {
            Some((_, decoded)) => Ok(Some(decoded.batch)),
            None => Batch::decode(entry.get_payload(), max_version),
        }
    }
}

impl Applier {
    pub fn get_max_version(&self) -> u32 {
        self.max_version
    }

    /// Returns whether even a short entry is worth an [`Self::add_decoded_entry`].
    pub fn expects_reads(&mut self) -> bool {
        self.archive.expects_reads()
    }

    pub fn has_room_for_decoded_entry(&self) -> bool {
        self.decoded_entries.0.len() < MAX_DECODED_COUNT
    }

    pub fn add_decoded_entry(&mut self, decoded: DecodedEntry) -> Result<(), ReplicaError> {
        let index = decoded.mark.position.index;
        if index < self.state.history.get_next_index() {
            return Ok(());
        }
        let items = decoded.batch.decisions.iter().flat_map(|decision| match decision {
            Decision::Sign(batch) => batch.items.as_slice(),
            _ => &[],
        });
        self.start_lookups(items.filter(|item| item.verdict.get_new_leaf().is_some()))?;
        self.decoded_entries.0.insert(index, decoded);
        Ok(())
    }

    /// Call it for a task that waits behind others.
    pub fn start_reads(&mut self, task: &ApplyTask) -> Result<(), ReplicaError> {
        let ApplyTask::LookUp { batches, .. } = task else { return Ok(()) };
        let items = batches.iter().flat_map(|batch| &batch.items);
        self.start_lookups(items.filter(|item| !matches!(item.verdict, Verdict::Refuse(_))))
    }

    fn start_lookups<'a>(
        &mut self,
        items: impl Iterator<Item = &'a SignItem>,
    ) -> Result<(), ReplicaError> {
        if self.expects_reads() {
            self.state.start_lookups(items, &mut self.archive)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::Ballot;

    use super::*;
    use crate::state::CLUSTER_VERSION;

    fn create_entry(previous: Option<&Entry>, wall_time_ms: u64) -> Entry {
        let payload = Batch { wall_time_ms, ..Batch::default() }.encode();
        Entry::new(previous.map(|entry| entry.mark), Ballot::default(), 0, None, &payload)
    }

    #[test]
    fn ignores_the_batch_of_a_replaced_entry() {
        let first = create_entry(None, 1);
        let [replaced, committed] = [2, 3].map(|time_ms| create_entry(Some(&first), time_ms));
        let decode = |entry| DecodedEntry::decode(entry, CLUSTER_VERSION).unwrap();
        let mut entries = DecodedEntries([(0, decode(&first)), (1, decode(&replaced))].into());
        let batch = entries.take_batch(&committed, CLUSTER_VERSION).unwrap().unwrap();
        assert_eq!((batch.wall_time_ms, entries.0.len()), (3, 0));
    }
}
