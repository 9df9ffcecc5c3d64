//! Has each slice computed again on an idle core, one job at a time, and logs the results.
//!
//! An idle ledger checks the trees that were built in advance, so that a peak on those costs no check.

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_protocol::TreeId;

use super::entry::EntryBuilder;
use super::uploads::Uploads;
use crate::state::{Decision, KeyIndex, SliceId};
use crate::work::{LeafTask, SliceCheck};

/// After a job without a slice. The longer one applies while the archive does not grow.
const POLL_INTERVALS: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(10)];
/// For a slice whose upload is running, or whose hashes this replica must fetch first.
const RETRY_DELAY: Duration = Duration::from_secs(10);
/// A ledger is idle while its archive grows by less than this in each period: about 1,000 bindings a second.
const MAX_IDLE_GROWTH_LEN: u64 = 50_000;
const GROWTH_PERIOD: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default)]
pub(super) struct LeafChecks {
    cursor: (KeyIndex, u32),
    /// The tree of the latest faulty leaf.
    urgent_tree: Option<(KeyIndex, u32)>,
    /// The time and the archive's length at the start of the latest job, unless that found a slice.
    idle_since: Option<(Duration, u64)>,
    retry_times: BTreeMap<SliceId, Duration>,
    is_running: bool,
    /// The end of the current period, and the archive's length at its start.
    growth_period: (Duration, u64),
    had_low_growth: bool,
    was_idle: bool,
}

impl LeafChecks {
    /// Returns the next job's task, if one is due. [`Self::finish_job`] must follow.
    pub fn start_job(
        &mut self,
        entry: &EntryBuilder,
        archive_len: u64,
        is_prebuilding: bool,
    ) -> Option<LeafTask> {
        let (now, unchecked) = (entry.get_now().monotonic, &entry.get_state().leaf_hashes);
        let has_low_growth = archive_len < self.growth_period.1 + MAX_IDLE_GROWTH_LEN;
        if now >= self.growth_period.0 {
            (self.growth_period, self.had_low_growth) =
                ((now + GROWTH_PERIOD, archive_len), has_low_growth);
        }
        // Release 0.5.0 fetches no released slice for a new disk.
        let is_idle = has_low_growth
            && self.had_low_growth
            && !is_prebuilding
            && entry.get_state().header.has_version_6();
        if !std::mem::replace(&mut self.was_idle, is_idle) && is_idle {
            self.idle_since = None;
        }
        let is_due = self.idle_since.is_none_or(|(time, len)| {
            self.urgent_tree.is_some()
                || now >= time + POLL_INTERVALS[usize::from(len == archive_len)]
        });
        if self.is_running || !is_due || !unchecked.has_unchecked() {
            return None;
        }
        (self.is_running, self.idle_since) = (true, Some((now, archive_len)));
        self.retry_times.retain(|_, time| now < *time);
        Some(LeafTask::Check {
            cursor: self.urgent_tree.take().unwrap_or(self.cursor),
            unchecked: unchecked.clone(),
            postponed: self.retry_times.keys().copied().collect(),
            is_idle,
        })
    }

    pub fn finish_job(
        &mut self,
        entry: &mut EntryBuilder,
        uploads: &mut Uploads,
        checks: Vec<(SliceId, SliceCheck)>,
    ) {
        self.is_running = false;
        // Keys take turns.
        if let Some((last, _)) = checks.last() {
            (self.cursor, self.idle_since) = ((KeyIndex(last.key_index.0 + 1), 0), None);
        }
        let mut released = Vec::new();
        for (slice, check) in checks {
            match check {
                _ if !entry.get_state().leaf_hashes.is_unchecked(slice) => continue,
                SliceCheck::Reproduced => released.push(slice),
                SliceCheck::Faulty(upload) => {
                    tracing::error!(
                        ?slice,
                        "a signer has built a slice wrongly; archiving its hashes"
                    );
                    uploads.add_faulty_slice(slice, upload);
                }
                SliceCheck::Undecided => {}
            }
            if released.last() != Some(&slice) {
                self.retry_times.insert(slice, entry.get_now().monotonic + RETRY_DELAY);
            }
        }
        if !released.is_empty() {
            entry.decide(Decision::ReleaseLeafHashes(released));
        }
    }

    /// Checks `tree_id` next, so that backups get its hashes even while the checks lag behind the load.
    pub fn record_faulty_tree(&mut self, entry: &EntryBuilder, tree_id: TreeId) {
        let key_index = entry.get_state().key_ids.get(&tree_id.key_id);
        self.urgent_tree = key_index.map(|key_index| (*key_index, tree_id.tree_index));
    }
}
