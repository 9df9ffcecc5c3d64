//! An approval allows only what its approvers have seen, and one that has ended stays so.

use leafsign_protocol::admin::approvals::{ApprovalId, ApprovalSpec, ApprovalState, MessageSpec};
use leafsign_protocol::admin::{KeyUpdate, TeamUpdate, TokenRole};
use leafsign_protocol::login::{Login, LoginRule};
use leafsign_protocol::operator::{
    AdminTokenChange, CertificateId, OperatorId, RevokedCertificates,
};

use super::*;
use crate::state::tests::fixture::create_change;
use crate::state::{AdminEvent, Approval, Subject};

const ISSUER: &str = "https://people.example";
const HOUR_MS: u64 = 3_600_000;
/// The approvers of the rule `staff`.
const STAFF: [&str; 3] = ["ann", "bob", "cy"];

impl Harness {
    /// The key `firmware` requires two approvals of the team `security`, and the key `rom` none.
    fn with_approvers(cluster_version: u32) -> Self {
        let mut applied = Fixture::new("h10w8", 1);
        applied.certify_trees(applied.get_key().leaves.capacity);
        applied.apply_valid([Decision::RaiseVersion { cluster_version }]);
        let mut key = applied.get_key().clone();
        (key.identity.id, key.identity.name) = (KeyId(99), "rom".into());
        applied.state.add_key(key);
        let mut harness = Self::from_fixture(applied, Policy::default());
        for (name, keys) in [("security", vec![]), ("camera", vec!["firmware".into()])] {
            let spec = TeamSpec { name: name.into(), keys, ..TeamSpec::default() };
            harness.run_admin(ADMIN_TOKEN, AdminRequest::CreateTeam(spec)).unwrap();
        }
        for group in ["staff", "contractors"] {
            harness.run_admin(ADMIN_TOKEN, create_approver_rule(group)).unwrap();
        }
        harness.run_admin(ADMIN_TOKEN, require_approvals("firmware", 2)).unwrap();
        harness
    }

    fn log_in_person(&mut self, name: &str, group: &str) -> TokenHash {
        let token_hash = TokenHash::from_token(&self.applied.entries.len().to_string());
        let claims = [("iss", ISSUER), ("sub", name), ("email", name), ("groups", group)];
        let (audiences, claims) = (vec!["leafsign".into()], claims.into_iter().collect());
        let login = Login { audiences, claims, team: None, token_hash, role: None };
        self.run_admin(TokenHash::default(), AdminRequest::LogIn(login)).unwrap();
        token_hash
    }

    fn issue_approver(&mut self, name: &str, certificate: OperatorId) -> TokenHash {
        let token_hash = TokenHash::from_token(name);
        let change = AdminTokenChange::CreateProfiled {
            token_hash,
            role: TokenRole::Approver,
            expires_in_seconds: None,
            label: None,
            owner: Some(name.into()),
        };
        let id = FIRST_OPERATION_ID + self.applied.entries.len() as u128;
        let entry = &mut self.leader.entry;
        tokens::decide_admin_token_change(entry, ORIGIN, id, change, Some(certificate));
        self.commit();
        token_hash
    }

    fn cast_votes(&mut self, id: ApprovalId, names: &[&str]) {
        for name in names {
            let token_hash = self.log_in_person(name, "staff");
            self.run_admin(token_hash, AdminRequest::Approve(id)).unwrap();
        }
    }

    #[track_caller]
    fn request_change(&mut self, request: &AdminRequest) -> ApprovalId {
        match self.run_admin(ADMIN_TOKEN, request.clone()) {
            Err(Refusal::ChangeApprovalPending(text)) => ApprovalId::parse(&text[9..41]).unwrap(),
            result => panic!("expected ChangeApprovalPending, got {result:?}"),
        }
    }

    #[track_caller]
    fn approve_change(&mut self, request: &AdminRequest) -> ApprovalId {
        let id = self.request_change(request);
        self.cast_votes(id, &STAFF);
        id
    }

    fn apply_approved_change(&mut self, request: AdminRequest) {
        self.approve_change(&request);
        self.run_admin(ADMIN_TOKEN, request).unwrap();
    }

    /// Requests an approval of the message that [`Harness::sign`] sends.
    fn request_message(&mut self) -> ApprovalId {
        let message = MessageSpec { digest: "00".repeat(32), name: String::new() };
        let spec =
            ApprovalSpec { key: "firmware".into(), messages: vec![message], ..Default::default() };
        self.run_admin(ADMIN_TOKEN, AdminRequest::RequestApproval(spec.clone())).unwrap();
        let state = &self.applied.state;
        let (token, subject) = (state.tokens.get(&ADMIN_TOKEN), state.create_subject(&spec));
        state.find_own_approval(token.unwrap(), &subject.unwrap(), None).unwrap().request.id
    }

    fn get_approval(&self, id: ApprovalId) -> &Approval {
        self.applied.state.controls.approvals.find_approval(id).unwrap()
    }

    fn get_approval_state(&self, id: ApprovalId) -> ApprovalState {
        self.get_approval(id).get_state(self.applied.state.get_approval_time())
    }

    #[track_caller]
    fn assert_void(&self, id: ApprovalId) {
        assert_eq!(self.get_approval_state(id), ApprovalState::Rejected);
        assert!(self.get_approval(id).rejected_by.as_ref().unwrap().contains("is void"));
    }

    /// Continues from a checkpoint of the applied state.
    fn reload_state(mut self) -> Self {
        let bytes = self.applied.state.encode();
        self.applied.state = LedgerState::decode(&bytes, crate::state::CLUSTER_VERSION).unwrap();
        self.applied.wall_time_ms = self.leader.entry.get_now().wall_time_ms;
        Self::from_fixture(self.applied, Policy::default())
    }
}

fn create_rule(name: &str, team: &str, claim: &str, role: Option<TokenRole>) -> AdminRequest {
    let value = if role.is_some() { name.into() } else { format!("acme/{name}") };
    AdminRequest::CreateLoginRule(LoginRule {
        name: name.into(),
        team: team.into(),
        issuer: ISSUER.into(),
        audience: "leafsign".into(),
        claims: [(claim.into(), value)].into(),
        role,
    })
}

fn create_approver_rule(group: &str) -> AdminRequest {
    create_rule(group, "security", "groups", Some(TokenRole::Approver))
}

fn require_approvals(key_name: &str, count: u32) -> AdminRequest {
    let approver_team = (count > 0).then(|| "security".into());
    let update = KeyUpdate { required_approvals: Some(count), approver_team, ..Default::default() };
    AdminRequest::UpdateKey { name: key_name.into(), update }
}

fn update_grant(key_name: &str, is_granted: bool) -> AdminRequest {
    let mut update = TeamUpdate::default();
    let key_names = if is_granted { &mut update.grant_keys } else { &mut update.revoke_keys };
    key_names.push(key_name.into());
    AdminRequest::UpdateTeam { name: "camera".into(), update }
}

fn revoke_token(team: &str, token_hash: TokenHash) -> AdminRequest {
    AdminRequest::RevokeToken { team: team.into(), id: token_hash.to_token_id() }
}

#[test]
fn approval_of_a_rule_does_not_cover_a_key_that_requires_approvals_later() {
    let admin_rule = create_rule("admins", ADMIN_TEAM, "groups", Some(TokenRole::Admin));
    for rule in [create_approver_rule("invented"), admin_rule] {
        let mut harness = Harness::with_approvers(6);
        let id = harness.approve_change(&rule);
        harness = harness.reload_state();
        harness.run_admin(ADMIN_TOKEN, require_approvals("rom", 2)).unwrap();
        harness.assert_void(id);
        let new_id = harness.request_change(&rule);
        let Subject::Change { description, .. } = &harness.get_approval(new_id).request.subject
        else {
            panic!("approval {new_id} is of messages")
        };
        assert!(description.contains("affects the keys [firmware, rom]"), "{description}");
    }
}

#[test]
fn approval_of_a_rule_does_not_cover_a_later_grant_and_stays_void_without_it() {
    let mut harness = Harness::with_approvers(6);
    harness.run_admin(ADMIN_TOKEN, require_approvals("rom", 2)).unwrap();
    let rule = create_rule("jobs", "camera", "repository", None);
    let id = harness.approve_change(&rule);
    harness.apply_approved_change(update_grant("rom", true));
    assert_ne!(harness.request_change(&rule), id);
    harness.run_admin(ADMIN_TOKEN, update_grant("rom", false)).unwrap();
    assert_ne!(harness.request_change(&rule), id);
    harness.assert_void(id);
}

#[test]
fn approval_of_a_grant_stays_void_after_the_deletion_of_an_unlisted_rule() {
    let mut harness = Harness::with_approvers(6);
    harness.run_admin(ADMIN_TOKEN, update_grant("firmware", false)).unwrap();
    let id = harness.approve_change(&update_grant("firmware", true));
    harness.run_admin(ADMIN_TOKEN, create_rule("jobs", "camera", "repository", None)).unwrap();
    harness.assert_void(id);
    harness.run_admin(ADMIN_TOKEN, AdminRequest::DeleteLoginRule { name: "jobs".into() }).unwrap();
    assert_ne!(harness.request_change(&update_grant("firmware", true)), id);
}

#[test]
fn spare_approval_of_an_unfreeze_does_not_undo_a_later_freeze() {
    let mut harness = Harness::with_approvers(6);
    harness.run_admin(ADMIN_TOKEN, create_freeze_request(true)).unwrap();
    let admin_rule = create_rule("admins", ADMIN_TEAM, "groups", Some(TokenRole::Admin));
    harness.apply_approved_change(admin_rule);
    let other_admin = harness.log_in_person("dee", "admins");
    let Err(Refusal::ChangeApprovalPending(text)) =
        harness.run_admin(other_admin, create_freeze_request(false))
    else {
        panic!("the unfreeze needs no approval")
    };
    harness.approve_change(&create_freeze_request(false));
    harness.cast_votes(ApprovalId::parse(&text[9..41]).unwrap(), &STAFF);
    harness.run_admin(ADMIN_TOKEN, create_freeze_request(false)).unwrap();
    harness.run_admin(ADMIN_TOKEN, create_freeze_request(true)).unwrap();
    harness.request_change(&create_freeze_request(false));
}

#[test]
fn unrelated_changes_void_no_approval() {
    let mut harness = Harness::with_approvers(6);
    let rule = create_rule("jobs", "camera", "repository", None);
    let (change_id, message_id) = (harness.approve_change(&rule), harness.request_message());
    harness.cast_votes(message_id, &STAFF);
    harness.run_admin(ADMIN_TOKEN, require_approvals("rom", 3)).unwrap();
    harness.apply_approved_change(create_approver_rule("others"));
    let deletion = AdminRequest::DeleteLoginRule { name: "contractors".into() };
    harness.run_admin(ADMIN_TOKEN, deletion).unwrap();
    assert_eq!(harness.get_approval_state(change_id), ApprovalState::Approved);
    assert_eq!(harness.run_admin(ADMIN_TOKEN, rule), Ok(()));
    assert!(harness.sign(ADMIN_TOKEN, 1).is_ok());
}

#[test]
fn approvals_that_a_higher_count_has_voided_stay_void() {
    let mut harness = Harness::with_approvers(6);
    let (removal, message_id) = (require_approvals("firmware", 0), harness.request_message());
    let change_id = harness.approve_change(&removal);
    harness.cast_votes(message_id, &STAFF);
    harness.run_admin(ADMIN_TOKEN, require_approvals("firmware", 3)).unwrap();
    [change_id, message_id].into_iter().for_each(|id| harness.assert_void(id));
    harness.apply_approved_change(require_approvals("firmware", 2));
    assert_eq!(harness.sign(ADMIN_TOKEN, 1), Err(Refusal::ApprovalPending));
    assert_ne!(harness.request_change(&removal), change_id);
}

#[test]
fn approval_that_has_expired_stays_expired_after_the_correction_of_a_clock() {
    let mut harness = Harness::with_approvers(6);
    let id = harness.request_message();
    harness.cast_votes(id, &STAFF);
    let correct_now = harness.leader.entry.get_now();
    for wall_time_ms in [correct_now.wall_time_ms + 25 * HOUR_MS, correct_now.wall_time_ms] {
        harness.leader.set_time(Now { wall_time_ms, ..correct_now });
        assert_eq!(harness.sign(ADMIN_TOKEN, 1), Err(Refusal::ApprovalPending));
        assert_eq!(harness.get_approval_state(id), ApprovalState::Expired);
    }
    assert_eq!(harness.reload_state().get_approval_state(id), ApprovalState::Expired);
}

/// Returns the state of an approval after `end_access` has run for the first of its two voters.
fn get_state_after(end_access: impl Fn(&mut Harness, TokenHash)) -> ApprovalState {
    let mut harness = Harness::with_approvers(6);
    let (id, voter) = (harness.request_message(), harness.log_in_person("mal", "contractors"));
    harness.run_admin(voter, AdminRequest::Approve(id)).unwrap();
    harness.cast_votes(id, &["ann"]);
    harness = harness.reload_state();
    end_access(&mut harness, voter);
    let state = harness.get_approval_state(id);
    assert_eq!(harness.sign(ADMIN_TOKEN, 1).is_ok(), state == ApprovalState::Approved);
    state
}

fn remove_tokens_after_hours(harness: &mut Harness) {
    harness.advance_time(3 * HOUR_MS);
    harness.leader.entry.open_batch();
    maintenance::remove_expired_tokens(&mut harness.leader.entry);
    harness.commit();
}

#[test]
fn vote_outlasts_a_logout_and_an_expiry_but_no_revocation_and_no_deletion_of_its_rule() {
    let preparations: [fn(&mut Harness, TokenHash); 3] = [
        |_, _| {},
        |harness, voter| harness.run_admin(voter, AdminRequest::RevokeOwnToken).unwrap(),
        |harness, _| remove_tokens_after_hours(harness),
    ];
    for prepare in preparations {
        assert_eq!(get_state_after(prepare), ApprovalState::Approved);
        for deletes_rule in [false, true] {
            let state = get_state_after(|harness, voter| {
                prepare(harness, voter);
                let request = match deletes_rule {
                    true => AdminRequest::DeleteLoginRule { name: "contractors".into() },
                    false => revoke_token("security", voter),
                };
                harness.run_admin(ADMIN_TOKEN, request).unwrap();
            });
            assert_eq!(state, ApprovalState::Pending);
        }
    }
}

#[test]
fn vote_of_an_operator_s_approver_ends_with_its_successor_and_with_the_certificate() {
    for revokes_certificate in [false, true] {
        let mut harness = Harness::with_approvers(6);
        let id = CertificateId { series: 1, serial_number: "0b".into() };
        let voter = harness.issue_approver("mal", OperatorId { id, issue_time_ms: 0 });
        let (id, token_hash) = (harness.request_message(), TokenHash([7; 32]));
        harness.run_admin(voter, AdminRequest::Approve(id)).unwrap();
        harness.run_admin(voter, AdminRequest::RotateOwnToken { token_hash }).unwrap();
        assert_eq!(harness.get_approval(id).votes.len(), 1);
        if revokes_certificate {
            let revoked = RevokedCertificates { series: 2, ..Default::default() };
            harness.applied.apply_valid([create_change(AdminEvent::RevokeCertificates(revoked))]);
        } else {
            harness.run_admin(ADMIN_TOKEN, revoke_token(ADMIN_TEAM, token_hash)).unwrap();
        }
        assert!(harness.get_approval(id).votes.is_empty());
    }
}

#[test]
fn rise_to_version_6_voids_the_approvals_of_changes_and_keeps_those_of_messages() {
    let mut harness = Harness::with_approvers(5);
    let voided_id = harness.request_message();
    harness.run_admin(ADMIN_TOKEN, require_approvals("firmware", 3)).unwrap();
    let change_id = harness.approve_change(&create_approver_rule("invented"));
    let (message_id, voter) = (harness.request_message(), harness.log_in_person("mal", "staff"));
    harness.run_admin(voter, AdminRequest::Approve(message_id)).unwrap();
    harness.cast_votes(message_id, &STAFF);
    harness = harness.reload_state();
    harness.leader.entry.decide(Decision::RaiseVersion { cluster_version: 6 });
    harness.commit();
    [voided_id, change_id].into_iter().for_each(|id| harness.assert_void(id));
    assert_eq!(harness.get_approval_state(message_id), ApprovalState::Pending);
    harness.run_admin(voter, AdminRequest::Approve(message_id)).unwrap();
    harness.cast_votes(message_id, &STAFF);
    assert_eq!(harness.get_approval_state(message_id), ApprovalState::Approved);
    harness.run_admin(ADMIN_TOKEN, revoke_token("security", voter)).unwrap();
    assert_eq!(harness.get_approval_state(message_id), ApprovalState::Pending);
}

#[test]
fn rise_to_version_6_ends_each_vote_whose_token_is_revoked_or_removed() {
    let end_credential: [fn(&mut Harness, TokenHash); 4] = [
        |harness, voter| harness.run_admin(ADMIN_TOKEN, revoke_token("security", voter)).unwrap(),
        |harness, voter| harness.run_admin(voter, AdminRequest::RevokeOwnToken).unwrap(),
        |harness, voter| {
            harness.log_in_person("MAL", "staff");
            harness.run_admin(ADMIN_TOKEN, revoke_token("security", voter)).unwrap()
        },
        |harness, voter| {
            harness.leader.entry.decide(Decision::RemoveTokens { token_hashes: vec![voter] })
        },
    ];
    for end_credential in end_credential {
        let mut harness = Harness::with_approvers(5);
        harness.run_admin(ADMIN_TOKEN, require_approvals("firmware", 3)).unwrap();
        let (id, voter) = (harness.request_message(), harness.log_in_person("mal", "staff"));
        harness.run_admin(voter, AdminRequest::Approve(id)).unwrap();
        harness.cast_votes(id, &STAFF[..2]);
        assert_eq!(harness.get_approval_state(id), ApprovalState::Approved);
        end_credential(&mut harness, voter);
        harness.leader.entry.decide(Decision::RaiseVersion { cluster_version: 6 });
        harness.commit();
        assert_eq!(harness.get_approval_state(id), ApprovalState::Pending);
        harness.cast_votes(id, &STAFF[..2]);
        assert_eq!(harness.get_approval_state(id), ApprovalState::Pending);
        harness.cast_votes(id, &["another"]);
        assert_eq!(harness.get_approval_state(id), ApprovalState::Approved);
    }
}

#[test]
fn rise_to_version_6_ends_the_vote_of_a_removed_token_beside_a_second_one() {
    for deletes_rule in [false, true] {
        let mut harness = Harness::with_approvers(5);
        let (id, voter) = (harness.request_message(), harness.log_in_person("mal", "contractors"));
        harness.run_admin(voter, AdminRequest::Approve(id)).unwrap();
        harness.log_in_person("mal", "staff");
        harness.cast_votes(id, &STAFF[..1]);
        if deletes_rule {
            let request = AdminRequest::DeleteLoginRule { name: "contractors".into() };
            harness.run_admin(ADMIN_TOKEN, request).unwrap();
        } else {
            harness.run_admin(ADMIN_TOKEN, revoke_token("security", voter)).unwrap();
            harness.leader.entry.decide(Decision::RemoveTokens { token_hashes: vec![voter] });
        }
        harness.leader.entry.decide(Decision::RaiseVersion { cluster_version: 6 });
        harness.commit();
        harness.cast_votes(id, &STAFF[..1]);
        assert_eq!(harness.get_approval_state(id), ApprovalState::Pending);
        assert_eq!(harness.sign(ADMIN_TOKEN, 1), Err(Refusal::ApprovalPending));
    }
}

#[test]
fn retired_key_needs_no_approvals_and_voids_its_open_ones() {
    let mut harness = Harness::with_approvers(6);
    let id = harness.request_message();
    harness.apply_approved_change(AdminRequest::RetireKey {
        name: "firmware".into(),
        after_seconds: 1,
    });
    harness.advance_time(1000);
    let event = AdminEvent::Control(crate::state::ControlEvent::Retire(KEY));
    harness.leader.entry.decide_change(1, None, (event, String::new()));
    harness.commit();
    harness.assert_void(id);
    harness.run_admin(ADMIN_TOKEN, AdminRequest::DeleteTeam { name: "security".into() }).unwrap();
    let rule = create_rule("admins", ADMIN_TEAM, "groups", Some(TokenRole::Admin));
    assert_eq!(harness.run_admin(ADMIN_TOKEN, rule), Ok(()));
}

#[test]
fn higher_count_needs_no_approval_while_only_the_operator_s_approvers_count() {
    let mut harness = Harness::with_approvers(6);
    let key_index = harness.applied.state.find_key("rom").unwrap();
    let quorum = crate::state::Quorum { count: 2, approver_team: None };
    let event = crate::state::ControlEvent::SetQuorum { key_index, quorum: Some(quorum) };
    harness.leader.entry.decide_change(1, None, (AdminEvent::Control(event), String::new()));
    harness.commit();
    let update = KeyUpdate { required_approvals: Some(3), ..KeyUpdate::default() };
    harness.run_admin(ADMIN_TOKEN, AdminRequest::UpdateKey { name: "rom".into(), update }).unwrap();
    let expected = crate::state::Quorum { count: 3, ..quorum };
    assert_eq!(harness.applied.state.get_key(key_index).find_quorum(), Some(expected));
}
