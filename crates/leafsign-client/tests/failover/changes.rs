//! Changes whose first reply is lost.

use std::sync::OnceLock;

use http::Method;
use leafsign_client::{Client, Error};
use leafsign_protocol::ErrorCode;
use leafsign_protocol::admin::TeamSpec;
use leafsign_protocol::http::CreateKeyBody;
use serde_json::json;

use crate::mock::{Action, MockSigners};
use crate::{create_client, reply_with_json};

/// The first attempt of each change is lost, and every other one is refused.
async fn start_signer() -> MockSigners {
    MockSigners::start(1, move |request| match (&request.method, request.repeat_count) {
        (&Method::GET, _) => reply_with_json(json!({ "time_ms": 1234 })),
        (_, 0) => Action::ResetStream,
        _ => Action::Refuse(ErrorCode::AlreadyExists),
    })
    .await
}

async fn send_changes(client: &Client) -> [Error; 5] {
    let team = TeamSpec { name: "team".into(), ..TeamSpec::default() };
    let key = CreateKeyBody { name: "key".into(), ..CreateKeyBody::default() };
    [
        client.create_team(&team).await.err(),
        client.create_key(&key).await.err(),
        client.set_key_frozen("key", false).await.err(),
        client.create_token("team", None).await.err(),
        client.log_in(None).await.err(),
    ]
    .map(Option::unwrap)
}

#[tokio::test]
async fn sends_one_identity_per_change_and_reports_the_ledgers_refusal() {
    let mocks = start_signer().await;
    for error in send_changes(&create_client(&mocks)).await {
        assert!(matches!(error, Error::Refused(_)), "{error:?}");
    }
    let identities =
        Vec::from_iter(mocks.get_posts().into_iter().map(|post| post.operation.unwrap()));
    assert!(identities.iter().all(|identity| identity.as_bytes().starts_with(b"1234:")));
    let attempt_counts = Vec::from_iter(identities.chunk_by(PartialEq::eq).map(<[_]>::len));
    assert_eq!(attempt_counts, [2; 5]);
}

/// With this scheme, a signer refuses a change whose identity a gateway has removed.
#[tokio::test]
async fn authorizes_each_change_with_the_operation_scheme() {
    let mocks = MockSigners::start(1, |request| match request.method {
        Method::GET => reply_with_json(json!({ "time_ms": 1234 })),
        _ => Action::Refuse(ErrorCode::AlreadyExists),
    })
    .await;
    let client = create_client(&mocks);
    send_changes(&client).await;
    client.sign_unverified("key", None, vec![0]).await;
    let values = Vec::from_iter(mocks.get_posts().into_iter().map(|it| it.authorization.unwrap()));
    assert_eq!(values[..5], ["Leafsign-Operation token"; 5]);
    assert_eq!(values.last().unwrap(), "Bearer token");
}

#[tokio::test]
async fn names_the_token_of_an_unanswered_creation() {
    let mocks = MockSigners::start(1, |request| match request.method {
        Method::GET => reply_with_json(json!({ "time_ms": 1234 })),
        _ => Action::Hang,
    })
    .await;
    let client = create_client(&mocks).with_timeout(std::time::Duration::from_secs(3));
    let error = client.create_token("boot", None).await.err().unwrap().to_string();
    assert!(error.contains("run `leafsign token revoke boot "), "{error}");
}

#[tokio::test]
async fn confirms_a_revocation_whose_first_reply_is_lost() {
    for (token_id, expected) in [("00aa", None), ("00bb", Some(ErrorCode::NotFound))] {
        let first_identity = OnceLock::new();
        let mocks = MockSigners::start(1, move |request| match request.path.as_str() {
            "/v1/time" => reply_with_json(json!({ "time_ms": 1234 })),
            _ if request.method == Method::GET => reply_with_json(json!({ "tokens": [] })),
            path => {
                let identity = first_identity.get_or_init(|| request.operation.clone());
                // As in the ledger, only a copy of the first call gets that call's outcome.
                let is_copy = identity.is_some() && *identity == request.operation;
                match request.repeat_count {
                    0 => Action::ResetStream,
                    _ if is_copy && path.ends_with("00aa") => Action::ReplyEmpty(204),
                    _ => Action::Refuse(ErrorCode::NotFound),
                }
            }
        })
        .await;
        let result = create_client(&mocks).revoke_token("team", token_id).await;
        assert_eq!(result.err().map(|error| error.get_code()), expected.map(Some));
    }
}

#[tokio::test]
async fn rotation_with_an_unknown_outcome_has_sent_the_token_that_its_caller_holds() {
    let mut mocks = MockSigners::start(1, |request| match request.path.as_str() {
        "/v1/time" => reply_with_json(json!({ "time_ms": 1234 })),
        _ => Action::Refuse(ErrorCode::Unavailable),
    })
    .await;
    mocks.config.timeout_ms = 3000;
    let client = create_client(&mocks);
    let successor = client.generate_successor();
    let error = client.rotate_own_token(&successor).await.err().unwrap();
    assert!(matches!(error, Error::Unavailable { .. }), "{error}");
    let body: serde_json::Value = serde_json::from_slice(&mocks.get_posts()[0].body).unwrap();
    assert_eq!(successor.format_token(), format!("leafsign_{}", body["secret"].as_str().unwrap()));
}

#[tokio::test]
async fn starts_a_second_login_once_the_first_one_has_expired() {
    let mocks = MockSigners::start(1, |request| match (&request.method, request.repeat_count) {
        (&Method::GET, _) => reply_with_json(json!({ "time_ms": 1234 })),
        (_, 0) => Action::RefuseWith(leafsign_protocol::Refusal::OperationExpired.into()),
        _ => reply_with_json(json!({ "id": "00", "token": "token", "expires_at_ms": 1 })),
    })
    .await;
    create_client(&mocks).log_in(None).await.unwrap();
    let posts = mocks.get_posts();
    let (first, last) = (&posts[0], posts.last().unwrap());
    assert!(first.operation != last.operation && first.body != last.body);
}
