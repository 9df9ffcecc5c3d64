//! A signer resumes with a call that its original has answered, and must not repeat it (I11).

use leafsign_protocol::ErrorCode;
use leafsign_protocol::admin::{AdminRequest, KeyState};
use leafsign_protocol::mutants::{ACTIVE_MUTANT, Mutant};
use leafsign_testkit::simulator::{
    Answer, Cut, Fault, MAIN_KEY, NodeId, Property, Request, Settings, TEAM, Violation, World,
    create_key_request, create_quota_update,
};

use crate::script::*;

const SIGNER: NodeId = NodeId::Signer(0);
/// From the original's answer to the resumption. The shortest is below every timeout.
const SNAPSHOT_AGES_MS: [u64; 4] = [0, 400, 2000, 15_000];

/// How the copy of the signer's memory runs again.
#[derive(Clone, Copy)]
enum Resumption {
    /// Both clocks continue from the snapshot, as in a virtual machine.
    WithOldClocks,
    /// Both clocks show the present time.
    WithCurrentClocks,
}

fn create_default_clock_settings() -> Settings {
    let mut settings = Settings { signer_count: 2, ..create_settings() };
    let timing = &mut settings.timing;
    (timing.max_pause_ms, timing.max_clock_error_ms) = (10_000, 10_000);
    timing.session_timeout_ms = 30_000;
    settings
}

fn create_freeze_request(is_frozen: bool) -> Request {
    Request::Admin(AdminRequest::SetKeyFrozen { name: MAIN_KEY.into(), is_frozen })
}

fn set_frozen(world: &mut World, is_frozen: bool) -> Outcome {
    let answer = world.call_signer(1, create_freeze_request(is_frozen), 10_000)?;
    assert!(matches!(answer, Some(Answer::Admin(..))), "{answer:?}");
    Ok(())
}

/// Copies the signer's memory, runs `run_original`, and resumes the copy `age_ms` later.
fn run_with_resumption(
    world: &mut World,
    resumption: Resumption,
    age_ms: u64,
    run_original: impl FnOnce(&mut World) -> Outcome,
) -> Outcome {
    let clone = NodeId::Signer(2);
    world.inject_fault(Fault::TakeSnapshot);
    if let Resumption::WithCurrentClocks = resumption {
        world.inject_fault(Fault::CloneSigner { index: 0, shares_connection: false });
        world.inject_fault(Fault::Freeze { nodes: vec![clone], duration_ms: 60_000 });
    }
    run_original(world)?;
    world.run_for(age_ms)?;
    world.inject_fault(match resumption {
        Resumption::WithOldClocks => {
            Fault::RevertMemory { nodes: vec![SIGNER], snapshot: 0, lag_duration_ms: 60_000 }
        }
        Resumption::WithCurrentClocks => Fault::Freeze { nodes: vec![clone], duration_ms: 0 },
    });
    world.run_for(3000)
}

fn assert_passes_at_each_age(scenario: fn(&mut World, Resumption, u64) -> Outcome) {
    for resumption in [Resumption::WithOldClocks, Resumption::WithCurrentClocks] {
        for age_ms in SNAPSHOT_AGES_MS {
            assert_passes(&create_default_clock_settings(), |world| {
                scenario(world, resumption, age_ms)
            });
        }
    }
}

/// The checker reports a binding of the refused request.
fn resume_with_refused_request(world: &mut World, resumption: Resumption, age_ms: u64) -> Outcome {
    sign(world, MAIN_KEY)?;
    set_frozen(world, true)?;
    let request = world.create_sign_request(MAIN_KEY);
    cut_links(world, list_replicas(world), vec![SIGNER], Cut::Hold, 20);
    world.send_request(0, request);
    world.run_for(10)?;
    run_with_resumption(world, resumption, age_ms, |world| {
        world.run_for(100)?;
        assert_eq!(world.get_counters().get("refusal.KeyFrozen"), Some(&1));
        set_frozen(world, false)
    })?;
    sign(world, MAIN_KEY)
}

#[test]
fn resumed_signer_spends_no_leaf_on_a_refused_request() {
    assert_passes_at_each_age(resume_with_refused_request);
}

#[test]
fn catches_a_resumed_signer_that_repeats_a_refused_request() {
    let (mutant, settings) = (Mutant::ResumedSignerKeepsCalls, create_default_clock_settings());
    assert_caught(mutant, Property::Linearizability, settings.clone(), |world| {
        resume_with_refused_request(world, Resumption::WithOldClocks, 0)
    });
    assert_caught(mutant, Property::Linearizability, settings, |world| {
        resume_with_refused_request(world, Resumption::WithCurrentClocks, 0)
    });
}

#[test]
fn resumed_signer_does_not_repeat_an_unfreeze_that_arrived_without_a_link() {
    assert_passes_at_each_age(|world, resumption, age_ms| {
        set_frozen(world, true)?;
        isolate(world, vec![SIGNER], 1500);
        world.run_for(1400)?;
        world.send_request(0, create_freeze_request(false));
        world.run_for(10)?;
        run_with_resumption(world, resumption, age_ms, |world| {
            world.run_for(500)?;
            assert_eq!(get_key_status(world, MAIN_KEY)?.state, KeyState::Active);
            set_frozen(world, true)
        })?;
        assert_eq!(get_key_status(world, MAIN_KEY)?.state, KeyState::Frozen);
        Ok(())
    });
}

/// A signer of an earlier release keeps its calls, so the ledger must refuse this one by its age.
#[test]
fn ledger_refuses_an_old_change_that_a_resumed_signer_has_kept() {
    ACTIVE_MUTANT.set(Some(Mutant::ResumedSignerKeepsCalls));
    assert_passes(&create_default_clock_settings(), |world| {
        cut_links(world, vec![SIGNER], list_replicas(world), Cut::Hold, 50);
        world.send_request(0, Request::Admin(create_quota_update(TEAM, 1)));
        world.run_for(20)?;
        run_with_resumption(world, Resumption::WithOldClocks, 0, |world| {
            world.run_for(185_000)?;
            for quota in 1000..2100 {
                world.send_request(1, Request::Admin(create_quota_update(TEAM, quota)));
            }
            set_frozen(world, false)
        })
    });
    ACTIVE_MUTANT.set(None);
}

fn resume_with_cancelled_key(world: &mut World, resumption: Resumption, age_ms: u64) -> Outcome {
    // No replica gets the request before the cancellation.
    isolate(world, vec![SIGNER], 50);
    let call_id = world.send_request(0, Request::Admin(create_key_request("wrong", "h5w2", 40)));
    world.run_for(10)?;
    run_with_resumption(world, resumption, age_ms, |world| {
        world.abandon_call(0, call_id);
        world.run_for(200)
    })?;
    let request = Request::Admin(AdminRequest::GetKey { name: "wrong".into() });
    match world.call_signer(1, request, 10_000)? {
        Some(Answer::Refusal(problem)) if problem.code == ErrorCode::NotFound => Ok(()),
        answer => Err(Violation {
            property: Property::Linearizability,
            description: format!("the cancelled key has the status {answer:?}"),
        }),
    }
}

#[test]
fn resumed_signer_creates_no_cancelled_key() {
    assert_passes_at_each_age(resume_with_cancelled_key);
}

#[test]
fn catches_a_resumed_signer_that_creates_a_cancelled_key() {
    let settings = create_default_clock_settings();
    assert_caught(Mutant::ResumedSignerKeepsCalls, Property::Linearizability, settings, |world| {
        resume_with_cancelled_key(world, Resumption::WithOldClocks, 0)
    });
}
