//! One scenario for each bug that a random seed found; journal/simulator.md describes them.

use std::time::Duration;

use leafsign_ledger::consensus::{Confirmation, Entry, Message};
use leafsign_protocol::admin::AdminRequest;
use leafsign_protocol::operator::{OperatorRequest, RestoreRequest};
use leafsign_protocol::{Ballot, Slot, Term, TokenHash};
use leafsign_testkit::simulator::{
    AlteredState, Answer, Copies, CopySource, Cut, Fault, MAIN_KEY, NodeId, Noise, Request,
    Settings, Stop, TEAM, World, run_scenario,
};

use crate::rollbacks::start_drill;
use crate::script::*;
use crate::seals::create_tolerant_settings;

#[test]
fn survives_reordered_appends() {
    assert_passes(&Settings { requests_per_second: 100, ..create_settings() }, |world| {
        world.start_workload();
        world.inject_fault(Fault::AddNoise(Noise {
            reordering_rate: 30,
            max_reordering_delay_ms: 30,
            until_ms: u64::from(u32::MAX),
            ..Noise::default()
        }));
        world.run_for(3000)
    });
}

#[test]
fn finishes_a_catch_up_while_the_leader_purges_eagerly() {
    let mut settings = Settings {
        log_retention_len: 0,
        max_latency_ms: 140,
        max_job_delay_ms: 20,
        ..create_settings()
    };
    settings.timing.checkpoint_interval_ms = 100;
    assert_passes(&settings, |world| {
        world.run_for(3000)?;
        // A handover may be in progress.
        world.run_until(1000, |world| world.find_leader().is_some())?;
        let follower = NodeId::Replica(rank_slots(world)[1]);
        world.inject_fault(Fault::EraseDisks(vec![follower]));
        Ok(())
    });
}

#[test]
fn rejoins_after_a_graceful_stop_during_a_catch_up() {
    let mut settings = Settings {
        log_retention_len: 0,
        max_latency_ms: 40,
        max_rate: 1000,
        key_params: "h10w2/h10w2",
        ..create_settings()
    };
    settings.timing.checkpoint_interval_ms = 100;
    assert_passes(&settings, |world| {
        world.run_for(3000)?;
        let slot = rank_slots(world)[2];
        let nodes = vec![NodeId::Replica(slot)];
        let get_progress = |world: &World| {
            let status = world.list_statuses().find(|status| status.id.slot == slot)?;
            Some((status.applied, status.archive_len))
        };
        isolate(world, nodes.clone(), 9000);
        // The missed records take several round trips to copy.
        for _ in 0..5 {
            send_burst(world, 400)?;
        }
        let ((mark, archive_len), disk_len) =
            (get_progress(world).unwrap(), world.get_disk_len(slot));
        world.inject_fault(Fault::LimitBandwidth { bytes_per_ms: 200, duration_ms: 5000 });
        let is_copying = |world: &World| world.get_disk_len(slot) > disk_len + 10_000;
        assert!(world.run_until(5000, is_copying)?, "the catch-up did not start");
        assert_eq!(get_progress(world).unwrap().0, mark, "the catch-up has already ended");

        world.inject_fault(Fault::Stop { nodes, how: Stop::Terminate, downtime_ms: 0 });
        assert!(world.run_until(5000, |world| get_progress(world).is_none())?);
        assert!(world.run_until(5000, |world| get_progress(world).is_some())?);
        assert!(get_progress(world).unwrap().1 <= archive_len, "copied records were kept");
        world.wait_for_recovery()?;
        sign(world, MAIN_KEY)
    });
}

#[test]
fn rejoins_with_memberships_that_a_restore_has_replaced() {
    assert_passes(&create_settings(), |world| {
        let nodes = rank_replicas(world);
        kill(world, vec![nodes[2]], 0);
        world.wait_for_recovery()?;
        world.inject_fault(Fault::TakeSnapshot);
        restore_backup(world, 0)?;
        world.inject_fault(Fault::RestoreDisks { nodes: vec![nodes[1]], snapshot: 0 });
        Ok(())
    });
}

#[test]
fn drains_the_last_signer_while_a_request_waits_for_a_tree() {
    assert_passes(&create_settings(), |world| {
        // A restore skips all built trees, and the only signer then takes no job to build more.
        world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 0 });
        wait_for_seal(world)?;
        world.recover_restored(world.create_restore_request())?.expect("the restore is allowed");
        while world.find_home(0).is_none() {
            world.run_for(5)?;
        }
        let request = world.create_sign_request(MAIN_KEY);
        world.send_request(0, request);
        let nodes = vec![NodeId::Signer(0)];
        world.inject_fault(Fault::Stop { nodes, how: Stop::Terminate, downtime_ms: 0 });
        world.run_for(2000)?;
        sign(world, MAIN_KEY)
    });
}

#[test]
fn keeps_a_token_revoked_when_a_reverted_signer_repeats_its_creation() {
    assert_passes(&create_settings(), |world| {
        let token_hash = TokenHash::from_token("revoked");
        let create = AdminRequest::CreateToken {
            team: TEAM.into(),
            token_hash,
            expires_in_seconds: None,
            role: None,
        };
        world.send_request(0, Request::Admin(create));
        world.inject_fault(Fault::TakeSnapshot);
        world.run_for(200)?;
        let revoke = Request::Admin(AdminRequest::RevokeToken {
            team: TEAM.into(),
            id: token_hash.to_token_id(),
        });
        assert!(matches!(world.call_signer(0, revoke.clone(), 1000)?, Some(Answer::Admin(..))));
        let nodes = vec![NodeId::Signer(0)];
        world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 0 });
        world.run_for(500)?;
        // A second revocation would succeed only if the token existed again.
        assert!(matches!(world.call_signer(0, revoke, 1000)?, Some(Answer::Refusal(_))));
        Ok(())
    });
}

#[test]
fn ignores_the_expiries_of_a_deposed_leader() {
    let mut settings = create_settings();
    settings.timing.session_timeout_ms = 1000;
    let reports = run_on_seeds(&settings, |world| {
        isolate(world, vec![NodeId::Replica(rank_slots(world)[0])], 2000);
        world.run_for(3000)
    });
    for report in reports {
        assert_eq!((report.violation, report.counters.get("closed_sessions")), (None, None));
    }
}

#[test]
fn replaces_a_disk_with_other_entries_at_the_same_positions() {
    // Random delays give the branches' entries different times.
    let settings = Settings { max_job_delay_ms: 20, ..create_settings() };
    assert_passes(&settings, |world| {
        // Each time that the replicas resume, the leader writes other entries in the same term.
        let follower = rank_replicas(world)[1];
        world.inject_fault(Fault::TakeSnapshot);
        isolate(world, vec![NodeId::Signer(0)], 6000);
        world.run_for(2000)?;
        for duration_ms in [1000, 1500] {
            world.inject_fault(Fault::TakeSnapshot);
            let nodes = list_replicas(world);
            world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 3000 });
            world.run_for(duration_ms)?;
        }
        world.inject_fault(Fault::RestoreDisks { nodes: vec![follower], snapshot: 2 });
        Ok(())
    });
}

#[test]
fn leaves_a_leader_that_lacks_a_committed_entry() {
    let mut settings = Settings { requests_per_second: 100, ..create_settings() };
    // A resumed replica takes its commit index from its checkpoint.
    settings.timing.checkpoint_interval_ms = 100;
    assert_passes(&settings, |world| {
        let follower = rank_replicas(world)[1];
        world.inject_fault(Fault::TakeSnapshot);
        world.start_workload();
        world.run_for(1700)?;
        world.inject_fault(Fault::TakeSnapshot);
        // Without the signer, the new term has fewer entries and no evidence of the revert.
        isolate(world, vec![NodeId::Signer(0)], 5000);
        world.run_for(2000)?;
        for node in list_replicas(world) {
            isolate(world, vec![node], 20);
        }
        world.run_for(20)?;
        let nodes = list_replicas(world);
        world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 3000 });
        world.run_for(1500)?;
        // The follower resumes with a higher commit index of the old term. Its heartbeats would
        // make the others give up their IDs before the leader's next entry.
        let nodes = vec![follower];
        let (senders, receivers) = (nodes.clone(), list_replicas(world));
        world.inject_fault(Fault::CutLinks {
            senders,
            receivers,
            cut: Cut::Drop,
            duration_ms: 500,
        });
        world.inject_fault(Fault::RevertMemory { nodes, snapshot: 1, lag_duration_ms: 1500 });
        world.run_for(1000)
    });
}

#[test]
fn recovers_when_a_sealed_majority_meets_a_voter_of_another_history() {
    assert_passes(&create_tolerant_settings(3), |world| {
        // The reverted replicas keep their IDs, find the lost history's mark in the stores, and seal.
        let nodes = rank_replicas(world)[..2].to_vec();
        world.inject_fault(Fault::TakeSnapshot);
        keep_signing(world, 2000)?;
        drop_frames_in_flight(world)?;
        world.inject_fault(Fault::Partition {
            nodes: nodes.clone(),
            cut: Cut::Drop,
            duration_ms: 3000,
        });
        world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 0 });
        world.run_for(3000)
    });
}

#[test]
fn recovers_when_the_leader_lacks_the_commits_of_all_its_voters() {
    for rank in [1, 2] {
        let report = run_scenario(0, create_tolerant_settings(3), |world| {
            // One follower leads the other's clone, out of the stores' reach, and then meets the originals.
            let (slot, follower) = (rank_slots(world)[rank], rank_replicas(world)[3 - rank]);
            run_clones(world, vec![slot], vec![follower], 2000);
            let clone = NodeId::ReplicaCopy(slot);
            cut_links(world, vec![clone, follower], world.list_stores(), Cut::Drop, 2000);
            world.run_for(1500)?;
            // Its reports fall behind its original's, so that the original keeps its ID.
            world.inject_fault(Fault::Freeze { nodes: vec![clone], duration_ms: 1000 });
            world.run_for(600)
        });
        assert_eq!(report.violation, None, "rank {rank}");
    }
}

#[test]
fn decides_the_first_proposals_of_a_reverted_replica() {
    assert_passes(&create_settings(), |world| {
        // The leader's successor inherits a long tail with the counters that the leader uses again.
        let nodes = rank_replicas(world);
        for node in &nodes[1..] {
            world.set_latency(NodeId::Signer(0), *node, 40);
        }
        world.run_for(3000)?;
        world.inject_fault(Fault::TakeSnapshot);
        world.set_disk_delay(nodes[0].get_slot().unwrap(), 5000);
        kill(world, nodes[2..].to_vec(), 2000);
        for _ in 0..20 {
            let request = world.create_sign_request(MAIN_KEY);
            world.send_request(0, request);
            world.run_for(20)?;
        }
        kill(world, vec![nodes[0], NodeId::Signer(0)], 1200);
        world.run_for(1100)?;
        world.inject_fault(Fault::RevertMemory {
            nodes: vec![nodes[0]],
            snapshot: 0,
            lag_duration_ms: 0,
        });
        assert!(world.run_until(10_000, World::are_all_replicas_ready)?, "no cold start");
        world.run_for(1000)?;
        assert!(try_sign(world, 0, MAIN_KEY, 1000)?, "the leader dropped a new proposal");
        Ok(())
    });
}

#[test]
fn answers_no_binding_that_the_peers_refuse_beside_one_that_the_leader_refuses_too() {
    assert_passes(&create_settings(), |world| {
        choose_home(world, 0)?;
        keep_signing(world, 2000)?;
        // The leader decides on two spent leaves, and its own check accepts the second.
        let slot = rank_slots(world)[0];
        for state in [AlteredState::Both, AlteredState::Speculative] {
            world.inject_fault(Fault::AlterState { slot, state });
        }
        send_burst(world, 4)
    });
}

#[test]
fn recovers_when_a_sealed_leader_meets_a_majority_of_another_history() {
    for rank in [1, 2] {
        let report = run_scenario(0, create_tolerant_settings(3), |world| {
            // One follower and the other's clone elect a leader, which finds the originals' mark and seals.
            let (slot, follower) = (rank_slots(world)[rank], rank_replicas(world)[3 - rank]);
            run_clones(world, vec![slot], vec![follower], 2000);
            world.run_for(1700)?;
            world.inject_fault(Fault::Freeze {
                nodes: vec![NodeId::ReplicaCopy(slot)],
                duration_ms: 1000,
            });
            // The leader must not resign before the originals answer it.
            world.run_for(20)?;
            world.end_faults();
            Ok(())
        });
        assert_eq!(report.violation, None, "rank {rank}");
    }
}

#[test]
fn recovers_when_the_voters_have_followed_a_lost_leader_of_a_later_epoch() {
    assert_passes(&create_tolerant_settings(3), |world| {
        // The originals start a new epoch, while their isolated clones keep the old one and its IDs.
        world.inject_fault(Fault::RunCopies(Copies {
            slots: world.list_slots(),
            source: CopySource::Live,
            joined_nodes: Some(Vec::new()),
            duration_ms: 60_000,
            replaces_originals: true,
        }));
        for slot in world.list_slots() {
            isolate(world, vec![NodeId::ReplicaCopy(slot)], 60_000);
        }
        kill(world, list_replicas(world), 100);
        world.run_for(500)?;
        assert!(try_sign(world, 0, MAIN_KEY, 10_000)?, "the originals did not start an epoch");
        // The clones replace the originals, and receive the heartbeats that are in flight.
        let ranked_nodes = rank_replicas(world);
        for follower in &ranked_nodes[1..] {
            world.set_latency(ranked_nodes[0], *follower, 40);
        }
        world.run_for(500)?;
        world.end_faults();
        Ok(())
    });
}

#[test]
fn commits_after_acknowledgements_of_a_longer_log_with_a_higher_ballot() {
    let (mut raft, ids) = create_raft_follower();
    let last = raft.get_log().get_last().expect("the log has two entries");
    let ballot = Ballot { term: Term { number: 1, ..Term::default() }, leader: ids[1] };
    let absent = Entry::new(Some(last), ballot, 1, None, &[]).mark;
    for (mark, expected_commit_count) in [(absent, 1), (last, 2)] {
        for id in &ids[..2] {
            let (ballot, durable) = (mark.position.ballot(), Some(mark));
            raft.handle_message(
                Duration::ZERO,
                *id,
                Message::Acknowledge { ballot, durable, confirmation: Confirmation::Confirmed },
            );
        }
        assert_eq!(raft.get_commit_count(), expected_commit_count);
    }
}

#[test]
fn refuses_a_recovery_as_soon_as_its_epoch_is_lost() {
    assert_passes(&create_settings(), |world| {
        kill(world, vec![NodeId::Replica(Slot(2))], 30_000);
        world.inject_fault(Fault::RestoreBackup { slots: vec![Slot(0), Slot(1)], backup: 0 });
        wait_for_seal(world)?;
        let (slot, plan) =
            world.prepare_restore(world.create_restore_request())?.expect("the restore is allowed");
        // The heads of the epoch's voters are lost before its first entry commits.
        world.inject_fault(Fault::EraseDisks(world.list_stores()));
        let started_at_ms = world.now_ms;
        let reply =
            world.call_replica(slot, OperatorRequest::CommitRestore { epoch: plan.epoch })?;
        assert!(world.now_ms - started_at_ms < 5000, "the operator waited for {reply:?}");
        assert_refused(reply, "sealed again");
        Ok(())
    });
}

#[test]
fn replaces_a_stranded_head_beside_an_empty_disk() {
    assert_passes(&create_settings(), |world| {
        // A restore on copies claims only slot 2's head, while the other two replicas go on.
        let nodes = list_replicas(world);
        kill(world, vec![nodes[2]], 60_000);
        start_drill(world, CopySource::Backup(0));
        wait_for_seal(world)?;
        world.run_for(1000)?;
        let request = RestoreRequest { take_over: true, ..world.create_restore_request() };
        let copies = Vec::from_iter(world.list_slots().into_iter().map(NodeId::ReplicaCopy));
        for copy in &copies {
            world.set_latency(*copy, NodeId::Store(0), 100);
            world.set_latency(*copy, NodeId::Store(1), 100);
        }
        let (senders, receivers) = (copies, world.list_stores()[..2].to_vec());
        let cut = Fault::CutLinks { senders, receivers, cut: Cut::Drop, duration_ms: 60_000 };
        world.inject_fault_after(20, cut);
        world.prepare_restore(request)?.expect_err("most stores do not answer");
        world.inject_fault(Fault::EraseDisks(vec![nodes[2]]));
        Ok(())
    });
}

#[test]
fn replays_no_binding_of_a_deposed_leader_that_its_peers_refused() {
    for seed in 0..24 {
        let settings = Settings { max_job_delay_ms: 20, ..create_settings() };
        let report = run_scenario(seed, settings, |world| {
            choose_home(world, 0)?;
            keep_signing(world, 1000)?;
            let (slot, nodes) = (rank_slots(world)[0], rank_replicas(world));
            world.inject_fault(Fault::AlterState { slot, state: AlteredState::Both });
            // The leader binds a spent leaf, and is replaced before it hears of its peers' refusal.
            let request = world.create_sign_request(MAIN_KEY);
            world.send_request(0, request.clone());
            world.run_for(15)?;
            cut_links(world, nodes[1..].to_vec(), vec![nodes[0]], Cut::Hold, 150 + 10 * seed);
            for _ in 0..80 {
                world.send_request(0, request.clone());
                world.run_for(10)?;
            }
            Ok(())
        });
        assert_eq!(report.violation, None, "seed {seed}");
    }
}

#[test]
fn replaces_an_archive_that_altered_memory_wrote_before_a_catch_up() {
    let mut settings = Settings { log_retention_len: 0, ..create_settings() };
    settings.timing.checkpoint_interval_ms = 1000;
    assert_counted("replica_stopped_by_divergence", &settings, |world| {
        keep_signing(world, 1500)?;
        let (slots, nodes) = (rank_slots(world), rank_replicas(world));
        // No peer's digest reaches the altered leader before it needs a catch-up.
        world.inject_fault(Fault::AlterState { slot: slots[0], state: AlteredState::Both });
        let request = world.create_sign_request(MAIN_KEY);
        world.send_request(0, request);
        // The time of one commit.
        world.run_for(40)?;
        world.inject_fault(Fault::Freeze { nodes: vec![nodes[0]], duration_ms: 6000 });
        isolate(world, vec![nodes[0]], 6000);
        keep_signing(world, 5000)
    });
}
