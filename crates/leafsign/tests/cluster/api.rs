//! Every route and error code of the HTTP API.

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use leafsign_formats::decode_public_key;
use leafsign_lms::{verify_hss, verify_lms};
use leafsign_testkit::cluster::wait_until;
use reqwest::Method;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use crate::api_fixture::*;

#[test]
fn signs_and_replays_over_both_http_versions() {
    let (cluster, admin) = start_cluster("");
    admin.create_key(json!({"name": "two", "params": "h5w4/h5w8", "hash": "shake256-192"}));
    let public_key = admin.get_public_key("two");
    let sign = |api: &Api, message| api.sign("two", message).header("idempotency-key", "build-1");
    let signature = expect_bytes(sign(&admin, "firmware"));
    verify_hss(&public_key, b"firmware", &signature).unwrap();

    for version in VERSIONS {
        let api = Api::connect(&cluster, version);
        let response = expect_status(sign(&api, "firmware"), 200);
        assert_eq!(response.version(), version);
        assert_eq!(response.headers()["content-type"], "application/octet-stream");
        let reply =
            expect_json(sign(&api, "firmware").header("accept", "Application/JSON; q=1"), 200);
        assert_eq!(
            reply,
            json!({"signature": BASE64.encode(&signature), "leaf_index": 0, "replayed": true})
        );
        expect_problem(sign(&api, "other"), 422, "request_id_conflict");
        verify_hss(&public_key, b"", &expect_bytes(api.sign("two", ""))).unwrap();
    }
    assert_eq!(admin.get_spent("two"), 2);

    let conflicts =
        r#"leafsign_signer_requests_total{operation="sign",code="request_id_conflict"}"#;
    assert_eq!(read_metric(&cluster, conflicts), Some(2.0));
    assert_eq!(read_metric(&cluster, "leafsign_signer_signatures_total"), Some(7.0));
    assert_eq!(read_metric(&cluster, "leafsign_signer_ready"), Some(1.0));
    assert!(read_metric(&cluster, "leafsign_certificate_expiry_timestamp_seconds") > Some(1e9));
}

#[test]
fn converts_formats_and_spends_no_leaf_on_a_format_that_the_key_lacks() {
    let (_cluster, api) = start_cluster("");
    let get_key = |format| expect_bytes(api.get(&format!("/v1/keys/k/public-key?format={format}")));
    for format in ["lms", "der", "pem"] {
        assert_eq!(decode_public_key(&get_key(format)).unwrap(), api.get_public_key("k"));
    }
    assert!(get_key("pem").starts_with(b"-----BEGIN PUBLIC KEY"));
    let signature = expect_bytes(api.post("/v1/keys/k/sign?format=lms").body("m"));
    verify_lms(&get_key("lms"), b"m", &signature).unwrap();
    assert_eq!(expect_bytes(api.sign("k", "m"))[4..], signature);

    api.create_key(json!({"name": "two", "params": "h5w4/h5w4"}));
    expect_problem(api.post("/v1/keys/two/sign?format=lms"), 400, "invalid_request");
    expect_problem(api.get("/v1/keys/two/public-key?format=lms"), 400, "invalid_request");
    assert_eq!(api.get_spent("two"), 0);
}

#[test]
fn signs_only_with_the_expected_public_key() {
    const HEADER: &str = "Leafsign-Public-Key-SHA256";
    let (_cluster, api) = start_cluster("");
    let public_key = api.get_public_key("k");
    let digest = hex::encode_upper(Sha256::digest(&public_key));
    let other_digest = hex::encode(Sha256::digest("other"));
    let signature = expect_bytes(api.sign("k", "signed").header(HEADER, &digest));
    verify_hss(&public_key, b"signed", &signature).unwrap();

    let batch = json!({"requests": [{"message": BASE64.encode("new")}]});
    let create_batch = || api.post("/v1/keys/k/sign-batch").json(&batch);
    for request in [api.sign("k", "new"), api.sign("k", "signed"), create_batch()] {
        expect_problem(request.header(HEADER, &other_digest), 412, "public_key_mismatch");
    }
    for value in ["", &digest[..32], &BASE64.encode(Sha256::digest(&public_key))] {
        let request = api.sign("k", "new").header(HEADER, value);
        assert!(expect_problem(request, 400, "invalid_request").contains(HEADER));
    }
    assert_eq!(api.get_spent("k"), 1);
    expect_json(create_batch().header(HEADER, &digest), 200);
    assert_eq!(api.get_spent("k"), 2);
}

#[test]
fn quoted_and_bare_request_ids_are_one_id() {
    let (_cluster, api) = start_cluster("");
    let sign = |id: &str, message: &str| api.sign("k", message).header("Idempotency-Key", id);
    for (first_id, second_id) in [("\"a\"", "a"), ("b", "\"b\""), (r#"c"\"#, r#""c\"\\""#)] {
        let signature = expect_bytes(sign(first_id, "message"));
        assert_eq!(expect_bytes(sign(second_id, "message")), signature);
        expect_problem(sign(second_id, "other"), 422, "request_id_conflict");
        let item = json!({"request_id": second_id, "message": BASE64.encode("message")});
        let batch = api.post("/v1/keys/k/sign-batch").json(&json!({"requests": [item]}));
        assert_eq!(expect_json(batch, 200)["results"][0]["signature"], BASE64.encode(signature));
    }
    assert_eq!(api.get_spent("k"), 3);
}

#[test]
fn a_batch_has_one_result_per_request_in_order() {
    let (_cluster, api) = start_cluster("");
    let sign_batch = |api: &Api, requests: &[Value]| {
        api.post("/v1/keys/k/sign-batch").json(&json!({"requests": requests}))
    };
    let mut requests = (0..1000)
        .map(|index| json!({"request_id": format!("r{index}"), "message": BASE64.encode(format!("m{index}"))}))
        .collect::<Vec<_>>();
    requests[1]["request_id"] = json!("r0");
    requests[2]["message"] = json!("not base64");
    requests[3]["request_id"] = json!("has space");
    requests[4] = requests[0].clone();

    let reply = expect_json(sign_batch(&api, &requests), 200);
    let results = reply["results"].as_array().unwrap();
    let codes = results[1..4].iter().map(|result| result["error"]["code"].as_str().unwrap());
    assert!(codes.eq(["request_id_conflict", "invalid_request", "invalid_request"]));
    assert_eq!(
        (&results[4]["signature"], &results[4]["replayed"]),
        (&results[0]["signature"], &json!(true))
    );
    let public_key = api.get_public_key("k");
    for (index, result) in (5..).zip(&results[5..1000]) {
        let signature = BASE64.decode(result["signature"].as_str().unwrap()).unwrap();
        verify_hss(&public_key, format!("m{index}").as_bytes(), &signature).unwrap();
    }
    assert_eq!(api.get_spent("k"), 996);

    assert_eq!(expect_json(sign_batch(&api, &[]), 200), json!({"results": []}));
    for len in [0, 1, 1000] {
        expect_problem(
            sign_batch(&api.with_token("wrong"), &requests[..len]),
            401,
            "unauthenticated",
        );
    }
    requests.push(requests[0].clone());
    assert!(expect_problem(sign_batch(&api, &requests), 400, "invalid_request").contains("1001"));
}

#[test]
fn manages_keys() {
    let (_cluster, api) = start_cluster("");
    let key = api.create_key(json!({"name": "a", "params": "h5w8", "max_rate": 7}));
    assert_eq!(
        [&key["capacity"], &key["max_rate"], &key["state"]],
        [&json!(32), &json!(7), &json!("active")]
    );
    expect_problem(
        api.post("/v1/keys").json(&json!({"name": "a", "params": "h5w8"})),
        409,
        "already_exists",
    );
    let page = expect_json(api.get("/v1/keys?limit=1"), 200);
    assert_eq!([&page["keys"][0]["name"], &page["next"]], ["a", "a"]);
    let page = expect_json(api.get("/v1/keys?after=a"), 200);
    assert_eq!([&page["keys"][0]["name"], &page["next"]], [&json!("k"), &Value::Null]);

    let signature = expect_bytes(api.sign("a", [0]));
    assert_eq!(expect_json(api.post("/v1/keys/a/freeze"), 200)["state"], "frozen");
    expect_problem(api.sign("a", [1]), 409, "key_frozen");
    assert_eq!(expect_json(api.post("/v1/keys/a/unfreeze"), 200)["state"], "active");
    (1..32).for_each(|byte| drop(expect_bytes(api.sign("a", [byte]))));
    expect_problem(api.sign("a", [32]), 410, "key_exhausted");
    assert_eq!(expect_bytes(api.sign("a", [0])), signature);

    let page = expect_json(api.get("/v1/audit?key=a&leaf_index=31"), 200);
    assert_eq!(page["records"][0]["binding"]["team"], "admin");
}

#[test]
fn builds_and_signs_with_trees_with_and_without_stored_leaves() {
    let (_cluster, api) = start_cluster("");
    for (name, params, tree_len) in
        [("stored", "h5w4/h15w2", 1 << 15), ("tall", "h5w4/h20w2", 1 << 20)]
    {
        api.create_key(
            json!({"name": name, "params": params, "hash": "sha256-192", "max_rate": 1_000_000}),
        );
        verify_hss(&api.get_public_key(name), b"m", &expect_bytes(api.sign(name, "m"))).unwrap();
        wait_until("the signer has built the second tree", || {
            let key = expect_json(api.get(&format!("/v1/keys/{name}")), 200);
            (key["built_leaves"].as_u64() > Some(tree_len)).then_some(())
        });
    }

    // This reaches every slice of the first tree, and the first two of the second.
    let public_key = api.get_public_key("stored");
    for batch_index in 0..38 {
        let messages = (0..1000).map(|index| format!("{batch_index} {index}")).collect::<Vec<_>>();
        let requests = messages.iter().map(|message| json!({"message": BASE64.encode(message)}));
        let body = json!({"requests": requests.collect::<Vec<_>>()});
        let reply = expect_json(api.post("/v1/keys/stored/sign-batch").json(&body), 200);
        let results = reply["results"].as_array().unwrap();
        assert!(results.iter().all(|result| result["error"].is_null()));
        let signature = BASE64.decode(results[999]["signature"].as_str().unwrap()).unwrap();
        verify_hss(&public_key, messages[999].as_bytes(), &signature).unwrap();
    }
}

#[test]
fn manages_teams_and_tokens() {
    let (_cluster, admin) = start_cluster("");
    let team = admin.create_team(json!({"name": "t", "keys": []}));
    expect_problem(admin.post("/v1/teams").json(&json!({"name": "t"})), 409, "already_exists");
    expect_problem(team.sign("k", "1"), 403, "forbidden");
    expect_problem(team.get("/v1/teams"), 403, "forbidden");
    assert_eq!(expect_json(team.get("/v1/keys"), 200)["keys"], json!([]));

    let update =
        |body: Value| expect_json(admin.request(Method::PATCH, "/v1/teams/t").json(&body), 200);
    update(json!({"grant_keys": ["k"], "leaf_quota": 1}));
    expect_bytes(team.sign("k", "1"));
    expect_problem(team.sign("k", "2"), 429, "quota_exceeded");
    update(json!({"remove_leaf_quota": true, "rate_limit": 1}));
    let index =
        (2..500).find(|index| team.sign("k", index.to_string()).send().unwrap().status() == 429);
    assert_eq!(expect_json(admin.get("/v1/teams/t"), 200)["spent"], index.unwrap() - 1);
    let batch = json!({"requests": [{"message": "AA=="}, {"message": "AQ=="}]});
    let reply = expect_json(team.post("/v1/keys/k/sign-batch").json(&batch), 200);
    assert_eq!(reply["results"][1]["error"]["code"], "rate_limited");

    for [suspend, resume] in
        [["/v1/teams/t/suspend", "/v1/teams/t/resume"], ["/v1/suspend-teams", "/v1/resume-teams"]]
    {
        assert_eq!(expect_json(admin.post(suspend), 200)["teams"][0]["suspended"], true);
        expect_problem(team.sign("k", "1"), 403, "forbidden");
        expect_json(admin.post(resume), 200);
        expect_bytes(team.sign("k", "1"));
    }
    assert_eq!(expect_json(admin.get("/v1/teams"), 200)["teams"][0]["name"], "t");

    let tokens = expect_json(admin.get("/v1/teams/t/tokens"), 200);
    assert!(!tokens.to_string().contains(&team.token));
    let path = format!("/v1/teams/t/tokens/{}", tokens["tokens"][0]["id"].as_str().unwrap());
    expect_status(admin.request(Method::DELETE, &path), 204);
    expect_problem(admin.request(Method::DELETE, &path), 404, "not_found");
    expect_problem(team.sign("k", "1"), 401, "unauthenticated");
    let token =
        expect_json(admin.post("/v1/teams/t/tokens").json(&json!({"expires_in_seconds": 60})), 201);
    assert!(token["expires_at_ms"].is_u64());
}

#[test]
fn malformed_requests_get_problems_that_name_the_cause() {
    let (_cluster, api) = start_cluster("");
    let create_key = |body: &str| api.post("/v1/keys").body(body.to_owned());
    let sign_as = |request_id: &[u8]| api.sign("k", "m").header("idempotency-key", request_id);
    for (request, expected_text) in [
        (create_key("{"), "line 1"),
        (create_key(""), "name"),
        (create_key(r#"{"name": "x", "parms": "h5w8"}"#), "parms"),
        (create_key(r#"{"name": "x", "params": "h6w8"}"#), "height 6"),
        (create_key(r#"{"name": "x", "hash": "md5"}"#), "md5"),
        (create_key(r#"{"name": "x", "max_rate": 0}"#), "max_rate"),
        (create_key(r#"{"name": "a/b"}"#), "a/b"),
        (api.get("/v1/keys?limit=0"), "limit 0"),
        (api.get(&format!("/v1/teams/{}", "t".repeat(2048))), "limit is 2048"),
        (api.get("/v1/keys/%FF"), "UTF-8"),
        (api.get("/v1/keys/k/public-key?format=xml"), "xml"),
        (api.post("/v1/keys/k/sign?fromat=lms"), "fromat"),
        (sign_as(b""), "0 bytes"),
        (sign_as(&[b'x'; 256]), "256 bytes"),
        (sign_as("é".as_bytes()), "ASCII"),
        (sign_as(b"a").header("idempotency-key", "b"), "several"),
    ] {
        let detail = expect_problem(request, 400, "invalid_request");
        assert!(detail.contains(expected_text), "{detail:?} lacks {expected_text:?}");
    }
    expect_problem(api.get("/v1/keys/k/sign"), 405, "invalid_request");
    expect_problem(api.get("/v2/keys"), 404, "not_found");
    expect_problem(api.sign("missing", "m"), 404, "not_found");
    expect_problem(api.client.get(format!("{}/v1/keys", api.endpoint)), 401, "unauthenticated");
    assert_eq!(api.get_spent("k"), 0);

    expect_bytes(sign_as(&[b'x'; 255]));
    expect_json(create_key("\u{feff}{\"name\": \"bom\",\r\n\"params\": \"H5W4\"}\r\n"), 201);
}

#[test]
fn parse_errors_do_not_quote_a_secret() {
    let (_cluster, api) = start_cluster("");
    let secret = "0123456789abcdef".repeat(4);
    let create_token = |body: Value| api.post("/v1/teams/admin/tokens").body(body.to_string());
    let mut details =
        vec![expect_problem(api.get(&format!("/v1/tokens/{secret}")), 404, "not_found")];
    for request in [
        create_token(json!({ "expires_in_seconds": secret })),
        create_token(json!({ "role": secret })),
        create_token(json!({ "secret": format!("{secret}x") })),
        create_token(json!(secret)),
        api.get(&format!("/v1/keys?{secret}")),
    ] {
        details.push(expect_problem(request, 400, "invalid_request"));
    }
    details.retain(|detail| detail.contains(&secret[..16]));
    assert!(details.is_empty(), "{details:#?}");
}

#[test]
fn the_openapi_document_is_complete_and_its_references_resolve() {
    let (_cluster, api) = start_cluster("");
    let anonymous = api.with_token("none");
    let document = expect_json(anonymous.get("/openapi.json"), 200);
    for reference in document.to_string().split("\"$ref\":\"#").skip(1) {
        let pointer = reference.split('"').next().unwrap();
        assert!(document.pointer(pointer).is_some(), "{pointer} is undefined");
    }
    let public_key = format!("000000010000000500000004{}", "00".repeat(48));
    let import_body = json!({ "params": "h5w8", "seed": "00".repeat(32), "public_key": public_key, "first_leaf": 0 }).to_string();
    let approval_body =
        json!({ "key": "x", "messages": [{ "digest": "00".repeat(32) }] }).to_string();
    let mut operation_count = 0;
    for (path, operations) in document["paths"].as_object().unwrap() {
        for method in operations.as_object().unwrap().keys() {
            let request = anonymous.request(
                method.to_uppercase().parse().unwrap(),
                &path.replace("{id}", &"0".repeat(32)).replace(['{', '}'], ""),
            );
            let body = match (method.as_str(), path.as_str()) {
                ("post", "/v1/keys" | "/v1/teams") => r#"{"name": "x"}"#,
                ("post", "/v1/login-rules") => {
                    r#"{"name": "x", "team": "x", "issuer": "https://x.invalid", "claims": {"sub": "x"}}"#
                }
                ("post", "/v1/approvals") => &approval_body,
                (_, "/v1/keys/{key}/import") => &import_body,
                (_, "/v1/keys/{key}/sign-batch") => r#"{"requests": []}"#,
                _ => "",
            };
            let needs_token = path.starts_with("/v1")
                && !["/v1/time", "/v1/login/providers"].contains(&path.as_str());
            expect_status(request.body(body.to_owned()), if needs_token { 401 } else { 200 });
            let parameters = operations[method]["parameters"].to_string();
            let is_change = method != "get" && !path.contains("/sign");
            assert_eq!(
                parameters.contains(r#""Leafsign-Operation""#),
                is_change,
                "{method} {path}"
            );
            let has_scheme = operations[method]["security"][0]["operation"].is_array();
            assert_eq!(has_scheme, is_change, "{method} {path}");
            operation_count += 1;
        }
    }
    assert_eq!(document["components"]["securitySchemes"]["operation"]["name"], "Authorization");
    assert_eq!(operation_count, 41);
}

#[test]
fn answers_503_without_a_majority_and_while_the_ledger_is_sealed() {
    let (cluster, api) = start_cluster("");
    cluster.ledgers[..2].iter().for_each(|node| node.kill());
    expect_problem(api.sign("k", "m"), 503, "unavailable");
    expect_problem(api.get("/readyz"), 503, "unavailable");
    expect_status(api.get("/healthz"), 200);

    cluster.list_nodes().for_each(|node| node.kill());
    cluster.list_nodes().for_each(|node| node.start());
    wait_until("the signer reports the seal", || {
        let problem: Value = api.get("/readyz").send().ok()?.json().ok()?;
        (problem["code"] == "ledger_sealed").then_some(())
    });
    assert!(expect_problem(api.sign("k", "m"), 503, "ledger_sealed").contains("leafsign recover"));
    expect_problem(api.get("/v1/keys"), 503, "ledger_sealed");
}
