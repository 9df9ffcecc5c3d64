//! What a simulator needs beyond [`Host`]: a view of committed entries, and memory snapshots.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use compact_str::CompactString;
use leafsign_protocol::audit::AuditHead;
use leafsign_protocol::signer::SignerCommand;
use leafsign_protocol::{Epoch, FencingToken, LogPosition, Mark, SessionId, TreeId, decode};

use super::Replica;
use super::identity::Identity;
use super::peers::Peers;
use super::proposals::Proposals;
use crate::disk::{Disk, LogEntry};
use crate::recovery::Evidence;
pub use crate::state::EpochCause;
use crate::state::{Command, LedgerState, Payload};
use crate::storage::{FileSystem, StorageOptions};
use crate::{Host, ReplicaConfig, ReplicaError};

/// A committed entry and the state after it.
pub struct AppliedEntry<'a> {
    pub mark: Mark,
    /// The entry before it.
    pub parent: Option<Mark>,
    pub archive_len: u64,
    pub(super) payload: &'a Payload,
    pub(super) state: &'a LedgerState,
}

#[derive(PartialEq)]
pub struct KeyOutline {
    pub name: CompactString,
    pub public_key: Bytes,
    /// The end of the leaves that the key may use now.
    pub ceiling: u64,
}

/// The part of a replica's memory that a restart would lose and that safety depends on.
#[derive(Clone)]
pub struct MemoryImage {
    identity: Identity,
    peers: Peers,
    proposals: Proposals,
    evidence: Evidence,
    group_id: Option<leafsign_protocol::ReplicaId>,
}

/// Returns whether the data directory holds the entry at `position`. It may modify the directory.
pub fn is_entry_stored(
    file_system: Arc<dyn FileSystem>,
    position: LogPosition,
) -> Result<bool, ReplicaError> {
    let disk = Disk::open(file_system, &StorageOptions::default())?;
    let applied = disk.machine.lock().state.history.get_position(position.index);
    Ok(applied == Some(position) || disk.log.lock().contains(position)?)
}

impl AppliedEntry<'_> {
    /// Returns how the epoch began, if this is its first entry.
    pub fn get_epoch_cause(&self) -> Option<&EpochCause> {
        self.payload.epoch_start.as_ref().map(|start| &start.cause)
    }

    pub fn get_last_restore(&self) -> Option<Epoch> {
        self.state.get_last_restore()
    }

    pub fn list_sessions(&self) -> impl Iterator<Item = (SessionId, FencingToken)> {
        self.state.sessions.iter().map(|(id, session)| (id, session.fencing_token))
    }

    pub fn get_audit_head(&self) -> AuditHead {
        self.state.audit_head
    }

    pub fn get_wall_time_ms(&self) -> u64 {
        self.state.now.wall_time_ms
    }

    pub fn list_keys(&self) -> impl Iterator<Item = KeyOutline> {
        self.state.keys.values().map(|key| KeyOutline {
            name: key.name.clone(),
            public_key: key.public_key.clone(),
            ceiling: key.leaves.get_ceiling(self.state.now.elapsed_us).min(key.leaves.capacity),
        })
    }

    /// Returns the top-tree signatures in this entry.
    pub fn list_certificates(&self) -> impl Iterator<Item = (TreeId, Bytes)> {
        list_commands(self.payload).filter_map(|command| match command {
            Command::StoreCertificate { tree_id, certificate } => Some((tree_id, certificate)),
            _ => None,
        })
    }

    /// Returns the marks that active sessions show in this entry.
    ///
    /// `state` is the state after the entry. If the entry opened a session, that session was not
    /// active for the commands before its `OpenSession`, so their marks are excluded.
    pub fn list_witnesses(&self) -> impl Iterator<Item = Mark> {
        let sessions = self.state.sessions.iter();
        let mut unopened_session_ids: BTreeSet<_> = sessions
            .filter(|(_, session)| session.opened_index == self.mark.position.index)
            .map(|(session_id, _)| session_id)
            .collect();
        let witnesses = list_commands(self.payload).filter_map(move |command| {
            let (session_id, mark) = match command {
                Command::Witness { mark, session_id } => (session_id?, mark),
                Command::Signer(submission) => match submission.command {
                    SignerCommand::Sign { session_id, .. } => (session_id, submission.mark?),
                    SignerCommand::OpenSession { session_id, .. } => {
                        unopened_session_ids.remove(&session_id);
                        return None;
                    }
                    _ => return None,
                },
                _ => return None,
            };
            (!unopened_session_ids.contains(&session_id)).then_some((session_id, mark))
        });
        witnesses
            .filter(|(session_id, _)| self.state.sessions.is_active(*session_id))
            .map(|(_, mark)| mark)
    }
}

impl Replica {
    /// Returns the memory half of a snapshot; a copy of the data directory is the other half.
    pub fn copy_memory(&self) -> MemoryImage {
        let node = &self.node;
        MemoryImage {
            peers: node.peers.lock().clone(),
            proposals: node.proposals.lock().clone(),
            evidence: node.signers.lock().evidence,
            group_id: node.get_group().map(|group| group.id),
            identity: node.identity.lock().clone(),
        }
    }

    /// Returns the sessions that the log's entries after `committed` would expire.
    pub fn list_logged_expiries(&self, committed: LogPosition) -> Vec<SessionId> {
        let entries = self.read_entries_after(committed);
        let commands = entries.iter().flat_map(|entry| list_commands(&entry.payload));
        let expiries = commands.filter_map(|command| match command {
            Command::ExpireSession { session_id, .. } => Some(session_id),
            _ => None,
        });
        expiries.collect()
    }

    /// Returns whether a log entry after `committed` is a restore, which closes every session.
    pub fn has_logged_restore(&self, committed: LogPosition) -> bool {
        let entries = self.read_entries_after(committed);
        let mut starts = entries.iter().filter_map(|entry| entry.payload.epoch_start.as_ref());
        starts.any(|start| matches!(start.cause, EpochCause::Restored { .. }))
    }

    /// Returns the highest index that this replica has applied, or that its log shows as committed.
    pub fn get_known_commit_index(&self) -> Option<u64> {
        let applied = self.node.applied.lock().mark?.position;
        let ticks =
            self.read_entries_after(applied).into_iter().filter_map(|entry| entry.payload.tick);
        ticks.map(|tick| tick.committed_index).chain([applied.index]).max()
    }

    fn read_entries_after(&self, position: LogPosition) -> Vec<LogEntry> {
        let first_index = position.index + 1;
        let entries = self.node.disk.log.lock().read_entries(first_index..u64::MAX, usize::MAX);
        entries.into_iter().flatten().filter(|entry| entry.position > position).collect()
    }

    /// Resumes a snapshot with its Raft ID, clock readings and heartbeat counter.
    ///
    /// A Raft instance cannot be copied, so a new one starts from the disk under the old ID,
    /// without asking any peer. A leader therefore resumes as a follower.
    pub async fn resume(
        config: ReplicaConfig,
        host: Arc<dyn Host>,
        file_system: Arc<dyn FileSystem>,
        image: MemoryImage,
    ) -> Result<Self, ReplicaError> {
        let (node, tasks) = Self::open_node(config, host, file_system).await?;
        *node.identity.lock() = image.identity;
        *node.peers.lock() = image.peers;
        *node.proposals.lock() = image.proposals;
        node.signers.lock().evidence = image.evidence;
        if let Some(id) = image.group_id {
            node.start_group(id).await?;
        }
        Ok(Self::spawn_services(node, tasks))
    }
}

fn list_commands(payload: &Payload) -> impl Iterator<Item = Command> {
    let proposals = payload.tick.iter().flat_map(|tick| &tick.proposals);
    proposals.filter_map(|proposal| decode(&proposal.command).ok())
}
