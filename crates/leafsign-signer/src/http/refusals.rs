//! The refusals of one HTTP/2 connection during overload.
//!
//! A signer then refuses several requests for each that it serves, so a refusal has no future, timer
//! or encoding of its own. A system call would cost more than all the rest, so a connection that has
//! been refused is served only once per `BATCH_INTERVAL`.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::LazyLock;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::http::header::{CONTENT_TYPE, RETRY_AFTER};
use axum::http::{HeaderValue, Response, StatusCode};
use bytes::Bytes;
use h2::server::SendResponse;
use tokio::time::{Instant, Sleep, sleep_until};

use super::account::{Charge, ReplyBuffer};
use super::problem::PROBLEM_JSON;
use super::requests::{Connection, REFUSAL_DELAY};
use crate::core::create_overload_problem;

const BATCH_INTERVAL: Duration = REFUSAL_DELAY.checked_div(10).unwrap();
/// The memory of a stream whose head and body were dropped.
const STREAM_BYTES: u64 = 512;

static BODY: LazyLock<Vec<u8>> = LazyLock::new(|| {
    serde_json::to_vec(&create_overload_problem()).expect("a problem has a JSON encoding")
});

pub(super) struct RefusalQueue<'a> {
    connection: &'a Connection,
    /// Each with the time of its response.
    streams: VecDeque<(Instant, SendResponse<ReplyBuffer>, Charge)>,
    /// The time of the first refusal in the current poll.
    refused_at: Option<Instant>,
    timer: Option<Pin<Box<Sleep>>>,
    /// Whether the connection does nothing until `timer` expires.
    is_paused: bool,
}

impl<'a> RefusalQueue<'a> {
    pub fn new(connection: &'a Connection) -> Self {
        Self {
            connection,
            streams: VecDeque::new(),
            refused_at: None,
            timer: None,
            is_paused: false,
        }
    }

    /// Takes a stream whose request has arrived whole.
    pub fn push_stream(&mut self, sender: SendResponse<ReplyBuffer>) {
        let due_at = *self.refused_at.get_or_insert_with(Instant::now) + REFUSAL_DELAY;
        let charge = self.connection.account.create_charge(STREAM_BYTES);
        self.streams.push_back((due_at, sender, charge));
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

    /// Ends a poll of the connection, and pauses it if that poll refused a request.
    pub fn schedule_wakeup(&mut self, context: &mut Context<'_>) {
        let Some(&(due_at, ..)) = self.streams.front() else {
            self.timer = None;
            return;
        };
        let pause_end = self.refused_at.take().map(|refused_at| refused_at + BATCH_INTERVAL);
        self.is_paused = pause_end.is_some();
        let deadline = pause_end.unwrap_or(due_at);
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
    let body = ReplyBuffer::new(Bytes::from_static(&BODY), charge, None);
    sender.send_response(head, false)?.send_data(body, true)
}
