//! Each scenario passes on the production code, and fails once one safety rule is removed.

use std::time::Duration;

use leafsign_ledger::consensus::{Confirmation, Message};
use leafsign_protocol::mutants::{ACTIVE_MUTANT, Mutant};
use leafsign_protocol::operator::RestoreRequest;
use leafsign_protocol::{Ballot, Term};
use leafsign_testkit::simulator::{
    AlteredState, Answer, CopySource, Cut, Fault, MAIN_KEY, NodeId, Property, Request, Settings,
    StoreDegradation, World, create_key_request,
};

use crate::builds::{restart_altered_replica, sign_across_alteration};
use crate::failover::create_regional_settings;
use crate::lost_keys::{find_violation_at_any_delay, resume_creation_after_restore};
use crate::rollbacks::{sign_after_snapshot, sign_on_both_sides, start_drill};
use crate::script::*;

const SIGNER: NodeId = NodeId::Signer(0);

/// Makes the leader log a binding that never commits, and copies the disks as snapshot 1. The next
/// leader gives the same leaf to another request. Returns the first request.
fn replace_uncommitted_binding(world: &mut World) -> Outcome<Request> {
    choose_home(world, 0)?;
    keep_signing(world, 1500)?;
    let nodes = rank_replicas(world);
    world.inject_fault(Fault::TakeSnapshot);
    cut_links(world, vec![nodes[0]], nodes[1..].to_vec(), Cut::Drop, 1500);
    let request = world.create_sign_request(MAIN_KEY);
    world.call_signer(0, request.clone(), 30)?;
    world.inject_fault(Fault::TakeSnapshot);
    kill(world, vec![nodes[0]], 5000);
    // The signer keeps its session and its lease, and forgets the request.
    world.inject_fault(Fault::RevertMemory {
        nodes: vec![SIGNER],
        snapshot: 0,
        lag_duration_ms: 0,
    });
    Ok(request)
}

/// Returns every disk to snapshot 1, recovers, and retries `request`.
fn retry_after_rollback(world: &mut World, request: Request) -> Outcome {
    drop_frames_in_flight(world)?;
    world.inject_fault(Fault::RestoreDisks { nodes: world.list_nodes(), snapshot: 1 });
    world.wait_for_recovery()?;
    world.call_signer(0, request, 5000).map(drop)
}

#[test]
fn catches_a_closed_session_that_still_binds() {
    assert_caught(Mutant::KeepsClosedSession, Property::Fencing, create_settings(), |world| {
        // A batch is delayed until its session has expired and has been opened again.
        let home = NodeId::Replica(world.find_home(0).expect("the signer has a home"));
        let others = list_replicas(world).into_iter().filter(|node| *node != home).collect();
        let cut_links = |receivers, cut, duration_ms| Fault::CutLinks {
            senders: vec![SIGNER],
            receivers,
            cut,
            duration_ms,
        };
        world.inject_fault(cut_links(vec![home], Cut::Hold, 4500));
        world.inject_fault(cut_links(others, Cut::Drop, 3000));
        try_sign(world, 0, MAIN_KEY, 100)?;
        world.run_for(5000)
    });
}

#[test]
fn catches_replies_matched_by_sequence_number() {
    let mutant = Mutant::MatchesBySequenceNumber;
    assert_caught(mutant, Property::LeafUniqueness, create_settings(), |world| {
        // Without a lease the first submissions are deferred, and the next have different numbers.
        keep_signing(world, 500)?;
        world.inject_fault(Fault::CloneSigner { index: 0, shares_connection: true });
        for signer_index in 0..2 {
            let request = world.create_sign_request(MAIN_KEY);
            world.send_request(signer_index, request);
        }
        world.run_for(1000)
    });
}

#[test]
fn catches_an_acknowledgement_before_the_fsync() {
    let settings =
        Settings { max_job_delay_ms: 60, durability_check_percent: 100, ..create_settings() };
    assert_caught(Mutant::AcknowledgesBeforeSync, Property::Durability, settings, |world| {
        (0..20).try_for_each(|_| sign(world, MAIN_KEY))
    });
}

#[test]
fn catches_skipped_neighbors_of_a_faulty_leaf() {
    let mutant = Mutant::SkipsNeighborsOfFaultyLeaf;
    assert_caught(mutant, Property::Idempotence, create_settings(), |world| {
        // The ledger builds the first tree of 32 leaves, and a faulty signer builds the others.
        world.inject_fault(Fault::CorruptTreeJobs { percent: 100 });
        world.call_signer(
            0,
            Request::Admin(create_key_request("faulty", "h5w2/h5w2", 40)),
            5000,
        )?;
        let requests: Vec<_> = (0..80).map(|_| world.create_sign_request("faulty")).collect();
        for request in requests.iter().chain(&requests) {
            let mut attempt_count = 0;
            while !matches!(
                world.call_signer(0, request.clone(), 5000)?,
                Some(Answer::Signature(..))
            ) {
                attempt_count += 1;
                assert!(attempt_count < 20, "a request found no correct leaf");
            }
        }
        Ok(())
    });
}

/// Returns the commit count of a follower, after both peers have acknowledged an entry of term 0 in term 2.
fn count_commits_after_later_acknowledgements() -> u64 {
    let (mut raft, ids) = create_raft_follower();
    let durable = raft.get_log().get_last();
    let ballot = Ballot { term: Term { number: 2, ..Term::default() }, leader: ids[0] };
    for id in &ids[..2] {
        raft.handle_message(
            Duration::ZERO,
            *id,
            Message::Acknowledge { ballot, durable, confirmation: Confirmation::Confirmed },
        );
    }
    raft.get_commit_count()
}

/// A leader of term 1 could still replace that entry (figure 8 of the Raft paper). Its schedule needs
/// an append that is split between two entries, so this drives the Raft core directly.
#[test]
fn catches_a_follower_that_commits_an_earlier_term() {
    assert_eq!(count_commits_after_later_acknowledgements(), 1);
    ACTIVE_MUTANT.set(Some(Mutant::CommitsEarlierTermOnFollower));
    assert_eq!(count_commits_after_later_acknowledgements(), 2);
    ACTIVE_MUTANT.set(None);
}

#[test]
fn catches_a_binding_used_before_the_mark_rises() {
    assert_caught(
        Mutant::BindsBeforeRaisingMark,
        Property::Stability,
        create_settings(),
        |world| {
            // Only the signer's mark shows this loss, and all goes back before a heartbeat can raise it.
            keep_signing(world, 1500)?;
            world.run_for(200)?;
            world.inject_fault(Fault::TakeSnapshot);
            sign(world, MAIN_KEY)?;
            let nodes = [list_replicas(world), world.list_stores()].concat();
            world.inject_fault(Fault::RestoreDisks { nodes, snapshot: 0 });
            assert!(wait_for_seal(world)?.contains("rolled back"));
            Ok(())
        },
    );
}

#[test]
fn catches_decisions_that_are_applied_unchecked() {
    assert_caught(Mutant::TrustsDecisions, Property::LeafUniqueness, create_settings(), |world| {
        sign_across_alteration(world, 0, AlteredState::Speculative).map(drop)
    });
}

#[test]
fn catches_a_leader_that_answers_without_a_peer_s_check() {
    assert_caught(Mutant::SkipsPeerCheck, Property::LeafUniqueness, create_settings(), |world| {
        sign_across_alteration(world, 0, AlteredState::Both).map(drop)
    });
}

#[test]
fn catches_ignored_digests() {
    assert_caught(Mutant::IgnoresDigests, Property::Progress, create_settings(), |world| {
        sign_across_alteration(world, 1, AlteredState::Applied).map(drop)
    });
}

#[test]
fn catches_a_checkpoint_that_is_saved_without_a_majority() {
    let mutant = Mutant::SavesUnconfirmedCheckpoint;
    assert_caught(mutant, Property::Consensus, create_settings(), restart_altered_replica);
}

#[test]
fn catches_a_lease_above_the_ceiling() {
    assert_caught(Mutant::LeasesAboveCeiling, Property::Reservation, create_settings(), |world| {
        sign(world, MAIN_KEY)?;
        refuse_writes(world, vec![0, 1, 2], 2000);
        send_burst(world, 20)
    });
}

#[test]
fn catches_a_certificate_above_the_ceiling() {
    let mut settings = create_settings();
    settings.timing.checkpoint_interval_ms = 200;
    assert_caught(Mutant::CertifiesAboveCeiling, Property::LeafUniqueness, settings, |world| {
        // Two histories build the same trees after the backup, and one builder is faulty.
        for replica in list_replicas(world) {
            world.set_bulk_delay(NodeId::Signer(0), replica, 1000);
        }
        world.inject_fault(Fault::CorruptTreeJobs { percent: 100 });
        create_key(world, "late", "h10w2/h5w2")?;
        world.run_for(400)?;
        take_backup(world)?;
        world.run_for(3000)?;
        world.end_faults();
        restore_backup(world, 1)?;
        world.run_for(3000)
    });
}

#[test]
fn catches_a_cold_start_that_ignores_the_stored_ceilings() {
    assert_caught(
        Mutant::IgnoresStoredCeilings,
        Property::Accounting,
        create_settings(),
        |world| {
            sign_after_snapshot(world)?;
            // The lost history must pass the backup's own ceiling.
            keep_signing(world, 7000)?;
            restore_backup(world, 1)
        },
    );
}

#[test]
fn catches_a_cold_start_that_waits_although_a_process_survived() {
    assert_caught(Mutant::IgnoresSurvivors, Property::Progress, create_settings(), |world| {
        sign(world, MAIN_KEY)?;
        kill(world, list_replicas(world), 0);
        Ok(())
    });
}

#[test]
fn catches_an_acknowledgement_before_the_head_write() {
    let mutant = Mutant::AcknowledgesBeforeHeadWrite;
    assert_caught(mutant, Property::Consensus, create_settings(), |world| {
        let degradation =
            StoreDegradation { delay_ms: 50, until_ms: world.now_ms + 1000, ..Default::default() };
        world.inject_fault(Fault::DegradeStores { store_indexes: vec![0, 1, 2], degradation });
        sign(world, MAIN_KEY)
    });
}

#[test]
fn catches_a_head_that_two_processes_write() {
    let (mutant, settings) = (Mutant::OverwritesForeignHead, create_regional_settings(3));
    assert_caught(mutant, Property::Reservation, settings, sign_on_both_sides);
}

#[test]
fn catches_a_leader_that_overwrites_a_claimed_record() {
    let mutant = Mutant::OverwritesClaimedRecord;
    assert_caught(mutant, Property::Reservation, create_settings(), |world| {
        sign_after_snapshot(world)?;
        start_drill(world, CopySource::Backup(1));
        wait_for_seal(world)?;
        // The leader raises a ceiling before it hears of the claim of the heads.
        world.operate_copies(false);
        choose_home(world, 0)?;
        let nodes = rank_replicas(world);
        for sender in [nodes[1], nodes[2], get_head_store(nodes[0])] {
            world.set_latency(sender, nodes[0], 100);
        }
        world.operate_copies(true);
        let request = RestoreRequest { take_over: true, ..world.create_restore_request() };
        world.prepare_restore(request)?.expect("the drill takes over");
        send_burst(world, 500)
    });
}

#[test]
fn catches_a_restore_that_keeps_uncommitted_entries() {
    let mutant = Mutant::KeepsUncommittedEntries;
    assert_caught(mutant, Property::Consensus, create_settings(), |world| {
        let request = replace_uncommitted_binding(world)?;
        keep_signing(world, 1000)?;
        retry_after_rollback(world, request)
    });
}

#[test]
fn catches_a_lost_key_that_is_created_again() {
    ACTIVE_MUTANT.set(Some(Mutant::RecreatesLostKey));
    let violation = find_violation_at_any_delay(resume_creation_after_restore);
    ACTIVE_MUTANT.set(None);
    assert_eq!(violation.map(|violation| violation.property), Some(Property::LeafUniqueness));
}

#[test]
fn catches_a_released_head_that_is_accepted_twice() {
    let mutant = Mutant::AcceptsHeadWithoutIntent;
    assert_caught(mutant, Property::Reservation, create_settings(), |world| {
        world.inject_fault(Fault::TakeSnapshot);
        world.inject_fault(Fault::MoveStores(2));
        world.wait_for_recovery()?;
        // The old disk's search starts at the release, and ends in the emptied store.
        let nodes = vec![list_replicas(world)[0]];
        world.inject_fault(Fault::RestoreDisks { nodes, snapshot: 0 });
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Store(3)]));
        world.run_for(1000)?;
        world.configure_stores(2);
        Ok(())
    });
}
