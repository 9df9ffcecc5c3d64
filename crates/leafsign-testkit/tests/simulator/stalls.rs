//! Stalls and false seals that random seeds have found.

use leafsign_ledger::reservations::ObjectName;
use leafsign_protocol::admin::AdminRequest;
use leafsign_protocol::operator::{OperatorRequest, RestoreRequest, StoresAssertion};
use leafsign_protocol::{ErrorCode, Slot};
use leafsign_testkit::simulator::{
    Answer, Cut, Fault, MAIN_KEY, NodeId, Request, Settings, StoreDegradation, World, run_scenario,
};

use crate::moves::start_unfinished_move;
use crate::script::*;
use crate::seals::{assert_no_seal, create_tolerant_settings};

fn assert_frozen_key_is_reported(world: &mut World) -> Outcome {
    // Only a signer without a local replica submits by the shortcut.
    for replica in list_replicas(world) {
        world.set_latency(NodeId::Signer(0), replica, 60);
    }
    world.run_for(3000)?;
    let freeze = AdminRequest::SetKeyFrozen { name: MAIN_KEY.into(), is_frozen: true };
    let answer = world.call_signer(0, Request::Admin(freeze), 10_000)?;
    assert!(matches!(answer, Some(Answer::Admin(..))), "{answer:?}");
    // The first rounds let every node measure the latency.
    for round in 0..10 {
        let request = world.create_sign_request(MAIN_KEY);
        let answer = world.call_signer(0, request, 10_000)?;
        let is_frozen =
            matches!(&answer, Some(Answer::Refusal(it)) if it.code == ErrorCode::KeyFrozen);
        assert!(is_frozen || round < 7, "round {round}: {answer:?}");
    }
    Ok(())
}

#[test]
fn reports_a_frozen_key_while_the_stores_are_slow() {
    assert_passes(&create_tolerant_settings(3), |world| {
        let degradation =
            StoreDegradation { delay_ms: 300, until_ms: FAULT_DURATION_MS, ..Default::default() };
        world.inject_fault(Fault::DegradeStores { store_indexes: vec![0, 1, 2], degradation });
        assert_frozen_key_is_reported(world)
    });
}

#[test]
fn reports_a_frozen_key_while_the_disks_are_slow() {
    assert_passes(&create_tolerant_settings(3), |world| {
        world.list_slots().into_iter().for_each(|slot| world.set_disk_delay(slot, 300));
        assert_frozen_key_is_reported(world)
    });
}

#[test]
fn reports_no_seal_from_statuses_that_are_older_than_a_signer_s_mark() {
    assert_passes(&create_tolerant_settings(3), |world| {
        let nodes = rank_replicas(world);
        cut_links(world, vec![nodes[0]], nodes[1..].to_vec(), Cut::Drop, 5000);
        cut_links(world, nodes[1..].to_vec(), nodes[1..].to_vec(), Cut::Drop, 2000);
        send_refused_requests(world, 1);
        assert_no_seal(world, 1900)?;
        // The last statuses that reach the old leader say that neither peer commits or is electable.
        cut_links(world, nodes[1..].to_vec(), vec![nodes[0]], Cut::Hold, 3000);
        for _ in 0..60 {
            send_refused_requests(world, 1);
            assert_no_seal(world, 50)?;
        }
        Ok(())
    });
}

fn delete_head(world: &mut World, replica: NodeId) {
    let slot = replica.get_slot().expect("only a replica has a head");
    world.delete_object(get_head_store(replica), ObjectName::Head(slot.0));
}

/// The followers hold the joint membership, which needs one of the two lost heads.
#[test]
fn reports_a_seal_if_only_a_replica_without_a_head_has_the_new_membership() {
    for (first_version, delay_ms) in
        (60..220).step_by(20).flat_map(|it| [(4, it), (5, it), (6, it)])
    {
        let report = run_scenario(0, Settings { first_version, ..create_settings() }, |world| {
            let nodes = rank_replicas(world);
            delete_head(world, nodes[2]);
            send_refused_requests(world, 1);
            world.run_for(delay_ms)?;
            cut_links(world, vec![nodes[0]], nodes[1..].to_vec(), Cut::Drop, 50);
            world.run_for(50)?;
            delete_head(world, nodes[0]);
            kill(world, vec![nodes[0]], 0);
            world.run_for(5000)?;
            assert!(
                world.find_seal().is_some() || world.find_leader().is_some(),
                "no seal and no leader"
            );
            Ok(())
        });
        assert_eq!(report.violation, None, "first_version {first_version}, delay_ms {delay_ms}");
    }
}

#[test]
fn counts_a_survivor_that_adopted_its_head_after_its_last_entry() {
    assert_passes(&create_settings(), |world| {
        let nodes = rank_replicas(world);
        kill(world, vec![nodes[2]], 0);
        cut_links(world, vec![nodes[2]], world.list_stores(), Cut::Hold, 800);
        world.run_for(400)?;
        send_refused_requests(world, 1);
        world.run_for(430)?;
        kill(world, vec![nodes[0], nodes[1], NodeId::Signer(0)], 0);
        assert_no_seal(world, 5000)
    });
}

/// The followers' logs pass their heads in the old stores, and they hear the new leader's
/// heartbeats, but not its first entry.
#[test]
fn recovers_when_a_restore_during_a_move_loses_its_leader_before_its_first_append() {
    assert_passes(&create_settings(), |world| {
        start_unfinished_move(world)?;
        kill(world, world.list_nodes(), 0);
        wait_for_seal(world)?;
        let request = world.create_restore_request();
        let (slot, plan) = world.prepare_restore(request)?.expect("the restore is allowed");
        cut_links(world, vec![NodeId::Replica(slot)], list_replicas(world), Cut::Drop, 30);
        world.send_to_replica(slot, OperatorRequest::CommitRestore { epoch: plan.epoch });
        assert!(try_sign_within(world, 10_000)?, "the new epoch does not serve");
        Ok(())
    });
}

/// Without the third head, H10 needs both other replicas confirmed.
#[test]
fn restore_serves_after_a_replica_was_silent_at_its_commit() {
    assert_passes(&create_settings(), |world| {
        world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 0 });
        wait_for_seal(world)?;
        isolate(world, vec![NodeId::Store(1)], 60_000);
        world.run_for(3000)?;
        let request =
            RestoreRequest { stores: StoresAssertion::Intact, ..world.create_restore_request() };
        let (slot, plan) = world.prepare_restore(request)?.expect("the restore is allowed");
        let (silent, coordinator) = (NodeId::Replica(Slot(2)), NodeId::Replica(slot));
        assert_ne!(silent, coordinator);
        cut_links(world, vec![silent], vec![coordinator], Cut::Drop, 2100);
        world.run_for(2000)?;
        world.send_to_replica(slot, OperatorRequest::CommitRestore { epoch: plan.epoch });
        assert!(try_sign_within(world, 20_000)?, "the new epoch does not serve");
        Ok(())
    });
}

/// Nothing shows that a follower did not acknowledge that mark, and then go back with its store (H10).
#[test]
fn waits_for_the_operator_if_the_followers_restart_and_the_leader_s_mark_is_lost() {
    assert_counted("recovery.NothingLost", &create_settings(), |world| {
        let nodes = rank_replicas(world);
        kill(world, nodes[1..].to_vec(), 200);
        send_refused_requests(world, 1);
        world.run_for(60)?;
        world.inject_fault(Fault::EraseDisks(vec![nodes[0]]));
        let advice = wait_for_seal(world)?;
        assert!(advice.contains("has restarted or paused"), "{advice}");
        Ok(())
    });
}

/// The followers' first votes are lost, so the election needs a second campaign.
#[test]
fn pause_during_a_head_write_does_not_delay_the_next_campaign() {
    assert_passes(&create_settings(), |world| {
        let nodes = rank_replicas(world);
        let degradation =
            StoreDegradation { delay_ms: 60, until_ms: FAULT_DURATION_MS, ..Default::default() };
        world.inject_fault(Fault::DegradeStores { store_indexes: vec![0, 1, 2], degradation });
        for _ in 0..30 {
            send_refused_requests(world, 1);
            world.run_for(10)?;
        }
        world.inject_fault(Fault::Freeze { nodes: nodes[1..].to_vec(), duration_ms: 6000 });
        kill(world, vec![nodes[0]], 6000);
        world.run_for(6000)?;
        let count_writes = |world: &World| world.get_counters()["head_writes"];
        let write_count = count_writes(world);
        assert!(world.run_until(30_000, |world| count_writes(world) > write_count + 1)?);
        cut_links(world, nodes.clone(), nodes, Cut::Drop, 150);
        assert!(try_sign_within(world, 8000)?, "the election timeout includes the pause");
        Ok(())
    });
}

/// The only intact copy is on a lagging peer, which supplies it once a leader has made it catch up.
#[test]
fn elects_a_replica_whose_applier_waits_for_a_lagging_peer_s_record() {
    let mut settings = create_settings();
    settings.timing.checkpoint_interval_ms = 500;
    assert_passes(&settings, |world| {
        let (slots, nodes) = (rank_slots(world), rank_replicas(world));
        let request = world.create_sign_request(MAIN_KEY);
        let assert_signed = |world: &mut World| {
            let answer = world.call_signer(0, request.clone(), 3000)?;
            assert!(matches!(answer, Some(Answer::Signature(..))), "{answer:?}");
            world.run_for(2000)
        };
        assert_signed(world)?;
        kill(world, vec![nodes[2]], 3000);
        keep_signing(world, 2200)?;
        // The restart applies these entries again, and their lookups need the damaged record.
        (0..3).try_for_each(|_| sign(world, MAIN_KEY))?;
        let Request::Sign(body, _) = &request else { panic!("{request} has no request ID") };
        assert!(world.damage_text(slots[0], "archive-0", &body.request_id).unwrap());
        assert!(world.damage_text(slots[0], "archive-index-tail", "leafsign").unwrap());
        world.damage_text(slots[0], "archive-index-0", "leafsign").unwrap();
        world.inject_fault(Fault::EraseDisks(vec![nodes[1]]));
        // The signer's uptime allows a campaign only after the lagging peer has reported its mark.
        kill(world, vec![nodes[0]], 1000);
        isolate(world, vec![NodeId::Signer(0)], 2000);
        world.run_for(20_000)?;
        assert!(world.are_all_replicas_ready(), "the election waits for the repair");
        assert_signed(world)
    });
}
