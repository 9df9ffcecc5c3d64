//! Every replica refuses a decision that gets around a key's approvals or its retirement (D1).

use std::sync::Arc;

use leafsign_protocol::admin::TokenRole;
use leafsign_protocol::admin::approvals::{ApprovalId, ApprovalState};
use leafsign_protocol::login::LoginRule;
use leafsign_protocol::operator::OperatorId;
use leafsign_protocol::people::Person;
use leafsign_protocol::{MessageDigest, TeamId, TokenHash};

use super::fixture::*;
use crate::state::approvals::MAX_TEAM_APPROVAL_COUNT;
use crate::state::*;

const QUORUM: Quorum = Quorum { count: 2, approver_team: Some(ADMIN_TEAM_ID) };
const LIFETIME_MS: u64 = 100_000;
const ALICE: TokenHash = TokenHash([0xa0; 32]);
const ALICE_AGAIN: TokenHash = TokenHash([0xa1; 32]);
const BOB: TokenHash = TokenHash([0xb0; 32]);

fn create_control(token_hash: TokenHash, event: ControlEvent) -> [Decision; 1] {
    let (credential_id, event) = (Some(token_hash.to_credential_id()), AdminEvent::Control(event));
    let change = Change { operation_id: 9, credential_id, event, description: "change".into() };
    [Decision::Change(Box::new(change))]
}

fn create_approver(token_hash: TokenHash, name: &str) -> TokenCreation {
    TokenCreation {
        token_hash,
        team_id: ADMIN_TEAM_ID,
        expires_at_ms: None,
        role: TokenRole::Approver,
        login: Some(TokenLogin::from_certificate(OperatorId::default())),
        profile: TokenProfile { label: None, owner: Person::from_name(name).ok() },
    }
}

fn create_messages(texts: &[&str]) -> Subject {
    let messages =
        texts.iter().map(|text| (MessageDigest::from_message(text.as_bytes()), String::new()));
    Subject::Messages { key_index: KEY, messages: messages.collect() }
}

impl Fixture {
    /// The key has a lease of 100 leaves, and needs two approvals.
    fn with_quorum() -> Self {
        let mut fixture = Self::with_lease(100);
        fixture.apply_valid([Decision::RaiseVersion { cluster_version: 5 }]);
        fixture.require_approvals();
        fixture
    }

    fn require_approvals(&mut self) {
        let approvers = [(ALICE, "alice"), (ALICE_AGAIN, "Alice"), (BOB, "bob")];
        self.apply_valid(
            approvers.map(|(hash, name)| create_change(create_approver(hash, name).into_event())),
        );
        self.apply_valid(create_control(
            ADMIN_TOKEN,
            ControlEvent::SetQuorum { key_index: KEY, quorum: Some(QUORUM) },
        ));
    }

    fn create_request(&self, subject: Subject) -> (ApprovalId, [Decision; 1]) {
        let request = ApprovalRequest {
            id: ApprovalId((self.entries.len() as u128).to_be_bytes()),
            team_id: ADMIN_TEAM_ID,
            subject,
            quorum: QUORUM,
            requester: self.state.create_requester(self.state.tokens.get(&ADMIN_TOKEN).unwrap()),
            reason: "reason".into(),
            created_at: self.state.get_approval_time(),
            lifetime_ms: LIFETIME_MS,
        };
        (request.id, create_control(ADMIN_TOKEN, ControlEvent::RequestApproval(Arc::new(request))))
    }

    fn request_approval(&mut self, subject: Subject, voters: &[TokenHash]) -> ApprovalId {
        let (id, decisions) = self.create_request(subject);
        self.apply_valid(decisions);
        voters.iter().for_each(|voter| {
            _ = self.apply_valid(create_control(*voter, ControlEvent::Approve(id)))
        });
        id
    }

    /// Binds `message` under a new request ID, and returns whether the state has accepted that.
    fn try_binding(&mut self, team_id: TeamId, message: &str) -> bool {
        let leaves = &self.get_key().leaves;
        let leaf = leaves.spent + leaves.skipped_by_refusal;
        let message_digest = MessageDigest::from_message(message.as_bytes());
        let item = SignItem {
            team_id,
            message_digest,
            ..create_item(&leaf.to_string(), Verdict::Bind(leaf))
        };
        self.sign(vec![item])[0].is_ok()
    }

    /// Applies every kind of [`ControlEvent`], for the golden log.
    pub(super) fn apply_each_control_event(&mut self) {
        let change = TeamChange::default();
        self.apply_valid([create_change(AdminEvent::CreateTeam {
            name: "deleted".into(),
            change,
        })]);
        let team_id = self.state.teams.find_team("deleted").unwrap();
        let claims = [("ref".into(), "refs/tags/*".into())].into();
        let rule = LoginRule {
            name: "cached".into(),
            team: "deleted".into(),
            issuer: "https://ci.example".into(),
            audience: "leafsign".into(),
            claims: [("sub".into(), "job".into())].into(),
            role: None,
        };
        let cache_login = |byte| {
            ControlEvent::CacheLogin(Box::new(CachedLogin {
                token_hash: TokenHash([byte; 32]),
                team_id,
                created_at_ms: 0,
                expires_at_ms: 1 << 50,
                login: TokenLogin { rule_name: "cached".into(), ..TokenLogin::default() },
                capacity: 1,
                salt: Some(7),
            }))
        };
        let admin =
            TokenCreation { role: TokenRole::Admin, ..create_approver(ADMIN_TOKEN, "carol") };
        self.apply_valid([
            Decision::RemoveTokens { token_hashes: vec![ADMIN_TOKEN] },
            create_change(admin.into_event()),
            create_change(AdminEvent::SetLoginRule(rule)),
        ]);
        for event in [
            cache_login(0xc0),
            cache_login(0xc1),
            ControlEvent::RevokeEvictedLogin { team_id, credential_id: 7 },
            ControlEvent::SetGrantClaims { team_id, key_index: KEY, claims },
            ControlEvent::ScheduleRetirement { key_index: KEY, delay_seconds: 1000 },
            ControlEvent::CancelRetirement(KEY),
            ControlEvent::DeleteTeam(team_id),
        ] {
            self.apply_valid(create_control(ADMIN_TOKEN, event));
        }
        self.require_approvals();
        let id = self.request_approval(create_messages(&["a", "b"]), &[ALICE]);
        let successor = Box::new(create_approver(TokenHash([0xa2; 32]), "alice"));
        self.apply_valid(create_control(ALICE, ControlEvent::CreateSuccessor(successor)));
        self.apply_valid(create_control(BOB, ControlEvent::Reject(id)));
        let events = vec![AdminEvent::Control(ControlEvent::ScheduleRetirement {
            key_index: KEY,
            delay_seconds: 1,
        })];
        let subject =
            Subject::Change { hash: self.state.hash_change(&events), description: "retire".into() };
        let (id, unbound_request) = self.create_request(subject);
        let Decision::Change(change) = &unbound_request[0] else { unreachable!() };
        let AdminEvent::Control(ControlEvent::RequestApproval(request)) = change.event.clone()
        else {
            unreachable!()
        };
        self.assert_refused(unbound_request);
        let event = ControlEvent::RequestChangeApproval { request, events: events.clone().into() };
        self.apply_valid(create_control(ADMIN_TOKEN, event));
        for voter in [ALICE, BOB] {
            self.apply_valid(create_control(voter, ControlEvent::Approve(id)));
        }
        self.apply_valid(create_control(ADMIN_TOKEN, ControlEvent::ApplyApproved(events)));
        self.advance_time(1000);
        self.apply_valid(create_control(ADMIN_TOKEN, ControlEvent::Retire(KEY)));
    }
}

#[test]
fn binds_each_message_once_after_two_people_have_approved_it() {
    let mut fixture = Fixture::with_quorum();
    let change = TeamChange::default();
    fixture.apply_valid([create_change(AdminEvent::CreateTeam { name: "other".into(), change })]);
    assert!(!fixture.try_binding(ADMIN_TEAM_ID, "a"));
    let id = fixture.request_approval(create_messages(&["a", "b", "b"]), &[ALICE]);
    for voter in [ALICE, ALICE_AGAIN, ADMIN_TOKEN, TokenHash([9; 32])] {
        fixture.assert_refused(create_control(voter, ControlEvent::Approve(id)));
    }
    assert!(!fixture.try_binding(ADMIN_TEAM_ID, "a"));
    fixture.apply_valid(create_control(BOB, ControlEvent::Approve(id)));
    assert!(!fixture.try_binding(TeamId(1), "a"));
    let results =
        ["c", "a", "a", "b", "b", "b"].map(|message| fixture.try_binding(ADMIN_TEAM_ID, message));
    assert_eq!(results, [false, true, false, true, true, false]);
}

#[test]
fn an_approval_ends_by_expiry_by_rejection_and_by_a_stricter_quorum() {
    let end_approvals: [fn(&mut Fixture, ApprovalId); 4] = [
        |fixture, _| fixture.advance_time(LIFETIME_MS),
        |fixture, _| {
            fixture.advance_time(LIFETIME_MS);
            fixture.wall_time_ms -= LIFETIME_MS;
        },
        |fixture, id| _ = fixture.apply_valid(create_control(ALICE, ControlEvent::Reject(id))),
        |fixture, _| {
            let quorum = Some(Quorum { count: 3, ..QUORUM });
            fixture.apply_valid(create_control(
                ADMIN_TOKEN,
                ControlEvent::SetQuorum { key_index: KEY, quorum },
            ));
        },
    ];
    for end_approval in end_approvals {
        let mut fixture = Fixture::with_quorum();
        let id = fixture.request_approval(create_messages(&["a", "b"]), &[ALICE, BOB]);
        assert!(fixture.try_binding(ADMIN_TEAM_ID, "a"));
        end_approval(&mut fixture, id);
        assert!(!fixture.try_binding(ADMIN_TEAM_ID, "b"));
    }
}

#[test]
fn applies_a_weakening_change_only_with_its_own_approval() {
    let mut fixture = Fixture::with_quorum();
    fixture
        .apply_valid([create_change(AdminEvent::SetKeyFrozen { key_index: KEY, is_frozen: true })]);
    let grant = TeamChange { granted_keys: vec![KEY], ..TeamChange::default() };
    let events = [
        AdminEvent::SetKeyFrozen { key_index: KEY, is_frozen: false },
        AdminEvent::CreateTeam { name: "new".into(), change: grant },
        AdminEvent::Control(ControlEvent::SetQuorum { key_index: KEY, quorum: None }),
    ];
    for (index, event) in events.iter().enumerate() {
        let wrap = |event: &AdminEvent| {
            create_control(ADMIN_TOKEN, ControlEvent::ApplyApproved(vec![event.clone()]))
        };
        let hash = fixture.state.hash_change(std::slice::from_ref(event));
        let id = fixture
            .request_approval(Subject::Change { hash, description: String::new() }, &[ALICE]);
        fixture.assert_refused(wrap(event));
        fixture.apply_valid(create_control(BOB, ControlEvent::Approve(id)));
        fixture.assert_refused([create_change(event.clone())]);
        events[index + 1..].iter().for_each(|other| fixture.assert_refused(wrap(other)));
        fixture.apply_valid(wrap(event));
        let approval = fixture.state.controls.approvals.find_approval(id).unwrap();
        assert_eq!(approval.get_state(fixture.state.get_approval_time()), ApprovalState::Used);
    }
}

#[test]
fn refuses_an_approver_from_no_rule_and_a_vote_of_the_requester() {
    let mut fixture = Fixture::with_quorum();
    let forged = TokenCreation { login: None, ..create_approver(TokenHash([7; 32]), "mallory") };
    fixture.assert_refused([create_change(forged.into_event())]);
    let admin = TokenCreation { role: TokenRole::Admin, ..create_approver(ADMIN_TOKEN, "bob") };
    fixture.apply_valid([
        Decision::RemoveTokens { token_hashes: vec![ADMIN_TOKEN] },
        create_change(admin.into_event()),
    ]);
    let id = fixture.request_approval(create_messages(&["a"]), &[ALICE]);
    fixture.assert_refused(create_control(BOB, ControlEvent::Approve(id)));
}

#[test]
fn a_new_approval_displaces_only_an_ended_one() {
    let mut fixture = Fixture::with_quorum();
    let ids = Vec::from_iter(
        (0..MAX_TEAM_APPROVAL_COUNT)
            .map(|_| fixture.request_approval(create_messages(&["a"]), &[])),
    );
    fixture.assert_refused(fixture.create_request(create_messages(&["b"])).1);
    fixture.apply_valid(create_control(ALICE, ControlEvent::Reject(ids[5])));
    fixture.request_approval(create_messages(&["b"]), &[]);
    let approvals = &fixture.state.controls.approvals;
    assert_eq!(
        Vec::from_iter(ids.iter().filter(|id| approvals.find_approval(**id).is_none())),
        [&ids[5]]
    );
    assert_eq!(approvals.list_approvals(None).count(), MAX_TEAM_APPROVAL_COUNT);
}

#[test]
fn retires_a_key_only_after_the_waiting_period_and_for_good() {
    let mut fixture = Fixture::with_lease(100);
    let schedule = create_control(
        ADMIN_TOKEN,
        ControlEvent::ScheduleRetirement { key_index: KEY, delay_seconds: 60 },
    );
    fixture.assert_refused(schedule.clone());
    fixture.apply_valid([Decision::RaiseVersion { cluster_version: 5 }]);
    fixture.apply_valid(schedule);
    fixture.wall_time_ms += 86_400_000;
    fixture.assert_refused(create_control(ADMIN_TOKEN, ControlEvent::Retire(KEY)));
    fixture.advance_time(60_000);
    fixture.assert_refused(create_control(ADMIN_TOKEN, ControlEvent::CancelRetirement(KEY)));
    fixture.apply_valid(create_control(ADMIN_TOKEN, ControlEvent::Retire(KEY)));
    fixture.assert_refused([create_change(AdminEvent::SetKeyFrozen {
        key_index: KEY,
        is_frozen: false,
    })]);
    assert!(!fixture.try_binding(ADMIN_TEAM_ID, "a"));
}

#[test]
fn a_checkpoint_keeps_the_owners_and_the_votes() {
    let mut fixture = Fixture::with_quorum();
    let id = fixture.request_approval(create_messages(&["a"]), &[ALICE]);
    fixture.state = LedgerState::decode(&fixture.state.encode(), CLUSTER_VERSION).unwrap();
    fixture.assert_refused(create_control(ALICE_AGAIN, ControlEvent::Approve(id)));
    fixture.apply_valid(create_control(BOB, ControlEvent::Approve(id)));
    assert!(fixture.try_binding(ADMIN_TEAM_ID, "a"));
}

#[test]
fn search_for_a_message_does_not_visit_every_approved_one() {
    let measure_search = |message_count: usize| {
        let mut fixture = Fixture::with_quorum();
        let texts = Vec::from_iter((0..message_count).map(|index| index.to_string()));
        let subject = create_messages(&Vec::from_iter(texts.iter().map(String::as_str)));
        fixture.request_approval(subject, &[ALICE, BOB]);
        let item = SignItem { team_id: ADMIN_TEAM_ID, ..create_item("id", Verdict::Bind(0)) };
        // The shortest of many runs is one that the scheduler has not interrupted.
        let measure_run = |_| {
            let start = std::time::Instant::now();
            (0..20).for_each(|_| assert!(fixture.state.check_controls(&item, false).is_err()));
            start.elapsed()
        };
        (0..200).map(measure_run).min().unwrap()
    };
    let (few_duration, many_duration) = (measure_search(300), measure_search(30_000));
    assert!(many_duration < 10 * few_duration, "{many_duration:?} and {few_duration:?}");
}
