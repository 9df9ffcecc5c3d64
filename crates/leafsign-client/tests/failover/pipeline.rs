//! The batch pipeline on a slow link, under a rate limit, and with a selected region.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use http::Method;
use leafsign_client::{BatchPipeline, BatchRequest, Client, Error, GroupResults};
use leafsign_protocol::admin::TokenStatus;
use leafsign_protocol::http::Problem;
use leafsign_protocol::{Attributes, ErrorCode};
use serde_json::{Value, json};

use crate::mock::{Action, MockSigners};
use crate::{create_client, create_signed_reply, reply_with_json};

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

/// Replays 100 requests with a key that has 2 leaves left. Returns the calls to sign, and the reads of the key.
async fn count_calls_of_replays() -> (usize, usize) {
    let (public_key, mut signature) = create_signed_reply(&[0; 10]);
    signature["replayed"] = true.into();
    let read_count = Arc::new(AtomicUsize::new(0));
    let script_count = read_count.clone();
    let mocks = MockSigners::start(1, move |request| match request.path.as_str() {
        "/v1/keys/key" => {
            script_count.fetch_add(1, Ordering::SeqCst);
            reply_with_json(json!({
                "name": "key", "params": "", "hash": "", "state": "active", "max_rate": 0, "burst": 0,
                "capacity": 32, "spent": 30, "skipped": 0, "leased": 0, "remaining": 2,
                "skipped_by_restore": 0, "skipped_by_faulty_tree": 0, "public_key": "", "ready": true,
                "built_leaves": 0, "tree_waits": 0, "recent_leaves_per_hour": 0, "backed_up": true,
                "hour_old_restore_cost": 0, "created_at_ms": 0,
            }))
        }
        "/v1/me" => reply_with_json(json!(TokenStatus { team: "boot".into(), ..TokenStatus::default() })),
        "/v1/teams/boot" => reply_with_json(json!({ "name": "boot", "keys": [], "suspended": false, "spent": 0 })),
        "/readyz" => Action::ReplyEmpty(200),
        _ => {
            let body: Value = serde_json::from_slice(&request.body).unwrap();
            let count = body["requests"].as_array().unwrap().len();
            reply_with_json(json!({ "results": vec![&signature; count] }))
        }
    })
    .await;
    let client = create_client(&mocks).with_public_key("key", public_key.into());
    let mut pipeline = BatchPipeline::new("key", [0]);
    (0..100).for_each(|_| push_message(&mut pipeline, &client, 10));
    assert_eq!(collect_results(pipeline, &client).await.into_iter().flatten().count(), 100);
    (mocks.get_posts().len(), read_count.load(Ordering::SeqCst))
}

/// A read is also due each second, so a slow machine makes some more.
#[tokio::test]
async fn replays_need_no_status_read_per_group() {
    let start = Instant::now();
    let (_, read_count) = count_calls_of_replays().await;
    assert!(read_count as u64 <= 2 + 2 * start.elapsed().as_secs(), "{read_count} reads");
}

#[tokio::test]
#[should_panic(expected = "known issue: replays are cut at the remaining leaves")]
async fn known_issue_replays_full_groups_near_the_end_of_a_key() {
    let (call_count, _) = count_calls_of_replays().await;
    assert!(
        call_count < 10,
        "known issue: replays are cut at the remaining leaves: {call_count} calls"
    );
}
