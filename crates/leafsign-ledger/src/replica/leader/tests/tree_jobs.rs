//! Which signer builds which slice, and how fast the results enter the log.

use bytes::Bytes;
use leafsign_protocol::ConnectionId;
use leafsign_protocol::signer::TreeJobId;

use super::*;
use crate::state::SharedKey;
use crate::vault::{KeyOrigin, PartialKey};

/// A key whose second tree, of one slice, is unbuilt.
struct TreeHarness {
    trees: TreeWork,
    state: LedgerState,
    summary: AppliedSummary,
    now: Duration,
    held_jobs: [Vec<TreeJobId>; 2],
    utilization_percents: [u8; 2],
}

impl TreeHarness {
    fn new() -> Self {
        let mut applied = Fixture::new("h5w1/h10w1", 100);
        applied.certify_trees(1024);
        let Harness { applied: Fixture { mut state, .. }, summary, leader, .. } =
            Harness::from_fixture(applied, Policy::default());
        let identity = &mut SharedKey::make_mut(&mut state.keys[0]).identity;
        let origin =
            KeyOrigin { name: "key".into(), params: identity.params, mark: summary.mark.unwrap() };
        let mut partial_key = PartialKey::new(&origin, &|bytes: &mut [u8]| bytes.fill(7));
        while !partial_key.build_leaves(false) {}
        let generated = KeyEncryptionKey::new(&[0; 32]).finish_key(&partial_key);
        (identity.public_key, identity.wrapped_seed) =
            (generated.public_key, generated.wrapped_seed);
        let (now, held_jobs, utilization_percents) = Default::default();
        Self { trees: leader.trees, state, summary, now, held_jobs, utilization_percents }
    }

    fn set_frontier(&mut self, frontier: u64) {
        SharedKey::make_mut(&mut self.state.keys[0]).leaves.frontier = frontier;
    }

    /// Returns the tree and the urgency of each job that the signer at `index` gets 100 ms later.
    fn send_heartbeat(&mut self, index: usize, leaf_count: u32) -> Vec<(u32, bool)> {
        self.now += Duration::from_millis(100);
        self.trees.plan_tree_jobs(self.now, &self.state, &self.summary);
        let capacity = BuilderCapacity {
            connection: ConnectionId(index as u64),
            leaf_count,
            is_idle: false,
            utilization_percent: self.utilization_percents[index],
        };
        let (cipher, held_jobs) = (KeyEncryptionKey::new(&[0; 32]), &mut self.held_jobs[index]);
        let jobs = self
            .trees
            .assign_tree_jobs(self.now, &self.state, &cipher, held_jobs, capacity)
            .unwrap();
        held_jobs.extend(jobs.iter().map(|job| job.job_id));
        Vec::from_iter(jobs.iter().map(|job| (job.job_id.tree_id.tree_index, job.is_urgent)))
    }
}

#[test]
fn sends_a_held_job_again_once_it_is_urgent() {
    let mut harness = TreeHarness::new();
    let urgencies = [(0, 1024), (1024, 0), (1024, 0)].map(|(frontier, leaf_count)| {
        harness.set_frontier(frontier);
        harness.send_heartbeat(0, leaf_count)
    });
    assert_eq!(urgencies, [vec![(1, false)], vec![(1, true)], vec![]]);
}

#[test]
fn gives_a_loaded_signer_only_urgent_slices_while_another_has_room() {
    let mut harness = TreeHarness::new();
    harness.utilization_percents = [75, 40];
    assert_eq!(harness.send_heartbeat(1, leafsign_protocol::signer::BUSY_JOB_CAPACITY), []);
    assert_eq!(harness.send_heartbeat(0, 4096), []);
    harness.set_frontier(1024);
    assert_eq!(harness.send_heartbeat(0, 4096), [(1, true)]);
    assert_eq!(harness.send_heartbeat(1, 4096), [(2, false)]);
}

#[test]
fn gives_a_late_urgent_job_to_a_free_signer_too() {
    let mut harness = TreeHarness::new();
    harness.set_frontier(1024);
    assert_eq!(harness.send_heartbeat(0, 1024), [(1, true)]);
    let issued_at = harness.now;
    assert_eq!(harness.send_heartbeat(1, 1024), [(2, false)]);
    let jobs = (0..50).find_map(|_| {
        assert_eq!(harness.send_heartbeat(0, 0), []);
        Some(harness.send_heartbeat(1, 2048)).filter(|jobs| !jobs.is_empty())
    });
    assert_eq!(
        (jobs, harness.now - issued_at),
        (Some(vec![(1, true)]), Duration::from_millis(2100))
    );

    let job_id = harness.held_jobs[1][1];
    let list_builders =
        |trees: &TreeWork| [0, 1].map(|index| trees.expects_result(ConnectionId(index), &job_id));
    let nodes = Bytes::from(vec![0; 32 << 10]);
    assert!(harness.trees.accept_nodes(harness.now, ConnectionId(1), job_id, nodes).is_some());
    assert_eq!(list_builders(&harness.trees), [true, false]);
    harness.trees.collect_slice(&mut Uploads::default(), job_id, Bytes::new());
    assert_eq!(list_builders(&harness.trees), [false, false]);
}

/// Uploads `tree_count` trees of 128 KiB over a link of `bytes_per_ms`. A commit takes 70 ms more, and waits
/// for a store that pauses for 40 ms in every 97. Returns each tree with its end in ms, and the longest wait for the link.
fn upload_trees(
    tree_count: u32,
    bytes_per_ms: usize,
    near_trees: &[u32],
) -> (Vec<(u32, usize)>, usize) {
    let state = Fixture::new("h5w1/h10w1", 100).state;
    let (mut uploads, mut finished) = (Uploads::default(), Vec::new());
    (0..tree_count).for_each(|index| uploads.add_slice(KEY, index, 0, vec![0; 128 << 10].into()));
    let (mut commit_times_ms, mut link_free_ms, mut max_wait_ms) = (Vec::new(), 0, 0);
    for now_ms in 0..100_000 {
        let now = Now { monotonic: Duration::from_millis(now_ms as u64), ..Now::default() };
        let applied_count = commit_times_ms.partition_point(|time_ms| *time_ms <= now_ms);
        uploads.handle_applied(now.monotonic, applied_count as u64);
        if finished.len() == tree_count as usize {
            break;
        } else if !uploads.can_send() {
            continue;
        }
        let mut entry = EntryBuilder::new(now, state.clone(), state.history.get_next_index());
        entry.open_batch();
        uploads.send_fragments(&mut entry, 0, |_, subject| match subject {
            uploads::Subject::Slice { tree_index, .. } => finished.push((tree_index, now_ms)),
            _ => unreachable!("only slices were added"),
        });
        uploads.move_trees_ahead(&near_trees.iter().map(|index| (KEY, *index)).collect());
        uploads.handle_appended(commit_times_ms.len() as u64);
        link_free_ms = link_free_ms.max(now_ms) + entry.take_payload().len() / bytes_per_ms;
        max_wait_ms = max_wait_ms.max(link_free_ms - now_ms);
        let store_delay_ms = 40_usize.saturating_sub(link_free_ms % 97);
        commit_times_ms.push(link_free_ms + 70 + store_delay_ms);
    }
    (finished, max_wait_ms)
}

#[test]
fn logs_a_campaign_s_trees_despite_slow_writes_and_keeps_a_slow_link_s_queue_short() {
    // 160,000 leaves a second are 40 slices.
    let (finished, _) = upload_trees(400, 100_000, &[]);
    assert!(finished.len() == 400 && finished[399].1 < 10_000, "{:?}", finished.last());
    let (finished, max_wait_ms) = upload_trees(20, 100, &[]);
    assert!(finished.len() == 20 && max_wait_ms < 200, "the link's queue took {max_wait_ms} ms");
}

#[test]
fn logs_a_near_tree_before_those_that_have_not_started() {
    let (finished, _) = upload_trees(5, 100_000, &[3]);
    assert_eq!(Vec::from_iter(finished.iter().map(|(index, _)| *index)), [0, 3, 1, 2, 4]);
}
