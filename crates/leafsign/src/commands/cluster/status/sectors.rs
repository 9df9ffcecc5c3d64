//! What keeps an upgraded cluster's keys from surviving the loss of the stores.

use leafsign_protocol::operator::ReplicaStatus;
use leafsign_protocol::signer::Readiness;

pub fn list_warnings(statuses: &[&ReplicaStatus]) -> Vec<String> {
    let ready = statuses.iter().filter(|status| status.readiness == Readiness::Ready);
    let Some(status) = ready.max_by_key(|status| status.applied) else { return Vec::new() };
    let mut warnings = Vec::from_iter(status.list_old_stores().map(|store| {
        format!(
            "a restore on the former store {} can reuse leaves, so the upgrade waits until the ledger has \
             fenced it. Make it reachable with its logged credentials. Only if it is deleted or empty, run \
             `leafsign cluster declare-destroyed` with its URL.",
            store.url
        )
    }));
    if status.generation.0.is_some_and(|generation| generation.lacks_sectors_backup) {
        let first_step =
            if status.cluster_version < 5 { "Finish the upgrade, and take" } else { "Take" };
        warnings.push(format!(
            "no backup shows the recovery leaves of every key, so after a loss of the reservation stores those \
             keys could not sign again. {first_step} a backup."
        ));
    }
    warnings
}
