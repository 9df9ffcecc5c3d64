//! A design that the ledger does not implement yet: the stores change only by joint majorities, and each
//! has an identity. See journal/store-changes.md.
//!
//! One history raises one ceiling, at any time. Every history keeps running after the next one's
//! restore, so nothing depends on the heads. Each step is one compare-and-swap.

use stateright::Property;

use super::{LOWER_LEAVES, Model, Protocol, is_majority, list_bits};

const STORE_COUNT: usize = 4;

pub type StoreChangesModel = Model<State>;

/// A bit set. The first enrolment of store N has bit N, and its second has bit N + [`STORE_COUNT`].
type StoreIds = u8;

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
    /// The acknowledgements of one membership count for the next.
    KeepsAcknowledgements,
    /// A restore needs only a majority of the old stores of a joint membership.
    ClaimsOnlyOldStores,
    /// A restore keeps the first membership that it reads.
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
    Claim {
        store: usize,
    },
    FinishRestore,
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
    /// The epoch and a counter. That of a store which is only enrolled is the lowest.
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
    has_ceiling: bool,
    acknowledged_ids: StoreIds,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &StoreChangesModel) -> Self {
        let ids = model.config.first_stores;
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
            if history.is_accepted || model.has_mutant(Mutant::ChangesBeforeAcceptance) {
                match history.membership.old_ids == history.membership.new_ids {
                    true => actions.extend(
                        self.find_destination(model).map(|_| Action::StartChange { epoch }),
                    ),
                    false => actions.push(Action::FinishChange { epoch }),
                }
            }
        }
        let may_restore = self.histories.len() <= config.restore_count;
        let destination = config.destinations.get(self.change_count).copied().unwrap_or(0);
        for store in 0..STORE_COUNT {
            let is_member = self.find_record(model, store).is_some();
            actions.extend((is_member && may_restore).then_some(Action::Claim { store }));
            actions.extend(
                (!is_member && destination >> store & 1 != 0).then_some(Action::Enrol { store }),
            );
            if config.has_loss && !self.is_store_lost {
                let sources = (0..STORE_COUNT).filter(|source| *source != store).map(Some);
                actions.extend(sources.chain([None]).map(|source| Action::Lose { store, source }));
            }
        }
        let History { mut membership, acknowledged_ids, .. } = self.restore;
        if model.has_mutant(Mutant::ClaimsOnlyOldStores) {
            membership.new_ids = membership.old_ids;
        }
        actions.extend(membership.has_quorum(acknowledged_ids).then_some(Action::FinishRestore));
    }

    fn apply_action(&mut self, model: &StoreChangesModel, action: Action) {
        match action {
            Action::RaiseCeiling { epoch } => {
                self.raise = Some((epoch, false));
                let history = &mut self.histories[epoch];
                (history.has_ceiling, history.acknowledged_ids) = (true, 0);
            }
            Action::Write { epoch, store } => self.write_record(epoch, store),
            Action::Enrol { store } => {
                let is_new_id = self.enrolled_ids >> store & 1 != 0
                    && !model.has_mutant(Mutant::OmitsNonceFromId);
                let id_index = store + usize::from(is_new_id) * STORE_COUNT;
                self.enrolled_ids |= 1 << id_index;
                self.records[store] = Some(Record { id_index, ..Record::default() });
            }
            Action::StartChange { epoch } => {
                let new_ids = self.find_destination(model).expect("the destination is enrolled");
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
            Action::Claim { store } => self.claim_record(model, store),
            Action::FinishRestore => {
                let mut history = std::mem::take(&mut self.restore);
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

    /// Returns the IDs after the next change, once all its stores are enrolled.
    fn find_destination(&self, model: &StoreChangesModel) -> Option<StoreIds> {
        let mut stores = list_bits(*model.config.destinations.get(self.change_count)?);
        stores.try_fold(0, |ids, store| Some(ids | 1 << self.find_record(model, store)?.id_index))
    }

    fn can_write(&self, model: &StoreChangesModel, epoch: usize, store: usize) -> bool {
        let Membership { old_ids, new_ids, .. } = self.histories[epoch].membership;
        self.find_record(model, store).is_some_and(|record| {
            (old_ids | new_ids) >> record.id_index & 1 != 0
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

    fn claim_record(&mut self, model: &StoreChangesModel, store: usize) {
        let (restore, record) = (&mut self.restore, &mut self.records[store]);
        let record = record.as_mut().expect("only a member is claimed");
        record.owner = self.histories.len();
        restore.acknowledged_ids |= 1 << record.id_index;
        restore.has_ceiling |= record.has_ceiling;
        if restore.membership == Membership::default()
            || !model.has_mutant(Mutant::KeepsFirstMembership)
        {
            restore.membership = restore.membership.max(record.membership);
        }
    }
}

impl Membership {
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
        self.is_accepted = false;
        if !model.has_mutant(Mutant::KeepsAcknowledgements) {
            self.acknowledged_ids = 0;
        }
    }
}
