//! Signing, and verification of what the signers return.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::Bytes;
use http::{HeaderName, HeaderValue, Method, header};
use leafsign_lms::{VerifyJob, verify_hss_batch};
use leafsign_protocol::http::{
    ANNOTATIONS_HEADER, ANY_HSS_KEY, INCLUDE_PUBLIC_KEY_HEADER, PUBLIC_KEY_HEADER, SignBatchBody,
    SignBatchItem, SignBatchReply, SignBatchResult, SignatureBody, format_public_key_header,
};
use leafsign_protocol::limits::{BATCH_TIME_PER_REQUEST, MAX_BATCH_COUNT};
use leafsign_protocol::request_id::check_id_text;
use leafsign_protocol::{Attributes, KeyLeafIndex, Refusal};

use crate::connection::Request;
use crate::encoding::{create_json_header, create_json_request, format_path};
use crate::message::run_blocking;
use crate::reply_kind::{ReplyDecoder, decode_binary, decode_json};
use crate::retry::Exchange;
use crate::{Attempt, AttemptOutcome, Client, Error, Message};

const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
/// What buffers can hold of an upload: the signer's HTTP/2 window. It leaves without visible progress.
const MAX_BUFFERED_LEN: u64 = 4 << 20;
/// In bytes per second. An upload whose buffered part leaves more slowly is duplicated on another signer.
const MIN_UPLOAD_RATE: f64 = 1e6;
/// In bytes per second. After the upload, the signer reads the message again to hash it.
const MIN_HASH_RATE: f64 = 20e6;
const BATCH_RETRY_DELAY: Duration = Duration::from_secs(1);

/// An HSS signature.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Signature {
    pub bytes: Bytes,
    /// Index of the leaf within the whole key.
    pub leaf_index: KeyLeafIndex,
    /// Whether an earlier request, or an earlier attempt of this one, spent the leaf.
    pub replayed: bool,
}

/// One message of a batch.
#[derive(Clone, Debug)]
pub struct BatchRequest {
    /// Derived from the message's SHA-256 if `None`.
    pub request_id: Option<String>,
    pub message: Bytes,
}

/// A reply that has not been verified, with every attempt that the call made.
#[derive(Debug)]
pub struct UnverifiedReply<T> {
    pub result: Result<T, Error>,
    pub attempts: Vec<Attempt>,
}

impl Client {
    /// Signs `message` and verifies the signature against the key's pinned or fetched public key.
    /// Without a `request_id`, the ID derives from the message, so a repeated call spends no leaf.
    pub async fn sign(
        &self,
        key: &str,
        request_id: Option<&str>,
        message: impl Into<Message>,
    ) -> Result<Signature, Error> {
        let message = message.into();
        let mut request = create_sign_request(key, request_id, message.clone())?;
        request.headers.insert(header::ACCEPT, HeaderValue::from_static("application/json"));
        if !self.public_keys.lock().contains_key(key) {
            request.headers.insert(INCLUDE_PUBLIC_KEY_HEADER, HeaderValue::from_static("true"));
        }
        let Exchange { result, attempts } =
            self.send_upload(key, request, Duration::ZERO, decode_json).await;
        let mut body: SignatureBody =
            result.map_err(|error| check_refusal_is_final(error, &attempts))?;
        if let Some(public_key) = body.public_key.take().and_then(|text| hex::decode(text).ok()) {
            self.public_keys.lock().entry(key.into()).or_insert(public_key.into());
        }
        let (signature, public_key) = (decode_signature(body)?, self.get_public_key(key).await?);
        let bytes = signature.bytes.clone();
        let verdict = run_blocking(move || message.verify_signature(&public_key, &bytes)).await?;
        verdict
            .map(|()| signature)
            .map_err(|cause| Error::InvalidSignature { key: key.into(), cause })
    }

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
        let (results, public_key) = tokio::try_join!(
            self.complete_batch(key, requests, annotations),
            self.get_public_key(key)
        )?;
        let messages: Vec<Bytes> = requests.iter().map(|request| request.message.clone()).collect();
        let key = key.to_owned();
        Ok(run_blocking(move || verify_results(&key, &public_key, &messages, results)).await)
    }

    /// Returns the raw HSS signature without verifying it; for load generators.
    pub async fn sign_unverified(
        &self,
        key: &str,
        request_id: Option<&str>,
        message: impl Into<Message>,
    ) -> UnverifiedReply<Bytes> {
        match create_sign_request(key, request_id, message.into()) {
            Ok(request) => {
                let Exchange { result, attempts } =
                    self.send_upload(key, request, Duration::ZERO, decode_binary).await;
                UnverifiedReply { result, attempts }
            }
            Err(error) => UnverifiedReply { result: Err(error), attempts: Vec::new() },
        }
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
            self.send_upload(key, request, extra_time, decode_json).await;
        UnverifiedReply {
            result: result.and_then(|reply| decode_batch(reply, requests.len())),
            attempts,
        }
    }

    /// Returns the raw HSS public key: the pinned one, or else the cluster's, fetched once.
    pub async fn get_public_key(&self, key: &str) -> Result<Bytes, Error> {
        if let Some(public_key) = self.public_keys.lock().get(key) {
            return Ok(public_key.clone());
        }
        let request = Request::new(Method::GET, format_path("key", key, "/public-key")?);
        let public_key =
            self.send_with_retries(request, Duration::ZERO, decode_binary).await.result?;
        Ok(self.public_keys.lock().entry(key.into()).or_insert(public_key).clone())
    }

    /// Makes this client and its clones verify signatures of `key` against this raw HSS public key.
    /// Each request names it, so a cluster with another key refuses the request and spends no leaf.
    pub fn pin_public_key(&self, key: &str, public_key: impl Into<Bytes>) {
        self.public_keys.lock().insert(key.into(), public_key.into());
    }

    async fn send_upload<T>(
        &self,
        key: &str,
        mut request: Request,
        extra_time: Duration,
        decode_reply: ReplyDecoder<T>,
    ) -> Exchange<T> {
        let expected_key = match self.expects_hss_key {
            true => Some(Bytes::from_static(ANY_HSS_KEY)),
            false => self.public_keys.lock().get(key).cloned(),
        };
        if let Some(public_key) = expected_key {
            let value = format_public_key_header(&public_key).try_into();
            request.headers.insert(PUBLIC_KEY_HEADER, value.expect("hexadecimal digits are ASCII"));
        }
        if !self.annotations.is_empty() {
            request.headers.insert(ANNOTATIONS_HEADER, create_json_header(&self.annotations));
        }
        let len = request.body.get_len();
        let buffered_len = len.min(MAX_BUFFERED_LEN);
        let upload_seconds =
            buffered_len as f64 / MIN_UPLOAD_RATE + (len - buffered_len) as f64 / MIN_HASH_RATE;
        let extra_time = extra_time + Duration::from_secs_f64(upload_seconds);
        self.send_with_retries(request, extra_time, decode_reply).await
    }

    async fn complete_batch(
        &self,
        key: &str,
        requests: &[BatchRequest],
        annotations: &[Attributes],
    ) -> Result<Vec<Result<Signature, Error>>, Error> {
        let UnverifiedReply { result, mut attempts } =
            self.send_batch(key, requests, annotations).await;
        let mut results = result.map_err(|error| check_refusal_is_final(error, &attempts))?;
        let mut progress_at = tokio::time::Instant::now();
        loop {
            let indexes: Vec<usize> =
                (0..results.len()).filter(|&index| is_retryable(&results[index])).collect();
            if indexes.is_empty() || progress_at.elapsed() + BATCH_RETRY_DELAY > self.timeout {
                let check_result = |result: Result<_, _>| {
                    result.map_err(|error| check_refusal_is_final(error, &attempts))
                };
                return Ok(results.into_iter().map(check_result).collect());
            }
            tokio::time::sleep(BATCH_RETRY_DELAY).await;
            let retries: Vec<BatchRequest> =
                indexes.iter().map(|&index| requests[index].clone()).collect();
            let retry_annotations: Vec<Attributes> =
                indexes.iter().filter_map(|&index| annotations.get(index).cloned()).collect();
            let reply = self.send_batch(key, &retries, &retry_annotations).await;
            attempts.extend(reply.attempts);
            let retry_results =
                reply.result.unwrap_or_else(|error| vec![Err(error); retries.len()]);
            for (index, result) in indexes.into_iter().zip(retry_results) {
                if result.is_ok() {
                    progress_at = tokio::time::Instant::now();
                }
                results[index] = result;
            }
        }
    }
}

fn create_sign_request(
    key: &str,
    request_id: Option<&str>,
    message: Message,
) -> Result<Request, Error> {
    let mut request = Request::new(Method::POST, format_path("key", key, "/sign")?);
    if let Some(request_id) = request_id {
        check_id_text(request_id)?;
        let mut value = HeaderValue::from_str(request_id).expect("the request ID is visible ASCII");
        // Keeps a value that is used once out of the HPACK tables of both sides.
        value.set_sensitive(true);
        request.headers.insert(IDEMPOTENCY_KEY, value);
    }
    if message.get_len() == 0 {
        // An empty body is complete with its header, so there is no last chunk to withhold.
        message.read_chunks(|_| {})?;
    }
    request.body = message;
    Ok(request)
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
    Ok(create_json_request(Method::POST, format_path("key", key, "/sign-batch")?, &body))
}

fn decode_signature(body: SignatureBody) -> Result<Signature, Error> {
    let bytes = BASE64
        .decode(body.signature)
        .map_err(|error| Error::InvalidReply(format!("signature: {error}")))?;
    Ok(Signature { bytes: bytes.into(), leaf_index: body.leaf_index, replayed: body.replayed })
}

fn decode_batch(
    reply: SignBatchReply,
    request_count: usize,
) -> Result<Vec<Result<Signature, Error>>, Error> {
    if reply.results.len() != request_count {
        return Err(Error::InvalidReply(format!(
            "{} results for {request_count} requests",
            reply.results.len()
        )));
    }
    let decode_result = |result| match result {
        SignBatchResult::Signed(body) => decode_signature(body),
        SignBatchResult::Failed { error } => Err(Error::Refused(error)),
    };
    Ok(reply.results.into_iter().map(decode_result).collect())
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

/// Turns a refusal that an admin can lift into an unknown outcome, if a signer has not answered all
/// `attempts`. A proxy or a network can deliver such an attempt later, and it then spends a leaf.
fn check_refusal_is_final(error: Error, attempts: &[Attempt]) -> Error {
    use leafsign_protocol::ErrorCode::{
        Forbidden, KeyFrozen, NotFound, QuotaExceeded, RateLimited, Unauthenticated,
    };
    let is_unanswered = |attempt: &Attempt| match attempt.outcome {
        AttemptOutcome::Replied { status, code } => code.is_none() && status >= 500,
        AttemptOutcome::ConnectFailed => false,
        AttemptOutcome::ConnectionLost | AttemptOutcome::Abandoned => true,
    };
    match error {
        Error::Refused(problem)
            if matches!(
                problem.code,
                Forbidden | KeyFrozen | NotFound | QuotaExceeded | RateLimited | Unauthenticated
            ) && attempts.iter().any(is_unanswered) =>
        {
            Error::Unavailable {
                elapsed: attempts[0].start.elapsed(),
                attempt_count: attempts.len(),
                cause: format!(
                    "{} (HTTP {}), but an unanswered attempt may spend a leaf",
                    problem.detail, problem.status
                ),
                problem: Some(problem),
            }
        }
        error => error,
    }
}

fn is_retryable(result: &Result<Signature, Error>) -> bool {
    use leafsign_protocol::ErrorCode::{LedgerSealed, RateLimited, Unavailable};
    matches!(result, Err(Error::Refused(problem)) if matches!(problem.code, RateLimited | Unavailable | LedgerSealed))
}
