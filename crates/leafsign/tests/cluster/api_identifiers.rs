//! Request IDs in quotes, a token in place of a name, and a change's identity.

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

#[test]
fn logged_refusals_do_not_quote_a_token_that_is_sent_as_a_name() {
    let (cluster, api) = start_cluster("");
    let token = cluster.admin_token().to_string();
    let secret = token.strip_prefix("leafsign_").unwrap();
    let create_team =
        |key: &str| api.post("/v1/teams").json(&json!({ "name": "t", "keys": [key] }));
    for request in [
        api.sign(secret, "message"),
        api.post(&format!("/v1/keys/{secret}/freeze")),
        api.post(&format!("/v1/teams/{secret}/suspend")),
        api.request(reqwest::Method::DELETE, &format!("/v1/login-rules/{secret}")),
        create_team(secret),
        create_team(&token),
    ] {
        let response = request.send().unwrap();
        assert!(response.status().is_client_error(), "{response:?}");
        let problem = response.text().unwrap();
        assert!(!problem.contains(&secret[..32]), "{problem}");
    }
}

#[test]
fn copy_of_a_change_shows_no_state_to_a_revoked_token() {
    let (_cluster, api) = start_cluster("");
    let token = expect_json(api.post("/v1/teams/admin/tokens"), 201);
    let revoked = api.with_token(token["token"].as_str().unwrap());
    let identity = format!("{}:nonce", expect_json(api.get("/v1/time"), 200)["time_ms"]);
    let resume_teams = || revoked.post("/v1/resume-teams").header("leafsign-operation", &identity);
    expect_json(resume_teams(), 200);
    let path = format!("/v1/teams/admin/tokens/{}", token["id"].as_str().unwrap());
    assert!(api.request(reqwest::Method::DELETE, &path).send().unwrap().status().is_success());
    api.create_team(json!({ "name": "later" }));
    assert_eq!(resume_teams().send().unwrap().status(), 503);
}
