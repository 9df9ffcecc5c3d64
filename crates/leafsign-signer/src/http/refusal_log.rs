//! Logs the requests that were refused, with who sent them, at a bounded rate.
//!
//! Equal refusals of one interval share a line with their `count`. One address gets only a part of the
//! lines, so that its flood hides no other caller. The counts of all lines add up to the refusals.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::IpAddr;
use std::time::Duration;

use axum::http::{Method, Request};
use axum::response::Response;
use futures_util::future::join_all;
use leafsign_protocol::admin::{AdminReply, AdminRequest};
use leafsign_protocol::{ErrorCode, TokenHash, redact_secrets};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::headers::find_bearer_token;
use crate::engine::Engine;

const INTERVAL: Duration = Duration::from_secs(1);
/// Lines per interval that describe a request, in all and for one address.
const MAX_LINE_COUNT: usize = 100;
const MAX_ADDRESS_LINE_COUNT: usize = 25;
const MAX_PATH_CHAR_COUNT: usize = 200;
const MAX_CACHED_TEAM_COUNT: usize = 4096;
/// No real connection has this number, so the lookups take no caller's turn.
const LOOKUP_CONNECTION_NUMBER: u64 = u64::MAX;

/// What a line says of a request.
#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub(super) struct RequestSummary {
    token_hash: Option<TokenHash>,
    method: Method,
    path: String,
}

/// The count of each error among the results of a batch, whose own status is 200.
#[derive(Clone)]
pub(super) struct BatchRefusals(HashMap<ErrorCode, u64>);

type RefusedRequest = (RequestSummary, ErrorCode);

#[derive(Default)]
pub(crate) struct RefusalLog {
    pending: Mutex<PendingLines>,
    has_pending: Notify,
}

#[derive(Default)]
struct PendingLines {
    by_address: BTreeMap<IpAddr, AddressLines>,
    line_count: usize,
    /// The refusals from the addresses that have no line.
    omitted_count: u64,
}

#[derive(Default)]
struct AddressLines {
    counts: HashMap<RefusedRequest, u64>,
    omitted_count: u64,
}

impl RequestSummary {
    pub fn from_request<B>(request: &Request<B>) -> Self {
        Self {
            token_hash: find_bearer_token(request.headers()).map(TokenHash::from_token),
            method: request.method().clone(),
            path: request.uri().path().into(),
        }
    }

    pub fn from_sign_call(token_hash: TokenHash, key_name: &str) -> Self {
        let path = format!("/v1/keys/{key_name}/sign");
        Self { token_hash: Some(token_hash), method: Method::POST, path }
    }

    /// Adds the summary to `response` only if that has a refusal, so that a signature costs no more.
    pub fn attach(mut response: Response, summarize: impl FnOnce() -> Self) -> Response {
        if list_refusals(&response).next().is_some() {
            response.extensions_mut().insert(summarize());
        }
        response
    }
}

impl BatchRefusals {
    pub fn from_codes(codes: impl Iterator<Item = ErrorCode>) -> Self {
        let mut counts = HashMap::new();
        codes.for_each(|code| *counts.entry(code).or_default() += 1);
        Self(counts)
    }
}

impl RefusalLog {
    /// `response` has passed [`RequestSummary::attach`].
    pub(super) fn record_response(&self, address: IpAddr, response: &mut Response) {
        let Some(mut request) = response.extensions_mut().remove::<RequestSummary>() else {
            return;
        };
        // The redaction comes first, since a truncated secret could pass it.
        request.path = redact_secrets(&request.path).chars().take(MAX_PATH_CHAR_COUNT).collect();
        // Every longer method is unknown, and can be kilobytes long.
        if request.method.as_str().len() > Method::OPTIONS.as_str().len() {
            request.method = Method::from_bytes(b"UNKNOWN").expect("it is a token");
        }
        let mut pending = self.pending.lock();
        for (code, count) in list_refusals(response) {
            pending.add_refusals(address.to_canonical(), (request.clone(), code), count);
        }
        self.has_pending.notify_one();
    }

    /// Writes a lone refusal at once, and a flood once per interval.
    pub async fn write_lines(&self, engine: &Engine) {
        let mut teams = HashMap::new();
        loop {
            self.has_pending.notified().await;
            let next_write = tokio::time::sleep(INTERVAL);
            let lines = std::mem::take(&mut *self.pending.lock());
            look_up_teams(engine, &lines, &mut teams).await;
            // A write to standard error can block.
            let write = tokio::task::spawn_blocking(move || {
                lines.write_lines(&teams);
                teams
            });
            teams = write.await.unwrap_or_default();
            next_write.await;
        }
    }

    /// Writes what is pending when the process stops.
    pub fn write_last_lines(&self) {
        std::mem::take(&mut *self.pending.lock()).write_lines(&HashMap::new());
    }
}

impl PendingLines {
    fn add_refusals(&mut self, address: IpAddr, request: RefusedRequest, count: u64) {
        let has_room = self.line_count < MAX_LINE_COUNT;
        if !has_room && !self.by_address.contains_key(&address) {
            self.omitted_count += count;
            return;
        }
        let lines = self.by_address.entry(address).or_default();
        if let Some(total) = lines.counts.get_mut(&request) {
            *total += count;
        } else if has_room && lines.counts.len() < MAX_ADDRESS_LINE_COUNT {
            lines.counts.insert(request, count);
            self.line_count += 1;
        } else {
            lines.omitted_count += count;
        }
    }

    fn write_lines(self, teams: &HashMap<TokenHash, String>) {
        for (address, lines) in self.by_address {
            for ((RequestSummary { token_hash, method, path }, code), count) in lines.counts {
                let key = path.strip_prefix("/v1/keys/").and_then(|rest| rest.split('/').next());
                tracing::warn!(
                    %address,
                    token_id = token_hash.map(|hash| hash.to_token_id()),
                    team = token_hash.and_then(|hash| teams.get(&hash)),
                    key,
                    code = code.as_str(),
                    %method,
                    path,
                    count,
                    "request_denied"
                );
            }
            if lines.omitted_count > 0 {
                tracing::warn!(%address, count = lines.omitted_count, "request_denied");
            }
        }
        if self.omitted_count > 0 {
            tracing::warn!(count = self.omitted_count, "request_denied");
        }
    }
}

/// Leaves out the errors that say nothing about the request, such as overload.
fn list_refusals(response: &Response) -> impl Iterator<Item = (ErrorCode, u64)> {
    let extensions = response.extensions();
    let batch = extensions.get::<BatchRefusals>().into_iter().flat_map(|batch| batch.0.clone());
    let errors = batch.chain(extensions.get::<ErrorCode>().map(|code| (*code, 1)));
    errors.filter(|(code, _)| !matches!(code, ErrorCode::Unavailable | ErrorCode::LedgerSealed))
}

/// Asks the ledger for the team of each valid token in `lines` that `teams` lacks. A token's team never changes.
async fn look_up_teams(
    engine: &Engine,
    lines: &PendingLines,
    teams: &mut HashMap<TokenHash, String>,
) {
    if teams.len() >= MAX_CACHED_TEAM_COUNT {
        teams.clear();
    }
    let requests = lines.by_address.values().flat_map(|lines| lines.counts.keys());
    let valid = requests.filter(|(_, code)| *code != ErrorCode::Unauthenticated);
    let hashes = valid.filter_map(|(it, _)| it.token_hash).filter(|hash| !teams.contains_key(hash));
    let look_up_team = async |hash| {
        let request = engine.request_admin(
            LOOKUP_CONNECTION_NUMBER,
            0,
            hash,
            AdminRequest::GetOwnToken,
            None,
        );
        match tokio::time::timeout(INTERVAL, request).await {
            Ok(Ok(AdminReply::Token(token))) => Some((hash, token.team)),
            _ => None,
        }
    };
    let lookups = HashSet::<_>::from_iter(hashes).into_iter().map(look_up_team);
    teams.extend(join_all(lookups).await.into_iter().flatten());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_from_one_address_hides_no_other_and_every_refusal_is_counted() {
        let create_request = |index: u32| {
            let token_hash = TokenHash::from_token(&index.to_string());
            (RequestSummary::from_sign_call(token_hash, "rom"), ErrorCode::Unauthenticated)
        };
        let mut lines = PendingLines::default();
        for index in 0..10_000 {
            lines.add_refusals([10, 0, 0, 0].into(), create_request(index), 1);
        }
        for index in 0..1000u32 {
            lines.add_refusals((index / 2).to_be_bytes().into(), create_request(0), 1);
        }
        assert_eq!(lines.by_address[&IpAddr::from([0; 4])].counts[&create_request(0)], 2);
        let counts = Vec::from_iter(lines.by_address.values().flat_map(|it| it.counts.values()));
        assert_eq!(counts.len(), MAX_LINE_COUNT);
        let omitted_count: u64 = lines.by_address.values().map(|it| it.omitted_count).sum();
        assert_eq!(counts.into_iter().sum::<u64>() + omitted_count + lines.omitted_count, 11_000);
    }
}
