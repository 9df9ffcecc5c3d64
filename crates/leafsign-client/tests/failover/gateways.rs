//! Replies that come from a gateway or a load balancer, not from a signer.

use crate::mock::{Action, MockSigners};
use crate::{create_client, send_sample};

#[tokio::test]
async fn fails_over_after_any_reply_of_a_gateway() {
    for status in [200, 302, 401, 403, 404, 413, 429, 502] {
        let mocks = MockSigners::start(2, move |request| match request.signer_index {
            0 => Action::ReplyAsGateway(status),
            _ => Action::Reply(b"signature".into()),
        })
        .await;
        let reply = send_sample(&create_client(&mocks)).await;
        assert_eq!(reply.result.unwrap(), "signature", "HTTP {status}");
    }
}

#[tokio::test]
async fn retries_a_lone_gateway_after_a_404_or_a_hung_back_end() {
    let mocks = MockSigners::start(1, |request| match request.repeat_count {
        0 => Action::ReplyAsGateway(404),
        1 if request.path != "/readyz" => Action::Hang,
        _ => Action::Reply(b"signature".into()),
    })
    .await;
    assert_eq!(send_sample(&create_client(&mocks)).await.result.unwrap(), "signature");
}

#[tokio::test]
async fn fails_once_every_gateway_has_rejected_the_request() {
    let mocks = MockSigners::start(2, |_| Action::ReplyAsGateway(413)).await;
    let error = send_sample(&create_client(&mocks)).await.result.unwrap_err().to_string();
    assert!(
        error.starts_with("invalid reply") && error.contains("Too Large from a gateway"),
        "{error}"
    );
}
