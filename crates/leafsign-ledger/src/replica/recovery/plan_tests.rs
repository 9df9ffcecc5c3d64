//! What a cold start skips, and when it is refused.

use std::sync::Arc;

use leafsign_protocol::operator::{RecoveryPlan, RestoreRequest, StoresAssertion};
use leafsign_protocol::{Appended, Epoch, Mark, Sectors, Slot};

use super::kept_history::KeptHistory;
use super::plan::{Plan, PlanInput, Recovery, RecoveryError, choose_epoch};
use super::planner::plan_recovery;
use super::report::{ClusterReport, StoresReport};
use crate::replica::fixtures::create_node_report;
use crate::replica::seal_cause::{Loss, SealCause};
use crate::reservations::{
    Head, RecordedKey, RecordedSectors, StoreMember, StoreMembership, StoreRecord,
};
use crate::state::tests::fixture::*;
use crate::state::{
    CallClock, CeilingId, Decision, EpochStart, PROVISIONAL_VERSION, Seal, SectorState, Verdict,
};
use crate::{KeyEncryptionKey, ReplicaConfig};

/// The default sectors of a key with 1,024 leaves. Generations 1 and 2 start at 896 and 960.
const SECTORS: Sectors = Sectors { first_generation: 0, recovery_start: 896 };

/// Returns a ledger at cluster version 5, whose key is in `state`.
fn create_ledger(params: &str, state: SectorState) -> Fixture {
    let mut fixture = Fixture::new(params, 1);
    fixture.apply_valid([Decision::RaiseVersion { cluster_version: 5 }]);
    let placed = state.find_sectors().map(SectorState::Placed);
    for state in placed.into_iter().chain(Some(state).filter(|state| state.is_accepted())) {
        fixture.apply_valid([Decision::SetSectors(vec![(KEY, state)])]);
    }
    fixture
}

/// Returns a ledger whose one-level key has accepted sectors, a ceiling of 100 and one spent leaf.
fn create_signed_ledger() -> Fixture {
    let mut fixture = create_ledger("h10w8", SectorState::Accepted(SECTORS));
    fixture.accept_ceiling(100);
    fixture.apply_valid([create_lease(0..10)]);
    fixture.sign_one("first", Verdict::Bind(0)).unwrap();
    fixture
}

/// Adds one store to [`create_node_report`], which `writer` wrote last or which is empty.
fn create_report(writer: Option<&Fixture>) -> ClusterReport {
    let mut report = ClusterReport {
        nodes: create_node_report(1_900_000_000_000),
        stores: StoresReport {
            store_count: 1,
            empty_ids: [0].into(),
            heads: vec![None; 3],
            ..StoresReport::default()
        },
    };
    if let Some(fixture @ Fixture { state, .. }) = writer {
        let (mark, header) = (fixture.get_mark(), state.header);
        let mut record = StoreRecord {
            origin: header.origin.unwrap(),
            owner: header.epoch,
            lost_mark: state.recovery.lost_mark,
            ..StoreRecord::default()
        };
        record.merge_keys(state.keys.iter().map(|key| key.to_recorded_key(header.epoch)));
        set_record(&mut report, record);
        let (vote, marked_at_ms) = (mark.position.ballot(), header.clock.wall_time_ms);
        let head = Head { vote, mark: Some(mark), marked_at_ms, ..Head::default() };
        report.stores.heads.fill(Some(head));
    }
    report
}

fn set_record(report: &mut ClusterReport, record: StoreRecord) {
    let stores = &mut report.stores;
    let (revision, member) =
        (record.get_revision(), StoreMember { url: "store".into(), store_id: 0, nonce: 0 });
    stores.membership =
        Some(StoreMembership { revision, stores: vec![member], ..Default::default() });
    stores.empty_ids.clear();
    stores.records = vec![record.into()];
    stores.own_records.clone_from(&stores.records);
}

fn edit_record(report: &mut ClusterReport, edit: impl FnOnce(&mut StoreRecord)) {
    let mut record = StoreRecord::clone(&report.stores.records[0]);
    edit(&mut record);
    set_record(report, record);
}

fn plan_start(
    report: &ClusterReport,
    log: &Fixture,
    recovery: Recovery,
) -> Result<Plan, RecoveryError> {
    let config = ReplicaConfig {
        reservation_stores: vec!["store".into()],
        ..ReplicaConfig::new(Slot(0), 3, KeyEncryptionKey::new(&[0; 32]))
    };
    let epoch = choose_epoch(report, &recovery, report.nodes.wall_time_ms, 0);
    let kept = KeptHistory { state: log.state.clone(), ..KeptHistory::default() };
    plan_recovery(PlanInput { report, kept: &kept, epoch, config: &config }, &recovery)
}

fn plan_request(
    report: &ClusterReport,
    log: &Fixture,
    request: RestoreRequest,
) -> Result<Plan, RecoveryError> {
    let certificate = Default::default();
    plan_start(report, log, Recovery::Restore { request, is_dry_run: false, certificate })
}

/// Returns a request that accepts the loss of the key. Generation 0 stands for intact stores.
fn create_request(generation: u8) -> RestoreRequest {
    RestoreRequest {
        stores: if generation == 0 { StoresAssertion::Intact } else { StoresAssertion::Lost },
        generation: Appended(generation),
        accepted_key_losses: Appended(vec!["firmware".into()]),
        ..RestoreRequest::default()
    }
}

fn plan_restore(report: &ClusterReport, log: &Fixture) -> Result<Plan, RecoveryError> {
    plan_request(report, log, create_request(0))
}

fn plan_generation(
    report: &ClusterReport,
    log: &Fixture,
    generation: u8,
) -> Result<Plan, RecoveryError> {
    plan_request(report, log, create_request(generation))
}

/// Returns a copy of `log` after the first entry of `plan`.
fn apply_plan(log: &Fixture, plan: Plan) -> Fixture {
    let mut restored = Fixture::replay(&log.entries);
    restored.set_epoch(plan.description.epoch);
    restored.apply_valid(plan.decisions);
    restored
}

fn get_start(plan: &Plan) -> EpochStart {
    let mut starts = plan.decisions.iter().filter_map(|decision| match decision {
        Decision::StartEpoch(start) => Some(EpochStart::clone(start)),
        _ => None,
    });
    starts.next().expect("a plan starts an epoch")
}

/// Returns the leaves that the key of `fixture` can still lease.
fn get_free_leaves(fixture: &Fixture) -> std::ops::Range<u64> {
    fixture.get_key().leaves.frontier..fixture.get_key().leaves.get_sector_end()
}

#[track_caller]
fn assert_sealed(result: Result<Plan, RecoveryError>, expected: SealCause) {
    assert!(matches!(result, Err(RecoveryError::Sealed(cause)) if cause == expected), "{result:?}");
}

#[test]
fn refuses_a_restore_whose_entry_exceeds_a_log_record() {
    let fixture = create_signed_ledger();
    let plan_with_keys = |key_count: usize| {
        let ids = (0..key_count).map(|index| CeilingId::from_public_key(&index.to_le_bytes()));
        let mut log = Fixture::replay(&fixture.entries);
        log.state.absent_ceilings = Arc::new(ids.map(|id| (id, u64::MAX >> 1)).collect());
        plan_restore(&create_report(Some(&fixture)), &log).map(drop)
    };
    plan_with_keys(crate::state::limits::MAX_KEY_COUNT).unwrap();
    let result = plan_with_keys(crate::state::limits::MAX_DECISION_BYTES / 16 + 1);
    assert!(matches!(result, Err(RecoveryError::EntryTooLong(_))), "{result:?}");
}

#[test]
fn replacement_of_the_admin_tokens_deletes_the_admins_rules_of_version_5() {
    let mut fixture = create_signed_ledger();
    let rule = leafsign_protocol::login::LoginRule {
        name: "admins".into(),
        team: "admin".into(),
        issuer: "issuer".into(),
        audience: "audience".into(),
        claims: Default::default(),
        role: Some(leafsign_protocol::admin::TokenRole::Admin),
    };
    fixture.apply_valid([create_change(crate::state::AdminEvent::SetLoginRule(rule))]);
    for (new_admin_token_hash, expected_count) in [(None, 1), (Some(Default::default()), 0)] {
        let request = RestoreRequest { new_admin_token_hash, ..create_request(0) };
        let plan = plan_request(&create_report(Some(&fixture)), &fixture, request).unwrap();
        assert_eq!(apply_plan(&fixture, plan).state.login_rules.size(), expected_count);
    }
}

#[test]
fn skips_to_the_stored_ceiling_and_rounds_only_an_uncertified_tree() {
    for (ceiling, expected) in [(40, 40), (70, 96)] {
        let mut lost = create_ledger("h5w8/h5w8", SectorState::Accepted(SECTORS));
        lost.certify_trees(33);
        let backup = Fixture::replay(&lost.entries);
        lost.certify_trees(ceiling);
        let plan = plan_restore(&create_report(Some(&lost)), &backup).unwrap();
        let loss = &plan.description.losses[0];
        assert_eq!((loss.skipped, loss.remaining_after), (expected, 896 - expected));
        assert_eq!(get_free_leaves(&apply_plan(&backup, plan)), expected..896);
    }
}

#[test]
fn names_a_key_that_the_backup_lacks_and_keeps_its_ceiling_and_sectors() {
    let lost = create_signed_ledger();
    let (backup, report) = (Fixture::replay(&lost.entries[..1]), create_report(Some(&lost)));
    let request =
        RestoreRequest { accepted_key_losses: Appended(vec!["other".into()]), ..create_request(0) };
    let error = plan_request(&report, &backup, request).unwrap_err();
    assert!(
        matches!(&error, RecoveryError::UnacceptedKeyLoss(names) if names == "firmware"),
        "{error}"
    );

    let plan = plan_restore(&report, &backup).unwrap();
    assert_eq!(plan.record.keys, report.stores.records[0].keys);
    let absent_key = apply_plan(&backup, plan).state.list_absent_keys().next().unwrap();
    assert_eq!((absent_key.ceiling, absent_key.sectors.unwrap().sectors), (100, SECTORS));
}

#[test]
fn tells_a_missing_key_from_a_live_one_of_its_name() {
    let log = create_signed_ledger();
    let mut report = create_report(Some(&log));
    let missing =
        RecordedKey { name: "firmware".into(), ..RecordedKey::from_ceiling(CeilingId([1; 7]), 9) };
    edit_record(&mut report, |record| _ = record.merge_keys([missing]));
    let error = plan_restore(&report, &log).unwrap_err();
    assert!(
        matches!(&error, RecoveryError::UnacceptedKeyLoss(names) if names == "firmware@01010101010101"),
        "{error}"
    );
}

#[test]
fn asks_about_the_stores_unless_they_show_a_loss_or_a_process_has_survived() {
    let log = create_signed_ledger();
    let report = create_report(Some(&log));
    let error = plan_request(&report, &log, RestoreRequest::default()).unwrap_err();
    assert!(matches!(error, RecoveryError::NeedsStoresAssertion), "{error}");
    let (mut with_survivor, mut with_loss) = (report.clone(), report);
    with_survivor.nodes.has_continuous_uptime = true;
    with_loss.stores.loss = Some(Loss::MissingEntry(log.get_mark().position));
    for report in [with_survivor, with_loss] {
        let plan = plan_request(&report, &log, RestoreRequest::default()).unwrap();
        assert_eq!(get_start(&plan).bounds, [100]);
    }
}

#[test]
fn only_a_generation_goes_on_from_stores_that_are_empty_or_went_back() {
    let earlier = create_signed_ledger();
    let mut log = Fixture::replay(&earlier.entries);
    log.accept_ceiling(200);
    let lost_mark = Mark { hash: [1; 16], ..earlier.get_mark() };
    let [mut heads_behind, mut low_ceilings, mut forked, mut sealed, mut skipped_by_time] =
        [(); 5].map(|()| create_report(Some(&log)));
    heads_behind.stores.heads = create_report(Some(&earlier)).stores.heads;
    heads_behind.nodes.highest_commit = Some(log.get_mark().position);
    edit_record(&mut low_ceilings, |record| record.keys[0].ceiling = 199);
    forked.nodes.lost_marks.push(lost_mark);
    edit_record(&mut sealed, |record| record.lost_mark = Some(lost_mark));
    edit_record(&mut skipped_by_time, |record| record.lost_epoch = Some(log.get_next_epoch()));
    for (report, expected, is_suspect) in [
        (create_report(None), SealCause::StoresEmpty, false),
        (heads_behind, SealCause::StoresRolledBack, false),
        (low_ceilings, SealCause::StoresRolledBack, false),
        (skipped_by_time, SealCause::StoresRolledBack, false),
        (forked, SealCause::StoresRolledBack, true),
        (sealed, SealCause::StoresRolledBack, true),
    ] {
        assert_sealed(plan_restore(&report, &log), expected);
        let restored = apply_plan(&log, plan_generation(&report, &log, 1).unwrap());
        let key = restored.get_key();
        assert_eq!(get_free_leaves(&restored), 896..960);
        assert_eq!((key.is_frozen, key.is_reuse_suspected), (is_suspect, is_suspect));
    }
}

/// The claim can have missed a ceiling that only the confirming read found.
#[test]
fn ceiling_of_a_skip_proves_no_rollback_before_a_leader_has_written_it() {
    let mut lost = create_signed_ledger();
    let backup = Fixture::replay(&lost.entries);
    lost.accept_ceiling(300);
    let restored = apply_plan(&backup, plan_restore(&create_report(Some(&lost)), &backup).unwrap());
    let mut report = create_report(Some(&restored));
    edit_record(&mut report, |record| record.keys[0].ceiling = 100);
    assert_sealed(plan_restore(&report, &restored), SealCause::StoresRolledBack);
    edit_record(&mut report, |record| record.pending_restore = Some(record.owner));
    assert_eq!(get_start(&plan_restore(&report, &restored).unwrap()).bounds, [300]);
}

#[test]
fn seal_refuses_restores_in_its_generation_and_marks_older_data_in_the_next() {
    let mut log = create_signed_ledger();
    let backup = Fixture::replay(&log.entries);
    let seal = Seal::MissingMark(Mark { hash: [1; 16], ..log.get_mark() });
    log.apply_valid([Decision::Seal { seal, suspect_keys: vec![KEY], description: "".into() }]);
    assert_sealed(plan_restore(&create_report(Some(&log)), &log), SealCause::StoresRolledBack);

    let mut next = apply_plan(&log, plan_generation(&create_report(None), &log, 1).unwrap());
    next.apply_valid([create_change(crate::state::AdminEvent::SetKeyFrozen {
        key_index: KEY,
        is_frozen: false,
    })]);
    let report = create_report(Some(&next));
    assert!(!apply_plan(&next, plan_restore(&report, &next).unwrap()).get_key().is_frozen);
    assert!(
        apply_plan(&backup, plan_restore(&report, &backup).unwrap()).get_key().is_reuse_suspected
    );
}

#[test]
fn generations_get_disjoint_leaves_from_a_backup_of_any_age() {
    for params in ["h10w8", "h5w8/h5w8"] {
        let mut backups = vec![create_ledger(params, SectorState::Accepted(SECTORS))];
        for (generation, backup_index, expected) in [(1, 0, 896..960), (2, 0, 960..992)] {
            let backup = &backups[backup_index];
            let plan = plan_generation(&create_report(None), backup, generation).unwrap();
            assert_eq!(plan.description.losses[0].remaining_after, expected.end - expected.start);
            let mut restored = apply_plan(backup, plan);
            assert_eq!(get_free_leaves(&restored), expected, "{params}");
            restored.assert_refused([restored.create_acceptance(expected.end + 1)]);
            backups.push(restored);
        }
        for backup in &backups {
            let restored =
                apply_plan(backup, plan_generation(&create_report(None), backup, 3).unwrap());
            let leaves = &restored.get_key().leaves;
            assert_eq!((leaves.frontier, leaves.get_skipped()), (992, 992), "{params}");
        }
    }
}

#[test]
fn refuses_a_generation_that_the_data_a_node_or_a_store_shows() {
    let backup = create_signed_ledger();
    let plan = plan_generation(&create_report(None), &backup, 2).unwrap();
    let claim =
        StoreRecord { set_number: plan.membership.revision.set_number, ..plan.record.clone() };
    let used = apply_plan(&backup, plan);
    let position = used.get_mark().position;
    let [mut signer, mut replica, mut head, mut record, mut copy, mut interrupted] =
        [(); 6].map(|()| create_report(None));
    signer.nodes.highest_commit = Some(position);
    replica.nodes.participants[1].last = Some(position);
    head.stores.heads = create_report(Some(&used)).stores.heads;
    set_record(&mut record, StoreRecord { pending_restore: None, ..claim.clone() });
    copy.stores.own_records.push(claim.clone().into());
    for (report, log) in [signer, replica, head, record, copy]
        .map(|report| (report, &backup))
        .into_iter()
        .chain([(create_report(None), &used)])
    {
        for generation in [1, 2] {
            let error = plan_generation(&report, log, generation).unwrap_err();
            assert!(
                matches!(error, RecoveryError::UsedGeneration { min_generation: 3, .. }),
                "{error}"
            );
        }
        plan_generation(&report, log, 3).unwrap();
    }

    set_record(&mut interrupted, claim.clone());
    plan_generation(&interrupted, &backup, 1).unwrap_err();
    let repeated = plan_generation(&interrupted, &backup, 2).unwrap();
    assert!(
        repeated.description.epoch > claim.owner
            && repeated.membership.revision.set_number > claim.set_number
    );
    assert_eq!(get_start(&repeated).bounds, [960]);
    for generation in [0, 32] {
        let request =
            RestoreRequest { stores: StoresAssertion::Lost, ..create_request(generation) };
        let error = plan_request(&create_report(None), &backup, request).unwrap_err();
        assert!(matches!(error, RecoveryError::InvalidGeneration(_)), "{error}");
    }
}

#[test]
fn restore_adopts_the_generation_of_the_stores_and_refuses_later_data() {
    let backup = create_signed_ledger();
    let without_key = Fixture::replay(&backup.entries[..1]);
    let next =
        apply_plan(&without_key, plan_generation(&create_report(None), &without_key, 1).unwrap());
    let rescued = apply_plan(&backup, plan_restore(&create_report(Some(&next)), &backup).unwrap());
    assert_eq!((rescued.state.get_generation(), get_free_leaves(&rescued)), (1, 896..960));

    let error = plan_restore(&create_report(Some(&backup)), &rescued).unwrap_err();
    assert!(matches!(error, RecoveryError::LaterGeneration { shown: 1, .. }), "{error}");
    let mut claimed = create_report(Some(&backup));
    claimed.stores.heads[0].as_mut().unwrap().vote.term.epoch = next.state.header.epoch;
    let error = plan_restore(&claimed, &backup).unwrap_err();
    assert!(matches!(error, RecoveryError::LaterGeneration { shown: 1, .. }), "{error}");
}

#[test]
fn restore_adopts_the_sectors_in_the_records_over_unaccepted_ones() {
    let other_sectors = Sectors { recovery_start: 1000, ..SECTORS };
    let report = create_report(Some(&create_ledger("h10w8", SectorState::Placed(other_sectors))));
    for state in [SectorState::Unplaced, SectorState::Placed(SECTORS)] {
        let log = create_ledger("h10w8", state);
        let restored = apply_plan(&log, plan_restore(&report, &log).unwrap());
        assert_eq!(restored.get_key().sectors, SectorState::Placed(other_sectors));
        assert_eq!(get_free_leaves(&restored), 0..1000);
    }

    let (log, mut report) = (create_ledger("h10w8", SectorState::Accepted(SECTORS)), report);
    let later = RecordedSectors { epoch: log.get_next_epoch(), sectors: other_sectors };
    edit_record(&mut report, |record| record.keys[0].sectors = Some(later));
    assert_sealed(plan_restore(&report, &log), SealCause::StoresRolledBack);
}

#[test]
fn key_without_accepted_sectors_gets_no_leaf_in_a_generation_until_later_data_rescues_it() {
    let later_backup = create_signed_ledger();
    for state in [SectorState::Unplaced, SectorState::Placed(SECTORS)] {
        // The surviving record may hold sectors that were never accepted.
        let (log, report) = (create_ledger("h10w8", state), create_report(Some(&later_backup)));
        let request =
            RestoreRequest { accepted_key_losses: Appended::default(), ..create_request(1) };
        let error = plan_request(&report, &log, request).unwrap_err();
        assert!(
            matches!(&error, RecoveryError::UnacceptedKeyLoss(names) if names == "firmware"),
            "{error}"
        );

        let plan = plan_generation(&report, &log, 1).unwrap();
        assert_eq!(plan.description.keys_without_sectors.0, ["firmware"]);
        let mut opened = apply_plan(&log, plan);
        assert_eq!(get_free_leaves(&opened), 1024..1024);
        opened.assert_refused([Decision::SetSectors(vec![(KEY, SectorState::Placed(SECTORS))])]);
        let plan = plan_restore(&create_report(Some(&opened)), &later_backup).unwrap();
        assert_eq!(get_free_leaves(&apply_plan(&later_backup, plan)), 896..960);
    }
}

/// Release 0.4.0 can have passed sectors that only a minority of the records held.
#[test]
fn generation_skips_to_a_ceiling_beyond_the_start_of_its_sector() {
    let log = create_ledger("h10w8", SectorState::Unplaced);
    let mut report = create_report(Some(&create_ledger("h10w8", SectorState::Placed(SECTORS))));
    edit_record(&mut report, |record| record.keys[0].ceiling = 900);
    let mut restored = apply_plan(&log, plan_restore(&report, &log).unwrap());
    assert_eq!(get_free_leaves(&restored), 900..900);
    restored.apply_valid([Decision::SetSectors(vec![(KEY, SectorState::Accepted(SECTORS))])]);
    let plan = plan_generation(&create_report(None), &restored, 1).unwrap();
    assert_eq!(get_free_leaves(&apply_plan(&restored, plan)), 900..960);
}

#[test]
fn data_of_release_0_1_0_opens_only_in_a_generation() {
    let mut log = Fixture::with_lease(10);
    let report = create_report(Some(&create_signed_ledger()));
    log.state.header.cluster_version = PROVISIONAL_VERSION;
    assert!(matches!(plan_restore(&report, &log), Err(RecoveryError::DataIgnoresStores)));
    let plan = plan_generation(&create_report(None), &log, 1).unwrap();
    assert_eq!(get_start(&plan).bounds, [1 << 15]);
}

#[test]
fn refuses_a_restore_on_retired_or_silent_stores_and_beside_an_earlier_release() {
    let log = create_signed_ledger();
    let [mut retired, mut silent, mut mixed] = [(); 3].map(|()| create_report(Some(&log)));
    retired.stores.moved_records = std::mem::take(&mut retired.stores.records);
    // The move kept the first store, whose record names no successor.
    retired.stores.moved_records.push(retired.stores.moved_records[0].clone());
    Arc::make_mut(&mut retired.stores.moved_records[1]).successor_urls = Some(vec!["new".into()]);
    let error = plan_restore(&retired, &log).unwrap_err();
    assert!(matches!(&error, RecoveryError::StoresMovedTo(urls) if urls == &["new"]), "{error}");
    silent.stores.heads.truncate(1);
    mixed.nodes.common_version = 4;
    for generation in [0, 1] {
        assert_sealed(plan_generation(&silent, &log, generation), SealCause::StoresUnavailable);
        assert!(matches!(
            plan_generation(&mixed, &log, generation),
            Err(RecoveryError::EarlierRelease)
        ));
    }
}

#[test]
fn bootstrap_needs_empty_replicas_and_unused_stores() {
    let (empty, used) = (Fixture::replay(&[]), create_signed_ledger());
    let find_error = |report: &ClusterReport| {
        plan_start(report, &empty, Recovery::Bootstrap { admin_token_hash: ADMIN_TOKEN }).err()
    };
    let mut report = create_report(Some(&used));
    assert!(matches!(find_error(&report), Some(RecoveryError::StoreHasRecord(_))));
    (report.stores.records, report.stores.empty_ids) = (Vec::new(), [0].into());
    assert!(matches!(find_error(&report), Some(RecoveryError::StoreHasRecord(_))));
    report.stores.heads.fill(None);
    assert!(find_error(&report).is_none());
    report.nodes.participants[2].last = Some(used.get_mark().position);
    assert!(matches!(find_error(&report), Some(RecoveryError::ReplicaHasData(Slot(2)))));
}

#[test]
fn restore_covers_the_marks_up_to_the_highest_head_and_a_generation_covers_all() {
    let mut lost = create_signed_ledger();
    let backup = Fixture::replay(&lost.entries);
    lost.advance_time(1000);
    let (mut report, claimed) = (create_report(Some(&lost)), lost.get_mark());
    report.nodes.lost_marks.push(claimed);
    lost.advance_time(1000);
    let (restored, later) =
        (apply_plan(&backup, plan_restore(&report, &backup).unwrap()), lost.get_mark());
    assert!(
        restored.state.is_covered(claimed.position) && !restored.state.is_covered(later.position)
    );

    let next = apply_plan(&backup, plan_generation(&create_report(None), &backup, 1).unwrap());
    let mut future = later.position;
    future.term.epoch = Epoch::from_generation(0, u64::MAX);
    assert!(next.state.is_covered(future) && !next.state.is_covered(next.get_mark().position));
}

#[test]
fn destroys_an_undecided_fork_only_if_the_operator_names_its_replica() {
    let log = create_signed_ledger();
    let (mut report, mut request) = (create_report(Some(&log)), create_request(0));
    report.nodes.forked_replicas = vec![Slot(2)];
    request.abandoned_replicas.0.push(Slot(1).to_string());
    let result = plan_request(&report, &log, request.clone());
    assert!(matches!(result, Err(RecoveryError::UndecidedFork(names)) if names == "ledger-2"));
    request.abandoned_replicas.0.push(Slot(2).to_string());
    assert!(plan_request(&report, &log, request).is_ok());
}

/// A search of the list for each name needs 5 billion comparisons, and outlasts the step many times.
#[test]
fn checks_the_loss_of_every_key_within_one_step() {
    let names = (0..crate::state::limits::MAX_KEY_COUNT).map(|index| format!("device-{index:06}"));
    let plan = RecoveryPlan { missing_keys: Appended(names.collect()), ..Default::default() };
    let start_time = std::time::Instant::now();
    super::restore::check_key_losses(&plan, &plan.missing_keys.0).unwrap();
    super::restore::check_key_losses(&plan, &plan.missing_keys.0[1..]).unwrap_err();
    assert!(start_time.elapsed() < crate::timing::STEP_TIMEOUT);
}

/// A generation on partly the same stores seals the ledger with its claim, before it uses a leaf.
#[test]
fn seal_by_a_claim_lets_only_its_own_stores_repeat_the_number() {
    let mut log = create_signed_ledger();
    let plan = plan_generation(&create_report(None), &log, 1).unwrap();
    let claim = StoreRecord { set_number: plan.membership.revision.set_number, ..plan.record };
    let seal = Seal::HigherOwner(claim.owner);
    log.apply_valid([Decision::Seal { seal, suspect_keys: Vec::new(), description: "".into() }]);
    let mut report = create_report(None);
    let error = plan_generation(&report, &log, 1).unwrap_err();
    assert!(matches!(error, RecoveryError::UsedGeneration { min_generation: 2, .. }), "{error}");
    set_record(&mut report, claim);
    plan_generation(&report, &log, 1).unwrap();
}

/// The generation has the same old data as the restore, and none of its stores.
#[test]
fn receipt_of_a_restore_lets_a_generation_keep_the_seed_of_the_key_that_it_lost() {
    let log = create_signed_ledger();
    let (mut report, lost_key) =
        (create_report(Some(&log)), RecordedKey::from_public_key(&[7; 60], 0));
    edit_record(&mut report, |record| _ = record.merge_keys([lost_key.clone()]));
    let mut request = create_request(0);
    request.accepted_key_losses.0.push(lost_key.format_name());
    let receipt_keys = plan_request(&report, &log, request).unwrap().description.receipt_keys;
    let request = RestoreRequest { receipt_keys, ..create_request(1) };
    let record = plan_request(&create_report(None), &log, request).unwrap().record;
    assert_eq!(record.find_key(lost_key.id).map(|key| key.seed_id), Some(lost_key.seed_id));
}

#[test]
fn claim_that_a_node_has_seen_lets_only_its_own_stores_repeat_the_number() {
    let (log, mut report) = (create_signed_ledger(), create_report(None));
    let claimed_epoch = plan_generation(&report, &log, 1).unwrap().record.owner;
    report.nodes.observed.highest_epoch = claimed_epoch;
    let error = plan_generation(&report, &log, 1).unwrap_err();
    assert!(matches!(error, RecoveryError::ClaimInOtherStores(1)), "{error}");
    plan_generation(&report, &log, 2).unwrap();
    let mut head = Head::default();
    head.vote.term.epoch = claimed_epoch;
    report.stores.heads[0] = Some(head);
    plan_generation(&report, &log, 1).unwrap();
}

/// The head of slot 0 has replaced a lost one, and the unreachable head of slot 2 has the latest commit.
#[test]
fn restore_covers_its_whole_past_if_a_new_head_stands_beside_an_unreachable_one() {
    let mut lost = create_signed_ledger();
    let mut backup = Fixture::replay(&lost.entries);
    backup.state.members = crate::replica::fixtures::create_members().into();
    let mut report = create_report(Some(&lost));
    lost.advance_time(1000);
    report.stores.heads.truncate(2);
    for (nonce_offset, expected) in [(0, false), (1, true)] {
        for (slot, head) in (0..).zip(report.stores.heads.iter_mut().flatten()) {
            head.id = crate::replica::fixtures::create_id(slot);
            head.id.nonce += if slot == 0 { nonce_offset } else { 0 };
        }
        let restored = apply_plan(&backup, plan_restore(&report, &backup).unwrap());
        assert_eq!(restored.state.is_covered(lost.get_mark().position), expected);
    }
}

/// A repeated tag would let a call of the lost history take effect after the restore.
#[test]
fn chooses_an_epoch_whose_tag_follows_that_of_the_highest_known_one() {
    let fixture = create_signed_ledger();
    let stored_epoch = fixture.state.header.epoch;
    let later_epoch = Epoch { number: stored_epoch.number + 5, nonce: 77 };
    for previous in [stored_epoch, later_epoch] {
        let mut report = create_report(Some(&fixture));
        report.nodes.observed.highest_epoch = previous;
        for (generation, nonce) in (0..3).flat_map(|it| (0..128).map(move |nonce| (it, nonce))) {
            let (request, certificate) = (create_request(generation), Default::default());
            let recovery = Recovery::Restore { request, certificate, is_dry_run: false };
            let epoch = choose_epoch(&report, &recovery, report.nodes.wall_time_ms, nonce);
            assert_eq!(epoch, CallClock::assign_next_tag(epoch, previous), "nonce {nonce}");
        }
    }
}
