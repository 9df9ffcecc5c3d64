//! `leafsign cluster accept-archive`.

use anyhow::{Context, ensure};
use leafsign_protocol::operator::{OperatorRequest, ReplicaStatus};

use crate::GlobalOptions;
use crate::operator::OperatorOptions;
use crate::output::print_result;

#[derive(clap::Args)]
pub struct Args {
    /// Accept although a replica does not answer, whose disk may hold an intact copy
    #[arg(long)]
    without_missing_replicas: bool,
    #[command(flatten)]
    operator: OperatorOptions,
}

pub async fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<()> {
    let operator = args.operator.connect().await?;
    let statuses = Vec::from_iter(operator.get_statuses().await.into_iter().flatten());
    ensure!(!statuses.is_empty(), "no replica answers");
    let find_failure = |status: &ReplicaStatus| {
        let failure = status.archive_verification.0.as_ref()?.acceptable_failure.clone()?;
        Some((status.id.slot, status.missing_replicas.clone(), failure))
    };
    let (slot, missing_slots, failure) = statuses.iter().find_map(find_failure).context(
        "no verification of the archive has failed, so there is nothing to accept; \
         see `leafsign cluster status`",
    )?;
    ensure!(
        missing_slots.is_empty() || args.without_missing_replicas,
        "{} may hold an intact copy of the archive. Start it; if its disk is lost, pass \
         --without-missing-replicas",
        Vec::from_iter(missing_slots.iter().map(ToString::to_string)).join(" or ")
    );
    operator.call_replica(slot, OperatorRequest::AcceptArchive).await?;
    print_result(options, &serde_json::json!({ "accepted_failure": failure }), |_| {
        format!(
            "accepted the archive, although {failure}\nthe retry of a request whose record is \
             missing gets a new leaf; no leaf is used twice"
        )
    })?;
    Ok(())
}
