//! The degraded links that `leafsign cluster status` names.

use futures_util::future::join_all;
use leafsign_protocol::Slot;
use leafsign_protocol::links::LinkStatus;
use leafsign_protocol::operator::{OperatorReply, OperatorRequest};

use crate::operator::Operator;

/// Of one replica. A firewall or a bottleneck affects the links to hundreds of signers alike.
const MAX_NAMED_COUNT: usize = 6;

/// Returns a warning for each degraded link from one of `slots` to a replica or a signer.
pub async fn list_link_warnings(
    operator: &Operator,
    slots: impl Iterator<Item = Slot>,
) -> Vec<String> {
    let list_warnings =
        async |slot| match operator.call_replica(slot, OperatorRequest::GetLinks).await {
            Ok(OperatorReply::Links(links)) => describe_links(slot, &links),
            _ => Vec::new(),
        };
    let slots = slots.filter(|slot| operator.get_wire_version(*slot).is_some());
    join_all(slots.map(list_warnings)).await.concat()
}

fn describe_links(slot: Slot, links: &[LinkStatus]) -> Vec<String> {
    let describe_link = |link: &LinkStatus| {
        Some(format!(
            "the link from {slot} to {} {} (round trip {} ms, UDP loss {:.1}%).",
            link.peer,
            link.describe_fault()?,
            link.measurements.round_trip.as_millis(),
            100.0 * link.measurements.loss
        ))
    };
    let mut warnings: Vec<_> = links.iter().filter_map(describe_link).collect();
    if warnings.len() > MAX_NAMED_COUNT {
        let more_count = warnings.split_off(MAX_NAMED_COUNT).len();
        warnings.push(format!("{more_count} more links from {slot} are degraded."));
    }
    warnings
}
