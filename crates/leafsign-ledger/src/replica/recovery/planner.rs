//! Chooses the checks and the plan of each kind of cold start.

use leafsign_protocol::operator::StoresAssertion;

use super::bootstrap::plan_bootstrap;
use super::generation::verify_new_generation;
use super::migration::plan_migration;
use super::plan::{Plan, PlanInput, Recovery, RecoveryError};
use super::restore::{check_restorable, plan_restore};
use super::store_checks::verify_stores;

/// Returns the start of `input.epoch` after the entries in `input.kept`.
pub fn plan_recovery(input: PlanInput<'_>, recovery: &Recovery) -> Result<Plan, RecoveryError> {
    match recovery {
        Recovery::Bootstrap { admin_token_hash } => plan_bootstrap(input, *admin_token_hash),
        Recovery::Migration(request) => plan_migration(input, request),
        Recovery::Restore { request, is_dry_run, certificate } => {
            check_restorable(input)?;
            let limits = match request.stores {
                StoresAssertion::Lost => verify_new_generation(input, request)?,
                StoresAssertion::Unstated | StoresAssertion::Intact => {
                    verify_stores(input, request)?
                }
            };
            plan_restore(input, limits, request, certificate, *is_dry_run)
        }
    }
}
