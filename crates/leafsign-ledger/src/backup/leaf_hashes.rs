//! The leaf hashes that can be in a signature, and that the leader has not checked yet.
//!
//! The seed gives the hashes of a correct slice, and the archive has those of a checked faulty one. The
//! leader normally checks a slice before it signs, so a restore point has these objects only while the checks lag.

use leafsign_protocol::operator::{Checkpoint, OperatorRequest};
use leafsign_protocol::{TreeId, decode, encode};

use super::keys::decode_state;
use super::manifest::{SavedSlice, compute_hash};
use super::{Backup, RestorePoint, Result};
use crate::state::SliceId;
use crate::storage::Archive;

impl Backup {
    /// Gives the next restore point the slices of `checkpoint` that the latest one has. Returns the others, each
    /// with the request whose reply [`Self::write_slice`] takes.
    pub fn select_slices(
        &mut self,
        checkpoint: &Checkpoint,
    ) -> Result<Vec<(SliceId, OperatorRequest)>> {
        let state = decode_state(&checkpoint.state)?;
        // An earlier release has no such request.
        let mut slices = match state.header.has_version_6() {
            true => state.list_leased_unchecked_slices(),
            false => Default::default(),
        };
        let latest = self.restore_points.values().next_back().into_iter();
        let saved = latest.flat_map(|restore_point| &restore_point.slices.0);
        let kept =
            saved.filter(|it| self.names.contains(&it.get_name()) && slices.remove(&it.slice));
        self.slices = kept.copied().collect();
        let add_request = |slice| (slice, OperatorRequest::ReadLeafHashes(encode(&slice)));
        Ok(slices.into_iter().map(add_request).collect())
    }

    /// An empty `reply` is of a replica that lacks the hashes, so a later run asks again.
    pub fn write_slice(&mut self, slice: SliceId, reply: &[u8]) -> Result<()> {
        if !reply.is_empty() {
            let saved = SavedSlice { slice, hash: compute_hash(reply) };
            self.write_object(saved.get_name(), reply.to_vec())?;
            self.slices.push(saved);
        }
        Ok(())
    }

    /// Returns the slices of `restore_point` that are missing or damaged. Unless a signer has built one of
    /// them wrongly, nothing depends on those.
    pub fn list_damaged_slices(&self, restore_point: &RestorePoint) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for name in restore_point.slices.0.iter().map(SavedSlice::get_name) {
            if self.read_intact_object(&name)?.is_none() {
                names.push(name);
            }
        }
        Ok(names)
    }

    /// Writes the intact slices of `restore_point` to the files of `archive`.
    pub(super) fn restore_slices(
        &self,
        restore_point: &RestorePoint,
        checkpoint: &Checkpoint,
        archive: &Archive,
    ) -> Result<()> {
        if restore_point.slices.0.is_empty() {
            return Ok(());
        }
        let state = decode_state(&checkpoint.state)?;
        for saved @ SavedSlice { slice, .. } in &restore_point.slices.0 {
            let Some(bytes) = self.read_intact_object(&saved.get_name())? else {
                tracing::warn!(
                    name = saved.get_name(),
                    "the backup's leaf hashes are missing or damaged"
                );
                continue;
            };
            let (slice_offset, leaf_hashes): (u64, Vec<u8>) = decode(&bytes)?;
            let key = state.get_key(slice.key_index);
            let tree_id = TreeId { key_id: key.identity.id, tree_index: slice.tree_index };
            let address = key.get_layout().get_address(tree_id, slice.slice_index, slice_offset);
            archive.get_leaf_files().write_slice(&address, &leaf_hashes)?;
        }
        Ok(())
    }
}
