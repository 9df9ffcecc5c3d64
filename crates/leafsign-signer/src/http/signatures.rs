//! The signing routes.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::Request;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use leafsign_formats::{
    BATCH_REPLY_TYPE, BatchResult, FormatError, convert_signature_to_lms, encode_batch_reply,
};
use leafsign_lms::{HssPublicKey, HssSignature};
use leafsign_protocol::http::{
    INCLUDE_PUBLIC_KEY_HEADER, Problem, SignBatchBody, SignBatchItem, SignBatchReply,
    SignBatchResult, SignatureBody,
};
use leafsign_protocol::limits::{MAX_BATCH_COUNT, check_name};
use leafsign_protocol::request_id::{check_id_text, unquote_request_id};
use leafsign_protocol::signer::SignRequest;
use leafsign_protocol::{ErrorCode, MessageDigest};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::api::Api;
use super::body::{allocate_memory, check_len, parse_json, receive_bytes, receive_message};
use super::extract::{Caller, Path, Query};
use super::headers::{
    accepts_type, find_annotations, find_expected_key, find_request_id, prefers_json,
};
use super::keys::fetch_key;
use super::openapi::Binary;
use super::problem::{ApiError, ApiResult, REFUSAL_DELAY, create_invalid_request_error};
use super::refusal_log::BatchRefusals;
use crate::core::{create_overload_problem, create_unavailable_problem};
use crate::engine::{Message, PendingSignature};
use crate::jobs::Signature;

const MAX_BATCH_BODY_BYTES: u64 = 16 << 20;
/// Memory allocated for each result of a batch before it is signed: a default key's signature, raw
/// and in JSON. A longer reply allocates the rest when it is encoded.
const BATCH_RESULT_BYTES: u64 = 8 << 10;
const MIN_ITEM_BYTES: usize = r#"{"message":""},"#.len();
/// A thread that serves sockets searches this much of a batch, in about 10 µs.
const MAX_SAMPLE_BYTES: usize = 64 << 10;
/// Most bytes of a signed result in JSON, besides the signature.
const RESULT_OVERHEAD_BYTES: usize = 80;

pub(super) fn create_routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new().routes(routes!(sign_message)).routes(routes!(sign_batch))
}

#[derive(Clone, Copy, Default, Eq, PartialEq, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub(super) enum SignatureFormat {
    /// The HSS signature of RFC 8554.
    #[default]
    #[serde(alias = "raw")]
    Hss,
    /// The bare LMS signature; only for a one-level key.
    Lms,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct SignQuery {
    #[serde(default)]
    #[param(required = false)]
    format: SignatureFormat,
}

/// Sign the request's body
///
/// A retry with the same request ID returns the same signature and spends no leaf, on any signer.
#[utoipa::path(
    post, path = "/v1/keys/{key}/sign", tag = "signatures",
    params(
        ("key" = String, Path),
        ("Idempotency-Key" = Option<String>, Header, nullable = false,
            description = "The request ID; by default it is derived from the message's SHA-256"),
        ("Leafsign-Public-Key-SHA256" = Option<String>, Header, nullable = false,
            description = "The SHA-256 of the expected raw HSS public key, in hexadecimal; another key signs nothing"),
        ("Leafsign-Include-Public-Key" = Option<String>, Header, nullable = false,
            description = "`true` adds `public_key` to a JSON reply"),
        ("Leafsign-Annotations" = Option<String>, Header, nullable = false,
            description = "A JSON object of strings for the audit record, such as the file name"),
        ("Content-Digest" = Option<String>, Header, nullable = false,
            description = "`sha-256=:BASE64:` of the body (RFC 9530); another body is not signed"),
        SignQuery,
    ),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses(
        (status = OK, description = "The signature; JSON with `Accept: application/json`",
            content((Binary = "application/octet-stream"), (SignatureBody = "application/json"))),
        ApiError,
    )
)]
async fn sign_message(
    caller: Caller,
    Path(key_name): Path<String>,
    Query(SignQuery { format }): Query<SignQuery>,
    request: Request,
) -> ApiResult<Response> {
    let call = SignCall::new(caller, &key_name, format, request.headers())?;
    call.sign_body(request.into_body()).await
}

/// What the head of a request for one signature says.
pub(super) struct SignCall {
    caller: Caller,
    /// Lacks the digest, and the ID if the head names none.
    request: SignRequest,
    format: SignatureFormat,
    is_reply_json: bool,
    includes_public_key: bool,
}

impl SignCall {
    pub fn new(
        caller: Caller,
        key_name: &str,
        format: SignatureFormat,
        headers: &HeaderMap,
    ) -> ApiResult<Self> {
        let template = create_template(&caller, key_name, headers)?;
        Ok(Self {
            caller,
            request: add_request_id(template, find_request_id(headers)?),
            format,
            is_reply_json: prefers_json(headers),
            includes_public_key: headers
                .get(INCLUDE_PUBLIC_KEY_HEADER)
                .is_some_and(|value| value == "true"),
        })
    }

    pub async fn sign_body(mut self, body: Body) -> ApiResult<Response> {
        let (caller, key_name) = (&mut self.caller, self.request.key_name.clone());
        check_key(caller, &key_name, self.format).await?;
        caller.check_knows_profile(&key_name, self.request.expected_key).await?;
        let (message, digest) = receive_message(caller, &key_name, body).await?;
        let requests = [(add_digest(self.request, digest), message)];
        let pending = caller.request_signatures(requests).await.swap_remove(0);
        let signature = wait_for_signature(caller, &key_name, self.format, pending).await?;
        Ok(match self.is_reply_json {
            true => {
                let public_key =
                    self.includes_public_key.then(|| hex::encode(&signature.hss_public_key));
                Json(SignatureBody { public_key, ..convert_to_json(signature) }).into_response()
            }
            false => signature.bytes.into_response(),
        })
    }
}

/// Sign up to 1,000 messages
///
/// Each request succeeds or fails alone. An error that all of them share because of the token, the
/// key's absence or mismatch, or the service's state is the response's own status.
#[utoipa::path(
    post, path = "/v1/keys/{key}/sign-batch", tag = "signatures",
    params(
        ("key" = String, Path),
        ("Leafsign-Public-Key-SHA256" = Option<String>, Header, nullable = false,
            description = "The SHA-256 of the expected raw HSS public key, in hexadecimal; another key signs nothing"),
        ("Leafsign-Annotations" = Option<String>, Header, nullable = false,
            description = "A JSON object of strings for the audit record, such as the file name"),
        ("Content-Digest" = Option<String>, Header, nullable = false,
            description = "`sha-256=:BASE64:` of the body (RFC 9530); another body is not signed"),
        SignQuery,
    ),
    request_body = SignBatchBody,
    responses(
        (status = OK, description = "One result per request, in order. `Accept: application/vnd.leafsign.batch` selects a binary form, which the manual defines",
            body = SignBatchReply),
        ApiError,
    )
)]
async fn sign_batch(
    mut caller: Caller,
    Path(key_name): Path<String>,
    Query(SignQuery { format }): Query<SignQuery>,
    request: Request,
) -> ApiResult<Response> {
    let (head, body) = request.into_parts();
    let template = create_template(&caller, &key_name, &head.headers)?;
    check_key(&caller, &key_name, format).await?;
    caller.check_knows_profile(&key_name, template.expected_key).await?;
    let (bytes, mut allocation) =
        receive_bytes(&mut caller, Some(&key_name), body, MAX_BATCH_BODY_BYTES).await?;
    // Admission and the allocation precede parsing, which would make a refusal far more costly.
    let item_count = estimate_item_count(&bytes);
    if !caller.api.engine.admit_batch(caller.connection.number, &caller.token_hash, item_count) {
        drop((bytes, allocation));
        tokio::time::sleep(REFUSAL_DELAY).await;
        return Err(create_overload_problem().into());
    }
    let max_item_count = (bytes.len() / MIN_ITEM_BYTES).min(MAX_BATCH_COUNT);
    let body_bytes = bytes.len() as u64;
    let allocated_bytes = body_bytes + BATCH_RESULT_BYTES * max_item_count as u64;
    allocate_memory(&mut caller, Some(&key_name), &mut allocation, allocated_bytes, false).await?;
    let max_len = caller.api.budgets.max_message_len;
    let items =
        caller.run_closure(bytes.len(), move || parse_batch(&bytes, &template, max_len)).await?;

    let mut requests = Vec::with_capacity(items.len());
    let checks = items.into_iter().map(|item| item.map(|request| requests.push(request)));
    let checks = checks.collect::<Vec<_>>();
    if requests.is_empty() {
        caller.check_token(Some(&key_name)).await?;
    }
    allocation.shrink_to(body_bytes + BATCH_RESULT_BYTES * checks.len() as u64);
    let mut signatures = Vec::with_capacity(requests.len());
    for pending in caller.request_signatures(requests).await {
        signatures.push(wait_for_signature(&caller, &key_name, format, pending).await);
    }
    if let Some(problem) = find_shared_problem(&signatures) {
        return Err(problem.clone().into());
    }
    let signed_len = signatures.iter().flatten().map(|signature| signature.bytes.len()).sum();
    let mut signatures = signatures.into_iter();
    let results = Vec::from_iter(checks.into_iter().map(|check| {
        check.and_then(|()| signatures.next().expect("each valid item has a result"))
    }));
    let refusals = results.iter().filter_map(|result| Some(result.as_ref().err()?.0.code));
    let refusals = Extension(BatchRefusals::from_codes(refusals));
    let is_binary = accepts_type(&head.headers, BATCH_REPLY_TYPE);
    let encode_reply = if is_binary { encode_binary_reply } else { encode_json_reply };
    let reply = caller.run_closure(signed_len, move || encode_reply(results)).await;
    allocation.grow_to(reply.capacity() as u64)?;
    let content_type = if is_binary { BATCH_REPLY_TYPE } else { "application/json" };
    // The connection holds the allocation until the client has read the reply.
    Ok(([(CONTENT_TYPE, content_type)], Extension(Arc::new(allocation)), refusals, reply)
        .into_response())
}

/// Counts the field `message` in the start of `body`, and extrapolates that to the rest.
fn estimate_item_count(body: &[u8]) -> usize {
    let sample = &body[..body.len().min(MAX_SAMPLE_BYTES)];
    let sample_count = memchr::memmem::find_iter(sample, br#""message""#).count();
    (sample_count * body.len() / sample.len().max(1)).clamp(1, MAX_BATCH_COUNT)
}

fn encode_json_reply(results: Vec<ApiResult<Signature>>) -> Vec<u8> {
    let signed_lens = results.iter().flatten().map(|signature| signature.bytes.len());
    let reply_len = signed_lens.map(|len| len.div_ceil(3) * 4 + RESULT_OVERHEAD_BYTES).sum();
    let results = results.into_iter().map(|result| match result {
        Ok(signature) => SignBatchResult::Signed(convert_to_json(signature)),
        Err(ApiError(error)) => SignBatchResult::Failed { error },
    });
    let mut reply = Vec::with_capacity(reply_len);
    serde_json::to_writer(&mut reply, &SignBatchReply { results: results.collect() })
        .expect("a reply has a JSON encoding");
    reply
}

fn encode_binary_reply(results: Vec<ApiResult<Signature>>) -> Vec<u8> {
    let encode_problem =
        |ApiError(problem)| serde_json::to_vec(&problem).expect("a problem has a JSON encoding");
    let results = Vec::from_iter(results.into_iter().map(|result| result.map_err(encode_problem)));
    encode_batch_reply(&Vec::from_iter(results.iter().map(|result| match result {
        Ok(Signature { bytes, leaf_index, is_replayed, hss_public_key }) => {
            // A bare LMS signature has no prefix, and does not parse.
            let signature = HssPublicKey::parse(hss_public_key)
                .and_then(|key| HssSignature::parse(&key, bytes));
            let suffix = signature.map_or(&bytes[..], |it| it.bottom().signature.as_bytes());
            let prefix = &bytes[..bytes.len() - suffix.len()];
            BatchResult::Signed {
                prefix,
                suffix,
                leaf_index: *leaf_index,
                is_replayed: *is_replayed,
            }
        }
        Err(problem) => BatchResult::Failed(problem),
    })))
}

fn parse_batch(
    bytes: &[u8],
    template: &SignRequest,
    max_message_len: u64,
) -> ApiResult<Vec<ApiResult<(SignRequest, Message)>>> {
    let SignBatchBody { requests } = parse_json(bytes)?;
    if requests.len() > MAX_BATCH_COUNT {
        let count = requests.len();
        return Err(create_invalid_request_error(format_args!(
            "`requests` has {count} items; the limit is {MAX_BATCH_COUNT}"
        )));
    }
    let parse_item = |SignBatchItem { request_id, message, annotations }| {
        let annotations = template.annotations.merge(&annotations);
        annotations.check_annotations()?;
        request_id.as_deref().map(check_id_text).transpose()?;
        let message = BASE64.decode(message).map_err(|error| {
            create_invalid_request_error(format_args!(
                "`message` is not padded standard Base64: {error}"
            ))
        })?;
        check_len(message.len() as u64, max_message_len, "the signer's max_message_len")?;
        let digest = MessageDigest::from_message(&message);
        let request = add_digest(add_request_id(template.clone(), request_id.as_deref()), digest);
        Ok((
            SignRequest { annotations, ..request },
            Message::Memory { bytes: message, _allocation: None },
        ))
    };
    Ok(requests.into_iter().map(parse_item).collect())
}

fn find_shared_problem(results: &[ApiResult<Signature>]) -> Option<&Problem> {
    use ErrorCode::{
        Forbidden, LedgerSealed, NotFound, PublicKeyMismatch, Unauthenticated, Unavailable,
    };

    let ApiError(first) = results.first()?.as_ref().err()?;
    let is_shared = matches!(
        first.code,
        Unauthenticated | Forbidden | NotFound | PublicKeyMismatch | Unavailable | LedgerSealed
    ) && results
        .iter()
        .all(|result| result.as_ref().is_err_and(|error| error.0.code == first.code));
    is_shared.then_some(first)
}

/// Returns the fields that all requests of one call share.
fn create_template(caller: &Caller, key_name: &str, headers: &HeaderMap) -> ApiResult<SignRequest> {
    Ok(SignRequest {
        token_hash: caller.token_hash,
        key_name: key_name.into(),
        expected_key: find_expected_key(headers)?,
        annotations: find_annotations(headers)?,
        ..SignRequest::default()
    })
}

fn add_request_id(request: SignRequest, sent_id: Option<&str>) -> SignRequest {
    let unquoted_id = sent_id.and_then(unquote_request_id);
    let request_id = unquoted_id.as_deref().or(sent_id).unwrap_or_default().into();
    SignRequest { request_id, is_id_quoted: unquoted_id.is_some(), ..request }
}

/// Also derives the ID of a request that has none.
fn add_digest(mut request: SignRequest, message_digest: MessageDigest) -> SignRequest {
    if request.request_id.is_empty() {
        request.request_id = message_digest.to_default_request_id().into();
    }
    SignRequest { message_digest, ..request }
}

/// Refuses a malformed name, or a format that the key lacks, before a leaf is spent.
async fn check_key(caller: &Caller, key_name: &str, format: SignatureFormat) -> ApiResult<()> {
    check_name("key", key_name)?;
    let one_level_keys = &caller.api.one_level_keys;
    if format == SignatureFormat::Lms && !one_level_keys.lock().contains(key_name) {
        let key = Box::pin(fetch_key(caller, key_name.to_owned())).await?;
        if key.params.contains('/') {
            return Err(create_invalid_request_error(FormatError::MultipleLevels));
        }
        one_level_keys.lock().insert(key.name);
    }
    Ok(())
}

async fn wait_for_signature(
    caller: &Caller,
    key_name: &str,
    format: SignatureFormat,
    pending: PendingSignature,
) -> ApiResult<Signature> {
    let mut signature = pending.await.expect("the core answers every call that is awaited")?;
    if format == SignatureFormat::Lms {
        let Ok(bytes) = convert_signature_to_lms(&signature.bytes) else {
            caller.api.one_level_keys.lock().remove(key_name);
            return Err(
                create_unavailable_problem("the key was replaced by one with two levels").into()
            );
        };
        signature.bytes = bytes.to_vec();
    }
    caller.api.metrics.count_signatures(1);
    Ok(signature)
}

fn convert_to_json(signature: Signature) -> SignatureBody {
    SignatureBody {
        signature: BASE64.encode(signature.bytes),
        leaf_index: signature.leaf_index,
        replayed: signature.is_replayed,
        public_key: None,
    }
}
