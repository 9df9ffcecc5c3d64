//! An `h2` client against an `h2` server behind the filter. The client checks every frame and window.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use axum::http::{HeaderMap, Request, Response};
use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::join_all;
use h2::client::{Builder, ResponseFuture, SendRequest};
use leafsign_protocol::{TICKET_SEPARATOR, format_token};
use tokio::io::{DuplexStream, duplex};
use tokio::time::sleep;

use super::super::linger::LINGER_TIMEOUT;
use super::super::problem::{PROBLEM_JSON, REFUSAL_BODY, REFUSAL_DELAY};
use super::frames::{ACK, END_HEADERS, END_STREAM, HEADERS, SETTINGS, WINDOW_UPDATE, append_frame};
use super::*;

const REPLY_LEN: usize = 3000;
const WIDE_WINDOW_BYTES: u32 = 2 << 20;
const DEFAULT_WINDOW_BYTES: u32 = 65_535;
/// With every symbol of the short Huffman codes that a token or a path can have.
const REFUSED: &str =
    "Bearer 0123456789_abcdefghijklmnopqrstuvwxyz-ABCDEFGHIJKLMNOPQRSTUVWXYZ./%=:&*,;";
const REFUSED_SECRET: [u8; 32] = [1; 32];
const ADMITTED: &str = "Bearer admitted";
const SIGN_PATH: &str = "/v1/keys/key/sign";

#[derive(Default)]
struct Counts {
    delivered_count: AtomicUsize,
    /// Of the delivered requests, those that need no second admission.
    admitted_count: AtomicUsize,
    refusal_count: AtomicUsize,
}

impl Admission for Counts {
    fn is_admitted(&self, token_hash: &TokenHash) -> bool {
        ![&REFUSED["Bearer ".len()..], &format_token(&REFUSED_SECRET)]
            .map(TokenHash::from_token)
            .contains(token_hash)
    }

    fn count_refusals(&self, refusal_count: usize) {
        self.refusal_count.fetch_add(refusal_count, SeqCst);
    }
}

/// Answers each delivered request with 200 once it has read the body.
async fn serve(socket: DuplexStream, counts: Arc<Counts>) {
    let stream = SheddingStream::new(socket, &*counts);
    stream.set_mode(Mode::NotAdmitted);
    let handshake = h2::server::Builder::new().header_table_size(0).handshake(&stream);
    let (mut protocol, mut timer) =
        (handshake.await.unwrap(), tokio::time::interval(REFUSAL_DELAY));
    poll_fn(|context| {
        while timer.poll_tick(context).is_ready() {}
        loop {
            let (request, mut sender) = match protocol.poll_accept(context) {
                Poll::Ready(Some(accepted)) => accepted.unwrap(),
                Poll::Ready(None) => return Poll::Ready(()),
                Poll::Pending if stream.resume_reading() => continue,
                Poll::Pending => break,
            };
            counts.delivered_count.fetch_add(1, SeqCst);
            let has_admitted = stream.has_admitted(sender.stream_id().into());
            counts.admitted_count.fetch_add(has_admitted.into(), SeqCst);
            tokio::spawn(async move {
                read_body(request.into_body()).await;
                let mut body = sender.send_response(Response::new(()), false).unwrap();
                body.send_data(Bytes::from(vec![7; REPLY_LEN]), true).unwrap();
            });
        }
        let _ = stream.poll_refusals(context);
        Poll::Pending
    })
    .await
}

/// `pipe_len` bounds each read and write. The first request tells the client the server's settings.
async fn connect(pipe_len: usize, builder: &Builder) -> (SendRequest<Bytes>, Arc<Counts>) {
    let ((client_socket, server_socket), counts) = (duplex(pipe_len), Arc::<Counts>::default());
    tokio::spawn(serve(server_socket, counts.clone()));
    let (client, connection) = builder.handshake(client_socket).await.unwrap();
    tokio::spawn(async { connection.await.unwrap() });
    for _ in 0..2 {
        assert_eq!(call(&client, SIGN_PATH, ADMITTED, 32).await, 200);
    }
    counts.delivered_count.store(0, SeqCst);
    (client, counts)
}

/// `h2` starts with the whole default window, which leaves the filter none.
async fn use_initial_window(client: &SendRequest<Bytes>, counts: &Counts) {
    for _ in 0..DEFAULT_WINDOW_BYTES as usize / REPLY_LEN {
        assert_eq!(call(client, SIGN_PATH, ADMITTED, 32).await, 200);
    }
    counts.delivered_count.store(0, SeqCst);
}

fn create_builder(connection_window_bytes: u32) -> Builder {
    Builder::new().initial_connection_window_size(connection_window_bytes).clone()
}

fn start_call(
    client: &SendRequest<Bytes>,
    path: &str,
    token: &str,
    len: usize,
) -> (ResponseFuture, h2::SendStream<Bytes>) {
    let request = Request::post(format!("https://signer{path}")).header("authorization", token);
    let request = request.header("content-length", len).header("other", "{\"file\": \"a\"}");
    client.clone().send_request(request.body(()).unwrap(), false).unwrap()
}

async fn call(client: &SendRequest<Bytes>, path: &str, token: &str, len: usize) -> u16 {
    let (response, mut body) = start_call(client, path, token, len);
    body.send_data(vec![1; len].into(), true).unwrap();
    read_status(response).await
}

async fn read_status(response: ResponseFuture) -> u16 {
    let (head, body) = response.await.unwrap().into_parts();
    if head.status == 200 {
        assert_eq!(read_body(body).await, [7; REPLY_LEN]);
    } else {
        assert_eq!(
            [&head.headers["content-type"], &head.headers["retry-after"]],
            [PROBLEM_JSON, "1"]
        );
        assert_eq!(read_body(body).await, *REFUSAL_BODY);
    }
    head.status.as_u16()
}

async fn read_body(mut body: h2::RecvStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    while let Some(chunk) = body.data().await {
        let chunk = chunk.unwrap();
        body.flow_control().release_capacity(chunk.len()).unwrap();
        bytes.extend(chunk);
    }
    bytes
}

/// The bodies exceed both connection windows several times, so a leak in either would stall it.
#[tokio::test(start_paused = true)]
async fn sheds_only_refused_requests_in_pieces_of_any_length() {
    let windows = [WIDE_WINDOW_BYTES, DEFAULT_WINDOW_BYTES];
    for (pipe_len, window_bytes) in windows
        .into_iter()
        .flat_map(|window_bytes| [61, 1000, 1 << 20].map(|pipe_len| (pipe_len, window_bytes)))
    {
        let (client, counts) = connect(pipe_len, &create_builder(window_bytes)).await;
        use_initial_window(&client, &counts).await;
        for _ in 0..20 {
            let calls = (0..200).map(|index| {
                call(&client, SIGN_PATH, if index % 3 == 0 { ADMITTED } else { REFUSED }, 100)
            });
            let expected =
                Vec::from_iter((0..200).map(|index| if index % 3 == 0 { 200 } else { 503 }));
            assert_eq!(join_all(calls).await, expected);
        }
        assert_eq!(counts.delivered_count.load(SeqCst), 20 * 67);
        assert_eq!(counts.refusal_count.load(SeqCst), 20 * 133);
    }
}

/// The bodies of the refusals are three times the window.
#[tokio::test(start_paused = true)]
async fn refusals_wait_for_the_window_and_are_reset_only_if_it_stays_closed() {
    let (client, counts) = connect(1 << 20, &create_builder(DEFAULT_WINDOW_BYTES)).await;
    use_initial_window(&client, &counts).await;
    let call_count = 3 * DEFAULT_WINDOW_BYTES as usize / REFUSAL_BODY.len();
    let calls = (0..call_count).map(|_| call(&client, SIGN_PATH, REFUSED, 1));
    assert_eq!(join_all(calls).await, vec![503; call_count]);

    let unread_responses = (0..call_count).map(|_| {
        let (response, mut body) = start_call(&client, SIGN_PATH, REFUSED, 1);
        body.send_data(vec![1].into(), true).unwrap();
        response
    });
    let results = join_all(unread_responses).await;
    assert_eq!(results[0].as_ref().unwrap().status(), 503);
    let last_error = results[call_count - 1].as_ref().unwrap_err();
    assert_eq!(last_error.reason(), Some(h2::Reason::REFUSED_STREAM));
    drop(results);
    assert_eq!(call(&client, SIGN_PATH, ADMITTED, 32).await, 200);
    assert_eq!(counts.delivered_count.load(SeqCst), 1);
}

#[tokio::test(start_paused = true)]
async fn delays_refusals_until_the_client_nears_its_limit_of_streams() {
    let (client, _) = connect(1 << 20, &create_builder(WIDE_WINDOW_BYTES)).await;
    let started_at = Instant::now();
    let calls = (0..2100).map(async |_| {
        assert_eq!(call(&client, SIGN_PATH, REFUSED, 1).await, 503);
        started_at.elapsed() >= REFUSAL_DELAY
    });
    assert_eq!(join_all(calls).await.into_iter().filter(|is_delayed| *is_delayed).count(), 2048);
}

#[tokio::test(start_paused = true)]
async fn leaves_other_requests_and_clients_without_a_spare_window_to_h2() {
    let (client, _) = connect(1 << 20, &create_builder(WIDE_WINDOW_BYTES)).await;
    for (path, len) in
        [("/v1/keys/key/freeze", 32), ("/v1/keys/key/sign?format=lms", 32), (SIGN_PATH, 200_000)]
    {
        assert_eq!(call(&client, path, REFUSED, len).await, 200, "{path} {len}");
    }
    for builder in [
        &create_builder(DEFAULT_WINDOW_BYTES),
        create_builder(WIDE_WINDOW_BYTES).initial_window_size(100),
    ] {
        let (client, _) = connect(1 << 20, builder).await;
        let calls = (0..100).map(|_| call(&client, SIGN_PATH, REFUSED, 32));
        assert_eq!(join_all(calls).await, [200; 100]);
    }
}

#[tokio::test(start_paused = true)]
async fn connection_survives_resets_and_late_bodies_of_shed_requests() {
    let (client, counts) = connect(1 << 20, &create_builder(WIDE_WINDOW_BYTES)).await;
    let (_response, mut cancelled) = start_call(&client, SIGN_PATH, REFUSED, 32);
    let (response, _body) = start_call(&client, SIGN_PATH, REFUSED, 32);
    sleep(Duration::from_millis(1)).await;
    cancelled.send_reset(h2::Reason::CANCEL);
    assert_eq!(read_status(response).await, 503, "its body never arrives");
    assert_eq!(call(&client, SIGN_PATH, ADMITTED, 32).await, 200);
    assert_eq!((counts.delivered_count.load(SeqCst), counts.refusal_count.load(SeqCst)), (1, 2));
}

/// Node 20 never emits `close` for a stream that is reset while its body waits for the window.
#[tokio::test(start_paused = true)]
async fn refusal_waits_for_a_late_body_and_delays_no_other_refusal() {
    let (client, counts) = connect(1 << 20, &create_builder(WIDE_WINDOW_BYTES)).await;
    let (mut response, mut body) = start_call(&client, SIGN_PATH, REFUSED, 32);
    let started_at = Instant::now();
    assert_eq!(call(&client, SIGN_PATH, REFUSED, 32).await, 503);
    assert!(started_at.elapsed() <= 2 * REFUSAL_DELAY);
    assert_eq!(call(&client, SIGN_PATH, ADMITTED, 32).await, 200);

    sleep(LINGER_TIMEOUT / 2).await;
    assert!((&mut response).now_or_never().is_none(), "the response precedes the request's body");
    body.send_data(vec![1; 32].into(), true).unwrap();
    let ended_at = Instant::now();
    assert_eq!(read_status(response).await, 503);
    assert_eq!(ended_at.elapsed(), Duration::ZERO);
    assert_eq!((counts.delivered_count.load(SeqCst), counts.refusal_count.load(SeqCst)), (1, 2));
}

/// A long trailer section has CONTINUATION frames. `h2` has seen a higher stream ID in half of the cases.
#[tokio::test(start_paused = true)]
async fn discards_the_trailers_of_a_shed_request() {
    let (client, counts) = connect(1 << 20, &create_builder(WIDE_WINDOW_BYTES)).await;
    for (value_len, has_later_request) in [(1, false), (1, true), (40_000, false), (40_000, true)] {
        let (response, mut body) = start_call(&client, SIGN_PATH, REFUSED, 32);
        body.send_data(vec![1; 32].into(), false).unwrap();
        if has_later_request {
            assert_eq!(call(&client, SIGN_PATH, ADMITTED, 32).await, 200);
        }
        let trailer = ("x-build".parse().unwrap(), "X".repeat(value_len).parse().unwrap());
        body.send_trailers(HeaderMap::from_iter([trailer])).unwrap();
        let ended_at = Instant::now();
        assert_eq!(read_status(response).await, 503);
        assert!(ended_at.elapsed() <= 2 * REFUSAL_DELAY, "the trailers end the request");
    }
    assert_eq!(call(&client, SIGN_PATH, ADMITTED, 32).await, 200);
    assert_eq!((counts.delivered_count.load(SeqCst), counts.refusal_count.load(SeqCst)), (3, 4));
}

/// Returns what `h2` gets of the client's `frames`, if no token is admitted.
fn filter_frames(filter: &mut Filter, frames: &[(u8, u8, u32, &[u8])]) -> Vec<u8> {
    for (kind, flags, stream_id, payload) in frames {
        append_frame(&mut filter.input, *kind, *flags, *stream_id, payload);
    }
    let mut bytes = vec![0; 1000];
    let mut buffer = ReadBuf::new(&mut bytes);
    filter.move_input(&mut buffer, |_| false);
    buffer.filled().into()
}

/// An `h2` client sends no trailers after a reset, but they can cross it on the wire.
#[tokio::test(start_paused = true)]
async fn sheds_only_without_a_dynamic_table_and_discards_trailers_that_cross_the_refusal() {
    const HEAD: &[u8] = b"\x83\x04\x0f/v1/keys/k/sign\x1f\x08\x08Bearer t\x0f\x0d\x010";
    let mut filter = Filter::new();
    (filter.passed_len, filter.mode) = (0, Mode::NotAdmitted);
    let mut response = Vec::new();
    append_frame(&mut response, HEADERS, END_HEADERS, 1, b"\x88");
    filter.record_output(&response);
    filter_frames(&mut filter, &[(WINDOW_UPDATE, 0, 0, &WIDE_WINDOW_BYTES.to_be_bytes())]);
    assert!(filter_frames(&mut filter, &[(HEADERS, END_HEADERS, 3, HEAD)]).ends_with(HEAD));
    filter_frames(&mut filter, &[(SETTINGS, ACK, 0, &[])]);
    assert!(filter_frames(&mut filter, &[(HEADERS, END_HEADERS, 5, HEAD)]).is_empty());
    assert!(!filter_frames(&mut filter, &[(HEADERS, END_HEADERS, 7, b"\x82")]).is_empty());

    tokio::time::advance(REFUSAL_DELAY + LINGER_TIMEOUT).await;
    assert_eq!(filter.append_output(&mut Vec::new(), MAX_OUTPUT_BYTES), 1);
    for (stream_id, is_discarded) in [(5, true), (3, false)] {
        let trailers = (HEADERS, END_HEADERS | END_STREAM, stream_id, &b"\x40\x01n\x01v"[..]);
        assert_eq!(filter_frames(&mut filter, &[trailers]).is_empty(), is_discarded);
    }
}

/// The bodies of the refusals are twice the window, and the client reads none for a while.
#[tokio::test(start_paused = true)]
async fn client_that_reads_late_gets_every_refusal_as_a_response() {
    let (client, counts) = connect(1 << 20, &create_builder(DEFAULT_WINDOW_BYTES)).await;
    use_initial_window(&client, &counts).await;
    let call_count = 2 * DEFAULT_WINDOW_BYTES as usize / REFUSAL_BODY.len();
    let responses = Vec::from_iter((0..call_count).map(|_| {
        let (response, mut body) = start_call(&client, SIGN_PATH, REFUSED, 1);
        body.send_data(vec![1].into(), true).unwrap();
        response
    }));
    sleep(LINGER_TIMEOUT / 2).await;
    assert_eq!(join_all(responses.into_iter().map(read_status)).await, vec![503; call_count]);
    assert_eq!(counts.refusal_count.load(SeqCst), call_count);
}

#[tokio::test(start_paused = true)]
async fn sheds_the_requests_of_a_token_with_a_ticket() {
    let (client, _) = connect(1 << 20, &create_builder(WIDE_WINDOW_BYTES)).await;
    for (secret, expected) in [(REFUSED_SECRET, 503), ([2; 32], 200)] {
        let token =
            format!("Bearer {}{TICKET_SEPARATOR}{}", format_token(&secret), "T".repeat(1500));
        assert_eq!(call(&client, SIGN_PATH, &token, 32).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_request_whose_token_the_filter_has_checked_needs_no_second_admission() {
    let (client, counts) = connect(1 << 20, &create_builder(WIDE_WINDOW_BYTES)).await;
    for (path, token, len, expected_count) in [
        (SIGN_PATH, ADMITTED, 32, 50),
        (SIGN_PATH, "bearer admitted", 32, 0),
        (SIGN_PATH, "Bearer  admitted", 32, 0),
        (SIGN_PATH, "Bearer admitted ", 32, 0),
        (SIGN_PATH, ADMITTED, 20_000, 0),
        ("/v1/keys/key/freeze", ADMITTED, 32, 0),
    ] {
        counts.admitted_count.store(0, SeqCst);
        assert_eq!(join_all((0..50).map(|_| call(&client, path, token, len))).await, [200; 50]);
        assert_eq!(counts.admitted_count.load(SeqCst), expected_count, "{path} {token} {len}");
    }
}
