//! Counts the unfinished jobs of each kind, and holds the queries that wait for a thread.

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_protocol::Mark;

use super::query_queue::{QueryEvent, QueryQueue};
use crate::work::{AdminQuery, JobQueueKind, Waiter};

#[derive(Clone, Debug, Default)]
pub struct JobQueues {
    job_counts: BTreeMap<JobQueueKind, usize>,
    queries: BTreeMap<JobQueueKind, QueryQueue<WaitingQuery>>,
}

#[derive(Clone, Debug)]
pub struct WaitingQuery {
    pub waiter: Waiter,
    pub mark: Mark,
    pub query: Box<AdminQuery>,
}

impl JobQueues {
    /// Counts a new job, unless `queue_kind` is at its capacity. Returns whether the job may start.
    pub fn admit_job(&mut self, queue_kind: JobQueueKind) -> bool {
        let count = self.job_counts.entry(queue_kind).or_default();
        let has_room = *count < queue_kind.get_capacity();
        *count += usize::from(has_room);
        has_room
    }

    /// Counts a new job, whatever the capacity of `queue_kind`.
    pub fn add_job(&mut self, queue_kind: JobQueueKind) {
        *self.job_counts.entry(queue_kind).or_default() += 1;
    }

    /// The jobs of checkpoints start without [`Self::admit_job`].
    pub fn finish_job(&mut self, queue_kind: JobQueueKind) {
        if queue_kind != JobQueueKind::Checkpoint {
            *self.job_counts.get_mut(&queue_kind).expect("a finished job was counted") -= 1;
        }
    }

    /// Returns false, and drops `waiting`, if its team or its queue is at its limit.
    pub fn push_query(&mut self, deadline: Duration, waiting: WaitingQuery) -> bool {
        let query = &waiting.query;
        let token = query.snapshot.state.authenticate(&query.token_hash);
        let (team_id, queue_kind) = (token.ok().map(|token| token.team_id), query.get_queue_kind());
        self.queries.entry(queue_kind).or_default().push(team_id, deadline, waiting)
    }

    /// Returns `None` while no thread of `queue_kind` is idle.
    pub fn pop_query(
        &mut self,
        now: Duration,
        queue_kind: JobQueueKind,
    ) -> Option<QueryEvent<WaitingQuery>> {
        if self.job_counts.get(&queue_kind) >= Some(&queue_kind.get_thread_count()) {
            return None;
        }
        self.queries.get_mut(&queue_kind)?.pop(now)
    }
}
