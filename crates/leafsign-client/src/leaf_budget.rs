//! How many requests may run concurrently, so that no later one takes the last leaves from an earlier one.

use std::time::{Duration, Instant};

use leafsign_protocol::admin::{KeyStatus, TeamStatus};

use crate::{Client, Error};

/// A status costs the replicas far more than a signature. The shorter interval applies while requests wait.
const READ_INTERVALS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(10)];

/// Counts each request as a leaf, until its reply shows that it has spent none.
#[derive(Default)]
pub(crate) struct LeafBudget {
    started_count: u64,
    /// The values of `started_count` up to which requests may run concurrently, and at which the leaves end.
    concurrent_end: u64,
    leaf_end: u64,
    /// The start of the latest read, and the count of the requests that had finished by then.
    latest_read: Option<(Instant, u64)>,
    is_reading: bool,
    /// Until then a group may start alone without any known leaf: the latest read found none, or was refused.
    uncut_until: Option<Instant>,
    is_unlimited: bool,
}

impl LeafBudget {
    pub fn create_unlimited() -> Self {
        Self { is_unlimited: true, ..Self::default() }
    }

    /// Returns how many of the next `count` requests may start beside `running_count` earlier ones.
    ///
    /// Requests that start alone stop at the last known leaf, since a signer can reorder the requests that
    /// it defers, and a refused one leaves its leaf to a later one. If no leaf is known, they wait for a read.
    pub fn count_admitted(&self, now: Instant, count: u64, running_count: u64) -> u64 {
        let leaf_count = self.leaf_end.saturating_sub(self.started_count);
        match running_count {
            _ if self.is_unlimited => count,
            0 if leaf_count > 0 => count.min(leaf_count),
            0 if count == 1 || self.uncut_until.is_some_and(|time| now < time) => count,
            _ if self.started_count + count <= self.concurrent_end => count,
            _ => 0,
        }
    }

    pub fn record_start(&mut self, count: u64) {
        self.started_count += count;
    }

    /// `count` finished requests have spent no leaf.
    pub fn refund_leaves(&mut self, count: u64) {
        self.leaf_end = self.leaf_end.saturating_add(count);
        self.concurrent_end += count;
    }

    /// Returns whether the caller must read the count of usable leaves, and call [`Self::finish_read`].
    pub fn start_read(&mut self, now: Instant, is_waiting: bool, running_count: u64) -> bool {
        let is_due = match self.latest_read {
            // Nothing else can advance.
            _ if is_waiting && running_count == 0 => true,
            Some((time, _)) => now >= time + READ_INTERVALS[usize::from(!is_waiting)],
            None => is_waiting,
        };
        if !is_due || self.is_reading || self.is_unlimited {
            return false;
        }
        (self.latest_read, self.is_reading) =
            (Some((now, self.started_count - running_count)), true);
        true
    }

    /// A failed read keeps the earlier budget.
    pub fn finish_read(&mut self, now: Instant, result: &Result<u64, Error>) {
        self.is_reading = false;
        // A signer of release 0.4.0 refuses the read, and a gateway may. Other causes refuse the requests too.
        self.uncut_until =
            matches!(result, Ok(0) | Err(Error::Refused(_) | Error::InvalidReply(_)))
                .then(|| now + READ_INTERVALS[0]);
        if let (Some((_, finished_count)), &Ok(leaf_count)) = (self.latest_read, result) {
            self.leaf_end = finished_count.saturating_add(leaf_count);
            // The other half is for whoever else signs before the next read.
            self.concurrent_end = finished_count + leaf_count / 2;
        }
    }
}

/// Returns how many more leaves of `key` the team of `client` may spend.
pub(crate) async fn fetch_usable_leaf_count(client: &Client, key: &str) -> Result<u64, Error> {
    let get_team = async { client.get_team(&client.get_own_token().await?.team).await };
    let (key, team) = tokio::try_join!(client.get_key(key), get_team)?;
    Ok(count_usable_leaves(&key, &team))
}

fn count_usable_leaves(key: &KeyStatus, team: &TeamStatus) -> u64 {
    let team_count = team.leaf_quota.map(|quota| quota.saturating_sub(team.spent));
    let grant_count =
        team.grant_quotas.get(&key.name).map(|it| it.leaf_quota.saturating_sub(it.spent));
    team_count.into_iter().chain(grant_count).fold(key.count_usable_leaves(), u64::min)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_concurrently_only_within_half_of_the_known_leaves() {
        let (mut budget, now) = (LeafBudget::default(), Instant::now());
        assert_eq!(budget.count_admitted(now, 1, 0), 1);
        assert!(!budget.start_read(now, false, 0), "a single request needs no read");
        assert_eq!(budget.count_admitted(now, 250, 0), 0);

        assert!(budget.start_read(now, true, 0) && !budget.start_read(now, true, 0));
        budget.finish_read(now, &Ok(1100));
        budget.record_start(250);
        assert_eq!(budget.count_admitted(now, 250, 250), 250);
        budget.record_start(250);
        assert_eq!(budget.count_admitted(now, 250, 250), 0);
        budget.record_start(500);
        assert_eq!(budget.count_admitted(now, 250, 0), 100);
        // The requests may have been retries, which spend nothing.
        budget.record_start(100);
        for (leaf_count, expected_count) in [(7, 7), (0, 250)] {
            assert_eq!(budget.count_admitted(now, 250, 0), 0);
            assert!(budget.start_read(now, true, 0));
            budget.finish_read(now, &Ok(leaf_count));
            assert_eq!(budget.count_admitted(now, 250, 0), expected_count);
            budget.record_start(expected_count);
        }
        assert_eq!(budget.count_admitted(now + READ_INTERVALS[0], 250, 0), 0);
    }

    #[test]
    fn reads_again_after_a_failure_and_keeps_its_budget() {
        let (mut budget, now) = (LeafBudget::default(), Instant::now());
        assert!(budget.start_read(now, true, 0));
        budget.finish_read(now, &Ok(1000));
        assert!(!budget.start_read(now + READ_INTERVALS[0], false, 0));
        assert!(budget.start_read(now + READ_INTERVALS[1], false, 0));
        budget.finish_read(now, &Err(Error::InvalidReply(String::new())));
        assert_eq!(budget.count_admitted(now, 250, 250), 250);
        budget.record_start(250);
        assert!(budget.start_read(now + READ_INTERVALS[1] + READ_INTERVALS[0], true, 250));
    }
}
