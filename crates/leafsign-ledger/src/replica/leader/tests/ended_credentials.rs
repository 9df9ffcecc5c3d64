//! A credential that has ended stays so, and each copy of a call gets the first one's status.

mod team_bounds;

use leafsign_protocol::admin::approvals::{ApprovalSpec, MessageSpec};
use leafsign_protocol::admin::{KeyUpdate, TeamUpdate, TokenRole};
use leafsign_protocol::login::{Login, LoginRule};
use leafsign_protocol::operation::CallIdentity;

use super::logins::{create_evicted_login, create_login};
use super::*;
use crate::state::{CLUSTER_VERSION, EpochCause, OperationKey, Restore, TokenKind};

const ISSUER: &str = "https://issuer.example";
const LOGIN_TOKEN: TokenHash = TokenHash([5; 32]);

/// A call with the `Leafsign-Operation` header, which can be sent again.
struct Call(u128, TokenHash, AdminRequest);

impl Harness {
    fn with_current_version() -> Self {
        let mut harness = Self::with_small_table();
        harness.raise_version(CLUSTER_VERSION);
        harness
    }

    fn start_call(&self, token_hash: TokenHash, request: AdminRequest) -> Call {
        let started_at_ms = self.leader.get_state().get_call_time_ms();
        let nonce = self.applied.entries.len().to_string();
        Call(CallIdentity { started_at_ms, nonce }.derive_operation_id(&()), token_hash, request)
    }

    fn start_login(&self) -> Call {
        self.start_call(
            TokenHash::default(),
            AdminRequest::LogIn(create_login(LOGIN_TOKEN, u64::MAX)),
        )
    }

    fn send_call(&mut self, Call(id, token_hash, request): &Call) -> Result<(), Refusal> {
        self.run_operation(*id, *token_hash, request.clone())
    }

    /// Applies more changes than the ledger remembers by their count.
    fn forget_recent_changes(&mut self) {
        (0..1024).for_each(|_| self.run_admin(ADMIN_TOKEN, create_freeze_request(false)).unwrap());
    }

    fn add_rule(
        &mut self,
        name: &str,
        team: &str,
        role: Option<TokenRole>,
        claims: &[(&str, &str)],
    ) {
        let rule = LoginRule {
            name: name.into(),
            team: team.into(),
            issuer: ISSUER.into(),
            audience: "leafsign".into(),
            claims: claims.iter().map(|&(name, value)| (name.into(), value.into())).collect(),
            role,
        };
        self.run_admin(ADMIN_TOKEN, AdminRequest::CreateLoginRule(rule)).unwrap();
    }

    fn log_in_with(&mut self, name: &str, claim: (&str, &str)) -> Result<TokenHash, Refusal> {
        let token_hash = TokenHash::from_token(&self.applied.entries.len().to_string());
        let claims =
            [("iss", ISSUER), ("sub", name), ("email", name), ("repository", "acme/camera")];
        let claims = claims.into_iter().take(if name == "job" { 4 } else { 3 }).chain([claim]);
        let login = Login { claims: claims.collect(), ..create_login(token_hash, 0) };
        self.run_admin(TokenHash::default(), AdminRequest::LogIn(login)).map(|()| token_hash)
    }

    fn require_claim(&mut self, name: &str, pattern: &str) {
        let grant_claims = [("firmware".into(), [(name.into(), pattern.into())].into())].into();
        let update = TeamUpdate { grant_claims, ..TeamUpdate::default() };
        self.run_admin(ADMIN_TOKEN, AdminRequest::UpdateTeam { name: "camera".into(), update })
            .unwrap();
    }

    fn set_suspended(&mut self, is_suspended: bool) {
        let request = AdminRequest::SetTeamSuspended { name: Some("camera".into()), is_suspended };
        self.run_admin(ADMIN_TOKEN, request).unwrap();
    }

    /// Fills the team's share of the table, and returns a login that the cache has taken.
    fn send_cached_login(&mut self) -> Call {
        (0..3).for_each(|number| _ = self.log_in_job(number).unwrap());
        let login = self.start_login();
        self.send_call(&login).unwrap();
        assert!(self.applied.state.tokens.get(&LOGIN_TOKEN).unwrap().cache_sequence.is_some());
        login
    }
}

fn revoke_token(team: &str, token_hash: TokenHash) -> AdminRequest {
    AdminRequest::RevokeToken { team: team.into(), id: token_hash.to_token_id() }
}

#[test]
fn copy_of_a_cached_login_revives_no_token_under_another_rule() {
    let mut harness = Harness::with_current_version();
    let login = harness.send_cached_login();
    harness.run_admin(ADMIN_TOKEN, revoke_token("camera", LOGIN_TOKEN)).unwrap();
    harness.forget_recent_changes();
    assert_eq!(harness.send_call(&login), Err(Refusal::OperationExpired));
    harness.run_admin(ADMIN_TOKEN, AdminRequest::DeleteLoginRule { name: "rule".into() }).unwrap();
    harness.add_rule("other", "camera", None, &[("repository", "acme/camera"), ("ref", "main")]);
    assert_eq!(harness.send_call(&login), Err(Refusal::OperationExpired));
    assert_eq!(harness.sign(LOGIN_TOKEN, 1), Err(Refusal::Unauthenticated));
    assert!(harness.log_in_job(9).is_ok(), "another login with the same start time is refused");
}

#[test]
fn copy_of_a_removed_cached_login_revives_no_token_under_another_rule() {
    let mut harness = Harness::with_current_version();
    let login = harness.send_cached_login();
    (3..30).for_each(|number| _ = harness.log_in_job(number).unwrap());
    (1..3).for_each(|count| harness.remove_evicted_logins(count, 0));
    harness.forget_recent_changes();
    harness.run_admin(ADMIN_TOKEN, AdminRequest::DeleteLoginRule { name: "rule".into() }).unwrap();
    harness.add_rule("other", "camera", None, &[("repository", "acme/camera")]);
    assert_eq!(harness.send_call(&login), Err(Refusal::OperationExpired));
    assert_eq!(harness.log_in_job(30).err(), None, "a new login with the same start time");
}

#[test]
fn refusals_of_logins_beyond_their_budget_add_no_state_and_stop_no_valid_login() {
    let mut harness = Harness::with_current_version();
    let send_refused_login = |harness: &mut Harness| {
        let login = Login { audiences: Vec::new(), ..create_login(LOGIN_TOKEN, u64::MAX) };
        harness.send_call(&harness.start_call(TokenHash::default(), AdminRequest::LogIn(login)))
    };
    for _ in 0..5000 {
        assert!(matches!(send_refused_login(&mut harness), Err(Refusal::Forbidden(_))));
    }
    let operations = leafsign_protocol::encode(&harness.applied.state.operations);
    assert_eq!(send_refused_login(&mut harness), Err(Refusal::OperationExpired));
    assert_eq!(leafsign_protocol::encode(&harness.applied.state.operations), operations);
    assert_eq!(harness.send_call(&harness.start_login()), Ok(()));
}

#[test]
fn copy_of_a_cached_login_succeeds_while_its_token_is_evicted() {
    let mut harness = Harness::with_current_version();
    let login = harness.send_cached_login();
    (3..30).for_each(|number| _ = harness.log_in_job(number).unwrap());
    harness.forget_recent_changes();
    assert_eq!(harness.sign(LOGIN_TOKEN, 1), Err(Refusal::Unauthenticated));
    assert_eq!(harness.send_call(&login), Ok(()));
    let resumption = harness.create_resumption(LOGIN_TOKEN);
    assert_eq!(harness.run_admin(LOGIN_TOKEN, resumption), Ok(()));
}

#[test]
fn copy_of_a_removed_cached_login_has_no_effect() {
    let mut harness = Harness::with_current_version();
    let login = harness.send_cached_login();
    (3..30).for_each(|number| _ = harness.log_in_job(number).unwrap());
    (1..3).for_each(|count| harness.remove_evicted_logins(count, 0));
    harness.forget_recent_changes();
    let state = LedgerState::decode(&harness.applied.state.encode(), CLUSTER_VERSION).unwrap();
    let key = OperationKey { operation_id: login.0, credential_id: LOGIN_TOKEN.to_credential_id() };
    assert!(state.tokens.guards.cached_calls.contains(key));
    // The last two copies arrive after the end of the call's lifetime, and of its record.
    for delay_ms in [0, 119_000, 2000, 10_000] {
        harness.advance_time(delay_ms);
        assert_eq!(harness.send_call(&login), Err(Refusal::OperationExpired));
        assert!(harness.applied.state.tokens.get(&LOGIN_TOKEN).is_none());
    }
    assert!(!harness.applied.state.tokens.guards.cached_calls.contains(key));
}

#[test]
fn admin_s_revocation_ends_an_evicted_login_of_any_team_and_a_maintainer_s_does_not() {
    for is_admin in [false, true] {
        let (mut harness, token_hash, resumption) = create_evicted_login();
        harness.raise_version(CLUSTER_VERSION);
        let request = AdminRequest::CreateToken {
            team: "radio".into(),
            token_hash: LOGIN_TOKEN,
            expires_in_seconds: None,
            role: Some(TokenRole::Maintainer),
        };
        harness.run_admin(ADMIN_TOKEN, request).unwrap();
        let caller = if is_admin { ADMIN_TOKEN } else { LOGIN_TOKEN };
        harness.run_admin(caller, revoke_token("radio", token_hash)).unwrap();
        assert_eq!(harness.run_admin(token_hash, resumption).is_err(), is_admin);
    }
}

#[test]
fn static_token_of_a_person_passes_no_required_claim() {
    let mut harness = Harness::with_current_version();
    harness.add_rule("people", "camera", Some(TokenRole::Maintainer), &[("groups", "camera")]);
    harness.require_claim("person", "ann");
    let login = harness.log_in_with("ann", ("groups", "camera")).unwrap();
    harness.run_admin(login, create_token_request("camera", LOGIN_TOKEN)).unwrap();
    assert!(harness.sign(login, 1).is_ok());
    assert!(matches!(harness.sign(LOGIN_TOKEN, 2), Err(Refusal::Forbidden(_))));
}

#[test]
fn revocation_of_a_rotated_token_names_its_last_successor() {
    let mut harness = Harness::with_current_version();
    let token_hashes = [TEAM_TOKEN, TokenHash([6; 32]), TokenHash([7; 32])];
    for pair in token_hashes.windows(2) {
        harness.run_admin(pair[0], AdminRequest::RotateOwnToken { token_hash: pair[1] }).unwrap();
    }
    let expected = format!("token revoke camera {}", token_hashes[2].to_token_id());
    for team in ["camera", ADMIN_TEAM] {
        let refusal = harness.run_admin(ADMIN_TOKEN, revoke_token(team, TEAM_TOKEN)).unwrap_err();
        assert!(refusal.to_string().contains(&expected), "{refusal}");
    }
    let state = LedgerState::decode(&harness.applied.state.encode(), CLUSTER_VERSION).unwrap();
    assert!(state.tokens.find_last_successor(TEAM_TOKEN.to_credential_id()).is_some());
    harness.run_admin(ADMIN_TOKEN, revoke_token("camera", token_hashes[2])).unwrap();
    let result = harness.run_admin(ADMIN_TOKEN, revoke_token("camera", TEAM_TOKEN));
    assert!(matches!(result, Err(Refusal::NotFound(_))), "{result:?}");
}

#[test]
fn restore_that_replaces_the_admin_tokens_disables_the_admins_rules_until_they_are_repeated() {
    let mut harness = Harness::with_current_version();
    let add_rule = |harness: &mut Harness| {
        harness.add_rule("admins", ADMIN_TEAM, Some(TokenRole::Admin), &[("groups", "admins")])
    };
    add_rule(&mut harness);
    let mut applied = harness.applied;
    let key = applied.get_key();
    let (sectors, bounds) = (vec![key.sectors], vec![key.leaves.ceiling]);
    let restore =
        Restore { sectors, new_admin_token_hash: Some(ADMIN_TOKEN), ..Restore::default() };
    applied.start_epoch(applied.create_epoch_start(EpochCause::Restored(restore), bounds));
    let mut harness = Harness::from_fixture(applied, Policy::default());
    let refusal = harness.log_in_with("mal", ("groups", "admins")).unwrap_err();
    assert!(refusal.to_string().contains("a restore has disabled"), "{refusal}");
    add_rule(&mut harness);
    assert!(harness.log_in_with("ann", ("groups", "admins")).is_ok());
}

#[test]
fn copies_of_a_team_s_refused_change_and_of_a_refused_login_stay_refused() {
    let mut harness = Harness::with_current_version();
    harness.set_suspended(true);
    let rotation = AdminRequest::RotateOwnToken { token_hash: TokenHash([6; 32]) };
    let calls = [harness.start_call(TEAM_TOKEN, rotation), harness.start_login()];
    let results = calls.each_ref().map(|call| harness.send_call(call));
    assert!(results.iter().all(|result| matches!(result, Err(Refusal::Forbidden(_)))));
    harness.set_suspended(false);
    assert_eq!(calls.each_ref().map(|call| harness.send_call(call)), results);
}

#[test]
fn refusals_beyond_a_team_s_budget_are_not_final_and_add_no_state() {
    let mut harness = Harness::with_current_version();
    let send_refused_call = |harness: &mut Harness| {
        harness.send_call(&harness.start_call(TEAM_TOKEN, revoke_token("camera", LOGIN_TOKEN)))
    };
    for _ in 0..1000 {
        assert!(matches!(send_refused_call(&mut harness), Err(Refusal::Forbidden(_))));
    }
    let operations = leafsign_protocol::encode(&harness.applied.state.operations);
    assert_eq!(send_refused_call(&mut harness), Err(Refusal::OperationExpired));
    assert_eq!(leafsign_protocol::encode(&harness.applied.state.operations), operations);
    assert_eq!(
        harness.send_call(&harness.start_call(TEAM_TOKEN, AdminRequest::RevokeOwnToken)),
        Ok(())
    );
}

#[test]
fn login_records_the_claims_of_every_matching_rule_and_the_matching_elements() {
    let mut harness = Harness::with_current_version();
    harness.add_rule(
        "second",
        "camera",
        None,
        &[("repository", "acme/camera"), ("environment", "prod")],
    );
    harness.require_claim("environment", "prod");
    let job = harness.log_in_with("job", ("environment", "prod")).unwrap();
    assert!(harness.sign(job, 1).is_ok());
    for group in ["builders", "release"] {
        harness.add_rule(group, "camera", Some(TokenRole::Signer), &[("groups", group)]);
    }
    harness.require_claim("groups", "release");
    for (id, groups, expected) in
        [(2, "staff\nrelease", true), (3, "builders\nrelease", true), (4, "builders\nstaff", false)]
    {
        let person = harness.log_in_with("ann", ("groups[]", groups)).unwrap();
        assert_eq!(harness.sign(person, id).is_ok(), expected, "{groups:?}");
    }
}

#[test]
fn logins_of_one_person_and_created_tokens_lock_no_admin_out() {
    let mut harness = Harness::with_current_version();
    harness.add_rule("admins", ADMIN_TEAM, Some(TokenRole::Admin), &[("groups", "admins")]);
    let logins = (0..1001).map(|_| harness.log_in_with("bob", ("groups", "admins")));
    assert_eq!(logins.flatten().count(), 1000);
    assert!(harness.log_in_with("BOB", ("groups", "admins")).is_err());
    let login = harness.log_in_with("ann", ("groups", "admins")).unwrap();
    harness.run_admin(login, create_token_request(ADMIN_TEAM, LOGIN_TOKEN)).unwrap();
    let rotation = AdminRequest::RotateOwnToken { token_hash: TokenHash([6; 32]) };
    assert_eq!(harness.run_admin(LOGIN_TOKEN, rotation), Ok(()));
    let (tokens, kind) = (&harness.applied.state.tokens, TokenKind::PersonLogin(TokenRole::Admin));
    assert_eq!(tokens.count_tokens(crate::state::ADMIN_TEAM_ID, kind), 1001);
}

#[test]
fn created_or_rotated_token_with_the_lifetime_of_a_login_counts_as_none() {
    let mut harness = Harness::with_current_version();
    harness.add_rule("admins", ADMIN_TEAM, Some(TokenRole::Admin), &[("groups", "admins")]);
    let login = harness.log_in_with("ann", ("groups", "admins")).unwrap();
    let rotated = [TokenHash([6; 32]), TokenHash([7; 32])];
    for (token_hash, seconds) in [(LOGIN_TOKEN, 3600), (rotated[0], 3601)] {
        let (team, expires_in_seconds) = (ADMIN_TEAM.into(), Some(seconds));
        let request =
            AdminRequest::CreateToken { team, token_hash, expires_in_seconds, role: None };
        harness.run_admin(login, request).unwrap();
    }
    harness.advance_time(1000);
    harness.run_admin(rotated[0], AdminRequest::RotateOwnToken { token_hash: rotated[1] }).unwrap();
    let is_login = |token_hash| harness.applied.state.tokens.get(&token_hash).unwrap().is_login();
    assert_eq!([login, LOGIN_TOKEN, rotated[1]].map(is_login), [true, false, false]);
}

#[test]
fn full_ledger_takes_few_logins_and_tokens_of_a_team_and_no_approval_request() {
    let mut harness = Harness::with_current_version();
    harness.add_rule("admins", ADMIN_TEAM, Some(TokenRole::Admin), &[("groups", "admins")]);
    let update = KeyUpdate { required_approvals: Some(1), ..KeyUpdate::default() };
    harness
        .run_admin(ADMIN_TOKEN, AdminRequest::UpdateKey { name: "firmware".into(), update })
        .unwrap();
    harness.leader.set_ledger_full(true);
    harness.commit();
    assert_eq!((0..200).filter_map(|number| harness.log_in_job(number).ok()).count(), 100);
    let messages = vec![MessageSpec { digest: "00".repeat(32), name: String::new() }];
    let spec = ApprovalSpec { key: "firmware".into(), messages, ..ApprovalSpec::default() };
    let calls = [
        AdminRequest::RequestApproval(spec),
        AdminRequest::RotateOwnToken { token_hash: LOGIN_TOKEN },
    ]
    .map(|request| harness.start_call(TEAM_TOKEN, request));
    for call in &calls {
        assert_eq!(harness.send_call(call), Err(Refusal::LedgerFull));
    }
    assert!(harness.log_in_with("ann", ("groups", "admins")).is_ok());
    harness.leader.set_ledger_full(false);
    harness.commit();
    assert_eq!(harness.send_call(&calls[0]), Ok(()));
}

/// Whoever has a signer's certificate can submit these claims.
#[test]
#[should_panic(expected = "known issue: the ledger has accepted claims without their signature")]
fn known_issue_refuses_a_login_that_no_issuer_has_signed() {
    let mut harness = Harness::with_current_version();
    let result = harness.send_call(&harness.start_login());
    assert!(result.is_err(), "known issue: the ledger has accepted claims without their signature");
}
