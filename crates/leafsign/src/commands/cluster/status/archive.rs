//! What the operator should know about partial archives, missing filters, and the verification of an unanchored prefix.

use leafsign_protocol::Slot;
use leafsign_protocol::operator::{ArchiveVerification, ReplicaStatus, Role, StalledStage};
use leafsign_protocol::signer::Readiness;

/// Returns the replicas that answer, and that both the first of `statuses` and they themselves count as full
/// copies. Returns `None` if the first does not count them.
pub fn list_full_copies(statuses: &[&ReplicaStatus]) -> Option<Vec<Slot>> {
    let counted = statuses.first()?.full_copies.0.as_ref()?;
    // While nothing commits, the replicas also count a whole disk that is too old to be a source.
    if describe_missing_source(statuses).is_some() {
        return Some(Vec::new());
    }
    let is_full = |status: &&&ReplicaStatus| {
        let own = status.full_copies.0.as_ref().unwrap_or(counted);
        [counted, own].iter().all(|slots| slots.contains(&status.id.slot))
    };
    Some(statuses.iter().filter(is_full).map(|status| status.id.slot).collect())
}

/// Returns advice while a replica takes part without the old history, or without records that another has.
pub fn describe_partial_copies(statuses: &[&ReplicaStatus]) -> Option<String> {
    let (names, activity) = match format_partial_copies(statuses) {
        Some(names) => (names, "fetches the old history in the background"),
        None => {
            let full_copies = list_full_copies(statuses)?;
            let ready = statuses.iter().filter(|status| status.readiness == Readiness::Ready);
            let names = format_names(ready.filter(|it| !full_copies.contains(&it.id.slot)))?;
            (names, "fetches the records of its archive that only another replica has")
        }
    };
    Some(format!(
        "not a full copy yet: {names}. Such a replica votes, and {activity}. \
         Replace no other replica's disk until it has finished."
    ))
}

/// Returns advice if a partial copy takes part or waits for records, and has no source.
pub fn describe_missing_source(statuses: &[&ReplicaStatus]) -> Option<String> {
    let is_ready = |status: &ReplicaStatus| status.readiness == Readiness::Ready;
    let has_source = statuses.iter().any(|status| match status.catch_up.0 {
        // A restored replica that reads its backup is its own source.
        Some(catch_up) => is_partial_copy(status) && catch_up.source == status.id.slot,
        None => is_ready(status),
    });
    let needs_source = statuses.iter().any(|status| {
        is_partial_copy(status)
            && (is_ready(status) || status.stall.0 == Some(StalledStage::Applier))
    });
    let names = format_partial_copies(statuses).filter(|_| needs_source && !has_source)?;
    Some(format!(
        "no full copy of the history is ready, so {names} cannot fetch the old records, and requests that need \
         them fail. Start or reconnect any missing replica on its own disk. If every full copy is lost, keep the \
         partial copies' disks, and put the latest backup on another replica with `leafsign cluster restore`; see \
         \"If no full copy is left\" in docs/operating/partial-copies.md."
    ))
}

/// Returns a warning while a replica builds its request filters after a start.
pub fn describe_missing_filters(statuses: &[&ReplicaStatus]) -> Option<String> {
    let names = format_names(statuses.iter().filter(|status| status.unfiltered_key_count.0 > 0))?;
    let key_count = statuses.iter().map(|status| status.unfiltered_key_count.0).max()?;
    Some(format!(
        "request filters are being built on {names} (keys left: {key_count}). Until then each new request \
         can need a read of the disk, so a high load may fail."
    ))
}

fn is_partial_copy(status: &ReplicaStatus) -> bool {
    status.catch_up.0.is_some() && status.role != Role::Detached
}

fn format_partial_copies(statuses: &[&ReplicaStatus]) -> Option<String> {
    format_names(statuses.iter().filter(|status| is_partial_copy(status)))
}

fn format_names<'a>(statuses: impl Iterator<Item = &'a &'a ReplicaStatus>) -> Option<String> {
    let mut names = Vec::from_iter(statuses.map(|status| status.id.slot.to_string()));
    names.sort_unstable();
    (!names.is_empty()).then(|| names.join(", "))
}

/// Returns advice while a replica defers the requests of the keys in the prefix.
pub fn describe_unverified_archive(statuses: &[&ReplicaStatus]) -> Option<String> {
    let unverified = || list_verifications(statuses).filter(|(_, it)| !it.is_copy_verified);
    let mut names = Vec::from_iter(unverified().map(|(status, _)| status.id.slot.to_string()));
    names.sort_unstable();
    let (names, (first, _)) = (names.join(", "), unverified().next()?);
    let effect = match unverified().count() == statuses.len() {
        true => "Meanwhile, requests for the keys from before release 0.4.0 get 503",
        false => "The other replicas serve meanwhile",
    };
    let copy_failure = unverified().find_map(|(_, it)| it.copy_failure.as_ref());
    Some(match (describe_acceptance(statuses), copy_failure) {
        (Some(advice), _) => format!("{advice} {effect}."),
        (None, Some(cause)) if first.cluster_version < 5 => format!(
            "the archive of {names} fails its verification: {cause}. {effect}. Upgrade the remaining \
             replicas; they then compare their copies, and repair this one."
        ),
        (None, Some(cause)) => format!(
            "the archive of {names} fails its verification: {cause}. The replicas compare their \
             copies to repair it; start any missing one, and check again. {effect}."
        ),
        (None, None) => format!(
            "the records from before release 0.4.0 are being verified on {names}, which reads the \
             whole archive once. {effect}."
        ),
    })
}

/// Returns a warning if the replicas serve from verified copies, but cannot agree on one.
pub fn describe_unanchored_archive(statuses: &[&ReplicaStatus]) -> Option<String> {
    describe_acceptance(statuses).filter(|_| describe_unverified_archive(statuses).is_none())
}

fn describe_acceptance(statuses: &[&ReplicaStatus]) -> Option<String> {
    let cause = list_verifications(statuses).find_map(|(_, it)| it.acceptable_failure.as_ref())?;
    Some(format!(
        "the verification of the archive has failed: {cause}. Start any missing replica, or copy \
         intact segments from a backup (docs/operating/damaged-archive.md). If none exists, run `leafsign cluster \
         accept-archive --operator-config operator.toml`; the retry of a request whose record is \
         missing then gets a new leaf."
    ))
}

fn list_verifications<'a>(
    statuses: &'a [&ReplicaStatus],
) -> impl Iterator<Item = (&'a ReplicaStatus, &'a ArchiveVerification)> {
    statuses.iter().filter_map(|status| Some((*status, status.archive_verification.0.as_ref()?)))
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::operator::CatchUpStatus;

    use super::*;
    use crate::commands::cluster::status::ClusterStatus;
    use crate::commands::cluster::status::tests::create_row;

    const MISSING_SOURCE: &str = "no full copy of the history is ready";

    /// `sources` has the source of each partial copy, by slot.
    fn get_advice(sources: [Option<u8>; 3], edit: fn(&mut ReplicaStatus)) -> String {
        let rows = (0..).zip(sources).map(|(slot, source)| {
            create_row(slot, |status| {
                status.catch_up.0 = source.map(|source| CatchUpStatus {
                    source: Slot(source),
                    copied_len: 1,
                    total_len: 2,
                });
                edit(status)
            })
        });
        ClusterStatus::combine(rows.collect()).advice.unwrap()
    }

    #[test]
    fn is_degraded_while_a_replica_lacks_records_that_another_has() {
        // An earlier release counts every replica, so a replica's own verdict counts too.
        for counting_slot in [0, 2] {
            let rows = (0..3).map(|slot| {
                let count = if slot == counting_slot { 2 } else { 3 };
                create_row(slot, |it| it.full_copies.0 = Some((0..count).map(Slot).collect()))
            });
            let status = ClusterStatus::combine(rows.collect());
            assert_eq!(status.full_copy_count, Some(2));
            let advice = status.advice.unwrap();
            assert!(advice.starts_with("not a full copy yet: ledger-2."), "{advice}");
        }
    }

    #[test]
    fn counts_no_silent_replica_as_a_full_copy() {
        let mut rows = Vec::from_iter((0..3).map(|slot| {
            create_row(slot, |it| it.full_copies.0 = Some((0..3).map(Slot).collect()))
        }));
        rows[2].status = None;
        assert_eq!(ClusterStatus::combine(rows).full_copy_count, Some(2));
    }

    #[test]
    fn counts_no_full_copy_while_the_partial_copies_have_no_source() {
        let rows = (0..3).map(|slot| {
            create_row(slot, |status| {
                status.full_copies.0 = Some(vec![Slot(0)]);
                let catch_up = CatchUpStatus { source: Slot(0), copied_len: 1, total_len: 2 };
                match slot {
                    0 => status.readiness = Readiness::NotReady,
                    _ => status.catch_up.0 = Some(catch_up),
                }
            })
        });
        let status = ClusterStatus::combine(rows.collect());
        assert!(status.advice.is_some_and(|advice| advice.starts_with(MISSING_SOURCE)));
        assert_eq!(status.full_copy_count, Some(0));
    }

    #[test]
    fn reports_partial_copies_that_have_only_each_other_as_sources() {
        let advice = get_advice([Some(1), Some(2), Some(0)], |_| {});
        assert!(advice.starts_with(MISSING_SOURCE), "{advice}");
        for sources in [[None, Some(0), Some(0)], [Some(0); 3]] {
            let advice = get_advice(sources, |_| {});
            assert!(advice.starts_with("not a full copy yet"), "{sources:?}: {advice}");
        }
    }

    #[test]
    fn reports_a_partial_copy_that_stalls_beside_restored_full_copies() {
        let advice = get_advice([None, None, Some(0)], |status| {
            status.readiness = Readiness::NotReady;
            status.stall.0 = status.catch_up.0.map(|_| StalledStage::Applier);
        });
        assert!(advice.starts_with(MISSING_SOURCE), "{advice}");
        let advice = get_advice([None, None, Some(0)], |it| it.readiness = Readiness::NotReady);
        assert!(advice.starts_with("the replicas are starting"), "{advice}");
    }
}
