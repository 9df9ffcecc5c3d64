//! The retry policy and the unfinished calls of the retrying client.

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_client::policy::{Call, Reply, RetryPolicy};
use leafsign_protocol::ErrorCode;
use leafsign_signer::core::CallId;

use super::call::{Answer, Request};

/// What signers send with status 429 or 503.
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Its endpoints are the configured signers, in one region and with no latency.
pub struct RetryingClient {
    pub policy: RetryPolicy,
    pub calls: Vec<RetriedCall>,
    /// The replies to attempts since the last step.
    pub replies: BTreeMap<CallId, Reply>,
    /// When each running probe started, by signer.
    pub probe_starts: BTreeMap<usize, Duration>,
    pub ticked_at: Duration,
}

pub struct RetriedCall {
    pub state: Call,
    pub request: Request,
    pub started_at: Duration,
    /// The signer and the call ID of each attempt, until it ends.
    pub attempts: Vec<Option<(usize, CallId)>>,
}

/// How a call of the client ended.
#[derive(Clone, Copy, Debug)]
pub struct CallResult {
    /// `None` if the call gave up.
    pub latency_ms: Option<u64>,
    pub attempt_count: usize,
}

impl RetryingClient {
    pub fn record_answer(&mut self, call_id: CallId, answer: &Answer) {
        let reply = match answer {
            Answer::Refusal(problem) if problem.code == ErrorCode::RateLimited => {
                Reply::RateLimited { retry_after: RETRY_AFTER }
            }
            Answer::Refusal(problem) if problem.status < 500 => Reply::Definite,
            Answer::Signature(..) | Answer::Admin(..) => Reply::Definite,
            _ => Reply::ServerError { retry_after: RETRY_AFTER },
        };
        self.replies.insert(call_id, reply);
    }
}
