//! The file that notes on which stores an unfinished `recover --stores-lost` has started its generation (G2).
//!
//! A repetition on the same stores fences that run. One on other stores cannot, and a replica forgets
//! the claim when it restarts with those.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use leafsign_protocol::Epoch;
use leafsign_protocol::operator::RecoveryPlan;

use crate::files::{PUBLIC_MODE, create_file};
use crate::output::quote_path;

pub struct ClaimFile {
    path: PathBuf,
    generation: u8,
    store_ids: BTreeSet<u64>,
}

impl ClaimFile {
    /// Returns `None` if the coordinator has release 0.5.0, whose `plan` names no store.
    pub fn new(directory: &Path, origin: Epoch, plan: &RecoveryPlan) -> Option<Self> {
        let (generation, store_ids) = (plan.epoch.get_generation(), plan.store_ids.0.clone());
        let path = directory.join(format!("claim-{origin}-generation-{generation}.json"));
        (!store_ids.is_empty()).then_some(Self { path, generation, store_ids })
    }

    /// Fails if an earlier run has noted other stores.
    pub fn check_stores(&self) -> anyhow::Result<()> {
        let (path, generation) = (quote_path(&self.path), self.generation);
        let bytes = match std::fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            result => result.with_context(|| format!("cannot read {path}"))?,
        };
        let store_ids: BTreeSet<u64> =
            serde_json::from_slice(&bytes).with_context(|| format!("cannot decode {path}"))?;
        ensure!(
            store_ids == self.store_ids,
            "nothing was changed: {path} shows that an interrupted run may have claimed generation \
             {generation} on other stores, and a number that is used twice reuses leaves. Configure the \
             stores of that run again, or pass a number above {generation}"
        );
        Ok(())
    }

    /// Call it before the first claim. The directory can be read-only, so a failure only warns.
    pub fn save_stores(&self) -> anyhow::Result<()> {
        let text = serde_json::to_string(&self.store_ids)? + "\n";
        if !self.path.exists()
            && let Err(error) = create_file(&self.path, &text, PUBLIC_MODE)
        {
            eprintln!(
                "warning: {error:#}; if this run is interrupted, repeat its number only on the same stores"
            );
        }
        self.check_stores()
    }

    /// Call it once a receipt in the same directory refuses the number.
    pub fn remove_file(self) {
        _ = std::fs::remove_file(self.path);
    }
}
