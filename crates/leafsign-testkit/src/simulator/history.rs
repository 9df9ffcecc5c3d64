//! The tree of all entries that any replica ever applied. A rollback starts a new branch.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use leafsign_ledger::simulation::{AppliedEntry, EpochCause, KeyOutline};
use leafsign_protocol::audit::AuditHead;
use leafsign_protocol::{Epoch, FencingToken, LogPosition, Mark, SessionId, TreeId};

use super::report::{Property, Violation, ensure};

pub struct Entry {
    pub mark: Mark,
    pub epoch_cause: Option<EpochCause>,
    pub last_restore: Option<Epoch>,
    /// The sessions that are open after the entry.
    pub sessions: Vec<(SessionId, FencingToken)>,
    pub wall_time_ms: u64,
    pub keys: Vec<KeyOutline>,
    /// The marks that the entry's active sessions show.
    witnesses: Vec<Mark>,
    pub certificates: Vec<(TreeId, Bytes)>,
    parent: Option<Mark>,
    /// The length and the hash of the records so far.
    archive: (u64, AuditHead),
}

#[derive(Default)]
pub struct History {
    entries: BTreeMap<Mark, Entry>,
    /// All entries, each with the time at which a replica first applied it, in that order.
    pub timeline: Vec<(u64, Mark)>,
    /// The first entry of each epoch.
    pub epoch_starts: Vec<Mark>,
    /// Whether an applied entry was abandoned since the last restore.
    pub has_unrestored_branch: bool,
    /// Whether any replica was rolled back, or the operator has prepared a restore.
    pub may_fork: bool,
    /// Whether a majority resumed old Raft IDs together. Until their clocks are corrected, they
    /// can commit among themselves, in terms that were used before; no signer listens to them.
    pub may_repeat_terms: bool,
    positions: BTreeSet<LogPosition>,
    /// Each entry that closed a session.
    pub closings: Vec<(SessionId, Mark)>,
}

impl From<AppliedEntry<'_>> for Entry {
    fn from(entry: AppliedEntry<'_>) -> Self {
        Self {
            mark: entry.mark,
            epoch_cause: entry.get_epoch_cause().cloned(),
            last_restore: entry.get_last_restore(),
            sessions: entry.list_sessions().collect(),
            wall_time_ms: entry.get_wall_time_ms(),
            keys: entry.list_keys().collect(),
            witnesses: entry.list_witnesses().collect(),
            certificates: entry.list_certificates().collect(),
            parent: entry.parent,
            archive: (entry.archive_len, entry.get_audit_head()),
        }
    }
}

impl Entry {
    /// Returns the first entry of a restored epoch, without sessions or commands.
    #[cfg(test)]
    pub fn from_restore(
        mark: Mark,
        parent: Option<Mark>,
        receipt: leafsign_protocol::operator::Receipt,
        keys: Vec<KeyOutline>,
    ) -> Self {
        Self {
            mark,
            last_restore: Some(receipt.epoch),
            epoch_cause: Some(EpochCause::Restored { receipt, new_admin_token_hash: None }),
            sessions: Vec::new(),
            wall_time_ms: 0,
            keys,
            witnesses: Vec::new(),
            certificates: Vec::new(),
            parent,
            archive: Default::default(),
        }
    }

    pub fn has_session(&self, session_id: SessionId) -> bool {
        self.sessions.iter().any(|(id, _)| *id == session_id)
    }
}

impl History {
    /// Adds `entry`, and returns whether it is new.
    pub fn insert_entry(&mut self, now_ms: u64, entry: Entry) -> Result<bool, Violation> {
        let mark = entry.mark;
        if let Some(known) = self.entries.get(&mark) {
            let is_same_state = (known.archive, &known.sessions, &known.keys)
                == (entry.archive, &entry.sessions, &entry.keys);
            ensure(is_same_state, Property::Consensus, || {
                format!("two replicas have different states after {}", mark.position)
            })?;
            return Ok(false);
        }
        let is_first_at_position = self.positions.insert(mark.position);
        ensure(is_first_at_position || self.may_repeat_terms, Property::Consensus, || {
            format!("two different entries were applied at {}", mark.position)
        })?;
        if let Some(parent) = self.get_parent(&entry) {
            let closed = parent.sessions.iter().filter(|(id, _)| !entry.has_session(*id));
            let closings: Vec<_> = closed.map(|(id, _)| (*id, mark)).collect();
            self.closings.extend(closings);
        }
        let is_fork = entry.parent != self.timeline.last().map(|(_, last)| *last);
        ensure(!is_fork || self.may_fork, Property::Consensus, || {
            format!("the history forks at {} although no disk was restored", mark.position)
        })?;
        self.has_unrestored_branch |= is_fork;
        if let Some(cause) = &entry.epoch_cause {
            self.epoch_starts.push(mark);
            self.has_unrestored_branch &= !matches!(cause, EpochCause::Restored { .. });
        }
        self.timeline.push((now_ms, mark));
        self.entries.insert(mark, entry);
        Ok(true)
    }

    /// Returns an entry that has been applied.
    pub fn get_entry(&self, mark: Mark) -> &Entry {
        &self.entries[&mark]
    }

    pub fn get_parent(&self, entry: &Entry) -> Option<&Entry> {
        Some(self.get_entry(entry.parent?))
    }

    /// Returns when a new entry was last applied.
    pub fn get_activity_time_ms(&self) -> u64 {
        self.timeline.last().map_or(0, |(applied_at_ms, _)| *applied_at_ms)
    }

    /// Returns whether `ancestor` is `descendant` or precedes it on its branch.
    pub fn is_ancestor(&self, ancestor: Mark, descendant: Mark) -> bool {
        let mut branch =
            std::iter::successors(Some(descendant), |child| self.entries[child].parent);
        branch.find(|mark| mark.position.index <= ancestor.position.index) == Some(ancestor)
    }

    /// Returns whether a restore between `binding` and its descendant `later` came before any active
    /// session had shown a mark at or past `binding`.
    pub fn is_voided(&self, binding: Mark, later: Mark) -> bool {
        let branch =
            std::iter::successors(Some(self.get_entry(later)), |child| self.get_parent(child));
        let entries: Vec<_> = branch.take_while(|entry| entry.mark != binding).collect();
        let before_witness = entries.iter().rev().take_while(|entry| {
            !entry
                .witnesses
                .iter()
                .any(|mark| self.is_ancestor(binding, *mark) && self.is_ancestor(*mark, entry.mark))
        });
        self.is_ancestor(binding, later)
            && before_witness
                .into_iter()
                .any(|entry| matches!(entry.epoch_cause, Some(EpochCause::Restored { .. })))
    }

    /// Returns whether entries outside the branch of `head` closed all of `sessions`.
    pub fn were_closed_elsewhere(&self, sessions: &BTreeSet<SessionId>, head: Mark) -> bool {
        sessions.iter().all(|session_id| {
            let mut closings = self.closings.iter().filter(|(id, _)| id == session_id);
            closings.any(|(_, mark)| !self.is_ancestor(*mark, head))
        })
    }
}
