//! A refusal of a request to sign, after an attempt that may still reach a signer.

use leafsign_client::{BatchRequest, Client, Error};
use leafsign_protocol::ErrorCode;

use crate::create_client;
use crate::mock::{Action, MockSigners};

/// Returns the errors of a call for one signature, and of a batch.
async fn sign_with_failures(client: &Client) -> [Error; 2] {
    client.pin_public_key("key", vec![0; 60]);
    let batch = [BatchRequest { request_id: None, message: "message".into() }];
    [
        client.sign("key", None, b"message".to_vec()).await.unwrap_err(),
        client.sign_batch("key", &batch).await.unwrap_err(),
    ]
}

#[tokio::test]
async fn reports_an_unknown_outcome_only_while_an_attempt_is_unanswered() {
    let mocks = MockSigners::start(1, |request| match request.repeat_count {
        0 => Action::ResetStream,
        _ => Action::Refuse(ErrorCode::KeyFrozen),
    })
    .await;
    let client = create_client(&mocks);
    for error in sign_with_failures(&client).await {
        assert!(matches!(error, Error::Unavailable { .. }), "{error:?}");
        assert_eq!(error.get_code(), Some(ErrorCode::KeyFrozen));
    }
    for error in sign_with_failures(&client).await {
        assert!(matches!(error, Error::Refused(_)), "{error:?}");
    }
}
