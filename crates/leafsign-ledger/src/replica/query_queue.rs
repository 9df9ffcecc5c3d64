//! The queue of queries that need a job, such as audit searches and lists. Teams take turns, and a
//! query whose caller has timed out never starts, so a caller that leaves costs at most one page.

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_flow::FairQueue;
use leafsign_protocol::TeamId;

/// Waiting queries of one team; its further ones are declined.
const MAX_TEAM_QUERY_COUNT: usize = 256;
/// Each waiting query holds a snapshot of the state.
const MAX_QUERY_COUNT: usize = 4 * MAX_TEAM_QUERY_COUNT;

/// The key is the caller's team, or `None` for an invalid token.
#[derive(Clone, Debug)]
pub struct QueryQueue<T> {
    queue: FairQueue<Option<TeamId>, (Option<TeamId>, Duration, T)>,
    team_counts: BTreeMap<Option<TeamId>, usize>,
}

#[derive(Debug, Eq, PartialEq)]
pub enum QueryEvent<T> {
    Start(T),
    TimedOut(T),
}

impl<T> Default for QueryQueue<T> {
    fn default() -> Self {
        Self { queue: FairQueue::default(), team_counts: BTreeMap::new() }
    }
}

impl<T> QueryQueue<T> {
    /// Returns false, and drops `query`, if its team or the whole queue is at its limit.
    pub fn push(&mut self, team_id: Option<TeamId>, deadline: Duration, query: T) -> bool {
        let team_count = self.team_counts.get(&team_id).copied().unwrap_or(0);
        // A team with no waiting query always gets in, so four busy teams cannot lock the others out.
        let has_room = team_count == 0
            || (team_count < MAX_TEAM_QUERY_COUNT && self.queue.len() < MAX_QUERY_COUNT);
        if has_room {
            self.team_counts.insert(team_id, team_count + 1);
            self.queue.push_group(team_id, deadline, 1, [(team_id, deadline, query)]);
        }
        has_room
    }

    pub fn pop(&mut self, now: Duration) -> Option<QueryEvent<T>> {
        let (team_id, deadline, query) = self.queue.pop_item(now, |_| true)?;
        let team_count = self.team_counts.get_mut(&team_id).expect("each query is counted");
        *team_count -= 1;
        if *team_count == 0 {
            self.team_counts.remove(&team_id);
        }
        Some(if now < deadline { QueryEvent::Start(query) } else { QueryEvent::TimedOut(query) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEADLINE: Duration = Duration::from_secs(1);

    #[test]
    fn serves_a_quiet_team_beside_busy_ones() {
        let mut queue = QueryQueue::default();
        for team in 1..=4 {
            let accepted = (0..1000).filter(|_| queue.push(Some(TeamId(team)), DEADLINE, team));
            assert_eq!(accepted.count(), MAX_TEAM_QUERY_COUNT);
        }
        assert!(queue.push(Some(TeamId(5)), DEADLINE, 5));
        assert!(!queue.push(Some(TeamId(5)), DEADLINE, 5));
        assert!((0..5).any(|_| queue.pop(Duration::ZERO) == Some(QueryEvent::Start(5))));
    }

    #[test]
    fn never_starts_a_query_after_its_deadline() {
        let mut queue = QueryQueue::default();
        queue.push(None, DEADLINE, ());
        assert_eq!(queue.pop(DEADLINE), Some(QueryEvent::TimedOut(())));
        assert_eq!(queue.pop(DEADLINE), None);
    }
}
