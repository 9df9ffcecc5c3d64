//! `leafsign cluster init` and `leafsign cluster replace`.

use std::path::{Path, PathBuf};

use anyhow::ensure;

use crate::deployment::{
    Changes, DirectoryLock, OPERATOR_FILE, OPERATORS, Report, Spec, UnfinishedChange,
    has_authority, load_deployed_spec, read_ledger_addresses, write_deployment,
};
use crate::files::get_parent_directory;
use crate::operator::OperatorOptions;
use crate::output::{print_result, quote_path};
use crate::{GlobalOptions, UsageError};

#[derive(clap::Args)]
pub struct InitArgs {
    /// The hosts of each region; see docs/operating/deployment.md
    #[arg(value_name = "SPEC.toml", value_parser = crate::input::create_path_parser())]
    spec: PathBuf,
    /// Gets one directory per node, and the cluster's secrets
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// Give every node a new certificate; the old ones stay valid until they expire
    #[arg(long)]
    renew: bool,
    /// Accept new addresses for several ledgers at once, as for a restore onto new machines
    #[arg(long)]
    move_ledgers: bool,
}

#[derive(clap::Args)]
pub struct ReplaceArgs {
    /// The spec, with the new machine in the position of the lost one
    #[arg(value_name = "SPEC.toml", value_parser = crate::input::create_path_parser())]
    spec: PathBuf,
    /// The node to replace, such as ledger-1; also a signer's name, "operator", "backup-operator" or "unseal-operator".
    /// Repeat it for several
    #[arg(long = "node", value_name = "NAME", required = true)]
    nodes: Vec<String>,
    #[command(flatten)]
    operator: OperatorOptions,
}

pub fn run_init(args: InitArgs, options: &GlobalOptions) -> anyhow::Result<()> {
    let changes = Changes {
        renews_certificates: args.renew,
        replaced_nodes: &[],
        may_move_ledgers: args.move_ledgers,
    };
    let is_new = !has_authority(&args.output_directory);
    let _lock =
        (!is_new).then(|| DirectoryLock::lock_for_update(&args.output_directory)).transpose()?;
    let spec = load_deployed_spec(&args.spec, &args.output_directory, &changes)?;
    let layout = spec.get_store_layout();
    // An existing cluster must be able to renew its certificates.
    if is_new {
        layout.check_head_placement().map_err(anyhow::Error::msg)?;
    }
    let report = write_deployment(&spec, &args.output_directory, &changes)?;
    warn_of_unfinished_change(&spec, &changes, &args.output_directory)?;
    for store in spec.reservation_stores.iter().filter(|store| store.is_unverified_database()) {
        eprintln!(
            "warning: anyone on the path to {store} can forge its responses; add \
             sslmode=verify-full and sslrootcert=FILE to the URL"
        );
    }
    if let Some(problem) = layout.describe_head_majority() {
        eprintln!("warning: {problem}");
    }
    let next_steps = if is_new {
        format!(
            "Copy each node's directory to its machine and start the node. Then run:\n  \
             leafsign cluster bootstrap --operator-config {}\n\
             Keep a copy of {} offline: no backup can be restored without it.",
            quote_path(&args.output_directory.join(OPERATOR_FILE)),
            args.output_directory.join("authority").display()
        )
    } else {
        "Copy each node's directory to its machine. Running nodes reload certificates, \
         revocations and ledger addresses; other settings need a restart."
            .to_owned()
    };
    print_report(&spec, &args.output_directory, &report, &next_steps, options)
}

pub async fn run_replace(args: ReplaceArgs, options: &GlobalOptions) -> anyhow::Result<()> {
    let directory = find_output_directory(&args.operator)?;
    let _lock = DirectoryLock::lock_for_update(directory)?;
    let changes = Changes { replaced_nodes: &args.nodes, ..Changes::default() };
    let spec = load_deployed_spec(&args.spec, directory, &changes)?;
    let nodes = Vec::from_iter(spec.list_nodes().filter(|node| args.nodes.contains(&node.name)));
    let node_names = spec.list_nodes().map(|node| node.name.as_str());
    let names: Vec<_> = node_names.chain(OPERATORS.map(|(_, name)| name)).collect();
    if let Some(name) = args.nodes.iter().find(|name| !names.contains(&name.as_str())) {
        let message = format!("--node {name:?} is not one of {}", names.join(", "));
        return Err(UsageError(message).into());
    }
    for slot in nodes.iter().filter_map(|node| node.find_slot()) {
        let operator = args.operator.connect().await?;
        operator.add_addresses(&read_ledger_addresses(directory)?);
        ensure!(
            operator.get_status(slot).await.is_err(),
            "{slot} still answers; stop it first, so that its slot never runs on two machines"
        );
    }
    let report = write_deployment(&spec, directory, &changes)?;
    warn_of_unfinished_change(&spec, &changes, directory)?;
    let operator_names = OPERATORS.map(|(_, name)| name).into_iter();
    let replaced_operators = operator_names.filter(|name| args.nodes.iter().any(|it| it == name));
    let mut next_steps = Vec::from_iter(replaced_operators.map(|name| {
        format!(
            "Copy each node's directory to its machine, and {name}.toml and {name}/ to their users. Once the \
             replicas have the new ca.pem, they refuse the old certificate and revoke its admin tokens."
        )
    }));
    if !nodes.is_empty() {
        next_steps.push(format!(
            "Copy each node's directory to its machine; running nodes need no restart. Start {} with \
             an empty data directory, then run:\n  leafsign cluster status --operator-config {} --wait",
            Vec::from_iter(nodes.iter().map(|node| node.name.as_str())).join(" and "),
            quote_path(&args.operator.operator_config)
        ));
    }
    print_report(&spec, directory, &report, &next_steps.join("\n"), options)
}

fn warn_of_unfinished_change(
    spec: &Spec,
    changes: &Changes,
    directory: &Path,
) -> anyhow::Result<()> {
    if let Some(change) =
        UnfinishedChange::load(directory)?.filter(|_| changes.keeps_layout(directory))
    {
        eprintln!(
            "warning: a `leafsign cluster apply` is unfinished. Until it has finished, the files list the \
             ledgers of its last step, and the nodes that this spec lacks are neither revoked nor renewed. Copy \
             their directories too."
        );
        if let Some(warning) = change.describe_ignored_stores(spec) {
            eprintln!("warning: {warning}");
        }
    }
    Ok(())
}

/// Returns the output of `cluster init` that holds the operator's file.
pub(super) fn find_output_directory(operator: &OperatorOptions) -> anyhow::Result<&Path> {
    let directory = get_parent_directory(&operator.operator_config);
    ensure!(
        has_authority(directory),
        "{} has no authority directory; use the {OPERATOR_FILE} in the output of `cluster init`",
        directory.display()
    );
    Ok(directory)
}

pub(super) fn print_report(
    spec: &Spec,
    directory: &Path,
    report: &Report,
    next_steps: &str,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let mut text = String::new();
    let mut nodes = Vec::new();
    for node in spec.list_nodes() {
        let path = directory.join(&node.name);
        let note = if report.issued.contains(&node.name) { "  (new certificate)" } else { "" };
        text += &format!("{} -> {} in {}{note}\n", path.display(), node.address, node.region);
        nodes.push(serde_json::json!({
            "name": node.name,
            "region": node.region,
            "address": node.address,
            "directory": path.to_string_lossy(),
        }));
    }
    for name in &report.revoked {
        text += &format!("revoked the earlier certificates of {name}\n");
    }
    if report.is_new_series {
        text += "\nThe authority directory is a restored copy, which may lack revocations, so every \
                 earlier certificate is revoked.\nEvery node and operator needs its new directory. \
                 To keep a running cluster serving, first copy all directories without their \
                 ca.pem, then copy the ca.pem files.\n";
    }
    let document = serde_json::json!({
        "nodes": nodes,
        "issued": report.issued,
        "revoked": report.revoked,
        "is_new_generation": report.is_new_series,
    });
    print_result(options, &document, |_| format!("{text}\n{next_steps}"))?;
    Ok(())
}
