//! No request makes an entry that a replica cannot log or apply.

use std::sync::Arc;

use leafsign_protocol::admin::{KeySpec, TeamUpdate, TokenRole};
use leafsign_protocol::audit::AuditRecord;
use leafsign_protocol::decode;
use leafsign_protocol::operator::{
    AdminTokenChange, CertificateId, OperatorId, RevokedCertificates,
};

use super::*;
use crate::replica::leader::revocations::STEP_TOKEN_COUNT;
use crate::replica::messages::Proposal;
use crate::state::limits::{MAX_DESCRIPTION_BYTES, MAX_KEY_COUNT};
use crate::state::tests::fixture::{create_change, create_key};
use crate::state::{ADMIN_TEAM_ID, AdminEvent, CeilingId, Seal};
use crate::storage::MAX_BLOB_LEN;

const OPERATOR_TOKEN: TokenHash = TokenHash([u8::MAX; 32]);
const MAX_STEP_BYTES: usize = (STEP_TOKEN_COUNT + 100) * size_of::<TokenHash>();

impl Harness {
    fn with_context<T>(&mut self, access: impl FnOnce(&mut Leader, &mut Context<'_>) -> T) -> T {
        let Self { leader, summary, .. } = self;
        with_context(summary, Policy::default(), |context| access(leader, context))
    }

    /// Returns the count of answers.
    fn run_request(&mut self, request: Request) -> usize {
        self.with_context(|leader, context| leader.decide_request(context, ORIGIN, request));
        self.commit_step()
    }

    fn run_revocation_step(&mut self, revoked: &Arc<RevokedCertificates>) -> usize {
        self.leader.revocations.run_step(&mut self.leader.entry, revoked);
        self.commit_step()
    }

    fn commit_step(&mut self) -> usize {
        let answer_count = self.commit().len();
        let byte_count = self.applied.entries.last().unwrap().bytes.len();
        assert!(byte_count < MAX_STEP_BYTES, "the entry has {byte_count} bytes");
        answer_count
    }

    fn count_admin_tokens(&self) -> usize {
        self.applied.state.tokens.list_for_team(ADMIN_TEAM_ID, None).count()
    }
}

fn create_admin_request(
    operation_id: u128,
    token_hash: TokenHash,
    request: AdminRequest,
) -> Request {
    create_signer_request(SignerCommand::Admin { operation_id, token_hash, request })
}

fn create_signer_request(command: SignerCommand) -> Request {
    let (command, certificate) = (Arc::new(command), CertificateId::default());
    Request::Signer { command, signer_index: u64::MAX, certificate }
}

fn create_harness(decisions: impl IntoIterator<Item = Decision>) -> Harness {
    let mut applied = Fixture::new("h5w8", 1);
    applied.apply_valid(decisions);
    Harness::from_fixture(applied, Policy::default())
}

/// [`OPERATOR_TOKEN`] is valid after a scan's first step, and has created three steps of tokens.
fn create_operator_tokens() -> Harness {
    let mut harness = create_harness([]);
    let (token_hash, role) = (OPERATOR_TOKEN, TokenRole::Admin);
    harness.run_request(Request::ChangeAdminTokens {
        operation_id: 1,
        change: AdminTokenChange::Create { token_hash, role, expires_in_seconds: None },
        certificate: OperatorId {
            id: CertificateId { series: 0, serial_number: "01".into() },
            issue_time_ms: 0,
        },
    });
    for index in 0..3 * STEP_TOKEN_COUNT {
        let request = create_token_request(ADMIN_TEAM, TokenHash::from_token(&index.to_string()));
        harness.run_admin(OPERATOR_TOKEN, request).unwrap();
    }
    harness
}

fn create_token_before_the_scan(harness: &mut Harness) {
    let (mut token_hash, token_count) = (TokenHash::default(), harness.count_admin_tokens());
    token_hash.0[4] = 5;
    assert!(
        token_hash.to_credential_id() < u64::MAX / 8,
        "the first step must have passed this ID"
    );
    let request = create_token_request(ADMIN_TEAM, token_hash);
    harness.run_request(create_admin_request(2, OPERATOR_TOKEN, request));
    assert_eq!(harness.count_admin_tokens(), token_count + 1);
}

#[test]
fn revokes_every_token_of_a_certificate_in_bounded_entries() {
    let mut harness = create_operator_tokens();
    let revoked = Arc::new(RevokedCertificates { series: 1, ..Default::default() });
    harness.run_revocation_step(&revoked);
    create_token_before_the_scan(&mut harness);
    (0..3).for_each(|_| _ = harness.run_revocation_step(&revoked));
    assert_eq!(harness.count_admin_tokens(), 1);
    assert!(harness.applied.state.authenticate_admin(&ADMIN_TOKEN).is_ok());
}

#[test]
fn new_leader_answers_no_request_before_every_token_of_a_certificate_is_revoked() {
    let mut harness = Harness::from_fixture(create_operator_tokens().applied, Policy::default());
    let revoked = Arc::new(RevokedCertificates { series: 1, ..Default::default() });
    let freeze = AdminRequest::SetKeyFrozen { name: "firmware".into(), is_frozen: true };
    // A barrier precedes each read.
    let requests = [Request::Barrier, create_admin_request(2, OPERATOR_TOKEN, freeze)];
    harness.with_context(|leader, context| {
        let context = &mut Context {
            raft: context.raft,
            stores: context.stores,
            proposal_queue: context.proposal_queue,
            actions: context.actions,
            revoked_certificates: &revoked,
            ..*context
        };
        let (mut vote, kept_count) = (leader.get_ballot(), context.raft.get_log().get_next_index());
        vote.term.number += 1;
        let members = (*context.summary.members).clone();
        context.raft.start_epoch_without_head(Duration::ZERO, vote, kept_count, members, &[]);
        for (counter, request) in (0..).zip(requests) {
            let proposal = Proposal { counter, timeout_ms: 1000, mark: None, request };
            context.proposal_queue.push(Duration::ZERO, ORIGIN.slot, proposal);
        }
        let queued_bytes = context.proposal_queue.get_byte_count();
        for _ in 0..3 {
            leader.start_round(context);
            assert!(leader.get_state().tokens.list_for_team(ADMIN_TEAM_ID, None).count() > 1);
            assert_eq!(context.proposal_queue.get_byte_count(), queued_bytes);
        }
        leader.start_round(context);
        assert_eq!(context.proposal_queue.get_byte_count(), 0);
        assert!(leader.unapplied.iter().all(|entry| entry.byte_count < MAX_STEP_BYTES));
    });
    let state = harness.leader.get_state();
    assert_eq!(state.tokens.list_for_team(ADMIN_TEAM_ID, None).count(), 1);
    assert!(!state.get_key(KEY).is_frozen);
}

#[test]
fn answers_a_revocation_of_all_tokens_once_none_is_left() {
    let request = Request::ChangeAdminTokens {
        operation_id: 3,
        change: AdminTokenChange::RevokeAll,
        certificate: OperatorId::default(),
    };
    let mut harness = create_operator_tokens();
    assert_eq!(harness.run_request(request.clone()), 0);
    // The origin forwards the request to the next leader.
    let mut harness = Harness::from_fixture(harness.applied, Policy::default());
    assert_eq!(harness.run_request(request), 0);
    create_token_before_the_scan(&mut harness);
    assert_eq!([(); 3].map(|()| harness.run_revocation_step(&Arc::default())), [0, 0, 1]);
    assert_eq!(harness.count_admin_tokens(), 0);
}

#[test]
fn refuses_a_change_whose_audit_record_is_too_long() {
    let names = Vec::from_iter((0..11_000).map(|index| format!("{index:064}")));
    let keys = names.iter().zip(100..).flat_map(|(name, id)| create_key(name, id, "h5w8", 1));
    let mut harness = create_harness(keys);
    let spec = TeamSpec { name: "camera".into(), keys: names.clone(), ..TeamSpec::default() };
    harness.run_admin(ADMIN_TOKEN, AdminRequest::CreateTeam(spec)).unwrap();
    let update = TeamUpdate {
        grant_keys: names.clone(),
        revoke_keys: names.clone(),
        remove_grant_quotas: names,
        ..TeamUpdate::default()
    };
    let result =
        harness.run_admin(ADMIN_TOKEN, AdminRequest::UpdateTeam { name: "camera".into(), update });
    assert!(result.is_err_and(|refusal| refusal.to_string().contains("name fewer keys")));
}

fn create_seal(description: String) -> Decision {
    Decision::Seal {
        seal: Seal::HigherOwner(Default::default()),
        suspect_keys: Vec::new(),
        description,
    }
}

#[test]
fn truncates_a_committed_description_only_if_no_record_can_hold_it() {
    for (len, is_whole) in [(MAX_DESCRIPTION_BYTES + 2, true), (MAX_BLOB_LEN, false)] {
        let (mut fixture, description) = (Fixture::new("h5w8", 1), "é".repeat(len / 2));
        let offset = fixture.archive.len();
        fixture.apply_valid([create_seal(description.clone())]);
        let record = decode(&fixture.archive.read_blob(offset).unwrap()).unwrap();
        let AuditRecord::Admin { action, .. } = record else { panic!("expected an admin record") };
        assert_eq!(
            (action == description, action.ends_with("é [truncated]")),
            (is_whole, !is_whole)
        );
    }
}

#[test]
fn logs_no_description_that_an_earlier_release_cannot_apply() {
    let mut harness = create_harness([]);
    harness.leader.entry.decide(create_seal("k".repeat(2 * MAX_BLOB_LEN)));
    assert!(harness.leader.entry.take_payload().len() < MAX_BLOB_LEN);
}

#[test]
fn ends_an_entry_whose_short_requests_have_long_decisions() {
    const REQUEST_COUNT: usize = 100;
    let create_team = |index| AdminEvent::CreateTeam {
        name: format!("team-{index}").into(),
        change: Default::default(),
    };
    let mut harness = create_harness((0..20_000).map(create_team).map(create_change));
    // The lookup of this batch leaves the entry open.
    let session_id = SessionId(1);
    let fencing_token = harness.applied.state.sessions.find(session_id).unwrap().fencing_token;
    let batch = SignerCommand::Sign { session_id, fencing_token, requests: Default::default() };
    let suspensions = (FIRST_OPERATION_ID..).take(REQUEST_COUNT).map(|operation_id| {
        let request = AdminRequest::SetTeamSuspended { name: None, is_suspended: true };
        create_admin_request(operation_id, ADMIN_TOKEN, request)
    });
    let requests = [create_signer_request(batch)].into_iter().chain(suspensions);
    harness.with_context(|leader, context| {
        for (counter, request) in (0..).zip(requests) {
            let proposal = Proposal { counter, timeout_ms: 1000, mark: None, request };
            context.proposal_queue.push(Duration::ZERO, ORIGIN.slot, proposal);
        }
        leader.start_round(context);
    });
    let byte_count = harness.leader.entry.take_payload().len();
    assert!((1 << 20..2 << 20).contains(&byte_count), "the entry has {byte_count} bytes");
}

#[test]
fn refuses_a_key_that_no_restore_could_list() {
    let Fixture { mut state, .. } = Fixture::new("h5w8", 1);
    let params = state.get_key(KEY).identity.params;
    let spec = KeySpec {
        name: "next".into(),
        params,
        max_rate: None,
        profile: None,
        held_leaves: None,
        recovery_leaves: None,
        prebuilt_leaves: None,
        import: None,
    };
    let ids = (1..MAX_KEY_COUNT).map(|index| CeilingId::from_public_key(&index.to_le_bytes()));
    state.absent_ceilings = Arc::new(ids.map(|id| (id, 0)).collect());
    assert!(matches!(
        check_key_request(&state, 1, &ADMIN_TOKEN, &spec),
        Err(Refusal::InvalidRequest(_))
    ));
    Arc::make_mut(&mut state.absent_ceilings).pop_first();
    assert_eq!(check_key_request(&state, 1, &ADMIN_TOKEN, &spec), Ok(true));
}

#[test]
fn shortens_a_refusal_and_counts_it_toward_a_full_entry() {
    let mut harness = create_harness([]);
    let request = AdminRequest::SetKeyFrozen { name: "\u{7f}".repeat(1 << 20), is_frozen: true };
    let refusal = harness.run_admin(ADMIN_TOKEN, request).unwrap_err();
    assert!(refusal.to_string().len() < 4096);
    for operation_id in 0..1000 {
        let answer =
            Answer::Admin { operation_id, result: Err(refusal.clone()), is_protective: false };
        harness.leader.entry.answer(ORIGIN, answer);
    }
    assert!(harness.leader.entry.is_full());
}
