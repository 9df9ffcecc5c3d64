//! The queues of bound requests, and the decisions of when to serve and when to shed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use leafsign_protocol::TeamId;

use super::BoundRequest;
use crate::jobs::SubtreeId;

/// Beyond this queueing delay callers time out, and send copies that add to the load.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(250);
/// A backlog must last this long before anything is shed. The burst after an election is shorter.
const OVERLOAD_DELAY: Duration = Duration::from_millis(1500);
/// A backlog has ended once the queues have been empty for this long.
const RECOVERY_DELAY: Duration = Duration::from_millis(300);
/// Subtrees for replays are computed at once up to this rate per thread, a quarter of its time.
const PROMPT_REPLAY_INTERVAL: Duration = Duration::from_millis(12);
const PROMPT_REPLAY_BURST: Duration = Duration::from_millis(100);
/// Beyond that rate a replay first waits this long for its caller to cancel it.
const REPLAY_HOLD: Duration = Duration::from_millis(60);
/// While other requests queue, a replay yields to them for this long.
const BACKLOG_REPLAY_HOLD: Duration = Duration::from_millis(500);

/// One queue per team; the teams take turns.
#[derive(Clone, Default)]
pub(super) struct TeamQueues {
    queues: BTreeMap<TeamId, VecDeque<BoundRequest>>,
    last_team: TeamId,
    request_count: usize,
}

impl TeamQueues {
    pub fn is_empty(&self) -> bool {
        self.request_count == 0
    }

    pub fn push_request(&mut self, bound: BoundRequest) {
        self.queues.entry(bound.binding.get_leaf().team_id).or_default().push_back(bound);
        self.request_count += 1;
    }

    pub fn peek_request(&self) -> Option<&BoundRequest> {
        let mut later_teams =
            self.queues.range((Bound::Excluded(self.last_team), Bound::Unbounded));
        later_teams.next().or(self.queues.first_key_value())?.1.front()
    }

    pub fn pop_request(&mut self) -> Option<BoundRequest> {
        self.last_team = self.peek_request()?.binding.get_leaf().team_id;
        let queue = self.queues.get_mut(&self.last_team)?;
        let bound = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&self.last_team);
        }
        self.request_count -= 1;
        bound
    }

    pub fn remove_requests(
        &mut self,
        is_removed: impl Fn(&BoundRequest) -> bool,
    ) -> Vec<BoundRequest> {
        let mut removed = Vec::new();
        self.queues.retain(|_, queue| {
            removed.extend(queue.iter().filter(|bound| is_removed(bound)).cloned());
            queue.retain(|bound| !is_removed(bound));
            !queue.is_empty()
        });
        self.request_count -= removed.len();
        removed
    }
}

/// Tells a lasting overload from a burst.
#[derive(Clone, Default)]
pub(super) struct Overload {
    /// When the current backlog was first and last seen.
    backlog_period: Option<(Duration, Duration)>,
    /// Signatures finished in about the last `MAX_QUEUE_DELAY`.
    recent_signature_count: usize,
}

impl Overload {
    pub fn count_signature(&mut self) {
        self.recent_signature_count += 1;
    }

    /// Called once per heartbeat.
    pub fn observe_queues(&mut self, now: Duration, queues: &TeamQueues) {
        self.recent_signature_count = self.recent_signature_count * 2 / 3;
        self.backlog_period
            .take_if(|(_, last_seen)| now > *last_seen + RECOVERY_DELAY && queues.is_empty());
        if !queues.is_empty() {
            self.backlog_period.get_or_insert((now, now)).1 = now;
        }
    }

    /// Whether a new request of `team_id` would queue for too long. Only a team with at least the
    /// average backlog is refused.
    pub fn must_shed(&self, now: Duration, queues: &TeamQueues, team_id: TeamId) -> bool {
        self.backlog_period.is_some_and(|(first_seen, _)| now >= first_seen + OVERLOAD_DELAY)
            && queues.queues.get(&team_id).is_some_and(|queue| {
                let is_long = queues.request_count > self.recent_signature_count
                    && queue.len() * queues.queues.len() >= queues.request_count;
                is_long || now >= queue[0].waiting_since + MAX_QUEUE_DELAY
            })
    }
}

/// Replays whose subtree is not cached. Most are hedges: copies of a slow request, which the signer
/// that holds the lease is about to answer. Each costs one signature, or 30 if its subtree must be
/// computed. Served as they come, the hedges after one election keep all signers saturated, and
/// cause more.
#[derive(Clone, Default)]
pub(super) struct Replays {
    pub queues: TeamQueues,
    /// The subtrees being computed for replays.
    pub computing: BTreeSet<SubtreeId>,
    /// When the next subtree is within the rate of `PROMPT_REPLAY_INTERVAL`.
    next_prompt_at: Duration,
}

impl Replays {
    /// Returns when the next replay may start. Replays get every thread or, while other requests
    /// queue, a quarter of the threads after a longer wait.
    pub fn get_deadline(&self, thread_count: usize, has_backlog: bool) -> Option<Duration> {
        let waiting_since = self.queues.peek_request()?.waiting_since;
        let (max_subtree_count, deadline) = if has_backlog {
            (thread_count.div_ceil(4), waiting_since + BACKLOG_REPLAY_HOLD)
        } else {
            (thread_count, self.next_prompt_at.min(waiting_since + REPLAY_HOLD))
        };
        (self.computing.len() < max_subtree_count).then_some(deadline)
    }

    pub fn start_subtree(&mut self, now: Duration, subtree_id: SubtreeId, thread_count: usize) {
        self.computing.insert(subtree_id);
        let counted_from = self.next_prompt_at.max(now.saturating_sub(PROMPT_REPLAY_BURST));
        self.next_prompt_at =
            (counted_from + PROMPT_REPLAY_INTERVAL / thread_count as u32).min(now + REPLAY_HOLD);
    }
}
