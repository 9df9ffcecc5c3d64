//! `leafsign cluster apply`: brings a running cluster's replicas and stores to those of a spec.
//!
//! The command keeps no state but the new ledgers' slots and stores, and the layout that it has last seen. The log holds each step that has begun, and
//! the leaders finish it, so a rerun plans the rest.

mod plan;
mod progress;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use leafsign_ledger::layout_change::{OUTDATED_COMMAND, Step};
use leafsign_protocol::operator::OperatorRequest;
use leafsign_protocol::{Appended, REMOVED_ADDRESS, ReplicaChange, Slot, SlotSet};

use self::plan::{Origin, Plan};
use self::progress::{Observation, wait_for_cluster};
use super::init::{find_output_directory, print_report};
use crate::GlobalOptions;
use crate::deployment::{
    Changes, DirectoryLock, HeadPlacement, Spec, read_ledger_addresses, record_change_progress,
    record_store_move, write_deployment, write_new_nodes,
};
use crate::operator::{Operator, OperatorOptions};
use crate::output::{print_result, quote_path};

/// Just after an upgrade, a replica may not have a connected signer's report yet.
const RELEASE_REPORT_TIMEOUT: Duration = Duration::from_secs(5);
/// A replica whose removal is cancelled reports within this time that it is ready, unless it has a fault.
const READINESS_REPORT_TIMEOUT: Duration = Duration::from_secs(5);
const UNAPPLIED_STEP: &str = "the leader has not applied the step";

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
    let _lock = (!args.dry_run).then(|| DirectoryLock::lock_for_change(directory)).transpose()?;
    let operator = args.operator.connect().await?;
    let recorded_addresses = read_ledger_addresses(directory)?;
    operator.add_addresses(&recorded_addresses);
    let deadline = Instant::now() + RELEASE_REPORT_TIMEOUT;
    let describe_upgrade = |observation: &Observation| {
        (check_releases(observation).is_err() && Instant::now() < deadline)
            .then(|| "not every node reports this release".to_owned())
    };
    let observation = wait_for_cluster(&operator, describe_upgrade).await?;
    check_releases(&observation)?;
    if !args.dry_run {
        cancel_earlier_change(&operator, &observation).await?;
    }
    let urls = &spec.get_store_layout().record_urls;
    // A leaving replica's address may return in the spec, and then needs a new slot.
    let describe_pending_work = |observation: &Observation| {
        let addresses = list_present_addresses(&operator, observation, &recorded_addresses);
        let is_kept = |address: &String| spec.ledgers.iter().any(|node| node.address == *address);
        observation.describe_pending_work(SlotSet::from_flags(addresses.iter().map(is_kept)), urls)
    };
    let recorded_heads = HeadPlacement::load(directory)?.unwrap_or_default();
    let plan_change = |observation: &Observation, state| {
        let addresses = &list_present_addresses(&operator, observation, &recorded_addresses);
        let leader = &observation.leader;
        let heads = &recorded_heads.clone().with_other_stores(HeadPlacement::from_status(leader));
        Origin { state, addresses, regions: &leader.regions.0, heads }.plan_change(&spec)
    };
    let describe_wait = |it: &Observation| {
        describe_pending_work(it)
            .or_else(|| it.describe_awaited_replica(|state| plan_change(it, state).is_ok()))
    };
    let first = wait_for_cluster(&operator, describe_wait).await?;
    let present_addresses = list_present_addresses(&operator, &first, &recorded_addresses);
    let Plan { spec, planner, steps } = plan_change(&first, first.get_state())?;
    let target_slots = spec.get_slots();
    let descriptions = Vec::from_iter(steps.iter().map(|step| describe_step(step, &spec)));
    if args.dry_run {
        print_result(options, &serde_json::json!({ "steps": descriptions }), |_| {
            format_plan(&descriptions)
        })?;
        return Ok(());
    }
    eprintln!("{}", format_plan(&descriptions));

    let addresses =
        merge_addresses(&present_addresses, &spec.list_ledger_addresses(), first.get_slots());
    let added_slots =
        SlotSet::from_iter(target_slots.iter().filter(|it| !first.get_slots().contains(*it)));
    let change = first.get_unfinished_change(urls);
    let mut issued_names =
        write_new_nodes(&spec, directory, addresses.clone(), added_slots, &change)?;
    let record_progress =
        |it: &Observation| record_change_progress(directory, &it.get_unfinished_change(urls));
    operator.add_addresses(&addresses);
    wait_for_new_replicas(&operator, &spec, directory, added_slots).await?;
    loop {
        let plan_steps = |it: &Observation| planner.plan_steps(&it.get_state(), SlotSet::default());
        // The plan was possible, so a refusal comes from a fault, which may end.
        let describe_wait = |it: &Observation| {
            (it.describe_pending_work(target_slots, urls))
                .or_else(|| it.describe_addition(target_slots))
                .or_else(|| match plan_steps(it).as_deref() {
                    Ok([Step::RemoveReplica(slot), ..]) => it.describe_leaf_hash_fetch(*slot),
                    result => result.err().cloned(),
                })
        };
        let observation = wait_for_cluster(&operator, describe_wait).await?;
        record_progress(&observation)?;
        let Some(step) = plan_steps(&observation).map_err(anyhow::Error::msg)?.into_iter().next()
        else {
            break;
        };
        eprintln!("{}", describe_step(&step, &spec));
        if let Step::MoveStores(_) = step {
            record_store_move(directory)?;
        }
        if let Some(request) = planner.create_request(&step, &addresses) {
            send_request(&operator, &request).await?;
        }
        // The new replica belongs to the cluster long before it has caught up.
        if let Step::AddReplica { slot, .. } = step {
            let describe_wait =
                |it: &Observation| (!it.get_slots().contains(slot)).then(|| UNAPPLIED_STEP.into());
            record_progress(&wait_for_cluster(&operator, describe_wait).await?)?;
        }
        wait_for_step(&operator, &step, observation.get_state().ready_slots, target_slots).await?;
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

/// Ends what an earlier run has requested and the leader can still undo. The plan repeats it if the spec
/// needs it, and a delayed request of that run is refused.
async fn cancel_earlier_change(operator: &Operator, before: &Observation) -> anyhow::Result<()> {
    let request = OperatorRequest::ChangeReplicas(ReplicaChange::Cancel, Appended(None));
    // The replicas would refuse only the first step, after the new nodes have their certificates.
    operator.check_rights(&request)?;
    if before.leader.cluster_version < 6 {
        return Ok(());
    }
    send_request(operator, &request).await?;
    let Some(slot) = before.membership.leaving_slot else { return Ok(()) };
    let deadline = Instant::now() + READINESS_REPORT_TIMEOUT;
    let describe_wait = |observation: &Observation| {
        let is_awaited = observation.get_slots().contains(slot)
            && !observation.get_state().ready_slots.contains(slot)
            && !observation.leader.missing_replicas.contains(&slot);
        (is_awaited && Instant::now() < deadline).then(|| format!("{slot} is not ready"))
    };
    wait_for_cluster(operator, describe_wait).await.map(drop)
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
        bail!(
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

/// Also repeats `request` if a replica that lags has taken it for a copy of an earlier one.
async fn send_request(operator: &Operator, request: &OperatorRequest) -> anyhow::Result<()> {
    let deadline = Instant::now() + operator.timeout;
    loop {
        match operator.call_cluster_again(|| request.clone()).await {
            Err(error)
                if error.to_string().ends_with(OUTDATED_COMMAND) && Instant::now() < deadline => {}
            result => return result.map(drop),
        }
    }
}

/// Returns once `step` is finished, and after a move once `ready_slots` are ready again. The wait for a move
/// also ends at the loss of a replica that `target_slots` lacks.
async fn wait_for_step(
    operator: &Operator,
    step: &Step,
    ready_slots: SlotSet,
    target_slots: SlotSet,
) -> anyhow::Result<()> {
    let describe_wait = |observation: &Observation| {
        let (state, slots) = (observation.get_state(), observation.get_slots());
        let pending_move = observation.describe_move(&state.layout.record_urls);
        let (pending_work, is_logged, awaited_slots) = match step {
            Step::MoveStores(_) | Step::FinishMove
                if observation.has_lost_leaving_replica(target_slots) =>
            {
                return None;
            }
            Step::MoveStores(layout) => {
                (pending_move, state.layout.is_equivalent(layout), ready_slots)
            }
            Step::FinishMove => (pending_move, true, ready_slots),
            Step::AddReplica { slot, .. } => {
                let added_slots = SlotSet::from_iter([*slot]);
                (observation.describe_addition(added_slots), slots.contains(*slot), added_slots)
            }
            Step::RemoveReplica(slot) => {
                (observation.describe_removal(), !slots.contains(*slot), SlotSet::default())
            }
        };
        let unready_slot =
            awaited_slots.iter().find(|it| slots.contains(*it) && !state.ready_slots.contains(*it));
        pending_work
            .or_else(|| (!is_logged).then(|| UNAPPLIED_STEP.into()))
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
