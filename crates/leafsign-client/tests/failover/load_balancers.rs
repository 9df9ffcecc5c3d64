//! Endpoints that are load balancers in front of several signers.

use std::time::Duration;

use leafsign_client::{Client, ClientConfig, Error};
use leafsign_protocol::ErrorCode;
use leafsign_protocol::http::CreateKeyBody;
use serde_json::json;
use tokio::net::{TcpListener, TcpStream};

use crate::mock::{Action, MockSigners};
use crate::{create_client, reply_with_json};

/// A stalled machine makes the client reconnect, so one call could succeed by chance.
const TRIAL_COUNT: usize = 5;

/// Sends one call through a TCP load balancer, and returns whether it succeeds. The first
/// connections go to `first_endpoints`, and each later one to the first endpoint of `config`.
async fn try_sign_through_balancer(
    config: &ClientConfig,
    first_endpoints: &[&str],
    message_len: usize,
) -> bool {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let get_address = |endpoint: &str| endpoint.replace("https://", "");
    let first_addresses = Vec::from_iter(first_endpoints.iter().copied().map(get_address));
    let later_address = get_address(&config.endpoints[0]);
    let mut config = config.clone();
    config.endpoints = vec![format!("https://{}", listener.local_addr().unwrap())];
    config.timeout_ms = 5000;
    tokio::spawn(async move {
        for address in first_addresses.into_iter().chain(std::iter::repeat(later_address)) {
            let (mut client, _) = listener.accept().await.unwrap();
            let mut signer = TcpStream::connect(address).await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut client, &mut signer).await },
            );
        }
    });
    Client::new(config)
        .unwrap()
        .sign_unverified("key", None, vec![0; message_len])
        .await
        .result
        .is_ok()
}

/// Starts one signer that signs, and one that answers every request with 503.
async fn start_signers() -> MockSigners {
    let mocks = MockSigners::start(2, |request| match request.signer_index {
        0 => Action::Reply(b"signature".into()),
        _ => Action::Refuse(ErrorCode::Unavailable),
    })
    .await;
    assert!(try_sign_through_balancer(&mocks.config, &[], 1).await);
    mocks
}

#[tokio::test]
async fn reconnects_after_503_from_an_unready_signer() {
    let mocks = start_signers().await;
    for _ in 0..TRIAL_COUNT {
        let is_signed =
            try_sign_through_balancer(&mocks.config, &[&mocks.config.endpoints[1]], 1).await;
        assert!(is_signed, "the client keeps a connection that gets only 503");
    }
}

#[tokio::test]
async fn reconnects_after_one_invalid_certificate() {
    let (mocks, untrusted) = (start_signers().await, start_signers().await);
    for _ in 0..TRIAL_COUNT {
        let is_signed =
            try_sign_through_balancer(&mocks.config, &[&untrusted.config.endpoints[0]], 1).await;
        assert!(is_signed, "one invalid certificate excludes the whole endpoint");
    }
}

#[tokio::test]
async fn large_upload_skips_silent_back_ends() {
    let (mocks, listener) =
        (start_signers().await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let silent_endpoint = listener.local_addr().unwrap().to_string();
    assert!(try_sign_through_balancer(&mocks.config, &[&*silent_endpoint; 2], 12 << 20).await);
}

/// Returns whether a signer answers a key creation, whose attempts and probes `script` handles. Its
/// arguments are the signer's index, and for an attempt the number of earlier ones.
async fn is_key_creation_answered(
    signer_count: usize,
    script: fn(usize, Option<usize>) -> Action,
) -> bool {
    let mocks = MockSigners::start(signer_count, move |request| match request.path.as_str() {
        "/v1/time" => reply_with_json(json!({ "time_ms": 1 })),
        path => script(request.signer_index, (path == "/v1/keys").then_some(request.repeat_count)),
    })
    .await;
    let client = create_client(&mocks).with_timeout(Duration::from_secs(3));
    let body = CreateKeyBody { name: "key".into(), ..CreateKeyBody::default() };
    let result = tokio::time::timeout(Duration::from_secs(60), client.create_key(&body)).await;
    matches!(result.expect("the call ends"), Err(Error::Refused(_)))
}

#[tokio::test]
async fn key_creation_outlasts_the_timeouts_of_a_balancer_only_if_probes_are_answered() {
    const BALANCER_TIMEOUT: Duration = Duration::from_secs(2);
    let with_live_signer = is_key_creation_answered(1, |_, attempt_index| match attempt_index {
        Some(..4) => Action::TimeOutAfter(BALANCER_TIMEOUT),
        Some(_) => Action::Refuse(ErrorCode::AlreadyExists),
        None => Action::ReplyEmpty(200),
    });
    let with_frozen_signer =
        is_key_creation_answered(1, |_, _| Action::TimeOutAfter(BALANCER_TIMEOUT));
    assert_eq!(tokio::join!(with_live_signer, with_frozen_signer), (true, false));
}

#[tokio::test]
async fn key_creation_leaves_a_frozen_signer_behind_a_balancer() {
    let script = |signer_index, attempt_index| match (signer_index, attempt_index) {
        (0, Some(_)) => Action::Hang,
        (_, Some(_)) => Action::Refuse(ErrorCode::AlreadyExists),
        // The balancer sends the probes to another signer.
        (_, None) => Action::ReplyEmpty(200),
    };
    assert!(is_key_creation_answered(2, script).await);
}
