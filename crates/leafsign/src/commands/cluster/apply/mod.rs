//! `leafsign cluster apply`: brings a running cluster's replicas and stores to those of a spec.
//!
//! The command keeps no state but the new ledgers' slots and stores. The log holds each step that has begun, and
//! the leaders finish it, so a rerun plans the rest.

mod plan;
mod progress;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use leafsign_ledger::reservations::StoreLayout;
use leafsign_protocol::operator::{MoveOptions, OperatorRequest};
use leafsign_protocol::{Appended, REMOVED_ADDRESS, ReplicaChange, Slot, SlotSet};

use self::plan::{Step, plan_steps};
use self::progress::{Observation, wait_for_cluster};
use super::init::{find_output_directory, print_report};
use crate::GlobalOptions;
use crate::deployment::{
    Changes, HeadPlacement, Spec, change_slots, read_ledger_addresses, write_deployment,
    write_new_nodes,
};
use crate::operator::{Operator, OperatorOptions};
use crate::output::{print_result, quote_path};

/// Just after an upgrade, a replica may not have a connected signer's report yet.
const RELEASE_REPORT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    /// The spec with the replicas and stores that the cluster should have
    #[arg(value_name = "SPEC.toml", value_parser = crate::input::create_path_parser())]
    spec: PathBuf,
    /// Print the plan, and change nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    operator: OperatorOptions,
}

pub async fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<()> {
    let (spec, directory) = (Spec::load(&args.spec)?, find_output_directory(&args.operator)?);
    let operator = args.operator.connect().await?;
    let recorded_addresses = read_ledger_addresses(directory)?;
    operator.add_addresses(&recorded_addresses);
    let deadline = Instant::now() + RELEASE_REPORT_TIMEOUT;
    let describe_upgrade = |observation: &Observation| {
        (check_releases(observation).is_err() && Instant::now() < deadline)
            .then(|| "not every node reports this release".to_owned())
    };
    check_releases(&wait_for_cluster(&operator, describe_upgrade).await?)?;
    let urls = &spec.get_store_layout().record_urls;
    // A leaving replica's address may return in the spec, and then needs a new slot.
    let first =
        wait_for_cluster(&operator, |it| it.describe_pending_work(SlotSet::default(), urls))
            .await?;
    let present_addresses = list_present_addresses(&operator, &first, &recorded_addresses);
    let heads = HeadPlacement::load(directory)?
        .unwrap_or_default()
        .with_other_stores(HeadPlacement::from_status(&first.leader));
    let spec = spec.with_slots(change_slots, &present_addresses)?.with_heads(&heads)?;
    let (target, target_slots) = (spec.get_store_layout(), spec.get_slots());
    let steps = plan_change(&first, &target)?;
    let descriptions = Vec::from_iter(steps.iter().map(|step| describe_step(step, &spec)));
    if args.dry_run {
        print_result(options, &serde_json::json!({ "steps": descriptions }), |_| {
            format_plan(&descriptions)
        })?;
        return Ok(());
    }
    // The replicas would refuse only the first step, after the new nodes have their certificates.
    operator
        .check_rights(&OperatorRequest::ChangeReplicas(ReplicaChange::Remove { slot: Slot(0) }))?;
    eprintln!("{}", format_plan(&descriptions));

    let addresses =
        merge_addresses(&present_addresses, &spec.list_ledger_addresses(), first.get_slots());
    let added_slots =
        SlotSet::from_iter(target_slots.iter().filter(|it| !first.get_slots().contains(*it)));
    let mut issued_names = write_new_nodes(&spec, directory, addresses.clone(), added_slots)?;
    operator.add_addresses(&addresses);
    wait_for_new_replicas(&operator, &spec, directory, added_slots).await?;
    loop {
        let observation =
            wait_for_cluster(&operator, |it| it.describe_pending_work(target_slots, urls)).await?;
        let Some(step) = plan_change(&observation, &target)?.into_iter().next() else { break };
        eprintln!("{}", describe_step(&step, &spec));
        run_step(&operator, &step, &addresses, observation.get_state().ready_slots).await?;
    }

    let mut report = write_deployment(
        &spec,
        directory,
        &Changes { may_move_ledgers: true, ..Changes::default() },
    )?;
    report.issued.append(&mut issued_names);
    let next_steps = format!(
        "The replicas are {target_slots}. Stop the removed nodes, and erase their disks and directories.\n\
         Copy each node's directory to its machine, and the operator and client files to their users. If the \
         stores have changed, restart one replica after another.\n\
         Replace the offline copy of {}.",
        quote_path(&directory.join("authority"))
    );
    print_report(&spec, directory, &report, &next_steps, options)
}

fn plan_change(observation: &Observation, target: &StoreLayout) -> anyhow::Result<Vec<Step>> {
    let state = observation.get_state();
    // An existing layout may have the flaw, and must not keep the operator from adding signers.
    let is_unchanged = state.layout.is_equivalent(target)
        && state.layout.get_slots().iter().eq(target.get_slots().iter());
    let check = if is_unchanged { Ok(()) } else { target.check_head_placement() };
    check.and_then(|()| plan_steps(state, target)).map_err(anyhow::Error::msg).context("refused")
}

/// An earlier release cannot follow a change.
fn check_releases(Observation { leader, statuses, .. }: &Observation) -> anyhow::Result<()> {
    ensure!(
        leader.cluster_version >= 5,
        "nothing was changed: the cluster version is {}. Finish the upgrade first; see `leafsign cluster status`",
        leader.cluster_version
    );
    let mut signers = statuses.iter().flat_map(|it| it.signers.iter().zip(&it.signer_instances.0));
    if let Some((signer, _)) =
        signers.find(|(signer, it)| signer.is_connected && it.address.is_none())
    {
        anyhow::bail!(
            "nothing was changed: {} runs an earlier release. Upgrade every signer first",
            signer.name
        );
    }
    Ok(())
}

/// Returns the addresses by slot of the log's replicas, and of those that an earlier run meant to add.
fn list_present_addresses(
    operator: &Operator,
    observation: &Observation,
    recorded: &[String],
) -> Vec<String> {
    let slots = observation.get_slots();
    let find_address = |index: usize| {
        let slot = Slot(index as u8);
        let address = recorded.get(index).filter(|address| *address != REMOVED_ADDRESS).cloned();
        address
            .or_else(|| operator.find_address(slot).filter(|_| slots.contains(slot)))
            .filter(|_| !slots.is_removed(slot))
    };
    let indexes = 0..recorded.len().max(slots.get_end());
    indexes.map(|index| find_address(index).unwrap_or_else(|| REMOVED_ADDRESS.into())).collect()
}

/// Returns `target`, with the `present` addresses of `slots`.
fn merge_addresses(present: &[String], target: &[String], slots: SlotSet) -> Vec<String> {
    let mut addresses = target.to_vec();
    slots
        .iter()
        .map(|slot| usize::from(slot.0))
        .for_each(|index| addresses[index].clone_from(&present[index]));
    addresses
}

async fn wait_for_new_replicas(
    operator: &Operator,
    spec: &Spec,
    directory: &Path,
    added_slots: SlotSet,
) -> anyhow::Result<()> {
    for node in spec
        .ledgers
        .iter()
        .filter(|it| it.find_slot().is_some_and(|slot| added_slots.contains(slot)))
    {
        let path = quote_path(&directory.join(&node.name));
        eprintln!("Copy {path} to {}, and start it with an empty data directory.", node.address);
    }
    let describe_wait = |observation: &Observation| {
        let silent_slots = SlotSet::from_iter(
            added_slots.iter().filter(|it| observation.find_status(*it).is_none()),
        );
        (!silent_slots.is_empty())
            .then(|| format!("these new replicas do not answer: {silent_slots}"))
    };
    let observation = wait_for_cluster(operator, describe_wait).await?;
    let find_origin =
        |status: &leafsign_protocol::operator::ReplicaStatus| Some(status.generation.0?.origin);
    for status in added_slots.iter().filter_map(|slot| observation.find_status(slot)) {
        ensure!(
            find_origin(status)
                .is_none_or(|origin| Some(origin) == find_origin(&observation.leader)),
            "{} holds the data of another cluster; start it with an empty data directory",
            status.id.slot
        );
    }
    Ok(())
}

/// Returns once the step is finished, and those of `ready_slots` that remain are ready again.
async fn run_step(
    operator: &Operator,
    step: &Step,
    addresses: &[String],
    ready_slots: SlotSet,
) -> anyhow::Result<()> {
    let request = match step.clone() {
        Step::MoveStores(layout) => {
            let (slots, StoreLayout { record_urls, head_urls }) =
                (Appended(Some(layout.get_slots())), layout);
            let find_index = |url| record_urls.iter().position(|other| other == url).unwrap_or(0);
            let head_stores = head_urls.iter().map(find_index).collect();
            let options = Appended(MoveOptions { head_stores, are_stores_lost: false, slots });
            OperatorRequest::MoveStores { urls: record_urls, options }
        }
        Step::AddReplica { slot, head_url } => {
            let slots = SlotSet::from_addresses(addresses).iter();
            let addresses =
                BTreeMap::from_iter(slots.map(|it| (it, addresses[usize::from(it.0)].clone())));
            OperatorRequest::ChangeReplicas(ReplicaChange::Add { slot, head_url, addresses })
        }
        Step::RemoveReplica(slot) => {
            OperatorRequest::ChangeReplicas(ReplicaChange::Remove { slot })
        }
    };
    operator.call_cluster_again(|| request.clone()).await?;
    let describe_wait = |observation: &Observation| {
        let (state, slots) = (observation.get_state(), observation.get_slots());
        let (is_logged, awaited_slots) = match step {
            Step::MoveStores(layout) => (state.layout.is_equivalent(layout), ready_slots),
            Step::AddReplica { slot, .. } => (slots.contains(*slot), SlotSet::from_iter([*slot])),
            Step::RemoveReplica(slot) => (!slots.contains(*slot), SlotSet::default()),
        };
        let unready_slot =
            awaited_slots.iter().find(|it| slots.contains(*it) && !state.ready_slots.contains(*it));
        (observation.describe_pending_work(awaited_slots, &state.layout.record_urls))
            .or_else(|| (!is_logged).then(|| "the leader has not applied the step".into()))
            .or_else(|| unready_slot.map(|slot| observation.describe_catch_up(slot)))
    };
    wait_for_cluster(operator, describe_wait).await.map(drop)
}

fn describe_step(step: &Step, spec: &Spec) -> String {
    let Step::AddReplica { slot, .. } = step else { return step.to_string() };
    let node = spec.ledgers.iter().find(|node| node.find_slot() == Some(*slot));
    let node = node.expect("the spec has each added replica");
    format!("{step} ({} in {})", node.address, node.region)
}

fn format_plan(descriptions: &[String]) -> String {
    let lines = (1..).zip(descriptions).map(|(number, text)| format!("\n  {number}. {text}"));
    match descriptions {
        [] => "The cluster has the replicas and the stores of the spec.".into(),
        _ => format!("Plan:{}", String::from_iter(lines)),
    }
}
