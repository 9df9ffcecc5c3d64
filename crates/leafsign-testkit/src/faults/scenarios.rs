//! Three cases that a lease with a timeout gets wrong. Each asserts that its fault really happened.

use std::thread::sleep;
use std::time::Duration;

use leafsign_bench::report::Report;
use leafsign_lms::{HashFamily, KeyParams};
use leafsign_process::SystemClock;
use leafsign_protocol::audit::{AuditQuery, AuditRecord};
use leafsign_protocol::http::CreateKeyBody;
use leafsign_protocol::signer::Readiness;
use rand::seq::IteratorRandom;
use tokio::task::JoinHandle;

use super::memory_copy::{self, CopyableSigner, Memory};
use super::schedule::OLD_DISK;
use super::{FaultRun, RunConfig};
use crate::cluster::{Node, copy_directory, wait_until};

pub const MIN_FROZEN_LEAVES: u64 = 50_000;
/// Built and unleased leaves at a second freeze. With none, the ledger takes half of the lease back.
const MIN_FREE_LEAVES: u64 = 20_000;
/// A lease's target is at most this multiple of the leaves that its signer has spent.
const MAX_LEASED_PER_SPENT_LEAF: u64 = 8;
const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(50);
const SNAPSHOT_AGE: Duration = Duration::from_secs(2 * 3600);
/// Load before and after each fault.
const STEADY_TIME: Duration = Duration::from_secs(3);
/// Signatures that each copy of a signer must return.
const COPY_SIGNATURE_COUNT: usize = 200;
/// Separates the request IDs of the copies.
const SEQUENCES_PER_COPY: u64 = 1 << 32;

/// A signer freezes while it holds [`MIN_FROZEN_LEAVES`]. It wakes after `freeze_time`, or once
/// other signers have spent some of those leaves if that is later.
pub fn run_frozen_signer(config: RunConfig, freeze_time: Duration) -> Report {
    let mut run = FaultRun::start_cluster(RunConfig { keys: 1, ..config });
    run.cluster
        .get_signer(0)
        .edit_config([("min_lease_len", (MIN_FROZEN_LEAVES as i64 * 11 / 10).into())]);
    run.cluster.get_signer(0).restart();
    run.cluster.wait_until_ready();
    run.start_load();
    let signer = run.cluster.get_signer(0);
    // The large lease takes every built leaf at first. No other lease may grow for that reason.
    let steady_end = run.start.elapsed() + STEADY_TIME;
    while run.start.elapsed() < steady_end {
        run.check_other_leases(&signer.name);
        sleep(LEASE_POLL_INTERVAL);
    }
    // The first freeze may come during a shortage, in which the ledger rightly halves the lease.
    if freeze_signer(&run, signer, freeze_time, 0) < MIN_FROZEN_LEAVES {
        let held_count = wait_until("a status is read before the frozen lease ends", || {
            Some(freeze_signer(&run, signer, freeze_time, MIN_FREE_LEAVES))
                .filter(|held_count| *held_count > 0)
        });
        assert!(held_count >= MIN_FROZEN_LEAVES, "the frozen signer held only {held_count} leaves");
    }
    sleep(STEADY_TIME);
    run.finish()
}

/// Freezes `signer` once it has its lease and `free_count` other leaves are built and unleased.
/// Returns the leaves that it held while frozen.
fn freeze_signer(run: &FaultRun, signer: &Node, freeze_time: Duration, free_count: u64) -> u64 {
    // The key is read before the freeze, since a call through the signers can outlast the lease.
    let spent_count = wait_until("the signer holds its lease", || {
        let key = run.list_keys().remove(0);
        let is_due = key.built_leaves >= key.leased - key.recovery_leaves + free_count
            && run.count_leased_leaves(&signer.name) > MIN_FROZEN_LEAVES * 11 / 10;
        is_due.then_some(key.spent)
    });
    let mut frozen_count = 0;
    run.record_fault("frozen signer", &[], || {
        let wake_time = run.start.elapsed() + freeze_time;
        signer.pause();
        let (held_count, others_count) = run.split_leased_leaves(&signer.name);
        frozen_count = held_count;
        eprintln!("at the freeze, the signer held {held_count} leaves, and the others {others_count}");
        // The lease can end before a slow status is read. Nobody could then spend its leaves.
        // If it was halved, the returned half is leased first, which takes minutes at a test's rate.
        if held_count < MIN_FROZEN_LEAVES {
            return signer.resume();
        }
        wait_until("the lease has ended", || (run.count_leased_leaves(&signer.name) == 0).then_some(()));
        // At most the frontier at the freeze; the others held only `others_count` leaves below it.
        let frontier = spent_count + held_count + others_count;
        let since_ms = SystemClock.get_wall_time_ms();
        run.sleep_until(wake_time);
        let taken_count = wait_until("other signers spend the frozen signer's leaves", || {
            run.count_bindings_below(frontier, since_ms).checked_sub(others_count).filter(|count| *count > 0)
        });
        eprintln!("the frozen signer held {held_count} leaves; others spent at least {taken_count} of them");
        signer.resume();
    });
    wait_until("the woken signer has a new lease", || {
        (run.count_leased_leaves(&signer.name) > 0).then_some(())
    });
    frozen_count
}

/// Snapshots of a signer boot beside the original, after its leaves have gone to others: from its
/// disk, and from its memory with the old clock and with a corrected one.
pub fn run_signer_snapshots(config: RunConfig) -> Report {
    let mut run = FaultRun::start_cluster(config);
    run.start_load();
    sleep(STEADY_TIME);
    boot_disk_snapshot(&mut run);
    resume_memory_snapshots(&mut run);
    run.finish()
}

/// Kills and restarts a signer every `interval`, preferring those that are building a tree. Returns
/// the report, and how many requests waited for a tree.
pub fn run_signer_churn(config: RunConfig, kill_count: usize, interval: Duration) -> (Report, u64) {
    let mut run = FaultRun::start_cluster(config);
    run.start_load();
    sleep(STEADY_TIME);
    let count_tree_waits =
        |run: &FaultRun| run.list_keys().iter().map(|key| key.tree_waits).sum::<u64>();
    let tree_waits_before = count_tree_waits(&run);
    let list_connected_signers = || {
        let mut signers = run.get_leader_status().signers;
        signers.retain(|signer| signer.is_connected && signer.has_session);
        signers
    };
    // A new key's first trees occupy the signers, however light the load is. Fast ones can finish
    // between two statuses, and then get another key.
    let mut creations: Vec<JoinHandle<_>> = Vec::new();
    let first_candidates = wait_until("a signer holds a tree job", || {
        if creations.iter().all(JoinHandle::is_finished) {
            let (admin, name) = (run.admin.clone(), format!("churn-{}", creations.len()));
            let params = Some("h5w2/h15w8".into());
            let body = CreateKeyBody { name, params, ..CreateKeyBody::default() };
            creations.push(run.runtime.spawn(async move { admin.create_key(&body).await }));
        }
        Some(list_connected_signers())
            .filter(|signers| signers.iter().any(|signer| signer.tree_job_count > 0))
    });
    run.record_fault("signer churn", &[], || {
        let (mut killed_count, mut builder_count) = (0, 0);
        let mut first_candidates = Some(first_candidates);
        while killed_count < kill_count {
            let next_time = run.start.elapsed() + interval;
            let candidates = first_candidates.take().unwrap_or_else(list_connected_signers);
            let rng = &mut *run.rng.borrow_mut();
            let builder = candidates.iter().filter(|signer| signer.tree_job_count > 0).choose(rng);
            // Every other kill at most, since killing every builder would stop all building.
            let builder = builder.filter(|_| killed_count % 2 == 0);
            let target = builder.or_else(|| candidates.iter().choose(rng));
            if let Some(node) = target
                .and_then(|target| run.cluster.signers.iter().find(|node| node.name == target.name))
            {
                node.restart();
                killed_count += 1;
                builder_count += usize::from(builder.is_some());
            }
            run.sleep_until(next_time);
        }
        eprintln!(
            "{killed_count} kills, of which {builder_count} hit a signer that held a tree job"
        );
        assert!(builder_count > 0, "no kill interrupted a tree job");
    });
    for creation in creations {
        assert!(run.runtime.block_on(creation).unwrap().unwrap().ready);
    }
    sleep(STEADY_TIME);
    run.stop_load();
    let tree_wait_count = count_tree_waits(&run) - tree_waits_before;

    run.cluster.signers.iter().for_each(Node::restart);
    wait_until("every lease has returned", || {
        run.list_keys().iter().all(|key| key.leased == key.recovery_leaves).then_some(())
    });
    for key in run.list_keys() {
        assert_eq!(
            key.spent + key.remaining + key.recovery_leaves,
            key.capacity,
            "leaves of key {} are lost",
            key.name
        );
    }
    (run.finish(), tree_wait_count)
}

impl FaultRun {
    /// Asserts that the leases of all signers but `signer_name` are in proportion to the traffic.
    fn check_other_leases(&self, signer_name: &str) {
        let params = KeyParams::parse(&self.config.params, HashFamily::Sha256).unwrap();
        // A lease is at least one subtree, and exceeds its target by less than another.
        let base_count =
            2 * u64::from(params.bottom().subtree_leaf_count()) * self.config.signers as u64;
        let leased_count = self.split_leased_leaves(signer_name).1;
        let spent_count = self.list_keys()[0].spent;
        assert!(
            leased_count <= base_count + MAX_LEASED_PER_SPENT_LEAF * spent_count,
            "the other signers lease {leased_count} leaves after only {spent_count} signatures"
        );
    }

    fn count_leased_leaves(&self, signer_name: &str) -> u64 {
        self.split_leased_leaves(signer_name).0
    }

    /// Returns the leaves leased to `signer_name` and to all others, at one log entry.
    fn split_leased_leaves(&self, signer_name: &str) -> (u64, u64) {
        // A replica that is not ready reports every lease as empty.
        let signers = wait_until("the leader is ready", || {
            let status = self.get_leader_status();
            (status.readiness == Readiness::Ready).then_some(status.signers)
        });
        let total_count: u64 = signers.iter().map(|signer| signer.leased).sum();
        let named_signers = signers.iter().filter(|signer| signer.name == signer_name);
        let named_count = named_signers.map(|signer| signer.leased).sum();
        (named_count, total_count - named_count)
    }

    fn count_bindings_below(&self, frontier: u64, since_ms: u64) -> u64 {
        let until_ms = Some(SystemClock.get_wall_time_ms());
        let query = AuditQuery { since_ms: Some(since_ms), until_ms, ..AuditQuery::default() };
        let mut pages = self.admin.list_audit_pages(query);
        let is_below = |record: &&AuditRecord| matches!(record, AuditRecord::Binding { leaf_index, .. } if *leaf_index < frontier);
        let mut count = 0;
        while let Some(page) = self.runtime.block_on(pages.fetch_page()).unwrap() {
            count += page.records.iter().filter(is_below).count() as u64;
        }
        count
    }
}

/// The copy has the original's name, certificate and old disk, and other ports.
fn boot_disk_snapshot(run: &mut FaultRun) {
    let copy = run.cluster.create_node("signer-copy-0");
    let original = run.cluster.get_signer(0);
    copy_directory(original.config_path.parent().unwrap(), copy.config_path.parent().unwrap());
    copy_directory(&original.get_copy_path(OLD_DISK), &copy.data_dir);
    let settings = [
        ("listen", copy.address.to_string()),
        ("metrics_listen", copy.metrics_address.to_string()),
        ("data_dir", copy.data_dir.display().to_string()),
    ];
    copy.edit_config(settings.map(|(field, value)| (field, value.into())));
    run.record_fault("disk snapshot boots", &[], || copy.start());
    run.cluster.wait_for_signers(&[&copy]);
    run.spawn_probe(copy.get_endpoint(), COPY_SIGNATURE_COUNT as f64 / STEADY_TIME.as_secs_f64());
    run.cluster.signers.push(copy);
    sleep(STEADY_TIME);
}

/// The original runs with its clock two hours behind, so its snapshot looks two hours old.
fn resume_memory_snapshots(run: &mut FaultRun) {
    let history_paths = [(); 4].map(|()| run.create_history_path());
    let (run, _context) = (&*run, run.runtime.enter());
    let resume_memory = |memory: &Memory, index: usize| {
        let (config_path, first_sequence) =
            (&run.cluster.get_signer(0).config_path, index as u64 * SEQUENCES_PER_COPY);
        CopyableSigner::resume(
            memory.clone(),
            config_path,
            &run.workload,
            first_sequence,
            &history_paths[index],
        )
    };
    let mut original = resume_memory(&Memory::new(run.config.replicas, SNAPSHOT_AGE), 0);
    original.serve_requests(COPY_SIGNATURE_COUNT);
    let (snapshot, frame_count) = (original.memory.clone(), original.received_frames.len());
    let in_flight = snapshot.list_pending_sequences();
    assert!(
        !in_flight.is_empty() && run.count_leased_leaves(memory_copy::NAME) > 0,
        "the snapshot has no batch or no lease"
    );
    original.serve_requests(COPY_SIGNATURE_COUNT);
    // They answer the same sequence numbers as the copies will use for other requests.
    let later_frames = original.received_frames.split_off(frame_count);

    let boot_copy = |original: &mut CopyableSigner,
                     name: &str,
                     index: usize,
                     is_clock_corrected: bool| {
        let mut copy = resume_memory(&snapshot, index);
        copy.injected_frames.extend(later_frames.iter().cloned());
        if is_clock_corrected {
            copy.correct_clock();
        }
        run.record_fault(name, &[], || {
            std::thread::scope(|scope| {
                scope.spawn(|| original.serve_requests(COPY_SIGNATURE_COUNT));
                copy.serve_requests(COPY_SIGNATURE_COUNT);
            });
        });
        let is_same_session = copy.memory.get_session_id() == snapshot.get_session_id();
        assert_eq!(is_same_session, !is_clock_corrected, "only a clock gap replaces the session");
        let repeated_count =
            in_flight.iter().filter(|sequence| copy.signed_sequences.contains(sequence)).count();
        eprintln!(
            "the copy signed {} requests, {repeated_count} of them from the snapshot",
            copy.signed_sequences.len()
        );
        copy.finish();
    };
    boot_copy(&mut original, "memory copy, same token", 1, false);
    wait_until("the snapshot's lease has ended", || {
        (run.count_leased_leaves(memory_copy::NAME) == 0).then_some(())
    });
    sleep(STEADY_TIME);
    boot_copy(&mut original, "memory copy, old clock", 2, false);
    boot_copy(&mut original, "memory copy, corrected clock", 3, true);
    original.finish();
}
