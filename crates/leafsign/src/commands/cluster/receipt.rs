//! A restore's receipt, and `leafsign cluster receipt`.
//!
//! A receipt only tells an operator which generation was used last. No recovery depends on one.

use std::path::{Path, PathBuf};

use anyhow::Context;
use leafsign_protocol::Epoch;
use serde_json::{Value, json};

use crate::GlobalOptions;
use crate::files::{PUBLIC_MODE, create_file};
use crate::operator::OperatorOptions;
use crate::output::{is_standard_output, print_result};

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
    let last_restore = operator.get_statuses().await.swap_remove(slot.0.into())?.last_restore;
    let epoch = last_restore.context("this ledger has never been restored")?;
    let text = match args.output.as_deref().filter(|path| !is_standard_output(path)) {
        Some(path) => {
            save_receipt(path, epoch)?;
            format!("wrote the receipt of epoch {epoch} to {}", path.display())
        }
        None => format!("{:#}", create_receipt(epoch)),
    };
    print_result(options, &create_receipt(epoch), |_| text)?;
    Ok(())
}

/// Writes the receipt of `epoch` durably. An existing file is accepted only if it is that receipt.
pub fn save_receipt(path: &Path, epoch: Epoch) -> anyhow::Result<()> {
    let text = format!("{:#}\n", create_receipt(epoch));
    match std::fs::read_to_string(path).is_ok_and(|existing| existing == text) {
        true => Ok(()),
        false => create_file(path, &text, PUBLIC_MODE),
    }
}

fn create_receipt(epoch: Epoch) -> Value {
    json!({ "version": 2, "generation": epoch.get_generation(), "epoch": epoch })
}
