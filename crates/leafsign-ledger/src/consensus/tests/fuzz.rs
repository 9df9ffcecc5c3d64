//! Random delay, loss, duplication, timeouts, partial syncs and crashes, and on two of three seeds
//! also old disks, memory snapshots, clones and lost heads. `RAFT_SEED_COUNT` sets the number of seeds.

use std::time::Duration;

use fastrand::Rng;
use leafsign_protocol::Mark;
use leafsign_protocol::mutants::Mutant;
use rayon::prelude::*;

use super::group::{Disk, Group, Process};
use super::is_caught;
use crate::consensus::Raft;
use crate::reservations::{Head, HeadUpdate, StoredHead};

const DEFAULT_SEED_COUNT: u64 = 3000;
const STEP_COUNT: usize = 6000;
const MAX_CLONE_COUNT: usize = 2;
const TICK: Duration = Duration::from_millis(5);
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);

struct Schedule {
    group: Group,
    rng: Rng,
    /// By slot.
    snapshots: Vec<Process>,
    has_rollbacks: bool,
    /// One bit for each slot.
    isolated_mask: u8,
    slow_mask: u8,
}

#[test]
fn keeps_commits_and_progress_under_random_schedules() {
    let seed_count =
        std::env::var("RAFT_SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap());
    let run_seed = |seed| std::panic::catch_unwind(|| run_seed(seed)).map_err(|_| seed);
    let results: Vec<_> = (0..seed_count).into_par_iter().map(run_seed).collect();
    let failed_seeds = Vec::from_iter(results.iter().filter_map(|result| result.err()));
    assert_eq!(failed_seeds, [0u64; 0]);
    let commit_count: usize = results.into_iter().flatten().sum();
    println!("{commit_count} entries were committed under faults");
    assert!(commit_count as u64 > 5 * seed_count, "commit_count {commit_count}");
}

#[test]
fn random_schedules_catch_mutants() {
    for mutant in [
        Mutant::AcknowledgesBeforeSync,
        Mutant::CommitsByIndex,
        Mutant::IgnoresVoteMark,
        Mutant::ForgetsVote,
    ] {
        let is_found =
            (0..DEFAULT_SEED_COUNT).any(|seed| is_caught(mutant, move || _ = run_seed(seed)));
        assert!(is_found, "{mutant:?} is not caught");
    }
}

#[test]
fn keeps_commits_while_one_store_is_rolled_back() {
    let commit_count: usize = (0..DEFAULT_SEED_COUNT).into_par_iter().map(run_rollback_seed).sum();
    assert!(commit_count as u64 > 5 * DEFAULT_SEED_COUNT, "commit_count {commit_count}");
    let catches_mutant =
        |seed| is_caught(Mutant::TrustsAdoptedHead, move || _ = run_rollback_seed(seed));
    assert!((0..DEFAULT_SEED_COUNT).any(catches_mutant));
}

/// Adds incarnations, proxy writes, and rollbacks of slot 0 with its head. Returns the count of commits.
fn run_rollback_seed(seed: u64) -> usize {
    let mut rng = Rng::with_seed(seed);
    let mut group = Group::new([3, 3, 5][rng.usize(..3)], rng.bool());
    group.trusts_heads = false;
    let mut snapshot = (group.heads[0], group.processes[0].disk.clone());
    let snapshots = group.processes.clone();
    let mut schedule =
        Schedule { group, rng, snapshots, has_rollbacks: false, isolated_mask: 0, slow_mask: 0 };
    for _ in 0..STEP_COUNT {
        schedule.run_step(30, 1);
        let Schedule { group, rng, .. } = &mut schedule;
        let [index, other_index] = [(); 2].map(|()| rng.usize(..group.heads.len()));
        match rng.u32(..1000) {
            0..2 => snapshot = (group.heads[0], group.processes[0].disk.clone()),
            2..4 => {
                group.heads[0] = snapshot.0;
                group.restart_process(0, snapshot.1.clone());
            }
            4..100 => group.report_incarnation(index, other_index),
            100..150 if let Some(blocked) = group.get_raft(index).find_blocked_update() => {
                let writes = group.get_raft(index).plan_proxy_writes(blocked, &group.heads);
                if let Some((head, HeadUpdate { vote, mark, .. })) = rng.choice(writes) {
                    let head = Head { vote, mark, counter: head.counter + 1, ..head };
                    group.heads[usize::from(head.id.slot.0)] = head;
                    let head = StoredHead::assume_stored(head);
                    group.call_raft(index, |raft, now| raft.handle_proxy_write(now, head));
                }
            }
            _ => {}
        }
    }
    schedule.group.committed.len()
}

/// Returns the count of entries that were committed before the faults ended.
fn run_seed(seed: u64) -> usize {
    let mut rng = Rng::with_seed(seed);
    let group = Group::new([3, 3, 5][rng.usize(..3)], rng.u8(..4) > 0);
    let (timeout_weight, fault_weight) = ([10, 30, 60][rng.usize(..3)], [1, 3, 10][rng.usize(..3)]);
    let (snapshots, has_rollbacks) = (group.processes.clone(), rng.u8(..3) > 0);
    let mut schedule =
        Schedule { group, rng, snapshots, has_rollbacks, isolated_mask: 0, slow_mask: 0 };
    (0..STEP_COUNT).for_each(|_| schedule.run_step(timeout_weight, fault_weight));
    let commit_count = schedule.group.committed.len();
    schedule.check_progress();
    commit_count
}

impl Schedule {
    fn run_step(&mut self, timeout_weight: u32, fault_weight: u32) {
        let Self { group, rng, .. } = self;
        let index = rng.usize(..group.processes.len());
        let (is_leader, slot) = (group.get_raft(index).is_leader(), group.get_slot(index));
        let is_slow = self.slow_mask >> slot & 1 == 1;
        let peer = group.heads[(slot + rng.usize(1..group.heads.len())) % group.heads.len()].id;
        match rng.u32(..1000) {
            choice @ 0..60 if is_leader || choice < timeout_weight => group.expire_timer(index),
            60..100 if is_leader => _ = group.propose(index, &rng.u64(..).to_le_bytes()),
            100 if is_leader => group.call_raft(index, |raft, now| raft.hand_over(now, peer)),
            101..120 if is_leader => {
                group.call_raft(index, |raft, _| raft.set_successor(Some(peer)))
            }
            120..190 if !is_slow || rng.u8(..8) == 0 => group.sync_disk(index, rng.usize(1..6)),
            190..280 if !is_slow || rng.u8(..8) == 0 => _ = group.report_sync(index),
            280..370 => group.start_head_write(index),
            370..460 if !is_slow || rng.u8(..8) == 0 => _ = group.finish_head_write(index),
            460..470 => group.read_head(index),
            470..473 => self.isolated_mask = rng.u8(..) & rng.u8(..),
            473..476 => self.slow_mask = rng.u8(..) & rng.u8(..),
            476..480 => {
                let applied_count = group.processes[index].checked_count;
                group.call_raft(index, |raft, _| raft.compact_log(applied_count, 0));
            }
            choice @ 480..490 if choice < 480 + fault_weight => self.inject_fault(index),
            490.. if !group.frames.is_empty() => self.deliver_random_frame(),
            _ => {}
        }
    }

    fn inject_fault(&mut self, index: usize) {
        let (slot, group) = (self.group.get_slot(index), &mut self.group);
        let snapshot = &mut self.snapshots[slot];
        match self.rng.u8(..if self.has_rollbacks { 20 } else { 4 }) {
            0..4 => group.restart_process(index, group.processes[index].disk.clone()),
            4..12 => *snapshot = group.processes[index].clone(),
            12..14 => group.restart_process(index, snapshot.disk.clone()),
            14 => group.restart_process(index, Disk::default()),
            15..17 => group.processes[index] = snapshot.clone(),
            17..19 => {
                let clone = group.processes[index].clone();
                group.processes.truncate(group.heads.len() + MAX_CLONE_COUNT - 1);
                group.processes.push(clone);
            }
            _ => group.recreate_head(slot),
        }
    }

    /// Usually takes one of the latest frames, and gives it to any process of its slot.
    fn deliver_random_frame(&mut self) {
        let Self { group, rng, isolated_mask, .. } = self;
        let count = group.frames.len();
        let first_index = if rng.u8(..12) > 0 { count.saturating_sub(8) } else { 0 };
        let frame_index = rng.usize(first_index..count);
        let frame = &group.frames[frame_index];
        if (*isolated_mask >> frame.from.slot.0 ^ *isolated_mask >> frame.to.0) & 1 == 1 {
            return group.frames.swap(frame_index, rng.usize(..count));
        }
        let frame =
            if rng.u8(..32) == 0 { frame.clone() } else { group.frames.remove(frame_index) };
        let indexes = 0..group.processes.len();
        let receivers = Vec::from_iter(
            indexes.filter(|index| group.get_slot(*index) == usize::from(frame.to.0)),
        );
        group.deliver_frame(receivers[rng.usize(..receivers.len())], frame);
    }

    /// Stops the clones and the faults. Every process must then commit a new entry as a voter,
    /// unless rollbacks have left no log that a quorum of the heads can elect.
    fn check_progress(&mut self) {
        let group = &mut self.group;
        group.processes.truncate(group.heads.len());
        group.frames.clear();
        let (indexes, start_count) =
            (Vec::from_iter(0..group.heads.len()), group.committed.len() as u64);
        for _ in 0..PROGRESS_TIMEOUT.div_duration_f64(TICK) as u32 {
            for index in indexes.iter().copied() {
                group.processes[index].now += TICK;
                group.read_head(index);
                group.call_raft(index, |raft, now| {
                    raft.handle_timeout(now);
                    if raft.is_leader() && raft.get_log().get_next_index() <= start_count {
                        raft.propose(now, b"progress");
                    }
                });
                group.flush_log(index);
                group.write_head(index);
            }
            for frame in std::mem::take(&mut group.frames) {
                group.deliver_frame(frame.to.0.into(), frame);
            }
            let has_recovered = |Process { raft, .. }: &Process| {
                raft.get_commit_count() > start_count
                    && raft.get_log().get_members().is_promoted(raft.get_id())
            };
            if group.processes.iter().all(has_recovered) {
                return;
            }
        }
        let voters = || group.processes.iter().map(|process| &process.raft).zip(&group.heads);
        let find_position = |mark: Option<Mark>| mark.map(|mark| mark.position);
        let is_electable = |Process { raft, .. }: &Process| {
            let log = raft.get_log();
            let accepts_log = |(voter, head): &(&Raft, &Head)| {
                let last = voter.get_log().get_last().filter(|_| voter.is_intact());
                log.covers_mark(head.mark) && find_position(last) <= find_position(log.get_last())
            };
            let can_vote = |id| voters().filter(accepts_log).any(|(_, head)| head.id == id);
            raft.is_voter() && raft.is_intact() && log.get_members().has_quorum(can_vote)
        };
        let describe_voter = |(raft, head): (&Raft, &Head)| {
            let [mark, last] = [head.mark, raft.get_log().get_last()]
                .map(|mark| find_position(mark).unwrap_or_default());
            let (is_intact, is_voter) = (raft.is_intact(), raft.is_voter());
            format!(
                "{}: vote {}, mark {mark}, last {last}, is_intact {is_intact}, is_voter {is_voter}\n",
                head.id, head.vote.term
            )
        };
        assert!(
            self.has_rollbacks && !group.processes.iter().any(is_electable),
            "no progress within {PROGRESS_TIMEOUT:?}:\n{}",
            String::from_iter(voters().map(describe_voter))
        );
    }
}
