//! The leader's queues and windows, for monitoring.

use leafsign_flow::StageMetrics;

use super::Leader;

impl Leader {
    /// `input_count` proposals wait for a decision.
    pub fn list_stage_metrics(&self, input_count: usize) -> Vec<StageMetrics> {
        let mut stages =
            vec![self.window.get_metrics("commit_bytes", input_count), self.uploads.get_metrics()];
        stages.extend(self.trees.list_metrics());
        stages.push(self.certification.get_metrics());
        stages
    }
}
