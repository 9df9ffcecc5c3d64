//! What the loss or the rollback of one store would cost.

use leafsign_ledger::reservations::StoreLayout;
use leafsign_protocol::operator::ReplicaStatus;

/// Returns the stores that `statuses` report, if all `replica_count` replicas have answered.
fn find_layout(statuses: &[&ReplicaStatus], replica_count: usize) -> Option<StoreLayout> {
    let record_urls = statuses.first()?.stores.iter().map(|store| store.url.clone()).collect();
    let head_urls = statuses.iter().filter_map(|status| Some(status.head.0.as_ref()?.url.clone()));
    let layout = StoreLayout { record_urls, head_urls: head_urls.collect() };
    (layout.head_urls.len() == replica_count).then_some(layout)
}

/// Returns a warning if the keys depend on one store.
pub fn describe_placement(statuses: &[&ReplicaStatus], replica_count: usize) -> Option<String> {
    let first = statuses.first()?;
    // The heads move one at a time, so a move passes through any placement.
    if first.head.0.as_ref().is_some_and(|head| head.destination_urls.is_some()) {
        return None;
    }
    if first.stores.len() == 1 {
        return Some(
            "the ledger has a single reservation store. Its loss costs every key most of its leaves, even with \
             intact disks, and its rollback can reuse leaves. For production, move to three stores."
                .into(),
        );
    }
    let problem = find_layout(statuses, replica_count)?.describe_head_majority()?;
    Some(format!("{problem}; see \"Moving to other stores\" in docs/recovery.md."))
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::operator::{HeadStatus, StoreState, StoreStatus};

    use super::super::tests::create_row;
    use super::*;

    #[test]
    fn warns_of_a_single_store_and_of_one_with_most_heads() {
        for (store_count, head_indexes, expected) in [
            (1, [0, 0, 0], Some("single reservation store")),
            (3, [1, 0, 1], Some("s3://store-1 holds most heads")),
            (3, [2, 0, 1], None),
        ] {
            let create_store = |index| StoreStatus {
                url: format!("s3://store-{index}"),
                state: StoreState::Current,
                error: None,
                written_at_ms: None,
                latency_us: None,
            };
            let rows = Vec::from_iter((0..).zip(head_indexes).map(|(slot, index)| {
                create_row(slot, |status| {
                    status.stores = (0..store_count).map(create_store).collect();
                    let url = create_store(index).url;
                    status.head.0 = Some(HeadStatus { url, ..HeadStatus::default() });
                })
            }));
            let statuses = Vec::from_iter(rows.iter().filter_map(|row| row.status.as_ref()));
            match (describe_placement(&statuses, 3), expected) {
                (Some(warning), Some(expected)) => assert!(warning.contains(expected), "{warning}"),
                (warning, expected) => assert_eq!(warning.as_deref(), expected),
            }
        }
    }
}
