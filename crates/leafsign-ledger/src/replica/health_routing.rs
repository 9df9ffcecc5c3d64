//! Measures whether this replica can serve, and passes that to its peers and to the placement.

use std::time::Duration;

use leafsign_protocol::operator::StalledStage;

use leafsign_protocol::Slot;

use super::backlog::convert_to_millis;
use super::messages::HealthReport;
use super::placement::LeaderView;
use super::{Action, Phase, Replica};
use crate::consensus::Confirmation;
use crate::timing::STATUS_INTERVAL;
use crate::work::{ApplyTask, Completion, Task};

impl Replica {
    /// Call it with the new actions of each step.
    pub(super) fn record_started_tasks(&mut self, actions: &[Action]) {
        let is_lookup = |action: &&Action| {
            matches!(
                action,
                Action::Run(Task::Apply(ApplyTask::LookUp { .. } | ApplyTask::TakeSnapshot))
            )
        };
        self.dispatcher.add_lookups(actions.iter().filter(is_lookup).count());
    }

    pub(super) fn record_finished_task(&mut self, completion: &Completion) {
        match completion {
            Completion::Synced { .. } => self.stalls.record_progress(StalledStage::Log),
            Completion::Applied { .. } => self.stalls.record_progress(StalledStage::Applier),
            Completion::LookedUp { .. } | Completion::Snapshot(_) => {
                self.dispatcher.finish_lookup();
                self.stalls.record_progress(StalledStage::Applier)
            }
            _ => {}
        }
    }

    pub(super) fn measure_stalls(&mut self) {
        let next_index = self.raft.get_log().get_next_index();
        self.stalls.record_sample(self.now.monotonic, |stage| match stage {
            StalledStage::Log => {
                self.raft.get_durable_count() < next_index || self.saved_commit.is_saving()
            }
            StalledStage::Applier => self.dispatcher.is_busy(),
            StalledStage::Commit => {
                self.raft.is_leader() && self.raft.get_commit_count() < next_index
            }
        });
    }

    pub(super) fn create_health_report(&self) -> HealthReport {
        HealthReport {
            is_blocking_peers: self.stalls.is_blocking_peers(),
            longest_stalls_ms: self.stalls.get_longest_stalls().map(convert_to_millis),
            has_tree_builder: self.signers.list_connected().any(|signer| signer.is_tree_builder),
            head_latency_ms: convert_to_millis(self.stores.get_max_head_latency()),
            can_lead: self.is_replicating()
                && self.raft.is_intact()
                && self.raft.has_head()
                && self.gate.may_campaign()
                && self.stalls.find_stalled_stage().is_none()
                && self.eligibility.is_eligible()
                && self.draining_since.is_none()
                && !self.is_leaving()
                && self.get_seal().is_none()
                && !self.checkpoints.is_diverged(),
        }
    }

    /// Returns whether answers wait for stalled peers, or for a leader that does not hear this replica.
    /// A follower needs its leader's decision, and a leader one peer's check of it (D2).
    pub(super) fn is_blocked_by_peers(&self) -> bool {
        let mut needed = self.peers.list_answering(self.now.monotonic).filter(|peer| {
            self.raft.is_leader() || peer.get_slot() == self.raft.get_vote().leader.slot
        });
        needed.clone().next().is_some()
            && needed.all(|peer| {
                peer.find_health().is_some_and(|it| it.is_blocking_peers)
                    || !(self.raft.is_leader() || self.peers.is_heard_by(peer))
            })
    }

    /// Returns whether `slot` is this replica, or has just sent a status.
    pub(super) fn is_reporting(&self, slot: Slot) -> bool {
        slot == self.config.slot
            || self.peers.get_idle_duration(self.now.monotonic, slot) < 3 * STATUS_INTERVAL
    }

    /// Returns how long the fastest quorum of the running replicas takes to store a vote. Without a
    /// confirmed majority, that needs every vote (H10).
    pub(super) fn estimate_vote_latency(&self) -> Duration {
        let (now, own_latency) = (self.now.monotonic, self.stores.get_max_head_latency());
        let voters = self.peers.list_answering(now).filter(|peer| {
            self.is_reporting(peer.get_slot()) && peer.get_status().find_owned_head().is_some()
        });
        let peer_latencies =
            voters.map(|peer| (peer.find_head_latency().unwrap_or(own_latency), peer.get_slot()));
        let mut latencies = Vec::from_iter(peer_latencies.chain([(own_latency, self.config.slot)]));
        latencies.sort_unstable();
        let forecast = self.create_forecast();
        let mut confirmed = latencies.iter().filter(|(_, slot)| {
            !matches!(forecast.predict_confirmation(*slot), Confirmation::Unconfirmed { .. })
        });
        let slowest = confirmed.nth(self.get_voter_slots().len() / 2);
        slowest.or(latencies.last()).map_or(own_latency, |(latency, _)| *latency)
    }

    pub(super) fn place_leadership(&mut self) {
        if matches!(self.phase, Phase::Preparing(_) | Phase::Leading(_)) && self.raft.is_leader() {
            let own = LeaderView {
                status: self.get_peer_status(),
                health: self.create_health_report(),
                stall_duration: self.stalls.get_stall_duration(),
                is_prefix_unverified: self.is_prefix_unverified(),
                is_partial: self.is_partial(),
                draining_since: self.draining_since.or(self.is_leaving().then_some(Duration::ZERO)),
                voter_count: self.get_voter_slots().len(),
            };
            let Self { leader_placement, raft, peers, now, .. } = self;
            leader_placement.place_leadership(now.monotonic, raft, peers, &own);
        }
    }
}
