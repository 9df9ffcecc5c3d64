//! What the loss or the rollback of one store would cost.

use leafsign_ledger::consensus::Regions;
use leafsign_ledger::reservations::{StoreLayout, compute_store_id};
use leafsign_protocol::Slot;
use leafsign_protocol::operator::ReplicaStatus;

/// A store is in another region if a replica there reads it this much faster, and twice as fast.
const MIN_REGION_DISTANCE_US: u64 = 15_000;

/// A head whose store is in another region than its replica.
pub struct RemoteHead<'a> {
    pub slot: Slot,
    pub url: &'a str,
    /// The replica that reads the store fastest.
    pub nearest_slot: Slot,
}

pub fn merge_regions(statuses: &[&ReplicaStatus]) -> Regions {
    let mut regions = Regions::default();
    statuses.iter().for_each(|it| regions.add_missing(&Regions::from_names(&it.regions.0)));
    regions
}

/// No file states a store's region, so this compares the replicas' fastest reads.
pub fn list_remote_heads<'a>(statuses: &[&'a ReplicaStatus]) -> Vec<RemoteHead<'a>> {
    let regions = merge_regions(statuses);
    let find_remote_head = |status: &&'a ReplicaStatus| {
        let (slot, url) = (status.id.slot, status.head.0.as_ref()?.url.as_str());
        let latencies = statuses.iter().filter_map(|other| {
            let mut stores = other.stores.iter().zip(&other.store_min_latencies_us.0);
            let store = stores.find(|(it, _)| compute_store_id(&it.url) == compute_store_id(url));
            Some(((*store?.1)?, other.id.slot))
        });
        let (own_us, _) = latencies.clone().filter(|it| regions.are_colocated(slot, it.1)).min()?;
        let (nearest_us, nearest_slot) = latencies.min()?;
        let is_remote = own_us > (nearest_us + MIN_REGION_DISTANCE_US).max(2 * nearest_us);
        is_remote.then_some(RemoteHead { slot, url, nearest_slot })
    };
    statuses.iter().filter_map(find_remote_head).collect()
}

/// Returns a warning for each of [`list_remote_heads`].
pub fn describe_remote_heads(statuses: &[&ReplicaStatus]) -> Vec<String> {
    let describe_head = |RemoteHead { slot, url, nearest_slot }| {
        format!(
            "the head of {slot} is in {url}, which is in the region of {nearest_slot}. The loss of that region \
             stops both. Set `head_stores` in the spec, and run `leafsign cluster apply`."
        )
    };
    list_remote_heads(statuses).into_iter().map(describe_head).collect()
}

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
    if first.stores.len() == 1 {
        return Some(
            "the ledger has a single reservation store. Its loss costs every key most of its leaves, even with \
             intact disks, and its rollback can reuse leaves. For production, move to three stores."
                .into(),
        );
    }
    let problem = find_layout(statuses, replica_count)?.describe_head_majority()?;
    Some(format!("{problem}; see \"Moving to other stores\" in docs/operating/recovery.md."))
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
