//! A restore's receipt, and `leafsign cluster receipt`.
//!
//! A receipt notes a generation that was used, and the ledger's keys at that time. It outlives the nodes
//! and stores that show both.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::Context;
use leafsign_ledger::state::{CLUSTER_VERSION, LedgerState};
use leafsign_protocol::Epoch;
use leafsign_protocol::operator::RecoveryPlan;
use serde::{Deserialize, Serialize};

use super::backup::fetch_checkpoint;
use crate::GlobalOptions;
use crate::files::{PUBLIC_MODE, create_file};
use crate::operator::{Operator, OperatorOptions};
use crate::output::{is_standard_output, print_result};

/// The receipts of version 1 are all of generation 0.
const RECEIPT_VERSION: u32 = 2;

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    version: u32,
    pub generation: u8,
    /// The epoch of the cluster's bootstrap.
    origin: Epoch,
    /// The epoch that the restore started.
    epoch: Epoch,
    /// Sorted. Release 0.5.0 wrote none.
    #[serde(default)]
    key_names: Vec<String>,
}

#[derive(clap::Args)]
pub struct Args {
    /// The file to create; by default the receipt is printed
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    operator: OperatorOptions,
}

pub async fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<()> {
    let operator = args.operator.connect().await?;
    let slot = operator.wait_for_ready_replica().await.context(
        "only a ledger that serves is known to hold the latest restore; a restored disk may not",
    )?;
    let status = operator.get_status(slot).await?;
    let epoch = status.last_restore.context("this ledger has never been restored")?;
    let generation =
        status.generation.0.with_context(|| format!("{slot} runs an earlier release"))?;
    let key_names = fetch_key_names(&operator).await?;
    let receipt = Receipt::new(generation.origin, epoch, key_names);
    let text = match args.output.as_deref().filter(|path| !is_standard_output(path)) {
        Some(path) => {
            receipt.save(path)?;
            format!("wrote the receipt of epoch {epoch} to {}", path.display())
        }
        None => serde_json::to_string_pretty(&receipt)?,
    };
    print_result(options, &receipt, |_| text)?;
    Ok(())
}

pub async fn fetch_key_names(operator: &Operator) -> anyhow::Result<Vec<String>> {
    let checkpoint = fetch_checkpoint(operator, operator.wait_for_ready_replica().await?).await?;
    let state = LedgerState::decode(&checkpoint.state, CLUSTER_VERSION)?;
    Ok(state.keys.iter().map(|key| key.identity.name.to_string()).collect())
}

impl Receipt {
    pub fn new(origin: Epoch, epoch: Epoch, mut key_names: Vec<String>) -> Self {
        key_names.sort_unstable();
        Self {
            version: RECEIPT_VERSION,
            generation: epoch.get_generation(),
            origin,
            epoch,
            key_names,
        }
    }

    /// Adds the keys that only this receipt lists to the missing keys of a new generation's `plan`.
    pub fn add_missing_keys(&self, plan: &mut RecoveryPlan) {
        let kept_names = plan.losses.iter().map(|loss| &loss.name);
        let known_names = BTreeSet::from_iter(kept_names.chain(plan.list_key_losses()));
        let names = self.key_names.iter().filter(|name| !known_names.contains(name));
        let names = Vec::from_iter(names.cloned());
        plan.missing_keys.0.extend(names);
    }

    /// Writes it durably. An existing file is accepted only if it is a receipt of the same restore.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        if Self::load(path).is_some_and(|it| (it.origin, it.epoch) == (self.origin, self.epoch)) {
            return Ok(());
        }
        create_file(path, &(serde_json::to_string_pretty(self)? + "\n"), PUBLIC_MODE)
    }

    /// Returns the `receipt-*.json` of the cluster `origin` in `directory` with the highest generation.
    pub fn find_latest(directory: &Path, origin: Epoch) -> Option<(Self, PathBuf)> {
        let load_entry = |entry: std::fs::DirEntry| {
            entry.file_name().to_str()?.strip_prefix("receipt-")?.strip_suffix(".json")?;
            Some((Self::load(&entry.path()).filter(|it| it.origin == origin)?, entry.path()))
        };
        let receipts = std::fs::read_dir(directory).ok()?.flatten().filter_map(load_entry);
        receipts.max_by_key(|(receipt, _)| receipt.epoch)
    }

    fn load(path: &Path) -> Option<Self> {
        serde_json::from_slice(&std::fs::read(path).ok()?).ok()
    }
}
