//! Neither a restore nor the status's advice destroys a confirmed entry that a disk still holds.

use leafsign_protocol::admin::AdminReply;
use leafsign_protocol::admin::{AdminRequest, TeamUpdate};
use leafsign_protocol::mutants::Mutant;
use leafsign_protocol::operator::{RecoveryPlan, RestoreRequest};
use leafsign_protocol::{ErrorCode, TokenHash};
use leafsign_testkit::simulator::{
    Answer, Cut, Fault, MAIN_KEY, NodeId, Property, Request, Settings, Stop, TEAM, World,
    run_scenario,
};

use crate::generations::{SECTOR_STARTS, get_first_unused_leaf};
use crate::rollbacks::sign_after_snapshot;
use crate::script::*;

const TEAM_TOKEN: TokenHash = TokenHash([7; 32]);

fn call_admin(world: &mut World, request: AdminRequest) -> Outcome<AdminReply> {
    match world.call_signer(0, Request::Admin(request), 5000)? {
        Some(Answer::Admin(reply, _)) => Ok(reply),
        answer => panic!("the admin request failed: {answer:?}"),
    }
}

fn is_replayed(world: &mut World, request: Request) -> Outcome<bool> {
    match world.call_signer(0, request, 10_000)? {
        Some(Answer::Signature(signature, _)) => Ok(signature.is_replayed),
        answer => panic!("expected a signature: {answer:?}"),
    }
}

/// Restores disks whose last entry has the decision of `request`, but which do not show its commit.
fn restore_disks_before_commit(world: &mut World, request: Request) -> Outcome<RecoveryPlan> {
    cut_links(world, world.list_stores(), list_replicas(world), Cut::Hold, 100);
    world.send_request(0, request);
    world.run_for(60)?;
    restore_current_disks(world)
}

/// The heads pass the end of these disks, and so show none of their commits.
fn restore_current_disks(world: &mut World) -> Outcome<RecoveryPlan> {
    world.inject_fault(Fault::TakeSnapshot);
    world.run_for(6000)?;
    drop_frames_in_flight(world)?;
    world.inject_fault(Fault::RestoreDisks { nodes: list_replicas(world), snapshot: 0 });
    wait_for_seal(world)?;
    recover_restored(world)
}

#[test]
fn repeats_the_protective_change_in_the_last_entry() {
    type CreateChange = fn(String) -> AdminRequest;
    let changes: [CreateChange; 6] = [
        |id| AdminRequest::RevokeToken { team: TEAM.into(), id },
        |_| AdminRequest::SetKeyFrozen { name: MAIN_KEY.into(), is_frozen: true },
        |_| AdminRequest::SetTeamSuspended { name: Some(TEAM.into()), is_suspended: true },
        |_| AdminRequest::UpdateTeam {
            name: TEAM.into(),
            update: TeamUpdate { revoke_keys: vec![MAIN_KEY.into()], ..TeamUpdate::default() },
        },
        |_| AdminRequest::DeleteTeam { name: TEAM.into() },
        |_| {
            let grant_claims = [(MAIN_KEY.into(), [("ref".into(), "main".into())].into())].into();
            let update = TeamUpdate { grant_claims, ..TeamUpdate::default() };
            AdminRequest::UpdateTeam { name: TEAM.into(), update }
        },
    ];
    let sign_as_team = |world: &mut World| -> Outcome<Option<ErrorCode>> {
        let mut request = world.create_sign_request(MAIN_KEY);
        if let Request::Sign(request, _) = &mut request {
            request.token_hash = TEAM_TOKEN;
        }
        Ok(match world.call_signer(0, request, 5000)?.expect("the signer answers") {
            Answer::Refusal(problem) => Some(problem.code),
            _ => None,
        })
    };
    for (change_index, create_change) in changes.into_iter().enumerate() {
        let report = run_scenario(0, create_settings(), |world| {
            let Some(Answer::Admin(AdminReply::Token(token), _)) = create_token(world)? else {
                panic!("expected a token")
            };
            let change = Request::Admin(create_change(token.id));
            let dropped = restore_disks_before_commit(world, change)?.dropped.0;
            assert!(!dropped.changes.is_empty() && !dropped.restrictions.is_empty(), "{dropped:?}");
            call_admin(world, AdminRequest::SetTeamSuspended { name: None, is_suspended: false })?;
            let code = sign_as_team(world)?;
            assert!(
                code.is_some_and(|code| code != ErrorCode::Unavailable),
                "the team got {code:?}"
            );
            Ok(())
        });
        assert_eq!(report.violation, None, "change {change_index}");
    }
}

#[test]
fn confirms_no_change_of_which_it_repeats_only_a_part() {
    assert_passes(&create_settings(), |world| {
        let (revoke_keys, rate_limit) = (vec![MAIN_KEY.into()], Some(7));
        let update = TeamUpdate { revoke_keys, rate_limit, ..TeamUpdate::default() };
        let call = world.identify_change(AdminRequest::UpdateTeam { name: TEAM.into(), update });
        assert_eq!(restore_disks_before_commit(world, call.clone())?.dropped.0.changes.len(), 1);
        let answer = world.call_signer(0, call, 5000)?;
        assert!(
            matches!(&answer, Some(Answer::Refusal(it)) if it.detail.contains("outcome is unknown")),
            "{answer:?}"
        );
        Ok(())
    });
}

#[test]
fn keeps_the_last_binding_if_the_heads_show_its_commit() {
    assert_passes(&create_settings(), |world| {
        keep_signing(world, 1500)?;
        let request = world.create_sign_request(MAIN_KEY);
        assert!(!is_replayed(world, request.clone())?);
        kill(world, list_replicas(world), 100);
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Signer(0)]));
        wait_for_seal(world)?;
        recover_restored(world)?;
        assert!(is_replayed(world, request)?, "the restore dropped the binding");
        Ok(())
    });
}

#[test]
fn keeps_the_last_answered_binding_of_a_snapshot() {
    assert_passes(&create_settings(), |world| {
        keep_signing(world, 1500)?;
        let request = world.create_sign_request(MAIN_KEY);
        is_replayed(world, request.clone())?;
        restore_current_disks(world)?;
        assert!(is_replayed(world, request)?, "the restore dropped the binding");
        Ok(())
    });
}

#[test]
fn keeps_the_last_binding_on_the_disk_of_a_replica_that_has_not_answered_it() {
    assert_passes(&create_settings(), |world| {
        choose_home(world, 1)?;
        keep_signing(world, 1500)?;
        let (mut nodes, request) = (rank_replicas(world), world.create_sign_request(MAIN_KEY));
        is_replayed(world, request.clone())?;
        world.run_for(150)?;
        world.inject_fault(Fault::TakeSnapshot);
        world.run_for(6000)?;
        drop_frames_in_flight(world)?;
        world.inject_fault(Fault::RestoreDisks { nodes: nodes.split_off(2), snapshot: 0 });
        world.inject_fault(Fault::EraseDisks(nodes));
        wait_for_seal(world)?;
        recover_restored(world)?;
        assert!(is_replayed(world, request)?, "the restore dropped the binding");
        Ok(())
    });
}

/// No reply has left before such a snapshot, and another history can have given the leaf to another request.
#[test]
fn announces_a_binding_whose_commit_no_disk_shows() {
    assert_passes(&create_settings(), |world| {
        keep_signing(world, 1500)?;
        let request = world.create_sign_request(MAIN_KEY);
        assert_eq!(restore_disks_before_commit(world, request.clone())?.dropped.0.binding_count, 1);
        assert!(!is_replayed(world, request)?, "the restore kept an unproven binding");
        Ok(())
    });
}

/// Every node loses power at the moment of the last reply, and the stores are lost.
fn start_generation_on_intact_disks(world: &mut World) -> Outcome {
    let how = Stop::PowerLoss;
    world.inject_fault(Fault::Stop { nodes: world.list_nodes(), how, downtime_ms: 100 });
    drop_frames_in_flight(world)?;
    world.inject_fault(Fault::EraseDisks([world.list_stores(), vec![NodeId::Signer(0)]].concat()));
    wait_for_seal(world)?;
    start_generation(world).map(drop)
}

#[test]
fn generation_on_intact_disks_keeps_each_answered_binding_and_key() {
    for home_rank in 0..2 {
        assert_passes(&Settings { max_job_delay_ms: 20, ..create_settings() }, |world| {
            choose_home(world, home_rank)?;
            keep_signing(world, 1500)?;
            let request = world.create_sign_request(MAIN_KEY);
            is_replayed(world, request.clone())?;
            start_generation_on_intact_disks(world)?;
            assert!(is_replayed(world, request)?, "the generation dropped the binding");
            create_key(world, "last", "h10w2")?;
            start_generation_on_intact_disks(world)?;
            sign(world, "last")
        });
    }
}

#[test]
fn catches_a_reply_before_a_disk_shows_its_commit() {
    let settings =
        Settings { max_job_delay_ms: 20, durability_check_percent: 100, ..create_settings() };
    assert_caught(Mutant::RepliesBeforeCommitIsSaved, Property::Durability, settings, |world| {
        (0..5).try_for_each(|_| sign(world, MAIN_KEY))
    });
}

/// Rolls back all replicas but `ledger-0`, which then has the only copy of the returned request's
/// binding. `hide_replica` keeps the others from following it.
fn roll_back_majority(
    world: &mut World,
    hide_replica: fn(&mut World, Vec<NodeId>),
) -> Outcome<Request> {
    let (nodes, request) = (list_replicas(world), world.create_sign_request(MAIN_KEY));
    sign_after_snapshot(world)?;
    // After the links' reset, the first request goes to every replica, and a later copy can answer first.
    sign(world, MAIN_KEY)?;
    assert!(!is_replayed(world, request.clone())?);
    world.run_for(100)?;
    hide_replica(world, nodes[..1].to_vec());
    drop_frames_in_flight(world)?;
    world.inject_fault(Fault::RestoreDisks { nodes: nodes[1..].to_vec(), snapshot: 0 });
    world.run_for(4000).map(|()| request)
}

#[test]
fn restores_without_a_replica_only_if_the_operator_names_it() {
    assert_passes(&create_settings(), |world| {
        let request = roll_back_majority(world, |world, nodes| kill(world, nodes, 60_000))?;
        let advice = wait_for_seal(world)?;
        world.keep_all_replicas(true);
        assert_refused(
            world.recover_restored(world.create_restore_request())?,
            "--abandon-replica ledger-0",
        );
        assert!(advice.contains("Start or reconnect") && !advice.contains("Run `"), "{advice}");
        world.wait_for_recovery()?;
        assert!(is_replayed(world, request)?, "the binding is lost");
        Ok(())
    });
}

#[test]
fn refuses_to_abandon_a_replica_that_answers_with_a_higher_log() {
    assert_passes(&create_settings(), |world| {
        let request = roll_back_majority(world, |world, nodes| {
            world.inject_fault(Fault::SetClocks { nodes, offset_ms: 900, duration_ms: 60_000 })
        })?;
        wait_for_seal(world)?;
        assert_refused(
            world.recover_restored(world.create_restore_request())?,
            "ledger-0 answers with a higher log",
        );
        world.run_for(60_000)?;
        assert!(is_replayed(world, request)?, "the binding is lost");
        Ok(())
    });
}

#[test]
fn repeats_an_interrupted_generation_and_keeps_the_bindings() {
    assert_passes(&create_settings(), |world| {
        keep_signing(world, 1000)?;
        let request = world.create_sign_request(MAIN_KEY);
        assert!(!is_replayed(world, request.clone())?);
        world.run_for(300)?;
        world.inject_fault(Fault::EraseDisks(world.list_stores()[..2].to_vec()));
        world.run_for(12_000)?;
        let count_writes = |world: &World| world.get_counters()["head_writes"];
        let claimed_count = count_writes(world) + 3;
        world.start_restore_on_every_replica(world.create_generation_request());
        assert!(world.run_until(5000, |world| count_writes(world) >= claimed_count)?);
        refuse_writes(world, vec![2], 8000);
        world.run_for(14_000)?;
        let advice = wait_for_seal(world)?;
        assert!(advice.contains("--restored"), "{advice}");
        world.wait_for_recovery()?;
        assert_eq!(get_first_unused_leaf(world, MAIN_KEY)? / 1024, SECTOR_STARTS[0] / 1024);
        assert!(is_replayed(world, request)?, "the generation dropped the binding");
        Ok(())
    });
}

/// The silent store may be the only one with a ceiling, if another one was rolled back.
#[test]
fn trusts_the_ceilings_without_every_record_only_on_an_assertion() {
    assert_passes(&create_settings(), |world| {
        sign_after_snapshot(world)?;
        world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 1 });
        isolate(world, vec![NodeId::Store(2)], 60_000);
        world.run_for(8000)?;
        assert_refused(world.recover_restored(RestoreRequest::default())?, "--stores-intact");
        recover_restored(world).map(drop)
    });
}

fn create_token(world: &mut World) -> Outcome<Option<Answer>> {
    let (team, token_hash) = (TEAM.into(), TEAM_TOKEN);
    let request =
        AdminRequest::CreateToken { team, token_hash, expires_in_seconds: None, role: None };
    world.call_signer(0, Request::Admin(request), 5000)
}

/// No disk and no store has held that secret's hash.
#[test]
fn shows_limit_of_a_secret_that_only_the_lost_history_revoked() {
    let answer = crate::divergence::run_to_result(|world| {
        let Some(Answer::Admin(AdminReply::Token(token), _)) = create_token(world)? else {
            panic!("expected a token")
        };
        call_admin(world, AdminRequest::RevokeToken { team: TEAM.into(), id: token.id })?;
        restore_backup(world, 0)?;
        create_token(world)
    });
    assert!(matches!(answer, Some(Answer::Admin(..))), "{answer:?}");
}
