//! The renewal of a CI job's login, against a signer whose clock the test sets.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::SystemTime;

use futures_util::future::{BoxFuture, join_all};
use leafsign_client::{BatchRequest, Client, ClientConfig, Error, JobIdentity};
use leafsign_protocol::ErrorCode;
use leafsign_protocol::http::Problem;
use leafsign_protocol::login::LOGIN_LIFETIME_MS;
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::mock::{Action, MockSigners, Received};
use crate::{create_client, create_signed_reply, reply_with_json, send_sample};

#[derive(Default)]
struct Ledger {
    time_ms: AtomicU64,
    /// Each issued token, with its expiry.
    tokens: Mutex<Vec<(String, u64)>>,
    id_token_count: AtomicU64,
    is_issuer_down: AtomicBool,
}

struct Identity(Arc<Ledger>);

impl JobIdentity for Identity {
    fn find_team(&self) -> Option<String> {
        None
    }

    fn fetch_id_token(&self) -> BoxFuture<'static, Result<String, Error>> {
        self.0.id_token_count.fetch_add(1, Ordering::SeqCst);
        let is_down = self.0.is_issuer_down.load(Ordering::SeqCst);
        Box::pin(async move {
            if is_down { Err(Error::Config("the issuer is down".into())) } else { Ok("id".into()) }
        })
    }
}

impl Ledger {
    fn answer_request(&self, request: &Received) -> Action {
        let time_ms = self.time_ms.load(Ordering::SeqCst);
        let header = request.authorization.as_ref().map_or("", |value| value.to_str().unwrap());
        let is_valid =
            |(token, expiry): &(String, u64)| header.ends_with(token) && time_ms < *expiry;
        let body = || serde_json::from_slice::<Value>(&request.body).unwrap();
        match request.path.rsplit('/').next().unwrap() {
            "time" | "readyz" => reply_with_json(json!({ "time_ms": time_ms })),
            "login" => {
                let token = format!("leafsign_{}", body()["secret"].as_str().unwrap());
                self.tokens.lock().push((token.clone(), time_ms + LOGIN_LIFETIME_MS));
                reply_with_json(json!({ "id": "", "token": token }))
            }
            _ if !self.tokens.lock().iter().any(is_valid) => {
                Action::Refuse(ErrorCode::Unauthenticated)
            }
            // The login expires after each batch's first request.
            "sign-batch" => {
                self.expire_logins();
                let refusal = json!({ "error": Problem::new(ErrorCode::Unauthenticated, "") });
                let mut results = vec![refusal; body()["requests"].as_array().unwrap().len()];
                results[0] = create_signed_reply(b"message").1;
                reply_with_json(json!({ "results": results }))
            }
            "freeze" => Action::Refuse(ErrorCode::NotFound),
            _ => Action::Reply(b"signature".into()),
        }
    }

    fn expire_logins(&self) {
        self.time_ms.fetch_add(LOGIN_LIFETIME_MS, Ordering::SeqCst);
    }

    fn count_logins(&self) -> u64 {
        self.id_token_count.load(Ordering::SeqCst)
    }
}

/// The ledger's clock starts `lag_ms` behind this machine's.
async fn start_signer(lag_ms: u64) -> (MockSigners, Arc<Ledger>) {
    let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - lag_ms;
    let ledger = Arc::new(Ledger { time_ms: time_ms.into(), ..Ledger::default() });
    let script_ledger = ledger.clone();
    (MockSigners::start(1, move |request| script_ledger.answer_request(request)).await, ledger)
}

fn create_job_client(mocks: &MockSigners, ledger: &Arc<Ledger>, token: &str) -> Client {
    let config = ClientConfig { token: token.into(), ..mocks.config.clone() };
    Client::with_job_identity(config, Identity(ledger.clone())).unwrap()
}

async fn find_error_code(client: &Client) -> Option<ErrorCode> {
    send_sample(client).await.result.err().map(|error| error.get_code().unwrap())
}

#[tokio::test]
async fn concurrent_calls_share_each_login() {
    let (mocks, ledger) = start_signer(0).await;
    let client = create_job_client(&mocks, &ledger, "");
    let mut calls = Vec::from_iter((0..16).map(|_| Box::pin(client.ensure_login())));
    assert!(futures_util::FutureExt::now_or_never(&mut calls[0]).is_none());
    // The first call stays suspended, as below a signal handler.
    assert!(join_all(calls.drain(1..)).await.iter().all(Result::is_ok));
    for expected_count in [1, 2, 3] {
        assert_eq!(join_all((0..16).map(|_| find_error_code(&client))).await, [None; 16]);
        assert_eq!(ledger.count_logins(), expected_count);
        ledger.expire_logins();
    }
    ledger.is_issuer_down.store(true, Ordering::SeqCst);
    let error = send_sample(&client).await.result.unwrap_err();
    assert!(error.to_string().contains("the issuer is down (HTTP 401)"), "{error}");
}

#[tokio::test]
async fn repeats_a_change_and_the_rest_of_a_batch_with_a_new_login() {
    let (mocks, ledger) = start_signer(0).await;
    let client = create_job_client(&mocks, &ledger, "")
        .with_public_key("key", create_signed_reply(b"message").0.into());
    let requests = vec![BatchRequest { request_id: None, message: b"message"[..].into() }; 2];
    let results = client.sign_batch("key", &requests).await.unwrap();
    assert!(results.iter().all(Result::is_ok), "{results:?}");
    let error = client.set_key_frozen("key", true).await.unwrap_err();
    assert_eq!((error.get_code(), ledger.count_logins()), (Some(ErrorCode::NotFound), 3));
}

#[tokio::test]
async fn revocation_fails_the_running_calls() {
    let (mocks, ledger) = start_signer(0).await;
    let token = create_client(&mocks).log_in_as_job(None).await.unwrap().token;
    let [own_client, exported_client] =
        ["", &token].map(|it| create_job_client(&mocks, &ledger, it));
    own_client.ensure_login().await.unwrap();
    ledger.tokens.lock().clear();
    for (client, expected_code) in
        [(&own_client, None), (&exported_client, Some(ErrorCode::Unauthenticated))]
    {
        for _ in 0..2 {
            assert_eq!(find_error_code(client).await, Some(ErrorCode::Unauthenticated));
        }
        client.ensure_login().await.unwrap();
        assert_eq!(find_error_code(client).await, expected_code);
    }
}

#[tokio::test]
async fn replaces_an_exported_token_only_if_a_job_has_logged_in_for_it() {
    let (mocks, ledger) = start_signer(0).await;
    let client = create_client(&mocks);
    for (token, expected_code) in [
        (client.log_in_as_job(None).await, None),
        (client.log_in_as_job(Some("other-team")).await, Some(ErrorCode::Unauthenticated)),
        (client.log_in(None).await, Some(ErrorCode::Unauthenticated)),
    ] {
        ledger.expire_logins();
        let client = create_job_client(&mocks, &ledger, &token.unwrap().token);
        assert_eq!(find_error_code(&client).await, expected_code);
    }
}

#[tokio::test]
async fn keeps_a_token_that_lasts_if_its_renewal_fails() {
    let (mocks, ledger) = start_signer(LOGIN_LIFETIME_MS).await;
    let token = create_client(&mocks).log_in_as_job(None).await.unwrap().token;
    ledger.time_ms.fetch_add(LOGIN_LIFETIME_MS - 120_000, Ordering::SeqCst);
    ledger.is_issuer_down.store(true, Ordering::SeqCst);
    assert_eq!(find_error_code(&create_job_client(&mocks, &ledger, &token)).await, None);
    assert_eq!(ledger.count_logins(), 1);
}

#[tokio::test]
async fn fast_clock_does_not_replace_a_revoked_token() {
    let (mocks, ledger) = start_signer(2 * LOGIN_LIFETIME_MS).await;
    let token = create_client(&mocks).log_in_as_job(None).await.unwrap().token;
    ledger.tokens.lock().clear();
    let client = create_job_client(&mocks, &ledger, &token);
    assert_eq!(find_error_code(&client).await, Some(ErrorCode::Unauthenticated));
    assert_eq!(ledger.count_logins(), 0);
}

#[tokio::test]
async fn logout_is_about_the_exported_token_even_after_a_renewal() {
    let (mocks, ledger) = start_signer(0).await;
    let token = create_client(&mocks).log_in_as_job(None).await.unwrap().token;
    let client = create_job_client(&mocks, &ledger, &token);
    ledger.expire_logins();
    assert_eq!(find_error_code(&client).await, None);
    let error = client.revoke_own_token().await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::Unauthenticated));
}
