//! The rolling switch from reads of the record (release 0.2.0) to heads.
//!
//! A cluster may be cloned at any step, and a replica may revert to the old release. Before the
//! switch, a history that never reached the stores can still reuse a leaf, so the invariant covers
//! the signatures that either protocol protects. There is one ballot, and three slots and stores.
//!
//! The switch commits a membership of heads only, raises the record's format on a majority, and
//! then commits the cluster version, which stops the reads.

use stateright::Property;

use super::log::{Log, Payload};
use super::{Model, Protocol, insert_sorted, is_majority};

pub const PROTECTED_LEAVES: &str =
    "P1: no leaf signs again after a stored mark covers it, or a reply without reads used it";

const SLOT_COUNT: usize = 3;
const MEMBERSHIP_ENTRY: Payload = Payload::Change(0);

pub type SwitchModel = Model<State>;

/// How often each action can occur in one trace.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Bounds {
    pub bindings: u8,
    pub clones: u8,
    pub reverts: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// The reads stop as soon as the membership is committed.
    StopsReadsAtMembership,
    /// The reads stop once one store has the new format.
    RaisesFormatOnMinority,
    /// The write of the new format replaces a mark that the log lacks.
    RaiseIgnoresMark,
    /// An acknowledgement of the old release counts after the membership.
    CountsAcknowledgementWithoutHead,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    /// The replica restarts on the new release, and uses its head from then on.
    Upgrade {
        cluster: usize,
        slot: usize,
    },
    /// The replica resumes from a snapshot of the old release.
    Revert {
        cluster: usize,
        slot: usize,
    },
    /// Every slot but `absent_slot` acknowledges a new entry.
    Commit {
        cluster: usize,
        payload: Payload,
        absent_slot: usize,
    },
    /// Writes the committed mark, and from the membership on, the new format.
    WriteRecord {
        cluster: usize,
        store: usize,
    },
    /// Answers the request that the last entry binds.
    Reply {
        cluster: usize,
    },
    CloneCluster {
        cluster: usize,
    },
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    clusters: Vec<Cluster>,
    head_marks: [Log; SLOT_COUNT],
    /// Sorted.
    records: [Record; SLOT_COUNT],
    remaining: Bounds,

    // The remaining fields are for the checker only.
    /// Sorted.
    signatures: Vec<Signature>,
    has_reuse: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Cluster {
    log: Log,
    is_upgraded: [bool; SLOT_COUNT],
    has_stopped_reads: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
struct Record {
    mark: Log,
    has_new_format: bool,
}

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
struct Signature {
    binding: Log,
    is_protected: bool,
}

impl Protocol for State {
    type Config = Bounds;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &SwitchModel) -> Self {
        Self { clusters: vec![Cluster::default()], remaining: model.config, ..Self::default() }
    }

    fn list_actions(&self, model: &SwitchModel, actions: &mut Vec<Action>) {
        for (cluster, own) in self.clusters.iter().enumerate() {
            for slot in 0..SLOT_COUNT {
                // Slots are interchangeable, so they are upgraded in order and the last reverts.
                if own.is_upgraded.iter().position(|is_upgraded| !is_upgraded) == Some(slot) {
                    actions.push(Action::Upgrade { cluster, slot });
                } else if slot + 1 == SLOT_COUNT && self.remaining.reverts > 0 {
                    actions.push(Action::Revert { cluster, slot });
                }
                self.list_commits(model, cluster, slot, actions);
            }
            for (store, record) in self.records.iter().enumerate() {
                let is_forced =
                    own.has_head_membership() && model.has_mutant(Mutant::RaiseIgnoresMark);
                if own.accepts_record(*record) || is_forced {
                    actions.push(Action::WriteRecord { cluster, store });
                }
            }
            if matches!(own.log.list_payloads().next_back(), Some(Payload::Binding(_)))
                && (own.has_stopped_reads || self.has_record_majority(|it| own.accepts_record(it)))
            {
                actions.push(Action::Reply { cluster });
            }
            if self.remaining.clones > 0 {
                actions.push(Action::CloneCluster { cluster });
            }
        }
    }

    fn apply_action(&mut self, model: &SwitchModel, action: Action) {
        match action {
            Action::Upgrade { cluster, slot } => self.clusters[cluster].is_upgraded[slot] = true,
            Action::Revert { cluster, slot } => {
                self.remaining.reverts -= 1;
                self.clusters[cluster].is_upgraded[slot] = false;
            }
            Action::Commit { cluster, payload, absent_slot } => {
                self.remaining.bindings -= u8::from(payload != MEMBERSHIP_ENTRY);
                let own = &mut self.clusters[cluster];
                own.log = own.log.append_entry(0, payload);
                own.has_stopped_reads |=
                    own.has_head_membership() && model.has_mutant(Mutant::StopsReadsAtMembership);
                for slot in
                    (0..SLOT_COUNT).filter(|slot| *slot != absent_slot && own.is_upgraded[*slot])
                {
                    self.head_marks[slot] = own.log;
                }
            }
            Action::WriteRecord { cluster, store } => self.write_record(model, cluster, store),
            Action::Reply { cluster } => {
                let Cluster { log, has_stopped_reads, .. } = self.clusters[cluster];
                self.has_reuse |= self.signatures.iter().any(|old| {
                    old.is_protected
                        && old.binding != log
                        && old.binding.get_frontier() == log.get_frontier()
                });
                insert_sorted(
                    &mut self.signatures,
                    Signature { binding: log, is_protected: has_stopped_reads },
                );
            }
            Action::CloneCluster { cluster } => {
                self.remaining.clones -= 1;
                self.clusters.push(self.clusters[cluster]);
            }
        }
        for mut signature in std::mem::take(&mut self.signatures) {
            signature.is_protected |=
                self.has_record_majority(|it| it.mark.contains(signature.binding));
            insert_sorted(&mut self.signatures, signature);
        }
    }

    fn list_properties() -> Vec<Property<SwitchModel>> {
        vec![
            Property::always(PROTECTED_LEAVES, |_, state: &State| !state.has_reuse),
            Property::sometimes(
                "a cluster signs before and after its switch",
                |_, state: &State| {
                    let own = state.clusters[0];
                    own.has_stopped_reads
                        && state.signatures.iter().filter(|it| own.log.contains(it.binding)).count()
                            > 1
                },
            ),
        ]
    }
}

impl State {
    fn list_commits(
        &self,
        model: &SwitchModel,
        cluster: usize,
        absent_slot: usize,
        actions: &mut Vec<Action>,
    ) {
        let own = self.clusters[cluster];
        let can_acknowledge = |slot: usize| {
            if own.is_upgraded[slot] {
                own.log.contains(self.head_marks[slot])
            } else {
                !own.has_head_membership()
                    || model.has_mutant(Mutant::CountsAcknowledgementWithoutHead)
            }
        };
        if !(0..SLOT_COUNT).all(|slot| slot == absent_slot || can_acknowledge(slot)) {
            return;
        }
        if self.remaining.bindings > 0 {
            actions.push(Action::Commit {
                cluster,
                payload: Payload::Binding(cluster as u8),
                absent_slot,
            });
        }
        if !own.has_head_membership() && own.is_upgraded == [true; SLOT_COUNT] {
            actions.push(Action::Commit { cluster, payload: MEMBERSHIP_ENTRY, absent_slot });
        }
    }

    fn write_record(&mut self, model: &SwitchModel, cluster: usize, store: usize) {
        let own = self.clusters[cluster];
        let record = Record { mark: own.log, has_new_format: own.has_head_membership() };
        self.records[store] = record;
        self.records.sort_unstable();
        let is_raised = self.has_record_majority(|it| it.has_new_format && own.accepts_record(it))
            || (record.has_new_format && model.has_mutant(Mutant::RaisesFormatOnMinority));
        self.clusters[cluster].has_stopped_reads |= is_raised;
    }

    fn has_record_majority(&self, is_match: impl Fn(Record) -> bool) -> bool {
        is_majority(self.records.iter().filter(|record| is_match(**record)).count(), SLOT_COUNT)
    }
}

impl Cluster {
    fn has_head_membership(&self) -> bool {
        self.log.list_payloads().any(|payload| payload == MEMBERSHIP_ENTRY)
    }

    /// A record in the new format has a mark at or after the membership, so a history without
    /// that entry refuses it on either release.
    fn accepts_record(&self, record: Record) -> bool {
        self.log.contains(record.mark)
    }
}
