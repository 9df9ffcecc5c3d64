//! The file of a restore's receipt.

use std::path::{Path, PathBuf};

use anyhow::Context;
use leafsign_protocol::Epoch;
use leafsign_protocol::operator::Receipt;

use crate::files::{PUBLIC_MODE, create_file};
use leafsign_process::config::read_text;

/// Writes `receipt` durably. An existing file is accepted only if it is the same receipt.
pub fn save_receipt(path: &Path, receipt: &Receipt) -> anyhow::Result<()> {
    if load_receipt(path).is_ok_and(|existing| existing == *receipt) {
        return Ok(());
    }
    create_file(path, &(serde_json::to_string_pretty(receipt)? + "\n"), PUBLIC_MODE)
}

pub fn load_receipt(path: &Path) -> anyhow::Result<Receipt> {
    serde_json::from_str(&read_text(path)?)
        .with_context(|| format!("{} is not a receipt from `leafsign recover`", path.display()))
}

/// Returns the latest `receipt-*.json` of the cluster `origin` in `directory`, with its epoch.
pub fn find_latest_receipt(directory: &Path, origin: Epoch) -> Option<(Epoch, PathBuf)> {
    let load_epoch = |entry: std::fs::DirEntry| {
        entry.file_name().to_str()?.strip_prefix("receipt-")?.strip_suffix(".json")?;
        let receipt =
            load_receipt(&entry.path()).ok().filter(|receipt| receipt.origin == origin)?;
        Some((receipt.epoch, entry.path()))
    };
    std::fs::read_dir(directory).ok()?.flatten().filter_map(load_epoch).max()
}
