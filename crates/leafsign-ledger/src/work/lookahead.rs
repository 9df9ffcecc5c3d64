//! What the applier does for a task before its turn: it keeps a decoded entry, and starts the disk reads
//! and the fetches for the requests of an entry or of a lookup. None of it changes a result.

use super::applier::{Applier, ApplyTask};
use super::decoded_entries::DecodedEntry;
use crate::ReplicaError;
use crate::state::{Batch, Decision, SignItem, Verdict};
use crate::storage::TermHasher;

/// An outdated value costs only time.
#[derive(Clone, Copy)]
pub struct DecoderSettings {
    /// Whether even a short entry is worth an [`Applier::add_decoded_entry`].
    pub expects_reads: bool,
    pub hasher: TermHasher,
}

impl Applier {
    pub fn get_max_version(&self) -> u32 {
        self.max_version
    }

    pub fn get_decoder_settings(&mut self) -> DecoderSettings {
        let expects_reads = self.archive.expects_reads();
        DecoderSettings { expects_reads, hasher: self.archive.get_term_hasher() }
    }

    pub fn has_room_for_decoded_entry(&self) -> bool {
        self.decoded_entries.has_room()
    }

    pub fn add_decoded_entry(&mut self, decoded: DecodedEntry) -> Result<(), ReplicaError> {
        if decoded.mark.position.index < self.state.history.get_next_index() {
            return Ok(());
        }
        self.start_lookups(list_bindings(&decoded.batch))?;
        self.decoded_entries.insert_entry(decoded);
        Ok(())
    }

    /// Call it for a task that waits behind others.
    pub fn start_reads(&mut self, task: &mut ApplyTask) -> Result<(), ReplicaError> {
        let ApplyTask::LookUp { batches, .. } = task else { return Ok(()) };
        if !self.archive.expects_reads() {
            return Ok(());
        }
        let hasher = self.archive.get_term_hasher();
        batches.iter_mut().for_each(|batch| batch.hash_request_ids(&hasher));
        let items = batches.iter().flat_map(|batch| &batch.items);
        self.start_lookups(items.filter(|item| !matches!(item.verdict, Verdict::Refuse(_))))
    }

    /// Makes the archive fetch what the checks of a waiting `task` will read. Otherwise each entry
    /// would take its own round trips. Call it for the waiting tasks in order.
    pub(super) fn demand_lookups(&mut self, task: &ApplyTask) -> Result<(), ReplicaError> {
        let ApplyTask::Apply(entries) = task else { return Ok(()) };
        let (hasher, demands) = (self.archive.get_term_hasher(), &mut self.entry_demands);
        for entry in entries {
            if !demands.has_room() {
                break;
            }
            let batch = self.decoded_entries.load_batch(entry, self.max_version, &hasher);
            let Some(bindings) = batch.map(list_bindings) else { continue };
            // Each kilobyte counts too, which bounds the memory of the decoded entries.
            demands.request_count += bindings.clone().count().max(1 + entry.bytes.len() / 1024);
            let index = entry.mark.position.index;
            if !demands.finished_indexes.contains(&index)
                && self.state.prepare_lookups(bindings, &mut self.archive)?
            {
                demands.finished_indexes.insert(index);
            }
        }
        Ok(())
    }

    fn start_lookups<'a>(
        &mut self,
        items: impl Iterator<Item = &'a SignItem> + Clone,
    ) -> Result<(), ReplicaError> {
        if self.archive.expects_reads() {
            self.state.start_lookups(items, &mut self.archive)?;
        }
        Ok(())
    }
}

/// Yields the items of `batch` that get a new leaf.
fn list_bindings(batch: &Batch) -> impl Iterator<Item = &SignItem> + Clone {
    let items = batch.decisions.iter().flat_map(|decision| match decision {
        Decision::Sign(batch) => batch.items.as_slice(),
        _ => &[],
    });
    items.filter(|item| item.verdict.get_new_leaf().is_some())
}
