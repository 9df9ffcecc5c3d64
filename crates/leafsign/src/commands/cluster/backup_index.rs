//! The step of `cluster backup` that copies a replica's index, for `cluster restore --in-background`.

use std::time::Instant;

use anyhow::Context;
use bytes::Bytes;
use leafsign_ledger::backup::{Backup, IndexCopy};
use leafsign_ledger::disk::has_version_5;
use leafsign_ledger::storage::{HistoryRequest, IndexListing};
use leafsign_ledger::transfer::{Source, read_range};
use leafsign_protocol::operator::{Checkpoint, ChunkRequest, OperatorRequest, Part};
use leafsign_protocol::signer::Readiness;
use leafsign_protocol::{Mark, Slot, decode, encode};
use parking_lot::Mutex;
use tokio::task::block_in_place;

use crate::operator::{Operator, expect_reply};

/// Another replica's index replaces the whole copy, so that waits until the copy lacks this many bytes
/// of records. A restore indexes those in about a minute.
const MAX_UNINDEXED_LEN: u64 = 8 << 30;

/// Keeps what the store has between the runs of a continuous backup.
#[derive(Default)]
pub struct IndexUpload {
    copy: Option<IndexCopy>,
    /// The hash key of an upload that a run has left unfinished.
    pending_key: Option<[u8; 16]>,
}

/// One index file of a replica.
struct IndexFileSource<'a> {
    operator: &'a Operator,
    slot: Slot,
    file_id: u64,
}

impl IndexUpload {
    /// Copies the index of the archive of `checkpoint`. At `deadline` it leaves the rest to the next call.
    pub async fn update_index(
        &mut self,
        operator: &Operator,
        backup: &Mutex<Option<Backup>>,
        checkpoint: &Checkpoint,
        deadline: Option<Instant>,
    ) -> anyhow::Result<()> {
        let is_long = access_backup(backup, |it| it.needs_index_copy(checkpoint.archive_len));
        if !(is_long && has_version_5(checkpoint)) {
            return Ok(());
        }
        let copy = match &mut self.copy {
            Some(copy) => copy,
            copy => copy.insert(access_backup(backup, Backup::open_index_copy)?),
        };
        access_backup(backup, |backup| backup.check_next_index_object(copy))?;
        let (stored_key, stored_len) = (copy.find_hash_key(), copy.find_indexed_len());
        let accepts_any_key = stored_len
            .is_none_or(|len| checkpoint.archive_len.saturating_sub(len) > MAX_UNINDEXED_LEN);
        let listings = fetch_listings(operator, checkpoint).await?;
        let find_listing = |key| listings.iter().find(|(_, listing)| Some(listing.hash_key) == key);
        let selected = find_listing(stored_key).or(find_listing(self.pending_key));
        let Some((slot, listing)) = selected.or(listings.first().filter(|_| accepts_any_key))
        else {
            return Ok(());
        };
        let (slot, mut listing) = (*slot, listing.clone());
        self.pending_key = Some(listing.hash_key);
        let missing_parts = access_backup(backup, |backup| {
            backup.select_index_files(&mut listing);
            backup.list_missing_parts(copy, &listing)
        });
        for (file_id, range) in missing_parts {
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                return Ok(());
            }
            let source = IndexFileSource { operator, slot, file_id };
            let bytes = read_range(&source, checkpoint.mark, Part::Archive, range.clone()).await;
            let bytes = bytes.context(slot)?;
            access_backup(backup, |backup| backup.write_index_part(copy, (file_id, range), bytes))?;
        }
        // A replica that is rebuilding its index lists only a part of it.
        if Some(listing.get_indexed_len()) >= stored_len {
            access_backup(backup, |backup| backup.commit_index_copy(copy, listing))?;
        }
        Ok(())
    }
}

impl Source for IndexFileSource<'_> {
    async fn read_chunk(&self, request: ChunkRequest) -> Result<Bytes, String> {
        let range = request.offset..request.offset + u64::from(request.len);
        let request = HistoryRequest::IndexBytes(vec![(self.file_id, range)]);
        read_history(self.operator, self.slot, request).await.map_err(|error| error.to_string())
    }

    async fn verify_archive(&self, _: Mark, _: u64, _: u64) -> Option<Bytes> {
        unreachable!("an index has no records")
    }
}

/// Returns the listing of each full copy that is ready, and has the checkpoint's entry.
async fn fetch_listings(
    operator: &Operator,
    checkpoint: &Checkpoint,
) -> anyhow::Result<Vec<(Slot, IndexListing)>> {
    let (mark, end, mut listings) = (checkpoint.mark, checkpoint.archive_len, Vec::new());
    for status in operator.get_statuses().await.into_iter().flatten() {
        let request = HistoryRequest::Listing { mark, end, suspect_id: None };
        if status.readiness == Readiness::Ready
            && status.catch_up.0.is_none()
            && let Ok(bytes) = read_history(operator, status.id.slot, request).await
        {
            listings.push((status.id.slot, decode(&bytes)?));
        }
    }
    anyhow::ensure!(!listings.is_empty(), "no replica has listed its index");
    Ok(listings)
}

async fn read_history(
    operator: &Operator,
    slot: Slot,
    request: HistoryRequest,
) -> anyhow::Result<Bytes> {
    let reply = operator.call_replica(slot, OperatorRequest::ReadHistory(encode(&request))).await?;
    expect_reply!(reply, Chunk)
}

fn access_backup<T>(backup: &Mutex<Option<Backup>>, access: impl FnOnce(&Backup) -> T) -> T {
    block_in_place(|| access(backup.lock().as_ref().expect("the backup is open")))
}
