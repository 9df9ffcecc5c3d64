//! A copy of an answered request arrives late, and must have no effect (I11).

use leafsign_protocol::admin::{AdminRequest, KeyState, TeamSpec};
use leafsign_protocol::mutants::Mutant;
use leafsign_protocol::operation::CallIdentity;
use leafsign_protocol::signer::SignRequest;
use leafsign_protocol::{ErrorCode, TokenHash};
use leafsign_testkit::simulator::{
    AlteredState, Answer, Cut, Fault, MAIN_KEY, NodeId, Property, Request, Settings, TEAM,
    Violation, World, create_key_request, create_quota_update,
};

use crate::script::*;

/// Below the signer's timeout, and long enough for the calls that overtake the delayed copy.
const DELAY_MS: u64 = 3000;

fn create_two_signer_settings() -> Settings {
    let mut settings = Settings { signer_count: 2, ..create_settings() };
    settings.timing.session_timeout_ms = 10 * DELAY_MS;
    settings
}

fn create_freeze_request(is_frozen: bool) -> AdminRequest {
    AdminRequest::SetKeyFrozen { name: MAIN_KEY.into(), is_frozen }
}

/// Returns the code of the refusal, if there is one.
fn call_signer(world: &mut World, index: usize, request: Request) -> Outcome<Option<ErrorCode>> {
    Ok(match world.call_signer(index, request, 10_000)?.expect("the signer answers") {
        Answer::Refusal(problem) => Some(problem.code),
        _ => None,
    })
}

fn apply_change(world: &mut World, request: AdminRequest) -> Outcome {
    assert_eq!(call_signer(world, 1, Request::Admin(request))?, None);
    Ok(())
}

/// Applies more changes than the ledger remembers by their count.
fn apply_other_changes(world: &mut World) -> Outcome {
    for quota in 1000..2100 {
        world.send_request(1, Request::Admin(create_quota_update(TEAM, quota)));
    }
    apply_change(world, create_quota_update(TEAM, 2100))
}

fn delay_first_signer(world: &mut World, replicas: Vec<NodeId>, duration_ms: u64) {
    cut_links(world, vec![NodeId::Signer(0)], replicas, Cut::Hold, duration_ms);
}

/// The first signer's next submission waits in the link to its home, and a second copy is answered.
fn delay_first_copy(world: &mut World) -> Outcome {
    choose_home(world, 1)?;
    delay_first_signer(world, vec![rank_replicas(world)[1]], DELAY_MS);
    Ok(())
}

/// Checks that the refused `request` has spent no leaf, and that a new attempt gets one.
fn check_settled_refusal(world: &mut World, request: Request, expected_spent: u64) -> Outcome {
    apply_change(world, create_freeze_request(false))?;
    world.run_for(DELAY_MS)?;
    if get_key_status(world, MAIN_KEY)?.spent != expected_spent {
        let description = format!("{request} spent a leaf after its refusal");
        return Err(Violation { property: Property::Linearizability, description });
    }
    assert_eq!(call_signer(world, 0, request)?, None);
    Ok(())
}

#[test]
fn hedged_unfreeze_does_not_undo_a_later_freeze() {
    assert_passes(&create_two_signer_settings(), |world| {
        let mut attempt_count = 0;
        // The client chooses its first signer.
        for index in [0, 1, 0, 1] {
            cut_links(
                world,
                vec![NodeId::Signer(index)],
                list_replicas(world),
                Cut::Hold,
                DELAY_MS,
            );
            world.send_with_retries(Request::Admin(create_freeze_request(false)));
            world.run_for(DELAY_MS / 2)?;
            attempt_count = attempt_count.max(world.take_call_results()[0].attempt_count);
            let freeze = Request::Admin(create_freeze_request(true));
            assert_eq!(call_signer(world, 1 - index, freeze)?, None);
            world.run_for(DELAY_MS)?;
            assert_eq!(get_key_status(world, MAIN_KEY)?.state, KeyState::Frozen);
        }
        assert!(attempt_count > 1);
        Ok(())
    });
}

#[test]
fn refused_change_is_not_applied_later() {
    let settings = create_two_signer_settings();
    assert_caught(Mutant::ForgetsOperations, Property::Linearizability, settings, |world| {
        delay_first_copy(world)?;
        let update = Request::Admin(create_quota_update("late", 1));
        assert_eq!(call_signer(world, 0, update)?, Some(ErrorCode::NotFound));
        let spec = TeamSpec { name: "late".into(), ..TeamSpec::default() };
        apply_change(world, AdminRequest::CreateTeam(spec))?;
        world.run_for(DELAY_MS)
    });
}

#[test]
fn change_is_not_applied_again_after_many_others() {
    let settings = create_two_signer_settings();
    assert_caught(Mutant::ForgetsOperations, Property::Linearizability, settings, |world| {
        delay_first_copy(world)?;
        assert_eq!(call_signer(world, 0, Request::Admin(create_quota_update(TEAM, 1)))?, None);
        apply_other_changes(world)?;
        world.run_for(DELAY_MS)
    });
}

#[test]
fn resumed_signer_does_not_repeat_a_change_whose_outcome_is_removed() {
    let settings = create_two_signer_settings();
    assert_caught(Mutant::ForgetsOperations, Property::Linearizability, settings, |world| {
        delay_first_signer(world, list_replicas(world), 50);
        world.send_request(0, Request::Admin(create_quota_update(TEAM, 1)));
        world.run_for(20)?;
        world.inject_fault(Fault::TakeSnapshot);
        world.run_for(185_000)?;
        apply_other_changes(world)?;
        let nodes = vec![NodeId::Signer(0)];
        world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: DELAY_MS });
        world.run_for(2 * DELAY_MS)
    });
}

#[test]
fn request_spends_no_leaf_after_its_retry_was_refused() {
    let settings = create_two_signer_settings();
    assert_caught(Mutant::AcceptsSupersededCopy, Property::Linearizability, settings, |world| {
        sign(world, MAIN_KEY)?;
        let spent = get_key_status(world, MAIN_KEY)?.spent;
        apply_change(world, create_freeze_request(true))?;
        // No copy arrives before the signer's timeout.
        delay_first_signer(world, list_replicas(world), 2 * DELAY_MS);
        let request = world.create_sign_request(MAIN_KEY);
        assert_eq!(call_signer(world, 0, request.clone())?, Some(ErrorCode::Unavailable));
        assert_eq!(call_signer(world, 1, request.clone())?, Some(ErrorCode::KeyFrozen));
        check_settled_refusal(world, request, spent)
    });
}

#[test]
fn request_spends_no_leaf_after_an_earlier_leader_refused_its_retry() {
    let settings = create_two_signer_settings();
    assert_caught(Mutant::AcceptsSupersededCopy, Property::Linearizability, settings, |world| {
        sign(world, MAIN_KEY)?;
        let spent = get_key_status(world, MAIN_KEY)?.spent;
        apply_change(world, create_freeze_request(true))?;
        delay_first_copy(world)?;
        let request = world.create_sign_request(MAIN_KEY);
        assert_eq!(call_signer(world, 0, request.clone())?, Some(ErrorCode::Unavailable));
        assert_eq!(call_signer(world, 1, request.clone())?, Some(ErrorCode::KeyFrozen));
        kill(world, vec![rank_replicas(world)[0]], 2 * DELAY_MS);
        check_settled_refusal(world, request, spent)
    });
}

#[test]
fn signs_a_refused_request_on_a_signer_that_has_not_seen_the_refusal() {
    assert_passes(&create_two_signer_settings(), |world| {
        sign(world, MAIN_KEY)?;
        apply_change(world, create_freeze_request(true))?;
        cut_links(world, list_replicas(world), vec![NodeId::Signer(0)], Cut::Hold, 300);
        let request = world.create_sign_request(MAIN_KEY);
        assert_eq!(call_signer(world, 1, request.clone())?, Some(ErrorCode::KeyFrozen));
        apply_change(world, create_freeze_request(false))?;
        assert_eq!(call_signer(world, 0, request)?, None);
        Ok(())
    });
}

#[test]
fn answers_each_signer_that_has_an_attempt_of_one_key_creation() {
    assert_passes(&create_two_signer_settings(), |world| {
        let signers = vec![NodeId::Signer(0), NodeId::Signer(1)];
        cut_links(world, signers, rank_replicas(world).split_off(1), Cut::Drop, 60_000);
        world.run_for(DELAY_MS)?;
        for index in [0, 1] {
            let identity = CallIdentity { started_at_ms: 0, nonce: "nonce".into() };
            let request = create_key_request(&format!("key-{index}"), "h5w2", 40);
            let attempt = Request::Attempt(request, identity);
            world.send_request(1 - index, attempt.clone());
            assert_eq!(call_signer(world, index, attempt.clone())?, None);
            assert_eq!(call_signer(world, index, attempt)?, None);
        }
        Ok(())
    });
}

#[test]
fn answered_unfreeze_is_not_applied_again_after_a_restore() {
    assert_passes(&create_two_signer_settings(), |world| {
        apply_change(world, create_freeze_request(true))?;
        take_backup(world)?;
        let unfreeze = world.identify_change(create_freeze_request(false));
        assert_eq!(call_signer(world, 0, unfreeze.clone())?, None);
        apply_change(world, create_freeze_request(true))?;
        restore_backup(world, 1)?;
        let code = call_signer(world, 0, unfreeze)?;
        assert_eq!(get_key_status(world, MAIN_KEY)?.state, KeyState::Frozen);
        assert_eq!(code, Some(ErrorCode::Unavailable));
        let unfreeze = world.identify_change(create_freeze_request(false));
        assert_eq!(call_signer(world, 0, unfreeze)?, None);
        Ok(())
    });
}

fn upgrade_cluster(world: &mut World) -> Outcome {
    world.finish_upgrade();
    let is_raised = |world: &World| world.list_statuses().any(|it| it.cluster_version >= 5);
    assert!(world.run_until(15_000, is_raised)?, "the cluster version did not rise");
    keep_signing(world, 2000)
}

#[test]
fn change_is_not_applied_again_after_a_restore_of_older_data_without_a_replica() {
    assert_passes(&Settings { first_version: 4, ..create_two_signer_settings() }, |world| {
        upgrade_cluster(world)?;
        let unfreeze = world.identify_change(create_freeze_request(false));
        assert_eq!(call_signer(world, 0, unfreeze.clone())?, None);
        kill(world, list_replicas(world).split_off(2), 60_000);
        let slots = world.list_slots()[..2].to_vec();
        world.inject_fault(Fault::RestoreBackup { slots, backup: 0 });
        wait_for_seal(world)?;
        recover_restored(world)?;
        apply_change(world, create_freeze_request(true))?;
        assert_eq!(call_signer(world, 0, unfreeze)?, Some(ErrorCode::Unavailable));
        assert_eq!(get_key_status(world, MAIN_KEY)?.state, KeyState::Frozen);
        Ok(())
    });
}

#[test]
fn answered_key_creation_creates_no_other_key_after_a_restore() {
    assert_passes(&create_settings(), |world| {
        let creation = world.identify_change(create_key_request("lost", "h5w2", 40));
        assert_eq!(call_signer(world, 0, creation.clone())?, None);
        restore_backup(world, 0)?;
        assert_eq!(call_signer(world, 0, creation)?, Some(ErrorCode::Unavailable));
        create_key(world, "lost", "h5w2")
    });
}

#[test]
fn refused_change_is_not_applied_after_a_restore() {
    let settings = create_two_signer_settings();
    assert_caught(Mutant::ForgetsOperations, Property::Linearizability, settings, |world| {
        let update = world.identify_change(create_quota_update("late", 1));
        assert_eq!(call_signer(world, 0, update.clone())?, Some(ErrorCode::NotFound));
        restore_backup(world, 0)?;
        let spec = TeamSpec { name: "late".into(), ..TeamSpec::default() };
        apply_change(world, AdminRequest::CreateTeam(spec))?;
        call_signer(world, 0, update).map(drop)
    });
}

/// Signer 0 reads the same bytes at the same time in both histories: an attempt that was held since
/// before its retry's refusal, or a new attempt, which a caller may make after a refusal.
#[test]
fn shows_limit_of_an_attempt_that_arrives_after_its_retry_was_refused() {
    assert_passes(&create_two_signer_settings(), |world| sign_after_refusal(world, true));
    assert_passes(&create_two_signer_settings(), |world| sign_after_refusal(world, false));
}

/// Asserts that the attempt spends one counted leaf, which a later retry gets.
fn sign_after_refusal(world: &mut World, is_held: bool) -> Outcome {
    sign(world, MAIN_KEY)?;
    let spent = get_key_status(world, MAIN_KEY)?.spent;
    apply_change(world, create_freeze_request(true))?;
    world.inject_fault(Fault::Freeze { nodes: vec![NodeId::Signer(0)], duration_ms: 500 });
    let request = world.create_sign_request(MAIN_KEY);
    if is_held {
        world.send_request(0, request.clone());
    }
    assert_eq!(call_signer(world, 1, request.clone())?, Some(ErrorCode::KeyFrozen));
    apply_change(world, create_freeze_request(false))?;
    if !is_held {
        world.send_request(0, request.clone());
    }
    world.run_for(DELAY_MS)?;
    assert_eq!(get_key_status(world, MAIN_KEY)?.spent, spent + 1);
    assert_eq!(call_signer(world, 1, request)?, None);
    assert_eq!(get_key_status(world, MAIN_KEY)?.spent, spent + 1);
    Ok(())
}

/// The replicas drop the first answer, since the leader's counters differ. The leader answers the
/// second copy from its speculative state, before it has applied that entry.
#[test]
fn refusal_by_a_leader_with_altered_counters_is_final() {
    assert_passes(&create_settings(), |world| {
        keep_signing(world, 500)?;
        let slots = rank_slots(world);
        slots.iter().for_each(|slot| world.set_disk_delay(*slot, 50));
        world.inject_fault(Fault::AlterState { slot: slots[0], state: AlteredState::Speculative });
        assert_refusal_is_final(
            world,
            Request::Admin(AdminRequest::GetKey { name: MAIN_KEY.into() }),
        )
    });
}

/// Sends a refused update right after `first_request`, and a copy for a later entry. Asserts that a
/// third copy is refused too, although the cause of the refusal has ended.
fn assert_refusal_is_final(world: &mut World, first_request: Request) -> Outcome {
    let attempt = create_attempt(world, create_quota_update("late", 1));
    world.send_request(0, first_request);
    world.send_request(0, attempt.clone());
    world.run_for(20)?;
    assert_eq!(call_signer(world, 0, attempt.clone())?, Some(ErrorCode::NotFound));
    assert_eq!(call_signer(world, 0, Request::Admin(create_team_request("late")))?, None);
    assert_eq!(call_signer(world, 0, attempt)?, Some(ErrorCode::NotFound));
    Ok(())
}

fn create_team_request(name: &str) -> AdminRequest {
    AdminRequest::CreateTeam(TeamSpec { name: name.into(), ..TeamSpec::default() })
}

/// Returns a change that the leader's speculative state accepts and that every applied state refuses.
/// Delays the disks, so that the leader decides further entries before it applies that refusal.
fn prepare_failing_change(world: &mut World) -> Outcome<Request> {
    keep_signing(world, 500)?;
    let (slots, mut original_teams) = (rank_slots(world), Default::default());
    world.alter_state(slots[0], AlteredState::Speculative, |state| {
        original_teams = state.teams.clone()
    });
    assert_eq!(call_signer(world, 0, Request::Admin(create_team_request("existing")))?, None);
    slots.iter().for_each(|slot| world.set_disk_delay(*slot, 50));
    world.alter_state(slots[0], AlteredState::Speculative, |state| {
        state.teams.clone_from(&original_teams)
    });
    Ok(create_attempt(world, create_team_request("existing")))
}

fn create_attempt(world: &World, request: AdminRequest) -> Request {
    let started_at_ms = world.list_statuses().next().unwrap().wall_time_ms;
    Request::Attempt(request, CallIdentity { started_at_ms, nonce: "update".into() })
}

#[test]
fn confirms_no_copy_of_a_failed_change() {
    assert_passes(&create_settings(), |world| {
        let attempt = prepare_failing_change(world)?;
        world.send_request(0, attempt.clone());
        world.run_for(20)?;
        assert_eq!(call_signer(world, 0, attempt)?, Some(ErrorCode::Unavailable));
        Ok(())
    });
}

#[test]
fn refusal_after_a_failed_change_in_its_entry_is_final() {
    assert_passes(&create_settings(), |world| {
        let failing_change = prepare_failing_change(world)?;
        assert_refusal_is_final(world, failing_change)
    });
}

#[test]
fn reverted_signer_takes_no_old_reply_for_a_retry_with_a_revoked_token() {
    let mut settings = create_two_signer_settings();
    (settings.timing.max_pause_ms, settings.timing.max_clock_error_ms) = (10_000, 10_000);
    assert_passes(&settings, |world| {
        let token_hash = TokenHash::from_token("revoked");
        let (team, expires_in_seconds) = (TEAM.into(), None);
        apply_change(
            world,
            AdminRequest::CreateToken { team, token_hash, expires_in_seconds, role: None },
        )?;
        keep_signing(world, 500)?;
        world.inject_fault(Fault::TakeSnapshot);
        let nodes = vec![NodeId::Signer(0)];
        cut_links(world, list_replicas(world), nodes.clone(), Cut::Hold, 300);
        let Request::Sign(request, message) = world.create_sign_request(MAIN_KEY) else {
            panic!("create_sign_request returns a request to sign")
        };
        let request = Request::Sign(
            SignRequest { token_hash, request_id: "retried".into(), ..request },
            message,
        );
        world.send_request(0, request.clone());
        world.run_for(100)?;
        let id = token_hash.to_token_id();
        apply_change(world, AdminRequest::RevokeToken { team: TEAM.into(), id })?;
        world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 0 });
        assert!(call_signer(world, 0, request)?.is_some(), "the retry was signed");
        Ok(())
    });
}

#[test]
fn applies_new_changes_and_no_copy_after_a_correction_of_all_clocks() {
    let mut settings = create_two_signer_settings();
    // A step of all clocks would otherwise look like a restart of everything.
    settings.timing.max_pause_ms = 1_000_000;
    assert_passes(&settings, |world| {
        let nodes = world.list_nodes();
        world.inject_fault(Fault::SetClocks { nodes, offset_ms: 300_000, duration_ms: 250_000 });
        world.run_for(5000)?;
        // These start times are not from the ledger, and use every residue of their minute.
        let time_ms = world.list_statuses().next().unwrap().wall_time_ms / 32 * 32;
        let create_refused_call = |started_at_ms| {
            let identity = CallIdentity { started_at_ms, nonce: "early".into() };
            Request::Attempt(create_quota_update("late", 1), identity)
        };
        let early_calls = Vec::from_iter((time_ms..time_ms + 32).map(create_refused_call));
        for call in &early_calls {
            assert_eq!(call_signer(world, 0, call.clone())?, Some(ErrorCode::NotFound));
        }
        apply_change(world, create_team_request("late"))?;
        // The clocks are corrected after 250 s, and show the time of those calls again after 305 s.
        for quota in 2..20 {
            world.run_for(20_000)?;
            apply_change(world, create_quota_update("late", quota))?;
            assert_ne!(call_signer(world, 0, early_calls[0].clone())?, None);
        }
        Ok(())
    });
}
