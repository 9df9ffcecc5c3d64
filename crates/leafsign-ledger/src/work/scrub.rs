//! The jobs that verify the archive, and that write a peer's copy of damaged records.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use leafsign_protocol::operator::{OperatorReply, RangeState};

use super::applier::Applier;
use super::jobs::{Caller, Job, JobContext, JobOutput, JobQueueKind};
use crate::ReplicaError;
use crate::disk::list_renamed_files;
use crate::state::AcceptedLosses;
use crate::storage::{ScrubCursor, StorageError};

impl Applier {
    /// Writes the index of the records that have no run, for a placeholder that its file does not cover.
    pub(super) fn save_tail_index(&mut self) -> Option<Job> {
        // An unfinished copy may be of another history.
        let sync_job =
            (self.archive.len() == self.archive_len).then(|| self.archive.create_tail_job())?;
        Some(Job::new(JobQueueKind::Checkpoint, move |_| {
            sync_job.run()?;
            Ok(JobOutput::None)
        }))
    }
}

/// What one step of the scrub does.
#[derive(Debug)]
pub struct ScrubPlan {
    /// About this many bytes are verified.
    pub byte_count: usize,
    /// No peer has supplied these records, so they get placeholders.
    pub lost_offsets: Vec<u64>,
    /// Only this one of them gets a placeholder whose requests are unknown.
    pub unindexed_offset: Option<u64>,
    /// A misplaced span among them that starts below this offset loses its checksum.
    pub prefix_len: u64,
    /// A peer has records from these offsets, which are inside lost ranges.
    pub resumption_offsets: Vec<u64>,
}

/// What a peer has sent for a damaged record.
#[derive(Clone, Copy, Debug)]
pub enum CopyKind {
    Verified,
    /// Blocks, or records of which some are misplaced on the peer.
    Unverified,
    /// Records that the peer has proven under the block hashes with this digest.
    Proven([u8; 32]),
}

/// The state that a scrub job belongs to.
#[derive(Debug)]
pub struct ScrubOrigin {
    pub install_count: u64,
    pub cursor: ScrubCursor,
    pub accepted_losses: AcceptedLosses,
}

/// The fields of [`JobOutput::Scrubbed`] that each kind of job finds.
#[derive(Default)]
struct Findings {
    damaged_offsets: BTreeSet<u64>,
    has_new_placeholder: bool,
    unindexed_offset: Option<u64>,
}

impl Job {
    /// Verifies the records at the cursor of `origin`, and examines the reads that have failed.
    pub fn scrub_archive(origin: ScrubOrigin, plan: ScrubPlan) -> Self {
        let install_count = origin.install_count;
        Self::create_scrub_job(origin, move |context, cursor| {
            let archive = context.get_archive();
            let (mut has_new_placeholder, mut lost_offsets) = (false, plan.lost_offsets);
            let lost_ranges = archive.get_lost_ranges();
            lost_offsets
                .retain(|offset| !lost_ranges.contains(offset) || *offset < plan.prefix_len);
            for &offset in &lost_offsets {
                if offset < plan.prefix_len {
                    archive.discard_span_checksum(offset)?;
                }
                let result = match Some(offset) == plan.unindexed_offset {
                    true => archive.insert_unknown_placeholders(offset),
                    false => archive.insert_placeholders(offset),
                };
                match result {
                    Err(error) if error.is_corruption() => {
                        tracing::error!(%error, offset, "the index of a damaged record is damaged too")
                    }
                    result => has_new_placeholder |= result?,
                }
            }
            if archive.has_retained_segments() {
                // The state is not replaced while this lock is held.
                let checkpoint_file = context.checkpoint_file.lock();
                if checkpoint_file.install_count == install_count {
                    archive.repair_from_retained()?;
                }
            }
            archive.scrub(cursor, plan.byte_count)?;
            archive.report_unrequested_records();
            plan.resumption_offsets.into_iter().for_each(|offset| archive.suspect_record(offset));
            let damaged_offsets = archive.list_damage()?;
            let unindexed_offset = (lost_offsets.into_iter()).find(|offset| {
                damaged_offsets.contains(offset) && !archive.is_placeholder(*offset)
            });
            Ok(Findings { damaged_offsets, has_new_placeholder, unindexed_offset })
        })
    }

    /// Replaces the damaged records from `offset` with `records`, and looks for further damage.
    pub fn repair_archive(
        origin: ScrubOrigin,
        offset: u64,
        records: Bytes,
        kind: CopyKind,
    ) -> Self {
        let install_count = origin.install_count;
        Self::create_scrub_job(origin, move |context, _| {
            let archive = context.get_archive();
            // The state is not replaced while this lock is held, so the history is the peer's.
            let checkpoint_file = context.checkpoint_file.lock();
            let mut is_copy_valid = false;
            if checkpoint_file.install_count == install_count {
                let result = match kind {
                    CopyKind::Verified => archive.repair(offset, &records),
                    CopyKind::Unverified => archive.repair_from_unverified(offset, &records),
                    CopyKind::Proven(digest) => {
                        archive.repair_from_proven(&digest, offset, &records)
                    }
                };
                match result {
                    Ok(()) => is_copy_valid = true,
                    Err(StorageError::InvalidArgument(cause)) => {
                        tracing::error!(offset, cause, "a peer's copy does not fit the archive")
                    }
                    Err(error) => return Err(error.into()),
                }
            }
            drop(checkpoint_file);
            let damaged_offsets = archive.list_damage()?;
            // The peer can have the same damage, or a placeholder.
            if is_copy_valid && !damaged_offsets.contains(&offset) {
                tracing::warn!(offset, "repaired the archive from a peer's copy");
            }
            Ok(Findings { damaged_offsets, ..Findings::default() })
        })
    }

    /// Reads `ranges` of the archive and of the renamed segments, for an operator who may accept their loss.
    pub fn check_ranges(install_count: u64, caller: Caller, ranges: Vec<Range<u64>>) -> Self {
        Self::new(JobQueueKind::Export, move |context| {
            let renamed = list_renamed_files(&*context.file_system)?;
            let prefixes = Vec::from_iter(renamed.into_iter().map(|(prefix, _)| prefix));
            let (archive, mut state) = (context.get_archive(), RangeState::Missing);
            for range in ranges {
                state = state.max(archive.check_range(range, &prefixes)?);
            }
            Ok(JobOutput::Answer {
                install_count,
                caller,
                result: Ok(OperatorReply::RangeState(state)),
            })
        })
    }

    /// A step that needs bytes which a partial archive lacks reports no damage, and the next repeats it.
    fn create_scrub_job(
        ScrubOrigin { install_count, mut cursor, accepted_losses }: ScrubOrigin,
        run: impl FnOnce(&JobContext, &mut ScrubCursor) -> Result<Findings, ReplicaError>
        + Send
        + 'static,
    ) -> Self {
        Self::new(JobQueueKind::Scrub, move |context| {
            let Findings { damaged_offsets, has_new_placeholder, unindexed_offset } =
                match run(context, &mut cursor) {
                    Err(error) if error.is_not_fetched() => Findings::default(),
                    result => result?,
                };
            let missing = (context.get_archive())
                .list_missing_ranges(damaged_offsets.iter().copied(), accepted_losses.as_ranges());
            Ok(JobOutput::Scrubbed {
                install_count,
                cursor,
                damaged_offsets,
                has_new_placeholder,
                unindexed_offset,
                missing,
            })
        })
    }
}
