//! Reads the Raft log at startup, and distinguishes a torn tail from corruption.

use siphasher::sip::SipHasher13;

use super::durability::{MANIFEST_NAME, Manifest, read_watermark};
use super::segment::{Segment, format_name, parse_name};
use crate::storage::{FileSystem, Result, StorageError, StorageOptions};

/// Returns the longest run of intact records, after removing all others. The caller syncs the
/// returned segments. If the result is `Corrupt`, no file was changed.
pub fn recover_log(
    file_system: &dyn FileSystem,
    options: &StorageOptions,
) -> Result<(Manifest, Vec<Segment>)> {
    let names = file_system.list_files()?;
    let segment_files: Vec<_> =
        names.iter().filter_map(|name| Some((name, parse_name(name)?))).collect();
    let manifest = match Manifest::read(file_system)? {
        Some(manifest) => manifest,
        None if segment_files.is_empty() => create_manifest(file_system, options)?,
        None => return Err(StorageError::from_corruption(MANIFEST_NAME, "the file is missing")),
    };

    let mut synced_index = read_watermark(file_system, manifest.salt)?;
    let mut next_index = manifest.first_index;
    let mut segments = Vec::new();
    let mut obsolete_names = Vec::new();
    for (name, (salt, first_index)) in segment_files {
        if salt != manifest.salt || first_index < manifest.first_index {
            obsolete_names.push(name);
            continue;
        }
        let Some(file) = file_system.open_file(name)? else { continue };
        let (segment, claimed_synced_index) = Segment::scan(file, salt, first_index)?;
        synced_index = synced_index.max(claimed_synced_index);
        if first_index == next_index && segment.get_next_index() > next_index {
            next_index = segment.get_next_index();
            segments.push(segment);
        } else {
            obsolete_names.push(name);
        }
    }
    if next_index < synced_index {
        let name = format_name(manifest.salt, next_index);
        let detail = format!(
            "record {next_index} is damaged or missing (in {name} or the segment before it), \
             but all records before {synced_index} were synced"
        );
        return Err(StorageError::from_corruption("the Raft log", detail));
    }

    // The dropped records must be durably gone before other records take their indexes.
    obsolete_names.into_iter().try_for_each(|name| file_system.remove_file(name))?;
    file_system.sync_directory()?;
    if let Some(segment) = segments.last_mut() {
        segment.truncate_from(next_index)?;
    }
    // After a failed fsync, these records can be in the page cache, marked clean, and not on disk.
    for segment in segments.iter().filter(|segment| segment.get_next_index() > synced_index) {
        segment.rewrite_from(synced_index)?;
    }
    Ok((manifest, segments))
}

fn create_manifest(file_system: &dyn FileSystem, options: &StorageOptions) -> Result<Manifest> {
    // The salt appears in file names, so it must not reveal the key of the request ID index.
    let hasher = SipHasher13::new_with_key(&options.hash_seed);
    let manifest = Manifest { salt: hasher.hash(MANIFEST_NAME.as_bytes()), first_index: 0 };
    manifest.write(file_system)?;
    Ok(manifest)
}
