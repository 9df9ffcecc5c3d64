//! Elections. A vote only promises to ignore lower ballots; the candidate compares the logs.
//!
//! The leader names a successor. A follower that suspects the leader votes for that successor
//! without being asked, and sends it the entries that it may lack. So a failover costs its detection
//! and half a round trip. A leader that sees a higher ballot votes for it too, so a false suspicion
//! costs only a handover. The successor relays the heartbeats, so one bad link rarely causes one. If
//! all that fails, voters campaign after a pre-vote. See journal/failover.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use leafsign_protocol::{
    Appended, Ballot, LogPosition, Mark, Priority, ReplicaId, Slot, Term, is_mutant,
};

use super::suspicions::{Jitter, Suspicions};
use super::ties::Candidacy;
use super::{Config, Confirmation, Incarnation, Message, Output, Raft};

/// A follower votes unasked at most once in this many election timeouts, which bounds what one
/// bad link or one stalling machine costs the others.
const UNASKED_VOTE_TIMEOUT_COUNT: u32 = 10;
/// Failed campaigns lengthen the timeout up to this factor, so that slow links still elect.
const MAX_BACKOFF_FACTOR: u32 = 8;
/// A stored vote waits for up to this many writes of other heads in turn: one that is in flight, the
/// vote, and a proxy write.
const AWAITED_WRITE_COUNT: u32 = 3;
/// Jitter lengthens the suspicion timeout up to this many election timeouts.
const MAX_SUSPICION_TIMEOUT_COUNT: u32 = 4;
/// A successor that lacks more gives way to its voter sooner than a link carries them.
const MAX_RELAY_BYTES: usize = 1 << 20;

#[derive(Clone, Debug)]
pub(super) struct Election {
    /// Whether the candidate of the vote has been heard as a leader, and is not suspected yet.
    has_leader: bool,
    /// The last contact with the leader, or else the last vote or campaign.
    waiting_since: Duration,
    /// Whether `waiting_since` is the time at which the head stored a vote.
    has_stored_vote: bool,
    vote_latency: Duration,
    /// Whether the replica that has this one's vote is silent, so that waiting for its votes is futile.
    is_candidate_silent: bool,
    /// The wall time, while a campaign must take its term from it (R3).
    campaign_time_ms: Option<u64>,
    /// The silence that jitter can explain.
    jitter_timeout: Duration,
    pub suspicions: Suspicions,
    /// The ballot whose leader this replica suspects as its successor.
    pub succeeded_ballot: Option<Ballot>,
    /// Whether this incarnation has had no leader, no campaign and no vote.
    is_first_wait: bool,
    /// When this replica last suspected its leader as the successor, and so began to expect votes.
    succession_started_at: Option<Duration>,
    /// The last frame from the leader of the vote, until [`Output::CutOff`].
    leader_heard_at: Option<Duration>,
    campaign_count: u32,
    pub successor: Option<ReplicaId>,
    /// The ballot and the sequence of the last heartbeat from the leader itself.
    pub last_heartbeat: (Ballot, u64),
    pub last_heartbeat_at: Duration,
    /// The silence after which the relay of a missed heartbeat has arrived, up to one heartbeat
    /// interval above the configured suspicion timeout.
    pub relay_timeout: Duration,
    /// The commit in the last heartbeat.
    pub leader_commit: Option<Mark>,
    /// Who gets the vote once the head holds it.
    pub unsent_vote: Option<VoteRecipients>,
    unasked_vote_at: Option<Duration>,
    /// The last campaign that this replica voted for, with the end of its candidate's log.
    campaign: Option<(Ballot, Option<Mark>)>,
    /// The ballot of that campaign, and its candidate's incarnation.
    answered_campaign: Option<(Ballot, u64)>,
    /// This replica's own last campaign.
    pub candidacy: Option<Candidacy>,
    pre_votes: BTreeSet<ReplicaId>,
    highest_pre_vote: Ballot,
    /// The latest vote of each slot for this replica.
    votes: BTreeMap<Slot, ReceivedVote>,
    /// A ballot of which a peer holds another fork than this log.
    forked_ballot: Option<Ballot>,
    /// Separates the campaigns of the voters; seeded by the ID's random nonce.
    jitter: u64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct ReceivedVote {
    pub from: ReplicaId,
    pub ballot: Ballot,
    /// The end of the voter's log.
    pub last: Option<Mark>,
    /// The mark in the voter's head.
    pub mark: Option<Mark>,
    pub incarnation: Option<Incarnation>,
    pub answered_nonce: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum VoteRecipients {
    Candidate(Priority),
    Peers(Priority),
}

impl Election {
    pub fn new(id: ReplicaId, now: Duration) -> Self {
        Self {
            has_leader: false,
            waiting_since: now,
            has_stored_vote: false,
            vote_latency: Duration::ZERO,
            is_candidate_silent: false,
            campaign_time_ms: None,
            jitter_timeout: Duration::ZERO,
            suspicions: Suspicions::default(),
            succeeded_ballot: None,
            is_first_wait: true,
            succession_started_at: None,
            leader_heard_at: None,
            campaign_count: 0,
            successor: None,
            last_heartbeat: Default::default(),
            last_heartbeat_at: now,
            relay_timeout: Duration::ZERO,
            leader_commit: None,
            unsent_vote: None,
            unasked_vote_at: None,
            campaign: None,
            answered_campaign: None,
            candidacy: None,
            pre_votes: BTreeSet::new(),
            highest_pre_vote: Ballot::default(),
            votes: BTreeMap::new(),
            forked_ballot: None,
            // A cold start's nonces are consecutive, so an exclusive or would make two seeds equal.
            jitter: id.nonce.wrapping_add(id.slot.0.into()),
        }
    }

    pub fn get_deadline(&self, config: &Config) -> Duration {
        if self.has_leader {
            return self.waiting_since + self.get_suspicion_timeout(config).max(self.relay_timeout);
        }
        let timeout =
            config.election_timeout * (1 + self.campaign_count / 2).min(MAX_BACKOFF_FACTOR);
        self.waiting_since
            + timeout * (64 + (self.jitter >> 59) as u32) / 64
            + self.get_vote_delay(config)
    }

    /// Returns how long the other votes may take after this replica has stored its own, or zero.
    fn get_vote_delay(&self, config: &Config) -> Duration {
        if !self.has_stored_vote || self.is_candidate_silent {
            return Duration::ZERO;
        }
        let transit_delay = self.get_suspicion_timeout(config) - config.suspicion_timeout;
        AWAITED_WRITE_COUNT * self.vote_latency + transit_delay
    }

    pub fn get_suspicion_timeout(&self, config: &Config) -> Duration {
        let max_timeout = MAX_SUSPICION_TIMEOUT_COUNT * config.election_timeout;
        self.jitter_timeout.min(max_timeout).max(config.suspicion_timeout)
    }

    /// Returns the last contact with a leader that is not suspected.
    pub fn find_leader_contact(&self) -> Option<Duration> {
        self.has_leader.then_some(self.waiting_since)
    }

    pub fn find_vote(&self, slot: Slot, ballot: Ballot) -> Option<&ReceivedVote> {
        self.votes.get(&slot).filter(|vote| vote.ballot == ballot)
    }

    fn restart_timer(&mut self, now: Duration) {
        (self.has_leader, self.has_stored_vote, self.waiting_since) = (false, false, now);
        self.pre_votes.clear();
        // One step of Knuth's 64-bit linear congruential generator.
        self.jitter = self.jitter.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
    }
}

impl Raft {
    /// Call it when a peer has a heartbeat or an entry of this follower's leader that it lacks.
    ///
    /// That postpones the suspicion by only half a timeout, so that a leader that failed between two
    /// frames is still replaced soon.
    pub(super) fn record_indirect_leader_contact(&mut self, now: Duration) {
        let election = &mut self.election;
        let timeout = election.get_suspicion_timeout(&self.config);
        if election.has_leader {
            election.waiting_since = election.waiting_since.max(now.saturating_sub(timeout / 2));
        }
        if election.leader_heard_at.take_if(|heard_at| now > *heard_at + 2 * timeout).is_some() {
            self.outputs.push(Output::CutOff);
        }
    }

    /// Names the voter that takes over if this leader fails.
    pub fn set_successor(&mut self, successor: Option<ReplicaId>) {
        self.election.successor = successor;
    }

    /// Sets how long the other voters take to write their heads.
    pub fn set_vote_latency(&mut self, latency: Duration) {
        self.election.vote_latency = latency;
    }

    pub fn set_candidate_silent(&mut self, is_silent: bool) {
        self.election.is_candidate_silent = is_silent;
    }

    /// With `wall_time_ms`, a campaign's term is at least the age of its epoch in milliseconds. It then
    /// exceeds every term of a history that a rollback of the heads has lost.
    pub fn set_campaign_time(&mut self, wall_time_ms: Option<u64>) {
        self.election.campaign_time_ms = wall_time_ms.filter(|_| !is_mutant!(RepeatsTerm));
    }

    pub fn set_jitter(&mut self, now: Duration, jitter: Jitter) {
        self.election.jitter_timeout =
            self.election.suspicions.compute_timeout(now, jitter, self.is_leader());
    }

    /// Starts the first campaign of this incarnation without waiting for a timeout. Call it only on
    /// the replica with the highest log, and only if every voter reports that it has no leader.
    pub fn campaign_after_restart(&mut self, now: Duration) {
        if self.can_campaign(self.vote) && self.election.is_first_wait && !self.is_leader() {
            self.check_leader(now, Duration::ZERO);
        }
    }

    /// Returns whether this replica leads, is a candidate, or is the leader's successor.
    pub fn expects_to_lead(&self) -> bool {
        self.vote.leader == self.id || self.election.successor == Some(self.id)
    }

    /// Stops leading, and tells the followers to vote for `successor`.
    pub fn hand_over(&mut self, now: Duration, successor: ReplicaId) {
        assert!(self.is_leader(), "only a leader hands over");
        self.cast_vote(now, get_next_ballot(self.vote, successor));
    }

    pub(super) fn has_heard_leader(&self) -> bool {
        self.election.has_leader || self.is_leader()
    }

    pub(super) fn has_live_leader(&self, now: Duration) -> bool {
        self.election.has_leader && now < self.election.get_deadline(&self.config)
    }

    /// Returns whether the leader of `ballot` is current.
    pub(super) fn follow_leader(&mut self, now: Duration, ballot: Ballot) -> bool {
        if ballot < self.vote || ballot.leader.slot == self.id.slot {
            return false;
        }
        if ballot > self.vote {
            self.raise_vote(ballot);
            self.election.successor = None;
        }
        let election = &mut self.election;
        (election.has_leader, election.waiting_since, election.campaign_count) = (true, now, 0);
        (election.leader_heard_at, election.has_stored_vote) = (Some(now), false);
        (election.succeeded_ballot, election.is_first_wait) = (None, false);
        election.pre_votes.clear();
        true
    }

    pub(super) fn check_leader(&mut self, now: Duration, stall: Duration) {
        if self.election.has_leader && !stall.is_zero() {
            self.election.waiting_since = now;
        } else if self.election.has_leader {
            self.suspect_leader(now);
        } else {
            self.election.restart_timer(now);
            // A campaign would replace the vote before anyone has received it.
            if self.can_campaign(self.vote) && self.election.unsent_vote.is_none() {
                self.election.campaign_count += 1;
                self.election.is_first_wait = false;
                let last = self.log.get_last();
                self.broadcast(Priority::Control, &Message::RequestPreVote { last });
                self.election.pre_votes.insert(self.id);
                self.handle_pre_vote(now, self.id, self.vote);
            }
        }
    }

    /// Stops leading without a quorum.
    pub fn resign(&mut self, now: Duration) {
        self.outputs.push(Output::CutOff);
        match self.election.successor {
            Some(successor) => self.hand_over(now, successor),
            None => {
                self.replication = None;
                self.election.restart_timer(now);
            }
        }
    }

    pub(super) fn handle_pre_vote_request(
        &mut self,
        now: Duration,
        from: ReplicaId,
        last: Option<Mark>,
    ) {
        self.record_peer_entry(last);
        // Another campaign would replace the votes that are still being written.
        let election = &self.election;
        let write_delay = AWAITED_WRITE_COUNT * election.vote_latency;
        let is_voting = election.unsent_vote.is_some()
            || election.succession_started_at.is_some_and(|at| now < at + write_delay)
            || now < election.waiting_since + election.get_vote_delay(&self.config);
        // If H10 needs every vote, only the highest log can win, so a shorter one must not block it.
        let is_higher = election
            .campaign
            .is_some_and(|(ballot, offered)| ballot == self.vote && is_ahead(last, offered));
        if self.get_leader(now).is_none() && (is_higher || !is_voting) && self.accepts_log(last) {
            self.send_control(from.slot, Message::GrantPreVote { vote: self.vote });
        }
    }

    pub(super) fn handle_pre_vote(&mut self, now: Duration, from: ReplicaId, vote: Ballot) {
        let (is_intact, election) = (self.is_intact(), &mut self.election);
        if vote.term.epoch > self.vote.term.epoch {
            return;
        }
        // H10 can require a voter whose answer is always too late for the pre-vote's majority.
        election.highest_pre_vote = election.highest_pre_vote.max(vote).max(self.vote);
        if election.pre_votes.is_empty() {
            return;
        }
        election.pre_votes.insert(from);
        // A log that lacks its own head's mark can still hold every commit, as the others' votes show.
        let is_granted = |id| election.pre_votes.contains(&id) && (id != self.id || is_intact);
        if self.log.get_members().has_quorum(is_granted) {
            let mut ballot = get_next_ballot(election.highest_pre_vote, self.id);
            let Term { epoch, number } = ballot.term;
            let age_ms = election.campaign_time_ms.unwrap_or(0).saturating_sub(epoch.get_time_ms());
            ballot.term.number = number.max(age_ms);
            election.campaign = Some((ballot, self.log.get_last()));
            self.cast_vote(now, ballot);
        }
    }

    pub(super) fn handle_vote(&mut self, now: Duration, vote: ReceivedVote) {
        let ReceivedVote { from, ballot, last, .. } = vote;
        // Only a cold start changes the epoch, since only it claims the reservation stores.
        if ballot < self.vote || ballot.term.epoch != self.vote.term.epoch {
            return;
        }
        let has_leader = self.get_leader(now).is_some() && from != self.vote.leader;
        if ballot.leader != self.id {
            let is_handover = from == self.vote.leader && from != ballot.leader && self.is_intact();
            let is_campaign = from == ballot.leader && self.accepts_log(last);
            if is_handover || (is_campaign && !has_leader) {
                self.election.campaign = is_campaign.then_some((ballot, last));
                self.election.answered_campaign =
                    vote.incarnation.filter(|_| is_campaign).map(|it| (ballot, it.nonce));
                self.cast_vote(now, ballot);
            }
            return;
        }
        self.election.votes.insert(from.slot, vote);
        self.lead_if_elected(now);
        // Two replicas that both lack each other's marks would pass the vote back and forth forever.
        let may_vote = !has_leader && !self.is_leader() && self.is_intact();
        // The other votes may have raised this replica's above `ballot`.
        if !may_vote || ballot < self.vote || !self.log.get_members().is_voter(from) {
            return;
        }
        if is_ahead(last, self.log.get_last()) {
            self.cast_vote(now, get_next_ballot(ballot, from));
        } else if ballot > self.vote && self.can_campaign(ballot) {
            self.cast_vote(now, ballot);
        }
    }

    /// Returns the highest ballot with a vote that this replica could still win.
    pub(super) fn find_campaign_ballot(&self) -> Option<Ballot> {
        let ballots = self.election.votes.values().map(|vote| vote.ballot).chain([self.vote]);
        let is_open = |ballot: &Ballot| {
            ballot.leader == self.id
                && *ballot >= self.vote
                && *ballot > self.adopted_vote.max(self.log.get_last_ballot())
        };
        // Term 0 belongs to the coordinator of a cold start.
        let ballot = ballots.filter(is_open).max().filter(|ballot| ballot.term.number > 0);
        ballot.filter(|ballot| self.can_campaign(*ballot))
    }

    /// A vote counts once this log passes its mark, which no lower ballot can move (H4).
    pub(super) fn count_vote(&self, voter: ReplicaId, ballot: Ballot) -> Option<Confirmation> {
        if let Some(head) = self.head.filter(|head| head.id == voter) {
            let has_voted = head.vote == ballot || is_mutant!(CountsOwnVoteBeforeWrite);
            return (has_voted && self.log.counts_vote(head.mark, None))
                .then(|| self.get_confirmation());
        }
        let vote = self.election.find_vote(voter.slot, ballot).filter(|vote| {
            let floor = vote.last.map(|last| last.position);
            vote.from == voter && self.log.counts_vote(vote.mark, floor)
        });
        vote.map(|vote| self.classify_vote(voter.slot, vote.incarnation)).or_else(|| {
            let head = self.find_proxied_head(voter)?;
            (head.vote == ballot && self.can_use_head(head))
                .then(|| Confirmation::from_proxied_head(head))
        })
    }

    pub(super) fn lead_if_elected(&mut self, now: Duration) {
        let Some(ballot) = self.find_campaign_ballot() else { return };
        let has_voted = |voter| self.count_vote(voter, ballot).is_some();
        let members = self.log.get_members();
        if self.has_confirmed_quorum(|voter| self.count_vote(voter, ballot))
            || self.has_confirmed_quorum(|voter| self.count_answer(voter, ballot))
            || (is_mutant!(CountsUnconfirmedVote) && members.has_quorum(has_voted))
        {
            self.raise_vote(ballot);
            self.start_leading(now, None, &[]);
        } else if ballot > self.vote
            && self.is_intact()
            && members.has_quorum(|voter| voter == self.id || has_voted(voter))
        {
            self.cast_vote(now, ballot);
        }
    }

    /// Votes for `ballot`. The vote leaves once the head holds it.
    pub(super) fn cast_vote(&mut self, now: Duration, ballot: Ballot) {
        // A leader's vote follows its appends, so that the successor has its whole log by then.
        let recipients = match self.is_leader() {
            true => VoteRecipients::Peers(Priority::Log),
            false if ballot.leader == self.id => VoteRecipients::Peers(Priority::Control),
            false => VoteRecipients::Candidate(Priority::Control),
        };
        self.cast_vote_to(now, ballot, recipients);
    }

    fn cast_vote_to(&mut self, now: Duration, ballot: Ballot, recipients: VoteRecipients) {
        tracing::info!(term = %ballot.term, candidate = %ballot.leader.slot, "voting");
        self.raise_vote(ballot);
        self.election.is_first_wait = false;
        self.election.candidacy = (ballot.leader == self.id).then(|| self.create_candidacy(ballot));
        (self.election.unsent_vote, self.election.leader_heard_at) = (Some(recipients), None);
        self.election.restart_timer(now);
        self.send_stored_vote(now);
    }

    pub(super) fn send_stored_vote(&mut self, now: Duration) {
        let ballot = self.vote;
        let head = self.head.filter(|head| head.vote == ballot || is_mutant!(VotesBeforeHeadWrite));
        if let Some(head) = head
            && let Some(recipients) = self.election.unsent_vote.take()
        {
            if !self.election.has_leader {
                (self.election.has_stored_vote, self.election.waiting_since) = (true, now);
            }
            // A candidate offers its log, and a voter states what it requires.
            let last =
                if ballot.leader == self.id { self.log.get_last() } else { self.get_vote_floor() };
            let (mark, incarnation) = (head.mark, Some(self.get_incarnation()));
            let answered = self.election.answered_campaign.filter(|it| it.0 == ballot);
            let answered_nonce = Appended(answered.map(|(_, nonce)| nonce));
            let message = Message::Vote { ballot, last, mark, incarnation, answered_nonce };
            match recipients {
                VoteRecipients::Peers(priority) => self.broadcast(priority, &message),
                VoteRecipients::Candidate(_) if ballot.leader.slot == self.id.slot => {}
                VoteRecipients::Candidate(priority) => {
                    self.check_promise(&message);
                    self.outputs.push(Output::Send { to: ballot.leader.slot, priority, message })
                }
            }
        }
        self.lead_if_elected(now);
    }

    /// Returns whether this replica may lead `ballot`. Only a cold start changes the epoch.
    pub(super) fn can_campaign(&self, ballot: Ballot) -> bool {
        self.has_head()
            && self.is_voter()
            && self.permissions.may_campaign
            && ballot.term.epoch == self.log.get_last_ballot().term.epoch
    }

    /// Returns whether a candidate whose log ends at `last` could count this replica's vote.
    fn accepts_log(&self, last: Option<Mark>) -> bool {
        self.has_head() && !is_ahead(self.get_vote_floor(), last)
    }

    /// Returns the entry that a candidate must not be behind. The head's mark would do, but the
    /// log's end also protects a commit that a store has lost. The longer of two forks may be dead.
    pub fn get_vote_floor(&self) -> Option<Mark> {
        let is_forked = self.election.forked_ballot == Some(self.log.get_last_ballot());
        let uses_mark = (!self.is_intact() && !is_mutant!(IgnoresVoteMark))
            || (is_forked && !is_mutant!(ComparesEndsOfForks));
        match self.head.filter(|_| uses_mark) {
            Some(head) => head.mark,
            None => self.log.get_last(),
        }
    }

    /// Notes whether `mark`, from a peer's log or head, is on another fork of this log's last ballot.
    pub fn record_peer_entry(&mut self, mark: Option<Mark>) {
        if mark.is_some_and(|mark| self.log.is_on_other_fork(&mark)) {
            self.election.forked_ballot = Some(self.log.get_last_ballot());
        }
    }

    pub(super) fn clear_election(&mut self, now: Duration) {
        self.election.restart_timer(now);
        (self.election.campaign_count, self.election.successor, self.election.leader_heard_at) =
            (0, None, None);
    }

    fn suspect_leader(&mut self, now: Duration) {
        self.election.restart_timer(now);
        self.election.suspicions.record_suspicion(now, self.vote.leader);
        let is_successor = self.election.successor == Some(self.id);
        self.election.succession_started_at = is_successor.then_some(now);
        self.election.succeeded_ballot = is_successor.then_some(self.vote);
        self.campaign_if_reported(now);
        let interval = UNASKED_VOTE_TIMEOUT_COUNT * self.config.election_timeout;
        let may_vote =
            self.is_voter() && self.election.unasked_vote_at.is_none_or(|at| now >= at + interval);
        let successor = self.election.successor.filter(|id| id.slot != self.id.slot);
        if let Some(successor) = successor.filter(|_| may_vote && self.is_intact()) {
            self.election.unasked_vote_at = Some(now);
            let priority = match self.relay_entries(successor) {
                true => Priority::Log,
                false => Priority::Control,
            };
            let ballot = get_next_ballot(self.vote, successor);
            self.cast_vote_to(now, ballot, VoteRecipients::Candidate(priority));
        }
    }

    /// Sends `successor` the entries that it has not acknowledged, and returns whether it did. Without
    /// them it would pass the vote back, which costs half a round trip and two writes of a head.
    fn relay_entries(&mut self, successor: ReplicaId) -> bool {
        let indexes = self.log.get_first_index()..self.log.get_next_index();
        let count = self.acknowledgements.find_acknowledged_count(successor);
        let Some(index) = count.filter(|count| indexes.contains(count)) else { return false };
        let entries = self.log.copy_entries(index, MAX_RELAY_BYTES);
        if index + (entries.len() as u64) < indexes.end {
            return false;
        }
        let previous = self.log.get_mark_before(index);
        let message = Message::RelayAppend { ballot: self.vote, previous, entries };
        self.outputs.push(Output::Send { to: successor.slot, priority: Priority::Log, message });
        true
    }
}

pub(super) fn get_next_ballot(ballot: Ballot, leader: ReplicaId) -> Ballot {
    Ballot { term: Term { number: ballot.term.number + 1, ..ballot.term }, leader }
}

/// Returns whether the log that ends at `first` is higher than the one that ends at `second`.
fn is_ahead(first: Option<Mark>, second: Option<Mark>) -> bool {
    let get_position = |mark: Option<Mark>| -> Option<LogPosition> { Some(mark?.position) };
    get_position(first) > get_position(second)
}
