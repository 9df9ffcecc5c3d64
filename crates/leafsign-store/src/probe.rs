//! The check that a store's writes are conditional and its reads are current.

use std::sync::Arc;
use std::time::Duration;

use object_store::RetryError;

use crate::error::find_response;
use crate::object::{BackendResult, Object, WriteOutcome, generate_id};

/// Bounds each request with its connection attempt. The sequence has no timeout of its own, or a
/// store that is slow but usable would never pass.
const PROBE_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Google Cloud Storage allows one write per second to an object, for all replicas together.
const THROTTLE_DELAY: Duration = Duration::from_secs(1);
const MAX_THROTTLED_COUNT: usize = 30;

/// Returns the first violation that operations on `probe` show. Other processes may write `probe`
/// meanwhile; its contents are random, so no version recurs.
pub(crate) async fn find_violation(probe: Arc<dyn Object>) -> BackendResult<Option<&'static str>> {
    let read_version = async || {
        BackendResult::Ok(run_request(probe.clone().read()).await?.map(|copy| copy.version))
    };
    let try_write = async |expected_version: Option<String>| {
        BackendResult::Ok(
            write_probe(&probe, expected_version.as_deref()).await? != WriteOutcome::Conflict,
        )
    };
    // A conflict also shows that the probe exists.
    try_write(None).await?;
    if try_write(None).await? {
        return Ok(Some("a write with If-None-Match replaced an existing object"));
    }
    let version = read_version().await?;
    if version.is_none() {
        return Ok(Some("a stale read missed an existing object"));
    }
    let is_written = try_write(version.clone()).await?;
    if read_version().await? == version {
        return Ok(Some(match is_written {
            true => "a stale read returned a version that a write had replaced",
            false => "a write with If-Match was refused, and a stale read or the refusal is wrong",
        }));
    }
    if try_write(version).await? {
        return Ok(Some("a write with If-Match and a replaced version was applied"));
    }
    Ok(None)
}

/// Repeats a write after status 429, since a sequence that starts over would be throttled again.
async fn write_probe(
    probe: &Arc<dyn Object>,
    expected_version: Option<&str>,
) -> BackendResult<WriteOutcome> {
    let write = || run_request(probe.clone().write(generate_id().into(), expected_version));
    for _ in 0..MAX_THROTTLED_COUNT {
        match write().await {
            Err(error)
                if find_response(&*error).and_then(RetryError::status)
                    == Some(http::StatusCode::TOO_MANY_REQUESTS) => {}
            result => return result,
        }
        let jitter = THROTTLE_DELAY.mul_f64(f64::from(getrandom::u32()?) / f64::from(u32::MAX));
        tokio::time::sleep(THROTTLE_DELAY + jitter).await;
    }
    write().await
}

pub(crate) async fn run_request<T>(
    request: impl Future<Output = BackendResult<T>>,
) -> BackendResult<T> {
    let result = tokio::time::timeout(PROBE_REQUEST_TIMEOUT, request).await;
    result.map_err(|_| format!("no answer within {PROBE_REQUEST_TIMEOUT:.1?}"))?
}
