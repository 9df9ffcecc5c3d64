//! The client's retries, failover and verification, against scripted signers.

mod addresses;
mod changed_files;
mod changes;
mod gateways;
mod job_logins;
mod load_balancers;
mod mock;
mod overload;
mod pipeline;
mod silence;
mod unanswered_attempts;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use http::Method;
use leafsign_client::{
    AttemptOutcome, BatchRequest, Client, ClientConfig, Error, MessageFile, UnverifiedReply,
};
use leafsign_lms::{HashFamily, TreeParams, TreeSecret, TreeSummary};
use leafsign_protocol::ErrorCode;
use leafsign_protocol::http::CreateKeyBody;
use mock::{Action, MockSigners};
use serde_json::{Value, json};

fn create_client(mocks: &MockSigners) -> Client {
    Client::new(mocks.config.clone()).unwrap()
}

/// Small messages go to an endpoint in runs, whose lengths depend on the timing. Long ones do not.
const MESSAGE_LENS: [usize; 2] = [SMALL_MESSAGE_LEN, 4096];
const SMALL_MESSAGE_LEN: usize = 7;

/// Starts all calls before any reply can change an endpoint's state.
async fn send_burst(
    client: &Client,
    call_count: usize,
    message_len: usize,
) -> Vec<UnverifiedReply<bytes::Bytes>> {
    let mut calls = Vec::new();
    for _ in 0..call_count {
        let mut call = Box::pin(client.sign_unverified("key", Some("id"), vec![0; message_len]));
        assert!(futures_util::FutureExt::now_or_never(&mut call).is_none());
        calls.push(call);
    }
    futures_util::future::join_all(calls).await
}

/// Returns the number of first attempts at each endpoint.
async fn count_first_attempts<const N: usize>(
    client: &Client,
    call_count: usize,
    message_len: usize,
) -> [usize; N] {
    let mut counts = [0; N];
    for reply in send_burst(client, call_count, message_len).await {
        counts[reply.attempts[0].endpoint_index] += 1;
    }
    counts
}

/// Asserts that `counts` has the mean `mean_count`. The last run of small messages may put an endpoint
/// ahead of the least loaded one: by half of that one's count, and by at most 8.
#[track_caller]
fn assert_balanced(counts: &[usize], mean_count: usize, message_len: usize) {
    assert_eq!(counts.iter().sum::<usize>(), mean_count * counts.len(), "{counts:?}");
    let min_count = *counts.iter().min().unwrap();
    let max_excess = if message_len == SMALL_MESSAGE_LEN { (min_count / 2).min(8) } else { 0 };
    assert!(counts.iter().all(|count| *count <= min_count + max_excess), "{counts:?}");
}

async fn send_sample(client: &Client) -> UnverifiedReply<bytes::Bytes> {
    client.sign_unverified("key", Some("id"), b"message".to_vec()).await
}

fn reply_with_json(value: Value) -> Action {
    Action::Reply(value.to_string().into())
}

/// Returns a public key and the JSON reply with its signature of `message`.
fn create_signed_reply(message: &[u8]) -> (Vec<u8>, Value) {
    let secret =
        TreeSecret::new(TreeParams::new(HashFamily::Sha256, 5, 2).unwrap(), [1; 16], &[2; 32]);
    let summary = TreeSummary::build(&secret);
    let signature =
        [vec![0; 4], leafsign_lms::sign_message(&secret, &summary, 0, message).unwrap()].concat();
    let reply =
        json!({ "signature": BASE64.encode(signature), "leaf_index": 0, "replayed": false });
    (leafsign_lms::encode_hss_public_key(1, &summary.public_key()), reply)
}

#[tokio::test]
async fn fails_over_with_same_request_id() {
    let mocks = MockSigners::start(4, |request| match request.signer_index {
        0 => Action::Hang,
        1 => Action::ResetStream,
        2 => Action::Refuse(ErrorCode::Unavailable),
        _ => Action::Reply(b"signature".into()),
    })
    .await;
    let client = create_client(&mocks);
    assert_eq!(send_sample(&client).await.result.unwrap(), "signature");
    let posts = mocks.get_posts();
    assert!(posts.len() > 1);
    assert!(
        posts.iter().all(|post| post.request_id.as_deref() == Some("id") && post.body == "message")
    );
}

#[tokio::test]
async fn skips_silent_region_and_remembers_it() {
    for has_regions in [false, true] {
        let script = |request: &mock::Received| {
            if request.signer_index < 20 {
                Action::Hang
            } else {
                Action::Reply(b"signature".into())
            }
        };
        let mut mocks = MockSigners::start(24, script).await;
        if has_regions {
            mocks.add_region("near", 0..20);
            mocks.add_region("far", 20..24);
        }
        let client = create_client(&mocks);
        let reply = send_sample(&client).await;
        reply.result.unwrap();
        // Two timeouts; the margin is for probes that a loaded machine delays.
        assert!(reply.attempts.len() <= 6, "{:?}", reply.attempts);
        assert!(reply.attempts[..2].iter().all(|attempt| attempt.endpoint_index < 20));
        while client.probe_endpoints().await < 4 {}
        assert!(send_sample(&client).await.attempts[0].endpoint_index >= 20);
    }
}

#[tokio::test]
async fn accepts_late_reply_of_timed_out_attempt() {
    let mocks = MockSigners::start(2, |request| match request.signer_index {
        0 => Action::ReplyAfter(Duration::from_secs(3), b"late".into()),
        _ => Action::Hang,
    })
    .await;
    let reply = send_sample(&create_client(&mocks)).await;
    assert_eq!(reply.result.unwrap(), "late");
    let outcomes: Vec<_> = reply.attempts.iter().map(|attempt| attempt.outcome).collect();
    assert_eq!(
        outcomes[..2],
        [AttemptOutcome::Replied { status: 200, code: None }, AttemptOutcome::Abandoned]
    );
}

#[tokio::test]
async fn returns_to_recovered_endpoint() {
    let is_down = Arc::new(AtomicBool::new(true));
    let flag = is_down.clone();
    let mocks = MockSigners::start(2, move |request| match request.signer_index {
        0 if flag.load(Ordering::SeqCst) => Action::Refuse(ErrorCode::Unavailable),
        index => Action::Reply(index.to_string().into()),
    })
    .await;
    let client = create_client(&mocks);
    assert_eq!(send_sample(&client).await.result.unwrap(), "1");
    is_down.store(false, Ordering::SeqCst);
    let wait_for_first = async {
        while send_sample(&client).await.result.unwrap() != "0" {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), wait_for_first)
        .await
        .expect("a probe finds the recovery");
}

#[tokio::test]
async fn spreads_load_over_preferred_region() {
    let mut mocks = MockSigners::start(5, |_| Action::Reply(b"signature".into())).await;
    mocks.add_region("near", 0..3);
    for message_len in MESSAGE_LENS {
        let counts = count_first_attempts::<5>(&create_client(&mocks), 30, message_len).await;
        assert_balanced(&counts[..3], 10, message_len);
    }
}

#[tokio::test]
async fn waits_for_retry_after() {
    for (code, signer_count) in [(ErrorCode::RateLimited, 2), (ErrorCode::Unavailable, 1)] {
        let mocks = MockSigners::start(signer_count, move |request| match request.repeat_count {
            0 => Action::Refuse(code),
            _ => Action::Reply(b"signature".into()),
        })
        .await;
        let client = create_client(&mocks);
        let reply = send_sample(&client).await;
        reply.result.unwrap();
        assert!(
            mocks.get_posts()[1].time - mocks.get_posts()[0].time >= Duration::from_millis(900),
            "{code:?}"
        );
    }
}

#[tokio::test]
async fn returns_definite_refusals_without_retry() {
    for code in [ErrorCode::QuotaExceeded, ErrorCode::KeyExhausted, ErrorCode::RequestIdConflict] {
        let mocks = MockSigners::start(1, move |_| Action::Refuse(code)).await;
        let reply = send_sample(&create_client(&mocks)).await;
        assert_eq!((reply.result.unwrap_err().get_code(), reply.attempts.len()), (Some(code), 1));
    }
}

#[tokio::test]
async fn reports_signers_explanation_at_deadline() {
    let mocks = MockSigners::start(2, |_| Action::Refuse(ErrorCode::LedgerSealed)).await;
    let client = create_client(&mocks).with_timeout(Duration::from_secs(3));
    let reply = send_sample(&client).await;
    let error = reply.result.unwrap_err();
    assert!(
        matches!(error, Error::Unavailable { .. }) && error.to_string().ends_with("LedgerSealed"),
        "{error}"
    );
    assert!(reply.attempts.len() <= 8, "{:?}", reply.attempts);
}

#[tokio::test]
async fn key_creation_gives_up_on_unavailable_cluster() {
    let mocks = MockSigners::start(1, |request| match request.method {
        Method::GET => reply_with_json(serde_json::json!({ "time_ms": 1234 })),
        _ => Action::Refuse(ErrorCode::Unavailable),
    })
    .await;
    let client = create_client(&mocks).with_timeout(Duration::from_secs(2));
    let body = CreateKeyBody { name: "key".into(), ..CreateKeyBody::default() };
    let result = tokio::time::timeout(Duration::from_secs(60), client.create_key(&body)).await;
    assert!(matches!(result, Ok(Err(Error::Unavailable { .. }))), "{result:?}");
}

#[tokio::test]
async fn refuses_untrusted_certificate() {
    let mocks = MockSigners::start(2, |_| Action::Reply(b"signature".into())).await;
    let other = MockSigners::start(0, |_| Action::Hang).await;
    let client =
        Client::new(ClientConfig { ca_file: other.config.ca_file.clone(), ..mocks.config.clone() })
            .unwrap();
    let error = send_sample(&client).await.result.unwrap_err();
    assert!(matches!(&error, Error::Config(message) if message.contains("ca_file")), "{error}");
    assert!(mocks.get_posts().is_empty());
}

#[tokio::test]
async fn verifies_single_and_batched_signatures() {
    let (public_key, reply) = create_signed_reply(b"signed");
    let mocks =
        MockSigners::start(1, move |request| match request.path.rsplit('/').next().unwrap() {
            "public-key" => Action::Reply(public_key.clone()),
            "sign" => reply_with_json(reply.clone()),
            _ if request.repeat_count == 0 => {
                let error =
                    json!({ "error": { "status": 429, "code": "rate_limited", "detail": "" } });
                reply_with_json(json!({ "results": [error, reply] }))
            }
            _ => reply_with_json(json!({ "results": [reply] })),
        })
        .await;
    let client = create_client(&mocks);
    client.sign("key", None, b"signed".to_vec()).await.unwrap();
    assert!(matches!(
        client.sign("key", None, b"other".to_vec()).await,
        Err(Error::InvalidSignature { .. })
    ));

    let requests = ["signed", "other"]
        .map(|message| BatchRequest { request_id: None, message: message.into() });
    let results = client.sign_batch("key", &requests).await.unwrap();
    assert!(matches!(results[..], [Ok(_), Err(Error::InvalidSignature { .. })]), "{results:?}");

    let mut pinned_key = client.get_public_key("key").await.unwrap().to_vec();
    pinned_key[59] ^= 1;
    client.pin_public_key("key", pinned_key);
    assert!(matches!(
        client.sign("key", None, b"signed".to_vec()).await,
        Err(Error::InvalidSignature { .. })
    ));
}

#[tokio::test]
async fn aborts_upload_of_modified_file() {
    let mocks = MockSigners::start(1, |_| Action::Reply(b"signature".into())).await;
    let client = create_client(&mocks);
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    for (old_len, new_len) in [(1 << 20, 1 << 20), (1 << 20, 9), (1 << 20, 2 << 20), (0, 1)] {
        std::fs::write(&path, vec![1; old_len]).unwrap();
        std::fs::File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        let file = MessageFile::open(&*path).unwrap();
        std::fs::write(&path, vec![2; new_len]).unwrap();
        let error = client.sign_unverified("key", None, file).await.result.unwrap_err();
        assert!(error.to_string().ends_with("changed while it was being read"), "{error}");
    }
    assert!(mocks.get_posts().is_empty());
}

#[test]
fn names_file_and_field_of_client_file_mistakes() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("client.toml");
    let valid = "endpoints = [\"https://127.0.0.1:1\"]\nca_file = \"ca.pem\"\ntoken = \"secret\"\n";
    std::fs::write(&path, format!("\u{feff}{}", valid.replace('\n', "\r\n"))).unwrap();
    assert_eq!(ClientConfig::load(&path).unwrap().ca_file, directory.path().join("ca.pem"));
    for (old, new, expected) in [
        ("https", "http", "`endpoints` contains \"http://127.0.0.1:1\": use the form"),
        (":1\"", ":99999\"", "use the form"),
        ("\"secret\"", "secret", "line 3, `token`"),
        ("ca_file", "cafile", "unknown field `cafile`"),
        ("token = \"secret\"", "regions.west = [\"https://127.0.0.1:2\"]", "add it to `endpoints`"),
    ] {
        std::fs::write(&path, valid.replace(old, new)).unwrap();
        let error = ClientConfig::load(&path).err().unwrap().to_string();
        assert!(
            error.contains("client.toml") && error.contains(expected) && !error.contains("secret"),
            "{error}"
        );
    }
}
