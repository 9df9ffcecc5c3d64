//! *Retained* segments: files that another file has replaced, because of an unreadable block or a
//! foreign header.
//!
//! A read error can be temporary, and the header alone can be wrong. So such a file may hold the only copy of a record. It is never
//! written again, and is removed only once the archive has every record of that segment.

use std::collections::BTreeSet;

use parking_lot::Mutex;

use super::segment_names::{format_file_name, parse_file_name};
use crate::file_system::blocks::read_readable_blocks;
use crate::{File, FileSystem, Result, get_final_name};

const FILE_PREFIX: &str = "retained-";

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct RetainedSegment {
    /// The files of one set were renamed together, so they are of one history.
    set_number: u64,
    pub number: u64,
}

#[derive(Default)]
pub struct RetainedSegments(Mutex<BTreeSet<RetainedSegment>>);

impl RetainedSegment {
    pub fn parse_name(name: &str) -> Option<Self> {
        let (set_number, segment_name) = name.strip_prefix(FILE_PREFIX)?.split_once('-')?;
        Some(Self { set_number: set_number.parse().ok()?, number: parse_file_name(segment_name)? })
            .filter(|segment| name == segment.format_name())
    }

    /// Returns what precedes the segment's name.
    pub fn format_prefix(self) -> String {
        format!("{FILE_PREFIX}{}-", self.set_number)
    }

    pub fn format_name(self) -> String {
        self.format_prefix() + &format_file_name(self.number)
    }
}

impl RetainedSegments {
    /// Lists the retained files, and finishes or undoes an interrupted [`Self::replace_segment`].
    pub fn load_files(&self, file_system: &dyn FileSystem) -> Result<()> {
        let names = file_system.list_files()?;
        for name in &names {
            let Some(segment) = RetainedSegment::parse_name(get_final_name(name)) else { continue };
            let segment_name = format_file_name(segment.number);
            if *name == segment.format_name() {
                self.0.lock().insert(segment);
            } else if names.contains(&segment.format_name()) && !names.contains(&segment_name) {
                file_system.rename_file(name, &segment_name)?;
                file_system.sync_directory()?;
            } else {
                file_system.remove_file(name)?;
            }
        }
        Ok(())
    }

    pub fn list_segments(&self) -> Vec<RetainedSegment> {
        self.0.lock().iter().copied().collect()
    }

    /// Retains `file`, which is segment `number`. The new file has `header`, the readable blocks of
    /// `file` up to the length `max_len`, and zeros in place of the others.
    pub fn replace_segment(
        &self,
        file_system: &dyn FileSystem,
        (number, file): (u64, &dyn File),
        header: &[u8],
        max_len: u64,
    ) -> Result<()> {
        let segment = RetainedSegment { set_number: self.get_next_set_number(), number };
        let (retained_name, name) = (segment.format_name(), format_file_name(number));
        tracing::warn!(retained_name, "replacing an archive segment that has an unreadable block");
        let mut bytes = vec![0; file.get_len()?.clamp(header.len() as u64, max_len) as usize];
        read_readable_blocks(file, 0, &mut bytes)?;
        bytes[..header.len()].copy_from_slice(header);
        let temporary_name = format!("{retained_name}.tmp");
        let copy = file_system.create_file(&temporary_name)?;
        copy.write_at(0, &bytes)?;
        copy.sync()?;
        // After a crash between the renames, `load_files` needs both files.
        for (from, to) in [(&name, &retained_name), (&temporary_name, &name)] {
            file_system.sync_directory()?;
            file_system.rename_file(from, to)?;
        }
        self.0.lock().insert(segment);
        file_system.sync_directory()
    }

    /// Retains the segments `numbers` that exist with `prefix` in front of their names.
    pub fn retain_renamed(
        &self,
        file_system: &dyn FileSystem,
        prefix: &str,
        numbers: &BTreeSet<u64>,
    ) -> Result<()> {
        let set_number = self.get_next_set_number();
        for &number in numbers {
            let segment = RetainedSegment { set_number, number };
            let name = format!("{prefix}{}", format_file_name(number));
            if file_system.open_file(&name)?.is_some() {
                let retained_name = segment.format_name();
                tracing::warn!(
                    name,
                    retained_name,
                    "keeping a segment that may have missing records"
                );
                file_system.rename_file(&name, &retained_name)?;
                file_system.sync_directory()?;
                self.0.lock().insert(segment);
            }
        }
        Ok(())
    }

    pub fn remove_segment(
        &self,
        file_system: &dyn FileSystem,
        segment: RetainedSegment,
    ) -> Result<()> {
        file_system.remove_file(&segment.format_name())?;
        self.0.lock().remove(&segment);
        Ok(())
    }

    fn get_next_set_number(&self) -> u64 {
        self.0.lock().last().map_or(1, |segment| segment.set_number + 1)
    }
}
