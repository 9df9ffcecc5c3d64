//! Neither a team's logins nor its approval requests take an unbounded share of the ledger.

use super::*;
use crate::replica::leader::maintenance::sweep_ended_tokens;
use crate::state::{Token, TokenLogin};

const LOGIN_COUNT: usize = 10_000;

impl Harness {
    /// Adds logins of the team `camera`, which alternate between `rule_names`.
    fn add_logins(mut self, rule_names: &[&str]) -> (Self, Vec<TokenHash>) {
        let team_id = self.applied.state.teams.find_team("camera").unwrap();
        let token_hashes =
            Vec::from_iter((0..LOGIN_COUNT).map(|it| TokenHash::from_token(&format!("old {it}"))));
        for (token_hash, name) in token_hashes.iter().zip(rule_names.iter().cycle()) {
            let login = TokenLogin { rule_name: (*name).into(), ..TokenLogin::default() };
            let token =
                Token { login: Some(login.into()), ..Token::new(token_hash, team_id, 0, None) };
            self.applied.state.tokens.insert(*token_hash, token);
        }
        (Self::from_fixture(self.applied, Policy::default()), token_hashes)
    }

    /// Also passes the state through its encoding, as a restart does.
    fn list_valid_tokens(&self, token_hashes: &[TokenHash]) -> Vec<TokenHash> {
        let state = LedgerState::decode(&self.applied.state.encode(), CLUSTER_VERSION).unwrap();
        token_hashes.iter().copied().filter(|it| state.find_valid_token(it).is_some()).collect()
    }

    fn count_logins(&self) -> usize {
        self.applied.state.tokens.count_all_logins()
    }

    fn finish_sweeps(&mut self) {
        while self.applied.state.tokens.find_unswept_team().is_some() {
            let login_count = self.count_logins();
            sweep_ended_tokens(&mut self.leader.entry);
            self.commit();
            assert!(login_count - self.count_logins() <= 256);
        }
    }

    fn delete_rule(&mut self, name: &str) {
        self.run_admin(ADMIN_TOKEN, AdminRequest::DeleteLoginRule { name: name.into() }).unwrap();
    }
}

#[test]
fn deletion_of_a_rule_removes_a_bounded_count_of_logins_per_step() {
    let (mut harness, token_hashes) = Harness::with_current_version().add_logins(&["rule", "kept"]);
    let kept_hashes = Vec::from_iter(token_hashes.iter().copied().skip(1).step_by(2));
    harness.delete_rule("rule");
    assert_eq!(harness.count_logins(), LOGIN_COUNT - 256);
    assert_eq!(harness.list_valid_tokens(&token_hashes), kept_hashes);
    let state = &harness.applied.state;
    let listed = state.tokens.list_for_team(state.teams.find_team("camera").unwrap(), None);
    assert_eq!(listed.filter(|(_, token)| token.is_login()).count(), kept_hashes.len());
    harness.finish_sweeps();
    assert_eq!(harness.count_logins(), kept_hashes.len());
    assert_eq!(harness.list_valid_tokens(&token_hashes), kept_hashes);
}

#[test]
fn new_rule_with_the_same_name_revives_no_login_and_keeps_its_own() {
    let (mut harness, mut token_hashes) = Harness::with_current_version().add_logins(&["rule"]);
    let mut new_hashes = Vec::new();
    for _ in 0..2 {
        harness.delete_rule("rule");
        harness.add_rule("rule", "camera", None, &[("repository", "acme/camera")]);
        new_hashes =
            Vec::from_iter((0..9).map(|_| harness.log_in_with("job", ("a", "b")).unwrap()));
        token_hashes.extend(&new_hashes);
        assert_eq!(harness.list_valid_tokens(&token_hashes), new_hashes);
    }
    harness.finish_sweeps();
    assert_eq!(harness.list_valid_tokens(&token_hashes), new_hashes);
}

#[test]
fn copy_of_a_cached_login_revives_no_token_during_or_after_the_sweep() {
    let mut harness = Harness::with_current_version();
    let login = harness.send_cached_login();
    harness.forget_recent_changes();
    // Its ID is above the first 256, so the deletion itself does not remove it.
    let (mut harness, _) = harness.add_logins(&["rule"]);
    harness.delete_rule("rule");
    let credential_id = LOGIN_TOKEN.to_credential_id();
    assert_eq!(harness.applied.state.tokens.list_with_id(credential_id).count(), 1);
    harness.add_rule("rule", "camera", None, &[("repository", "acme/camera")]);
    for _ in 0..2 {
        assert_eq!(harness.send_call(&login), Err(Refusal::OperationExpired));
        assert_eq!(harness.list_valid_tokens(&[LOGIN_TOKEN]), []);
        harness.finish_sweeps();
    }
}

#[test]
fn deletion_of_a_team_removes_a_bounded_count_of_tokens_per_step() {
    let (mut harness, mut token_hashes) = Harness::with_current_version().add_logins(&["rule"]);
    token_hashes.push(TEAM_TOKEN);
    harness.run_admin(ADMIN_TOKEN, AdminRequest::DeleteTeam { name: "camera".into() }).unwrap();
    assert!(harness.count_logins() >= LOGIN_COUNT - 256);
    assert_eq!(harness.list_valid_tokens(&token_hashes), []);
    harness.finish_sweeps();
    assert_eq!(harness.count_logins(), 0);
}

#[test]
fn approval_requests_of_a_team_have_a_budget_in_bytes() {
    let mut harness = Harness::with_current_version();
    let update = KeyUpdate { required_approvals: Some(1), ..KeyUpdate::default() };
    let request = AdminRequest::UpdateKey { name: "firmware".into(), update };
    harness.run_admin(ADMIN_TOKEN, request).unwrap();
    // Each audit record takes 1.6 MB.
    let request_approval = |harness: &mut Harness, token_hash, number: u8| {
        let message = MessageSpec { digest: hex::encode([number; 32]), name: "\x7f".repeat(256) };
        let messages = vec![message; 1000];
        let spec = ApprovalSpec { key: "firmware".into(), messages, ..ApprovalSpec::default() };
        harness.run_admin(token_hash, AdminRequest::RequestApproval(spec))
    };
    (0..4).for_each(|number| request_approval(&mut harness, ADMIN_TOKEN, number).unwrap());
    let refusal = request_approval(&mut harness, ADMIN_TOKEN, 4).unwrap_err();
    assert!(refusal.to_string().contains("repeat the request in"), "{refusal}");
    assert_eq!(request_approval(&mut harness, ADMIN_TOKEN, 2), Ok(()), "a repetition is free");
    assert_eq!(request_approval(&mut harness, TEAM_TOKEN, 4), Ok(()), "each team has a budget");
    harness.advance_time(300_000);
    assert_eq!(request_approval(&mut harness, ADMIN_TOKEN, 4), Ok(()));
    assert!(request_approval(&mut harness, ADMIN_TOKEN, 5).is_err());
}

#[test]
fn team_rotates_beyond_its_limit_of_tokens_and_keeps_the_rotations_of_30_days() {
    const DAY_MS: u64 = 86_400_000;
    let mut harness = Harness::with_current_version();
    let create_hash = |number: usize| TokenHash::from_token(&format!("token {number}"));
    let request = AdminRequest::CreateToken {
        team: "camera".into(),
        token_hash: create_hash(0),
        expires_in_seconds: None,
        role: None,
    };
    harness.run_admin(ADMIN_TOKEN, request).unwrap();
    let rotate = |harness: &mut Harness, number: usize| {
        let request = AdminRequest::RotateOwnToken { token_hash: create_hash(number + 1) };
        harness.run_admin(create_hash(number), request)
    };
    let pass_days = |harness: &mut Harness, day_count: u64| {
        harness.advance_time(day_count * DAY_MS);
        for _ in 0..100 {
            harness.leader.entry.open_batch();
            harness.leader.revoked_token_sweep.run_step(&mut harness.leader.entry);
            harness.commit();
        }
    };
    // The first token is old, and its holder rotates it until the limit.
    pass_days(&mut harness, 365);
    let count = (0..).take_while(|number| rotate(&mut harness, *number).is_ok()).count();
    assert_eq!(count, 9998);
    harness.run_admin(ADMIN_TOKEN, revoke_token("camera", TEAM_TOKEN)).unwrap();
    pass_days(&mut harness, 29);
    assert!(harness.applied.state.tokens.get(&TEAM_TOKEN).is_some(), "a revocation is lost");
    assert!(matches!(rotate(&mut harness, count), Err(Refusal::Forbidden(_))));
    let tokens = &harness.applied.state.tokens;
    assert!(tokens.find_last_successor(create_hash(0).to_credential_id()).is_some());

    pass_days(&mut harness, 2);
    assert_eq!(rotate(&mut harness, count), Ok(()));
    let state = &harness.applied.state;
    let team_id = state.teams.find_team("camera").unwrap();
    assert_eq!(state.tokens.count_tokens(team_id, TokenKind::Static), 5001);
    let token_hashes = Vec::from_iter((0..count + 2).map(create_hash));
    assert_eq!(harness.list_valid_tokens(&token_hashes), [create_hash(count + 1)]);
}
