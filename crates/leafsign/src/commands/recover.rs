//! `leafsign recover`: the operator's two ways to unseal the ledger.

use std::io::IsTerminal;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::ArgGroup;
use leafsign_ledger::state::EXTENSION_4_VERSION;
use leafsign_process::SystemClock;
use leafsign_protocol::operator::{OperatorRequest, RecoveryPlan, RestoreRequest, StoresAssertion};
use leafsign_protocol::{Appended, Slot, TokenHash};
use serde_json::{Value, json};

use crate::GlobalOptions;
use crate::commands::cluster::status::{ClusterStatus, State};
use crate::commands::cluster::stores::OldStoreOptions;
use crate::files::get_parent_directory;
use crate::operator::{Operator, OperatorOptions, expect_reply};
use crate::output::{format_table_with_header, print_result, quote_path, read_answer};
use crate::receipt_file::{find_latest_receipt, load_receipt, save_receipt};
use crate::secrets::generate_token;
use crate::time::format_time;

/// Long enough for a running node to reconnect.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(group(ArgGroup::new("assertion").required(true)))]
pub struct Args {
    /// Go on after a stop of every node. Refused if the reservation stores show a lost entry.
    /// Asserts that the stores were not restored together with the disks
    #[arg(long, group = "assertion")]
    #[arg(conflicts_with_all = ["stores", "earlier", "receipt_output", "stopped_at", "diverged_at", "abandon_replica", "old_store", "abandon_store", "replace_admin_tokens", "dry_run"])]
    nothing_lost: bool,
    /// Go on from disks or a backup that lack entries. Skips every leaf that the lost history can
    /// have used, and suspends all teams
    #[arg(long, group = "assertion")]
    restored: bool,
    /// Assert that the reservation stores were not emptied or restored; needed only when the
    /// command asks for it
    #[arg(long, group = "stores")]
    stores_intact: bool,
    /// The reservation stores were emptied or restored too, and no other copy of this ledger runs.
    /// Skips by elapsed time, which can exhaust keys; needs --receipt or --no-earlier-restore
    #[arg(long, group = "stores", requires = "earlier")]
    stores_lost: bool,
    /// Accept that these keys never sign again, because the data lacks them or the skip exhausts
    /// them; the command names them first
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    accept_key_loss: Vec<String>,
    /// Accept the loss of the entries that only these missing or forked replicas hold; the command names them first
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    abandon_replica: Vec<String>,
    /// Go on although another copy of this ledger still writes to the stores, which seals that copy
    #[arg(long)]
    take_over: bool,
    /// The receipt of the latest restore, for --stores-lost
    #[arg(long, group = "earlier", value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Assert that this cluster was never restored before, for --stores-lost
    #[arg(long, group = "earlier")]
    no_earlier_restore: bool,
    /// A new file for this restore's receipt [default: receipt-EPOCH.json beside the operator's file]
    #[arg(long, value_name = "FILE")]
    receipt_output: Option<PathBuf>,
    /// Assert that no lost history ran after this time (RFC 3339 or Unix seconds), so that
    /// --stores-lost skips nothing for the downtime since then
    #[arg(long, value_name = "TIME", value_parser = parse_stop_time_ms)]
    stopped_at: Option<u64>,
    /// Assert that the snapshot or clone which caused a suspect key was taken at or after this time,
    /// so that --stores-lost skips nothing for the time before; needed only when the plan says so
    #[arg(long, value_name = "TIME", value_parser = parse_branch_time_ms, requires = "stores_lost")]
    diverged_at: Option<u64>,
    /// Revoke all admin tokens, since a restore can undo revocations, and print a new one
    #[arg(long)]
    replace_admin_tokens: bool,
    /// Show what each key would lose, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Accept the skipped leaves without asking
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    old_stores: OldStoreOptions,
    #[command(flatten)]
    operator: OperatorOptions,
}

pub fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let operator = args.operator.connect().await?;
        wait_for_known_nodes(&operator).await;
        if args.restored {
            return recover_restored(&args, &operator, options).await;
        }
        let plan = recover_nothing_lost(&operator, args.take_over, &args.accept_key_loss).await?;
        let mut document = describe_plan(&plan);
        document["recovered"] = "nothing_lost".into();
        print_result(options, &document, |_| {
            format!("{}The ledger is unsealed.", format_plan(&plan))
        })
    })
}

/// Returns once the ledger serves.
pub async fn recover_nothing_lost(
    operator: &Operator,
    take_over: bool,
    accepted_key_losses: &[String],
) -> anyhow::Result<Box<RecoveryPlan>> {
    let create_request = || OperatorRequest::RecoverNothingLost {
        take_over,
        accepted_key_losses: Appended(accepted_key_losses.to_vec()),
    };
    let (_, reply) = operator.call_cluster(create_request).await?;
    expect_reply!(reply, RecoveryPlan)
}

/// A node that is running but has not reconnected yet may hold the only evidence against the assertion.
async fn wait_for_known_nodes(operator: &Operator) {
    let is_complete = |status: &ClusterStatus| {
        status.missing_nodes.is_empty() && status.state != State::Unavailable
    };
    let status = ClusterStatus::wait_until(operator, RECONNECT_TIMEOUT, is_complete).await;
    if !status.missing_nodes.is_empty() {
        eprintln!(
            "warning: the assertion is not checked against nodes that do not answer: {}",
            status.missing_nodes.join(", ")
        );
    }
}

async fn recover_restored(
    args: &Args,
    operator: &Operator,
    options: &GlobalOptions,
) -> anyhow::Result<ExitCode> {
    if !args.dry_run {
        check_receipt_output(args)?;
    }
    let admin_token = args.replace_admin_tokens.then(generate_token);
    // A dry run destroys no entry, and `wait_for_known_nodes` has named the missing replicas.
    let abandoned_replicas = match args.dry_run {
        true => (0..operator.addresses.len() as u8).map(|slot| Slot(slot).to_string()).collect(),
        false => args.abandon_replica.clone(),
    };
    let request = RestoreRequest {
        stores: match (args.stores_lost, args.stores_intact) {
            (true, _) => StoresAssertion::Lost,
            (_, true) => StoresAssertion::Intact,
            _ => StoresAssertion::Unstated,
        },
        take_over: args.take_over,
        earlier_receipt: args.receipt.as_deref().map(load_receipt).transpose()?,
        no_earlier_restore: args.no_earlier_restore,
        stopped_at_ms: args.stopped_at,
        diverged_at_ms: Appended(args.diverged_at),
        new_admin_token_hash: admin_token.as_deref().map(TokenHash::from_token),
        accepted_key_losses: Appended(args.accept_key_loss.clone()),
        abandoned_replicas: Appended(abandoned_replicas),
        old_stores: args.old_stores.parse_urls()?.into(),
        ..RestoreRequest::default()
    };
    let stamp_request = || RestoreRequest {
        operator_wall_time_ms: SystemClock.get_wall_time_ms(),
        ..request.clone()
    };

    check_highest_log(operator, None).await?;
    let (slot, reply) =
        operator.call_cluster(|| OperatorRequest::PlanRestore(stamp_request())).await?;
    check_coordinator_release(operator, slot, &request.abandoned_replicas.0).await?;
    let shown_plan = expect_reply!(reply, RecoveryPlan)?;
    if args.stores_lost {
        check_receipt_is_latest(args, &request, &shown_plan)?;
    }
    if args.dry_run {
        return print_result(options, &describe_plan(&shown_plan), |_| format_plan(&shown_plan));
    }
    let lost_keys = Vec::from_iter(shown_plan.list_key_losses().map(String::as_str));
    ensure!(
        lost_keys.iter().all(|name| args.accept_key_loss.iter().any(|accepted| accepted == name)),
        "{}nothing was changed. To go on without these keys, add --accept-key-loss {}",
        format_plan(&shown_plan),
        lost_keys.join(",")
    );
    if !args.yes {
        eprintln!("{}", format_plan(&shown_plan));
        ensure!(std::io::stdin().is_terminal(), "nothing was changed; pass --yes to accept this");
        let answer = read_answer("Skip these leaves permanently? Type yes:")?;
        ensure!(answer == "yes", "nothing was changed");
        check_highest_log(operator, None).await?;
    }
    let (slot, reply) =
        operator.call_cluster(|| OperatorRequest::PrepareRestore(stamp_request())).await?;
    let plan = expect_reply!(reply, RecoveryPlan)?;
    ensure!(
        args.yes || plan.last_entry_time_ms >= shown_plan.last_entry_time_ms,
        "the replica with the latest log stopped answering, so more entries would be lost than \
         were shown; run the command again"
    );

    check_highest_log(operator, Some(slot)).await?;
    check_coordinator_release(operator, slot, &request.abandoned_replicas.0).await?;

    // The receipt must be durable before any leaf past the skip can be used.
    let default_path =
        || args.operator.operator_config.with_file_name(format!("receipt-{}.json", plan.epoch));
    let receipt_path = args.receipt_output.clone().unwrap_or_else(default_path);
    save_receipt(&receipt_path, plan.receipt.as_ref().context("the restore has no receipt")?)?;
    if let Err(error) =
        operator.call_replica(slot, OperatorRequest::CommitRestore { epoch: plan.epoch }).await
    {
        let token_text = admin_token.map_or(String::new(), |token| {
            format!(
                "\nIf it has taken effect, this is the new admin token, shown only now:\n{token}"
            )
        });
        bail!(
            "{}. The restore may have taken effect, so {} is now the latest receipt. If the ledger \
             is still sealed, run the command again{token_text}",
            operator.insert_config_path(&error.to_string()),
            quote_path(&receipt_path)
        );
    }
    let mut text = format!(
        "{}The ledger is unsealed. Keep {} where no restore can roll it back: it is needed if the \
         reservation stores are ever lost.\nEvery team but admin is suspended. Repeat any revocation, \
         suspension or freeze made after the log's end, then run:\n  leafsign team resume --all",
        format_plan(&plan),
        receipt_path.display()
    );
    if let Some(token) = &admin_token {
        text += &format!("\nThe new admin token, shown only now:\n{token}");
    }
    let mut document = describe_plan(&plan);
    document["recovered"] = "restored".into();
    document["receipt_file"] = receipt_path.to_string_lossy().into();
    document["admin_token"] = admin_token.into();
    print_result(options, &document, |_| text)
}

/// The coordinator cannot compare its log with that of a replica which only this command reaches.
async fn check_highest_log(operator: &Operator, coordinator: Option<Slot>) -> anyhow::Result<()> {
    match ClusterStatus::collect(operator).await.describe_isolated_log(coordinator) {
        Some(advice) => bail!("nothing was restored: {advice}"),
        None => Ok(()),
    }
}

/// Earlier releases can drop confirmed entries in a restore, even those of an upgraded replica.
/// A replica that does not answer may be upgraded too, unless it is in `abandoned_replicas`.
async fn check_coordinator_release(
    operator: &Operator,
    coordinator: Slot,
    abandoned_replicas: &[String],
) -> anyhow::Result<()> {
    let statuses = Vec::from_iter(operator.get_statuses().await.into_iter().flatten());
    let may_be_upgraded = |slot: Slot| match statuses.iter().find(|status| status.id.slot == slot) {
        Some(status) => status.version.max_cluster_version >= EXTENSION_4_VERSION,
        None => !abandoned_replicas.contains(&slot.to_string()),
    };
    ensure!(
        may_be_upgraded(coordinator)
            || !(0..operator.addresses.len() as u8).map(Slot).any(may_be_upgraded),
        "nothing was restored: {coordinator} would coordinate the restore with an earlier release, which \
         can drop confirmed entries; restart {coordinator} on this release, and run the command again"
    );
    Ok(())
}

/// The receipts on this machine outlive every node that knows of their restores.
fn check_receipt_is_latest(
    args: &Args,
    request: &RestoreRequest,
    plan: &RecoveryPlan,
) -> anyhow::Result<()> {
    let origin = plan.receipt.as_ref().context("the restore has no receipt")?.origin;
    let paths = args.receipt.iter().chain([&args.operator.operator_config]);
    let receipts = paths.filter_map(|path| find_latest_receipt(get_parent_directory(path), origin));
    let presented_epoch = request.earlier_receipt.as_ref().map(|receipt| receipt.epoch);
    match receipts.max().filter(|(epoch, _)| Some(*epoch) > presented_epoch) {
        Some((epoch, path)) => bail!(
            "nothing was changed: the restore of epoch {epoch} is later than this command asserts; \
             pass --receipt {}",
            quote_path(&path)
        ),
        None => Ok(()),
    }
}

/// Fails before the stores are claimed if the receipt could not be saved.
fn check_receipt_output(args: &Args) -> anyhow::Result<()> {
    anyhow::ensure!(
        !args.receipt_output.as_deref().is_some_and(crate::output::is_standard_output),
        "--receipt-output must be a file, because the receipt is synced before the restore commits"
    );
    if let Some(path) = args.receipt_output.as_ref().filter(|path| path.symlink_metadata().is_ok())
    {
        bail!(
            "--receipt-output {} exists, and a receipt is never overwritten. It may be the latest \
             one, so keep it; leave the option out, or name another file",
            path.display()
        );
    }
    let directory = get_parent_directory(
        args.receipt_output.as_ref().unwrap_or(&args.operator.operator_config),
    );
    std::fs::create_dir_all(directory)
        .and_then(|()| tempfile::tempfile_in(directory).map(drop))
        .with_context(|| {
            format!(
                "cannot write the receipt into {}; name a writable file with --receipt-output",
                directory.display()
            )
        })
}

fn describe_plan(plan: &RecoveryPlan) -> Value {
    json!({
        "last_entry_time_ms": plan.last_entry_time_ms,
        "record_time_ms": plan.record_time_ms,
        "voids_bindings": plan.voids_bindings,
        "assumed_branch_time_ms": plan.assumed_branch_time_ms,
        "losses": plan.losses,
        "missing_keys": plan.missing_keys,
        "frozen_keys": plan.frozen_keys,
        "lost_keys": Vec::from_iter(plan.list_key_losses()),
    })
}

/// Returns whole lines.
pub fn format_plan(plan: &RecoveryPlan) -> String {
    let header = ["KEY", "SKIPPED", "OF CAPACITY", "REMAINING"];
    let rows = plan.losses.iter().map(|loss| {
        let share = format!("{:.4}%", 100.0 * loss.skipped as f64 / loss.capacity as f64);
        [loss.name.clone(), loss.skipped.to_string(), share, loss.remaining_after.to_string()]
    });
    let stores = match plan.record_time_ms {
        Some(time_ms) => format!("were last written at {}", format_time(time_ms)),
        None => "show no earlier history".into(),
    };
    let retries = match (&plan.receipt, plan.voids_bindings) {
        (_, true) => "Requests from the log's last seconds or later get new leaves when retried.",
        (Some(_), false) => "Requests from after the log's end get new leaves when retried.",
        (None, false) => "No entry is lost, so every retry returns its original signature.",
    };
    let mut text = format!(
        "The latest log is on {} and ends at {}.\nThe reservation stores {stores}.\n{retries}\n",
        plan.chosen_slot,
        format_time(plan.last_entry_time_ms),
    );
    if let Some(time_ms) = plan.assumed_branch_time_ms.0 {
        text += &format!(
            "The log does not show when the other history branched off, so the skip starts at {}. \
             If you know when the snapshot or clone was taken, --diverged-at skips less.\n",
            format_time(time_ms)
        );
    }
    text += &match plan.losses.is_empty() {
        true => "No leaf is skipped.\n".into(),
        false => format_table_with_header(header, rows),
    };
    for name in plan.list_key_losses() {
        let cause = match plan.missing_keys.0.contains(name) {
            true => {
                "the receipt or the stores know it, but this data lacks it; a later backup may have it"
            }
            false => "the skip exhausts it",
        };
        text += &format!("Key {} can never sign again: {cause}.\n", name.escape_debug());
    }
    if !plan.frozen_keys.0.is_empty() {
        text += &format!(
            "These keys become frozen, because an earlier release may have generated another key from \
             the same seed: {}. Unfreeze one only if bytes 12 to 27 of its public key differ from \
             those of every other key, lost ones included.\n",
            plan.frozen_keys.0.join(", ").escape_debug()
        );
    }
    text
}

/// A time without a fraction stands for the end of its second, which only enlarges the skip.
fn parse_stop_time_ms(text: &str) -> Result<u64, String> {
    let time = parse_time(text)?;
    let rounding_ms = if time.subsec_nanos() == 0 { 999 } else { 1 };
    Ok(time.as_millis() as u64 + rounding_ms)
}

/// Rounds down, which only enlarges the skip.
fn parse_branch_time_ms(text: &str) -> Result<u64, String> {
    Ok(parse_time(text)?.as_millis() as u64)
}

/// Returns the time since the Unix epoch.
fn parse_time(text: &str) -> Result<Duration, String> {
    let time = match text.trim().parse::<i64>() {
        Ok(seconds) => jiff::Timestamp::from_second(seconds),
        Err(_) => text.trim().parse(),
    };
    let time = time.map_err(|error| format!("{error}; use the form 2027-01-31T14:00:00Z"))?;
    Duration::try_from(time.as_duration()).map_err(|_| "it is before 1970".into())
}

#[cfg(test)]
mod tests {
    use super::parse_stop_time_ms;

    #[test]
    fn rounds_stop_time_up_and_requires_an_offset() {
        assert_eq!(parse_stop_time_ms("1970-01-01T01:00:02+01:00"), Ok(2999));
        assert_eq!(parse_stop_time_ms("1970-01-01 00:00:02.0005Z"), Ok(2001));
        assert_eq!(parse_stop_time_ms("2"), Ok(2999));
        assert!(parse_stop_time_ms("2027-01-31T14:00:00").is_err());
    }
}
