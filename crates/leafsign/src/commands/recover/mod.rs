//! `leafsign recover`: the operator's two ways to unseal the ledger.

mod claim_file;
mod epoch_start;

use std::collections::BTreeSet;
use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::ArgGroup;
use leafsign_protocol::operator::{
    DroppedEntries, FormerStoreUrls, MigrationOptions, OperatorRequest, RecoveryPlan,
    RestoreRequest, StoresAssertion,
};
use leafsign_protocol::{Appended, Epoch, MAX_GENERATION, Slot, TokenHash};
use leafsign_store::StoreUrl;
use serde_json::{Value, json};

use self::claim_file::ClaimFile;
use self::epoch_start::{find_starting_epoch, wait_for_epoch};
use crate::commands::cluster::receipt::Receipt;
use crate::commands::cluster::status::{ClusterStatus, State};
use crate::files::get_parent_directory;
use crate::operator::{CallError, Operator, OperatorOptions, check_releases, expect_reply};
use crate::output::{format_table_with_header, print_result, quote_path, read_answer};
use crate::secrets::generate_token;
use crate::time::format_time;
use crate::{GlobalOptions, UsageError};

/// Long enough for a running node to reconnect.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Linux limits one argument to 128 KiB, so the advice for more keys names a file.
const MAX_ADVISED_KEY_COUNT: usize = 100;
const RESUME_ADVICE: &str = "Every team but admin is suspended. Repeat any revocation, suspension or freeze made after the \
    log's end, then run:\n  leafsign team resume --all";

#[derive(clap::Args)]
#[command(group(ArgGroup::new("assertion").required(true)))]
pub struct Args {
    /// Go on after a stop of every node. Refused if the reservation stores show a lost entry.
    /// Asserts that the stores were not restored together with the disks
    #[arg(long, group = "assertion")]
    #[arg(conflicts_with_all = ["stores", "generation", "receipt_output", "replace_admin_tokens", "dry_run"])]
    nothing_lost: bool,
    /// Go on from disks or a backup that lack entries. Skips every leaf that the lost history can
    /// have used, and suspends all teams
    #[arg(long, group = "assertion")]
    restored: bool,
    /// Assert that the reservation stores were not emptied or restored; needed only when the
    /// command asks for it
    #[arg(long, group = "stores")]
    stores_intact: bool,
    /// Most reservation stores are lost, or were emptied or restored too. Starts the generation of
    /// --generation, and gives up every leaf of the earlier ones
    #[arg(long, group = "stores")]
    stores_lost: bool,
    /// Record this later generation as used and abandoned, even if no node shows it any more.
    #[arg(long, value_name = "N", requires_all = ["stores_intact", "take_over"], conflicts_with_all = ["stores_lost", "nothing_lost"])]
    abandon_generation: Option<u8>,
    /// The generation that --stores-lost starts: 1 for the first such recovery, then 2, and so on.
    /// Asserts that no recovery of this cluster has used the number; a number that is too high is safe
    #[arg(long, value_name = "N", conflicts_with = "stores_intact")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=i64::from(MAX_GENERATION)))]
    generation: Option<u8>,
    /// Accept that these keys never sign again, because the data lacks them or they have no leaf
    /// left; the command names them first
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    accept_key_loss: Vec<String>,
    /// Like --accept-key-loss, with one name on each line of this file
    #[arg(long, value_name = "FILE")]
    accept_key_loss_file: Option<PathBuf>,
    /// Accept the loss of the entries that only these missing or forked replicas hold; the command names them first
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    abandon_replica: Vec<String>,
    /// For data of cluster version 3 or earlier: also fence this store, which the cluster has used before
    #[arg(long, value_name = "URL", value_parser = parse_store_url, conflicts_with = "stores_lost")]
    former_store: Vec<String>,
    /// For such data: assert that this store is deleted or empty permanently, so that it needs no fence
    #[arg(long, value_name = "URL", value_parser = parse_store_url, conflicts_with = "stores_lost")]
    destroyed_store: Vec<String>,
    /// Go on although another copy of this ledger still writes to the stores, which seals that copy. With
    /// --stores-intact, also abandon a later generation that has stopped permanently. With --stores-lost, also
    /// skip a generation that these stores hold unused
    #[arg(long)]
    take_over: bool,
    /// A new file for this restore's receipt, which shows its generation [default: receipt-EPOCH.json beside the operator's file]
    #[arg(long, value_name = "FILE")]
    receipt_output: Option<PathBuf>,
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
    removed: RemovedOptions,
    #[command(flatten)]
    operator: OperatorOptions,
}

/// The options of release 0.4.0's skip by time.
#[derive(clap::Args)]
struct RemovedOptions {
    #[arg(long, hide = true)]
    receipt: Option<String>,
    #[arg(long, hide = true)]
    no_earlier_restore: bool,
    #[arg(long, hide = true)]
    stopped_at: Option<String>,
    #[arg(long, hide = true)]
    diverged_at: Option<String>,
    #[arg(long, hide = true)]
    old_store: Vec<String>,
    #[arg(long, hide = true)]
    abandon_store: Vec<String>,
}

impl Args {
    fn get_former_stores(&self) -> FormerStoreUrls {
        let (former_urls, destroyed_urls) =
            (self.former_store.clone(), self.destroyed_store.clone());
        FormerStoreUrls { former_urls, destroyed_urls }
    }

    fn check_options(&self) -> Result<(), UsageError> {
        let removed_options = [
            ("--receipt", self.removed.receipt.is_some()),
            ("--no-earlier-restore", self.removed.no_earlier_restore),
            ("--stopped-at", self.removed.stopped_at.is_some()),
            ("--diverged-at", self.removed.diverged_at.is_some()),
            ("--old-store", !self.removed.old_store.is_empty()),
            ("--abandon-store", !self.removed.abandon_store.is_empty()),
        ];
        let removed_option = removed_options.iter().find(|(_, is_given)| *is_given);
        Err(UsageError(match (removed_option, self.stores_lost, self.generation) {
            (Some((name, _)), ..) => format!(
                "{name} was removed. Use --stores-lost --generation N, which needs no clock, receipt or \
                 old store: N is 1 for the first such recovery, then 2, and so on"
            ),
            (None, true, None) => {
                "--stores-lost needs --generation N, with a number that no recovery of this cluster has used: \
                 1 for the first, then 2, and so on. Each receipt, `cluster status` and `cluster verify-backup` \
                 show numbers that were used; one that is too high is safe"
                    .into()
            }
            (None, false, Some(_)) => "--generation needs --stores-lost".into(),
            _ => return Ok(()),
        }))
    }
}

pub fn run(mut args: Args, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    args.check_options()?;
    if let Some(path) = &args.accept_key_loss_file {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read --accept-key-loss-file {}", quote_path(path)))?;
        args.accept_key_loss.extend(text.split_whitespace().map(str::to_owned));
    }
    tokio::runtime::Runtime::new()?.block_on(async {
        let operator = args.operator.connect().await?;
        wait_for_known_nodes(&operator).await;
        if args.restored {
            return recover_restored(&args, &operator, options).await;
        }
        let migration = MigrationOptions {
            abandoned_replicas: args.abandon_replica.clone(),
            former_stores: args.get_former_stores(),
        };
        let plan =
            recover_nothing_lost(&operator, args.take_over, &args.accept_key_loss, &migration)
                .await?;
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
    migration: &MigrationOptions,
) -> anyhow::Result<Box<RecoveryPlan>> {
    let create_request = || OperatorRequest::RecoverNothingLost {
        take_over,
        accepted_key_losses: Appended(accepted_key_losses.to_vec()),
        migration: Appended(migration.clone()),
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
        if let Some(generation) = args.generation
            && let Some((origin, epoch)) =
                find_starting_epoch(&ClusterStatus::collect(operator).await, generation)
        {
            return finish_earlier_run(args, operator, options, origin, epoch).await;
        }
    }
    let admin_token = args.replace_admin_tokens.then(generate_token);
    // A dry run destroys no entry, and `wait_for_known_nodes` has named the missing replicas.
    let abandoned_replicas = match args.dry_run {
        true => operator.list_slots().iter().map(Slot::to_string).collect(),
        false => args.abandon_replica.clone(),
    };
    let mut request = RestoreRequest {
        stores: match (args.stores_lost, args.stores_intact) {
            (true, _) => StoresAssertion::Lost,
            (_, true) => StoresAssertion::Intact,
            _ => StoresAssertion::Unstated,
        },
        take_over: args.take_over,
        generation: Appended(args.generation.or(args.abandon_generation).unwrap_or(0)),
        new_admin_token_hash: admin_token.as_deref().map(TokenHash::from_token),
        accepted_key_losses: Appended(args.accept_key_loss.clone()),
        abandoned_replicas: Appended(abandoned_replicas),
        former_stores: Appended(args.get_former_stores()),
        receipt_keys: Appended::default(),
    };

    check_releases(operator).await?;
    check_highest_log(operator, None).await?;
    let (_, reply) =
        operator.call_cluster(|| OperatorRequest::PlanRestore(request.clone())).await?;
    let mut shown_plan = expect_reply!(reply, RecoveryPlan)?;
    let origin = shown_plan.origin.0.context("the plan of a restore names no cluster")?;
    check_generation_has_no_receipt(args, origin)?;
    let directory = get_parent_directory(&args.operator.operator_config);
    let claim_file = ClaimFile::new(directory, origin, &shown_plan).filter(|_| args.stores_lost);
    claim_file.iter().try_for_each(ClaimFile::check_stores)?;
    // The stores lack the keys of lost stores, and those of an abandoned generation.
    if args.stores_lost || args.take_over {
        request.receipt_keys.0 = Receipt::list_keys(directory, origin, &shown_plan);
    }
    if !request.receipt_keys.0.is_empty() {
        let (_, reply) =
            operator.call_cluster(|| OperatorRequest::PlanRestore(request.clone())).await?;
        shown_plan = expect_reply!(reply, RecoveryPlan)?;
    }
    add_keys_of_receipt(args, origin, &mut shown_plan);
    if args.take_over
        && let Some(highest) =
            ClusterStatus::collect(operator).await.highest_generation.max(args.abandon_generation)
        && highest > shown_plan.epoch.get_generation()
    {
        eprintln!(
            "warning: this restore abandons generation {highest}, and whatever it has recorded"
        );
    }
    if args.dry_run {
        return print_result(options, &describe_plan(&shown_plan), |_| format_plan(&shown_plan));
    }
    check_key_losses(&shown_plan, &args.accept_key_loss)?;
    if !args.yes {
        eprintln!("{}", format_plan(&shown_plan));
        ensure!(std::io::stdin().is_terminal(), "nothing was changed; pass --yes to accept this");
        let answer = read_answer("Skip these leaves permanently? Type yes:")?;
        ensure!(answer == "yes", "nothing was changed");
        check_highest_log(operator, None).await?;
    }
    claim_file.iter().try_for_each(ClaimFile::save_stores)?;
    let (slot, reply) =
        operator.call_cluster(|| OperatorRequest::PrepareRestore(request.clone())).await?;
    let mut plan = expect_reply!(reply, RecoveryPlan)?;
    add_keys_of_receipt(args, origin, &mut plan);
    ensure!(
        args.yes || plan.last_entry_time_ms >= shown_plan.last_entry_time_ms,
        "the replica with the latest log stopped answering, so more entries would be lost than \
         were shown; run the command again"
    );

    check_highest_log(operator, Some(slot)).await?;

    let commit = OperatorRequest::CommitRestore { epoch: plan.epoch };
    let result = match operator.call_replica(slot, commit).await {
        Err(CallError::NoReply(_)) => wait_for_epoch(operator, plan.epoch).await,
        result => result.map(drop).map_err(Into::into),
    };
    if let Err(error) = result {
        let token_text = admin_token.map_or(String::new(), |token| {
            format!(
                "\nIf it has taken effect, this is the new admin token, shown only now:\n{token}"
            )
        });
        bail!(
            "{}. The restore may have taken effect. If the ledger is still sealed, run the command \
             again{token_text}",
            operator.insert_config_path(&error.to_string()),
        );
    }
    // A run that ends before this point can be repeated with its generation.
    let key_names = plan.losses.iter().map(|loss| loss.name.clone()).collect();
    let receipt =
        Receipt::new(origin, plan.epoch, key_names).with_key_ids(plan.receipt_keys.0.clone());
    let receipt_path = save_receipt(args, plan.epoch, &receipt);
    if check_generation_has_no_receipt(args, origin).is_err() {
        claim_file.into_iter().for_each(ClaimFile::remove_file);
    }
    let mut text = format_plan(&plan) + &describe_next_steps(args, &receipt_path);
    if let Some(token) = &admin_token {
        text += &format!("\nThe new admin token, shown only now:\n{token}");
    }
    let mut document = describe_plan(&plan);
    document["recovered"] = "restored".into();
    document["receipt_file"] = receipt_path.to_string_lossy().into();
    document["admin_token"] = admin_token.into();
    let result = print_result(options, &document, |_| text);
    if plan.receipt_keys.0.is_empty() && plan.losses.len() + plan.missing_keys.0.len() > 0 {
        complete_receipt(args, operator, origin, plan.epoch).await;
    }
    result
}

/// Waits for the generation that an interrupted run has started, and writes that run's receipt.
async fn finish_earlier_run(
    args: &Args,
    operator: &Operator,
    options: &GlobalOptions,
    origin: Epoch,
    epoch: Epoch,
) -> anyhow::Result<ExitCode> {
    let generation = epoch.get_generation();
    check_generation_has_no_receipt(args, origin)?;
    eprintln!("An earlier run has started generation {generation}; this one only waits for it.");
    wait_for_epoch(operator, epoch).await?;
    let receipt_path = save_receipt(args, epoch, &Receipt::new(origin, epoch, Vec::new()));
    complete_receipt(args, operator, origin, epoch).await;
    let text = describe_next_steps(args, &receipt_path);
    ensure!(
        !args.replace_admin_tokens,
        "this run has replaced no admin token; use `leafsign cluster admin-token`. {text}"
    );
    let document = json!({
        "recovered": "restored",
        "generation": generation,
        "receipt_file": receipt_path.to_string_lossy(),
    });
    print_result(options, &document, |_| text)
}

/// Adds the keys and their IDs to the saved receipt. That needs a checkpoint, which can take long.
async fn complete_receipt(args: &Args, operator: &Operator, origin: Epoch, epoch: Epoch) {
    match Receipt::fetch_receipt(operator, origin, epoch).await {
        Ok(receipt) => _ = save_receipt(args, epoch, &receipt),
        Err(error) => eprintln!(
            "warning: the receipt lacks the keys' IDs: {error:#}; save it again with `leafsign cluster receipt`"
        ),
    }
}

fn save_receipt(args: &Args, epoch: Epoch, receipt: &Receipt) -> PathBuf {
    let default_path =
        || args.operator.operator_config.with_file_name(format!("receipt-{epoch}.json"));
    let path = args.receipt_output.clone().unwrap_or_else(default_path);
    if let Err(error) = receipt.save(&path) {
        eprintln!("warning: {error:#}; save the receipt with `leafsign cluster receipt`");
    }
    path
}

fn describe_next_steps(args: &Args, receipt_path: &Path) -> String {
    let note = args.generation.map_or(String::new(), |generation| {
        format!(
            "Never use generation {generation} again: keep {}, which notes it, and take a backup.\n",
            quote_path(receipt_path)
        )
    });
    format!("The ledger is unsealed.\n{note}{RESUME_ADVICE}")
}

fn check_key_losses(plan: &RecoveryPlan, accepted_names: &[String]) -> anyhow::Result<()> {
    let accepted_names = BTreeSet::from_iter(accepted_names);
    if plan.list_key_losses().all(|name| accepted_names.contains(name)) {
        return Ok(());
    }
    let names = Vec::from_iter(plan.list_key_losses().map(String::as_str));
    let option = match names.len() <= MAX_ADVISED_KEY_COUNT {
        true => format!("--accept-key-loss {}", names.join(",")),
        false => {
            "--accept-key-loss-file FILE, with one name on each line. The field `lost_keys` of \
                  `--dry-run --json` lists them"
                .into()
        }
    };
    bail!("{}nothing was changed. To go on without these keys, add {option}", format_plan(plan))
}

/// The coordinator cannot compare its log with that of a replica which only this command reaches.
async fn check_highest_log(operator: &Operator, coordinator: Option<Slot>) -> anyhow::Result<()> {
    match ClusterStatus::collect(operator).await.describe_isolated_log(coordinator) {
        Some(advice) => bail!("nothing was restored: {advice}"),
        None => Ok(()),
    }
}

/// The receipts on this machine outlive every node and store that knows of their generations.
fn check_generation_has_no_receipt(args: &Args, origin: Epoch) -> anyhow::Result<()> {
    let directory = get_parent_directory(&args.operator.operator_config);
    match args.generation.zip(Receipt::find_latest(directory, origin)) {
        Some((requested, (receipt, path))) if requested <= receipt.generation => bail!(
            "nothing was changed: {} shows that generation {} has started, and a number that is used twice \
             reuses leaves. Pass a number above every one that was ever used",
            quote_path(&path),
            receipt.generation
        ),
        _ => Ok(()),
    }
}

/// Without the stores, only a receipt shows the keys that the data lacks.
fn add_keys_of_receipt(args: &Args, origin: Epoch, plan: &mut RecoveryPlan) {
    let directory = get_parent_directory(&args.operator.operator_config);
    if args.stores_lost {
        Receipt::add_missing_keys(directory, origin, plan);
    }
}

/// Fails before the stores are claimed if the receipt could not be saved.
fn check_receipt_output(args: &Args) -> anyhow::Result<()> {
    anyhow::ensure!(
        !args.receipt_output.as_deref().is_some_and(crate::output::is_standard_output),
        "--receipt-output must be a file; `leafsign cluster receipt` prints the receipt"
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

fn parse_store_url(text: &str) -> anyhow::Result<String> {
    Ok(StoreUrl::parse(text)?.to_string())
}

fn describe_plan(plan: &RecoveryPlan) -> Value {
    json!({
        "last_entry_time_ms": plan.last_entry_time_ms,
        "record_time_ms": plan.record_time_ms,
        "voids_bindings": plan.voids_bindings,
        "generation": plan.epoch.get_generation(),
        "losses": plan.losses,
        "missing_keys": plan.missing_keys,
        "frozen_keys": plan.frozen_keys,
        "suspect_keys": plan.suspect_keys,
        "keys_without_sectors": plan.keys_without_sectors,
        "held_keys": plan.held_keys,
        "dropped": plan.dropped,
        "lost_keys": Vec::from_iter(plan.list_key_losses()),
    })
}

/// Returns whole lines, or nothing if the entries hold no binding and no change.
fn format_dropped_entries(dropped: &DroppedEntries) -> String {
    let DroppedEntries { entry_count, binding_count, changes, restrictions, .. } = dropped;
    if *binding_count == 0 && changes.is_empty() {
        return String::new();
    }
    let mut text = format!(
        "The log's last entries are dropped, because nothing shows their commit: {entry_count} in all, \
         with {binding_count} bindings, whose requests get new leaves when retried.\n"
    );
    for (title, descriptions) in [
        ("These changes are dropped; repeat those that you still need", changes),
        ("The restore makes these changes in their place", restrictions),
    ] {
        if !descriptions.is_empty() {
            text += &format!("{title}:\n");
            text.extend(descriptions.iter().map(|it| format!("  {}\n", it.escape_debug())));
        }
    }
    text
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
    let retries = match (plan.is_restore.0, plan.voids_bindings) {
        (_, true) => "Requests from the log's last seconds or later get new leaves when retried.",
        (true, false) => "Requests from after the log's end get new leaves when retried.",
        (false, false) => "No entry is lost, so every retry returns its original signature.",
    };
    let mut text = format!(
        "The latest log is on {} and ends at {}.\nThe reservation stores {stores}.\n{retries}\n",
        plan.chosen_slot,
        format_time(plan.last_entry_time_ms),
    );
    if plan.is_restore.0 {
        text += "If a backup ends later than this log, restore it on one replica first.\n";
    }
    text += &format_dropped_entries(&plan.dropped.0);
    if let generation @ 1.. = plan.epoch.get_generation() {
        text += &format!("The ledger goes on in generation {generation}.\n");
    }
    text += &match plan.losses.is_empty() {
        // An interrupted earlier run may have skipped some.
        true => {
            "This run skips no leaf; `leafsign key status` counts those of earlier runs.\n".into()
        }
        false => format_table_with_header(header, rows),
    };
    let [missing_keys, keys_without_sectors] =
        [&plan.missing_keys.0, &plan.keys_without_sectors.0].map(BTreeSet::from_iter);
    for name in plan.list_key_losses() {
        let cause = if missing_keys.contains(name) {
            "the stores or a receipt list it, but this data lacks it; a later backup may have it"
        } else if plan.dropped.0.key_names.contains(name) {
            "only a dropped entry creates it; a later backup may have it"
        } else if keys_without_sectors.contains(name) {
            "this data is from before it had leaves for later generations; a later backup may have them"
        } else {
            "it has no leaf left in this generation"
        };
        text += &format!("Key {} can never sign again: {cause}.\n", name.escape_debug());
    }
    if !plan.held_keys.0.is_empty() {
        text += &format!(
            "All remaining leaves of these keys are held, so they sign only after `leafsign key release`: {}.\n",
            plan.held_keys.0.join(", ").escape_debug()
        );
    }
    if !plan.suspect_keys.0.is_empty() {
        text += &format!(
            "These keys become frozen and suspect, because the stores were rolled back, and two histories \
             may have used one of their leaves: {}.\n",
            plan.suspect_keys.0.join(", ").escape_debug()
        );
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
