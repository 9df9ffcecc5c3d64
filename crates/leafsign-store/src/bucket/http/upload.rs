//! Uploads that fail when they stall, however long they are.
//!
//! Progress shows only as far as the socket's buffer. Buffers on a slow path can hide the end of an
//! upload, so each stall doubles the timeout, and a success sets it by the longest pause that it had.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream;
use http_body_util::BodyExt;
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::connections::REQUEST_TIMEOUT;

/// A transfer of any length fails after this long without progress.
pub(super) const STALL_TIMEOUT: Duration = REQUEST_TIMEOUT.saturating_mul(5);
/// In bytes per second. It bounds the timeout of an upload whose progress is hidden.
const MIN_UPLOAD_RATE: u64 = 60_000;
/// The HTTP client buffers 16 chunks, whose progress is hidden.
const CHUNK_LEN: usize = 4 << 10;

#[derive(Debug)]
pub(super) struct Uploader {
    stall_timeout: Mutex<Duration>,
}

struct Progress {
    last_time: Instant,
    longest_pause: Duration,
}

impl Progress {
    fn record_step(&mut self) {
        self.longest_pause = self.longest_pause.max(self.last_time.elapsed());
        self.last_time = Instant::now();
    }
}

impl Uploader {
    pub fn new() -> Self {
        Self { stall_timeout: Mutex::new(STALL_TIMEOUT) }
    }

    /// Every failure asks `object_store` for a retry: at most one attempt of a conditional write applies.
    pub async fn send_request(
        &self,
        client: &reqwest::Client,
        request: HttpRequest,
    ) -> Result<HttpResponse, HttpError> {
        let byte_count = request.body().content_length() as u64;
        let max_timeout = STALL_TIMEOUT + Duration::from_secs(byte_count / MIN_UPLOAD_RATE);
        let timeout = max_timeout.min(*self.stall_timeout.lock());
        let progress = Progress { last_time: Instant::now(), longest_pause: Duration::ZERO };
        let progress = Arc::new(Mutex::new(progress));
        let body_progress = progress.clone();
        let upload = send_in_chunks(client, request, move |_| body_progress.lock().record_step());
        let get_deadline = || progress.lock().last_time + timeout;
        let stall = async {
            while Instant::now() < get_deadline() {
                sleep_until(get_deadline()).await;
            }
        };
        let response = tokio::select! {
            result = upload => result?,
            () = stall => {
                *self.stall_timeout.lock() = 2 * timeout;
                let error = io::Error::other(format!("the upload made no progress for {timeout:?}"));
                return Err(HttpError::new(HttpErrorKind::Request, error));
            }
        };
        let mut progress = progress.lock();
        progress.record_step();
        // A short upload says nothing about the buffers that a long one fills.
        if max_timeout >= *self.stall_timeout.lock() {
            *self.stall_timeout.lock() = STALL_TIMEOUT.max(2 * progress.longest_pause);
        }
        Ok(response)
    }
}

/// Calls `report_chunk` with the length of each part of the body that the HTTP client takes.
pub(super) async fn send_in_chunks(
    client: &reqwest::Client,
    request: HttpRequest,
    report_chunk: impl Fn(usize) + Send + 'static,
) -> Result<HttpResponse, HttpError> {
    let (mut parts, body) = request.into_parts();
    let mut bytes = body.collect().await?.to_bytes();
    parts.headers.insert(reqwest::header::CONTENT_LENGTH, bytes.len().into());
    let chunks = (0..bytes.len().div_ceil(CHUNK_LEN)).map(move |_| {
        let chunk = bytes.split_to(CHUNK_LEN.min(bytes.len()));
        report_chunk(chunk.len());
        Ok::<_, Infallible>(chunk)
    });
    let request = client.request(parts.method, parts.uri.to_string()).headers(parts.headers);
    let response = request.body(reqwest::Body::wrap_stream(stream::iter(chunks))).send().await;
    let response: http::Response<reqwest::Body> = response.map_err(convert_error)?.into();
    Ok(response.map(|body| HttpResponseBody::new(body.map_err(convert_error))))
}

fn convert_error(error: reqwest::Error) -> HttpError {
    HttpError::new(HttpErrorKind::Request, error.without_url())
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    /// The server answers each upload 15 s after its last byte, like one behind a large, slow buffer.
    #[tokio::test]
    async fn second_attempt_outlasts_a_pause_that_ended_the_first() {
        const BODY_LEN: usize = 3 << 20;
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let uri = format!("http://{}/object", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for mut stream in listener.incoming().take(2).flatten() {
                std::thread::spawn(move || {
                    stream.read_exact(&mut vec![0; BODY_LEN]).unwrap();
                    let _ = stream.read(&mut [0; 4096]);
                    std::thread::sleep(Duration::from_secs(15));
                    let _ = stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n");
                });
            }
        });
        let (uploader, client) = (
            Uploader::new(),
            reqwest::Client::builder().tls_certs_only([]).no_proxy().build().unwrap(),
        );
        let request = http::Request::put(uri).body(vec![0; BODY_LEN].into()).unwrap();
        let error = uploader.send_request(&client, request.clone()).await.unwrap_err();
        assert!(error.to_string().contains("no progress for 10s"), "{error}");
        assert_eq!(uploader.send_request(&client, request).await.unwrap().status(), 200);
    }
}
