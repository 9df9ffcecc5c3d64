//! Counts the unfinished jobs of each kind, and holds the queries that wait for a thread.

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_protocol::Mark;

use super::query_queue::{QueryEvent, QueryQueue};
use crate::work::{AdminQuery, Lane, Waiter};

#[derive(Clone, Debug, Default)]
pub struct JobQueues {
    job_counts: BTreeMap<Lane, usize>,
    queries: BTreeMap<Lane, QueryQueue<WaitingQuery>>,
}

#[derive(Clone, Debug)]
pub struct WaitingQuery {
    pub waiter: Waiter,
    pub mark: Mark,
    pub query: Box<AdminQuery>,
}

impl JobQueues {
    /// Counts a new job, unless `lane` is at its capacity. Returns whether the job may start.
    pub fn admit_job(&mut self, lane: Lane) -> bool {
        let count = self.job_counts.entry(lane).or_default();
        let has_room = *count < lane.get_capacity();
        *count += usize::from(has_room);
        has_room
    }

    /// The jobs of checkpoints start without [`Self::admit_job`].
    pub fn finish_job(&mut self, lane: Lane) {
        if lane != Lane::Checkpoint {
            *self.job_counts.get_mut(&lane).expect("a finished job was counted") -= 1;
        }
    }

    /// Returns false, and drops `waiting`, if its team or its queue is at its limit.
    pub fn push_query(&mut self, deadline: Duration, waiting: WaitingQuery) -> bool {
        let query = &waiting.query;
        let token = query.snapshot.state.authenticate(&query.token_hash);
        let (team_id, lane) = (token.ok().map(|token| token.team_id), query.get_lane());
        self.queries.entry(lane).or_default().push(team_id, deadline, waiting)
    }

    /// Returns `None` while no thread of `lane` is idle.
    pub fn pop_query(&mut self, now: Duration, lane: Lane) -> Option<QueryEvent<WaitingQuery>> {
        if self.job_counts.get(&lane) >= Some(&lane.get_thread_count()) {
            return None;
        }
        self.queries.get_mut(&lane)?.pop(now)
    }
}
