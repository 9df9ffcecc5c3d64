//! A replica whose workers never answer.

use std::sync::Arc;

use leafsign_protocol::signer::ReplicaMessage;
use leafsign_protocol::{Ballot, KeyId, Priority, ReplicaId, Slot, Term, TreeId};

use super::dispatcher::{MAX_UNAPPLIED_BYTES, MAX_UNAPPLIED_COUNT};
use super::messages::{PeerFrame, PeerMessage};
use super::{Action, Input, Now, Replica};
use crate::consensus::{Entry, Message};
use crate::disk::Disk;
use crate::storage::{FileSystem, MemoryFileSystem};
use crate::work::{Applier, ApplyQueue, ApplyTask, JobOutput, Read, Task};
use crate::{KeyEncryptionKey, ReplicaConfig};

fn create_replica() -> Replica {
    let mut config = ReplicaConfig::new(Slot(1), 3, KeyEncryptionKey::new(&[0; 32]));
    config.reservation_stores = vec!["store".into()];
    let file_system: Arc<dyn FileSystem> = Arc::new(MemoryFileSystem::new());
    let Disk { metadata, state, archive, log, .. } =
        Disk::open(&file_system, &config.storage, config.max_cluster_version).unwrap();
    let applier = Applier::new(&config, file_system, (state, archive, 0), |_| {}).unwrap();
    Replica::new(config, Now::default(), metadata, applier.get_summary(), (log, 0))
}

#[test]
fn sends_long_tree_data_behind_the_bindings_of_its_link() {
    for (byte_count, expected_priority) in [(1 << 10, Priority::Log), (1 << 20, Priority::Bulk)] {
        let (tree_id, leaf_hashes) =
            (TreeId { key_id: KeyId(1), tree_index: 0 }, vec![0; byte_count].into());
        let message = ReplicaMessage::Leaves { tree_id, first_subtree: 0, leaf_hashes }.into();
        let mut actions = Vec::new();
        create_replica().handle_job_output(
            JobOutput::TreeData { to: Default::default(), message },
            &mut actions,
        );
        assert!(
            matches!(actions[..], [Action::Send { priority, .. }] if priority == expected_priority)
        );
    }
}

/// Sends `entry_count` appends of one entry each, which commits the one before it. Returns the actions.
fn send_appends(replica: &mut Replica, entry_count: usize, payload: &[u8]) -> Vec<Action> {
    let sender = ReplicaId { slot: Slot(0), nonce: 0 };
    let ballot = Ballot { term: Term { number: 1, ..Term::default() }, leader: sender };
    let (mut previous, mut actions) = (None, Vec::new());
    for index in 0..entry_count as u64 {
        let entry = Entry::new(previous, ballot, index, None, payload);
        let (entries, unmarked_count) = (vec![entry.bytes], Default::default());
        let append = Message::Append { ballot, stream: 1, previous, entries, unmarked_count };
        let frame = PeerFrame { sender, wall_time_ms: 0, message: PeerMessage::Consensus(append) };
        for input in [Input::Peer(sender.slot, frame.into()), Input::Poll] {
            replica.handle_input(Now::default(), input, &mut actions);
        }
        previous = Some(entry.mark);
    }
    actions
}

/// After a gap, the leader would send its whole window again.
#[test]
fn follower_with_a_backlog_logs_every_append_without_a_gap() {
    let (mut replica, entry_count) = (create_replica(), 2 * MAX_UNAPPLIED_COUNT);
    let mut actions = send_appends(&mut replica, entry_count as usize, &[]);
    for applied_count in [0, 100, MAX_UNAPPLIED_COUNT] {
        replica.dispatcher.record_applied(replica.raft.get_log(), applied_count);
        replica.handle_input(Now::default(), Input::Poll, &mut actions);
        let expected_count = entry_count.min(applied_count + MAX_UNAPPLIED_COUNT + 2);
        assert_eq!(replica.raft.get_log().get_next_index(), expected_count);
    }
}

#[test]
fn status_overtakes_the_backlog_of_the_applier_but_starves_no_entry() {
    let (mut replica, mut queue) = (create_replica(), ApplyQueue::default());
    let mut actions = send_appends(&mut replica, 100, &[]);
    let mut are_statuses = Vec::new();
    for _ in 0..4 {
        replica.handle_input(Now::default(), Input::GetMetrics, &mut actions);
        for action in actions.drain(..) {
            if let Action::Run(Task::Apply(task)) = action {
                queue.push_task(task);
            }
        }
        are_statuses.push(matches!(queue.pop_task(), Some(ApplyTask::Read(Read::Status { .. }))));
    }
    assert_eq!(are_statuses, [true, false, true, true]);
}

#[test]
fn follower_bounds_the_bytes_that_wait_for_its_applier() {
    const PAYLOAD_BYTES: usize = 1 << 20;
    let entry_count = 2 * (MAX_UNAPPLIED_BYTES / PAYLOAD_BYTES);
    let actions = send_appends(&mut create_replica(), entry_count, &vec![0; PAYLOAD_BYTES]);
    let count_entries = |action: &Action| match action {
        Action::Run(Task::Apply(ApplyTask::Apply(entries))) => entries.len(),
        _ => 0,
    };
    let entry_count: usize = actions.iter().map(count_entries).sum();
    assert_eq!(entry_count, MAX_UNAPPLIED_BYTES / PAYLOAD_BYTES);
}
