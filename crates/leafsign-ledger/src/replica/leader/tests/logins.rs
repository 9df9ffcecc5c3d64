//! The leader's checks of a login.

use leafsign_protocol::login::{Login, LoginRule};

use super::*;
use crate::state::AdminEvent;
use crate::state::tests::fixture::SESSION;

impl Harness {
    fn with_login_rule() -> Self {
        let mut harness = Self::with_team(None, None);
        let rule = LoginRule {
            name: "rule".into(),
            team: "camera".into(),
            issuer: "https://issuer.example".into(),
            audience: "leafsign".into(),
            claims: [("repository".into(), "acme/camera".into())].into(),
            role: None,
        };
        harness.run_admin(ADMIN_TOKEN, AdminRequest::CreateLoginRule(rule)).unwrap();
        harness
    }

    fn log_in(&mut self, token_hash: TokenHash, expiry_seconds: u64) -> Result<(), Refusal> {
        let expiry = expiry_seconds.to_string();
        let claims = [
            ("iss", "https://issuer.example"),
            ("sub", "job"),
            ("repository", "acme/camera"),
            ("ref", "main"),
            ("exp", &expiry),
        ];
        let (audiences, claims) = (vec!["leafsign".into()], claims.into_iter().collect());
        let login = Login { audiences, claims, team: None, token_hash, role: None };
        self.run_admin(TokenHash::default(), AdminRequest::LogIn(login))
    }
}

#[test]
fn refuses_an_id_token_that_has_expired_by_the_ledgers_clock() {
    let mut harness = Harness::with_login_rule();
    let expiry_seconds = harness.leader.entry.get_now().wall_time_ms / 1000;
    harness.advance_time(59_000);
    assert_eq!(harness.log_in(TokenHash([5; 32]), expiry_seconds), Ok(()));
    harness.advance_time(2000);
    assert_eq!(harness.log_in(TokenHash([6; 32]), expiry_seconds), Err(Refusal::Unauthenticated));
}

/// Release 0.2.0 has stored such rules. This release creates none.
#[test]
fn refuses_a_login_that_only_a_rule_without_an_owner_matches() {
    let mut harness = Harness::with_team(None, None);
    let rule = LoginRule {
        name: "ownerless".into(),
        team: "camera".into(),
        issuer: "https://issuer.example".into(),
        audience: "leafsign".into(),
        claims: [("ref".into(), "main".into())].into(),
        role: None,
    };
    let event = (AdminEvent::SetLoginRule(rule), String::new());
    harness.leader.entry.decide_change(u128::MAX, Some(&ADMIN_TOKEN), event);
    let result = harness.log_in(TokenHash([5; 32]), u64::MAX);
    assert!(
        matches!(&result, Err(Refusal::Forbidden(detail)) if detail.contains("names no owner")),
        "{result:?}"
    );
}

#[test]
fn refuses_a_login_whose_token_id_is_taken() {
    let [first, second] = [
        "leafsign_c360d0fd096d31661591c4ef185d86b1c8e10c9448351f95a9b87d9e25e6f0bf",
        "leafsign_c360d0fb2466477623cde4df185d86b1c8e10c9448351f95a9b87d9e25e6f0bf",
    ]
    .map(TokenHash::from_token);
    assert_eq!(first.to_token_id(), second.to_token_id());
    let mut harness = Harness::with_login_rule();
    assert_eq!(harness.log_in(first, u64::MAX), Ok(()));
    assert!(matches!(harness.log_in(second, u64::MAX), Err(Refusal::AlreadyExists(_))));
}

#[test]
fn counts_no_revoked_login_against_the_limit() {
    let (mut harness, token_hash) = (Harness::with_login_rule(), TokenHash([5; 32]));
    let count_logins = |harness: &Harness| {
        let state = &harness.applied.state;
        (
            state.tokens.count_logins(state.teams.find_team("camera").unwrap()),
            state.tokens.count_all_logins(),
        )
    };
    harness.log_in(token_hash, u64::MAX).unwrap();
    assert_eq!(count_logins(&harness), (1, 1));
    let request = AdminRequest::RevokeToken { team: "camera".into(), id: token_hash.to_token_id() };
    harness.run_admin(ADMIN_TOKEN, request).unwrap();
    assert_eq!(count_logins(&harness), (0, 0));
}

#[test]
fn authorized_request_lends_no_right_to_another_of_its_batch() {
    let mut harness = Harness::with_team(None, None);
    let session = harness.applied.state.sessions.open[&SESSION].clone();
    let valid = SignRequest {
        token_hash: TEAM_TOKEN,
        key_name: "firmware".into(),
        request_id: "id".into(),
        ..SignRequest::default()
    };
    let requests = vec![
        valid.clone(),
        SignRequest { token_hash: TokenHash([9; 32]), ..valid.clone() },
        SignRequest { key_name: "other".into(), ..valid.clone() },
        SignRequest {
            expected_key: leafsign_protocol::ExpectedKey::Sha256([0; 32]),
            ..valid.clone()
        },
        SignRequest { request_id: "with space".into(), ..valid.clone() },
        SignRequest { annotations: [("", "no name")].into_iter().collect(), ..valid.clone() },
        valid,
    ];
    let (session_id, fencing_token) = (session.id, session.fencing_token);
    let command = SignerCommand::Sign { session_id, fencing_token, requests: requests.into() };
    let batch = harness.leader.authorize_batch(ORIGIN, &command).unwrap();
    let is_refused =
        batch.items.iter().map(|it| matches!(it.verdict, crate::state::Verdict::Refuse(_)));
    assert_eq!(Vec::from_iter(is_refused), [false, true, true, true, true, true, false]);
}
