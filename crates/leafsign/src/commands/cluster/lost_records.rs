//! `leafsign cluster accept-lost-records`: ends the refusals that follow the loss of records on every replica.

use std::ops::Range;

use anyhow::{Context, bail, ensure};
use leafsign_ledger::replica::MAX_LOST_RANGE_COUNT;
use leafsign_protocol::Slot;
use leafsign_protocol::operator::{OperatorReply, OperatorRequest, RangeState, ReplicaStatus};
use serde_json::json;

use crate::GlobalOptions;
use crate::operator::{Operator, OperatorOptions};
use crate::output::print_result;

/// The first wire version with [`OperatorRequest::CheckRanges`].
const CHECK_WIRE_VERSION: u32 = 7;

#[derive(clap::Args)]
pub struct Args {
    /// The number of lost bytes that `cluster status` reports, so that no other loss is accepted
    #[arg(long, value_name = "COUNT")]
    byte_count: u64,
    /// Go on although a replica that may still have the records does not answer
    #[arg(long)]
    without_missing_replicas: bool,
    /// Go on although these running replicas cannot show that they lack the records
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    without_replicas: Vec<String>,
    #[command(flatten)]
    operator: OperatorOptions,
}

pub async fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<()> {
    let operator = args.operator.connect().await?;
    operator.wait_for_ready_replica().await?;
    let statuses = Vec::from_iter(operator.get_statuses().await.into_iter().flatten());
    let leader = find_leader(statuses.iter())
        .context("the leader does not answer; see `leafsign cluster status`")?;
    // The records that stop keys come first, and need an acceptance of their own.
    let ranges = match &leader.lost_ranges.0 {
        ranges if ranges.is_empty() => &leader.placeholder_ranges.0,
        ranges => ranges,
    };
    let byte_count = count_bytes(ranges);
    ensure!(byte_count > 0, "no record is lost on every replica, or that loss is already accepted");
    ensure!(
        byte_count == args.byte_count,
        "{byte_count} bytes are lost, but --byte-count is {}; see `leafsign cluster status`",
        args.byte_count
    );
    let missing_names = Vec::from_iter(leader.missing_replicas.iter().map(ToString::to_string));
    ensure!(
        missing_names.is_empty() || args.without_missing_replicas,
        "{} may still have the records; start or reconnect it, or pass --without-missing-replicas",
        missing_names.join(", ")
    );
    for slot in operator.list_slots() {
        let status = statuses.iter().find(|status| status.id.slot == slot);
        if status.is_some() || !leader.missing_replicas.contains(&slot) {
            let is_excluded = args.without_replicas.contains(&slot.to_string());
            check_loss(&operator, slot, ranges, is_excluded).await?;
        }
    }
    operator
        .call_cluster(|| OperatorRequest::AcceptLostRecords { ranges: ranges.to_vec() })
        .await?;
    print_result(options, &json!({ "byte_count": byte_count, "ranges": ranges }), |_| {
        format!("accepted the loss of {byte_count} bytes of records; their keys sign again")
    })?;
    Ok(())
}

/// Fails unless the replica `slot` reads `ranges` now, and lacks them. If it `is_excluded`, only records
/// that it has fail the check.
async fn check_loss(
    operator: &Operator,
    slot: Slot,
    ranges: &[Range<u64>],
    is_excluded: bool,
) -> anyhow::Result<()> {
    let cause = match operator.get_wire_version(slot) {
        Some(..CHECK_WIRE_VERSION) => "its release cannot check them".into(),
        _ => match operator.call_replica(slot, OperatorRequest::CheckRanges(ranges.into())).await {
            Ok(OperatorReply::RangeState(RangeState::Missing)) => return Ok(()),
            Ok(OperatorReply::RangeState(RangeState::Present)) => {
                bail!(
                    "{slot} has some of the records; wait until the other replicas have fetched them"
                )
            }
            Ok(_) => {
                "its disk has an unreadable block there, or a renamed segment has records there"
                    .into()
            }
            Err(error) => error.to_string(),
        },
    };
    ensure!(
        is_excluded,
        "{slot} may still have the records: {cause}. See \"Accepting a loss\" in \
         docs/operating/damaged-archive.md, or pass --without-replicas {slot}"
    );
    Ok(())
}

/// Returns the advice for the records that the leader has lost with their index.
pub fn describe_lost_records(statuses: &[&ReplicaStatus]) -> Option<String> {
    let leader = find_leader(statuses.iter().copied())?;
    let (ranges, unavailable_ranges) = (&leader.lost_ranges.0, &leader.placeholder_ranges.0);
    let (offset, byte_count) = (ranges.first()?.start, count_bytes(ranges));
    let is_unavailable =
        |range: &Range<u64>| unavailable_ranges.iter().any(|it| it.contains(&range.start));
    if unavailable_ranges.len() < MAX_LOST_RANGE_COUNT && !ranges.iter().all(is_unavailable) {
        return Some(format!(
            "the leader {} fetches lost records from another replica, and lacks {byte_count} bytes. Until it has \
             them, the keys that are older than those records answer only retries. Keep every replica running, \
             and accept no loss.",
            leader.id.slot
        ));
    }
    Some(format!(
        "{byte_count} bytes of records, from archive offset {offset}, are lost together with their index. Any \
         request ID can be among them, so the keys that are older than those records answer only retries. Start \
         or reconnect any missing replica, or repair one from a backup (docs/operating/damaged-archive.md). \
         If neither helps, run `leafsign cluster accept-lost-records --operator-config operator.toml --byte-count {byte_count}`. A \
         retry of a lost request then gets a new leaf; no leaf is reused."
    ))
}

/// Returns the warning for the leader's lost records whose requests are known.
pub fn describe_placeholders(statuses: &[&ReplicaStatus]) -> Option<String> {
    let leader = find_leader(statuses.iter().copied())?;
    let ranges = &leader.placeholder_ranges.0;
    let (offset, byte_count) = (ranges.first()?.start, count_bytes(ranges));
    (leader.lost_ranges.0.is_empty() && leader.cluster_version >= 5).then(|| {
        format!(
            "{byte_count} bytes of records, from archive offset {offset}, are lost on every running replica, so \
             their retries, backups and some audit searches fail. Start or reconnect any missing replica, or \
             repair one from a backup (docs/operating/damaged-archive.md). If neither helps, run `leafsign cluster \
             accept-lost-records --operator-config operator.toml --byte-count {byte_count}`."
        )
    })
}

fn find_leader<'a>(statuses: impl Iterator<Item = &'a ReplicaStatus>) -> Option<&'a ReplicaStatus> {
    statuses.filter(|status| status.leader == Some(status.id.slot)).max_by_key(|it| it.last_log)
}

pub(super) fn count_bytes(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commands::cluster::status::tests::create_row;

    #[test]
    fn advises_no_acceptance_while_another_replica_has_some_of_the_records() {
        for (unavailable_count, expected) in [(0, false), (1, false), (2, true)] {
            let row = create_row(0, |status| {
                (status.leader, status.lost_ranges.0) = (Some(Slot(0)), vec![10..20, 40..50]);
                status.placeholder_ranges.0 = [5..20, 40..60][..unavailable_count].into();
            });
            let advice = describe_lost_records(&[&row.status.unwrap()]).unwrap();
            assert_eq!(advice.contains("accept-lost-records"), expected, "{advice}");
        }
    }
}
