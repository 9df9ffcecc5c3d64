//! Late copies of logins and of the operator's changes (I11).

use std::collections::BTreeMap;

use foldhash::fast::FixedState;
use leafsign_protocol::admin::{AdminRequest, TeamSpec, TokenRole};
use leafsign_protocol::login::{Login, LoginRule};
use leafsign_protocol::operation::{CallIdentity, OPERATION_LIFETIME_MS};
use leafsign_protocol::operator::AdminTokenChange;
use leafsign_protocol::{Refusal, Slot, TokenHash};

use super::admin::decide_admin_request;
use super::entry::EntryBuilder;
use super::logins::Logins;
use super::operations::find_outcome;
use super::refusals::RecentRefusals;
use super::tokens::decide_admin_token_change;
use crate::replica::io::Now;
use crate::state::tests::fixture::{ADMIN_TOKEN, Fixture, ORIGIN};
use crate::state::{Answer, CLUSTER_VERSION, Decision, OperationKey};
use crate::{KeyEncryptionKey, ReplicaConfig};

const NEW_TOKEN: TokenHash = TokenHash([2; 32]);
const NOW_MS: u64 = 1_800_000_000_000;
const ENTRY_INDEX: u64 = 100;

struct Harness {
    entry: EntryBuilder,
    refusals: RecentRefusals,
    signer_index: u64,
}

impl Harness {
    fn new() -> Self {
        let now = Now { wall_time_ms: NOW_MS, ..Now::default() };
        let mut entry = EntryBuilder::new(now, Fixture::new("h5w8", 1).state, ENTRY_INDEX);
        entry.decide(Decision::RaiseVersion { cluster_version: CLUSTER_VERSION });
        let refusals = RecentRefusals::new(FixedState::default(), 0);
        let mut harness = Self { entry, refusals, signer_index: ENTRY_INDEX - 1 };
        let spec = TeamSpec { name: "camera".into(), ..TeamSpec::default() };
        harness.decide_call("team", AdminRequest::CreateTeam(spec)).unwrap();
        harness
    }

    fn decide_call(&mut self, nonce: &str, request: AdminRequest) -> Result<(), Refusal> {
        let is_login = matches!(request, AdminRequest::LogIn(_));
        let answer = decide_admin_request(
            &mut self.entry,
            &mut Logins::new(&ReplicaConfig::new(Slot(0), 1, KeyEncryptionKey::new(&[0; 32]))),
            &mut self.refusals,
            Some(self.signer_index),
            create_operation_id(NOW_MS, nonce),
            &if is_login { TokenHash::default() } else { ADMIN_TOKEN },
            request,
        );
        let Answer::Admin { result, .. } = answer else { panic!("unexpected {answer:?}") };
        result
    }

    fn create_rule(&mut self, nonce: &str) {
        let rule = LoginRule {
            name: "ci".into(),
            team: "camera".into(),
            issuer: "https://issuer.example".into(),
            audience: "leafsign".into(),
            claims: [("sub".into(), "job".into())].into(),
            role: None,
        };
        self.decide_call(nonce, AdminRequest::CreateLoginRule(rule)).unwrap();
    }

    fn log_in(&mut self) -> Result<(), Refusal> {
        let claims = [("iss", "https://issuer.example"), ("sub", "job")];
        let claims =
            BTreeMap::from(claims.map(|(name, value)| (name.to_owned(), value.to_owned())));
        let audiences = vec!["leafsign".into()];
        let login = Login {
            audiences,
            claims: claims.into(),
            team: None,
            token_hash: NEW_TOKEN,
            role: None,
        };
        self.decide_call("login", AdminRequest::LogIn(login))
    }

    fn change_admin_tokens(&mut self, operation_id: u128, change: AdminTokenChange) {
        decide_admin_token_change(&mut self.entry, ORIGIN, operation_id, change, None);
    }

    fn is_new_token_valid(&self) -> bool {
        self.entry.get_state().authenticate(&NEW_TOKEN).is_ok()
    }
}

fn create_operation_id(started_at_ms: u64, nonce: &str) -> u128 {
    CallIdentity { started_at_ms, nonce: nonce.into() }.derive_operation_id(&())
}

fn create_token_change() -> AdminTokenChange {
    AdminTokenChange::Create {
        token_hash: NEW_TOKEN,
        role: TokenRole::Admin,
        expires_in_seconds: None,
    }
}

#[test]
fn copy_of_a_login_does_not_revive_its_token() {
    let mut harness = Harness::new();
    harness.create_rule("first");
    harness.log_in().unwrap();
    harness.decide_call("delete", AdminRequest::DeleteLoginRule { name: "ci".into() }).unwrap();
    harness.create_rule("second");
    harness.log_in().unwrap();
    assert!(!harness.is_new_token_valid());
}

#[test]
fn refused_login_stays_refused_for_earlier_and_later_copies() {
    let mut harness = Harness::new();
    let result = harness.log_in();
    assert!(matches!(result, Err(Refusal::Forbidden(_))));
    harness.create_rule("first");
    for signer_index in [ENTRY_INDEX - 1, ENTRY_INDEX] {
        harness.signer_index = signer_index;
        assert_eq!(harness.log_in(), result);
        assert!(!harness.is_new_token_valid());
    }
}

#[test]
fn copy_of_a_refused_revocation_by_the_operator_has_no_effect() {
    let mut harness = Harness::new();
    let revocation = AdminTokenChange::Revoke { id: NEW_TOKEN.to_token_id() };
    harness.change_admin_tokens(create_operation_id(NOW_MS, "revoke"), revocation.clone());
    harness.change_admin_tokens(create_operation_id(NOW_MS, "create"), create_token_change());
    harness.change_admin_tokens(create_operation_id(NOW_MS, "revoke"), revocation);
    assert!(harness.is_new_token_valid());
}

#[test]
fn expired_change_by_the_operator_has_no_effect() {
    let mut harness = Harness::new();
    let operation_id = create_operation_id(NOW_MS - OPERATION_LIFETIME_MS - 1, "create");
    harness.change_admin_tokens(operation_id, create_token_change());
    assert!(!harness.is_new_token_valid());
}

#[test]
fn expired_token_stays_expired_under_a_leader_whose_clock_is_behind() {
    let mut harness = Harness::new();
    harness.create_rule("first");
    harness.log_in().unwrap();
    let mut state = harness.entry.get_state().clone();
    let expiry_ms = state.tokens.get(&NEW_TOKEN).unwrap().expires_at_ms.unwrap();
    for (wall_time_ms, is_valid) in
        [(expiry_ms - 1, true), (expiry_ms, false), (expiry_ms - 10_000, false), (NOW_MS, true)]
    {
        state.advance_clock(wall_time_ms, 0);
        assert_eq!(state.authenticate(&NEW_TOKEN).is_ok(), is_valid, "at {wall_time_ms}");
    }
}

#[test]
fn expired_call_stays_expired_under_a_leader_whose_clock_is_behind() {
    let mut state = Harness::new().entry.get_state().clone();
    let key = OperationKey { operation_id: create_operation_id(NOW_MS, "late"), credential_id: 1 };
    let expiry_ms = NOW_MS + OPERATION_LIFETIME_MS + 1;
    for wall_time_ms in [expiry_ms, expiry_ms - 8000] {
        state.advance_clock(wall_time_ms, 0);
        assert_eq!(find_outcome(&state, key), Some(Err(Refusal::OperationExpired)));
    }
}

#[test]
fn restore_at_version_4_expires_the_calls_of_a_faster_clock_and_no_new_call() {
    let mut state = Harness::new().entry.get_state().clone();
    let header = &mut state.header;
    header.cluster_version = 4;
    (header.last_restore, header.accepted.wall_time_ms) = (Some(header.epoch), NOW_MS);
    let create_key = |time_ms| OperationKey {
        operation_id: create_operation_id(time_ms, "a"),
        credential_id: 1,
    };
    for covered_until_ms in [NOW_MS + 9000, NOW_MS + 3_600_000] {
        state.header.covered_until_ms = covered_until_ms;
        state.advance_clock(NOW_MS, 0);
        let outcome = find_outcome(&state, create_key(NOW_MS + 8000));
        assert_eq!(outcome, Some(Err(Refusal::OperationExpired)));
        for step_back_ms in [0, 8000, 60_000, 600_000] {
            state.advance_clock(NOW_MS - step_back_ms, 0);
            let outcome = find_outcome(&state, create_key(state.get_call_time_ms()));
            assert_eq!(outcome, None, "step_back_ms {step_back_ms}");
        }
    }
}
