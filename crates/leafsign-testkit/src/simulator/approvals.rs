//! Releases on a key that requires two approvals, during the random faults.
//!
//! The invariant uses only what the clients have sent and received. Once the requirement is confirmed,
//! each new signature has an approval of its own. Two people have sent a vote for that approval, and
//! no rejection of it was confirmed before the request.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use leafsign_ledger::state::CLUSTER_VERSION;
use leafsign_protocol::admin::approvals::{ApprovalId, ApprovalSpec, MessageSpec};
use leafsign_protocol::admin::{AdminReply, AdminRequest, KeyUpdate, TokenRole};
use leafsign_protocol::login::{Login, LoginRule};
use leafsign_protocol::signer::SignRequest;
use leafsign_protocol::{ADMIN_TEAM, MessageDigest, TokenHash};
use leafsign_signer::core::CallId;

use super::call::{ADMIN_TOKEN, Answer, Request};
use super::report::{Property, Report, Violation, ensure};
use super::schedule::Schedule;
use super::settings::{Settings, choose};
use super::workload::create_key_request;
use super::world::World;

const KEY_NAME: &str = "release";
const ISSUER: &str = "https://people.example";
const PEOPLE: [&str; 2] = ["alice", "bob"];
const SETUP_TIMEOUT_MS: u64 = 30_000;

/// The clients of the key, with what they know.
#[derive(Default)]
struct Releases {
    is_requirement_confirmed: bool,
    /// The stores were lost or rolled back, which may lose the requirement too.
    is_exempt: bool,
    /// The approvers' tokens, with their owners.
    tokens: Vec<(TokenHash, &'static str)>,
    approvals: BTreeMap<ApprovalId, KnownApproval>,
    /// By request ID, what was confirmed before its first attempt. `None` precedes the requirement.
    rejected_before: BTreeMap<String, Option<BTreeSet<ApprovalId>>>,
    /// By message, the IDs of the signed requests that needed an approval.
    signed_ids: BTreeMap<String, BTreeSet<String>>,
    sent_requests: Vec<Request>,
    open_calls: BTreeMap<CallId, Request>,
}

#[derive(Default)]
struct KnownApproval {
    message: String,
    /// The people who have sent a vote, whether or not it has arrived.
    voters: BTreeSet<&'static str>,
    is_rejection_confirmed: bool,
}

/// Runs the random faults and the ordinary clients of `seed`, beside releases that need approvals.
pub fn run_approval_seed(seed: u64) -> Report {
    let mut rng = Rng::with_seed(seed);
    let settings = Settings { first_version: CLUSTER_VERSION, ..Settings::generate(&mut rng) };
    super::run_scenario(seed, settings, |world| {
        let mut releases = Releases::default();
        for request in [create_key_request(KEY_NAME, "h10w2", 400), create_rule()] {
            world.call_signer(0, Request::Admin(request), SETUP_TIMEOUT_MS)?;
        }
        world.take_backup()?;
        let end_ms = world.now_ms + rng.u64(6_000..20_000);
        world.start_workload();
        world.schedule =
            Some(Box::new(Schedule::generate(rng.fork(), &world.settings, world.now_ms..end_ms)));
        while world.now_ms < end_ms {
            releases.run_steps(world, rng.usize(1..40), &mut rng)?;
            world.take_operator_turn()?;
        }
        world.wait_for_recovery()?;
        releases.run_steps(world, 60, &mut rng)
    })
}

fn create_rule() -> AdminRequest {
    AdminRequest::CreateLoginRule(LoginRule {
        name: "approvers".into(),
        team: ADMIN_TEAM.into(),
        issuer: ISSUER.into(),
        audience: "leafsign".into(),
        claims: [("groups".into(), "security".into())].into(),
        role: Some(TokenRole::Approver),
    })
}

fn create_login(name: &str, token_hash: TokenHash) -> AdminRequest {
    let claims = [("iss", ISSUER), ("sub", name), ("email", name), ("groups", "security")];
    let (audiences, claims) = (vec!["leafsign".into()], claims.into_iter().collect());
    AdminRequest::LogIn(Login { audiences, claims, team: None, token_hash, role: None })
}

fn create_requirement(required_approvals: u32) -> AdminRequest {
    let update = KeyUpdate { required_approvals: Some(required_approvals), ..KeyUpdate::default() };
    AdminRequest::UpdateKey { name: KEY_NAME.into(), update }
}

impl Releases {
    fn run_steps(
        &mut self,
        world: &mut World,
        step_count: usize,
        rng: &mut Rng,
    ) -> Result<(), Violation> {
        for _ in 0..step_count {
            let request = self.generate_request(world, rng);
            let call_id =
                world.send_request(rng.usize(..world.settings.signer_count), request.clone());
            world.workload.awaited_answers.insert(call_id, None);
            self.open_calls.insert(call_id, request.clone());
            self.sent_requests.push(request);
            world.run_for(rng.u64(10..100))?;
            let causes = world.checker.causes;
            self.is_exempt |= causes.has_damaged_majority || causes.highest_generation > 0;
            let is_answered =
                |id: &CallId, _: &mut Request| world.workload.awaited_answers[id].is_some();
            for (call_id, request) in Vec::from_iter(self.open_calls.extract_if(.., is_answered)) {
                let answer = world.workload.awaited_answers.remove(&call_id).flatten();
                self.check_answer(world, request, answer.expect("the call is answered"))?;
            }
        }
        Ok(())
    }

    fn generate_request(&mut self, world: &mut World, rng: &mut Rng) -> Request {
        let number = self.sent_requests.len();
        // Each release is worked on for a while, and later only now and then.
        let release_number = if rng.u8(..4) == 0 { rng.usize(..=number / 25) } else { number / 25 };
        let message = format!("release {release_number}");
        let ids = self.approvals.iter().filter(|(_, it)| it.message == message).map(|(id, _)| *id);
        let id = rng.choice(Vec::from_iter(ids));
        let (token_hash, request) = match (rng.u8(..100), id) {
            (..30, _) if !self.is_requirement_confirmed => (ADMIN_TOKEN, create_requirement(2)),
            (..2, _) => (ADMIN_TOKEN, create_requirement(0)),
            (2..14, _) => {
                let (token_hash, name) =
                    (TokenHash::from_token(&format!("person-{number}")), choose(rng, &PEOPLE));
                self.tokens.push((token_hash, name));
                (TokenHash::default(), create_login(name, token_hash))
            }
            (14..26, _) => {
                let digest = hex::encode(MessageDigest::from_message(message.as_bytes()).0);
                let messages = vec![MessageSpec { digest, name: message }];
                let spec =
                    ApprovalSpec { key: KEY_NAME.into(), messages, ..ApprovalSpec::default() };
                (ADMIN_TOKEN, AdminRequest::RequestApproval(spec))
            }
            (26..56, Some(id)) if !self.tokens.is_empty() => {
                let (token_hash, name) =
                    choose(rng, &self.tokens[self.tokens.len().saturating_sub(5)..]);
                self.approvals.entry(id).or_default().voters.insert(name);
                (token_hash, AdminRequest::Approve(id))
            }
            (56..60, Some(id)) => (ADMIN_TOKEN, AdminRequest::Reject(id)),
            // A proxy or a paused signer can hold an attempt for any time.
            (60..72, _) if number > 0 => return choose(rng, &self.sent_requests),
            _ => return self.create_sign_request(format!("release-request-{number}"), message),
        };
        let Request::Attempt(request, identity) = world.identify_change(request) else {
            unreachable!("an identified change is an attempt");
        };
        Request::AttemptBy(token_hash, request, identity)
    }

    fn create_sign_request(&mut self, request_id: String, message: String) -> Request {
        let rejected = self.approvals.iter().filter(|(_, it)| it.is_rejection_confirmed);
        let rejected_ids =
            self.is_requirement_confirmed.then(|| rejected.map(|(id, _)| *id).collect());
        self.rejected_before.insert(request_id.clone(), rejected_ids);
        let request = SignRequest {
            token_hash: ADMIN_TOKEN,
            key_name: KEY_NAME.into(),
            request_id: request_id.into(),
            message_digest: MessageDigest::from_message(message.as_bytes()),
            ..SignRequest::default()
        };
        Request::Sign(request, message)
    }

    fn check_answer(
        &mut self,
        world: &mut World,
        request: Request,
        answer: Answer,
    ) -> Result<(), Violation> {
        match (request, answer) {
            (Request::Sign(request, message), Answer::Signature(..)) if !self.is_exempt => {
                let Some(rejected_ids) = &self.rejected_before[&*request.request_id] else {
                    return Ok(());
                };
                world.checker.count_event("approved_signatures");
                let signed_ids = self.signed_ids.entry(message.clone()).or_default();
                signed_ids.insert(request.request_id.to_string());
                let approvals = self.approvals.iter();
                let approvals = approvals
                    .filter(|(_, it)| it.message == message && it.voters.len() == PEOPLE.len());
                let ids = BTreeSet::from_iter(approvals.map(|(id, _)| *id));
                let is_approved = signed_ids.len() <= ids.len() && !ids.is_subset(rejected_ids);
                ensure(is_approved, Property::Approval, || {
                    format!(
                        "{signed_ids:?} have signed {message:?}, with {} approvals by two people",
                        ids.len()
                    )
                })?;
            }
            (Request::AttemptBy(_, request, _), Answer::Admin(reply, _)) => {
                match (request, reply) {
                    (request @ AdminRequest::UpdateKey { .. }, _) => {
                        let is_lowered = request == create_requirement(0);
                        ensure(!is_lowered || self.is_exempt, Property::Approval, || {
                            "one admin has removed the requirement".into()
                        })?;
                        self.is_requirement_confirmed |= !is_lowered;
                    }
                    (AdminRequest::RequestApproval(mut spec), AdminReply::Approval(status)) => {
                        let id =
                            ApprovalId::parse(&status.id).expect("the ledger formats a valid ID");
                        self.approvals.entry(id).or_default().message =
                            spec.messages.remove(0).name;
                    }
                    (AdminRequest::Reject(id), _) => {
                        world.checker.count_event("rejected_approvals");
                        self.approvals.entry(id).or_default().is_rejection_confirmed = true;
                    }
                    _ => {}
                }
            }
            _ => {}
        }
        Ok(())
    }
}
