//! A leader that resumes from a memory snapshot forks its ballot, and the followers still elect (H12).

use leafsign_protocol::mutants::Mutant;
use leafsign_testkit::simulator::{Cut, Fault, MAIN_KEY, NodeId, Property, Settings, World};

use crate::script::*;

/// No follower suspects the leader while the forks are made.
fn create_fork_settings(follower_commit: bool) -> Settings {
    let mut settings = Settings { follower_commit, ..crate::seals::create_tolerant_settings(3) };
    settings.timing.election_timeout_ms = 2000;
    settings
}

/// One follower commits an entry, and the leader's head gets another. The resumed leader sends a
/// longer fork to the other follower, before its store answers. Returns the replicas in that order,
/// with the leader first.
fn fork_followers(world: &mut World) -> Outcome<Vec<NodeId>> {
    choose_home(world, 0)?;
    keep_signing(world, 1000)?;
    let nodes = rank_replicas(world);
    let leader = vec![nodes[0]];
    world.inject_fault(Fault::TakeSnapshot);
    cut_links(world, leader.clone(), vec![nodes[2]], Cut::Drop, 200);
    assert!(try_sign(world, 0, MAIN_KEY, 100)?, "one follower did not commit");
    cut_links(world, leader.clone(), vec![nodes[1]], Cut::Drop, 2000);
    assert!(!try_sign(world, 0, MAIN_KEY, 60)?, "the leader committed alone");
    cut_links(world, leader.clone(), world.list_stores(), Cut::Drop, 2000);
    cut_links(world, vec![nodes[1]], leader.clone(), Cut::Drop, 2000);
    kill(world, leader.clone(), 60_000);
    world.run_for(200)?;
    world.inject_fault(Fault::RevertMemory { nodes: leader, snapshot: 0, lag_duration_ms: 0 });
    for _ in 0..20 {
        send_refused_requests(world, 1);
        world.run_for(20)?;
    }
    Ok(nodes)
}

fn revert_leader(world: &mut World) -> Outcome {
    fork_followers(world)?;
    world.run_for(10_000)?;
    sign(world, MAIN_KEY)?;
    assert_eq!(get_key_status(world, MAIN_KEY)?.skipped, 0);
    Ok(())
}

#[test]
fn resumes_without_an_operator_after_the_revert_of_the_leader() {
    for follower_commit in [true, false] {
        let settings = create_fork_settings(follower_commit);
        assert_caught(Mutant::MarksAnyFork, Property::Stability, settings, revert_leader);
    }
}

/// The follower with the longer fork restarts, so H10 asks for a vote that the leader's head refuses.
fn restart_forked_follower(world: &mut World) -> Outcome<Vec<NodeId>> {
    let nodes = fork_followers(world)?;
    kill(world, vec![nodes[2]], 100);
    world.run_for(world.settings.timing.max_pause_ms + 20_000)?;
    Ok(nodes)
}

#[test]
fn needs_no_restore_if_the_follower_with_the_dead_fork_restarts() {
    assert_passes(&create_fork_settings(true), |world| {
        restart_forked_follower(world)?;
        let advice = wait_for_seal(world)?;
        assert!(advice.contains("only `recover` ends the wait"), "{advice}");
        recover_nothing_lost(world)?;
        sign(world, MAIN_KEY)?;
        assert_eq!(get_key_status(world, MAIN_KEY)?.skipped, 0);
        Ok(())
    });
}

#[test]
fn restore_starts_from_the_fork_with_the_commit() {
    for follower_commit in [true, false] {
        assert_passes(&create_fork_settings(follower_commit), |world| {
            let nodes = restart_forked_follower(world)?;
            assert_eq!(Some(recover_restored(world)?.chosen_slot), nodes[1].get_slot());
            Ok(())
        });
    }
}

#[test]
fn restore_starts_from_the_fork_of_most_heads_if_no_node_knows_the_commit() {
    assert_passes(&create_fork_settings(false), |world| {
        let nodes = fork_followers(world)?;
        kill(world, nodes.clone(), 100);
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Signer(0)]));
        world.run_for(20_000)?;
        assert_eq!(Some(recover_restored(world)?.chosen_slot), nodes[1].get_slot());
        Ok(())
    });
}

/// No node knows the commit, and the leader stays off.
fn recover_without_leader(world: &mut World, loses_store: bool) -> Outcome {
    let nodes = fork_followers(world)?;
    kill(world, vec![nodes[0]], 600_000);
    if loses_store {
        isolate(world, vec![get_head_store(nodes[0])], 600_000);
    }
    kill(world, nodes[1..].to_vec(), 100);
    world.inject_fault(Fault::EraseDisks(vec![NodeId::Signer(0)]));
    world.run_for(world.settings.timing.max_pause_ms + 20_000)?;
    recover_nothing_lost(world)?;
    sign(world, MAIN_KEY)
}

#[test]
fn head_of_an_absent_leader_shows_the_dead_fork() {
    assert_passes(&create_fork_settings(false), |world| recover_without_leader(world, false));
}

#[test]
fn head_of_one_follower_shows_the_dead_fork_after_the_loss_of_a_region() {
    assert_passes(&create_fork_settings(false), |world| recover_without_leader(world, true));
}

/// The followers commit an entry that the leader's head lacks. The resumed leader marks another fork.
/// One follower then fails with its store, and no node knows the commit.
#[test]
fn restore_starts_from_the_fork_of_the_followers_if_the_leader_has_marked_another() {
    assert_passes(&create_fork_settings(true), |world| {
        choose_home(world, 0)?;
        keep_signing(world, 1000)?;
        let nodes = rank_replicas(world);
        let leader = vec![nodes[0]];
        world.inject_fault(Fault::TakeSnapshot);
        cut_links(world, leader.clone(), world.list_stores(), Cut::Drop, 200);
        assert!(try_sign(world, 0, MAIN_KEY, 100)?, "the followers did not commit");
        kill(world, vec![nodes[0], nodes[2]], 600_000);
        kill(world, vec![nodes[1]], 2000);
        isolate(world, vec![get_head_store(nodes[2])], 600_000);
        world.run_for(300)?;
        let revert = Fault::RevertMemory { nodes: leader.clone(), snapshot: 0, lag_duration_ms: 0 };
        world.inject_fault(revert);
        for _ in 0..20 {
            send_refused_requests(world, 1);
            world.run_for(20)?;
        }
        kill(world, leader, 100);
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Signer(0)]));
        world.run_for(world.settings.timing.max_pause_ms + 20_000)?;
        assert_eq!(Some(recover_restored(world)?.chosen_slot), nodes[1].get_slot());
        Ok(())
    });
}

/// Most heads hold an entry of the lost history, and every disk gets another one at its index.
#[test]
fn restores_without_abandoning_a_replica_if_no_disk_holds_the_committed_fork() {
    assert_passes(&create_fork_settings(true), |world| {
        choose_home(world, 0)?;
        keep_signing(world, 1000)?;
        world.inject_fault(Fault::TakeSnapshot);
        assert!(try_sign(world, 0, MAIN_KEY, 100)?, "the lost history did not commit");
        let nodes = world.list_nodes();
        cut_links(world, nodes.clone(), world.list_stores(), Cut::Drop, 1000);
        kill(world, nodes.clone(), 60_000);
        world.run_for(200)?;
        world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 0 });
        for _ in 0..20 {
            send_refused_requests(world, 1);
            world.run_for(20)?;
        }
        world.run_for(20_000)?;
        world.keep_all_replicas(true);
        recover_restored(world)?;
        Ok(())
    });
}
