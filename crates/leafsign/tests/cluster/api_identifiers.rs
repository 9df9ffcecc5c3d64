//! Request IDs in quotes, and a token in place of its ID.

use serde_json::json;

use crate::api_fixture::{expect_bytes, expect_json, start_cluster};

#[test]
fn quoted_request_id_differs_from_one_that_contains_quotes() {
    let (_cluster, api) = start_cluster("");
    let sign = |id: &str| expect_bytes(api.sign("k", "message").header("idempotency-key", id));
    let signature = sign(r#""job""#);
    assert_ne!(sign(r#""\"job\"""#), signature);
    assert_eq!(sign(r#""job""#), signature);
}

#[test]
fn audit_search_finds_a_quoted_request_id() {
    let (_cluster, api) = start_cluster("");
    expect_bytes(api.sign("k", "message").header("idempotency-key", r#""job""#));
    let page = expect_json(api.get("/v1/audit?request_id=%22job%22"), 200);
    assert_eq!(page["records"][0]["binding"]["request_id"], json!("job"));
}

#[test]
fn refusal_of_a_revocation_does_not_quote_a_token() {
    let (cluster, api) = start_cluster("");
    let token = cluster.admin_token().to_string();
    let path = format!("/v1/teams/admin/tokens/{token}");
    let problem = expect_json(api.request(reqwest::Method::DELETE, &path), 400);
    assert!(!problem.to_string().contains(&token[..30]), "{problem}");
}
