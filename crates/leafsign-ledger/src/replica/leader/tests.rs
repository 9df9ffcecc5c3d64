//! The leader's policy. A second state applies each decision, and must refuse none.

mod approvals;
mod ended_credentials;
mod late_copies;
mod logins;
mod refused_changes;
mod size_limits;
mod tree_jobs;

use std::collections::BTreeSet;

use leafsign_protocol::admin::{AdminRequest, TeamSpec};
use leafsign_protocol::signer::{SignRequest, SignerCommand};
use leafsign_protocol::{
    ADMIN_TEAM, KeyId, MessageDigest, Refusal, ReplicaId, SessionId, Slot, TokenHash,
};
use proptest::prelude::*;

use super::*;
use crate::consensus::Log;
use crate::state::tests::fixture::{ADMIN_TOKEN, BURST, Fixture, KEY, ORIGIN};
use crate::state::{Answer, Records, Reply};
use crate::{KeyEncryptionKey, Policy};

const TEAM_TOKEN: TokenHash = TokenHash([2; 32]);
/// Above the operation ID of the fixture's own changes.
const FIRST_OPERATION_ID: u128 = 1000;

struct Harness {
    applied: Fixture,
    leader: Leader,
    summary: AppliedSummary,
    /// The index of the mark that each request to sign is sent with.
    signer_index: Option<u64>,
}

impl Harness {
    /// The stores have accepted the key's whole capacity, and all its trees are certified.
    fn new(params: &str, max_rate: u64, policy: Policy) -> Self {
        let mut applied = Fixture::new(params, max_rate);
        applied.certify_trees(applied.get_key().leaves.capacity);
        Self::from_fixture(applied, policy)
    }

    fn from_fixture(applied: Fixture, policy: Policy) -> Self {
        let state = &applied.state;
        let summary = AppliedSummary {
            replica_changes: Default::default(),
            placeholder_ranges: Vec::new(),
            accepted_losses: Default::default(),
            copy: None,
            partial_copy: None,
            needs_whole_copy: false,
            unknown_ranges: Vec::new(),
            call_time_ms: 0,
            last_refusal_index: 0,
            install_count: 0,
            mark: state.history.get_mark(),
            header: state.header,
            coverage: state.get_coverage(),
            archive_len: 0,
            unsaved_bytes: 0,
            key_count: state.keys.len(),
            members: state.members.clone(),
            sessions: state.sessions.clone(),
            rates: Default::default(),
            placement: None,
            revocations: Default::default(),
            store_commands: Default::default(),
            prefix: None,
        };
        let now = Now { wall_time_ms: applied.wall_time_ms, ..Now::default() };
        let leader =
            with_context(&summary, policy, |context| Leader::new(now, context, state.clone()))
                .unwrap();
        Self { applied, leader, summary, signer_index: None }
    }

    fn with_team(rate_limit: Option<u64>, leaf_quota: Option<u64>) -> Self {
        let mut harness = Self::new("h10w8", 1, Policy::default());
        let spec = TeamSpec {
            name: "camera".into(),
            keys: vec!["firmware".into()],
            rate_limit,
            leaf_quota,
            ..TeamSpec::default()
        };
        harness.run_admin(ADMIN_TOKEN, AdminRequest::CreateTeam(spec)).unwrap();
        harness.run_admin(ADMIN_TOKEN, create_token_request("camera", TEAM_TOKEN)).unwrap();
        harness
    }

    /// Applies the entry that the leader has built.
    fn commit(&mut self) -> Vec<Reply> {
        let payload = self.leader.entry.take_payload();
        self.leader.bound_ids = Default::default();
        let effects = self.applied.append_payload(&payload);
        assert!(!self.applied.is_last_entry_refused());
        self.leader.entry.set_next_index(self.applied.state.history.get_next_index());
        effects.replies.into_iter().map(|(.., reply)| reply).collect()
    }

    fn advance_time(&mut self, duration_ms: u64) {
        let mut now = self.leader.entry.get_now();
        now.wall_time_ms += duration_ms;
        now.monotonic += Duration::from_millis(duration_ms);
        self.leader.set_time(now);
        self.leader.entry.open_batch();
        self.leader.leases.shrink_idle_leases(&mut self.leader.entry, KEY);
        self.commit();
    }

    fn run_admin(&mut self, token_hash: TokenHash, request: AdminRequest) -> Result<(), Refusal> {
        self.run_operation(
            FIRST_OPERATION_ID + self.applied.entries.len() as u128,
            token_hash,
            request,
        )
    }

    fn run_operation(
        &mut self,
        id: u128,
        token_hash: TokenHash,
        request: AdminRequest,
    ) -> Result<(), Refusal> {
        self.leader.entry.open_batch();
        let login_hash = match &request {
            AdminRequest::LogIn(login) => Some(login.token_hash),
            request => request.is_login().then_some(token_hash),
        };
        let is_new = |hash: &TokenHash| self.applied.state.authenticate(hash).is_err();
        let new_login = login_hash.filter(is_new);
        let Leader { entry, logins, refusals, .. } = &mut self.leader;
        let answer =
            admin::decide_admin_request(entry, logins, refusals, None, id, &token_hash, request);
        entry.answer(ORIGIN, answer);
        match self.commit().remove(0) {
            Reply::Answer(Answer::Admin { result, .. }) => {
                let is_created =
                    new_login.is_some_and(|it| self.applied.state.authenticate(&it).is_ok());
                assert!(!is_created, "the reply to a new login needs a snapshot");
                result
            }
            Reply::LoggedIn { operation_id, result } => {
                assert_eq!((operation_id, Some(result.token_hash)), (id, new_login));
                Ok(())
            }
            reply => panic!("expected an admin reply, got {reply:?}"),
        }
    }

    /// Opens the session if it is closed, and returns each request's leaf within the key.
    fn sign_batch(
        &mut self,
        session: u128,
        token_hash: TokenHash,
        ids: impl IntoIterator<Item = u64>,
    ) -> Vec<Result<u64, Refusal>> {
        let (session_id, name) = (SessionId(session), "signer".into());
        self.leader.entry.decide(Decision::OpenSession {
            origin: ORIGIN,
            session_id,
            name,
            min_lease_len: 0,
        });
        let fencing_token =
            self.leader.get_state().sessions.find(session_id).unwrap().fencing_token;
        let create_request = |id: u64| SignRequest {
            token_hash,
            key_name: "firmware".into(),
            request_id: id.to_string().into(),
            message_digest: MessageDigest::default(),
            annotations: [("file", "x".repeat(200).as_str())].into_iter().collect(),
            expected_key: Default::default(),
            is_id_quoted: false,
        };
        let command = SignerCommand::Sign {
            session_id,
            fencing_token,
            requests: ids.into_iter().map(create_request).collect(),
        };
        let batch = self.leader.authorize_batch(ORIGIN, &command).unwrap();
        let records = Records::Archive(&mut self.applied.archive);
        let lookups: Vec<_> = batch
            .items
            .iter()
            .map(|item| self.applied.state.look_up(item, &records).unwrap())
            .collect();
        self.leader.decide_sign_batch(&self.summary, batch, &lookups, self.signer_index);
        let reply = self.commit().pop().unwrap();
        self.applied.list_leaves(&reply)
    }

    fn sign(&mut self, token_hash: TokenHash, id: u64) -> Result<u64, Refusal> {
        self.sign_batch(1, token_hash, [id]).remove(0)
    }
}

fn with_context<T>(
    summary: &AppliedSummary,
    policy: Policy,
    access: impl FnOnce(&mut Context<'_>) -> T,
) -> T {
    let config = ReplicaConfig {
        policy,
        reservation_stores: vec!["store".into()],
        ..ReplicaConfig::new(Slot(0), 1, KeyEncryptionKey::new(&[0; 32]))
    };
    let log = Log::new(summary.mark, Default::default());
    let mut context = Context {
        config: &config,
        raft: &mut Raft::new(
            config.get_consensus_config(),
            ReplicaId::default(),
            log,
            Duration::ZERO,
        ),
        summary,
        stores: &mut Stores::new(&config),
        proposal_queue: &mut ProposalQueue::default(),
        revoked_certificates: &Default::default(),
        actions: &mut Vec::new(),
    };
    access(&mut context)
}

fn create_token_request(team: &str, token_hash: TokenHash) -> AdminRequest {
    AdminRequest::CreateToken {
        team: team.into(),
        token_hash,
        expires_in_seconds: Some(60),
        role: None,
    }
}

fn create_freeze_request(is_frozen: bool) -> AdminRequest {
    AdminRequest::SetKeyFrozen { name: "firmware".into(), is_frozen }
}

#[test]
fn gives_one_leaf_to_a_request_that_a_batch_repeats() {
    let mut harness = Harness::new("h10w8", 1, Policy::default());
    assert_eq!(harness.sign_batch(1, ADMIN_TOKEN, [7, 7, 8]), [Ok(0), Ok(0), Ok(1)]);
}

#[test]
fn stops_at_the_burst_and_resumes_at_max_rate() {
    let mut harness = Harness::new("h15w8", 100, Policy::default());
    let results = harness.sign_batch(1, ADMIN_TOKEN, 0..1100);
    assert_eq!(results.iter().flatten().count() as u64, BURST);
    assert_eq!(results[BURST as usize], Err(Refusal::KeyRateExceeded { max_rate: 100 }));
    assert_eq!(harness.sign(ADMIN_TOKEN, 0), Ok(0));
    harness.advance_time(500);
    assert_eq!(harness.sign_batch(1, ADMIN_TOKEN, 2000..2100).iter().flatten().count(), 50);
}

#[test]
fn grows_a_lease_that_each_batch_empties() {
    let mut harness = Harness::new("h10w8/h5w8", 1000, Policy::default());
    for start in (0..200).step_by(10) {
        harness.advance_time(10);
        assert_eq!(
            harness.sign_batch(1, ADMIN_TOKEN, start..start + 10).iter().flatten().count(),
            10
        );
    }
    let leased_count = harness.applied.get_key().leaves.leased;
    assert!(leased_count >= 4, "only {leased_count} leaves are leased");
}

#[test]
fn a_full_ledger_answers_only_retries() {
    let mut harness = Harness::new("h10w8", 1, Policy::default());
    assert_eq!(harness.sign(ADMIN_TOKEN, 7), Ok(0));
    harness.leader.is_ledger_full = true;
    assert_eq!(harness.sign_batch(1, ADMIN_TOKEN, [7, 8]), [Ok(0), Err(Refusal::LedgerFull)]);
}

#[test]
fn logs_no_annotation_of_a_request_that_spends_no_leaf() {
    let mut harness = Harness::new("h5w8", 1000, Policy::default());
    let mut measure_entry = |ids: std::ops::Range<u64>| {
        let results = harness.sign_batch(1, ADMIN_TOKEN, ids);
        (results[0].clone(), harness.applied.entries.last().unwrap().bytes.len() / results.len())
    };
    assert!(matches!(measure_entry(0..32), (Ok(0), 200..)));
    assert!(matches!(measure_entry(0..32), (Ok(0), ..60)));
    assert!(matches!(measure_entry(32..64), (Err(Refusal::KeyExhausted), ..60)));
}

#[test]
fn returns_idle_leases() {
    let mut harness = Harness::new("h15w8", 1000, Policy::default());
    (0..200).for_each(|id| _ = harness.sign(ADMIN_TOKEN, id).unwrap());
    assert!(harness.applied.get_key().leaves.leased > 1);
    for (duration_ms, expected) in [(11_000, 1), (120_000, 0)] {
        harness.advance_time(duration_ms);
        let leaves = &harness.applied.get_key().leaves;
        assert_eq!((leaves.leased, leaves.get_skipped()), (expected, 0));
    }
}

#[test]
fn answers_retries_past_every_limit_but_not_past_the_token() {
    let mut harness = Harness::with_team(Some(1), Some(2));
    assert_eq!(harness.sign(TEAM_TOKEN, 0), Ok(0));
    assert_eq!(harness.sign(TEAM_TOKEN, 1), Err(Refusal::TeamRateExceeded { rate_limit: 1 }));
    harness.advance_time(1000);
    assert_eq!(harness.sign(TEAM_TOKEN, 1), Ok(1));
    assert_eq!(harness.sign(TEAM_TOKEN, 2), Err(Refusal::QuotaExceeded { leaf_quota: 2 }));
    harness.run_admin(ADMIN_TOKEN, create_freeze_request(true)).unwrap();
    assert_eq!(harness.sign(ADMIN_TOKEN, 2), Err(Refusal::KeyFrozen));
    assert_eq!(harness.sign(TEAM_TOKEN, 0), Ok(0));
    harness.advance_time(59_000);
    assert_eq!(harness.sign(TEAM_TOKEN, 0), Err(Refusal::Unauthenticated));
}

#[test]
fn refuses_changes_by_a_team() {
    let mut harness = Harness::with_team(None, None);
    let result =
        harness.run_admin(TEAM_TOKEN, create_token_request(ADMIN_TEAM, TokenHash([3; 32])));
    assert!(matches!(result, Err(Refusal::Forbidden(_))), "{result:?}");
}

#[test]
fn logs_only_the_refusal_of_a_teams_large_change() {
    let mut harness = Harness::with_team(None, None);
    let spec = TeamSpec { keys: vec!["k".repeat(64); 16_000], ..TeamSpec::default() };
    assert!(harness.run_admin(TEAM_TOKEN, AdminRequest::CreateTeam(spec)).is_err());
    let byte_count = harness.applied.entries.last().unwrap().bytes.len();
    assert!(byte_count < 200, "the entry has {byte_count} bytes");
}

#[test]
fn removes_tokens_an_hour_after_their_expiry_in_bounded_entries() {
    const TOKEN_COUNT: u16 = 600;
    let mut harness = Harness::with_team(None, None);
    for index in 1..TOKEN_COUNT {
        let token_hash = TokenHash::from_token(&index.to_string());
        harness.run_admin(ADMIN_TOKEN, create_token_request("camera", token_hash)).unwrap();
    }
    let mut count_tokens_after = |duration_ms| {
        harness.advance_time(duration_ms);
        maintenance::remove_expired_tokens(&mut harness.leader.entry);
        harness.commit();
        let state = &harness.applied.state;
        state.tokens.list_for_team(state.teams.find_team("camera").unwrap(), None).count()
    };
    let counts = [3_600_000, 61_000, 0, 0].map(&mut count_tokens_after);
    assert_eq!(counts, [600, 344, 88, 0]);
    assert!(harness.applied.state.authenticate_admin(&ADMIN_TOKEN).is_ok());
}

#[test]
fn revokes_the_last_admin_token_without_an_expiry() {
    let mut harness = Harness::with_team(None, None);
    harness.run_admin(ADMIN_TOKEN, create_token_request(ADMIN_TEAM, TokenHash([3; 32]))).unwrap();
    let request =
        AdminRequest::RevokeToken { team: ADMIN_TEAM.into(), id: ADMIN_TOKEN.to_token_id() };
    harness.run_admin(ADMIN_TOKEN, request).unwrap();
    assert_eq!(harness.sign(ADMIN_TOKEN, 0), Err(Refusal::Unauthenticated));
}

#[test]
fn refuses_the_secret_of_an_existing_or_revoked_token() {
    let mut harness = Harness::with_team(None, None);
    let assert_refused = |harness: &mut Harness| {
        let result = harness.run_admin(ADMIN_TOKEN, create_token_request(ADMIN_TEAM, TEAM_TOKEN));
        assert!(matches!(result, Err(Refusal::AlreadyExists(_))), "{result:?}");
    };
    assert_refused(&mut harness);
    let request = AdminRequest::RevokeToken { team: "camera".into(), id: TEAM_TOKEN.to_token_id() };
    harness.run_admin(ADMIN_TOKEN, request).unwrap();
    assert_refused(&mut harness);
}

#[test]
fn ignores_a_late_copy_of_an_operation() {
    let mut harness = Harness::with_team(None, None);
    harness.run_operation(u128::MAX, ADMIN_TOKEN, create_freeze_request(true)).unwrap();
    harness.run_admin(ADMIN_TOKEN, create_freeze_request(false)).unwrap();
    harness.run_operation(u128::MAX, ADMIN_TOKEN, create_freeze_request(true)).unwrap();
    assert_eq!(harness.sign(ADMIN_TOKEN, 0), Ok(0));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, failure_persistence: None, ..Default::default() })]

    /// Each step is (signer, batch length, whether the signer then stops, elapsed milliseconds).
    #[test]
    fn gives_every_leaf_exactly_once_under_any_policy(
        params in prop::sample::select(vec!["h5w8", "h5w8/h5w8", "h15w8", "h5w8/h10w8"]),
        (lease_ms, max_target_per_spent_leaf) in (100..5000_u64, 1..16_u64),
        steps in prop::collection::vec((1..5_u128, 1..400_u64, prop::bool::weighted(0.1), 10..15_000_u64), 1..40),
    ) {
        let policy = Policy { lease_duration: Duration::from_millis(lease_ms), max_target_per_spent_leaf, ..Policy::default() };
        let mut harness = Harness::new(params, 100_000, policy);
        let (mut leaves, mut next_id) = (BTreeSet::new(), 0);
        for (session, batch_len, is_stopped, elapsed_ms) in steps.into_iter().cycle() {
            let results = harness.sign_batch(session, ADMIN_TOKEN, next_id..next_id + batch_len);
            next_id += batch_len;
            for result in results.iter().filter(|result| **result != Err(Refusal::KeyExhausted)) {
                prop_assert!(result.as_ref().is_ok_and(|leaf| leaves.insert(*leaf)), "{result:?}");
            }
            if results.contains(&Err(Refusal::KeyExhausted)) {
                break;
            }
            if is_stopped {
                harness.leader.entry.decide(Decision::CloseSession { session_id: SessionId(session) });
                harness.commit();
            }
            harness.advance_time(elapsed_ms);
        }
        prop_assert!(leaves.into_iter().eq(0..harness.applied.get_key().leaves.capacity));
        prop_assert_eq!(harness.sign(ADMIN_TOKEN, 0), Ok(0));
    }
}

#[test]
fn plans_the_next_tree_once_an_idle_key_is_used() {
    let mut applied = Fixture::new("h5w8/h10w8", 100);
    applied.certify_trees(2048);
    let mut harness = Harness::from_fixture(applied, Policy::default());
    let count_planned_trees = |harness: &mut Harness| {
        let Leader { entry, trees, .. } = &mut harness.leader;
        trees.plan_tree_jobs(entry.get_now().monotonic, entry.get_state(), &harness.summary);
        let stages = harness.leader.list_stage_metrics(0, Duration::ZERO);
        stages.iter().find(|stage| stage.name == "build_bytes").unwrap().queued_count
    };
    assert_eq!(count_planned_trees(&mut harness), 0);
    for first_id in (0..1100).step_by(100) {
        harness.advance_time(1000);
        harness.sign_batch(1, ADMIN_TOKEN, first_id..first_id + 100);
    }
    assert_eq!([(); 2].map(|()| count_planned_trees(&mut harness)), [1, 1]);
}

#[test]
fn certifies_a_later_key_s_tree_beside_an_earlier_key_s_backlog() {
    let mut applied = Fixture::new("h10w8/h5w8", 100);
    (0..300).for_each(|tree_index| applied.build_tree(tree_index));
    applied.accept_ceiling(300 * 32);
    let Harness { applied: Fixture { mut state, .. }, summary, .. } =
        Harness::from_fixture(applied, Policy::default());
    let mut later_key = state.get_key(KEY).clone();
    later_key.identity.id = KeyId(8);
    state.keys.push(later_key.into());
    let mut certification = certification::Certification::new(&state);
    let key_ids = [(); 4].map(|()| {
        let tree_ids = certification.list_trees_to_certify(&state, &summary);
        tree_ids.last().map(|tree_id| tree_id.key_id.0)
    });
    assert_eq!(key_ids, [7, 8, 7, 8].map(Some));
}
