//! Renames the files of a damaged directory, and removes them once peers have supplied their history.
//!
//! The files of the first quarantine are `damaged-NAME`, and those of later ones `damaged-NUMBER-NAME`.
//! The segments of a discarded history are `discarded-NAME`. An empty `NAME.tmp` among either marks a
//! segment that was removed because the archive has an equal one.

use std::collections::BTreeMap;
use std::ops::Range;

use leafsign_protocol::Epoch;

use super::{CHECKPOINT_FILE, METADATA_FILE, is_data_file, read_checkpoint_file};
use crate::ReplicaError;
use crate::storage::{Archive, FileSystem, get_final_name};

const PREFIX: &str = "damaged-";
const DISCARDED_PREFIX: &str = "discarded-";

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

/// Replaces the directory's files, which must hold no history, with those of the latest quarantine.
/// The metadata moves last, so an interrupted run leaves a directory that is empty or damaged.
pub fn revert_quarantine(file_system: &dyn FileSystem) -> Result<(), ReplicaError> {
    let Some((number, mut names)) = list_quarantines(file_system)?.pop_last() else {
        return Ok(());
    };
    let mut empty_names = file_system.list_files()?;
    empty_names.retain(|name| is_quarantinable(name));
    for names in [&mut names, &mut empty_names] {
        names.sort_by_key(|name| name == METADATA_FILE);
    }
    for name in empty_names {
        file_system.remove_file(&name)?;
        file_system.sync_directory()?;
    }
    for name in names {
        file_system.rename_file(&format_name(number, &name), &name)?;
        file_system.sync_directory()?;
    }
    Ok(())
}

/// Keeps the segments of a history that another has replaced. They may hold the only intact copy of
/// a record that both share. Those of an earlier call stay instead, if no promotion has removed them.
pub fn rename_discarded_segments(file_system: &dyn FileSystem) -> Result<(), ReplicaError> {
    if list_discarded_segments(file_system)?.is_empty() {
        for name in file_system
            .list_files()?
            .iter()
            .filter(|name| Archive::parse_segment_name(name).is_some())
        {
            file_system.rename_file(name, &format!("{DISCARDED_PREFIX}{name}"))?;
        }
    }
    Ok(file_system.sync_directory()?)
}

/// Returns the prefix of each set of renamed files, with their original names.
pub fn list_renamed_files(
    file_system: &dyn FileSystem,
) -> Result<Vec<(String, Vec<String>)>, ReplicaError> {
    let quarantines = list_quarantines(file_system)?.into_iter();
    let quarantines = quarantines.map(|(number, names)| (format_name(number, ""), names));
    let discarded = (DISCARDED_PREFIX.to_owned(), list_discarded_segments(file_system)?);
    Ok(quarantines.chain([discarded]).filter(|(_, names)| !names.is_empty()).collect())
}

/// Makes room for a copy, which has filled and synced the segments `segment_numbers`. It removes only the
/// quarantined indexes, and the quarantined segments that equal the copied ones.
pub fn remove_copied_files(
    file_system: &dyn FileSystem,
    segment_numbers: Range<u64>,
) -> Result<(), ReplicaError> {
    let segment_names = Vec::from_iter(segment_numbers.map(Archive::format_segment_name));
    let read_file = |name: &str| file_system.open_file(name).ok()??.read_all().ok();
    for (prefix, names) in list_renamed_files(file_system)? {
        for name in names {
            let quarantined_name = format!("{prefix}{name}");
            let is_copied = segment_names.contains(&name)
                && read_file(&name)
                    .is_some_and(|bytes| Some(bytes) == read_file(&quarantined_name));
            if is_copied {
                file_system.create_file(&format!("{quarantined_name}.tmp"))?;
                file_system.sync_directory()?;
            }
            if is_copied || Archive::is_index_file(&name) {
                file_system.remove_file(&quarantined_name)?;
            }
        }
    }
    Ok(())
}

/// Call it before the archive is truncated to `segment_count` segments. It moves each later one that
/// [`remove_copied_files`] has relied on to the place of the removed segment.
pub fn return_copied_segments(
    file_system: &dyn FileSystem,
    segment_count: u64,
) -> Result<(), ReplicaError> {
    for (prefix, names) in list_renamed_files(file_system)? {
        for name in names.iter().filter_map(|name| name.strip_suffix(".tmp")) {
            if Archive::parse_segment_name(name).is_some_and(|number| number >= segment_count) {
                if file_system.open_file(name)?.is_some() {
                    file_system.rename_file(name, &format!("{prefix}{name}"))?;
                    file_system.sync_directory()?;
                }
                file_system.remove_file(&format!("{prefix}{name}.tmp"))?;
            }
        }
    }
    Ok(())
}

/// Call it once this disk holds the whole history of `epochs`. It keeps each quarantine that may be
/// older than a restore or than the bootstrap, and so may hold entries that this history lacks.
pub fn remove_replaced_files(
    file_system: &dyn FileSystem,
    epochs: HistoryEpochs,
) -> Result<(), ReplicaError> {
    for name in list_discarded_segments(file_system)? {
        file_system.remove_file(&format!("{DISCARDED_PREFIX}{name}"))?;
    }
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

/// Returns their original names.
fn list_discarded_segments(file_system: &dyn FileSystem) -> Result<Vec<String>, ReplicaError> {
    let names = file_system.list_files()?;
    let names = names.iter().filter_map(|name| name.strip_prefix(DISCARDED_PREFIX));
    Ok(names
        .filter(|name| Archive::parse_segment_name(get_final_name(name)).is_some())
        .map(str::to_owned)
        .collect())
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
