//! Whether a replica commits, serves and is ready, as its components show it.

use leafsign_protocol::signer::Readiness;

use super::Replica;
use super::seal_cause::SealCause;
use crate::state::Seal;
use crate::timing::HEAD_IDLE_TIMEOUT;

impl Replica {
    /// Returns the applied state's seal, unless the log holds the restore that ends it.
    pub(super) fn get_seal(&self) -> Option<Seal> {
        let header = &self.summary.header;
        header.seal.filter(|_| self.raft.get_log().get_last_ballot().term.epoch <= header.epoch)
    }

    /// Returns whether a majority has recently committed an entry of a ledger that is not sealed.
    pub(super) fn is_committing(&self) -> bool {
        let timeout = self.config.timing.get_commit_timeout();
        self.committed_at.is_some_and(|at| self.now.monotonic < at + timeout)
            && self.get_seal().is_none()
    }

    pub(super) fn is_lagging(&self) -> bool {
        self.peers.is_lagging(self.now.monotonic, self.summary.mark, self.raft.get_vote())
    }

    pub(super) fn is_voter(&self) -> bool {
        self.is_replicating()
            && self.is_committing()
            && self.raft.is_intact()
            && self.summary.members.is_promoted(self.raft.get_id())
    }

    /// Returns whether a submission would be answered.
    pub(super) fn is_serving(&self) -> bool {
        self.is_voter() && self.summary.header.has_version_4() && !self.checkpoints.is_diverged()
    }

    pub(super) fn get_readiness(&self) -> Readiness {
        if let Some(cause) = self.get_seal_cause() {
            return Readiness::Sealed(self.describe_seal_cause(cause));
        }
        if self.is_ready() && !self.is_blocked_by_peers() {
            Readiness::Ready
        } else {
            Readiness::NotReady
        }
    }

    pub(super) fn is_ready(&self) -> bool {
        self.can_serve() && !self.yields_to_full_copy()
    }

    /// Returns whether this replica votes, and leaves the signers to a full copy.
    pub(super) fn is_standby(&self) -> bool {
        self.yields_to_full_copy() && self.can_serve()
    }

    fn can_serve(&self) -> bool {
        let max_time_ms =
            self.summary.header.clock.wall_time_ms + HEAD_IDLE_TIMEOUT.as_millis() as u64;
        self.is_serving()
            && self.stalls.find_stalled_stage().is_none()
            && self.raft.has_head()
            && self.raft.is_confirmed()
            && self.eligibility.is_eligible()
            && self.draining_since.is_none()
            && !self.is_leaving()
            && !self.yields_to_verified_peer()
            && self
                .peers
                .find_leader(self.now.monotonic)
                .is_none_or(|leader| leader.entry_time_ms <= max_time_ms)
    }

    fn get_seal_cause(&self) -> Option<SealCause> {
        // With another leader committing, this replica's own seal belongs to a replaced history.
        let seal = self.get_seal().filter(|_| self.peers.find_leader(self.now.monotonic).is_none());
        let has_heads = self.summary.header.has_heads();
        self.find_seal_cause().or(seal.map(|seal| SealCause::from_seal(seal, has_heads)))
    }
}
