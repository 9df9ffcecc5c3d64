//! Who signed: the credential and the annotations of audit records.

use serde_json::{Value, json};

use crate::signing_fixture::Fixture;

/// Sorts by the annotation `file`, since the requests of a batch can be bound in any order.
fn search_bindings(fixture: &Fixture, filters: &str) -> Vec<Value> {
    let page = fixture.run_json(&format!("audit search {filters}"));
    let records = page["records"].as_array().unwrap().iter();
    let mut bindings: Vec<_> = records.map(|record| record["binding"].clone()).collect();
    bindings.sort_by_key(|binding| binding["annotations"]["file"].to_string());
    bindings
}

#[test]
fn one_search_lists_what_a_token_signed_with_its_annotations() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell("leafsign team create ci --key key; leafsign team create other --key key");
    let [leaked, kept, other] =
        ["ci", "ci", "other"].map(|team| fixture.run_json(&format!("token create {team}")));
    let (odd_name, large) = ("größe \"1\"\n😀\u{7f}.bin", vec![1; 300_000]);
    fixture.write_file(&format!("large/{odd_name}"), large);
    fixture.run_shell(&format!(
        "mkdir dist; echo 1 > dist/a; echo 2 > dist/b; echo 3 > c; unset GITHUB_SHA CI_COMMIT_SHA
        export LEAFSIGN_TOKEN={}
        GITHUB_SHA=c0ffee leafsign sign --key key --annotation build=7=8 dist/*
        leafsign sign --key key large/*
        export LEAFSIGN_TOKEN={}
        leafsign sign --key key --annotation build=9 dist/a | grep replayed
        leafsign sign --key key --annotation file= c",
        leaked["token"], kept["token"]
    ));
    fixture.run_shell(&format!("leafsign token revoke ci {}", leaked["id"]));

    let records = search_bindings(&fixture, &format!("--credential {}", leaked["id"]));
    assert!(records.iter().all(|record| record["credential"] == leaked["id"]), "{records:?}");
    assert_eq!(
        records.iter().map(|record| record["annotations"].clone()).collect::<Value>(),
        json!([
            { "build": "7=8", "commit": "c0ffee", "file": "a" },
            { "build": "7=8", "commit": "c0ffee", "file": "b" },
            { "file": odd_name },
        ])
    );
    let search = format!("leafsign audit search --credential {}", leaked["id"]);
    assert_eq!(fixture.run_shell(&search).lines().count(), 3, "a record is one line");
    assert_eq!(fixture.run_shell(&format!("LEAFSIGN_TOKEN={} {search}", other["token"])), "");
    let records = search_bindings(&fixture, &format!("--credential {}", kept["id"]));
    assert_eq!((records.len(), &records[0]["annotations"]), (1, &Value::Null));

    fixture.run_shell("leafsign audit export --output log; leafsign audit verify log");
    for pattern in ["c0ffee", kept["id"].as_str().unwrap()] {
        let script = format!("sed /binding/s/{pattern}/{:016}/ log | leafsign audit verify -", 0);
        fixture.assert_failure(&script, 1, "edited");
    }
    fixture.assert_failure("leafsign audit search --credential 1234", 1, "the token ID is invalid");
}

#[test]
fn takes_annotations_over_http_and_refuses_invalid_ones_before_signing() {
    let fixture = Fixture::start("h5w4");
    let post = |route: &str, annotations: &str, body: &str| {
        fixture.run_shell(&format!(
            "curl --silent --cacert {:?} -H 'Authorization: Bearer {}' -H 'Accept: application/json' \
            -H 'Leafsign-Annotations: {annotations}' --data-binary '{body}' https://{}/v1/keys/key/{route}",
            fixture.cluster.get_ca_path(),
            fixture.cluster.admin_token(),
            fixture.cluster.get_signer(0).address
        ))
    };
    let too_many: Value = (0..9).map(|index| (index.to_string(), "")).collect();
    for (annotations, expected) in [
        ("file=a".into(), "not a JSON object of strings"),
        (json!({ "a b": "" }).to_string(), "annotation name"),
        (json!({ "file": "a".repeat(257) }).to_string(), "257 bytes"),
        (too_many.to_string(), "9 annotations"),
    ] {
        let reply = post("sign", &annotations, "message");
        assert!(reply.contains("invalid_request") && reply.contains(expected), "{reply}");
    }
    fixture.assert_failure("echo a > a; leafsign sign --key key --annotation 'a b=c' a", 2, "name");
    assert_eq!(fixture.get_status().spent, 0);

    let batch = json!({ "requests": [
        { "message": "YQ==", "annotations": { "file": "own" } },
        { "message": "Yg==", "annotations": too_many },
        { "message": "Yw==" },
    ] });
    let reply = post("sign-batch", r#"{"file": "ö", "commit": "1"}"#, &batch.to_string());
    assert!(reply.contains("11 annotations"), "{reply}");
    let records = search_bindings(&fixture, "--key key");
    assert_eq!(
        records.iter().map(|record| record["annotations"].clone()).collect::<Value>(),
        json!([{ "commit": "1", "file": "own" }, { "commit": "1", "file": "ö" }])
    );
}
