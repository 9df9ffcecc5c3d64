//! Turns a [`Spec`] into the files of every node, the operator and the clients.
//!
//! ```text
//! authority/            the CA's key, the key-encryption key, the record of certificates
//! ledger-0/, signer-*/  all that one machine needs
//! operator.toml, operator/, and the same for backup-operator and unseal-operator
//! client.toml, client-REGION.toml, ca.pem
//! ```

mod heads;
mod key_files;
mod lock;
mod registry;
mod slots;
mod spec;
mod unfinished_change;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use leafsign_client::ClientConfig;
use leafsign_process::config::{load_toml, read_text};
use leafsign_protocol::operator::OPERATOR_NAME;
use leafsign_protocol::{REMOVED_ADDRESS, Slot, SlotSet};
use leafsign_signer::SignerConfig;
use leafsign_transport::authority::CertifiedPem;
use leafsign_transport::{Role, TlsFiles};
use serde::Serialize;
use toml::{Table, Value};

pub use self::heads::HeadPlacement;
use self::key_files::{KeyFiles, uses_key_file};
pub use self::lock::DirectoryLock;
use self::registry::{AUTHORITY_DIRECTORY, CONFIG_FILE, KEY_ENCRYPTION_KEY_FILE, Registry};
pub use self::slots::change_slots;
pub use self::spec::{Node, Spec};
pub use self::unfinished_change::{UnfinishedChange, record_store_move};
use self::unfinished_change::{has_unfinished_change, record_change_end, select_slots};
use crate::files::{PUBLIC_MODE, SECRET_MODE, replace_file};
use crate::node::{HEADS_FIELD, HEADS_FILE, KEY_FILE_FIELD, LedgerConfig, STORES_FIELD};
use crate::operator::OperatorConfig;

pub const OPERATOR_FILE: &str = "operator.toml";
pub const CLIENT_FILE: &str = "client.toml";
pub const CA_FILE: &str = "ca.pem";
/// The name of each has a directory and a configuration file.
pub const OPERATORS: [(Role, &str); 3] = [
    (Role::Operator, OPERATOR_NAME),
    (Role::BackupOperator, "backup-operator"),
    (Role::UnsealOperator, "unseal-operator"),
];
const HEADER: &str =
    "# Written by `leafsign cluster init`; a rerun overwrites changes to this file.\n";

/// What a rerun may change beyond adding and removing signers.
#[derive(Default)]
pub struct Changes<'a> {
    /// Gives every node a new certificate; the old ones stay valid until they expire.
    pub renews_certificates: bool,
    /// Revokes these nodes' certificates, gives them new ones, and lets their addresses change.
    pub replaced_nodes: &'a [String],
    /// Accepts other addresses and slots for the ledgers. That ends an unfinished `cluster apply`.
    pub may_move_ledgers: bool,
}

/// The names whose certificates a run changed.
#[derive(Default, Serialize)]
pub struct Report {
    pub issued: Vec<String>,
    pub revoked: Vec<String>,
    /// Whether every earlier certificate is revoked, because the authority is a restored copy.
    pub is_new_series: bool,
}

impl Changes<'_> {
    /// Returns whether the files get the cluster's layout instead of the spec's, since a `cluster apply` is changing it.
    pub fn keeps_layout(&self, output_directory: &Path) -> bool {
        !self.may_move_ledgers && has_unfinished_change(output_directory)
    }

    fn replaces_ledger(&self, slot_index: usize) -> bool {
        self.replaced_nodes.contains(&Slot(slot_index as u8).to_string())
    }
}

/// Writes or updates `output_directory`. The authority's secrets are created once, and never replaced.
pub fn write_deployment(
    spec: &Spec,
    output_directory: &Path,
    changes: &Changes,
) -> anyhow::Result<Report> {
    let configs: Vec<_> =
        spec.list_nodes().map(|node| create_node_config(spec, node)).collect::<Result<_, _>>()?;
    let mut registry = open_registry(output_directory, spec.ledgers.iter().any(uses_key_file))?;
    let key_files = KeyFiles::open(spec, output_directory)?;
    let keeps_layout = changes.keeps_layout(output_directory);
    let mut addresses = spec.list_ledger_addresses();
    if keeps_layout {
        let removed = addresses.iter_mut().zip(registry.get_ledger_addresses());
        removed
            .filter(|(it, _)| *it == REMOVED_ADDRESS)
            .for_each(|(it, recorded)| it.clone_from(recorded));
    }
    check_ledger_moves(&addresses, registry.get_ledger_addresses(), changes)?;
    registry.set_ledger_addresses(addresses.clone())?;
    let change = UnfinishedChange::load(output_directory)?.filter(|_| keeps_layout);
    let adapt_config = |path: &Path, config| match &change {
        Some(change) => change.adapt_config(spec, path, config, &addresses),
        None => Ok(config),
    };
    // As in release 0.4.0, the order of the stores decides until `cluster apply` has run.
    if !keeps_layout
        && (!spec.has_version_4_layout() || HeadPlacement::load(output_directory)?.is_some())
    {
        spec.get_head_placement().save(output_directory)?;
    }
    let is_new_series = merge_output(&mut registry, spec, output_directory)?;
    let nodes = spec.list_nodes().map(|node| (node.role, &*node.name, &*node.certificate_hosts));
    let identities: Vec<_> =
        nodes.chain(OPERATORS.map(|(role, name)| (role, name, &[][..]))).collect();
    let mut unlisted_names = registry.list_holders();
    unlisted_names.retain(|name| identities.iter().all(|(_, known_name, _)| known_name != name));
    let (mut revoked, kept_names) = match keeps_layout {
        true => (BTreeSet::new(), unlisted_names),
        false => (unlisted_names, BTreeSet::new()),
    };
    revoked.extend(changes.replaced_nodes.iter().cloned());
    registry.revoke_certificates(&revoked)?;
    let revoked = Vec::from_iter(revoked);
    let mut report = Report { issued: Vec::new(), revoked, is_new_series };

    for &(role, name, hosts) in &identities {
        let directory = output_directory.join(name);
        if changes.renews_certificates
            || !has_current_certificate(&registry, &directory, name, hosts)
        {
            let pem = registry.issue_certificate(role, name, hosts, spec.certificate_validity)?;
            write_certificate(&directory, &pem)?;
            report.issued.push(name.to_owned());
        }
    }
    let trust_file = registry.format_trust_file()?;
    for (_, name, _) in identities {
        replace_file(&output_directory.join(name).join(CA_FILE), &trust_file, PUBLIC_MODE)?;
    }
    for (node, config) in spec.list_nodes().zip(configs) {
        let config = adapt_config(&get_config_path(output_directory, node), config)?;
        write_node_files(&key_files, output_directory, node, config)?;
    }
    for path in kept_names.iter().map(|name| output_directory.join(name).join(CONFIG_FILE)) {
        if path.exists() {
            replace_file(&path.with_file_name(CA_FILE), &trust_file, PUBLIC_MODE)?;
            write_node_config(&path, adapt_config(&path, load_toml(&path)?)?)?;
        }
    }
    let present_addresses = change.as_ref().map(|change| change.select_addresses(&addresses));
    write_operator_files(output_directory, present_addresses.unwrap_or(addresses))?;
    // Some programs refuse a file with a revocation list, so clients get one only if they need it.
    let client_trust_file =
        if registry.has_revocations() { &trust_file } else { &registry.ca_certificate };
    replace_file(&output_directory.join(CA_FILE), client_trust_file, PUBLIC_MODE)?;
    write_client_files(spec, output_directory)?;
    if changes.may_move_ledgers {
        record_change_end(output_directory)?;
    }
    Ok(report)
}

/// Saves what `cluster apply` has observed, so that the operator's commands and a restore find the
/// replicas if it stops now.
pub fn record_change_progress(
    output_directory: &Path,
    change: &UnfinishedChange,
) -> anyhow::Result<()> {
    let Some(saved) = UnfinishedChange::load(output_directory)? else { return Ok(()) };
    let change = change.continue_change(Some(&saved));
    if change != saved {
        let addresses = change.select_addresses(&read_ledger_addresses(output_directory)?);
        write_operator_files(output_directory, addresses)?;
        change.save(output_directory)?;
    }
    Ok(())
}

fn write_operator_files(output_directory: &Path, addresses: Vec<String>) -> anyhow::Result<()> {
    for (_, name) in OPERATORS {
        let tls = list_tls_files(Path::new(name));
        let config = Table::try_from(OperatorConfig { ledgers: addresses.clone(), tls })?;
        let path = output_directory.join(name).with_extension("toml");
        replace_file(&path, &format!("{HEADER}{}", toml::to_string(&config)?), PUBLIC_MODE)?;
    }
    Ok(())
}

/// Writes the directories of the nodes that have none and of the ledgers in `added_slots`, and leaves
/// the running nodes' files as they are. `addresses` has the ledgers of the spec and those that still
/// run. Returns the nodes that get a certificate.
pub fn write_new_nodes(
    spec: &Spec,
    output_directory: &Path,
    addresses: Vec<String>,
    added_slots: SlotSet,
    change: &UnfinishedChange,
) -> anyhow::Result<Vec<String>> {
    let configs: Vec<_> =
        spec.list_nodes().map(|node| create_node_config(spec, node)).collect::<Result<_, _>>()?;
    let mut registry = open_registry(output_directory, spec.ledgers.iter().any(uses_key_file))?;
    let key_files = KeyFiles::open(spec, output_directory)?;
    ensure!(
        !merge_output(&mut registry, spec, output_directory)?,
        "the authority directory is a restored copy, so every earlier certificate is revoked. First run \
         `leafsign cluster init` with the spec of the running cluster, and install its files"
    );
    if !added_slots.is_empty() || addresses != spec.list_ledger_addresses() {
        write_operator_files(output_directory, change.select_addresses(&addresses))?;
        change
            .continue_change(UnfinishedChange::load(output_directory)?.as_ref())
            .save(output_directory)?;
    }
    registry.set_ledger_addresses(addresses)?;
    spec.get_head_placement().save(output_directory)?;
    let mut issued_names = Vec::new();
    for (node, config) in spec.list_nodes().zip(configs) {
        let Node { role, name, certificate_hosts, .. } = node;
        let directory = output_directory.join(name);
        // The configuration is written last, so an interrupted run leaves none.
        let is_new = !get_config_path(output_directory, node).exists();
        if !is_new && node.find_slot().is_none_or(|slot| !added_slots.contains(slot)) {
            continue;
        }
        if !has_current_certificate(&registry, &directory, name, certificate_hosts) {
            let pem = registry.issue_certificate(
                *role,
                name,
                certificate_hosts,
                spec.certificate_validity,
            )?;
            write_certificate(&directory, &pem)?;
            issued_names.push(name.clone());
        }
        replace_file(&directory.join(CA_FILE), &registry.format_trust_file()?, PUBLIC_MODE)?;
        write_node_files(&key_files, output_directory, node, config)?;
    }
    Ok(issued_names)
}

/// Returns the ledgers' addresses by slot, as the latest run has left them. A new cluster has none.
pub fn read_ledger_addresses(output_directory: &Path) -> anyhow::Result<Vec<String>> {
    match has_authority(output_directory) {
        true => Ok(Registry::open(output_directory)?.get_ledger_addresses().to_vec()),
        false => Ok(Vec::new()),
    }
}

/// Loads the spec at `path`, with the slots and the heads' stores of the latest run.
pub fn load_deployed_spec(
    path: &Path,
    output_directory: &Path,
    changes: &Changes,
) -> anyhow::Result<Spec> {
    let (spec, recorded) = (Spec::load(path)?, read_ledger_addresses(output_directory)?);
    let mut heads = HeadPlacement::load(output_directory)?.unwrap_or_default();
    let change = UnfinishedChange::load(output_directory)?;
    if let Some(change) = &change {
        heads = change.get_head_placement().with_other_stores(heads);
    }
    let replaced_indexes =
        Vec::from_iter((0..recorded.len()).filter(|it| changes.replaces_ledger(*it)));
    let spec = match change {
        None => spec.with_present_slots(&recorded, &heads)?,
        Some(change) if changes.may_move_ledgers => {
            let mut addresses = change.select_addresses(&recorded);
            let slots = SlotSet::from_addresses(&addresses);
            // The certificates of the other slots have been issued.
            addresses.resize(recorded.len(), REMOVED_ADDRESS.into());
            spec.with_present_slots(&addresses, &heads).with_context(|| {
                format!("a `leafsign cluster apply` is unfinished, and the spec needs a machine for each of {slots}")
            })?
        }
        Some(_) => {
            spec.with_slots(|entries, it| select_slots(entries, it, &replaced_indexes), &recorded)?
        }
    };
    let has_unknown_slot = !recorded.is_empty()
        && spec.get_slots().iter().any(|it| usize::from(it.0) >= recorded.len());
    // A restore moves each head to the store that the files name.
    ensure!(
        !(changes.may_move_ledgers && has_unknown_slot && spec.needs_head_placement()),
        "the authority is a copy from before a change of the ledgers, so it does not know the stores of their \
         heads; set `head_stores` in the spec, with a store of its own region for each ledger"
    );
    spec.with_heads(&heads)
}

/// Returns the path of `node`'s configuration file.
pub fn get_config_path(output_directory: &Path, node: &Node) -> PathBuf {
    output_directory.join(&node.name).join(CONFIG_FILE)
}

/// Returns whether `directory` is the output of `cluster init`, with its secrets.
pub fn has_authority(directory: &Path) -> bool {
    directory.join(AUTHORITY_DIRECTORY).exists()
}

/// Returns the certificate of the CA in `output_directory`, which is created if there is none.
pub fn read_authority_certificate(output_directory: &Path) -> anyhow::Result<String> {
    Ok(open_registry(output_directory, true)?.ca_certificate)
}

fn open_registry(output_directory: &Path, has_key_file: bool) -> anyhow::Result<Registry> {
    if !has_authority(output_directory) {
        ensure!(
            [OPERATOR_FILE, "ledger-0"].iter().all(|name| !output_directory.join(name).exists()),
            "{} holds a cluster's files but no {AUTHORITY_DIRECTORY} directory; put it back, or \
             use an empty --output-directory for a new cluster",
            output_directory.display()
        );
        Registry::create(output_directory, has_key_file)
            .with_context(|| format!("cannot write to {}", output_directory.display()))?;
    }
    Registry::open(output_directory)
}

/// Returns whether a restored authority has revoked the nodes' certificates. An earlier run may have begun that
/// series, and ended before it reported it.
fn merge_output(
    registry: &mut Registry,
    spec: &Spec,
    output_directory: &Path,
) -> anyhow::Result<bool> {
    let is_new_series = registry.merge_output(output_directory)?;
    let names = spec.list_nodes().map(|node| &*node.name).chain(OPERATORS.map(|(_, name)| name));
    let mut directories = names.map(|name| output_directory.join(name));
    Ok(is_new_series || directories.any(|it| registry.has_earlier_series(&it)))
}

/// Both lists are by slot.
fn check_ledger_moves(
    addresses: &[String],
    previous: &[String],
    changes: &Changes,
) -> anyhow::Result<()> {
    if previous.is_empty() || changes.may_move_ledgers {
        return Ok(());
    }
    let slots = SlotSet::from_addresses(addresses);
    let (previous_count, count) = (SlotSet::from_addresses(previous).len(), slots.len());
    ensure!(previous_count == count, "{}", slots::describe_other_count(previous_count, count));
    let find_previous =
        |slot: Slot| previous.get(usize::from(slot.0)).map_or(REMOVED_ADDRESS, String::as_str);
    let moved_slots = slots.iter().filter(|it| addresses[usize::from(it.0)] != find_previous(*it));
    if let Some(slot) = moved_slots.clone().find(|it| !changes.replaces_ledger(it.0.into())) {
        let options = String::from_iter(moved_slots.map(|slot| format!(" --node {slot}")));
        bail!(
            "the spec moves {slot} from {} to {}; run `leafsign cluster apply` to exchange a running machine, or \
             `leafsign cluster replace{options}` for a lost one, or pass --move-ledgers for a restore onto new \
             machines",
            find_previous(slot),
            addresses[usize::from(slot.0)]
        );
    }
    Ok(())
}

fn has_current_certificate(
    registry: &Registry,
    directory: &Path,
    name: &str,
    hosts: &[String],
) -> bool {
    let files = list_tls_files(directory);
    let [certificate, key] =
        [&files.certificate_file, &files.key_file].map(|path| read_text(path).unwrap_or_default());
    registry.is_current(&CertifiedPem { certificate, key: key.into() }, name, hosts)
}

fn write_certificate(directory: &Path, pem: &CertifiedPem) -> anyhow::Result<()> {
    let files = list_tls_files(directory);
    replace_file(&files.key_file, &pem.key, SECRET_MODE)?;
    replace_file(&files.certificate_file, &pem.certificate, PUBLIC_MODE)
}

fn write_node_files(
    key_files: &KeyFiles,
    output_directory: &Path,
    node: &Node,
    config: Table,
) -> anyhow::Result<()> {
    key_files.write_file(output_directory, node)?;
    write_node_config(&get_config_path(output_directory, node), config)
}

fn write_node_config(path: &Path, config: Table) -> anyhow::Result<()> {
    let write_table = |path: &Path, table: &Table| {
        replace_file(path, &format!("{HEADER}{}", toml::to_string(table)?), PUBLIC_MODE)
    };
    // An older release may have written this file, and a copy of the directory would not remove it
    // from the node.
    let heads_path = path.with_file_name(HEADS_FILE);
    if heads_path.exists() {
        write_table(&heads_path, &Table::new())?;
    }
    write_table(path, &config)
}

fn create_node_config(spec: &Spec, node: &Node) -> anyhow::Result<Table> {
    let mut table = Table::new();
    if let Role::Replica(slot) = node.role {
        table.insert("slot".into(), slot.0.into());
        if uses_key_file(node) {
            table.insert(KEY_FILE_FIELD.into(), KEY_ENCRYPTION_KEY_FILE.into());
        }
        let urls: Vec<_> = spec.reservation_stores.iter().map(ToString::to_string).collect();
        let mut head_stores = spec.head_stores.iter().enumerate();
        if head_stores.any(|(slot, index)| slot % urls.len() != *index) {
            let indexes = Vec::from_iter(spec.head_stores.iter().map(|index| *index as i64));
            table.insert(HEADS_FIELD.into(), indexes.into());
        }
        if !spec.has_version_4_layout() {
            table.insert("regions".into(), spec.list_ledger_regions().into());
        }
        table.insert(STORES_FIELD.into(), urls.into());
    } else {
        table.insert("name".into(), node.name.as_str().into());
    }
    table.insert("ledgers".into(), spec.list_ledger_addresses().into());
    table.insert("tls".into(), Value::try_from(list_tls_files(Path::new("")))?);
    table.extend(node.settings.clone());
    match node.role {
        Role::Signer => table.clone().try_into::<SignerConfig>().map(drop),
        _ => table.clone().try_into::<LedgerConfig>().map(drop),
    }
    .map_err(flatten_error)
    .with_context(|| format!("{}: the settings of {}", spec.path.display(), node.name))?;
    Ok(table)
}

fn write_client_files(spec: &Spec, output_directory: &Path) -> anyhow::Result<()> {
    let all_regions = || spec.regions.iter().map(|region| &region.name);
    write_client_file(spec, &output_directory.join(CLIENT_FILE), all_regions())?;
    for region in spec.regions.iter().filter(|_| spec.regions.len() > 1) {
        let path = output_directory.join(format!("client-{}.toml", region.name));
        let preferred = [&region.name].into_iter().chain(&region.near);
        write_client_file(spec, &path, preferred.chain(all_regions()))?;
    }
    Ok(())
}

/// Lists the signers in the order of `regions`, and keeps a token that the file already has.
fn write_client_file<'a>(
    spec: &Spec,
    path: &Path,
    regions: impl Iterator<Item = &'a String>,
) -> anyhow::Result<()> {
    let previous = path.exists().then(|| load_toml::<ClientConfig>(path)).transpose()?;
    let token = previous.map(|config| config.token).unwrap_or_default();
    let mut config = ClientConfig::new(Vec::new(), CA_FILE, token);
    for region in regions {
        let signers = spec.signers.iter().filter(|node| node.region == *region);
        let endpoints: Vec<_> = signers.map(Node::get_endpoint).collect();
        if !endpoints.is_empty() && !config.regions.contains_key(region) {
            config.endpoints.extend(endpoints.clone());
            config.regions.insert(region.clone(), endpoints);
        }
    }
    replace_file(path, &toml::to_string(&config)?, SECRET_MODE)
}

fn list_tls_files(directory: &Path) -> TlsFiles {
    TlsFiles {
        ca_file: directory.join(CA_FILE),
        certificate_file: directory.join("certificate.pem"),
        key_file: directory.join("private.key"),
    }
}

/// Puts the message and the field's name on one line.
fn flatten_error(error: toml::de::Error) -> anyhow::Error {
    anyhow::Error::msg(error.to_string().trim_end().replace('\n', " "))
}
