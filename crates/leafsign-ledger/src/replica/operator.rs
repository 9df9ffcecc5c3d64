//! Requests from operators' commands.

use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::operator::{
    OperatorError, OperatorFrame, OperatorReply, OperatorReplyFrame, OperatorRequest,
};
use leafsign_protocol::signer::Readiness;
use leafsign_protocol::{Address, ConnectionId, Epoch, Mark, encode};

use super::Node;
use super::lifecycle::Task;
use crate::state::Command;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const COMMIT_TIMEOUT: Duration = Duration::from_secs(20);

/// Where the reply to one request goes.
#[derive(Clone, Copy)]
pub struct OperatorCall {
    connection: ConnectionId,
    sequence: u64,
}

impl Node {
    pub(super) fn handle_operator_frame(
        self: &Arc<Self>,
        connection: ConnectionId,
        frame: OperatorFrame,
    ) {
        let call = OperatorCall { connection, sequence: frame.sequence };
        let unavailable =
            |cause: &str| OperatorError::Unavailable(format!("{} {cause}", self.config.slot));
        match frame.request {
            OperatorRequest::GetStatus => {
                self.answer_operator(call, Ok(OperatorReply::Status(Box::new(self.get_status()))))
            }
            OperatorRequest::GetReceipt => {
                let receipt = self.disk.machine.lock().state.receipt.clone();
                self.answer_operator(call, Ok(OperatorReply::Receipt(receipt)));
            }
            OperatorRequest::GetCheckpoint { base } => {
                let error = unavailable("is not ready");
                self.spawn_read(move |node| {
                    // A replica that is not ready may lag, or hold a history that a restore has replaced.
                    let is_ready = node.get_readiness(node.get_current_id()) == Readiness::Ready;
                    let partial = is_ready.then(|| node.export_checkpoint(base)).flatten();
                    let reply = partial.map(|partial| match partial.is_complete() {
                        true => OperatorReply::Checkpoint(partial.checkpoint),
                        false => OperatorReply::PartialCheckpoint(partial),
                    });
                    node.answer_operator(call, reply.ok_or(error));
                });
            }
            OperatorRequest::ReadChunk(request) => {
                let error = unavailable("does not hold this range of the checkpoint");
                self.spawn_read(move |node| {
                    let reply = node.read_chunk(request).map(OperatorReply::Chunk);
                    node.answer_operator(call, reply.ok_or(error));
                });
            }
            OperatorRequest::ReadArchive { checkpoint, offset, end } => {
                let error = unavailable("does not hold this checkpoint's archive");
                self.spawn_read(move |node| {
                    node.answer_operator(
                        call,
                        node.read_archive(&checkpoint, offset, end)
                            .map(OperatorReply::Archive)
                            .ok_or(error),
                    );
                });
            }
            OperatorRequest::RecordBackup { checkpoint, wall_time_ms } => {
                self.record_backup(call, checkpoint, wall_time_ms)
            }
            request => self.enqueue_task(Task::Operator(call, request)),
        }
    }

    pub(super) fn answer_operator(
        &self,
        call: OperatorCall,
        result: Result<OperatorReply, OperatorError>,
    ) {
        self.host.send_frame(
            Address::Operator(call.connection),
            encode(&OperatorReplyFrame { sequence: call.sequence, result }),
        );
    }

    /// Answers once `epoch` is committed and this replica is ready, or once its group is lost.
    pub(super) fn answer_when_serving(self: &Arc<Self>, call: OperatorCall, epoch: Epoch) {
        self.answer_when(call, move |node| {
            let applied_epoch = node.applied.lock().epoch;
            if applied_epoch > epoch {
                return Some(Err(format!(
                    "a later cold start, of epoch {applied_epoch}, came before epoch {epoch} served; \
                     check `leafsign cluster status`"
                )));
            }
            if applied_epoch == epoch && node.get_readiness(node.get_current_id()) == Readiness::Ready {
                return Some(Ok(()));
            }
            let cause = node.seal.lock().description.clone()?;
            Some(Err(format!("the ledger is sealed again before epoch {epoch} served: {cause}")))
        });
    }

    fn record_backup(self: &Arc<Self>, call: OperatorCall, checkpoint: Mark, wall_time_ms: u64) {
        if !self.disk.machine.lock().state.history.contains(&checkpoint) {
            let error = format!(
                "the history of {} does not contain the backup's checkpoint",
                self.config.slot
            );
            return self.answer_operator(call, Err(OperatorError::Unavailable(error)));
        }
        let index = checkpoint.position.index;
        self.propose(&Command::RecordBackup { index, wall_time_ms }, None);
        self.answer_when(call, move |node| {
            (node.disk.machine.lock().state.last_backup >= Some((index, 0))).then_some(Ok(()))
        });
    }

    /// Answers with the first result of `find_result`; its error is the cause of a refusal.
    fn answer_when(
        self: &Arc<Self>,
        call: OperatorCall,
        find_result: impl Fn(&Self) -> Option<Result<(), String>> + Send + Sync + 'static,
    ) {
        let node = self.clone();
        self.runtime.spawn(async move {
            let wait = async {
                loop {
                    if let Some(result) = find_result(&node) {
                        return result;
                    }
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
            };
            let result = tokio::time::timeout(COMMIT_TIMEOUT, wait).await.unwrap_or_else(|_| {
                Err(format!("the request was not committed within {COMMIT_TIMEOUT:?}; check `leafsign cluster status`"))
            });
            node.answer_operator(call, result.map(|()| OperatorReply::Done).map_err(OperatorError::Refused));
        });
    }
}
