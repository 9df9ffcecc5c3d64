//! The stores change only by joint majorities, and each has an identity (S9, S11 to S13). See
//! journal/store-changes.md.
//!
//! One history raises one ceiling, at any time. Every history keeps running after the next one's
//! restore, so nothing depends on the heads. Each step is one compare-and-swap.
//!
//! A history may write a record again, and may delay [`Action::FinishChange`], at any time. So the traces
//! include those of a leader that first confirms that the destination still accepts writes.

use stateright::Property;

use super::{LOWER_LEAVES, Model, Protocol, is_majority, list_bits};

const STORE_COUNT: usize = 4;

pub type StoreChangesModel = Model<State>;

/// A bit set. The first enrolment of store N has bit N, its second has bit N + [`STORE_COUNT`], and so on.
type StoreIds = u16;

/// Bounds for one trace. Each set of stores is a bit set of their indexes.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub first_stores: u8,
    /// The stores after each change, in order. A refill names the same ones again.
    pub destinations: &'static [u8],
    pub restore_count: usize,
    /// Whether one store can be emptied, or replaced by the copy of another.
    pub has_loss: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// A change goes to the new stores without a joint membership.
    SkipsJointMembership,
    /// A step of a change does not wait until this history's previous membership is accepted.
    ChangesBeforeAcceptance,
    /// A restore takes the membership that it has adopted as accepted.
    TrustsAdoptedMembership,
    /// A history replaces the destination of a change that its restore has adopted.
    ReplacesAdoptedDestination,
    /// The acknowledgements of one membership count for the next.
    KeepsAcknowledgements,
    /// A restore needs only a majority of the old stores of a joint membership.
    ClaimsOnlyOldStores,
    /// A restore claims a record that has a later membership than the one that it has read.
    KeepsFirstMembership,
    /// A history writes a record that a later one has claimed.
    IgnoresOwner,
    /// A store has the same ID after it was emptied and enrolled again.
    OmitsNonceFromId,
    /// The copy of a store has the ID of its original.
    OmitsUrlFromId,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    RaiseCeiling {
        epoch: usize,
    },
    Write {
        epoch: usize,
        store: usize,
    },
    Enrol {
        epoch: usize,
        store: usize,
    },
    StartChange {
        epoch: usize,
    },
    FinishChange {
        epoch: usize,
    },
    /// The store is emptied, and then gets the record of `source`.
    Lose {
        store: usize,
        source: Option<usize>,
    },
    /// The restore adopts the record's membership, even if the store is no member.
    Read {
        store: usize,
    },
    Claim {
        store: usize,
    },
    /// With `is_reversed`, the old stores of a joint membership become its destination.
    FinishRestore {
        is_reversed: bool,
    },
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    records: [Option<Record>; STORE_COUNT],
    enrolled_ids: StoreIds,
    /// By epoch.
    histories: Vec<History>,
    /// The claims of the next epoch. Its `acknowledged_ids` are the claimed stores.
    restore: History,
    change_count: usize,
    is_store_lost: bool,
    /// The epoch that has raised the ceiling, and whether it has signed below it.
    raise: Option<(usize, bool)>,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
struct Membership {
    /// The epoch and a counter.
    revision: (usize, u8),
    /// They are equal except during a change.
    old_ids: StoreIds,
    new_ids: StoreIds,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Record {
    id_index: usize,
    owner: usize,
    membership: Membership,
    has_ceiling: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct History {
    membership: Membership,
    is_accepted: bool,
    /// Whether the membership is joint, and its old stores were accepted alone in this epoch.
    is_revocable: bool,
    has_ceiling: bool,
    acknowledged_ids: StoreIds,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &StoreChangesModel) -> Self {
        let ids = StoreIds::from(model.config.first_stores);
        let membership = Membership { revision: (0, 1), old_ids: ids, new_ids: ids };
        let create_record = |id_index: usize| {
            (ids >> id_index & 1 != 0).then_some(Record {
                id_index,
                membership,
                ..Record::default()
            })
        };
        Self {
            records: std::array::from_fn(create_record),
            enrolled_ids: ids,
            histories: vec![History { membership, is_accepted: true, ..History::default() }],
            ..Self::default()
        }
    }

    fn list_actions(&self, model: &StoreChangesModel, actions: &mut Vec<Action>) {
        let config = model.config;
        for (epoch, history) in self.histories.iter().enumerate() {
            actions.extend(self.raise.is_none().then_some(Action::RaiseCeiling { epoch }));
            let stores = (0..STORE_COUNT).filter(|store| self.can_write(model, epoch, *store));
            actions.extend(stores.map(|store| Action::Write { epoch, store }));
            let is_joint = history.membership.old_ids != history.membership.new_ids;
            let may_step = history.is_accepted || model.has_mutant(Mutant::ChangesBeforeAcceptance);
            actions.extend((is_joint && may_step).then_some(Action::FinishChange { epoch }));
            let may_start = match is_joint {
                true => {
                    history.is_revocable || model.has_mutant(Mutant::ReplacesAdoptedDestination)
                }
                false => may_step,
            };
            if may_start {
                let destination = config.destinations.get(self.change_count).copied().unwrap_or(0);
                let stores = list_bits(destination).filter(|it| self.can_enrol(model, epoch, *it));
                actions.extend(stores.map(|store| Action::Enrol { epoch, store }));
                actions.extend(
                    self.find_destination(model, epoch).map(|_| Action::StartChange { epoch }),
                );
            }
        }
        let (may_restore, adopted) =
            (self.histories.len() <= config.restore_count, self.restore.membership);
        for store in 0..STORE_COUNT {
            if let Some(record) = self.find_record(model, store).filter(|_| may_restore) {
                let is_later = record.membership > adopted;
                actions.extend(is_later.then_some(Action::Read { store }));
                let may_claim = !is_later || model.has_mutant(Mutant::KeepsFirstMembership);
                actions.extend(
                    (may_claim && adopted.contains(&record)).then_some(Action::Claim { store }),
                );
            }
            if config.has_loss && !self.is_store_lost {
                let sources = (0..STORE_COUNT).filter(|source| *source != store).map(Some);
                actions.extend(sources.chain([None]).map(|source| Action::Lose { store, source }));
            }
        }
        let History { mut membership, acknowledged_ids, .. } = self.restore;
        if model.has_mutant(Mutant::ClaimsOnlyOldStores) {
            membership.new_ids = membership.old_ids;
        }
        if membership.has_quorum(acknowledged_ids) {
            actions.extend([false, true].map(|is_reversed| Action::FinishRestore { is_reversed }));
        }
    }

    fn apply_action(&mut self, model: &StoreChangesModel, action: Action) {
        match action {
            Action::RaiseCeiling { epoch } => {
                self.raise = Some((epoch, false));
                let history = &mut self.histories[epoch];
                (history.has_ceiling, history.acknowledged_ids) = (true, 0);
            }
            Action::Write { epoch, store } => self.write_record(epoch, store),
            Action::Enrol { epoch, store } => {
                let id_index =
                    self.find_unused_id(model, store).expect("the store can be enrolled");
                self.enrolled_ids |= 1 << id_index;
                let membership = self.histories[epoch].membership;
                self.records[store] =
                    Some(Record { id_index, owner: epoch, membership, has_ceiling: false });
            }
            Action::StartChange { epoch } => {
                let new_ids =
                    self.find_destination(model, epoch).expect("the destination is enrolled");
                self.change_count += 1;
                let is_forced = model.has_mutant(Mutant::SkipsJointMembership);
                let old_ids =
                    if is_forced { new_ids } else { self.histories[epoch].membership.old_ids };
                self.histories[epoch].log_membership(model, old_ids, new_ids);
            }
            Action::FinishChange { epoch } => {
                let new_ids = self.histories[epoch].membership.new_ids;
                self.histories[epoch].log_membership(model, new_ids, new_ids);
            }
            Action::Lose { store, source } => {
                self.is_store_lost = true;
                self.records[store] = source.and_then(|source| self.records[source]);
            }
            Action::Claim { store } => self.claim_record(store),
            Action::Read { store } => {
                self.restore.membership = self.records[store].expect("it has a record").membership;
            }
            Action::FinishRestore { is_reversed } => {
                let mut history = std::mem::take(&mut self.restore);
                if is_reversed {
                    std::mem::swap(
                        &mut history.membership.old_ids,
                        &mut history.membership.new_ids,
                    );
                }
                (history.membership.revision, history.acknowledged_ids) =
                    ((self.histories.len(), 0), 0);
                history.is_accepted = model.has_mutant(Mutant::TrustsAdoptedMembership);
                self.histories.push(history);
            }
        }
    }

    fn list_properties() -> Vec<Property<StoreChangesModel>> {
        vec![
            Property::always(LOWER_LEAVES, |_, state: &Self| match state.raise {
                Some((epoch, true)) => state.histories[epoch..].iter().all(|it| it.has_ceiling),
                _ => true,
            }),
            Property::sometimes("a restore finishes a change", |_, state: &Self| {
                let [first, restored] = state.histories[..] else { return false };
                first.membership.old_ids != first.membership.new_ids
                    && restored.is_accepted
                    && restored.membership.old_ids == first.membership.new_ids
            }),
            Property::sometimes("an emptied store is a member again", |_, state: &Self| {
                let History { membership, is_accepted, .. } = state.histories[0];
                is_accepted && membership.old_ids >> STORE_COUNT != 0
            }),
        ]
    }
}

impl State {
    /// Returns the record of `store`, unless it is missing or the copy of another store's.
    fn find_record(&self, model: &StoreChangesModel, store: usize) -> Option<Record> {
        self.records[store].filter(|record| {
            record.id_index % STORE_COUNT == store || model.has_mutant(Mutant::OmitsUrlFromId)
        })
    }

    /// Returns the record of `store` if it is a member for `epoch`, or is enrolled at its present revision.
    fn find_enrolled_record(
        &self,
        model: &StoreChangesModel,
        epoch: usize,
        store: usize,
    ) -> Option<Record> {
        let membership = self.histories[epoch].membership;
        self.find_record(model, store)
            .filter(|it| membership.contains(it) || it.membership == membership)
    }

    fn find_unused_id(&self, model: &StoreChangesModel, store: usize) -> Option<usize> {
        let mut id_indexes = (store..StoreIds::BITS as usize).step_by(STORE_COUNT);
        id_indexes.find(|it| {
            self.enrolled_ids >> it & 1 == 0 || model.has_mutant(Mutant::OmitsNonceFromId)
        })
    }

    fn can_enrol(&self, model: &StoreChangesModel, epoch: usize, store: usize) -> bool {
        let is_earlier =
            |it: Record| it.owner <= epoch && it.membership < self.histories[epoch].membership;
        self.find_enrolled_record(model, epoch, store).is_none()
            && self.find_record(model, store).is_none_or(is_earlier)
            && self.find_unused_id(model, store).is_some()
    }

    /// Returns the IDs after the next change, once all its stores are enrolled.
    fn find_destination(&self, model: &StoreChangesModel, epoch: usize) -> Option<StoreIds> {
        let mut stores = list_bits(*model.config.destinations.get(self.change_count)?);
        stores.try_fold(0, |ids, store| {
            Some(ids | 1 << self.find_enrolled_record(model, epoch, store)?.id_index)
        })
    }

    fn can_write(&self, model: &StoreChangesModel, epoch: usize, store: usize) -> bool {
        self.find_record(model, store).is_some_and(|record| {
            self.histories[epoch].membership.contains(&record)
                && (record.owner <= epoch || model.has_mutant(Mutant::IgnoresOwner))
        })
    }

    fn write_record(&mut self, epoch: usize, store: usize) {
        let (history, record) = (&mut self.histories[epoch], &mut self.records[store]);
        let record = record.as_mut().expect("only a member is written");
        (record.owner, record.membership) = (epoch, history.membership);
        record.has_ceiling |= history.has_ceiling;
        history.acknowledged_ids |= 1 << record.id_index;
        if history.membership.has_quorum(history.acknowledged_ids) {
            history.is_accepted = true;
            self.raise =
                self.raise.map(|(raiser, has_signed)| (raiser, has_signed || raiser == epoch));
        }
    }

    fn claim_record(&mut self, store: usize) {
        let (restore, record) = (&mut self.restore, &mut self.records[store]);
        let record = record.as_mut().expect("only a member is claimed");
        (record.owner, record.membership) = (self.histories.len(), restore.membership);
        restore.acknowledged_ids |= 1 << record.id_index;
        restore.has_ceiling |= record.has_ceiling;
    }
}

impl Membership {
    fn contains(&self, record: &Record) -> bool {
        (self.old_ids | self.new_ids) >> record.id_index & 1 != 0
    }

    fn has_quorum(&self, ids: StoreIds) -> bool {
        [self.old_ids, self.new_ids].into_iter().all(|members| {
            is_majority((members & ids).count_ones() as usize, members.count_ones() as usize)
        })
    }
}

impl History {
    fn log_membership(&mut self, model: &StoreChangesModel, old_ids: StoreIds, new_ids: StoreIds) {
        let (epoch, counter) = self.membership.revision;
        self.membership = Membership { revision: (epoch, counter + 1), old_ids, new_ids };
        (self.is_accepted, self.is_revocable) = (false, old_ids != new_ids);
        if !model.has_mutant(Mutant::KeepsAcknowledgements) {
            self.acknowledged_ids = 0;
        }
    }
}
