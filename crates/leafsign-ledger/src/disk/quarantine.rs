//! Renames the files of a damaged directory, and removes them once peers have supplied their history.
//!
//! The files of the first quarantine are `damaged-NAME`, and those of later ones `damaged-NUMBER-NAME`.

use std::collections::BTreeMap;

use leafsign_protocol::Epoch;

use super::{CHECKPOINT_FILE, METADATA_FILE, is_data_file, read_checkpoint_file};
use crate::ReplicaError;
use crate::storage::FileSystem;

const PREFIX: &str = "damaged-";

/// The epochs at which a history began, and at which it last dropped entries.
#[derive(Clone, Copy, Debug, Default)]
pub struct HistoryEpochs {
    pub origin: Option<Epoch>,
    pub last_restore: Option<Epoch>,
}

pub fn has_quarantined_files(file_system: &dyn FileSystem) -> Result<bool, ReplicaError> {
    Ok(!list_quarantines(file_system)?.is_empty())
}

/// Renames the metadata first, so that an interrupted run leaves a directory that is still damaged.
/// The next run continues that quarantine. It never overwrites a file.
pub fn quarantine_files(file_system: &dyn FileSystem) -> Result<(), ReplicaError> {
    let mut names = file_system.list_files()?;
    names.retain(|name| is_quarantinable(name));
    names.sort_by_key(|name| name != METADATA_FILE);
    let number = match list_quarantines(file_system)?.pop_last() {
        Some((number, taken)) if names.iter().any(|name| taken.contains(name)) => number + 1,
        Some((number, _)) => number,
        None => 1,
    };
    for name in names {
        file_system.rename_file(&name, &format_name(number, &name))?;
        file_system.sync_directory()?;
    }
    Ok(())
}

/// Call it once this disk holds the whole history of `epochs`. It keeps each quarantine that may be
/// older than a restore or than the bootstrap, and so may hold entries that this history lacks.
pub fn remove_replaced_files(
    file_system: &dyn FileSystem,
    epochs: HistoryEpochs,
) -> Result<(), ReplicaError> {
    for (number, mut names) in list_quarantines(file_system)? {
        let checkpoint_name = format_name(number, CHECKPOINT_FILE);
        let is_replaced = match read_checkpoint_file(file_system, &checkpoint_name) {
            Ok(Some(checkpoint)) => {
                Some(checkpoint.mark.epoch()) >= epochs.origin.max(epochs.last_restore)
            }
            _ => epochs.last_restore.is_none(),
        };
        if !is_replaced {
            let files = format_name(number, "*");
            tracing::warn!(
                files,
                "keeping quarantined files, which may hold entries that the ledger lacks"
            );
            continue;
        }
        // An interrupted run needs the checkpoint again.
        names.sort_by_key(|name| name == CHECKPOINT_FILE);
        names.iter().try_for_each(|name| file_system.remove_file(&format_name(number, name)))?;
    }
    Ok(())
}

/// Returns the original names of the files of each quarantine, by its number.
fn list_quarantines(
    file_system: &dyn FileSystem,
) -> Result<BTreeMap<u64, Vec<String>>, ReplicaError> {
    let mut quarantines = BTreeMap::<u64, Vec<String>>::new();
    for (number, name) in file_system.list_files()?.iter().filter_map(|name| parse_name(name)) {
        quarantines.entry(number).or_default().push(name.to_owned());
    }
    Ok(quarantines)
}

fn is_quarantinable(name: &str) -> bool {
    name == METADATA_FILE || is_data_file(name)
}

fn format_name(number: u64, original_name: &str) -> String {
    match number {
        1 => format!("{PREFIX}{original_name}"),
        _ => format!("{PREFIX}{number}-{original_name}"),
    }
}

fn parse_name(name: &str) -> Option<(u64, &str)> {
    let suffix = name.strip_prefix(PREFIX)?;
    let numbered =
        suffix.split_once('-').and_then(|(number, rest)| Some((number.parse().ok()?, rest)));
    let (number, original_name) = numbered.unwrap_or((1, suffix));
    (is_quarantinable(original_name) && name == format_name(number, original_name))
        .then_some((number, original_name))
}
