//! A restore's receipt, and `leafsign cluster receipt`.
//!
//! A receipt notes a generation that was used, and the ledger's keys at that time. It outlives the nodes
//! and stores that show both.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::Context;
use leafsign_ledger::state::{CLUSTER_VERSION, LedgerState};
use leafsign_protocol::Epoch;
use leafsign_protocol::operator::{ReceiptKey, RecoveryPlan};
use serde::{Deserialize, Serialize};

use super::backup::fetch_checkpoint;
use crate::GlobalOptions;
use crate::files::{PUBLIC_MODE, create_file, replace_file};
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
    /// By name, the two IDs of a [`ReceiptKey`] in hexadecimal. Both are parts of public values.
    #[serde(default)]
    key_ids: BTreeMap<String, String>,
}

#[derive(clap::Args)]
pub struct Args {
    /// A new file, or an earlier receipt of the same restore; by default the receipt is printed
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
    let receipt = Receipt::fetch_receipt(&operator, generation.origin, epoch).await?;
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

impl Receipt {
    pub fn new(origin: Epoch, epoch: Epoch, mut key_names: Vec<String>) -> Self {
        key_names.sort_unstable();
        Self {
            version: RECEIPT_VERSION,
            generation: epoch.get_generation(),
            origin,
            epoch,
            key_names,
            key_ids: BTreeMap::new(),
        }
    }

    /// Returns the receipt with the ledger's present keys, and with their IDs.
    pub async fn fetch_receipt(
        operator: &Operator,
        origin: Epoch,
        epoch: Epoch,
    ) -> anyhow::Result<Self> {
        let slot = operator.wait_for_ready_replica().await?;
        let checkpoint = fetch_checkpoint(operator, slot).await?;
        let state = LedgerState::decode(&checkpoint.state, CLUSTER_VERSION)?;
        let names = state.keys.iter().map(|key| key.identity.name.to_string());
        Ok(Self::new(origin, epoch, names.collect())
            .with_key_ids(state.list_receipt_keys(state.list_absent_keys())))
    }

    pub fn with_key_ids(self, keys: impl IntoIterator<Item = ReceiptKey>) -> Self {
        let format_ids =
            |key: ReceiptKey| (key.name, hex::encode([&key.ceiling_id[..], &key.seed_id].concat()));
        Self { key_ids: keys.into_iter().map(format_ids).collect(), ..self }
    }

    /// Returns the keys of every receipt in `directory`, except those that `plan` names as missing.
    pub fn list_keys(directory: &Path, origin: Epoch, plan: &RecoveryPlan) -> Vec<ReceiptKey> {
        let kept_names = BTreeSet::from_iter(plan.losses.iter().map(|loss| &loss.name));
        let missing_names = BTreeSet::from_iter(&plan.missing_keys.0);
        let key_ids = Self::list_receipts(directory, origin).flat_map(|(it, _)| it.key_ids);
        let keys =
            key_ids.filter(|(name, _)| !missing_names.contains(name)).filter_map(|(name, ids)| {
                let bytes = hex::decode(ids).ok()?;
                let (ceiling_id, seed_id) = bytes.split_first_chunk()?;
                // Most keys are in the data, and the request must fit into one frame.
                let name = if kept_names.contains(&name) { String::new() } else { name };
                Some(ReceiptKey {
                    name,
                    ceiling_id: *ceiling_id,
                    seed_id: seed_id.try_into().ok()?,
                })
            });
        BTreeSet::from_iter(keys).into_iter().collect()
    }

    /// Adds the keys that only the latest receipts in `directory` list to the missing keys of a new
    /// generation's `plan`. One restore can have several, from different times.
    pub fn add_missing_keys(directory: &Path, origin: Epoch, plan: &mut RecoveryPlan) {
        let receipts = Vec::from_iter(Self::list_receipts(directory, origin).map(|(it, _)| it));
        // After an abandoned generation, the last restore does not have the highest epoch.
        let epochs = receipts.iter().map(|receipt| receipt.epoch);
        let latest_epochs = [epochs.clone().max(), epochs.max_by_key(Epoch::get_time_ms)];
        let latest = receipts.iter().filter(|it| latest_epochs.contains(&Some(it.epoch)));
        let mut names = BTreeSet::from_iter(latest.flat_map(|it| it.key_names.iter().cloned()));
        for name in plan.losses.iter().map(|loss| &loss.name).chain(plan.list_key_losses()) {
            names.remove(name);
        }
        plan.missing_keys.0.extend(names);
    }

    /// Writes it durably. It replaces an existing file only if that is a receipt of the same restore.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let text = serde_json::to_string_pretty(self)? + "\n";
        match Self::load(path) {
            Some(saved) if saved == *self => Ok(()),
            Some(saved) if (saved.origin, saved.epoch) == (self.origin, self.epoch) => {
                replace_file(path, &text, PUBLIC_MODE)
            }
            _ => create_file(path, &text, PUBLIC_MODE),
        }
    }

    /// Returns the `receipt-*.json` of the cluster `origin` in `directory` with the highest generation.
    pub fn find_latest(directory: &Path, origin: Epoch) -> Option<(Self, PathBuf)> {
        Self::list_receipts(directory, origin).max_by_key(|(receipt, _)| receipt.epoch)
    }

    fn list_receipts(directory: &Path, origin: Epoch) -> impl Iterator<Item = (Self, PathBuf)> {
        let load_entry = move |entry: std::fs::DirEntry| {
            entry.file_name().to_str()?.strip_prefix("receipt-")?.strip_suffix(".json")?;
            Some((Self::load(&entry.path()).filter(|it| it.origin == origin)?, entry.path()))
        };
        std::fs::read_dir(directory).into_iter().flatten().flatten().filter_map(load_entry)
    }

    fn load(path: &Path) -> Option<Self> {
        serde_json::from_slice(&std::fs::read(path).ok()?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ORIGIN: Epoch = Epoch { number: 1, nonce: 0 };

    fn save_receipt(
        path: PathBuf,
        (generation, time_ms): (u8, u64),
        name: &str,
    ) -> anyhow::Result<()> {
        Receipt::new(ORIGIN, Epoch::from_generation(generation, time_ms), vec![name.into()])
            .save(&path)
    }

    fn list_missing_keys(directory: &Path) -> Vec<String> {
        let mut plan = RecoveryPlan::default();
        Receipt::add_missing_keys(directory, ORIGIN, &mut plan);
        plan.missing_keys.0
    }

    #[test]
    fn replaces_only_a_receipt_of_the_same_restore() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("receipt-1.json");
        save_receipt(path.clone(), (0, 10), "earlier").unwrap();
        save_receipt(path.clone(), (0, 10), "present").unwrap();
        save_receipt(path, (0, 20), "other").unwrap_err();
        assert_eq!(list_missing_keys(directory.path()), ["present"]);
    }

    #[test]
    fn names_the_keys_of_every_receipt_of_the_highest_and_of_the_last_restore() {
        let directory = tempfile::tempdir().unwrap();
        for (name, epoch) in
            [("old", (0, 10)), ("abandoned", (1, 20)), ("first", (0, 30)), ("second", (0, 30))]
        {
            save_receipt(directory.path().join(format!("receipt-{name}.json")), epoch, name)
                .unwrap();
        }
        assert_eq!(list_missing_keys(directory.path()), ["abandoned", "first", "second"]);
    }
}
