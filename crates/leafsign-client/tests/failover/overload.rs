//! The retry budget, and signers that shed load.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use http::Method;
use leafsign_client::Error;
use leafsign_protocol::ErrorCode;

use crate::mock::{Action, MockSigners};
use crate::{create_client, send_sample};

const CALL_COUNT: usize = 2_000;

/// Starts ready signers that refuse every sign request while the returned flag is set.
async fn start_shedding_signers(signer_count: usize) -> (MockSigners, Arc<AtomicBool>) {
    let is_shedding = Arc::new(AtomicBool::new(true));
    let flag = is_shedding.clone();
    let mocks = MockSigners::start(signer_count, move |request| match request.method {
        Method::POST if flag.load(Ordering::SeqCst) => Action::Refuse(ErrorCode::Unavailable),
        _ => Action::Reply(b"signature".into()),
    })
    .await;
    (mocks, is_shedding)
}

#[tokio::test]
async fn bounds_retries_and_waits_for_deadline() {
    let (mocks, _) = start_shedding_signers(4).await;
    let (timeout, start) = (Duration::from_secs(3), Instant::now());
    let client = create_client(&mocks).with_timeout(timeout);
    let replies = join_all((0..CALL_COUNT).map(|_| send_sample(&client))).await;
    let retry_count: usize = replies.iter().map(|reply| reply.attempts.len() - 1).sum();
    let max_retry_count = 600 + CALL_COUNT / 5 + 20 * (start.elapsed().as_secs() as usize + 1);
    assert!(retry_count <= max_retry_count, "{retry_count} retries");
    for reply in replies {
        let error = reply.result.unwrap_err();
        assert!(
            matches!(error, Error::Unavailable { elapsed, .. } if elapsed >= timeout),
            "{error}"
        );
    }
}

/// At the budget's rate without calls, the backlog would need 100 s.
#[tokio::test]
async fn drains_backlog_after_overload() {
    let (mocks, is_shedding) = start_shedding_signers(4).await;
    let client = create_client(&mocks).with_timeout(Duration::from_secs(40));
    let end_overload = async {
        while mocks.get_posts().len() < CALL_COUNT + 1_000 {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        is_shedding.store(false, Ordering::SeqCst);
    };
    let calls = join_all((0..CALL_COUNT).map(|_| send_sample(&client)));
    let (replies, ()) = tokio::join!(calls, end_overload);
    assert!(replies.iter().all(|reply| reply.result.is_ok()));
}

#[tokio::test]
async fn keeps_refused_calls_and_later_calls_in_region() {
    let mut mocks = MockSigners::start(6, |request| match request.method {
        Method::POST if request.repeat_count < 3 => Action::Refuse(ErrorCode::Unavailable),
        _ => Action::Reply(b"signature".into()),
    })
    .await;
    mocks.add_region("near", 0..4);
    let client = create_client(&mocks);
    for _ in 0..2 {
        send_sample(&client).await.result.unwrap();
    }
    let indexes: Vec<_> = mocks.get_posts().iter().map(|post| post.signer_index).collect();
    assert!(indexes.len() == 5 && indexes.iter().all(|&index| index < 4), "{indexes:?}");
}

#[tokio::test]
async fn avoids_refusing_signer_only_if_unready() {
    for is_ready in [true, false] {
        let mocks = MockSigners::start(2, move |request| match request.signer_index {
            0 if is_ready && request.method == Method::GET => Action::Reply(b"signature".into()),
            0 => Action::Refuse(ErrorCode::Unavailable),
            _ => Action::ReplyAfter(Duration::from_millis(20), b"signature".into()),
        })
        .await;
        let client = create_client(&mocks);
        send_sample(&client).await.result.unwrap();
        let endpoint_index = send_sample(&client).await.attempts[0].endpoint_index;
        assert_eq!(endpoint_index, usize::from(!is_ready));
    }
}
