//! Whether this replica may campaign: only while something shows that the stores were not restored
//! together with the disks (S7).

use leafsign_protocol::{Slot, is_mutant};

use super::report::{HeadsAssessment, NodeReport};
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
    pub fn measure(earlier: Now, now: Now) -> Self {
        let pause_ms = now.monotonic.abs_diff(earlier.monotonic).as_millis() as u64;
        let step_ms = now.wall_time_ms.wrapping_sub(earlier.wall_time_ms).wrapping_sub(pause_ms);
        Self { pause_ms, step_ms: step_ms as i64 }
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

    /// Call it while this process is a promoted member of a group that commits.
    pub fn start_uptime(&mut self) {
        self.has_continuous_uptime |= self.has_seen_commit;
        self.clock_gap.take_if(|_| self.has_continuous_uptime);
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
