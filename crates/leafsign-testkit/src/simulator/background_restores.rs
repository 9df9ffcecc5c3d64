//! Backups with a copy of the index, and restores that sign before their records have arrived.

use std::sync::Arc;

use bytes::Bytes;
use leafsign_ledger::backup::Backup;
use leafsign_ledger::storage::HistoryRequest;
use leafsign_protocol::operator::{OperatorReply, OperatorRequest};
use leafsign_protocol::{Slot, decode, encode};

use super::network::NodeId;
use super::report::Violation;
use super::world::World;

/// Makes the simulator's shortest runs worth a copy.
const PART_LEN: u64 = 128;

impl World {
    /// Adds the index of the running replica `slot` to the latest backup.
    pub fn copy_index(&mut self, slot: Slot) -> Result<(), Violation> {
        let backup = self.open_latest_backup();
        let generation = backup.select_restore_point(None).expect("the backup is finished");
        let (mark, end) = (generation.mark, generation.archive_len);
        let bytes =
            self.read_history(slot, HistoryRequest::Listing { mark, end, suspect_id: None })?;
        let mut listing = decode(&bytes).expect("a replica sends a valid listing");
        backup.select_index_files(&mut listing);
        let mut copy = backup.open_index_copy().expect("the backup is readable");
        for part in backup.list_missing_parts(&copy, &listing) {
            let bytes = self.read_history(slot, HistoryRequest::IndexBytes(vec![part.clone()]))?;
            backup.write_index_part(&mut copy, part, bytes.into()).expect("the backup is writable");
        }
        backup.commit_index_copy(&mut copy, listing).expect("the backup is writable");
        Ok(())
    }

    /// Runs `cluster restore --in-background` of the latest backup into the empty disk of `slot`.
    pub fn restore_in_background(&mut self, slot: Slot) {
        self.erase_disk(NodeId::Replica(slot));
        self.checker.causes.may_fork = true;
        let (backup, options) = (self.open_latest_backup(), self.settings.create_storage_options());
        let directory = self.operator.backups.last().cloned();
        let generation = backup.select_restore_point(None).expect("the backup is finished");
        let obstacle = backup.find_background_obstacle(generation).expect("the backup is readable");
        assert_eq!(obstacle, None);
        let replica = self.get_replica(NodeId::Replica(slot));
        (backup.restore_in_background((generation, ""), Arc::new(replica.disk.clone()), &options))
            .expect("a finished backup restores");
        (replica.truth.is_rolled_back, replica.backup) = (true, directory);
    }

    fn open_latest_backup(&self) -> Backup {
        let mut backup = self.operator.open_backup(self.operator.backups.len() - 1);
        backup.set_segment_len(PART_LEN);
        backup
    }

    fn read_history(&mut self, slot: Slot, request: HistoryRequest) -> Result<Bytes, Violation> {
        match self.call_replica(slot, OperatorRequest::ReadHistory(encode(&request)))? {
            Ok(OperatorReply::Chunk(bytes)) => Ok(bytes),
            reply => panic!("{slot} does not answer {request:?}: {reply:?}"),
        }
    }
}
