use leafsign_protocol::admin::{AdminRequest, TeamSpec};
use leafsign_protocol::signer::{Outcome, SignRequest, SignerCommand};
use leafsign_protocol::{ADMIN_TEAM, Refusal, TokenHash};

use super::fixture::{ADMIN_TOKEN, Fixture, KEY_NAME, Signer, create_request};

const TEAM_TOKEN: TokenHash = TokenHash([2; 32]);

fn create_team(rate_limit: Option<u64>, leaf_quota: Option<u64>) -> (Fixture, Signer) {
    let mut fixture = Fixture::new("h10w8", None);
    let spec =
        TeamSpec { name: "camera".into(), keys: vec![KEY_NAME.into()], rate_limit, leaf_quota };
    fixture.run_admin(ADMIN_TOKEN, AdminRequest::CreateTeam(spec)).unwrap();
    let request = AdminRequest::CreateToken {
        team: "camera".into(),
        token_hash: TEAM_TOKEN,
        expires_in_seconds: Some(60),
    };
    fixture.run_admin(ADMIN_TOKEN, request).unwrap();
    let signer = fixture.open_active_session(1);
    (fixture, signer)
}

fn create_team_request(request_id: &str) -> SignRequest {
    SignRequest { token_hash: TEAM_TOKEN, ..create_request(request_id) }
}

#[test]
fn answers_retries_past_every_limit_but_not_past_the_token() {
    let (mut fixture, signer) = create_team(Some(1), Some(2));
    assert_eq!(fixture.bind(signer, create_team_request("a")), Ok(0));
    assert_eq!(
        fixture.bind(signer, create_team_request("b")),
        Err(Refusal::TeamRateExceeded { rate_limit: 1 })
    );
    fixture.advance_time(1000);
    assert_eq!(fixture.bind(signer, create_team_request("b")), Ok(1));
    assert_eq!(
        fixture.bind(signer, create_team_request("c")),
        Err(Refusal::QuotaExceeded { leaf_quota: 2 })
    );
    fixture
        .run_admin(
            ADMIN_TOKEN,
            AdminRequest::SetKeyFrozen { name: KEY_NAME.into(), is_frozen: true },
        )
        .unwrap();
    assert_eq!(fixture.bind(signer, create_request("c")), Err(Refusal::KeyFrozen));
    assert_eq!(fixture.bind(signer, create_team_request("a")), Ok(0));

    fixture.advance_time(59_000);
    assert_eq!(fixture.bind(signer, create_team_request("a")), Err(Refusal::Unauthenticated));
    assert_eq!(fixture.get_status().spent, 2);
}

#[test]
fn scopes_request_ids_to_the_team() {
    let (mut fixture, signer) = create_team(None, None);
    assert_eq!(fixture.bind(signer, create_team_request("a")), Ok(0));
    assert_eq!(fixture.bind(signer, create_request("a")), Ok(1));
}

#[test]
fn refuses_changes_by_a_team() {
    let (mut fixture, _) = create_team(None, None);
    let request = AdminRequest::CreateToken {
        team: ADMIN_TEAM.into(),
        token_hash: TokenHash([3; 32]),
        expires_in_seconds: None,
    };
    assert!(matches!(fixture.run_admin(TEAM_TOKEN, request), Err(Refusal::Forbidden(_))));
}

#[test]
fn keeps_the_last_admin_token() {
    let mut fixture = Fixture::new("h5w8", None);
    let request =
        AdminRequest::RevokeToken { team: ADMIN_TEAM.into(), id: ADMIN_TOKEN.to_token_id() };
    assert!(matches!(fixture.run_admin(ADMIN_TOKEN, request), Err(Refusal::InvalidRequest(_))));
}

#[test]
fn refuses_the_secret_of_an_existing_revoked_or_replaced_token() {
    let (mut fixture, _) = create_team(None, None);
    let new_admin_token = TokenHash([3; 32]);
    fixture.state.teams.replace_admin_tokens(new_admin_token, fixture.wall_time_ms);
    let assert_refused = |fixture: &mut Fixture, token_hash| {
        let team = ADMIN_TEAM.into();
        let request = AdminRequest::CreateToken { team, token_hash, expires_in_seconds: None };
        let result = fixture.run_admin(new_admin_token, request);
        assert!(matches!(result, Err(Refusal::AlreadyExists(_))), "{result:?}");
    };
    assert_refused(&mut fixture, TEAM_TOKEN);
    let team = fixture.state.teams.get_token_status(&TEAM_TOKEN).team;
    let request = AdminRequest::RevokeToken { team, id: TEAM_TOKEN.to_token_id() };
    fixture.run_admin(new_admin_token, request).unwrap();
    assert_refused(&mut fixture, TEAM_TOKEN);
    assert_refused(&mut fixture, ADMIN_TOKEN);
}

#[test]
fn ignores_a_late_copy_of_an_operation() {
    let (mut fixture, signer) = create_team(None, None);
    let set_frozen = |is_frozen| AdminRequest::SetKeyFrozen { name: KEY_NAME.into(), is_frozen };
    let freeze = SignerCommand::Admin {
        operation_id: u128::MAX,
        token_hash: ADMIN_TOKEN,
        request: set_frozen(true),
    };
    fixture.submit(None, freeze.clone());
    fixture.run_admin(ADMIN_TOKEN, set_frozen(false)).unwrap();
    assert!(matches!(fixture.submit(None, freeze), Outcome::Admin { result: Ok(_), .. }));
    assert_eq!(fixture.bind(signer, create_request("a")), Ok(0));
}
