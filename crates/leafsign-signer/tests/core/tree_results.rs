//! The results of tree jobs on their way to the leader.

use leafsign_protocol::signer::*;
use leafsign_signer::core::{Input, Priority};

use crate::harness::*;

fn create_job_id(first_subtree: u32) -> TreeJobId {
    TreeJobId { tree_id: TREE_ID, first_subtree }
}

/// A result of 32 subtrees fills the first window.
fn issue_job(harness: &mut Harness, first_subtree: u32, is_urgent: bool) {
    let (job_id, seed) = (create_job_id(first_subtree), harness.material.seed.clone());
    harness.new_jobs.push(TreeJob { job_id, subtree_count: 32, seed, is_urgent });
    harness.advance_ms(100);
}

/// Returns a signer that hears one replica, and has built three jobs that are not urgent.
fn start_with_results() -> Harness {
    let mut harness = Harness::start_with_tree(15, None);
    harness.replicas[1..].iter_mut().for_each(|replica| replica.readiness = None);
    harness.advance_ms(1000);
    for first_subtree in [0, 32, 64] {
        issue_job(&mut harness, first_subtree, false);
        harness.run_tree_work();
    }
    harness
}

fn take_results(harness: &mut Harness) -> Vec<u32> {
    harness.take_sent(|_, message| match message {
        SignerMessage::SubmitJob { job_id, .. } => Some(job_id.first_subtree),
        _ => None,
    })
}

fn list_held_jobs(harness: &mut Harness) -> Vec<u32> {
    harness.advance_ms(200);
    harness.last_heartbeat.as_ref().unwrap().jobs.iter().map(|it| it.first_subtree).collect()
}

#[test]
fn holds_results_until_the_leader_has_the_earlier_ones_and_lets_an_urgent_one_pass() {
    let mut harness = start_with_results();
    harness.advance_ms(3000);
    assert_eq!(list_held_jobs(&mut harness), [0, 32, 64]);
    assert_eq!(take_results(&mut harness), [0]);

    issue_job(&mut harness, 64, true);
    assert_eq!((take_results(&mut harness), harness.jobs.len()), (vec![64], 0));

    harness.unneeded_jobs = [0, 64].map(create_job_id).into();
    assert_eq!(list_held_jobs(&mut harness), [32]);
    assert_eq!(take_results(&mut harness), [32]);
}

#[test]
fn stops_listing_a_result_that_may_be_lost() {
    let faults: [fn(&mut Harness); 2] = [
        |harness| harness.handle_input(Input::LinkReset(leafsign_protocol::Slot(0))),
        |harness| harness.advance_ms(10_000),
    ];
    for inject_fault in faults {
        let mut harness = start_with_results();
        inject_fault(&mut harness);
        assert_eq!(list_held_jobs(&mut harness), [32, 64]);
    }
}

#[test]
fn builds_on_every_core_until_requests_arrive_and_ends_an_unneeded_job() {
    let mut harness = Harness::start_with_tree(15, None);
    harness.replicas[1..].iter_mut().for_each(|replica| replica.readiness = None);
    harness.advance_ms(1000);
    let first_subtrees = [0, 32, 64, 96, 128];
    first_subtrees
        .into_iter()
        .for_each(|first_subtree| issue_job(&mut harness, first_subtree, true));
    let slices = std::mem::take(&mut harness.jobs);
    assert!(slices.len() > 1 && slices.iter().all(|(_, it)| *it == Priority::IdleBuild));

    harness.handle_input(Input::HandshakesWaiting(true));
    let mut outputs = slices.into_iter().map(|(job, _)| job.run());
    harness.handle_input(Input::JobFinished(outputs.next().unwrap()));
    assert!(matches!(std::mem::take(&mut harness.jobs)[..], [(_, Priority::Build)]));

    harness.unneeded_jobs = first_subtrees.map(create_job_id).into();
    assert_eq!(list_held_jobs(&mut harness), [0; 0]);
    outputs.for_each(|output| harness.handle_input(Input::JobFinished(output)));
    assert!(harness.jobs.is_empty());
}

#[test]
fn waits_twice_as_long_for_the_result_after_one_that_has_timed_out() {
    let mut harness = start_with_results();
    let sent_results = [5000, 10_000, 10_000, 10_000].map(|delay_ms| {
        harness.advance_ms(delay_ms);
        take_results(&mut harness)
    });
    assert_eq!(sent_results, [vec![0], vec![32], vec![], vec![64]]);
}
