//! The file of a restore's receipt.

use std::path::Path;

use anyhow::Context;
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
