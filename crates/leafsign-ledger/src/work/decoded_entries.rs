//! The batches that another thread has decoded while their entries were being committed.

use std::collections::BTreeMap;

use leafsign_protocol::Mark;

use crate::ReplicaError;
use crate::consensus::Entry;
use crate::state::Batch;
use crate::storage::TermHasher;

/// A full one takes about 150 KB.
const MAX_DECODED_COUNT: usize = 64;

pub struct DecodedEntry {
    pub(super) mark: Mark,
    pub(super) batch: Batch,
}

/// By index. They need not be committed, so only an equal mark selects one.
#[derive(Default)]
pub(super) struct DecodedEntries(BTreeMap<u64, DecodedEntry>);

impl DecodedEntry {
    /// Returns `None` for an entry without a valid batch. The applier reports that once it is committed.
    pub fn decode(entry: &Entry, max_version: u32, hasher: &TermHasher) -> Option<Self> {
        let batch = decode_batch(entry, max_version, hasher).ok()??;
        Some(Self { mark: entry.mark, batch })
    }
}

impl DecodedEntries {
    pub fn has_room(&self) -> bool {
        self.0.len() < MAX_DECODED_COUNT
    }

    pub fn insert_entry(&mut self, decoded: DecodedEntry) {
        self.0.insert(decoded.mark.position.index, decoded);
    }

    /// Returns the batch of `entry`, and removes those up to its index.
    pub fn take_batch(
        &mut self,
        entry: &Entry,
        max_version: u32,
        hasher: &TermHasher,
    ) -> Result<Option<Batch>, ReplicaError> {
        let reached = self.0.extract_if(..=entry.mark.position.index, |_, _| true).last();
        match reached.filter(|(_, decoded)| decoded.mark == entry.mark) {
            Some((_, decoded)) => Ok(Some(decoded.batch)),
            None => decode_batch(entry, max_version, hasher),
        }
    }
}

fn decode_batch(
    entry: &Entry,
    max_version: u32,
    hasher: &TermHasher,
) -> Result<Option<Batch>, ReplicaError> {
    let mut batch = Batch::decode(entry.get_payload(), max_version)?;
    batch.iter_mut().for_each(|batch| batch.hash_request_ids(hasher));
    Ok(batch)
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
        let hasher = TermHasher::new(&[0; 16]);
        let decode = |entry| DecodedEntry::decode(entry, CLUSTER_VERSION, &hasher).unwrap();
        let mut entries = DecodedEntries([(0, decode(&first)), (1, decode(&replaced))].into());
        let batch = entries.take_batch(&committed, CLUSTER_VERSION, &hasher).unwrap().unwrap();
        assert_eq!((batch.wall_time_ms, entries.0.len()), (3, 0));
    }
}
