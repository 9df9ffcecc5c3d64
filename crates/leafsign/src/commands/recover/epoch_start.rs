//! Waits for an epoch whose first entry is logged, while the other replicas copy the data.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::bail;
use leafsign_protocol::Epoch;
use leafsign_protocol::operator::ReplicaStatus;
use leafsign_protocol::signer::Readiness;

use crate::commands::cluster::status::{ClusterStatus, State};
use crate::operator::Operator;

/// The statuses can share a slow link with the copies.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const PRINT_INTERVAL: Duration = Duration::from_secs(5);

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
    let (mut positions, mut advanced_at) = (BTreeSet::new(), Instant::now());
    let mut printed_at = advanced_at;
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
            if positions.insert((slot, copy.copied_len)) {
                advanced_at = Instant::now();
            }
            descriptions
                .push(format!("{slot} has copied {} of {} bytes", copy.copied_len, copy.total_len));
        }
        if advanced_at.elapsed() >= operator.timeout {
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
