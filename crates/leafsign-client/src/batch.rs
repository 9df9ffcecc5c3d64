//! Calls of `sign-batch`: their encodings, the retries of single results, and verification.

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::Bytes;
use http::{HeaderValue, Method, Response, header};
use leafsign_formats::{BATCH_REPLY_MAGIC, BATCH_REPLY_TYPE, BatchResult, decode_batch_reply};
use leafsign_lms::{VerifyJob, verify_hss_batch};
use leafsign_protocol::http::{SignBatchBody, SignBatchItem, SignBatchReply, SignBatchResult};
use leafsign_protocol::limits::{BATCH_TIME_PER_REQUEST, MAX_BATCH_COUNT};
use leafsign_protocol::{Attributes, Refusal};
use tokio::time::Instant;

use crate::attempt_history::AttemptHistory;
use crate::connection::Request;
use crate::encoding::{create_json_request, format_path, parse_json};
use crate::message::run_blocking;
use crate::reply_kind::decode_json;
use crate::retry::Exchange;
use crate::signing::{BATCH_RETRY_DELAY, decode_signature};
use crate::{Client, Error, Signature, UnverifiedReply};

/// One message of a batch.
#[derive(Clone, Debug)]
pub struct BatchRequest {
    /// Derived from the message's SHA-256 if `None`.
    pub request_id: Option<String>,
    pub message: Bytes,
}

impl Client {
    /// Signs up to 1,000 messages and verifies each signature. Requests that were rate limited or
    /// had no definite outcome are sent again, until the timeout passes without any progress.
    pub async fn sign_batch(
        &self,
        key: &str,
        requests: &[BatchRequest],
    ) -> Result<Vec<Result<Signature, Error>>, Error> {
        self.sign_annotated_batch(key, requests, &[]).await
    }

    /// Like [`sign_batch`](Self::sign_batch), and adds `annotations[index]` to the audit record of
    /// `requests[index]`.
    pub async fn sign_annotated_batch(
        &self,
        key: &str,
        requests: &[BatchRequest],
        annotations: &[Attributes],
    ) -> Result<Vec<Result<Signature, Error>>, Error> {
        // Its refusal must not end a batch that is in flight.
        let public_key = self.get_public_key(key).await?;
        let results = self.complete_batch(key, requests, annotations).await?;
        let messages: Vec<Bytes> = requests.iter().map(|request| request.message.clone()).collect();
        let key = key.to_owned();
        Ok(run_blocking(move || verify_results(&key, &public_key, &messages, results)).await)
    }

    /// Sends one batch, and neither verifies nor retries its individual results.
    pub async fn sign_batch_unverified(
        &self,
        key: &str,
        requests: &[BatchRequest],
    ) -> UnverifiedReply<Vec<Result<Signature, Error>>> {
        self.send_batch(key, requests, &[]).await
    }

    /// Like [`sign_batch_unverified`](Self::sign_batch_unverified), and adds `annotations[index]` to
    /// the audit record of `requests[index]`.
    pub async fn send_batch(
        &self,
        key: &str,
        requests: &[BatchRequest],
        annotations: &[Attributes],
    ) -> UnverifiedReply<Vec<Result<Signature, Error>>> {
        let request = match create_batch_request(key, requests, annotations) {
            Ok(request) => request,
            Err(error) => return UnverifiedReply { result: Err(error), attempts: Vec::new() },
        };
        let extra_time = BATCH_TIME_PER_REQUEST * requests.len() as u32;
        let Exchange { result, attempts } =
            self.send_upload(key, request, extra_time, decode_results).await;
        let result = result.and_then(|results| match results.len() == requests.len() {
            true => Ok(results),
            false => Err(Error::InvalidReply(format!(
                "{} results for {} requests",
                results.len(),
                requests.len()
            ))),
        });
        UnverifiedReply { result, attempts }
    }

    async fn complete_batch(
        &self,
        key: &str,
        requests: &[BatchRequest],
        annotations: &[Attributes],
    ) -> Result<Vec<Result<Signature, Error>>, Error> {
        let last_signature_time = self.last_signature_time.clone().unwrap_or_default();
        let UnverifiedReply { result, attempts } =
            self.send_batch(key, requests, annotations).await;
        let mut history = AttemptHistory::default();
        history.add_call(&attempts, result.is_ok());
        let mut results = result.map_err(|error| history.check_refusal(error))?;
        let mut histories = vec![history; results.len()];
        // A login can expire within a batch. A call that fails as a whole has tried to renew it.
        let mut can_renew_login = self.credentials.is_renewable();
        let replied_at = Instant::now();
        if results.iter().any(Result::is_ok) {
            *last_signature_time.lock() = Some(replied_at);
        }
        loop {
            let progress_at =
                last_signature_time.lock().map_or(replied_at, |time| time.max(replied_at));
            let is_repeated = |index: &usize| is_retryable(&results[*index], can_renew_login);
            let indexes: Vec<usize> = (0..results.len()).filter(is_repeated).collect();
            if indexes.is_empty() || progress_at.elapsed() + BATCH_RETRY_DELAY > self.timeout {
                let check_result = |(result, history): (Result<_, _>, AttemptHistory)| {
                    result.map_err(|error| history.check_refusal(error))
                };
                return Ok(results.into_iter().zip(histories).map(check_result).collect());
            }
            tokio::time::sleep(BATCH_RETRY_DELAY).await;
            let retries: Vec<BatchRequest> =
                indexes.iter().map(|&index| requests[index].clone()).collect();
            let retry_annotations: Vec<Attributes> =
                indexes.iter().filter_map(|&index| annotations.get(index).cloned()).collect();
            let reply = self.send_batch(key, &retries, &retry_annotations).await;
            for &index in &indexes {
                histories[index].add_result(&results[index]);
                histories[index].add_call(&reply.attempts, reply.result.is_ok());
            }
            can_renew_login &= reply.result.is_ok();
            let retry_results =
                reply.result.unwrap_or_else(|error| vec![Err(error); retries.len()]);
            for (index, result) in indexes.into_iter().zip(retry_results) {
                if result.is_ok() {
                    *last_signature_time.lock() = Some(Instant::now());
                }
                results[index] = result;
            }
        }
    }
}

fn create_batch_request(
    key: &str,
    requests: &[BatchRequest],
    annotations: &[Attributes],
) -> Result<Request, Error> {
    if requests.len() > MAX_BATCH_COUNT {
        let detail =
            format!("the batch has {} requests; the limit is {MAX_BATCH_COUNT}", requests.len());
        return Err(Refusal::InvalidRequest(detail).into());
    }
    let items = requests.iter().enumerate().map(|(index, request)| SignBatchItem {
        request_id: request.request_id.clone(),
        message: BASE64.encode(&request.message),
        annotations: annotations.get(index).cloned().unwrap_or_default(),
    });
    let body = SignBatchBody { requests: items.collect() };
    let mut request =
        create_json_request(Method::POST, format_path("key", key, "/sign-batch")?, &body);
    request.headers.insert(header::ACCEPT, HeaderValue::from_static(BATCH_REPLY_TYPE));
    Ok(request)
}

/// A signer of release 0.4.0 answers in JSON.
fn decode_results(response: &Response<Bytes>) -> Result<Vec<Result<Signature, Error>>, String> {
    if !response.body().starts_with(BATCH_REPLY_MAGIC) {
        let results = decode_json::<SignBatchReply>(response)?.results.into_iter();
        return Ok(Vec::from_iter(results.map(|result| match result {
            SignBatchResult::Signed(body) => decode_signature(body),
            SignBatchResult::Failed { error } => Err(Error::Refused(error)),
        })));
    }
    let results = decode_batch_reply(response.body()).map_err(|error| error.to_string())?;
    Ok(Vec::from_iter(results.into_iter().map(|result| match result {
        BatchResult::Signed { prefix, suffix, leaf_index, is_replayed } => Ok(Signature {
            bytes: [prefix, suffix].concat().into(),
            leaf_index,
            replayed: is_replayed,
        }),
        BatchResult::Failed(problem) => Err(Error::Refused(parse_json(problem)?)),
    })))
}

fn verify_results(
    key: &str,
    public_key: &[u8],
    messages: &[Bytes],
    mut results: Vec<Result<Signature, Error>>,
) -> Vec<Result<Signature, Error>> {
    let jobs: Vec<VerifyJob<'_>> = (results.iter().zip(messages))
        .filter_map(|(result, message)| {
            Some(VerifyJob {
                public_key,
                message: message[..].into(),
                signature: &result.as_ref().ok()?.bytes,
            })
        })
        .collect();
    let verdicts = verify_hss_batch(&jobs);
    for (result, verdict) in results.iter_mut().filter(|result| result.is_ok()).zip(verdicts) {
        if let Err(cause) = verdict {
            *result = Err(Error::InvalidSignature { key: key.into(), cause });
        }
    }
    results
}

fn is_retryable(result: &Result<Signature, Error>, can_renew_login: bool) -> bool {
    use leafsign_protocol::ErrorCode::{LedgerSealed, RateLimited, Unauthenticated, Unavailable};
    let Err(Error::Refused(problem)) = result else { return false };
    matches!(problem.code, RateLimited | Unavailable | LedgerSealed)
        || (problem.code == Unauthenticated && can_renew_login)
}
