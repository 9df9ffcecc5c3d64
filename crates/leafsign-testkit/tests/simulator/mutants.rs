//! Each scenario passes on the production code, and fails once one safety rule is removed.

use leafsign_protocol::mutants::Mutant;
use leafsign_testkit::simulator::{
    Answer, Cut, Fault, MAIN_KEY, NodeId, Property, Request, Settings, create_key_request,
};

use crate::script::*;

const SIGNER: NodeId = NodeId::Signer(0);

#[test]
fn catches_a_missing_fencing_check() {
    assert_caught(Mutant::SkipsFencingCheck, Property::Fencing, create_settings(), |world| {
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
        world.inject_fault(Fault::CloneSigner { index: 0, shares_connection: true });
        for signer_index in 0..2 {
            let request = world.create_sign_request(MAIN_KEY);
            world.send_request(signer_index, request);
        }
        world.run_for(1000)
    });
}

#[test]
fn catches_a_reused_raft_id() {
    assert_caught(Mutant::ReusesRaftId, Property::Consensus, create_settings(), |world| {
        // An erased replica votes for one that lacks a committed entry.
        let nodes: Vec<_> = rank_slots(world).into_iter().map(NodeId::Replica).collect();
        isolate(world, vec![nodes[2]], 1200);
        sign(world, MAIN_KEY)?;
        world.inject_fault(Fault::EraseDisks(vec![nodes[1]]));
        kill(world, vec![nodes[0]], 5000);
        world.run_for(5000)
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
fn catches_a_restore_that_ignores_the_receipt() {
    assert_caught(Mutant::IgnoresReceipt, Property::Accounting, create_settings(), |world| {
        // The older backup jumps further than the newer one.
        world.run_for(12_000)?;
        take_backup(world)?;
        restore_backup(world, 0)?;
        sign(world, MAIN_KEY)?;
        restore_backup(world, 1)
    });
}

#[test]
fn catches_a_restore_that_replays_an_uncommitted_binding() {
    let mutant = Mutant::ReplaysUnwitnessedBinding;
    assert_caught(mutant, Property::LeafUniqueness, create_settings(), |world| {
        // The leader appends a binding that never commits, and its successor uses the same leaf.
        sign(world, MAIN_KEY)?;
        let nodes: Vec<_> = rank_slots(world).into_iter().map(NodeId::Replica).collect();
        let (senders, receivers) = (vec![nodes[0]], nodes[1..].to_vec());
        world.inject_fault(Fault::CutLinks {
            senders,
            receivers,
            cut: Cut::Drop,
            duration_ms: 1500,
        });
        let request = world.create_sign_request(MAIN_KEY);
        world.call_signer(0, request.clone(), 100)?;
        world.inject_fault(Fault::TakeSnapshot);
        kill(world, vec![nodes[0]], 0);
        kill(world, vec![SIGNER], 0);
        world.run_for(100)?;
        (0..4).try_for_each(|_| sign(world, MAIN_KEY))?;
        world.inject_fault(Fault::RestoreDisks { nodes, snapshot: 0 });
        world.wait_for_recovery()?;
        world.call_signer(0, request, 5000).map(drop)
    });
}

#[test]
fn catches_a_binding_used_before_the_mark_rises() {
    assert_caught(
        Mutant::BindsBeforeRaisingMark,
        Property::Durability,
        create_settings(),
        |world| {
            // The disks go back before a heartbeat can raise the mark.
            sign(world, MAIN_KEY)?;
            world.inject_fault(Fault::TakeSnapshot);
            sign(world, MAIN_KEY)?;
            world.inject_fault(Fault::RestoreDisks { nodes: list_replicas(world), snapshot: 0 });
            world.run_for(3000)
        },
    );
}

#[test]
fn catches_a_cold_start_that_raises_the_ceiling() {
    let settings = Settings { max_rate: 10, ..create_settings() };
    assert_caught(Mutant::RaisesCeilingAtColdStart, Property::Accounting, settings, |world| {
        send_burst(world, 1000)?;
        kill(world, list_replicas(world), 0);
        world.wait_for_recovery()?;
        send_burst(world, 500)?;
        restore_backup(world, 0)
    });
}

#[test]
fn catches_a_session_that_binds_unacknowledged() {
    let settings = Settings { signer_count: 2, ..create_settings() };
    assert_caught(Mutant::ActivatesSessionAtOnce, Property::Durability, settings, |world| {
        // The only signer of the snapshot misses a newer one, too briefly for its session to expire.
        let newer_signer = NodeId::Signer(1);
        kill(world, vec![newer_signer], 4000);
        world.run_for(3700)?;
        isolate(world, vec![SIGNER], 1500);
        world.run_for(100)?;
        world.inject_fault(Fault::TakeSnapshot);
        world.run_for(300)?;
        try_sign(world, 1, MAIN_KEY, 800)?;
        world.inject_fault(Fault::EraseDisks(vec![newer_signer]));
        world.inject_fault(Fault::RestoreDisks { nodes: list_replicas(world), snapshot: 0 });
        world.run_for(4000)
    });
}

#[test]
fn catches_a_receipt_that_drops_absent_keys() {
    let mutant = Mutant::DropsAbsentKeysFromReceipt;
    assert_caught(mutant, Property::Accounting, create_settings(), |world| {
        let request = Request::Admin(create_key_request("late", "h10w2/h5w2", 40));
        world.call_signer(0, request, 5000)?;
        world.run_for(300)?;
        take_backup(world)?;
        world.run_for(15_000)?;
        take_backup(world)?;
        restore_backup(world, 1)?;
        sign(world, "late")?;
        restore_backup(world, 0)?;
        restore_backup(world, 2)
    });
}

#[test]
fn catches_an_emptied_disk_that_counts() {
    assert_caught(Mutant::CountsEmptiedDisk, Property::Consensus, create_settings(), |world| {
        // An erased disk and a lagging one are a majority that lacks a binding.
        let nodes: Vec<_> = rank_slots(world).into_iter().map(NodeId::Replica).collect();
        kill(world, vec![nodes[2]], 2000);
        sign(world, MAIN_KEY)?;
        kill(world, vec![nodes[0]], 8000);
        world.inject_fault(Fault::EraseDisks(vec![nodes[1], SIGNER]));
        world.run_for(4500)?;
        world.recover_nothing_lost().map(drop)
    });
}

#[test]
fn catches_a_certificate_above_the_ceiling() {
    let mutant = Mutant::CertifiesAboveCeiling;
    assert_caught(mutant, Property::LeafUniqueness, create_settings(), |world| {
        // Two histories build the same trees, and one builder is faulty.
        world.inject_fault(Fault::CorruptTreeJobs { percent: 50 });
        restore_backup(world, 0)?;
        world.run_for(1000)?;
        world.end_faults();
        restore_backup(world, 0)?;
        world.run_for(1000)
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

#[test]
fn catches_a_follower_that_commits_an_earlier_term() {
    let settings = Settings { replica_count: 5, ..create_settings() };
    assert_caught(Mutant::CommitsEarlierTermOnFollower, Property::Consensus, settings, |world| {
        // A follower with uncommitted entries hears the new leader's followers, but not the leader.
        let slots = rank_slots(world);
        let [old_leader, follower] = [slots[0], slots[1]].map(NodeId::Replica);
        isolate(world, vec![old_leader, follower], 2500);
        world.run_for(2400)?;
        let new_leader = world
            .list_statuses()
            .filter(|status| slots[2..].contains(&status.id.slot))
            .find_map(|status| status.leader);
        let senders = vec![NodeId::Replica(new_leader.expect("the majority has a leader"))];
        let receivers = vec![old_leader, follower];
        world.inject_fault(Fault::CutLinks {
            senders,
            receivers,
            cut: Cut::Drop,
            duration_ms: 1000,
        });
        world.run_for(1500)
    });
}
