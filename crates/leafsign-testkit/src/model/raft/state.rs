//! The state of the Raft model and its transitions.

use std::sync::Arc;

use stateright::Property;

use super::log::{
    Acknowledgement, Ballot, Change, Entry, MAX_SLOT_COUNT, Members, RaftId, UNHELD_ID, Vote,
    get_first_id, get_last_position, get_membership_len,
};
use super::{AGREEMENT, Action, Bounds, Config, Mutant, RaftModel};
use crate::model::{Protocol, get_common_len, insert_sorted};

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct State {
    machines: Vec<Machine>,
    /// Sorted. Those for committed entries are dropped.
    acknowledgements: Vec<Acknowledgement>,
    /// Sorted. Those that their candidate can no longer use are dropped.
    votes: Vec<Vote>,
    disk_copy: Option<(usize, Disk)>,
    /// Bit `n` is set once a founder has proposed epoch `n`; the real nonce makes epochs unique.
    proposed_epochs: u8,
    /// Bit `n` is set once epoch `n` has claimed the stores.
    claimed_epochs: u8,
    remaining: Bounds,
    /// The longest log that any node can know to be committed.
    committed: Arc<[Entry]>,
    has_conflict: bool,
    /// Whether in the last action a follower committed an entry that no leader could.
    is_follower_ahead: bool,
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
struct Machine {
    id: RaftId,
    role: Role,
    /// The lowest ballot that it follows. It is not durable.
    vote: Ballot,
    disk: Disk,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
struct Disk {
    log: Arc<[Entry]>,
    /// Whether the disk counts toward a cold start. A rolled-back disk is treated as uncounted,
    /// because the stored marks have to reveal the loss that it can cause.
    is_counted: bool,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
enum Role {
    Follower,
    Leader,
    /// `voters` holds the promisers' new IDs, and `counted_slots` a bit per counted promiser.
    Founder {
        voters: [RaftId; MAX_SLOT_COUNT],
        counted_slots: u8,
        /// `claimed_epochs` as it was read before the promises.
        read_epochs: u8,
    },
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    /// Returns a bootstrapped cluster that machine 0 leads.
    fn new(model: &RaftModel) -> Self {
        let slot_count = model.get_slot_count();
        let ballot = Ballot { epoch: 0, term: 1, candidate: 0 };
        let voters =
            std::array::from_fn(
                |slot| if slot < slot_count { get_first_id(slot) } else { UNHELD_ID },
            );
        let log: Arc<[Entry]> =
            [Entry { ballot, members: Members { voters, change: None } }].into();
        let create_machine = |machine| Machine {
            id: get_first_id(machine),
            role: if machine == 0 { Role::Leader } else { Role::Follower },
            vote: ballot,
            disk: if machine < slot_count {
                Disk { log: log.clone(), is_counted: true }
            } else {
                Disk::default()
            },
        };
        Self {
            machines: (0..model.config.machine_slots.len()).map(create_machine).collect(),
            acknowledgements: Vec::new(),
            votes: Vec::new(),
            disk_copy: None,
            proposed_epochs: 0,
            claimed_epochs: 1,
            remaining: model.config.bounds,
            committed: log,
            has_conflict: false,
            is_follower_ahead: false,
        }
    }

    fn list_actions(&self, model: &RaftModel, actions: &mut Vec<Action>) {
        for (index, machine) in self.machines.iter().enumerate() {
            self.list_faults(index, actions);
            self.list_cold_start_actions(model, index, actions);
            self.list_election_actions(model, index, actions);
            if machine.role == Role::Leader {
                self.list_leader_actions(model, index, actions);
            } else {
                self.list_join_truncations(model, index, actions);
            }
        }
    }

    fn apply_action(&mut self, model: &RaftModel, action: Action) {
        match action {
            Action::Nominate { voter, ballot } => {
                self.remaining.elections -= 1;
                self.send_vote(voter, ballot);
            }
            Action::Vote { voter, ballot } => self.send_vote(voter, ballot),
            Action::Lead { candidate, ballot } => {
                self.machines[candidate].vote = ballot;
                self.machines[candidate].role = Role::Leader;
                self.append_entry(candidate, self.machines[candidate].get_members());
            }
            Action::Propose { leader } => {
                self.remaining.proposals -= 1;
                self.append_entry(leader, self.machines[leader].get_members());
            }
            Action::Replicate { leader, follower, len } => {
                self.replicate_log(leader, follower, len)
            }
            Action::Promote { leader, machine } => {
                self.remaining.promotions -= 1;
                let change = Change {
                    slot: model.config.machine_slots[machine],
                    id: self.machines[machine].id,
                };
                let joint = Members { change: Some(change), ..self.machines[leader].get_members() };
                let is_direct = model.has_mutant(Mutant::SkipsJointMembership);
                self.append_entry(leader, if is_direct { joint.finish_change() } else { joint });
            }
            Action::FinishChange { leader } => {
                self.append_entry(leader, self.machines[leader].get_members().finish_change());
            }
            Action::Restart { machine } => {
                self.remaining.restarts -= 1;
                let disk = self.machines[machine].disk.clone();
                self.restart_machine(model, machine, disk);
            }
            Action::Wipe { machine } => {
                self.remaining.wipes -= 1;
                let disk = Disk {
                    is_counted: model.has_mutant(Mutant::CountsEmptyDisk),
                    ..Disk::default()
                };
                self.restart_machine(model, machine, disk);
            }
            Action::CopyDisk { machine } => {
                self.disk_copy = Some((machine, self.machines[machine].disk.clone()))
            }
            Action::RollBack { machine } => {
                self.remaining.rollbacks -= 1;
                let (_, disk) = self.disk_copy.take().expect("RollBack follows CopyDisk");
                let is_counted = model.has_mutant(Mutant::CountsRolledBackDisk);
                self.restart_machine(model, machine, Disk { is_counted, ..disk });
            }
            Action::TruncateOnJoin { joiner, confirmer } => {
                self.remaining.join_truncations -= 1;
                let log = &self.machines[joiner].disk.log;
                let common_len = get_common_len(log, &self.machines[confirmer].disk.log);
                self.machines[joiner].disk.log = log[..common_len].into();
            }
            Action::ProposeEpoch { founder, epoch } => {
                self.remaining.cold_starts -= 1;
                self.proposed_epochs |= 1 << epoch;
                let own = &mut self.machines[founder];
                own.vote = Ballot { epoch, term: 0, candidate: own.id };
                own.role = Role::Founder {
                    voters: [UNHELD_ID; MAX_SLOT_COUNT],
                    counted_slots: 0,
                    read_epochs: self.claimed_epochs,
                };
                self.give_promise(model, founder, founder);
            }
            Action::Promise { founder, promiser } => self.give_promise(model, founder, promiser),
            Action::Found { founder } => {
                let Role::Founder { voters, .. } = self.machines[founder].role else {
                    unreachable!("not a founder")
                };
                self.claimed_epochs |= 1 << self.machines[founder].vote.epoch;
                self.machines[founder].role = Role::Leader;
                self.append_entry(founder, Members { voters, change: None });
            }
        }
        self.update_votes(model);
        self.advance_commit(model);
    }

    fn list_properties() -> Vec<Property<RaftModel>> {
        vec![
            Property::always(AGREEMENT, |_, state: &State| !state.has_conflict),
            Property::sometimes("a second leader commits", |_, state: &State| {
                state.committed.last().is_some_and(|entry| entry.ballot.term > 1)
            }),
            Property::sometimes("a follower commits before its leader can", |_, state: &State| {
                state.is_follower_ahead
            }),
            Property::sometimes("a joint change finishes", |_, state: &State| {
                state
                    .committed
                    .windows(2)
                    .any(|pair| pair[0].members.is_joint() && pair[1].members.change.is_none())
            }),
            Property::sometimes("a second leader finishes a joint change", |_, state: &State| {
                state
                    .committed
                    .windows(2)
                    .any(|pair| pair[1].members.is_joint() && pair[0].members.is_joint())
            }),
            Property::sometimes("a cold start commits", |_, state: &State| {
                state.count_committed_epochs() >= 1
            }),
            Property::sometimes("two cold starts commit", |_, state: &State| {
                state.count_committed_epochs() >= 2
            }),
            Property::sometimes(
                "a founding entry loses to a competing attempt",
                |_, state: &State| {
                    state.count_committed_epochs() >= 1 && state.has_superseded_founding_entry()
                },
            ),
        ]
    }
}

impl State {
    fn count_committed_epochs(&self) -> usize {
        self.committed.windows(2).filter(|pair| pair[0].ballot.epoch < pair[1].ballot.epoch).count()
    }

    fn has_superseded_founding_entry(&self) -> bool {
        self.machines.iter().any(|machine| {
            let common_len = get_common_len(&machine.disk.log, &self.committed);
            common_len < self.committed.len()
                && machine.disk.log[common_len..].iter().any(|entry| entry.ballot.term == 0)
        })
    }

    fn list_faults(&self, machine: usize, actions: &mut Vec<Action>) {
        if self.remaining.restarts > 0 {
            actions.push(Action::Restart { machine });
        }
        if self.remaining.wipes > 0 {
            actions.push(Action::Wipe { machine });
        }
        match &self.disk_copy {
            None if self.remaining.rollbacks > 0 => actions.push(Action::CopyDisk { machine }),
            Some((source, _)) if *source == machine => actions.push(Action::RollBack { machine }),
            _ => {}
        }
    }

    fn list_join_truncations(&self, model: &RaftModel, joiner: usize, actions: &mut Vec<Action>) {
        let own = &self.machines[joiner];
        if self.remaining.join_truncations == 0 || own.role != Role::Follower {
            return;
        }
        for (confirmer, other) in self.list_peers(joiner) {
            let is_higher = get_last_position(&other.disk.log) > get_last_position(&own.disk.log);
            if (1..own.disk.log.len()).contains(&get_common_len(&own.disk.log, &other.disk.log))
                && (is_higher || model.has_mutant(Mutant::TruncatesForLowerLog))
            {
                actions.push(Action::TruncateOnJoin { joiner, confirmer });
            }
        }
    }

    fn list_election_actions(
        &self,
        model: &RaftModel,
        candidate: usize,
        actions: &mut Vec<Action>,
    ) {
        let own = &self.machines[candidate];
        // Both logs can still grow, so any log's voters can end up as the candidate's.
        let is_voter = |id| {
            let mut entries = self.machines.iter().filter_map(|other| other.disk.log.last());
            entries.any(|entry| entry.members.is_voter(id))
        };
        if !is_voter(own.id) {
            return;
        }
        let mut add_action = |action| {
            if !actions.contains(&action) {
                actions.push(action);
            }
        };
        let own_votes = || self.votes.iter().filter(|vote| vote.ballot.candidate == own.id);
        for (voter, other) in self.list_peers(candidate).filter(|(_, other)| is_voter(other.id)) {
            for Vote { ballot, .. } in own_votes().filter(|vote| other.vote < vote.ballot) {
                add_action(Action::Vote { voter, ballot: *ballot });
            }
            for seen in self.machines.iter().map(|observed| observed.vote) {
                let ballot = Ballot { term: seen.term + 1, candidate: own.id, ..seen };
                if self.remaining.elections > 0
                    && own.vote.max(other.vote) < ballot
                    && (self.claimed_epochs & (1 << seen.epoch) != 0
                        || model.has_mutant(Mutant::CampaignsInPromisedEpoch))
                {
                    add_action(Action::Nominate { voter, ballot });
                }
            }
        }
        let Some(Entry { members, .. }) = own.disk.log.last() else { return };
        let last_position = get_last_position(&own.disk.log);
        for Vote { ballot, .. } in own_votes() {
            let has_voted = |id| {
                id == own.id
                    || own_votes().any(|vote| {
                        (vote.ballot, vote.id) == (*ballot, id)
                            && vote.last_position <= last_position
                    })
            };
            if members.is_voter(own.id) && members.has_quorum(model.get_slot_count(), has_voted) {
                add_action(Action::Lead { candidate, ballot: *ballot });
            }
        }
    }

    fn list_leader_actions(&self, model: &RaftModel, leader: usize, actions: &mut Vec<Action>) {
        let own = &self.machines[leader];
        let (log, members) = (&own.disk.log, own.get_members());
        let is_membership_committed =
            get_membership_len(log) <= get_common_len(log, &self.committed);
        if self.remaining.proposals > 0 {
            actions.push(Action::Propose { leader });
        }
        if members.is_joint()
            && (is_membership_committed || model.has_mutant(Mutant::FinishesUncommittedChange))
        {
            actions.push(Action::FinishChange { leader });
        }
        for (follower, other) in self.list_peers(leader) {
            if self.remaining.promotions > 0
                && is_membership_committed
                && !members.is_joint()
                && !members.is_voter(other.id)
            {
                actions.push(Action::Promote { leader, machine: follower });
            }
            if other.vote <= own.vote {
                let first_len = get_common_len(log, &other.disk.log) + 1;
                let lens =
                    if model.config.splits_appends { first_len } else { first_len.max(log.len()) }
                        ..=log.len();
                actions.extend(lens.map(|len| Action::Replicate { leader, follower, len }));
            }
        }
    }

    fn list_cold_start_actions(
        &self,
        model: &RaftModel,
        founder: usize,
        actions: &mut Vec<Action>,
    ) {
        let own = &self.machines[founder];
        if self.remaining.cold_starts > 0 && !own.disk.log.is_empty() {
            // Clock error can order the epochs of two attempts either way.
            let owner = self.claimed_epochs.ilog2() as u8;
            let epochs = own.vote.epoch.max(owner) + 1..=model.config.bounds.cold_starts;
            let unused_epochs = epochs.filter(|epoch| self.proposed_epochs & (1 << epoch) == 0);
            actions.extend(unused_epochs.map(|epoch| Action::ProposeEpoch { founder, epoch }));
        }
        let Role::Founder { voters, counted_slots, read_epochs } = own.role else { return };
        let may_claim = match model.mutant {
            Some(Mutant::ReplacesUnreadOwner) => self.claimed_epochs >> own.vote.epoch == 0,
            _ => self.claimed_epochs == read_epochs,
        };
        if may_claim && counted_slots.count_ones() as usize > model.get_slot_count() / 2 {
            actions.push(Action::Found { founder });
        }
        for (promiser, other) in self.list_peers(founder) {
            if voters[usize::from(model.config.machine_slots[promiser])] == UNHELD_ID
                && other.vote.epoch < own.vote.epoch
            {
                actions.push(Action::Promise { founder, promiser });
            }
        }
    }

    fn list_peers(&self, machine: usize) -> impl Iterator<Item = (usize, &Machine)> {
        self.machines.iter().enumerate().filter(move |(index, _)| *index != machine)
    }

    fn send_vote(&mut self, voter: usize, ballot: Ballot) {
        let own = &mut self.machines[voter];
        (own.vote, own.role) = (ballot, Role::Follower);
        let last_position = get_last_position(&own.disk.log);
        insert_sorted(&mut self.votes, Vote { ballot, id: own.id, last_position });
    }

    fn update_votes(&mut self, model: &RaftModel) {
        self.votes.retain_mut(|vote| {
            let candidate = self.machines.iter().find(|own| own.id == vote.ballot.candidate);
            let Some(candidate) = candidate.filter(|own| own.vote < vote.ballot) else {
                return false;
            };
            if model.has_mutant(Mutant::IgnoresLogOfVoter)
                || (model.has_mutant(Mutant::ComparesLogsOnce)
                    && vote.last_position <= get_last_position(&candidate.disk.log))
            {
                vote.last_position = None;
            }
            true
        });
    }

    fn append_entry(&mut self, leader: usize, members: Members) {
        self.machines[leader].push_entry(members);
        self.acknowledge_log(leader);
    }

    fn replicate_log(&mut self, leader: usize, follower: usize, len: usize) {
        let Machine { vote, disk: Disk { log, .. }, .. } = self.machines[leader].clone();
        let machine = &mut self.machines[follower];
        (machine.vote, machine.role) = (vote, Role::Follower);
        machine.disk.log = log[..len].into();
        self.acknowledge_log(follower);
    }

    fn acknowledge_log(&mut self, machine: usize) {
        let Machine { id, vote, ref disk, .. } = self.machines[machine];
        self.acknowledgements.retain(|old| (old.ballot, old.id) != (vote, id));
        let len = disk.log.len() as u8;
        insert_sorted(&mut self.acknowledgements, Acknowledgement { ballot: vote, id, len });
    }

    fn restart_machine(&mut self, model: &RaftModel, index: usize, mut disk: Disk) {
        let machine = &mut self.machines[index];
        machine.role = Role::Follower;
        machine.id += u8::from(!model.has_mutant(Mutant::ReusesRaftId));
        match model.mutant {
            Some(Mutant::AcknowledgesBeforeFsync) if disk.log.len() > 1 => {
                disk.log = disk.log[..disk.log.len() - 1].into();
            }
            Some(Mutant::TruncatesLogOnRestart) => {
                disk.log = disk.log.iter().take(1).copied().collect()
            }
            _ => {}
        }
        let last_entry = disk.log.last().filter(|_| !model.has_mutant(Mutant::StartsWithZeroVote));
        machine.vote = last_entry.map(|entry| entry.ballot).unwrap_or_default();
        machine.disk = disk;
        if model.has_mutant(Mutant::InitializesEmptyDisk) && machine.disk.log.is_empty() {
            let mut voters = [UNHELD_ID; MAX_SLOT_COUNT];
            self.machines.iter().enumerate().for_each(|(slot, machine)| voters[slot] = machine.id);
            self.machines[index].push_entry(Members { voters, change: None });
        }
    }

    fn give_promise(&mut self, model: &RaftModel, founder: usize, promiser: usize) {
        let Machine { role, vote, disk, .. } = self.machines[founder].clone();
        let Role::Founder { mut voters, mut counted_slots, read_epochs } = role else {
            unreachable!("not a founder")
        };
        let machine = &mut self.machines[promiser];
        machine.vote = vote;
        machine.role = Role::Follower;
        machine.id += u8::from(!model.has_mutant(Mutant::PromiseKeepsRaftId));
        let slot = model.config.machine_slots[promiser];
        counted_slots |= u8::from(machine.disk.is_counted) << slot;
        if machine.disk.is_counted || model.has_mutant(Mutant::UncountedPromiserVotes) {
            voters[usize::from(slot)] = machine.id;
        }
        let aborts = get_last_position(&machine.disk.log) > get_last_position(&disk.log)
            && !model.has_mutant(Mutant::FounderIgnoresHigherLog);
        self.machines[founder].role = if aborts {
            Role::Follower
        } else {
            Role::Founder { voters, counted_slots, read_epochs }
        };
    }

    /// Lets every machine count every acknowledgement at once, which commits at least as much as
    /// any order of delivery would.
    fn advance_commit(&mut self, model: &RaftModel) {
        self.is_follower_ahead = false;
        let mut indexes: Vec<usize> = (0..self.machines.len()).collect();
        indexes.sort_by_key(|index| self.machines[*index].role != Role::Leader);
        for index in indexes {
            while let Some(len) = self.find_commit_len(model, &self.machines[index]) {
                let log = &self.machines[index].disk.log[..len];
                if !log.starts_with(&self.committed) {
                    self.has_conflict = true;
                    return;
                }
                self.committed = log.into();
                self.is_follower_ahead |= self.machines[index].role != Role::Leader;
            }
        }
        let committed = &self.committed;
        self.acknowledgements.retain(|old| {
            committed.get(usize::from(old.len) - 1).is_none_or(|entry| entry.ballot != old.ballot)
        });
        for Machine { id, disk, .. } in &mut self.machines {
            let known_len = match model.mutant {
                Some(Mutant::CountsUncommittedPromotion) => disk.log.len(),
                _ => get_common_len(&disk.log, committed),
            };
            disk.is_counted |= disk.log[..known_len].iter().any(|it| it.members.is_voter(*id))
                || (known_len > 0 && model.has_mutant(Mutant::CountsDiskBeforePromotion));
        }
    }

    /// Returns a length at which `machine` can commit entries that are not in `self.committed`.
    fn find_commit_len(&self, model: &RaftModel, machine: &Machine) -> Option<usize> {
        let Machine { vote, disk: Disk { log, .. }, .. } = machine;
        let applied_len = get_common_len(log, &self.committed);
        let is_leader = machine.role == Role::Leader;
        let has_follower_mutant = |mutant| !is_leader && model.has_mutant(mutant);
        (applied_len + 1..=log.len()).rev().find(|len| {
            if log[len - 1].ballot != *vote
                && !has_follower_mutant(Mutant::FollowerCountsInheritedEntry)
            {
                return false;
            }
            let has_acknowledged = |id| {
                self.acknowledgements.iter().any(|given| {
                    given.id == id
                        && usize::from(given.len) >= *len
                        && (given.ballot == *vote
                            || has_follower_mutant(Mutant::FollowerMixesTerms))
                })
            };
            let has_quorum =
                |entry: &Entry| entry.members.has_quorum(model.get_slot_count(), has_acknowledged);
            if has_follower_mutant(Mutant::FollowerIgnoresLaterMembership) {
                log[..applied_len].iter().any(has_quorum)
            } else {
                (is_leader || get_membership_len(log) <= applied_len)
                    && has_quorum(&log[log.len() - 1])
            }
        })
    }
}

impl Machine {
    fn get_members(&self) -> Members {
        self.disk.log.last().expect("a candidate or leader has a log").members
    }

    fn push_entry(&mut self, members: Members) {
        let entry = Entry { ballot: self.vote, members };
        self.disk.log = self.disk.log.iter().copied().chain([entry]).collect();
    }
}
