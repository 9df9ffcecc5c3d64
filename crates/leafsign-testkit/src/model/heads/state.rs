//! The state of the heads model and its transitions.

use stateright::Property;

use super::{Action, Config, HeadsModel, Mutant};
use crate::model::log::{Ballot, Head, Log, Payload};
use crate::model::{
    COMMITTED_ENTRIES, LOWER_LEAVES, Protocol, TOP_LEAVES, insert_sorted, is_majority, list_bits,
};

/// Any other change enters the joint membership with the set of voters at that index.
const FINISH_CHANGE: Payload = Payload::Change(7);

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct State {
    /// Sorted.
    slots: Vec<Slot>,
    /// The empty log, and the log that ends in each entry that was ever appended. Sorted.
    logs: Vec<Log>,
    /// Those of `logs` that some process can know to be committed. Sorted.
    committed: Vec<Log>,
    ceiling: u8,
}

#[derive(Clone, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
struct Slot {
    /// Bit `n` is set if the head is a voter of membership `n`.
    memberships: u8,
    head: Head,
    /// Sorted.
    votes: Vec<Head>,
    /// Sorted, and without those of committed entries or that a later one implies.
    acknowledgements: Vec<Head>,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &HeadsModel) -> Self {
        let memberships = model.config.memberships;
        let create_slot = |head: usize| {
            let bits =
                memberships.iter().enumerate().map(|(index, heads)| (heads >> head & 1) << index);
            Slot { memberships: bits.sum(), ..Slot::default() }
        };
        let all_heads = memberships.iter().fold(0, |all_heads, heads| all_heads | heads);
        let mut slots: Vec<_> = list_bits(all_heads).map(create_slot).collect();
        slots.sort_unstable();
        Self { slots, logs: vec![Log::EMPTY], committed: vec![Log::EMPTY], ceiling: 0 }
    }

    fn list_actions(&self, model: &HeadsModel, actions: &mut Vec<Action>) {
        let may_append = self.logs.len() <= model.config.entry_count;
        for (slot, own) in self.slots.iter().enumerate() {
            if slot > 0 && *own == self.slots[slot - 1] {
                continue;
            }
            // After the last append, a vote can only prevent commits.
            let ballots = (own.head.vote + 1..=model.config.max_ballot).filter(|_| may_append);
            actions.extend(ballots.map(|ballot| Action::Vote { slot, ballot }));
            let marks = self.logs.iter().filter(|mark| self.can_move_mark(model, own.head, **mark));
            actions.extend(marks.map(|mark| Action::Acknowledge { slot, mark: *mark }));
            if let Some(Mutant::AdoptionReplacesMark | Mutant::CountsRecreatedHead) = model.mutant {
                actions.push(Action::ResetHead { slot });
            }
        }
        for log in self.logs.iter().filter(|_| may_append) {
            for ballot in log.get_ballot()..=model.config.max_ballot {
                self.list_appends(model, *log, ballot, actions);
            }
        }
    }

    fn apply_action(&mut self, model: &HeadsModel, action: Action) {
        match action {
            Action::Vote { slot, ballot } => {
                let own = &mut self.slots[slot];
                let is_disk_reported = model.has_mutant(Mutant::VoteReportsLogEnd);
                let mark = if is_disk_reported { Log::EMPTY } else { own.head.mark };
                insert_sorted(&mut own.votes, Head { vote: ballot, mark });
                if !model.has_mutant(Mutant::VotesBeforeHeadWrite) {
                    own.head.vote = ballot;
                }
            }
            Action::Acknowledge { slot, mark } => self.acknowledge_mark(model, slot, mark),
            Action::Append { log, ballot, payload } => {
                let log = log.append_entry(ballot, payload);
                insert_sorted(&mut self.logs, log);
                // Raising the ceiling as late as possible lets a restore skip the least.
                if !model.has_mutant(Mutant::BindsAboveCeiling) {
                    self.ceiling = self.ceiling.max(log.get_frontier());
                }
            }
            Action::ResetHead { slot } => {
                let head = &mut self.slots[slot].head;
                head.mark = Log::EMPTY;
                if model.has_mutant(Mutant::CountsRecreatedHead) {
                    head.vote = 0;
                }
            }
        }
        if self.logs.len() > model.config.entry_count {
            self.slots.iter_mut().for_each(|own| own.votes.clear());
        }
        self.slots.sort_unstable();
    }

    fn list_properties() -> Vec<Property<HeadsModel>> {
        vec![
            Property::always(LOWER_LEAVES, |_, state: &State| {
                !state.has_committed_pair(|left, right| {
                    get_bound_leaf(left).is_some_and(|leaf| Some(leaf) == get_bound_leaf(right))
                })
            }),
            Property::always(TOP_LEAVES, |model, state: &State| {
                let mut roots = state.logs.iter().filter_map(|log| state.get_root(model, *log));
                roots.next().is_none_or(|first| roots.all(|root| root == first))
            }),
            Property::always(COMMITTED_ENTRIES, |_, state: &State| {
                !state.has_committed_pair(|left, right| {
                    !right.contains(left)
                        && !left.has_restore_since(right)
                        && !right.has_restore_since(left)
                })
            }),
            Property::sometimes("a later leader commits one of two forks", |_, state: &State| {
                state.committed.iter().any(|log| {
                    log.get_ballot() > 0
                        && log.list_prefixes().any(|prefix| {
                            prefix.list_payloads().next_back() == Some(Payload::Binding(1))
                                && prefix.get_ballot() < log.get_ballot()
                        })
                })
            }),
            Property::sometimes("a restore signs beside a lost history", |_, state: &State| {
                state.has_committed_pair(|left, right| {
                    !right.contains(left)
                        && get_bound_leaf(left).and(get_bound_leaf(right)).is_some()
                })
            }),
            Property::sometimes("a restored history certifies a tree", |model, state: &State| {
                state.committed.iter().any(|log| {
                    log.has_restore_since(Log::EMPTY) && state.get_root(model, *log).is_some()
                })
            }),
        ]
    }
}

impl State {
    /// H3.
    fn can_move_mark(&self, model: &HeadsModel, head: Head, mark: Log) -> bool {
        let obeys_vote = match model.mutant {
            Some(Mutant::LowersVote | Mutant::MovesMarkToEarlierBallot) => true,
            _ => mark.get_ballot() >= head.vote,
        };
        obeys_vote
            && mark != head.mark
            && (self.passes_mark(model, mark, head.mark)
                || (model.has_mutant(Mutant::MovesMarkToFork) && !head.mark.contains(mark)))
    }

    /// H4.
    fn passes_mark(&self, model: &HeadsModel, log: Log, mark: Log) -> bool {
        if model.has_mutant(Mutant::PassesMarkByPosition) {
            return (log.get_ballot(), log.get_len()) >= (mark.get_ballot(), mark.get_len());
        }
        if log.covers_mark(mark) || !model.config.has_checkpoints {
            return log.covers_mark(mark);
        }
        let checkpoint = match model.mutant {
            Some(Mutant::CheckpointsUncommittedEntries) => log,
            _ => self.get_committed_prefix(log),
        };
        let max_ballot = match model.mutant {
            Some(Mutant::CheckpointIgnoresBallot) => Ballot::MAX,
            Some(Mutant::CheckpointUsesLastBallot) => log.get_ballot(),
            _ => checkpoint.get_ballot(),
        };
        mark.get_len() < checkpoint.get_len() && mark.get_ballot() <= max_ballot
    }

    fn list_appends(
        &self,
        model: &HeadsModel,
        log: Log,
        ballot: Ballot,
        actions: &mut Vec<Action>,
    ) {
        let mut add_append = |payload| actions.push(Action::Append { log, ballot, payload });
        if ballot == log.get_ballot() || self.is_elected(model, log, ballot) {
            let is_new =
                |payload: &Payload| !self.logs.contains(&log.append_entry(ballot, *payload));
            (0..).map(Payload::Binding).find(is_new).into_iter().for_each(&mut add_append);
            if model.config.has_trees && find_slice(log).is_none() {
                let last_root = self.logs.iter().filter_map(|other| find_slice(*other)).max();
                add_append(Payload::Slice(last_root.map_or(0, |root| root + 1)));
            }
            self.list_changes(model, log).filter(is_new).for_each(&mut add_append);
        }
        if model.config.has_restores
            && ballot > log.get_ballot()
            && self.can_restore(model, log, ballot)
        {
            // The first ceiling stands for any value that was read earlier.
            let is_stale =
                matches!(model.mutant, Some(Mutant::ReadsCeilingBeforeClaims | Mutant::OmitsSkip));
            let payload = Payload::Restore(if is_stale { 0 } else { self.ceiling });
            if !self.logs.contains(&log.append_entry(ballot, payload)) {
                add_append(payload);
            }
        }
    }

    /// Returns the membership entries that may follow `log`.
    fn list_changes(&self, model: &HeadsModel, log: Log) -> impl Iterator<Item = Payload> {
        let memberships = get_memberships(model, log);
        let is_ready = memberships == get_memberships(model, self.get_committed_prefix(log))
            || model.has_mutant(Mutant::FinishesUncommittedChange);
        let is_joint = memberships.0 != memberships.1;
        let others = (0..model.config.memberships.len() as u8)
            .filter(move |index| !is_joint && *index != memberships.0);
        others
            .map(Payload::Change)
            .chain(is_joint.then_some(FINISH_CHANGE))
            .filter(move |_| is_ready)
    }

    fn is_elected(&self, model: &HeadsModel, log: Log, ballot: Ballot) -> bool {
        let is_passed = |mark| {
            self.passes_mark(model, log, mark) || model.has_mutant(Mutant::IgnoresMarkOfVoter)
        };
        self.has_quorum(model, log, Mutant::MergesVoteWithAcknowledgement, |own| {
            own.votes.iter().any(|it| it.vote == ballot && is_passed(it.mark))
        })
    }

    /// H6.
    fn can_restore(&self, model: &HeadsModel, log: Log, ballot: Ballot) -> bool {
        (self.committed.contains(&log) || model.has_mutant(Mutant::KeepsUncommittedEntries))
            && self.has_quorum(model, log, Mutant::RestoreClaimsMinority, |own| {
                own.votes.iter().any(|it| it.vote == ballot)
            })
    }

    /// Counts by the last membership of `log`. With `mutant`, one head fewer suffices.
    fn has_quorum(
        &self,
        model: &HeadsModel,
        log: Log,
        mutant: Mutant,
        is_counted: impl Fn(&Slot) -> bool,
    ) -> bool {
        let has_majority = |index: u8| {
            let voters = self.slots.iter().filter(|own| own.memberships >> index & 1 != 0);
            let count = voters.clone().filter(|own| is_counted(own)).count();
            is_majority(count + usize::from(model.has_mutant(mutant)), voters.count())
        };
        let (old, new) = get_memberships(model, log);
        has_majority(old) && (old == new || has_majority(new))
    }

    fn acknowledge_mark(&mut self, model: &HeadsModel, slot: usize, mark: Log) {
        let own = &mut self.slots[slot];
        let vote = match model.mutant {
            Some(Mutant::MovesMarkToEarlierBallot) => own.head.vote.max(mark.get_ballot()),
            _ => mark.get_ballot(),
        };
        if !model.has_mutant(Mutant::AcknowledgesBeforeHeadWrite) {
            own.head = Head { vote, mark };
        }
        let mark = match model.mutant {
            Some(Mutant::AcknowledgementReportsLogEnd) => *self
                .logs
                .iter()
                .rfind(|log| log.get_ballot() == vote && log.contains(mark))
                .unwrap_or(&mark),
            _ => mark,
        };
        own.acknowledgements.retain(|old| old.vote != vote || !mark.contains(old.mark));
        insert_sorted(&mut own.acknowledgements, Head { vote, mark });

        if let Some(log) = mark.list_prefixes().rfind(|log| self.can_commit(model, *log, vote)) {
            log.list_prefixes().for_each(|prefix| insert_sorted(&mut self.committed, prefix));
            for own in &mut self.slots {
                own.acknowledgements.retain(|old| !log.contains(old.mark));
            }
        }
    }

    /// Returns whether a process that follows `ballot`, and holds `log` or more, can commit `log`.
    fn can_commit(&self, model: &HeadsModel, log: Log, ballot: Ballot) -> bool {
        let is_mixed = model.has_mutant(Mutant::MixesBallots);
        let has_acknowledged = |own: &Slot| {
            own.acknowledgements
                .iter()
                .any(|it| (it.vote == ballot || is_mixed) && it.mark.contains(log))
        };
        let is_held = |held: &&Log| {
            (held.contains(log) && held.get_ballot() <= ballot)
                || model.has_mutant(Mutant::CountsEarlierMembership)
        };
        (log.get_ballot() == ballot
            || is_mixed
            || model.has_mutant(Mutant::MovesMarkToEarlierBallot))
            && self.logs.iter().filter(is_held).any(|held| {
                self.has_quorum(
                    model,
                    *held,
                    Mutant::CountsUnwrittenAcknowledgement,
                    has_acknowledged,
                )
            })
    }

    fn get_committed_prefix(&self, log: Log) -> Log {
        log.list_prefixes().rfind(|prefix| self.committed.contains(prefix)).unwrap_or_default()
    }

    /// Returns the root that the holder of `log` signs with the top leaf (H7).
    ///
    /// A binding stands for the entry that raises the ceiling above the start of the tree.
    fn get_root(&self, model: &HeadsModel, log: Log) -> Option<u8> {
        if !model.config.has_trees {
            return None;
        }
        let committed = self.get_committed_prefix(log);
        let choose_log = |mutant| if model.has_mutant(mutant) { log } else { committed };
        let root = find_slice(choose_log(Mutant::CertifiesUncommittedSlice))?;
        let (mut has_slice, mut has_ceiling) = (false, false);
        for payload in choose_log(Mutant::CertifiesBelowUncommittedCeiling).list_payloads() {
            match payload {
                Payload::Slice(_) => has_slice = true,
                Payload::Binding(_) => has_ceiling = true,
                Payload::Restore(1..)
                    if !(model.has_mutant(Mutant::OmitsTreeSkip) || (has_slice && has_ceiling)) =>
                {
                    return None;
                }
                Payload::Restore(_) | Payload::Change(_) => {}
            }
        }
        has_ceiling.then_some(root)
    }

    /// Tests each pair of different committed logs, the shorter one first.
    fn has_committed_pair(&self, is_match: impl Fn(Log, Log) -> bool) -> bool {
        let mut logs = self.committed.iter().enumerate();
        logs.any(|(index, right)| {
            self.committed[..index].iter().any(|left| is_match(*left, *right))
        })
    }
}

/// Returns the indexes of the old and the new voters, which are equal outside a joint membership.
fn get_memberships(model: &HeadsModel, log: Log) -> (u8, u8) {
    log.list_payloads().fold((0, 0), |(old, new), payload| match payload {
        FINISH_CHANGE => (new, new),
        Payload::Change(next) if model.has_mutant(Mutant::SkipsJointMembership) => (next, next),
        Payload::Change(next) => (old, next),
        _ => (old, new),
    })
}

/// Returns the leaf that the last entry of `log` binds.
fn get_bound_leaf(log: Log) -> Option<u8> {
    matches!(log.list_payloads().next_back()?, Payload::Binding(_)).then(|| log.get_frontier() - 1)
}

fn find_slice(log: Log) -> Option<u8> {
    log.list_payloads().find_map(|payload| match payload {
        Payload::Slice(root) => Some(root),
        _ => None,
    })
}
