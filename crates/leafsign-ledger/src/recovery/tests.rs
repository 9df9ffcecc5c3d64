use std::time::Duration;

use leafsign_protocol::operator::{Receipt, RestorePlan, RestoreRequest};
use leafsign_protocol::signer::{SignerCommand, SignerEvidence};
use leafsign_protocol::{Epoch, Mark, SessionId, Slot};

use super::{DiskReport, Evidence, Review, Reviewer, Survey, SurveyedSigner, plan_restore};
use crate::Timing;
use crate::state::EpochCause;
use crate::state::tests::fixture::{Fixture, create_request};

const MAX_RATE: u64 = 100;
const ROLLED_BACK: &str = "the ledger was rolled back";

/// Reviews the log of `fixture`, of which the first `applied_count` entries are known to be committed.
fn review_log(fixture: &Fixture, applied_count: usize) -> Review {
    let (applied, tail) = fixture.entries.split_at(applied_count);
    let mut replica = Fixture::replay(applied);
    let mut reviewer = Reviewer::new(replica.state.clone(), tail);
    tail.iter().for_each(|entry| reviewer.apply_entry(entry, &mut replica.archive).unwrap());
    reviewer.finish()
}

fn create_survey(wall_time_ms: u64, signers: &[(u128, Option<Mark>)]) -> Survey {
    let create_report = |slot| DiskReport {
        slot: Slot(slot),
        last_log: None,
        applied: None,
        is_counted: true,
        is_quarantined: false,
        missing_mark: None,
        evidence: Evidence::default(),
    };
    let create_signer = |&(number, mark): &(u128, Option<Mark>)| SurveyedSigner {
        evidence: SignerEvidence {
            name: format!("signer-{number}").into(),
            session_id: SessionId(number),
            wall_time_ms,
            mark,
            last_restore: None,
            mark_time_ms: 0,
            min_epoch: Epoch::default(),
        },
        is_clock_skewed: false,
    };
    Survey {
        replica_count: 3,
        timing: Timing::default(),
        wall_time_ms,
        participants: vec![create_report(0), create_report(1)],
        non_participants: Vec::new(),
        answering_replicas: vec![Slot(0), Slot(1)],
        skewed_replicas: Vec::new(),
        delayed_replicas: Vec::new(),
        signers: signers.iter().map(create_signer).collect(),
        report_times: (0..3).map(|slot| (Slot(slot), Duration::from_secs(2))).collect(),
        conflict_time: Some(Duration::from_secs(1)),
    }
}

fn plan(
    fixture: &Fixture,
    applied_count: usize,
    receipt: Option<&Receipt>,
    stopped_at_ms: Option<u64>,
) -> Result<RestorePlan, String> {
    let request = RestoreRequest {
        earlier_receipt: receipt.cloned(),
        stopped_at_ms,
        operator_wall_time_ms: fixture.wall_time_ms,
        new_admin_token_hash: None,
    };
    let survey = create_survey(fixture.wall_time_ms, &[(9, None)]);
    plan_restore(&survey, &review_log(fixture, applied_count), &request, fixture.get_next_epoch())
}

/// Restores `backup` at the time of `current`, which it replaces, and returns the receipt.
fn restore(current: &mut Fixture, backup: &Fixture, receipt: Option<&Receipt>) -> Receipt {
    let wall_time_ms = current.wall_time_ms + 1000;
    *current = Fixture::replay(&backup.entries);
    current.wall_time_ms = wall_time_ms;
    let plan = plan(current, current.entries.len(), receipt, None).unwrap();
    let skipped_before = current.get_status().skipped;
    current.start_epoch(EpochCause::Restored {
        receipt: plan.receipt.clone(),
        new_admin_token_hash: None,
    });
    assert_eq!(current.get_status().skipped - skipped_before, plan.losses[0].skipped);
    plan.receipt
}

/// Signs as fast as pacing allows for `seconds`, and returns the leaves.
fn sign_at_max_rate(fixture: &mut Fixture, seconds: u64) -> Vec<u64> {
    let signer = fixture.open_active_session(1);
    let mut leaves = Vec::new();
    for _ in 0..seconds {
        fixture.advance_time(1000);
        fixture.build_trees();
        let requests = (0..1200)
            .map(|index| create_request(format!("{}-{index}", fixture.wall_time_ms)))
            .collect();
        let results = fixture.bind_batch(signer, requests);
        leaves.extend(results.into_iter().flatten().map(|leaf| fixture.get_key_leaf_index(leaf)));
    }
    leaves
}

#[test]
fn reuses_no_leaf_or_tree_across_restores_in_any_order() {
    let mut current = Fixture::new("h10w8/h10w8", Some(MAX_RATE));
    let old_backup = Fixture::replay(&current.entries);
    current.advance_time(600_000);
    let new_backup = Fixture::replay(&current.entries);
    let mut highest_leaf = *sign_at_max_rate(&mut current, 60).last().unwrap();
    let mut receipt = None;
    for backup in [&old_backup, &new_backup, &old_backup] {
        receipt = Some(restore(&mut current, backup, receipt.as_ref()));
        let leaves = sign_at_max_rate(&mut current, 60);
        assert!(
            leaves[0] / 1024 > highest_leaf / 1024,
            "leaf {} follows {highest_leaf}",
            leaves[0]
        );
        highest_leaf = *leaves.last().unwrap();
    }
}

#[test]
fn bounds_a_history_that_branched_before_the_uncommitted_tail() {
    let mut fixture = Fixture::new("h20w8", Some(MAX_RATE));
    let committed_count = fixture.entries.len();
    let mut lost = Fixture::replay(&fixture.entries);
    let highest_leaf = *sign_at_max_rate(&mut lost, 100).last().unwrap();
    fixture.advance_time(100_000);
    let get_ceiling =
        |applied_count| plan(&fixture, applied_count, None, None).unwrap().receipt.keys[0].ceiling;
    assert!(get_ceiling(committed_count) > highest_leaf);
    assert!(
        get_ceiling(fixture.entries.len()) < highest_leaf,
        "the tail alone would have been enough"
    );
}

#[test]
fn charges_nothing_for_downtime_after_stopped_at() {
    let mut fixture = Fixture::new("h20w8", Some(MAX_RATE));
    let (entry_count, stopped_at_ms) = (fixture.entries.len(), fixture.wall_time_ms);
    fixture.wall_time_ms += 3_600_000;
    let get_skipped = |stopped_at_ms| {
        plan(&fixture, entry_count, None, stopped_at_ms).map(|plan| plan.losses[0].skipped)
    };
    assert_eq!(get_skipped(Some(stopped_at_ms)), Ok(1024 + 30 * MAX_RATE));
    assert_eq!(get_skipped(None), Ok(1024 + 3630 * MAX_RATE));
    assert!(get_skipped(Some(stopped_at_ms - 1)).unwrap_err().contains("--stopped-at"));
}

#[test]
fn refuses_a_missing_older_or_edited_receipt() {
    let mut current = Fixture::new("h20w8", Some(MAX_RATE));
    let backup = Fixture::replay(&current.entries);
    let first = restore(&mut current, &backup, None);
    let mut second = restore(&mut current, &backup, Some(&first));
    let get_error = |receipt: Option<&Receipt>| {
        plan(&current, current.entries.len(), receipt, None).err().unwrap_or_default()
    };
    assert_eq!(get_error(Some(&second)), "");
    assert!(get_error(None).contains("--no-earlier-restore is false"));
    assert!(get_error(Some(&first)).contains("after this receipt's epoch"));
    second.keys[0].ceiling -= 1;
    assert!(get_error(Some(&second)).contains("checksum"));
}

#[test]
fn needs_a_vouch_from_a_session_whose_end_is_not_known_to_be_committed() {
    let mut fixture = Fixture::new("h10w8", None);
    let (_, second) = (fixture.open_active_session(1), fixture.open_active_session(2));
    let committed_count = fixture.entries.len();
    fixture.submit(None, SignerCommand::CloseSession { session_id: second.session_id });
    let survey = create_survey(fixture.wall_time_ms, &[(1, Some(fixture.get_mark()))]);
    assert!(
        survey
            .check_vouchers(&review_log(&fixture, committed_count))
            .unwrap_err()
            .contains("signer-2")
    );
    assert_eq!(
        survey.check_vouchers(&review_log(&fixture, committed_count + 1)),
        Ok([SessionId(1)].into())
    );
}

#[test]
fn refuses_a_sole_voucher_that_only_the_tail_opens() {
    let mut fixture = Fixture::new("h10w8", None);
    let committed_count = fixture.entries.len();
    fixture.open_session(1);
    let survey = create_survey(fixture.wall_time_ms, &[(1, None)]);
    assert!(survey.check_vouchers(&review_log(&fixture, committed_count)).is_err());
}

#[test]
fn names_a_restore_as_interrupted_only_until_it_is_known_to_be_committed() {
    let mut fixture = Fixture::new("h20w8", Some(MAX_RATE));
    fixture.open_active_session(1);
    let backup = Fixture::replay(&fixture.entries);
    let receipt = restore(&mut fixture, &backup, None);
    let get_cause = |fixture: &Fixture, signers: &[_]| {
        let review = review_log(fixture, backup.entries.len());
        create_survey(fixture.wall_time_ms, signers).check_vouchers(&review).unwrap_err()
    };
    let expected_cause = format!("the restore of epoch {} was interrupted", receipt.epoch);
    for signers in [&[(1, None)][..], &[]] {
        let cause = get_cause(&fixture, signers);
        assert!(cause.starts_with(&expected_cause), "{cause}");
        assert!(!cause.contains("--no-earlier-restore"), "{cause}");
    }

    let restore_index = fixture.get_mark().position.index;
    fixture.advance_time(1);
    let last_entry = fixture.entries.last_mut().unwrap();
    last_entry.payload.tick.as_mut().unwrap().committed_index = restore_index;
    assert!(get_cause(&fixture, &[(1, None)]).contains("no signer had an open session"));
}

#[test]
fn refuses_nothing_lost_on_a_later_mark_or_an_emptied_disk() {
    let mut fixture = Fixture::new("h10w8", None);
    let review = review_log(&fixture, 1);
    let mut survey = create_survey(fixture.wall_time_ms, &[(1, Some(fixture.get_mark()))]);
    assert_eq!(survey.check_nothing_lost(&review), Ok(()));
    survey.participants[1].is_counted = false;
    assert!(survey.check_nothing_lost(&review).unwrap_err().contains("only 1 of 3"));

    fixture.advance_time(1);
    let survey = create_survey(fixture.wall_time_ms, &[(1, Some(fixture.get_mark()))]);
    assert!(survey.check_nothing_lost(&review).unwrap_err().contains("signer-1 has seen"));
}

/// Returns a survey with a signer's mark that the review lacks.
fn create_conflict() -> (Survey, Review) {
    let mut fixture = Fixture::new("h10w8", None);
    let review = review_log(&fixture, 1);
    fixture.advance_time(1);
    (create_survey(fixture.wall_time_ms, &[(1, Some(fixture.get_mark()))]), review)
}

#[test]
fn reports_no_rollback_while_a_missing_replica_may_hold_the_entry() {
    let (mut survey, review) = create_conflict();
    survey.participants[1].is_counted = false;
    let error = survey.check_nothing_lost(&review).unwrap_err();
    assert!(!error.contains(ROLLED_BACK), "{error}");
    assert!(error.contains("unknown") && error.contains("Missing replicas: ledger-2"), "{error}");

    survey.participants.push(DiskReport { slot: Slot(2), ..survey.participants[1].clone() });
    survey.answering_replicas.push(Slot(2));
    assert!(survey.check_nothing_lost(&review).unwrap_err().contains(ROLLED_BACK));
}

#[test]
fn reports_no_rollback_from_a_report_that_may_precede_the_entry() {
    let (mut survey, review) = create_conflict();
    assert!(survey.check_nothing_lost(&review).unwrap_err().contains(ROLLED_BACK));
    survey.report_times.insert(Slot(1), Duration::from_millis(999));
    let error = survey.check_nothing_lost(&review).unwrap_err();
    assert!(error.contains("outdated") && !error.contains("--restored"), "{error}");
}

#[test]
fn reports_a_seal_as_a_rollback_only_if_it_is_committed() {
    let (mut survey, mut review) = create_conflict();
    review.state.missing_mark = survey.signers.remove(0).evidence.mark;
    survey.conflict_time = None;
    assert!(!survey.check_nothing_lost(&review).unwrap_err().contains(ROLLED_BACK));
    survey.participants[0].missing_mark = review.state.missing_mark;
    assert!(survey.check_nothing_lost(&review).unwrap_err().contains(ROLLED_BACK));
}

#[test]
fn plans_the_hour_old_restore_cost() {
    for params in ["h20w8", "h15w8/h10w8", "h10w8"] {
        let mut fixture = Fixture::new(params, Some(MAX_RATE));
        let signer = fixture.open_active_session(1);
        fixture.bind(signer, create_request("a")).unwrap();
        let cost =
            fixture.get_key().get_hour_old_restore_cost(Timing::default().max_clock_error_ms);
        fixture.wall_time_ms += 3_600_000;
        let plan = plan(&fixture, fixture.entries.len(), None, None).unwrap();
        assert_eq!(cost, plan.losses[0].skipped, "{params}");
    }
}
