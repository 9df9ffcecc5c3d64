//! Shows which wrapped seeds a replica's disk holds.

use bytes::Bytes;
use leafsign_ledger::disk::read_checkpoint;
use leafsign_ledger::state::{CLUSTER_VERSION, LedgerState};
use leafsign_ledger::storage::FileSystem;
use leafsign_protocol::Slot;

use super::store::KEY_ENCRYPTION_KEY;
use super::{NodeId, World};

impl World {
    /// Returns the wrapped seeds in the checkpoint file of `slot`, and the number of the key-encryption
    /// key of its latest finished rotation.
    pub fn read_wrapped_seeds(&self, slot: Slot) -> (Vec<Bytes>, Option<u32>) {
        let state = self.read_saved_state(slot);
        let rotation = state.header.key_rotation.filter(|it| it.finished_index.is_some());
        let seeds = state.keys.iter().map(|key| key.identity.wrapped_seed.clone());
        (seeds.collect(), rotation.map(|rotation| rotation.target.number))
    }

    /// Returns how many seeds in the checkpoint file of `slot` the first key-encryption key opens.
    pub fn count_exposed_seeds(&self, slot: Slot) -> usize {
        let state = self.read_saved_state(slot);
        state.keys.iter().filter(|key| KEY_ENCRYPTION_KEY.can_unwrap(&key.identity)).count()
    }

    fn read_saved_state(&self, slot: Slot) -> LedgerState {
        let checkpoint = read_checkpoint(&self.replicas[&NodeId::Replica(slot)].disk).unwrap();
        checkpoint
            .map(|it| LedgerState::decode(&it.state, CLUSTER_VERSION).unwrap())
            .unwrap_or_default()
    }

    /// Returns the names of the files of `slot` that contain one of `needles`.
    pub fn search_disk(&self, slot: Slot, needles: &[Bytes]) -> Vec<String> {
        let disk = &self.replicas[&NodeId::Replica(slot)].disk;
        let has_needle = |name: &String| {
            let bytes = disk.open_file(name).unwrap().unwrap().read_all().unwrap();
            needles.iter().any(|needle| bytes.windows(needle.len()).any(|it| it == needle))
        };
        disk.list_files().unwrap().into_iter().filter(has_needle).collect()
    }
}
