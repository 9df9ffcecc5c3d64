//! The entries that a cold start keeps, and what a restore takes from those that it drops (H6).

use std::ops::Range;

use leafsign_protocol::operator::DroppedEntries;
use leafsign_protocol::{LogPosition, Mark, ReplicaId};

use super::missing_keys::format_missing_keys;
use crate::ReplicaError;
use crate::consensus::Log;
use crate::reservations::{CeilingId, Head, RecordedKey};
use crate::state::{AdminEvent, Batch, Change, Decision, KeyIndex, LedgerState, Seal};

#[derive(Clone, Debug, Default)]
pub struct KeptHistory {
    /// After the last kept entry.
    pub state: LedgerState,
    /// Without the logins. They may have been confirmed, and unlike a binding their restrictions cannot
    /// conflict with a lost history.
    pub dropped_changes: Vec<Change>,
    /// None is kept: the lost history may have given its name to another key, or imported a later file.
    pub dropped_keys: Vec<RecordedKey>,
    pub dropped_entry_count: u64,
    pub dropped_binding_count: u64,
    /// Of the dropped changes and commands.
    pub dropped_descriptions: Vec<String>,
    /// A dropped seal, with the suspect keys that `state` has.
    pub dropped_seal: Option<(Seal, Vec<KeyIndex>)>,
    /// See [`Restore::voided_leaves`](crate::state::Restore::voided_leaves).
    pub voided_leaves: Vec<(KeyIndex, Range<u64>)>,
}

impl KeptHistory {
    /// Keeps the first `kept_count` entries of `log`, of which `applied` has a prefix.
    pub fn new(
        applied: LedgerState,
        log: &Log,
        kept_count: u64,
        max_version: u32,
    ) -> Result<Self, ReplicaError> {
        let state = applied.speculate(log, kept_count, max_version, |_, _| {})?;
        let mut kept = Self { state, ..Self::default() };
        for entry in log.iter_from(kept_count) {
            kept.dropped_entry_count += 1;
            let batch = Batch::decode(entry.get_payload(), max_version)?;
            batch
                .into_iter()
                .flat_map(|batch| batch.decisions)
                .for_each(|it| kept.drop_decision(it));
        }
        Ok(kept)
    }

    /// `is_known` returns whether the plan names a key as missing, or an earlier restore has.
    pub fn describe_dropped_entries(
        &self,
        restrictions: &[Change],
        is_known: impl Fn(CeilingId) -> bool,
    ) -> DroppedEntries {
        let keys =
            Vec::from_iter(self.dropped_keys.iter().filter(|key| !is_known(key.id)).cloned());
        let mut restrictions = Vec::from_iter(restrictions.iter().map(|it| it.description.clone()));
        restrictions.dedup();
        DroppedEntries {
            entry_count: self.dropped_entry_count,
            binding_count: self.dropped_binding_count,
            key_names: format_missing_keys(&self.state, &keys),
            changes: self.dropped_descriptions.clone(),
            restrictions,
        }
    }

    fn drop_decision(&mut self, decision: Decision) {
        let description = match decision {
            Decision::Change(change) => return self.drop_change(*change),
            Decision::Sign(batch) => {
                let leaves = batch.items.iter().filter_map(|item| item.verdict.get_new_leaf());
                return self.dropped_binding_count += leaves.count() as u64;
            }
            Decision::Seal { seal, mut suspect_keys, .. } => {
                suspect_keys.retain(|key_index| has_key(&self.state, *key_index));
                return self.dropped_seal.get_or_insert((seal, Vec::new())).1.extend(suspect_keys);
            }
            Decision::StartEpoch(start) => start.description,
            Decision::AcceptLostRecords { description, .. }
            | Decision::RecordUnseal { description }
            | Decision::SetReplicaChanges { description, .. } => description,
            Decision::AbandonGeneration(number) => format!("abandon generation {number}"),
            Decision::AnchorPrefix(_) => "anchor the records from before release 0.4.0".into(),
            Decision::RewrapSeeds(_) => "rotate the key-encryption key".into(),
            Decision::PlaceStores(_)
            | Decision::PlaceVersion4Stores(_)
            | Decision::SetStoreCommands(_) => "change the reservation stores".into(),
            // The restore replaces their effects, or the leader decides them again.
            Decision::OpenSession { .. }
            | Decision::CloseSession { .. }
            | Decision::Lease { .. }
            | Decision::ShrinkLease { .. }
            | Decision::Answer { .. }
            | Decision::Upload { .. }
            | Decision::StoreSlice { .. }
            | Decision::StoreCertificate { .. }
            | Decision::SkipLeaves { .. }
            | Decision::Accept { .. }
            | Decision::SetDestinationStores { .. }
            | Decision::RecordBackup { .. }
            | Decision::RemoveTokens { .. }
            | Decision::SweepTokens(_)
            | Decision::RaiseVersion { .. }
            | Decision::Checkpoint
            | Decision::CheckDigest(_)
            | Decision::SetCoveredPosition(_)
            | Decision::SetAbsentSeedIds(_)
            | Decision::SetCommitGaps(_)
            | Decision::SetUnreadStores(_)
            | Decision::SuspectKeys { .. }
            | Decision::ArchiveTrees { .. }
            | Decision::RecordEpoch(_)
            | Decision::RecordOutcome { .. }
            | Decision::CheckCounters(_)
            | Decision::SkipTree { .. }
            | Decision::RecordSkippedRanges(_)
            | Decision::CoverSeals(_)
            | Decision::SetSectors(_)
            | Decision::SetLedgerFull(_)
            | Decision::SupplyCertificateHashes(_)
            | Decision::ReleaseLeafHashes(_)
            | Decision::ArchiveLeafHashes(_) => return,
        };
        self.add_description(description);
    }

    fn drop_change(&mut self, change: Change) {
        if let AdminEvent::CreateKey(key) | AdminEvent::ImportKey { key, .. } = &change.event {
            let name = key.name.clone();
            self.dropped_keys
                .push(RecordedKey { name, ..RecordedKey::from_public_key(&key.public_key, 0) });
        }
        // An entry can have thousands of logins, and their jobs log in again.
        let token_id = change.event.find_created_token().map(|hash| hash.to_credential_id());
        if token_id.is_none() || token_id != change.credential_id {
            self.add_description(change.description.clone());
            self.dropped_changes.push(change);
        }
    }

    fn add_description(&mut self, description: String) {
        if self.dropped_descriptions.last() != Some(&description) {
            self.dropped_descriptions.push(description);
        }
    }

    pub fn get_last_mark(&self) -> Option<Mark> {
        self.state.history.get_mark()
    }

    pub fn get_seal(&self) -> Option<Seal> {
        self.state.header.seal.or(self.dropped_seal.as_ref().map(|(seal, _)| *seal))
    }
}

/// Returns how many entries of `log` the `heads` show to be committed, or else the count in `applied`.
///
/// This is the commit rule: a quorum of an entry's voters has marks of its ballot, at or after it,
/// that `log` contains. A mark beyond the log proves nothing, since it may be of another history.
pub fn count_stored_commits(applied: &LedgerState, log: &Log, heads: &[Head]) -> u64 {
    let has_acknowledged = |id: ReplicaId, position: LogPosition| {
        let mut marks = heads.iter().filter(|head| head.id == id).filter_map(|head| head.mark);
        marks.any(|mark| {
            mark.position.ballot() == position.ballot()
                && mark.position.index >= position.index
                && log.contains(&mark) == Some(true)
        })
    };
    let (mut members, mut commit_count) = (&applied.members, applied.history.get_next_index());
    for entry in log.iter_from(commit_count) {
        members = entry.members.as_ref().unwrap_or(members);
        if members.has_quorum(|id| has_acknowledged(id, entry.mark.position)) {
            commit_count = entry.mark.position.index + 1;
        }
    }
    commit_count
}

fn has_key(state: &LedgerState, key_index: KeyIndex) -> bool {
    (key_index.0 as usize) < state.keys.len()
}
