//! Each check of a decision (D1), and what a refusal does (D2).

use leafsign_protocol::admin::TokenRole;
use leafsign_protocol::{Epoch, FencingToken, Refusal, SessionId, TeamId, TokenHash};

use super::fixture::*;
use crate::state::*;

/// What the signer gets for a refused binding; it submits the request again.
const RESUBMIT: Result<u64, Refusal> = Err(Refusal::TreeNotReady);

#[test]
fn refuses_a_lease_of_a_closed_session() {
    let mut fixture = Fixture::with_lease(1);
    fixture.apply_valid([Decision::CloseSession { session_id: SessionId(1) }]);
    fixture.assert_refused([create_lease(1..2)]);
}

#[test]
fn refuses_a_lease_of_leaves_that_are_not_free() {
    let mut fixture = Fixture::with_lease(10);
    assert_eq!(fixture.sign_one("a", Verdict::Bind(0)), Ok(0));
    fixture.apply_valid([Decision::ShrinkLease {
        key_index: KEY,
        session: SESSION,
        kept_count: 4,
    }]);
    // Leaf 0 is spent, 1 to 4 are leased, 5 to 9 are returned, and the frontier is 10.
    for leaves in [0..1, 1..2, 4..6, 9..11, 11..12, 10..10] {
        fixture.assert_refused([create_lease(leaves)]);
    }
    fixture.apply_valid([create_lease(6..8), create_lease(10..12)]);
    fixture.assert_refused([create_lease(7..9)]);
}

#[test]
fn refuses_a_lease_above_the_ceiling() {
    let mut fixture = Fixture::with_lease(1);
    fixture.assert_refused([create_lease(1..101)]);
    fixture.apply_valid([create_lease(1..100)]);
}

#[test]
fn refuses_a_lease_above_the_pacing() {
    let mut fixture = Fixture::new("h15w8", 100);
    fixture.accept_ceiling(5000);
    fixture.assert_refused([create_lease(0..BURST + 1)]);
    fixture.apply_valid([create_lease(0..BURST)]);
    fixture.advance_time(500);
    fixture.assert_refused([create_lease(BURST..BURST + 51)]);
    fixture.apply_valid([create_lease(BURST..BURST + 50)]);
}

#[test]
fn refuses_a_lease_in_a_tree_without_a_certificate() {
    let mut fixture = Fixture::new("h5w8/h5w8", 100);
    fixture.certify_trees(32);
    fixture.build_tree(1);
    fixture.accept_ceiling(100);
    fixture.assert_refused([create_lease(0..33)]);
    fixture.apply_valid([create_lease(0..32)]);
}

#[test]
fn refuses_a_ceiling_above_the_capacity_and_never_lowers_one() {
    let mut fixture = Fixture::new("h10w8", 100);
    fixture.assert_refused([fixture.create_acceptance(1025)]);
    fixture.accept_ceiling(1024);
    fixture.accept_ceiling(5);
    assert_eq!(fixture.get_key().leaves.ceiling, 1024);
}

#[test]
fn refuses_a_stale_fencing_token_and_skips_the_leaf() {
    let mut fixture = Fixture::with_lease(10);
    let current = fixture.state.sessions.open[&SESSION].fencing_token;
    let stale_tokens = [
        FencingToken { counter: 2, ..current },
        FencingToken { epoch: Epoch::default(), ..current },
    ];
    for (leaf, fencing_token) in (0..).zip(stale_tokens) {
        let items = vec![create_item("a", Verdict::Bind(leaf))];
        fixture.apply([Decision::Sign(SignBatch {
            packed_fields: None,
            origin: ORIGIN,
            fencing_token,
            items: items.into(),
        })]);
        assert!(fixture.is_last_entry_refused());
    }
    let leaves = &fixture.get_key().leaves;
    assert_eq!((leaves.spent, leaves.skipped_by_refusal, leaves.leased), (0, 2, 8));
}

#[test]
fn refuses_a_leaf_that_is_spent() {
    let mut fixture = Fixture::with_lease(10);
    let results = fixture.sign(["a", "b"].map(|id| create_item(id, Verdict::Bind(3))).into());
    assert_eq!(results, [Ok(3), RESUBMIT]);
    fixture.assert_refused([
        fixture.create_sign_batch(SESSION, vec![create_item("c", Verdict::Bind(3))])
    ]);
    assert_eq!(fixture.sign_one("a", Verdict::Replay), Ok(3));
    assert_eq!(fixture.sign_one("b", Verdict::Bind(4)), Ok(4));
}

/// A faulty replica may have answered with the refused leaf.
#[test]
fn never_binds_a_free_leaf_after_refusing_it() {
    let mut fixture = Fixture::with_lease(10);
    let other_session = fixture.open_session(2);
    fixture.apply_valid([
        Decision::Lease { key_index: KEY, session: other_session, leaves: 10..30 },
        Decision::ShrinkLease { key_index: KEY, session: other_session, kept_count: 10 },
    ]);
    // Another session's leaf, a returned one, and one above the frontier.
    for leaf in [15, 25, 35] {
        assert_eq!(fixture.sign_one("a", Verdict::Bind(leaf)), RESUBMIT);
        fixture.assert_refused([create_lease(leaf..leaf + 1)]);
        fixture
            .assert_refused([fixture
                .create_sign_batch(other_session, vec![create_item("b", Verdict::Bind(leaf))])]);
    }
    let leaves = &fixture.get_key().leaves;
    assert_eq!((leaves.skipped_by_refusal, leaves.get_unspent()), (3, leaves.capacity - 3));
    fixture.apply_valid([create_lease(30..35)]);
}

#[test]
fn skips_nothing_for_a_refused_leaf_above_the_ceiling() {
    let mut fixture = Fixture::with_lease(10);
    for leaf in [100, 1 << 15, u64::MAX] {
        fixture.assert_refused([
            fixture.create_sign_batch(SESSION, vec![create_item("a", Verdict::Bind(leaf))])
        ]);
    }
}

#[test]
fn refuses_a_second_leaf_for_a_bound_request_id() {
    let mut fixture = Fixture::with_lease(10);
    assert_eq!(fixture.sign_one("a", Verdict::Bind(0)), Ok(0));
    assert_eq!(fixture.sign_one("a", Verdict::Bind(1)), RESUBMIT);
    assert_eq!(fixture.sign_one("a", Verdict::Rebind(2)), RESUBMIT);
    assert_eq!(fixture.sign_one("unbound", Verdict::Rebind(3)), RESUBMIT);
    assert_eq!(fixture.sign_one("a", Verdict::Replay), Ok(0));
    let leaves = &fixture.get_key().leaves;
    assert_eq!((leaves.spent, leaves.skipped_by_refusal), (1, 3));
}

#[test]
fn refuses_a_second_leaf_within_a_batch_that_was_prepared_as_new() {
    let mut fixture = Fixture::with_lease(10);
    let items =
        [("a", 0), ("b", 1), ("a", 2)].map(|(id, leaf)| create_item(id, Verdict::Bind(leaf)));
    assert!(fixture.state.prepare_lookups(items.iter(), &mut fixture.archive).unwrap());
    assert!(fixture.state.is_known_new(&items[2], &mut Records::Archive(&mut fixture.archive)));
    assert_eq!(fixture.sign(items.into()), [Ok(0), Ok(1), RESUBMIT]);
    assert_eq!(fixture.sign_one("b", Verdict::Bind(3)), RESUBMIT);
}

#[test]
fn refuses_a_binding_of_an_unknown_key_or_team() {
    let mut fixture = Fixture::with_lease(10);
    let item = create_item("a", Verdict::Bind(0));
    fixture.assert_refused([fixture
        .create_sign_batch(SESSION, vec![SignItem { key_index: KeyIndex(1), ..item.clone() }])]);
    assert_eq!(fixture.sign(vec![SignItem { team_id: TeamId(1), ..item }]), [RESUBMIT]);
    assert_eq!(fixture.get_key().leaves.spent, 0);
}

#[test]
fn certifies_only_a_built_tree_below_the_ceiling_whose_slices_are_accepted() {
    let mut fixture = Fixture::new("h5w8/h5w8", 100);
    fixture.certify_trees(32);
    fixture.build_tree(1);
    fixture.accept_ceiling(32);
    fixture.assert_refused([create_certificate(1)]);
    fixture.accept_ceiling(100);
    fixture.assert_refused([create_certificate(2)]);
    fixture.build_tree(2);
    fixture.assert_refused([create_certificate(2)]);
    fixture.accept_ceiling(100);
    fixture.apply_valid([create_certificate(2), create_certificate(1)]);
    assert_eq!(fixture.get_key().get_certified_end(), 96);
}

#[test]
fn refuses_a_second_certificate() {
    let mut fixture = Fixture::new("h5w8/h5w8", 100);
    fixture.build_tree(2);
    fixture.accept_ceiling(100);
    fixture.apply_valid([create_certificate(0), create_certificate(2)]);
    fixture.assert_refused([create_certificate(0)]);
    fixture.assert_refused([create_certificate(2)]);
}

/// The skip may have read its ceiling from a minority of the stores.
#[test]
fn certifies_nothing_before_the_first_accepted_mark_of_an_epoch() {
    let mut fixture = Fixture::new("h5w8/h5w8", 100);
    fixture.accept_ceiling(0);
    fixture.start_epoch(fixture.create_epoch_start(EpochCause::NothingLost, vec![5]));
    fixture.assert_refused([create_certificate(0)]);
    fixture.accept_ceiling(5);
    fixture.apply_valid([create_certificate(0)]);
}

#[test]
fn keeps_the_first_copy_of_each_slice_and_finishes_a_tree_with_the_last() {
    let mut fixture = Fixture::new("h5w8/h15w8", 100);
    fixture.apply_valid((1..8).rev().flat_map(|slice_index| create_slice(9, slice_index)));
    for (tree_index, slice_index) in [(9, 7), (9, 8), (32, 0), (0, 0)] {
        fixture.assert_refused(create_slice(tree_index, slice_index));
    }
    let [_upload, slice] = create_slice(9, 0);
    fixture.assert_refused([slice]);
    assert!(!fixture.get_key().trees.contains_key(&9));
    fixture.apply_valid(create_slice(9, 0));
    let offsets = &fixture.get_key().trees[&9].slice_offsets;
    assert!(offsets.len() == 8 && offsets.iter().rev().is_sorted());
    fixture.assert_refused(create_slice(9, 3));
}

#[test]
fn refuses_to_skip_leaves_that_were_never_leased_or_are_skipped() {
    let mut fixture = Fixture::with_lease(10);
    fixture.apply_valid([create_faulty_skip(0..4)]);
    for leaves in [2..4, 10..12, 5..5, 5..(1 << 15) + 1] {
        fixture.assert_refused([create_faulty_skip(leaves)]);
    }
}

#[test]
fn refuses_an_epoch_whose_bounds_lower_a_frontier_or_miss_a_key() {
    let mut fixture = Fixture::with_lease(10);
    for bounds in [vec![], vec![9], vec![(1 << 15) + 1], vec![10, 10]] {
        let start = fixture.create_epoch_start(EpochCause::NothingLost, bounds);
        fixture.assert_refused([Decision::StartEpoch(Box::new(start))]);
    }
}

#[test]
fn refuses_a_key_whose_name_or_id_exists() {
    let mut fixture = Fixture::new("h5w8", 1);
    fixture.assert_refused(create_key("firmware", 8, "h5w8", 1));
    fixture.assert_refused(create_key("other", 7, "h5w8", 1));
    let [_upload, change] = create_key("other", 8, "h5w8", 1);
    fixture.assert_refused([change]);
    fixture.apply_valid(create_key("other", 8, "h5w8", 1));
}

#[test]
fn refuses_changes_with_unknown_or_duplicate_subjects() {
    let mut fixture = Fixture::new("h5w8", 1);
    let revoked_token = TokenHash([2; 32]);
    let create_token = |token_hash, team_id| AdminEvent::CreateToken {
        token_hash,
        team_id,
        expires_at_ms: None,
        role: TokenRole::Signer,
        login: None,
    };
    let events = [
        create_token(revoked_token, ADMIN_TEAM_ID),
        AdminEvent::RevokeTokens { token_hashes: vec![revoked_token] },
    ];
    fixture.apply_valid(events.map(create_change));
    let unknown_grant = TeamChange { granted_keys: vec![KeyIndex(1)], ..TeamChange::default() };
    for event in [
        AdminEvent::SetKeyFrozen { key_index: KeyIndex(1), is_frozen: true },
        AdminEvent::CreateTeam { name: "admin".into(), change: TeamChange::default() },
        AdminEvent::CreateTeam { name: "camera".into(), change: unknown_grant.clone() },
        AdminEvent::UpdateTeam { team_id: ADMIN_TEAM_ID, change: unknown_grant },
        AdminEvent::UpdateTeam { team_id: TeamId(1), change: TeamChange::default() },
        AdminEvent::SetSuspension { team_ids: vec![TeamId(1)], suspension: None },
        create_token(TokenHash([3; 32]), TeamId(1)),
        create_token(ADMIN_TOKEN, ADMIN_TEAM_ID),
        create_token(revoked_token, ADMIN_TEAM_ID),
    ] {
        fixture.assert_refused([create_change(event)]);
    }
}

#[test]
fn drops_the_answer_to_a_refused_change() {
    let mut fixture = Fixture::new("h5w8", 1);
    let mut count_replies = |key_index| {
        let change = create_change(AdminEvent::SetKeyFrozen { key_index, is_frozen: true });
        let answer = Answer::Admin { operation_id: 9, result: Ok(()), is_protective: true };
        fixture.apply([change, Decision::Answer { origin: ORIGIN, answer }]).replies.len()
    };
    assert_eq!([KeyIndex(1), KEY].map(&mut count_replies), [0, 1]);
}

#[test]
fn refuses_an_entry_and_a_state_of_a_higher_cluster_version() {
    let mut fixture = Fixture::new("h5w8", 1);
    let version = CLUSTER_VERSION + 1;
    fixture.apply_valid([Decision::RaiseVersion { cluster_version: version }]);
    let (payload, state) = (Batch { version, ..Batch::default() }.encode(), fixture.state.encode());
    let errors = [
        Batch::decode(&payload, CLUSTER_VERSION).unwrap_err(),
        LedgerState::decode(&state, CLUSTER_VERSION).unwrap_err(),
    ];
    for error in errors {
        assert!(
            !error.is_corruption()
                && error.to_string().contains(&format!("cluster version {version}")),
            "{error}"
        );
    }
    assert!(
        Batch::decode(&payload, version).is_ok() && LedgerState::decode(&state, version).is_ok()
    );
}

#[test]
fn archives_only_trees_below_the_frontier_and_still_finds_them() {
    let mut fixture = Fixture::new("h5w8/h5w8", 100);
    fixture.certify_trees(200);
    let archive_trees = |tree_count| Decision::ArchiveTrees { key_index: KEY, tree_count };
    fixture.apply_valid([Decision::RaiseVersion { cluster_version: HEADS_VERSION }]);
    fixture.assert_refused([archive_trees(1)]);
    fixture.apply_valid([create_lease(0..100)]);
    let read_trees = |fixture: &Fixture| {
        let read_tree = |index| {
            let location = fixture.state.locate_certified_tree(KEY, index)?;
            location.read_tree(&fixture.archive.create_reader()).unwrap()
        };
        leafsign_protocol::encode(&Vec::from_iter((0..10).map(read_tree)))
    };
    let expected = read_trees(&fixture);
    fixture.apply_valid([archive_trees(2), archive_trees(9)]);
    assert!(fixture.get_key().trees.keys().copied().eq(3..7));
    assert_eq!(read_trees(&fixture), expected);
    assert_eq!(fixture.sign_one("a", Verdict::Bind(0)), Ok(0));
}

#[test]
fn tree_skip_keeps_bindings_and_uses_up_pacing() {
    // A key from before version 4 answers no retry until its records are verified.
    let mut fixture = Fixture::replay(&[]);
    let cause = EpochCause::Bootstrap { admin_token_hash: ADMIN_TOKEN, key_fingerprint: [0; 32] };
    fixture.start_epoch(fixture.create_epoch_start(cause, Vec::new()));
    fixture.apply_valid([Decision::RaiseVersion { cluster_version: CLUSTER_VERSION }]);
    fixture.apply_valid(create_key("firmware", 7, "h5w8/h5w8", 100));
    fixture.open_session(1);
    fixture.certify_trees(70);
    fixture.apply_valid([create_lease(0..8)]);
    assert_eq!(fixture.sign_one("a", Verdict::Bind(0)), Ok(0));
    fixture.assert_refused([create_tree_skip(1)]);
    let get_paced_end = |fixture: &Fixture| {
        fixture.get_key().leaves.get_paced_end(fixture.state.header.clock.elapsed_us)
    };
    let paced_end = get_paced_end(&fixture);
    fixture.apply_valid([create_tree_skip(0)]);
    fixture.assert_refused([create_tree_skip(0)]);
    let leaves = &fixture.get_key().leaves;
    assert_eq!((leaves.spent, leaves.leased, leaves.skipped_by_faulty_tree), (1, 0, 31));
    assert_eq!(get_paced_end(&fixture), paced_end);
    assert_eq!(fixture.sign_one("a", Verdict::Replay), Ok(0));
}
