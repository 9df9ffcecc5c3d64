//! An operator's recovery, which is answered once its epoch serves.

use std::time::Duration;

use leafsign_protocol::Epoch;
use leafsign_protocol::operator::{OperatorError, OperatorId, OperatorReply};
use leafsign_protocol::signer::Readiness;

use crate::timing::{NODE_TIMEOUT, OPERATOR_TIMEOUT};
use crate::work::Caller;

#[derive(Clone, Debug)]
pub struct AwaitedEpoch {
    pub caller: Caller,
    pub epoch: Epoch,
    pub reply: OperatorReply,
    pub started_at: Duration,
    /// The certificate of an operator's unseal, until its audit record is proposed.
    pub unsealing_operator: Option<OperatorId>,
}

impl AwaitedEpoch {
    /// Returns the answer, unless the caller must keep waiting. `is_served_by_peers` is whether the
    /// epoch serves although this replica, which cannot use its own head or yields to a full copy, is not ready.
    pub fn find_answer(
        &self,
        now: Duration,
        applied_epoch: Epoch,
        readiness: Readiness,
        is_served_by_peers: bool,
    ) -> Option<Result<OperatorReply, OperatorError>> {
        let (epoch, elapsed) = (self.epoch, now.saturating_sub(self.started_at));
        let cause = match readiness {
            _ if applied_epoch > epoch => format!(
                "a later cold start, of epoch {applied_epoch}, came before epoch {epoch} served; check `leafsign cluster status`"
            ),
            Readiness::Ready if applied_epoch == epoch => return Some(Ok(self.reply.clone())),
            Readiness::NotReady if applied_epoch == epoch && is_served_by_peers => {
                return Some(Ok(self.reply.clone()));
            }
            Readiness::Sealed(cause) if elapsed > 2 * NODE_TIMEOUT => {
                format!("the ledger is sealed again before epoch {epoch} served: {cause}")
            }
            // After a restore, the peers may copy the whole archive. The caller has its own timeout.
            _ if matches!(self.reply, OperatorReply::Done) => return None,
            _ if elapsed > OPERATOR_TIMEOUT => format!(
                "epoch {epoch} did not serve within {OPERATOR_TIMEOUT:?}; check `leafsign cluster status`"
            ),
            _ => return None,
        };
        Some(Err(OperatorError::Refused(cause)))
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::{Address, ConnectionId};

    use super::*;
    use crate::replica::fixtures::create_epoch;

    #[test]
    fn reports_success_only_while_its_own_epoch_serves() {
        let caller = Caller { address: Address::Operator(ConnectionId(0)), sequence: 0 };
        let (epoch, started_at) = (create_epoch(2), Duration::ZERO);
        let awaited = AwaitedEpoch {
            caller,
            epoch,
            reply: OperatorReply::Done,
            started_at,
            unsealing_operator: None,
        };
        let is_success = |now, epoch_number, readiness, is_served_by_peers| {
            let applied_epoch = create_epoch(epoch_number);
            Some(awaited.find_answer(now, applied_epoch, readiness, is_served_by_peers)?.is_ok())
        };
        let results =
            [1, 2, 3].map(|number| is_success(started_at, number, Readiness::Ready, false));
        assert_eq!(results, [None, Some(true), Some(false)]);
        let late = 2 * OPERATOR_TIMEOUT;
        assert_eq!(is_success(late, 2, Readiness::NotReady, false), None);
        assert_eq!(is_success(late, 2, Readiness::NotReady, true), Some(true));
        let results =
            [started_at, late].map(|now| is_success(now, 1, Readiness::Sealed("".into()), false));
        assert_eq!(results, [None, Some(false)]);
    }
}
