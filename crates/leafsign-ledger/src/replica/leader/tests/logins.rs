//! The leader's checks of a login.

use leafsign_protocol::login::{Login, LoginRule};
use leafsign_protocol::operation::CallIdentity;

use super::*;
use crate::replica::leader::logins::Logins;
use crate::state::tests::fixture::SESSION;
use crate::state::{AdminEvent, TokenKind};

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

    /// The team keeps 3 logins in the table, and the cache has 20.
    pub(super) fn with_small_table() -> Self {
        let mut harness = Self::with_login_rule();
        let config = ReplicaConfig::new(Slot(0), 1, KeyEncryptionKey::new(&[0; 32]));
        harness.leader.logins = Logins::new(&ReplicaConfig { login_table_len: 60, ..config });
        harness
    }

    pub(super) fn raise_version(&mut self, cluster_version: u32) {
        self.leader.entry.decide(Decision::RaiseVersion { cluster_version });
        self.commit();
    }

    /// Sends the login of job `number` with a start time, as a signer does.
    pub(super) fn log_in_job(&mut self, number: u32) -> Result<TokenHash, Refusal> {
        let token_hash = TokenHash::from_token(&number.to_string());
        let started_at_ms = self.leader.get_state().get_call_time_ms();
        let id = CallIdentity { started_at_ms, nonce: number.to_string() }.derive_operation_id(&());
        let request = AdminRequest::LogIn(create_login(token_hash, u64::MAX));
        self.run_operation(id, TokenHash::default(), request).map(|()| token_hash)
    }

    /// All but `open_count` of the rounds that have started are finished.
    pub(super) fn remove_evicted_logins(&mut self, started_count: u64, open_count: u64) {
        let Leader { logins, entry, .. } = &mut self.leader;
        logins.admission.remove_evicted_logins(entry, started_count, started_count - open_count);
        self.commit();
    }

    pub(super) fn create_resumption(&self, token_hash: TokenHash) -> AdminRequest {
        let tokens = &self.applied.state.tokens;
        let (salt, ticket) =
            (tokens.login_cache.find_salt(), tokens.get(&token_hash).unwrap().create_ticket());
        let ticket = KeyEncryptionKey::new(&[0; 32]).sign_ticket(
            salt.unwrap(),
            &token_hash,
            &ticket.unwrap(),
        );
        AdminRequest::ResumeLogin { ticket }
    }

    fn log_in(&mut self, token_hash: TokenHash, expiry_seconds: u64) -> Result<(), Refusal> {
        let login = create_login(token_hash, expiry_seconds);
        self.run_admin(TokenHash::default(), AdminRequest::LogIn(login))
    }
}

pub(super) fn create_login(token_hash: TokenHash, expiry_seconds: u64) -> Login {
    let expiry = expiry_seconds.to_string();
    let claims = [
        ("iss", "https://issuer.example"),
        ("sub", "job"),
        ("repository", "acme/camera"),
        ("ref", "main"),
        ("exp", &expiry),
    ];
    let (audiences, claims) = (vec!["leafsign".into()], claims.into_iter().collect());
    Login { audiences, claims, team: None, token_hash, role: None }
}

#[test]
fn admits_any_count_of_logins_in_a_bounded_state() {
    let mut harness = Harness::with_small_table();
    harness.raise_version(4);
    let results = [0, 1, 2, 3].map(|number| harness.log_in_job(number).is_ok());
    assert_eq!(results, [true, true, true, false], "cluster version 4 has no cache");
    harness.raise_version(5);
    let mut measure_state = |numbers: std::ops::Range<u32>| {
        for number in numbers {
            harness.log_in_job(number).unwrap();
            harness.remove_evicted_logins(0, 0);
        }
        let state = &harness.applied.state;
        leafsign_protocol::encode(&(&state.tokens, &state.operations)).len()
    };
    let (first_len, second_len) = (measure_state(4..500), measure_state(500..3000));
    // The encoded lengths of numbers vary.
    assert!(second_len < first_len + 100, "the state grew from {first_len} to {second_len} bytes");
}

#[test]
fn keeps_an_evicted_login_while_a_round_may_bind_its_requests() {
    let mut harness = Harness::with_small_table();
    harness.raise_version(5);
    let token_hash =
        (0..24).map(|number| harness.log_in_job(number).unwrap()).collect::<Vec<_>>()[3];
    assert_eq!(harness.sign(token_hash, 1), Err(Refusal::Unauthenticated));
    for (started_count, open_count, expected) in [(5, 2, true), (9, 5, true), (9, 4, false)] {
        harness.remove_evicted_logins(started_count, open_count);
        assert_eq!(harness.applied.state.tokens.get(&token_hash).is_some(), expected);
    }
}

#[test]
fn resumes_a_login_only_with_its_unchanged_ticket_and_before_its_expiry() {
    let mut harness = Harness::with_small_table();
    harness.raise_version(5);
    let token_hashes = Vec::from_iter((0..5).map(|number| harness.log_in_job(number).unwrap()));
    let [first, second] =
        [3, 4].map(|index| (token_hashes[index], harness.create_resumption(token_hashes[index])));
    (5..30).for_each(|number| _ = harness.log_in_job(number).unwrap());
    let AdminRequest::ResumeLogin { ticket } = &first.1 else { unreachable!() };
    for index in 0..ticket.len() {
        let mut ticket = ticket.clone();
        ticket[index] ^= 1;
        assert_eq!(
            harness.run_admin(first.0, AdminRequest::ResumeLogin { ticket }),
            Err(Refusal::Unauthenticated)
        );
    }
    assert_eq!(harness.run_admin(second.0, first.1.clone()), Err(Refusal::Unauthenticated));
    harness.advance_time(3_599_000);
    assert_eq!(harness.run_admin(first.0, first.1), Ok(()));
    assert!(harness.sign(first.0, 1).is_ok());
    harness.advance_time(1000);
    assert_eq!(harness.sign(first.0, 2), Err(Refusal::Unauthenticated));
    assert_eq!(harness.run_admin(second.0, second.1), Err(Refusal::Unauthenticated));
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
            state
                .tokens
                .count_tokens(state.teams.find_team("camera").unwrap(), TokenKind::JobLogin),
            state.tokens.count_all_logins(),
        )
    };
    harness.log_in(token_hash, u64::MAX).unwrap();
    assert_eq!(count_logins(&harness), (1, 1));
    let request = AdminRequest::RevokeToken { team: "camera".into(), id: token_hash.to_token_id() };
    harness.run_admin(ADMIN_TOKEN, request).unwrap();
    assert_eq!(count_logins(&harness).0, 0);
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

#[test]
fn resumes_no_revoked_login_after_the_correction_of_a_wrong_clock() {
    let mut harness = Harness::with_small_table();
    harness.raise_version(5);
    let token_hash = (0..4).map(|number| harness.log_in_job(number).unwrap()).last().unwrap();
    let resumption = harness.create_resumption(token_hash);
    harness.run_admin(token_hash, AdminRequest::RevokeOwnToken).unwrap();
    let correct_time_ms = harness.leader.entry.get_now().wall_time_ms;

    harness.advance_time(3 * 3_600_000);
    harness.leader.entry.open_batch();
    crate::replica::leader::maintenance::remove_expired_tokens(&mut harness.leader.entry);
    harness.commit();
    assert!(harness.applied.state.tokens.get(&token_hash).is_none());

    let mut now = harness.leader.entry.get_now();
    now.wall_time_ms = correct_time_ms;
    harness.leader.set_time(now);
    assert_eq!(harness.run_admin(token_hash, resumption), Err(Refusal::Unauthenticated));

    // The ticket of a later login is valid.
    let token_hash = (4..9).map(|number| harness.log_in_job(number).unwrap()).last().unwrap();
    let resumption = harness.create_resumption(token_hash);
    (9..30).for_each(|number| _ = harness.log_in_job(number).unwrap());
    assert_eq!(harness.sign(token_hash, 1), Err(Refusal::Unauthenticated));
    assert_eq!(harness.run_admin(token_hash, resumption), Ok(()));
}

/// Returns a ledger with the teams `camera` and `radio`, an evicted login of `camera`, and its resumption.
pub(super) fn create_evicted_login() -> (Harness, TokenHash, AdminRequest) {
    let mut harness = Harness::with_small_table();
    harness.raise_version(5);
    let team = TeamSpec { name: "radio".into(), ..TeamSpec::default() };
    harness.run_admin(ADMIN_TOKEN, AdminRequest::CreateTeam(team)).unwrap();
    let rule = LoginRule {
        name: "radio".into(),
        team: "radio".into(),
        claims: [("repository".into(), "acme/radio".into())].into(),
        issuer: "https://issuer.example".into(),
        audience: "leafsign".into(),
        role: None,
    };
    harness.run_admin(ADMIN_TOKEN, AdminRequest::CreateLoginRule(rule)).unwrap();
    let token_hash = (0..4).map(|number| harness.log_in_job(number).unwrap()).last().unwrap();
    let resumption = harness.create_resumption(token_hash);
    (4..30).for_each(|number| _ = harness.log_in_job(number).unwrap());
    (1..3).for_each(|count| harness.remove_evicted_logins(count, 0));
    assert!(harness.applied.state.tokens.get(&token_hash).is_none());
    (harness, token_hash, resumption)
}

fn revoke_in_team(harness: &mut Harness, team: &str, token_hash: TokenHash) {
    let request = AdminRequest::RevokeToken { team: team.into(), id: token_hash.to_token_id() };
    harness.run_admin(ADMIN_TOKEN, request).unwrap();
}

#[test]
fn revocation_in_another_team_does_not_end_an_evicted_login() {
    let (mut harness, token_hash, resumption) = create_evicted_login();
    revoke_in_team(&mut harness, "radio", token_hash);
    assert_eq!(harness.run_admin(token_hash, resumption), Ok(()));
    crate::replica::leader::tokens::revoke_tokens_with_shared_ids(&mut harness.leader.entry);
    harness.commit();
    assert!(harness.sign(token_hash, 1).is_ok());

    let encoded = leafsign_protocol::encode(&harness.applied.state.tokens);
    let decoded: crate::state::Tokens = leafsign_protocol::decode(&encoded).unwrap();
    assert_eq!(Vec::from_iter(decoded.list_with_id(token_hash.to_credential_id())), [token_hash]);

    revoke_in_team(&mut harness, "camera", token_hash);
    assert_eq!(harness.sign(token_hash, 2), Err(Refusal::Unauthenticated));
}

#[test]
fn revocation_in_its_team_ends_an_evicted_login_beside_the_tombstone_of_another_team() {
    for teams in [["radio", "camera"], ["camera", "radio"]] {
        let (mut harness, token_hash, resumption) = create_evicted_login();
        teams.into_iter().for_each(|team| revoke_in_team(&mut harness, team, token_hash));
        assert_eq!(harness.run_admin(token_hash, resumption), Err(Refusal::Unauthenticated));
        let result = harness.log_in(token_hash, u64::MAX);
        assert!(matches!(result, Err(Refusal::AlreadyExists(_))), "{teams:?}: {result:?}");
    }
}
