//! Nodes whose TLS certificates have expired. Their established links still work, but no new one does.

use std::collections::BTreeSet;

use leafsign_protocol::operator::ReplicaStatus;

use super::ReplicaRow;

const REMEDY: &str = "Run `leafsign cluster init spec.toml --output-directory . --renew`, and copy each node's \
    directory to its machine. Restart no node before that";

pub fn describe_expired_replicas(replicas: &[ReplicaRow]) -> Option<String> {
    let is_expired = |row: &&ReplicaRow| {
        row.error
            .as_ref()
            .is_some_and(|error| error.contains("peer certificate: certificate expired"))
    };
    let names = Vec::from_iter(replicas.iter().filter(is_expired).map(|row| row.name.as_str()));
    (!names.is_empty()).then(|| {
        format!(
            "by this machine's clock, the TLS certificates of these replicas have expired: {}. They may still \
             vote. {REMEDY}.",
            names.join(", ")
        )
    })
}

pub fn describe_expired_signers(statuses: &[&ReplicaStatus]) -> Option<String> {
    let names = statuses.iter().flat_map(|status| &status.expired_signers.0);
    let names = BTreeSet::from_iter(names.map(|name| name.escape_debug().to_string()));
    (!names.is_empty()).then(|| {
        format!(
            "the TLS certificates of these signers have expired, so clients refuse them: {}. {REMEDY}.",
            Vec::from_iter(names).join(", ")
        )
    })
}
