//! The refusals of one HTTP/2 connection during overload.
//!
//! A signer then refuses several requests for each that it serves, so a refusal has no future, timer
//! or encoding of its own. A system call would cost more than all the rest, so a connection that has
//! been refused is served only once per `BATCH_INTERVAL`. Once a connection has several refusals
//! waiting, [`shedding`](super::shedding) takes the further ones.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::http::header::{CONTENT_TYPE, RETRY_AFTER};
use axum::http::{HeaderValue, Response, StatusCode};
use bytes::Bytes;
use h2::server::SendResponse;
use tokio::time::{Instant, Sleep, sleep_until};

use super::account::{Charge, ReplyBuffer};
use super::problem::{PROBLEM_JSON, REFUSAL_BODY, REFUSAL_DELAY};
use super::requests::Connection;
use crate::metered_socket::is_reading_limited;

const BATCH_INTERVAL: Duration = REFUSAL_DELAY.checked_div(10).unwrap();
/// With this many refusals waiting, more are likely enough to look for them in each request.
const MIN_SHEDDING_COUNT: usize = 4;
/// A pause leaves the client's window updates unread, so it would limit a connection to one window per
/// `BATCH_INTERVAL`. This window carries 12,000 signatures of a default key per second.
const MIN_PAUSED_WINDOW_BYTES: u32 = 1 << 20;
/// The memory of a stream whose head and body were dropped.
const STREAM_BYTES: u64 = 512;

pub(super) struct RefusalQueue<'a> {
    connection: &'a Connection,
    /// Each with the time of its response.
    streams: VecDeque<(Instant, SendResponse<ReplyBuffer>, Charge)>,
    /// The due time of the last refusal before the latest pause.
    paused_for: Option<Instant>,
    timer: Option<Pin<Box<Sleep>>>,
    /// Whether the connection does nothing until `timer` expires.
    is_paused: bool,
}

impl<'a> RefusalQueue<'a> {
    pub fn new(connection: &'a Connection) -> Self {
        Self {
            connection,
            streams: VecDeque::new(),
            paused_for: None,
            timer: None,
            is_paused: false,
        }
    }

    /// Takes a stream whose request has arrived whole.
    pub fn push_stream(&mut self, sender: SendResponse<ReplyBuffer>) {
        let due_at = Instant::now() + REFUSAL_DELAY;
        let charge = self.connection.account.create_charge(STREAM_BYTES);
        self.streams.push_back((due_at, sender, charge));
    }

    pub fn needs_shedding(&self) -> bool {
        self.streams.len() >= MIN_SHEDDING_COUNT
    }

    /// Returns `Pending` while the connection is paused. Otherwise it sends the refusals that are due.
    pub fn poll_refusals(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Some(timer) = &mut self.timer else { return Poll::Ready(()) };
        if self.is_paused {
            ready!(timer.as_mut().poll(context));
            self.is_paused = false;
        }
        let now = Instant::now();
        let due_count = self.streams.partition_point(|(due_at, ..)| *due_at <= now);
        for (_, sender, charge) in self.streams.drain(..due_count) {
            // The client may have reset the stream.
            let _ = send_refusal(sender, charge);
        }
        if due_count > 0 {
            self.connection.server.api.metrics.count_refused_requests(due_count);
        }
        Poll::Ready(())
    }

    /// Ends a poll of the connection. It pauses one that has a new refusal, but only once its socket is
    /// empty: requests that wait there could not be refused in time. `shed_times` are the due times of
    /// the first and the last request that was shed. `window_bytes` is the client's connection window.
    pub fn schedule_wakeup(
        &mut self,
        context: &mut Context<'_>,
        shed_times: Option<(Instant, Instant)>,
        window_bytes: u32,
    ) {
        let own_times =
            self.streams.front().zip(self.streams.back()).map(|(first, last)| (first.0, last.0));
        let times = own_times.into_iter().chain(shed_times);
        let Some((first_due_at, last_due_at)) =
            times.reduce(|own, shed| (own.0.min(shed.0), own.1.max(shed.1)))
        else {
            self.timer = None;
            return;
        };
        self.is_paused = !is_reading_limited()
            && window_bytes >= MIN_PAUSED_WINDOW_BYTES
            && self.paused_for.replace(last_due_at) < Some(last_due_at);
        let now = Instant::now();
        // A refusal that is overdue waits for room in the socket.
        let deadline =
            if self.is_paused || first_due_at <= now { now + BATCH_INTERVAL } else { first_due_at };
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(deadline)));
        timer.as_mut().reset(deadline);
        if timer.as_mut().poll(context).is_ready() {
            context.waker().wake_by_ref();
        }
    }
}

fn send_refusal(mut sender: SendResponse<ReplyBuffer>, charge: Charge) -> Result<(), h2::Error> {
    let mut head = Response::new(());
    *head.status_mut() = StatusCode::SERVICE_UNAVAILABLE;
    head.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(PROBLEM_JSON));
    head.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
    let body = ReplyBuffer::new(Bytes::from_static(&REFUSAL_BODY), charge, None);
    sender.send_response(head, false)?.send_data(body, true)
}
