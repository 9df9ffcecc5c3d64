//! Changes whose first reply is lost.

use std::sync::OnceLock;

use http::Method;
use leafsign_client::{Client, Error};
use leafsign_protocol::admin::TeamSpec;
use leafsign_protocol::http::{CreateKeyBody, CreateTokenBody};
use leafsign_protocol::{ErrorCode, TokenHash};
use serde_json::json;

use crate::mock::{Action, MockSigners};
use crate::{create_client, reply_with_json};

/// The first attempt of each change is lost, and every other one is refused.
async fn start_signer(has_time_route: bool) -> MockSigners {
    MockSigners::start(1, move |request| match (&request.method, request.repeat_count) {
        (&Method::GET, _) if has_time_route => reply_with_json(json!({ "time_ms": 1234 })),
        (&Method::GET, _) => Action::Refuse(ErrorCode::NotFound),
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
    let mocks = start_signer(true).await;
    for error in send_changes(&create_client(&mocks)).await {
        assert!(matches!(error, Error::Refused(_)), "{error:?}");
    }
    let identities =
        Vec::from_iter(mocks.get_posts().into_iter().map(|post| post.operation.unwrap()));
    assert!(identities.iter().all(|identity| identity.as_bytes().starts_with(b"1234:")));
    let attempt_counts = Vec::from_iter(identities.chunk_by(PartialEq::eq).map(<[_]>::len));
    assert_eq!(attempt_counts, [2; 5]);
}

#[tokio::test]
async fn reports_an_unknown_outcome_if_an_earlier_release_refuses_a_retry() {
    let mocks = start_signer(false).await;
    let client = create_client(&mocks);
    for error in send_changes(&client).await {
        assert!(matches!(error, Error::Unavailable { .. }), "{error:?}");
    }
    for error in send_changes(&client).await {
        assert!(matches!(error, Error::Refused(_)), "{error:?}");
    }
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
async fn confirms_a_change_behind_a_load_balancer_with_signers_of_two_releases() {
    // Bit `index` is set if attempt `index` reaches a signer of release 0.3.0.
    for earlier_release_mask in 0..8 {
        let applied_identity = OnceLock::new();
        let mocks = MockSigners::start(1, move |request| {
            if request.method == Method::GET {
                return reply_with_json(json!({ "time_ms": 1234, "tokens": [] }));
            }
            let is_earlier_release = earlier_release_mask >> request.repeat_count & 1 == 1;
            let authorization = request.authorization.as_ref().unwrap();
            if is_earlier_release && !authorization.as_bytes().starts_with(b"Bearer ") {
                return Action::RefuseScheme;
            }
            let identity = request.operation.clone().filter(|_| !is_earlier_release);
            match applied_identity.set(identity) {
                Ok(()) => Action::ReplyAsGateway(502),
                Err(identity @ Some(_)) if applied_identity.get() == Some(&identity) => {
                    Action::ReplyEmpty(204)
                }
                Err(_) => Action::Refuse(ErrorCode::NotFound),
            }
        })
        .await;
        let result = create_client(&mocks).revoke_token("team", "00aa").await;
        assert!(result.is_ok(), "mask {earlier_release_mask:03b}: {result:?}");
    }
}

#[tokio::test]
async fn returns_a_created_token_although_every_successful_reply_is_lost() {
    for (has_time_route, gateway_status) in [(true, 502), (false, 502), (false, 200)] {
        let created_token = OnceLock::new();
        let mocks = MockSigners::start(1, move |request| match request.path.as_str() {
            "/readyz" => Action::ReplyEmpty(200),
            "/v1/time" if has_time_route => reply_with_json(json!({ "time_ms": 1234 })),
            "/v1/time" => Action::Refuse(ErrorCode::NotFound),
            _ if request.method == Method::GET => {
                reply_with_json(json!({ "tokens": [created_token.get()] }))
            }
            _ if request.repeat_count == 0 => {
                let body: CreateTokenBody = serde_json::from_slice(&request.body).unwrap();
                let hash = TokenHash::from_token(&format!("leafsign_{}", body.secret.unwrap()));
                created_token.get_or_init(|| {
                    json!({ "id": hash.to_token_id(), "team": "boot", "role": "signer",
                            "created_at_ms": 1, "expires_at_ms": 2 })
                });
                Action::ReplyAsGateway(gateway_status)
            }
            _ if request.authorization.as_ref().unwrap().as_bytes().starts_with(b"Bearer ") => {
                Action::Refuse(ErrorCode::AlreadyExists)
            }
            _ => Action::RefuseScheme,
        })
        .await;
        let client = create_client(&mocks).with_timeout(std::time::Duration::from_secs(3));
        let token = client.create_token("boot", None).await.unwrap();
        assert_eq!(TokenHash::from_token(&token.token).to_token_id(), token.id);
        assert_eq!(token.expires_at_ms, Some(2));
        // The list has only the first call's token.
        assert!(client.create_token("boot", None).await.is_err());
    }
}
