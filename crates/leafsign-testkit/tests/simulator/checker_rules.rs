//! Rules of the checker that accept a rare legal history, and must still reject its illegal variant.

use leafsign_protocol::mutants::Mutant;
use leafsign_protocol::signer::{SignerCommand, Submission};
use leafsign_protocol::{FencingToken, SessionId};
use leafsign_testkit::simulator::{Answer, Fault, MAIN_KEY, NodeId, Property, Settings, World};

use crate::script::*;

fn create_two_signer_settings() -> Settings {
    Settings { signer_count: 2, ..create_settings() }
}

/// Asserts that every seed passes, and counts the event `name`.
fn assert_passes_with_event(settings: &Settings, name: &str, scenario: Scenario) {
    assert_passes(settings, scenario);
    for report in run_on_seeds(settings, scenario) {
        assert!(report.counters.contains_key(name), "no {name} in {report:?}");
    }
}

fn wait_for_seal(world: &mut World) -> Outcome<String> {
    // Statuses from before the fault are replaced first.
    world.run_for(300)?;
    world.run_until(5000, |world| world.find_seal().is_some())?;
    Ok(world.find_seal().expect("the ledger seals").to_owned())
}

/// Seals the ledger while signer 1 is unreachable, and leaves an uncommitted restore in one log.
/// Both signers keep their sessions.
fn log_uncommitted_restore(world: &mut World) -> Outcome {
    world.run_for(1500)?;
    isolate(world, vec![NodeId::Signer(1)], 3000);
    kill(world, list_replicas(world), 0);
    wait_for_seal(world)?;
    world.interrupt_restore()
}

#[test]
fn allows_an_operator_after_an_interrupted_restore() {
    assert_passes_with_event(&create_two_signer_settings(), "recovery.NothingLost", |world| {
        log_uncommitted_restore(world)?;
        world.run_for(5000)?;
        let cause = wait_for_seal(world)?;
        assert!(cause.contains("was interrupted"), "{cause}");
        Ok(())
    });
}

#[test]
fn repeats_an_interrupted_restore_with_its_receipt() {
    assert_passes(&create_two_signer_settings(), |world| {
        log_uncommitted_restore(world)?;
        world.run_for(5000)?;
        world.recover_restored(false)?.expect("the advised command is accepted");
        sign(world, MAIN_KEY)
    });
}

#[test]
fn allows_no_operator_once_the_interrupted_restore_is_committed() {
    let settings = create_two_signer_settings();
    assert_caught(Mutant::IgnoresVouchers, Property::Progress, settings, |world| {
        log_uncommitted_restore(world)?;
        world.wait_for_recovery()?;
        world.run_for(2000)?;
        kill(world, list_replicas(world), 0);
        world.run_for(300)
    });
}

/// Logs restore A without committing it, signs above A's ceiling after restore B, and returns every
/// disk to a copy that ends with A. No running node knows of B.
fn return_to_stale_restore(world: &mut World) -> Outcome {
    log_uncommitted_restore(world)?;
    world.inject_fault(Fault::TakeSnapshot);
    kill(world, list_replicas(world), 5000);
    world.run_for(5000)?;
    restore_backup(world, 0)?;
    sign(world, MAIN_KEY)?;
    for node in world.list_nodes() {
        isolate(world, vec![node], 20);
    }
    world.run_for(20)?;
    world.inject_fault(Fault::RestoreDisks { nodes: world.list_nodes(), snapshot: 0 });
    wait_for_seal(world).map(drop)
}

#[test]
fn accepts_a_stale_restore_that_the_next_restore_supersedes() {
    assert_passes_with_event(&create_two_signer_settings(), "stale_restores", |world| {
        return_to_stale_restore(world)?;
        world.recover_restored(false)?.expect("the operator holds the latest receipt");
        sign(world, MAIN_KEY)
    });
}

#[test]
fn rejects_a_cold_start_without_a_skip_from_a_stale_restore() {
    let settings = create_two_signer_settings();
    for report in run_on_seeds(&settings, |world| {
        return_to_stale_restore(world)?;
        world.assert_nothing_lost_falsely().map(drop)
    }) {
        let violation = report.violation.expect("the deferred check fires");
        assert_eq!(violation.property, Property::Accounting, "{violation}");
        assert!(violation.description.contains("no later restore precedes"), "{violation}");
    }
}

/// Retries a request after a restore. Only one entry shows the mark of its binding: in the `Sign`
/// of a closed session, which the same entry opens.
fn retry_after_mark_in_opening_entry(world: &mut World, is_opened_first: bool) -> Outcome {
    let request = world.create_sign_request(MAIN_KEY);
    let Some(Answer::Signature(_, mark)) = world.call_signer(0, request.clone(), 5000)? else {
        panic!("the signer did not sign");
    };
    // The signer shows no further mark, and its session expires.
    kill(world, vec![NodeId::Signer(0)], 4000);
    world.run_for(3700)?;

    let (session_id, fencing_token) = (SessionId(1), FencingToken::default());
    let mut commands = [
        SignerCommand::Sign { session_id, fencing_token, requests: Vec::new() },
        SignerCommand::OpenSession { session_id, name: "reopened".into(), min_lease_len: 0 },
    ];
    if is_opened_first {
        commands.reverse();
    }
    world.submit_in_one_entry(commands.map(|command| Submission { mark: Some(mark), command }));
    world.run_for(200)?;

    kill(world, list_replicas(world), 0);
    wait_for_seal(world)?;
    world.recover_restored(false)?.expect("the restore is allowed");
    let answer = world.call_signer(0, request, 10_000)?;
    assert!(matches!(answer, Some(Answer::Signature(..))), "{answer:?}");
    Ok(())
}

#[test]
fn accepts_a_voided_binding_whose_mark_precedes_the_session_s_opening() {
    assert_passes_with_event(&create_settings(), "exemption.BindingVoidedByRestore", |world| {
        retry_after_mark_in_opening_entry(world, false)
    });
}

#[test]
fn rejects_a_voided_binding_whose_mark_follows_the_session_s_opening() {
    assert_caught(
        Mutant::VoidsWitnessedBinding,
        Property::Idempotence,
        create_settings(),
        |world| retry_after_mark_in_opening_entry(world, true),
    );
}
