//! The first epoch of a cluster. Missing state never triggers it: only an operator's request does.

use leafsign_protocol::TokenHash;

use super::plan::{Draft, Plan, PlanInput, RecoveryError, SECTORS_VERSION};
use super::report::ClusterReport;
use crate::state::EpochCause;

pub fn plan_bootstrap(
    input: PlanInput<'_>,
    admin_token_hash: TokenHash,
) -> Result<Plan, RecoveryError> {
    check_cluster_is_empty(input.report)?;
    let key_fingerprint = input.config.key_encryption_key.get_fingerprint();
    let cause = EpochCause::Bootstrap { admin_token_hash, key_fingerprint };
    let version = input.report.nodes.common_version.min(SECTORS_VERSION);
    Draft::new(input, cause, "bootstrap", version).into_plan(input)
}

fn check_cluster_is_empty(
    ClusterReport { nodes, stores }: &ClusterReport,
) -> Result<(), RecoveryError> {
    if let Some(report) =
        nodes.participants.iter().find(|report| report.last.is_some() || report.is_quarantined)
    {
        return Err(RecoveryError::ReplicaHasData(report.id.slot));
    }
    // An interrupted bootstrap leaves records without keys, and heads without marks.
    let records = stores.records.iter().chain(&stores.moved_records);
    let used_records = records.filter(|record| record.mark.is_some() || !record.keys.is_empty());
    let used_heads = stores.list_heads().filter(|head| head.mark.is_some());
    match used_records.map(|record| record.origin).chain(used_heads.map(|head| head.origin)).next()
    {
        Some(origin) => Err(RecoveryError::StoreHasRecord(origin)),
        None if stores.records.len() + stores.empty_ids.len() < stores.store_count
            || stores.heads.len() < nodes.slots.len() =>
        {
            Err(RecoveryError::NeedsAllStores)
        }
        None => Ok(()),
    }
}
