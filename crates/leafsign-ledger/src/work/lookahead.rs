//! What the applier does for a task before its turn: it keeps a decoded entry, and starts the disk reads
//! for the requests of an entry or of a lookup. None of it changes a result.

use super::applier::{Applier, ApplyTask};
use super::decoded_entries::DecodedEntry;
use crate::ReplicaError;
use crate::state::{Decision, SignItem, Verdict};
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
        let items = decoded.batch.decisions.iter().flat_map(|decision| match decision {
            Decision::Sign(batch) => batch.items.as_slice(),
            _ => &[],
        });
        self.start_lookups(items.filter(|item| item.verdict.get_new_leaf().is_some()))?;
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
