//! Valid uses of HTTP that leafsign's own clients avoid.

use bytes::Bytes;
use leafsign_lms::verify_hss;
use leafsign_testkit::cluster::{WAIT_TIMEOUT, expect_success};
use tokio::runtime::Runtime;
use tokio::time::timeout;

use crate::api_connections::{connect_http2, create_sign_head};
use crate::api_fixture::*;

/// Returns the body of a response with status 200.
async fn read_signature(response: http::Response<h2::RecvStream>) -> Vec<u8> {
    let (head, mut body) = response.into_parts();
    let mut bytes = Vec::new();
    while let Some(chunk) = body.data().await {
        bytes.extend(chunk.unwrap());
    }
    assert_eq!(head.status, 200, "{}", String::from_utf8_lossy(&bytes));
    bytes
}

#[test]
fn answers_expect_100_continue_in_both_versions() {
    let (cluster, api) = start_cluster("");
    expect_bytes(api.sign("k", "message"));
    for (version, expected) in [("--http1.1", "HTTP/1.1 100"), ("--http2", "HTTP/2 100")] {
        let mut command = std::process::Command::new("curl");
        command.args(["--silent", "--fail", "--dump-header", "-", "--output", "/dev/null"]);
        command.args([version, "--noproxy", "*", "--expect100-timeout", "60"]);
        command.args(["--header", "Expect: 100-Continue", "--data-binary", "message"]);
        command.args(["--oauth2-bearer", &api.token, "--cacert"]).arg(cluster.get_ca_path());
        let headers = expect_success(command.arg(format!("{}/v1/keys/k/sign", api.endpoint)));
        assert!(headers.starts_with(expected), "{headers}");
    }
}

/// The runtime has one thread, so all frames leave together, and before any response is read.
#[test]
fn answers_a_burst_of_bodies_whose_short_frames_do_not_end_their_streams() {
    let (cluster, api) = start_cluster("");
    let public_key = api.get_public_key("k");
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let mut sender = connect_http2(&cluster).await;
        let mut send_message = |message: &[u8]| {
            let head = create_sign_head(&api).body(()).unwrap();
            let (response, mut stream) = sender.send_request(head, false).unwrap();
            for byte in message {
                stream.send_data(vec![*byte].into(), false).unwrap();
            }
            stream.send_data(Bytes::new(), true).unwrap();
            response
        };
        read_signature(send_message(b"message").await.unwrap()).await;
        // The burst can overload a slow machine. It then needs another one, to verify any signature.
        let (started_at, mut signature_count) = (std::time::Instant::now(), 0);
        while signature_count == 0 {
            assert!(started_at.elapsed() < WAIT_TIMEOUT, "every reply of every burst is a 503");
            for response in Vec::from_iter((0..1000).map(|_| send_message(b"message"))) {
                let response = timeout(WAIT_TIMEOUT, response).await.unwrap().unwrap();
                if response.status() != 503 {
                    verify_hss(&public_key, b"message", &read_signature(response).await).unwrap();
                    signature_count += 1;
                }
            }
        }
    });
}

/// The handler reads nothing while the ledger checks the token, or while it writes to the disk.
#[test]
fn signs_a_spooled_message_in_short_and_long_frames() {
    let (cluster, admin) = start_cluster("");
    let api = admin.create_team(serde_json::json!({"name": "unknown", "keys": ["k"]}));
    let create_chunk = |index: usize| vec![index as u8; if index % 100 == 99 { 300 } else { 16 }];
    let chunks = Vec::from_iter((0..30_000).map(create_chunk));
    let message = chunks.concat();
    let signature = Runtime::new().unwrap().block_on(async {
        let head = create_sign_head(&api).header("content-length", message.len()).body(()).unwrap();
        let (response, mut stream) =
            connect_http2(&cluster).await.send_request(head, false).unwrap();
        for chunk in chunks {
            stream.send_data(chunk.into(), false).unwrap();
        }
        stream.send_data(Bytes::new(), true).unwrap();
        read_signature(timeout(WAIT_TIMEOUT, response).await.unwrap().unwrap()).await
    });
    verify_hss(&api.get_public_key("k"), &message, &signature).unwrap();
}

/// A request without a query skips the router.
#[test]
fn refuses_an_invalid_operation_header_with_and_without_a_query() {
    let (_cluster, api) = start_cluster("");
    for path in ["/v1/keys/k/sign", "/v1/keys/k/sign?format=hss"] {
        let request = api.post(path).header("leafsign-operation", "invalid").body("message");
        assert!(expect_problem(request, 400, "invalid_request").contains("Leafsign-Operation"));
    }
    assert_eq!(api.get_spent("k"), 0);
}
