//! Runs the steps of the prefix's verification on the applier and in jobs.

use leafsign_protocol::operator::OperatorReply;

use super::applier::Applier;
use super::checkpoints::create_answer;
use super::jobs::{Caller, Job, JobContext, JobOutput, JobQueueKind};
use super::prefix::{PrefixCheck, PrefixResult, PrefixTask};
use super::snapshot::PrefixSummary;
use crate::ReplicaError;
use crate::storage::{BlockHashes, BlockLayout, IndexCheck, IndexCheckStep, compute_block_hash};

/// Bytes of the archive that one step reads, in segments: 8 MiB.
const STEPS_PER_SEGMENT: u64 = 4;

impl Applier {
    pub(super) fn summarize_prefix(&self) -> Option<PrefixSummary> {
        let prefix_len = Some(self.state.get_verifiable_prefix_len()).filter(|len| *len > 0)?;
        let reader = self.archive.create_reader();
        Some(PrefixSummary {
            layout: reader.get_block_layout(prefix_len),
            anchor: self.state.prefix_anchor,
            installed: reader.get_installed_hashes(),
        })
    }

    /// Runs the part of `task` that changes the archive, and returns the job for the rest. A task of
    /// another `install_count` of the state has no effect.
    pub(super) fn start_prefix_task(
        &mut self,
        install_count: u64,
        task: PrefixTask,
    ) -> Result<Job, ReplicaError> {
        let layout = self.summarize_prefix().map(|summary| summary.layout);
        let task = match task {
            _ if install_count != self.install_count || layout.is_none() => None,
            PrefixTask::StartCheck { hashes, substitutes } => {
                let check = PrefixCheck::new(self.take_snapshot(), hashes, substitutes);
                Some(PrefixTask::Check(check.into()))
            }
            PrefixTask::Install { hashes, is_accepted } => {
                self.archive.install_hashes(hashes, is_accepted)?;
                Some(PrefixTask::CheckIndex(IndexCheck::default()))
                    .filter(|_| !self.archive.is_prefix_verified())
            }
            PrefixTask::FinishIndexCheck(mut check) => {
                self.archive.finish_index_check(&mut check)?;
                Some(PrefixTask::CheckIndex(check)).filter(|_| !self.archive.is_prefix_verified())
            }
            task => Some(task),
        };
        let step_len = self.archive.get_segment_len().div_ceil(STEPS_PER_SEGMENT);
        Ok(Job::new(JobQueueKind::Build, move |context| {
            let result = match task.zip(layout) {
                Some((task, layout)) => run_task(context, install_count, task, layout, step_len)?,
                None => PrefixResult::Done,
            };
            let installed = context.get_archive().get_installed_hashes();
            Ok(JobOutput::PrefixStep { install_count, result: result.into(), installed })
        }))
    }
}

impl Job {
    /// Reads unverified blocks for a peer, which compares them with their hashes.
    pub fn read_blocks(
        install_count: u64,
        caller: Caller,
        layout: BlockLayout,
        offset: u64,
    ) -> Self {
        Self::new(JobQueueKind::Export, move |context| {
            let blocks = context.get_archive().read_block_copy(layout, offset)?;
            let result = Ok(OperatorReply::Chunk(blocks.into()));
            Ok(JobOutput::Answer { install_count, caller, result })
        })
    }

    /// Reads the records from `offset` that are proven under the block hashes with `digest`, for a peer.
    pub fn read_proven_records(
        install_count: u64,
        caller: Caller,
        digest: [u8; 32],
        offset: u64,
    ) -> Self {
        Self::new(JobQueueKind::Export, move |context| {
            let records = context.get_archive().read_proven_copy(&digest, offset)?;
            let reply = (!records.is_empty()).then(|| OperatorReply::Archive(records.into()));
            Ok(create_answer(install_count, caller, reply))
        })
    }
}

fn run_task(
    context: &JobContext,
    install_count: u64,
    task: PrefixTask,
    layout: BlockLayout,
    step_len: u64,
) -> Result<PrefixResult, ReplicaError> {
    let archive = context.get_archive();
    Ok(match task {
        PrefixTask::Hash(mut hashes) => {
            let first_index = (hashes.len() / size_of::<crate::storage::BlockHash>()) as u64;
            let start = layout.locate_bytes(first_index..first_index).start;
            let bytes =
                archive.read_blocks(layout, layout.locate_blocks(start..start + step_len))?;
            let blocks = layout.split_blocks(first_index, &bytes);
            hashes.extend(blocks.flat_map(|(index, block)| compute_block_hash(index, block)));
            match hashes.len() < layout.get_hashes_len() {
                true => PrefixResult::Continues(PrefixTask::Hash(hashes)),
                false => PrefixResult::Hashed(
                    BlockHashes::from_bytes(layout, hashes.into()).expect("every block is hashed"),
                ),
            }
        }
        PrefixTask::Check(check) => {
            check.run_step(&archive, &context.key_encryption_key, step_len)?
        }
        PrefixTask::CheckIndex(mut check) => match archive.check_index(&mut check)? {
            IndexCheckStep::Advanced => PrefixResult::Continues(PrefixTask::CheckIndex(check)),
            IndexCheckStep::Finished => {
                PrefixResult::Continues(PrefixTask::FinishIndexCheck(check))
            }
            IndexCheckStep::Damaged => {
                PrefixResult::Blocked { task: PrefixTask::CheckIndex(check), lost_offset: None }
            }
            IndexCheckStep::Lost { offset } => PrefixResult::Blocked {
                task: PrefixTask::CheckIndex(check),
                lost_offset: Some(offset),
            },
        },
        PrefixTask::Save => {
            // The state is not replaced while this lock is held, so the hashes are this history's.
            let checkpoint_file = context.checkpoint_file.lock();
            let installed = archive.get_installed_hashes();
            if checkpoint_file.install_count == install_count {
                archive.save_installed_hashes()?;
            }
            PrefixResult::Saved(installed)
        }
        PrefixTask::StartCheck { .. }
        | PrefixTask::Install { .. }
        | PrefixTask::FinishIndexCheck(_) => {
            unreachable!("the applier runs this task")
        }
    })
}
