//! The batches that another thread has decoded while their entries were being committed.

use std::collections::BTreeMap;

use leafsign_protocol::Mark;

use crate::ReplicaError;
use crate::consensus::Entry;
use crate::state::Batch;
use crate::storage::TermHasher;

/// The encoded bytes of the entries. Their batches take about 2.5 times as much.
const MAX_DECODED_LEN: usize = 4 << 20;
/// What an entry counts as at least.
const MIN_ENTRY_LEN: usize = 1 << 10;

pub struct DecodedEntry {
    pub(super) mark: Mark,
    pub(super) batch: Batch,
    /// Its share of [`MAX_DECODED_LEN`].
    len: usize,
}

/// By index. They need not be committed, so only an equal mark selects one.
#[derive(Default)]
pub(super) struct DecodedEntries {
    entries: BTreeMap<u64, DecodedEntry>,
    len: usize,
}

impl DecodedEntry {
    /// Returns `None` for an entry without a valid batch. The applier reports that once it is committed.
    pub fn decode(entry: &Entry, max_version: u32, hasher: &TermHasher) -> Option<Self> {
        let batch = decode_batch(entry, max_version, hasher).ok()??;
        Some(Self { mark: entry.mark, batch, len: entry.bytes.len().max(MIN_ENTRY_LEN) })
    }
}

impl DecodedEntries {
    pub fn has_room(&self) -> bool {
        self.len < MAX_DECODED_LEN
    }

    pub fn insert_entry(&mut self, decoded: DecodedEntry) {
        self.len += decoded.len;
        let replaced = self.entries.insert(decoded.mark.position.index, decoded);
        self.len -= replaced.map_or(0, |it| it.len);
    }

    /// Returns the batch of `entry` if it is valid, and keeps it even without room.
    pub fn load_batch(
        &mut self,
        entry: &Entry,
        max_version: u32,
        hasher: &TermHasher,
    ) -> Option<&Batch> {
        let index = entry.mark.position.index;
        if self.entries.get(&index).is_none_or(|decoded| decoded.mark != entry.mark) {
            self.insert_entry(DecodedEntry::decode(entry, max_version, hasher)?);
        }
        Some(&self.entries[&index].batch)
    }

    /// Returns the batch of `entry`, and removes those up to its index.
    pub fn take_batch(
        &mut self,
        entry: &Entry,
        max_version: u32,
        hasher: &TermHasher,
    ) -> Result<Option<Batch>, ReplicaError> {
        let reached = self.entries.extract_if(..=entry.mark.position.index, |_, _| true);
        let reached = reached.inspect(|(_, decoded)| self.len -= decoded.len).last();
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
        let mut entries = DecodedEntries::default();
        [&first, &replaced].into_iter().for_each(|entry| entries.insert_entry(decode(entry)));
        let batch = entries.take_batch(&committed, CLUSTER_VERSION, &hasher).unwrap().unwrap();
        assert_eq!((batch.wall_time_ms, entries.entries.len(), entries.len), (3, 0, 0));
    }
}
