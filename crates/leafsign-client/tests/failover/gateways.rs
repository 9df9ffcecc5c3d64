//! Replies that come from a gateway or a load balancer, not from a signer.

use http::Method;
use leafsign_protocol::ErrorCode;
use serde_json::json;

use crate::mock::{Action, MockSigners};
use crate::{create_client, reply_with_json, send_sample};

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

#[tokio::test]
async fn fails_over_after_an_empty_success() {
    for status in [200, 204] {
        let mocks =
            MockSigners::start(2, move |request| match (request.signer_index, &request.method) {
                (0, _) => Action::ReplyEmpty(status),
                (_, &Method::GET) => reply_with_json(json!({ "rules": [] })),
                _ => Action::Reply(b"signature".into()),
            })
            .await;
        assert_eq!(send_sample(&create_client(&mocks)).await.result.unwrap(), "signature");
        assert_eq!(create_client(&mocks).list_login_rules().await.unwrap(), []);
    }
}

#[tokio::test]
async fn reports_no_deletion_that_only_a_gateway_has_answered() {
    const TOKEN_ID: &str = "0123456789abcdef";
    for status in [200, 204] {
        let mocks = MockSigners::start(1, move |request| match request.path.as_str() {
            _ if request.method == Method::DELETE => Action::ReplyEmpty(status),
            "/v1/time" => reply_with_json(json!({ "time_ms": 1 })),
            "/v1/login-rules" => {
                let rule = json!({ "name": "rule", "team": "boot", "issuer": "", "claims": {} });
                reply_with_json(json!({ "rules": [rule] }))
            }
            _ => {
                let token =
                    json!({ "id": TOKEN_ID, "team": "boot", "created_at_ms": 1, "role": "signer" });
                reply_with_json(json!({ "tokens": [token] }))
            }
        })
        .await;
        let client = create_client(&mocks);
        let results =
            tokio::join!(client.revoke_token("boot", TOKEN_ID), client.delete_login_rule("rule"));
        for error in [results.0.unwrap_err(), results.1.unwrap_err()] {
            assert!(error.to_string().contains("a gateway or proxy"), "HTTP {status}: {error}");
        }
    }
}

#[tokio::test]
async fn fails_over_after_a_json_object_of_a_gateway() {
    let mocks = MockSigners::start(1, |request| match request.path.as_str() {
        _ if request.repeat_count == 0 => reply_with_json(json!({ "message": "maintenance" })),
        "/v1/time" => reply_with_json(json!({ "time_ms": 1 })),
        "/v1/login" => reply_with_json(json!({ "id": "00aa", "token": "token" })),
        "/v1/login-rules" => reply_with_json(json!({ "rules": [] })),
        "/v1/audit" => reply_with_json(json!({ "records": [], "next_cursor": 7 })),
        _ => Action::Refuse(ErrorCode::KeyExhausted),
    })
    .await;
    let client = create_client(&mocks);
    assert_eq!(client.list_login_rules().await.unwrap(), []);
    assert_eq!(client.log_in(None).await.unwrap().id, "00aa");
    let page = client.list_audit_pages(Default::default()).fetch_page().await.unwrap();
    assert_eq!(page.unwrap().next_cursor, Some(7));
    let sign_error = client.sign("key", None, vec![0]).await.unwrap_err();
    let batch_error = client.sign_batch_unverified("key", &[]).await.result.unwrap_err();
    for error in [sign_error, batch_error] {
        assert_eq!(error.get_code(), Some(ErrorCode::KeyExhausted), "{error}");
    }
}
