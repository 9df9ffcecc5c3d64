//! The README's known issues of one endpoint with several signers. Each test is expected to fail.

use leafsign_client::{Client, ClientConfig};
use leafsign_protocol::ErrorCode;
use tokio::net::{TcpListener, TcpStream};

use crate::mock::{Action, MockSigners};
use crate::send_sample;

/// A stalled machine makes the client reconnect, so one call could succeed by chance.
const TRIAL_COUNT: usize = 5;

/// Sends one call through a TCP load balancer, and returns whether it succeeds. The first
/// connection goes to `first_endpoint`, and each later one to the first endpoint of `config`.
async fn try_sign_through_balancer(config: &ClientConfig, first_endpoint: &str) -> bool {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let [first_address, later_address] =
        [first_endpoint, &config.endpoints[0]].map(|endpoint| endpoint.replace("https://", ""));
    let mut config = config.clone();
    config.endpoints = vec![format!("https://{}", listener.local_addr().unwrap())];
    config.timeout_ms = 5000;
    tokio::spawn(async move {
        for address in std::iter::once(first_address).chain(std::iter::repeat(later_address)) {
            let (mut client, _) = listener.accept().await.unwrap();
            let mut signer = TcpStream::connect(address).await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut client, &mut signer).await },
            );
        }
    });
    send_sample(&Client::new(config).unwrap()).await.result.is_ok()
}

/// Starts one signer that signs, and one that answers every request with 503.
async fn start_signers() -> MockSigners {
    let mocks = MockSigners::start(2, |request| match request.signer_index {
        0 => Action::Reply(b"signature".into()),
        _ => Action::Refuse(ErrorCode::Unavailable),
    })
    .await;
    assert!(try_sign_through_balancer(&mocks.config, &mocks.config.endpoints[0]).await);
    mocks
}

#[tokio::test]
#[should_panic(expected = "known issue: the client keeps a connection that gets only 503")]
async fn known_issue_reconnects_after_503_from_an_unready_signer() {
    let mocks = start_signers().await;
    for _ in 0..TRIAL_COUNT {
        let is_signed = try_sign_through_balancer(&mocks.config, &mocks.config.endpoints[1]).await;
        assert!(is_signed, "known issue: the client keeps a connection that gets only 503");
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: one invalid certificate excludes the whole endpoint")]
async fn known_issue_reconnects_after_one_invalid_certificate() {
    let (mocks, untrusted) = (start_signers().await, start_signers().await);
    for _ in 0..TRIAL_COUNT {
        let is_signed =
            try_sign_through_balancer(&mocks.config, &untrusted.config.endpoints[0]).await;
        assert!(is_signed, "known issue: one invalid certificate excludes the whole endpoint");
    }
}
