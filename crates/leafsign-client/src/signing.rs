//! Signing of single messages, and verification of what the signers return.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::Bytes;
use http::{HeaderName, HeaderValue, Method, header};
use leafsign_protocol::http::{
    ANNOTATIONS_HEADER, ANY_HSS_KEY, INCLUDE_PUBLIC_KEY_HEADER, PUBLIC_KEY_HEADER, SignatureBody,
    format_public_key_header,
};
use leafsign_protocol::request_id::check_id_text;
use leafsign_protocol::{ErrorCode, KeyLeafIndex};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::attempt_history::AttemptHistory;
use crate::connection::Request;
use crate::encoding::{create_json_header, format_path};
use crate::message::run_blocking;
use crate::reply_kind::{ReplyDecoder, decode_binary, decode_json};
use crate::retry::Exchange;
use crate::{Attempt, Client, Error, Message};

const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
/// What buffers can hold of an upload: the signer's HTTP/2 window. It leaves without visible progress.
const MAX_BUFFERED_LEN: u64 = 4 << 20;
/// In bytes per second. An upload whose buffered part leaves more slowly is duplicated on another signer.
const MIN_UPLOAD_RATE: f64 = 1e6;
/// In bytes per second. After the upload, the signer reads the message again to hash it.
const MIN_HASH_RATE: f64 = 20e6;
pub(crate) const BATCH_RETRY_DELAY: Duration = Duration::from_secs(1);

/// When any of several calls last got a signature. They compete for one rate limit, so each goes on
/// while another one advances.
pub(crate) type LastSignatureTime = Arc<Mutex<Option<Instant>>>;

/// An HSS signature.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Signature {
    pub bytes: Bytes,
    /// Index of the leaf within the whole key.
    pub leaf_index: KeyLeafIndex,
    /// Whether an earlier request, or an earlier attempt of this one, spent the leaf.
    pub replayed: bool,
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
        let mut body: SignatureBody = result
            .map_err(|error| AttemptHistory::from_attempts(&attempts).check_refusal(error))?;
        if let Some(last_signature_time) = &self.last_signature_time {
            *last_signature_time.lock() = Some(Instant::now());
        }
        if let Some(public_key) = body.public_key.take().and_then(|text| hex::decode(text).ok()) {
            self.public_keys.lock().entry(key.into()).or_insert(public_key.into());
        }
        let signature = decode_signature(body)?;
        let public_key = self.get_public_key(key).await.map_err(|error| match error {
            Error::Refused(problem) => Error::InvalidReply(format!(
                "the message is signed, but the public key to verify it is refused: {}",
                problem.detail
            )),
            error => error,
        })?;
        let bytes = signature.bytes.clone();
        let verdict = run_blocking(move || message.verify_signature(&public_key, &bytes)).await?;
        verdict
            .map(|()| signature)
            .map_err(|cause| Error::InvalidSignature { key: key.into(), cause })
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

    /// Returns the raw HSS public key: the pinned one, or else the cluster's, fetched once.
    pub async fn get_public_key(&self, key: &str) -> Result<Bytes, Error> {
        if let Some(public_key) = self.public_keys.lock().get(key) {
            return Ok(public_key.clone());
        }
        let mut request = Request::new(Method::GET, format_path("key", key, "/public-key")?);
        let public_key =
            self.send_with_retries(&mut request, Duration::ZERO, decode_binary).await.result?;
        Ok(self.public_keys.lock().entry(key.into()).or_insert(public_key).clone())
    }

    /// Makes this client and its clones verify signatures of `key` against this raw HSS public key.
    /// Each request names it, so a cluster with another key refuses the request and spends no leaf.
    pub fn pin_public_key(&self, key: &str, public_key: impl Into<Bytes>) {
        self.public_keys.lock().insert(key.into(), public_key.into());
    }

    pub(crate) async fn send_upload<T>(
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
        let mut exchange = self.send_with_retries(&mut request, extra_time, decode_reply).await;
        while self.is_outcompeted(&exchange.result) {
            tokio::time::sleep(BATCH_RETRY_DELAY).await;
            exchange.append(self.send_with_retries(&mut request, extra_time, decode_reply).await);
        }
        if let Some(counter) = &self.attempt_counter {
            counter.fetch_add(exchange.attempts.len(), Ordering::Relaxed);
        }
        exchange
    }

    /// Returns whether `result` is a timeout under a rate limit that still admits competing calls.
    fn is_outcompeted<T>(&self, result: &Result<T, Error>) -> bool {
        let last_signature_time = || *self.last_signature_time.as_ref()?.lock();
        result.as_ref().is_err_and(|error| error.get_code() == Some(ErrorCode::RateLimited))
            && last_signature_time().is_some_and(|time| time.elapsed() < self.timeout)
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

pub(crate) fn decode_signature(body: SignatureBody) -> Result<Signature, Error> {
    let bytes = BASE64
        .decode(body.signature)
        .map_err(|error| Error::InvalidReply(format!("signature: {error}")))?;
    Ok(Signature { bytes: bytes.into(), leaf_index: body.leaf_index, replayed: body.replayed })
}
