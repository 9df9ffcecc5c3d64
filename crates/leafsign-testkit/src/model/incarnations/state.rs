//! The state and the transitions of the `incarnations` model.

use stateright::Property;

use super::{Action, Config, IncarnationsModel, Mutant, Writer};
use crate::model::log::{Ballot, Head, Log, Payload};
use crate::model::{LOWER_LEAVES, Protocol, is_majority, list_bits};

const MAX_SLOT_COUNT: usize = 5;
const MAX_BALLOT: usize = 2;

type BySlot<T> = [T; MAX_SLOT_COUNT];

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    slots: BySlot<SlotState>,
    /// In the order of their creation. The first is the empty log, whose ballot 0 has a leader.
    entries: Vec<Entry>,
    /// For each ballot from 1 on.
    elections: [Election; MAX_BALLOT],
    rollback: Rollback,
    restart_count: u8,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct SlotState {
    head: Head,
    /// The condition of the process's next compare-and-swap.
    known_head: Head,
    incarnation: u8,
    is_confirmed: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Entry {
    log: Log,
    /// The latest incarnations that `log` holds.
    incarnations: BySlot<u8>,
    /// Cleared by the commit.
    acknowledgements: BySlot<Option<Sender>>,
    is_committed: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Election {
    /// Cleared by the win.
    votes: BySlot<Option<Vote>>,
    is_won: bool,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct Vote {
    sender: Sender,
    mark: Log,
    /// 0 unless `sender` is confirmed.
    incarnation: u8,
}

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
enum Sender {
    Proxy,
    Unconfirmed,
    Confirmed,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
enum Rollback {
    #[default]
    NoSnapshot,
    /// Has the slots of store 0.
    Pending(Vec<SlotState>),
    Done,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(_: &IncarnationsModel) -> Self {
        Self {
            slots: [SlotState { is_confirmed: true, ..SlotState::default() }; MAX_SLOT_COUNT],
            entries: vec![Entry { is_committed: true, ..Entry::default() }],
            ..Self::default()
        }
    }

    fn list_actions(&self, model: &IncarnationsModel, actions: &mut Vec<Action>) {
        let config = model.config;
        match self.rollback {
            Rollback::NoSnapshot => actions.push(Action::TakeSnapshot),
            Rollback::Pending(_) => {
                // A process that keeps running notices the rollback, unless only proxy writes are lost.
                let all_slots = get_rolled_back_slots(config);
                let subsets = list_subsets(all_slots)
                    .filter(|slots| config.has_proxy_writes || *slots == all_slots);
                actions.extend(subsets.map(|restarted_slots| Action::RollBack { restarted_slots }));
            }
            Rollback::Done => {}
        }
        for slot in 0..config.head_stores.len() {
            self.list_slot_actions(model, slot, actions);
        }
        if self.can_append(config) {
            self.entries.iter().for_each(|entry| self.list_appends(model, entry, actions));
        }
    }

    fn apply_action(&mut self, model: &IncarnationsModel, action: Action) {
        match action {
            Action::TakeSnapshot => self.take_snapshot(model),
            Action::RollBack { restarted_slots } => self.roll_back(model, restarted_slots),
            Action::Restart { slot } => {
                self.restart_count += 1;
                self.slots[slot].adopt_head();
            }
            Action::Confirm { slot } => self.slots[slot].is_confirmed = true,
            Action::Vote { slot, ballot, writer } => self.cast_vote(model, slot, ballot, writer),
            Action::Acknowledge { slot, mark, writer } => {
                self.acknowledge_mark(model, slot, mark, writer)
            }
            Action::Append { log, ballot, logged_slots } => {
                self.append_entry(log, ballot, logged_slots, Payload::Binding)
            }
            Action::ChangeVoters { log } => {
                self.append_entry(log, log.get_ballot(), 0, Payload::Change)
            }
        }
        if !self.can_append(model.config) {
            self.elections = Default::default();
        }
    }

    fn list_properties() -> Vec<Property<IncarnationsModel>> {
        vec![
            Property::always(LOWER_LEAVES, |_, state: &Self| {
                let logs = state.entries.iter().filter(|it| it.is_committed).map(|it| it.log);
                logs.is_sorted_by(|earlier, later| later.contains(*earlier))
            }),
            Property::sometimes("a rolled-back slot is confirmed again", |_, state: &Self| {
                let SlotState { incarnation, is_confirmed, .. } = state.slots[0];
                state.rollback == Rollback::Done && incarnation > 0 && is_confirmed
            }),
            Property::sometimes("the last voters commit an entry", |model, state: &Self| {
                let change_count = 2 * model.config.voter_sets.len().saturating_sub(1);
                let mut entries = state.entries[1..].iter();
                entries.any(|entry| entry.is_committed && count_changes(entry.log) == change_count)
            }),
            Property::sometimes("two slots elect and commit after a restart", |_, state: &Self| {
                let [restarted, _, absent, unused, ..] = state.slots;
                let is_confirmed_in_new_ballot = |entry: &Entry| {
                    entry.is_committed && entry.log.get_ballot() > 0 && entry.incarnations[0] > 0
                };
                restarted.is_confirmed
                    && [absent, unused].iter().all(|slot| slot.known_head == Head::default())
                    && state.entries.iter().any(is_confirmed_in_new_ballot)
            }),
        ]
    }
}

impl State {
    fn can_append(&self, config: Config) -> bool {
        self.entries.len() <= config.entry_count
    }

    fn list_slot_actions(&self, model: &IncarnationsModel, slot: usize, actions: &mut Vec<Action>) {
        let (config, SlotState { head, known_head, .. }) = (model.config, self.slots[slot]);
        if self.restart_count < config.restart_count {
            actions.push(Action::Restart { slot });
        }
        if self.can_confirm(model, slot) {
            actions.push(Action::Confirm { slot });
        }
        // A process repeats its last vote and acknowledgement without a write.
        if head != known_head {
            let (Head { vote: ballot, mark }, writer) = (known_head, Writer::Owner);
            actions.extend((ballot > 0).then_some(Action::Vote { slot, ballot, writer }));
            let is_current = mark.get_ballot() == ballot;
            actions.extend(is_current.then_some(Action::Acknowledge { slot, mark, writer }));
        }
        let owner = (head == known_head).then_some(Writer::Owner);
        for writer in owner.into_iter().chain(config.has_proxy_writes.then_some(Writer::Proxy)) {
            if self.can_append(config) {
                let ballots = head.vote.max(1)..=config.max_ballot;
                actions.extend(ballots.map(|ballot| Action::Vote { slot, ballot, writer }));
            }
            let marks = self.entries[1..].iter().map(|entry| entry.log);
            let marks =
                marks.filter(|mark| mark.get_ballot() >= head.vote && mark.covers_mark(head.mark));
            actions.extend(marks.map(|mark| Action::Acknowledge { slot, mark, writer }));
        }
    }

    fn can_confirm(&self, model: &IncarnationsModel, slot: usize) -> bool {
        let SlotState { known_head, incarnation, is_confirmed, .. } = self.slots[slot];
        !is_confirmed
            && self.entries.iter().any(|entry| {
                entry.incarnations[slot] == incarnation
                    && (entry.is_committed || model.has_mutant(Mutant::ConfirmsBeforeCommit))
                    && (known_head.mark.contains(entry.log)
                        || model.has_mutant(Mutant::ConfirmsBeforeMark))
            })
    }

    fn list_appends(&self, model: &IncarnationsModel, last: &Entry, actions: &mut Vec<Action>) {
        let log = last.log;
        // A leader continues its log in only one way.
        let is_continued = self.entries.iter().any(|entry| {
            entry.log != log
                && entry.log.contains(log)
                && entry.log.get_ballot() == log.get_ballot()
        });
        if !is_continued && self.can_change_voters(model, log) {
            actions.push(Action::ChangeVoters { log });
        }
        let won_ballots = (log.get_ballot() + 1..=model.config.max_ballot)
            .filter(|ballot| self.is_elected(model, last, *ballot));
        let unlogged_slots = (0..MAX_SLOT_COUNT)
            .filter(|slot| last.incarnations[*slot] < self.slots[*slot].incarnation)
            .fold(0, |bits, slot| bits | 1 << slot);
        for ballot in won_ballots.chain((!is_continued).then_some(log.get_ballot())) {
            let subsets = list_subsets(unlogged_slots);
            actions.extend(subsets.map(|logged_slots| Action::Append {
                log,
                ballot,
                logged_slots,
            }));
        }
    }

    /// The leader has committed an entry of its own, and the latest membership.
    fn can_change_voters(&self, model: &IncarnationsModel, log: Log) -> bool {
        let is_settled = |entry: &Entry| {
            entry.is_committed
                && log.contains(entry.log)
                && entry.log.get_ballot() == log.get_ballot()
                && (count_changes(entry.log) == count_changes(log)
                    || model.has_mutant(Mutant::ChangesBeforeCommit))
        };
        count_changes(log) / 2 + 1 < model.config.voter_sets.len()
            && self.entries.iter().any(is_settled)
    }

    fn is_elected(&self, model: &IncarnationsModel, last: &Entry, ballot: Ballot) -> bool {
        let election = &self.elections[usize::from(ballot) - 1];
        let mut senders: BySlot<_> = std::array::from_fn(|slot| {
            let vote = election.votes[slot].filter(|vote| last.log.covers_mark(vote.mark))?;
            let is_superseded = last.incarnations[slot] > vote.incarnation
                && !model.has_mutant(Mutant::IgnoresLaterIncarnation);
            Some(if is_superseded { vote.sender.min(Sender::Unconfirmed) } else { vote.sender })
        });
        let has_majority = has_majority(model, last.log, &senders);
        if has_majority && model.has_mutant(Mutant::CountsReadAsVote) {
            for (sender, SlotState { head, .. }) in senders.iter_mut().zip(self.slots) {
                let would_vote = head.vote <= ballot && last.log.covers_mark(head.mark);
                *sender = sender.or(would_vote.then_some(Sender::Proxy));
            }
        }
        has_quorum(model, last.log, &senders)
            || (has_majority && model.has_mutant(Mutant::CountsUnconfirmedVotes))
    }

    fn take_snapshot(&mut self, model: &IncarnationsModel) {
        let copy_slot = |slot: usize| match model.has_mutant(Mutant::RevertsMemoryWithStore) {
            true => self.slots[slot],
            false => SlotState { head: self.slots[slot].head, ..SlotState::default() },
        };
        let slots = list_bits(get_rolled_back_slots(model.config));
        self.rollback = Rollback::Pending(slots.map(copy_slot).collect());
    }

    fn roll_back(&mut self, model: &IncarnationsModel, restarted_slots: u8) {
        let Rollback::Pending(copies) = std::mem::replace(&mut self.rollback, Rollback::Done)
        else {
            unreachable!("a rollback follows a snapshot")
        };
        for (slot, copy) in list_bits(get_rolled_back_slots(model.config)).zip(copies) {
            self.slots[slot].head = copy.head;
            if model.has_mutant(Mutant::RevertsMemoryWithStore) {
                self.slots[slot] = copy;
            } else if restarted_slots >> slot & 1 != 0 {
                self.slots[slot].adopt_head();
            }
        }
        // A candidate that has forgotten its ballot can win it again.
        self.elections.iter_mut().for_each(|election| election.is_won = false);
    }

    fn cast_vote(
        &mut self,
        model: &IncarnationsModel,
        slot: usize,
        ballot: Ballot,
        writer: Writer,
    ) {
        let SlotState { head, known_head, incarnation, .. } = self.slots[slot];
        let mark = if writer == Writer::Owner { known_head.mark } else { head.mark };
        let sender = self.slots[slot].write_head(model, Head { vote: ballot, mark }, writer);
        let incarnation = if sender == Sender::Confirmed { incarnation } else { 0 };
        let election = &mut self.elections[usize::from(ballot) - 1];
        if !election.is_won {
            election.votes[slot] = Some(Vote { sender, mark, incarnation });
        }
    }

    fn acknowledge_mark(
        &mut self,
        model: &IncarnationsModel,
        slot: usize,
        mark: Log,
        writer: Writer,
    ) {
        let vote = mark.get_ballot();
        let sender = self.slots[slot].write_head(model, Head { vote, mark }, writer);
        let logs = Vec::from_iter(self.entries.iter().map(|entry| entry.log));
        for entry in &mut self.entries {
            if entry.is_committed || entry.log.get_ballot() != vote || !mark.contains(entry.log) {
                continue;
            }
            let senders = &mut entry.acknowledgements;
            senders[slot] = senders[slot].max(Some(sender));
            // A replica counts the voters of its log's end, which can be any later entry of the ballot.
            let mut ends =
                logs.iter().filter(|end| end.get_ballot() == vote && end.contains(entry.log));
            if ends.any(|end| {
                has_quorum(model, *end, senders)
                    || (has_majority(model, *end, senders)
                        && model.has_mutant(Mutant::CountsUnconfirmedAcknowledgements))
            }) {
                (entry.is_committed, entry.acknowledgements) = (true, Default::default());
            }
        }
    }

    fn append_entry(
        &mut self,
        log: Log,
        ballot: Ballot,
        logged_slots: u8,
        create_payload: fn(u8) -> Payload,
    ) {
        let last = self.entries.iter().find(|entry| entry.log == log).expect("the log was created");
        let mut incarnations = last.incarnations;
        list_bits(logged_slots).for_each(|slot| incarnations[slot] = self.slots[slot].incarnation);
        if ballot > log.get_ballot() {
            self.elections[usize::from(ballot) - 1] =
                Election { is_won: true, ..Election::default() };
        }
        let log = log.append_entry(ballot, create_payload(self.entries.len() as u8));
        self.entries.push(Entry { log, incarnations, ..Entry::default() });
    }
}

impl SlotState {
    fn adopt_head(&mut self) {
        (self.known_head, self.is_confirmed) = (self.head, false);
        self.incarnation += 1;
    }

    fn write_head(&mut self, model: &IncarnationsModel, head: Head, writer: Writer) -> Sender {
        if writer == Writer::Proxy || self.head == self.known_head {
            self.head = head;
        }
        match writer {
            Writer::Proxy if model.has_mutant(Mutant::ConfirmsProxyWrite) => Sender::Confirmed,
            Writer::Proxy => Sender::Proxy,
            Writer::Owner => {
                self.known_head = head;
                if self.is_confirmed { Sender::Confirmed } else { Sender::Unconfirmed }
            }
        }
    }
}

fn count_changes(log: Log) -> usize {
    log.list_payloads().filter(|payload| matches!(payload, Payload::Change(_))).count()
}

/// Returns the old and the new voters of `log`'s membership, which differ only in a joint one.
fn get_voter_sets(model: &IncarnationsModel, log: Log) -> [u8; 2] {
    let (Config { head_stores, voter_sets, .. }, change_count) = (model.config, count_changes(log));
    let get_voters = |index| *voter_sets.get(index).unwrap_or(&((1 << head_stores.len()) - 1));
    match [change_count / 2, change_count.div_ceil(2)].map(get_voters) {
        [_, new] if model.has_mutant(Mutant::IgnoresOldVoters) => [new; 2],
        [old, _] if model.has_mutant(Mutant::IgnoresNewVoters) => [old; 2],
        sets => sets,
    }
}

fn has_majority(model: &IncarnationsModel, log: Log, senders: &BySlot<Option<Sender>>) -> bool {
    get_voter_sets(model, log).into_iter().all(|voters| {
        let counted = list_bits(voters).filter(|slot| senders[*slot].is_some());
        is_majority(counted.count(), voters.count_ones() as usize)
    })
}

fn has_quorum(model: &IncarnationsModel, log: Log, senders: &BySlot<Option<Sender>>) -> bool {
    match get_voter_sets(model, log) {
        [old, new] if old != new && model.has_mutant(Mutant::CountsUnconfirmedJointVoters) => {
            has_majority(model, log, senders)
        }
        sets => sets.into_iter().all(|voters| is_quorum_of_set(model, voters, senders)),
    }
}

/// H10. The ledger also requires a majority without the proxy writes, which only adds durability.
fn is_quorum_of_set(
    model: &IncarnationsModel,
    voters: u8,
    senders: &BySlot<Option<Sender>>,
) -> bool {
    let (stores, slots) = (model.config.head_stores, list_bits(voters));
    let voter_count = voters.count_ones() as usize;
    let survives_rollback_of = |suspect_slot: usize| {
        let is_rolled_back = |slot: usize| match model.has_mutant(Mutant::IgnoresSharedStores) {
            true => slot == suspect_slot,
            false => stores[slot] == stores[suspect_slot],
        };
        let remaining = slots.clone().filter(|slot| {
            senders[*slot].is_some_and(|it| it == Sender::Confirmed || !is_rolled_back(*slot))
        });
        is_majority(remaining.count(), voter_count)
    };
    let own_count = slots.clone().filter(|slot| senders[*slot] > Some(Sender::Proxy)).count();
    let store_bits = slots.clone().fold(0u8, |bits, slot| bits | 1 << stores[slot]);
    // Two majorities of an even count share two voters, of which one store holds at most one.
    let shares_two_stores =
        voter_count.is_multiple_of(2) && store_bits.count_ones() == voters.count_ones();
    own_count == voter_count
        || (shares_two_stores && is_majority(own_count, voter_count))
        || slots.clone().all(survives_rollback_of)
}

/// Returns the slots of store 0, as a bit set.
fn get_rolled_back_slots(config: Config) -> u8 {
    config.head_stores.iter().rfold(0, |bits, store| bits << 1 | u8::from(*store == 0))
}

fn list_subsets(bits: u8) -> impl Iterator<Item = u8> {
    (0..=bits).filter(move |subset| subset & !bits == 0)
}
