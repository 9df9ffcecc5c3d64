//! Raft processes whose disks, heads and network advance only when a test says so.
//!
//! Every step checks that an index has one committed entry, which a majority of slots has synced.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use leafsign_protocol::{Ballot, Mark, ReplicaId, Slot, Term};

use crate::consensus::{
    Config, Entry, Log, Members, Message, Output, Permissions, Raft, Regions, is_majority,
};
use crate::reservations::{Head, HeadUpdate, StoredHead};

pub const PERMITTED: Permissions =
    Permissions { can_write_head: true, may_campaign: true, has_version_5: true };

pub struct Group {
    pub config: Config,
    /// Process N has slot N. Those past the slots are clones.
    pub processes: Vec<Process>,
    /// By slot, what the stores hold.
    pub heads: Vec<Head>,
    pub frames: Vec<Frame>,
    pub committed: Vec<Entry>,
    /// Whether each new incarnation is confirmed at once, as if no store could be rolled back.
    pub trusts_heads: bool,
    synced: BTreeSet<(Slot, Mark)>,
}

/// A copy is a snapshot of its memory and its disk.
#[derive(Clone)]
pub struct Process {
    pub raft: Raft,
    pub now: Duration,
    pub disk: Disk,
    pub unsynced: VecDeque<Output>,
    /// Syncs that are finished, and not reported yet.
    completions: VecDeque<(u64, Mark)>,
    /// `None` after a write has shown another writer.
    owned_head: Option<Head>,
    head_write: Option<Head>,
    pub checked_count: u64,
}

#[derive(Clone, Default)]
pub struct Disk {
    /// From index 0 on, including those of the checkpoint.
    entries: Vec<Entry>,
    checkpoint_count: usize,
}

#[derive(Clone, Debug)]
pub struct Frame {
    pub from: ReplicaId,
    pub to: Slot,
    pub message: Message,
}

impl Group {
    /// Returns a group without a leader, whose first entry is committed.
    pub fn new(replica_count: u8, follower_commit: bool) -> Self {
        let config = Config {
            heartbeat_interval: Duration::from_millis(20),
            suspicion_timeout: Duration::from_millis(96),
            election_timeout: Duration::from_millis(320),
            follower_commit,
        };
        let ids = (0..replica_count)
            .map(|slot| ReplicaId { slot: Slot(slot), nonce: 7 + u64::from(slot) * 100 });
        let ids = Vec::from_iter(ids);
        let vote = Ballot { term: Term::default(), leader: ids[0] };
        let first =
            Entry::new(None, vote, 0, Some(Members::new(ids.iter().copied().collect())), &[]);
        let create_head = |id: ReplicaId| Head {
            id,
            store_id: id.slot.0.into(),
            vote,
            mark: Some(first.mark),
            ..Head::default()
        };
        let heads = Vec::from_iter(ids.into_iter().map(create_head));
        let disk = Disk { entries: vec![first.clone()], checkpoint_count: 1 };
        let start_process =
            |head: &Head| Process::start(config, disk.clone(), *head, Duration::ZERO);
        let processes = heads.iter().map(start_process).collect();
        let (frames, synced) = Default::default();
        let committed = vec![first];
        let mut group =
            Self { config, processes, heads, frames, committed, trusts_heads: true, synced };
        (0..group.processes.len()).for_each(|index| group.confirm_if_trusted(index));
        group
    }

    /// Returns a group that trusts no adopted head. `regions` has one character per slot.
    pub fn with_regions(regions: &str) -> Self {
        let mut group = Self::new(regions.len() as u8, true);
        let regions = Regions::from_names(&Vec::from_iter(regions.chars().map(String::from)));
        group.processes.iter_mut().for_each(|process| process.raft.add_regions(&regions));
        Self { trusts_heads: false, ..group }
    }

    /// Returns three processes, of which 0 leads and all have committed its first entry.
    pub fn with_leader() -> Self {
        let mut group = Self::new(3, true);
        assert!(group.run_election(0, &[0, 1, 2]));
        group
    }

    pub fn get_raft(&self, index: usize) -> &Raft {
        &self.processes[index].raft
    }

    pub fn get_slot(&self, index: usize) -> usize {
        self.get_raft(index).get_id().slot.0.into()
    }

    pub fn is_committed(&self, mark: Mark) -> bool {
        self.committed.iter().any(|entry| entry.mark == mark)
    }

    /// Calls Raft, and takes its outputs.
    pub fn call_raft<T>(&mut self, index: usize, call: impl FnOnce(&mut Raft, Duration) -> T) -> T {
        let process = &mut self.processes[index];
        let result = call(&mut process.raft, process.now);
        for output in process.raft.take_outputs() {
            let from = self.get_raft(index).get_id();
            match output {
                Output::Send { to, message, .. } => self.frames.push(Frame { from, to, message }),
                Output::CatchUp { leader } => self.install_checkpoint(index, leader.0.into()),
                Output::CutOff => {}
                output => self.processes[index].unsynced.push_back(output),
            }
        }
        self.check_commits(index);
        result
    }

    pub fn propose(&mut self, index: usize, payload: &[u8]) -> Mark {
        self.call_raft(index, |raft, now| raft.propose(now, payload));
        self.get_raft(index).get_log().get_last().unwrap()
    }

    pub fn expire_timer(&mut self, index: usize) {
        let process = &mut self.processes[index];
        process.now = process.now.max(process.raft.get_role_deadline());
        self.call_raft(index, Raft::handle_timeout);
    }

    pub fn deliver_frame(&mut self, index: usize, frame: Frame) {
        self.call_raft(index, |raft, now| raft.handle_message(now, frame.from, frame.message));
    }

    /// Delivers frames between the processes `indexes` until none is left, and drops all others.
    pub fn deliver_frames(&mut self, indexes: &[usize]) {
        while !self.frames.is_empty() {
            for frame in std::mem::take(&mut self.frames) {
                let find_index = |slot: Slot| {
                    indexes
                        .iter()
                        .copied()
                        .find(|index| self.get_slot(*index) == usize::from(slot.0))
                };
                if let Some(index) = find_index(frame.from.slot).and(find_index(frame.to)) {
                    self.deliver_frame(index, frame);
                }
            }
        }
    }

    /// Lets the follower `index` mark its whole log, as a leader before cluster version 4 did (H12).
    pub fn lift_mark_limit(&mut self, index: usize) {
        let raft = self.get_raft(index);
        let (ballot, previous, to) =
            (raft.get_vote(), raft.get_log().get_last(), raft.get_id().slot);
        let (entries, unmarked_count) = Default::default();
        let message = Message::Append { ballot, stream: 1, previous, entries, unmarked_count };
        self.deliver_frame(index, Frame { from: ballot.leader, to, message });
    }

    /// Makes the oldest `max_count` writes to the log durable, without telling Raft.
    pub fn sync_disk(&mut self, index: usize, max_count: usize) {
        let Process { raft, disk, unsynced, completions, .. } = &mut self.processes[index];
        for output in unsynced.drain(..max_count.min(unsynced.len())) {
            let (entries, truncation_count) = match output {
                Output::Append { entry, truncation_count } => (vec![entry], truncation_count),
                Output::Replace { next_index, entries, truncation_count } => {
                    disk.entries.truncate(next_index as usize);
                    (entries, truncation_count)
                }
                Output::Reset { next_index } => {
                    disk.entries.truncate(next_index as usize);
                    continue;
                }
                output => unreachable!("{output:?} is no write to the log"),
            };
            completions.extend(entries.last().map(|entry| (truncation_count, entry.mark)));
            for entry in entries {
                assert!(entry.follows(disk.entries.last().map(|last| last.mark)));
                self.synced.insert((raft.get_id().slot, entry.mark));
                disk.entries.push(entry);
            }
        }
    }

    /// Reports the oldest finished sync, and returns whether there was one.
    pub fn report_sync(&mut self, index: usize) -> bool {
        let Some((truncation_count, mark)) = self.processes[index].completions.pop_front() else {
            return false;
        };
        self.call_raft(index, |raft, _| raft.handle_sync(truncation_count, mark));
        true
    }

    pub fn flush_log(&mut self, index: usize) {
        self.sync_disk(index, usize::MAX);
        while self.report_sync(index) {}
    }

    /// Starts the write of the head that Raft asks for, unless one is in flight.
    pub fn start_head_write(&mut self, index: usize) {
        let Process { raft, owned_head, head_write, .. } = &mut self.processes[index];
        if let (Some(head), None, Some(HeadUpdate { vote, mark, .. })) =
            (*owned_head, *head_write, raft.get_head_update())
        {
            assert!(vote >= head.vote, "the head's vote goes back");
            assert!(mark == head.mark || mark.is_some_and(|mark| mark.position.ballot() == vote));
            *head_write = Some(Head { vote, mark, counter: head.counter + 1, ..head });
        }
    }

    /// Applies the write in flight by compare-and-swap, and returns whether there was one.
    pub fn finish_head_write(&mut self, index: usize) -> bool {
        let slot = self.get_slot(index);
        let (process, stored) = (&mut self.processes[index], &mut self.heads[slot]);
        let Some(head) = process.head_write.take() else { return false };
        if process.owned_head == Some(*stored) || head == *stored {
            (*stored, process.owned_head) = (head, Some(head));
            let head = StoredHead::assume_stored(head);
            self.call_raft(index, |raft, now| raft.handle_head_write(now, head));
        } else {
            process.owned_head = None;
            self.call_raft(index, Raft::release_head);
        }
        true
    }

    /// Returns whether a write was due.
    pub fn write_head(&mut self, index: usize) -> bool {
        self.start_head_write(index);
        self.finish_head_write(index)
    }

    /// Adopts the stored head, unless this process wrote it last.
    pub fn read_head(&mut self, index: usize) {
        let head = self.heads[self.get_slot(index)];
        let process = &mut self.processes[index];
        if process.head_write.is_none() && process.owned_head.replace(head) != Some(head) {
            self.call_raft(index, |raft, now| {
                raft.adopt_head(now, StoredHead::assume_stored(head), create_nonce())
            });
            self.confirm_if_trusted(index);
        }
    }

    /// Replaces the head of `slot` by a blank one with a new ID.
    pub fn recreate_head(&mut self, slot: usize) {
        let id = self.heads[slot].id;
        self.heads[slot] = Head { id: ReplicaId { nonce: id.nonce + 1, ..id }, ..Head::default() };
        self.read_head(slot);
    }

    pub fn restart_process(&mut self, index: usize, disk: Disk) {
        let (head, now) = (self.heads[self.get_slot(index)], self.processes[index].now);
        let regions = self.get_raft(index).get_regions().clone();
        self.processes[index] = Process::start(self.config, disk, head, now);
        self.processes[index].raft.add_regions(&regions);
        self.confirm_if_trusted(index);
    }

    fn confirm_if_trusted(&mut self, index: usize) {
        if self.trusts_heads {
            let position = self.committed.last().expect("an entry is committed").mark.position;
            let raft = &mut self.processes[index].raft;
            raft.confirm_incarnation(raft.get_incarnation().nonce, position);
        }
    }

    /// Runs the disks, heads and links of the processes `indexes` until they are idle. No timer fires.
    pub fn run_until_idle(&mut self, indexes: &[usize]) {
        loop {
            self.deliver_frames(indexes);
            let mut has_written = false;
            for index in indexes.iter().copied() {
                self.flush_log(index);
                has_written |= self.write_head(index);
            }
            if !has_written && self.frames.is_empty() {
                return;
            }
        }
    }

    /// Lets every follower's leader time out, and `candidate` ask for pre-votes if it may.
    pub fn start_campaign(&mut self, candidate: usize) {
        self.frames.clear();
        self.processes.iter_mut().for_each(|process| process.now += self.config.election_timeout);
        for _ in 0..3 {
            if self.frames.is_empty() {
                self.expire_timer(candidate);
            }
        }
    }

    /// Returns whether the processes `indexes` elect `candidate`.
    pub fn run_election(&mut self, candidate: usize, indexes: &[usize]) -> bool {
        self.start_campaign(candidate);
        self.run_until_idle(indexes);
        self.get_raft(candidate).is_leader()
    }

    fn install_checkpoint(&mut self, index: usize, source: usize) {
        let count = self.processes[source].checked_count as usize;
        if count as u64 <= self.get_raft(index).get_commit_count() {
            return;
        }
        self.sync_disk(index, usize::MAX);
        let (disk, entries) = (&mut self.processes[index].disk, &self.committed[..count]);
        let (mark, members) = (entries[count - 1].mark, find_members(entries));
        if disk.entries.get(count - 1).is_none_or(|entry| entry.mark != mark) {
            disk.entries = entries.to_vec();
        }
        disk.checkpoint_count = count;
        self.call_raft(index, |raft, now| raft.install_checkpoint(now, Some(mark), members));
    }

    fn check_commits(&mut self, index: usize) {
        let Process { raft, checked_count, .. } = &mut self.processes[index];
        let (log, commit_count) = (raft.get_log(), raft.get_commit_count());
        assert!(commit_count >= *checked_count, "commit_count {commit_count} has gone back");
        let start = log.get_first_index().max(*checked_count);
        for entry in log.iter_from(start).take((commit_count - start) as usize) {
            if let Some(committed) = self.committed.get(entry.mark.position.index as usize) {
                assert_eq!(committed.mark, entry.mark, "two entries are committed at one index");
                continue;
            }
            let has_synced = |head: &&Head| self.synced.contains(&(head.id.slot, entry.mark));
            let slot_count = self.heads.iter().filter(has_synced).count();
            assert!(
                is_majority(slot_count, self.heads.len()),
                "{slot_count} slots synced a commit"
            );
            self.committed.push(entry.clone());
        }
        *checked_count = commit_count;
    }
}

impl Process {
    fn start(config: Config, disk: Disk, head: Head, now: Duration) -> Self {
        let (saved, tail) = disk.entries.split_at(disk.checkpoint_count);
        let mut log = Log::new(saved.last().map(|entry| entry.mark), find_members(saved));
        tail.iter().for_each(|entry| log.append(entry.clone()));
        let mut raft = Raft::new(config, ReplicaId { nonce: 0, ..head.id }, log, now);
        raft.set_permissions(PERMITTED);
        raft.adopt_head(now, StoredHead::assume_stored(head), create_nonce());
        let (unsynced, completions, head_write, checked_count) = Default::default();
        let owned_head = Some(head);
        Self { raft, now, disk, unsynced, completions, owned_head, head_write, checked_count }
    }
}

fn create_nonce() -> u64 {
    static NEXT_NONCE: AtomicU64 = AtomicU64::new(1);
    NEXT_NONCE.fetch_add(1, Ordering::Relaxed)
}

fn find_members(entries: &[Entry]) -> Members {
    entries.iter().rev().find_map(|entry| entry.members.as_deref().cloned()).unwrap_or_default()
}
