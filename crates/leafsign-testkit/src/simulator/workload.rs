//! The clients: new requests, retries on any signer, reused request IDs, status reads and changes.

use std::collections::BTreeMap;

use fastrand::Rng;
use leafsign_lms::{HashFamily, KeyParams};
use leafsign_protocol::admin::{AdminReply, AdminRequest, KeySpec, TeamSpec, TeamUpdate};
use leafsign_protocol::operation::CallIdentity;
use leafsign_protocol::signer::SignRequest;
use leafsign_protocol::{ErrorCode, MessageDigest, TokenHash};
use leafsign_signer::core::CallId;

use super::call::{ADMIN_TOKEN, Answer, Call, Request};
use super::client_state::{CallResult, RetryingClient};
use super::settings::{Settings, choose};

pub const TEAM: &str = "builders";
pub const MAIN_KEY: &str = "main";
/// The random updates of each team. Some come before the team's creation, and are refused.
const TEAM_UPDATE_COUNT: usize = 4;
const MAX_EXTRA_KEY_COUNT: usize = 3;

#[derive(Default)]
pub struct Workload {
    pub is_running: bool,
    /// The calls that a scenario waits for, with their answers.
    pub awaited_answers: BTreeMap<CallId, Option<Answer>>,
    pub client: Option<RetryingClient>,
    pub call_results: Vec<CallResult>,
    pub sign_requests: Vec<Request>,
    /// Requests whose outcome is unknown.
    unfinished_requests: Vec<Request>,
    extra_key_names: Vec<String>,
    ordered_key_count: usize,
    tokens: Vec<TokenHash>,
    /// The attempts that update a team.
    updates: Vec<Request>,
    identity_count: u64,
    call_count: u64,
}

/// Returns the request that creates a key with the cheapest hash family.
pub fn create_key_request(name: &str, params: &str, max_rate: u64) -> AdminRequest {
    let params =
        KeyParams::parse(params, HashFamily::Sha256_192).expect("params is a valid constant");
    AdminRequest::CreateKey(KeySpec {
        name: name.into(),
        params,
        max_rate: Some(max_rate),
        profile: None,
        held_leaves: None,
        recovery_leaves: None,
        prebuilt_leaves: None,
        import: None,
    })
}

/// Returns an update that the checker recognizes by `leaf_quota`, which no other call may have.
pub fn create_quota_update(team: &str, leaf_quota: u64) -> AdminRequest {
    let update = TeamUpdate { leaf_quota: Some(leaf_quota), ..TeamUpdate::default() };
    AdminRequest::UpdateTeam { name: team.into(), update }
}

impl Workload {
    pub fn identify_change(&mut self, started_at_ms: u64, request: AdminRequest) -> Request {
        self.identity_count += 1;
        let nonce = self.identity_count.to_string();
        Request::Attempt(request, CallIdentity { started_at_ms, nonce })
    }

    pub fn create_call(&mut self, now_ms: u64, request: Request) -> Call {
        self.call_count += 1;
        Call { id: CallId(self.call_count), started_at_ms: now_ms, request }
    }

    /// Returns a request with a new ID and message.
    pub fn create_sign_request(&mut self, key_name: &str, token_hash: TokenHash) -> Request {
        let request_id = format!("request-{}", self.sign_requests.len());
        let message = format!("message of {request_id}");
        let request = SignRequest {
            token_hash,
            key_name: key_name.into(),
            request_id: request_id.into(),
            message_digest: MessageDigest::from_message(message.as_bytes()),
            ..SignRequest::default()
        };
        self.sign_requests.push(Request::Sign(request.clone(), message.clone()));
        Request::Sign(request, message)
    }

    /// Returns the requests that arrive during one step.
    pub fn generate_requests(
        &mut self,
        ledger_time_ms: u64,
        settings: &Settings,
        rng: &mut Rng,
    ) -> Vec<Request> {
        if !self.is_running || rng.u64(..1000) >= settings.requests_per_second * settings.step_ms {
            return Vec::new();
        }
        let request_count = if rng.u8(..40) == 0 { rng.usize(2..30) } else { 1 };
        (0..request_count).map(|_| self.generate_request(ledger_time_ms, settings, rng)).collect()
    }

    pub fn record_answer(&mut self, call: Call, answer: Answer) {
        if let Some(client) = &mut self.client {
            client.record_answer(call.id, &answer);
        }
        match (&call.request, &answer) {
            (Request::Sign(..), Answer::Refusal(problem))
                if matches!(problem.code, ErrorCode::Unavailable | ErrorCode::LedgerSealed) =>
            {
                self.unfinished_requests.push(call.request.clone());
            }
            (
                Request::Admin(AdminRequest::CreateKey(_)),
                Answer::Admin(AdminReply::Key(key), _),
            ) => {
                self.extra_key_names.extend((key.name != MAIN_KEY).then(|| key.name.clone()));
            }
            _ => {}
        }
        if let Some(awaited) = self.awaited_answers.get_mut(&call.id) {
            awaited.get_or_insert(answer);
        }
    }

    fn generate_team_request(&mut self, ledger_time_ms: u64, rng: &mut Rng) -> Request {
        let name = format!("updated-{}", self.updates.len() / TEAM_UPDATE_COUNT);
        match rng.u8(..6) {
            0 => Request::Admin(AdminRequest::CreateTeam(TeamSpec { name, ..TeamSpec::default() })),
            1 => Request::Admin(AdminRequest::GetTeam { name }),
            // A proxy or a paused signer can hold an attempt for any time.
            2..4 if !self.updates.is_empty() => choose(rng, &self.updates),
            _ => {
                let update = create_quota_update(&name, self.updates.len() as u64);
                let attempt = self.identify_change(ledger_time_ms, update);
                self.updates.push(attempt.clone());
                attempt
            }
        }
    }

    fn generate_request(
        &mut self,
        ledger_time_ms: u64,
        settings: &Settings,
        rng: &mut Rng,
    ) -> Request {
        let is_extra_key = !self.extra_key_names.is_empty() && rng.u8(..3) == 0;
        let key_name =
            if is_extra_key { choose(rng, &self.extra_key_names) } else { MAIN_KEY.into() };
        match rng.u16(..1000) {
            0..120 if !self.unfinished_requests.is_empty() => {
                self.unfinished_requests.swap_remove(rng.usize(..self.unfinished_requests.len()))
            }
            120..220 if !self.sign_requests.is_empty() => choose(rng, &self.sign_requests),
            // A recent request may still be in flight on another signer.
            220..300 if self.sign_requests.len() >= 4 => {
                choose(rng, &self.sign_requests[self.sign_requests.len() - 4..])
            }
            300..320 if !self.sign_requests.is_empty() => {
                change_message(choose(rng, &self.sign_requests))
            }
            320..380 => Request::Admin(AdminRequest::GetKey { name: key_name }),
            380..400 => {
                let token_hash = TokenHash::from_token(&format!("token-{}", self.tokens.len()));
                self.tokens.push(token_hash);
                let (team, expires_in_seconds) = (TEAM.into(), None);
                Request::Admin(AdminRequest::CreateToken {
                    team,
                    token_hash,
                    expires_in_seconds,
                    role: None,
                })
            }
            400..415 if !self.tokens.is_empty() => {
                let id = choose(rng, &self.tokens).to_token_id();
                Request::Admin(AdminRequest::RevokeToken { team: TEAM.into(), id })
            }
            415..420 if self.ordered_key_count < MAX_EXTRA_KEY_COUNT => {
                self.ordered_key_count += 1;
                let params = choose(rng, &["h5w2", "h5w2", "h5w1", "h10w2", "h5w2/h10w2"]);
                let name = format!("extra-{}", self.ordered_key_count);
                Request::Admin(create_key_request(&name, params, settings.max_rate))
            }
            420..620 if !self.tokens.is_empty() => {
                self.create_sign_request(MAIN_KEY, choose(rng, &self.tokens))
            }
            620..670 => self.generate_team_request(ledger_time_ms, rng),
            _ => self.create_sign_request(&key_name, ADMIN_TOKEN),
        }
    }
}

/// Returns `request` with the same ID and another message.
fn change_message(mut request: Request) -> Request {
    if let Request::Sign(request, message) = &mut request {
        message.push_str(", changed");
        request.message_digest = MessageDigest::from_message(message.as_bytes());
    }
    request
}
