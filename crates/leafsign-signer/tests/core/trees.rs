//! Tree material, prefetching, disputes and tree jobs.

use leafsign_protocol::signer::*;
use leafsign_protocol::*;
use leafsign_signer::core::Input;
use leafsign_signer::jobs::sign_messages;

use crate::harness::*;

#[test]
fn rejects_uncertified_material_and_asks_another_replica() {
    let edits: [fn(&mut TreeMaterial); 3] = [
        |material| material.summary_nodes = vec![0; material.summary_nodes.len()].into(),
        |material| material.summary_nodes.truncate(32),
        |material| material.certificate = None,
    ];
    for edit in edits {
        let mut harness = Harness::start();
        let valid_material = harness.material.clone();
        edit(&mut harness.material);
        harness.request(1, 5..6);
        let batch = harness.take_batch();
        harness.bind(&batch);
        assert!(harness.sign_all().is_empty());

        harness.material = valid_material;
        harness.advance_ms(150);
        assert!(matches!(harness.sent[..], [(Slot(1), SignerMessage::FetchTree { .. })]));
        assert_eq!(harness.sign_all().len(), 1);
    }
}

#[test]
fn a_prefetched_subtree_serves_the_next_request_at_once() {
    for (height, expected_counts) in [(10, 15..=15), (20, 1..=2)] {
        let mut harness = Harness::start_with_tree(height, None);
        harness.request(1, 31..32);
        let batch = harness.take_batch();
        harness.bind_with_hints(&batch, vec![LeaseHint { tree_id: TREE_ID, leaves: 32..1024 }]);
        harness.sign_all();
        assert!(expected_counts.contains(&harness.core.get_metrics().prefetched_subtree_count));

        harness.request(1, 32..33);
        let batch = harness.take_batch();
        harness.bind(&batch);
        assert_eq!((harness.jobs.len(), harness.sign_jobs.len()), (0, 1));
    }
}

#[test]
fn fetches_stored_leaves_from_another_replica_and_computes_nothing() {
    let mut harness = Harness::start();
    harness.sign_once(1, 0);
    harness.request(1, 500..501);
    let batch = harness.take_batch();
    harness.bind(&batch);
    assert!(matches!(harness.sent.pop(), Some((Slot(0), SignerMessage::FetchLeaves { .. }))));
    harness.advance_ms(150);
    assert!(matches!(harness.sent[..], [(Slot(1), SignerMessage::FetchLeaves { .. })]));
    assert!(harness.jobs.is_empty());
    assert_eq!(harness.sign_all().len(), 1);
}

/// Returns a signer whose home is 30 ms away, and which got a binding of leaf 39 after 420 ms.
fn bind_close_to_the_deadline(faulty_leaf: Option<usize>) -> Harness {
    let mut harness = Harness::start_with_tree(10, faulty_leaf);
    harness.sign_once(1, 0);
    harness.replicas[0].readiness = None;
    harness.advance_ms(500);
    harness.request(1, 39..40);
    let batch = harness.take_batch();
    harness.advance_ms(420);
    harness.bind(&batch);
    let (job, _) = harness.jobs.pop().expect("the subtree is computed");
    harness.handle_input(Input::JobFinished(job.run()));
    harness
}

#[test]
fn computes_a_subtree_whose_fetch_would_miss_the_deadline() {
    assert_eq!(bind_close_to_the_deadline(None).sign_jobs.len(), 1);
}

#[test]
fn waits_for_the_stored_leaves_if_the_computed_subtree_differs() {
    let mut harness = bind_close_to_the_deadline(Some(40));
    assert!(matches!(harness.sent[..], [(Slot(1), SignerMessage::FetchLeaves { .. })]));
    assert_eq!(harness.sign_all().len(), 1);
}

#[test]
fn reports_a_wrong_stored_leaf_whose_neighbors_sign() {
    let mut harness = Harness::start_with_tree(10, Some(40));
    harness.sign_once(1, 39);
    harness.request(1, 40..41);
    let batch = harness.take_batch();
    harness.bind(&batch);
    let job = harness.sign_jobs.remove(0);
    let error = sign_messages(&[(&job, &40u64.to_be_bytes())]).remove(0).unwrap_err();
    harness.handle_input(Input::SignJobsFinished(vec![job.into_receipt(Some(error))]));
    assert!(matches!(
        harness.sent.pop(),
        Some((_, SignerMessage::ReportLeaf { leaf_index: 40, .. }))
    ));
    deliver_verdict(&mut harness, false);
    harness.sign_once(1, 41);
}

#[test]
fn reports_fetched_leaves_that_contradict_the_summary() {
    let mut harness = Harness::start();
    harness.leaf_hashes[1024] ^= 1;
    harness.request(1, 40..41);
    let batch = harness.take_batch();
    harness.bind(&batch);
    assert!(harness.sign_all().is_empty());
    assert!(matches!(
        harness.sent.pop(),
        Some((_, SignerMessage::ReportLeaf { leaf_index: 32, .. }))
    ));
}

#[test]
fn computes_a_subtree_whose_hashes_the_ledger_has_deleted() {
    let mut harness = Harness::start_with_tree(10, Some(33));
    harness.leaf_hashes.clear();
    harness.sign_once(1, 0);
    harness.request(1, 40..41);
    let batch = harness.take_batch();
    harness.bind(&batch);
    assert!(harness.sign_all().is_empty());
    assert!(matches!(
        harness.sent.pop(),
        Some((_, SignerMessage::ReportLeaf { leaf_index: 32, .. }))
    ));
}

/// Returns a signer that has reported the computed subtree 1, for which call 40 waits.
fn start_dispute() -> Harness {
    let mut harness = Harness::start_with_tree(20, Some(33));
    harness.sign_once(1, 0);
    harness.request(1, 40..41);
    let batch = harness.take_batch();
    harness.bind(&batch);
    assert!(harness.sign_all().is_empty());
    assert!(matches!(
        harness.sent.pop(),
        Some((_, SignerMessage::ReportLeaf { leaf_index: 32, .. }))
    ));
    harness
}

fn deliver_verdict(harness: &mut Harness, is_ledger_correct: bool) {
    let verdict =
        ReplicaMessage::SubtreeVerdict { tree_id: TREE_ID, subtree_index: 1, is_ledger_correct };
    harness.deliver(Slot(0), verdict);
}

#[test]
fn resubmits_the_requests_of_a_subtree_whose_summary_is_wrong() {
    let mut harness = start_dispute();
    deliver_verdict(&mut harness, false);
    assert_eq!(harness.take_batch().requests, [create_request(1, 40)]);
    assert!(harness.core.check_ready().is_ok());
}

#[test]
fn leaves_service_when_the_summary_is_correct() {
    let mut harness = start_dispute();
    deliver_verdict(&mut harness, true);
    harness.request(1, 1..2);
    assert!([40, 1].iter().all(|id| harness.problems[id].detail.contains("out of service")));
    harness.advance_ms(100);
    assert_eq!(harness.last_heartbeat.unwrap().job_capacity, 0);
}

#[test]
fn builds_an_urgent_job_first_unless_the_other_has_waited_for_long() {
    for (delay_ms, expected_first_subtrees) in [(200, [0, 30, 26]), (2200, [0, 26, 30])] {
        let mut harness = Harness::start();
        // The first job fills the window of slices.
        for (first_subtree, subtree_count, is_urgent) in
            [(0, 26, true), (26, 2, false), (30, 2, true)]
        {
            let job_id = TreeJobId { tree_id: TREE_ID, first_subtree };
            let seed = harness.material.seed.clone();
            harness.new_jobs.push(TreeJob { job_id, subtree_count, seed, is_urgent });
            harness.advance_ms(delay_ms);
            assert!(harness.last_heartbeat.as_ref().unwrap().jobs.contains(&job_id));
        }
        harness.run_tree_work();
        let results = harness.sent.iter().map(|(_, message)| match message {
            SignerMessage::SubmitJob { job_id, nodes } => {
                let start = job_id.first_subtree as usize * 1024;
                assert_eq!(nodes[..], harness.leaf_hashes[start..start + nodes.len()]);
                (job_id.first_subtree, nodes.len() / 1024)
            }
            _ => panic!("expected only SubmitJob"),
        });
        let get_subtree_count = |first_subtree| if first_subtree == 0 { 26 } else { 2 };
        let expected = expected_first_subtrees.map(|first| (first, get_subtree_count(first)));
        assert_eq!(results.collect::<Vec<_>>(), expected);
    }
}

#[test]
fn leaves_tree_jobs_to_others_for_a_while_after_a_backlog() {
    let mut harness = Harness::start_with_tree(20, None);
    harness.sign_once(1, 0);
    harness.request(1, 1..401);
    let batch = harness.take_batch();
    harness.bind(&batch);
    assert_eq!(harness.sign_all().len(), 400);
    let capacities = [100, 2000].map(|delay_ms| {
        harness.advance_ms(delay_ms);
        harness.last_heartbeat.as_ref().unwrap().job_capacity
    });
    assert!(capacities[0] == BUSY_JOB_CAPACITY && capacities[1] >= 2048, "{capacities:?}");
}

#[test]
fn leaves_tree_jobs_to_others_after_one_late_signature() {
    for (delay_ms, is_busy) in [(5, false), (20, true)] {
        let mut harness = Harness::start();
        harness.request(1, 0..1);
        let batch = harness.take_batch();
        harness.bind(&batch);
        harness.run_tree_work();
        harness.advance_ms(delay_ms);
        assert_eq!(harness.sign_all().len(), 1);
        harness.advance_ms(100);
        let capacity = harness.last_heartbeat.as_ref().unwrap().job_capacity;
        assert_eq!(capacity == BUSY_JOB_CAPACITY, is_busy, "capacity {capacity}");
    }
}

#[test]
fn defers_a_job_that_is_not_urgent_for_two_seconds_of_a_backlog() {
    let mut harness = Harness::start();
    harness.request(1, 0..400);
    let batch = harness.take_batch();
    harness.bind(&batch);
    harness.run_tree_work();
    let job_id = TreeJobId { tree_id: TREE_ID, first_subtree: 0 };
    let seed = harness.material.seed.clone();
    harness.new_jobs.push(TreeJob { job_id, subtree_count: 2, seed, is_urgent: false });
    let has_slices = [1900, 300].map(|delay_ms| {
        harness.advance_ms(delay_ms);
        harness.jobs.iter().any(|(_, priority)| *priority == leafsign_signer::core::Priority::Build)
    });
    assert_eq!(has_slices, [false, true]);
}
