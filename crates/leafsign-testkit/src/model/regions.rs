//! Quorums of an even count of voters, while the stores of one region go back (H10).
//!
//! One leader appends and commits entries, and one candidate of a higher ballot may hold any prefix
//! of them. Every later ballot repeats that step. Each slot has its own store, every message stays
//! deliverable, and the region's stores go back at different times, each to any earlier state.

use stateright::Property;

use super::{COMMITTED_ENTRIES, Model, Protocol, is_majority};

/// The first slots form the region. The others never restart, so their regions do not matter.
const REGION_SLOT_COUNT: usize = 2;
const MAX_ENTRY_COUNT: usize = 3;

pub type RegionsModel = Model<State>;

/// The incarnation of each slot of the region.
type Incarnations = [u8; REGION_SLOT_COUNT];

/// Bounds for one trace.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub voter_count: usize,
    pub entry_count: usize,
    /// Restarts in the region, with or without a rollback of the store.
    pub restart_count: u8,
    /// If set, this many slots go back with their memory and see no clock gap, and no other does.
    pub reverted_slot_count: Option<usize>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// Any majority of an even count is a quorum.
    CountsAnyMajority,
    /// A tie is broken by an acknowledgement of an entry from before the voter's incarnation.
    BreaksTieBeforeIncarnationEntry,
    /// A tie is broken with votes from before the campaign.
    BreaksTieWithUnaskedVotes,
    /// A tie is broken by an incarnation that began after the campaign.
    BreaksTieByLaterIncarnation,
    /// A tie is broken for a log that has grown since the campaign.
    BreaksTieForLaterLog,
    /// An odd count has ties too.
    BreaksTieOfOddCount,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    /// The entry holds the incarnations of the bit set `logged_slots`.
    Append {
        logged_slots: u8,
    },
    Acknowledge {
        slot: usize,
        mark: usize,
    },
    Confirm {
        slot: usize,
    },
    /// The head returns to `mark` and loses its vote, unless `mark` is `None`.
    Restart {
        slot: usize,
        mark: Option<usize>,
    },
    RevertMemory {
        slot: usize,
        mark: usize,
    },
    Campaign {
        log_len: usize,
    },
    Vote {
        slot: usize,
    },
    Elect {
        log_len: usize,
    },
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    slots: Vec<SlotState>,
    /// For each length of the leader's log from 0, the latest incarnations that it holds.
    logs: Vec<Incarnations>,
    commit_count: usize,
    campaign: Option<Campaign>,
    elected_log_len: Option<usize>,
    restart_count: u8,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
struct SlotState {
    /// The head: how many entries it has acknowledged, and whether it holds the higher ballot.
    mark: usize,
    has_voted: bool,
    incarnation: u8,
    is_unconfirmed: bool,
    is_reverted: bool,
    /// What it has sent. Those of an entry are cleared by its commit.
    acknowledgements: [Option<Sender>; MAX_ENTRY_COUNT],
    vote: Option<Vote>,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct Campaign {
    log_len: usize,
    incarnations: Incarnations,
}

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
struct Vote {
    mark: usize,
    incarnation: u8,
    is_unconfirmed: bool,
    answers_campaign: bool,
}

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
enum Sender {
    Unconfirmed,
    /// Unconfirmed, but every message of the quorum is newer than its incarnation.
    Current,
    Confirmed,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &RegionsModel) -> Self {
        Self {
            slots: vec![SlotState::default(); model.config.voter_count],
            logs: vec![Incarnations::default()],
            ..Self::default()
        }
    }

    fn list_actions(&self, model: &RegionsModel, actions: &mut Vec<Action>) {
        if self.logs.len() <= model.config.entry_count {
            let subsets = 0..1 << REGION_SLOT_COUNT;
            actions.extend(subsets.map(|logged_slots| Action::Append { logged_slots }));
        }
        for log_len in (0..self.logs.len()).filter(|_| self.elected_log_len.is_none()) {
            actions.extend(self.campaign.is_none().then_some(Action::Campaign { log_len }));
            actions.extend(self.is_elected(model, log_len).then_some(Action::Elect { log_len }));
        }
        for (slot, state) in self.slots.iter().enumerate() {
            actions.extend(self.elected_log_len.is_none().then_some(Action::Vote { slot }));
            let marks = (state.mark.max(1)..self.logs.len()).filter(|_| !state.has_voted);
            actions.extend(marks.map(|mark| Action::Acknowledge { slot, mark }));
        }
        (0..REGION_SLOT_COUNT).for_each(|slot| self.list_faults(model.config, slot, actions));
    }

    fn apply_action(&mut self, model: &RegionsModel, action: Action) {
        match action {
            Action::Append { logged_slots } => {
                let (last, running) = (self.logs[self.logs.len() - 1], self.list_incarnations());
                self.logs.push(std::array::from_fn(|slot| match logged_slots >> slot & 1 {
                    0 => last[slot],
                    _ => running[slot],
                }));
            }
            Action::Acknowledge { slot, mark } => self.acknowledge_mark(model, slot, mark),
            Action::Confirm { slot } => self.slots[slot].is_unconfirmed = false,
            Action::Restart { slot, mark } => {
                self.restart_count += 1;
                let state = &mut self.slots[slot];
                (state.incarnation, state.is_unconfirmed) = (state.incarnation + 1, true);
                if let Some(mark) = mark {
                    (state.mark, state.has_voted) = (mark, false);
                }
            }
            Action::RevertMemory { slot, mark } => {
                let state = &mut self.slots[slot];
                (state.mark, state.has_voted) = (mark, false);
                (state.is_unconfirmed, state.is_reverted) = (false, true);
            }
            Action::Campaign { log_len } => {
                self.campaign = Some(Campaign { log_len, incarnations: self.list_incarnations() })
            }
            Action::Vote { slot } => {
                let state = &mut self.slots[slot];
                let SlotState { mark, incarnation, is_unconfirmed, .. } = *state;
                let answers_campaign = self.campaign.is_some();
                state.has_voted = true;
                state.vote = Some(Vote { mark, incarnation, is_unconfirmed, answers_campaign });
            }
            Action::Elect { log_len } => {
                (self.elected_log_len, self.campaign) = (Some(log_len), None);
                self.slots.iter_mut().for_each(|state| state.vote = None);
            }
        }
        // The slots outside the region are interchangeable.
        self.slots[REGION_SLOT_COUNT..].sort_unstable();
    }

    fn list_properties() -> Vec<Property<RegionsModel>> {
        vec![
            Property::always(COMMITTED_ENTRIES, |_, state: &Self| {
                state.elected_log_len.is_none_or(|log_len| log_len >= state.commit_count)
            }),
            Property::sometimes("a bare majority confirms a voter", |_, state: &Self| {
                let SlotState { incarnation, is_unconfirmed, .. } = state.slots[0];
                let confirming_count = state.slots.iter().filter(|it| it.mark > 0).count();
                (state.restart_count, incarnation, is_unconfirmed) == (1, 1, false)
                    && state.commit_count > 0
                    && state.slots[1].mark > 0
                    && 2 * confirming_count == state.slots.len() + 2
            }),
            Property::sometimes("a bare majority elects after a restart", |model, state: &Self| {
                let votes = Vec::from_iter(state.slots.iter().filter_map(|it| it.vote));
                2 * votes.len() == state.slots.len() + 2
                    && votes.iter().any(|vote| vote.is_unconfirmed)
                    && state.is_elected(model, 0)
            }),
        ]
    }
}

impl State {
    fn list_incarnations(&self) -> Incarnations {
        std::array::from_fn(|slot| self.slots[slot].incarnation)
    }

    fn list_faults(&self, config: Config, slot: usize, actions: &mut Vec<Action>) {
        let state = self.slots[slot];
        let logged_incarnation = self.logs[state.mark.min(self.commit_count)][slot];
        if state.is_unconfirmed && logged_incarnation == state.incarnation {
            actions.push(Action::Confirm { slot });
        }
        if self.restart_count < config.restart_count {
            let marks = (0..=state.mark).filter(|_| config.reverted_slot_count.is_none());
            let marks = marks.map(Some).chain([None]);
            actions.extend(marks.map(|mark| Action::Restart { slot, mark }));
        }
        if Some(slot) < config.reverted_slot_count && !state.is_reverted {
            actions.extend((0..=state.mark).map(|mark| Action::RevertMemory { slot, mark }));
        }
    }

    fn acknowledge_mark(&mut self, model: &RegionsModel, slot: usize, mark: usize) {
        self.slots[slot].mark = mark;
        for index in self.commit_count..mark {
            let state = &mut self.slots[slot];
            let sender = if !state.is_unconfirmed {
                Sender::Confirmed
            } else if self.logs[index + 1][slot] == state.incarnation
                || model.has_mutant(Mutant::BreaksTieBeforeIncarnationEntry)
            {
                Sender::Current
            } else {
                Sender::Unconfirmed
            };
            state.acknowledgements[index] = state.acknowledgements[index].max(Some(sender));
            if has_quorum(model, self.slots.iter().map(|state| state.acknowledgements[index])) {
                self.commit_count = index + 1;
                self.slots.iter_mut().for_each(|state| state.acknowledgements[..=index].fill(None));
            }
        }
    }

    fn is_elected(&self, model: &RegionsModel, log_len: usize) -> bool {
        let campaign = self.campaign.filter(|campaign| {
            campaign.log_len == log_len || model.has_mutant(Mutant::BreaksTieForLaterLog)
        });
        let count_vote = |slot: usize, campaign: Option<Campaign>| {
            let vote = self.slots[slot].vote.filter(|vote| vote.mark <= log_len)?;
            let is_answer =
                vote.answers_campaign || model.has_mutant(Mutant::BreaksTieWithUnaskedVotes);
            (campaign.is_none() || is_answer).then_some(())?;
            let is_superseded = self.logs[log_len].get(slot) > Some(&vote.incarnation);
            let is_known = |campaign: Campaign| {
                campaign.incarnations[slot] == vote.incarnation
                    || model.has_mutant(Mutant::BreaksTieByLaterIncarnation)
            };
            Some(match vote.is_unconfirmed || is_superseded {
                false => Sender::Confirmed,
                true if campaign.is_some_and(is_known) => Sender::Current,
                true => Sender::Unconfirmed,
            })
        };
        [None, campaign].into_iter().any(|campaign| {
            has_quorum(model, (0..self.slots.len()).map(|slot| count_vote(slot, campaign)))
        })
    }
}

/// H10 for the region. Every voter outside it is confirmed.
fn has_quorum(model: &RegionsModel, senders: impl Iterator<Item = Option<Sender>> + Clone) -> bool {
    let (senders, voter_count) = (senders.flatten(), model.config.voter_count);
    let confirmed_count = senders.clone().filter(|sender| *sender == Sender::Confirmed).count();
    let has_ties = voter_count.is_multiple_of(2) || model.has_mutant(Mutant::BreaksTieOfOddCount);
    let breaks_tie = has_ties && senders.clone().any(|sender| sender == Sender::Current);
    let count = senders.count();
    count == voter_count
        || is_majority(confirmed_count + usize::from(breaks_tie), voter_count)
        || (model.has_mutant(Mutant::CountsAnyMajority) && is_majority(count, voter_count))
}
