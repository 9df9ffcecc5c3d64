//! Waits for an epoch whose first entry is logged, while the other replicas copy the data.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::bail;
use leafsign_protocol::operator::ReplicaStatus;
use leafsign_protocol::signer::Readiness;
use leafsign_protocol::{Epoch, Slot};

use crate::commands::cluster::status::{ClusterStatus, State};
use crate::operator::Operator;

/// The statuses can share a slow link with the copies.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const PRINT_INTERVAL: Duration = Duration::from_secs(5);

/// Fails a wait once no copy has reached a new length for `timeout`.
struct ProgressTimer {
    timeout: Duration,
    copied_lens: BTreeSet<(Slot, u64)>,
    advanced_at: Instant,
}

impl ProgressTimer {
    fn new(now: Instant, timeout: Duration) -> Self {
        Self { timeout, copied_lens: BTreeSet::new(), advanced_at: now }
    }

    fn record_copy(&mut self, now: Instant, slot: Slot, copied_len: u64) {
        if self.copied_lens.insert((slot, copied_len)) {
            self.advanced_at = now;
        }
    }

    fn has_expired(&self, now: Instant) -> bool {
        now - self.advanced_at >= self.timeout
    }
}

fn list_statuses(status: &ClusterStatus) -> impl Iterator<Item = &ReplicaStatus> + Clone {
    status.replicas.iter().filter_map(|row| row.status.as_ref())
}

/// Returns the cluster and the epoch, if the highest log ends with the start of `generation`, which
/// no replica has applied, and nothing seals the ledger.
pub fn find_starting_epoch(status: &ClusterStatus, generation: u8) -> Option<(Epoch, Epoch)> {
    let highest = list_statuses(status).max_by_key(|it| it.last_log)?;
    let epoch = highest.last_log?.term.epoch;
    let is_starting = epoch.get_generation() == generation
        && status.generation < Some(generation)
        && status.state != State::Sealed;
    Some((highest.generation.0?.origin, epoch)).filter(|_| is_starting)
}

/// Returns once `epoch` serves. Fails if no replica's log has it, if the ledger is sealed, or after the
/// operator's timeout in which no copy has advanced.
pub async fn wait_for_epoch(operator: &Operator, epoch: Epoch) -> anyhow::Result<()> {
    let mut printed_at = Instant::now();
    let mut timer = ProgressTimer::new(printed_at, operator.timeout);
    loop {
        let status = ClusterStatus::collect(operator).await;
        let members = list_statuses(&status)
            .filter(|it| it.last_log.is_some_and(|last| last.term.epoch == epoch));
        if members.clone().any(|it| it.readiness == Readiness::Ready) {
            return Ok(());
        }
        if members.count() == 0 || status.state == State::Sealed {
            bail!("epoch {epoch} does not serve: {}", status.advice.unwrap_or_default());
        }
        let mut descriptions = Vec::new();
        for (slot, copy) in
            list_statuses(&status).filter_map(|it| Some((it.id.slot, it.catch_up.0?)))
        {
            timer.record_copy(Instant::now(), slot, copy.copied_len);
            descriptions
                .push(format!("{slot} has copied {} of {} bytes", copy.copied_len, copy.total_len));
        }
        if timer.has_expired(Instant::now()) {
            bail!(
                "epoch {epoch} has made no progress for {:?}; see `leafsign cluster status`",
                operator.timeout
            );
        }
        if !descriptions.is_empty() && printed_at.elapsed() >= PRINT_INTERVAL {
            eprintln!("waiting: {}", descriptions.join(", "));
            printed_at = Instant::now();
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timer_expires_only_after_a_timeout_without_a_new_length() {
        let start_time = Instant::now();
        let get_time = |seconds| start_time + Duration::from_secs(seconds);
        let mut timer = ProgressTimer::new(start_time, Duration::from_secs(15));
        for seconds in (10..=100).step_by(10) {
            assert!(!timer.has_expired(get_time(seconds)), "it expired after {seconds} s");
            timer.record_copy(get_time(seconds), Slot(1), seconds);
            timer.record_copy(get_time(seconds), Slot(2), 0);
        }
        // Neither a stalled copy nor a restarted one is progress.
        timer.record_copy(get_time(110), Slot(1), 100);
        timer.record_copy(get_time(112), Slot(1), 10);
        assert_eq!([114, 115].map(|seconds| timer.has_expired(get_time(seconds))), [false, true]);
    }
}
