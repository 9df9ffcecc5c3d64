//! Copying a checkpoint and its archive from a replica, for catch-up and for backups.

mod download;
#[cfg(test)]
mod tests;

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use leafsign_protocol::Mark;
use leafsign_protocol::operator::{Checkpoint, ChunkRequest, Part, PartialCheckpoint};
use tokio::sync::mpsc;

use self::download::download_range;
use crate::ReplicaError;
use crate::storage::{StorageError, get_whole_records_len};

/// Most chunks in one append. They must fit the range that [`Source::verify_archive`] reads.
const MAX_BATCH_COUNT: usize = 16;

/// The replica that a transfer reads. An error is the description of a refusal or a timeout.
pub trait Source: Sync {
    fn read_chunk(
        &self,
        request: ChunkRequest,
    ) -> impl Future<Output = Result<Bytes, String>> + Send;

    /// Sends `ReadArchive`, which makes the replica check the records. Returns the first ones,
    /// unless they are damaged.
    fn verify_archive(
        &self,
        checkpoint: Mark,
        offset: u64,
        end: u64,
    ) -> impl Future<Output = Option<Bytes>> + Send;
}

#[derive(Debug, thiserror::Error)]
pub enum TransferError {
    /// A later transfer, or one from another replica, can succeed.
    #[error("{0}")]
    Source(String),
    /// The receiver cannot write.
    #[error(transparent)]
    Destination(ReplicaError),
}

/// Reads the rest of a checkpoint's state.
pub async fn complete_checkpoint(
    source: &impl Source,
    PartialCheckpoint { checkpoint, state_len }: PartialCheckpoint,
) -> Result<Checkpoint, TransferError> {
    let range = checkpoint.state.len() as u64..state_len;
    let rest = read_range(source, checkpoint.mark, Part::State, range).await?;
    Ok(Checkpoint { state: [&checkpoint.state[..], &rest].concat().into(), ..checkpoint })
}

/// Returns the unverified bytes in `range` of `part`.
pub async fn read_range(
    source: &impl Source,
    checkpoint: Mark,
    part: Part,
    range: Range<u64>,
) -> Result<Vec<u8>, TransferError> {
    let mut bytes = Vec::new();
    let (sender, mut receiver) = mpsc::channel::<Bytes>(1);
    let download = download_range(source, checkpoint, part, range, sender);
    let collect_chunks = async {
        while let Some(chunk) = receiver.recv().await {
            bytes.extend_from_slice(&chunk);
        }
    };
    futures_util::join!(download, collect_chunks).0?;
    Ok(bytes)
}

/// Passes the archive from `offset` to the checkpoint's length to `append_records`, in whole records.
///
/// `append_records` must verify them, as `append_raw` does. No call of it is running on return.
pub async fn copy_archive<F: Future<Output = Result<(), ReplicaError>>>(
    source: &impl Source,
    checkpoint: &Checkpoint,
    mut offset: u64,
    mut append_records: impl FnMut(Bytes) -> F,
) -> Result<(), TransferError> {
    let (mark, end) = (checkpoint.mark, checkpoint.archive_len);
    loop {
        offset = copy_chunks(source, mark, offset..end, &mut append_records).await?;
        if offset == end {
            return Ok(());
        }
        // A chunk starts inside a record, so its sender could not verify it. This read also returns
        // the rest of a placeholder inside which the copy starts.
        let Some(records) = source.verify_archive(mark, offset, end).await else {
            let message = format!("the archive has a damaged record at or after offset {offset}");
            return Err(TransferError::Source(message));
        };
        offset += records.len() as u64;
        append_records(records).await.map_err(TransferError::Destination)?;
    }
}

/// Copies `range` until an append refuses its records, and returns the end of the appended ones.
async fn copy_chunks<F: Future<Output = Result<(), ReplicaError>>>(
    source: &impl Source,
    mark: Mark,
    range: Range<u64>,
    mut append_records: impl FnMut(Bytes) -> F,
) -> Result<u64, TransferError> {
    let mut offset = range.start;
    let (sender, receiver) = mpsc::channel::<Bytes>(MAX_BATCH_COUNT);
    let download = download_range(source, mark, Part::Archive, range, sender);
    let append_chunks = async {
        // Dropping the receiver ends the download.
        let mut receiver = receiver;
        let (mut chunks, mut buffer) = (Vec::new(), BytesMut::new());
        while receiver.recv_many(&mut chunks, MAX_BATCH_COUNT).await > 0 {
            chunks.drain(..).for_each(|chunk| buffer.extend_from_slice(&chunk));
            let len = get_whole_records_len(&buffer);
            match append_records(buffer.split_to(len).freeze()).await {
                Ok(()) => offset += len as u64,
                Err(ReplicaError::Storage(error))
                    if matches!(*error, StorageError::InvalidArgument(_)) =>
                {
                    break;
                }
                Err(error) => return Err(TransferError::Destination(error)),
            }
        }
        Ok(())
    };
    let (appended, downloaded) = futures_util::join!(append_chunks, download);
    appended.and(downloaded).map(|()| offset)
}
