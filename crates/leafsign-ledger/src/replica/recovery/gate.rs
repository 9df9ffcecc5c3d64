//! Whether this replica may campaign: only while something shows that the stores were not restored
//! together with the disks (S7).

use leafsign_protocol::{Slot, SlotSet, is_mutant};

use super::report::{HeadsAssessment, NodeReport};
use crate::consensus::{Members, Raft};
use crate::replica::io::Now;
use crate::replica::messages::PeerStatus;

/// The default is the state of a process that has just started.
#[derive(Clone, Debug, Default)]
pub struct CampaignGate {
    /// Whether this process has applied an entry of a group that commits.
    has_seen_commit: bool,
    has_continuous_uptime: bool,
    is_confirmed: bool,
    /// Whether this replica hears a node with continuous uptime, which its peers may not.
    hears_survivor: bool,
    may_campaign: bool,
    /// What has ended the uptime, until it starts again.
    clock_gap: Option<ClockGap>,
}

/// The time between two consecutive inputs of a replica, if it exceeds `max_pause_ms`.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct ClockGap {
    /// By the monotonic clock.
    pause_ms: u64,
    /// How much further the wall clock has moved.
    step_ms: i64,
}

impl ClockGap {
    /// Returns the gap between `earlier` and `now`, if that of either clock exceeds `max_pause_ms`.
    pub fn detect(earlier: Now, now: Now, max_pause_ms: u64) -> Option<Self> {
        let pause_ms = now.monotonic.abs_diff(earlier.monotonic).as_millis() as u64;
        let step_ms = now.wall_time_ms.wrapping_sub(earlier.wall_time_ms).wrapping_sub(pause_ms);
        let gap_ms = now.wall_time_ms.abs_diff(earlier.wall_time_ms).max(pause_ms);
        (gap_ms > max_pause_ms).then_some(Self { pause_ms, step_ms: step_ms as i64 })
    }

    pub fn describe(self, slot: Slot) -> String {
        match self.step_ms.unsigned_abs() >= self.pause_ms {
            true => {
                format!("the clock of {slot} stepped by {:+.0} s", self.step_ms as f64 / 1000.0)
            }
            false => format!("{slot} paused for {:.0} s", self.pause_ms as f64 / 1000.0),
        }
    }
}

impl CampaignGate {
    /// A process that has seen `gap` knows no more than a new one.
    pub fn from_clock_gap(gap: ClockGap) -> Self {
        Self { clock_gap: Some(gap), ..Self::default() }
    }

    pub fn get_clock_gap(&self) -> Option<ClockGap> {
        self.clock_gap
    }

    /// See [`crate::replica::messages::DiskReport::has_continuous_uptime`].
    pub fn has_continuous_uptime(&self) -> bool {
        self.has_continuous_uptime
    }

    /// See [`crate::replica::messages::HeadReport::is_confirmed`].
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed || self.hears_survivor
    }

    /// Returns the result of the last update.
    pub fn may_campaign(&self) -> bool {
        self.may_campaign
    }

    /// Call it when this process applies an entry of a group that commits.
    pub fn record_commit(&mut self) {
        self.has_seen_commit = true;
    }

    /// Makes this replica a witness once it is a promoted voter in `applied_members`, and a group has
    /// committed after its start and its latest clock gap. Call it while a group commits.
    ///
    /// Frames from before the gap can commit entries too. They cannot confirm the new incarnation, nor
    /// put a witness of this history into `fresh_statuses`.
    pub fn update_uptime<'a>(
        &mut self,
        raft: &Raft,
        applied_members: &Members,
        mut fresh_statuses: impl Iterator<Item = &'a PeerStatus>,
    ) {
        let is_witness = |status: &PeerStatus| {
            status.disk.has_continuous_uptime
                && status.applied.is_some_and(|mark| raft.get_log().contains(&mark) == Some(true))
        };
        if !self.has_continuous_uptime
            && self.has_seen_commit
            && applied_members.is_promoted(raft.get_id())
            && (raft.is_confirmed() || fresh_statuses.any(is_witness))
        {
            (self.has_continuous_uptime, self.clock_gap) = (true, None);
        }
    }

    /// Returns whether `own_slot` is in a majority with continuous uptime, which knows every term that
    /// has had a leader (R3).
    pub fn has_surviving_majority<'a>(
        &self,
        own_slot: Slot,
        voter_slots: SlotSet,
        fresh_statuses: impl Iterator<Item = &'a PeerStatus>,
    ) -> bool {
        let survivors = fresh_statuses.filter(|status| status.disk.has_continuous_uptime);
        let slots = survivors.map(|status| status.disk.id.slot).chain([own_slot]);
        self.has_continuous_uptime && voter_slots.has_majority(slots)
    }

    pub fn end_uptime(&mut self) {
        (self.has_seen_commit, self.has_continuous_uptime) = (false, false);
    }

    /// Records an operator's `recover --nothing-lost`, or this replica's cold start.
    pub fn confirm_history(&mut self) {
        self.is_confirmed = true;
    }

    /// Call it while a group commits, or Raft is paused.
    pub fn update_from_uptime(&mut self) {
        (self.may_campaign, self.hears_survivor) = (self.has_continuous_uptime, false);
    }

    /// `fresh_statuses` are those that the peers created after this replica's latest clock gap.
    pub fn update_without_commits<'a>(
        &mut self,
        mut fresh_statuses: impl Iterator<Item = &'a PeerStatus>,
        nodes: &NodeReport,
        heads: HeadsAssessment,
    ) {
        let is_confirmed = self.is_confirmed()
            || fresh_statuses.any(|status| status.head.0.is_some_and(|head| head.is_confirmed));
        self.hears_survivor =
            nodes.loss.is_none() && nodes.has_continuous_uptime && !is_mutant!(IgnoresSurvivors);
        let has_evidence = is_confirmed || self.hears_survivor;
        // Only a head that was rolled back lets a log win that lacks a committed entry.
        self.may_campaign = nodes.loss.is_none()
            && (self.has_continuous_uptime || (has_evidence && heads == HeadsAssessment::Current));
    }
}

#[cfg(test)]
mod tests {
    use std::iter::empty;
    use std::time::Duration;

    use leafsign_protocol::Mark;

    use super::*;
    use crate::replica::fixtures::*;
    use crate::replica::seal_cause::Loss;

    fn create_witness(applied: Mark) -> PeerStatus {
        let mut status = create_voter_status(create_head(1, None));
        (status.applied, status.disk.has_continuous_uptime) = (Some(applied), true);
        status
    }

    fn create_gate_after_commit() -> CampaignGate {
        let mut gate = CampaignGate::default();
        gate.record_commit();
        gate
    }

    #[test]
    fn detects_a_gap_in_either_clock() {
        let earlier = Now { monotonic: Duration::from_secs(1), wall_time_ms: 50_000, entropy: 0 };
        let detect = |monotonic_ms, wall_time_ms| {
            let now =
                Now { monotonic: Duration::from_millis(monotonic_ms), wall_time_ms, ..earlier };
            ClockGap::detect(earlier, now, 10_000).map(|gap| (gap.pause_ms, gap.step_ms))
        };
        assert_eq!(detect(11_000, 60_000), None);
        assert_eq!(detect(11_001, 50_000), Some((10_001, -10_001)));
        assert_eq!(detect(1_000, 60_001), Some((0, 10_001)));
        assert_eq!(detect(1_000, 39_999), Some((0, -10_001)));
    }

    #[test]
    fn unconfirmed_voter_starts_its_uptime_only_beside_a_witness_of_its_history() {
        let raft = create_restarted_raft(create_log(3), create_head(0, None));
        let starts_uptime = |mut gate: CampaignGate, members: &Members, statuses: &[PeerStatus]| {
            gate.update_uptime(&raft, members, statuses.iter());
            gate.has_continuous_uptime()
        };
        let (members, witnesses) = (create_members(), [create_witness(create_logged_mark(2))]);
        let forked = create_witness(create_foreign_mark(create_ballot(ORIGIN, 1), 2));
        assert!(starts_uptime(create_gate_after_commit(), &members, &witnesses));
        assert!(!starts_uptime(create_gate_after_commit(), &members, &[]));
        assert!(!starts_uptime(create_gate_after_commit(), &members, &[forked]));
        assert!(!starts_uptime(create_gate_after_commit(), &Members::default(), &witnesses));
        assert!(!starts_uptime(CampaignGate::default(), &members, &witnesses));
    }

    #[test]
    fn surviving_majority_includes_this_replica() {
        let mut raft = create_restarted_raft(create_log(3), create_head(0, None));
        raft.confirm_incarnation(0, create_logged_mark(2).position);
        let (mut gate, slots) = (create_gate_after_commit(), SlotSet::from_count(3));
        let witnesses = [create_witness(create_logged_mark(2))];
        assert!(!gate.has_surviving_majority(Slot(0), slots, witnesses.iter()));
        gate.update_uptime(&raft, &create_members(), empty());
        assert!(gate.has_surviving_majority(Slot(0), slots, witnesses.iter()));
        assert!(!gate.has_surviving_majority(Slot(0), slots, empty()));
    }

    #[test]
    fn restarted_replica_campaigns_only_with_a_witness_or_a_confirmation_and_no_loss() {
        let may_campaign = |mut gate: CampaignGate, nodes: &NodeReport, heads| {
            gate.update_without_commits(empty(), nodes, heads);
            gate.may_campaign()
        };
        let (restarted, current) = (create_node_report(0), HeadsAssessment::Current);
        let witnessed = NodeReport { has_continuous_uptime: true, ..restarted.clone() };
        let lost = NodeReport { loss: Some(Loss::LaterEpoch(ORIGIN)), ..witnessed.clone() };
        let mut confirmed = CampaignGate::default();
        confirmed.confirm_history();
        assert!(may_campaign(CampaignGate::default(), &witnessed, current));
        assert!(may_campaign(confirmed.clone(), &restarted, current));
        assert!(!may_campaign(CampaignGate::default(), &restarted, current));
        assert!(!may_campaign(confirmed.clone(), &witnessed, HeadsAssessment::Behind));
        assert!(!may_campaign(confirmed, &lost, current));
    }
}
