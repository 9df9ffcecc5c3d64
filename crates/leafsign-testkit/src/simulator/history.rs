//! The tree of all entries that any replica ever logged.
//!
//! It is built from the entries' bytes, never from a replica's state.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use leafsign_ledger::consensus;
use leafsign_ledger::state::{AdminEvent, Batch, Decision, EpochCause};
use leafsign_protocol::{Epoch, Mark, SessionId, SlotSet};

pub struct Entry {
    pub parent: Option<Mark>,
    /// Without those that a seal makes void.
    pub decisions: Vec<Decision>,
    pub logged_at_ms: u64,
    /// When a replica first took it for committed.
    pub committed_at_ms: Option<u64>,
    pub outline: Outline,
    branch: usize,
}

/// What the decisions up to an entry amount to.
#[derive(Clone, Default)]
pub struct Outline {
    /// The counter of each open session's fencing token.
    pub sessions: Arc<BTreeMap<SessionId, u64>>,
    /// By key index.
    pub public_keys: Arc<Vec<Bytes>>,
    pub last_restore: Option<Epoch>,
    pub cold_start_count: u32,
    pub cluster_version: u32,
    /// In a joint change, the new ones. Every commit needs a majority of them.
    pub voter_slots: SlotSet,
    /// In a joint change, the old ones, and the index of the entry that has started it.
    joint_change: Option<(SlotSet, u64)>,
    session_count: u64,
    is_sealed: bool,
}

/// A logged decision that gives a leaf to a request.
#[derive(Clone, Copy)]
pub struct Binding {
    pub mark: Mark,
    pub is_token_current: bool,
}

#[derive(Default)]
pub struct History {
    entries: BTreeMap<Mark, Entry>,
    marks_by_index: BTreeMap<u64, Vec<Mark>>,
    /// The entry before each branch's first, and the branch's last.
    branches: Vec<(Option<Mark>, Mark)>,
    /// The entries that end a joint change.
    joint_ends: Vec<Mark>,
    /// By request ID and leaf.
    bindings: BTreeMap<(String, u64), Vec<Binding>>,
}

impl History {
    /// Adds a logged entry, and returns whether it is new.
    pub fn insert_entry(&mut self, now_ms: u64, entry: &consensus::Entry) -> bool {
        let (mark, index) = (entry.mark, entry.mark.position.index);
        if self.entries.contains_key(&mark) {
            return false;
        }
        let parent = index.checked_sub(1).map(|index| {
            let parent = self.list_marks_at(index).find(|parent| entry.follows(Some(*parent)));
            parent.expect("a logged entry continues a logged entry")
        });
        let mut outline =
            parent.map(|parent| self.get_entry(parent).outline.clone()).unwrap_or_default();
        if let Some(members) = &entry.members {
            self.joint_ends.extend(outline.joint_change.map(|_| mark));
            outline.joint_change = members.is_joint().then_some((outline.voter_slots, index));
            outline.voter_slots = members.get_new_slots();
        }
        let batch =
            Batch::decode(entry.get_payload(), u32::MAX).expect("a leader logs valid batches");
        let Batch { version, mut decisions, .. } = batch.unwrap_or_default();
        outline.cluster_version = outline.cluster_version.max(version);
        decisions.retain(|decision| {
            let has_effect = !outline.is_sealed
                || matches!(decision, Decision::StartEpoch(_) | Decision::Seal { .. });
            has_effect.then(|| self.record_decision(mark, decision, &mut outline)).is_some()
        });
        let parent_branch = parent.map(|parent| self.get_entry(parent).branch);
        let branch = parent_branch
            .filter(|branch| Some(self.branches[*branch].1) == parent)
            .unwrap_or_else(|| {
                self.branches.push((parent, mark));
                self.branches.len() - 1
            });
        self.branches[branch].1 = mark;
        self.marks_by_index.entry(index).or_default().push(mark);
        self.entries.insert(
            mark,
            Entry {
                parent,
                decisions,
                logged_at_ms: now_ms,
                committed_at_ms: None,
                outline,
                branch,
            },
        );
        true
    }

    /// Returns whether the entry was not known to be committed.
    pub fn record_commit(&mut self, now_ms: u64, mark: Mark) -> bool {
        let entry = self.entries.get_mut(&mark).expect("a committed entry was logged");
        let is_new = entry.committed_at_ms.is_none();
        entry.committed_at_ms.get_or_insert(now_ms);
        is_new
    }

    pub fn contains(&self, mark: Mark) -> bool {
        self.entries.contains_key(&mark)
    }

    /// Returns an entry that has been logged.
    pub fn get_entry(&self, mark: Mark) -> &Entry {
        &self.entries[&mark]
    }

    /// Returns the first entry of the history of `last` that the history of `other` lacks.
    pub fn find_first_own_mark(&self, last: Mark, other: Mark) -> Option<Mark> {
        self.list_marks_backward(last).take_while(|mark| !self.is_ancestor(*mark, other)).last()
    }

    /// Returns the decisions of the history of `last` with their entries, the latest first.
    pub fn list_decisions_backward(&self, last: Mark) -> impl Iterator<Item = (&Entry, &Decision)> {
        let entries = self.list_marks_backward(last).map(|mark| self.get_entry(mark));
        entries.flat_map(|entry| entry.decisions.iter().rev().map(move |it| (entry, it)))
    }

    pub fn get_outline(&self, mark: Mark) -> &Outline {
        &self.get_entry(mark).outline
    }

    /// Returns each set of which a majority must hold the entry before it is committed. A leader counts
    /// by the end of its log, so the old set of a joint change drops out once that end is logged.
    pub fn list_deciding_sets(&self, mark: Mark) -> impl Iterator<Item = SlotSet> + use<> {
        let Outline { voter_slots, joint_change, .. } = *self.get_outline(mark);
        let is_ended = || self.joint_ends.iter().any(|end| self.is_ancestor(mark, *end));
        let joint_change =
            joint_change.filter(|(_, index)| *index == mark.position.index || !is_ended());
        [voter_slots].into_iter().chain(joint_change.map(|(old_slots, _)| old_slots))
    }

    pub fn list_committed_marks(&self) -> impl Iterator<Item = Mark> {
        let entries = self.entries.iter().filter(|(_, entry)| entry.committed_at_ms.is_some());
        entries.map(|(mark, _)| *mark)
    }

    pub fn list_marks_at(&self, index: u64) -> impl Iterator<Item = Mark> {
        self.marks_by_index.get(&index).into_iter().flatten().copied()
    }

    /// Returns the decision that gave `leaf` to the request, in the history that ends at `last`.
    pub fn find_binding(&self, request_id: &str, leaf: u64, last: Mark) -> Option<Binding> {
        let bindings = self.bindings.get(&(request_id.into(), leaf))?;
        bindings.iter().copied().find(|binding| self.is_ancestor(binding.mark, last))
    }

    /// Returns whether `ancestor` is `descendant` or precedes it on its branch.
    pub fn is_ancestor(&self, ancestor: Mark, descendant: Mark) -> bool {
        let branch = self.get_entry(ancestor).branch;
        let mut ends = std::iter::successors(Some(descendant), |end| {
            self.branches[self.get_entry(*end).branch].0
        });
        ends.any(|end| {
            self.get_entry(end).branch == branch && ancestor.position.index <= end.position.index
        })
    }

    fn list_marks_backward(&self, last: Mark) -> impl Iterator<Item = Mark> {
        std::iter::successors(Some(last), |mark| self.get_entry(*mark).parent)
    }

    fn record_decision(&mut self, mark: Mark, decision: &Decision, outline: &mut Outline) {
        match decision {
            Decision::StartEpoch(start) => {
                outline.cold_start_count += u32::from(mark.position.index > 0);
                if let EpochCause::Restored(_) = start.cause {
                    (outline.last_restore, outline.is_sealed, outline.sessions) =
                        (Some(start.epoch), false, Arc::default());
                }
            }
            Decision::OpenSession { session_id, .. }
                if !outline.sessions.contains_key(session_id) =>
            {
                outline.session_count += 1;
                Arc::make_mut(&mut outline.sessions).insert(*session_id, outline.session_count);
            }
            Decision::CloseSession { session_id } => {
                _ = Arc::make_mut(&mut outline.sessions).remove(session_id)
            }
            Decision::Sign(batch) => {
                let is_token_current = outline
                    .sessions
                    .values()
                    .any(|counter| *counter == batch.fencing_token.counter);
                for item in &batch.items {
                    if let Some(leaf) = item.verdict.get_new_leaf() {
                        let bindings =
                            self.bindings.entry((item.request_id.to_string(), leaf)).or_default();
                        bindings.push(Binding { mark, is_token_current });
                    }
                }
            }
            Decision::Change(change) => {
                if let AdminEvent::CreateKey(key) | AdminEvent::ImportKey { key, .. } =
                    &change.event
                {
                    Arc::make_mut(&mut outline.public_keys).push(key.public_key.clone());
                }
            }
            Decision::Seal { .. } => outline.is_sealed = true,
            _ => {}
        }
    }
}
