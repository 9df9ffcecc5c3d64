//! Request bodies, received in bounded memory, disk space and time.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::Bytes;
use http_body_util::BodyExt;
use leafsign_protocol::http::Problem;
use leafsign_protocol::{ErrorCode, MessageDigest};
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};

use super::account::MIN_BYTES_PER_SECOND;
use super::budgets::WIDE_WINDOW_BYTES;
use super::extract::Caller;
use super::headers::find_content_digest;
use super::problem::{ApiError, ApiResult, create_invalid_request_error};
use crate::budget::Allocation;
use crate::core::create_unavailable_problem;
use crate::engine::Message;
use crate::spool::Chunk;

/// More of a body is read only once the ledger has accepted the token.
const MAX_UNCHECKED_BYTES: u64 = 16 << 10;
/// A longer message is spooled to disk.
const MAX_MEMORY_MESSAGE_BYTES: u64 = 256 << 10;
const MAX_ADMIN_BODY_BYTES: u64 = 1 << 20;
/// Chunks between the network and the thread that writes the spool file.
const MAX_QUEUED_CHUNK_COUNT: usize = 32;
/// How long a chunk waits for others. Handing chunks to the two threads takes four wake-ups, which
/// cost as much as decrypting 128 KiB.
const GATHER_TIMEOUT: Duration = Duration::from_millis(2);
/// A body must not stall for this long, nor fall further behind `MIN_BYTES_PER_SECOND`.
pub(super) const BODY_TIMEOUT: Duration = Duration::from_secs(10);

/// Receives the message of a request to sign with `key_name`.
pub(super) async fn receive_message(
    caller: &mut Caller,
    key_name: &str,
    body: Body,
) -> ApiResult<(Message, MessageDigest)> {
    let max_len = caller.api.budgets.max_message_len;
    let mut reader = BodyReader::new(body, max_len, "the signer's max_message_len")?;
    let mut bytes = Vec::new();
    let allocation = reader
        .read_into_memory(caller, Some(key_name), &mut bytes, MAX_MEMORY_MESSAGE_BYTES)
        .await?;
    if reader.get_min_len() <= MAX_MEMORY_MESSAGE_BYTES {
        let digest = MessageDigest::from_message(&bytes);
        reader.check_digest(caller, digest)?;
        return Ok((Message::Memory { bytes, _allocation: Some(allocation) }, digest));
    }
    Box::pin(async {
        caller.check_token(Some(key_name)).await?;
        widen_window(caller);
        reader.spool_to_disk(caller, bytes.into()).await
    })
    .await
}

/// Receives a body of at most `max_len` bytes into memory.
pub(super) async fn receive_bytes(
    caller: &mut Caller,
    key_name: Option<&str>,
    body: Body,
    max_len: u64,
) -> ApiResult<(Vec<u8>, Allocation)> {
    let mut reader = BodyReader::new(body, max_len, "this route's limit")?;
    let mut bytes = Vec::new();
    let allocation = reader.read_into_memory(caller, key_name, &mut bytes, max_len).await?;
    if caller.content_digest.or(reader.trailer_digest).is_some() {
        let byte_count = bytes.len();
        let hash_body = move || (MessageDigest::from_message(&bytes), bytes);
        let digest;
        (digest, bytes) = Box::pin(caller.run_closure(byte_count, hash_body)).await;
        reader.check_digest(caller, digest)?;
    }
    Ok((bytes, allocation))
}

/// Grows an allocation of [`receive_bytes`] to `byte_count`. The ledger first checks an unknown
/// token if `needs_known_token`, or if the budget of unknown tokens is full.
pub(super) async fn allocate_memory(
    caller: &mut Caller,
    key_name: Option<&str>,
    allocation: &mut Allocation,
    byte_count: u64,
    needs_known_token: bool,
) -> ApiResult<()> {
    if !caller.is_known() && (needs_known_token || allocation.grow_to(byte_count).is_err()) {
        Box::pin(caller.check_token(key_name)).await?;
        *allocation = caller.api.budgets.known_memory.create_allocation(caller.client);
    }
    Ok(allocation.grow_to(byte_count)?)
}

/// Lets the connection of a known token receive at full speed, if its team can pay for that.
fn widen_window(caller: &Caller) {
    let wide_window = &caller.connection.wide_window;
    if caller.is_http2 && wide_window.get().is_none() {
        let mut allocation = caller.api.budgets.window_memory.create_allocation(caller.client);
        if allocation.grow_to(WIDE_WINDOW_BYTES.into()).is_ok() {
            wide_window.get_or_init(|| allocation);
        }
    }
}

/// Receives the JSON body of an admin request, of any content type. An empty one means `{}`.
///
/// The request will share the ledger's links with signatures, so only an admin or a manager may
/// send a long one.
pub(super) async fn receive_json<T: DeserializeOwned>(
    caller: &mut Caller,
    body: Body,
) -> ApiResult<T> {
    let (bytes, _allocation) = receive_bytes(caller, None, body, MAX_ADMIN_BODY_BYTES).await?;
    if bytes.len() as u64 > MAX_UNCHECKED_BYTES {
        caller.check_change_role().await?;
    }
    parse_json(if bytes.trim_ascii().is_empty() { b"{}" } else { &bytes })
}

pub(super) fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> ApiResult<T> {
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    serde_json::from_slice(bytes).map_err(|error| {
        create_invalid_request_error(format_args!("the JSON body is invalid: {error}"))
    })
}

pub(super) fn check_len(len: u64, max_len: u64, limit_name: &str) -> ApiResult<()> {
    if len <= max_len {
        return Ok(());
    }
    let detail =
        format!("at least {len} bytes were sent or announced, but {limit_name} is {max_len}");
    Err(Problem::new(ErrorCode::MessageTooLarge, detail).into())
}

struct BodyReader {
    body: Body,
    announced_len: u64,
    received_len: u64,
    max_len: u64,
    limit_name: &'static str,
    /// The time left for waiting on the client; each byte adds to it, up to `BODY_TIMEOUT`.
    time_left: Duration,
    /// From a trailer `Content-Digest`, which need not be announced.
    trailer_digest: Option<MessageDigest>,
}

impl BodyReader {
    fn new(body: Body, max_len: u64, limit_name: &'static str) -> ApiResult<Self> {
        let announced_len = body.size_hint().lower();
        check_len(announced_len, max_len, limit_name)?;
        Ok(Self {
            body,
            announced_len,
            received_len: 0,
            max_len,
            limit_name,
            time_left: BODY_TIMEOUT,
            trailer_digest: None,
        })
    }

    /// Call it after the end of the body, whose SHA-256 is `digest`.
    fn check_digest(&self, caller: &Caller, digest: MessageDigest) -> ApiResult<()> {
        if [caller.content_digest, self.trailer_digest].iter().flatten().all(|it| *it == digest) {
            return Ok(());
        }
        let actual = BASE64.encode(digest.0);
        Err(create_invalid_request_error(format_args!(
            "the body's SHA-256 is :{actual}:, which differs from Content-Digest"
        )))
    }

    /// Returns the length that the body is known to reach.
    fn get_min_len(&self) -> u64 {
        self.announced_len.max(self.received_len)
    }

    async fn read_chunk(&mut self) -> ApiResult<Option<Bytes>> {
        let started_at = Instant::now();
        let frame = timeout_at(started_at + self.time_left, self.body.frame()).await.map_err(|_| {
            create_unavailable_problem(format!(
                "the body stalled after {} bytes; it must arrive at {MIN_BYTES_PER_SECOND} bytes per second",
                self.received_len
            ))
        })?;
        let Some(frame) = frame else { return Ok(None) };
        let frame = frame.map_err(|error| {
            create_invalid_request_error(format_args!("the body is incomplete: {error}"))
        })?;
        if let Some(trailers) = frame.trailers_ref() {
            self.trailer_digest = find_content_digest(trailers)?;
        }
        let chunk = frame.into_data().unwrap_or_default();
        self.received_len += chunk.len() as u64;
        check_len(self.received_len, self.max_len, self.limit_name)?;
        let earned_time =
            Duration::from_micros(chunk.len() as u64 * 1_000_000 / MIN_BYTES_PER_SECOND);
        self.time_left =
            (self.time_left.saturating_sub(started_at.elapsed()) + earned_time).min(BODY_TIMEOUT);
        Ok(Some(chunk))
    }

    /// Reads until the body ends or is known to be longer than `stop_len`.
    async fn read_into_memory(
        &mut self,
        caller: &mut Caller,
        key_name: Option<&str>,
        bytes: &mut Vec<u8>,
        stop_len: u64,
    ) -> ApiResult<Allocation> {
        let limits = &caller.api.budgets;
        let budget = if caller.is_known() { &limits.known_memory } else { &limits.unknown_memory };
        let mut allocation = budget.create_allocation(caller.client);
        while self.get_min_len() <= stop_len {
            let min_len = self.get_min_len();
            allocate_memory(
                caller,
                key_name,
                &mut allocation,
                min_len,
                min_len > MAX_UNCHECKED_BYTES,
            )
            .await?;
            if min_len > MAX_UNCHECKED_BYTES {
                widen_window(caller);
            }
            bytes.reserve(min_len as usize - bytes.len());
            let Some(chunk) = self.read_chunk().await? else { break };
            bytes.extend_from_slice(&chunk);
        }
        Ok(allocation)
    }

    /// Writes `first_chunk` and the rest of the body to a file. Reading, hashing and writing overlap.
    async fn spool_to_disk(
        mut self,
        caller: &Caller,
        first_chunk: Bytes,
    ) -> ApiResult<(Message, MessageDigest)> {
        let spool = &caller.api.budgets.spool;
        let mut file = spool.create_file(caller.client, self.get_min_len()).await?;
        let (chunk_sender, mut chunk_receiver) = mpsc::channel(MAX_QUEUED_CHUNK_COUNT);
        let write_file = async {
            let (mut hasher, mut queued) = (Sha256::new(), Vec::new());
            while chunk_receiver.recv_many(&mut queued, MAX_QUEUED_CHUNK_COUNT).await > 0 {
                let gather_chunks = async {
                    while let room @ 1.. = MAX_QUEUED_CHUNK_COUNT - queued.len()
                        && chunk_receiver.recv_many(&mut queued, room).await > 0
                    {
                    }
                };
                let _ = timeout(GATHER_TIMEOUT, gather_chunks).await;
                let chunks: Arc<[Chunk]> = queued.drain(..).collect();
                let byte_count = chunks.iter().map(|chunk| chunk.bytes.len()).sum();
                let hashed_chunks = chunks.clone();
                let hashing = caller.run_closure(byte_count, move || {
                    hashed_chunks.iter().for_each(|chunk| hasher.update(&chunk.bytes));
                    hasher
                });
                file.append_chunks(chunks).await?;
                hasher = hashing.await;
            }
            Ok::<_, ApiError>(MessageDigest(hasher.finalize().into()))
        };
        let read_body = async {
            let chunk_sender = chunk_sender;
            let mut next_chunk = Some(first_chunk);
            while let Some(bytes) = next_chunk {
                let chunk = spool.create_chunk(bytes).await;
                assert!(
                    chunk_sender.send(chunk).await.is_ok(),
                    "the receiver outlives this future"
                );
                next_chunk = self.read_chunk().await?;
            }
            Ok(())
        };
        let (digest, ()) = tokio::try_join!(write_file, read_body)?;
        self.check_digest(caller, digest)?;
        Ok((Message::File(file.into()), digest))
    }
}
