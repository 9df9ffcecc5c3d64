//! Reads the Raft log at startup, and distinguishes a torn tail from corruption.

use std::sync::Arc;

use siphasher::sip::SipHasher13;

use super::durability::{MANIFEST_NAME, Manifest, read_watermark};
use super::segment::{Segment, extract_records, format_name, locate_needed_bytes, parse_name};
use crate::file_system::blocks::read_readable_blocks;
use crate::{File, FileSystem, Result, StorageError, StorageOptions};

/// Returns the longest run of intact records, after removing all others. The caller syncs the
/// returned segments. If the result is `Corrupt`, no file was changed. It also returns the saved
/// commit count.
///
/// If a record before `needed_index` is damaged or unreadable, the log starts at `needed_index` afterwards.
/// A read error can be temporary, so it fails the call wherever it may hide a later record.
pub fn recover_log(
    file_system: &dyn FileSystem,
    options: &StorageOptions,
    needed_index: u64,
) -> Result<(Manifest, Vec<Segment>, u64)> {
    let names = file_system.list_files()?;
    let segment_files: Vec<_> =
        names.iter().filter_map(|name| Some((name, parse_name(name)?))).collect();
    let manifest = match Manifest::read(file_system)? {
        Some(manifest) => manifest,
        None if segment_files.is_empty() => create_manifest(file_system, options)?,
        None => return Err(StorageError::from_corruption(MANIFEST_NAME, "the file is missing")),
    };

    let mut synced_index = read_watermark(file_system, manifest.salt)?.max(manifest.commit_count);
    let (mut next_index, mut commit_count) = (manifest.first_index, manifest.commit_count);
    let mut segments = Vec::new();
    let (mut files, mut obsolete_names) = (Vec::new(), Vec::new());
    let mut has_unreadable_block = false;
    for (position, &(name, (salt, first_index))) in segment_files.iter().enumerate() {
        if salt != manifest.salt || first_index < manifest.first_index {
            obsolete_names.push(name);
            continue;
        }
        let Some(file) = file_system.open_file(name)? else { continue };
        let (bytes, is_readable) = read_segment(&*file)?;
        if !is_readable {
            let next = segment_files.get(position + 1).filter(|(_, next)| next.0 == salt);
            let end_index = next.map(|(_, next)| next.1);
            let needed = locate_needed_bytes(&bytes, (salt, first_index), needed_index, end_index);
            let needed = needed.unwrap_or(0..bytes.len());
            if !needed.is_empty()
                && file.read_range(needed.start as u64, needed.len())? != bytes[needed]
            {
                return Err(StorageError::from_corruption(name, "a block was unreadable"));
            }
            has_unreadable_block = true;
        }
        files.push(file.clone());
        let (mut segment, scan) = Segment::scan(file, &bytes, salt, first_index);
        segment.has_unreadable_block = !is_readable;
        synced_index = synced_index.max(scan.synced_index);
        if first_index == next_index && segment.get_next_index() > next_index {
            next_index = segment.get_next_index();
            commit_count = commit_count.max(scan.commit_count);
            segments.push(segment);
        } else {
            obsolete_names.push(name);
        }
    }
    if next_index < needed_index && (next_index < synced_index || has_unreadable_block) {
        let (payloads, later_count) = read_records(&files, manifest.salt, needed_index)?;
        check_end(manifest.salt, needed_index + payloads.len() as u64, synced_index)?;
        tracing::warn!(
            index = next_index,
            "dropping a damaged log record that a checkpoint covers"
        );
        let manifest = manifest.create_successor(needed_index, commit_count.max(later_count));
        write_segment(file_system, manifest, &payloads)?;
        manifest.write(file_system)?;
        return recover_log(file_system, options, needed_index);
    }
    check_end(manifest.salt, next_index, synced_index)?;

    // The dropped records must be durably gone before other records take their indexes.
    obsolete_names.into_iter().try_for_each(|name| file_system.remove_file(name))?;
    file_system.sync_directory()?;
    if let Some(segment) = segments.last_mut() {
        segment.truncate_from(next_index)?;
    }
    // After a failed fsync, these records can be in the page cache, marked clean, and not on disk.
    // That includes the commit records of the last synced one.
    let unsynced_index = synced_index.saturating_sub(manifest.has_commit_records().into());
    for segment in segments.iter().filter(|segment| segment.get_next_index() > unsynced_index) {
        segment.rewrite_from(unsynced_index)?;
    }
    Ok((manifest, segments, commit_count))
}

/// Returns the payloads of all intact records from index 0 on, and changes no file. Fails if a synced one is lost.
pub fn read_whole_log(file_system: &dyn FileSystem) -> Result<Vec<Vec<u8>>> {
    let Some(manifest) = Manifest::read(file_system)? else { return Ok(Vec::new()) };
    let mut files = Vec::new();
    for name in file_system.list_files()? {
        if parse_name(&name).is_some_and(|(salt, _)| salt == manifest.salt) {
            files.extend(file_system.open_file(&name)?);
        }
    }
    let (payloads, _) = read_records(&files, manifest.salt, 0)?;
    let synced_index = read_watermark(file_system, manifest.salt)?.max(manifest.commit_count);
    check_end(manifest.salt, payloads.len() as u64, synced_index).map(|()| payloads)
}

/// Returns the bytes of `file` with zeros for its unreadable blocks, and whether it has none.
fn read_segment(file: &dyn File) -> Result<(Vec<u8>, bool)> {
    let mut bytes = vec![0; file.get_len()? as usize];
    read_readable_blocks(file, 0, &mut bytes).map(|is_readable| (bytes, is_readable))
}

/// Fails unless the intact records, which end before `next_index`, include all synced ones.
fn check_end(salt: u64, next_index: u64, synced_index: u64) -> Result<()> {
    if next_index >= synced_index {
        return Ok(());
    }
    let name = format_name(salt, next_index);
    let detail = format!(
        "record {next_index} is damaged or missing (in {name} or the segment before it), \
         but all records before {synced_index} were synced"
    );
    Err(StorageError::from_corruption("the Raft log", detail))
}

/// Returns the payloads of the consecutive intact records from `first_index` on, and their last commit count.
fn read_records(
    files: &[Arc<dyn File>],
    salt: u64,
    first_index: u64,
) -> Result<(Vec<Vec<u8>>, u64)> {
    let (mut payloads, mut commit_count) = (Vec::new(), 0);
    for file in files {
        let (bytes, next_index) = (read_segment(&**file)?.0, first_index + payloads.len() as u64);
        let (records, count) = extract_records(&bytes, salt, next_index);
        payloads.extend(records.into_iter().map(Vec::from));
        commit_count = commit_count.max(count);
    }
    Ok((payloads, commit_count))
}

/// Durably writes a whole log. `manifest` has a new salt, so the segment counts only once that is saved.
pub fn write_segment(
    file_system: &dyn FileSystem,
    manifest: Manifest,
    payloads: &[impl AsRef<[u8]>],
) -> Result<Segment> {
    let mut segment = Segment::create(file_system, manifest.salt, manifest.first_index)?;
    for payload in payloads {
        segment.append_record(segment.get_next_index(), payload.as_ref())?;
    }
    segment.get_file().sync()?;
    file_system.sync_directory()?;
    Ok(segment)
}

fn create_manifest(file_system: &dyn FileSystem, options: &StorageOptions) -> Result<Manifest> {
    // The salt appears in file names, so it must not reveal the key of the request ID index.
    let hasher = SipHasher13::new_with_key(&options.hash_seed);
    let salt = hasher.hash(MANIFEST_NAME.as_bytes());
    let manifest = Manifest { salt, first_index: 0, commit_count: 0 };
    manifest.write(file_system)?;
    Ok(manifest)
}
