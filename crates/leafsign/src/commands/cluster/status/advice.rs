//! The cluster's state, and what the operator should do unless it is `ready`.

use std::cmp::Reverse;

use leafsign_ledger::replica::UNREAD_STORE_ERROR;
use leafsign_protocol::operator::{
    ReplicaStatus, SignerStatus, StalledStage, StoreState, StoreStatus,
};
use leafsign_protocol::signer::Readiness;
use leafsign_protocol::{LogPosition, Slot};

use super::archive::{
    describe_missing_source, describe_partial_copies, describe_unverified_archive,
};
use super::expiry::{describe_expired_replicas, describe_expired_signers};
use super::{ReplicaRow, State};
use crate::commands::cluster::lost_records::describe_lost_records;
use crate::operator::MISSING_ADDRESS;

pub fn assess_cluster(
    replicas: &[ReplicaRow],
    statuses: &[&ReplicaStatus],
    signers: &[SignerStatus],
    stores: &[StoreStatus],
) -> (State, Option<String>) {
    let (state, advice) = assess_quorum(replicas, statuses, signers, stores);
    if let (State::Ready | State::Degraded, Some(loss)) = (state, describe_lost_records(statuses)) {
        let advice = advice.map_or(loss.clone(), |advice| format!("{loss} Also: {advice}"));
        return (State::Degraded, Some(advice));
    }
    let Some(damage) = describe_unindexed_records(statuses) else { return (state, advice) };
    // A replica with such a record can vote, but finishes no lookup and no restore.
    let can_bind = statuses.iter().any(|status| {
        status.readiness == Readiness::Ready && status.unindexed_archive_offset.0.is_none()
    });
    let state = match state {
        State::Sealed => state,
        _ if can_bind => State::Degraded,
        _ => State::Unavailable,
    };
    (state, Some(damage))
}

fn describe_unindexed_records(statuses: &[&ReplicaStatus]) -> Option<String> {
    let mut replicas = Vec::from_iter(statuses.iter().filter_map(|status| {
        Some(format!("{} (offset {})", status.id.slot, status.unindexed_archive_offset.0?))
    }));
    replicas.sort_unstable();
    (!replicas.is_empty()).then(|| {
        format!(
            "a record and its index are damaged in the archive of {}, and no peer has supplied the record. \
             That stops new bindings and catch-ups. Start or reconnect any missing replica, or copy the segment \
             from a backup (docs/operating/damaged-archive.md). If neither helps, stop each named replica, move its \
             data directory aside, and start it. If no other replica holds a history, first put a backup in place with \
             `leafsign cluster restore`. If the ledger is then sealed, run `leafsign recover --operator-config \
             operator.toml --restored`; retries of the requests that it loses get new leaves.",
            replicas.join(", ")
        )
    })
}

fn assess_quorum(
    replicas: &[ReplicaRow],
    statuses: &[&ReplicaStatus],
    signers: &[SignerStatus],
    stores: &[StoreStatus],
) -> (State, Option<String>) {
    let slots = replicas.iter().map(|row| row.slot);
    let idle: Vec<_> =
        slots.filter(|slot| !is_voting(statuses, *slot)).map(|slot| slot.to_string()).collect();
    let fault = (describe_store_fault(stores).or(describe_head_fault(statuses)))
        .or(describe_unread_store(statuses));
    let stall = describe_missing_source(statuses).or(describe_stall(statuses));
    let expired_replicas = describe_expired_replicas(replicas);
    if statuses.iter().any(|status| status.readiness == Readiness::Ready) {
        if let Some(advice) = describe_expired_signers(statuses).or(expired_replicas) {
            return (State::Degraded, Some(advice));
        }
        if let Some(advice) = fault.or(stall).or(describe_unverified_archive(statuses)) {
            return (State::Degraded, Some(advice));
        }
        let partial_copies = describe_partial_copies(statuses);
        if !idle.is_empty() {
            let remedy = describe_later_generation(statuses).or(describe_unfinished_change(replicas, statuses)).unwrap_or(
                "A replica that is started rejoins by itself; for a lost machine, run `leafsign cluster replace`.".into(),
            );
            let note = partial_copies.map_or(String::new(), |advice| format!(" Also {advice}"));
            return (
                State::Degraded,
                Some(format!("not voting: {}. {remedy}{note}", idle.join(", "))),
            );
        }
        if let Some(advice) =
            describe_full_disks(statuses).or(describe_move(statuses)).or(partial_copies)
        {
            return (State::Degraded, Some(advice));
        }
        if !signers.iter().any(|signer| signer.is_connected && signer.has_session) {
            return (State::Degraded, Some("no signer has a session; start a signer.".into()));
        }
        if let Some(advice) = describe_leader_without_signer(statuses) {
            return (State::Degraded, Some(advice));
        }
        return (State::Ready, None);
    }
    // The replica with the highest log would found the next epoch, so it knows the most.
    let seals = statuses.iter().filter_map(|status| match &status.readiness {
        Readiness::Sealed(cause) => Some((status.last_log, Reverse(status.id), cause)),
        _ => None,
    });
    if let Some((_, _, cause)) = seals.max() {
        // A replica that has seen a later generation looks for its head in that generation's stores.
        let advice = describe_later_generation(statuses).map_or(cause.clone(), |it| {
            format!("{it} Only if `reservation_stores` names that generation's stores: {cause}")
        });
        return (State::Sealed, Some(advice));
    }
    if expired_replicas.is_some() {
        let state = if statuses.is_empty() { State::Unknown } else { State::Unavailable };
        return (state, expired_replicas);
    }
    let has_history = statuses.iter().any(|status| status.last_log.is_some());
    let advice = match fault.filter(|_| has_history && 2 * statuses.len() > replicas.len()) {
        Some(advice) if lacks_store_majority(statuses, stores, replicas.len()) => {
            format!("signing needs a majority of the reservation stores; {advice}")
        }
        Some(advice) => format!(
            "the replicas have no quorum yet; start any missing one, and check again. In addition, {advice}"
        ),
        None if 2 * statuses.len() > replicas.len() => stall.unwrap_or_else(|| {
            "the replicas are starting, electing a leader, or cannot reach each other; check again.".into()
        }),
        None if replicas.iter().any(ReplicaRow::has_version_mismatch) => {
            "replicas have another wire version than this command; use the `leafsign` of their release.".into()
        }
        None => describe_revocation(replicas)
            .unwrap_or("no majority of the replicas answers; start the missing ones, or repair the network.")
            .into(),
    };
    (State::Unavailable, Some(advice))
}

/// Returns the slots of `replicas` that have a vote, as the first of `statuses` has applied them.
pub fn list_voter_slots<'a>(
    replicas: &'a [ReplicaRow],
    statuses: &[&ReplicaStatus],
) -> impl Iterator<Item = Slot> + use<'a> {
    let membership = statuses.first().and_then(|status| status.membership.0.as_ref());
    let voter_slots = membership.map(|it| it.voter_slots).filter(|slots| !slots.is_empty());
    let slots = replicas.iter().map(|row| row.slot);
    slots.filter(move |slot| voter_slots.is_none_or(|voter_slots| voter_slots.contains(*slot)))
}

/// Returns advice for the replicas that an interrupted `cluster apply` has left without an address or a vote.
fn describe_unfinished_change(
    replicas: &[ReplicaRow],
    statuses: &[&ReplicaStatus],
) -> Option<String> {
    if replicas.iter().any(|row| row.error.as_deref() == Some(MISSING_ADDRESS)) {
        return Some(
            "The files lack the addresses of replicas that `leafsign cluster apply` has added. Run it again with the \
             same spec, and copy the files that it writes."
                .into(),
        );
    }
    let voter_slots = Vec::from_iter(list_voter_slots(replicas, statuses));
    let row = replicas.iter().find(|row| !voter_slots.contains(&row.slot))?;
    Some(format!(
        "{} is being added or removed; run `leafsign cluster apply` to finish that, or to give it up.",
        row.name
    ))
}

/// A replica whose log or head has an entry of a later generation never follows an earlier one.
fn describe_later_generation(statuses: &[&ReplicaStatus]) -> Option<String> {
    let highest = statuses.iter().filter_map(|status| Some(status.generation.0?.highest)).max()?;
    let is_replaced = match find_serving_generation(statuses) {
        Some(generation) => generation < highest,
        None => (statuses.iter().filter_map(|status| status.generation.0))
            .any(|it| it.highest > it.current),
    };
    is_replaced.then(|| format!(
        "A node or a store shows generation {highest}, which may have replaced this ledger; see \"A later generation holds a \
         replica\" in docs/operating/recovery.md."
    ))
}

/// Returns the generation of the ready replicas. A disk of an abandoned generation has a higher one.
pub fn find_serving_generation(statuses: &[&ReplicaStatus]) -> Option<u8> {
    let ready = statuses.iter().filter(|status| status.readiness == Readiness::Ready);
    ready.filter_map(|status| Some(status.generation.0?.current)).max()
}

/// Returns whether `slot` is ready or only lacks the old history, and every ready replica in `statuses` counts its vote.
pub fn is_voting(statuses: &[&ReplicaStatus], slot: Slot) -> bool {
    let mut ready = statuses.iter().filter(|status| status.readiness == Readiness::Ready);
    let is_standby =
        |it: &&ReplicaStatus| it.catch_up.0.is_some() && it.voting_replicas.contains(&slot);
    ready
        .clone()
        .chain(statuses.iter().filter(|it| is_standby(it)))
        .any(|status| status.id.slot == slot)
        && ready.all(|status| status.voting_replicas.contains(&slot))
}

/// Returns whether at least half of the `stores` fail, or of the heads of the `replica_count` replicas.
fn lacks_store_majority(
    statuses: &[&ReplicaStatus],
    stores: &[StoreStatus],
    replica_count: usize,
) -> bool {
    let failed_stores =
        stores.iter().filter(|it| !matches!(it.state, StoreState::Current | StoreState::Stale));
    let head_errors = statuses.iter().filter_map(|status| status.head.0.as_ref()?.error.as_ref());
    leaves_no_majority(failed_stores.count(), stores.len())
        || leaves_no_majority(head_errors.count(), replica_count)
}

/// With an even `total_count`, half of it is enough.
fn leaves_no_majority(failed_count: usize, total_count: usize) -> bool {
    failed_count > 0 && 2 * failed_count >= total_count
}

/// Returns advice if a TLS handshake with one of `replicas` has failed on a revoked certificate.
fn describe_revocation(replicas: &[ReplicaRow]) -> Option<&'static str> {
    replicas.iter().find_map(|row| match row.error.as_ref()? {
        error if error.contains("alert: CertificateRevoked") => Some(
            "the certificate of this command is revoked; use the operator's files from the latest `leafsign cluster init`.",
        ),
        error if error.contains("peer certificate: Revoked") => Some(
            "replicas present revoked certificates; copy each node's directory from the latest `leafsign cluster init` \
             to its machine. See \"Restoring the authority\" in docs/operating/tls-certificates.md.",
        ),
        _ => None,
    })
}

/// Returns advice if a replica in contact with a majority, which can take itself for the coordinator
/// of a restore, hears none that holds the highest log in `statuses`.
pub fn describe_isolated_log(statuses: &[&ReplicaStatus], replica_count: usize) -> Option<String> {
    let mut connected =
        statuses.iter().filter(|status| 2 * status.missing_replicas.len() < replica_count);
    connected.find_map(|status| {
        let heard = statuses.iter().filter(|it| !status.missing_replicas.contains(&it.id.slot));
        describe_higher_log(statuses, status.id.slot, heard.filter_map(|it| it.last_log).max())
    })
}

/// Returns advice if a log in `statuses` is above `kept_log`, from which `slot` would restore.
pub fn describe_higher_log(
    statuses: &[&ReplicaStatus],
    slot: Slot,
    kept_log: Option<LogPosition>,
) -> Option<String> {
    let highest = statuses.iter().max_by_key(|status| status.last_log)?;
    (highest.last_log > kept_log).then(|| {
        format!(
            "{} answers with a higher log than the replicas that {slot} hears, which a restore would destroy. \
             Correct the clocks or the network so that they follow it, and check `leafsign cluster status`.",
            highest.id.slot
        )
    })
}

fn describe_head_fault(statuses: &[&ReplicaStatus]) -> Option<String> {
    statuses.iter().find_map(|status| {
        let head = status.head.0.as_ref()?;
        // The error can quote the store's response.
        let error = head.error.as_ref().filter(|it| *it != UNREAD_STORE_ERROR)?;
        let error = error.replace(char::is_control, " ");
        Some(format!("{} cannot vote with its head in {}: {error}.", status.id.slot, head.url))
    })
}

/// A replica's first read of a store ends with an answer or an error within the store's timeout.
fn describe_unread_store(statuses: &[&ReplicaStatus]) -> Option<String> {
    statuses.iter().find_map(|status| {
        let records = status.stores.iter().map(|store| (&store.url, &store.error));
        let mut objects = records.chain(status.head.0.iter().map(|head| (&head.url, &head.error)));
        let (url, _) = objects.find(|(_, error)| error.as_deref() == Some(UNREAD_STORE_ERROR))?;
        Some(format!("{} waits for the first answer of store {url}; check again.", status.id.slot))
    })
}

/// Returns whether the only error of the merged `store` is that a replica waits for its first answer.
fn is_unread(store: &StoreStatus) -> bool {
    store.error.as_ref().is_some_and(|error| error.ends_with(UNREAD_STORE_ERROR))
}

/// A stalled disk explains a stalled commit, so it is named first.
fn describe_stall(statuses: &[&ReplicaStatus]) -> Option<String> {
    let stalls = statuses.iter().filter_map(|status| Some((status.stall.0?, status.id.slot)));
    stalls.min().map(|(stage, slot)| match stage {
        StalledStage::Log => {
            format!("the writes to the log of {slot} do not finish; check its disk.")
        }
        StalledStage::Applier => format!(
            "{slot} applies no entries; check its disk, and its log for a rebuild or a repair."
        ),
        StalledStage::Commit => format!(
            "the entries of the leader {slot} do not commit; check the other replicas' disks, the \
             stores and the network."
        ),
    })
}

fn describe_leader_without_signer(statuses: &[&ReplicaStatus]) -> Option<String> {
    let leader = statuses.iter().find(|status| status.leader == Some(status.id.slot))?;
    (!leader.signers.iter().any(|signer| signer.is_connected)).then(|| {
        format!(
            "no signer reaches the leader {}, so no tree is built; repair the network.",
            leader.id.slot
        )
    })
}

fn describe_move(statuses: &[&ReplicaStatus]) -> Option<String> {
    let urls = statuses.first()?.head.0.as_ref()?.destination_urls.as_ref()?;
    Some(format!("the ledger is moving to the stores {}; it needs every replica.", urls.join(", ")))
}

/// Returns what to do about the store with the most severe fault.
fn describe_store_fault(stores: &[StoreStatus]) -> Option<String> {
    if let Some(advice) = describe_empty_majority(stores) {
        return Some(advice);
    }
    // A record gets old when the others fail, so it is named last.
    let (stale, others): (Vec<_>, Vec<_>) =
        stores.iter().partition(|store| store.state == StoreState::Stale);
    others.into_iter().chain(stale).find_map(|store| {
        let fault = match store.state {
            StoreState::Current => return None,
            StoreState::Stale => "holds an old record; check that it accepts writes",
            StoreState::Ahead => "shows a history that this ledger lacks, so the ledger will seal itself",
            StoreState::Empty => "has no record; check that its URL leads to the right server, and then run `leafsign cluster refill-stores --operator-config operator.toml`",
            StoreState::Moved => "was left by a move; unless that is in progress, correct `reservation_stores`",
            StoreState::Unavailable if is_unread(store) => return None,
            StoreState::Unavailable => "is unavailable; repair it",
        };
        Some(format!("store {} {fault}.", store.url))
    })
}

/// A new generation gives up most leaves of each key, so it comes last, and only if every store answers
/// all replicas alike.
fn describe_empty_majority(stores: &[StoreStatus]) -> Option<String> {
    let list_urls = |state| {
        Vec::from_iter(stores.iter().filter(|it| it.state == state).map(|it| it.url.as_str()))
    };
    let (empty_urls, unavailable_urls) =
        (list_urls(StoreState::Empty), list_urls(StoreState::Unavailable));
    let last_remedy = if stores.iter().any(is_unread) {
        "A replica still waits for the first answer of a store; check again.".into()
    } else if !unavailable_urls.is_empty() {
        format!("Repair {} too, and check again.", unavailable_urls.join(", "))
    } else if stores.iter().any(|store| store.error.is_some()) {
        "Some replicas find a record, so they may reach other servers. If that lasts, restart the replicas that \
         find none."
            .into()
    } else {
        "Only if their objects are lost permanently, stop every node, start them again, and run `leafsign \
         recover --operator-config operator.toml --restored --stores-lost --generation N --dry-run`. That \
         gives up most leaves of each key."
            .into()
    };
    leaves_no_majority(empty_urls.len(), stores.len()).then(|| {
        format!(
            "these stores have no record: {}. First check that each URL leads to the right server, and that each \
             server runs on its own disk. {last_remedy}",
            empty_urls.join(", ")
        )
    })
}

fn describe_full_disks(statuses: &[&ReplicaStatus]) -> Option<String> {
    let describe_disk = |status: &&ReplicaStatus| {
        let space = status.disk_space.filter(|space| space.free_bytes < space.min_free_bytes)?;
        Some(format!("{} ({} MiB free)", status.id.slot, space.free_bytes >> 20))
    };
    let mut disks: Vec<_> = statuses.iter().filter_map(describe_disk).collect();
    disks.sort_unstable();
    (!disks.is_empty()).then(|| {
        format!(
            "below `min_free_bytes`: {}. Enlarge these disks; new requests are refused unless a \
             majority of the replicas has room.",
            disks.join(", ")
        )
    })
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::operator::GenerationStatus;

    use super::super::ClusterStatus;
    use super::super::tests::create_row;
    use super::*;

    #[test]
    fn names_the_disk_of_an_abandoned_generation() {
        let rows = [1, 0, 0].into_iter().zip(0..).map(|(current, slot)| {
            create_row(slot, |status| {
                let (origin, lacks_sectors_backup) = Default::default();
                status.generation.0 = Some(GenerationStatus {
                    origin,
                    current,
                    highest: current,
                    lacks_sectors_backup,
                });
                status.readiness = if slot == 0 { Readiness::NotReady } else { Readiness::Ready };
            })
        });
        let status = ClusterStatus::combine(rows.collect());
        assert_eq!((status.generation, status.highest_generation), (Some(0), Some(1)));
        assert!(status.advice.unwrap().contains("A later generation holds a replica"));
    }

    #[test]
    fn names_a_later_generation_if_a_replica_does_not_vote() {
        for (highest, expected) in [(0, "rejoins by itself"), (2, "shows generation 2")] {
            let rows = (0..3).map(|slot| {
                create_row(slot, |status| {
                    let (origin, current, lacks_sectors_backup) = Default::default();
                    status.generation.0 =
                        Some(GenerationStatus { origin, current, highest, lacks_sectors_backup });
                    status.readiness =
                        if slot == 0 { Readiness::NotReady } else { Readiness::Ready };
                })
            });
            let advice = ClusterStatus::combine(rows.collect()).advice.unwrap();
            assert!(advice.contains(expected), "{advice}");
        }
    }

    #[test]
    fn advises_no_repair_of_a_store_that_has_only_not_answered_yet() {
        let get_advice = |errors: [Option<&str>; 3]| {
            let rows = (0..).zip(errors).map(|(slot, error)| {
                let state = error.map_or(StoreState::Current, |_| StoreState::Unavailable);
                let (url, error) = ("s3://store".into(), error.map(String::from));
                let store =
                    StoreStatus { url, state, error, written_at_ms: None, latency_us: None };
                create_row(slot, |status| status.stores = vec![store.clone()])
            });
            ClusterStatus::combine(rows.collect()).advice.unwrap()
        };
        assert_eq!(
            get_advice([None, Some(UNREAD_STORE_ERROR), None]),
            "ledger-1 waits for the first answer of store s3://store; check again."
        );
        for errors in [[UNREAD_STORE_ERROR, "timed out"], ["timed out", UNREAD_STORE_ERROR]] {
            let advice = get_advice([None, Some(errors[0]), Some(errors[1])]);
            assert_eq!(advice, "store s3://store is unavailable; repair it.");
        }
    }

    #[test]
    fn advises_no_refill_if_half_of_the_stores_are_empty() {
        for (empty_count, expected) in [(2, "refill-stores"), (3, "--generation")] {
            let create_store = |index| StoreStatus {
                url: format!("s3://store-{index}"),
                state: if index < empty_count { StoreState::Empty } else { StoreState::Current },
                error: None,
                written_at_ms: None,
                latency_us: None,
            };
            let advice = describe_store_fault(&Vec::from_iter((0..6).map(create_store))).unwrap();
            assert!(advice.contains(expected), "{advice}");
        }
    }

    #[test]
    fn advises_a_generation_only_if_most_stores_are_empty_and_the_others_answer() {
        use StoreState::{Current, Empty, Unavailable};
        for (leader_states, follower_state, is_advised) in [
            ([Empty, Empty, Current], Empty, true),
            ([Empty, Empty, Current], Current, false),
            ([Empty, Empty, Unavailable], Empty, false),
            ([Empty, Unavailable, Unavailable], Empty, false),
            ([Empty, Current, Current], Empty, false),
        ] {
            let create_store = |(index, state)| StoreStatus {
                url: format!("s3://store-{index}"),
                state,
                error: None,
                written_at_ms: None,
                latency_us: None,
            };
            let rows = (0..3).map(|slot| {
                let mut states = leader_states;
                if slot == 2 {
                    states[0] = follower_state;
                }
                create_row(slot, |it| it.stores = (0..).zip(states).map(create_store).collect())
            });
            let advice = ClusterStatus::combine(rows.collect()).advice.unwrap();
            let (_, later_text) = advice.split_once("right server").expect(&advice);
            assert_eq!(later_text.contains("--generation"), is_advised, "{advice}");
        }
    }
}
