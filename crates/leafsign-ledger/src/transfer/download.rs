//! Pipelined reads of one byte range, delivered in order.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{FuturesUnordered, StreamExt};
use leafsign_flow::{DelayWindow, Permit};
use leafsign_protocol::Mark;
use leafsign_protocol::operator::{ChunkRequest, MAX_CHUNK_LEN, Part};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::{Source, TransferError};

/// Failed reads of one chunk, with no reply to any other read meanwhile, that end the download.
const MAX_ATTEMPT_COUNT: u32 = 3;
const MIN_READ_COUNT: usize = 2;
/// Bounds the bytes that are in flight, or wait for the receiver. It is half of a link's send queue.
const MAX_UNDELIVERED_LEN: usize = 32 << 20;
/// The link makes chunks yield to other traffic. It needs a backlog at the source to find its rate,
/// so the window only keeps a read far from its timeout.
const TARGET_DELAY: Duration = Duration::from_secs(1);

/// Sends `range` of `part` to `output`. It ends early, without an error, if `output` is closed.
pub async fn download_range(
    source: &impl Source,
    checkpoint: Mark,
    part: Part,
    range: Range<u64>,
    output: mpsc::Sender<Bytes>,
) -> Result<(), TransferError> {
    let read_chunk = |offset: u64, attempt_count: u32, permit: Permit| {
        let len = (range.end - offset).min(MAX_CHUNK_LEN as u64) as u32;
        async move {
            let result = source.read_chunk(ChunkRequest { checkpoint, part, offset, len }).await;
            let result = result.and_then(|chunk| match chunk.len() == len as usize {
                true => Ok(chunk),
                false => Err(format!("received {} bytes, expected {len}", chunk.len())),
            });
            (offset, attempt_count + 1, permit, result)
        }
    };
    let start_time = Instant::now();
    let mut window =
        DelayWindow::new(TARGET_DELAY, MIN_READ_COUNT * MAX_CHUNK_LEN..=MAX_UNDELIVERED_LEN);
    // The window starts open, so this doubles the reads in each round trip until it has a limit.
    let mut max_read_count = MIN_READ_COUNT;
    let mut reads = FuturesUnordered::new();
    let (mut next_offset, mut delivered_offset) = (range.start, range.start);
    // By offset: the attempt counts of the reads to repeat, and the undelivered chunks.
    let mut retries = BTreeMap::new();
    let mut chunks = BTreeMap::<u64, Bytes>::new();
    let mut replied_at = Duration::ZERO;
    while delivered_offset < range.end {
        let has_read = !retries.is_empty()
            || next_offset < range.end.min(delivered_offset + MAX_UNDELIVERED_LEN as u64);
        if has_read && reads.len() < max_read_count && window.get_available() >= MAX_CHUNK_LEN {
            let (offset, attempt_count) = retries.pop_first().unwrap_or((next_offset, 0));
            next_offset = next_offset.max(offset + MAX_CHUNK_LEN as u64);
            let permit = window.acquire(start_time.elapsed(), MAX_CHUNK_LEN);
            reads.push(read_chunk(offset, attempt_count, permit));
            continue;
        }
        tokio::select! {
            biased;
            Some((offset, attempt_count, permit, result)) = reads.next() => match result {
                Ok(chunk) => {
                    replied_at = start_time.elapsed();
                    window.complete(replied_at, permit);
                    max_read_count += 1;
                    chunks.insert(offset, chunk);
                }
                Err(_) if replied_at > permit.get_sent_at() || attempt_count < MAX_ATTEMPT_COUNT => {
                    let has_progress = replied_at > permit.get_sent_at();
                    retries.insert(offset, if has_progress { 0 } else { attempt_count });
                    window.cancel(permit);
                    max_read_count = MIN_READ_COUNT;
                }
                Err(cause) => {
                    let message = format!("cannot read {part:?} at offset {offset}: {cause}");
                    return Err(TransferError::Source(message));
                }
            },
            permit = output.reserve(), if chunks.contains_key(&delivered_offset) => {
                let Ok(permit) = permit else { break };
                let chunk = chunks.remove(&delivered_offset).expect("the branch's condition holds");
                delivered_offset += chunk.len() as u64;
                permit.send(chunk);
            }
        }
    }
    Ok(())
}
