//! Congestion control toward the ledger.
//!
//! Every queue between a signer and the commit is first-in, first-out and shared by all signers.
//! Once it is longer than the callers' timeout they send copies, which lengthen it further. So
//! while answers are late, each signer keeps in flight only what the ledger answers within a target
//! delay. The excess waits in the signer, where it is fair and can be refused.
//! See journal/ledger-congestion.md.

use std::time::Duration;

use leafsign_protocol::signer::CONGESTION_DELAY;

/// Bytes in flight beyond the target, about 36 requests. Since every signer adds the same amount,
/// their rates converge; it is also the smallest window.
const EXTRA_LEN: usize = 4096;
/// Without any answer for this many target delays, longer than an election, the window stops growing.
/// One is enough if the ledger still commits, since there is then no election.
const SILENCE_FACTOR: u32 = 3;
/// Fewer bytes in flight cannot explain a silence, so they start no window.
const MIN_SILENT_LEN: usize = 4 * EXTRA_LEN;
/// Congestion ends once no batch has been late for this long.
const RECOVERY_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default)]
pub(super) struct Window {
    /// Most bytes of requests in flight; `None` while the ledger keeps up.
    limit: Option<usize>,
    /// The delay of the fastest batch of this process.
    lowest_delay: Option<Duration>,
    last_answer_at: Duration,
    /// When the home replica last reported a new commit.
    last_commit_at: Duration,
    /// Since when every answered batch has been late.
    late_since: Option<Duration>,
    /// While the ledger has a standing queue, when a batch was last late.
    congested_at: Option<Duration>,
    /// When a batch was lost under a limit. One prompt answer then proves only that the queue is empty.
    lost_at: Option<Duration>,
}

impl Window {
    pub fn get_limit(&self) -> Option<usize> {
        self.limit
    }

    /// Whether the ledger has a standing queue. An election or a stall is none: its late answers
    /// come all at once.
    pub fn is_congested(&self) -> bool {
        self.congested_at.is_some()
    }

    /// Records the answer to a batch that left at `sent_at`, as the last of `in_flight_len` bytes.
    /// The ledger has answered all of them since, which gives this signer's rate.
    pub fn record_answer(&mut self, now: Duration, sent_at: Duration, in_flight_len: usize) {
        let delay = now.saturating_sub(sent_at).max(Duration::from_millis(1));
        self.lowest_delay = Some(self.lowest_delay.map_or(delay, |lowest| lowest.min(delay)));
        self.last_answer_at = now;
        let target_delay = self.get_target_delay();
        let is_late = delay > target_delay;
        self.late_since = is_late.then(|| self.late_since.unwrap_or(now));
        if self.late_since.is_some_and(|since| self.is_congested() || now >= since + target_delay) {
            self.congested_at = Some(now);
        }
        let answered_len = in_flight_len as f64 * target_delay.div_duration_f64(delay);
        self.limit =
            (is_late || self.must_keep_limit()).then_some(answered_len as usize + EXTRA_LEN);
    }

    pub fn record_commit(&mut self, now: Duration) {
        self.last_commit_at = now;
    }

    /// Records that a batch will not be answered. A limit then falls to the smallest window.
    pub fn record_loss(&mut self, now: Duration) {
        if self.limit.is_some() {
            (self.limit, self.lost_at) = (Some(EXTRA_LEN), Some(now));
        }
    }

    /// Called while no batch can be answered in time.
    pub fn postpone_recovery(&mut self, now: Duration) {
        for time in [&mut self.congested_at, &mut self.lost_at].into_iter().flatten() {
            *time = now;
        }
    }

    /// Called at least once per heartbeat, with the time at which the oldest unanswered batch left.
    pub fn check_progress(
        &mut self,
        now: Duration,
        oldest_sent_at: Option<Duration>,
        in_flight_len: usize,
    ) {
        let target_delay = self.get_target_delay();
        if let Some(sent_at) = oldest_sent_at.filter(|sent_at| now > *sent_at + target_delay) {
            self.postpone_recovery(now);
            let silent_since = sent_at.max(self.last_answer_at);
            let is_queued = now >= silent_since + SILENCE_FACTOR * target_delay
                || self.last_commit_at >= silent_since + target_delay;
            if is_queued && in_flight_len >= MIN_SILENT_LEN {
                self.limit.get_or_insert(in_flight_len + EXTRA_LEN);
            }
            return;
        }
        for time in [&mut self.congested_at, &mut self.lost_at] {
            time.take_if(|time| now >= *time + RECOVERY_TIME);
        }
        // A window that is always full has late answers, although each new batch is young.
        if !self.must_keep_limit() && now > self.last_answer_at + RECOVERY_TIME {
            (self.limit, self.late_since) = (None, None);
        }
    }

    fn must_keep_limit(&self) -> bool {
        self.is_congested() || self.lost_at.is_some()
    }

    /// A distant ledger is not a congested one.
    fn get_target_delay(&self) -> Duration {
        CONGESTION_DELAY.max(self.lowest_delay.unwrap_or_default() * 3 / 2)
    }
}
