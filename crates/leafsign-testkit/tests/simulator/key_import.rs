//! An imported key uses no leaf of its former signer, and none of another import (G4).
//!
//! The checker fails every run that leases or certifies below the first leaf that an import states.

use leafsign_lms::{TreeSecret, TreeSummary, encode_hss_public_key};
use leafsign_protocol::ErrorCode;
use leafsign_protocol::admin::AdminRequest;
use leafsign_protocol::key_import::KeyImport;
use leafsign_protocol::mutants::{ACTIVE_MUTANT, Mutant};
use leafsign_testkit::simulator::{
    Answer, Fault, Property, Request, Settings, World, create_key_request, run_scenario,
};

use crate::generations::{exhaust_key, get_first_unused_leaf, lose_everything};
use crate::script::*;
use crate::seals::create_tolerant_settings;

const KEY_NAME: &str = "imported";

/// Returns the import of a key with 1,024 leaves, of which the former signer has used 40.
fn create_import_request() -> Request {
    create_import_with_params("h5w2/h5w2")
}

fn create_import_with_params(params: &str) -> Request {
    let AdminRequest::CreateKey(mut spec) = create_key_request(KEY_NAME, params, 400) else {
        panic!("the request creates a key");
    };
    let secret = TreeSecret::new(spec.params.top(), [1; 16], &[2; 32]);
    let public_key = encode_hss_public_key(2, &TreeSummary::build(&secret).public_key()).into();
    let import = KeyImport { seed: (*secret.seed()).into(), public_key, first_leaf: 40 };
    spec.import = Some(import.into());
    Request::Admin(AdminRequest::CreateKey(spec))
}

/// Imports and unfreezes the key, and returns whether that was its first import.
fn import_key(world: &mut World) -> Outcome<bool> {
    let is_new = match world.call_signer(0, create_import_request(), 10_000)? {
        Some(Answer::Admin(..)) => true,
        Some(Answer::Refusal(problem)) if problem.code == ErrorCode::AlreadyExists => false,
        answer => panic!("the import got {answer:?}"),
    };
    let request = AdminRequest::SetKeyFrozen { name: KEY_NAME.into(), is_frozen: false };
    world.call_signer(0, Request::Admin(request), 10_000).map(|_| is_new)
}

#[test]
fn catches_an_import_into_the_used_lower_tree() {
    let mutant = Mutant::ImportsUsedLowerTree;
    assert_caught(mutant, Property::LeafUniqueness, create_settings(), |world| {
        assert!(import_key(world)?);
        sign(world, KEY_NAME)?;
        assert_eq!(get_first_unused_leaf(world, KEY_NAME)?, 65);
        Ok(())
    });
}

#[test]
fn catches_a_second_import_after_a_restore() {
    assert_caught(Mutant::RecreatesLostKey, Property::Accounting, create_settings(), |world| {
        assert!(import_key(world)?);
        sign(world, KEY_NAME)?;
        restore_backup(world, 0)?;
        import_key(world)?;
        assert!(!try_sign(world, 0, KEY_NAME, 3000)?, "the lost key signs");
        Ok(())
    });
}

/// Imports the seed with a higher top tree, which has the same one-time keys.
fn import_higher_tree(world: &mut World) -> Outcome<Option<ErrorCode>> {
    Ok(match world.call_signer(0, create_import_with_params("h10w2/h5w2"), 10_000)? {
        Some(Answer::Refusal(problem)) => Some(problem.code),
        answer => answer.map(|_| None).expect("the import is answered"),
    })
}

#[test]
fn refuses_the_seed_of_a_lost_key_with_other_parameters() {
    assert_passes(&create_settings(), |world| {
        assert!(import_key(world)?);
        sign(world, KEY_NAME)?;
        restore_backup(world, 0)?;
        assert_eq!(import_higher_tree(world)?, Some(ErrorCode::AlreadyExists));
        Ok(())
    });
}

/// Loses the key in a restore at `first_version`, and the stores at the latest version.
fn assert_lost_seed_outlives_the_stores(first_version: u32) {
    assert_passes(&Settings { first_version, ..create_settings() }, |world| {
        assert!(import_key(world)?);
        restore_backup(world, 0)?;
        if first_version < 6 {
            world.finish_upgrade();
            let is_raised = |world: &World| world.list_statuses().any(|it| it.cluster_version >= 6);
            assert!(world.run_until(15_000, is_raised)?, "the cluster version did not rise");
            keep_signing(world, 2000)?;
        }
        take_backup(world)?;
        lose_everything(world, 1)?;
        start_generation(world)?;
        assert_eq!(import_higher_tree(world)?, Some(ErrorCode::AlreadyExists));
        Ok(())
    });
}

#[test]
fn refuses_the_seed_of_a_lost_key_after_the_loss_of_the_stores() {
    assert_lost_seed_outlives_the_stores(6);
}

#[test]
fn refuses_the_seed_of_a_key_that_was_lost_before_the_upgrade() {
    assert_lost_seed_outlives_the_stores(5);
}

/// Release 0.5.0 admitted the second import.
#[test]
fn restore_freezes_a_key_whose_seed_a_lost_key_has() {
    assert_passes(&create_settings(), |world| {
        assert!(import_key(world)?);
        take_backup(world)?;
        restore_backup(world, 0)?;
        ACTIVE_MUTANT.set(Some(Mutant::ImportsLostSeed));
        assert_eq!(import_higher_tree(world)?, None);
        ACTIVE_MUTANT.set(None);
        world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 1 });
        wait_for_seal(world)?;
        assert_eq!(recover_restored(world)?.frozen_keys.0, [KEY_NAME]);
        assert!(!try_sign(world, 0, KEY_NAME, 3000)?, "the kept key signs");
        Ok(())
    });
}

#[test]
fn catches_a_second_import_that_counts_its_sectors_from_its_generation() {
    assert_caught(
        Mutant::ImportsIntoFirstSector,
        Property::Accounting,
        create_settings(),
        |world| {
            assert!(import_key(world)?);
            sign(world, KEY_NAME)?;
            lose_everything(world, 0)?;
            start_generation(world)?;
            assert!(import_key(world)?);
            assert_eq!(exhaust_key(world, KEY_NAME)?, 64);
            Ok(())
        },
    );
}

/// The disks keep the import or lose it, and the records hold it or not, in each combination.
#[test]
fn restore_during_an_import_reuses_no_leaf_and_trusts_the_stores() {
    let mut results = std::collections::BTreeSet::new();
    for (delay_ms, are_writes_refused) in
        (0..60).step_by(5).flat_map(|it| [(it, false), (it, true)])
    {
        let report = run_scenario(0, create_tolerant_settings(3), |world| {
            if are_writes_refused {
                refuse_record_writes(world, delay_ms + 20);
            }
            world.send_request(0, create_import_request());
            world.run_for(delay_ms)?;
            world.inject_fault(Fault::TakeSnapshot);
            drop_frames_in_flight(world)?;
            world.inject_fault(Fault::RestoreDisks { nodes: world.list_nodes(), snapshot: 0 });
            wait_for_seal(world)?;
            let is_lost = !recover_restored(world)?.missing_keys.0.is_empty();
            let is_new = import_key(world)?;
            assert_eq!(try_sign(world, 0, KEY_NAME, 5000)?, !is_lost);
            results.insert((is_lost, is_new));
            Ok(())
        });
        assert_eq!(report.violation, None, "after {delay_ms} ms");
    }
    assert_eq!(results, [(false, false), (false, true), (true, false)].into());
}
