//! HTTP/2 on one connection.
//!
//! It uses `h2` without hyper, for two reasons. The receive window can then start small, which
//! bounds the memory of unread bodies. And all streams run in the connection's task, so the replies
//! of one batch wake one task and leave in one write.
//!
//! Most connections carry one small request. So the frames that open a connection are held back to
//! leave with the first reply, which saves two writes and a wake-up for their acknowledgement.

use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, SystemTime};

use axum::http::header::{CONTENT_LENGTH, DATE};
use axum::http::{Response, StatusCode};
use bytes::Buf;
use futures_util::StreamExt;
use futures_util::future::{FusedFuture, FutureExt};
use futures_util::stream::FuturesUnordered;
use h2::RecvStream;
use h2::server::SendResponse;
use leafsign_protocol::limits::ATTEMPT_TIMEOUT;
use tokio::io::{AsyncRead, AsyncWrite};

use super::account::ReplyBuffer;
use super::budgets::WIDE_WINDOW_BYTES;
use super::cork::Cork;
use super::headers::expects_continue;
use super::refusals::RefusalQueue;
use super::requests::{Connection, MAX_HEADER_BYTES};
use super::shedding::{InputBacklog, SheddingStream};
use super::stream_body::StreamBody;
use crate::metered_socket::is_reading_limited;

const INITIAL_WINDOW_BYTES: u32 = 128 << 10;
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
/// A client flushes each frame, so the default of 16 KiB slows an upload. See journal/client-stack.md.
const MAX_FRAME_BYTES: u32 = INITIAL_WINDOW_BYTES / 2;
const MAX_STREAM_COUNT: u32 = 4096;
/// Requests that one poll starts, in about one time slice of the poll queue.
const MAX_POLL_REQUEST_COUNT: usize = 16;
/// Stream errors in the life of a connection, after which it is closed with all its requests.
/// Frames of cancelled streams count, so an ordinary client causes thousands in one failover.
const MAX_ERROR_RESET_COUNT: usize = 1 << 20;
/// How long the opening frames wait for a request. Some proxies send none before they have them.
const REQUEST_HOLD_DURATION: Duration = ATTEMPT_TIMEOUT.checked_div(100).unwrap();
/// How long they wait for the first reply. The answer to a PING waits with them.
const REPLY_HOLD_DURATION: Duration = ATTEMPT_TIMEOUT.checked_div(2).unwrap();
/// A client can send a body of this length without the opening frames (RFC 9113, section 6.9.2).
const DEFAULT_WINDOW_BYTES: u64 = 65_535;

/// Serves `stream` until it is closed. After `shutdown`, it finishes the open requests.
pub(super) async fn serve_http2(
    connection: &Connection,
    stream: impl AsyncRead + AsyncWrite + Unpin,
    shutdown: impl Future<Output = ()>,
) {
    let stream = Cork::new(stream, REQUEST_HOLD_DURATION);
    drop(stream.run_protocol(pin!(serve_streams(connection, &stream, shutdown))).await);
}

async fn serve_streams(
    connection: &Connection,
    stream: &Cork<impl AsyncRead + AsyncWrite + Unpin>,
    shutdown: impl Future<Output = ()>,
) -> Result<(), h2::Error> {
    let shedding = SheddingStream::new(stream, connection);
    let handshake = h2::server::Builder::new()
        // Only a request that does not use the table can be shed. Most fields that fill it never recur.
        .header_table_size(0)
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_concurrent_streams(MAX_STREAM_COUNT)
        .max_frame_size(MAX_FRAME_BYTES)
        // Clients reset the streams of attempts that time out, many at once after a stall.
        .max_pending_accept_reset_streams(MAX_STREAM_COUNT as usize)
        .max_local_error_reset_streams(Some(MAX_ERROR_RESET_COUNT))
        .initial_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(INITIAL_WINDOW_BYTES)
        .handshake(&shedding);
    let mut shutdown = pin!(shutdown.fuse());
    let mut protocol = tokio::select! {
        protocol = handshake => protocol?,
        () = &mut shutdown => return Ok(()),
    };
    let (mut streams, mut body_receivers) = (FuturesUnordered::new(), FuturesUnordered::new());
    let mut refusals = RefusalQueue::new(connection);
    let mut backlog = InputBacklog::default();
    let (mut is_window_wide, mut has_had_request) = (false, false);
    let mut drained = pin!(wait_for_last_request(connection).fuse());
    poll_fn(|context| {
        if shutdown.as_mut().poll(context).is_ready() {
            protocol.graceful_shutdown();
        }
        if shutdown.is_terminated() && drained.as_mut().poll(context).is_ready() {
            protocol.abrupt_shutdown(h2::Reason::NO_ERROR);
        }
        ready!(refusals.poll_refusals(context));
        if let Some(duration) = backlog.find_stale_duration() {
            connection.server.api.engine.record_socket_backlog(duration);
        }
        let mut request_count = 0;
        loop {
            // These must have emptied `h2` whenever the filter resumes reading.
            while let Poll::Ready(Some(())) = body_receivers.poll_next_unpin(context) {}
            while let Poll::Ready(Some(_)) = streams.poll_next_unpin(context) {
                stream.end_hold();
            }
            if !is_window_wide && connection.account.wide_window.get().is_some() {
                is_window_wide = true;
                protocol.set_target_window_size(WIDE_WINDOW_BYTES);
            }
            if request_count == MAX_POLL_REQUEST_COUNT {
                backlog.record_poll(true, shedding.get_reset_count());
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            let has_refusals = refusals.needs_shedding() || shedding.get_due_times().is_some();
            shedding.set_mode(backlog.choose_mode(has_refusals));
            // This also writes what the streams have queued.
            let (mut request, mut sender) = match protocol.poll_accept(context) {
                Poll::Ready(Some(accepted)) => accepted?,
                Poll::Ready(None) => return Poll::Ready(Ok(())),
                Poll::Pending if shedding.resume_reading() => continue,
                Poll::Pending => {
                    backlog.record_poll(is_reading_limited(), shedding.get_reset_count());
                    if let Poll::Ready(Err(_)) = shedding.poll_refusals(context) {
                        return Poll::Ready(Ok(()));
                    }
                    let window_bytes = shedding.get_peak_window_bytes();
                    refusals.schedule_wakeup(context, shedding.get_due_times(), window_bytes);
                    return Poll::Pending;
                }
            };
            let announced_len = request.headers().get(CONTENT_LENGTH);
            let announced_len = announced_len.and_then(|value| value.to_str().ok()?.parse().ok());
            let is_small = request.body().is_end_stream()
                || announced_len.is_some_and(|len| len <= DEFAULT_WINDOW_BYTES);
            let needs_continue =
                !request.body().is_end_stream() && expects_continue(request.headers());
            if needs_continue {
                send_continue(&mut sender);
            }
            if !std::mem::replace(&mut has_had_request, true) && is_small && !needs_continue {
                stream.extend_hold(REPLY_HOLD_DURATION);
            } else {
                stream.end_hold();
            }
            connection.record_request();
            let is_admitted = shedding.has_admitted(sender.stream_id().into())
                || connection.admit_request(&request);
            if !is_admitted && discard_body(request.body_mut()) {
                refusals.push_stream(sender);
                continue;
            }
            request_count += 1;
            let request = request.map(|stream| {
                let (body, receiver) = StreamBody::new(stream, announced_len);
                body_receivers.extend(receiver);
                body
            });
            streams.push(send_response(connection.handle_request(request, is_admitted), sender));
        }
    })
    .await
}

/// Unlike in HTTP/1.1, it precedes any check of the request: a refusal ends only its own stream's upload.
fn send_continue(sender: &mut SendResponse<ReplyBuffer>) {
    let mut head = Response::new(());
    *head.status_mut() = StatusCode::CONTINUE;
    // The client may have reset the stream.
    let _ = sender.send_informational(head);
}

/// A graceful shutdown waits for the answer to a PING, which a client that is paused, gone or not
/// reading never sends. The final GOAWAY then tells it which of its requests to repeat. A frame
/// that arrives after the close resets the connection, which would discard an unread reply.
async fn wait_for_last_request(connection: &Connection) {
    loop {
        tokio::time::sleep(2 * ATTEMPT_TIMEOUT).await;
        if connection.account.is_finished(std::time::Instant::now()) {
            return;
        }
    }
}

/// Discards what has arrived of a body, and returns whether that was all of it.
fn discard_body(stream: &mut RecvStream) -> bool {
    let context = &mut Context::from_waker(Waker::noop());
    while let Poll::Ready(Some(Ok(chunk))) = stream.poll_data(context) {
        let _ = stream.flow_control().release_capacity(chunk.len());
    }
    stream.is_end_stream()
}

/// Dropping `response` on a reset cancels the request.
async fn send_response(
    response: impl Future<Output = Response<ReplyBuffer>>,
    mut sender: SendResponse<ReplyBuffer>,
) -> Result<(), h2::Error> {
    let response = tokio::select! {
        biased;
        response = response => response,
        reset = poll_fn(|context| sender.poll_reset(context)) => return reset.map(drop),
    };
    let (mut head, body) = response.into_parts();
    let date = httpdate::fmt_http_date(SystemTime::now());
    head.headers.insert(DATE, date.try_into().expect("a date is ASCII"));
    let is_empty = !body.has_remaining();
    let mut stream = sender.send_response(Response::from_parts(head, ()), is_empty)?;
    if is_empty { Ok(()) } else { stream.send_data(body, true) }
}
