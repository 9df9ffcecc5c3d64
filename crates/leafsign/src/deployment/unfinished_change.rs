//! What `cluster init` and `cluster replace` may write while a `cluster apply` is unfinished.
//!
//! The authority then records the ledgers of the previous spec and of the new one, and either may vote.
//! So both specs are accepted. Only `cluster apply` changes the layout in the files, and revokes the nodes
//! that a spec lacks.

use std::path::{Path, PathBuf};

use anyhow::Context;
use leafsign_process::config::load_toml;
use leafsign_protocol::REMOVED_ADDRESS;
use toml::{Table, Value};

use super::registry::AUTHORITY_DIRECTORY;
use super::slots::LedgerEntry;
use crate::files::{SECRET_MODE, replace_file};
use crate::node::{HEADS_FIELD, STORES_FIELD};

const MARKER_FILE: &str = "unfinished-change";
const LAYOUT_FIELDS: [&str; 4] = ["ledgers", "regions", STORES_FIELD, HEADS_FIELD];

pub fn has_unfinished_change(output_directory: &Path) -> bool {
    get_marker_path(output_directory).exists()
}

pub(super) fn record_change_start(output_directory: &Path) -> anyhow::Result<()> {
    let text = "`leafsign cluster apply` has begun to change the ledgers, and has not finished.\n";
    replace_file(&get_marker_path(output_directory), text, SECRET_MODE)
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
/// of their slots.
pub(super) fn keep_layout(
    path: &Path,
    mut config: Table,
    addresses: &[String],
) -> anyhow::Result<Table> {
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
