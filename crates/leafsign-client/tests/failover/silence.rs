//! Signers that stop replying, alone or by region.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use http::Method;
use leafsign_client::Client;

use crate::mock::{Action, MockSigners};
use crate::{MESSAGE_LENS, assert_balanced, count_first_attempts, create_client, send_burst};

/// Starts a region `near` of 8 signers and a region `far` of 4, and a connected client. Signers
/// whose index is below the returned counter are silent.
async fn start_two_regions() -> (MockSigners, Client, Arc<AtomicUsize>) {
    let silent_count = Arc::new(AtomicUsize::new(0));
    let counter = silent_count.clone();
    let mut mocks = MockSigners::start(12, move |request| {
        let is_silent = request.signer_index < counter.load(Ordering::SeqCst);
        if is_silent { Action::Hang } else { Action::Reply(b"signature".into()) }
    })
    .await;
    mocks.add_region("near", 0..8);
    mocks.add_region("far", 8..12);
    let client = create_client(&mocks);
    // The timeouts follow each endpoint's least round trip, so all must be sampled without a stall.
    for _ in 0..20 {
        while client.probe_endpoints().await < 12 {}
    }
    (mocks, client, silent_count)
}

/// Repeats rounds of 400 calls until one uses every endpoint in `indexes`, and returns its counts.
async fn wait_for_first_attempts(
    client: &Client,
    indexes: Range<usize>,
    message_len: usize,
) -> [usize; 12] {
    for _ in 0..100 {
        tokio::time::sleep(Duration::from_millis(300)).await;
        let counts = count_first_attempts(client, 400, message_len).await;
        if !counts[indexes.clone()].contains(&0) {
            return counts;
        }
    }
    panic!("the client did not return to the endpoints {indexes:?}");
}

/// After a timeout, the second attempt would stay in the region.
#[tokio::test]
async fn leaves_silent_region_before_attempt_timeout() {
    for message_len in MESSAGE_LENS {
        let (_mocks, client, silent_count) = start_two_regions().await;
        silent_count.store(8, Ordering::SeqCst);
        for reply in send_burst(&client, 40, message_len).await {
            reply.result.unwrap();
            let indexes: Vec<_> =
                reply.attempts.iter().map(|attempt| attempt.endpoint_index).collect();
            assert!(indexes[0] < 8 && indexes[1] >= 8, "{indexes:?}");
        }
        let counts = count_first_attempts::<12>(&client, 40, message_len).await;
        assert_balanced(&counts[8..], 10, message_len);
    }
}

#[tokio::test]
async fn limits_share_of_first_recovered_signer() {
    for message_len in MESSAGE_LENS {
        let (_mocks, client, silent_count) = start_two_regions().await;
        silent_count.store(8, Ordering::SeqCst);
        assert_eq!(client.probe_endpoints().await, 4);
        silent_count.store(7, Ordering::SeqCst);
        let counts = wait_for_first_attempts(&client, 7..8, message_len).await;
        assert!((150..=160).contains(&counts[7]), "{counts:?}");
        silent_count.store(0, Ordering::SeqCst);
        let counts = wait_for_first_attempts(&client, 0..8, message_len).await;
        assert_balanced(&counts[..8], 50, message_len);
    }
}

#[tokio::test]
async fn stays_in_region_during_election() {
    let mut mocks = MockSigners::start(12, |request| match request.method {
        Method::POST => Action::ReplyAfter(Duration::from_millis(700), b"signature".into()),
        _ => Action::Reply(b"signature".into()),
    })
    .await;
    mocks.add_region("near", 0..8);
    for message_len in MESSAGE_LENS {
        let client = create_client(&mocks);
        while client.probe_endpoints().await < 12 {}
        for reply in send_burst(&client, 40, message_len).await {
            assert!(reply.attempts.iter().take(2).all(|attempt| attempt.endpoint_index < 8));
        }
        let counts = count_first_attempts::<12>(&client, 40, message_len).await;
        assert_balanced(&counts[..8], 5, message_len);
    }
}

/// A login may take seconds, like a transfer, but it delays no probe on its connection.
#[tokio::test]
async fn leaves_silent_region_before_attempt_timeout_beside_logins() {
    let is_silent = Arc::new(AtomicBool::new(false));
    let (flag, login_count) = (is_silent.clone(), 16);
    let mut mocks = MockSigners::start(4, move |request| match request.path.as_str() {
        "/v1/time" => Action::Reply(br#"{"time_ms":1}"#.into()),
        "/v1/login" => Action::Hang,
        _ if request.signer_index < 2 && flag.load(Ordering::SeqCst) => Action::Hang,
        _ => Action::Reply(b"signature".into()),
    })
    .await;
    mocks.add_region("near", 0..2);
    mocks.add_region("far", 2..4);
    let client = create_client(&mocks);
    for _ in 0..20 {
        while client.probe_endpoints().await < 4 {}
    }
    for _ in 0..login_count {
        let client = client.clone();
        tokio::spawn(async move { client.log_in(None).await });
    }
    while mocks.get_posts().len() < login_count {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    is_silent.store(true, Ordering::SeqCst);
    for reply in send_burst(&client, 40, MESSAGE_LENS[0]).await {
        reply.result.unwrap();
        let indexes: Vec<_> = reply.attempts.iter().map(|attempt| attempt.endpoint_index).collect();
        assert!(indexes.iter().filter(|index| **index < 2).count() <= 1, "{indexes:?}");
    }
}
