//! Kinds of faults that users of other stateful signers and replicated stores have reported.

use std::collections::HashMap;
use std::io::Read;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use leafsign_client::{Client, ClientConfig};
use leafsign_lms::{HssPublicKey, HssSignature};
use leafsign_testkit::cluster::wait_until;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::signing_fixture::{Fixture, collect_distinct_leaves, create_builder, verify_outside};

/// Returns a connected client whose first endpoint is signer 0 behind a proxy that from now on
/// drops everything that the signer sends. `other_endpoints` form a second region.
fn connect_without_replies(fixture: &Fixture, other_endpoints: &[String]) -> Client {
    let target =
        fixture.cluster.get_signer(0).get_endpoint().trim_start_matches("https://").to_owned();
    let listener = fixture.runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let endpoint = format!("https://{}", listener.local_addr().unwrap());
    let is_dropping = Arc::new(AtomicBool::new(false));
    let flag = is_dropping.clone();
    fixture.runtime.spawn(async move {
        let (mut client_reader, mut client_writer) = listener.accept().await?.0.into_split();
        let (mut signer_reader, mut signer_writer) = TcpStream::connect(target).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut client_reader, &mut signer_writer).await });
        let mut buffer = [0; 4096];
        while let len @ 1.. = signer_reader.read(&mut buffer).await? {
            if !flag.load(Ordering::SeqCst) {
                client_writer.write_all(&buffer[..len]).await?;
            }
        }
        std::io::Result::Ok(())
    });
    let regions =
        [("near".into(), vec![endpoint.clone()]), ("far".into(), other_endpoints.into())].into();
    let endpoints = [&[endpoint], other_endpoints].concat();
    let client = Client::new(ClientConfig { endpoints, regions, ..fixture.load_config() }).unwrap();
    wait_until("every endpoint answers", || {
        (fixture.runtime.block_on(client.probe_endpoints()) == 1 + other_endpoints.len())
            .then_some(())
    });
    is_dropping.store(true, Ordering::SeqCst);
    client
}

#[test]
fn certificate_survives_crashes_at_tree_boundary() {
    let builder = create_builder().ledger_toml("timing.session_timeout_ms = 1500");
    let fixture = Fixture::start_with(builder, "h5w4/h5w4 --recovery-leaves 0");
    let mut signatures = fixture.sign_batch_on(0, "first", 31);
    // The last leaf of tree 0, and the first and second of tree 1.
    for leaf_index in 31..34 {
        let (client, id) =
            (connect_without_replies(&fixture, &[]), format!("boundary-{leaf_index}"));
        let request = fixture.runtime.spawn({
            let id = id.clone();
            async move { client.sign_unverified("key", Some(&id), id.as_bytes()).await }
        });
        wait_until("the leaf is bound", || (fixture.get_status().spent > leaf_index).then_some(()));
        fixture.cluster.get_signer(0).kill();
        request.abort();
        let retry = fixture.sign_on(1, &id).unwrap();
        assert_eq!((retry.leaf_index, retry.replayed), (leaf_index, true));
        wait_until("the lease returns", || (fixture.get_status().leased == 0).then_some(()));
        fixture.cluster.get_signer(0).start();
        assert_eq!(fixture.sign_on(0, &id).unwrap(), retry);
        signatures.push(retry);
    }
    assert_eq!(fixture.get_status().skipped, 0);
    fixture.restart_all_nodes();
    signatures.extend(fixture.sign_batch_on(1, "last", 40));

    let public_key = fixture.get_public_key("key");
    assert_eq!(collect_distinct_leaves(&public_key, &signatures).len(), 74);
    let mut certificates = HashMap::new();
    for signature in &signatures {
        let parsed =
            HssSignature::parse(&HssPublicKey::parse(&public_key).unwrap(), &signature.bytes)
                .unwrap();
        let certificate = (parsed.levels()[0].signature, parsed.levels()[1].public_key);
        assert_eq!(
            *certificates.entry(certificate.0.leaf_index()).or_insert(certificate),
            certificate
        );
    }
    assert_eq!(fixture.get_status().skipped, 0);
}

#[test]
fn retry_in_another_region_after_dropped_reply_is_identical() {
    let fixture = Fixture::start("h5w4/h5w4");
    let client = connect_without_replies(&fixture, &[fixture.cluster.get_signer(1).get_endpoint()]);
    let reply = fixture.runtime.block_on(client.sign_unverified("key", Some("id"), b"id".to_vec()));
    assert_eq!(
        reply.attempts.iter().map(|attempt| attempt.endpoint_index).collect::<Vec<_>>()[..2],
        [0, 1]
    );
    assert_eq!(reply.result.unwrap(), fixture.sign_on(0, "id").unwrap().bytes);
    assert_eq!(fixture.get_status().spent, 1);
}

#[test]
fn first_signature_after_failover_hashes_one_subtree() {
    // One tree of 1,024 subtrees, so no other tree is being built.
    let fixture = Fixture::start("h15w2");
    fixture.sign_batch_on(0, "before", 100);
    fixture.cluster.get_signer(0).kill();
    let get_counter = |name: &str| -> u64 {
        let url = format!("http://{}/metrics", fixture.cluster.get_signer(1).metrics_address);
        let script = format!(
            "curl --silent {url} | awk '$1 == \"leafsign_signer_{name}_total\" {{ print $2 }}'"
        );
        fixture.run_shell(&script).trim().parse().unwrap()
    };
    let built_leaf_count = get_counter("built_leaves");
    assert!(fixture.sign_on(1, "before-70").unwrap().replayed);
    assert_eq!(get_counter("demanded_subtrees"), 1);
    fixture.sign_on(1, "new").unwrap();
    assert!(get_counter("demanded_subtrees") <= 2);
    assert_eq!(get_counter("built_leaves"), built_leaf_count);
}

#[test]
fn every_signing_path_is_in_ledger_after_crash() {
    let fixture = Fixture::start("h5w4/h5w4");
    fixture.run_shell("echo 1 > single; echo 2 > batched1; echo 3 > batched2; head -c 9000000 /dev/urandom > streamed");
    let sign_all = || {
        let replies = ["single", "batched1 batched2", "streamed"]
            .map(|files| fixture.run_json(&format!("sign --key key {files}")));
        let results = replies.iter().flat_map(|reply| reply["results"].as_array().unwrap());
        (
            results.map(|result| result["leaf_index"].clone()).collect::<Vec<_>>(),
            fixture.run_shell("sha256sum *.sig; rm *.sig"),
        )
    };
    let (leaves, checksums) = sign_all();
    fixture.restart_all_nodes();
    for (file, leaf) in ["single", "batched1", "batched2", "streamed"].iter().zip(&leaves) {
        let found =
            fixture.run_json(&format!("audit search --digest $(sha256sum < {file} | cut -c1-64)"));
        assert_eq!(&found["records"][0]["binding"]["leaf_index"], leaf, "{file}");
    }
    // The signatures contain the certificate, so it is unchanged too.
    assert_eq!(sign_all(), (leaves, checksums));
    assert_eq!(fixture.get_status().spent, 4);
}

#[test]
fn encodings_round_trip_and_share_one_counter() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell(
        "echo a > a; echo b > b; leafsign sign --key key a; leafsign sign --key key --format lms b",
    );
    for format in ["raw", "lms", "der", "pem"] {
        fixture
            .run_shell(&format!("leafsign key public key --format {format} --output key.{format}"));
        let get_leaf = |file| {
            fixture.run_json(&format!("verify --public-key key.{format} {file}"))["leaf_index"]
                .clone()
        };
        assert_ne!(get_leaf("a"), get_leaf("b"));
    }
    for format in ["der", "pem"] {
        let parse = format!("openssl asn1parse -inform {format} -in key.{format}");
        let text = fixture.run_shell(&parse);
        assert!(text.contains("1.2.840.113549.1.9.16.3.17") || text.contains("hss-lms"), "{text}");
        fixture.run_shell(&format!("{parse} -noout -out outside.der; cmp outside.der key.der"));
    }
    let public_key = fixture.read_file("key.raw");
    verify_outside(&public_key, b"b\n", &[&[0; 4], &fixture.read_file("b.sig")[..]].concat());
    fixture.run_shell(
        "leafsign sign --key key --format lms --output a.lms a; tail -c +5 a.sig | cmp - a.lms",
    );
    assert_eq!(fixture.get_status().spent, 2);

    // LM-OTS type code 3 (w4) becomes 4 (w8), which no hash input contains.
    fixture.write_file("other.raw", [&public_key[..11], &[4], &public_key[12..]].concat());
    fixture.assert_failure("leafsign verify --public-key other.raw a", 1, "type codes");
}

#[test]
fn stalled_audit_export_blocks_no_signature_and_misses_no_record() {
    let fixture = Fixture::start("h10w4/h5w4");
    fixture.sign_batch_on(0, "before", 1000);
    let mut export =
        fixture.create_shell("exec leafsign audit export").stdout(Stdio::piped()).spawn().unwrap();
    let (mut pipe, mut exported) = (export.stdout.take().unwrap(), vec![0]);
    pipe.read_exact(&mut exported).unwrap();
    for signer_index in 0..2 {
        fixture.sign_batch_on(signer_index, &format!("during{signer_index}"), 500);
    }
    assert!(
        export.try_wait().unwrap().is_none(),
        "the export fits in the pipe, so it has not stalled"
    );
    pipe.read_to_end(&mut exported).unwrap();
    assert!(export.wait().unwrap().success());

    fixture.write_file("stalled.jsonl", exported);
    let stalled = fixture.run_json("audit verify stalled.jsonl");
    fixture.run_json("audit export --output later.jsonl");
    let later =
        fixture.run_json(&format!("audit verify later.jsonl --earlier-hash {}", stalled["hash"]));
    assert_eq!([&stalled["binding_count"], &later["binding_count"]], [1000, 2000]);
}

#[test]
fn new_token_gets_same_signature_after_expiry() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell("leafsign team create ci --key key; echo image > image");
    let create_sign_script = |token_arguments: &str, output: &str| {
        let token: Value =
            fixture.run_json(&format!("token create ci {token_arguments}"))["token"].take();
        format!(
            "LEAFSIGN_TOKEN={token} leafsign sign --key key --request-id release-1 --output {output} image"
        )
    };
    // A loaded machine may take longer than the token's lifetime.
    let expiring_script = wait_until("a short-lived token signs", || {
        let script = create_sign_script("--expires-in 3s", "first.sig");
        fixture.is_successful(&script).then_some(script)
    });
    wait_until("the token expires", || (!fixture.is_successful(&expiring_script)).then_some(()));
    fixture.assert_failure(&expiring_script, 1, "HTTP 401");
    fixture.run_shell(&create_sign_script("", "second.sig"));
    assert_eq!(fixture.read_file("first.sig"), fixture.read_file("second.sig"));
    assert_eq!(fixture.get_status().spent, 1);
}

#[test]
fn large_file_takes_fixed_memory_in_cli_and_signer() {
    const MAX_RSS_KIB: u64 = 128 * 1024;
    let fixture = Fixture::start_with(create_builder().signer_count(1), "h5w4");
    fixture.run_shell("truncate --size 400M image; leafsign key public key --output key.pub");
    let measure = "import resource, subprocess, sys; subprocess.run(sys.argv[1:], check=True, stdout=sys.stderr); \
        print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)";
    let cli_scripts = [
        "sign --key key image",
        "verify --public-key key.pub image",
        "sign --key key --prehash sha384 image",
    ]
    .map(|arguments| format!("python3 -c '{measure}' leafsign {arguments}"));
    let signer_script = format!(
        "awk '/VmHWM/ {{ print $2 }}' /proc/{}/status",
        fixture.cluster.get_signer(0).get_pid().unwrap()
    );
    for script in cli_scripts.iter().chain([&signer_script]) {
        let rss_kib: u64 = fixture.run_shell(script).trim().parse().unwrap();
        assert!(rss_kib < MAX_RSS_KIB, "peak RSS is {rss_kib} KiB: {script}");
    }
    fixture.assert_failure(
        "truncate --size 1025M image; leafsign sign --key key image",
        1,
        "HTTP 413",
    );
    assert_eq!(fixture.get_status().spent, 2);
}
