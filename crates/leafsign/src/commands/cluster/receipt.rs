//! `leafsign cluster receipt`.

use std::path::PathBuf;

use anyhow::Context;
use leafsign_protocol::operator::OperatorRequest;

use crate::GlobalOptions;
use crate::operator::{OperatorOptions, expect_reply};
use crate::output::{is_standard_output, print_result};
use crate::receipt_file::save_receipt;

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
        "only a ledger that serves is known to hold the latest receipt; a restored disk may not",
    )?;
    let reply = operator.call_replica(slot, OperatorRequest::GetReceipt).await?;
    let receipt = expect_reply!(reply, Receipt)?.context("this ledger has never been restored")?;
    let text = match args.output.as_deref().filter(|path| !is_standard_output(path)) {
        Some(path) => {
            save_receipt(path, &receipt)?;
            format!("wrote the receipt of epoch {} to {}", receipt.epoch, path.display())
        }
        None => serde_json::to_string_pretty(&receipt)?,
    };
    print_result(options, &receipt, |_| text)?;
    Ok(())
}
