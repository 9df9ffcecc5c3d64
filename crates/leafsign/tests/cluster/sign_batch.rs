//! `leafsign sign-batch`, and the binary reply of its route.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use leafsign_bench::check::LeafChecker;
use leafsign_formats::{BATCH_REPLY_TYPE, BatchResult, decode_batch_reply};
use leafsign_testkit::cluster::wait_until;
use serde_json::{Value, json};

use crate::operations::read_metric;
use crate::signing_fixture::{Fixture, create_builder, verify_outside};

const PARAMS: &str = "h5w4/h10w4";
const COMMAND: &str = "leafsign sign-batch --key key in.jsonl --output out.jsonl";

fn format_input(line_count: usize) -> String {
    (1..=line_count).map(|number| format!("{{\"text\": \"device {number}\"}}\n")).collect()
}

fn run_command(fixture: &Fixture, options: &str) -> Value {
    serde_json::from_str(&fixture.run_shell(&format!("{COMMAND} --json {options}"))).unwrap()
}

fn read_output(fixture: &Fixture) -> Vec<Value> {
    let bytes = fixture.read_file("out.jsonl");
    bytes.lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect()
}

fn decode_signature(line: &Value) -> Vec<u8> {
    BASE64.decode(line["signature"].as_str().unwrap()).unwrap()
}

/// Checks the output of [`format_input`], and that each line has spent one leaf.
fn assert_output(fixture: &Fixture, line_count: usize) {
    let (lines, public_key) = (read_output(fixture), fixture.get_public_key("key"));
    let mut checker = LeafChecker::default();
    assert_eq!(lines.len(), line_count);
    for (number, line) in (1..).zip(&lines) {
        assert_eq!(line["line"], number);
        let message = format!("device {number}");
        checker
            .observe_signature(&message, &public_key, message.as_bytes(), &decode_signature(line))
            .unwrap();
    }
    let status = fixture.get_status();
    assert_eq!((status.spent, status.skipped), (line_count as u64, 0));
}

#[test]
fn signs_each_form_of_line_in_a_file_saved_on_windows() {
    let fixture = Fixture::start(PARAMS);
    let long_message = vec![7; 600 << 10];
    let lines = [
        format!("\u{feff}{}", json!({ "message": "AP8=", "request_id": "a\"b" })),
        " ".into(),
        json!({ "text": "größe\n", "annotations": { "device": "7" } }).to_string(),
        json!({ "message": BASE64.encode(&long_message), "annotations": { "device": "8" } })
            .to_string(),
        json!({ "text": "größe\n" }).to_string(),
        json!({ "text": "" }).to_string(),
    ];
    fixture.write_file("in.jsonl", lines.join("\r\n"));
    let counts = run_command(&fixture, "--annotation release=1");
    assert_eq!(counts, json!({ "signed_count": 4, "replayed_count": 1, "kept_count": 0 }));

    let (output, text) = (read_output(&fixture), "größe\n".as_bytes());
    let expected = [(1, &[0, 0xff][..]), (3, text), (4, &long_message), (5, text), (6, b"")];
    assert_eq!(output.len(), expected.len());
    for (line, (number, message)) in output.iter().zip(expected) {
        assert_eq!(line["line"], number);
        verify_outside(&fixture.get_public_key("key"), message, &decode_signature(line));
    }
    assert_eq!(output[0]["request_id"], "a\"b");
    let audit = fixture.run_shell("leafsign audit search --key key --json");
    for annotation in [r#""device":"8""#, r#""release":"1""#] {
        assert!(audit.replace(' ', "").contains(annotation), "{audit}");
    }
    assert_eq!(run_command(&fixture, "")["kept_count"], 5);
}

#[test]
fn resumes_after_a_kill_beside_a_dead_signer_and_spends_no_second_leaf() {
    let fixture = Fixture::start(PARAMS);
    let input = format_input(6000);
    fixture.write_file("in.jsonl", &input);
    let mut command =
        fixture.create_shell("exec leafsign sign-batch --key key - --output out.jsonl");
    let mut child = command.stdin(Stdio::piped()).spawn().unwrap();
    child.stdin.as_mut().unwrap().write_all(&input.as_bytes()[..input.len() / 2]).unwrap();
    wait_until("the output has a line", || {
        std::fs::read(fixture.get_path("out.jsonl")).ok()?.contains(&b'\n').then_some(())
    });
    fixture.assert_failure(COMMAND, 1, "another process has locked it");
    child.kill().unwrap();
    child.wait().unwrap();

    fixture.cluster.get_signer(0).kill();
    assert!(run_command(&fixture, "")["kept_count"].as_u64() > Some(0));
    assert_output(&fixture, 6000);
}

#[test]
fn removes_only_an_interrupted_write_from_the_output() {
    let fixture = Fixture::start(PARAMS);
    fixture.write_file("in.jsonl", format_input(300));
    run_command(&fixture, "");
    let complete = fixture.read_file("out.jsonl");
    let line_len = complete.iter().position(|&byte| byte == b'\n').unwrap() + 1;
    let mut zeroed = complete.clone();
    zeroed[line_len..3 * line_len].fill(0);
    for (bytes, kept_count) in [
        (&complete[..3], 0),
        (&complete[..line_len + 100], 1),
        (&complete[..complete.len() - 1], 299),
        (&zeroed, 1),
    ] {
        fixture.write_file("out.jsonl", bytes);
        assert_eq!(run_command(&fixture, "")["kept_count"], kept_count);
        assert_output(&fixture, 300);
    }

    fixture.run_json(&format!("key create other --params {PARAMS}"));
    let input = format_input(300);
    let with_id = input.replace("7\"}", "7\", \"request_id\": \"a\"}");
    for (input, output, command, expected_text) in [
        (input.replace("device 280", "other"), &complete[..], COMMAND, "signature of line 280 "),
        (with_id, &complete, COMMAND, "signature of line 7 "),
        (format_input(299), &complete, COMMAND, "has more lines than in.jsonl"),
        (input.clone(), &complete, &COMMAND.replace("key key", "key other"), "line 1 "),
        (input.clone(), &complete, &format!("{COMMAND} --prehash sha256"), "line 1 "),
        (input.clone(), input.as_bytes(), COMMAND, "line 1 "),
        (input.clone(), b"notes", COMMAND, "line 1 "),
        (input.clone(), &[0; 100], COMMAND, "line 1 "),
    ] {
        fixture.write_file("in.jsonl", input);
        fixture.write_file("out.jsonl", output);
        fixture.assert_failure(command, 1, expected_text);
        assert!(fixture.read_file("out.jsonl") == output, "`{command}` changed the output");
    }
    assert_eq!(fixture.get_status().spent, 300);
}

#[test]
fn stops_at_a_bad_line_names_its_cause_and_continues_after_the_correction() {
    let fixture = Fixture::start(PARAMS);
    for (line, expected_text) in [
        (&br#"{"text": "a", "requestId": "a"}"#[..], "unknown field `requestId`"),
        (br#"{"message": "a b"}"#, "not padded standard Base64"),
        (br#"{"message": "", "text": ""}"#, "exactly one of"),
        (br#"{"text": "a", "request_id": "a b"}"#, "request ID"),
        (br#"{"text": "a", "annotations": {"a b": "c"}}"#, "annotation"),
        (br#"[{"text": "a"}]"#, "JSON array"),
        (b"{\n\"text\": \"a\"\n}", "on one line"),
        (b"\xff\xfe{\0", "UTF-16"),
        (b"\x1f\x8b\x08", "compressed"),
        (b"{\"text\": \"\xe4\"}", "at column"),
        (&vec![b'a'; 17 << 20], "longer than"),
    ] {
        fixture.write_file("in.jsonl", [format_input(2).as_bytes(), line].concat());
        let error = fixture.find_error(COMMAND).unwrap();
        assert!(error.contains("line 3 of in.jsonl") && error.contains(expected_text), "{error}");
        assert_output(&fixture, 2);
    }
    fixture.assert_failure(&format!("{COMMAND} --region north"), 2, "no endpoint in it");
    fixture.assert_failure(&format!("{COMMAND} --format lms"), 1, "one level");
    fixture.assert_failure(
        &COMMAND.replace("out.jsonl", "absent/out"),
        1,
        "cannot write absent/out",
    );

    let default_id =
        leafsign_protocol::MessageDigest::from_message(b"device 1").to_default_request_id();
    let conflict = json!({ "text": "other", "request_id": default_id.to_string() });
    fixture.write_file("in.jsonl", format!("{}{conflict}\n", format_input(3)));
    fixture.assert_failure(COMMAND, 1, "cannot sign line 4 of in.jsonl");
    assert_output(&fixture, 3);
    fixture.write_file("in.jsonl", format_input(5));
    assert_eq!(run_command(&fixture, "")["signed_count"], 2);
    assert_output(&fixture, 5);
    fixture.assert_failure(&COMMAND.replace("out.jsonl", "/dev/full"), 1, "No space left");
}

#[test]
fn answers_each_line_of_a_pipe_before_the_next_one() {
    let fixture = Fixture::start(PARAMS);
    let mut command = fixture.create_shell("leafsign sign-batch --key key - --output -");
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    for number in 1..=2 {
        writeln!(child.stdin.as_mut().unwrap(), "{}", json!({ "text": number.to_string() }))
            .unwrap();
        let line: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
        assert_eq!(line["line"], number);
    }
    assert!(child.wait().unwrap().success());
    assert!(lines.next().is_none(), "standard output has more than the signatures");
}

#[test]
fn follows_the_profile_of_the_key_and_shows_progress_on_a_terminal() {
    let fixture = Fixture::start_with_key(create_builder(), "--profile nxp-ahab --params h5w8");
    fixture.write_file("in.jsonl", format_input(1));
    fixture.write_file("image", "device 1");
    let script = format!("TERM=xterm script -qec '{COMMAND}' /dev/null < /dev/null");
    let on_terminal = fixture.run_shell(&script);
    assert!(on_terminal.contains('%') && on_terminal.contains("1 new"), "{on_terminal:?}");
    fixture.run_shell("leafsign sign --key key image");
    assert_eq!(decode_signature(&read_output(&fixture)[0]), fixture.read_file("image.sig"));
    assert_eq!(run_command(&fixture, "")["kept_count"], 1);
}

#[test]
fn uses_every_signer_or_those_of_one_region() {
    let fixture = Fixture::start(PARAMS);
    let mut config = fixture.load_config();
    config.regions = [("east".into(), vec![config.endpoints[1].clone()])].into();
    fixture.write_file("client.toml", toml::to_string(&config).unwrap());
    let count_signatures = |index| {
        read_metric(fixture.cluster.get_signer(index), "leafsign_signer_signatures_total").unwrap()
            as u64
    };
    fixture.write_file("in.jsonl", format_input(3));
    run_command(&fixture, "--config client.toml --region east");
    assert!(count_signatures(1) >= 3);
    fixture.write_file("in.jsonl", format_input(3000));
    run_command(&fixture, "--config client.toml");
    assert!(count_signatures(0) >= 250 && count_signatures(1) >= 250);
    assert_output(&fixture, 3000);
}

#[test]
fn binary_reply_has_the_results_of_the_json_reply_in_less_than_half_its_bytes() {
    let fixture = Fixture::start(PARAMS);
    let messages = (0..40).map(|index| BASE64.encode([index])).chain(["?".into()]);
    let requests = Vec::from_iter(messages.map(|message| json!({ "message": message })));
    fixture.write_file("body", json!({ "requests": requests }).to_string());
    let send_batch = |accept: &str| {
        let cluster = &fixture.cluster;
        let content_type = fixture.run_shell(&format!(
            "curl -fsS --retry 20 --cacert {} -H 'Authorization: Bearer {}' -H 'Accept: {accept}' --json @body \
             -o reply -w '%{{content_type}}' {}/v1/keys/key/sign-batch",
            cluster.get_ca_path().display(),
            cluster.admin_token(),
            cluster.get_signer(0).get_endpoint()
        ));
        assert_eq!(content_type, accept);
        fixture.read_file("reply")
    };
    let (json_reply, binary_reply) = (send_batch("application/json"), send_batch(BATCH_REPLY_TYPE));
    assert!(2 * binary_reply.len() < json_reply.len());
    let convert_result = |result| match result {
        BatchResult::Signed { prefix, suffix, leaf_index, is_replayed } => {
            let signature = BASE64.encode([prefix, suffix].concat());
            json!({ "signature": signature, "leaf_index": leaf_index, "replayed": !is_replayed })
        }
        BatchResult::Failed(problem) => {
            json!({ "error": serde_json::from_slice::<Value>(problem).unwrap() })
        }
    };
    let results = decode_batch_reply(&binary_reply).unwrap().into_iter().map(convert_result);
    let expected: Value = serde_json::from_slice(&json_reply).unwrap();
    assert_eq!(json!({ "results": Vec::from_iter(results) }), expected);
}

#[test]
fn signs_no_line_of_an_input_that_is_overwritten_during_the_run() {
    let fixture =
        Fixture::start_with_key(create_builder(), "--params h10w2/h5w2 --max-rate 100000");
    let line_count = 20_000;
    let format_version = |version: &str| format!("{{\"text\": \"{}\"}}\n", version.repeat(200));
    fixture.write_file("in.jsonl", format_version("a").repeat(line_count));
    fixture.write_file("new.jsonl", format_version("b").repeat(line_count));
    // The command cannot read far ahead of the first line of its output.
    let command = "leafsign sign-batch --key key in.jsonl --output - | { read; cp new.jsonl in.jsonl; wc -l; }";
    fixture.assert_failure(command, 1, "the file has changed");
    assert_eq!(fixture.get_status().spent, 1);
}

#[test]
fn fails_if_its_output_is_replaced_or_shortened_during_the_run() {
    let fixture = Fixture::start(PARAMS);
    for change in ["cp out.jsonl copy; mv copy out.jsonl", ": > out.jsonl"] {
        let command = format!(
            r#"rm -f out.jsonl
            {{ echo '{{"text": "a"}}'; until [ -s out.jsonl ]; do sleep 0.05; done; {change}; echo '{{"text": "b"}}'; }} |
                leafsign sign-batch --key key - --output out.jsonl"#
        );
        fixture.assert_failure(&command, 1, "has replaced or changed out.jsonl");
    }
}
