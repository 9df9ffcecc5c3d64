//! Converts, fences and voids what earlier releases wrote.
//!
//! The encodings that cluster version 4 still writes are beside their types, in `state/layouts.rs` and
//! `reservations/record/old_formats.rs`.
//!
//! This file reads the checkpoints and logs of format version 1 (release 0.1.0). Such a log is replayed to
//! its end, uncommitted entries too, into a *provisional* state. The cold start that finishes the
//! migration chooses the highest of these, and the other replicas copy it (S10).

mod convert;
pub mod fence;
pub mod former_stores;
pub mod interrupted_fill;
#[cfg(test)]
mod tests;
pub mod unfinished_move;
mod version_1;
pub mod void;

use std::collections::{BTreeSet, VecDeque};

use leafsign_protocol::decode;

use self::convert::convert_state;
use self::version_1::{AuditRecord, Entry, ReleasedTail, State, compute_audit_hash};
use crate::ReplicaError;
use crate::state::{AcceptedMark, BlobKind, LedgerState};
use crate::storage::{Archive, ArchiveRecord, StorageError, parse_records_at};

const SCAN_BYTES: usize = 1 << 20;

/// Returns whether release 0.1.0 encoded this state of a checkpoint.
pub fn is_version_1(state: &[u8]) -> bool {
    !state.starts_with(&[0])
}

/// Decodes a state of version 1 for its keys. Only a [`Replay`] gives a state that can serve.
pub fn decode_state(state: &[u8]) -> Result<LedgerState, ReplicaError> {
    Ok(convert_state(decode(state)?, AcceptedMark::default(), &BTreeSet::new()))
}

/// Applies entries of version 1 to a state of version 1.
pub struct Replay {
    state: State,
    /// The index and wall time of each state since the last one that is known to be committed.
    wall_times_ms: VecDeque<(u64, u64)>,
}

impl Replay {
    /// Without a checkpoint's `state`, it starts before the first entry.
    pub fn new(state: Option<&[u8]>) -> Result<Self, ReplicaError> {
        let state: Option<State> = state.map(decode).transpose()?;
        let wall_times_ms =
            state.iter().map(|state| (state.clock.index, state.clock.wall_time_ms)).collect();
        Ok(Self { state: state.unwrap_or_default(), wall_times_ms })
    }

    pub fn get_applied_count(&self) -> u64 {
        self.state.history.get_next_index()
    }

    pub fn is_last_entry(&self, entry: &[u8]) -> Result<bool, ReplicaError> {
        Ok(Some(Entry::parse(entry)?.position)
            == self.state.history.get_mark().map(|mark| mark.position))
    }

    /// Call it before the first entry. If `archive` may lack a binding, the replay then follows
    /// `released_tail`, the bytes that the release appended after the checkpoint.
    pub fn check_archive(
        &mut self,
        archive: &Archive,
        released_tail: Vec<u8>,
    ) -> Result<(), ReplicaError> {
        let mut hash = [0; 32];
        let result = visit_records(archive, |record| match record {
            ArchiveRecord::Binding(binding) => {
                let record = self.state.encode_audit_record(&binding).unwrap_or_default();
                hash = compute_audit_hash(hash, &record);
            }
            ArchiveRecord::Blob { kind, bytes } if kind == BlobKind::AdminAction as u8 => {
                hash = compute_audit_hash(hash, bytes);
            }
            ArchiveRecord::Blob { .. } | ArchiveRecord::Placeholder(_) => {}
        });
        match result {
            Ok(()) if hash == self.state.audit_hash => {}
            Err(error) if !error.is_corruption() => return Err(error.into()),
            _ => {
                tracing::warn!("the archive lacks the checkpoint's audit hash");
                self.state.released_tail = Some(ReleasedTail::new(archive.len(), released_tail));
            }
        }
        Ok(())
    }

    /// `archive` must end at the previous entry.
    pub fn apply_entry(&mut self, entry: &[u8], archive: &mut Archive) -> Result<(), ReplicaError> {
        let entry = Entry::parse(entry)?;
        let committed_index = entry.payload.tick.as_ref().map_or(0, |tick| tick.committed_index);
        self.state.apply_entry(entry, archive)?;
        self.wall_times_ms.push_back((self.state.clock.index, self.state.clock.wall_time_ms));
        self.wall_times_ms.retain(|(index, _)| *index >= committed_index);
        Ok(archive.flush()?)
    }

    /// Returns the provisional state. It appends nothing to `archive`.
    pub fn finish(self, archive: &Archive) -> Result<LedgerState, ReplicaError> {
        if let Some(released_tail) = &self.state.released_tail {
            released_tail.verify_replay(archive)?;
        }
        // A lost history may have branched off at any of these, so a skip by time starts at the earliest.
        let wall_time_ms =
            self.wall_times_ms.iter().map(|(_, time_ms)| *time_ms).min().unwrap_or(0);
        let accepted =
            AcceptedMark { wall_time_ms, archive_len: archive.len(), ..AcceptedMark::default() };
        let has_suspensions = self.state.teams.teams.iter().any(|team| team.is_suspended);
        let named_teams =
            if has_suspensions { list_named_suspensions(archive)? } else { BTreeSet::new() };
        Ok(convert_state(self.state, accepted, &named_teams))
    }
}

/// Returns the teams that are suspended by name. The state did not tell them from those that a
/// restore suspended; the audit log does.
fn list_named_suspensions(archive: &Archive) -> Result<BTreeSet<String>, ReplicaError> {
    let mut names = BTreeSet::new();
    visit_records(archive, |record| {
        if let ArchiveRecord::Blob { kind, bytes } = record
            && kind == BlobKind::AdminAction as u8
            && let Ok(AuditRecord::Admin { action, .. }) = postcard::from_bytes(bytes)
        {
            match action.split_once(" team ") {
                Some(("suspend", name)) => _ = names.insert(name.to_owned()),
                Some(("resume", name)) => _ = names.remove(name),
                _ if action == "resume all teams" => names.clear(),
                _ => {}
            }
        }
    })?;
    Ok(names)
}

fn visit_records(
    archive: &Archive,
    mut visit: impl FnMut(ArchiveRecord<'_>),
) -> Result<(), StorageError> {
    let (reader, mut offset) = (archive.create_reader(), 0);
    while offset < archive.len() {
        let bytes = reader.read_raw(offset, archive.len(), SCAN_BYTES)?;
        for item in parse_records_at(&bytes, offset) {
            visit(item?.1);
        }
        offset += bytes.len() as u64;
    }
    Ok(())
}
