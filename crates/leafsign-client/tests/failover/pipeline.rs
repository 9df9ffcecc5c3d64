//! The batch pipeline on a slow link, under a rate limit, and with a selected region.

use std::time::{Duration, Instant};

use http::Method;
use leafsign_client::{BatchPipeline, BatchRequest, Client, Error, GroupResults};
use leafsign_protocol::http::Problem;
use leafsign_protocol::{Attributes, ErrorCode};
use serde_json::{Value, json};

use crate::mock::{Action, MockSigners};
use crate::{create_client, reply_with_json};

/// The requests in one call of the pipeline.
const GROUP_REQUEST_COUNT: usize = 250;

/// The pinned key saves its request. No reply verifies against it.
fn create_pinned_client(mocks: &MockSigners) -> Client {
    create_client(mocks).with_public_key("key", vec![0; 60].into())
}

fn push_message(pipeline: &mut BatchPipeline, client: &Client, message_len: usize) {
    let request = BatchRequest { request_id: None, message: vec![0; message_len].into() };
    pipeline.push(client, request, Attributes::default());
}

async fn collect_results(mut pipeline: BatchPipeline, client: &Client) -> GroupResults {
    pipeline.flush(client);
    let mut results = Vec::new();
    while let Some(next_results) = pipeline.take_results().await {
        results.extend(next_results);
    }
    results
}

#[tokio::test]
async fn starts_only_the_calls_that_a_slow_link_can_carry() {
    /// 1 Mbit/s gives this many replies the signers' minimum rate of 16 KiB/s.
    const MAX_CALL_COUNT: usize = 7;
    const SIGNER_COUNT: usize = 12;
    let mocks = MockSigners::start(SIGNER_COUNT, |_| Action::Hang).await;
    let client = create_pinned_client(&mocks);
    let (mut pipeline, mut request_count) =
        (BatchPipeline::new("key", 0..SIGNER_COUNT).assume_unlimited_leaves(), 0);
    while !pipeline.is_full() {
        push_message(&mut pipeline, &client, 10);
        request_count += 1;
    }
    // One more group may be queued.
    assert!(
        request_count <= (MAX_CALL_COUNT + 1) * GROUP_REQUEST_COUNT,
        "too many calls start on a link of unknown rate: {request_count} requests"
    );
}

#[tokio::test]
async fn retries_a_long_message_while_the_rate_limit_admits_others() {
    const SHORT_MESSAGE_COUNT: usize = 8;
    // The limit admits one short message per call, and the long one only after `timeout_ms`.
    let admitted_at = Instant::now() + Duration::from_secs(6);
    let mut mocks = MockSigners::start(1, move |request| {
        let signature = json!({ "signature": "", "leaf_index": 0, "replayed": false });
        if request.path.ends_with("/sign") {
            return match request.time < admitted_at {
                true => Action::Refuse(ErrorCode::RateLimited),
                false => reply_with_json(signature),
            };
        }
        let body: Value = serde_json::from_slice(&request.body).unwrap();
        let refusal = json!({ "error": Problem::new(ErrorCode::RateLimited, "rate_limit") });
        let mut results = vec![refusal; body["requests"].as_array().unwrap().len()];
        results[0] = signature;
        reply_with_json(json!({ "results": results }))
    })
    .await;
    mocks.config.timeout_ms = 3000;
    let (client, mut pipeline) =
        (create_pinned_client(&mocks), BatchPipeline::new("key", [0]).assume_unlimited_leaves());
    push_message(&mut pipeline, &client, 600_000);
    (0..SHORT_MESSAGE_COUNT).for_each(|_| push_message(&mut pipeline, &client, 10));
    let results = collect_results(pipeline, &client).await;
    let codes = Vec::from_iter(results.iter().map(|it| it.as_ref().unwrap_err().get_code()));
    assert_eq!(codes[1..], [None; SHORT_MESSAGE_COUNT]);
    assert_eq!(codes[0], None, "the long message has timed out");
}

#[tokio::test]
async fn fails_over_within_the_selected_region() {
    let mut mocks =
        MockSigners::start(3, |request| match (request.signer_index, &request.method) {
            (2, _) => Action::ResetStream,
            (_, &Method::POST) => Action::Refuse(ErrorCode::KeyFrozen),
            _ => Action::ReplyEmpty(200),
        })
        .await;
    mocks.add_region("west", 0..1);
    mocks.add_region("east", 1..3);
    let (client, mut pipeline) =
        (create_pinned_client(&mocks), BatchPipeline::new("key", 1..3).assume_unlimited_leaves());
    (0..4 * GROUP_REQUEST_COUNT).for_each(|_| push_message(&mut pipeline, &client, 10));
    assert_eq!(collect_results(pipeline, &client).await.len(), 4 * GROUP_REQUEST_COUNT);
    assert!(
        mocks.get_posts().iter().all(|post| post.signer_index != 0),
        "a call has left the selected region"
    );
}

#[tokio::test]
async fn gives_up_on_a_long_message_once_the_rate_limit_admits_nothing() {
    let mut mocks = MockSigners::start(1, |request| match request.path.ends_with("/sign") {
        true => Action::Refuse(ErrorCode::RateLimited),
        false => reply_with_json(
            json!({ "results": [{ "signature": "", "leaf_index": 0, "replayed": false }] }),
        ),
    })
    .await;
    mocks.config.timeout_ms = 2000;
    let (client, mut pipeline) =
        (create_pinned_client(&mocks), BatchPipeline::new("key", [0]).assume_unlimited_leaves());
    push_message(&mut pipeline, &client, 10);
    push_message(&mut pipeline, &client, 600_000);
    let results = collect_results(pipeline, &client).await;
    assert!(matches!(results[1], Err(Error::Unavailable { .. })), "{results:?}");
}
