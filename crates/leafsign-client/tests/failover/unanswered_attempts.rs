//! A refusal of a request to sign, after an attempt that may still reach a signer.

use leafsign_client::{BatchRequest, Client, Error};
use leafsign_protocol::ErrorCode;
use leafsign_protocol::http::Problem;
use serde_json::json;

use crate::mock::{Action, MockSigners};
use crate::{create_client, reply_with_json};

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

#[tokio::test]
async fn reports_an_unknown_outcome_if_a_refusal_before_the_lookup_follows_a_503() {
    use ErrorCode::{Forbidden, KeyFrozen, MessageTooLarge, NotFound, Unauthenticated};
    let check_code = async |code| {
        let mocks = MockSigners::start(1, move |request| match request.repeat_count {
            0 => Action::Refuse(ErrorCode::Unavailable),
            _ => Action::Refuse(code),
        })
        .await;
        for error in sign_with_failures(&create_client(&mocks)).await {
            assert_eq!(matches!(error, Error::Refused(_)), code == KeyFrozen, "{error:?}");
            assert_eq!(error.get_code(), Some(code));
        }
    };
    let codes = [Unauthenticated, Forbidden, NotFound, MessageTooLarge, KeyFrozen];
    futures_util::future::join_all(codes.map(check_code)).await;
}

#[tokio::test]
async fn reports_an_unknown_outcome_only_for_the_item_of_a_batch_that_got_503() {
    let mocks = MockSigners::start(1, |request| match request.repeat_count {
        0 => {
            let results = [ErrorCode::Unavailable, ErrorCode::RateLimited]
                .map(|code| json!({ "error": Problem::new(code, "detail") }));
            reply_with_json(json!({ "results": results }))
        }
        _ => Action::Refuse(ErrorCode::Unauthenticated),
    })
    .await;
    let client = create_client(&mocks).with_public_key("key", vec![0; 60].into());
    let batch = ["a", "b"].map(|text| BatchRequest { request_id: None, message: text.into() });
    let results = client.sign_batch("key", &batch).await.unwrap();
    assert!(
        matches!(results[..], [Err(Error::Unavailable { .. }), Err(Error::Refused(_))]),
        "{results:?}"
    );
}
