//! The state of the Raft model and its transitions.

use std::sync::Arc;

use super::log::{
    Acknowledgement, Change, Entry, MAX_SLOT_COUNT, Members, RaftId, Term, UNHELD_ID,
    get_common_len, get_first_id, get_last_position, get_membership_len,
};
use super::{Action, Bounds, Mutant, RaftModel};

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct State {
    machines: Vec<Machine>,
    /// Sorted. Those for committed entries are dropped.
    acknowledgements: Vec<Acknowledgement>,
    disk_copy: Option<(usize, Disk)>,
    /// Bit `n` is set once a founder has proposed epoch `n`; the real nonce makes epochs unique.
    proposed_epochs: u8,
    remaining: Bounds,
    /// The longest log that any node can know to be committed.
    pub(super) committed: Arc<[Entry]>,
    pub(super) has_conflict: bool,
    /// Whether in the last action a follower committed an entry that no leader could.
    pub(super) is_follower_ahead: bool,
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
struct Machine {
    id: RaftId,
    role: Role,
    disk: Disk,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
struct Disk {
    term: Term,
    log: Arc<[Entry]>,
    /// Whether the disk counts toward a cold start (R5). A rolled-back disk is treated as uncounted,
    /// because the vouchers or the operator have to exclude the loss that it can cause.
    is_counted: bool,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
enum Role {
    Follower,
    /// `votes` holds the ID that voted in each slot.
    Candidate {
        votes: [RaftId; MAX_SLOT_COUNT],
    },
    Leader,
    /// `voters` holds the promisers' new IDs, and `counted_slots` a bit per counted promiser.
    Founder {
        voters: [RaftId; MAX_SLOT_COUNT],
        counted_slots: u8,
    },
}

impl State {
    /// Returns a bootstrapped cluster that machine 0 leads.
    pub(super) fn new(model: &RaftModel) -> Self {
        let slot_count = model.get_slot_count();
        let term = Term { epoch: 0, number: 1 };
        let voters =
            std::array::from_fn(
                |slot| if slot < slot_count { get_first_id(slot) } else { UNHELD_ID },
            );
        let log: Arc<[Entry]> =
            [Entry { term, leader: 0, members: Members { voters, change: None } }].into();
        let create_machine = |machine| Machine {
            id: get_first_id(machine),
            role: if machine == 0 { Role::Leader } else { Role::Follower },
            disk: if machine < slot_count {
                Disk { term, log: log.clone(), is_counted: true }
            } else {
                Disk::default()
            },
        };
        Self {
            machines: (0..model.machine_slots.len()).map(create_machine).collect(),
            acknowledgements: Vec::new(),
            disk_copy: None,
            proposed_epochs: 0,
            remaining: model.bounds,
            committed: log,
            has_conflict: false,
            is_follower_ahead: false,
        }
    }

    pub(super) fn list_actions(&self, model: &RaftModel, actions: &mut Vec<Action>) {
        for (index, machine) in self.machines.iter().enumerate() {
            self.list_faults(index, actions);
            self.list_cold_start_actions(model, index, actions);
            if machine.role == Role::Leader {
                self.list_leader_actions(model, index, actions);
            } else {
                self.list_election_actions(index, actions);
                self.list_join_truncations(model, index, actions);
            }
        }
    }

    pub(super) fn apply_action(&mut self, model: &RaftModel, action: Action) {
        match action {
            Action::Campaign { candidate, term, voter } => {
                self.remaining.elections -= 1;
                self.machines[candidate].disk.term = term;
                self.machines[candidate].role =
                    Role::Candidate { votes: [UNHELD_ID; MAX_SLOT_COUNT] };
                self.grant_vote(model, candidate, candidate);
                self.grant_vote(model, candidate, voter);
            }
            Action::Vote { candidate, voter } => self.grant_vote(model, candidate, voter),
            Action::Propose { leader } => {
                self.remaining.proposals -= 1;
                self.append_entry(leader, self.machines[leader].get_members());
            }
            Action::Replicate { leader, follower, len } => {
                self.replicate_log(model, leader, follower, len)
            }
            Action::AddLearner { leader, learner } => {
                self.remaining.learners -= 1;
                let change = Change {
                    slot: model.machine_slots[learner],
                    id: self.machines[learner].id,
                    is_joint: false,
                };
                self.append_entry(
                    leader,
                    Members { change: Some(change), ..self.machines[leader].get_members() },
                );
            }
            Action::AdvanceChange { leader } => {
                let old = self.machines[leader].get_members();
                let joint = Members {
                    change: old.change.map(|change| Change { is_joint: true, ..change }),
                    ..old
                };
                let finished = Members { voters: joint.get_new_voters(), change: None };
                let finishes = old.is_joint() || model.has_mutant(Mutant::SkipsJointMembership);
                self.append_entry(leader, if finishes { finished } else { joint });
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
                self.machines[founder].disk.term = Term { epoch, number: 0 };
                self.machines[founder].role =
                    Role::Founder { voters: [UNHELD_ID; MAX_SLOT_COUNT], counted_slots: 0 };
                self.give_promise(model, founder, founder);
            }
            Action::Promise { founder, promiser } => self.give_promise(model, founder, promiser),
            Action::Found { founder } => {
                let Role::Founder { voters, .. } = self.machines[founder].role else {
                    unreachable!("not a founder")
                };
                self.machines[founder].role = Role::Follower;
                self.machines[founder].push_entry(Members { voters, change: None });
            }
        }
        self.advance_commit(model);
    }

    pub(super) fn count_committed_epochs(&self) -> usize {
        self.committed.iter().filter(|entry| entry.term.number == 0).count()
    }

    pub(super) fn has_superseded_founding_entry(&self) -> bool {
        self.machines.iter().any(|machine| {
            let common_len = get_common_len(&machine.disk.log, &self.committed);
            common_len < self.committed.len()
                && machine.disk.log[common_len..].iter().any(|entry| entry.term.number == 0)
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

    fn list_election_actions(&self, candidate: usize, actions: &mut Vec<Action>) {
        let own = &self.machines[candidate];
        let Some(members) = own
            .disk
            .log
            .last()
            .map(|entry| entry.members)
            .filter(|members| members.is_voter(own.id))
        else {
            return;
        };
        for (voter, other) in self.list_peers(candidate) {
            if !members.is_voter(other.id)
                || get_last_position(&other.disk.log) > get_last_position(&own.disk.log)
            {
                continue;
            }
            if matches!(own.role, Role::Candidate { .. }) && other.disk.term < own.disk.term {
                actions.push(Action::Vote { candidate, voter });
            }
            if self.remaining.elections > 0 {
                // The candidate may first learn the term of any machine, such as a promise.
                for observed in &self.machines {
                    let seen = own.disk.term.max(other.disk.term).max(observed.disk.term);
                    let action = Action::Campaign {
                        candidate,
                        term: Term { number: seen.number + 1, ..seen },
                        voter,
                    };
                    if !actions.contains(&action) {
                        actions.push(action);
                    }
                }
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
        let skips_commit =
            model.has_mutant(Mutant::PromotesUncommittedLearner) && !members.is_joint();
        if members.change.is_some() && (is_membership_committed || skips_commit) {
            actions.push(Action::AdvanceChange { leader });
        }
        for (follower, other) in self.list_peers(leader) {
            let is_member = members.is_voter(other.id)
                || members.change.is_some_and(|change| change.id == other.id);
            if self.remaining.learners > 0
                && is_membership_committed
                && !members.is_joint()
                && !is_member
            {
                actions.push(Action::AddLearner { leader, learner: follower });
            }
            // A replaced voter receives entries too, until the leader stops its replication stream.
            if (is_member || log[0].members.is_voter(other.id)) && other.disk.term <= own.disk.term
            {
                let first_len = get_common_len(log, &other.disk.log) + 1;
                let lens = if model.splits_appends { first_len } else { first_len.max(log.len()) }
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
            let epochs = own.disk.term.epoch + 1..=model.bounds.cold_starts;
            let unused_epochs = epochs.filter(|epoch| self.proposed_epochs & (1 << epoch) == 0);
            actions.extend(unused_epochs.map(|epoch| Action::ProposeEpoch { founder, epoch }));
        }
        let Role::Founder { voters, counted_slots } = own.role else { return };
        if counted_slots.count_ones() as usize > model.get_slot_count() / 2 {
            actions.push(Action::Found { founder });
        }
        for (promiser, other) in self.list_peers(founder) {
            let is_repeated = model.has_mutant(Mutant::PromisesEqualEpoch)
                && other.disk.term.epoch == own.disk.term.epoch;
            if voters[usize::from(model.machine_slots[promiser])] == UNHELD_ID
                && (other.disk.term.epoch < own.disk.term.epoch || is_repeated)
            {
                actions.push(Action::Promise { founder, promiser });
            }
        }
    }

    fn list_peers(&self, machine: usize) -> impl Iterator<Item = (usize, &Machine)> {
        self.machines.iter().enumerate().filter(move |(index, _)| *index != machine)
    }

    fn grant_vote(&mut self, model: &RaftModel, candidate: usize, voter: usize) {
        let Role::Candidate { mut votes } = self.machines[candidate].role else {
            unreachable!("not a candidate")
        };
        self.machines[voter].disk.term = self.machines[candidate].disk.term;
        self.machines[voter].role = Role::Follower;
        votes[voter] = self.machines[voter].id;
        let members = self.machines[candidate].get_members();
        if members.has_quorum(model.get_slot_count(), |id| id != UNHELD_ID && votes.contains(&id)) {
            self.machines[candidate].role = Role::Leader;
            self.append_entry(candidate, members);
        } else {
            self.machines[candidate].role = Role::Candidate { votes };
        }
    }

    fn append_entry(&mut self, leader: usize, members: Members) {
        self.machines[leader].push_entry(members);
        self.acknowledge_log(leader);
    }

    fn replicate_log(&mut self, model: &RaftModel, leader: usize, follower: usize, len: usize) {
        let Disk { term, log, .. } = self.machines[leader].disk.clone();
        let machine = &mut self.machines[follower];
        let is_counted = machine.disk.is_counted
            || log[..len].iter().any(|entry| entry.members.is_voter(machine.id))
            || model.has_mutant(Mutant::CountsDiskBeforePromotion);
        machine.role = Role::Follower;
        machine.disk = Disk { term, log: log[..len].into(), is_counted };
        self.acknowledge_log(follower);
    }

    fn acknowledge_log(&mut self, machine: usize) {
        let Machine { id, disk, .. } = &self.machines[machine];
        self.acknowledgements.retain(|old| (old.term, old.id) != (disk.term, *id));
        self.acknowledgements.push(Acknowledgement {
            term: disk.term,
            id: *id,
            len: disk.log.len() as u8,
        });
        self.acknowledgements.sort_unstable();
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
            Some(Mutant::ForgetsTerm) => disk.term = Term::default(),
            _ => {}
        }
        machine.disk = disk;
        if model.has_mutant(Mutant::InitializesEmptyDisk) && machine.disk.log.is_empty() {
            let mut voters = [UNHELD_ID; MAX_SLOT_COUNT];
            self.machines.iter().enumerate().for_each(|(slot, machine)| voters[slot] = machine.id);
            self.machines[index].push_entry(Members { voters, change: None });
        }
    }

    fn give_promise(&mut self, model: &RaftModel, founder: usize, promiser: usize) {
        let Machine { role: Role::Founder { mut voters, mut counted_slots }, disk, .. } =
            self.machines[founder].clone()
        else {
            unreachable!("not a founder")
        };
        let machine = &mut self.machines[promiser];
        machine.disk.term = disk.term;
        machine.role = Role::Follower;
        machine.id += u8::from(!model.has_mutant(Mutant::PromiseKeepsRaftId));
        let slot = model.machine_slots[promiser];
        counted_slots |= u8::from(machine.disk.is_counted) << slot;
        if machine.disk.is_counted || model.has_mutant(Mutant::UncountedPromiserVotes) {
            voters[usize::from(slot)] = machine.id;
        }
        let aborts = get_last_position(&machine.disk.log) > get_last_position(&disk.log)
            && !model.has_mutant(Mutant::FounderIgnoresHigherLog);
        self.machines[founder].role =
            if aborts { Role::Follower } else { Role::Founder { voters, counted_slots } };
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
            committed.get(usize::from(old.len) - 1).is_none_or(|entry| entry.term != old.term)
        });
    }

    /// Returns a length at which `machine` can commit entries that are not in `self.committed`.
    fn find_commit_len(&self, model: &RaftModel, machine: &Machine) -> Option<usize> {
        let Disk { term, log, .. } = &machine.disk;
        let applied_len = get_common_len(log, &self.committed);
        let is_leader = machine.role == Role::Leader;
        let has_follower_mutant = |mutant| !is_leader && model.has_mutant(mutant);
        (applied_len + 1..=log.len()).rev().find(|len| {
            if log[len - 1].term != *term
                && !has_follower_mutant(Mutant::FollowerCountsInheritedEntry)
            {
                return false;
            }
            let has_acknowledged = |id| {
                self.acknowledgements.iter().any(|given| {
                    given.id == id
                        && usize::from(given.len) >= *len
                        && (given.term == *term || has_follower_mutant(Mutant::FollowerMixesTerms))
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
        let entry = Entry { term: self.disk.term, leader: self.id, members };
        self.disk.log = self.disk.log.iter().copied().chain([entry]).collect();
    }
}
