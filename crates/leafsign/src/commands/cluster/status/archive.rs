//! What the operator should know about partial archives, and the verification of an unanchored prefix.

use leafsign_protocol::operator::{ArchiveVerification, ReplicaStatus, Role};

/// Returns advice while a replica takes part without the old history.
pub fn describe_partial_copies(statuses: &[&ReplicaStatus]) -> Option<String> {
    let partial = statuses.iter().filter(|it| it.catch_up.0.is_some() && it.role != Role::Detached);
    let mut names = Vec::from_iter(partial.map(|status| status.id.slot.to_string()));
    names.sort_unstable();
    (!names.is_empty()).then(|| {
        format!(
            "not a full copy yet: {}. Such a replica votes, and fetches the old history in the background. \
             Replace no other replica's disk until it has finished.",
            names.join(", ")
        )
    })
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
         intact segments from a backup (docs/storage.md). If none exists, run `leafsign cluster \
         accept-archive --operator-config operator.toml`; the retry of a request whose record is \
         missing then gets a new leaf."
    ))
}

fn list_verifications<'a>(
    statuses: &'a [&ReplicaStatus],
) -> impl Iterator<Item = (&'a ReplicaStatus, &'a ArchiveVerification)> {
    statuses.iter().filter_map(|status| Some((*status, status.archive_verification.0.as_ref()?)))
}
