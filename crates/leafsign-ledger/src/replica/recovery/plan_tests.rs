//! What a cold start skips, and when it is refused.

use std::sync::Arc;

use leafsign_protocol::operator::{Receipt, RestoreRequest, StoresAssertion};
use leafsign_protocol::{Appended, Epoch, Mark, ReplicaId, Slot};

use super::kept_history::KeptHistory;
use super::plan::{Plan, Recovery, RecoveryError, plan_recovery};
use super::receipt::TimeSkipError;
use super::report::{ClusterReport, NodeReport, StoresReport};
use crate::replica::messages::{AnsweredMark, DiskReport, ObservedMarks};
use crate::replica::seal_cause::{Loss, SealCause};
use crate::reservations::{Head, Record, RecordedKey, RecordedMark};
use crate::state::tests::fixture::*;
use crate::state::{
    CeilingId, Decision, EXTENSION_4_VERSION, EpochStart, HEADS_VERSION, PROVISIONAL_VERSION, Seal,
    Verdict,
};
use crate::{KeyEncryptionKey, ReplicaConfig, Timing};

const UPGRADE: Recovery = Recovery::Upgrade { take_over: false, accepted_key_losses: Vec::new() };
/// The seconds of `max_rate` that a skip by time adds for the clocks' errors.
const MARGIN_SECONDS: u64 = 30;

/// Returns the report of three intact disks, whose processes have all restarted.
pub fn create_node_report(wall_time_ms: u64) -> NodeReport {
    let create_disk_report = |slot| DiskReport {
        id: ReplicaId { slot: Slot(slot), nonce: 0 },
        origin: None,
        last: None,
        kept: None,
        is_provisional: false,
        is_quorum_eligible: true,
        is_quarantined: false,
        has_continuous_uptime: false,
        seal: None,
        observed: ObservedMarks::default(),
    };
    NodeReport {
        replica_count: 3,
        timing: Timing::default(),
        slot: Slot(0),
        wall_time_ms,
        participants: (0..3).map(create_disk_report).collect(),
        higher_replica: None,
        forked_replicas: Vec::new(),
        skewed_replicas: Vec::new(),
        delayed_replicas: Vec::new(),
        observed: ObservedMarks::default(),
        has_signer: true,
        has_continuous_uptime: false,
        loss: None,
        commit_count: 0,
        highest_commit: None,
        voters: None,
        lost_marks: Vec::new(),
        common_version: crate::state::CLUSTER_VERSION,
    }
}

/// Adds one store to [`create_node_report`], which `writer` wrote last or which is empty.
fn create_report(wall_time_ms: u64, writer: Option<&Fixture>) -> ClusterReport {
    let mut stores = StoresReport {
        store_count: 1,
        empty_count: 1,
        heads: vec![None; 3],
        ..StoresReport::default()
    };
    if let Some(fixture @ Fixture { state, .. }) = writer {
        let (mark, header) = (fixture.get_mark(), state.header);
        let mut record =
            Record { origin: header.origin.unwrap(), owner: header.epoch, ..Record::default() };
        record.merge_keys(
            state.keys.iter().map(|key| key.identity.to_recorded_key(key.leaves.ceiling)),
        );
        let marked_at_ms = header.clock.wall_time_ms;
        if header.has_heads() {
            let vote = mark.position.ballot();
            stores.heads.fill(Some(Head {
                vote,
                mark: Some(mark),
                marked_at_ms,
                ..Head::default()
            }));
        } else {
            record.is_format_1 = true;
            record.mark = Some(RecordedMark { mark, elapsed_us: 0, wall_time_ms: marked_at_ms });
        }
        (stores.records, stores.empty_count) = (vec![record.into()], 0);
    }
    ClusterReport { nodes: create_node_report(wall_time_ms), stores }
}

/// Returns the report of a backup, whose store holds a later mark of `lost`.
fn report_loss(lost: &Fixture) -> ClusterReport {
    let mut report = create_report(lost.wall_time_ms, Some(lost));
    report.stores.loss = Some(Loss::MissingEntry(lost.get_mark().position));
    report
}

fn create_request(
    report: &ClusterReport,
    stores: StoresAssertion,
    receipt: Option<&Receipt>,
) -> RestoreRequest {
    RestoreRequest {
        stores,
        earlier_receipt: receipt.cloned(),
        no_earlier_restore: receipt.is_none(),
        operator_wall_time_ms: report.nodes.wall_time_ms,
        ..RestoreRequest::default()
    }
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
    let epoch = Epoch { number: report.nodes.wall_time_ms + 2, nonce: 0 };
    let kept = KeptHistory { state: log.state.clone(), ..KeptHistory::default() };
    plan_recovery(report, &kept, &recovery, epoch, &config)
}

fn create_restore(request: RestoreRequest, is_dry_run: bool) -> Recovery {
    Recovery::Restore { request, is_dry_run, certificate: Default::default() }
}

fn plan_restore(
    report: &ClusterReport,
    log: &Fixture,
    request: RestoreRequest,
) -> Result<Plan, RecoveryError> {
    plan_start(report, log, create_restore(request, false))
}

fn plan_with_stores(report: &ClusterReport, log: &Fixture) -> Plan {
    plan_restore(report, log, create_request(report, StoresAssertion::Unstated, None)).unwrap()
}

fn plan_without_stores(
    report: &ClusterReport,
    log: &Fixture,
    receipt: Option<&Receipt>,
) -> Result<Plan, RecoveryError> {
    plan_restore(report, log, create_request(report, StoresAssertion::Lost, receipt))
}

fn get_start(plan: &Plan) -> EpochStart {
    let Decision::StartEpoch(start) = &plan.decisions[0] else {
        panic!("expected StartEpoch first")
    };
    EpochStart::clone(start)
}

/// Returns the cause, if `result` is refused with one.
fn find_seal_cause(result: Result<Plan, RecoveryError>) -> Option<SealCause> {
    match result {
        Err(RecoveryError::Sealed(cause)) => Some(cause),
        result => result.map(|_| None).unwrap(),
    }
}

#[test]
fn refuses_a_restore_whose_entry_exceeds_a_log_record() {
    let fixture = Fixture::new("h10w8", 1);
    let plan_with_keys = |key_count: usize| {
        let mut report = report_loss(&fixture);
        let ids = (0..key_count).map(|index| CeilingId::from_public_key(&index.to_le_bytes()));
        let mut log = Fixture::replay(&fixture.entries);
        log.state.absent_ceilings = Arc::new(ids.map(|id| (id, u64::MAX >> 1)).collect());
        let keys = log.state.absent_ceilings.iter();
        let keys = keys.map(|(&id, &ceiling)| RecordedKey::from_ceiling(id, ceiling));
        Arc::make_mut(&mut report.stores.records[0]).merge_keys(keys);
        plan_restore(&report, &log, create_request(&report, StoresAssertion::Unstated, None))
            .map(drop)
    };
    plan_with_keys(crate::state::limits::MAX_KEY_COUNT).unwrap();
    let result = plan_with_keys(1_000_000);
    assert!(matches!(result, Err(RecoveryError::EntryTooLong(_))), "{result:?}");
}

/// Leases all that the pacing allows, once a second.
fn lease_at_max_rate(fixture: &mut Fixture, seconds: u64) {
    let session = fixture.open_session(1);
    for _ in 0..seconds {
        fixture.advance_time(1000);
        let leaves = &fixture.get_key().leaves;
        let leaves = leaves.frontier..leaves.get_paced_end(fixture.state.header.clock.elapsed_us);
        fixture.certify_trees(leaves.end);
        fixture.apply_valid([Decision::Lease { key_index: KEY, session, leaves }]);
    }
}

/// Returns a copy of `fixture` as the upgrade from release 0.1.0 would leave it.
fn create_provisional(fixture: &Fixture) -> Fixture {
    let mut copy = Fixture::replay(&fixture.entries);
    copy.state.header.cluster_version = PROVISIONAL_VERSION;
    copy.state.header.accepted.position = Default::default();
    let leaves = &mut Arc::make_mut(&mut copy.state.keys[0]).leaves;
    leaves.ceiling = leaves.frontier;
    copy
}

fn add_heads(mut fixture: Fixture) -> Fixture {
    fixture.apply_valid([Decision::RaiseVersion { cluster_version: HEADS_VERSION }]);
    fixture
}

/// Returns a copy of `fixture` as release 0.2.0 would have written it.
fn create_without_heads(fixture: &Fixture) -> Fixture {
    let mut copy = Fixture::replay(&fixture.entries);
    copy.state.header.cluster_version = HEADS_VERSION - 1;
    copy
}

#[test]
fn skips_to_the_stored_ceiling_and_rounds_only_an_uncertified_tree() {
    for (ceiling, expected) in [(40, 40), (70, 96)] {
        let mut lost = add_heads(Fixture::new("h5w8/h5w8", 1));
        lost.certify_trees(33);
        let backup = Fixture::replay(&lost.entries);
        lost.certify_trees(ceiling);
        let plan = plan_with_stores(&report_loss(&lost), &backup);
        assert_eq!(
            (get_start(&plan).bounds, plan.description.voids_bindings),
            (vec![expected], false)
        );
        assert_eq!(plan.description.losses[0].skipped, expected);
    }
}

#[test]
fn tells_a_missing_key_from_a_live_one_of_its_name() {
    let log = add_heads(Fixture::new("h10w8", 1));
    let mut report = report_loss(&log);
    let missing =
        RecordedKey { id: CeilingId([1; 7]), ceiling: 9, name: "firmware".into(), seed_id: None };
    Arc::make_mut(&mut report.stores.records[0]).merge_keys([missing]);
    let request = create_request(&report, StoresAssertion::Unstated, None);
    let plan = plan_start(&report, &log, create_restore(request, true)).unwrap();
    assert_eq!(plan.description.missing_keys.0, ["firmware@01010101010101"]);
}

#[test]
fn names_a_key_that_the_backup_lacks_and_keeps_its_ceiling() {
    let mut lost = add_heads(Fixture::new("h10w8", 1));
    let backup = Fixture::replay(&lost.entries[..1]);
    lost.accept_ceiling(9);
    let report = report_loss(&lost);
    let plan_accepting = |name: &str, is_dry_run| {
        let request = create_request(&report, StoresAssertion::Unstated, None);
        let request =
            RestoreRequest { accepted_key_losses: Appended(vec![name.into()]), ..request };
        plan_start(&report, &backup, create_restore(request, is_dry_run))
    };
    let error = plan_accepting("other", false).unwrap_err();
    assert!(
        matches!(&error, RecoveryError::UnacceptedKeyLoss(names) if names == "firmware"),
        "{error}"
    );
    assert_eq!(plan_accepting("other", true).unwrap().description.missing_keys.0, ["firmware"]);

    let plan = plan_accepting("firmware", false).unwrap();
    let id = CeilingId::from_public_key(&lost.get_key().identity.public_key);
    assert_eq!((get_start(&plan).absent_ceilings[&id], plan.record.find_ceiling(id)), (9, Some(9)));
    assert_eq!(plan.description.receipt.unwrap().keys[0].ceiling, 9);
}

#[test]
fn names_a_key_that_the_skip_exhausts() {
    let log = add_heads(Fixture::new("h10w8", 1));
    let error =
        plan_without_stores(&create_report(log.wall_time_ms, None), &log, None).unwrap_err();
    assert!(
        matches!(&error, RecoveryError::UnacceptedKeyLoss(names) if names == "firmware"),
        "{error}"
    );
}

#[test]
fn asks_about_the_stores_unless_they_show_a_loss_or_a_process_has_survived() {
    let log = add_heads(Fixture::with_lease(10));
    let mut report = create_report(log.wall_time_ms, Some(&log));
    let plan_asserting = |report: &ClusterReport, stores| {
        plan_restore(report, &log, create_request(report, stores, None))
    };
    let error = plan_asserting(&report, StoresAssertion::Unstated).unwrap_err();
    assert!(matches!(error, RecoveryError::NeedsStoresAssertion), "{error}");
    assert_eq!(get_start(&plan_asserting(&report, StoresAssertion::Intact).unwrap()).bounds, [100]);
    report.nodes.has_continuous_uptime = true;
    assert_eq!(
        get_start(&plan_asserting(&report, StoresAssertion::Unstated).unwrap()).bounds,
        [100]
    );
}

#[test]
fn trusts_no_stores_that_are_empty_or_behind_a_known_commit() {
    let earlier = add_heads(Fixture::with_lease(10));
    let mut log = Fixture::replay(&earlier.entries);
    log.accept_ceiling(200);
    let mut behind = create_report(log.wall_time_ms, Some(&earlier));
    behind.nodes.highest_commit = Some(log.get_mark().position);
    // The log and the heads have gone on past a commit of another history.
    let mut overtaken = create_report(log.wall_time_ms, Some(&log));
    overtaken.nodes.loss = Some(Loss::MissingEntry(earlier.get_mark().position));
    let mut refilled = report_loss(&log);
    Arc::make_mut(&mut refilled.stores.records[0]).lost_epoch = Some(log.get_next_epoch());
    for (report, expected) in [
        (create_report(log.wall_time_ms, None), SealCause::StoresEmpty),
        (behind, SealCause::StoresRolledBack),
        (overtaken, SealCause::StoresRolledBack),
        (refilled, SealCause::StoresRolledBack),
        (report_loss(&create_without_heads(&earlier)), SealCause::StoresRolledBack),
    ] {
        let request = create_request(&report, StoresAssertion::Intact, None);
        assert_eq!(find_seal_cause(plan_restore(&report, &log, request)), Some(expected));
        let plan = plan_without_stores(&report, &log, None).unwrap();
        assert_eq!(get_start(&plan).bounds, [10 + BURST + 100 * MARGIN_SECONDS]);
    }
}

#[test]
fn extends_the_record_of_a_restore_that_the_operator_denies() {
    let log = add_heads(Fixture::with_lease(10));
    let mut report = create_report(log.wall_time_ms + 100_000, Some(&log));
    let record = Arc::make_mut(&mut report.stores.records[0]);
    (record.owner.number, record.keys[0].ceiling) = (log.wall_time_ms + 90_000, 15_000);
    let plan = plan_without_stores(&report, &log, None).unwrap();
    assert_eq!(get_start(&plan).bounds, [15_000 + 100 * (10 + MARGIN_SECONDS)]);
}

#[test]
fn refuses_every_recovery_on_retired_or_silent_stores() {
    let log = add_heads(Fixture::with_lease(10));
    let mut retired = create_report(log.wall_time_ms, Some(&log));
    retired.stores.moved_records = std::mem::take(&mut retired.stores.records);
    // The move kept the first store, whose record names no successor.
    retired.stores.moved_records.push(retired.stores.moved_records[0].clone());
    Arc::make_mut(&mut retired.stores.moved_records[1]).successor_urls = Some(vec!["new".into()]);
    let mut silent = create_report(log.wall_time_ms, Some(&log));
    silent.stores.heads.truncate(1);
    for stores in [None, Some(StoresAssertion::Intact), Some(StoresAssertion::Lost)] {
        let plan_recovery = |report| match stores {
            Some(stores) => plan_restore(report, &log, create_request(report, stores, None)),
            None => plan_start(report, &log, Recovery::Refill(Default::default())),
        };
        let error = plan_recovery(&retired).unwrap_err();
        assert!(
            matches!(&error, RecoveryError::StoresMovedTo(urls) if urls == &["new"]),
            "{error}"
        );
        assert_eq!(find_seal_cause(plan_recovery(&silent)), Some(SealCause::StoresUnavailable));
    }
}

#[test]
fn refill_skips_nothing_and_needs_intact_disks_a_survivor_and_every_store() {
    let log = add_heads(Fixture::with_lease(10));
    let mut report = create_report(log.wall_time_ms, None);
    report.nodes.has_continuous_uptime = true;
    report.nodes.participants[0].is_quorum_eligible = false;
    let plan = plan_start(&report, &log, Recovery::Refill(Default::default())).unwrap();
    assert!(get_start(&plan).bounds.is_empty() && plan.creates_records && plan.needs_all_stores);
    assert_eq!(plan.record.keys[0].ceiling, 100);

    const LOSS: Loss = Loss::LaterEpoch(Epoch { number: 1, nonce: 0 });
    let too_few_disks = SealCause::TooFewDisks { eligible_count: 1, replica_count: 3 };
    type Edit = fn(&mut ClusterReport);
    let cases: [(Edit, RecoveryError); 5] = [
        (|report| report.nodes.has_continuous_uptime = false, RecoveryError::NeedsContinuousUptime),
        (|report| report.nodes.participants[1].is_quorum_eligible = false, too_few_disks.into()),
        (|report| report.nodes.loss = Some(LOSS), SealCause::RolledBack(LOSS).into()),
        (|report| report.stores.loss = Some(LOSS), SealCause::RolledBack(LOSS).into()),
        (|report| report.stores.heads.truncate(2), RecoveryError::NeedsAllStores),
    ];
    for (edit_report, expected) in cases {
        let mut report = report.clone();
        edit_report(&mut report);
        let error = plan_start(&report, &log, Recovery::Refill(Default::default())).unwrap_err();
        assert_eq!(error.to_string(), expected.to_string());
    }
}

#[test]
fn bootstrap_needs_empty_replicas_and_unused_stores() {
    let (empty, used) = (Fixture::replay(&[]), add_heads(Fixture::with_lease(10)));
    let find_error = |report: &ClusterReport| {
        plan_start(report, &empty, Recovery::Bootstrap { admin_token_hash: ADMIN_TOKEN }).err()
    };
    let mut report = create_report(used.wall_time_ms, Some(&used));
    assert!(matches!(find_error(&report), Some(RecoveryError::StoreHasRecord(_))));
    (report.stores.records, report.stores.empty_count) = (Vec::new(), 1);
    assert!(matches!(find_error(&report), Some(RecoveryError::StoreHasRecord(_))));
    report.stores.heads.fill(None);
    assert!(find_error(&report).is_none());
    report.nodes.participants[2].last = Some(used.get_mark().position);
    assert!(matches!(find_error(&report), Some(RecoveryError::ReplicaHasData(Slot(2)))));
}

#[test]
fn reuses_no_leaf_or_tree_across_restores_in_any_order_without_stores() {
    let mut current = add_heads(Fixture::new("h10w8/h10w8", 500));
    let (mut backups, mut receipt) = (vec![current.entries.clone()], None);
    for backup_index in [0, 0, 1, 3, 2, 0, 6] {
        lease_at_max_rate(&mut current, 3);
        backups.push(current.entries.clone());
        lease_at_max_rate(&mut current, 40);
        let (report, used_end) =
            (create_report(current.wall_time_ms, None), current.get_key().get_certified_end());
        current = Fixture::replay(&backups[backup_index]);
        let plan = plan_without_stores(&report, &current, receipt.as_ref()).unwrap();
        assert!(
            get_start(&plan).bounds[0] >= used_end,
            "{:?} is below {used_end}",
            get_start(&plan).bounds
        );
        (current.wall_time_ms, receipt) =
            (report.nodes.wall_time_ms, plan.description.receipt.clone());
        current.start_epoch(get_start(&plan));
    }
}

#[test]
fn skips_by_the_time_from_the_last_possible_branch_to_stopped_at() {
    let mut log = add_heads(Fixture::new("h20w8", 100));
    log.accept_ceiling(0);
    let accepted_time_ms = log.wall_time_ms;
    log.advance_time(5000);
    // Without heads, a lost history may have branched off before the last entry.
    for (log, covered_seconds) in [(create_without_heads(&log), 0), (log, 5)] {
        let mut report = create_report(accepted_time_ms + 3_600_000, None);
        let plan_until = |report: &ClusterReport, stopped_at_ms| {
            let request = RestoreRequest {
                stopped_at_ms,
                ..create_request(report, StoresAssertion::Lost, None)
            };
            plan_restore(report, &log, request).map(|plan| get_start(&plan).bounds[0])
        };
        let compute_bound =
            |seconds: u64| BURST + 100 * (seconds - covered_seconds + MARGIN_SECONDS);
        assert_eq!(plan_until(&report, None).unwrap(), compute_bound(3600));
        let stopped_at_ms = Some(accepted_time_ms + 60_000);
        assert_eq!(plan_until(&report, stopped_at_ms).unwrap(), compute_bound(60));
        report.nodes.observed.activity_time_ms = accepted_time_ms + 61_000;
        assert!(matches!(
            plan_until(&report, stopped_at_ms),
            Err(RecoveryError::TimeSkip(TimeSkipError::LaterActivity(1000)))
        ));
    }
}

#[test]
fn refuses_a_missing_older_or_edited_receipt() {
    let log = add_heads(Fixture::with_lease(10));
    let [older, latest] = [1000, 2000].map(|delay_ms| {
        plan_without_stores(&create_report(log.wall_time_ms + delay_ms, None), &log, None)
            .unwrap()
            .description
            .receipt
            .unwrap()
    });
    let mut edited = latest.clone();
    edited.keys[0].ceiling -= 1;
    let mut report = create_report(log.wall_time_ms + 3000, None);
    report.nodes.observed.last_restore = Some(latest.epoch);
    let find_error = |receipt| match plan_without_stores(&report, &log, receipt) {
        Err(RecoveryError::TimeSkip(error)) => Some(error),
        result => result.map(|_| None).unwrap(),
    };
    assert!(matches!(find_error(None), Some(TimeSkipError::EarlierRestore(_))));
    assert!(matches!(find_error(Some(&older)), Some(TimeSkipError::StaleReceipt { .. })));
    assert!(matches!(find_error(Some(&edited)), Some(TimeSkipError::Checksum)));
    assert!(find_error(Some(&latest)).is_none());
}

#[test]
fn data_without_heads_skips_to_the_ceilings_and_its_restore_voids_bindings() {
    let log = create_without_heads(&add_heads(Fixture::with_lease(10)));
    let report = create_report(log.wall_time_ms, Some(&log));
    let plan = plan_start(&report, &log, UPGRADE).unwrap();
    assert_eq!((get_start(&plan).bounds, plan.description.voids_bindings), (vec![100], false));
    assert!(plan_with_stores(&report_loss(&log), &log).description.voids_bindings);
    let cause = find_seal_cause(plan_start(&report_loss(&log), &log, UPGRADE));
    assert!(matches!(cause, Some(SealCause::RolledBack(_))), "{cause:?}");
}

#[test]
fn notices_stores_without_heads_that_went_back_in_the_epoch_after_their_loss() {
    let mut log = add_heads(Fixture::new("h10w8", 1));
    let mut report = create_report(log.wall_time_ms, Some(&create_without_heads(&log)));
    Arc::make_mut(&mut report.stores.records[0]).lost_epoch = Some(log.state.header.epoch);
    assert_eq!(find_seal_cause(plan_start(&report, &create_without_heads(&log), UPGRADE)), None);
    log.advance_time(1000);
    log.accept_ceiling(9);
    let result = plan_start(&report, &create_without_heads(&log), UPGRADE);
    assert_eq!(find_seal_cause(result), Some(SealCause::StoresRolledBack));
}

#[test]
fn upgrade_from_0_1_0_needs_unused_stores_and_records_each_frontier() {
    let source = add_heads(Fixture::with_lease(10));
    let log = create_provisional(&source);
    let plan = plan_start(&create_report(log.wall_time_ms, None), &log, UPGRADE).unwrap();
    assert_eq!(plan.record.keys[0].ceiling, 10);
    for upgraded in [create_without_heads(&source), source] {
        let error = plan_start(&create_report(log.wall_time_ms, Some(&upgraded)), &log, UPGRADE)
            .unwrap_err();
        assert!(matches!(error, RecoveryError::StoresUsedSinceUpgrade), "{error}");
    }
}

/// Release 0.1.0 ignores the stores, and may have run again after the upgrade.
#[test]
fn restores_data_of_0_1_0_by_time_whatever_the_stores_hold() {
    let source = add_heads(Fixture::with_lease(10));
    let log = create_provisional(&source);
    for report in [
        create_report(log.wall_time_ms, None),
        report_loss(&Fixture::replay(&source.entries[..1])),
        report_loss(&source),
    ] {
        let plan = plan_with_stores(&report, &log);
        assert_eq!(get_start(&plan).bounds, [10 + BURST + 100 * MARGIN_SECONDS]);
    }
}

#[test]
fn upgrade_gives_replicas_with_different_known_commits_the_same_state() {
    let source = add_heads(Fixture::with_lease(10));
    let states = [0, 1].map(|age_ms| {
        let mut log = create_provisional(&source);
        log.state.header.accepted.wall_time_ms -= age_ms;
        log.start_epoch(get_start(
            &plan_start(&create_report(log.wall_time_ms, None), &log, UPGRADE).unwrap(),
        ));
        log.state.encode()
    });
    assert!(states[0] == states[1]);
}

/// Release 0.1.0 certified trees above the frontier, so the upgrade's ceiling is below them.
#[test]
fn never_certifies_a_tree_again_that_release_0_1_0_certified_ahead() {
    let mut source = add_heads(Fixture::new("h10w8/h5w8", 1));
    source.certify_trees(64);
    let early_backup = create_provisional(&source);
    source.certify_trees(BURST);
    let mut upgraded = create_provisional(&source);
    let plan = plan_start(&create_report(source.wall_time_ms, None), &upgraded, UPGRADE).unwrap();
    upgraded.start_epoch(get_start(&plan));
    assert_eq!(upgraded.get_key().leaves.get_skipped(), 0);

    let bound = get_start(&plan_with_stores(&report_loss(&upgraded), &early_backup)).bounds[0];
    assert!(bound >= upgraded.get_key().get_certified_end(), "bound {bound}");
    // The lost history may also have leased a burst, and certified another above that.
    assert!(bound >= 2 * BURST, "bound {bound}");
}

#[test]
fn trusts_heads_that_hold_a_lost_mark_whatever_its_time() {
    let mut lost = Fixture::with_lease(10);
    let mut backup = Fixture::replay(&lost.entries);
    lost.advance_time(1000);
    for fixture in [&mut backup, &mut lost] {
        fixture.state.header.cluster_version = HEADS_VERSION;
    }
    let mut report = report_loss(&lost);
    report.nodes.lost_marks.push(AnsweredMark { mark: lost.get_mark(), wall_time_ms: 1 });
    assert_eq!(get_start(&plan_with_stores(&report, &backup)).bounds, [100]);
}

/// Returns a history of cluster version 4 that has signed with its key.
fn create_signed_history() -> Fixture {
    let mut fixture = Fixture::with_lease(4);
    fixture.apply_valid([Decision::RaiseVersion { cluster_version: EXTENSION_4_VERSION }]);
    fixture.sign_one("first", Verdict::Bind(0)).unwrap();
    fixture
}

fn is_suspect_after_skip(report: &ClusterReport, mut log: Fixture) -> bool {
    let plan = plan_without_stores(report, &log, None).unwrap();
    log.apply_valid(plan.decisions);
    log.get_key().is_frozen && log.get_key().is_reuse_suspected
}

#[test]
fn suspects_a_key_on_a_mark_that_arrives_after_the_seal() {
    let mut log = create_signed_history();
    let create_lost_mark = |byte| Mark { hash: [byte; 16], ..log.get_mark() };
    let (seal, mark) = (Seal::MissingMark(create_lost_mark(1)), create_lost_mark(2));
    log.apply_valid([Decision::Seal { seal, suspect_keys: Vec::new(), description: "".into() }]);
    let mut report = report_loss(&log);
    assert!(!is_suspect_after_skip(&report, Fixture::replay(&log.entries)));
    report.nodes.lost_marks.push(AnsweredMark { mark, wall_time_ms: 0 });
    assert!(is_suspect_after_skip(&report, log));
}

#[test]
fn distrusts_stores_whose_history_repeated_the_kept_ballot() {
    let log = create_signed_history();
    let mut report = report_loss(&log);
    report.stores.conflicting_mark = Some(Mark { hash: [1; 16], ..log.get_mark() });
    let result =
        plan_restore(&report, &log, create_request(&report, StoresAssertion::Intact, None));
    assert_eq!(find_seal_cause(result), Some(SealCause::StoresRolledBack));
    assert!(is_suspect_after_skip(&report, log));
}

#[test]
fn destroys_an_undecided_fork_only_if_the_operator_names_its_replica() {
    let log = create_signed_history();
    let mut report = report_loss(&log);
    report.nodes.forked_replicas = vec![Slot(2)];
    let mut request = create_request(&report, StoresAssertion::Intact, None);
    request.abandoned_replicas.0.push(Slot(1).to_string());
    let result = plan_restore(&report, &log, request.clone());
    assert!(matches!(result, Err(RecoveryError::UndecidedFork(names)) if names == "ledger-2"));
    request.abandoned_replicas.0.push(Slot(2).to_string());
    assert!(plan_restore(&report, &log, request).is_ok());
}
