//! Damage on every replica costs only the requests whose records no replica has.

use leafsign_protocol::{ErrorCode, Slot};
use leafsign_testkit::simulator::{Answer, MAIN_KEY, Request, Settings, World};

use crate::script::*;

/// Longer than any timeout of a replica.
const OBSERVATION_MS: u64 = 25_000;

fn create_checkpointing_settings() -> Settings {
    let mut settings = Settings { log_segment_len: 32 << 20, ..create_settings() };
    settings.timing.checkpoint_interval_ms = 500;
    settings
}

/// Signs `COUNT` requests, and waits until a checkpoint covers them.
fn sign_requests<const COUNT: usize>(world: &mut World) -> Outcome<[Request; COUNT]> {
    let requests = [(); COUNT].map(|()| world.create_sign_request(MAIN_KEY));
    requests.iter().try_for_each(|request| assert_signed(world, request))?;
    world.run_for(2000).map(|()| requests)
}

fn assert_signed(world: &mut World, request: &Request) -> Outcome {
    let answer = world.call_signer(0, request.clone(), 3000)?;
    assert!(matches!(answer, Some(Answer::Signature(..))), "{request}: {answer:?}");
    Ok(())
}

/// Returns whether the record of `request` was intact.
fn damage_record(world: &mut World, slot: Slot, file_prefix: &str, request: &Request) -> bool {
    let Request::Sign(request, _) = request else { panic!("{request} has no request ID") };
    world.damage_text(slot, file_prefix, &request.request_id).unwrap()
}

fn damage_all_copies(world: &mut World, request: &Request) {
    for slot in world.list_slots() {
        assert!(damage_record(world, slot, "archive-0", request));
    }
}

#[test]
fn restarts_with_a_damaged_obsolete_log_record_on_every_replica() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let requests = sign_requests::<3>(world)?;
        for (slot, request) in world.list_slots().into_iter().zip(&requests) {
            assert!(damage_record(world, slot, "log-", request));
        }
        kill(world, list_replicas(world), 100);
        world.run_for(5000)?;
        requests.iter().try_for_each(|request| assert_signed(world, request))
    });
}

#[test]
fn refuses_only_the_retry_of_a_record_that_no_replica_has() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let [lost, intact] = sign_requests(world)?;
        damage_all_copies(world, &lost);
        let end_ms = world.now_ms + OBSERVATION_MS;
        while world.now_ms < end_ms {
            let answer = world.call_signer(0, lost.clone(), 3000)?;
            let Some(Answer::Refusal(problem)) = answer else { panic!("{answer:?}") };
            assert_eq!(problem.code, ErrorCode::Unavailable);
            assert!(problem.detail.contains("is damaged"), "{problem:?}");
            assert_signed(world, &intact)?;
            assert!(try_sign(world, 0, MAIN_KEY, 1000)?);
            world.run_for(1000)?;
        }
        assert_eq!(world.list_exit_errors(), []);
        Ok(())
    });
}

#[test]
fn repairs_a_record_after_one_that_no_replica_has() {
    assert_passes(&create_checkpointing_settings(), |world| {
        choose_home(world, 0)?;
        let [lost, repairable] = sign_requests(world)?;
        damage_all_copies(world, &lost);
        world.call_signer(0, lost, 3000)?;
        let leader = rank_slots(world)[0];
        for _ in 0..2 {
            assert!(damage_record(world, leader, "archive-0", &repairable), "it is not repaired");
            assert_signed(world, &repairable)?;
            world.run_for(2000)?;
        }
        assert_eq!(world.list_exit_errors(), []);
        Ok(())
    });
}
