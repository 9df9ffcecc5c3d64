//! The work of a partial archive: its start, its fetches, and the source's side of those.

use leafsign_protocol::operator::{Checkpoint, OperatorError, OperatorReply};

use super::Completion;
use super::applier::Applier;
use super::jobs::{Caller, ExchangeResult, Job, JobOutput, JobQueueKind};
use crate::ReplicaError;
use crate::disk::list_renamed_files;
use crate::state::LedgerState;
use crate::storage::{FetchLimits, FetchResult, HistoryRequest, StorageError};

impl Applier {
    /// Installs `checkpoint` with only the `last_segment` of its archive. If this replica needs all
    /// records first, it changes nothing, and its summary says so.
    pub(super) fn install_partial_copy(
        &mut self,
        checkpoint: &Checkpoint,
        last_segment: &[u8],
    ) -> Result<Completion, ReplicaError> {
        let state = LedgerState::decode(&checkpoint.state, self.max_version)?;
        // The verification of a prefix reads all of it. The promotion removes renamed files, which may
        // hold the only intact copy of a record.
        self.needs_whole_copy = state.get_verifiable_prefix_len() > 0
            || !list_renamed_files(&*self.context.file_system)?.is_empty()
            || !self.archive.is_empty();
        if self.needs_whole_copy {
            return Ok(Completion::Replaced(self.get_summary()));
        }
        tracing::info!(len = checkpoint.archive_len, "voting before the history has arrived");
        let end = (checkpoint.mark, checkpoint.archive_len);
        self.archive.start_partial_copy(end, last_segment, None)?;
        self.replace_state(Some(checkpoint))
    }

    /// Reads bytes of the archive or of its index, if this history has the request's mark.
    pub(super) fn read_history(
        &mut self,
        caller: Caller,
        request: HistoryRequest,
    ) -> Result<Job, ReplicaError> {
        let has_mark = match request.find_mark().map_or(Ok(Some(true)), |it| self.contains(&it)) {
            Err(error @ StorageError::Io { .. }) => return Err(error.into()),
            result => matches!(result, Ok(Some(true))),
        };
        let install_count = self.install_count;
        Ok(Job::new(JobQueueKind::select_for_history(&request), move |context| {
            let result = match has_mark.then(|| context.get_archive().read_history(&request)) {
                Some(Ok(bytes)) if matches!(request, HistoryRequest::Excerpts(_)) => {
                    Ok(OperatorReply::UrgentChunk(bytes.into()))
                }
                Some(Ok(bytes)) => Ok(OperatorReply::Chunk(bytes.into())),
                Some(Err(error @ StorageError::Io { .. })) => return Err(error.into()),
                Some(Err(error)) => Err(error.to_string()),
                None => Err("the replica's history lacks this mark".into()),
            };
            let result = result.map_err(OperatorError::Unavailable);
            Ok(JobOutput::Answer { install_count, caller, result })
        }))
    }
}

impl JobQueueKind {
    pub(super) fn select_for_history(request: &HistoryRequest) -> Self {
        if matches!(request, HistoryRequest::Excerpts(_)) { Self::Excerpt } else { Self::Export }
    }
}

impl Job {
    /// Answers this replica's own request `sequence` from the backup that it was restored from.
    pub fn read_backup(sequence: u64, request: HistoryRequest) -> Self {
        Self::new(JobQueueKind::Export, move |context| {
            let bytes = context.get_archive().read_backup(&request).ok().map(Into::into);
            Ok(JobOutput::BackupRead { sequence, bytes })
        })
    }

    /// Stores `results`, and returns the next requests within `limits`.
    pub fn exchange_fetches(
        install_count: u64,
        results: Vec<FetchResult>,
        limits: Option<FetchLimits>,
    ) -> Self {
        Self::new(JobQueueKind::Fetch, move |context| {
            let archive = context.get_archive();
            let has_stored = results.iter().any(|result| result.reply.is_some());
            archive.finish_fetches(results)?;
            let get_checkpoint = || {
                let file = context.checkpoint_file.lock();
                file.checkpoint.as_ref().map(|checkpoint| (checkpoint.mark, checkpoint.archive_len))
            };
            let fetches = limits.map(|limits| archive.take_fetches(limits, get_checkpoint));
            let (copy, fetches) = (archive.find_partial_copy(), fetches.unwrap_or_default());
            Ok(JobOutput::Exchanged(ExchangeResult { install_count, copy, fetches, has_stored }))
        })
    }
}
