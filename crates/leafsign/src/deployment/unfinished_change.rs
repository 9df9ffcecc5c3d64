//! What `cluster init` and `cluster replace` may write while a `cluster apply` is unfinished.
//!
//! The authority then records the ledgers of the previous spec and of the new one, and either may vote.
//! So both specs are accepted. The files get the layout that the cluster had at the last step of the
//! change, which a restore needs. Only `cluster apply` revokes the nodes that a spec lacks.

use std::path::{Path, PathBuf};

use anyhow::Context;
use leafsign_ledger::reservations::compute_store_ids;
use leafsign_process::config::load_toml;
use leafsign_protocol::REMOVED_ADDRESS;
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use super::heads::{HeadPlacement, find_store};
use super::registry::AUTHORITY_DIRECTORY;
use super::slots::LedgerEntry;
use super::spec::Spec;
use crate::files::{SECRET_MODE, replace_file};
use crate::node::{HEADS_FIELD, STORES_FIELD};

const MARKER_FILE: &str = "unfinished-change";
const LAYOUT_FIELDS: [&str; 4] = ["ledgers", "regions", STORES_FIELD, HEADS_FIELD];

/// The cluster as `cluster apply` has last seen it.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct UnfinishedChange {
    /// By slot, and empty for one that the log does not have.
    pub head_urls: Vec<String>,
    /// By slot, as far as the leader knows them.
    pub regions: Vec<String>,
    pub store_urls: Vec<String>,
    /// The stores of the new spec, while no move to them can have begun.
    pub unused_store_urls: Vec<String>,
    /// The stores before the change's first run.
    pub first_store_urls: Vec<String>,
}

impl UnfinishedChange {
    pub fn load(output_directory: &Path) -> anyhow::Result<Option<Self>> {
        let path = get_marker_path(output_directory);
        Ok(path.exists().then(|| load_toml(&path)).transpose()?)
    }

    /// Returns this observation as the continuation of `saved`.
    pub(super) fn continue_change(&self, saved: Option<&Self>) -> Self {
        Self { first_store_urls: saved.unwrap_or(self).first_store_urls.clone(), ..self.clone() }
    }

    /// Returns a warning if the files do not get the stores of `spec`.
    pub fn describe_ignored_stores(&self, spec: &Spec) -> Option<String> {
        let (urls, spec_urls) = (self.choose_stores(spec).0, spec.get_store_layout().record_urls);
        (compute_store_ids(&urls) != compute_store_ids(&spec_urls)).then(|| {
            format!(
                "the files have the stores that the cluster last used ({}), not those of the spec. To start a \
                 generation on the spec's stores, list exactly the ledgers of operator.toml in it, and pass \
                 --move-ledgers",
                urls.join(", ")
            )
        })
    }

    pub(super) fn save(&self, output_directory: &Path) -> anyhow::Result<()> {
        let header =
            "# `leafsign cluster apply` has begun to change the ledgers, and has not finished.";
        let text = format!("{header}\n{}", toml::to_string(self)?);
        replace_file(&get_marker_path(output_directory), &text, SECRET_MODE)
    }

    /// Returns those of `addresses` whose slots the log has.
    pub(super) fn select_addresses(&self, addresses: &[String]) -> Vec<String> {
        let select = |(url, address): (&String, &String)| match url.is_empty() {
            true => REMOVED_ADDRESS.into(),
            false => address.clone(),
        };
        self.head_urls.iter().zip(addresses).map(select).collect()
    }

    pub(super) fn get_head_placement(&self) -> HeadPlacement {
        HeadPlacement::from_urls(self.head_urls.iter(), &self.regions)
            .with_store_order(self.store_urls.clone())
    }

    /// Returns `config`, which is for the file at `path`, with this layout. `addresses` are by slot.
    pub(super) fn adapt_config(
        &self,
        spec: &Spec,
        path: &Path,
        mut config: Table,
        addresses: &[String],
    ) -> anyhow::Result<Table> {
        let slot_index = config.get("slot").and_then(Value::as_integer).map(|it| it as usize);
        if slot_index.is_some_and(|it| self.head_urls.get(it).is_none_or(String::is_empty)) {
            return keep_layout(path, config, addresses);
        }
        config.insert("ledgers".into(), self.select_addresses(addresses).into());
        if slot_index.is_none() {
            return Ok(config);
        }
        let (store_urls, head_stores) = self.choose_stores(spec);
        config.insert(STORES_FIELD.into(), store_urls.into());
        config.insert(HEADS_FIELD.into(), Value::try_from(head_stores)?);
        if config.contains_key("regions") || self.regions.iter().any(|name| !name.is_empty()) {
            let lists = [spec.list_ledger_regions(), self.regions.clone()];
            let find_region = |index: usize| {
                let mut names = lists.iter().filter_map(|names| names.get(index));
                names.find(|name| !name.is_empty()).cloned().unwrap_or_default()
            };
            let regions = Vec::from_iter((0..self.head_urls.len()).map(find_region));
            config.insert("regions".into(), regions.into());
        }
        Ok(config)
    }

    /// Returns the stores, and by slot the index of its head's store. A spec with other stores than
    /// the cluster has, had or was to get names those of a move, or of a new generation.
    fn choose_stores(&self, spec: &Spec) -> (Vec<String>, Vec<usize>) {
        let layout = spec.get_store_layout();
        let is_known = [&self.store_urls, &self.unused_store_urls, &self.first_store_urls]
            .iter()
            .any(|urls| compute_store_ids(urls) == compute_store_ids(&layout.record_urls));
        let urls = if is_known { &self.store_urls } else { &layout.record_urls };
        let choose_store = |(index, url): (usize, &String)| {
            let find_in_spec = || find_store(urls, layout.head_urls.get(index)?);
            let present_index = find_store(&self.store_urls, url);
            (find_store(urls, url).or_else(find_in_spec))
                .unwrap_or(present_index.unwrap_or(index) % urls.len())
        };
        (urls.clone(), self.head_urls.iter().enumerate().map(choose_store).collect())
    }
}

pub(super) fn has_unfinished_change(output_directory: &Path) -> bool {
    get_marker_path(output_directory).exists()
}

/// Call it before the request for a move of the stores.
pub fn record_store_move(output_directory: &Path) -> anyhow::Result<()> {
    let Some(change) = UnfinishedChange::load(output_directory)? else { return Ok(()) };
    UnfinishedChange { unused_store_urls: Vec::new(), ..change }.save(output_directory)
}

pub(super) fn record_change_end(output_directory: &Path) -> anyhow::Result<()> {
    match has_unfinished_change(output_directory) {
        true => Ok(std::fs::remove_file(get_marker_path(output_directory))?),
        false => Ok(()),
    }
}

/// Returns `recorded` without the addresses that `entries` lack. The other addresses of `entries` go to the
/// slots of `replaced_indexes`, in order.
pub(super) fn select_slots(
    entries: &[LedgerEntry],
    recorded: &[String],
    replaced_indexes: &[usize],
) -> anyhow::Result<Vec<String>> {
    let is_listed = |address: &String| entries.iter().any(|(other, _)| other == address);
    let keep_address =
        |it: &String| if is_listed(it) { it.clone() } else { REMOVED_ADDRESS.into() };
    let mut addresses = Vec::from_iter(recorded.iter().map(keep_address));
    let mut free_indexes = (0..recorded.len())
        .filter(|index| replaced_indexes.contains(index) && !is_listed(&recorded[*index]))
        .filter(|index| recorded[*index] != REMOVED_ADDRESS);
    for (address, _) in entries.iter().filter(|(address, _)| !recorded.contains(address)) {
        let index = free_indexes.next().with_context(|| {
            format!(
                "a `leafsign cluster apply` is unfinished, and no ledger of its specs has the address {address}. \
                 Run it with this spec, or name the lost ledger in `leafsign cluster replace --node`"
            )
        })?;
        addresses[index].clone_from(address);
    }
    Ok(addresses)
}

/// Returns `config` with the layout of the file at `path`, if that exists. Its ledgers get the `addresses`
/// of their slots. It is for a ledger that the log does not have yet, or any more.
fn keep_layout(path: &Path, mut config: Table, addresses: &[String]) -> anyhow::Result<Table> {
    if !path.exists() {
        return Ok(config);
    }
    let mut present: Table = load_toml(path)?;
    for field in LAYOUT_FIELDS {
        config.remove(field);
        config.extend(present.remove(field).map(|value| (field.to_owned(), value)));
    }
    let ledgers = config.get_mut("ledgers").and_then(Value::as_array_mut).into_iter().flatten();
    for (value, address) in ledgers.zip(addresses) {
        if value.as_str() != Some(REMOVED_ADDRESS) && address != REMOVED_ADDRESS {
            *value = address.as_str().into();
        }
    }
    Ok(config)
}

fn get_marker_path(output_directory: &Path) -> PathBuf {
    output_directory.join(AUTHORITY_DIRECTORY).join(MARKER_FILE)
}
