//! The queues of bound requests, and the decisions of when to serve and when to shed.

use std::collections::BTreeSet;
use std::time::Duration;

use leafsign_protocol::TeamId;

use super::BoundRequest;
use crate::core::fair_queue::FairQueue;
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

pub(super) type TeamQueues = FairQueue<TeamId, BoundRequest>;

impl TeamQueues {
    pub(super) fn push_request(&mut self, bound: BoundRequest) {
        self.push(bound.binding.get_leaf().team_id, bound);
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
            && queues.get_queue(team_id).is_some_and(|queue| {
                let is_long = queues.len() > self.recent_signature_count
                    && queue.len() * queues.get_key_count() >= queues.len();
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
        let waiting_since = self.queues.peek()?.waiting_since;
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
