//! How long a submission waits behind other submissions, which signers take as the sign of congestion.
//!
//! Only links and threads have a rate that signers can exceed. An fsync or a head's write covers
//! everything that waited for it, so its duration is no backlog, and neither is an election's.

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_flow::LinkBacklog;
use leafsign_protocol::Slot;

use super::messages::MAX_ENTRY_BYTES;

#[derive(Clone, Debug, Default)]
pub struct Backlog {
    links: BTreeMap<Slot, Link>,
    /// Since when a full entry has waited for the leader's decision or for the applier.
    busy_since: Option<Duration>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Link {
    incoming: LinkBacklog,
    /// The peer's [`Backlog::create_report`] for this replica.
    reported_delay: Duration,
}

impl Backlog {
    pub fn record_report(&mut self, from: Slot, received_ms: u64, sent_ms: u64, delay_ms: u32) {
        let link = self.links.entry(from).or_default();
        link.incoming.record_control_frame(received_ms, sent_ms);
        link.reported_delay = Duration::from_millis(delay_ms.into());
    }

    pub fn record_data_frame(&mut self, from: Slot, received_ms: u64, sent_ms: u64) {
        self.links.entry(from).or_default().incoming.record_data_frame(received_ms, sent_ms);
    }

    /// `byte_counts` are those of the proposals and the committed entries that wait for a thread.
    pub fn record_queue(&mut self, now: Duration, byte_counts: impl Iterator<Item = usize>) {
        let mut total_bytes = 0;
        let is_busy = byte_counts.into_iter().any(|byte_count| {
            total_bytes += byte_count;
            total_bytes >= MAX_ENTRY_BYTES
        });
        self.busy_since = is_busy.then(|| self.busy_since.unwrap_or(now));
    }

    /// Returns the backlog in front of a commit, which needs `follower_count` of `ready_followers`.
    pub fn get_leader_delay(
        &self,
        now: Duration,
        ready_followers: &[Slot],
        follower_count: usize,
    ) -> Duration {
        let mut delays =
            Vec::from_iter(ready_followers.iter().map(|slot| self.get_link(*slot).reported_delay));
        delays.sort();
        self.get_busy_duration(now)
            + delays.into_iter().take(follower_count).max().unwrap_or_default()
    }

    /// Returns the backlog on the way to `leader` and back.
    pub fn get_follower_delay(&self, now: Duration, leader: Slot) -> Duration {
        let link = self.get_link(leader);
        link.reported_delay + link.incoming.get_delay() + self.get_busy_duration(now)
    }

    /// Returns the milliseconds for which the data of `peer` waits. `leader_delay` is 0 on a follower.
    pub fn create_report(&self, peer: Slot, leader_delay: Duration) -> u32 {
        convert_to_millis(self.get_link(peer).incoming.get_delay() + leader_delay)
    }

    fn get_busy_duration(&self, now: Duration) -> Duration {
        now.saturating_sub(self.busy_since.unwrap_or(now))
    }

    fn get_link(&self, slot: Slot) -> Link {
        self.links.get(&slot).copied().unwrap_or_default()
    }
}

pub fn convert_to_millis(duration: Duration) -> u32 {
    duration.as_millis().try_into().unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::from_secs(9);

    #[test]
    fn leader_counts_only_the_links_that_a_commit_needs() {
        let mut backlog = Backlog::default();
        backlog.record_report(Slot(1), 0, 0, 900);
        backlog.record_report(Slot(2), 0, 0, 20);
        assert_eq!(backlog.get_leader_delay(NOW, &[Slot(1), Slot(2)], 1).as_millis(), 20);
        assert_eq!(backlog.get_leader_delay(NOW, &[Slot(1)], 1).as_millis(), 900);
        assert_eq!(backlog.get_leader_delay(NOW, &[], 0).as_millis(), 0);
    }

    #[test]
    fn follower_adds_both_directions_of_its_link() {
        let mut backlog = Backlog::default();
        backlog.record_report(Slot(0), 5300, 5000, 70);
        backlog.record_data_frame(Slot(0), 5400, 5000);
        assert_eq!(backlog.create_report(Slot(0), Duration::ZERO), 100);
        assert_eq!(backlog.get_follower_delay(NOW, Slot(0)).as_millis(), 170);
    }

    #[test]
    fn slow_thread_is_no_backlog_while_less_than_an_entry_waits() {
        let mut backlog = Backlog::default();
        let delays = [(0, 1), (1, 1), (2, 2), (3, 2), (4, 1)].map(|(seconds, count)| {
            let now = Duration::from_secs(seconds);
            backlog.record_queue(now, std::iter::repeat_n(MAX_ENTRY_BYTES / 2, count));
            backlog.get_follower_delay(now, Slot(0)).as_secs()
        });
        assert_eq!(delays, [0, 0, 0, 1, 0]);
    }
}
