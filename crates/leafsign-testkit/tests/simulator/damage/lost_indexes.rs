//! A record that is lost together with its index could be the binding of any request of an older key.

use leafsign_protocol::mutants::Mutant;
use leafsign_protocol::operator::OperatorRequest;
use leafsign_testkit::simulator::Property;

use super::*;

const NEW_KEY: &str = "other";

/// Loses the record of `request` and all indexes on the replicas of `slots`, and restarts those.
fn lose_record_and_index(world: &mut World, slots: &[Slot], request: &Request) -> Outcome {
    for &slot in slots {
        assert!(damage_record(world, slot, "archive-0", request));
        damage_indexes(world, slot);
    }
    kill(world, slots.iter().copied().map(NodeId::Replica).collect(), 100);
    world.run_for(OBSERVATION_MS)
}

/// Returns the lost request, and an intact one of the same key.
fn lose_record_before_a_new_key(world: &mut World) -> Outcome<[Request; 2]> {
    let [lost, intact] = sign_requests(world)?;
    create_key(world, NEW_KEY, "h5w2")?;
    world.run_for(2000)?;
    lose_record_and_index(world, &world.list_slots(), &lost).map(|()| [lost, intact])
}

/// Asserts that `MAIN_KEY` answers only the retries of its intact bindings.
fn assert_old_key_waits(world: &mut World, [lost, intact]: &[Request; 2]) -> Outcome {
    let new_request = world.create_sign_request(MAIN_KEY);
    assert_lost(world, lost)?;
    assert_lost(world, &new_request)?;
    assert_signed(world, intact)
}

#[test]
fn signs_with_a_new_key_after_the_loss_of_a_record_and_its_index() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let requests = lose_record_before_a_new_key(world)?;
        sign(world, NEW_KEY)?;
        create_key(world, "later", "h5w2")?;
        sign(world, "later")?;
        assert_old_key_waits(world, &requests)
    });
}

#[test]
fn catches_a_second_leaf_for_a_request_that_is_lost_with_its_index() {
    let (mutant, settings) = (Mutant::BindsPastUnknownRequests, create_checkpointing_settings());
    assert_caught(mutant, Property::Idempotence, settings, |world| {
        let [lost, _] = lose_record_before_a_new_key(world)?;
        assert_lost(world, &lost)
    });
}

#[test]
fn catches_up_and_restores_a_backup_past_a_record_that_is_lost_with_its_index() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let requests = lose_record_before_a_new_key(world)?;
        let later = world.create_sign_request(NEW_KEY);
        assert_signed(world, &later)?;
        for node in list_replicas(world) {
            world.inject_fault(Fault::EraseDisks(vec![node]));
            world.run_for(2000)?;
            assert!(world.run_until(OBSERVATION_MS, World::are_all_replicas_ready)?);
            world.run_for(5000)?;
        }
        assert_old_key_waits(world, &requests)?;
        take_backup(world)?;
        restore_backup(world, 1)?;
        world.run_for(5000)?;
        assert_signed(world, &later)?;
        assert_old_key_waits(world, &requests)
    });
}

#[test]
fn old_key_resumes_after_the_acceptance_of_the_loss() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let [_, intact] = lose_record_before_a_new_key(world)?;
        let ranges = vec![0..1, 2..3];
        let reply = world.call_replica(Slot(0), OperatorRequest::AcceptLostRecords { ranges })?;
        assert_refused(reply, "has not lost");
        assert!(world.accept_lost_records()?);
        sign(world, MAIN_KEY)?;
        world.run_for(2000)?;
        assert!(!world.accept_lost_records()?, "the status still lists the loss");
        kill(world, list_replicas(world), 100);
        assert!(try_sign_within(world, OBSERVATION_MS)?);
        assert_signed(world, &intact)
    });
}

/// The log after the checkpoint has bindings of the old key, and the acceptance can only follow them.
#[test]
fn replays_the_bindings_of_an_old_key_past_a_record_that_is_lost_with_its_index() {
    assert_passes(&create_settings(), |world| {
        let [lost] = sign_requests(world)?;
        take_backup(world)?;
        let replayed = world.create_sign_request(MAIN_KEY);
        assert_signed(world, &replayed)?;
        lose_record_and_index(world, &world.list_slots(), &lost)?;
        assert_old_key_waits(world, &[lost, replayed])?;
        assert!(world.accept_lost_records()?);
        sign(world, MAIN_KEY)
    });
}

#[test]
fn takes_the_lost_request_from_the_only_replica_with_an_index() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let [lost, intact] = sign_requests(world)?;
        damage_all_copies(world, &lost);
        rank_slots(world)[..2].iter().for_each(|slot| damage_indexes(world, *slot));
        kill(world, list_replicas(world), 100);
        world.run_for(OBSERVATION_MS)?;
        assert!(!world.accept_lost_records()?);
        sign(world, MAIN_KEY)?;
        assert_lost(world, &lost)?;
        assert_signed(world, &intact)
    });
}

/// The bit flips back on one replica, as after the copy of a segment from a backup.
#[test]
fn old_key_resumes_after_the_repair_of_a_record_that_was_lost_with_its_index() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let [lost, _] = lose_record_before_a_new_key(world)?;
        restore_record(world, Slot(1), &lost);
        world.run_for(OBSERVATION_MS)?;
        assert!(!world.accept_lost_records()?);
        assert_signed(world, &lost)?;
        sign(world, MAIN_KEY)
    });
}

#[test]
fn repair_after_the_acceptance_restores_a_retry() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let [lost, _] = lose_record_before_a_new_key(world)?;
        assert!(world.accept_lost_records()?);
        restore_record(world, Slot(1), &lost);
        world.run_for(OBSERVATION_MS)?;
        assert_signed(world, &lost)
    });
}

/// The absent replica has the first binding again when it applies the second.
#[test]
fn replica_with_the_record_applies_the_second_binding_of_an_accepted_loss() {
    assert_counted(
        "exemption.RetryChanged.AcceptedLoss",
        &create_checkpointing_settings(),
        |world| {
            let [lost, _] = lose_record_before_a_new_key(world)?;
            choose_home(world, 0)?;
            let absent = rank_slots(world)[2];
            isolate(world, vec![NodeId::Replica(absent)], 10_000);
            restore_record(world, absent, &lost);
            assert!(world.accept_lost_records()?);
            assert_signed(world, &lost)?;
            world.run_for(OBSERVATION_MS)?;
            assert!(world.list_statuses().all(|status| status.last_refused_index.is_none()));
            assert!(world.are_all_replicas_ready());
            assert_eq!(world.list_exit_errors(), []);
            assert_signed(world, &lost)
        },
    );
}

/// Reverses [`damage_record`].
fn restore_record(world: &mut World, slot: Slot, request: &Request) {
    let Request::Sign(request, _) = request else { panic!("{request} has no request ID") };
    let mut damaged_id = request.request_id.as_bytes().to_vec();
    damaged_id[0] ^= 1;
    assert!(world.damage_text(slot, "archive-0", str::from_utf8(&damaged_id).unwrap()).unwrap());
}

/// The checkpoint has version 4, and a binding that needs the lost record precedes the raise.
#[test]
fn replays_the_raise_to_version_5_past_a_record_that_is_lost_with_its_index() {
    assert_passes(&Settings { first_version: 4, ..create_settings() }, |world| {
        let [lost] = sign_requests(world)?;
        take_backup(world)?;
        let replayed = world.create_sign_request(MAIN_KEY);
        assert_signed(world, &replayed)?;
        for slot in world.list_slots() {
            world.inject_fault(Fault::InstallBuild { slot, build: Build::default() });
        }
        let is_raised = |world: &World| world.list_statuses().any(|it| it.cluster_version >= 5);
        assert!(world.run_until(5000, is_raised)?);
        lose_record_and_index(world, &world.list_slots(), &lost)?;
        assert_old_key_waits(world, &[lost, replayed])
    });
}
